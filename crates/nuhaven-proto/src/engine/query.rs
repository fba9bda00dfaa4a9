//! Vote snapshots: asks the sample for its votes and delivery reports in given slots, and answers such queries.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rand::RngExt;
use rand::seq::IndexedRandom;
use smallvec::SmallVec;

use super::Engine;
use super::deferred::Request;
use super::ingest::{LOOKUP_WORK, READ_WORK};
use super::sync::MIN_LARGE_SAMPLE_SIZE;
use super::table::Table;
use super::tally::{Handle, Voter};
use crate::params::Thresholds;
use crate::storage::{Found, Lookup, NotInMemory};
use crate::types::{MemberId, MessageId, MessageRef, Slot, Votes};
use crate::wire::{self, GROUP_SIZE, GroupHash, MAX_EXPLICIT_VOTES, Nonce, Packet, Target, VoteQuery, VoteReply};

const QUERY_TIMEOUT: Duration = Duration::from_millis(700);
const MAX_OUTSTANDING_QUERIES: usize = 64;
/// A slot that a peer queries and this node lacks is pulled from that peer after this delay.
const HINT_DELAY: Duration = Duration::from_millis(50);
/// A queried incarnation is not pulled while this many of its sender's wait for admission.
const MAX_THROTTLED_INCARNATIONS: usize = 4;

/// The delivered ids and abandoned versions that have been looked up for a query. They may leave the store's memory
/// while it waits.
pub type LoadedSlots = BTreeMap<Slot, Found>;

struct OutstandingQuery {
    salt: Nonce,
    slots: Vec<Slot>,
    /// For each slot, its most likely version when the query was sent.
    handles: Vec<Option<Handle>>,
    sent_at: Duration,
    /// Sorted.
    responders: Vec<MemberId>,
    /// Responders that could not look up all slots. They do not count toward a failed query.
    partial_count: usize,
    /// Members that were asked again for explicit ids.
    explicit_responders: Vec<MemberId>,
}

#[derive(Default)]
pub struct Queries {
    outstanding: VecDeque<OutstandingQuery>,
}

/// Counts one group of a reply without looking up its slots. Returns false, and counts nothing, if the votes are needed
/// and may be for other versions than `handles`.
fn try_count_group(
    table: &mut Table,
    handles: &[Option<Handle>],
    votes: &[Votes],
    (salt, hash): (Nonce, GroupHash),
    voter: &Voter<'_>,
) -> bool {
    let mut voted = SmallVec::<[_; GROUP_SIZE]>::new();
    for (handle, &votes) in handles.iter().zip(votes).filter(|(_, votes)| !votes.is_empty()) {
        let Some(handle) = handle.filter(|&handle| table.contains(handle)) else { return false };
        voted.push((handle, votes));
    }
    // Counting stops only when a slot is decided.
    if !voted.iter().any(|&(handle, _)| table.tallies.is_counting(handle)) {
        return true;
    }
    let ids: SmallVec<[_; GROUP_SIZE]> = voted.iter().map(|&(handle, _)| table.get_id(handle).0).collect();
    if wire::hash_group(salt, &ids) != hash {
        return false;
    }
    let mut batch = table.tallies.open_batch(voter);
    voted.into_iter().for_each(|(handle, votes)| batch.add_votes(handle, votes));
    true
}

/// Orders sorted `slots` so that a partial reply is most useful. The end of a run decides its ancestors, so the ends
/// come first. Incarnations take turns, because the oldest run of any of them can block the deliveries of all others.
fn order_lookups(slots: &[Slot]) -> Vec<Lookup> {
    let mut ranked = Vec::with_capacity(slots.len());
    for chain in slots.chunk_by(|slot, next| slot.chain() == next.chain()) {
        for (run_index, run) in chain.chunk_by(|slot, next| next.index() == slot.index() + 1).enumerate() {
            ranked.extend(run.iter().rev().enumerate().map(|(distance, &slot)| (distance, run_index, slot)));
        }
    }
    ranked.sort_unstable();
    ranked.into_iter().map(|(_, _, slot)| Lookup::Id(slot)).collect()
}

impl Engine {
    /// Slow answers indicate overload, which more queries would deepen.
    pub(super) fn is_awaiting_replies(&self) -> bool {
        let Thresholds { commit_threshold, feedback_threshold, .. } = self.thresholds();
        let reply_count = if self.catch_up.has_large_backlog { feedback_threshold } else { commit_threshold };
        self.queries.outstanding.back().is_some_and(|query| {
            query.responders.len() < reply_count.into() && self.now < query.sent_at + QUERY_TIMEOUT
        })
    }

    /// Returns the number of bytes sent.
    pub(super) fn send_query(&mut self, slots: Vec<Slot>) -> usize {
        let salt = self.rng.random();
        let bytes = Packet::VoteQuery(VoteQuery { salt, slots: slots.clone(), is_explicit: false }).encode();
        let mut peers: Vec<_> =
            self.voters.iter().copied().filter(|&peer| self.peers[peer].is_responsive(self.now)).collect();
        // A backlog needs only `feedback_threshold` delivery reports. Its last queries go to all members.
        if peers.len() >= MIN_LARGE_SAMPLE_SIZE && self.catch_up.has_large_backlog && self.fetcher.is_busy(self.now) {
            let peer_count = self.thresholds().commit_threshold.into();
            peers = peers.sample(&mut self.rng, peer_count).copied().collect();
        }
        let byte_count = peers.len() * bytes.len();
        self.send_requests(peers, &bytes);
        if self.queries.outstanding.len() == MAX_OUTSTANDING_QUERIES {
            self.queries.outstanding.pop_front();
        }
        let responders = self.sample.contains(self.member_id).then_some(self.member_id).into_iter().collect();
        self.queries.outstanding.push_back(OutstandingQuery {
            salt,
            handles: slots.iter().map(|&slot| self.table.find_by_slot(slot)).collect(),
            slots,
            responders,
            partial_count: 0,
            sent_at: self.now,
            explicit_responders: Vec::new(),
        });
        self.counters.vote_queries += 1;
        byte_count
    }

    pub(super) fn handle_vote_query(&mut self, peer: MemberId, query: VoteQuery) {
        if !self.try_charge_work(peer, query.slots.len() * LOOKUP_WORK) {
            return;
        }
        if !self.peers[peer].has_unsubscribed {
            self.set_subscription(peer, true);
        }
        let (mut loaded_slots, mut missing_slots, mut version_lookups) = (Vec::new(), Vec::new(), Vec::new());
        for &slot in &query.slots {
            if let Some(lookup) = self.get_vote_lookup(slot) {
                match self.try_look_up_votes(lookup) {
                    Ok(found) => loaded_slots.push((slot, found)),
                    Err(NotInMemory) if lookup == Lookup::Id(slot) => missing_slots.push(slot),
                    Err(NotInMemory) => version_lookups.push(lookup),
                }
            } else if self.is_echo_allowed(slot) && self.may_be_admitted(slot) {
                self.record_slot_hint(peer, slot, HINT_DELAY);
            }
        }
        let loaded_slots = LoadedSlots::from_iter(loaded_slots);
        let lookups = [order_lookups(&missing_slots), version_lookups].concat();
        if !lookups.is_empty() && self.try_charge_work(peer, lookups.len() * READ_WORK) {
            self.defer_request(peer, Request::VoteQuery(query, loaded_slots), &lookups);
        } else {
            self.send_vote_reply(peer, &query, &loaded_slots);
        }
    }

    /// Returns what a reply about `slot` needs besides the table.
    fn get_vote_lookup(&self, slot: Slot) -> Option<Lookup> {
        let delivered = self.frontier.contains(slot).then_some(Lookup::Id(slot));
        delivered.or_else(|| (self.count_abandoned(slot) > 0).then_some(Lookup::ReadyVersions(slot)))
    }

    fn try_look_up_votes(&mut self, lookup: Lookup) -> Result<Found, NotInMemory> {
        let Lookup::Id(slot) = lookup else { return self.storage.try_look_up(lookup) };
        Ok(self.try_get_delivered_id(slot)?.map(|id| MessageRef { slot, id }).into())
    }

    /// The reply is partial if the result of a lookup is neither in `loaded_slots` nor in memory.
    pub(super) fn send_vote_reply(&mut self, peer: MemberId, query: &VoteQuery, loaded_slots: &LoadedSlots) {
        let mut reply = VoteReply { salt: query.salt, votes: Vec::new(), hashes: Vec::new(), explicit: Vec::new() };
        let mut is_partial = false;
        for slots in query.slots.chunks(GROUP_SIZE) {
            let mut ids = SmallVec::<[_; GROUP_SIZE]>::new();
            for &slot in slots {
                let versions = self.list_durable_votes(slot, loaded_slots);
                is_partial |= versions.is_err();
                let (mut versions, has_evidence) = (versions.unwrap_or_default(), self.has_evidence(slot));
                versions.retain(|(_, votes)| !has_evidence || *votes != Votes::ECHO);
                match versions[..] {
                    // The peer may hold another version from an equivocator, which would unbind the whole group.
                    [(reference, votes)] if !query.is_explicit && !has_evidence => {
                        ids.push(reference.id.0);
                        reply.votes.push(votes);
                    }
                    _ => {
                        reply.votes.extend((!query.is_explicit).then_some(Votes::NONE));
                        reply.explicit.extend(versions);
                    }
                }
            }
            reply.hashes.extend((!query.is_explicit).then(|| wire::hash_group(query.salt, &ids)));
        }
        reply.votes.extend((is_partial && !query.is_explicit).then_some(Votes::NONE));
        reply.explicit.truncate(MAX_EXPLICIT_VOTES);
        self.send_reply(peer, &Packet::VoteReply(reply));
    }

    /// Returns whether a message in `slot` would not just wait behind its sender's throttled ones.
    fn may_be_admitted(&self, slot: Slot) -> bool {
        if slot.index() > 0 {
            return !self.admission.is_throttled(self.now, slot.sender)
                || slot.index() == self.frontier.get_next_index(slot);
        }
        // Each member admits other incarnations of a flood, and queries them.
        let (first, last) = Slot::range_of(slot.sender).into_inner();
        let newest = self.throttled.range((first, Handle::MIN)..(last, Handle::INVALID)).rev();
        newest.take(MAX_THROTTLED_INCARNATIONS).filter(|(slot, _)| slot.index() == 0).count()
            < MAX_THROTTLED_INCARNATIONS
    }

    /// Pulls `slot` from `peer` unless this node holds a version of it. Returns whether the slot is unknown here.
    pub(super) fn record_slot_hint(&mut self, peer: MemberId, slot: Slot, delay: Duration) -> bool {
        let entry = self.table.find_by_slot(slot).map(|handle| &self.table[handle]);
        let is_unknown = entry.is_none();
        if !entry.is_some_and(|entry| entry.has_body())
            && !self.catch_up.declines_votes
            && !self.catch_up.is_target(slot)
        {
            self.record_claim(peer, Target::Slot(slot), delay);
        }
        is_unknown
    }

    fn list_durable_votes(
        &mut self,
        slot: Slot,
        loaded_slots: &LoadedSlots,
    ) -> Result<SmallVec<[(MessageRef, Votes); 1]>, NotInMemory> {
        if self.commits.last_gap > self.commits.last_durable && slot.index() < self.storage.get_retention_floor(slot) {
            return Ok(SmallVec::new());
        }
        let found = match (self.get_vote_lookup(slot), loaded_slots.get(&slot)) {
            (None, _) => Found::Nothing,
            // The slot may have been delivered while the query waited.
            (Some(lookup @ Lookup::Id(_)), Some(Found::Versions(_))) | (Some(lookup), None) => {
                self.try_look_up_votes(lookup)?
            }
            (_, Some(found)) => found.clone(),
        };
        let entries = self.table.get_versions(slot).iter().map(|&handle| &self.table[handle]);
        if self.frontier.contains(slot)
            && !entries.clone().any(|entry| entry.is_delivered && !entry.is_delivery_durable)
        {
            return Ok(found.get_id().map(|id| (MessageRef { slot, id }, Votes::DELIVERED)).into_iter().collect());
        }
        let loaded = entries.clone().filter(|entry| !entry.durable_votes.is_empty());
        let mut abandoned = found.into_versions();
        abandoned.retain(|(reference, _)| {
            entries.clone().all(|entry| entry.reference != *reference || entry.votes.is_empty())
        });
        Ok(loaded.map(|entry| (entry.reference, entry.durable_votes)).chain(abandoned).collect())
    }

    pub(super) fn handle_vote_reply(&mut self, peer: MemberId, reply: VoteReply) {
        let Some(index) = self.queries.outstanding.iter().position(|query| query.salt == reply.salt) else { return };
        let query = &mut self.queries.outstanding[index];
        let is_complete_reply = match query.responders.binary_search(&peer) {
            Err(position) if self.peers[peer].is_voter && reply.votes.len() >= query.slots.len() => {
                query.responders.insert(position, peer);
                query.partial_count += usize::from(reply.votes.len() > query.slots.len());
                reply.votes.len() == query.slots.len()
            }
            _ if reply.votes.is_empty() && query.explicit_responders.contains(&peer) => {
                query.explicit_responders.retain(|&member| member != peer);
                false
            }
            _ => return,
        };
        let (slots, responder_count) = (std::mem::take(&mut query.slots), query.responders.len() - query.partial_count);
        // The present estimate may include a pause or an outage.
        if self.now - query.sent_at < self.peers[peer].round_trip_time() {
            self.peers[peer].record_round_trip(self.now - query.sent_at);
        }
        for &(reference, votes) in &reply.explicit {
            if slots.binary_search(&reference.slot).is_ok()
                && self.needs_explicit_votes(reference.slot, votes)
                && let Some(handle) = self.record_id_claim(peer, reference)
            {
                self.table.tallies.count_votes(handle, votes, &Voter::new(peer, &self.sample, &self.old_samples));
            }
        }
        let mut unbound_slots = Vec::new();
        let groups = slots.chunks(GROUP_SIZE).zip(reply.votes.chunks(GROUP_SIZE)).zip(reply.hashes);
        for (group_index, ((slots, votes), hash)) in groups.enumerate() {
            let handles = &self.queries.outstanding[index].handles[group_index * GROUP_SIZE..];
            let voter = Voter::new(peer, &self.sample, &self.old_samples);
            if try_count_group(&mut self.table, handles, votes, (reply.salt, hash), &voter) {
                continue;
            }
            let voted = || slots.iter().copied().zip(votes).filter(|(_, votes)| !votes.is_empty());
            let ids: Option<Vec<_>> = voted().map(|(slot, _)| self.get_likely_id(slot)).collect();
            let Some(ids) = ids.filter(|ids| wire::hash_group(reply.salt, ids) == hash) else {
                let needed = voted().filter(|&(slot, &votes)| {
                    !self.frontier.contains(slot)
                        && self.table.find_by_slot(slot).is_none_or(|handle| !self.table[handle].is_decided)
                        && self.needs_explicit_votes(slot, votes)
                });
                unbound_slots.extend(needed.map(|(slot, _)| slot));
                continue;
            };
            let voter = Voter::new(peer, &self.sample, &self.old_samples);
            for ((slot, &votes), id) in voted().zip(ids) {
                if let Some(handle) = self.table.find(MessageRef { slot, id: MessageId(id) }) {
                    self.table.tallies.count_votes(handle, votes, &voter);
                }
            }
        }
        if !unbound_slots.is_empty() {
            self.queries.outstanding[index].explicit_responders.push(peer);
            self.send_packet(
                peer,
                &Packet::VoteQuery(VoteQuery { salt: reply.salt, slots: unbound_slots, is_explicit: true }),
            );
        }
        if is_complete_reply && responder_count == usize::from(self.thresholds().commit_threshold) {
            slots.iter().for_each(|&slot| self.record_failed_query(slot));
        }
        self.queries.outstanding[index].slots = slots;
    }

    /// An equivocator can have a version per voter, so its ids are needed only with votes that can advance the slot.
    fn needs_explicit_votes(&self, slot: Slot, votes: Votes) -> bool {
        !self.has_evidence(slot) || self.are_votes_needed(self.table.find_by_slot(slot), votes)
    }

    fn get_likely_id(&mut self, slot: Slot) -> Option<[u8; 32]> {
        let id = self.table.find_by_slot(slot).map(|handle| *self.table.get_id(handle));
        id.or_else(|| self.try_get_delivered_id(slot).ok()?).map(|id| id.0)
    }

    /// A backlog message that the sample repeatedly fails to confirm needs this node's votes after all.
    fn record_failed_query(&mut self, slot: Slot) {
        for handle in self.table.get_versions(slot).to_vec() {
            let entry = &mut self.table[handle];
            entry.stall.failed_query_count += 1;
            if entry.is_unconfirmed() && std::mem::take(&mut entry.is_backlog) {
                self.table.mark_changed(handle);
            } else if entry.stall.failed_query_count == 1 && !entry.is_decided && self.catch_up.is_target(slot) {
                // A gap or the end of recovery waits for the second failure.
                self.queue_query(handle, true);
            }
        }
    }
}
