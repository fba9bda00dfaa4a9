//! Updates that were signed twice, and links that a node could not check.

use nuhaven_client::types::{Checkpoint, Delivery, StreamLine};
use nuhaven_proto::message::{Content, Message};
use nuhaven_proto::storage::DeliveryNotes;
use reqwest::blocking::RequestBuilder;

use crate::history::{Incarnation, damage_bytes, get_id, write_deliveries};
use crate::network::{Network, RequestExt};
use crate::retries::prune_message;

pub fn create_plain(message: &Message) -> (&Message, DeliveryNotes) {
    (message, DeliveryNotes::default())
}

pub fn create_copy<'a>(message: &'a Message, original: &Message) -> (&'a Message, DeliveryNotes) {
    (message, DeliveryNotes { duplicate_of: Some(original.header().id()), ..DeliveryNotes::default() })
}

fn create_checkpoint(message: &Message) -> Checkpoint {
    let (mut checkpoint, slot) = (Checkpoint::default(), message.header().slot());
    checkpoint.advance(slot.sender.0, slot.seq.0);
    checkpoint
}

/// Returns the id of each line, and for an alias the id that it stands for.
fn read_id_pairs(request: RequestBuilder) -> Vec<(String, Option<String>)> {
    let pairs = request.read_lines().map(|line| match line {
        StreamLine::Delivery(delivery) => (delivery.id, None),
        StreamLine::Alias(alias) => (alias.id, Some(alias.duplicate_of)),
        line => panic!("expected a delivery or an alias, found {line:?}"),
    });
    pairs.collect()
}

#[test]
fn second_copy_is_an_alias_and_both_ids_resolve() {
    let mut network = Network::create(4, |_| {});
    let [first, second] = [1, 2].map(|number| Incarnation::new(&network, 2, number).sign_text("closed"));
    let mut replier = Incarnation::new(&network, 3, 1);
    let replies = [replier.sign_reply("to the first", &[&first]), replier.sign_reply("to the second", &[&second])];
    let node = &mut network.nodes[0];
    write_deliveries(
        node,
        &[create_plain(&first), create_copy(&second, &first), create_plain(&replies[0]), create_plain(&replies[1])],
    );
    node.start();
    let (first, second, replies) = (get_id(&first), get_id(&second), replies.each_ref().map(get_id));

    let records: Vec<_> = node.get("/v1/deliveries?limit=2").read_deliveries().collect();
    assert_eq!([&records[0].id, &records[1].id], [&first, &replies[0]]);
    assert_eq!(node.get(&format!("/v1/deliveries?before={}&limit=1", records[1].cursor)).read_ids(), [first.as_str()]);
    let expected = [(first.clone(), None), (second.clone(), Some(first.clone()))];
    assert_eq!(read_id_pairs(node.get("/v1/deliveries?aliases=true&limit=2")), expected);
    for id in [first, second] {
        assert_eq!(node.get(&format!("/v1/messages/{id}/payload")).expect_status(200).text().unwrap(), "closed");
        assert_eq!(node.get(&format!("/v1/messages/{id}/replies")).read_ids(), replies);
    }
}

#[test]
fn every_cited_id_has_appeared_earlier_and_the_header_stays_verifiable() {
    let mut network = Network::create(4, |_| {});
    let first = Incarnation::new(&network, 2, 1).sign_text("closed");
    let mut sender = Incarnation::new(&network, 2, 2);
    let second = sender.sign_text("closed");
    let successor = sender.sign_reply("reopened", &[&second]);
    let node = &mut network.nodes[0];
    write_deliveries(node, &[create_plain(&first), create_copy(&second, &first), create_plain(&successor)]);
    node.start();
    let assert_citations = |record: Delivery, cited: &Message| {
        assert_eq!(
            (record.id, record.prev, record.links),
            (get_id(&successor), Some(get_id(cited)), vec![get_id(cited)])
        );
    };
    let read_last = |request: RequestBuilder| request.read_deliveries().last().unwrap();
    assert_citations(node.get(&format!("/v1/messages/{}?header=false", get_id(&successor))).expect_json(200), &first);
    assert_citations(read_last(node.get("/v1/deliveries")), &first);
    for seen in [&first, &second] {
        assert_citations(read_last(node.resume(&create_checkpoint(seen), "")), seen);
    }
    let signed = read_last(node.get("/v1/deliveries?header=true"));
    signed.check_header().unwrap();
    assert_citations(signed, &second);
}

#[test]
fn same_key_with_other_content_stays_a_message() {
    let mut network = Network::create(4, |_| {});
    let first = Incarnation::new(&network, 2, 1).sign_text("closed");
    let second =
        Incarnation::new(&network, 2, 2).sign_content(Content { payload: "open".into(), ..first.to_content() });
    let node = &mut network.nodes[0];
    write_deliveries(node, &[create_plain(&first), create_copy(&second, &first)]);
    node.start();
    assert_eq!(node.get("/v1/deliveries?aliases=true").read_ids(), [get_id(&first), get_id(&second)]);
    assert_eq!(node.resume(&create_checkpoint(&second), "").read_ids(), [get_id(&first)]);
}

#[test]
fn failover_between_opposite_orders_yields_the_update_once() {
    let mut network = Network::create(4, |_| {});
    let copies = [1, 2].map(|number| Incarnation::new(&network, 2, number).sign_text("closed"));
    let other = Incarnation::new(&network, 2, 3).sign_text("other");
    for (index, node) in network.nodes[..2].iter_mut().enumerate() {
        let (first, second) = (&copies[index], &copies[1 - index]);
        write_deliveries(node, &[create_plain(first), create_plain(&other), create_copy(second, first)]);
        node.start();
        for (seen, unseen) in [(first, second), (second, first)] {
            assert_eq!(node.resume(&create_checkpoint(seen), "").read_ids(), [get_id(&other)]);
            let pairs = read_id_pairs(node.resume(&create_checkpoint(seen), "aliases=true"));
            assert!(pairs.len() == 2 && pairs.contains(&(get_id(unseen), Some(get_id(seen)))), "{pairs:?}");
        }
    }
}

#[test]
fn failover_waits_until_the_node_has_the_copy_that_the_client_saw() {
    let mut network = Network::create(6, |_| {});
    let [seen, unseen] = [1, 2].map(|number| Incarnation::new(&network, 5, number).sign_text("closed"));
    write_deliveries(&network.nodes[0], &[create_plain(&unseen)]);
    for node in &network.nodes[1..] {
        write_deliveries(node, &[create_plain(&seen), create_copy(&unseen, &seen)]);
    }
    network.nodes[0].start();
    let mut lines =
        network.nodes[0].resume(&create_checkpoint(&seen), "follow=true&aliases=true").read_lines().take(30);
    assert!(matches!(lines.next(), Some(StreamLine::Heartbeat(heartbeat)) if heartbeat.lag_ms > 1000));
    network.start_stopped_nodes();
    let line = lines.find(|line| !matches!(line, StreamLine::Heartbeat(_)));
    let Some(StreamLine::Alias(alias)) = line else { panic!("expected an alias, found {line:?}") };
    assert_eq!((alias.id, alias.duplicate_of), (get_id(&unseen), get_id(&seen)));
}

#[test]
fn unverified_link_is_neither_a_link_nor_a_reply() {
    let mut network = Network::create(4, |_| {});
    let mut sender = Incarnation::new(&network, 2, 1);
    let (checked, claimed) = (sender.sign_text("checked"), sender.sign_text("claimed"));
    let reply = Incarnation::new(&network, 3, 1).sign_reply("reply", &[&claimed, &checked]);
    let notes = DeliveryNotes { unverified_links: 0b01, ..DeliveryNotes::default() };
    let node = &mut network.nodes[0];
    write_deliveries(node, &[create_plain(&checked), (&reply, notes), create_plain(&claimed)]);
    node.start();
    let record: Delivery = node.get(&format!("/v1/messages/{}?header=true", get_id(&reply))).expect_json(200);
    record.check_header().unwrap();
    assert_eq!((record.links, record.unverified_links), (vec![get_id(&checked)], vec![get_id(&claimed)]));
    assert!(node.get(&format!("/v1/messages/{}/replies", get_id(&claimed))).read_ids().is_empty());
}

#[test]
fn reply_to_an_old_alias_reads_no_file_on_the_server_thread() {
    let mut network = Network::create(1, |node| node.config.retention.max_size_mib = 8);
    let [first, second] = [1, 2].map(|number| Incarnation::new(&network, 0, number).sign_text("closed"));
    write_deliveries(&network.nodes[0], &[create_plain(&first), create_copy(&second, &first)]);
    network.start_stopped_nodes();
    let (node, timeout) = (&network.nodes[0], std::time::Duration::from_secs(60));
    (0..48).for_each(|_| drop(node.publish([0; 65_536])));
    let mut lines = node.get("/v1/deliveries?follow=true").timeout(timeout).read_lines();
    assert!(lines.any(|line| matches!(line, StreamLine::Heartbeat(_))));
    node.publish("opens a segment");
    assert!(lines.any(|line| matches!(line, StreamLine::Delivery(_))));
    let read_guard = node.file_system.block_reads(Some("server"));
    // The stream reads the reply either before or after the publish is answered.
    let request = node.post(&format!("/v1/messages?link={}", get_id(&second))).body("detour");
    let is_answered = request.timeout(timeout / 6).send().is_ok() && {
        std::thread::sleep(timeout / 60);
        node.get("/livez").timeout(timeout / 6).send().is_ok()
    };
    drop(read_guard);
    assert!(lines.any(|line| matches!(line, StreamLine::Delivery(record) if record.links == [get_id(&first)])));
    assert!(is_answered, "the server thread waits for a read");
}

#[test]
fn unrepairable_copy_is_one_gap_and_blocks_no_read() {
    for damaged_index in [0, 1] {
        let mut network = Network::create(1, |_| {});
        let mut senders = [1, 2].map(|number| Incarnation::new(&network, 0, number));
        let copies = senders.each_mut().map(|sender| sender.sign_text("closed"));
        let reply = senders[1].sign_reply("detour", &[&copies[1]]);
        let node = &mut network.nodes[0];
        write_deliveries(node, &[create_plain(&copies[0]), create_copy(&copies[1], &copies[0]), create_plain(&reply)]);
        // The second start finds the segment indexed, so that only a read notices the damage.
        node.start();
        node.stop();
        let signature = copies[damaged_index].header().signature();
        damage_bytes(node, &signature[..]);
        node.start();

        let format_line = |line| match line {
            StreamLine::Delivery(record) => format!("{} {:?}", record.id, record.links),
            StreamLine::Alias(alias) => format!("alias of {}", alias.duplicate_of),
            StreamLine::Gap(gap) => format!("gap {}", gap.last_seq),
            line => panic!("expected a record, found {line:?}"),
        };
        let first_id = get_id(&copies[0]);
        let mut expected =
            [format!("{first_id} []"), format!("alias of {first_id}"), format!("{} {:?}", get_id(&reply), [&first_id])];
        expected[damaged_index] = format!("gap {}", { copies[damaged_index].header().slot().seq.0 });
        let read_lines = |request: RequestBuilder| Vec::from_iter(request.read_lines().map(format_line));
        assert_eq!(read_lines(node.get("/v1/deliveries?aliases=true")), expected);
        assert_eq!(read_lines(node.get("/v1/deliveries?last=2")).last(), expected.last());
        let intact_id = get_id(&copies[1 - damaged_index]);
        assert_eq!(node.get(&format!("/v1/messages/{intact_id}/replies")).read_ids(), [get_id(&reply)]);
        // A client that got the second copy at another node does not get the first as a record.
        let lines = read_lines(node.resume(&create_checkpoint(&copies[1]), "aliases=true"));
        assert!(!lines.contains(&format!("{first_id} []")), "{lines:?}");
    }
}

/// These ranges separate the first two results of [`sign_timed_copy`].
const UNTIL_FILTER: &str = "until=1970-01-01T00:00:15Z";
const SINCE_FILTER: &str = "since=1970-01-01T00:00:15Z";

/// Signs the same update in incarnation `number`, with a timestamp of 10 s times `number`.
fn sign_timed_copy(network: &Network, sender: u16, number: u32) -> Message {
    let mut sender = Incarnation::new(network, sender, number);
    sender.draft.timestamp_micros = u64::from(number) * 10_000_000;
    sender.sign_text("closed")
}

#[test]
fn time_filter_selects_the_same_copy_in_either_order() {
    let mut network = Network::create(4, |_| {});
    let copies = [1, 2, 3].map(|number| sign_timed_copy(&network, 2, number));
    let [original, retry, last_retry] = &copies;
    let (until, since) = (UNTIL_FILTER, SINCE_FILTER);
    for (node, [first, second]) in network.nodes.iter_mut().zip([[original, retry], [retry, original]]) {
        write_deliveries(node, &[create_plain(first), create_copy(second, first), create_copy(last_retry, first)]);
        node.start();
        for (filter, expected, skipped) in [(until, original, retry), (since, retry, original)] {
            for query in ["", "&last=1", "&last=5"] {
                assert_eq!(node.get(&format!("/v1/deliveries?{filter}{query}")).read_ids(), [get_id(expected)]);
            }
            // A filtered checkpoint also covers the copies that its filter has skipped.
            assert_eq!(node.resume(&create_checkpoint(skipped), filter).read_ids(), [get_id(expected)]);
            assert!(node.resume(&create_checkpoint(expected), filter).read_ids().is_empty());
        }
        assert!(node.resume(&create_checkpoint(last_retry), since).read_ids().is_empty());
        let expected = [(get_id(retry), None), (get_id(last_retry), Some(get_id(retry)))];
        assert_eq!(read_id_pairs(node.get(&format!("/v1/deliveries?{since}&aliases=true"))), expected);
    }
}

/// Node 0 is running, and has an original, a retry in a later segment, and a reply to the retry.
fn start_node_with_timed_copies() -> (Network, [Message; 3]) {
    let mut network = Network::create(2, |node| node.config.retention.max_size_mib = 8);
    let [original, retry] = [1, 2].map(|number| sign_timed_copy(&network, 1, number));
    let mut sender = Incarnation::new(&network, 1, 3);
    sender.draft.timestamp_micros = 30_000_000;
    let reply = sender.sign_reply("confirmed", &[&retry]);
    network.nodes.iter().for_each(|node| write_deliveries(node, &[create_plain(&original)]));
    network.start_stopped_nodes();
    (0..48).for_each(|_| drop(network.nodes[0].publish([0; 65_536])));
    for node in &mut network.nodes {
        node.stop();
        write_deliveries(node, &[create_copy(&retry, &original), create_plain(&reply)]);
    }
    network.start_stopped_nodes();
    (network, [original, retry, reply])
}

#[test]
fn pruned_alias_that_a_time_range_may_select_is_not_skipped() {
    let (network, [original, retry, reply]) = start_node_with_timed_copies();
    let (node, mut checkpoint) = (&network.nodes[0], create_checkpoint(&original));
    checkpoint.advance(1, reply.header().slot().seq.0);
    prune_message(node, &get_id(&retry));
    assert!(node.resume(&checkpoint, "sender=node-0001").read_ids().is_empty());
    let query = format!("sender=node-0001&{SINCE_FILTER}");
    node.resume(&checkpoint, &query).expect_problem(410, "pruned");
    checkpoint.advance(1, retry.header().slot().seq.0);
    assert!(node.resume(&checkpoint, &query).read_ids().is_empty());
}

#[test]
#[should_panic(expected = "known issue Q37")]
fn known_issue_q37_time_range_omits_a_retry_whose_original_is_pruned() {
    let (network, [original, retry, _]) = start_node_with_timed_copies();
    let node = &network.nodes[0];
    let has_retry =
        || node.get(&format!("/v1/deliveries?sender=node-0001&{SINCE_FILTER}")).read_ids().contains(&get_id(&retry));
    assert!(has_retry(), "precondition: the retry is the record");
    prune_message(node, &get_id(&original));
    node.get(&format!("/v1/messages/{}", get_id(&retry))).expect_status(200);
    assert!(has_retry(), "known issue Q37");
}

#[test]
#[should_panic(expected = "known issue Q41")]
fn known_issue_q41_reply_cites_the_copy_outside_the_time_range() {
    let (network, [_, retry, reply]) = start_node_with_timed_copies();
    let request = network.nodes[0].get(&format!("/v1/deliveries?sender=node-0001&{SINCE_FILTER}"));
    let records = Vec::from_iter(request.read_deliveries());
    assert_eq!([&records[0].id, &records[1].id], [&get_id(&retry), &get_id(&reply)], "precondition: the records");
    assert_eq!(records[1].links, [get_id(&retry)], "known issue Q41");
}

#[test]
#[should_panic(expected = "known issue Q42")]
fn known_issue_q42_adjacent_time_ranges_return_an_update_twice() {
    let (network, [original, retry, _]) = start_node_with_timed_copies();
    let read_ids = |filter| network.nodes[0].get(&format!("/v1/deliveries?sender=node-0001&{filter}")).read_ids();
    let mut ids = [UNTIL_FILTER, SINCE_FILTER].map(read_ids).concat();
    ids.retain(|id| [get_id(&original), get_id(&retry)].contains(id));
    assert!(!ids.is_empty(), "precondition: a range returns the update");
    assert_eq!(ids.len(), 1, "known issue Q42");
}
