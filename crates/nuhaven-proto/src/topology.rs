//! The relay trees, which every member derives from the roster.
//!
//! Traffic is split into stripes, and each member relays one. A stripe's relays are its *roots*, which receive
//! messages from senders, and in large networks its *branches*, which have two parents. All other members are
//! *leaves* of that stripe and attach to one relay. If its relays are full or faulty, a leaf attaches to another
//! leaf. A member may attach only to its ranked candidates, so hostile members cannot take all of a relay's capacity.

use crate::message::Header;
use crate::roster::Roster;
use crate::types::MemberId;
use crate::wire::Name;

pub const MAX_STRIPE_COUNT: usize = 16;
const MIN_BALANCED_PAYLOAD_SIZE: usize = 4096;
const MIN_RELAYS_PER_STRIPE: usize = 10;
/// With a single stripe every member is a root, and a busy sender must upload one copy per member.
const SMALL_NETWORK_STRIPE_COUNT: usize = 3;
const SMALL_NETWORK_RELAYS_PER_STRIPE: usize = 4;
/// A stripe with at most this many relays has no branches.
const MAX_SINGLE_LEVEL_RELAYS: usize = 24;
const MIN_ROOT_COUNT: usize = 12;
const RELAYS_PER_ROOT: usize = 10;
const BRANCHES_PER_SECOND_ROOT: usize = 3;
const RELAY_CANDIDATE_COUNT: usize = 4;
const ROOT_CANDIDATE_COUNT: usize = 12;
const OVERFLOW_CANDIDATE_COUNT: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Root,
    Branch,
    Leaf,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Topology {
    /// The relays of each stripe, roots first.
    relays: Vec<Vec<MemberId>>,
    /// The active members in a pseudorandom order, and each member's index in it.
    members: Vec<MemberId>,
    positions: Vec<u16>,
}

impl Topology {
    pub fn new(roster: &Roster) -> Self {
        let seed = u128::from_le_bytes(roster.federation.0) as u64;
        let mut members: Vec<_> = roster.active_ids().collect();
        members.sort_by_key(|member| mix(seed ^ u64::from(member.0)));
        let min_stripe_count = (members.len() / SMALL_NETWORK_RELAYS_PER_STRIPE).clamp(1, SMALL_NETWORK_STRIPE_COUNT);
        let stripe_count = (members.len() / MIN_RELAYS_PER_STRIPE).clamp(min_stripe_count, MAX_STRIPE_COUNT);
        let mut topology = Self {
            relays: vec![Vec::new(); stripe_count],
            members: members.clone(),
            positions: vec![0; roster.members.len()],
        };
        for (position, &member) in members.iter().enumerate() {
            topology.relays[member.index() % stripe_count].push(member);
            topology.positions[member.index()] = position as u16;
        }
        topology
    }

    pub fn stripe_count(&self) -> usize {
        self.relays.len()
    }

    /// A relay's upload is this count divided by the stripe count, in copies of all traffic. A root above branches
    /// takes fewer children, because its queue delays all of its descendants.
    pub fn get_max_child_count(&self, member: MemberId) -> usize {
        let stripe = self.get_relay_stripe(member);
        let has_branches = self.relays[stripe].len() > self.get_roots(stripe).len();
        let quarter_count = if has_branches && self.get_role(member, stripe) == Role::Root { 5 } else { 6 };
        self.stripe_count() * quarter_count / 4
    }

    /// A large message travels in the stripe that its sender selects with the lowest digits of the timestamp. A
    /// random choice would regularly give one stripe's relays more than their uplinks carry.
    pub fn get_message_stripe(&self, header: &Header) -> usize {
        if header.payload_size() >= MIN_BALANCED_PAYLOAD_SIZE {
            (header.timestamp_micros() % self.stripe_count() as u64) as usize
        } else {
            self.get_default_stripe(Name::from_slot(header.slot()))
        }
    }

    /// Returns the time near `unix_micros` that selects `stripe` for a large message.
    pub fn adjust_timestamp(&self, unix_micros: u64, stripe: usize) -> u64 {
        unix_micros - unix_micros % self.stripe_count() as u64 + stripe as u64
    }

    /// Returns the stripe of a small message.
    pub fn get_default_stripe(&self, name: Name) -> usize {
        mix(name.0.into()) as usize % self.stripe_count()
    }

    /// Returns the stripe that `member` relays.
    pub fn get_relay_stripe(&self, member: MemberId) -> usize {
        member.index() % self.stripe_count()
    }

    pub fn get_roots(&self, stripe: usize) -> &[MemberId] {
        let relays = &self.relays[stripe];
        if relays.len() <= MAX_SINGLE_LEVEL_RELAYS {
            return relays;
        }
        &relays[..MIN_ROOT_COUNT.max(relays.len() / RELAYS_PER_ROOT)]
    }

    pub fn get_role(&self, member: MemberId, stripe: usize) -> Role {
        if self.get_relay_stripe(member) != stripe {
            Role::Leaf
        } else if self.get_roots(stripe).contains(&member) {
            Role::Root
        } else {
            Role::Branch
        }
    }

    /// Returns whether `parents` suit `branch`. Most branches take one root and one other branch, because two roots
    /// for every branch would make the roots the busiest relays.
    pub fn is_preferred_pair(&self, branch: MemberId, parents: [MemberId; 2]) -> bool {
        let roots = self.get_roots(self.get_relay_stripe(branch));
        match parents.map(|parent| roots.contains(&parent)) {
            [true, true] => (branch.index() / self.stripe_count()).is_multiple_of(BRANCHES_PER_SECOND_ROOT),
            [first, second] => first || second,
        }
    }

    /// Returns the relays that `member` may attach to in `stripe`, most preferred first.
    pub fn list_candidates(&self, member: MemberId, stripe: usize) -> Vec<MemberId> {
        let (relays, roots) = (&self.relays[stripe], self.get_roots(stripe));
        let role = self.get_role(member, stripe);
        let (pool, count) = match role {
            Role::Root => return Vec::new(),
            Role::Branch => (roots, ROOT_CANDIDATE_COUNT),
            // Branches use all the capacity of these roots.
            Role::Leaf if relays.len() >= MIN_ROOT_COUNT * RELAYS_PER_ROOT => {
                (&relays[roots.len()..], 2 * RELAY_CANDIDATE_COUNT)
            }
            Role::Leaf => (relays.as_slice(), RELAY_CANDIDATE_COUNT),
        };
        let draw = |rank: usize| mix(u64::from(member.0) << 32 | (stripe as u64) << 16 | rank as u64) as u32 as usize;
        let position = self.positions.get(member.index()).copied().unwrap_or_default();
        let mut pool = pool.to_vec();
        // First choices are spread exactly evenly, later ones at random.
        let indexes = (0..count.min(pool.len())).map(|rank| if rank == 0 { position.into() } else { draw(rank) });
        let mut candidates: Vec<_> = indexes.map(|index| pool.swap_remove(index % pool.len())).collect();
        let others = if role == Role::Leaf { &self.members } else { &relays[roots.len()..] };
        for rank in (count..count + OVERFLOW_CANDIDATE_COUNT).filter(|_| !others.is_empty()) {
            let other = others[draw(rank) % others.len()];
            if other != member && !candidates.contains(&other) {
                candidates.push(other);
            }
        }
        candidates
    }
}

/// A fixed, non-cryptographic permutation of 64-bit values (the SplitMix64 finalizer). It is part of the wire format.
pub(crate) fn mix(value: u64) -> u64 {
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_topology(member_count: u16) -> Topology {
        let list_relays = |stripe| (stripe..member_count).step_by(MAX_STRIPE_COUNT).map(MemberId).collect();
        Topology {
            relays: (0..MAX_STRIPE_COUNT as u16).map(list_relays).collect(),
            members: (0..member_count).map(MemberId).collect(),
            positions: (0..member_count).collect(),
        }
    }

    #[test]
    fn branches_rank_roots_first_and_a_third_takes_two() {
        let topology = create_topology(3000);
        let branches = &topology.relays[0][topology.get_roots(0).len()..];
        let takes_two_roots = |&&branch: &&MemberId| {
            let candidates = topology.list_candidates(branch, 0);
            let (roots, others) = candidates.split_at(ROOT_CANDIDATE_COUNT);
            assert!(roots.iter().all(|&root| topology.get_role(root, 0) == Role::Root));
            assert!(others.iter().all(|&other| other != branch && topology.get_role(other, 0) == Role::Branch));
            assert!(topology.is_preferred_pair(branch, [roots[0], others[0]]));
            assert!(!topology.is_preferred_pair(branch, [others[0], others[1]]));
            topology.is_preferred_pair(branch, [roots[0], roots[1]])
        };
        assert_eq!(branches.iter().filter(takes_two_roots).count(), branches.len().div_ceil(3));
    }

    #[test]
    fn revoked_member_has_only_root_candidates_in_a_stripe_without_branches() {
        assert_eq!(create_topology(160).list_candidates(MemberId(160), 0).len(), 10);
    }
}
