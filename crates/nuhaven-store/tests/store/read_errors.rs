//! A failed read shows neither damage nor absence.

use std::time::Duration;

use nuhaven_proto::keys::NodeKey;
use nuhaven_proto::message::{Content, Draft, Message};
use nuhaven_proto::storage::{DeliveryNotes, Found, Lookup, Record, SavedKey, Storage};
use nuhaven_proto::types::{MemberId, Seq, Slot};
use nuhaven_store::*;

use crate::support::*;

const SECTOR_SIZE: u64 = 4096;
const ALL_FILES: Option<&str> = Some("");

/// Returns a restarted store whose first message is in no cache and in no index in memory.
fn create_store(disk: &MemoryFileSystem) -> (TestStore, Vec<Message>) {
    let messages = create_chain(0, 0..8, 5000);
    TestStore::open(disk, 1).deliver_messages(&messages);
    (TestStore::open(disk, 2), messages)
}

fn create_key(message: &Message) -> SavedKey {
    let (key_hash, reference) = (message.header().key_hash(), message.header().reference());
    let timestamp_micros = Some(message.header().timestamp_micros());
    SavedKey { key_hash, reference, content_key: key_hash, is_from_client: true, timestamp_micros }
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
        Lookup::DuplicateOf(reference),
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
    let (open_message, key) = (&create_chain(1, 0..1, 5000)[0], create_key(&create_chain(0, 0..1, 5000)[0]));
    TestStore::open(&disk, 3).commit_records(&[Record::SavedKey(key), Record::Message(open_message)]);
    let (TestStore { mut writer, mut flusher, reader, .. }, messages) = create_store(&disk);
    let end_outage = || disk.fail_reads(None);
    assert_eq!(read_during_outage(&disk, || writer.find_saved_key(key.key_hash, true), end_outage), Some(key));
    let found = read_during_outage(&disk, || writer.find_by_key(MemberId(0), key.key_hash), end_outage);
    assert_eq!(found, Some(key.reference));
    for message in [open_message, &messages[0], &messages[7]] {
        let found = read_during_outage(&disk, || writer.read_message(message.header().reference()), end_outage);
        assert_eq!(found.as_ref(), Some(message));
    }
    flusher.flush_batches().unwrap();

    let found =
        read_during_outage(&disk, || writer.find_saved_key(key.key_hash, true), || reader.cancel_read_retries());
    assert!(found.is_none() && flusher.flush_batches().is_err(), "no record may follow from the missing key");
}

/// A client's key of log format 3 or 4 gets `timestamp_micros` from the header of its message.
#[test]
fn lookup_of_a_key_without_a_timestamp_waits_for_the_end_of_an_outage() {
    let disk = MemoryFileSystem::default().with_read_time(Duration::from_secs(1));
    let (mut store, messages) = create_store(&disk);
    let key = SavedKey { content_key: create_key_hash(1), ..create_key(&messages[0]) };
    store.commit_records(&[Record::SavedKey(SavedKey { timestamp_micros: None, ..key })]);
    let writer = &mut store.writer;
    let found = read_during_outage(&disk, || writer.find_saved_key(key.key_hash, true), || disk.fail_reads(None));
    assert_eq!(found, Some(key));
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
    assert!(disk.list_files().unwrap().keys().filter(|file| matches!(file, FileId::Keys(..))).count() < 4);
    let mut store = TestStore::open(&disk, 2);
    for key in messages.iter().map(create_key) {
        assert_eq!(store.writer.find_saved_key(key.key_hash, true), Some(key));
    }
}

#[test]
fn pruning_waits_until_it_can_read_what_identifies_a_copy() {
    let (disk, message) = (MemoryFileSystem::default(), &create_chain(0, 0..1, 5000)[0]);
    let open_store = |nonce| {
        let config = Config { max_age: Duration::from_mins(2), scrub_bytes_per_second: 0, ..create_config(nonce) };
        TestStore::try_open(disk.clone(), config).unwrap()
    };
    open_store(1).deliver_messages(std::slice::from_ref(message));
    let mut store = open_store(2);
    disk.fail_reads(Some(".log"));
    store.advance_minutes(60).unwrap();
    disk.fail_reads(None);
    store.advance_minutes(60).unwrap();
    assert_eq!(store.reader.get_statistics().entry_count, 0);
    assert!(store.writer.get_pruned_tip(MemberId(0)).is_some());
    let copy = create_message(Slot { seq: Seq::new(1, 2, 0), ..message.header().slot() }, 0, Vec::new());
    assert_eq!(store.writer.list_pruned_updates(copy.header()).len(), 1);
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

/// Returns whether the store recognizes a copy of a pruned message. With `has_read_errors`, the sector of its header fails
/// from before its expiry until an hour after that.
fn remembers_pruned_update(has_read_errors: bool) -> bool {
    let (disk, messages) = (MemoryFileSystem::default().with_sector_size(SECTOR_SIZE), create_chain(0, 0..3, 30_000));
    let open_store = |nonce| {
        let config = Config { max_age: Duration::from_mins(2), scrub_bytes_per_second: 0, ..Config::new(nonce) };
        TestStore::try_open(disk.clone(), config).unwrap()
    };
    open_store(1).deliver_messages(&messages);
    let (mut store, header) = (open_store(2), messages[1].header());
    let offset = find_offset(&disk, &header.signature());
    disk.fail_sector(FileId::Segment(0), offset, if has_read_errors { u32::MAX } else { 0 }).unwrap();
    store.advance_minutes(62).unwrap();
    if disk.list_files().unwrap().contains_key(&FileId::Segment(0)) {
        disk.fail_sector(FileId::Segment(0), offset, 0).unwrap();
    }
    store.advance_minutes(60).unwrap();
    assert_eq!(store.reader.get_statistics().entry_count, 0, "precondition: the messages are pruned");
    let copy = create_message(Slot { seq: Seq::new(1, 2, 0), ..header.slot() }, 1, messages[1].payload().to_vec());
    store.writer.list_pruned_updates(copy.header()).len() == 1
}

#[test]
fn pruning_remembers_an_update_whose_sector_is_unreadable() {
    assert!(remembers_pruned_update(false), "precondition: the store remembers a readable update");
    assert!(remembers_pruned_update(true), "a copy of the update would be a record");
}

/// Two incarnations of two messages each, whose timestamps lie within their milliseconds.
fn sign_linked_incarnations() -> Vec<Message> {
    let mut prev = None;
    let sign_message = |index: u32| {
        let slot = Slot { seq: Seq::new(1, 1 + index / 2, index % 2), ..create_slot(0, 0) };
        let (key_hash, payload) = (create_key_hash(index.into()), vec![1; 30_000].into());
        let content = Content {
            key_hash,
            payload,
            links: Vec::from_iter(prev),
            content_type: "text/plain".into(),
            ..Content::default()
        };
        let draft = Draft { slot, prev, timestamp_micros: 7000 + 333 * u64::from(index), content, ..Draft::default() };
        let message = draft.sign(&NodeKey::from_seed([1; 32])).unwrap();
        prev = Some(message.header().reference());
        message
    };
    (0..4).map(sign_message).collect()
}

/// Prunes `messages` under an age limit of 2 minutes after `inject_fault`, and opens the store with `max_age_minutes`.
fn prune_with_fault(messages: &[Message], max_age_minutes: u64, inject_fault: impl Fn(&MemoryFileSystem)) -> TestStore {
    let disk = MemoryFileSystem::default().with_sector_size(SECTOR_SIZE);
    let open_store = |nonce, minutes| {
        let config = Config { max_age: Duration::from_mins(minutes), scrub_bytes_per_second: 0, ..Config::new(nonce) };
        TestStore::try_open(disk.clone(), config).unwrap()
    };
    open_store(1, 2).deliver_messages(messages);
    let mut store = open_store(2, 2);
    inject_fault(&disk);
    store.advance_minutes(62).unwrap();
    assert_eq!(store.reader.get_statistics().entry_count, 0, "precondition: the messages are pruned");
    drop(store);
    open_store(3, max_age_minutes)
}

/// Prunes the message at `index` while its header is unreadable. Returns whether a retry with `payload_byte` finds it.
fn finds_unreadable_original(index: usize, payload_byte: u8, max_age_minutes: u64) -> bool {
    let messages = sign_linked_incarnations();
    let mut store = prune_with_fault(&messages, max_age_minutes, |disk| {
        let offset = find_offset(disk, &messages[index].header().signature());
        disk.fail_sector(FileId::Segment(0), offset, u32::MAX).unwrap();
    });
    let content = Content { payload: vec![payload_byte; 30_000].into(), ..messages[index].to_content() };
    let retry = sign_content(Slot { seq: Seq::new(1, 9, 0), ..create_slot(0, 0) }, 60_000_000, content);
    let original = store.writer.find_unreadable_original(retry.header());
    original.inspect(|&original| assert_eq!(original, messages[index].header().reference())).is_some()
}

#[test]
fn id_of_an_update_that_was_pruned_while_unreadable_identifies_only_its_retry() {
    for index in 0..4 {
        assert_eq!([1, 2].map(|byte| finds_unreadable_original(index, byte, 2)), [true, false], "index {index}");
    }
}

#[test]
#[should_panic(expected = "known issue M35")]
fn known_issue_m35_retry_of_an_unreadable_update_is_a_record_under_another_age_limit() {
    assert!(finds_unreadable_original(1, 1, 2), "precondition: the same age limit identifies the retry");
    assert!(finds_unreadable_original(1, 1, 3), "known issue M35");
}

#[test]
#[should_panic(expected = "known issue M35")]
fn known_issue_m35_pruning_forgets_the_updates_of_an_unreadable_segment() {
    let messages = sign_linked_incarnations();
    let copy = sign_content(Slot { seq: Seq::new(1, 9, 0), ..create_slot(0, 0) }, 7000, messages[0].to_content());
    let [readable_count, unreadable_count] = [None, Some("0000000000000000.log")].map(|file_name| {
        prune_with_fault(&messages, 2, |disk| disk.fail_reads(file_name))
            .writer
            .list_pruned_updates(copy.header())
            .len()
    });
    assert_eq!(readable_count, 1, "precondition: the store remembers a readable update");
    assert_eq!(unreadable_count, 1, "known issue M35");
}

/// Returns the number of entries an hour after the expiry of an unreadable segment with two deliveries.
fn count_entries_after_expiry(has_alias: bool) -> u64 {
    let (disk, messages) = (MemoryFileSystem::default(), create_chain(0, 0..2, 1000));
    let open_store = |nonce| {
        let config = Config { max_age: Duration::from_mins(2), scrub_bytes_per_second: 0, ..Config::new(nonce) };
        TestStore::try_open(disk.clone(), config).unwrap()
    };
    let mut store = open_store(1);
    store.deliver_messages(&messages[..1]);
    let notes = DeliveryNotes { duplicate_of: has_alias.then(|| messages[0].header().id()), ..Default::default() };
    store.commit_records(&[Record::Message(&messages[1]), Record::Delivery(messages[1].header(), &notes)]);
    drop(store);
    let mut store = open_store(2);
    disk.fail_reads(Some("0000000000000000.log"));
    store.advance_minutes(62).unwrap();
    store.reader.get_statistics().entry_count
}

#[test]
fn unreadable_segment_with_an_alias_is_pruned() {
    assert_eq!(count_entries_after_expiry(false), 0, "precondition: a segment without an alias is pruned");
    assert_eq!(count_entries_after_expiry(true), 0, "the segment is not pruned");
}

#[test]
fn unreadable_checkpoint_does_not_make_pruning_forget_the_updates_and_aliases_of_its_segment() {
    let (disk, messages) = (MemoryFileSystem::default().with_sector_size(SECTOR_SIZE), create_chain(0, 0..2, 30_000));
    let open_store = |nonce| {
        let config = Config { max_age: Duration::from_mins(2), scrub_bytes_per_second: 0, ..Config::new(nonce) };
        TestStore::try_open(disk.clone(), config).unwrap()
    };
    let (mut store, [original, alias]) = (open_store(1), [0, 1].map(|index| messages[index].header()));
    store.deliver_messages(&messages[..1]);
    let notes = DeliveryNotes { duplicate_of: Some(original.id()), ..Default::default() };
    store.commit_records(&[Record::Message(&messages[1]), Record::Delivery(alias, &notes)]);
    drop(store);
    let mut store = open_store(2);
    [0, SECTOR_SIZE].into_iter().for_each(|offset| disk.fail_sector(FileId::Segment(0), offset, u32::MAX).unwrap());
    store.advance_minutes(62).unwrap();
    assert_eq!(store.reader.get_statistics().entry_count, 0, "precondition: the messages are pruned");
    let copy = create_message(Slot { seq: Seq::new(1, 2, 0), ..original.slot() }, 0, messages[0].payload().to_vec());
    assert_eq!(store.writer.list_pruned_updates(copy.header()).len(), 1);
    assert_eq!(store.reader.find_pruned_duplicate_of(alias.reference()), Some(original.id()));
}
