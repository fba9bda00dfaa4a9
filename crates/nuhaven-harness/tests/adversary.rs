//! Each attack takes place, breaks no promise and changes no honest node's sample (which counts as a violation).

use std::process::Command;
use std::time::Duration;

use clap::Parser;
use nuhaven_harness::adversary::Behavior;
use nuhaven_harness::scenario::{
    Fault, Network, Operation, Placement, Publication, Scenario, ScenarioArguments, assign_roles,
};
use nuhaven_harness::simulator::{Action, Options, Simulation, simulate_scenario};
use nuhaven_proto::config::choose_tag_size;
use nuhaven_proto::topology::Topology;
use nuhaven_proto::types::Class;
use nuhaven_proto::wire::{Packet, TagSize};
use serde_json::Value;

/// Simulates 20 nodes, 4 of them Byzantine, for 5 s. One honest node restarts and another is cut off meanwhile.
fn simulate_behavior(behavior: &str, options: Options) -> Value {
    simulate_with_relays(behavior, true, options)
}

fn simulate_with_relays(behavior: &str, has_relays: bool, options: Options) -> Value {
    let arguments = ScenarioArguments {
        no_relay: !has_relays,
        node_count: 20,
        rate: 60.0,
        duration: 5.0,
        byzantine: 0.2,
        behavior: behavior.replace('_', "-"),
        network: Network::Wan,
        retention_bytes: options.max_age.map(|_| 64 << 20),
        ..ScenarioArguments::default()
    };
    let mut scenario = Scenario::new(&arguments).unwrap();
    let honest_nodes: Vec<_> = scenario.honest_nodes().collect();
    let faults = [
        (1500, Operation::Kill, 0),
        (2000, Operation::Partition, 1),
        (2500, Operation::Restart, 0),
        (3500, Operation::Heal, 1),
    ];
    scenario.faults.extend(faults.map(|(at_ms, operation, rank)| Fault {
        at: Duration::from_millis(at_ms),
        operation,
        nodes: Vec::from_iter((operation != Operation::Heal).then_some(honest_nodes[rank])),
    }));
    serde_json::to_value(simulate_scenario(scenario, Options { monitor: true, ..options }).unwrap()).unwrap()
}

/// Runs 10 real processes, 2 of them Byzantine, for 4 s.
fn run_behavior(behavior: &str) -> Value {
    let output = Command::new(env!("CARGO_BIN_EXE_nuhaven-harness"))
        .args("run --json --nodes 10 --byzantine 0.2 --rate 30 --duration 4 --behavior".split(' '))
        .arg(behavior)
        .output()
        .unwrap();
    serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{}", String::from_utf8_lossy(&output.stderr)))
}

/// `expected_counters` must be positive. They name the attacker's actions and their effects on honest nodes.
#[track_caller]
fn assert_attack_is_tolerated(report: &Value, expected_counters: &[&str]) {
    assert_eq!(report["violations"], Value::Array(Vec::new()));
    assert_ne!(report["published"], 0);
    let groups = ["attack", "engine", "history", "transport"].map(|group| &report[format!("{group}_counters")]);
    for name in expected_counters {
        assert!(groups.iter().any(|group| group[name].as_u64() > Some(0)), "counter {name} is 0 in {groups:?}");
    }
}

macro_rules! define_simulated_tests {
    ($($attack:ident: $($counter:ident),+;)+) => {
        const SIMULATED_ATTACKS: &[&str] = &[$(stringify!($attack)),+];

        mod tolerates {
            $(#[test]
            fn $attack() {
                let report = super::simulate_behavior(stringify!($attack), Default::default());
                super::assert_attack_is_tolerated(&report, &[$(stringify!($counter)),+]);
                assert_eq!(report["delivered_everywhere"], report["published"]);
            })+
        }
    };
}

define_simulated_tests! {
    silent: ignored_packets;
    drop_all: dropped_payloads, decoded_units;
    drop_late: dropped_payloads, decoded_units;
    drop_some: dropped_payloads, pulled_messages;
    drop_repeat: repeated_pushes, duplicate_messages;
    delay_all: delayed_packets, decoded_units;
    delay_shards: delayed_packets, decoded_units;
    delay_read: slow_read_rounds, ignored_packets;
    equivocate_even: equivocation_broadcasts, equivocation_vote_frames, evidence_records;
    equivocate_threshold: equivocation_broadcasts, equivocation_vote_frames, evidence_records;
    equivocate_many: equivocation_broadcasts, equivocation_vote_frames, evidence_records;
    equivocate_late: equivocation_broadcasts, byzantine_deliveries, evidence_records;
    equivocate_victim: equivocation_broadcasts, equivocation_vote_frames, evidence_records;
    equivocate_partition: equivocation_broadcasts, byzantine_deliveries, evidence_records;
    equivocate_twin: second_host_streams, evidence_records;
    withhold_all: early_echo_frames, withheld_pulls, pull_timeouts;
    withhold_half: half_payloads, malformed_packets;
    withhold_slow: early_echo_frames, slow_replies;
    withhold_header: early_echo_frames, slow_replies;
    withhold_predict: predicted_echo_frames;
    withhold_parent: orphan_messages, pull_requests;
    withhold_partial: partially_sent_messages, pulled_messages, byzantine_deliveries;
    withhold_single: single_recipient_messages, byzantine_deliveries;
    withhold_cited: partially_sent_messages, offline_after_citation;
    lie_signature: forged_messages, corrupted_copies, invalid_signatures;
    lie_malleable: malleable_messages, byzantine_deliveries, invalid_signatures;
    lie_header: false_headers, vote_queries;
    lie_votes: false_vote_frames, false_delivery_reports;
    lie_collision: index_collisions, byzantine_deliveries;
    lie_frontier: false_frontiers, frame_requests;
    lie_evidence: false_evidence, invalid_signatures;
    lie_replay: replayed_packets, duplicate_messages;
    lie_malformed: mutated_packets, malformed_packets;
    flood_quota: quota_messages, byzantine_deliveries;
    flood_excess: excess_messages, byzantine_deliveries;
    flood_incarnation: incarnations, byzantine_deliveries;
    flood_subscribe: subscriptions;
    flood_pull: flood_pulls, refused_requests;
    flood_snapshot: snapshot_requests;
    flood_votes: unknown_vote_frames, refused_requests;
    drop_return: returned_shards;
    withhold_shards: partially_offered_units, requested_shards, regenerated_shards, byzantine_deliveries;
    lie_shards: corrupt_shard_packets, corrupt_units, invalid_signatures;
    lie_unit: false_units, corrupt_units, invalid_signatures;
    flood_shards: flood_shard_packets;
    drop_offers: dropped_payloads, decoded_units;
    withhold_chains: voter_chains;
    withhold_commit: partial_commit_frames, byzantine_deliveries;
    withhold_burst: partially_sent_messages, pulled_messages, byzantine_deliveries;
    withhold_select: partially_sent_messages, withheld_pulls, byzantine_deliveries;
    lie_index: false_index_frames;
    lie_restart: stream_restarts, frame_requests;
    lie_reports: false_report_frames;
    lie_floor: false_floors;
    flood_imitate: imitated_messages, byzantine_deliveries;
    flood_hub: imitated_messages, byzantine_deliveries;
    flood_borrow: imitated_messages, byzantine_deliveries;
    flood_resend: flood_resends, duplicate_messages;
    flood_merged: flood_merged_frames, frame_requests;
    flood_allowance: allowance_packets, refused_requests;
    equivocate_carrier: equivocating_carriers, byzantine_deliveries, renumbered_records;
    withhold_proposal: unserved_proposals, withheld_proposals;
    lie_original: forged_originals, stolen_originals, invalid_signatures, malformed_packets;
    lie_carrier: false_carriers, byzantine_deliveries, renumbered_records, late_records;
    lie_fence: false_fence_answers, invalid_signatures;
    flood_carrier: carried_chains, byzantine_deliveries;
    flood_prepare: flood_fence_requests, received_promises, refused_requests;
    flood_accept: flood_fence_requests, received_acknowledgements, pulled_messages;
    mixed: dropped_payloads, evidence_records;
}

#[test]
fn every_attack_above_the_transport_has_a_simulated_test() {
    let mut untested = Behavior::Mixed.list_attacks();
    untested.retain(|attack| {
        let name = attack.to_string().replace('-', "_");
        !SIMULATED_ATTACKS.iter().chain(ROSTER_CHANGE_ATTACKS).any(|tested| *tested == name)
    });
    assert_eq!(untested, [Behavior::WithholdFragment, Behavior::LieDatagram, Behavior::FloodHandshake]);
}

/// Simulates 20 nodes, 4 of them Byzantine, for 12 s. Every 2 s all members get a roster version. These change nothing,
/// replace a colluder's key, revoke another colluder, change nothing, and revoke two honest members that never publish.
fn simulate_roster_changes(behavior: &str) -> Value {
    let arguments =
        ScenarioArguments { node_count: 20, duration: 12.0, network: Network::Wan, ..ScenarioArguments::default() };
    let roles = assign_roles(&arguments, (16..20).map(|node| (node, behavior.replace('_', "-"))).collect());
    let create_publication = |index: u32| {
        let (at, links) = (Duration::from_millis(40 * u64::from(index)), Vec::from_iter(index.checked_sub(25)));
        Publication { at, node: index as usize % 8, size: 100, links, cites_byzantine: index.is_multiple_of(5) }
    };
    let scenario = Scenario::from_parts(&arguments, roles, (0..300).map(create_publication).collect(), Vec::new());
    let mut simulation =
        Simulation::new(scenario, Options { monitor: true, subscriber_count: 2, ..Options::default() }).unwrap();
    let revoke = |revoked_nodes| Action::ChangeMembers { added_count: 0, revoked_nodes };
    for action in
        [revoke(vec![]), Action::RotateKey { node: 17 }, revoke(vec![18]), revoke(vec![]), revoke(vec![14, 15])]
    {
        simulation.run_for(Duration::from_secs(2));
        let members = Vec::from_iter(simulation.roster().roster().active_ids());
        simulation.apply_action(&action);
        members.into_iter().for_each(|member| simulation.apply_action(&Action::ApplyRoster { node: member.index() }));
    }
    serde_json::to_value(simulation.finish()).unwrap()
}

macro_rules! define_roster_change_tests {
    ($($attack:ident: $($counter:ident),+;)+) => {
        const ROSTER_CHANGE_ATTACKS: &[&str] = &[$(stringify!($attack)),+];

        mod changing_roster_tolerates {
            $(#[test]
            fn $attack() {
                let report = super::simulate_roster_changes(stringify!($attack));
                super::assert_attack_is_tolerated(&report, &["carried_messages", $(stringify!($counter)),+]);
                assert_eq!(report["delivered_everywhere"], 300);
            })+
        }
    };
}

define_roster_change_tests! {
    equivocate_carrier: equivocating_carriers, byzantine_deliveries, renumbered_records;
    lie_carrier: false_carriers, byzantine_deliveries, late_records;
    lie_original: forged_originals, stolen_originals, invalid_signatures, malformed_packets;
    lie_retired: retired_key_messages, refused_messages, invalid_signatures;
    lie_signature: forged_messages, invalid_signatures;
    lie_stability: false_stability_reports;
    flood_carrier: carried_chains, byzantine_deliveries;
    flood_accept: received_acknowledgements;
}

#[test]
fn retired_keys_deliver_nothing() {
    assert_eq!(simulate_roster_changes("lie-retired")["history_counters"]["byzantine_deliveries"], 0);
}

#[test]
fn predicted_echoes_cause_no_false_pull_from_an_honest_node() {
    let command =
        "simulate --nodes 20 --rate 60 --duration 3 --byzantine 0.2 --behavior withhold-predict --network wan";
    let scenario = Scenario::new(&ScenarioArguments::parse_from(command.split(' '))).unwrap();
    let (publication_counts, mut simulation) =
        (scenario.count_publications(), Simulation::new(scenario.clone(), Options::default()).unwrap());
    simulation.set_packet_filter(Some(Box::new(move |packet| {
        if let (Class::Control, Some(Packet::Pull(targets, _))) = (packet.class, Packet::decode(&packet.bytes))
            && scenario.is_honest(packet.receiver.index())
        {
            assert!(targets.iter().all(|target| target.slot.index() < publication_counts[target.slot.sender.index()]));
        }
        true
    })));
    assert_attack_is_tolerated(
        &serde_json::to_value(simulation.finish()).unwrap(),
        &["predicted_echo_frames", "pull_requests"],
    );
}

#[test]
fn false_reports_deliver_nothing() {
    let report = simulate_behavior("lie-reports", Options::default());
    assert_eq!(report["history_counters"]["byzantine_deliveries"].as_u64().unwrap_or(0), 0);
}

/// Slots of several roster versions, with different samples and thresholds, are open while the liars vote.
#[test]
fn growing_roster_tolerates_false_votes() {
    let arguments =
        ScenarioArguments { node_count: 30, duration: 4.0, network: Network::Wan, ..ScenarioArguments::default() };
    let roles = assign_roles(&arguments, (4..30).step_by(5).map(|node| (node, "lie-votes".to_owned())).collect());
    let create_publication = |index: usize| {
        let at = Duration::from_millis(25 * index as u64);
        Publication { at, node: index % 4, size: 100, links: Vec::new(), cites_byzantine: false }
    };
    let scenario = Scenario::from_parts(&arguments, roles, (0..160).map(create_publication).collect(), Vec::new());
    let options = Options { monitor: true, joining_node_count: 20, ..Options::default() };
    let mut simulation = Simulation::new(scenario, options).unwrap();
    simulation.run_until(Duration::from_secs(1));
    (0..20).for_each(|_| simulation.apply_action(&Action::Join));
    simulation.apply_action(&Action::SpreadRoster);
    let report = serde_json::to_value(simulation.finish()).unwrap();
    assert_attack_is_tolerated(&report, &["false_vote_frames"]);
    assert_eq!(report["delivered_everywhere"], 160);
}

/// The attackers are the partners of a few members, which must then repair every unit.
#[test]
fn members_of_large_stripes_repair_the_shards_of_dropping_partners() {
    let arguments = ScenarioArguments {
        node_count: 96,
        rate: 50.0,
        duration: 2.0,
        byzantine: 0.2,
        behavior: "drop-all".into(),
        placement: Placement::Relays,
        network: Network::Wan,
        ..ScenarioArguments::default()
    };
    let options = Options { monitor: true, ..Options::default() };
    let report = serde_json::to_value(simulate_scenario(Scenario::new(&arguments).unwrap(), options).unwrap()).unwrap();
    assert_attack_is_tolerated(&report, &["dropped_payloads", "requested_shards", "regenerated_shards"]);
    assert_eq!(report["delivered_everywhere"], report["published"]);
    assert!(report["latency_ms"]["p99"].as_f64().unwrap() < 2000.0, "{}", report["latency_ms"]);
}

/// Above 64 members a stripe has members that are no root. Above 200 voters, tags are short.
#[test]
fn network_with_large_stripes_and_short_tags_tolerates_attacks() {
    let arguments = ScenarioArguments {
        node_count: 420,
        rate: 50.0,
        duration: 2.0,
        byzantine: 0.2,
        behavior: "drop-all,lie-index,equivocate-threshold,withhold-all".into(),
        network: Network::Wan,
        ..ScenarioArguments::default()
    };
    let options = Options { monitor: true, ..Options::default() };
    let simulation = Simulation::new(Scenario::new(&arguments).unwrap(), options).unwrap();
    let (roster, topology) = (simulation.roster().roster(), Topology::new(simulation.roster().roster()));
    assert!(topology.iter_stripe(0).len() > 2);
    assert_eq!(choose_tag_size(roster.thresholds.sample_size), TagSize::Short);
    let report = serde_json::to_value(simulation.finish()).unwrap();
    assert_attack_is_tolerated(
        &report,
        &["dropped_payloads", "regenerated_shards", "false_index_frames", "evidence_records", "monitored_votes"],
    );
    assert_eq!(report["delivered_everywhere"], report["published"]);
    assert!(report["latency_ms"]["p99"].as_f64().unwrap() < 2000.0, "{}", report["latency_ms"]);
}

#[test]
fn replays_after_pruning_are_not_delivered() {
    let options = Options { segment_size: Some(8192), max_age: Some(Duration::from_millis(100)), ..Options::default() };
    assert_attack_is_tolerated(&simulate_behavior("lie-replay", options), &["replayed_packets", "gaps"]);
}

#[test]
fn real_nodes_tolerate_a_handshake_flood() {
    assert_attack_is_tolerated(&run_behavior("flood-handshake"), &["flood_handshakes", "rejected_datagrams"]);
}

#[test]
fn real_nodes_tolerate_replayed_datagrams() {
    assert_attack_is_tolerated(&run_behavior("lie-datagram"), &["datagram_replays", "rejected_datagrams"]);
}

#[test]
fn real_nodes_tolerate_a_slow_reader() {
    assert_attack_is_tolerated(&run_behavior("delay-read"), &["slow_read_rounds", "flood_pulls"]);
}

#[test]
fn real_nodes_tolerate_one_key_on_two_hosts() {
    assert_attack_is_tolerated(&run_behavior("equivocate-twin"), &["second_host_packets", "evidence_records"]);
}

#[test]
fn real_nodes_tolerate_incomplete_packets() {
    assert_attack_is_tolerated(&run_behavior("withhold-fragment"), &["incomplete_packets"]);
}

/// A zeroed payload is verified only if no honest copy has preceded it, so nobody relays, and nodes must pull.
#[test]
fn zeroed_payloads_of_withhold_half_count_as_invalid_signatures() {
    let report = simulate_with_relays("withhold-half", false, Options::default());
    assert_attack_is_tolerated(&report, &["half_payloads", "malformed_packets", "invalid_signatures"]);
    assert_eq!(report["delivered_everywhere"], report["published"]);
}

/// A truncated message is malformed and causes no ban. A zeroed payload counts as an invalid signature.
fn assert_each_damage_is_rejected_alone(get_report: impl Fn(&str) -> Value) {
    for (behavior, expected_counter, other_counter) in [
        ("serve-truncated", "malformed_packets", "invalid_signatures"),
        ("serve-zeroed", "invalid_signatures", "malformed_packets"),
    ] {
        let report = get_report(behavior);
        assert_attack_is_tolerated(&report, &["early_echo_frames", "half_payloads", expected_counter]);
        assert_eq!(report["engine_counters"][other_counter], 0, "{other_counter} under {behavior}");
        assert_eq!(report["delivered_everywhere"], report["published"]);
    }
}

#[test]
fn simulated_nodes_tolerate_each_damaged_form_alone() {
    assert_each_damage_is_rejected_alone(|behavior| simulate_behavior(behavior, Options::default()));
}

#[test]
fn real_nodes_tolerate_each_damaged_form_alone() {
    assert_each_damage_is_rejected_alone(run_behavior);
}
