//! Logs with many undelivered messages.

use nuhaven_proto::engine::{Engine, Output, Protocol, Settings, Setup};
use nuhaven_proto::keys::NodeKey;
use nuhaven_proto::message::Message;
use nuhaven_proto::roster::{Budget, Member, Quota, RosterHistory, SignedRoster};
use nuhaven_proto::storage::{Gap, Record, Storage};
use nuhaven_proto::types::{Class, MemberId, MessageRef, Now, Seq, Slot, Votes};
use nuhaven_proto::verify::BatchVerifier;
use nuhaven_proto::wire::{Packet, VoteQuery};
use nuhaven_store::{Config, FileId, FileSystem, MemoryFileSystem, StoreError, verify};

use crate::support::*;

/// Writes two messages of member 0, the first with a ready vote, and abandoned ready votes for member 1.
fn write_ready_votes(abandoned_count: u32, config: Config) -> (MemoryFileSystem, Vec<Message>) {
    let disk = MemoryFileSystem::default();
    let mut store = TestStore::try_open(disk.clone(), config).unwrap();
    let messages = create_chain(0, 0..2, 10);
    for (message, votes) in messages.iter().zip([Votes::ECHO | Votes::READY, Votes::ECHO]) {
        store.commit_records(&[Record::Message(message), Record::Votes(message.header().reference(), votes)]);
    }
    let create_record =
        |index| Record::Votes(MessageRef { slot: create_slot(1, index), ..Default::default() }, Votes::READY);
    store.commit_records(&(0..abandoned_count).map(create_record).collect::<Vec<_>>());
    // Supersedes the incarnation of those votes.
    let last = Slot { seq: Seq::new(1, 2, 0), ..create_slot(1, 0) };
    store.commit_records(&[Record::Gap(Gap { first_index: 0, last, last_id: None })]);
    (disk, messages)
}

/// Checks that the engine of member 0 loads exactly its two messages, and answers a query for an abandoned vote.
fn check_engine_start(store: TestStore, expected_lookup_count: usize) {
    let keys = [1, 2, 3, 4].map(|seed| NodeKey::from_seed([seed; 32]));
    let members = keys.iter().enumerate().map(|(index, key)| {
        Member::new(format!("node-{index}"), key.public_keys(), vec![format!("node-{index}.invalid:1")], Quota::DEFAULT)
    });
    let roster = SignedRoster::create_single_authority([0; 32], members.collect(), Budget::DEFAULT).unwrap();
    let setup = Setup {
        settings: Settings::default(),
        key: keys[0].clone(),
        rosters: RosterHistory::new(roster, &[]).unwrap(),
        recovered: store.recovered,
        storage: Box::new(store.writer),
        verifier: Box::new(BatchVerifier::new([0; 32])),
        seed: [0; 32],
    };
    let (now, mut output) = (Now::default(), Output::default());
    let mut engine = Engine::new(now, setup).unwrap();
    let status = engine.get_status();
    assert_eq!((status.tracked_messages, status.outbox_messages), (2, 2));

    let slot = create_slot(1, 100);
    let query = VoteQuery { salt: Default::default(), slots: vec![slot], is_explicit: true };
    engine.handle_packet(now, MemberId(2), Class::Control, Packet::VoteQuery(query).encode());
    let lookups: Vec<_> = std::iter::from_fn(|| store.reader.run_lookup()).collect();
    assert_eq!(lookups.len(), expected_lookup_count);
    lookups.into_iter().for_each(|lookup| engine.handle_lookup(now, lookup));
    engine.poll_output(now, &mut output);
    let votes = output.transmits.iter().find_map(|transmit| match Packet::decode(&transmit.bytes)? {
        Packet::VoteReply(reply) => Some(reply.explicit),
        _ => None,
    });
    assert_eq!(votes.unwrap(), [(MessageRef { slot, ..Default::default() }, Votes::READY)]);
}

#[test]
fn start_omits_the_headers_of_many_ready_votes_and_the_engine_reads_those_that_it_loads() {
    let (disk, messages) = write_ready_votes(20_000, Config::new(1));
    let store = TestStore::open(&disk, 2);
    assert_eq!(store.recovered.votes.len(), 20_002);
    assert_eq!(store.recovered.messages, [messages[1].header().clone()]);
    check_engine_start(store, 0);
}

#[test]
fn paged_votes_survive_an_upgrade_and_damage_to_either_copy() {
    const VOTE_COUNT: u32 = 70_000;
    // Earlier releases page nothing.
    let (disk, _) = write_ready_votes(VOTE_COUNT, Config { max_resident_ready_votes: 1 << 40, ..create_config(1) });
    let open_store = || TestStore::try_open(disk.clone(), Config { max_resident_ready_votes: 9, ..create_config(2) });
    open_store().unwrap().advance_minutes(1).unwrap();

    let mut store = open_store().unwrap();
    let expected_sequences = (0..VOTE_COUNT).map(|index| create_slot(1, index).seq);
    assert!(store.recovered.omitted_votes[&MemberId(1)].iter().copied().eq(expected_sequences));
    let (&file, &size) = disk.list_files().unwrap().range(..FileId::Archive).next_back().unwrap();
    [size / 8, size / 8 * 7].into_iter().for_each(|offset| disk.flip_bit(file, offset, 0).unwrap());
    for slot in (0..VOTE_COUNT).step_by(7).map(|index| create_slot(1, index)) {
        let expected = [(MessageRef { slot, ..Default::default() }, Votes::READY)];
        assert_eq!(store.writer.list_ready_versions(slot), expected);
    }
    disk.flip_bit(file, size / 8, 0).unwrap();
    store.advance_minutes(1).unwrap();
    assert_eq!((store.reader.get_statistics().repair_count, verify(disk.clone()).unwrap().problems), (1, vec![]));
    check_engine_start(store, 1);
}

#[test]
fn unreadable_paged_vote_stops_the_store() {
    let config = Config { max_resident_ready_votes: 1, ..Config::new(1) };
    let (disk, _) = write_ready_votes(10, config.clone());
    let mut store = TestStore::try_open(disk.clone(), config).unwrap();
    store.advance_minutes(1).unwrap();
    disk.remove_all_files();
    assert_eq!(store.writer.list_ready_versions(create_slot(1, 0)), []);
    store.writer.commit_batch();
    assert!(matches!(store.flusher.flush_batches(), Err(StoreError::Failed(_))));
}

#[test]
fn unreadable_page_does_not_make_a_delivery_lose_its_message() {
    let config = Config { max_resident_ready_votes: 1, ..Config::new(1) };
    let (disk, messages) = write_ready_votes(10, config.clone());
    let open_store = || TestStore::try_open(disk.clone(), config.clone()).unwrap();
    let (mut store, reference) = (open_store(), messages[0].header().reference());
    store.advance_minutes(1).unwrap();
    let (&file, &size) = disk.list_files().unwrap().range(..FileId::Archive).next_back().unwrap();
    let checkpoint = disk.read_range(file, 0..size).unwrap();
    let flip_both_copies = || {
        let id_offsets = (0..).zip(checkpoint.windows(32)).filter(|(_, bytes)| *bytes == reference.id.0);
        id_offsets.for_each(|(offset, _)| disk.flip_bit(file, offset, 0).unwrap());
    };
    flip_both_copies();
    store.writer.append(Record::Delivery(messages[0].header(), &Default::default()));
    store.writer.commit_batch();
    assert!(matches!(store.flusher.flush_batches(), Err(StoreError::Failed(_))));
    drop(store);
    // The read error was transient.
    flip_both_copies();
    assert_eq!(open_store().writer.read_message(reference).as_ref(), Some(&messages[0]));
}

#[test]
fn long_gap_closes_only_its_indexes_in_its_incarnation() {
    let disk = MemoryFileSystem::default();
    let mut store = TestStore::open(&disk, 1);
    let create_reference = |incarnation, index| MessageRef {
        slot: Slot { seq: Seq::new(1, incarnation, index), ..Slot::default() },
        ..MessageRef::default()
    };
    let mut expected: Vec<_> =
        (0..3000).rev().flat_map(|index| [3, 1, 2].map(|incarnation| create_reference(incarnation, index))).collect();
    store.commit_records(&expected.iter().map(|&reference| Record::Votes(reference, Votes::READY)).collect::<Vec<_>>());
    let last = create_reference(2, 2048).slot;
    store.commit_records(&[Record::Gap(Gap { first_index: 0, last, last_id: None })]);

    expected.retain(|reference| !(last.chain()..=last).contains(&reference.slot));
    expected.sort();
    assert!(TestStore::open(&disk, 2).recovered.votes.into_iter().map(|(reference, _)| reference).eq(expected));
}
