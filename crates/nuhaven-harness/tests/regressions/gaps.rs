//! A node records a gap only if every reachable member lacks the message, or has not served it for [`GAP_TIMEOUT_MS`].

use std::time::Duration;

use nuhaven_harness::scenario::Operation::{Kill, Pause, Restart, Resume};
use nuhaven_harness::simulator::{self, Action};
use nuhaven_proto::message::{Content, Draft, Header};
use nuhaven_proto::types::{Class, KeyHash, MemberId, MessageRef, Seq, Slot};
use nuhaven_proto::wire::Packet;
use nuhaven_store::{EntryBody, ReadOptions};

use crate::script::{Run, Script, TOTALITY_MS, get_publication_index};

pub const GAP_TIMEOUT_MS: u64 = nuhaven_proto::config::GAP_DEADLINE.as_millis() as u64;
const RESTART_MS: u64 = 250_000;
const RETURNING: usize = 0;

/// Publication indexes.
const QUESTION: u32 = 0;
const SUCCESSOR: u32 = 1;
const REPLY: u32 = 2;
const UNRELATED: [u32; 2] = [3, 4];

/// Runs until [`RESTART_MS`] with [`RETURNING`] offline. Then only `holders` retain [`QUESTION`] and [`SUCCESSOR`].
fn run_until_pruned(node_count: usize, holders: &[usize]) -> Run {
    let mut script = Script::new(node_count).with_retention(200_000, holders);
    script.add_publication(1000, 1, &[]);
    script.add_publication(1100, 1, &[]);
    script.add_publication(190_000, 2, &[QUESTION]);
    script.add_publication(191_000, 3, &[]);
    script.add_publication(RESTART_MS + 10_000, 3, &[]);
    let mut run = script.start_run();
    run.apply_operations(&[Kill], &[RETURNING]);
    run.run_until(RESTART_MS);
    let id = run.get_publication(1, QUESTION).header.id();
    let retaining = (1..node_count).filter(|&node| run.simulation.get_reader(node).find_by_id(id).unwrap().is_some());
    assert_eq!(Vec::from_iter(retaining), holders, "precondition: nodes that retain the question");
    run
}

#[track_caller]
fn assert_complete_history(mut run: Run) {
    run.run_until(RESTART_MS + GAP_TIMEOUT_MS + 2 * TOTALITY_MS);
    assert_eq!(run.list_gaps(RETURNING), []);
    for expected_order in [[QUESTION, SUCCESSOR], [QUESTION, REPLY], UNRELATED] {
        let mut publications = run.list_publications(RETURNING);
        publications.retain(|index| expected_order.contains(index));
        assert_eq!(publications, expected_order);
    }
    assert_eq!(run.get_publication(RETURNING, REPLY).notes.unverified_links, 0);
    assert!(run.is_ready(RETURNING));
}

#[test]
fn history_that_two_peers_retain_is_not_a_gap() {
    for holders in [[4, 5], [10, 11], [18, 19]] {
        let mut run = run_until_pruned(20, &holders);
        run.apply_operations(&[Restart], &[RETURNING]);
        assert_complete_history(run);
    }
}

#[test]
fn history_that_one_member_outside_the_sample_retains_is_not_a_gap() {
    let sample = Script::new(30).start_run().simulation.get_engine(RETURNING).sample().to_vec();
    let holder = (1..30).find(|&node| !sample.contains(&MemberId(node))).expect("precondition: a partial sample");
    let mut run = run_until_pruned(30, &[holder.into()]);
    run.apply_operations(&[Restart], &[RETURNING]);
    assert_complete_history(run);
}

#[test]
fn history_whose_holders_are_paused_briefly_is_not_a_gap() {
    let holders = [7, 8, 9];
    for pause_ms in [0, 3000] {
        let mut run = run_until_pruned(10, &holders);
        run.apply_operations(&[Pause], &holders);
        run.apply_operations(&[Restart], &[RETURNING]);
        run.run_for(pause_ms);
        assert_eq!(run.list_gaps(RETURNING), [], "pause_ms {pause_ms}");
        run.apply_operations(&[Resume], &holders);
        assert_complete_history(run);
    }
}

#[test]
fn gap_is_recorded_after_the_deadline_and_delays_no_other_sender() {
    let mut run = run_until_pruned(10, &[9]);
    run.simulation
        .set_packet_filter(Some(Box::new(|packet| packet.sender.index() != 9 || packet.class != Class::Pull)));
    run.apply_operations(&[Restart], &[RETURNING]);
    for elapsed_ms in [GAP_TIMEOUT_MS - 100, GAP_TIMEOUT_MS + 500] {
        run.run_until(RESTART_MS + elapsed_ms);
        assert_eq!(run.list_gaps(RETURNING), [], "elapsed_ms {elapsed_ms}");
        assert_eq!(run.list_publications(RETURNING), UNRELATED[..1], "elapsed_ms {elapsed_ms}");
    }
    run.run_for(3 * TOTALITY_MS);
    let gaps = run.list_gaps(RETURNING);
    let skipped =
        gaps.iter().flat_map(|gap| (gap.first_index..=gap.last.index()).map(|index| gap.last.with_index(index)));
    assert_eq!(Vec::from_iter(skipped), [QUESTION, SUCCESSOR].map(|index| run.get_publication(1, index).header.slot()));
    assert_eq!(run.get_publication(RETURNING, REPLY).notes.unverified_links, 1);
    assert!(run.is_ready(RETURNING));
}

/// The pulls of one pruned chain must not delay the search for the next.
#[test]
fn gaps_of_long_chains_are_recorded_after_one_timeout() {
    const SENDER_COUNT: usize = 7;
    let mut script = Script::new(10).with_retention(20_000, &[]);
    for index in 0..300 * SENDER_COUNT {
        script.add_publication(1000 + 2 * index as u64, 1 + index % SENDER_COUNT, &[]);
    }
    let mut run = script.start_run();
    run.apply_operations(&[Kill], &[RETURNING]);
    run.run_until(40_000);
    run.apply_operations(&[Restart], &[RETURNING]);
    run.run_for(GAP_TIMEOUT_MS + TOTALITY_MS);
    assert_eq!(run.list_gaps(RETURNING).len(), SENDER_COUNT);
    assert!(run.is_ready(RETURNING));
}

/// Restarts [`RETURNING`] when 3 of 10 nodes retain a history of 4 senders with 4 incarnations each, in which each
/// message cites another sender. Returns the run and the number of publications.
fn restart_after_many_incarnations() -> (Run, usize) {
    const SENDERS: [usize; 4] = [1, 2, 3, 4];
    const INCARNATION_COUNT: u64 = 4;
    const INCARNATION_MS: u64 = 12_000;
    const MESSAGES_PER_INCARNATION: u64 = 900;
    const LINK_DISTANCE: u32 = 201;
    let mut script = Script::new(10).with_retention(100_000, &[7, 8, 9]);
    // The byte limit determines how far a catch-up fetches ahead.
    script.arguments.retention_bytes = Some(32 << 20);
    let mut publication_count = 0_u32;
    for start_ms in (0..INCARNATION_COUNT).map(|incarnation| incarnation * INCARNATION_MS + 1000) {
        for (index, &sender) in (0..MESSAGES_PER_INCARNATION).zip(SENDERS.iter().cycle()) {
            let link = publication_count.checked_sub(LINK_DISTANCE);
            publication_count = script.add_publication(start_ms + 8 * index, sender, link.as_slice()) + 1;
        }
    }
    let mut run = script.start_run();
    run.apply_operations(&[Kill], &[RETURNING]);
    for _ in 0..INCARNATION_COUNT {
        run.run_for(INCARNATION_MS);
        run.apply_operations(&[Kill, Restart], &SENDERS);
    }
    run.run_until(RESTART_MS);
    run.apply_operations(&[Restart], &[RETURNING]);
    (run, publication_count as usize)
}

#[test]
fn long_incarnations_that_a_minority_retains_are_not_a_gap() {
    let (mut run, publication_count) = restart_after_many_incarnations();
    run.run_for(120_000);
    assert_eq!(run.list_gaps(RETURNING), []);
    assert_eq!(run.list_publications(RETURNING).len(), publication_count);
}

#[test]
fn long_incarnations_that_a_minority_retains_arrive_within_the_totality_limit() {
    let (mut run, publication_count) = restart_after_many_incarnations();
    run.run_for(TOTALITY_MS);
    assert_eq!(run.list_publications(RETURNING).len(), publication_count);
}

#[test]
fn catch_up_time_does_not_grow_with_the_number_of_pruned_incarnations() {
    check_catch_up_times(100_000);
}

#[test]
fn catch_up_time_does_not_grow_with_the_number_of_retained_incarnations() {
    check_catch_up_times(86_400_000);
}

fn check_catch_up_times(max_age_ms: u64) {
    const INCARNATION_MS: u64 = 3000;
    const MESSAGE_COUNT: u64 = 600;
    let catch_up_times_ms = [2, 8, 16].map(|incarnation_count| {
        let mut script = Script::new(10).with_retention(max_age_ms, &[7, 8, 9]);
        script.arguments.retention_bytes = Some(32 << 20);
        for index in 0..MESSAGE_COUNT * incarnation_count {
            script.add_publication(
                index / MESSAGE_COUNT * INCARNATION_MS + 1000 + index % MESSAGE_COUNT,
                1 + index as usize % 3,
                &[],
            );
        }
        let mut run = script.start_run();
        run.apply_operations(&[Kill], &[RETURNING]);
        for _ in 0..incarnation_count {
            run.run_for(INCARNATION_MS);
            run.apply_operations(&[Kill, Restart], &[1, 2, 3]);
        }
        run.run_until(RESTART_MS);
        run.apply_operations(&[Restart], &[RETURNING]);
        while run.list_publications(RETURNING).len() < (MESSAGE_COUNT * incarnation_count) as usize {
            assert!(run.get_time_ms() < RESTART_MS + GAP_TIMEOUT_MS, "incarnation_count {incarnation_count}");
            run.run_for(100);
        }
        run.get_time_ms() - RESTART_MS
    });
    assert!(catch_up_times_ms.iter().all(|&time_ms| time_ms <= TOTALITY_MS), "catch_up_times_ms {catch_up_times_ms:?}");
}

#[test]
fn long_pruned_chain_is_one_gap_after_one_timeout() {
    assert_long_pruned_chain_is_one_gap(&[6]);
}

#[test]
fn long_pruned_chain_is_one_gap_if_every_member_answers() {
    assert_long_pruned_chain_is_one_gap(&[]);
}

fn assert_long_pruned_chain_is_one_gap(offline_nodes: &[usize]) {
    let mut script = Script::new(7).with_retention(5000, &[]);
    for index in 0..9000 {
        script.add_publication(1000 + 2 * index, 1, &[]);
    }
    let mut run = script.start_run();
    run.apply_operations(&[Kill], &[RETURNING]);
    run.run_until(40_000);
    run.apply_operations(&[Kill], offline_nodes);
    run.apply_operations(&[Restart], &[RETURNING]);
    run.run_for(GAP_TIMEOUT_MS + TOTALITY_MS);
    assert_eq!(Vec::from_iter(run.list_gaps(RETURNING).iter().map(|gap| gap.last.end())), [9000]);
    let pull_count = run.simulation.get_engine(RETURNING).get_status().counters.pull_requests;
    assert!(pull_count < 9000, "pull_count {pull_count}");
}

#[test]
fn damaged_message_becomes_a_gap_only_when_every_member_has_answered() {
    const MESSAGE_COUNT: usize = 50;
    let mut script = Script::new(7).with_retention(2000, &[0]);
    for index in 0..MESSAGE_COUNT {
        script.add_publication(1000 + index as u64, 1, &[]);
    }
    script.set_payload_size(60_000);
    let mut run = script.start_run();
    run.run_until(15_000);
    run.apply_operations(&[Kill], &[6]);
    run.simulation.apply_action(&Action::FlipBit { node: 0 });
    run.apply_operations(&[Kill, Restart], &[0]);
    let read_bodies = |run: &Run| {
        let (reader, options) =
            (run.simulation.get_reader(0), ReadOptions { max_bytes: 1 << 30, ..Default::default() });
        let entries = reader.read_entries(reader.get_oldest_cursor(), options).unwrap_or_default();
        Vec::from_iter(entries.into_iter().map(|entry| entry.body))
    };
    let damaged_index = read_bodies(&run).len();
    assert!(damaged_index < MESSAGE_COUNT, "precondition: a message is damaged");
    run.run_for(180_000);
    assert_eq!(read_bodies(&run).len(), damaged_index);
    run.apply_operations(&[Restart], &[6]);
    run.run_for(TOTALITY_MS);
    let is_gap = Vec::from_iter(read_bodies(&run).iter().map(|body| matches!(body, EntryBody::Gap(_))));
    assert_eq!(is_gap, Vec::from_iter((0..MESSAGE_COUNT).map(|index| index == damaged_index)));
}

/// The test signs this member's messages.
const INJECTED_SENDER: usize = 9;

fn create_update(payload: &'static str) -> Content {
    Content { key_hash: KeyHash::from_key(payload.as_bytes()), payload: payload.into(), ..Content::default() }
}

/// Starts a network that prunes after 10 s, without [`RETURNING`], and delivers the update "first".
fn start_with_first_update() -> (Run, MessageRef) {
    let mut run = Script::new(10).with_retention(10_000, &[]).start_run();
    run.apply_operations(&[Kill], &[RETURNING]);
    run.set_reachability(|_, receiver| receiver != RETURNING);
    let first = run.inject_message(INJECTED_SENDER, 1, create_update("first"));
    run.run_until(8000);
    (run, first)
}

fn change_roster(run: &mut Run) {
    run.simulation.apply_action(&Action::RotateKey { node: 2 });
    run.simulation.apply_action(&Action::SpreadRoster);
    run.run_for(1500);
}

/// Changes the roster, and delivers `payload` as the first message of a chain in the new version.
fn open_chain_in_new_roster(run: &mut Run, prev: Option<MessageRef>, payload: &'static str) -> MessageRef {
    change_roster(run);
    let version = run.simulation.roster().roster().version;
    let slot =
        Slot { sender: MemberId(INJECTED_SENDER as u16), seq: Seq::new(version, 100_000 * u32::from(version), 0) };
    let reference = run.inject_draft(Draft { slot, prev, content: create_update(payload), ..Draft::default() });
    run.run_for(1000);
    reference
}

fn drop_message(run: &mut Run, message: MessageRef, receiver: usize) {
    run.simulation.set_packet_filter(Some(Box::new(move |packet| {
        packet.class <= Class::Control
            || packet.receiver.index() != receiver
            || !Header::decode(packet.bytes.clone()).is_ok_and(|header| header.id() == message.id)
    })));
}

/// Restarts [`RETURNING`] once "first" is pruned and its `copy` is not, and delays the fetch of `copy`.
#[track_caller]
fn assert_copy_precedes_second_update(mut run: Run, copy: MessageRef) {
    run.run_until(15_000);
    drop_message(&mut run, copy, RETURNING);
    run.apply_operations(&[Restart], &[RETURNING]);
    run.run_for(2500);
    run.simulation.set_packet_filter(None);
    run.run_for(TOTALITY_MS);
    assert_ne!(run.list_gaps(RETURNING), [], "precondition: the original is skipped");
    let records = run.iter_deliveries(RETURNING).filter(|delivery| delivery.notes.duplicate_of.is_none());
    let records = records.map(|delivery| (delivery.header.key_hash(), delivery.notes.is_late));
    assert_eq!(Vec::from_iter(records), ["first", "second"].map(|payload| (create_update(payload).key_hash, false)));
}

#[test]
fn copy_of_a_skipped_update_precedes_the_successor_of_its_original() {
    let (mut run, first) = start_with_first_update();
    run.inject_successor(first, create_update("second"));
    run.run_for(1000);
    let copy = open_chain_in_new_roster(&mut run, None, "first");
    run.inject_successor(copy, create_update("second"));
    assert_copy_precedes_second_update(run, copy);
}

#[test]
fn copy_of_a_skipped_update_precedes_a_later_chain_that_continues_its_original() {
    let (mut run, first) = start_with_first_update();
    let copy = open_chain_in_new_roster(&mut run, None, "first");
    open_chain_in_new_roster(&mut run, Some(first), "second");
    assert_copy_precedes_second_update(run, copy);
}

#[test]
fn older_of_two_updates_that_follow_a_gap_is_delivered_first() {
    assert_first_copy_precedes_second_original(1_000_000);
}

#[test]
fn copy_precedes_a_later_update_of_its_burst_after_a_gap() {
    assert_first_copy_precedes_second_original(0);
}

/// The first update has the timestamp 0, and the second has `timestamp_micros`.
fn assert_first_copy_precedes_second_original(timestamp_micros: u64) {
    let mut run = Script::new(10).with_retention(10_000, &[]).start_run();
    run.apply_operations(&[Kill], &[RETURNING]);
    run.set_reachability(|_, receiver| receiver != RETURNING);
    let saved = run.inject_message(INJECTED_SENDER, 1, create_update("saved"));
    run.run_for(500);
    let first = run.inject_successor(saved, create_update("first"));
    run.run_until(8000);
    // The copy has a higher `seq` than this update.
    let (slot, content) = (first.slot.with_index(2), create_update("second"));
    run.inject_draft(Draft { slot, prev: Some(first), content, timestamp_micros, ..Draft::default() });
    run.run_for(1000);
    let copy = open_chain_in_new_roster(&mut run, Some(saved), "first");
    run.inject_successor(copy, create_update("second"));
    assert_copy_precedes_second_update(run, copy);
}

/// Returns the deliveries of [`INJECTED_SENDER`] at [`RETURNING`] that are no aliases, each with its `late` mark.
fn list_injected_records(run: &Run) -> Vec<(KeyHash, bool)> {
    let deliveries = run.iter_deliveries(RETURNING).filter(|delivery| {
        delivery.notes.duplicate_of.is_none() && delivery.header.slot().sender.index() == INJECTED_SENDER
    });
    deliveries.map(|delivery| (delivery.header.key_hash(), delivery.notes.is_late)).collect()
}

#[test]
fn copy_precedes_the_successor_of_its_original_while_its_link_waits_for_an_earlier_chain() {
    const CITED: usize = 8;
    const HOLDER: usize = 1;
    let mut run = Script::new(10).with_retention(10_000, &[HOLDER]).start_run();
    run.apply_operations(&[Kill], &[RETURNING]);
    let earlier = run.inject_message(CITED, 1, create_update("earlier"));
    run.run_for(1000);
    run.apply_operations(&[Kill], &[HOLDER]);
    let slot = Slot { seq: Seq::new(1, 100_000, 0), ..earlier.slot };
    let link =
        run.inject_draft(Draft { slot, prev: Some(earlier), content: create_update("link"), ..Draft::default() });
    let reply = Content { links: vec![link], ..create_update("first") };
    let first = run.inject_message(INJECTED_SENDER, 1, reply.clone());
    run.run_until(8000);
    run.inject_successor(first, create_update("second"));
    run.run_for(1000);
    let copy = run.inject_message(INJECTED_SENDER, 100_000, reply);
    run.inject_successor(copy, create_update("second"));
    run.run_until(15_000);
    drop_message(&mut run, earlier, RETURNING);
    run.apply_operations(&[Restart], &[RETURNING, HOLDER]);
    run.run_for(2500);
    assert!(
        run.list_gaps(RETURNING).iter().map(|gap| gap.last).eq([first.slot]),
        "precondition: only first is skipped"
    );
    run.simulation.set_packet_filter(None);
    run.run_for(TOTALITY_MS);
    assert_eq!(list_injected_records(&run), ["first", "second"].map(|key| (create_update(key).key_hash, false)));
}

/// The originals are "first", "second" and "third". Node 1 delivers "third" late, so it is the only one that is retained
/// when [`RETURNING`] restarts. The copy of "first" is pruned. With `has_second_copy`, that of "second" is retained.
/// "second" has the timestamp 1,000,000, and "third" has `third_micros`.
fn list_records_after_two_gaps(has_second_copy: bool, third_micros: u64) -> Vec<(KeyHash, bool)> {
    let mut run = Script::new(10).with_retention(10_000, &[]).start_run();
    run.apply_operations(&[Kill], &[RETURNING]);
    let inject_update = |run: &mut Run, prev: MessageRef, payload, timestamp_micros| {
        let (slot, content) = (prev.slot.with_index(prev.slot.end()), create_update(payload));
        run.inject_draft(Draft { slot, prev: Some(prev), content, timestamp_micros, ..Draft::default() })
    };
    let first = run.inject_message(INJECTED_SENDER, 1, create_update("first"));
    let second = inject_update(&mut run, first, "second", 1_000_000);
    run.run_for(1000);
    run.simulation.set_packet_filter(Some(Box::new(|packet| {
        packet.receiver.index() != 1 || memchr::memmem::find(&packet.bytes, b"third").is_none()
    })));
    inject_update(&mut run, second, "third", third_micros);
    run.run_for(1000);
    let copy = run.inject_message(INJECTED_SENDER, 100_000, create_update("first"));
    run.run_until(9000);
    run.simulation.set_packet_filter(None);
    if has_second_copy {
        inject_update(&mut run, copy, "second", 1_000_000);
    }
    run.run_until(16_000);
    run.apply_operations(&[Restart], &[RETURNING]);
    run.run_for(TOTALITY_MS);
    let gap_ends = Vec::from_iter(run.list_gaps(RETURNING).iter().map(|gap| gap.last));
    assert_eq!(gap_ends, [second.slot, copy.slot], "precondition: both chains start with a gap");
    list_injected_records(&run)
}

#[test]
fn copy_after_a_gap_precedes_a_newer_original_after_a_gap() {
    assert_eq!(
        list_records_after_two_gaps(true, 2_000_000),
        ["second", "third"].map(|key| (create_update(key).key_hash, false))
    );
}

#[test]
#[should_panic(expected = "known issue M66")]
fn known_issue_m66_burst_is_reordered_after_gaps_in_its_originals_and_its_copies() {
    let [second, third] = ["second", "third"].map(|key| (create_update(key).key_hash, false));
    let records = list_records_after_two_gaps(true, 1_000_000);
    assert_ne!(records, [third, second], "known issue M66: the third update precedes the second");
    assert_eq!(records, [second, third]);
}

#[test]
fn original_is_not_late_after_a_gap_over_all_of_a_later_chain() {
    assert_eq!(list_records_after_two_gaps(false, 2_000_000), [(create_update("third").key_hash, false)]);
}

/// Node 1 delivers "second" late, so it alone retains it. "third" starts a new chain, and is pruned everywhere.
#[test]
#[should_panic(expected = "known issue M68")]
fn known_issue_m68_update_follows_the_gap_over_a_newer_one_without_a_mark() {
    let mut run = Script::new(10).with_retention(10_000, &[]).start_run();
    run.apply_operations(&[Kill], &[RETURNING]);
    let first = run.inject_message(INJECTED_SENDER, 1, create_update("first"));
    run.run_for(1000);
    run.simulation.set_packet_filter(Some(Box::new(|packet| {
        packet.receiver.index() != 1 || memchr::memmem::find(&packet.bytes, b"second").is_none()
    })));
    let second = run.inject_successor(first, create_update("second"));
    run.run_for(1000);
    let (slot, content) = (Slot { seq: Seq::new(1, 100_000, 0), ..first.slot }, create_update("third"));
    let third =
        run.inject_draft(Draft { slot, prev: Some(first), content, timestamp_micros: 2_000_000, ..Draft::default() });
    run.run_until(9000);
    run.simulation.set_packet_filter(None);
    run.run_until(16_000);
    run.apply_operations(&[Restart], &[RETURNING]);
    run.run_for(TOTALITY_MS);
    let entries = Vec::from_iter(run.logs[RETURNING].iter().map(|entry| match &entry.body {
        EntryBody::Delivery(delivery) => (delivery.header.slot(), delivery.notes.is_late),
        EntryBody::Gap(gap) => (gap.last, false),
    }));
    let [first, second, third] = [first, second, third].map(|message| (message.slot, false));
    assert_ne!(entries, [first, third, second], "known issue M68: the second update follows the gap over the third");
    assert_eq!(entries, [first, second, third]);
}

#[test]
fn original_is_not_late_after_a_copy_of_its_skipped_prev() {
    let (mut run, first) = start_with_first_update();
    let (slot, content) = (first.slot.with_index(1), create_update("second"));
    run.inject_draft(Draft { slot, prev: Some(first), content, timestamp_micros: 1_000_000, ..Draft::default() });
    run.run_for(1000);
    let copy = open_chain_in_new_roster(&mut run, None, "first");
    assert_copy_precedes_second_update(run, copy);
}

/// The original lacks one echo until [`VOTER`] restarts. By then, [`RETURNING`] has skipped its copy and has delivered a
/// newer update, and it cannot tell the original from a message that was lost with a disk.
#[test]
#[should_panic(expected = "known issue M10")]
fn known_issue_m10_some_original_is_late_if_it_is_decided_after_a_gap_over_its_copy() {
    const VOTER: usize = 1;
    let mut run = Script::new(10).with_retention(10_000, &[]).start_run();
    run.apply_operations(&[Kill], &[RETURNING]);
    let voter_count = usize::from(run.simulation.roster().roster().thresholds.echo_threshold);
    run.simulation.set_packet_filter(Some(Box::new(move |packet| {
        let has_original = packet.class > Class::Control && packet.receiver.index() > voter_count;
        packet.sender.index() != VOTER && !has_original
    })));
    let original = run.inject_message(INJECTED_SENDER, 1, create_update("first"));
    run.run_for(1000);
    run.apply_operations(&[Kill], &[VOTER]);
    let slot = Slot { seq: Seq::new(1, 100_000, 0), ..original.slot };
    run.simulation.set_packet_filter(Some(Box::new(move |packet| {
        packet.class <= Class::Control || Header::decode(packet.bytes.clone()).unwrap().id() != original.id
    })));
    let copy = run.inject_draft(Draft { slot, content: create_update("first"), ..Draft::default() });
    run.run_until(15_000);
    let (slot, content) = (slot.with_index(1), create_update("second"));
    run.apply_operations(&[Restart], &[RETURNING]);
    run.run_for(TOTALITY_MS);
    run.inject_draft(Draft { slot, prev: Some(copy), content, timestamp_micros: 15_000_000, ..Draft::default() });
    run.run_for(GAP_TIMEOUT_MS + TOTALITY_MS);
    run.simulation.set_packet_filter(None);
    run.apply_operations(&[Restart], &[VOTER]);
    run.run_for(4 * TOTALITY_MS);
    let alias = run.find_delivery(2, original.id).expect("precondition: the original is decided");
    assert_eq!(alias.notes.duplicate_of, Some(copy.id), "precondition: it is an alias elsewhere");
    assert!(list_injected_records(&run).iter().all(|&(_, is_late)| !is_late), "known issue M10: the original is late");
}

const SENDER: usize = 1;

/// Drops the messages of roster versions above `max_sent_version`, and without `receives_votes` the votes to [`SENDER`].
fn set_filter(run: &mut Run, max_sent_version: u16, receives_votes: bool) {
    run.simulation.set_packet_filter(Some(Box::new(move |packet| match packet.class {
        Class::Vote => receives_votes || packet.receiver.index() != SENDER,
        Class::Control => {
            let has_votes = matches!(Packet::decode(&packet.bytes), Some(Packet::MergedFrame(_) | Packet::Answers(_)));
            receives_votes || packet.receiver.index() != SENDER || !has_votes
        }
        _ => Header::decode(packet.bytes.clone()).unwrap().slot().seq.roster_version() <= max_sent_version,
    })));
}

/// A node with a gap before the last chain would deliver the second update, from another chain, after the third.
#[test]
fn chain_of_copies_omits_no_saved_update_between_two_others() {
    let mut script = Script::new(10);
    let [first, second, third] = [100, 4000, 8000].map(|at_ms| script.add_publication(at_ms, SENDER, &[]));
    let mut run = script.start_run();
    set_filter(&mut run, 2, false);
    run.run_until(2000);
    change_roster(&mut run);
    run.run_until(6000);
    change_roster(&mut run);
    set_filter(&mut run, 1, true);
    run.run_until(11_000);
    let saved = [first, second].map(|update| run.get_publication(SENDER, update).header.slot().seq.roster_version());
    assert_eq!(saved, [1, 2], "precondition: the roster versions of the first deliveries");
    change_roster(&mut run);
    run.simulation.set_packet_filter(None);
    run.run_for(TOTALITY_MS);
    let copies = run.iter_deliveries(3).filter(|delivery| delivery.header.slot().seq.roster_version() == 4);
    let copies = Vec::from_iter(copies.filter_map(get_publication_index));
    assert!(!copies.is_empty() && [first, second, third].ends_with(&copies), "the last chain has updates {copies:?}");
}

/// A node with a gap over both originals would deliver a copy of only the first after a copy of the second.
#[test]
fn saved_update_of_an_earlier_incarnation_is_not_copied_without_its_successors() {
    let count_signed = |run: &mut Run| run.simulation.get_engine(SENDER).get_counters().published_messages;
    let mut script = Script::new(10);
    let expected = [100, 4000].map(|at_ms| script.add_publication(at_ms, SENDER, &[]));
    let mut run = script.start_run();
    set_filter(&mut run, 0, true);
    run.run_until(1000);
    run.apply_operations(&[Kill, Restart], &[SENDER]);
    run.run_until(4100);
    set_filter(&mut run, 1, false);
    run.run_for(TOTALITY_MS);
    assert_eq!(run.list_publications(3), expected, "precondition: the other members have both originals");
    change_roster(&mut run);
    set_filter(&mut run, 1, true);
    run.run_for(3000);
    assert_eq!(count_signed(&mut run), 3, "precondition: this process has signed one original and two copies");
    assert_eq!(run.list_publications(SENDER), expected, "precondition: the originals are saved");
    change_roster(&mut run);
    assert_eq!(count_signed(&mut run), 3);
    assert_eq!(run.simulation.get_engine(SENDER).list_pending(), []);
}

#[test]
fn successor_of_a_delivered_and_pruned_message_waits_for_no_other_chain() {
    let mut run = Script::new(10).with_retention(10_000, &[1, 2, 3, 4, 5, 6, 7, 8, 9]).start_run();
    let first = run.inject_message(INJECTED_SENDER, 1, create_update("first"));
    run.run_until(15_000);
    assert_eq!(run.simulation.get_reader(0).find_by_id(first.id).unwrap(), None, "precondition: first is pruned");
    run.simulation.set_packet_filter(Some(Box::new(|packet| {
        packet.receiver.index() != 0 || memchr::memmem::find(&packet.bytes, b"withheld").is_none()
    })));
    let withheld = open_chain_in_new_roster(&mut run, Some(first), "withheld");
    assert!(run.find_delivery(1, withheld.id).is_some(), "precondition: the other chain is delivered elsewhere");
    // The merged frames of a start show node 0 that delivery.
    run.apply_operations(&[Kill, Restart], &[0]);
    let later = open_chain_in_new_roster(&mut run, Some(first), "later");
    run.run_for(TOTALITY_MS);
    assert_eq!([withheld, later].map(|message| run.find_delivery(0, message.id).is_some()), [false, true]);
}

#[test]
fn stalled_copy_of_a_saved_update_is_dropped_although_its_sender_has_counted_an_echo_quorum() {
    const SENDER: usize = 1;
    let restrict_votes = |run: &mut Run, is_allowed: fn(usize) -> bool| {
        run.simulation.set_packet_filter(Some(Box::new(move |packet| {
            let has_votes =
                || matches!(Packet::decode(&packet.bytes), Some(Packet::MergedFrame(_) | Packet::Answers(_)));
            is_allowed(packet.receiver.index())
                || !(packet.class == Class::Vote || (packet.class == Class::Control && has_votes()))
        })));
    };
    let mut script = Script::new(10);
    let original = script.add_publication(100, SENDER, &[]);
    let mut run = script.start_run();
    restrict_votes(&mut run, |receiver| receiver != SENDER);
    run.run_for(2000);
    // Only the sender counts the echoes of the copy, as if liars had sent theirs to it alone.
    restrict_votes(&mut run, |_| false);
    change_roster(&mut run);
    restrict_votes(&mut run, |receiver| receiver == SENDER);
    run.run_for(TOTALITY_MS);
    assert_eq!(run.list_publications(SENDER), [original], "precondition: the original is saved");
    assert_eq!(run.simulation.get_engine(SENDER).get_status().outbox_messages, 1, "precondition: the copy is pending");
    run.run_for(2 * TOTALITY_MS);
    assert_eq!(run.simulation.get_engine(SENDER).get_status().outbox_messages, 0);
}

/// Two updates are pending at a roster change, and their originals are delivered instead of their copies. At the next
/// roster change, [`RETURNING`] skips the first original. Returns the publications of its records with their `late` marks.
fn list_records_after_two_roster_changes(sender_max_age_ms: u64) -> Vec<(Option<u32>, bool)> {
    const SENDER: usize = 1;
    const HOLDER: usize = 3;
    let mut script = Script::new(10).with_retention(10_000, &[]);
    script.options.max_age_by_node.insert(SENDER, Duration::from_millis(sender_max_age_ms));
    script.add_publication(1000, SENDER, &[]);
    script.add_publication(1100, SENDER, &[]);
    let mut run = script.start_run();
    run.apply_operations(&[Kill], &[RETURNING]);
    // `HOLDER` delivers the second original late, so it prunes it last. No copy spreads before the second roster change.
    let is_passed = |packet: &simulator::Packet| {
        let header = Header::decode(packet.bytes.clone()).ok().filter(|_| packet.class > Class::Control);
        header.map(|header| header.slot()).is_none_or(|slot| {
            slot.seq.roster_version() == 1 && (slot.index() == 0 || packet.receiver.index() != HOLDER)
        })
    };
    let apply_next_roster = |run: &mut Run| {
        run.add_members(0);
        run.simulation.apply_action(&Action::ApplyRoster { node: SENDER });
        run.run_for(200);
    };
    run.run_until(1000);
    run.simulation
        .set_packet_filter(Some(Box::new(move |packet| packet.receiver.index() != SENDER && is_passed(packet))));
    run.run_until(1700);
    apply_next_roster(&mut run);
    run.simulation.set_packet_filter(Some(Box::new(is_passed)));
    run.run_until(8000);
    assert_eq!(run.list_publications(SENDER), [0, 1], "precondition: the sender delivers the originals");
    let first_original = run.get_publication(SENDER, 0).header.slot();
    apply_next_roster(&mut run);
    run.simulation.set_packet_filter(None);
    run.run_until(15_000);
    run.apply_operations(&[Restart], &[RETURNING]);
    run.run_for(TOTALITY_MS);
    let gap_ends = Vec::from_iter(run.list_gaps(RETURNING).iter().map(|gap| gap.last));
    assert_eq!(gap_ends, [first_original], "precondition: only the first original is skipped");
    let records = run.iter_deliveries(RETURNING).filter(|delivery| delivery.notes.duplicate_of.is_none());
    records.map(|delivery| (get_publication_index(delivery), delivery.notes.is_late)).collect()
}

#[test]
fn sender_that_retains_its_saved_updates_signs_no_copy_behind_a_newer_one() {
    assert_eq!(list_records_after_two_roster_changes(10_000), [(Some(1), false)]);
}

#[test]
#[should_panic(expected = "known issue M69")]
fn known_issue_m69_copy_of_a_pruned_update_follows_a_newer_original() {
    let [first, second] = [0, 1].map(|publication| (Some(publication), false));
    let records = list_records_after_two_roster_changes(2000);
    assert_ne!(records, [second, first], "known issue M69: the first update follows the second without a mark");
    assert!(records == [second] || records == [first, second], "records: {records:?}");
}
