//! After a roster change, a sender signs its clients' pending updates again, and nothing else.

use nuhaven_harness::scenario::Operation::{Heal, Kill, Partition, Restart};
use nuhaven_harness::simulator::Action;
use nuhaven_proto::message::{Content, Draft};
use nuhaven_proto::types::{KeyHash, MessageRef, Seq, Slot};

use crate::script::{Run, Script, TOTALITY_MS};

const BYZANTINE: usize = 9;

fn create_content(key: &str, payload: &'static str, links: &[MessageRef]) -> Content {
    let key_hash = KeyHash::from_key(key.as_bytes());
    Content { key_hash, payload: payload.into(), links: links.to_vec(), ..Content::default() }
}

fn deliver_successor(run: &mut Run, prev: MessageRef, content: Content) -> MessageRef {
    let reference = run.inject_successor(prev, content);
    run.run_for(TOTALITY_MS);
    reference
}

fn rotate_key(run: &mut Run) {
    run.simulation.apply_action(&Action::RotateKey { node: 0 });
    run.simulation.apply_action(&Action::SpreadRoster);
}

#[test]
fn backlog_above_the_send_window_is_delivered_after_dead_members_are_revoked_one_at_a_time() {
    let mut script = Script::new(10);
    let expected = Vec::from_iter((1..=12).map(|number| script.add_publication(1000 * number, 0, &[])));
    script.set_payload_size(65_536);
    let mut run = script.start_run();
    run.apply_operations(&[Kill], &[4, 5, 6, 7, 8, 9]);
    for node in 4..10 {
        run.run_for(1500);
        run.simulation.apply_action(&Action::Revoke { node });
    }
    run.run_for(TOTALITY_MS);
    for node in 0..4 {
        assert_eq!(run.list_publications(node), expected, "node {node}");
    }
}

#[test]
fn backlog_of_50_mb_is_delivered_after_a_key_rotation() {
    let mut script = Script::new(5);
    let expected = Vec::from_iter((0..800).map(|number| script.add_publication(100 + number, 0, &[])));
    script.set_payload_size(65_536);
    let mut run = script.start_run();
    run.apply_operations(&[Partition], &[0]);
    run.run_until(8000);
    assert_eq!(run.simulation.get_engine(0).list_pending().len(), 800, "precondition: all updates are pending");
    run.apply_operations(&[Heal], &[]);
    rotate_key(&mut run);
    run.run_for(4 * TOTALITY_MS);
    assert_eq!(run.list_publications(1), expected);
}

#[test]
fn incarnation_of_a_stolen_key_does_not_limit_the_new_key() {
    let mut script = Script::new(5);
    let expected = Vec::from_iter((1..=8).map(|number| script.add_publication(number * TOTALITY_MS, 0, &[])));
    let mut run = script.start_run();
    run.inject_message(0, u32::MAX - 32_768, Content::default());
    run.run_until(TOTALITY_MS + 2000);
    assert_eq!(run.list_publications(1), expected[..1], "precondition: the old key has opened an incarnation");
    rotate_key(&mut run);
    for _ in &expected {
        run.run_for(TOTALITY_MS);
        run.apply_operations(&[Kill, Restart], &[0]);
    }
    assert_eq!(run.list_publications(1), expected);
}

#[test]
fn pending_update_that_a_stolen_key_supersedes_survives_until_the_rotation() {
    let mut script = Script::new(10);
    // The client does not retry publication 1 after a restart.
    let expected = [0, 2000].map(|at_ms| script.add_publication(at_ms, 0, &[]));
    let mut run = script.start_run();
    run.run_until(1900);
    let update = run.simulation.scenario().generate_payload(expected[1]);
    let drop_payloads = |run: &mut Run, drops_forged: bool| {
        let update = update.clone();
        run.simulation.set_packet_filter(Some(Box::new(move |packet| {
            let contains = |payload: &[u8]| memchr::memmem::find(&packet.bytes, payload).is_some();
            !(contains(&update) || (drops_forged && packet.receiver.index() == 0 && contains(b"forged")))
        })));
    };
    // Node 0 gets the evidence before the forged message, so it cannot sign the update again.
    drop_payloads(&mut run, true);
    run.run_until(3000);
    let saved = run.get_publication(1, expected[0]).header.reference();
    let slot = Slot { seq: Seq::new(1, saved.slot.seq.incarnation() + 1, 0), ..saved.slot };
    for payload in ["forged", "equivocation"] {
        run.inject_draft(Draft {
            slot,
            prev: Some(saved),
            content: create_content("", payload, &[]),
            ..Draft::default()
        });
        run.run_for(TOTALITY_MS);
    }
    drop_payloads(&mut run, false);
    run.run_for(120_000);
    assert!(run.simulation.get_engine(0).get_send_error().is_some(), "precondition: the key has equivocated");
    assert_eq!(run.list_publications(1), expected[..1], "precondition: the update is pending");
    run.simulation.set_packet_filter(None);
    rotate_key(&mut run);
    run.run_for(2 * TOTALITY_MS);
    assert_eq!(run.list_publications(1), expected);
}

#[test]
fn copies_are_aliases_only_if_their_links_name_the_same_updates() {
    let mut run = Script::new(10).with_byzantine(BYZANTINE..10, "silent").start_run();
    let bridge_a = run.inject_message(BYZANTINE, 1, create_content("a", "Bridge A is closed", &[]));
    let bridge_b = deliver_successor(&mut run, bridge_a, create_content("b", "Bridge B is closed", &[]));
    let bridge_b_copy = deliver_successor(&mut run, bridge_b, create_content("b", "Bridge B is closed", &[]));
    let reply_a = deliver_successor(&mut run, bridge_b_copy, create_content("reply", "Reopened", &[bridge_a]));
    let reply_b = deliver_successor(&mut run, reply_a, create_content("reply", "Reopened", &[bridge_b]));
    run.apply_operations(&[Kill, Restart], &[0]);
    run.run_for(TOTALITY_MS);
    deliver_successor(&mut run, reply_b, create_content("reply", "Reopened", &[bridge_b_copy]));
    for node in run.list_honest_nodes() {
        let originals = Vec::from_iter(run.iter_deliveries(node).map(|delivery| delivery.notes.duplicate_of));
        assert_eq!(originals, [None, None, Some(bridge_b.id), None, None, Some(reply_b.id)], "node {node}");
    }
}

/// A node that catches up delivers the originals and the copies in any interleaving.
#[test]
fn originals_that_follow_copies_of_their_ancestors_are_not_late() {
    let mut script = Script::new(10);
    let expected = Vec::from_iter((0..200).map(|number| script.add_publication(1000 + 5 * number, 0, &[])));
    let mut interleaved_count = 0;
    for seed in 1..=8 {
        script.arguments.seed = seed;
        let mut run = script.start_run();
        run.apply_operations(&[Kill], &[1]);
        run.run_until(1900);
        run.simulation.apply_action(&Action::RotateKey { node: 9 });
        run.simulation.apply_action(&Action::ApplyRoster { node: 0 });
        run.run_for(2 * TOTALITY_MS);
        let copies = run.iter_deliveries(2).filter(|delivery| delivery.header.slot().seq.roster_version() == 2);
        let copies = Vec::from_iter(copies.map(|delivery| delivery.header.clone()));
        let first_original = run.iter_deliveries(2).find(|delivery| delivery.header.key_hash() == copies[0].key_hash());
        let signatures = [copies[1].signature(), first_original.unwrap().header.signature()];
        run.apply_operations(&[Restart], &[1]);
        // Node 1 gets the first copy, then all originals, and then the other copies.
        for withheld_count in [2, 1, 0] {
            run.simulation.set_packet_filter(Some(Box::new(move |packet| {
                signatures[..withheld_count]
                    .iter()
                    .all(|signature| memchr::memmem::find(&packet.bytes, signature).is_none())
            })));
            run.run_for(TOTALITY_MS);
        }
        assert_eq!(run.list_publications(1), expected, "seed {seed}");
        assert!(run.iter_deliveries(1).all(|delivery| !delivery.notes.is_late), "seed {seed}");
        let records = run.iter_deliveries(1).filter(|delivery| delivery.notes.duplicate_of.is_none());
        interleaved_count += usize::from(!records.is_sorted_by_key(|delivery| delivery.header.slot()));
    }
    assert!(interleaved_count > 0, "precondition: an original follows a copy");
}
