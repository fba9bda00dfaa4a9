//! Bounds the versions that this node is ready for and that can never be echoed again.
//!
//! Byzantine votes can complete such a version's feedback at any time, so its votes and payload stay in the log. Its
//! table entry is *unloaded*: queries are answered from a small record, and a new vote or copy loads the entry again.

use std::collections::BTreeMap;

use super::Engine;
use super::table::Body;
use super::tally::{Handle, READY, Voter};
use crate::message::Header;
use crate::types::{MessageId, MessageRef, Slot, Votes};

/// From this count, this node becomes ready for a key's messages only by feedback. Totality needs no other ready vote.
const MAX_VERSIONS_PER_KEY: usize = 64;
/// Above this total, entries are unloaded even if they have many ready votes, and none is loaded at start-up.
const MAX_LOADED_VERSIONS: usize = 4096;

#[derive(Default)]
pub struct Abandoned {
    durable_votes: BTreeMap<MessageRef, Votes>,
    counts_by_key: BTreeMap<Option<[u8; 32]>, usize>,
}

fn get_reference_range(first: Slot, last: Slot) -> std::ops::RangeInclusive<MessageRef> {
    MessageRef { slot: first, id: MessageId([0; 32]) }..=MessageRef { slot: last, id: MessageId([u8::MAX; 32]) }
}

impl Abandoned {
    pub fn iter_versions(&self, slot: Slot) -> impl Iterator<Item = (MessageRef, Votes)> {
        self.durable_votes.range(get_reference_range(slot, slot)).map(|(&reference, &votes)| (reference, votes))
    }
}

impl Engine {
    pub(super) fn has_too_many_abandoned(&self, slot: Slot) -> bool {
        self.abandoned.durable_votes.len() >= MAX_VERSIONS_PER_KEY
            && self.abandoned.counts_by_key.get(&self.get_signing_key(slot)) >= Some(&MAX_VERSIONS_PER_KEY)
    }

    /// Returns false, and records nothing, unless `votes` has a ready vote and the slot can never be echoed again.
    pub(super) fn try_record_abandoned(&mut self, reference: MessageRef, votes: Votes) -> bool {
        let is_abandoned = votes.contains(Votes::READY) && !self.is_echo_allowed(reference.slot);
        if is_abandoned && self.abandoned.durable_votes.insert(reference, votes).is_none() {
            let key = self.get_signing_key(reference.slot);
            let count = self.abandoned.counts_by_key.entry(key).or_default();
            *count += 1;
            if *count == MAX_VERSIONS_PER_KEY {
                tracing::warn!(sender = %reference.slot.sender, count, "a member has abandoned many voted messages");
            }
        }
        is_abandoned
    }

    /// Members with many ready votes stay loaded, because their repeated announcements load the others' entries.
    pub(super) fn can_unload_entry(&self, handle: Handle) -> bool {
        let entry = &self.table[handle];
        let feedback_threshold = self.get_slot_thresholds(entry.slot()).feedback_threshold;
        let has_support =
            entry.votes.contains(Votes::COMMIT) || self.table.tallies.get_counts(handle)[READY] >= feedback_threshold;
        entry.votes == entry.durable_votes && (!has_support || self.abandoned.durable_votes.len() > MAX_LOADED_VERSIONS)
    }

    /// Gives a new entry the votes and the body that it had when it was unloaded. It stays evictable.
    pub(super) fn load_abandoned(&mut self, handle: Handle) {
        let entry = &mut self.table[handle];
        let Some(&votes) = self.abandoned.durable_votes.get(&entry.reference) else { return };
        (entry.votes, entry.durable_votes, entry.is_relayed) = (votes, votes, true);
        if let Some(message) = self.storage.read_message(entry.reference) {
            (entry.header, entry.body) = (Some(message.header().to_detached()), Body::Stored);
        }
        self.table.tallies.count_votes(handle, votes, &Voter::new(self.member_id, &self.sample, &self.old_samples));
        self.update_name(handle);
    }

    /// Records the abandoned versions of the log, and removes those from the arguments that must not be loaded.
    pub(super) fn restore_abandoned(&mut self, messages: &mut Vec<Header>, votes: &mut Vec<(MessageRef, Votes)>) {
        for &(reference, votes) in votes.iter() {
            self.try_record_abandoned(reference, votes);
        }
        let abandoned = &self.abandoned.durable_votes;
        if abandoned.len() > MAX_LOADED_VERSIONS {
            let is_loaded =
                |reference: MessageRef| reference.slot.sender == self.member_id || !abandoned.contains_key(&reference);
            messages.retain(|header| is_loaded(header.reference()));
            votes.retain(|&(reference, _)| is_loaded(reference));
        }
    }

    /// Forgets the versions of the delivered or skipped slots `first..=last`.
    pub(super) fn remove_abandoned(&mut self, first: Slot, last: Slot) {
        let count = self.abandoned.durable_votes.extract_if(get_reference_range(first, last), |_, _| true).count();
        if count > 0 {
            let key_count = self.abandoned.counts_by_key.entry(self.get_signing_key(last)).or_default();
            *key_count = key_count.saturating_sub(count);
        }
    }
}
