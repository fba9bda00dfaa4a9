//! The message versions that a node tracks in memory.

use std::collections::BTreeMap;
use std::ops::{Bound, Index, IndexMut, RangeBounds};
use std::time::Duration;

use smallvec::SmallVec;

use super::HashMap;
use super::checks::LinkCheck;
use super::chunked_vec::ChunkedVec;
use super::name_index::NameIndex;
use super::tally::{Handle, Tallies};
use crate::message::{Header, Message};
use crate::prefetch::prefetch_value;
use crate::storage::Origin;
use crate::types::{MemberId, MessageId, MessageRef, Seq, Slot, Votes};
use crate::wire::Name;

pub type Versions = SmallVec<[Handle; 2]>;

#[derive(Debug, Default)]
pub enum Body {
    #[default]
    Missing,
    Cached(Box<Message>),
    Stored,
}

/// One version of a slot.
#[derive(Debug, Default)]
pub struct Entry {
    pub reference: MessageRef,
    /// Present once its signature is verified.
    pub header: Option<Header>,
    pub body: Body,
    pub created_at: Duration,
    /// Set when a version with this node as its sender enters the log.
    pub origin: Option<Origin>,
    /// This node's votes in the log, and those of them that are durable.
    pub votes: Votes,
    pub durable_votes: Votes,
    /// This version's number in this node's vote stream.
    pub stream_entry: Option<u64>,
    /// The member that is charged for this entry while it is evictable, and the charge in bytes.
    pub cache_charge: Option<(MemberId, u32)>,
    /// The member whose explicit vote created this entry.
    pub claimant: Option<MemberId>,
    /// The slot whose echo or delivery this entry waits for.
    pub dependency: Option<Slot>,
    pub link_check: LinkCheck,
    /// Counted in its sender's window.
    pub is_admitted: bool,
    /// Received from its sender for forwarding to the other roots.
    pub is_injected: bool,
    pub is_relayed: bool,
    /// Obtained by pull while few members had echoed it.
    pub is_rare: bool,
    pub is_pulled: bool,
    /// Already delivered by an honest member, so it needs neither this node's votes nor relaying.
    pub is_backlog: bool,
    /// Its share of `CatchUp::held_bytes`.
    pub backlog_size: u32,
    /// Signed by this node and not durable yet, so it must not leave the node.
    pub is_unsynced: bool,
    /// Its key has equivocated, so honest members may have voted for it although no header is held.
    pub is_contested: bool,
    pub is_recorded_as_abandoned: bool,
    pub is_decided: bool,
    /// The slot is delivered, as this version if `is_delivered`.
    pub is_closed: bool,
    pub is_delivered: bool,
    pub is_delivery_durable: bool,
    pub stall: StallState,
    pub served_count: u16,
}

#[derive(Debug, Default)]
pub struct StallState {
    /// Sum of all vote counts at the last stall check.
    pub vote_total: u32,
    /// This node's own votes at the last check.
    pub own_votes: Votes,
    pub query_count: u32,
    pub queried_at: Duration,
    pub is_urgent: bool,
    pub is_queued: bool,
    /// Queries that `commit_threshold` members answered without a decision.
    pub failed_query_count: u32,
}

impl Entry {
    pub fn slot(&self) -> Slot {
        self.reference.slot
    }

    /// Returns whether the sample has repeatedly answered without deciding this version.
    pub fn is_unconfirmed(&self) -> bool {
        !self.is_decided && self.stall.failed_query_count >= 2
    }

    /// Returns whether an honest member may have voted for this version.
    fn is_plausible(&self) -> bool {
        self.header.is_some() || self.is_contested || self.is_decided || !self.votes.is_empty()
    }

    pub fn has_body(&self) -> bool {
        !matches!(self.body, Body::Missing)
    }
}

/// A few senders share each tree of slots, which keeps the trees shallow and their nodes filled.
fn get_tree_index(slot: Slot) -> usize {
    const SENDERS_PER_TREE: usize = 8;
    slot.sender.index() / SENDERS_PER_TREE
}

pub struct Table {
    pub tallies: Tallies,
    /// Indexed like `entries`. Binding reads only these.
    ids: Vec<MessageId>,
    /// Indexed like `entries`.
    slots: Vec<(Seq, Handle)>,
    entries: ChunkedVec<Entry>,
    /// Indexed by [`get_tree_index`].
    by_slot: Vec<BTreeMap<Slot, Versions>>,
    by_name: NameIndex,
    /// All entries of each name that has several, in slot order.
    ambiguous: BTreeMap<Name, Versions>,
}

impl Table {
    pub fn new(by_name: HashMap<Name, Handle>) -> Self {
        let (tallies, ids, slots, entries, by_slot, ambiguous) = Default::default();
        Self { tallies, ids, slots, entries, by_slot, by_name: NameIndex::new(by_name), ambiguous }
    }

    pub fn len(&self) -> usize {
        self.tallies.len()
    }

    /// Makes the engine apply the broadcast rules to the entry again.
    pub fn mark_changed(&mut self, handle: Handle) {
        self.tallies.changed.push_back(handle);
    }

    /// Prefetches entries that are near the front of the changed ones, and then their headers.
    pub fn prefetch_changed(&self) {
        let get_entry = |index| self.tallies.changed.get(index).map(|handle: &Handle| &self.entries[handle.index()]);
        get_entry(4).into_iter().for_each(prefetch_value);
        if let Some(header) = get_entry(1).and_then(|entry| entry.header.as_ref()) {
            header.prefetch();
        }
    }

    /// Adds a version that counts the votes of `sample_size` members. Returns `None` if the table is full.
    pub fn insert(&mut self, entry: Entry, sample_size: u16) -> Option<Handle> {
        let MessageRef { slot, id } = entry.reference;
        let handle = self.tallies.allocate(slot.seq.roster_version(), sample_size)?;
        if handle.index() == self.ids.len() {
            self.ids.push(id);
            self.slots.push((slot.seq, handle));
        } else {
            self.ids[handle.index()] = id;
            self.slots[handle.index()] = (slot.seq, handle);
        }
        self.entries.set_item(handle.index(), entry);
        self.by_slot.resize_with(self.by_slot.len().max(get_tree_index(slot) + 1), BTreeMap::new);
        self.by_slot[get_tree_index(slot)].entry(slot).or_default().push(handle);
        let name = Name::from_slot(slot);
        if let Some(present) = self.by_name.get(name) {
            let handles = self.ambiguous.entry(name).or_insert_with(|| Versions::from_slice(&[present]));
            handles.insert(handles.partition_point(|other| self.entries[other.index()].slot() <= slot), handle);
        }
        self.prefer_by_name(handle);
        Some(handle)
    }

    pub fn remove(&mut self, handle: Handle) {
        let slot = std::mem::take(&mut self[handle]).slot();
        self.tallies.free(handle);
        let by_slot = &mut self.by_slot[get_tree_index(slot)];
        let versions = by_slot.get_mut(&slot).expect("every entry is indexed by slot");
        versions.retain(|version| *version != handle);
        if versions.is_empty() {
            by_slot.remove(&slot);
        }
        let name = Name::from_slot(slot);
        let mut others = self.ambiguous.remove(&name).unwrap_or_default();
        others.retain(|other| *other != handle);
        if self.by_name.get(name) == Some(handle) {
            self.by_name.remove(name);
            others.iter().for_each(|&other| self.prefer_by_name(other));
        }
        self.ambiguous.extend((others.len() > 1).then_some((name, others)));
    }

    pub fn contains(&self, handle: Handle) -> bool {
        self.tallies.contains(handle)
    }

    pub fn get(&self, handle: Handle) -> Option<&Entry> {
        self.contains(handle).then(|| &self[handle])
    }

    pub fn get_mut(&mut self, handle: Handle) -> Option<&mut Entry> {
        self.contains(handle).then(|| &mut self[handle])
    }

    pub fn get_id(&self, handle: Handle) -> &MessageId {
        &self.ids[handle.index()]
    }

    pub fn get_versions(&self, slot: Slot) -> &[Handle] {
        // The name index is in the CPU cache more often than the sender's tree.
        let name = Name::from_slot(slot);
        if !self.ambiguous.contains_key(&name) {
            let found = self.by_name.get(name).map(|handle| &self.slots[handle.index()]);
            return found.filter(|(seq, _)| *seq == slot.seq).map_or(&[], |(_, handle)| std::slice::from_ref(handle));
        }
        self.by_slot.get(get_tree_index(slot)).and_then(|by_slot| by_slot.get(&slot)).map_or(&[], Versions::as_slice)
    }

    pub fn find(&self, reference: MessageRef) -> Option<Handle> {
        self.get_versions(reference.slot).iter().copied().find(|&handle| *self.get_id(handle) == reference.id)
    }

    /// Returns the version of `slot` that is most likely to be delivered.
    pub fn find_by_slot(&self, slot: Slot) -> Option<Handle> {
        let versions = self.get_versions(slot);
        if let &[handle] = versions {
            return Some(handle);
        }
        versions.iter().copied().max_by_key(|&handle| {
            let entry = &self[handle];
            (entry.is_decided, entry.has_body(), self.tallies.get_vote_total(handle))
        })
    }

    /// Returns the version that a voter most likely means by `name`. A liar's false id must not make a name known:
    /// the groups of honest voters would then mismatch, instead of waiting for the message and pulling it.
    #[inline]
    pub fn find_by_name(&self, name: Name) -> Option<Handle> {
        self.by_name.get_verified(name)
    }

    /// Returns all entries with this name, if there are several.
    pub fn get_ambiguous(&self, name: Name) -> &[Handle] {
        self.ambiguous.get(&name).map_or(&[], Versions::as_slice)
    }

    /// Returns the entries with this name that an honest voter may mean, if the name is ambiguous.
    pub fn list_alternatives(&self, name: Name) -> Versions {
        let handles = self.get_ambiguous(name).iter().copied();
        handles.filter(|&handle| self[handle].is_plausible()).collect()
    }

    /// Makes `handle` the result of [`Self::find_by_name`] if it is more likely than the present one.
    pub fn prefer_by_name(&mut self, handle: Handle) {
        let slot = self[handle].slot();
        let get_rank = |handle: Handle| {
            let entry = &self[handle];
            (
                entry.is_decided || !entry.votes.is_empty(),
                entry.header.is_some(),
                entry.is_contested,
                self.tallies.get_vote_total(handle),
            )
        };
        let name = Name::from_slot(slot);
        if self.by_name.get(name).is_none_or(|present| present == handle || get_rank(handle) > get_rank(present)) {
            self.by_name.insert(name, handle, self[handle].is_plausible());
        }
    }

    pub fn range(&self, slots: impl RangeBounds<Slot>) -> impl DoubleEndedIterator<Item = Handle> + '_ {
        let bounds = (slots.start_bound().cloned(), slots.end_bound().cloned());
        let get_bound_index = |bound: Bound<Slot>| match bound {
            Bound::Included(slot) | Bound::Excluded(slot) => Some(get_tree_index(slot)),
            Bound::Unbounded => None,
        };
        let trees = self.by_slot.iter().take(get_bound_index(bounds.1).map_or(usize::MAX, |index| index + 1));
        let trees = trees.skip(get_bound_index(bounds.0).unwrap_or(0));
        trees.flat_map(move |by_slot| by_slot.range(bounds)).flat_map(|(_, versions)| versions.iter().copied())
    }
}

impl Index<Handle> for Table {
    type Output = Entry;

    fn index(&self, handle: Handle) -> &Entry {
        debug_assert!(self.contains(handle));
        &self.entries[handle.index()]
    }
}

impl IndexMut<Handle> for Table {
    fn index_mut(&mut self, handle: Handle) -> &mut Entry {
        debug_assert!(self.contains(handle));
        &mut self.entries[handle.index()]
    }
}
