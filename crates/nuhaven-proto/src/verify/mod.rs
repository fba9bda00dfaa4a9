//! Signature and payload verification.

mod batch;
#[cfg(target_arch = "x86_64")]
mod ifma;
mod portable;
#[cfg(test)]
pub(crate) mod tests;

use crate::message::{Header, Message};
pub use batch::SignedId;
use batch::{Batcher, VerifyBatch};

/// The engine's cryptographic checks. The simulator substitutes an implementation that shares results among nodes.
pub trait Verifier: Send {
    /// Returns whether each signature is valid under ZIP 215.
    fn verify_signed_ids(&mut self, batch: &[SignedId]) -> Vec<bool>;

    fn verify_signatures(&mut self, batch: &[([u8; 32], &Header)]) -> Vec<bool> {
        self.verify_signed_ids(&Vec::from_iter(batch.iter().map(|&(key, header)| SignedId::from_header(key, header))))
    }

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
        #[cfg(target_arch = "x86_64")]
        if let Some(backend) = ifma::Ifma::detect() {
            return Self { batcher: Box::new(Batcher::new(backend, seed)) };
        }
        Self::new_portable(seed)
    }

    /// Uses the group arithmetic of `curve25519-dalek` on every processor.
    pub fn new_portable(seed: [u8; 32]) -> Self {
        Self { batcher: Box::new(Batcher::new(portable::Portable, seed)) }
    }
}

impl Verifier for BatchVerifier {
    fn verify_signed_ids(&mut self, batch: &[SignedId]) -> Vec<bool> {
        self.batcher.verify_batch(batch)
    }
}

impl SignedId {
    pub fn from_header(key: [u8; 32], header: &Header) -> Self {
        Self { key, id: header.id().0, signature: header.signature() }
    }
}
