//! A node that may have missed roster versions trusts no minority of its roster, whose keys may be retired.

use nuhaven_harness::scenario::Operation::{self, *};
use nuhaven_proto::engine::NodeState;

use crate::support::{Script, SimulationExt};

/// Node 0 returns from `outage` and reaches more than `feedback_threshold` members, but no `commit_threshold`.
fn check_return_to_minority(outage: Operation, end: &[Operation]) {
    let mut simulation = Script::new().with_load(2000..2500, 1..4).start();
    simulation.apply_operation_at(1000, outage, [0]);
    end.iter().for_each(|&operation| simulation.apply_operation_at(9000, operation, [0]));
    simulation.apply_operation_at(9000, Partition, 0..10);
    simulation.run_until_ms(15_000);
    assert_eq!(simulation.list_deliveries(1).len(), 10, "precondition: the minority reports the messages");
    assert_eq!(simulation.get_engine(0).get_counters().delivered_messages, 0);
    assert_ne!(simulation.get_engine(0).state(), NodeState::Ready);
    simulation.apply_operation_at(15_000, Heal, []);
    simulation.assert_all_delivered();
}

#[test]
fn restarted_node_delivers_nothing_before_a_quorum_confirms_its_roster() {
    check_return_to_minority(Wipe, &[Restart]);
}

#[test]
fn resumed_node_delivers_nothing_before_a_quorum_confirms_its_roster() {
    check_return_to_minority(Pause, &[Resume]);
}

#[test]
fn reconnected_node_delivers_nothing_before_a_quorum_confirms_its_roster() {
    check_return_to_minority(Partition, &[]);
}
