//! The searchable properties of an entry, as ordered integers, so that every filter is a set of ranges.
//!
//! A term has a [`Kind`] (3 bits) and a value (45 bits). Values can collide, so a search checks each candidate's header.

use std::ops::RangeInclusive;

use nuhaven_proto::message::{AttributeFilter, Header};
use nuhaven_proto::types::MessageId;
use smallvec::SmallVec;

use super::attribute_terms::{AreaQuery, compute_priority_range, compute_subject_range, push_attribute_terms};
use crate::Filter;
use crate::entry::StoredEntry;
use crate::filter::MediaType;

const VALUE_BITS: u32 = 45;
const MAX_VALUE: u64 = (1 << VALUE_BITS) - 1;
/// The hash of a content type's subtype is below that of its main type.
const SUBTYPE_MASK: u64 = (1 << 29) - 1;

pub type Term = u64;
pub type TermRange = RangeInclusive<Term>;
/// The terms that only a delivery's header provides.
pub type HeaderTerms = SmallVec<[Term; 4]>;

/// The rare kinds are last, so that an index's highest term usually shows that it has none of them.
#[derive(Clone, Copy)]
enum Kind {
    /// A member id, or above those a term of [`super::attribute_terms`].
    Sender,
    ContentType,
    /// The header's timestamp in milliseconds.
    Time,
    Citation,
    /// The original of an alias.
    Alias,
    Gap,
    /// The header was unavailable, so it may match any filter.
    UnknownHeader,
}

impl Kind {
    fn to_term(self, value: u64) -> Term {
        (self as u64) << VALUE_BITS | value.min(MAX_VALUE)
    }

    fn to_range(self, value: u64) -> TermRange {
        self.to_term(value)..=self.to_term(value)
    }
}

fn hash_id(id: MessageId) -> u64 {
    u64::from_le_bytes(std::array::from_fn(|index| id.0[index])) & MAX_VALUE
}

fn hash_media_type(media_type: MediaType<'_>) -> u64 {
    let [main_hash, subtype_hash] = [media_type.main_type, media_type.subtype].map(|text| {
        let mut lowercase = SmallVec::<[u8; 32]>::from_slice(text.as_bytes());
        lowercase.make_ascii_lowercase();
        u64::from(crc32fast::hash(&lowercase))
    });
    (main_hash << SUBTYPE_MASK.count_ones() | subtype_hash & SUBTYPE_MASK) & MAX_VALUE
}

/// The files of the current state store these too.
pub fn compute_type_and_time_terms(header: &Header) -> [Term; 2] {
    [
        Kind::ContentType.to_term(hash_media_type(MediaType::parse(header.content_type()))),
        Kind::Time.to_term(header.timestamp_micros() / 1000),
    ]
}

pub fn list_header_terms(header: Option<&Header>) -> HeaderTerms {
    let Some(header) = header else { return HeaderTerms::from_slice(&[Kind::UnknownHeader.to_term(0)]) };
    let mut terms = HeaderTerms::from_slice(&compute_type_and_time_terms(header));
    terms.extend(header.links().map(|link| Kind::Citation.to_term(hash_id(link.id))));
    push_attribute_terms(&mut terms, &header.attribute_values());
    terms
}

/// Returns the header's timestamp, rounded down to a millisecond.
pub fn find_timestamp_micros(terms: &[Term]) -> Option<u64> {
    terms.iter().find(|&term| term >> VALUE_BITS == Kind::Time as u64).map(|term| (term & MAX_VALUE) * 1000)
}

/// Returns the terms that need no header.
pub fn iter_entry_terms(entry: &StoredEntry) -> impl Iterator<Item = Term> + use<> {
    let rare_term = match entry {
        StoredEntry::Delivery(delivery) => delivery.notes.duplicate_of.map(|id| Kind::Alias.to_term(hash_id(id))),
        StoredEntry::Gap(..) | StoredEntry::UpdateGap(_) => Some(Kind::Gap.to_term(0)),
    };
    entry.get_visible_slot().map(|slot| Kind::Sender.to_term(slot.sender.0.into())).into_iter().chain(rare_term)
}

/// A condition of a search: an entry must have a term in one of `ranges`, which are sorted and disjoint.
pub struct Clause {
    pub ranges: Vec<TermRange>,
    /// The equivalent condition that an entry has no term in any of these, which may be cheaper to evaluate.
    pub excluded_ranges: Option<Vec<TermRange>>,
    /// The term must match this too. An entry without an area meets the condition.
    pub area: Option<AreaQuery>,
}

impl Clause {
    pub fn for_aliases(original: MessageId) -> Self {
        Self::new([Kind::Alias.to_range(hash_id(original))], &[])
    }

    pub fn for_all_aliases() -> Self {
        Self::new([Kind::Alias.to_term(0)..=Kind::Alias.to_term(MAX_VALUE)], &[])
    }

    pub fn for_all_gaps() -> Self {
        Self::new([], &[Kind::Gap])
    }

    /// Returns conditions that every match of `filter` meets.
    pub fn list_for_filter(filter: &Filter) -> Vec<Self> {
        let (mut clauses, any_header) = (Vec::new(), [Kind::Gap, Kind::UnknownHeader]);
        if !filter.cited_ids.is_empty() {
            let ranges = filter.cited_ids.iter().map(|id| Kind::Citation.to_range(hash_id(*id)));
            clauses.push(Self::new(ranges, &[Kind::UnknownHeader]));
        }
        let AttributeFilter { ref subjects, min_priority, bbox, near } = filter.attributes;
        if !subjects.is_empty() {
            clauses.push(Self::new(subjects.iter().map(|pattern| compute_subject_range(pattern)), &any_header));
        }
        if !min_priority.is_routine() {
            clauses.push(Self::new([compute_priority_range(min_priority)], &any_header));
        }
        if !filter.senders.is_empty() {
            clauses.push(Self::new(filter.senders.iter().map(|sender| Kind::Sender.to_range(sender.0.into())), &[]));
        }
        if filter.since_micros.or(filter.until_micros).is_some() {
            let [min, first, last, max] =
                [0, filter.since_micros.unwrap_or(0), filter.until_micros.unwrap_or(u64::MAX), u64::MAX]
                    .map(|micros| Kind::Time.to_term(micros / 1000));
            let excluded_ranges = Some(vec![min..=first - 1, last + 1..=max]);
            clauses.push(Self { excluded_ranges, ..Self::new([first..=last], &any_header) });
        }
        for area in near.map(AreaQuery::from_circle).into_iter().chain(bbox.map(AreaQuery::from_bbox)) {
            clauses.push(Self { area: Some(area), ..Self::new(area.iter_ranges(), &[]) });
        }
        if !filter.content_types.is_empty() {
            let ranges = filter.content_types.iter().map(|pattern| {
                let pattern = MediaType::parse(pattern);
                let wildcard_mask = match (pattern.main_type, pattern.subtype) {
                    ("*", "*") => MAX_VALUE,
                    (_, "*") => SUBTYPE_MASK,
                    _ => 0,
                };
                let term = Kind::ContentType.to_term(hash_media_type(pattern));
                term & !wildcard_mask..=term | wildcard_mask
            });
            clauses.push(Self::new(ranges, &any_header));
        }
        clauses
    }

    fn new(ranges: impl IntoIterator<Item = TermRange>, accepted_kinds: &[Kind]) -> Self {
        let mut ranges: Vec<_> = ranges.into_iter().chain(accepted_kinds.iter().map(|kind| kind.to_range(0))).collect();
        // Two ranges overlap only if one contains the other.
        ranges.sort_unstable_by_key(|range| (*range.start(), std::cmp::Reverse(*range.end())));
        ranges.dedup_by(|range, previous| previous.contains(range.start()));
        Self { ranges, excluded_ranges: None, area: None }
    }
}
