//! Sends this node's durable votes to its subscribers.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use rand::RngExt;

use super::peers::PACKET_OVERHEAD;
use super::table::Entry;
use super::tally::Handle;
use super::{Engine, Settings};
use crate::types::{Class, MemberId, MessageRef, Slot, Votes};
use crate::wire::{self, Bitmap, GROUP_SIZE, MAX_FRAME_ENTRIES, MAX_RETAINED_ENTRIES, Name, Nonce, Packet, VoteFrame};

/// Entries of similar age are sorted by name in runs of this size. Longer runs encode shorter, but make more groups
/// wait for a message that is still in transit.
const AGE_CLASS_SIZE: usize = 3 * GROUP_SIZE;
/// The largest group of entries that subscribers probably lack.
const SMALL_GROUP_SIZE: usize = GROUP_SIZE / 2;
/// A later vote for an entry older than this introduces it again, which bounds every subscriber's memory.
const MIN_ENTRY_LIFETIME: Duration = Duration::from_millis(1500);
pub const MAX_RETAINED_FRAMES: usize = 32;
const SUBSCRIPTION_LIFETIME: Duration = Duration::from_secs(900);
const MIN_VOTE_INTERVAL: Duration = Duration::from_millis(50);
/// The interval at [`FULL_SAMPLE_SIZE`] and above.
const FULL_VOTE_INTERVAL: Duration = Duration::from_millis(125);
const FULL_SAMPLE_SIZE: u32 = 512;
/// Above about 65 messages/s this makes the interval grow to its full length.
const INTERVAL_PER_VOTE: Duration = Duration::from_millis(5);
/// The mean uplink delay above this is added to the interval, which at most doubles. Slow votes have long bitmaps, so
/// frames would otherwise take the most bandwidth when payloads lack it.
const TOLERATED_UPLINK_DELAY: Duration = Duration::from_millis(40);
const MAX_VOTE_INTERVAL: Duration = Duration::from_secs(2);

/// How many subscribers hold a message when they receive its entry.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Spread {
    Common,
    /// This node is its sender or one of its relays, so the entry precedes it, by long if the stripe is congested.
    Early,
    /// Some may never get it.
    Rare,
    /// Its sender may be flooding, so quotas keep some of these messages from most subscribers.
    Suspect,
}

#[derive(Default)]
pub struct Announcer {
    pub stream: Nonce,
    /// Expiry time by subscriber.
    pub subscribers: BTreeMap<MemberId, Duration>,
    pub unsent: Vec<(Handle, Votes)>,
    next_entry: u64,
    /// The entries that subscribers retain, ending at `next_entry`.
    entries: VecDeque<MessageRef>,
    next_frame: u64,
    /// The most recent frames, ending at `next_frame`: send time, first entry and encoding.
    frames: VecDeque<(Duration, u64, Bytes)>,
    /// The time that the last frame needed on two thirds of the uplink.
    transmission_time: Duration,
    last_vote_count: usize,
}

impl Settings {
    /// Returns `timeout`, or two configured vote intervals if that is longer. A long interval declares that packets to
    /// the whole sample are expensive, so retries to it must not be more frequent than frames.
    pub(super) fn extend_timeout(&self, timeout: Duration) -> Duration {
        timeout.max(self.vote_interval.unwrap_or_default() * 2)
    }

    /// Returns the time between the vote frames of a busy node whose uplink is not the limit.
    pub fn get_base_vote_interval(&self, sample_size: u16) -> Duration {
        let sample_size = u32::from(sample_size).min(FULL_SAMPLE_SIZE);
        let interval = MIN_VOTE_INTERVAL + (FULL_VOTE_INTERVAL - MIN_VOTE_INTERVAL) * sample_size / FULL_SAMPLE_SIZE;
        self.vote_interval.unwrap_or(interval)
    }
}

impl Engine {
    pub(super) fn vote_interval(&self) -> Duration {
        self.get_uplink_vote_interval() + self.cpu_load.delay
    }

    /// Returns the time that one of a message's three votes waits at its voter, for the next frame and for a slow disk.
    pub(super) fn get_vote_delay(&self) -> Duration {
        self.vote_interval() + self.commits.get_disk_delay()
    }

    /// Returns the vote interval without the CPU delay.
    pub(super) fn get_uplink_vote_interval(&self) -> Duration {
        self.settings.vote_interval.unwrap_or_else(|| {
            let interval = self.settings.get_base_vote_interval(self.thresholds().sample_size);
            let interval = interval + self.overload.uplink_delay.saturating_sub(TOLERATED_UPLINK_DELAY).min(interval);
            self.announcer.transmission_time.clamp(interval, MAX_VOTE_INTERVAL)
        })
    }

    /// Shortens a batching interval while there is little to batch, as far as the packet rate of a full-size sample.
    pub(super) fn scale_to_load(&self, interval: Duration) -> Duration {
        if self.settings.vote_interval.is_some() {
            return interval;
        }
        let shortest = FULL_VOTE_INTERVAL * u32::from(self.thresholds().sample_size) / FULL_SAMPLE_SIZE;
        let by_load = INTERVAL_PER_VOTE * self.announcer.last_vote_count as u32;
        let vote_interval = by_load.max(shortest + self.cpu_load.delay).max(self.announcer.transmission_time);
        interval.mul_f64(vote_interval.div_duration_f64(self.vote_interval()).min(1.0))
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
        self.announcer.last_vote_count = votes.len();
        let mut byte_count = 0;
        for votes in votes.chunks(MAX_FRAME_ENTRIES) {
            let bytes = self.build_frame(votes);
            byte_count += (bytes.len() + PACKET_OVERHEAD) * self.announcer.subscribers.len();
            self.send_to_all(self.announcer.subscribers.keys().copied().collect::<Vec<_>>(), Class::Vote, &bytes);
        }
        let seconds = 1.5 * byte_count as f64 / self.settings.uplink_bytes_per_second as f64;
        self.announcer.transmission_time = Duration::from_secs_f64(seconds);
    }

    fn build_frame(&mut self, votes: &[(Handle, Votes)]) -> Bytes {
        let first_entry = self.announcer.next_entry;
        let lifetime = MIN_ENTRY_LIFETIME.max(self.vote_interval() * 8) + self.get_overload_delay() * 2;
        let oldest_frame = self.announcer.frames.iter().find(|(sent_at, ..)| *sent_at + lifetime > self.now);
        let oldest_entry = oldest_frame
            .map_or(first_entry, |&(_, entry, _)| entry)
            .max(first_entry.saturating_sub((MAX_RETAINED_ENTRIES - MAX_FRAME_ENTRIES) as u64));
        let entries = &mut self.announcer.entries;
        entries.drain(..entries.len().saturating_sub((first_entry - oldest_entry) as usize));

        let salt = self.rng.random();
        let (mut names, mut group_sizes, mut group_hashes) = (Vec::new(), Vec::new(), Vec::new());
        for group in self.group_new_entries(votes, oldest_entry) {
            let ids: Vec<_> = group.iter().map(|&(_, handle)| self.table.get_id(handle).0).collect();
            group_sizes.push(ids.len() as u8);
            group_hashes.extend(wire::hash_group(salt, &ids));
            for (name, handle) in group {
                names.push(name);
                self.table[handle].stream_entry = Some(self.announcer.next_entry);
                self.announcer.next_entry += 1;
                self.announcer.entries.push_back(self.table[handle].reference);
            }
        }
        let bitmaps = [Votes::ECHO, Votes::READY, Votes::COMMIT].map(|kind| {
            let voted = votes.iter().filter(|(_, votes)| votes.contains(kind));
            wire::build_bitmap(&voted.filter_map(|&(handle, _)| self.table[handle].stream_entry).collect::<Vec<_>>())
        });
        let announcer = &mut self.announcer;
        let bytes = VoteFrame {
            stream: announcer.stream,
            number: announcer.next_frame,
            salt,
            first_entry,
            retained_entries: (first_entry - oldest_entry) as u16,
            names: &wire::encode_names(names),
            group_sizes: &group_sizes,
            group_hashes: &group_hashes,
            bitmaps: bitmaps.each_ref().map(|(first_entry, bits)| Bitmap { first_entry: *first_entry, bits }),
        }
        .encode();
        announcer.next_frame += 1;
        if announcer.frames.len() == MAX_RETAINED_FRAMES {
            announcer.frames.pop_front();
        }
        announcer.frames.push_back((self.now, first_entry, bytes.clone()));
        bytes
    }

    /// Groups the versions that subscribers have no entry for. A subscriber can check a group only when it knows all
    /// of its ids, so early and rare messages get separate groups and the others are grouped by age.
    fn group_new_entries(&self, votes: &[(Handle, Votes)], oldest_entry: u64) -> Vec<Vec<(Name, Handle)>> {
        let mut new_entries: Vec<_> = votes
            .iter()
            .map(|&(handle, _)| (handle, &self.table[handle]))
            .filter(|(_, entry)| entry.stream_entry.is_none_or(|number| number < oldest_entry))
            .map(|(handle, entry)| {
                let name = Name::from_slot(entry.slot());
                let timestamp = entry.header.as_ref().map(|header| header.timestamp_micros());
                (self.estimate_spread(entry), timestamp, name, handle)
            })
            .collect();
        new_entries.sort_unstable();
        new_entries.dedup();
        let mut groups = Vec::new();
        for age_class in new_entries.chunk_by(|a, b| a.0 == b.0).flat_map(|entries| entries.chunks(AGE_CLASS_SIZE)) {
            let mut entries: Vec<_> = age_class.iter().map(|&(_, _, name, handle)| (name, handle)).collect();
            entries.sort_unstable();
            let group_size = match age_class[0].0 {
                Spread::Common => GROUP_SIZE,
                Spread::Early => SMALL_GROUP_SIZE,
                Spread::Rare | Spread::Suspect => entries.len().div_ceil(AGE_CLASS_SIZE / SMALL_GROUP_SIZE),
            };
            groups.extend(entries.chunks(group_size).map(<[_]>::to_vec));
        }
        groups
    }

    fn estimate_spread(&self, entry: &Entry) -> Spread {
        let topology = &self.relay.topology;
        let is_relayed = |header| topology.get_message_stripe(header) == topology.get_relay_stripe(self.member_id);
        if self.is_sender_suspect(entry.slot()) || self.admission.is_heavy(&self.roster, entry.slot().sender) {
            Spread::Suspect
        } else if entry.is_rare {
            Spread::Rare
        } else if entry.slot().sender == self.member_id || entry.header.as_ref().is_some_and(is_relayed) {
            Spread::Early
        } else {
            Spread::Common
        }
    }

    /// Returns whether other members may lack, or misname, recent messages of the slot's sender.
    pub(super) fn is_sender_suspect(&self, slot: Slot) -> bool {
        self.has_evidence(slot)
            || self.now < self.peers[slot.sender].ambiguous_until
            || self.admission.is_throttled(self.now, slot.sender)
    }

    pub(super) fn handle_frame_request(&mut self, peer: MemberId, first_number: u64, count: u8) {
        let oldest_number = self.announcer.next_frame - self.announcer.frames.len() as u64;
        let end_number = first_number.saturating_add(count.into()).min(self.announcer.next_frame);
        for number in first_number.max(oldest_number)..end_number {
            let bytes = self.announcer.frames[(number - oldest_number) as usize].2.clone();
            if self.try_charge_bytes(peer, bytes.len() + PACKET_OVERHEAD) {
                self.send_bytes(peer, Class::Vote, bytes);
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
