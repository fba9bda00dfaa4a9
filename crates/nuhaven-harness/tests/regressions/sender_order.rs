//! Every node delivers an honest sender's updates once and in order.

use nuhaven_harness::scenario::Operation::{Heal, Kill, Partition, Restart, Wipe};
use nuhaven_harness::simulator::Action;
use nuhaven_proto::types::Class;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha12Rng;

use crate::script::{HOUR_MICROS, Script, TOTALITY_MS, check_cases, contains_bytes};

const SENDER: usize = 1;

#[test]
fn key_rotation_during_a_vote_delivers_each_update_once_and_in_order() {
    let mut script = Script::new(10);
    let expected = [0, 1000, 1001, 8000].map(|at_ms| script.add_publication(at_ms, SENDER, &[]));
    check_cases((1040..1400).step_by(20), |rotation_ms| {
        let mut run = script.start_run();
        run.run_until(rotation_ms);
        // The sender can recover, while the other nodes cannot finish their vote on its pending messages.
        run.set_reachability(|sender, receiver| sender == SENDER || receiver == SENDER);
        run.rotate_key(SENDER);
        (0..10).for_each(|node| run.simulation.apply_action(&Action::ApplyRoster { node }));
        run.run_for(3000);
        run.pass_all_packets();
        run.run_until(8000 + TOTALITY_MS);
        run.assert_publications(run.list_honest_nodes(), &expected);
        run.assert_saved(0, &expected);
        run.finish(&[]);
    });
}

#[test]
fn key_rotation_under_load_delivers_each_update_once_and_in_order() {
    let mut script = Script::new(10).with_byzantine(8..10, "silent");
    script.options.fsync_ms = 100;
    let publications = (0..2000).step_by(50).map(|at_ms| script.add_publication(at_ms, SENDER, &[]));
    let expected: Vec<_> = publications.collect();
    let cases = (1000..1250).step_by(40).flat_map(|at_ms| [(at_ms, 0), (at_ms, 100)]);
    check_cases(cases, |(rotation_ms, roster_delay_ms)| {
        let mut run = script.start_run();
        run.run_until(rotation_ms);
        run.simulation.apply_action(&Action::RotateKey { node: SENDER });
        run.run_for(roster_delay_ms);
        run.simulation.apply_action(&Action::SpreadRoster);
        run.run_for(3 * TOTALITY_MS);
        // A recovering node queues only the odd publications. The oracle checks the order of acceptance.
        run.assert_publications(run.list_honest_nodes(), &run.list_publications(SENDER));
        run.assert_saved(0, &expected);
        run.finish(&[]);
    });
}

#[test]
fn key_rotation_delivers_pending_updates_without_a_further_publication() {
    let mut script = Script::new(10);
    let expected = [0, 2100, 2200].map(|at_ms| script.add_publication(at_ms, SENDER, &[]));
    let mut run = script.start_run();
    run.run_until(2000);
    run.apply_operations(&[Partition], &[SENDER]);
    run.run_until(2500);
    run.rotate_key(SENDER);
    run.run_until(4000);
    run.apply_operations(&[Heal], &[]);
    run.run_for(2 * TOTALITY_MS);
    run.assert_publications(0..10, &expected);
    run.assert_saved(0, &expected);
    run.finish(&[]);
}

/// A returning voter must not cause a second delivery of the updates after their records are pruned.
#[test]
fn pending_updates_of_a_depleted_roster_are_delivered_once() {
    const RETURNING: usize = 6;
    let mut script = Script::new(10).with_retention(20_000, &[0]);
    for at_ms in [1000, 1100] {
        script.add_publication(at_ms, SENDER, &[]);
    }
    let mut run = script.start_run();
    run.apply_operations(&[Kill], &[RETURNING, 7, 8, 9]);
    run.run_until(2000);
    assert_eq!(run.count_pending(SENDER), 2, "precondition: the first roster has no quorum");
    run.revoke_members(7..10);
    run.run_until(60_000);
    run.apply_operations(&[Restart], &[RETURNING]);
    run.run_for(2 * TOTALITY_MS);
    run.assert_publications(0..=RETURNING, &[0, 1]);
    run.finish(&[]);
}

/// [`SENDER`] publishes two messages, restarts, and publishes two more. Node 0 receives all but the `missed` ones,
/// crashes, and returns when its peers retain only a fifth. Returns the number of undelivered messages that it held.
fn assert_order_after_pruning(seed: u64, missed: &[u32], receives_votes: bool) -> usize {
    let mut script = Script::new(10).with_retention(400_000, &[]);
    script.arguments.seed = seed;
    let [.., retained] = [100, 200, 1100, 1200, 390_000].map(|at_ms| script.add_publication(at_ms, SENDER, &[]));
    let mut run = script.start_run();
    let missed_payloads = Vec::from_iter(missed.iter().map(|&index| run.simulation.scenario().generate_payload(index)));
    run.drop_packets(&[0], move |packet| {
        let is_dropped = match packet.class {
            Class::Vote | Class::Control => !receives_votes,
            _ => missed_payloads.iter().any(|payload| contains_bytes(packet, payload)),
        };
        packet.receiver.index() == 0 && is_dropped
    });
    run.run_until(1000);
    run.apply_operations(&[Kill, Restart], &[SENDER]);
    run.run_until(3000);
    let held_count = run.simulation.get_reader(0).get_statistics().open_message_count;
    run.apply_operations(&[Kill], &[0]);
    run.pass_all_packets();
    run.run_until(480_000);
    run.apply_operations(&[Restart], &[0]);
    run.run_for(200_000);

    let publications = run.list_publications(0);
    let context = format!(
        "seed {seed}, missed {missed:?}, receives_votes {receives_votes}, held_count {held_count}: {publications:?}"
    );
    let mut sender_order = run.list_publications(SENDER);
    sender_order.retain(|index| publications.contains(index));
    assert!(publications == sender_order && publications.ends_with(&[retained]), "{context}");
    run.assert_no_marks(0);
    let skipped_count: u32 = run.list_gaps(0).iter().map(|gap| gap.last.index() + 1 - gap.first_index).sum();
    assert_eq!(skipped_count + publications.len() as u32, retained + 1, "{context}");
    run.finish(&[]);
    held_count as usize
}

#[test]
fn node_that_returns_after_pruning_delivers_held_messages_in_order() {
    let cases: [(&[u32], bool); 5] = [(&[0, 2, 3], true), (&[0, 2], true), (&[0], true), (&[1], false), (&[], false)];
    for seed in 1..=3 {
        let held_counts =
            cases.map(|(missed, receives_votes)| assert_order_after_pruning(seed, missed, receives_votes));
        assert_ne!(held_counts, [0; 5], "precondition: node 0 crashes with undelivered messages");
    }
}

/// Node 0 returns when the first updates are pruned. The clock of the sender steps back before its next term.
#[test]
fn updates_that_follow_a_gap_keep_their_order_despite_a_clock_step() {
    let mut script = Script::new(10).with_retention(400_000, &[]);
    let published = [100, 200, 390_000, 395_000, 396_000].map(|at_ms| script.add_publication(at_ms, SENDER, &[]));
    let mut run = script.start_run();
    run.apply_operations(&[Kill], &[0]);
    run.run_until(392_000);
    run.simulation.apply_action(&Action::SetClock { node: SENDER, offset_micros: -7 * HOUR_MICROS });
    run.apply_operations(&[Kill, Restart], &[SENDER]);
    run.run_until(394_000);
    run.change_roster(2);
    run.run_until(480_000);
    run.apply_operations(&[Restart], &[0]);
    run.run_for(4 * TOTALITY_MS);
    run.assert_no_marks(0);
    assert!(run.list_publications(0).ends_with(&published[2..]) && run.list_publications(0).is_sorted());
    run.finish(&[]);
}

/// The sender prunes its carried updates after 60 s, restarts, and signs the next one just before a roster change.
#[test]
fn new_update_follows_all_saved_ones_after_they_are_pruned() {
    check_cases([10_000, 190_000], |restart_ms| {
        let mut script = Script::new(10).with_retention(60_000, &[0]);
        let expected = [0, 2000, 2000, 200_000].map(|at_ms| script.add_publication(at_ms, SENDER, &[]));
        let mut run = script.start_run();
        for change_ms in [2050, 2500] {
            run.run_until(change_ms);
            run.change_roster(SENDER);
        }
        run.run_until(restart_ms);
        run.apply_operations(&[Kill, Restart], &[SENDER]);
        run.run_until(200_000);
        run.wait_until(100, 1, |run| run.count_pending(SENDER) == 1);
        run.change_roster(SENDER);
        run.run_for(TOTALITY_MS);
        run.assert_publications(0..10, &expected);
        run.finish(&[]);
    });
}

/// After a disk loss, the sender cannot complete its recovery before it has pruned the updates that it has fetched.
#[test]
fn new_update_follows_all_saved_ones_that_are_pruned_during_a_recovery() {
    check_cases([false, true], |has_restart| {
        let mut script = Script::new(10).with_retention(20_000, &[0, 2, 3, 4, 5, 6, 7, 8, 9]);
        let publications = [(0, 2), (1000, SENDER), (1000, SENDER), (1000, SENDER), (120_000, SENDER)];
        let expected = publications.map(|(at_ms, node)| script.add_publication(at_ms, node, &[]));
        let mut run = script.start_run();
        run.run_until(1150);
        run.change_roster(SENDER);
        run.run_until(6000);
        run.apply_operations(&[Wipe, Restart], &[SENDER]);
        run.drop_publications(&[SENDER], &expected[..1]);
        run.run_until(100_000);
        assert_eq!(run.list_publications(SENDER), expected[1..4], "precondition: the sender has fetched its updates");
        assert!(!run.is_ready(SENDER), "precondition: the recovery is incomplete");
        if has_restart {
            run.apply_operations(&[Kill, Restart], &[SENDER]);
        }
        run.pass_all_packets();
        run.run_until(120_000 + TOTALITY_MS);
        run.assert_publications(2..10, &expected);
        run.finish(&[]);
    });
}

/// Three senders publish while 40 roster versions follow each other, and one node is stopped.
#[test]
fn quick_roster_changes_keep_the_order_of_updates() {
    const RETURNING: usize = 9;
    check_cases(11..=24, |seed| {
        let mut rng = ChaCha12Rng::seed_from_u64(seed);
        let mut script = Script::new(10);
        (script.arguments.seed, script.options.fsync_ms) = (seed, rng.random_range(2..60));
        let (max_change_interval_ms, publication_interval_ms) = (rng.random_range(300..900), rng.random_range(20..300));
        let load_ms = 20 * max_change_interval_ms;
        let mut published = Vec::new();
        for at_ms in (0..load_ms).step_by(publication_interval_ms).chain([load_ms + 6 * TOTALITY_MS]) {
            published.extend((0..3).map(|sender| script.add_publication(at_ms, sender, &[])));
        }
        let mut run = script.start_run();
        run.apply_operations(&[Kill], &[RETURNING]);
        for _ in 0..40 {
            run.run_for(rng.random_range(0..max_change_interval_ms));
            run.change_roster(rng.random_range(0..RETURNING));
        }
        run.run_until(load_ms + 7 * TOTALITY_MS);
        run.apply_operations(&[Restart], &[RETURNING]);
        run.run_for(12 * TOTALITY_MS);
        published.sort_by_key(|index| index % 3);
        for node in 0..10 {
            let mut publications = run.list_publications(node);
            publications.sort_by_key(|index| index % 3);
            assert_eq!(publications, published, "node {node}");
        }
        assert_eq!(run.finish(&[]).history_counters.get("renumbered_records"), 0);
    });
}
