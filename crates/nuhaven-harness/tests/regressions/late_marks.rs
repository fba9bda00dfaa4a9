//! The `late` mark of a message whose predecessors a newer chain of its sender repeats.

use std::ops::Range;

use nuhaven_harness::scenario::Operation::{Kill, Restart};
use nuhaven_proto::message::Message;

use crate::script::{Run, Script, TOTALITY_MS};
use crate::update_ancestry::{SENDER, change_roster, sign_numbered_chain};

/// The only node that delivers the newer chain before the end of the lower one.
const OBSERVER: usize = 9;
/// Detects a stall. With slow file reads, thousands of deliveries take minutes.
const DELIVERY_TIMEOUT_MS: u64 = 600_000;
const MAX_AGE_MS: u64 = 60_000;
/// The timestamps of the newer chain. Those of the lower one are 0.
const COPY_TIMESTAMP_MS: u64 = 0;
const RETRY_TIMESTAMP_MS: u64 = 4000;
/// No message of the lower chain has this key.
const NEW_KEY: u32 = u32::MAX;

/// Sends `messages` to all nodes, and waits until `node` has delivered them.
fn deliver_chain(run: &mut Run, messages: &[Message], node: usize) {
    for chunk in messages.chunks(100) {
        chunk.iter().for_each(|message| run.send_message(message));
        // `SENDER` must keep up, or it drops the next packets.
        wait_for_delivery(run, SENDER, chunk.last().unwrap());
    }
    wait_for_delivery(run, node, messages.last().unwrap());
    run.run_for(TOTALITY_MS);
}

#[track_caller]
fn wait_for_delivery(run: &mut Run, node: usize, message: &Message) {
    let deadline_ms = run.get_time_ms() + DELIVERY_TIMEOUT_MS;
    while run.find_delivery(node, message.header().id()).is_none() {
        assert!(run.get_time_ms() < deadline_ms, "node {node} has not delivered {:?}", message.header().slot());
        run.run_for(1000);
    }
}

struct Fork {
    run: Run,
    lower_chain: Vec<Message>,
}

impl Fork {
    /// All nodes deliver a chain with the keys `0..lower_count`, and under the next roster version one with `newer_keys`.
    /// [`OBSERVER`] receives only the first `received_count` messages of the former.
    fn start_run(script: &Script, lower_count: u32, received_count: usize, newer_keys: &[u32], newer_ms: u64) -> Self {
        let run = script.start_run();
        let lower_chain = sign_numbered_chain(&run, 100_000, None, 0..lower_count, 0);
        let mut fork = Self { run, lower_chain };
        fork.receive_until(received_count);
        deliver_chain(&mut fork.run, &fork.lower_chain, 0);
        change_roster(&mut fork.run, 0);
        fork.run.run_for(2000);
        let newer_chain = sign_numbered_chain(&fork.run, 200_000, None, newer_keys.iter().copied(), newer_ms);
        deliver_chain(&mut fork.run, &newer_chain, OBSERVER);
        let delivered_count = fork.list_late_marks(0..lower_count as usize).len();
        assert_eq!(delivered_count, received_count, "precondition: the rest of the lower chain is withheld");
        fork
    }

    /// Withholds the message of the lower chain at index `end` from [`OBSERVER`], and the last one unless it is below `end`.
    fn receive_until(&mut self, end: usize) {
        let withheld = [self.lower_chain[end..].first(), self.lower_chain[end..].last()].into_iter().flatten();
        let signatures = Vec::from_iter(withheld.map(|message| message.header().signature().to_vec()));
        self.run.simulation.set_packet_filter(Some(Box::new(move |packet| {
            packet.receiver.index() != OBSERVER
                || signatures.iter().all(|signature| memchr::memmem::find(&packet.bytes, signature).is_none())
        })));
    }

    /// Lists `is_late` for those `indexes` of the lower chain that [`OBSERVER`] has delivered.
    fn list_late_marks(&self, indexes: Range<usize>) -> Vec<bool> {
        let ids = self.lower_chain[indexes].iter().map(|message| message.header().id());
        ids.filter_map(|id| self.run.find_delivery(OBSERVER, id)).map(|delivery| delivery.notes.is_late).collect()
    }

    /// Restarts [`OBSERVER`], which empties its caches, and returns the marks of the lower chain from `first_index`.
    fn deliver_rest(mut self, first_index: usize) -> Vec<bool> {
        self.run.apply_operations(&[Kill, Restart], &[OBSERVER]);
        self.receive_until(self.lower_chain.len());
        wait_for_delivery(&mut self.run, OBSERVER, self.lower_chain.last().unwrap());
        self.list_late_marks(first_index..self.lower_chain.len())
    }
}

/// Each lookup of [`OBSERVER`] reads a file, so a scan of the newer chain outlasts the expiry of its results.
fn deliver_second_half(received_count: usize, newer_keys: &[u32], newer_ms: u64) -> Vec<bool> {
    let mut script = Script::new(10);
    (script.options.segment_size, script.options.read_micros) = (Some(16_384), 15_000);
    let mut fork = Fork::start_run(&script, 2000, received_count, newer_keys, newer_ms);
    fork.receive_until(1000);
    wait_for_delivery(&mut fork.run, OBSERVER, &fork.lower_chain[999]);
    fork.deliver_rest(1000)
}

#[test]
fn originals_are_delivered_unmarked_after_a_roster_change_with_many_copies() {
    for received_count in [0, 1000] {
        let marks = deliver_second_half(received_count, &Vec::from_iter(0..1000), COPY_TIMESTAMP_MS);
        assert_eq!(marks, [false; 1000], "received_count {received_count}");
    }
}

#[test]
fn lost_updates_are_delivered_unmarked_after_many_retries() {
    for received_count in [0, 1000] {
        let marks = deliver_second_half(received_count, &Vec::from_iter(0..1000), RETRY_TIMESTAMP_MS);
        assert_eq!(marks, [false; 1000], "received_count {received_count}");
    }
}

#[test]
fn lost_updates_are_late_after_a_saved_one_among_many_retries() {
    for received_count in [0, 1000] {
        let newer_keys = Vec::from_iter((0..999).chain([NEW_KEY, 999]));
        let marks = deliver_second_half(received_count, &newer_keys, RETRY_TIMESTAMP_MS);
        assert_eq!(marks, [true; 1000], "received_count {received_count}");
    }
}

/// [`OBSERVER`] has the size limit `max_bytes`. It delivers the newer chain and then `alias_count` messages of the lower
/// one, and prunes all of them. Returns the mark of the next message.
fn deliver_after_pruning(max_bytes: u64, alias_count: usize, newer_keys: &[u32], newer_ms: u64) -> Vec<bool> {
    let mut script = Script::new(10).with_retention(MAX_AGE_MS, &Vec::from_iter(0..OBSERVER));
    script.options.retention_bytes_by_node.insert(OBSERVER, max_bytes);
    let mut fork = Fork::start_run(&script, alias_count as u32 + 1, 0, newer_keys, newer_ms);
    fork.receive_until(alias_count);
    fork.run.run_for(2 * MAX_AGE_MS);
    assert_eq!(fork.list_late_marks(0..alias_count + 1).len(), alias_count, "precondition: the aliases are delivered");
    let last_alias =
        fork.run.simulation.get_reader(OBSERVER).find_by_id(fork.lower_chain[alias_count - 1].header().id());
    assert_eq!(last_alias.unwrap(), None, "precondition: the aliases are pruned");
    fork.deliver_rest(alias_count)
}

/// The limit leaves room for 376 of the 500 pruned deliveries.
#[test]
fn forgotten_aliases_cause_no_late_mark() {
    assert_eq!(deliver_after_pruning(1 << 20, 250, &Vec::from_iter(0..250), COPY_TIMESTAMP_MS), [false]);
}

#[test]
fn lost_update_is_late_after_a_pruned_one_between_pruned_retries() {
    assert_eq!(deliver_after_pruning(1 << 30, 2, &[0, NEW_KEY, 1], RETRY_TIMESTAMP_MS), [true]);
}

#[test]
#[should_panic(expected = "known issue R38")]
fn known_issue_r38_late_mark_is_missing_if_the_update_between_retries_is_forgotten() {
    let newer_keys = Vec::from_iter((0..125).chain([NEW_KEY]).chain(125..250));
    let deliver = |max_bytes| deliver_after_pruning(max_bytes, 250, &newer_keys, RETRY_TIMESTAMP_MS);
    assert_eq!(deliver(1 << 30), [true], "precondition: a node that remembers all deliveries sets the mark");
    assert_eq!(deliver(1 << 20), [true], "known issue R38");
}
