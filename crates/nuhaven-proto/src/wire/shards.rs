//! The packets of the coded payload layer. Integers are in little-endian order.
//!
//! An [`Offer`] is a packet of the inject class:
//!
//! | Size | Field |
//! |---|---|
//! | 64 | The sender's signature |
//! | 2 + 8 + 2 | sender, first seq, message count |
//! | 2 + 1 + 16 | nonce, data shard count, content digest |
//! | 1 + 1 | stripe, path length |
//! | 16 each | Merkle path, from the leaf up |
//! | The rest | shard |
//!
//! A packet of the shard class is a roster version of 2 bytes, followed by any number of [`ShardEntry`]:
//!
//! | Size | Field |
//! |---|---|
//! | 16 | label |
//! | 1 | is_request (1 bit), round (2 bits) and data shard count (5 bits), most significant first |
//! | 2 | shard size |
//! | | shard, unless it is a request |

use bytes::{Buf, BufMut, Bytes};

use crate::message::{MAX_MESSAGE_SIZE, MIN_MESSAGE_SIZE};
use crate::types::{MAX_PACKET_SIZE, MemberId, Seq, Slot};

pub const MAX_STRIPE_COUNT: usize = 32;
/// With one data shard, a single member could make a node decode whatever it likes.
pub const MIN_DATA_SHARD_COUNT: u8 = 2;
pub const MAX_DATA_SHARD_COUNT: u8 = 22;
/// The nonce and the messages.
pub const MAX_CONTENT_SIZE: usize = 2 + MAX_MESSAGE_SIZE;
/// A partner serves this many shards of a unit besides that of its stripe, which is round 0.
pub const MAX_ROUND: u8 = 2;
const ENTRY_HEADER_SIZE: usize = 19;
const REQUEST_FLAG: u8 = 0x80;

/// A truncated BLAKE3 hash. A collision takes 2^64 hashes, and can only make nodes ban a partner.
pub type Digest = [u8; 16];

/// Names a unit between partners. The label is a hash of everything that its sender has signed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct UnitKey {
    pub label: Digest,
    pub data_shard_count: u8,
    pub shard_size: u16,
}

impl std::hash::Hash for UnitKey {
    fn hash<H: std::hash::Hasher>(&self, hasher: &mut H) {
        hasher.write_u128(u128::from_le_bytes(self.label));
        hasher.write_u32(u32::from(self.shard_size) << 8 | u32::from(self.data_shard_count));
    }
}

impl UnitKey {
    /// The size of the content with its padding.
    pub fn padded_size(&self) -> usize {
        usize::from(self.data_shard_count) * usize::from(self.shard_size)
    }

    fn is_valid(&self) -> bool {
        (MIN_DATA_SHARD_COUNT..=MAX_DATA_SHARD_COUNT).contains(&self.data_shard_count)
            && (1..MAX_CONTENT_SIZE + usize::from(self.data_shard_count)).contains(&self.padded_size())
    }
}

/// What a sender states about a unit, apart from the root of its shards' Merkle tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Descriptor {
    pub first: Slot,
    pub message_count: u16,
    /// Distinguishes the attempts to send the same messages.
    pub nonce: u16,
    pub data_shard_count: u8,
    pub shard_size: u16,
    /// Covers the ids and the signatures of the messages.
    pub content_digest: Digest,
}

impl Descriptor {
    pub fn last(&self) -> Slot {
        self.first.with_index(self.first.index() + u32::from(self.message_count) - 1)
    }

    /// Appends all fields but the shard size.
    pub fn write_to(&self, buffer: &mut Vec<u8>) {
        buffer.put_u16_le(self.first.sender.0);
        buffer.put_u64_le(self.first.seq.0);
        buffer.put_u16_le(self.message_count);
        buffer.put_u16_le(self.nonce);
        buffer.put_u8(self.data_shard_count);
        buffer.put_slice(&self.content_digest);
    }
}

/// One stripe's shard of a unit, with the proof that its sender has signed it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Offer {
    pub signature: [u8; 64],
    pub descriptor: Descriptor,
    pub stripe: u8,
    /// A sequence of [`Digest`].
    pub path: Bytes,
    pub shard: Bytes,
}

impl Offer {
    /// The most bytes before the shard.
    pub const MAX_OVERHEAD: usize = 97 + MAX_STRIPE_COUNT.ilog2() as usize * size_of::<Digest>();

    pub fn encode(&self) -> Bytes {
        let mut buffer = Vec::with_capacity(Self::MAX_OVERHEAD + self.shard.len());
        buffer.put_slice(&self.signature);
        self.descriptor.write_to(&mut buffer);
        buffer.put_slice(&[self.stripe, (self.path.len() / size_of::<Digest>()) as u8]);
        buffer.put_slice(&self.path);
        buffer.put_slice(&self.shard);
        buffer.into()
    }

    pub fn decode(bytes: &Bytes) -> Option<Self> {
        let mut rest = &bytes[..];
        let signature = take_array(&mut rest)?;
        let first = Slot { sender: MemberId(rest.try_get_u16_le().ok()?), seq: Seq(rest.try_get_u64_le().ok()?) };
        let (message_count, nonce) = (rest.try_get_u16_le().ok()?, rest.try_get_u16_le().ok()?);
        let (data_shard_count, content_digest) = (rest.try_get_u8().ok()?, take_array(&mut rest)?);
        let [stripe, path_length] = take_array(&mut rest)?;
        let (path, shard) = rest.split_at_checked(usize::from(path_length) * size_of::<Digest>())?;
        let shard_size = shard.len().try_into().ok()?;
        let descriptor = Descriptor { first, message_count, nonce, data_shard_count, shard_size, content_digest };
        let key = UnitKey { data_shard_count, shard_size, ..UnitKey::default() };
        let is_valid = key.is_valid()
            && usize::from(message_count) * MIN_MESSAGE_SIZE < key.padded_size()
            && (1..=Seq::MAX_INDEX + 1 - first.index()).contains(&message_count.into())
            && u32::from(path_length) <= MAX_STRIPE_COUNT.ilog2()
            && stripe >> path_length == 0;
        is_valid.then(|| Self {
            signature,
            descriptor,
            stripe,
            path: bytes.slice_ref(path),
            shard: bytes.slice_ref(shard),
        })
    }
}

fn take_array<const SIZE: usize>(bytes: &mut &[u8]) -> Option<[u8; SIZE]> {
    bytes.split_off(..SIZE)?.try_into().ok()
}

/// The shard with index `32 * round + stripe`, where the stripe is that of the partner that sends the shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ShardEntry<'a> {
    pub key: UnitKey,
    pub round: u8,
    /// `None` requests it.
    pub shard: Option<&'a [u8]>,
}

/// The entries of a packet. A malformed one ends them, and leaves `rest` non-empty.
#[derive(Clone)]
pub struct ShardEntries<'a> {
    pub roster_version: u16,
    pub rest: &'a [u8],
}

impl<'a> ShardEntries<'a> {
    pub fn decode(mut rest: &'a [u8]) -> Option<Self> {
        Some(Self { roster_version: rest.try_get_u16_le().ok()?, rest })
    }
}

impl<'a> Iterator for ShardEntries<'a> {
    type Item = ShardEntry<'a>;

    #[inline]
    fn next(&mut self) -> Option<ShardEntry<'a>> {
        let (&[label @ .., flags, low, high], rest) = self.rest.split_first_chunk::<ENTRY_HEADER_SIZE>()?;
        let key = UnitKey { label, data_shard_count: flags & 31, shard_size: u16::from_le_bytes([low, high]) };
        let (round, has_shard) = (flags >> 5 & 3, flags & REQUEST_FLAG == 0);
        let (shard, rest) = rest.split_at_checked(if has_shard { key.shard_size.into() } else { 0 })?;
        (key.is_valid() && round <= MAX_ROUND).then(|| {
            self.rest = rest;
            ShardEntry { key, round, shard: has_shard.then_some(shard) }
        })
    }
}

/// Packs entries into as few packets as possible.
#[derive(Default)]
pub struct ShardPackets(Vec<Vec<u8>>);

impl ShardPackets {
    pub fn push_entry(&mut self, roster_version: u16, ShardEntry { key, round, shard }: ShardEntry<'_>) {
        let size = ENTRY_HEADER_SIZE + shard.map_or(0, <[u8]>::len);
        if self.0.last().is_none_or(|packet| packet.len() + size > MAX_PACKET_SIZE) {
            self.0.push(roster_version.to_le_bytes().into());
        }
        let packet = self.0.last_mut().expect("a packet has been pushed");
        packet.put_slice(&key.label);
        packet.put_u8(if shard.is_none() { REQUEST_FLAG } else { 0 } | round << 5 | key.data_shard_count);
        packet.put_u16_le(key.shard_size);
        packet.put_slice(shard.unwrap_or_default());
    }

    pub fn into_packets(self) -> impl Iterator<Item = Bytes> {
        self.0.into_iter().map(Bytes::from)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn entries_round_trip_across_packets_and_end_at_a_truncated_one() {
        let (key, shard) = (UnitKey { label: [7; 16], data_shard_count: 2, shard_size: 30_000 }, [9; 30_000]);
        let expected = [(0, true), (2, false), (1, true), (0, true), (2, true)].map(|(round, has_shard)| ShardEntry {
            key,
            round,
            shard: has_shard.then_some(&shard[..]),
        });
        let mut packets = ShardPackets::default();
        expected.iter().for_each(|&entry| packets.push_entry(3, entry));
        let packets = Vec::from_iter(packets.into_packets());
        assert_eq!(packets.len(), 2);
        assert!(packets.iter().flat_map(|packet| ShardEntries::decode(packet).unwrap()).eq(expected));
        let mut entries = ShardEntries::decode(&packets[0][..70_000]).unwrap();
        assert_eq!((entries.roster_version, entries.by_ref().count(), entries.rest.is_empty()), (3, 3, false));
    }
}
