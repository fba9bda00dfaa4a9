//! What outlives the size limit: this node's idempotency keys, and the notes of pruned copies.

use std::time::Duration;

use nuhaven_proto::keys::NodeKey;
use nuhaven_proto::message::{Content, Draft, Message};
use nuhaven_proto::storage::{FailureCause, Record, SavedKey, Storage, UnsavedUpdate, derive_content_key};
use nuhaven_proto::types::{MemberId, MessageRef, Seq, Slot};
use nuhaven_store::*;

use crate::support::*;

const MAX_BYTES: u64 = 4 << 20;

fn open_store(disk: &MemoryFileSystem, nonce: u64) -> TestStore {
    let config = Config {
        max_bytes: MAX_BYTES,
        max_age: Duration::from_hours(24),
        segment_size: 64 << 10,
        ..create_config(nonce)
    };
    TestStore::try_open(disk.clone(), config).unwrap()
}

fn create_key(number: u32) -> SavedKey {
    let reference = MessageRef { slot: create_slot(0, number), ..MessageRef::default() };
    SavedKey {
        key_hash: create_key_hash(number.into()),
        reference,
        content_key: create_key_hash(0),
        is_from_client: true,
        timestamp_micros: Some(u64::MAX),
        request_digest: Some([u8::MAX; 16]),
    }
}

/// Delivers `MAX_BYTES` of messages of `sender`.
fn prune_earlier_entries(store: &mut TestStore, sender: u16) {
    let end_position = store.reader.get_end_cursor().position();
    store.deliver_messages(&create_chain(sender, 0..70, 65_536));
    assert!(store.reader.get_oldest_cursor().position() >= end_position.max(1));
}

fn count_key_files(disk: &MemoryFileSystem) -> usize {
    disk.list_files().unwrap().keys().filter(|file| matches!(file, FileId::Keys(..))).count()
}

#[test]
fn keys_outlive_the_size_limit_and_expire_at_the_age_limit() {
    let (disk, keys) = (MemoryFileSystem::default(), Vec::from_iter((0..40_000).map(create_key)));
    let mut store = open_store(&disk, 1);
    store.commit_records(&Vec::from_iter(keys.iter().copied().map(Record::SavedKey)));
    prune_earlier_entries(&mut store, 1);
    store.advance_minutes(120).unwrap();
    assert!((1..8).contains(&count_key_files(&disk)), "key_file_count {}", count_key_files(&disk));
    assert_eq!(store.reader.get_statistics().repair_count, 0);
    assert!(store.reader.get_statistics().entry_count > 10, "the keys must not displace every delivery");

    let mut store = open_store(&disk, 2);
    assert!(keys.iter().all(|&key| store.writer.find_saved_key(key.key_hash, false) == Some(key)));
    assert_eq!(store.writer.find_saved_key(create_key_hash(40_000), false), None);
    store.advance_minutes(23 * 60).unwrap();
    assert_eq!((store.writer.find_saved_key(keys[0].key_hash, true), count_key_files(&disk)), (None, 0));
}

#[test]
fn raised_age_limit_revives_no_key_that_was_used_again() {
    let (disk, first) = (MemoryFileSystem::default(), create_key(0));
    let second = SavedKey { key_hash: first.key_hash, content_key: create_key_hash(1), ..create_key(1) };
    let mut store = open_store(&disk, 1);
    store.commit_records(&[Record::SavedKey(first)]);
    // A later key keeps the file of the first from being deleted.
    store.advance_minutes(120).unwrap();
    store.commit_records(&[Record::SavedKey(create_key(2))]);
    prune_earlier_entries(&mut store, 1);
    store.advance_minutes(23 * 60).unwrap();
    assert_eq!(store.writer.find_saved_key(first.key_hash, true), None, "precondition: the key expires");
    store.commit_records(&[Record::SavedKey(second)]);
    let config = Config { max_bytes: MAX_BYTES, segment_size: 64 << 10, ..create_config(2) };
    let mut store = TestStore::try_open(disk.clone(), Config { max_age: Duration::from_hours(720), ..config }).unwrap();
    assert_eq!(store.writer.find_saved_key(first.key_hash, true), Some(second));
    prune_earlier_entries(&mut store, 2);
    store.advance_minutes(5).unwrap();
    assert_eq!(count_key_files(&disk), 1, "precondition: the files are merged");
    assert_eq!(store.writer.find_saved_key(first.key_hash, true), Some(second));
}

#[test]
fn power_loss_at_any_step_of_a_merge_loses_no_key() {
    let (original, keys) = (MemoryFileSystem::default(), Vec::from_iter((0..1500).map(create_key)));
    open_store(&original, 1).commit_records(&Vec::from_iter(keys.iter().copied().map(Record::SavedKey)));
    for operation_count in 0.. {
        let disk = original.take_snapshot();
        let mut store = open_store(&disk, 2);
        disk.set_operation_limit(Some(operation_count));
        let result = store.advance_minutes(5);
        disk.lose_power(operation_count);
        disk.set_operation_limit(None);
        let mut store = open_store(&disk, 3);
        assert!(keys.iter().all(|&key| store.writer.find_saved_key(key.key_hash, true) == Some(key)));
        if result.is_ok() {
            return assert!(count_key_files(&disk) < count_key_files(&original));
        }
    }
}

#[test]
fn lost_sector_of_a_key_file_is_repaired() {
    let (disk, keys) = (MemoryFileSystem::default(), Vec::from_iter((0..100).map(create_key)));
    let mut store = open_store(&disk, 1);
    store.commit_records(&Vec::from_iter(keys.iter().copied().map(Record::SavedKey)));
    prune_earlier_entries(&mut store, 1);
    let (file, size) =
        disk.list_files().unwrap().into_iter().find(|(file, _)| matches!(file, FileId::Keys(..))).unwrap();
    for offset in (0..size).step_by(4096) {
        disk.write_chunks(file, offset, &[vec![0; 4096].into()]).unwrap();
        assert!(keys.iter().all(|&key| store.writer.find_saved_key(key.key_hash, false) == Some(key)));
        assert!(!verify(disk.clone()).unwrap().problems.is_empty());
        store.advance_minutes(2).unwrap();
        assert_eq!(verify(disk.clone()).unwrap().problems, []);
    }
}

#[test]
fn verify_reports_a_missing_key_file_but_no_merged_or_expired_one() {
    let (disk, keys) = (MemoryFileSystem::default(), (0..1500).map(create_key));
    let mut store = open_store(&disk, 1);
    store.commit_records(&Vec::from_iter(keys.map(Record::SavedKey)));
    let copy = disk.take_snapshot();
    let file = copy.list_files().unwrap().into_keys().find(|file| matches!(file, FileId::Keys(..))).unwrap();
    copy.remove_file(file).unwrap();
    assert_eq!(
        Vec::from_iter(verify(copy).unwrap().problems.into_iter().map(|problem| problem.file)),
        [file.to_string()]
    );
    for minutes in [5, 48 * 60] {
        store.advance_minutes(minutes).unwrap();
        assert_eq!(verify(disk.clone()).unwrap().problems, []);
    }
}
