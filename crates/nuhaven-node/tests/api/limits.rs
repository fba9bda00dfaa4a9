//! Clients that hold connections, streams and buffers do not keep others from the node.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use nuhaven_client::types::Checkpoint;
use reqwest::Method;

use crate::network::{Network, Node, RequestExt, wait_until};

const READ_TOKEN_INDEX: usize = 2;
/// Less than the timeouts after which a node closes a connection by itself.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(8);

fn send_request_head(node: &Node, token_index: usize, request_line: &str, body_size: usize) -> TcpStream {
    let mut socket = TcpStream::connect(node.config.api.listen).unwrap();
    socket.set_read_timeout(Some(RESPONSE_TIMEOUT)).unwrap();
    let token = node.read_token(token_index);
    let head = format!(
        "{request_line} HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer {token}\r\nContent-Length: {body_size}\r\n\r\n"
    );
    socket.write_all(head.as_bytes()).unwrap();
    socket
}

fn read_status(mut socket: &TcpStream) -> u16 {
    let mut prefix = *b"HTTP/1.1 000";
    socket.read_exact(&mut prefix).unwrap();
    str::from_utf8(&prefix[9..]).unwrap().parse().unwrap()
}

#[test]
fn waiting_publishers_and_idle_connections_do_not_block_health_checks() {
    let mut network = Network::start(2, |node| node.config.api.max_connections = 8);
    network.nodes[1].stop();
    let node = &network.nodes[0];
    let publishers = [(); 8].map(|()| send_request_head(node, 0, "POST /v1/messages?timeout_ms=3600000", 0));
    node.get("/livez").timeout(RESPONSE_TIMEOUT).expect_status(200);
    assert_eq!(publishers.each_ref().map(read_status), [202; 8]);

    let _uploads = [(); 8].map(|()| send_request_head(node, READ_TOKEN_INDEX, "POST /v1/deliveries", 100));
    let _silent = [(); 8].map(|()| TcpStream::connect(node.config.api.listen).unwrap());
    node.get("/livez").timeout(RESPONSE_TIMEOUT).expect_status(200);
}

#[test]
fn unfinished_uploads_block_neither_a_roster_nor_a_checkpoint() {
    let network = Network::start(2, |_| {});
    let node = &network.nodes[0];
    let _uploads = [(); 20].map(|()| send_request_head(node, READ_TOKEN_INDEX, "POST /v1/deliveries", 8 << 20));
    let roster = node.get("/v1/roster/file").expect_status(200).bytes().unwrap();
    node.request(Method::PUT, "/v1/roster").timeout(RESPONSE_TIMEOUT).body(roster).expect_status(200);
    let checkpoint = r#"{"last_seen": []}"#.to_owned() + &" ".repeat(1 << 20);
    node.post("/v1/deliveries").timeout(RESPONSE_TIMEOUT).body(checkpoint).expect_status(200);
}

#[test]
fn checkpoints_of_open_streams_have_a_total_bound() {
    let network = Network::start(2, |_| {});
    let node = &network.nodes[0];
    let mut checkpoint = Checkpoint::default();
    (0..200_000).for_each(|incarnation| checkpoint.advance(1, incarnation << 18));
    let body = serde_json::to_vec(&checkpoint).unwrap();
    let open_stream = || {
        let mut socket = send_request_head(node, READ_TOKEN_INDEX, "POST /v1/deliveries?follow=true", body.len());
        // The node may refuse the request before it has read the body.
        let _ = socket.write_all(&body);
        Some(socket).filter(|socket| read_status(socket) != 429)
    };
    let streams: Vec<_> = std::iter::from_fn(open_stream).take(40).collect();
    assert!((20..30).contains(&streams.len()), "{} streams", streams.len());
    node.resume(&Checkpoint::default(), "").expect_status(200);
    drop(streams);
    wait_until("free buffers", || open_stream().is_some());
}

#[test]
fn token_that_holds_every_stream_yields_to_another_token() {
    let network = Network::start(2, |node| node.config.api.max_connections = 8);
    let node = &network.nodes[0];
    let open_stream = |token_index| {
        let socket = send_request_head(node, token_index, "GET /v1/deliveries?follow=true", 0);
        (read_status(&socket), socket)
    };
    let streams = [2, 2, 2, 2, 0, 0, 0].map(open_stream);
    assert_eq!(streams.each_ref().map(|(status, _)| *status), [200, 200, 200, 200, 200, 200, 429]);
}

#[test]
fn subscriber_that_does_not_read_yields_to_a_new_one() {
    let mut network = Network::start(2, |node| node.config.api.max_connections = 8);
    let node = &network.nodes[0];
    let ids: Vec<_> = (0..150).map(|index| node.publish([index; 65_536])).collect();
    let stalled = [(); 4].map(|()| send_request_head(node, 0, "GET /v1/deliveries?follow=true", 0));
    assert_eq!(stalled.each_ref().map(read_status), [200; 4]);
    node.wait_for_status("/v1/deliveries?limit=0", 200);
    assert_eq!(node.get("/v1/deliveries?payload=false").read_ids(), ids);

    // Without competition for streams, only the number of stalled connections is limited.
    network.nodes[0].stop();
    network.nodes[0].config.api.max_connections = 600;
    network.nodes[0].start();
    let node = &network.nodes[0];
    let stalled = [(); 260].map(|()| send_request_head(node, 0, "GET /v1/deliveries?follow=true", 0));
    assert_eq!(stalled.each_ref().map(read_status), [200; 260]);
    let read_metrics = || node.get("/metrics").expect_status(200).text().unwrap();
    wait_until("256 streams", || read_metrics().lines().any(|line| line.ends_with("open_streams 256")));
}

#[test]
fn closed_connection_leaves_no_send_queue_in_the_kernel() {
    let network = Network::start(2, |node| node.config.api.max_connections = 8);
    let node = &network.nodes[0];
    let ids: Vec<_> = (0..40).map(|index| node.publish([index; 65_536])).collect();
    let port_suffix = format!(":{:04X}", node.config.api.listen.port());
    // A socket that no process holds has inode 0.
    let count_orphaned_bytes = || -> usize {
        let table = std::fs::read_to_string("/proc/net/tcp").unwrap();
        let rows = table.lines().map(|line| line.split_whitespace().collect::<Vec<_>>());
        let orphans = rows.filter(|row| row[1].ends_with(&port_suffix) && row[9] == "0");
        orphans.map(|row| usize::from_str_radix(&row[4][..8], 16).unwrap().saturating_sub(1)).sum()
    };
    // The kernel accepts this whole response, and the client's FIN ends the connection's last request.
    let mut half_closed = send_request_head(node, 0, "GET /v1/deliveries?limit=3", 0);
    half_closed.shutdown(std::net::Shutdown::Write).unwrap();
    assert_eq!(read_status(&half_closed), 200);
    let mut streams = Vec::new();
    wait_until("four open streams", || {
        let socket = send_request_head(node, 0, "GET /v1/deliveries?follow=true", 0);
        streams.extend(Some(socket).filter(|socket| read_status(socket) == 200));
        streams.len() == 4
    });
    node.wait_for_status("/v1/deliveries?limit=0", 200);
    wait_until("the reset of a stalled subscriber", || streams.iter().any(|socket| socket.peer_addr().is_err()));
    assert_eq!(count_orphaned_bytes(), 0);
    let mut response = String::new();
    half_closed.read_to_string(&mut response).unwrap();
    assert!(response.contains(&ids[2]) && response.ends_with("0\r\n\r\n"));
}

#[test]
fn token_that_keeps_every_connection_busy_excludes_no_other_client() {
    let network = Network::start(2, |node| node.config.api.max_connections = 8);
    let node = &network.nodes[0];
    let token = node.read_token(READ_TOKEN_INDEX);
    let request = format!("GET /v1/token HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer {token}\r\n\r\n");
    let sockets = [(); 8].map(|()| send_request_head(node, READ_TOKEN_INDEX, "GET /v1/token", 0));
    std::thread::scope(|scope| {
        let client = scope.spawn(|| node.get("/livez").timeout(RESPONSE_TIMEOUT).expect_status(200));
        while !client.is_finished() {
            sockets.iter().for_each(|mut socket| drop(socket.write_all(request.as_bytes())));
            std::thread::sleep(Duration::from_millis(100));
        }
    });
}

#[test]
fn subscriber_that_reads_slowly_does_not_count_as_stalled() {
    let network = Network::start(2, |node| node.config.api.max_connections = 8);
    let node = &network.nodes[0];
    (0..16).for_each(|index| drop(node.publish([index; 65_536])));
    // A small receive buffer makes the kernel acknowledge each read.
    let mut socket = socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::STREAM, None).unwrap();
    socket.set_recv_buffer_size(2048).and_then(|()| socket.connect(&node.config.api.listen.into())).unwrap();
    write!(socket, "GET /v1/deliveries HTTP/1.0\r\nAuthorization: Bearer {}\r\n\r\n", node.read_token(0)).unwrap();
    let _idle_streams = [(); 3].map(|()| node.get("/v1/deliveries?follow=true&last=0").expect_status(200));
    for _ in 0..80 {
        socket.read_exact(&mut [0; 1000]).unwrap();
        std::thread::sleep(Duration::from_millis(100));
    }
    node.get("/v1/deliveries").expect_problem(429, "too_many_streams");
}

#[test]
fn request_head_is_limited_to_64_kib() {
    let network = Network::start(2, |_| {});
    for (size, expected_status) in [(60_000, 200), (66_000, 431), (100_000, 431)] {
        network.nodes[0].get("/v1/token").header("padding", "x".repeat(size)).expect_status(expected_status);
    }
}

#[test]
fn oversized_upload_gets_its_response_after_a_pause() {
    let network = Network::start(1, |_| {});
    let chunk = vec![0; 1 << 20];
    let mut socket = send_request_head(&network.nodes[0], 0, "POST /v1/messages", 16 * chunk.len());
    socket.write_all(&chunk).unwrap();
    // An unauthenticated connection is closed 2 s after its response.
    std::thread::sleep(Duration::from_secs(3));
    (1..16).for_each(|_| socket.write_all(&chunk).unwrap());
    assert_eq!(read_status(&socket), 413);
}
