//! Logs with many undelivered messages.

use nuhaven_proto::storage::{Gap, Record, Storage};
use nuhaven_proto::types::{MessageId, MessageRef, Seq, Slot, Votes};
use nuhaven_store::{Config, FileId, FileSystem, MemoryFileSystem, StoreError, verify};

use crate::support::*;

/// Returns the most bytes that one sync and the maintenance after it wrote.
fn measure_largest_step(store: &mut TestStore, messages: &[nuhaven_proto::message::Message]) -> u64 {
    let sizes = messages.chunks(1).map(|message| {
        let start_size = store.reader.get_statistics().written_bytes;
        store.deliver_messages(message);
        store.flusher.run_maintenance(store.now).unwrap();
        store.reader.get_statistics().written_bytes - start_size
    });
    sizes.max().unwrap()
}

/// Writes votes for 20,000 slots, completes their snapshot, and returns the votes in order.
fn write_snapshot(disk: &MemoryFileSystem) -> (TestStore, Vec<(MessageRef, Votes)>) {
    let config = Config { segment_size: 100_000, min_snapshot_change_count: 500, ..create_config(1) };
    let mut store = TestStore::try_open(disk.clone(), config).unwrap();
    let slots = (1..=200).flat_map(|sender| (0..100).map(move |index| create_slot(sender, index)));
    let votes: Vec<_> = slots.map(|slot| (MessageRef { slot, id: MessageId([1; 32]) }, Votes::READY)).collect();
    for chunk in votes.chunks(20) {
        store.commit_records(
            &chunk.iter().map(|&(reference, votes)| Record::Votes(reference, votes)).collect::<Vec<_>>(),
        );
        store.flusher.run_maintenance(store.now).unwrap();
    }
    measure_largest_step(&mut store, &create_chain(0, 0..50, 20_000));
    (store, votes)
}

fn find_snapshot(disk: &MemoryFileSystem) -> (FileId, u64) {
    disk.list_files().unwrap().into_iter().find(|(file, _)| matches!(file, FileId::Snapshot(_))).unwrap()
}

#[test]
fn closing_a_segment_does_not_rewrite_unchanged_votes() {
    let disk = MemoryFileSystem::default();
    let (mut store, expected) = write_snapshot(&disk);
    let (segment_count, snapshot) = (store.reader.get_statistics().segment_count, find_snapshot(&disk));
    assert!(measure_largest_step(&mut store, &create_chain(0, 50..100, 20_000)) < snapshot.1 / 6);
    assert!(store.reader.get_statistics().segment_count > segment_count + 2 && find_snapshot(&disk) == snapshot);
    assert!(TestStore::open(&disk, 2).recovered.votes == expected);
}

#[test]
fn destroyed_snapshot_stops_a_start_and_is_replaced_by_a_running_store() {
    let disk = MemoryFileSystem::default();
    let (mut store, expected) = write_snapshot(&disk);
    let (file, size) = find_snapshot(&disk);
    disk.write_chunks(file, size / 4, &[vec![0; size as usize / 2].into()]).unwrap();
    assert!(matches!(TestStore::try_open(disk.take_snapshot(), create_config(2)), Err(StoreError::Corrupt { .. })));
    store.advance_minutes(2).unwrap();
    assert_eq!(verify(disk.clone()).unwrap().problems, []);
    assert!(TestStore::open(&disk, 2).recovered.votes == expected);
}

#[test]
fn retention_keeps_files_of_open_messages_and_copies_others_in_small_steps() {
    let (disk, max_bytes) = (MemoryFileSystem::default(), 64 << 20);
    disk.set_capacity(Some(max_bytes));
    let mut store = TestStore::try_open(disk.clone(), Config { max_bytes, ..Config::new(1) }).unwrap();
    let (open_messages, messages) = (create_chain(1, 0..300, 50_000), create_chain(0, 0..1500, 50_000));
    store.commit_records(&open_messages[..200].iter().map(Record::Message).collect::<Vec<_>>());
    for (open_message, message) in open_messages[200..].iter().zip(messages.chunks(1)) {
        store.writer.append(Record::Message(open_message));
        store.deliver_messages(message);
    }
    let (mixed_file, _) = find_last_segment(&disk);
    // A mixed file has 2 MB of open messages.
    assert!(measure_largest_step(&mut store, &messages[100..]) < 1_000_000);
    let files = disk.list_files().unwrap();
    assert!(files.contains_key(&FileId::Segment(0)) && !files.contains_key(&mixed_file));

    let mut store = TestStore::try_open(disk.clone(), Config { max_bytes, ..Config::new(2) }).unwrap();
    assert!(open_messages.iter().map(|message| message.header()).eq(&store.recovered.messages));
    store.advance_minutes(1).unwrap();
    let discards: Vec<_> = open_messages.iter().map(|message| Record::Discard(message.header().reference())).collect();
    store.commit_records(&discards);
    store.advance_minutes(1).unwrap();
    assert!(!disk.list_files().unwrap().contains_key(&FileId::Segment(0)));
}

#[test]
fn start_with_many_open_messages_lists_them_without_their_headers() {
    let (disk, template) = (MemoryFileSystem::default(), create_message(create_slot(0, 0), 0, Vec::new()));
    let mut store = TestStore::try_open(disk.clone(), Config::new(1)).unwrap();
    for number in 1..=65_536u32 {
        // The store checks no signature, so another timestamp makes another version.
        let mut bytes = template.bytes().to_vec();
        bytes[91..95].copy_from_slice(&number.to_le_bytes());
        [81, 175].into_iter().for_each(|sender_offset| bytes[sender_offset] = number as u8);
        let message = nuhaven_proto::message::Message::decode(bytes.into()).unwrap();
        store.writer.append(Record::Message(&message));
        store.writer.append(Record::Votes(message.header().reference(), Votes::ECHO));
    }
    store.commit_records(&[Record::Message(&template)]);
    let mut store = TestStore::open(&disk, 2);
    let recovered = &store.recovered;
    assert_eq!((recovered.votes.len(), recovered.unread_messages.len(), recovered.messages.len()), (65_536, 65_537, 0));
    assert!(store.writer.read_message(store.recovered.votes[0].0).is_some());
}

#[test]
fn votes_stay_with_their_version_when_ids_share_a_prefix() {
    let disk = MemoryFileSystem::default();
    let mut store = TestStore::open(&disk, 1);
    let [low, middle, high] = [1, 2, 3].map(|last_byte| MessageRef {
        slot: create_slot(0, 0),
        id: MessageId(std::array::from_fn(|index| if index < 31 { 9 } else { last_byte })),
    });
    store.commit_records(&[Record::Votes(middle, Votes::ECHO), Record::Votes(high, Votes::READY)]);
    store.commit_records(&[
        Record::Votes(low, Votes::READY),
        Record::Votes(middle, Votes::COMMIT),
        Record::Votes(high, Votes::ECHO),
    ]);
    let expected = [(low, Votes::READY), (middle, Votes::ECHO | Votes::COMMIT), (high, Votes::ECHO | Votes::READY)];
    assert_eq!(TestStore::open(&disk, 2).recovered.votes, expected);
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
