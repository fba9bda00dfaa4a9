//! Reads the headers that the pruning of the oldest segment needs, in bounded steps between the syncs.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use nuhaven_proto::message::{Header, UpdateDigest};
use nuhaven_proto::types::{MessageRef, Slot};

use super::indexing::POSTINGS_STEP_ENTRY_COUNT;
use super::{Flusher, Step};
use crate::StoreError;
use crate::file_system::disk::MAX_READ_GAP;
use crate::index::Key;
use crate::pruned_updates::{compute_update_digest, is_added, select_remembered_slots};
use crate::record::{Location, StoredDelivery, StoredEntry};
use crate::shared::Shared;
use crate::state::{Segment, State};

/// Bounds both the reads of headers and the lookups of links in one step.
const STEP_READ_COUNT: u64 = POSTINGS_STEP_ENTRY_COUNT;

/// It is only a cache: the pruning reads the headers that it lacks.
#[derive(Default)]
pub struct PruningScan {
    /// `None` if no scan has started.
    segment_offset: Option<u64>,
    /// By descending log offset.
    unread: Vec<(MessageRef, Location)>,
    /// The update digests and timestamps. They depend only on the oldest segment and on what is pruned already.
    pub updates: BTreeMap<Slot, (UpdateDigest, u64)>,
    pub tip_digests: BTreeMap<Slot, UpdateDigest>,
}

impl PruningScan {
    pub fn has_unread_headers(&self) -> bool {
        !self.unread.is_empty()
    }

    fn read_headers(&mut self, shared: &Shared) -> Result<(), StoreError> {
        let Some(&(_, first)) = self.unread.last() else { return Ok(()) };
        // The disk merges the reads of headers that are at most `MAX_READ_GAP` apart.
        let end_offset = first.offset + STEP_READ_COUNT * MAX_READ_GAP;
        let requests = (0..).zip(self.unread.iter().rev());
        let requests =
            requests.take_while(|(index, (_, location))| *index < STEP_READ_COUNT || location.offset < end_offset);
        let requests = Vec::from_iter(requests.map(|(_, request)| *request));
        let mut lookup_count = 0;
        for loaded in shared.load_messages_unless_outage(&requests, false)? {
            if lookup_count >= STEP_READ_COUNT {
                break;
            }
            if let Some(header) = loaded.as_ref().map(|loaded| loaded.header()) {
                let needs_read = |link: &MessageRef| shared.try_find_delivery(Key::Slot(link.slot), 0).is_err();
                lookup_count += header.links().filter(needs_read).count() as u64;
                self.updates.insert(header.slot(), (compute_update_digest(shared, header)?, header.timestamp_micros()));
                if is_last_delivery(&shared.state.read(), header.slot()) {
                    self.tip_digests.insert(header.slot(), compute_tip_digest(header));
                }
            }
            self.unread.pop();
        }
        Ok(())
    }
}

impl Flusher {
    /// Advances a started scan, and prunes its segment if that has expired. Returns false if there is no such step.
    /// [`Self::run_maintenance`] includes it, and [`Self::wait_for_batch`] does not block while there is one.
    pub fn run_pruning_step(&mut self) -> Result<bool, StoreError> {
        self.run_unless_failed(|flusher| {
            let has_step = flusher.has_pruning_scan_step();
            if has_step && flusher.advance_pruning_scan()? {
                flusher.enforce_max_age()?;
            }
            Ok(has_step)
        })
    }

    /// Runs one step for the oldest retained segment. Returns whether the scan of that segment is complete.
    pub(super) fn advance_pruning_scan(&mut self) -> Result<bool, StoreError> {
        let [segment, _, ..] = *self.shared.state.read().retained_segments() else { return Ok(false) };
        let has_run = self.try_run_step(Step::PruningScan, |flusher| {
            if flusher.pruning_scan.segment_offset != Some(segment.offset) {
                flusher.pruning_scan = flusher.create_pruning_scan(&segment)?;
            }
            flusher.pruning_scan.read_headers(&flusher.shared)
        })?;
        Ok(has_run && !self.pruning_scan.has_unread_headers())
    }

    /// Returns whether a started scan has a step that no read error postpones.
    pub(super) fn has_pruning_scan_step(&self) -> bool {
        self.pruning_scan.has_unread_headers() && !self.postponed_steps.contains(&Step::PruningScan)
    }

    fn create_pruning_scan(&self, segment: &Segment) -> Result<PruningScan, StoreError> {
        let entries = self.shared.read_stored_entries(segment.positions())?.unwrap_or_default();
        let state = self.shared.state.read();
        let selected = select_remembered_slots(&state, &entries, self.config.max_bytes);
        let is_needed = |delivery: &&StoredDelivery| {
            is_added(delivery, &selected) || is_last_delivery(&state, delivery.reference.slot)
        };
        let deliveries = entries.iter().filter_map(StoredEntry::as_delivery).filter(is_needed);
        let mut unread = Vec::from_iter(deliveries.map(|delivery| (delivery.reference, delivery.location)));
        unread.sort_unstable_by_key(|(_, location)| Reverse(location.offset));
        Ok(PruningScan { segment_offset: Some(segment.offset), unread, ..PruningScan::default() })
    }
}

pub fn is_last_delivery(state: &State, slot: Slot) -> bool {
    state.log.frontier.get_chains(slot.sender).last().is_some_and(|chain| chain.last == slot)
}

pub fn compute_tip_digest(header: &Header) -> UpdateDigest {
    header.compute_tip_digest(header.id(), header.timestamp_micros())
}
