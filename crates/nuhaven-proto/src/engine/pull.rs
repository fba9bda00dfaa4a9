//! Pulls overdue messages and headers from members that hold them.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::RngExt;
use rand::seq::IndexedRandom;
use smallvec::{SmallVec, smallvec};

use super::peers::{INITIAL_ROUND_TRIP_TIME, Peer};
use super::rate::{Pacer, Rate};
use super::retry::{self, Hedge};
use super::tally::{ECHO, Handle};
use super::{Engine, HashMap};
use crate::types::{MemberId, MessageRef};
use crate::wire::{MAX_PULL_TARGETS, Name, Packet, Target};

/// Time from the first claim of an unknown name until its header is pulled, plus one batch interval per hop and half
/// a vote interval.
const RARE_HEADER_DELAY: Duration = Duration::from_millis(400);
/// Claims by `feedback_threshold` divided by this block more echoes than the echo threshold can spare. The header is
/// then pulled after [`BLOCKING_HEADER_DELAY`]. Fewer claims usually come from the message's sender and relays.
const BLOCKING_CLAIM_DIVISOR: u16 = 3;
const BLOCKING_HEADER_DELAY: Duration = Duration::from_millis(200);
/// Time from a header until its payload is pulled, if few members have echoed it.
const RARE_PAYLOAD_DELAY: Duration = Duration::from_millis(200);
/// Time that a push gets after `feedback_threshold` members have echoed the message.
const POPULAR_PAYLOAD_DELAY: Duration = Duration::from_millis(70);
const MAX_RELAY_QUEUE_DELAY: Duration = Duration::from_millis(250);
const MAX_CLAIMED_PULLS_PER_PEER: u16 = 256;
/// Above this total of pulls, a peer has only [`RESERVED_CLAIMED_PULLS`].
const MAX_POOLED_PULLS: usize = 16_384;
const RESERVED_CLAIMED_PULLS: u16 = 16;
/// A member whose claims lead to no header more often than this cannot start pulls.
const FAILED_CLAIM_RATE: Rate = Rate::new(4.0, 32.0);
const CLAIMANT_WORDS: usize = 10;
/// Entries with one name that a member can create without a signature. Lookups are linear in their total number.
const MAX_CLAIMED_VERSIONS_PER_PEER: usize = 3;
const MAX_HOLDER_COUNT: usize = 8;
/// Attempts for a message that may not exist. Required messages are pulled until they arrive.
const MAX_OPTIONAL_ATTEMPTS: u32 = 6;
const OVERLOADED_REQUEST_INTERVAL: Duration = Duration::from_millis(8);

#[derive(Default)]
pub struct Pull {
    due_at: Duration,
    /// The member whose unverified claim is the only reason for this pull.
    claimant: Option<MemberId>,
    /// The sample positions that have claimed the message, and their number.
    claimants: [u64; CLAIMANT_WORDS],
    claim_count: u16,
    /// The cheapest member that claimed the message, then a random selection of the others.
    holders: SmallVec<[MemberId; MAX_HOLDER_COUNT]>,
    attempt_count: u32,
    /// Two for each timeout and one for each repeated refusal. Every two double the hedge width.
    failure_weight: u32,
    is_header_only: bool,
    is_decided: bool,
    /// The members that have not answered the last attempt, and the time of that attempt.
    awaited: Hedge,
    sent_at: Duration,
    /// The first request that timed out. A late answer to it is the clearest sign of a full downlink.
    expired: Option<(MemberId, Duration)>,
}

type Schedule = BTreeSet<(Duration, Target)>;

pub struct Pulls {
    pub by_target: HashMap<Target, Pull>,
    schedule: Schedule,
    pacer: Pacer,
    /// Smoothed response time beyond the round trip, mostly queueing on this node's downlink.
    pub queue_delay: Duration,
}

impl Pulls {
    pub fn new(by_target: HashMap<Target, Pull>) -> Self {
        let (schedule, pacer, queue_delay) = Default::default();
        Self { by_target, schedule, pacer, queue_delay }
    }

    pub fn next_deadline(&self) -> Option<Duration> {
        self.schedule.first().map(|&(due_at, _)| due_at.max(self.pacer.ready_at))
    }

    /// Returns the pull of `target`. If it has made no attempt yet, it is due by `due_at`.
    fn ensure_due(&mut self, target: Target, due_at: Duration) -> &mut Pull {
        ensure_entry_due(&mut self.schedule, self.by_target.entry(target), due_at)
    }

    /// Pulls a decided message. Most members hold it, so the backoff from the time when it was scarce ends.
    fn ensure_decided_due(&mut self, target: Target, now: Duration) {
        let pull = ensure_entry_due(&mut self.schedule, self.by_target.entry(target), now);
        if !std::mem::replace(&mut pull.is_decided, true) && pull.attempt_count > 0 {
            pull.attempt_count = 2.min(pull.attempt_count);
            let response_time = self.queue_delay * 2 + INITIAL_ROUND_TRIP_TIME;
            let due_at = if pull.awaited.is_empty() { now } else { pull.sent_at + response_time }.min(pull.due_at);
            reschedule(&mut self.schedule, target, pull, due_at);
        }
    }
}

fn ensure_entry_due<'a>(schedule: &mut Schedule, entry: Entry<'a, Target, Pull>, due_at: Duration) -> &'a mut Pull {
    let target = *entry.key();
    let pull = entry.or_insert_with(|| Pull { due_at: Duration::MAX, ..Pull::default() });
    if pull.attempt_count == 0 && due_at < pull.due_at {
        reschedule(schedule, target, pull, due_at);
    }
    pull
}

fn reschedule(schedule: &mut Schedule, target: Target, pull: &mut Pull, due_at: Duration) {
    schedule.remove(&(pull.due_at, target));
    schedule.insert((due_at, target));
    pull.due_at = due_at;
}

/// Returns whether a claim of `peer` may start another pull. After several recent failures its open pulls count as failed.
fn may_start_pull(peer: &mut Peer, now: Duration, pull_count: usize) -> bool {
    let max_count = if pull_count < MAX_POOLED_PULLS { MAX_CLAIMED_PULLS_PER_PEER } else { RESERVED_CLAIMED_PULLS };
    let failed_count = peer.failed_claims.drain(now, FAILED_CLAIM_RATE.per_second);
    peer.claimed_pull_count < max_count
        && (failed_count < FAILED_CLAIM_RATE.per_second
            || failed_count + f64::from(peer.claimed_pull_count) < FAILED_CLAIM_RATE.burst)
}

/// Returns the word index and the bit of a sample position in [`Pull::claimants`].
fn locate_claimant(position: u16) -> (usize, u64) {
    (usize::from(position) / 64 % CLAIMANT_WORDS, 1 << (position % 64))
}

fn list_targets(reference: MessageRef) -> [Target; 3] {
    [Target::Name(Name::from_slot(reference.slot)), Target::Slot(reference.slot), Target::Exact(reference)]
}

/// The targets to request, by member and by whether only headers are requested.
type Requests = BTreeMap<(MemberId, bool), Vec<Target>>;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Need {
    Header,
    Optional,
    Required,
}

impl Engine {
    /// This node's uplink queue is a sample of those at the two relays that a push passes.
    fn get_popular_payload_delay(&self) -> Duration {
        POPULAR_PAYLOAD_DELAY + (self.overload.uplink_delay * 2).min(MAX_RELAY_QUEUE_DELAY) + self.get_overload_delay()
    }

    /// Records that `peer` voted for names that this node cannot resolve.
    pub(super) fn record_name_claims(&mut self, peer: MemberId, names: impl Iterator<Item = Name>) {
        let push_delay =
            RARE_HEADER_DELAY + self.get_batch_interval() * 3 + self.vote_interval() / 2 + self.get_overload_delay();
        for name in names {
            self.record_name_claim(peer, name, if self.expects_push(name) { push_delay } else { Duration::ZERO });
        }
    }

    fn record_name_claim(&mut self, peer: MemberId, name: Name, delay: Duration) {
        let (target, feedback_threshold) = (Target::Name(name), self.thresholds().feedback_threshold);
        let claim_count = self.record_claim(peer, target, delay);
        if claim_count == feedback_threshold.div_ceil(BLOCKING_CLAIM_DIVISOR) {
            self.pulls.ensure_due(target, self.now + BLOCKING_HEADER_DELAY + self.get_overload_delay());
        }
        if claim_count == feedback_threshold {
            let due_at = self.now + self.get_popular_payload_delay();
            // Liars that echo a name early must not use up its attempts.
            if let Some(pull) =
                self.pulls.by_target.get_mut(&target).filter(|pull| pull.is_header_only || pull.awaited.is_empty())
            {
                (pull.attempt_count, pull.failure_weight, pull.awaited) = Default::default();
                reschedule(&mut self.pulls.schedule, target, pull, due_at);
            }
        }
    }

    /// Returns the entry of a version that `peer` stated explicitly, and pulls its header if that is unknown.
    pub(super) fn record_id_claim(&mut self, peer: MemberId, reference: MessageRef) -> Option<Handle> {
        let handle = self.table.find(reference).or_else(|| self.insert_claimed_entry(peer, reference))?;
        self.table[handle].is_contested = self.has_evidence(reference.slot);
        let entry = &self.table[handle];
        if entry.header.is_none()
            && !entry.is_contested
            && !(entry.is_closed
                && self.try_get_delivered_id(reference.slot).unwrap_or_default().is_none_or(|id| id == reference.id))
        {
            self.record_claim(peer, Target::Exact(reference), Duration::ZERO);
        }
        Some(handle)
    }

    fn insert_claimed_entry(&mut self, peer: MemberId, reference: MessageRef) -> Option<Handle> {
        if !self.can_claim_sample(reference.slot) {
            self.record_slot_hint(peer, reference.slot, Duration::ZERO);
            return None;
        }
        let others = self.table.get_ambiguous(Name::from_slot(reference.slot));
        if others.iter().filter(|&&other| self.table[other].claimant == Some(peer)).count()
            >= MAX_CLAIMED_VERSIONS_PER_PEER
        {
            self.try_charge_work(peer, others.len() / 32);
            return None;
        }
        self.find_or_insert(reference, peer).inspect(|&handle| self.table[handle].claimant = Some(peer))
    }

    /// Records that `peer` claims to hold `target`, and returns the number of claimants, or 0 if the claim is ignored.
    pub(super) fn record_claim(&mut self, peer: MemberId, target: Target, delay: Duration) -> u16 {
        let pull_count = self.pulls.by_target.len();
        let pull = match self.pulls.by_target.get_mut(&target) {
            Some(pull) => pull,
            None if !may_start_pull(&mut self.peers[peer], self.now, pull_count) => return 0,
            None => {
                self.peers[peer].claimed_pull_count += 1;
                let pull = self.pulls.ensure_due(target, self.now + delay);
                pull.claimant = Some(peer);
                pull
            }
        };
        let (word_index, bit) = locate_claimant(self.sample.get_position(peer));
        if pull.claimants[word_index] & bit != 0 {
            return 0;
        }
        pull.claimants[word_index] |= bit;
        pull.claim_count += 1;
        if !pull.holders.contains(&peer) {
            if pull.holders.len() == MAX_HOLDER_COUNT {
                pull.holders.swap_remove(1 + usize::from(pull.claim_count) % (MAX_HOLDER_COUNT - 1));
            }
            let last_index = pull.holders.len();
            pull.holders.push(peer);
            if self.peers[peer].get_pull_cost(self.now) < self.peers[pull.holders[0]].get_pull_cost(self.now) {
                pull.holders.swap(0, last_index);
            }
        }
        pull.claim_count
    }

    /// Pulls what the entry lacks.
    pub(super) fn pull_entry(&mut self, handle: Handle) {
        let entry = &self.table[handle];
        // Catch-up pulls by slot, within its window. Only if that yields another version is the id needed.
        let has_other_body = || self.table.get_versions(entry.slot()).iter().any(|&other| self.table[other].has_body());
        if (self.catch_up.is_target(entry.slot()) && !has_other_body())
            || (!entry.is_decided && self.pulls.by_target.contains_key(&Target::Slot(entry.slot())))
        {
            return;
        }
        let target = Target::Exact(entry.reference);
        if entry.is_decided {
            return self.pulls.ensure_decided_due(target, self.now);
        }
        let delay = if !self.expects_push(Name::from_slot(entry.slot())) {
            Duration::ZERO
        } else if self.is_popular(handle) {
            self.get_popular_payload_delay()
        } else {
            RARE_PAYLOAD_DELAY + self.get_overload_delay()
        };
        self.pulls.ensure_due(target, self.now + delay);
    }

    pub(super) fn pull_damaged(&mut self, reference: MessageRef) {
        self.pulls.ensure_due(Target::Exact(reference), self.now);
    }

    pub(super) fn remove_pull(&mut self, target: Target) -> Option<Pull> {
        let pull = self.pulls.by_target.remove(&target)?;
        self.pulls.schedule.remove(&(pull.due_at, target));
        if let Some(claimant) = pull.claimant {
            self.peers[claimant].claimed_pull_count -= 1;
        }
        Some(pull)
    }

    /// Records a response before it is verified. Returns whether this node pulls the message.
    pub(super) fn record_pull_response(&mut self, peer: MemberId, reference: MessageRef, has_payload: bool) -> bool {
        let mut is_solicited = has_payload && self.record_fetch_response(peer, reference.slot);
        let verified_at = self.now + self.get_batch_interval() * 2;
        for target in list_targets(reference) {
            let Some(pull) = self.pulls.by_target.get_mut(&target) else { continue };
            is_solicited = true;
            let expired = pull.expired.take_if(|(member, _)| *member == peer).map(|(_, sent_at)| sent_at);
            let Some(sent_at) = expired.or(pull.awaited.contains(&peer).then_some(pull.sent_at)) else { continue };
            pull.awaited.clear();
            // If the response turns out to be useless, the next attempt follows its verification.
            reschedule(&mut self.pulls.schedule, target, pull, verified_at);
            let (elapsed, is_header_only) = (self.now - sent_at, pull.is_header_only);
            // After a repeated request, the response may belong to an earlier one.
            let is_first_request = pull.attempt_count == 1 && pull.expired.is_none();
            if (is_first_request || expired.is_some()) && has_payload != is_header_only {
                self.peers[peer].record_round_trip(elapsed);
            }
            self.peers[peer].get_reputation(!has_payload).record_success();
            if !has_payload && !is_header_only {
                self.peers[peer].payload_reputation.record_timeout(self.now);
            }
            let queue_delay = elapsed.saturating_sub(self.peers[peer].round_trip_time());
            retry::update_queue_delay(&mut self.pulls.queue_delay, queue_delay, 16);
        }
        is_solicited
    }

    /// Ends the pulls that the entry's new header or body satisfies. Returns whether the message is popular.
    pub(super) fn complete_pulls(&mut self, handle: Handle) -> bool {
        let entry = &self.table[handle];
        let is_complete = entry.has_body() || entry.is_closed;
        let [by_name, by_slot, exact] = list_targets(entry.reference);
        if is_complete {
            self.fetcher.remove_slot(entry.slot());
        }
        if is_complete && self.remove_pull(by_slot).is_some() {
            self.queue_query(handle, false);
        }
        let finished = [by_name, exact].map(|target| self.remove_pull(target));
        let claim_count = finished.iter().flatten().map(|pull| pull.claim_count).max().unwrap_or_default();
        let is_popular = claim_count >= self.thresholds().feedback_threshold || self.is_popular(handle);
        if !is_complete && let Some(previous) = finished.into_iter().flatten().next() {
            // Votes in unbound groups are not counted yet, so the holders carry over to the payload's pull.
            let delay = if is_popular { Duration::ZERO } else { RARE_PAYLOAD_DELAY };
            self.pulls.ensure_due(exact, self.now + delay).holders = previous.holders;
        }
        is_popular
    }

    pub(super) fn handle_unavailable(&mut self, peer: MemberId, targets: &[Target]) {
        let mut is_refusal = false;
        for &target in targets {
            if let Target::Slot(slot) = target {
                self.record_fetch_refusal(peer, slot);
            }
            let Some(pull) = self.pulls.by_target.get_mut(&target).filter(|pull| pull.awaited.contains(&peer)) else {
                continue;
            };
            is_refusal = true;
            pull.awaited.retain(|member| *member != peer);
            if pull.holders.len() > 1 {
                pull.holders.retain(|member| *member != peer);
            }
            if pull.awaited.is_empty() {
                let backoff = retry::get_refusal_backoff(pull.attempt_count);
                reschedule(&mut self.pulls.schedule, target, pull, (pull.sent_at + backoff).max(self.now));
            }
        }
        if is_refusal {
            self.peers[peer].payload_reputation.record_refusal();
        }
    }

    pub(super) fn poll_pulls(&mut self) {
        let is_due = |pulls: &Pulls, now| pulls.schedule.first().is_some_and(|&(due_at, _)| due_at <= now);
        let batch_interval = self.get_batch_interval();
        if !is_due(&self.pulls, self.now) || !self.pulls.pacer.try_start(self.now, batch_interval) {
            return;
        }
        let mut requests = Requests::new();
        while is_due(&self.pulls, self.now) {
            let (_, target) = self.pulls.schedule.pop_first().expect("a pull is due");
            match self.start_attempt(target, &requests) {
                Some((peers, need)) => peers
                    .into_iter()
                    .for_each(|peer| requests.entry((peer, need == Need::Header)).or_default().push(target)),
                None => drop(self.remove_pull(target)),
            }
        }
        // Under overload, fewer and larger requests.
        let request_interval = OVERLOADED_REQUEST_INTERVAL / if self.is_catching_up() { 4 } else { 1 };
        let spacing = self.get_overload_delay().min(request_interval * requests.len() as u32);
        if !spacing.is_zero() {
            self.pulls.pacer.ready_at = self.pulls.pacer.ready_at.max(self.now + spacing);
        }
        for ((peer, is_header_only), targets) in requests {
            if !is_header_only {
                let open_requests = &mut self.peers[peer].open_request_count;
                *open_requests = open_requests.saturating_add(targets.len().min(u8::MAX.into()) as u8);
            }
            self.send_pull_requests(peer, &targets, is_header_only);
        }
    }

    pub(super) fn send_pull_requests(&mut self, peer: MemberId, targets: &[Target], is_header_only: bool) {
        self.counters.pull_requests += targets.len() as u64;
        for targets in targets.chunks(MAX_PULL_TARGETS) {
            self.send_packet(peer, &Packet::Pull { targets: targets.to_vec(), is_header_only });
        }
    }

    /// Ends the previous attempt and returns the members to ask next, or `None` if the pull is over.
    fn start_attempt(&mut self, target: Target, requests: &Requests) -> Option<(Hedge, Need)> {
        let pull = self.pulls.by_target.get_mut(&target)?;
        if let Some(claimant) =
            pull.claimant.filter(|_| pull.attempt_count == 1 && (pull.is_header_only || !pull.awaited.is_empty()))
        {
            self.peers[claimant].failed_claims.add(1.0, FAILED_CLAIM_RATE.burst * 2.0);
        }
        pull.failure_weight += if pull.awaited.is_empty() { (pull.attempt_count > 1).into() } else { 2 };
        let width = retry::get_hedge_width(pull.failure_weight);
        for peer in std::mem::take(&mut pull.awaited) {
            self.counters.pull_timeouts += 1;
            pull.expired.get_or_insert((peer, pull.sent_at));
            self.peers[peer].get_reputation(pull.is_header_only).record_timeout(self.now);
        }
        let (attempt_count, claim_count, holders) = (pull.attempt_count, pull.claim_count, pull.holders.to_vec());
        let need = self.get_need(target, claim_count)?;
        if need != Need::Required && self.is_left_to_catch_up(target) {
            return None;
        }
        if need != Need::Required
            && attempt_count
                >= MAX_OPTIONAL_ATTEMPTS.min(if need == Need::Header || matches!(target, Target::Slot(_)) {
                    1 + u32::from(claim_count)
                } else {
                    u32::MAX
                })
        {
            return None;
        }
        let is_first_header_request = need == Need::Header && attempt_count == 0;
        let peers = match is_first_header_request.then(|| self.find_requested_claimant(target, requests)).flatten() {
            Some(peer) => smallvec![peer],
            None => self.choose_holders(target, holders, need, attempt_count, width),
        };
        let round_trip_time = peers.iter().map(|&peer| self.peers[peer].round_trip_time()).max().unwrap_or_default();
        let queue_delay = (self.pulls.queue_delay + self.get_overload_delay()) * 2;
        let timeout = retry::get_timeout(round_trip_time, queue_delay, attempt_count);
        let pull = self.pulls.by_target.get_mut(&target)?;
        pull.is_header_only = need == Need::Header;
        (pull.awaited, pull.sent_at, pull.attempt_count) = (peers.clone(), self.now, attempt_count + 1);
        reschedule(&mut self.pulls.schedule, target, pull, self.now + timeout);
        Some((peers, need))
    }

    /// Returns a claimant of `target` that serves headers and is asked for others anyway, which saves two packets.
    fn find_requested_claimant(&self, target: Target, requests: &Requests) -> Option<MemberId> {
        let claimants = &self.pulls.by_target.get(&target)?.claimants;
        requests.keys().filter(|(_, is_header_only)| *is_header_only).map(|&(peer, _)| peer).find(|&peer| {
            let (word_index, bit) = locate_claimant(self.sample.get_position(peer));
            claimants[word_index] & bit != 0
                && self.sample.contains(peer)
                && self.peers[peer].header_reputation.is_reliable()
        })
    }

    fn get_need(&self, target: Target, claim_count: u16) -> Option<Need> {
        match target {
            Target::Name(name) => {
                let is_overdue = claim_count >= self.thresholds().feedback_threshold || !self.expects_push(name);
                Some(if is_overdue { Need::Optional } else { Need::Header })
            }
            Target::Slot(slot) if self.frontier.contains(slot) || self.catch_up.is_target(slot) => None,
            Target::Slot(_) => Some(Need::Optional),
            Target::Exact(reference) if self.damaged.contains(&reference) => Some(Need::Required),
            Target::Exact(reference) => match &self.table[self.table.find(reference)?] {
                entry if entry.has_body() => None,
                entry if entry.is_decided => Some(Need::Required),
                entry if entry.header.is_none() => Some(Need::Header),
                entry => (entry.is_admitted || !entry.votes.is_empty()).then_some(Need::Optional),
            },
        }
    }

    /// Chooses 1, 2, then 4 members: the cheapest candidate, and random others in case the cheap ones collude.
    fn choose_holders(
        &mut self,
        target: Target,
        mut candidates: Vec<MemberId>,
        need: Need,
        attempt_count: u32,
        width: usize,
    ) -> Hedge {
        if let Target::Exact(reference) = target
            && let Some(handle) = self.table.find(reference)
        {
            let start = self.rng.random::<u16>().into();
            let members = self.get_slot_sample(reference.slot).members();
            let positions = (start..start + members.len()).map(|position: usize| position % members.len());
            let echoers = positions.filter(|&position| self.table.tallies.has_vote(handle, position, ECHO));
            candidates.extend(echoers.take(2 * MAX_HOLDER_COUNT).map(|position| members[position]));
        }
        let has_usable_candidate = candidates.iter().any(|&member| !self.peers[member].is_avoided(self.now));
        if need == Need::Required && (attempt_count > 0 || !has_usable_candidate) {
            candidates.extend(self.sample.members().sample(&mut self.rng, MAX_HOLDER_COUNT));
        }
        candidates.retain(|&member| member != self.member_id && self.roster.get_active(member).is_some());
        candidates.sort_by_cached_key(|&member| (self.peers[member].get_pull_cost(self.now), member));
        candidates.dedup();
        // After several failures the only holder may be a member that is avoided.
        if attempt_count < MAX_OPTIONAL_ATTEMPTS {
            let usable_count = candidates.partition_point(|&member| !self.peers[member].is_avoided(self.now));
            candidates.truncate(usable_count.max(width));
        }
        let Some((&cheapest, others)) = candidates.split_first() else { return SmallVec::new() };
        [cheapest].into_iter().chain(others.sample(&mut self.rng, width - 1).copied()).collect()
    }
}
