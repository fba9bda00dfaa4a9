//! Which lookups are answered from memory.

use std::time::Duration;

use nuhaven_proto::storage::{Found, Lookup, NotInMemory, Storage};
use nuhaven_proto::types::MemberId;
use nuhaven_store::MemoryFileSystem;
use nuhaven_store::{run_without_files, try_read_from_memory};

use crate::support::{TestStore, create_chain, create_format_1_chain, create_key_hash, create_slot};

const MESSAGE_COUNT: u32 = 60;

fn create_store() -> (MemoryFileSystem, TestStore) {
    let disk = MemoryFileSystem::default().with_read_time(Duration::from_millis(1));
    let mut store = TestStore::open(&disk, 1);
    store.deliver_messages(&create_format_1_chain(0, 0..MESSAGE_COUNT, 30));
    assert!(store.reader.get_statistics().segment_count > 6);
    (disk, store)
}

/// Returns the indexes whose ids are in memory, and asserts that asking reads no file.
fn list_resident_indexes(disk: &MemoryFileSystem, store: &mut TestStore) -> Vec<u32> {
    let start_time = disk.read_clock();
    let is_resident = |index: &u32| store.writer.try_look_up(Lookup::Id(create_slot(0, *index))).is_ok();
    let indexes = (0..MESSAGE_COUNT).filter(is_resident).collect();
    assert_eq!(disk.read_clock(), start_time);
    indexes
}

#[test]
fn message_is_in_memory_exactly_if_its_read_takes_no_time() {
    let disk = MemoryFileSystem::default().with_read_time(Duration::from_millis(1));
    let (mut store, messages) = (TestStore::open(&disk, 1), create_chain(0, 0..MESSAGE_COUNT, 30));
    let mut outcomes = std::collections::BTreeSet::new();
    for count in 1..=messages.len() {
        store.deliver_messages(&messages[count - 1..count]);
        store.advance_minutes(1).unwrap();
        for reference in messages[..count].iter().map(|message| message.header().reference()) {
            let start_time = disk.read_clock();
            let lookups = [Lookup::Message(reference), Lookup::Delivery(reference.slot)];
            let results = lookups.map(|lookup| store.writer.try_look_up(lookup).is_ok());
            assert_eq!(disk.read_clock(), start_time);
            assert!(store.writer.read_message(reference).is_some());
            assert_eq!(results, [disk.read_clock() == start_time; 2]);
            outcomes.insert(results);
        }
    }
    assert_eq!(outcomes, [[false; 2], [true; 2]].into());
}

#[test]
fn ids_of_recent_segments_stay_in_memory_across_a_restart() {
    let (disk, mut store) = create_store();
    let expected = list_resident_indexes(&disk, &mut store);
    let segment_length = u64::from(MESSAGE_COUNT).div_ceil(store.reader.get_statistics().segment_count) as usize;
    assert!((2 * segment_length + 1..=3 * segment_length).contains(&expected.len()), "{expected:?}");
    drop(store);
    assert_eq!(list_resident_indexes(&disk, &mut TestStore::open(&disk, 2)), expected);
}

#[test]
fn repeated_lookups_load_a_bounded_number_of_old_segments() {
    let (disk, mut store) = create_store();
    let recent_count = list_resident_indexes(&disk, &mut store).len();
    for index in 0..MESSAGE_COUNT {
        assert!(store.run_lookup(Lookup::Delivery(create_slot(0, index))).into_message().is_some());
        let indexes = list_resident_indexes(&disk, &mut store);
        assert!(indexes.len() < 2 * recent_count && (index > 1 || indexes.contains(&2) == (index == 1)), "{indexes:?}");
    }
}

#[test]
fn new_key_needs_no_read_once_maintenance_has_rebuilt_the_filter() {
    let (disk, mut store) = create_store();
    let create_lookup = |key, position| Lookup::Key(MemberId(0), create_key_hash(key), position);
    assert_eq!(store.writer.try_look_up(create_lookup(1000, 0)), Ok(Found::Nothing));
    drop(store);
    let mut store = TestStore::open(&disk, 2);
    assert_eq!(store.writer.try_look_up(create_lookup(1000, 0)), Err(NotInMemory));
    assert_eq!(store.run_lookup(create_lookup(1000, 0)), Found::NothingBefore(MESSAGE_COUNT.into()));
    assert_eq!(store.writer.try_look_up(create_lookup(1000, MESSAGE_COUNT.into())), Ok(Found::Nothing));
    for _ in 0..store.reader.get_statistics().segment_count {
        store.advance_minutes(1).unwrap();
        assert!(
            (0..MESSAGE_COUNT).all(|key| store.writer.find_by_key(MemberId(0), create_key_hash(key.into())).is_some())
        );
    }
    let start_time = disk.read_clock();
    assert_eq!(store.writer.find_by_key(MemberId(0), create_key_hash(1000)), None);
    assert_eq!(disk.read_clock(), start_time);
}

#[test]
fn key_lookup_needs_no_read_in_a_log_without_message_format_1() {
    let disk = MemoryFileSystem::default();
    TestStore::open(&disk, 1).deliver_messages(&create_chain(0, 0..MESSAGE_COUNT, 30));
    let lookup = Lookup::Key(MemberId(0), create_key_hash(0), 0);
    assert_eq!(TestStore::open(&disk, 2).writer.try_look_up(lookup), Ok(Found::Nothing));
}

#[test]
fn read_from_memory_touches_no_file_and_reports_no_damage() {
    let (disk, messages) = (MemoryFileSystem::default(), create_chain(0, 0..9, 5000));
    TestStore::open(&disk, 1).deliver_messages(&messages[..8]);
    let mut store = TestStore::open(&disk, 2);
    store.deliver_messages(&messages[8..]);
    let read_guard = disk.block_reads(None);
    let try_read = |index: usize| try_read_from_memory(|| store.reader.read_by_id(messages[index].header().id(), true));
    assert!(try_read(0).is_none() && try_read(7).is_none());
    assert!(matches!(try_read(8), Some(Ok(Some(_)))));
    assert!(run_without_files(|| store.read_all_entries()).unwrap_err().is_retryable());
    drop(read_guard);
    store.advance_minutes(1).unwrap();
    assert_eq!((store.writer.take_damaged(), store.reader.get_statistics().repair_count), (Vec::new(), 0));
}
