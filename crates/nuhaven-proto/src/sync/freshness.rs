//! Proves up to which time this node has every stable update. Nothing detects a fault: without a new proof, the last one ages.
//!
//! A round starts when [`super::StreamTimes`] shows that this node has applied what a quorum had sent by some time. Its
//! targets are the slots that an honest member has committed or delivered. Once they are durable here, as records or gaps,
//! the node is current as of that time. Rounds overlap. `docs/bounds.md` has the argument.

use std::collections::VecDeque;
use std::time::Duration;

use crate::flow::Timer;
use crate::timeouts::{LAG_TIMEOUT, RENEWAL_INTERVAL};
use crate::types::Slot;

const ROUND_INTERVAL: Duration = Duration::from_millis(200);
/// They span more than [`LAG_TIMEOUT`]. A further round replaces the newest one.
const MAX_ROUND_COUNT: usize = 32;

/// The last proof. It stays true however late it is read, so another thread can compute the lag from a copy.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Freshness {
    /// The start of the process until the first proof.
    current_as_of: Duration,
    has_proof: bool,
    /// The start of the oldest unfinished round.
    awaited_since: Option<Duration>,
    /// The last proofs were all late, and span more than [`RENEWAL_INTERVAL`]. A packet loss delays only one.
    is_queued: bool,
}

impl Freshness {
    /// Returns whether the node has every update that was stable [`LAG_TIMEOUT`] before `now`.
    pub fn is_current(&self, now: Duration) -> bool {
        self.has_proof && self.get_age(now) <= LAG_TIMEOUT
    }

    /// Returns whether the node has every update that was stable at `time`.
    pub fn is_proven_since(&self, time: Duration) -> bool {
        self.has_proof && self.current_as_of >= time
    }

    pub fn get_age(&self, now: Duration) -> Duration {
        now.saturating_sub(self.current_as_of)
    }

    /// Returns for how long the node has lacked a known target.
    pub fn get_wait_time(&self, now: Duration) -> Duration {
        now.saturating_sub(self.awaited_since.unwrap_or(now))
    }

    /// Returns whether a round has outlasted the time in which the next one is due.
    pub fn is_behind(&self, now: Duration) -> bool {
        self.get_wait_time(now) > RENEWAL_INTERVAL
    }

    /// Returns the age of the proof, or zero if it is valid and no round is overdue. Clients take zero for "up to date", and
    /// a healthy node's proof is up to a [`RENEWAL_INTERVAL`] and a round old.
    pub fn get_overdue_age(&self, now: Duration) -> Duration {
        if self.is_current(now) && !self.is_behind(now) { Duration::ZERO } else { self.get_age(now) }
    }

    /// Returns the lag that clients see. Unlike [`Self::get_overdue_age`], it shows a queue on the path, which delays the
    /// votes as much as the messages, so that no round waits.
    pub fn get_lag(&self, now: Duration) -> Duration {
        if self.is_queued { self.get_age(now) } else { self.get_overdue_age(now) }
    }
}

struct Round {
    quorum_time: Duration,
    started_at: Duration,
    /// The last slot of each chain, unless it is delivered.
    targets: Vec<Slot>,
    /// Once `targets` is empty, the size of the frontier that must be durable.
    delivered_count: Option<u64>,
}

/// The size of this node's frontier.
#[derive(Clone, Copy)]
pub struct DeliveredCounts {
    pub appended: u64,
    pub durable: u64,
}

pub struct ProofRounds {
    freshness: Freshness,
    rounds: VecDeque<Round>,
    quorum_time: Option<Duration>,
    /// Since then, each proof was older than [`RENEWAL_INTERVAL`] when its round finished.
    late_since: Option<Duration>,
    timer: Timer,
}

impl ProofRounds {
    pub fn new(now: Duration) -> Self {
        let freshness = Freshness { current_as_of: now, ..Freshness::default() };
        Self { freshness, rounds: VecDeque::new(), quorum_time: None, late_since: None, timer: Timer::default() }
    }

    pub fn get_freshness(&self) -> Freshness {
        Freshness { awaited_since: self.rounds.front().map(|round| round.started_at), ..self.freshness }
    }

    /// Starts a round if `quorum_time` has advanced. The frames up to that time must be counted in `list_targets`.
    pub fn try_start_round(&mut self, now: Duration, quorum_time: Duration, list_targets: impl FnOnce() -> Vec<Slot>) {
        if Some(quorum_time) > self.quorum_time && self.timer.try_fire(now, ROUND_INTERVAL) {
            self.quorum_time = Some(quorum_time);
            self.rounds.truncate(MAX_ROUND_COUNT - 1);
            self.rounds.push_back(Round {
                quorum_time,
                started_at: now,
                targets: list_targets(),
                delivered_count: None,
            });
        }
    }

    /// Finishes rounds in their order. `is_awaited` says whether a target must still be delivered.
    pub fn finish_rounds(&mut self, now: Duration, counts: DeliveredCounts, is_awaited: impl Fn(Slot) -> bool) {
        for round in &mut self.rounds {
            while round.targets.pop_if(|target| !is_awaited(*target)).is_some() {}
            if !round.targets.is_empty() {
                break;
            }
            round.delivered_count.get_or_insert(counts.appended);
        }
        let is_durable = |round: &mut Round| round.delivered_count.is_some_and(|count| count <= counts.durable);
        while let Some(round) = self.rounds.pop_front_if(is_durable) {
            (self.freshness.current_as_of, self.freshness.has_proof) = (round.quorum_time, true);
            let is_late = now > round.quorum_time + RENEWAL_INTERVAL;
            self.late_since = is_late.then_some(self.late_since.unwrap_or(now));
            self.freshness.is_queued = self.late_since.is_some_and(|time| now > time + RENEWAL_INTERVAL);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::create_slot;

    const SECOND: Duration = Duration::from_secs(1);
    const SYNCED: DeliveredCounts = DeliveredCounts { appended: 0, durable: 0 };

    #[test]
    fn proof_needs_a_round_and_ages_without_further_calls() {
        let mut rounds = ProofRounds::new(Duration::ZERO);
        assert!(!rounds.get_freshness().is_current(SECOND));
        rounds.try_start_round(2 * SECOND, SECOND, Vec::new);
        rounds.finish_rounds(2 * SECOND, SYNCED, |_| true);
        let freshness = rounds.get_freshness();
        assert_eq!([5, 6, 7].map(|time| freshness.get_lag(time * SECOND).as_secs()), [0, 0, 6]);
        assert_eq!([6, 7].map(|time| freshness.is_current(time * SECOND)), [true, false]);
    }

    #[test]
    fn queue_shows_as_lag_until_a_proof_is_on_time() {
        let mut rounds = ProofRounds::new(Duration::ZERO);
        let lags = [(3, 0), (4, 1), (5, 2), (6, 3), (7, 4), (8, 7)].map(|(now, quorum_time)| {
            rounds.try_start_round(now * SECOND, quorum_time * SECOND, Vec::new);
            rounds.finish_rounds(now * SECOND, SYNCED, |_| true);
            rounds.get_freshness().get_lag(now * SECOND).as_secs()
        });
        assert_eq!(lags, [0, 0, 0, 3, 3, 0]);
    }

    #[test]
    fn round_waits_for_the_sync_of_its_targets_but_not_for_later_ones() {
        let mut rounds = ProofRounds::new(Duration::ZERO);
        for index in 1..=3 {
            rounds.try_start_round(index * SECOND, index * SECOND, || vec![create_slot(1, 1, index)]);
        }
        let ages = [(2, 0), (9, 2)].map(|(appended, durable)| {
            rounds.finish_rounds(10 * SECOND, DeliveredCounts { appended, durable }, |target| target.index() > 2);
            rounds.get_freshness().get_age(10 * SECOND).as_secs()
        });
        assert_eq!(ages, [10, 8]);
    }

    #[test]
    fn long_backlog_keeps_a_bounded_number_of_rounds_and_the_newest() {
        let mut rounds = ProofRounds::new(Duration::ZERO);
        for index in 1..=1000 {
            rounds.try_start_round(index * SECOND, index * SECOND, || vec![create_slot(1, 1, index)]);
        }
        assert_eq!(rounds.rounds.len(), MAX_ROUND_COUNT);
        rounds.finish_rounds(1000 * SECOND, SYNCED, |_| false);
        assert_eq!(rounds.get_freshness().get_age(1000 * SECOND), Duration::ZERO);
    }
}
