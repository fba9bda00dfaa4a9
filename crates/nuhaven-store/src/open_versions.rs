//! The messages and votes of undelivered slots.
//!
//! Byzantine senders can leave millions of versions with a ready vote. Those are *paged*: they stay in the active
//! segment's checkpoint, and memory holds only their changes since then. See `journal/memory-bounds.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use nuhaven_proto::frontier::Frontier;
use nuhaven_proto::types::{MemberId, MessageRef, Slot, Votes};

use crate::metadata::{MetadataCopies, Part};
use crate::version_map::{StoredVersion, Totals, VersionMap};
use crate::{FileSystem, StoreError};

#[derive(Default)]
pub struct OpenVersions {
    /// The versions that are not paged, and the new votes and locations of paged ones.
    pub resident: VersionMap,
    /// Sorted by slot.
    pub pages: Vec<Page>,
    /// The checkpoint that holds `pages`.
    pub checkpoint: MetadataCopies,
    /// Each paged version counts as one slot.
    pub paged_totals: Totals,
    /// The paged versions whose message is discarded, with the votes to remove.
    discards: BTreeMap<MessageRef, Votes>,
    /// The changes since the last checkpoint that may have added memory which paging would free.
    pub pageable_change_count: u64,
}

/// Consecutive versions of one sender in a checkpoint.
pub struct Page {
    pub slots: RangeInclusive<Slot>,
    pub part: Part,
}

impl OpenVersions {
    /// Until the next checkpoint, it includes each paged version as it was at the last one, and its changes.
    pub fn get_totals(&self) -> Totals {
        self.resident.totals() + self.paged_totals
    }

    /// Returns an upper bound of the number of versions with a ready vote.
    pub fn estimate_ready_count(&self) -> u64 {
        self.paged_totals.slot_count + self.resident.count_ready_votes()
    }

    pub fn list_senders(&self) -> BTreeSet<MemberId> {
        self.resident.senders().chain(self.pages.iter().map(|page| page.slots.start().sender)).collect()
    }

    /// Returns whether `slot` may have a version that is not resident.
    pub fn is_paged(&self, frontier: &Frontier, slot: Slot) -> bool {
        self.find_pages(slot..=slot).next().is_some() && !frontier.contains(slot)
    }

    /// See [`VersionMap::update_version`].
    pub fn update_version(&mut self, frontier: &Frontier, version: StoredVersion) {
        let StoredVersion(reference, _, votes) = version;
        self.pageable_change_count +=
            u64::from(votes.contains(Votes::READY) || self.is_paged(frontier, reference.slot));
        self.resident.update_version(frontier, version);
    }

    /// See [`VersionMap::discard_message`].
    pub fn discard_message(&mut self, reference: MessageRef, votes: Votes) {
        if self.find_pages(reference.slot..=reference.slot).next().is_some() {
            *self.discards.entry(reference).or_default() |= votes;
            self.pageable_change_count += 1;
        }
        self.resident.discard_message(reference, votes);
    }

    /// Returns the present state of all versions in `slots`, which must have one sender.
    pub fn load_versions(
        &self,
        file_system: &dyn FileSystem,
        frontier: &Frontier,
        slots: RangeInclusive<Slot>,
    ) -> Result<VersionMap, StoreError> {
        let mut versions = VersionMap::default();
        for page in self.find_pages(slots.clone()) {
            let bytes = self.checkpoint.read_part(file_system, &page.part)?;
            let mut remaining = &bytes[..];
            while !remaining.is_empty() {
                let (version @ StoredVersion(reference, ..), rest) =
                    postcard::take_from_bytes(remaining).map_err(|_| self.checkpoint.to_error())?;
                remaining = rest;
                if slots.contains(&reference.slot) {
                    versions.update_version(frontier, version);
                    self.discards.get(&reference).inspect(|&&votes| versions.discard_message(reference, votes));
                }
            }
        }
        self.resident.iter_range(slots).for_each(|version| versions.insert_version(version));
        Ok(versions)
    }

    fn find_pages(&self, slots: RangeInclusive<Slot>) -> impl Iterator<Item = &Page> {
        let start = self.pages.partition_point(|page| page.slots.end() < slots.start());
        self.pages[start..].iter().take_while(move |page| page.slots.start() <= slots.end())
    }
}
