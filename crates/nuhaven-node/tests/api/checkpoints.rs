//! Checkpoints of old federations, on slow links, and with filters.

use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::{thread, time::Duration};

use nuhaven_client::types::{Checkpoint, LogEnd, Receipt, StreamLine};
use nuhaven_client::{Client, Event, Start, StreamOptions, Subscription, SubscriptionOptions};
use nuhaven_node::files::{read_key, read_roster};
use nuhaven_proto::message::CarrierDraft;
use nuhaven_proto::storage::{DeliveryNotes, Gap, Record};
use nuhaven_proto::types::{MemberId, Seq, Slot};
use nuhaven_store::{FileId, FileSystem, MemoryFileSystem};
use reqwest::Method;

use crate::history::{Incarnation, append_records, get_id, write_deliveries};
use crate::network::{Network, RequestExt, run_async, wait_until};

#[test]
fn node_accepts_its_own_checkpoint_above_8_mib() {
    let mut network = Network::create(4, |_| {});
    let create_slot = |number| Slot { sender: MemberId(2), seq: Seq::new(1, number, 0) };
    let gaps = (1..=220_000).map(|number| Gap { first_index: 0, last: create_slot(number), last_id: None });
    append_records(&network.nodes[0], gaps.map(Record::Gap));
    network.nodes[0].start();
    let LogEnd { checkpoint, .. } = network.nodes[0].get("/v1/checkpoint?provisional=true").expect_json(200);
    assert!(serde_json::to_vec(&checkpoint).unwrap().len() > 8 << 20);
    assert_eq!(network.nodes[0].resume(&checkpoint, "").read_lines().count(), 0);

    network.nodes[0].stop();
    network.nodes[1].start();
    network.nodes[1].resume(&checkpoint, "").expect_problem(503, "recovering");
}

#[test]
fn checkpoint_after_a_cursor_has_only_the_changed_entries() {
    let mut network = Network::create(4, |_| {});
    let create_slot = |number| Slot { sender: MemberId(2), seq: Seq::new(1, number, 0) };
    let gaps = (1..=10).map(|number| Gap { first_index: 0, last: create_slot(number), last_id: None });
    append_records(&network.nodes[0], gaps.map(Record::Gap));
    let node = &mut network.nodes[0];
    node.start();
    let request_checkpoint = |query: &str| node.get(&format!("/v1/checkpoint?provisional=true&{query}"));
    for changed_count in [0, 2] {
        let LogEnd { cursor, .. } = request_checkpoint(&format!("last={changed_count}")).expect_json(200);
        let LogEnd { checkpoint, .. } = request_checkpoint(&format!("after={cursor}")).expect_json(200);
        let mut expected = Checkpoint::default();
        expected.federation.clone_from(&checkpoint.federation);
        (11 - changed_count..=10).for_each(|number| expected.advance(2, create_slot(number).seq.0));
        assert_eq!(checkpoint, expected);
    }
    request_checkpoint("after=x").expect_problem(400, "malformed_cursor");
}

#[test]
fn last_does_not_count_carriers_of_recorded_updates() {
    let mut network = Network::create(4, |_| {});
    let mut sender = Incarnation::new(&network, 2, 1);
    let originals = ["closed", "open"].map(|text| sender.sign_text(text));
    let seq = Seq::new(1, Seq::MIN_TERM, 0);
    let draft = CarrierDraft { seq, prev: None, is_renumbered: true, original: &originals[1] };
    let carrier = draft.sign(&read_key(&network.nodes[2].config.key_file).unwrap()).unwrap();
    let node = &mut network.nodes[0];
    write_deliveries(node, &originals.each_ref().map(|message| (message, DeliveryNotes::default())));
    write_deliveries(node, &[(&carrier, DeliveryNotes { is_repeat: true, ..DeliveryNotes::default() })]);
    node.start();
    for last in 0..=2 {
        let expected = &originals.each_ref().map(get_id)[2 - last..];
        for query in ["aliases=false", "aliases=true", "sender=node-0002"] {
            assert_eq!(node.get(&format!("/v1/deliveries?last={last}&before=end&{query}")).read_ids(), expected);
        }
        let LogEnd { checkpoint, .. } =
            node.get(&format!("/v1/checkpoint?last={last}&provisional=true")).expect_json(200);
        assert_eq!(node.resume(&checkpoint, "").read_ids(), expected);
    }
}

#[test]
fn checkpoint_has_one_entry_after_100_restarts_and_roster_versions() {
    let mut network = Network::start(4, |_| {});
    let mut roster = read_roster(&network.nodes[0].config.roster_file).unwrap();
    let mut ids = Vec::new();
    for _ in 0..100 {
        roster = roster.create_successor(network.spec.derive_authority_seed(), |_| {}).unwrap();
        for node in &network.nodes {
            node.request(Method::PUT, "/v1/roster").body(roster.encode()).expect_status(200);
        }
        ids.push(network.nodes[0].publish("after a roster version"));
        network.nodes[0].stop();
        network.start_stopped_nodes();
        ids.push(network.nodes[0].publish("after a restart"));
    }
    let mut checkpoint = Checkpoint::default();
    for (node, expected_ids) in network.nodes.iter().zip(ids.chunks(50)) {
        node.wait_for_delivery(&ids[199]);
        let lines = node.resume(&checkpoint, "ancestors=true&limit=50").read_lines();
        let lines = lines.inspect(|line| _ = checkpoint.add_line(line));
        let read_ids =
            lines.filter_map(|line| if let StreamLine::Delivery(record) = line { Some(record.id) } else { None });
        assert_eq!(Vec::from_iter(read_ids), expected_ids);
    }
    let node = &network.nodes[1];
    wait_until("a compacted checkpoint", || {
        let LogEnd { checkpoint, .. } = node.get("/v1/checkpoint?ancestors=true").expect_json(200);
        checkpoint.entries().count() == 1
    });
    node.resume(&checkpoint, "ancestors=true").read_lines().for_each(|line| assert!(!checkpoint.add_line(&line)));
    assert_eq!(checkpoint.entries().count(), 1);
    assert!(network.nodes.iter().all(|node| node.resume(&checkpoint, "").read_lines().count() == 0));
    // A client of release 0.6.0 refuses the field `ancestors`.
    assert!(!node.get("/v1/checkpoint").expect_status(200).text().unwrap().contains("ancestors"));
}

#[test]
fn upload_of_a_checkpoint_may_take_longer_than_the_silence_timeout() {
    let network = Network::start(2, |_| {});
    let (node, listener) = (&network.nodes[0], TcpListener::bind("127.0.0.1:0").unwrap());
    let client = Client::new(&format!("http://{}", listener.local_addr().unwrap()), &node.read_token(0)).unwrap();
    let node_address = node.config.api.listen;
    thread::spawn(move || {
        for mut client_socket in listener.incoming().flatten() {
            let mut node_socket = TcpStream::connect(node_address).unwrap();
            let [mut source, mut target] = [&node_socket, &client_socket].map(|socket| socket.try_clone().unwrap());
            thread::spawn(move || io::copy(&mut source, &mut target));
            thread::spawn(move || {
                let mut buffer = [0; 1600];
                while let Ok(size @ 1..) = client_socket.read(&mut buffer)
                    && node_socket.write_all(&buffer[..size]).is_ok()
                {
                    thread::sleep(Duration::from_millis(100));
                }
            });
        }
    });
    let mut checkpoint = Checkpoint::default();
    (0..3000).for_each(|sender_id| checkpoint.advance(sender_id, 1 << 50));
    run_async(client.stream_deliveries(&Start::Checkpoint(checkpoint), StreamOptions::default())).map(drop).unwrap();
}

#[test]
fn filtered_checkpoint_outlives_retention_if_its_client_stops_at_each_record() {
    let network = Network::start(2, |node| node.config.retention.max_size_mib = 4);
    let [node, map_sender] = &network.nodes[..] else { unreachable!() };
    let (mut checkpoint, first_id) = (Checkpoint::default(), map_sender.publish("first"));
    for _ in 0..12 {
        (0..8).for_each(|index| node.wait_for_delivery(&map_sender.publish([index; 65_536])));
        let alert: Receipt = node.post("/v1/messages").header("content-type", "text/plain").expect_json(201);
        let mut lines = node.resume(&checkpoint, "content_type=text/plain").read_lines();
        let record = loop {
            match lines.next() {
                Some(StreamLine::Delivery(record)) => break record,
                Some(StreamLine::Progress(line)) => {
                    line.last_seen.iter().for_each(|seen| checkpoint.advance(seen.sender_id, seen.seq))
                }
                line => panic!("expected a delivery or a heartbeat, found {line:?}"),
            }
        };
        assert_eq!(record.id, alert.id);
        checkpoint.advance(record.sender_id, record.seq);
    }
    node.wait_for_status(&format!("/v1/messages/{first_id}"), 404);
}

#[test]
fn subscription_accepts_only_the_smallest_gap() {
    let mut sizes_mib = [1, 3, 100].into_iter();
    let network = Network::start(3, |node| node.config.retention.max_size_mib = sizes_mib.next().unwrap());
    let LogEnd { checkpoint, .. } = network.nodes[0].get("/v1/checkpoint").expect_json(200);
    let ids: Vec<_> = (0..64).map(|index| network.nodes[2].publish([index; 65_536])).collect();
    network.nodes.iter().for_each(|node| node.wait_for_delivery(&ids[63]));
    network.nodes[1].wait_for_status(&format!("/v1/messages/{}", ids[0]), 404);
    let first_indexes = [1, 2, 3].map(|node_count| {
        let clients = network.nodes[..node_count].iter().map(|node| node.create_client()).collect();
        let options = SubscriptionOptions { accept_gap: true, ..SubscriptionOptions::default() };
        let mut subscription = Subscription::new(clients, checkpoint.clone(), options);
        run_async(async {
            loop {
                if let Event::Delivery(record) = subscription.next_event().await.unwrap() {
                    break ids.iter().position(|id| *id == record.id).unwrap();
                }
            }
        })
    });
    assert!(first_indexes[0] > first_indexes[1] && first_indexes[2] == 0, "{first_indexes:?}");
}

/// Starts only node 0, whose log lacks a message that all other nodes have delivered. Returns that message's id too.
fn start_recovering_node() -> (Network, String) {
    let mut network = Network::create(4, |_| {});
    let message = Incarnation::new(&network, 2, 1).sign_text("old");
    network.nodes[1..].iter().for_each(|node| write_deliveries(node, &[(&message, DeliveryNotes::default())]));
    network.nodes[0].start();
    assert_eq!(network.nodes[0].get("/v1/status").expect_json::<serde_json::Value>(200)["state"], "recovering");
    (network, get_id(&message))
}

#[test]
fn checkpoint_of_a_recovering_node_is_refused_or_covers_old_messages() {
    let (mut network, old_id) = start_recovering_node();
    let response = network.nodes[0].get("/v1/checkpoint").send().unwrap();
    if response.status() != 503 {
        let LogEnd { checkpoint, .. } = response.error_for_status().unwrap().json().unwrap();
        network.start_stopped_nodes();
        assert!(!network.nodes[1].resume(&checkpoint, "").read_ids().contains(&old_id));
    }
}

#[test]
fn last_0_at_a_recovering_node_is_refused_or_omits_old_messages() {
    let (mut network, old_id) = start_recovering_node();
    let response = network.nodes[0].get("/v1/deliveries?last=0&follow=true&limit=1").send().unwrap();
    if response.status() != 503 {
        assert_eq!(response.status(), 200);
        network.start_stopped_nodes();
        network.nodes[0].wait_for_delivery(&old_id);
        let new_id = network.nodes[0].publish("new");
        let body = response.text().unwrap();
        assert!(body.contains(&old_id) || body.contains(&new_id), "{body}");
        assert!(!body.contains(&old_id), "{body}");
    }
}

#[test]
fn last_at_a_recovering_node_needs_an_explicit_end() {
    let (network, _) = start_recovering_node();
    network.nodes[0].get("/v1/deliveries?last=1").expect_problem(503, "recovering");
    assert_eq!(network.nodes[0].get("/v1/deliveries?last=1&before=end").read_ids(), [""; 0]);
}

#[test]
fn storage_failure_does_not_make_the_end_of_a_recovering_log_the_present() {
    let (mut network, _) = start_recovering_node();
    network.nodes[0].file_system.set_capacity(Some(0));
    network.nodes[1..].iter_mut().for_each(|node| node.start());
    let node = &network.nodes[0];
    wait_until("a storage failure", || {
        node.get("/v1/status").expect_json::<serde_json::Value>(200)["state"] == "cut_off"
    });
    node.get("/v1/checkpoint").expect_problem(503, "recovering");
    node.get("/v1/deliveries?last=0&follow=true").expect_problem(503, "recovering");
}

/// Sets the `failure_count` of the sectors that hold both copies of each segment's checkpoint.
fn fail_checkpoint_sectors(disk: &MemoryFileSystem, failure_count: u32) {
    for file in disk.list_files().unwrap().into_keys().filter(|file| matches!(file, FileId::Segment(_))) {
        // Retention may have deleted the file.
        _ = [0, disk.get_sector_size()].map(|offset| disk.fail_sector(file, offset, failure_count));
    }
}

/// Returns whether a filtered client that stops at each record gets 410, if each of its requests meets `failure_count`
/// read errors in the segments' checkpoints.
fn gets_false_pruned_error(failure_count: u32) -> bool {
    let mut network = Network::create(2, |node| node.config.retention.max_size_mib = 4);
    network.nodes[0].file_system = MemoryFileSystem::default().with_sector_size(4096);
    network.start_stopped_nodes();
    let [node, map_sender] = &network.nodes[..] else { unreachable!() };
    let (mut checkpoint, first_id) = (Checkpoint::default(), map_sender.publish("first"));
    for _ in 0..12 {
        (0..8).for_each(|index| node.wait_for_delivery(&map_sender.publish([index; 65_536])));
        let alert: Receipt = node.post("/v1/messages").header("content-type", "text/plain").expect_json(201);
        if node.resume(&checkpoint, "content_type=text/plain").send().unwrap().status() == 410 {
            return true;
        }
        fail_checkpoint_sectors(&node.file_system, failure_count);
        let record = node.resume(&checkpoint, "content_type=text/plain").read_lines().find_map(|line| match line {
            StreamLine::Delivery(record) => Some(record),
            StreamLine::Progress(line) => {
                line.last_seen.iter().for_each(|seen| checkpoint.advance(seen.sender_id, seen.seq));
                None
            }
            line => panic!("expected a delivery or a progress line, found {line:?}"),
        });
        fail_checkpoint_sectors(&node.file_system, 0);
        let record = record.unwrap();
        assert_eq!(record.id, alert.id);
        checkpoint.advance(record.sender_id, record.seq);
    }
    node.wait_for_status(&format!("/v1/messages/{first_id}"), 404);
    false
}

#[test]
fn filtered_stream_sends_no_entry_below_the_checkpoint() {
    let mut network = Network::create(2, |node| node.config.retention.max_size_mib = 16);
    network.start_stopped_nodes();
    let [node, map_sender] = &network.nodes[..] else { unreachable!() };
    for _ in 0..4 {
        node.post("/v1/messages").header("content-type", "text/plain").expect_status(201);
        (0..24).for_each(|index| node.wait_for_delivery(&map_sender.publish([index; 65_536])));
    }
    // The client has read every map at a node that delivered them before the alerts.
    let LogEnd { checkpoint: end, .. } = node.get("/v1/checkpoint").expect_json(200);
    let (mut checkpoint, maps) = (Checkpoint::default(), end.entries().find(|entry| entry.sender_id == 1).unwrap());
    checkpoint.advance(maps.sender_id, maps.seq);
    let mut record_count = 0;
    for line in node.resume(&checkpoint, "content_type=text/plain").read_lines() {
        match line {
            StreamLine::Progress(line) => assert!(line.last_seen.iter().all(|seen| seen.sender_id != 1), "{line:?}"),
            _ => record_count += 1,
        }
    }
    assert_eq!(record_count, 4);
}

#[test]
fn unreadable_segment_checkpoint_gives_a_filtered_client_no_false_410() {
    assert!(!gets_false_pruned_error(0), "precondition: the client gets no 410 without read errors");
    assert!(!gets_false_pruned_error(u32::MAX), "the client has missed no record, but gets 410");
}
