//! What may exceed the size limit: undelivered messages, unread entries, and a segment from before a lowered limit.

use std::time::Duration;

use nuhaven_proto::message::Message;
use nuhaven_proto::storage::{DeliveryNotes, Record, Storage};
use nuhaven_proto::types::Votes;
use nuhaven_store::*;

use crate::support::*;

const MAX_BYTES: u64 = 4 << 20;
const WORKING_BYTES: u64 = 16 << 20;
/// The records of one undelivered message and its vote.
const RECORDS_SIZE: u64 = 240;
const PAYLOAD_SIZE: usize = 16_000;

fn open_store(disk: &MemoryFileSystem, nonce: u64) -> TestStore {
    let config = Config { max_bytes: MAX_BYTES, working_bytes: WORKING_BYTES, ..Config::new(nonce) };
    TestStore::try_open(disk.clone(), config).unwrap()
}

/// Returns messages whose payloads take `multiple` times [`MAX_BYTES`].
fn create_backlog(sender: u16, multiple: u32) -> Vec<Message> {
    create_chain(sender, 0..multiple * (MAX_BYTES / PAYLOAD_SIZE as u64) as u32, PAYLOAD_SIZE)
}

pub fn append_deliveries(store: &mut TestStore, messages: &[Message]) {
    for message in messages {
        store.writer.append(Record::Message(message));
        store.writer.append(Record::Delivery(message.header(), &DeliveryNotes::default()));
    }
}

fn deliver_in_one_batch(store: &mut TestStore, messages: &[Message]) {
    append_deliveries(store, messages);
    store.commit_records(&[]);
}

fn get_history_bytes(store: &TestStore) -> u64 {
    store.reader.get_statistics().entry_count * PAYLOAD_SIZE as u64
}

#[test]
fn follower_reads_a_catch_up_beyond_the_limit_and_releases_what_it_has_read() {
    let (disk, messages) = (MemoryFileSystem::default(), create_backlog(0, 3));
    let mut store = open_store(&disk, 1);
    let mut cursor = store.reader.get_end_cursor();
    let follower = store.reader.register_follower(cursor);
    deliver_in_one_batch(&mut store, &messages);
    for expected in messages.chunks(10) {
        store.advance_minutes(1).unwrap();
        let entries = store.reader.read_entries(cursor, ReadOptions { max_count: 10, ..Default::default() }).unwrap();
        assert!(expected.iter().map(|message| message.header().id()).eq(list_ids(&entries)));
        cursor = entries.last().unwrap().cursor;
        follower.advance(cursor);
    }
    assert!(disk.get_used_bytes() <= MAX_BYTES, "{:?}", disk.list_files());
}

#[test]
fn stalled_follower_holds_at_most_the_working_space_and_the_free_disk() {
    for capacity in [MAX_BYTES + WORKING_BYTES, 2 * MAX_BYTES, MAX_BYTES] {
        let disk = MemoryFileSystem::default();
        disk.set_capacity(Some(capacity).filter(|&capacity| capacity < MAX_BYTES + WORKING_BYTES));
        let mut store = open_store(&disk, 1);
        let _follower = store.reader.register_follower(store.reader.get_end_cursor());
        let sizes = create_backlog(0, 6).into_iter().map(|message| {
            store.deliver_messages(&[message]);
            disk.get_used_bytes()
        });
        let peak_bytes = sizes.max().unwrap();
        assert!((capacity - MAX_BYTES / 4..=capacity).contains(&peak_bytes), "{peak_bytes} of {capacity} bytes");
        assert!(disk.get_used_bytes() <= MAX_BYTES, "an overtaken follower holds nothing");
    }
}

/// Undelivered messages fill the size limit, and another program takes all but a little of the remaining disk.
fn open_store_on_almost_full_disk() -> TestStore {
    let disk = MemoryFileSystem::default();
    let mut store = open_store(&disk, 1);
    store.advance_minutes(2).unwrap();
    let backlog = create_backlog(1, 2);
    backlog.chunks(10).for_each(|open| store.commit_records(&Vec::from_iter(open.iter().map(Record::Message))));
    disk.set_capacity(Some(disk.get_used_bytes() + MAX_BYTES / 8));
    store
}

#[test]
fn follower_at_the_end_of_the_log_reads_every_entry_on_an_almost_full_disk() {
    let mut store = open_store_on_almost_full_disk();
    let (mut cursor, mut ids) = (store.reader.get_end_cursor(), Vec::new());
    let (follower, expected) = (store.reader.register_follower(cursor), create_chain(0, 0..200, PAYLOAD_SIZE));
    for messages in expected.chunks(20) {
        append_deliveries(&mut store, messages);
        let (batch, mut durable_batch) = (store.writer.start_sync(), 0);
        while durable_batch < batch {
            durable_batch = store.flusher.flush_batches().unwrap();
            store.now.monotonic += Duration::from_millis(900);
            store.flusher.run_maintenance(store.now).unwrap();
            let start_position = cursor.position();
            while cursor != store.reader.get_end_cursor() {
                let entries = store.reader.read_entries(cursor, ReadOptions::default()).unwrap();
                ids.extend(list_ids(&entries));
                cursor = entries.last().unwrap().cursor;
            }
            assert!(cursor.position() > start_position, "a flush has waited for a follower at the end of the log");
            follower.advance(cursor);
        }
    }
    assert!(expected.iter().map(|message| message.header().id()).eq(ids));
}

#[test]
fn stalled_follower_delays_one_flush_by_1_s_on_an_almost_full_disk() {
    let mut store = open_store_on_almost_full_disk();
    let (_follower, start_time) = (store.reader.register_follower(store.reader.get_end_cursor()), store.now.monotonic);
    create_chain(0, 0..200, PAYLOAD_SIZE).chunks(20).for_each(|messages| deliver_in_one_batch(&mut store, messages));
    let delay = store.now.monotonic - start_time;
    assert!((Duration::from_secs(1)..Duration::from_millis(1010)).contains(&delay), "delay {delay:?}");
}

#[test]
fn dropped_follower_holds_nothing() {
    let disk = MemoryFileSystem::default();
    let mut store = open_store(&disk, 1);
    let follower = store.reader.register_follower(store.reader.get_end_cursor());
    store.advance_minutes(2).unwrap();
    deliver_in_one_batch(&mut store, &create_backlog(0, 2));
    assert_eq!(store.reader.get_oldest_cursor().position(), 0);
    drop(follower);
    store.advance_minutes(1).unwrap();
    assert!(disk.get_used_bytes() <= MAX_BYTES, "{:?}", disk.list_files());
}

#[test]
fn only_a_catch_up_after_a_start_waits_5_s_for_clients_to_reconnect() {
    // The messages have timestamp 0.
    for (start_micros, expected) in [(1_000_000, [false, true]), (0, [true, true])] {
        let mut store = open_store(&MemoryFileSystem::default(), 1);
        store.now.unix_micros = start_micros;
        store.flusher.advance_clock(store.now);
        deliver_in_one_batch(&mut store, &create_backlog(0, 3));
        let is_pruned = [4, 5].map(|seconds| {
            store.now.monotonic = Duration::from_secs(seconds);
            store.flusher.run_maintenance(store.now).unwrap();
            store.reader.get_oldest_cursor().position() > 0
        });
        assert_eq!(is_pruned, expected, "start_micros {start_micros}");
    }
}

#[test]
fn undelivered_messages_displace_no_history_and_take_at_most_twice_their_size() {
    for (payload_size, message_count) in [(PAYLOAD_SIZE, 800), (1000, 10_000)] {
        let disk = MemoryFileSystem::default().with_sector_size(4096);
        let mut store = open_store(&disk, 1);
        store.deliver_messages(&create_backlog(0, 2));
        let (history_bytes, backlog) = (get_history_bytes(&store), create_chain(1, 0..message_count, payload_size));
        let open_bytes: u64 = backlog.iter().map(|message| message.bytes().len() as u64 + RECORDS_SIZE).sum();
        for messages in backlog.chunks(100) {
            for message in messages {
                store.writer.append(Record::Message(message));
                store.writer.append(Record::Votes(message.header().reference(), Votes::ECHO));
            }
            store.commit_records(&[]);
        }
        assert!(get_history_bytes(&store) > history_bytes * 3 / 4, "{} of {history_bytes}", get_history_bytes(&store));
        for messages in create_backlog(2, 6).chunks(10) {
            deliver_in_one_batch(&mut store, messages);
            assert!(disk.get_used_bytes() <= MAX_BYTES + 2 * open_bytes, "{:?}", store.reader.get_statistics());
            assert!(get_history_bytes(&store) > MAX_BYTES / 2, "{:?}", store.reader.get_statistics());
        }
        assert_eq!(open_store(&disk, 2).recovered.messages.len(), backlog.len());
    }
}

#[test]
fn lowered_limit_keeps_the_newest_history_whatever_the_size_of_the_old_segments() {
    for (segment_size, open_count) in [(128 << 20, 0), (MAX_BYTES, 0), (2 * MAX_BYTES, 0), (MAX_BYTES / 6, 100)] {
        let disk = MemoryFileSystem::default().with_sector_size(4096);
        let mut store = TestStore::try_open(disk.clone(), Config { segment_size, ..Config::new(1) }).unwrap();
        create_backlog(0, 4).chunks(10).for_each(|messages| deliver_in_one_batch(&mut store, messages));
        store.commit_records(&Vec::from_iter(create_chain(1, 0..open_count, PAYLOAD_SIZE).iter().map(Record::Message)));
        drop(store);
        let mut store = open_store(&disk, 2);
        for message in create_backlog(2, 1) {
            assert!(get_history_bytes(&store) > MAX_BYTES / 8, "segment_size {segment_size}: {:?}", disk.list_files());
            assert!(disk.get_used_bytes() <= MAX_BYTES + WORKING_BYTES);
            store.deliver_messages(&[message]);
        }
        assert!(open_count > 0 || disk.get_used_bytes() <= MAX_BYTES, "{:?}", disk.list_files());
    }
}

#[test]
fn reserve_of_a_higher_limit_displaces_no_history() {
    let disk = MemoryFileSystem::default().with_sector_size(4096);
    let mut store = TestStore::try_open(disk.clone(), Config::new(1)).unwrap();
    store.deliver_messages(&create_chain(0, 0..1, PAYLOAD_SIZE));
    drop(store);
    disk.allocate_file(FileId::Reserve, 2 * MAX_BYTES).unwrap();
    let mut store = open_store(&disk, 2);
    create_backlog(1, 2).chunks(1).for_each(|messages| store.deliver_messages(messages));
    assert!(get_history_bytes(&store) > MAX_BYTES / 2, "{:?}", disk.list_files());
    assert!(disk.get_used_bytes() <= MAX_BYTES, "{:?}", disk.list_files());
}

#[test]
fn pruning_reads_no_message() {
    let disk = MemoryFileSystem::default().with_read_time(Duration::from_secs(1));
    let config = Config { max_bytes: 16 * MAX_BYTES, scrub_bytes_per_second: 0, ..Config::new(1) };
    TestStore::try_open(disk.clone(), config.clone()).unwrap().deliver_messages(&create_chain(0, 0..600, 5000));
    let (mut store, start_time) = (TestStore::try_open(disk.clone(), config).unwrap(), disk.read_clock());
    deliver_in_one_batch(&mut store, &create_backlog(1, 16));
    assert!(store.reader.get_oldest_cursor().position() >= 600);
    let read_count = (disk.read_clock() - start_time).as_secs();
    assert!(read_count <= 16, "read_count {read_count} exceeds one table per segment");
}
