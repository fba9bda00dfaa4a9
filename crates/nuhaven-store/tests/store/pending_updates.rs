//! A node's own pending messages, which no peer may have.

use nuhaven_proto::storage::{Record, Storage, UnsavedUpdate};
use nuhaven_store::*;

use crate::support::*;

const SECTOR_SIZE: u64 = 4096;

fn open_store(disk: &MemoryFileSystem, nonce: u64) -> TestStore {
    TestStore::try_open(disk.clone(), Config { max_bytes: 2 << 20, ..Config::new(nonce) }).unwrap()
}

/// Returns a copy of `disk` for each sector of a segment that has a run of `payload_byte`, with zeros in that sector.
fn list_damaged_disks(disk: &MemoryFileSystem, payload_byte: u8) -> Vec<MemoryFileSystem> {
    let mut disks = Vec::new();
    for (file, content) in read_files(disk).into_iter().filter(|(file, _)| matches!(file, FileId::Segment(_))) {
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
fn copies_of_a_pending_message_share_no_sector() {
    let message = create_message(create_slot(0, 0), 0, vec![200; 100]);
    let records = [Record::Message(&message), Record::Mirror(&message)];
    for (records_per_sync, is_relocated) in [(1, false), (2, false), (1, true)] {
        let disk = MemoryFileSystem::default().with_sector_size(SECTOR_SIZE);
        let mut store = open_store(&disk, 1);
        records.chunks(records_per_sync).for_each(|records| store.commit_records(records));
        for other in create_chain(1, 0..if is_relocated { 60 } else { 2 }, 60_000) {
            store.deliver_messages(&[other]);
            store.advance_minutes(1).unwrap();
        }
        assert_eq!(disk.list_files().unwrap().contains_key(&FileId::Segment(0)), !is_relocated);
        for damaged in list_damaged_disks(&disk, 200) {
            let actual = open_store(&damaged, 2).writer.read_message(message.header().reference());
            assert!(actual.as_ref() == Some(&message), "{records_per_sync} per sync, is_relocated {is_relocated}");
        }
    }
}

#[test]
fn lost_sector_in_the_last_sync_does_not_discard_an_unsaved_update() {
    let message = create_message(create_slot(0, 0), 0, vec![200; 60_000]);
    let (reference, update) =
        (message.header().reference(), UnsavedUpdate { key_hash: create_key_hash(0), failure: None });
    let disk = MemoryFileSystem::default().with_sector_size(SECTOR_SIZE);
    open_store(&disk, 1).commit_records(&[Record::Message(&message), Record::Unsaved(reference, Some(update))]);
    for damaged in list_damaged_disks(&disk, 200) {
        assert_ne!(verify(damaged.clone()).unwrap().problems, []);
        assert_eq!(open_store(&damaged, 2).recovered.unsaved_updates, [(reference, update)].into());
    }
}
