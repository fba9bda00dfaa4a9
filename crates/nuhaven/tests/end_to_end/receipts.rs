//! `nuhaven receipts`.

use serde_json::json;

use crate::support::Testnet;

#[test]
fn receipts_name_a_killed_node() {
    let testnet = Testnet::start(3);
    let id = testnet.publish_message(0, b"Evacuate zone 3");
    (1..3).for_each(|index| drop(testnet.wait_for_deliveries(index, 1)));
    let receipts = testnet.spawn_client(1, &format!("receipts {id} --json")).expect_json();
    assert_eq!(
        receipts,
        json!({"delivered": ["node-0000", "node-0001", "node-0002"], "missing": [], "unreachable": []})
    );
    testnet.spawn_client(0, &format!("receipts {}", "1".repeat(64))).expect_failure("is not delivered at this node");
    testnet.kill_node(1);
    assert_eq!(
        testnet.spawn_client(0, &format!("receipts {id}")).expect_success().read_stdout(),
        "delivered    node-0000\ndelivered    node-0002\nunreachable  node-0001\n\n2 delivered, 0 missing, 1 unreachable.\n"
    );
}
