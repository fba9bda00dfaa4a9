//! What a Byzantine member can make a node keep.

use std::time::Duration;

use nuhaven_harness::scenario::Operation::{Kill, Restart};
use nuhaven_harness::simulator::Action;
use nuhaven_proto::message::Message;
use nuhaven_proto::types::Votes;

use crate::byzantine::{Attack, SENDER};
use crate::support::{BYZANTINE, HONEST, Script};

/// So many open chains fill a key's window.
const CHAINS_PER_WINDOW: u32 = 16;
/// Above this number of versions, a node's stalled chains are compacted.
const MAX_ACTIVE_VERSIONS: usize = 16_384;

fn restart_node_0(attack: &mut Attack) {
    for operation in [Kill, Restart] {
        attack.simulation.apply_action(&Action::Trace(operation, vec![0]));
    }
    attack.wait_for_votes();
}

fn count_tracked_messages(attack: &mut Attack) -> usize {
    attack.simulation.get_engine(0).get_status().tracked_messages
}

/// Leaves so few honest nodes online that each needs the ready and commit votes of node 0. Returns their number.
fn require_node_0(attack: &mut Attack) -> usize {
    let online_count = attack.thresholds().commit_threshold.into();
    attack.simulation.apply_action(&Action::Trace(Kill, (online_count..HONEST.end).collect()));
    online_count
}

/// Node 0 alone holds a message that it echoes and one that it cannot. Then `abandon` stops all echoes for their chain.
/// It keeps `expected_count` of them, and never echoes another version.
fn assert_kept_count(expected_count: usize, abandon: impl FnOnce(&mut Attack)) {
    let mut attack = Attack::start(Script::new());
    let [first, second] = [1, 2].map(|tag| attack.sign_message(1, tag, |_| ()));
    attack.offer_message(&first, [0]);
    attack.offer_message(&attack.sign_chain(first.clone(), 3)[2], [0]);
    assert_eq!((attack.count_votes(&first), count_tracked_messages(&mut attack)), ([1, 0, 0], 2));
    abandon(&mut attack);
    attack.wait_for_votes();
    attack.simulation.run_for(Duration::from_secs(30));
    // A discard becomes durable with the next sync.
    attack.offer_message(&attack.sign_message(1, 1, |draft| draft.slot.sender.0 += 1), HONEST);
    attack.wait_for_votes();
    restart_node_0(&mut attack);
    assert_eq!(count_tracked_messages(&mut attack), expected_count);
    // The vote monitor reports an echo of the second version.
    attack.offer_message(&second, [0]);
    attack.wait_for_votes();
    attack.assert_promises();
}

#[test]
fn messages_below_a_delivered_term_are_discarded() {
    assert_kept_count(0, |attack| attack.offer_message(&attack.sign_message(2, 3, |_| ()), HONEST));
}

#[test]
fn message_of_an_equivocator_is_discarded_unless_it_is_echoed() {
    assert_kept_count(1, |attack| {
        let [first, second] = [3, 4].map(|tag| attack.sign_message(2, tag, |_| ()));
        attack.send_evidence(&first, &second, HONEST);
    });
}

#[test]
fn message_of_a_revoked_member_is_discarded_unless_it_is_echoed() {
    assert_kept_count(1, |attack| attack.simulation.apply_action(&Action::Revoke { node: SENDER }));
}

#[test]
fn byzantine_voters_create_no_unsigned_version() {
    let mut attack = Attack::start(Script::new());
    for tag in 0..10 {
        attack.send_votes(&attack.sign_message(1, tag, |_| ()), Votes::ALL, BYZANTINE, [0]);
        (0..45).for_each(|_| attack.run_step());
    }
    assert_eq!(count_tracked_messages(&mut attack), 0);
}

/// Makes node 0 alone see the echo threshold for a chain of `length` messages, and then supersedes its incarnation.
fn abandon_chain(attack: &mut Attack, incarnation: u32, length: usize) -> Vec<Message> {
    let chain = attack.sign_chain(attack.sign_message(incarnation, incarnation as u8, |_| ()), length);
    let echo_count = usize::from(attack.thresholds().echo_threshold) - BYZANTINE.len();
    chain.iter().for_each(|message| attack.offer_message(message, 0..echo_count));
    attack.wait_for_votes();
    chain.iter().for_each(|message| attack.send_votes(message, Votes::ECHO, BYZANTINE, [0]));
    attack.offer_message(&attack.sign_message(incarnation + 1, incarnation as u8 + 1, |_| ()), HONEST);
    attack.wait_for_votes();
    chain
}

#[test]
fn abandoned_chains_limit_no_ready_vote() {
    let mut attack = Attack::start(Script::new());
    let chains = [2, 4, 6, 8].map(|incarnation| abandon_chain(&mut attack, incarnation, 32));
    attack.withdraw_offers();
    for _ in 0..2 {
        attack.simulation.run_for(Duration::from_secs(45));
        assert_eq!(count_tracked_messages(&mut attack), 4 * 32);
        assert_eq!(chains.each_ref().map(|chain| attack.count_votes(&chain[31])[1]), [1; 4]);
        restart_node_0(&mut attack);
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
fn restored_ready_vote_completes_a_later_feedback() {
    let mut attack = Attack::start(Script::new());
    let message = abandon_chain(&mut attack, 2, 1).remove(0);
    attack.withdraw_offers();
    attack.simulation.run_for(Duration::from_secs(45));
    restart_node_0(&mut attack);
    let feedback_threshold = usize::from(attack.thresholds().feedback_threshold);
    assert_eq!(feedback_threshold, BYZANTINE.len() + 1);
    attack.offer_message(&message, HONEST);
    attack.send_votes(&message, Votes::READY, BYZANTINE, 1..feedback_threshold);
    assert_eq!(attack.count_deliveries(&message), HONEST.end);
    attack.assert_promises();
}

#[test]
fn burst_of_incarnations_stays_within_the_window() {
    let mut attack = Attack::start(Script::new());
    for incarnation in 1..=3 * CHAINS_PER_WINDOW {
        attack.offer_message(&attack.sign_message(incarnation, incarnation as u8, |_| ()), [0]);
    }
    attack.wait_for_votes();
    assert!((1..=CHAINS_PER_WINDOW as usize).contains(&count_tracked_messages(&mut attack)));
}

#[test]
fn full_window_survives_a_restart_and_stops_only_the_echo() {
    let mut attack = Attack::start(Script::new());
    let online_count = require_node_0(&mut attack);
    for incarnation in 1..=CHAINS_PER_WINDOW + 4 {
        attack.offer_message(&attack.sign_message(incarnation, incarnation as u8, |_| ()), [0]);
        // A message that a later term overtakes is refused.
        attack.run_step();
    }
    attack.wait_for_votes();
    restart_node_0(&mut attack);
    assert_eq!(count_tracked_messages(&mut attack), CHAINS_PER_WINDOW as usize);
    let message = attack.sign_message(100, 100, |_| ());
    attack.offer_message(&message, 0..online_count);
    assert_eq!(attack.count_votes(&message), [online_count - 1, 0, 0]);
    attack.send_votes(&message, Votes::ECHO, [SENDER], 0..online_count);
    assert_eq!(attack.count_deliveries(&message), online_count);
    attack.assert_promises();
}

#[test]
fn compacted_chain_gets_every_vote_and_is_delivered() {
    let mut attack = Attack::start(Script::new());
    let online_count = require_node_0(&mut attack);
    let withheld = attack.sign_message(1, 1, |draft| draft.slot.sender.0 += 1);
    attack.offer_chain(&attack.sign_chain(withheld, MAX_ACTIVE_VERSIONS + 1)[1..], 0);
    let chain = attack.sign_chain(attack.sign_message(1, 1, |_| ()), 100);
    chain.iter().for_each(|message| attack.offer_message(message, 0..online_count - 1));
    attack.simulation.run_for(Duration::from_secs(10));
    assert_eq!(count_tracked_messages(&mut attack), MAX_ACTIVE_VERSIONS + chain.len());
    assert_eq!(attack.count_votes(&chain[99]), [online_count - 1, 0, 0]);
    chain.iter().for_each(|message| attack.offer_message(message, [online_count - 1]));
    assert_eq!(attack.count_deliveries(&chain[99]), online_count);
    attack.assert_promises();
}
