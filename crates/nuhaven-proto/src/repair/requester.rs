//! Pulls missing messages from the peers that have served fastest, within one window of bytes.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use super::Extent;
use super::response_times::ResponseTimes;
use super::window::{INITIAL_WINDOW, PullWindow};
use crate::broadcast::Certainty;
use crate::flow::{Bucket, Rate};
use crate::member_table::MemberTable;
use crate::message::{Header, MAX_MESSAGE_SIZE};
use crate::topology::mix;
use crate::types::{MemberId, SendQueues, Slot};
use crate::wire::{MAX_PULL_TARGETS, Target};

/// How long a push may still take, by [`Certainty`].
const PUSH_DELAYS: [Duration; 3] = [Duration::from_millis(300), Duration::from_millis(60), Duration::ZERO];
/// While the pushes of most parents arrive after their votes, this node's own link or CPU is the bottleneck, and a
/// pull would bring a second copy through it. Pulls then wait this much longer, for as long as such pushes arrive.
const QUEUED_PUSH_DELAY: Duration = Duration::from_millis(700);
const LATE_SHARE_GAIN: f64 = 1.0 / 4.0;
const PUSHER_LIFETIME: Duration = Duration::from_secs(4);
const MAX_REQUESTS: usize = 4096;
const MIN_NEAR_PEER_COUNT: usize = 24;
/// In requests. A responder may drop more.
const MAX_PEER_WINDOW: usize = 256;
/// A peer is silent after this multiple of the median time to a peer's first response, plus [`TIMEOUT_MARGIN`].
const TIMEOUT_FACTOR: f64 = 1.75;
/// A peer that keeps sending has this multiple of that timeout for a request, or of the median response time.
const BUSY_TIMEOUT_FACTOR: u32 = 2;
/// For the batches, disk reads and scheduling delays of both nodes.
const TIMEOUT_MARGIN: Duration = Duration::from_millis(100);
const MAX_TIMEOUT: Duration = Duration::from_secs(3);
/// A response is accepted for this long even if no honest member is known to have voted in its slot.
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

/// What to do about a queued slot.
pub enum PullPlan {
    Cancel,
    /// The budget has no room for it.
    Postpone,
    /// With the only members to ask, if most have pruned the slot.
    Request(Target, Extent, Option<Vec<MemberId>>),
}

pub struct PullLimits {
    /// The median among the peers.
    pub round_trip_time: Duration,
    pub max_window_bytes: usize,
    /// Bytes per second. The downlink is assumed to be at least as fast.
    pub uplink_rate: f64,
}

struct Request {
    slot: Slot,
    sent_at: Duration,
    expected_size: usize,
    /// Holes are outside the window.
    is_hole: bool,
}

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
    requests: VecDeque<Request>,
    requested_bytes: usize,
    /// Of the expired requests that it may still be answering, and the time of the last expiry.
    overdue_bytes: usize,
    expired_at: Duration,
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

struct SortedPeers {
    /// By response time. The first `full_count` have their share of the window.
    ranked: Vec<MemberId>,
    full_count: usize,
    /// The nearer half, by round trip time.
    near: Vec<MemberId>,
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
    in_flight_bytes: usize,
    window: PullWindow,
    polled_at: Duration,
    /// The last result of [`SendQueues::get_response_byte_count`], and the time at which it last changed.
    response_byte_count: u64,
    received_at: Duration,
    /// The time of the last push from each parent, and the share of its pushes that are late. It can replay any number.
    pushers: BTreeMap<MemberId, (Duration, f64)>,
    are_most_pushers_late: bool,
    pushed_at: Duration,
    response_times: ResponseTimes,
    /// Of all responses, including their time in queues.
    queued_response_times: ResponseTimes,
    queued_response_time: Duration,
    timeout: Duration,
    busy_timeout: Duration,
    pub timeout_count: u64,
}

impl Requester {
    pub fn add_missing(&mut self, now: Duration, slot: Slot, certainty: Certainty) {
        if certainty != Certainty::Committed || self.queued_committed.insert(slot) {
            self.queues[certainty as usize].push_back((now + PUSH_DELAYS[certainty as usize], slot));
        }
    }

    /// Asks all members for `slots`, without trying the usual peers first.
    pub fn add_searched(&mut self, slots: Vec<Slot>) {
        self.searched.extend(slots);
    }

    /// Asks the usual peers for `slot`, even if it is being searched for.
    pub fn restart_pull(&mut self, now: Duration, slot: Slot) {
        self.searched.remove(&slot);
        self.add_missing(now, slot, Certainty::Committed);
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

    /// Returns the time at which bytes of a response last arrived, from any peer.
    pub fn get_received_time(&self) -> Duration {
        self.received_at
    }

    pub fn has_queued_committed(&self) -> bool {
        !self.queued_committed.is_empty()
    }

    pub fn is_idle(&self) -> bool {
        self.pulls.is_empty() && self.queues.iter().all(VecDeque::is_empty)
    }

    /// Returns whether the usual peers do not have the message.
    pub fn is_searching(&self, slot: Slot) -> bool {
        self.searched.contains(&slot)
    }

    /// Returns whether several peers have refused the message or, if it is still queued, one that was requested earlier.
    pub fn is_refused(&self, slot: Slot, is_any_pruned: bool) -> bool {
        self.pulls.get(&slot).map_or(is_any_pruned || !self.searched.is_empty(), |pull| pull.refusal_count > 1)
    }

    pub fn record_push(&mut self, now: Duration, peer: MemberId, is_late: bool) {
        let (pushed_at, late_share) = self.pushers.entry(peer).or_default();
        (*pushed_at, *late_share) = (now, *late_share + (f64::from(u8::from(is_late)) - *late_share) * LATE_SHARE_GAIN);
        self.pushed_at = now;
    }

    /// Records a new verified message, however it arrived. `source` has served it, if it was pulled.
    pub fn record_arrival(&mut self, now: Duration, header: &Header, extent: Extent, source: Option<MemberId>) {
        let slot = header.slot();
        self.window.record_arrival(now, header, extent, source);
        if self.pulls.remove(&slot).is_some() && source.is_some() {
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
        self.response_times = ResponseTimes::default();
    }

    /// Returns whether `peer` was asked for the message.
    pub fn handle_response(&mut self, now: Duration, peer: MemberId, slot: Slot, extent: Extent) -> bool {
        let Some(source) = self.sources.get_mut(&peer) else { return false };
        let previous_response_at = std::mem::replace(&mut source.responded_at, now);
        source.overdue_bytes = source.overdue_bytes.saturating_sub(self.window.estimate_size(slot.sender, extent));
        let Some(sent_at) = self.finish_request(now, peer, slot, false) else { return false };
        // One sample per peer and batch, so that one peer's burst cannot determine the median.
        if previous_response_at <= self.polled_at {
            self.queued_response_times.record_sample(now, now - sent_at);
        }
        if self.is_searching(slot) || self.pulls.get(&slot).is_some_and(|pull| pull.refusal_count > 0) {
            self.holder = Some(peer);
        }
        // A later response has waited for the earlier ones, and says nothing about how long a peer may be silent.
        let source = self.sources.entry(peer).or_default();
        if previous_response_at <= sent_at && self.pulls.contains_key(&slot) {
            self.response_times.record_sample(now, now - sent_at);
        }
        source.record_time(now - sent_at);
        true
    }

    pub fn handle_refusal(&mut self, now: Duration, peer: MemberId, slot: Slot) {
        // A hostile sender could otherwise make honest peers look bad.
        let is_faulty = self.pulls.get(&slot).is_some_and(|pull| pull.certainty > Certainty::Hole);
        if self.finish_request(now, peer, slot, true).is_some() && is_faulty {
            self.sources.entry(peer).or_default().record_time(self.timeout);
        }
    }

    fn finish_request(&mut self, now: Duration, peer: MemberId, slot: Slot, is_refused: bool) -> Option<Duration> {
        let source = self.sources.get_mut(&peer)?;
        let Some(index) = source.requests.iter().position(|request| request.slot == slot) else {
            let index = source.expired_requests.iter().position(|&(requested, _)| requested == slot)?;
            return Some(source.expired_requests.remove(index)?.1);
        };
        let request = source.requests.remove(index)?;
        source.requested_bytes -= request.expected_size;
        // A response is verified before the retry is due, and cancels it if it is the right message.
        self.end_request(&request, now + REFUSAL_DELAY, is_refused);
        Some(request.sent_at)
    }

    fn end_request(&mut self, request: &Request, retry_at: Duration, is_refused: bool) {
        let slot = request.slot;
        self.in_flight_count -= 1;
        self.in_flight_bytes -= if request.is_hole { 0 } else { request.expected_size };
        let Some(pull) = self.pulls.get_mut(&slot).filter(|pull| pull.request_count > 0) else { return };
        (pull.request_count, pull.is_refused) = (pull.request_count - 1, pull.is_refused || is_refused);
        if pull.request_count == 0 {
            pull.refusal_count += u8::from(std::mem::take(&mut pull.is_refused));
            self.retries.push_back((retry_at, slot));
        }
    }

    /// Returns the overdue bytes of all peers.
    fn expire_requests(&mut self, now: Duration, queues: &dyn SendQueues) -> usize {
        let (mut expired, mut overdue_bytes) = (Vec::new(), 0);
        // At the end of a backlog the link has room again, so the slowest peers are not waited for.
        let is_draining = self.queued_committed.is_empty() && self.window.is_draining(self.in_flight_bytes);
        // A partial response may wait behind others. On an idle link it is abandoned, as by a peer that has crashed.
        let is_receiving = now < self.received_at + self.timeout;
        for (&peer, source) in
            self.sources.iter_mut().filter(|(_, source)| source.requested_bytes + source.overdue_bytes > 0)
        {
            let is_silent =
                now >= source.responded_at + self.timeout && !(is_receiving && queues.has_partial_response(peer));
            let is_straggler = is_draining
                && (source.requested_bytes > self.window.get_served_bytes(peer)
                    || self.in_flight_bytes < INITIAL_WINDOW);
            let (timeout, expired_count) =
                (if is_silent || is_straggler { self.timeout } else { self.busy_timeout }, expired.len());
            while let Some(request) = source.requests.pop_front_if(|request| now >= request.sent_at + timeout) {
                source.record_time(self.busy_timeout);
                source.record_expired_request((request.slot, request.sent_at));
                source.requested_bytes -= request.expected_size;
                (source.overdue_bytes, source.expired_at) = (source.overdue_bytes + request.expected_size, now);
                expired.push(request);
            }
            // A full link can drop a peer's whole first burst, so silence does not show at once that nothing will come.
            if is_silent && now >= source.expired_at + self.busy_timeout {
                source.overdue_bytes = 0;
            } else if !is_silent && expired.len() > expired_count {
                // The response takes at least this long. If most do, the timeout doubles before any has arrived.
                self.queued_response_times.record_sample(now, timeout);
            }
            overdue_bytes += source.overdue_bytes;
        }
        self.timeout_count += expired.len() as u64;
        expired.iter().for_each(|request| self.end_request(request, now, false));
        overdue_bytes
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
        // While a backlog fills the link, a second copy would only displace another message.
        let is_merely_late = pull.refusal_count == 0 && (pull.attempt_count == 2 || self.window.is_reduced());
        if is_merely_late && !self.queued_committed.is_empty() {
            return 1;
        }
        u32::from(pull.attempt_count).min(MAX_PARALLEL_REQUESTS)
    }

    /// `usable_peers` are the peers that can be asked, with their round trip times.
    pub fn poll_requests(
        &mut self,
        now: Duration,
        limits: PullLimits,
        queues: &dyn SendQueues,
        usable_peers: Vec<(Duration, MemberId)>,
        mut plan_pull: impl FnMut(Slot, Certainty) -> PullPlan,
    ) -> BTreeMap<MemberId, Vec<Target>> {
        self.polled_at = now;
        if std::mem::replace(&mut self.response_byte_count, queues.get_response_byte_count())
            != self.response_byte_count
        {
            self.received_at = now;
        }
        let mut overdue_bytes = 0;
        if !self.pulls.is_empty() || self.in_flight_count > 0 || self.timeout.is_zero() {
            let outstanding_bytes: usize =
                self.sources.values().map(|source| source.requested_bytes + source.overdue_bytes).sum();
            let is_link_loaded =
                outstanding_bytes >= if self.queued_committed.is_empty() { INITIAL_WINDOW } else { MAX_MESSAGE_SIZE };
            let response_time = self.response_times.compute_median(now, limits.round_trip_time, is_link_loaded);
            self.timeout = (response_time.mul_f64(TIMEOUT_FACTOR) + TIMEOUT_MARGIN).min(MAX_TIMEOUT);
            self.queued_response_time =
                self.queued_response_times.compute_median(now, limits.round_trip_time, is_link_loaded);
            self.busy_timeout = BUSY_TIMEOUT_FACTOR * self.timeout.max(self.queued_response_time);
            overdue_bytes = self.expire_requests(now, queues);
        }
        let window = self
            .window
            .update_size(
                now,
                limits.round_trip_time + TIMEOUT_MARGIN,
                self.queued_response_time,
                overdue_bytes,
                limits.uplink_rate * MAX_TIMEOUT.as_secs_f64(),
            )
            .min(limits.max_window_bytes);
        self.pushers.retain(|_, (pushed_at, _)| now < *pushed_at + PUSHER_LIFETIME);
        let late_share_sum: f64 = self.pushers.values().map(|(_, late_share)| late_share).sum();
        self.are_most_pushers_late = 2.0 * late_share_sum > self.pushers.len() as f64;
        self.open_holes.retain(|slot| self.pulls.get(slot).is_some_and(|pull| pull.certainty == Certainty::Hole));
        let (mut requests, mut peers) = (BTreeMap::new(), None);
        while self.in_flight_bytes < window
            && self.in_flight_count < MAX_REQUESTS
            && let Some((slot, new_certainty)) = self.pop_due(now)
        {
            let Some(certainty) = new_certainty.max(self.pulls.get(&slot).map(|pull| pull.certainty)) else { continue };
            let (target, extent, holders) = match plan_pull(slot, certainty) {
                PullPlan::Request(target, extent, holders) => (target, extent, holders),
                plan => {
                    self.pulls.remove(&slot);
                    // Holes are listed again anyway.
                    if matches!(plan, PullPlan::Postpone) && certainty == Certainty::Voted {
                        self.add_missing(now, slot, certainty);
                    }
                    continue;
                }
            };
            let peers = peers.get_or_insert_with(|| self.sort_peers(usable_peers.clone()));
            let peer_count = self.start_attempt(slot, new_certainty);
            if peer_count == 0 {
                continue;
            }
            let chosen = match holders {
                Some(holders) => Vec::from_iter(self.choose_holder(holders)),
                None => self.choose_peers(peers, slot, peer_count as usize),
            };
            let pull = self.pulls.get_mut(&slot).expect("an attempt has started");
            if chosen.is_empty() {
                pull.attempt_count = 1;
                self.retries.push_back((now + self.timeout, slot));
                break;
            }
            let (expected_size, is_hole) =
                (self.window.estimate_size(slot.sender, extent), certainty == Certainty::Hole);
            for peer in chosen {
                let source = self.sources.entry(peer).or_default();
                source.requests.push_back(Request { slot, sent_at: now, expected_size, is_hole });
                source.requested_bytes += expected_size;
                requests.entry(peer).or_insert_with(Vec::new).push(target);
                (pull.request_count, self.in_flight_count) = (pull.request_count + 1, self.in_flight_count + 1);
                self.in_flight_bytes += if is_hole { 0 } else { expected_size };
            }
        }
        requests
    }

    fn sort_peers(&self, mut peers: Vec<(Duration, MemberId)>) -> SortedPeers {
        let ranked = self.rank_peers(peers.clone());
        peers.sort_unstable();
        peers.truncate((peers.len() / 2).max(MIN_NEAR_PEER_COUNT));
        SortedPeers { ranked, full_count: 0, near: peers.into_iter().map(|(_, peer)| peer).collect() }
    }

    /// Returns the holder that is expected to respond first.
    fn choose_holder(&self, holders: Vec<MemberId>) -> Option<MemberId> {
        holders.into_iter().min_by_key(|holder| {
            let source = self.sources.get(holder);
            source.map(|source| source.response_time.unwrap_or(self.timeout) * (source.requests.len() as u32 + 1))
        })
    }

    /// Attackers can take all the top ranks by serving their own messages, so an attempt asks one peer by rank.
    fn choose_peers(&self, peers: &mut SortedPeers, slot: Slot, peer_count: usize) -> Vec<MemberId> {
        let (SortedPeers { ranked, full_count, near }, pull) = (peers, &self.pulls[&slot]);
        let is_full = |peer: &MemberId| {
            self.sources.get(peer).is_some_and(|source| {
                source.requested_bytes + source.overdue_bytes >= self.window.get_peer_size(*peer, ranked.len())
                    || source.requests.len() >= MAX_PEER_WINDOW
            })
        };
        *full_count += ranked[*full_count..].iter().take_while(|peer| is_full(peer)).count();
        let attempt_count = usize::from(pull.attempt_count);
        let offset = usize::from(mix(slot.seq.0 ^ u64::from(slot.sender.0) << 48) as u16)
            + attempt_count * (attempt_count - 1) / 2;
        let holder = ranked.iter().take_while(|_| pull.refusal_count > 0).find(|&&peer| Some(peer) == self.holder);
        let mut candidates = ranked.iter().cycle().skip(*full_count + attempt_count - 1).take(ranked.len());
        let any_faster = ranked.get(offset % ranked.len().div_ceil(2).max(1));
        let preferred = holder.or(candidates.find(|peer| !is_full(peer))).or(any_faster);
        let others = (0..near.len()).map(|index| &near[(offset + index) % near.len()]);
        preferred.into_iter().chain(others.filter(|&peer| Some(peer) != preferred)).take(peer_count).copied().collect()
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
        self.sources.retain(|_, source| {
            source.expired_requests.retain(|&(_, sent_at)| now < sent_at + RESPONSE_LIFETIME);
            source.requests.shrink_to_fit();
            source.expired_requests.shrink_to_fit();
            source.response_time.is_some() || !source.requests.is_empty() || !source.expired_requests.is_empty()
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::create_slot;

    /// Every peer has a partial response.
    struct PartialResponses {
        byte_count: u64,
    }

    impl SendQueues for PartialResponses {
        fn get_queued_bytes(&self, _: MemberId) -> usize {
            0
        }

        fn get_uplink_backlog(&self) -> usize {
            0
        }

        fn has_partial_response(&self, _: MemberId) -> bool {
            true
        }

        fn get_response_byte_count(&self) -> u64 {
            self.byte_count
        }
    }

    /// Returns whether a pull is repeated within one second, after an overload with response times of 2.5 s.
    fn is_pull_repeated(bytes_per_step: u64) -> bool {
        let (mut requester, round_trip_time) = (Requester::default(), Duration::from_millis(100));
        (0..100).for_each(|_| requester.queued_response_times.record_sample(Duration::ZERO, 25 * round_trip_time));
        (0..100)
            .for_each(|index| requester.add_missing(Duration::ZERO, create_slot(1, 1, index), Certainty::Committed));
        for step in 0..10 {
            let limits = PullLimits { round_trip_time, max_window_bytes: usize::MAX, uplink_rate: 1e7 };
            let queues = PartialResponses { byte_count: bytes_per_step * u64::from(step) };
            let peers = Vec::from_iter((1..4).map(|index| (round_trip_time, MemberId(index))));
            let plan_pull = |slot, _| PullPlan::Request(Target { slot, id: None }, Extent::Message, None);
            requester.poll_requests(step * round_trip_time, limits, &queues, peers, plan_pull);
        }
        requester.timeout_count > 0
    }

    #[test]
    fn partial_response_prolongs_a_timeout_only_while_responses_arrive() {
        assert_eq!([1000, 0].map(is_pull_repeated), [false, true]);
    }
}
