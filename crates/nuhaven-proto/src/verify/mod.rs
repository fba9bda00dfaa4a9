//! Signature and payload verification.

mod batch;
mod portable;
#[cfg(test)]
mod tests;
#[cfg(target_arch = "x86_64")]
mod vector;

use crate::message::{Header, Message};
use batch::{Backend, Batcher, SignedId, VerifyBatch};

/// The engine's cryptographic checks. The simulator substitutes an implementation that shares results among nodes.
pub trait Verifier: Send {
    /// Returns, for each signing key and header, whether the signature of the id is valid under ZIP 215.
    fn verify_signatures(&mut self, batch: &[([u8; 32], &Header)]) -> Vec<bool>;

    fn verify_payload(&mut self, message: &Message) -> bool {
        blake3::hash(&message.payload()) == message.header().payload_hash()
    }
}

/// Verifies signatures in batches. A signature's result depends neither on its batch nor on the back end.
pub struct BatchVerifier {
    batcher: Box<dyn VerifyBatch>,
}

impl BatchVerifier {
    /// Selects the fastest back end that the processor supports. `seed` must be unpredictable to other members.
    pub fn new(seed: [u8; 32]) -> Self {
        Self::list_supported(seed).pop().expect("the portable back end runs on every processor").1
    }

    /// Returns the name and a verifier of each back end that the processor supports, the slowest first.
    pub fn list_supported(seed: [u8; 32]) -> Vec<(&'static str, Self)> {
        let verifiers = [
            Some(("portable", Self::from_backend(portable::Portable, seed))),
            #[cfg(target_arch = "x86_64")]
            vector::avx2::VectorBackend::detect().map(|backend| ("AVX2", Self::from_backend(backend, seed))),
            #[cfg(target_arch = "x86_64")]
            vector::ifma::VectorBackend::detect().map(|backend| ("IFMA", Self::from_backend(backend, seed))),
        ];
        verifiers.into_iter().flatten().collect()
    }

    fn from_backend(backend: impl Backend + 'static, seed: [u8; 32]) -> Self {
        Self { batcher: Box::new(Batcher::new(backend, seed)) }
    }
}

impl Verifier for BatchVerifier {
    fn verify_signatures(&mut self, batch: &[([u8; 32], &Header)]) -> Vec<bool> {
        let to_signed_id =
            |&(key, header): &(_, &Header)| SignedId { key, id: header.id().0, signature: header.signature() };
        self.batcher.verify_batch(&batch.iter().map(to_signed_id).collect::<Vec<_>>())
    }
}
