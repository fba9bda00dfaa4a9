//! What clients see while the disk thread or the engine thread is blocked.

use std::time::{Duration, Instant};
use std::{io::Read, sync::Arc};

use bytes::Bytes;
use flate2::{Compression, read::GzEncoder};
use nuhaven_client::types::{Heartbeat, NodeState, Receipt, Status, StreamLine};
use nuhaven_node::{Hooks, files::read_roster};
use nuhaven_proto::engine::{Engine, Output, Protocol};
use nuhaven_proto::types::{Class, MemberId, Now, SendQueues};
use parking_lot::Mutex;
use reqwest::Method;

use crate::network::{Network, Node, RequestExt, wait_until};
use crate::outbox::{create_request, get_entry, start_recovering_node};

/// Blocks the engine thread while the test holds `lock`.
struct BlockingEngine {
    engine: Engine,
    lock: Arc<Mutex<()>>,
}

impl Protocol for BlockingEngine {
    fn handle_packet(&mut self, now: Now, peer: MemberId, class: Class, bytes: Bytes) {
        self.engine.handle_packet(now, peer, class, bytes);
    }

    fn poll_output(&mut self, now: Now, queues: &dyn SendQueues, output: &mut Output) {
        drop(self.lock.lock());
        self.engine.poll_output(now, queues, output);
    }

    fn next_deadline(&self) -> Duration {
        self.engine.next_deadline()
    }

    fn engine(&mut self) -> &mut Engine {
        &mut self.engine
    }
}

fn read_heartbeat(node: &Node) -> Heartbeat {
    let mut lines = node.get("/v1/deliveries?follow=true&last=0").read_lines();
    lines.find_map(|line| if let StreamLine::Heartbeat(heartbeat) = line { Some(heartbeat) } else { None }).unwrap()
}

fn wait_for_stall_report(node: &Node, expected_kind: &str) -> Status {
    wait_until("a heartbeat with a lag over 5 s", || {
        matches!(read_heartbeat(node), Heartbeat { state: NodeState::CutOff, lag_ms: 5001.. })
    });
    node.get("/readyz").expect_problem(503, expected_kind);
    let metrics = node.get("/metrics").expect_status(200).text().unwrap();
    assert!(metrics.contains(&format!("nuhaven_problem{{kind=\"{expected_kind}\"}} 1")), "{metrics}");
    let status: Status = node.get("/v1/status").expect_json(200);
    assert!(status.state == NodeState::CutOff && status.lag_ms > 5000, "{status:?}");
    status
}

#[test]
fn blocked_sync_is_reported_until_it_ends() {
    let network = Network::start(4, |_| {});
    let node = &network.nodes[0];
    let sync_guard = node.file_system.block_syncs();
    let id = network.nodes[1].publish("Route 9 is closed");
    wait_until("a backlog", || wait_for_stall_report(node, "disk_stalled").backlog_messages == 1);
    node.get("/livez").expect_status(200);

    drop(sync_guard);
    node.wait_for_delivery(&id);
    wait_until("a healthy heartbeat", || read_heartbeat(node) == Heartbeat { state: NodeState::Ready, lag_ms: 0 });
}

#[test]
fn reply_that_waits_for_a_blocked_read_does_not_block_the_server() {
    let network = Network::start(1, |node| node.config.retention.max_size_mib = 8);
    let node = &network.nodes[0];
    let id = node.publish("Route 9 is closed");
    // The indexes of the newest segments are in memory.
    // The log has each own payload twice.
    (0..24).for_each(|_| drop(node.publish([0; 65_536])));
    std::thread::scope(|scope| {
        let read_guard = node.file_system.block_reads(None);
        let reply = scope.spawn(|| node.post(&format!("/v1/messages?link={id}")).body("Detour").expect_status(201));
        for _ in 0..10 {
            std::thread::sleep(Duration::from_millis(100));
            node.get("/v1/status").timeout(Duration::from_secs(10)).expect_status(200);
        }
        assert!(!reply.is_finished(), "precondition: the link needs a read");
        drop(read_guard);
    });
}

#[test]
fn blocked_reads_of_old_records_do_not_delay_a_reply_to_a_new_one() {
    let network = Network::start(1, |node| node.config.retention.max_size_mib = 8);
    let node = &network.nodes[0];
    let old_id = publish_old_message(node);
    let _read_guard = node.file_system.block_reads(Some("replay"));
    (0..8).for_each(|_| abandon_read(node, &old_id));
    let request = node.post(&format!("/v1/messages?link={}", node.publish("new")));
    request.timeout(Duration::from_secs(20)).body("reply").expect_status(201);
}

/// Returns the id of a message that only a file has.
fn publish_old_message(node: &Node) -> String {
    let id = node.publish("old");
    (0..48).for_each(|_| drop(node.publish([0; 65_536])));
    id
}

/// Requests the message `id`, whose read must be blocked, and disconnects.
fn abandon_read(node: &Node, id: &str) {
    node.get(&format!("/v1/messages/{id}")).timeout(Duration::from_millis(200)).send().unwrap_err();
}

#[test]
fn blocked_reads_of_old_records_do_not_delay_requests_that_need_no_log_file() {
    let network = Network::start(1, |node| node.config.retention.max_size_mib = 8);
    let node = &network.nodes[0];
    let old_id = publish_old_message(node);
    let _read_guard = node.file_system.block_reads(Some("replay"));
    (0..16).for_each(|_| abandon_read(node, &old_id));

    let mut body = Vec::new();
    GzEncoder::new(&b"new"[..], Compression::fast()).read_to_end(&mut body).unwrap();
    let receipt: Receipt = node.post("/v1/messages").header("content-encoding", "gzip").body(body).expect_json(201);
    node.get(&format!("/v1/messages/{}", receipt.id)).expect_status(200);
    assert_eq!(get_entry(node, &receipt.outbox_id).receipt, receipt);
    node.post(&format!("/v1/messages?link={}", receipt.outbox_id)).body("reply").expect_status(201);

    let first = read_roster(&node.config.roster_file).unwrap();
    let second = first.create_successor(network.spec.derive_authority_seed(), |_| {}).unwrap();
    node.request(Method::PUT, "/v1/roster").body(second.encode()).expect_status(200);
    wait_until("the roster backup", || node.config.data_directory.with_added_extension("roster").exists());
}

#[test]
fn blocked_reads_of_old_records_do_not_delay_the_queue() {
    let mut network = Network::start(2, |node| node.config.retention.max_size_mib = 8);
    let old_id = publish_old_message(&network.nodes[0]);
    network.nodes.iter_mut().for_each(Node::stop);
    network.nodes[0].start();
    let node = &network.nodes[0];
    node.wait_for_status("/livez", 200);
    let _read_guard = node.file_system.block_reads(Some("replay"));
    (0..16).for_each(|_| abandon_read(node, &old_id));
    let receipt: Receipt = create_request(node, "queued", "").expect_json(202);
    assert_eq!(get_entry(node, &receipt.outbox_id).receipt, receipt);
}

#[test]
fn blocked_reads_of_old_records_are_reported_until_they_end() {
    let network = Network::start(1, |node| node.config.retention.max_size_mib = 8);
    let node = &network.nodes[0];
    let old_id = publish_old_message(node);
    let get_status = || node.get("/v1/status").expect_json::<Status>(200);
    std::thread::scope(|scope| {
        let _read_guard = node.file_system.block_reads(Some("replay"));
        let start_read = || scope.spawn(|| node.get(&format!("/v1/messages/{old_id}")).expect_status(200));
        start_read();
        wait_until("a problem", || {
            get_status().problems.iter().any(|problem| problem.detail.contains("client's read"))
        });
        // The other threads still serve reads.
        node.wait_for_status("/readyz", 200);
        (0..3).for_each(|_| drop(start_read()));
        wait_until("state cut_off", || get_status().state == NodeState::CutOff);
        node.get("/readyz").expect_problem(503, "disk_stalled");
    });
    node.wait_for_status("/readyz", 200);
    wait_until("the end of the problem", || get_status().problems.is_empty());
}

#[test]
fn long_searches_on_a_slow_disk_are_not_reported_as_a_stall() {
    let mut network = Network::start(1, |_| {});
    (0..100).for_each(|_| drop(network.nodes[0].publish([0; 20_000])));
    network.nodes[0].stop();
    network.start_stopped_nodes();
    let node = &network.nodes[0];
    node.wait_for_status("/readyz", 200);
    let sender = node.get("/v1/deliveries?last=1").read_deliveries().next().unwrap().sender;
    let path = format!("/v1/deliveries?sender={sender}&last=100&payload=false");
    node.file_system.delay_reads(Some("replay"), Duration::from_millis(100));
    std::thread::scope(|scope| {
        let searches = [(); 4].map(|()| scope.spawn(|| node.get(&path).read_deliveries().count()));
        // It exceeds the stall timeout of 5 s, and is less than the 10 s that the reads of one search take.
        let deadline = Instant::now() + Duration::from_secs(7);
        while Instant::now() < deadline {
            let status: Status = node.get("/v1/status").expect_json(200);
            assert!(status.problems.iter().all(|problem| problem.kind != "disk_stalled"), "{:?}", status.problems);
            assert_eq!(status.state, NodeState::Ready);
            std::thread::sleep(Duration::from_millis(100));
        }
        node.file_system.delay_reads(None, Duration::ZERO);
        assert_eq!(searches.map(|search| search.join().unwrap()), [100; 4]);
    });
}

#[test]
fn blocked_write_of_a_queued_update_is_reported_until_it_ends() {
    let network = start_recovering_node();
    let node = &network.nodes[0];
    node.wait_for_status("/livez", 200);
    let is_reported = || {
        let status: Status = node.get("/v1/status").expect_json(200);
        status.problems.iter().any(|problem| problem.kind == "disk_stalled")
    };
    std::thread::scope(|scope| {
        let _sync_guard = node.file_system.block_syncs();
        let publisher = scope.spawn(|| create_request(node, "queued", "").expect_status(202));
        wait_until("a problem", is_reported);
        assert!(!publisher.is_finished());
    });
    wait_until("the end of the problem", || !is_reported());
}

#[test]
fn slow_subscriber_that_waits_for_a_blocked_read_does_not_block_the_server() {
    let network = Network::start(1, |_| {});
    let node = &network.nodes[0];
    let mut lines = node.get("/v1/deliveries?follow=true").read_lines();
    assert!(matches!(lines.next(), Some(StreamLine::Heartbeat(_))));
    // They exceed the socket buffers and the cache of messages.
    let last_id = Vec::from_iter((0..800).map(|_| node.publish([0; 65_536]))).pop().unwrap();
    std::thread::scope(|scope| {
        let read_guard = node.file_system.block_reads(None);
        let subscriber =
            scope.spawn(move || lines.any(|line| matches!(line, StreamLine::Delivery(record) if record.id == last_id)));
        for _ in 0..10 {
            std::thread::sleep(Duration::from_millis(100));
            node.get("/metrics").timeout(Duration::from_secs(10)).expect_status(200);
        }
        assert!(!subscriber.is_finished(), "precondition: the stream needs a read");
        drop(read_guard);
        assert!(subscriber.join().unwrap());
    });
}

#[test]
fn first_stream_at_the_end_of_an_old_log_reads_no_file_on_the_server_thread() {
    let network = Network::start(1, |node| node.config.retention.max_size_mib = 8);
    let node = &network.nodes[0];
    (0..48).for_each(|_| drop(node.publish([0; 65_536])));
    let _read_guard = node.file_system.block_reads(Some("server"));
    let mut lines = node.get("/v1/deliveries?follow=true&last=0").timeout(Duration::from_secs(30)).read_lines();
    assert!(matches!(lines.next(), Some(StreamLine::Heartbeat(_))));
    let id = node.post("/v1/messages").body("new").timeout(Duration::from_secs(30)).expect_json::<Receipt>(201).id;
    assert!(lines.any(|line| matches!(line, StreamLine::Delivery(record) if record.id == id)));
}

#[test]
fn blocked_lookup_is_reported_until_it_ends() {
    let network = Network::start(4, |node| node.config.retention.max_size_mib = 8);
    let node = &network.nodes[0];
    let id = network.nodes[1].publish("Route 9 is open");
    (0..48).for_each(|_| node.wait_for_delivery(&network.nodes[1].publish([0; 65_536])));
    let read_guard = node.file_system.block_reads(Some("lookup"));
    let reply: Receipt = network.nodes[1].post(&format!("/v1/messages?link={id}")).body("Closed").expect_json(201);
    wait_for_stall_report(node, "disk_stalled");

    drop(read_guard);
    node.wait_for_delivery(&reply.id);
    node.wait_for_status("/readyz", 200);
}

#[test]
fn blocked_engine_thread_is_reported_until_it_continues() {
    let (mut network, lock) = (Network::create(4, |_| {}), Arc::new(Mutex::new(())));
    let engine_lock = lock.clone();
    network.nodes[0].start_with_hooks(|| Hooks {
        wrap_engine: Box::new(|engine| Box::new(BlockingEngine { engine, lock: engine_lock })),
        ..Hooks::default()
    });
    network.start_stopped_nodes();
    let (node, engine_guard) = (&network.nodes[0], lock.lock());
    let id = network.nodes[1].publish("Route 9 is closed");
    wait_for_stall_report(node, "engine_stalled");
    node.get("/livez").expect_problem(503, "engine_stalled");

    drop(engine_guard);
    node.wait_for_delivery(&id);
    node.wait_for_status("/readyz", 200);
}

/// Returns the response to `path`, whose reads are blocked while more than 8 MiB is published.
fn request_during_pruning(node: &Node, path: &str) -> reqwest::blocking::Response {
    let get_oldest_cursor = || node.get("/v1/status").expect_json::<Status>(200).storage.oldest_cursor;
    // Retention waits for the current state, which reads on the same threads. So it must be at the end of the log.
    node.wait_for_status("/v1/state", 200);
    std::thread::scope(|scope| {
        let read_guard = node.file_system.block_reads(Some("replay"));
        let response = scope.spawn(|| node.get(path).send().unwrap());
        std::thread::sleep(Duration::from_millis(500));
        assert!(!response.is_finished(), "precondition: the request needs a read");
        // The started read stays blocked, and those of the current state pass.
        node.file_system.delay_reads(Some("no thread"), Duration::ZERO);
        let oldest_cursor = get_oldest_cursor();
        (0..160).for_each(|_| drop(node.publish([1; 65_536])));
        wait_until("pruning", || get_oldest_cursor() != oldest_cursor);
        assert!(!response.is_finished(), "precondition: the request is still blocked after the pruning");
        drop(read_guard);
        response.join().unwrap()
    })
}

#[test]
fn filtered_page_reports_a_cursor_that_is_pruned_during_its_search() {
    let network = Network::start(1, |node| node.config.retention.max_size_mib = 8);
    let node = &network.nodes[0];
    publish_old_message(node);
    let cursor = node.get("/v1/status").expect_json::<Status>(200).storage.oldest_cursor;
    let path = format!("/v1/deliveries?sender=node-0000&payload=false&after={cursor}&before=end&last=1000");
    assert_eq!(request_during_pruning(node, &path).status(), 410);
}

#[test]
fn checkpoint_request_is_not_refused_during_pruning() {
    let network = Network::start(1, |node| node.config.retention.max_size_mib = 8);
    let node = &network.nodes[0];
    publish_old_message(node);
    assert_eq!(request_during_pruning(node, "/v1/checkpoint?last=45").status(), 200);
}
