//! Routes the voters' stream times and the undelivered slots to the proof of being current.

use super::{Engine, Freshness, NodeState};
use crate::sample::Voter;
use crate::sync::{DeliveredCounts, Renewal};
use crate::types::MemberId;

impl Engine {
    pub fn get_freshness(&self) -> Freshness {
        self.proof_rounds.get_freshness()
    }

    /// Call it after a batch, so that the applied frames are counted.
    pub(super) fn maintain_freshness(&mut self) {
        let awaits_witnesses = self.poll_witness_wait();
        let (now, broadcast, samples) = (self.now.monotonic, &self.broadcast, self.broadcast.samples());
        let get_applied =
            |voter| (!self.binder.has_dropped_commits(voter)).then(|| self.subscriptions.get_applied_position(voter));
        if let Some(quorum_time) = self.stream_times.update_quorum_time(now, self.member_id, samples, get_applied)
            && self.confirmation.is_confirmed()
            && !awaits_witnesses
        {
            self.proof_rounds.try_start_round(now, quorum_time, || broadcast.list_proof_targets());
        }
        let durable = self.announcer.delivered_count;
        let counts = DeliveredCounts { appended: durable + self.count_unsynced_slots(), durable };
        // Liars can complete the votes for a message that is never delivered. A quorum's answers show that it is not stable.
        let is_unreported = |head| self.queries.is_unreported(head, samples, self.member_id);
        self.proof_rounds.finish_rounds(now, counts, |target| {
            broadcast.is_target_pending(target)
                && !broadcast.awaits_unavailable_message(target)
                && !broadcast.find_undecided_dependency(target).is_some_and(is_unreported)
        });
    }

    /// Returns the number of delivered or skipped slots that clients cannot read yet.
    pub(super) fn count_unsynced_slots(&self) -> u64 {
        let outputs = self.durability.iter_held_outputs();
        outputs.map(|outputs| outputs.deliveries.len() as u64 + outputs.repeat_count + outputs.skipped_count).sum()
    }

    /// Lists the voters whose probes renew the proof, apart from `probed_members`. Both are probed now.
    pub(super) fn poll_renewal_probes(&mut self, probed_members: &[MemberId]) -> Vec<MemberId> {
        let (now, samples) = (self.now.monotonic, self.broadcast.samples());
        let renewal = if self.state() != NodeState::Ready || self.get_freshness().is_behind(now) {
            Renewal::Suspended
        } else if self.following.is_overloaded(self.durability.get_sync_delay(now)) {
            Renewal::Minimal
        } else {
            Renewal::Precise
        };
        let list_voters = |members: &[MemberId]| Vec::from_iter(members.iter().filter_map(|&id| samples.get_voter(id)));
        list_voters(probed_members).into_iter().for_each(|voter| self.stream_times.record_probe(now, voter));
        let is_subscribed = |voter: &Voter| voter.is_in_committee || !self.following.is_following();
        let voters =
            samples.voters().iter().copied().filter(|voter| voter.member != self.member_id).filter(is_subscribed);
        let is_active = |member| self.liveness.is_responsive(now, member) && !self.liveness.is_in_backoff(now, member);
        let voters = voters.map(|voter| (voter, is_active(voter.member)));
        let members = self.stream_times.list_due_probes(
            now,
            voters,
            self.liveness.median_round_trip_time(),
            self.liveness.hop_delay,
            renewal,
        );
        list_voters(&members).into_iter().for_each(|voter| self.stream_times.record_probe(now, voter));
        members
    }
}
