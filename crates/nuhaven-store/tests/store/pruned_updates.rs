//! The pruned deliveries that a log remembers, in its checkpoints and its snapshot.

use nuhaven_proto::message::Message;
use nuhaven_proto::storage::{DeliveryNotes, Record, Storage};
use nuhaven_store::*;

use crate::support::*;

const MAX_BYTES: u64 = 4 << 20;

fn try_open_store(disk: &MemoryFileSystem, nonce: u64) -> Result<TestStore, StoreError> {
    TestStore::try_open(disk.clone(), Config { max_bytes: MAX_BYTES, ..Config::new(nonce) })
}

/// Counts the `messages` that a copy in the next incarnation would be compared with.
fn count_remembered(store: &mut TestStore, messages: &[Message]) -> usize {
    let is_remembered = |message: &&Message| {
        let mut slot = message.header().slot();
        slot.seq = nuhaven_proto::types::Seq::new(slot.seq.roster_version(), slot.seq.incarnation() + 1, 0);
        let content = message.to_content();
        let copy = nuhaven_proto::message::Draft { slot, content, ..Default::default() };
        let copy = copy.sign(&nuhaven_proto::keys::NodeKey::from_seed([1; 32])).unwrap();
        let mut candidates = store.writer.list_pruned_updates(copy.header()).into_iter();
        candidates.any(|(reference, _)| reference == message.header().reference())
    };
    messages.iter().filter(is_remembered).count()
}

#[test]
fn sender_gets_the_share_that_the_others_leave_and_a_flood_takes_only_its_own() {
    let (disk, chain) = (MemoryFileSystem::default(), create_chain(0, 0..400, 10));
    let mut store = try_open_store(&disk, 1).unwrap();
    store.deliver_messages(&chain);
    (1..50).for_each(|sender| store.deliver_messages(&create_chain(sender, 0..1, 10)));
    store.deliver_messages(&create_chain(50, 0..8000, 1000));
    assert!(store.reader.get_oldest_cursor().position() > 3000, "precondition: the flood exceeds the budget");
    assert!(disk.get_used_bytes() <= MAX_BYTES);
    assert_eq!(count_remembered(&mut store, &chain), chain.len());
    assert_eq!(count_remembered(&mut try_open_store(&disk, 2).unwrap(), &chain), chain.len());
}

#[test]
fn power_loss_at_any_step_of_pruning_forgets_no_update() {
    let (original, chain) = (MemoryFileSystem::default(), create_chain(0, 0..200, 4000));
    let mut store = try_open_store(&original, 1).unwrap();
    store.deliver_messages(&chain);
    drop(store);
    let later_messages = create_chain(1, 0..70, 60_000);
    for operation_count in (0..).step_by(3) {
        let disk = original.take_snapshot();
        let mut store = try_open_store(&disk, 2).unwrap();
        disk.set_operation_limit(Some(operation_count));
        for message in &later_messages {
            store.writer.append(Record::Message(message));
            store.writer.append(Record::Delivery(message.header(), &DeliveryNotes::default()));
        }
        store.writer.start_sync();
        let is_finished = store.flusher.flush_batches().is_ok();
        disk.lose_power(operation_count);
        disk.set_operation_limit(None);
        let mut store = try_open_store(&disk, 3).unwrap();
        let pruned_count = chain.len().min(store.reader.get_oldest_cursor().position() as usize);
        assert_eq!(
            count_remembered(&mut store, &chain[..pruned_count]),
            pruned_count,
            "operation_count {operation_count}"
        );
        if is_finished {
            assert_eq!(pruned_count, chain.len(), "precondition: the flush prunes the chain");
            assert!(disk.list_files().unwrap().keys().any(|file| matches!(file, FileId::Snapshot(_))));
            return;
        }
    }
}

#[test]
fn lowered_limit_replaces_the_snapshot_instead_of_pruning_every_delivery() {
    let config = Config { max_bytes: 8 * MAX_BYTES, segment_size: MAX_BYTES / 16, ..Config::new(1) };
    let disk = MemoryFileSystem::default();
    let mut store = TestStore::try_open(disk.clone(), config).unwrap();
    (0..12).for_each(|sender| store.deliver_messages(&create_chain(sender, 0..1000, 10)));
    store.deliver_messages(&create_chain(12, 0..2400, 16_000));
    assert!(store.reader.get_oldest_cursor().position() > 12_000, "precondition: the small updates are pruned");
    drop(store);
    disk.set_capacity(Some(disk.get_used_bytes()));
    for nonce in [2, 3] {
        let store = try_open_store(&disk, nonce).unwrap();
        let retained_count = store.reader.get_end_cursor().position() - store.reader.get_oldest_cursor().position();
        assert!(disk.get_used_bytes() <= MAX_BYTES, "{:?}", disk.list_files());
        assert!(retained_count * 16_000 > MAX_BYTES / 4, "{retained_count} deliveries: {:?}", disk.list_files());
    }
}

#[test]
#[should_panic(expected = "known issue N27")]
fn known_issue_n27_limit_near_the_old_segment_size_prunes_every_delivery() {
    let disk = MemoryFileSystem::default();
    let mut store = TestStore::try_open(disk.clone(), Config { segment_size: MAX_BYTES, ..Config::new(1) }).unwrap();
    store.deliver_messages(&create_chain(0, 0..990, 16_000));
    drop(store);
    let reader = try_open_store(&disk, 2).unwrap().reader;
    assert_eq!(reader.get_end_cursor().position(), 990, "precondition: the deliveries are durable");
    assert_ne!(reader.get_oldest_cursor().position(), 990, "known issue N27");
}

/// The new limit is six of the old segments, and the undelivered messages take less than a third of it.
#[test]
#[should_panic(expected = "known issue N27")]
fn known_issue_n27_limit_of_six_old_segments_prunes_every_delivery_beside_undelivered_messages() {
    let disk = MemoryFileSystem::default().with_sector_size(4096);
    let mut store = TestStore::try_open(disk.clone(), Config { max_bytes: 48 << 20, ..Config::new(1) }).unwrap();
    store.deliver_messages(&create_chain(0, 0..27_594, 1000));
    create_chain(1, 0..250, 20_000).iter().for_each(|message| store.commit_records(&[Record::Message(message)]));
    drop(store);
    let reader = TestStore::try_open(disk, Config { max_bytes: 18 << 20, ..Config::new(2) }).unwrap().reader;
    assert_eq!(reader.get_end_cursor().position(), 27_594, "precondition: the deliveries are durable");
    assert_ne!(reader.get_oldest_cursor().position(), 27_594, "known issue N27");
}

#[test]
fn lowered_limit_prunes_no_delivery_for_the_updates_that_it_forgets() {
    let config = Config { max_bytes: 8 * MAX_BYTES, max_age: std::time::Duration::from_secs(60), ..Config::new(1) };
    let disk = MemoryFileSystem::default();
    let mut store = TestStore::try_open(disk.clone(), config).unwrap();
    (0..12).for_each(|sender| store.deliver_messages(&create_chain(sender, 0..1000, 10)));
    (0..8).for_each(|_| store.advance_minutes(1).unwrap());
    store.deliver_messages(&create_chain(12, 0..20, 16_000));
    assert_eq!(store.reader.get_oldest_cursor().position(), 12_000, "precondition: the small updates are pruned");
    drop(store);
    for nonce in [2, 3] {
        let mut store = try_open_store(&disk, nonce).unwrap();
        store.deliver_messages(&create_chain(12 + nonce as u16, 0..1, 10));
        store.advance_minutes(1).unwrap();
        assert_eq!(store.reader.get_oldest_cursor().position(), 12_000, "{:?}", disk.list_files());
        assert!(disk.get_used_bytes() <= MAX_BYTES, "{:?}", disk.list_files());
    }
}

const SCAN_MESSAGE_COUNT: usize = 600;

/// Returns a restarted store with `chain` in its first segment. Each read advances the clock of the disk by 1 µs.
fn open_store_with_chain(chain: &[Message], config: Config) -> (MemoryFileSystem, TestStore) {
    let disk = MemoryFileSystem::default().with_read_time(std::time::Duration::from_micros(1));
    let config = Config { scrub_bytes_per_second: 1, ..config };
    TestStore::try_open(disk.clone(), config.clone()).unwrap().deliver_messages(chain);
    (disk.clone(), TestStore::try_open(disk, Config { nonce: 2, ..config }).unwrap())
}

/// Runs `step` until the first segment is pruned, and returns the most reads of one step.
fn count_max_step_reads(disk: &MemoryFileSystem, store: &mut TestStore, mut step: impl FnMut(&mut TestStore)) -> usize {
    let mut max_read_count = 0;
    for _ in 0..10_000 {
        let start_time = disk.read_clock();
        step(store);
        max_read_count = max_read_count.max((disk.read_clock() - start_time).as_micros() as usize);
        if store.reader.get_oldest_cursor().position() > 0 {
            return max_read_count;
        }
    }
    panic!("the first segment is not pruned");
}

#[test]
fn pruning_by_age_reads_the_headers_in_bounded_steps() {
    let chain = create_chain(0, 0..SCAN_MESSAGE_COUNT as u32, 5000);
    let config = Config { max_age: std::time::Duration::from_mins(8), ..Config::new(1) };
    let (disk, mut store) = open_store_with_chain(&chain, config);
    let read_count = count_max_step_reads(&disk, &mut store, |store| store.run_maintenance_pass().unwrap());
    assert!(read_count < SCAN_MESSAGE_COUNT / 2, "one step has {read_count} reads");
    assert_eq!(count_remembered(&mut store, &chain), chain.len());
}

/// Returns the most reads of one step, in which `sync_count` syncs precede a maintenance pass.
fn count_reads_of_pruning_by_size(sync_count: u32) -> usize {
    let chain = create_chain(0, 0..SCAN_MESSAGE_COUNT as u32, 5000);
    let (disk, mut store) = open_store_with_chain(&chain, Config { max_bytes: 64 << 20, ..Config::new(1) });
    let mut indexes = (0..).step_by(sync_count as usize);
    let read_count = count_max_step_reads(&disk, &mut store, |store| {
        let index = indexes.next().unwrap();
        store.deliver_messages(&create_chain(1, index..index + sync_count, 60_000));
        store.run_maintenance_pass().unwrap();
    });
    assert_eq!(count_remembered(&mut store, &chain), chain.len());
    read_count
}

#[test]
fn pruning_by_size_reads_the_headers_in_bounded_steps() {
    let read_count = count_reads_of_pruning_by_size(1);
    assert!(read_count < SCAN_MESSAGE_COUNT / 2, "one step has {read_count} reads");
}

#[test]
#[should_panic(expected = "known issue N33")]
fn known_issue_n33_writes_that_overtake_the_scan_wait_for_its_remaining_reads() {
    let read_count = count_reads_of_pruning_by_size(40);
    assert!(read_count < SCAN_MESSAGE_COUNT / 2, "known issue N33: one step has {read_count} reads");
}
