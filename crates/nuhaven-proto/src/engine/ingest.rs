//! Checks received messages and headers, verifies their signatures in batches, and adds them to the table.

use std::time::Duration;

use bytes::Bytes;

use super::rate::Pacer;
use super::table::Body;
use super::{Engine, HashMap};
use crate::message::{Header, Message};
use crate::types::{Class, MemberId, MessageId};
use crate::wire::Name;

const MAX_BATCH_SIZE: usize = 256;
const FORGERY_BAN: Duration = Duration::from_secs(300);
/// A name with this many signed versions gets another only if a voter states its id, or if catch-up needs its slot.
const MAX_UNCLAIMED_VERSIONS: usize = 16;
const AMBIGUITY_MEMORY: Duration = Duration::from_secs(60);
const SIGNATURE_WORK: usize = 25;
pub const LOOKUP_WORK: usize = 2;
pub const READ_WORK: usize = 5;

struct Arrival {
    peer: MemberId,
    class: Class,
    header: Header,
    message: Option<Message>,
}

pub struct Ingest {
    batch: Vec<([u8; 32], Arrival)>,
    /// Index into `batch`.
    by_id: HashMap<MessageId, usize>,
    pub pacer: Pacer,
}

impl Ingest {
    pub fn new(by_id: HashMap<MessageId, usize>) -> Self {
        Self { batch: Vec::new(), by_id, pacer: Pacer::default() }
    }

    pub fn next_deadline(&self) -> Option<Duration> {
        (!self.batch.is_empty()).then_some(self.pacer.ready_at)
    }
}

impl Engine {
    pub(super) fn handle_message(&mut self, peer: MemberId, class: Class, bytes: Bytes) {
        match Message::decode(bytes) {
            Ok(message) if self.damaged.contains(&message.header().reference()) => self.repair_record(peer, &message),
            Ok(message) => {
                self.screen_arrival(Arrival { peer, class, header: message.header().clone(), message: Some(message) })
            }
            Err(_) => self.counters.malformed_packets += 1,
        }
    }

    pub(super) fn handle_header(&mut self, peer: MemberId, bytes: Bytes) {
        match Header::decode(bytes) {
            Ok(header) => {
                self.screen_arrival(Arrival { peer, class: Class::Pull, header: header.to_detached(), message: None })
            }
            Err(_) => self.counters.malformed_packets += 1,
        }
    }

    /// Drops an arrival that is unsolicited, known or unaffordable before it costs a signature check.
    fn screen_arrival(&mut self, arrival: Arrival) {
        let (peer, reference) = (arrival.peer, arrival.header.reference());
        if self.now < self.peers[peer].banned_until || arrival.header.federation() != self.roster.federation {
            return;
        }
        let Some(signing_key) = self.get_signing_key(reference.slot) else {
            return self.handle_roster_version(peer, reference.slot.seq.roster_version());
        };
        let open_requests = &mut self.peers[peer].open_request_count;
        let is_requested = arrival.class == Class::Pull && arrival.message.is_some() && *open_requests > 0;
        *open_requests -= u8::from(is_requested);
        let is_solicited = match arrival.class {
            Class::Pull => self.record_pull_response(peer, reference, arrival.message.is_some()),
            class => self.record_push(peer, class, &arrival.header),
        };
        let entry = self.table.find(reference).map(|handle| &self.table[handle]);
        let is_known = entry.is_some_and(|entry| {
            entry.has_body() || (entry.header.is_some() && (entry.is_closed || arrival.message.is_none()))
        });
        if is_known || !is_solicited {
            let is_wasted_pull = if arrival.class == Class::Pull {
                is_requested
            } else {
                is_solicited && entry.is_some_and(|entry| entry.is_pulled)
            };
            if is_wasted_pull
                && arrival.message.is_some()
                && !self.is_sender_suspect(reference.slot)
                && entry.is_some_and(|entry| !entry.is_rare)
            {
                self.record_wasted_pull(self.relay.topology.get_message_stripe(&arrival.header));
            }
            self.counters.duplicate_messages += u64::from(arrival.message.is_some());
            return;
        }
        let is_verified = entry.is_some_and(|entry| entry.header.as_ref() == Some(&arrival.header));
        let is_pinned = entry.is_some_and(|entry| entry.is_admitted || entry.is_decided || !entry.votes.is_empty());
        if !is_pinned && !self.is_worth_verifying(&arrival) {
            return;
        }
        let queued_index = self.ingest.by_id.get(&reference.id).copied();
        let queued_index = queued_index.filter(|&index| self.ingest.batch[index].1.header == arrival.header);
        if queued_index.is_some_and(|index| self.ingest.batch[index].1.message.is_some() || arrival.message.is_none()) {
            self.counters.duplicate_messages += 1;
        } else if arrival.message.as_ref().is_some_and(|message| !self.verifier.verify_payload(message)) {
            self.ban_forger(peer);
        } else if is_verified {
            self.accept_arrival(arrival);
        } else if let Some(index) = queued_index {
            self.ingest.batch[index].1 = arrival;
        } else {
            self.ingest.by_id.insert(reference.id, self.ingest.batch.len());
            self.ingest.batch.push((signing_key, arrival));
            if self.ingest.batch.len() >= MAX_BATCH_SIZE {
                self.verify_batch();
            }
        }
    }

    /// A message that can be echoed or delivered is always verified. Any other is charged to the relaying peer.
    fn is_worth_verifying(&mut self, arrival: &Arrival) -> bool {
        let slot = arrival.header.slot();
        let is_open = !self.frontier.contains(slot);
        if is_open && (self.catch_up.is_target(slot) || (self.is_echo_allowed(slot) && self.has_room(&arrival.header)))
        {
            return true;
        }
        let hash_work = arrival.message.as_ref().map_or(0, |message| message.bytes().len() / 2048);
        (arrival.class == Class::Pull || !self.has_evidence(slot))
            && self.try_charge_work(arrival.peer, SIGNATURE_WORK + hash_work)
    }

    pub(super) fn poll_ingest(&mut self) {
        let interval = self.scale_to_load(self.get_batch_interval());
        let is_empty = self.ingest.batch.is_empty();
        // On a busy network an empty batch starts an interval too, or the driver would wake for every vote frame.
        let is_due = (!is_empty || self.liveness.is_network_busy) && self.ingest.pacer.try_start(self.now, interval);
        // An echo that misses a frame waits for a whole vote interval.
        if !is_empty && (is_due || self.commits.is_frame_due(self.now)) {
            self.verify_batch();
        }
    }

    fn verify_batch(&mut self) {
        let batch = std::mem::take(&mut self.ingest.batch);
        self.ingest.by_id.clear();
        let items: Vec<_> = batch.iter().map(|(key, arrival)| (*key, &arrival.header)).collect();
        let results = self.verifier.verify_signatures(&items);
        for ((_, arrival), is_valid) in batch.into_iter().zip(results) {
            if is_valid {
                self.accept_arrival(arrival);
            } else {
                self.ban_forger(arrival.peer);
            }
        }
        self.apply_rules();
        self.evict_excess();
    }

    /// Verifies one header outside the batch, at the expense of `peer`.
    pub(super) fn verify_header(&mut self, peer: MemberId, header: &Header) -> bool {
        let Some(key) = self.get_signing_key(header.slot()) else { return false };
        if header.federation() != self.roster.federation
            || self.now < self.peers[peer].banned_until
            || !self.try_charge_work(peer, 2 * SIGNATURE_WORK)
        {
            return false;
        }
        let is_valid = self.verifier.verify_signatures(&[(key, header)])[0];
        if !is_valid {
            self.ban_forger(peer);
        }
        is_valid
    }

    /// Honest members relay only what they have verified.
    fn ban_forger(&mut self, peer: MemberId) {
        self.counters.invalid_signatures += 1;
        self.peers[peer].banned_until = self.now + FORGERY_BAN;
        self.drop_parent(peer);
    }

    fn accept_arrival(&mut self, Arrival { peer, class, header, message }: Arrival) {
        let reference = header.reference();
        self.detect_equivocation(peer, &header);
        if self.table.list_alternatives(Name::from_slot(reference.slot)).len() >= MAX_UNCLAIMED_VERSIONS
            && self.table.find(reference).is_none()
            && !(class == Class::Pull && self.catch_up.is_target(reference.slot))
        {
            return;
        }
        let Some(handle) = self.find_or_insert(reference, reference.slot.sender) else { return };
        let entry = &mut self.table[handle];
        if entry.has_body() {
            return;
        }
        let has_message = message.is_some();
        if entry.is_closed {
            entry.header = Some(header.to_detached());
        } else {
            entry.header = Some(header);
            entry.body = message.map(Box::new).map_or(Body::Missing, Body::Cached);
            entry.is_backlog |= self.catch_up.is_target(reference.slot);
            if entry.cache_charge.is_some() {
                self.charge_entry(handle, reference.slot.sender);
            } else {
                self.store_entry(handle);
            }
            let name = Name::from_slot(reference.slot);
            if self.table.list_alternatives(name).len() > 1 {
                self.binding.new_alternatives.insert(name);
                self.peers[reference.slot.sender].ambiguous_until = self.now + AMBIGUITY_MEMORY;
            }
            self.table.mark_changed(handle);
        }
        self.update_name(handle);
        let is_popular = self.complete_pulls(handle);
        if has_message && !self.table[handle].is_closed {
            self.table[handle].is_rare = class == Class::Pull && !is_popular;
            self.table[handle].is_pulled = class == Class::Pull;
            self.table[handle].is_injected = class == Class::Inject;
            self.counters.pulled_messages += u64::from(class == Class::Pull);
            self.counters.pushed_messages += u64::from(class != Class::Pull);
            self.score_parents(handle, class);
        }
    }
}
