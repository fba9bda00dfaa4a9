//! Logs with many undelivered messages.

use nuhaven_proto::storage::{Gap, Record, Storage};
use nuhaven_proto::types::{MessageRef, Seq, Slot, Votes};
use nuhaven_store::{Config, MemoryFileSystem};

use crate::support::*;

#[test]
fn start_omits_the_headers_of_many_ready_votes_and_keeps_their_messages() {
    let disk = MemoryFileSystem::default();
    let mut store = TestStore::try_open(disk.clone(), Config::new(1)).unwrap();
    let messages = create_chain(0, 0..2, 10);
    for (message, votes) in messages.iter().zip([Votes::ECHO | Votes::READY, Votes::ECHO]) {
        store.commit_records(&[Record::Message(message), Record::Votes(message.header().reference(), votes)]);
    }
    let create_record =
        |index| Record::Votes(MessageRef { slot: create_slot(1, index), ..Default::default() }, Votes::READY);
    store.commit_records(&(0..20_000).map(create_record).collect::<Vec<_>>());

    let mut store = TestStore::open(&disk, 2);
    assert_eq!(store.recovered.votes.len(), 20_002);
    assert_eq!(store.recovered.messages, [messages[1].header().clone()]);
    assert_eq!(store.writer.read_message(messages[0].header().reference()).as_ref(), Some(&messages[0]));
}

#[test]
fn long_gap_closes_only_its_indexes_in_its_incarnation() {
    let disk = MemoryFileSystem::default();
    let mut store = TestStore::open(&disk, 1);
    let create_reference = |incarnation, index| MessageRef {
        slot: Slot { seq: Seq::new(1, incarnation, index), ..Slot::default() },
        ..MessageRef::default()
    };
    let mut expected: Vec<_> =
        (0..3000).rev().flat_map(|index| [3, 1, 2].map(|incarnation| create_reference(incarnation, index))).collect();
    store.commit_records(&expected.iter().map(|&reference| Record::Votes(reference, Votes::READY)).collect::<Vec<_>>());
    let last = create_reference(2, 2048).slot;
    store.commit_records(&[Record::Gap(Gap { first_index: 0, last, last_id: None })]);

    expected.retain(|reference| !(last.chain()..=last).contains(&reference.slot));
    expected.sort();
    assert!(TestStore::open(&disk, 2).recovered.votes.into_iter().map(|(reference, _)| reference).eq(expected));
}
