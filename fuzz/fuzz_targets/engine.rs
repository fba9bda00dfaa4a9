//! `Engine::handle_packet` in a network of five engines, of which the input controls the last.
//!
//! That member's engine answers requests as usual, so edits of its packets carry valid tags and frame numbers.
#![no_main]

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use arbitrary::Arbitrary;
use bytes::Bytes;
use nuhaven_fuzz::{AUTHORITY_SEED, KEYS, MEMBER_COUNT, ROSTERS, select_seq};
use nuhaven_proto::engine::{
    Engine, Event, Link, Output, Protocol, PublishRequest, Settings, Setup, UpdateState, UpdateStatus,
};
use nuhaven_proto::message::{CarrierDraft, Content, Draft, Header, Message, Prior};
use nuhaven_proto::roster::RosterHistory;
use nuhaven_proto::topology::Topology;
use nuhaven_proto::types::{
    Class, EmptyQueues, KeyHash, MemberId, MessageId, MessageRef, Now, Seq, Slot, Transmit, Votes,
};
use nuhaven_proto::unit::Unit;
use nuhaven_proto::verify::BatchVerifier;
use nuhaven_proto::wire::{
    self, ChainReport, ChainVotes, FencePacket, FenceReply, FenceRequest, Frame, Packet, ReceiptPacket, SignedRequest,
    TagSize,
};
use nuhaven_store::{Config, Flusher, MemoryFileSystem};

const BYZANTINE: MemberId = MemberId(MEMBER_COUNT as u16 - 1);
const CLASSES: [Class; 6] = [Class::Vote, Class::Control, Class::Inject, Class::Push, Class::Pull, Class::Shard];
const MAX_STEP_COUNT: usize = 48;
const POLLS_PER_DELIVERY: usize = 6;
const POLL_INTERVAL: Duration = Duration::from_millis(30);

/// `prev`, `tip`, `reference` and `link` are indexes of earlier messages.
#[derive(Arbitrary, Debug)]
enum Step<'a> {
    SendRaw {
        receiver_mask: u8,
        class_index: u8,
        bytes: &'a [u8],
    },
    /// `seq` is an argument of [`select_seq`].
    SendSigned {
        receiver_mask: u8,
        class_index: u8,
        seq: u8,
        prev: u8,
        body: Body,
        /// Offers it in a unit with this nonce.
        nonce: Option<u16>,
    },
    /// Like `SendSigned`, but in the first slot of a new term, and pushed to each receiver.
    OpenTerm {
        excluded_receiver: Option<u8>,
        body: Body,
    },
    SendFenceRequest {
        receiver_mask: u8,
        seq: u8,
        nonce: bool,
        tip: u8,
    },
    /// Answers the last request of the receiver. Each proof is an index of an earlier request of any member.
    SendFenceAnswer {
        receiver: u8,
        is_refusal: bool,
        proofs: [u8; 2],
        claims: Vec<Claim>,
    },
    /// A query, or with `is_delivered` an answer to a survey that node 0 starts.
    SendReceipt {
        receiver_mask: u8,
        reference: u8,
        is_delivered: Option<bool>,
    },
    SendStability {
        receiver_mask: u8,
        reference: u8,
        ends: Option<(u32, u32)>,
    },
    Restart {
        node: u8,
    },
    /// Edits the member's packets from now on.
    SetEdit(Edit<'a>),
    /// Adds votes to the member's frames from now on.
    SetVotes(FalseVotes),
    Publish {
        node: u8,
        tag: u8,
        link: u8,
    },
    ApplyRoster,
    Wait {
        poll_count: u8,
        milliseconds: u16,
    },
}

/// `link`, `prior` and `original` are indexes of earlier messages.
#[derive(Arbitrary, Debug)]
enum Body {
    Original { link: u8, prior: Option<u8>, tag: u8 },
    Carrier { original: u8, is_renumbered: bool },
}

#[derive(Arbitrary, Debug)]
enum Claim {
    Earlier { reference: u8 },
    Invented { seq: u8 },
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
    file_systems: [MemoryFileSystem; MEMBER_COUNT],
    nodes: Vec<(Engine, Flusher)>,
    start_count: u8,
    now: Now,
    edit: Edit<'a>,
    false_votes: Option<FalseVotes>,
    references: Vec<MessageRef>,
    signed_messages: Vec<Message>,
    fence_requests: Vec<(MemberId, SignedRequest)>,
    /// The original that records show under each `seq`.
    shown_ids: BTreeMap<Slot, MessageId>,
    records: BTreeSet<(MemberId, MessageId)>,
}

impl<'a> Network<'a> {
    /// Returns a network whose members have completed their fences.
    fn new() -> Self {
        let mut network = Self::default();
        (0..MEMBER_COUNT).for_each(|node| network.start_node(node));
        network.nodes.iter_mut().for_each(|(engine, _)| engine.request_fence());
        while !network.nodes.iter().all(|(engine, _)| engine.is_history_known()) {
            network.poll_nodes();
        }
        network
    }

    fn start_node(&mut self, node: usize) {
        self.start_count += 1;
        let (writer, flusher, _, recovered) =
            nuhaven_store::open(self.file_systems[node].clone(), Config::new(1)).unwrap();
        let setup = Setup {
            settings: Settings::default(),
            key: KEYS[node].clone(),
            rosters: RosterHistory::new(ROSTERS.current().clone(), &recovered.rosters).unwrap(),
            recovered,
            storage: Box::new(writer),
            verifier: Box::new(BatchVerifier::new([self.start_count; 32])),
            seed: [self.start_count; 32],
        };
        self.nodes.insert(node, (Engine::new(self.now, setup).unwrap(), flusher));
    }

    fn get_reference(&self, index: u8) -> Option<MessageRef> {
        self.references.get(usize::from(index) % (self.references.len() + 1)).copied()
    }

    fn add_signed_message(&mut self, message: Message) {
        self.references.push(message.header().reference());
        self.signed_messages.push(message);
    }

    fn sign_body(&self, seq: Seq, prev: Option<MessageRef>, body: Body) -> Option<Message> {
        let key = &KEYS[BYZANTINE.index()];
        match body {
            Body::Original { link, prior, tag } => {
                let (slot, links) = (Slot { sender: BYZANTINE, seq }, Vec::from_iter(self.get_reference(link)));
                let prior = prior.map_or(Prior::Prev, |prior| Prior::Other(self.get_reference(prior)));
                let content = Content { links, payload: vec![tag].into(), ..Content::default() };
                let federation = ROSTERS.current().roster().federation;
                Draft { federation, slot, prev, prior, content, ..Draft::default() }.sign(key).ok()
            }
            Body::Carrier { original, is_renumbered } => {
                let original = self.signed_messages.get(usize::from(original) % self.signed_messages.len().max(1))?;
                CarrierDraft { seq, prev, is_renumbered, original }.sign(key).ok()
            }
        }
    }

    fn create_fence_answer(
        &self,
        receiver: MemberId,
        is_refusal: bool,
        proofs: [u8; 2],
        claims: &[Claim],
    ) -> Option<FencePacket> {
        let [accepted, previous] = proofs.map(|index| Some(self.fence_requests.get(usize::from(index % 16))?.1));
        if is_refusal {
            return accepted.map(FencePacket::Refusal);
        }
        let (_, last) = self.fence_requests.iter().rfind(|(sender, _)| *sender == receiver)?;
        let slots = claims.iter().filter_map(|claim| match *claim {
            Claim::Earlier { reference } => self.get_reference(reference),
            Claim::Invented { seq } => {
                Some(MessageRef { slot: Slot { sender: receiver, seq: select_seq(seq) }, ..MessageRef::default() })
            }
        });
        let FenceRequest { nonce, roster_version, .. } = last.request;
        Some(FencePacket::Reply(FenceReply { nonce, roster_version, accepted, previous, slots: slots.collect() }))
    }

    fn send_offers(&mut self, receiver_mask: u8, message: &Message, nonce: u16) {
        let roster = self.nodes[BYZANTINE.index()].0.rosters().current().roster().clone();
        let topology = Topology::new(&roster);
        let unit = Unit::new(std::slice::from_ref(message), nonce, topology.compute_data_shard_count(1.0).max(2));
        let (_, offers) = unit.encode(topology.stripe_count()).sign_offers(roster.federation, &KEYS[BYZANTINE.index()]);
        for (member, offer) in topology.members().iter().zip(offers) {
            self.send_packet(receiver_mask & 1 << member.0, Class::Inject as u8, &offer.encode());
        }
    }

    fn run_step(&mut self, step: Step<'a>) {
        match step {
            Step::SendRaw { receiver_mask, class_index, bytes } => {
                self.send_packet(receiver_mask, class_index, &Bytes::copy_from_slice(bytes))
            }
            Step::SendSigned { receiver_mask, class_index, seq, prev, body, nonce } => {
                if let Some(message) = self.sign_body(select_seq(seq), self.get_reference(prev), body) {
                    match nonce {
                        Some(nonce) => self.send_offers(receiver_mask, &message, nonce),
                        None => self.send_packet(receiver_mask, class_index, message.bytes()),
                    }
                    self.add_signed_message(message);
                }
            }
            Step::OpenTerm { excluded_receiver, body } => {
                let roster = self.nodes[BYZANTINE.index()].0.rosters().current().roster().clone();
                let term = u32::MAX - 1 - 2 * (MAX_STEP_COUNT - self.signed_messages.len()) as u32;
                let seq = Seq::new(roster.version, term + u32::from(matches!(body, Body::Original { .. })), 0);
                let Some(message) = self.sign_body(seq, None, body) else { return };
                for receiver in
                    (0..BYZANTINE.0).filter(|&member| Some(member as u8) != excluded_receiver.map(|index| index % 4))
                {
                    self.send_packet(1 << receiver, Class::Push as u8, message.bytes());
                }
                self.add_signed_message(message);
                (0..POLLS_PER_DELIVERY).for_each(|_| self.poll_nodes());
            }
            Step::SendFenceRequest { receiver_mask, seq, nonce, tip } => {
                let (seq, nonce, tip) = (select_seq(seq), nonce.into(), self.get_reference(tip));
                let (term, roster_version) = (seq.incarnation(), seq.roster_version());
                let request = FenceRequest { term, nonce, roster_version, timestamp_micros: 0, tip };
                let packet =
                    FencePacket::Request(request.sign(ROSTERS.current().roster().federation, &KEYS[BYZANTINE.index()]));
                self.send_control(receiver_mask, Packet::Fence(Box::new(packet)));
            }
            Step::SendFenceAnswer { receiver, is_refusal, proofs, claims } => {
                let receiver = MemberId(u16::from(receiver) % BYZANTINE.0);
                if let Some(packet) = self.create_fence_answer(receiver, is_refusal, proofs, &claims) {
                    self.send_control(1 << receiver.0, Packet::Fence(Box::new(packet)));
                }
            }
            Step::SendReceipt { receiver_mask, reference, is_delivered } => {
                let update = self.get_reference(reference).unwrap_or_default();
                let Ok(survey_id) = self.nodes[0].0.start_receipt_survey(self.now, update) else { return };
                let packet = is_delivered.map_or(ReceiptPacket::Query { survey_id, update }, |is_delivered| {
                    ReceiptPacket::Answer { survey_id, is_delivered }
                });
                self.send_control(receiver_mask, Packet::Receipt(packet));
            }
            Step::SendStability { receiver_mask, reference, ends } => {
                let MessageRef { slot, id } = self.get_reference(reference).unwrap_or_default();
                let id = (id.0[0] % 2 == 1).then_some(id);
                let packet = ends.map_or(
                    Packet::StabilityQuery(vec![wire::Target { slot, id }]),
                    |(delivered_end, recorded_end)| {
                        Packet::StabilityReports(vec![ChainReport {
                            chain: slot.chain(),
                            id,
                            delivered_end,
                            recorded_end,
                        }])
                    },
                );
                self.send_control(receiver_mask, packet);
            }
            Step::Restart { node } => {
                let node = usize::from(node) % BYZANTINE.index();
                drop(self.nodes.remove(node));
                self.start_node(node);
            }
            Step::SetEdit(edit) => self.edit = edit,
            Step::SetVotes(votes) => self.false_votes = Some(votes),
            Step::Publish { node, tag, link } => {
                let links =
                    self.get_reference(link).map(|link| Link { id: link.id, update: None }).into_iter().collect();
                let request = PublishRequest {
                    key_hash: KeyHash([tag; 16]),
                    links,
                    may_queue: true,
                    ..PublishRequest::default()
                };
                let status = self.nodes[usize::from(node) % MEMBER_COUNT].0.publish(self.now, request);
                self.references.extend(status.ok().and_then(|status| status.reference));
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

    fn send_control(&mut self, receiver_mask: u8, packet: Packet) {
        self.send_packet(receiver_mask, Class::Control as u8, &packet.encode());
    }

    fn check_record(&mut self, node: MemberId, header: &Header) {
        let origin = header.origin();
        let shown_slot = if header.is_renumbered() { header.slot() } else { origin.slot };
        assert_eq!(*self.shown_ids.entry(shown_slot).or_insert(origin.id), origin.id, "two ids in {shown_slot:?}");
        assert!(self.records.insert((node, origin.id)), "member {node} records {origin:?} twice");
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
                match event {
                    Event::Delivered(header) => self.check_record(sender, &header),
                    Event::UpdateChanged(UpdateStatus {
                        reference: Some(reference),
                        state: UpdateState::Pending,
                        ..
                    }) => self.references.push(reference),
                    _ => {}
                }
            }
            for mut transmit in output.transmits {
                if (transmit.peer, transmit.class) == (BYZANTINE, Class::Control)
                    && let Some(Packet::Fence(packet)) = Packet::decode(&transmit.bytes)
                    && let FencePacket::Request(signed) = *packet
                {
                    self.fence_requests.push((sender, signed));
                }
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
