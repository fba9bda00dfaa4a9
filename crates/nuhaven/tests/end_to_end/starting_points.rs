//! Where a subscriber starts if a log is empty or a node is recovering.

use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, Mutex, mpsc};
use std::{fs, thread, time::Duration};

use nuhaven_node::Config;
use rustix::process::Signal;

use crate::support::{Testnet, select_node, wait_until};

fn start_pruning_node() -> Testnet {
    Testnet::start_with(1, |node| {
        let text = fs::read_to_string(&node.config).unwrap();
        let mut config = Config::parse(&text).unwrap();
        config.retention.max_size_mib = 1;
        fs::write(&node.config, config.to_toml().unwrap()).unwrap();
    })
}

#[test]
fn checkpoint_of_an_empty_log_notices_pruning() {
    let testnet = start_pruning_node();
    let subscribe = |file| testnet.spawn_client(0, &format!("subscribe --no-follow --checkpoint {file}"));
    subscribe("new").expect_success();
    fs::write(testnet.resolve_path("released"), r#"{"last_seen":[]}"#).unwrap();
    let ids = Vec::from_iter((0..30).map(|_| testnet.publish_message(0, &[0; 65_536])));
    let get_command = format!("get {}", ids[0]);
    wait_until("the first message is pruned", || !testnet.spawn_client(0, &get_command).wait_for_exit().success());
    subscribe("new").expect_failure("HTTP 410");
    subscribe("released").expect_failure("HTTP 410");
}

#[test]
fn end_of_a_recovering_log_is_not_the_present() {
    let testnet = Testnet::start(4);
    let old_id = testnet.publish_message(1, b"old order");
    (1..4).for_each(|index| drop(testnet.wait_for_deliveries(index, 1)));
    testnet.kill_node(0);
    (2..4).for_each(|index| testnet.signal_node(index, Signal::STOP));
    fs::remove_dir_all(&testnet.nodes[0].data_directory).unwrap();
    let _node = testnet.spawn_client(0, "run");
    wait_until("node 0 answers", || testnet.spawn_client(0, "status").wait_for_exit().success());

    testnet.spawn_client(0, "subscribe --no-follow").expect_failure("the node is recovering");
    testnet
        .spawn_client(0, "subscribe --no-follow --last 0 --checkpoint file")
        .expect_failure("the node is recovering");
    assert!(!testnet.resolve_path("file").exists(), "the checkpoint of a recovering log is saved");
    let arguments = format!("subscribe --json --no-follow {}", select_node(0));
    let listing = testnet.spawn_client(1, &arguments);
    wait_until("the listing connects", || listing.read_stderr().contains("connected to"));

    let subscriber = testnet.spawn_client(0, "subscribe --json --last 0 --limit 1");
    wait_until("the subscriber waits", || subscriber.read_stderr().contains("waiting for the node's recovery"));
    (2..4).for_each(|index| testnet.signal_node(index, Signal::CONT));
    wait_until("the subscriber connects", || subscriber.read_stderr().contains("connected to"));
    assert_eq!(listing.expect_success().read_fields("id"), [old_id]);
    let new_id = testnet.publish_message(1, b"new order");
    assert_eq!(subscriber.expect_success().read_fields("id"), [new_id]);
}

#[test]
fn age_is_refused_with_a_checkpoint() {
    let testnet = Testnet::start(1);
    for option in ["--since", "--until"] {
        let subscribe =
            |time| testnet.spawn_client(0, &format!("subscribe --no-follow --checkpoint file {option} {time}"));
        subscribe("2h").expect_failure("need an RFC 3339 time");
        subscribe("9999-12-31T23:59:59Z").expect_success();
    }
}

#[test]
fn checkpoint_refuses_a_filter_that_selects_skipped_messages() {
    let testnet = Testnet::start(1);
    let id = testnet.publish_message(0, b"order");
    for (file, start) in [("whole", ""), ("last", "--last 5")] {
        let subscribe = |filter| {
            testnet.spawn_client(0, &format!("subscribe --json --no-follow --checkpoint {file} {start} {filter}"))
        };
        assert_eq!(subscribe("--content-type image/*").expect_success().read_stdout(), "");
        subscribe("--content-type text/plain").expect_failure("outside its filter");
        subscribe("").expect_failure("outside its filter");
        subscribe("--content-type image/png").expect_success();
        subscribe("--content-type image/*").expect_failure("outside its filter");
        fs::remove_file(testnet.resolve_path(file)).unwrap();
        assert_eq!(subscribe("").expect_success().read_fields("id"), std::slice::from_ref(&id));
    }
}

#[test]
fn starting_point_does_not_wait_for_a_node_that_hangs() {
    let testnet = Testnet::start(1);
    testnet.publish_message(0, b"old order");
    let (node, listeners) = (&testnet.nodes[0], [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap()));
    let urls = listeners.iter().map(|listener| format!("http://{}", listener.local_addr().unwrap()));
    let selection: Vec<_> =
        urls.chain([node.api.clone()]).map(|url| format!("--api {url} --token {}", node.token)).collect();
    let subscriber = testnet.spawn_command(&format!("subscribe --json --last 0 --limit 1 {}", selection.join(" ")));
    // The subscriber cancels this request when it has its starting point, or else at the request's timeout.
    std::io::read_to_string(listeners[0].accept().unwrap().0).unwrap();
    let expected_id = testnet.publish_message(0, b"new order");
    drop(listeners);
    wait_until("the subscriber connects", || subscriber.read_stderr().contains("connected to"));
    testnet.publish_message(0, b"later order");
    assert_eq!(subscriber.expect_success().read_fields("id"), [expected_id]);
}

/// Returns the URL of a proxy for `node_url`. It forwards the requests for which `get_response` returns `None`.
fn start_proxy(node_url: &str, get_response: impl Fn(&str) -> Option<String> + Clone + Send + 'static) -> String {
    let (listener, node_address) = (TcpListener::bind("127.0.0.1:0").unwrap(), node_url.replace("http://", ""));
    let url = format!("http://{}", listener.local_addr().unwrap());
    thread::spawn(move || {
        for mut client in listener.incoming().map(Result::unwrap) {
            let (mut server, get_response) = (TcpStream::connect(&node_address).unwrap(), get_response.clone());
            let (mut source, mut destination) = (server.try_clone().unwrap(), client.try_clone().unwrap());
            thread::spawn(move || io::copy(&mut source, &mut destination));
            thread::spawn(move || {
                let mut buffer = [0; 4096];
                while let Ok(size @ 1..) = client.read(&mut buffer) {
                    match get_response(&String::from_utf8_lossy(&buffer[..size])) {
                        Some(response) => client.write_all(response.as_bytes()).unwrap(),
                        None => server.write_all(&buffer[..size]).unwrap(),
                    }
                }
            });
        }
    });
    url
}

/// Returns the URL of a proxy for `node_url`. The first request that contains `pattern` sends a channel to the
/// returned receiver, and is forwarded when that channel is dropped.
fn start_blocking_proxy(node_url: &str, pattern: &'static str) -> (String, mpsc::Receiver<mpsc::Sender<()>>) {
    let (sender, receiver) = mpsc::channel();
    let sender = Arc::new(Mutex::new(Some(sender)));
    let url = start_proxy(node_url, move |request| {
        if let Some(sender) = sender.lock().unwrap().take_if(|_| request.contains(pattern)) {
            let (guard, release) = mpsc::channel();
            sender.send(guard).unwrap();
            release.recv().unwrap_err();
        }
        None
    });
    (url, receiver)
}

#[test]
fn last_starts_at_a_retained_record_if_pruning_overtakes_its_search() {
    // The request that lists the records, and the subscription's first request.
    for pattern in ["after=", "POST"] {
        let testnet = start_pruning_node();
        let get_oldest_cursor =
            || testnet.spawn_client(0, "status --json").expect_json()["storage"]["oldest_cursor"].clone();
        let publish_until_pruning = || {
            let oldest_cursor = get_oldest_cursor();
            while get_oldest_cursor() == oldest_cursor {
                testnet.publish_message(0, &[0; 65_536]);
            }
        };
        publish_until_pruning();
        let (node, newest_id) = (&testnet.nodes[0], testnet.publish_message(0, b"newest"));
        let (url, requests) = start_blocking_proxy(&node.api, pattern);
        let arguments = format!("subscribe --json --no-follow --last 1000 --api {url} --token {}", node.token);
        let subscriber = testnet.spawn_command(&arguments);
        let request_guard = requests.recv().unwrap();
        publish_until_pruning();
        publish_until_pruning();
        drop(request_guard);
        let ids = subscriber.expect_success().read_fields("id");
        assert!(ids.contains(&newest_id), "{pattern}: {ids:?}");
    }
}

#[test]
fn last_without_follow_prints_the_counted_records() {
    let testnet = Testnet::start(4);
    testnet.publish_message(0, b"old order");
    testnet.wait_for_deliveries(1, 1);
    testnet.spawn_client(0, "subscribe --no-follow --checkpoint old").expect_success();
    let end = format!(r#"{{"cursor":"","checkpoint":{}}}"#, fs::read_to_string(testnet.resolve_path("old")).unwrap());
    let response = format_response(&end);
    let expected_id = testnet.publish_message(1, b"new order");
    testnet.wait_for_deliveries(1, 2);
    // Both nodes report the end that they had before the update, and only the second one counts records.
    let selection = [0, 1].map(|index| {
        let (node, response) = (&testnet.nodes[index], response.clone());
        let url = start_proxy(&node.api, move |request| match request {
            _ if request.starts_with("GET /v1/checkpoint") => Some(response.clone()),
            _ => (index == 0 && request.starts_with("GET /v1/deliveries"))
                .then(|| "HTTP/1.1 502 Bad Gateway\r\ncontent-length: 0\r\n\r\n".to_owned()),
        });
        format!("--api {url} --token {}", node.token)
    });
    let subscriber = testnet.spawn_command(&format!("subscribe --json --no-follow --last 1 {}", selection.join(" ")));
    assert_eq!(subscriber.expect_success().read_fields("id"), [expected_id]);
}

fn format_response(body: &str) -> String {
    format!("HTTP/1.1 200 OK\r\ncontent-length: {}\r\n\r\n{body}", body.len())
}

#[test]
fn last_without_follow_does_not_wait_for_a_record_that_only_the_second_node_has() {
    let testnet = Testnet::start(1);
    let expected_id = testnet.publish_message(0, b"order");
    let mut record = testnet.wait_for_deliveries(0, 1).read_json_lines().remove(0);
    record["seq"] = (record["seq"].as_str().unwrap().parse::<u64>().unwrap() + 1).to_string().into();
    let (node, response) = (&testnet.nodes[0], format_response(&format!("{record}\n")));
    let slow_url = start_proxy(&node.api, |_| {
        thread::sleep(Duration::from_millis(200));
        None
    });
    let url =
        start_proxy(&node.api, move |request| request.starts_with("GET /v1/deliveries").then(|| response.clone()));
    let selection = [slow_url, url].map(|url| format!("--api {url} --token {}", node.token)).join(" ");
    let subscriber = testnet.spawn_command(&format!("subscribe --json --no-follow --last 1 {selection}"));
    assert_eq!(subscriber.expect_success().read_fields("id"), [expected_id]);
}

/// Returns the arguments for two nodes that are cut off. The second has the log of `testnet` and the lower lag.
fn select_cut_off_nodes(testnet: &Testnet) -> String {
    testnet.wait_for_deliveries(0, 1);
    let mut status = testnet.spawn_client(0, "status --json").expect_json();
    status["state"] = "cut_off".into();
    let [stale_status, status] = [9000, 8000].map(|lag_ms| {
        status["lag_ms"] = lag_ms.into();
        format_response(&status.to_string())
    });
    // The first node has an empty log, so its stream has only heartbeats.
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let stream_address = listener.local_addr().unwrap().to_string();
    thread::spawn(move || {
        for mut client in listener.incoming().map(Result::unwrap) {
            thread::spawn(move || {
                let mut text = "HTTP/1.1 200 OK\r\n\r\n";
                client.read_exact(&mut [0]).ok();
                while client.write_all(text.as_bytes()).is_ok() {
                    text = "{\"heartbeat\":{\"state\":\"cut_off\",\"lag_ms\":9000}}\n";
                    thread::sleep(Duration::from_millis(100));
                }
            });
        }
    });
    let stale_url = start_proxy(&stream_address, move |request| match request {
        _ if request.starts_with("GET /v1/status") => Some(stale_status.clone()),
        _ if request.starts_with("GET /v1/checkpoint") => {
            Some(format_response(r#"{"cursor":"","checkpoint":{"last_seen":[]}}"#))
        }
        _ => request.starts_with("GET /v1/deliveries").then(|| format_response("")),
    });
    let node = &testnet.nodes[0];
    let url = start_proxy(&node.api, move |request| request.starts_with("GET /v1/status").then(|| status.clone()));
    [stale_url, url].map(|url| format!("--api {url} --token {}", node.token)).join(" ")
}

#[test]
fn no_follow_reaches_the_end_if_all_nodes_are_cut_off() {
    let testnet = Testnet::start(1);
    let expected_id = testnet.publish_message(0, b"order");
    let selection = select_cut_off_nodes(&testnet);
    let subscriber = testnet.spawn_command(&format!("subscribe --json --no-follow {selection}"));
    assert_eq!(subscriber.expect_success().read_fields("id"), [expected_id]);
}
