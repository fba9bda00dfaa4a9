//! Eight independent points of the curve -x^2 + y^2 = 1 + d x^2 y^2.
//!
//! Addition and doubling use the extended-coordinate formulas of Hisil, Wong, Carter and Dawson. They are complete
//! on this curve: equal points, the identity and points of small order need no special case.

use std::arch::x86_64::*;

use super::field::{FieldVector, LANE_COUNT, LaneMask, Limbs, decode_limbs};

const ZERO: Limbs = [0; 5];
const ONE: Limbs = [1, 0, 0, 0, 0];
const TWO: Limbs = [2, 0, 0, 0, 0];
/// The curve constant -121665 / 121666.
const D: Limbs = [0x34dca135978a3, 0x1a8283b156ebd, 0x5e7a26001c029, 0x739c663a03cbb, 0x52036cee2b6ff];
const TWICE_D: Limbs = [0x69b9426b2f159, 0x35050762add7a, 0x3cf44c0038052, 0x6738cc7407977, 0x2406d9dc56dff];
const INVERSE_D: Limbs = [0xf276cdc9f843, 0x3084f2a85c4bc, 0x6e73d982d775a, 0x721958b108a66, 0x40907ed214d5c];
const SQRT_MINUS_ONE: Limbs = [0x61b274a0ea0b0, 0xd5a5fc8f189d, 0x7ef5e9cbd0c60, 0x78595a6804c9e, 0x2b8324804fc1d];

#[derive(Clone, Copy)]
pub struct AffinePoint {
    x: Limbs,
    y: Limbs,
}

impl AffinePoint {
    pub const IDENTITY: Self = Self { x: ZERO, y: ONE };
}

/// Extended coordinates: the affine point is `(x / z, y / z)`, and `t = x * y / z`.
#[derive(Clone, Copy)]
pub struct PointVector {
    x: FieldVector,
    y: FieldVector,
    z: FieldVector,
    t: FieldVector,
}

/// The second operand of an addition: `y + x`, `y - x`, `2 * z` and `2 * d * t`.
#[derive(Clone, Copy)]
pub struct Addend {
    sum: FieldVector,
    difference: FieldVector,
    twice_z: FieldVector,
    scaled_t: FieldVector,
}

impl PointVector {
    #[target_feature(enable = "avx512ifma")]
    pub fn from_lanes(points: [&AffinePoint; LANE_COUNT]) -> Self {
        let x = FieldVector::from_lanes(&points.map(|point| point.x));
        let y = FieldVector::from_lanes(&points.map(|point| point.y));
        Self { x, y, z: FieldVector::splat(ONE), t: x.mul(&y) }
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn to_lanes(self) -> [AffinePoint; LANE_COUNT] {
        // 8 * (p - 5) / 8 + 3 = p - 2, the exponent of the inverse.
        let inverse = self.z.raise_to_root_exponent().square_and_multiply(3, &self.z.square().mul(&self.z));
        extract_points(&self.x.mul(&inverse), &self.y.mul(&inverse))
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn create_addend(&self) -> Addend {
        Addend {
            sum: self.y.add(&self.x),
            difference: self.y.sub(&self.x),
            twice_z: self.z.add(&self.z),
            scaled_t: self.t.mul(&FieldVector::splat(TWICE_D)),
        }
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn add_assign(&mut self, other: &Addend) {
        let differences = self.y.sub(&self.x).mul(&other.difference);
        let sums = self.y.add(&self.x).mul(&other.sum);
        let (t_product, z_product) = (self.t.mul(&other.scaled_t), self.z.mul(&other.twice_z));
        let (x_numerator, x_denominator) = (sums.sub(&differences), z_product.add(&t_product));
        let (y_numerator, y_denominator) = (sums.add(&differences), z_product.sub(&t_product));
        self.x = x_numerator.mul(&y_denominator);
        self.y = y_numerator.mul(&x_denominator);
        self.z = x_denominator.mul(&y_denominator);
        self.t = x_numerator.mul(&y_numerator);
    }

    /// Multiplies by `2^exponent`.
    #[target_feature(enable = "avx512ifma")]
    pub fn multiply_by_power_of_two(mut self, exponent: u32) -> Self {
        for remaining in (0..exponent).rev() {
            let (x_squared, y_squared, z_squared) = (self.x.square(), self.y.square(), self.z.square());
            let (y_numerator, x_denominator) = (y_squared.add(&x_squared), y_squared.sub(&x_squared));
            let x_numerator = self.x.add(&self.y).square().sub(&y_numerator);
            let y_denominator = z_squared.add(&z_squared).sub(&x_denominator);
            self.x = x_numerator.mul(&y_denominator);
            self.y = y_numerator.mul(&x_denominator);
            self.z = x_denominator.mul(&y_denominator);
            // Doubling does not read `t`.
            if remaining == 0 {
                self.t = x_numerator.mul(&y_numerator);
            }
        }
        self
    }

    /// Returns the sum of all lanes, in every lane.
    #[target_feature(enable = "avx512ifma")]
    pub fn sum_lanes(mut self) -> Self {
        for distance in [1, 2, 4] {
            let [x, y, z, t] = [self.x, self.y, self.z, self.t].map(|coordinate| coordinate.swap_lanes(distance));
            self.add_assign(&Self { x, y, z, t }.create_addend());
        }
        self
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn find_identity_lanes(&self) -> LaneMask {
        self.x.find_zero_lanes() & self.y.sub(&self.z).find_zero_lanes() & !self.z.find_zero_lanes()
    }
}

impl Addend {
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn negate_lanes(&self, mask: LaneMask) -> Self {
        Self {
            sum: self.sum.blend(mask, &self.difference),
            difference: self.difference.blend(mask, &self.sum),
            twice_z: self.twice_z,
            scaled_t: self.scaled_t.blend(mask, &self.scaled_t.neg()),
        }
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn to_point(self) -> PointVector {
        PointVector {
            x: self.sum.sub(&self.difference),
            y: self.sum.add(&self.difference),
            z: self.twice_z,
            t: self.scaled_t.mul(&FieldVector::splat(INVERSE_D)),
        }
    }
}

/// The multiples 1 to 8 of the point in each lane.
pub struct MultipleTable([Addend; 8]);

impl MultipleTable {
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn new(mut point: PointVector) -> Self {
        let mut multiples = [point.create_addend(); 8];
        for index in 1..multiples.len() {
            point.add_assign(&multiples[0]);
            multiples[index] = point.create_addend();
        }
        Self(multiples)
    }

    /// Returns each lane's point times that lane's digit, which is in `-8..=8`.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn select_multiples(&self, digits: [i8; LANE_COUNT]) -> Addend {
        let digits = _mm512_cvtepi8_epi64(_mm_cvtsi64_si128(i64::from_le_bytes(digits.map(i8::cast_unsigned))));
        let magnitudes = _mm512_abs_epi64(digits);
        let one = FieldVector::splat(ONE);
        let mut selected =
            Addend { sum: one, difference: one, twice_z: FieldVector::splat(TWO), scaled_t: FieldVector::splat(ZERO) };
        for (magnitude, multiple) in (1..).zip(&self.0) {
            let mask = _mm512_cmpeq_epi64_mask(magnitudes, _mm512_set1_epi64(magnitude));
            selected = Addend {
                sum: selected.sum.blend(mask, &multiple.sum),
                difference: selected.difference.blend(mask, &multiple.difference),
                twice_z: selected.twice_z.blend(mask, &multiple.twice_z),
                scaled_t: selected.scaled_t.blend(mask, &multiple.scaled_t),
            };
        }
        selected.negate_lanes(_mm512_cmplt_epi64_mask(digits, _mm512_setzero_si512()))
    }
}

/// Decodes up to eight points. As ZIP 215 requires, `y` may exceed p, and the sign bit may be set when `x` is zero.
#[target_feature(enable = "avx512ifma")]
pub fn decode_points(encodings: &[[u8; 32]]) -> [Option<AffinePoint>; LANE_COUNT] {
    let (mut lanes, mut signs) = ([ONE; LANE_COUNT], 0);
    for (lane, encoding) in encodings.iter().enumerate() {
        lanes[lane] = decode_limbs(encoding);
        signs |= encoding[31] >> 7 << lane;
    }
    let (y, one) = (FieldVector::from_lanes(&lanes), FieldVector::splat(ONE));
    let y_squared = y.square();
    let (numerator, denominator) = (y_squared.sub(&one), y_squared.mul(&FieldVector::splat(D)).add(&one));
    // If the quotient is a square, `candidate` is its root or the root of its negation.
    let candidate = numerator.mul(&numerator.mul(&denominator).raise_to_root_exponent());
    let product = candidate.square().mul(&denominator);
    let is_root = product.sub(&numerator).find_zero_lanes();
    let is_valid = is_root | product.add(&numerator).find_zero_lanes();
    let root = candidate.mul(&FieldVector::splat(SQRT_MINUS_ONE)).blend(is_root, &candidate);
    let points = extract_points(&root.blend(root.find_odd_lanes() ^ signs, &root.neg()), &y);
    std::array::from_fn(|lane| (is_valid >> lane & 1 == 1).then_some(points[lane]))
}

fn extract_points(x: &FieldVector, y: &FieldVector) -> [AffinePoint; LANE_COUNT] {
    std::array::from_fn(|lane| AffinePoint { x: x.extract_lane(lane), y: y.extract_lane(lane) })
}
