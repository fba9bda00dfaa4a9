//! The message versions that a node tracks in memory, and their vote counts.

use std::collections::{BTreeMap, VecDeque};
use std::ops::{Index, IndexMut, RangeBounds};
use std::time::Duration;

use smallvec::SmallVec;

use super::HashMap;
use crate::message::{Header, Message};
use crate::params::Thresholds;
use crate::sample::Sample;
use crate::types::{MemberId, MessageId, MessageRef, Slot, Votes};
use crate::wire::Name;

const INDEX_BITS: u32 = 18;
pub const MAX_ENTRY_COUNT: usize = 1 << INDEX_BITS;

/// Vote kinds as indexes; kind `k` is bit `k` of [`Votes`].
pub const ECHO: usize = 0;
pub const READY: usize = 1;
pub const COMMIT: usize = 2;
pub const DELIVERED: usize = 3;

/// A table index (18 bits) and its generation (13 bits). The top bit is never set.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Handle(pub u32);

impl Handle {
    pub const MIN: Self = Self(0);
    /// Greater than every valid handle.
    pub const INVALID: Self = Self(1 << 31);

    fn index(self) -> usize {
        self.0 as usize % MAX_ENTRY_COUNT
    }
}

pub type Versions = SmallVec<[Handle; 2]>;

#[derive(Debug, Default)]
pub enum Body {
    #[default]
    Missing,
    Cached(Message),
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
    /// This node's votes in the log, and those of them that are durable.
    pub votes: Votes,
    pub durable_votes: Votes,
    /// This version's number in this node's vote stream.
    pub stream_entry: Option<u64>,
    /// The member that is charged for this entry while it is evictable, and the charge in bytes.
    pub cache_charge: Option<(MemberId, u32)>,
    /// The slot whose echo or delivery this entry waits for.
    pub dependency: Option<Slot>,
    /// Set when the link ids have been compared with the delivered ones.
    pub link_check: Option<LinkCheck>,
    /// Counted in its sender's window.
    pub is_admitted: bool,
    /// Received from its sender for forwarding to the other roots.
    pub is_injected: bool,
    pub is_relayed: bool,
    /// Obtained by pull while few members had echoed it.
    pub is_rare: bool,
    /// Already delivered by an honest member, so it needs neither this node's votes nor relaying.
    pub is_backlog: bool,
    /// Signed by this node and not durable yet, so it must not leave the node.
    pub is_unsynced: bool,
    pub is_decided: bool,
    /// The slot is delivered, as this version if `is_delivered`.
    pub is_closed: bool,
    pub is_delivered: bool,
    pub is_delivery_durable: bool,
    pub stall: StallState,
    /// Copies served since the given time.
    pub served: (Duration, u16),
}

#[derive(Clone, Copy, Debug, Default)]
pub struct LinkCheck {
    pub unverified_links: u64,
    pub has_mismatch: bool,
}

#[derive(Debug, Default)]
pub struct StallState {
    /// Sum of all vote counts at the last stall check.
    pub vote_total: u32,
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

    pub fn has_body(&self) -> bool {
        !matches!(self.body, Body::Missing)
    }
}

/// The part of an entry that every received vote touches, in one cache line.
#[repr(align(64))]
struct Tally {
    id: MessageId,
    handle: Handle,
    roster_version: u16,
    counts: [u16; 4],
    /// Four bits per sample position, one per vote kind. Empty once the entry no longer counts votes.
    voters: Box<[u8]>,
}

/// A sample member whose votes are being counted.
pub struct Voter<'a> {
    member: MemberId,
    position: u16,
    current: &'a Sample,
    samples: &'a BTreeMap<u16, Sample>,
}

impl<'a> Voter<'a> {
    pub fn new(member: MemberId, current: &'a Sample, samples: &'a BTreeMap<u16, Sample>) -> Self {
        Self { member, position: current.get_position(member), current, samples }
    }
}

pub struct Table {
    tallies: Vec<Tally>,
    entries: Vec<Entry>,
    /// The next handle of each unused index.
    free: VecDeque<Handle>,
    /// Indexes whose generation wrapped. They are reused only after [`Self::release_retired`].
    retired: Vec<Handle>,
    by_slot: BTreeMap<Slot, Versions>,
    by_name: HashMap<Name, Handle>,
    /// Entries for which a broadcast rule may have become true.
    pub changed: VecDeque<Handle>,
}

impl Table {
    pub fn new(by_name: HashMap<Name, Handle>) -> Self {
        let (tallies, entries, free, retired, by_slot, changed) = Default::default();
        Self { tallies, entries, free, retired, by_slot, by_name, changed }
    }

    pub fn len(&self) -> usize {
        self.entries.len() - self.free.len() - self.retired.len()
    }

    /// Adds a version that counts the votes of `sample_size` members. Returns `None` if the table is full.
    pub fn insert(&mut self, entry: Entry, sample_size: u16) -> Option<Handle> {
        let MessageRef { slot, id } = entry.reference;
        let next_index = (self.entries.len() < MAX_ENTRY_COUNT).then_some(Handle(self.entries.len() as u32));
        let handle = self.free.pop_front().or(next_index)?;
        let voters = vec![0; usize::from(sample_size).div_ceil(2)].into();
        let tally = Tally { id, handle, roster_version: slot.seq.roster_version(), counts: [0; 4], voters };
        if handle.index() == self.entries.len() {
            self.tallies.push(tally);
            self.entries.push(entry);
        } else {
            self.tallies[handle.index()] = tally;
            self.entries[handle.index()] = entry;
        }
        self.by_slot.entry(slot).or_default().push(handle);
        self.prefer_by_name(handle);
        Some(handle)
    }

    pub fn remove(&mut self, handle: Handle) {
        let slot = std::mem::take(&mut self[handle]).slot();
        self.stop_counting(handle);
        self.tallies[handle.index()].handle = Handle::INVALID;
        match Handle(handle.0 + (1 << INDEX_BITS)) {
            next if next < Handle::INVALID => self.free.push_back(next),
            _ => self.retired.push(Handle(handle.index() as u32)),
        }
        let versions = self.by_slot.get_mut(&slot).expect("every entry is indexed by slot");
        versions.retain(|version| *version != handle);
        let successor = versions.first().copied();
        if successor.is_none() {
            self.by_slot.remove(&slot);
        }
        let name = Name::from_slot(slot);
        if self.by_name.get(&name) == Some(&handle) {
            match successor {
                Some(successor) => self.by_name.insert(name, successor),
                None => self.by_name.remove(&name),
            };
        }
    }

    pub fn retired_count(&self) -> usize {
        self.retired.len()
    }

    /// Reuses retired indexes. The caller must have dropped every stale handle through which votes are counted.
    pub fn release_retired(&mut self) {
        self.free.extend(self.retired.drain(..));
    }

    pub fn contains(&self, handle: Handle) -> bool {
        self.tallies[handle.index()].handle == handle
    }

    pub fn get(&self, handle: Handle) -> Option<&Entry> {
        self.contains(handle).then(|| &self[handle])
    }

    pub fn get_mut(&mut self, handle: Handle) -> Option<&mut Entry> {
        self.contains(handle).then(|| &mut self[handle])
    }

    pub fn get_id(&self, handle: Handle) -> &MessageId {
        &self.tallies[handle.index()].id
    }

    pub fn get_counts(&self, handle: Handle) -> [u16; 4] {
        self.tallies[handle.index()].counts
    }

    pub fn get_vote_total(&self, handle: Handle) -> u32 {
        self.get_counts(handle).into_iter().map(u32::from).sum()
    }

    /// Returns the counted votes of the sample member at `position`.
    pub fn get_votes_at(&self, handle: Handle, position: u16) -> Votes {
        let cell = self.tallies[handle.index()].voters.get(usize::from(position / 2));
        Votes(cell.map_or(0, |cell| (cell >> (position % 2 * 4)) & 0xf))
    }

    pub fn get_versions(&self, slot: Slot) -> &[Handle] {
        self.by_slot.get(&slot).map_or(&[], Versions::as_slice)
    }

    pub fn find(&self, reference: MessageRef) -> Option<Handle> {
        self.get_versions(reference.slot).iter().copied().find(|&handle| *self.get_id(handle) == reference.id)
    }

    /// Returns the version of `slot` that is most likely to be delivered.
    pub fn find_by_slot(&self, slot: Slot) -> Option<Handle> {
        self.get_versions(slot).iter().copied().max_by_key(|&handle| {
            let entry = &self[handle];
            (entry.is_decided, entry.has_body(), self.get_vote_total(handle))
        })
    }

    /// Returns the version that a voter most likely means by `name`.
    #[inline]
    pub fn find_by_name(&self, name: Name) -> Option<Handle> {
        self.by_name.get(&name).copied()
    }

    /// Makes `handle` the result of [`Self::find_by_name`] if it is more likely than the present one.
    pub fn prefer_by_name(&mut self, handle: Handle) {
        let slot = self[handle].slot();
        let get_rank = |handle: Handle| {
            let entry = &self[handle];
            (!entry.is_closed || entry.slot() == slot, entry.header.is_some(), self.get_vote_total(handle))
        };
        let name = Name::from_slot(slot);
        let has_header = self[handle].header.is_some();
        if self.find_by_name(name).is_none_or(|present| has_header && get_rank(handle) > get_rank(present)) {
            self.by_name.insert(name, handle);
        }
    }

    pub fn range(&self, slots: impl RangeBounds<Slot>) -> impl DoubleEndedIterator<Item = Handle> + '_ {
        self.by_slot.range(slots).flat_map(|(_, versions)| versions.iter().copied())
    }

    /// Counts a vote that is bound to the id of `handle`, once per voter and kind.
    ///
    /// Votes use the sample of the slot's roster. Delivery reports use the current sample, because the members of an
    /// old one may all have left.
    #[inline]
    pub fn count_vote(&mut self, handle: Handle, kind: usize, voter: &Voter<'_>) {
        let tally = &mut self.tallies[handle.index()];
        if tally.handle != handle {
            return;
        }
        let (position, thresholds) = if tally.roster_version == voter.current.roster_version || kind == DELIVERED {
            (voter.position, &voter.current.thresholds)
        } else if let Some(sample) = voter.samples.get(&tally.roster_version) {
            (sample.get_position(voter.member), &sample.thresholds)
        } else {
            return;
        };
        let Some(cell) = tally.voters.get_mut(usize::from(position / 2)) else { return };
        let bit = 1 << (usize::from(position % 2) * 4 + kind);
        if *cell & bit != 0 {
            return;
        }
        *cell |= bit;
        tally.counts[kind] += 1;
        let Thresholds { echo_threshold, feedback_threshold, ready_threshold, commit_threshold, .. } = *thresholds;
        let threshold = [echo_threshold, ready_threshold, commit_threshold, feedback_threshold][kind];
        if tally.counts[kind] == threshold || tally.counts[kind] == feedback_threshold {
            self.changed.push_back(handle);
        }
    }

    /// Counts a set of votes. A delivery report also counts as ready and commit.
    #[inline]
    pub fn count_votes(&mut self, handle: Handle, mut votes: Votes, voter: &Voter<'_>) {
        if votes.contains(Votes::DELIVERED) {
            votes |= Votes::READY | Votes::COMMIT;
        }
        for kind in (ECHO..=DELIVERED).filter(|kind| votes.0 & (1 << kind) != 0) {
            self.count_vote(handle, kind, voter);
        }
    }

    pub fn stop_counting(&mut self, handle: Handle) {
        self.tallies[handle.index()].voters = Box::default();
    }

    /// Forgets all delivery reports, and makes room for those of a new current sample.
    pub fn reset_delivery_reports(&mut self, sample_size: u16) {
        for tally in self.tallies.iter_mut().filter(|tally| !tally.voters.is_empty()) {
            let mut voters: Vec<u8> = tally.voters.iter().map(|cell| cell & 0x77).collect();
            voters.resize(voters.len().max(usize::from(sample_size).div_ceil(2)), 0);
            tally.voters = voters.into();
            tally.counts[DELIVERED] = 0;
        }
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
