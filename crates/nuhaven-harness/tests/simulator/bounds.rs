//! What a Byzantine member can make a node keep.

use std::time::Duration;

use nuhaven_harness::scenario::Operation::{Kill, Restart};
use nuhaven_harness::simulator::Action;
use nuhaven_proto::types::Votes;

use crate::byzantine::{Attack, SENDER};
use crate::support::{HONEST, Script};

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
