//! A Bloom filter that keeps all bits of a key in one word, so that an operation costs one cache miss and no branch.

const BITS_PER_KEY: u32 = 5;

/// `1 << INDEX_BITS` words, allocated at the first insertion. Hashes have their entropy in the upper 48 bits.
#[derive(Default)]
pub struct WordFilter<const INDEX_BITS: u32>(Vec<u64>);

impl<const INDEX_BITS: u32> WordFilter<INDEX_BITS> {
    pub fn clear(&mut self) {
        self.0.clear();
    }

    pub fn insert(&mut self, hash: u64) {
        let (index, mask) = Self::split_hash(hash);
        self.0.resize(1 << INDEX_BITS, 0);
        self.0[index] |= mask;
    }

    pub fn may_contain(&self, hash: u64) -> bool {
        let (index, mask) = Self::split_hash(hash);
        self.0.get(index).is_some_and(|word| word & mask == mask)
    }

    fn split_hash(hash: u64) -> (usize, u64) {
        const { assert!(INDEX_BITS + 6 * BITS_PER_KEY <= 48) };
        let mask = (0..BITS_PER_KEY).fold(0, |mask, number| mask | 1 << (hash >> (16 + 6 * number) & 63));
        ((hash >> (u64::BITS - INDEX_BITS)) as usize, mask)
    }
}
