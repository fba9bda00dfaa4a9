//! Signature and payload verification.

mod batch;
#[cfg(target_arch = "x86_64")]
mod ifma;
mod portable;
#[cfg(test)]
pub(crate) mod tests;

use crate::message::{Header, Message};
use batch::{Batcher, SignedId, VerifyBatch};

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
    fn verify_signatures(&mut self, batch: &[([u8; 32], &Header)]) -> Vec<bool> {
        let to_signed_id =
            |&(key, header): &(_, &Header)| SignedId { key, id: header.id().0, signature: header.signature() };
        self.batcher.verify_batch(&batch.iter().map(to_signed_id).collect::<Vec<_>>())
    }
}
