//! Digests with which the hosts of one run compare their delivered messages.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use nuhaven_oracle::{Catalog, Message, Schedule};

use crate::report::{DIGEST_BUCKET_COUNT, Digest};

/// Returns order-independent digests of the delivered messages, bucketed by sender. Honest and Byzantine senders
/// have separate buckets, because only the latter may still have messages in flight at the end of a run.
pub(super) fn compute_digests(
    schedule: &Schedule,
    catalog: &Catalog,
    is_due: impl Iterator<Item = bool>,
) -> Vec<Digest> {
    let hasher = BuildHasherDefault::<DefaultHasher>::new();
    let mut digests = vec![Digest::default(); 2 * DIGEST_BUCKET_COUNT];
    for (message, is_due) in catalog.messages().iter().zip(is_due) {
        let is_honest = schedule.is_honest(message.sender);
        let first_bucket = if is_honest { 0 } else { DIGEST_BUCKET_COUNT };
        let digest = &mut digests[first_bucket + message.sender % DIGEST_BUCKET_COUNT];
        digest.due_count += u64::from(is_due);
        digest.message_count += 1;
        digest.slots = digest.slots.wrapping_add(hasher.hash_one((message.sender, message.origin_seq)));
        // Every host verifies a Byzantine sender's signatures, which may differ between hosts.
        let signature = if is_honest { message.signature } else { [0; 64] };
        digest.versions = digest.versions.wrapping_add(hasher.hash_one(Message { signature, ..message.clone() }));
    }
    digests
}
