//! Start-up: restores the log's state, and ends the `recovering` state once the node has caught up.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::seq::IndexedRandom;

use super::Engine;
use super::publish::MAX_OUTBOX_MESSAGES;
use super::table::Body;
use super::tally::Handle;
use crate::storage::{Origin, Recovered};
use crate::types::{MemberId, MessageRef, Slot, Votes};
use crate::wire::Target;

/// Bounds the walk from a blocked message to the cause.
const MAX_DEPENDENCY_DEPTH: usize = 256;
/// The highest incarnations to restore. With a stolen key, a peer can show any number.
const MAX_OWN_TIPS: usize = 64;
/// How long a sender asks peers for its own lost pending messages before it forks its chain without them.
const OWN_REPAIR_TIMEOUT: Duration = Duration::from_millis(1500);

pub struct Recovery {
    /// The undelivered targets of the first complete round.
    targets: Option<Vec<Slot>>,
    ends_after: Duration,
    repair_deadline: Option<Duration>,
    /// For each incarnation of this node, its highest known undelivered slot and a member that holds it.
    own_tips: BTreeMap<Slot, (Slot, Option<MemberId>)>,
    /// The batch that makes the delivered targets durable, and so readable by clients.
    final_batch: Option<u64>,
}

impl Recovery {
    pub fn new(ends_after: Duration) -> Self {
        Self { targets: None, ends_after, repair_deadline: None, final_batch: None, own_tips: BTreeMap::new() }
    }
}

impl Engine {
    pub(super) fn is_recovering(&self) -> bool {
        self.recovery.is_some()
    }

    pub(super) fn is_first_round_open(&self) -> bool {
        self.recovery.as_ref().is_some_and(|recovery| recovery.targets.is_none())
    }

    pub(super) fn restore_entries(&mut self, recovered: Recovered) {
        let Recovered { messages, displaced_messages, votes, origins, last_incarnation, .. } = recovered;
        let member_id = self.member_id;
        // Release 0.1.0 wrote no origin records, but no log has signed a message above its last incarnation.
        let get_origin = |reference: MessageRef| {
            let is_signed_here =
                reference.slot.sender == member_id && Some(reference.slot.chain().seq) <= last_incarnation;
            origins.get(&reference).copied().or(is_signed_here.then_some(Origin::Client))
        };
        for header in messages {
            let slot = header.slot();
            let Some(handle) = self.find_or_insert(header.reference(), slot.sender) else { continue };
            if slot.sender == self.member_id {
                self.table[handle].origin = get_origin(header.reference());
                self.restore_pending(handle, header.clone(), 0);
            }
            let entry = &mut self.table[handle];
            (entry.header, entry.body, entry.is_relayed) = (Some(header), Body::Stored, true);
            self.store_entry(handle);
            self.update_name(handle);
        }
        for (reference, votes) in votes {
            self.record_own_tip(reference.slot, None);
            let Some(handle) = self.find_or_insert(reference, reference.slot.sender) else { continue };
            self.table[handle].origin = self.table[handle].origin.or(get_origin(reference));
            self.store_entry(handle);
            let entry = &mut self.table[handle];
            entry.votes |= votes;
            entry.durable_votes |= votes;
            if let Some(header) = entry.header.as_ref().filter(|_| votes.contains(Votes::ECHO) && !entry.is_admitted) {
                self.admission.reserve(header);
                entry.is_admitted = true;
            }
            // The crash may have preceded their frame.
            self.commits.open.votes.push((handle, votes));
        }
        displaced_messages.into_iter().for_each(|header| self.outbox.insert_displaced(header, 0));
    }

    pub(super) fn handle_round_complete(&mut self, is_truncated: bool) {
        self.catch_up.needs_round |= is_truncated;
        self.drop_unverified_targets();
        if let Some(recovery) = self.recovery.as_mut().filter(|_| !is_truncated) {
            recovery.targets.get_or_insert_with(|| self.catch_up.list_targets());
        }
    }

    pub(super) fn maintain_recovery(&mut self) {
        let Some(Recovery { targets: Some(targets), ends_after, .. }) = &mut self.recovery else { return };
        targets.retain(|&slot| !self.frontier.contains(slot));
        // A target that catch-up has dropped with the provisional ones lacks its floor until the round is complete.
        if self.now < *ends_after
            || !targets.clone().into_iter().all(|slot| {
                self.is_blocked_by_unconfirmed(slot) && (self.catch_up.is_target(slot) || !self.is_round_open())
            })
        {
            return;
        }
        if !self.try_restore_outbox() {
            return;
        }
        let final_batch =
            self.recovery.as_mut().map(|recovery| *recovery.final_batch.get_or_insert(self.commits.last_used_batch()));
        if final_batch > Some(self.commits.last_durable) {
            return;
        }
        tracing::info!(delivered_messages = self.counters.delivered_messages, "recovery is complete");
        self.recovery = None;
        let handles: Vec<_> = self.table.range(..).collect();
        // The votes that the previous process had counted are lost, and no frame repeats them.
        for &handle in &handles {
            if !self.table[handle].is_closed && !self.table[handle].votes.is_empty() {
                self.queue_query(handle, true);
            }
        }
        self.table.tallies.changed.extend(handles);
        self.repair_outbox();
        self.reinject_outbox();
    }

    /// Returns whether `slot` is above all known pending messages of its incarnation of this node.
    pub(super) fn is_new_own_tip(&self, slot: Slot) -> bool {
        let is_higher = |recovery: &Recovery| recovery.own_tips.get(&slot.chain()).is_none_or(|(tip, _)| *tip < slot);
        slot.sender == self.member_id && !self.frontier.contains(slot) && self.recovery.as_ref().is_some_and(is_higher)
    }

    /// Records that an earlier process of this node signed `slot`, as the log or `holder` has shown.
    pub(super) fn record_own_tip(&mut self, slot: Slot, holder: Option<MemberId>) {
        if self.is_new_own_tip(slot)
            && let Some(recovery) = &mut self.recovery
        {
            recovery.own_tips.insert(slot.chain(), (slot, holder));
            if recovery.own_tips.len() > MAX_OWN_TIPS {
                recovery.own_tips.pop_first();
            }
        }
    }

    /// Pulls the own pending messages that the log has lost, and returns them to the outbox. One of them may have
    /// been confirmed as saved, and a fork would reorder it. Returns false while it waits for any.
    fn try_restore_outbox(&mut self) -> bool {
        let Some(recovery) = &mut self.recovery else { return true };
        let deadline = *recovery.repair_deadline.get_or_insert(self.now + OWN_REPAIR_TIMEOUT);
        let mut is_complete = true;
        for (tip, holder) in recovery.own_tips.clone().into_values() {
            if !self.is_echo_allowed(tip) {
                continue;
            }
            let mut is_contiguous = true;
            let indexes = (self.frontier.get_next_index(tip)..=tip.index()).take(MAX_OUTBOX_MESSAGES);
            for slot in indexes.map(|index| tip.with_index(index)) {
                match self.table.find_by_slot(slot).filter(|&handle| self.table[handle].has_body()) {
                    Some(handle) if is_contiguous => is_complete &= self.restore_own_message(handle, holder),
                    Some(_) => {}
                    None => {
                        (is_contiguous, is_complete) = (false, false);
                        for member in holder.into_iter().chain(self.voters.choose(&mut self.rng).copied()) {
                            self.record_claim(member, Target::Slot(slot), Duration::ZERO);
                        }
                    }
                }
            }
        }
        (self.try_load_orphans() && is_complete) || self.now >= deadline
    }

    /// Returns false if the message's `prev` reveals more pending messages, in an earlier incarnation.
    fn restore_own_message(&mut self, handle: Handle, holder: Option<MemberId>) -> bool {
        let header = self.table[handle].header.clone().expect("an entry with a body has a header");
        let earlier_tip = header.prev().map(|prev| prev.slot).filter(|&slot| self.is_new_own_tip(slot));
        if self.outbox.find_by_id(header.id()).is_none() {
            self.store_entry(handle);
            let batch = self.commits.request_batch();
            self.restore_pending(handle, header, batch);
        }
        earlier_tip.inspect(|&slot| self.record_own_tip(slot, holder)).is_none()
    }

    /// A target counts only if the sample confirms the ids up to it. Otherwise liars that claim an index and then
    /// withhold its id could keep all nodes of a cold start from casting the votes that it needs.
    fn is_blocked_by_unconfirmed(&self, mut slot: Slot) -> bool {
        for _ in 0..MAX_DEPENDENCY_DEPTH {
            let head = slot.with_index(self.frontier.get_next_index(slot));
            let Some(entry) = self.table.find_by_slot(head).map(|handle| &self.table[handle]) else { return false };
            match entry.dependency {
                Some(dependency) if entry.is_decided => slot = dependency,
                _ => return entry.is_unconfirmed() && !self.catch_up.is_pruned(head),
            }
        }
        false
    }
}

#[cfg(test)]
mod tests {
    use super::super::test_support::{create_reference, start_engine};
    use super::*;

    #[test]
    fn only_the_highest_own_tips_are_kept() {
        let mut engine = start_engine(4, Default::default(), Recovered::default());
        let slots: Vec<_> =
            (0..3 * MAX_OWN_TIPS as u32).map(|incarnation| create_reference(0, incarnation, 0).slot).collect();
        slots.iter().rev().for_each(|&slot| engine.record_own_tip(slot, Some(MemberId(1))));
        assert!(engine.recovery.unwrap().own_tips.keys().eq(&slots[2 * MAX_OWN_TIPS..]));
    }
}
