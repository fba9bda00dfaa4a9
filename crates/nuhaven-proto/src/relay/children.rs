//! The members that this node pushes its stripe to.

use std::time::Duration;

use super::topology::{Role, Topology};
use crate::types::MemberId;
use crate::wire::Packet;

const CHILD_LIFETIME: Duration = Duration::from_secs(25);
/// A dismissed child gets pushes for this long, while it attaches elsewhere.
const HANDOVER_TIME: Duration = Duration::from_millis(400);

struct Child {
    member: MemberId,
    role: Role,
    /// Lower ranks displace higher ones. `None` once it is dismissed.
    rank: Option<usize>,
    expires_at: Duration,
}

impl Child {
    fn dismiss(&mut self, now: Duration, packets: &mut Vec<(MemberId, Packet)>) {
        if self.rank.take().is_some() {
            self.expires_at = now + HANDOVER_TIME;
            packets.push((self.member, Packet::AttachReply { is_accepted: false }));
        }
    }
}

#[derive(Default)]
pub struct Children {
    children: Vec<Child>,
    displaced_count: usize,
}

impl Children {
    pub fn contains(&self, member: MemberId) -> bool {
        self.children.iter().any(|child| child.member == member && child.rank.is_some())
    }

    pub fn iter_members(&self, role: Role) -> impl Iterator<Item = MemberId> + '_ {
        self.children.iter().filter(move |child| child.role == role).map(|child| child.member)
    }

    /// Returns whether `member` is now a child of `parent`, which is this node.
    pub fn try_attach(
        &mut self,
        now: Duration,
        topology: &Topology,
        parent: MemberId,
        member: MemberId,
        packets: &mut Vec<(MemberId, Packet)>,
    ) -> bool {
        let (route, expires_at) = (topology.get_home_route(parent), now + CHILD_LIFETIME);
        if let Some(child) = self.children.iter_mut().find(|child| child.member == member && child.rank.is_some()) {
            child.expires_at = expires_at;
            return true;
        }
        let rank = topology.list_candidates(member, route).iter().position(|&candidate| candidate == parent);
        let role = topology.get_role(member, route);
        let capacity = self.get_capacity(topology, role);
        let mut siblings: Vec<_> =
            self.children.iter_mut().filter(|child| child.role == role && child.rank.is_some()).collect();
        if rank.is_some() && siblings.len() >= capacity {
            match siblings.iter_mut().max_by_key(|child| child.rank).filter(|child| child.rank > rank) {
                Some(displaced) => displaced.dismiss(now, packets),
                None => return false,
            }
        }
        self.remove_child(member);
        self.children.extend(rank.map(|_| Child { member, role, rank, expires_at }));
        rank.is_some()
    }

    fn get_capacity(&self, topology: &Topology, role: Role) -> usize {
        topology.get_max_child_count(role).saturating_sub(if role == Role::Leaf { self.displaced_count } else { 0 })
    }

    /// Lowers the capacity for leaves. A small excess stays, since each dismissal makes a child pull for a while.
    pub fn set_displaced_count(
        &mut self,
        now: Duration,
        topology: &Topology,
        count: usize,
        packets: &mut Vec<(MemberId, Packet)>,
    ) {
        self.displaced_count = count;
        let kept_count = self.get_capacity(topology, Role::Leaf) + topology.stripe_count() / 8;
        let mut leaves: Vec<_> = self
            .children
            .iter_mut()
            .filter(|child| count > 0 && child.role == Role::Leaf && child.rank.is_some())
            .collect();
        leaves.sort_by_key(|child| child.rank);
        leaves.into_iter().skip(kept_count).for_each(|child| child.dismiss(now, packets));
    }

    pub fn remove_child(&mut self, member: MemberId) {
        self.children.retain(|child| child.member != member);
    }

    pub fn dismiss_all(&mut self, now: Duration, packets: &mut Vec<(MemberId, Packet)>) {
        self.children.iter_mut().for_each(|child| child.dismiss(now, packets));
    }

    pub fn remove_expired(&mut self, now: Duration) {
        self.children.retain(|child| now < child.expires_at);
    }

    pub fn set_topology(&mut self, topology: &Topology, parent: MemberId) {
        self.children
            .iter_mut()
            .for_each(|child| child.role = topology.get_role(child.member, topology.get_home_route(parent)));
    }
}
