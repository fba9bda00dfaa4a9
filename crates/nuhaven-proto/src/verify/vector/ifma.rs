//! Eight field elements in radix 2^51, one in each 64-bit lane, with AVX-512 IFMA.

use std::arch::x86_64::*;

pub const LANE_COUNT: usize = 8;
const LIMB_BITS: [u32; 5] = [51; 5];
const TWICE_MODULUS: Limbs = [2 * (LIMB_MASK - 18), 2 * LIMB_MASK, 2 * LIMB_MASK, 2 * LIMB_MASK, 2 * LIMB_MASK];

macro_rules! map_limbs {
    (|$index:ident| $body:expr) => {
        map_indexes!($index, $body, 0 1 2 3 4)
    };
}

fn is_supported() -> bool {
    is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512ifma")
}

define_backend!("avx512ifma");

/// Invariant: every limb is below 2^51 + 2^18. It therefore fits the 52-bit multiplier inputs, and does not exceed
/// the corresponding limb of [`TWICE_MODULUS`].
#[derive(Clone, Copy)]
pub struct FieldVector([__m512i; 5]);

impl FieldVector {
    /// Copies `limbs`, which must be below 2^51, to every lane.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn splat(limbs: Limbs) -> Self {
        Self(map_limbs!(|index| _mm512_set1_epi64(limbs[index] as i64)))
    }

    /// Takes each lane from the source with its index.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn select_lanes(sources: [&Self; LANE_COUNT]) -> Self {
        let mut vector = *sources[0];
        map_indexes!(lane, vector = vector.blend(1 << lane, sources[lane]), 1 2 3 4 5 6 7);
        vector
    }

    /// Exchanges each lane with the lane at `index ^ distance`.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn swap_lanes(&self, distance: i64) -> Self {
        let lanes = _mm512_xor_si512(_mm512_setr_epi64(0, 1, 2, 3, 4, 5, 6, 7), _mm512_set1_epi64(distance));
        Self(map_limbs!(|index| _mm512_permutexvar_epi64(lanes, self.0[index])))
    }

    /// Takes the lanes in `mask` from `other`, and the remaining lanes from `self`.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn blend(&self, mask: LaneMask, other: &Self) -> Self {
        Self(map_limbs!(|index| _mm512_mask_blend_epi64(mask, self.0[index], other.0[index])))
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn add(&self, other: &Self) -> Self {
        Self::reduce_limbs(map_limbs!(|index| _mm512_add_epi64(self.0[index], other.0[index])))
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn sub(&self, other: &Self) -> Self {
        let bias = Self::splat(TWICE_MODULUS).0;
        Self::reduce_limbs(map_limbs!(|index| _mm512_sub_epi64(
            _mm512_add_epi64(self.0[index], bias[index]),
            other.0[index]
        )))
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn mul(&self, other: &Self) -> Self {
        let mut product = Product::new();
        map_limbs!(|row| map_limbs!(|column| product.add_term(row + column, self.0[row], other.0[column])));
        product.reduce_columns()
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn square(&self) -> Self {
        let mut product = Product::new();
        map_limbs!(|row| map_limbs!(|column| if row < column {
            product.add_term(row + column, self.0[row], self.0[column]);
        }));
        map_limbs!(|index| (product.double_column(index), product.double_column(index + 5)));
        map_limbs!(|index| product.add_term(2 * index, self.0[index], self.0[index]));
        product.reduce_columns()
    }

    /// Establishes the invariant for any limbs: each carry is below 2^13, and 19 * 2^13 < 2^18.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn reduce_limbs(limbs: [__m512i; 5]) -> Self {
        Self(map_limbs!(|index| {
            let low = _mm512_and_si512(limbs[index], _mm512_set1_epi64(LIMB_MASK as i64));
            let carry = _mm512_srli_epi64::<51>(limbs[(index + 4) % 5]);
            if index == 0 {
                _mm512_madd52lo_epu64(low, carry, _mm512_set1_epi64(19))
            } else {
                _mm512_add_epi64(low, carry)
            }
        }))
    }
}

/// Column sums of the low and high 52-bit halves of limb products. The value is the sum of
/// `(low[i] + 2 * high[i]) * 2^(51 * i)`. Each entry sums at most five halves.
struct Product {
    low: [__m512i; 10],
    high: [__m512i; 10],
}

impl Product {
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn new() -> Self {
        Self { low: [_mm512_setzero_si512(); 10], high: [_mm512_setzero_si512(); 10] }
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn add_term(&mut self, column: usize, first: __m512i, second: __m512i) {
        self.low[column] = _mm512_madd52lo_epu64(self.low[column], first, second);
        self.high[column + 1] = _mm512_madd52hi_epu64(self.high[column + 1], first, second);
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn double_column(&mut self, column: usize) {
        self.low[column] = _mm512_add_epi64(self.low[column], self.low[column]);
        self.high[column] = _mm512_add_epi64(self.high[column], self.high[column]);
    }

    /// A column is below 15 * 2^52, so folding the upper five with 2^255 = 19 (mod p) stays below 2^61.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn reduce_columns(&self) -> FieldVector {
        let sum_column =
            |index: usize| _mm512_add_epi64(self.low[index], _mm512_add_epi64(self.high[index], self.high[index]));
        FieldVector::reduce_limbs(map_limbs!(|index| _mm512_add_epi64(
            sum_column(index),
            multiply_by_19(sum_column(index + 5))
        )))
    }
}

/// `value` is below 2^59, so the rotation equals a shift. The compiler would turn a shift into a slower multiplication.
#[inline]
#[target_feature(enable = "avx512ifma")]
fn multiply_by_19(value: __m512i) -> __m512i {
    _mm512_add_epi64(_mm512_add_epi64(value, _mm512_rol_epi64::<4>(value)), _mm512_add_epi64(value, value))
}
