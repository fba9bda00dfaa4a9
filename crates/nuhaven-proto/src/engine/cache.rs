//! The life cycle of table entries: creation, storage, eviction and expiry.
//!
//! An entry is evictable until this node votes for it, decides it or stores it. It is charged to its sender, or,
//! while no signed header is known, to the member that claimed it.

use std::collections::{BTreeSet, BinaryHeap, VecDeque};
use std::time::Duration;

use super::Engine;
use super::table::{Body, Entry};
use super::tally::Handle;
use crate::message::Message;
use crate::storage::{Origin, Record};
use crate::types::{MemberId, MessageRef, Slot};
use crate::wire::Target;

const MAX_CACHE_BYTES: usize = 28 << 20;
/// Approximate memory of an entry without its header and payload.
pub const ENTRY_OVERHEAD: usize = 1024;
/// Closed entries stay so that the names in late vote frames still resolve.
const CLOSED_ENTRY_LIFETIME: Duration = Duration::from_secs(4);
/// A closed entry counts once for each started multiple of this header size.
const CLOSED_HEADER_SIZE: usize = 512;
const MAX_CLOSED_ENTRIES: usize = 32_768;
/// A node in bulk mode ignores vote frames, and needs closed entries only to check recent links without the log.
const MAX_BULK_CLOSED_ENTRIES: usize = 4096;

#[derive(Default)]
pub struct Cache {
    evictable: BTreeSet<(MemberId, Slot, Handle)>,
    bytes_by_owner: Vec<usize>,
    pub total_bytes: usize,
    /// Each with its expiry time and its part of `closed_count`.
    closed: VecDeque<(Duration, Handle, u32)>,
    closed_count: usize,
}

impl Cache {
    fn release_bytes(&mut self, owner: MemberId, size: u32) {
        self.bytes_by_owner[owner.index()] -= size as usize;
        self.total_bytes -= size as usize;
    }

    pub fn grow(&mut self, member_count: usize) {
        self.bytes_by_owner.resize(member_count.max(self.bytes_by_owner.len()), 0);
    }
}

impl Engine {
    /// Returns the entry of `reference`, creating it at the expense of `owner`. Returns `None` if the slot's roster
    /// is unknown or does not list the sender, or if the table is full.
    pub(super) fn find_or_insert(&mut self, reference: MessageRef, owner: MemberId) -> Option<Handle> {
        if let Some(handle) = self.table.find(reference) {
            return Some(handle);
        }
        self.get_signing_key(reference.slot)?;
        let sample_size = self.load_sample(reference.slot.seq.roster_version()).max(self.thresholds().sample_size);
        let handle = self.table.insert(Entry { reference, created_at: self.now, ..Entry::default() }, sample_size)?;
        if self.frontier.contains(reference.slot) {
            self.close_entry(handle);
            self.schedule_removal(handle);
        } else {
            self.charge_entry(handle, owner);
            self.schedule_stall_check(handle);
            self.load_abandoned(handle);
        }
        Some(handle)
    }

    /// Makes the entry evictable and charges its present size to `owner`.
    pub(super) fn charge_entry(&mut self, handle: Handle, owner: MemberId) {
        let entry = &self.table[handle];
        let size = ENTRY_OVERHEAD
            + match &entry.body {
                Body::Cached(message) => message.bytes().len(),
                _ => entry.header.as_ref().map_or(0, |header| header.bytes().len()),
            };
        match entry.cache_charge {
            Some((previous_owner, previous_size)) if previous_owner == owner => {
                self.cache.release_bytes(owner, previous_size)
            }
            _ => {
                self.pin_entry(handle);
                self.cache.evictable.insert((owner, self.table[handle].slot(), handle));
            }
        }
        self.table[handle].cache_charge = Some((owner, size as u32));
        self.cache.bytes_by_owner[owner.index()] += size;
        self.cache.total_bytes += size;
    }

    /// Exempts the entry from eviction.
    fn pin_entry(&mut self, handle: Handle) {
        let entry = &mut self.table[handle];
        if let Some((owner, size)) = entry.cache_charge.take() {
            self.cache.evictable.remove(&(owner, entry.slot(), handle));
            self.cache.release_bytes(owner, size);
        }
    }

    /// Exempts the entry from eviction and moves its body, if it has one, from memory to the log.
    pub(super) fn store_entry(&mut self, handle: Handle) {
        self.pin_entry(handle);
        let entry = &mut self.table[handle];
        if entry.slot().sender == self.member_id && entry.origin.is_none() {
            self.storage.append(Record::Origin(entry.reference, *entry.origin.insert(Origin::Peer)));
        }
        if let Body::Cached(message) = &entry.body {
            self.storage.append(Record::Message(message));
            self.commits.record_message(message);
            if entry.is_backlog && entry.backlog_size == 0 {
                entry.backlog_size = message.bytes().len() as u32;
                self.catch_up.record_stored_message(entry.backlog_size);
            }
            entry.header = Some(self.storage.detach_header(message));
            entry.body = Body::Stored;
        }
    }

    /// Returns the entry's message. A stored message that is unreadable becomes missing, so it is pulled again.
    pub(super) fn load_message(&mut self, handle: Handle) -> Option<Message> {
        let entry = &mut self.table[handle];
        match &entry.body {
            Body::Missing => None,
            Body::Cached(message) => Some(Message::clone(message)),
            Body::Stored => self.storage.read_message(entry.reference).or_else(|| {
                entry.body = Body::Missing;
                None
            }),
        }
    }

    /// Releases everything that an entry holds while its slot is open.
    pub(super) fn close_entry(&mut self, handle: Handle) {
        self.pin_entry(handle);
        self.set_dependency(handle, None);
        self.table.tallies.stop_counting(handle);
        let entry = &mut self.table[handle];
        entry.is_closed = true;
        self.catch_up.held_bytes -= u64::from(std::mem::take(&mut entry.backlog_size));
        if let Some(header) = &mut entry.header {
            if std::mem::take(&mut entry.is_admitted) {
                self.admission.release(header);
            }
            if matches!(entry.body, Body::Cached(_)) {
                (*header, entry.body) = (header.to_detached(), Body::Missing);
            }
        }
        let reference = entry.reference;
        self.throttled.remove(&(reference.slot, handle));
        self.remove_pull(Target::Exact(reference));
    }

    pub(super) fn schedule_removal(&mut self, handle: Handle) {
        let header = self.table[handle].header.as_ref();
        let count = header.map_or(1, |header| header.bytes().len().div_ceil(CLOSED_HEADER_SIZE));
        self.cache.closed.push_back((
            self.now + CLOSED_ENTRY_LIFETIME + self.vote_interval() * 4,
            handle,
            count as u32,
        ));
        self.cache.closed_count += count;
    }

    pub(super) fn remove_entry(&mut self, handle: Handle) {
        if !self.table[handle].is_closed {
            self.close_entry(handle);
        }
        self.table.remove(handle);
    }

    pub(super) fn expire_closed_entries(&mut self) {
        let max_count = if self.catch_up.is_far_behind { MAX_BULK_CLOSED_ENTRIES } else { MAX_CLOSED_ENTRIES };
        while let Some(&(expires_at, handle, count)) = self.cache.closed.front()
            && (expires_at <= self.now || self.cache.closed_count > max_count)
        {
            self.cache.closed.pop_front();
            self.cache.closed_count -= count as usize;
            if self.table.contains(handle) {
                self.remove_entry(handle);
            }
        }
    }

    /// Evicts the highest slots of the owners that use the most cache relative to their quota.
    pub(super) fn evict_excess(&mut self) {
        if self.cache.total_bytes <= MAX_CACHE_BYTES {
            return;
        }
        let roster = self.roster.clone();
        let get_load = |cache: &Cache, owner: MemberId| {
            let quota = roster.members[owner.index()].quota.bytes_per_second.max(1);
            (((cache.bytes_by_owner[owner.index()] as u64) << 32) / quota, owner)
        };
        let owners = (0..roster.members.len()).map(|index| MemberId(index as u16));
        let mut loads: BinaryHeap<_> = owners.map(|owner| get_load(&self.cache, owner)).collect();
        while self.cache.total_bytes > MAX_CACHE_BYTES / 8 * 7
            && let Some((_, owner)) = loads.pop()
        {
            let end = (MemberId(owner.0 + 1), Slot::default(), Handle::MIN);
            if let Some(&(_, _, handle)) = self.cache.evictable.range((owner, end.1, end.2)..end).next_back() {
                self.remove_entry(handle);
                self.counters.evicted_messages += 1;
                loads.push(get_load(&self.cache, owner));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::test_support::{create_key, create_reference, start_engine};
    use super::*;
    use crate::message::{Content, Draft};

    #[test]
    fn fewer_closed_entries_stay_if_their_headers_are_large() {
        for (link_count, expected_count) in [(3, 10_000), (64, MAX_CLOSED_ENTRIES / 6)] {
            let mut engine = start_engine(4, Default::default(), Default::default());
            let content = Content { links: vec![MessageRef::default(); link_count], ..Content::default() };
            let message = Draft { content, ..Draft::default() }.sign(&create_key(1)).unwrap();
            for index in 0..10_000 {
                let handle = engine.find_or_insert(create_reference(1, 1, index), MemberId(1)).unwrap();
                engine.table[handle].header = Some(message.header().clone());
                engine.schedule_removal(handle);
            }
            engine.expire_closed_entries();
            assert_eq!(engine.table.len(), expected_count);
        }
    }
}
