//! Runs that only the oracle judges. check_mutations.py breaks the product in one way per promise, and expects one of
//! them to fail with that promise.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use nuhaven_harness::scenario::Operation::{Heal, Kill, Partition, Restart, Wipe};
use nuhaven_harness::scenario::{Scenario, assign_roles};
use nuhaven_harness::simulator::{Action, Options, Simulation};
use nuhaven_proto::message::Header;
use nuhaven_proto::types::Class;
use nuhaven_proto::wire;

use crate::support::{BYZANTINE, HONEST, Script, SimulationExt};

fn start_script(script: Script) -> Simulation {
    let options = Options { monitor: false, subscriber_count: 2, ..script.options.clone() };
    Script { options, ..script }.start()
}

/// Returns the number of gaps.
fn assert_promises_without_limits(simulation: Simulation) -> u64 {
    let report = simulation.finish();
    assert!(
        report.violations.is_empty(),
        "violated: {:?}\n{:#?}",
        report.violations.counts,
        report.violations.examples
    );
    assert_eq!(report.exceeded_limits, [0; 0]);
    report.history_counters.get("gaps")
}

#[test]
fn roster_change_restart_and_disk_loss_under_load_keep_every_promise() {
    let mut simulation = start_script(Script::new().with_load(0..8000, 0..4));
    simulation.apply_at(1000, Action::ChangeMembers { added_count: 0, revoked_nodes: Vec::new() });
    simulation.apply_action(&Action::SpreadRoster);
    simulation.apply_operation_at(3000, Kill, [0, 1]);
    simulation.apply_operation_at(3500, Restart, [0, 1]);
    simulation.apply_operation_at(5000, Partition, [1]);
    for operation in [Wipe, Heal, Restart] {
        simulation.apply_operation_at(6000, operation, [1]);
    }
    simulation.run_until_ms(15_000);
    assert_eq!(assert_promises_without_limits(simulation), 0);
}

/// The sender receives only probes, so it carries an update that the others have recorded. That carrier is the `prev` of
/// its second update.
#[test]
fn carrier_of_a_recorded_update_adds_no_record() {
    const SENDER: usize = 0;
    let mut simulation = start_script(Script::new());
    simulation.apply_at(2000, Action::SuspendTimeLimits(vec![SENDER]));
    let has_carrier = Arc::new(AtomicBool::new(false));
    let has_seen_carrier = has_carrier.clone();
    simulation.set_packet_filter(Some(Box::new(move |packet| {
        let is_carrier = Header::decode(packet.bytes.clone()).is_ok_and(|header| header.is_carrier());
        has_seen_carrier.fetch_or(is_carrier, Ordering::Relaxed);
        let control = (packet.class == Class::Control).then(|| wire::Packet::decode(&packet.bytes)).flatten();
        packet.receiver.index() != SENDER
            || matches!(control, Some(wire::Packet::Probe(_) | wire::Packet::ProbeReply(_)))
    })));
    simulation.add_publication(SENDER, 200, Vec::new());
    simulation.apply_at(5000, Action::ChangeMembers { added_count: 0, revoked_nodes: Vec::new() });
    assert_eq!(simulation.list_deliveries(1).len(), 1, "precondition: the original is recorded");
    HONEST.for_each(|node| simulation.apply_action(&Action::ApplyRoster { node }));
    simulation.add_publication(SENDER, 200, Vec::new());
    simulation.apply_at(12_000, Action::SuspendTimeLimits(Vec::new()));
    assert!(has_carrier.load(Ordering::Relaxed), "precondition: the first update is carried");
    assert!(simulation.list_deliveries(1).len() > 1, "precondition: the carrier is delivered");
    simulation.set_packet_filter(None);
    simulation.run_until_ms(20_000);
    assert_eq!(assert_promises_without_limits(simulation), 0);
}

#[test]
fn node_that_returns_after_pruning_has_gaps_only_if_no_member_retains_the_history() {
    const RETURNING: usize = HONEST.end - 1;
    for holders in [&[RETURNING, RETURNING - 1][..], &[RETURNING]] {
        let mut script = Script::new().with_load(0..12_000, 0..4).with_retention(3000);
        script.options.max_age_by_node =
            holders.iter().map(|&node| (node, std::time::Duration::from_hours(1))).collect();
        let mut simulation = start_script(script);
        simulation.apply_operation_at(1000, Kill, [RETURNING]);
        simulation.apply_operation_at(10_000, Restart, [RETURNING]);
        simulation.run_until_ms(30_000);
        assert_eq!(assert_promises_without_limits(simulation) > 0, holders.len() == 1);
    }
}

/// The Byzantine members lie in their listings.
#[test]
fn current_state_outlasts_a_fast_clock_and_a_gap() {
    const RETURNING: usize = HONEST.end - 1;
    let Script { arguments, options, publications } = Script::new().with_load(0..8000, 0..4).with_retention(3000);
    let roles = assign_roles(&arguments, BYZANTINE.map(|node| (node, "lie-floor".to_owned())).collect());
    let scenario = Scenario::from_parts(&arguments, roles, publications, Vec::new());
    let mut simulation = Simulation::new(scenario, Options { state: true, ..options }).unwrap();
    simulation.apply_operation_at(1000, Kill, [RETURNING]);
    simulation.apply_at(4000, Action::SetClock { node: 0, offset_micros: 36_000_000_000 });
    simulation.apply_at(6000, Action::SetClock { node: 0, offset_micros: 0 });
    simulation.apply_operation_at(14_000, Restart, [RETURNING]);
    simulation.run_until_ms(25_000);
    assert!(assert_promises_without_limits(simulation) > 0, "precondition: a node has a gap");
}
