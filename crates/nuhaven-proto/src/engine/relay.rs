//! Pushes messages down the relay trees, and replaces parents that lose or delay them.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;

use super::Engine;
use super::tally::Handle;
use crate::topology::{Role, Topology};
use crate::types::{Class, MemberId, MessageRef, Transmit};
use crate::wire::{MIN_CODED_SIZE, Name, Packet};

const ATTACH_TIMEOUT: Duration = Duration::from_millis(400);
const ATTACH_REFRESH_INTERVAL: Duration = Duration::from_secs(10);
const CHILD_LIFETIME: Duration = Duration::from_secs(25);
/// Pause after all candidates have been tried, on a busy and on an idle network.
const BUSY_RETRY_DELAY: Duration = Duration::from_secs(1);
const IDLE_RETRY_DELAY: Duration = Duration::from_secs(10);
/// A parent is replaced at this score. A pulled message that it pushes within [`MISS_DELAY`] adds [`LATE_SCORE`],
/// because the parent may have had to pull it too. One that it does not push adds 1.
const MAX_FAULT_SCORE: f32 = 5.0;
const LATE_SCORE: f32 = 0.4;
const MISS_DELAY: Duration = Duration::from_millis(150);
/// Factor applied to the score for each message that arrives by push first.
const HIT_DECAY: f32 = 0.95;
/// A new parent is not responsible for messages that were already in transit.
const PARENT_GRACE_PERIOD: Duration = Duration::from_millis(600);
const MAX_SUSPECTED_MISSES: usize = 32;

#[derive(Clone, Copy)]
pub struct Child {
    pub member: MemberId,
    /// Lower ranks displace higher ones.
    rank: usize,
    expires_at: Duration,
}

struct Parent {
    member: MemberId,
    refresh_at: Duration,
    unanswered_count: u8,
    fault_score: f32,
}

/// This node's position in one stripe's tree.
struct Attachment {
    role: Role,
    candidates: Vec<MemberId>,
    next_candidate: usize,
    attach_at: Duration,
    parents: Vec<Parent>,
    changed_at: Duration,
    /// Pulled messages that no parent has pushed yet.
    suspected_misses: VecDeque<(Duration, Name)>,
}

impl Attachment {
    fn needs_parent(&self) -> bool {
        let required_count = if self.role == Role::Branch { 2 } else { 1 };
        self.parents.len() < self.candidates.len().min(required_count)
    }

    fn find_parent(&mut self, member: MemberId) -> Option<&mut Parent> {
        self.parents.iter_mut().find(|parent| parent.member == member)
    }
}

pub struct Relay {
    pub topology: Topology,
    pub children: Vec<Child>,
    attachments: Vec<Attachment>,
}

impl Relay {
    pub fn new(topology: Topology, member: MemberId) -> Self {
        let create_attachment = |stripe| {
            let (next_candidate, attach_at, parents, changed_at, suspected_misses) = Default::default();
            let (role, candidates) = (topology.get_role(member, stripe), topology.list_candidates(member, stripe));
            Attachment { role, candidates, next_candidate, attach_at, parents, changed_at, suspected_misses }
        };
        Self {
            attachments: (0..topology.stripe_count()).map(create_attachment).collect(),
            children: Vec::new(),
            topology,
        }
    }

    pub fn list_parents(&self) -> Vec<MemberId> {
        self.attachments.iter().flat_map(|attachment| &attachment.parents).map(|parent| parent.member).collect()
    }
}

impl Engine {
    pub(super) fn expects_push(&self, name: Name) -> bool {
        let attachment = &self.relay.attachments[self.relay.topology.get_message_stripe(name)];
        *MIN_CODED_SIZE == 0 || attachment.role == Role::Root || !attachment.parents.is_empty()
    }

    /// Records a pushed or injected message before it is verified. Returns whether `peer` may send it.
    pub(super) fn record_push(&mut self, peer: MemberId, class: Class, reference: MessageRef) -> bool {
        let name = Name::from_slot(reference.slot);
        let stripe = self.relay.topology.get_message_stripe(name);
        let attachment = &mut self.relay.attachments[stripe];
        if attachment.role == Role::Root {
            let is_from_root = class == Class::Push && self.relay.topology.get_roots(stripe).contains(&peer);
            return (peer == reference.slot.sender || is_from_root) && !self.catch_up.is_far_behind;
        }
        if class != Class::Push || attachment.find_parent(peer).is_none() {
            return false;
        }
        attachment.suspected_misses.retain(|&(_, suspected)| suspected != name);
        // One parent of a branch hides the faults of the other, so their push counts are compared.
        if let [first, second] = attachment.parents.as_mut_slice() {
            let (active, other) = if first.member == peer { (first, second) } else { (second, first) };
            active.fault_score = (active.fault_score - 0.6).max(0.0);
            other.fault_score += 0.3;
        }
        if reference.slot.sender == self.member_id {
            self.injector.confirm(reference.slot.seq);
        }
        true
    }

    /// Handles the first verified copy of a message.
    pub(super) fn handle_new_body(&mut self, handle: Handle, class: Class) {
        if self.is_coded(handle) {
            self.counters.pulled_messages += u64::from(class == Class::Pull);
            self.counters.pushed_messages += u64::from(class != Class::Pull);
            return;
        }
        let (entry, miss_delay) = (&self.table[handle], MISS_DELAY + self.get_overload_delay());
        let name = Name::from_slot(entry.slot());
        let stripe = self.relay.topology.get_message_stripe(name);
        let attachment = &mut self.relay.attachments[stripe];
        if class != Class::Pull {
            self.counters.pushed_messages += 1;
            attachment.parents.iter_mut().for_each(|parent| parent.fault_score *= HIT_DECAY);
            self.table[handle].is_injected = class == Class::Inject;
            return;
        }
        self.counters.pulled_messages += 1;
        if !entry.is_backlog
            && !entry.is_rare
            && self.now >= attachment.changed_at + PARENT_GRACE_PERIOD
            && attachment.suspected_misses.len() < MAX_SUSPECTED_MISSES
        {
            attachment.parents.iter_mut().for_each(|parent| parent.fault_score += LATE_SCORE);
            attachment.suspected_misses.push_back((self.now + miss_delay, name));
        }
    }

    /// Sends an admitted or decided message on, once.
    pub(super) fn relay_entry(&mut self, handle: Handle) {
        let entry = &mut self.table[handle];
        if !entry.has_body() || std::mem::replace(&mut entry.is_relayed, true) {
            return;
        }
        let (slot, is_injected) = (entry.slot(), entry.is_injected);
        if slot.sender == self.member_id {
            self.inject_message(handle, 0);
        }
        if self.is_coded(handle) {
            return;
        }
        let topology = &self.relay.topology;
        let stripe = topology.get_message_stripe(Name::from_slot(slot));
        if stripe != topology.get_relay_stripe(self.member_id) || !self.is_relay() {
            return;
        }
        let roots = if is_injected { topology.get_roots(stripe) } else { &[] };
        let peers: Vec<_> = roots.iter().copied().chain(self.relay.children.iter().map(|child| child.member)).collect();
        if let Some(message) = self.load_message(handle) {
            self.send_to_all(peers, Class::Push, message.bytes());
        }
    }

    pub(super) fn send_to_all(&mut self, peers: impl IntoIterator<Item = MemberId>, class: Class, bytes: &Bytes) {
        let peers = peers.into_iter().filter(|&peer| peer != self.member_id);
        self.output.transmits.extend(peers.map(|peer| Transmit { peer, class, bytes: bytes.clone() }));
    }

    /// A node whose uplink cannot carry the network-wide budget once stays a leaf.
    fn is_relay(&self) -> bool {
        self.settings.is_relay
            && !self.catch_up.is_far_behind
            && self.settings.uplink_bytes_per_second >= self.roster.budget.bytes_per_second.min(10_000_000)
    }

    pub(super) fn handle_attach(&mut self, peer: MemberId) {
        let is_accepted = self.is_relay() && self.try_add_child(peer);
        self.send_reply(peer, &Packet::AttachReply { is_accepted });
    }

    fn try_add_child(&mut self, member: MemberId) -> bool {
        let Relay { topology, children, .. } = &mut self.relay;
        children.retain(|child| child.member != member);
        let stripe = topology.get_relay_stripe(self.member_id);
        let candidates = topology.list_candidates(member, stripe);
        let Some(position) = candidates.iter().position(|&candidate| candidate == self.member_id) else { return false };
        // Each branch has two parents and many descendants.
        let rank = if topology.get_role(member, stripe) == Role::Branch { position } else { 2 * position + 2 };
        let index = children.partition_point(|child| child.rank <= rank);
        children.insert(index, Child { member, rank, expires_at: self.now + CHILD_LIFETIME });
        if children.len() <= topology.max_child_count() {
            return true;
        }
        let displaced = children.pop().expect("a child was just inserted").member;
        if displaced != member {
            self.send_packet(displaced, &Packet::AttachReply { is_accepted: false });
        }
        displaced != member
    }

    pub(super) fn handle_detach(&mut self, peer: MemberId) {
        self.relay.children.retain(|child| child.member != peer);
    }

    pub(super) fn handle_attach_reply(&mut self, peer: MemberId, is_accepted: bool) {
        let attachment = &mut self.relay.attachments[self.relay.topology.get_relay_stripe(peer)];
        let refresh_at = self.now + ATTACH_REFRESH_INTERVAL;
        if !is_accepted {
            let is_awaited = attachment.candidates[..attachment.next_candidate].last() == Some(&peer);
            if is_awaited || attachment.find_parent(peer).is_some() {
                attachment.parents.retain(|parent| parent.member != peer);
                attachment.attach_at = self.now;
            }
        } else if let Some(parent) = attachment.find_parent(peer) {
            (parent.refresh_at, parent.unanswered_count) = (refresh_at, 0);
        } else if attachment.needs_parent() && std::mem::take(&mut self.peers[peer].is_attach_pending) {
            attachment.parents.push(Parent { member: peer, refresh_at, unanswered_count: 0, fault_score: 0.0 });
            (attachment.changed_at, attachment.attach_at) = (self.now, self.now);
            attachment.suspected_misses.clear();
        } else {
            self.send_reply(peer, &Packet::Detach);
        }
    }

    pub(super) fn drop_parent(&mut self, peer: MemberId) {
        let attachment = &mut self.relay.attachments[self.relay.topology.get_relay_stripe(peer)];
        if attachment.find_parent(peer).is_some() {
            attachment.parents.retain(|parent| parent.member != peer);
            attachment.attach_at = self.now;
            self.counters.parent_changes += 1;
            self.send_packet(peer, &Packet::Detach);
        }
    }

    /// Confirms all parents and restarts the search for missing ones, after an outage of this node.
    pub(super) fn refresh_parents(&mut self) {
        for attachment in &mut self.relay.attachments {
            (attachment.attach_at, attachment.changed_at, attachment.next_candidate) = (self.now, self.now, 0);
            attachment.parents.iter_mut().for_each(|parent| parent.refresh_at = self.now);
        }
    }

    pub(super) fn maintain_relay(&mut self) {
        if *MIN_CODED_SIZE == 0 {
            return;
        }
        let now = self.now;
        self.relay.children.retain(|child| child.expires_at > now);
        let retry_delay = if self.liveness.is_network_busy { BUSY_RETRY_DELAY } else { IDLE_RETRY_DELAY };
        let (mut faulty, mut requested) = (Vec::new(), Vec::new());
        for attachment in &mut self.relay.attachments {
            while attachment.suspected_misses.pop_front_if(|(missed_at, _)| *missed_at <= now).is_some() {
                attachment.parents.iter_mut().for_each(|parent| parent.fault_score += 1.0 - LATE_SCORE);
            }
            for parent in &mut attachment.parents {
                if parent.fault_score >= MAX_FAULT_SCORE || parent.unanswered_count > 4 || self.catch_up.is_far_behind {
                    faulty.push(parent.member);
                } else if now >= parent.refresh_at {
                    (parent.refresh_at, parent.unanswered_count) = (now + ATTACH_TIMEOUT, parent.unanswered_count + 1);
                    requested.push(parent.member);
                }
            }
            while attachment.needs_parent() && now >= attachment.attach_at && !self.catch_up.is_far_behind {
                let Some(&candidate) = attachment.candidates.get(attachment.next_candidate) else {
                    (attachment.next_candidate, attachment.attach_at) = (0, now + retry_delay);
                    break;
                };
                attachment.next_candidate += 1;
                if attachment.find_parent(candidate).is_none() && now >= self.peers[candidate].banned_until {
                    attachment.attach_at = now + ATTACH_TIMEOUT;
                    self.peers[candidate].is_attach_pending = true;
                    requested.push(candidate);
                }
            }
        }
        faulty.into_iter().for_each(|parent| self.drop_parent(parent));
        requested.into_iter().for_each(|peer| self.send_packet(peer, &Packet::Attach));
    }
}
