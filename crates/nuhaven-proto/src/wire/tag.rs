//! Keyed tags, which bind a vote to a message id on one link. `docs/bounds.md` has the argument.

use serde::{Deserialize, Serialize};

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
/// of the key, the tags are independent and uniform.
#[derive(Clone, Debug, Default)]
pub struct TagKey {
    words: [u128; 5],
    size: TagSize,
}

impl TagKey {
    pub fn new(seed: TagSeed, size: TagSize) -> Self {
        let mut bytes = [[0; 16]; 5];
        blake3::Hasher::new_derive_key("nuhaven 2 tag key").update(&seed).finalize_xof().fill(bytes.as_flattened_mut());
        Self { words: bytes.map(u128::from_le_bytes), size }
    }

    pub fn size(&self) -> TagSize {
        self.size
    }

    #[inline]
    pub fn compute_tag(&self, id: &MessageId) -> u64 {
        self.compute_hash(id) >> (64 - 8 * self.size.byte_count())
    }

    #[inline(always)]
    fn compute_hash(&self, id: &MessageId) -> u64 {
        let limbs = id.0.as_chunks().0;
        let get_term = |index: usize| self.words[index].wrapping_add(u64::from_le_bytes(limbs[index]).into());
        let products = get_term(0).wrapping_mul(get_term(1)).wrapping_add(get_term(2).wrapping_mul(get_term(3)));
        (products.wrapping_add(self.words[4]) >> 64) as u64
    }

    /// Appends the tags of `ids`, which complete a frame body.
    pub fn append_tags(&self, ids: &[MessageId], buffer: &mut Vec<u8>) {
        let start = buffer.len();
        buffer.resize(start + ids.len() * self.size.byte_count(), 0);
        match self.size {
            TagSize::Short => self.write_tags::<2>(ids, buffer[start..].as_chunks_mut().0),
            TagSize::Long => self.write_tags::<8>(ids, buffer[start..].as_chunks_mut().0),
        }
    }

    fn write_tags<const SIZE: usize>(&self, ids: &[MessageId], tags: &mut [[u8; SIZE]]) {
        for (tag, id) in tags.iter_mut().zip(ids) {
            tag.copy_from_slice(&self.compute_hash(id).to_le_bytes()[8 - SIZE..]);
        }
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
