//! Bounds the versions that this node is ready for and that can never be echoed again.
//!
//! Byzantine votes can complete such a version's feedback at any time, so its votes and payload stay in the log. Its
//! table entry is *unloaded*: queries are answered from the log's index, and a new vote or copy loads the entry again.

use std::{collections::BTreeMap, ops::Range};

use super::Engine;
use super::table::Body;
use super::tally::{Handle, READY, Voter};
use crate::message::Header;
use crate::params::Thresholds;
use crate::storage::{Found, Lookup, Recovered};
use crate::types::{MemberId, MessageRef, Seq, Slot, Votes};

/// From this count, this node becomes ready for a key's messages only by feedback. Totality needs no other ready vote.
const MAX_VERSIONS_PER_KEY: usize = 64;
/// The limit of a key's versions is this multiple of what an adversary can leave at a node with an average sample.
const LIMIT_MARGIN_FACTOR: usize = 3;
/// Above this total, entries are unloaded even if they have many ready votes, and none is loaded at start-up.
const MAX_LOADED_VERSIONS: usize = 4096;

#[derive(Default)]
pub struct Abandoned {
    /// Sorted, with one element per version. Only the log holds the ids and the votes.
    sequences_by_sender: BTreeMap<MemberId, Vec<Seq>>,
    version_count: usize,
    counts_by_key: BTreeMap<Option<[u8; 32]>, usize>,
}

fn find_indexes(sequences: &[Seq], first: Slot, last: Slot) -> Range<usize> {
    sequences.partition_point(|&seq| seq < first.seq)..sequences.partition_point(|&seq| seq <= last.seq)
}

impl Engine {
    /// Returns the number of abandoned versions of `slot`, whether they are loaded or not.
    pub(super) fn count_abandoned(&self, slot: Slot) -> usize {
        let sequences = self.abandoned.sequences_by_sender.get(&slot.sender);
        sequences.map_or(0, |sequences| find_indexes(sequences, slot, slot).len())
    }

    pub(super) fn has_too_many_abandoned(&self, slot: Slot) -> bool {
        self.abandoned.version_count >= MAX_VERSIONS_PER_KEY
            && self.abandoned.counts_by_key.get(&self.get_signing_key(slot)) >= Some(&MAX_VERSIONS_PER_KEY)
    }

    /// Returns whether this node votes ready and commit for the messages of the slot's key only after their decision.
    ///
    /// Feedback needs ready votes by echo from honest members, and each has those for [`MAX_VERSIONS_PER_KEY`] abandoned
    /// versions plus one window. The limit is above what they can support together. See `journal/memory-bounds.md`.
    pub(super) fn is_at_abandoned_limit(&self, slot: Slot) -> bool {
        self.has_too_many_abandoned(slot) && {
            let Thresholds { sample_size, feedback_threshold, .. } = self.thresholds();
            let byzantine_count = sample_size / 5;
            let supporter_count = feedback_threshold.saturating_sub(byzantine_count).max(1);
            let window = self.roster.members[slot.sender.index()].quota.burst_messages as usize;
            let vote_count = usize::from(sample_size - byzantine_count) * (MAX_VERSIONS_PER_KEY + window);
            let limit = LIMIT_MARGIN_FACTOR * vote_count / usize::from(supporter_count);
            self.abandoned.counts_by_key[&self.get_signing_key(slot)] >= limit
        }
    }

    /// Returns false, and records nothing, unless the entry has a durable ready vote and can never be echoed again.
    pub(super) fn try_record_abandoned(&mut self, handle: Handle) -> bool {
        let slot = self.table[handle].slot();
        let is_abandoned = self.table[handle].durable_votes.contains(Votes::READY) && !self.is_echo_allowed(slot);
        if is_abandoned && !self.table[handle].is_recorded_as_abandoned {
            self.look_up_abandoned(handle, Lookup::ReadyVersions(slot));
        }
        is_abandoned
    }

    /// Raises the recorded number of versions of `slot` to `version_count`.
    fn record_abandoned(&mut self, slot: Slot, version_count: usize) {
        let key_count = self.abandoned.counts_by_key.entry(self.get_signing_key(slot)).or_default();
        let sequences = self.abandoned.sequences_by_sender.entry(slot.sender).or_default();
        let indexes = find_indexes(sequences, slot, slot);
        for _ in indexes.len()..version_count {
            if sequences.len() == sequences.capacity() {
                sequences.reserve_exact(sequences.len() / 8 + 1);
            }
            sequences.insert(indexes.end, slot.seq);
            self.abandoned.version_count += 1;
            *key_count += 1;
            if *key_count == MAX_VERSIONS_PER_KEY {
                tracing::warn!(sender = %slot.sender, count = key_count, "a member has abandoned many voted messages");
            }
        }
    }

    /// Members with many ready votes stay loaded, because their repeated announcements load the others' entries.
    pub(super) fn can_unload_entry(&self, handle: Handle) -> bool {
        let entry = &self.table[handle];
        let feedback_threshold = self.get_slot_thresholds(entry.slot()).feedback_threshold;
        let has_support =
            entry.votes.contains(Votes::COMMIT) || self.table.tallies.get_counts(handle)[READY] >= feedback_threshold;
        entry.is_recorded_as_abandoned
            && entry.votes == entry.durable_votes
            && (!has_support || self.abandoned.version_count > MAX_LOADED_VERSIONS)
    }

    /// Gives a new entry the votes and the body that it had when it was unloaded. It stays evictable.
    pub(super) fn load_abandoned(&mut self, handle: Handle) {
        let slot = self.table[handle].slot();
        if self.count_abandoned(slot) > 0 {
            self.look_up_abandoned(handle, Lookup::ReadyVersions(slot));
        }
    }

    fn look_up_abandoned(&mut self, handle: Handle, lookup: Lookup) {
        if let Some(found) = self.storage.try_look_up(lookup).ok().or_else(|| self.start_check(handle, lookup)) {
            self.handle_abandoned_lookup(handle, found);
        }
    }

    pub(super) fn handle_abandoned_lookup(&mut self, handle: Handle, found: Found) {
        let entry = &mut self.table[handle];
        let (reference, has_body) = (entry.reference, entry.has_body());
        match found {
            _ if entry.is_closed => return,
            Found::Message(message) => {
                (entry.header, entry.body) = (Some(message.header().to_detached()), Body::Stored)
            }
            Found::Versions(versions) => {
                let Some(&(_, votes)) = versions.iter().find(|(other, _)| *other == reference) else { return };
                // The entry's own votes are counted and sent when the driver reports their batch as durable.
                let votes = votes.without(entry.votes);
                entry.votes |= votes;
                entry.durable_votes |= votes;
                (entry.is_relayed, entry.is_recorded_as_abandoned) = (true, true);
                let voter = Voter::new(self.member_id, &self.sample, &self.old_samples);
                self.table.tallies.count_votes(handle, votes, &voter);
                self.record_abandoned(reference.slot, versions.len());
                if !has_body {
                    self.look_up_abandoned(handle, Lookup::Message(reference));
                }
            }
            _ => return,
        }
        self.update_name(handle);
    }

    /// Records the abandoned versions of the log, and removes those from `recovered` that must not be loaded.
    /// Adds the other ready votes and their headers, which the log may have omitted.
    pub(super) fn restore_abandoned(&mut self, recovered: &mut Recovered) {
        let Recovered { messages, votes, omitted_votes, .. } = recovered;
        for (sender, sequences) in std::mem::take(omitted_votes) {
            for versions in sequences.chunk_by(Seq::eq) {
                let slot = Slot { sender, seq: versions[0] };
                if sender == self.member_id || self.is_echo_allowed(slot) {
                    votes.extend(self.storage.list_ready_versions(slot));
                } else {
                    self.record_abandoned(slot, versions.len());
                }
            }
        }
        if self.abandoned.version_count <= MAX_LOADED_VERSIONS {
            for (&sender, sequences) in &self.abandoned.sequences_by_sender {
                let slots = sequences.chunk_by(Seq::eq).map(|versions| Slot { sender, seq: versions[0] });
                votes.extend(slots.flat_map(|slot| self.storage.list_ready_versions(slot)));
            }
        }
        votes.sort_by_key(|(reference, _)| *reference);
        for versions in votes.chunk_by(|first, second| first.0.slot == second.0.slot) {
            let ready_count = versions.iter().filter(|(_, votes)| votes.contains(Votes::READY)).count();
            if ready_count > 0 && !self.is_echo_allowed(versions[0].0.slot) {
                self.record_abandoned(versions[0].0.slot, ready_count);
            }
        }
        if self.abandoned.version_count > MAX_LOADED_VERSIONS {
            let is_loaded = |reference: MessageRef| {
                reference.slot.sender == self.member_id
                    || self.count_abandoned(reference.slot) == 0
                    || self.storage.list_ready_versions(reference.slot).iter().all(|(other, _)| *other != reference)
            };
            messages.retain(|header| is_loaded(header.reference()));
            votes.retain(|&(reference, _)| is_loaded(reference));
            votes.shrink_to_fit();
        }
        let omitted_headers: Vec<_> = (votes.iter())
            .filter(|(reference, votes)| {
                votes.contains(Votes::READY) && messages.binary_search_by_key(reference, Header::reference).is_err()
            })
            .filter_map(|&(reference, _)| Some(self.storage.read_message(reference)?.header().to_detached()))
            .collect();
        messages.extend(omitted_headers);
        messages.sort_by_key(Header::reference);
    }

    /// Forgets the versions of the delivered or skipped slots `first..=last`.
    pub(super) fn remove_abandoned(&mut self, first: Slot, last: Slot) {
        let Some(sequences) = self.abandoned.sequences_by_sender.get_mut(&last.sender) else { return };
        let count = sequences.drain(find_indexes(sequences, first, last)).count();
        self.abandoned.version_count -= count;
        if count > 0 {
            let key_count = self.abandoned.counts_by_key.entry(self.get_signing_key(last)).or_default();
            *key_count = key_count.saturating_sub(count);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::test_support::{create_reference, start_engine};
    use super::*;
    use crate::engine::Settings;

    #[test]
    fn key_at_the_limit_gets_no_vote_before_the_decision() {
        // Of 10 members, 8 are honest and one of those completes the feedback. The default window is 256 messages.
        let limit = 3 * 8 * (64 + 256);
        for (abandoned_count, expected_votes) in [(limit - 1, Votes::READY | Votes::COMMIT), (limit, Votes::NONE)] {
            let votes = (0..abandoned_count).map(|index| (create_reference(1, 1, index), Votes::READY)).collect();
            let mut recovered = Recovered { votes, ..Recovered::default() };
            recovered.frontier.advance(create_reference(1, 2, 0).slot, None, None);
            let mut engine = start_engine(10, Settings::default(), recovered);
            engine.recovery = None;
            let mut receive_votes = |sender, votes| {
                let handle = engine.find_or_insert(create_reference(sender, 3, 0), MemberId(sender)).unwrap();
                for member in (1..10).map(MemberId) {
                    engine.table.tallies.count_votes(
                        handle,
                        votes,
                        &Voter::new(member, &engine.sample, &engine.old_samples),
                    );
                }
                engine.apply_rules();
                (engine.table[handle].votes, engine.table[handle].is_decided)
            };
            assert_eq!(receive_votes(1, Votes::READY), (expected_votes, false));
            assert_eq!(receive_votes(1, Votes::COMMIT), (Votes::READY | Votes::COMMIT, true));
            assert_eq!(receive_votes(2, Votes::READY), (Votes::READY | Votes::COMMIT, false));
        }
    }
}
