//! Pushes messages along the relay trees. Safety never depends on this layer.
//!
//! | Module | Job |
//! |---|---|
//! | `topology` | Stripes, routes and candidates |
//! | `injector` | The routes of this node's own messages |
//! | `parents`, `children` | This node's position in the trees |

mod children;
mod injector;
mod parents;
pub mod topology;

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use children::Children;
use injector::Injector;
pub use injector::Spread;
use parents::Parents;
use rand_chacha::ChaCha12Rng;
use topology::{Role, Route, Topology};

use crate::config::Limits;
use crate::flow::{Bucket, FairQueue, Rate, Share, Timer};
use crate::member_table::MemberTable;
use crate::message::MAX_MESSAGE_SIZE;
use crate::payloads::Arrival;
use crate::roster::Roster;
use crate::types::{Class, MemberId, MessageId, MessageRef, SendQueues, Slot, Transmit};
use crate::wire::{Packet, RoutedMessage};

/// In seconds of a stripe's share of the budget: the burst that it forwards at once, the length of its queue, and the
/// transport's queue above which a child is skipped. With a larger burst, relays with few children run so far ahead of
/// the others that the latter's children start to pull.
const BURST_SECONDS: f64 = 0.2;
const QUEUE_SECONDS: f64 = 3.0;
const CHILD_QUEUE_SECONDS: f64 = 0.8;
/// A parent may push this multiple of its stripe's share.
const INTAKE_FACTOR: f64 = 1.5;
/// Messages wait in fair order, not in the transport, while the uplink is this far behind, beyond two batches.
const MAX_UPLINK_BACKLOG: Duration = Duration::from_millis(80);
const INJECTION_TIME_CONSTANT: Duration = Duration::from_secs(1);
const FORWARD_MEMORY: Duration = Duration::from_secs(5);

/// A message and its [`crate::wire::Reroute::nonce`].
type Attempt = (MessageId, Option<u32>);

struct Forward {
    slot: Slot,
    bytes: Bytes,
    route: Route,
    to_roots: bool,
    to_children: bool,
    /// This node takes the message in only at its turn, so that pulls cannot spread what exceeds the budget.
    arrival: Option<Arrival>,
}

/// What this node does with a pushed copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PushAction {
    /// The peer may not send it.
    Refuse,
    Receive,
    Forward,
    /// The first copy is queued or forwarded.
    Ignore,
}

pub struct Relay {
    member_id: MemberId,
    topology: Topology,
    limits: Limits,
    parents: Parents,
    children: Children,
    injector: Injector,
    queue: FairQueue<Forward>,
    /// For each recent attempt, whether it went to the other roots too.
    forwarded: [BTreeMap<Attempt, bool>; 2],
    memory_timer: Timer,
    /// The upload for this node's own messages, decaying over [`INJECTION_TIME_CONSTANT`].
    injected_bytes: f64,
    maintained_at: Duration,
    intake_buckets: MemberTable<Bucket>,
    /// Every new message that is not history, in all stripes and however it has arrived.
    budget_bucket: Bucket,
    accepts_children: bool,
    /// Control packets to send.
    pub packets: Vec<(MemberId, Packet)>,
    pub skipped_push_count: u64,
}

impl Relay {
    pub fn new(member_id: MemberId, roster: &Roster, limits: Limits) -> Self {
        let topology = Topology::new(roster);
        Self {
            member_id,
            parents: Parents::new(member_id, &topology),
            topology,
            limits,
            children: Children::default(),
            injector: Injector::new(member_id),
            queue: FairQueue::default(),
            forwarded: Default::default(),
            injected_bytes: 0.0,
            maintained_at: Duration::ZERO,
            memory_timer: Timer::default(),
            intake_buckets: MemberTable::default(),
            budget_bucket: Bucket::default(),
            accepts_children: limits.is_relay,
            packets: Vec::new(),
            skipped_push_count: 0,
        }
    }

    pub fn set_roster(&mut self, roster: &Roster, limits: Limits) {
        (self.topology, self.limits) = (Topology::new(roster), limits);
        self.parents.remove_parents(|member| roster.get_active(member).is_none());
        self.parents.set_topology(&self.topology);
        self.children.set_topology(&self.topology, self.member_id);
    }

    /// Forgets all costs, whose unit depends on the budget. The senders of the queued messages send them again.
    pub fn handle_budget_change(&mut self) {
        (self.queue, self.intake_buckets, self.budget_bucket) = Default::default();
    }

    pub fn clear_queue(&mut self) {
        self.queue = FairQueue::default();
    }

    pub fn is_parent(&self, member: MemberId) -> bool {
        self.parents.iter_members().any(|parent| parent == member)
    }

    pub fn is_child(&self, member: MemberId) -> bool {
        self.children.contains(member)
    }

    pub fn parent_change_count(&self) -> u64 {
        self.parents.change_count
    }

    pub fn queued_bytes(&self) -> usize {
        self.queue.total_cost() as usize
    }

    pub fn has_queued_pushes(&self) -> bool {
        !self.queue.is_empty()
    }

    pub fn has_injections(&self) -> bool {
        !self.injector.is_idle()
    }

    /// The members that this node usually hands its messages to.
    pub fn list_usual_roots(&self) -> Vec<MemberId> {
        let routes =
            (0..self.topology.stripe_count()).map(|stripe| self.injector.get_usual_route(&self.topology, stripe));
        routes
            .flat_map(|route| self.topology.get_roots(route))
            .copied()
            .filter(|&root| root != self.member_id)
            .collect()
    }

    /// Returns `seconds` of a stripe's share of the budget, or four maximal messages if that is more.
    fn get_stripe_bytes(&self, seconds: f64) -> f64 {
        (self.get_stripe_rate() * seconds).max(4.0 * MAX_MESSAGE_SIZE as f64)
    }

    fn get_stripe_rate(&self) -> f64 {
        self.limits.budget_rate / self.topology.stripe_count() as f64
    }

    fn get_route(&self, routed: &RoutedMessage) -> Route {
        match &routed.reroute {
            Some(reroute) => usize::from(reroute.route) % self.topology.route_count(),
            None => self.topology.get_message_route(routed.message.header()),
        }
    }

    /// Returns whether the copy still has to go to the other roots, and to the children.
    fn find_recipients(&self, class: Class, routed: &RoutedMessage) -> (bool, bool) {
        let (attempt, role) = (get_attempt(routed), self.topology.get_role(self.member_id, self.get_route(routed)));
        let went_to_roots = self.forwarded.iter().find_map(|forwarded| forwarded.get(&attempt)).copied();
        let to_roots =
            class == Class::Inject && role == Role::Root && self.limits.is_relay && went_to_roots != Some(true);
        (to_roots, role != Role::Leaf && went_to_roots.is_none())
    }

    /// Classifies a pushed or injected copy before it is verified.
    pub fn classify_push(&mut self, now: Duration, peer: MemberId, class: Class, routed: &RoutedMessage) -> PushAction {
        let (slot, route) = (routed.message.header().slot(), self.get_route(routed));
        let role = self.topology.get_role(self.member_id, route);
        let is_authorized = match role {
            Role::Root => peer == slot.sender || (class == Class::Push && self.topology.get_home_route(peer) == route),
            _ => class == Class::Push && self.parents.accept_push(now, &self.topology, peer, &mut self.packets),
        };
        if !is_authorized {
            return PushAction::Refuse;
        }
        if slot.sender == self.member_id {
            self.injector.record_return(now, &self.topology, slot.seq, route);
        }
        if role == Role::Leaf {
            let rate = Rate::new(self.get_stripe_rate() * INTAKE_FACTOR, self.get_stripe_bytes(QUEUE_SECONDS));
            let cost = self.limits.get_cost(routed.message.bytes().len());
            return if self.intake_buckets[peer].try_take(now, rate, cost) {
                PushAction::Receive
            } else {
                PushAction::Refuse
            };
        }
        if self.find_recipients(class, routed) == (false, false) { PushAction::Ignore } else { PushAction::Forward }
    }

    pub fn is_relay_of(&self, routed: &RoutedMessage) -> bool {
        self.topology.get_role(self.member_id, self.get_route(routed)) != Role::Leaf
    }

    /// If false, the message waits on its sender's disk. It is unverified, so only its sender can be charged for it.
    pub fn try_admit(&mut self, peer: MemberId, share: Share) -> bool {
        let has_room = self.queue.has_room(share, self.get_stripe_bytes(QUEUE_SECONDS));
        if !has_room && peer == share.slot.sender {
            self.queue.add_refusal(share);
        }
        has_room
    }

    pub fn add_usage(&mut self, share: Share) {
        self.queue.add_usage(share);
    }

    pub fn charge_budget(&mut self, now: Duration, share: Share) {
        self.budget_bucket.drain(now, self.limits.budget_rate);
        self.budget_bucket.add(share.cost, 2.0 * self.get_total_queue_bytes());
    }

    /// Returns whether the budget has room to pull an uncommitted message. As in the queues, the room is open to a sender
    /// in proportion to what it has left of its quota, and one within its credit passes any flood.
    pub fn may_pull(&self, now: Duration, share: Share) -> bool {
        let level = { self.budget_bucket }.drain(now, self.limits.budget_rate);
        self.queue.is_admitted_at(share, level / self.get_total_queue_bytes())
    }

    fn get_total_queue_bytes(&self) -> f64 {
        self.get_stripe_bytes(QUEUE_SECONDS * self.topology.stripe_count() as f64)
    }

    /// Returns whether this node has queued or forwarded the attempt.
    pub fn has_copy(&self, routed: &RoutedMessage) -> bool {
        self.forwarded.iter().any(|forwarded| forwarded.contains_key(&get_attempt(routed)))
    }

    /// Scores the parents by a copy of another member's message.
    pub fn record_copy(&mut self, now: Duration, peer: MemberId, class: Class, routed: &RoutedMessage, is_first: bool) {
        let (MessageRef { slot, id }, route) = (routed.message.header().reference(), self.get_route(routed));
        let pusher = (class != Class::Pull).then_some(peer);
        if is_first {
            self.parents.record_first_copy(now, &self.topology, route, slot.sender, id, pusher);
            pusher.into_iter().for_each(|_| self.injector.record_push(route));
        } else if let Some(pusher) = pusher {
            self.parents.record_second_copy(&self.topology, route, id, pusher);
        }
    }

    /// Returns whether a verified [`crate::wire::Reroute`] of this message could withdraw a queued copy.
    pub fn may_withdraw(&self, routed: &RoutedMessage) -> bool {
        routed.reroute.is_some() && self.queue.contains_slot(routed.message.header().slot())
    }

    /// Returns whether a rerouted copy's slot is queued, unless the copy adds the other roots to the same attempt.
    pub fn is_redundant_reroute(&self, class: Class, routed: &RoutedMessage) -> bool {
        self.may_withdraw(routed) && self.find_recipients(class, routed) != (true, false)
    }

    /// Drops the queued copy of a message that its sender has moved to another stripe.
    pub fn withdraw_message(&mut self, slot: Slot) {
        self.queue.remove_slot(slot);
    }

    /// Queues a message that this node holds.
    pub fn forward_message(&mut self, class: Class, routed: &RoutedMessage, share: Share) {
        self.queue_copy(class, routed, share, None);
    }

    /// Queues a verified copy. [`Self::poll_pushes`] returns it when it is forwarded.
    pub fn forward_arrival(&mut self, arrival: Arrival, share: Share) {
        self.queue_copy(arrival.class, &arrival.routed.clone(), share, Some(arrival));
    }

    fn queue_copy(&mut self, class: Class, routed: &RoutedMessage, share: Share, arrival: Option<Arrival>) {
        self.queue.burst_cost = self.get_stripe_bytes(BURST_SECONDS) / 2.0;
        self.queue.backlog_factor = self.topology.stripe_count() as f64;
        let (attempt, (to_roots, to_children)) = (get_attempt(routed), self.find_recipients(class, routed));
        if to_roots || to_children {
            self.forwarded[0].insert(attempt, to_roots);
            let to_children =
                self.queue.remove_slot(share.slot).is_some_and(|queued| queued.to_children) || to_children;
            let forward = Forward {
                slot: share.slot,
                bytes: routed.encode(),
                route: self.get_route(routed),
                to_roots,
                to_children,
                arrival,
            };
            self.skipped_push_count += self.queue.push(share, forward, self.get_stripe_bytes(QUEUE_SECONDS));
        }
    }

    /// Sends what the budget and the uplink allow. The children have pulled a message that is delivered here.
    pub fn poll_pushes(
        &mut self,
        now: Duration,
        queues: &dyn SendQueues,
        is_delivered: impl Fn(Slot) -> bool,
        transmits: &mut Vec<Transmit>,
    ) -> Vec<Arrival> {
        let [idle_backlog, queue_size] =
            [2 * self.limits.batch_interval, MAX_UPLINK_BACKLOG].map(|time| self.limits.get_uplink_bytes(time) as f64);
        let get_load = |backlog| if self.accepts_children { (backlog as f64 - idle_backlog) / queue_size } else { 0.0 };
        let rate = Rate::new(self.get_stripe_rate(), self.get_stripe_bytes(BURST_SECONDS));
        let max_queued_bytes = self.get_stripe_bytes(CHILD_QUEUE_SECONDS) as usize;
        let (mut backlog, mut arrivals) = (queues.add_to_backlog(transmits), Vec::new());
        let is_obsolete = |forward: &Forward| is_delivered(forward.slot);
        while let Some(Forward { bytes, route, to_roots, to_children, arrival, .. }) =
            self.queue.pop(now, rate, get_load(backlog), is_obsolete)
        {
            arrivals.extend(arrival);
            let is_root = self.topology.get_home_route(self.member_id) == route;
            let roots =
                self.topology.get_roots(route % self.topology.route_count()).iter().copied().filter(|_| to_roots);
            let branches = self.children.iter_members(Role::Branch).filter(|_| to_children && is_root);
            let leaves = self.children.iter_members(Role::Leaf).filter(|_| to_children);
            for peer in roots.chain(branches).chain(leaves).filter(|&peer| peer != self.member_id) {
                // A parent never waits for a child.
                if queues.get_queued_bytes(peer) >= max_queued_bytes {
                    self.skipped_push_count += 1;
                    continue;
                }
                backlog += bytes.len();
                transmits.push(Transmit { peer, class: Class::Push, bytes: bytes.clone() });
            }
        }
        arrivals
    }

    /// Returns a working route for a message of this node.
    pub fn choose_route(&self, now: Duration, rng: &mut ChaCha12Rng) -> Route {
        self.injector.choose_route(now, &self.topology, rng)
    }

    /// Returns whether [`Self::list_retries`] tracks this node's message with `seq`.
    pub fn is_injecting(&self, seq: crate::types::Seq) -> bool {
        self.injector.contains(seq)
    }

    /// Returns another route if the one that was chosen when the message was signed has failed since.
    pub fn find_better_route(&self, now: Duration, routed: &RoutedMessage, rng: &mut ChaCha12Rng) -> Option<Route> {
        let is_avoided = self.injector.is_avoided(now, &self.topology, self.get_route(routed));
        is_avoided.then(|| self.injector.choose_route(now, &self.topology, rng))
    }

    /// Hands a message of this node to the roots of its route.
    pub fn inject_message(
        &mut self,
        now: Duration,
        routed: &RoutedMessage,
        is_responsive: impl Fn(MemberId) -> bool,
        transmits: &mut Vec<Transmit>,
    ) {
        let (reference, route, bytes) = (routed.message.header().reference(), self.get_route(routed), routed.encode());
        let (roots, class) = self.injector.start_injection(
            now,
            &self.limits,
            &self.topology,
            reference,
            bytes.len(),
            route,
            is_responsive,
        );
        self.injected_bytes += (roots.len() * bytes.len()) as f64;
        transmits.extend(roots.into_iter().map(|peer| Transmit { peer, class, bytes: bytes.clone() }));
    }

    /// Returns this node's messages that must be sent again, each with a route and a nonce.
    pub fn list_retries(
        &mut self,
        now: Duration,
        round_trip_time: Duration,
        push_slack: Duration,
        rng: &mut ChaCha12Rng,
        get_spread: impl Fn(MessageRef) -> Spread,
    ) -> Vec<(MessageRef, Route, u32)> {
        self.injector.list_retries(now, &self.limits, &self.topology, round_trip_time, push_slack, rng, get_spread)
    }

    pub fn handle_attach(&mut self, now: Duration, peer: MemberId) {
        let is_accepted = self.accepts_children
            && self.children.try_attach(now, &self.topology, self.member_id, peer, &mut self.packets);
        self.packets.push((peer, Packet::AttachReply { is_accepted }));
    }

    pub fn handle_attach_reply(&mut self, now: Duration, peer: MemberId, is_accepted: bool) {
        self.parents.handle_reply(now, &self.topology, peer, is_accepted, &mut self.packets);
    }

    pub fn handle_detach(&mut self, peer: MemberId) {
        self.children.remove_child(peer);
    }

    pub fn handle_peer_return(&mut self, now: Duration, peer: MemberId) {
        self.parents.confirm_attachments(now, |member| member == peer);
    }

    pub fn handle_outage_end(&mut self, now: Duration) {
        self.parents.confirm_attachments(now, |_| true);
        self.parents.suspend_scoring(now);
        self.injector.expire_all();
    }

    pub fn remove_parent(&mut self, peer: MemberId) {
        self.parents.remove_parents(|member| member == peer);
    }

    /// A node that is behind has no children. Without `needs_pushes` it has no parents either.
    pub fn maintain_attachments(
        &mut self,
        now: Duration,
        is_behind: bool,
        needs_pushes: bool,
        push_slack: Duration,
        get_round_trip_time: impl Fn(MemberId) -> Option<Duration>,
    ) {
        self.accepts_children = self.limits.is_relay && !is_behind;
        if !self.accepts_children {
            self.children.dismiss_all(now, &mut self.packets);
        }
        if is_behind {
            self.parents.suspend_scoring(now);
        }
        // A busy sender gives up the children that its own messages displace from its uplink.
        self.injected_bytes /=
            1.0 + (now - std::mem::replace(&mut self.maintained_at, now)).div_duration_f64(INJECTION_TIME_CONSTANT);
        let displaced_count = self.injected_bytes / INJECTION_TIME_CONSTANT.as_secs_f64() / self.get_stripe_rate();
        self.children.set_displaced_count(now, &self.topology, displaced_count as usize, &mut self.packets);
        self.children.remove_expired(now);
        self.queue.decay_usages(now);
        if needs_pushes {
            self.parents.maintain_attachments(now, push_slack, get_round_trip_time, &mut self.packets);
        } else {
            self.parents.remove_parents(|_| true);
        }
        if self.memory_timer.try_fire(now, FORWARD_MEMORY) {
            self.forwarded[1] = std::mem::take(&mut self.forwarded[0]);
        }
    }
}

fn get_attempt(routed: &RoutedMessage) -> Attempt {
    (routed.message.header().id(), routed.reroute.as_ref().map(|reroute| reroute.nonce))
}
