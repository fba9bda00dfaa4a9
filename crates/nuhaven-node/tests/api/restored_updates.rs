//! Updates whose history this node has lost, has pruned or never gets.

use nuhaven_client::types::Checkpoint;
use nuhaven_proto::storage::Record;

use crate::aliases::create_plain;
use crate::history::{Incarnation, append_records, get_id, write_deliveries};
use crate::network::{Network, RequestExt};

/// Node 0 has a pending update in `incarnation`, and the nodes from `first_holder` have delivered a newer one with a
/// lower number. Returns whether the pending one is sent.
fn sends_overtaken_update(incarnation: u32, first_holder: usize) -> bool {
    let mut network = Network::create(4, |_| {});
    let pending = Incarnation::new(&network, 0, incarnation).sign_text("closed");
    append_records(&network.nodes[0], [Record::Incarnation(pending.header().slot().seq), Record::Message(&pending)]);
    let newer = Incarnation::new(&network, 0, 2).sign_text("open");
    network.nodes[first_holder..].iter().for_each(|node| write_deliveries(node, &[create_plain(&newer)]));
    network.start_stopped_nodes();
    let expected = [get_id(&newer), network.nodes[0].publish("last")];
    network.nodes[0].get("/v1/deliveries").read_ids() != expected
}

#[test]
fn update_of_a_backup_is_not_sent_after_a_newer_one_with_a_lower_incarnation() {
    assert_eq!([3, 100_000].map(|incarnation| sends_overtaken_update(incarnation, 1)), [false; 2]);
}

#[test]
fn interrupted_restore_sends_no_overtaken_update() {
    assert!(!sends_overtaken_update(3, 0));
}

#[test]
#[should_panic(expected = "known issue R18")]
fn known_issue_r18_failover_repeats_an_update_whose_original_never_spreads() {
    // One holder among ten is below `feedback_threshold`.
    let mut network = Network::create(10, |_| {});
    let [stranded, copy] = [1, 2].map(|number| Incarnation::new(&network, 2, number).sign_text("closed"));
    for (index, node) in network.nodes.iter().enumerate() {
        let holder_log = [create_plain(&stranded), crate::aliases::create_copy(&copy, &stranded)];
        write_deliveries(node, &if index == 2 { holder_log.to_vec() } else { vec![create_plain(&copy)] });
    }
    network.start_stopped_nodes();
    let mut checkpoint = Checkpoint::default();
    checkpoint.advance(2, stranded.header().slot().seq.0);
    let ids = network.nodes[0].resume(&checkpoint, "").read_ids();
    assert!(ids.is_empty(), "known issue R18");
}
