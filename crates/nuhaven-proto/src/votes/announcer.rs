//! Encodes this node's durable votes and deliveries as frames for its subscribers.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use smallvec::SmallVec;

use crate::durability::Durable;
use crate::member_table::MemberTable;
use crate::mix::mix;
use crate::prefetch::prefetch_value;
use crate::types::{Class, MemberId, MessageId, MessageRef, Slot, Transmit, Votes};
use crate::votes::{Announcement, Branch};
use crate::wire::{ChainVotes, Frame, FrameRequest, MAX_FRAME_PARTS, MergedFrame, Packet};
use crate::wire::{PendingSenders, Step, StreamKind, StreamPosition, TagKey};

/// An element takes at most 44 bytes, so a part fits in a packet.
const MAX_PART_ELEMENTS: usize = 2048;
/// A larger frame would need many datagrams, none of which is repaired. Subscribers get a merged frame instead.
const MAX_FRAME_SIZE: usize = 32 << 10;

/// The announced state of a chain.
#[derive(Default)]
struct Entry {
    chain: Slot,
    branch: Option<Branch>,
    explicit: Vec<(MessageRef, Votes)>,
    /// The sender's steps refer to this chain.
    is_current: bool,
    /// The end of the last [`Announcement::ready_prefix`].
    tagged_ready_end: u32,
    frame_number: u64,
}

fn retire_entry(entries: &mut [Entry], chain: Slot) {
    if let Ok(index) = entries.binary_search_by_key(&chain, |entry| entry.chain) {
        entries[index].is_current = false;
    }
}

/// A frame without tags, and the ids that they bind.
#[derive(Default)]
struct Draft {
    frame: Frame,
    chain_ids: Vec<MessageId>,
    step_ids: Vec<MessageId>,
}

impl Draft {
    fn push_branch(&mut self, Branch { tip, ends }: Branch, is_current: bool) {
        self.frame.chains.push(ChainVotes { tip: tip.slot, ends, is_current });
        self.chain_ids.push(tip.id);
    }

    fn count_elements(&self) -> usize {
        self.frame.chains.len() + self.frame.steps.iter().map(Vec::len).sum::<usize>() + self.frame.explicit.len()
    }

    fn append_tags(&self, key: &TagKey, buffer: &mut Vec<u8>) {
        key.append_tags(&self.chain_ids, buffer);
        key.append_tags(&self.step_ids, buffer);
    }
}

struct Stream {
    position: StreamPosition,
    /// Each sender's chains in ascending order.
    entries: MemberTable<SmallVec<[Entry; 1]>>,
    /// The only chain of each sender whose entry can be current.
    current_chains: MemberTable<Slot>,
    /// The context after the frame at `position`.
    pending: PendingSenders,
}

impl Stream {
    fn new(kind: StreamKind, stream: u32) -> Self {
        let (entries, current_chains, pending) = Default::default();
        Self { position: StreamPosition { kind, stream, number: 1 }, entries, current_chains, pending }
    }

    fn update_entry(
        &mut self,
        draft: &mut Draft,
        chain: Slot,
        branch: Option<Branch>,
        ready_prefix: Option<Branch>,
        explicit: &[(MessageRef, Votes)],
    ) {
        let (sender, entries, element_count) = (chain.sender, &mut self.entries[chain.sender], draft.count_elements());
        let index = entries.binary_search_by_key(&chain, |entry| entry.chain).unwrap_or_else(|index| {
            entries.insert(index, Entry { chain, ..Entry::default() });
            index
        });
        match (entries[index].branch, branch) {
            (old, new) if old == new => {}
            // A tip step states an echo, or in a stream of reports every vote.
            (Some(old), Some(new))
                if entries[index].is_current
                    && (old.tip == new.tip || (new.tip.slot > old.tip.slot && new.ends[0] == new.tip.slot.end())) =>
            {
                if new.tip != old.tip {
                    draft.frame.steps[0].push(Step { sender, value: new.tip.slot.index() - old.tip.slot.end() });
                    draft.step_ids.push(new.tip.id);
                }
                for kind in
                    (1..3).filter(|&kind| self.position.kind == StreamKind::Votes && new.ends[kind] > old.ends[kind])
                {
                    draft.frame.steps[kind].push(Step { sender, value: new.tip.slot.end() - new.ends[kind] });
                }
                // An echo after a ready vote is rare. It no longer matters once this node has committed.
                if new.tip == old.tip && new.ends[0] > old.ends[0].max(new.ends[2]) {
                    draft.push_branch(new, true);
                }
            }
            (_, Some(new)) => {
                if index + 1 == entries.len() {
                    retire_entry(entries, std::mem::replace(&mut self.current_chains[sender], chain));
                    entries[index].is_current = true;
                }
                draft.push_branch(new, entries[index].is_current);
            }
            (_, None) => {}
        }
        let entry = &mut entries[index];
        let ready_end = ready_prefix.map_or(0, |prefix| prefix.tip.slot.end());
        if let Some(prefix) = ready_prefix.filter(|_| ready_end > entry.tagged_ready_end) {
            entry.tagged_ready_end = ready_end;
            draft.push_branch(prefix, false);
        }
        draft.frame.explicit.extend(explicit.iter().filter(|vote| !entry.explicit.contains(vote)));
        entry.branch = branch;
        explicit.clone_into(&mut entry.explicit);
        if draft.count_elements() > element_count {
            entry.frame_number = self.position.number + 1;
        }
    }

    /// Steps are applied after a frame's chains, so a sender's current chain gets none in the frame that replaces it.
    fn retire_replaced_chains(&mut self, announcements: &[Announcement]) {
        for pair in announcements.windows(2).filter(|pair| pair[0].chain.sender == pair[1].chain.sender) {
            retire_entry(&mut self.entries[pair[0].chain.sender], pair[0].chain);
        }
    }

    fn merge_frames(&self, since_number: u64) -> Vec<Draft> {
        let mut drafts = vec![Draft::default()];
        // A stream of reports has only tip steps, whose encoding needs no context.
        drafts[0].frame.snapshot = (self.position.kind == StreamKind::Votes).then(|| self.pending.clone());
        for entry in self.entries.values().flatten().filter(|entry| entry.frame_number > since_number) {
            for vote in entry.branch.map(Ok).into_iter().chain(entry.explicit.iter().map(Err)) {
                if drafts.last().is_some_and(|draft| draft.count_elements() == MAX_PART_ELEMENTS) {
                    drafts.push(Draft::default());
                }
                let draft = drafts.last_mut().expect("drafts starts with one element");
                match vote {
                    Ok(branch) => draft.push_branch(branch, entry.is_current),
                    Err(&vote) => draft.frame.explicit.push(vote),
                }
            }
        }
        drafts
    }
}

struct Subscriber {
    kind: StreamKind,
    key: TagKey,
    accepts_hop_delay: bool,
    renewed_at: Duration,
}

pub struct Announcer {
    streams: [Stream; 2],
    subscribers: BTreeMap<MemberId, Subscriber>,
    /// Votes have changed without a frame being sent.
    has_unsent_votes: bool,
    /// The size of the last frames, for all subscribers together.
    pub last_byte_count: usize,
    pub last_element_count: usize,
    /// The slots that the tip steps of the last frame have covered besides their tips.
    pub last_ancestor_count: u32,
    /// See [`Frame::delivered_count`].
    pub delivered_count: u64,
    /// See [`Frame::hop_delay`].
    pub hop_delay: Duration,
}

impl Announcer {
    pub fn new(stream: u32) -> Self {
        let streams = [StreamKind::Votes, StreamKind::Reports].map(|kind| Stream::new(kind, stream));
        Self {
            streams,
            subscribers: BTreeMap::new(),
            has_unsent_votes: false,
            last_byte_count: 0,
            last_element_count: 0,
            last_ancestor_count: 0,
            delivered_count: 0,
            hop_delay: Duration::ZERO,
        }
    }

    /// Identifies this process.
    pub fn stream(&self) -> u32 {
        self.streams[StreamKind::Reports as usize].position.stream
    }

    pub fn subscriber_count(&self) -> usize {
        self.subscribers.len()
    }

    pub fn is_subscriber(&self, peer: MemberId) -> bool {
        self.subscribers.contains_key(&peer)
    }

    pub fn has_unsent_votes(&self) -> bool {
        self.has_unsent_votes
    }

    /// Returns the last frame of the stream that `peer` subscribes to.
    pub fn renew_subscription(&mut self, now: Duration, peer: MemberId) -> Option<StreamPosition> {
        let subscriber = self.subscribers.get_mut(&peer)?;
        subscriber.renewed_at = now;
        Some(self.streams[subscriber.kind as usize].position)
    }

    pub fn unsubscribe(&mut self, peer: MemberId, kind: StreamKind) {
        self.subscribers.extract_if(peer..=peer, |_, subscriber| subscriber.kind == kind).count();
    }

    /// Removes the subscriptions that were last renewed before `cutoff`, and the closed chains that have a successor.
    pub fn remove_expired(&mut self, cutoff: Duration, is_chain_closed: impl Fn(Slot) -> bool) {
        self.subscribers.retain(|_, subscriber| subscriber.renewed_at >= cutoff);
        for entries in self.streams.iter_mut().flat_map(|stream| stream.entries.values_mut()) {
            if let [_, .., Entry { chain: last, .. }] = entries[..] {
                entries.retain(|entry| entry.chain == last || !is_chain_closed(entry.chain));
            }
        }
    }

    pub fn retain_subscribers(&mut self, is_member: impl Fn(MemberId) -> bool) {
        self.subscribers.retain(|&member, _| is_member(member));
    }

    /// Subscribes `peer`, and returns the parts of its merged frame.
    pub fn handle_request(&mut self, now: Duration, peer: MemberId, request: &FrameRequest) -> Vec<Packet> {
        let (kind, key) = (request.since.kind, TagKey::new(request.tag_seed, request.tag_size));
        let stream = &self.streams[kind as usize];
        let is_known = request.since.stream == stream.position.stream && request.since.number <= stream.position.number;
        let since_number = if is_known { request.since.number } else { 0 };
        let mut drafts = stream.merge_frames(since_number);
        drafts.truncate(MAX_FRAME_PARTS.into());
        let part_count = drafts.len() as u8;
        let encode_part = |(part_index, mut draft): (u8, Draft)| {
            (draft.frame.position, draft.frame.delivered_count) = (stream.position, self.delivered_count);
            let mut frame = draft.frame.encode_body();
            draft.append_tags(&key, &mut frame);
            Packet::MergedFrame(MergedFrame { since_number, part_index, part_count, frame: frame.into() })
        };
        let packets = (0..).zip(drafts).map(encode_part).collect();
        self.subscribers
            .insert(peer, Subscriber { kind, key, accepts_hop_delay: request.accepts_hop_delay, renewed_at: now });
        packets
    }

    /// Sends the next frame of each stream. Without `is_voting`, the stream of votes advances but is not sent, so that
    /// subscribers request its changes when they get the next frame.
    pub fn send_frames(
        &mut self,
        now: Duration,
        announcements: Durable<Vec<Announcement>>,
        is_voting: bool,
        transmits: &mut Vec<Transmit>,
    ) {
        self.send_durable_frames(now, announcements.into_inner(), is_voting, transmits);
    }

    /// Sends as one frame the reports that `source` has sent after its frame `copied_number`, and advances that number.
    pub(super) fn copy_reports(
        &mut self,
        now: Duration,
        source: &Self,
        copied_number: &mut u64,
        transmits: &mut Vec<Transmit>,
    ) {
        let reports = &source.streams[StreamKind::Reports as usize];
        let since_number = std::mem::replace(copied_number, reports.position.number);
        (self.delivered_count, self.hop_delay) = (source.delivered_count, source.hop_delay);
        if since_number < reports.position.number {
            let entries = reports.entries.values().flatten().filter(|entry| entry.frame_number > since_number);
            let to_announcement =
                |entry: &Entry| Announcement { chain: entry.chain, delivered: entry.branch, ..Default::default() };
            self.send_durable_frames(now, entries.map(to_announcement).collect(), false, transmits);
        }
    }

    fn send_durable_frames(
        &mut self,
        now: Duration,
        announcements: Vec<Announcement>,
        is_voting: bool,
        transmits: &mut Vec<Transmit>,
    ) {
        (self.last_byte_count, self.last_element_count) = (0, announcements.len());
        for stream in &mut self.streams {
            let (kind, mut draft) = (stream.position.kind, Draft::default());
            announcements.iter().for_each(|announcement| prefetch_value(&stream.entries[announcement.chain.sender]));
            stream.retire_replaced_chains(&announcements);
            for Announcement { chain, delivered, branch, ready_prefix, explicit, .. } in &announcements {
                match kind {
                    StreamKind::Votes => stream.update_entry(&mut draft, *chain, *branch, *ready_prefix, explicit),
                    StreamKind::Reports if delivered.is_some() => {
                        stream.update_entry(&mut draft, *chain, *delivered, None, &[])
                    }
                    StreamKind::Reports => {}
                }
            }
            let is_votes = kind == StreamKind::Votes;
            if is_votes {
                self.last_ancestor_count = draft.frame.steps[0].iter().map(|step| step.value).sum();
            }
            let restarts_stream = is_votes && announcements.iter().any(|announcement| announcement.restarts_stream);
            if draft.count_elements() == 0 && !restarts_stream && !(is_votes && self.has_unsent_votes) {
                continue;
            }
            stream.position.number += 1;
            (draft.frame.position, draft.frame.delivered_count) = (stream.position, self.delivered_count);
            draft.frame.sent_at_ms = now.as_millis() as u16;
            let mut body = draft.frame.encode_next_body(&mut stream.pending);
            if restarts_stream {
                stream.position.stream = mix(u64::from(stream.position.stream) + 1) as u32;
            }
            if restarts_stream || body.len() + 8 * (draft.chain_ids.len() + draft.step_ids.len()) > MAX_FRAME_SIZE {
                // An empty frame after a skipped number makes every subscriber request a merged frame.
                stream.position.number += 1;
                draft = Draft {
                    frame: Frame {
                        position: stream.position,
                        delivered_count: self.delivered_count,
                        sent_at_ms: draft.frame.sent_at_ms,
                        ..Frame::default()
                    },
                    ..Draft::default()
                };
                (body, stream.pending) = (draft.frame.encode_body(), PendingSenders::default());
            }
            if is_votes {
                self.has_unsent_votes = !is_voting;
            }
            if is_voting || !is_votes {
                let subscribers = self.subscribers.iter().filter(|(_, subscriber)| subscriber.kind == kind);
                self.last_byte_count += send_frame(&draft, &body, self.hop_delay, subscribers, transmits);
            } else {
                // No subscriber has the context of an unsent frame, so it may be dropped with its obsolete senders.
                stream.pending = PendingSenders::default();
            }
        }
    }
}

/// Returns the bytes of all copies, which share one allocation.
fn send_frame<'a>(
    draft: &Draft,
    body: &[u8],
    hop_delay: Duration,
    subscribers: impl Iterator<Item = (&'a MemberId, &'a Subscriber)> + Clone,
    transmits: &mut Vec<Transmit>,
) -> usize {
    let tag_count = draft.chain_ids.len() + draft.step_ids.len();
    let get_size = |subscriber: &Subscriber| {
        body.len() + tag_count * subscriber.key.size().byte_count() + usize::from(subscriber.accepts_hop_delay)
    };
    let mut buffer = Vec::with_capacity(subscribers.clone().map(|(_, subscriber)| get_size(subscriber)).sum());
    for (_, subscriber) in subscribers.clone() {
        let offset = buffer.len();
        buffer.extend_from_slice(body);
        draft.append_tags(&subscriber.key, &mut buffer);
        if subscriber.accepts_hop_delay {
            Frame::append_hop_delay(&mut buffer, offset, hop_delay);
        }
    }
    let (byte_count, mut buffer) = (buffer.len(), Bytes::from(buffer));
    for (&peer, subscriber) in subscribers {
        transmits.push(Transmit { peer, class: Class::Vote, bytes: buffer.split_to(get_size(subscriber)) });
    }
    byte_count
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::create_slot;
    use crate::wire::TagSize;

    #[test]
    fn subscriber_of_release_0_9_gets_frames_without_the_hop_delay() {
        let (tag_size, delay, mut transmits) = (TagSize::Long, Duration::from_millis(160), Vec::new());
        let request = FrameRequest { since: Default::default(), tag_seed: [0; 16], tag_size, accepts_hop_delay: true };
        let bytes = Packet::FrameRequest(request).encode();
        let mut announcer = Announcer { hop_delay: delay, ..Announcer::new(1) };
        for (peer, size) in [(MemberId(1), bytes.len()), (MemberId(2), bytes.len() - 1)] {
            let Some(Packet::FrameRequest(request)) = Packet::decode(&bytes[..size]) else { panic!("size {size}") };
            announcer.handle_request(Duration::ZERO, peer, &request);
        }
        let tip = MessageRef { slot: create_slot(1, 1, 0), id: MessageId::default() };
        let announcement =
            Announcement { chain: tip.slot, branch: Some(Branch { tip, ends: [1, 0, 0, 0] }), ..Default::default() };
        announcer.send_frames(Duration::ZERO, Durable::assume(vec![announcement]), true, &mut transmits);
        let [new, old] = [0, 1].map(|index| Frame::decode(&transmits[index].bytes, tag_size).unwrap());
        assert_eq!((new.hop_delay, transmits[1].bytes[0]), (Some(delay), StreamKind::Votes as u8));
        assert_eq!(old, Frame { hop_delay: None, ..new });
    }
}
