//! A wiped sender publishes while it fetches the current state.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use nuhaven_harness::scenario::Operation::{Restart, Wipe};
use nuhaven_proto::engine::{Link, PublishRequest};
use nuhaven_proto::message::{AttributeValues, Content};

use crate::script::{Script, TOTALITY_MS, contains_bytes, create_content};

fn create_entry(text: &str, cancel: bool) -> Content {
    let attributes =
        AttributeValues { subject: Some("road/9"), cancel, ..AttributeValues::default() }.encode().unwrap();
    Content { attributes, ..create_content(text, &[]) }
}

#[test]
fn queued_cancellation_of_a_fetched_entry_does_not_wait_for_the_entries_of_other_senders() {
    const WITHHELD_TEXT: &str = "the entry of another sender";
    let (sender, other_sender) = (0, 1);
    let mut script = Script::new(7).with_retention(1000, &[]);
    script.options.state = true;
    let mut run = script.start_run();
    let closure = run.publish_request(sender, create_entry("closed", false)).unwrap().reference.unwrap();
    run.publish_request(other_sender, create_entry(WITHHELD_TEXT, false)).unwrap();
    run.run_for(4 * TOTALITY_MS);
    assert!((0..7).all(|node| !run.is_retained(node, closure.id)), "precondition: the closure is pruned");

    let has_dropped_entry = Arc::new(AtomicBool::new(false));
    let shared_flag = has_dropped_entry.clone();
    run.drop_packets(&[sender], move |packet| {
        let is_dropped = contains_bytes(packet, WITHHELD_TEXT.as_bytes());
        shared_flag.fetch_or(is_dropped, Ordering::Relaxed);
        is_dropped
    });
    run.apply_operations(&[Wipe, Restart], &[sender]);
    let links = vec![Link { id: closure.id, update: None }];
    let cancellation = PublishRequest { links, may_queue: true, ..create_entry("open", true).into() };
    assert_eq!(run.publish_request(sender, cancellation).unwrap().reference, None, "precondition: it is queued");
    run.run_for(3 * TOTALITY_MS);
    assert!(has_dropped_entry.load(Ordering::Relaxed), "precondition: the sender fetches the other entry");
    assert!(run.iter_deliveries(other_sender).any(|delivery| delivery.header.links().eq([closure])));
}
