//! Finds the holders of history that most members have pruned, and decides which slots may become a gap.
//!
//! Every member is asked which slots of a pruned range it holds. A slot may become a gap once each member has answered
//! that it lacks the slot, or has failed: for [`GAP_TIMEOUT`] it has answered no search, or has served nothing of what
//! it claims. A holder that serves is waited for, however slow it is. The timeouts run only while this node asks, and
//! can accept the responses.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use fixedbitset::FixedBitSet;
use smallvec::SmallVec;

use crate::broadcast::PrunedHistory;
use crate::config::Limits;
use crate::flow::{Bucket, Rate};
use crate::member_table::MemberTable;
use crate::types::{MemberId, Slot};
use crate::wire::{MAX_HELD_RUNS, MAX_SEARCH_RANGES, SlotRange, SlotRanges};

pub(super) const GAP_TIMEOUT: Duration = Duration::from_secs(60);
/// An unanswered request is repeated after half of its age, within these bounds.
pub(super) const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(500);
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(2);
/// Search requests take at most this share of the uplink.
const UPLINK_SHARE: f64 = 0.25;
/// The most that a range and a datagram's headers take on the wire.
const BYTES_PER_RANGE: usize = 16;
const BYTES_PER_REQUEST: usize = 80;
/// Per call of [`Searches::poll_trial_pulls`]. Their responses are outside the pull window.
const MAX_TRIAL_PULLS: usize = 4;

/// The search for one range of a chain.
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
}

impl Search {
    /// Iterates over the parts of `run` that this node lacks.
    fn iter_missing(&self, run: &Range<u32>) -> impl Iterator<Item = Range<u32>> {
        intersect_runs(&self.missing, run.clone())
    }

    /// Iterates over the members that claim a missing slot.
    fn iter_claimants(&self) -> impl Iterator<Item = MemberId> {
        let has_missing = |runs: &[Range<u32>]| runs.iter().any(|run| self.iter_missing(run).next().is_some());
        self.holdings.iter().filter(move |(_, runs)| has_missing(runs)).map(|(&member, _)| member)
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

/// One request for several searches, which goes to every member.
#[derive(Default)]
struct Request {
    /// Keys of [`Searches::searches`].
    first_slots: Vec<Slot>,
    answered: FixedBitSet,
    /// The position of the present pass in [`Searches::members`].
    member_index: usize,
    due_at: Duration,
    /// The end of the first pass.
    asked_at: Option<Duration>,
    /// The sum of the retry intervals before the completed passes. It omits the delays of the rate limit.
    retried_time: Duration,
    retry_interval: Duration,
}

#[derive(Default)]
struct Peer {
    /// The first request since its last answer.
    silent_since: Option<Duration>,
    /// The first trial pull since it last served.
    pulled_since: Option<Duration>,
    /// Its last response to a pull of pruned history.
    responded_at: Duration,
    trial_due_at: Duration,
    has_served: bool,
}

impl Peer {
    /// A member that has served may be unable to read single records, so it gets the whole timeout for further slots.
    fn has_failed_to_serve(&self, now: Duration, search: &Search) -> bool {
        let are_pulls_overdue = self.pulled_since.is_some_and(|since| now >= since + GAP_TIMEOUT);
        self.is_unreachable(now) || (are_pulls_overdue && (!self.has_served || now >= search.extended_at + GAP_TIMEOUT))
    }

    /// Returns whether it has answered neither a search nor a pull for [`GAP_TIMEOUT`], which voids all its claims.
    fn is_unreachable(&self, now: Duration) -> bool {
        self.is_silent(now) && now >= self.responded_at + GAP_TIMEOUT
    }

    fn is_silent(&self, now: Duration) -> bool {
        self.silent_since.is_some_and(|since| now >= since + GAP_TIMEOUT)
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
    members: Vec<MemberId>,
    peers: MemberTable<Peer>,
    bucket: Bucket,
    update_count: usize,
    updated_at: Duration,
}

impl Searches {
    /// `nonce` must differ at every start.
    pub fn new(nonce: u32) -> Self {
        Self { last_nonce: nonce, ..Self::default() }
    }

    /// Excludes from every timeout the time in which this node has repeated no request, whatever kept it from updating.
    fn exclude_outage(&mut self, now: Duration) {
        let outage_time = (now - std::mem::replace(&mut self.updated_at, now)).saturating_sub(MIN_RETRY_INTERVAL);
        if outage_time.is_zero() {
            return;
        }
        let peer_times = self
            .peers
            .values_mut()
            .flat_map(|peer| [peer.silent_since.as_mut(), peer.pulled_since.as_mut(), Some(&mut peer.responded_at)]);
        let request_times = self.requests.values_mut().map(|request| request.asked_at.as_mut());
        let search_times = (self.searches.values_mut())
            .flat_map(|search| [&mut search.progressed_at, &mut search.extended_at, &mut search.head_since]);
        // A response can arrive during an outage.
        let times = peer_times.chain(request_times).flatten().chain(search_times);
        times.for_each(|time| *time = now.min(*time + outage_time));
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
        if histories.is_empty() && self.is_idle() {
            return self.reset();
        }
        let members = list_members();
        if members.iter().any(|member| self.members.binary_search(member).is_err()) {
            self.reset();
        }
        (self.members, self.update_count) = (members, self.update_count + 1);
        self.exclude_outage(now);
        self.searches.retain(|first, search| !is_delivered(first.with_index(search.end - 1)));
        self.requests.retain(|&nonce, request| {
            request.first_slots.retain(|first| self.searches.contains_key(first));
            !request.first_slots.is_empty() || nonce == self.last_nonce
        });
        // Ranges accumulate during a first pass, so that a large federation gets few and full requests.
        let may_start = self.requests.values().all(|request| request.asked_at.is_some());
        let ranges: Vec<_> = histories.iter().filter_map(|history| self.update_chain(now, history)).collect();
        for ranges in ranges.chunks(MAX_SEARCH_RANGES).filter(|_| may_start) {
            self.last_nonce = self.last_nonce.wrapping_add(1);
            let first_slots = ranges.iter().map(|range| range.first).collect();
            self.requests.insert(self.last_nonce, Request { first_slots, ..Request::default() });
            for &SlotRange { first, end } in ranges {
                let nonce = self.last_nonce;
                self.searches.insert(first, Search { end, nonce, progressed_at: now, ..Search::default() });
            }
        }
        self.set_histories(now, histories);
    }

    /// Updates the missing slots of the existing searches.
    pub fn set_histories(&mut self, now: Duration, histories: &[PrunedHistory]) {
        for history in histories {
            let head = history.range.first;
            for (&first, search) in self.searches.range_mut(head.chain()..=head.with_index(u32::MAX)) {
                search.set_history(now, first, history);
            }
        }
    }

    /// Records the backlog of one chain, and returns the range that needs a new search.
    fn update_chain(&mut self, now: Duration, history: &PrunedHistory) -> Option<SlotRange> {
        let SlotRange { first: head, end: floor } = history.range;
        self.backlog_tips.insert(head.chain(), history.backlog_tip);
        let (mut start, mut is_fetching) = (head.index(), false);
        for (_, search) in self.searches.range(head.chain()..=head.with_index(u32::MAX)) {
            is_fetching |= now < search.progressed_at + MAX_RETRY_INTERVAL && search.iter_claimants().next().is_some();
            start = search.end;
        }
        (start < floor && !is_fetching).then(|| SlotRange { first: head.with_index(start), end: floor })
    }

    /// Returns the due requests. They are repeated to members that have not answered, and to holders that do not serve,
    /// which may have pruned the messages since their answer.
    pub fn poll_requests(&mut self, now: Duration, limits: &Limits) -> Vec<(MemberId, SlotRanges)> {
        let rate = Rate::new(limits.uplink_rate * UPLINK_SHARE, limits.uplink_rate * UPLINK_SHARE / 4.0);
        let mut due: Vec<_> = self.requests.iter_mut().filter(|(_, request)| request.due_at <= now).collect();
        due.sort_by_key(|(_, request)| request.due_at);
        let mut packets = Vec::new();
        for (&nonce, request) in due {
            let searches: Vec<_> = request.first_slots.iter().map(|&first| (first, &self.searches[&first])).collect();
            while let Some(&member) = self.members.get(request.member_index) {
                let peer = &mut self.peers[member];
                let is_serving = peer.has_served && peer.pulled_since.is_none() && now < peer.trial_due_at;
                if !request.answered.contains(member.index())
                    || (!is_serving && searches.iter().any(|(_, search)| search.holdings.contains_key(&member)))
                {
                    let ranges = list_request_ranges(&searches, member);
                    if !self.bucket.try_take(now, rate, (BYTES_PER_REQUEST + BYTES_PER_RANGE * ranges.len()) as f64) {
                        return packets;
                    }
                    peer.silent_since.get_or_insert(now);
                    packets.push((member, SlotRanges { nonce, ranges }));
                }
                request.member_index += 1;
            }
            (request.member_index, request.due_at) = (0, get_retry_time(now, *request.asked_at.get_or_insert(now)));
            request.retried_time += std::mem::replace(&mut request.retry_interval, request.due_at - now);
        }
        packets
    }

    pub fn handle_holdings(&mut self, member: MemberId, SlotRanges { nonce, ranges }: &SlotRanges) {
        let Some(request) = self.requests.get_mut(nonce) else { return };
        request.answered.grow_and_insert(member.index());
        self.peers[member].silent_since = None;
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
            search.holdings.remove(&member);
            search.holdings.extend((!runs.is_empty()).then_some((member, runs)));
        }
    }

    /// Records that `member` has served a new message.
    pub fn record_arrival(&mut self, now: Duration, member: MemberId, slot: Slot) {
        if let Some(search) = self.restart_pull_timeout(now, member, slot) {
            search.progressed_at = now;
            self.peers[member].has_served = true;
        }
    }

    /// Records a response of `member` that this node could not verify or store for a reason of its own.
    pub fn record_dropped_response(&mut self, now: Duration, member: MemberId, slot: Slot) {
        self.restart_pull_timeout(now, member, slot);
    }

    /// Records that `member` has refused a pull. It may have pruned more since its answer, so it is asked again, and its
    /// other claims are tried without the backoff for silence.
    pub fn record_refusal(&mut self, now: Duration, member: MemberId) {
        if !self.is_idle() {
            self.peers[member].trial_due_at = now;
        }
    }

    /// Restarts the timeout of `member` if a search covers `slot`, and returns that search.
    fn restart_pull_timeout(&mut self, now: Duration, member: MemberId, slot: Slot) -> Option<&mut Search> {
        let (_, search) = self.searches.range_mut(slot.chain()..=slot).next_back()?;
        (slot.index() < search.end).then(|| {
            let peer = &mut self.peers[member];
            (peer.pulled_since, peer.responded_at, peer.trial_due_at) = (None, now, now + MAX_RETRY_INTERVAL);
            search
        })
    }

    /// Returns single pulls for the holders in searches without progress. They bypass the queue of other pulls, so that a
    /// holder's timeout runs only while it is really asked, and false claims take no room in the pull window.
    pub fn poll_trial_pulls(&mut self, now: Duration) -> Vec<(MemberId, Slot)> {
        let mut claims = BTreeMap::new();
        for (&first, search) in &self.searches {
            let has_source = search.iter_claimants().any(|member| self.peers[member].has_served);
            if has_source && now < search.progressed_at + MIN_RETRY_INTERVAL {
                continue;
            }
            search
                .iter_claimants()
                .for_each(|member| claims.entry(member).or_insert_with(Vec::new).push((first, search)));
        }
        for member in self.members.iter().filter(|member| !claims.contains_key(member)) {
            self.peers[*member].pulled_since = None;
        }
        let mut due: Vec<_> =
            claims.into_iter().filter(|(member, _)| now >= self.peers[*member].trial_due_at).collect();
        due.sort_by_key(|(member, _)| self.peers[*member].trial_due_at);
        let start_trial = |(turn, (member, searches)): (usize, (MemberId, Vec<_>))| {
            let (first, search): (Slot, &Search) = searches[turn % searches.len()];
            let peer = &mut self.peers[member];
            let parts = Vec::from_iter(search.holdings[&member].iter().flat_map(|run| search.iter_missing(run)));
            // The last part is the least likely to be pruned since the answer.
            let offset = peer.pulled_since.map_or(0, |_| turn / searches.len() % parts.len());
            let part = &parts[parts.len() - 1 - offset];
            peer.trial_due_at = get_retry_time(now, *peer.pulled_since.get_or_insert(now));
            (member, first.with_index(part.end - 1 - turn as u32 % (part.end - part.start)))
        };
        // The part and the slot vary, since an honest holder may be unable to read some.
        let turns = (crate::topology::mix(self.update_count as u64) as u32 as usize..).take(MAX_TRIAL_PULLS);
        turns.zip(due).map(start_trial).collect()
    }

    fn is_source(&self, now: Duration, member: MemberId, search: &Search) -> bool {
        self.peers[member].has_served && !self.peers[member].has_failed_to_serve(now, search)
    }

    /// Lists the first missing slots of each run of one holder that has served. The holders take turns, so that a false
    /// claim cannot hide a true one.
    pub fn list_served_slots(&self, now: Duration, history: &PrunedHistory) -> Vec<Slot> {
        let (head, mut slots) = (history.range.first, Vec::new());
        for (_, search) in self.searches.range(head.chain()..=head.with_index(u32::MAX)) {
            let sources = Vec::from_iter(search.iter_claimants().filter(|&member| self.is_source(now, member, search)));
            let Some(source) = sources.get(self.update_count % sources.len().max(1)) else { continue };
            let runs = &search.holdings[source];
            let indexes = runs.iter().flat_map(|run| search.iter_missing(run).flatten().take(history.lookahead_count));
            slots.extend(indexes.map(|index| head.with_index(index)));
        }
        slots
    }

    /// Lists the members that claim `slot` and have served pruned history.
    pub fn list_holders(&self, now: Duration, slot: Slot) -> Vec<MemberId> {
        let Some((_, search)) = self.searches.range(slot.chain()..=slot).next_back() else { return Vec::new() };
        let holders = search.holdings.iter().filter(|(_, runs)| runs.iter().any(|run| run.contains(&slot.index())));
        holders.map(|(&member, _)| member).filter(|&member| self.is_source(now, member, search)).collect()
    }

    /// Returns whether every member has been asked, and has answered or has been silent for [`GAP_TIMEOUT`]: to all
    /// requests, or to the repetitions of this one.
    fn is_complete(&self, now: Duration, request: &Request) -> bool {
        let Some(asked_at) = request.asked_at else { return false };
        let is_silent = |member: MemberId| self.peers[member].is_silent(now) && now >= asked_at + MIN_RETRY_INTERVAL;
        request.retried_time >= GAP_TIMEOUT
            || self.members.iter().all(|&member| request.answered.contains(member.index()) || is_silent(member))
    }

    /// Returns the end of the slots from `head` for which no member is awaited, and whether none of their messages has
    /// arrived for [`GAP_TIMEOUT`]. `None` if a member is awaited for `head`. A fetched message can still be decided
    /// if `report_threshold` of its holders satisfy `may_report`.
    pub fn find_unserved_end(
        &self,
        now: Duration,
        head: Slot,
        report_threshold: u16,
        may_report: impl Fn(MemberId) -> bool,
    ) -> Option<(u32, bool)> {
        let (mut end, mut has_timed_out) = (head.index(), true);
        let searches = self.searches.range(head.chain()..=head.with_index(u32::MAX)).map(|(_, search)| search);
        for search in searches.filter(|search| search.end > head.index()) {
            if !self.is_complete(now, &self.requests[&search.nonce]) {
                break;
            }
            // The holders of a message that this node has fetched are awaited too, if their reports can decide it.
            let is_stalled = now >= search.progressed_at + GAP_TIMEOUT;
            let are_reports_overdue = is_stalled && now >= search.head_since + GAP_TIMEOUT;
            let may_be_decided = |fetched: &Range<u32>| {
                let is_at_head = fetched.start == head.index() && search.head_index == head.index();
                let holders = search
                    .holdings
                    .iter()
                    .filter(|(_, runs)| runs.iter().any(|run| run.start < fetched.end && fetched.start < run.end));
                let reporters =
                    holders.filter(|(member, _)| may_report(**member) && !self.peers[**member].is_silent(now));
                !(is_at_head && are_reports_overdue) && reporters.count() >= report_threshold.into()
            };
            let served_starts = (search.holdings.iter())
                .filter(|(member, _)| !self.peers[**member].has_failed_to_serve(now, search))
                .filter_map(|(_, runs)| {
                    runs.iter().find(|run| run.end > head.index() && search.iter_missing(run).next().is_some())
                })
                .map(|run| run.start);
            // No member has been asked for a deferred message.
            let deferred = (search.holdings.iter())
                .filter(|(member, _)| !self.peers[**member].is_unreachable(now))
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

fn get_retry_time(now: Duration, first_sent_at: Duration) -> Duration {
    now + ((now - first_sent_at) / 2).clamp(MIN_RETRY_INTERVAL, MAX_RETRY_INTERVAL)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::{create_limits, create_slot};

    const STEP: Duration = Duration::from_millis(100);

    fn create_history(sender: u16, floor: u32) -> PrunedHistory {
        let (first, missing) = (create_slot(sender, 1, 0), Vec::from_iter(std::iter::once(0..floor)));
        let backlog_tip = first.with_index(floor);
        PrunedHistory {
            range: SlotRange { first, end: floor },
            missing,
            deferred: Vec::new(),
            backlog_tip,
            lookahead_count: 4,
        }
    }

    /// Runs one step, in which each member answers with the part of a range from `get_first_held` on.
    fn run_step(
        searches: &mut Searches,
        now: Duration,
        histories: &[PrunedHistory],
        member_count: u16,
        get_first_held: impl Fn(MemberId) -> Option<u32>,
    ) {
        searches.update_searches(now, histories, || (1..member_count).map(MemberId).collect(), |_| false);
        for (member, SlotRanges { nonce, ranges }) in searches.poll_requests(now, &create_limits(4)) {
            let cut_range =
                |range: SlotRange| Some(SlotRange { first: range.first.with_index(get_first_held(member)?), ..range });
            searches.handle_holdings(
                member,
                &SlotRanges { nonce, ranges: ranges.into_iter().filter_map(cut_range).collect() },
            );
        }
    }

    #[test]
    fn last_of_3000_members_is_asked_for_each_of_3000_chains() {
        let (mut searches, holder) = (Searches::default(), MemberId(2999));
        let histories = Vec::from_iter((0..3000).map(|sender| create_history(sender, 2)));
        for now in (0..300).map(|step| STEP * step) {
            run_step(&mut searches, now, &histories, 3000, |member| (member == holder).then_some(0));
            let mut heads = histories.iter().step_by(MAX_SEARCH_RANGES).map(|history| history.range.first);
            assert!(heads.all(|head| searches.find_unserved_end(now, head, 1, |_| true).is_none()), "now {now:?}");
        }
        assert_eq!(searches.searches.values().filter(|search| search.holdings.contains_key(&holder)).count(), 3000);
    }

    #[test]
    fn time_without_updates_counts_toward_no_timeout() {
        let (mut searches, histories) = (Searches::default(), [create_history(1, 100)]);
        let head = histories[0].range.first;
        for now in [Duration::ZERO, STEP, 2 * GAP_TIMEOUT] {
            run_step(&mut searches, now, &histories, 2, |_| Some(0));
            searches.poll_trial_pulls(now);
            assert_eq!(searches.find_unserved_end(now, head, 1, |_| true), None, "now {now:?}");
        }
    }

    #[test]
    fn arrival_during_an_outage_does_not_suspend_later_trial_pulls() {
        let (mut searches, histories) = (Searches::default(), [create_history(1, 100)]);
        run_step(&mut searches, Duration::ZERO, &histories, 2, |_| Some(0));
        searches.record_arrival(GAP_TIMEOUT, MemberId(1), histories[0].range.first);
        run_step(&mut searches, GAP_TIMEOUT, &histories, 2, |_| Some(0));
        assert_eq!(searches.poll_trial_pulls(GAP_TIMEOUT + MAX_RETRY_INTERVAL).len(), 1);
    }

    #[test]
    fn lost_request_is_repeated_before_its_timeout_however_long_the_rate_limit_delays_it() {
        let (mut searches, holder) = (Searches::default(), MemberId(1));
        let mut limits = create_limits(4);
        limits.uplink_rate = 125_000.0;
        let histories = Vec::from_iter((0..3000).map(|sender| create_history(sender, 2)));
        let (head, mut is_lost) = (histories[0].range.first, true);
        for now in (0..1000).map(|step| MIN_RETRY_INTERVAL * step) {
            searches.update_searches(now, &histories, || (1..100).map(MemberId).collect(), |_| false);
            for (member, mut request) in searches.poll_requests(now, &limits) {
                request.ranges.retain(|_| member == holder);
                if member != holder || !std::mem::take(&mut is_lost) {
                    searches.handle_holdings(member, &request);
                }
            }
            assert_eq!(searches.find_unserved_end(now, head, 1, |_| true), None, "now {now:?}");
        }
        assert!(searches.searches[&head].holdings.contains_key(&holder));
    }

    #[test]
    fn fetched_run_is_awaited_only_while_enough_of_its_own_holders_may_report_it() {
        let mut searches = Searches::default();
        let histories = [PrunedHistory { missing: Vec::from_iter(std::iter::once(10..50)), ..create_history(1, 100) }];
        run_step(&mut searches, Duration::ZERO, &histories, 7, |member| Some(if member.0 <= 2 { 0 } else { 50 }));
        for member in [1, 2].map(MemberId) {
            searches.searches.values_mut().for_each(|search| search.holdings.get_mut(&member).unwrap()[0].end = 10);
        }
        let head = histories[0].range.first;
        assert_eq!(searches.find_unserved_end(STEP, head, 2, |_| true), None);
        assert_eq!(searches.find_unserved_end(STEP, head, 3, |_| true), Some((50, false)));
        assert_eq!(searches.find_unserved_end(STEP, head, 2, |member| member.0 != 1), Some((50, false)));
    }

    #[test]
    fn false_claim_delays_the_gap_by_one_timeout_and_hides_no_holder() {
        let (mut searches, histories) = (Searches::default(), [create_history(1, 100)]);
        let (head, honest) = (histories[0].range.first, MemberId(2));
        for now in (0..2000).map(|step| STEP * step) {
            run_step(&mut searches, now, &histories, 3, |member| Some(if member == honest { 50 } else { 0 }));
            let trial_pulls = searches.poll_trial_pulls(now);
            if now.is_zero() {
                let &(_, slot) = trial_pulls.iter().find(|(member, _)| *member == honest).unwrap();
                searches.record_arrival(now, honest, slot);
            }
            // The honest holder is busy with another chain.
            searches.peers[honest].pulled_since = None;
            assert_eq!(searches.list_served_slots(now, &histories[0])[0].index(), 50);
            assert_eq!(
                searches.find_unserved_end(now, head, 1, |_| true),
                (now >= MIN_RETRY_INTERVAL + GAP_TIMEOUT).then_some((50, true)),
                "now {now:?}"
            );
        }
    }

    #[test]
    fn holder_that_refuses_one_claim_is_asked_for_another_without_a_backoff() {
        let (mut searches, histories) = (Searches::default(), [create_history(1, 100), create_history(2, 100)]);
        for now in (0..=600).map(|step| STEP * step) {
            run_step(&mut searches, now, &histories, 2, |_| Some(0));
            assert_eq!(searches.poll_trial_pulls(now).len(), 1, "now {now:?}");
            searches.record_refusal(now, MemberId(1));
            let is_awaited = searches.find_unserved_end(now, histories[0].range.first, 1, |_| true).is_none();
            assert_eq!(is_awaited, now < GAP_TIMEOUT, "now {now:?}");
        }
    }

    #[test]
    fn source_that_claims_no_missing_slot_does_not_delay_the_trial_of_another_holder() {
        let (mut searches, source, holder) = (Searches::default(), MemberId(1), MemberId(2));
        let histories = [PrunedHistory { missing: Vec::from_iter(std::iter::once(0..1)), ..create_history(1, 100) }];
        run_step(&mut searches, Duration::ZERO, &histories, 3, |member| Some(u32::from(member == source)));
        searches.peers[source].has_served = true;
        assert_eq!(searches.poll_trial_pulls(STEP), [(holder, histories[0].range.first)]);
    }

    #[test]
    fn runs_beyond_the_stored_count_stay_claimed() {
        let (mut searches, holder) = (Searches::default(), MemberId(1));
        let histories = [create_history(1, 1000)];
        run_step(&mut searches, Duration::ZERO, &histories, 2, |_| None);
        let head = histories[0].range.first;
        let ranges = (0..500).map(|index| SlotRange { first: head.with_index(2 * index), end: 2 * index + 1 });
        searches.handle_holdings(holder, &SlotRanges { nonce: searches.last_nonce, ranges: ranges.collect() });
        let runs = &searches.searches[&head].holdings[&holder];
        assert!(runs.len() <= MAX_SEARCH_RANGES);
        assert!((0..500).all(|index| runs.iter().any(|run| run.contains(&(2 * index)))));
    }
}
