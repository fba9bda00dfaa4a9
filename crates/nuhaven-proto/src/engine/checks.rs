//! Checks a message against delivered history: its links, a delivered `prev`, and its idempotency key.
//!
//! What is not in memory goes to the log's background reader, whose result marks the entry as changed.

use std::collections::BTreeMap;

use super::Engine;
use super::tally::Handle;
use crate::message::Header;
use crate::storage::{Found, Lookup, LookupOwner, NotInMemory, Purpose};
use crate::types::{MessageId, MessageRef, Slot};

/// Bounds the memory of an entry's queued lookups.
const MAX_PARALLEL_LINK_LOOKUPS: usize = 4;
/// Once an entry has waited for the disk during this many maintenance passes (1 s), a decision delivers it with the
/// remaining links marked as unverified. Unlike the clock, the passes stop while the process is paused.
const LINK_TIMEOUT_PASS_COUNT: u32 = 20;

/// The masks have one bit per link.
#[derive(Clone, Copy, Debug, Default)]
pub struct LinkCheck {
    checked_links: u64,
    pub unverified_links: u64,
    pub has_mismatch: bool,
    /// Whether `prev` has the id that is delivered in its slot.
    is_prev_valid: Option<bool>,
}

/// The background lookups of one open entry.
pub struct EntryLookups {
    owner: LookupOwner,
    /// The result is `None` until the lookup has finished. There is at most one per link, and one for each other check.
    results: Vec<(Lookup, Option<Found>)>,
    /// The maintenance passes since the last time at which no link waited for the disk.
    pass_count: u32,
    /// The log has no delivery with the idempotency key before this position.
    key_position: u64,
}

pub type Checks = BTreeMap<Handle, EntryLookups>;

impl EntryLookups {
    fn is_waiting(&self) -> bool {
        self.results.iter().any(|(_, result)| result.is_none())
    }

    fn remove_result(&mut self, lookup: Lookup) {
        self.results.retain(|(other, _)| *other != lookup);
    }
}

impl Engine {
    /// Queues `lookup` at the expense of the entry's sender, unless the entry has it. Returns its result so far.
    pub(super) fn start_check(&mut self, handle: Handle, lookup: Lookup) -> Option<Found> {
        let member = self.table[handle].slot().sender;
        let owner = LookupOwner { purpose: Purpose::Check, member, number: handle.0.into() };
        let lookups = self.checks.entry(handle).or_insert(EntryLookups {
            owner,
            results: Vec::new(),
            pass_count: 0,
            key_position: 0,
        });
        if let Some((_, result)) = lookups.results.iter().find(|(other, _)| *other == lookup) {
            return result.clone();
        }
        lookups.results.push((lookup, None));
        self.storage.start_lookups(owner, &[lookup]);
        None
    }

    pub(super) fn handle_check_result(&mut self, owner: LookupOwner, lookup: Lookup, found: Found) {
        let handle = Handle(owner.number as u32);
        let Some(lookups) = self.checks.get_mut(&handle).filter(|_| self.table.contains(handle)) else { return };
        let Some(index) = lookups.results.iter().position(|(other, _)| *other == lookup) else { return };
        if let Lookup::Message(_) | Lookup::ReadyVersions(_) = lookup {
            lookups.results.swap_remove(index);
            self.handle_abandoned_lookup(handle, found);
        } else {
            lookups.results[index].1 = Some(found);
        }
        self.table.mark_changed(handle);
    }

    /// Cancels the lookups of closed and removed entries, and ends the link checks that have timed out.
    pub(super) fn maintain_checks(&mut self) {
        let mut cancelled_owners = Vec::new();
        self.checks.retain(|&handle, lookups| {
            let is_open = self.table.get(handle).is_some_and(|entry| !entry.is_closed);
            if !is_open && lookups.is_waiting() {
                cancelled_owners.push(lookups.owner);
            } else if lookups.is_waiting() {
                lookups.pass_count += 1;
                if lookups.pass_count == LINK_TIMEOUT_PASS_COUNT {
                    self.table.mark_changed(handle);
                }
            }
            is_open
        });
        cancelled_owners.sort_unstable();
        self.storage.cancel_lookups(&cancelled_owners);
    }

    /// Returns the delivered id of `slot` from memory or, only once, from a finished lookup.
    fn poll_delivered_id(&mut self, handle: Handle, slot: Slot) -> Result<Option<MessageId>, NotInMemory> {
        self.try_get_delivered_id(slot).or_else(|NotInMemory| {
            let found = self.start_check(handle, Lookup::Id(slot)).ok_or(NotInMemory)?;
            self.checks.entry(handle).and_modify(|lookups| lookups.remove_result(Lookup::Id(slot)));
            Ok(found.get_id())
        })
    }

    /// Returns whether `prev`, whose slot must be delivered, is known to have the delivered id.
    pub(super) fn check_delivered_prev(&mut self, handle: Handle, prev: MessageRef) -> bool {
        if self.table[handle].link_check.is_prev_valid.is_none() {
            let id = self.poll_delivered_id(handle, prev.slot).ok();
            self.table[handle].link_check.is_prev_valid = id.map(|id| id == Some(prev.id));
        }
        self.table[handle].link_check.is_prev_valid == Some(true)
    }

    /// Compares the links whose slots are delivered with the delivered ids. Returns `None` while one waits for the disk.
    /// Call it before `prev` is ready, so that the messages of one chain wait for the disk in parallel.
    pub(super) fn check_links(&mut self, handle: Handle, header: &Header) -> Option<LinkCheck> {
        let has_timed_out = self.table[handle].is_decided
            && self.checks.get(&handle).is_some_and(|lookups| lookups.pass_count >= LINK_TIMEOUT_PASS_COUNT);
        let (mut check, mut lookup_count) = (self.table[handle].link_check, 0);
        for (index, link) in header.links().enumerate() {
            if lookup_count == MAX_PARALLEL_LINK_LOOKUPS {
                break;
            }
            if check.checked_links >> index & 1 == 1 || !self.frontier.contains(link.slot) {
                continue;
            }
            let result = if has_timed_out {
                let result = self.try_get_delivered_id(link.slot);
                self.counters.refused_reads += u64::from(result.is_err());
                result.or(Ok(None))
            } else {
                self.poll_delivered_id(handle, link.slot)
            };
            let Ok(delivered_id) = result else {
                lookup_count += 1;
                continue;
            };
            check.checked_links |= 1 << index;
            if delivered_id != Some(link.id) {
                check.unverified_links |= 1 << index;
                check.has_mismatch |= delivered_id.is_some();
            }
        }
        self.table[handle].link_check = check;
        if lookup_count == 0 {
            self.checks.entry(handle).and_modify(|lookups| lookups.pass_count = 0);
        }
        (lookup_count == 0).then_some(check)
    }

    /// Returns the first delivery with the sender and the idempotency key of `header`.
    pub(super) fn poll_original(&mut self, handle: Handle, header: &Header) -> Result<Option<MessageRef>, NotInMemory> {
        // A background lookup does not cover the deliveries that follow it.
        loop {
            let first_position = self.checks.get(&handle).map_or(0, |lookups| lookups.key_position);
            let lookup = Lookup::Key(header.slot().sender, header.key_hash(), first_position);
            if let Ok(found) = self.storage.try_look_up(lookup) {
                return Ok(found.get_reference());
            }
            match self.start_check(handle, lookup).ok_or(NotInMemory)? {
                Found::NothingBefore(position) => {
                    let lookups = self.checks.get_mut(&handle).expect("start_check has inserted the handle");
                    lookups.remove_result(lookup);
                    lookups.key_position = position;
                }
                found => return Ok(found.get_reference()),
            }
        }
    }
}
