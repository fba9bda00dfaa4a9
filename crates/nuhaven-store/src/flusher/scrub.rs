//! Finds damage in the background, and overwrites it with intact copies.

use std::collections::BTreeSet;
use std::time::Duration;

use nuhaven_proto::message::Message;

use super::{Flusher, Step};
use crate::file_system::sectors::Patch;
use crate::index::Key;
use crate::record::compute_checksums;
use crate::verify::{Finding, Scan};
use crate::{FileId, StoreError};

/// The scrub reports no further damage while this many messages await a repair. A read always does.
const MAX_AWAITED_MESSAGE_COUNT: usize = 4096;
/// Keeps an idle node from reading a small log continuously.
const PAUSE_BETWEEN_PASSES: Duration = Duration::from_secs(30);
/// Bounds the work of one call after a long pause of the process.
const MAX_ELAPSED: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Scrub {
    scan: Option<Scan>,
    /// The time by which the completed steps are ahead of the configured rate.
    delay: Duration,
}

impl Flusher {
    pub(super) fn advance_scrub(&mut self, elapsed: Duration) -> Result<(), StoreError> {
        let Scrub { scan, delay } = &mut self.scrub;
        let rate = self.config.scrub_bytes_per_second;
        let (mut findings, mut has_finished_pass) = (Vec::new(), false);
        *delay = delay.saturating_sub(elapsed);
        while rate > 0 && *delay < elapsed.min(MAX_ELAPSED) {
            let current_scan = scan.get_or_insert_with(|| Scan::new(&self.shared.state.read()));
            if let Some(size) = current_scan.run_step(&self.shared, &mut findings) {
                *delay += Duration::from_secs_f64(size as f64 / rate as f64);
            } else {
                (*scan, *delay, has_finished_pass) = (None, PAUSE_BETWEEN_PASSES, true);
            }
        }
        if has_finished_pass {
            self.queue_all_blobs();
        }
        for finding in findings {
            match finding {
                Finding::Metadata(patch) => {
                    self.try_run_step(Step::MetadataRepair(patch.file, patch.offset), |flusher| {
                        patch.write_and_sync(&*flusher.shared.file_system).map(|()| flusher.count_repair())
                    })?;
                }
                Finding::Message(position, reference, _) => {
                    let mut damage = self.shared.damage.lock();
                    if damage.count_awaited_messages() < MAX_AWAITED_MESSAGE_COUNT
                        || damage.messages.contains_key(&reference)
                    {
                        damage.insert_message(reference, position);
                    }
                }
                Finding::Index(file, _) => self.shared.report_damaged_index(file),
                Finding::Unreadable(file, offset, error) => {
                    tracing::error!(%file, offset, %error, "the scrub cannot read a block");
                    // Memory still has the effects of the lost records. A new checkpoint and table preserve them.
                    if let FileId::Snapshot(_) = file {
                        self.start_snapshot();
                        while self.snapshot_writer.is_some() {
                            self.advance_snapshot()?;
                        }
                    }
                    let is_active = file == self.shared.state.read().active_segment().file();
                    if is_active || matches!(file, FileId::Snapshot(_) | FileId::Journal) {
                        self.close_segment()?;
                    }
                }
            }
        }
        self.rebuild_damaged_indexes()
    }

    /// Overwrites the stored copies of retained deliveries.
    pub(super) fn repair_messages(&mut self, messages: &[Message]) -> Result<(), StoreError> {
        let mut changed_files = BTreeSet::new();
        for message in messages {
            self.write_tail()?;
            let reference = message.header().reference();
            // If it is postponed, the next read reports the message again.
            self.try_run_step(Step::Repair(reference), |flusher| flusher.repair_message(message, &mut changed_files))?;
            self.shared.damage.lock().remove_message(reference);
        }
        Ok(changed_files.into_iter().try_for_each(|file| self.shared.file_system.sync_file(file))?)
    }

    fn repair_message(&self, message: &Message, changed_files: &mut BTreeSet<FileId>) -> Result<(), StoreError> {
        let reference = message.header().reference();
        // An intact copy is left alone: with another signature, a torn overwrite would damage it.
        if let Some((_, delivery)) = self.shared.find_delivery(Key::Slot(reference.slot))?
            && delivery.reference == reference
            && self.shared.load_messages(&[(reference, delivery.location)], true)[0].is_none()
            && let Some(segment) = self.shared.state.read().find_segment(delivery.location.offset)
        {
            let bytes = [&compute_checksums(message)[..], message.bytes()].concat().into();
            let patch = Patch { file: segment.file(), offset: delivery.location.offset - segment.offset, bytes };
            changed_files.insert(segment.file());
            patch.write_to(&*self.shared.file_system)?;
            self.count_repair();
        }
        Ok(())
    }
}
