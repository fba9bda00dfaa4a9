//! Which members have delivered a message.

use nuhaven_client::types::{DeliveryReceipts, MessageState, Receipt};

use crate::network::{Network, RequestExt, UNKNOWN_ID, run_async};

#[test]
fn receipts_name_every_member_once() {
    let mut network = Network::start(10, |_| {});
    network.nodes[7].stop();
    let id = network.nodes[0].publish("Evacuate zone 3");
    (0..7).chain(8..10).for_each(|index| network.nodes[index].wait_for_delivery(&id));
    let (path, mut delivered) = (format!("/v1/messages/{id}/receipts"), network.list_names());
    let unreachable = vec![delivered.remove(7)];
    let request = network.nodes[1].request_without_token(reqwest::Method::GET, &path);
    let receipts: DeliveryReceipts = request.bearer_auth(network.nodes[1].read_token(2)).expect_json(200);
    assert_eq!(receipts, DeliveryReceipts { delivered, missing: Vec::new(), unreachable });

    network.start_stopped_nodes();
    network.nodes[7].wait_for_delivery(&id);
    let receipts = run_async(network.nodes[7].create_client().get_receipts(&id)).unwrap();
    assert_eq!(receipts, DeliveryReceipts { delivered: network.list_names(), ..DeliveryReceipts::default() });
}

#[test]
fn only_a_delivered_message_has_receipts() {
    let mut network = Network::start(2, |_| {});
    network.nodes[0].get(&format!("/v1/messages/{UNKNOWN_ID}/receipts")).expect_problem(404, "unknown_message");
    network.nodes[1].stop();
    let Receipt { id, .. } = network.nodes[0].post("/v1/messages?timeout_ms=0").expect_json(202);
    let receipt: Receipt = network.nodes[0].get(&format!("/v1/messages/{id}/receipts")).expect_json(202);
    assert_eq!(receipt.state, MessageState::Pending);
}

#[test]
fn requests_above_the_rate_limit_get_429_and_the_client_waits() {
    let network = Network::start(2, |_| {});
    let (node, id) = (&network.nodes[0], network.nodes[0].publish("Evacuate zone 3"));
    let path = format!("/v1/messages/{id}/receipts");
    let statuses = std::thread::scope(|scope| {
        let threads = [(); 80].map(|()| scope.spawn(|| node.get(&path).send().unwrap().status().as_u16()));
        threads.map(|thread| thread.join().unwrap())
    });
    let [admitted_count, refused_count] =
        [200, 429].map(|expected| statuses.iter().filter(|&&status| status == expected).count());
    assert!(admitted_count >= 24 && refused_count > 0 && admitted_count + refused_count == 80, "{statuses:?}");
    assert!(run_async(node.create_client().get_receipts(&id)).unwrap().unreachable.is_empty());
}

impl Network {
    fn list_names(&self) -> Vec<String> {
        self.spec.nodes.iter().map(|node| node.name.clone()).collect()
    }
}
