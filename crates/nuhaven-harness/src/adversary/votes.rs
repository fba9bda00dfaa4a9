//! Crafted vote frames. Each peer has its own stream, so different peers can get different votes.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use nuhaven_proto::types::{MemberId, MessageRef, Now, Votes};
use nuhaven_proto::wire::{
    Bitmap, GROUP_SIZE, MAX_FRAME_ENTRIES, MAX_RETAINED_ENTRIES, Name, Nonce, Packet, TagKey, VoteFrame, VoteQuery,
    VoteReply, build_bitmap, encode_names, hash_group,
};

pub const ALL_VOTES: Votes = Votes(Votes::ECHO.0 | Votes::READY.0 | Votes::COMMIT.0);
/// Frames per peer whose explicit ids can be served.
const MAX_RETAINED_BATCHES: usize = 32;
const SALT: Nonce = [0; 8];

/// The same votes for a list of versions, encoded once for all peers.
pub struct VoteBatch {
    entries: Vec<MessageRef>,
    votes: Votes,
    names: Vec<u8>,
    tags: OnceLock<Vec<u8>>,
    bits: Vec<u8>,
}

impl VoteBatch {
    pub fn new(mut entries: Vec<MessageRef>, votes: Votes) -> Arc<Self> {
        entries.sort_unstable();
        entries.dedup();
        entries.truncate(MAX_FRAME_ENTRIES);
        Arc::new(Self {
            votes,
            names: encode_names(entries.iter().map(|entry| Name::from_slot(entry.slot))),
            tags: OnceLock::new(),
            bits: build_bitmap(&Vec::from_iter(0..entries.len() as u64)).1,
            entries,
        })
    }
}

#[derive(Default)]
pub struct VoteStreams {
    subscribers: BTreeSet<MemberId>,
    streams: BTreeMap<MemberId, Stream>,
}

#[derive(Default)]
struct Stream {
    id: Nonce,
    next_number: u64,
    next_entry: u64,
    /// The latest batches, each with the number of its first entry.
    batches: VecDeque<(u64, Arc<VoteBatch>)>,
}

impl VoteStreams {
    pub fn add_subscriber(&mut self, peer: MemberId) {
        self.subscribers.insert(peer);
    }

    pub fn is_subscriber(&self, peer: MemberId) -> bool {
        self.subscribers.contains(&peer)
    }

    pub fn list_subscribers(&self) -> Vec<MemberId> {
        self.subscribers.iter().copied().collect()
    }

    /// Makes later frames look like those of another process.
    pub fn restart_streams(&mut self) {
        self.streams.clear();
    }

    pub fn encode_frame(&mut self, now: Now, peer: MemberId, batch: &Arc<VoteBatch>, tag_size: usize) -> Bytes {
        let create_stream = || Stream { id: now.unix_micros.to_le_bytes(), ..Stream::default() };
        let stream = self.streams.entry(peer).or_insert_with(create_stream);
        let (number, first_entry) = (stream.next_number, stream.next_entry);
        stream.next_number += 1;
        stream.next_entry += batch.entries.len() as u64;
        stream.batches.push_front((first_entry, batch.clone()));
        stream.batches.truncate(MAX_RETAINED_BATCHES);
        let bitmap = Bitmap { first_entry, bits: &batch.bits };
        let frame = VoteFrame {
            stream: stream.id,
            number,
            tag_seed: SALT,
            first_entry,
            // The maximum makes the receiver hold as much state as the format allows.
            retained_entries: first_entry.min((MAX_RETAINED_ENTRIES - batch.entries.len()) as u64) as u16,
            names: &batch.names,
            tags: batch.tags.get_or_init(|| {
                TagKey::from_seed(SALT)
                    .encode_tags(&Vec::from_iter(batch.entries.iter().map(|entry| entry.id)), tag_size)
            }),
            bitmaps: [Votes::ECHO, Votes::READY, Votes::COMMIT]
                .map(|kind| if batch.votes.contains(kind) { bitmap } else { Bitmap::default() }),
        };
        frame.encode()
    }

    /// Returns the reply to an entry request, if the entries belong to a retained batch.
    pub fn find_entries(&self, peer: MemberId, first_entry: u64, count: u8) -> Option<Packet> {
        let stream = self.streams.get(&peer)?;
        let (batch_start, batch) = stream.batches.iter().find(|(batch_start, _)| *batch_start <= first_entry)?;
        let entries = batch.entries.get((first_entry - batch_start) as usize..)?.get(..count.into())?.to_vec();
        Some(Packet::EntryReply { stream: stream.id, first_entry, entries })
    }
}

/// Returns a reply to `query` that claims every vote for, and the delivery of, each of `versions`.
pub fn create_vote_reply(query: &VoteQuery, versions: impl IntoIterator<Item = MessageRef>) -> Packet {
    let slot_count = if query.is_explicit { 0 } else { query.slots.len() };
    Packet::VoteReply(VoteReply {
        salt: query.salt,
        votes: vec![Votes::NONE; slot_count],
        hashes: vec![hash_group(query.salt, &[]); slot_count.div_ceil(GROUP_SIZE)],
        explicit: versions.into_iter().map(|version| (version, ALL_VOTES | Votes::DELIVERED)).collect(),
    })
}
