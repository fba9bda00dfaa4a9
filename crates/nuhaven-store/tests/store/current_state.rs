//! The current state, against a model, under pruning, power losses and damage.

use std::collections::BTreeMap;

use nuhaven_proto::current_state::{
    Completeness, FetchedRange, MissingRange, StateJob, StateJobResult, StateReply, StateRequest, StateStore,
};
use nuhaven_proto::keys::NodeKey;
use nuhaven_proto::message::{AttributeValues, CarrierDraft, Content, Message};
use nuhaven_proto::roster::{Budget, Member, Quota, Role, RosterHistory, SignedRoster};
use nuhaven_proto::storage::{DeliveryNotes, Gap, Record, Storage};
use nuhaven_proto::types::{MemberId, MessageId, Seq, Slot};
use nuhaven_store::*;

use crate::support::{TestStore, create_config, sign_content};

/// Its reserved rate gives it the minimal limit, so receivers keep 80 entries and 1.25 MiB.
const SMALL_SENDER: u16 = 0;

fn create_slot(sender: u16, index: u32) -> Slot {
    Slot { sender: MemberId(sender), seq: Seq::new(1, Seq::MIN_TERM + 1, index) }
}

pub fn create_rosters() -> RosterHistory {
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
pub fn sign_update(sender: u16, index: u32, values: AttributeValues<'_>, payload_size: usize) -> Message {
    let content = Content {
        attributes: values.encode().unwrap(),
        payload: vec![index as u8; payload_size].into(),
        ..Content::default()
    };
    sign_content(create_slot(sender, index), index.into(), content)
}

pub fn set_subject(subject: &str) -> AttributeValues<'_> {
    AttributeValues { subject: Some(subject), ..AttributeValues::default() }
}

/// Returns the ids of the entries, and the senders whose fetch an answer waits for. Asserts that no sender is partial.
pub fn read_state(state: &CurrentState, unix_micros: u64) -> (Vec<MessageId>, Vec<MemberId>) {
    let selection = select_state(state, unix_micros, false);
    assert_eq!(selection.partial_senders, [], "partial_senders");
    (read_ids(state, &selection), selection.incomplete_senders)
}

/// Returns the ids of the entries, and the senders that an answer names. Asserts that it waits for no fetch.
fn read_partial_state(state: &CurrentState, unix_micros: u64) -> (Vec<MessageId>, Vec<MemberId>) {
    let selection = select_state(state, unix_micros, false);
    assert_eq!(selection.incomplete_senders, [], "incomplete_senders");
    (read_ids(state, &selection), selection.partial_senders)
}

/// Returns what a provisional query shows while the node is behind.
fn read_provisional_ids(state: &CurrentState) -> Vec<MessageId> {
    read_ids(state, &select_state(state, 0, true))
}

fn select_state(state: &CurrentState, unix_micros: u64, is_provisional: bool) -> StateSelection {
    state.apply_log().unwrap();
    state.select_entries(&Filter::default(), unix_micros, is_provisional).unwrap()
}

fn read_ids(state: &CurrentState, selection: &StateSelection) -> Vec<MessageId> {
    let records = state.read_entries(&selection.entries, &Filter::default()).unwrap();
    records.iter().map(|(_, delivery)| delivery.header.id()).collect()
}

fn deliver_with_notes(store: &mut TestStore, message: &Message, notes: DeliveryNotes) {
    store.commit_records(&[Record::Message(message), Record::Delivery(message.header(), &notes)]);
}

fn append_gap(store: &mut TestStore, first_index: u32, last: Slot) {
    store.commit_records(&[Record::Gap(Gap { first_index, last, last_id: None })]);
}

fn list_ids<'a>(messages: impl IntoIterator<Item = &'a Message>) -> Vec<MessageId> {
    messages.into_iter().map(|message| message.header().id()).collect()
}

fn list_state_files(disk: &MemoryFileSystem) -> Vec<(FileId, u64)> {
    disk.list_files().unwrap().into_iter().filter(|(file, _)| matches!(file, FileId::State(_))).collect()
}

fn get_missing_range(state: &CurrentState) -> MissingRange {
    state.apply_log().unwrap();
    let store = EngineStateStore(state.clone(), drop);
    [Completeness::Missing, Completeness::Partial]
        .map(|completeness| store.list_ranges(completeness, MemberId(0), 1))
        .concat()[0]
}

/// Like a fetch, it pulls only the messages that the store lacks.
fn create_fetched_range(state: &CurrentState, range: MissingRange, listed: &[Message]) -> FetchedRange {
    let entries = listed.iter().map(|message| message.header().reference()).collect();
    let store = EngineStateStore(state.clone(), drop);
    let messages = listed.iter().filter(|message| !store.contains_entry(message.header().reference()));
    FetchedRange {
        range,
        last: range.last,
        entries,
        messages: messages.cloned().collect(),
        is_partial: false,
        absent_until_micros: 0,
    }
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
fn sender_above_its_ceiling_is_named_and_loses_no_stored_entry() {
    for (payload_size, expected_count) in [(10, 80), (65_536, 20)] {
        let create_update =
            |index: u32| sign_update(SMALL_SENDER, index, set_subject(&index.to_string()), payload_size);
        let mut messages = Vec::from_iter((0..100).map(create_update));
        messages.insert(0, sign_update(1, 0, set_subject("0"), 10));
        for batch_size in [1, 13] {
            let disk = MemoryFileSystem::default();
            let (mut store, state) = open_state(&disk, 0);
            for batch in messages.chunks(batch_size) {
                store.deliver_messages(batch);
                state.apply_log().unwrap();
            }
            state.sync_files().unwrap();
            drop((store, state));
            let (_store, state) = open_state(&disk, 1);
            let expected = messages[1..=expected_count].iter().chain(&messages[..1]);
            assert_eq!(read_partial_state(&state, 0), (list_ids(expected), vec![MemberId(SMALL_SENDER)]));
            assert!(!state.is_fetching());
        }
    }
}

#[test]
fn ceiling_follows_the_largest_share_since_the_last_revocation() {
    let first = create_rosters().current().clone();
    let lowering = first.create_successor([0; 32], |draft| draft.members[1].reserved_bytes_per_second = Some(1000));
    let lowering = lowering.unwrap();
    let revoking = lowering.create_successor([0; 32], |draft| draft.members[1].is_revoked = true).unwrap();
    let reinstating = revoking.create_successor([0; 32], |draft| {
        (draft.members[1].is_revoked, draft.members[1].keys) = (false, NodeKey::from_seed([9; 32]).public_keys());
    });
    let (mut store, state) = open_state(&MemoryFileSystem::default(), 0);
    let mut rosters = create_rosters();
    for (added, expected_count) in [(vec![lowering], 100), (vec![revoking, reinstating.unwrap()], 80)] {
        added.into_iter().for_each(|roster| _ = rosters.insert(roster).unwrap());
        EngineStateStore(state.clone(), drop).set_rosters(&rosters);
        for index in 0..100 {
            let slot = Slot { sender: MemberId(1), seq: Seq::new(rosters.current_version(), Seq::MIN_TERM + 1, index) };
            let attributes = set_subject(&index.to_string()).encode().unwrap();
            store.deliver_messages(&[sign_content(slot, 0, Content { attributes, ..Content::default() })]);
        }
        let (ids, partial_senders) = read_partial_state(&state, 0);
        assert_eq!((ids.len(), partial_senders.is_empty()), (expected_count, expected_count == 100));
    }
}

#[test]
fn entry_is_deleted_only_at_the_ceiling_and_if_it_has_expired_by_two_clocks() {
    // The last two values say whether the entry with the earliest expiry remains, and whether the update is refused.
    let cases = [
        (79, 1000, 1000, true, false),
        (80, 1000, 0, true, true),
        (80, 1, 1000, true, true),
        (80, 1000, 1000, false, false),
    ];
    for case @ (entry_count, timestamp_micros, delivered_at_micros, is_kept, is_refused) in cases {
        let (mut store, state) = open_state(&MemoryFileSystem::default(), 0);
        let mut expected = Vec::from_iter((0..entry_count).map(|index| {
            let (subject, expires_micros) = (index.to_string(), Some(600 - u64::from(index)));
            sign_update(SMALL_SENDER, index, AttributeValues { expires_micros, ..set_subject(&subject) }, 10)
        }));
        store.deliver_messages(&expected);
        let values = AttributeValues { expires_micros: Some(if is_kept { 500 } else { 2000 }), ..set_subject("later") };
        let content = Content { attributes: values.encode().unwrap(), ..Content::default() };
        let later = sign_content(create_slot(SMALL_SENDER, entry_count), timestamp_micros, content);
        deliver_with_notes(&mut store, &later, DeliveryNotes { delivered_at_micros, ..DeliveryNotes::default() });
        expected.pop_if(|_| !is_kept);
        expected.extend((!is_refused).then_some(later));
        let named_senders = Vec::from_iter((is_refused || !is_kept).then_some(MemberId(SMALL_SENDER)));
        assert_eq!(read_partial_state(&state, 0), (list_ids(&expected), named_senders), "{case:?}");
        assert_eq!(read_partial_state(&state, 1000).1, [], "{case:?}");
    }
}

#[test]
fn refused_entry_names_its_sender_until_its_expiry_across_compactions_and_restarts() {
    let disk = MemoryFileSystem::default();
    let (mut store, state) = open_state(&disk, 0);
    store.deliver_messages(&Vec::from_iter((0..81).map(|index| {
        let subject = index.to_string();
        sign_update(SMALL_SENDER, index, AttributeValues { expires_micros: Some(5000), ..set_subject(&subject) }, 10)
    })));
    for index in 0..500 {
        store.deliver_messages(&[sign_update(1, index, set_subject("map"), 65_536)]);
        state.apply_log().unwrap();
    }
    state.sync_files().unwrap();
    assert!(list_state_files(&disk)[0].0 > FileId::State(0), "precondition: the first file is removed");
    drop((store, state));
    let (_store, state) = open_state(&disk, 1);
    let range = MissingRange { first: create_slot(SMALL_SENDER, 0), last: create_slot(0, 80).seq, min_end: Seq(0) };
    for (unix_micros, expected) in [(4999, Completeness::Partial), (5000, Completeness::Complete)] {
        assert_eq!(read_partial_state(&state, unix_micros).1.is_empty(), expected == Completeness::Complete);
        let job = StateJob::Answer(StateRequest::List(vec![range], Some(unix_micros)));
        let StateJobResult::Answered(Some(StateReply::Listings(listings, absent_until_micros))) =
            state.run_job(job, 9000)
        else {
            panic!("expected listings");
        };
        assert_eq!(listings[0].as_ref().unwrap().completeness, expected);
        assert!(expected == Completeness::Partial || absent_until_micros == Some(5000), "{absent_until_micros:?}");
    }
}

#[test]
fn partial_fetch_replaces_an_expired_entry_at_the_ceiling() {
    let (mut store, state) = open_state(&MemoryFileSystem::default(), 0);
    store.deliver_messages(&Vec::from_iter((0..80).map(|index| {
        let subject = index.to_string();
        sign_update(SMALL_SENDER, index, AttributeValues { expires_micros: Some(500), ..set_subject(&subject) }, 10)
    })));
    let added = sign_update(SMALL_SENDER, 1000, set_subject("added"), 10);
    append_gap(&mut store, 80, added.header().slot());
    let fetched = create_fetched_range(&state, get_missing_range(&state), std::slice::from_ref(&added));
    state.run_job(StateJob::Apply(vec![FetchedRange { is_partial: true, ..fetched }]), 1000);
    assert_eq!(read_partial_state(&state, 1000), (list_ids([&added]), vec![MemberId(SMALL_SENDER)]));
}

#[test]
fn listing_omits_the_entries_that_have_expired_by_three_clocks() {
    let (mut store, state) = open_state(&MemoryFileSystem::default(), 0);
    let messages = [(0, 1), (1, 1500), (1000, 1500)].map(|(index, expires_micros)| {
        let subject = index.to_string();
        sign_update(1, index, AttributeValues { expires_micros: Some(expires_micros), ..set_subject(&subject) }, 10)
    });
    store.deliver_messages(&messages[..2]);
    append_gap(&mut store, 2, create_slot(1, 999));
    apply_fetch(&state, get_missing_range(&state), &messages[..2]);
    store.deliver_messages(&messages[2..]);
    let range = MissingRange { first: create_slot(1, 0), last: messages[2].header().slot().seq, min_end: Seq(0) };
    let list_entry_ids = |unix_micros, requester_micros| match state
        .run_job(StateJob::Answer(StateRequest::List(vec![range], requester_micros)), unix_micros)
    {
        StateJobResult::Answered(Some(StateReply::Listings(mut listings, _))) => {
            Vec::from_iter(listings.remove(0).unwrap().entries.iter().map(|entry| entry.id))
        }
        _ => panic!("expected listings"),
    };
    let cases = [
        (10, 2000, Some(2000), 1),
        (10, 2000, None, 1),
        (10, 2000, Some(0), 0),
        (10, 0, Some(2000), 0),
        (1, 2000, None, 0),
    ];
    for case @ (voter_count, unix_micros, requester_micros, first_index) in cases {
        let create_member = |index: u8| {
            let (keys, address) = (NodeKey::from_seed([index; 32]).public_keys(), format!("member-{index}.invalid:1"));
            let role = if index < voter_count { Role::Voter } else { Role::Observer };
            Member { role, ..Member::new(format!("member-{index}"), keys, vec![address], Quota::DEFAULT) }
        };
        let roster =
            SignedRoster::create_single_authority([0; 32], (0..10).map(create_member).collect(), Budget::DEFAULT);
        EngineStateStore(state.clone(), drop).set_rosters(&RosterHistory::new(roster.unwrap(), &[]).unwrap());
        assert_eq!(list_entry_ids(unix_micros, requester_micros), list_ids(&messages[first_index..]), "{case:?}");
    }
}

#[test]
fn partial_fetch_deletes_nothing_and_names_the_sender_until_a_complete_one() {
    let (mut store, state) = open_state(&MemoryFileSystem::default(), 0);
    let [held, ended_in_gap, added] = [0, 1, 5].map(|index| sign_update(1, index, set_subject(&index.to_string()), 10));
    store.deliver_messages(&[held.clone(), ended_in_gap.clone()]);
    append_gap(&mut store, 2, create_slot(1, 9));
    let fetched = create_fetched_range(&state, get_missing_range(&state), std::slice::from_ref(&added));
    assert!(state.is_fetching());
    state.run_job(StateJob::Apply(vec![FetchedRange { is_partial: true, ..fetched }]), 0);
    assert_eq!(read_partial_state(&state, 0), (list_ids([&held, &ended_in_gap, &added]), vec![MemberId(1)]));

    append_gap(&mut store, 10, create_slot(1, 19));
    assert_eq!((read_partial_state(&state, 0).1, state.is_fetching()), (vec![MemberId(1)], false));
    apply_fetch(&state, get_missing_range(&state), &[held.clone(), added.clone()]);
    apply_fetch(&state, get_missing_range(&state), &[]);
    assert_eq!(read_state(&state, 0), (list_ids([&held, &added]), Vec::new()));
}

#[test]
fn verification_under_a_fast_clock_names_the_sender_once_the_clock_is_corrected() {
    let disk = MemoryFileSystem::default();
    let (mut store, _) = open_state(&disk, 0);
    store.deliver_messages(&[sign_update(1, 0, set_subject("omitted"), 10)]);
    // An empty block of release 0.9.0, at the end of the log.
    let cursor = u128::from_str_radix(&store.reader.get_end_cursor().to_string(), 16).unwrap();
    let header = postcard::to_stdvec(&(1u8, (cursor >> 64) as u64, cursor as u64, 0u32)).unwrap();
    let fields = [0, header.len() as u32, 0].map(u32::to_le_bytes).concat();
    let checksum = crc32fast::hash(&[&fields[..], &header].concat()).to_le_bytes();
    disk.write_chunks(FileId::State(0), 0, &[[&fields[..], &checksum, &header].concat().into()]).unwrap();
    let state = CurrentState::open(&store.reader, create_rosters());
    state.apply_log().unwrap();
    let range = EngineStateStore(state.clone(), drop).list_ranges(Completeness::Complete, MemberId(0), 1)[0];
    let listed = create_fetched_range(&state, range, &[]);
    state.run_job(StateJob::Apply(vec![FetchedRange { is_partial: true, absent_until_micros: 5000, ..listed }]), 5000);
    let named_senders = [4999, 5000].map(|unix_micros| read_partial_state(&state, unix_micros).1);
    assert_eq!(named_senders, [vec![MemberId(1)], Vec::new()]);
}

#[test]
fn gap_in_a_chain_of_message_format_1_leaves_the_state_complete() {
    let (mut store, state) = open_state(&MemoryFileSystem::default(), 0);
    let last = Slot { sender: MemberId(1), seq: Seq::new(1, 7, 9) };
    append_gap(&mut store, 0, last);
    assert_eq!(read_state(&state, 0), (Vec::new(), Vec::new()));
    append_gap(&mut store, 0, create_slot(1, 9));
    assert!(get_missing_range(&state).first > last);
}

#[test]
fn record_that_may_precede_a_skipped_cancellation_revives_no_entry() {
    let carrier_slot = Slot { sender: MemberId(1), seq: Seq::new(2, Seq::MIN_TERM, 1) };
    for (last, is_late) in
        [(carrier_slot, false), (Slot { seq: Seq::new(2, Seq::MIN_TERM + 1, 0), ..carrier_slot }, true)]
    {
        let (mut store, state) = open_state(&MemoryFileSystem::default(), 0);
        append_gap(&mut store, 0, last);
        apply_fetch(&state, get_missing_range(&state), &[]);
        let closure = sign_update(1, 0, set_subject("road/9"), 10);
        deliver_with_notes(&mut store, &closure, DeliveryNotes { is_late, ..DeliveryNotes::default() });
        assert_eq!(read_partial_state(&state, 0), (Vec::new(), vec![MemberId(1)]));
        // The peers decide, and here no cancellation has followed.
        apply_fetch(&state, get_missing_range(&state), std::slice::from_ref(&closure));
        assert_eq!(read_state(&state, 0), (list_ids([&closure]), Vec::new()));
    }
}

#[test]
fn member_that_has_skipped_a_carrier_lists_its_entry_for_a_rebuild() {
    let original = sign_update(1, 0, set_subject("road/9"), 10);
    let draft =
        CarrierDraft { seq: Seq::new(2, Seq::MIN_TERM, 0), prev: None, is_renumbered: false, original: &original };
    let carrier = draft.sign(&NodeKey::from_seed([1; 32])).unwrap();
    let (mut lister_store, lister) = open_state(&MemoryFileSystem::default(), 0);
    append_gap(&mut lister_store, 0, carrier.header().slot());
    apply_fetch(&lister, get_missing_range(&lister), std::slice::from_ref(&original));

    let disk = MemoryFileSystem::default();
    let (mut store, state) = open_state(&disk, 1);
    store.deliver_messages(&[carrier]);
    state.apply_log().unwrap();
    disk.flip_bit(FileId::State(0), 100, 0).unwrap();
    assert!(matches!(state.read_by_id(original.header().id()), Err(ReadError::EntryChanged)));
    let request = StateRequest::List(vec![get_missing_range(&state)], None);
    let StateJobResult::Answered(Some(StateReply::Listings(listings, _))) =
        lister.run_job(StateJob::Answer(request), 0)
    else {
        panic!("expected listings");
    };
    let listing = listings[0].as_ref().expect("the lister has reached the range");
    assert_eq!((listing.completeness, listing.entries[0].id), (Completeness::Complete, original.header().id()));
}

#[test]
fn updates_of_many_subjects_void_no_round_of_the_fetch() {
    let (mut store, state) = open_state(&MemoryFileSystem::default(), 0);
    append_gap(&mut store, 0, create_slot(SMALL_SENDER, 9));
    let range = get_missing_range(&state);
    let cancel_subject = |index: u32| {
        sign_update(SMALL_SENDER, index, AttributeValues { cancel: true, ..set_subject(&index.to_string()) }, 0)
    };
    store.deliver_messages(&Vec::from_iter((10..500).map(cancel_subject)));
    apply_fetch(&state, range, &[]);
    assert_eq!(read_state(&state, 0), (Vec::new(), Vec::new()));
}

#[test]
fn files_shrink_without_a_further_update() {
    let disk = MemoryFileSystem::default();
    let (mut store, state) = open_state(&disk, 0);
    for index in 0..700 {
        store.deliver_messages(&[sign_update(1, index, set_subject(&index.to_string()), 65_536)]);
        state.apply_log().unwrap();
    }
    let cancel_subject = |index: u32| {
        sign_update(1, 700 + index, AttributeValues { cancel: true, ..set_subject(&index.to_string()) }, 0)
    };
    store.deliver_messages(&Vec::from_iter((0..700).map(cancel_subject)));
    (0..10).for_each(|_| state.apply_log().unwrap());
    let files = list_state_files(&disk);
    assert!(files.iter().map(|(_, size)| size).sum::<u64>() <= 16 << 20, "{files:?}");
}

#[test]
fn read_error_at_a_start_deletes_nothing() {
    let disk = MemoryFileSystem::default();
    let (mut store, state) = open_state(&disk, 0);
    let fetched = sign_update(1, 5, set_subject("road/9"), 10);
    append_gap(&mut store, 0, create_slot(1, 9));
    apply_fetch(&state, get_missing_range(&state), std::slice::from_ref(&fetched));
    state.sync_files().unwrap();
    drop((store, state));
    disk.fail_sector(FileId::State(0), 0, 2).unwrap();
    let (_store, state) = open_state(&disk, 1);
    assert!(state.apply_log().is_err() && state.select_entries(&Filter::default(), 0, false).unwrap().is_stalled);
    assert_eq!(read_state(&state, 0), (list_ids([&fetched]), Vec::new()));
}

#[test]
fn queries_write_nothing_and_read_the_entries_on_a_full_disk() {
    let disk = MemoryFileSystem::default();
    let (mut store, state) = open_state(&disk, 0);
    let messages = [0, 1, 2].map(|index| sign_update(1, index, set_subject(&index.to_string()), 60_000));
    let read_answer = || {
        let (files, selection) = (list_state_files(&disk), state.select_entries(&Filter::default(), 0, false).unwrap());
        let answer = (selection.is_stalled, read_ids(&state, &selection));
        assert_eq!(list_state_files(&disk), files);
        answer
    };
    for (index, message) in messages.chunks(1).enumerate() {
        store.deliver_messages(message);
        assert!(read_answer().0);
        disk.set_capacity((index > 0).then(|| disk.get_used_bytes()));
        assert_eq!(state.apply_log().is_ok(), index == 0);
        assert_eq!(read_answer(), (index == 2, list_ids(&messages[..=index.min(1)])));
        disk.set_capacity(None);
    }
    assert_eq!(read_state(&state, 0), (list_ids(&messages), Vec::new()));
    state.sync_files().unwrap();
    drop((store, state));
    assert_eq!(read_state(&open_state(&disk, 1).1, 0), (list_ids(&messages), Vec::new()));
}

#[test]
fn file_in_another_format_is_kept() {
    let disk = MemoryFileSystem::default();
    drop(open_state(&disk, 0));
    let metadata = [2, 0, 0, 0];
    let fields = [0, metadata.len() as u32, 0].map(u32::to_le_bytes).concat();
    let checksum = crc32fast::hash(&[&fields[..], &metadata].concat()).to_le_bytes();
    disk.write_chunks(FileId::State(0), 0, &[[&fields[..], &checksum, &metadata].concat().into()]).unwrap();
    let (_store, state) = open_state(&disk, 1);
    assert!(state.apply_log().unwrap_err().to_string().contains("00000000.state is not in state format 1"));
    assert!(state.select_entries(&Filter::default(), 0, false).unwrap().is_stalled);
    assert_eq!(list_state_files(&disk), [(FileId::State(0), 20)]);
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
    let genuine = sign_content(Slot { sender: MemberId(1), seq: Seq::new(3, Seq::MIN_TERM + 1, 0) }, 1, content);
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
        let last = Slot { sender: MemberId(1), seq: Seq::new(3, Seq::MIN_TERM + 1, 5) };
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
        // The end of the first block.
        let fields = disk.read_range(file, 0..8).unwrap();
        let block_size =
            16 + fields.as_chunks().0.iter().map(|field| u64::from(u32::from_le_bytes(*field))).sum::<u64>();
        let flips = [0, 100, size - 1].map(|offset| Some((offset, false)));
        for offset in [None, Some((0, true)), Some((block_size, true))].into_iter().chain(flips) {
            let disk = disk.take_snapshot();
            match offset {
                None => disk.remove_file(file).unwrap(),
                Some((size, true)) => disk.truncate_file(file, size).unwrap(),
                Some((offset, false)) => disk.flip_bit(file, offset, 0).unwrap(),
            }
            let (_store, state) = open_state(&disk, 1);
            state.apply_log().unwrap();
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
fn follower_is_outdated_by_each_change_that_no_record_expresses() {
    let (mut store, state) = open_state(&MemoryFileSystem::default(), 0);
    let read_version = || {
        state.apply_log().unwrap();
        let selection = state.select_entries(&Filter::default(), 0, false).unwrap();
        assert!(state.check_follower(selection.cursor, Some(selection.generation)).is_ok());
        (selection.cursor, selection.generation)
    };
    let assert_outdated = |(cursor, generation)| {
        state.apply_log().unwrap();
        for generation in [Some(generation), None] {
            assert!(matches!(state.check_follower(cursor, generation), Err(ReadError::StateOutdated)));
        }
    };
    let version = read_version();
    append_gap(&mut store, 0, create_slot(1, 9));
    assert_outdated(version);
    let version = read_version();
    apply_fetch(&state, get_missing_range(&state), &[sign_update(1, 5, set_subject("road/9"), 10)]);
    assert_outdated(version);

    let (version, mut rosters) = (read_version(), create_rosters());
    let revoking = rosters.current().create_successor([0; 32], |draft| draft.members[1].is_revoked = true);
    rosters.insert(revoking.unwrap()).unwrap();
    EngineStateStore(state.clone(), drop).set_rosters(&rosters);
    assert_outdated(version);

    let (start, generation) = read_version();
    store.deliver_messages(&[sign_update(1, 10, set_subject("road/10"), 10)]);
    let (end, _) = read_version();
    let expected = RecordTransition { range: start..end, ends_entry: false, effect: RecordEffect::Refused };
    assert_eq!(state.list_transitions(start..end, generation, &Filter::default(), 9).unwrap(), [expected]);
}
