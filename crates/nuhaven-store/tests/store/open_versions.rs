//! Logs with many undelivered messages.

use nuhaven_proto::engine::{Engine, Settings, Setup};
use nuhaven_proto::keys::NodeKey;
use nuhaven_proto::roster::{Budget, Member, Quota, RosterHistory, SignedRoster};
use nuhaven_proto::storage::{Gap, Record};
use nuhaven_proto::types::{MessageRef, Now, Seq, Slot, Votes};
use nuhaven_proto::verify::BatchVerifier;
use nuhaven_store::{Config, MemoryFileSystem};

use crate::support::*;

#[test]
fn start_omits_the_headers_of_many_ready_votes_and_the_engine_reads_those_that_it_loads() {
    let disk = MemoryFileSystem::default();
    let mut store = TestStore::try_open(disk.clone(), Config::new(1)).unwrap();
    let messages = create_chain(0, 0..2, 10);
    for (message, votes) in messages.iter().zip([Votes::ECHO | Votes::READY, Votes::ECHO]) {
        store.commit_records(&[Record::Message(message), Record::Votes(message.header().reference(), votes)]);
    }
    let create_record =
        |index| Record::Votes(MessageRef { slot: create_slot(1, index), ..Default::default() }, Votes::READY);
    store.commit_records(&(0..20_000).map(create_record).collect::<Vec<_>>());
    // Supersedes the incarnation of those votes.
    let last = Slot { seq: Seq::new(1, 2, 0), ..create_slot(1, 0) };
    store.commit_records(&[Record::Gap(Gap { first_index: 0, last, last_id: None })]);

    let store = TestStore::open(&disk, 2);
    assert_eq!(store.recovered.votes.len(), 20_002);
    assert_eq!(store.recovered.messages, [messages[1].header().clone()]);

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
    let status = Engine::new(Now::default(), setup).unwrap().get_status();
    assert_eq!((status.tracked_messages, status.outbox_messages), (2, 2));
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
