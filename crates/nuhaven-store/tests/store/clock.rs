//! Retention by age with a wrong clock.

use std::time::Duration;

use nuhaven_proto::storage::{Record, SavedKey, Storage};
use nuhaven_proto::types::MemberId;
use nuhaven_store::*;

use crate::support::*;

const DAY_MICROS: u64 = 86_400_000_000;
const CORRECT_MICROS: u64 = 20_000 * DAY_MICROS;

#[test]
fn no_step_of_the_wall_clock_prunes_early_or_prevents_expiry() {
    let ahead_micros = CORRECT_MICROS + 31 * DAY_MICROS;
    let config = Config { max_age: Duration::from_hours(1), ..create_config(1) };
    for (before, after) in [(CORRECT_MICROS, ahead_micros), (0, CORRECT_MICROS), (ahead_micros, CORRECT_MICROS)] {
        for is_restarted in [false, true] {
            let disk = MemoryFileSystem::default();
            let mut store = TestStore::try_open(disk.clone(), config.clone()).unwrap();
            store.now.unix_micros = before;
            store.deliver_messages(&create_format_1_chain(0, 0..20, 500));
            store.advance_minutes(1).unwrap();
            if is_restarted {
                store = TestStore::try_open(disk, config.clone()).unwrap();
            }
            store.now.unix_micros = after;
            store.advance_minutes(58).unwrap();
            assert_eq!(store.read_all_entries().unwrap().len(), 20);
            assert!(store.writer.find_by_key(MemberId(0), create_key_hash(0)).is_some());
            store.advance_minutes(5).unwrap();
            assert_eq!(store.read_all_entries().unwrap().len(), 0);
        }
    }
}

#[test]
fn a_step_of_the_monotonic_clock_prunes_nothing() {
    let mut store = TestStore::open(&MemoryFileSystem::default(), 1);
    store.deliver_messages(&create_chain(0, 0..20, 500));
    store.advance_minutes(1).unwrap();
    store.now.monotonic += Duration::from_micros(31 * DAY_MICROS);
    store.advance_minutes(5).unwrap();
    assert_eq!(store.read_all_entries().unwrap().len(), 20);
}

#[test]
fn age_accumulates_across_restarts_of_an_idle_store() {
    let (disk, config) = (MemoryFileSystem::default(), Config { max_age: Duration::from_mins(55), ..Config::new(1) });
    TestStore::open(&disk, 1).deliver_messages(&create_chain(0, 0..1, 10));
    let entry_counts = [(); 7].map(|()| {
        let mut store = TestStore::try_open(disk.clone(), config.clone()).unwrap();
        store.flusher.run_maintenance(store.now).and_then(|()| store.advance_minutes(10)).unwrap();
        store.reader.get_statistics().entry_count
    });
    assert_eq!(entry_counts, [1, 1, 1, 1, 1, 0, 0]);
}

#[test]
fn crash_of_an_idle_store_loses_at_most_half_of_its_idle_time() {
    for idle_minutes in [1, 5, 30] {
        let disk = MemoryFileSystem::default();
        let mut store = TestStore::open(&disk, 1);
        store.deliver_messages(&create_chain(0, 0..1, 10));
        store.flusher.run_maintenance(store.now).and_then(|()| store.advance_minutes(idle_minutes)).unwrap();
        let clock_micros = TestStore::open(&disk.take_snapshot(), 2).writer.get_clock_micros();
        assert!(clock_micros >= idle_minutes * 30_000_000, "idle_minutes {idle_minutes}, clock_micros {clock_micros}");
    }
}

fn create_key() -> SavedKey {
    let (key_hash, reference) = (create_key_hash(1), Default::default());
    SavedKey {
        key_hash,
        reference,
        content_key: key_hash,
        is_from_client: true,
        timestamp_micros: Some(0),
        request_digest: None,
    }
}

#[test]
fn restarts_add_no_age() {
    let (disk, config) = (MemoryFileSystem::default(), Config { max_age: Duration::from_secs(4), ..Config::new(1) });
    TestStore::open(&disk, 1).commit_records(&[Record::SavedKey(create_key())]);
    for index in 0..12 {
        let mut store = TestStore::try_open(disk.clone(), config.clone()).unwrap();
        store.flusher.run_maintenance(store.now).unwrap();
        store.deliver_messages(&create_chain(0, index..index + 1, 10));
        assert!(store.writer.find_saved_key(create_key().key_hash).is_some(), "expired at restart {index}");
    }
}

/// The disk thread has had no maintenance pass for 50 s when it writes the key.
#[test]
fn key_is_dated_by_the_clock_at_its_flush() {
    let config = Config { max_age: Duration::from_secs(90), ..Config::new(1) };
    let mut store = TestStore::try_open(MemoryFileSystem::default(), config).unwrap();
    store.advance_minutes(1).unwrap();
    store.now.monotonic += Duration::from_secs(50);
    store.flusher.advance_clock(store.now);
    store.commit_records(&[Record::SavedKey(create_key())]);
    let is_saved = [(); 2].map(|()| {
        store.advance_minutes(1).unwrap();
        store.writer.find_saved_key(create_key().key_hash).is_some()
    });
    assert_eq!(is_saved, [true, false]);
}
