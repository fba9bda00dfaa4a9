//! The exact thresholds and binding rules of one engine in a roster of 3,000 members. The test plays all its voters.

use std::collections::BTreeMap;
use std::time::Duration;

use nuhaven_harness::scenario::{Scenario, ScenarioArguments};
use nuhaven_proto::engine::{Engine, Event, Output, Protocol, Settings, Setup};
use nuhaven_proto::message::{Draft, Message};
use nuhaven_proto::roster::RosterHistory;
use nuhaven_proto::topology::Topology;
use nuhaven_proto::types::{Class, EmptyQueues, MemberId, Now, Seq, Slot, Votes};
use nuhaven_proto::verify::BatchVerifier;
use nuhaven_proto::wire::{
    ChainVotes, Frame, FrameRequest, MergedFrame, Packet, ProbeReply, Step, StreamKind, StreamPosition, TagKey,
};
use nuhaven_store::{Config, Flusher, MemoryFileSystem};

const SENDER: MemberId = MemberId(1);
const COMMITTEE_SIZE: usize = 128;
const COMMITTEE_THRESHOLD: usize = 68;
const FEEDBACK_THRESHOLD: usize = 177;
const COMMIT_THRESHOLD: usize = 309;
const TAG_MARGIN: usize = 5;
const STEP_TIME: Duration = Duration::from_millis(20);
const ECHOED: [u32; 4] = [1, 0, 0, 0];
const COMMITTED: [u32; 4] = [0, 0, 1, 0];
const DELIVERED: [u32; 4] = [1; 4];

struct Node {
    scenario: Scenario,
    engine: Engine,
    flusher: Flusher,
    now: Now,
    /// In the order of the sample, without the node itself.
    voters: Vec<MemberId>,
    requests: BTreeMap<MemberId, FrameRequest>,
    positions: BTreeMap<MemberId, StreamPosition>,
    pulled_slots: Vec<Slot>,
    delivery_count: usize,
}

impl Node {
    /// Returns a node that follows its committee, and a message that it holds.
    fn start() -> (Self, Message) {
        let arguments = ScenarioArguments { node_count: 3000, duration: 0.0, ..ScenarioArguments::default() };
        let scenario = Scenario::new(&arguments).unwrap();
        let roster = scenario.create_roster(|node| format!("127.0.0.1:{}", node + 1)).unwrap();
        let (writer, flusher, _, recovered) = nuhaven_store::open(MemoryFileSystem::default(), Config::new(1)).unwrap();
        let setup = Setup {
            settings: Settings::default(),
            key: scenario.derive_key(0),
            rosters: RosterHistory::new(roster, &[]).unwrap(),
            recovered,
            storage: Box::new(writer),
            verifier: Box::new(BatchVerifier::new([1; 32])),
            seed: [1; 32],
        };
        let (now, requests, positions, pulled_slots) = Default::default();
        let engine = Engine::new(now, setup).unwrap();
        let voters = engine.sample().to_vec();
        assert!(!voters.contains(&engine.member_id()), "the node's own votes would change every count");
        let mut node =
            Self { scenario, engine, flusher, now, voters, requests, positions, pulled_slots, delivery_count: 0 };
        let message = node.sign_message(None, 0);
        node.push_message(&message);
        assert!(node.requests.values().map(|request| request.since.kind).eq([StreamKind::Reports; COMMITTEE_SIZE]));
        (node, message)
    }

    /// Like [`Self::start`], for a node that subscribes to the votes of its whole sample.
    fn start_voting() -> (Self, Message) {
        let (mut node, message) = Self::start();
        node.run_steps(500);
        assert!(node.voters.iter().all(|voter| node.requests[voter].since.kind == StreamKind::Votes));
        (node, message)
    }

    fn sign_message(&self, prev: Option<&Message>, payload: u8) -> Message {
        self.sign_edited(prev, |draft| draft.content.payload = vec![payload].into())
    }

    fn sign_edited(&self, prev: Option<&Message>, edit: impl FnOnce(&mut Draft)) -> Message {
        let (roster, prev) = (self.engine.rosters().current().roster(), prev.map(|prev| prev.header().reference()));
        let slot = Slot { sender: SENDER, seq: Seq::new(1, 1, prev.map_or(0, |prev| prev.slot.end())) };
        let timestamp_micros = Topology::new(roster).get_home_route(self.engine.member_id()) as u64;
        let mut draft = Draft { federation: roster.federation, slot, prev, timestamp_micros, ..Draft::default() };
        edit(&mut draft);
        draft.sign(&self.scenario.derive_key(SENDER.index())).unwrap()
    }

    /// Returns the number of deliveries so far.
    fn push_message(&mut self, message: &Message) -> usize {
        self.engine.handle_packet(self.now, SENDER, Class::Push, message.bytes().clone());
        self.run_steps(10)
    }

    /// Sends `frame`, with a tag of `tip` for each chain, from the voters at `ranks`. Returns the number of deliveries.
    fn send_frame(&mut self, ranks: impl IntoIterator<Item = usize>, frame: &Frame, tip: &Message) -> usize {
        for voter in ranks.into_iter().map_while(|rank| self.voters.get(rank)) {
            let FrameRequest { since, tag_seed, tag_size } = self.requests[voter];
            let position =
                self.positions.entry(*voter).or_insert(StreamPosition { stream: since.stream + 1, number: 0, ..since });
            position.number += 1;
            let tags = vec![TagKey::new(tag_seed, tag_size).compute_tag(&tip.header().id()); frame.chains.len()];
            let frame = Frame { position: *position, tags, ..frame.clone() }.encode(tag_size);
            if position.number == 1 {
                let packet = Packet::MergedFrame(MergedFrame { since_number: 0, part_index: 0, part_count: 1, frame });
                self.engine.handle_packet(self.now, *voter, Class::Control, packet.encode());
            } else {
                self.engine.handle_packet(self.now, *voter, Class::Vote, frame);
            }
        }
        self.run_steps(10)
    }

    fn send_ends(&mut self, ranks: impl IntoIterator<Item = usize>, tip: &Message, ends: [u32; 4]) -> usize {
        let chains = vec![ChainVotes { tip: tip.header().slot(), ends, is_current: true }];
        self.send_frame(ranks, &Frame { chains, ..Frame::default() }, tip)
    }

    /// Makes every voter start another stream, and waits for the node's requests.
    fn restart_streams(&mut self) {
        for (voter, position) in std::mem::take(&mut self.positions) {
            let frame = Frame { position: StreamPosition { stream: 0, ..position }, ..Frame::default() };
            self.engine.handle_packet(self.now, voter, Class::Vote, frame.encode_body().into());
        }
        self.requests.clear();
        self.run_steps(500);
    }

    fn run_steps(&mut self, step_count: usize) -> usize {
        for _ in 0..step_count {
            let mut output = Output::default();
            self.now.monotonic += STEP_TIME;
            self.engine.handle_durable(self.flusher.flush_batches().unwrap());
            self.engine.poll_output(self.now, &EmptyQueues, &mut output);
            self.delivery_count += output.events.iter().filter(|event| matches!(event, Event::Delivered(_))).count();
            for transmit in output.transmits.into_iter().filter(|transmit| transmit.class == Class::Control) {
                match Packet::decode(&transmit.bytes).unwrap() {
                    Packet::FrameRequest(request) => drop(self.requests.insert(transmit.peer, request)),
                    Packet::Pull(targets) => self.pulled_slots.extend(targets.iter().map(|target| target.slot)),
                    Packet::Probe(probe) => {
                        let (nonce, roster, position) =
                            (probe.nonce, probe.roster, self.positions.get(&transmit.peer).copied());
                        let reply = ProbeReply { nonce, roster, position, is_voting: true, ..ProbeReply::default() };
                        self.engine.handle_packet(
                            self.now,
                            transmit.peer,
                            Class::Control,
                            Packet::ProbeReply(reply).encode(),
                        );
                    }
                    _ => {}
                }
            }
        }
        self.delivery_count
    }
}

fn create_explicit_commit(message: &Message) -> Frame {
    Frame { explicit: vec![(message.header().reference(), Votes::COMMIT)], ..Frame::default() }
}

/// The node delivers with the votes at ranks `first_rank..first_rank + count`, and not with one fewer.
#[track_caller]
fn assert_required_count((mut node, message): (Node, Message), ends: [u32; 4], first_rank: usize, count: usize) {
    let last_rank = first_rank + count - 1;
    for _ in 0..2 {
        assert_eq!(node.send_ends(first_rank..last_rank, &message, ends), 0);
    }
    assert_eq!(node.send_ends([last_rank], &message, ends), 1);
}

#[test]
fn follower_requires_the_committee_threshold_and_the_tag_margin() {
    assert_required_count(Node::start(), DELIVERED, 0, COMMITTEE_THRESHOLD + TAG_MARGIN);
}

#[test]
fn reports_from_outside_the_committee_require_the_feedback_threshold() {
    assert_required_count(Node::start_voting(), DELIVERED, COMMITTEE_SIZE, FEEDBACK_THRESHOLD + TAG_MARGIN);
}

#[test]
fn tagged_commits_require_the_tag_margin() {
    assert_required_count(Node::start_voting(), COMMITTED, 0, COMMIT_THRESHOLD + TAG_MARGIN);
}

#[test]
fn explicit_commits_require_no_margin() {
    let (mut node, message) = Node::start_voting();
    assert_eq!(node.send_frame(1..COMMIT_THRESHOLD, &create_explicit_commit(&message), &message), 0);
    assert_eq!(node.send_frame([0], &create_explicit_commit(&message), &message), 1);
}

#[test]
fn voter_gets_one_attempt_to_match_a_tag() {
    let (mut node, message) = Node::start_voting();
    assert_eq!(node.send_ends(0.., &node.sign_message(None, 1), DELIVERED), 0);
    assert_eq!(node.send_ends(0.., &message, DELIVERED), 0);
    assert_eq!(node.send_frame(0.., &create_explicit_commit(&message), &message), 1);
}

#[test]
fn index_below_an_unknown_tip_counts_only_once_that_tip_is_bound() {
    let (mut node, message) = Node::start_voting();
    let tip = node.sign_message(Some(&message), 0);
    let steps = [Vec::new(), Vec::new(), vec![Step { sender: SENDER, value: 1 }]];
    node.send_ends(0.., &tip, [2, 0, 0, 0]);
    assert_eq!(node.send_frame(0.., &Frame { steps, ..Frame::default() }, &tip), 0);
    assert_eq!(node.push_message(&tip), 1);
}

#[test]
fn index_does_not_count_for_the_branch_of_an_earlier_stream() {
    let (mut node, message) = Node::start_voting();
    let other_tip = node.sign_message(Some(&node.sign_message(None, 1)), 0);
    node.send_ends(0.., &message, ECHOED);
    node.restart_streams();
    assert_eq!(node.send_ends(0.., &other_tip, DELIVERED), 0);
    assert_eq!(node.send_frame(0.., &create_explicit_commit(&message), &message), 1);
}

#[test]
fn prev_of_a_decided_message_is_decided_but_a_link_is_not() {
    let (mut node, message) = Node::start_voting();
    let reply = node.sign_edited(None, |draft| {
        (draft.slot.seq, draft.content.links) = (Seq::new(1, 2, 0), vec![message.header().reference()])
    });
    let successor = node
        .sign_edited(Some(&message), |draft| (draft.slot.seq, draft.content.key_hash.0) = (Seq::new(1, 3, 0), [1; 16]));
    for (decided, expected) in [(reply, 0), (successor, 3)] {
        node.push_message(&decided);
        assert_eq!(node.send_ends(0.., &decided, DELIVERED), expected);
    }
}

/// Six hundred hostile senders make every honest voter echo chains that few others know.
#[test]
fn echoes_in_unknown_chains_do_not_hide_a_new_chain() {
    const CHAINS_PER_SENDER: u32 = 8;
    let (mut node, message) = Node::start_voting();
    let create_chain = |sender, incarnation, ends| ChainVotes {
        tip: Slot { sender: MemberId(sender), seq: Seq::new(1, incarnation, 0) },
        ends,
        is_current: true,
    };
    for group in 0..2 {
        let list_chains =
            |sender| (0..CHAINS_PER_SENDER).map(move |index| create_chain(sender, 2 * index + group as u32, ECHOED));
        let frame = Frame { chains: (2400..3000).flat_map(list_chains).collect(), ..Frame::default() };
        node.send_frame((group..FEEDBACK_THRESHOLD).step_by(2), &frame, &message);
    }
    assert_eq!(node.pulled_slots, []);
    for chain in [create_chain(2, 1, ECHOED), create_chain(2999, 100, COMMITTED)] {
        node.send_frame(0..FEEDBACK_THRESHOLD, &Frame { chains: vec![chain], ..Frame::default() }, &message);
        assert!(node.pulled_slots.contains(&chain.tip), "{chain:?} is not pulled");
    }
}
