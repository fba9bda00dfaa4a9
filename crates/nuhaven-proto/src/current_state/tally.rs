//! Decides the entries of a range from the listings of the sample.
//!
//! Once a range is complete, an honest member's entries in it only disappear. An entry that an honest member lists was
//! therefore delivered, and not replaced before `min_end`. One that an honest member omits was replaced before its `end`.

use std::collections::BTreeMap;

use super::{Completeness, ListedEntry, Listing, MissingRange};
use crate::sample::{Samples, Voter};
use crate::types::{MemberId, Seq};

pub struct Decision {
    /// The entries are decided up to this `seq`.
    pub last: Seq,
    /// Each with the members that list it.
    pub entries: BTreeMap<ListedEntry, Vec<MemberId>>,
    pub is_partial: bool,
    /// Further listings may decide another entry.
    pub is_contested: bool,
}

/// A number of voters, and of those in the committee.
#[derive(Clone, Copy, Default)]
struct Count(usize, usize);

impl Count {
    fn add_voter(self, voter: Voter) -> Self {
        Self(self.0 + 1, self.1 + usize::from(voter.is_in_committee))
    }

    fn has_honest_voter(self, samples: &Samples) -> bool {
        self.0 >= samples.current().thresholds.feedback_threshold.into()
            || self.1 >= samples.committee().report_threshold.into()
    }
}

pub fn is_valid_listing(listing: &Listing, range: &MissingRange, listing_size: usize) -> bool {
    listing.entries.len() <= listing_size
        && listing.entries.is_sorted_by(|first, second| first.seq < second.seq)
        && listing.entries.iter().all(|entry| (range.first.seq..=range.last).contains(&entry.seq))
}

/// Returns `None` if the listings decide no part of `range`. They must be valid, and end within the durable log. With
/// `is_overdue`, it does not wait for the members that may have the range.
pub fn decide_range(
    samples: &Samples,
    range: &MissingRange,
    listing_size: usize,
    listings: &[(Voter, &Listing)],
    is_overdue: bool,
) -> Option<Decision> {
    let complete = listings.iter().copied().filter(|(_, listing)| listing.completeness == Completeness::Complete);
    // The other members are then too few to prove anything, so a wait would not end.
    let lacking_count = listings.len() - complete.clone().count();
    let is_lost = lacking_count + usize::from(samples.current().thresholds.feedback_threshold) > samples.voters().len();
    count_listings(samples, range, listing_size, complete)
        .or_else(|| (is_lost || is_overdue).then(|| collect_held_entries(samples, range, listing_size, listings)))
}

/// Decides for a table of release 0.9.0. That release could lose or revive an entry at an honest member, so an entry needs
/// half of the listings, these must be from most of the committee, and no omission proves anything.
pub fn decide_by_majority(
    samples: &Samples,
    range: &MissingRange,
    listing_size: usize,
    listings: &[(Voter, &Listing)],
) -> Option<Decision> {
    let committee_size = samples.voters().iter().filter(|voter| voter.is_in_committee).count();
    let mut decision = collect_held_entries(samples, range, listing_size, listings);
    decision.entries.retain(|entry, listers| {
        let covering = listings.iter().filter(|(_, listing)| get_last(listing, range, listing_size) >= entry.seq);
        2 * listers.len() >= covering.count().max(committee_size / 2 + 1)
    });
    (2 * listings.len() > committee_size).then_some(decision)
}

fn get_last(listing: &Listing, range: &MissingRange, listing_size: usize) -> Seq {
    listing.entries.get(listing_size - 1).map_or(range.last, |entry| entry.seq)
}

fn group_listers<'a>(
    listings: impl Iterator<Item = (Voter, &'a Listing)>,
    last: Seq,
) -> BTreeMap<ListedEntry, Vec<Voter>> {
    let mut listers = BTreeMap::<ListedEntry, Vec<Voter>>::new();
    for (voter, listing) in listings {
        for entry in listing.entries.iter().take_while(|entry| entry.seq <= last) {
            listers.entry(*entry).or_default().push(voter);
        }
    }
    listers
}

/// Decides for the entries that an honest member still holds. No omission proves anything.
fn collect_held_entries(
    samples: &Samples,
    range: &MissingRange,
    listing_size: usize,
    listings: &[(Voter, &Listing)],
) -> Decision {
    let mut extents =
        Vec::from_iter(listings.iter().map(|&(voter, listing)| (get_last(listing, range, listing_size), voter)));
    extents.sort_by_key(|&(last, _)| last);
    // An empty listing covers the whole range, so the page ends where the listing of an honest holder does.
    let mut count = Count::default();
    let last = extents.into_iter().find_map(|(last, voter)| {
        count = count.add_voter(voter);
        count.has_honest_voter(samples).then_some(last)
    });
    let last = last.unwrap_or(range.last);
    let held = group_listers(listings.iter().copied(), last).into_iter().filter(|(_, voters)| {
        voters.iter().copied().fold(Count::default(), Count::add_voter).has_honest_voter(samples)
    });
    let entries = held.map(|(entry, voters)| (entry, voters.iter().map(|voter| voter.member).collect())).collect();
    Decision { last, entries, is_partial: true, is_contested: true }
}

fn count_listings<'a>(
    samples: &Samples,
    range: &MissingRange,
    listing_size: usize,
    listings: impl Iterator<Item = (Voter, &'a Listing)> + Clone,
) -> Option<Decision> {
    let mut extents =
        Vec::from_iter(listings.clone().map(|(voter, listing)| (get_last(listing, range, listing_size), voter)));
    extents.sort_by_key(|&(last, _)| std::cmp::Reverse(last));
    // For each end of a listing, in descending order, the voters whose listings reach it.
    let coverage = Vec::from_iter(extents.into_iter().scan(Count::default(), |count, (last, voter)| {
        *count = count.add_voter(voter);
        Some((last, *count))
    }));
    let &(last, _) = coverage.iter().find(|(_, count)| count.has_honest_voter(samples))?;
    let mut decision = Decision { last, entries: BTreeMap::new(), is_partial: false, is_contested: false };
    for (entry, voters) in group_listers(listings, last) {
        let listed = voters.iter().copied().fold(Count::default(), Count::add_voter);
        let (_, covering) = coverage[coverage.partition_point(|&(last, _)| last >= entry.seq) - 1];
        if listed.has_honest_voter(samples) {
            decision.entries.insert(entry, voters.iter().map(|voter| voter.member).collect());
        } else if !Count(covering.0 - listed.0, covering.1 - listed.1).has_honest_voter(samples) {
            return Decision { is_contested: true, ..decision }.truncate_before(range, entry.seq);
        }
    }
    Some(decision)
}

impl Decision {
    /// Returns `None` if nothing of `range` remains.
    pub fn truncate_before(mut self, range: &MissingRange, seq: Seq) -> Option<Self> {
        self.entries.retain(|entry, _| entry.seq < seq);
        (seq > range.first.seq).then(|| Self { last: self.last.min(Seq(seq.0 - 1)), ..self })
    }
}
