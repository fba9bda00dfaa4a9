//! Limits of age, disk use and file count.

use std::time::Duration;

use nuhaven_proto::storage::{DeliveryNotes, Record, Storage};
use nuhaven_proto::types::MemberId;
use nuhaven_store::*;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::support::*;

#[test]
fn disk_use_never_exceeds_max_bytes() {
    for (max_bytes, max_payload_size) in [(MIN_MAX_BYTES, 1000), (256 << 10, 0), (1 << 20, 65_536), (8 << 20, 30_000)] {
        let (disk, rng) = (MemoryFileSystem::default(), &mut ChaCha8Rng::seed_from_u64(max_bytes));
        disk.set_capacity(Some(max_bytes));
        let mut store = TestStore::try_open(disk.clone(), Config { max_bytes, ..Config::new(1) }).unwrap();
        let open_message = store.write_sample_log().pop().unwrap();
        let expected = TestStore::open(&disk.take_snapshot(), 2).recovered;
        for index in 0..2000 {
            let message = create_message(create_slot(2, index), 0, vec![1; rng.random_range(0..=max_payload_size)]);
            store.writer.append(Record::Message(&message));
            if rng.random_bool(0.1) {
                store.commit_records(&[]);
                store.advance_minutes(1).unwrap();
            }
            store.writer.append(Record::Delivery(message.header(), &DeliveryNotes::default()));
        }
        store.commit_records(&[]);
        assert!(store.writer.get_retention_floor(create_slot(2, 0)) > 1000);
        assert_eq!(store.reader.get_statistics().disk_bytes, disk.get_used_bytes());
        assert!(disk.get_used_bytes() > max_bytes * 2 / 5, "{} of {max_bytes} bytes", disk.get_used_bytes());

        let mut store = TestStore::open(&disk, 2);
        assert_eq!(store.writer.read_message(open_message.header().reference()), Some(open_message));
        assert_eq!(store.recovered.frontier.get_next_index(create_slot(0, 0)), 7);
        (store.recovered.frontier, store.recovered.recorded) = (expected.frontier.clone(), expected.recorded.clone());
        assert_eq!(format!("{:?}", store.recovered), format!("{expected:?}"));
    }
}

#[test]
fn open_messages_beyond_max_bytes_are_kept_with_bounded_copying() {
    let disk = MemoryFileSystem::default();
    let mut store = TestStore::try_open(disk.clone(), Config { max_bytes: MIN_MAX_BYTES, ..Config::new(1) }).unwrap();
    for message in create_chain(0, 0..100, 3000) {
        store.commit_records(&[Record::Message(&message)]);
    }
    store.deliver_messages(&create_chain(1, 0..500, 3000));
    let statistics = store.reader.get_statistics();
    assert!(statistics.written_bytes < 10 * 600 * 3000 && statistics.disk_bytes < 5 * 100 * 3000, "{statistics:?}");
    assert_eq!(TestStore::open(&disk, 2).recovered.messages.len(), 100);
}

#[test]
fn max_age_counts_from_the_delivery() {
    let (disk, messages) = (MemoryFileSystem::default(), create_chain(0, 0..2, 20_000));
    let mut store =
        TestStore::try_open(disk.clone(), Config { max_age: Duration::from_mins(60), ..Config::new(1) }).unwrap();
    store.commit_records(&[Record::Message(&messages[1])]);
    store.deliver_messages(&messages[..1]);
    let first_cursor = store.reader.get_oldest_cursor();
    // The first maintenance pass starts the clock.
    store.flusher.run_maintenance(store.now).unwrap();
    store.advance_minutes(59).unwrap();
    let notes = DeliveryNotes { delivered_at_micros: store.now.unix_micros, ..DeliveryNotes::default() };
    store.commit_records(&[Record::Delivery(messages[1].header(), &notes)]);
    assert_eq!(store.read_all_entries().unwrap().len(), 2);

    store.advance_minutes(2).unwrap();
    assert_eq!(list_ids(&store.read_all_entries().unwrap()), [messages[1].header().id()]);
    let result = store.reader.read_entries(first_cursor, ReadOptions::default());
    assert!(matches!(result, Err(ReadError::Pruned { oldest_cursor }) if oldest_cursor.position() == 1));

    store.advance_minutes(60).unwrap();
    assert_eq!(store.reader.get_pruned_frontier(), store.reader.get_end_frontier());
    let files = disk.list_files().unwrap();
    let preallocated_size = files[&FileId::Journal] + files[&FileId::Reserve];
    assert!(disk.get_used_bytes() - preallocated_size < 2000 && preallocated_size < 200_000, "{files:?}");
}

#[test]
fn merged_runs_stay_few_and_find_every_key() {
    let (disk, messages) = (MemoryFileSystem::default(), create_format_1_chain(0, 0..3000, 0));
    let mut store = TestStore::try_open(disk.clone(), Config { segment_size: 20_000, ..Config::new(1) }).unwrap();
    for chunk in messages.chunks(20) {
        store.deliver_messages(chunk);
        store.advance_minutes(1).unwrap();
    }
    let run_count = disk.list_files().unwrap().keys().filter(|file| matches!(file, FileId::Run(..))).count();
    assert!(store.reader.get_statistics().segment_count > 80 && run_count <= 10, "run_count {run_count}");
    for header in messages.iter().map(|message| message.header()) {
        assert_eq!(store.writer.get_delivered_id(header.slot()), Some(header.id()));
        assert_eq!(store.writer.find_by_key(MemberId(0), header.key_hash()), Some(header.reference()));
        assert_eq!(store.writer.find_by_key(MemberId(1), header.key_hash()), None);
    }
    store.advance_minutes(1).unwrap();
    assert_eq!(store.reader.get_statistics().repair_count, 0);
}

#[test]
fn a_full_disk_recovers_with_a_lower_limit_whatever_the_log_holds() {
    // The cases are a single segment, many small entries, few large ones, and open messages in every segment.
    for (segment_size, payload_size, open_interval) in
        [(128 << 20, 10_000, 1000), (20_000, 1000, 10_000), (500_000, 60_000, 1000), (500_000, 20_000, 5)]
    {
        let disk = MemoryFileSystem::default().with_sector_size(4096);
        disk.set_capacity(Some(6 << 20));
        let config = Config { segment_size, ..Config::new(1) };
        let (mut index, mut open_count) = (0, 0);
        // A service manager restarts the node before the operator acts.
        for mut store in (0..3).filter_map(|_| TestStore::try_open(disk.clone(), config.clone()).ok()) {
            (index, open_count) = (store.reader.get_end_cursor().position() as u32, store.recovered.messages.len());
            loop {
                let [message, open] =
                    [0, 1].map(|sender| create_message(create_slot(sender, index), 0, vec![1; payload_size]));
                store.writer.append(Record::Message(&message));
                store.writer.append(Record::Delivery(message.header(), &DeliveryNotes::default()));
                if index % open_interval == 0 {
                    store.writer.append(Record::Message(&open));
                }
                store.writer.start_sync();
                if store.flusher.flush_batches().is_err() {
                    break;
                }
                (index, open_count) = (index + 1, open_count + usize::from(index % open_interval == 0));
            }
        }
        disk.set_capacity(Some(disk.get_used_bytes()));
        let mut store = TestStore::try_open(disk.clone(), Config { max_bytes: 4 << 20, ..config }).unwrap();
        let end_index = store.reader.get_end_cursor().position() as u32;
        assert!(end_index >= index && store.recovered.messages.len() >= open_count);
        store.deliver_messages(&create_chain(0, end_index..end_index + 300, 20_000));
        let max_bytes = (4 << 20) + (store.recovered.messages.len() * payload_size) as u64 * 3 / 2;
        assert!(disk.get_used_bytes() <= max_bytes, "{:?}", disk.list_files());
        assert!(store.read_all_entries().unwrap().len() > 50);
    }
}

#[test]
fn limits_below_the_minimum_are_refused() {
    let error =
        TestStore::try_open(MemoryFileSystem::default(), Config { max_bytes: 10, ..Config::new(1) }).err().unwrap();
    assert_eq!(error.to_string(), "max_bytes 10 is below the minimum 65536");
}

#[test]
fn lower_limit_frees_a_disk_that_a_burst_of_undelivered_messages_has_filled() {
    let disk = MemoryFileSystem::default().with_sector_size(4096);
    let mut store = TestStore::try_open(disk.clone(), Config::new(1)).unwrap();
    store.deliver_messages(&create_chain(0, 0..200, 60_000));
    disk.set_capacity(Some(disk.get_used_bytes() + (2 << 20)));
    create_chain(1, 0..30, 60_000).iter().for_each(|message| store.writer.append(Record::Message(message)));
    store.writer.start_sync();
    let expected_count = store.flusher.flush_batches().map_or(0, |_| 30);
    disk.set_capacity(Some(disk.get_used_bytes()));
    let mut store = TestStore::try_open(disk.clone(), Config { max_bytes: 8 << 20, ..Config::new(2) }).unwrap();
    assert_eq!(store.recovered.messages.len(), expected_count);
    store.deliver_messages(&create_chain(0, 200..400, 60_000));
}

#[test]
fn restart_serves_reads_at_whichever_write_the_disk_has_filled() {
    let config = Config { segment_size: 4096, ..Config::new(1) };
    let messages = create_chain(0, 0..100, 1000);
    for free_bytes in (0..40_000).step_by(512) {
        let disk = MemoryFileSystem::default();
        let mut store = TestStore::try_open(disk.clone(), config.clone()).unwrap();
        store.deliver_messages(&messages[..20]);
        disk.set_capacity(Some(disk.get_used_bytes() + free_bytes));
        let failed_index = (20..messages.len()).find(|&index| {
            store.writer.append(Record::Message(&messages[index]));
            store.writer.append(Record::Delivery(messages[index].header(), &DeliveryNotes::default()));
            store.writer.start_sync();
            store.flusher.flush_batches().is_err()
        });
        drop(store);
        let store = TestStore::try_open(disk, config.clone())
            .unwrap_or_else(|error| panic!("the start fails with free_bytes {free_bytes}: {error}"));
        assert!(store.read_all_entries().unwrap().len() >= failed_index.unwrap());
    }
}

/// Asserts that `disk` opens with `config` and serves its records although it has no free byte.
pub fn assert_start_on_full_disk(disk: &MemoryFileSystem, config: Config) {
    let control = TestStore::try_open(disk.take_snapshot(), config.clone()).expect("precondition: a start with space");
    disk.set_capacity(Some(disk.get_used_bytes()));
    let mut store = TestStore::try_open(disk.clone(), config.clone()).unwrap();
    let entries = store.read_all_entries().unwrap();
    assert_eq!(entries, control.read_all_entries().unwrap());
    for id in list_ids(&entries) {
        assert_eq!(store.reader.read_by_id(id, true).unwrap(), control.reader.read_by_id(id, true).unwrap());
    }
    assert!(matches!(store.flusher.flush_batches(), Err(StoreError::Failed(_))));

    disk.set_capacity(None);
    let mut store = TestStore::try_open(disk.clone(), config).unwrap();
    store.deliver_messages(&create_chain(9, 0..1, 10));
    assert_eq!(store.read_all_entries().unwrap()[..entries.len()], entries);
    assert_eq!(verify(disk.clone()).unwrap().problems, []);
}

#[test]
fn start_that_must_rebuild_an_index_serves_reads_on_a_full_disk() {
    let (disk, config) = (MemoryFileSystem::default(), Config { segment_size: 4096, ..Config::new(1) });
    TestStore::try_open(disk.clone(), config.clone()).unwrap().deliver_messages(&create_chain(0, 0..20, 1000));
    let index_files = disk.list_files().unwrap().into_keys().filter(|file| file.is_index());
    index_files.for_each(|file| disk.remove_file(file).unwrap());
    assert_start_on_full_disk(&disk, Config { nonce: 2, ..config });
}
