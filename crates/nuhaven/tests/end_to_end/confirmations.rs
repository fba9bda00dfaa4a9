//! `subscribe --confirmations`, with a mock node that edits the stream of a real one.

use std::io::{self, BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, Ordering};
use std::{fs, thread};

use nuhaven_node::federation::FederationNode;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::support::{Process, Testnet, wait_until};

/// Returns the record to send instead, if any.
type Edit = fn(Value) -> Option<Value>;

/// Returns the URL of a proxy that applies `edit` to each record. It uses HTTP/1.0, whose bodies have no framing.
fn start_mock(node: &FederationNode, edit: Edit) -> String {
    let (listener, address) = (TcpListener::bind("127.0.0.1:0").unwrap(), node.api.replace("http://", ""));
    let url = format!("http://{}", listener.local_addr().unwrap());
    let forward_request = move |mut client: TcpStream, address: String| -> io::Result<()> {
        let (mut request, mut server) = (BufReader::new(client.try_clone()?), TcpStream::connect(address)?);
        let (mut response, mut line) = (BufReader::new(server.try_clone()?), String::new());
        request.read_line(&mut line)?;
        server.write_all(line.replace("HTTP/1.1", "HTTP/1.0").as_bytes())?;
        thread::spawn(move || io::copy(&mut request, &mut server));
        let mut line = Vec::new();
        while response.read_until(b'\n', &mut line)? > 0 {
            match serde_json::from_slice(&line).ok().filter(|record: &Value| record.get("signature").is_some()) {
                Some(record) => {
                    edit(record).map_or(Ok(()), |record| client.write_all(format!("{record}\n").as_bytes()))?
                }
                None => client.write_all(&line)?,
            }
            line.clear();
        }
        client.shutdown(std::net::Shutdown::Both)
    };
    thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let address = address.clone();
            thread::spawn(move || forward_request(client, address));
        }
    });
    url
}

/// Lists the mock of node 0 first, and then `honest_count` other nodes. Returns the subscriber and the mock's URL.
fn spawn_subscriber(testnet: &Testnet, edit: Edit, honest_count: usize, options: &str) -> (Process, String) {
    let url = start_mock(&testnet.nodes[0], edit);
    let mut arguments =
        format!("subscribe --json --confirmations 2 {options} --api {url} --token {}", testnet.nodes[0].token);
    for node in &testnet.nodes[1..=honest_count] {
        arguments += &format!(" --api {} --token {}", node.api, node.token);
    }
    (testnet.spawn_command(&arguments), url)
}

fn publish_subjects(testnet: &Testnet, subjects: &[&str]) {
    for subject in subjects {
        testnet.spawn_client(1, &format!("publish --subject {subject} --timeout-ms 60000")).expect_success();
    }
}

const OMIT_B: Edit = |record| (record["subject"] != "b").then_some(record);
const ALTER_B: Edit = |mut record| {
    if record["subject"] == "b" {
        record["payload"] = json!("b3Blbg==");
    }
    Some(record)
};
const ALTER_DELIVERY_TIME: Edit = |mut record| {
    record["delivered_at"] = json!("never");
    Some(record)
};

#[test]
fn lying_node_of_three_is_reported_and_changes_no_record() {
    let testnet = Testnet::start(3);
    publish_subjects(&testnet, &["a", "b"]);
    let remove_payload: Edit = |mut record| record.as_object_mut()?.remove("payload").and(Some(record));
    let cases = [
        (OMIT_B, "omits the record"),
        (|_| None, "omits the record"),
        (ALTER_B, "alters the record"),
        (remove_payload, "alters the record"),
        (ALTER_DELIVERY_TIME, "alters the record"),
    ];
    let subscribers = cases.map(|(edit, report)| (spawn_subscriber(&testnet, edit, 2, ""), report));
    publish_subjects(&testnet, &["c"]);
    for ((subscriber, url), report) in &subscribers {
        wait_until(report, || subscriber.read_stderr().contains(&format!("warning: {url} {report}")));
        wait_until("the subscriber has three records", || subscriber.read_json_lines().len() >= 3);
        assert_eq!(subscriber.read_fields("subject"), ["a", "b", "c"]);
        assert_eq!(subscriber.read_fields("payload"), [""; 3]);
        let stderr = subscriber.read_stderr();
        assert!(stderr.lines().all(|line| line.contains(url) || line.contains("is behind")), "{stderr}");
    }
}

#[test]
fn lying_node_of_two_ends_the_subscription_before_its_record() {
    let testnet = Testnet::start(2);
    publish_subjects(&testnet, &["a", "b", "c"]);
    testnet.wait_for_deliveries(0, 3);
    for (edit, error) in [(OMIT_B, "cannot get 2 confirmations"), (ALTER_B, "alters the record")] {
        let (mut subscriber, url) = spawn_subscriber(&testnet, edit, 1, "--checkpoint feed.checkpoint");
        subscriber.wait_for_exit();
        let mut subjects = subscriber.read_fields("subject");
        assert!(subscriber.read_stderr().contains(&url));
        subscriber.expect_failure(error);
        let (subscriber, _) = spawn_subscriber(&testnet, Some, 1, "--checkpoint feed.checkpoint --no-follow");
        subjects.extend(subscriber.expect_success().read_fields("subject"));
        assert_eq!(subjects, ["a", "b", "c"]);
        fs::remove_file(testnet.resolve_path("feed.checkpoint")).unwrap();
    }
}

#[test]
fn filter_start_and_end_apply_while_a_listed_node_is_down() {
    let testnet = Testnet::start(3);
    publish_subjects(&testnet, &["a", "b", "c"]);
    testnet.wait_for_deliveries(0, 3);
    testnet.kill_node(2);
    for (options, expected) in [("--subject b", vec!["b"]), ("--last 2", vec!["b", "c"]), ("--last 0", vec![])] {
        let (subscriber, _) =
            spawn_subscriber(&testnet, Some, 2, &format!("--no-follow --roster testnet/roster.bin {options}"));
        assert_eq!(subscriber.expect_success().read_fields("subject"), expected);
    }
    spawn_subscriber(&testnet, Some, 0, "").0.expect_failure("2 confirmations are outside the range 1 to 1");
    let node = &testnet.nodes[0];
    let arguments = format!("subscribe --confirmations 2 --api {0} --api {0}/ --token {1}", node.api, node.token);
    testnet.spawn_command(&arguments).expect_failure("is listed twice");
}

#[test]
fn unsigned_fields_of_a_lying_node_are_not_printed() {
    let testnet = Testnet::start(3);
    let id = testnet.publish_message(1, b"Route 9 is closed");
    testnet.spawn_client(1, &format!("publish --link {id} --timeout-ms 60000")).expect_success();
    let expected = testnet.wait_for_deliveries(0, 2).read_json_lines();
    let alter_fields: Edit = |mut record| {
        (record["origin_seq"], record["unverified_links"]) = (record["seq"].take(), record["links"].take());
        (record["seq"], record["links"], record["late"]) = (json!("1"), json!([]), json!(true));
        record["duplicate_of"] = record["id"].clone();
        Some(record)
    };
    // With one honest node, no two agree on the link.
    for (honest_count, names) in
        [(2, &["seq", "late", "duplicate_of", "links"][..]), (1, &["seq", "late", "duplicate_of"])]
    {
        let (subscriber, _) = spawn_subscriber(&testnet, alter_fields, honest_count, "--limit 2");
        let select_fields = |record: &Value| Vec::from_iter(names.iter().map(|name| record[name].clone()));
        let records = subscriber.expect_success().read_json_lines();
        assert_eq!(
            Vec::from_iter(records.iter().map(select_fields)),
            Vec::from_iter(expected.iter().map(select_fields))
        );
    }
}

#[test]
fn filtered_checkpoint_passes_every_incarnation_of_a_sender() {
    let mut testnet = Testnet::start(3);
    publish_subjects(&testnet, &["a"]);
    testnet.supervisor.send_signal(Signal::INT);
    testnet.supervisor.wait_for_exit();
    testnet.restart_supervisor();
    publish_subjects(&testnet, &["b"]);
    for index in 0..3 {
        // Each node then knows that the second incarnation is stable, and would mark it.
        let path = testnet.resolve_path(&format!("{index}.checkpoint"));
        let _subscriber = testnet.spawn_client(index, &format!("subscribe --checkpoint {index}.checkpoint"));
        wait_until("the checkpoint has a mark", || {
            fs::read_to_string(&path).is_ok_and(|text| text.contains("ancestors"))
        });
    }
    let (subscriber, _) = spawn_subscriber(&testnet, Some, 2, "--subject b --no-follow --checkpoint feed.checkpoint");
    assert_eq!(subscriber.expect_success().read_fields("subject"), ["b"]);
    let checkpoint: Value =
        serde_json::from_slice(&fs::read(testnet.resolve_path("feed.checkpoint")).unwrap()).unwrap();
    assert_eq!(checkpoint["last_seen"].as_array().unwrap().len(), 2, "{checkpoint}");
}

#[test]
fn node_that_has_pruned_more_still_confirms_later_records() {
    let testnet = Testnet::start_with(4, |node| {
        let text = fs::read_to_string(&node.config).unwrap();
        let limit_size = |line: &str| {
            let is_limited = line.starts_with("max_size_mib") && node.name == "node-0000";
            if is_limited { "max_size_mib = 1\n".to_owned() } else { format!("{line}\n") }
        };
        fs::write(&node.config, String::from_iter(text.lines().map(limit_size))).unwrap();
    });
    let first_id = testnet.publish_message(3, b"first");
    let mut record_count = 1;
    wait_until("node 0 has pruned the first record", || {
        testnet.publish_message(3, &[0; 60_000]);
        record_count += 1;
        record_count > 20 && !testnet.spawn_client(0, &format!("get {first_id}")).wait_for_exit().success()
    });
    testnet.wait_for_deliveries(1, record_count);

    // Two nodes cannot confirm the start, which a liar could otherwise move silently.
    let (subscriber, _) = spawn_subscriber(&testnet, Some, 1, "--no-payload --no-follow");
    assert_eq!(subscriber.expect_success().read_json_lines()[0]["gap"]["sender"], "node-0003");
    fs::write(testnet.resolve_path("feed.checkpoint"), r#"{"last_seen":[]}"#).unwrap();
    let options = "--no-payload --checkpoint feed.checkpoint";
    spawn_subscriber(&testnet, Some, 1, options).0.expect_failure("pass --accept-gap");

    let (subscriber, _) = spawn_subscriber(&testnet, Some, 2, options);
    wait_until("the subscriber has the history", || subscriber.read_json_lines().len() == record_count);
    testnet.kill_node(1);
    let id = testnet.publish_message(3, b"Route 9 is closed");
    wait_until("the subscriber has the new record", || subscriber.read_fields("id").contains(&id));
}

/// A node that cannot resolve an `ancestors` mark of the checkpoint ends its stream with this line.
fn create_mark_refusal() -> Value {
    json!({"error": {"title": "Gone", "status": 410, "code": "pruned", "detail": "this node lacks the marked update"}})
}

#[test]
fn node_that_has_refused_a_mark_is_read_again() {
    static HAS_REFUSED: AtomicBool = AtomicBool::new(false);
    let testnet = Testnet::start(4);
    publish_subjects(&testnet, &["a"]);
    let refuse_once: Edit =
        |record| Some(if HAS_REFUSED.swap(true, Ordering::Relaxed) { record } else { create_mark_refusal() });
    let (subscriber, _) = spawn_subscriber(&testnet, refuse_once, 2, "");
    wait_until("the refusal", || subscriber.read_stderr().contains("lacks the marked update"));
    wait_until("the first record", || subscriber.read_json_lines().len() == 1);
    testnet.kill_node(2);
    publish_subjects(&testnet, &["b"]);
    wait_until("the second record", || subscriber.read_fields("subject") == ["a", "b"]);

    let (subscriber, _) = spawn_subscriber(&testnet, |_| Some(create_mark_refusal()), 1, "");
    subscriber.expect_failure("fewer than 2 nodes are left");
}
