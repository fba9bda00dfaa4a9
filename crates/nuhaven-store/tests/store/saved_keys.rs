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
fn key_of_a_client_takes_precedence_over_forged_ones() {
    let mut store = open_store(&MemoryFileSystem::default(), 1);
    let keys = [(0, false), (1, true), (2, false)].map(|(number, is_from_client)| SavedKey {
        key_hash: create_key_hash(0),
        is_from_client,
        ..create_key(number)
    });
    for (sender, (key, expected)) in (1..).zip(keys.into_iter().zip([keys[0], keys[1], keys[1]])) {
        store.writer.append(Record::SavedKey(key));
        assert_eq!(store.writer.find_saved_key(key.key_hash, false), Some(expected));
        prune_earlier_entries(&mut store, sender);
        store.advance_minutes(2).unwrap();
        assert_eq!(store.writer.find_saved_key(key.key_hash, false), Some(expected));
    }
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

/// Returns whether a fetched key wins over a client's key that was written `hours` before it. The age limit is 24 hours.
fn prefers_fetched_key(hours: u64) -> bool {
    let mut store = open_store(&MemoryFileSystem::default(), 1);
    let first = SavedKey { timestamp_micros: Some(0), ..create_key(0) };
    let timestamp_micros = Some(hours * 3_600_000_000);
    let fetched = SavedKey { key_hash: first.key_hash, is_from_client: false, timestamp_micros, ..create_key(1) };
    store.commit_records(&[first, fetched].map(Record::SavedKey));
    store.writer.find_saved_key(first.key_hash, true) == Some(fetched)
}

/// The key was used again under an age limit of one hour.
#[test]
#[should_panic(expected = "known issue U31")]
fn known_issue_u31_key_of_a_backup_hides_its_later_use_under_a_raised_age_limit() {
    assert!(prefers_fetched_key(25), "precondition: a use after the present age limit wins");
    assert!(prefers_fetched_key(2), "known issue U31");
}

/// A backup of log format 4 has a client's key without a timestamp. Returns whether a fetched key wins that was written
/// `hours` after that key's message. The age limit is 24 hours.
fn prefers_fetched_key_after_upgrade(hours: u64, is_pruned: bool) -> bool {
    let (mut store, messages) = (open_store(&MemoryFileSystem::default(), 1), create_chain(0, 0..1, 10));
    let first = SavedKey { reference: messages[0].header().reference(), timestamp_micros: None, ..create_key(0) };
    let first = SavedKey { content_key: create_key_hash(1), ..first };
    store.deliver_messages(&messages);
    store.commit_records(&[Record::SavedKey(first)]);
    if is_pruned {
        prune_earlier_entries(&mut store, 1);
    }
    let timestamp_micros = Some(messages[0].header().timestamp_micros() + hours * 3_600_000_000);
    let fetched = SavedKey { key_hash: first.key_hash, is_from_client: false, timestamp_micros, ..create_key(1) };
    store.commit_records(&[Record::SavedKey(fetched)]);
    store.writer.find_saved_key(first.key_hash, true) == Some(fetched)
}

#[test]
fn key_without_a_timestamp_expires_by_that_of_its_message() {
    assert_eq!([23, 25].map(|hours| prefers_fetched_key_after_upgrade(hours, false)), [false, true]);
}

#[test]
#[should_panic(expected = "known issue U31")]
fn known_issue_u31_key_without_a_timestamp_hides_its_later_use_once_its_message_is_pruned() {
    assert!(prefers_fetched_key_after_upgrade(25, false), "precondition: a retained message dates the key");
    assert!(prefers_fetched_key_after_upgrade(25, true), "known issue U31");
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

/// The idempotency key of each message is its index plus `first_key`.
fn create_incarnation(incarnation: u32, indexes: std::ops::Range<u32>, first_key: u32) -> Vec<Message> {
    let create_slot = |index| Slot { sender: MemberId(0), seq: Seq::new(1, incarnation, index) };
    indexes.map(|index| create_message(create_slot(index), (first_key + index).into(), Vec::new())).collect()
}

fn is_remembered(store: &mut TestStore, delivered: &Message, copy: &Message) -> bool {
    let content_key = derive_content_key(delivered.header().compute_update_digest([]));
    store.writer.list_pruned_updates(copy.header()) == [(delivered.header().reference(), content_key)]
}

/// At this size limit, index 100 is too far from both ends to be remembered without a stored copy.
#[test]
fn pruned_delivery_is_remembered_while_its_copy_is_undelivered() {
    let chains = [1, 2].map(|incarnation| create_incarnation(incarnation, 0..200, 0));
    let open_store = |disk: &MemoryFileSystem, nonce| {
        TestStore::try_open(disk.clone(), Config { max_bytes: 512 << 10, ..create_config(nonce) }).unwrap()
    };
    for (delivered, open) in [(&chains[0], &chains[1]), (&chains[1], &chains[0])] {
        let disk = MemoryFileSystem::default();
        let mut store = open_store(&disk, 1);
        store.commit_records(&Vec::from_iter(open.iter().map(Record::Message)));
        store.deliver_messages(delivered);
        prune_earlier_entries(&mut store, 1);
        let mut store = open_store(&disk, 2);
        assert!(is_remembered(&mut store, &delivered[100], &open[100]));
        store.commit_records(&Vec::from_iter(open.iter().map(|message| Record::Discard(message.header().reference()))));
        prune_earlier_entries(&mut store, 2);
        assert_eq!(store.writer.list_pruned_updates(open[100].header()), []);
        assert!([0, 199].into_iter().all(|index| is_remembered(&mut store, &delivered[index], &open[index])));
    }
}

/// A later roster change can decide the originals, and each roster change opens an incarnation.
#[test]
fn copies_of_undelivered_originals_are_remembered_after_further_incarnations() {
    let (mut store, originals) = (open_store(&MemoryFileSystem::default(), 1), create_incarnation(1, 0..50, 0));
    store.commit_records(&Vec::from_iter(originals.iter().map(Record::Message)));
    let chains = [2, 3, 4].map(|incarnation| create_incarnation(incarnation, 0..300, 300 * (incarnation - 2)));
    chains.iter().for_each(|chain| store.deliver_messages(chain));
    prune_earlier_entries(&mut store, 1);
    assert!(chains[0].iter().zip(&originals).all(|(copy, original)| is_remembered(&mut store, copy, original)));
}

/// A node discards the echoed originals soon after a roster change, but their ready votes remain at other members.
#[test]
fn copies_of_discarded_originals_are_remembered_after_further_roster_changes() {
    let (disk, originals) = (MemoryFileSystem::default(), create_incarnation(1, 0..27, 0));
    let mut store = open_store(&disk, 1);
    store.deliver_messages(&originals[..12]);
    store.commit_records(&Vec::from_iter(originals[12..].iter().map(Record::Message)));
    let (mut prev, mut copies) = (originals[9].header().reference(), Vec::new());
    for (version, index) in (2..6).flat_map(|version| (0..100).map(move |index| (version, index))) {
        let (slot, key_hash) =
            (Slot { seq: Seq::new(version, 1, index), ..prev.slot }, create_key_hash(10 + copies.len() as u64));
        let draft =
            Draft { slot, prev: Some(prev), content: Content { key_hash, ..Content::default() }, ..Draft::default() };
        copies.push(draft.sign(&NodeKey::from_seed([1; 32])).unwrap());
        prev = copies.last().unwrap().header().reference();
    }
    store.deliver_messages(&copies);
    let discards = originals[12..].iter().map(|message| Record::Discard(message.header().reference()));
    store.commit_records(&Vec::from_iter(discards));
    prune_earlier_entries(&mut store, 1);
    let mut store = open_store(&disk, 2);
    prune_earlier_entries(&mut store, 2);
    assert!(
        copies[2..17].iter().zip(&originals[12..]).all(|(copy, original)| is_remembered(&mut store, copy, original))
    );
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

/// Like the engine, it saves a client's key only if there is room.
#[test]
fn key_files_stay_within_the_size_limit() {
    let (disk, mut keys) = (MemoryFileSystem::default(), Vec::new());
    let mut store = open_store(&disk, 1);
    for key in (0..40_000).map(create_key) {
        if store.writer.count_free_keys() > 0 {
            store.writer.append(Record::SavedKey(key));
            keys.push(key);
        }
    }
    store.commit_records(&[]);
    assert!(keys.len() > 7000, "key_count {}", keys.len());
    prune_earlier_entries(&mut store, 1);
    // A write beyond the limit now fails, also during a merge.
    disk.set_capacity(Some(MAX_BYTES));
    store.advance_minutes(120).unwrap();
    assert!(disk.get_used_bytes() <= MAX_BYTES, "used_bytes {}", disk.get_used_bytes());
    assert!((1..8).contains(&count_key_files(&disk)), "key_file_count {}", count_key_files(&disk));

    let mut store = open_store(&disk, 2);
    assert_eq!(store.writer.count_free_keys(), 0);
    assert!(keys.iter().all(|&key| store.writer.find_saved_key(key.key_hash, true) == Some(key)));
    store.advance_minutes(26 * 60).unwrap();
    assert_eq!(store.writer.count_free_keys(), keys.len() as u64);
}

/// A node gets its own messages from peers after a disk loss, or from the holder of a stolen key.
#[test]
fn keys_that_no_client_caused_stay_within_the_size_limit() {
    let disk = MemoryFileSystem::default();
    let mut store = open_store(&disk, 1);
    let keys = (0..40_000).map(|number| SavedKey { is_from_client: false, ..create_key(number) });
    store.commit_records(&Vec::from_iter(keys.map(Record::SavedKey)));
    store.advance_minutes(120).unwrap();
    assert!(disk.get_used_bytes() <= MAX_BYTES, "used_bytes {}", disk.get_used_bytes());
}

#[test]
fn earlier_ids_expire_an_age_limit_after_their_update_is_delivered_or_fails() {
    for failure in [None, Some(FailureCause::Damaged)] {
        let (disk, copies, key) = (MemoryFileSystem::default(), create_chain(0, 0..3, 100), create_key(7));
        let references = Vec::from_iter(copies.iter().map(|copy| copy.header().reference()));
        let pending = UnsavedUpdate { key_hash: create_key_hash(1), failure: None };
        let mut store = open_store(&disk, 1);
        store.commit_records(&[Record::SavedKey(key), Record::Unsaved(references[0], Some(pending))]);
        let mut earlier_ids = Vec::new();
        for (nonce, &[old, new]) in (2..).zip(references.array_windows()) {
            let earlier_id = SavedKey::from_replacement(old.id, new);
            earlier_ids.push(earlier_id);
            store.commit_records(&[
                Record::Unsaved(new, Some(pending)),
                Record::SavedKey(earlier_id),
                Record::Unsaved(old, None),
            ]);
            prune_earlier_entries(&mut store, nonce as u16);
            store.advance_minutes(30 * 60).unwrap();
            store = open_store(&disk, nonce);
        }
        let count_earlier_ids = |store: &mut TestStore| {
            earlier_ids.iter().filter_map(|entry| store.writer.find_saved_key(entry.key_hash, true)).count()
        };
        assert_eq!(count_earlier_ids(&mut store), 2, "the update is pending");
        assert_eq!(store.writer.find_saved_key(key.key_hash, true), None, "an idempotency key expires as before");

        match failure {
            None => store.deliver_messages(&copies),
            _ => store.commit_records(&[Record::Unsaved(references[2], Some(UnsavedUpdate { failure, ..pending }))]),
        }
        prune_earlier_entries(&mut store, 4);
        store.advance_minutes(23 * 60).unwrap();
        let mut store = open_store(&disk, 4);
        assert_eq!(count_earlier_ids(&mut store), 2, "23 hours after failure {failure:?}");
        store.advance_minutes(2 * 60).unwrap();
        assert_eq!((count_earlier_ids(&mut store), count_key_files(&disk)), (0, 0), "failure {failure:?}");
    }
}
