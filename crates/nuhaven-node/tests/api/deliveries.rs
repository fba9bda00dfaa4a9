//! Delivery streams, cursors and checkpoints.

use nuhaven_client::types::{CURSOR_HEADER, Checkpoint, LogEnd, NodeState, StreamLine};

use crate::network::{Network, Node, RequestExt};

#[test]
fn parameters_select_the_records() {
    let network = Network::start(2, |_| {});
    let node = &network.nodes[0];
    assert!(node.get("/v1/deliveries").read_ids().is_empty());
    let ids = ["a", "b", "c", "d"].map(|payload| node.publish(payload));
    let list = |query: &str| node.get(&format!("/v1/deliveries?{query}"));
    let records: Vec<_> = list("payload=false").read_deliveries().collect();
    assert!(records.iter().all(|record| record.payload.is_none() && record.size == 1));
    assert_eq!(records[1].prev.as_ref(), Some(&ids[0]));
    assert_eq!(list(&format!("after={}&limit=2", records[0].cursor)).read_ids(), ids[1..3]);
    assert_eq!(list("last=1").read_ids(), ids[3..]);
    assert_eq!(list("last=99").read_ids(), ids);
    assert!(list("limit=0").read_ids().is_empty());
    assert_eq!(list("last=0").expect_status(200).headers()[CURSOR_HEADER], records[3].cursor);
    list("after=xyz").expect_problem(400, "malformed_cursor");
    list("follow=yes").expect_problem(400, r#"follow "yes""#);
    list("after=xyz&last=1").expect_problem(400, "mutually exclusive");

    let request = list("last=99&payload=false").header("accept", "text/event-stream");
    let events = request.header("last-event-id", &records[2].cursor).expect_status(200);
    assert_eq!(events.headers()["content-type"], "text/event-stream");
    let expected = format!("id: {}\ndata: {}\n\n", records[3].cursor, serde_json::to_string(&records[3]).unwrap());
    assert_eq!(events.text().unwrap(), expected);
}

#[test]
fn followers_get_every_record_in_their_format_although_none_reads() {
    let network = Network::start(2, |_| {});
    let node = &network.nodes[0];
    let followers = [(true, 150), (false, 150), (true, 150), (false, 7)].map(|(payload, limit)| {
        let request = node.get(&format!("/v1/deliveries?follow=true&payload={payload}&limit={limit}"));
        (payload, limit, request.read_deliveries())
    });
    // 13 MB of base64 exceeds the socket buffers.
    let ids: Vec<_> = (0..150).map(|index| node.publish([index; 65_536])).collect();
    for (payload, limit, records) in followers {
        let records = records.inspect(|record| assert_eq!(record.payload.is_some(), payload));
        assert_eq!(records.map(|record| record.id).collect::<Vec<_>>(), ids[..limit]);
    }
}

#[test]
fn follower_sees_state_changes_and_shutdown() {
    let mut network = Network::start(2, |_| {});
    let mut lines = network.nodes[0].get("/v1/deliveries?follow=true").read_lines().take(30);
    let mut reaches_state =
        |state| lines.any(|line| matches!(line, StreamLine::Heartbeat(beat) if beat.state == state));
    assert!(reaches_state(NodeState::Ready));
    network.nodes[1].stop();
    assert!(reaches_state(NodeState::CutOff));
    network.nodes[0].stop();
    assert!(matches!(lines.last(), Some(StreamLine::Error(problem)) if problem.code == "shutting_down"));
}

#[test]
fn checkpoint_resumes_where_a_cursor_is_refused() {
    let mut network = Network::start(6, |_| {});
    let ids: Vec<_> = (0..12).map(|index| network.nodes[index % 3].publish("update")).collect();
    let mut checkpoint = Checkpoint::default();
    let seen: Vec<_> = network.nodes[0].get("/v1/deliveries?follow=true&limit=7").read_deliveries().collect();
    // Without sender 1, the unseen records are interleaved with the seen ones.
    let seen: Vec<_> = seen.into_iter().filter(|record| record.sender_id != 1).collect();
    seen.iter().for_each(|record| checkpoint.advance(record.sender_id, record.seq));
    let mut expected: Vec<_> = ids.into_iter().filter(|id| seen.iter().all(|record| record.id != *id)).collect();
    for node in &network.nodes {
        expected.iter().for_each(|id| node.wait_for_delivery(id));
    }

    // Node 0 opens its stream with an empty log, behind the checkpoint.
    network.nodes.iter_mut().for_each(|node| node.stop());
    network.nodes[0].file_system.remove_all_files();
    let query = format!("follow=true&limit={}", expected.len() + 1);
    let streams = [0, 4].map(|index| {
        let node = &mut network.nodes[index];
        node.start();
        let problem = node.get(&format!("/v1/deliveries?after={}", seen[0].cursor)).expect_problem(409, "checkpoint");
        node.get(&format!("/v1/deliveries?after={}", problem.oldest_cursor.unwrap())).expect_status(200);
        node.resume(&checkpoint, &query).read_deliveries()
    });
    network.start_stopped_nodes();
    expected.push(network.nodes[0].publish("after the disk loss"));
    expected.sort();
    for stream in streams {
        let mut actual: Vec<_> = stream.map(|record| record.id).collect();
        actual.sort();
        assert_eq!(actual, expected);
    }
}

#[test]
fn checkpoint_of_a_position_is_equivalent_to_its_cursor() {
    let network = Network::start(2, |_| {});
    let node = &network.nodes[0];
    let ids = [0, 0, 1, 0, 1].map(|sender| {
        let id = network.nodes[sender].publish("update");
        node.wait_for_delivery(&id);
        id
    });
    for last in 0..=6 {
        let LogEnd { cursor, mut checkpoint } = node.get(&format!("/v1/checkpoint?last={last}")).expect_json(200);
        let expected = &ids[ids.len().saturating_sub(last)..];
        assert_eq!(node.get(&format!("/v1/deliveries?after={cursor}")).read_ids(), expected);
        assert_eq!(node.resume(&checkpoint, "").read_ids(), expected);
        checkpoint.federation = Some("00".repeat(16));
        node.resume(&checkpoint, "").expect_problem(409, "foreign_checkpoint");
    }
    node.post("/v1/deliveries").body(r#"{"cursor": "1"}"#).expect_problem(400, "unknown field `cursor`");
}

#[test]
fn stream_limit_leaves_connections_for_publishers() {
    let network = Network::start(2, |node| node.config.api.max_connections = 8);
    let node = &network.nodes[0];
    let streams = [(); 4].map(|()| node.get("/v1/deliveries?follow=true").expect_status(200));
    node.get("/v1/deliveries").expect_problem(429, "4 streams");
    node.publish("update");
    drop(streams);
    node.wait_for_status("/v1/deliveries", 200);
}

#[test]
fn every_server_sent_event_has_an_id_to_resume_from() {
    let mut network = Network::start(2, |_| {});
    let node = &mut network.nodes[0];
    node.publish("before the stream");
    let open_stream =
        |node: &Node, id: &str| node.get("/v1/deliveries?follow=true&last=0&limit=1").header("last-event-id", id);
    let response = open_stream(node, "").header("accept", "text/event-stream").expect_status(200);
    let cursor = response.headers()[CURSOR_HEADER].to_str().unwrap().to_owned();
    node.stop();
    let text = response.text().unwrap();
    assert!(text.contains("event: heartbeat") && text.contains("shutting_down"), "{text}");
    assert!(text.split_terminator("\n\n").all(|event| event.contains(&format!("id: {cursor}\n"))), "{text}");
    network.start_stopped_nodes();
    let id = network.nodes[0].publish("during the reconnect");
    assert_eq!(open_stream(&network.nodes[0], &cursor).read_ids(), [id]);
}

#[test]
fn event_stream_that_a_shutdown_interrupts_resumes_without_a_gap() {
    let mut network = Network::start(1, |_| {});
    // 26 MB of base64 exceeds the socket buffers.
    let ids = Vec::from_iter((0..300).map(|_| network.nodes[0].publish([0; 65_536])));
    for _ in 0..5 {
        let request = network.nodes[0].get("/v1/deliveries?follow=true").header("accept", "text/event-stream");
        let response = request.expect_status(200);
        let text = std::thread::scope(|scope| {
            let reader = scope.spawn(|| response.text().unwrap_or_default());
            network.nodes[0].stop();
            reader.join().unwrap()
        });
        network.start_stopped_nodes();
        // A reader that is too slow for the shutdown gets a truncated body.
        let Some(last_id) = text.lines().filter_map(|line| line.strip_prefix("id: ")).next_back() else { continue };
        let resumed_ids =
            network.nodes[0].get("/v1/deliveries?payload=false").header("last-event-id", last_id).read_ids();
        assert_eq!(resumed_ids, ids[text.matches(r#""signature":"#).count()..]);
    }
}
