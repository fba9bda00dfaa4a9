//! ZIP 215 batch verification over any implementation of the group arithmetic.
//!
//! A signature `(R, s)` by key `A` is valid if `s` is canonical, `A` and `R` decode to curve points, and its residual
//! `R + kA - sB` has small order, where `k = SHA-512(R || A || id)`. A batch sums the residuals, each multiplied by a
//! random nonzero 127-bit weight. For one signature that test is exact; for more, it accepts an invalid signature
//! with a probability of at most 2^-126 in each of the up to eight sums that bisection tests it in.

use curve25519_dalek::Scalar;
use foldhash::HashMap;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha12Rng;
use sha2::{Digest, Sha512};

use crate::roster::MAX_MEMBER_COUNT;

/// A larger batch is split, which bounds the work that one invalid signature causes.
const MAX_BATCH_SIZE: usize = 256;
const MAX_CACHED_KEY_COUNT: usize = MAX_MEMBER_COUNT;

/// Variable-time arithmetic on the Ed25519 curve. Decoding accepts non-canonical encodings and points of any order.
pub trait Backend: Send {
    /// A decoded public key, with any precomputation that is worth caching.
    type Key: Send;
    type Point;
    type Sum;

    fn decode_keys(&self, encodings: &[[u8; 32]]) -> Vec<Option<Self::Key>>;
    fn decode_points(&self, encodings: &[[u8; 32]]) -> Vec<Option<Self::Point>>;
    /// Returns `base_scalar` times the base point plus all products. The weights in `points` are below 2^127.
    fn sum_products(
        &self,
        base_scalar: Scalar,
        keys: &[(Scalar, &Self::Key)],
        points: &[(u128, &Self::Point)],
    ) -> Self::Sum;
    fn subtract_sums(&self, minuend: &Self::Sum, subtrahend: &Self::Sum) -> Self::Sum;
    fn is_small_order(&self, sum: &Self::Sum) -> bool;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct SignedId {
    pub key: [u8; 32],
    pub id: [u8; 32],
    pub signature: [u8; 64],
}

impl SignedId {
    /// Returns the encodings of `R` and `s`.
    fn split_signature(&self) -> [[u8; 32]; 2] {
        let (halves, _) = self.signature.as_chunks();
        [halves[0], halves[1]]
    }
}

pub trait VerifyBatch: Send {
    fn verify_batch(&mut self, batch: &[SignedId]) -> Vec<bool>;
}

pub struct Batcher<B: Backend> {
    backend: B,
    /// `None` marks an encoding that is not a curve point.
    keys: HashMap<[u8; 32], Option<B::Key>>,
    rng: ChaCha12Rng,
}

/// The weighted residual of the signature at `index` in its batch.
struct Residual<'a, B: Backend> {
    index: usize,
    weight: u128,
    nonce_point: B::Point,
    key_scalar: Scalar,
    key: &'a B::Key,
    base_scalar: Scalar,
}

impl<B: Backend> VerifyBatch for Batcher<B> {
    fn verify_batch(&mut self, batch: &[SignedId]) -> Vec<bool> {
        let mut results = vec![false; batch.len()];
        for (batch, results) in batch.chunks(MAX_BATCH_SIZE).zip(results.chunks_mut(MAX_BATCH_SIZE)) {
            self.cache_keys(batch);
            let weights: Vec<u128> = batch.iter().map(|_| (self.rng.random::<u128>() >> 1).max(1)).collect();
            let residuals = self.create_residuals(batch, &weights);
            if !residuals.is_empty() {
                self.mark_valid(&residuals, &self.sum_residuals(&residuals), results);
            }
        }
        results
    }
}

impl<B: Backend> Batcher<B> {
    pub fn new(backend: B, seed: [u8; 32]) -> Self {
        Self { backend, keys: HashMap::default(), rng: ChaCha12Rng::from_seed(seed) }
    }

    fn cache_keys(&mut self, batch: &[SignedId]) {
        if self.keys.len() > MAX_CACHED_KEY_COUNT {
            self.keys.clear();
        }
        let mut missing: Vec<_> =
            batch.iter().map(|item| item.key).filter(|key| !self.keys.contains_key(key)).collect();
        missing.sort_unstable();
        missing.dedup();
        let decoded = self.backend.decode_keys(&missing);
        self.keys.extend(missing.into_iter().zip(decoded));
    }

    /// Omits the signatures that do not decode. Residuals with the same key are adjacent.
    fn create_residuals(&self, batch: &[SignedId], weights: &[u128]) -> Vec<Residual<'_, B>> {
        let mut order: Vec<usize> = (0..batch.len()).collect();
        order.sort_unstable_by_key(|index| batch[*index].key.first_chunk().copied().map(u64::from_le_bytes));
        let encodings: Vec<_> = order.iter().map(|index| batch[*index].split_signature()[0]).collect();
        let create_residual = |(index, nonce_point): (usize, Option<B::Point>)| {
            let (item, weight) = (&batch[index], weights[index]);
            let [nonce_encoding, response] = item.split_signature();
            let response = Scalar::from_canonical_bytes(response).into_option()?;
            let hash = Sha512::digest([nonce_encoding, item.key, item.id].as_flattened());
            Some(Residual {
                index,
                weight,
                nonce_point: nonce_point?,
                key_scalar: Scalar::from(weight) * Scalar::from_bytes_mod_order_wide(&hash.into()),
                key: self.keys[&item.key].as_ref()?,
                base_scalar: Scalar::from(weight) * response,
            })
        };
        let mut residuals = Vec::with_capacity(batch.len());
        residuals.extend(order.into_iter().zip(self.backend.decode_points(&encodings)).filter_map(create_residual));
        residuals
    }

    fn sum_residuals(&self, residuals: &[Residual<B>]) -> B::Sum {
        let base_scalar: Scalar = residuals.iter().map(|residual| residual.base_scalar).sum();
        let keys: Vec<_> = residuals
            .chunk_by(|first, second| std::ptr::eq(first.key, second.key))
            .map(|group| (group[1..].iter().fold(group[0].key_scalar, |sum, next| sum + next.key_scalar), group[0].key))
            .collect();
        let points: Vec<_> = residuals.iter().map(|residual| (residual.weight, &residual.nonce_point)).collect();
        self.backend.sum_products(-base_scalar, &keys, &points)
    }

    /// Bisects `residuals`, whose sum is `sum`. The sum of each second half costs only a subtraction.
    fn mark_valid(&self, residuals: &[Residual<B>], sum: &B::Sum, results: &mut [bool]) {
        if self.backend.is_small_order(sum) {
            residuals.iter().for_each(|residual| results[residual.index] = true);
        } else if residuals.len() > 1 {
            let (first, second) = residuals.split_at(residuals.len() / 2);
            let first_sum = self.sum_residuals(first);
            self.mark_valid(first, &first_sum, results);
            self.mark_valid(second, &self.backend.subtract_sums(sum, &first_sum), results);
        }
    }
}
