//! The field of order p = 2^255 - 19: the operations that do not depend on the instruction set.

/// One bit for each lane.
pub type LaneMask = u8;
/// One field element in radix 2^51, least significant limb first.
pub type Limbs = [u64; 5];

pub const LIMB_MASK: u64 = (1 << 51) - 1;

/// Evaluates `$body` for each index. Unlike a loop, it is unrolled at every optimization level.
macro_rules! map_indexes {
    ($index:ident, $body:expr, $($value:literal)*) => {
        [$({
            let $index: usize = $value;
            $body
        }),*]
    };
}

macro_rules! define_field {
    ($feature:literal) => {
        impl FieldVector {
            #[inline]
            #[target_feature(enable = $feature)]
            pub fn from_lanes(lanes: &[Limbs; LANE_COUNT]) -> Self {
                let mut vector = Self::splat(lanes[0]);
                for (lane, limbs) in lanes.iter().enumerate().skip(1) {
                    vector = vector.blend(1 << lane, &Self::splat(*limbs));
                }
                vector
            }

            /// Returns the lane's representative in `0..p`.
            pub fn extract_lane(&self, lane: usize) -> Limbs {
                let vectors: &[[u64; LANE_COUNT]; LIMB_BITS.len()] = bytemuck::must_cast_ref(&self.0);
                let (mut limbs, mut position) = ([0; 5], 0);
                for (lanes, bit_count) in vectors.iter().zip(LIMB_BITS) {
                    limbs[position as usize / 51] += lanes[lane] << (position % 51);
                    position += bit_count;
                }
                to_canonical(limbs)
            }

            #[inline]
            #[target_feature(enable = $feature)]
            pub fn neg(&self) -> Self {
                Self::splat([0; 5]).sub(self)
            }

            /// Raises to the power (p - 5) / 8 = 2^252 - 3. Each `ones_n` has the exponent 2^n - 1.
            #[target_feature(enable = $feature)]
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

            /// Returns `self^(2^square_count) * factor`.
            #[target_feature(enable = $feature)]
            pub fn square_and_multiply(&self, square_count: u32, factor: &Self) -> Self {
                let mut power = *self;
                for _ in 0..square_count {
                    power = power.square();
                }
                power.mul(factor)
            }

            pub fn find_zero_lanes(&self) -> LaneMask {
                (0..LANE_COUNT).map(|lane| LaneMask::from(self.extract_lane(lane) == [0; 5]) << lane).sum()
            }

            /// Returns the lanes whose representative in `0..p` is odd.
            pub fn find_odd_lanes(&self) -> LaneMask {
                (0..LANE_COUNT).map(|lane| (self.extract_lane(lane)[0] as LaneMask & 1) << lane).sum()
            }
        }

        #[test]
        fn field_operations_match_big_integers_and_keep_the_invariant() {
            if is_supported() {
                super::field::tests::compare_with_big_integers::<LANE_COUNT, _>(LIMB_BITS, |inputs| {
                    let [first, second] = inputs.map(|limbs| FieldVector(bytemuck::must_cast(limbs)));
                    let canonical = std::array::from_fn(|lane| first.extract_lane(lane));
                    // SAFETY: the processor supports the required instructions.
                    let results = unsafe {
                        let copy = FieldVector::from_lanes(&canonical);
                        [first.add(&second), first.sub(&second), first.mul(&second), first.square(), copy]
                    };
                    (canonical, results.map(|result| bytemuck::must_cast(result.0)))
                });
            }
        }
    };
}

/// Splits the low 255 bits of a little-endian integer, which may exceed p.
pub fn decode_limbs(bytes: &[u8; 32]) -> Limbs {
    let (halves, _) = bytes.as_chunks();
    let (low, high) = (u128::from_le_bytes(halves[0]), u128::from_le_bytes(halves[1]));
    [low, low >> 51, low >> 102 | high << 26, high >> 25, high >> 76].map(|limb| limb as u64 & LIMB_MASK)
}

/// Returns the representative in `0..p` of a value below 2p whose limbs are below 2^52.
pub fn to_canonical(limbs: Limbs) -> Limbs {
    let add_carry = |mut carry: u64| {
        let limbs = limbs.map(|limb| {
            let sum = limb + carry;
            carry = sum >> 51;
            sum & LIMB_MASK
        });
        (limbs, carry)
    };
    // The value is at least p exactly if adding 19 carries into bit 255.
    let (_, quotient) = add_carry(19);
    add_carry(19 * quotient).0
}

#[cfg(test)]
pub mod tests {
    use std::array::from_fn;

    use num_bigint::BigUint;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// Both back ends keep a limb of `n` bits below `2^n` plus this value.
    const LIMB_EXCESS: u64 = 1 << 18;

    fn to_integer<const COUNT: usize>(limbs: [u64; COUNT], limb_bits: [u32; COUNT]) -> BigUint {
        limbs.iter().zip(limb_bits).rev().fold(BigUint::ZERO, |value, (limb, bit_count)| (value << bit_count) + limb)
    }

    /// Favors the limb values at which carries and the final reduction change.
    fn generate_limbs<const COUNT: usize>(rng: &mut impl RngExt, limb_bits: [u32; COUNT]) -> [u64; COUNT] {
        let pattern = rng.random_range(0..6);
        from_fn(|index| {
            let mask = (1 << limb_bits[index]) - 1;
            let boundaries = [0, 1, 18, 19, mask - 19, mask - 18, mask - 17, mask, mask + 1, mask + LIMB_EXCESS];
            match pattern {
                0 => rng.random_range(0..=mask + LIMB_EXCESS),
                1 if index > 0 => mask,
                2 if index > 0 => mask + LIMB_EXCESS,
                3 if index > 0 => 0,
                _ => boundaries[rng.random_range(0..boundaries.len())],
            }
        })
    }

    /// `compute_results` returns the first input's canonical lanes, and the sum, the difference, the product, the first
    /// input's square and a copy of it.
    pub fn compare_with_big_integers<const LANES: usize, const LIMBS: usize>(
        limb_bits: [u32; LIMBS],
        compute_results: impl Fn([[[u64; LANES]; LIMBS]; 2]) -> ([Limbs; LANES], [[[u64; LANES]; LIMBS]; 5]),
    ) {
        let modulus = (BigUint::from(1u8) << 255u32) - 19u8;
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        for _ in 0..40_000 / LANES {
            let inputs: [[_; LANES]; 2] = from_fn(|_| from_fn(|_| generate_limbs(&mut rng, limb_bits)));
            let (canonical, results) =
                compute_results(inputs.map(|lanes| from_fn(|index| lanes.map(|limbs| limbs[index]))));
            for lane in 0..LANES {
                let [left, right] = inputs.map(|lanes| to_integer(lanes[lane], limb_bits) % &modulus);
                assert_eq!(to_integer(canonical[lane], [51; 5]), left);
                assert!(canonical[lane].iter().all(|limb| *limb <= LIMB_MASK));
                let expected = [&left + &right, &left + &modulus - &right, &left * &right, &left * &left, left];
                for (result, expected) in results.iter().zip(expected) {
                    let limbs = result.map(|lanes| lanes[lane]);
                    assert_eq!(to_integer(limbs, limb_bits) % &modulus, expected % &modulus);
                    assert!(
                        limbs.iter().zip(limb_bits).all(|(limb, bit_count)| *limb < (1 << bit_count) + LIMB_EXCESS)
                    );
                }
            }
        }
    }
}
