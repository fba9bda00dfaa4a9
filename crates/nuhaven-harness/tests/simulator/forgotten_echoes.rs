//! A node that has lost its disk does not echo a second version of a slot while another member votes for the first.

use nuhaven_harness::scenario::Operation::{Restart, Wipe};
use nuhaven_harness::simulator::Action;
use nuhaven_proto::engine::NodeState;
use nuhaven_proto::message::Message;

use crate::byzantine::{Attack, is_vote_packet};
use crate::support::{Script, SimulationExt};

const WIPED: usize = 0;
const WITNESS: usize = 1;

/// [`WIPED`] and [`WITNESS`] echo a chain of `length` messages. Returns another version of its first slot.
fn start_attack(length: usize) -> (Attack, Message) {
    let mut attack = Attack::start(Script::new());
    let [first, second] = [1, 2].map(|tag| attack.sign_message(1, tag, |_| ()));
    let chain = attack.sign_chain(first, length);
    chain.iter().for_each(|message| attack.offer_message(message, [WIPED, WITNESS]));
    assert_eq!(attack.count_votes(&chain[length - 1]), [2, 0, 0]);
    (attack, second)
}

fn wipe_node(attack: &mut Attack) {
    for operation in [Wipe, Restart] {
        attack.simulation.apply_action(&Action::Trace(operation, vec![WIPED]));
    }
    attack.wait_for_votes();
}

fn assert_no_echo(mut attack: Attack, second: &Message) {
    attack.wait_for_votes();
    assert_eq!(attack.simulation.get_engine(WIPED).state(), NodeState::Ready);
    assert_eq!(attack.count_votes(second), [0; 3]);
    attack.assert_promises();
}

#[test]
fn second_version_that_arrives_after_the_recovery_gets_no_echo() {
    let (mut attack, second) = start_attack(1);
    wipe_node(&mut attack);
    attack.offer_message(&second, [WIPED]);
    assert_no_echo(attack, &second);
}

#[test]
fn second_version_that_arrives_during_the_recovery_gets_no_echo() {
    for length in [1, 3] {
        let (mut attack, second) = start_attack(length);
        attack.drop_packets(|packet| packet.receiver.index() == WIPED && is_vote_packet(packet));
        wipe_node(&mut attack);
        attack.offer_message(&second, [WIPED]);
        attack.wait_for_votes();
        let status = attack.simulation.get_engine(WIPED).get_status();
        assert_eq!((status.state, status.tracked_messages), (NodeState::Recovering, 1));
        attack.drop_packets(|_| false);
        assert_no_echo(attack, &second);
    }
}

#[test]
fn node_that_votes_during_a_search_for_pruned_history_echoes_no_second_version() {
    let mut attack = Attack::start(Script::new().with_retention(2000).with_load(0..500, 2..3));
    attack.simulation.run_until_ms(20_000);
    let [first, second] = [1, 2].map(|tag| attack.sign_message(1, tag, |_| ()));
    attack.offer_message(&first, [WIPED, WITNESS]);
    assert_eq!(attack.count_votes(&first), [2, 0, 0]);
    [Wipe, Restart]
        .into_iter()
        .for_each(|operation| attack.simulation.apply_action(&Action::Trace(operation, vec![WIPED])));
    // The search waits 2.5 s for the silent members.
    (0..75).for_each(|_| attack.run_step());
    attack.offer_message(&second, [WIPED]);
    (0..25).for_each(|_| attack.run_step());
    assert_eq!(attack.simulation.get_engine(WIPED).state(), NodeState::Recovering, "precondition: the search goes on");
    assert_eq!(attack.count_votes(&second), [0; 3]);
}
