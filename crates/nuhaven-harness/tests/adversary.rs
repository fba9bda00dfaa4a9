//! Each attack takes place, breaks no promise and changes no honest node's sample (which counts as a violation).

use std::process::Command;
use std::time::Duration;

use nuhaven_harness::adversary::Behavior;
use nuhaven_harness::scenario::{Fault, Network, Operation, Scenario, ScenarioArguments};
use nuhaven_harness::simulator::{Options, simulate_scenario};
use serde_json::Value;

/// Simulates 20 nodes, 4 of them Byzantine, for 5 s. One honest node restarts and another is cut off meanwhile.
fn simulate_behavior(behavior: &str, options: Options) -> Value {
    let arguments = ScenarioArguments {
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
    drop_all: dropped_payloads, parent_changes;
    drop_late: dropped_payloads, parent_changes;
    drop_some: dropped_payloads, pulled_messages;
    drop_repeat: repeated_pushes, duplicate_messages;
    delay_all: delayed_packets, parent_changes;
    delay_read: slow_read_rounds, ignored_packets;
    equivocate_even: equivocation_broadcasts, equivocation_vote_frames, evidence_records;
    equivocate_threshold: equivocation_broadcasts, equivocation_vote_frames, evidence_records;
    equivocate_many: equivocation_broadcasts, equivocation_vote_frames, evidence_records;
    equivocate_late: equivocation_broadcasts, byzantine_deliveries, evidence_records;
    equivocate_victim: equivocation_broadcasts, equivocation_vote_frames, evidence_records;
    equivocate_partition: equivocation_broadcasts, byzantine_deliveries, evidence_records;
    equivocate_twin: second_host_streams, evidence_records;
    withhold_all: early_echo_frames, withheld_pulls, pull_timeouts;
    withhold_half: half_payloads, malformed_packets, invalid_signatures;
    withhold_slow: early_echo_frames, slow_replies;
    withhold_header: early_echo_frames, slow_replies;
    withhold_predict: predicted_echo_frames, pull_timeouts;
    withhold_parent: orphan_messages, throttled_messages;
    withhold_partial: partially_sent_messages, blocked_groups, byzantine_deliveries;
    withhold_single: single_recipient_messages, byzantine_deliveries;
    withhold_cited: partially_sent_messages, offline_after_citation;
    lie_signature: forged_messages, corrupted_copies, invalid_signatures;
    lie_malleable: malleable_messages, byzantine_deliveries, invalid_signatures;
    lie_header: false_headers, vote_queries;
    lie_votes: false_vote_frames, false_delivery_reports, mismatched_groups;
    lie_collision: name_collisions, mismatched_groups, byzantine_deliveries;
    lie_frontier: false_frontiers, sync_rounds;
    lie_evidence: false_evidence, invalid_signatures;
    lie_replay: replayed_packets, duplicate_messages;
    lie_malformed: mutated_packets, malformed_packets;
    flood_quota: quota_messages, byzantine_deliveries;
    flood_excess: excess_messages, throttled_messages;
    flood_incarnation: incarnations, byzantine_deliveries;
    flood_subscribe: subscriptions;
    flood_pull: flood_pulls, refused_requests;
    flood_snapshot: snapshot_requests;
    flood_votes: unknown_vote_frames, blocked_groups;
    mixed: dropped_payloads, evidence_records;
}

#[test]
fn every_attack_above_the_transport_has_a_simulated_test() {
    let mut untested = Behavior::Mixed.list_attacks();
    untested.retain(|attack| !SIMULATED_ATTACKS.contains(&attack.to_string().replace('-', "_").as_str()));
    assert_eq!(untested, [Behavior::WithholdFragment, Behavior::LieDatagram, Behavior::FloodHandshake]);
}

/// The partition alone causes some `pull_timeouts`, so the count is compared with that of a run without the attack.
#[test]
fn predicted_echoes_start_pulls_and_cause_no_group_mismatch() {
    let [attack, control] = ["withhold-predict", "silent"].map(|name| simulate_behavior(name, Options::default()));
    let get_timeout_count = |report: &Value| report["engine_counters"]["pull_timeouts"].as_u64().unwrap();
    let (timeout_count, control_count) = (get_timeout_count(&attack), get_timeout_count(&control));
    let frame_count = attack["attack_counters"]["predicted_echo_frames"].as_u64().unwrap();
    assert!(
        timeout_count > control_count + frame_count,
        "pull_timeouts is {timeout_count} with {frame_count} predicted frames, and {control_count} without"
    );
    assert_eq!(attack["engine_counters"]["mismatched_groups"], 0);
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
