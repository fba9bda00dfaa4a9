//! Names the updates that a gap over carriers skips.
//!
//! An honest sender's carriers hold consecutive updates. A member keeps the original of each chain's last carrier forever,
//! so it can count back from there to any earlier one, whatever it has pruned.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::recorded::RecordedUpdates;
use crate::types::{Seq, Slot};

/// An honest sender adds a chain only at a roster change or a fence, and carries it only until it is stable.
pub const MAX_CARRIED_CHAINS: usize = 32;

/// The updates in a chain of carriers, from its start to `last_carrier`.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CarriedUpdates {
    pub last_carrier: Slot,
    /// The last carried original of each chain of originals, in descending order.
    pub last_origin_seqs: SmallVec<[Seq; 2]>,
}

/// Consecutive originals of one chain in consecutive carriers.
#[derive(Debug, PartialEq, Eq)]
pub struct CarriedRun {
    pub origin_indexes: Range<u32>,
    pub first_carrier: Slot,
}

impl CarriedRun {
    /// Returns the carrier of the original at `origin_index`, which must be in `origin_indexes`.
    pub fn get_carrier(&self, origin_index: u32) -> Slot {
        self.first_carrier.with_index(self.first_carrier.index() + (origin_index - self.origin_indexes.start))
    }
}

impl CarriedUpdates {
    /// `origin` is the recorded original in `last_carrier`. Returns `None` beyond [`MAX_CARRIED_CHAINS`].
    pub fn new(recorded: &RecordedUpdates, last_carrier: Slot, origin: Slot) -> Option<Self> {
        let (mut last_origin_seqs, mut remaining_count) = (SmallVec::new(), last_carrier.end());
        let last_origins = std::iter::successors(Some(origin), |&last| recorded.find_chain_prior(last));
        for last in last_origins.take(MAX_CARRIED_CHAINS) {
            last_origin_seqs.push(last.seq);
            remaining_count = remaining_count.saturating_sub(last.end());
            if remaining_count == 0 {
                return Some(Self { last_carrier, last_origin_seqs });
            }
        }
        None
    }

    pub fn is_valid(&self) -> bool {
        (1..=MAX_CARRIED_CHAINS).contains(&self.last_origin_seqs.len())
    }

    /// Returns the updates up to `carrier`, which is in the same chain, or `None` if these end before it.
    pub fn truncate(&self, carrier: Slot) -> Option<Self> {
        let mut later_count = self.last_carrier.index().checked_sub(carrier.index())?;
        let mut seqs = self.last_origin_seqs.iter().copied();
        let last_seq = seqs.find_map(|seq| {
            let index = seq.index().checked_sub(later_count);
            later_count = later_count.saturating_sub(seq.index() + 1);
            Some(seq.with_index(index?))
        })?;
        Some(Self { last_carrier: carrier, last_origin_seqs: [last_seq].into_iter().chain(seqs).collect() })
    }

    /// Returns the updates up to `carrier` on which `threshold` of `reports` agree, so that one of those is honest.
    pub fn find_confirmed<'a>(reports: impl Iterator<Item = &'a Self>, carrier: Slot, threshold: u16) -> Option<Self> {
        let mut counts = BTreeMap::<_, u16>::new();
        reports.filter_map(|report| report.truncate(carrier)).for_each(|key| *counts.entry(key).or_default() += 1);
        counts.into_iter().rfind(|&(_, count)| count >= threshold).map(|(updates, _)| updates)
    }

    /// Returns the carried indexes in the chain of `origin`, and the carrier of the first.
    pub fn find_run(&self, origin: Slot) -> Option<CarriedRun> {
        let mut carrier_end = self.last_carrier.end();
        self.iter_last_origins().rev().find_map(|last| {
            let count = carrier_end.min(last.end());
            carrier_end -= count;
            let first_carrier = self.last_carrier.with_index(carrier_end);
            (last.chain() == origin.chain())
                .then(|| CarriedRun { origin_indexes: last.end() - count..last.end(), first_carrier })
        })
    }

    /// Iterates over the last carried original of each chain, in ascending order.
    pub fn iter_last_origins(&self) -> impl DoubleEndedIterator<Item = Slot> + '_ {
        self.last_origin_seqs.iter().rev().map(|&seq| Slot { seq, ..self.last_carrier })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::storage::Gap;
    use crate::test_support::create_slot;

    /// Six carriers hold the indexes 2 and 3 of the first chain, the only update of the second, and three of the third.
    fn create_report(last_carrier_index: u32) -> CarriedUpdates {
        let mut recorded = RecordedUpdates::default();
        for last in [create_slot(1, 1, 7), create_slot(1, 2, 3), create_slot(1, 3, 0), create_slot(1, 4, 9)] {
            recorded.record_update_gap(Gap { first_index: 0, last, last_id: None });
        }
        let origin = create_slot(1, 4, last_carrier_index - 3);
        CarriedUpdates::new(&recorded, create_slot(1, 6, last_carrier_index), origin).unwrap()
    }

    fn list_confirmed(reports: &[CarriedUpdates], carrier_index: u32) -> Option<Vec<(u32, u32)>> {
        let updates = CarriedUpdates::find_confirmed(reports.iter(), create_slot(1, 6, carrier_index), 2)?;
        Some(updates.iter_last_origins().map(|origin| (origin.seq.incarnation(), origin.index())).collect())
    }

    #[test]
    fn members_with_different_deliveries_agree_on_the_updates_of_earlier_carriers() {
        let reports = [create_report(4), create_report(5)];
        assert_eq!(list_confirmed(&reports, 0), Some(vec![(2, 2)]));
        assert_eq!(list_confirmed(&reports, 1), Some(vec![(2, 3)]));
        assert_eq!(list_confirmed(&reports, 2), Some(vec![(2, 3), (3, 0)]));
        assert_eq!(list_confirmed(&reports, 4), Some(vec![(2, 3), (3, 0), (4, 1)]));
        assert_eq!(list_confirmed(&reports, 5), None);
    }

    #[test]
    fn run_of_each_chain_starts_at_its_first_carrier() {
        let create_run = |origin_indexes, index| CarriedRun { origin_indexes, first_carrier: create_slot(1, 6, index) };
        let runs = [1, 2, 3, 4].map(|incarnation| create_report(5).find_run(create_slot(1, incarnation, 0)));
        assert_eq!(runs, [None, Some(create_run(2..4, 0)), Some(create_run(0..1, 2)), Some(create_run(0..3, 3))]);
    }

    #[test]
    fn one_liar_neither_adds_nor_removes_an_update() {
        for seq in [create_slot(1, 2, 0).seq, create_slot(1, 5, 100).seq] {
            let lie = CarriedUpdates { last_origin_seqs: [seq].into_iter().collect(), ..create_report(3) };
            assert_eq!(list_confirmed(&[lie.clone(), create_report(5)], 3), None);
            let reports = [lie, create_report(4), create_report(5)];
            assert_eq!(list_confirmed(&reports, 3), Some(vec![(2, 3), (3, 0), (4, 0)]));
        }
    }
}
