//! Remembers in which chains each voter's claims have exceeded their limit. No voter repeats those votes unasked.
//!
//! It is a Bloom filter with one hash function, so it can name too many voters, and never too few.

use fixedbitset::FixedBitSet;

use crate::member_table::MemberTable;
use crate::mix::mix;
use crate::sample::Voter;
use crate::types::{Slot, Votes};

/// The bitmaps of a full sample then take 256 KiB.
const BUCKET_COUNT: usize = 4096;

#[derive(Default)]
pub struct DroppedVotes {
    /// Keeps the false positives of hostile senders' chains from the other senders.
    senders: MemberTable<bool>,
    /// Bitmaps of [`Voter::number`]. Empty until a vote is dropped.
    buckets: Vec<FixedBitSet>,
}

fn compute_bucket_index(slot: Slot, is_only_echo: bool) -> usize {
    let hash = mix(mix(slot.chain().seq.0) ^ u64::from(slot.sender.0) << 1 ^ u64::from(is_only_echo));
    hash as usize % BUCKET_COUNT
}

impl DroppedVotes {
    pub fn insert_votes(&mut self, voter: Voter, slot: Slot, votes: Votes) {
        self.senders[slot.sender] = true;
        self.buckets.resize_with(BUCKET_COUNT, FixedBitSet::new);
        self.buckets[compute_bucket_index(slot, Votes::ECHO.contains(votes))].grow_and_insert(voter.number.into());
    }

    /// Call it when `voter` states all its votes again.
    pub fn remove_voter(&mut self, voter: Voter) {
        let number = usize::from(voter.number);
        self.buckets.iter_mut().filter(|bucket| bucket.contains(number)).for_each(|bucket| bucket.remove(number));
    }

    /// Iterates over the numbers of the voters that may have dropped votes in the chain of `slot`, each with those kinds.
    pub fn iter_votes(&self, slot: Slot) -> impl Iterator<Item = (usize, Votes)> + '_ {
        let get_buckets = || [true, false].map(|is_only_echo| &self.buckets[compute_bucket_index(slot, is_only_echo)]);
        self.senders[slot.sender].then(get_buckets).into_iter().flat_map(|[echoes, others]| {
            echoes.union(others).map(|number| (number, if others.contains(number) { Votes::ALL } else { Votes::ECHO }))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::create_slot;

    #[test]
    fn filter_names_the_voters_of_one_chain_until_their_streams_restart() {
        let (mut filter, slot) = (DroppedVotes::default(), create_slot(1, 1, 0));
        let create_voter = |number| Voter { number, ..Voter::default() };
        assert_eq!(filter.iter_votes(slot).count(), 0);
        filter.insert_votes(create_voter(3), slot.with_index(7), Votes::ECHO);
        filter.insert_votes(create_voter(300), slot, Votes::READY);
        filter.insert_votes(create_voter(4), create_slot(1, 2, 0), Votes::ECHO);
        assert_eq!(Vec::from_iter(filter.iter_votes(slot)), [(3, Votes::ECHO), (300, Votes::ALL)]);
        filter.remove_voter(create_voter(3));
        assert_eq!(Vec::from_iter(filter.iter_votes(slot)), [(300, Votes::ALL)]);
    }
}
