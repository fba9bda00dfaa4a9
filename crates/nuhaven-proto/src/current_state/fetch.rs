//! Fetches the entries of the prefetch's ranges and of the missing ranges, in rounds. A round asks the sample to list a
//! page of them, pulls the entries that the listings prove, and hands them to the store.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;

use super::prefetch::Prefetch;
use super::tally::{Decision, decide_by_majority, decide_range, is_valid_listing};
use super::*;
use crate::flow::Timer;
use crate::sample::Samples;
use crate::timeouts::STALL_TIMEOUT;
use crate::verify::Verifier;

/// Doubles after each round without progress, up to [`MAX_TIMEOUT`].
const MIN_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_TIMEOUT: Duration = Duration::from_secs(20);
/// The rest of the sample is asked if the committee has not decided within this time. A round without progress is
/// followed by a pause of the same length.
const COMMITTEE_TIMEOUT: Duration = Duration::from_secs(1);
/// A sender whose rounds have failed for this long at a ready node counts as partial, so that it blocks no answer.
const OVERDUE_TIMEOUT: Duration = Duration::from_secs(30);
/// The pause between rounds for partial senders doubles up to this. Such a round can cost 6 MB of listings.
const MAX_RETRY_PAUSE: Duration = Duration::from_mins(10);
/// Bounds the time that counting takes from the engine thread.
const COUNT_INTERVAL: Duration = Duration::from_millis(50);
const MAX_PARALLEL_PULLS: usize = 8;
/// The messages of a round stay in memory until it ends.
const MAX_ROUND_BYTES: u64 = 4 << 20;

pub struct FetchContext<'a> {
    pub now: Duration,
    pub unix_micros: u64,
    pub member_id: MemberId,
    pub is_ready: bool,
    pub store: &'a mut dyn StateStore,
    pub samples: &'a Samples,
}

pub struct Fetch {
    verifier: Box<dyn Verifier>,
    pub prefetch: Prefetch,
    /// Those of the round.
    kind: RoundKind,
    ranges: Vec<MissingRange>,
    /// When each missing sender's first round without a proof has started.
    failure_times: BTreeMap<MemberId, Duration>,
    /// The time of the next round for partial senders, and the pause after it.
    retry_time: Duration,
    retry_pause: Duration,
    phase: Phase,
    /// Identifies the round.
    nonce: u32,
    timeout: Duration,
    /// The senders take turns, so that one whose range cannot be decided delays no other.
    next_sender: MemberId,
    /// The members that have failed a pull, which are asked last.
    failed_sources: BTreeSet<MemberId>,
    /// The requests to send, each with its nonce.
    pub requests: Vec<(MemberId, u32, StateRequest)>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum RoundKind {
    /// For this member's own missing entries, for which its updates wait.
    Own,
    Prefetch,
    Missing,
    /// For partial senders.
    Retry,
    /// For the entries in the files of release 0.9.0.
    Verification,
}

enum Phase {
    /// Until this time.
    Idle(Duration),
    Listing(Query),
    Pulling(Pulls),
    Applying,
}

struct Query {
    ranges: Vec<MissingRange>,
    start_time: Duration,
    /// The wall clock that the requests state.
    unix_micros: u64,
    /// The latest expiry that a reply may lack. No honest one is above `unix_micros`.
    absent_until_micros: u64,
    overdue_senders: BTreeSet<MemberId>,
    /// The members that were asked, with their listings once they have answered.
    replies: BTreeMap<MemberId, Option<Vec<Option<Listing>>>>,
    count_timer: Timer,
    /// The number of listings at the last count, and its decision, for each range.
    counts: Vec<(Option<usize>, Option<Decision>)>,
}

struct Pulls {
    decisions: Vec<(MissingRange, Decision)>,
    absent_until_micros: u64,
    /// The entries that the store lacks, each with its size and the listing members that have not been asked for it.
    missing: BTreeMap<MessageRef, (u32, Vec<MemberId>)>,
    /// The deadline and the entries of each unanswered pull.
    running: BTreeMap<MemberId, (Duration, Vec<MessageRef>)>,
    messages: BTreeMap<MessageRef, Message>,
}

fn to_reference(range: &MissingRange, entry: &ListedEntry) -> MessageRef {
    MessageRef { slot: Slot { seq: entry.seq, ..range.first }, id: entry.id }
}

impl Fetch {
    pub fn new(verifier: Box<dyn Verifier>, nonce: u32, is_log_empty: bool) -> Self {
        Self {
            verifier,
            prefetch: Prefetch::new(is_log_empty),
            kind: RoundKind::Missing,
            ranges: Vec::new(),
            failure_times: BTreeMap::new(),
            retry_time: Duration::ZERO,
            retry_pause: COMMITTEE_TIMEOUT,
            phase: Phase::Idle(Duration::ZERO),
            nonce,
            timeout: MIN_TIMEOUT,
            next_sender: MemberId(0),
            failed_sources: BTreeSet::new(),
            requests: Vec::new(),
        }
    }

    pub fn is_idle(&self) -> bool {
        matches!(self.phase, Phase::Idle(_))
    }

    /// Discards the listings, because a member that has left the roster or changed its key may have sent some.
    pub fn handle_roster_change(&mut self) {
        if matches!(self.phase, Phase::Listing(_)) {
            self.phase = Phase::Idle(Duration::ZERO);
        }
    }

    pub fn handle_applied(&mut self) {
        self.phase = Phase::Idle(Duration::ZERO);
    }

    pub fn handle_reply(&mut self, rosters: &RosterHistory, peer: MemberId, nonce: u32, reply: StateReply) {
        match (&mut self.phase, reply) {
            _ if nonce != self.nonce => {}
            (Phase::Listing(query), StateReply::Listings(listings, absent_until_micros)) => {
                let Query { ranges, replies, .. } = query;
                let is_valid = |(listing, range): (&Option<Listing>, _)| {
                    listing
                        .as_ref()
                        .is_none_or(|listing| is_valid_listing(listing, range, get_listing_size(ranges.len())))
                };
                if let Some(reply @ None) = replies.get_mut(&peer)
                    && listings.len() == ranges.len()
                    && listings.iter().zip(&*ranges).all(is_valid)
                {
                    *reply = Some(listings);
                    let absent_until_micros = absent_until_micros.unwrap_or(u64::MAX).min(query.unix_micros);
                    query.absent_until_micros = query.absent_until_micros.max(absent_until_micros);
                }
            }
            (Phase::Pulling(pulls), StateReply::Messages(messages)) => {
                let Some((_, references)) = pulls.running.remove(&peer) else { return };
                for message in verify_messages(self.verifier.as_mut(), rosters, &references, messages) {
                    pulls.missing.remove(&message.header().reference());
                    pulls.messages.insert(message.header().reference(), message);
                }
                if references.iter().any(|reference| pulls.missing.contains_key(reference)) {
                    self.failed_sources.insert(peer);
                }
            }
            _ => {}
        }
    }

    pub fn advance_round(&mut self, context: &mut FetchContext<'_>) {
        if !context.is_ready {
            self.failure_times.clear();
        }
        self.phase = match std::mem::replace(&mut self.phase, Phase::Applying) {
            Phase::Idle(end_time) if context.now >= end_time => self.start_round(context),
            Phase::Listing(query) => self.advance_query(context, query),
            Phase::Pulling(pulls) => self.advance_pulls(context, pulls),
            phase => phase,
        };
    }

    fn select_ranges(&mut self, context: &FetchContext<'_>) -> (RoundKind, Vec<MissingRange>) {
        let list_ranges = |completeness| context.store.list_ranges(completeness, self.next_sender, MAX_QUERY_RANGES);
        // The own range yields after a round without progress, so that it delays no other.
        let has_own_failed = self.kind == RoundKind::Own && self.timeout > MIN_TIMEOUT;
        if let Some(range) = context.store.get_missing_range(context.member_id).filter(|_| !has_own_failed) {
            return (RoundKind::Own, vec![range]);
        }
        let ranges = self.prefetch.list_ranges(self.next_sender, MAX_QUERY_RANGES);
        if !ranges.is_empty() || !context.is_ready {
            return (RoundKind::Prefetch, ranges);
        }
        let ranges = list_ranges(Completeness::Missing);
        if !ranges.is_empty() {
            return (RoundKind::Missing, ranges);
        }
        self.failure_times.clear();
        let ranges = list_ranges(Completeness::Partial);
        if ranges.is_empty() {
            (self.retry_time, self.retry_pause) = (Duration::ZERO, COMMITTEE_TIMEOUT);
        }
        if !ranges.is_empty() && context.now >= self.retry_time {
            return (RoundKind::Retry, ranges);
        }
        (RoundKind::Verification, list_ranges(Completeness::Complete))
    }

    fn start_round(&mut self, context: &mut FetchContext<'_>) -> Phase {
        (self.kind, self.ranges) = self.select_ranges(context);
        let Some(last_range) = self.ranges.last() else {
            self.failed_sources.clear();
            return Phase::Idle(context.now + COUNT_INTERVAL);
        };
        if self.kind != RoundKind::Own {
            self.next_sender = MemberId(last_range.first.sender.0.wrapping_add(1));
        }
        self.nonce = self.nonce.wrapping_add(1);
        // A part of this member's entries understates its size, so the updates that have waited for them fail first.
        let is_overdue = |&sender: &MemberId| {
            let timeout = if sender == context.member_id { STALL_TIMEOUT } else { OVERDUE_TIMEOUT };
            matches!(self.kind, RoundKind::Own | RoundKind::Missing)
                && context.now >= *self.failure_times.entry(sender).or_insert(context.now) + timeout
        };
        let overdue_senders = self.ranges.iter().map(|range| range.first.sender).filter(is_overdue).collect();
        let (ranges, counts) = (self.ranges.clone(), self.ranges.iter().map(|_| (None, None)).collect());
        let query = Query {
            ranges,
            start_time: context.now,
            unix_micros: context.unix_micros,
            absent_until_micros: 0,
            overdue_senders,
            replies: BTreeMap::new(),
            count_timer: Timer::default(),
            counts,
        };
        self.advance_query(context, query)
    }

    fn advance_query(&mut self, context: &mut FetchContext<'_>, mut query: Query) -> Phase {
        let (age, voters) = (context.now - query.start_time, context.samples.voters());
        let has_all_replies = query.replies.len() == voters.len() && query.replies.values().all(Option::is_some);
        if !query.count_timer.try_fire(context.now, COUNT_INTERVAL) && !has_all_replies {
            return Phase::Listing(query);
        }
        if matches!(self.kind, RoundKind::Retry | RoundKind::Verification)
            && !context.store.list_ranges(Completeness::Missing, MemberId(0), 1).is_empty()
        {
            return Phase::Idle(Duration::ZERO);
        }
        let is_committee_late = age >= COMMITTEE_TIMEOUT;
        let is_log_behind = query.count_listings(context, self.kind);
        let is_decided = |(_, decision): &(_, Option<Decision>)| {
            decision.as_ref().is_some_and(|decision| !decision.is_contested || is_committee_late)
        };
        if query.counts.iter().all(is_decided) || has_all_replies && !is_log_behind || age >= self.timeout {
            return self.advance_pulls(context, Pulls::new(context.store, query));
        }
        for voter in voters.iter().filter(|voter| voter.is_in_committee || is_committee_late) {
            query.replies.entry(voter.member).or_insert_with(|| {
                let request = StateRequest::List(query.ranges.clone(), Some(query.unix_micros));
                self.requests.push((voter.member, self.nonce, request));
                None
            });
        }
        Phase::Listing(query)
    }

    fn advance_pulls(&mut self, context: &mut FetchContext<'_>, mut pulls: Pulls) -> Phase {
        let expired = pulls.running.extract_if(.., |_, (deadline, _)| context.now >= *deadline);
        for (source, _) in expired {
            // A member that has left since its listing would otherwise cost a timeout for each entry.
            pulls.missing.values_mut().for_each(|(_, sources)| sources.retain(|other| *other != source));
            self.failed_sources.insert(source);
        }
        while pulls.running.len() < MAX_PARALLEL_PULLS
            && let Some((source, references)) = pulls.select_pull(&self.failed_sources)
        {
            pulls.running.insert(source, (context.now + self.timeout, references.clone()));
            self.requests.push((source, self.nonce, StateRequest::Pull(references)));
        }
        if !pulls.running.is_empty() {
            return Phase::Pulling(pulls);
        }
        let (ranges, is_prefetch) = (pulls.into_fetched_ranges(), self.kind == RoundKind::Prefetch);
        match self.kind {
            RoundKind::Prefetch => self.prefetch.finish_round(context.now, &self.ranges, &ranges),
            RoundKind::Retry if ranges.iter().all(|range| range.is_partial) => {
                self.retry_time = context.now + self.retry_pause;
                self.retry_pause = MAX_RETRY_PAUSE.min(2 * self.retry_pause);
            }
            _ => {
                let proven = ranges.iter().filter(|fetched| !fetched.is_partial);
                proven.for_each(|fetched| _ = self.failure_times.remove(&fetched.range.first.sender));
            }
        }
        if ranges.is_empty() {
            self.timeout = MAX_TIMEOUT.min(2 * self.timeout);
            return Phase::Idle(context.now + COMMITTEE_TIMEOUT);
        }
        self.timeout = MIN_TIMEOUT;
        context.store.start_job(if is_prefetch { StateJob::ApplyPrefetched(ranges) } else { StateJob::Apply(ranges) });
        Phase::Applying
    }
}

impl Query {
    /// Returns whether a listing waits for the durable log, which lacks an update that may have removed an entry from it.
    /// None waits in a prefetch, whose result is provisional.
    fn count_listings(&mut self, context: &FetchContext<'_>, kind: RoundKind) -> bool {
        let (listing_size, mut is_log_behind) = (get_listing_size(self.ranges.len()), false);
        for (index, (range, (listing_count, decision))) in self.ranges.iter().zip(&mut self.counts).enumerate() {
            // A gap over carriers records none of their originals.
            let end = context.store.get_durable_end(range.first.sender).max(range.last);
            let get_listing = |member| self.replies.get(&member)?.as_ref()?[index].as_ref();
            let listings =
                context.samples.voters().iter().filter_map(|&voter| Some((voter, get_listing(voter.member)?)));
            let (listings, early): (Vec<_>, Vec<_>) =
                listings.partition(|(_, listing)| kind == RoundKind::Prefetch || listing.end <= end);
            is_log_behind |= !early.is_empty();
            if listing_count.replace(listings.len()) != Some(listings.len()) {
                let is_overdue = self.overdue_senders.contains(&range.first.sender);
                *decision = match kind {
                    RoundKind::Verification => decide_by_majority(context.samples, range, listing_size, &listings),
                    _ => decide_range(context.samples, range, listing_size, &listings, is_overdue),
                };
            }
        }
        is_log_behind
    }
}

impl Pulls {
    fn new(store: &dyn StateStore, query: Query) -> Self {
        let decided =
            query.ranges.into_iter().zip(query.counts).filter_map(|(range, (_, decision))| Some((range, decision?)));
        let decisions = Vec::from_iter(decided);
        let (mut missing, mut byte_count) = (BTreeMap::new(), 0);
        for (range, decision) in &decisions {
            for (entry, listers) in &decision.entries {
                let reference = to_reference(range, entry);
                if !store.contains_entry(reference) {
                    byte_count += u64::from(entry.size);
                    let sources = if byte_count <= MAX_ROUND_BYTES { listers.clone() } else { Vec::new() };
                    missing.insert(reference, (entry.size, sources));
                }
            }
        }
        let absent_until_micros = query.absent_until_micros;
        Self { decisions, absent_until_micros, missing, running: BTreeMap::new(), messages: BTreeMap::new() }
    }

    fn select_pull(&mut self, failed_sources: &BTreeSet<MemberId>) -> Option<(MemberId, Vec<MessageRef>)> {
        let requested = BTreeSet::from_iter(self.running.values().flat_map(|(_, references)| references));
        let find_source = |sources: &[MemberId]| {
            let has_other = sources.iter().any(|source| !failed_sources.contains(source));
            let is_usable = |source: &&MemberId| !(has_other && failed_sources.contains(source));
            sources.iter().filter(is_usable).copied().find(|source| !self.running.contains_key(source))
        };
        let mut unrequested = self.missing.iter().filter(|(reference, _)| !requested.contains(reference));
        let source = unrequested.find_map(|(_, (_, sources))| find_source(sources))?;
        let (mut references, mut byte_count) = (Vec::new(), 0);
        for (reference, (size, sources)) in &mut self.missing {
            if requested.contains(reference) || !sources.contains(&source) {
                continue;
            }
            byte_count += *size as usize;
            if !references.is_empty() && byte_count > MAX_PULL_BYTES || references.len() == MAX_PULL_REFERENCES {
                break;
            }
            sources.retain(|other| *other != source);
            references.push(*reference);
        }
        Some((source, references))
    }

    /// Each range ends before its first entry that is still missing.
    fn into_fetched_ranges(mut self) -> Vec<FetchedRange> {
        let convert = |(range, mut decision): (MissingRange, Decision)| {
            let is_missing = |entry: &&ListedEntry| self.missing.contains_key(&to_reference(&range, entry));
            if let Some(&ListedEntry { seq, .. }) = decision.entries.keys().find(is_missing) {
                decision = decision.truncate_before(&range, seq)?;
            }
            let entries = Vec::from_iter(decision.entries.keys().map(|entry| to_reference(&range, entry)));
            let messages = entries.iter().filter_map(|reference| self.messages.remove(reference)).collect();
            let (Decision { last, is_partial, .. }, absent_until_micros) = (decision, self.absent_until_micros);
            Some(FetchedRange { range, last, entries, messages, is_partial, absent_until_micros })
        };
        self.decisions.into_iter().filter_map(convert).collect()
    }
}

/// Returns the valid ones of the requested messages. An id covers neither the signature nor the payload's bytes.
fn verify_messages(
    verifier: &mut dyn Verifier,
    rosters: &RosterHistory,
    references: &[MessageRef],
    messages: Vec<Bytes>,
) -> Vec<Message> {
    let signed = Vec::from_iter(messages.into_iter().filter_map(|bytes| {
        let message =
            Message::decode(bytes).ok().filter(|message| references.contains(&message.header().reference()))?;
        let signing_key = rosters.get_signing_key(message.header().slot())?;
        verifier.verify_payload(&message).then_some((signing_key, message))
    }));
    let batch = Vec::from_iter(signed.iter().map(|(signing_key, message)| (*signing_key, message.header())));
    let validities = if batch.is_empty() { Vec::new() } else { verifier.verify_signatures(&batch) };
    signed.into_iter().zip(validities).filter_map(|((_, message), is_valid)| is_valid.then_some(message)).collect()
}
