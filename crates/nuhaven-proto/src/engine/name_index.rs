//! The map from names to entries, which every voter's frame consults once per message.

use std::hint::select_unpredictable;

use super::HashMap;
use super::tally::Handle;
use crate::wire::Name;

const CACHE_BITS: u32 = 12;
/// Set in the stored handle of an id that is only a peer's claim.
const UNVERIFIED: u32 = Handle::INVALID.0;

pub struct NameIndex {
    handles: HashMap<Name, Handle>,
    /// A two-way cache of the latest insertions, the newer one first.
    recent: Box<[[(Name, Handle); 2]; 1 << CACHE_BITS]>,
}

/// A sender's consecutive names share cache lines.
#[inline]
fn get_cache_index(name: Name) -> usize {
    let offset = u32::from(name.sender().0).wrapping_mul(0x9e37_79b9) >> (u32::BITS - CACHE_BITS);
    name.0.wrapping_add(offset) as usize % (1 << CACHE_BITS)
}

impl NameIndex {
    pub fn new(handles: HashMap<Name, Handle>) -> Self {
        Self { handles, recent: Box::new([[(Name::default(), Handle::INVALID); 2]; _]) }
    }

    #[inline]
    pub fn get_verified(&self, name: Name) -> Option<Handle> {
        self.get_stored(name).filter(|handle| handle.0 < UNVERIFIED)
    }

    pub fn get(&self, name: Name) -> Option<Handle> {
        self.get_stored(name).map(|handle| Handle(handle.0 & !UNVERIFIED))
    }

    #[inline]
    fn get_stored(&self, name: Name) -> Option<Handle> {
        let [newer, older] = self.recent[get_cache_index(name)];
        let handle = select_unpredictable(older.0 == name, older.1, Handle::INVALID);
        match select_unpredictable(newer.0 == name, newer.1, handle) {
            handle if handle.0 < UNVERIFIED => Some(handle),
            _ => self.handles.get(&name).copied(),
        }
    }

    pub fn insert(&mut self, name: Name, handle: Handle, is_verified: bool) {
        let handle = if is_verified { handle } else { Handle(handle.0 | UNVERIFIED) };
        self.handles.insert(name, handle);
        let ways = &mut self.recent[get_cache_index(name)];
        *ways = [(name, handle), ways[usize::from(ways[0].0 == name)]];
    }

    pub fn remove(&mut self, name: Name) {
        self.handles.remove(&name);
        for (_, handle) in self.recent[get_cache_index(name)].iter_mut().filter(|(cached, _)| *cached == name) {
            *handle = Handle::INVALID;
        }
    }
}
