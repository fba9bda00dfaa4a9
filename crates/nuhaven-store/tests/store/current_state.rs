//! The current state, against a model, under pruning, power losses and damage.

use std::collections::BTreeMap;

use nuhaven_proto::current_state::{FetchedRange, MissingRange, StateJob, StateStore};
use nuhaven_proto::keys::NodeKey;
use nuhaven_proto::message::{AttributeValues, Content, Message};
use nuhaven_proto::roster::{Budget, Member, Quota, RosterHistory, SignedRoster};
use nuhaven_proto::storage::{DeliveryNotes, Gap, Record, Storage};
use nuhaven_proto::types::{MemberId, MessageId, Seq, Slot};
use nuhaven_store::*;

use crate::support::{TestStore, create_config, create_slot, sign_content};

/// Its reserved rate gives it the minimal limit, so receivers keep 80 entries and 1.25 MiB.
const SMALL_SENDER: u16 = 0;

fn create_rosters() -> RosterHistory {
    let create_member = |index: u8| Member {
        reserved_bytes_per_second: (u16::from(index) == SMALL_SENDER).then_some(1000),
        ..Member::new(
            format!("member-{index}"),
            NodeKey::from_seed([index; 32]).public_keys(),
            vec![format!("member-{index}.invalid:1")],
            Quota::DEFAULT,
        )
    };
    let roster = SignedRoster::create_single_authority([0; 32], (0..4).map(create_member).collect(), Budget::DEFAULT);
    RosterHistory::new(roster.unwrap(), &[]).unwrap()
}

fn open_state(disk: &MemoryFileSystem, nonce: u64) -> (TestStore, CurrentState) {
    let config = Config { max_bytes: 2 << 20, segment_size: 1 << 20, ..create_config(nonce) };
    let store = TestStore::try_open(disk.clone(), config).unwrap();
    let state = CurrentState::open(&store.reader, create_rosters());
    (store, state)
}

/// Its timestamp is `index`.
fn sign_update(sender: u16, index: u32, values: AttributeValues<'_>, payload_size: usize) -> Message {
    let content = Content {
        attributes: values.encode().unwrap(),
        payload: vec![index as u8; payload_size].into(),
        ..Content::default()
    };
    sign_content(create_slot(sender, index), index.into(), content)
}

fn set_subject(subject: &str) -> AttributeValues<'_> {
    AttributeValues { subject: Some(subject), ..AttributeValues::default() }
}

/// Returns the ids of the entries, and the incomplete senders.
fn read_state(state: &CurrentState, unix_micros: u64) -> (Vec<MessageId>, Vec<MemberId>) {
    read_selection(state, state.select_entries(&Filter::default(), unix_micros, false).unwrap())
}

/// Returns what a provisional query shows while the node is behind.
fn read_provisional_ids(state: &CurrentState) -> Vec<MessageId> {
    read_selection(state, state.select_entries(&Filter::default(), 0, true).unwrap()).0
}

fn read_selection(state: &CurrentState, selection: StateSelection) -> (Vec<MessageId>, Vec<MemberId>) {
    let records = state.read_entries(&selection.entries, &Filter::default()).unwrap();
    (records.iter().map(|(_, delivery)| delivery.header.id()).collect(), selection.incomplete_senders)
}

fn list_ids<'a>(messages: impl IntoIterator<Item = &'a Message>) -> Vec<MessageId> {
    messages.into_iter().map(|message| message.header().id()).collect()
}

fn list_state_files(disk: &MemoryFileSystem) -> Vec<(FileId, u64)> {
    disk.list_files().unwrap().into_iter().filter(|(file, _)| matches!(file, FileId::State(_))).collect()
}

fn get_missing_range(state: &CurrentState) -> MissingRange {
    state.apply_log().unwrap();
    EngineStateStore(state.clone(), drop).list_missing_ranges(MemberId(0), 1)[0]
}

/// Like a fetch, it pulls only the messages that the store lacks.
fn create_fetched_range(state: &CurrentState, range: MissingRange, listed: &[Message]) -> FetchedRange {
    let entries = listed.iter().map(|message| message.header().reference()).collect();
    let store = EngineStateStore(state.clone(), drop);
    let messages = listed.iter().filter(|message| !store.contains_entry(message.header().reference()));
    FetchedRange { range, last: range.last, entries, messages: messages.cloned().collect(), is_partial: false }
}

fn apply_fetch(state: &CurrentState, range: MissingRange, messages: &[Message]) {
    state.run_job(StateJob::Apply(vec![create_fetched_range(state, range, messages)]), 0);
}

/// Lists the indexes `first` to `last` of sender 1.
fn apply_prefetch(state: &CurrentState, [first, last]: [u32; 2], messages: &[Message]) {
    let range = MissingRange { first: create_slot(1, first), last: create_slot(1, last).seq, min_end: Seq(0) };
    state.run_job(StateJob::ApplyPrefetched(vec![create_fetched_range(state, range, messages)]), 0);
}

#[test]
fn entries_outlive_pruning_compaction_and_power_losses_inside_writes() {
    let (disk, mut next_indexes, mut model) = (MemoryFileSystem::default(), [0; 4], BTreeMap::new());
    let mut numbers = blake3::Hasher::new().finalize_xof();
    let mut draw_number = |end: u32| {
        let mut bytes = [0; 4];
        numbers.fill(&mut bytes);
        u32::from_le_bytes(bytes) % end
    };
    for round in 0..60 {
        let (mut store, state) = open_state(&disk, round);
        for step in 0..60 {
            // The subjects of the first round are never replaced, so every compaction moves them.
            let (sender, subject) = (1 + draw_number(3) as u16, format!("{}/{}", round.min(1), draw_number(20)));
            let index = next_indexes[usize::from(sender)];
            let expires_micros = (draw_number(4) == 0).then(|| u64::from(index + draw_number(40)));
            let values = AttributeValues { cancel: draw_number(6) == 0, expires_micros, ..set_subject(&subject) };
            let message = sign_update(sender, index, values, draw_number(30_000) as usize);
            store.deliver_messages(std::slice::from_ref(&message));
            next_indexes[usize::from(sender)] += 1;
            model.insert((sender, subject), message);
            if step % 7 == 0 {
                state.apply_log().unwrap();
            }
        }
        let now = u64::from(next_indexes.into_iter().max().unwrap());
        let mut expected =
            Vec::from_iter(model.values().filter(|message| message.header().attribute_values().is_current_at(now)));
        expected.sort_by_key(|message| message.header().slot());
        disk.set_operation_limit(Some(draw_number(5).into()));
        _ = state.sync_files();
        drop((store, state));
        disk.set_operation_limit(None);
        disk.lose_power(round);
        let (store, state) = open_state(&disk, 1000 + round);
        assert_eq!(read_state(&state, now), (list_ids(expected), Vec::new()), "round {round}");
        assert!(round < 4 || store.reader.lacks_history());
    }
    let files = list_state_files(&disk);
    assert!(files[0].0 > FileId::State(1) && files.iter().map(|(_, size)| size).sum::<u64>() < 22 << 20, "{files:?}");
}

#[test]
fn sender_above_its_limit_loses_its_oldest_entries_whenever_the_log_is_applied() {
    for (payload_size, expected_count) in [(10, 80), (65_536, 20)] {
        let create_update =
            |index: u32| sign_update(SMALL_SENDER, index, set_subject(&index.to_string()), payload_size);
        let mut messages = Vec::from_iter((0..100).map(create_update));
        messages.insert(0, sign_update(1, 0, set_subject("0"), 10));
        for batch_size in [1, 13] {
            let (mut store, state) = open_state(&MemoryFileSystem::default(), 0);
            for batch in messages.chunks(batch_size) {
                store.deliver_messages(batch);
                state.apply_log().unwrap();
            }
            let expected = messages[messages.len() - expected_count..].iter().chain(&messages[..1]);
            assert_eq!(read_state(&state, 0), (list_ids(expected), Vec::new()));
        }
    }
}

#[test]
fn fetch_replaces_the_entries_of_a_gap_and_revives_no_later_cancellation() {
    let disk = MemoryFileSystem::default();
    let (mut store, state) = open_state(&disk, 0);
    let [ended_in_gap, unchanged, added, cancelled_later] =
        [0, 1, 5, 6].map(|index| sign_update(1, index, set_subject(&index.to_string()), 10));
    store.deliver_messages(&[ended_in_gap.clone(), unchanged.clone()]);
    store.commit_records(&[Record::Gap(Gap { first_index: 2, last: create_slot(1, 9), last_id: None })]);
    let outdated_range = get_missing_range(&state);
    store.commit_records(&[Record::Gap(Gap { first_index: 10, last: create_slot(1, 19), last_id: None })]);
    apply_fetch(&state, outdated_range, &[]);
    drop((store, state));

    let (mut store, state) = open_state(&disk, 1);
    assert_eq!(read_state(&state, 0), (list_ids([&ended_in_gap, &unchanged]), vec![MemberId(1)]));
    let range = get_missing_range(&state);
    store.deliver_messages(&[sign_update(1, 20, AttributeValues { cancel: true, ..set_subject("6") }, 0)]);
    apply_fetch(&state, range, &[unchanged.clone(), added.clone(), cancelled_later]);
    assert_eq!(read_state(&state, 0), (list_ids([&unchanged, &added]), Vec::new()));
}

#[test]
fn durable_end_excludes_an_unsynced_update_and_a_later_fetch_applies_it() {
    let (mut store, state) = open_state(&MemoryFileSystem::default(), 0);
    let [replaced, replacement] = [0, 10].map(|index| sign_update(1, index, set_subject("road/9"), 10));
    store.deliver_messages(std::slice::from_ref(&replaced));
    store.commit_records(&[Record::Gap(Gap { first_index: 1, last: create_slot(1, 9), last_id: None })]);
    let (range, engine_store) = (get_missing_range(&state), EngineStateStore(state.clone(), drop));
    store.writer.append(Record::Message(&replacement));
    store.writer.append(Record::Delivery(replacement.header(), &DeliveryNotes::default()));
    store.writer.start_sync();
    assert_eq!(engine_store.get_durable_end(MemberId(1)), range.last);

    store.flusher.flush_batches().unwrap();
    assert_eq!(engine_store.get_durable_end(MemberId(1)), create_slot(1, 10).seq);
    apply_fetch(&state, range, &[]);
    assert_eq!(read_state(&state, 0), (list_ids([&replacement]), Vec::new()));
}

#[test]
fn prefetched_entries_hide_the_backlog_and_change_no_complete_answer() {
    let disk = MemoryFileSystem::default();
    let (mut store, state) = open_state(&disk, 0);
    let updates = ["kept", "ended", "replaced", "brief", "replaced", "-ended", "-brief", "added", "-added"];
    let messages = Vec::from_iter(updates.iter().zip(0..).map(|(update, index)| {
        let values = AttributeValues { cancel: update.starts_with('-'), ..set_subject(update.trim_start_matches('-')) };
        sign_update(1, index, values, 10)
    }));
    let select_ids = |indexes: &[usize]| list_ids(indexes.iter().map(|&index| &messages[index]));
    store.deliver_messages(&messages[..3]);
    apply_prefetch(&state, [3, 7], &[messages[4].clone(), messages[7].clone()]);
    assert_eq!(read_provisional_ids(&state), select_ids(&[0, 1, 4, 7]));
    apply_prefetch(&state, [0, 2], &messages[..1]);
    assert_eq!(state.find_by_id(messages[7].header().id()), None);
    assert!(state.read_prefetched_by_id(messages[7].header().id()).unwrap().is_some());
    let complete_answers: [&[usize]; 5] = [&[0, 1, 2, 3], &[0, 1, 3, 4], &[0, 3, 4], &[0, 4], &[0, 4, 7]];
    for (message, expected) in messages[3..].chunks(1).zip(complete_answers) {
        assert_eq!(read_provisional_ids(&state), select_ids(&[0, 4, 7]));
        store.deliver_messages(message);
        assert_eq!(read_state(&state, 0), (select_ids(expected), Vec::new()));
    }
    store.deliver_messages(&messages[8..]);
    assert_eq!(read_provisional_ids(&state), select_ids(&[0, 4]));
    state.apply_log().unwrap();
    assert!(state.read_prefetched_by_id(messages[4].header().id()).unwrap().is_none());
}

#[test]
fn prefetched_entry_outlives_compactions_and_spares_the_pull_after_a_gap() {
    let disk = MemoryFileSystem::default();
    let (mut store, state) = open_state(&disk, 0);
    let [proven, replaced_since] = [3, 4].map(|index| sign_update(1, index, set_subject(&index.to_string()), 10));
    apply_prefetch(&state, [0, 9], &[proven.clone(), replaced_since.clone()]);
    for index in 0..400 {
        store.deliver_messages(&[sign_update(2, index, set_subject("map"), 60_000)]);
        state.apply_log().unwrap();
    }
    store.deliver_messages(&[sign_update(2, 400, AttributeValues { cancel: true, ..set_subject("map") }, 0)]);
    assert!(list_state_files(&disk)[0].0 > FileId::State(0), "precondition: the first file is compacted");
    store.commit_records(&[Record::Gap(Gap { first_index: 0, last: create_slot(1, 9), last_id: None })]);
    let range = get_missing_range(&state);
    state.apply_log().unwrap();
    assert_eq!(read_state(&state, 0), (list_ids([&proven, &replaced_since]), vec![MemberId(1)]));
    assert!(create_fetched_range(&state, range, std::slice::from_ref(&proven)).messages.is_empty());
    apply_fetch(&state, range, std::slice::from_ref(&proven));
    assert_eq!(read_state(&state, 0), (list_ids([&proven]), Vec::new()));
    state.sync_files().unwrap();
    drop((store, state));
    let (_store, state) = open_state(&disk, 1);
    assert_eq!(read_state(&state, 0), (list_ids([&proven]), Vec::new()));
}

#[test]
fn reinstated_sender_has_no_entry_from_before_its_revocation_whenever_the_rosters_arrive() {
    let first = create_rosters().current().clone();
    let revoking = first.create_successor([0; 32], |draft| draft.members[1].is_revoked = true).unwrap();
    let reinstating = revoking.create_successor([0; 32], |draft| {
        (draft.members[1].is_revoked, draft.members[1].keys) = (false, NodeKey::from_seed([9; 32]).public_keys());
    });
    let [first, revoking, reinstating] = [&first, &revoking, &reinstating.unwrap()];
    let set_rosters = |state: &CurrentState, held: &[&SignedRoster]| {
        let mut rosters = RosterHistory::new(first.clone(), &[]).unwrap();
        held.iter().for_each(|&roster| _ = rosters.insert(roster.clone()).unwrap());
        EngineStateStore(state.clone(), drop).set_rosters(&rosters);
    };
    let forged = sign_update(1, 0, set_subject("bridge/2"), 10);
    let content = Content { attributes: set_subject("road/9").encode().unwrap(), ..Content::default() };
    let genuine = sign_content(Slot { sender: MemberId(1), seq: Seq::new(3, 1, 0) }, 1, content);
    let expected = (list_ids([&genuine]), Vec::new());
    let schedules =
        [[vec![], vec![revoking]], [vec![], vec![]], [vec![revoking, reinstating], vec![revoking, reinstating]]];
    for [before_record, after_record] in schedules {
        let disk = MemoryFileSystem::default();
        let (mut store, state) = open_state(&disk, 0);
        set_rosters(&state, &before_record);
        store.deliver_messages(std::slice::from_ref(&forged));
        state.apply_log().unwrap();
        set_rosters(&state, &after_record);
        state.apply_log().unwrap();
        set_rosters(&state, &[revoking, reinstating]);
        store.deliver_messages(std::slice::from_ref(&genuine));
        assert_eq!(read_state(&state, 0), expected);

        // A peer's listing cannot revive it.
        let last = Slot { sender: MemberId(1), seq: Seq::new(3, 1, 5) };
        store.commit_records(&[Record::Gap(Gap { first_index: 1, last, last_id: None })]);
        apply_fetch(&state, get_missing_range(&state), &[forged.clone(), genuine.clone()]);
        assert_eq!(read_state(&state, 0), expected);

        // A restart with a branch of the roster that lacks the revocation must fetch the removed entries.
        state.sync_files().unwrap();
        drop((store, state));
        assert_eq!(read_state(&open_state(&disk, 1).1, 0).1, [MemberId(1)]);
    }

    let (mut store, state) = open_state(&MemoryFileSystem::default(), 0);
    store.deliver_messages(&[forged]);
    EngineStateStore(state.clone(), drop).set_rosters(&RosterHistory::new(reinstating.clone(), &[]).unwrap());
    assert_eq!(read_state(&state, 0).1, [MemberId(1)], "a missing version may be a revocation");
}

#[test]
fn damaged_or_deleted_file_makes_the_state_incomplete_and_never_wrong() {
    let disk = MemoryFileSystem::default();
    let (mut store, state) = open_state(&disk, 0);
    let messages = Vec::from_iter((0..300).map(|index| sign_update(1, index, set_subject(&index.to_string()), 60_000)));
    for message in messages.chunks(1) {
        store.deliver_messages(message);
        state.apply_log().unwrap();
    }
    state.sync_files().unwrap();
    drop((store, state));
    let files = list_state_files(&disk);
    assert_eq!(files.len(), 3);
    for (file, size) in files {
        for offset in [None, Some(0), Some(100), Some(size - 1)] {
            let disk = disk.take_snapshot();
            offset.map_or_else(|| disk.remove_file(file), |offset| disk.flip_bit(file, offset, 0)).unwrap();
            let (_store, state) = open_state(&disk, 1);
            let entries = state.select_entries(&Filter::default(), 0, false).unwrap().entries;
            let result = state.read_entries(&entries, &Filter::default());
            assert!(matches!(result, Ok(_) | Err(ReadError::EntryChanged)), "{file} {offset:?}");
            if !read_state(&state, 0).1.is_empty() {
                let range = get_missing_range(&state);
                apply_fetch(&state, range, &messages[..=range.last.index() as usize]);
            }
            assert_eq!(read_state(&state, 0), (list_ids(&messages), Vec::new()), "{file} {offset:?}");
        }
    }
}

#[test]
fn follower_is_outdated_by_an_update_whose_replaced_entry_is_missing() {
    let (mut store, state) = open_state(&MemoryFileSystem::default(), 0);
    store.commit_records(&[Record::Gap(Gap { first_index: 0, last: create_slot(1, 9), last_id: None })]);
    let (start, range) = (store.reader.get_end_cursor(), get_missing_range(&state));
    store.deliver_messages(&[sign_update(1, 10, set_subject("road/9"), 10)]);
    let middle = store.reader.get_end_cursor();
    let result = state.list_transitions(start..middle, &Filter::default(), 1);
    assert!(matches!(result, Err(ReadError::StateOutdated)), "{result:?}");

    apply_fetch(&state, range, &[]);
    store.deliver_messages(&[sign_update(1, 11, set_subject("road/10"), 10)]);
    assert_eq!(state.list_transitions(middle..store.reader.get_end_cursor(), &Filter::default(), 1).unwrap(), []);
}
