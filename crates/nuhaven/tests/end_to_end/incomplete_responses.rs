//! `history` behind a proxy that truncates or delays the records.

use std::io::{self, BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use std::{thread, time::Duration};

use crate::support::{Process, Testnet};

/// The proxy uses HTTP/1.0. It forwards the first `line_count` lines of the stream, `delay` after its headers.
/// It drops the headers that start with `dropped_prefix`, in both directions.
fn spawn_history(testnet: &Testnet, line_count: usize, delay: Duration, dropped_prefix: &'static str) -> Process {
    let (node, listener) = (&testnet.nodes[0], TcpListener::bind("127.0.0.1:0").unwrap());
    let arguments = format!("history --json --api http://{} --token {}", listener.local_addr().unwrap(), node.token);
    let node_address = node.api.replace("http://", "");
    thread::spawn(move || {
        // The first request is for the status.
        for delay in [Duration::ZERO, delay] {
            let mut client = listener.accept().unwrap().0;
            let lines = BufReader::new(&client).lines().map(Result::unwrap).take_while(|line| !line.is_empty());
            let request = lines
                .filter(|line| !line.starts_with(dropped_prefix))
                .collect::<Vec<_>>()
                .join("\r\n")
                .replace("HTTP/1.1", "HTTP/1.0");
            let mut server = TcpStream::connect(&node_address).unwrap();
            write!(server, "{request}\r\n\r\n").unwrap();
            let response = io::read_to_string(server).unwrap();
            let (headers, body) = response.split_once("\r\n\r\n").unwrap();
            let headers = headers.lines().filter(|line| !line.starts_with(dropped_prefix));
            let headers = headers.collect::<Vec<_>>().join("\r\n");
            write!(client, "{headers}\r\n\r\n").unwrap();
            thread::sleep(delay);
            client.write_all(body.split_inclusive('\n').take(line_count).collect::<String>().as_bytes()).unwrap();
        }
    });
    testnet.spawn_command(&arguments)
}

#[test]
fn history_fails_if_its_response_is_truncated_between_records() {
    let testnet = Testnet::start(1);
    let ids = [b"closed", b"opened"].map(|payload| testnet.publish_message(0, payload));
    for dropped_prefix in ["accept:", "nuhaven-"] {
        assert_eq!(
            spawn_history(&testnet, usize::MAX, Duration::ZERO, dropped_prefix).expect_success().read_fields("id"),
            ids
        );
        spawn_history(&testnet, 1, Duration::ZERO, dropped_prefix).expect_failure("closed the delivery stream");
    }
}

#[test]
fn history_waits_longer_than_the_heartbeat_timeout() {
    let testnet = Testnet::start(1);
    let id = testnet.publish_message(0, b"closed");
    assert_eq!(
        spawn_history(&testnet, usize::MAX, Duration::from_secs(8), "accept:").expect_success().read_fields("id"),
        [id]
    );
}
