//! The Byzantine members of a script. They look healthy to every node, and push, serve and vote as the script says.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use nuhaven_harness::scenario::{self, Scenario, ScenarioArguments, assign_roles};
use nuhaven_harness::simulator::Packet;
use nuhaven_proto::message::{CarrierDraft, Content, Draft, Message};
use nuhaven_proto::roster::Roster;
use nuhaven_proto::types::{Class, MemberId, MessageRef, Seq, Slot, Votes};
use nuhaven_proto::wire::{self, Answer, ChainVotes, Frame, MergedFrame, Probe, ProbeReply, StreamPosition, TagKey};

use crate::network::Network;

pub const WAIT_TIMEOUT: Duration = Duration::from_secs(60);
/// Long enough for all three votes, with pulls and queries.
pub const SETTLE_TIME: Duration = Duration::from_secs(2);
/// The coalition repeats its probes, pushes and votes at this interval, and a script checks its condition.
const ROUND_INTERVAL: Duration = Duration::from_millis(200);

/// Sees each control packet to a Byzantine member, also in its decoded form, and returns further answers.
type RequestHandler = Box<dyn FnMut(&Packet, &wire::Packet) -> Vec<wire::Packet>>;

pub struct Coalition<N> {
    pub network: N,
    pub scenario: Scenario,
    /// The first one signs the messages.
    members: Vec<usize>,
    rosters: Vec<Arc<Roster>>,
    /// The messages that the members push and serve to each node.
    offers: Vec<(usize, Message)>,
    /// The messages that the members vote for and report as delivered to each node.
    votes: BTreeSet<(usize, MessageRef)>,
    /// By voter and subscriber.
    streams: BTreeMap<(usize, usize), (StreamPosition, TagKey)>,
    /// The messages that each node has said to have echoed or delivered.
    echoes: BTreeSet<(usize, MessageRef)>,
    /// The nodes that have answered a query for each slot.
    answers: BTreeSet<(usize, Slot)>,
    round_count: u32,
    pub request_handler: RequestHandler,
}

pub fn decode_control(packet: &Packet) -> Option<wire::Packet> {
    (packet.class == Class::Control).then(|| wire::Packet::decode(&packet.bytes))?
}

impl<N: Network> Coalition<N> {
    /// Starts the first `founder_count` of `node_count` members, and waits until the honest ones are ready.
    pub fn start(node_count: usize, founder_count: usize, members: &[usize]) -> Self {
        let network = scenario::Network::Lan;
        let arguments = ScenarioArguments { node_count, duration: 0.0, network, ..ScenarioArguments::default() };
        // That behavior reaches both sides of a partition.
        let roles =
            assign_roles(&arguments, members.iter().map(|&node| (node, "equivocate-partition".into())).collect());
        let scenario = Scenario::from_parts(&arguments, roles, Vec::new(), Vec::new());
        let network = N::start(scenario.clone(), founder_count);
        let mut coalition = Self {
            rosters: vec![network.roster().roster().clone()],
            network,
            scenario,
            members: members.to_vec(),
            offers: Vec::new(),
            votes: BTreeSet::new(),
            streams: BTreeMap::new(),
            echoes: BTreeSet::new(),
            answers: BTreeSet::new(),
            round_count: 0,
            request_handler: Box::new(|_, _| Vec::new()),
        };
        coalition.wait_until_up_to_date((0..founder_count).filter(|node| !members.contains(node)));
        coalition
    }

    /// Signs the next roster, and applies it at `nodes` and at the Byzantine members that it lists.
    pub fn change_members(&mut self, added_count: usize, revoked: &[usize], nodes: impl IntoIterator<Item = usize>) {
        self.network.change_members(added_count, revoked.to_vec());
        self.rosters.push(self.network.roster().roster().clone());
        let members = self.members.iter().copied().filter(|member| !revoked.contains(member));
        nodes.into_iter().chain(members).for_each(|node| self.network.apply_roster(node));
        // A simulated node has yet to sync the roster.
        self.run_round();
    }

    /// Signs the first original of the term with this `term_index`, with `text` as its payload, after `edit`.
    pub fn sign_original(&self, version: u16, term_index: u32, text: &str, edit: impl FnOnce(&mut Draft)) -> Message {
        let seq = Seq::new(version, Seq::MIN_TERM + 2 * term_index + 1, 0);
        let mut draft = Draft {
            federation: self.network.roster().roster().federation,
            slot: Slot { sender: MemberId(self.members[0] as u16), seq },
            content: Content { payload: Bytes::copy_from_slice(text.as_bytes()), ..Content::default() },
            ..Draft::default()
        };
        edit(&mut draft);
        draft.sign(&self.scenario.derive_key(draft.slot.sender.index())).unwrap()
    }

    /// Signs two originals for one slot of roster version 1.
    pub fn sign_versions(&self) -> [Message; 2] {
        ["the bridge is closed", "the bridge is open"].map(|text| self.sign_original(1, 1, text, |_| ()))
    }

    /// Signs the first carrier of the term with this `term_index`, in the latest roster version.
    pub fn sign_carrier(&self, term_index: u32, original: &Message, is_renumbered: bool) -> Message {
        let seq = Seq::new(self.network.roster().roster().version, Seq::MIN_TERM + 2 * term_index, 0);
        let key = self.scenario.derive_key(original.header().slot().sender.index());
        CarrierDraft { seq, prev: None, is_renumbered, original }.sign(&key).unwrap()
    }

    /// Pushes and serves `message` to `nodes` from now on. They pass it on to the nodes that they reach.
    pub fn offer_message(&mut self, message: &Message, nodes: impl IntoIterator<Item = usize>) {
        self.offers.extend(nodes.into_iter().map(|node| (node, message.clone())));
    }

    /// Also casts every vote for it toward `nodes`, and reports it as delivered.
    pub fn support_message(&mut self, message: &Message, nodes: impl IntoIterator<Item = usize> + Clone) {
        self.offer_message(message, nodes.clone());
        self.votes.extend(nodes.into_iter().map(|node| (node, message.header().reference())));
    }

    pub fn withdraw_support(&mut self) {
        self.offers.clear();
        self.votes.clear();
    }

    /// Waits until `node` has requested the frames of every member again.
    #[track_caller]
    pub fn wait_for_subscription(&mut self, node: usize) {
        self.streams.retain(|&(_, subscriber), _| subscriber != node);
        self.wait_until(&format!("node {node} has subscribed"), |this| {
            this.members.iter().all(|&member| this.streams.contains_key(&(member, node)))
        });
    }

    #[track_caller]
    pub fn wait_until(&mut self, description: &str, mut condition: impl FnMut(&mut Self) -> bool) {
        let deadline = self.network.now() + WAIT_TIMEOUT;
        while !condition(self) {
            assert!(self.network.now() < deadline, "timeout of {WAIT_TIMEOUT:?} while waiting until {description}");
            self.run_round();
        }
    }

    #[track_caller]
    pub fn wait_until_up_to_date(&mut self, nodes: impl IntoIterator<Item = usize>) {
        for node in nodes {
            self.wait_until(&format!("node {node} is up to date"), |this| this.network.is_up_to_date(node));
        }
    }

    #[track_caller]
    pub fn wait_for_record(&mut self, message: &Message, nodes: impl IntoIterator<Item = usize>) {
        let update = message.header().origin();
        for node in nodes {
            let description = format!("node {node} has recorded {update:?}");
            self.wait_until(&description, |this| this.network.list_records(node).contains(&update));
        }
    }

    /// Asserts that, of `nodes`, exactly `expected_nodes` come to echo `message`, and that none records its update.
    #[track_caller]
    pub fn assert_echoes(&mut self, message: &Message, nodes: &[usize], expected_nodes: &[usize]) {
        let description = format!("nodes {expected_nodes:?} have echoed {:?}", message.header().reference());
        self.wait_until(&description, |this| this.list_echoing_nodes(message, expected_nodes) == expected_nodes);
        self.run_for(SETTLE_TIME);
        assert_eq!(self.list_echoing_nodes(message, nodes), expected_nodes);
        self.assert_no_record(message, nodes.iter().copied());
    }

    #[track_caller]
    pub fn assert_no_record(&mut self, message: &Message, nodes: impl IntoIterator<Item = usize>) {
        for node in nodes {
            let update = message.header().origin();
            assert!(!self.network.list_records(node).contains(&update), "node {node} has recorded {update:?}");
        }
    }

    /// Asserts that an update of the first of `nodes` reaches all of them, that they catch up, and every promise.
    #[track_caller]
    pub fn assert_promises(mut self, nodes: &[usize]) {
        self.wait_until_up_to_date(nodes.iter().copied());
        let count_updates = |network: &mut N, node| {
            network.list_records(node).iter().filter(|update| update.slot.sender.index() == nodes[0]).count()
        };
        let expected_count = count_updates(&mut self.network, nodes[0]) + 1;
        self.network.publish_update(nodes[0]);
        for &node in nodes {
            let description = format!("node {node} has recorded {expected_count} updates of node {}", nodes[0]);
            self.wait_until(&description, |this| count_updates(&mut this.network, node) == expected_count);
        }
        self.wait_until_up_to_date(nodes.iter().copied());
        self.network.assert_promises();
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end = self.network.now() + duration;
        while self.network.now() < end {
            self.run_round();
        }
    }

    #[track_caller]
    pub fn list_echoing_nodes(&mut self, message: &Message, nodes: &[usize]) -> Vec<usize> {
        let reference = message.header().reference();
        let is_active =
            |&&member: &&usize| self.network.roster().roster().get_active(MemberId(member as u16)).is_some();
        let member = *self.members.iter().find(is_active).unwrap();
        self.answers.clear();
        self.wait_until(&format!("nodes {nodes:?} have answered a query"), |this| {
            let unanswered =
                Vec::from_iter(nodes.iter().filter(|&&node| !this.answers.contains(&(node, reference.slot))));
            unanswered
                .iter()
                .for_each(|&&node| this.send_control(member, node, wire::Packet::Query(vec![reference.slot])));
            unanswered.is_empty()
        });
        nodes.iter().copied().filter(|&node| self.echoes.contains(&(node, reference))).collect()
    }

    pub fn send_control(&mut self, member: usize, node: usize, packet: wire::Packet) {
        self.send_bytes(member, node, Class::Control, packet.encode());
    }

    pub fn send_bytes(&mut self, member: usize, node: usize, class: Class, bytes: Bytes) {
        let [sender, receiver] = [member, node].map(|index| MemberId(index as u16));
        self.network.send_packet(Packet { sender, receiver, class, bytes });
    }

    fn run_round(&mut self) {
        self.round_count += 1;
        let probe = Probe { nonce: 0, roster: Default::default(), stream: 0 };
        for member in self.members.clone() {
            for node in Vec::from_iter(self.scenario.honest_nodes()) {
                self.send_control(member, node, wire::Packet::Probe(probe.clone()));
                if let Some(frame) = self.encode_frame(member, node) {
                    self.send_bytes(member, node, Class::Vote, frame);
                }
            }
        }
        self.offers.clone().iter().for_each(|(node, message)| self.push_message(*node, message));
        let end = self.network.now() + ROUND_INTERVAL;
        while self.network.now() < end {
            for packet in self.network.run_step() {
                decode_control(&packet).into_iter().for_each(|request| self.handle_control(&packet, request));
            }
        }
    }

    /// Every member pushes `message`.
    fn push_message(&mut self, node: usize, message: &Message) {
        for member in self.members.clone() {
            self.send_bytes(member, node, Class::Push, message.bytes().clone());
        }
    }

    fn list_votes(&self, node: usize) -> Vec<MessageRef> {
        self.votes.iter().filter(|(receiver, _)| *receiver == node).map(|&(_, reference)| reference).collect()
    }

    /// Returns the next frame of a subscription, which restates all votes.
    fn encode_frame(&mut self, member: usize, node: usize) -> Option<Bytes> {
        let versions = self.list_votes(node);
        let (position, key) = self.streams.get_mut(&(member, node))?;
        position.number += 1;
        let to_chain = |tip: &MessageRef| ChainVotes { tip: tip.slot, ends: [tip.slot.end(); 4], is_current: true };
        let frame = Frame {
            position: *position,
            chains: versions.iter().map(to_chain).collect(),
            explicit: versions.iter().map(|&version| (version, Votes::ALL)).collect(),
            tags: versions.iter().map(|version| key.compute_tag(&version.id)).collect(),
            ..Frame::default()
        };
        Some(frame.encode(key.size()))
    }

    fn handle_control(&mut self, packet: &Packet, request: wire::Packet) {
        let (node, member) = (packet.sender.index(), packet.receiver.index());
        let mut replies = (self.request_handler)(packet, &request);
        match request {
            wire::Packet::Probe(Probe { nonce, roster, .. }) => {
                let position = self.streams.get(&(member, node)).map(|(position, _)| *position);
                let reply = ProbeReply { nonce, roster, position, is_voting: true, ..ProbeReply::default() };
                replies.push(wire::Packet::ProbeReply(reply));
            }
            wire::Packet::FrameRequest(request) => {
                self.streams.insert((member, node), (request.since, TagKey::new(request.tag_seed, request.tag_size)));
                let frame = self.encode_frame(member, node).unwrap();
                let merged = MergedFrame { since_number: request.since.number, part_index: 0, part_count: 1, frame };
                replies.push(wire::Packet::MergedFrame(merged));
            }
            wire::Packet::Query(slots) => {
                let create_answer = |slot: Slot| {
                    let versions = self.list_votes(node).into_iter().filter(|version| version.slot == slot);
                    Answer { slot, votes: versions.map(|version| (version, Votes::ALL)).collect(), floor: None }
                };
                replies.push(wire::Packet::Answers(slots.into_iter().map(create_answer).collect()));
            }
            wire::Packet::Pull(targets, _) => {
                for (_, message) in self.offers.clone().into_iter().filter(|(receiver, _)| *receiver == node) {
                    if targets.iter().any(|target| target.slot == message.header().slot()) {
                        self.send_bytes(member, node, Class::Pull, message.bytes().clone());
                    }
                }
            }
            wire::Packet::Answers(answers) => {
                for answer in answers {
                    let echoes = answer
                        .votes
                        .into_iter()
                        .filter(|&(_, votes)| votes.contains(Votes::ECHO) || votes.contains(Votes::DELIVERED));
                    self.echoes.extend(echoes.map(|(reference, _)| (node, reference)));
                    self.answers.insert((node, answer.slot));
                }
            }
            _ => {}
        }
        replies.into_iter().for_each(|reply| self.send_control(member, node, reply));
    }
}
