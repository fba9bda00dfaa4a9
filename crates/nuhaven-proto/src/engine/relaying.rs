//! Routes offers and shards through the relay, and this node's own messages into it.

use std::sync::mpsc;
use std::time::Duration;

use bytes::Bytes;
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::Engine;
use super::receiving::MAX_BORROWED_DAYS;
use crate::message::Message;
use crate::payloads::OfferArrival;
use crate::relay::topology::create_nonce;
use crate::relay::unit::Unit;
use crate::relay::{CheckedOffer, DecodedUnit};
use crate::types::{MemberId, SendQueues};
use crate::verify::SignedId;
use crate::wire::{Descriptor, Offer};

/// So many of a batch's corrupt units are pulled from their senders. One honest sender's shows all partners that lie.
const MAX_CORRUPT_PULLS: usize = 2;

impl Engine {
    /// Sends every message that this node decodes from shards to `observer`, before its signature is verified.
    pub fn observe_decoded_messages(&mut self, observer: mpsc::Sender<Message>) {
        self.decoding_observer = Some(observer);
    }

    /// Drops an offer that is known or not admitted before it costs a signature check.
    pub(super) fn handle_offer(&mut self, peer: MemberId, bytes: Bytes) {
        if !self.relay.needs_offers(self.now.monotonic) {
            return;
        }
        let Some(offer) = Offer::decode(&bytes) else {
            self.counters.malformed_packets += 1;
            return;
        };
        let (now, descriptor @ Descriptor { first, .. }) = (self.now.monotonic, offer.descriptor);
        self.broadcast.prefetch_sender(first.sender);
        self.offer_usage.prefetch_account(first.sender);
        let Some(signing_key) = self.rosters.get_signing_key(first) else {
            return self.roster_sync.handle_advertisement(now, peer, first.seq.roster_version(), &self.rosters);
        };
        let is_admitted = !self.payloads.is_banned(now, peer)
            && !self.payloads.is_banned(now, first.sender)
            && !self.durability.is_backlogged()
            && !self.broadcast.frontier().contains(descriptor.last())
            && self.broadcast.is_echo_possible(first, signing_key);
        let signature = offer.signature;
        let Some((offer, id)) = is_admitted.then(|| self.relay.check_offer(peer, offer, bytes)).flatten() else {
            return;
        };
        let (quota, roster) = (self.get_quota(first.sender), self.rosters.current().roster());
        let share = self.relay.get_unit_share(roster, &descriptor);
        if self.relay.has_room(now, share)
            && self.broadcast.has_window_room(first, signing_key)
            && self.offer_usage.get_quota_delay(now, first.sender, &quota, MAX_BORROWED_DAYS).is_none()
        {
            let probability = self.relay.get_verification_probability(now, &offer, share);
            let signed_id = SignedId { key: signing_key, id, signature };
            self.payloads.push_offer(OfferArrival { peer, signed_id, offer }, probability);
            if self.payloads.is_full() {
                self.accept_arrivals();
            }
        } else {
            self.counters.refused_messages += u64::from(descriptor.message_count);
        }
    }

    pub(super) fn handle_shards(&mut self, peer: MemberId, bytes: &[u8]) {
        let now = self.now.monotonic;
        if !self.payloads.is_banned(now, peer) && !self.durability.is_backlogged() {
            self.counters.malformed_packets += u64::from(!self.relay.handle_shards(now, peer, bytes));
        }
    }

    fn accept_offer(&mut self, offer: CheckedOffer, queues: &dyn SendQueues) {
        let (now, descriptor, size) = (self.now.monotonic, offer.description.descriptor, offer.key.padded_size());
        let share = self.relay.get_unit_share(self.rosters.current().roster(), &descriptor);
        if self.relay.accept_offer(now, offer, share, queues, &mut self.output.transmits) {
            let quota = self.get_quota(descriptor.first.sender);
            let count = usize::from(descriptor.message_count);
            (0..count).for_each(|_| self.offer_usage.charge_quota(now, descriptor.first.sender, &quota, size / count));
        }
    }

    /// Decodes the complete units, verifies them together with all other arrivals, and relays what is due.
    pub(super) fn relay_messages(&mut self, queues: &dyn SendQueues) {
        let now = self.now.monotonic;
        let (mut units, corrupt) = self.relay.poll_units(now, |message| self.payloads.verify_payload(message));
        let headers = units.iter().flat_map(|decoded| &decoded.unit.messages).map(Message::header);
        headers.clone().for_each(|header| self.usage.prefetch_account(header.slot().sender));
        self.broadcast.prefetch_arrivals(headers);
        for DecodedUnit { unit, is_signed, last_stripe, .. } in &units {
            for message in &unit.messages {
                self.decoding_observer.iter().for_each(|observer| _ = observer.send(message.clone()));
                self.handle_decoded_message(self.relay.get_source(*last_stripe), message.clone(), *is_signed);
            }
        }
        // No sender is charged for a unit that partners have invented, or have made of its earlier messages.
        let is_stored = |engine: &Self, message: &Message| engine.broadcast.is_stored(message.header().reference());
        units.retain(|decoded| decoded.regenerated.is_some() && !is_stored(self, &decoded.unit.messages[0]));
        self.accept_arrivals();
        self.payloads.take_verified_offers().into_iter().for_each(|offer| self.accept_offer(offer, queues));
        for decoded in units {
            if decoded.unit.messages.iter().all(|message| is_stored(self, message))
                && let Some(offer) = self.relay.regenerate_offer(decoded)
            {
                self.accept_offer(offer, queues);
            }
        }
        let list_slots = |descriptor: &Descriptor| {
            (descriptor.first.index()..descriptor.last().end())
                .map(|index| descriptor.first.with_index(index))
                .collect()
        };
        let pulled = corrupt.sample(&mut self.rng, MAX_CORRUPT_PULLS);
        let hints = pulled.map(|descriptor| (descriptor.first.sender, list_slots(descriptor))).collect();
        self.pull_hints(hints);
        let (frontier, transmits) = (self.broadcast.frontier(), &mut self.output.transmits);
        let arrivals = self.relay.poll_queue(now, queues, &|slot| frontier.contains(slot), transmits);
        arrivals.iter().for_each(|arrival| self.store_arrival(arrival));
    }

    /// Bans those who have corrupted the unit of `message`, which has arrived whole.
    pub(super) fn ban_liars(&mut self, message: &Message) {
        for liar in self.relay.find_liars(self.now.monotonic, message) {
            self.counters.invalid_signatures += 1;
            self.payloads.ban_peer(self.now.monotonic, liar);
        }
    }

    /// Sends consecutive messages of this node, and returns the bytes sent. `room` bounds a push to all members.
    pub(super) fn inject_messages(&mut self, messages: &[Message], room: usize, queues: &dyn SendQueues) -> usize {
        let (now, first_transmit) = (self.now.monotonic, self.output.transmits.len());
        let count_bytes = |engine: &Self| -> usize {
            engine.output.transmits[first_transmit..].iter().map(|transmit| transmit.bytes.len()).sum()
        };
        for messages in Unit::split_messages(messages) {
            let (nonce, room) =
                (create_nonce(self.now.unix_micros, self.rng.random()), room.saturating_sub(count_bytes(self)));
            let (roster, key, transmits) =
                (self.rosters.current().roster(), self.publisher.key(), &mut self.output.transmits);
            if let Some(offer) = self.relay.inject_messages(now, roster, key, messages, nonce, room, transmits) {
                self.accept_offer(offer, queues);
                messages.iter().for_each(|message| self.relay.forward_message(now, message));
            }
            let transmission_time = Duration::from_secs_f64(count_bytes(self) as f64 / self.limits.uplink_rate);
            for message in messages {
                self.relay.injector.postpone_retry(message.header().slot().seq, transmission_time);
            }
            self.timers.active_at = now;
        }
        count_bytes(self)
    }

    pub(super) fn maintain_relay(&mut self) {
        let now = self.now.monotonic;
        let repair_delay = self.get_response_time() + 2 * self.limits.batch_interval;
        self.relay.is_behind &= self.following.is_following();
        self.relay.is_behind |= self.following.is_short_of_resources(self.durability.get_sync_delay(now));
        let sample = self.broadcast.samples().current().members();
        self.relay.adapt_to_network(repair_delay, sample, |member| self.liveness.is_responsive(now, member));
        self.relay.update_limits(self.limits);
        // While pulls are the bottleneck, shards would take their link and CPU, and a pulled message costs less of both.
        // A process that has just started expects a backlog. A shorter wait would sustain the pause, since the pulls of new
        // messages come in bursts.
        let min_wait_start = now.saturating_sub(self.limits.stall_timeout / 2);
        let has_backlog = self.requester.has_backlog(min_wait_start)
            || self.broadcast.is_full_of_later_messages()
            || self.awaits_committee();
        let needs_pushes = self.following.is_short_of_cpu() && !self.broadcast.is_full_of_later_messages();
        let request = match self.following.is_following() {
            true if needs_pushes || has_backlog => self.relay.poll_pause(now, needs_pushes),
            true if !self.relay.has_replaced_shards(now) => None,
            // The quorum may need a node that votes, and nobody pulls a message without votes.
            _ => self.relay.poll_resume(now),
        };
        if let Some(packet) = request {
            self.relay.sources().to_vec().into_iter().for_each(|source| self.send_packet(source, &packet));
        }
        self.responder.set_partner_rates(now, self.relay.list_pull_rates(now));
        self.requester.partners = self.relay.list_paused_sources(now).to_vec();
    }
}
