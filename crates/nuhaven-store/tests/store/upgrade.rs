//! Directories of log formats 1 to 5.
//!
//! `format-1` is [`TestStore::write_sample_log`] with an incarnation. `format-5-pruned` has pruned aliases and remembered
//! updates, key files, and every state of the sender's outbox. Release 0.6.0 wrote it with a `max_bytes` of 512 KiB.
//!
//! `release-0.1.0` is the directory of one of four nodes of that release,
//! which was restarted once and killed with two pending messages, and what its API had returned.

use std::path::{Path, PathBuf};
use std::time::Duration;

use nuhaven_proto::recorded::RecordedUpdates;
use nuhaven_proto::storage::{EntryKey, FailureCause, Origin, Record, Storage, to_displaced_reference};
use nuhaven_proto::types::{KeyHash, MemberId, MessageId, Seq, Votes};
use nuhaven_store::*;
use serde::Deserialize;

use crate::retention::assert_start_on_full_disk;
use crate::support::*;

#[derive(Deserialize)]
struct ApiRecord {
    cursor: String,
    id: String,
    sender_id: u16,
    content_type: String,
    links: Vec<String>,
}

fn get_fixture_path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests").join(name)
}

fn load_fixture(name: &str) -> MemoryFileSystem {
    static DIRECTORY_LOCK: std::sync::Mutex<()> = std::sync::Mutex::new(());
    let _guard = DIRECTORY_LOCK.lock().unwrap();
    let disk = MemoryFileSystem::default().with_sector_size(4096);
    for (file, contents) in read_files(&DiskFileSystem::open_read_only(&get_fixture_path(name)).unwrap()) {
        disk.write_chunks(file, 0, &[contents]).and_then(|()| disk.sync_file(file)).unwrap();
    }
    disk.sync_directory().unwrap();
    disk
}

#[test]
fn directory_of_the_released_binary_keeps_cursors_keys_pending_messages_and_votes() {
    let read_text = |name| std::fs::read_to_string(get_fixture_path("release-0.1.0").join(name)).unwrap();
    let records: Vec<ApiRecord> =
        read_text("deliveries.jsonl").lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    let pending_ids: Vec<MessageId> = read_text("pending-ids.txt").lines().map(|id| id.parse().unwrap()).collect();
    let select_ids = |predicate: &dyn Fn(&ApiRecord) -> bool| -> Vec<MessageId> {
        records.iter().filter(|record| predicate(record)).map(|record| record.id.parse().unwrap()).collect()
    };
    let disk = load_fixture("release-0.1.0/data");
    assert_eq!((records.len(), verify(disk.clone()).unwrap().problems), (40, vec![]));
    // The first start searches without postings, and the second with them.
    for nonce in 1..3 {
        let mut store = TestStore::try_open(disk.clone(), Config::new(nonce)).unwrap();
        let entries = store.read_all_entries().unwrap();
        assert_eq!(list_ids(&entries), select_ids(&|_| true));
        for (index, (entry, record)) in entries.iter().zip(&records).enumerate() {
            assert_eq!(store.reader.parse_cursor(&record.cursor).unwrap(), entry.cursor);
            let key_hash = KeyHash::from_key(format!("key-{index}").as_bytes());
            assert_eq!(
                store.writer.find_by_key(MemberId(record.sender_id), key_hash).unwrap().id.to_string(),
                record.id
            );
        }
        let pending: Vec<_> = store.recovered.messages.iter().map(|header| header.reference()).collect();
        assert!(pending.iter().map(|reference| &reference.id).eq(&pending_ids));
        assert!(pending.iter().map(|reference| (*reference, Votes::ECHO)).eq(store.recovered.votes.clone()));
        assert!(pending.iter().all(|reference| store.writer.read_message(*reference).is_some()));
        assert!(store.recovered.origins.values().all(|origin| *origin == Origin::Client));
        assert_eq!(store.recovered.last_incarnation, Some(pending[0].slot.chain().seq));

        let by_type = Filter { content_types: vec!["text/csv".into()], ..Filter::default() };
        assert_eq!(store.search_ids(&by_type), select_ids(&|record| record.content_type == "text/csv"));
        let replies = Filter { cited_ids: vec![records[0].id.parse().unwrap()], ..Filter::default() };
        assert_eq!(store.search_ids(&replies), select_ids(&|record| !record.links.is_empty()));
        store.advance_minutes(5).unwrap();
        assert!(disk.list_files().unwrap().contains_key(&FileId::Postings(0)));
        assert_eq!(verify(disk.clone()).unwrap().problems, []);
    }
}

#[test]
fn power_loss_at_any_step_of_the_upgrade_loses_nothing() {
    let new_disk = MemoryFileSystem::default();
    TestStore::open(&new_disk, 1).write_sample_log();
    let (mut expected, original) = (TestStore::open(&new_disk, 2), load_fixture("format-1"));
    expected.recovered.last_incarnation = Some(Seq::new(1, 1, 0));
    expected.recovered.recorded = RecordedUpdates::from_frontier(&expected.recovered.frontier);
    for (operation_count, seed) in (0..40).flat_map(|count| (0..16).map(move |seed| (count, seed))) {
        let disk = original.take_snapshot();
        disk.set_operation_limit(Some(operation_count));
        let result = TestStore::try_open(disk.clone(), create_config(2));
        assert!(result.is_ok() || operation_count < 39, "the upgrade needs more operations");
        disk.lose_power(seed);
        disk.set_operation_limit(None);
        let store = TestStore::open(&disk, 3);
        assert_eq!(format!("{:?}", store.recovered), format!("{:?}", expected.recovered));
        assert_eq!(store.read_all_entries().unwrap(), expected.read_all_entries().unwrap());
    }
}

#[test]
fn segments_of_format_1_expire_and_keep_their_open_messages_and_rosters() {
    let (disk, config) = (load_fixture("format-1"), Config { max_age: Duration::from_hours(1), ..create_config(2) });
    let mut store = TestStore::try_open(disk.clone(), config).unwrap();
    store.commit_records(&[Record::Roster(&"third roster".into())]);
    store.deliver_messages(&create_chain(2, 0..1, 10));
    store.advance_minutes(59).unwrap();
    assert_eq!(store.read_all_entries().unwrap().len(), 9);
    let earlier_files = disk.list_files().unwrap();
    store.advance_minutes(4).unwrap();
    assert_eq!(store.read_all_entries().unwrap(), []);
    let is_earlier_segment = |file: &FileId| matches!(file, FileId::Segment(_)) && earlier_files.contains_key(file);
    let remaining_files = Vec::from_iter(disk.list_files().unwrap().into_keys().filter(is_earlier_segment));
    // Only the segment that was active, and had no entry, may remain.
    let active_file = earlier_files.keys().rfind(|file| is_earlier_segment(file));
    assert!(remaining_files.iter().all(|file| Some(file) == active_file), "{remaining_files:?}");
    // The records of the pruning fill that segment, and open at most one more.
    assert!(store.reader.get_statistics().segment_count <= 1 + remaining_files.len() as u64);
    let recovered = TestStore::open(&disk, 3).recovered;
    assert_eq!((recovered.messages, recovered.votes), (store.recovered.messages, store.recovered.votes));
    assert_eq!(recovered.rosters, ["first roster", "second roster", "third roster"]);
}

#[test]
fn torn_tail_of_format_1_is_truncated_even_with_stale_blocks() {
    let disk = load_fixture("format-1");
    let (file, size) = find_last_segment(&disk);
    disk.write_chunks(file, size, &[disk.read_range(FileId::Segment(0), 0..3000).unwrap()]).unwrap();
    assert_eq!(verify(disk.clone()).unwrap().torn_tail_bytes, 3000);
    assert_eq!(TestStore::open(&disk, 2).recovered.messages.len(), 1);
}

#[test]
fn directory_of_format_2_opens_with_the_state_of_format_3() {
    let (disk, expected) = (load_fixture("format-2"), TestStore::open(&load_fixture("format-3"), 2));
    for nonce in [2, 3] {
        let store = TestStore::open(&disk, nonce);
        assert_eq!(format!("{:?}", store.recovered), format!("{:?}", expected.recovered));
        assert_eq!(store.read_all_entries().unwrap(), expected.read_all_entries().unwrap());
        assert_eq!(verify(disk.clone()).unwrap().problems, []);
    }
}

#[test]
fn directory_of_format_3_opens_with_the_state_of_format_4() {
    let (disk, mut expected) = (load_fixture("format-3"), TestStore::open(&load_fixture("format-4"), 2));
    assert_eq!(expected.recovered.outdated_updates.take().map(|updates| updates.queue_end), Some(300));
    for nonce in [2, 3] {
        let store = TestStore::open(&disk, nonce);
        assert_eq!(format!("{:?}", store.recovered), format!("{:?}", expected.recovered));
        assert_eq!(store.read_all_entries().unwrap(), expected.read_all_entries().unwrap());
        assert_eq!(verify(disk.clone()).unwrap().problems, []);
    }
}

#[test]
fn directory_of_format_4_opens_with_the_state_of_format_5() {
    let (disk, expected) = (load_fixture("format-4"), TestStore::open(&load_fixture("format-5"), 2));
    for nonce in [2, 3] {
        let store = TestStore::open(&disk, nonce);
        assert_eq!(format!("{:?}", store.recovered), format!("{:?}", expected.recovered));
        assert_eq!(store.read_all_entries().unwrap(), expected.read_all_entries().unwrap());
        assert_eq!(verify(disk.clone()).unwrap().problems, []);
    }
}

/// Checks the records, aliases and keys of `format-5-pruned`, and returns the sender's 64 messages.
fn check_pruned_fixture(store: &mut TestStore) -> Vec<nuhaven_proto::message::Message> {
    let (own, filler) = (create_format_1_chain(0, 0..64, 10), create_format_1_chain(1, 165..200, 3000));
    let alias = &create_format_1_chain(3, 0..1, 10)[0];
    let expected = filler.iter().chain([alias, &own[59]]).map(|message| message.header().id());
    assert!(expected.eq(list_ids(&store.read_all_entries().unwrap()).into_iter().take(37)));
    assert_eq!(
        store.reader.list_copy_ids(alias.header().id()).unwrap(),
        [filler[34].header().id(), alias.header().id()]
    );
    for (index, header) in (0..).zip(own[..60].iter().map(|message| message.header())) {
        let key = store.writer.find_saved_key(header.key_hash()).unwrap();
        let expected = (header.reference(), create_key_hash(1000 + index), index != 1, Some(index));
        assert_eq!((key.reference, key.content_key, key.is_from_client, key.timestamp_micros), expected);
    }
    let pruned_slots = [create_slot(0, 58), create_slot(1, 164), create_slot(2, 0)];
    assert_eq!(store.reader.get_pruned_frontier().1, pruned_slots);
    assert_eq!(
        store.reader.find_resume_cursor(&[pruned_slots[0], create_slot(1, 190), pruned_slots[2]]).unwrap().position(),
        251
    );
    assert_eq!(store.recovered.recorded.get_end(create_slot(0, 0)), 60);
    own
}

#[test]
fn outbox_of_format_5_stays_through_power_losses_until_it_is_imported() {
    let (original, blob_key) = (load_fixture("format-5-pruned"), EntryKey { kind: 0, number: 62 });
    for operation_count in 0.. {
        let disk = original.take_snapshot();
        disk.set_operation_limit(Some(operation_count));
        let result = TestStore::try_open(disk.clone(), create_config(2)).and_then(|mut store| store.advance_minutes(2));
        disk.lose_power(operation_count);
        disk.set_operation_limit(None);
        assert_eq!(verify(disk.clone()).unwrap().problems, []);
        let mut store = TestStore::open(&disk, 3);
        let own = check_pruned_fixture(&mut store);
        let [pending, failed, displaced, fetched] = [60, 61, 62, 63].map(|index| own[index].header().reference());
        let open_headers = [60, 61, 63].map(|index| own[index].header().clone());
        assert_eq!(store.recovered.messages, open_headers);
        assert_eq!(store.recovered.displaced_messages, [own[62].header().clone()]);
        assert_eq!(store.writer.read_message(to_displaced_reference(displaced)).as_ref(), Some(&own[62]));
        assert_eq!(store.recovered.origins, [(failed, Origin::Retired), (fetched, Origin::Peer)].into());
        let failures = store.recovered.unsaved_updates.iter().map(|(reference, update)| (*reference, update.failure));
        assert!(failures.eq([(pending, None), (failed, Some(FailureCause::Overtaken)), (displaced, None)]));

        store.commit_records(&[Record::Blob(blob_key, Some(b"imported")), Record::LegacyOutboxImported]);
        let mut store = TestStore::open(&disk, 4);
        check_pruned_fixture(&mut store);
        let recovered = &store.recovered;
        assert_eq!((&recovered.messages[..], &recovered.votes[..]), (&open_headers[..], &[(pending, Votes::ECHO)][..]));
        assert!(recovered.displaced_messages.is_empty() && recovered.origins.is_empty());
        assert!(recovered.unsaved_updates.is_empty() && recovered.last_incarnation.is_none());
        assert_eq!(store.writer.read_blob(blob_key).unwrap(), "imported");
        if result.is_ok() {
            break;
        }
    }
}

#[test]
fn keys_of_format_5_merge_with_new_ones() {
    let disk = load_fixture("format-5-pruned");
    let mut store = TestStore::open(&disk, 2);
    let count_key_files = || disk.list_files().unwrap().keys().filter(|file| matches!(file, FileId::Keys(..))).count();
    let key = store.writer.find_saved_key(create_key_hash(0)).unwrap();
    for number in 100..200 {
        store
            .writer
            .append(Record::SavedKey(nuhaven_proto::storage::SavedKey { key_hash: create_key_hash(number), ..key }));
        store.deliver_messages(&create_chain(4, number as u32 - 100..number as u32 - 99, 1000));
        store.advance_minutes(1).unwrap();
    }
    assert!(!disk.list_files().unwrap().contains_key(&FileId::Keys(0x1e000, 0x2a000)) && count_key_files() < 9);
    check_pruned_fixture(&mut TestStore::open(&disk, 3));
}

#[test]
fn delivery_keeps_the_format_version_of_its_segment() {
    for version in 1..=5 {
        let mut store = TestStore::open(&load_fixture(&format!("format-{version}")), 2);
        store.deliver_messages(&create_chain(3, 0..1, 10));
        let ids = list_ids(&store.read_all_entries().unwrap());
        let versions = ids.last_chunk::<2>().unwrap().map(|id| store.reader.find_format_version(id).unwrap());
        assert_eq!(versions, [Some(version), Some(6)]);
    }
}

#[test]
fn only_deliveries_of_formats_1_and_2_predate_the_saved_keys() {
    for (version, expected) in [(1, true), (2, true), (3, false), (4, false), (5, false)] {
        let mut store = TestStore::open(&load_fixture(&format!("format-{version}")), 2);
        let last_id = list_ids(&store.read_all_entries().unwrap()).pop().unwrap();
        let slot = store.reader.find_by_id(last_id).unwrap().unwrap().slot;
        assert_eq!(store.writer.predates_saved_keys(slot), expected, "format {version}");
    }
}

#[test]
fn upgraded_archive_survives_the_loss_of_any_sector() {
    let disk = load_fixture("format-1");
    let expected = TestStore::open(&disk, 2).recovered.rosters;
    for offset in (0..disk.list_files().unwrap()[&FileId::Archive]).step_by(4096) {
        let damaged = disk.take_snapshot();
        damaged.write_chunks(FileId::Archive, offset, &[vec![0; 4096].into()]).unwrap();
        assert_eq!(TestStore::open(&damaged, 3).recovered.rosters, expected, "offset {offset}");
    }
}

/// With sectors of 512 bytes, the two copies of this archive's block are in different sectors, as those of a larger roster
/// are with 4 KiB.
#[test]
fn one_unreadable_sector_in_an_archive_of_format_1_does_not_prevent_the_upgrade() {
    let load_disk = || load_fixture("release-0.1.0/data").with_sector_size(512);
    let open_store = |disk: &MemoryFileSystem, nonce| TestStore::try_open(disk.clone(), Config::new(nonce));
    let expected = open_store(&load_disk(), 1).unwrap().recovered.rosters;
    let (zeroed, unreadable) = (load_disk(), load_disk());
    zeroed.write_chunks(FileId::Archive, 0, &[vec![0; 512].into()]).unwrap();
    assert_eq!(open_store(&zeroed, 1).unwrap().recovered.rosters, expected, "precondition: the second copy suffices");
    unreadable.fail_sector(FileId::Archive, 0, u32::MAX).unwrap();
    let result = open_store(&unreadable, 1).or_else(|_| open_store(&unreadable, 2));
    let store = result.unwrap_or_else(|error| panic!("the second start fails too: {error}"));
    assert_eq!(store.recovered.rosters, expected);
}

#[test]
fn read_errors_during_the_upgrade_do_not_damage_an_archive_of_format_1() {
    let load_disk = || load_fixture("release-0.1.0/data").with_sector_size(4096);
    let open_store = |disk: &MemoryFileSystem, nonce| TestStore::try_open(disk.clone(), Config::new(nonce));
    let (expected, disk) = (open_store(&load_disk(), 1).unwrap().recovered.rosters, load_disk());
    // The start syncs the newest segment after it has read the archive, and before it copies it.
    std::thread::scope(|scope| {
        let sync_guard = disk.block_syncs();
        let start = scope.spawn(|| open_store(&disk, 1).err());
        std::thread::sleep(std::time::Duration::from_millis(500));
        disk.fail_sector(FileId::Archive, 0, u32::MAX).unwrap();
        drop(sync_guard);
        assert!(matches!(start.join().unwrap(), Some(StoreError::Unreadable { .. })));
    });
    disk.fail_sector(FileId::Archive, 0, 0).unwrap();
    assert_eq!(open_store(&disk, 2).unwrap().recovered.rosters, expected);
}

#[test]
fn start_that_must_migrate_the_log_serves_reads_on_a_full_disk() {
    for version in 1..=5 {
        assert_start_on_full_disk(&load_fixture(&format!("format-{version}")), Config::new(2));
    }
}
