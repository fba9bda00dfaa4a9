//! What every attack knows and can do: the clock, the members, signing and sending.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use nuhaven_proto::engine::Engine;
use nuhaven_proto::keys::NodeKey;
use nuhaven_proto::message::{CarrierDraft, Content, Draft, Header, Message};
use nuhaven_proto::roster::Roster;
use nuhaven_proto::topology::Topology;
use nuhaven_proto::types::{Class, KeyHash, MemberId, MessageRef, Now, Seq, Slot, Transmit};
use nuhaven_proto::unit::{EncodedUnit, Unit};
use nuhaven_proto::wire::{FencePacket, MIN_DATA_SHARD_COUNT, Packet, ProbeReply, RosterSummary};
use rand::seq::IndexedRandom;
use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::votes::{VoteBatch, VoteStreams};
use super::{AttackCounters, Coalition};
use crate::emulation::EmulationControl;
use crate::scenario::derive_seed;

pub const ROUNDS_PER_SECOND: u64 = 10;
pub const ROUND_INTERVAL: Duration = Duration::from_millis(1000 / ROUNDS_PER_SECOND);
/// Flood intensity: the datagrams per second at which one Byzantine node sends unsolicited traffic.
const FLOOD_DATAGRAMS_PER_SECOND: u64 = 2000;
const DATAGRAM_SIZE: usize = 1400;
const MAX_RECENT_MESSAGES: usize = 256;
const MAX_SERVED_MESSAGES: usize = 512;
const MAX_DELAYED_PACKETS: usize = 65_536;
/// An injected message is charged as this many copies, which is about the size of its offers.
const INJECTION_COUNT: usize = 3;

pub struct Context {
    pub now: Now,
    pub own_id: MemberId,
    pub key: NodeKey,
    pub roster: Arc<Roster>,
    pub roster_summary: RosterSummary,
    pub coalition: Coalition,
    /// The colluders that run the same attack, this node included.
    pub partners: Vec<MemberId>,
    pub counters: AttackCounters,
    pub link: Option<EmulationControl>,
    pub rng: ChaCha8Rng,
    /// The members outside the coalition, in a random order that all colluders share.
    pub honest_members: Arc<[MemberId]>,
    /// The latest received messages of honest senders, oldest first.
    pub recent_messages: VecDeque<Message>,
    pub votes: VoteStreams,
    /// Packets that leave at the next poll.
    pub transmits: Vec<Transmit>,
    /// The last message of this node's own chain.
    pub tip: Option<MessageRef>,
    /// The last slot of this node that has yielded a record in its own log.
    pub last_record: Option<Header>,
    pub topology: Topology,
    /// The honest members that take shards from this node.
    pub recipients: Vec<MemberId>,
    /// The messages that leave as units at the next poll, by the percentage of the stripes that get them.
    injections: BTreeMap<usize, Vec<Message>>,
    served_messages: BTreeMap<Slot, Message>,
    /// Oldest first.
    served_slots: VecDeque<Slot>,
    delayed_packets: BTreeMap<(Duration, u64), Transmit>,
    delayed_total: u64,
    datagram_budget: i64,
}

impl Context {
    pub fn new(
        engine: &Engine,
        key: NodeKey,
        coalition: &Coalition,
        counters: AttackCounters,
        link: Option<EmulationControl>,
    ) -> Self {
        let (own_id, roster) = (engine.member_id(), engine.rosters().current().roster().clone());
        let topology = Topology::new(&roster);
        Self {
            now: Now::default(),
            own_id,
            key,
            roster_summary: get_roster_summary(engine),
            coalition: coalition.clone(),
            partners: Vec::new(),
            counters,
            link,
            rng: ChaCha8Rng::from_seed(derive_seed(coalition.seed, "adversary", own_id.0.into())),
            honest_members: list_honest_members(&roster, coalition),
            recent_messages: VecDeque::new(),
            votes: VoteStreams::default(),
            transmits: Vec::new(),
            tip: None,
            last_record: None,
            recipients: list_honest_recipients(&topology, own_id, coalition),
            topology,
            injections: BTreeMap::new(),
            served_messages: BTreeMap::new(),
            served_slots: VecDeque::new(),
            delayed_packets: BTreeMap::new(),
            delayed_total: 0,
            datagram_budget: 0,
            roster,
        }
    }

    pub fn update_roster(&mut self, engine: &Engine) {
        let roster = engine.rosters().current().roster().clone();
        self.roster_summary = get_roster_summary(engine);
        self.honest_members = list_honest_members(&roster, &self.coalition);
        self.topology = Topology::new(&roster);
        self.recipients = list_honest_recipients(&self.topology, self.own_id, &self.coalition);
        self.roster = roster;
    }

    /// Returns the time since the workload's start, or zero before it.
    pub fn get_elapsed(&self) -> Duration {
        Duration::from_micros(self.now.unix_micros.saturating_sub(self.coalition.get_start_unix_micros()))
    }

    pub fn get_round(&self) -> u64 {
        to_round(self.get_elapsed())
    }

    pub fn is_workload_running(&self) -> bool {
        self.now.unix_micros >= self.coalition.get_start_unix_micros() && self.get_elapsed() < self.coalition.duration
    }

    pub fn is_colluder(&self, member: MemberId) -> bool {
        self.coalition.members.binary_search(&member).is_ok()
    }

    pub fn choose_honest_member(&mut self) -> MemberId {
        self.honest_members.choose(&mut self.rng).copied().unwrap_or(self.own_id)
    }

    /// Floods concentrate on as many victims as there are colluders, so each receives one node's flood intensity.
    pub fn list_victims(&self) -> &[MemberId] {
        &self.honest_members[..self.coalition.members.len().min(self.honest_members.len())]
    }

    pub fn choose_victim(&mut self) -> MemberId {
        self.honest_members[..self.list_victims().len()].choose(&mut self.rng).copied().unwrap_or(self.own_id)
    }

    pub fn record_message(&mut self, message: Message) {
        if self.recent_messages.len() == MAX_RECENT_MESSAGES {
            self.recent_messages.pop_front();
        }
        self.recent_messages.push_back(message);
    }

    pub fn choose_relay_peer(&mut self) -> MemberId {
        self.recipients.choose(&mut self.rng).copied().unwrap_or_else(|| self.choose_honest_member())
    }

    /// Returns the first slot for originals in a term that is above all earlier ones of this node. An echo needs no fence.
    pub fn open_incarnation(&self) -> Slot {
        let after_tip = self.tip.map_or(0, |tip| tip.slot.seq.term() + 2);
        let term = after_tip.max(derive_term(self.now.unix_micros));
        Slot { sender: self.own_id, seq: Seq::new(self.roster.version, term + 1, 0) }
    }

    /// Returns a valid successor of [`Self::tip`] with a random payload.
    pub fn create_draft(&mut self, payload_size: usize) -> Draft {
        let has_successor =
            |slot: &Slot| slot.seq.roster_version() == self.roster.version && slot.index() < Seq::MAX_INDEX;
        let last_slot = self.tip.map(|tip| tip.slot).filter(has_successor);
        let slot = last_slot.map_or_else(|| self.open_incarnation(), |slot| slot.with_index(slot.index() + 1));
        let payload = self.generate_bytes(payload_size).into();
        let content = Content { key_hash: KeyHash(self.rng.random()), payload, ..Content::default() };
        let (federation, timestamp_micros) = (self.roster.federation, self.now.unix_micros);
        Draft { federation, slot, prev: self.tip, timestamp_micros, content, ..Draft::default() }
    }

    pub fn generate_bytes(&mut self, size: usize) -> Vec<u8> {
        let mut bytes = vec![0; size];
        self.rng.fill_bytes(&mut bytes);
        bytes
    }

    /// Signs `draft` with this node's key, whoever its sender is.
    pub fn sign_draft(&self, draft: &Draft) -> Message {
        draft.sign(&self.key).expect("attacks create well-formed drafts")
    }

    pub fn sign_carrier(&self, draft: CarrierDraft) -> Message {
        draft.sign(&self.key).expect("attacks create well-formed carriers")
    }

    /// Signs `draft` and makes it the tip.
    pub fn extend_chain(&mut self, draft: &Draft) -> Message {
        let message = self.sign_draft(draft);
        self.tip = Some(message.header().reference());
        message
    }

    /// Signs a valid successor of the tip, and sends it to nobody.
    pub fn sign_successor(&mut self, payload_size: usize) -> Message {
        let draft = self.create_draft(payload_size);
        self.extend_chain(&draft)
    }

    /// Injects `message` and serves pulls for it.
    pub fn publish_message(&mut self, message: Message) {
        self.inject_message(message.clone());
        self.retain_message(message);
    }

    /// Serves pulls for `message`.
    pub fn retain_message(&mut self, message: Message) {
        let slot = message.header().slot();
        if self.served_messages.insert(slot, message).is_none() {
            self.served_slots.push_back(slot);
        }
        if self.served_slots.len() > MAX_SERVED_MESSAGES
            && let Some(oldest) = self.served_slots.pop_front()
        {
            self.served_messages.remove(&oldest);
        }
    }

    pub fn inject_message(&mut self, message: Message) {
        self.inject_partially(message, 100);
    }

    /// Offers `message` to `percent` of the stripes, in one unit with the adjacent messages of this round.
    pub fn inject_partially(&mut self, message: Message, percent: usize) {
        self.spend_budget(INJECTION_COUNT * (message.bytes().len() / DATAGRAM_SIZE + 1));
        self.injections.entry(percent).or_default().push(message);
    }

    /// Returns the count that an honest sender chooses while the coalition does not answer.
    pub fn get_data_shard_count(&self) -> u8 {
        let honest_share = self.honest_members.len() as f64 / self.topology.members().len() as f64;
        self.topology.compute_data_shard_count(honest_share).max(MIN_DATA_SHARD_COUNT)
    }

    pub fn encode_unit(&mut self, messages: &[Message]) -> EncodedUnit {
        Unit::new(messages, self.rng.random(), self.get_data_shard_count()).encode(self.topology.stripe_count())
    }

    /// Sends offers to the roots of `percent` of the stripes, without charging them. Returns the number of datagrams.
    pub fn send_offers(&mut self, unit: &EncodedUnit, percent: usize) -> usize {
        let (_, offers) = unit.sign_offers(self.roster.federation, &self.key);
        let mut datagram_count = 0;
        for offer in offers.iter().cycle().skip(self.own_id.index()).take((offers.len() * percent).div_ceil(100)) {
            let (bytes, mut roots) =
                (offer.encode(), Vec::from(self.topology.get_roots(offer.descriptor.nonce, offer.stripe.into())));
            roots.dedup();
            datagram_count += roots.len() * bytes.len().div_ceil(DATAGRAM_SIZE);
            let peers = roots.into_iter().filter(|&root| root != self.own_id);
            self.transmits.extend(peers.map(|peer| Transmit { peer, class: Class::Inject, bytes: bytes.clone() }));
        }
        datagram_count
    }

    /// Offers another sender's `message` to this node's stripe, with a nonce that makes this node a root, and its own signature.
    pub fn offer_as_root(&mut self, message: &Message) {
        let Some(stripe) = self.topology.get_stripe(self.own_id) else { return };
        let Some(nonce) = (0..=u16::MAX).find(|&nonce| self.topology.get_roots(nonce, stripe).contains(&self.own_id))
        else {
            return;
        };
        let unit = Unit::new(std::slice::from_ref(message), nonce, self.get_data_shard_count());
        let bytes =
            unit.encode(self.topology.stripe_count()).sign_offers(self.roster.federation, &self.key).1[stripe].encode();
        let peers = Vec::from_iter(self.topology.iter_stripe(stripe).filter(|&peer| !self.is_colluder(peer)));
        peers.into_iter().take(INJECTION_COUNT).for_each(|peer| self.send_bytes(peer, Class::Inject, bytes.clone()));
    }

    /// Pushes `message` whole. A receiver stores it and forwards it to nobody.
    pub fn push_message(&mut self, peers: &[MemberId], message: &Message) {
        peers.iter().for_each(|&peer| self.send_bytes(peer, Class::Push, message.bytes().clone()));
    }

    pub fn send_bytes(&mut self, peer: MemberId, class: Class, bytes: Bytes) {
        self.spend_budget(bytes.len() / DATAGRAM_SIZE + 1);
        self.transmits.push(Transmit { peer, class, bytes });
    }

    pub fn send_packet(&mut self, peer: MemberId, packet: &Packet) {
        self.send_bytes(peer, Class::Control, packet.encode());
    }

    pub fn send_fence_packet(&mut self, peer: MemberId, packet: FencePacket) {
        self.send_packet(peer, &Packet::Fence(Box::new(packet)));
    }

    pub fn send_votes(&mut self, peer: MemberId, batch: &Arc<VoteBatch>) {
        for Transmit { class, bytes, .. } in self.votes.encode_batch(peer, batch) {
            self.send_bytes(peer, class, bytes);
        }
    }

    /// Sends `batch` to every honest subscriber.
    pub fn broadcast_votes(&mut self, batch: &Arc<VoteBatch>) {
        for peer in self.votes.list_subscribers() {
            self.send_votes(peer, batch);
        }
    }

    pub fn send_after(&mut self, delay: Duration, transmit: Transmit) {
        if self.delayed_packets.len() < MAX_DELAYED_PACKETS {
            self.delayed_total += 1;
            self.delayed_packets.insert((self.now.monotonic + delay, self.delayed_total), transmit);
        }
    }

    /// Drops the engine's votes, payloads and reports. Sends its requests, and the replies that make it look healthy.
    ///
    /// It drops the engine's fence requests too, because their promises would stop the echoes for crafted messages.
    pub fn send_unless_helpful(&mut self, transmit: Transmit) {
        let counter = match transmit.class {
            Class::Vote => "dropped_vote_frames",
            Class::Inject | Class::Push | Class::Pull | Class::Shard => "dropped_payloads",
            Class::Control => match Packet::decode(&transmit.bytes) {
                Some(
                    Packet::MergedFrame(_)
                    | Packet::Answers(_)
                    | Packet::Chains(_)
                    | Packet::Unavailable(_)
                    | Packet::Evidence(..)
                    | Packet::Fence(_)
                    | Packet::StabilityReports(_),
                ) => "dropped_replies",
                Some(Packet::ProbeReply(reply)) => {
                    let position = self.votes.get_position(transmit.peer).or(reply.position);
                    let bytes = Packet::ProbeReply(ProbeReply { position, is_voting: true, ..reply }).encode();
                    return self.transmits.push(Transmit { bytes, ..transmit });
                }
                _ => return self.transmits.push(transmit),
            },
        };
        self.counters.increment(counter);
    }

    /// Like [`Self::send_unless_helpful`], but relays, so that this node keeps its rank at its partners.
    pub fn send_as_relay(&mut self, transmit: Transmit) {
        match transmit.class {
            Class::Inject | Class::Shard => self.transmits.push(transmit),
            _ => self.send_unless_helpful(transmit),
        }
    }

    /// Tracks subscribers, and serves crafted votes and messages.
    pub fn handle_request(&mut self, peer: MemberId, request: &Packet) {
        match request {
            _ if self.is_colluder(peer) => {}
            Packet::FrameRequest(request) => self.transmits.extend(self.votes.handle_request(peer, request)),
            Packet::Pull(targets, _) => {
                let messages = targets.iter().filter_map(|target| self.served_messages.get(&target.slot));
                self.serve_messages(peer, messages.cloned().collect());
            }
            _ => {}
        }
    }

    pub fn serve_messages(&mut self, peer: MemberId, messages: Vec<Message>) {
        messages.iter().for_each(|message| self.send_bytes(peer, Class::Pull, message.bytes().clone()));
    }

    /// Whether this round's share of the flood intensity is not yet spent. Overspending reduces later rounds.
    pub fn has_budget(&self) -> bool {
        self.datagram_budget > 0
    }

    pub fn spend_budget(&mut self, datagram_count: usize) {
        self.datagram_budget -= datagram_count as i64;
    }

    pub fn refill_budget(&mut self) {
        self.datagram_budget = self.datagram_budget.min(0) + (FLOOD_DATAGRAMS_PER_SECOND / ROUNDS_PER_SECOND) as i64;
    }

    pub fn drain_transmits(&mut self, output: &mut Vec<Transmit>) {
        for (percent, messages) in std::mem::take(&mut self.injections) {
            for messages in Unit::split_messages(&messages) {
                let unit = self.encode_unit(messages);
                self.send_offers(&unit, percent);
            }
        }
        output.append(&mut self.transmits);
        while self.get_next_send_time() <= self.now.monotonic {
            output.extend(self.delayed_packets.pop_first().map(|(_, transmit)| transmit));
        }
    }

    pub fn get_next_send_time(&self) -> Duration {
        self.delayed_packets.first_key_value().map_or(Duration::MAX, |((send_time, _), _)| *send_time)
    }
}

pub fn to_round(elapsed: Duration) -> u64 {
    (elapsed.as_micros() / ROUND_INTERVAL.as_micros()) as u64
}

pub fn decode_fence_packet(bytes: &[u8]) -> Option<FencePacket> {
    match Packet::decode(bytes)? {
        Packet::Fence(packet) => Some(*packet),
        _ => None,
    }
}

/// Returns a term that rises every second, so that a restarted colluder signs no slot twice.
pub fn derive_term(unix_micros: u64) -> u32 {
    Seq::MIN_TERM + 2 * (unix_micros / 1_000_000 % (1 << 29)) as u32
}

fn list_honest_recipients(topology: &Topology, own_id: MemberId, coalition: &Coalition) -> Vec<MemberId> {
    let mut recipients = topology.list_recipients(own_id);
    recipients.retain(|member| coalition.members.binary_search(member).is_err());
    recipients
}

fn get_roster_summary(engine: &Engine) -> RosterSummary {
    RosterSummary { version: engine.rosters().current_version(), digest: engine.rosters().current().digest() }
}

fn list_honest_members(roster: &Roster, coalition: &Coalition) -> Arc<[MemberId]> {
    let mut members: Vec<_> = roster.voter_ids().filter(|id| coalition.members.binary_search(id).is_err()).collect();
    members.sort_by_cached_key(|member| derive_seed(coalition.seed, "victim order", member.0.into()));
    members.into()
}
