//! Runs that only the oracle judges. check_mutations.py breaks the product in one way per promise, and expects one of
//! them to fail with that promise.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use nuhaven_harness::scenario::Operation::{Heal, Kill, Partition, Restart, Wipe};
use nuhaven_harness::scenario::{Scenario, assign_roles};
use nuhaven_harness::simulator::{Action, Options, Simulation};
use nuhaven_oracle::{Failure, Response};
use nuhaven_proto::message::Header;
use nuhaven_proto::types::Class;
use nuhaven_proto::wire;

use crate::support::{BYZANTINE, HONEST, Script, SimulationExt};

fn start_script(script: Script) -> Simulation {
    let options = Options { monitor: false, subscriber_count: 2, ..script.options.clone() };
    Script { options, ..script }.start()
}

/// Runs the current state, and gives each Byzantine member `get_behavior(node)`.
fn start_with_state(script: Script, get_behavior: impl Fn(usize) -> &'static str) -> Simulation {
    let Script { arguments, options, publications } = script;
    let roles = assign_roles(&arguments, BYZANTINE.map(|node| (node, get_behavior(node).to_owned())).collect());
    let mut scenario = Scenario::from_parts(&arguments, roles, publications, Vec::new());
    options.share_filling_node.into_iter().for_each(|node| scenario.reserve_smallest_shares(node));
    Simulation::new(scenario, Options { state: true, ..options }).unwrap()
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

/// The Byzantine members lie in their listings, and at first only one honest listing arrives.
#[test]
fn current_state_outlasts_a_fast_clock_and_a_gap() {
    const RETURNING: usize = HONEST.end - 1;
    let mut simulation = start_with_state(Script::new().with_load(0..8000, 0..4).with_retention(3000), |_| "lie-floor");
    simulation.apply_operation_at(1000, Kill, [RETURNING]);
    simulation.apply_at(4000, Action::SetClock { node: 0, offset_micros: 36_000_000_000 });
    simulation.apply_at(6000, Action::SetClock { node: 0, offset_micros: 0 });
    simulation.apply_operation_at(14_000, Restart, [RETURNING]);
    simulation.set_packet_filter(Some(Box::new(|packet| {
        let control = (packet.class == Class::Control).then(|| wire::Packet::decode(&packet.bytes)).flatten();
        !(1..RETURNING).contains(&packet.sender.index()) || !matches!(control, Some(wire::Packet::State(_)))
    })));
    simulation.run_until_ms(22_000);
    simulation.set_packet_filter(None);
    simulation.run_until_ms(35_000);
    assert!(assert_promises_without_limits(simulation) > 0, "precondition: a node has a gap");
}

/// The returning node gets the updates of the larger share after the roster that has lowered it.
#[test]
fn honest_sender_stays_complete_while_it_fills_a_changing_share() {
    const SENDER: usize = 0;
    const RETURNING: usize = HONEST.end - 1;
    let mut script = Script::new().with_load(0..30_000, SENDER..SENDER + 1);
    script.options.share_filling_node = Some(SENDER);
    let mut simulation = start_with_state(script, |_| "silent");
    simulation.apply_operation_at(1000, Kill, [RETURNING]);
    // These rates give 110 entries, and then the minimum of 64.
    for (at_ms, bytes_per_second) in [(10_000, simulation.scenario().budget.bytes_per_second / 4500), (20_000, 1)] {
        simulation.apply_at(at_ms, Action::SetReservedRate { node: SENDER, bytes_per_second });
        simulation.apply_action(&Action::SpreadRoster);
    }
    simulation.apply_operation_at(22_000, Restart, [RETURNING]);
    simulation.run_until_ms(30_000);
    let is_refused = |index| simulation.list_responses(index).contains(&Response::Failed(Failure::StateFull));
    let has_refusal = (400..600).any(is_refused);
    assert_promises_without_limits(simulation);
    assert!(has_refusal, "precondition: the lowered share refuses an update");
}

/// Either the sender's clock or that of node 0 shows that the entries have expired, but never both.
#[test]
fn overflowing_sender_is_named_and_one_fast_clock_deletes_no_entry() {
    for (sender, offset_micros) in [(BYZANTINE.start, 0), (BYZANTINE.start + 1, 36_000_000_000)] {
        let mut script = Script::new().with_load(0..8000, 0..4);
        script.options.share_filling_node = Some(1);
        let mut simulation = start_with_state(script, |node| if node == sender { "overflow-state" } else { "silent" });
        simulation.apply_at(0, Action::SetClock { node: 0, offset_micros });
        simulation.apply_at(12_000, Action::SetClock { node: 0, offset_micros: 0 });
        simulation.run_until_ms(15_000);
        let incomplete_senders = simulation.get_state_answer(0).unwrap().incomplete_senders.clone();
        assert_promises_without_limits(simulation);
        assert_eq!(incomplete_senders, [sender]);
    }
}

/// The sender restarts while it is cut off, so it queues its updates.
#[test]
fn urgent_update_passes_only_routine_updates_with_other_subjects() {
    const SENDER: usize = 0;
    let mut simulation = start_with_state(Script::new().with_load(1000..16_000, SENDER..SENDER + 1), |_| "silent");
    for operation in [Partition, Kill, Restart] {
        simulation.apply_operation_at(500, operation, [SENDER]);
    }
    simulation.apply_operation_at(16_000, Heal, []);
    simulation.run_until_ms(25_000);
    let publications = simulation.list_deliveries(1).into_iter().filter_map(|message| message.publication);
    let is_in_order = publications.filter(|index| index % 2 == 1 && index % 5 != 0).is_sorted();
    assert_promises_without_limits(simulation);
    assert!(!is_in_order, "precondition: a queued update without links passes another");
}
