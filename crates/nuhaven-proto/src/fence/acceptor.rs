//! The promises that this node has given, and the `Accept` requests that it has acknowledged: one of each per member.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{PromiseAge, SignedRequest};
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
    /// Each member's last promised term, and the monotonic time of its first request to this process.
    request_times: BTreeMap<MemberId, (u32, Duration)>,
}

impl Acceptor {
    pub fn new(recovered: &Recovered) -> Self {
        let promises = EntryKind::Promise.decode_entries(recovered);
        let promises = promises.map(|(number, promise)| (MemberId(number as u16), promise)).collect();
        Self { promises, request_times: BTreeMap::new() }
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

    /// Records a request of `sender` whose `term` is promised.
    pub fn record_request(&mut self, now: Duration, sender: MemberId, term: u32) {
        if self.request_times.get(&sender).is_none_or(|&(last_term, _)| last_term != term) {
            self.request_times.insert(sender, (term, now));
        }
    }

    pub fn get_promise_age(&self, now: Duration, sender: MemberId, signing_key: [u8; 32]) -> Option<PromiseAge> {
        let &(term, requested_at) = self.request_times.get(&sender)?;
        let age_millis = (now - requested_at).as_micros().div_ceil(1000) as u64;
        self.get_promise(sender, signing_key).map(|_| PromiseAge { term, age_millis })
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
