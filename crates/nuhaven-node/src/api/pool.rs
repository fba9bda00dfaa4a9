//! A bounded resource that neither a stalled client nor a single token can keep from the others.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;

use super::auth::Caller;
use super::{ApiError, ApiResult};
use crate::server::MIN_STALL_TIME;

/// The memory for checkpoints, and for request and response bodies, above [`MAX_UNLEASED_SIZE`] each.
const MAX_BUFFERED_BYTES: usize = 64 << 20;
/// The connection limit bounds the total of buffers up to this size, which holds the largest delivery record.
pub const MAX_UNLEASED_SIZE: usize = 100 << 10;

pub struct Pool {
    capacity: usize,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    /// The holder and the amount of each lease, in order of acquisition.
    leases: BTreeMap<u64, (Caller, usize)>,
    next_lease_id: u64,
    used_amount: usize,
}

/// Returns its amount to the pool when it is dropped.
pub struct Lease {
    id: u64,
    state: Arc<Mutex<State>>,
}

impl Pool {
    pub fn new(capacity: usize) -> Self {
        Self { capacity, state: Arc::default() }
    }

    pub fn capacity(&self) -> usize {
        self.capacity
    }

    pub fn get_used_amount(&self) -> usize {
        self.state.lock().used_amount
    }

    /// If the pool is full, closes the connections of stalled holders, and then those of a token that holds more than
    /// the caller's token would.
    pub fn try_acquire(&self, caller: &Caller, amount: usize) -> Option<Lease> {
        let mut state = self.state.lock();
        while state.used_amount + amount > self.capacity {
            let victim_id = state.find_stalled_lease().or_else(|| state.find_excess_lease(caller, amount))?;
            state.remove_lease(victim_id)?.connection.close();
        }
        let id = state.next_lease_id;
        state.next_lease_id += 1;
        state.used_amount += amount;
        state.leases.insert(id, (caller.clone(), amount));
        Some(Lease { id, state: self.state.clone() })
    }
}

impl State {
    fn find_stalled_lease(&self) -> Option<u64> {
        self.leases
            .iter()
            .find(|(_, (holder, _))| holder.connection.get_stall_time() >= MIN_STALL_TIME)
            .map(|(id, _)| *id)
    }

    fn find_excess_lease(&self, caller: &Caller, amount: usize) -> Option<u64> {
        let mut totals = BTreeMap::from([(caller.token.index, amount)]);
        for (holder, amount) in self.leases.values() {
            *totals.entry(holder.token.index).or_default() += amount;
        }
        let own_total = totals[&caller.token.index];
        let (token_index, _) =
            totals.into_iter().filter(|(_, total)| *total > own_total).max_by_key(|(_, total)| *total)?;
        self.leases.iter().rfind(|(_, (holder, _))| holder.token.index == token_index).map(|(id, _)| *id)
    }

    fn remove_lease(&mut self, id: u64) -> Option<Caller> {
        let (holder, amount) = self.leases.remove(&id)?;
        self.used_amount -= amount;
        Some(holder)
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        self.state.lock().remove_lease(self.id);
    }
}

/// The pool of [`MAX_BUFFERED_BYTES`].
pub struct MemoryPool(Pool);

impl MemoryPool {
    pub fn new() -> Self {
        Self(Pool::new(MAX_BUFFERED_BYTES))
    }

    pub fn reserve_bytes(&self, caller: &Caller, size: usize) -> ApiResult<Option<Lease>> {
        if size <= MAX_UNLEASED_SIZE {
            return Ok(None);
        }
        // The checkpoint of an old federation can exceed the whole pool, and must not be refused for good.
        self.0.try_acquire(caller, size.min(MAX_BUFFERED_BYTES / 2)).map(Some).ok_or_else(|| {
            let detail = format!(
                "the request needs a buffer of {size} bytes, and other requests hold max_buffered_bytes {MAX_BUFFERED_BYTES}"
            );
            ApiError::new(429, "buffers_full", detail)
        })
    }
}
