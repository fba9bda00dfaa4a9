//! The engine's entries and blobs, which no peer has.

use std::collections::BTreeMap;

use bytes::Bytes;
use nuhaven_proto::storage::{EntryKey, Record, Storage};
use nuhaven_store::*;

use crate::support::*;

const KEY: EntryKey = EntryKey { kind: 1, number: 7 };
const SECTOR_SIZE: u64 = 4096;

fn open_store(disk: &MemoryFileSystem, nonce: u64) -> TestStore {
    TestStore::try_open(disk.clone(), Config { max_bytes: 2 << 20, ..Config::new(nonce) }).unwrap()
}

/// Returns a copy of `disk` for each sector of a selected file that has a run of `payload_byte`, with zeros in that sector.
fn list_damaged_disks(
    disk: &MemoryFileSystem,
    payload_byte: u8,
    is_selected: fn(FileId) -> bool,
) -> Vec<MemoryFileSystem> {
    let mut disks = Vec::new();
    for (file, content) in read_files(disk).into_iter().filter(|&(file, _)| is_selected(file)) {
        for (offset, sector) in (0..).step_by(SECTOR_SIZE as usize).zip(content.chunks(SECTOR_SIZE as usize)) {
            if sector.windows(32).any(|bytes| bytes == [payload_byte; 32]) {
                let damaged = disk.take_snapshot();
                damaged.write_chunks(file, offset, &[vec![0; sector.len()].into()]).unwrap();
                disks.push(damaged);
            }
        }
    }
    assert!(!disks.is_empty());
    disks
}

#[test]
fn lasting_blob_survives_the_loss_of_any_sector_and_is_repaired() {
    for is_relocated in [false, true] {
        let disk = MemoryFileSystem::default().with_sector_size(SECTOR_SIZE);
        let mut store = open_store(&disk, 1);
        store.commit_records(&[Record::Blob(KEY, Some(&[200; 100]))]);
        store.advance_minutes(1).unwrap();
        for other in create_chain(1, 0..if is_relocated { 60 } else { 2 }, 60_000) {
            store.deliver_messages(&[other]);
            store.advance_minutes(1).unwrap();
        }
        assert_eq!(disk.list_files().unwrap().contains_key(&FileId::Segment(0)), !is_relocated);
        for damaged in list_damaged_disks(&disk, 200, |file| matches!(file, FileId::Segment(_))) {
            let is_repairable = |problem: &Problem| problem.description.contains("outbox") && problem.is_repairable;
            assert!(verify(damaged.clone()).unwrap().problems.iter().any(is_repairable));
            let mut store = open_store(&damaged, 2);
            assert_eq!(store.writer.read_blob(KEY).unwrap(), [200; 100][..], "is_relocated {is_relocated}");
            store.advance_minutes(1).unwrap();
            assert!(!verify(damaged).unwrap().problems.iter().any(|problem| problem.description.contains("outbox")));
        }
    }
}

#[test]
fn copied_blob_survives_the_loss_of_any_sector_right_after_its_sync() {
    for size in [100, 5000, 60_000] {
        let disk = MemoryFileSystem::default().with_sector_size(SECTOR_SIZE);
        let (mut store, value, removed_key) = (open_store(&disk, 1), vec![200; size], EntryKey { number: 8, ..KEY });
        store.commit_records(&[
            Record::Blob(removed_key, Some(b"removed")),
            Record::BlobCopy(removed_key),
            Record::Blob(KEY, Some(&value)),
            Record::BlobCopy(KEY),
            Record::Blob(removed_key, None),
        ]);
        for damaged in list_damaged_disks(&disk, 200, |_| true) {
            let mut store = open_store(&damaged, 2);
            assert_eq!(store.writer.read_blob(KEY).unwrap(), value, "size {size}");
            assert_eq!(store.writer.read_blob(removed_key), None);
        }
    }
}

#[test]
fn blob_is_copied_after_2_s_in_an_idle_log_and_after_15_s_in_a_busy_one() {
    for (is_busy, expected_seconds) in [(false, 2), (true, 15)] {
        let disk = MemoryFileSystem::default().with_sector_size(SECTOR_SIZE);
        let (mut store, messages) = (open_store(&disk, 1), create_chain(1, 0..20, 10));
        store.flusher.run_maintenance(store.now).unwrap();
        store.commit_records(&[Record::Blob(KEY, Some(&[200; 60_000]))]);
        let seconds = (1..20).find(|&seconds| {
            store.deliver_messages(&messages[seconds - 1..][..is_busy.into()]);
            store.now.monotonic += std::time::Duration::from_secs(1);
            store.flusher.run_maintenance(store.now).unwrap();
            open_store(&list_damaged_disks(&disk, 200, |file| matches!(file, FileId::Segment(_)))[0], 2)
                .writer
                .read_blob(KEY)
                .is_some()
        });
        assert_eq!(seconds, Some(expected_seconds));
    }
}

#[test]
fn latest_blobs_are_read_from_memory() {
    let disk = MemoryFileSystem::default();
    let (mut store, keys) = (open_store(&disk, 1), Vec::from_iter((0..300).map(|number| EntryKey { number, ..KEY })));
    keys.iter().for_each(|&key| store.commit_records(&[Record::Blob(key, Some(&[1; 65_536]))]));
    let resident = keys.iter().filter(|&&key| {
        store.writer.suspend_read_retries();
        let value = run_without_files(|| store.writer.read_blob(key));
        store.writer.resume_read_retries().is_ok() && value.is_some()
    });
    assert!(resident.eq(&keys[44..]), "16 MiB hold 256 of them");
}

#[test]
fn replaced_blob_never_falls_back_to_its_earlier_value() {
    let disk = MemoryFileSystem::default().with_sector_size(SECTOR_SIZE);
    let mut store = open_store(&disk, 1);
    store.commit_records(&[Record::Blob(KEY, Some(&[100; 100]))]);
    store.advance_minutes(1).unwrap();
    store.commit_records(&[Record::Blob(KEY, Some(&[200; 60_000]))]);
    for damaged in list_damaged_disks(&disk, 200, |file| matches!(file, FileId::Segment(_))) {
        assert_eq!(open_store(&damaged, 2).writer.read_blob(KEY), None);
    }
}

#[test]
fn lost_sector_in_the_last_sync_discards_no_entry_and_no_blob_key() {
    let disk = MemoryFileSystem::default().with_sector_size(SECTOR_SIZE);
    open_store(&disk, 1)
        .commit_records(&[Record::Blob(KEY, Some(&[200; 60_000])), Record::Entry(KEY, Some(&[200; 300]))]);
    for damaged in list_damaged_disks(&disk, 200, |file| matches!(file, FileId::Segment(_))) {
        assert_ne!(verify(damaged.clone()).unwrap().problems, []);
        let recovered = open_store(&damaged, 2).recovered;
        assert_eq!((recovered.entries, recovered.blob_keys), ([(KEY, vec![200; 300].into())].into(), vec![KEY]));
    }
}

/// The entries and blobs of a full outbox take four times the size limit.
#[test]
fn full_outbox_displaces_no_history_and_is_not_rewritten_with_each_segment() {
    let disk = MemoryFileSystem::default().with_sector_size(SECTOR_SIZE);
    let (mut store, messages) = (open_store(&disk, 1), create_chain(0, 0..3000, 10_000));
    let entries =
        BTreeMap::from_iter((0..4096).map(|number| (EntryKey { kind: 1, number }, Bytes::from(vec![1; 300]))));
    for (key, value) in &entries {
        store.commit_records(&[Record::Blob(*key, Some(&[2; 1400])), Record::Entry(*key, Some(value))]);
    }
    store.advance_minutes(3).unwrap();
    let control = &mut open_store(&MemoryFileSystem::default().with_sector_size(SECTOR_SIZE), 1);
    let [written_bytes, control_bytes] = [&mut store, control].map(|store| {
        store.deliver_messages(&messages[..2500]);
        let start_bytes = store.reader.get_statistics().written_bytes;
        for message in messages[2500..].chunks(1) {
            store.deliver_messages(message);
            assert!(store.reader.get_statistics().entry_count > 50, "{:?}", store.reader.get_statistics());
        }
        store.reader.get_statistics().written_bytes - start_bytes
    });
    assert!(written_bytes < 2 * control_bytes, "written_bytes {written_bytes}, control_bytes {control_bytes}");
    let recovered = open_store(&disk, 2).recovered;
    assert!(recovered.entries == entries && recovered.blob_keys.iter().eq(entries.keys()));

    store.commit_records(&Vec::from_iter(
        entries.keys().flat_map(|&key| [Record::Blob(key, None), Record::Entry(key, None)]),
    ));
    store.deliver_messages(&create_chain(1, 0..200, 10_000));
    assert!(disk.get_used_bytes() <= 2 << 20, "{:?}", disk.list_files());
}
