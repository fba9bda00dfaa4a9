//! Distinguishes the data of a torn block from complete data that was damaged later.
//!
//! A sector that a power loss left unwritten holds zeros or stale bytes. Either changes the [`Fingerprint`] in a way
//! that a flipped bit cannot.

use bytes::Bytes;

const ZERO_UNIT_SIZE: u64 = 512;
/// Every 512-byte sector with data has a sample, including the one that starts with a frame.
const SAMPLE_INTERVAL: usize = 448;
/// The bytes of a sample go to two hashes alternately.
const SAMPLE_SIZE: usize = 8;
const FNV_PRIME: u32 = 0x0100_0193;

#[derive(Clone, Copy)]
pub struct Fingerprint {
    /// The aligned units of [`ZERO_UNIT_SIZE`] in which the data has only zeros, modulo 65,536.
    pub zero_unit_count: u16,
    /// Format 1 has none.
    pub sample_hashes: Option<[u32; 2]>,
}

impl Fingerprint {
    /// `chunks` start at file offset `start`.
    pub fn compute(start: u64, chunks: &[Bytes]) -> Self {
        Self { zero_unit_count: count_zero_units(start, chunks), sample_hashes: Some(hash_samples(chunks)) }
    }

    pub fn has_unwritten_sector(self, expected: Self) -> bool {
        let hashes = self.sample_hashes.zip(expected.sample_hashes);
        self.zero_unit_count > expected.zero_unit_count
            || hashes.is_some_and(|(actual, expected)| actual[0] != expected[0] && actual[1] != expected[1])
    }
}

/// Reads backwards, so that the last sector has a sample however little data it holds.
fn hash_samples(chunks: &[Bytes]) -> [u32; 2] {
    // `distance` is that of the next sampled byte from the end of the current chunk.
    let (mut hashes, mut distance, mut byte_index) = ([0u32; 2], 0, 0);
    for chunk in chunks.iter().rev() {
        while let Some(byte) = chunk.iter().nth_back(distance) {
            let hash = &mut hashes[byte_index % 2];
            *hash = (*hash ^ u32::from(*byte)).wrapping_mul(FNV_PRIME);
            byte_index = (byte_index + 1) % SAMPLE_SIZE;
            distance += if byte_index == 0 { SAMPLE_INTERVAL - SAMPLE_SIZE + 1 } else { 1 };
        }
        distance -= chunk.len();
    }
    hashes
}

fn count_zero_units(start: u64, chunks: &[Bytes]) -> u16 {
    let (mut chunk_offset, mut search_offset, mut nonzero_count) = (start, start, 0);
    for chunk in chunks {
        while let Some(rest) = chunk.get((search_offset - chunk_offset) as usize..)
            && let Some(index) = rest.iter().position(|byte| *byte != 0)
        {
            nonzero_count += 1;
            search_offset = (search_offset + index as u64 + 1).next_multiple_of(ZERO_UNIT_SIZE);
        }
        chunk_offset += chunk.len() as u64;
        search_offset = search_offset.max(chunk_offset);
    }
    (chunk_offset.div_ceil(ZERO_UNIT_SIZE) - start / ZERO_UNIT_SIZE - nonzero_count) as u16
}
