//! Invariants of an honest node that its client cannot observe, checked on its log records and its packets.

use std::collections::BTreeMap;

use nuhaven_proto::frontier::Frontier;
use nuhaven_proto::message::Header;
use nuhaven_proto::storage::{Record, Recovered, Storage};
use nuhaven_proto::types::{Class, MemberId, MessageRef, Slot, Transmit, Votes};
use nuhaven_proto::wire::{self, Name, Nonce, VoteFrame};
use rustc_hash::FxHashMap;

use super::network::Packet;
use crate::checker::{Promise, Violations};

const FRAME_VOTE_KINDS: [Votes; 3] = [Votes::ECHO, Votes::READY, Votes::COMMIT];

/// The content of a log.
#[derive(Clone, Default)]
struct LogContent {
    frontier: Frontier,
    headers: FxHashMap<MessageRef, Header>,
    votes: BTreeMap<MessageRef, Votes>,
    /// Versions whose echo vote the log may omit.
    discarded: Vec<MessageRef>,
}

enum Change {
    Message(Header),
    Votes(MessageRef, Votes),
    Frontier(Slot),
    Discard(MessageRef),
}

impl LogContent {
    fn apply_change(&mut self, change: &Change) {
        match change {
            Change::Message(header) => drop(self.headers.insert(header.reference(), header.clone())),
            Change::Votes(reference, votes) => *self.votes.entry(*reference).or_default() |= *votes,
            Change::Discard(reference) => self.discarded.push(*reference),
            Change::Frontier(slot) => self.frontier.advance(*slot, None, None),
        }
    }

    fn iter_versions(&self, slot: Slot) -> impl Iterator<Item = (&MessageRef, &Votes)> {
        self.votes.range(MessageRef { slot, ..MessageRef::default() }..).take_while(move |(key, _)| key.slot == slot)
    }

    /// A delivery implies every vote.
    fn has_slot_votes(&self, slot: Slot, votes: Votes) -> bool {
        votes.is_empty()
            || self.frontier.contains(slot)
            || self.iter_versions(slot).any(|(_, cast)| cast.contains(votes))
    }

    fn has_votes(&self, reference: MessageRef, votes: Votes) -> bool {
        self.frontier.contains(reference.slot) || self.votes.get(&reference).unwrap_or(&Votes::NONE).contains(votes)
    }
}

#[derive(Default)]
pub struct Monitor {
    pub violations: Violations,
    /// The number of sent votes that were compared with the log.
    pub checked_vote_count: u64,
    member: MemberId,
    appended: LogContent,
    durable: LogContent,
    committed_batch: u64,
    /// Changes with their batch numbers, in append order.
    unsynced: Vec<(u64, Change)>,
    /// The incarnations that this process has opened.
    own_chains: Vec<Slot>,
    slots_by_name: FxHashMap<Name, Vec<Slot>>,
    /// The entries of this process's vote stream.
    entry_names: FxHashMap<u64, Name>,
    last_frame: bytes::Bytes,
    queries: FxHashMap<(MemberId, Nonce), Vec<Slot>>,
}

impl Monitor {
    pub fn new(member: MemberId) -> Self {
        Self { member, ..Self::default() }
    }

    /// Records that the disk was wiped or rolled back.
    pub fn handle_disk_loss(&mut self) {
        self.durable = LogContent::default();
    }

    /// Checks that `recovered` holds every vote and delivery that the previous process was allowed to send.
    pub fn handle_start(&mut self, recovered: &Recovered) {
        let previous = std::mem::take(self);
        let Self { violations, checked_vote_count, member, .. } = previous;
        *self = Self { violations, checked_vote_count, member, ..Self::default() };
        recovered.frontier.chains().for_each(|chain| self.add_change(Change::Frontier(chain.last)));
        recovered.messages.iter().for_each(|header| self.add_change(Change::Message(header.clone())));
        recovered.votes.iter().for_each(|(reference, votes)| self.add_change(Change::Votes(*reference, *votes)));
        // The monitor remembers a discarded echo, so that an echo of another version is still a violation.
        for &reference in &previous.appended.discarded {
            if previous.durable.has_votes(reference, Votes::ECHO) {
                self.add_change(Change::Votes(reference, Votes::ECHO));
                self.add_change(Change::Discard(reference));
            }
        }
        self.handle_durable(1);
        let deliveries = previous.durable.frontier.chains();
        let deliveries =
            deliveries.map(|chain| (MessageRef { slot: chain.last, ..MessageRef::default() }, Votes::DELIVERED));
        for (reference, votes) in previous.durable.votes.into_iter().chain(deliveries) {
            if !self.durable.has_votes(reference, votes) {
                self.add_violation(Promise::Durability, format_args!("lost {votes:?} for {reference:?} in a restart"));
            }
        }
    }

    /// Call it before `storage` appends `record`.
    pub fn handle_record(&mut self, record: Record<'_>, storage: &mut dyn Storage) {
        let change = match record {
            Record::Message(message) => Change::Message(message.header().clone()),
            Record::Votes(reference, votes) => {
                if votes.contains(Votes::ECHO) && !self.appended.has_votes(reference, Votes::ECHO) {
                    self.check_echo(reference, storage);
                }
                Change::Votes(reference, votes)
            }
            Record::Delivery(header, _) => Change::Frontier(header.slot()),
            Record::Discard(reference) => Change::Discard(reference),
            Record::Gap(gap) => Change::Frontier(gap.last),
            Record::Incarnation(seq) => return self.own_chains.push(Slot { sender: self.member, seq }),
            _ => return,
        };
        self.add_change(change);
    }

    pub fn handle_commit(&mut self, batch: u64) {
        self.committed_batch = batch;
    }

    pub fn handle_durable(&mut self, durable_batch: u64) {
        let count = self.unsynced.partition_point(|(batch, _)| *batch <= durable_batch);
        self.unsynced.drain(..count).for_each(|(_, change)| self.durable.apply_change(&change));
    }

    /// Call it for packets of honest peers, which never reuse a salt.
    pub fn handle_packet(&mut self, packet: &Packet) {
        if packet.class == Class::Control
            && let Some(wire::Packet::VoteQuery(query)) = wire::Packet::decode(&packet.bytes)
        {
            self.queries.insert((packet.sender, query.salt), query.slots);
        }
    }

    /// Checks that every vote, delivery report and own message in `transmit` would survive a power loss.
    pub fn check_transmit(&mut self, transmit: &Transmit) {
        match transmit.class {
            Class::Vote if transmit.bytes != self.last_frame => self.check_frame(transmit.bytes.clone()),
            Class::Control => {
                let Some(wire::Packet::VoteReply(reply)) = wire::Packet::decode(&transmit.bytes) else { return };
                let slots = self.queries.remove(&(transmit.peer, reply.salt)).unwrap_or_default();
                for (slot, votes) in slots.into_iter().zip(reply.votes) {
                    self.check_vote(self.durable.has_slot_votes(slot, votes), votes, slot);
                }
                for (reference, votes) in reply.explicit {
                    self.check_vote(self.durable.has_votes(reference, votes), votes, reference);
                }
            }
            Class::Inject | Class::Push | Class::Pull => {
                let Ok(header) = Header::decode(transmit.bytes.clone()) else { return };
                let reference = header.reference();
                if self.own_chains.contains(&reference.slot.chain()) && !self.durable.headers.contains_key(&reference) {
                    self.add_violation(
                        Promise::Durability,
                        format_args!("sent its own {reference:?} before its fsync"),
                    );
                }
            }
            Class::Vote => {}
        }
    }

    fn check_frame(&mut self, bytes: bytes::Bytes) {
        self.last_frame = bytes.clone();
        let mut names = Vec::new();
        let Some(frame) = VoteFrame::decode(&bytes, &mut names) else {
            return self.add_violation(Promise::Liveness, format_args!("sent a malformed vote frame"));
        };
        self.entry_names.extend((frame.first_entry..).zip(names));
        for (kind, vote) in FRAME_VOTE_KINDS.into_iter().enumerate() {
            let list_entries = |(first_entry, word): (u64, u64)| {
                (0..64).filter(move |offset| word >> offset & 1 == 1).map(move |offset| first_entry + offset)
            };
            for entry in frame.iter_vote_words(kind).flat_map(list_entries) {
                // A frame without subscribers is not sent, so no peer can bind a vote for one of its entries.
                let Some(&name) = self.entry_names.get(&entry) else { continue };
                let mut slots = self.slots_by_name.get(&name).into_iter().flatten();
                self.check_vote(slots.any(|slot| self.durable.has_slot_votes(*slot, vote)), vote, name);
            }
        }
    }

    fn check_vote(&mut self, is_durable: bool, votes: Votes, subject: impl std::fmt::Debug) {
        self.checked_vote_count += 1;
        if !is_durable {
            self.add_violation(Promise::Durability, format_args!("sent {votes:?} for {subject:?} before its fsync"));
        }
    }

    fn check_echo(&mut self, reference: MessageRef, storage: &mut dyn Storage) {
        let log = &self.appended;
        let mut is_other_id = |cited: MessageRef| storage.get_delivered_id(cited.slot).is_some_and(|id| id != cited.id);
        let (promise, problem) = match log.headers.get(&reference) {
            None => (Promise::Durability, "without the message in its log"),
            _ if log.iter_versions(reference.slot).any(|(_, votes)| votes.contains(Votes::ECHO)) => {
                (Promise::Consistency, "after another version of that slot")
            }
            Some(header) if header.links().any(|link| !log.frontier.contains(link.slot) || is_other_id(link)) => {
                (Promise::CausalOrder, "with an undelivered link")
            }
            Some(header)
                if header.prev().is_some_and(|prev| !log.has_votes(prev, Votes::ECHO) || is_other_id(prev)) =>
            {
                (Promise::CausalOrder, "without an echo or delivery of its prev")
            }
            Some(_) => return,
        };
        self.add_violation(promise, format_args!("echoed {reference:?} {problem}"));
    }

    fn add_change(&mut self, change: Change) {
        if let Change::Votes(MessageRef { slot, .. }, _) | Change::Frontier(slot) = change {
            let slots = self.slots_by_name.entry(Name::from_slot(slot)).or_default();
            if !slots.contains(&slot) {
                slots.push(slot);
            }
        }
        self.appended.apply_change(&change);
        self.unsynced.push((self.committed_batch + 1, change));
    }

    fn add_violation(&mut self, promise: Promise, problem: std::fmt::Arguments) {
        self.violations.add(promise, format_args!("node {} {problem}", self.member));
    }
}
