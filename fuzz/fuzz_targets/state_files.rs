//! An edited file of the current state. Every CRC matches, so edits reach the parser of the changes.
#![no_main]

use std::sync::LazyLock;

use bytes::Bytes;
use nuhaven_fuzz::ROSTERS;
use nuhaven_proto::keys::NodeKey;
use nuhaven_proto::message::{AttributeValues, Content, Draft};
use nuhaven_proto::storage::{DeliveryNotes, Gap, Record, Storage};
use nuhaven_proto::types::{MemberId, Seq, Slot};
use nuhaven_store::{Config, CurrentState, FileId, FileSystem, Filter, MemoryFileSystem};

const FILE: FileId = FileId::State(0);

static DIRECTORY: LazyLock<MemoryFileSystem> = LazyLock::new(|| {
    let file_system = MemoryFileSystem::default();
    append_updates(&file_system, 1);
    file_system
});

/// Appends a gap, new entries, replacements and a cancellation, and reads the state.
fn append_updates(file_system: &MemoryFileSystem, incarnation: u32) {
    let (mut writer, mut flusher, reader, _) =
        nuhaven_store::open(file_system.clone(), Config::new(incarnation.into())).unwrap();
    let state = CurrentState::open(&reader, ROSTERS.clone());
    let (slot, mut prev) =
        (Slot { sender: MemberId(0), seq: Seq::new(1, Seq::MIN_TERM + 2 * incarnation + 1, 0) }, None);
    writer.append(Record::Gap(Gap { first_index: 0, last: Slot { sender: MemberId(1), ..slot }, last_id: None }));
    for (index, subject) in (0..).zip(["a", "b", "a", "c", "b"]) {
        let values = AttributeValues { subject: Some(subject), cancel: index == 4, ..AttributeValues::default() };
        let content = Content { attributes: values.encode().unwrap(), ..Content::default() };
        let draft = Draft { slot: slot.with_index(index), prev, content, ..Draft::default() };
        let message = draft.sign(&NodeKey::from_seed([1; 32])).unwrap();
        prev = Some(message.header().reference());
        writer.append(Record::Message(&message));
        writer.append(Record::Delivery(message.header(), &DeliveryNotes::default()));
    }
    let _ = state.apply_log();
    let _ =
        state.read_entries(&state.select_entries(&Filter::default(), 0, false).unwrap().entries, &Filter::default());
    writer.start_sync();
    flusher.flush_batches().unwrap();
    // A block with an intact checksum and another format is an error, which leaves the file as it is.
    let _ = state.sync_files();
}

libfuzzer_sys::fuzz_target!(|edits: Vec<(u16, &[u8])>| {
    let file_system = DIRECTORY.take_snapshot();
    let size = file_system.list_files().unwrap()[&FILE];
    for (offset, bytes) in edits {
        file_system.write_chunks(FILE, u64::from(offset) % (size + 1), &[Bytes::copy_from_slice(bytes)]).unwrap();
    }
    append_updates(&file_system, 2);
});
