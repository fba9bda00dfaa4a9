//! Damage that a crash cannot explain.

use std::ops::Range;

use bytes::Buf;
use nuhaven_proto::message::Message;
use nuhaven_proto::storage::{DeliveryNotes, Record, Storage};
use nuhaven_proto::types::Votes;
use nuhaven_store::*;
use rand::{RngExt, SeedableRng, seq::IteratorRandom};
use rand_chacha::ChaCha8Rng;

use crate::support::*;

fn create_sample_disk() -> (MemoryFileSystem, Vec<Message>) {
    let disk = MemoryFileSystem::default();
    let messages = TestStore::open(&disk, 1).write_sample_log();
    (disk, messages)
}

/// Returns the ranges of each block, of its first metadata and of its padding. It relies on the frame layout.
fn list_blocks(contents: &[u8]) -> Vec<(Range<usize>, Range<usize>, Range<usize>)> {
    let (mut blocks, mut start) = (Vec::new(), 0);
    while contents[start..].starts_with(b"NUHL") {
        let [metadata_size, padded_size, padding_size] =
            [(21, 4), (25, 4), (35, 2)].map(|(offset, size)| (&contents[start + offset..]).get_uint_le(size) as usize);
        let padding_end = start + 50 + metadata_size + padded_size;
        let (padding_start, end) = (padding_end - padding_size, padding_end + metadata_size + 50);
        blocks.push((start..end, padding_start - metadata_size..padding_start, padding_start..padding_end));
        start = end;
    }
    blocks
}

#[test]
fn a_flipped_bit_in_any_byte_is_detected_and_repaired() {
    let (original, messages) = create_sample_disk();
    let mut store = TestStore::open(&original, 2);
    for votes in [Votes::READY, Votes::COMMIT] {
        store.commit_records(&[Record::Votes(messages[7].header().reference(), votes)]);
    }
    let expected = TestStore::open(&original.take_snapshot(), 2);
    let expected_entries = expected.read_all_entries().unwrap();
    let mut undetected_count = 0;
    for (file, contents) in read_files(&original) {
        let blocks = if file.is_index() { Vec::new() } else { list_blocks(&contents) };
        let paddings: Vec<_> = blocks.iter().map(|(_, _, padding)| padding.clone()).collect();
        // The journal has two syncs. One damaged copy of the last is repaired, but may be torn, so it is not reported.
        let used_journal_size = blocks.first().map_or(0, |(block, ..)| block.end as u64);
        for offset in 0..contents.len() as u64 {
            println!("{file} at offset {offset}");
            let disk = original.take_snapshot();
            disk.flip_bit(file, offset, (offset % 8) as u8).unwrap();
            let report = verify(disk.clone()).unwrap();
            assert_eq!(report.torn_tail_bytes, 0);
            assert!(report.problems.iter().all(|problem| problem.is_repairable && problem.file == file.to_string()));
            let is_padding = paddings.iter().any(|padding| padding.contains(&(offset as usize)));
            let is_used = !is_padding && (file != FileId::Journal || offset < used_journal_size);
            undetected_count += usize::from(report.problems.is_empty() && is_used);

            let mut store = TestStore::open(&disk, 2);
            if store.recovered.messages.is_empty() {
                store.commit_records(&[Record::Message(&messages[7])]);
                store.recovered.messages.push(messages[7].header().clone());
                assert_eq!(std::mem::take(&mut store.recovered.unread_messages), [messages[7].header().reference()]);
                assert!(std::mem::take(&mut store.recovered.damaged_keys).into_keys().eq([messages[7].header().id()]));
            }
            assert_eq!(format!("{:?}", store.recovered), format!("{:?}", expected.recovered));
            for header in messages[..7].iter().map(Message::header) {
                assert_eq!(store.writer.get_delivered_id(header.slot()), Some(header.id()));
            }
            store.advance_minutes(1).unwrap();
            for reference in store.writer.take_damaged() {
                store.commit_records(&[Record::Repair(&messages[reference.slot.index() as usize])]);
            }
            assert_eq!(store.read_all_entries().unwrap(), expected_entries);
            assert_eq!(verify(disk).unwrap().problems, []);
        }
    }
    let discarded_message_size = 8 + messages[7].header().bytes().len();
    assert_eq!(undetected_count, discarded_message_size);
}

#[test]
fn a_reader_stops_at_a_damaged_message_until_its_repair() {
    let (disk, messages) = (MemoryFileSystem::default(), create_chain(0, 0..3, 5000));
    TestStore::open(&disk, 1).deliver_messages(&messages);
    let second_segment = *disk.list_files().unwrap().keys().nth(1).unwrap();
    disk.flip_bit(second_segment, 3000, 0).unwrap();
    let (mut store, reference) = (TestStore::open(&disk, 2), messages[1].header().reference());

    let entries = store.reader.read_entries(store.reader.get_oldest_cursor(), ReadOptions::default()).unwrap();
    assert_eq!(list_ids(&entries), [messages[0].header().id()]);
    assert!(matches!(store.read_all_entries(), Err(ReadError::Damaged(damaged)) if damaged == reference));
    assert_eq!(store.reader.find_by_id(reference.id).unwrap(), Some(reference));
    assert_eq!(store.writer.take_damaged(), [reference]);
    assert_eq!(store.writer.read_message(reference), None);
    assert_eq!(store.writer.take_damaged(), [reference]);

    // A sender can make several valid signatures for one id.
    let mut bytes = messages[1].bytes().to_vec();
    bytes[0] ^= 1;
    store.commit_records(&[Record::Repair(&Message::decode(bytes.into()).unwrap())]);
    assert_eq!(store.reader.get_statistics().damaged_message_count, 0);
    disk.lose_power(1);
    assert_eq!(TestStore::open(&disk, 3).read_all_entries().unwrap().len(), 3);
}

#[test]
fn a_delivery_without_its_message_is_repaired() {
    let (mut store, message) = (TestStore::open(&MemoryFileSystem::default(), 1), &create_chain(0, 0..1, 10)[0]);
    store.commit_records(&[Record::Delivery(message.header(), &DeliveryNotes::default())]);
    assert!(matches!(store.read_all_entries(), Err(ReadError::Damaged(_))));
    store.commit_records(&[Record::Repair(message)]);
    assert_eq!(list_ids(&store.read_all_entries().unwrap()), [message.header().id()]);
}

#[test]
fn deleted_indexes_are_rebuilt_and_trailing_bytes_are_truncated() {
    let (disk, _) = create_sample_disk();
    TestStore::open(&disk, 2).advance_minutes(1).unwrap();
    let expected_files = disk.list_files().unwrap();
    expected_files.keys().filter(|file| file.is_index()).for_each(|file| disk.remove_file(*file).unwrap());
    let (file, size) = find_last_segment(&disk);
    disk.write_chunks(file, size, &[vec![0xab; 700].into()]).unwrap();
    assert_eq!(verify(disk.clone()).unwrap().torn_tail_bytes, 700);
    TestStore::open(&disk, 2).advance_minutes(3).unwrap();
    assert_eq!(disk.list_files().unwrap(), expected_files);
}

#[test]
fn lost_metadata_is_an_error_and_changes_no_file() {
    let (original, _) = create_sample_disk();
    fn overwrite_last_segment(disk: &MemoryFileSystem, byte: u8, kept_size: usize) -> std::io::Result<()> {
        let (file, size) = find_last_segment(disk);
        disk.write_chunks(file, 0, &[vec![byte; size as usize - kept_size].into()])
    }
    let faults: [fn(&MemoryFileSystem) -> std::io::Result<()>; 5] = [
        |disk| disk.remove_file(FileId::Segment(0)),
        |disk| disk.truncate_file(FileId::Segment(0), 100),
        |disk| disk.remove_file(FileId::Archive),
        |disk| overwrite_last_segment(disk, 0, 100),
        |disk| overwrite_last_segment(disk, 7, 0),
    ];
    for inject_fault in faults {
        let disk = original.take_snapshot();
        inject_fault(&disk).unwrap();
        disk.set_operation_limit(Some(0));
        assert!(matches!(TestStore::try_open(disk.clone(), create_config(2)), Err(StoreError::Corrupt { .. })));
        assert!(verify(disk).unwrap().problems.iter().any(|problem| !problem.is_repairable));
    }
}

#[test]
fn a_later_format_version_is_refused() {
    let disk = MemoryFileSystem::default();
    disk.write_chunks(FileId::Segment(0), 0, &["NUHL\x07".into(), vec![1; 100].into()]).unwrap();
    assert!(matches!(TestStore::try_open(disk, create_config(1)), Err(StoreError::Version { actual: 7, .. })));
}

#[test]
fn arbitrary_overwrites_cause_no_panic_and_no_wrong_entry() {
    let (original, _) = create_sample_disk();
    let expected_entries = TestStore::open(&original, 2).read_all_entries().unwrap();
    let mut readable_count = 0;
    for seed in 0..3000 {
        let (disk, rng) = (original.take_snapshot(), &mut ChaCha8Rng::seed_from_u64(seed));
        for _ in 0..rng.random_range(1..4) {
            let (file, size) = original.list_files().unwrap().into_iter().choose(rng).unwrap();
            let [offset, source] = [(); 2].map(|()| rng.random_range(0..size));
            let length = rng.random_range(1..=(size - source).min(600));
            let result = match rng.random_range(0..4) {
                0 => disk.truncate_file(file, offset),
                1 => disk.write_chunks(file, offset, &[vec![0; length as usize].into()]),
                2 => disk.write_chunks(file, offset, &[(0..length).map(|_| rng.random::<u8>()).collect()]),
                _ => disk.write_chunks(file, offset, &[original.read_range(file, source..source + length).unwrap()]),
            };
            result.unwrap();
        }
        _ = verify(disk.clone());
        if let Ok(mut store) = TestStore::try_open(disk, create_config(2)) {
            _ = store.advance_minutes(1);
            if let Ok(entries) = store.read_all_entries() {
                assert!(expected_entries.starts_with(&entries), "seed {seed}");
                readable_count += 1;
            }
        }
    }
    assert!(readable_count > 300);
}

/// Reaches the decoders behind the checksums.
#[test]
fn arbitrary_metadata_with_valid_checksums_causes_no_panic() {
    let (original, _) = create_sample_disk();
    let mut store = TestStore::open(&original, 2);
    store.advance_minutes(1).unwrap();
    store.commit_records(&[Record::Votes(store.recovered.votes[0].0, Votes::COMMIT)]);
    store.deliver_messages(&create_chain(4, 0..1, 2000));
    let (file @ FileId::Segment(tag), size) = find_last_segment(&original) else { unreachable!() };
    let (new_messages, mut open_count) = (create_chain(5, 0..2, 4000), 0);
    for seed in 0..5000 {
        let (disk, rng) = (original.take_snapshot(), &mut ChaCha8Rng::seed_from_u64(seed));
        let mut bytes = disk.read_range(file, 0..size).unwrap().to_vec();
        for (block, metadata_range, _) in list_blocks(&bytes) {
            let (metadata_size, metadata) = (metadata_range.len(), &mut bytes[metadata_range]);
            for _ in 0..rng.random_range(0..2) {
                let start = rng.random_range(0..metadata_size);
                let length = if rng.random() { 1 } else { rng.random_range(1..10) };
                metadata[start..metadata_size.min(start + length)]
                    .fill([0, 1, 0xff, rng.random()][rng.random_range(0..4)]);
            }
            let (metadata_checksum, frame) = (crc32fast::hash(metadata), &mut bytes[block]);
            frame[29..33].copy_from_slice(&metadata_checksum.to_le_bytes());
            let frame_checksum = crc32fast::hash(&[&frame[..45], &tag.to_le_bytes()].concat());
            frame[45..49].copy_from_slice(&frame_checksum.to_le_bytes());
        }
        disk.write_chunks(file, 0, &[bytes.into()]).unwrap();
        _ = verify(disk.clone());
        if let Ok(mut store) = TestStore::try_open(disk, Config { max_age: Default::default(), ..create_config(2) }) {
            open_count += 1;
            _ = (store.read_all_entries(), store.reader.find_resume_cursor(&[]));
            store.deliver_messages(&new_messages);
            _ = store.advance_minutes(2);
        }
    }
    assert!((500..4500).contains(&open_count), "open_count {open_count}");
}

#[test]
fn verify_reports_a_truncated_copy_of_a_closed_log() {
    let disk = MemoryFileSystem::default();
    let mut store = TestStore::try_open(disk.clone(), Config::new(1)).unwrap();
    store.deliver_messages(&create_chain(0, 0..4, 60_000));
    let (file, size) = find_last_segment(&disk);
    store.deliver_messages(&create_chain(0, 4..8, 60_000));
    drop(store.writer);
    assert!(!store.flusher.wait_for_batch(std::time::Duration::ZERO));
    assert_eq!(verify(disk.clone()).unwrap().problems, []);
    disk.truncate_file(file, size).unwrap();
    let problems = verify(disk).unwrap().problems;
    assert!(matches!(&problems[..], [Problem { offset, is_repairable: false, .. }] if *offset == size), "{problems:?}");
}

#[test]
fn repair_at_the_start_is_counted() {
    let disk = MemoryFileSystem::default().with_sector_size(4096);
    TestStore::open(&disk, 1).write_sample_log();
    assert_eq!(TestStore::open(&disk, 2).reader.get_statistics().repair_count, 0);
    disk.write_chunks(find_last_segment(&disk).0, 0, &[vec![0; 4096].into()]).unwrap();
    assert!(TestStore::open(&disk, 3).reader.get_statistics().repair_count > 0);
}
