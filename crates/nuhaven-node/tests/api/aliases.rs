//! Updates that an earlier release signed twice, and links that a node could not check.

use nuhaven_client::types::{Checkpoint, Delivery, StreamLine};
use nuhaven_proto::message::{Content, Message};
use nuhaven_proto::storage::{DeliveryNotes, Gap, Record};
use reqwest::blocking::RequestBuilder;

use crate::history::{Incarnation, append_records, damage_bytes, get_id, write_deliveries};
use crate::network::{Network, RequestExt};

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

/// Returns the id of `line`, and for an alias the id that it stands for.
fn to_id_pair(line: StreamLine) -> (String, Option<String>) {
    match line {
        StreamLine::Delivery(delivery) => (delivery.id, None),
        StreamLine::Alias(alias) => (alias.id, Some(alias.duplicate_of)),
        line => panic!("expected a delivery or an alias, found {line:?}"),
    }
}

fn read_id_pairs(request: RequestBuilder) -> Vec<(String, Option<String>)> {
    request.read_lines().map(to_id_pair).collect()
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
    assert_citations(read_last(node.resume(&create_checkpoint(&first), "")), &first);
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
fn node_that_lacks_the_seen_copy_waits_for_it_and_repeats_nothing() {
    let mut network = Network::create(4, |_| {});
    let [unseen, seen] = [1, 2].map(|number| Incarnation::new(&network, 2, number).with_format_1().sign_text("closed"));
    write_deliveries(&network.nodes[0], &[create_plain(&unseen)]);
    for node in &network.nodes[1..] {
        write_deliveries(node, &[create_plain(&seen), create_copy(&unseen, &seen)]);
    }
    network.nodes[0].start();
    let lines = network.nodes[0].resume(&create_checkpoint(&seen), "follow=true&aliases=true").read_lines();
    network.start_stopped_nodes();
    let later_id = network.nodes[1].publish("later");
    let pairs = lines.filter_map(|line| match line {
        StreamLine::Heartbeat(_) => None,
        line => Some(to_id_pair(line)),
    });
    assert_eq!(Vec::from_iter(pairs.take(2)), [(get_id(&unseen), Some(get_id(&seen))), (later_id, None)]);
}

#[test]
fn node_that_does_not_get_the_seen_copy_answers_410_unless_the_client_accepts_that() {
    for has_gap in [true, false] {
        let mut network = Network::create(1, |_| {});
        let [unseen, seen] = [1, 2].map(|number| Incarnation::new(&network, 0, number).sign_text("closed"));
        write_deliveries(&network.nodes[0], &[create_plain(&unseen)]);
        let gap = Gap { first_index: 0, last: seen.header().slot(), last_id: Some(seen.header().id()) };
        append_records(&network.nodes[0], has_gap.then_some(Record::Gap(gap)));
        network.start_stopped_nodes();
        let resume = |query| network.nodes[0].resume(&create_checkpoint(&seen), query);
        std::thread::scope(|scope| {
            let accepted = resume("accept_gap=true");
            scope.spawn(|| assert_eq!(accepted.read_ids(), [get_id(&unseen)]));
            let lines = Vec::from_iter(resume("").read_lines());
            assert!(matches!(&lines[..], [StreamLine::Error(problem)] if problem.status == 410), "{lines:?}");
        });
    }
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
        assert_eq!(read_lines(node.get("/v1/deliveries?last=2&before=end")).last(), expected.last());
        let intact_id = get_id(&copies[1 - damaged_index]);
        assert_eq!(node.get(&format!("/v1/messages/{intact_id}/replies")).read_ids(), [get_id(&reply)]);
        // A client that got the second copy at another node does not get the first as a record.
        let lines = read_lines(node.resume(&create_checkpoint(&copies[1]), "aliases=true"));
        assert!(!lines.contains(&format!("{first_id} []")), "{lines:?}");
    }
}

#[test]
fn time_range_does_not_change_which_copy_is_the_record() {
    let mut network = Network::create(4, |_| {});
    let [original, retry] = [1, 2].map(|number| {
        let mut sender = Incarnation::new(&network, 2, number);
        sender.draft.timestamp_micros = u64::from(number) * 10_000_000;
        sender.sign_text("closed")
    });
    let node = &mut network.nodes[0];
    write_deliveries(node, &[create_plain(&original), create_copy(&retry, &original)]);
    node.start();
    let read_range =
        |name| read_id_pairs(node.get(&format!("/v1/deliveries?aliases=true&{name}=1970-01-01T00:00:15Z")));
    assert_eq!(read_range("until"), [(get_id(&original), None)]);
    assert_eq!(read_range("since"), [(get_id(&retry), Some(get_id(&original)))]);
}
