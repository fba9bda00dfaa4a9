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

/// The cache size changes no result. This one holds about a minute of the simulator's usual peak load.
const MAX_SIGNATURE_COUNT: usize = 100_000;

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

impl VerificationResults {
    /// Forgets all results once they exceed [`MAX_SIGNATURE_COUNT`]. Nodes drop most messages of a flood.
    pub fn limit_size(&self) {
        if self.signatures.len() > MAX_SIGNATURE_COUNT {
            self.signatures.clear();
            self.messages.clear();
        }
    }
}

/// Runs the product's verifier once per distinct input of all nodes, and charges its node for every input.
pub struct MeteredVerifier {
    pub results: Arc<VerificationResults>,
    pub meter: WorkMeter,
}

impl Verifier for MeteredVerifier {
    fn verify_signatures(&mut self, batch: &[([u8; 32], &Header)]) -> Vec<bool> {
        self.meter.record_work(Work::Signatures, batch.len() as u64);
        let to_input = |(key, header): &([u8; 32], &Header)| (*key, header.id(), header.signature());
        let signatures = &self.results.signatures;
        let cached = Vec::from_iter(batch.iter().map(|item| signatures.get(&to_input(item)).map(|is_valid| *is_valid)));
        let uncached = batch.iter().zip(&cached).filter(|(_, is_valid)| is_valid.is_none());
        let uncached = Vec::from_iter(uncached.map(|(item, _)| *item));
        let results = VERIFIER.with_borrow_mut(|verifier| verifier.verify_signatures(&uncached));
        uncached.iter().zip(&results).for_each(|(item, &is_valid)| _ = signatures.insert(to_input(item), is_valid));
        let mut results = results.into_iter();
        cached.into_iter().filter_map(|is_valid| is_valid.or_else(|| results.next())).collect()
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
