//! Eight independent elements of the field of order p = 2^255 - 19, one in each 64-bit lane.

use std::arch::x86_64::*;

pub const LANE_COUNT: usize = 8;
/// One bit for each lane.
pub type LaneMask = u8;
/// One field element in radix 2^51, least significant limb first.
pub type Limbs = [u64; 5];

const LIMB_MASK: u64 = (1 << 51) - 1;
const TWICE_MODULUS: Limbs = [2 * (LIMB_MASK - 18), 2 * LIMB_MASK, 2 * LIMB_MASK, 2 * LIMB_MASK, 2 * LIMB_MASK];

/// Evaluates `$body` for each limb index. Unlike a loop, it is unrolled at every optimization level.
macro_rules! map_limbs {
    (|$index:ident| $body:expr) => {
        map_limbs!($index, $body, 0 1 2 3 4)
    };
    ($index:ident, $body:expr, $($value:literal)*) => {
        [$({
            let $index: usize = $value;
            $body
        }),*]
    };
}

/// Invariant: every limb is below 2^51 + 2^18. It therefore fits the 52-bit multiplier inputs, and does not exceed
/// the corresponding limb of [`TWICE_MODULUS`].
#[derive(Clone, Copy)]
pub struct FieldVector([__m512i; 5]);

impl FieldVector {
    /// Copies `limbs`, which must satisfy the invariant, to every lane.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn splat(limbs: Limbs) -> Self {
        Self(map_limbs!(|index| _mm512_set1_epi64(limbs[index] as i64)))
    }

    /// Each element of `lanes` must satisfy the invariant.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn from_lanes(lanes: &[Limbs; LANE_COUNT]) -> Self {
        let mut vector = Self::splat(lanes[0]);
        for (lane, limbs) in lanes.iter().enumerate().skip(1) {
            vector = vector.blend(1 << lane, &Self::splat(*limbs));
        }
        vector
    }

    pub fn extract_lane(&self, lane: usize) -> Limbs {
        // SAFETY: both types have the same size, and every bit pattern is valid for both.
        let limbs: [[u64; LANE_COUNT]; 5] = unsafe { std::mem::transmute(self.0) };
        map_limbs!(|index| limbs[index][lane])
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
    pub fn neg(&self) -> Self {
        Self::splat([0; 5]).sub(self)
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

    /// Raises to the power (p - 5) / 8 = 2^252 - 3. Each `ones_n` has the exponent 2^n - 1.
    #[target_feature(enable = "avx512ifma")]
    pub fn raise_to_root_exponent(&self) -> Self {
        let ones_2 = self.square_and_multiply(1, self);
        let ones_4 = ones_2.square_and_multiply(2, &ones_2);
        let ones_5 = ones_4.square_and_multiply(1, self);
        let ones_10 = ones_5.square_and_multiply(5, &ones_5);
        let ones_20 = ones_10.square_and_multiply(10, &ones_10);
        let ones_40 = ones_20.square_and_multiply(20, &ones_20);
        let ones_50 = ones_40.square_and_multiply(10, &ones_10);
        let ones_100 = ones_50.square_and_multiply(50, &ones_50);
        let ones_200 = ones_100.square_and_multiply(100, &ones_100);
        let ones_250 = ones_200.square_and_multiply(50, &ones_50);
        ones_250.square_and_multiply(2, self)
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn find_zero_lanes(&self) -> LaneMask {
        let limbs = self.to_canonical();
        map_limbs!(|index| _mm512_testn_epi64_mask(limbs[index], limbs[index])).iter().fold(!0, |all, mask| all & mask)
    }

    /// Returns the lanes whose representative in `0..p` is odd.
    #[target_feature(enable = "avx512ifma")]
    pub fn find_odd_lanes(&self) -> LaneMask {
        _mm512_test_epi64_mask(self.to_canonical()[0], _mm512_set1_epi64(1))
    }

    /// Returns `self^(2^square_count) * factor`.
    #[target_feature(enable = "avx512ifma")]
    pub fn square_and_multiply(&self, square_count: u32, factor: &Self) -> Self {
        let mut power = *self;
        for _ in 0..square_count {
            power = power.square();
        }
        power.mul(factor)
    }

    /// Returns the limbs of the representative in `0..p`.
    #[target_feature(enable = "avx512ifma")]
    fn to_canonical(self) -> [__m512i; 5] {
        let add_carry = |mut carry| {
            let limbs = map_limbs!(|index| {
                let sum = _mm512_add_epi64(self.0[index], carry);
                carry = _mm512_srli_epi64::<51>(sum);
                _mm512_and_si512(sum, _mm512_set1_epi64(LIMB_MASK as i64))
            });
            (limbs, carry)
        };
        // The value is below 2p, and is at least p exactly if adding 19 carries into bit 255.
        let (_, quotient) = add_carry(_mm512_set1_epi64(19));
        add_carry(multiply_by_19(quotient)).0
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

/// Splits the low 255 bits of a little-endian integer, which may exceed p.
pub fn decode_limbs(bytes: &[u8; 32]) -> Limbs {
    let (halves, _) = bytes.as_chunks();
    let (low, high) = (u128::from_le_bytes(halves[0]), u128::from_le_bytes(halves[1]));
    [low, low >> 51, low >> 102 | high << 26, high >> 25, high >> 76].map(|limb| limb as u64 & LIMB_MASK)
}

#[cfg(test)]
mod tests {
    use num_bigint::BigUint;
    use rand::{RngExt, SeedableRng};

    use super::*;

    const MAX_LIMB: u64 = LIMB_MASK + (1 << 18);

    #[test]
    fn operations_match_big_integers_and_keep_the_invariant() {
        if crate::verify::tests::detect_ifma().is_some() {
            // SAFETY: the processor supports the required instructions.
            unsafe { compare_with_big_integers() }
        }
    }

    fn to_integer(limbs: Limbs) -> BigUint {
        limbs.iter().rev().fold(BigUint::ZERO, |value, limb| (value << 51u32) + limb)
    }

    /// Favors the limb values at which carries and the final reduction change.
    fn generate_limbs(rng: &mut impl RngExt) -> Limbs {
        let boundaries = [0, 1, 18, 19, LIMB_MASK - 19, LIMB_MASK - 18, LIMB_MASK - 17, LIMB_MASK, 1 << 51, MAX_LIMB];
        let pattern = rng.random_range(0..6);
        std::array::from_fn(|index| match pattern {
            0 => rng.random_range(0..=MAX_LIMB),
            1 if index > 0 => LIMB_MASK,
            2 if index > 0 => MAX_LIMB,
            3 if index > 0 => 0,
            _ => boundaries[rng.random_range(0..boundaries.len())],
        })
    }

    #[target_feature(enable = "avx512ifma")]
    fn compare_with_big_integers() {
        let modulus = (BigUint::from(1u8) << 255u32) - 19u8;
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        for _ in 0..5_000 {
            let inputs = [(); 2].map(|()| std::array::from_fn(|_| generate_limbs(&mut rng)));
            let [first, second] = inputs.map(|lanes| FieldVector::from_lanes(&lanes));
            let results = [first.add(&second), first.sub(&second), first.mul(&second), first.square()];
            for lane in 0..LANE_COUNT {
                let [left, right] = inputs.map(|lanes| to_integer(lanes[lane]) % &modulus);
                let expected = [&left + &right, &left + &modulus - &right, &left * &right, &left * &left];
                for (result, expected) in results.iter().zip(expected) {
                    let limbs = result.extract_lane(lane);
                    assert_eq!(to_integer(limbs) % &modulus, expected % &modulus);
                    assert!(limbs.iter().all(|limb| *limb <= MAX_LIMB));
                }
                assert_eq!(first.find_zero_lanes() >> lane & 1 == 1, left == BigUint::ZERO);
                assert_eq!(first.find_odd_lanes() >> lane & 1 == 1, left.bit(0));
            }
        }
    }
}
