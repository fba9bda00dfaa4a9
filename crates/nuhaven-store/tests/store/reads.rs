//! The writer predicts which reads need a file.

use std::time::Duration;

use nuhaven_proto::storage::Storage;
use nuhaven_store::MemoryFileSystem;

use crate::support::{TestStore, create_chain};

#[test]
fn data_is_reported_in_memory_exactly_if_its_read_takes_no_time() {
    let mut store = TestStore::open(&MemoryFileSystem::default().with_read_time(Duration::from_millis(1)), 1);
    let (messages, mut predictions) = (create_chain(0, 0..30, 30), std::collections::BTreeSet::new());
    for count in 1..=messages.len() {
        store.deliver_messages(&messages[count - 1..count]);
        store.advance_minutes(1).unwrap();
        for reference in messages[..count].iter().map(|message| message.header().reference()) {
            let writer = &mut store.writer;
            let expected = [writer.is_id_in_memory(reference.slot), writer.is_message_in_memory(reference)];
            let start_time = writer.read_clock();
            assert_eq!(writer.get_delivered_id(reference.slot), Some(reference.id));
            let lookup_end_time = writer.read_clock();
            assert!(writer.read_message(reference).is_some());
            assert_eq!([lookup_end_time == start_time, writer.read_clock() == lookup_end_time], expected);
            predictions.insert(expected);
        }
    }
    // Reading a delivered message includes the lookup of its slot.
    assert_eq!(predictions, [[false, false], [true, false], [true, true]].into());
}
