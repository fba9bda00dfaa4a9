//! The phases of a start. A process cannot tell a restart from a restored or empty disk, so before it votes or answers a fence:
//!
//! 1. A quorum of its sample sends its whole state.
//! 2. It delivers what an honest member reported as delivered.
//! 3. It asks once more for what single members reported or voted for.
//! 4. The result is on disk, and so readable by clients.
//!
//! If phase 2 waits only for pruned history, the process fetches what single members vote for, and then already votes.
//! If it waits only for other senders' messages, the process runs phase 3 for its own, and then already fences and signs.
//! That needs only the quorum's delivery reports. A process with a backlog and an update to send requests those, because it
//! gets no votes, and so cannot end phase 1, until it has caught up.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::timeouts::{HINT_TIMEOUT, STRAGGLER_TIMEOUT};
use crate::types::{MemberId, Slot};

const MAX_HINT_ATTEMPTS: u8 = 2;
/// Under load, hundreds of members name the same new messages, so a first round asks only so many for each slot.
const FIRST_ROUND_MEMBER_COUNT: usize = 2;

/// A run of phase 3, by what its end allows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HintRound {
    /// It starts once every pending target of phase 2 waits for pruned history.
    Voting,
    /// For this member's own slots, once phase 2 is complete for them.
    Signing,
    /// It runs in full once phase 2 is complete, even if [`Self::Voting`] has run.
    Final,
}

#[derive(Default)]
pub struct Recovery {
    vote_quorum: Quorum,
    /// `None` until [`Self::request_reports`].
    report_quorum: Option<Quorum>,
    /// The slots of phase 2. `None` until phase 1 is complete.
    targets: Option<Vec<Slot>>,
    pending_targets: Vec<Slot>,
    /// The last started round, other than [`HintRound::Signing`].
    round: Option<HintRound>,
    hints: HintAttempts,
    own_hints: HintAttempts,
    /// The unbound votes at the start of `round`. An earlier process of this node has voted for no later message.
    claimed_tips: Option<Vec<(MemberId, Slot)>>,
    /// The batch that ends phase 4.
    final_batch: Option<u64>,
    may_vote: bool,
    may_sign: bool,
}

/// The wait for the answers of a quorum of the sample, and then briefly for those of its other responsive members.
#[derive(Default)]
struct Quorum {
    reached_at: Option<Duration>,
    is_complete: bool,
}

impl Quorum {
    /// Returns `is_complete`.
    fn record_answers(&mut self, now: Duration, has_quorum: bool, has_stragglers: bool) -> bool {
        self.is_complete |=
            has_quorum && (now >= *self.reached_at.get_or_insert(now) + STRAGGLER_TIMEOUT || !has_stragglers);
        self.is_complete
    }
}

#[derive(Default)]
struct HintAttempts {
    started_at: Option<Duration>,
    sent_at: Option<Duration>,
    attempt_counts: BTreeMap<(MemberId, Slot), u8>,
}

impl Recovery {
    pub fn may_vote(&self) -> bool {
        self.may_vote
    }

    pub fn may_sign(&self) -> bool {
        self.may_sign
    }

    pub fn has_pending_targets(&self) -> bool {
        !self.pending_targets.is_empty()
    }

    pub fn awaits_quorum(&self) -> bool {
        self.targets.is_none()
    }

    pub fn request_reports(&mut self) {
        self.report_quorum.get_or_insert_default();
    }

    /// Returns whether this node needs the delivery reports of its whole sample in order to sign.
    pub fn awaits_reports(&self) -> bool {
        self.awaits_quorum() && self.report_quorum.as_ref().is_some_and(|quorum| !quorum.is_complete)
    }

    pub fn record_reports(&mut self, now: Duration, has_quorum: bool, has_stragglers: bool) {
        self.report_quorum.iter_mut().for_each(|quorum| _ = quorum.record_answers(now, has_quorum, has_stragglers));
    }

    /// Advances phases 1 and 2. `is_pending` says whether a target must still be waited for. No target becomes pending
    /// again after the start of [`HintRound::Final`].
    pub fn update_targets(
        &mut self,
        now: Duration,
        has_quorum: bool,
        has_stragglers: bool,
        list_targets: impl FnOnce() -> Vec<Slot>,
        is_pending: impl Fn(Slot) -> bool,
    ) {
        if self.vote_quorum.record_answers(now, has_quorum, has_stragglers) && self.round != Some(HintRound::Final) {
            let targets = self.targets.get_or_insert_with(list_targets);
            self.pending_targets = targets.iter().copied().filter(|&target| is_pending(target)).collect();
        }
    }

    /// `pruned_chains` are those that wait for pruned history.
    pub fn needs_voting_round(&self, pruned_chains: &BTreeSet<Slot>) -> bool {
        !self.may_vote
            && !self.pending_targets.is_empty()
            && self.pending_targets.iter().all(|target| pruned_chains.contains(&target.chain()))
    }

    pub fn needs_signing_round(&self) -> bool {
        let has_reports = self.report_quorum.as_ref().is_some_and(|quorum| quorum.is_complete);
        !self.may_sign && (self.has_pending_targets() || (has_reports && self.awaits_quorum()))
    }

    pub fn poll_needs_final_round(&self) -> bool {
        self.targets.is_some() && self.pending_targets.is_empty() && self.final_batch.is_none()
    }

    /// Starts or continues `round`, and returns the result of `list_tips` at its start.
    pub fn get_claimed_tips(
        &mut self,
        round: HintRound,
        list_tips: impl FnOnce() -> Vec<(MemberId, Slot)>,
    ) -> &[(MemberId, Slot)] {
        if self.round.replace(round) != Some(round) {
            (self.hints, self.claimed_tips) = Default::default();
        }
        self.claimed_tips.get_or_insert_with(list_tips)
    }

    /// Returns which of `hints` to request from their members now, or `None` when `round` is complete.
    pub fn poll_hints(
        &mut self,
        now: Duration,
        response_time: Duration,
        round: HintRound,
        hints: BTreeMap<MemberId, Vec<Slot>>,
    ) -> Option<BTreeMap<MemberId, Vec<Slot>>> {
        let due_hints = match round {
            HintRound::Signing => self.own_hints.poll_hints(now, response_time, hints),
            _ if self.final_batch.is_some() => None,
            HintRound::Voting | HintRound::Final => self.hints.poll_hints(now, response_time, hints),
        };
        self.may_vote |= round == HintRound::Voting && due_hints.is_none();
        self.may_sign |= round == HintRound::Signing && due_hints.is_none();
        due_hints
    }

    /// The targets that are pending although this node already votes.
    pub fn get_bypassed_targets(&self) -> &[Slot] {
        if self.may_vote { &self.pending_targets } else { &[] }
    }

    /// Starts phase 4.
    pub fn set_final_batch(&mut self, batch: u64) {
        self.final_batch = Some(batch);
    }

    pub fn is_complete(&self, durable_batch: u64) -> bool {
        self.final_batch.is_some_and(|batch| batch <= durable_batch)
    }
}

impl HintAttempts {
    /// Returns which of the slots to request from their members now, or `None` when phase 3 is complete.
    /// The deadlines follow `response_time`, which falls by seconds when a congested link recovers.
    fn poll_hints(
        &mut self,
        now: Duration,
        response_time: Duration,
        mut hints: BTreeMap<MemberId, Vec<Slot>>,
    ) -> Option<BTreeMap<MemberId, Vec<Slot>>> {
        if self.sent_at.is_none()
            && let Some(first_round) = select_first_round(&hints)
        {
            (self.sent_at, self.started_at) = (Some(now), Some(now + response_time));
            return Some(first_round);
        }
        if hints.is_empty() || now >= *self.started_at.get_or_insert(now) + HINT_TIMEOUT + response_time {
            return None;
        }
        if self.sent_at.is_some_and(|sent_at| now < sent_at + response_time) {
            return Some(BTreeMap::new());
        }
        hints.retain(|&member, slots| {
            let attempt_count = self.attempt_counts.entry((member, slots[0])).or_default();
            *attempt_count += 1;
            *attempt_count <= MAX_HINT_ATTEMPTS
        });
        self.sent_at = Some(now);
        (!hints.is_empty()).then_some(hints)
    }
}

/// Returns `hints` with at most [`FIRST_ROUND_MEMBER_COUNT`] members per slot, unless that omits nothing.
fn select_first_round(hints: &BTreeMap<MemberId, Vec<Slot>>) -> Option<BTreeMap<MemberId, Vec<Slot>>> {
    let (mut member_counts, mut selected) = (BTreeMap::<Slot, usize>::new(), hints.clone());
    selected.retain(|_, slots| {
        slots.retain(|&slot| {
            *member_counts.entry(slot).and_modify(|count| *count += 1).or_insert(1) <= FIRST_ROUND_MEMBER_COUNT
        });
        !slots.is_empty()
    });
    (selected != *hints).then_some(selected)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::create_slot;

    #[test]
    fn liar_delays_the_recovery_by_two_attempts() {
        let (mut round, response_time) = (HintAttempts::default(), Duration::from_millis(100));
        let hints = BTreeMap::from([(MemberId(1), vec![create_slot(2, 1, 0)])]);
        let results = [0, 1, 2].map(|step| round.poll_hints(response_time * step, response_time, hints.clone()));
        assert_eq!(results, [Some(hints.clone()), Some(hints), None]);
    }

    #[test]
    fn slot_that_many_members_name_is_requested_from_two_and_then_twice_from_all() {
        let (mut round, response_time) = (HintAttempts::default(), Duration::from_millis(100));
        let hints = BTreeMap::from_iter((0..5).map(|member| (MemberId(member), vec![create_slot(9, 1, 0)])));
        let results = [0, 1, 2, 3].map(|step| round.poll_hints(response_time * step, response_time, hints.clone()));
        assert_eq!(results.map(|hints| hints.map(|hints| hints.len())), [Some(2), Some(5), Some(5), None]);
    }

    #[test]
    fn hint_deadlines_follow_a_falling_response_time() {
        let (mut round, response_time) = (HintAttempts::default(), Duration::from_millis(300));
        let create_hints = |index| BTreeMap::from([(MemberId(1), vec![create_slot(1, 1, index)])]);
        assert_eq!(round.poll_hints(Duration::ZERO, 10 * response_time, create_hints(0)), Some(create_hints(0)));
        assert_eq!(round.poll_hints(response_time, response_time, create_hints(1)), Some(create_hints(1)));
        assert_eq!(round.poll_hints(HINT_TIMEOUT + response_time, response_time, create_hints(2)), None);
    }
}
