//! An urgent update passes its node's unsigned ones, and their backlog does not refuse it.

use jiff::Timestamp;
use nuhaven_client::types::Receipt;

use crate::network::{Network, Node, RequestExt, wait_until};
use crate::outbox::{
    create_delete_request, create_request, get_entry, queue_update, read_sent_texts, start_recovering_node,
    wait_for_outcome,
};

#[test]
fn urgent_update_passes_all_but_its_links_its_subject_and_urgent_ones() {
    let mut network = start_recovering_node();
    let node = &mut network.nodes[0];
    let queue = |text, query: &str| create_request(node, text, query).expect_json::<Receipt>(202).outbox_id;
    queue("routine 1", "subject=road/8");
    queue("routine 2", "subject=road/9");
    queue("important", "priority=important");
    let cited_id = queue("routine 3", "");
    queue("routine 4", "");
    queue("urgent 1", "priority=urgent&subject=road/7");
    queue("urgent 2", "priority=urgent&subject=road/9");
    queue("urgent 3", &format!("priority=urgent&link={cited_id}"));
    queue("urgent 4", "priority=urgent");
    queue("routine 5", "subject=road/9");
    node.stop();
    let expected =
        "urgent 1, routine 1, routine 2, urgent 2, important, routine 3, urgent 3, urgent 4, routine 4, routine 5";
    assert_eq!(read_sent_texts(&mut network).join(", "), expected);
}

#[test]
fn full_outbox_accepts_urgent_updates_up_to_their_reserve() {
    let network = start_recovering_node();
    let publish = |query| network.nodes[0].post(&format!("/v1/messages?queue=true&{query}")).body(vec![0; 65_536]);
    let is_full = || publish("").send().unwrap().text().unwrap().contains("134217728");
    std::thread::scope(|scope| (0..32).for_each(|_| _ = scope.spawn(|| wait_until("a full outbox", is_full))));
    publish("priority=important").expect_problem(429, "outbox_full");
    let mut last_id = String::new();
    for _ in 0..128 {
        last_id = publish("priority=urgent").expect_json::<Receipt>(202).outbox_id;
    }
    publish("priority=urgent").expect_problem(429, "outbox_full");
    create_delete_request(&network.nodes[0], &last_id).send().unwrap().error_for_status().unwrap();
    publish("").expect_problem(429, "outbox_full");
    publish("priority=urgent").expect_status(202);
}

/// The sender loses its disk, and its first update after the gap is older than the urgent one inside the gap.
#[test]
fn retry_of_an_urgent_update_inside_a_gap_is_no_second_update() {
    let mut network = Network::create(4, |node| node.config.retention.max_size_mib = 1);
    network.nodes[0].start();
    let node = &network.nodes[0];
    // These exceed the size limit, so the peers prune the urgent update and retain the last of them.
    for index in 0..40 {
        node.post("/v1/messages?queue=true").body(vec![index; 65_536]).expect_status(202);
    }
    let last_id = queue_update(node, "routine");
    let query = format!("priority=urgent&first_attempt={}", Timestamp::now());
    create_request(node, "evacuate", "priority=urgent").expect_status(202);
    network.start_stopped_nodes();
    assert_eq!(wait_for_outcome(&network.nodes[0], &last_id), None);
    let last_id = get_entry(&network.nodes[0], &last_id).receipt.id;
    for node in &network.nodes[1..] {
        node.wait_for_delivery(&last_id);
        wait_until("pruning", || {
            node.get("/v1/deliveries?min_priority=urgent").expect_status(200).text().unwrap().is_empty()
        });
    }
    network.nodes.iter_mut().for_each(Node::stop);
    network.nodes[0].file_system.remove_all_files();
    network.start_stopped_nodes();

    let node = &network.nodes[0];
    node.wait_for_delivery(&last_id);
    node.publish("after the fence");
    create_request(node, "evacuate", &query).expect_problem(500, "outcome_unknown");
}
