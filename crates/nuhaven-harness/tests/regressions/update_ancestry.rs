//! Every newly signed update descends from a copy of each update that its sender has saved before, however often roster
//! changes have made the sender sign them again.

use std::collections::BTreeMap;

use nuhaven_harness::scenario::Operation::{Kill, Restart, Wipe};
use nuhaven_harness::simulator::Action;
use nuhaven_proto::message::{Content, Draft, Message};
use nuhaven_proto::types::{KeyHash, MemberId, MessageRef, Seq, Slot};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha12Rng;

use crate::script::{Run, Script, TOTALITY_MS, get_publication_index};

const NODE_COUNT: usize = 10;
pub const SENDER: usize = 1;
const RETURNING: usize = 9;
/// The wall clock at the start of a simulation.
const START_UNIX_MICROS: u64 = 1_800_000_000_000_000;

/// Signs a roster version with the same members, and applies it at `node`.
pub fn change_roster(run: &mut Run, node: usize) {
    run.simulation.apply_action(&Action::ChangeMembers { added_count: 0, revoked_nodes: Vec::new() });
    run.simulation.apply_action(&Action::ApplyRoster { node });
}

/// Under a new roster version, delivers a chain of [`SENDER`] that follows `prev` and has one update per element of
/// `keys`. Returns its last message.
fn deliver_chain(run: &mut Run, prev: Option<MessageRef>, keys: &[u8]) -> MessageRef {
    change_roster(run, 0);
    run.run_for(2000);
    deliver_incarnation(run, 100_000 * u32::from(run.simulation.roster().roster().version), prev, keys)
}

/// Like [`deliver_chain`], under the current roster version.
fn deliver_incarnation(run: &mut Run, incarnation: u32, prev: Option<MessageRef>, keys: &[u8]) -> MessageRef {
    let version = run.simulation.roster().roster().version;
    let first_slot = Slot { sender: MemberId(SENDER as u16), seq: Seq::new(version, incarnation, 0) };
    let last = (0..).zip(keys).fold(prev, |prev, (index, &key)| {
        let content = Content { key_hash: KeyHash([key; 16]), ..Content::default() };
        Some(run.inject_draft(Draft { slot: first_slot.with_index(index), prev, content, ..Draft::default() }))
    });
    run.run_for(2000);
    last.filter(|last| run.find_delivery(SENDER, last.id).is_some()).expect("precondition: the chain is delivered")
}

#[test]
fn new_update_follows_a_copy_that_descends_from_all_saved_updates() {
    let mut script = Script::new(NODE_COUNT);
    let publication = script.add_publication(13_000, SENDER, &[]);
    let mut run = script.start_run();
    deliver_chain(&mut run, None, &[1, 2]);
    let last_saved = deliver_chain(&mut run, None, &[1, 2, 3]);
    let last_copy = deliver_chain(&mut run, Some(last_saved), &[1]);
    run.run_for(TOTALITY_MS);
    assert_eq!(run.get_publication(0, publication).header.prev(), Some(last_copy));
}

#[test]
fn new_update_follows_the_last_saved_one_whose_chain_has_no_copy_of_the_latest_delivery() {
    let mut script = Script::new(NODE_COUNT);
    let publication = script.add_publication(17_000, SENDER, &[]);
    let mut run = script.start_run();
    let second = deliver_chain(&mut run, None, &[1, 2]);
    deliver_chain(&mut run, None, &[1]);
    let last_saved = deliver_chain(&mut run, Some(second), &[3]);
    deliver_chain(&mut run, Some(second), &[2]);
    run.run_for(TOTALITY_MS);
    assert_eq!(run.get_publication(0, publication).header.prev(), Some(last_saved));
}

#[test]
fn new_update_follows_the_last_saved_one_after_several_copies_in_one_roster_version() {
    let mut script = Script::new(NODE_COUNT);
    let publication = script.add_publication(13_000, SENDER, &[]);
    let mut run = script.start_run();
    deliver_incarnation(&mut run, 100_000, None, &[1]);
    deliver_incarnation(&mut run, 200_000, None, &[1]);
    let last_saved = deliver_incarnation(&mut run, 300_000, None, &[1, 2]);
    deliver_chain(&mut run, None, &[1]);
    run.run_until(13_000 + TOTALITY_MS);
    assert_eq!(run.get_publication(0, publication).header.prev(), Some(last_saved));
}

/// [`SENDER`] delivers a partial copy of its last chain, and restarts at `restart_ms`. It prunes both chains after 60 s,
/// and then signs a new update under two roster versions. Returns whether that follows the last saved update. With
/// `has_late_copy`, it delivers another partial copy just before the restart.
fn follows_pruned_updates(restart_ms: u64, has_late_copy: bool) -> bool {
    let mut script = Script::new(NODE_COUNT).with_retention(60_000, &[0]);
    script.add_publication(0, SENDER, &[]);
    let publication = script.add_publication(200_000, SENDER, &[]);
    let mut run = script.start_run();
    run.run_for(2000);
    let first = run.get_publication(0, 0).header.reference();
    let last_saved = deliver_chain(&mut run, Some(first), &[1, 2]);
    deliver_chain(&mut run, Some(first), &[1]);
    if has_late_copy {
        run.run_until(restart_ms - 5000);
        deliver_chain(&mut run, Some(first), &[1]);
    }
    run.run_until(restart_ms);
    run.apply_operations(&[Kill, Restart], &[SENDER]);
    run.run_until(200_001);
    while run.simulation.get_engine(SENDER).list_pending().is_empty() {
        assert!(run.get_time_ms() < 200_100, "precondition: the update is pending");
        run.run_for(1);
    }
    change_roster(&mut run, SENDER);
    run.run_for(TOTALITY_MS);
    run.get_publication(0, publication).header.prev() == Some(last_saved)
}

#[test]
fn new_update_follows_all_saved_ones_after_they_are_pruned() {
    assert!(follows_pruned_updates(10_000, false), "prev is not the last saved update");
}

#[test]
fn new_update_follows_all_saved_ones_after_they_are_pruned_and_the_sender_restarts() {
    assert!(follows_pruned_updates(190_000, false), "prev is not the last saved update");
}

#[test]
fn copy_that_is_delivered_after_the_saved_updates_are_pruned_does_not_become_the_prev() {
    assert!(follows_pruned_updates(190_000, true), "prev is not the last saved update");
}

/// Signs a chain of [`SENDER`] under the current roster version, with one update per element of `keys`.
fn sign_chain(run: &Run, incarnation: u32, prev: Option<MessageRef>, keys: &[u8], timestamp_ms: u64) -> Vec<Message> {
    sign_numbered_chain(run, incarnation, prev, keys.iter().map(|&key| key.into()), timestamp_ms)
}

/// Like [`sign_chain`], for more than 256 distinct `keys`.
pub fn sign_numbered_chain(
    run: &Run,
    incarnation: u32,
    mut prev: Option<MessageRef>,
    keys: impl Iterator<Item = u32>,
    timestamp_ms: u64,
) -> Vec<Message> {
    let (roster, signing_key) = (run.simulation.roster().roster(), run.simulation.scenario().derive_key(SENDER));
    let sign_update = |(index, key): (u32, u32)| {
        let slot = Slot { sender: MemberId(SENDER as u16), seq: Seq::new(roster.version, incarnation, index) };
        let content = Content { key_hash: KeyHash::from_key(&key.to_le_bytes()), ..Content::default() };
        let timestamp_micros = START_UNIX_MICROS + 1000 * timestamp_ms;
        let draft = Draft { federation: roster.federation, slot, prev, timestamp_micros, content };
        let message = draft.sign(&signing_key).unwrap();
        prev = Some(message.header().reference());
        message
    };
    (0..).zip(keys).map(sign_update).collect()
}

/// Delivers `messages` at node 0, and returns the last one.
fn deliver_messages(run: &mut Run, messages: &[Message]) -> MessageRef {
    messages.iter().for_each(|message| run.send_message(message));
    run.run_for(2000);
    let last = messages.last().unwrap().header().reference();
    assert!(run.find_delivery(0, last.id).is_some(), "precondition: the chain is delivered");
    last
}

/// The lower chain was lost with a disk. The higher one ends with a client's retry of its first updates.
#[test]
fn retry_of_a_lost_update_does_not_make_the_next_one_skip_a_saved_one() {
    assert_next_update_follows_retries(4000);
}

#[test]
fn retry_within_a_second_does_not_make_the_next_update_skip_a_saved_one() {
    assert_next_update_follows_retries(500);
}

fn assert_next_update_follows_retries(retry_delay_ms: u64) {
    for saved_keys in [&[9, 1][..], &[9, 1, 2], &[1, 9, 2]] {
        let mut script = Script::new(NODE_COUNT);
        let publication = script.add_publication(13_000, SENDER, &[]);
        let mut run = script.start_run();
        let lost = sign_chain(&run, 100_000, None, &[1, 2, 3], 0);
        deliver_messages(&mut run, &lost);
        change_roster(&mut run, 0);
        run.run_for(2000);
        let saved = sign_chain(&run, 200_000, None, saved_keys, retry_delay_ms);
        let last_saved = deliver_messages(&mut run, &saved);
        run.run_until(13_000 + TOTALITY_MS);
        assert_eq!(run.get_publication(0, publication).header.prev(), Some(last_saved), "saved_keys {saved_keys:?}");
    }
}

/// [`SENDER`] has lost a chain with the updates 1 to 3. It saves the updates `saved_keys` and prunes them, before it and
/// [`RETURNING`] receive the lost chain. Returns whether [`RETURNING`] marks update 3 `late`, and whether the sender's
/// next update follows the last saved one.
fn deliver_lost_chain_after_retries(saved_keys: &[u8], retry_delay_ms: u64) -> (bool, bool) {
    deliver_lost_suffix_after_retries(0, saved_keys, retry_delay_ms)
}

/// Like [`deliver_lost_chain_after_retries`], but both nodes deliver the first `received_count` lost updates at once.
fn deliver_lost_suffix_after_retries(received_count: usize, saved_keys: &[u8], retry_delay_ms: u64) -> (bool, bool) {
    let mut script = Script::new(NODE_COUNT).with_retention(60_000, &[0, 2, 3, 4, 5, 6, 7, 8, 9]);
    let publication = script.add_publication(130_000, SENDER, &[]);
    let mut run = script.start_run();
    let lost = sign_chain(&run, 100_000, None, &[1, 2, 3], 0);
    let signatures = Vec::from_iter(lost[received_count..].iter().map(|message| message.header().signature().to_vec()));
    run.simulation.set_packet_filter(Some(Box::new(move |packet| {
        ![SENDER, RETURNING].contains(&packet.receiver.index())
            || signatures.iter().all(|signature| memchr::memmem::find(&packet.bytes, signature).is_none())
    })));
    let last_lost = deliver_messages(&mut run, &lost);
    change_roster(&mut run, 0);
    run.run_for(2000);
    let saved = sign_chain(&run, 200_000, None, saved_keys, retry_delay_ms);
    let last_saved = deliver_messages(&mut run, &saved);
    let list_deliveries = |run: &Run, id| [SENDER, RETURNING].map(|node| run.find_delivery(node, id).is_some());
    assert_eq!(list_deliveries(&run, last_saved.id), [true; 2], "precondition: the saved chain is delivered");
    run.run_until(100_000);
    assert_eq!(list_deliveries(&run, last_lost.id), [false; 2], "precondition: the lost chain is withheld");
    run.simulation.set_packet_filter(None);
    run.run_until(129_000);
    assert_eq!(list_deliveries(&run, last_lost.id), [true; 2], "precondition: the lost chain is delivered");
    run.run_until(130_000 + TOTALITY_MS);
    let is_late = run.find_delivery(RETURNING, last_lost.id).unwrap().notes.is_late;
    (is_late, run.get_publication(0, publication).header.prev() == Some(last_saved))
}

#[test]
fn lost_update_is_late_after_a_saved_one_between_retries() {
    for saved_keys in [&[1, 9][..], &[1, 9, 2]] {
        assert!(deliver_lost_chain_after_retries(saved_keys, 4000).0, "saved_keys {saved_keys:?}");
    }
}

#[test]
fn lost_update_is_late_after_a_saved_one_between_retries_within_a_second() {
    assert!(deliver_lost_chain_after_retries(&[1, 9, 2], 500).0, "the lost update is not marked late");
}

#[test]
fn next_update_follows_a_pruned_one_between_retries() {
    for saved_keys in [&[1, 9][..], &[1, 9, 2]] {
        assert!(deliver_lost_chain_after_retries(saved_keys, 4000).1, "saved_keys {saved_keys:?}");
    }
}

#[test]
#[should_panic(expected = "known issue R38")]
fn known_issue_r38_next_update_skips_a_pruned_one_between_retries_if_an_original_is_pruned_too() {
    let (is_late, follows_saved_update) = deliver_lost_suffix_after_retries(1, &[1, 9, 2], 4000);
    assert!(is_late, "precondition: a node that retains the saved update marks the lost one");
    assert!(follows_saved_update, "known issue R38");
}

#[test]
fn new_update_follows_all_saved_ones_while_a_restored_copy_of_the_first_is_pending() {
    let mut script = Script::new(NODE_COUNT);
    let publication = script.add_publication(10_000, SENDER, &[]);
    let mut run = script.start_run();
    let originals = sign_chain(&run, 100_000, None, &[1, 2, 3], 0);
    let last_saved = deliver_messages(&mut run, &originals);
    change_roster(&mut run, 0);
    run.run_for(2000);
    run.set_reachability(|sender, receiver| sender == SENDER || receiver == SENDER);
    let copy = sign_chain(&run, 200_000, None, &[1], 0).remove(0);
    run.send_message(&copy);
    run.run_for(1000);
    run.apply_operations(&[Wipe, Restart], &[SENDER]);
    run.run_until(10_500);
    assert_eq!(run.simulation.get_engine(SENDER).list_pending().len(), 1, "precondition: the update is pending");
    let restored = run.simulation.get_engine(SENDER).find_pending(copy.header().id());
    assert!(restored.is_some(), "precondition: the copy is restored");
    run.set_reachability(|_, _| true);
    run.run_for(2 * TOTALITY_MS);
    assert_eq!(run.get_publication(0, publication).header.prev(), Some(last_saved));
}

/// [`SENDER`] has no earlier deliveries in its log, and cannot complete its recovery before it has pruned both chains.
#[test]
fn new_update_follows_all_saved_ones_that_are_pruned_during_a_recovery() {
    for has_restart in [false, true] {
        let mut script = Script::new(NODE_COUNT).with_retention(20_000, &[0, 2, 3, 4, 5, 6, 7, 8, 9]);
        let [withheld, publication] =
            [(0, 2), (120_000, SENDER)].map(|(at_ms, node)| script.add_publication(at_ms, node, &[]));
        let mut run = script.start_run();
        let originals = sign_chain(&run, 100_000, None, &[1, 2, 3], 0);
        let last_saved = deliver_messages(&mut run, &originals);
        change_roster(&mut run, 0);
        run.run_for(2000);
        let copies = sign_chain(&run, 200_000, None, &[1], 0);
        let copy = deliver_messages(&mut run, &copies);
        run.apply_operations(&[Wipe, Restart], &[SENDER]);
        let payload = run.simulation.scenario().generate_payload(withheld);
        run.simulation.set_packet_filter(Some(Box::new(move |packet| {
            packet.receiver.index() != SENDER || memchr::memmem::find(&packet.bytes, &payload).is_none()
        })));
        run.run_until(100_000);
        let is_delivered = [last_saved, copy].map(|message| run.find_delivery(SENDER, message.id).is_some());
        assert_eq!(is_delivered, [true; 2], "precondition: the sender has fetched both chains");
        assert!(!run.is_ready(SENDER), "precondition: the recovery is incomplete");
        if has_restart {
            run.apply_operations(&[Kill, Restart], &[SENDER]);
        }
        run.set_reachability(|_, _| true);
        run.run_until(120_000 + TOTALITY_MS);
        assert_eq!(run.get_publication(0, publication).header.prev(), Some(last_saved), "has_restart {has_restart}");
    }
}

/// Asserts that `node` has delivered exactly `expected` from `sender`, in order and without a `late` mark, and that each
/// copy descends from a copy of every earlier publication.
fn assert_ancestry(run: &Run, node: usize, sender: usize, expected: &[u32], seed: u64) {
    let context = format!("seed {seed}, node {node}, sender {sender}");
    // The number of leading elements of `expected` that have a copy in a message or its ancestors.
    let mut prefix_lengths = BTreeMap::from([(None, 0)]);
    let mut publications = Vec::new();
    for delivery in run.iter_deliveries(node).filter(|delivery| delivery.header.slot().sender.index() == sender) {
        let (header, publication) = (&delivery.header, get_publication_index(delivery).unwrap());
        let (index, prefix_length) = (expected.binary_search(&publication).unwrap(), prefix_lengths[&header.prev()]);
        assert!(index <= prefix_length, "{context}: update {index} descends from only {prefix_length} updates");
        prefix_lengths.insert(Some(header.reference()), prefix_length.max(index + 1));
        if delivery.notes.duplicate_of.is_none() {
            assert!(!delivery.notes.is_late, "{context}: update {index} is late");
            publications.push(publication);
        }
    }
    assert_eq!(publications, expected, "{context}");
}

/// Three senders publish while 40 roster versions follow each other, and [`RETURNING`] is stopped.
fn run_schedule(seed: u64) {
    let mut rng = ChaCha12Rng::seed_from_u64(seed);
    let mut script = Script::new(NODE_COUNT);
    (script.arguments.seed, script.options.fsync_ms) = (seed, rng.random_range(2..60));
    let (max_change_interval_ms, publication_interval_ms) = (rng.random_range(300..900), rng.random_range(20..300));
    let load_ms = 20 * max_change_interval_ms;
    let mut expected = [const { Vec::new() }; 3];
    for at_ms in (0..load_ms).step_by(publication_interval_ms).chain([load_ms + 6 * TOTALITY_MS]) {
        for (sender, publications) in expected.iter_mut().enumerate() {
            publications.push(script.add_publication(at_ms, sender, &[]));
        }
    }
    let mut run = script.start_run();
    run.apply_operations(&[Kill], &[RETURNING]);
    for _ in 0..40 {
        run.run_for(rng.random_range(0..max_change_interval_ms));
        change_roster(&mut run, rng.random_range(0..RETURNING));
    }
    run.run_until(load_ms + 7 * TOTALITY_MS);
    run.apply_operations(&[Restart], &[RETURNING]);
    run.run_for(12 * TOTALITY_MS);
    for node in 0..NODE_COUNT {
        for (sender, publications) in expected.iter().enumerate() {
            assert_ancestry(&run, node, sender, publications, seed);
        }
    }
}

#[test]
fn quick_roster_changes_keep_the_order_of_updates() {
    (11..=24).for_each(run_schedule);
}
