//! What a Byzantine member can make a node keep.

use std::time::Duration;

use nuhaven_harness::scenario::Operation::{Kill, Restart};
use nuhaven_harness::simulator::Action;
use nuhaven_proto::message::Message;
use nuhaven_proto::types::Votes;

use crate::byzantine::{Attack, SENDER};
use crate::support::{BYZANTINE, HONEST, Script};

/// Node 0 alone echoes a message, and then `abandon` makes its slot unable to get echoes.
fn assert_abandoned_message_is_discarded(abandon: impl FnOnce(&mut Attack)) {
    let mut attack = Attack::start(Script::new());
    let [first, second] = [1, 2].map(|tag| attack.sign_message(1, tag, |_| ()));
    attack.offer_message(&first, [0]);
    assert_eq!(attack.count_votes(&first), [1, 0, 0]);
    abandon(&mut attack);
    attack.wait_for_votes();
    attack.simulation.run_for(Duration::from_secs(30));
    for operation in [Kill, Restart] {
        attack.simulation.apply_action(&Action::Trace(operation, vec![0]));
    }
    assert_eq!(attack.simulation.get_engine(0).get_status().tracked_messages, 0);
    attack.wait_for_votes();
    // The vote monitor reports an echo of the second version.
    attack.offer_message(&second, [0]);
    attack.wait_for_votes();
    attack.assert_promises();
}

#[test]
fn message_of_a_superseded_incarnation_is_discarded_with_its_echo() {
    assert_abandoned_message_is_discarded(|attack| attack.offer_message(&attack.sign_message(2, 3, |_| ()), HONEST));
}

#[test]
fn message_of_an_equivocator_is_discarded_with_its_echo() {
    assert_abandoned_message_is_discarded(|attack| {
        let [first, second] = [3, 4].map(|tag| attack.sign_message(2, tag, |_| ()));
        attack.send_evidence(&first, &second, HONEST);
    });
}

#[test]
fn message_of_a_revoked_member_is_discarded_with_its_echo() {
    assert_abandoned_message_is_discarded(|attack| attack.simulation.apply_action(&Action::Revoke { node: SENDER }));
}

#[test]
fn voter_creates_at_most_three_unsigned_versions_of_a_slot() {
    let mut attack = Attack::start(Script::new());
    for tag in 0..10 {
        attack.send_votes(&attack.sign_message(1, tag, |_| ()), Votes::ECHO, [SENDER], [0]);
        (0..45).for_each(|_| attack.run_step());
    }
    assert_eq!(attack.simulation.get_engine(0).get_status().tracked_messages, 3);
}

/// Makes node 0 alone see the echo threshold for a chain of `length` messages, and then supersedes its incarnation.
fn abandon_chain(attack: &mut Attack, incarnation: u32, length: usize) -> Vec<Message> {
    let first = attack.sign_message(incarnation, incarnation as u8, |_| ());
    let chain: Vec<_> =
        std::iter::successors(Some(first), |prev| Some(attack.sign_successor(prev))).take(length).collect();
    let echo_count = usize::from(attack.thresholds().echo_threshold) - BYZANTINE.len();
    chain.iter().for_each(|message| attack.offer_message(message, 0..echo_count));
    attack.wait_for_votes();
    chain.iter().for_each(|message| attack.send_votes(message, Votes::ECHO, BYZANTINE, [0]));
    attack.offer_message(&attack.sign_message(incarnation + 1, incarnation as u8 + 1, |_| ()), HONEST);
    attack.wait_for_votes();
    chain
}

#[test]
fn sender_leaves_a_bounded_number_of_ready_votes_and_no_entry() {
    let mut attack = Attack::start(Script::new());
    let chains = [2, 4, 6, 8].map(|incarnation| abandon_chain(&mut attack, incarnation, 32));
    attack.withdraw_offers();
    for operations in [&[][..], &[Kill, Restart]] {
        operations.iter().for_each(|&operation| attack.simulation.apply_action(&Action::Trace(operation, vec![0])));
        attack.simulation.run_for(Duration::from_secs(45));
        assert_eq!(attack.simulation.get_engine(0).get_status().tracked_messages, 0);
        assert_eq!(chains.each_ref().map(|chain| attack.count_votes(&chain[31])[1]), [1, 1, 0, 0]);
    }
    // Node 0 still delivers this sender's messages.
    let message = attack.sign_message(10, 10, |_| ());
    let online = 0..attack.thresholds().echo_threshold.into();
    attack.simulation.apply_action(&Action::Trace(Kill, (online.end..HONEST.end).collect()));
    attack.offer_message(&message, online.clone());
    assert_eq!(attack.count_deliveries(&message), online.end);
    attack.assert_promises();
}

#[test]
fn unloaded_ready_vote_completes_a_later_feedback() {
    let mut attack = Attack::start(Script::new());
    let message = abandon_chain(&mut attack, 2, 1).remove(0);
    attack.withdraw_offers();
    attack.simulation.run_for(Duration::from_secs(45));
    assert_eq!(attack.simulation.get_engine(0).get_status().tracked_messages, 0);
    let feedback_threshold = usize::from(attack.thresholds().feedback_threshold);
    assert_eq!(feedback_threshold, BYZANTINE.len() + 1);
    attack.offer_message(&message, HONEST);
    attack.send_votes(&message, Votes::READY, BYZANTINE, 1..feedback_threshold);
    assert_eq!(attack.count_deliveries(&message), HONEST.end);
    attack.assert_promises();
}
