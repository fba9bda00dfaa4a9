//! Carriers that would show two ids under one `seq`, skip an update or repeat one.

use std::time::Duration;

use nuhaven_harness::scenario::Operation::{Heal, Kill, Partition, Restart};
use nuhaven_proto::message::{Message, Prior};
use nuhaven_proto::types::{MessageId, MessageRef};

use crate::coalition::{Coalition, SETTLE_TIME};
use crate::network::Network;
use crate::simulated::SimulatedNetwork;

const HONEST: [usize; 8] = [0, 1, 2, 3, 4, 5, 6, 7];

define_tests_on_both_networks!(echoes_block_a_second_id_across_a_small_step_and_a_restart);

fn start_coalition<N: Network>() -> Coalition<N> {
    Coalition::start(10, 10, &[8, 9])
}

/// Nodes 0 to 4 echo the first of two versions, which the coalition could complete. Then the roster version ends.
fn strand_first_version<N: Network>() -> (Coalition<N>, [Message; 2]) {
    let mut coalition = start_coalition::<N>();
    let versions = coalition.sign_versions();
    coalition.network.apply_operation(Partition, HONEST[5..].to_vec());
    coalition.run_for(SETTLE_TIME / 10);
    coalition.offer_message(&versions[0], 0..5);
    coalition.assert_echoes(&versions[0], &HONEST, &HONEST[..5]);
    coalition.withdraw_support();
    coalition.change_members(0, &[], HONEST);
    coalition.network.apply_operation(Heal, Vec::new());
    coalition.wait_until_up_to_date(HONEST);
    (coalition, versions)
}

fn echoes_block_a_second_id_across_a_small_step_and_a_restart<N: Network>() {
    let (mut coalition, [first, second]) = strand_first_version::<N>();
    [Kill, Restart].into_iter().for_each(|operation| coalition.network.apply_operation(operation, HONEST.to_vec()));
    coalition.wait_until_up_to_date(HONEST);
    for (term_index, is_renumbered) in [(2, false), (3, true)] {
        let carrier = coalition.sign_carrier(term_index, &second, is_renumbered);
        coalition.support_message(&carrier, HONEST);
        coalition.assert_echoes(&carrier, &HONEST, &HONEST[5..]);
    }
    coalition.support_message(&coalition.sign_carrier(4, &first, false), HONEST);
    coalition.wait_for_record(&first, HONEST);
    coalition.assert_no_record(&second, HONEST);
    coalition.assert_promises(&HONEST);
}

#[test]
fn discarded_echoes_block_a_second_id() {
    let (mut coalition, [_, second]) = strand_first_version::<SimulatedNetwork>();
    let later = coalition.sign_original(2, 2, "a delivery in a higher term releases the echoes", |_| ());
    coalition.support_message(&later, HONEST);
    coalition.wait_for_record(&later, HONEST);
    coalition.withdraw_support();
    coalition.run_for(Duration::from_secs(45));
    assert_eq!(coalition.network.simulation.get_engine(0).get_status().tracked_messages, 0);
    [Kill, Restart].into_iter().for_each(|operation| coalition.network.apply_operation(operation, vec![0, 1]));
    coalition.wait_until_up_to_date(HONEST);
    let carrier = coalition.sign_carrier(3, &second, false);
    coalition.support_message(&carrier, HONEST);
    coalition.assert_echoes(&carrier, &HONEST, &HONEST[5..]);
    coalition.assert_promises(&HONEST);
}

#[test]
fn recorded_update_blocks_a_second_id_and_is_not_recorded_again() {
    let mut coalition = start_coalition::<SimulatedNetwork>();
    let [first, second] = coalition.sign_versions();
    coalition.support_message(&first, HONEST);
    coalition.wait_for_record(&first, HONEST);
    coalition.change_members(0, &[], HONEST);
    for (term_index, is_renumbered) in [(2, false), (4, true)] {
        let carrier = coalition.sign_carrier(term_index, &second, is_renumbered);
        coalition.support_message(&carrier, HONEST);
        coalition.assert_echoes(&carrier, &HONEST, &[]);
        let repeat = coalition.sign_carrier(term_index + 1, &first, is_renumbered);
        coalition.support_message(&repeat, HONEST);
        coalition.run_for(SETTLE_TIME);
        assert_eq!(coalition.list_echoing_nodes(&repeat, &HONEST), HONEST);
    }
    HONEST.into_iter().for_each(|node| assert_eq!(coalition.network.list_records(node), [first.header().origin()]));
    coalition.assert_promises(&HONEST);
}

#[test]
fn carrier_waits_for_a_skipped_prior_and_never_follows_a_false_one() {
    let mut coalition = start_coalition::<SimulatedNetwork>();
    let first = coalition.sign_original(1, 1, "first", |_| ());
    let reference = first.header().reference();
    let second = coalition.sign_original(1, 1, "second", |draft| {
        (draft.slot, draft.prev) = (reference.slot.with_index(1), Some(reference));
    });
    let false_prior = Prior::Other(Some(MessageRef { id: MessageId([1; 32]), ..reference }));
    let false_successor = coalition.sign_original(1, 4, "after another first", |draft| draft.prior = false_prior);

    let skipping = coalition.sign_carrier(2, &second, false);
    coalition.support_message(&skipping, HONEST);
    coalition.assert_echoes(&skipping, &HONEST, &[]);
    coalition.support_message(&coalition.sign_carrier(3, &first, false), HONEST);
    coalition.wait_for_record(&first, HONEST);
    for message in [false_successor.clone(), coalition.sign_carrier(5, &false_successor, true)] {
        coalition.support_message(&message, HONEST);
        coalition.assert_echoes(&message, &HONEST, &[]);
    }
    coalition.support_message(&coalition.sign_carrier(6, &second, false), HONEST);
    coalition.wait_for_record(&second, HONEST);
    coalition.assert_promises(&HONEST);
}

#[test]
fn carrier_of_a_forged_original_gets_no_echo() {
    let mut coalition = start_coalition::<SimulatedNetwork>();
    let mut bytes = coalition.sign_original(1, 1, "forged", |_| ()).bytes().to_vec();
    bytes[40] ^= 1;
    let carrier = coalition.sign_carrier(2, &Message::decode(bytes.into()).unwrap(), true);
    coalition.support_message(&carrier, HONEST);
    coalition.assert_echoes(&carrier, &HONEST, &[]);
    for node in HONEST {
        assert_ne!(coalition.network.simulation.get_engine(node).get_counters().invalid_signatures, 0);
    }
    coalition.assert_promises(&HONEST);
}
