//! Torn, stale and unreadable sectors.

use std::time::Duration;

use nuhaven_proto::message::Message;
use nuhaven_proto::storage::{DeliveryNotes, Record, Storage};
use nuhaven_proto::types::Votes;
use nuhaven_store::*;

use crate::support::*;

const SECTOR_SIZE: u64 = 4096;

fn create_disk() -> MemoryFileSystem {
    MemoryFileSystem::default().with_sector_size(SECTOR_SIZE)
}

fn open_store(disk: &MemoryFileSystem, nonce: u64) -> TestStore {
    let config = Config { segment_size: 100_000, max_age: Duration::from_hours(1), ..create_config(nonce) };
    TestStore::try_open(disk.clone(), config).unwrap()
}

/// Syncs each record by itself, as a quiet node does, and returns the messages. The last two stay open.
fn write_quiet_log(disk: &MemoryFileSystem) -> Vec<Message> {
    let mut store = open_store(disk, 1);
    store.commit_records(&[Record::Roster(&"roster".into())]);
    let create = |index| create_message(create_slot(0, index), 0, vec![1; if index % 7 == 3 { 40_000 } else { 20 }]);
    let messages: Vec<_> = (0..30).map(create).collect();
    for (index, message) in messages.iter().enumerate() {
        store.commit_records(&[Record::Message(message), Record::Votes(message.header().reference(), Votes::ECHO)]);
        store.commit_records(&[Record::Votes(message.header().reference(), Votes::READY)]);
        if index < 28 {
            store.commit_records(&[Record::Delivery(message.header(), &DeliveryNotes::default())]);
        }
    }
    messages
}

fn check_loss_of_each_sector(destroy_sector: impl Fn(&MemoryFileSystem, FileId, u64)) {
    let original = create_disk();
    let messages = write_quiet_log(&original);
    let expected = open_store(&original.take_snapshot(), 2);
    for (file, size) in original.list_files().unwrap().into_iter().filter(|(file, _)| *file != FileId::Reserve) {
        for offset in (0..size).step_by(SECTOR_SIZE as usize) {
            println!("{file} at offset {offset}");
            let disk = original.take_snapshot();
            destroy_sector(&disk, file, offset);
            assert!(verify(disk.clone()).unwrap().problems.iter().all(|problem| problem.is_repairable));
            let mut store = open_store(&disk, 2);
            assert_eq!(format!("{:?}", store.recovered), format!("{:?}", expected.recovered));
            store.advance_minutes(2).unwrap();
            for reference in store.writer.take_damaged() {
                store.commit_records(&[Record::Repair(&messages[reference.slot.index() as usize])]);
            }
            assert!(store.read_all_entries().unwrap() == expected.read_all_entries().unwrap());
            assert_eq!(verify(disk).unwrap().problems, []);
        }
    }
}

#[test]
fn any_zeroed_sector_loses_no_vote_or_delivery() {
    check_loss_of_each_sector(|disk, file, offset| {
        disk.write_chunks(file, offset, &[vec![0; SECTOR_SIZE as usize].into()]).unwrap();
    });
}

#[test]
fn any_unreadable_sector_is_repaired_after_a_start() {
    check_loss_of_each_sector(|disk, file, offset| disk.fail_sector(file, offset, u32::MAX).unwrap());
}

#[test]
fn zeroed_payload_of_the_last_block_is_damage_after_an_idle_second_or_a_shutdown() {
    for is_shutdown in [false, true] {
        let (disk, messages) = (create_disk(), create_chain(1, 1..2, 40_000));
        let mut store = open_store(&disk, 1);
        store.deliver_messages(&messages);
        if is_shutdown {
            drop(store.writer);
            assert!(!store.flusher.wait_for_batch(Duration::ZERO));
        } else {
            store.advance_minutes(2).unwrap();
        }
        disk.write_chunks(FileId::Segment(0), 4 * SECTOR_SIZE, &[vec![0; SECTOR_SIZE as usize].into()]).unwrap();
        assert!(matches!(open_store(&disk, 2).read_all_entries(), Err(ReadError::Damaged(_))));
    }
}

#[test]
fn stale_log_bytes_in_a_torn_tail_are_truncated() {
    let original = create_disk();
    write_quiet_log(&original);
    let expected = open_store(&original.take_snapshot(), 2);
    let (file, size) = find_last_segment(&original);
    for (_, contents) in read_files(&original) {
        // The first offset puts another segment's blocks at the file offsets that their frames name.
        for offset in [size as usize].into_iter().chain((0..contents.len()).step_by(SECTOR_SIZE as usize)) {
            let disk = original.take_snapshot();
            disk.write_chunks(file, size, &[contents.slice(offset.min(contents.len())..)]).unwrap();
            let store = open_store(&disk, 2);
            assert_eq!(format!("{:?}", store.recovered), format!("{:?}", expected.recovered));
            assert_eq!(store.reader.get_end_cursor(), expected.reader.get_end_cursor());
            assert_eq!(find_last_segment(&disk), (file, size));
        }
    }
}

#[test]
fn torn_block_with_an_intact_frame_and_stale_metadata_is_truncated() {
    let disk = create_disk();
    let mut store = open_store(&disk, 1);
    store.deliver_messages(&create_chain(0, 0..3, 20));
    let ((file, start), messages) = (find_last_segment(&disk), create_chain(1, 0..100, 400));
    store.commit_records(&messages.iter().map(Record::Message).collect::<Vec<_>>());
    let stale_size = find_last_segment(&disk).1 - start - 512;
    disk.write_chunks(file, start + 512, &[vec![7; stale_size as usize].into()]).unwrap();
    let store = open_store(&disk, 2);
    assert_eq!((store.read_all_entries().unwrap().len(), store.recovered.messages.len()), (3, 0));
}

#[test]
fn stale_sector_in_a_torn_block_damages_no_message_from_the_journal() {
    let (original, confirmed) = (create_disk(), create_chain(0, 1..6, 3000));
    let mut store = open_store(&original, 1);
    store.deliver_messages(&confirmed);
    let (file, start) = find_last_segment(&original);
    store.deliver_messages(&create_chain(1, 1..2, 40_000));
    for offset in (start..find_last_segment(&original).1).step_by(512) {
        let disk = original.take_snapshot();
        disk.write_chunks(file, offset, &[vec![0xa7; 512].into()]).unwrap();
        assert!(open_store(&disk, 2).read_all_entries().unwrap().len() >= confirmed.len());
    }
}

#[test]
fn read_errors_in_both_copies_of_the_last_sync_stop_the_start_and_lose_nothing() {
    let disk = create_disk();
    open_store(&disk, 1).deliver_messages(&create_chain(0, 0..1, 20));
    let fail_both_copies =
        |count| [0, SECTOR_SIZE].map(|offset| disk.fail_sector(FileId::Journal, offset, count).unwrap());
    fail_both_copies(u32::MAX);
    assert!(TestStore::try_open(disk.clone(), create_config(2)).is_err());
    fail_both_copies(0);
    assert_eq!(open_store(&disk, 3).read_all_entries().unwrap().len(), 1);
}

#[test]
fn failed_reads_keep_an_open_message_through_a_start_relocation_and_delivery() {
    let (disk, message) = (create_disk(), &create_chain(1, 0..1, 40_000)[0]);
    let open_small_store =
        || TestStore::try_open(disk.clone(), Config { max_bytes: 1 << 20, ..Config::new(1) }).unwrap();
    open_small_store().commit_records(&[Record::Message(message)]);
    let mut store = open_small_store();
    disk.fail_sector(FileId::Segment(0), 30_000, u32::MAX).unwrap();
    store.deliver_messages(&create_chain(0, 0..100, 20_000));
    assert!(store.writer.get_retention_floor(create_slot(0, 0)) > 0);

    let mut store = open_small_store();
    store.commit_records(&[Record::Delivery(message.header(), &DeliveryNotes::default())]);
    store.deliver_messages(&create_chain(0, 100..110, 20_000));
    assert!(disk.get_used_bytes() <= 1 << 20 && store.reader.get_statistics().entry_count > 15);
    disk.fail_sector(FileId::Segment(0), 30_000, 0).expect("the file of the only copy is deleted");
    assert_eq!(open_small_store().writer.read_message(message.header().reference()).as_ref(), Some(message));

    open_small_store().deliver_messages(&create_chain(0, 110..170, 20_000));
    assert!(!disk.list_files().unwrap().contains_key(&FileId::Segment(0)));
}

#[test]
fn small_syncs_take_little_more_space_than_their_records() {
    let disk = create_disk();
    let mut store = TestStore::try_open(disk.clone(), Config::new(1)).unwrap();
    for message in create_chain(0, 0..500, 1000) {
        let reference = message.header().reference();
        store.commit_records(&[Record::Message(&message), Record::Votes(reference, Votes::ECHO)]);
        store.commit_records(&[Record::Votes(reference, Votes::READY)]);
        store.commit_records(&[Record::Votes(reference, Votes::COMMIT)]);
        store.commit_records(&[Record::Delivery(message.header(), &DeliveryNotes::default())]);
    }
    let size_per_message = find_last_segment(&disk).1 / 500;
    println!("size_per_message {size_per_message}");
    assert!(size_per_message < 2000);
}

#[test]
fn repairs_during_read_errors_overwrite_no_other_bytes() {
    let original = create_disk();
    let messages = create_chain(0, 1..40, 300);
    let mut store = open_store(&original, 1);
    store.deliver_messages(&messages);
    store.deliver_messages(&create_chain(1, 1..2, 40_000));
    let expected = open_store(&original.take_snapshot(), 2).read_all_entries().unwrap();
    let (file, size) = find_last_segment(&original);
    for offset in (0..size).step_by(SECTOR_SIZE as usize) {
        let disk = original.take_snapshot();
        let mut store = open_store(&disk, 2);
        disk.fail_sector(file, offset, u32::MAX).unwrap();
        store.advance_minutes(2).unwrap();
        // Peers retain only every second message.
        for message in messages.iter().step_by(2) {
            store.commit_records(&[Record::Repair(message)]);
        }
        drop(store);
        disk.fail_sector(file, offset, 0).unwrap();
        assert!(open_store(&disk, 3).read_all_entries().is_ok_and(|entries| entries == expected), "offset {offset}");
    }
}

#[test]
fn patches_outlast_a_restart_and_are_pruned_with_their_segment() {
    let (disk, messages) = (create_disk(), create_chain(0, 1..4, 40_000));
    let open_small_store =
        |nonce| TestStore::try_open(disk.clone(), Config { max_bytes: 1 << 20, ..Config::new(nonce) }).unwrap();
    open_small_store(1).deliver_messages(&messages);
    let first_sector = read_files(&disk)[0].1.windows(64).position(|bytes| bytes == messages[0].header().signature());
    disk.fail_sector(FileId::Segment(0), first_sector.unwrap() as u64, u32::MAX).unwrap();
    let mut store = open_small_store(2);
    assert!(matches!(store.read_all_entries(), Err(ReadError::Damaged(_))));
    store.commit_records(&Vec::from_iter(messages.iter().map(Record::Repair)));
    let mut store = open_small_store(3);
    assert_eq!(store.read_all_entries().unwrap().len(), messages.len());
    (4..80).for_each(|index| store.deliver_messages(&create_chain(0, index..index + 1, 20_000)));
    let names = Vec::from_iter(disk.list_files().unwrap().keys().map(FileId::to_string));
    assert!(!names.iter().any(|name| name.starts_with("0000000000000000.")), "{names:?}");
}
