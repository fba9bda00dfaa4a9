//! Filters, paging in both directions, and threads.

use std::ops::Range;
use std::time::Duration;

use nuhaven_proto::message::{AttributeFilter, AttributeValues, BoundingBox, Circle, Content, Message, Priority};
use nuhaven_proto::storage::{DeliveryNotes, Gap, Record};
use nuhaven_proto::types::{MemberId, MessageId, MessageRef};
use nuhaven_store::*;
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use crate::support::*;

const CONTENT_TYPES: [&str; 7] =
    ["", "text", "text/plain", "Text/PLAIN ; charset=utf-8", "text/csv", "image/png", "*/*"];

fn create_update(sender: u16, index: u32, timestamp_micros: u64, content_type: &str, links: &[MessageRef]) -> Message {
    let content = Content { content_type: content_type.into(), links: links.to_vec(), ..Content::default() };
    sign_content(create_slot(sender, index), timestamp_micros, content)
}

fn deliver_with_notes(store: &mut TestStore, message: &Message, notes: DeliveryNotes) -> MessageRef {
    store.commit_records(&[Record::Message(message), Record::Delivery(message.header(), &notes)]);
    message.header().reference()
}

/// Subjects share prefixes of all sizes, also beyond the indexed 48 bytes.
fn generate_subject(rng: &mut ChaCha8Rng) -> String {
    let prefix = ["", "r", "road/", &"é".repeat(23)].choose(rng).unwrap().to_string();
    (0..rng.random_range(1..4)).fold(prefix, |text, _| text + ["1", "9", "/"].choose(rng).unwrap())
}

/// Returns a longitude and a latitude at or near a city, a corner of a cell, the antimeridian or a pole.
fn generate_point(rng: &mut ChaCha8Rng) -> [f64; 2] {
    let [longitude, latitude] =
        *[[151.2, -33.9], [0.0, 0.0], [180.0, -17.0], [-180.0, -17.0], [9.0, 90.0]].choose(rng).unwrap();
    let [east_offset, north_offset] = [(); 2].map(|()| generate_degrees(rng) * [-1.0, 1.0].choose(rng).unwrap());
    [wrap_longitude(longitude + east_offset), (latitude + north_offset).clamp(-90.0, 90.0)]
}

fn generate_degrees(rng: &mut ChaCha8Rng) -> f64 {
    if rng.random_bool(0.2) { 0.0 } else { 10_f64.powf(rng.random_range(-4.0..2.5)) }
}

fn wrap_longitude(longitude: f64) -> f64 {
    if longitude.abs() > 180.0 { longitude - 360_f64.copysign(longitude) } else { longitude }
}

fn generate_bbox(rng: &mut ChaCha8Rng) -> BoundingBox {
    let [west, south] = generate_point(rng);
    let (east, north) = (wrap_longitude(west + generate_degrees(rng)), (south + generate_degrees(rng)).min(90.0));
    BoundingBox::new(west, south, east, north).unwrap()
}

fn generate_attribute_filter(rng: &mut ChaCha8Rng) -> AttributeFilter {
    let generate_pattern = |rng: &mut ChaCha8Rng| {
        let subject = generate_subject(rng);
        let prefix = &subject[..subject.floor_char_boundary(rng.random_range(0..2 * subject.len()))];
        prefix.to_owned() + ["", "*", "*", "*9"].choose(rng).unwrap()
    };
    let [longitude, latitude] = generate_point(rng);
    AttributeFilter {
        subjects: (0..rng.random_range(0..5_usize).saturating_sub(2)).map(|_| generate_pattern(rng)).collect(),
        min_priority: if rng.random_bool(0.3) { *Priority::ALL.choose(rng).unwrap() } else { Priority::Routine },
        bbox: rng.random_bool(0.4).then(|| generate_bbox(rng)),
        near: rng.random_bool(0.4).then(|| Circle::new(latitude, longitude, 1e5 * generate_degrees(rng)).unwrap()),
    }
}

/// The first third has no attributes. Timestamps mostly ascend, and several share each millisecond.
fn write_random_log(store: &mut TestStore, rng: &mut ChaCha8Rng, entry_count: u64) -> Vec<MessageRef> {
    let (mut next_indexes, mut references) = ([0; 8], Vec::new());
    for position in 0..entry_count {
        let sender = rng.random::<u8>().trailing_zeros().min(7) as u16;
        let index = next_indexes[usize::from(sender)];
        next_indexes[usize::from(sender)] += 1;
        if rng.random_bool(0.01) {
            let gap = Gap { first_index: index, last: create_slot(sender, index), last_id: None };
            store.commit_records(&[Record::Gap(gap)]);
            continue;
        }
        let timestamp = if rng.random_bool(0.95) { position * 300 } else { *[0, u64::MAX].choose(rng).unwrap() };
        let link_count = rng.random_range(0..3);
        let links: Vec<_> = references.sample(rng, link_count).copied().collect();
        let (content_type, subject) = (CONTENT_TYPES.choose(rng).unwrap().to_string(), generate_subject(rng));
        let values = AttributeValues {
            subject: rng.random_bool(0.8).then_some(&subject),
            priority: *Priority::ALL.choose(rng).unwrap(),
            bbox: rng.random_bool(0.9).then(|| generate_bbox(rng)),
            ..AttributeValues::default()
        };
        let attributes = if position < entry_count / 3 { Default::default() } else { values.encode().unwrap() };
        let content = Content { content_type, links, attributes, ..Content::default() };
        let message = sign_content(create_slot(sender, index), timestamp, content);
        let notes = DeliveryNotes { unverified_links: rng.random_bool(0.2).into(), ..DeliveryNotes::default() };
        references.push(deliver_with_notes(store, &message, notes));
    }
    references
}

fn generate_filter(rng: &mut ChaCha8Rng, references: &[MessageRef]) -> Filter {
    let [sender_count, type_count, id_count] =
        [2, 2, 4].map(|skew| rng.random_range(0..=skew + 2usize).saturating_sub(skew));
    let [since_micros, until_micros] =
        [(); 2].map(|()| rng.random_bool(0.3).then(|| rng.random_range(0..references.len() as u64) * 300));
    Filter {
        senders: (0..sender_count).map(|_| MemberId(rng.random_range(0..9))).collect(),
        content_types: [&CONTENT_TYPES[..], &["TEXT/*"]]
            .concat()
            .sample(rng, type_count)
            .map(|&name| name.into())
            .collect(),
        since_micros,
        until_micros,
        cited_ids: references.sample(rng, id_count).map(|reference| reference.id).collect(),
        cited_entry: None,
        attributes: Default::default(),
    }
}

fn check_random_searches(store: &TestStore, rng: &mut ChaCha8Rng, references: &[MessageRef]) {
    let (all_entries, mut match_counts) = (store.read_all_entries().unwrap(), [0; 2]);
    for round in 0..450 {
        let (mut filter, count) =
            (if round < 200 { generate_filter(rng, references) } else { Filter::default() }, all_entries.len());
        if round >= 150 {
            filter.attributes = generate_attribute_filter(rng);
        }
        let Range { start, end } = rng.random_range(0..count / 2)..rng.random_range(count / 2..count + 200).min(count);
        let mut expected: Vec<_> = all_entries[start..end].iter().filter(|entry| filter.matches(&entry.body)).collect();
        let max_bytes = *[1, 2000, 1 << 20].choose(rng).unwrap();
        let options = ReadOptions { max_count: rng.random_range(1..100), max_bytes, with_payload: true };
        for direction in [Direction::Forward, Direction::Backward] {
            let range = store.reader.get_cursor(start as u64)..store.reader.get_cursor(end as u64);
            let actual = store.search_all_pages(range, &filter, direction, options);
            assert!(actual.iter().eq(expected.iter().copied()), "{direction:?} in {start}..{end} with {filter:?}");
            expected.reverse();
        }
        match_counts[usize::from(round >= 150)] += expected.len();
    }
    assert!(match_counts.iter().all(|&count| count > 1000), "{match_counts:?}");
}

#[test]
fn searches_equal_a_scan_with_intact_damaged_missing_and_rebuilt_postings() {
    for segment_size in [MIN_SEGMENT_SIZE, 300_000] {
        let (disk, rng) = (MemoryFileSystem::default(), &mut ChaCha8Rng::seed_from_u64(segment_size));
        let open_store = || TestStore::try_open(disk.clone(), Config { segment_size, ..Config::new(1) }).unwrap();
        let read_postings = || -> Vec<_> {
            read_files(&disk).into_iter().filter(|(file, _)| matches!(file, FileId::Postings(_))).collect()
        };
        let mut store = open_store();
        let references = write_random_log(&mut store, rng, 1000);
        check_random_searches(&store, rng, &references);

        let expected_postings = read_postings();
        for (index, (file, _)) in expected_postings.iter().enumerate() {
            if index % 2 == 0 { disk.remove_file(*file) } else { disk.flip_bit(*file, 1030, 0) }.unwrap();
        }
        let mut store = open_store();
        check_random_searches(&store, rng, &references);
        (0..references.len()).for_each(|_| store.flusher.run_maintenance(store.now).unwrap());
        assert!(expected_postings.len() >= 2 && read_postings() == expected_postings);
    }
}

#[test]
fn filter_fields_have_their_documented_meaning() {
    let mut store = TestStore::open(&MemoryFileSystem::default(), 1);
    let messages: Vec<_> =
        (0..).zip(CONTENT_TYPES).map(|(sender, name)| create_update(sender, 0, sender.into(), name, &[])).collect();
    store.deliver_messages(&messages);
    let by_types =
        |names: &[&str]| Filter { content_types: names.iter().map(|&name| name.into()).collect(), ..Filter::default() };
    let cases: [(Filter, &[usize]); 6] = [
        (by_types(&["TEXT/plain;format=flowed"]), &[2, 3]),
        (by_types(&["text/*"]), &[1, 2, 3, 4]),
        (by_types(&["*/*"]), &[0, 1, 2, 3, 4, 5, 6]),
        (by_types(&["image/png", "text/csv", "text/pla"]), &[4, 5]),
        (Filter { since_micros: Some(2), until_micros: Some(4), ..Filter::default() }, &[2, 3]),
        (Filter { senders: vec![MemberId(3), MemberId(5)], ..by_types(&["text/*"]) }, &[3]),
    ];
    for (filter, indexes) in cases {
        assert!(indexes.iter().map(|index| messages[*index].header().id()).eq(store.search_ids(&filter)), "{filter:?}");
    }
    let gap = EntryBody::Gap(Gap { first_index: 0, last: create_slot(9, 0), last_id: None });
    assert!(by_types(&["image/png"]).matches(&gap));
    assert!(!Filter { senders: vec![MemberId(3)], ..Filter::default() }.matches(&gap));
}

#[test]
fn verified_replies_to_an_original_and_its_alias_are_one_thread() {
    let config = Config { max_age: Duration::from_hours(1), ..create_config(1) };
    let store = &mut TestStore::try_open(MemoryFileSystem::default(), config).unwrap();
    let deliver = |store: &mut TestStore, sender, links: &[MessageRef], duplicate_of, unverified_links| {
        let notes = DeliveryNotes { duplicate_of, unverified_links, ..DeliveryNotes::default() };
        deliver_with_notes(store, &create_update(sender, 0, 0, "", links), notes)
    };
    let original = deliver(store, 0, &[], None, 0);
    let first_reply = deliver(store, 1, &[original], None, 0);
    store.advance_minutes(40).unwrap();
    let alias = deliver(store, 2, &[], Some(original.id), 0);
    let second_reply = deliver(store, 3, &[alias], None, 0);
    deliver(store, 4, &[second_reply, original], None, 0b10);
    let check_thread = |store: &TestStore, expected: &[MessageId]| {
        for id in [original.id, alias.id] {
            let cited_ids = store.reader.list_copy_ids(id).unwrap();
            assert_eq!(cited_ids, [original.id, alias.id]);
            assert_eq!(store.search_ids(&Filter { cited_ids, ..Filter::default() }), expected);
        }
    };
    check_thread(store, &[first_reply.id, second_reply.id]);
    assert_eq!(store.reader.list_copy_ids(first_reply.id).unwrap(), [first_reply.id]);

    store.advance_minutes(30).unwrap();
    check_thread(store, &[second_reply.id]);
    assert_eq!(store.reader.list_copy_ids(first_reply.id).unwrap(), []);
    let slots = [original.slot, alias.slot, create_slot(2, 1)];
    assert_eq!(slots.map(|slot| store.reader.find_position(slot).unwrap()), [None, Some(2), None]);
    assert_eq!(slots.map(|slot| store.reader.contains_slot(slot)), [true, true, false]);
}

#[test]
fn replies_to_a_late_record_include_those_that_precede_it() {
    let store = &mut TestStore::try_open(MemoryFileSystem::default(), create_config(1)).unwrap();
    let late = create_update(0, 0, 0, "", &[]);
    let cited = late.header().reference();
    store.commit_records(&[Record::Gap(Gap { first_index: 0, last: cited.slot, last_id: None })]);
    let notes = DeliveryNotes { unverified_links: 1, ..DeliveryNotes::default() };
    let reply = deliver_with_notes(store, &create_update(1, 0, 0, "", &[cited]), notes);
    deliver_with_notes(store, &create_carrier(0, &late), DeliveryNotes { is_late: true, ..DeliveryNotes::default() });
    let filter = Filter { cited_ids: vec![cited.id], cited_entry: Some(cited), ..Filter::default() };
    assert_eq!(store.search_ids(&filter), [reply.id]);
}

#[test]
fn pruned_start_fails_a_forward_search_and_ends_a_backward_one() {
    let config = Config { max_bytes: MIN_MAX_BYTES, ..Config::new(1) };
    let mut store = TestStore::try_open(MemoryFileSystem::default(), config).unwrap();
    let first_cursor = store.reader.get_oldest_cursor();
    store.deliver_messages(&create_chain(0, 0..100, 1000));
    let (range, options) =
        (first_cursor..store.reader.get_end_cursor(), ReadOptions { max_count: 3, ..Default::default() });
    let filter = Filter { senders: vec![MemberId(0)], ..Filter::default() };
    let result = store.reader.search_entries(range.clone(), &filter, Direction::Forward, options);
    assert!(matches!(result, Err(ReadError::Pruned { .. })));
    let entries = store.search_all_pages(range, &filter, Direction::Backward, options);
    assert!(entries.len() > 3 && entries.into_iter().rev().eq(store.read_all_entries().unwrap()));
    assert_eq!(store.search_all_pages(first_cursor..first_cursor, &filter, Direction::Backward, options), []);
}

#[test]
fn selective_search_reads_in_proportion_to_segments_and_not_to_entries() {
    let disk = MemoryFileSystem::default().with_read_time(Duration::from_secs(1));
    let open_store = || TestStore::try_open(disk.clone(), Config { segment_size: 200_000, ..Config::new(1) }).unwrap();
    let messages = create_chain(0, 0..2000, 0);
    let reply = create_update(1, 0, 5000, "image/png", &[messages[0].header().reference()]);
    open_store().deliver_messages(&[&messages[..1000], std::slice::from_ref(&reply), &messages[1000..]].concat());
    let store = open_store();
    for filter in [
        Filter { senders: vec![MemberId(1)], ..Filter::default() },
        Filter { content_types: vec!["image/*".into()], ..Filter::default() },
        Filter { since_micros: Some(2000), ..Filter::default() },
        Filter { cited_ids: vec![messages[0].header().id()], ..Filter::default() },
    ] {
        let start_time = disk.read_clock();
        assert_eq!(store.search_ids(&filter), [reply.header().id()]);
        let read_count = (disk.read_clock() - start_time).as_secs();
        assert!(read_count <= 5 * store.reader.get_statistics().segment_count, "{read_count} reads for {filter:?}");
    }
}
