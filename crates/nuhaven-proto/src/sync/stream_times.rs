//! Bounds, on this node's clock, the time up to which it has applied each voter's frames.
//!
//! A probe's reply names the voter's last frame, so once that is applied, the stream is complete as of the probe's send
//! time. Each later frame carries the voter's clock, which advances that time. A busy voter therefore needs no probe, and
//! a queue on the path cannot hide: it delays the frames, but does not change their times.

use std::time::Duration;

use crate::hop_delay::{HopDelay, Hops};
use crate::sample::{Samples, Voter};
use crate::timeouts::{LAG_TIMEOUT, RENEWAL_INTERVAL};
use crate::types::MemberId;
use crate::wire::{StreamKind, StreamPosition};

/// What a millisecond of a voter's clock takes at least on this node's. NTP slews each by up to 0.05%.
const MIN_REMOTE_MILLISECOND: Duration = Duration::from_micros(999);
/// Beyond the round trip, a probe may wait this long for a batch at either end.
const REPLY_SLACK: Duration = Duration::from_millis(250);

/// Which probes a node can use.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Renewal {
    /// None, because it is known to be behind, and leaves its link to the backlog.
    Suspended,
    /// Only those without which its proof would expire. Under overload, frames are late whatever probe dates them.
    Minimal,
    Precise,
}

#[derive(Clone, Copy)]
struct LastFrame {
    stream: u32,
    sent_at_ms: u16,
    /// The earliest time at which it can have been sent.
    min_send_time: Duration,
    applied_at: Duration,
}

#[derive(Clone, Copy, Default)]
struct StreamTime {
    /// By [`StreamKind`]. Every frame that the voter had sent by this time is applied.
    complete_as_of: [Option<Duration>; 2],
    /// A reply's position that is not applied yet, and the send time of its probe.
    awaited: Option<(StreamPosition, Duration)>,
    /// By [`StreamKind`], the first request for a merged frame since the last one was applied.
    requested_at: [Option<Duration>; 2],
    last_frame: Option<LastFrame>,
    /// Whether its last reply was counted. Reports come from members that follow or recover too.
    is_counted: Option<bool>,
    probed_at: Option<Duration>,
}

fn has_reached(position: StreamPosition, other: StreamPosition) -> bool {
    (position.kind, position.stream) == (other.kind, other.stream) && position.number >= other.number
}

impl StreamTime {
    fn apply_position(&mut self, applied: StreamPosition) {
        if let Some((position, probed_at)) = self.awaited.take_if(|(position, _)| has_reached(applied, *position)) {
            let time = &mut self.complete_as_of[position.kind as usize];
            *time = Some(probed_at).max(*time);
        }
    }
}

#[derive(Default)]
pub struct StreamTimes {
    /// Indexed by [`Voter::number`].
    streams: Vec<StreamTime>,
    quorum_time: Option<Duration>,
    /// The last time at which this node had no use for a renewal.
    suspended_at: Duration,
}

impl StreamTimes {
    fn get_stream(&mut self, voter: Voter) -> &mut StreamTime {
        let number = usize::from(voter.number);
        self.streams.resize(self.streams.len().max(number + 1), StreamTime::default());
        &mut self.streams[number]
    }

    pub fn remove_voters(&mut self, removed_voters: &[Voter]) {
        removed_voters.iter().for_each(|&voter| *self.get_stream(voter) = StreamTime::default());
    }

    pub fn record_probe(&mut self, now: Duration, voter: Voter) {
        self.get_stream(voter).probed_at = Some(now);
    }

    /// Records whether the last reply shows a member that counts toward the quorum.
    pub fn set_counted(&mut self, voter: Voter, is_counted: bool) {
        self.get_stream(voter).is_counted = Some(is_counted);
    }

    /// Records the `position` in a counted reply. `applied` is the voter's last applied frame.
    pub fn record_reply(
        &mut self,
        voter: Voter,
        probed_at: Duration,
        position: StreamPosition,
        applied: StreamPosition,
    ) {
        let stream = self.get_stream(voter);
        stream.apply_position(applied);
        // A node that is always a frame behind would never reach a position that each reply replaces.
        if stream.awaited.is_none_or(|(awaited, _)| awaited == position || !has_reached(position, awaited)) {
            // The nonce wraps after 71 minutes, for which a reply can wait in the socket of a paused process.
            stream.awaited = stream.probed_at.map(|last_probed_at| (position, probed_at.min(last_probed_at)));
            stream.apply_position(applied);
        }
    }

    pub fn record_request(&mut self, now: Duration, voter: Voter, kind: StreamKind) {
        self.get_stream(voter).requested_at[kind as usize].get_or_insert(now);
    }

    /// Records that a part of the merged frame at `position` is applied. Such a frame is complete as of its request, and a
    /// node that alternates between voting and following may get no other.
    pub fn record_merged_frame(&mut self, voter: Voter, position: StreamPosition, applied: StreamPosition) {
        let (stream, kind) = (self.get_stream(voter), position.kind as usize);
        if has_reached(applied, position) {
            let requested_at = stream.requested_at[kind].take().filter(|_| stream.is_counted == Some(true));
            stream.complete_as_of[kind] = stream.complete_as_of[kind].max(requested_at);
        }
    }

    /// Records that the frame at `position` is applied, directly after its predecessor.
    pub fn record_frame(&mut self, now: Duration, voter: Voter, position: StreamPosition, sent_at_ms: u16) {
        let stream = self.get_stream(voter);
        let last_frame = stream.last_frame.take().filter(|frame| frame.stream == position.stream);
        // A wrap of the voter's clock only lowers the result.
        let by_clock = last_frame
            .map(|frame| {
                frame.min_send_time + MIN_REMOTE_MILLISECOND * sent_at_ms.wrapping_sub(frame.sent_at_ms).into()
            })
            .filter(|&time| time <= now);
        let time = &mut stream.complete_as_of[position.kind as usize];
        if let Some(min_send_time) = by_clock.max(*time)
            && (position.kind == StreamKind::Votes || stream.is_counted == Some(true))
        {
            *time = Some(min_send_time);
            stream.last_frame = Some(LastFrame { stream: position.stream, sent_at_ms, min_send_time, applied_at: now });
        }
        stream.apply_position(position);
    }

    /// Returns the latest time as of which the votes of a quorum of the sample are applied, or the reports of the same share
    /// of the committee. `get_applied` returns a voter's last applied frame, or `None` if its votes were dropped.
    pub fn update_quorum_time(
        &mut self,
        now: Duration,
        own_id: MemberId,
        samples: &Samples,
        get_applied: impl Fn(Voter) -> Option<StreamPosition>,
    ) -> Option<Duration> {
        let [mut vote_times, mut report_times] = [Vec::new(), Vec::new()];
        for &voter in samples.voters() {
            let times = match get_applied(voter) {
                _ if voter.member == own_id => [Some(now); 2],
                Some(applied) => {
                    self.get_stream(voter).apply_position(applied);
                    self.get_stream(voter).complete_as_of
                }
                None => continue,
            };
            vote_times.extend(times[StreamKind::Votes as usize]);
            report_times.extend(times[StreamKind::Reports as usize].filter(|_| voter.is_in_committee));
        }
        let select_time = |mut times: Vec<Duration>, quorum_size: usize| {
            times.len().checked_sub(quorum_size).map(|rank| *times.select_nth_unstable(rank).1)
        };
        self.quorum_time = select_time(vote_times, samples.current().thresholds.commit_threshold.into())
            .max(select_time(report_times, samples.get_committee_quorum_size()));
        self.quorum_time
    }

    /// Lists the `voters` to probe now: once per [`RENEWAL_INTERVAL`], those whose frames do not keep their time recent.
    /// Each comes with whether it is responsive.
    ///
    /// While the quorum's time is overdue, silent voters are retried, for [`LAG_TIMEOUT`] after that time or after the last
    /// call with [`Renewal::Suspended`]. Voters whose frames arrive late are not, so an overload causes no more probes than an idle network.
    /// No probe makes a time more recent than the queues allow, so `hop_delay` extends the intervals, but never a proof.
    pub fn list_due_probes(
        &mut self,
        now: Duration,
        voters: impl Iterator<Item = (Voter, bool)>,
        round_trip_time: Duration,
        hop_delay: HopDelay,
        renewal: Renewal,
    ) -> Vec<MemberId> {
        if renewal == Renewal::Suspended {
            self.suspended_at = now;
            return Vec::new();
        }
        let is_older = |time: Option<Duration>, age: Duration| time.is_none_or(|time| now >= time + age);
        let margin = hop_delay.get_margin(Hops::RoundTrip);
        // The replies are due after `RENEWAL_INTERVAL`, so that a satellite link leaves a round as much time as any other.
        let interval = RENEWAL_INTERVAL - round_trip_time.min(RENEWAL_INTERVAL / 2) + margin;
        let retry_delay = interval.min(round_trip_time + REPLY_SLACK + margin);
        let may_retry = is_older(self.quorum_time, RENEWAL_INTERVAL)
            && !is_older(self.quorum_time.max(Some(self.suspended_at)), LAG_TIMEOUT);
        let needs_all_voters = is_older(self.quorum_time, RENEWAL_INTERVAL * 3 / 2);
        let is_due = |&(voter, is_responsive): &(Voter, bool)| {
            let StreamTime { complete_as_of, last_frame, is_counted, probed_at, .. } = *self.get_stream(voter);
            let is_outdated = is_older(complete_as_of[0].max(complete_as_of[1]), interval);
            match last_frame.filter(|frame| now < frame.applied_at + RENEWAL_INTERVAL + margin) {
                // The first frame after a silence is dated by the earlier probe, and so are its successors until the next.
                Some(frame) => {
                    let is_imprecise =
                        renewal == Renewal::Precise && frame.applied_at > frame.min_send_time + 2 * retry_delay;
                    (is_outdated || is_imprecise) && is_older(probed_at, RENEWAL_INTERVAL + margin)
                }
                // A member that follows, recovers or is about to return has no capacity to spare.
                None if (is_counted == Some(false) || !is_responsive) && !needs_all_voters => false,
                None => is_outdated && is_older(probed_at, if may_retry { retry_delay } else { interval }),
            }
        };
        voters.filter(is_due).map(|(voter, _)| voter.member).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::{create_key, create_roster};

    const ROUND_TRIP_TIME: Duration = Duration::from_millis(50);

    /// An observer of ten voters, whose quorum is seven.
    struct TestStreams {
        times: StreamTimes,
        samples: Samples,
        applied_number: u64,
    }

    fn create_position(number: u64) -> StreamPosition {
        StreamPosition { kind: StreamKind::Votes, stream: 1, number }
    }

    impl TestStreams {
        fn new() -> Self {
            let samples = Samples::new(&create_key(0), &create_roster(10));
            Self { times: StreamTimes::default(), samples, applied_number: 1 }
        }

        fn answer_probes(&mut self, voter_count: usize, probed_at_ms: u64, number: u64) {
            let (probed_at, applied) = (Duration::from_millis(probed_at_ms), create_position(self.applied_number));
            for &voter in &self.samples.voters()[..voter_count] {
                self.times.record_probe(probed_at, voter);
                self.times.set_counted(voter, true);
                self.times.record_reply(voter, probed_at, create_position(number), applied);
            }
        }

        fn apply_frames(&mut self, now_ms: u64, sent_at_ms: u16) {
            self.applied_number += 1;
            for &voter in self.samples.voters() {
                let position = create_position(self.applied_number);
                self.times.record_frame(Duration::from_millis(now_ms), voter, position, sent_at_ms);
            }
        }

        fn get_quorum_time_ms(&mut self) -> Option<u128> {
            let get_applied = |_| Some(create_position(self.applied_number));
            let time = self.times.update_quorum_time(Duration::MAX, MemberId(99), &self.samples, get_applied);
            time.map(|time| time.as_millis())
        }

        fn send_probes(&mut self, now_ms: u64) -> usize {
            let (now, voters) = (Duration::from_millis(now_ms), self.samples.voters().to_vec());
            self.get_quorum_time_ms();
            let members = self.times.list_due_probes(
                now,
                voters.into_iter().map(|voter| (voter, true)),
                ROUND_TRIP_TIME,
                HopDelay::default(),
                Renewal::Precise,
            );
            members.iter().for_each(|&member| self.times.record_probe(now, self.samples.get_voter(member).unwrap()));
            members.len()
        }
    }

    #[test]
    fn quorum_time_needs_the_replies_of_a_quorum_and_their_frames() {
        let mut streams = TestStreams::new();
        streams.apply_frames(500, 0);
        streams.answer_probes(6, 1000, 2);
        assert_eq!(streams.get_quorum_time_ms(), None);
        streams.answer_probes(7, 2000, 2);
        streams.answer_probes(10, 3000, 3);
        assert_eq!(streams.get_quorum_time_ms(), Some(2000));
        streams.apply_frames(9000, 0);
        assert_eq!(streams.get_quorum_time_ms(), Some(3000));
    }

    #[test]
    fn reports_count_only_from_a_quorum_of_the_committee() {
        let (mut times, samples) = (StreamTimes::default(), Samples::new(&create_key(0), &create_roster(600)));
        let position = StreamPosition { kind: StreamKind::Reports, ..create_position(1) };
        let (committee, others): (Vec<Voter>, Vec<_>) =
            samples.voters().iter().partition(|voter| voter.is_in_committee);
        let thresholds = samples.current().thresholds;
        let share = usize::from(thresholds.commit_threshold) * committee.len();
        let expected_count = others.len() + share.div_ceil(thresholds.sample_size.into());
        let has_quorum = |voter: &Voter| {
            times.record_probe(Duration::ZERO, *voter);
            times.record_reply(*voter, Duration::ZERO, position, position);
            times.update_quorum_time(Duration::ZERO, MemberId(600), &samples, |_| Some(position)).is_some()
        };
        assert!(!others.is_empty(), "precondition: the committee is smaller than the sample");
        assert_eq!(others.iter().chain(&committee).position(has_quorum), Some(expected_count - 1));
    }

    #[test]
    fn whole_merged_frame_is_as_recent_as_its_first_request() {
        let mut streams = TestStreams::new();
        streams.answer_probes(10, 0, 1);
        for (requested_at_ms, applied_number, expected_ms) in [(1000, 1, 0), (2000, 5, 1000), (3000, 5, 3000)] {
            for &voter in streams.samples.voters() {
                streams.times.record_request(Duration::from_millis(requested_at_ms), voter, StreamKind::Votes);
                streams.times.record_merged_frame(voter, create_position(5), create_position(applied_number));
            }
            assert_eq!(streams.get_quorum_time_ms(), Some(expected_ms));
        }
    }

    #[test]
    fn frames_advance_the_time_by_the_clock_of_their_voter_however_late_they_arrive() {
        let mut streams = TestStreams::new();
        streams.answer_probes(10, 1000, 1);
        streams.apply_frames(1100, u16::MAX);
        streams.apply_frames(30_000, 1999);
        assert_eq!(streams.get_quorum_time_ms(), Some(2998));
        streams.apply_frames(30_100, 60_000);
        assert_eq!(streams.get_quorum_time_ms(), Some(2998), "a time in the future is ignored");
    }

    #[test]
    fn busy_voters_get_no_probes_and_late_ones_no_more_than_idle_ones() {
        let probe_counts = [Some(100), Some(50), None].map(|clock_step_ms| {
            let (mut streams, mut probe_count) = (TestStreams::new(), 0);
            streams.answer_probes(10, 0, 1);
            for step in 1..=200 {
                clock_step_ms.inspect(|step_ms| streams.apply_frames(100 * u64::from(step), step_ms * step));
                let count = streams.send_probes(100 * u64::from(step));
                probe_count += count;
                streams.answer_probes(if clock_step_ms.is_none() { count } else { 0 }, 100 * u64::from(step), 1);
            }
            probe_count
        });
        assert_eq!(probe_counts, [0, 100, 100]);
    }

    #[test]
    fn member_that_does_not_vote_is_probed_only_if_the_others_form_no_quorum() {
        let mut streams = TestStreams::new();
        streams.answer_probes(10, 0, 1);
        streams.times.set_counted(streams.samples.voters()[9], false);
        assert_eq!([2000, 2500, 3000].map(|now_ms| streams.send_probes(now_ms)), [9, 9, 10]);
    }

    #[test]
    fn lost_probes_are_retried_until_the_proof_has_expired() {
        let mut streams = TestStreams::new();
        streams.answer_probes(10, 0, 1);
        let times_ms = Vec::from_iter((0..9000).step_by(500).filter(|&now_ms| streams.send_probes(now_ms) > 0));
        assert_eq!(times_ms, [2000, 2500, 3000, 3500, 4000, 4500, 6500, 8500]);
    }
}
