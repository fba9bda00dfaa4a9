//! Routes an arriving message through its verification to the log, the relay and the rules.

use bytes::Bytes;

use super::Engine;
use crate::broadcast::Admission;
use crate::flow::{Allowances, Share};
use crate::message::Header;
use crate::payloads::{Arrival, HeaderArrival};
use crate::relay::PushAction;
use crate::repair::Extent;
use crate::roster::Quota;
use crate::storage::Record;
use crate::types::{Class, MemberId, SendQueues};
use crate::wire::RoutedMessage;

/// A sender stops at one day of its quota. Its peers allow more, since each has counted from its own start.
const MAX_BORROWED_DAYS: f64 = 2.0;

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
        let routed = RoutedMessage::decode(bytes.clone());
        let Some(routed) = routed.filter(|routed| is_own_federation(routed.message.header())) else {
            let size = bytes.len();
            match Header::decode(bytes).ok().filter(is_own_federation) {
                Some(header) if class == Class::Pull && header.bytes().len() == size => {
                    self.handle_header(peer, header)
                }
                _ => self.counters.malformed_packets += 1,
            }
            return;
        };
        let (header, reference) = (routed.message.header(), routed.message.header().reference());
        if class == Class::Pull {
            self.record_unusable_response(peer, header);
            self.publisher.repair_original(self.durability.log(), &routed.message);
        }
        let push_action = match class {
            _ if self.payloads.is_banned(now, peer) || self.durability.is_backlogged() => PushAction::Refuse,
            Class::Pull if self.requester.handle_response(now, peer, reference.slot, bytes.len()) => {
                PushAction::Receive
            }
            // A response is never too late for a message that is still missing.
            Class::Pull if self.is_missing(reference) => PushAction::Receive,
            Class::Pull => PushAction::Refuse,
            _ => self.relay.classify_push(now, peer, class, &routed),
        };
        let version =
            routed.reroute.as_ref().map_or(reference.slot.seq.roster_version(), |reroute| reroute.roster_version);
        let Some(signing_key) = self.rosters.get(version).and_then(|_| self.rosters.get_signing_key(reference.slot))
        else {
            return self.roster_sync.handle_advertisement(now, peer, version, &self.rosters);
        };
        let origin = header.origin_slot();
        let Some(origin_key) = self.rosters.get_signing_key(origin) else {
            return self.roster_sync.handle_advertisement(now, peer, origin.seq.roster_version(), &self.rosters);
        };
        let admission = match (push_action, self.broadcast.check_admission(reference, signing_key)) {
            (PushAction::Refuse, _) => Admission::Refused,
            (PushAction::Ignore, Admission::Store | Admission::HeaderOnly) => Admission::Known,
            (_, admission) => admission,
        };
        // Any sender can make every parent push a rerouted copy late.
        if push_action == PushAction::Receive && class == Class::Push && routed.reroute.is_none() {
            self.requester.record_push(
                now,
                peer,
                reference.slot.index() < self.broadcast.get_ends(reference.slot).voted,
            );
        }
        let should_verify = match admission {
            Admission::Refused => false,
            Admission::Occupied => {
                self.add_conflicting_header(peer, header);
                self.damaged.contains(reference)
            }
            Admission::Known if routed.reroute.is_some() && self.exceeds_reroute_quota(reference.slot.sender) => false,
            _ if push_action == PushAction::Forward => {
                let share = self.get_share(header);
                self.relay.try_admit(peer, share) && self.is_within_quota(header)
            }
            Admission::Known => self.relay.may_withdraw(&routed) && self.try_charge(peer, Allowances::SIGNATURE_COST),
            Admission::Store | Admission::HeaderOnly => self.is_within_quota(header),
        };
        if should_verify {
            self.payloads.push_arrival(Arrival { peer, class, signing_key, origin_key, routed });
            if self.payloads.is_full() {
                self.accept_arrivals();
            }
        } else if matches!(admission, Admission::Known | Admission::Occupied) {
            self.counters.duplicate_messages += 1;
            self.relay.record_copy(now, peer, class, &routed, false);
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

    fn exceeds_reroute_quota(&mut self, sender: MemberId) -> bool {
        let quota = self.get_quota(sender);
        self.reroute_usage.get_quota_delay(self.now.monotonic, sender, &quota, MAX_BORROWED_DAYS).is_some()
    }

    pub(super) fn accept_arrivals(&mut self) {
        if self.payloads.is_empty() {
            return;
        }
        self.accept_header_arrivals();
        for (arrival, is_valid) in self.payloads.verify_batch(self.now.monotonic) {
            let &Arrival { peer, class, signing_key, ref routed, .. } = &arrival;
            let is_relayed = class != Class::Pull && self.relay.is_relay_of(routed);
            let is_withdrawal = class != Class::Pull && self.relay.may_withdraw(routed);
            // Such copies would replace each other in the queue, so no budget would limit their signature checks.
            if is_valid && is_relayed && self.relay.is_redundant_reroute(class, routed) {
                self.counters.duplicate_messages += 1;
                continue;
            }
            if !is_valid || ((is_relayed || is_withdrawal) && self.has_forged_reroute(routed)) {
                self.counters.invalid_signatures += 1;
                self.payloads.ban_peer(self.now.monotonic, peer);
                self.relay.remove_parent(peer);
                continue;
            }
            let admission = self.broadcast.check_admission(routed.message.header().reference(), signing_key);
            let is_first = admission == Admission::Store && !(is_relayed && self.relay.has_copy(routed));
            let share = self.get_share(routed.message.header());
            self.relay.record_copy(self.now.monotonic, peer, class, routed, is_first);
            if is_relayed {
                self.relay.forward_arrival(arrival, share);
                continue;
            }
            if is_withdrawal {
                self.relay.withdraw_message(share.slot);
            }
            self.store_arrival(&arrival);
        }
    }

    /// Forwards the queued messages whose turn has come, and takes them in.
    pub(super) fn forward_messages(&mut self, queues: &dyn SendQueues) {
        if self.relay.has_queued_pushes() {
            let (frontier, transmits) = (self.broadcast.frontier(), &mut self.output.transmits);
            let arrivals =
                self.relay.poll_pushes(self.now.monotonic, queues, |slot| frontier.contains(slot), transmits);
            arrivals.iter().for_each(|arrival| self.store_arrival(arrival));
        }
    }

    fn has_forged_reroute(&self, RoutedMessage { message, reroute }: &RoutedMessage) -> bool {
        reroute.as_ref().is_some_and(|reroute| {
            let sender = self
                .rosters
                .get(reroute.roster_version)
                .and_then(|roster| roster.get_active(message.header().slot().sender));
            sender.is_none_or(|sender| !reroute.is_valid(sender.keys.signing, message.header().id()))
        })
    }

    fn store_arrival(&mut self, &Arrival { peer, class, signing_key, ref routed, .. }: &Arrival) {
        let (now, message, reference) = (self.now.monotonic, &routed.message, routed.message.header().reference());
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
                self.relay.charge_budget(now, share);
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
        if admission == Admission::Known && routed.reroute.is_some() && class != Class::Pull {
            let quota = self.get_quota(slot.sender);
            self.reroute_usage.charge_quota(now, slot.sender, &quota, message.header().payload_size());
        }
        if is_new || routed.reroute.is_some() {
            let share = self.get_share(message.header());
            self.relay.add_usage(share);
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

    pub(super) fn maintain_relay(&mut self) {
        let now = self.now.monotonic;
        let is_behind = self.following.is_following()
            && (self.following.start_count > 0 || self.following.get_lag(now) > self.limits.stall_timeout);
        let (needs_pushes, push_slack) = (!self.broadcast.is_full_of_later_messages(), self.get_push_slack());
        self.relay.maintain_attachments(now, is_behind, needs_pushes, push_slack, |member| {
            self.liveness.estimate_round_trip_time(now, member).filter(|_| !self.payloads.is_banned(now, member))
        });
    }
}
