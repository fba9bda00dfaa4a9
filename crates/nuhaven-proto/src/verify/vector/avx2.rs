//! Four field elements in radix 2^25.5, one in each 64-bit lane, with AVX2.

use std::arch::x86_64::*;

pub const LANE_COUNT: usize = 4;
const LIMB_BITS: [u32; 10] = [26, 25, 26, 25, 26, 25, 26, 25, 26, 25];

macro_rules! map_limbs {
    (|$index:ident| $body:expr) => {
        map_indexes!($index, $body, 0 1 2 3 4 5 6 7 8 9)
    };
}

fn is_supported() -> bool {
    is_x86_feature_detected!("avx2")
}

define_backend!("avx2");

/// Invariant: limb `i` is below `2^LIMB_BITS[i] + 2^18`. It therefore does not exceed the corresponding limb of 2p,
/// and 19 times it fits the 32-bit multiplier inputs.
#[derive(Clone, Copy)]
pub struct FieldVector([__m256i; 10]);

impl FieldVector {
    /// Copies `limbs`, which must be below 2^51, to every lane.
    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn splat(limbs: Limbs) -> Self {
        Self(map_limbs!(|index| _mm256_set1_epi64x((limbs[index / 2] >> (index % 2 * 26)) as i64 & get_mask(index))))
    }

    /// Takes each lane from the source with its index.
    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn select_lanes(sources: [&Self; LANE_COUNT]) -> Self {
        Self(map_limbs!(|index| _mm256_blend_epi32::<0xf0>(
            _mm256_blend_epi32::<0x0c>(sources[0].0[index], sources[1].0[index]),
            _mm256_blend_epi32::<0xc0>(sources[2].0[index], sources[3].0[index])
        )))
    }

    /// Exchanges each lane with the lane at `index ^ distance`.
    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn swap_lanes(&self, distance: i64) -> Self {
        let halves =
            _mm256_xor_si256(_mm256_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7), _mm256_set1_epi32(2 * distance as i32));
        Self(map_limbs!(|index| _mm256_permutevar8x32_epi32(self.0[index], halves)))
    }

    /// Takes the lanes in `mask` from `other`, and the remaining lanes from `self`.
    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn blend(&self, mask: LaneMask, other: &Self) -> Self {
        let lane_bits = _mm256_setr_epi64x(1, 2, 4, 8);
        let mask = _mm256_cmpeq_epi64(_mm256_and_si256(_mm256_set1_epi64x(mask.into()), lane_bits), lane_bits);
        Self(map_limbs!(|index| _mm256_blendv_epi8(self.0[index], other.0[index], mask)))
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn add(&self, other: &Self) -> Self {
        Self::reduce_sums(map_limbs!(|index| _mm256_add_epi64(self.0[index], other.0[index])))
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn sub(&self, other: &Self) -> Self {
        Self::reduce_sums(map_limbs!(|index| {
            let twice_modulus = _mm256_set1_epi64x(2 * (get_mask(index) - if index == 0 { 18 } else { 0 }));
            _mm256_sub_epi64(_mm256_add_epi64(self.0[index], twice_modulus), other.0[index])
        }))
    }

    /// A product of two odd limbs counts twice, and one that reaches 2^255 counts 19 times.
    #[inline(never)]
    #[target_feature(enable = "avx2")]
    pub fn mul(&self, other: &Self) -> Self {
        let wrapped = map_limbs!(|index| multiply_halves(other.0[index], _mm256_set1_epi64x(19)));
        let mut sums = [_mm256_setzero_si256(); 10];
        map_limbs!(|row| map_limbs!(|column| {
            let factor = if row + column < 10 { other.0[column] } else { wrapped[column] };
            add_product(&mut sums[(row + column) % 10], self.0[row], row & column & 1, factor);
        }));
        Self::reduce_products(sums)
    }

    #[inline(never)]
    #[target_feature(enable = "avx2")]
    pub fn square(&self) -> Self {
        let wrapped = map_limbs!(|index| multiply_halves(self.0[index], _mm256_set1_epi64x(19)));
        let mut sums = [_mm256_setzero_si256(); 10];
        map_limbs!(|row| map_limbs!(|column| if row <= column {
            let factor = if row + column < 10 { self.0[column] } else { wrapped[column] };
            let shift = (row & column & 1) + usize::from(row < column);
            add_product(&mut sums[(row + column) % 10], self.0[row], shift, factor);
        }));
        Self::reduce_products(sums)
    }

    /// Establishes the invariant for limbs below 2^28: each carry is below 8.
    #[inline]
    #[target_feature(enable = "avx2")]
    fn reduce_sums(limbs: [__m256i; 10]) -> Self {
        let parts = map_limbs!(|index| split_limb(limbs[index], index));
        Self(map_limbs!(|index| {
            let carry = parts[(index + 9) % 10].1;
            let carry = if index == 0 { multiply_halves(carry, _mm256_set1_epi64x(19)) } else { carry };
            _mm256_add_epi64(parts[index].0, carry)
        }))
    }

    /// Establishes the invariant for sums of products, which are below 125 * 2^52 * 1.02 < 2^60. Two interleaved chains
    /// carry out of every limb, each time less than 2^35. Limbs 0 and 5 are then below 2^40 and are carried again.
    #[inline]
    #[target_feature(enable = "avx2")]
    fn reduce_products(mut limbs: [__m256i; 10]) -> Self {
        map_indexes!(index, {
            let (low, mut carry) = split_limb(limbs[index], index);
            if index == 9 {
                // This carry may exceed the 32 bits of a multiplier input.
                let high = _mm256_slli_epi64::<32>(multiply_halves(_mm256_srli_epi64::<32>(carry), _mm256_set1_epi64x(19)));
                carry = _mm256_add_epi64(high, multiply_halves(carry, _mm256_set1_epi64x(19)));
            }
            limbs[index] = low;
            limbs[(index + 1) % 10] = _mm256_add_epi64(limbs[(index + 1) % 10], carry);
        }, 0 5 1 6 2 7 3 8 4 9 5 0);
        Self(limbs)
    }
}

#[inline]
fn get_mask(index: usize) -> i64 {
    (1 << LIMB_BITS[index]) - 1
}

/// Returns the bits that limb `index` keeps, and its carry.
#[inline]
#[target_feature(enable = "avx2")]
fn split_limb(limb: __m256i, index: usize) -> (__m256i, __m256i) {
    let carry = _mm256_srl_epi64(limb, _mm_cvtsi32_si128(LIMB_BITS[index] as i32));
    (_mm256_and_si256(limb, _mm256_set1_epi64x(get_mask(index))), carry)
}

/// Adds `(limb << shift) * factor` to `sum`.
#[inline]
#[target_feature(enable = "avx2")]
fn add_product(sum: &mut __m256i, limb: __m256i, shift: usize, factor: __m256i) {
    *sum = _mm256_add_epi64(*sum, multiply_halves(_mm256_sll_epi32(limb, _mm_cvtsi32_si128(shift as i32)), factor));
}

/// Multiplies the low 32 bits of each lane.
#[inline]
#[target_feature(enable = "avx2")]
fn multiply_halves(first: __m256i, second: __m256i) -> __m256i {
    _mm256_mul_epu32(first, second)
}
