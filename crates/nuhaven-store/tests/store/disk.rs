//! Real files and threads, and the pinned format.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;

use nuhaven_proto::storage::{DeliveryNotes, OutdatedUpdates, Record, SavedTip, Storage};
use nuhaven_store::*;

use crate::support::*;

/// A failure means that the format has changed. That needs a new format version and a new fixture beside this one.
#[test]
fn format_version_5_matches_its_fixture() {
    let directory = tempfile::tempdir().unwrap();
    let config = Config { segment_size: 12_000, min_snapshot_change_count: 0, ..create_config(1) };
    let mut store = TestStore::try_open(DiskFileSystem::open(directory.path()).unwrap(), config).unwrap();
    let open_reference = store.write_sample_log()[7].header().reference();
    let outdated_updates = OutdatedUpdates { last_incarnation: Some(open_reference.slot.chain().seq), queue_end: 300 };
    let saved_tip = SavedTip { tip: open_reference, latest_slot: create_slot(0, 9) };
    store.commit_records(&[Record::Outdated(outdated_updates), Record::SavedTip(saved_tip)]);
    // The clock of the fixture reads 500 ms.
    store.flusher.advance_clock(nuhaven_proto::types::Now { monotonic: Duration::from_millis(59_500), ..store.now });
    store.advance_minutes(1).unwrap();
    store.deliver_messages(&create_chain(2, 0..1, 12_000));
    store.commit_records(&[Record::Votes(open_reference, nuhaven_proto::types::Votes::READY)]);
    drop(store);
    let fixture = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/format-5");
    let read_files = |path: &Path| read_files(&DiskFileSystem::open_read_only(path).unwrap());
    assert!(read_files(directory.path()) == read_files(&fixture), "{:?} differs from {fixture:?}", directory.keep());
    let report = verify(DiskFileSystem::open_read_only(&fixture).unwrap()).unwrap();
    assert_eq!(
        (report.delivery_count, report.gap_count, report.open_message_count, report.problems),
        (8, 1, 1, vec![])
    );
}

#[test]
fn a_directory_in_use_is_refused() {
    let parent = tempfile::tempdir().unwrap();
    let directory = parent.path().join("node/data");
    let store = TestStore::try_open(DiskFileSystem::open(&directory).unwrap(), create_config(1)).unwrap();
    assert!(matches!(DiskFileSystem::open(&directory), Err(StoreError::Locked(_))));
    drop(store);
    std::fs::write(directory.join("abc.log"), "an operator's file").unwrap();
    TestStore::try_open(DiskFileSystem::open(&directory).unwrap(), create_config(2)).unwrap();
    assert!(directory.join("abc.log").exists());
}

#[test]
fn start_allocates_the_reserve_of_a_sparse_copy() {
    let directory = tempfile::tempdir().unwrap();
    let open_store = || TestStore::try_open(DiskFileSystem::open(directory.path()).unwrap(), Config::new(1)).unwrap();
    let reserve_path = directory.path().join(FileId::Reserve.to_string());
    drop(open_store());
    let expected_size = reserve_path.metadata().unwrap().len();
    std::fs::File::create(&reserve_path).unwrap().set_len(2 * expected_size).unwrap();
    let _store = open_store();
    let allocated_size = reserve_path.metadata().unwrap().blocks() * 512;
    assert!(expected_size > 0 && allocated_size >= expected_size, "{allocated_size} of {expected_size} bytes");
}

#[test]
fn concurrent_retention_causes_no_wrong_read() {
    run_concurrent_handles(false);
}

#[test]
fn direct_writes_cause_no_wrong_read() {
    run_concurrent_handles(true);
}

#[test]
fn direct_appends_of_any_size_are_read_back() {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let disk = DiskFileSystem::open(directory.path()).unwrap().with_direct_writes(true).unwrap();
    let (file, mut offset) = (FileId::Segment(0), 0);
    for size in [8192, 2 << 20, 100, 3996, 5 << 20, 4096] {
        let expected: Vec<u8> = (offset..offset + size).map(|position| (position % 251) as u8).collect();
        let chunks: Vec<_> = expected.chunks(70_001).map(bytes::Bytes::copy_from_slice).collect();
        disk.write_chunks(file, offset, &chunks).unwrap();
        assert!(disk.read_range(file, offset..offset + size).unwrap() == expected, "size {size}");
        offset += size;
        assert_eq!(disk.list_files().unwrap()[&file], offset);
    }
}

fn run_concurrent_handles(has_direct_writes: bool) {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let config = Config { max_bytes: 1 << 20, segment_size: 32 << 10, ..Config::new(1) };
    let (mut writer, mut flusher, reader, _) =
        open(DiskFileSystem::open(directory.path()).unwrap().with_direct_writes(has_direct_writes).unwrap(), config)
            .unwrap();
    let (messages, open_message) = (&create_chain(0, 0..2000, 1000), &create_chain(1, 0..1, 1000)[0]);
    std::thread::scope(|scope| {
        let disk_thread = scope.spawn(move || {
            let mut now = nuhaven_proto::types::Now::default();
            while flusher.wait_for_batch(Duration::from_secs(1)) {
                flusher.flush_batches().unwrap();
                now.monotonic += Duration::from_secs(5);
                flusher.run_maintenance(now).unwrap();
            }
        });
        let engine_reader = reader.clone();
        let engine_thread = scope.spawn(move || {
            writer.append(Record::Message(open_message));
            for (index, message) in messages.iter().enumerate() {
                writer.append(Record::Message(message));
                writer.append(Record::Delivery(message.header(), &DeliveryNotes::default()));
                writer.start_sync();
                let is_ahead =
                    || index as u64 > engine_reader.get_end_cursor().position() + 50 && !disk_thread.is_finished();
                for earlier in messages[..index].iter().cycle().step_by(37).take_while(|_| is_ahead()) {
                    let reference = earlier.header().reference();
                    assert!(
                        writer.read_message(reference).is_some()
                            || reference.slot.index() < writer.get_retention_floor(reference.slot)
                    );
                    assert!(writer.read_message(open_message.header().reference()).is_some());
                }
            }
            assert_eq!(writer.take_damaged(), []);
        });
        let mut cursor = reader.get_oldest_cursor();
        while !engine_thread.is_finished() {
            match reader.read_entries(cursor, ReadOptions::default()) {
                Ok(entries) => {
                    let expected = messages[cursor.position() as usize..][..entries.len()].iter();
                    assert!(expected.map(|message| message.header().id()).eq(list_ids(&entries)));
                }
                Err(ReadError::Pruned { oldest_cursor }) => cursor = oldest_cursor,
                Err(error) => panic!("{error}"),
            }
        }
    });
    assert_eq!((reader.get_end_cursor().position(), reader.get_statistics().repair_count), (2000, 0));
    assert!(reader.get_oldest_cursor().position() > 1000);
    drop(reader);
    assert_eq!(verify(DiskFileSystem::open_read_only(directory.path()).unwrap()).unwrap().problems, []);
}
