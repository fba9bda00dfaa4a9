//! Sends this node's durable votes to its subscribers.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use rand::RngExt;

use super::Engine;
use super::tally::Handle;
use crate::types::{Class, MemberId, MessageId, MessageRef, Transmit, Votes};
use crate::wire::{
    self, Bitmap, GROUP_SIZE, MAX_FRAME_ENTRIES, MAX_RETAINED_ENTRIES, Name, Nonce, Packet, TagKey, VoteFrame,
};

/// A later vote for an entry older than this introduces it again, which bounds every subscriber's memory.
const MIN_ENTRY_LIFETIME: Duration = Duration::from_millis(1500);
pub const MAX_RETAINED_FRAMES: usize = 32;
const SUBSCRIPTION_LIFETIME: Duration = Duration::from_secs(900);
const MIN_VOTE_INTERVAL: Duration = Duration::from_millis(50);
/// The interval at [`FULL_SAMPLE_SIZE`] and above.
const FULL_VOTE_INTERVAL: Duration = Duration::from_millis(125);
const FULL_SAMPLE_SIZE: u32 = 512;
const MAX_VOTE_INTERVAL: Duration = Duration::from_secs(2);
/// Approximate IP, UDP and transport bytes per packet.
const PACKET_OVERHEAD: usize = 64;

/// The part of a frame that is equal for all subscribers.
struct SharedFrame {
    number: u64,
    first_entry: u64,
    retained_entries: u16,
    names: Vec<u8>,
    ids: Vec<MessageId>,
    bitmaps: [(u64, Vec<u8>); 3],
}

#[derive(Default)]
pub struct Announcer {
    /// At most one per member.
    tag_keys: BTreeMap<MemberId, TagKey>,
    pub stream: Nonce,
    /// Expiry time by subscriber.
    pub subscribers: BTreeMap<MemberId, Duration>,
    pub unsent: Vec<(Handle, Votes)>,
    next_entry: u64,
    /// The most recent entries, ending at `next_entry`.
    entries: VecDeque<MessageRef>,
    next_frame: u64,
    /// The most recent frames, ending at `next_frame`: send time, first entry and encoding.
    frames: VecDeque<(Duration, u64, SharedFrame)>,
    /// The time that the last frame needed on two thirds of the uplink.
    transmission_time: Duration,
}

impl Engine {
    pub(super) fn vote_interval(&self) -> Duration {
        self.settings.vote_interval.unwrap_or_else(|| {
            let sample_size = u32::from(self.thresholds().sample_size).min(FULL_SAMPLE_SIZE);
            let interval =
                MIN_VOTE_INTERVAL + (FULL_VOTE_INTERVAL - MIN_VOTE_INTERVAL) * sample_size / FULL_SAMPLE_SIZE;
            self.announcer.transmission_time.clamp(interval, MAX_VOTE_INTERVAL)
        })
    }

    pub(super) fn set_subscription(&mut self, peer: MemberId, is_subscribed: bool) {
        if is_subscribed {
            self.announcer.subscribers.insert(peer, self.now + SUBSCRIPTION_LIFETIME);
        } else {
            self.announcer.subscribers.remove(&peer);
        }
    }

    pub(super) fn send_frames(&mut self) {
        let mut votes = std::mem::take(&mut self.announcer.unsent);
        votes.retain(|&(handle, _)| self.table.contains(handle));
        self.announcer.subscribers.retain(|_, expires_at| *expires_at > self.now);
        self.liveness.sent_frame_count += 1;
        let mut byte_count = 0;
        for votes in votes.chunks(MAX_FRAME_ENTRIES) {
            self.build_frame(votes);
            for peer in self.announcer.subscribers.keys().copied().collect::<Vec<_>>() {
                let bytes = self.encode_frame(peer, self.announcer.frames.len() - 1);
                byte_count += bytes.len() + PACKET_OVERHEAD;
                self.output.transmits.push(Transmit { peer, class: Class::Vote, bytes });
            }
        }
        let seconds = 1.5 * byte_count as f64 / self.settings.uplink_bytes_per_second as f64;
        self.announcer.transmission_time = Duration::from_secs_f64(seconds);
    }

    fn encode_frame(&mut self, peer: MemberId, frame_index: usize) -> Bytes {
        let frame = &self.announcer.frames[frame_index].2;
        let key = self.announcer.tag_keys.entry(peer).or_insert_with(|| TagKey::from_seed(self.rng.random()));
        VoteFrame {
            stream: self.announcer.stream,
            number: frame.number,
            tag_seed: key.seed,
            first_entry: frame.first_entry,
            retained_entries: frame.retained_entries,
            names: &frame.names,
            tags: &key.encode_tags(&frame.ids, wire::get_tag_size(self.roster.members.len())),
            bitmaps: frame.bitmaps.each_ref().map(|(first_entry, bits)| Bitmap { first_entry: *first_entry, bits }),
        }
        .encode()
    }

    fn build_frame(&mut self, votes: &[(Handle, Votes)]) {
        let first_entry = self.announcer.next_entry;
        let lifetime = MIN_ENTRY_LIFETIME.max(self.vote_interval() * 8);
        let oldest_frame = self.announcer.frames.iter().find(|(sent_at, ..)| *sent_at + lifetime > self.now);
        let oldest_entry = oldest_frame
            .map_or(first_entry, |&(_, entry, _)| entry)
            .max(first_entry.saturating_sub((MAX_RETAINED_ENTRIES - MAX_FRAME_ENTRIES) as u64));

        let mut new_entries: Vec<_> = votes
            .iter()
            .filter(|&&(handle, _)| self.table[handle].stream_entry.is_none_or(|number| number < oldest_entry))
            .map(|&(handle, _)| (Name::from_slot(self.table[handle].slot()), handle))
            .collect();
        new_entries.sort_unstable();
        new_entries.dedup();
        for &(_, handle) in &new_entries {
            self.table[handle].stream_entry = Some(self.announcer.next_entry);
            self.announcer.next_entry += 1;
            if self.announcer.entries.len() == MAX_RETAINED_ENTRIES {
                self.announcer.entries.pop_front();
            }
            self.announcer.entries.push_back(self.table[handle].reference);
        }
        let bitmaps = [Votes::ECHO, Votes::READY, Votes::COMMIT].map(|kind| {
            let voted = votes.iter().filter(|(_, votes)| votes.contains(kind));
            wire::build_bitmap(&voted.filter_map(|&(handle, _)| self.table[handle].stream_entry).collect::<Vec<_>>())
        });
        let announcer = &mut self.announcer;
        let frame = SharedFrame {
            number: announcer.next_frame,
            first_entry,
            retained_entries: (first_entry - oldest_entry) as u16,
            names: wire::encode_names(new_entries.iter().map(|&(name, _)| name)),
            ids: new_entries.iter().map(|&(_, handle)| *self.table.get_id(handle)).collect(),
            bitmaps,
        };
        announcer.next_frame += 1;
        if announcer.frames.len() == MAX_RETAINED_FRAMES {
            announcer.frames.pop_front();
        }
        announcer.frames.push_back((self.now, first_entry, frame));
    }

    pub(super) fn handle_frame_request(&mut self, peer: MemberId, first_number: u64, count: u8) {
        let oldest_number = self.announcer.next_frame - self.announcer.frames.len() as u64;
        let end_number = first_number.saturating_add(count.into()).min(self.announcer.next_frame);
        for number in first_number.max(oldest_number)..end_number {
            let bytes = self.encode_frame(peer, (number - oldest_number) as usize);
            if self.try_charge_bytes(peer, bytes.len() + PACKET_OVERHEAD) {
                self.output.transmits.push(Transmit { peer, class: Class::Vote, bytes });
            }
        }
    }

    pub(super) fn handle_entry_request(&mut self, peer: MemberId, first_entry: u64, count: u8) {
        let Announcer { stream, next_entry, ref entries, .. } = self.announcer;
        if let Some(offset) = first_entry.checked_sub(next_entry - entries.len() as u64) {
            let entries = entries.iter().skip(offset as usize).take(GROUP_SIZE.min(count.into())).copied().collect();
            self.send_reply(peer, &Packet::EntryReply { stream, first_entry, entries });
        }
    }
}
