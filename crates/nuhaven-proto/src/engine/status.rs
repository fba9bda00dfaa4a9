//! Read-only views of the engine.

use std::time::Duration;

use super::{Counters, Engine, Mode, NodeState, Now, PeerStatus, Problem, Status};
use crate::flow::TrafficRates;
use crate::roster::{Role, RosterHistory};
use crate::sync::OutageProgress;
use crate::types::{MemberId, MessageId, Slot};

/// A sender counts as throttled if a message has waited this long for its window.
const THROTTLE_DELAY: Duration = Duration::from_secs(1);

impl Engine {
    pub fn member_id(&self) -> MemberId {
        self.member_id
    }

    pub fn rosters(&self) -> &RosterHistory {
        &self.rosters
    }

    /// This node's sample under the current roster.
    pub fn sample(&self) -> &[MemberId] {
        self.broadcast.samples().current().members()
    }

    pub fn durable_batch(&self) -> u64 {
        self.durability.last_durable()
    }

    /// Returns whether a member has committed or delivered the undelivered message `id`. An earlier process of this node may
    /// then have delivered it too, so "not found" would be a wrong answer.
    pub fn is_reported_as_delivered(&self, id: MessageId) -> bool {
        self.broadcast.has_delivery_report(id) || self.find_unsynced_delivery(id).is_some()
    }

    pub fn mode(&self) -> Mode {
        if self.needs_upgrade() {
            Mode::Disconnected
        } else if self.recovery.is_some() {
            Mode::Recovering
        } else if self.liveness.is_disconnected() || self.confirmation.is_overdue(self.now.monotonic) {
            Mode::Disconnected
        } else if self.following.is_observer {
            Mode::Observing
        } else if self.following.is_following() {
            Mode::Following
        } else {
            Mode::Voting
        }
    }

    pub fn state(&self) -> NodeState {
        match self.mode() {
            Mode::Recovering => NodeState::Recovering,
            Mode::Disconnected => NodeState::CutOff,
            Mode::Voting | Mode::Following | Mode::Observing => NodeState::Ready,
        }
    }

    /// The state for publishing. A node that recovers only other senders' messages already signs.
    pub fn get_sender_state(&self) -> NodeState {
        match self.state() {
            NodeState::Recovering if self.may_sign() && !self.liveness.is_disconnected() => NodeState::Ready,
            state => state,
        }
    }

    pub fn get_status(&self) -> Status {
        let (now, (outbox_messages, outbox_bytes)) = (self.now.monotonic, self.publisher.get_outbox_size());
        let (lag, backlog_messages) = self.compute_lag();
        Status {
            state: self.state(),
            mode: self.mode(),
            problems: self.list_problems(),
            is_throttled: self.state() == NodeState::Ready && self.publisher.get_send_delay(now) > Some(THROTTLE_DELAY),
            lag,
            backlog_messages,
            sample_size: self.sample().len(),
            responsive_sample_size: self.liveness.responsive_count(),
            subscriber_count: self.announcer.subscriber_count() + self.observer_feed.announcer.subscriber_count(),
            outbox_messages,
            outbox_bytes,
            tracked_messages: self.broadcast.version_count(),
            cache_bytes: self.relay.held_bytes(),
            counters: self.get_counters(),
        }
    }

    /// Ends the lag of a pause or a disconnection once its backlog is delivered.
    pub(super) fn maintain_outage(&mut self) {
        if self.state() == NodeState::CutOff {
            self.outage.record_interruption(self.timers.ready_at);
        } else if self.outage.is_open() {
            let samples = self.broadcast.samples();
            let backlogs = self.list_backlogs();
            // A delivery leaves the backlog before it is durable.
            let has_backlog = backlogs.iter().any(|&(_, count)| count > 0);
            let progress = OutageProgress {
                has_quorum: self.confirmation.is_confirmed()
                    && self.subscriptions.has_current_quorum(samples, self.member_id),
                has_stragglers: self.subscriptions.count_behind(samples.voters(), self.member_id) > 0,
                backlog_age: backlogs.iter().map(|&(age, _)| age).max().filter(|_| has_backlog).unwrap_or_default(),
            };
            self.outage.update_progress(self.now.monotonic, progress);
        }
    }

    /// Lists for how long, and by how many messages, this node is behind by each measure.
    fn list_backlogs(&self) -> [(Duration, u64); 3] {
        let (now, backlog) = (self.now.monotonic, self.broadcast.backlog());
        let held_outputs = self.durability.iter_held_outputs();
        let unsynced_counts = held_outputs.map(|outputs| outputs.deliveries.len() as u64 + outputs.skipped_count);
        // A delivery alone causes no frame, so only commit votes show the last messages before an idle period.
        [
            (self.following.get_lag(now), backlog.delivered.max(backlog.committed)),
            (self.broadcast.compute_missing_time(), backlog.committed.max(backlog.delivered)),
            // Clients can read a delivery or a gap only after its sync.
            (self.durability.get_sync_delay(now), unsynced_counts.sum()),
        ]
    }

    /// Returns for how long, and by how many messages, this node is behind.
    fn compute_lag(&self) -> (Duration, u64) {
        let now = self.now.monotonic;
        if self.state() != NodeState::Ready {
            return (now - self.timers.ready_at, self.broadcast.backlog().delivered);
        }
        let (lag, count) = self
            .list_backlogs()
            .into_iter()
            .filter(|&(lag, count)| lag > self.limits.stall_timeout && count > 0)
            .max()
            .unwrap_or_default();
        let lag = lag.max(self.outage.get_lag(now));
        // No backlog shows the messages whose votes still wait in a link's queue.
        let honest_count = self.get_min_honest_count();
        let transit_delay = self.transit_delays.compute_reported_delay(now, honest_count.into());
        let transit_delay =
            transit_delay.max(self.liveness.compute_queue_delay(self.broadcast.samples(), honest_count.into()));
        (if transit_delay > self.limits.stall_timeout { lag.max(transit_delay) } else { lag }, count)
    }

    /// Returns the rates of the messages of `sender` that this node has stored up to `now`, apart from history.
    pub fn get_traffic(&self, now: Now, sender: MemberId) -> TrafficRates {
        self.traffic.get_rates(now.monotonic, sender)
    }

    pub fn get_counters(&self) -> Counters {
        let relay = self.relay.get_counters();
        Counters {
            published_messages: self.publisher.signed_count,
            carried_messages: self.publisher.carried_count,
            invalid_signatures: self.counters.invalid_signatures + self.payloads.invalid_offer_count,
            skipped_pushes: relay.skipped_pushes,
            decoded_units: relay.decoded_units,
            corrupt_units: relay.corrupt_units,
            regenerated_shards: relay.regenerated_shards,
            requested_shards: relay.requested_shards,
            pull_timeouts: self.requester.timeout_count,
            expired_pulls: self.responder.expired_count,
            following_starts: self.following.start_count,
            ..self.counters.clone()
        }
    }

    fn list_problems(&self) -> Vec<Problem> {
        let (voting_count, sample_size) = (self.liveness.voting_count(), self.sample().len());
        let required_count = self.get_required_voter_count();
        let has_window_room =
            self.broadcast.has_window_room(*Slot::range_of(self.member_id).end(), self.publisher.signing_key());
        let problems = [
            self.roster_sync.get_required_upgrade(&self.rosters).map(Problem::UpgradeRequired),
            self.get_send_error().map(Problem::CannotSign),
            self.find_roster_fork().map(Problem::RosterFork),
            (voting_count < required_count).then_some(Problem::NoQuorum { voting_count, sample_size, required_count }),
            (!has_window_room).then_some(Problem::WindowExhausted),
            self.publisher.find_stalled().filter(|_| voting_count >= required_count).map(Problem::OutboxStalled),
            Some(self.publisher.count_failed()).filter(|&count| count > 0).map(Problem::FailedUpdates),
        ];
        problems.into_iter().flatten().collect()
    }

    /// Lists the other active members.
    pub fn list_peers(&self) -> Vec<PeerStatus> {
        let (now, members) = (self.now.monotonic, self.rosters.current().roster().active_ids());
        let statuses = members.filter(|&member| member != self.member_id).map(|member| {
            let heard_at = self.liveness.get_heard_time(member);
            PeerStatus {
                member,
                is_in_sample: self.broadcast.samples().current().contains(member),
                is_subscriber: self.announcer.is_subscriber(member)
                    || self.observer_feed.announcer.is_subscriber(member),
                is_source: self.relay.is_source(member),
                is_recipient: self.relay.is_recipient(member),
                is_responsive: match self.get_role(member) {
                    Role::Voter => heard_at.is_some() && self.liveness.is_responsive(now, member),
                    Role::Observer => self.liveness.has_recent_keepalive(now, member),
                },
                idle_time: heard_at.map(|heard_at| now - heard_at),
                round_trip_time: self.liveness.get_round_trip_time(member),
            }
        });
        statuses.collect()
    }
}
