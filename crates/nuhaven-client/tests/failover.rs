//! Retries and failover against scripted servers, which produce failures at exact byte positions.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures_util::{FutureExt, StreamExt};
use nuhaven_client::types::{BatchUpdate, Checkpoint, Delivery, Gap, Problem};
use nuhaven_client::{
    BatchOptions, Client, Error, Event, Filter, Publication, StateEvent, StreamOptions, Subscription,
    SubscriptionOptions,
};
use serde_json::json;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;

const TEST_TIMEOUT: Duration = Duration::from_secs(30);

enum Reply {
    /// Sends a status and a body, and closes the connection.
    Close(u16, String),
    /// Sends status 200 and a body, and keeps the connection open.
    Stall(String),
    /// Closes the connection without a response.
    Disconnect,
}

struct MockNode {
    client: Client,
    requests: Arc<Mutex<Vec<String>>>,
}

impl MockNode {
    /// Answers one connection with each of `replies`.
    async fn start(replies: Vec<Reply>) -> Self {
        let (node, listener) = Self::bind_listener().await;
        let requests = node.requests.clone();
        tokio::spawn(async move {
            let mut open_sockets = Vec::new();
            for reply in replies {
                let mut socket = listener.accept().await.unwrap().0;
                // A cancelled probe can close its connection before it has sent the request.
                while socket.peek(&mut [0]).await.unwrap_or(0) == 0 {
                    socket = listener.accept().await.unwrap().0;
                }
                let request = read_request(&mut socket).await;
                requests.lock().unwrap().push(request);
                let (status, body) = match &reply {
                    Reply::Close(status, body) => (*status, body),
                    Reply::Stall(body) => (200, body),
                    Reply::Disconnect => continue,
                };
                let response =
                    format!("HTTP/1.1 {status} \r\nconnection: close\r\nnuhaven-cursor: start\r\n\r\n{body}");
                socket.write_all(response.as_bytes()).await.unwrap();
                open_sockets.extend(matches!(reply, Reply::Stall(_)).then_some(socket));
            }
            std::future::pending::<()>().await;
        });
        node
    }

    /// Repeats `heartbeat` on each stream, and answers every other request with `status`.
    async fn start_with_heartbeats(heartbeat: String, status: String) -> Self {
        let (node, listener) = Self::bind_listener().await;
        let requests = node.requests.clone();
        tokio::spawn(async move {
            while let Ok((mut socket, _)) = listener.accept().await {
                let (requests, heartbeat, status) = (requests.clone(), heartbeat.clone(), status.clone());
                tokio::spawn(async move {
                    if socket.peek(&mut [0]).await? == 0 {
                        return Ok(());
                    }
                    let request = read_request(&mut socket).await;
                    requests.lock().unwrap().push(request.clone());
                    socket.write_all(b"HTTP/1.1 200 \r\nconnection: close\r\n\r\n").await?;
                    if !request.starts_with("POST") {
                        return socket.write_all(status.as_bytes()).await;
                    }
                    loop {
                        socket.write_all(heartbeat.as_bytes()).await?;
                        tokio::time::sleep(Duration::from_millis(50)).await;
                    }
                });
            }
        });
        node
    }

    async fn bind_listener() -> (Self, TcpListener) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client = Client::new(&format!("http://{}", listener.local_addr().unwrap()), "token").unwrap();
        (Self { client, requests: Arc::default() }, listener)
    }

    fn get_requests(&self) -> Vec<String> {
        self.requests.lock().unwrap().clone()
    }
}

async fn read_request(socket: &mut TcpStream) -> String {
    let (mut reader, mut request) = (BufReader::new(socket), String::new());
    while !request.ends_with("\r\n\r\n") {
        assert_ne!(reader.read_line(&mut request).await.unwrap(), 0);
    }
    let body_size = find_header(&request, "content-length: ").map_or(0, |size| size.parse().unwrap());
    reader.take(body_size).read_to_string(&mut request).await.unwrap();
    request
}

fn find_header<'a>(request: &'a str, prefix: &str) -> Option<&'a str> {
    request.lines().find_map(|line| line.strip_prefix(prefix))
}

fn format_deliveries(seqs: &[u64]) -> String {
    seqs.iter().map(|&seq| serde_json::to_string(&Delivery { seq, ..Delivery::default() }).unwrap() + "\n").collect()
}

fn create_refusal(status: u16) -> Reply {
    Reply::Close(status, serde_json::to_string(&Problem { status, ..Problem::default() }).unwrap())
}

fn create_healthy_status() -> Reply {
    Reply::Close(200, format_status(1))
}

fn format_status(roster_version: u16) -> String {
    let status = json!({
        "name": "", "member_id": 1, "federation": "", "version": "", "state": "ready", "lag_ms": 0,
        "backlog_messages": 0, "uptime_seconds": 0, "roster_version": roster_version, "member_count": 2,
        "evidence_count": 0,
        "sample": {"size": 2, "responsive": 2, "required": 2, "subscribers": 1},
        "buffers": {"outbox_messages": 0, "outbox_bytes": 0, "tracked_messages": 0, "cache_bytes": 0},
        "storage": {"disk_bytes": 0, "oldest_cursor": "", "end_cursor": ""},
    });
    status.to_string()
}

/// The subscription has seen `seq` 0 of sender 0.
fn create_subscription(nodes: &[&MockNode], silence_timeout: Duration) -> Subscription {
    let mut checkpoint = Checkpoint::default();
    checkpoint.advance(0, 0);
    let clients = nodes.iter().map(|node| node.client.clone()).collect();
    Subscription::new(clients, checkpoint, SubscriptionOptions { silence_timeout, ..Default::default() })
}

/// Cancels `next_event` every millisecond, which must neither lose an event nor postpone a timeout.
async fn collect_seqs(subscription: &mut Subscription, count: usize) -> Result<Vec<u64>, Error> {
    let collection = async {
        let mut seqs = Vec::new();
        while seqs.len() < count {
            let event = timeout(Duration::from_millis(1), subscription.next_event()).await.ok().transpose()?;
            if let Some(Event::Delivery(delivery)) = event {
                seqs.push(delivery.seq);
            }
        }
        Ok(seqs)
    };
    timeout(TEST_TIMEOUT, collection).await.unwrap()
}

#[tokio::test]
async fn resumes_after_truncated_record_and_skips_repeats() {
    let body = format_deliveries(&[1, 2, 3]);
    let first = MockNode::start(vec![Reply::Close(200, body[..body.len() - 9].into())]).await;
    let second = MockNode::start(vec![Reply::Stall(format_deliveries(&[2, 3, 4]))]).await;
    let mut subscription = create_subscription(&[&first, &second], TEST_TIMEOUT);
    assert_eq!(collect_seqs(&mut subscription, 4).await.unwrap(), [1, 2, 3, 4]);
    assert!(second.get_requests()[0].ends_with(r#"{"last_seen":[{"sender_id":0,"seq":"2"}]}"#));
}

#[tokio::test]
async fn fails_over_from_silent_node() {
    let first = MockNode::start(vec![Reply::Stall(format_deliveries(&[1]))]).await;
    let second = MockNode::start(vec![Reply::Stall(format_deliveries(&[1, 2]))]).await;
    let mut subscription = create_subscription(&[&first, &second], Duration::from_secs(1));
    assert_eq!(collect_seqs(&mut subscription, 2).await.unwrap(), [1, 2]);
}

#[tokio::test]
async fn fails_over_from_node_that_is_not_healthy() {
    for (state, lag_ms) in [("cut_off", 0), ("recovering", 0), ("ready", 60_000)] {
        let heartbeat = json!({"heartbeat": {"state": state, "lag_ms": lag_ms}});
        let first = MockNode::start(vec![Reply::Stall(format!("{}{heartbeat}\n", format_deliveries(&[1])))]).await;
        let silent = MockNode::start(vec![]).await;
        let healthy = MockNode::start(vec![create_healthy_status(), Reply::Stall(format_deliveries(&[2]))]).await;
        let mut subscription = create_subscription(&[&first, &silent, &healthy], 2 * TEST_TIMEOUT);
        assert_eq!(collect_seqs(&mut subscription, 2).await.unwrap(), [1, 2], "state {state}");
    }
}

#[tokio::test]
async fn pruned_checkpoint_fails_only_if_every_node_refuses_it() {
    let first = MockNode::start(vec![create_refusal(410), create_refusal(410)]).await;
    let second = MockNode::start(vec![Reply::Close(200, format_deliveries(&[1])), create_refusal(410)]).await;
    let mut subscription = create_subscription(&[&first, &second], TEST_TIMEOUT);
    assert_eq!(collect_seqs(&mut subscription, 1).await.unwrap(), [1]);
    assert_eq!(collect_seqs(&mut subscription, 1).await.unwrap_err().problem().unwrap().status, 410);
    assert_eq!((first.get_requests().len(), second.get_requests().len()), (2, 2));
}

#[tokio::test]
async fn publish_retries_transient_errors_with_one_idempotency_key() {
    let receipt = json!({"id": "id", "sender": "sender", "seq": "7", "state": "saved"}).to_string();
    let replies = vec![Reply::Disconnect, create_refusal(503), create_refusal(429), Reply::Close(201, receipt)];
    let node = MockNode::start(replies).await;
    assert_eq!(node.client.publish_with_retry(&Publication::new("payload")).await.unwrap().seq, 7);
    let requests = node.get_requests();
    let keys: Vec<_> = requests.iter().map(|request| find_header(request, "idempotency-key: ").unwrap()).collect();
    assert_eq!(keys, [keys[0]; 4]);
    let find_first_attempt =
        |request: &String| Some(request.split_once("first_attempt=")?.1.split_once('Z')?.0.to_owned());
    let times: Vec<_> = requests.iter().map(find_first_attempt).collect();
    assert!(times[0].is_none() && times[1].is_some() && times[2..].iter().all(|time| *time == times[1]), "{times:?}");
}

#[tokio::test]
async fn publish_does_not_retry_permanent_error() {
    let node = MockNode::start(vec![create_refusal(422), create_refusal(400)]).await;
    let error = node.client.publish_with_retry(&Publication::new("payload")).await.unwrap_err();
    assert_eq!(error.problem().unwrap().status, 422);
}

#[tokio::test]
async fn refusal_after_a_lost_response_has_an_unknown_outcome() {
    for (first_reply, expected) in [
        (Reply::Disconnect, true),
        (create_refusal(500), true),
        (create_refusal(503), true),
        (create_node_unavailable(), false),
    ] {
        let node = MockNode::start(vec![first_reply, create_refusal(401)]).await;
        let error = node.client.publish_with_retry(&Publication::new("payload")).await.unwrap_err();
        assert_eq!((error.is_outcome_unknown(), error.problem().is_none()), (expected, expected), "{error}");
        if let Error::OutcomeUnknown { idempotency_key, .. } = error {
            assert_eq!(find_header(&node.get_requests()[0], "idempotency-key: "), Some(&*idempotency_key));
        }
    }
}

fn format_heartbeat(state: &str, lag_ms: u64) -> String {
    json!({"heartbeat": {"state": state, "lag_ms": lag_ms}}).to_string() + "\n"
}

#[tokio::test]
async fn error_line_is_not_a_refusal() {
    let error_line = json!({"error": Problem { status: 410, ..Problem::default() }}).to_string() + "\n";
    let node = MockNode::start(vec![Reply::Close(200, error_line), Reply::Stall(format_deliveries(&[1]))]).await;
    assert_eq!(collect_seqs(&mut create_subscription(&[&node], TEST_TIMEOUT), 1).await.unwrap(), [1]);
}

#[tokio::test]
async fn probe_skips_a_healthy_node_that_has_refused_the_checkpoint() {
    let create_heartbeat = |_| Reply::Stall(format_heartbeat("cut_off", 0));
    let cut_off = MockNode::start((0..10).map(create_heartbeat).collect()).await;
    let refusing = MockNode::start(vec![create_healthy_status(), create_refusal(410), create_healthy_status()]).await;
    let mut subscription = create_subscription(&[&cut_off, &refusing], TEST_TIMEOUT);
    assert_no_event_after_heartbeats(&mut subscription, 2).await;
    assert_eq!(refusing.get_requests().len(), 2);
}

#[tokio::test]
async fn wait_for_the_checkpoint_is_not_restarted_once_every_node_was_tried() {
    // A probe may or may not request the status of the current node before another node has answered.
    let create_replies = || [Reply::Stall(format_heartbeat("ready", 6000)), create_healthy_status()];
    let first = MockNode::start(create_replies().into_iter().chain([create_healthy_status()]).collect()).await;
    let second = MockNode::start([create_healthy_status()].into_iter().chain(create_replies()).collect()).await;
    let mut subscription = create_subscription(&[&first, &second], TEST_TIMEOUT);
    assert_no_event_after_heartbeats(&mut subscription, 2).await;
}

async fn assert_no_event_after_heartbeats(subscription: &mut Subscription, heartbeat_count: usize) {
    for _ in 0..heartbeat_count {
        while !matches!(subscription.next_event().await.unwrap(), Event::Heartbeat(_)) {}
    }
    let event = timeout(Duration::from_secs(1), subscription.next_event()).await;
    assert!(event.is_err(), "{event:?}");
}

#[tokio::test]
async fn gap_is_not_accepted_after_one_failure_of_a_node_that_retains_the_messages() {
    for failure in [Reply::Close(200, format_deliveries(&[1])), Reply::Close(200, String::new()), create_refusal(429)] {
        let pruned = MockNode::start(vec![create_refusal(410), create_refusal(410)]).await;
        let retaining = MockNode::start(vec![failure, Reply::Stall(format_deliveries(&[1, 2]))]).await;
        let mut checkpoint = Checkpoint::default();
        checkpoint.advance(0, 0);
        let options = SubscriptionOptions { accept_gap: true, silence_timeout: TEST_TIMEOUT, ..Default::default() };
        let mut subscription = Subscription::new(vec![pruned.client.clone(), retaining.client], checkpoint, options);
        assert_eq!(collect_seqs(&mut subscription, 2).await.unwrap(), [1, 2]);
        let requests = pruned.get_requests();
        assert!(requests.iter().all(|request| request.contains("accept_gap=false")), "{requests:?}");
    }
}

#[tokio::test]
async fn not_found_response_of_a_proxy_is_retried() {
    let create_not_found = || Reply::Close(404, "no route".into());
    let receipt = json!({"id": "id", "sender": "sender", "seq": "7", "state": "saved"}).to_string();
    let node = MockNode::start(vec![create_not_found(), Reply::Close(201, receipt)]).await;
    assert_eq!(node.client.publish_with_retry(&Publication::new("payload")).await.unwrap().seq, 7);

    let [first, second] = [1, 2].map(|seq| Reply::Close(200, format_deliveries(&[seq])));
    let node = MockNode::start(vec![create_not_found(), first, create_not_found(), second]).await;
    // Before the first stream, the URL may be wrong.
    collect_seqs(&mut create_subscription(&[&node], TEST_TIMEOUT), 1).await.unwrap_err();
    assert_eq!(collect_seqs(&mut create_subscription(&[&node], TEST_TIMEOUT), 2).await.unwrap(), [1, 2]);
}

/// The response to the request that precedes the acceptance of a gap: the node has pruned `0..=pruned_seq`.
fn create_oldest_checkpoint(pruned_seq: u64) -> Reply {
    let mut oldest = nuhaven_client::types::LogEnd { cursor: String::new(), checkpoint: Checkpoint::default() };
    oldest.checkpoint.advance(0, pruned_seq);
    Reply::Close(200, serde_json::to_string(&oldest).unwrap())
}

/// Unlike a proxy, a node gives every refusal a code.
fn create_node_unavailable() -> Reply {
    let problem = Problem { status: 503, code: "recovering".into(), ..Problem::default() };
    Reply::Close(503, serde_json::to_string(&problem).unwrap())
}

fn subscribe_accepting_gaps(nodes: [&MockNode; 2]) -> Subscription {
    let mut checkpoint = Checkpoint::default();
    checkpoint.advance(0, 0);
    let options = SubscriptionOptions { accept_gap: true, silence_timeout: TEST_TIMEOUT, ..Default::default() };
    Subscription::new(nodes.map(|node| node.client.clone()).into(), checkpoint, options)
}

#[tokio::test]
async fn larger_gap_is_not_accepted_after_one_503_of_the_node_with_the_smallest() {
    for before_failure in [vec![], vec![create_oldest_checkpoint(1)]] {
        let create_round = |pruned_seq| vec![create_refusal(410), create_oldest_checkpoint(pruned_seq)];
        let shorter = MockNode::start((0..3).flat_map(|_| create_round(9)).collect()).await;
        let mut replies = vec![create_refusal(410)];
        replies.extend(before_failure.into_iter().chain([create_node_unavailable()]).chain(create_round(1)));
        replies.push(Reply::Stall(format_deliveries(&[2])));
        let longer = MockNode::start(replies).await;
        assert_eq!(collect_seqs(&mut subscribe_accepting_gaps([&shorter, &longer]), 1).await.unwrap(), [2]);
        let requests = shorter.get_requests();
        assert!(!requests.iter().any(|request| request.contains("accept_gap=true")), "{requests:?}");
    }
}

#[tokio::test]
async fn gap_is_not_accepted_while_a_recovering_node_may_get_the_messages() {
    // The probe asks the first node, which is healthy, only after it has forgotten that it has tried it.
    let replies = vec![create_refusal(410), create_healthy_status(), create_refusal(410)];
    let pruned = MockNode::start(replies).await;
    let recovering = MockNode::start_with_heartbeats(format_heartbeat("recovering", 0), String::new()).await;
    let mut subscription = subscribe_accepting_gaps([&pruned, &recovering]);
    while pruned.get_requests().len() < 3 {
        subscription.next_event().await.unwrap();
    }
    let request = &pruned.get_requests()[2];
    assert!(request.starts_with("POST") && request.contains("accept_gap=false"), "{request}");
}

/// The node is healthy, has a problem of `problem_kind`, and its streams have waited for `lag_ms`.
async fn start_waiting_node(problem_kind: &str, lag_ms: u64) -> MockNode {
    let mut status: serde_json::Value = serde_json::from_str(&format_status(1)).unwrap();
    status["problems"] = json!([{"kind": problem_kind, "detail": ""}]);
    MockNode::start_with_heartbeats(format_heartbeat("ready", lag_ms), status.to_string()).await
}

#[tokio::test]
async fn gap_is_accepted_only_after_a_timeout_at_a_node_that_waits_for_a_damaged_record() {
    for (problem_kind, lag_ms, accepts_gap) in
        [("damaged_messages", 30_000, true), ("damaged_messages", 29_000, false), ("disk_space_low", 60_000, false)]
    {
        let replies = vec![create_refusal(410), create_oldest_checkpoint(1), Reply::Stall(format_deliveries(&[2]))];
        let (pruned, waiting) = (MockNode::start(replies).await, start_waiting_node(problem_kind, lag_ms).await);
        let mut subscription = subscribe_accepting_gaps([&pruned, &waiting]);
        if accepts_gap {
            assert_eq!(collect_seqs(&mut subscription, 1).await.unwrap(), [2]);
            assert!(pruned.get_requests()[2].contains("accept_gap=true"));
        } else {
            while waiting.get_requests().len() < 10 {
                subscription.next_event().await.unwrap();
            }
            assert_eq!(pruned.get_requests().len(), 1);
        }
    }
}

#[tokio::test]
async fn node_that_has_failed_once_is_tried_again_during_the_wait_for_a_damaged_record() {
    let replies = vec![Reply::Disconnect, create_healthy_status(), Reply::Stall(format_deliveries(&[1]))];
    let (failing, waiting) = (MockNode::start(replies).await, start_waiting_node("damaged_messages", 30_000).await);
    assert_eq!(collect_seqs(&mut create_subscription(&[&failing, &waiting], TEST_TIMEOUT), 1).await.unwrap(), [1]);
}

#[tokio::test]
async fn gap_is_accepted_while_the_proxy_of_another_node_answers_503() {
    let replies = vec![create_refusal(410), create_oldest_checkpoint(1), Reply::Stall(format_deliveries(&[2]))];
    let pruned = MockNode::start(replies).await;
    let proxy = MockNode::start(vec![Reply::Close(503, "no server is available".into())]).await;
    assert_eq!(collect_seqs(&mut subscribe_accepting_gaps([&pruned, &proxy]), 1).await.unwrap(), [2]);
    assert!(pruned.get_requests()[2].contains("accept_gap=true"));
}

#[tokio::test]
async fn gap_is_not_accepted_after_one_503_of_a_node_that_retains_the_messages() {
    let pruned = MockNode::start(vec![create_refusal(410), create_oldest_checkpoint(1), create_refusal(410)]).await;
    let retaining = MockNode::start(vec![create_node_unavailable(), Reply::Stall(format_deliveries(&[1, 2]))]).await;
    let mut subscription = subscribe_accepting_gaps([&pruned, &retaining]);
    assert_eq!(collect_seqs(&mut subscription, 2).await.unwrap(), [1, 2]);
    let requests = pruned.get_requests();
    assert!(!requests.iter().any(|request| request.contains("accept_gap=true")), "{requests:?}");
}

fn format_gap(first_seq: u64, last_seq: u64) -> String {
    let gap = Gap { cursor: "cursor".into(), sender: "sender".into(), sender_id: 0, first_seq, last_seq };
    json!({ "gap": gap }).to_string() + "\n"
}

#[tokio::test]
async fn recorded_gap_is_returned_without_a_request_to_another_node() {
    let first = MockNode::start(vec![Reply::Stall(format_gap(1, 2) + &format_deliveries(&[3]))]).await;
    let second = MockNode::start(vec![create_healthy_status()]).await;
    let mut subscription = create_subscription(&[&first, &second], TEST_TIMEOUT);
    assert!(matches!(subscription.next_event().await, Ok(Event::Connected { .. })));
    assert!(matches!(subscription.next_event().await, Ok(Event::Gap(Gap { first_seq: 1, last_seq: 2, .. }))));
    assert!(subscription.checkpoint().contains(0, 2));
    assert_eq!(collect_seqs(&mut subscription, 1).await.unwrap(), [3]);
    assert_eq!(second.get_requests(), [""; 0]);
}

#[tokio::test]
async fn checkpoint_of_a_filtered_subscription_refuses_a_wider_filter() {
    let node = MockNode::start(vec![Reply::Stall(format_deliveries(&[1]))]).await;
    let checkpoint = create_subscription(&[&node], TEST_TIMEOUT).checkpoint().clone();
    let filter = Filter { senders: vec!["roads".into()], ..Filter::default() };
    let options = SubscriptionOptions { filter, ..Default::default() };
    let mut filtered = Subscription::new(vec![node.client.clone()], checkpoint, options);
    assert_eq!(collect_seqs(&mut filtered, 1).await.unwrap(), [1]);
    let mut unfiltered =
        Subscription::new(vec![node.client.clone()], filtered.checkpoint().clone(), Default::default());
    assert!(matches!(unfiltered.next_event().await, Err(Error::InvalidArgument(_))));
}

#[tokio::test]
async fn streams_that_every_node_ends_with_410_fail_or_accept_the_gap() {
    let problem = Problem { status: 410, code: "pruned".into(), ..Problem::default() };
    let create_refusal =
        || Reply::Close(200, format!("{}{}\n", format_heartbeat("ready", 0), json!({"error": problem})));
    let first = MockNode::start(vec![create_refusal()]).await;
    let second = MockNode::start(vec![create_refusal()]).await;
    let error = collect_seqs(&mut create_subscription(&[&first, &second], TEST_TIMEOUT), 1).await.unwrap_err();
    assert_eq!(error.problem().unwrap().status, 410);

    let stream = Reply::Stall(format_deliveries(&[2]));
    let first = MockNode::start(vec![create_refusal(), create_oldest_checkpoint(1), stream]).await;
    let second = MockNode::start(vec![create_refusal(), create_oldest_checkpoint(1)]).await;
    assert_eq!(collect_seqs(&mut subscribe_accepting_gaps([&first, &second]), 1).await.unwrap(), [2]);
    assert!(first.get_requests()[2].contains("accept_gap=true"));
}

#[tokio::test]
async fn cancellation_at_every_step_leaves_the_checkpoint_at_the_returned_records() {
    let body =
        format_deliveries(&[1, 2]) + &format_gap(3, 4) + &format_heartbeat("ready", 0) + &format_deliveries(&[5]);
    // The first node fails before, at and after the end of each line.
    for size in
        (0..body.len()).filter(|&index| body[index.saturating_sub(1)..].bytes().take(3).any(|byte| byte == b'\n'))
    {
        let first = MockNode::start(vec![Reply::Close(200, body[..size].into())]).await;
        let second = MockNode::start(vec![Reply::Stall(body.clone())]).await;
        let (mut subscription, mut seqs) = (create_subscription(&[&first, &second], TEST_TIMEOUT), vec![0]);
        while seqs.last() != Some(&5) {
            match subscription.next_event().now_or_never().transpose().unwrap() {
                Some(Event::Delivery(delivery)) => seqs.push(delivery.seq),
                Some(Event::Gap(gap)) => seqs.extend(gap.first_seq..=gap.last_seq),
                _ => tokio::task::yield_now().await,
            }
            assert_eq!(subscription.checkpoint().get_last_seq(0, 0), seqs.last().copied(), "size {size}");
        }
        assert_eq!(seqs, [0, 1, 2, 3, 4, 5], "size {size}");
    }
}

#[tokio::test]
async fn refusal_of_an_update_with_first_attempt_has_an_unknown_outcome() {
    let first_attempt = Some("2027-01-01T00:00:00Z".to_owned());
    let node = MockNode::start(vec![create_refusal(401), create_refusal(401)]).await;
    let publication = Publication { first_attempt: first_attempt.clone(), ..Publication::new("payload") };
    assert!(node.client.publish_with_retry(&publication).await.unwrap_err().is_outcome_unknown());
    let mut updates = [BatchUpdate::default(), BatchUpdate { first_attempt, ..BatchUpdate::default() }];
    let error = node.client.publish_batch(&mut updates, BatchOptions::default()).await.unwrap_err();
    assert!(error.cause.is_outcome_unknown());
}

/// It takes 34 s, which is the least time that a large request gets.
#[tokio::test]
async fn batch_whose_connection_stalls_continues_in_smaller_requests() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = Client::new(&format!("http://{}", listener.local_addr().unwrap()), "token").unwrap();
    let line_counts = Arc::new(Mutex::new(Vec::new()));
    let recorded_counts = line_counts.clone();
    tokio::spawn(async move {
        let mut stalled_sockets = Vec::new();
        while let Ok((mut socket, _)) = listener.accept().await {
            let request = read_request(&mut socket).await;
            let mut body = "{}".to_owned();
            if request.starts_with("POST") {
                let line_count = request.matches("idempotency_key").count();
                recorded_counts.lock().unwrap().push(line_count);
                if stalled_sockets.is_empty() {
                    stalled_sockets.push(socket);
                    continue;
                }
                body = format!("{}\n", json!({"id": "id", "sender": "sender", "state": "saved"})).repeat(line_count);
            }
            _ = socket.write_all(format!("HTTP/1.1 200 \r\nconnection: close\r\n\r\n{body}").as_bytes()).await;
        }
    });
    let mut updates = vec![BatchUpdate { payload: vec![0; 60_000].into(), ..BatchUpdate::default() }; 100];
    let options = BatchOptions { timeout: Duration::from_millis(500), ..BatchOptions::default() };
    let receipts = timeout(10 * TEST_TIMEOUT, client.publish_batch(&mut updates, options)).await.unwrap().unwrap();
    let line_counts = line_counts.lock().unwrap();
    assert!(receipts.len() == 100 && line_counts[..2] == [100, 1] && line_counts.len() < 20, "{line_counts:?}");
}

#[tokio::test]
async fn oversized_problem_document_is_replaced_by_its_status() {
    let problem = Problem { status: 503, detail: "x".repeat(130 << 10), ..Problem::default() };
    let node = MockNode::start(vec![Reply::Close(503, json!(problem).to_string())]).await;
    assert_eq!(node.client.get_status().await.unwrap_err().to_string(), "Service Unavailable (HTTP 503)");
}

/// Answers as release 0.9.0 does: a revocation changes the roster version and the state, but ends no stream.
async fn serve_state_of_release_0_9_0(mut socket: TcpStream, entry: Delivery, is_revoked: bool) -> std::io::Result<()> {
    let request = read_request(&mut socket).await;
    socket
        .write_all(b"HTTP/1.1 200 \r\nconnection: close\r\nnuhaven-cursor: end\r\nnuhaven-end-cursor: end\r\n\r\n")
        .await?;
    match request.split([' ', '?']).nth(1).unwrap() {
        "/v1/status" => socket.write_all(format_status(1 + u16::from(is_revoked)).as_bytes()).await,
        "/v1/state" if is_revoked => Ok(()),
        "/v1/state" => socket.write_all(format!("{}\n", json!(entry)).as_bytes()).await,
        "/v1/deliveries" => loop {
            socket.write_all(b"{\"heartbeat\":{\"state\":\"ready\",\"lag_ms\":0}}\n").await?;
            tokio::time::sleep(Duration::from_millis(100)).await;
        },
        path => panic!("unexpected path {path}"),
    }
}

#[tokio::test]
async fn state_follower_removes_the_entries_of_a_revoked_sender_at_a_node_of_release_0_9_0() {
    let mut entry = Delivery::default();
    entry.attributes.subject = Some("road/9".to_owned());
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = Client::new(&format!("http://{}", listener.local_addr().unwrap()), "token").unwrap();
    let is_revoked = Arc::new(AtomicBool::new(false));
    let (served_entry, shared_is_revoked) = (entry.clone(), is_revoked.clone());
    tokio::spawn(async move {
        loop {
            let socket = listener.accept().await.unwrap().0;
            let is_revoked = shared_is_revoked.load(Ordering::Relaxed);
            tokio::spawn(serve_state_of_release_0_9_0(socket, served_entry.clone(), is_revoked));
        }
    });
    let events = client.follow_state(StreamOptions::default()).map(Result::unwrap);
    let mut changes = events.filter(|event| std::future::ready(!matches!(event, StateEvent::Health(_))));
    let mut read_change = async || timeout(TEST_TIMEOUT, changes.next()).await.expect("a change of the state").unwrap();
    assert!(matches!(read_change().await, StateEvent::Record(record) if record == entry));
    is_revoked.store(true, Ordering::Relaxed);
    assert!(matches!(read_change().await, StateEvent::Removal(record) if record.attributes == entry.attributes));
}
