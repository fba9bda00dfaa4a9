//! Ends a stall, in which a quorum votes and no own update becomes stable.
//!
//! Revocations and disk losses can leave too few holders of what was stable, and members may refuse a carrier that keeps its
//! `seq`. A stalled sender therefore asks again, and carries from further back. If a dependency is still missing, it gives up.

use std::collections::BTreeSet;
use std::time::Duration;

use super::api::FailureCause;
use super::phases::{Loss, Phase};
use super::{Context, Publisher};
use crate::stability::Subject;
use crate::timeouts::{ABANDON_TIMEOUT, LOSS_TIMEOUT, STALL_TIMEOUT};
use crate::types::{MemberId, MessageRef, Seq, Slot};

/// Measures, on the voting clock, for how long no later update has become stable.
#[derive(Clone, Copy, Debug, Default)]
pub struct Stall {
    pub since: Duration,
    highest_stable: Option<Seq>,
    pub has_fenced: bool,
    /// A quorum has reported to lack the stored base, as after a restore of the voters.
    pub is_base_refuted: bool,
    /// A dependency of the first unstable update that an honest member lacks, and since when that has been so.
    pub lost: Option<(MessageRef, Duration)>,
}

impl Stall {
    pub fn new(since: Duration) -> Self {
        Self { since, ..Self::default() }
    }
}

impl Publisher {
    pub(super) fn check_stall(&mut self, context: &mut Context<'_>) {
        let stable_seq = self.state.base.update.filter(|_| self.is_base_confirmed).map(|update| update.slot.seq);
        if stable_seq > self.stall.highest_stable || (self.is_base_confirmed && !self.outbox.has_signed()) {
            self.stall =
                Stall { highest_stable: stable_seq.max(self.stall.highest_stable), ..Stall::new(self.voting_time) };
        }
        self.check_base_refutation(context);
        // The fence waits for an own update that nobody serves, which a newer one must not pass.
        if let Phase::Preparing { replies_at: Some(since), quorum_at: None, .. } = self.phase {
            self.fail_overdue_queue(context, since, FailureCause::UnknownOutcome);
        }
        let duration = self.voting_time - self.stall.since;
        if duration < STALL_TIMEOUT || self.is_preparing() {
            return;
        }
        self.stall.lost = self.find_lost_dependency(context).map(|dependency| {
            self.stall.lost.filter(|&(previous, _)| previous == dependency).unwrap_or((dependency, self.voting_time))
        });
        let loss =
            self.stall.lost.filter(|&(_, since)| self.voting_time >= since + LOSS_TIMEOUT).map(|(lost, _)| Loss {
                id: lost.id,
                keeps_saved: duration < ABANDON_TIMEOUT && self.may_saved_updates_spread(context, lost),
            });
        match loss {
            _ if !self.stall.has_fenced => self.fence_after_stall(context, None),
            Some(loss) if loss.keeps_saved => self.fail_updates_behind_saved(context, loss),
            // Saved updates are given up only for the sake of others.
            Some(loss) if self.outbox.get_unsaved_size().0 > 0 => self.fence_after_stall(context, Some(loss)),
            _ => {}
        }
    }

    /// Asks again for the own deliveries, because a quorum has lost one of them, as after a restore of the voters.
    pub fn recheck_deliveries(&mut self, context: &mut Context<'_>) {
        context.stability.clear();
        (self.stall, self.is_base_confirmed) = (Stall::new(self.voting_time), false);
        self.query_deliveries(context);
        self.rechecked_slot = self.queried_slots.first().copied();
    }

    /// Fences without waiting for the timeout if a quorum lacks the base of an earlier process, or `rechecked_slot`, so that
    /// the updates up to it are carried.
    fn check_base_refutation(&mut self, context: &mut Context<'_>) {
        self.rechecked_slot.take_if(|&mut slot| context.stability.request(context.now.monotonic, Subject::Slot, slot));
        let base = self.state.base.slot.filter(|_| !self.is_base_confirmed && self.stall.highest_stable.is_none());
        if !self.stall.is_base_refuted
            && let Some(slot) = self.rechecked_slot.or(base.map(|base| base.slot))
            && context.stability.is_refuted_by_quorum(context.samples, slot)
        {
            tracing::warn!(?slot, "a quorum lacks updates of this node that were stable");
            (self.stall.is_base_refuted, self.rechecked_slot) = (true, None);
            if !self.is_preparing() {
                self.start_fence(context);
            }
        }
    }

    /// Returns whether a quorum lacks the base, so that its successor could get no echoes.
    pub(super) fn is_base_lost(&self) -> bool {
        self.stall.is_base_refuted && !self.is_base_confirmed
    }

    /// Returns the sender of the dependency for which this node's updates have stalled.
    pub fn get_lost_sender(&self) -> Option<MemberId> {
        self.stall.lost.map(|(lost, _)| lost.slot.sender)
    }

    /// Lists the updates of `sender` that the signed updates in the outbox cite.
    pub fn list_signed_links(&self, sender: MemberId) -> BTreeSet<Slot> {
        let links = self.outbox.iter_signed(None).flat_map(|(_, header)| header.links());
        links.map(|link| link.slot).filter(|slot| slot.sender == sender).collect()
    }

    /// Returns whether the outbox has saved updates, and the sender of their dependency `lost` can still return and carry it.
    fn may_saved_updates_spread(&self, context: &Context<'_>, lost: MessageRef) -> bool {
        lost.slot.sender != self.member_id
            && context.rosters.current().roster().get_active(lost.slot.sender).is_some()
            && self.outbox.iter_signed(None).next().is_some_and(|(number, _)| self.outbox.get(number).is_saved)
    }

    /// A later update could pass the saved ones only by making them unreachable for good, so it fails instead.
    fn fail_updates_behind_saved(&mut self, context: &mut Context<'_>, loss: Loss) {
        self.fail_overdue_queue(context, Duration::ZERO, FailureCause::LostLink(loss.id));
        if self.outbox.iter_signed(None).next_back().is_some_and(|(number, _)| !self.outbox.get(number).is_saved) {
            self.phase = Phase::start_preparing(Some(loss));
            self.start_fence(context);
        }
    }

    /// Fails the queued updates that have waited as long as a signed one may, counted from the voting time `since` at the earliest.
    fn fail_overdue_queue(&mut self, context: &mut Context<'_>, since: Duration, cause: FailureCause) {
        let is_overdue = |&number: &_| {
            let accepted_at = self.outbox.get(number).accepted_at.unwrap_or_default();
            self.voting_time >= accepted_at.max(since) + STALL_TIMEOUT + LOSS_TIMEOUT
        };
        for number in Vec::from_iter(self.outbox.iter_queued().take_while(is_overdue)) {
            self.fail_update(context.log, number, cause);
        }
    }

    fn fence_after_stall(&mut self, context: &mut Context<'_>, loss: Option<Loss>) {
        let duration = self.voting_time - self.stall.since;
        tracing::warn!(?duration, "no update of this node has become stable although a quorum votes");
        context.stability.clear();
        (self.stall.has_fenced, self.is_base_confirmed) = (true, false);
        self.state.renumbered_version = context.rosters.current_version();
        self.phase = Phase::start_preparing(loss);
        self.start_fence(context);
    }

    /// Returns a dependency of the first unstable update that an honest member lacks. Without one, members that claim to
    /// vote and do not may be the cause, and waiting loses nothing.
    fn find_lost_dependency(&self, context: &mut Context<'_>) -> Option<MessageRef> {
        let first = self.outbox.iter_signed(None).next().map(|(_, header)| header);
        let updates = first.into_iter().flat_map(|header| header.links().chain(header.prior()));
        let slots = self.state.base.slot.map(|slot| (Subject::Slot, slot));
        let mut is_lost = |&(subject, dependency): &(Subject, MessageRef)| {
            !context.stability.request(context.now.monotonic, subject, dependency.slot)
                && context.stability.is_refuted(context.samples, subject, dependency.slot)
        };
        let dependencies = updates.map(|update| (Subject::UpdateWithId(update.id), update)).chain(slots);
        dependencies.filter(&mut is_lost).last().map(|(_, dependency)| dependency)
    }
}
