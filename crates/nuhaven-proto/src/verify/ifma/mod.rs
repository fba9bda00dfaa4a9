//! Group arithmetic with AVX-512 IFMA, on eight independent points at a time.
//!
//! It handles public data only, and runs in variable time. Every scalar is split into 127-bit halves, so all terms
//! of a sum have the same length and share 124 doublings.

mod field;
mod point;

use curve25519_dalek::{Scalar, constants::ED25519_BASEPOINT_COMPRESSED};

use super::batch::Backend;
use field::{LANE_COUNT, LaneMask};
use point::{AffinePoint, MultipleTable, PointVector};

const HALF_BITS: u32 = 127;
const WINDOW_BITS: u32 = 4;
const WINDOW_COUNT: usize = 32;

/// A point, and that point times `2^HALF_BITS`.
type SplitPoint = [AffinePoint; 2];

/// A value of this type proves that the processor supports AVX-512 IFMA.
pub struct Ifma {
    base_point: SplitPoint,
}

impl Ifma {
    pub fn detect() -> Option<Self> {
        let is_supported = is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512ifma");
        let backend = is_supported.then_some(Self { base_point: [AffinePoint::IDENTITY; 2] })?;
        Some(Self {
            base_point: backend.decode_keys(&[ED25519_BASEPOINT_COMPRESSED.0])[0].expect("the base point decodes"),
        })
    }
}

impl Backend for Ifma {
    type Key = SplitPoint;
    type Point = AffinePoint;
    /// The same point in every lane.
    type Sum = PointVector;

    fn decode_keys(&self, encodings: &[[u8; 32]]) -> Vec<Option<SplitPoint>> {
        let mut keys = Vec::with_capacity(encodings.len());
        for points in self.decode_points(encodings).chunks(LANE_COUNT) {
            let lanes =
                std::array::from_fn(|lane| points.get(lane).and_then(Option::as_ref).unwrap_or(&AffinePoint::IDENTITY));
            // SAFETY: `self` proves processor support.
            let shifted = unsafe { PointVector::from_lanes(lanes).multiply_by_power_of_two(HALF_BITS).to_lanes() };
            keys.extend(points.iter().zip(shifted).map(|(point, shifted)| point.map(|point| [point, shifted])));
        }
        keys
    }

    fn decode_points(&self, encodings: &[[u8; 32]]) -> Vec<Option<AffinePoint>> {
        let mut points = Vec::with_capacity(encodings.len());
        for group in encodings.chunks(LANE_COUNT) {
            // SAFETY: `self` proves processor support.
            points.extend_from_slice(&unsafe { point::decode_points(group) }[..group.len()]);
        }
        points
    }

    fn sum_products(
        &self,
        base_scalar: Scalar,
        keys: &[(Scalar, &SplitPoint)],
        points: &[(u128, &AffinePoint)],
    ) -> PointVector {
        let mut terms = Vec::with_capacity(points.len() + 2 * keys.len() + 2);
        terms.extend_from_slice(points);
        for &(scalar, key) in keys.iter().chain(&[(base_scalar, &self.base_point)]) {
            terms.extend(split_scalar(&scalar).into_iter().zip(key));
        }
        // SAFETY: `self` proves processor support.
        unsafe { sum_terms(&terms) }
    }

    fn subtract_sums(&self, minuend: &PointVector, subtrahend: &PointVector) -> PointVector {
        let mut difference = *minuend;
        // SAFETY: `self` proves processor support.
        unsafe { difference.add_assign(&subtrahend.create_addend().negate_lanes(LaneMask::MAX)) };
        difference
    }

    fn is_small_order(&self, sum: &PointVector) -> bool {
        // SAFETY: `self` proves processor support.
        unsafe { sum.multiply_by_power_of_two(3).find_identity_lanes() == LaneMask::MAX }
    }
}

/// Straus's method with one accumulator for each window, so only one table of multiples is in use at a time.
/// `terms` is not empty, and its scalars are below `2^HALF_BITS`.
#[target_feature(enable = "avx512ifma")]
fn sum_terms(terms: &[(u128, &AffinePoint)]) -> PointVector {
    let mut accumulators: Vec<PointVector> = Vec::with_capacity(WINDOW_COUNT);
    for group in terms.chunks(LANE_COUNT) {
        let mut lanes = [(0, &AffinePoint::IDENTITY); LANE_COUNT];
        lanes[..group.len()].copy_from_slice(group);
        let table = MultipleTable::new(PointVector::from_lanes(lanes.map(|(_, point)| point)));
        for (window, digits) in recode_scalars(lanes.map(|(scalar, _)| scalar)).into_iter().enumerate() {
            let multiples = table.select_multiples(digits);
            match accumulators.get_mut(window) {
                Some(accumulator) => accumulator.add_assign(&multiples),
                None => accumulators.push(multiples.to_point()),
            }
        }
    }
    let mut sum = accumulators[WINDOW_COUNT - 1];
    for accumulator in accumulators[..WINDOW_COUNT - 1].iter().rev() {
        sum = sum.multiply_by_power_of_two(WINDOW_BITS);
        sum.add_assign(&accumulator.create_addend());
    }
    sum.sum_lanes()
}

/// Returns the low `HALF_BITS` bits and the remaining bits of a reduced scalar.
fn split_scalar(scalar: &Scalar) -> [u128; 2] {
    let (halves, _) = scalar.as_bytes().as_chunks();
    let (low, high) = (u128::from_le_bytes(halves[0]), u128::from_le_bytes(halves[1]));
    [low & (u128::MAX >> 1), high << 1 | low >> HALF_BITS]
}

/// Returns the radix-16 digits in `-8..=8` of each lane, least significant window first.
#[inline]
fn recode_scalars(scalars: [u128; LANE_COUNT]) -> [[i8; LANE_COUNT]; WINDOW_COUNT] {
    // 8 in every digit but the highest. It is added to the integer and subtracted from each digit.
    const BIAS: u128 = (u128::MAX / 15 * 8) >> WINDOW_BITS;
    let mut digits = [[0; LANE_COUNT]; WINDOW_COUNT];
    for (lane, scalar) in scalars.into_iter().enumerate() {
        for (index, (byte, bias)) in (scalar + BIAS).to_le_bytes().into_iter().zip(BIAS.to_le_bytes()).enumerate() {
            digits[2 * index][lane] = (byte & 15) as i8 - (bias & 15) as i8;
            digits[2 * index + 1][lane] = (byte >> 4) as i8 - (bias >> 4) as i8;
        }
    }
    digits
}
