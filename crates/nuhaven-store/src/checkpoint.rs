//! Writes and reads the first block of a segment.
//!
//! Its metadata is the frontier, the number of open versions, those versions, and the other fields of [`Checkpoint`].
//! If that number is padded to five bytes, the versions start with those to page, sorted by slot. A reader that pages
//! nothing can ignore this, because padding does not change the value of a varint.

use nuhaven_proto::types::{Slot, Votes};

use crate::block::{Block, LargeBlockWriter, write_block};
use crate::metadata::Part;
use crate::open_versions::{OpenVersions, Page};
use crate::record::encode_metadata;
use crate::state::Checkpoint;
use crate::version_map::StoredVersion;
use crate::{FileId, FileSystem, StoreError};

/// A page ends with the version that reaches this size.
const PAGE_SIZE: usize = 4000;
const PADDED_COUNT_SIZE: usize = 5;

/// Divides consecutive versions of a checkpoint into pages.
#[derive(Default)]
struct PageBuilder {
    versions: OpenVersions,
    /// The contents of the last page while it is unfinished, and their offset in the metadata.
    buffer: Vec<u8>,
    position: u32,
}

impl PageBuilder {
    /// Returns false, and adds nothing, if `version` has no ready vote or precedes the last one.
    fn try_push_version(&mut self, version: StoredVersion) -> bool {
        let StoredVersion(reference, location, votes) = version;
        let (slot, last_slot) = (reference.slot, self.versions.pages.last().map(|page| *page.slots.end()));
        if !votes.contains(Votes::READY) || Some(slot) < last_slot {
            return false;
        }
        match self.versions.pages.last_mut() {
            Some(page) if page.slots.end().sender == slot.sender && self.buffer.len() < PAGE_SIZE => {
                page.slots = *page.slots.start()..=slot;
            }
            _ => {
                self.finish_page();
                self.versions.pages.push(Page { slots: slot..=slot, part: Part::default() });
            }
        }
        self.versions.paged_totals.slot_count += 1;
        self.versions.paged_totals.replace_location(None, location);
        postcard::to_io(&version, &mut self.buffer).expect("writing to a Vec cannot fail");
        true
    }

    fn finish_page(&mut self) {
        if let Some(page) = self.versions.pages.last_mut() {
            page.part = Part::new(self.position, &self.buffer);
            self.position = page.part.range.end;
            self.buffer.clear();
        }
    }

    fn into_versions(mut self) -> OpenVersions {
        self.finish_page();
        self.versions
    }
}

/// Writes and syncs a checkpoint that has no paged versions. Returns its size.
pub fn write_resident(
    file_system: &dyn FileSystem,
    file: FileId,
    salt: u64,
    log: &Checkpoint,
) -> Result<u64, StoreError> {
    let metadata = encode_metadata(&(&log.frontier, &log.open_versions.resident, log));
    write_block(file_system, file, 0, salt, metadata, Vec::new())
}

/// Writes and syncs a checkpoint one sender at a time. Returns its size and its versions, of which those with a ready
/// vote are paged if `is_paging` is set.
pub fn write_streamed(
    file_system: &dyn FileSystem,
    file: FileId,
    salt: u64,
    log: &Checkpoint,
    is_paging: bool,
) -> Result<(u64, OpenVersions), StoreError> {
    let frontier = encode_metadata(&log.frontier);
    let prefix_size = (frontier.len() + PADDED_COUNT_SIZE) as u32;
    let mut writer = LargeBlockWriter::start(file_system, file, prefix_size)?;
    let (mut builder, mut count) = (PageBuilder { position: prefix_size, ..PageBuilder::default() }, 0u32);
    for sender in log.open_versions.list_senders() {
        let versions = log.open_versions.load_versions(file_system, &log.frontier, Slot::range_of(sender))?;
        let mut versions: Vec<_> = versions.versions().collect();
        versions.sort_by_key(|StoredVersion(reference, ..)| reference.slot);
        count += versions.len() as u32;
        for version in versions {
            if is_paging && builder.try_push_version(version) {
                writer.append_value(&version)?;
            } else {
                builder.versions.resident.insert_version(version);
            }
        }
    }
    let mut versions = builder.into_versions();
    versions.resident.versions().try_for_each(|version| writer.append_value(&version))?;
    writer.append_value(log)?;
    let mut padded_count: [u8; PADDED_COUNT_SIZE] = std::array::from_fn(|index| (count >> (7 * index)) as u8 | 0x80);
    padded_count[PADDED_COUNT_SIZE - 1] &= 0x7f;
    let size;
    (size, versions.checkpoint) = writer.finish_block(salt, [&frontier[..], &padded_count].concat())?;
    Ok((size, versions))
}

pub fn read_checkpoint(block: &Block<'_>) -> Result<Checkpoint, StoreError> {
    let mut decoder = block.open_metadata();
    let (frontier, count_position) = (decoder.decode_next()?, decoder.position);
    let count: u64 = decoder.decode_next()?;
    let mut is_paging = decoder.position - count_position == PADDED_COUNT_SIZE as u32;
    let mut builder = PageBuilder { position: decoder.position, ..PageBuilder::default() };
    for _ in 0..count {
        let version = decoder.decode_next()?;
        is_paging = is_paging && builder.try_push_version(version);
        if !is_paging {
            builder.versions.resident.insert_version(version);
        }
    }
    let mut open_versions = builder.into_versions();
    open_versions.checkpoint = decoder.copies;
    open_versions.pageable_change_count = open_versions.resident.count_ready_votes();
    let log = Checkpoint { frontier, open_versions, ..decoder.decode_next()? };
    if log.is_valid() { Ok(log) } else { Err(block.to_error()) }
}
