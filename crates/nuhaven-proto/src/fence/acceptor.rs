//! The promises that this node has given, and the `Accept` requests that it has acknowledged: one of each per member.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::SignedRequest;
use crate::durability::{EntryKind, Log};
use crate::storage::Recovered;
use crate::types::MemberId;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Promise {
    /// A member's new key starts without a promise.
    pub signing_key: [u8; 32],
    pub promised: SignedRequest,
    pub accepted: Option<SignedRequest>,
    /// The last promise of a lower term, which shows a restored sender that another data directory was in use.
    pub previous: Option<SignedRequest>,
}

pub struct Acceptor {
    promises: BTreeMap<MemberId, Promise>,
}

impl Acceptor {
    pub fn new(recovered: &Recovered) -> Self {
        let promises = EntryKind::Promise.decode_entries(recovered);
        Self { promises: promises.map(|(number, promise)| (MemberId(number as u16), promise)).collect() }
    }

    pub fn iter_promises(&self) -> impl Iterator<Item = (MemberId, &Promise)> {
        self.promises.iter().map(|(&sender, promise)| (sender, promise))
    }

    pub fn get_promise(&self, sender: MemberId, signing_key: [u8; 32]) -> Option<&Promise> {
        self.promises.get(&sender).filter(|promise| promise.signing_key == signing_key)
    }

    /// Promises the term of the verified `signed`, or returns the request that forbids it.
    pub fn try_promise(
        &mut self,
        log: &mut Log,
        sender: MemberId,
        signing_key: [u8; 32],
        signed: SignedRequest,
    ) -> Result<(), Box<SignedRequest>> {
        let (request, old) = (signed.request, self.get_promise(sender, signing_key).copied());
        if let Some(Promise { promised, .. }) = old {
            let is_same_term = request.term == promised.request.term;
            // Only one process with a term gets a quorum of promises, so only that one sends an `Accept`.
            let is_other_process = is_same_term && request.tip.is_none() && request.nonce != promised.request.nonce;
            if request.term < promised.request.term || is_other_process {
                return Err(Box::new(promised));
            }
            if is_same_term && request.tip.is_none() {
                return Ok(());
            }
        }
        let accepted = old.and_then(|old| old.accepted);
        let previous = old
            .and_then(|old| if old.promised.request.term < request.term { Some(old.promised) } else { old.previous });
        self.set_promise(log, sender, Promise { signing_key, promised: signed, accepted, previous });
        Ok(())
    }

    /// Acknowledges the `Accept` that [`Self::try_promise`] has just promised.
    pub fn accept_promised(&mut self, log: &mut Log, sender: MemberId) {
        let promise = self.promises[&sender];
        self.set_promise(log, sender, Promise { accepted: Some(promise.promised), ..promise });
    }

    fn set_promise(&mut self, log: &mut Log, sender: MemberId, promise: Promise) {
        if self.promises.insert(sender, promise) != Some(promise) {
            log.set_entry(EntryKind::Promise.to_key(sender.0.into()), &promise);
        }
    }
}
