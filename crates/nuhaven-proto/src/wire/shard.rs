//! Reed-Solomon shards of one message, authenticated by a Merkle path to a common root.
//!
//! The root is not signed. A relay gets its shard over the sender's authenticated link, and a receiver combines only
//! shards with one root and then verifies the message's own signature. A relay therefore cannot corrupt a decoding.

use std::sync::LazyLock;

use bytes::Bytes;
use reed_solomon_simd::ReedSolomonDecoder;
use serde::{Deserialize, Serialize};

use crate::message::MAX_MESSAGE_SIZE;

pub type Digest = [u8; 16];

pub const MAX_SHARD_COUNT: usize = 128;
pub const MAX_SHARD_SIZE: usize = 4200;
/// A 1 KiB payload with its header is one shard.
const MIN_SHARD_SIZE: usize = 1400;
/// The bytes that one shard may cost its relay: 17 ms at 200 Mbit/s.
const RELAY_BURST_SIZE: usize = 420_000;
/// Follows the root, and distinguishes a shard from an encoded message.
const MARKER: [u8; 8] = *b"nuhshard";

/// The measured parameter: messages smaller than `NUHAVEN_MIN_CODED_SIZE` bytes use the relay trees. At 0, the
/// default, no trees are built.
pub static MIN_CODED_SIZE: LazyLock<usize> = LazyLock::new(|| {
    let value = std::env::var("NUHAVEN_MIN_CODED_SIZE");
    value.map_or(0, |value| value.parse().expect("NUHAVEN_MIN_CODED_SIZE must be an integer"))
});

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Code {
    pub root: Digest,
    marker: [u8; 8],
    message_size: u32,
    /// Any `data_count` shards restore the message. If it is 1, every shard is a copy.
    pub data_count: u8,
    shard_count: u8,
}

#[derive(Serialize, Deserialize)]
pub struct Shard<'a> {
    pub code: Code,
    pub index: u8,
    path: &'a [u8],
    pub data: &'a [u8],
}

pub fn is_shard(bytes: &[u8]) -> bool {
    bytes.get(size_of::<Digest>()..).is_some_and(|rest| rest.starts_with(&MARKER))
}

pub fn get_data_count(message_size: usize, member_count: usize) -> usize {
    message_size.div_ceil((RELAY_BURST_SIZE / member_count).clamp(MIN_SHARD_SIZE, MAX_SHARD_SIZE))
}

fn get_shard_size(message_size: usize, data_count: usize) -> usize {
    message_size.div_ceil(data_count).next_multiple_of(2)
}

/// The depth of a tree is fixed by its [`Code`], so leaves and inner nodes need no domain separation.
fn compute_digest(bytes: &[u8]) -> Digest {
    *blake3::hash(bytes).as_bytes().first_chunk().expect("a hash has 32 bytes")
}

/// Returns `shard_count` encoded shards. `shard_count` is at least `data_count`.
pub fn encode_shards(message: &[u8], data_count: usize, shard_count: usize) -> Vec<Bytes> {
    let shard_size = get_shard_size(message.len(), data_count);
    let mut padded = message.to_vec();
    padded.resize(shard_size * data_count, 0);
    let recovery = if data_count == 1 || shard_count == data_count {
        Vec::new()
    } else {
        reed_solomon_simd::encode(data_count, shard_count - data_count, padded.chunks(shard_size))
            .expect("the counts and the shard size are supported")
    };
    let shards: Vec<&[u8]> = padded.chunks(shard_size).chain(recovery.iter().map(Vec::as_slice)).collect();
    let mut level: Vec<_> = shards.iter().map(|data| compute_digest(data)).collect();
    level.resize(shards.len().next_power_of_two(), Digest::default());
    let mut levels = Vec::new();
    while level.len() > 1 {
        let parents = level.chunks(2).map(|pair| compute_digest(pair.as_flattened())).collect();
        levels.push(std::mem::replace(&mut level, parents));
    }
    let code = Code {
        root: level[0],
        marker: MARKER,
        message_size: message.len() as u32,
        data_count: data_count as u8,
        shard_count: shards.len() as u8,
    };
    let encode_shard = |(index, data): (usize, &&[u8])| {
        let path: Vec<_> = levels.iter().enumerate().map(|(depth, level)| level[index >> depth ^ 1]).collect();
        super::encode(&Shard { code, index: index as u8, path: path.as_flattened(), data })
    };
    shards.iter().enumerate().map(encode_shard).cycle().take(shard_count).collect()
}

impl<'a> Shard<'a> {
    pub fn decode(bytes: &'a [u8]) -> Option<Self> {
        let (shard, rest): (Self, _) = postcard::take_from_bytes(bytes).ok()?;
        let Code { message_size, data_count, shard_count, .. } = shard.code;
        let is_valid = rest.is_empty()
            && (1..=MAX_MESSAGE_SIZE).contains(&(message_size as usize))
            && (1..=shard_count).contains(&data_count)
            && usize::from(shard_count) <= MAX_SHARD_COUNT
            && shard.index < shard_count
            && shard.path.len() == shard_count.next_power_of_two().ilog2() as usize * size_of::<Digest>()
            && shard.data.len() == get_shard_size(message_size as usize, data_count.into())
            && shard.data.len() <= MAX_SHARD_SIZE;
        is_valid.then_some(shard)
    }

    pub fn verify_path(&self) -> bool {
        let siblings = self.path.as_chunks().0.iter().enumerate();
        self.code.root
            == siblings.fold(compute_digest(self.data), |node, (depth, &sibling)| {
                compute_digest(
                    if self.index >> depth & 1 == 0 { [node, sibling] } else { [sibling, node] }.as_flattened(),
                )
            })
    }
}

impl Code {
    /// Restores the message from the indexes and data of `data_count` distinct shards. `decoder` caches work space.
    pub fn restore_message(&self, shards: &[(u8, Bytes)], decoder: &mut Option<ReedSolomonDecoder>) -> Option<Bytes> {
        let (data_count, shard_size) = (usize::from(self.data_count), shards[0].1.len());
        if data_count == 1 {
            return Some(shards[0].1.slice(..self.message_size as usize));
        }
        let mut message = vec![0; data_count * shard_size];
        let mut copy_shard =
            |index: usize, data: &[u8]| message[index * shard_size..][..shard_size].copy_from_slice(data);
        let (originals, recovery): (Vec<_>, Vec<_>) =
            shards.iter().map(|(index, data)| (usize::from(*index), data)).partition(|(index, _)| *index < data_count);
        originals.iter().for_each(|(index, data)| copy_shard(*index, data));
        if !recovery.is_empty() {
            let recovery_count = usize::from(self.shard_count) - data_count;
            let decoder = match decoder {
                Some(decoder) => decoder,
                None => decoder.insert(ReedSolomonDecoder::new(data_count, recovery_count, shard_size).ok()?),
            };
            decoder.reset(data_count, recovery_count, shard_size).ok()?;
            originals.iter().try_for_each(|(index, data)| decoder.add_original_shard(*index, data)).ok()?;
            recovery.iter().try_for_each(|(index, data)| decoder.add_recovery_shard(index - data_count, data)).ok()?;
            decoder.decode().ok()?.restored_original_iter().for_each(|(index, data)| copy_shard(index, data));
        }
        message.truncate(self.message_size as usize);
        Some(message.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_data_count_shards_restore_the_message_and_corruption_is_detected() {
        for (size, data_count, shard_count) in [(1301, 1, 3), (9001, 3, 7), (65_800, 16, 27), (65_800, 47, 70)] {
            let message: Vec<u8> = (0..size).map(|index| (index % 251) as u8).collect();
            let encoded = encode_shards(&message, data_count, shard_count);
            let mut shards = Vec::new();
            for bytes in &encoded {
                let shard = Shard::decode(bytes).unwrap();
                let mut corrupt = bytes.to_vec();
                *corrupt.last_mut().unwrap() ^= 1;
                assert!(shard.verify_path() && !Shard::decode(&corrupt).unwrap().verify_path());
                shards.push((shard.index, bytes.slice_ref(shard.data)));
            }
            let code = Shard::decode(&encoded[0]).unwrap().code;
            for shards in shards.windows(data_count) {
                assert_eq!(code.restore_message(shards, &mut None).unwrap(), message);
            }
        }
    }
}
