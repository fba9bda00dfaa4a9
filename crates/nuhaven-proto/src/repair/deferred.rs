//! Holds the slots that other members have queried until their ids have been read from the disk.

use std::collections::{BTreeMap, VecDeque};
use std::task::Poll;
use std::time::Duration;

use crate::types::{MemberId, Slot};
use crate::wire::MAX_QUERY_SLOTS;

/// A peer's queried slots that may wait for the disk, and for how long.
const MAX_DEFERRED_SLOTS: usize = 1024;
/// Divided among the peers with waiting slots. Each may have one full query.
const DEFERRED_SLOT_POOL: usize = 64 * MAX_DEFERRED_SLOTS;
const DEFERRED_QUERY_LIFETIME: Duration = Duration::from_secs(2);
/// So many of them wait for the disk at once.
const MAX_PARALLEL_QUERY_LOOKUPS: usize = 64;

#[derive(Default)]
struct DeferredQuery {
    /// Each with its expiry time.
    slots: VecDeque<(Duration, Slot)>,
    has_results: bool,
}

#[derive(Default)]
pub struct DeferredQueries {
    queries: BTreeMap<MemberId, DeferredQuery>,
}

impl DeferredQueries {
    /// Drops the slots beyond the share of `peer`.
    pub fn insert_slots(&mut self, now: Duration, peer: MemberId, slots: Vec<Slot>) {
        let share = (DEFERRED_SLOT_POOL / (self.queries.len() + 1)).clamp(MAX_QUERY_SLOTS, MAX_DEFERRED_SLOTS);
        let query = self.queries.entry(peer).or_default();
        let room = share.saturating_sub(query.slots.len());
        query.slots.extend(slots.into_iter().take(room).map(|slot| (now + DEFERRED_QUERY_LIFETIME, slot)));
    }

    /// Records that a lookup on behalf of `peer` has finished.
    pub fn record_result(&mut self, peer: MemberId) {
        self.queries.entry(peer).and_modify(|query| query.has_results = true);
    }

    pub fn list_peers_with_results(&self) -> Vec<MemberId> {
        self.queries.iter().filter(|(_, query)| query.has_results).map(|(&peer, _)| peer).collect()
    }

    /// Removes the expired slots of `peer`, and returns those for which `poll_slot` is ready, with its results.
    pub fn take_ready_slots<T>(
        &mut self,
        now: Duration,
        peer: MemberId,
        mut poll_slot: impl FnMut(Slot) -> Poll<T>,
    ) -> Vec<(Slot, T)> {
        let (mut ready, mut pending_count) = (Vec::new(), 0);
        let Some(DeferredQuery { mut slots, .. }) = self.queries.remove(&peer) else { return ready };
        slots.retain(|&(expires_at, slot)| {
            if now >= expires_at || pending_count == MAX_PARALLEL_QUERY_LOOKUPS {
                return now < expires_at;
            }
            let is_pending = poll_slot(slot).map(|result| ready.push((slot, result))).is_pending();
            pending_count += usize::from(is_pending);
            is_pending
        });
        self.queries.extend((!slots.is_empty()).then_some((peer, DeferredQuery { slots, has_results: false })));
        ready
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::create_slot;

    #[test]
    fn slots_wait_within_their_bounds_until_they_are_ready_or_expire() {
        let (mut queries, peer, now) = (DeferredQueries::default(), MemberId(1), Duration::ZERO);
        let slots = Vec::from_iter((0..2 * MAX_DEFERRED_SLOTS as u32).map(|index| create_slot(2, 1, index)));
        queries.insert_slots(now, peer, slots.clone());
        let mut lookup_count = 0;
        let start_lookup = |_| {
            lookup_count += 1;
            Poll::<()>::Pending
        };
        assert_eq!(queries.take_ready_slots(now, peer, start_lookup), []);
        assert_eq!((lookup_count, queries.list_peers_with_results()), (MAX_PARALLEL_QUERY_LOOKUPS, vec![]));
        queries.record_result(peer);
        assert_eq!(queries.list_peers_with_results(), [peer]);
        assert_eq!(queries.take_ready_slots(now, peer, |_| Poll::Ready(())).len(), MAX_DEFERRED_SLOTS);
        queries.insert_slots(now, peer, slots);
        assert_eq!(queries.take_ready_slots(DEFERRED_QUERY_LIFETIME, peer, |_| Poll::Ready(())), []);
    }
}
