//! The entries of one segment by [`Term`].
//!
//! A posting is a term (48 bits) followed by the index of its entry (16 bits). The first page of a closed segment's
//! file is a [`Directory`]. The next ones hold the sorted postings in little-endian order, padded with `u64::MAX`.
//! A large file ends with a [`PageIndex`]: the first posting of each of those pages, in the same encoding.

use std::collections::{BTreeMap, btree_map::Entry};
use std::ops::Range;

use bytes::Bytes;
use fixedbitset::FixedBitSet;
use serde::{Deserialize, Serialize};

use super::INDEX_MASK;
use super::attribute_terms::{AreaQuery, EVERYWHERE, is_area_term};
use super::page::{BODY_SIZE, PageFile, PageWriter};
use super::terms::{Clause, Term, TermRange, iter_entry_terms};
use crate::entry::StoredEntry;
use crate::{FileId, FileSystem, StoreError};

const INDEX_BITS: u32 = INDEX_MASK.count_ones();
const POSTINGS_PER_PAGE: usize = BODY_SIZE / size_of::<u64>();
/// This many encoded terms of 7 bytes fit in a page, beside the other fields of a [`Directory`].
const MAX_GROUP_COUNT: usize = 140;

/// Postings in the order of their entries.
#[derive(Default)]
pub struct Postings {
    postings: Vec<u64>,
    pub entry_count: u64,
}

impl Postings {
    pub fn push(&mut self, entry: &StoredEntry, header_terms: &[Term]) {
        for term in iter_entry_terms(entry).chain(header_terms.iter().copied()) {
            self.postings.push(term << INDEX_BITS | self.entry_count);
        }
        self.entry_count += 1;
    }

    /// Returns a copy of the postings of the entries with these `indexes`.
    pub fn copy_range(&self, indexes: Range<u64>) -> Self {
        let [start, end] = [indexes.start, indexes.end]
            .map(|index| self.postings.partition_point(|posting| posting & INDEX_MASK < index));
        Self { postings: self.postings[start..end].to_vec(), entry_count: indexes.end }
    }

    /// Returns the indexes of the entries that meet all `clauses`.
    pub fn find_candidates(&self, clauses: &[Clause]) -> FixedBitSet {
        let mut candidates = create_full_set(self.entry_count);
        for Clause { ranges, area, .. } in clauses {
            let mut matches = area.map_or_else(FixedBitSet::new, |_| self.find_entries_without_area());
            let has_term = |term| ranges.get(find_range_index(ranges, term)).is_some_and(|range| range.contains(&term));
            let postings = self.postings.iter().copied().filter(|posting| has_term(posting >> INDEX_BITS));
            matches.grow(candidates.len());
            insert_matches(&mut matches, postings, area.as_ref());
            candidates &= matches;
        }
        candidates
    }

    fn find_entries_without_area(&self) -> FixedBitSet {
        let mut entries = create_full_set(self.entry_count);
        let area_postings = self.postings.iter().filter(|&posting| is_area_term(posting >> INDEX_BITS));
        area_postings.for_each(|posting| entries.remove((posting & INDEX_MASK) as usize));
        entries
    }

    /// Returns the size of the file.
    pub fn write_file(&self, file_system: &dyn FileSystem, target: PageFile) -> Result<u64, StoreError> {
        let (mut postings, entries_without_area) = (self.postings.clone(), self.find_entries_without_area());
        let has_areas = !entries_without_area.is_full();
        if has_areas {
            postings.extend(entries_without_area.ones().map(|index| EVERYWHERE << INDEX_BITS | index as u64));
        }
        postings.sort_unstable();
        let page_count = postings.len().div_ceil(POSTINGS_PER_PAGE);
        let pages_per_group = page_count.div_ceil(MAX_GROUP_COUNT).max(1);
        let first_postings = postings.iter().step_by(pages_per_group * POSTINGS_PER_PAGE);
        let directory = Directory {
            page_count: page_count as u32,
            pages_per_group: pages_per_group as u32,
            first_terms: first_postings.map(|posting| posting >> INDEX_BITS).collect(),
            last_term: postings.last().map_or(0, |posting| posting >> INDEX_BITS),
            has_areas,
            has_page_index: pages_per_group > 1,
        };
        let page_index = postings.iter().step_by(POSTINGS_PER_PAGE).copied().filter(|_| directory.has_page_index);
        let page_index = Vec::from_iter(page_index);
        let (mut writer, mut body) = (PageWriter::new(target, FileId::Temporary(0)), [0; BODY_SIZE]);
        writer.reserve_pages(1 + page_count + page_index.len().div_ceil(POSTINGS_PER_PAGE));
        postcard::to_slice(&directory, &mut body).expect("MAX_GROUP_COUNT terms fit in a page");
        writer.push_page(&body);
        for page_postings in postings.chunks(POSTINGS_PER_PAGE).chain(page_index.chunks(POSTINGS_PER_PAGE)) {
            body.fill(0xff);
            for (encoded, posting) in body.as_chunks_mut().0.iter_mut().zip(page_postings) {
                *encoded = posting.to_le_bytes();
            }
            writer.push_page(&body);
        }
        writer.finish_file(file_system)
    }
}

/// Divides the pages of postings into groups of equal size. The padding of log formats 2 to 5 reads as false flags.
#[derive(Serialize, Deserialize)]
struct Directory {
    page_count: u32,
    pages_per_group: u32,
    first_terms: Vec<Term>,
    last_term: Term,
    /// Otherwise every entry applies everywhere, and none has [`EVERYWHERE`].
    has_areas: bool,
    has_page_index: bool,
}

impl Directory {
    /// Returns the numbers of the pages that may have a term in `range`.
    fn find_pages(&self, range: &TermRange) -> Range<u64> {
        if range.is_empty() || *range.start() > self.last_term {
            return 0..0;
        }
        let first_group = self.first_terms.partition_point(|term| term < range.start()).saturating_sub(1);
        let end_group = self.first_terms.partition_point(|term| term <= range.end());
        let [start, end] = [first_group, end_group]
            .map(|group| 1 + (group as u64 * u64::from(self.pages_per_group)).min(self.page_count.into()));
        start..end
    }

    fn count_pages(&self, ranges: &[TermRange]) -> u64 {
        ranges.iter().map(|range| self.find_pages(range)).map(|pages| pages.end - pages.start).sum()
    }
}

/// Narrows the groups of a [`Directory`] to pages.
struct PageIndex<'a> {
    file_system: &'a dyn FileSystem,
    source: PageFile,
    directory: Directory,
    /// The pages of the index that have been read, by number.
    bodies: BTreeMap<u64, Bytes>,
}

impl PageIndex<'_> {
    /// Returns the numbers of the pages that may have a term in `ranges`, as ascending runs that are not adjacent.
    fn list_pages(&mut self, ranges: &[TermRange]) -> Result<Vec<Range<u64>>, StoreError> {
        let mut runs = Vec::<Range<u64>>::new();
        for range in ranges {
            let mut pages = self.directory.find_pages(range);
            if self.directory.has_page_index && !pages.is_empty() {
                pages.start = self.find_partition_point(pages.start + 1..pages.end, |term| term < *range.start())? - 1;
                pages.end = self.find_partition_point(pages.clone(), |term| term <= *range.end())?;
            }
            match runs.last_mut() {
                _ if pages.is_empty() => {}
                Some(last) if pages.start <= last.end => last.end = last.end.max(pages.end),
                _ => runs.push(pages),
            }
        }
        Ok(runs)
    }

    /// Returns the first of `pages` whose first term does not meet `predicate`.
    fn find_partition_point(
        &mut self,
        mut pages: Range<u64>,
        predicate: impl Fn(Term) -> bool,
    ) -> Result<u64, StoreError> {
        while !pages.is_empty() {
            let middle = pages.start.midpoint(pages.end);
            pages = if predicate(self.read_first_term(middle)?) { middle + 1..pages.end } else { pages.start..middle };
        }
        Ok(pages.start)
    }

    fn read_first_term(&mut self, page_number: u64) -> Result<Term, StoreError> {
        let index = page_number as usize - 1;
        let number = 1 + u64::from(self.directory.page_count) + (index / POSTINGS_PER_PAGE) as u64;
        let body = match self.bodies.entry(number) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                entry.insert(self.source.read_pages(self.file_system, number..number + 1)?.remove(0))
            }
        };
        Ok(u64::from_le_bytes(body.as_chunks().0[index % POSTINGS_PER_PAGE]) >> INDEX_BITS)
    }
}

/// Like [`Postings::find_candidates`], for the file of a segment with `entry_count` entries.
pub fn read_candidates(
    file_system: &dyn FileSystem,
    source: PageFile,
    entry_count: u64,
    clauses: &[Clause],
) -> Result<FixedBitSet, StoreError> {
    let directory: Directory = postcard::from_bytes(&source.read_pages(file_system, 0..1)?[0])
        .map_err(|_| StoreError::from_damage(source.file, 0))?;
    let (has_areas, mut steps) = (directory.has_areas, Vec::new());
    let mut index = PageIndex { file_system, source, directory, bodies: BTreeMap::new() };
    for Clause { ranges, excluded_ranges, area } in clauses.iter().filter(|clause| clause.area.is_none() || has_areas) {
        let is_cheaper =
            |excluded: &&Vec<_>| index.directory.count_pages(excluded) < index.directory.count_pages(ranges);
        let excluded_ranges = excluded_ranges.as_ref().filter(is_cheaper);
        let ranges = excluded_ranges.unwrap_or(ranges);
        steps.push((index.list_pages(ranges)?, ranges, excluded_ranges.is_some(), area));
    }
    steps.sort_by_key(|(runs, ..)| runs.iter().map(|pages| pages.end - pages.start).sum::<u64>());
    let mut candidates = create_full_set(entry_count);
    for (runs, ranges, is_excluded, area) in steps {
        let mut matches = FixedBitSet::with_capacity(candidates.len());
        for pages in runs {
            for body in source.read_pages(file_system, pages)? {
                insert_matches(&mut matches, select_postings(body.as_chunks().0, ranges), area.as_ref());
            }
        }
        if is_excluded {
            matches.toggle_range(..);
        }
        candidates &= matches;
        if candidates.is_clear() {
            break;
        }
    }
    Ok(candidates)
}

fn create_full_set(entry_count: u64) -> FixedBitSet {
    let mut set = FixedBitSet::with_capacity(entry_count as usize);
    set.insert_range(..);
    set
}

/// Returns the index of the first range that does not end below `term`.
fn find_range_index(ranges: &[TermRange], term: Term) -> usize {
    ranges.partition_point(|range| *range.end() < term)
}

/// Yields the postings of a page that have a term in `ranges`, and skips the others by binary search.
fn select_postings(page: &[[u8; 8]], ranges: &[TermRange]) -> impl Iterator<Item = u64> {
    let get_term = |posting: &[u8; 8]| u64::from_le_bytes(*posting) >> INDEX_BITS;
    let (first_term, last_term) = (get_term(&page[0]), get_term(&page[page.len() - 1]));
    let ranges = ranges[find_range_index(ranges, first_term)..].iter();
    ranges.take_while(move |range| *range.start() <= last_term).flat_map(move |range| {
        let suffix = &page[page.partition_point(|posting| get_term(posting) < *range.start())..];
        let count = suffix.partition_point(|posting| get_term(posting) <= *range.end());
        suffix[..count].iter().copied().map(u64::from_le_bytes)
    })
}

fn insert_matches(matches: &mut FixedBitSet, postings: impl Iterator<Item = u64>, area: Option<&AreaQuery>) {
    let postings = postings.filter(|posting| area.is_none_or(|area| area.may_match(posting >> INDEX_BITS)));
    postings.for_each(|posting| matches.grow_and_insert((posting & INDEX_MASK) as usize));
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::MemoryFileSystem;

    /// Low terms span many pages each, and high ones are sparse.
    #[test]
    fn file_with_a_page_index_gives_the_candidates_of_a_scan() {
        const ENTRY_COUNT: u64 = 10_000;
        let rng = &mut rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let mut generate_term = || 2_f64.powf(rng.random_range(0.0..16.0)) as Term;
        let postings = (0..6 * ENTRY_COUNT).map(|number| generate_term() << INDEX_BITS | (number / 6)).collect();
        let postings = Postings { postings, entry_count: ENTRY_COUNT };
        let (file_system, file) = (MemoryFileSystem::default(), PageFile { file: FileId::Postings(0), salt: 1 });
        assert_eq!(postings.write_file(&file_system, file).unwrap(), (1 + 473 + 4) * super::super::page::PAGE_SIZE);
        for round in 0..300 {
            let create_clause = |_| {
                let starts = std::collections::BTreeSet::from([(); 3].map(|()| generate_term() / 8 * 8));
                let ranges = starts.into_iter().map(|start| start..=start + round % 8).collect();
                Clause { ranges, excluded_ranges: None, area: None }
            };
            let clauses = Vec::from_iter((0..=round % 2).map(create_clause));
            let candidates = read_candidates(&file_system, file, ENTRY_COUNT, &clauses).unwrap();
            assert!(candidates == postings.find_candidates(&clauses), "{:?}", clauses[0].ranges);
        }
    }
}
