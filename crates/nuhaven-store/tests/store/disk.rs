//! Real files and threads, and the pinned format.

use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;
use std::time::Duration;

use nuhaven_proto::storage::{DeliveryNotes, EntryKey, Gap, Record, SavedKey, Storage};
use nuhaven_proto::types::Votes;
use nuhaven_store::*;

use crate::support::*;

/// A failure means that the format has changed. That needs a new format version and a new fixture beside this one.
#[test]
fn format_version_6_matches_its_fixture() {
    let directory = tempfile::tempdir().unwrap();
    let config = Config { segment_size: 12_000, min_snapshot_change_count: 0, ..create_config(1) };
    let mut store = TestStore::try_open(DiskFileSystem::open(directory.path()).unwrap(), config).unwrap();
    let reference = store.write_sample_log()[7].header().reference();
    let (originals, key) = (create_chain(2, 0..2, 12_000), EntryKey { kind: 1, number: 300 });
    let saved_key = SavedKey {
        key_hash: create_key_hash(1),
        reference,
        content_key: create_key_hash(2),
        is_from_client: true,
        timestamp_micros: Some(3),
        request_digest: Some([4; 16]),
    };
    store.commit_records(&[
        Record::Entry(key, Some(b"entry")),
        Record::Blob(key, Some(b"blob")),
        Record::SavedKey(saved_key),
        Record::EchoFloor(create_slot(3, 5)),
        Record::UpdateGap(Gap { first_index: 0, last: create_slot(3, 1), last_id: None }),
    ]);
    store.advance_minutes(2).unwrap();
    store.deliver_messages(&[originals[0].clone()]);
    let (carriers, notes) =
        ([0, 1].map(|index| create_carrier(index, &originals[index as usize])), DeliveryNotes::default());
    store.commit_records(&[
        Record::Message(&carriers[0]),
        Record::Delivery(carriers[0].header(), &DeliveryNotes { is_repeat: true, ..notes }),
        Record::Entry(key, Some(b"changed entry")),
    ]);
    store.deliver_messages(&carriers[1..]);
    store.commit_records(&[Record::Votes(reference, Votes::READY), Record::LegacyOutboxImported]);
    drop(store);
    let fixture = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/format-6");
    let read_files = |path: &Path| read_files(&DiskFileSystem::open_read_only(path).unwrap());
    assert!(read_files(directory.path()) == read_files(&fixture), "{:?} differs from {fixture:?}", directory.keep());
    let report = verify(DiskFileSystem::open_read_only(&fixture).unwrap()).unwrap();
    assert_eq!(
        (report.delivery_count, report.gap_count, report.open_message_count, report.problems),
        (10, 2, 1, vec![])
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

/// The log holds the payloads of queued updates.
#[test]
fn only_the_owner_can_read_the_files_of_a_widened_directory() {
    for has_direct_writes in [false, true] {
        let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        std::fs::set_permissions(directory.path(), PermissionsExt::from_mode(0o755)).unwrap();
        let disk = DiskFileSystem::open(directory.path()).unwrap().with_direct_writes(has_direct_writes).unwrap();
        let mut store = TestStore::try_open(disk, Config { segment_size: 12_000, ..create_config(1) }).unwrap();
        store.write_sample_log();
        let entries = directory.path().read_dir().unwrap().map(Result::unwrap);
        let modes = Vec::from_iter(entries.map(|entry| (entry.file_name(), entry.metadata().unwrap().mode() & 0o777)));
        assert!(modes.len() > 2 && modes.iter().all(|(_, mode)| *mode == 0o600), "{modes:?}");
    }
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
    let config = Config { max_bytes: 1 << 20, working_bytes: 0, segment_size: 32 << 10, ..Config::new(1) };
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
