//! Finds the holders of history that most members have pruned, and decides which slots may become a gap.
//!
//! Every member is asked which slots of a pruned range it holds. A slot may become a gap once no reachable member has
//! served it for [`GAP_DEADLINE`]. Each served message extends the deadline, whoever serves it: the holders may share a slow link. The deadline runs only while this
//! node asks, and can accept the responses.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use fixedbitset::FixedBitSet;
use smallvec::SmallVec;

use crate::broadcast::PrunedHistory;
use crate::config::Limits;
use crate::flow::{Bucket, Rate};
use crate::member_table::MemberTable;
use crate::timeouts::{GAP_DEADLINE, REACHABILITY_TIMEOUT};
use crate::types::{MemberId, Slot};
use crate::wire::{CarriedUpdates, MAX_HELD_RUNS, MAX_SEARCH_RANGES, SlotRange, SlotRanges};

/// The extension of the deadline per served message. Its inverse is the minimum rate.
const EXTENSION_PER_MESSAGE: Duration = Duration::from_secs(2);
/// While a response is arriving, the deadline runs slower by this factor, so the largest message needs about 1 kB/s. The
/// duration of a transfer, divided by this, is added to its deadline, because a congested link pauses for seconds.
const SLOW_TRANSFER_FACTOR: u32 = 12;
pub(super) const RETRY_INTERVAL: Duration = Duration::from_millis(500);
const TRIAL_INTERVAL: Duration = Duration::from_secs(1);
/// Search requests take at most this share of the uplink.
const UPLINK_SHARE: f64 = 0.25;
/// The most that a range and a datagram's headers take on the wire.
const BYTES_PER_RANGE: usize = 16;
const BYTES_PER_REQUEST: usize = 80;
/// Per call of [`Searches::poll_trial_pulls`]. Their responses are outside the pull window.
const MAX_TRIAL_PULLS: usize = 16;

/// The search for one range of a chain. Its times are those of [`Searches::clock`].
#[derive(Default)]
struct Search {
    end: u32,
    nonce: u32,
    /// The start of the search, or the last arrival of one of its messages.
    progressed_at: Duration,
    /// The start of the search, or the last time that `missing` gained an index.
    extended_at: Duration,
    /// The chain's first undelivered index, and since when it is that. Only the run at the head is queried for reports.
    head_index: u32,
    head_since: Duration,
    /// See [`PrunedHistory`].
    missing: Vec<Range<u32>>,
    deferred: Vec<Range<u32>>,
    holdings: BTreeMap<MemberId, SmallVec<[Range<u32>; 2]>>,
    /// The members whose claim has grown after the request was overdue. They are tried, but awaited only while they serve.
    /// Hostile members could otherwise claim in turns, each with a deadline of its own.
    late_claimants: BTreeSet<MemberId>,
}

impl Search {
    /// Iterates over the parts of `run` that this node lacks.
    fn iter_missing(&self, run: &Range<u32>) -> impl Iterator<Item = Range<u32>> {
        intersect_runs(&self.missing, run.clone())
    }

    /// Iterates over the members that claim a slot of `indexes`, which is `missing` or `deferred`.
    fn iter_claimants<'a>(&'a self, indexes: &'a [Range<u32>]) -> impl Iterator<Item = MemberId> + 'a {
        let overlaps = |run: &Range<u32>| intersect_runs(indexes, run.clone()).next().is_some();
        self.holdings.iter().filter(move |(_, runs)| runs.iter().any(overlaps)).map(|(&member, _)| member)
    }

    /// Returns whether each run that this node lacks lies in a run of a member that satisfies `is_holder`.
    fn is_claimed_by(&self, is_holder: impl Fn(MemberId) -> bool) -> bool {
        self.missing
            .iter()
            .chain(&self.deferred)
            .all(|lacked| self.holdings.iter().any(|(&member, runs)| is_holder(member) && contains_run(runs, lacked)))
    }

    fn set_history(&mut self, now: Duration, first: Slot, history: &PrunedHistory) {
        let missing = Vec::from_iter(intersect_runs(&history.missing, first.index()..self.end));
        if missing.iter().any(|run| self.iter_missing(run).next().as_ref() != Some(run)) {
            self.extended_at = now;
        }
        if std::mem::replace(&mut self.head_index, history.range.first.index()) != self.head_index {
            self.head_since = now;
        }
        (self.missing, self.deferred) = (missing, intersect_runs(&history.deferred, first.index()..self.end).collect());
    }

    /// Iterates over the runs from `start` on of which this node has the headers.
    fn iter_fetched(&self, start: u32) -> impl Iterator<Item = Range<u32>> {
        let starts = [start].into_iter().chain(self.missing.iter().map(move |run| run.end.max(start)));
        let ends = self.missing.iter().map(|run| run.start).chain([self.end]);
        starts.zip(ends).map(|(start, end)| start..end).filter(|run| !run.is_empty())
    }
}

/// Returns the ranges to send to `member`, which cover all of `searches`. A responder merges its runs beyond
/// [`MAX_HELD_RUNS`] per range, and so claims slots that it lacks. After such an answer, each missing run ends a range,
/// as far as the packet has room.
fn list_request_ranges(searches: &[(Slot, &Search)], member: MemberId) -> Vec<SlotRange> {
    let (mut ranges, mut spare_count) = (Vec::new(), MAX_SEARCH_RANGES - searches.len());
    for &(mut first, search) in searches {
        let may_be_merged = search.holdings.get(&member).is_some_and(|runs| runs.len() >= MAX_HELD_RUNS);
        let ends = search.missing.iter().map(|run| run.end).filter(|&end| end < search.end);
        for end in ends.take(if may_be_merged { spare_count } else { 0 }) {
            ranges.push(SlotRange { first, end });
            (first, spare_count) = (first.with_index(end), spare_count - 1);
        }
        ranges.push(SlotRange { first, end: search.end });
    }
    ranges
}

fn get_request_size(ranges: &[SlotRange]) -> f64 {
    (BYTES_PER_REQUEST + BYTES_PER_RANGE * ranges.len()) as f64
}

/// One request for several searches, which goes to every member.
#[derive(Default)]
struct Request {
    /// Keys of [`Searches::searches`].
    first_slots: Vec<Slot>,
    answered: FixedBitSet,
    /// The position of the present pass in [`Searches::members`].
    member_index: usize,
    due_at: Duration,
    /// The completed passes, which are at least [`RETRY_INTERVAL`] apart.
    pass_count: u32,
    /// Like `member_index` and `due_at`, for [`Searches::refresh_answers`].
    refresh_index: usize,
    refresh_due_at: Duration,
}

impl Request {
    fn is_overdue(&self) -> bool {
        RETRY_INTERVAL * self.pass_count > GAP_DEADLINE
    }

    /// Returns the least time since the end of the first pass.
    fn get_age(&self) -> Duration {
        RETRY_INTERVAL * self.pass_count.saturating_sub(1)
    }

    /// A holder that does not serve may have pruned the messages since its answer.
    fn needs_retry(&self, searches: &[(Slot, &Search)], member: MemberId, peer: &Peer) -> bool {
        !self.answered.contains(member.index())
            || (!peer.is_serving() && searches.iter().any(|(_, search)| search.holdings.contains_key(&member)))
    }
}

#[derive(Default)]
struct Peer {
    /// The requests since its last answer or response, at most one per [`RETRY_INTERVAL`], and the time of the last.
    unanswered_count: u32,
    asked_at: Duration,
    /// The time for which it has been asked for missing slots, less the extensions.
    unserved_time: Duration,
    /// The same for deferred slots, which it is asked for only after that deadline.
    deferred_unserved_time: Duration,
    /// The [`Searches::trial_clock`] at its last trial pull or response, while it claims a slot.
    tried_at: Option<Duration>,
    has_refused: bool,
    served_at: Option<Duration>,
    /// Any packet of it has arrived within two deadlines. Its answer may wait in a full queue.
    is_heard: bool,
}

impl Peer {
    fn has_served(&self) -> bool {
        self.served_at.is_some()
    }

    fn is_serving(&self) -> bool {
        self.has_served() && self.unserved_time.is_zero() && !self.has_refused
    }

    /// A member that has served may be unable to read single records, so it gets the deadline for further slots too.
    fn is_awaited(&self, now: Duration, deadline: Duration, search: &Search) -> bool {
        self.unserved_time < deadline
            || (self.deferred_unserved_time < deadline && self.has_served() && now < search.extended_at + deadline)
    }

    /// The wait for a claim and the wait for its messages share one deadline, of which a member keeps the time in which a
    /// reachable one responds.
    fn charge_claim_delay(&mut self, delay: Duration) {
        self.unserved_time = self.unserved_time.max(delay.min(GAP_DEADLINE - REACHABILITY_TIMEOUT));
    }

    /// Returns whether its answer is no longer awaited.
    fn is_unreachable(&self) -> bool {
        let timeout = if self.is_heard || self.has_served() { GAP_DEADLINE } else { REACHABILITY_TIMEOUT };
        RETRY_INTERVAL * self.unanswered_count > timeout
    }

    fn is_trial_due(&self, trial_clock: Duration) -> bool {
        self.has_refused || self.tried_at.is_none_or(|tried_at| trial_clock >= tried_at + TRIAL_INTERVAL)
    }
}

#[derive(Default)]
pub struct Searches {
    /// Keyed by the first slot. The ranges of one chain are adjacent.
    searches: BTreeMap<Slot, Search>,
    requests: BTreeMap<u32, Request>,
    last_nonce: u32,
    /// For each searched chain, the last slot that was delivered elsewhere during its search. More of it can be pruned
    /// until this node has reached that slot. Silent members are asked until then, so that their timeout runs only once.
    backlog_tips: BTreeMap<Slot, Slot>,
    /// The latest report of each member about each chain of `backlog_tips`.
    carried_updates: BTreeMap<(Slot, MemberId), CarriedUpdates>,
    members: Vec<MemberId>,
    peers: MemberTable<Peer>,
    bucket: Bucket,
    update_count: usize,
    updated_at: Duration,
    /// Omits the time in which this node has made no update, whatever kept it from doing so.
    clock: Duration,
    /// Runs slower than `clock` by [`SLOW_TRANSFER_FACTOR`] while a response is arriving.
    trial_clock: Duration,
    /// The `clock` at the last call of [`Self::poll_trial_pulls`].
    polled_at: Duration,
    /// What the arrivals since the last trial pulls add to the deadline.
    extension: Duration,
    /// The `clock` at the last arrival.
    transfer_time: Duration,
}

impl Searches {
    /// `nonce` must differ at every start.
    pub fn new(nonce: u32) -> Self {
        Self { last_nonce: nonce, ..Self::default() }
    }

    fn get_deadline(&self) -> Duration {
        (GAP_DEADLINE + self.transfer_time / SLOW_TRANSFER_FACTOR).min(GAP_DEADLINE * SLOW_TRANSFER_FACTOR)
    }

    fn reset(&mut self) {
        *self = Self::new(self.last_nonce);
    }

    pub fn is_idle(&self) -> bool {
        self.backlog_tips.is_empty()
    }

    /// Starts and ends searches. `list_members` returns the other active members in ascending order.
    pub fn update_searches(
        &mut self,
        now: Duration,
        histories: &[PrunedHistory],
        list_members: impl FnOnce() -> Vec<MemberId>,
        is_delivered: impl Fn(Slot) -> bool,
    ) {
        self.backlog_tips.retain(|_, tip| !is_delivered(*tip));
        self.carried_updates.retain(|(chain, _), _| self.backlog_tips.contains_key(chain));
        if histories.is_empty() && self.is_idle() {
            return self.reset();
        }
        let members = list_members();
        if members.iter().any(|member| self.members.binary_search(member).is_err()) {
            self.reset();
        }
        (self.members, self.update_count) = (members, self.update_count + 1);
        self.clock += (now - std::mem::replace(&mut self.updated_at, now)).min(RETRY_INTERVAL);
        self.searches.retain(|first, search| !is_delivered(first.with_index(search.end - 1)));
        self.requests.retain(|&nonce, request| {
            request.first_slots.retain(|first| self.searches.contains_key(first));
            !request.first_slots.is_empty() || nonce == self.last_nonce
        });
        // Ranges accumulate during a first pass, so that a large federation gets few and full requests.
        let may_start = self.requests.values().all(|request| request.pass_count > 0);
        let may_extend = !self.searches.values().any(|search| self.is_stalled_on_claim(search));
        let ranges: Vec<_> = histories.iter().filter_map(|history| self.update_chain(history, may_extend)).collect();
        for ranges in ranges.chunks(MAX_SEARCH_RANGES).filter(|_| may_start) {
            self.last_nonce = self.last_nonce.wrapping_add(1);
            let first_slots = ranges.iter().map(|range| range.first).collect();
            self.requests.insert(self.last_nonce, Request { first_slots, ..Request::default() });
            for &SlotRange { first, end } in ranges {
                let (nonce, progressed_at) = (self.last_nonce, self.clock);
                tracing::trace!(?first, end, nonce, "starting a search");
                self.searches.insert(first, Search { end, nonce, progressed_at, ..Search::default() });
            }
        }
        self.set_histories(histories);
    }

    /// While that holds, no search is extended to a higher floor. Under load, a holder could otherwise extend its
    /// deadline for an unreadable record forever, by serving what the others have pruned since.
    fn is_stalled_on_claim(&self, search: &Search) -> bool {
        self.clock >= search.progressed_at + EXTENSION_PER_MESSAGE
            && search.iter_claimants(&search.missing).any(|member| self.is_source(member, search))
    }

    /// Updates the missing slots of the existing searches.
    pub fn set_histories(&mut self, histories: &[PrunedHistory]) {
        for history in histories {
            let head = history.range.first;
            for (&first, search) in self.searches.range_mut(head.chain()..=head.with_index(u32::MAX)) {
                search.set_history(self.clock, first, history);
            }
        }
    }

    /// Records the backlog of one chain, and returns the range that needs a new search.
    fn update_chain(&mut self, history: &PrunedHistory, may_extend: bool) -> Option<SlotRange> {
        let SlotRange { first: head, end: floor } = history.range;
        self.backlog_tips.insert(head.chain(), history.backlog_tip);
        let (mut start, mut is_fetching) = (head.index(), false);
        for (_, search) in self.searches.range(head.chain()..=head.with_index(u32::MAX)) {
            let is_progressing = self.clock < search.progressed_at + EXTENSION_PER_MESSAGE;
            is_fetching |= !may_extend || (is_progressing && search.iter_claimants(&search.missing).next().is_some());
            start = search.end;
        }
        (start < floor && !is_fetching).then(|| SlotRange { first: head.with_index(start), end: floor })
    }

    /// Returns the due requests. `get_heard_time` returns the time of a member's last packet.
    pub fn poll_requests(
        &mut self,
        now: Duration,
        limits: &Limits,
        get_heard_time: impl Fn(MemberId) -> Option<Duration>,
    ) -> Vec<(MemberId, SlotRanges)> {
        let rate = Rate::new(limits.uplink_rate * UPLINK_SHARE, limits.uplink_rate * UPLINK_SHARE / 4.0);
        let mut due: Vec<_> = self.requests.iter_mut().filter(|(_, request)| request.due_at <= now).collect();
        due.sort_by_key(|(_, request)| request.due_at);
        let mut packets = Vec::new();
        for (&nonce, request) in due {
            let searches: Vec<_> = request.first_slots.iter().map(|&first| (first, &self.searches[&first])).collect();
            while let Some(&member) = self.members.get(request.member_index) {
                let peer = &mut self.peers[member];
                if request.needs_retry(&searches, member, peer) {
                    let ranges = list_request_ranges(&searches, member);
                    if !self.bucket.try_take(now, rate, get_request_size(&ranges)) {
                        return packets;
                    }
                    peer.is_heard = get_heard_time(member).is_some_and(|heard_at| now < heard_at + 2 * GAP_DEADLINE);
                    if peer.unanswered_count == 0 || now >= peer.asked_at + RETRY_INTERVAL {
                        (peer.unanswered_count, peer.asked_at) = (peer.unanswered_count + 1, now);
                    }
                    packets.push((member, SlotRanges { nonce, ranges }));
                }
                request.member_index += 1;
            }
            if request.pass_count == 0 {
                request.refresh_due_at = now + TRIAL_INTERVAL;
            }
            request.pass_count += 1;
            // After the deadline, the repetitions only keep track of the members.
            (request.member_index, request.due_at) =
                (0, now + if request.is_overdue() { REACHABILITY_TIMEOUT } else { RETRY_INTERVAL });
        }
        self.refresh_answers(now, rate, &mut packets);
        packets
    }

    /// A member that is catching up too may get a slot after its answer. So the members that claim nothing, or only what
    /// they serve, are asked again while a slot lacks a serving holder. No gap waits for these answers, since a member
    /// could then use its timeout twice.
    fn refresh_answers(&mut self, now: Duration, rate: Rate, packets: &mut Vec<(MemberId, SlotRanges)>) {
        let mut due: Vec<_> = self.requests.iter_mut().filter(|(_, request)| request.refresh_due_at <= now).collect();
        due.sort_by_key(|(_, request)| request.refresh_due_at);
        for (&nonce, request) in due {
            let searches: Vec<_> = request.first_slots.iter().map(|&first| (first, &self.searches[&first])).collect();
            if !searches.iter().all(|(_, search)| search.is_claimed_by(|member| self.peers[member].is_serving())) {
                while let Some(&member) = self.members.get(request.refresh_index) {
                    if !request.needs_retry(&searches, member, &self.peers[member]) {
                        let ranges = list_request_ranges(&searches, member);
                        if !self.bucket.try_take(now, rate, get_request_size(&ranges)) {
                            return;
                        }
                        packets.push((member, SlotRanges { nonce, ranges }));
                    }
                    request.refresh_index += 1;
                }
            }
            (request.refresh_index, request.refresh_due_at) = (0, now + TRIAL_INTERVAL);
        }
    }

    pub fn handle_holdings(&mut self, member: MemberId, SlotRanges { nonce, ranges }: &SlotRanges) {
        let has_served_lately = self.has_served_lately(member);
        let Some(request) = self.requests.get_mut(nonce) else { return };
        tracing::trace!(?member, nonce, ?ranges, "received holdings");
        request.answered.grow_and_insert(member.index());
        self.peers[member].unanswered_count = 0;
        for first in &request.first_slots {
            let search = self.searches.get_mut(first).expect("a search leaves its request when it ends");
            let slots = *first..=first.with_index(search.end - 1);
            let held = ranges.iter().filter(|range| slots.contains(&range.first));
            let mut held = held.map(|range| range.first.index()..range.end.min(search.end));
            let max_run_count = (MAX_HELD_RUNS + search.missing.len()).min(MAX_SEARCH_RANGES);
            let mut runs: SmallVec<[Range<u32>; 2]> = held.by_ref().take(max_run_count).collect();
            // Further runs are merged into the last. A later answer resolves them once the head has advanced.
            if let Some((last, further)) = runs.last_mut().zip(held.next_back()) {
                last.end = last.end.max(further.end);
            }
            let earlier = search.holdings.remove(&member).unwrap_or_default();
            let has_claim_grown = !runs.iter().all(|run| contains_run(&earlier, run));
            if has_claim_grown && request.is_overdue() {
                search.late_claimants.insert(member);
            } else if has_claim_grown && !has_served_lately {
                self.peers[member].charge_claim_delay(request.get_age());
            }
            search.holdings.extend((!runs.is_empty()).then_some((member, runs)));
        }
    }

    pub fn record_carried_updates(&mut self, member: MemberId, updates: CarriedUpdates) {
        let chain = updates.last_carrier.chain();
        if chain.seq.is_carrier() && self.backlog_tips.contains_key(&chain) {
            self.carried_updates.insert((chain, member), updates);
        }
    }

    /// Iterates over the reports about the chain of `slot`.
    pub fn iter_carried_updates(&self, slot: Slot) -> impl Iterator<Item = (MemberId, &CarriedUpdates)> {
        let reports = self.carried_updates.range((slot.chain(), MemberId(0))..=(slot.chain(), MemberId(u16::MAX)));
        reports.map(|(&(_, member), updates)| (member, updates))
    }

    /// Records that `member` has served a new message.
    pub fn record_arrival(&mut self, member: MemberId, slot: Slot) {
        let deadline = self.get_deadline();
        let Some(search) = find_search(&mut self.searches, slot) else { return };
        tracing::trace!(?member, ?slot, "received pruned history");
        let peer = &mut self.peers[member];
        (peer.served_at, peer.unanswered_count, peer.deferred_unserved_time) = (Some(self.clock), 0, Duration::ZERO);
        if intersect_runs(&search.deferred, slot.index()..slot.end()).next().is_none() {
            // Only its own message revives a member that has missed the deadline.
            peer.unserved_time = peer.unserved_time.min(deadline - TRIAL_INTERVAL);
            (self.extension, self.transfer_time) = (self.extension + EXTENSION_PER_MESSAGE, self.clock);
            (peer.tried_at, search.progressed_at) = (Some(self.trial_clock), self.clock);
        }
    }

    /// Records a response of `member` that this node could not verify or store for a reason of its own.
    pub fn record_dropped_response(&mut self, member: MemberId, slot: Slot) {
        if find_search(&mut self.searches, slot).is_some() {
            let peer = &mut self.peers[member];
            *peer = Peer { tried_at: Some(self.trial_clock), served_at: peer.served_at, ..Peer::default() };
        }
    }

    /// Records that `member` has refused a pull. It may have pruned more since its answer, so it is asked again, and its
    /// other claims are tried at once.
    pub fn record_refusal(&mut self, member: MemberId) {
        if !self.is_idle() {
            self.peers[member].has_refused = true;
        }
    }

    /// A member's answer can wait behind its responses in the queue of its link, or be dropped there. While a response is
    /// arriving, an overdue answer therefore counts as a claim of all ranges.
    fn assume_claims(&mut self, is_responding: &impl Fn(MemberId) -> bool) {
        for request in self.requests.values().filter(|request| request.pass_count > 1 && !request.is_overdue()) {
            let silent = self.members.iter().filter(|member| !request.answered.contains(member.index()));
            for &member in silent.filter(|&&member| is_responding(member)) {
                for first in &request.first_slots {
                    let search = self.searches.get_mut(first).expect("a search leaves its request when it ends");
                    search.holdings.insert(member, std::iter::once(first.index()..search.end).collect());
                }
            }
        }
    }

    /// Returns single pulls for the holders in searches without progress. They bypass the queue of other pulls, so that a
    /// holder's deadline runs only while it is really asked, and false claims take no room in the pull window.
    /// `is_responding` returns whether part of a member's response has arrived, and the rest may follow.
    pub fn poll_trial_pulls(&mut self, is_responding: impl Fn(MemberId) -> bool) -> Vec<(MemberId, Slot)> {
        self.assume_claims(&is_responding);
        let (now, deadline, mut claims) = (self.clock, self.get_deadline(), BTreeMap::<_, [Vec<_>; 2]>::new());
        for (&first, search) in &self.searches {
            let has_source = search.iter_claimants(&search.missing).any(|member| self.peers[member].has_served());
            let is_stalled = !has_source || now >= search.progressed_at + RETRY_INTERVAL;
            for (kind, indexes) in [&search.missing, &search.deferred].into_iter().enumerate() {
                for member in search.iter_claimants(indexes) {
                    let searches = &mut claims.entry(member).or_default()[kind];
                    searches.extend(is_stalled.then_some((first, &search.holdings[&member], indexes)));
                }
            }
        }
        let extension = std::mem::take(&mut self.extension);
        for member in &self.members {
            let peer = &mut self.peers[*member];
            if !claims.contains_key(member) {
                (peer.unserved_time, peer.deferred_unserved_time, peer.tried_at) = Default::default();
            } else if peer.unserved_time < deadline {
                peer.unserved_time = peer.unserved_time.saturating_sub(extension);
            }
        }
        // Further responses would only share the link with that one.
        let is_busy = claims.keys().any(|&member| self.peers[member].unserved_time < deadline && is_responding(member));
        let slowdown = if is_busy { SLOW_TRANSFER_FACTOR } else { 1 };
        self.trial_clock += (now - std::mem::replace(&mut self.polled_at, now)) / slowdown;
        let mut due = Vec::from_iter(claims.into_iter().filter(|(member, [missing, deferred])| {
            let peer = &self.peers[*member];
            peer.is_trial_due(self.trial_clock)
                && (!missing.is_empty() || (!deferred.is_empty() && peer.unserved_time >= deadline))
        }));
        due.sort_by_key(|(member, _)| self.peers[*member].tried_at);
        // The search, the part and the slot vary, since an honest holder may be unable to read some.
        let turns = (crate::mix::mix(self.update_count as u64) as u32 as usize..).take(MAX_TRIAL_PULLS);
        let mut pulls = Vec::new();
        for (turn, (member, [missing, mut deferred])) in turns.zip(due) {
            let (peer, is_responding) = (&mut self.peers[member], is_responding(member));
            let tried_at = peer.tried_at.replace(self.trial_clock);
            let elapsed =
                tried_at.map_or(Duration::ZERO, |tried_at| (self.trial_clock - tried_at).min(2 * TRIAL_INTERVAL));
            if peer.unserved_time >= deadline && !deferred.is_empty() {
                peer.deferred_unserved_time += elapsed;
            }
            (peer.unserved_time, peer.has_refused) = (peer.unserved_time + elapsed, false);
            tracing::trace!(?member, is_responding, unserved_time = ?peer.unserved_time, "trying a holder");
            deferred.retain(|_| peer.unserved_time >= deadline);
            for searches in [missing, deferred].iter().filter(|searches| !searches.is_empty() && !is_responding) {
                let (first, runs, indexes) = searches[turn % searches.len()];
                let parts = Vec::from_iter(runs.iter().flat_map(|run| intersect_runs(indexes, run.clone())));
                // The last part is the least likely to be pruned since the answer.
                let offset = tried_at.map_or(0, |_| turn / searches.len() % parts.len());
                let part = &parts[parts.len() - 1 - offset];
                pulls.push((member, first.with_index(part.end - 1 - turn as u32 % (part.end - part.start))));
            }
        }
        pulls
    }

    fn has_served_lately(&self, member: MemberId) -> bool {
        self.peers[member].served_at.is_some_and(|served_at| self.clock < served_at + self.get_deadline())
    }

    fn is_source(&self, member: MemberId, search: &Search) -> bool {
        self.peers[member].has_served() && self.peers[member].is_awaited(self.clock, self.get_deadline(), search)
    }

    /// Lists the first missing slots of each run of one holder that has served. The holders take turns, so that a false
    /// claim cannot hide a true one.
    pub fn list_served_slots(&self, history: &PrunedHistory) -> Vec<Slot> {
        let (head, mut slots) = (history.range.first, Vec::new());
        for (_, search) in self.searches.range(head.chain()..=head.with_index(u32::MAX)) {
            let sources =
                Vec::from_iter(search.iter_claimants(&search.missing).filter(|&member| self.is_source(member, search)));
            let Some(source) = sources.get(self.update_count % sources.len().max(1)) else { continue };
            let runs = &search.holdings[source];
            let indexes = runs.iter().flat_map(|run| search.iter_missing(run).flatten().take(history.lookahead_count));
            slots.extend(indexes.map(|index| head.with_index(index)));
        }
        slots
    }

    /// Lists the members that claim `slot` and have served pruned history.
    pub fn list_holders(&self, slot: Slot) -> Vec<MemberId> {
        let Some((_, search)) = self.searches.range(slot.chain()..=slot).next_back() else { return Vec::new() };
        let holders = search.holdings.iter().filter(|(_, runs)| runs.iter().any(|run| run.contains(&slot.index())));
        holders.map(|(&member, _)| member).filter(|&member| self.is_source(member, search)).collect()
    }

    /// Returns whether every member has answered `request`, is unreachable, or has served nothing by the deadline.
    fn is_complete(&self, request: &Request) -> bool {
        self.members.iter().all(|&member| {
            let peer = &self.peers[member];
            request.answered.contains(member.index())
                || (peer.is_unreachable() && request.pass_count > 1)
                || (request.is_overdue() && !self.has_served_lately(member))
        })
    }

    /// Returns the end of the slots from `head` for which no member is awaited, and whether none of their messages has
    /// arrived for [`GAP_DEADLINE`]. `None` if a member is awaited for `head`. A fetched message can still be decided
    /// if `report_threshold` of its holders satisfy `may_report`.
    pub fn find_unserved_end(
        &self,
        head: Slot,
        report_threshold: u16,
        may_report: impl Fn(MemberId) -> bool,
    ) -> Option<(u32, bool)> {
        let (now, mut end, mut has_timed_out) = (self.clock, head.index(), true);
        let searches = self.searches.range(head.chain()..=head.with_index(u32::MAX)).map(|(_, search)| search);
        for search in searches.filter(|search| search.end > head.index()) {
            if !self.is_complete(&self.requests[&search.nonce]) {
                break;
            }
            let claims = (search.holdings.iter())
                .filter(|(member, _)| !search.late_claimants.contains(member) || self.has_served_lately(**member));
            // The holders of a message that this node has fetched are awaited too, if their reports can decide it.
            let is_stalled = now >= search.progressed_at + GAP_DEADLINE;
            let are_reports_overdue = is_stalled && now >= search.head_since + GAP_DEADLINE;
            let may_be_decided = |fetched: &Range<u32>| {
                let is_at_head = fetched.start == head.index() && search.head_index == head.index();
                let holders = search
                    .holdings
                    .iter()
                    .filter(|(_, runs)| runs.iter().any(|run| run.start < fetched.end && fetched.start < run.end));
                let reporters =
                    holders.filter(|(member, _)| may_report(**member) && !self.peers[**member].is_unreachable());
                !(is_at_head && are_reports_overdue) && reporters.count() >= report_threshold.into()
            };
            let served_starts = (claims.clone())
                .filter(|(member, _)| self.peers[**member].is_awaited(now, self.get_deadline(), search))
                .filter_map(|(_, runs)| {
                    runs.iter().find(|run| run.end > head.index() && search.iter_missing(run).next().is_some())
                })
                .map(|run| run.start);
            let deferred = (claims.clone())
                .filter(|(member, _)| self.peers[**member].deferred_unserved_time < self.get_deadline())
                .flat_map(|(_, runs)| runs)
                .filter_map(|run| intersect_runs(&search.deferred, run.start.max(end)..run.end).next());
            let unasked_starts = deferred.chain(search.iter_fetched(end).find(may_be_decided)).map(|run| run.start);
            let awaited_start = served_starts.chain(unasked_starts).min();
            (end, has_timed_out) = (awaited_start.unwrap_or(search.end), has_timed_out && is_stalled);
            if awaited_start.is_some() {
                break;
            }
        }
        (end > head.index()).then_some((end, has_timed_out))
    }
}

/// Iterates over the parts of the ascending `runs` that lie in `bounds`.
fn intersect_runs(runs: &[Range<u32>], bounds: Range<u32>) -> impl Iterator<Item = Range<u32>> {
    let later = &runs[runs.partition_point(|run| run.end <= bounds.start)..];
    later
        .iter()
        .map(move |run| run.start.max(bounds.start)..run.end.min(bounds.end))
        .take_while(|part| !part.is_empty())
}

fn contains_run(runs: &[Range<u32>], part: &Range<u32>) -> bool {
    runs.iter().any(|run| run.start <= part.start && part.end <= run.end)
}

fn find_search(searches: &mut BTreeMap<Slot, Search>, slot: Slot) -> Option<&mut Search> {
    let (_, search) = searches.range_mut(slot.chain()..=slot).next_back()?;
    (slot.index() < search.end).then_some(search)
}

#[cfg(test)]
mod tests;
