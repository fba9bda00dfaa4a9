//! A systematic Reed-Solomon code over GF(2^8). Shard `i` is the value at `i` of the polynomial through the data shards.

use std::sync::LazyLock;

use rusty_erasure::kernel::Kernels;
use smallvec::SmallVec;

use crate::prefetch::{load_value, prefetch_bytes};

/// The vector kernels process a shorter rest of a shard one byte at a time.
const STRIDE_MULTIPLE: usize = 32;
/// The table of one coefficient in all kernels but those for GFNI, which looks up its smaller ones itself.
const NIBBLE_TABLE_SIZE: usize = 32;

static KERNELS: LazyLock<Kernels> = LazyLock::new(rusty_erasure::best_kernels);
/// The kernels' table for each coefficient. Without GFNI, computing one takes longer than multiplying a small shard.
static TABLES: LazyLock<Vec<u8>> = LazyLock::new(|| (KERNELS.init)(&Vec::from_iter(0..=u8::MAX)));
/// The logarithms and the powers of the generator 2, modulo the kernels' polynomial 0x11d.
static FIELD: ([u8; 256], [u8; 768]) = {
    let (mut logarithms, mut powers, mut value, mut exponent) = ([0; 256], [0; 768], 1_u16, 0);
    while exponent < powers.len() {
        (logarithms[value as usize], powers[exponent]) = ((exponent % 255) as u8, value as u8);
        value = (value << 1) ^ if value & 0x80 == 0 { 0 } else { 0x11d };
        exponent += 1;
    }
    (logarithms, powers)
};

/// Shards of one size with distinct indexes, in the order of their insertion.
pub struct Shards {
    shard_size: usize,
    indexes: SmallVec<[u8; 32]>,
    bytes: Vec<u8>,
}

impl Shards {
    pub fn new(shard_size: usize) -> Self {
        Self { shard_size, indexes: SmallVec::new(), bytes: Vec::new() }
    }

    /// Returns the data shards of `content`, whose size is a multiple of `shard_size`.
    pub fn from_content(content: &[u8], shard_size: usize) -> Self {
        let mut shards = Self::new(shard_size);
        shards.reserve_shards(content.len() / shard_size);
        (0..).zip(content.chunks(shard_size)).for_each(|(index, shard)| shards.push_shard(index, shard));
        shards
    }

    pub fn stride(&self) -> usize {
        self.shard_size.next_multiple_of(STRIDE_MULTIPLE)
    }

    pub fn indexes(&self) -> &[u8] {
        &self.indexes
    }

    /// Allocates room for `count` shards in all.
    pub fn reserve_shards(&mut self, count: usize) {
        self.bytes.reserve_exact((count * self.stride()).saturating_sub(self.bytes.len()));
    }

    /// Starts loading the memory at which [`Self::push_shard`] begins to write.
    #[inline]
    pub fn prefetch_end(&self) {
        prefetch_bytes(self.bytes.as_ptr_range().end.cast(), self.stride().min(2 * STRIDE_MULTIPLE));
    }

    #[inline]
    pub fn push_shard(&mut self, index: u8, shard: &[u8]) {
        self.indexes.push(index);
        self.bytes.extend_from_slice(shard);
        self.bytes.resize(self.indexes.len() * self.stride(), 0);
    }

    pub fn iter(&self) -> impl Iterator<Item = (u8, &[u8])> {
        let shards = self.bytes.chunks(self.stride()).map(|shard| &shard[..self.shard_size]);
        self.indexes.iter().copied().zip(shards)
    }

    /// Returns the number of removed shards.
    pub fn remove_shards(&mut self, should_remove: impl Fn(u8) -> bool) -> usize {
        let removed_count = self.indexes.iter().filter(|&&index| should_remove(index)).count();
        if removed_count > 0 {
            let mut kept = Self::new(self.shard_size);
            self.iter()
                .filter(|&(index, _)| !should_remove(index))
                .for_each(|(index, shard)| kept.push_shard(index, shard));
            *self = kept;
        }
        removed_count
    }

    /// Returns the shards with the indexes `targets`, computed from the first `data_count` shards. No target is among those.
    pub fn interpolate_shards(&self, data_count: usize, targets: &[u8]) -> Self {
        let (points, (logarithms, powers)) = (&self.indexes[..data_count], &FIELD);
        let get_logarithm = |first: u8, second: u8| usize::from(logarithms[usize::from(first ^ second)]);
        // The entry of 0 is 0, so a point adds nothing to its own sum.
        let sum_logarithms = |point: u8| points.iter().map(|&other| get_logarithm(point, other)).sum::<usize>() % 255;
        let mut result = Self { indexes: targets.into(), ..Self::new(self.shard_size) };
        if targets.is_empty() {
            return result;
        }
        let denominators = SmallVec::<[usize; 32]>::from_iter(points.iter().map(|&point| sum_logarithms(point)));
        let mut coefficients = SmallVec::<[u8; 512]>::new();
        for &target in targets {
            let numerator = 510 + sum_logarithms(target);
            let exponents = points.iter().zip(&denominators).map(|(&point, sum)| sum + get_logarithm(target, point));
            coefficients.extend(exponents.map(|denominator| powers[numerator - denominator]));
        }
        result.bytes = vec![0; targets.len() * self.stride()];
        let sources = SmallVec::<[&[u8]; 32]>::from_iter(self.bytes.chunks(self.stride()).take(data_count));
        let mut outputs = SmallVec::<[&mut [u8]; 32]>::from_iter(result.bytes.chunks_mut(self.stride()));
        load_value(&self.bytes[..data_count * self.stride()]);
        (KERNELS.encode)(&gather_tables(&coefficients), &sources, &mut outputs);
        drop(outputs);
        result
    }

    /// Returns the concatenated data shards, computed from the first `data_count` shards.
    pub fn decode_content(&self, data_count: usize) -> Vec<u8> {
        let mut data_shards = SmallVec::<[&[u8]; 32]>::from_elem(&[], data_count);
        let is_data = |&(index, _): &(u8, _)| usize::from(index) < data_count;
        self.iter().take(data_count).filter(is_data).for_each(|(index, shard)| data_shards[usize::from(index)] = shard);
        let missing = (0..data_count as u8).filter(|&index| data_shards[usize::from(index)].is_empty());
        let recovered = self.interpolate_shards(data_count, &SmallVec::<[u8; 32]>::from_iter(missing));
        let mut data_shards = SmallVec::<[&[u8]; 32]>::from_slice(&data_shards);
        recovered.iter().for_each(|(index, shard)| data_shards[usize::from(index)] = shard);
        data_shards.concat()
    }
}

/// Returns what [`Kernels::init`] would.
fn gather_tables(coefficients: &[u8]) -> Vec<u8> {
    if KERNELS.table_bytes != NIBBLE_TABLE_SIZE {
        return (KERNELS.init)(coefficients);
    }
    let (tables, _) = TABLES.as_chunks::<NIBBLE_TABLE_SIZE>();
    Vec::from_iter(coefficients.iter().map(|&coefficient| tables[usize::from(coefficient)])).into_flattened()
}

#[cfg(test)]
mod tests {
    use rand::seq::SliceRandom;
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn any_data_count_shards_yield_the_content() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        for (data_count, shard_size) in [(2, 1), (4, 33), (13, 64), (22, 60), (22, 3001)] {
            let mut expected = vec![0; data_count * shard_size];
            rng.fill_bytes(&mut expected);
            let data = Shards::from_content(&expected, shard_size);
            let parity = data.interpolate_shards(data_count, &Vec::from_iter(data_count as u8..96));
            let mut all = Vec::from_iter(data.iter().chain(parity.iter()));
            for candidate_count in [data_count, 32, 96].repeat(20) {
                all.sort_unstable();
                all[..candidate_count].shuffle(&mut rng);
                let mut shards = Shards::new(shard_size);
                all[..=data_count].iter().for_each(|&(index, shard)| shards.push_shard(index, shard));
                assert_eq!(shards.decode_content(data_count), expected, "indexes {:?}", shards.indexes());
            }
        }
    }
}
