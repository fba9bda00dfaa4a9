//! Group arithmetic from `curve25519-dalek`, which selects its own vector code at run time.

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::traits::VartimeMultiscalarMul;
use curve25519_dalek::{EdwardsPoint, Scalar, edwards::CompressedEdwardsY};

use super::batch::Backend;

pub struct Portable;

impl Backend for Portable {
    type Key = EdwardsPoint;
    type Point = EdwardsPoint;
    type Sum = EdwardsPoint;

    fn decode_keys(&self, encodings: &[[u8; 32]]) -> Vec<Option<EdwardsPoint>> {
        self.decode_points(encodings)
    }

    fn decode_points(&self, encodings: &[[u8; 32]]) -> Vec<Option<EdwardsPoint>> {
        encodings.iter().map(|encoding| CompressedEdwardsY(*encoding).decompress()).collect()
    }

    fn sum_products(
        &self,
        base_scalar: Scalar,
        keys: &[(Scalar, &EdwardsPoint)],
        points: &[(u128, &EdwardsPoint)],
    ) -> EdwardsPoint {
        let points = points.iter().map(|&(weight, point)| (Scalar::from(weight), point));
        let terms = points.chain(keys.iter().copied()).chain([(base_scalar, &ED25519_BASEPOINT_POINT)]);
        EdwardsPoint::vartime_multiscalar_mul(terms.clone().map(|term| term.0), terms.map(|term| term.1))
    }

    fn subtract_sums(&self, minuend: &EdwardsPoint, subtrahend: &EdwardsPoint) -> EdwardsPoint {
        minuend - subtrahend
    }

    fn is_small_order(&self, sum: &EdwardsPoint) -> bool {
        sum.is_small_order()
    }
}
