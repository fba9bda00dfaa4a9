//! The roster has one voter, so after its restore only the observers, its witnesses, have the updates that it has lost.
//!
//! Each observer carries its own updates again, and the voter's fence fetches the voter's. A witness may be hostile, so the
//! voter records a gap only over an update that its own signature proves or cites.

use super::Engine;
use crate::current_state::GapCause;
use crate::fence::{Claim, PrepareCount, Proposal, Resolution};
use crate::types::{MemberId, MessageRef, Slot};

impl Engine {
    /// Returns whether the witnesses may have stable updates of this node that it has yet to regain. It then fences at once.
    pub(super) fn poll_witness_wait(&mut self) -> bool {
        let is_waiting = self.is_awaiting_witnesses();
        if is_waiting {
            self.request_fence();
        }
        is_waiting
    }

    fn is_awaiting_witnesses(&self) -> bool {
        !self.is_history_known() && self.proposer.has_witnesses(self.member_id) && self.get_send_error().is_none()
    }

    /// Returns whether the `Prepare` waits for the messages that witnesses name. Once none arrives any more, it skips the
    /// missing ancestor of their highest proposal, so that the next count holds that proposal.
    pub(super) fn poll_witness_fetch(&mut self, count: &PrepareCount) -> bool {
        if count.witness_claims.is_empty() {
            return false;
        }
        let proposals = count.witness_claims.iter().filter_map(|&claim| match claim {
            Claim::Slot(voted) => self.read_own_proposal(voted),
            Claim::Accepted(_) => None,
        });
        let highest = proposals.max().filter(|&proposal| Some(proposal) > count.highest);
        let tip = highest.and_then(|proposal| self.find_adopted_update(proposal));
        if tip.is_some() {
            self.broadcast.set_proposal(self.member_id, tip);
        }
        if self.proposer.poll_witness_progress(self.now.monotonic, self.broadcast.count_sender_versions(self.member_id))
        {
            return true;
        }
        tip.and_then(|tip| self.broadcast.find_missing_original(tip)).is_some_and(|missing| {
            self.publisher.find_signed(missing).is_none() && self.skip_lost_updates(missing.slot)
        })
    }

    /// Skips the lost update in `voted`, a message of a retired key that a witness names. That key may be stolen, so the
    /// update is not carried, and only the first fence of a process believes the signature.
    pub(super) fn resolve_retired_message(&mut self, voted: MessageRef) -> Resolution {
        if !self.is_awaiting_witnesses() || self.broadcast.recorded().is_below_end(voted.slot) {
            return Resolution::Held(None);
        }
        let Some(header) = self.read_own_header(voted) else { return Resolution::Missing(Some(voted)) };
        // The fence itself continues an update that the outbox holds.
        if self.publisher.find_signed(header.origin()).is_none() {
            self.skip_lost_updates(header.origin_slot());
        }
        Resolution::Held(None)
    }

    /// Returns the update of `proposal` if the fence would continue from it.
    fn find_adopted_update(&mut self, proposal: Proposal) -> Option<MessageRef> {
        let tip = self.run_publisher(|publisher, context| publisher.choose_tip(context, Some(proposal)));
        tip.filter(|_| tip == proposal.update)
    }

    /// Skips the updates that the only voter's stalled updates cite, and that their sender has not carried again.
    pub(super) fn skip_lost_links(&mut self) {
        let is_other = |&sender: &MemberId| sender != self.member_id;
        if self.proposer.get_only_voter() == Some(self.member_id)
            && let Some(sender) = self.publisher.get_lost_sender().filter(is_other)
        {
            self.publisher
                .list_signed_links(sender)
                .into_iter()
                .rev()
                .for_each(|slot| _ = self.skip_lost_updates(slot));
        }
    }

    /// Returns false if `last` is already recorded or skipped.
    fn skip_lost_updates(&mut self, last: Slot) -> bool {
        self.broadcast.skip_updates(last).map(|gap| self.append_update_gap(gap, GapCause::Unserved)).is_some()
    }
}
