//! One engine, and the voters that a test plays.

use std::collections::BTreeMap;
use std::time::Duration;

use nuhaven_harness::scenario::{Scenario, ScenarioArguments};
use nuhaven_proto::engine::{Engine, Event, Output, Protocol, Settings, Setup};
use nuhaven_proto::message::{Draft, Message};
use nuhaven_proto::roster::RosterHistory;
use nuhaven_proto::types::{Class, EmptyQueues, MemberId, Now, Seq, Slot};
use nuhaven_proto::verify::BatchVerifier;
use nuhaven_proto::wire::{
    ChainVotes, Frame, FrameRequest, MergedFrame, Packet, ProbeReply, StreamKind, StreamPosition, TagKey,
};
use nuhaven_store::{Config, FileSystem, Flusher, MemoryFileSystem, Reader};

pub const SENDER: MemberId = MemberId(1);
pub const COMMITTEE_SIZE: usize = 128;
pub const COMMITTEE_THRESHOLD: usize = 68;
pub const FEEDBACK_THRESHOLD: usize = 177;
pub const COMMIT_THRESHOLD: usize = 309;
pub const TAG_MARGIN: usize = 5;
pub const STEP_TIME: Duration = Duration::from_millis(20);
pub const ECHOED: [u32; 4] = [1, 0, 0, 0];
pub const COMMITTED: [u32; 4] = [0, 0, 1, 0];
pub const DELIVERED: [u32; 4] = [1; 4];

pub struct Node {
    pub scenario: Scenario,
    pub engine: Engine,
    flusher: Flusher,
    pub reader: Reader,
    pub now: Now,
    /// In the order of the sample, without the node itself.
    pub voters: Vec<MemberId>,
    requests: BTreeMap<MemberId, FrameRequest>,
    positions: BTreeMap<MemberId, StreamPosition>,
    /// The control packets other than probes and frame requests.
    pub sent_packets: Vec<(MemberId, Packet)>,
    delivery_count: usize,
    pub shard_packet_count: usize,
}

impl Node {
    /// Returns a node that follows its committee, and a message that it holds.
    pub fn start() -> (Self, Message) {
        Self::start_edited(|_| ())
    }

    pub fn start_edited(edit: impl FnOnce(&mut Scenario)) -> (Self, Message) {
        Self::start_on(MemoryFileSystem::default(), Config::new(1), edit)
    }

    pub fn start_on(file_system: impl FileSystem, config: Config, edit: impl FnOnce(&mut Scenario)) -> (Self, Message) {
        let arguments = ScenarioArguments { node_count: 3000, duration: 0.0, ..ScenarioArguments::default() };
        let mut scenario = Scenario::new(&arguments).unwrap();
        edit(&mut scenario);
        let roster = scenario.create_roster(|node| format!("127.0.0.1:{}", node + 1)).unwrap();
        let (writer, flusher, reader, recovered) = nuhaven_store::open(file_system, config).unwrap();
        let setup = Setup {
            settings: Settings::default(),
            key: scenario.derive_key(0),
            rosters: RosterHistory::new(roster, &[]).unwrap(),
            recovered,
            storage: Box::new(writer),
            verifier: Box::new(BatchVerifier::new([1; 32])),
            seed: [1; 32],
        };
        let (now, requests, positions, sent_packets) = Default::default();
        let engine = Engine::new(now, setup).unwrap();
        let voters = engine.sample().to_vec();
        assert!(!voters.contains(&engine.member_id()), "the node's own votes would change every count");
        let mut node = Self {
            scenario,
            engine,
            flusher,
            reader,
            now,
            voters,
            requests,
            positions,
            sent_packets,
            delivery_count: 0,
            shard_packet_count: 0,
        };
        let message = node.sign_message(None, 0);
        node.push_message(&message);
        assert!(node.requests.values().map(|request| request.since.kind).eq([StreamKind::Reports; COMMITTEE_SIZE]));
        (node, message)
    }

    /// Like [`Self::start`], for a node that subscribes to the votes of its whole sample.
    pub fn start_voting() -> (Self, Message) {
        let (mut node, message) = Self::start();
        // Requests that no voter answers must not keep the later voters from being asked.
        node.run_steps(200);
        assert!(node.voters.iter().all(|voter| node.requests[voter].since.kind == StreamKind::Votes));
        (node, message)
    }

    pub fn sign_message(&self, prev: Option<&Message>, payload: u8) -> Message {
        self.sign_edited(prev, |draft| draft.content.payload = vec![payload].into())
    }

    pub fn sign_edited(&self, prev: Option<&Message>, edit: impl FnOnce(&mut Draft)) -> Message {
        let (roster, prev) = (self.engine.rosters().current().roster(), prev.map(|prev| prev.header().reference()));
        let slot = Slot { sender: SENDER, seq: Seq::new(1, 1, prev.map_or(0, |prev| prev.slot.end())) };
        let mut draft = Draft { federation: roster.federation, slot, prev, ..Draft::default() };
        edit(&mut draft);
        draft.sign(&self.scenario.derive_key(SENDER.index())).unwrap()
    }

    /// Returns the number of deliveries so far.
    pub fn push_message(&mut self, message: &Message) -> usize {
        self.push_messages(std::slice::from_ref(message))
    }

    pub fn push_messages(&mut self, messages: &[Message]) -> usize {
        messages
            .iter()
            .for_each(|message| self.engine.handle_packet(self.now, SENDER, Class::Push, message.bytes().clone()));
        self.run_steps(10)
    }

    /// Sends `frame`, with a tag of `tip` for each chain, from the voters at `ranks`. Returns the number of deliveries.
    pub fn send_frame(&mut self, ranks: impl IntoIterator<Item = usize>, frame: &Frame, tip: &Message) -> usize {
        for voter in ranks.into_iter().map_while(|rank| self.voters.get(rank)) {
            let FrameRequest { since, tag_seed, tag_size, .. } = self.requests[voter];
            self.positions.retain(|member, position| member != voter || position.kind == since.kind);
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

    pub fn send_ends(&mut self, ranks: impl IntoIterator<Item = usize>, tip: &Message, ends: [u32; 4]) -> usize {
        let chains = vec![ChainVotes { tip: tip.header().slot(), ends, is_current: true }];
        self.send_frame(ranks, &Frame { chains, ..Frame::default() }, tip)
    }

    pub fn send_control(&mut self, peer: MemberId, packet: &Packet) {
        self.engine.handle_packet(self.now, peer, Class::Control, packet.encode());
    }

    pub fn list_pulls(&self) -> Vec<(MemberId, Slot)> {
        let list_targets = |(peer, packet): &(MemberId, Packet)| match packet {
            Packet::Pull(targets, _) => targets.iter().map(|target| (*peer, target.slot)).collect(),
            _ => Vec::new(),
        };
        self.sent_packets.iter().flat_map(list_targets).collect()
    }

    /// Makes every voter start another stream, and waits for the node's requests.
    pub fn restart_streams(&mut self) {
        for (voter, position) in std::mem::take(&mut self.positions) {
            let frame = Frame { position: StreamPosition { stream: 0, ..position }, ..Frame::default() };
            self.engine.handle_packet(self.now, voter, Class::Vote, frame.encode_body().into());
        }
        self.requests.clear();
        self.run_steps(500);
    }

    pub fn run_steps(&mut self, step_count: usize) -> usize {
        for _ in 0..step_count {
            let mut output = Output::default();
            self.now.monotonic += STEP_TIME;
            self.engine.handle_durable(self.flusher.flush_batches().unwrap());
            self.flusher.run_maintenance(self.now).unwrap();
            std::iter::from_fn(|| self.reader.run_lookup())
                .for_each(|lookup| self.engine.handle_lookup(self.now, lookup));
            self.engine.poll_output(self.now, &EmptyQueues, &mut output);
            self.delivery_count += output.events.iter().filter(|event| matches!(event, Event::Delivered(_))).count();
            self.shard_packet_count +=
                output.transmits.iter().filter(|transmit| transmit.class == Class::Shard).count();
            for transmit in output.transmits.into_iter().filter(|transmit| transmit.class == Class::Control) {
                match Packet::decode(&transmit.bytes).unwrap() {
                    Packet::FrameRequest(request) => drop(self.requests.insert(transmit.peer, request)),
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
                    packet => self.sent_packets.push((transmit.peer, packet)),
                }
            }
        }
        self.delivery_count
    }
}
