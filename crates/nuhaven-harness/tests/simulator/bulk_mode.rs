//! Rounds and pushes while a node fetches a large backlog.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::mpsc;
use std::time::Duration;

use clap::Parser;
use nuhaven_harness::scenario::{Scenario, ScenarioArguments};
use nuhaven_harness::simulator::{Options, Packet, Simulation};
use nuhaven_proto::engine::NodeState;
use nuhaven_proto::message::Message;
use nuhaven_proto::roster::Quota;
use nuhaven_proto::types::Class;
use nuhaven_proto::wire::{self, FrontierReply};

use crate::support::SimulationExt;

const COMMITTEE_SIZE: usize = 32;
const RESTART_MS: u64 = 5000;

/// Returns the simulation when one node restarts after 4 s, and that node. The small log makes 256 messages a large backlog.
fn run_until_restart(options: &str) -> (Simulation, usize) {
    let command = format!(
        "simulate --network wan --faults crash --fault-fraction 0.001 --fault-at 1 --retention-bytes 64000000 {options}"
    );
    let scenario = Scenario::new(&ScenarioArguments::parse_from(command.split(' '))).unwrap();
    let node = scenario.faults[0].nodes[0];
    let mut simulation = Simulation::new(scenario, Options { full_quorums: true, ..Options::default() }).unwrap();
    simulation.run_until_ms(RESTART_MS);
    (simulation, node)
}

/// Returns the number of members that each round of the restarted node asks. With a `false_lead`, all members of the
/// first committee claim that many further messages of every sender.
fn list_round_sizes(false_lead: Option<u32>) -> Vec<usize> {
    let (mut simulation, node) = run_until_restart("--nodes 64 --duration 10");
    let (query_sender, query_receiver) = mpsc::channel();
    simulation.set_packet_filter(Some(Box::new(move |packet| {
        let is_own_control = packet.sender.index() == node && packet.class == Class::Control;
        match is_own_control.then(|| wire::Packet::decode(&packet.bytes)).flatten() {
            Some(wire::Packet::FrontierQuery(query)) => {
                query_sender.send((packet.sender, packet.receiver, query)).is_ok()
            }
            _ => true,
        }
    })));
    let (mut sizes, mut expected_delivery_count) = (BTreeMap::new(), 0);
    while simulation.now() < Duration::from_secs(12) {
        let previous = simulation.get_engine(node).get_status();
        simulation.run_for(Duration::from_millis(5));
        let status = simulation.get_engine(node).get_status();
        let round_number = status.counters.sync_rounds;
        // The end of a verification drops the false targets, and the next round may start in the same step.
        let was_verifying = false_lead.is_some()
            && sizes.iter().any(|(&(number, _), &size)| {
                number > 2 && number == previous.counters.sync_rounds && size > COMMITTEE_SIZE
            });
        if round_number > previous.counters.sync_rounds {
            let count_deliveries = |node| simulation.list_deliveries(node).len();
            if previous.backlog_messages > 256 && status.backlog_messages == 0 {
                assert!(was_verifying, "the start of round {round_number} dropped all targets");
                assert!(count_deliveries(node) >= expected_delivery_count, "the verification dropped true targets");
            }
            let other_nodes = (0..simulation.scenario().node_count()).filter(|&other| other != node);
            expected_delivery_count = other_nodes.map(count_deliveries).min().unwrap();
        }
        for (receiver, sender, query) in query_receiver.try_iter() {
            *sizes.entry((round_number, query.salt)).or_default() += 1;
            // This reply precedes the member's own, which is then ignored.
            if let Some(lead) = false_lead.filter(|_| round_number == 2) {
                let reply =
                    FrontierReply { salt: query.salt, leads: vec![lead; query.latest.len()], ..Default::default() };
                let bytes = wire::Packet::FrontierReply(reply).encode();
                simulation.inject_packet(Packet { sender, receiver, class: Class::Control, bytes });
            }
        }
    }
    assert_eq!(simulation.get_engine(node).get_status().backlog_messages, 0);
    simulation.assert_all_delivered();
    // A comparison with one member is not a round.
    sizes.into_values().filter(|&size| size > 1).collect()
}

#[test]
fn only_the_first_round_asks_the_whole_sample() {
    let sizes = list_round_sizes(None);
    assert!(
        sizes.len() > 2 && sizes[0] > COMMITTEE_SIZE && sizes[1..].iter().all(|&size| size <= COMMITTEE_SIZE),
        "{sizes:?}"
    );
}

#[test]
fn whole_sample_replaces_the_targets_of_a_lying_committee() {
    for false_lead in [20, 100_000] {
        let sizes = list_round_sizes(Some(false_lead));
        assert!(sizes[1] <= COMMITTEE_SIZE && sizes[2..].iter().any(|&size| size > COMMITTEE_SIZE), "{sizes:?}");
    }
}

#[test]
fn root_in_bulk_mode_gets_no_forwarded_copies() {
    const STRIPE_COUNT: usize = 3;
    let (mut simulation, node) = run_until_restart("--nodes 30 --duration 10 --payload-size 65536 --rate 120");
    let (copy_sender, copy_receiver) = mpsc::channel();
    simulation.set_packet_filter(Some(Box::new(move |packet| {
        let is_forwarded_copy = (packet.receiver.index(), packet.class) == (node, Class::Push)
            && packet.sender.index() % STRIPE_COUNT == node % STRIPE_COUNT
            && Message::decode(packet.bytes.clone()).unwrap().header().slot().sender != packet.sender;
        !is_forwarded_copy || copy_sender.send(()).is_ok()
    })));
    let [before_count, during_count, after_count] = [600, 1100, 5000].map(|elapsed_ms| {
        simulation.run_until_ms(RESTART_MS + elapsed_ms);
        copy_receiver.try_iter().count()
    });
    assert!(before_count > 0 && during_count == 0 && after_count > 0, "{before_count}, {during_count}, {after_count}");
}

#[test]
fn returning_sender_paces_its_backlog() {
    let command = "simulate --network wan --nodes 20 --rate 120 --payload-size 65536 --duration 5 --faults crash --fault-at 1 \
                   --retention-bytes 64000000 --link-mbit 1000";
    let mut scenario = Scenario::new(&ScenarioArguments::parse_from(command.split(' '))).unwrap();
    let node = scenario.faults[0].nodes[0];
    // The node's clients publish about 10 MiB while it is offline.
    scenario.publications.iter_mut().for_each(|publication| publication.links.clear());
    scenario.publications.iter_mut().step_by(3).for_each(|publication| publication.node = node);
    // The quota, the fair share and the uplink all allow the whole backlog at once.
    scenario.roles[node].quota = Quota::HUB;
    scenario.budget.bytes_per_second *= 8;
    let mut simulation = Simulation::new(scenario, Options::default()).unwrap();
    simulation.run_until_ms(RESTART_MS);
    let (slot_sender, slot_receiver) = mpsc::channel();
    simulation.set_packet_filter(Some(Box::new(move |packet| {
        let is_push = packet.sender.index() == node && matches!(packet.class, Class::Inject | Class::Push);
        let slot = is_push.then(|| Message::decode(packet.bytes.clone()).unwrap().header().slot());
        slot.filter(|slot| slot.sender == packet.sender).is_none_or(|slot| slot_sender.send(slot).is_ok())
    })));
    while simulation.get_engine(node).state() == NodeState::Recovering {
        simulation.run_for(Duration::from_millis(10));
    }
    simulation.run_for(Duration::from_millis(300));
    let published_count = simulation.get_engine(node).get_status().counters.published_messages;
    let injected_count = BTreeSet::from_iter(slot_receiver.try_iter()).len();
    assert!(
        published_count > 128 && (1..64).contains(&injected_count),
        "{injected_count} of {published_count} messages were injected"
    );
    simulation.assert_all_delivered();
}
