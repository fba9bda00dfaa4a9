//! The entries of one closed segment by position, a fixed number in each page.

use std::ops::Range;

use super::page::{BODY_SIZE, PAGE_SIZE, PageFile, PageWriter};
use crate::entry::StoredEntry;
use crate::state::Segment;
use crate::{FileId, FileSystem, StoreError};

/// An encoded entry has at most 134 bytes, or 178 with a carrier.
fn get_entries_per_page(segment: &Segment) -> u64 {
    if segment.has_carriers { 5 } else { 7 }
}

pub fn get_size(segment: &Segment) -> u64 {
    segment.entry_count.div_ceil(get_entries_per_page(segment)) * PAGE_SIZE
}

/// Returns the size of the file.
pub fn write_table(
    file_system: &dyn FileSystem,
    table: PageFile,
    segment: &Segment,
    entries: impl IntoIterator<Item = StoredEntry>,
) -> Result<u64, StoreError> {
    let entries_per_page = get_entries_per_page(segment) as usize;
    let mut writer = PageWriter::new(table, FileId::Temporary(0));
    let mut entries = entries.into_iter().peekable();
    writer.reserve_pages(entries.size_hint().0.div_ceil(entries_per_page));
    while entries.peek().is_some() {
        let page_entries: Vec<_> = entries.by_ref().take(entries_per_page).collect();
        let mut body = [0; BODY_SIZE];
        postcard::to_slice(&page_entries, &mut body).expect("entries_per_page entries fit in a page");
        writer.push_page(&body);
    }
    writer.finish_file(file_system)
}

/// Reads the entries with these indexes within the segment.
pub fn read_entries(
    file_system: &dyn FileSystem,
    table: PageFile,
    segment: &Segment,
    indexes: Range<u64>,
) -> Result<Vec<StoredEntry>, StoreError> {
    let entries_per_page = get_entries_per_page(segment);
    let page_numbers = indexes.start / entries_per_page..indexes.end.div_ceil(entries_per_page);
    let count = (indexes.end - indexes.start) as usize;
    let pages = table.read_pages(file_system, page_numbers.clone())?;
    let decoded = pages.iter().map_while(|body| postcard::from_bytes::<Vec<StoredEntry>>(body).ok()).flatten();
    let mut entries = Vec::with_capacity(count);
    entries.extend(decoded.skip((indexes.start % entries_per_page) as usize).take(count));
    if entries.len() < count {
        return Err(StoreError::from_damage(table.file, page_numbers.start * PAGE_SIZE));
    }
    Ok(entries)
}
