//! A catch-up stays within the size limit and the working space, and is complete when the node is ready.

use crate::aliases::create_plain;
use crate::history::{Incarnation, write_deliveries};
use crate::network::{Network, RequestExt};

#[test]
fn backlog_beyond_the_size_limit_and_the_working_space_is_fetched_on_a_disk_of_both() {
    const MAX_SIZE_MIB: u64 = 16;
    const CAPACITY_MIB: u64 = MAX_SIZE_MIB + (nuhaven_proto::config::WORKING_SPACE_BYTES >> 20);
    let mut network = Network::start(4, |_| {});
    network.nodes[3].stop();
    network.nodes[3].config.retention.max_size_mib = MAX_SIZE_MIB;
    network.nodes[3].file_system.set_capacity(Some(CAPACITY_MIB << 20));
    for _ in 0..CAPACITY_MIB + MAX_SIZE_MIB {
        for _ in 0..15 {
            let response = network.nodes[0].post("/v1/messages?timeout_ms=0").body(vec![0; 65_536]).send().unwrap();
            assert!(response.status().is_success());
        }
        network.nodes[0].publish([0; 65_536]);
    }
    let last_id = network.nodes[0].publish("last");
    network.start_stopped_nodes();
    network.nodes[3].wait_for_delivery(&last_id);
}

#[test]
fn wiped_node_is_not_ready_before_it_has_more_chain_tips_than_it_tracks_at_once() {
    let mut network = Network::create(10, |_| {});
    let tips = (1..10).flat_map(|sender| (1..=1200).map(move |number| (sender, number)));
    let messages = Vec::from_iter(
        tips.map(|(sender, number)| Incarnation::new(&network, sender, number).sign_text(&number.to_string())),
    );
    let deliveries = Vec::from_iter(messages.iter().map(create_plain));
    network.nodes[1..].iter().for_each(|node| write_deliveries(node, &deliveries));
    network.start_stopped_nodes();
    assert_eq!(network.nodes[0].get("/v1/deliveries").read_ids().len(), messages.len());
}
