//! What clients see after pruning, a full disk, damaged data and equivocation.

use nuhaven_client::types::{Checkpoint, EvidenceList, LogEnd, Receipt, Status, StreamLine};
use nuhaven_node::files::{read_key, read_roster};
use nuhaven_proto::message::{Content, Draft, Evidence};
use nuhaven_proto::storage::{DeliveryNotes, Origin, Record};
use nuhaven_proto::types::{KeyHash, MemberId, Seq, Slot};
use nuhaven_store::{FileId, FileSystem, LegacyRecord};

use crate::history::{
    Incarnation, append_legacy_record, append_records, damage_bytes, find_bytes, get_id, write_deliveries,
};
use crate::network::{Network, RequestExt, UNKNOWN_ID};

#[test]
fn pruned_history_is_never_skipped_silently() {
    // Unlike the size limit, the age limit prunes records that an open stream has not read.
    let network = Network::start(2, |node| node.config.retention.max_age_hours = 10.0 / 3600.0);
    let node = &network.nodes[0];
    let start: LogEnd = node.get("/v1/checkpoint").expect_json(200);
    let paused = node.get("/v1/deliveries?follow=true&limit=200").read_lines();
    let ids: Vec<_> = (0..200).map(|index| node.publish([index; 65_536])).collect();
    node.wait_for_status(&format!("/v1/messages/{}?payload=false", ids[199]), 404);

    let mut lines: Vec<_> = paused.filter(|line| !matches!(line, StreamLine::Heartbeat(_))).collect();
    assert!(matches!(lines.pop(), Some(StreamLine::Error(problem)) if problem.status == 410));
    assert!(lines.iter().zip(&ids).all(|(line, id)| matches!(line, StreamLine::Delivery(record) if record.id == *id)));

    let problem = node.get(&format!("/v1/deliveries?after={}", start.cursor)).expect_problem(410, "pruned");
    assert!(problem.oldest_cursor.is_some());
    node.resume(&start.checkpoint, "").expect_problem(410, "accept_gap=true");
    assert_eq!(count_skipped_and_delivered(node.resume(&start.checkpoint, "accept_gap=true").read_lines()), 200);
}

#[test]
fn members_with_changed_addresses_reconnect() {
    // Two members need each other's votes.
    let mut network = Network::start(2, |_| {});
    let mut expected = vec![network.nodes[0].publish("at the roster's addresses")];
    network.nodes[1].change_address();
    network.start_stopped_nodes();
    expected.push(network.nodes[0].publish("one address is not in the roster"));

    let addresses: Vec<_> = network.nodes.iter_mut().map(|node| node.change_address()).collect();
    let first = read_roster(&network.nodes[0].config.roster_file).unwrap();
    let second = first.create_successor(network.spec.derive_authority_seed(), |draft| {
        draft.members.iter_mut().zip(addresses).for_each(|(member, address)| member.addresses = vec![address]);
    });
    network.nodes.iter_mut().for_each(|node| node.start());
    network.nodes[0].request(reqwest::Method::PUT, "/v1/roster").body(second.unwrap().encode()).expect_status(200);
    network.start_stopped_nodes();
    expected.push(network.nodes[0].publish("both addresses are from a new roster"));
    assert_eq!(network.nodes[1].get("/v1/deliveries?follow=true&limit=3").read_ids(), expected);
}

#[test]
fn node_that_returns_after_retention_reports_a_gap() {
    let mut network = Network::start(6, |node| node.config.retention.max_size_mib = 1);
    let first = network.nodes[0].publish("first");
    network.nodes[5].wait_for_delivery(&first);
    network.nodes[5].stop();
    network.nodes[5].config.retention.max_size_mib = 100;
    let ids: Vec<_> = (0..40).map(|index| network.nodes[0].publish([index; 65_536])).collect();
    network.nodes[..5].iter().for_each(|node| node.wait_for_status(&format!("/v1/messages/{}", ids[10]), 404));
    // The sender's push queue and outbox hold the pruned updates for up to 10 s more. A restart empties both.
    network.nodes[0].stop();
    network.nodes[0].start();
    network.nodes[0].wait_for_status("/readyz", 200);
    network.start_stopped_nodes();
    let node = &network.nodes[5];
    node.wait_for_delivery(&ids[39]);
    assert_eq!(count_skipped_and_delivered(node.get("/v1/deliveries").read_lines()), 41);

    // A client that saw the first 5 messages elsewhere is told only of the rest of the gap.
    let mut checkpoint = Checkpoint::default();
    checkpoint.advance(0, node.get("/v1/deliveries").read_deliveries().next().unwrap().seq + 4);
    assert_eq!(count_skipped_and_delivered(node.resume(&checkpoint, "").read_lines()), 36);
}

#[test]
fn full_disk_confirms_nothing_and_keeps_serving_reads() {
    let mut network = Network::start(2, |_| {});
    let node = &mut network.nodes[0];
    let saved = node.publish("saved");
    node.file_system.set_capacity(Some(0));
    let request = node.post("/v1/messages").header("idempotency-key", "key").body(vec![1; 65_536]);
    assert!(request.try_clone().unwrap().send().unwrap().status().is_server_error());
    node.post("/v1/messages").body("refused").expect_problem(503, "storage_failed");
    node.get("/readyz").expect_problem(503, "storage_failed");
    node.get(&format!("/v1/messages/{UNKNOWN_ID}")).expect_problem(503, "storage_failed");
    assert!(node.get("/v1/status").expect_json::<Status>(200).storage.error.is_some());
    assert_eq!(node.get("/v1/deliveries").read_ids(), [saved.as_str()]);

    node.stop();
    node.file_system.set_capacity(None);
    network.start_stopped_nodes();
    let retried: Receipt = request.expect_json(201);
    assert_eq!(network.nodes[0].get("/v1/deliveries").read_ids(), [saved, retried.id]);
}

#[test]
fn stream_waits_for_the_repair_of_a_damaged_payload() {
    let mut network = Network::start(4, |_| {});
    let ids = [1, 2, 3, 4].map(|value| network.nodes[0].publish([value; 65_536]));
    network.nodes.iter().for_each(|node| node.wait_for_delivery(&ids[3]));
    // The log treats damage in its last write as a torn tail.
    network.nodes[0].publish("last");
    let expected: Vec<_> = network.nodes[0].get("/v1/deliveries").read_deliveries().collect();
    network.nodes.iter_mut().for_each(|node| node.stop());

    let node = &mut network.nodes[0];
    damage_bytes(node, &[2; 65_536]);
    node.start();
    node.get(&format!("/v1/messages/{}", ids[1])).expect_problem(503, "damaged");
    let stream = node.get("/v1/deliveries?follow=true&limit=5").read_deliveries();
    network.start_stopped_nodes();
    assert!(stream.eq(expected));
}

#[test]
fn equivocator_cannot_publish_and_its_evidence_is_listed() {
    let mut network = Network::create(2, |_| {});
    let node = &network.nodes[0];
    let key = read_key(&node.config.key_file).unwrap();
    let federation = read_roster(&node.config.roster_file).unwrap().roster().federation;
    let slot = Slot { sender: MemberId(0), seq: Seq::new(1, 1, 0) };
    let [first, second] = [1, u64::MAX].map(|timestamp_micros| {
        Draft { federation, slot, timestamp_micros, ..Draft::default() }.sign(&key).unwrap().header().clone()
    });
    append_records(node, [Record::Evidence(&Evidence { first, second })]);
    network.start_stopped_nodes();
    network.nodes[0].post("/v1/messages").expect_problem(403, "equivocated");
    let [proof] = network.nodes[0].get("/v1/evidence").expect_json::<EvidenceList>(200).evidence.try_into().unwrap();
    assert_eq!((proof.sender.as_str(), proof.seq), ("node-0000", slot.seq.0));
    for version in [proof.first, proof.second] {
        assert_eq!(blake3::hash(&const_hex::decode(version.header).unwrap()).to_string(), version.id);
    }
}

#[test]
fn own_message_restored_from_peers_is_not_reported_as_pending() {
    for (origin, expected_status, entry_status) in [(Origin::Client, 202, 200), (Origin::Peer, 503, 503)] {
        let mut network = Network::create(2, |_| {});
        let content = Content { key_hash: KeyHash::from_key(b"key"), ..Content::default() };
        let message = Incarnation::new(&network, 0, 1).with_format_1().with_present_time().sign_content(content);
        let node = &mut network.nodes[0];
        append_legacy_record(node, LegacyRecord::Origin(message.header().reference(), origin));
        append_records(node, [Record::Message(&message)]);
        node.start();
        let path = format!("/v1/messages/{}", message.header().id());
        node.get(&path).expect_problem(503, "recovering");
        node.post("/v1/messages?timeout_ms=0").header("idempotency-key", "key").expect_status(expected_status);
        node.get(&path).expect_problem(503, "recovering");
        node.get(&format!("/v1/outbox/{}", message.header().id())).expect_status(entry_status);

        network.start_stopped_nodes();
        let node = &network.nodes[0];
        let retry: Receipt =
            node.post("/v1/messages?timeout_ms=50000").header("idempotency-key", "key").expect_json(201);
        assert!(origin == Origin::Peer || retry.id == get_id(&message));
        let last_id = node.publish("last");
        assert_eq!(node.get("/v1/deliveries?aliases=true").read_ids(), [retry.id, last_id]);
    }
}

/// Checks that the lines of one incarnation are contiguous and include a gap, and returns how many slots they cover.
fn count_skipped_and_delivered(lines: impl Iterator<Item = StreamLine>) -> u64 {
    let ranges = lines.map(|line| match line {
        StreamLine::Delivery(record) => record.seq..record.seq + 1,
        StreamLine::Gap(gap) => gap.first_seq..gap.last_seq + 1,
        line => panic!("expected a delivery or a gap, found {line:?}"),
    });
    let ranges: Vec<_> = ranges.collect();
    assert!(ranges.windows(2).all(|pair| pair[0].end == pair[1].start), "{ranges:?}");
    assert!(ranges.iter().any(|range| range.end - range.start > 1), "{ranges:?}");
    ranges.iter().map(|range| range.end - range.start).sum()
}

#[test]
fn any_number_of_unrepairable_messages_become_gaps() {
    // More than the store or the engine repairs at one time.
    const DAMAGED_COUNT: usize = 17_000;
    const DAMAGED_PAYLOAD: &str = "a payload that will be damaged";
    let mut network = Network::create(1, |_| {});
    let mut sender = Incarnation::new(&network, 0, 1);
    let mut sign_update = |index: usize| {
        let payload = if index < DAMAGED_COUNT { DAMAGED_PAYLOAD } else { "intact" }.into();
        sender.sign_content(Content {
            payload,
            key_hash: KeyHash::from_key(&index.to_le_bytes()),
            ..Content::default()
        })
    };
    let messages = Vec::from_iter((0..=DAMAGED_COUNT).map(&mut sign_update));
    let node = &mut network.nodes[0];
    write_deliveries(node, &Vec::from_iter(messages.iter().map(|message| (message, DeliveryNotes::default()))));
    node.start();
    node.stop();
    damage_bytes(node, DAMAGED_PAYLOAD.as_bytes());
    node.start();
    let lines = Vec::from_iter(node.get("/v1/deliveries").read_lines());
    assert_eq!(lines.iter().filter(|line| matches!(line, StreamLine::Gap(_))).count(), DAMAGED_COUNT);
    assert!(matches!(lines[DAMAGED_COUNT..], [StreamLine::Delivery(_)]), "{:?}", lines.last());
}

#[test]
fn read_error_is_never_a_gap() {
    let mut network = Network::create(1, |_| {});
    let message = Incarnation::new(&network, 0, 1).sign_text(&"Route 9 is closed. ".repeat(1000));
    let node = &mut network.nodes[0];
    write_deliveries(node, &[(&message, DeliveryNotes::default())]);
    node.start();
    node.stop();
    let locations = find_bytes(node, &message.payload());
    node.start();
    let set_failure_count = |failure_count| {
        for &(file, offset) in &locations {
            node.file_system.fail_sector(file, offset + 8192, failure_count).unwrap();
        }
    };
    set_failure_count(u32::MAX);
    let mut lines = node.get("/v1/deliveries?follow=true").read_lines();
    // The only member has no peer to wait for, so 2 s suffice to find the message unrepairable.
    let line = lines.next().unwrap();
    assert!(matches!(&line, StreamLine::Heartbeat(heartbeat) if heartbeat.lag_ms > 0), "{line:?}");
    set_failure_count(0);
    let line = lines.find(|line| !matches!(line, StreamLine::Heartbeat(_))).unwrap();
    assert!(matches!(&line, StreamLine::Delivery(record) if record.id == get_id(&message)), "{line:?}");
    let metrics = node.get("/metrics").expect_status(200).text().unwrap();
    assert!(metrics.contains("nuhaven_storage_damaged_messages 0"), "{metrics}");
}

#[test]
fn reused_key_of_a_damaged_message_does_not_wait_for_an_offline_member() {
    let mut network = Network::create(4, |_| {});
    let old = Incarnation::new(&network, 1, 1).sign_text("open");
    let new = Incarnation::new(&network, 1, 2).sign_content(Content { payload: "closed".into(), ..old.to_content() });
    network.nodes.pop();
    network.nodes[1..].iter().for_each(|node| write_deliveries(node, &[(&new, DeliveryNotes::default())]));
    let node = &mut network.nodes[0];
    write_deliveries(node, &[(&old, DeliveryNotes::default())]);
    node.start();
    node.stop();
    damage_bytes(node, &old.header().signature()[..]);
    network.nodes.iter_mut().for_each(|node| node.start());
    let node = &network.nodes[0];
    node.wait_for_delivery(&get_id(&new));
    let line = node.get("/v1/deliveries?follow=true").read_lines().next();
    assert!(matches!(line, Some(StreamLine::Heartbeat(_))), "the damaged message is no gap yet: {line:?}");
}

#[test]
fn holder_that_cannot_read_a_message_does_not_make_it_a_gap() {
    let mut network = Network::create(2, |_| {});
    let message = Incarnation::new(&network, 0, 1).sign_text(&"Route 9 is closed. ".repeat(1000));
    network.nodes.iter().for_each(|node| write_deliveries(node, &[(&message, DeliveryNotes::default())]));
    network.start_stopped_nodes();
    network.nodes.iter_mut().for_each(|node| node.stop());
    damage_bytes(&network.nodes[0], &message.payload());
    let (locations, file_system) =
        (find_bytes(&network.nodes[1], &message.payload()), network.nodes[1].file_system.clone());
    let set_failure_count = |failure_count| {
        for &(file, offset) in &locations {
            file_system.fail_sector(file, offset + 8192, failure_count).unwrap();
        }
    };
    set_failure_count(u32::MAX);
    network.start_stopped_nodes();
    let mut lines = network.nodes[0].get("/v1/deliveries?follow=true").read_lines();
    let line = lines.next().unwrap();
    assert!(matches!(&line, StreamLine::Heartbeat(_)), "{line:?}");
    set_failure_count(0);
    let line = lines.find(|line| !matches!(line, StreamLine::Heartbeat(_))).unwrap();
    assert!(matches!(&line, StreamLine::Delivery(record) if record.id == get_id(&message)), "{line:?}");
}

#[test]
fn unrepairable_reply_is_a_gap_among_the_replies() {
    let mut network = Network::create(1, |_| {});
    let mut sender = Incarnation::new(&network, 0, 1);
    let cited = sender.sign_text("open");
    let replies = ["correction: closed", "acknowledged"].map(|text| sender.sign_reply(text, &[&cited]));
    let node = &mut network.nodes[0];
    write_deliveries(node, &[&cited, &replies[0], &replies[1]].map(|message| (message, DeliveryNotes::default())));
    node.start();
    node.stop();
    damage_bytes(node, &replies[0].payload());
    node.start();
    let lines = Vec::from_iter(node.get(&format!("/v1/messages/{}/replies", get_id(&cited))).read_lines());
    assert!(matches!(lines[..], [StreamLine::Gap(_), StreamLine::Delivery(_)]), "{lines:?}");
}

#[test]
fn read_error_in_the_first_copy_does_not_make_the_second_a_record() {
    let mut network = Network::create(4, |_| {});
    let first = Incarnation::new(&network, 1, 1).with_format_1().sign_text(&"Route 9 is open. ".repeat(1000));
    let second = Incarnation::new(&network, 1, 2).with_format_1().sign_content(first.to_content());
    network.nodes[1..].iter().for_each(|node| write_deliveries(node, &[(&second, DeliveryNotes::default())]));
    let node = &mut network.nodes[0];
    write_deliveries(node, &[(&first, DeliveryNotes::default())]);
    node.start();
    node.stop();
    let (locations, file_system) = (find_bytes(node, &first.payload()), node.file_system.clone());
    let set_failure_count = |failure_count| {
        for &(file, offset) in &locations {
            file_system.fail_sector(file, offset + 8192, failure_count).unwrap();
        }
    };
    set_failure_count(u32::MAX);
    network.nodes.iter_mut().for_each(|node| node.start());
    let node = &network.nodes[0];
    // All peers refuse the first copy within three heartbeats.
    let lines = Vec::from_iter(node.get("/v1/deliveries?follow=true").read_lines().take(3));
    assert!(lines.iter().all(|line| matches!(line, StreamLine::Heartbeat(_))), "{lines:?}");
    set_failure_count(0);
    let lines = node.get("/v1/deliveries?follow=true&aliases=true").read_lines();
    let lines = Vec::from_iter(lines.filter(|line| !matches!(line, StreamLine::Heartbeat(_))).take(2));
    assert!(matches!(lines[..], [StreamLine::Delivery(_), StreamLine::Alias(_)]), "{lines:?}");
}

#[test]
fn requests_do_not_stall_the_engine_while_a_key_file_is_unreadable() {
    let mut network = Network::start(2, |node| node.config.retention.max_size_mib = 8);
    let node = &network.nodes[0];
    let saved: Receipt =
        node.post("/v1/messages").header("idempotency-key", "retried").body("retried").expect_json(201);
    (0..48).for_each(|_| drop(node.publish([0; 65_536])));
    let has_key_file = node.file_system.list_files().unwrap().keys().any(|file| matches!(file, FileId::Keys(..)));
    assert!(has_key_file, "precondition: the node has a key file");
    // An update leaves the outbox once it is stable, and a fence waits for that.
    network.nodes[0].stop();
    network.start_stopped_nodes();
    let node = &network.nodes[0];
    node.file_system.fail_reads(Some(".keys"));
    let id = network.nodes[1].publish("Route 9 is closed");
    let mut deliveries = node.get("/v1/deliveries?follow=true").read_deliveries();
    assert!(deliveries.any(|record| record.id == id), "precondition: the read errors alone stop no delivery");

    let is_stalled = || node.get("/readyz").send().unwrap().text().unwrap().contains("engine_stalled");
    let is_answered = std::thread::scope(|scope| {
        let lookup = scope.spawn(|| node.get(&format!("/v1/messages/{}", saved.outbox_id)).send());
        crate::network::wait_until("a response or a stall", || lookup.is_finished() || is_stalled());
        let is_answered = lookup.is_finished();
        node.file_system.fail_reads(None);
        is_answered
    });
    assert!(is_answered, "the lookup has stalled the engine");

    node.file_system.fail_reads(Some(".keys"));
    for path in ["messages", "outbox"] {
        node.get(&format!("/v1/{path}/{}", saved.outbox_id)).expect_problem(503, "damaged");
    }
    let create_retry = || node.post("/v1/messages").header("idempotency-key", "retried").body("retried");
    create_retry().expect_problem(503, "damaged");
    node.wait_for_delivery(&network.nodes[1].publish("Route 9 is open"));
    node.file_system.fail_reads(None);
    assert_eq!(create_retry().expect_json::<Receipt>(201).id, saved.id);
}
