//! Finds out what this node has missed.
//!
//! Routine comparisons with single members give hints. A *round* asks the whole sample, and raises the catch-up target
//! of each incarnation to the highest index that `feedback_threshold` members claim, so liars cannot raise it.
//! In a large sample, the rounds that follow it during a catch-up ask only a random *committee*. Their targets are
//! provisional: they select what to fetch, and the whole sample's thresholds still decide each message.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::Engine;
use super::claims::Claims;
use super::compare::list_claims;
use super::peers::RESPONSE_TIMEOUT;
use super::rate::Timer;
use super::stall::MAX_UNQUERIED_AGE;
use super::tally::Handle;
use crate::types::{MemberId, MessageId, Slot};
use crate::wire::{FrontierQuery, FrontierReply, Nonce, Packet};

const MIN_ROUND_INTERVAL: Duration = Duration::from_secs(1);
const MIN_FOLLOW_UP_INTERVAL: Duration = Duration::from_millis(250);
/// Half of a committee must claim a target. With 20% liars, about one committee in 7,000 has that many.
const COMMITTEE_SIZE: usize = 32;
/// A smaller sample is always asked as a whole.
pub const MIN_LARGE_SAMPLE_SIZE: usize = 2 * COMMITTEE_SIZE;
const ROUND_RETRY_INTERVAL: Duration = Duration::from_millis(500);
const ROUND_LIFETIME: Duration = Duration::from_secs(5);
const BUSY_COMPARISON_INTERVAL: Duration = Duration::from_secs(1);
const MAX_OUTSTANDING_COMPARISONS: usize = 32;
/// A round starts when this many members, or `feedback_threshold` if that is less, have delivered unknown messages.
const MAX_LEADING_MEMBERS: usize = 12;
const SIGNAL_LIFETIME: Duration = Duration::from_secs(2);
/// Further members to compare with after one has delivered unknown messages.
const FOLLOW_UP_COUNT: usize = 2;
const MAX_HINTS_PER_REPLY: usize = 16;

struct Round {
    query: FrontierQuery,
    encoded_query: Bytes,
    digest: u64,
    started_at: Duration,
    retry_timer: Timer,
    /// When each member that has not answered yet was sent the query.
    queried_at: BTreeMap<MemberId, Duration>,
    responders: BTreeSet<MemberId>,
    truncated_count: usize,
    /// Claimed last delivered and last pruned indexes by incarnation.
    claims: Claims<u32>,
    floors: Claims<(u32, Option<MessageId>)>,
    has_new_answers: bool,
    /// Only the members in `queried_at` count.
    is_committee: bool,
    is_complete: bool,
}

#[derive(Default)]
pub struct Sync {
    round: Option<Round>,
    round_timer: Timer,
    comparison_timer: Timer,
    comparisons: VecDeque<(MemberId, FrontierQuery)>,
    /// When members showed that they had delivered unknown messages, or had sent many frames that did not arrive.
    leading_members: BTreeMap<MemberId, Duration>,
    interrupted_voters: BTreeMap<MemberId, Duration>,
}

/// Adds `peer` to the recent signals and returns their number.
fn record_signal(signals: &mut BTreeMap<MemberId, Duration>, peer: MemberId, now: Duration) -> usize {
    signals.retain(|_, signaled_at| now < *signaled_at + SIGNAL_LIFETIME);
    signals.insert(peer, now);
    signals.len()
}

/// Returns the highest value that at least `count` of `values` reach.
fn select_supported<T: Ord + Copy>(values: &mut [T], count: usize) -> Option<T> {
    Some(*values.select_nth_unstable(values.len().checked_sub(count)?).1)
}

impl Engine {
    /// Starts a round unless one has just started.
    pub(super) fn start_round(&mut self) -> bool {
        let is_due = self.now >= self.sync.round_timer.due_at;
        if is_due {
            self.sync.round = Some(self.create_round());
            self.maintain_round();
        }
        is_due
    }

    /// Starts a round of a node that knows that it is behind. It omits the comparison of digests, which takes a round trip.
    pub(super) fn start_follow_up_round(&mut self) -> bool {
        let is_due = self.sync.round.as_ref().is_none_or(|last| {
            let transmission_time = self.get_transmission_time(&last.encoded_query, last.queried_at.len());
            self.now >= last.started_at + MIN_FOLLOW_UP_INTERVAL.max(self.vote_interval() * 2) + transmission_time * 2
        });
        if is_due {
            let mut round = self.create_round();
            let mut members = self.sample.members().to_vec();
            // Recovery and gaps need targets and floors that liars cannot raise.
            round.is_committee =
                members.len() >= MIN_LARGE_SAMPLE_SIZE && !self.is_first_round_open() && !self.catch_up.has_floor;
            members.retain(|&member| self.peers[member].is_responsive(self.now));
            if round.is_committee {
                members = members.sample(&mut self.rng, COMMITTEE_SIZE).copied().collect();
            }
            round.queried_at = members.into_iter().map(|member| (member, self.now)).collect();
            round.retry_timer.due_at = self.now + ROUND_RETRY_INTERVAL;
            self.send_requests(round.queried_at.keys().copied().collect(), &round.encoded_query);
            self.sync.round = Some(round);
        }
        is_due
    }

    fn create_round(&mut self) -> Round {
        let salt = self.rng.random();
        let query = self.build_frontier_query(salt);
        let encoded_query = Packet::FrontierQuery(query.clone()).encode();
        self.sync.round_timer.due_at = self.now + MIN_ROUND_INTERVAL + self.get_broadcast_time(&encoded_query);
        self.sync.leading_members.clear();
        self.sync.interrupted_voters.clear();
        self.counters.sync_rounds += 1;
        Round {
            query,
            encoded_query,
            digest: self.compute_frontier_digest(salt),
            started_at: self.now,
            retry_timer: Timer::default(),
            queried_at: BTreeMap::new(),
            responders: self.sample.contains(self.member_id).then_some(self.member_id).into_iter().collect(),
            truncated_count: 0,
            claims: Claims::default(),
            floors: Claims::default(),
            has_new_answers: true,
            is_committee: false,
            is_complete: false,
        }
    }

    /// Answers from the samples of two rosters must not be added up.
    pub(super) fn restart_open_round(&mut self) {
        if self.sync.round.take().is_some_and(|round| !round.is_complete) {
            self.sync.round_timer = Timer::default();
            self.start_round();
        }
    }

    /// The time that the uplink needs to send `bytes` to the whole sample.
    fn get_broadcast_time(&self, bytes: &Bytes) -> Duration {
        self.get_transmission_time(bytes, self.sample.members().len())
    }

    fn get_transmission_time(&self, bytes: &Bytes, copy_count: usize) -> Duration {
        let byte_count = bytes.len() * copy_count;
        Duration::from_secs_f64(byte_count as f64 / self.settings.uplink_bytes_per_second as f64)
    }

    /// Returns whether this node is fetching what it missed in an outage, rather than a few late messages.
    pub(super) fn is_catching_up(&self) -> bool {
        self.is_recovering()
            || self.catch_up.has_large_backlog
            || self.lagging_since.is_some_and(|since| since <= self.sync.round_timer.due_at + ROUND_LIFETIME)
    }

    pub(super) fn is_round_open(&self) -> bool {
        self.sync.round.as_ref().is_some_and(|round| !round.is_complete)
    }

    pub(super) fn maintain_round(&mut self) {
        let Some(mut round) = self.sync.round.take() else { return };
        if std::mem::take(&mut round.has_new_answers) {
            self.evaluate_round(&mut round);
        }
        // The next committee replaces the members that do not answer.
        round.is_complete |= round.is_committee && self.now >= round.started_at + RESPONSE_TIMEOUT;
        if !round.is_complete
            && !round.is_committee
            && round.retry_timer.try_fire(self.now, self.settings.extend_timeout(ROUND_RETRY_INTERVAL))
        {
            // Unresponsive members are left to the liveness probes, which bounds the traffic of a cut-off node.
            let is_first = self.now == round.started_at;
            let members = self.sample.members().iter().copied().filter(|member| !round.responders.contains(member));
            let members = members.filter(|&member| is_first || self.peers[member].is_responsive(self.now));
            self.send_probes(members.collect(), Some(round.query.salt));
        }
        if !round.is_complete || self.now < round.started_at + ROUND_LIFETIME {
            self.sync.round = Some(round);
        }
    }

    fn evaluate_round(&mut self, round: &mut Round) {
        let feedback_threshold = usize::from(self.thresholds().feedback_threshold);
        let support_count = if round.is_committee { COMMITTEE_SIZE / 2 } else { feedback_threshold };
        for (chain, indexes) in round.claims.iter_mut() {
            if let Some(index) = select_supported(indexes, support_count) {
                self.raise_target(chain.with_index(index));
            }
        }
        if round.is_committee {
            self.catch_up.has_provisional_targets = true;
            round.is_complete |= round.responders.len() > support_count;
            return;
        }
        for (chain, floors) in round.floors.iter_mut() {
            if let Some((index, _)) = select_supported(floors, feedback_threshold) {
                floors.sort_unstable();
                let mut agreed = floors.chunk_by(|a, b| a == b).filter(|same| same.len() >= feedback_threshold);
                let last_id = agreed.find_map(|same| same[0].1.filter(|_| same[0].0 == index));
                self.catch_up.set_floor(chain.with_index(index), last_id);
            }
        }
        if !round.is_complete && round.responders.len() >= self.thresholds().commit_threshold.into() {
            round.is_complete = true;
            self.handle_round_complete(round.truncated_count >= feedback_threshold);
        }
    }

    pub(super) fn handle_frontier_digest(&mut self, peer: MemberId, salt: Nonce, digest: u64, is_periodic: bool) {
        if let Some(round) = self.sync.round.as_ref().filter(|round| round.query.salt == salt && !round.is_committee) {
            let retry_delay = MIN_ROUND_INTERVAL + self.get_broadcast_time(&round.encoded_query);
            let round = self.sync.round.as_mut().expect("the round was just matched");
            if !self.sample.contains(peer) || round.responders.contains(&peer) {
                return;
            }
            if digest == round.digest {
                round.responders.insert(peer);
                round.has_new_answers = true;
            } else if round.queried_at.get(&peer).is_none_or(|&queried_at| self.now >= queried_at + retry_delay) {
                round.queried_at.insert(peer, self.now);
                let bytes = round.encoded_query.clone();
                self.send_requests(vec![peer], &bytes);
            }
        } else if is_periodic
            && !self.is_round_open()
            && digest != self.compute_frontier_digest(salt)
            && (!self.liveness.is_network_busy
                || self.sync.comparison_timer.try_fire(self.now, BUSY_COMPARISON_INTERVAL))
        {
            self.start_comparison(peer);
        }
    }

    fn start_comparison(&mut self, peer: MemberId) {
        let salt = self.rng.random();
        let query = self.build_frontier_query(salt);
        self.send_packet(peer, &Packet::FrontierQuery(query.clone()));
        if self.sync.comparisons.len() == MAX_OUTSTANDING_COMPARISONS {
            self.sync.comparisons.pop_front();
        }
        self.sync.comparisons.push_back((peer, query));
    }

    pub(super) fn handle_frontier_reply(&mut self, peer: MemberId, mut reply: FrontierReply) {
        if let Some(round) = self.sync.round.as_mut().filter(|round| round.query.salt == reply.salt) {
            let is_asked =
                if round.is_committee { round.queried_at.contains_key(&peer) } else { self.sample.contains(peer) };
            if !is_asked || !round.responders.insert(peer) {
                return;
            }
            round.has_new_answers = true;
            round.truncated_count += usize::from(reply.is_truncated);
            // Each member counts once per incarnation.
            let mut claims: Vec<_> = list_claims(&round.query, &reply).collect();
            claims.sort_unstable();
            claims.dedup_by_key(|slot| slot.chain());
            reply.floors.sort_unstable();
            reply.floors.dedup_by_key(|(slot, _)| slot.chain());
            for slot in claims {
                round.claims.push(slot.chain(), slot.index());
            }
            for (slot, id) in reply.floors {
                round.floors.push(slot.chain(), (slot.index(), id));
            }
            if let Some(&queried_at) = round.queried_at.get(&peer) {
                self.record_reply_time(self.now - queried_at);
            }
        } else if let Some(index) =
            self.sync.comparisons.iter().position(|(member, query)| *member == peer && query.salt == reply.salt)
        {
            let (_, query) = self.sync.comparisons.remove(index).expect("the index was just found");
            self.handle_hints(peer, list_claims(&query, &reply).collect());
        }
    }

    /// Acts on one member's unconfirmed claims.
    fn handle_hints(&mut self, peer: MemberId, mut claims: Vec<Slot>) {
        claims.retain(|&slot| !self.frontier.contains(slot) && !self.catch_up.is_target(slot));
        let mut unknown_count = 0;
        for slot in claims {
            let head = slot.with_index(self.frontier.get_next_index(slot));
            // The newest slot is usually too young for a query, and a decision of the oldest decides no other.
            let is_overdue = |&handle: &Handle| self.now >= self.table[handle].created_at + MAX_UNQUERIED_AGE;
            let last_overdue = self.table.range(head..=slot).rfind(is_overdue);
            if let Some(handle) = last_overdue {
                self.record_delivery_hint(handle);
            }
            for slot in [head, slot] {
                match self.table.find_by_slot(slot) {
                    Some(handle) => self.record_delivery_hint(handle),
                    None if unknown_count < MAX_HINTS_PER_REPLY => {
                        unknown_count += usize::from(self.record_slot_hint(peer, slot, Duration::ZERO));
                    }
                    None => {}
                }
            }
        }
        if unknown_count == 0 || self.catch_up.declines_votes {
            return;
        }
        let required_count = MAX_LEADING_MEMBERS.min(self.thresholds().feedback_threshold.into());
        let is_repeated = self.sync.leading_members.get(&peer).is_some_and(|&at| self.now < at + SIGNAL_LIFETIME);
        if record_signal(&mut self.sync.leading_members, peer, self.now) >= required_count {
            self.start_round();
        } else if !is_repeated {
            let members: Vec<_> = self.voters.sample(&mut self.rng, FOLLOW_UP_COUNT).copied().collect();
            members.into_iter().for_each(|member| self.start_comparison(member));
        }
    }

    pub(super) fn record_frame_outage(&mut self, peer: MemberId) {
        if record_signal(&mut self.sync.interrupted_voters, peer, self.now)
            >= self.thresholds().feedback_threshold.into()
        {
            self.sync.interrupted_voters.clear();
            self.handle_outage_end();
        }
    }
}
