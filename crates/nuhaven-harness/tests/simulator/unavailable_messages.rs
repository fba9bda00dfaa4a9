//! A message that Byzantine votes decide after every honest member has released it.

use nuhaven_harness::scenario::Operation::{Kill, Restart};
use nuhaven_harness::simulator::Action;
use nuhaven_proto::engine::NodeState;
use nuhaven_proto::message::Message;
use nuhaven_proto::types::Votes;

use crate::byzantine::{Attack, is_vote_packet};
use crate::support::{BYZANTINE, HONEST, Script};

/// Until the decision, the online honest nodes are one too few for a commit vote.
fn decide_released_message() -> (Attack, Message) {
    let mut script = Script::new();
    script.arguments.no_relay = true;
    let mut attack = Attack::start(script);
    let online = 0..usize::from(attack.thresholds().ready_threshold) - 1;
    attack.simulation.apply_action(&Action::Trace(Kill, (online.end..HONEST.end).collect()));
    let [message, superseding] = [1, 2].map(|tag| attack.sign_message(u32::from(tag) << 17, tag, |_| ()));
    attack.offer_message(&message, online.clone());
    attack.send_votes(&message, Votes::ECHO, BYZANTINE, online.clone());
    assert_eq!(attack.count_votes(&message), [online.end, online.end, 0]);
    attack.offer_message(&superseding, online.clone());
    attack.send_votes(&superseding, Votes::ECHO | Votes::READY | Votes::COMMIT, BYZANTINE, online.clone());
    assert_eq!(attack.count_deliveries(&superseding), online.end);
    attack.withdraw_offers();
    (0..20).for_each(|_| attack.wait_for_votes());
    attack.send_votes(&message, Votes::ECHO | Votes::READY | Votes::COMMIT, BYZANTINE, online.clone());
    assert_eq!(attack.count_votes(&message), [0, online.end, online.end]);
    attack.simulation.apply_action(&Action::Trace(Restart, (online.end..HONEST.end).collect()));
    attack.wait_for_votes();
    (attack, message)
}

#[test]
fn unavailable_message_causes_no_lasting_lag_and_is_delivered_once_it_is_served() {
    let (mut attack, message) = decide_released_message();
    attack.wait_for_votes();
    for node in HONEST {
        assert_eq!(attack.simulation.get_engine(node).get_status().lag.as_millis(), 0);
    }
    attack.offer_message(&message, [0]);
    attack.withdraw_offers();
    assert_eq!(attack.count_deliveries(&message), HONEST.end);
    attack.assert_promises();
}

#[test]
fn recovery_does_not_wait_for_an_unavailable_message() {
    let (mut attack, message) = decide_released_message();
    // Chains without their first message fill the key's window, so that node 0 stores only the header of `message`.
    for tag in 3..19 {
        let first = attack.sign_message(u32::from(tag) << 17, tag, |_| ());
        attack.offer_message(&attack.sign_successor(&first), [0]);
    }
    attack.count_votes(&message);
    attack.wait_for_votes();
    for operation in [Kill, Restart] {
        attack.simulation.apply_action(&Action::Trace(operation, vec![0]));
    }
    attack.drop_packets(|packet| is_vote_packet(packet) && HONEST.contains(&packet.sender.index()));
    attack.wait_for_votes();
    attack.offer_message(&message, [0]);
    attack.withdraw_offers();
    attack.send_votes(&message, Votes::ECHO | Votes::READY | Votes::COMMIT, BYZANTINE, [0]);
    attack.wait_for_votes();
    attack.drop_packets(|_| false);
    (0..4).for_each(|_| attack.wait_for_votes());
    assert_eq!(attack.count_deliveries(&message), 0);
    assert_eq!(attack.simulation.get_engine(0).state(), NodeState::Ready);
    attack.assert_promises();
}
