//! The members that exchange packets with the node: voters, subscribers, parents, children and roots.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use bytes::Bytes;
use nuhaven_net::{Config, Endpoint, UdpSocket};
use nuhaven_proto::config::choose_tag_size;
use nuhaven_proto::sample::Sample;
use nuhaven_proto::topology::Role;
use nuhaven_proto::types::{Class, MemberId, Transmit};
use nuhaven_proto::wire::{FrameRequest, Packet, Probe, ProbeReply};

use super::get_address;
use super::traffic::{Delay, Traffic};
use super::voter::Voter;
use crate::scenario::shuffle_nodes;

/// Sockets are polled, so that the node's sends do not pay for waking a thread of this process.
const POLL_INTERVAL: Duration = Duration::from_millis(40);
const ATTACH_INTERVAL: Duration = Duration::from_secs(10);
/// Mean time between the probes that a node receives from all subscribers together.
const PROBE_INTERVAL: Duration = Duration::from_millis(250);
const RETRY_INTERVAL: Duration = Duration::from_millis(500);

struct Timer {
    due_at: Duration,
    interval: Duration,
}

impl Timer {
    fn try_fire(&mut self, now: Duration) -> bool {
        let is_due = now >= self.due_at;
        if is_due {
            self.due_at = (self.due_at + self.interval).max(now);
        }
        is_due
    }
}

pub struct SimulatedPeer {
    member: MemberId,
    endpoint: Endpoint,
    output: Vec<(Class, Bytes)>,
    voter: Voter,
    is_parent: bool,
    /// Messages of this member's stripe that are on their way to the node, and the first message that is not yet.
    unpushed: Vec<usize>,
    next_message: usize,
    /// The timers of roles that this member does not have are never due.
    frame_timer: Timer,
    push_timer: Timer,
    subscribe_timer: Timer,
    probe_timer: Timer,
    attach_timer: Timer,
}

pub fn create_peers(traffic: &Traffic, mtu: usize) -> Result<Vec<SimulatedPeer>> {
    let Traffic { scenario, roster, topology, node, .. } = traffic;
    let sample = Sample::new(&scenario.derive_key(node.index()), roster);
    let subscribers: BTreeSet<_> =
        shuffle_nodes(&scenario.arguments, "subscribers").into_iter().take(sample.members().len()).collect();
    let home_route = topology.get_home_route(*node);
    // The node attaches to nobody for its home route, and receives it from another root.
    let pushing_root = topology.get_roots(home_route).iter().find(|&root| root != node);
    let candidates = (0..topology.route_count()).flat_map(|route| topology.list_candidates(*node, route));
    let relays: BTreeSet<_> = candidates.chain(pushing_root.copied()).collect();

    let mut peers = Vec::new();
    for member in roster.active_ids().filter(|member| member != node) {
        let is_subscriber = subscribers.contains(&member.index());
        let parent_count = if topology.get_role(member, home_route) == Role::Branch { 2 } else { 1 };
        let is_child =
            topology.list_candidates(member, home_route).iter().take(parent_count).any(|parent| parent == node);
        if !(sample.contains(member) || is_subscriber || is_child || relays.contains(&member)) {
            continue;
        }
        let address = get_address(member.index());
        let socket = Box::new(UdpSocket::bind(address).with_context(|| format!("cannot bind {address}"))?);
        let (key, config) = (scenario.derive_key(member.index()), Config { mtu, ..Config::default() });
        let create_timer = |is_enabled: bool, interval| {
            let phase = traffic.draw_delay(Delay::Phase, [member.index(), 0], interval);
            Timer { due_at: if is_enabled { phase } else { Duration::MAX }, interval }
        };
        peers.push(SimulatedPeer {
            member,
            endpoint: Endpoint::new(socket, &key, member, roster.clone(), config)?,
            output: Vec::new(),
            voter: Voter::new(roster.members.len()),
            is_parent: pushing_root == Some(&member),
            unpushed: Vec::new(),
            next_message: 0,
            frame_timer: create_timer(sample.contains(member), traffic.vote_interval),
            push_timer: create_timer(relays.contains(&member), traffic.batch_interval),
            subscribe_timer: create_timer(is_subscriber, RETRY_INTERVAL),
            probe_timer: create_timer(is_subscriber, PROBE_INTERVAL * roster.thresholds.sample_size.into()),
            attach_timer: create_timer(is_child, RETRY_INTERVAL),
        });
    }
    Ok(peers)
}

/// Runs `peers` until `traffic.is_stopping` is set.
pub fn run_peers(traffic: &Traffic, peers: &mut [SimulatedPeer]) {
    let origin = Instant::now();
    let mut deadlines: BinaryHeap<_> = (0..peers.len()).map(|index| Reverse((Duration::ZERO, index))).collect();
    while let Some(Reverse((deadline, index))) = deadlines.pop()
        && !traffic.is_stopping.load(Relaxed)
    {
        std::thread::sleep(deadline.saturating_sub(origin.elapsed()));
        deadlines.push(Reverse((peers[index].run_iteration(traffic, origin.elapsed()), index)));
    }
}

impl SimulatedPeer {
    /// Returns the time of the next iteration.
    fn run_iteration(&mut self, traffic: &Traffic, now: Duration) -> Duration {
        let mut packets = Vec::new();
        let mut collect_packet = |_, class, bytes: Bytes| {
            packets.extend((class == Class::Control).then(|| Packet::decode(&bytes)).flatten());
        };
        while self.endpoint.receive(now, &mut collect_packet) {}
        packets.into_iter().for_each(|packet| self.handle_packet(traffic, now, packet));

        let time = traffic.get_time().unwrap_or_default();
        if self.frame_timer.try_fire(now) {
            self.output.extend(self.voter.build_frame(traffic, self.member, time).map(|bytes| (Class::Vote, bytes)));
        }
        if self.push_timer.try_fire(now) {
            self.push_messages(traffic, time);
        }
        if self.subscribe_timer.try_fire(now) {
            let tag_size = choose_tag_size(traffic.roster.thresholds.sample_size);
            let request = FrameRequest { since: Default::default(), tag_seed: rand::random(), tag_size };
            self.send_packet(&Packet::FrameRequest(request));
        }
        if self.probe_timer.try_fire(now) {
            let probe = Probe { nonce: 0, roster: traffic.roster_summary, stream: 0 };
            self.send_packet(&Packet::Probe(probe));
        }
        if self.attach_timer.try_fire(now) {
            self.send_packet(&Packet::Attach);
        }
        for (class, bytes) in self.output.drain(..) {
            self.endpoint.send(now, Transmit { peer: traffic.node, class, bytes });
        }
        self.endpoint.flush(now);
        let deadlines =
            [self.frame_timer.due_at, self.push_timer.due_at].into_iter().chain(self.endpoint.next_deadline());
        deadlines.fold(now + POLL_INTERVAL, Duration::min)
    }

    fn push_messages(&mut self, traffic: &Traffic, time: Duration) {
        let (end, topology) = (traffic.count_published(time), &traffic.topology);
        // A leaf gets a whole stripe from one parent, and a branch or root only that parent's home route.
        let is_pushed = |route| match topology.get_role(self.member, route) {
            Role::Root => true,
            Role::Branch => topology.get_role(traffic.node, route) == Role::Leaf,
            Role::Leaf => false,
        };
        let indexes = std::mem::replace(&mut self.next_message, end)..end;
        self.unpushed.extend(indexes.filter(|&index| self.is_parent && is_pushed(traffic.messages[index].route)));
        let due = self.unpushed.extract_if(.., |index| traffic.get_arrival_time(traffic.node, *index) <= time);
        self.output.extend(due.map(|index| (Class::Push, traffic.messages[index].message.bytes().clone())));
    }

    fn send_packet(&mut self, packet: &Packet) {
        self.output.push((Class::Control, packet.encode()));
    }

    fn handle_packet(&mut self, traffic: &Traffic, now: Duration, packet: Packet) {
        match packet {
            Packet::Probe(Probe { nonce, roster, .. }) => self.send_packet(&Packet::ProbeReply(ProbeReply {
                nonce,
                roster,
                position: self.voter.get_position(),
                is_voting: true,
                ..ProbeReply::default()
            })),
            Packet::FrameRequest(request) => {
                let parts = self.voter.handle_request(traffic, &request);
                parts.into_iter().for_each(|part| self.send_packet(&Packet::MergedFrame(part)));
            }
            Packet::MergedFrame(_) => self.subscribe_timer.due_at = Duration::MAX,
            Packet::Unsubscribe(kind) => self.voter.unsubscribe(kind),
            Packet::Query(slots) => {
                let answers = slots.into_iter().map(|slot| self.voter.answer_query(traffic, slot));
                self.send_packet(&Packet::Answers(answers.collect()));
            }
            Packet::Pull(targets, _) => {
                let messages = targets.into_iter().filter_map(|target| traffic.find_message(target.slot));
                self.output.extend(messages.map(|message| (Class::Pull, message.bytes().clone())));
            }
            Packet::Attach => {
                self.is_parent = true;
                self.send_packet(&Packet::AttachReply { is_accepted: true });
            }
            Packet::AttachReply { is_accepted } => {
                self.attach_timer.due_at = now + if is_accepted { ATTACH_INTERVAL } else { RETRY_INTERVAL };
            }
            Packet::Detach => self.is_parent = false,
            _ => {}
        }
    }
}
