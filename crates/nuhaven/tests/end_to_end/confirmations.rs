//! `subscribe --confirmations`, with a mock node that edits the stream of a real one.

use std::io::{self, BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use std::{fs, thread};

use nuhaven_node::federation::FederationNode;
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
