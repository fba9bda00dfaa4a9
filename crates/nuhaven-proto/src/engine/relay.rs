//! Accepts children and pushes messages to them.

use std::time::Duration;

use bytes::Bytes;
use rand::seq::IteratorRandom;

use super::Engine;
use super::parents::Attachment;
use super::push_queue::Recipients;
use super::rate::{Bucket, Timer};
use super::tally::Handle;
use crate::topology::{Role, Topology};
use crate::types::{Class, MemberId};
use crate::wire::Packet;

const CHILD_LIFETIME: Duration = Duration::from_secs(25);
/// How long a root's `Detach` pauses its copies of injected messages, unless its `Attach` resumes them.
const FORWARDING_PAUSE: Duration = Duration::from_secs(2);
const LOAD_INTERVAL: Duration = Duration::from_millis(500);
/// A stripe with more than this multiple of the mean load gets no large messages.
const MAX_RELATIVE_STRIPE_LOAD: f64 = 1.15;
const MAX_UPLINK_DELAY: Duration = Duration::from_millis(200);
/// A relay dismisses children above this delay. A short peak must not, because each child then pulls for a while.
const MAX_MEAN_UPLINK_DELAY: Duration = Duration::from_millis(250);
const CHILD_RECOVERY_STEP: f64 = 0.2;
const LOAD_DECAY: f64 = 0.8;
/// A node whose uplink is slower than this and than the network-wide budget stays a leaf.
pub const MIN_RELAY_UPLINK: u64 = 10_000_000;

#[derive(Clone, Copy)]
pub struct Child {
    pub member: MemberId,
    stripe: u8,
    /// Lower ranks displace higher ones.
    rank: usize,
    expires_at: Duration,
}

pub struct Relay {
    pub topology: Topology,
    /// In ascending order of rank.
    pub children: Vec<Child>,
    max_child_count: usize,
    pub attachments: Vec<Attachment>,
    /// Decaying sums of each stripe's traffic, and of what this node sent to roots.
    stripe_bytes: Vec<f64>,
    pub injected_bytes: f64,
    /// The upload to roots, in children.
    injection_load: usize,
    congestion_limit: f64,
    pub replacement_bucket: Bucket,
    load_timer: Timer,
}

impl Relay {
    pub fn new(topology: Topology, member: MemberId) -> Self {
        let attachments =
            (0..topology.stripe_count()).map(|stripe| Attachment::new(&topology, member, stripe)).collect();
        let stripe_bytes = vec![0.0; topology.stripe_count()];
        let (children, injected_bytes, injection_load, load_timer) = Default::default();
        Self {
            max_child_count: topology.get_max_child_count(member),
            topology,
            children,
            attachments,
            stripe_bytes,
            injected_bytes,
            injection_load,
            congestion_limit: f64::INFINITY,
            replacement_bucket: Bucket::default(),
            load_timer,
        }
    }

    pub fn list_parents(&self) -> Vec<MemberId> {
        self.attachments.iter().flat_map(Attachment::parents).collect()
    }

    fn iter_children(&self, stripe: usize) -> impl Iterator<Item = MemberId> + '_ {
        self.children.iter().filter(move |child| usize::from(child.stripe) == stripe).map(|child| child.member)
    }

    fn child_capacity(&self) -> usize {
        self.max_child_count.saturating_sub(self.injection_load).min(self.congestion_limit as usize)
    }

    /// A leaf may forward a stripe only if its own parent is a relay, which rules out cycles.
    fn can_forward(&self, member: MemberId, stripe: usize) -> bool {
        let is_relay = |member| self.topology.get_relay_stripe(member) == stripe;
        self.attachments.get(stripe).is_some_and(|attachment| is_relay(member) || attachment.parents().any(is_relay))
    }
}

impl Engine {
    /// Sends an admitted or decided message on, once.
    pub(super) fn relay_entry(&mut self, handle: Handle) {
        let entry = &mut self.table[handle];
        if !entry.has_body() || std::mem::replace(&mut entry.is_relayed, true) {
            return;
        }
        let header = entry.header.as_ref().expect("an entry with a body has a header");
        let (sender, size) = (header.slot().sender, header.message_size());
        let stripe = self.relay.topology.get_message_stripe(header);
        self.relay.stripe_bytes[stripe] += size as f64;
        if sender == self.member_id {
            self.inject_message(handle);
        }
        let other_root_count = self.get_forwarded_roots(handle, stripe).len().saturating_sub(1);
        self.relay.injected_bytes += (other_root_count * size) as f64;
        let child_count = self.relay.iter_children(stripe).count();
        if other_root_count + child_count > 0 {
            self.queue_push(handle, size, other_root_count, child_count);
        }
    }

    /// Returns the roots that get the entry from this node because its sender injected it here.
    fn get_forwarded_roots(&self, handle: Handle, stripe: usize) -> &[MemberId] {
        if self.table[handle].is_injected && self.is_relay() { self.relay.topology.get_roots(stripe) } else { &[] }
    }

    /// Sends a queued message, unless its entry is gone. In a backlog, delivered messages are left to pulls.
    /// So is a message that has left memory.
    pub(super) fn push_entry(&mut self, handle: Handle, recipients: Recipients) {
        let is_congested = self.estimate_uplink_delay() > MAX_UPLINK_DELAY;
        let is_needed = self.table.get(handle).is_some_and(|entry| !(entry.is_closed && is_congested));
        let Some(Ok(message)) = is_needed.then(|| self.try_load_message(handle)).flatten() else { return };
        let stripe = self.relay.topology.get_message_stripe(message.header());
        let peers: Vec<_> = match recipients {
            Recipients::OtherRoots => {
                let roots = self.get_forwarded_roots(handle, stripe).iter().copied();
                roots.filter(|&root| self.now >= self.peers[root].forwarding_paused_until).collect()
            }
            Recipients::Children => self.relay.iter_children(stripe).collect(),
        };
        self.send_to_all(peers, Class::Push, message.bytes());
    }

    /// Returns the timestamp for a new message, which selects a random stripe that is not overloaded. All senders see
    /// the same loads, and see them late, so a preference for the least loaded stripe would overload that one.
    pub(super) fn choose_timestamp(&mut self) -> u64 {
        let loads = &self.relay.stripe_bytes;
        let max_load = loads.iter().sum::<f64>() / loads.len() as f64 * MAX_RELATIVE_STRIPE_LOAD;
        let stripe = (0..loads.len()).filter(|&stripe| loads[stripe] <= max_load).choose(&mut self.rng).unwrap_or(0);
        self.relay.topology.adjust_timestamp(self.unix_micros, stripe)
    }

    pub(super) fn send_to_all(&mut self, peers: impl IntoIterator<Item = MemberId>, class: Class, bytes: &Bytes) {
        for peer in peers {
            if peer != self.member_id {
                self.send_bytes(peer, class, bytes.clone());
            }
        }
    }

    pub(super) fn is_relay(&self) -> bool {
        self.settings.is_relay
            && !self.catch_up.declines_votes
            && self.settings.uplink_bytes_per_second >= self.roster.budget.bytes_per_second.min(MIN_RELAY_UPLINK)
    }

    pub(super) fn handle_attach(&mut self, member: MemberId, stripe: u8) {
        self.peers[member].forwarding_paused_until = Duration::ZERO;
        let rank = self.get_child_rank(member, stripe.into());
        let (expires_at, capacity) = (self.now + CHILD_LIFETIME, self.relay.child_capacity());
        let children = &mut self.relay.children;
        let present = children.iter_mut().find(|child| (child.member, child.stripe) == (member, stripe));
        let mut is_accepted = present.map(|child| child.expires_at = expires_at).is_some();
        if !is_accepted && let Some(rank) = rank {
            let index = children.partition_point(|child| child.rank <= rank);
            is_accepted = index < capacity;
            if is_accepted {
                children.insert(index, Child { member, stripe, rank, expires_at });
                let kept_count = capacity.max(children.len() - 1);
                self.dismiss_children(|index, _| index >= kept_count);
            }
        }
        self.send_reply(member, &Packet::AttachReply { stripe, is_accepted });
    }

    /// Returns `None` if `member` may not attach to this node in `stripe`.
    fn get_child_rank(&self, member: MemberId, stripe: usize) -> Option<usize> {
        if !self.is_relay() || !self.relay.can_forward(self.member_id, stripe) {
            return None;
        }
        let topology = &self.relay.topology;
        let position =
            topology.list_candidates(member, stripe).iter().position(|&candidate| candidate == self.member_id)?;
        // Each branch has two parents and many descendants.
        Some(if topology.get_role(member, stripe) == Role::Branch { position } else { 2 * position + 2 })
    }

    pub(super) fn handle_detach(&mut self, member: MemberId, stripe: u8) {
        self.relay.children.retain(|child| (child.member, child.stripe) != (member, stripe));
        if usize::from(stripe) == self.relay.topology.get_relay_stripe(member) {
            self.peers[member].forwarding_paused_until = self.now + FORWARDING_PAUSE;
        }
    }

    fn dismiss_children(&mut self, is_dismissed: impl Fn(usize, &Child) -> bool) {
        for (index, child) in std::mem::take(&mut self.relay.children).into_iter().enumerate() {
            if is_dismissed(index, &child) {
                self.send_packet(child.member, &Packet::AttachReply { stripe: child.stripe, is_accepted: false });
            } else {
                self.relay.children.push(child);
            }
        }
    }

    pub(super) fn maintain_children(&mut self) {
        // In a network-wide burst no other relay has room, and a dismissed child would have to pull the stripe.
        let is_congested = self.overload.uplink_delay > MAX_MEAN_UPLINK_DELAY && self.get_overload_delay().is_zero();
        let (is_relay, relay) = (self.is_relay(), &mut self.relay);
        if !relay.load_timer.try_fire(self.now, LOAD_INTERVAL) {
            return;
        }
        // With little traffic the ratio is noisy, and the uplink has room anyway.
        let traffic_bytes = relay
            .stripe_bytes
            .iter()
            .sum::<f64>()
            .max(self.settings.uplink_bytes_per_second.min(MIN_RELAY_UPLINK) as f64 / 2.0);
        relay.injection_load = (relay.injected_bytes / traffic_bytes * relay.attachments.len() as f64) as usize;
        relay.stripe_bytes.iter_mut().for_each(|bytes| *bytes *= LOAD_DECAY);
        relay.injected_bytes *= LOAD_DECAY;
        relay.children.retain(|child| child.expires_at > self.now);
        // A congested relay gives up the children above an even share, and takes them back slowly.
        let even_count = relay.attachments.len();
        relay.congestion_limit = if is_congested {
            even_count.max(relay.children.len().saturating_sub(3)) as f64
        } else {
            relay.congestion_limit + CHILD_RECOVERY_STEP
        };
        let kept_count = (relay.child_capacity() + 1).max(relay.children.len().saturating_sub(2));
        let forwardable: Vec<_> =
            (0..relay.attachments.len()).map(|stripe| is_relay && relay.can_forward(self.member_id, stripe)).collect();
        self.dismiss_children(|index, child| index >= kept_count || !forwardable[usize::from(child.stripe)]);
    }
}
