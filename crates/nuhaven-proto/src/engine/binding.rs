//! Receives vote frames, and binds each entry to a message id before any of its votes is counted.
//!
//! An entry is bound when its tag matches an id that this node associates with its name, or when the
//! voter states the id explicitly. Votes for an unbound entry wait in its cell.

use std::collections::VecDeque;
use std::time::Duration;

use smallvec::SmallVec;

use super::announce::MAX_RETAINED_FRAMES;
use super::rate::{Bucket, Rate};
use super::table::Table;
use super::tally::{COMMIT, ECHO, Handle, READY, Tallies, Voter};
use super::{Engine, HashMap};
use crate::types::{MemberId, MessageRef, Votes};
use crate::wire::{self, GROUP_SIZE, MAX_RETAINED_ENTRIES, Name, Nonce, Packet, TagKey, VoteFrame};

const MAX_UNBOUND_GROUPS_PER_VOTER: usize = 256;
/// Bounds the index from unknown names to groups, which may hold keys of groups that no longer exist.
const MAX_BLOCKED_KEYS: usize = 262_144;
/// Ids that one tag may be tested against. The failure bounds depend on this value.
const MAX_TEST_COUNT: u8 = 2;
/// A group that is unbound for this long is resolved by asking its voter for the ids.
const EXPLICIT_REQUEST_DELAY: Duration = Duration::from_millis(600);
const EXPLICIT_REQUEST_RATE: Rate = Rate::new(600.0, 1200.0);
const EXPLICIT_REQUEST_RATE_PER_VOTER: Rate = Rate::new(2.0, 16.0);
/// A larger jump in frame numbers indicates an outage rather than packet loss.
const MAX_REPAIRED_FRAME_GAP: u64 = MAX_RETAINED_FRAMES as u64 / 4;
const RETIRED_HANDLE_BATCH: usize = 1024;

/// A bound cell is a [`Handle`]. An unbound one is this flag plus the [`Votes`] received so far.
const UNBOUND: u32 = Handle::INVALID.0;

/// What this node knows of one voter's stream.
#[derive(Default)]
pub struct VoteStream {
    id: Nonce,
    next_frame: u64,
    pub received_at: Duration,
    first_entry: u64,
    cells: VecDeque<u32>,
    unbound_groups: Vec<UnboundGroup>,
    request_bucket: Bucket,
    tag_key: Option<TagKey>,
}

struct UnboundEntry {
    tag: u64,
    name: Name,
    /// Index within the group.
    offset: u8,
    test_count: u8,
}

/// The unbound ones of up to [`GROUP_SIZE`] consecutive entries, which one request for explicit ids covers.
struct UnboundGroup {
    first_entry: u64,
    entries: SmallVec<[UnboundEntry; 4]>,
    request_at: Duration,
}

impl UnboundGroup {
    /// Returns the first entry and the size of the shortest range that covers `entries`.
    fn get_request_range(&self) -> (u64, usize) {
        let (first, last) = (self.entries[0].offset, self.entries[self.entries.len() - 1].offset);
        (self.first_entry + u64::from(first), usize::from(last - first) + 1)
    }
}

impl UnboundEntry {
    #[inline]
    fn test_version(&mut self, table: &Table, key: &TagKey, tag_size: usize, handle: Handle) -> bool {
        let is_allowed = self.test_count < MAX_TEST_COUNT;
        self.test_count += u8::from(is_allowed);
        is_allowed && key.compute_tag(table.get_id(handle), tag_size) == self.tag
    }

    #[inline]
    fn find_version(&mut self, table: &Table, key: &TagKey, tag_size: usize) -> Option<Handle> {
        let preferred = table.find_by_name(self.name)?;
        if self.test_version(table, key, tag_size, preferred) {
            return Some(preferred);
        }
        let mut versions = table.get_versions(table[preferred].slot()).iter().copied();
        versions.find(|&handle| handle != preferred && self.test_version(table, key, tag_size, handle))
    }
}

pub struct Binding {
    /// The voter and first entry of the groups that wait for each unknown name.
    blocked: HashMap<Name, Vec<(MemberId, u64)>>,
    blocked_key_count: usize,
    resolved: Vec<(Name, Handle, Vec<(MemberId, u64)>)>,
    request_bucket: Bucket,
    name_buffer: Vec<Name>,
}

impl Binding {
    pub fn new(blocked: HashMap<Name, Vec<(MemberId, u64)>>) -> Self {
        let (blocked_key_count, resolved, request_bucket, name_buffer) = Default::default();
        Self { blocked, blocked_key_count, resolved, request_bucket, name_buffer }
    }

    pub fn mark_resolved(&mut self, name: Name, handle: Handle) {
        let keys = self.blocked.remove(&name).unwrap_or_default();
        self.blocked_key_count -= keys.len();
        self.resolved.extend((!keys.is_empty()).then_some((name, handle, keys)));
    }
}

impl VoteStream {
    /// Moves the window of cells forward to cover `first_entry..end_entry`.
    fn advance_window(&mut self, first_entry: u64, end_entry: u64) {
        if first_entry > self.first_entry {
            self.cells.drain(..self.cells.len().min((first_entry - self.first_entry) as usize));
            self.first_entry = first_entry;
            self.unbound_groups.retain(|unbound| unbound.first_entry >= first_entry);
        }
        let cell_count = end_entry.saturating_sub(self.first_entry) as usize;
        debug_assert!(cell_count <= MAX_RETAINED_ENTRIES);
        if cell_count > self.cells.len() {
            self.cells.resize(cell_count, UNBOUND);
        }
    }

    #[inline]
    fn get_cell(&mut self, entry: u64) -> Option<&mut u32> {
        self.cells.get_mut(entry.wrapping_sub(self.first_entry) as usize)
    }

    #[inline(never)]
    fn count_bitmap<const KIND: usize>(&mut self, frame: &VoteFrame<'_>, tallies: &mut Tallies, voter: &Voter<'_>) {
        let bitmap = frame.bitmaps[KIND];
        for (word_index, bytes) in bitmap.bits.chunks(8).enumerate() {
            let mut word = bytes.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte));
            while word != 0 {
                let entry = bitmap.first_entry + word_index as u64 * 64 + u64::from(word.trailing_zeros());
                word &= word - 1;
                match self.get_cell(entry) {
                    Some(cell) if *cell >= UNBOUND => *cell |= 1 << KIND,
                    Some(cell) => tallies.count_vote(Handle(*cell), KIND, voter),
                    None => {}
                }
            }
        }
    }
}

impl Engine {
    pub(super) fn handle_frame(&mut self, peer: MemberId, bytes: &[u8]) {
        // An honest voter needs up to 12 bytes per message, and at most 100 frames per second.
        let bytes_per_second = f64::from(self.roster.budget.messages_per_second) * 24.0 + 32_768.0;
        let rate = Rate::new(bytes_per_second, bytes_per_second * 4.0);
        let state = &mut self.peers[peer];
        if !state.is_voter
            || self.catch_up.is_far_behind
            || !state.frame_bucket.try_take(self.now, rate, (bytes.len() + 128) as f64)
        {
            return;
        }
        let mut names = std::mem::take(&mut self.binding.name_buffer);
        match VoteFrame::decode(bytes, &mut names) {
            Some(frame) if frame.tags.len() == names.len() * self.get_tag_size() => {
                self.apply_frame(peer, &frame, &names)
            }
            _ => self.counters.malformed_packets += 1,
        }
        self.binding.name_buffer = names;
    }

    fn apply_frame(&mut self, peer: MemberId, frame: &VoteFrame<'_>, names: &[Name]) {
        self.counters.vote_frames += 1;
        self.track_frame_number(peer, frame);
        let oldest_entry = frame.first_entry.saturating_sub(frame.retained_entries.into());
        self.get_stream(peer).advance_window(oldest_entry, frame.first_entry + names.len() as u64);
        let stream = self.get_stream(peer);
        let key = stream.tag_key.filter(|key| key.seed == frame.tag_seed);
        let key = *stream.tag_key.insert(key.unwrap_or_else(|| TagKey::from_seed(frame.tag_seed)));
        for (offset, names) in (0..).step_by(GROUP_SIZE).zip(names.chunks(GROUP_SIZE)) {
            let tags = &frame.tags[offset * self.get_tag_size()..];
            self.bind_new_group(peer, &key, frame.first_entry + offset as u64, names, tags);
        }

        let voter = Voter::new(peer, &self.sample, &self.old_samples);
        let stream = self.peers[peer].stream.get_or_insert_default();
        stream.count_bitmap::<ECHO>(frame, &mut self.table.tallies, &voter);
        stream.count_bitmap::<READY>(frame, &mut self.table.tallies, &voter);
        stream.count_bitmap::<COMMIT>(frame, &mut self.table.tallies, &voter);
    }

    fn get_stream(&mut self, peer: MemberId) -> &mut VoteStream {
        self.peers[peer].stream.get_or_insert_default()
    }

    fn track_frame_number(&mut self, peer: MemberId, frame: &VoteFrame<'_>) {
        let now = self.now;
        let stream = self.get_stream(peer);
        if stream.id != frame.stream {
            let request_bucket = stream.request_bucket;
            *stream =
                VoteStream { id: frame.stream, next_frame: frame.number, request_bucket, ..VoteStream::default() };
        }
        let (first_number, missing_count) = (stream.next_frame, frame.number.saturating_sub(stream.next_frame));
        stream.next_frame = stream.next_frame.max(frame.number + 1);
        stream.received_at = now;
        match missing_count {
            0 => {}
            1..=MAX_REPAIRED_FRAME_GAP => {
                self.send_packet(peer, &Packet::FrameRequest { first_number, count: missing_count as u8 })
            }
            _ => self.record_frame_outage(peer),
        }
    }

    fn get_tag_size(&self) -> usize {
        wire::get_tag_size(self.roster.members.len())
    }

    fn bind_new_group(&mut self, peer: MemberId, key: &TagKey, first_entry: u64, names: &[Name], tags: &[u8]) {
        let (tag_size, mut handles) = (self.get_tag_size(), [Handle::INVALID; GROUP_SIZE]);
        let mut group =
            UnboundGroup { first_entry, entries: SmallVec::new(), request_at: self.now + EXPLICIT_REQUEST_DELAY };
        for (offset, &name) in names.iter().enumerate() {
            let tag = wire::read_tag(&tags[offset * tag_size..], tag_size);
            let mut entry = UnboundEntry { tag, name, offset: offset as u8, test_count: 0 };
            match entry.find_version(&self.table, key, tag_size) {
                Some(handle) => handles[offset] = handle,
                None => group.entries.push(entry),
            }
        }
        self.bind_entries(peer, first_entry, &handles[..names.len()]);
        if group.entries.is_empty() {
            return;
        }
        for entry in group.entries.iter().filter(|entry| entry.test_count == 0) {
            self.record_name_claim(peer, entry.name);
        }
        if self.get_stream(peer).unbound_groups.len() >= MAX_UNBOUND_GROUPS_PER_VOTER {
            return;
        }
        for entry in group.entries.iter().filter(|entry| entry.test_count < MAX_TEST_COUNT) {
            self.binding.blocked.entry(entry.name).or_default().push((peer, first_entry));
            self.binding.blocked_key_count += 1;
        }
        if group.entries.iter().any(|entry| entry.test_count > 0) {
            self.counters.mismatched_groups += 1;
            let (first_entry, count) = group.get_request_range();
            if !self.try_request_entries(peer, first_entry, count) {
                group.request_at = self.now;
            }
        } else {
            self.counters.blocked_groups += 1;
        }
        self.get_stream(peer).unbound_groups.push(group);
        if self.binding.blocked_key_count > MAX_BLOCKED_KEYS {
            self.prune_blocked_keys();
        }
    }

    fn bind_entries(&mut self, peer: MemberId, first_entry: u64, handles: &[Handle]) {
        let voter = Voter::new(peer, &self.sample, &self.old_samples);
        let stream = self.peers[peer].stream.get_or_insert_default();
        for (entry, &handle) in (first_entry..).zip(handles) {
            if let Some(cell) = stream.get_cell(entry).filter(|cell| **cell >= UNBOUND && handle != Handle::INVALID) {
                let votes = Votes(std::mem::replace(cell, handle.0) as u8);
                if !votes.is_empty() {
                    self.table.tallies.count_votes(handle, votes, &voter);
                }
            }
        }
    }

    pub(super) fn retry_resolved_groups(&mut self) {
        let tag_size = self.get_tag_size();
        while let Some((name, handle, keys)) = self.binding.resolved.pop() {
            if !self.table.contains(handle) {
                continue;
            }
            for (peer, first_entry) in keys {
                let Some(VoteStream { tag_key: Some(key), unbound_groups: groups, .. }) =
                    self.peers[peer].stream.as_deref_mut()
                else {
                    continue;
                };
                let Some(index) = groups.iter().rposition(|group| group.first_entry == first_entry) else { continue };
                let entries = &mut groups[index].entries;
                let is_match = |entry: &mut UnboundEntry| {
                    entry.name == name && entry.test_version(&self.table, key, tag_size, handle)
                };
                let Some(entry_index) = entries.iter_mut().position(is_match) else {
                    groups[index].request_at = self.now;
                    continue;
                };
                let offset = entries.remove(entry_index).offset;
                if entries.is_empty() {
                    groups.swap_remove(index);
                }
                self.bind_entries(peer, first_entry + u64::from(offset), &[handle]);
            }
        }
    }

    fn try_request_entries(&mut self, peer: MemberId, first_entry: u64, count: usize) -> bool {
        let now = self.now;
        let is_allowed = self.get_stream(peer).request_bucket.try_take(now, EXPLICIT_REQUEST_RATE_PER_VOTER, 1.0)
            && self.binding.request_bucket.try_take(now, EXPLICIT_REQUEST_RATE, 1.0);
        if is_allowed {
            self.send_packet(peer, &Packet::EntryRequest { first_entry, count: count as u8 });
        }
        is_allowed
    }

    pub(super) fn handle_entry_reply(
        &mut self,
        peer: MemberId,
        stream_id: Nonce,
        first_entry: u64,
        entries: &[MessageRef],
    ) {
        let stream = self.peers[peer].stream.as_mut().filter(|stream| stream.id == stream_id);
        let Some(groups) = stream.map(|stream| &mut stream.unbound_groups) else { return };
        let is_requested = |group: &UnboundGroup| {
            let (first_unbound, count) = group.get_request_range();
            (group.first_entry..first_unbound + count as u64).contains(&first_entry)
        };
        let Some(group) = groups.iter().rposition(is_requested).map(|index| groups.swap_remove(index)) else { return };
        for UnboundEntry { name, offset, .. } in group.entries {
            let entry = group.first_entry + u64::from(offset);
            let Some(&reference) = entries.get(entry.wrapping_sub(first_entry) as usize) else { continue };
            if Name::from_slot(reference.slot) == name
                && let Some(handle) = self.record_id_claim(peer, reference)
            {
                self.bind_entries(peer, entry, &[handle]);
                self.table.prefer_by_name(handle);
            }
        }
    }

    /// Asks for the explicit ids of overdue groups.
    pub(super) fn request_overdue_groups(&mut self) {
        for index in 0..self.voters.len() {
            let (peer, now) = (self.voters[index], self.now);
            let group_count = self.peers[peer].stream.as_ref().map_or(0, |stream| stream.unbound_groups.len());
            for group_index in 0..group_count {
                let unbound = &self.get_stream(peer).unbound_groups[group_index];
                let (first_entry, count) = unbound.get_request_range();
                if unbound.request_at > now {
                    continue;
                }
                if !self.try_request_entries(peer, first_entry, count) {
                    break;
                }
                // If this request is lost too, the stalled slots are queried instead.
                self.get_stream(peer).unbound_groups[group_index].request_at = Duration::MAX;
            }
        }
    }

    pub(super) fn prune_blocked_keys(&mut self) {
        let peers = &self.peers;
        self.binding.blocked.retain(|_, keys| {
            keys.sort_unstable();
            keys.dedup();
            keys.retain(|&(peer, first_entry)| {
                let mut groups = peers[peer].stream.iter().flat_map(|stream| &stream.unbound_groups);
                groups.any(|unbound| unbound.first_entry == first_entry)
            });
            !keys.is_empty()
        });
        self.binding.blocked_key_count = self.binding.blocked.values().map(Vec::len).sum();
        if self.binding.blocked_key_count > MAX_BLOCKED_KEYS / 4 * 3 {
            self.binding.blocked.clear();
            self.binding.blocked_key_count = 0;
        }
    }

    /// Unbinds cells with stale handles, so that table indexes whose generation wrapped can be used again.
    pub(super) fn recycle_retired_handles(&mut self) {
        if self.table.tallies.retired_count() < RETIRED_HANDLE_BATCH {
            return;
        }
        let cells = self.peers.iter_mut().flat_map(|peer| &mut peer.stream).flat_map(|stream| &mut stream.cells);
        for cell in cells.filter(|cell| **cell < UNBOUND && !self.table.contains(Handle(**cell))) {
            *cell = UNBOUND;
        }
        self.table.tallies.release_retired();
    }
}
