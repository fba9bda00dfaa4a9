//! A node records a gap only if every reachable member lacks the message, or has not served it for [`GAP_TIMEOUT_MS`].

use nuhaven_harness::scenario::Operation::{Kill, Pause, Restart, Resume};
use nuhaven_harness::simulator::{Action, Packet};
use nuhaven_proto::message::{Draft, Header};
use nuhaven_proto::types::{Class, MemberId, Seq, Slot};
use nuhaven_proto::wire;
use nuhaven_store::{EntryBody, ReadOptions};

use crate::script::{Run, Script, TOTALITY_MS, check_cases, contains_bytes, create_content};

pub const GAP_TIMEOUT_MS: u64 = nuhaven_proto::timeouts::GAP_DEADLINE.as_millis() as u64;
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

#[test]
fn damaged_message_is_no_problem_after_it_is_pruned_while_a_member_is_offline() {
    const MAX_AGE_MS: u64 = 60_000;
    let mut script = Script::new(7).with_retention(MAX_AGE_MS, &[]);
    let publications = Vec::from_iter((0..50).map(|index| script.add_publication(1000 + index, 1, &[])));
    script.set_payload_size(60_000);
    let mut run = script.start_run();
    run.run_until(15_000);
    run.apply_operations(&[Kill], &[6]);
    run.drop_publications(&[0], &publications);
    run.simulation.apply_action(&Action::FlipBit { node: 0 });
    run.apply_operations(&[Kill, Restart], &[0]);
    let reader = run.simulation.get_reader(0);
    _ = reader.read_entries(reader.get_oldest_cursor(), ReadOptions { max_bytes: 1 << 30, ..Default::default() });
    let has_problem = |run: &mut Run| run.list_problem_kinds(0).contains(&"damaged_messages");
    run.run_until(MAX_AGE_MS / 2);
    assert!(has_problem(&mut run), "precondition: a message is damaged");
    run.run_until(2 * MAX_AGE_MS);
    assert!(!has_problem(&mut run));
}

const SENDER: usize = 1;
/// It delivers some messages late, and so prunes them last.
const LATE_HOLDER: usize = 3;

fn find_header(packet: &Packet) -> Option<Header> {
    Header::decode(packet.bytes.clone()).ok().filter(|_| packet.class > Class::Control)
}

/// Asserts that the records and gaps of [`RETURNING`] cover the updates of [`SENDER`] once each, in order and unmarked.
#[track_caller]
fn assert_updates_are_covered_in_order(run: &Run) {
    let origins = run.logs[RETURNING].iter().flat_map(|entry| match &entry.body {
        EntryBody::Delivery(delivery) => vec![delivery.header.origin_slot()],
        EntryBody::Gap(gap) if gap.last.seq.is_carrier() => Vec::new(),
        EntryBody::Gap(gap) => (gap.first_index..gap.last.end()).map(|index| gap.last.with_index(index)).collect(),
    });
    let select = |origins: Vec<Slot>| Vec::from_iter(origins.into_iter().filter(|slot| slot.sender.index() == SENDER));
    assert_eq!(select(origins.collect()), select(run.list_updates(2).iter().map(|update| update.slot).collect()));
    run.assert_no_marks(RETURNING);
}

/// Three updates are pending at a roster change. The others deliver `original_count` of them in their own slots, and then
/// the carriers one by one. A reply to the second and a further update follow. All of it is pruned after 10 s.
fn start_with_carried_updates(original_count: u32) -> Run {
    let mut script = Script::new(10).with_retention(10_000, &[]);
    script.add_publication(100, SENDER, &[]);
    let carried = [3000, 3010, 3020].map(|at_ms| script.add_publication(at_ms, SENDER, &[]));
    script.add_publication(12_000, 2, &carried[1..2]);
    script.add_publication(18_000, SENDER, &[]);
    let mut run = script.start_run();
    run.run_until(2900);
    run.apply_operations(&[Kill], &[RETURNING]);
    let is_withheld = move |packet: &Packet, carrier_count: u32| {
        find_header(packet).is_some_and(|header| match header.is_carrier() {
            true => header.slot().index() >= carrier_count,
            false => header.slot().seq.roster_version() == 1 && header.slot().index() > original_count,
        })
    };
    let all_nodes = run.list_honest_nodes();
    run.drop_packets(&all_nodes, move |packet| packet.receiver.index() == SENDER || is_withheld(packet, 0));
    run.run_until(4500);
    run.change_roster(SENDER);
    run.simulation.apply_action(&Action::SpreadRoster);
    for carrier_count in 1..=3 {
        run.drop_packets(&all_nodes, move |packet| is_withheld(packet, carrier_count));
        run.run_for(3000);
    }
    run.pass_all_packets();
    run
}

#[test]
fn updates_keep_their_order_wherever_pruning_divides_their_originals_and_carriers() {
    let restart_times_ms = (14_000..=30_000).step_by(2000);
    let cases = (0..=3).flat_map(|original_count| restart_times_ms.clone().map(move |at_ms| (original_count, at_ms)));
    let skipped_carrier_count = std::sync::atomic::AtomicUsize::new(0);
    check_cases(cases, |(original_count, restart_ms)| {
        let mut run = start_with_carried_updates(original_count);
        run.run_until(restart_ms);
        run.apply_operations(&[Restart], &[RETURNING]);
        run.run_until(restart_ms.max(18_000) + TOTALITY_MS);
        let gap_count = run.list_gaps(RETURNING).iter().filter(|gap| gap.last.seq.is_carrier()).count();
        skipped_carrier_count.fetch_add(gap_count, std::sync::atomic::Ordering::Relaxed);
        assert_eq!(run.list_publications(2).len(), 6, "precondition: the others deliver every update");
        assert_updates_are_covered_in_order(&run);
        assert!(run.is_ready(RETURNING));
        run.finish(&[]);
    });
    assert!(skipped_carrier_count.into_inner() > 0, "precondition: a gap covers carriers");
}

/// The second original is decided after its carrier has recorded it, so its slot outlasts the records of both updates.
#[test]
fn original_that_is_delivered_after_a_gap_over_its_carrier_is_no_late_record() {
    let mut script = Script::new(10).with_retention(10_000, &[]);
    [100, 3000, 3100, 6000].into_iter().for_each(|at_ms| _ = script.add_publication(at_ms, SENDER, &[]));
    let mut run = script.start_run();
    run.run_until(2900);
    run.apply_operations(&[Kill], &[RETURNING]);
    let is_late_original = |packet: &Packet| {
        let slot = find_header(packet).map(|header| header.slot()).filter(|_| packet.receiver.index() == LATE_HOLDER);
        slot.is_some_and(|slot| slot.seq.roster_version() == 1 && slot.index() == 2)
    };
    run.drop_packets(&[SENDER, LATE_HOLDER], move |packet| {
        packet.receiver.index() == SENDER || is_late_original(packet)
    });
    run.run_until(4500);
    run.change_roster(SENDER);
    run.drop_packets(&[LATE_HOLDER], is_late_original);
    run.run_until(12_000);
    run.pass_all_packets();
    run.run_until(19_000);
    run.apply_operations(&[Restart], &[RETURNING]);
    run.publish_update(SENDER);
    run.run_for(TOTALITY_MS);
    assert_ne!(run.list_gaps(RETURNING), [], "precondition: history is skipped");
    assert_updates_are_covered_in_order(&run);
    run.finish(&[]);
}

/// The test signs this member's messages.
const INJECTED_SENDER: usize = 9;

/// Node 1 delivers "second" late, so it alone retains it. "third" forks the history, and is pruned everywhere.
#[test]
fn update_of_a_fork_precedes_the_gap_over_a_newer_one() {
    let mut run = Script::new(10).with_byzantine(9..10, "silent").with_retention(10_000, &[]).start_run();
    run.apply_operations(&[Kill], &[RETURNING]);
    let first = run.inject_message(INJECTED_SENDER, 1, create_content("first", &[]));
    run.run_for(1000);
    run.drop_packets(&[1], |packet| packet.receiver.index() == 1 && contains_bytes(packet, b"second"));
    let second = run.inject_successor(first, create_content("second", &[]));
    run.run_for(1000);
    let (slot, content) = (Slot { seq: Seq::new(1, 100_000, 0), ..first.slot }, create_content("third", &[]));
    let third = run.inject_draft(Draft { slot, prev: Some(first), content, ..Draft::default() });
    run.run_until(9000);
    run.pass_all_packets();
    run.run_until(16_000);
    run.apply_operations(&[Restart], &[RETURNING]);
    run.run_for(TOTALITY_MS);
    let entries = Vec::from_iter(run.logs[RETURNING].iter().map(|entry| match &entry.body {
        EntryBody::Delivery(delivery) => (delivery.header.slot(), delivery.notes.is_late),
        EntryBody::Gap(gap) => (gap.last, false),
    }));
    assert_eq!(entries, [first, second, third].map(|message| (message.slot, false)));
}

#[test]
fn successor_of_a_delivered_and_pruned_message_waits_for_no_other_chain() {
    let open_chain_in_new_roster = |run: &mut Run, prev, text| {
        run.rotate_key(2);
        run.run_for(1500);
        let version = run.simulation.roster().roster().version;
        let slot =
            Slot { sender: MemberId(INJECTED_SENDER as u16), seq: Seq::new(version, 100_000 * u32::from(version), 0) };
        let reference =
            run.inject_draft(Draft { slot, prev: Some(prev), content: create_content(text, &[]), ..Draft::default() });
        run.run_for(1000);
        reference
    };
    let mut run =
        Script::new(10).with_byzantine(9..10, "silent").with_retention(10_000, &[1, 2, 3, 4, 5, 6, 7, 8]).start_run();
    let first = run.inject_message(INJECTED_SENDER, 1, create_content("first", &[]));
    run.run_until(15_000);
    assert!(!run.is_retained(0, first.id), "precondition: first is pruned");
    run.drop_packets(&[0], |packet| packet.receiver.index() == 0 && contains_bytes(packet, b"withheld"));
    let withheld = open_chain_in_new_roster(&mut run, first, "withheld");
    assert!(run.find_delivery(1, withheld.id).is_some(), "precondition: the other chain is delivered elsewhere");
    // The merged frames of a start show node 0 that delivery.
    run.apply_operations(&[Kill, Restart], &[0]);
    let later = open_chain_in_new_roster(&mut run, first, "later");
    run.run_for(TOTALITY_MS);
    assert_eq!([withheld, later].map(|message| run.find_delivery(0, message.id).is_some()), [false, true]);
}

/// Two returning nodes get floors without an id, as they do if too few honest members have delivered the pruned tip.
/// An original decides its `prev`, so they cannot echo it. A carrier needs no id.
#[test]
fn restarted_sender_publishes_although_voters_have_a_gap_without_an_id_over_its_last_update() {
    let (sender, returning_nodes) = (0, [5, 6]);
    let mut run = Script::new(7).with_retention(1000, &[]).start_run();
    run.apply_operations(&[Kill], &returning_nodes);
    run.publish_update(sender);
    run.run_for(3 * TOTALITY_MS);
    let (packet_sender, packet_receiver) = std::sync::mpsc::channel();
    run.drop_packets(&returning_nodes, move |packet| {
        let control = wire::Packet::decode(&packet.bytes).filter(|_| packet.class == Class::Control);
        let Some(wire::Packet::Answers(mut answers)) = control else { return false };
        for answer in &mut answers {
            answer.votes.clear();
            answer.floor.iter_mut().for_each(|floor| floor.last_id = None);
        }
        let bytes = wire::Packet::Answers(answers).encode();
        let is_changed = bytes != packet.bytes;
        is_changed && packet_sender.send(Packet { bytes, ..*packet }).is_ok()
    });
    run.apply_operations(&[Restart], &returning_nodes);
    run.wait_until(2 * TOTALITY_MS, 10, |run| {
        packet_receiver.try_iter().for_each(|packet| run.simulation.inject_packet(packet));
        returning_nodes.iter().all(|&node| run.list_gaps(node).first().is_some_and(|gap| gap.last_id.is_none()))
    });
    run.pass_all_packets();
    run.apply_operations(&[Kill], &[3, 4]);
    run.apply_operations(&[Kill, Restart], &[sender]);
    let next = run.publish_update(sender);
    run.run_for(TOTALITY_MS);
    run.assert_saved(sender, &[next]);
}
