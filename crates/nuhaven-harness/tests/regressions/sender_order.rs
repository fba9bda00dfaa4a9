//! Without a disk loss, every node delivers an honest sender's updates once and in order.

use nuhaven_harness::scenario::Operation::{Heal, Kill, Partition, Restart};
use nuhaven_harness::simulator::Action;
use nuhaven_proto::message::Content;
use nuhaven_proto::types::{Class, KeyHash};

use crate::script::{Run, Script, TOTALITY_MS, get_publication_index};

const SENDER: usize = 1;

/// Returns the publication index of each delivery, followed by its marks.
fn format_deliveries(run: &Run, node: usize) -> Vec<String> {
    let deliveries = run.iter_deliveries(node).filter_map(|delivery| {
        let late_mark = if delivery.notes.is_late { " late" } else { "" };
        let alias_mark = if delivery.notes.duplicate_of.is_some() { " alias" } else { "" };
        Some(format!("{}{late_mark}{alias_mark}", get_publication_index(delivery)?))
    });
    deliveries.collect()
}

/// A pending update may have one alias, which follows it. Clients do not read that as a message.
fn format_rotated_deliveries(run: &Run, node: usize) -> Vec<String> {
    let (mut deliveries, mut allowed_aliases) = (format_deliveries(run, node), std::collections::BTreeSet::new());
    deliveries.retain(|delivery| {
        allowed_aliases.insert(format!("{delivery} alias"));
        !allowed_aliases.remove(delivery)
    });
    deliveries
}

/// Update 0 is saved before the rotation, and update 3, if any, is published after it.
#[track_caller]
fn assert_only_pending_updates_have_aliases(run: &Run, node: usize) {
    let deliveries = format_deliveries(run, node);
    let has_alias = deliveries.iter().any(|delivery| ["0 alias", "3 alias"].contains(&delivery.as_str()));
    assert!(!has_alias, "node {node}: {deliveries:?}");
}

fn rotate_key(run: &mut Run) {
    run.simulation.apply_action(&Action::RotateKey { node: SENDER });
    run.simulation.apply_action(&Action::SpreadRoster);
}

#[test]
fn key_rotation_during_a_vote_delivers_each_update_once_and_in_order() {
    let mut script = Script::new(10);
    let expected = [0, 1000, 1001, 8000].map(|at_ms| script.add_publication(at_ms, SENDER, &[]).to_string());
    for rotation_ms in (1040..1400).step_by(20) {
        let mut run = script.start_run();
        run.run_until(rotation_ms);
        // The sender can recover, while the other nodes cannot finish their vote on its pending messages.
        run.set_reachability(|sender, receiver| sender == SENDER || receiver == SENDER);
        rotate_key(&mut run);
        (0..10).for_each(|node| run.simulation.apply_action(&Action::ApplyRoster { node }));
        run.run_for(3000);
        run.set_reachability(|_, _| true);
        run.run_until(8000 + TOTALITY_MS);
        for node in run.list_honest_nodes() {
            assert_eq!(format_rotated_deliveries(&run, node), expected, "node {node}, rotation_ms {rotation_ms}");
            assert_only_pending_updates_have_aliases(&run, node);
        }
    }
}

#[test]
fn key_rotation_under_load_delivers_each_update_once_and_in_order() {
    let mut script = Script::new(10).with_byzantine(8..10, "silent");
    script.options.fsync_ms = 100;
    let publications = (0..2000).step_by(50).map(|at_ms| script.add_publication(at_ms, SENDER, &[]).to_string());
    let expected: Vec<_> = publications.collect();
    for (rotation_ms, roster_delay_ms) in (1000..1250).step_by(40).flat_map(|at_ms| [(at_ms, 0), (at_ms, 100)]) {
        let mut run = script.start_run();
        run.run_until(rotation_ms);
        run.simulation.apply_action(&Action::RotateKey { node: SENDER });
        run.run_for(roster_delay_ms);
        run.simulation.apply_action(&Action::SpreadRoster);
        run.run_for(3 * TOTALITY_MS);
        for node in run.list_honest_nodes() {
            let context = format!("node {node}, rotation_ms {rotation_ms}, roster_delay_ms {roster_delay_ms}");
            assert_eq!(format_rotated_deliveries(&run, node), expected, "{context}");
        }
    }
}

#[test]
fn key_rotation_delivers_pending_updates_without_a_further_publication() {
    let mut script = Script::new(10);
    let expected = [0, 2100, 2200].map(|at_ms| script.add_publication(at_ms, SENDER, &[]).to_string());
    let mut run = script.start_run();
    run.run_until(2000);
    run.apply_operations(&[Partition], &[SENDER]);
    run.run_until(2500);
    rotate_key(&mut run);
    run.run_until(4000);
    run.apply_operations(&[Heal], &[]);
    run.run_for(2 * TOTALITY_MS);
    for node in run.list_honest_nodes() {
        assert_eq!(format_rotated_deliveries(&run, node), expected, "node {node}");
        assert_only_pending_updates_have_aliases(&run, node);
    }
}

/// A returning voter must not cause a second delivery of the updates after their first copies are pruned.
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
    assert_eq!(
        run.simulation.get_engine(SENDER).list_pending().len(),
        2,
        "precondition: the first roster has no quorum"
    );
    for node in 7..10 {
        run.simulation.apply_action(&Action::Revoke { node });
    }
    run.run_until(60_000);
    run.apply_operations(&[Restart], &[RETURNING]);
    run.run_for(2 * TOTALITY_MS);
    for node in 0..=RETURNING {
        assert_eq!(format_deliveries(&run, node), ["0", "1"], "node {node}");
    }
}

/// [`SENDER`] publishes two messages, restarts, and publishes two more. Node 0 receives all but the `missed` ones,
/// crashes, and returns when its peers retain only a fifth. Returns the number of undelivered messages that it held.
fn assert_order_after_pruning(seed: u64, missed: &[u32], receives_votes: bool) -> usize {
    let mut script = Script::new(10).with_retention(400_000, &[]);
    script.arguments.seed = seed;
    let [.., retained] = [100, 200, 1100, 1200, 390_000].map(|at_ms| script.add_publication(at_ms, SENDER, &[]));
    let mut run = script.start_run();
    let missed_payloads = Vec::from_iter(missed.iter().map(|&index| run.simulation.scenario().generate_payload(index)));
    run.simulation.set_packet_filter(Some(Box::new(move |packet| {
        let is_dropped = match packet.class {
            Class::Vote | Class::Control => !receives_votes,
            _ => missed_payloads.iter().any(|payload| memchr::memmem::find(&packet.bytes, payload).is_some()),
        };
        packet.receiver.index() != 0 || !is_dropped
    })));
    run.run_until(1000);
    run.apply_operations(&[Kill, Restart], &[SENDER]);
    run.run_until(3000);
    let held_count = run.simulation.get_reader(0).get_statistics().open_message_count;
    run.apply_operations(&[Kill], &[0]);
    run.simulation.set_packet_filter(None);
    run.run_until(480_000);
    run.apply_operations(&[Restart], &[0]);
    run.run_for(200_000);

    let (publications, deliveries) = (run.list_publications(0), format_deliveries(&run, 0));
    let context = format!(
        "seed {seed}, missed {missed:?}, receives_votes {receives_votes}, held_count {held_count}: {deliveries:?}"
    );
    assert!(publications.is_sorted_by(|a, b| a < b) && publications.ends_with(&[retained]), "{context}");
    assert_eq!(deliveries, Vec::from_iter(publications.iter().map(u32::to_string)));
    let skipped_count: u32 = run.list_gaps(0).iter().map(|gap| gap.last.index() + 1 - gap.first_index).sum();
    assert_eq!(skipped_count + publications.len() as u32, retained + 1, "{context}");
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

#[test]
fn new_update_follows_all_saved_ones_after_a_copy_of_only_the_first_is_delivered() {
    let mut script = Script::new(10);
    let publication = script.add_publication(9000, SENDER, &[]);
    let mut run = script.start_run();
    let create_content = |key| Content { key_hash: KeyHash([key; 16]), ..Content::default() };
    // The sender has signed its pending updates three times, and only the second chain is delivered whole.
    let first = run.inject_message(SENDER, 100_000, create_content(1));
    run.run_until(2500);
    let first_copy = run.inject_message(SENDER, 200_000, create_content(1));
    let second = run.inject_successor(first_copy, create_content(2));
    run.run_until(5000);
    let last_copy = run.inject_message(SENDER, 300_000, create_content(1));
    run.run_until(8900);
    let originals = [second, last_copy]
        .map(|message| run.find_delivery(SENDER, message.id).map(|delivery| delivery.notes.duplicate_of));
    assert_eq!(originals, [Some(None), Some(Some(first.id))], "precondition: the sender's deliveries");
    run.run_for(TOTALITY_MS);
    assert_eq!(run.get_publication(1, publication).header.prev(), Some(second));
}
