//! A data directory of the present or an earlier format, with edited, truncated and missing files. Every CRC matches, so edits
//! reach the record parsers.
#![no_main]

use std::path::Path;
use std::sync::LazyLock;
use std::time::Duration;

use arbitrary::Arbitrary;
use bytes::Bytes;
use nuhaven_fuzz::{ROSTERS, sign_message};
use nuhaven_proto::keys::NodeKey;
use nuhaven_proto::message::{CarrierDraft, Evidence};
use nuhaven_proto::storage::{DeliveryNotes, EntryKey, Gap, Lookup, Record, SavedKey, Storage};
use nuhaven_proto::types::{MemberId, MessageRef, Now, Seq, Slot, Votes};
use nuhaven_store::{
    Config, Direction, DiskFileSystem, EntryBody, FileSystem, Filter, MemoryFileSystem, ReadOptions, StoreError,
};

#[derive(Arbitrary, Debug)]
enum Edit<'a> {
    Overwrite { offset: u16, bytes: &'a [u8] },
    Truncate { size: u16 },
    Remove,
}

static DIRECTORIES: LazyLock<[MemoryFileSystem; 3]> = LazyLock::new(|| {
    let file_system = MemoryFileSystem::default();
    append_chain(&file_system, MemberId(0), 24).unwrap();
    [file_system, load_fixture("format-1"), load_fixture("format-5-pruned")]
});

fn load_fixture(name: &str) -> MemoryFileSystem {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../crates/nuhaven-store/tests").join(name);
    let (source, copy) = (DiskFileSystem::open_read_only(&directory).unwrap(), MemoryFileSystem::default());
    for (file, size) in source.list_files().unwrap() {
        copy.write_chunks(file, 0, &[source.read_range(file, 0..size).unwrap()]).unwrap();
    }
    copy
}

fn create_config() -> Config {
    Config { segment_size: 4096, min_snapshot_change_count: 0, ..Config::new(1) }
}

/// Appends every kind of record, and leaves the last message undelivered.
fn append_chain(file_system: &MemoryFileSystem, sender: MemberId, message_count: u32) -> Result<(), StoreError> {
    let (mut writer, mut flusher, ..) = nuhaven_store::open(file_system.clone(), create_config())?;
    let slot = Slot { sender, seq: Seq::new(1, 2, 0) };
    let [first, second] = [0, 1].map(|tag| sign_message(slot, None, Vec::new(), tag).unwrap().header().clone());
    writer.append(Record::Evidence(&Evidence { first, second }));
    writer.append(Record::Roster(&ROSTERS.current().encode()));
    writer.append(Record::EchoFloor(slot));
    writer.append(Record::UpdateGap(Gap {
        first_index: 0,
        last: Slot { sender, seq: Seq::new(1, 0, 5) },
        last_id: None,
    }));
    writer.append(Record::LegacyOutboxImported);
    writer.append(Record::Gap(Gap { first_index: 0, last: Slot { sender, seq: Seq::new(1, 1, 5) }, last_id: None }));
    writer.append(Record::Votes(MessageRef { slot: slot.with_index(1000), ..MessageRef::default() }, Votes::READY));
    let mut prev = None;
    for index in 0..message_count {
        let message = sign_message(slot.with_index(index), prev, Vec::new(), index as u8).unwrap();
        prev = Some(message.header().reference());
        writer.append(Record::Message(&message));
        writer.append(Record::Votes(message.header().reference(), Votes::ECHO));
        if index + 1 < message_count {
            let seq = Seq::new(1, Seq::MIN_TERM, index);
            let prev = index
                .checked_sub(1)
                .map(|index| MessageRef { slot: Slot { sender, seq }.with_index(index), ..MessageRef::default() });
            let carrier = CarrierDraft { seq, prev, is_renumbered: false, original: &message };
            let carrier = carrier.sign(&NodeKey::from_seed([1; 32])).unwrap();
            writer.append(Record::Message(&carrier));
            let headers = [message.header(), carrier.header()];
            for (offset, is_repeat) in [(0, false), (1, true)] {
                let notes = DeliveryNotes { is_repeat, ..DeliveryNotes::default() };
                writer.append(Record::Delivery(headers[(index as usize + offset) % 2], &notes));
            }
        }
        let key = EntryKey { kind: 1, number: u64::from(index % 3) };
        writer.append(Record::Entry(key, Some(b"entry")));
        writer.append(Record::Blob(key, Some(b"blob")));
        writer.append(Record::SavedKey(SavedKey::from_reference(
            message.header().key_hash(),
            message.header().reference(),
        )));
        writer.start_sync();
        flusher.flush_batches()?;
        flusher.run_maintenance(Now::default())?;
    }
    Ok(())
}

fn read_and_prune(file_system: &MemoryFileSystem) -> Result<(), Box<dyn std::error::Error>> {
    let config = Config { max_age: Duration::ZERO, ..create_config() };
    let (mut writer, mut flusher, reader, recovered) = nuhaven_store::open(file_system.clone(), config)?;
    recovered.blob_keys.into_iter().for_each(|key| drop(writer.read_blob(key)));
    let filter = Filter { senders: vec![MemberId(0)], since_micros: Some(0), ..Filter::default() };
    let range = reader.get_oldest_cursor()..reader.get_end_cursor();
    let _ = reader.search_entries(range, &filter, Direction::Backward, ReadOptions::default());
    for entry in reader.read_entries(reader.get_oldest_cursor(), ReadOptions::default())? {
        if let EntryBody::Delivery(delivery) = entry.body {
            let header = delivery.header;
            writer.read_message(header.origin());
            let _ = writer.try_look_up(Lookup::Update(header.origin()));
            writer.find_saved_key(header.key_hash());
            reader.find_origin(header.slot())?;
            writer.find_by_key(header.slot().sender, header.key_hash());
            reader.read_by_id(header.origin().id, true)?;
            reader.list_copy_ids(header.id())?;
            let _ = reader.find_resume_cursor(&[header.slot()]);
        }
    }
    for seconds in 1..4 {
        flusher.run_maintenance(Now { monotonic: Duration::from_secs(seconds), unix_micros: 0 })?;
        writer.get_key_horizon_micros(0);
    }
    Ok(())
}

libfuzzer_sys::fuzz_target!(|input: (u8, Vec<(u8, Edit)>)| {
    let (directory_index, edits) = input;
    let file_system = DIRECTORIES[usize::from(directory_index) % DIRECTORIES.len()].take_snapshot();
    let files: Vec<_> = file_system.list_files().unwrap().into_iter().collect();
    for (file_index, edit) in edits {
        let (file, file_size) = files[usize::from(file_index) % files.len()];
        let _ = match edit {
            Edit::Overwrite { offset, bytes } => {
                file_system.write_chunks(file, u64::from(offset) % (file_size + 1), &[Bytes::copy_from_slice(bytes)])
            }
            Edit::Truncate { size } => file_system.truncate_file(file, size.into()),
            Edit::Remove => file_system.remove_file(file),
        };
    }
    let _ = nuhaven_store::verify(file_system.clone());
    let _ = read_and_prune(&file_system);
    let _ = append_chain(&file_system, MemberId(1), 2);
});
