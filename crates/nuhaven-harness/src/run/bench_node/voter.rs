//! The vote stream of one member of the node's sample.

use std::{collections::VecDeque, time::Duration};

use bytes::Bytes;
use nuhaven_proto::types::{MemberId, MessageRef};
use nuhaven_proto::wire::{self, Bitmap, GROUP_SIZE, MAX_FRAME_ENTRIES, MAX_RETAINED_ENTRIES, VoteFrame};

use super::traffic::Traffic;

/// The engine's grouping and retention, which determine the size of frames and the node's memory per voter.
const AGE_CLASS_SIZE: usize = 3 * GROUP_SIZE;
const RETAINED_FRAME_COUNT: usize = 12;

/// A message with unsent votes.
struct OpenMessage {
    index: usize,
    /// By vote kind. `Duration::MAX` once the vote is sent.
    vote_times: [Duration; 3],
    entry: Option<u64>,
}

#[derive(Default)]
pub struct Voter {
    open: Vec<OpenMessage>,
    next_message: usize,
    /// The message index of each stream entry.
    entries: Vec<u32>,
    /// The most recent frames: number, first entry and encoding.
    frames: VecDeque<(u64, u64, Bytes)>,
}

impl Voter {
    /// Returns a frame with the votes that are due at `time`, if there are any.
    pub fn build_frame(&mut self, traffic: &Traffic, member: MemberId, time: Duration) -> Option<Bytes> {
        let end = traffic.count_published(time);
        for index in std::mem::replace(&mut self.next_message, end)..end {
            let [vote_times @ .., _] = traffic.get_vote_times(member, index);
            self.open.push(OpenMessage { index, vote_times, entry: None });
        }
        let first_entry = self.entries.len() as u64;
        let oldest_entry = self.frames.front().map_or(0, |frame| frame.1);
        let oldest_entry =
            oldest_entry.max(first_entry.saturating_sub((MAX_RETAINED_ENTRIES - MAX_FRAME_ENTRIES) as u64));
        let due = self.open.iter_mut().filter(|open| open.vote_times.iter().any(|&vote_time| vote_time <= time));
        let mut due: Vec<_> = due.take(MAX_FRAME_ENTRIES).collect();
        if due.is_empty() {
            return None;
        }

        let (number, salt) = (self.frames.back().map_or(0, |frame| frame.0 + 1), rand::random());
        let (mut names, mut group_sizes, mut group_hashes) = (Vec::new(), Vec::new(), Vec::new());
        let mut new: Vec<_> = due.iter_mut().filter(|open| open.entry < Some(oldest_entry)).collect();
        for age_class in new.chunks_mut(AGE_CLASS_SIZE) {
            age_class.sort_by_cached_key(|open| traffic.messages[open.index].name);
            for group in age_class.chunks_mut(GROUP_SIZE) {
                let ids: Vec<_> =
                    group.iter().map(|open| traffic.messages[open.index].message.header().id().0).collect();
                group_sizes.push(ids.len() as u8);
                group_hashes.extend(wire::hash_group(salt, &ids));
                for open in group {
                    names.push(traffic.messages[open.index].name);
                    open.entry = Some(self.entries.len() as u64);
                    self.entries.push(open.index as u32);
                }
            }
        }
        let bitmaps = [0, 1, 2].map(|kind| {
            let voted = due.iter_mut().filter(|open| open.vote_times[kind] <= time).filter_map(|open| {
                open.vote_times[kind] = Duration::MAX;
                open.entry
            });
            wire::build_bitmap(&voted.collect::<Vec<_>>())
        });
        self.open.retain(|open| open.vote_times != [Duration::MAX; 3]);
        let frame = VoteFrame {
            number,
            first_entry,
            salt,
            names: &wire::encode_names(names),
            retained_entries: (first_entry - oldest_entry) as u16,
            group_sizes: &group_sizes,
            group_hashes: &group_hashes,
            bitmaps: bitmaps.each_ref().map(|(first_entry, bits)| Bitmap { first_entry: *first_entry, bits }),
            ..VoteFrame::default()
        }
        .encode();
        if self.frames.len() == RETAINED_FRAME_COUNT {
            self.frames.pop_front();
        }
        self.frames.push_back((number, first_entry, frame.clone()));
        Some(frame)
    }

    pub fn list_frames(&self, first_number: u64, count: u8) -> impl Iterator<Item = Bytes> {
        let numbers = first_number..first_number + u64::from(count);
        self.frames.iter().filter(move |frame| numbers.contains(&frame.0)).map(|frame| frame.2.clone())
    }

    pub fn list_entries(&self, traffic: &Traffic, first_entry: u64, count: u8) -> Vec<MessageRef> {
        let indexes = self.entries.iter().skip(first_entry as usize).take(count.into());
        indexes.map(|&index| traffic.messages[index as usize].message.header().reference()).collect()
    }
}
