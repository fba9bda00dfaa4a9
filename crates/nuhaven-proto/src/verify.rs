//! Signature and payload verification.

use crate::message::{Header, Message};

/// The engine's cryptographic checks. The simulator substitutes an implementation that shares results among nodes.
pub trait Verifier: Send {
    /// Returns, for each signing key and header, whether the signature of the id is valid under ZIP 215.
    fn verify_signatures(&mut self, batch: &[([u8; 32], &Header)]) -> Vec<bool>;

    fn verify_payload(&mut self, message: &Message) -> bool {
        blake3::hash(&message.payload()) == message.header().payload_hash()
    }
}

/// Verifies signatures in batches.
pub struct BatchVerifier {
    rng: rand_chacha::ChaCha12Rng,
}

impl BatchVerifier {
    /// `seed` must be unpredictable to other members.
    pub fn new(seed: [u8; 32]) -> Self {
        Self { rng: rand::SeedableRng::from_seed(seed) }
    }
}

impl Verifier for BatchVerifier {
    fn verify_signatures(&mut self, batch: &[([u8; 32], &Header)]) -> Vec<bool> {
        use ed25519_zebra::{Signature, VerificationKeyBytes, batch};
        let items = batch.iter().map(|(key, header)| {
            batch::Item::from((VerificationKeyBytes::from(*key), Signature::from(header.signature()), &header.id().0))
        });
        let mut verifier = batch::Verifier::new();
        items.clone().for_each(|item| verifier.queue(item));
        if verifier.verify(&mut self.rng).is_ok() {
            return vec![true; batch.len()];
        }
        items.map(|item| item.verify_single().is_ok()).collect()
    }
}
