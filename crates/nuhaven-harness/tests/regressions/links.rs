//! A link counts as verified only if this node has delivered its id earlier.

use nuhaven_harness::scenario::Operation::{Heal, Kill, Partition, Restart};
use nuhaven_oracle::{Failure, Response};
use nuhaven_proto::engine::{Link, PublishRequest};
use nuhaven_proto::message::Content;
use nuhaven_proto::storage::DeliveryNotes;
use nuhaven_proto::types::MessageRef;
use serde_json::{Value, json};

use crate::network::{Network, RequestExt};
use crate::prepared_log::{read_records, sign_message, start_with_deliveries};
use crate::script::{Run, Script, TOTALITY_MS, contains_bytes, create_content};

fn assert_verified_links_are_delivered_earlier(run: &Run) {
    for node in run.list_honest_nodes() {
        let mut delivered = Vec::new();
        for delivery in run.iter_deliveries(node) {
            for (index, link) in delivery.header.links().enumerate() {
                let is_verified = delivery.notes.unverified_links >> index & 1 == 0;
                assert!(!is_verified || delivered.contains(&link), "node {node} verified the undelivered {link:?}");
            }
            delivered.push(delivery.header.reference());
        }
    }
}

#[test]
fn link_with_a_pruned_slot_and_a_pending_id_is_never_verified() {
    const HOLDER: usize = 7;
    let mut script = Script::new(10).with_byzantine(9..10, "silent").with_retention(10_000, &[HOLDER]);
    let [pruned, _] = [0, 100].map(|at_ms| script.add_publication(at_ms, 0, &[]));
    let pending = script.add_publication(30_100, 1, &[]);
    let start_partitioned_run = || {
        let mut run = script.start_run();
        run.run_until(30_000);
        run.apply_operations(&[Partition], &[1]);
        run.run_until(30_500);
        run
    };
    // The simulator is deterministic, so the pending message has the same id in both runs.
    let mut reference_run = start_partitioned_run();
    reference_run.apply_operations(&[Heal], &[]);
    reference_run.run_for(2 * TOTALITY_MS);
    let pending_id = reference_run.get_publication(0, pending).header.id();

    let mut run = start_partitioned_run();
    let pruned = run.get_publication(0, pruned).header.reference();
    let holders = (0..9).filter(|&node| run.simulation.get_reader(node).find_by_id(pruned.id).unwrap().is_some());
    assert_eq!(Vec::from_iter(holders), [HOLDER], "precondition: nodes that retain the slot");
    let links = vec![MessageRef { slot: pruned.slot, id: pending_id }];
    let reply = run.inject_message(9, 1, Content { links, ..Content::default() });
    run.run_for(TOTALITY_MS);
    assert!(run.find_delivery(HOLDER, reply.id).is_some(), "precondition: the injected reply is delivered");
    run.apply_operations(&[Heal], &[]);
    run.run_for(2 * TOTALITY_MS);
    for node in run.list_honest_nodes() {
        assert_eq!(run.get_publication(node, pending).header.id(), pending_id);
        assert_eq!(run.find_delivery(node, reply.id).map(|reply| reply.notes.unverified_links), Some(1), "node {node}");
    }
    run.finish(&[]);
}

#[test]
fn link_into_a_gap_is_not_verified() {
    let mut script = Script::new(10).with_retention(200_000, &[]);
    let question = script.add_publication(1000, 1, &[]);
    let reply = script.add_publication(190_000, 2, &[question]);
    let mut run = script.start_run();
    run.apply_operations(&[Kill], &[0]);
    run.run_until(250_000);
    run.apply_operations(&[Restart], &[0]);
    run.run_for(90_000);
    assert_eq!((run.list_gaps(0).len(), run.list_publications(0)), (1, vec![reply]));
    assert_verified_links_are_delivered_earlier(&run);
    run.finish(&[]);
}

#[test]
fn honest_reply_to_history_that_other_nodes_pruned_is_delivered() {
    const HOLDER: usize = 7;
    let mut script = Script::new(10).with_retention(10_000, &[HOLDER]);
    let [question, successor] = [0, 100].map(|at_ms| script.add_publication(at_ms, 0, &[]));
    let reply = script.add_publication(30_000, HOLDER, &[question]);
    let mut run = script.start_run();
    run.run_until(30_000);
    let question_id = run.get_publication(0, question).header.id();
    assert_eq!(run.simulation.get_reader(0).find_by_id(question_id).unwrap(), None, "precondition: pruned at node 0");
    run.run_for(TOTALITY_MS);
    for node in run.list_honest_nodes() {
        assert_eq!(run.list_publications(node), [question, successor, reply], "node {node}");
    }
    assert_eq!(run.get_publication(HOLDER, reply).notes.unverified_links, 0);
    run.finish(&[]);
}

#[test]
fn api_lists_an_unverified_link_only_under_unverified_links() {
    let mut network = Network::create(4, |_| {});
    let [delivered, pending] = [1, 2].map(|sender| sign_message(&network, sender, 1, Content::default()));
    let true_link = delivered.header().reference();
    let false_link = MessageRef { id: pending.header().id(), ..true_link };
    let reply = sign_message(&network, 3, 1, Content { links: vec![false_link, true_link], ..Content::default() });
    let reply_notes = DeliveryNotes { unverified_links: 0b01, ..DeliveryNotes::default() };
    let deliveries = [(&delivered, Default::default()), (&reply, reply_notes), (&pending, Default::default())];
    let node = &mut network.nodes[0];
    start_with_deliveries(node, &deliveries);

    let single_record: Value = node.get(&format!("/v1/messages/{}", reply.header().id())).expect_json(200);
    for record in [&read_records(node.get("/v1/deliveries"))[1], &single_record] {
        assert_eq!(record["unverified_links"], json!([false_link.id.to_string()]));
        assert_eq!(record["links"], json!([true_link.id.to_string()]));
    }
}

#[test]
fn link_to_a_retained_message_before_a_gap_is_verified() {
    let mut script = Script::new(10).with_retention(20_000, &[0]);
    let retained = script.add_publication(1000, 1, &[]);
    script.add_publication(10_000, 1, &[]);
    let reply = script.add_publication(150_000, 0, &[retained]);
    let mut run = script.start_run();
    run.run_until(5000);
    run.apply_operations(&[Kill], &[0]);
    run.run_until(70_000);
    run.apply_operations(&[Restart], &[0]);
    run.run_until(150_000 + TOTALITY_MS);
    assert_eq!(run.list_gaps(0).len(), 1, "precondition: the second message is a gap");
    assert_eq!(run.get_publication(0, reply).notes.unverified_links, 0);
    run.finish(&[]);
}

/// `unknown_link` would tell the client that its saved reply was never published.
#[test]
fn retry_with_an_expired_key_and_a_pruned_link_has_an_unknown_outcome() {
    let mut script = Script::new(4).with_retention(5000, &[]);
    let cited = script.add_publication(1000, 1, &[]);
    let reply = script.add_publication(2000, 0, &[cited]);
    let mut run = script.start_run();
    run.run_until(30_000);
    run.assert_saved(0, &[reply]);
    assert!(!run.is_retained(0, run.get_publication(0, cited).header.id()), "precondition: the link is pruned");
    run.simulation.repeat_publication(reply);
    run.run_for(TOTALITY_MS);
    assert_eq!(run.get_response(reply), Some(Response::Failed(Failure::OutcomeUnknown)));
    run.finish(&[]);
}

/// A node that hears nothing for under 5 s reports no lag, but must not refuse a reply to what was saved meanwhile.
#[test]
fn unknown_link_is_refused_only_after_a_proof_that_follows_the_request() {
    use nuhaven_node::publishing::Sender;
    const DELAYED: usize = 6;
    let mut run = Script::new(7).start_run();
    run.run_for(1000);
    run.drop_packets(&[DELAYED], |packet| packet.receiver.index() == DELAYED);
    let closure = run.publish_update(0);
    run.run_for(1000);
    let (id, arrived_at) =
        (run.get_publication(0, closure).header.id(), run.simulation.get_node_time(DELAYED).monotonic);
    run.run_for(1000);
    assert!(run.simulation.get_engine(DELAYED).get_status().lag.is_zero(), "precondition: it reports no lag");
    assert!(run.simulation.get_engine(DELAYED).may_deliver_later(id, arrived_at));
    run.pass_all_packets();
    run.run_for(TOTALITY_MS);
    assert!(!run.simulation.get_engine(DELAYED).may_deliver_later(Default::default(), arrived_at));
    run.finish(&[]);
}

/// A restarted node queues a reply to an update that was saved during its recovery, and then one to its backlog. It gets the
/// backlog, and prunes it before it gets the later update.
#[test]
fn queued_replies_keep_links_that_arrive_after_the_recovery_or_are_pruned_before_their_turn() {
    const RESTARTED: usize = 6;
    const TEXTS: [&str; 2] = ["saved before the start", "saved during the recovery"];
    let withhold_texts = |run: &mut Run, texts: &'static [&str]| {
        run.drop_packets(&[RESTARTED], move |packet| {
            packet.receiver.index() == RESTARTED && texts.iter().any(|text| contains_bytes(packet, text.as_bytes()))
        });
    };
    let mut run = Script::new(7).with_retention(1000, &[0, 1, 2, 3, 4, 5]).start_run();
    run.run_for(TOTALITY_MS);
    withhold_texts(&mut run, &TEXTS);
    let mut links = Vec::new();
    for (sender, operations) in [(0, &[Kill, Restart][..]), (1, &[])] {
        links.push(run.publish_request(sender, create_content(TEXTS[sender], &[])).unwrap().reference.unwrap());
        run.run_for(1000);
        run.apply_operations(operations, &[RESTARTED]);
        run.run_for(2000);
    }
    assert!(!run.is_ready(RESTARTED), "precondition: it recovers");
    for link in links.iter().rev() {
        let (links, content) = (vec![Link { id: link.id, update: None }], create_content(&format!("{link:?}"), &[]));
        run.publish_request(RESTARTED, PublishRequest { links, may_queue: true, ..content.into() }).unwrap();
    }
    withhold_texts(&mut run, &TEXTS[1..]);
    run.run_for(6 * TOTALITY_MS);
    assert!(run.is_ready(RESTARTED) && !run.is_retained(RESTARTED, links[0].id), "precondition: the backlog is pruned");
    assert_eq!(run.list_failure_causes(RESTARTED), [], "before the later update");
    run.pass_all_packets();
    run.run_for(2 * TOTALITY_MS);
    assert_eq!(run.list_failure_causes(RESTARTED), [], "after the later update");
    assert!(run.iter_deliveries(0).flat_map(|delivery| delivery.header.links()).eq(links.into_iter().rev()));
}
