//! A verifier whose results all simulated nodes share.

use std::cell::RefCell;
use std::sync::Arc;

use dashmap::DashMap;
use nuhaven_proto::message::Message;
use nuhaven_proto::verify::{BatchVerifier, SignedId, Verifier};
use rustc_hash::FxBuildHasher;

use super::cost::{Work, WorkMeter};

/// The cache size changes no result. This one holds about a minute of the simulator's usual peak load.
const MAX_SIGNATURE_COUNT: usize = 100_000;

thread_local! {
    /// Creating a verifier runs its self-test, which costs more than a signature check.
    static VERIFIER: RefCell<BatchVerifier> = RefCell::new(BatchVerifier::new([0; 32]));
}

#[derive(Default)]
pub struct VerificationResults {
    signatures: DashMap<SignedId, bool, FxBuildHasher>,
}

impl VerificationResults {
    /// Forgets all results once they exceed [`MAX_SIGNATURE_COUNT`]. Nodes drop most messages of a flood.
    pub fn limit_size(&self) {
        if self.signatures.len() > MAX_SIGNATURE_COUNT {
            self.signatures.clear();
        }
    }
}

/// Runs the product's verifier once per distinct input of all nodes, and charges its node for every input.
pub struct MeteredVerifier {
    pub results: Arc<VerificationResults>,
    pub meter: WorkMeter,
}

impl Verifier for MeteredVerifier {
    fn verify_signed_ids(&mut self, batch: &[SignedId]) -> Vec<bool> {
        self.meter.record_work(Work::Signatures, batch.len() as u64);
        let signatures = &self.results.signatures;
        let cached = Vec::from_iter(batch.iter().map(|item| signatures.get(item).map(|is_valid| *is_valid)));
        let uncached = batch.iter().zip(&cached).filter(|(_, is_valid)| is_valid.is_none());
        let uncached = Vec::from_iter(uncached.map(|(item, _)| *item));
        let results = VERIFIER.with_borrow_mut(|verifier| verifier.verify_signed_ids(&uncached));
        uncached.iter().zip(&results).for_each(|(&item, &is_valid)| _ = signatures.insert(item, is_valid));
        let mut results = results.into_iter();
        cached.into_iter().filter_map(|is_valid| is_valid.or_else(|| results.next())).collect()
    }

    fn verify_payload(&mut self, message: &Message) -> bool {
        self.meter.record_work(Work::HashedBytes, message.bytes().len() as u64);
        VERIFIER.with_borrow_mut(|verifier| verifier.verify_payload(message))
    }
}
