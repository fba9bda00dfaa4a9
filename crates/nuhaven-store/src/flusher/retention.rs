//! Retention by age and by bytes.
//!
//! A segment goes in two steps. A durable record prunes its entries. Once no retained entry needs a message in its
//! file, [`super::relocation`] deletes the file.

use nuhaven_proto::roster::RosterHistory;

use super::relocation::{MAX_COPY_RATIO, Progress};
use super::{Flusher, Step, append::SyncPlan};
use crate::entry::StoredEntry;
use crate::floors::Floors;
use crate::record::LogRecord;
use crate::writer::Operation;
use crate::{CurrentState, FileId, Reader, StoreError};

/// The active segment is closed when its first delivery has reached this fraction of `max_age`.
pub(super) const SEGMENTS_PER_MAX_AGE: u64 = 8;

/// The bytes of open messages that one step may copy, at least.
pub(super) const MIN_RELOCATION_BUDGET: u64 = 256 << 10;

impl Flusher {
    /// Prunes a log that starts above `max_bytes`. The reserve provides the space for that on a full disk, and for
    /// the current state, which exists if there are `state_rosters`, to apply the records first.
    pub(super) fn apply_lowered_limit(&mut self, state_rosters: Option<&RosterHistory>) -> Result<(), StoreError> {
        // The reserve of a higher limit would displace history.
        if self.shared.state.read().reserve_size > self.get_max_reserve_size() {
            self.release_reserve()?;
        }
        if self.is_over_limit(SyncPlan::default())? || self.are_key_files_over_limit() {
            self.release_reserve()?;
            self.close_full_segment()?;
            self.shrink_key_files()?;
            let reader = Reader::new(self.shared.clone());
            let current_state = state_rosters.map(|rosters| CurrentState::open(&reader, rosters.clone()));
            self.try_free_space(SyncPlan::default(), u64::MAX)?;
            match current_state.as_ref().map(CurrentState::sync_files) {
                Some(Ok(())) => _ = self.try_free_space(SyncPlan::default(), u64::MAX)?,
                Some(Err(error)) => tracing::warn!(%error, "cannot sync the current state; its records are not pruned"),
                None => {}
            }
            self.shared.damage.lock().index_files.clear();
        }
        Ok(())
    }

    /// Frees the space for the sync of `plan`. It copies just enough open messages to keep up with such syncs,
    /// and at least `min_budget` bytes. Returns false if it must wait for followers first.
    pub(super) fn try_enforce_max_bytes(&mut self, plan: SyncPlan, min_budget: u64) -> Result<bool, StoreError> {
        self.delete_expired_key_files()?;
        if !self.try_free_space(plan, min_budget.max((MAX_COPY_RATIO + 1) * plan.size))? {
            return Ok(false);
        }
        // One flush can write many checkpoints, each with the open versions that the snapshot lacks.
        self.advance_snapshot()?;
        Ok(true)
    }

    fn try_free_space(&mut self, plan: SyncPlan, mut relocation_budget: u64) -> Result<bool, StoreError> {
        // Segments that this call creates hold only exempt data, so it goes on to them only after it has freed space.
        let (mut end_offset, mut disk_bytes) = (0, u64::MAX);
        while self.is_over_limit(plan)? {
            match self.advance_deletion(end_offset, &mut relocation_budget)? {
                Progress::Finished => continue,
                Progress::Unfinished => break,
                Progress::Idle => {}
            }
            let state = self.shared.state.read();
            let can_free =
                state.log.segments.iter().any(|segment| segment.offset < end_offset && state.is_needed(segment));
            if !can_free && state.get_disk_bytes() < disk_bytes {
                // Messages in the files that were kept may have been delivered since.
                (end_offset, disk_bytes, self.min_deletion_offset) =
                    (state.active_segment().offset, state.get_disk_bytes(), 0);
                continue;
            }
            drop(state);
            if !can_free {
                break;
            }
            let is_needed_by_state = self.is_needed_by_state(plan);
            if is_needed_by_state || self.has_recent_unread_entry() {
                // The current state releases only closed segments.
                self.close_only_segment()?;
                // If the state stays behind, each sync with entries waits for it once, and then uses the headroom.
                return Ok(is_needed_by_state && !self.has_recent_entry());
            }
            if !self.try_prune_entries("max_size_mib")? {
                break;
            }
        }
        Ok(true)
    }

    pub(super) fn delete_pruned_files(&mut self) -> Result<(), StoreError> {
        let (end_offset, mut budget) = (self.shared.state.read().active_segment().offset, MIN_RELOCATION_BUDGET);
        while self.advance_deletion(end_offset, &mut budget)? == Progress::Finished {}
        Ok(())
    }

    pub(super) fn get_max_age_micros(&self) -> u64 {
        u64::try_from(self.config.max_age.as_micros()).unwrap_or(u64::MAX)
    }

    pub(super) fn enforce_max_age(&mut self) -> Result<(), StoreError> {
        let max_age = self.get_max_age_micros();
        let state = self.shared.state.read();
        let now_micros = state.log.clock_micros;
        let get_age = |micros: u64| now_micros.saturating_sub(micros);
        let is_due = state.first_delivery_micros.is_some_and(|micros| get_age(micros) > max_age / SEGMENTS_PER_MAX_AGE);
        drop(state);
        if is_due {
            self.close_segment()?;
        }

        let state = self.shared.state.read();
        let retained = state.retained_segments();
        let ages = retained[..retained.len() - 1].iter().map(|segment| segment.last_delivery_micros.map(get_age));
        // A segment without deliveries has no age and expires with the next one that has.
        let known_ages = (1..).zip(ages).filter_map(|(count, age)| Some((count, age?)));
        let expired_count = known_ages.take_while(|(_, age)| *age > max_age).last().map_or(0, |(count, _)| count);
        drop(state);
        for _ in 0..expired_count {
            self.try_prune_entries("max_age_hours")?;
        }
        self.delete_pruned_files()
    }

    /// Returns false if a read error postpones it.
    fn try_prune_entries(&mut self, limit_name: &str) -> Result<bool, StoreError> {
        self.try_run_step(Step::Pruning, |flusher| flusher.prune_oldest_entries(limit_name))
    }

    fn close_only_segment(&mut self) -> Result<(), StoreError> {
        if self.shared.state.read().retained_segments().len() == 1 { self.close_segment() } else { Ok(()) }
    }

    fn prune_oldest_entries(&mut self, limit_name: &str) -> Result<(), StoreError> {
        self.close_only_segment()?;
        let segment = self.shared.state.read().retained_segments()[0];
        let entries: Vec<_> = self.shared.read_stored_entries(segment.positions())?.into_iter().flatten().collect();
        let [closed_slots, visible_slots] = [StoredEntry::get_closed_slot, StoredEntry::get_visible_slot]
            .map(|get_slot| Floors::from_iter(entries.iter().filter_map(get_slot)).last_slots().collect());
        let hidden_count = entries.iter().rev().take_while(|entry| entry.get_visible_slot().is_none()).count() as u64;
        self.sync_operations([Operation::Record(LogRecord::Prune(closed_slots, visible_slots, hidden_count))])?;
        tracing::info!(file = %segment.file(), entry_count = segment.entry_count, limit = limit_name, "pruned a segment");
        self.min_deletion_offset = 0;
        let mut damage = self.shared.damage.lock();
        let pruned = Vec::from_iter(damage.messages.extract_if(.., |_, position| *position < segment.positions().end));
        pruned.into_iter().for_each(|(reference, _)| damage.remove_message(reference));
        drop(damage);
        self.shared.file_system.remove_file(FileId::Table(segment.offset))?;
        self.shared.file_system.remove_file(FileId::Postings(segment.offset))?;
        self.replace_runs(|_| false, Vec::new())
    }
}
