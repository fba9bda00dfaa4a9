//! Filters, paging backwards and replies.

use nuhaven_client::types::{CURSOR_HEADER, Checkpoint, Delivery, END_CURSOR_HEADER, LogEnd, Receipt, StreamLine};
use nuhaven_client::{Event, Filter, Start, StreamOptions, Subscription, SubscriptionOptions};
use nuhaven_proto::message::Content;
use nuhaven_proto::storage::DeliveryNotes;
use nuhaven_proto::types::KeyHash;

use crate::history::{Incarnation, write_deliveries};
use crate::network::{Network, RequestExt, UNKNOWN_ID, run_async};

/// Node 0 holds 1,200 messages of three senders and five content types, whose timestamps are out of order.
fn start_node_with_history() -> Network {
    let mut network = Network::create(4, |_| {});
    let mut senders = [1, 2, 3].map(|sender| Incarnation::new(&network, sender, 1));
    let content_types = ["text/plain", "Text/Plain; charset=utf-8", "image/png", "application/geo+json", ""];
    let messages = (0..1200_usize).map(|index| {
        let sender = &mut senders[if index % 500 == 7 { 2 } else { index % 2 }];
        sender.draft.timestamp_micros = index as u64 * 37 % 60 * 1_000_000;
        let (content_type, key_hash) = (content_types[index % 5].to_owned(), KeyHash::from_key(&index.to_le_bytes()));
        sender.sign_content(Content { content_type, key_hash, ..Content::default() })
    });
    let messages: Vec<_> = messages.collect();
    let deliveries: Vec<_> = messages.iter().map(|message| (message, DeliveryNotes::default())).collect();
    write_deliveries(&network.nodes[0], &deliveries);
    network.nodes[0].start();
    network
}

#[test]
fn pages_in_both_directions_equal_the_filtered_log() {
    let network = start_node_with_history();
    let list =
        |query: &str| network.nodes[0].get(&format!("/v1/deliveries?{query}")).read_deliveries().collect::<Vec<_>>();
    let log = list("");
    let check_filter = |filter: &str, is_match: &dyn Fn(&Delivery) -> bool| {
        let expected: Vec<_> = log.iter().filter(|record| is_match(record)).cloned().collect();
        assert!(list(filter) == expected, "{filter}");
        assert_eq!(list(&format!("{filter}&last=2&before=end")), expected[expected.len() - 2..]);
        assert_eq!(list(&format!("{filter}&after={}&limit=2", expected[0].cursor)), expected[1..3]);
        let range = format!("{filter}&after={}&before={}", expected[0].cursor, expected[2].cursor);
        assert_eq!(list(&range), expected[1..2]);
        assert_eq!(list(&format!("{range}&last=5")), expected[1..2]);
        let mut before = "end";
        for page in expected.rchunks(170) {
            assert!(list(&format!("{filter}&before={before}&limit=170")) == page, "{filter} before {before}");
            before = &page[0].cursor;
        }
        assert_eq!(list(&format!("{filter}&before={before}&limit=170")), []);
    };
    check_filter("", &|_| true);
    check_filter("sender=node-0003", &|record| record.sender_id == 3);
    check_filter("sender=node-0003&sender=node-0001", &|record| record.sender_id != 2);
    check_filter("content_type=text/plain", &|record| record.content_type.to_lowercase().starts_with("text/"));
    check_filter("content_type=application/geo+json&content_type=image/*", &|record| {
        ["application/geo+json", "image/png"].contains(&record.content_type.as_str())
    });
    check_filter("content_type=application/octet-stream", &|record| record.content_type == "application/octet-stream");
    check_filter("sender=node-0001&since=1970-01-01T01:00:10+01:00&until=1970-01-01T00:00:20Z", &|record| {
        record.sender_id == 1 && record.timestamp.starts_with("1970-01-01T00:00:1")
    });
}

#[test]
fn filtered_stream_reports_the_cursor_that_it_has_reached() {
    let network = start_node_with_history();
    let node = &network.nodes[0];
    let end: LogEnd = node.get("/v1/checkpoint?provisional=true").expect_json(200);
    assert_eq!(node.get("/v1/deliveries?sender=node-0000").expect_status(200).headers()[END_CURSOR_HEADER], end.cursor);
    let filter = Filter { senders: vec!["node-0003".into()], ..Filter::default() };
    let last_page = node.get("/v1/deliveries?sender=node-0003&last=1&before=end").expect_status(200);
    let start = Start::After(last_page.headers()[CURSOR_HEADER].to_str().unwrap().to_owned());
    run_async(async {
        let options = StreamOptions { filter, ..StreamOptions::default() };
        let mut stream = node.create_client().stream_deliveries(&start, options).await.unwrap();
        assert!(matches!(stream.next_event().await, Ok(Some(StreamLine::Delivery(record))) if record.sender_id == 3));
        assert!(matches!(stream.next_event().await, Ok(Some(StreamLine::Progress(line))) if line.cursor == end.cursor));
    });
}

#[test]
fn invalid_filter_is_refused() {
    let network = Network::start(2, |_| {});
    let cases = [
        ("sender=nobody", "\"nobody\" is not a member"),
        ("content_type=text", "not one media type"),
        ("content_type=text/plain,image/png", "not one media type"),
        ("since=2027-01-08T05:00:00", "with an offset"),
        ("before=xyz", "malformed_cursor"),
        ("before=end&follow=true", "mutually exclusive"),
        (&"sender=node-0000&".repeat(257), "the limit is 256"),
    ];
    for (query, expected) in cases {
        network.nodes[0].get(&format!("/v1/deliveries?{query}")).expect_problem(400, expected);
    }
}

#[test]
fn filtered_checkpoint_fails_over_after_the_skipped_records_are_pruned() {
    let network = Network::start(2, |node| node.config.retention.max_size_mib = 1);
    let [first, second] = &network.nodes[..] else { unreachable!() };
    let publish_text =
        || first.post("/v1/messages").header("content-type", "text/plain").expect_json::<Receipt>(201).id;
    let mut checkpoint = Checkpoint::default();
    let mut lines = first.resume(&checkpoint, "follow=true&content_type=text/plain").read_lines().take(30);
    let skipped: Vec<_> = (0..40).map(|index| second.publish([index; 65_536])).collect();
    second.wait_for_status(&format!("/v1/messages/{}", skipped[0]), 404);
    // A sender filter needs no progress, because the pruned records of other senders cannot match.
    second.resume(&checkpoint, "sender=node-0000").expect_status(200);
    second.resume(&checkpoint, "content_type=text/plain").expect_problem(410, "pruned");
    while second.resume(&checkpoint, "content_type=text/plain").send().unwrap().status() == 410 {
        let Some(StreamLine::Progress(progress)) = lines.next() else { panic!("expected a heartbeat") };
        progress.last_seen.iter().for_each(|seen| checkpoint.advance(seen.sender_id, seen.seq));
    }

    let filter = Filter { content_types: vec!["text/plain".into()], ..Filter::default() };
    for (node, expected_id) in [(second, publish_text()), (second, publish_text())] {
        let options = SubscriptionOptions { filter: filter.clone(), ..SubscriptionOptions::default() };
        let mut subscription = Subscription::new(vec![node.create_client()], checkpoint, options);
        let id = run_async(async {
            loop {
                if let Event::Delivery(delivery) = subscription.next_event().await.unwrap() {
                    break delivery.id;
                }
            }
        });
        assert_eq!(id, expected_id);
        checkpoint = subscription.checkpoint().clone();
    }
}

#[test]
fn replies_are_the_records_that_cite_a_message() {
    let network = Network::start(2, |_| {});
    let node = &network.nodes[0];
    let publish_reply = |id: &str| node.post(&format!("/v1/messages?link={id}")).expect_json::<Receipt>(201).id;
    let question = node.publish("question");
    let first = publish_reply(&question);
    let (nested, second) = (publish_reply(&first), publish_reply(&question));
    let list = |id: &str, query: &str| node.get(&format!("/v1/messages/{id}/replies?{query}"));
    assert_eq!(list(&question, "").read_ids(), [first.as_str(), &second]);
    let cursor = list(&question, "limit=1").read_deliveries().last().unwrap().cursor;
    assert_eq!(list(&question, &format!("after={cursor}")).read_ids(), [second]);
    assert!(list(&nested, "").read_ids().is_empty());
    list(UNKNOWN_ID, "").expect_problem(404, "unknown_message");
    run_async(async {
        let mut stream = node.create_client().stream_replies(&first, StreamOptions::default()).await.unwrap();
        assert!(matches!(stream.next_event().await, Ok(Some(StreamLine::Delivery(record))) if record.id == nested));
        assert_eq!(stream.next_event().await.unwrap(), None);
    });
}

#[test]
fn filtered_checkpoint_soon_covers_a_message_that_arrives_after_the_request() {
    let network = Network::start(2, |_| {});
    let node = &network.nodes[0];
    // A report in the older half of the log is renewed in any case.
    (0..4).for_each(|_| drop(node.publish("earlier")));
    let mut lines = node.resume(&Default::default(), "follow=true&sender=node-0001").read_lines();
    assert!(matches!(lines.next(), Some(StreamLine::Progress(_))));
    node.publish("skipped");
    let mut heartbeats = lines.take(10);
    assert!(heartbeats.any(|line| matches!(line, StreamLine::Progress(progress) if !progress.last_seen.is_empty())));
}
