//! The relay trees, which every member derives from the roster.
//!
//! Traffic is split into *stripes*, and each member relays one. A stripe's relays are divided into groups, and each
//! group is the *roots* of one *route*. A message goes from its sender to the roots of a route, from them to the other
//! relays of the stripe, which are that route's *branches*, and from every relay to its *leaves*.
//!
//! Every member is a root of exactly one route, so no placement gives attackers more than their share of the routes.
//! A member may attach only to its ranked candidates, so hostile members cannot take all of a relay's capacity.

use crate::member_table::MemberTable;
use crate::message::Header;
use crate::roster::Roster;
use crate::types::MemberId;

pub const MAX_STRIPE_COUNT: usize = 16;
const MIN_RELAYS_PER_STRIPE: usize = 10;
/// With a single stripe every member is a root, and a busy sender must upload one copy per member.
const SMALL_NETWORK_STRIPE_COUNT: usize = 3;
const SMALL_NETWORK_RELAYS_PER_STRIPE: usize = 4;
/// A stripe has one group for this many relays, rounded to the nearest.
const GROUP_SIZE: usize = 16;
const CANDIDATE_COUNT: usize = 12;

/// The stripe, plus the group times the stripe count.
pub type Route = usize;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Root,
    Branch,
    Leaf,
}

#[derive(Clone, Copy, Debug, Default)]
struct Position {
    /// In a pseudorandom order of all members, and of its stripe's relays.
    overall: u16,
    in_stripe: u16,
    group: u16,
}

#[derive(Clone, Debug)]
pub struct Topology {
    /// The relays of each stripe, group by group.
    relays: Vec<Vec<MemberId>>,
    group_count: usize,
    positions: MemberTable<Position>,
}

impl Topology {
    pub fn new(roster: &Roster) -> Self {
        Self::from_members(u128::from_le_bytes(roster.federation.0) as u64, roster.active_ids().collect())
    }

    fn from_members(seed: u64, mut members: Vec<MemberId>) -> Self {
        members.sort_by_key(|member| mix(seed ^ u64::from(member.0)));
        let min_stripe_count = (members.len() / SMALL_NETWORK_RELAYS_PER_STRIPE).clamp(1, SMALL_NETWORK_STRIPE_COUNT);
        let stripe_count = (members.len() / MIN_RELAYS_PER_STRIPE).clamp(min_stripe_count, MAX_STRIPE_COUNT);
        let group_count = ((members.len() / stripe_count + GROUP_SIZE / 2 - 1) / GROUP_SIZE).max(1);
        let (mut relays, mut positions) = (vec![Vec::new(); stripe_count], MemberTable::<Position>::default());
        for (overall, &member) in (0..).zip(&members) {
            let relays = &mut relays[member.index() % stripe_count];
            positions[member] = Position { overall, in_stripe: relays.len() as u16, group: 0 };
            relays.push(member);
        }
        let mut topology = Self { relays, group_count, positions: MemberTable::default() };
        for route in 0..topology.route_count() {
            topology.get_roots(route).iter().for_each(|&root| positions[root].group = (route / stripe_count) as u16);
        }
        topology.positions = positions;
        topology
    }

    pub fn stripe_count(&self) -> usize {
        self.relays.len()
    }

    pub fn route_count(&self) -> usize {
        self.stripe_count() * self.group_count
    }

    pub fn get_stripe(&self, route: Route) -> usize {
        route % self.stripe_count()
    }

    /// `group` may be any number.
    pub fn get_route(&self, stripe: usize, group: usize) -> Route {
        stripe + self.stripe_count() * (group % self.group_count)
    }

    /// Returns the first route of a message, which its sender has selected.
    pub fn get_message_route(&self, header: &Header) -> Route {
        usize::from(header.route_hint()) % self.route_count()
    }

    /// Returns the route of which `member` is a root.
    pub fn get_home_route(&self, member: MemberId) -> Route {
        self.get_route(member.index() % self.stripe_count(), self.positions[member].group.into())
    }

    pub fn get_relays(&self, stripe: usize) -> &[MemberId] {
        &self.relays[stripe]
    }

    pub fn get_roots(&self, route: Route) -> &[MemberId] {
        let (relays, group) = (self.get_relays(self.get_stripe(route)), route / self.stripe_count());
        &relays[relays.len() * group / self.group_count..relays.len() * (group + 1) / self.group_count]
    }

    pub fn get_role(&self, member: MemberId, route: Route) -> Role {
        match self.get_home_route(member) {
            home if home == route => Role::Root,
            home if self.get_stripe(home) == self.get_stripe(route) => Role::Branch,
            _ => Role::Leaf,
        }
    }

    /// A relay takes one and a half times the even share of children with `role`. A branch has two parents per route.
    pub fn get_max_child_count(&self, role: Role) -> usize {
        match role {
            Role::Root => 0,
            Role::Branch => 3 * self.group_count - 2,
            Role::Leaf => self.stripe_count() * 3 / 2,
        }
    }

    /// Returns the relays from which `member` may get `route`, most preferred first. A leaf's are the same for all
    /// routes of a stripe.
    pub fn list_candidates(&self, member: MemberId, route: Route) -> Vec<MemberId> {
        let (stripe, position) = (self.get_stripe(route), self.positions[member]);
        // The first choices are spread exactly evenly, later ones at random.
        let (mut pool, salt, position, even_count) = match self.get_role(member, route) {
            Role::Root => return Vec::new(),
            Role::Branch => (self.get_roots(route).to_vec(), route, position.in_stripe, 2),
            Role::Leaf => (self.get_relays(stripe).to_vec(), stripe, position.overall, 1),
        };
        let size = pool.len();
        pool.rotate_left(usize::from(position) % size.max(1));
        for rank in even_count..size.min(CANDIDATE_COUNT) {
            let draw = mix(u64::from(member.0) << 32 | (salt as u64) << 16 | rank as u64) as u32 as usize;
            pool.swap(rank, rank + draw % (size - rank));
        }
        pool[..size.min(CANDIDATE_COUNT)].to_vec()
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

    #[test]
    fn every_member_is_a_root_of_one_route() {
        for (member_count, expected_route_count) in [(4, 1), (10, 2), (100, 10), (384, 16), (512, 32), (3000, 192)] {
            let topology = Topology::from_members(1, (0..member_count).map(MemberId).collect());
            assert_eq!(topology.route_count(), expected_route_count);
            let mut root_count = 0;
            for route in 0..topology.route_count() {
                root_count += topology.get_roots(route).len();
                assert!(topology.get_roots(route).iter().all(|&root| topology.get_role(root, route) == Role::Root));
            }
            assert_eq!(root_count, usize::from(member_count));
        }
    }

    #[test]
    fn first_choices_fit_the_relays() {
        let topology = Topology::from_members(1, (0..3000).map(MemberId).collect());
        for (role, parent_count) in [(Role::Leaf, 1), (Role::Branch, 2)] {
            let mut child_counts = MemberTable::<usize>::default();
            for member in (0..3000).map(MemberId).filter(|&member| topology.get_role(member, 37) == role) {
                topology.list_candidates(member, 37)[..parent_count]
                    .iter()
                    .for_each(|&parent| child_counts[parent] += 1);
            }
            let highest_count = *child_counts.values().max().unwrap();
            assert!(highest_count > 0 && highest_count * 5 / 4 <= topology.get_max_child_count(role));
        }
    }
}
