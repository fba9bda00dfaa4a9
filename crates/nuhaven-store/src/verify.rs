//! The check of all stored data: at once for an operator, or step by step for the scrub.

use std::ops::Range;

use nuhaven_proto::types::MessageRef;

use crate::blob::is_blob;
use crate::block::BlockFile;
use crate::file_system::sectors::Patch;
use crate::index::page::{PAGE_SIZE, PageFile};
use crate::record::{Location, to_mirror_reference};
use crate::recovery::replay_log;
use crate::shared::{MAX_READ_MESSAGE_COUNT, Shared};
use crate::state::State;
use crate::{FileId, FileSystem, Problem, StoreError, VerifyReport};

/// A step reads about this many bytes of a file, or this many entries with their messages.
const STEP_SIZE: u64 = 128 << 10;
const STEP_ENTRY_COUNT: u64 = 63;

/// Checks every file without changing any.
pub fn verify(file_system: impl FileSystem) -> Result<VerifyReport, StoreError> {
    let mut report = VerifyReport::default();
    match fill_report(Box::new(file_system), &mut report) {
        Err(StoreError::Corrupt { file, offset }) => {
            let description =
                "the file is missing or truncated, or both copies of a block's metadata are damaged".into();
            report.problems.push(Problem { file, offset, description, is_repairable: false });
        }
        Err(ref error @ StoreError::Unreadable { ref file, offset, .. }) => {
            let description = error.to_string();
            report.problems.push(Problem { file: file.clone(), offset, description, is_repairable: false });
        }
        result => result?,
    }
    Ok(report)
}

fn fill_report(file_system: Box<dyn FileSystem>, report: &mut VerifyReport) -> Result<(), StoreError> {
    let files = file_system.list_files()?;
    report.disk_bytes = files.values().sum();
    let replay = replay_log(&*file_system, &files)?;
    let newest = replay.as_ref().map(|replay| replay.state.active_segment()).unwrap_or_default();
    if files.keys().any(|file| matches!(file, FileId::End(offset) if *offset > newest.end_offset())) {
        return Err(StoreError::from_damage(newest.file(), newest.size));
    }
    let Some(replay) = replay else {
        report.torn_tail_bytes = report.disk_bytes;
        return Ok(());
    };
    let (state, active) = (&replay.state, replay.state.active_segment());
    report.segment_count = state.log.segments.len() as u64;
    report.torn_tail_bytes =
        files.range(active.file()..FileId::Archive).map(|(_, size)| size).sum::<u64>() - active.size;

    let is_damage = replay.create_damage_filter();
    let shared = Shared::new(file_system, replay.state);
    let (mut scan, mut findings) = (Scan::new(&shared.state.read()), Vec::new());
    while scan.run_step(&shared, &mut findings).is_some() {}
    (report.delivery_count, report.gap_count) = (scan.delivery_count, scan.gap_count);
    let locate_offset = |location: Location| {
        let segment = shared.state.read().find_segment(location.offset);
        segment.map_or((FileId::Journal, 0), |segment| (segment.file(), location.offset - segment.offset))
    };
    let describe_message = |kind: &str, reference: MessageRef, location: Location| {
        let (file, offset) = locate_offset(location);
        let description =
            format!("{kind} message {} is damaged; the node fetches it from a peer that has it", reference.id);
        (file, offset, description, true)
    };
    let description = "the file is missing; the node no longer recognizes the retries of its updates";
    let mut problems: Vec<_> =
        replay.missing_key_files.iter().map(|&file| (file, 0, description.into(), false)).collect();
    for finding in findings {
        problems.push(match finding {
            Finding::Message(_, reference, location) => describe_message("delivered", reference, location),
            Finding::Metadata(patch) if !is_damage(&patch) => continue,
            Finding::Metadata(patch) => {
                (patch.file, patch.offset, "one copy of a block's metadata is damaged".into(), true)
            }
            // A crash can precede the creation of an index file.
            Finding::Index(file, _) if !files.contains_key(&file) => continue,
            Finding::Index(file, offset) => (file, offset, "the index is damaged; the node rebuilds it".into(), true),
            Finding::Unreadable(file, offset, error) => (file, offset, error.to_string(), false),
        });
    }
    let (blobs, mut open_messages): (Vec<_>, Vec<_>) =
        shared.state.read().log.open_versions.messages().partition(|(reference, _)| is_blob(reference.slot.seq));
    for (reference, location) in blobs.into_iter().filter(|(_, location)| shared.load_blob(*location).is_none()) {
        let other_copy = shared.find_open_location(to_mirror_reference(reference));
        let is_repairable = other_copy.is_some_and(|location| shared.load_blob(location).is_some());
        let consequence =
            if is_repairable { "the node restores it from the second copy" } else { "the update may fail" };
        let (file, offset) = locate_offset(location);
        problems.push((file, offset, format!("a payload in the outbox is damaged; {consequence}"), is_repairable));
    }
    open_messages.sort_unstable_by_key(|(_, location)| location.offset);
    report.open_message_count = open_messages.len() as u64;
    for requests in open_messages.chunks(MAX_READ_MESSAGE_COUNT) {
        let damaged = requests.iter().zip(shared.load_messages(requests, true)).filter(|(_, loaded)| loaded.is_none());
        problems
            .extend(damaged.map(|((reference, location), _)| describe_message("undelivered", *reference, *location)));
    }
    for (file, offset, description, is_repairable) in problems {
        report.problems.push(Problem { file: file.to_string(), offset, description, is_repairable });
    }
    Ok(())
}

pub(crate) enum Finding {
    Metadata(Patch),
    /// The message of the delivery at this position.
    Message(u64, MessageRef, Location),
    Index(FileId, u64),
    /// The blocks of a file from this offset.
    Unreadable(FileId, u64, StoreError),
}

/// One pass over the files and the delivered messages that exist at its start. The log may change between steps.
pub(crate) struct Scan {
    /// The unchecked range of each file, last file first.
    files: Vec<(FileId, Range<u64>)>,
    /// The unchecked entries.
    positions: Range<u64>,
    delivery_count: u64,
    gap_count: u64,
}

impl Scan {
    pub fn new(state: &State) -> Self {
        let files = state.iter_files().filter(|(file, _)| *file != FileId::Reserve);
        let get_start = |file| if file == FileId::Archive { state.log.archive_start } else { 0 };
        let mut files: Vec<_> = files.map(|(file, size)| (file, get_start(file)..size)).collect();
        files.reverse();
        Self { files, positions: state.positions(), delivery_count: 0, gap_count: 0 }
    }

    /// Returns the number of bytes checked, or `None` at the end of the pass.
    pub fn run_step(&mut self, shared: &Shared, findings: &mut Vec<Finding>) -> Option<u64> {
        let Some((file, mut range)) = self.files.pop() else {
            return self.check_entries(shared, findings);
        };
        let is_index = file.is_index();
        let result = if is_index {
            check_pages(shared, file, &mut range)
        } else if file == FileId::Journal {
            // It may be reused between steps, so one step checks all of it.
            let state = shared.state.read();
            range = 0..state.tail.journal_offset;
            check_blocks(shared, state.get_journal(), &mut range, u64::MAX, findings)
        } else {
            check_blocks(shared, file.into(), &mut range, STEP_SIZE, findings)
        };
        match result {
            Ok(size) => {
                self.files.extend((!range.is_empty()).then_some((file, range)));
                return Some(size);
            }
            Err(_) if shared.state.read().iter_files().all(|(used_file, _)| used_file != file) => {}
            Err(StoreError::Corrupt { offset, .. }) if is_index => findings.push(Finding::Index(file, offset)),
            Err(_) if is_index => findings.push(Finding::Index(file, range.start)),
            Err(error) => findings.push(Finding::Unreadable(file, range.start, error)),
        }
        Some(PAGE_SIZE)
    }

    fn check_entries(&mut self, shared: &Shared, findings: &mut Vec<Finding>) -> Option<u64> {
        let start = self.positions.start.max(shared.state.read().positions().start);
        let end = Some(self.positions.end.min(start + STEP_ENTRY_COUNT)).filter(|end| start < *end)?;
        let Ok(Some(entries)) = shared.read_stored_entries(start..end) else {
            // The check of the files has reported both the table and the segment.
            self.positions.start = end;
            return Some(STEP_SIZE);
        };
        self.positions.start = start + entries.len() as u64;
        let (positions, requests): (Vec<_>, Vec<_>) = (start..)
            .zip(&entries)
            .filter_map(|(position, entry)| {
                entry.as_delivery().map(|delivery| (position, (delivery.reference, delivery.location)))
            })
            .unzip();
        self.delivery_count += requests.len() as u64;
        self.gap_count += (entries.len() - requests.len()) as u64;
        for (index, loaded) in shared.load_messages(&requests, true).iter().enumerate() {
            if loaded.is_none() {
                findings.push(Finding::Message(positions[index], requests[index].0, requests[index].1));
            } else {
                // A read error has ended.
                shared.damage.lock().remove_message(requests[index].0);
            }
        }
        Some(PAGE_SIZE + requests.iter().map(|(_, location)| location.get_size(true)).sum::<u64>())
    }
}

/// Checks a prefix of `range`, removes it from `range`, and returns its size.
fn check_pages(shared: &Shared, file: FileId, range: &mut Range<u64>) -> Result<u64, StoreError> {
    let end = range.end.min(range.start + STEP_SIZE);
    PageFile { file, salt: shared.salt }.read_pages(&*shared.file_system, range.start / PAGE_SIZE..end / PAGE_SIZE)?;
    Ok(end - std::mem::replace(&mut range.start, end))
}

/// Checks the frames and metadata in a prefix of `range`, removes it from `range`, and returns the bytes read.
fn check_blocks(
    shared: &Shared,
    source: BlockFile,
    range: &mut Range<u64>,
    max_size: u64,
    findings: &mut Vec<Finding>,
) -> Result<u64, StoreError> {
    let mut reader = shared.open_blocks(source, range.clone());
    let mut size = 0;
    while size < max_size
        && let Some(block) = reader.read_block()?
    {
        findings.extend(reader.find_patches(&block)?.into_iter().map(Finding::Metadata));
        size += block.read_size();
        range.start = block.range().end;
    }
    Ok(size)
}
