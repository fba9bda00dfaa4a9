//! The members that exchange packets with the node: voters, subscribers, partners and roots.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use bytes::Bytes;
use nuhaven_net::{Config, Endpoint, UdpSocket};
use nuhaven_proto::config::choose_tag_size;
use nuhaven_proto::pause::Pause;
use nuhaven_proto::sample::Sample;
use nuhaven_proto::types::{Class, MemberId, Transmit};
use nuhaven_proto::wire::{
    FencePacket, FenceReply, FrameRequest, Packet, Probe, ProbeReply, ShardEntry, ShardPackets, SignedRequest,
};

use super::get_address;
use super::traffic::{Delay, Traffic};
use super::voter::Voter;
use crate::scenario::shuffle_nodes;

/// Sockets are polled, so that the node's sends do not pay for waking a thread of this process.
const POLL_INTERVAL: Duration = Duration::from_millis(40);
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
    /// A member without a role only answers the fence, and stops at the start of the workload.
    has_role: bool,
    has_promised: bool,
    endpoint: Endpoint,
    output: Vec<(Class, Bytes)>,
    voter: Voter,
    /// The units that are on their way through this member to the node, and the first unit that is not yet.
    unrelayed: Vec<usize>,
    next_unit: usize,
    /// The node's last request, and the first message that has not been considered for a push.
    pause: Pause,
    next_message: usize,
    /// The timers of roles that this member does not have are never due.
    frame_timer: Timer,
    push_timer: Timer,
    subscribe_timer: Timer,
    probe_timer: Timer,
}

pub fn create_peers(traffic: &Traffic, mtu: usize) -> Result<Vec<SimulatedPeer>> {
    let Traffic { scenario, roster, topology, node, .. } = traffic;
    let sample = Sample::new(&scenario.derive_key(node.index()), roster);
    let subscribers: BTreeSet<_> =
        shuffle_nodes(&scenario.arguments, "subscribers").into_iter().take(sample.members().len()).collect();
    let own_stripe = topology.get_stripe(*node).context("the node is not an active member")?;
    let sources = (0..topology.stripe_count()).filter_map(|stripe| topology.get_source(*node, stripe));
    let relays: BTreeSet<_> = sources.chain(topology.iter_stripe(own_stripe)).collect();
    let recipients = topology.list_recipients(*node);

    let mut peers = Vec::new();
    for member in roster.active_ids().filter(|member| member != node) {
        let is_subscriber = subscribers.contains(&member.index());
        let has_role =
            sample.contains(member) || is_subscriber || recipients.contains(&member) || relays.contains(&member);
        let address = get_address(member.index());
        let socket = Box::new(UdpSocket::bind(address).with_context(|| format!("cannot bind {address}"))?);
        let (key, config) = (scenario.derive_key(member.index()), Config { mtu, ..Config::default() });
        let create_timer = |is_enabled: bool, interval| {
            let phase = traffic.draw_delay(Delay::Phase, [member.index(), 0], interval);
            Timer { due_at: if is_enabled { phase } else { Duration::MAX }, interval }
        };
        peers.push(SimulatedPeer {
            member,
            has_role,
            has_promised: false,
            endpoint: Endpoint::new(socket, &key, member, roster.clone(), config)?,
            output: Vec::new(),
            voter: Voter::new(roster.members.len()),
            unrelayed: Vec::new(),
            next_unit: 0,
            pause: Pause::default(),
            next_message: 0,
            frame_timer: create_timer(sample.contains(member), traffic.vote_interval),
            push_timer: create_timer(relays.contains(&member), traffic.batch_interval),
            subscribe_timer: create_timer(is_subscriber, RETRY_INTERVAL),
            probe_timer: create_timer(is_subscriber, PROBE_INTERVAL * roster.thresholds.sample_size.into()),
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
        if peers[index].has_role || traffic.get_time().is_none() {
            deadlines.push(Reverse((peers[index].run_iteration(traffic, origin.elapsed()), index)));
        }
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
        packets.into_iter().for_each(|packet| self.handle_packet(traffic, packet));

        let time = traffic.get_time().unwrap_or_default();
        if self.frame_timer.try_fire(now) {
            self.output.extend(self.voter.build_frame(traffic, self.member, time).map(|bytes| (Class::Vote, bytes)));
        }
        if self.push_timer.try_fire(now) {
            self.relay_units(traffic, time);
        }
        if self.subscribe_timer.try_fire(now) {
            let tag_size = choose_tag_size(traffic.roster.thresholds.sample_size);
            let request =
                FrameRequest { since: Default::default(), tag_seed: rand::random(), tag_size, accepts_hop_delay: true };
            self.send_packet(&Packet::FrameRequest(request));
        }
        if self.probe_timer.try_fire(now) {
            let probe = Probe { nonce: 0, roster: traffic.roster_summary, stream: 0 };
            self.send_packet(&Packet::Probe(probe));
        }
        for (class, bytes) in self.output.drain(..) {
            self.endpoint.send(now, Transmit { peer: traffic.node, class, bytes });
        }
        self.endpoint.flush(now);
        let deadlines =
            [self.frame_timer.due_at, self.push_timer.due_at].into_iter().chain(self.endpoint.next_deadline());
        deadlines.fold(now + POLL_INTERVAL, Duration::min)
    }

    /// A member of the node's stripe passes on the offers whose root it is, and a partner sends a shard of every unit, or
    /// its share of the messages.
    fn relay_units(&mut self, traffic: &Traffic, time: Duration) {
        let Traffic { topology, units, node, roster, .. } = traffic;
        let stripe = topology.get_stripe(self.member).expect("every member is active");
        let (is_root, end) =
            (topology.get_stripe(*node) == Some(stripe), units.partition_point(|unit| unit.sent_at <= time));
        let is_relayed = |&index: &usize| {
            !is_root || topology.get_roots(units[index].offers[0].descriptor.nonce, stripe).contains(&self.member)
        };
        self.unrelayed.extend((std::mem::replace(&mut self.next_unit, end)..end).filter(is_relayed));
        let mut packets = ShardPackets::default();
        for index in self.unrelayed.extract_if(.., |index| traffic.get_relay_time(self.member, *index, is_root) <= time)
        {
            let (key, offer) = (units[index].key, &units[index].offers[stripe]);
            if is_root {
                self.output.push((Class::Inject, offer.encode()));
            } else if !self.pause.is_active(time) {
                packets.push_entry(roster.version, ShardEntry { key, round: 0, shard: Some(&offer.shard) });
            }
        }
        self.output.extend(packets.into_packets().map(|bytes| (Class::Shard, bytes)));
        let end = traffic.count_published(time.saturating_sub(traffic.get_push_delay(self.member)));
        let decoded = traffic.messages[std::mem::replace(&mut self.next_message, end)..end].iter();
        let assigned = decoded.filter(|other| self.pause.is_assigned(time, stripe, other.message.header().slot()));
        self.output.extend(assigned.map(|scheduled| (Class::Push, scheduled.message.bytes().clone())));
    }

    fn send_packet(&mut self, packet: &Packet) {
        self.output.push((Class::Control, packet.encode()));
    }

    fn handle_packet(&mut self, traffic: &Traffic, packet: Packet) {
        let time = traffic.get_time().unwrap_or_default();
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
            Packet::PauseShards => self.pause = Pause::new(time, 0),
            Packet::ReplaceShards(stripe_mask) => self.pause = Pause::new(time, stripe_mask),
            Packet::ResumeShards => self.pause.resume_shards(time),
            Packet::Fence(packet) => {
                let FencePacket::Request(SignedRequest { request, .. }) = *packet else { return };
                let (nonce, roster_version) = (request.nonce, request.roster_version);
                let reply = FenceReply { nonce, roster_version, accepted: None, previous: None, slots: Vec::new() };
                self.send_packet(&Packet::Fence(Box::new(FencePacket::Reply(reply))));
                traffic.promise_count.fetch_add(usize::from(!std::mem::replace(&mut self.has_promised, true)), Relaxed);
            }
            Packet::Query(slots) => {
                let answers = slots.into_iter().map(|slot| self.voter.answer_query(traffic, slot));
                self.send_packet(&Packet::Answers(answers.collect()));
            }
            Packet::Pull(targets, _) => {
                let messages = targets.into_iter().filter_map(|target| traffic.find_message(target.slot));
                self.output.extend(messages.map(|message| (Class::Pull, message.bytes().clone())));
            }
            _ => {}
        }
    }
}
