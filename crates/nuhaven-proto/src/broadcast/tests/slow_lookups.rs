//! A backlog is delivered although its headers are freed and must be read again, a limited number at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::task::Poll;
use std::time::Duration;

use super::count_votes;
use crate::broadcast::Permission;
use crate::history::History;
use crate::message::Header;
use crate::test_support::{HeaderLog, TestNode, create_chain, create_slot};
use crate::types::{MemberId, MessageId, MessageRef, Slot, Votes};

const MAX_LOOKUP_COUNT: usize = 64;
/// Batches between two calls of `release_memory`, each of which finishes the lookups of the previous one.
const BATCHES_PER_CLEANUP: usize = 10;

#[derive(Default)]
struct SlowLog {
    headers: BTreeMap<MessageRef, Header>,
    unfinished: BTreeSet<MessageRef>,
    finished: BTreeSet<MessageRef>,
}

impl History for SlowLog {
    fn poll_header(&mut self, reference: MessageRef) -> Poll<Option<Header>> {
        if self.finished.contains(&reference) {
            return Poll::Ready(self.headers.get(&reference).cloned());
        }
        self.unfinished.extend((self.unfinished.len() < MAX_LOOKUP_COUNT).then_some(reference));
        Poll::Pending
    }

    fn poll_delivered_id(&mut self, asking_sender: MemberId, slot: Slot) -> Poll<Option<MessageId>> {
        HeaderLog::default().poll_delivered_id(asking_sender, slot)
    }

    fn poll_recorded_id(&mut self, _: MemberId, _: MessageRef) -> Poll<Option<MessageId>> {
        Poll::Ready(None)
    }

    fn is_pruned(&mut self, slot: Slot) -> bool {
        HeaderLog::default().is_pruned(slot)
    }

    fn poll_first_copy(&mut self, _: &Header) -> Poll<Option<MessageId>> {
        Poll::Ready(None)
    }
}

#[test]
fn compacted_later_chain_takes_no_lookups_from_the_chain_that_it_waits_for() {
    let (mut node, mut log) = (TestNode::new(10), SlowLog::default());
    let earlier = create_chain(create_slot(1, 1, 0), None, 1000, 0);
    let later = create_chain(create_slot(1, 2, 0), earlier.last().map(Header::reference), 16_000, 0);
    let voters = node.list_voters();
    node.store_headers(&earlier[1..]);
    node.store_headers(&later);
    assert_eq!(count_votes(&mut node, &voters, &later[later.len() - 1], Votes::COMMIT), []);
    node.store_headers(&earlier[..1]);
    log.headers = earlier.iter().chain(&later).map(|header| (header.reference(), header.clone())).collect();
    let (broadcast, mut delivered_count) = (&mut node.broadcast, 0);
    for batch in 0..3 * earlier.len().div_ceil(MAX_LOOKUP_COUNT) {
        if batch % BATCHES_PER_CLEANUP == 0 {
            broadcast.set_time(Duration::from_secs(6 + 2 * (batch / BATCHES_PER_CLEANUP) as u64));
            broadcast.release_memory();
            log.finished.clear();
        }
        log.finished.append(&mut log.unfinished);
        broadcast.mark_sender_changed(MemberId(1));
        while broadcast.has_changes() {
            broadcast.evaluate_changes(&mut log, Permission::Feedback);
            delivered_count += std::iter::from_fn(|| broadcast.poll_delivery(&mut log)).count();
        }
    }
    assert!(delivered_count > earlier.len(), "delivered_count {delivered_count}");
}

#[test]
fn stored_message_that_others_have_delivered_counts_as_missing_while_it_waits() {
    let (mut node, chain) = (TestNode::new(10), create_chain(create_slot(1, 1, 0), None, 1, 0));
    let (voters, mut binder) = (node.list_voters(), crate::votes::Binder::default());
    node.store_headers(&chain);
    for (&voter, votes) in voters.iter().flat_map(|voter| Votes::KINDS.map(|votes| (voter, votes))) {
        binder.bind_explicit(&mut node.broadcast, voter, chain[0].reference(), votes);
    }
    // The delivery is not polled, as if it waited for a lookup or a repair.
    node.broadcast.evaluate_changes(&mut node.log, Permission::All);
    assert_eq!(node.broadcast.list_proof_targets(), [chain[0].slot()]);
    assert!(node.broadcast.is_target_pending(chain[0].slot()));
    node.broadcast.mark_sender_changed(MemberId(1));
    assert_eq!(node.apply_rules(), [chain[0].reference()]);
    assert!(node.broadcast.list_proof_targets().is_empty() && !node.broadcast.is_target_pending(chain[0].slot()));
}
