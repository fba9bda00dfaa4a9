//! The phases of a start. A process cannot tell a restart from a restored or empty disk, so before it votes or answers a fence:
//!
//! 1. A quorum of its sample sends its whole state.
//! 2. It delivers what an honest member reported as delivered.
//! 3. It asks once more for what single members reported or voted for.
//! 4. The result is on disk, and so readable by clients.
//!
//! If phase 2 waits only for pruned history, the process fetches what single members vote for, and then already votes.
//! If it waits only for other senders' messages, the process runs phase 3 for its own, and then already fences and signs.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::types::{MemberId, Slot};

/// How long the rest of the responsive members may take after the quorum.
const STRAGGLER_TIMEOUT: Duration = Duration::from_millis(500);
/// Bounds phase 3, in which liars can report anything.
const HINT_TIMEOUT: Duration = Duration::from_millis(1500);
const MAX_HINT_ATTEMPTS: u8 = 2;

#[derive(Default)]
pub struct Recovery {
    quorum_at: Option<Duration>,
    targets: Option<Vec<Slot>>,
    /// Phase 2 was complete when phase 3 last started.
    were_targets_delivered: bool,
    pub hints: HintRound,
    /// Phase 3 for this member's own slots.
    pub own_hints: HintRound,
    /// The unbound votes at the start of phase 3. An earlier process of this node has voted for no later message.
    pub claimed_tips: Option<Vec<(MemberId, Slot)>>,
    pub final_batch: Option<u64>,
    /// Set once every pending target of phase 2 waits for pruned history.
    pub may_vote: bool,
    /// Set once phases 2 and 3 are complete for this member's own slots.
    pub may_sign: bool,
}

/// One run of phase 3.
#[derive(Default)]
pub struct HintRound {
    started_at: Option<Duration>,
    sent_at: Option<Duration>,
    attempt_counts: BTreeMap<(MemberId, Slot), u8>,
}

impl Recovery {
    /// Phase 3 runs in full once phase 2 is complete, even if it has already run while that waited for pruned history.
    pub fn start_hints(&mut self, are_targets_delivered: bool) {
        if std::mem::replace(&mut self.were_targets_delivered, are_targets_delivered) != are_targets_delivered {
            (self.hints, self.claimed_tips) = Default::default();
        }
    }

    /// The slots of phase 2. Empty until phase 1 is complete.
    pub fn targets(&self) -> &[Slot] {
        self.targets.as_deref().unwrap_or_default()
    }

    /// Returns whether phases 1 and 2 are complete. `is_pending` says whether a target must still be waited for.
    pub fn poll_targets(
        &mut self,
        now: Duration,
        has_quorum: bool,
        has_stragglers: bool,
        list_targets: impl FnOnce() -> Vec<Slot>,
        is_pending: impl Fn(Slot) -> bool,
    ) -> bool {
        if self.targets.is_none()
            && !(has_quorum && (now >= *self.quorum_at.get_or_insert(now) + STRAGGLER_TIMEOUT || !has_stragglers))
        {
            return false;
        }
        !self.targets.get_or_insert_with(list_targets).iter().any(|&target| is_pending(target))
    }
}

impl HintRound {
    /// Returns which of the slots to request from their members now, or `None` when phase 3 is complete.
    /// The deadlines follow `response_time`, which falls by seconds when a congested link recovers.
    pub fn poll_hints(
        &mut self,
        now: Duration,
        response_time: Duration,
        mut hints: BTreeMap<MemberId, Vec<Slot>>,
    ) -> Option<BTreeMap<MemberId, Vec<Slot>>> {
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::create_slot;

    #[test]
    fn liar_delays_the_recovery_by_two_attempts() {
        let (mut round, response_time) = (HintRound::default(), Duration::from_millis(100));
        let hints = BTreeMap::from([(MemberId(1), vec![create_slot(2, 1, 0)])]);
        let results = [0, 1, 2].map(|step| round.poll_hints(response_time * step, response_time, hints.clone()));
        assert_eq!(results, [Some(hints.clone()), Some(hints), None]);
    }

    #[test]
    fn hint_deadlines_follow_a_falling_response_time() {
        let (mut round, response_time) = (HintRound::default(), Duration::from_millis(300));
        let create_hints = |index| BTreeMap::from([(MemberId(1), vec![create_slot(1, 1, index)])]);
        assert_eq!(round.poll_hints(Duration::ZERO, 10 * response_time, create_hints(0)), Some(create_hints(0)));
        assert_eq!(round.poll_hints(response_time, response_time, create_hints(1)), Some(create_hints(1)));
        assert_eq!(round.poll_hints(HINT_TIMEOUT + response_time, response_time, create_hints(2)), None);
    }
}
