//! A new key carries a pending update if, and only if, a client of its node has published it.

use std::time::Duration;

use nuhaven_harness::scenario::Operation::{self, Kill, Restart, Rollback, Snapshot};
use nuhaven_harness::scenario::format_content_type;
use nuhaven_harness::simulator::Action;
use nuhaven_proto::engine::{FailureCause, UpdateState};
use nuhaven_proto::message::{Content, Draft, Message};
use nuhaven_proto::types::{KeyHash, MemberId, MessageRef, Seq, Slot};

use crate::byzantine::Attack;
use crate::faults::is_vote_for_other_node;
use crate::support::{HONEST, Script, SimulationExt};

const OWNER: usize = 0;
const PENDING_COUNT: usize = 4;

/// [`OWNER`] saves one message, and then accepts [`PENDING_COUNT`] more at `pending_at_ms`, while all votes are dropped.
fn start_without_votes(pending_at_ms: u64) -> Attack {
    let pending_interval_ms = pending_at_ms..pending_at_ms + 50 * PENDING_COUNT as u64;
    let mut script = Script::new().with_load(0..50, OWNER..OWNER + 1).with_load(pending_interval_ms, OWNER..OWNER + 1);
    // The vote monitor assumes that a node has signed every message in its incarnations.
    script.options.monitor = false;
    let mut attack = Attack::start(script);
    attack.simulation.run_until_ms(900);
    attack.drop_packets(is_vote_for_other_node);
    attack.simulation.apply_action(&Action::StealKey { node: OWNER });
    attack
}

/// Signs a successor of the saved message with the key of [`OWNER`], in the slot that `get_slot` derives from its `prev`.
fn sign_with_stolen_key(attack: &Attack, get_slot: fn(Slot) -> Slot) -> Message {
    sign_after_delivery(attack, OWNER, get_slot, KeyHash::default())
}

/// The `prev` of the result is the last delivery at `node`.
fn sign_after_delivery(attack: &Attack, node: usize, get_slot: fn(Slot) -> Slot, key_hash: KeyHash) -> Message {
    let saved = attack.simulation.list_deliveries(node).pop().unwrap();
    let draft = Draft {
        federation: attack.simulation.roster().roster().federation,
        slot: get_slot(saved.slot),
        prev: Some(MessageRef { slot: saved.slot, id: saved.id }),
        content: Content { payload: "forged".into(), key_hash, ..Content::default() },
        ..Draft::default()
    };
    draft.sign(&attack.simulation.scenario().derive_key(OWNER)).unwrap()
}

fn get_next_slot(slot: Slot) -> Slot {
    slot.with_index(slot.index() + 1)
}

fn get_next_term(slot: Slot) -> Slot {
    Slot { sender: MemberId(OWNER as u16), seq: Seq::new(1, slot.seq.incarnation() + 2, 0) }
}

fn apply_operations(attack: &mut Attack, operations: &[Operation]) {
    operations.iter().for_each(|&operation| attack.simulation.apply_action(&Action::Trace(operation, vec![OWNER])));
    attack.wait_for_votes();
}

fn list_publications(attack: &Attack, node: usize) -> Vec<Option<u32>> {
    attack.simulation.list_deliveries(node).iter().map(|message| message.publication).collect()
}

fn assert_rotation_delivers_only_publications(mut attack: Attack) {
    attack.simulation.apply_action(&Action::RotateKey { node: OWNER });
    attack.simulation.apply_action(&Action::SpreadRoster);
    // The other nodes discard their echoes of the old key's messages.
    attack.simulation.run_for(Duration::from_secs(35));
    attack.simulation.set_packet_filter(None);
    attack.simulation.wait_for_convergence();
    for node in HONEST {
        // The oracle checks the order of acceptance, which a recovery can change.
        let mut publications = list_publications(&attack, node);
        publications.sort_unstable();
        assert_eq!(publications, [0, 1, 2, 3, 4].map(Some), "node {node}");
    }
    attack.simulation.assert_all_delivered();
}

#[test]
fn forged_message_in_the_open_incarnation_is_not_carried() {
    let mut attack = start_without_votes(10_000);
    let forged = sign_with_stolen_key(&attack, get_next_slot);
    attack.offer_message(&forged, [OWNER]);
    assert_eq!(attack.count_votes(&forged), [1, 0, 0]);
    assert_rotation_delivers_only_publications(attack);
}

#[test]
fn node_does_not_sign_a_slot_that_a_forged_message_occupies() {
    let mut attack = start_without_votes(5000);
    let forged = sign_with_stolen_key(&attack, get_next_slot);
    attack.offer_message(&forged, [OWNER]);
    assert_eq!(attack.count_votes(&forged), [1, 0, 0]);
    attack.simulation.set_packet_filter(None);
    attack.simulation.wait_for_convergence();
    assert_eq!(list_publications(&attack, OWNER).into_iter().flatten().count(), 1 + PENDING_COUNT);
    assert_eq!(attack.simulation.assert_all_delivered().history_counters.get("evidence_records"), 0);
}

#[test]
fn forged_message_next_to_pending_ones_is_not_carried() {
    for operations in [&[][..], &[Kill, Restart]] {
        let mut attack = start_without_votes(1000);
        attack.wait_for_votes();
        let forged = sign_with_stolen_key(&attack, get_next_term);
        attack.offer_message(&forged, [OWNER]);
        assert_eq!(attack.count_votes(&forged), [1, 0, 0]);
        assert_eq!(attack.simulation.get_engine(OWNER).get_status().outbox_messages, PENDING_COUNT);
        apply_operations(&mut attack, operations);
        assert_rotation_delivers_only_publications(attack);
    }
}

#[test]
fn forged_message_that_recovery_pulls_from_peers_is_not_carried() {
    let mut attack = start_without_votes(6000);
    let forged = sign_with_stolen_key(&attack, get_next_term);
    attack.simulation.apply_action(&Action::Trace(Kill, vec![OWNER]));
    attack.offer_message(&forged, 0..10);
    attack.wait_for_votes();
    apply_operations(&mut attack, &[Restart]);
    let status = attack.simulation.get_engine(OWNER).find_own_update(forged.header().id());
    assert!(matches!(status, Ok(Some(_))), "precondition: the fence adopts the forged message; {status:?}");
    assert_rotation_delivers_only_publications(attack);
}

#[test]
fn lost_message_that_a_client_publishes_again_is_carried() {
    let mut attack = start_without_votes(1000);
    apply_operations(&mut attack, &[Snapshot, Restart]);
    apply_operations(&mut attack, &[Rollback, Restart]);
    let status = attack.simulation.get_engine(OWNER).get_status();
    assert_eq!((status.outbox_messages, status.counters.published_messages), (PENDING_COUNT, 0));
    assert_rotation_delivers_only_publications(attack);
}

/// The other nodes deliver forged messages with `key_hashes` in the first slots of the pending ones.
fn displace_pending_messages(key_hashes: [KeyHash; 2]) -> Attack {
    let mut attack = start_without_votes(1000);
    attack.drop_packets(|packet| [packet.sender, packet.receiver].contains(&MemberId(OWNER as u16)));
    attack.simulation.apply_action(&Action::SuspendTimeLimits(vec![OWNER]));
    attack.wait_for_votes();
    for key_hash in key_hashes {
        let forged = sign_after_delivery(&attack, 1, get_next_slot, key_hash);
        attack.offer_message(&forged, HONEST.skip(1));
        assert_eq!(attack.count_deliveries(&forged), HONEST.len() - 1);
    }
    attack.simulation.set_packet_filter(None);
    attack.simulation.apply_action(&Action::SuspendTimeLimits(Vec::new()));
    attack
}

/// The client publishes each failed update again.
fn assert_rotation_delivers_displaced_messages_once(mut attack: Attack) {
    attack.simulation.apply_action(&Action::RotateKey { node: OWNER });
    attack.simulation.apply_action(&Action::SpreadRoster);
    attack.simulation.run_for(Duration::from_secs(10));
    apply_operations(&mut attack, &[Kill, Restart]);
    for node in HONEST {
        let publications = list_publications(&attack, node);
        assert_eq!(publications, [Some(0), None, None, Some(1), Some(2), Some(3), Some(4)], "node {node}");
    }
    attack.simulation.run_for(Duration::from_secs(35));
    assert_eq!(attack.simulation.get_reader(OWNER).get_statistics().open_message_count, 0);
    attack.simulation.assert_all_delivered();
}

#[test]
fn displaced_updates_fail_durably_and_can_be_published_with_a_new_key() {
    let mut attack = displace_pending_messages([KeyHash([1; 16]), KeyHash([2; 16])]);
    let displaced = 1..=PENDING_COUNT as u32;
    displaced.clone().for_each(|publication| attack.simulation.cancel_publication(publication));
    for operations in [&[][..], &[Kill, Restart]] {
        apply_operations(&mut attack, operations);
        assert_eq!(attack.simulation.list_deliveries(OWNER).len(), 3);
        let states = attack.simulation.get_engine(OWNER).list_outbox().into_iter().map(|entry| entry.status.state);
        assert_eq!(Vec::from_iter(states), [UpdateState::Failed(FailureCause::Overtaken); PENDING_COUNT]);
    }
    attack.simulation.apply_action(&Action::Trace(Kill, vec![OWNER]));
    displaced.for_each(|publication| attack.simulation.repeat_publication(publication));
    assert_rotation_delivers_displaced_messages_once(attack);
}

#[test]
fn updates_displaced_during_a_recovery_are_published_with_a_new_key() {
    assert_rotation_delivers_displaced_messages_once(displace_pending_messages([KeyHash([1; 16]), KeyHash([2; 16])]));
}

#[test]
fn forged_message_with_a_copied_idempotency_key_replaces_no_pending_one() {
    let key_hashes = [1, 3].map(|publication| KeyHash::from_key(format_content_type(publication).as_bytes()));
    assert_rotation_delivers_displaced_messages_once(displace_pending_messages(key_hashes));
}

#[test]
fn update_is_not_carried_again_after_its_record_is_pruned() {
    let script = Script::new().with_load(1000..1200, OWNER..OWNER + 1).with_load(6000..9000, 1..4);
    let mut simulation = script.with_retention(3000).start();
    simulation.set_packet_filter(Some(Box::new(|packet| packet.sender.index() != OWNER)));
    simulation.apply_at(1500, Action::RotateKey { node: OWNER });
    simulation.apply_action(&Action::SpreadRoster);
    simulation.set_packet_filter(None);
    simulation.run_until_ms(15_000);
    let last = simulation.list_deliveries(OWNER).pop().unwrap();
    let counters = simulation.get_engine(OWNER).get_counters();
    assert_eq!((counters.published_messages, counters.carried_messages), (0, PENDING_COUNT as u64));
    assert_eq!(simulation.get_reader(OWNER).find_by_id(last.id).unwrap(), None);
    [Kill, Restart].into_iter().for_each(|operation| simulation.apply_operation_at(15_000, operation, [OWNER]));
    simulation.run_until_ms(20_000);
    let counters = simulation.get_engine(OWNER).get_counters();
    assert_eq!((counters.published_messages, counters.carried_messages), (0, 0));
    simulation.assert_all_delivered();
}
