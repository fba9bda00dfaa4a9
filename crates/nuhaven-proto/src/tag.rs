//! Keyed tags, which bind a vote to a message id on one link. `docs/bounds.md` has the argument.

use serde::{Deserialize, Serialize};

use crate::cpu_features::run_with_cpu_features;
use crate::types::MessageId;

/// Chosen by the subscriber, and known only to it and the voter.
pub type TagSeed = [u8; 16];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum TagSize {
    /// 16 bits. The subscriber subtracts a margin from its counts.
    Short,
    /// 64 bits.
    #[default]
    Long,
}

impl TagSize {
    pub fn byte_count(self) -> usize {
        match self {
            Self::Short => 2,
            Self::Long => 8,
        }
    }
}

/// A key of the pair-multiply-shift hash family, which is strongly universal: for any two ids, chosen without knowledge
/// of the key, the tags are independent and uniform. An id is split into limbs of the tag's size, and the arithmetic has
/// twice that size.
#[derive(Clone, Debug, Default)]
pub struct TagKey {
    words: [[u8; 16]; 5],
    size: TagSize,
}

impl TagKey {
    pub fn new(seed: TagSeed, size: TagSize) -> Self {
        let mut words = [[0; 16]; 5];
        blake3::Hasher::new_derive_key("nuhaven 2 tag key").update(&seed).finalize_xof().fill(words.as_flattened_mut());
        Self { words, size }
    }

    pub fn size(&self) -> TagSize {
        self.size
    }

    #[inline(always)]
    pub fn compute_tag(&self, id: &MessageId) -> u64 {
        match self.size {
            TagSize::Short => self.compute_short_tag(id).into(),
            TagSize::Long => self.compute_long_tag(id),
        }
    }

    /// The eight products are one vector multiplication.
    #[inline(always)]
    fn compute_short_tag(&self, id: &MessageId) -> u16 {
        let get_word = |bytes: &[u8], index: usize| u32::from_le_bytes(bytes.as_chunks().0[index]);
        let (key, mut sum) = (self.words.as_flattened(), 0_u32);
        for index in 0..8 {
            let limbs = get_word(&id.0, index);
            let factors =
                [get_word(key, index).wrapping_add(limbs & 0xffff), get_word(key, 8 + index).wrapping_add(limbs >> 16)];
            sum = sum.wrapping_add(factors[0].wrapping_mul(factors[1]));
        }
        (sum.wrapping_add(get_word(key, 16)) >> 16) as u16
    }

    #[inline(always)]
    fn compute_long_tag(&self, id: &MessageId) -> u64 {
        let (words, limbs) = (self.words.map(u128::from_le_bytes), id.0.as_chunks().0);
        let get_term = |index: usize| words[index].wrapping_add(u64::from_le_bytes(limbs[index]).into());
        let products = get_term(0).wrapping_mul(get_term(1)).wrapping_add(get_term(2).wrapping_mul(get_term(3)));
        (products.wrapping_add(words[4]) >> 64) as u64
    }

    /// Appends the tags of `ids`, which complete a frame body.
    pub fn append_tags(&self, ids: &[MessageId], buffer: &mut Vec<u8>) {
        let start = buffer.len();
        buffer.resize(start + ids.len() * self.size.byte_count(), 0);
        let (key, tags) = (self.clone(), &mut buffer[start..]);
        run_with_cpu_features(
            #[inline(always)]
            move || match key.size {
                TagSize::Short => {
                    for (tag, id) in tags.as_chunks_mut().0.iter_mut().zip(ids) {
                        *tag = key.compute_short_tag(id).to_le_bytes();
                    }
                }
                TagSize::Long => {
                    for (tag, id) in tags.as_chunks_mut().0.iter_mut().zip(ids) {
                        *tag = key.compute_long_tag(id).to_le_bytes();
                    }
                }
            },
        );
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ids_that_differ_in_one_bit_collide_under_few_keys() {
        let mut collision_count = 0;
        for seed in 0..4096_u128 {
            let key = TagKey::new(seed.to_le_bytes(), TagSize::Short);
            let expected = key.compute_tag(&MessageId::default());
            for bit in 0..256 {
                let mut id = MessageId::default();
                id.0[bit / 8] = 1 << (bit % 8);
                collision_count += usize::from(key.compute_tag(&id) == expected);
            }
        }
        assert!((4..=32).contains(&collision_count), "{collision_count} collisions, expected about 16");
    }
}
