//! A node signs a pending message again if, and only if, one of its clients published it.

use std::time::Duration;

use nuhaven_harness::scenario::Operation::{self, Kill, Restart, Rollback, Snapshot};
use nuhaven_harness::simulator::Action;
use nuhaven_proto::engine::PublishState;
use nuhaven_proto::message::{Content, Draft, Message};
use nuhaven_proto::types::{MemberId, MessageRef, Seq, Slot};

use crate::byzantine::{Attack, is_vote_packet};
use crate::support::{Script, SimulationExt};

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
    attack.drop_packets(is_vote_packet);
    attack
}

/// Signs a successor of the saved message with the key of [`OWNER`], in the slot that `get_slot` derives from its `prev`.
fn sign_with_stolen_key(attack: &Attack, get_slot: fn(Slot) -> Slot) -> Message {
    let saved = attack.simulation.list_deliveries(OWNER).remove(0);
    let draft = Draft {
        federation: attack.simulation.roster().roster().federation,
        slot: get_slot(saved.slot),
        prev: Some(MessageRef { slot: saved.slot, id: saved.id }),
        content: Content { payload: "forged".into(), ..Content::default() },
        ..Draft::default()
    };
    draft.sign(&attack.simulation.scenario().derive_key(OWNER)).unwrap()
}

fn get_next_slot(slot: Slot) -> Slot {
    slot.with_index(slot.index() + 1)
}

fn get_next_incarnation(slot: Slot) -> Slot {
    Slot { sender: MemberId(OWNER as u16), seq: Seq::new(1, slot.seq.incarnation() + 1, 0) }
}

fn apply_operations(attack: &mut Attack, operations: &[Operation]) {
    operations.iter().for_each(|&operation| attack.simulation.apply_action(&Action::Trace(operation, vec![OWNER])));
    attack.wait_for_votes();
}

/// The checker reports a delivered message that no client published as a violation of authenticity.
fn assert_rotation_delivers_only_publications(mut attack: Attack) {
    attack.simulation.apply_action(&Action::RotateKey { node: OWNER });
    attack.simulation.apply_action(&Action::SpreadRoster);
    // The other nodes discard their echoes of the old key's messages.
    attack.simulation.run_for(Duration::from_secs(35));
    attack.simulation.set_packet_filter(None);
    attack.simulation.assert_all_delivered();
}

#[test]
fn forged_message_in_the_open_incarnation_is_not_signed_again() {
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
    let deliveries = attack.simulation.list_deliveries(OWNER);
    assert_eq!(deliveries.iter().filter(|version| version.publication.is_some()).count(), 1 + PENDING_COUNT);
}

#[test]
fn forged_message_next_to_pending_ones_is_not_signed_again() {
    for operations in [&[][..], &[Kill, Restart]] {
        let mut attack = start_without_votes(1000);
        let forged = sign_with_stolen_key(&attack, get_next_incarnation);
        attack.offer_message(&forged, [OWNER]);
        assert_eq!(attack.count_votes(&forged), [1, 0, 0]);
        assert_eq!(attack.simulation.get_engine(OWNER).get_status().outbox_messages, PENDING_COUNT);
        apply_operations(&mut attack, operations);
        assert_rotation_delivers_only_publications(attack);
    }
}

#[test]
fn forged_message_that_recovery_pulls_from_peers_is_not_signed_again() {
    let mut attack = start_without_votes(6000);
    let forged = sign_with_stolen_key(&attack, get_next_incarnation);
    attack.simulation.apply_action(&Action::Trace(Kill, vec![OWNER]));
    attack.offer_message(&forged, 0..10);
    attack.wait_for_votes();
    apply_operations(&mut attack, &[Restart]);
    assert_eq!(attack.simulation.get_engine(OWNER).get_status().outbox_messages, PENDING_COUNT + 1);
    let (engine, reference) = (attack.simulation.get_engine(OWNER), forged.header().reference());
    assert_eq!(engine.find_pending(reference.id), Some((reference, PublishState::Restored)));
    assert_rotation_delivers_only_publications(attack);
}

#[test]
fn lost_message_that_a_client_publishes_again_is_signed_again() {
    let mut attack = start_without_votes(1000);
    apply_operations(&mut attack, &[Snapshot, Restart]);
    apply_operations(&mut attack, &[Rollback, Restart]);
    let status = attack.simulation.get_engine(OWNER).get_status();
    assert_eq!((status.outbox_messages, status.counters.published_messages), (PENDING_COUNT, 0));
    assert_rotation_delivers_only_publications(attack);
}
