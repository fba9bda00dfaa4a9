//! Receives vote frames, and binds each entry to a message id before any of its votes is counted.
//!
//! An entry is bound when its group's hash matches the ids that this node associates with the names, or when the
//! voter states the id explicitly. Votes for an unbound entry wait in its cell.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;

use super::announce::MAX_RETAINED_FRAMES;
use super::cells::{Cells, UNBOUND};
use super::rate::{Bucket, Rate};
use super::table::Table;
use super::tally::{COMMIT, ECHO, Handle, READY, VoteBatch, Voter, iter_set_bits};
use super::{Engine, HashMap};
use crate::prefetch::{prefetch_bytes, prefetch_value};
use crate::types::{MemberId, MessageRef, Votes};
use crate::wire::{self, GROUP_SIZE, GroupHash, Name, Nonce, Packet, VoteFrame};

const MAX_UNBOUND_GROUPS_PER_VOTER: usize = 256;
/// Bounds the index from unknown names to groups, which may hold keys of groups that no longer exist.
const MAX_BLOCKED_KEYS: usize = 131_072;
const MAX_MISMATCHED_KEYS: usize = 4096;
/// Combinations of known versions to try on a mismatch.
const MAX_ALTERNATIVE_COUNT: usize = 8;
/// A group that is unbound for this long is resolved by asking its voter for the ids.
const EXPLICIT_REQUEST_DELAY: Duration = Duration::from_millis(600);
const EXPLICIT_REQUEST_RATE: Rate = Rate::new(150.0, 600.0);
/// One equivocation makes the groups of many voters mismatch, and a few replies suffice to bind them all.
const IMMEDIATE_REQUEST_RATE: Rate = Rate::new(20.0, 8.0);
/// Other groups may still reveal an equivocation, or a header whose pull failed.
const OPTIONAL_REQUEST_RATE: Rate = Rate::new(4.0, 16.0);
const REQUEST_CHECK_INTERVAL: Duration = Duration::from_millis(150);
const EXPLICIT_REQUEST_RATE_PER_VOTER: Rate = Rate::new(1.0, 16.0);
/// Heavier loss is congestion, which repeated frames would deepen.
const FRAME_REQUEST_RATE: Rate = Rate::new(100.0, 200.0);
/// A larger jump in frame numbers indicates an outage rather than packet loss.
const MAX_REPAIRED_FRAME_GAP: u64 = MAX_RETAINED_FRAMES as u64 / 4;
const MAX_QUEUED_FRAMES: usize = 256;
/// Frames and retried groups that are prefetched and hashed together.
const FRAME_BATCH_SIZE: usize = 16;
const RETRY_BATCH_SIZE: usize = 32;
const RETIRED_HANDLE_BATCH: usize = 1024;

/// What this node knows of one voter's stream.
#[derive(Default)]
pub struct VoteStream {
    id: Nonce,
    next_frame: u64,
    pub received_at: Duration,
    cells: Cells,
    unbound_groups: Vec<UnboundGroup>,
    request_bucket: Bucket,
}

#[derive(Clone, Copy)]
struct Group {
    first_entry: u64,
    salt: Nonce,
    hash: GroupHash,
}

struct UnboundGroup {
    group: Group,
    names: Box<[Name]>,
    request_at: Duration,
}

enum Resolution {
    Bound([Handle; GROUP_SIZE]),
    /// The set of offsets whose names are unknown.
    Unknown(u64),
    Mismatch,
}

/// Identifies a group that waits for an unknown name.
#[derive(Clone, Copy, Default)]
pub struct BlockedKey {
    peer: MemberId,
    first_entry: u64,
    /// Some of the group's unknown names. The group, which has left the CPU cache, is not read until they are known.
    names: [Name; 12],
    name_count: u8,
}

pub struct Binding {
    /// The groups that wait for each unknown name.
    blocked: HashMap<Name, Vec<BlockedKey>>,
    blocked_key_count: usize,
    resolved: Vec<BlockedKey>,
    /// Recently mismatched groups, and the names that have gained an alternative since they were last retried.
    mismatched: VecDeque<(MemberId, u64)>,
    pub new_alternatives: BTreeSet<Name>,
    request_bucket: Bucket,
    immediate_request_bucket: Bucket,
    optional_request_bucket: Bucket,
    frame_request_bucket: Bucket,
    /// Received frames wait until the messages that arrived with them are verified, so fewer names are unknown.
    pub frames: Vec<(MemberId, Bytes)>,
}

impl Binding {
    pub fn new(blocked: HashMap<Name, Vec<BlockedKey>>) -> Self {
        let (blocked_key_count, resolved, mismatched, new_alternatives, request_bucket, frames) = Default::default();
        Self {
            blocked,
            blocked_key_count,
            resolved,
            mismatched,
            new_alternatives,
            request_bucket,
            immediate_request_bucket: Bucket::default(),
            optional_request_bucket: Bucket::default(),
            frame_request_bucket: Bucket::default(),
            frames,
        }
    }

    fn block_group(&mut self, name: Name, key: BlockedKey) {
        self.blocked.entry(name).or_default().push(key);
        self.blocked_key_count += 1;
    }

    fn mark_resolved(&mut self, name: Name) {
        let keys = self.blocked.remove(&name).unwrap_or_default();
        self.blocked_key_count -= keys.len();
        self.resolved.extend(keys);
    }
}

impl VoteStream {
    fn prefetch_cells(&mut self, first_entry: u64, count: usize) {
        const MAX_CELL_COUNT: usize = 1024;
        self.cells.visit_cells(first_entry, count.min(MAX_CELL_COUNT), |_, cells| prefetch_value(cells));
    }

    /// Covers the usual number of unbound groups, or the room for them.
    fn prefetch_groups(&self) {
        prefetch_bytes(self.unbound_groups.as_ptr().cast(), 8 * size_of::<UnboundGroup>());
    }

    #[inline(never)]
    fn count_bitmap<const KIND: usize>(&mut self, frame: &VoteFrame<'_>, batch: &mut VoteBatch<'_>) {
        for (first_entry, word) in frame.iter_vote_words(KIND) {
            self.cells.visit_cells(first_entry, 64, |offset, cells| {
                for cell_index in iter_set_bits(word >> offset) {
                    match cells.get_mut(cell_index) {
                        Some(cell) if *cell >= UNBOUND => *cell |= 1 << KIND,
                        Some(cell) => batch.add_votes(Handle(*cell), Votes(1 << KIND)),
                        None => break,
                    }
                }
            });
        }
    }

    fn has_request_room(&mut self, now: Duration) -> bool {
        self.request_bucket.try_take(now, EXPLICIT_REQUEST_RATE_PER_VOTER, 0.0)
    }

    fn find_unbound_group(&self, first_entry: u64) -> Option<&UnboundGroup> {
        self.unbound_groups.iter().rfind(|unbound| unbound.group.first_entry == first_entry)
    }

    fn take_unbound_group(&mut self, first_entry: u64) -> Option<UnboundGroup> {
        let index = self.unbound_groups.iter().rposition(|unbound| unbound.group.first_entry == first_entry)?;
        Some(self.unbound_groups.swap_remove(index))
    }
}

fn iter_groups<'a>(frame: &VoteFrame<'_>, mut names: &'a [Name]) -> impl Iterator<Item = (Group, &'a [Name])> {
    let end_entry = frame.first_entry + names.len() as u64;
    frame.group_sizes.iter().zip(frame.group_hashes.as_chunks().0).map(move |(&size, &hash)| {
        let group = Group { first_entry: end_entry - names.len() as u64, salt: frame.salt, hash };
        (group, names.split_off(..size.into()).expect("decode checked the group sizes"))
    })
}

fn resolve_groups(table: &Table, groups: &[(Group, &[Name])]) -> Vec<Resolution> {
    let found: Vec<_> = groups.iter().map(|(_, names)| find_handles(table, names)).collect();
    let inputs = groups.iter().zip(&found).filter_map(|((group, names), handles)| {
        Some((group.salt, handles.as_ref().ok()?[..names.len()].iter().map(|&handle| &table.get_id(handle).0)))
    });
    let mut hashes = wire::hash_groups(&inputs.collect::<Vec<_>>()).into_iter();
    let resolutions = groups.iter().zip(found).map(|(&(group, names), handles)| match handles {
        Ok(handles) if hashes.next() == Some(group.hash) => Resolution::Bound(handles),
        Ok(handles) => resolve_mismatch(table, group, names, handles),
        Err(unknown_offsets) => Resolution::Unknown(unknown_offsets),
    });
    resolutions.collect()
}

/// Returns the most likely version of each name, or the set of offsets whose names are unknown.
fn find_handles(table: &Table, names: &[Name]) -> Result<[Handle; GROUP_SIZE], u64> {
    let (mut handles, mut unknown_offsets) = ([Handle::INVALID; GROUP_SIZE], 0);
    for (offset, (handle, &name)) in handles.iter_mut().zip(names).enumerate() {
        match table.find_by_name(name) {
            Some(found) => *handle = found,
            None => unknown_offsets |= 1 << offset,
        }
    }
    if unknown_offsets == 0 { Ok(handles) } else { Err(unknown_offsets) }
}

/// Tries other versions than `handles`, whose ids do not match the group's hash.
fn resolve_mismatch(table: &Table, group: Group, names: &[Name], handles: [Handle; GROUP_SIZE]) -> Resolution {
    let is_match = |handles: &[Handle; GROUP_SIZE]| {
        let mut ids = [[0; 32]; GROUP_SIZE];
        for (id, &handle) in ids.iter_mut().zip(&handles[..names.len()]) {
            *id = table.get_id(handle).0;
        }
        wire::hash_group(group.salt, &ids[..names.len()]) == group.hash
    };
    // A voter most likely uses the same alternative, that is the same incarnation, for all names of one sender.
    let alternatives = names.iter().enumerate().map(|(index, &name)| (index, table.list_alternatives(name)));
    let ambiguous: Vec<_> = alternatives.filter(|(_, alternatives)| alternatives.len() > 1).collect();
    let senders: Vec<_> = ambiguous.chunk_by(|a, b| names[a.0].sender() == names[b.0].sender()).collect();
    let combination_count = senders.iter().fold(1usize, |count, entries| count.saturating_mul(entries[0].1.len()));
    let combinations = (0..combination_count.min(MAX_ALTERNATIVE_COUNT)).map(|mut number| {
        let mut combination = handles;
        for entries in &senders {
            for (index, alternatives) in *entries {
                combination[*index] = alternatives[number % alternatives.len()];
            }
            number /= entries[0].1.len();
        }
        combination
    });
    combinations
        .filter(|combination| *combination != handles)
        .find(is_match)
        .map_or(Resolution::Mismatch, Resolution::Bound)
}

impl Engine {
    /// Lets the entry's name resolve to it if it is now the most likely version, and retries the groups that wait.
    pub(super) fn update_name(&mut self, handle: Handle) {
        self.table.prefer_by_name(handle);
        let name = Name::from_slot(self.table[handle].slot());
        if self.table.find_by_name(name).is_some() {
            self.binding.mark_resolved(name);
        }
    }

    pub(super) fn handle_frame(&mut self, peer: MemberId, bytes: Bytes) {
        // An honest voter needs about 4 bytes per message, and at most 100 frames per second.
        let bytes_per_second = f64::from(self.roster.budget.messages_per_second) * 12.0 + 32_768.0;
        let rate = Rate::new(bytes_per_second, bytes_per_second * 4.0);
        let state = &mut self.peers[peer];
        if !state.is_voter
            || self.catch_up.declines_votes
            || !state.frame_bucket.try_take(self.now, rate, (bytes.len() + 128) as f64)
        {
            return;
        }
        state.stream.as_deref().into_iter().for_each(prefetch_value);
        self.binding.frames.push((peer, bytes));
        if self.binding.frames.len() == MAX_QUEUED_FRAMES {
            self.poll_ingest();
            self.apply_frames();
        }
    }

    pub(super) fn apply_frames(&mut self) {
        let request_at = self.now + EXPLICIT_REQUEST_DELAY + self.get_overload_delay() * 2;
        for encoded_frames in std::mem::take(&mut self.binding.frames).chunks(FRAME_BATCH_SIZE) {
            encoded_frames.iter().for_each(|(_, bytes)| prefetch_bytes(bytes.as_ptr().cast(), 256));
            let mut frames = Vec::with_capacity(encoded_frames.len());
            for (peer, bytes) in encoded_frames.iter().filter(|(peer, _)| self.peers[*peer].is_voter) {
                let mut names = Vec::with_capacity(bytes.len() / 2);
                match VoteFrame::decode(bytes, &mut names) {
                    Some(frame) => frames.push((*peer, frame, names)),
                    None => self.counters.malformed_packets += 1,
                }
            }
            let mut groups = Vec::with_capacity(frames.iter().map(|(_, frame, _)| frame.group_sizes.len()).sum());
            for (_, frame, names) in &frames {
                groups.extend(iter_groups(frame, names));
            }
            let mut resolved = groups.iter().zip(resolve_groups(&self.table, &groups));
            for (index, (peer, frame, names)) in frames.iter().enumerate() {
                if let Some((peer, frame, _)) = frames.get(index + 1) {
                    let stream = self.get_stream(*peer);
                    for bitmap in frame.bitmaps {
                        stream.prefetch_cells(bitmap.first_entry, bitmap.bits.len() * 8);
                    }
                    stream.prefetch_groups();
                }
                self.open_frame(*peer, frame, names.len());
                for (&(group, names), resolution) in resolved.by_ref().take(frame.group_sizes.len()) {
                    self.bind_new_group(*peer, group, names, resolution, request_at);
                }
                self.count_frame(*peer, frame);
            }
        }
    }

    /// Makes room for the frame's `entry_count` new entries in the voter's stream.
    fn open_frame(&mut self, peer: MemberId, frame: &VoteFrame<'_>, entry_count: usize) {
        self.counters.vote_frames += 1;
        self.track_frame_number(peer, frame);
        let stream = self.peers[peer].stream.get_or_insert_default();
        let oldest_entry = frame.get_oldest_entry();
        if oldest_entry > stream.cells.first_entry() {
            stream.unbound_groups.retain(|unbound| unbound.group.first_entry >= oldest_entry);
        }
        stream.cells.advance_window(oldest_entry, frame.first_entry + entry_count as u64, &self.table.tallies);
    }

    fn count_frame(&mut self, peer: MemberId, frame: &VoteFrame<'_>) {
        let voter = Voter::new(peer, &self.sample, &self.old_samples);
        let stream = self.peers[peer].stream.get_or_insert_default();
        let mut batch = self.table.tallies.open_batch(&voter);
        stream.count_bitmap::<ECHO>(frame, &mut batch);
        stream.count_bitmap::<READY>(frame, &mut batch);
        stream.count_bitmap::<COMMIT>(frame, &mut batch);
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
            1..=MAX_REPAIRED_FRAME_GAP if !self.binding.frame_request_bucket.try_take(now, FRAME_REQUEST_RATE, 1.0) => {
            }
            1..=MAX_REPAIRED_FRAME_GAP => {
                self.send_packet(peer, &Packet::FrameRequest { first_number, count: missing_count as u8 })
            }
            _ => self.record_frame_outage(peer),
        }
    }

    fn bind_new_group(
        &mut self,
        peer: MemberId,
        group: Group,
        names: &[Name],
        resolution: Resolution,
        request_at: Duration,
    ) {
        if let Resolution::Unknown(offsets) = resolution {
            self.counters.blocked_groups += 1;
            self.record_name_claims(peer, iter_set_bits(offsets).map(|offset| names[offset]));
        }
        self.apply_resolution(peer, group, names, resolution, request_at);
    }

    fn apply_resolution(
        &mut self,
        peer: MemberId,
        group: Group,
        names: &[Name],
        resolution: Resolution,
        mut request_at: Duration,
    ) {
        match resolution {
            Resolution::Bound(handles) => return self.bind_entries(peer, group.first_entry, &handles[..names.len()]),
            _ if self.get_stream(peer).unbound_groups.len() >= MAX_UNBOUND_GROUPS_PER_VOTER => return,
            Resolution::Unknown(offsets) => {
                let mut key = BlockedKey { peer, first_entry: group.first_entry, ..Default::default() };
                for (name, offset) in key.names.iter_mut().zip(iter_set_bits(offsets).skip(1)) {
                    (*name, key.name_count) = (names[offset], key.name_count + 1);
                }
                self.binding.block_group(names[offsets.trailing_zeros() as usize], key);
            }
            Resolution::Mismatch => {
                self.counters.mismatched_groups += 1;
                let now = self.now;
                let is_requested = self.get_stream(peer).has_request_room(now)
                    && self.binding.immediate_request_bucket.try_take(now, IMMEDIATE_REQUEST_RATE, 1.0)
                    && self.try_request_entries(peer, group.first_entry, names.len());
                request_at = now + if is_requested { EXPLICIT_REQUEST_DELAY } else { REQUEST_CHECK_INTERVAL };
                self.binding.mismatched.truncate(MAX_MISMATCHED_KEYS - 1);
                self.binding.mismatched.push_front((peer, group.first_entry));
            }
        }
        self.get_stream(peer).unbound_groups.push(UnboundGroup { group, names: names.into(), request_at });
        if self.binding.blocked_key_count > MAX_BLOCKED_KEYS {
            self.prune_blocked_keys();
        }
    }

    fn bind_entries(&mut self, peer: MemberId, first_entry: u64, handles: &[Handle]) {
        let voter = Voter::new(peer, &self.sample, &self.old_samples);
        let stream = self.peers[peer].stream.get_or_insert_default();
        let mut batch = self.table.tallies.open_batch(&voter);
        stream.cells.visit_cells(first_entry, handles.len(), |offset, cells| {
            // In a new group no vote waits.
            if cells.iter().fold(0, |difference, cell| difference | cell ^ UNBOUND) == 0 {
                cells.iter_mut().zip(&handles[offset..]).for_each(|(cell, handle)| *cell = handle.0);
                return;
            }
            for (cell, &handle) in cells.iter_mut().zip(&handles[offset..]).filter(|(cell, _)| **cell >= UNBOUND) {
                let votes = Votes(std::mem::replace(cell, handle.0) as u8);
                if !votes.is_empty() {
                    batch.add_votes(handle, votes);
                }
            }
        });
    }

    pub(super) fn retry_resolved_groups(&mut self) {
        let mut keys = std::mem::take(&mut self.binding.resolved);
        keys.retain(|key| {
            let names = &key.names[..key.name_count.into()];
            let Some(index) = names.iter().rposition(|&name| self.table.find_by_name(name).is_none()) else {
                return true;
            };
            self.binding.block_group(names[index], BlockedKey { name_count: index as u8, ..*key });
            false
        });
        for keys in keys.chunks(RETRY_BATCH_SIZE) {
            for key in keys {
                let Some(stream) = &mut self.peers[key.peer].stream else { continue };
                stream.prefetch_cells(key.first_entry, GROUP_SIZE);
                stream.prefetch_groups();
            }
            let mut taken = Vec::with_capacity(keys.len());
            for &BlockedKey { peer, first_entry, .. } in keys {
                taken.extend(self.get_stream(peer).take_unbound_group(first_entry).map(|unbound| (peer, unbound)));
            }
            taken.iter().for_each(|(_, unbound)| prefetch_value(&*unbound.names));
            let groups: Vec<_> = taken.iter().map(|(_, unbound)| (unbound.group, &*unbound.names)).collect();
            for ((peer, unbound), resolution) in taken.iter().zip(resolve_groups(&self.table, &groups)) {
                self.apply_resolution(*peer, unbound.group, &unbound.names, resolution, unbound.request_at);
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
        let Some(unbound) = stream.and_then(|stream| stream.take_unbound_group(first_entry)) else { return };
        for ((entry, &reference), name) in (first_entry..).zip(entries).zip(unbound.names) {
            if Name::from_slot(reference.slot) == name
                && let Some(handle) = self.record_id_claim(peer, reference)
            {
                self.bind_entries(peer, entry, &[handle]);
                self.update_name(handle);
                if self.table[handle].is_contested && self.table.tallies.get_vote_total(handle) <= 3 {
                    self.binding.new_alternatives.insert(name);
                }
            }
        }
    }

    pub(super) fn retry_mismatched_groups(&mut self) {
        let names = std::mem::take(&mut self.binding.new_alternatives);
        if names.is_empty() {
            return;
        }
        self.binding.mismatched.retain(|&(peer, first_entry)| {
            let Some(unbound) =
                self.peers[peer].stream.as_ref().and_then(|stream| stream.find_unbound_group(first_entry))
            else {
                return false;
            };
            let is_affected = unbound.names.iter().any(|name| names.contains(name));
            self.binding.resolved.extend(is_affected.then_some(BlockedKey { peer, first_entry, ..Default::default() }));
            !is_affected
        });
    }

    /// Returns whether an unbound group has a vote that may advance a slot.
    fn has_needed_votes(&self, peer: MemberId, group_index: usize) -> bool {
        let Some(stream) = &self.peers[peer].stream else { return false };
        let UnboundGroup { group, names, .. } = &stream.unbound_groups[group_index];
        let cells = (group.first_entry..).map(|entry| stream.cells.get_cell(entry).unwrap_or(Handle::MIN.0));
        let mut unbound = names.iter().zip(cells).filter(|(_, cell)| *cell >= UNBOUND);
        unbound.any(|(&name, cell)| self.are_votes_needed(self.table.find_by_name(name), Votes(cell as u8)))
    }

    /// Returns whether unbound `votes` may advance the slot whose most likely version is `handle`. Echoes of a rare
    /// message cannot.
    pub(super) fn are_votes_needed(&self, handle: Option<Handle>, votes: Votes) -> bool {
        let is_ready = !votes.without(Votes::ECHO).is_empty();
        handle.map_or(is_ready, |handle| match &self.table[handle] {
            entry if entry.is_decided || entry.is_closed => false,
            entry => {
                is_ready
                    || (!entry.votes.contains(Votes::READY)
                        && self.is_popular(handle)
                        && !self.has_evidence(entry.slot()))
            }
        })
    }

    /// Asks for the explicit ids of overdue groups.
    pub(super) fn request_overdue_groups(&mut self) {
        for index in 0..self.voters.len() {
            let (peer, now) = (self.voters[index], self.now);
            let group_count = self.peers[peer].stream.as_ref().map_or(0, |stream| stream.unbound_groups.len());
            for group_index in 0..group_count {
                let unbound = &self.get_stream(peer).unbound_groups[group_index];
                let (first_entry, count) = (unbound.group.first_entry, unbound.names.len());
                if unbound.request_at > now {
                    continue;
                }
                if !self.get_stream(peer).has_request_room(now) {
                    break;
                }
                if !self.has_needed_votes(peer, group_index)
                    && !self.binding.optional_request_bucket.try_take(now, OPTIONAL_REQUEST_RATE, 1.0)
                {
                    self.get_stream(peer).unbound_groups[group_index].request_at = now + REQUEST_CHECK_INTERVAL * 2;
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
            keys.sort_unstable_by_key(|key| (key.peer, key.first_entry));
            keys.dedup_by_key(|key| (key.peer, key.first_entry));
            keys.retain(|&BlockedKey { peer, first_entry, .. }| {
                peers[peer].stream.as_ref().is_some_and(|stream| stream.find_unbound_group(first_entry).is_some())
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
        let cells = self.peers.iter_mut().flat_map(|peer| &mut peer.stream).flat_map(|stream| stream.cells.iter_mut());
        for cell in cells.filter(|cell| **cell < UNBOUND && !self.table.contains(Handle(**cell))) {
            *cell = UNBOUND;
        }
        self.table.tallies.release_retired();
    }
}
