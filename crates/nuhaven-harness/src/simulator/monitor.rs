//! Invariants of an honest node that its client cannot observe, checked on its log records and its packets.

use std::collections::BTreeMap;

use bytes::Bytes;
use nuhaven_proto::frontier::Frontier;
use nuhaven_proto::message::Header;
use nuhaven_proto::recorded::RecordedUpdates;
use nuhaven_proto::storage::{Record, Recovered, Storage};
use nuhaven_proto::types::{Class, MemberId, MessageId, MessageRef, Slot, Transmit, Votes};
use nuhaven_proto::wire::{self, Frame, PendingSenders, StreamKind, StreamPosition, TagKey, TagSize};
use rustc_hash::{FxHashMap, FxHashSet};

use super::network::Packet;
use super::time::Nanos;
use crate::checker::{Promise, Violations};

/// The content of a log.
#[derive(Clone, Default)]
struct LogContent {
    frontier: Frontier,
    /// The end of a gap has the default id if its own is unknown.
    delivered_ids: FxHashMap<Slot, MessageId>,
    headers: FxHashMap<MessageRef, Header>,
    votes: BTreeMap<MessageRef, Votes>,
    /// Every value that an entry has had. The outbox keeps its signed headers in them.
    entry_values: Vec<Bytes>,
    /// Versions whose echo vote the log may omit.
    discarded: Vec<MessageRef>,
    /// By chain, the arguments with which [`Monitor::check_branch`] has succeeded since the chain's frontier last moved.
    checked_branches: FxHashMap<Slot, FxHashSet<(MessageRef, [u32; 4])>>,
}

enum Change {
    Message(Header),
    Votes(MessageRef, Votes),
    Frontier(Slot, Option<MessageId>),
    Discard(MessageRef),
    Entry(Bytes),
}

impl LogContent {
    fn apply_change(&mut self, change: &Change) {
        match change {
            Change::Message(header) => drop(self.headers.insert(header.reference(), header.clone())),
            Change::Votes(reference, votes) => *self.votes.entry(*reference).or_default() |= *votes,
            Change::Entry(value) => self.entry_values.push(value.clone()),
            Change::Discard(reference) => self.discarded.push(*reference),
            Change::Frontier(slot, id) => {
                self.frontier.advance(*slot, None, None);
                self.checked_branches.remove(&slot.chain());
                self.delivered_ids.insert(*slot, id.unwrap_or_default());
            }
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

/// What a subscriber that has lost no packet knows about one stream.
#[derive(Default)]
struct StreamState {
    position: StreamPosition,
    tips: FxHashMap<MemberId, MessageRef>,
    /// The last frame without its tags, and the ids that they bind.
    last_frame: (StreamPosition, Vec<u8>, Vec<MessageId>),
    /// The last decoded frame, and the contexts before and after it.
    contexts: (StreamPosition, PendingSenders, PendingSenders),
}

impl StreamState {
    /// A frame after one that was not sent has an empty context.
    fn decode_frame(&mut self, bytes: &[u8], tag_size: TagSize) -> Option<Frame> {
        let (position, (last_position, before, after)) = (Frame::peek_position(bytes)?, &mut self.contexts);
        let is_new = position != *last_position;
        if is_new {
            let is_next = position == StreamPosition { number: last_position.number + 1, ..*last_position };
            *before = if is_next { after.clone() } else { PendingSenders::default() };
        }
        let (mut frame, mut pending) = (Frame::default(), before.clone());
        frame.decode_from(bytes, tag_size, &mut pending)?;
        if is_new {
            (*last_position, *after) = (position, pending);
        }
        Some(frame)
    }
}

/// What a node has checked itself, and what it has taken from other members while it searched for pruned history.
/// Each time is that of the first such record.
#[derive(Default)]
struct VoteGrounds {
    deliveries: FxHashSet<MessageRef>,
    /// The versions with a commit vote or a delivery, and their ancestors.
    commits: BTreeMap<MessageRef, Nanos>,
    /// Echoes that were cast after the delivery of all links.
    checked_echoes: FxHashMap<MessageRef, Nanos>,
    unchecked_echoes: Vec<(MessageRef, Nanos)>,
    /// Each `prev` that lacked a vote which its successor got, with its id if the log has the successor's header.
    skipped_prevs: BTreeMap<Slot, (Option<MessageId>, Nanos)>,
}

#[derive(Default)]
pub struct Monitor {
    pub violations: Violations,
    /// The number of sent votes that were compared with the log.
    pub checked_vote_count: u64,
    /// The simulated time of the records that are being appended.
    pub time: Nanos,
    member: MemberId,
    appended: LogContent,
    durable: LogContent,
    committed_batch: u64,
    /// Changes with their batch numbers, in append order.
    unsynced: Vec<(u64, Change)>,
    /// The own originals that any process has sent. A peer may return one after a disk loss.
    sent_originals: FxHashSet<MessageRef>,
    /// Of the appended records.
    recorded: RecordedUpdates,
    /// The durable votes of earlier processes. A log need not keep them once their slot is delivered.
    former_votes: FxHashMap<MessageRef, Votes>,
    /// Of all processes.
    grounds: VoteGrounds,
    /// This process has sent a search for pruned history.
    has_searched: bool,
    /// An honest subscriber's key changes with its node key, and takes effect with the next merged frame.
    requested_keys: FxHashMap<MemberId, TagKey>,
    tag_keys: FxHashMap<MemberId, TagKey>,
    /// The stream of votes has no key. Voters and observers each have a stream of reports, with its id as the key.
    streams: BTreeMap<Option<u32>, StreamState>,
}

impl Monitor {
    pub fn new(member: MemberId) -> Self {
        Self { member, ..Self::default() }
    }

    /// Returns the monitor for a copy of this node's data directory.
    pub fn create_clone(&self) -> Self {
        let grounds = VoteGrounds { skipped_prevs: self.grounds.skipped_prevs.clone(), ..VoteGrounds::default() };
        let (sent_originals, former_votes) = (self.sent_originals.clone(), self.former_votes.clone());
        Self { sent_originals, former_votes, grounds, ..Self::new(self.member) }
    }

    /// Records that the disk was wiped or rolled back.
    pub fn handle_disk_loss(&mut self) {
        self.record_former_votes();
        self.durable = LogContent::default();
    }

    fn record_former_votes(&mut self) {
        self.durable
            .votes
            .iter()
            .for_each(|(reference, votes)| *self.former_votes.entry(*reference).or_default() |= *votes);
    }

    /// Checks that `recovered` holds every vote and delivery that the previous process was allowed to send.
    pub fn handle_start(&mut self, recovered: &Recovered) {
        self.record_former_votes();
        let previous = std::mem::take(self);
        let Self { violations, checked_vote_count, member, former_votes, sent_originals, grounds, .. } = previous;
        *self = Self {
            violations,
            checked_vote_count,
            member,
            former_votes,
            sent_originals,
            grounds,
            recorded: recovered.recorded.clone(),
            ..Self::default()
        };
        recovered.frontier.chains().for_each(|chain| self.add_change(Change::Frontier(chain.last, chain.last_id)));
        recovered.messages.iter().for_each(|header| self.add_change(Change::Message(header.clone())));
        recovered.votes.iter().for_each(|(reference, votes)| self.add_change(Change::Votes(*reference, *votes)));
        recovered.entries.values().for_each(|value| self.add_change(Change::Entry(value.clone())));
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
                if self.has_searched {
                    self.record_skipped_prev(reference, votes);
                }
                if votes.contains(Votes::ECHO) && !self.appended.has_votes(reference, Votes::ECHO) {
                    self.check_echo(reference, storage);
                }
                if votes.contains(Votes::COMMIT) {
                    self.record_commit(reference);
                }
                Change::Votes(reference, votes)
            }
            Record::Delivery(header, _) => {
                self.recorded.record_delivery(header);
                self.grounds.deliveries.insert(header.reference());
                self.record_commit(header.reference());
                Change::Frontier(header.slot(), Some(header.id()))
            }
            Record::Entry(_, Some(value)) => Change::Entry(Bytes::copy_from_slice(value)),
            Record::Discard(reference) => Change::Discard(reference),
            Record::Gap(gap) | Record::CarrierGap(gap, _) => {
                self.recorded.record_gap(gap);
                Change::Frontier(gap.last, gap.last_id)
            }
            Record::UpdateGap(gap) => return self.recorded.record_update_gap(gap),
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

    /// Call it for packets of honest peers.
    pub fn handle_packet(&mut self, packet: &Packet) {
        if packet.class == Class::Control
            && let Some(wire::Packet::FrameRequest(request)) = wire::Packet::decode(&packet.bytes)
        {
            self.requested_keys.insert(packet.sender, TagKey::new(request.tag_seed, request.tag_size));
        }
    }

    /// Checks that every vote and delivery report in `transmit` would survive a power loss.
    pub fn check_transmit(&mut self, transmit: &Transmit) {
        match transmit.class {
            Class::Vote => self.check_frame(transmit.peer, &transmit.bytes, false),
            Class::Control => match wire::Packet::decode(&transmit.bytes) {
                Some(wire::Packet::MergedFrame(merged)) => self.check_frame(transmit.peer, &merged.frame, true),
                Some(wire::Packet::Answers(answers)) => {
                    answers.iter().for_each(|answer| self.check_explicit_votes(&answer.votes));
                }
                Some(wire::Packet::Chains(references)) => {
                    self.check_explicit_votes(&Vec::from_iter(references.iter().map(|&last| (last, Votes::DELIVERED))));
                }
                Some(wire::Packet::Search(_)) => self.has_searched = true,
                Some(_) => {}
                None => self.add_violation(Promise::Liveness, format_args!("sent a malformed control packet")),
            },
            Class::Inject | Class::Push | Class::Pull | Class::Shard => {}
        }
    }

    /// Checks that an own message that the node sends would survive a power loss.
    pub fn check_sending(&mut self, sent: &Header) {
        // Only the original of a carrier must be durable, because no later process signs in the carrier's term.
        let header = sent.to_original();
        let (reference, log) = (header.reference(), &self.durable);
        let has_signature = |value: &Bytes| memchr::memmem::find(value, &header.signature()).is_some();
        if self.sent_originals.insert(reference)
            && !log.headers.contains_key(&reference)
            && !log.headers.contains_key(&sent.reference())
            && !log.entry_values.iter().rev().any(has_signature)
        {
            self.add_violation(Promise::Durability, format_args!("sent its own {reference:?} before its fsync"));
        }
    }

    fn check_frame(&mut self, peer: MemberId, bytes: &[u8], is_merged: bool) {
        if is_merged {
            self.tag_keys.extend(self.requested_keys.remove_entry(&peer));
        }
        let Some(key) = self.tag_keys.get(&peer).cloned() else { return };
        let position = Frame::peek_position(bytes).unwrap_or_default();
        let stream_key = (position.kind == StreamKind::Reports).then_some(position.stream);
        let mut stream = self.streams.remove(&stream_key).unwrap_or_default();
        let (last_position, last_body, last_ids) = &stream.last_frame;
        if !is_merged && position == *last_position {
            let mut expected = last_body.clone();
            key.append_tags(last_ids, &mut expected);
            Frame::peek_hop_delay(bytes).inspect(|&delay| Frame::append_hop_delay(&mut expected, 0, delay));
            if bytes != expected {
                self.add_violation(Promise::Consistency, format_args!("sent two different frames at {position:?}"));
            }
        } else if let Some(mut frame) = stream.decode_frame(bytes, key.size()) {
            // After a frame that was not sent, no subscriber can resolve steps until it has a merged frame.
            let is_next = position == StreamPosition { number: stream.position.number + 1, ..stream.position };
            if is_merged || is_next {
                let ids = self.check_frame_votes(&mut stream.tips, &frame, &key);
                stream.position = position;
                if !is_merged {
                    let suffix_size =
                        frame.tags.len() * key.size().byte_count() + usize::from(frame.hop_delay.is_some());
                    let mut body = bytes[..bytes.len() - suffix_size].to_vec();
                    // Without the flag of `hop_delay`, which only some subscribers get.
                    body[0] = position.kind as u8;
                    stream.last_frame = (position, body, ids);
                }
            } else {
                frame.steps = Default::default();
                self.check_frame_votes(&mut FxHashMap::default(), &frame, &key);
            }
        } else {
            self.add_violation(Promise::Liveness, format_args!("sent a malformed vote frame"));
        }
        self.streams.insert(stream_key, stream);
    }

    /// Binds the votes as a subscriber does. Returns the ids of the tags.
    fn check_frame_votes(
        &mut self,
        tips: &mut FxHashMap<MemberId, MessageRef>,
        frame: &Frame,
        key: &TagKey,
    ) -> Vec<MessageId> {
        let mut ids = Vec::new();
        for chain in &frame.chains {
            let tip = self.resolve_tag(chain.tip, frame.tags[ids.len()], key);
            ids.push(tip.id);
            tips.extend(chain.is_current.then_some((tip.slot.sender, tip)));
            self.check_branch(tip, chain.ends);
        }
        for (list_index, steps) in frame.steps.iter().enumerate() {
            for step in steps {
                let Some(tip) = tips.get_mut(&step.sender) else {
                    self.add_violation(Promise::Liveness, format_args!("sent {step:?} without a current chain"));
                    return ids;
                };
                let ends = if list_index == 0 {
                    *tip =
                        self.resolve_tag(tip.slot.with_index(tip.slot.end() + step.value), frame.tags[ids.len()], key);
                    ids.push(tip.id);
                    to_ends(frame.position.kind.tip_votes(), tip.slot.end())
                } else {
                    to_ends(Votes::KINDS[list_index], tip.slot.end().saturating_sub(step.value))
                };
                self.check_branch(*tip, ends);
            }
        }
        self.check_explicit_votes(&frame.explicit);
        ids
    }

    /// Returns the version of `slot` that has `tag`, among those with a durable vote or delivery.
    fn resolve_tag(&mut self, slot: Slot, tag: u64, key: &TagKey) -> MessageRef {
        let voted_ids = self.durable.iter_versions(slot).map(|(reference, _)| &reference.id);
        let id = self
            .durable
            .delivered_ids
            .get(&slot)
            .into_iter()
            .chain(voted_ids)
            .find(|id| key.compute_tag(id) == tag)
            .copied();
        if id.is_none() {
            self.add_violation(
                Promise::Durability,
                format_args!("sent a tag in {slot:?} that matches no durable vote"),
            );
        }
        MessageRef { slot, id: id.unwrap_or_default() }
    }

    fn check_explicit_votes(&mut self, votes: &[(MessageRef, Votes)]) {
        votes.iter().for_each(|&(reference, votes)| self.check_branch(reference, to_ends(votes, reference.slot.end())));
    }

    /// Checks the votes that `ends` states for `tip` and its ancestors, down to the first delivered slot.
    fn check_branch(&mut self, tip: MessageRef, ends: [u32; 4]) {
        let mut id = Some(tip.id);
        let to_branch = |reference: MessageRef| (reference, ends.map(|end| end.min(reference.slot.end())));
        let mut has_all_ids = true;
        for slot in (0..tip.slot.end()).rev().map(|index| tip.slot.with_index(index)) {
            let kinds = Votes::KINDS.into_iter().zip(ends).filter(|&(_, end)| end > slot.index());
            let votes = kinds.fold(Votes::NONE, |votes, (kind, _)| votes | kind);
            let (reference, log) = (id.map(|id| MessageRef { slot, id }), &self.durable);
            let delivered_id = log.delivered_ids.get(&slot).filter(|&&id| id != MessageId::default());
            let is_other_delivered = delivered_id.zip(id).is_some_and(|(delivered_id, id)| *delivered_id != id);
            self.checked_vote_count += u64::from(votes.0.count_ones());
            let checked = log.checked_branches.get(&slot.chain()).zip(reference);
            if (log.frontier.contains(slot) && !is_other_delivered)
                || checked.is_some_and(|(branches, reference)| branches.contains(&to_branch(reference)))
            {
                break;
            }
            has_all_ids &= id.is_some();
            let is_durable = reference.map_or_else(
                || log.has_slot_votes(slot, votes),
                |reference| {
                    let former = self.former_votes.get(&reference).filter(|_| is_other_delivered);
                    (*log.votes.get(&reference).unwrap_or(&Votes::NONE) | *former.unwrap_or(&Votes::NONE))
                        .contains(votes)
                },
            );
            if !is_durable && self.is_skipped_prev(slot, id) {
                return;
            } else if !is_durable {
                let (promise, problem) = match log.has_slot_votes(slot, votes) {
                    true => (Promise::Consistency, "which it cast for another version"),
                    false => (Promise::Durability, "before its fsync"),
                };
                return self
                    .add_violation(promise, format_args!("sent {votes:?} for {slot:?} with id {id:?} {problem}"));
            }
            id = reference.and_then(|reference| Some(self.appended.headers.get(&reference)?.prev()?.id));
        }
        // A header that is appended later can supply a missing id, which makes the check stricter.
        if has_all_ids {
            self.durable.checked_branches.entry(tip.slot.chain()).or_default().insert(to_branch(tip));
        }
    }

    fn check_echo(&mut self, reference: MessageRef, storage: &mut dyn Storage) {
        let log = &self.appended;
        let mut is_other_id = |cited: MessageRef| {
            storage.get_delivered_id(cited.slot).is_some_and(|id| id != cited.id)
                && storage.find_update(cited.id).is_none()
        };
        let is_recorded = |slot| self.recorded.is_below_end(slot) || self.recorded.is_below_carrier_gap(slot);
        let lacks_link = |header: &Header| header.links().any(|link| !is_recorded(link.slot));
        let is_unchecked = self.has_searched && log.headers.get(&reference).is_some_and(lacks_link);
        let lacks_echo =
            |prev: MessageRef| !log.has_votes(prev, Votes::ECHO) && !self.is_skipped_prev(prev.slot, Some(prev.id));
        let (promise, problem) = match log.headers.get(&reference) {
            None => (Promise::Durability, "without the message in its log"),
            _ if log.iter_versions(reference.slot).any(|(_, votes)| votes.contains(Votes::ECHO)) => {
                (Promise::Consistency, "after another version of that slot")
            }
            Some(header) if (lacks_link(header) && !is_unchecked) || header.links().any(&mut is_other_id) => {
                (Promise::CausalOrder, "with an undelivered link")
            }
            Some(header) if header.prev().is_some_and(|prev| lacks_echo(prev) || is_other_id(prev)) => {
                (Promise::CausalOrder, "without an echo or delivery of its prev")
            }
            Some(_) if is_unchecked => return self.grounds.unchecked_echoes.push((reference, self.time)),
            Some(_) => {
                self.grounds.checked_echoes.entry(reference).or_insert(self.time);
                return;
            }
        };
        self.add_violation(promise, format_args!("echoed {reference:?} {problem}"));
    }

    /// A decision covers all ancestors, but the first message of a chain gets its commit vote without one for its `prev`.
    fn record_commit(&mut self, reference: MessageRef) {
        let mut next = Some(reference);
        while let Some(reference) = next.filter(|reference| !self.grounds.commits.contains_key(reference)) {
            self.grounds.commits.insert(reference, self.time);
            next = self.appended.headers.get(&reference).and_then(Header::prev);
        }
    }

    fn record_skipped_prev(&mut self, MessageRef { slot, id }: MessageRef, votes: Votes) {
        let log = &self.appended;
        // Only an echo depends on a `prev` in another chain.
        let votes = if slot.index() == 0 { votes.without(Votes::READY | Votes::COMMIT) } else { votes };
        let skipped = match log.headers.get(&MessageRef { slot, id }) {
            Some(header) => {
                header.prev().filter(|&prev| !log.has_votes(prev, votes)).map(|prev| (prev.slot, Some(prev.id)))
            }
            None => (slot.index().checked_sub(1).map(|index| slot.with_index(index)))
                .filter(|&prev| !log.has_slot_votes(prev, votes))
                .map(|prev| (prev, None)),
        };
        if let Some((slot, id)) = skipped {
            let (skipped_id, _) = self.grounds.skipped_prevs.entry(slot).or_insert((None, self.time));
            *skipped_id = skipped_id.or(id);
        }
    }

    fn is_skipped_prev(&self, slot: Slot, id: Option<MessageId>) -> bool {
        let skipped_id = self.grounds.skipped_prevs.get(&slot);
        skipped_id.is_some_and(|(skipped_id, _)| skipped_id.zip(id).is_none_or(|(skipped_id, id)| skipped_id == id))
    }

    /// Checks that each skipped `prev` had an honest commit vote or delivery before the vote that skipped it, and is
    /// delivered in the end, and that an honest node had checked the links of each unchecked echo before that echo.
    /// `monitors` are those of all honest nodes.
    pub fn check_vote_grounds(monitors: &mut [&mut Self]) {
        let all_grounds = Vec::from_iter(monitors.iter_mut().map(|monitor| std::mem::take(&mut monitor.grounds)));
        let deliveries = all_grounds.iter().flat_map(|grounds| &grounds.deliveries);
        let delivered_ids = FxHashMap::from_iter(deliveries.map(|reference| (reference.slot, reference.id)));
        for (monitor, grounds) in monitors.iter_mut().zip(&all_grounds) {
            for (&slot, &(id, voted_at)) in &grounds.skipped_prevs {
                let delivered_id =
                    delivered_ids.get(&slot).filter(|&&delivered_id| id.is_none_or(|id| id == delivered_id));
                let is_committed = |&id: &MessageId| {
                    let mut times =
                        all_grounds.iter().filter_map(|grounds| grounds.commits.get(&MessageRef { slot, id }));
                    times.any(|&time| time <= voted_at)
                };
                if !delivered_id.is_some_and(is_committed) {
                    let problem = format_args!("voted without a vote for the undecided prev {id:?} in {slot:?}");
                    monitor.add_violation(Promise::Consistency, problem);
                }
            }
            for (reference, echoed_at) in &grounds.unchecked_echoes {
                let mut times = all_grounds.iter().filter_map(|grounds| grounds.checked_echoes.get(reference));
                if !times.any(|time| time <= echoed_at) {
                    let problem = format_args!("echoed {reference:?} before an honest node had checked its links");
                    monitor.add_violation(Promise::CausalOrder, problem);
                }
            }
        }
    }

    fn add_change(&mut self, change: Change) {
        self.appended.apply_change(&change);
        self.unsynced.push((self.committed_batch + 1, change));
    }

    fn add_violation(&mut self, promise: Promise, problem: std::fmt::Arguments) {
        self.violations.add(promise, format_args!("node {} {problem}", self.member));
    }
}

fn to_ends(votes: Votes, end: u32) -> [u32; 4] {
    Votes::KINDS.map(|kind| if votes.contains(kind) { end } else { 0 })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn grounds_must_precede_the_vote_that_relies_on_them() {
        for (checked_at, expected_count) in [(1, 0), (3, 2)] {
            let (mut searching, mut other, reference) = (Monitor::default(), Monitor::default(), MessageRef::default());
            searching.grounds.skipped_prevs.insert(reference.slot, (Some(reference.id), 2));
            searching.grounds.unchecked_echoes.push((reference, 2));
            other.time = checked_at;
            other.record_commit(reference);
            other.grounds.deliveries.insert(reference);
            other.grounds.checked_echoes.insert(reference, checked_at);
            Monitor::check_vote_grounds(&mut [&mut searching, &mut other]);
            assert_eq!(searching.violations.examples.len(), expected_count, "checked_at {checked_at}");
        }
    }
}
