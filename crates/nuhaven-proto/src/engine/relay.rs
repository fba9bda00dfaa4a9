//! Pushes messages down the relay trees, and replaces parents that lose or delay them.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;

use super::Engine;
use super::tally::Handle;
use crate::topology::{Role, Topology};
use crate::types::{Class, MemberId, MessageRef, Transmit};
use crate::wire::{Name, Packet};

const ATTACH_TIMEOUT: Duration = Duration::from_millis(400);
const FIRST_SEARCH_WIDTH: usize = 5;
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
    /// A search probes candidates and tries them in the order of their replies, which prefers nearby ones.
    /// Each is asked once for spare capacity, and then, with the flag set, for any.
    responders: VecDeque<(MemberId, bool)>,
    pending: Option<(MemberId, bool)>,
    search_at: Duration,
    search_count: u8,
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
            let (responders, pending, search_at, search_count) = Default::default();
            let (attach_at, parents, changed_at, suspected_misses) = Default::default();
            let (role, candidates) = (topology.get_role(member, stripe), topology.list_candidates(member, stripe));
            Attachment {
                role,
                candidates,
                responders,
                pending,
                search_at,
                search_count,
                attach_at,
                parents,
                changed_at,
                suspected_misses,
            }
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
        attachment.role == Role::Root || !attachment.parents.is_empty()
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

    pub(super) fn handle_optional_attach(&mut self, peer: MemberId) {
        let max_count = self.get_max_child_count().min(self.relay.topology.even_child_count() * 110 / 100);
        self.handle_attach(peer, if self.relay.children.len() < max_count { max_count } else { 0 });
    }

    pub(super) fn get_max_child_count(&self) -> usize {
        self.relay.topology.max_child_count()
    }

    pub(super) fn handle_attach(&mut self, peer: MemberId, max_child_count: usize) {
        let is_accepted = self.is_relay() && max_child_count > 0 && self.try_add_child(peer, max_child_count);
        self.send_reply(peer, &Packet::AttachReply { is_accepted });
    }

    fn try_add_child(&mut self, member: MemberId, max_child_count: usize) -> bool {
        let Relay { topology, children, .. } = &mut self.relay;
        children.retain(|child| child.member != member);
        let stripe = topology.get_relay_stripe(self.member_id);
        let candidates = topology.list_candidates(member, stripe);
        let Some(position) = candidates.iter().position(|&candidate| candidate == self.member_id) else { return false };
        // Each branch has two parents and many descendants.
        let rank = if topology.get_role(member, stripe) == Role::Branch { position } else { 2 * position + 2 };
        let index = children.partition_point(|child| child.rank <= rank);
        children.insert(index, Child { member, rank, expires_at: self.now + CHILD_LIFETIME });
        if children.len() <= max_child_count {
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
            attachment.parents.retain(|parent| parent.member != peer);
            if let Some((_, is_forced)) = attachment.pending.take_if(|(member, _)| *member == peer) {
                attachment.responders.extend((!is_forced).then_some((peer, true)));
                attachment.attach_at = self.now;
            }
        } else if let Some(parent) = attachment.find_parent(peer) {
            (parent.refresh_at, parent.unanswered_count) = (refresh_at, 0);
        } else if attachment.needs_parent() && std::mem::take(&mut self.peers[peer].is_attach_pending) {
            attachment.parents.push(Parent { member: peer, refresh_at, unanswered_count: 0, fault_score: 0.0 });
            (attachment.changed_at, attachment.attach_at) = (self.now, self.now);
            attachment.suspected_misses.clear();
            if !attachment.needs_parent() {
                (attachment.search_count, attachment.search_at) = (0, self.now);
            }
        } else {
            self.send_reply(peer, &Packet::Detach);
        }
        self.attach_next_responder(self.relay.topology.get_relay_stripe(peer));
    }

    /// Records that `peer` answered a probe.
    pub(super) fn record_candidate_reply(&mut self, peer: MemberId) {
        let stripe = self.relay.topology.get_relay_stripe(peer);
        let attachment = &mut self.relay.attachments[stripe];
        if attachment.candidates.contains(&peer)
            && !attachment.responders.iter().any(|&(member, _)| member == peer)
            && attachment.find_parent(peer).is_none()
            && (attachment.search_count > 2 || !self.peers[peer].was_faulty_parent)
        {
            let index = attachment.responders.partition_point(|&(_, is_forced)| !is_forced);
            attachment.responders.insert(index, (peer, false));
            self.attach_next_responder(stripe);
        }
    }

    fn attach_next_responder(&mut self, stripe: usize) {
        let attachment = &mut self.relay.attachments[stripe];
        if attachment.needs_parent()
            && self.now >= attachment.attach_at
            && !self.catch_up.is_far_behind
            && let Some((candidate, is_forced)) = attachment.responders.pop_front()
        {
            attachment.attach_at = self.now + ATTACH_TIMEOUT;
            // On a busy network a missing parent costs more than an uneven tree.
            let is_forced = is_forced || self.liveness.is_network_busy;
            attachment.pending = Some((candidate, is_forced));
            self.peers[candidate].is_attach_pending = true;
            self.send_packet(candidate, if is_forced { &Packet::Attach } else { &Packet::AttachIfUnderloaded });
        }
    }

    pub(super) fn drop_parent(&mut self, peer: MemberId) {
        let attachment = &mut self.relay.attachments[self.relay.topology.get_relay_stripe(peer)];
        if attachment.find_parent(peer).is_some() {
            attachment.parents.retain(|parent| parent.member != peer);
            attachment.attach_at = self.now;
            self.counters.parent_changes += 1;
            self.peers[peer].was_faulty_parent = !self.catch_up.is_far_behind && !self.liveness.is_cut_off;
            self.send_packet(peer, &Packet::Detach);
            self.attach_next_responder(self.relay.topology.get_relay_stripe(peer));
        }
    }

    /// Confirms all parents and restarts the search for missing ones, after an outage of this node.
    pub(super) fn refresh_parents(&mut self) {
        self.peers.iter_mut().for_each(|peer| peer.was_faulty_parent = false);
        for attachment in &mut self.relay.attachments {
            (attachment.search_at, attachment.changed_at, attachment.search_count) = (self.now, self.now, 0);
            attachment.parents.iter_mut().for_each(|parent| parent.refresh_at = self.now);
        }
    }

    pub(super) fn maintain_relay(&mut self) {
        let now = self.now;
        self.relay.children.retain(|child| child.expires_at > now);
        let retry_delay = if self.liveness.is_network_busy { BUSY_RETRY_DELAY } else { IDLE_RETRY_DELAY };
        let (mut faulty, mut requested, mut probed) = (Vec::new(), Vec::new(), Vec::new());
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
            if attachment.needs_parent() && now >= attachment.search_at && !self.catch_up.is_far_behind {
                let is_first = attachment.search_count == 0;
                let count = if is_first { FIRST_SEARCH_WIDTH } else { usize::MAX };
                // A replaced parent is better than none, so it is eligible again after two searches.
                let is_eligible = |member: &MemberId| {
                    now >= self.peers[*member].banned_until
                        && (attachment.search_count >= 2 || !self.peers[*member].was_faulty_parent)
                };
                probed.extend(attachment.candidates.iter().copied().filter(is_eligible).take(count));
                attachment.search_at = now + if attachment.search_count < 2 { ATTACH_TIMEOUT } else { retry_delay };
                attachment.search_count = attachment.search_count.saturating_add(1);
            }
        }
        self.send_probes(probed, None);
        (0..self.relay.attachments.len()).for_each(|stripe| self.attach_next_responder(stripe));
        faulty.into_iter().for_each(|parent| self.drop_parent(parent));
        requested.into_iter().for_each(|peer| self.send_packet(peer, &Packet::Attach));
    }
}
