//! Of two messages with the same sender, idempotency key and content, the second in a log is an alias.

use nuhaven_client::types::LogEnd;
use nuhaven_harness::scenario::Operation::{Heal, Kill, Partition, Restart, Wipe};
use nuhaven_harness::simulator::Action;
use nuhaven_proto::message::{Content, Draft, Message};
use nuhaven_proto::storage::DeliveryNotes;
use nuhaven_proto::types::{Class, KeyHash, MessageId, Seq, Slot};
use reqwest::blocking::RequestBuilder;

use crate::network::{Network, RequestExt};
use crate::prepared_log::{read_records, sign_message, start_with_deliveries};
use crate::script::{Run, Script, TOTALITY_MS};

const BYZANTINE: usize = 9;
const UPDATE: &str = "Route 9 is closed";

fn create_content(payload: &'static str) -> Content {
    Content { key_hash: KeyHash::from_key(b"key"), payload: payload.into(), ..Content::default() }
}

/// Node 0 loses its first message with its disk, and signs its client's retry while the others deliver the first copy.
fn run_retry_after_disk_loss(script: &Script, offset_micros: i64) -> Run {
    let mut run = script.start_run();
    run.apply_operations(&[Partition], &[0]);
    run.run_until(1000);
    let first_id = run.simulation.get_engine(0).list_pending()[0].id();
    let first_copy = run.simulation.get_engine(0).read_pending(first_id).unwrap();
    run.simulation.apply_action(&Action::SetClock { node: 0, offset_micros });
    run.apply_operations(&[Wipe, Heal, Restart], &[0]);
    // The first copy is delayed until the sender has recovered.
    while !run.is_ready(0) {
        assert!(run.get_time_ms() < 1000 + TOTALITY_MS, "precondition: node 0 recovers");
        run.run_for(1);
    }
    run.send_message(&first_copy);
    // Only the first copy can spread, and the sender learns nothing of it before its client's next retry.
    run.set_reachability(|sender, receiver| sender != 0 && receiver != 0);
    run.run_for(TOTALITY_MS);
    run.set_reachability(|_, _| true);
    run.run_for(2 * TOTALITY_MS);
    run
}

#[test]
fn retry_after_a_disk_loss_is_one_message_and_links_to_both_copies_resolve() {
    let mut script = Script::new(10).with_byzantine(BYZANTINE..10, "silent");
    let update = script.add_publication(100, 0, &[]);
    // Nodes echo a fork only if its incarnation is clearly later than the one that it skips.
    let mut run = run_retry_after_disk_loss(&script, 3 * 3_600_000_000);

    let links: Vec<_> = run.iter_deliveries(0).map(|delivery| delivery.header.reference()).collect();
    assert_eq!(links.len(), 2, "precondition: both copies are decided");
    let reply = run.inject_message(BYZANTINE, 1, Content { links, ..Content::default() });
    run.run_for(TOTALITY_MS);
    for node in run.list_honest_nodes() {
        assert_eq!(run.list_publications(node), [update], "node {node}");
        let originals = Vec::from_iter(run.iter_deliveries(node).map(|delivery| delivery.notes.duplicate_of));
        assert_eq!(originals, [None, Some(run.get_publication(node, update).header.id()), None], "node {node}");
        assert_eq!(run.find_delivery(node, reply.id).unwrap().notes.unverified_links, 0, "node {node}");
    }
}

/// The retry forks the history in a nearby incarnation, which nodes refuse to echo.
#[test]
fn retry_immediately_after_a_disk_loss_is_one_message_and_blocks_no_later_update() {
    let mut script = Script::new(10);
    let expected = [100, 4000, 9000].map(|at_ms| script.add_publication(at_ms, 0, &[]));
    let run = run_retry_after_disk_loss(&script, 0);
    for node in run.list_honest_nodes() {
        assert_eq!(run.list_publications(node), expected, "node {node}");
    }
}

/// An honest sender does this when its client retries after the sender has pruned the first copy.
#[test]
fn second_copy_within_one_incarnation_is_an_alias() {
    let mut run = Script::new(10).with_byzantine(BYZANTINE..10, "silent").start_run();
    let first = run.inject_message(BYZANTINE, 1, create_content(UPDATE));
    run.run_for(TOTALITY_MS);
    run.inject_successor(first, create_content(UPDATE));
    run.run_for(TOTALITY_MS);
    for node in run.list_honest_nodes() {
        let originals = Vec::from_iter(run.iter_deliveries(node).map(|delivery| delivery.notes.duplicate_of));
        assert_eq!(originals, [None, Some(first.id)], "node {node}");
    }
}

#[test]
fn extension_into_a_newer_roster_is_an_alias_after_its_original_is_pruned() {
    let mut run = Script::new(10).with_byzantine(8..10, "silent").with_retention(5000, &[]).start_run();
    let first = run.inject_message(BYZANTINE, 1, create_content(UPDATE));
    run.simulation.apply_action(&Action::Revoke { node: 8 });
    run.run_for(4 * TOTALITY_MS);
    assert!(run.simulation.get_reader(0).find_by_id(first.id).unwrap().is_none(), "precondition: it is pruned");
    run.apply_operations(&[Kill, Restart], &[0, 1, 2]);
    run.run_for(TOTALITY_MS);
    let slot = Slot { seq: Seq::new(2, 2, 0), ..first.slot };
    run.inject_draft(Draft { slot, prev: Some(first), content: create_content(UPDATE), ..Draft::default() });
    run.run_for(TOTALITY_MS);
    for node in run.list_honest_nodes() {
        let originals = Vec::from_iter(run.iter_deliveries(node).map(|delivery| delivery.notes.duplicate_of));
        assert_eq!(originals, [None, Some(first.id)], "node {node}");
    }
}

#[test]
fn reused_key_with_other_content_is_not_an_alias() {
    let mut run = Script::new(10).with_byzantine(BYZANTINE..10, "silent").start_run();
    // The second message forks its sender's history, so it needs a clearly later incarnation.
    for (incarnation, payload) in [(1, UPDATE), (100_000, "Route 9 is open again")] {
        run.inject_message(BYZANTINE, incarnation, create_content(payload));
        run.run_for(TOTALITY_MS);
    }
    for node in run.list_honest_nodes() {
        let originals = Vec::from_iter(run.iter_deliveries(node).map(|delivery| delivery.notes.duplicate_of));
        assert_eq!(originals, [None::<MessageId>; 2], "duplicate_of at node {node}");
    }
}

fn sign_copies(network: &Network) -> [Message; 2] {
    [1, 2].map(|incarnation| sign_message(network, 3, incarnation, create_content(UPDATE)))
}

fn list_with_alias<'a>(first: &'a Message, second: &'a Message) -> [(&'a Message, DeliveryNotes); 2] {
    let alias_notes = DeliveryNotes { duplicate_of: Some(first.header().id()), ..DeliveryNotes::default() };
    [(first, DeliveryNotes::default()), (second, alias_notes)]
}

fn count_payloads(request: RequestBuilder) -> usize {
    read_records(request).iter().filter(|record| record["payload"].is_string()).count()
}

#[test]
fn api_streams_one_payload_for_two_copies_and_resolves_both_ids() {
    let mut network = Network::create(4, |_| {});
    let [first, second] = sign_copies(&network);
    let node = &mut network.nodes[0];
    start_with_deliveries(node, &list_with_alias(&first, &second));
    for copy in [&first, &second] {
        let path = format!("/v1/messages/{}", copy.header().id());
        node.get(&path).expect_status(200);
        assert_eq!(node.get(&format!("{path}/payload")).expect_status(200).text().unwrap(), UPDATE);
    }
    assert_eq!(count_payloads(node.get("/v1/deliveries")), 1, "records with a payload");
}

#[test]
fn api_failover_between_opposite_copy_orders_yields_one_payload() {
    let mut network = Network::create(4, |_| {});
    let [first, second] = sign_copies(&network);
    start_with_deliveries(&mut network.nodes[0], &list_with_alias(&first, &second));
    start_with_deliveries(&mut network.nodes[1], &list_with_alias(&second, &first));
    // The client has read none, one or both of the records of node 0.
    let payload_counts = [2, 1, 0].map(|unread_count| {
        let position: LogEnd =
            network.nodes[0].get(&format!("/v1/checkpoint?provisional=true&last={unread_count}")).expect_json(200);
        count_payloads(network.nodes[1].resume(&position.checkpoint, ""))
    });
    assert_eq!(payload_counts, [1, 0, 0]);
}

#[test]
fn copy_of_a_damaged_message_is_an_alias() {
    let mut script = Script::new(10).with_byzantine(BYZANTINE..10, "silent");
    script.options.segment_size = Some(8192);
    let mut run = script.start_run();
    let content = Content { payload: vec![7; 65_536].into(), ..create_content(UPDATE) };
    let first = run.inject_message(BYZANTINE, 1, content.clone());
    run.run_for(TOTALITY_MS);
    let other = run.inject_successor(first, Content::default());
    run.run_for(TOTALITY_MS);
    while run.simulation.get_reader(0).read_by_id(first.id, true).is_ok() {
        run.apply_operations(&[Partition, Kill], &[0]);
        run.simulation.apply_action(&Action::FlipBit { node: 0 });
        run.apply_operations(&[Restart], &[0]);
    }
    // The copy arrives before the repair.
    run.simulation.set_packet_filter(Some(Box::new(|packet| packet.class != Class::Pull)));
    run.apply_operations(&[Heal], &[]);
    run.run_for(TOTALITY_MS);
    let copy = run.inject_successor(other, content);
    run.run_for(2000);
    run.simulation.set_packet_filter(None);
    run.run_for(TOTALITY_MS);
    assert_eq!(run.find_delivery(0, copy.id).unwrap().notes.duplicate_of, Some(first.id));
}

/// Only node 0 and the holder retain an update when node 0 loses its disk, and its client then retries. Returns the number
/// of records at the holder, which is stopped meanwhile unless `is_holder_reachable`.
fn count_records_after_retry(is_holder_reachable: bool) -> usize {
    const HOLDER: usize = 1;
    let mut run = Script::new(10).with_retention(5000, &[0, HOLDER]).start_run();
    let publish_update = |run: &mut Run| {
        let timestamp_micros = 1000 * run.get_time_ms();
        run.simulation
            .get_engine(0)
            .publish_written_at(Default::default(), create_content(UPDATE), timestamp_micros)
            .unwrap();
    };
    publish_update(&mut run);
    run.run_for(4 * TOTALITY_MS);
    let stopped_nodes = if is_holder_reachable { &[][..] } else { &[HOLDER] };
    run.apply_operations(&[Kill], stopped_nodes);
    run.apply_operations(&[Wipe, Restart], &[0]);
    run.run_for(crate::gaps::GAP_TIMEOUT_MS + 2 * TOTALITY_MS);
    assert!(run.is_ready(0), "precondition: node 0 recovers");
    publish_update(&mut run);
    run.run_for(1000);
    run.apply_operations(&[Restart], stopped_nodes);
    run.run_for(2 * TOTALITY_MS);
    run.iter_deliveries(HOLDER).filter(|delivery| delivery.notes.duplicate_of.is_none()).count()
}

#[test]
#[should_panic(expected = "known issue U23")]
fn known_issue_u23_retry_is_a_second_record_if_its_sender_has_skipped_the_first_copy() {
    assert_eq!(count_records_after_retry(true), 1, "precondition: a reachable holder restores the key");
    let record_count = count_records_after_retry(false);
    assert!((1..=2).contains(&record_count), "precondition: record_count {record_count}");
    assert_eq!(record_count, 1, "known issue U23: the holder has two records");
}
