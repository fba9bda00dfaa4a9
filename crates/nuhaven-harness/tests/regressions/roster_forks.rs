//! No result of a signature check under one branch of the roster outlasts the fork.

use nuhaven_harness::scenario::Operation::{Heal, Kill, Partition, Restart};
use nuhaven_harness::scenario::Scenario;
use nuhaven_harness::simulator::{Action, Packet};
use nuhaven_proto::engine::{Engine, Output, Protocol, Settings, Setup};
use nuhaven_proto::keys::{AuthorityKey, NodeKey};
use nuhaven_proto::message::{Draft, Header, Message};
use nuhaven_proto::roster::{RosterDraft, RosterHistory, SignedRoster};
use nuhaven_proto::types::{Class, EmptyQueues, MemberId, Now, Seq, Slot};
use nuhaven_proto::verify::BatchVerifier;
use nuhaven_proto::wire;
use nuhaven_store::{Config, MemoryFileSystem};

use crate::gaps::GAP_TIMEOUT_MS;
use crate::script::{Run, Script, TOTALITY_MS};

/// The node that holds the minority's version 2.
const FORKED: usize = 0;
/// The branches list different keys for this member.
const ROTATED: usize = 9;

fn create_minority_key() -> NodeKey {
    NodeKey::from_seed([7; 32])
}

fn rotate_to_minority_key(draft: &mut RosterDraft) {
    draft.members[ROTATED].keys = create_minority_key().public_keys();
}

fn sign_with_minority_key(roster: &SignedRoster, timestamp_micros: u64) -> Message {
    let slot = Slot { sender: MemberId(ROTATED as u16), seq: Seq::new(2, 1, 0) };
    let draft = Draft { federation: roster.roster().federation, slot, timestamp_micros, ..Draft::default() };
    draft.sign(&create_minority_key()).unwrap()
}

/// Partitions [`FORKED`], and gives it and the other nodes different versions 2.
fn start_fork(script: &Script) -> Run {
    let mut run = script.start_run();
    let authority_seed = run.simulation.scenario().derive_authority_seed();
    let minority = run.simulation.roster().create_successor(authority_seed, rotate_to_minority_key).unwrap();
    run.apply_operations(&[Partition], &[FORKED]);
    run.simulation.get_engine(FORKED).apply_roster(Now::default(), minority).unwrap();
    run.simulation.apply_action(&Action::RotateKey { node: ROTATED });
    run.simulation.apply_action(&Action::ApplyRoster { node: 1 });
    run.run_for(TOTALITY_MS);
    run
}

fn spread_next_version(run: &mut Run) {
    run.simulation.apply_action(&Action::ChangeMembers { added_count: 0, revoked_nodes: Vec::new() });
    run.simulation.apply_action(&Action::ApplyRoster { node: 1 });
    run.apply_operations(&[Heal], &[]);
    run.run_for(TOTALITY_MS);
    assert_eq!(run.simulation.get_engine(FORKED).rosters().current_version(), 3, "precondition: the fork has ended");
}

fn send_evidence(run: &mut Run, sender: usize, receiver: usize, headers: [&Header; 2]) {
    let [first, second] = headers.map(|header| header.to_detached().bytes().clone());
    let bytes = wire::Packet::Evidence(first, second).encode();
    let (sender, receiver) = (MemberId(sender as u16), MemberId(receiver as u16));
    run.simulation.inject_packet(Packet { sender, receiver, class: Class::Control, bytes });
}

/// Makes `sender` show the equivocation of the minority's key to each of `receivers`.
fn send_minority_evidence(run: &mut Run, sender: usize, receivers: impl IntoIterator<Item = usize>) {
    let [first, second] = [1, 2].map(|variant| sign_with_minority_key(run.simulation.roster(), variant));
    receivers.into_iter().for_each(|receiver| send_evidence(run, sender, receiver, [first.header(), second.header()]));
    run.run_for(500);
}

fn count_invalid_signatures(run: &mut Run, node: usize) -> u64 {
    run.simulation.get_engine(node).get_counters().invalid_signatures
}

#[test]
fn node_of_the_discarded_branch_delivers_from_the_peers_that_it_took_for_forgers() {
    let mut script = Script::new(10);
    let expected = [script.add_publication(6000, ROTATED, &[])];
    let mut run = start_fork(&script);
    run.run_until(8000);
    let header = run.get_publication(1, expected[0]).header.clone();
    let draft = Draft { federation: header.federation(), slot: header.slot(), ..Draft::default() };
    let other = draft.sign(&create_minority_key()).unwrap();
    run.apply_operations(&[Heal], &[]);
    // A node verifies evidence from any peer, and a shard only from its partners.
    (1..ROTATED).for_each(|peer| send_evidence(&mut run, peer, FORKED, [&header, other.header()]));
    run.run_for(TOTALITY_MS);
    assert_eq!(count_invalid_signatures(&mut run, FORKED), 8, "precondition: it has banned each peer");
    run.apply_operations(&[Kill], &[ROTATED]);
    spread_next_version(&mut run);
    assert_eq!(run.list_publications(FORKED), expected);
}

#[test]
fn peers_accept_the_messages_of_a_node_that_has_left_the_other_branch() {
    let mut script = Script::new(10);
    let expected = [script.add_publication(15_000, FORKED, &[])];
    let mut run = start_fork(&script);
    run.apply_operations(&[Kill], &[ROTATED]);
    run.apply_operations(&[Heal], &[]);
    send_minority_evidence(&mut run, FORKED, 1..ROTATED);
    assert!((1..ROTATED).all(|peer| count_invalid_signatures(&mut run, peer) == 1), "precondition: it is banned");
    run.run_for(TOTALITY_MS);
    // The roster of the peers does not change.
    let majority = run.simulation.roster().clone();
    run.simulation.get_engine(FORKED).apply_roster(Now::default(), majority).unwrap();
    run.run_until(15_000 + TOTALITY_MS);
    assert_eq!(run.list_publications(1), expected);
}

#[test]
fn forger_that_has_shown_the_current_roster_stays_banned() {
    let mut run = start_fork(&Script::new(10));
    for _ in 0..3 {
        send_minority_evidence(&mut run, 2, [1]);
        run.run_for(TOTALITY_MS);
    }
    assert_eq!(count_invalid_signatures(&mut run, 1), 1);
}

#[test]
fn evidence_against_the_key_of_a_discarded_branch_accuses_nobody() {
    let mut run = start_fork(&Script::new(10));
    run.apply_operations(&[Heal], &[]);
    send_minority_evidence(&mut run, 1, [FORKED]);
    assert_eq!(run.simulation.get_engine(FORKED).list_evidence().len(), 1, "precondition: it has the evidence");
    spread_next_version(&mut run);
    let count_before_restart = run.simulation.get_engine(FORKED).list_evidence().len();
    run.apply_operations(&[Kill, Restart], &[FORKED]);
    assert_eq!([count_before_restart, run.simulation.get_engine(FORKED).list_evidence().len()], [0, 0]);
}

#[test]
fn node_that_cannot_join_a_longer_branch_is_not_ready() {
    let mut run = Script::new(10).start_run();
    let authority_seed = run.simulation.scenario().derive_authority_seed();
    let new_authority = AuthorityKey::from_seed([8; 32]);
    let replace_authority = |draft: &mut RosterDraft| draft.authority.keys = vec![new_authority.public_key()];
    let minority = run.simulation.roster().create_successor(authority_seed, replace_authority).unwrap();
    run.simulation.get_engine(FORKED).apply_roster(Now::default(), minority.sign(&new_authority).unwrap()).unwrap();
    (0..2).for_each(|_| run.simulation.apply_action(&Action::ChangeMembers { added_count: 0, revoked_nodes: vec![] }));
    (1..10).for_each(|node| run.simulation.apply_action(&Action::ApplyRoster { node }));
    run.run_for(2 * TOTALITY_MS);
    assert_eq!(run.simulation.get_engine(FORKED).rosters().current_version(), 2, "precondition: it has not switched");
    assert!(!run.is_ready(FORKED) && run.is_ready(1));
}

/// Starts [`FORKED`] with `roster` as its roster file, sends it `messages`, and returns how many messages it tracks.
fn count_tracked_messages(
    scenario: &Scenario,
    file_system: &MemoryFileSystem,
    roster: SignedRoster,
    messages: &[Message],
) -> usize {
    let (writer, mut flusher, _, recovered) = nuhaven_store::open(file_system.clone(), Config::new(1)).unwrap();
    let setup = Setup {
        settings: Settings::default(),
        key: scenario.derive_key(FORKED),
        rosters: RosterHistory::new(roster.clone(), &recovered.rosters).unwrap(),
        recovered,
        storage: Box::new(writer),
        verifier: Box::new(BatchVerifier::new([1; 32])),
        seed: [1; 32],
    };
    let (mut now, mut engine) = (Now::default(), Engine::new(Now::default(), setup).unwrap());
    for message in messages {
        engine.handle_packet(now, message.header().slot().sender, Class::Push, message.bytes().clone());
    }
    for _ in 0..100 {
        // It requests a sync of the log.
        engine.apply_roster(now, roster.clone()).unwrap();
        now.monotonic += std::time::Duration::from_millis(50);
        engine.poll_output(now, &EmptyQueues, &mut Output::default());
        engine.handle_durable(flusher.flush_batches().unwrap());
    }
    engine.get_status().tracked_messages
}

#[test]
fn start_with_the_other_branch_discards_the_messages_of_a_key_that_it_does_not_list() {
    let run = Script::new(10).start_run();
    let (scenario, first) = (run.simulation.scenario(), run.simulation.roster());
    let minority = first.create_successor(scenario.derive_authority_seed(), rotate_to_minority_key).unwrap();
    let majority = first.create_successor(scenario.derive_authority_seed(), |_| ()).unwrap();
    let slot = Slot { sender: MemberId(1), seq: Seq::new(2, 1, 0) };
    let draft = Draft { federation: first.roster().federation, slot, ..Draft::default() };
    let messages = [sign_with_minority_key(first, 0), draft.sign(&scenario.derive_key(1)).unwrap()];
    let file_system = MemoryFileSystem::default();
    count_tracked_messages(scenario, &file_system, first.clone(), &[]);
    count_tracked_messages(scenario, &file_system, minority.clone(), &messages);
    assert_eq!(count_tracked_messages(scenario, &file_system, minority, &[]), 2, "precondition: the log has both");
    assert_eq!(count_tracked_messages(scenario, &file_system, majority, &[]), 1);
}

#[test]
fn history_of_a_version_that_the_node_has_yet_to_replace_is_not_a_gap() {
    let mut script = Script::new(10).with_retention(5000, &[4, 5]);
    let expected = [script.add_publication(6000, ROTATED, &[])];
    let mut run = start_fork(&script);
    run.run_until(20_000);
    run.simulation.set_packet_filter(Some(Box::new(|packet| {
        let is_roster_packet = || matches!(wire::Packet::decode(&packet.bytes), Some(wire::Packet::Roster(_)));
        !(packet.receiver.index() == FORKED && packet.class == Class::Control && is_roster_packet())
    })));
    // This restarts the node with version 3 as its roster file.
    run.simulation.apply_action(&Action::RotateKey { node: FORKED });
    run.simulation.apply_action(&Action::ApplyRoster { node: 1 });
    run.apply_operations(&[Heal], &[]);
    run.run_for(2 * GAP_TIMEOUT_MS);
    assert_eq!(run.simulation.get_engine(FORKED).rosters().find_missing_version(), Some(2), "precondition");
    run.simulation.set_packet_filter(None);
    run.run_for(2 * TOTALITY_MS);
    assert_eq!((run.list_gaps(FORKED), run.list_publications(FORKED)), (Vec::new(), expected.to_vec()));
}
