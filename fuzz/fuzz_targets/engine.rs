//! `Engine::handle_packet` in a network of five engines, of which the input controls the last.
//!
//! That member's engine answers requests as usual, so edits of its packets carry valid tags and frame numbers.
#![no_main]

use std::collections::BTreeMap;
use std::time::Duration;

use arbitrary::Arbitrary;
use bytes::Bytes;
use nuhaven_fuzz::{AUTHORITY_SEED, KEYS, MEMBER_COUNT, ROSTERS, sign_message};
use nuhaven_proto::engine::{Engine, Event, Output, Protocol, Settings, Setup};
use nuhaven_proto::message::Content;
use nuhaven_proto::types::{
    Class, EmptyQueues, KeyHash, MemberId, MessageId, MessageRef, Now, Seq, Slot, Transmit, Votes,
};
use nuhaven_proto::verify::BatchVerifier;
use nuhaven_proto::wire::{self, ChainVotes, Frame, Reroute, RoutedMessage, TagSize};
use nuhaven_store::{Config, Flusher, MemoryFileSystem};

const BYZANTINE: MemberId = MemberId(MEMBER_COUNT as u16 - 1);
const CLASSES: [Class; 5] = [Class::Vote, Class::Control, Class::Inject, Class::Push, Class::Pull];
const MAX_STEP_COUNT: usize = 48;
const POLL_INTERVAL: Duration = Duration::from_millis(30);

#[derive(Arbitrary, Debug)]
enum Step<'a> {
    SendRaw {
        receiver_mask: u8,
        class_index: u8,
        bytes: &'a [u8],
    },
    /// `prev` and `link` are indexes of earlier messages.
    SendSigned {
        receiver_mask: u8,
        class_index: u8,
        incarnation: u8,
        index: u8,
        prev: u8,
        link: u8,
        tag: u8,
        route_and_nonce: Option<(u16, u32)>,
    },
    /// Edits the member's packets from now on.
    SetEdit(Edit<'a>),
    /// Adds votes to the member's frames from now on.
    SetVotes(FalseVotes),
    Publish {
        node: u8,
        tag: u8,
    },
    ApplyRoster,
    Wait {
        poll_count: u8,
        milliseconds: u16,
    },
}

#[derive(Arbitrary, Clone, Copy, Debug, Default)]
struct Edit<'a> {
    /// `None` selects vote frames; otherwise control packets with this first byte.
    packet_type: Option<u8>,
    offset: u8,
    removed_size: u8,
    bytes: &'a [u8],
}

impl Edit<'_> {
    fn apply_to(self, transmit: &mut Transmit) {
        let packet_type = transmit.bytes.first().copied().filter(|_| transmit.class != Class::Vote);
        if packet_type == self.packet_type.map(|value| value % 32) {
            let mut bytes = transmit.bytes.to_vec();
            let start = usize::from(self.offset) % (bytes.len() + 1);
            bytes.splice(
                start..bytes.len().min(start + usize::from(self.removed_size % 16)),
                self.bytes.iter().copied(),
            );
            transmit.bytes = bytes.into();
        }
    }
}

#[derive(Arbitrary, Clone, Copy, Debug)]
struct FalseVotes {
    reference_index: u8,
    lead: u8,
    lags: [u8; 4],
    is_current: bool,
    steps: [Option<u8>; 3],
    explicit: Option<u8>,
}

impl FalseVotes {
    fn add_to_frame(self, bytes: &[u8], references: &[MessageRef]) -> Option<Bytes> {
        let (mut frame, reference) =
            (Frame::decode(bytes, TagSize::Long)?, *references.get(usize::from(self.reference_index % 8))?);
        let (tip, sender) =
            (reference.slot.with_index(reference.slot.index() + u32::from(self.lead % 4)), reference.slot.sender);
        let ends = self.lags.map(|lag| tip.end().saturating_sub((lag % 4).into()));
        frame.chains.push(ChainVotes { tip, ends, is_current: self.is_current });
        frame.chains.sort_by_key(|chain| chain.tip.sender);
        for (steps, value) in frame.steps.iter_mut().zip(self.steps) {
            steps.extend(value.map(|value| wire::Step { sender, value: Seq::MAX_INDEX >> (value % 20) }));
            steps.sort_by_key(|step| step.sender);
        }
        frame.explicit.extend(self.explicit.map(|votes| (reference, Votes(votes))));
        frame.tags.resize(frame.chains.len() + frame.steps[0].len(), frame.tags.first().copied().unwrap_or(0));
        Some(frame.encode(TagSize::Long))
    }
}

#[derive(Default)]
struct Network<'a> {
    nodes: Vec<(Engine, Flusher)>,
    now: Now,
    edit: Edit<'a>,
    false_votes: Option<FalseVotes>,
    references: Vec<MessageRef>,
    delivered_ids: BTreeMap<Slot, MessageId>,
}

impl<'a> Network<'a> {
    fn new() -> Self {
        let nodes = KEYS.iter().zip(0..).map(|(key, index)| {
            let (writer, flusher, _, recovered) =
                nuhaven_store::open(MemoryFileSystem::default(), Config::new(1)).unwrap();
            let setup = Setup {
                settings: Settings::default(),
                key: key.clone(),
                rosters: ROSTERS.clone(),
                recovered,
                storage: Box::new(writer),
                verifier: Box::new(BatchVerifier::new([index; 32])),
                seed: [index; 32],
            };
            (Engine::new(Now::default(), setup).unwrap(), flusher)
        });
        Self { nodes: nodes.collect(), ..Self::default() }
    }

    fn run_step(&mut self, step: Step<'a>) {
        match step {
            Step::SendRaw { receiver_mask, class_index, bytes } => {
                self.send_packet(receiver_mask, class_index, &Bytes::copy_from_slice(bytes))
            }
            Step::SendSigned { receiver_mask, class_index, incarnation, index, prev, link, tag, route_and_nonce } => {
                let [prev, link] = [prev, link].map(|index| self.references.get(usize::from(index % 16)).copied());
                let slot = Slot { sender: BYZANTINE, seq: Seq::new(1, (incarnation % 4).into(), (index % 4).into()) };
                if let Ok(message) = sign_message(slot, prev, link.into_iter().collect(), tag) {
                    self.references.push(message.header().reference());
                    let (key, id) = (&KEYS[BYZANTINE.index()], message.header().id());
                    let reroute =
                        route_and_nonce.map(|(route, nonce)| Box::new(Reroute::sign(key, 1, id, route, nonce)));
                    self.send_packet(receiver_mask, class_index, &RoutedMessage { message, reroute }.encode());
                }
            }
            Step::SetEdit(edit) => self.edit = edit,
            Step::SetVotes(votes) => self.false_votes = Some(votes),
            Step::Publish { node, tag } => {
                let content = Content { key_hash: KeyHash([tag; 16]), ..Content::default() };
                let published = self.nodes[usize::from(node) % MEMBER_COUNT].0.publish(self.now, content);
                self.references.extend(published.map(|published| published.reference));
            }
            Step::ApplyRoster => {
                let engine = &mut self.nodes[BYZANTINE.index()].0;
                let successor = engine.rosters().current().create_successor(AUTHORITY_SEED, |_| ()).unwrap();
                engine.apply_roster(self.now, successor).unwrap();
            }
            Step::Wait { poll_count, milliseconds } => {
                (0..poll_count % 8).for_each(|_| self.poll_nodes());
                self.now.monotonic += Duration::from_millis(milliseconds.into());
            }
        }
        self.poll_nodes();
    }

    fn send_packet(&mut self, receiver_mask: u8, class_index: u8, bytes: &Bytes) {
        let class = CLASSES[usize::from(class_index) % CLASSES.len()];
        for receiver in (0..BYZANTINE.index()).filter(|receiver| receiver_mask >> receiver & 1 == 1) {
            self.nodes[receiver].0.handle_packet(self.now, BYZANTINE, class, bytes.clone());
        }
    }

    fn poll_nodes(&mut self) {
        self.now.monotonic += POLL_INTERVAL;
        for sender in (0..MEMBER_COUNT as u16).map(MemberId) {
            let ((engine, flusher), mut output) = (&mut self.nodes[sender.index()], Output::default());
            engine.handle_durable(flusher.flush_batches().unwrap());
            engine.poll_output(self.now, &EmptyQueues, &mut output);
            for event in output.events {
                if let Event::Delivered(header) = event {
                    assert_eq!(*self.delivered_ids.entry(header.slot()).or_insert(header.id()), header.id());
                }
            }
            for mut transmit in output.transmits {
                if sender == BYZANTINE {
                    let votes = self.false_votes.filter(|_| transmit.class == Class::Vote);
                    transmit.bytes = votes
                        .and_then(|votes| votes.add_to_frame(&transmit.bytes, &self.references))
                        .unwrap_or(transmit.bytes);
                    self.edit.apply_to(&mut transmit);
                }
                if let Some((receiver, _)) = self.nodes.get_mut(transmit.peer.index()) {
                    receiver.handle_packet(self.now, sender, transmit.class, transmit.bytes);
                }
            }
        }
    }
}

libfuzzer_sys::fuzz_target!(|steps: Vec<Step>| {
    let mut network = Network::new();
    steps.into_iter().take(MAX_STEP_COUNT).for_each(|step| network.run_step(step));
});
