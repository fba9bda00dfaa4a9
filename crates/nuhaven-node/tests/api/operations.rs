//! Tokens, TLS, rosters, status, metrics and OpenAPI.

use nuhaven_client::types::{NodeState, PeerList, Roster, SenderList, Status};
use nuhaven_node::config::TlsConfig;
use nuhaven_node::files::read_token;
use nuhaven_proto::roster::SignedRoster;
use reqwest::blocking::Client;
use reqwest::{Certificate, Method};

use crate::network::{Network, RequestExt, UNKNOWN_ID, wait_until};

#[test]
fn every_documented_route_exists_and_checks_its_token() {
    let network = Network::start(2, |_| {});
    let node = &network.nodes[0];
    let document: serde_json::Value = node.get("/openapi.json").expect_json(200);
    let paths = document["paths"].as_object().unwrap();
    assert_eq!(paths.len(), 25);
    for (path, operations) in paths {
        let path = path.replace("{id}", UNKNOWN_ID);
        for method in operations.as_object().unwrap().keys() {
            let method: Method = method.to_uppercase().parse().unwrap();
            let create_request = || node.request_without_token(method.clone(), &path);
            if path.starts_with("/v1") {
                create_request().expect_problem(401, "missing_token");
                create_request().bearer_auth(UNKNOWN_ID).expect_problem(401, "invalid_token");
                node.request(method, &format!("{path}?unknown=1")).expect_problem(400, r#"parameter "unknown""#);
            } else {
                create_request().expect_status(200);
            }
        }
    }
    node.get("/v1/unknown").expect_problem(404, "/v1/unknown");
    node.get("/v1/messages").expect_problem(405, "GET");
    assert_eq!(node.get("/v1/messages").expect_status(405).headers()["allow"], "POST");
}

#[test]
fn token_is_limited_to_its_scopes() {
    let network = Network::start(2, |_| {});
    let node = &network.nodes[0];
    let [publish_token, read_token] = [1, 2].map(|index| read_token(&node.config.api.tokens[index].file).unwrap());
    let request = |token, method, path| node.request_without_token(method, path).bearer_auth(token);
    request(&read_token, Method::GET, "/v1/status").expect_status(200);
    request(&read_token, Method::POST, "/v1/messages").expect_problem(403, "`publish`");
    request(&publish_token, Method::POST, "/v1/messages").expect_status(201);
    request(&publish_token, Method::PUT, "/v1/roster").expect_problem(403, "`admin`");
}

#[test]
fn api_is_served_over_tls() {
    let directory = tempfile::tempdir().unwrap();
    let [certificate_file, key_file] = ["certificate.pem", "key.pem"].map(|name| directory.path().join(name));
    let generated = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    std::fs::write(&certificate_file, generated.cert.pem()).unwrap();
    std::fs::write(&key_file, generated.signing_key.serialize_pem()).unwrap();
    let tls = TlsConfig { certificate_file, key_file, ca_file: None };
    let mut network = Network::create(2, |node| node.config.api.tls = Some(tls.clone()));
    for (mode, is_accepted) in [(0o666, false), (0o604, false), (0o640, true)] {
        std::fs::set_permissions(&tls.key_file, std::os::unix::fs::PermissionsExt::from_mode(mode)).unwrap();
        assert_eq!(nuhaven_node::check_config(&network.nodes[0].config).is_ok(), is_accepted, "mode {mode:o}");
    }
    for (ca_file, is_accepted) in [
        (tls.key_file.with_added_extension("missing"), false),
        (tls.key_file.clone(), false),
        (tls.certificate_file.clone(), true),
    ] {
        let mut config = network.nodes[0].config.clone();
        config.api.tls = Some(TlsConfig { ca_file: Some(ca_file), ..tls.clone() });
        assert_eq!(nuhaven_node::check_config(&config).is_ok(), is_accepted, "{:?}", config.api.tls);
    }
    let certificate = Certificate::from_der(generated.cert.der()).unwrap();
    let client = Client::builder().no_proxy().tls_certs_only([certificate]).build().unwrap();
    network.nodes.iter_mut().for_each(|node| node.client = client.clone());
    network.start_stopped_nodes();
    let node = &network.nodes[0];
    let id = node.publish([1; 65_536]);
    assert_eq!(node.get("/v1/deliveries").read_ids(), [id]);
    let metrics = node.get("/metrics").expect_status(200).text().unwrap();
    assert!(list_missing_alert_metrics(&metrics, true).iter().all(|name| *name == "nuhaven_problem"), "{metrics}");
    assert!(node.client.get(format!("http://{}/livez", node.config.api.listen)).send().is_err());
}

#[test]
fn applied_roster_spreads_and_revokes() {
    let network = Network::start(6, |_| {});
    let node = &network.nodes[0];
    let first = SignedRoster::decode(node.get("/v1/roster/file").expect_status(200).bytes().unwrap()).unwrap();
    let authority_seed = network.spec.derive_authority_seed();
    let second = first.create_successor(authority_seed, |draft| draft.members[5].is_revoked = true).unwrap();
    let unsigned = SignedRoster::new_unsigned((**second.roster()).clone());
    let apply = |index: usize, body| network.nodes[index].request(Method::PUT, "/v1/roster").body(body);
    apply(0, bytes::Bytes::from("{}")).expect_problem(400, "malformed");
    apply(0, unsigned.encode()).expect_problem(422, "under-signed");
    for _ in 0..2 {
        assert!(apply(0, second.encode()).expect_json::<Roster>(200).members[5].revoked);
    }
    apply(0, first.encode()).expect_problem(409, "stale");
    for node in &network.nodes {
        wait_until("roster version 2", || node.get("/v1/roster").expect_json::<Roster>(200).version == 2);
    }
    network.nodes[5].post("/v1/messages").expect_problem(403, "revoked");
    assert_eq!(
        list_missing_alert_metrics(&network.nodes[5].get("/metrics").expect_status(200).text().unwrap(), false),
        [""; 0]
    );
    network.nodes[3].wait_for_delivery(&node.publish("after the revocation"));
}

#[test]
fn senders_are_listed_by_traffic_with_their_reserved_rates() {
    let network = Network::start(3, |node| node.reserved_bytes_per_second = (node.name == "node-0002").then_some(1000));
    network.nodes[1].publish("small");
    network.nodes[2].publish("large".repeat(10_000));
    let SenderList { budget_bytes_per_second, senders } = network.nodes[2].get("/v1/senders").expect_json(200);
    let rows = Vec::from_iter(senders.iter().map(|sender| (sender.member_id, sender.reserved_bytes_per_second)));
    assert_eq!((budget_bytes_per_second, rows), (11_000_000, vec![(2, 1000), (1, 5_499_500), (0, 5_499_500)]));
    // One message adds a tenth of its size, which then decays.
    assert!((senders[1].bytes_per_second + 1..5100).contains(&senders[0].bytes_per_second), "{senders:?}");
    assert!(senders[1].bytes_per_second > 0 && senders[2].bytes_per_second == 0, "{senders:?}");
}

#[test]
fn status_peers_and_metrics_describe_the_node() {
    let network = Network::start(3, |_| {});
    let node = &network.nodes[1];
    node.publish("12345");
    let status: Status = node.get("/v1/status").expect_json(200);
    assert_eq!((status.name.as_str(), status.state, status.member_count), ("node-0001", NodeState::Ready, 3));
    let PeerList { peers } = node.get("/v1/peers").expect_json(200);
    assert!(peers.iter().any(|peer| peer.name == "node-0002"));

    let metrics = node.get("/metrics").expect_status(200).text().unwrap();
    for expected in [r#"nuhaven_state{state="ready"} 1"#, "nuhaven_engine_delivered_payload_bytes_total 5"] {
        assert!(metrics.lines().any(|line| line == expected), "{metrics}");
    }
    assert!(list_missing_alert_metrics(&metrics, false).iter().all(|name| *name == "nuhaven_problem"), "{metrics}");
}

fn list_missing_alert_metrics(metrics: &str, has_tls: bool) -> Vec<&'static str> {
    let rules = include_str!("../../../../packaging/alerts.yml");
    let words = rules.split(|character: char| !character.is_ascii_alphanumeric() && character != '_');
    let names = words.filter(|word| word.starts_with("nuhaven_") || word.starts_with("process_"));
    let names = names.filter(|name| has_tls || !name.starts_with("nuhaven_certificate_"));
    names.filter(|name| !metrics.lines().any(|line| line.split([' ', '{']).next() == Some(name))).collect()
}

#[test]
fn readiness_names_no_member_and_no_address() {
    let mut network = Network::create(2, |_| {});
    let node = &mut network.nodes[0];
    node.start();
    let read_text = |path| node.get(path).send().unwrap().text().unwrap();
    wait_until("an unreachable member in the status", || read_text("/v1/status").contains("node-0001"));
    let detail = node.get("/readyz").expect_problem(503, "recovering").detail;
    assert!(!detail.contains("node-0001") && !detail.contains("127.0.0.1"), "{detail}");
}

#[test]
fn lag_alert_does_not_need_a_backlog() {
    // A node behind a congested link reports lag and knows of no backlog.
    let rules = include_str!("../../../../packaging/alerts.yml");
    assert!(rules.lines().any(|line| line.trim() == "expr: nuhaven_lag_seconds > 5"));
}
