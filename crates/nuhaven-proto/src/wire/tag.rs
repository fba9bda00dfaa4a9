//! Per-link keyed tags that bind a vote entry to a message id.

use std::sync::LazyLock;

use super::Nonce;
use crate::types::MessageId;

/// Smaller networks have no thresholds with room for miscounted votes, so they use 8-byte tags.
const MIN_SHORT_TAG_MEMBERS: usize = 100;

/// The measured parameter: `NUHAVEN_TAG_SIZE` is 2, 3, 4 or 8 bytes, and must be equal at all members.
static SHORT_TAG_SIZE: LazyLock<usize> = LazyLock::new(|| {
    std::env::var("NUHAVEN_TAG_SIZE").map_or(4, |value| value.parse().expect("NUHAVEN_TAG_SIZE must be an integer"))
});

pub fn get_tag_size(member_count: usize) -> usize {
    if member_count < MIN_SHORT_TAG_MEMBERS { 8 } else { (*SHORT_TAG_SIZE).clamp(2, 8) }
}

/// Returns the number of miscounted votes that any receiver exceeds with a probability below 1e-9 per message, for
/// samples of up to 640 members and at most two tested ids per entry.
pub fn get_false_vote_allowance(member_count: usize) -> usize {
    match get_tag_size(member_count) {
        2 => 5,
        3 => 2,
        8 => 0,
        _ => 1,
    }
}

/// A key of the strongly universal multiply-add-shift hash family. Only the two ends of a link know it.
#[derive(Clone, Copy)]
pub struct TagKey {
    pub seed: Nonce,
    words: [u128; 5],
}

impl TagKey {
    pub fn from_seed(seed: Nonce) -> Self {
        let mut words = [[0; 16]; 5];
        blake3::Hasher::new_derive_key("nuhaven 1 vote tag")
            .update(&seed)
            .finalize_xof()
            .fill(words.as_flattened_mut());
        Self { seed, words: words.map(u128::from_le_bytes) }
    }

    /// Returns a value below `2^(8 * tag_size)`.
    #[inline]
    pub fn compute_tag(&self, id: &MessageId, tag_size: usize) -> u64 {
        let terms = id.0.as_chunks().0.iter().zip(&self.words);
        let sum = terms.fold(self.words[4], |sum, (bytes, word)| {
            sum.wrapping_add(word.wrapping_mul(u64::from_le_bytes(*bytes).into()))
        });
        (sum >> 64) as u64 >> (64 - 8 * tag_size)
    }

    pub fn encode_tags(&self, ids: &[MessageId], tag_size: usize) -> Vec<u8> {
        let mut bytes = vec![0; ids.len() * tag_size + 8];
        for (index, id) in ids.iter().enumerate() {
            bytes[index * tag_size..][..8].copy_from_slice(&self.compute_tag(id, tag_size).to_le_bytes());
        }
        bytes.truncate(ids.len() * tag_size);
        bytes
    }
}

/// Reads the tag at the start of `bytes`.
#[inline]
pub fn read_tag(bytes: &[u8], tag_size: usize) -> u64 {
    let word = match bytes.first_chunk() {
        Some(word) => u64::from_le_bytes(*word),
        None => bytes.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte)),
    };
    word & u64::MAX >> (64 - 8 * tag_size)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tags_round_trip_and_depend_on_id_and_key() {
        let ids = [1, 2, 3, 4, 5].map(|byte| MessageId([byte; 32]));
        let [key, other_key] = [1, 2].map(|byte| TagKey::from_seed([byte; 8]));
        for tag_size in [2, 3, 4, 8] {
            let bytes = key.encode_tags(&ids, tag_size);
            for (index, id) in ids.iter().enumerate() {
                let tag = read_tag(&bytes[index * tag_size..], tag_size);
                assert!(ids.iter().all(|other| (key.compute_tag(other, tag_size) == tag) == (other == id)));
                assert_ne!(other_key.compute_tag(id, tag_size), tag);
            }
        }
    }
}
