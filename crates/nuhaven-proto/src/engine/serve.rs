//! Answers pull requests, and repairs damaged log records with the answers of others.

use std::time::Duration;

use bytes::Bytes;

use super::Engine;
use super::ingest::LOOKUP_WORK;
use super::read_budget::ReadAccount;
use super::table::Body;
use super::tally::Handle;
use crate::message::Message;
use crate::storage::Record;
use crate::types::{Class, MAX_PACKET_SIZE, MemberId, MessageRef};
use crate::wire::{Packet, Target};

const READ_WORK: usize = 5;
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
        for target in targets {
            match has_capacity.then(|| self.load_target(peer, target, is_header_only)).flatten() {
                Some(bytes) if is_header_only => {
                    header_bytes += bytes.len();
                    has_capacity = header_bytes < MAX_PACKET_SIZE / 2;
                    headers.push(bytes);
                }
                Some(bytes) => {
                    self.try_charge_bytes(peer, bytes.len());
                    self.send_bytes(peer, Class::Pull, bytes);
                    has_capacity = self.try_charge_bytes(peer, 0);
                }
                None => unavailable.push(target),
            }
        }
        if !headers.is_empty() {
            self.send_reply(peer, &Packet::Headers(headers));
        }
        if !unavailable.is_empty() {
            // No larger than the request, and it spares an honest requester a timeout.
            self.send_packet(peer, &Packet::Unavailable(unavailable));
        }
    }

    fn load_target(&mut self, peer: MemberId, target: Target, is_header_only: bool) -> Option<Bytes> {
        let account = ReadAccount::Pulls(peer);
        let reference = match target {
            Target::Exact(reference) => reference,
            Target::Name(name) => self.table[self.table.find_by_name(name)?].reference,
            Target::Slot(slot) if self.frontier.contains(slot) => {
                MessageRef { slot, id: self.try_get_delivered_id(account, slot).ok()?? }
            }
            Target::Slot(slot) => self.table[self.table.find_by_slot(slot)?].reference,
        };
        let message = match self.table.find(reference).map(|handle| (handle, &self.table[handle])) {
            Some((_, entry)) if entry.is_unsynced => return None,
            Some((_, entry)) if is_header_only && entry.header.is_some() => {
                return entry.header.as_ref().map(|header| header.bytes().clone());
            }
            Some((handle, entry)) if !entry.is_closed => {
                let is_in_memory = !matches!(entry.body, Body::Stored) || self.storage.is_message_in_memory(reference);
                self.try_count_copy(handle)
                    .then(|| self.try_read(account, is_in_memory, |engine| engine.load_message(handle)).ok()?)??
            }
            _ => {
                // A member in bulk catch-up has no other source than pulls, and one refused message delays thousands.
                let copy_count = if self.peers[peer].has_unsubscribed { 0 } else { COMMON_COPY_COUNT };
                (is_header_only || self.has_uplink_room(copy_count))
                    .then(|| self.try_read_message(account, reference).ok()?)??
            }
        };
        Some(if is_header_only { message.header().bytes() } else { message.bytes() }.clone())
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
