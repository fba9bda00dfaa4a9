//! Backlogs of all senders after a stall of the whole network.

use std::time::Duration;

use nuhaven_harness::checker::Promise;
use nuhaven_harness::scenario::Operation::{Heal, Partition};
use nuhaven_harness::scenario::Scenario;
use nuhaven_harness::simulator::{Options, Simulation};
use nuhaven_proto::roster::Quota;
use nuhaven_proto::types::Class;

use crate::support::{Script, SimulationExt, parse_scenario};

/// Splits an honest network in halves, from its start until the end of its workload. No message waits for a link.
fn run_partition(options: &str) -> Simulation {
    let mut scenario = parse_scenario(options);
    scenario.publications.iter_mut().for_each(|publication| publication.links.clear());
    let (node_count, duration) = (scenario.node_count(), scenario.duration);
    let mut simulation = Simulation::new(scenario, Options::default()).unwrap();
    simulation.apply_operation_at(0, Partition, 0..node_count / 2);
    simulation.apply_operation_at(duration.as_millis() as u64, Heal, []);
    simulation
}

/// Asserts that the backlog drains at 70% of the roster's budget after 3 s, and that no cache exceeds 24 of its 28 MiB.
fn assert_backlog_drains(mut simulation: Simulation) {
    let Scenario { publications, budget, duration, roles, .. } = simulation.scenario().clone();
    let byte_count: f64 = publications.iter().map(|publication| f64::from(publication.size)).sum();
    let seconds_at_budget = (publications.len() as f64 / f64::from(budget.messages_per_second))
        .max(byte_count / budget.bytes_per_second as f64);
    for elapsed_ms in (0..3000 + (seconds_at_budget / 0.7 * 1e3) as u64).step_by(100) {
        simulation.run_until_ms(duration.as_millis() as u64 + elapsed_ms);
        for node in 0..roles.len() {
            let cache_bytes = simulation.get_engine(node).get_status().cache_bytes;
            assert!(cache_bytes < 24 << 20, "node {node} has cache_bytes {cache_bytes} after {elapsed_ms} ms");
        }
    }
    for node in 0..roles.len() {
        assert_eq!(simulation.get_engine(node).get_status().counters.delivered_messages, publications.len() as u64);
    }
    simulation.assert_all_delivered();
}

#[test]
fn large_backlogs_of_64_senders_drain_near_the_budget() {
    assert_backlog_drains(run_partition("--nodes 64 --rate 80 --payload-size 65536 --duration 20"));
}

#[test]
fn many_small_messages_drain_near_the_budget() {
    assert_backlog_drains(run_partition("--nodes 20 --rate 800 --payload-size 100 --duration 6"));
}

/// Each of the first `sender_count` members of an idle network publishes 2 MiB at time 0.
fn start_burst(sender_count: usize) -> Simulation {
    let mut scenario = parse_scenario("--nodes 32 --rate 160 --payload-size 65536 --duration 8");
    scenario.publications.truncate(32 * sender_count);
    for (index, publication) in scenario.publications.iter_mut().enumerate() {
        (publication.at, publication.node, publication.links) = (Duration::ZERO, index % sender_count, Vec::new());
    }
    let quota = Quota { bytes_per_second: 1 << 20, burst_bytes: 8 << 20, ..Quota::HUB };
    scenario.roles.iter_mut().for_each(|role| role.quota = quota);
    scenario.duration = Duration::ZERO;
    Simulation::new(scenario, Options::default()).unwrap()
}

#[test]
fn bursts_of_all_senders_wait_on_their_disks() {
    assert_backlog_drains(start_burst(32));
}

#[test]
fn burst_of_one_sender_is_not_held_to_its_share() {
    let max_latency_ms = start_burst(1).assert_all_delivered().latencies.latency_ms.max;
    assert!(max_latency_ms < 1200.0, "max_latency_ms is {max_latency_ms}");
}

/// As in a collapse, a quorum votes and the sender's update reaches nobody. The oracle knows of no fault that explains it.
#[test]
fn stall_of_a_minute_renumbers_an_update_and_breaks_no_other_promise() {
    for (stall_ms, expected) in [(55_000, &[][..]), (65_000, &[Promise::Consistency])] {
        let mut simulation = Script::new().with_load(1000..1050, 0..1).start();
        simulation.set_packet_filter(Some(Box::new(|packet| {
            packet.sender.index() != 0 || matches!(packet.class, Class::Vote | Class::Control)
        })));
        simulation.run_until_ms(stall_ms);
        simulation.set_packet_filter(None);
        simulation.run_until_ms(stall_ms + 30_000);
        let report = simulation.finish();
        let is_renumbering = |text: &String| text.contains("was renumbered");
        assert!(
            report.violations.examples.iter().all(|item| is_renumbering(&item.message)),
            "{:#?}",
            report.violations
        );
        assert_eq!(Vec::from_iter(report.violations.counts.into_keys()), expected, "stall_ms {stall_ms}");
        assert_eq!(report.latencies.delivered_everywhere, 1);
    }
}
