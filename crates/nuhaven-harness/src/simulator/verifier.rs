//! A verifier whose results all simulated nodes share.

use std::cell::RefCell;
use std::sync::Arc;

use bytes::Bytes;
use dashmap::DashMap;
use nuhaven_proto::message::{Header, Message};
use nuhaven_proto::types::MessageId;
use nuhaven_proto::verify::{BatchVerifier, Verifier};
use rustc_hash::FxBuildHasher;

use super::cost::{Work, WorkMeter};

/// Signing key, id and signature: all inputs of a signature check.
type SignatureInput = ([u8; 32], MessageId, [u8; 64]);

thread_local! {
    /// Creating a verifier runs its self-test, which costs more than a signature check.
    static VERIFIER: RefCell<BatchVerifier> = RefCell::new(BatchVerifier::new([0; 32]));
}

#[derive(Default)]
pub struct VerificationResults {
    signatures: DashMap<SignatureInput, bool, FxBuildHasher>,
    /// The last verified encoding of each id. Holding it keeps its address from being reused.
    messages: DashMap<MessageId, Bytes, FxBuildHasher>,
}

/// Runs the product's verifier once per distinct input of all nodes, and charges its node for every input.
pub struct MeteredVerifier {
    pub results: Arc<VerificationResults>,
    pub meter: WorkMeter,
}

impl Verifier for MeteredVerifier {
    fn verify_signatures(&mut self, batch: &[([u8; 32], &Header)]) -> Vec<bool> {
        self.meter.record_work(Work::Signatures, batch.len() as u64);
        let verify_signature = |item @ (key, header): &([u8; 32], &Header)| {
            let input = (*key, header.id(), header.signature());
            let cached = self.results.signatures.get(&input).map(|is_valid| *is_valid);
            cached.unwrap_or_else(|| {
                let is_valid = VERIFIER.with_borrow_mut(|verifier| verifier.verify_signatures(&[*item])[0]);
                self.results.signatures.insert(input, is_valid);
                is_valid
            })
        };
        batch.iter().map(verify_signature).collect()
    }

    fn verify_payload(&mut self, message: &Message) -> bool {
        self.meter.record_work(Work::HashedBytes, message.bytes().len() as u64);
        let id = message.header().id();
        if self
            .results
            .messages
            .get(&id)
            .is_some_and(|verified| verified.as_ptr_range() == message.bytes().as_ptr_range())
        {
            return true;
        }
        let is_valid = VERIFIER.with_borrow_mut(|verifier| verifier.verify_payload(message));
        if is_valid {
            self.results.messages.insert(id, message.bytes().clone());
        }
        is_valid
    }
}
