//! An immutable hash index of a range of positions.
//!
//! Items are sorted by hash. An item is in its home page, which is proportional to its hash, or in the first later
//! page with room. A lookup therefore reads about one page and needs nothing in memory, and runs merge sequentially.
//! A page holds an item count (1 byte) and items of 12 bytes. The last page is never full.

use std::ops::Range;

use super::page::{BODY_SIZE, PAGE_SIZE, PageFile, PageWriter};
use crate::{FileId, FileSystem, StoreError};

/// The output of the unfinished [`Merge`].
pub const MERGE_FILE: FileId = FileId::Temporary(1);
const ITEM_SIZE: usize = 12;
const MAX_PAGE_ITEM_COUNT: usize = (BODY_SIZE - 1) / ITEM_SIZE;
/// With three items for each entry, pages are 86% full.
const ENTRIES_PER_PAGE: u64 = 24;
const MERGE_READ_PAGE_COUNT: u64 = 64;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Item {
    /// The lower 16 bits are zero.
    pub hash: u64,
    pub position: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Run {
    pub positions: Range<u64>,
    pub size: u64,
}

impl Run {
    pub fn file(&self) -> FileId {
        FileId::Run(self.positions.start, self.positions.end)
    }

    pub fn has_valid_size(&self) -> bool {
        self.size.is_multiple_of(PAGE_SIZE) && self.size / PAGE_SIZE > self.get_home_page(u64::MAX)
    }

    /// Returns the positions of the items with `hash`, in ascending order.
    pub fn find_positions(&self, file_system: &dyn FileSystem, salt: u64, hash: u64) -> Result<Vec<u64>, StoreError> {
        let mut positions = Vec::new();
        for number in self.get_home_page(hash).. {
            let pages = PageFile { file: self.file(), salt }.read_pages(file_system, number..number + 1)?;
            let mut visited_count = 0;
            for item in decode_items(&pages[0]).take_while(|item| item.hash <= hash) {
                positions.extend((item.hash == hash).then_some(item.position));
                visited_count += 1;
            }
            if visited_count < MAX_PAGE_ITEM_COUNT {
                break;
            }
        }
        Ok(positions)
    }

    fn get_home_page(&self, hash: u64) -> u64 {
        let page_count = (self.positions.end - self.positions.start).div_ceil(ENTRIES_PER_PAGE);
        ((u128::from(hash) * u128::from(page_count)) >> 64) as u64
    }
}

pub struct RunWriter {
    run: Run,
    pages: PageWriter,
    body: [u8; BODY_SIZE],
}

impl RunWriter {
    pub fn new(salt: u64, positions: Range<u64>, temporary_file: FileId) -> Self {
        let run = Run { positions, size: 0 };
        Self { pages: PageWriter::new(PageFile { file: run.file(), salt }, temporary_file), run, body: [0; BODY_SIZE] }
    }

    /// Items must be pushed in ascending order.
    pub fn push(&mut self, item: Item) {
        self.advance_to_home_page(item.hash);
        let encoded = (u128::from(item.hash) << 32 | u128::from(item.position)).to_le_bytes();
        let offset = 1 + usize::from(self.body[0]) * ITEM_SIZE;
        self.body[offset..offset + ITEM_SIZE].copy_from_slice(&encoded[..ITEM_SIZE]);
        self.body[0] += 1;
        if usize::from(self.body[0]) == MAX_PAGE_ITEM_COUNT {
            self.finish_page();
        }
    }

    pub fn finish_run(mut self, file_system: &dyn FileSystem) -> Result<Run, StoreError> {
        self.advance_to_home_page(u64::MAX);
        self.finish_page();
        Ok(Run { size: self.pages.finish_file(file_system)?, ..self.run })
    }

    fn advance_to_home_page(&mut self, hash: u64) {
        while self.pages.page_count() < self.run.get_home_page(hash) {
            self.finish_page();
        }
    }

    fn finish_page(&mut self) {
        self.pages.push_page(&self.body);
        self.body.fill(0);
    }
}

/// Merges adjacent runs in bounded steps.
pub struct Merge {
    salt: u64,
    inputs: Vec<MergeInput>,
    output: RunWriter,
}

struct MergeInput {
    file: FileId,
    unread_pages: Range<u64>,
    /// In descending order.
    items: Vec<Item>,
}

impl Merge {
    /// The output keeps the items of `runs` that are in `positions`.
    pub fn new(salt: u64, runs: &[Run], positions: Range<u64>) -> Self {
        let inputs = runs.iter().map(|run| MergeInput {
            file: run.file(),
            unread_pages: 0..run.size / PAGE_SIZE,
            items: Vec::new(),
        });
        Self { salt, inputs: inputs.collect(), output: RunWriter::new(salt, positions, MERGE_FILE) }
    }

    /// Moves up to `max_item_count` items to the output buffer. Returns whether the inputs are exhausted, or the
    /// input that is damaged.
    pub fn merge_items(&mut self, file_system: &dyn FileSystem, max_item_count: u64) -> Result<bool, FileId> {
        for _ in 0..max_item_count {
            for MergeInput { file, unread_pages, items } in &mut self.inputs {
                while items.is_empty() && !unread_pages.is_empty() {
                    let numbers = unread_pages.start..unread_pages.end.min(unread_pages.start + MERGE_READ_PAGE_COUNT);
                    unread_pages.start = numbers.end;
                    let pages = PageFile { file: *file, salt: self.salt }
                        .read_pages(file_system, numbers)
                        .map_err(|_| *file)?;
                    let is_truncated = unread_pages.is_empty()
                        && pages.last().is_some_and(|body| usize::from(body[0]) == MAX_PAGE_ITEM_COUNT);
                    if is_truncated {
                        return Err(*file);
                    }
                    items.extend(pages.iter().flat_map(|body| decode_items(body)));
                    items.reverse();
                }
            }
            let buffers = self.inputs.iter_mut().map(|input| &mut input.items).filter(|items| !items.is_empty());
            let Some(item) = buffers.min_by_key(|items| items[items.len() - 1]).and_then(Vec::pop) else {
                return Ok(true);
            };
            if self.output.run.positions.contains(&item.position) {
                self.output.push(item);
            }
        }
        Ok(false)
    }

    pub fn flush_output(&mut self, file_system: &dyn FileSystem) -> Result<(), StoreError> {
        self.output.pages.flush_pages(file_system)
    }

    pub fn finish_run(self, file_system: &dyn FileSystem) -> Result<Run, StoreError> {
        self.output.finish_run(file_system)
    }
}

fn decode_items(body: &[u8]) -> impl Iterator<Item = Item> {
    body[1..].as_chunks::<ITEM_SIZE>().0.iter().take(body[0].into()).map(|encoded| {
        let mut bytes = [0; 16];
        bytes[..ITEM_SIZE].copy_from_slice(encoded);
        let value = u128::from_le_bytes(bytes);
        Item { hash: ((value >> 48) as u64) << 16, position: value as u64 % super::MAX_POSITION }
    })
}
