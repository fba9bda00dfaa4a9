//! Start-up: restores the log's state, and ends the `recovering` state once the node has caught up.

use std::time::Duration;

use rand::seq::IndexedRandom;

use super::Engine;
use super::table::Body;
use crate::message::Header;
use crate::types::{MessageRef, Slot, Votes};

/// Bounds the walk from a blocked message to the cause.
const MAX_DEPENDENCY_DEPTH: usize = 256;
/// How long a sender asks peers for its own damaged pending messages before it forks its chain without them.
const OWN_REPAIR_TIMEOUT: Duration = Duration::from_millis(1500);

pub struct Recovery {
    /// The undelivered targets of the first complete round.
    targets: Option<Vec<Slot>>,
    ends_after: Duration,
    repair_deadline: Option<Duration>,
}

impl Recovery {
    pub fn new(ends_after: Duration) -> Self {
        Self { targets: None, ends_after, repair_deadline: None }
    }
}

impl Engine {
    pub(super) fn is_recovering(&self) -> bool {
        self.recovery.is_some()
    }

    pub(super) fn restore_entries(&mut self, messages: Vec<Header>, votes: Vec<(MessageRef, Votes)>) {
        for header in messages {
            let slot = header.slot();
            let Some(handle) = self.find_or_insert(header.reference(), slot.sender) else { continue };
            if slot.sender == self.member_id {
                self.outbox.insert(header.clone(), 0);
            }
            let entry = &mut self.table[handle];
            (entry.header, entry.body, entry.is_relayed) = (Some(header), Body::Stored, true);
            self.store_entry(handle);
        }
        for (reference, votes) in votes {
            let Some(handle) = self.find_or_insert(reference, reference.slot.sender) else { continue };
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
    }

    pub(super) fn handle_round_complete(&mut self, is_truncated: bool) {
        self.catch_up.needs_round |= is_truncated;
        if let Some(recovery) = self.recovery.as_mut().filter(|_| !is_truncated) {
            recovery.targets.get_or_insert_with(|| self.catch_up.list_targets());
            recovery.repair_deadline.get_or_insert(self.now + OWN_REPAIR_TIMEOUT);
        }
    }

    pub(super) fn maintain_recovery(&mut self) {
        let repair_deadline = self.recovery.as_ref().and_then(|recovery| recovery.repair_deadline);
        if repair_deadline.is_some_and(|deadline| self.now < deadline) && self.pull_own_damaged_messages() {
            return;
        }
        let Some(Recovery { targets: Some(targets), ends_after, .. }) = &mut self.recovery else { return };
        targets.retain(|&slot| !self.frontier.contains(slot));
        if self.now < *ends_after || !targets.clone().into_iter().all(|slot| self.is_blocked_by_unconfirmed(slot)) {
            return;
        }
        tracing::info!(delivered_messages = self.counters.delivered_messages, "recovery is complete");
        self.recovery = None;
        let handles: Vec<_> = self.table.range(..).collect();
        self.table.tallies.changed.extend(handles);
        self.repair_outbox();
        self.reinject_outbox();
    }

    /// Pulls the own messages whose echo is in the log without the message, and returns those that have arrived to
    /// the outbox. Returns whether any is still missing.
    fn pull_own_damaged_messages(&mut self) -> bool {
        let mut is_any_missing = false;
        for handle in self.table.range(Slot::range_of(self.member_id)).collect::<Vec<_>>() {
            let entry = &self.table[handle];
            if entry.is_closed
                || !entry.votes.contains(Votes::ECHO)
                || self.outbox.find_by_id(entry.reference.id).is_some()
            {
                continue;
            }
            if let Some(header) = entry.header.clone().filter(|_| entry.has_body()) {
                self.outbox.insert(header, self.commits.request_batch());
            } else if let Some(&voter) = self.voters.choose(&mut self.rng) {
                is_any_missing = true;
                self.record_slot_hint(voter, entry.slot(), Duration::ZERO);
            }
        }
        is_any_missing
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
