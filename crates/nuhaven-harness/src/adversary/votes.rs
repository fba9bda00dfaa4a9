//! Crafted vote frames. Each peer has its own stream, so different peers can get different votes.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use nuhaven_proto::types::{Class, MemberId, MessageId, MessageRef, Transmit, Votes};
use nuhaven_proto::wire::{Answer, ChainVotes, Frame, FrameRequest, MergedFrame, Packet, StreamPosition, TagKey};

pub const ALL_VOTES: Votes = Votes(Votes::ECHO.0 | Votes::READY.0 | Votes::COMMIT.0);
/// So many versions fit in a packet with both a tag and an explicit id.
pub const MAX_BATCH_SIZE: usize = 1024;
/// Frames per peer that are sent again after a loss.
const MAX_RETAINED_BATCHES: usize = 8;
/// Makes every subscriber appear to be behind. A voter without frames has the opposite effect.
const FALSE_DELIVERED_COUNT: u64 = 1 << 55;

/// How a batch names its versions.
#[derive(Clone, Copy, PartialEq)]
pub enum Binding {
    Tag,
    /// An explicit id counts in a slot with several versions too.
    TagAndId,
}

/// The content of a frame, encoded once for all peers.
pub struct VoteBatch {
    /// What follows the position and the delivered count.
    body: Vec<u8>,
    tagged_ids: Vec<MessageId>,
}

impl VoteBatch {
    /// The same `votes` for each of `versions` and its ancestors.
    pub fn new(mut versions: Vec<MessageRef>, votes: Votes, binding: Binding) -> Arc<Self> {
        versions.sort_unstable();
        versions.dedup();
        versions.truncate(MAX_BATCH_SIZE);
        let explicit = versions.iter().filter(|_| binding == Binding::TagAndId);
        let frame = Frame {
            chains: versions.iter().map(|version| create_chain_votes(version, votes)).collect(),
            explicit: explicit.map(|&version| (version, votes)).collect(),
            ..Frame::default()
        };
        Self::from_frame(&frame, versions.iter().map(|version| version.id).collect())
    }

    /// `tagged_ids` has one id for each chain and tip step of `frame`.
    pub fn from_frame(frame: &Frame, tagged_ids: Vec<MessageId>) -> Arc<Self> {
        Arc::new(Self {
            body: frame.encode_body().split_off(encode_prefix(frame.position, frame.delivered_count).len()),
            tagged_ids,
        })
    }

    fn encode_frame(&self, position: StreamPosition, key: &TagKey) -> Bytes {
        let mut buffer = encode_prefix(position, FALSE_DELIVERED_COUNT);
        buffer.extend(&self.body);
        key.append_tags(&self.tagged_ids, &mut buffer);
        buffer.into()
    }
}

pub fn create_chain_votes(tip: &MessageRef, votes: Votes) -> ChainVotes {
    let ends = Votes::KINDS.map(|kind| if votes.contains(kind) { tip.slot.end() } else { 0 });
    ChainVotes { tip: tip.slot, ends, is_current: true }
}

fn encode_prefix(position: StreamPosition, delivered_count: u64) -> Vec<u8> {
    /// An empty frame ends with one byte each for its chains, steps and explicit votes.
    const LIST_COUNT: usize = 3;
    let mut buffer = Frame { position, delivered_count, ..Frame::default() }.encode_body();
    buffer.truncate(buffer.len() - LIST_COUNT);
    buffer
}

#[derive(Default)]
pub struct VoteStreams {
    streams: BTreeMap<MemberId, Stream>,
    next_stream_id: u32,
}

#[derive(Default)]
struct Stream {
    /// `None` toward a peer that has never subscribed.
    key: Option<TagKey>,
    position: StreamPosition,
    /// The `since` of an unanswered request. A node without votes answers none.
    request: Option<StreamPosition>,
    /// The latest batches, oldest first.
    batches: VecDeque<Arc<VoteBatch>>,
}

impl Stream {
    /// Answers the open request, with one part for each of `batches`.
    fn encode_merged_frame(&mut self, peer: MemberId, batches: &[Arc<VoteBatch>]) -> Vec<Transmit> {
        let (since_number, Some(key)) = (self.get_since_number(), &self.key) else { return Vec::new() };
        self.request = None;
        let encode_part = |(part_index, batch): (u8, &Arc<VoteBatch>)| {
            let (part_count, frame) = (batches.len() as u8, batch.encode_frame(self.position, key));
            let packet = Packet::MergedFrame(MergedFrame { since_number, part_index, part_count, frame });
            Transmit { peer, class: Class::Control, bytes: packet.encode() }
        };
        (0..).zip(batches).map(encode_part).collect()
    }

    fn get_since_number(&self) -> u64 {
        self.request.filter(|since| since.stream == self.position.stream).map_or(0, |since| since.number)
    }

    fn repeat_lost_batches(&mut self, peer: MemberId) -> Vec<Transmit> {
        let lost_count = self.position.number.saturating_sub(self.get_since_number()).max(1) as usize;
        let lost: Vec<_> = self.batches.range(self.batches.len().saturating_sub(lost_count)..).cloned().collect();
        if lost.is_empty() { Vec::new() } else { self.encode_merged_frame(peer, &lost) }
    }
}

impl VoteStreams {
    pub fn list_subscribers(&self) -> Vec<MemberId> {
        self.streams.iter().filter(|(_, stream)| stream.key.is_some()).map(|(&peer, _)| peer).collect()
    }

    pub fn get_position(&self, peer: MemberId) -> Option<StreamPosition> {
        Some(self.streams.get(&peer)?.position)
    }

    /// Makes later frames look like those of another process.
    pub fn restart_streams(&mut self, stream_id: u32) {
        self.next_stream_id = stream_id;
        self.streams.values_mut().for_each(|stream| stream.position.stream = stream_id);
    }

    /// Subscribes `peer`, and returns the merged frame if there are votes for one.
    pub fn handle_request(&mut self, peer: MemberId, request: &FrameRequest) -> Vec<Transmit> {
        let stream = self.get_stream(peer);
        (stream.position.kind, stream.request) = (request.since.kind, Some(request.since));
        stream.key = Some(TagKey::new(request.tag_seed, request.tag_size));
        stream.repeat_lost_batches(peer)
    }

    /// Returns `batch` as the next frame, or within a merged frame if `peer` waits for one.
    pub fn encode_batch(&mut self, peer: MemberId, batch: &Arc<VoteBatch>) -> Vec<Transmit> {
        let stream = self.get_stream(peer);
        stream.position.number += 1;
        if stream.batches.len() == MAX_RETAINED_BATCHES {
            stream.batches.pop_front();
        }
        stream.batches.push_back(batch.clone());
        if stream.request.is_some() {
            return stream.repeat_lost_batches(peer);
        }
        let bytes = batch.encode_frame(stream.position, stream.key.as_ref().unwrap_or(&TagKey::default()));
        vec![Transmit { peer, class: Class::Vote, bytes }]
    }

    /// Returns a merged frame of `parts`, and a frame after a skipped number, which makes `peer` request the next.
    pub fn encode_flood(&mut self, peer: MemberId, parts: &[Arc<VoteBatch>]) -> Vec<Transmit> {
        let stream = self.get_stream(peer);
        stream.position.number += 1;
        let mut transmits = stream.encode_merged_frame(peer, parts);
        stream.position.number += 2;
        let bytes = Frame { position: stream.position, ..Frame::default() }.encode_body().into();
        transmits.push(Transmit { peer, class: Class::Vote, bytes });
        transmits
    }

    fn get_stream(&mut self, peer: MemberId) -> &mut Stream {
        let position = StreamPosition { stream: self.next_stream_id, ..StreamPosition::default() };
        self.streams.entry(peer).or_insert_with(|| Stream { position, ..Stream::default() })
    }
}

/// Returns answers that claim every vote for, and the delivery of, each of `versions`.
pub fn create_answers(versions: impl IntoIterator<Item = MessageRef>) -> Packet {
    let create_answer =
        |version: MessageRef| Answer { slot: version.slot, votes: vec![(version, Votes::ALL)], floor: None };
    Packet::Answers(versions.into_iter().map(create_answer).collect())
}
