//! Answers pull requests, and repairs damaged log records with the answers of others.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;

use super::Engine;
use super::deferred::Request;
use super::ingest::{LOOKUP_WORK, READ_WORK};
use super::table::Body;
use super::tally::Handle;
use crate::message::Message;
use crate::storage::{Found, Lookup, Record};
use crate::types::{Class, MAX_PACKET_SIZE, MemberId, MessageRef};
use crate::wire::{Packet, Target};

/// A payload is served while the uplink's queue is shorter than this, divided by one more than the number of copies
/// of it that were already served. Scarce messages therefore go first, and requesters move on to newer holders.
const MAX_UPLINK_DELAY: Duration = Duration::from_millis(240);
/// The number of copies assumed for a message that many members hold.
const COMMON_COPY_COUNT: u16 = 3;
/// Copies of a payload up to this size count a quarter.
const SMALL_PAYLOAD_SIZE: usize = 2048;
const MAX_DAMAGED_COUNT: usize = 4096;

impl Engine {
    pub(super) fn handle_pull(&mut self, peer: MemberId, targets: Vec<Target>, is_header_only: bool) {
        if !self.try_charge_work(peer, targets.len() * (LOOKUP_WORK + READ_WORK)) {
            return self.send_reply(peer, &Packet::Unavailable(targets));
        }
        let (mut headers, mut header_bytes, mut unavailable) = (Vec::new(), 0, Vec::new());
        let mut has_capacity = self.try_charge_bytes(peer, 0);
        let (mut deferred_targets, mut lookups) = (VecDeque::new(), Vec::new());
        for target in targets {
            match if has_capacity { self.load_target(peer, target, is_header_only) } else { None } {
                Some(Err(lookup)) => {
                    deferred_targets.push_back(target);
                    lookups.push(lookup);
                }
                Some(Ok(bytes)) if is_header_only => {
                    header_bytes += bytes.len();
                    has_capacity = header_bytes < MAX_PACKET_SIZE / 2;
                    headers.push(bytes);
                }
                Some(Ok(bytes)) => {
                    self.send_payload(peer, bytes);
                    has_capacity = self.try_charge_bytes(peer, 0);
                }
                None => unavailable.push(target),
            }
        }
        if !headers.is_empty() {
            self.send_reply(peer, &Packet::Headers(headers));
        }
        self.send_unavailable(peer, unavailable);
        if !lookups.is_empty() {
            self.defer_request(peer, Request::Pull { targets: deferred_targets, is_header_only }, &lookups);
        }
    }

    pub(super) fn send_unavailable(&mut self, peer: MemberId, targets: Vec<Target>) {
        if !targets.is_empty() {
            // No larger than the request, and it spares an honest requester a timeout.
            self.send_packet(peer, &Packet::Unavailable(targets));
        }
    }

    /// Sends a message that the background reader has loaded, unless the uplink has filled meanwhile.
    pub(super) fn try_send_loaded(&mut self, peer: MemberId, message: &Message, is_header_only: bool) -> bool {
        let has_capacity = self.try_charge_bytes(peer, 0) && self.has_room_for_delivered(peer, is_header_only);
        if has_capacity && is_header_only {
            self.send_reply(peer, &Packet::Headers(vec![message.header().bytes().clone()]));
        } else if has_capacity {
            self.send_payload(peer, message.bytes().clone());
        }
        has_capacity
    }

    fn send_payload(&mut self, peer: MemberId, bytes: Bytes) {
        self.try_charge_bytes(peer, bytes.len());
        self.send_bytes(peer, Class::Pull, bytes);
    }

    /// Returns the bytes to send, or the lookup that reads them. `None` if the target is unavailable.
    fn load_target(&mut self, peer: MemberId, target: Target, is_header_only: bool) -> Option<Result<Bytes, Lookup>> {
        let reference = match target {
            Target::Exact(reference) => reference,
            Target::Name(name) => self.table[self.table.find_by_name(name)?].reference,
            Target::Slot(slot) if self.frontier.contains(slot) => match self.try_get_delivered_id(slot) {
                Ok(id) => MessageRef { slot, id: id? },
                _ => return self.has_room_for_delivered(peer, is_header_only).then_some(Err(Lookup::Delivery(slot))),
            },
            Target::Slot(slot) => self.table[self.table.find_by_slot(slot)?].reference,
        };
        let result = match self.table.find(reference).map(|handle| (handle, &self.table[handle])) {
            Some((_, entry)) if entry.is_unsynced => return None,
            Some((_, entry)) if is_header_only && entry.header.is_some() => {
                return entry.header.as_ref().map(|header| Ok(header.bytes().clone()));
            }
            Some((handle, entry)) if !entry.is_closed => {
                self.try_count_copy(handle).then(|| self.try_load_message(handle))?
            }
            _ => self.has_room_for_delivered(peer, is_header_only).then(|| self.try_read_message(reference))?,
        };
        Some(result?.map(|message| if is_header_only { message.header().bytes() } else { message.bytes() }.clone()))
    }

    /// Like [`Self::load_message`], but returns a lookup instead of reading a file.
    pub(super) fn try_load_message(&mut self, handle: Handle) -> Option<Result<Message, Lookup>> {
        match self.table[handle].body {
            Body::Stored => self.try_read_message(self.table[handle].reference),
            _ => self.load_message(handle).map(Ok),
        }
    }

    fn try_read_message(&mut self, reference: MessageRef) -> Option<Result<Message, Lookup>> {
        let lookup = Lookup::Message(reference);
        self.storage.try_look_up(lookup).map(|found| self.take_loaded(lookup, found)).or(Err(lookup)).transpose()
    }

    /// Returns the message of a lookup. If an open one is damaged, [`Self::load_message`] restores or releases it.
    pub(super) fn take_loaded(&mut self, lookup: Lookup, found: Found) -> Option<Message> {
        found.into_message().or_else(|| {
            let Lookup::Message(reference) = lookup else { return None };
            self.load_message(self.table.find(reference).filter(|&handle| !self.table[handle].is_closed)?)
        })
    }

    fn has_room_for_delivered(&mut self, peer: MemberId, is_header_only: bool) -> bool {
        // A member in bulk catch-up has no other source than pulls, and one refused message delays thousands.
        is_header_only || self.has_uplink_room(if self.peers[peer].has_unsubscribed { 0 } else { COMMON_COPY_COUNT })
    }

    fn try_count_copy(&mut self, handle: Handle) -> bool {
        let copy_count = if self.is_popular(handle) { COMMON_COPY_COUNT } else { self.table[handle].served_count };
        let is_small =
            self.table[handle].header.as_ref().is_some_and(|header| header.payload_size() <= SMALL_PAYLOAD_SIZE);
        let has_room = self.has_uplink_room(if is_small { copy_count / 4 } else { copy_count });
        self.table[handle].served_count = copy_count.saturating_add(has_room.into());
        has_room
    }

    fn has_uplink_room(&mut self, copy_count: u16) -> bool {
        self.estimate_uplink_delay() < MAX_UPLINK_DELAY / (u32::from(copy_count) + 1)
    }

    /// Starts pulls for damaged records, and ends those for records that were pruned meanwhile.
    pub(super) fn poll_damaged(&mut self) {
        if self.damaged.len() < MAX_DAMAGED_COUNT {
            for reference in self.storage.take_damaged() {
                tracing::warn!(slot = ?reference.slot, "repairing a damaged log record from peers");
                self.damaged.insert(reference);
                self.pull_damaged(reference);
            }
        }
        self.damaged.retain(|reference| reference.slot.index() >= self.storage.get_retention_floor(reference.slot));
    }

    pub(super) fn repair_record(&mut self, peer: MemberId, message: &Message) {
        let reference = message.header().reference();
        if self.verify_header(peer, message.header()) && self.verifier.verify_payload(message) {
            self.storage.append(Record::Repair(message));
            self.commits.has_records = true;
            self.counters.repaired_messages += 1;
            self.damaged.remove(&reference);
            self.remove_pull(Target::Exact(reference));
        }
    }
}
