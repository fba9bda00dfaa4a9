//! The stripes, partners and roots, which every member derives from the roster.
//!
//! The voters, in a pseudorandom order, fill the rows of a table whose columns are the *stripes*. For each pair of stripes,
//! a pseudorandom rotation matches their full rows. A member thus has one *partner* in every other stripe, and each link
//! carries shards both ways. The members of an incomplete last row are each other's partners, and have one-way links from
//! the remaining stripes.

use crate::member_table::MemberTable;
use crate::mix::mix;
use crate::roster::Roster;
use crate::types::MemberId;
use crate::wire::{MAX_DATA_SHARD_COUNT, MAX_STRIPE_COUNT};

/// All senders use the same `2^GROUP_BITS` pairs of roots during one epoch of their clocks, so that the offers of a batch share
/// datagrams. A wrong clock only costs packets.
const GROUP_BITS: u32 = 3;
const EPOCH_MICROS: u64 = 100_000;

/// Returns the nonce of a unit that is sent at `unix_micros`. It selects the unit's roots.
pub fn create_nonce(unix_micros: u64, random_bits: u16) -> u16 {
    ((unix_micros / EPOCH_MICROS) as u16) << GROUP_BITS | random_bits & ((1 << GROUP_BITS) - 1)
}

#[derive(Clone, Debug)]
pub struct Topology {
    seed: u64,
    /// Row by row.
    members: Vec<MemberId>,
    stripe_count: usize,
    /// The index of each voter in `members`.
    positions: MemberTable<Option<u16>>,
}

impl Topology {
    pub fn new(roster: &Roster) -> Self {
        Self::from_members(u128::from_le_bytes(roster.federation.0) as u64, roster.voter_ids().collect())
    }

    fn from_members(seed: u64, mut members: Vec<MemberId>) -> Self {
        members.sort_by_key(|member| mix(seed ^ u64::from(member.0)));
        let mut positions = MemberTable::default();
        (0..).zip(&members).for_each(|(position, &member)| positions[member] = Some(position));
        // The last row is then shorter than a stripe, so the one-way links add at most about one recipient per member.
        let stripe_count = members.len() / members.len().div_ceil(MAX_STRIPE_COUNT);
        Self { seed, members, stripe_count, positions }
    }

    pub fn members(&self) -> &[MemberId] {
        &self.members
    }

    pub fn stripe_count(&self) -> usize {
        self.stripe_count
    }

    /// Returns the data shard count for a network in which the fraction `relay_share` of the members relays. A shard arrives
    /// if the partner and one of its two roots relay, and most nodes are to need no repair.
    pub fn compute_data_shard_count(&self, relay_share: f64) -> u8 {
        const MARGIN: f64 = 0.92;
        let arriving_share = relay_share * (1.0 - (1.0 - relay_share).powi(2));
        let max_count = self.stripe_count * usize::from(MAX_DATA_SHARD_COUNT) / MAX_STRIPE_COUNT;
        max_count.min((self.stripe_count as f64 * arriving_share * MARGIN) as usize) as u8
    }

    pub fn get_stripe(&self, member: MemberId) -> Option<usize> {
        self.positions[member].map(|position| usize::from(position) % self.stripe_count)
    }

    pub fn iter_stripe(&self, stripe: usize) -> impl ExactSizeIterator<Item = MemberId> + '_ {
        self.members[stripe..].iter().step_by(self.stripe_count).copied()
    }

    /// Returns the two members that get the offer of `stripe` from the sender. They are equal in a stripe of one member.
    pub fn get_roots(&self, nonce: u16, stripe: usize) -> [MemberId; 2] {
        let (size, epoch) = (self.iter_stripe(stripe).len(), u64::from(nonce >> GROUP_BITS));
        let draw = mix(self.seed ^ epoch << 8 ^ stripe as u64);
        let first_row = (draw as u32 as usize + usize::from(nonce % (1 << GROUP_BITS))) % size;
        let second_row = (first_row + 1 + (draw >> 32) as usize % (size - 1).max(1)) % size;
        [first_row, second_row].map(|row| self.members[row * self.stripe_count + stripe])
    }

    /// Returns the member that sends the shards of `stripe` to `member`. For its own stripe, that is `member`.
    pub fn get_source(&self, member: MemberId, stripe: usize) -> Option<MemberId> {
        let position = usize::from(self.positions[member]?);
        let (row, own_stripe) = (position / self.stripe_count, position % self.stripe_count);
        let row_count = self.members.len() / self.stripe_count;
        let pair = stripe.min(own_stripe) * MAX_STRIPE_COUNT + stripe.max(own_stripe);
        let rotation = mix(self.seed ^ (pair as u64) << 32) as u32 as usize % row_count;
        let source_row = match stripe.cmp(&own_stripe) {
            std::cmp::Ordering::Equal => row,
            _ if row == row_count && row * self.stripe_count + stripe < self.members.len() => row,
            _ if row == row_count => (own_stripe + stripe) % row_count,
            std::cmp::Ordering::Greater => (row + rotation) % row_count,
            std::cmp::Ordering::Less => (row + row_count - rotation) % row_count,
        };
        Some(self.members[source_row * self.stripe_count + stripe])
    }

    /// Lists the other members whose source `member` is.
    pub fn list_recipients(&self, member: MemberId) -> Vec<MemberId> {
        let Some(stripe) = self.get_stripe(member) else { return Vec::new() };
        let is_recipient = |&other: &MemberId| other != member && self.get_source(other, stripe) == Some(member);
        self.members.iter().copied().filter(is_recipient).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_member_has_a_source_per_stripe_and_an_even_share_of_the_recipients() {
        for (member_count, stripe_count) in [(1, 1), (7, 7), (33, 16), (50, 25), (200, 28), (512, 32), (3000, 31)] {
            let topology = Topology::from_members(1, (0..member_count).map(MemberId).collect());
            assert_eq!(topology.stripe_count(), stripe_count);
            let mut recipient_counts = MemberTable::<usize>::default();
            for (position, &member) in topology.members.iter().enumerate() {
                for stripe in 0..stripe_count {
                    let source = topology.get_source(member, stripe).unwrap();
                    let is_mutual = topology.get_source(source, position % stripe_count) == Some(member);
                    assert_eq!(topology.get_stripe(source), Some(stripe));
                    assert!(is_mutual || position >= topology.members.len() / stripe_count * stripe_count);
                    recipient_counts[source] += usize::from(source != member);
                }
            }
            assert!(recipient_counts.values().all(|&count| count <= stripe_count), "member_count {member_count}");
            assert_eq!(topology.list_recipients(MemberId(0)).len(), recipient_counts[MemberId(0)]);
        }
    }

    #[test]
    fn roots_are_two_members_of_their_stripe_and_every_member_is_one() {
        let (topology, mut root_counts) = (Topology::from_members(1, (0..200).map(MemberId).collect()), [0; 200]);
        for (number, stripe) in (0..200_u16).flat_map(|number| (0..28).map(move |stripe| (number, stripe))) {
            let roots = topology.get_roots(number * 8, stripe);
            assert!(roots[0] != roots[1] && roots.iter().all(|&root| topology.get_stripe(root) == Some(stripe)));
            roots.iter().for_each(|root| root_counts[root.index()] += 1);
        }
        assert!(root_counts.iter().all(|count| (25..90).contains(count)), "{root_counts:?}");
    }

    #[test]
    fn code_rate_falls_only_when_over_a_fifth_does_not_relay() {
        let topology = Topology::from_members(1, (0..512).map(MemberId).collect());
        assert_eq!(
            [1.0, 0.8, 0.7, 0.5, 0.1].map(|share| topology.compute_data_shard_count(share)),
            [22, 22, 18, 11, 0]
        );
    }
}
