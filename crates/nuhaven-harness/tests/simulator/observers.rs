//! Members that publish and receive, but count in no quorum. They have no address, so no voter can dial them.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use nuhaven_harness::scenario::Operation::*;
use nuhaven_harness::scenario::{Publication, Scenario, assign_roles};
use nuhaven_harness::simulator::{self, Action, Simulation, Throttle};
use nuhaven_proto::engine::Mode;
use nuhaven_proto::roster::Role;
use nuhaven_proto::types::Class;
use nuhaven_proto::wire::{FencePacket, Packet};

use crate::support::{BYZANTINE, HONEST, NODE_COUNT, Script, SimulationExt};

/// The first observer.
const CREW: usize = NODE_COUNT;

/// Adds the observers from [`CREW`] on.
fn create_script(observer_count: usize) -> Script {
    let mut script = Script::new();
    script.arguments.node_count += observer_count;
    script.options.observers = (CREW..CREW + observer_count).collect();
    script
}

/// The nodes in `hostile` have `behavior`, in place of the silent voters of [`Script::start`].
fn start_with_attackers(script: Script, hostile: Range<usize>, behavior: &str) -> Simulation {
    let roles = assign_roles(&script.arguments, hostile.map(|node| (node, behavior.to_owned())).collect());
    Simulation::new(Scenario::from_parts(&script.arguments, roles, script.publications, Vec::new()), script.options)
        .unwrap()
}

/// Counts the packets for which `is_counted` holds, and drops none.
fn count_packets(
    simulation: &mut Simulation,
    is_counted: impl Fn(&simulator::Packet) -> bool + Send + Sync + 'static,
) -> impl Fn() -> usize + 'static {
    let count = Arc::new(AtomicUsize::new(0));
    let shared_count = count.clone();
    simulation.set_packet_filter(Some(Box::new(move |packet| {
        shared_count.fetch_add(is_counted(packet).into(), Ordering::Relaxed);
        true
    })));
    move || count.load(Ordering::Relaxed)
}

#[test]
fn observers_publish_and_receive_under_faults() {
    let mut simulation = create_script(4).with_load(0..12_000, CREW - 6..CREW - 4).start();
    let is_fence_reply = |bytes: &[u8]| matches!(Packet::decode(bytes), Some(Packet::Fence(fence)) if matches!(*fence, FencePacket::Reply(_)));
    let count_voter_work = count_packets(&mut simulation, move |packet| match packet.class {
        Class::Shard => packet.sender.index().max(packet.receiver.index()) >= CREW,
        Class::Vote => packet.sender.index() >= CREW,
        Class::Control => packet.sender.index() >= CREW && is_fence_reply(&packet.bytes),
        _ => false,
    });
    let faults = [
        (1000, Snapshot, vec![CREW + 1]),
        (1500, Restart, vec![CREW + 1]),
        (2000, Kill, vec![CREW, 0]),
        (3500, Restart, vec![CREW, 0]),
        (4000, Partition, vec![CREW + 2, 1]),
        (6000, Heal, vec![]),
        (7000, Wipe, vec![CREW + 3]),
        (7000, Rollback, vec![CREW + 1]),
        (7500, Restart, vec![CREW + 1, CREW + 3]),
        (9000, Pause, vec![CREW]),
        (11_000, Resume, vec![CREW]),
    ];
    let mut faults = faults.into_iter().peekable();
    for (at_ms, node) in (0..12_000).step_by(100).zip((CREW..CREW + 4).cycle()) {
        while let Some((at_ms, operation, nodes)) = faults.next_if(|fault| fault.0 <= at_ms) {
            simulation.apply_operation_at(at_ms, operation, nodes);
        }
        simulation.run_until_ms(at_ms);
        // The larger size is too large for a push to all voters.
        simulation.add_publication(node, if at_ms % 300 == 0 { 60_000 } else { 500 }, Vec::new());
    }
    simulation.wait_for_convergence();
    assert!((CREW..CREW + 4).all(|node| simulation.get_engine(node).mode() == Mode::Observing));
    assert!((0..CREW + 4).all(|node| simulation.get_engine(node).sample().iter().all(|member| member.index() < CREW)));
    assert_eq!(count_voter_work(), 0);
    simulation.assert_all_delivered();
}

#[test]
fn roles_change_under_load() {
    let mut script = create_script(3).with_load(0..14_000, 0..3);
    script.options.joining_node_count = 1;
    // Each of the three senders changes its role, and the other two are observers at first.
    script.publications.iter_mut().for_each(|publication| publication.node = [0, CREW, CREW + 1][publication.node]);
    let mut simulation = script.start();
    let steps = [
        (2000, Action::SetRoles(vec![(0, Role::Observer), (CREW, Role::Voter)])),
        (4000, Action::Join),
        (6000, Action::SetRoles(vec![(0, Role::Voter), (1, Role::Observer)])),
        (9000, Action::SetRoles(vec![(CREW, Role::Observer), (CREW + 1, Role::Voter)])),
    ];
    // This node misses all of them.
    simulation.apply_operation_at(1500, Kill, [CREW + 1]);
    for (at_ms, action) in steps {
        simulation.apply_at(at_ms, action);
        simulation.apply_at(at_ms, Action::SpreadRoster);
    }
    simulation.apply_operation_at(10_000, Restart, [CREW + 1]);
    simulation.wait_for_convergence();
    let modes = [0, 1, CREW, CREW + 1, CREW + 2].map(|node| simulation.get_engine(node).mode());
    assert_eq!(modes, [Mode::Voting, Mode::Observing, Mode::Observing, Mode::Voting, Mode::Observing]);
    simulation.assert_all_delivered();
}

#[test]
fn new_voter_recovers_before_it_votes() {
    let mut simulation = create_script(1).with_load(0..3000, 0..4).start();
    simulation.apply_at(1000, Action::SetRoles(vec![(CREW, Role::Voter)]));
    assert_eq!(simulation.get_engine(CREW).mode(), Mode::Observing);
    simulation.apply_action(&Action::ApplyRoster { node: CREW });
    assert_eq!(simulation.get_engine(CREW).mode(), Mode::Recovering);
    simulation.run_until_ms(4000);
    assert_eq!(simulation.get_engine(CREW).mode(), Mode::Voting);
    simulation.assert_all_delivered();
}

/// Ten of 36 nodes are down, and six have a link of 64 kbit/s, which the load exceeds. Returns the deliveries of a voter.
fn count_deliveries_with_absent_crews(role: Role) -> usize {
    let mut script = create_script(16).with_load(1000..6000, 0..4);
    script.options.observers.retain(|_| role == Role::Observer);
    let mut simulation = script.start();
    simulation.apply_operation_at(0, Kill, CREW..CREW + 10);
    let throttle = Throttle::Link { downlink: 8000, uplink: 8000 };
    simulation.apply_at(0, Action::SetThrottle((CREW + 10..CREW + 16).collect(), Some(throttle)));
    simulation.run_until_ms(7000);
    let delivery_count = simulation.list_deliveries(0).len();
    simulation.apply_action(&Action::SetThrottle((CREW + 10..CREW + 16).collect(), None));
    simulation.apply_operation_at(7000, Restart, CREW..CREW + 10);
    simulation.assert_all_delivered();
    delivery_count
}

#[test]
fn offline_and_slow_crews_stall_the_quorum_only_as_voters() {
    assert_eq!([Role::Voter, Role::Observer].map(count_deliveries_with_absent_crews), [0, 100]);
}

#[test]
fn observers_on_satellite_links_publish_and_receive() {
    let script = create_script(20).with_load(0..6000, CREW - 6..CREW + 20);
    let mut roles = assign_roles(&script.arguments, BYZANTINE.map(|node| (node, "silent".to_owned())).collect());
    roles[CREW..].iter_mut().for_each(|role| role.is_satellite = true);
    let mut publications = script.publications;
    publications
        .iter_mut()
        .filter(|publication| BYZANTINE.contains(&publication.node))
        .for_each(|publication| publication.node = 0);
    let scenario = Scenario::from_parts(&script.arguments, roles, publications, Vec::new());
    Simulation::new(scenario, script.options).unwrap().assert_all_delivered();
}

/// A hub sends four times what the link of 2 Mbit/s carries.
#[test]
fn observer_that_cannot_keep_up_still_publishes_after_a_restart() {
    let mut script = create_script(1).with_load(0..10_000, 0..1);
    script.publications.iter_mut().for_each(|publication| publication.size = 50_000);
    let mut simulation = script.start();
    simulation
        .apply_at(0, Action::SetThrottle(vec![CREW], Some(Throttle::Link { downlink: 250_000, uplink: 250_000 })));
    let count_crew_updates = |simulation: &Simulation| {
        simulation.list_deliveries(0).iter().filter(|delivery| delivery.slot.sender.index() == CREW).count()
    };
    simulation.run_until_ms(3000);
    simulation.add_publication(CREW, 500, Vec::new());
    simulation.run_until_ms(5000);
    assert_eq!(count_crew_updates(&simulation), 1);
    [Kill, Restart].into_iter().for_each(|operation| simulation.apply_operation_at(5000, operation, [CREW]));
    simulation.add_publication(CREW, 500, Vec::new());
    simulation.run_until_ms(10_000);
    assert_eq!(count_crew_updates(&simulation), 2);
    assert!(
        2 * simulation.list_deliveries(CREW).len() < simulation.list_deliveries(0).len(),
        "precondition: it is behind"
    );
    simulation.apply_action(&Action::SetThrottle(vec![CREW], None));
    simulation.assert_all_delivered();
}

#[test]
fn idle_observer_contacts_every_voter_before_a_nat_mapping_expires() {
    let mut script = create_script(1);
    // A round of the ordinary probes takes over 20 s in this sample.
    (script.arguments.node_count, script.options.observers) = (111, [110].into());
    let mut simulation = script.start();
    simulation.run_until_ms(5000);
    let contacted = Arc::new(Mutex::new(BTreeSet::new()));
    let shared = contacted.clone();
    simulation.set_packet_filter(Some(Box::new(move |packet| {
        let is_probe =
            packet.class == Class::Control && matches!(Packet::decode(&packet.bytes), Some(Packet::Probe(_)));
        shared.lock().unwrap().extend((packet.sender.index() == 110 && is_probe).then_some(packet.receiver));
        true
    })));
    simulation.run_until_ms(21_000);
    assert_eq!(*contacted.lock().unwrap(), BTreeSet::from_iter(simulation.get_engine(110).sample().iter().copied()));
}

#[test]
fn observers_do_not_replace_missing_voters() {
    let mut simulation = create_script(16).start();
    simulation.apply_operation_at(0, Kill, 10..HONEST.end);
    [0, CREW].into_iter().for_each(|node| _ = simulation.add_publication(node, 100, Vec::new()));
    simulation.run_until_ms(6000);
    assert!([0, CREW].iter().all(|&node| simulation.list_deliveries(node).is_empty()));
    assert_eq!(simulation.get_engine(CREW).mode(), Mode::Disconnected);
    simulation.apply_operation_at(6000, Restart, 10..HONEST.end);
    simulation.assert_all_delivered();
}

/// The voters that lack the update acknowledge the `Accept` only after they have pulled it from the observer's outbox.
#[test]
fn restarted_observer_serves_the_update_that_one_voter_has_echoed() {
    let mut simulation = create_script(1).with_load(1000..1050, CREW..CREW + 1).start();
    simulation.set_packet_filter(Some(Box::new(|packet| {
        packet.class <= Class::Control || (packet.sender.index(), packet.receiver.index()) == (CREW, 1)
    })));
    simulation.apply_action(&Action::SuspendTimeLimits(vec![CREW]));
    simulation.apply_operation_at(3000, Kill, [CREW]);
    assert_eq!([0, 1].map(|node| simulation.get_engine(node).get_status().tracked_messages), [0, 1]);
    simulation.apply_action(&Action::SetRoles(Vec::new()));
    simulation.apply_action(&Action::SpreadRoster);
    simulation.set_packet_filter(None);
    simulation.apply_operation_at(4000, Restart, [CREW]);
    simulation.apply_action(&Action::SuspendTimeLimits(Vec::new()));
    simulation.assert_all_delivered();
}

#[test]
fn observer_repeats_its_fence_request_to_a_voter_that_may_have_lost_its_promise() {
    let mut simulation = create_script(1).with_load(0..50, CREW..CREW + 1).start();
    [Wipe, Restart].into_iter().for_each(|operation| simulation.apply_operation_at(3000, operation, [5]));
    let count_replies = count_packets(&mut simulation, |packet| {
        (packet.sender.index(), packet.receiver.index(), packet.class) == (5, CREW, Class::Control)
            && matches!(Packet::decode(&packet.bytes), Some(Packet::Fence(_)))
    });
    simulation.run_until_ms(30_000);
    assert!(count_replies() > 0);
    simulation.assert_all_delivered();
}

/// Ten voters and an honest observer face 13 hostile observers. The oracle holds all honest nodes to its time limits.
#[test]
fn hostile_observers_that_outnumber_the_voters_stall_no_honest_node() {
    let mut script = create_script(4).with_load(0..2000, 0..4);
    script.options.observers = (10..CREW + 4).collect();
    script.publications.iter_mut().step_by(5).for_each(|publication| publication.node = 10);
    start_with_attackers(script, 11..CREW + 4, "mixed").assert_all_delivered();
}

/// An observer publishes 400 updates of 1,000 bytes per second for 5 s, among `silent_count` further observers. Returns the
/// number of those that a voter lacks 5 s after the last request.
fn count_overdue_updates_of_observer(silent_count: usize) -> usize {
    const VOTER_COUNT: usize = 4;
    const UPDATE_COUNT: u32 = 2000;
    let (observer, node_count, mut script) = (VOTER_COUNT, VOTER_COUNT + 1 + silent_count, Script::new());
    (script.arguments.node_count, script.options.observers) = (node_count, (observer..node_count).collect());
    script.publications = Vec::from_iter((0..UPDATE_COUNT).map(|index| Publication {
        at: Duration::from_micros(2500) * index,
        node: observer,
        size: 1000,
        links: Vec::new(),
        cites_byzantine: false,
    }));
    let mut simulation = start_with_attackers(script, observer + 1..node_count, "silent");
    let reserved_rate = simulation.scenario().get_reserved_rate(observer);
    assert!(reserved_rate >= Some(1_000_000), "precondition: reserved_rate {reserved_rate:?} is twice the traffic");
    simulation.run_until_ms(10_000);
    let delivery_count = simulation.list_deliveries(0).len();
    assert!(delivery_count > 0, "precondition: the observer publishes");
    UPDATE_COUNT as usize - delivery_count
}

/// All observers get equal parts of one echo window, whatever their reserved rates.
#[test]
#[should_panic(expected = "known issue X3")]
fn known_issue_x3_observer_among_2000_cannot_use_half_of_its_reserved_rate() {
    assert_eq!(count_overdue_updates_of_observer(0), 0, "precondition: the only observer can use that rate");
    assert_eq!(count_overdue_updates_of_observer(2000), 0, "known issue X3");
}

#[test]
#[should_panic(expected = "known issue K43")]
fn known_issue_k43_busiest_voter_serves_observers_over_twice_the_mean() {
    let mut simulation = create_script(40).with_load(0..3000, HONEST).start();
    simulation.run_until_ms(5000);
    assert_eq!(simulation.list_deliveries(CREW).len(), 60, "precondition: the observers have the updates");
    let byte_counts = Vec::from_iter(
        HONEST.map(|node| simulation.get_endpoint(node).counters().sent.class_bytes[Class::Pull as usize]),
    );
    let mean_byte_count = byte_counts.iter().sum::<u64>() / HONEST.len() as u64;
    assert!(
        byte_counts.iter().all(|&count| count <= 2 * mean_byte_count),
        "known issue K43: byte_counts {byte_counts:?}"
    );
}
