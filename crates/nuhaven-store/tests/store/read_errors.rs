//! A failed read shows neither damage nor absence.

use std::time::Duration;

use nuhaven_proto::message::Message;
use nuhaven_proto::storage::{DeliveryNotes, EntryKey, Found, Lookup, Record, SavedKey, Storage};
use nuhaven_proto::types::MemberId;
use nuhaven_store::*;

use crate::support::*;

const SECTOR_SIZE: u64 = 4096;
const BLOB_KEY: EntryKey = EntryKey { kind: 1, number: 2 };
const ALL_FILES: Option<&str> = Some("");

/// Returns a restarted store whose first message is in no cache and in no index in memory.
fn create_store(disk: &MemoryFileSystem) -> (TestStore, Vec<Message>) {
    let messages = create_format_1_chain(0, 0..8, 5000);
    TestStore::open(disk, 1).deliver_messages(&messages);
    (TestStore::open(disk, 2), messages)
}

fn create_key(message: &Message) -> SavedKey {
    let (key_hash, reference) = (message.header().key_hash(), message.header().reference());
    let timestamp_micros = Some(message.header().timestamp_micros());
    SavedKey {
        key_hash,
        reference,
        content_key: key_hash,
        is_from_client: true,
        timestamp_micros,
        request_digest: None,
    }
}

fn find_offset(disk: &MemoryFileSystem, pattern: &[u8]) -> u64 {
    read_files(disk)[0].1.windows(pattern.len()).position(|bytes| bytes == pattern).unwrap() as u64
}

/// Runs `read` while all reads fail, and calls `end_outage` once one of its reads has failed.
fn read_during_outage<T: Send>(
    disk: &MemoryFileSystem,
    read: impl FnOnce() -> T + Send,
    end_outage: impl FnOnce(),
) -> T {
    disk.fail_reads(ALL_FILES);
    let start_time = disk.read_clock();
    std::thread::scope(|scope| {
        let thread = scope.spawn(read);
        while disk.read_clock() == start_time && !thread.is_finished() {
            std::thread::yield_now();
        }
        std::thread::sleep(Duration::from_millis(100));
        end_outage();
        thread.join().unwrap()
    })
}

#[test]
fn outage_fails_client_reads_and_lookups_but_not_the_store() {
    let disk = MemoryFileSystem::default();
    let (mut store, messages) = create_store(&disk);
    let reference = messages[0].header().reference();
    disk.fail_reads(ALL_FILES);
    let error = store.reader.read_by_id(reference.id, true).unwrap_err();
    assert!(error.is_retryable() && !error.to_string().contains("empty"), "{error}");
    for lookup in [
        Lookup::Id(reference.slot),
        Lookup::Key(MemberId(0), create_key_hash(0), 0),
        Lookup::Update(reference),
        Lookup::Message(reference),
        Lookup::Delivery(reference.slot),
    ] {
        assert_eq!(store.run_lookup(lookup), Found::Unreadable, "{lookup:?}");
    }
    store.commit_records(&[Record::Repair(&messages[0])]);
    store.advance_minutes(3).unwrap();
    store.deliver_messages(&create_chain(0, 8..10, 5000));
    disk.fail_reads(None);
    store.advance_minutes(12).unwrap();
    assert_eq!(store.reader.get_statistics().damaged_message_count, 0);
    assert_eq!(store.read_all_entries().unwrap().len(), 10);
    assert_eq!(verify(disk).unwrap().problems, []);
}

#[test]
fn reads_of_the_engine_wait_for_the_end_of_an_outage_or_a_shutdown() {
    let disk = MemoryFileSystem::default().with_read_time(Duration::from_secs(1));
    let (open_message, key) = (&create_chain(1, 0..1, 5000)[0], create_key(&create_format_1_chain(0, 0..1, 5000)[0]));
    TestStore::open(&disk, 3).commit_records(&[
        Record::SavedKey(key),
        Record::Message(open_message),
        Record::Blob(BLOB_KEY, Some(b"blob")),
    ]);
    let (TestStore { mut writer, mut flusher, reader, .. }, messages) = create_store(&disk);
    let end_outage = || disk.fail_reads(None);
    assert_eq!(read_during_outage(&disk, || writer.find_saved_key(key.key_hash), end_outage), Some(key));
    let found = read_during_outage(&disk, || writer.find_by_key(MemberId(0), key.key_hash), end_outage);
    assert_eq!(found, Some(key.reference));
    assert_eq!(read_during_outage(&disk, || writer.read_blob(BLOB_KEY), end_outage).unwrap(), "blob");
    for message in [open_message, &messages[0], &messages[7]] {
        let found = read_during_outage(&disk, || writer.read_message(message.header().reference()), end_outage);
        assert_eq!(found.as_ref(), Some(message));
    }
    flusher.flush_batches().unwrap();

    let found = read_during_outage(&disk, || writer.find_saved_key(key.key_hash), || reader.cancel_read_retries());
    assert!(found.is_none() && flusher.flush_batches().is_err(), "no record may follow from the missing key");
}

#[test]
fn key_merge_is_repeated_after_read_errors() {
    let (disk, messages) = (MemoryFileSystem::default(), create_chain(0, 0..8, 5000));
    let mut store = TestStore::open(&disk, 1);
    for message in &messages {
        store.writer.append(Record::SavedKey(create_key(message)));
        store.deliver_messages(std::slice::from_ref(message));
    }
    disk.fail_reads(Some(".keys"));
    store.advance_minutes(3).unwrap();
    disk.fail_reads(None);
    store.advance_minutes(20).unwrap();
    assert!(disk.list_files().unwrap().keys().filter(|file| matches!(file, FileId::Keys(..))).count() < 5);
    let mut store = TestStore::open(&disk, 2);
    for key in messages.iter().map(create_key) {
        assert_eq!(store.writer.find_saved_key(key.key_hash), Some(key));
    }
}

#[test]
fn one_unreadable_segment_does_not_stop_pruning() {
    let disk = MemoryFileSystem::default();
    let open_store = |nonce| {
        let config = Config { max_age: Duration::from_mins(2), scrub_bytes_per_second: 0, ..create_config(nonce) };
        TestStore::try_open(disk.clone(), config).unwrap()
    };
    open_store(1).deliver_messages(&create_chain(0, 0..1, 5000));
    let mut store = open_store(2);
    disk.fail_reads(Some("0000000000000000.log"));
    store.advance_minutes(60).unwrap();
    assert_eq!(store.reader.get_statistics().entry_count, 0);
}

#[test]
fn read_error_in_the_last_block_does_not_discard_it_as_torn() {
    let (disk, messages) = (MemoryFileSystem::default().with_sector_size(SECTOR_SIZE), create_chain(0, 1..2, 40_000));
    let open_store = |nonce| TestStore::try_open(disk.clone(), Config::new(nonce));
    open_store(1).unwrap().deliver_messages(&messages);
    let offset = find_offset(&disk, &messages[0].payload()) + 2 * SECTOR_SIZE;
    disk.fail_sector(FileId::Segment(0), offset, u32::MAX).unwrap();
    let error = open_store(2).err();
    disk.fail_sector(FileId::Segment(0), offset, 0).unwrap();
    assert_eq!(open_store(3).unwrap().read_all_entries().unwrap().len(), 1);
    assert!(matches!(error, Some(StoreError::Unreadable { .. })), "{error:?}");
}

/// Returns a log with two messages that share an unreadable sector, and the offset of that sector.
fn create_bad_sector() -> (MemoryFileSystem, Vec<Message>, u64) {
    let (disk, messages) = (MemoryFileSystem::default().with_sector_size(SECTOR_SIZE), create_chain(0, 1..3, 30_000));
    let (mut store, notes) = (TestStore::try_open(disk.clone(), Config::new(1)).unwrap(), DeliveryNotes::default());
    let records =
        messages.iter().flat_map(|message| [Record::Message(message), Record::Delivery(message.header(), &notes)]);
    store.commit_records(&Vec::from_iter(records));
    store.advance_minutes(2).unwrap();
    let offset = find_offset(&disk, &messages[1].header().signature()) / SECTOR_SIZE * SECTOR_SIZE;
    disk.fail_sector(FileId::Segment(0), offset, u32::MAX).unwrap();
    (disk, messages, offset)
}

#[test]
fn read_error_in_a_patch_file_does_not_erase_an_earlier_repair() {
    let (disk, messages, _) = create_bad_sector();
    let mut store = TestStore::try_open(disk.clone(), Config::new(2)).unwrap();
    store.commit_records(&[Record::Repair(&messages[0])]);
    disk.fail_reads(Some(".patches"));
    store.commit_records(&[Record::Repair(&messages[1])]);
    disk.fail_reads(None);
    assert!(store.reader.read_by_id(messages[0].header().id(), true).is_ok());
}

#[test]
fn patches_apply_to_a_copy_with_zeros_in_place_of_the_bad_sector() {
    let (disk, messages, offset) = create_bad_sector();
    let open_store = |nonce| TestStore::try_open(disk.clone(), Config::new(nonce)).unwrap();
    open_store(2).commit_records(&Vec::from_iter(messages.iter().map(Record::Repair)));
    disk.write_chunks(FileId::Segment(0), offset, &[vec![0; SECTOR_SIZE as usize].into()]).unwrap();
    assert_eq!(open_store(3).read_all_entries().unwrap().len(), 2);
}

#[test]
fn damage_that_waits_for_an_offline_member_does_not_block_other_repairs() {
    const DAMAGED_COUNT: u32 = 5000;
    let (messages, notes) = (create_chain(0, 0..DAMAGED_COUNT, 1), DeliveryNotes::default());
    let config = Config { scrub_bytes_per_second: 1 << 40, ..Config::new(1) };
    let mut store = TestStore::try_open(MemoryFileSystem::default(), config).unwrap();
    store.commit_records(&Vec::from_iter(messages.iter().map(|message| Record::Delivery(message.header(), &notes))));
    store.advance_minutes(1).unwrap();
    let found_first = store.writer.take_damaged();
    assert!(found_first.len() < messages.len() - 1, "the scrub must bound the repairs in progress");

    let last = messages[messages.len() - 1].header().reference();
    assert!(store.reader.read_by_id(last.id, true).is_err());
    assert_eq!(store.writer.take_damaged(), [last]);
    assert!(store.writer.has_waiting_reader(last) && !store.writer.has_waiting_reader(found_first[0]));

    found_first.into_iter().for_each(|reference| store.writer.mark_overdue(reference));
    store.advance_minutes(1).unwrap();
    assert_eq!(store.reader.get_statistics().damaged_message_count, u64::from(DAMAGED_COUNT));
}
