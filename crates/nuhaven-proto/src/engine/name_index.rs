//! The map from names to entries, which every voter's frame consults once per message.

use super::HashMap;
use super::tally::Handle;
use crate::wire::Name;

const CACHE_BITS: u32 = 12;
/// Set in the stored handle of an id that is only a peer's claim.
const UNVERIFIED: u32 = Handle::INVALID.0;

pub struct NameIndex {
    handles: HashMap<Name, Handle>,
    /// A direct-mapped cache of the latest insertions. A hit reads one cache line instead of two in a larger table.
    recent: Box<[(Name, Handle); 1 << CACHE_BITS]>,
}

#[inline]
fn get_cache_index(name: Name) -> usize {
    (name.0.wrapping_mul(0x9e37_79b9) >> (u32::BITS - CACHE_BITS)) as usize
}

impl NameIndex {
    pub fn new(handles: HashMap<Name, Handle>) -> Self {
        Self { handles, recent: Box::new([(Name::default(), Handle::INVALID); _]) }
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
        match self.recent[get_cache_index(name)] {
            (cached, handle) if cached == name && handle != Handle::INVALID => Some(handle),
            _ => self.handles.get(&name).copied(),
        }
    }

    pub fn insert(&mut self, name: Name, handle: Handle, is_verified: bool) {
        let handle = if is_verified { handle } else { Handle(handle.0 | UNVERIFIED) };
        self.handles.insert(name, handle);
        self.recent[get_cache_index(name)] = (name, handle);
    }

    pub fn remove(&mut self, name: Name) {
        self.handles.remove(&name);
        let (cached, handle) = &mut self.recent[get_cache_index(name)];
        if *cached == name {
            *handle = Handle::INVALID;
        }
    }
}
