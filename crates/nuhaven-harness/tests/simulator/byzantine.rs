//! Lets a test act as the Byzantine members, schedule the packets of honest nodes and observe their votes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use nuhaven_harness::simulator::{Packet, Simulation};
use nuhaven_proto::message::{Content, Draft, Header, Message};
use nuhaven_proto::params::Thresholds;
use nuhaven_proto::types::{Class, KeyHash, MemberId, MessageId, Seq, Slot, Votes};
use nuhaven_proto::wire::{self, ChainVotes, Frame, MergedFrame, Probe, ProbeReply, StreamPosition, TagKey};
use parking_lot::Mutex;

use crate::support::{BYZANTINE, HONEST, Script, SimulationExt};

pub const SENDER: usize = BYZANTINE.start;
/// Long enough for all three votes, with pulls and queries.
const SETTLE_TIME: Duration = Duration::from_secs(3);
const STEP_TIME: Duration = Duration::from_millis(20);

type DropRule = Box<dyn Fn(&Packet) -> bool + Send>;

#[derive(Default)]
struct State {
    drop_rule: Option<DropRule>,
    /// The nodes that may receive each message or its header. Other messages are unrestricted.
    receivers: BTreeMap<MessageId, Vec<usize>>,
    /// Control packets to Byzantine members.
    inbox: Vec<(usize, usize, wire::Packet)>,
}

/// A loss-free network with full quorums, so that every honest node counts the same votes.
pub struct Attack {
    pub simulation: Simulation,
    state: Arc<Mutex<State>>,
    /// The messages that the Byzantine members serve to each node.
    offers: Vec<(usize, Message)>,
    /// By voter and subscriber; `None` until the subscription. A voter answers the probes of these nodes only.
    streams: BTreeMap<(usize, usize), Option<(StreamPosition, TagKey)>>,
    reported_votes: BTreeMap<(MessageId, usize), Votes>,
}

pub fn is_vote_packet(packet: &Packet) -> bool {
    packet.class == Class::Vote
        || matches!(decode_control(packet), Some(wire::Packet::MergedFrame(_) | wire::Packet::Answers(_)))
}

pub fn decode_control(packet: &Packet) -> Option<wire::Packet> {
    (packet.class == Class::Control).then(|| wire::Packet::decode(&packet.bytes))?
}

fn list_message_ids(packet: &Packet) -> Vec<MessageId> {
    let headers = match decode_control(packet) {
        Some(wire::Packet::Evidence(first, second)) => vec![first, second],
        _ => vec![packet.bytes.clone()],
    };
    headers.into_iter().filter_map(|bytes| Some(Header::decode(bytes).ok()?.id())).collect()
}

impl Attack {
    pub fn start(mut script: Script) -> Self {
        (script.options.full_quorums, script.arguments.network) = (true, nuhaven_harness::scenario::Network::Lan);
        let (mut simulation, state) = (script.start(), Arc::<Mutex<State>>::default());
        let shared_state = state.clone();
        simulation.set_packet_filter(Some(Box::new(move |packet| {
            let (mut state, receiver) = (shared_state.lock(), packet.receiver.index());
            if BYZANTINE.contains(&receiver) {
                state.inbox.extend(decode_control(packet).map(|control| (packet.sender.index(), receiver, control)));
            }
            let is_allowed = |id| state.receivers.get(&id).is_none_or(|nodes| nodes.contains(&receiver));
            list_message_ids(packet).into_iter().all(is_allowed)
                && !state.drop_rule.as_ref().is_some_and(|rule| rule(packet))
        })));
        Self { simulation, state, offers: Vec::new(), streams: BTreeMap::new(), reported_votes: BTreeMap::new() }
    }

    pub fn thresholds(&self) -> Thresholds {
        self.simulation.roster().roster().thresholds
    }

    /// Signs the first message of an incarnation of [`SENDER`], with `tag` as its payload, after `edit`.
    pub fn sign_message(&self, incarnation: u32, tag: u8, edit: impl FnOnce(&mut Draft)) -> Message {
        let mut draft = Draft {
            federation: self.simulation.roster().roster().federation,
            slot: Slot { sender: MemberId(SENDER as u16), seq: Seq::new(1, incarnation, 0) },
            content: Content { key_hash: KeyHash([tag; 16]), payload: vec![tag].into(), ..Content::default() },
            ..Draft::default()
        };
        edit(&mut draft);
        draft.sign(&self.simulation.scenario().derive_key(draft.slot.sender.index().max(SENDER))).unwrap()
    }

    pub fn sign_successor(&self, prev: &Message) -> Message {
        let prev = prev.header().reference();
        self.sign_message(0, 0, |draft| {
            (draft.slot, draft.prev) = (prev.slot.with_index(prev.slot.index() + 1), Some(prev));
            draft.content.key_hash = KeyHash::from_key(&prev.id.0);
        })
    }

    /// Returns `first` and its successors, `length` messages in all.
    pub fn sign_chain(&self, first: Message, length: usize) -> Vec<Message> {
        std::iter::successors(Some(first), |prev| Some(self.sign_successor(prev))).take(length).collect()
    }

    /// Drops the packets to honest nodes that match `rule`, instead of those that matched the previous rule.
    pub fn drop_packets(&self, rule: impl Fn(&Packet) -> bool + Send + 'static) {
        self.state.lock().drop_rule = Some(Box::new(rule));
    }

    /// Gives `message` to `nodes`, and keeps it from all other nodes.
    pub fn offer_message(&mut self, message: &Message, nodes: impl IntoIterator<Item = usize>) {
        for node in nodes {
            self.state.lock().receivers.entry(message.header().id()).or_default().push(node);
            self.offers.push((node, message.clone()));
            self.push_message(message, node);
        }
    }

    /// Offers a chain that is too long to send at once.
    pub fn offer_chain(&mut self, chain: &[Message], node: usize) {
        for messages in chain.chunks(256) {
            messages.iter().for_each(|message| self.offer_message(message, [node]));
            (0..3).for_each(|_| self.run_step());
        }
    }

    /// The sender pushes `message` if it is Byzantine, and otherwise another Byzantine member.
    fn push_message(&mut self, message: &Message, node: usize) {
        let sender = Some(message.header().slot().sender.index()).filter(|sender| BYZANTINE.contains(sender));
        self.send_packet(sender.unwrap_or(BYZANTINE.end - 1), node, Class::Push, message.bytes().clone());
    }

    /// Stops serving the offered messages, and lets honest nodes pass them on.
    pub fn withdraw_offers(&mut self) {
        self.offers.clear();
        self.state.lock().receivers.clear();
    }

    pub fn send_evidence(&mut self, first: &Message, second: &Message, nodes: impl IntoIterator<Item = usize>) {
        let bytes = wire::Packet::Evidence(first.header().bytes().clone(), second.header().bytes().clone()).encode();
        for node in nodes {
            for message in [first, second] {
                self.state.lock().receivers.entry(message.header().id()).or_default().push(node);
            }
            self.send_packet(SENDER, node, Class::Control, bytes.clone());
        }
    }

    /// Sends a frame with `votes` for `message` from each of `voters` to each of `nodes`.
    pub fn send_votes(
        &mut self,
        message: &Message,
        votes: Votes,
        voters: impl IntoIterator<Item = usize> + Clone,
        nodes: impl IntoIterator<Item = usize> + Clone,
    ) {
        let reference = message.header().reference();
        let ends = Votes::KINDS.map(|kind| if votes.contains(kind) { reference.slot.end() } else { 0 });
        self.wait_for_subscriptions(voters.clone(), nodes.clone());
        for voter in voters {
            for node in nodes.clone() {
                let (position, key) = self.streams.get_mut(&(voter, node)).unwrap().as_mut().unwrap();
                position.number += 1;
                let frame = Frame {
                    position: *position,
                    chains: vec![ChainVotes { tip: reference.slot, ends, is_current: true }],
                    explicit: vec![(reference, votes)],
                    tags: vec![key.compute_tag(&reference.id)],
                    ..Frame::default()
                };
                let bytes = frame.encode(key.size());
                self.send_packet(voter, node, Class::Vote, bytes);
            }
        }
    }

    /// A probe makes a node probe a silent voter, and request its frames once it has answered.
    fn wait_for_subscriptions(
        &mut self,
        voters: impl IntoIterator<Item = usize>,
        nodes: impl IntoIterator<Item = usize> + Clone,
    ) {
        let probe = wire::Packet::Probe(Probe { nonce: 0, roster: Default::default(), stream: 0 });
        for pair @ (voter, node) in
            voters.into_iter().flat_map(|voter| nodes.clone().into_iter().map(move |node| (voter, node)))
        {
            if self.streams.entry(pair).or_default().is_none() {
                self.send_packet(voter, node, Class::Control, probe.encode());
            }
        }
        let deadline = self.simulation.now() + SETTLE_TIME;
        while self.streams.values().any(Option::is_none) {
            assert!(self.simulation.now() < deadline, "a node has not subscribed within {SETTLE_TIME:?}");
            self.run_step();
        }
    }

    /// Runs the network, while the Byzantine members serve their offers.
    pub fn wait_for_votes(&mut self) {
        let end = self.simulation.now() + SETTLE_TIME;
        while self.simulation.now() < end {
            self.run_step();
        }
    }

    /// Returns how many honest nodes have echoed, are ready for and have committed to the undelivered `message`.
    pub fn count_votes(&mut self, message: &Message) -> [usize; 3] {
        self.wait_for_votes();
        HONEST.for_each(|node| self.send_query(node, message));
        self.run_step();
        let id = message.header().id();
        assert_eq!(self.simulation.count_deliveries(id), 0);
        let reported = || self.reported_votes.range((id, 0)..=(id, usize::MAX)).map(|(_, votes)| votes);
        [Votes::ECHO, Votes::READY, Votes::COMMIT].map(|kind| reported().filter(|votes| votes.contains(kind)).count())
    }

    pub fn count_deliveries(&mut self, message: &Message) -> usize {
        self.wait_for_votes();
        self.simulation.count_deliveries(message.header().id())
    }

    /// Lets all packets through, and asserts every promise.
    pub fn assert_promises(mut self) {
        self.simulation.set_packet_filter(None);
        self.simulation.run_for(SETTLE_TIME);
        self.simulation.assert_promises();
    }

    pub fn run_step(&mut self) {
        self.simulation.run_for(STEP_TIME);
        let inbox = std::mem::take(&mut self.state.lock().inbox);
        for (node, member, packet) in inbox {
            match packet {
                wire::Packet::Pull(targets, _) => {
                    let is_requested = |(receiver, message): &&(usize, Message)| {
                        *receiver == node && targets.iter().any(|target| target.slot == message.header().slot())
                    };
                    for (_, message) in self.offers.iter().filter(is_requested).cloned().collect::<Vec<_>>() {
                        self.send_packet(member, node, Class::Pull, message.bytes().clone());
                    }
                }
                wire::Packet::Probe(Probe { nonce, roster, .. }) if self.streams.contains_key(&(member, node)) => {
                    let position = self.streams[&(member, node)].as_ref().map(|(position, _)| *position);
                    let reply = ProbeReply { nonce, roster, position, is_voting: true, ..ProbeReply::default() };
                    self.send_packet(member, node, Class::Control, wire::Packet::ProbeReply(reply).encode());
                }
                wire::Packet::FrameRequest(request) if self.streams.contains_key(&(member, node)) => {
                    let (position, key) = (
                        StreamPosition { number: request.since.number + 1, ..request.since },
                        TagKey::new(request.tag_seed, request.tag_size),
                    );
                    let frame = Frame { position, ..Frame::default() }.encode(key.size());
                    let merged =
                        MergedFrame { since_number: request.since.number, part_index: 0, part_count: 1, frame };
                    self.streams.insert((member, node), Some((position, key)));
                    self.send_packet(member, node, Class::Control, wire::Packet::MergedFrame(merged).encode());
                }
                wire::Packet::Answers(answers) => {
                    let votes = answers.into_iter().flat_map(|answer| answer.votes);
                    self.reported_votes.extend(votes.map(|(reference, votes)| ((reference.id, node), votes)));
                }
                _ => {}
            }
        }
    }

    fn send_query(&mut self, node: usize, message: &Message) {
        self.send_packet(SENDER, node, Class::Control, wire::Packet::Query(vec![message.header().slot()]).encode());
    }

    fn send_packet(&mut self, sender: usize, receiver: usize, class: Class, bytes: Bytes) {
        let [sender, receiver] = [sender, receiver].map(|index| MemberId(index as u16));
        self.simulation.inject_packet(Packet { sender, receiver, class, bytes });
    }
}
