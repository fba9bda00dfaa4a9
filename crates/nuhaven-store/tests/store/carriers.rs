//! Records that a carrier has delivered, and slots that yield no record.

use nuhaven_proto::message::Message;
use nuhaven_proto::recorded::FirstPrior;
use nuhaven_proto::storage::{DeliveryNotes, Gap, Lookup, Record, Storage};
use nuhaven_proto::types::{MemberId, MessageId, Seq, Slot};
use nuhaven_store::*;

use crate::support::*;

/// Delivers original 0, and then carriers of the originals 0 to 2, of which the first is a repeat, and original 1 as a repeat.
fn write_log(disk: &MemoryFileSystem) -> (TestStore, Vec<Message>, Vec<Message>) {
    let (mut store, originals) = (TestStore::open(disk, 1), create_chain(0, 0..3, 5000));
    let carriers = Vec::from_iter((0..).zip(&originals).map(|(index, original)| create_carrier(index, original)));
    for (message, is_repeat) in [
        (&originals[0], false),
        (&carriers[0], true),
        (&carriers[1], false),
        (&carriers[2], false),
        (&originals[1], true),
    ] {
        let notes = DeliveryNotes { is_repeat, ..DeliveryNotes::default() };
        store.commit_records(&[Record::Message(message), Record::Delivery(message.header(), &notes)]);
    }
    (store, originals, carriers)
}

#[test]
fn clients_see_each_update_once_under_its_original() {
    let disk = MemoryFileSystem::default();
    let (store, originals, carriers) = write_log(&disk);
    for store in [store, TestStore::open(&disk.take_snapshot(), 2)] {
        let (reader, origins) =
            (&store.reader, Vec::from_iter(originals.iter().map(|message| message.header().reference())));
        let expected = [&originals[0], &carriers[1], &carriers[2]].map(|message| message.header().id());
        assert_eq!(list_ids(&store.read_all_entries().unwrap()), expected);
        assert_eq!(store.search_ids(&Filter { senders: vec![MemberId(0)], ..Filter::default() }), expected);
        for (origin, position) in origins.iter().zip([0, 2, 3]) {
            assert_eq!(reader.find_by_id(origin.id).unwrap(), Some(*origin));
            assert_eq!(reader.find_position(origin.slot).unwrap(), Some(position));
        }
        assert_eq!(reader.find_by_id(carriers[1].header().id()).unwrap(), None);
        assert_eq!(reader.get_end_frontier().1, [origins[2].slot]);
        assert_eq!(reader.read_segment_frontier(3).unwrap(), [origins[1].slot]);
        assert_eq!(
            origins
                .iter()
                .map(|origin| reader.find_resume_cursor(&[origin.slot]).unwrap().position())
                .collect::<Vec<_>>(),
            [2, 3, 5]
        );

        let (mut positions, mut repeat_count) = (0..5, 0);
        while !positions.is_empty() {
            repeat_count += reader.count_repeats(&mut positions).unwrap();
        }
        assert_eq!(repeat_count, 2);
        let chains = reader.list_update_chains(MemberId(0));
        assert_eq!((chains.len(), chains[0].last), (1, origins[2].slot));
        assert_eq!(chains[0].first_prior, FirstPrior::Update(Seq::new(1, 0, 3)));
    }
}

#[test]
fn gap_over_slots_shows_only_the_updates_that_no_carrier_has_recorded() {
    let (disk, originals, notes) = (MemoryFileSystem::default(), create_chain(0, 0..3, 10), DeliveryNotes::default());
    let carriers = Vec::from_iter((0..).zip(&originals).map(|(index, original)| create_carrier(index, original)));
    let [hidden, clipped] =
        [(0, 1), (2, 5)].map(|(first_index, last)| Gap { first_index, last: create_slot(0, last), last_id: None });
    let mut store = TestStore::open(&disk, 1);
    store.deliver_messages(&carriers[..2]);
    store.commit_records(&[
        Record::Gap(hidden),
        Record::Message(&carriers[2]),
        Record::Delivery(carriers[2].header(), &notes),
        Record::Gap(clipped),
    ]);
    let mut store = TestStore::open(&disk, 2);
    let gaps = store.read_all_entries().unwrap().into_iter().filter(|entry| matches!(entry.body, EntryBody::Gap(_)));
    assert!(gaps.map(|entry| entry.body).eq([EntryBody::Gap(Gap { first_index: 3, ..clipped })]));
    assert_eq!(store.writer.list_dropped_indexes(create_slot(0, 0)), [0..0, 0..6]);
}

#[test]
fn cursor_stays_valid_while_only_repeats_after_it_are_pruned() {
    let disk = MemoryFileSystem::default();
    let cursors = [3, 4].map(|position| write_log(&disk.take_snapshot()).0.reader.get_cursor(position));
    drop(write_log(&disk));
    let config = Config { max_age: std::time::Duration::from_mins(1), ..Config::new(2) };
    TestStore::try_open(disk.clone(), config).unwrap().advance_minutes(5).unwrap();
    let mut store = TestStore::open(&disk, 3);
    store.deliver_messages(&create_chain(1, 0..1, 10));
    let (reader, oldest_cursor) = (&store.reader, store.reader.get_oldest_cursor());
    assert_eq!(oldest_cursor.position(), 5, "precondition: the log is pruned");
    assert!(matches!(reader.parse_cursor(&cursors[0].to_string()), Err(ReadError::Pruned { .. })));
    assert_eq!(reader.parse_cursor(&cursors[1].to_string()).unwrap(), oldest_cursor);
    assert_eq!(reader.read_entries(cursors[1], ReadOptions::default()).unwrap().len(), 1);
}

#[test]
fn origins_of_carriers_outlive_pruning() {
    let disk = MemoryFileSystem::default();
    let (store, originals, carriers) = write_log(&disk);
    let list_origins = |store: &TestStore| {
        Vec::from_iter(carriers.iter().map(|carrier| store.reader.find_origin(carrier.header().slot()).unwrap()))
    };
    let expected = Vec::from_iter(originals.iter().map(|original| Some(original.header().slot())));
    assert_eq!(list_origins(&store), expected);
    drop(store);
    let mut store = TestStore::try_open(disk.clone(), Config { max_bytes: MIN_MAX_BYTES, ..Config::new(2) }).unwrap();
    store.deliver_messages(&create_chain(1, 0..100, 3000));
    let store = TestStore::open(&disk, 3);
    assert_eq!(list_origins(&store), expected);
    assert_eq!(store.reader.get_pruned_frontier().1[0], expected[2].unwrap());
}

#[test]
fn damaged_carrier_is_repaired_by_its_slot_or_becomes_a_gap_over_its_update() {
    let disk = MemoryFileSystem::default();
    let (_, originals, carriers) = write_log(&disk);
    for carrier in &carriers[..2] {
        let signature = carrier.header().signature();
        let find_signature = |(file, content): (FileId, bytes::Bytes)| {
            Some((file, content.windows(64).position(|bytes| bytes == signature)?))
        };
        let (file, offset) = read_files(&disk).into_iter().find_map(find_signature).unwrap();
        disk.flip_bit(file, offset as u64, 0).unwrap();
    }
    let (mut store, damaged) = (TestStore::open(&disk, 2), carriers[1].header().reference());
    assert!(matches!(store.read_all_entries(), Err(ReadError::Damaged(reference)) if reference == damaged));
    assert_eq!(store.writer.take_damaged(), [damaged], "no client reads a repeat");
    store.writer.mark_unrepairable(damaged);
    let gap = Gap { first_index: 1, last: originals[1].header().slot(), last_id: Some(originals[1].header().id()) };
    assert_eq!(store.read_all_entries().unwrap()[1].body, EntryBody::Gap(gap));

    store.commit_records(&Vec::from_iter(carriers.iter().map(Record::Repair)));
    assert_eq!(store.look_up(Lookup::Message(originals[1].header().reference())), Some(originals[1].clone()).into());
    assert_eq!(verify(disk).unwrap().problems, []);
}

/// Every field has its longest encoding.
#[test]
fn largest_entries_fit_their_table() {
    let disk = MemoryFileSystem::default();
    let mut store = TestStore::try_open(disk.clone(), Config { segment_size: 2 << 20, ..Config::new(1) }).unwrap();
    let notes = DeliveryNotes {
        delivered_at_micros: u64::MAX,
        duplicate_of: Some(MessageId([1; 32])),
        unverified_links: u64::MAX,
        ..DeliveryNotes::default()
    };
    for (term, is_carried) in [(u32::MAX - 5, false), (u32::MAX - 3, true)] {
        for index in 0..70 {
            let slot = Slot { sender: MemberId(u16::MAX), seq: Seq::new(Seq::MAX_ROSTER_VERSION, term + 1, index) };
            let mut message = convert_to_format_1(&create_message(slot, index.into(), vec![1; 65_536]));
            if is_carried {
                message = create_carrier(index, &message);
            }
            store.commit_records(&[Record::Message(&message), Record::Delivery(message.header(), &notes)]);
        }
    }
    assert_eq!(TestStore::open(&disk, 2).read_all_entries().unwrap().len(), 140);
}
