//! A Bloom filter that keeps all bits of a key in one word, so that an operation costs one cache miss and no branch.

const BITS_PER_KEY: u32 = 4;

/// Hashes have their entropy in the upper 48 bits. The upper half of those selects the word, and the lower half its bits.
#[derive(Default)]
pub struct WordFilter(Vec<u64>);

impl WordFilter {
    /// Returns a filter that may contain every hash.
    pub fn create_saturated() -> Self {
        Self(vec![u64::MAX])
    }

    pub fn clear(&mut self) {
        self.0.clear();
    }

    /// The first insertion allocates `word_count` words. Later ones must pass the same number.
    pub fn insert(&mut self, hash: u64, word_count: usize) {
        self.0.resize(word_count, 0);
        let (index, mask) = self.split_hash(hash);
        self.0[index] |= mask;
    }

    pub fn may_contain(&self, hash: u64) -> bool {
        let (index, mask) = self.split_hash(hash);
        self.0.get(index).is_some_and(|word| word & mask == mask)
    }

    fn split_hash(&self, hash: u64) -> (usize, u64) {
        let mask = (0..BITS_PER_KEY).fold(0, |mask, number| mask | 1 << (hash >> (16 + 6 * number) & 63));
        (((u128::from(hash) * self.0.len() as u128) >> u64::BITS) as usize, mask)
    }
}
