//! Records that a client verifies without trusting the node.

use nuhaven_client::types::{Delivery, Receipt};
use nuhaven_client::{RecordVerifier, VerifyError};
use nuhaven_node::files::read_roster;
use nuhaven_proto::keys::NodeKey;
use nuhaven_proto::roster::SignedRoster;
use reqwest::Method;
use serde_json::json;

use crate::network::{Network, RequestExt, UNKNOWN_ID, run_async};

#[test]
fn records_verify_across_a_key_rotation_from_either_roster() {
    let mut network = Network::start(6, |_| {});
    let first_id = network.nodes[0].publish("old key");
    network.nodes.iter().for_each(|node| node.wait_for_delivery(&first_id));
    network.nodes[0].stop();
    let (key, config) = (NodeKey::from_seed([9; 32]), &network.nodes[0].config);
    let first = read_roster(&config.roster_file).unwrap();
    let authority_seed = network.spec.derive_authority_seed();
    let second = first.create_successor(authority_seed, |draft| draft.members[0].keys = key.public_keys()).unwrap();
    network.nodes[1].request(Method::PUT, "/v1/roster").body(second.encode()).expect_status(200);
    std::fs::write(&config.key_file, key.to_file_text()).unwrap();
    std::fs::write(&config.roster_file, second.encode()).unwrap();
    network.start_stopped_nodes();
    network.nodes[0].publish("new key");

    let node = &network.nodes[1];
    let records: Vec<_> = node.get("/v1/deliveries?header=true&follow=true&limit=2").read_deliveries().collect();
    for roster in [&first, &second] {
        let mut verifier = RecordVerifier::new(roster.clone()).unwrap();
        assert_eq!(records.iter().filter(|record| verifier.verify_delivery(record).is_ok()).count(), 1);
        for record in &records {
            run_async(verifier.fetch_rosters(&node.create_client(), record.seq)).unwrap();
            verifier.verify_delivery(record).unwrap();
        }
        let wrong_signature = Delivery { signature: records[1].signature.clone(), ..records[0].clone() };
        let batch = [Delivery::default(), records[0].clone(), wrong_signature, records[1].clone()];
        assert!(verifier.verify_deliveries(&batch).iter().map(Result::is_ok).eq([false, true, false, true]));
    }
    let forged = SignedRoster::new_unsigned((**second.roster()).clone());
    assert!(matches!(RecordVerifier::new(first).unwrap().add_roster(forged), Err(VerifyError::Roster(_))));
    node.get("/v1/roster/file?version=3").expect_problem(404, "unknown_roster");
}

#[test]
fn change_of_any_signed_field_is_detected() {
    let network = Network::start(2, |_| {});
    let node = &network.nodes[0];
    let receipt: Receipt =
        node.post(&format!("/v1/messages?link={}", node.publish("first"))).body("open").expect_json(201);
    let record: serde_json::Value = node.get(&format!("/v1/messages/{}?header=true", receipt.id)).expect_json(200);
    let mut verifier = RecordVerifier::new(read_roster(&node.config.roster_file).unwrap()).unwrap();
    let mut verify_record = |record| verifier.verify_delivery(&serde_json::from_value::<Delivery>(record).unwrap());
    verify_record(record.clone()).unwrap();
    let changes = json!({
        "id": UNKNOWN_ID, "sender": "node-0001", "sender_id": 1, "seq": "1", "prev": null, "links": [],
        "unverified_links": [UNKNOWN_ID], "timestamp": "2000-01-01T00:00:00.000000Z", "content_type": "text/html",
        "size": 5, "payload": "c2h1dA==", "signature": "00".repeat(64), "header": null,
    });
    for (field, value) in changes.as_object().unwrap() {
        let mut changed = record.clone();
        changed[field] = value.clone();
        let error = verify_record(changed).unwrap_err().to_string();
        assert!(error.contains(field.trim_start_matches("unverified_")), "{field}: {error}");
    }
}
