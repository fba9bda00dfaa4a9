//! Equivocators that use a roster change, a stale roster or disk losses to get two ids under one `seq`.
//!
//! Each script also shows a message that the same members get echoed or delivered, so that no refusal is due to its set-up.

use nuhaven_harness::scenario::Operation::{Heal, Kill, Partition, Restart, Wipe};
use nuhaven_proto::message::Message;
use nuhaven_proto::types::MemberId;

use crate::coalition::{Coalition, SETTLE_TIME};
use crate::network::Network;

define_tests_on_both_networks!(
    quorums_before_and_after_a_growth_do_not_split_a_slot,
    quorums_before_and_after_a_shrink_do_not_split_a_slot,
    founders_decide_nothing_in_their_old_roster,
    revoked_key_publishes_nothing,
    single_survivor_cannot_vouch_for_a_revoked_key,
    node_with_a_stale_roster_does_not_trust_retired_keys,
    disk_losses_do_not_add_up_to_a_second_version,
);

/// Makes `old_quorum` deliver the first of two versions, and the `isolated_founders` echo the second. Returns both.
fn split_founders<N: Network>(
    coalition: &mut Coalition<N>,
    old_quorum: &[usize],
    isolated_founders: &[usize],
) -> [Message; 2] {
    let [first, second] = coalition.sign_versions();
    let founder_count = coalition.network.roster().roster().members.len();
    let isolated = isolated_founders.iter().copied().chain(founder_count..coalition.scenario.node_count());
    coalition.network.apply_operation(Partition, isolated.collect());
    coalition.run_for(SETTLE_TIME / 10);
    coalition.support_message(&first, old_quorum.to_vec());
    coalition.offer_message(&second, isolated_founders.to_vec());
    coalition.wait_for_record(&first, old_quorum.to_vec());
    coalition.assert_echoes(&second, isolated_founders, isolated_founders);
    [first, second]
}

/// `new_quorum` knows nothing of the first version. It delivers `second` only under another `seq`.
fn assert_second_version_is_renumbered<N: Network>(
    coalition: &mut Coalition<N>,
    second: &Message,
    new_quorum: &[usize],
) {
    coalition.wait_until_up_to_date(new_quorum.to_vec());
    let successor = coalition.sign_original(2, 2, "drive on", |draft| draft.prev = Some(second.header().reference()));
    coalition.support_message(second, new_quorum.to_vec());
    for message in [successor, coalition.sign_carrier(3, second, false)] {
        coalition.support_message(&message, new_quorum.to_vec());
        coalition.assert_echoes(&message, new_quorum, &[]);
    }
    coalition.assert_no_record(second, new_quorum.to_vec());
    coalition.withdraw_support();
    coalition.support_message(&coalition.sign_carrier(4, second, true), new_quorum.to_vec());
    coalition.wait_for_record(second, new_quorum.to_vec());
}

fn quorums_before_and_after_a_growth_do_not_split_a_slot<N: Network>() {
    let (mut coalition, honest_nodes) = (Coalition::<N>::start(10, 5, &[4]), [0, 1, 2, 3, 5, 6, 7, 8, 9]);
    let versions = split_founders(&mut coalition, &honest_nodes[..3], &[3]);
    coalition.change_members(5, &[], []);
    coalition.network.install_roster(3);
    assert_second_version_is_renumbered(&mut coalition, &versions[1], &honest_nodes[3..]);
    coalition.network.apply_operation(Heal, Vec::new());
    versions.iter().for_each(|version| coalition.wait_for_record(version, honest_nodes));
    coalition.assert_promises(&honest_nodes);
}

fn quorums_before_and_after_a_shrink_do_not_split_a_slot<N: Network>() {
    let mut coalition = Coalition::<N>::start(10, 10, &[8, 9]);
    let [_, second] = split_founders(&mut coalition, &[0, 1, 2, 3, 4], &[5, 6, 7]);
    coalition.change_members(0, &[0, 1, 2, 3, 9], [5]);
    assert_second_version_is_renumbered(&mut coalition, &second, &[5, 6, 7]);
    coalition.network.apply_operation(Heal, Vec::new());
    coalition.wait_for_record(&second, [4]);
    coalition.assert_promises(&[4, 5, 6, 7]);
}

/// Two of five founders reach the `feedback_threshold` of version 1, but are only a fifth of version 3.
fn founders_decide_nothing_in_their_old_roster<N: Network>() {
    let (mut coalition, honest_nodes) = (Coalition::<N>::start(10, 5, &[3, 4]), [0, 1, 2, 5, 6, 7, 8, 9]);
    assert_eq!(coalition.network.roster().roster().thresholds.feedback_threshold, 2);
    coalition.change_members(4, &[], [0]);
    coalition.wait_until_up_to_date(honest_nodes[..7].to_vec());
    coalition.change_members(1, &[], [0]);
    coalition.wait_until_up_to_date(honest_nodes);
    let other_sender = MemberId(4);
    let versions =
        ["closed", "open"].map(|text| coalition.sign_original(1, 1, text, |draft| draft.slot.sender = other_sender));
    let false_history = coalition.sign_original(1, 1, "never sent under version 1", |_| ());
    coalition.support_message(&versions[0], [0, 1, 5, 6]);
    coalition.support_message(&versions[1], [2, 7, 8, 9]);
    coalition.support_message(&false_history, honest_nodes);
    coalition.network.apply_operation(Wipe, vec![9]);
    coalition.network.apply_operation(Restart, vec![9]);
    coalition.wait_until_up_to_date([9]);
    for message in versions.iter().chain([&false_history]) {
        coalition.assert_echoes(message, &honest_nodes, &[]);
    }
    let current = coalition.sign_original(3, 2, "sent under version 3", |_| ());
    // Without these three, a quorum needs the votes of both founders.
    coalition.network.apply_operation(Partition, honest_nodes[5..].to_vec());
    coalition.support_message(&current, honest_nodes[..5].to_vec());
    coalition.wait_for_record(&current, honest_nodes[..5].to_vec());
    coalition.network.apply_operation(Heal, Vec::new());
    coalition.wait_for_record(&current, honest_nodes);
    coalition.assert_promises(&honest_nodes);
}

/// The remaining colluder relays and reports the revoked member's originals and carriers.
fn revoked_key_publishes_nothing<N: Network>() {
    let (mut coalition, honest_nodes) = (Coalition::<N>::start(10, 10, &[8, 9]), [0, 1, 2, 3, 4, 5, 6, 7]);
    let original = coalition.sign_original(1, 1, "sent after the revocation", |_| ());
    let old_carrier = coalition.sign_carrier(2, &original, true);
    coalition.change_members(0, &[8], [0]);
    coalition.wait_until_up_to_date(honest_nodes);
    let current_messages = [coalition.sign_carrier(3, &original, true), coalition.sign_original(2, 4, "", |_| ())];
    for message in [original, old_carrier].iter().chain(&current_messages) {
        coalition.support_message(message, honest_nodes);
        coalition.assert_echoes(message, &honest_nodes, &[]);
    }
    let colluder_message = coalition.sign_original(2, 1, "", |draft| draft.slot.sender = MemberId(9));
    coalition.support_message(&colluder_message, honest_nodes);
    coalition.wait_for_record(&colluder_message, honest_nodes);
    coalition.assert_promises(&honest_nodes);
}

/// Nodes 1 and 2 are offline while four of seven members are replaced. They cannot tell node 0 from the honest only holder
/// of a saved update, so such an update cannot spread either.
fn single_survivor_cannot_vouch_for_a_revoked_key<N: Network>() {
    let (mut coalition, honest_nodes) = (Coalition::<N>::start(9, 7, &[3, 0]), [1, 2, 7, 8]);
    let forged = coalition.sign_original(1, 1, "Route 9 is closed", |_| ());
    coalition.network.apply_operation(Kill, vec![1, 2, 4, 5, 6]);
    coalition.change_members(2, &[3, 4, 5, 6], []);
    coalition.network.apply_operation(Restart, vec![1, 2]);
    // The coalition serves no roster, and the simulated transport has no invitations.
    [1, 2].into_iter().for_each(|node| coalition.network.install_roster(node));
    coalition.support_message(&forged, honest_nodes);
    coalition.wait_until_up_to_date(honest_nodes);
    coalition.assert_echoes(&forged, &honest_nodes, &[]);
    let survivor_message = coalition.sign_original(2, 1, "", |draft| draft.slot.sender = MemberId(0));
    coalition.support_message(&survivor_message, honest_nodes);
    coalition.wait_for_record(&survivor_message, honest_nodes);
    coalition.assert_no_record(&forged, honest_nodes);
    coalition.assert_promises(&honest_nodes);
}

/// Node 0 misses the replacement of two of five members, and then reaches only their keys.
fn node_with_a_stale_roster_does_not_trust_retired_keys<N: Network>() {
    for outage in [Kill, Wipe] {
        let (mut coalition, honest_nodes) = (Coalition::<N>::start(7, 5, &[3, 4]), [0, 1, 2, 5, 6]);
        let [real, forged] = coalition.sign_versions();
        coalition.network.apply_operation(outage, vec![0]);
        coalition.support_message(&real, [1, 2]);
        coalition.wait_for_record(&real, [1, 2]);
        coalition.change_members(2, &[3, 4], [1, 2]);
        coalition.wait_until_up_to_date([1, 2, 5, 6]);
        coalition.network.apply_operation(Partition, vec![0]);
        coalition.support_message(&forged, [0]);
        coalition.network.apply_operation(Restart, vec![0]);
        coalition.wait_for_subscription(0);
        coalition.run_for(2 * SETTLE_TIME);
        coalition.network.apply_operation(Heal, Vec::new());
        coalition.wait_for_record(&real, honest_nodes);
        coalition.assert_no_record(&forged, honest_nodes);
        coalition.assert_promises(&honest_nodes);
    }
}

/// Nodes 0 and 1 lose their disks in turn, and get the second version first. With node 3 they would be a quorum for it.
fn disk_losses_do_not_add_up_to_a_second_version<N: Network>() {
    for is_delivered in [false, true] {
        let mut coalition = Coalition::<N>::start(5, 5, &[4]);
        let [first, second] = coalition.sign_versions();
        coalition.network.apply_operation(Partition, vec![3]);
        coalition.run_for(SETTLE_TIME / 10);
        coalition.support_message(&second, [3]);
        if is_delivered {
            coalition.support_message(&first, [0, 1, 2]);
            coalition.wait_for_record(&first, [0, 1, 2]);
        } else {
            // One remaining echo is below the threshold at which any node pulls a message.
            coalition.network.apply_operation(Kill, vec![2]);
            coalition.offer_message(&first, [0, 1]);
            coalition.assert_echoes(&first, &[0, 1, 3], &[0, 1]);
        }
        coalition.withdraw_support();
        for node in [0, 1] {
            coalition.network.apply_operation(Wipe, vec![node]);
            coalition.support_message(&second, [node]);
            coalition.network.apply_operation(Partition, vec![node, 3]);
            coalition.network.apply_operation(Restart, vec![node]);
            coalition.wait_for_subscription(node);
            coalition.run_for(SETTLE_TIME / 2);
            coalition.withdraw_support();
            coalition.network.apply_operation(Kill, vec![2]);
            coalition.network.apply_operation(Restart, vec![2]);
            coalition.network.apply_operation(Partition, vec![0, 1, 2]);
            coalition.wait_until_up_to_date([node]);
            coalition.assert_echoes(&second, &[node, 3], &[3]);
        }
        coalition.network.apply_operation(Heal, Vec::new());
        coalition.support_message(&second, [3]);
        coalition.wait_until_up_to_date(0..4);
        coalition.run_for(SETTLE_TIME);
        coalition.assert_no_record(&second, 0..4);
        if is_delivered {
            coalition.wait_for_record(&first, 0..4);
        }
        coalition.assert_promises(&[0, 1, 2, 3]);
    }
}
