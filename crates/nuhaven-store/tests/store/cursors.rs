//! Cursors and read bounds.

use nuhaven_store::*;

use crate::support::*;

#[test]
fn malformed_cursors_are_rejected() {
    let store = TestStore::open(&MemoryFileSystem::default(), 1);
    let valid = store.reader.get_end_cursor().to_string();
    for text in ["", "latest", &valid[1..], &format!("{valid}0"), &format!("+{}", &valid[1..]), &"é".repeat(16)] {
        let Err(ReadError::MalformedCursor { oldest_cursor }) = store.reader.parse_cursor(text) else {
            panic!("{text:?} is not reported as malformed");
        };
        assert_eq!(oldest_cursor.to_string(), valid);
    }
}

#[test]
fn cursors_of_lost_history_are_rejected() {
    let (disk, messages) = (MemoryFileSystem::default(), create_chain(0, 0..9, 10));
    let is_unknown = |store: &TestStore, cursor: Cursor| {
        matches!(store.reader.parse_cursor(&cursor.to_string()), Err(ReadError::UnknownHistory { .. }))
    };
    let mut store = TestStore::open(&disk, 1);
    store.deliver_messages(&messages[..3]);
    let backup = disk.take_snapshot();
    store.deliver_messages(&messages[3..6]);
    let [first, last_in_backup, first_lost] = [0, 3, 4].map(|position| store.reader.get_cursor(position));

    disk.restore_snapshot(&backup);
    let mut store = TestStore::open(&disk, 2);
    assert!(is_unknown(&store, first_lost));
    store.deliver_messages(&messages[3..]);
    assert!(is_unknown(&store, first_lost));
    assert_eq!(store.reader.read_entries(last_in_backup, ReadOptions::default()).unwrap().len(), 6);

    disk.remove_all_files();
    let mut store = TestStore::open(&disk, 3);
    store.deliver_messages(&messages);
    assert!(is_unknown(&store, first) && is_unknown(&store, last_in_backup));
}

#[test]
fn reads_respect_their_bounds() {
    let disk = MemoryFileSystem::default();
    TestStore::open(&disk, 1).deliver_messages(&create_chain(0, 0..10, 10_000));
    let reader = TestStore::open(&disk, 2).reader;
    for (max_count, max_bytes, with_payload, expected_count) in
        [(3, usize::MAX, true, 3), (99, 25_000, true, 2), (99, 25_000, false, 10), (0, 0, true, 1)]
    {
        let entries = reader
            .read_entries(reader.get_oldest_cursor(), ReadOptions { max_count, max_bytes, with_payload })
            .unwrap();
        assert_eq!(entries.len(), expected_count);
        assert!(
            matches!(&entries[0].body, EntryBody::Delivery(delivery) if delivery.payload.is_some() == with_payload)
        );
    }
}
