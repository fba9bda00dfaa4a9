//! Pulls missing messages from the peers that have served fastest, within one window and with one timeout.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use crate::broadcast::Certainty;
use crate::flow::{Bucket, Median, Rate};
use crate::member_table::MemberTable;
use crate::topology::mix;
use crate::types::{MemberId, Slot};
use crate::wire::{MAX_PULL_TARGETS, Target};

/// How long a push may still take, by [`Certainty`].
const PUSH_DELAYS: [Duration; 3] = [Duration::from_millis(300), Duration::from_millis(60), Duration::ZERO];
/// While the pushes of most parents arrive after their votes, this node's own link or CPU is the bottleneck, and a
/// pull would bring a second copy through it. Pulls then wait this much longer, for as long as such pushes arrive.
const QUEUED_PUSH_DELAY: Duration = Duration::from_millis(700);
const LATE_SHARE_GAIN: f64 = 1.0 / 4.0;
const PUSHER_LIFETIME: Duration = Duration::from_secs(4);
/// The window is what has arrived within a round trip plus this time, so it follows the link's speed.
const WINDOW_TIME: Duration = Duration::from_millis(400);
/// On a path whose round trip exceeds half of [`WINDOW_TIME`], a small window takes seconds to grow, and responses queue for long.
/// Each second of that excess adds this much to the window's time, to its minimum and to the timeout.
const LONG_PATH_WINDOW_TIME: f64 = 3.0;
const LONG_PATH_MIN_WINDOW: f64 = 500.0;
const LONG_PATH_TIMEOUT: f64 = 2.0;
/// A longer excess than a satellite's is time in queues.
const MAX_PATH_EXCESS: Duration = Duration::from_millis(500);
/// A refusal counts as this part of an arrival. With less, refusing peers shrink the window. With more, a node requests
/// all of a pruned history before it learns the floor.
const REFUSAL_WEIGHT: f64 = 0.25;
const MIN_WINDOW: f64 = 48.0;
const MAX_WINDOW: f64 = 4096.0;
/// A peer gets at most this part of the window, but may have at least [`MIN_PEER_WINDOW`] requests.
const PEERS_PER_WINDOW: usize = 96;
const MIN_NEAR_PEER_COUNT: usize = 24;
const MIN_PEER_WINDOW: usize = 16;
const MAX_PEER_WINDOW: usize = 768;
/// The timeout is this multiple of the median time to a peer's first response, plus [`TIMEOUT_MARGIN`].
const TIMEOUT_FACTOR: f64 = 1.75;
/// A peer that keeps responding has this many timeouts for a request.
const BUSY_TIMEOUT_FACTOR: u32 = 2;
const TIMEOUT_MARGIN: Duration = Duration::from_millis(100);
const MAX_TIMEOUT: Duration = Duration::from_secs(3);
/// A response is accepted for this long.
const RESPONSE_LIFETIME: Duration = Duration::from_secs(6);
const MAX_PARALLEL_REQUESTS: u32 = 4;
const REFUSAL_DELAY: Duration = Duration::from_millis(40);
/// After this many refused attempts a message is searched for among all members, and a hole is given up.
const MAX_REFUSALS: u8 = 4;
const MAX_HOLE_ATTEMPTS: u8 = 2;
/// Any sender can cause holes, so they have a small window of their own.
const MAX_OPEN_HOLES: usize = 96;
/// Requested holes per sender that no pull has filled. The holes of a flood wait in the relays' queues, so no peer has them.
const FAILED_HOLE_RATE: Rate = Rate::new(8.0, 32.0);
/// A search asks every member once in this many calls of [`Requester::search`].
const SEARCH_STEP_COUNT: usize = 250;
/// It takes only this many calls as long as each asks at most [`MAX_FAST_SEARCH_WIDTH`] members.
const FAST_SEARCH_STEP_COUNT: usize = 10;
const MAX_FAST_SEARCH_WIDTH: usize = 12;

struct Pull {
    certainty: Certainty,
    attempt_count: u8,
    refusal_count: u8,
    /// The unanswered requests of the present attempt.
    request_count: u32,
    is_refused: bool,
}

#[derive(Default)]
struct Source {
    /// The smoothed response time, in which failures count as slow responses.
    response_time: Option<Duration>,
    responded_at: Duration,
    requests: VecDeque<(Slot, Duration)>,
    /// Requests that nothing waits for.
    expired_requests: VecDeque<(Slot, Duration)>,
}

impl Source {
    fn record_time(&mut self, time: Duration) {
        self.response_time = Some(self.response_time.map_or(time, |smoothed| (smoothed * 3 + time) / 4));
    }

    fn record_expired_request(&mut self, request: (Slot, Duration)) {
        if self.expired_requests.len() >= MAX_PEER_WINDOW {
            self.expired_requests.pop_front();
        }
        self.expired_requests.push_back(request);
    }
}

#[derive(Default)]
pub struct Requester {
    /// Slots and their due times, by [`Certainty`].
    queues: [VecDeque<(Duration, Slot)>; 3],
    queued_committed: BTreeSet<Slot>,
    retries: VecDeque<(Duration, Slot)>,
    pulls: BTreeMap<Slot, Pull>,
    searched: BTreeSet<Slot>,
    search_position: (usize, Slot),
    sources: BTreeMap<MemberId, Source>,
    /// The last peer that served what another had refused. It is asked after every refusal.
    holder: Option<MemberId>,
    open_holes: Vec<Slot>,
    failed_holes: MemberTable<Bucket>,
    in_flight_count: usize,
    /// Arrivals, decaying over a round trip plus [`WINDOW_TIME`].
    window: f64,
    polled_at: Duration,
    /// The time of the last push from each parent, and the share of its pushes that are late. It can replay any number.
    pushers: BTreeMap<MemberId, (Duration, f64)>,
    are_most_pushers_late: bool,
    pushed_at: Duration,
    response_times: Median,
    timeout: Duration,
    pub timeout_count: u64,
}

impl Requester {
    pub fn add_missing(&mut self, now: Duration, slot: Slot, certainty: Certainty) {
        if certainty != Certainty::Committed || self.queued_committed.insert(slot) {
            self.queues[certainty as usize].push_back((now + PUSH_DELAYS[certainty as usize], slot));
        }
    }

    /// Replaces the waiting holes. Each comes with the time since which it is known, and `push_slack` extends its delay.
    pub fn set_holes(&mut self, now: Duration, push_slack: Duration, holes: Vec<(Duration, Slot)>) {
        let holes = holes
            .into_iter()
            .map(|(known_at, slot)| (known_at + PUSH_DELAYS[Certainty::Hole as usize] + push_slack, slot));
        self.queues[Certainty::Hole as usize] = holes.filter(|&(due_at, _)| due_at <= now).collect();
    }

    /// Returns how many holes of `sender` may be requested now.
    pub fn get_hole_limit(&self, now: Duration, sender: MemberId) -> usize {
        let mut bucket = self.failed_holes[sender];
        (FAILED_HOLE_RATE.burst - bucket.drain(now, FAILED_HOLE_RATE.per_second)) as usize
    }

    pub fn is_pulling(&self, slot: Slot) -> bool {
        self.pulls.contains_key(&slot)
    }

    pub fn is_idle(&self) -> bool {
        self.pulls.is_empty() && self.queues.iter().all(VecDeque::is_empty)
    }

    /// Returns whether the usual peers do not have the message.
    pub fn is_searching(&self, slot: Slot) -> bool {
        self.searched.contains(&slot)
    }

    /// Returns whether several peers have refused the message or, if it is still queued, one that was requested earlier.
    pub fn is_refused(&self, slot: Slot) -> bool {
        self.pulls.get(&slot).map_or(!self.searched.is_empty(), |pull| pull.refusal_count > 1)
    }

    pub fn record_push(&mut self, now: Duration, peer: MemberId, is_late: bool) {
        let (pushed_at, late_share) = self.pushers.entry(peer).or_default();
        (*pushed_at, *late_share) = (now, *late_share + (f64::from(u8::from(is_late)) - *late_share) * LATE_SHARE_GAIN);
        self.pushed_at = now;
    }

    /// Records a new verified message, however it arrived.
    pub fn record_arrival(&mut self, slot: Slot, is_pulled: bool) {
        self.window += 1.0;
        if self.pulls.remove(&slot).is_some() && is_pulled {
            self.failed_holes[slot.sender].add(-1.0, f64::INFINITY);
        }
        if self.searched.remove(&slot) {
            // Its source probably has the neighbors too.
            let neighbors = self.searched.extract_if(slot.chain()..=slot.with_index(u32::MAX), |_| true);
            self.queues[Certainty::Committed as usize].extend(neighbors.map(|slot| (Duration::ZERO, slot)));
        }
    }

    /// Starts all searches and timeouts anew, after an outage of this node.
    pub fn reset(&mut self) {
        let searched = std::mem::take(&mut self.searched);
        self.queues[Certainty::Committed as usize].extend(searched.into_iter().map(|slot| (Duration::ZERO, slot)));
        self.sources.values_mut().for_each(|source| source.response_time = None);
        self.response_times = Median::default();
    }

    /// Returns whether `peer` was asked for the message.
    pub fn handle_response(&mut self, now: Duration, peer: MemberId, slot: Slot) -> bool {
        let Some(sent_at) = self.finish_request(now, peer, slot, false) else { return false };
        if self.is_searching(slot) || self.pulls.get(&slot).is_some_and(|pull| pull.refusal_count > 0) {
            self.holder = Some(peer);
        }
        // A later response has waited for the earlier ones, and says nothing about how long a peer may be silent.
        let source = self.sources.entry(peer).or_default();
        if std::mem::replace(&mut source.responded_at, now) <= sent_at && self.pulls.contains_key(&slot) {
            self.response_times.record(now - sent_at);
        }
        source.record_time(now - sent_at);
        true
    }

    pub fn handle_refusal(&mut self, now: Duration, peer: MemberId, slot: Slot) {
        // A hostile sender could otherwise make honest peers look bad.
        let is_faulty = self.pulls.get(&slot).is_some_and(|pull| pull.certainty > Certainty::Hole);
        if self.finish_request(now, peer, slot, true).is_some() && is_faulty {
            self.window += REFUSAL_WEIGHT;
            self.sources.entry(peer).or_default().record_time(self.timeout);
        }
    }

    fn finish_request(&mut self, now: Duration, peer: MemberId, slot: Slot, is_refused: bool) -> Option<Duration> {
        let source = self.sources.get_mut(&peer)?;
        let take = |requests: &mut VecDeque<(Slot, Duration)>| {
            Some(requests.remove(requests.iter().position(|&(requested, _)| requested == slot)?)?.1)
        };
        let Some(sent_at) = take(&mut source.requests) else { return take(&mut source.expired_requests) };
        // A response is verified before the retry is due, and cancels it if it is the right message.
        self.end_request(slot, now + REFUSAL_DELAY, is_refused);
        Some(sent_at)
    }

    fn end_request(&mut self, slot: Slot, retry_at: Duration, is_refused: bool) {
        self.in_flight_count -= 1;
        let Some(pull) = self.pulls.get_mut(&slot).filter(|pull| pull.request_count > 0) else { return };
        (pull.request_count, pull.is_refused) = (pull.request_count - 1, pull.is_refused || is_refused);
        if pull.request_count == 0 {
            pull.refusal_count += u8::from(std::mem::take(&mut pull.is_refused));
            self.retries.push_back((retry_at, slot));
        }
    }

    fn expire_requests(&mut self, now: Duration) {
        let mut expired = Vec::new();
        for source in self.sources.values_mut() {
            let is_silent = now >= source.responded_at + self.timeout;
            let timeout = self.timeout * if is_silent { 1 } else { BUSY_TIMEOUT_FACTOR };
            while let Some(request) = source.requests.pop_front_if(|(_, sent_at)| now >= *sent_at + timeout) {
                source.record_time(2 * self.timeout);
                source.record_expired_request(request);
                expired.push(request.0);
            }
            while source.expired_requests.pop_front_if(|(_, sent_at)| now >= *sent_at + RESPONSE_LIFETIME).is_some() {}
        }
        self.timeout_count += expired.len() as u64;
        expired.into_iter().for_each(|slot| self.end_request(slot, now, false));
    }

    /// Returns the next due slot: retries first, and then by descending [`Certainty`].
    fn pop_due(&mut self, now: Duration) -> Option<(Slot, Option<Certainty>)> {
        if let Some((_, slot)) = self.retries.pop_front_if(|(due_at, _)| *due_at <= now) {
            return Some((slot, None));
        }
        let are_pushes_queued = self.are_most_pushers_late && now < self.pushed_at + QUEUED_PUSH_DELAY / 4;
        let now = if are_pushes_queued { now.saturating_sub(QUEUED_PUSH_DELAY) } else { now };
        let certainty = [Certainty::Committed, Certainty::Voted, Certainty::Hole]
            .into_iter()
            .filter(|&certainty| certainty != Certainty::Hole || self.open_holes.len() < MAX_OPEN_HOLES)
            .find(|&certainty| self.queues[certainty as usize].front().is_some_and(|&(due_at, _)| due_at <= now))?;
        let (_, slot) = self.queues[certainty as usize].pop_front()?;
        if certainty == Certainty::Committed {
            self.queued_committed.remove(&slot);
        }
        Some((slot, Some(certainty)))
    }

    /// Returns the number of peers to ask for `slot` now.
    fn start_attempt(&mut self, slot: Slot, certainty: Option<Certainty>) -> u32 {
        if certainty == Some(Certainty::Hole)
            && !self.failed_holes[slot.sender].try_take(self.polled_at, FAILED_HOLE_RATE, 1.0)
        {
            return 0;
        }
        if let Some(certainty) = certainty.filter(|_| !self.searched.contains(&slot)) {
            let new = Pull { certainty, attempt_count: 0, refusal_count: 0, request_count: 0, is_refused: false };
            let pull = self.pulls.entry(slot).or_insert(new);
            pull.certainty = pull.certainty.max(certainty);
            if pull.attempt_count > 0 {
                return 0;
            }
            self.open_holes.extend((pull.certainty == Certainty::Hole).then_some(slot));
        }
        let Some(pull) = self.pulls.get_mut(&slot).filter(|pull| pull.request_count == 0) else { return 0 };
        let is_hole = pull.certainty == Certainty::Hole;
        // Responses that are useless here must not be requested at full rate forever either.
        if (is_hole && pull.attempt_count >= MAX_HOLE_ATTEMPTS)
            || pull.refusal_count >= MAX_REFUSALS
            || pull.attempt_count >= 4 * MAX_REFUSALS
        {
            self.searched.extend((!is_hole).then_some(slot));
            self.pulls.remove(&slot);
            return 0;
        }
        pull.attempt_count += 1;
        u32::from(pull.attempt_count).min(MAX_PARALLEL_REQUESTS)
    }

    /// `list_peers` returns the peers that can be asked, with their round trip times. `list_holders` returns the only
    /// members to ask for a slot that most have pruned. `find_target` returns what is still missing in a slot.
    pub fn poll_requests(
        &mut self,
        now: Duration,
        round_trip_time: Duration,
        list_peers: impl Fn() -> Vec<(Duration, MemberId)>,
        list_holders: impl Fn(Slot) -> Option<Vec<MemberId>>,
        find_target: impl Fn(Slot) -> Option<Target>,
    ) -> BTreeMap<MemberId, Vec<Target>> {
        let elapsed = now - std::mem::replace(&mut self.polled_at, now);
        let excess = round_trip_time.saturating_sub(WINDOW_TIME / 2).min(MAX_PATH_EXCESS);
        self.window /=
            1.0 + elapsed.div_duration_f64(round_trip_time + WINDOW_TIME + excess.mul_f64(LONG_PATH_WINDOW_TIME));
        let min_window = MIN_WINDOW + excess.as_secs_f64() * LONG_PATH_MIN_WINDOW;
        let (window, mut requests, mut peers) =
            (self.window.clamp(min_window, MAX_WINDOW) as usize, BTreeMap::new(), Vec::new());
        if self.in_flight_count > 0 || self.timeout.is_zero() {
            let response_time = self.response_times.compute().unwrap_or(round_trip_time);
            self.timeout = (response_time.mul_f64(TIMEOUT_FACTOR) + TIMEOUT_MARGIN).min(MAX_TIMEOUT)
                + excess.mul_f64(LONG_PATH_TIMEOUT);
            self.expire_requests(now);
        }
        self.pushers.retain(|_, (pushed_at, _)| now < *pushed_at + PUSHER_LIFETIME);
        let late_share_sum: f64 = self.pushers.values().map(|(_, late_share)| late_share).sum();
        self.are_most_pushers_late = 2.0 * late_share_sum > self.pushers.len() as f64;
        let (mut first_peer, mut near_peers) = (0, Vec::new());
        self.open_holes.retain(|slot| self.pulls.get(slot).is_some_and(|pull| pull.certainty == Certainty::Hole));
        while self.in_flight_count < window + usize::from(MAX_HOLE_ATTEMPTS) * self.open_holes.len()
            && let Some((slot, certainty)) = self.pop_due(now)
        {
            let holders = list_holders(slot);
            let Some(target) = find_target(slot).filter(|_| holders.as_ref().is_none_or(|holders| !holders.is_empty()))
            else {
                self.pulls.remove(&slot);
                continue;
            };
            if peers.is_empty() {
                near_peers = list_peers();
                peers = self.rank_peers(near_peers.clone());
                near_peers.sort_unstable();
                near_peers.truncate((near_peers.len() / 2).max(MIN_NEAR_PEER_COUNT));
            }
            let peer_count = self.start_attempt(slot, certainty);
            let peer_window =
                window.div_ceil(peers.len().clamp(1, PEERS_PER_WINDOW)).clamp(MIN_PEER_WINDOW, MAX_PEER_WINDOW);
            let is_full =
                |peer: &MemberId| self.sources.get(peer).is_some_and(|source| source.requests.len() >= peer_window);
            first_peer += peers[first_peer.min(peers.len())..].iter().take_while(|peer| is_full(peer)).count();
            let Some(pull) = self.pulls.get_mut(&slot).filter(|_| peer_count > 0) else { continue };
            // Attackers can take all the top ranks by serving their own messages, so an attempt asks one peer by rank.
            let attempt_count = usize::from(pull.attempt_count);
            let offset = usize::from(mix(slot.seq.0 ^ u64::from(slot.sender.0) << 48) as u16)
                + attempt_count * (attempt_count - 1) / 2;
            let holder = peers.iter().take_while(|_| pull.refusal_count > 0).find(|&&peer| Some(peer) == self.holder);
            let holder = holders.as_ref().map(|holders| &holders[offset % holders.len()]).or(holder);
            let peer_count = if holders.is_some() { 1 } else { peer_count };
            let mut ranked = peers.iter().cycle().skip(first_peer + attempt_count - 1);
            let preferred = holder.or(ranked.clone().take(peers.len()).find(|peer| !is_full(peer))).or(ranked.next());
            let others = (0..near_peers.len()).map(|index| &near_peers[(offset + index) % near_peers.len()].1);
            for &peer in
                preferred.into_iter().chain(others.filter(|&peer| Some(peer) != preferred)).take(peer_count as usize)
            {
                self.sources.entry(peer).or_default().requests.push_back((slot, now));
                requests.entry(peer).or_insert_with(Vec::new).push(target);
                (pull.request_count, self.in_flight_count) = (pull.request_count + 1, self.in_flight_count + 1);
            }
            if peers.is_empty() {
                pull.attempt_count = 1;
                self.retries.push_back((now + self.timeout, slot));
                break;
            }
        }
        requests
    }

    /// A peer that has never served is assumed to take longer than its round trip suggests.
    fn rank_peers(&self, mut peers: Vec<(Duration, MemberId)>) -> Vec<MemberId> {
        for (time, peer) in &mut peers {
            *time = self.sources.get(peer).and_then(|source| source.response_time).unwrap_or(*time + TIMEOUT_MARGIN);
        }
        peers.sort_unstable();
        peers.into_iter().map(|(_, peer)| peer).collect()
    }

    /// Accepts responses to a request that is outside the window and is not repeated.
    pub fn expect_responses(&mut self, now: Duration, peer: MemberId, targets: &[Target]) {
        let source = self.sources.entry(peer).or_default();
        targets.iter().for_each(|target| source.record_expired_request((target.slot, now)));
    }

    /// Asks the next members for the messages that the usual peers do not have.
    pub fn search_members(
        &mut self,
        now: Duration,
        list_members: impl Fn() -> Vec<MemberId>,
        find_target: impl Fn(Slot) -> Option<Target>,
    ) -> BTreeMap<MemberId, Vec<Target>> {
        self.searched.retain(|&slot| find_target(slot).is_some());
        let members = if self.searched.is_empty() { Vec::new() } else { list_members() };
        let mut requests = BTreeMap::new();
        for _ in 0..members
            .len()
            .div_ceil(SEARCH_STEP_COUNT)
            .max(members.len().div_ceil(FAST_SEARCH_STEP_COUNT).min(MAX_FAST_SEARCH_WIDTH))
        {
            let (member_index, first) = self.search_position;
            let slots = self.searched.range(first..).chain(self.searched.range(..first)).take(MAX_PULL_TARGETS);
            let targets: Vec<_> = slots.filter_map(|&slot| find_target(slot)).collect();
            // The slots advance once per round of all members, so that each member is asked for each slot.
            let next = targets.last().filter(|_| (member_index + 1).is_multiple_of(members.len()));
            self.search_position = (member_index + 1, next.map_or(first, |target| target.slot));
            self.expect_responses(now, members[member_index % members.len()], &targets);
            requests.insert(members[member_index % members.len()], targets);
        }
        requests
    }

    /// Lists the members that have served this node, which may be outside its sample.
    pub fn list_sources(&self) -> impl Iterator<Item = MemberId> + '_ {
        self.sources.iter().filter(|(_, source)| source.response_time.is_some()).map(|(&member, _)| member)
    }

    pub fn remove_unused_sources(&mut self, now: Duration) {
        self.expire_requests(now);
        self.sources.retain(|_, source| {
            source.requests.shrink_to_fit();
            source.expired_requests.shrink_to_fit();
            source.response_time.is_some() || !source.requests.is_empty() || !source.expired_requests.is_empty()
        });
    }
}
