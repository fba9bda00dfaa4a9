//! Routes an arriving message through its verification to the log and the rules.

use bytes::Bytes;

use super::Engine;
use crate::arrival::Arrival;
use crate::broadcast::Admission;
use crate::flow::{Allowances, Share};
use crate::message::{Header, Message};
use crate::payloads::HeaderArrival;
use crate::repair::Extent;
use crate::roster::Quota;
use crate::storage::Record;
use crate::types::{Class, MemberId};

/// A sender stops at one day of its quota. Its peers allow more, since each has counted from its own start.
pub(super) const MAX_BORROWED_DAYS: f64 = 2.0;

impl Engine {
    pub(super) fn get_quota(&self, member: MemberId) -> Quota {
        let member = self.rosters.current().roster().members.get(member.index());
        member.map_or(Quota::DEFAULT, |member| self.limits.reservations.get_quota(member))
    }

    pub(super) fn get_share(&self, header: &Header) -> Share {
        Share::new(&self.limits, self.rosters.current().roster(), header.slot(), header.message_size())
    }

    /// Drops a message that is unsolicited, known or not admitted before it costs a signature check.
    pub(super) fn handle_message(&mut self, peer: MemberId, class: Class, bytes: Bytes) {
        let now = self.now.monotonic;
        let is_own_federation = |header: &Header| header.federation() == self.rosters.current().roster().federation;
        let Some(message) = Message::decode(bytes.clone()).ok().filter(|message| is_own_federation(message.header()))
        else {
            let size = bytes.len();
            match Header::decode(bytes).ok().filter(is_own_federation) {
                Some(header) if class == Class::Pull && header.bytes().len() == size => {
                    self.handle_header(peer, header)
                }
                _ => self.counters.malformed_packets += 1,
            }
            return;
        };
        let (header, reference) = (message.header(), message.header().reference());
        if class == Class::Pull {
            self.record_unusable_response(peer, header);
            self.publisher.repair_original(self.durability.log(), &message);
        }
        let is_accepted = match class {
            _ if self.payloads.is_banned(now, peer) || self.durability.is_backlogged() => false,
            // A response is never too late for a message that is still missing.
            Class::Pull => {
                self.requester.handle_response(now, peer, reference.slot, bytes.len()) || self.is_missing(reference)
            }
            // A member that passes on another's message unasked pays for the signature check.
            _ => {
                self.relay.has_room(now, self.get_share(header))
                    && (peer == reference.slot.sender
                        || self.relay.try_charge_push(now, peer, bytes.len())
                        || self.try_charge(peer, Allowances::SIGNATURE_COST))
            }
        };
        self.admit_message(peer, class, Some(peer), message, is_accepted);
    }

    /// `source` has sent the last shard. `is_signed` says whether the sender has signed the unit, and so answers for its content.
    pub(super) fn handle_decoded_message(&mut self, source: MemberId, message: Message, is_signed: bool) {
        let slot = message.header().slot();
        self.requester.record_push(self.now.monotonic, source, slot.index() < self.broadcast.get_ends(slot).voted);
        let is_accepted = message.header().federation() == self.rosters.current().roster().federation
            && !self.payloads.is_banned(self.now.monotonic, slot.sender);
        self.admit_message(source, Class::Shard, is_signed.then_some(slot.sender), message, is_accepted);
    }

    fn admit_message(
        &mut self,
        peer: MemberId,
        class: Class,
        culprit: Option<MemberId>,
        message: Message,
        is_accepted: bool,
    ) {
        let (now, header, reference) = (self.now.monotonic, message.header(), message.header().reference());
        let Some(signing_key) = self.rosters.get_signing_key(reference.slot) else {
            return self.roster_sync.handle_advertisement(
                now,
                peer,
                reference.slot.seq.roster_version(),
                &self.rosters,
            );
        };
        let origin = header.origin_slot();
        let Some(origin_key) = self.rosters.get_signing_key(origin) else {
            return self.roster_sync.handle_advertisement(now, peer, origin.seq.roster_version(), &self.rosters);
        };
        let admission =
            if is_accepted { self.broadcast.check_admission(reference, signing_key) } else { Admission::Refused };
        // A liar could otherwise hide by pushing one message of the unit. The unit's descriptor covers the signature, but
        // with a false payload, its sender could make the repair shards of honest partners look false.
        if admission == Admission::Known
            && class == Class::Pull
            && peer == reference.slot.sender
            && self.payloads.verify_payload(&message)
        {
            self.ban_liars(&message);
        }
        let should_verify = match admission {
            Admission::Refused | Admission::Known => false,
            Admission::Occupied => {
                culprit.into_iter().for_each(|culprit| self.add_conflicting_header(culprit, header));
                self.damaged.contains(reference)
            }
            Admission::Store | Admission::HeaderOnly => self.is_within_quota(header),
        };
        if should_verify {
            self.payloads.push_arrival(Arrival { peer, class, culprit, signing_key, origin_key, message });
            if self.payloads.is_full() {
                self.accept_arrivals();
            }
        } else if matches!(admission, Admission::Known | Admission::Occupied) {
            self.counters.duplicate_messages += 1;
        } else {
            self.counters.refused_messages += 1;
        }
    }

    /// A response that this node must drop for a reason of its own counts as served.
    fn record_unusable_response(&mut self, peer: MemberId, header: &Header) {
        let (now, slot) = (self.now.monotonic, header.slot());
        let lacks_roster =
            [slot, header.origin_slot()].iter().any(|slot| self.rosters.get(slot.seq.roster_version()).is_none());
        if (self.durability.is_backlogged() || lacks_roster) && !self.payloads.is_banned(now, peer) {
            self.searches.record_dropped_response(peer, slot);
        }
    }

    /// Accepts a header without its payload only for pruned history. Elsewhere it would keep this node from echoing.
    fn handle_header(&mut self, peer: MemberId, header: Header) {
        let (now, reference) = (self.now.monotonic, header.reference());
        self.record_unusable_response(peer, &header);
        if self.payloads.is_banned(now, peer) || !self.broadcast.is_below_floor(reference.slot) {
            self.counters.refused_messages += 1;
            return;
        }
        self.requester.handle_response(now, peer, reference.slot, header.bytes().len());
        let Some(signing_key) = self.rosters.get_signing_key(reference.slot) else {
            return self.roster_sync.handle_advertisement(
                now,
                peer,
                reference.slot.seq.roster_version(),
                &self.rosters,
            );
        };
        if self.broadcast.lacks_header(reference) {
            self.payloads.push_header_arrival(HeaderArrival { peer, signing_key, header: header.to_detached() });
            if self.payloads.is_full() {
                self.accept_arrivals();
            }
        }
    }

    fn accept_header_arrivals(&mut self) {
        let now = self.now.monotonic;
        for (HeaderArrival { peer, header, .. }, is_valid) in self.payloads.verify_header_batch() {
            let slot = header.slot();
            if !is_valid {
                self.counters.invalid_signatures += 1;
                self.payloads.ban_peer(now, peer);
            } else if let Some(roster) = self.rosters.get(slot.seq.roster_version())
                && self.broadcast.lacks_header(header.reference())
            {
                self.requester.record_arrival(now, &header, Extent::Header, Some(peer));
                self.searches.record_arrival(peer, slot);
                self.broadcast.insert_header(header, roster, false);
                self.timers.active_at = now;
            }
        }
    }

    /// No limit applies to a message that an honest member has voted for.
    fn is_within_quota(&mut self, header: &Header) -> bool {
        let slot = header.slot();
        self.usage
            .get_quota_delay(self.now.monotonic, slot.sender, &self.get_quota(slot.sender), MAX_BORROWED_DAYS)
            .is_none()
            || slot.index() < self.broadcast.get_ends(slot).voted
    }

    pub(super) fn accept_arrivals(&mut self) {
        if self.payloads.is_empty() {
            return;
        }
        self.accept_header_arrivals();
        for (arrival, is_valid) in self.payloads.verify_batch(self.now.monotonic) {
            if !is_valid {
                self.counters.invalid_signatures += 1;
            } else if arrival.class == Class::Push && !self.is_forwarded(&arrival) {
                let share = self.get_share(arrival.message.header());
                self.counters.duplicate_messages +=
                    u64::from(!self.relay.accept_push(self.now.monotonic, arrival, share));
            } else {
                self.store_arrival(&arrival);
            }
        }
    }

    /// A message that a partner pushes instead of shards has had its turn in the fair queues, like a decoded one.
    fn is_forwarded(&self, Arrival { peer, message, .. }: &Arrival) -> bool {
        *peer != message.header().slot().sender && self.relay.has_requested_pushes(self.now.monotonic, *peer)
    }

    pub(super) fn store_arrival(&mut self, &Arrival { peer, class, signing_key, ref message, .. }: &Arrival) {
        let (now, reference) = (self.now.monotonic, message.header().reference());
        let (slot, admission) = (reference.slot, self.broadcast.check_admission(reference, signing_key));
        if slot.sender == self.member_id {
            self.handle_own_message(message.header());
        }
        let (log, roster) = (self.durability.log(), self.rosters.get(slot.seq.roster_version()));
        if self.damaged.remove(reference) {
            log.append(Record::Repair(message));
            log.request_sync();
            self.counters.repaired_messages += 1;
        }
        let is_new = matches!(admission, Admission::Store | Admission::HeaderOnly);
        if let Some(roster) = roster.filter(|_| is_new) {
            if admission == Admission::Store {
                log.append(Record::Message(message));
            }
            self.broadcast.insert_header(log.storage.detach_header(message), roster, admission == Admission::Store);
            // History was charged by the members that echoed it, at the time of its publication.
            if slot.index() >= self.broadcast.get_ends(slot).delivered {
                let share = self.get_share(message.header());
                self.traffic.record_message(now, slot.sender, share.cost);
                if class == Class::Pull {
                    self.relay.charge_pull(now, share);
                }
                self.usage.charge_quota(
                    now,
                    slot.sender,
                    &self.get_quota(slot.sender),
                    message.header().payload_size(),
                );
            } else {
                self.queries.record_history(message.header().message_size());
            }
            self.requester.record_arrival(
                now,
                message.header(),
                Extent::Message,
                (class == Class::Pull).then_some(peer),
            );
            self.timers.active_at = now;
        }
        if class == Class::Pull && is_new {
            self.searches.record_arrival(peer, slot);
        }
        if class != Class::Shard {
            self.ban_liars(message);
        } else if is_new {
            self.relay.forward_message(now, message);
        }
        *match admission {
            Admission::Refused => &mut self.counters.refused_messages,
            _ if !is_new => &mut self.counters.duplicate_messages,
            _ if class == Class::Pull => &mut self.counters.pulled_messages,
            _ => &mut self.counters.pushed_messages,
        } += 1;
        if admission == Admission::Occupied || (is_new && self.broadcast.is_forked(slot)) {
            self.add_conflicting_header(peer, message.header());
        }
    }
}
