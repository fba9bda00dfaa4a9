//! The current state: queries, its limit, filtered followers, and its fetch after pruning.

use std::io::{BufRead, BufReader};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use nuhaven_client::types::{Delivery, Receipt, StreamLine};
use nuhaven_formats::CAP_MEDIA_TYPE;
use nuhaven_node::federation::NodeSpec;
use nuhaven_oracle::{SubjectUpdate, find_state_prefix};
use nuhaven_store::{FileId, FileSystem};
use parking_lot::Mutex;

use crate::documents::{ALERT, create_request, create_revision};
use crate::network::{Network, Node, RequestExt, wait_until};

const SYDNEY: &str = "bbox=151.1,-33.9,151.3,-33.8";
const PERTH: &str = "bbox=115.8,-32.0,115.9,-31.9";
const NEAR_SYDNEY: &str = "near=-33.87,151.21,30000";

pub fn publish_update(node: &Node, query: &str) -> String {
    let request = node.post(&format!("/v1/messages?timeout_ms=50000&{query}")).header("content-type", "text/plain");
    request.body(query.to_owned()).expect_json::<Receipt>(201).id
}

fn read_state(node: &Node, query: &str) -> Vec<String> {
    node.get(&format!("/v1/state?{query}")).read_ids()
}

pub fn set_minimal_age(node: &mut NodeSpec) {
    node.config.retention.max_age_hours = 0.001;
}

pub fn stop_and_extend_retention(node: &mut Node) {
    node.stop();
    node.config.retention.max_age_hours = 1.0;
}

pub fn wait_until_pruned(node: &Node) {
    wait_until("an empty log", || node.get("/v1/deliveries?limit=1").read_lines().next().is_none());
}

fn get_unix_micros() -> u64 {
    jiff::Timestamp::now().as_microsecond() as u64
}

fn format_time(unix_micros: u64) -> String {
    jiff::Timestamp::from_microsecond(unix_micros as i64).unwrap().to_string()
}

#[test]
fn state_has_the_latest_update_of_each_sender_and_subject_until_it_ends() {
    let mut network = Network::start(4, |_| {});
    let [roads, fire, reader] = [0, 1, 2].map(|index| &network.nodes[index]);
    publish_update(roads, &format!("subject=road/9&priority=urgent&{PERTH}"));
    let road = publish_update(roads, &format!("subject=road/9&{SYDNEY}"));
    let everywhere = publish_update(roads, "subject=order/1&priority=urgent");
    publish_update(roads, "priority=urgent");
    publish_update(roads, "subject=road/4");
    publish_update(roads, "subject=road/4&expires=2020-01-01T00:00:00Z");
    publish_update(roads, "subject=road/5");
    reader.wait_for_delivery(&publish_update(roads, "subject=road/5&cancel=true"));
    publish_update(fire, "subject=order/1&cancel=true");
    let other = publish_update(fire, &format!("subject=road/9&{PERTH}"));
    reader.wait_for_delivery(&other);
    let queries = [
        ("", vec![&road, &everywhere, &other]),
        ("subject=road/*", vec![&road, &other]),
        (NEAR_SYDNEY, vec![&road, &everywhere]),
        (&format!("{PERTH}&subject=*/9"), vec![&other]),
        ("min_priority=important", vec![&everywhere]),
        ("sender=node-0001&content_type=text/*&since=2020-01-01T00:00:00Z", vec![&other]),
        ("content_type=image/*", vec![]),
        ("limit=1&payload=false", vec![&road]),
    ];
    for (query, expected) in queries {
        assert_eq!(Vec::from_iter(&read_state(reader, query)), expected, "{query}");
    }
    let record = reader.get("/v1/state?header=true").read_deliveries().next().unwrap();
    assert_eq!(record, reader.get(&format!("/v1/messages/{road}?header=true")).expect_json(200));
    reader.get("/v1/state?follow=true").expect_problem(400, "follow");

    let brief = publish_update(fire, &format!("subject=brief&expires={}", format_time(get_unix_micros() + 3_000_000)));
    assert_eq!(read_state(fire, "subject=brief"), [brief]);
    wait_until("the expiry", || read_state(fire, "subject=brief").is_empty());

    let roster = network.create_second_roster(|draft| draft.members[1].is_revoked = true);
    reader.request(reqwest::Method::PUT, "/v1/roster").body(roster).expect_status(200);
    wait_until("the revocation", || read_state(reader, "provisional=true") == [road.clone(), everywhere.clone()]);

    network.nodes.iter_mut().for_each(Node::stop);
    network.nodes[2].start();
    let reader = &network.nodes[2];
    reader.get("/v1/state").expect_problem(503, "state_incomplete");
    assert_eq!(reader.get("/v1/state?provisional=true").expect_status(200).headers()["nuhaven-incomplete"], "true");
    assert_eq!(read_state(reader, "provisional=true"), [road, everywhere]);
}

#[test]
fn pruned_entry_is_served_cited_and_cancelled_also_by_its_wiped_sender() {
    let mut network = Network::start(4, set_minimal_age);
    let bridge = publish_update(&network.nodes[0], "subject=bridge/2");
    let alert = create_request(&network.nodes[0], CAP_MEDIA_TYPE, ALERT, "subject=flood&expires=2100-01-01T00:00:00Z");
    let alert = alert.expect_json::<Receipt>(201).id;
    for node in &network.nodes {
        wait_until("the entries", || read_state(node, "provisional=true").len() == 2);
        wait_until_pruned(node);
    }
    network.nodes.iter_mut().for_each(stop_and_extend_retention);
    network.nodes[0].file_system.remove_all_files();
    network.start_stopped_nodes();
    for node in &network.nodes {
        wait_until("readiness", || {
            assert_ne!(node.get(&format!("/v1/messages/{bridge}")).send().unwrap().status(), 404);
            node.get("/readyz").send().unwrap().status() == 200
        });
        assert_eq!(read_state(node, "provisional=true"), [bridge.clone(), alert.clone()]);
        node.wait_for_status("/v1/state", 200);
        assert_eq!(read_state(node, ""), [bridge.clone(), alert.clone()]);
        assert_eq!(
            node.get(&format!("/v1/messages/{bridge}/payload")).expect_status(200).text().unwrap(),
            "subject=bridge/2"
        );
        node.get(&format!("/v1/messages/{bridge}?header=true")).expect_json::<Delivery>(200).check_header().unwrap();
    }
    let (sender, reader) = (&network.nodes[0], &network.nodes[2]);
    assert!(sender.get(&format!("/v1/messages/{alert}/replies")).read_ids().is_empty());
    let reply = publish_update(reader, &format!("link={alert}"));
    sender.wait_for_delivery(&reply);
    assert_eq!(sender.get(&format!("/v1/messages/{alert}/replies")).read_ids(), [reply]);
    let reopened = publish_update(sender, &format!("subject=bridge/2&link={bridge}"));
    let cancellation = create_request(sender, CAP_MEDIA_TYPE, create_revision("end", "Cancel", &["flood-1"]), "");
    let cancellation = cancellation.expect_json::<Receipt>(201).id;
    reader.wait_for_delivery(&cancellation);
    let links = Vec::from_iter(reader.get("/v1/deliveries").read_deliveries().map(|record| record.links));
    assert_eq!(links, [[alert.clone()], [bridge.clone()], [alert]]);
    assert_eq!(reader.get(&format!("/v1/messages/{bridge}/replies")).read_ids(), std::slice::from_ref(&reopened));
    // The wiped node has not delivered the entry.
    assert_eq!(
        sender.get(&format!("/v1/messages/{reopened}")).expect_json::<Delivery>(200).unverified_links,
        std::slice::from_ref(&bridge)
    );
    assert_eq!(read_state(reader, ""), [reopened]);
    reader.get(&format!("/v1/messages/{bridge}")).expect_problem(404, "unknown_message");
}

#[test]
fn wiped_and_returning_nodes_show_the_newest_entries_before_their_backlog() {
    let mut network = Network::start(10, |_| {});
    let [unchanged, _, closed] = ["shelter/1", "road/9", "bridge/2"]
        .map(|subject| publish_update(&network.nodes[0], &format!("subject={subject}")));
    network.nodes[9].wait_for_delivery(&closed);
    network.nodes[8..].iter_mut().for_each(Node::stop);
    network.nodes[8].file_system.remove_all_files();
    let hub = &network.nodes[0];
    publish_update(hub, "subject=order/1");
    for _ in 0..400 {
        assert!(hub.post("/v1/messages?timeout_ms=0").body(vec![0; 65_536]).send().unwrap().status().is_success());
    }
    publish_update(hub, "subject=road/9&cancel=true");
    let [reopened, order] = ["subject=bridge/2&priority=important", "subject=order/1&priority=urgent"]
        .map(|query| publish_update(hub, query));
    network.nodes[..8].iter().for_each(|node| node.wait_for_delivery(&order));
    // The backlog now takes over a minute.
    let restart_holders = |network: &mut Network, uplink_mbit| {
        for node in &mut network.nodes[..8] {
            node.stop();
            node.config.network.uplink_mbit = uplink_mbit;
            node.start();
        }
    };
    restart_holders(&mut network, 0.5);
    network.nodes[8..].iter_mut().for_each(Node::start);
    let expected = [unchanged, reopened, order];
    for node in &network.nodes[8..] {
        wait_until("the newest entries", || read_state(node, "provisional=true") == expected);
        let payload = node.get(&format!("/v1/messages/{}/payload", expected[2])).expect_status(200).text().unwrap();
        assert_eq!(payload, "subject=order/1&priority=urgent");
        node.get(&format!("/v1/messages/{}", expected[2])).expect_problem(503, "recovering");
        node.get("/v1/state").expect_problem(503, "state_incomplete");
    }
    restart_holders(&mut network, 0.0);
    for node in &network.nodes[8..] {
        node.wait_for_status("/v1/state", 200);
        assert_eq!(read_state(node, ""), expected);
    }
}

#[test]
fn sender_refuses_what_exceeds_its_limit_and_counts_its_outbox() {
    let mut network = Network::start(4, |_| {});
    let roster = network.create_second_roster(|draft| draft.members[0].reserved_bytes_per_second = Some(1000));
    network.nodes[0].request(reqwest::Method::PUT, "/v1/roster").body(roster).expect_status(200);
    let create_request =
        |node: &Node, query: &str, size| node.post(&format!("/v1/messages?timeout_ms=0&{query}")).body(vec![0; size]);
    let accept_update = |node: &Node, query: &str, size| {
        let response = create_request(node, query, size).send().unwrap();
        assert!(response.status().is_success(), "{query}: {:?}", response.text());
    };
    (0..15).for_each(|index| accept_update(&network.nodes[0], &format!("subject=map/{index}"), 65_536));
    publish_update(&network.nodes[0], "subject=map/15&cancel=true");
    network.nodes[1..].iter_mut().for_each(Node::stop);
    let node = &network.nodes[0];
    let create_keyed = || create_request(node, "subject=map/15", 65_536).header("idempotency-key", "last");
    create_keyed().expect_status(202);
    create_request(node, "subject=road/0", 1).expect_problem(422, "max_payload_bytes 1048576");
    accept_update(node, "subject=map/0", 65_536);
    accept_update(node, "subject=map/15&cancel=true", 0);
    (0..49).for_each(|index| accept_update(node, &format!("subject=road/{index}"), 1));
    create_request(node, "subject=road/49&priority=urgent", 1).expect_problem(422, "state_full");
    create_keyed().expect_status(202);
    accept_update(node, "priority=urgent", 1);

    network.nodes[0].stop();
    network.start_stopped_nodes();
    let node = &network.nodes[0];
    create_request(node, "subject=road/49", 1).expect_problem(422, "64 entries");
    network.nodes[3].wait_for_delivery(&publish_update(node, "subject=road/0"));
    assert_eq!(read_state(&network.nodes[3], "").len(), 64);
}

fn set_minimal_share(network: &Network) {
    let roster = network.create_second_roster(|draft| draft.members[0].reserved_bytes_per_second = Some(1000));
    network.nodes[0].request(reqwest::Method::PUT, "/v1/roster").body(roster).expect_status(200);
}

fn queue_update(node: &Node, query: &str) -> Receipt {
    node.post(&format!("/v1/messages?timeout_ms=0&queue=true&{query}")).expect_json(202)
}

/// Returns the state of an update, and the code of its error.
fn wait_for_outcome(node: &Node, receipt: &Receipt) -> (String, String) {
    let path = format!("/v1/outbox/{}", receipt.outbox_id);
    let read_outcome = || {
        let entry = node.get(&path).expect_json::<serde_json::Value>(200);
        [&entry["state"], &entry["error"]["code"]].map(|value| value.as_str().unwrap_or_default().to_owned())
    };
    wait_until("a final state", || ["saved", "failed"].contains(&read_outcome()[0].as_str()));
    read_outcome().into()
}

#[test]
fn wiped_sender_checks_its_queue_against_its_fetched_entries() {
    let mut network = Network::start(4, set_minimal_age);
    set_minimal_share(&network);
    let mut expected =
        Vec::from_iter((0..60).map(|index| publish_update(&network.nodes[0], &format!("subject=road/{index}"))));
    for node in &network.nodes {
        wait_until("the entries", || read_state(node, "provisional=true").len() == 60);
        wait_until_pruned(node);
    }
    network.nodes.iter_mut().for_each(stop_and_extend_retention);
    network.nodes[0].file_system.remove_all_files();
    network.nodes[0].start();
    let cancellation =
        queue_update(&network.nodes[0], &format!("subject=road/0&cancel=true&link={}", expected.remove(0)));
    let receipts =
        Vec::from_iter((0..40).map(|index| queue_update(&network.nodes[0], &format!("subject=shelter/{index}"))));
    network.start_stopped_nodes();
    assert_eq!(wait_for_outcome(&network.nodes[0], &cancellation).0, "saved");
    // A restart reads the stored causes.
    wait_for_outcome(&network.nodes[0], &receipts[39]);
    network.nodes[0].stop();
    network.start_stopped_nodes();
    for (index, receipt) in receipts.iter().enumerate() {
        let (state, code) = wait_for_outcome(&network.nodes[0], receipt);
        assert_eq!(
            (&*state, &*code),
            if index < 5 { ("saved", "") } else { ("failed", "state_full") },
            "index {index}"
        );
    }
    let last_id = network.nodes[0].publish("last");
    for node in &network.nodes {
        node.wait_for_delivery(&last_id);
        node.wait_for_status("/v1/state", 200);
        assert_eq!((read_state(node, "subject=road/*"), read_state(node, "").len()), (expected.clone(), 64));
    }
}

#[test]
fn expired_entries_free_the_share_without_a_further_update() {
    let network = Network::start(1, |_| {});
    set_minimal_share(&network);
    let (node, expires) = (&network.nodes[0], format_time(get_unix_micros() + 3_000_000));
    node.publish("first");
    let lines = String::from_iter(
        (0..64).map(|index| format!("{{\"payload\":\"\",\"subject\":\"storm/{index}\",\"expires\":\"{expires}\"}}\n")),
    );
    node.post("/v1/batches")
        .header("content-type", "application/x-ndjson")
        .body(lines)
        .expect_status(200)
        .text()
        .unwrap();
    assert_eq!(node.get("/v1/deliveries?subject=storm/*").read_ids().len(), 64);
    wait_until("the expiry", || read_state(node, "").is_empty());
    publish_update(node, "subject=road/9");
}

#[test]
fn follower_learns_of_a_revocation_and_of_an_entry_that_leaves_until() {
    let network = Network::start(6, |_| {});
    let (sender, reader) = (&network.nodes[1], &network.nodes[0]);
    reader.wait_for_delivery(&publish_update(sender, "subject=road/9"));
    let follow_state = |filter: &str| {
        let response = reader.get(&format!("/v1/state?{filter}")).expect_status(200);
        let path =
            format!("/v1/deliveries?{filter}&after={}", response.headers()["nuhaven-end-cursor"].to_str().unwrap());
        (reader.get(&format!("{path}&follow=true")).read_lines(), path)
    };
    let (mut lines, _) = follow_state(&format!("until={}", format_time(get_unix_micros())));
    let replacement = publish_update(sender, "subject=road/9");
    let record =
        lines.find_map(|line| if let StreamLine::Delivery(record) = line { Some(record) } else { None }).unwrap();
    assert_eq!((record.id, record.leaves_filter), (replacement, true));

    let (mut lines, path) = follow_state("");
    let roster = network.create_second_roster(|draft| draft.members[1].is_revoked = true);
    reader.request(reqwest::Method::PUT, "/v1/roster").body(roster).expect_status(200);
    assert!(
        lines
            .by_ref()
            .take(30)
            .any(|line| matches!(line, StreamLine::Error(problem) if problem.code == "state_outdated"))
    );
    reader.get(&path).expect_problem(410, "state_outdated");
    reader.wait_for_status("/v1/state", 200);
    assert!(reader.get(&follow_state("").1).read_ids().is_empty());
}

#[test]
fn follower_of_the_state_learns_when_an_entry_leaves_its_filter() {
    let mut network = Network::start(2, |_| {});
    let (node, filter) = (&network.nodes[0], format!("{NEAR_SYDNEY}&min_priority=important"));
    for subject in ["moved", "lowered", "cancelled"] {
        publish_update(node, &format!("subject={subject}&priority=urgent&{SYDNEY}"));
    }
    publish_update(node, &format!("subject=distant&priority=urgent&{PERTH}"));
    let response = node.get(&format!("/v1/state?{filter}")).expect_status(200);
    let cursor = response.headers()["nuhaven-end-cursor"].to_str().unwrap().to_owned();
    let path = format!("/v1/deliveries?{filter}&after={cursor}");
    let moved = publish_update(node, &format!("subject=moved&priority=urgent&{PERTH}"));
    // Streams at the end of the log share their reads.
    let _other_stream = node.get("/v1/deliveries?follow=true").expect_status(200);
    let records = node.get(&format!("{path}&follow=true&limit=4")).read_deliveries();
    publish_update(node, "subject=distant&cancel=true");
    let lowered = publish_update(node, &format!("subject=lowered&{SYDNEY}"));
    publish_update(node, "subject=lowered&cancel=true");
    let cancelled = publish_update(node, "subject=cancelled&cancel=true");
    let returned = publish_update(node, &format!("subject=moved&priority=urgent&{SYDNEY}"));
    let records = Vec::from_iter(records);
    let expected = [(&moved, true), (&lowered, true), (&cancelled, true), (&returned, false)];
    assert_eq!(Vec::from_iter(records.iter().map(|record| (&record.id, record.leaves_filter))), expected);
    assert_eq!(node.get(&format!("{path}&limit=1")).read_ids(), [moved]);

    let resume_path = format!("/v1/deliveries?{filter}&after={}", records[1].cursor);
    assert_eq!(node.get(&format!("{resume_path}&state=true")).read_ids(), [cancelled, returned.clone()]);
    assert_eq!(node.get(&resume_path).read_ids(), [returned]);
    network.nodes[0].stop();
    network.start_stopped_nodes();
    network.nodes[0].get(&path).expect_problem(410, "state_outdated");
}

#[test]
fn sender_whose_entries_every_node_has_lost_is_named_and_blocks_no_other() {
    let mut network = Network::start(4, set_minimal_age);
    let pruned = publish_update(&network.nodes[0], "subject=pruned");
    for node in &network.nodes {
        node.wait_for_delivery(&pruned);
        wait_until_pruned(node);
    }
    network.nodes.iter_mut().for_each(stop_and_extend_retention);
    network.start_stopped_nodes();
    let retained = publish_update(&network.nodes[0], "subject=retained");
    network.nodes.iter().for_each(|node| node.wait_for_delivery(&retained));
    for node in &mut network.nodes {
        node.stop();
        node.file_system.remove_file(FileId::State(0)).unwrap();
    }
    network.start_stopped_nodes();
    for node in &network.nodes {
        node.wait_for_status("/v1/state", 200);
        assert_eq!(read_state(node, ""), std::slice::from_ref(&retained));
        assert_eq!(node.get("/v1/state").expect_status(200).headers()["nuhaven-incomplete"], "node-0000");
        assert!(
            !node.get("/v1/state?sender=node-0001").expect_status(200).headers().contains_key("nuhaven-incomplete")
        );
        wait_until("the problem", || {
            node.find_problem("incomplete_senders").is_some_and(|text| text.contains("node-0000"))
        });
    }
    publish_update(&network.nodes[0], "subject=added");
}

#[test]
fn sender_whose_updates_only_its_own_node_has_kept_is_named() {
    let mut network = Network::start(5, set_minimal_age);
    let closure = publish_update(&network.nodes[0], "subject=road/9");
    for node in &network.nodes {
        node.wait_for_delivery(&closure);
        wait_until_pruned(node);
    }
    network.nodes[1..].iter_mut().for_each(Node::stop);
    network.nodes[1..].iter().for_each(|node| node.file_system.remove_all_files());
    network.start_stopped_nodes();
    for node in &network.nodes[1..] {
        // The sender's outbox may still serve the update.
        wait_until("the entry or the sender's name", || {
            let response = node.get("/v1/state").send().unwrap();
            response.status() == 200
                && (response.headers().get("nuhaven-incomplete").is_some_and(|names| names == "node-0000")
                    || response.text().unwrap().contains(&closure))
        });
    }
}

/// Returns `None` if the node says that its state is incomplete.
fn try_read_entries(node: &Node) -> Option<Vec<Delivery>> {
    let response = node.get("/v1/state").send().unwrap();
    assert!(matches!(response.status().as_u16(), 200 | 503), "{:?}", response.text());
    let lines = BufReader::new(response.error_for_status().ok()?).lines();
    let parse_line = |line: std::io::Result<String>| match StreamLine::parse(line.unwrap().as_bytes()).unwrap() {
        StreamLine::Delivery(delivery) => Some(delivery),
        StreamLine::Error(problem) if problem.code == "state_incomplete" => None,
        line => panic!("expected an entry, found {line:?}"),
    };
    lines.map(parse_line).collect()
}

#[test]
fn oracle_accepts_every_complete_answer_while_nodes_fail_under_load() {
    let mut network = Network::start(10, set_minimal_age);
    let (senders, readers) = network.nodes.split_at_mut(2);
    let (histories, is_stopping) = ([(); 2].map(|()| Mutex::new(Vec::<SubjectUpdate>::new())), AtomicBool::new(false));
    let publish_updates = |sender: usize| {
        // The subjects below 300 fill more than one listing, and few of them are replaced.
        for step in (0..u64::MAX).take_while(|_| !is_stopping.load(Ordering::Relaxed)) {
            let number = blake3::hash(&step.to_le_bytes()).as_bytes().map(u64::from);
            let subject =
                if step < 300 { step } else { [number[0], 300 + number[0] % 20][usize::from(number[1] > 20)] };
            let (subject, is_cancel) = (subject.to_string(), step >= 300 && number[2] < 50);
            let expires_micros = (number[3] < 25).then(|| get_unix_micros() + number[4] * 30_000);
            let expires = expires_micros.map_or(String::new(), |micros| format!("&expires={}", format_time(micros)));
            let request = senders[sender]
                .post(&format!("/v1/messages?timeout_ms=0&subject={subject}&cancel={is_cancel}{expires}"));
            let mut history = histories[sender].lock();
            let id = request.send().unwrap().error_for_status().unwrap().json::<Receipt>().unwrap().id;
            history.push(SubjectUpdate { id, subject, is_cancel, expires_micros });
            drop(history);
            std::thread::sleep(Duration::from_millis(if step < 300 { 0 } else { 20 }));
        }
    };
    // Waits until `node` has the updates that are published now, and checks each complete answer until then.
    let check_node = |node: &Node| {
        let (expected_counts, mut counts) = (histories.each_ref().map(|history| history.lock().len()), [0; 2]);
        wait_until("a complete and current state", || {
            let (start_micros, entries) = (get_unix_micros(), try_read_entries(node));
            let (Some(entries), unix_micros) = (entries, start_micros..=get_unix_micros()) else { return false };
            for (sender, count) in counts.iter_mut().enumerate() {
                let entries = entries.iter().filter(|entry| usize::from(entry.sender_id) == sender);
                let ids = Vec::from_iter(entries.map(|entry| entry.id.as_str()));
                *count = find_state_prefix(&histories[sender].lock(), *count, &ids, unix_micros.clone())
                    .expect("a valid answer");
            }
            counts[0] >= expected_counts[0] && counts[1] >= expected_counts[1]
        });
    };
    let wait_for_pruning = |node: &Node| {
        let marker = node.publish("marker");
        node.wait_for_status(&format!("/v1/messages/{marker}"), 404);
    };
    std::thread::scope(|scope| {
        (0..2).for_each(|sender| _ = scope.spawn(move || publish_updates(sender)));
        let faults = scope.spawn(|| {
            wait_until("the first subjects", || histories.iter().all(|history| history.lock().len() > 300));
            readers.iter().for_each(check_node);
            stop_and_extend_retention(&mut readers[0]);
            let backup = readers[0].file_system.take_snapshot();
            // A sender serves a pruned update until it learns that it is stable, for which it asks every 10 s. Each call
            // takes at least the age limit of 3.6 s.
            readers[3..].iter().for_each(wait_for_pruning);
            readers[0].start();
            check_node(&readers[0]);
            assert!(readers[0].get("/v1/deliveries").read_lines().any(|line| matches!(line, StreamLine::Gap(_))));

            let crashed = readers[1].file_system.take_snapshot();
            crashed.lose_power(1);
            for (index, snapshot) in [(1, crashed), (2, Default::default()), (0, backup)] {
                readers[index].stop();
                readers[index].file_system.restore_snapshot(&snapshot);
                readers[index].start();
                check_node(&readers[index]);
            }
            (0..8).for_each(|index| readers[3].file_system.flip_bit(FileId::State(0), 2000 + 1000 * index, 0).unwrap());
            readers.iter().for_each(check_node);
        });
        let result = faults.join();
        is_stopping.store(true, Ordering::Relaxed);
        result.unwrap();
    });
}
