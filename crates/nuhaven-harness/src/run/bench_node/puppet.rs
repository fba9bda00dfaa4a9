//! The members that exchange packets with the node: voters, subscribers, parents, children and roots.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use bytes::Bytes;
use nuhaven_net::{Config, Endpoint, UdpSocket};
use nuhaven_proto::sample::Sample;
use nuhaven_proto::types::{Class, MemberId, Transmit, Votes};
use nuhaven_proto::wire::{
    self, FrontierQuery, FrontierReply, GROUP_SIZE, Packet, Probe, ProbeReply, VoteQuery, VoteReply,
};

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

pub struct Puppet {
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
    probe_timer: Timer,
    attach_timer: Timer,
}

pub fn create_puppets(traffic: &Traffic, mtu: usize) -> Result<Vec<Puppet>> {
    let Traffic { scenario, roster, topology, node, .. } = traffic;
    let sample = Sample::new(&scenario.derive_key(node.index()), roster);
    let subscribers: BTreeSet<_> =
        shuffle_nodes(&scenario.arguments, "subscribers").into_iter().take(sample.members().len()).collect();
    let list_relays = |stripe| [topology.list_candidates(*node, stripe), topology.get_roots(stripe).to_vec()].concat();
    let relays: BTreeSet<_> = (0..topology.stripe_count()).flat_map(list_relays).collect();
    let stripe = topology.get_relay_stripe(*node);
    // A root attaches to nobody in its own stripe, and receives it from the other roots.
    let roots = topology.get_roots(stripe);
    let pushing_root = roots.iter().find(|&root| root != node && roots.contains(node));

    let mut puppets = Vec::new();
    for member in roster.active_ids().filter(|member| member != node) {
        let is_subscriber = subscribers.contains(&member.index());
        let is_child = topology.list_candidates(member, stripe).first() == Some(node);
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
        puppets.push(Puppet {
            member,
            endpoint: Endpoint::new(socket, &key, member, roster.clone(), config)?,
            output: Vec::new(),
            voter: Voter::default(),
            is_parent: pushing_root == Some(&member),
            unpushed: Vec::new(),
            next_message: 0,
            frame_timer: create_timer(sample.contains(member), traffic.vote_interval),
            push_timer: create_timer(relays.contains(&member), traffic.batch_interval),
            probe_timer: create_timer(is_subscriber, RETRY_INTERVAL),
            attach_timer: create_timer(is_child, RETRY_INTERVAL),
        });
    }
    Ok(puppets)
}

/// Runs `puppets` until `traffic.is_stopping` is set.
pub fn run_puppets(traffic: &Traffic, puppets: &mut [Puppet]) {
    let origin = Instant::now();
    let mut deadlines: BinaryHeap<_> = (0..puppets.len()).map(|index| Reverse((Duration::ZERO, index))).collect();
    while let Some(Reverse((deadline, index))) = deadlines.pop()
        && !traffic.is_stopping.load(Relaxed)
    {
        std::thread::sleep(deadline.saturating_sub(origin.elapsed()));
        deadlines.push(Reverse((puppets[index].run_iteration(traffic, origin.elapsed()), index)));
    }
}

impl Puppet {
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
            let frames = std::iter::from_fn(|| self.voter.build_frame(traffic, self.member, time));
            self.output.extend(frames.map(|bytes| (Class::Vote, bytes)));
        }
        if self.push_timer.try_fire(now) {
            self.push_messages(traffic, time);
        }
        if self.probe_timer.try_fire(now) {
            let (roster_version, salt) = (traffic.roster.version, (!time.is_zero()).then(rand::random));
            self.send_packet(&Packet::Probe(Probe { roster_version, is_subscribed: true, is_recovering: false, salt }));
        }
        if self.attach_timer.try_fire(now) {
            self.send_packet(&Packet::Attach { stripe: traffic.topology.get_relay_stripe(traffic.node) as u8 });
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
        let (end, stripe) = (traffic.count_published(time), traffic.topology.get_relay_stripe(self.member));
        let indexes = std::mem::replace(&mut self.next_message, end)..end;
        self.unpushed.extend(indexes.filter(|&index| self.is_parent && traffic.messages[index].stripe == stripe));
        let due = self.unpushed.extract_if(.., |index| traffic.get_arrival_time(traffic.node, *index) <= time);
        self.output.extend(due.map(|index| (Class::Push, traffic.messages[index].message.bytes().clone())));
    }

    fn send_packet(&mut self, packet: &Packet) {
        self.output.push((Class::Control, packet.encode()));
    }

    fn handle_packet(&mut self, traffic: &Traffic, now: Duration, packet: Packet) {
        match packet {
            // Frontiers always differ on a busy network.
            Packet::Probe(probe) => self.send_packet(&Packet::ProbeReply(ProbeReply {
                roster_version: probe.roster_version,
                frontier_digest: probe.salt.map(|salt| (salt, 0)),
                evidence_digest: 0,
                latest_header: None,
            })),
            Packet::ProbeReply(_) if self.probe_timer.interval == RETRY_INTERVAL => {
                let interval = PROBE_INTERVAL * traffic.roster.thresholds.sample_size.into();
                let due_at = now + traffic.draw_delay(Delay::Phase, [self.member.index(), 1], interval);
                self.probe_timer = Timer { due_at, interval };
            }
            Packet::FrontierQuery(ref query) => {
                self.send_packet(&Packet::FrontierReply(self.build_frontier_reply(traffic, query)));
                // A busy node answers one comparison per second.
                if traffic.comparison_second.fetch_max(now.as_secs(), Relaxed) < now.as_secs() {
                    self.send_packet(&packet);
                }
            }
            Packet::VoteQuery(query) => self.send_packet(&Packet::VoteReply(self.build_vote_reply(traffic, &query))),
            Packet::FrameRequest { first_number, count } => {
                self.output.extend(self.voter.list_frames(first_number, count).map(|bytes| (Class::Vote, bytes)));
            }
            Packet::EntryRequest { first_entry, count } => {
                let entries = self.voter.list_entries(traffic, first_entry, count);
                self.send_packet(&Packet::EntryReply { stream: Default::default(), first_entry, entries });
            }
            Packet::Pull { targets, is_header_only } => {
                let messages = targets.into_iter().filter_map(|target| traffic.find_message(target));
                if is_header_only {
                    self.send_packet(&Packet::Headers(
                        messages.map(|message| message.header().bytes().clone()).collect(),
                    ));
                } else {
                    self.output.extend(messages.map(|message| (Class::Pull, message.bytes().clone())));
                }
            }
            Packet::Attach { stripe } => {
                self.is_parent = true;
                self.send_packet(&Packet::AttachReply { stripe, is_accepted: true });
            }
            Packet::AttachReply { is_accepted: true, .. } => self.attach_timer.due_at = now + ATTACH_INTERVAL,
            Packet::Detach { .. } => self.is_parent = false,
            _ => {}
        }
    }

    fn build_frontier_reply(&self, traffic: &Traffic, query: &FrontierQuery) -> FrontierReply {
        let time = traffic.get_time().unwrap_or_default();
        let mut indexes = 0..traffic.count_published(time);
        let last_delivered = indexes.rfind(|&index| traffic.get_vote_times(self.member, index)[3] <= time);
        let mut reply = FrontierReply { salt: query.salt, leads: vec![0; query.latest.len()], ..Default::default() };
        for (chain, indexes) in &traffic.by_chain {
            let count = indexes.partition_point(|&index| Some(index) <= last_delivered) as u32;
            match query.latest.binary_search_by_key(&chain.sender, |(slot, _)| slot.sender) {
                Ok(position) => reply.leads[position] = count.saturating_sub(query.latest[position].0.index() + 1),
                Err(_) => reply.unlisted.extend(count.checked_sub(1).map(|index| chain.with_index(index))),
            }
        }
        reply
    }

    fn build_vote_reply(&self, traffic: &Traffic, query: &VoteQuery) -> VoteReply {
        let time = traffic.get_time().unwrap_or_default();
        let find_votes = |slot| {
            let &index = traffic.by_slot.get(slot)?;
            let kinds = traffic.get_vote_times(self.member, index).into_iter().enumerate();
            let votes = Votes(kinds.map(|(kind, vote_time)| u8::from(vote_time <= time) << kind).sum());
            (!votes.is_empty()).then(|| (traffic.messages[index].message.header().reference(), votes))
        };
        let mut reply = VoteReply { salt: query.salt, votes: Vec::new(), hashes: Vec::new(), explicit: Vec::new() };
        for group in query.slots.iter().map(find_votes).collect::<Vec<_>>().chunks(GROUP_SIZE) {
            if query.is_explicit {
                reply.explicit.extend(group.iter().flatten());
            } else {
                let ids: Vec<_> = group.iter().flatten().map(|(reference, _)| reference.id.0).collect();
                reply.hashes.push(wire::hash_group(query.salt, &ids));
                reply.votes.extend(group.iter().map(|found| found.map_or(Votes::NONE, |(_, votes)| votes)));
            }
        }
        reply
    }
}
