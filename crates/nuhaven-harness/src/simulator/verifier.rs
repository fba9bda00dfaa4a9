//! A verifier whose results all simulated nodes share.

use std::sync::Arc;

use bytes::Bytes;
use dashmap::DashMap;
use nuhaven_proto::message::{Header, Message};
use nuhaven_proto::types::MessageId;
use nuhaven_proto::verify::{BatchVerifier, Verifier};
use rustc_hash::FxBuildHasher;

/// Signing key, id and signature: all inputs of a signature check.
type SignatureInput = ([u8; 32], MessageId, [u8; 64]);

/// Runs the product's verifier once per distinct input. Clones share the results.
#[derive(Clone, Default)]
pub struct SharedVerifier {
    signatures: Arc<DashMap<SignatureInput, bool, FxBuildHasher>>,
    /// One verified encoding per id. Holding it keeps its address from being reused.
    messages: Arc<DashMap<MessageId, Bytes, FxBuildHasher>>,
}

impl Verifier for SharedVerifier {
    fn verify_signatures(&mut self, batch: &[([u8; 32], &Header)]) -> Vec<bool> {
        let verify_signature = |item @ (key, header): &([u8; 32], &Header)| {
            let input = (*key, header.id(), header.signature());
            let cached = self.signatures.get(&input).map(|is_valid| *is_valid);
            cached.unwrap_or_else(|| {
                let is_valid = BatchVerifier::new([0; 32]).verify_signatures(&[*item])[0];
                self.signatures.insert(input, is_valid);
                is_valid
            })
        };
        batch.iter().map(verify_signature).collect()
    }

    fn verify_payload(&mut self, message: &Message) -> bool {
        let id = message.header().id();
        if self.messages.get(&id).is_some_and(|verified| verified.as_ptr_range() == message.bytes().as_ptr_range()) {
            return true;
        }
        let is_valid = BatchVerifier::new([0; 32]).verify_payload(message);
        if is_valid {
            self.messages.entry(id).or_insert_with(|| message.bytes().clone());
        }
        is_valid
    }
}
