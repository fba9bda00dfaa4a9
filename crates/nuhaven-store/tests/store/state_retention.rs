//! The size limit prunes no record that the current state lacks, even on a full disk.

use nuhaven_proto::message::Message;
use nuhaven_proto::storage::Storage;
use nuhaven_proto::types::Now;
use nuhaven_store::*;

use crate::current_state::{create_rosters, read_state, set_subject, sign_update};
use crate::support::{TestStore, create_chain};
use crate::working_space::append_deliveries;

const MAX_BYTES: u64 = 4 << 20;

fn open_with_state(disk: &MemoryFileSystem, config: Config) -> (TestStore, CurrentState) {
    let log = recover_log(disk.clone(), config).unwrap();
    let (writer, flusher, reader, recovered) = log.start(Some(&create_rosters())).unwrap();
    let state = CurrentState::open(&reader, create_rosters());
    (TestStore { writer, flusher, reader, recovered, now: Now::default() }, state)
}

fn deliver_entry(store: &mut TestStore) -> Message {
    let entry = sign_update(1, 0, set_subject("road/9"), 16_000);
    store.deliver_messages(std::slice::from_ref(&entry));
    entry
}

#[test]
fn stalled_state_keeps_its_records_until_the_disk_is_full() {
    let disk = MemoryFileSystem::default();
    let (mut store, state) = open_with_state(&disk, Config { max_bytes: MAX_BYTES, ..Config::new(1) });
    let entry = deliver_entry(&mut store);
    disk.set_capacity(Some(MAX_BYTES + MAX_BYTES / 2));
    let has_failed = create_chain(0, 0..600, 16_000).chunks(10).any(|messages| {
        append_deliveries(&mut store, messages);
        store.writer.start_sync();
        store.flush_all_batches().is_err()
    });
    disk.set_capacity(None);
    assert_eq!(read_state(&state, 0), (vec![entry.header().id()], Vec::new()));
    assert!(has_failed, "precondition: the messages exceed the disk");
}

#[test]
fn lowered_limit_prunes_a_full_disk_after_the_state_has_applied_the_log() {
    let disk = MemoryFileSystem::default();
    let (mut store, state) = open_with_state(&disk, Config::new(1));
    create_chain(0, 0..600, 16_000).chunks(10).for_each(|messages| store.deliver_messages(messages));
    let entry = deliver_entry(&mut store);
    drop((store, state));
    disk.set_capacity(Some(disk.get_used_bytes()));
    let (store, state) =
        open_with_state(&disk, Config { max_bytes: MAX_BYTES, working_bytes: MAX_BYTES, ..Config::new(2) });
    assert_eq!(store.reader.get_oldest_cursor().position(), 601, "the only segment is pruned");
    assert_eq!(read_state(&state, 0), (vec![entry.header().id()], Vec::new()));
}
