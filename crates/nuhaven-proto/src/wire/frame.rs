//! Vote frames.
//!
//! A voter numbers the message versions that it votes for consecutively within a stream, which lasts for one process.
//! A frame introduces new entries by [`Name`], binds their ids with one salted hash per group, and casts votes as
//! bitmaps over entry numbers.
//!
//! A few late votes make a bitmap long and sparse. A frame that exceeds one datagram therefore has *packed* bitmaps:
//! for each eight bytes, a mask of those that are not zero, followed by them.

use std::hint::select_unpredictable;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use super::Nonce;
use crate::types::{MemberId, Slot};

pub const GROUP_SIZE: usize = 32;
pub const MAX_FRAME_ENTRIES: usize = 4096;
/// Upper bound of [`VoteFrame::retained_entries`] plus the frame's own entries.
pub const MAX_RETAINED_ENTRIES: usize = 16_384;

const MAX_NUMBER: u64 = 1 << 62;
/// The bit of [`VoteFrame::retained_entries`] that marks packed bitmaps.
const PACKED_FLAG: u16 = 1 << 15;
/// A frame of this size fits in one datagram at the minimum MTU.
const MAX_UNPACKED_FRAME_SIZE: usize = 1150;

pub type GroupHash = [u8; 16];

/// A short, ambiguous name of a slot: the sender and 16 bits derived from `seq`.
///
/// It only selects the id to check against a group hash, so a collision costs time and cannot miscount a vote.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Name(pub u32);

impl Name {
    pub fn from_slot(slot: Slot) -> Self {
        let offset = (slot.chain().seq.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 48) as u16;
        Self::new(slot.sender.0, offset.wrapping_add(slot.index() as u16))
    }

    pub fn sender(self) -> MemberId {
        MemberId((self.0 >> 16) as u16)
    }

    fn new(sender: u16, suffix: u16) -> Self {
        Self(u32::from(sender) << 16 | u32::from(suffix))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoteFrame<'a> {
    pub stream: Nonce,
    pub number: u64,
    pub salt: Nonce,
    /// Number of the first entry that this frame introduces.
    pub first_entry: u64,
    /// How many entries before `first_entry` this and later frames may refer to. In a decoded frame, the top bit
    /// marks packed bitmaps.
    pub retained_entries: u16,
    /// See [`encode_names`].
    pub names: &'a [u8],
    /// The entry count of each group, from 1 to [`GROUP_SIZE`].
    pub group_sizes: &'a [u8],
    /// The concatenated [`GroupHash`] of each group.
    pub group_hashes: &'a [u8],
    /// Echo, ready and commit votes.
    #[serde(borrow)]
    pub bitmaps: [Bitmap<'a>; 3],
}

/// Bit `i`, least significant first, is a vote for entry `first_entry + i`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bitmap<'a> {
    pub first_entry: u64,
    pub bits: &'a [u8],
}

impl<'a> VoteFrame<'a> {
    pub fn encode(&self) -> Bytes {
        let unpacked = super::encode(self);
        if unpacked.len() <= MAX_UNPACKED_FRAME_SIZE || self.is_packed() {
            return unpacked;
        }
        let bits = self.bitmaps.map(|bitmap| pack_bits(bitmap.bits));
        let bitmaps = std::array::from_fn(|kind| Bitmap { bits: &bits[kind], ..self.bitmaps[kind] });
        let retained_entries = self.retained_entries | PACKED_FLAG;
        let packed = super::encode(&VoteFrame { bitmaps, retained_entries, ..self.clone() });
        if packed.len() < unpacked.len() && bitmaps.iter().all(Bitmap::is_valid) { packed } else { unpacked }
    }

    fn is_packed(&self) -> bool {
        self.retained_entries & PACKED_FLAG != 0
    }

    /// Returns the first entry that this and later frames may refer to.
    pub fn get_oldest_entry(&self) -> u64 {
        self.first_entry.saturating_sub((self.retained_entries & !PACKED_FLAG).into())
    }

    /// Returns the words of bitmap `kind` that are not zero, each with the entry of its least significant bit.
    #[inline]
    pub fn iter_vote_words(&self, kind: usize) -> impl Iterator<Item = (u64, u64)> {
        let (Bitmap { first_entry, mut bits }, is_packed) = (self.bitmaps[kind], self.is_packed());
        let words = std::iter::from_fn(move || {
            let mut mask = if is_packed { *bits.split_off_first()? } else { bits.first().map(|_| u8::MAX)? };
            if let (u8::MAX, Some((word, rest))) = (mask, bits.split_first_chunk()) {
                bits = rest;
                return Some(u64::from_le_bytes(*word));
            }
            let mut word = 0;
            while mask != 0
                && let Some(&byte) = bits.split_off_first()
            {
                word |= u64::from(byte) << (mask.trailing_zeros() * 8);
                mask &= mask - 1;
            }
            Some(word)
        });
        (first_entry..).step_by(64).zip(words).filter(|&(_, word)| word != 0)
    }

    /// Decodes and validates a frame, and replaces the content of `names` with those of its new entries.
    pub fn decode(bytes: &'a [u8], names: &mut Vec<Name>) -> Option<Self> {
        let frame: Self = postcard::from_bytes(bytes).ok()?;
        decode_names(frame.names, names)?;
        let is_valid = frame.number.max(frame.first_entry) < MAX_NUMBER
            && frame.group_hashes.len() == frame.group_sizes.len() * size_of::<GroupHash>()
            && frame.group_sizes.iter().all(|&size| (1..=GROUP_SIZE).contains(&size.into()))
            && frame.group_sizes.iter().map(|&size| usize::from(size)).sum::<usize>() == names.len()
            && usize::from(frame.retained_entries & !PACKED_FLAG) + names.len() <= MAX_RETAINED_ENTRIES
            && frame.bitmaps.iter().all(Bitmap::is_valid);
        is_valid.then_some(frame)
    }
}

impl Bitmap<'_> {
    fn is_valid(&self) -> bool {
        self.first_entry < MAX_NUMBER && self.bits.len() * 8 <= MAX_RETAINED_ENTRIES
    }
}

fn pack_bits(bits: &[u8]) -> Vec<u8> {
    let mut packed = Vec::with_capacity(bits.len());
    for bytes in bits.chunks(8) {
        packed.push(bytes.iter().rev().fold(0, |mask, &byte| mask << 1 | u8::from(byte != 0)));
        packed.extend(bytes.iter().filter(|&&byte| byte != 0));
    }
    packed
}

/// Returns `first_entry` and `bits` of the [`Bitmap`] that has exactly `entries` set.
pub fn build_bitmap(entries: &[u64]) -> (u64, Vec<u8>) {
    let (Some(&first), Some(&last)) = (entries.iter().min(), entries.iter().max()) else {
        return (0, Vec::new());
    };
    let mut bits = vec![0; (last - first) as usize / 8 + 1];
    for offset in entries.iter().map(|entry| (entry - first) as usize) {
        bits[offset / 8] |= 1 << (offset % 8);
    }
    (first, bits)
}

const SUCCESSOR_TAG: u8 = 254;
const ABSOLUTE_TAG: u8 = 255;

/// Encodes each name relative to the one before it: one byte for its successor, three bytes for a sender at most
/// 253 higher, and otherwise five bytes.
pub fn encode_names(names: impl IntoIterator<Item = Name>) -> Vec<u8> {
    let mut bytes = Vec::new();
    let mut previous = Name::default();
    for name in names {
        let encoded = name.0.to_le_bytes();
        match u8::try_from(name.sender().0.wrapping_sub(previous.sender().0)) {
            _ if name.0 == previous.0.wrapping_add(1) => bytes.push(SUCCESSOR_TAG),
            Ok(delta) if delta < SUCCESSOR_TAG => bytes.extend([delta, encoded[0], encoded[1]]),
            _ => bytes.extend([ABSOLUTE_TAG].into_iter().chain(encoded)),
        }
        previous = name;
    }
    bytes
}

fn decode_names(mut bytes: &[u8], names: &mut Vec<Name>) -> Option<()> {
    names.clear();
    let mut name = Name::default();
    while let Some((&tag, rest)) = bytes.split_first() {
        (name, bytes) = match tag {
            // The two common forms alternate at random, so they share a path without branches.
            ..ABSOLUTE_TAG if let Some(suffix) = rest.first_chunk() => {
                let relative = Name::new(name.sender().0.wrapping_add(tag.into()), u16::from_le_bytes(*suffix));
                let is_successor = tag == SUCCESSOR_TAG;
                let size = select_unpredictable(is_successor, 0, suffix.len());
                (select_unpredictable(is_successor, Name(name.0.wrapping_add(1)), relative), &rest[size..])
            }
            SUCCESSOR_TAG => (Name(name.0.wrapping_add(1)), rest),
            ABSOLUTE_TAG => rest.split_first_chunk().map(|(name, rest)| (Name(u32::from_le_bytes(*name)), rest))?,
            _ => return None,
        };
        if names.len() == MAX_FRAME_ENTRIES {
            return None;
        }
        names.push(name);
    }
    Some(())
}

/// The first 16 bytes of SHA-256 over the salt and the ids.
pub fn hash_group(salt: Nonce, ids: &[[u8; 32]]) -> GroupHash {
    let digest = Sha256::new().chain_update(salt).chain_update(ids.as_flattened()).finalize();
    std::array::from_fn(|index| digest[index])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_round_trip_in_every_form() {
        let expected = [1, 2, 0x5_0007, 0x5_0008, 0x5_0001, 0x102_ffff, 0x103_0000, 0x201_0000, u32::MAX, 0].map(Name);
        let mut names = Vec::new();
        decode_names(&encode_names(expected), &mut names).unwrap();
        assert_eq!(names, expected);
    }

    #[test]
    fn decode_rejects_groups_that_do_not_cover_the_names() {
        let names = encode_names([Name(1), Name(2)]);
        let decode = |group_sizes| {
            let bytes = VoteFrame { names: &names, group_sizes, group_hashes: &[0; 16], ..Default::default() }.encode();
            VoteFrame::decode(&bytes, &mut Vec::new()).is_some()
        };
        assert!(decode(&[2]));
        assert!(!decode(&[1]) && !decode(&[3]) && !decode(&[1, 1]));
    }

    #[test]
    fn only_large_sparse_frames_are_packed_and_all_keep_their_votes() {
        for (end_entry, step, expected) in [(500, 37, false), (16_384, 1, false), (9000, 37, true), (16_384, 999, true)]
        {
            let entries: Vec<u64> = (7..200).chain((200..end_entry).step_by(step)).collect();
            let (first_entry, bits) = build_bitmap(&entries);
            let bitmaps = [Bitmap { first_entry, bits: &bits }; 3];
            let bytes = VoteFrame { first_entry: 90, retained_entries: 83, bitmaps, ..Default::default() }.encode();
            let frame = VoteFrame::decode(&bytes, &mut Vec::new()).unwrap();
            assert_eq!((frame.is_packed(), frame.get_oldest_entry(), frame.encode()), (expected, 7, bytes.clone()));
            let words = frame.iter_vote_words(2);
            let voted = words
                .flat_map(|(entry, word)| (0..64).filter(move |bit| word >> bit & 1 == 1).map(move |bit| entry + bit));
            assert_eq!(Vec::from_iter(voted), entries);
        }
    }

    #[test]
    fn bitmap_starts_at_the_lowest_entry() {
        assert_eq!(build_bitmap(&[108, 100, 101]), (100, vec![0b11, 0b1]));
    }
}
