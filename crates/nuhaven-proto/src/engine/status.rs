//! Read-only views of the engine.

use std::time::Duration;

use super::{Counters, Engine, Mode, NodeState, Now, PeerStatus, Problem, Status};
use crate::flow::TrafficRates;
use crate::roster::{Role, RosterHistory};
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

    pub fn is_fetching_state(&self) -> bool {
        self.current_state.as_ref().is_some_and(|state| state.is_fetching())
    }

    pub fn get_status(&self) -> Status {
        let (now, (outbox_messages, outbox_bytes)) = (self.now.monotonic, self.publisher.get_outbox_size());
        let freshness = self.get_freshness();
        Status {
            state: self.state(),
            mode: self.mode(),
            problems: self.list_problems(),
            is_throttled: self.state() == NodeState::Ready && self.publisher.get_send_delay(now) > Some(THROTTLE_DELAY),
            is_fetching_state: self.is_fetching_state(),
            lag: if self.state() == NodeState::Ready { freshness.get_overdue_age(now) } else { freshness.get_age(now) },
            backlog_messages: self.count_backlog(),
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

    /// Returns the number of messages that an honest member has committed and clients cannot read, unless it is just those in flight.
    fn count_backlog(&self) -> u64 {
        let (now, freshness) = (self.now.monotonic, self.get_freshness());
        let is_behind = self.state() != NodeState::Ready
            || !freshness.get_overdue_age(now).is_zero()
            || freshness.get_wait_time(now) > self.limits.stall_timeout;
        if is_behind { self.broadcast.backlog().committed + self.count_unsynced_slots() } else { 0 }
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
            Some(self.damaged.count_awaited()).filter(|&count| count > 0).map(Problem::DamagedMessages),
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
