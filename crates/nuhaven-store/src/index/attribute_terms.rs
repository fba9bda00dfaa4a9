//! The terms of an update's attributes. An update without attributes has none.
//!
//! They use the values of the kind `Sender` that no member id has, so the indexes of earlier log formats stay valid.

use nuhaven_proto::message::{AttributeValues, BoundingBox, Circle, Priority};

use super::terms::{HeaderTerms, Term, TermRange};

const VALUE_BITS: u32 = 43;
const MAX_VALUE: u64 = (1 << VALUE_BITS) - 1;

/// Only an index file has it, for each entry without an area.
pub const EVERYWHERE: Term = 1 << u16::BITS;
/// Plus the number of a priority other than routine.
const PRIORITY: Term = EVERYWHERE;
/// Plus the hash of a subject.
const SUBJECT: Term = 1 << VALUE_BITS;
/// Plus the hash of the preceding chunks of a subject, followed by the bytes of one chunk.
const SUBJECT_CHUNK: Term = 2 << VALUE_BITS;
/// Plus an encoded [`GridBox`].
const AREA: Term = 3 << VALUE_BITS;

const CHUNK_SIZE: usize = 3;
const CHUNK_BITS: u32 = u8::BITS * CHUNK_SIZE as u32;
/// Bounds the terms of an update. The rest of a longer prefix is compared in the candidates' headers.
const MAX_INDEXED_PREFIX_SIZE: usize = 16 * CHUNK_SIZE;

/// A grid has `2^level` columns and rows. The cells of the finest are 153 by 76 m at the equator.
const MAX_LEVEL: u32 = 18;
const EXTENT_BITS: u32 = 3;
const MAX_EXTENT: u64 = (1 << EXTENT_BITS) - 1;
/// About a meter, which exceeds every rounding error of a grid coordinate or a distance.
const MARGIN_DEGREES: f64 = 1e-5;

pub fn push_attribute_terms(terms: &mut HeaderTerms, values: &AttributeValues<'_>) {
    if let Some(subject) = values.subject {
        // One allocation also holds the terms of the whole subject, the priority and two boxes.
        terms.reserve(subject.len().min(MAX_INDEXED_PREFIX_SIZE).div_ceil(CHUNK_SIZE) + 4);
        terms.extend(iter_chunk_terms(subject).chain([compute_subject_term(subject)]));
    }
    if !values.priority.is_routine() {
        terms.push(PRIORITY + values.priority as Term);
    }
    if let Some(bbox) = values.bbox {
        let [_, south, _, north] = bbox.to_array();
        let boxes =
            bbox.iter_longitude_ranges().map(|range| GridBox::new([*range.start(), south, *range.end(), north]));
        terms.extend(boxes.map(GridBox::to_term));
    }
}

pub fn is_area_term(term: Term) -> bool {
    term & !MAX_VALUE == AREA
}

pub fn compute_priority_range(min_priority: Priority) -> TermRange {
    PRIORITY + min_priority as Term..=PRIORITY + Priority::Urgent as Term
}

/// Only the text before the first `*` narrows the range.
pub fn compute_subject_range(pattern: &str) -> TermRange {
    let Some((prefix, _)) = pattern.split_once('*') else {
        return compute_subject_term(pattern)..=compute_subject_term(pattern);
    };
    let padding_size =
        prefix.len().min(MAX_INDEXED_PREFIX_SIZE).next_multiple_of(CHUNK_SIZE).saturating_sub(prefix.len());
    let padding_mask = (1 << (u8::BITS * padding_size as u32)) - 1;
    iter_chunk_terms(prefix).last().map_or(SUBJECT..=SUBJECT | MAX_VALUE, |term| term..=term | padding_mask)
}

fn compute_subject_term(subject: &str) -> Term {
    SUBJECT | iter_chunks(subject).fold(0, hash_chunk) >> (u64::BITS - VALUE_BITS)
}

fn iter_chunk_terms(subject: &str) -> impl Iterator<Item = Term> {
    iter_chunks(subject).take(MAX_INDEXED_PREFIX_SIZE / CHUNK_SIZE).scan(0, |hash, chunk| {
        let prefix_hash = std::mem::replace(hash, hash_chunk(*hash, chunk));
        Some(SUBJECT_CHUNK | prefix_hash >> (u64::BITS - VALUE_BITS + CHUNK_BITS) << CHUNK_BITS | chunk)
    })
}

/// Yields big-endian numbers. The last is padded with zeros.
fn iter_chunks(subject: &str) -> impl Iterator<Item = u64> {
    subject.as_bytes().chunks(CHUNK_SIZE).map(|chunk| {
        (0..CHUNK_SIZE).fold(0, |number, index| number << u8::BITS | u64::from(chunk.get(index).copied().unwrap_or(0)))
    })
}

/// Fibonacci hashing, whose upper bits depend on all input bits.
fn hash_chunk(hash: u64, chunk: u64) -> u64 {
    (hash.rotate_left(CHUNK_BITS) ^ chunk).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

/// The cells that cover an area, in the finest grid in which they are at most 8 by 8.
#[derive(Clone, Copy)]
struct GridBox {
    level: u32,
    /// The first column and row, and the last ones.
    cells: [u64; 4],
}

impl GridBox {
    /// West must not exceed east.
    fn new(degrees: [f64; 4]) -> Self {
        let (mut level, mut cells) = (MAX_LEVEL, find_finest_cells(degrees));
        while (cells[2] - cells[0]).max(cells[3] - cells[1]) > MAX_EXTENT {
            (level, cells) = (level - 1, cells.map(|cell| cell / 2));
        }
        Self { level, cells }
    }

    /// The fields are a set bit, whose position gives the level, the first row and column, the width and the height.
    fn to_term(self) -> Term {
        let Self { level, cells: [west, south, east, north] } = self;
        AREA | (((1 << level | south) << level | west) << EXTENT_BITS | (east - west)) << EXTENT_BITS | (north - south)
    }

    fn from_term(term: Term) -> Self {
        let corner = (term & MAX_VALUE) >> (2 * EXTENT_BITS);
        let level = corner.checked_ilog2().unwrap_or(0) / 2;
        let [west, south] = [corner, corner >> level].map(|bits| bits & ((1 << level) - 1));
        Self { level, cells: [west, south, west + (term >> EXTENT_BITS & MAX_EXTENT), south + (term & MAX_EXTENT)] }
    }

    /// Returns a box that contains the area.
    fn to_bounding_box(self) -> BoundingBox {
        let ([west, south, east, north], cell_fraction) = (self.cells, 1.0 / f64::from(1 << self.level));
        let to_degrees = |cell: u64, limit: f64, margin: f64| {
            ((2.0 * cell as f64 * cell_fraction - 1.0) * limit + margin).clamp(-limit, limit)
        };
        let (west, south) = (to_degrees(west, 180.0, -MARGIN_DEGREES), to_degrees(south, 90.0, -MARGIN_DEGREES));
        let (east, north) = (to_degrees(east + 1, 180.0, MARGIN_DEGREES), to_degrees(north + 1, 90.0, MARGIN_DEGREES));
        BoundingBox::new(west, south, east, north).expect("the coordinates are clamped and ordered")
    }
}

fn find_finest_cells([west, south, east, north]: [f64; 4]) -> [u64; 4] {
    let cell_count = 1 << MAX_LEVEL;
    [west / 360.0, south / 180.0, east / 360.0, north / 180.0]
        .map(|fraction| (((fraction + 0.5) * cell_count as f64) as u64).min(cell_count - 1))
}

/// The area of a search.
#[derive(Clone, Copy)]
pub struct AreaQuery {
    bbox: BoundingBox,
    circle: Option<Circle>,
    /// The cells of `bbox` in the finest grid.
    cells: [u64; 4],
}

impl AreaQuery {
    pub fn from_bbox(bbox: BoundingBox) -> Self {
        Self { bbox, circle: None, cells: find_finest_cells(bbox.to_array()) }
    }

    pub fn from_circle(circle: Circle) -> Self {
        Self { circle: Some(circle), ..Self::from_bbox(circle.compute_bounding_box()) }
    }

    /// Yields [`EVERYWHERE`], and for each grid the whole rows in which an intersecting box can start.
    pub fn iter_ranges(&self) -> impl Iterator<Item = TermRange> + use<> {
        let [_, south, _, north] = self.cells;
        let row_ranges = (EXTENT_BITS..=MAX_LEVEL).map(move |level| {
            let to_term = |row| AREA | ((1 << level) + row) << (level + 2 * EXTENT_BITS);
            let [first_row, last_row] = [south, north].map(|row| row >> (MAX_LEVEL - level));
            to_term(first_row.saturating_sub(MAX_EXTENT))..=to_term(last_row) | ((1 << (level + 2 * EXTENT_BITS)) - 1)
        });
        [EVERYWHERE..=EVERYWHERE].into_iter().chain(row_ranges)
    }

    /// Returns whether an entry with `term`, which is in one of the ranges, may apply in this area.
    #[inline]
    pub fn may_match(&self, term: Term) -> bool {
        let grid_box @ GridBox { level, cells: [west, _, east, _] } = GridBox::from_term(term);
        let [first_column, last_column] = [self.cells[0], self.cells[2]].map(|column| column >> (MAX_LEVEL - level));
        // The columns reject most boxes, unless the area touches the antimeridian.
        let is_interior = 0 < first_column && self.cells[0] < self.cells[2] && last_column + 1 < 1 << level;
        let intersects =
            |bbox| self.bbox.intersects(&bbox) && self.circle.is_none_or(|circle| circle.intersects(&bbox));
        !is_area_term(term)
            || !(is_interior && (east < first_column || last_column < west)) && intersects(grid_box.to_bounding_box())
    }
}
