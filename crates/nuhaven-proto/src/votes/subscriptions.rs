//! Subscribes to voters, applies each one's frames in sequence, and requests a merged frame after a loss.

use std::time::Duration;

use bytes::Bytes;

use super::tips::Tips;
use super::{Binder, VersionTable};
use crate::config::Limits;
use crate::flow::{Bucket, Rate};
use crate::hop_delay::Hops;
use crate::prefetch::prefetch_value;
use crate::sample::{Samples, Voter};
use crate::timeouts::{MAX_FRAME_TIMEOUT, MIN_FRAME_TIMEOUT};
use crate::types::MemberId;
use crate::wire::{
    Frame, FrameRequest, MergedFrame, PendingSenders, StreamKind, StreamPosition, TagKey, TagSeed, TagSize,
};

/// Frames that overtake a merged frame wait for it, up to this size per voter.
const MAX_WAITING_BYTES: usize = 16 << 10;
const MAX_WAITING_FRAMES: usize = 32;
/// The timeout of a request has then reached [`MAX_FRAME_TIMEOUT`].
const MAX_BACKOFF_EXPONENT: u32 = 4;
const UNSUBSCRIBE_INTERVAL: Duration = Duration::from_secs(1);
/// The expected size of a merged frame, per member for a complete one and per frame for others.
const BYTES_PER_CHAIN: f64 = 10.0;
const BYTES_PER_LOST_FRAME: f64 = 2048.0;
/// Merged frames are requested at half of the link's rate, within these bounds.
const MIN_MERGED_RATE: f64 = 1e6;
const MAX_MERGED_RATE: f64 = 12.5e6;
/// One batch requests at most this much, so a node that lacks the CPU for them finds out before the rest is requested.
const VOTES_BURST_TIME: Duration = Duration::from_millis(60);
const MERGED_TRANSFER_TIME: Duration = Duration::from_millis(300);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FrameResult {
    Applied,
    /// It is the first merged frame of this voter's votes that this process has completed.
    FirstMerged,
    /// It waits or is obsolete.
    Deferred,
    /// The voter must be told to stop this stream.
    Unsubscribe(StreamKind),
    Malformed,
}

#[derive(Default)]
struct Subscription {
    /// The last frame that is applied completely. Its number is 0 if there is none.
    position: StreamPosition,
    /// The number of a merged frame that is applied in part, and a bit for each applied part.
    partial: Option<(u64, u64)>,
    pending: PendingSenders,
    waiting_frames: Vec<(u64, Bytes)>,
    /// Frames after `position` are known to be lost.
    is_behind: bool,
    /// A frame did not decode. A delayed packet from before a change of the tag size causes that in an honest stream.
    has_malformed_frame: bool,
    has_merged_votes: bool,
    is_requested: bool,
    delivered_count: u64,
    /// Unanswered requests. The next is due two round trips after `request_at`.
    request_count: u32,
    request_at: Duration,
    /// At the last request. A lower present value replaces it, because it falls by seconds when a congested link recovers.
    round_trip_time: Duration,
    unsubscribe_at: Duration,
}

pub struct Subscriptions {
    secret: [u8; 32],
    tag_size: TagSize,
    /// [`StreamKind::Reports`] applies to the committee alone, unless `needs_whole_sample` is set.
    kind: StreamKind,
    /// Set while an observer, which gets no votes, awaits the quorum for its recovery.
    pub needs_whole_sample: bool,
    /// Indexed by [`Voter::number`].
    subscriptions: Vec<Subscription>,
    tips: Tips,
    frame: Frame,
    bucket: Bucket,
}

impl Subscriptions {
    pub fn new(sample_secret: [u8; 32], tag_size: TagSize) -> Self {
        let (subscriptions, tips, frame, bucket) = Default::default();
        let secret = blake3::derive_key("nuhaven 2 tag seeds", &sample_secret);
        Self {
            secret,
            tag_size,
            kind: StreamKind::Reports,
            needs_whole_sample: false,
            subscriptions,
            tips,
            frame,
            bucket,
        }
    }

    pub fn set_kind(&mut self, kind: StreamKind) {
        if std::mem::replace(&mut self.kind, kind) != kind {
            self.subscriptions.iter_mut().for_each(|subscription| subscription.is_behind = true);
            self.reset_timeouts();
        }
    }

    /// Returns whether the voter was asked for a stream that is no longer expected, and must be told to stop it.
    pub fn try_unsubscribe(&mut self, now: Duration, voter: Voter) -> bool {
        let is_due = !self.is_expected(voter) && std::mem::take(&mut self.get_subscription(voter).is_requested);
        if is_due {
            self.get_subscription(voter).unsubscribe_at = now + UNSUBSCRIBE_INTERVAL;
        }
        is_due
    }

    /// Sends the outstanding requests again at once.
    pub fn reset_timeouts(&mut self) {
        self.subscriptions
            .iter_mut()
            .for_each(|subscription| (subscription.request_at, subscription.round_trip_time) = Default::default());
    }

    fn get_subscription(&mut self, voter: Voter) -> &mut Subscription {
        let number = usize::from(voter.number);
        self.subscriptions.resize_with(self.subscriptions.len().max(number + 1), Subscription::default);
        &mut self.subscriptions[number]
    }

    fn is_expected(&self, voter: Voter) -> bool {
        self.kind == StreamKind::Votes || self.needs_whole_sample || voter.is_in_committee
    }

    /// The seed survives a restart, so a delayed request of an earlier process changes no tag.
    fn get_tag_seed(&self, member: MemberId) -> TagSeed {
        *blake3::keyed_hash(&self.secret, &member.0.to_le_bytes())
            .as_bytes()
            .first_chunk()
            .expect("a hash has 32 bytes")
    }

    /// Returns whether this process has had the voter's whole state, and whether that was in a stream of votes.
    pub fn get_progress(&self, voter: Voter) -> (bool, bool) {
        let subscription = self.subscriptions.get(usize::from(voter.number));
        subscription
            .map_or((false, false), |subscription| (subscription.position.number > 0, subscription.has_merged_votes))
    }

    /// Returns the highest [`Frame::delivered_count`] that so many voters have sent that one of them is honest.
    /// A voting node needs a quorum instead, or attackers that favor a few honest nodes would stop the votes of all others.
    pub fn get_reported_count(&self, samples: &Samples) -> u64 {
        let select = |threshold: u16, is_counted: fn(&&Voter) -> bool| {
            let subscriptions = samples
                .voters()
                .iter()
                .filter(is_counted)
                .filter_map(|voter| self.subscriptions.get(usize::from(voter.number)));
            let mut counts: Vec<_> = subscriptions.map(|subscription| subscription.delivered_count).collect();
            counts.len().checked_sub(threshold.into()).map_or(0, |rank| *counts.select_nth_unstable(rank).1)
        };
        let thresholds = samples.current().thresholds;
        if self.kind == StreamKind::Votes {
            return select(thresholds.commit_threshold, |_| true);
        }
        let by_sample = select(thresholds.feedback_threshold, |_| true);
        by_sample.max(select(samples.committee().report_threshold, |voter| voter.is_in_committee))
    }

    /// Returns the last frame of `voter` that is applied with all its predecessors. Its number is 0 if there is none.
    pub fn get_applied_position(&self, voter: Voter) -> StreamPosition {
        let subscription = self.subscriptions.get(usize::from(voter.number));
        subscription
            .filter(|subscription| !subscription.has_malformed_frame)
            .map(|subscription| subscription.position)
            .unwrap_or_default()
    }

    /// Requests the voter's whole state again.
    pub fn restart_stream(&mut self, voter: Voter) {
        let subscription = self.get_subscription(voter);
        (subscription.position.number, subscription.partial, subscription.has_merged_votes) = (0, None, false);
    }

    /// Drops the streams of `removed_voters`, which must be all voters if `tag_size` is new. Those that remain in the
    /// sample are asked for their whole state again.
    pub fn remove_voters(&mut self, removed_voters: &[Voter], tag_size: TagSize) {
        self.tag_size = tag_size;
        removed_voters.iter().for_each(|&voter| *self.get_subscription(voter) = Subscription::default());
    }

    /// Compares the position from a probe reply with the applied one. Returns whether this reveals lost frames.
    pub fn handle_position(&mut self, voter: Voter, position: Option<StreamPosition>, is_voting: bool) -> bool {
        let is_expected = self.is_expected(voter);
        let subscription = self.get_subscription(voter);
        let applied = subscription.position;
        let is_current = position.is_some_and(|position| {
            let is_suspended = position.kind == StreamKind::Votes && !is_voting;
            (position.kind, position.stream) == (applied.kind, applied.stream)
                && (position.number <= applied.number || is_suspended)
        });
        is_expected && !is_current && !std::mem::replace(&mut subscription.is_behind, true) && applied.number > 0
    }

    /// `get_round_trip_time` returns `None` for a voter that cannot be asked. Committee members come last when this
    /// node starts to vote, so that their reports continue until the other votes arrive. A voter that has ignored
    /// [`MAX_BACKOFF_EXPONENT`] requests gets no more while `is_in_backoff` holds.
    pub fn poll_requests(
        &mut self,
        now: Duration,
        limits: &Limits,
        voters: &[Voter],
        get_round_trip_time: impl Fn(MemberId) -> Option<Duration>,
        is_in_backoff: impl Fn(MemberId) -> bool,
    ) -> Vec<(MemberId, FrameRequest)> {
        let per_second = (limits.uplink_rate / 2.0).clamp(MIN_MERGED_RATE, MAX_MERGED_RATE);
        // A follower decides nothing until its committee has answered.
        let burst_time = if self.kind == StreamKind::Votes { VOTES_BURST_TIME } else { MERGED_TRANSFER_TIME };
        let (rate, kind, mut requests) =
            (Rate::new(per_second, per_second * burst_time.as_secs_f64()), self.kind, Vec::new());
        let has_base =
            |subscription: &Subscription| subscription.position.kind == kind && subscription.position.number > 0;
        let due = voters.iter().rev().filter_map(|&voter| {
            self.is_expected(voter).then_some(())?;
            if std::mem::take(&mut self.get_subscription(voter).has_malformed_frame) {
                self.restart_stream(voter);
            }
            let subscription = self.get_subscription(voter);
            let needs_request = (!has_base(subscription) || subscription.is_behind)
                && !(subscription.request_count >= MAX_BACKOFF_EXPONENT && is_in_backoff(voter.member));
            let round_trip_time = needs_request.then(|| get_round_trip_time(voter.member))??;
            let due_at = subscription.request_at + 2 * round_trip_time.min(subscription.round_trip_time);
            (now >= due_at).then_some((due_at, voter, round_trip_time))
        });
        // Liars can be due again at once, so the voter that was asked longest ago goes first.
        let mut due: Vec<_> = due.collect();
        due.sort_by_key(|&(due_at, ..)| due_at);
        for (_, voter, round_trip_time) in due {
            let subscription = self.get_subscription(voter);
            let has_base = has_base(subscription);
            let since = if has_base { subscription.position } else { StreamPosition { kind, ..Default::default() } };
            let lost_count =
                subscription.waiting_frames.last().map_or(1, |(number, _)| number.saturating_sub(since.number));
            let complete_size = BYTES_PER_CHAIN * limits.member_count as f64;
            let size = if has_base && subscription.is_requested {
                complete_size.min(BYTES_PER_LOST_FRAME * lost_count as f64)
            } else {
                complete_size
            };
            if !self.bucket.try_take(now, rate, size) {
                break;
            }
            let subscription = self.get_subscription(voter);
            let backoff = (MIN_FRAME_TIMEOUT * (1 << subscription.request_count.min(MAX_BACKOFF_EXPONENT)))
                .min(MAX_FRAME_TIMEOUT);
            let transfer_time = if has_base { Duration::ZERO } else { MERGED_TRANSFER_TIME };
            (subscription.request_at, subscription.round_trip_time) =
                (now + backoff + transfer_time + limits.hop_delay.get_margin(Hops::RoundTrip), round_trip_time);
            subscription.request_count += 1;
            subscription.is_requested = true;
            requests.push((
                voter.member,
                FrameRequest {
                    since,
                    tag_seed: self.get_tag_seed(voter.member),
                    tag_size: self.tag_size,
                    accepts_hop_delay: true,
                },
            ));
        }
        requests
    }

    /// Starts loading what [`Self::handle_frame`] reads first.
    pub fn prefetch_frame(&self, voter: Voter, bytes: &[u8]) {
        self.subscriptions.get(usize::from(voter.number)).into_iter().for_each(prefetch_value);
        prefetch_value(bytes);
    }

    pub fn handle_frame(
        &mut self,
        now: Duration,
        voter: Voter,
        bytes: Bytes,
        binder: &mut Binder,
        table: &mut impl VersionTable,
    ) -> FrameResult {
        let Some(position) = Frame::peek_position(&bytes) else { return FrameResult::Malformed };
        self.get_subscription(voter).delivered_count = Frame::peek_delivered_count(&bytes).unwrap_or(0);
        let is_expected = self.is_expected(voter) && (self.kind == StreamKind::Votes || position.kind == self.kind);
        let subscription = self.get_subscription(voter);
        let applied = subscription.position;
        let is_same_stream = (position.kind, position.stream) == (applied.kind, applied.stream);
        if !is_expected {
            subscription.is_behind |= is_same_stream;
            if now >= subscription.unsubscribe_at {
                subscription.unsubscribe_at = now + UNSUBSCRIBE_INTERVAL;
                return FrameResult::Unsubscribe(position.kind);
            }
        } else if is_same_stream
            && applied.number > 0
            && position.number == applied.number + 1
            && subscription.partial.is_none()
        {
            let result = self.apply_frame(voter, &bytes, binder, table);
            self.apply_waiting_frames(voter, position.number, binder, table);
            return result;
        } else if !(is_same_stream && position.number <= applied.number) && position.kind == self.kind {
            let subscription = self.get_subscription(voter);
            subscription.is_behind = true;
            let waiting = &mut subscription.waiting_frames;
            waiting.push((position.number, Bytes::copy_from_slice(&bytes)));
            while waiting.len() > MAX_WAITING_FRAMES
                || waiting.iter().map(|(_, bytes)| bytes.len()).sum::<usize>() > MAX_WAITING_BYTES
            {
                waiting.remove(0);
            }
        }
        FrameResult::Deferred
    }

    pub fn handle_merged_frame(
        &mut self,
        voter: Voter,
        merged: &MergedFrame,
        binder: &mut Binder,
        table: &mut impl VersionTable,
    ) -> FrameResult {
        let Some(position) = Frame::peek_position(&merged.frame) else { return FrameResult::Malformed };
        let (is_expected, tag_seed) =
            (self.is_expected(voter) && position.kind == self.kind, self.get_tag_seed(voter.member));
        self.get_subscription(voter).delivered_count = Frame::peek_delivered_count(&merged.frame).unwrap_or(0);
        let subscription = &mut self.subscriptions[usize::from(voter.number)];
        let applied = subscription.position;
        let is_same_stream = (position.kind, position.stream) == (applied.kind, applied.stream);
        let partial = subscription.partial.filter(|_| is_same_stream);
        let is_obsolete = is_same_stream && position.number < partial.map_or(applied.number, |(number, _)| number);
        // The parts of one merged frame are interchangeable only if they start from the same frame.
        let expected_since = if is_same_stream { applied.number } else { 0 };
        if !is_expected || subscription.request_count == 0 || is_obsolete || merged.since_number != expected_since {
            return FrameResult::Deferred;
        }
        let parts = partial.filter(|&(number, _)| number == position.number).map_or(0, |(_, parts)| parts);
        if parts >> merged.part_index & 1 == 1 {
            return FrameResult::Deferred;
        }
        if merged.since_number == 0 && partial.is_none() {
            self.tips.clear_voter(voter.number.into());
            subscription.position = StreamPosition { number: 0, ..position };
            binder.start_stream(table, voter, TagKey::new(tag_seed, self.tag_size));
        }
        if parts == 0 && subscription.partial.is_some() {
            // Each request permits one merged frame, of any stream.
            subscription.request_count -= 1;
        }
        let parts = parts | 1 << merged.part_index;
        (subscription.partial, subscription.is_behind) = (Some((position.number, parts)), true);
        let result = self.apply_frame(voter, &merged.frame, binder, table);
        if parts.count_ones() < merged.part_count.into() {
            return result;
        }
        let subscription = self.get_subscription(voter);
        (subscription.partial, subscription.request_count) = (None, 0);
        let is_first =
            position.kind == StreamKind::Votes && !std::mem::replace(&mut subscription.has_merged_votes, true);
        subscription.is_behind = false;
        self.apply_waiting_frames(voter, position.number, binder, table);
        if is_first { FrameResult::FirstMerged } else { result }
    }

    /// Records that frame `number` is applied, and applies the waiting ones that follow it.
    fn apply_waiting_frames(&mut self, voter: Voter, number: u64, binder: &mut Binder, table: &mut impl VersionTable) {
        let subscription = self.get_subscription(voter);
        subscription.position.number = number;
        let mut waiting_frames = std::mem::take(&mut subscription.waiting_frames);
        waiting_frames.sort_by_key(|&(number, _)| number);
        for (number, bytes) in waiting_frames {
            let subscription = self.get_subscription(voter);
            let position = StreamPosition { number, ..subscription.position };
            if Frame::peek_position(&bytes) != Some(position) || number <= subscription.position.number {
                continue;
            }
            subscription.is_behind = number > subscription.position.number + 1;
            if subscription.is_behind {
                subscription.waiting_frames.push((number, bytes));
            } else {
                subscription.position = position;
                self.apply_frame(voter, &bytes, binder, table);
            }
        }
    }

    fn apply_frame(
        &mut self,
        voter: Voter,
        bytes: &[u8],
        binder: &mut Binder,
        table: &mut impl VersionTable,
    ) -> FrameResult {
        let subscription = &mut self.subscriptions[usize::from(voter.number)];
        subscription.pending.load_senders(bytes.len());
        // A frame has a step for about each of its bytes, and a cache line the tips of 64 senders.
        self.tips.table.load_voter(voter.number.into(), 64 * bytes.len());
        if self.frame.decode_from(bytes, self.tag_size, &mut subscription.pending).is_none() {
            subscription.has_malformed_frame = true;
            return FrameResult::Malformed;
        }
        let (frame, tips, number) = (&self.frame, &mut self.tips, usize::from(voter.number));
        let (chain_tags, step_tags) = frame.tags.split_at(frame.chains.len());
        tips.table.add_voter(number);
        for chain in &frame.chains {
            tips.prefetch_sender(chain.tip.sender);
            binder.prefetch_slot(chain.tip);
        }
        binder.start_frame(table, voter);
        for (chain, &tag) in frame.chains.iter().zip(chain_tags) {
            if chain.is_current && tips.set_tip(number, chain.tip) {
                binder.remove_keys(chain.tip.sender);
            }
            let next_index = if chain.ends[3] > 0 { table.get_next_index(chain.tip) } else { 0 };
            let highest_kind = chain.ends.iter().rposition(|&end| end == chain.tip.end());
            if chain.tip.index() >= next_index {
                binder.add_tip(table, voter, chain.tip, tag, highest_kind);
            }
            for (kind, &end) in chain.ends.iter().enumerate() {
                if end > next_index && Some(kind) != highest_kind {
                    binder.add_index(table, voter, chain.tip.with_index(end - 1), kind);
                }
            }
        }
        let tip_kind = frame.position.kind.tip_votes().0.trailing_zeros() as usize;
        binder.add_tips(table, voter, tips, &frame.steps[0], step_tags, tip_kind);
        for (kind, steps) in frame.steps.iter().enumerate().skip(1) {
            binder.add_indexes(table, voter, tips, steps, kind);
        }
        while let Some(sender) = tips.table.move_next_base() {
            binder.remove_keys(sender);
        }
        frame.explicit.iter().for_each(|&(reference, votes)| binder.bind_explicit(table, voter, reference, votes));
        FrameResult::Applied
    }
}
