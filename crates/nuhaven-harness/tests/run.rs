//! Runs small networks of real processes.

use std::net::Ipv4Addr;
use std::process::{Command, Output, Stdio};
use std::time::UNIX_EPOCH;

use serde_json::{Value, json};

const PUBLICATION_COUNT: u64 = 60;

fn create_command(arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_nuhaven-harness"));
    command.args(arguments.split_whitespace()).stdout(Stdio::piped()).stderr(Stdio::piped());
    command
}

#[track_caller]
fn parse_report(output: Output, expected_status: i32) -> Value {
    let (stdout, stderr) = (String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
    assert_eq!(output.status.code(), Some(expected_status), "{stdout}{stderr}");
    serde_json::from_str(&stdout).unwrap()
}

/// Applies `faults` to node 1 of 7 while nodes 0 to 2 publish replies to each other for 3 s.
fn run_trace(faults: &[(u64, &str)], options: &str) -> Value {
    let publications = (0..PUBLICATION_COUNT).map(|index| {
        let links: Vec<_> = index.checked_sub(10).iter().map(u64::to_string).collect();
        let size = [0, 1024, 5000, 65_536][index as usize % 4];
        json!({"at_ms": index * 50, "op": "publish", "key": index.to_string(), "node": index % 3,
               "size": size, "links": links})
    });
    let faults = faults.iter().map(|(at_ms, operation)| json!({"at_ms": at_ms, "op": operation, "nodes": [1]}));
    let mut events: Vec<_> = publications.chain(faults).collect();
    events.sort_by_key(|event| event["at_ms"].as_u64());
    let report = run_events(&events, &format!("--nodes 7 {options}"));
    assert_eq!(report["delivered_everywhere"], PUBLICATION_COUNT);
    assert_eq!(report["history_counters"]["verified_payloads"], report["history_counters"]["deliveries"]);
    report
}

fn run_events(events: &[Value], options: &str) -> Value {
    let directory = tempfile::tempdir().unwrap();
    let trace: String = events.iter().map(|event| format!("{event}\n")).collect();
    std::fs::write(directory.path().join("trace.jsonl"), trace).unwrap();

    let mut command = create_command(&format!("run --json --warmup 0 --trace trace.jsonl --dir . {options}"));
    let report = parse_report(command.current_dir(&directory).output().unwrap(), 0);
    assert_eq!(directory.path().read_dir().unwrap().count(), 1, "the node files must be deleted");
    report
}

fn assert_recovers(faults: &[(u64, &str)]) {
    let report = run_trace(faults, "");
    let recoveries = report["slowest_recoveries"].as_array().unwrap();
    assert!(recoveries.iter().any(|recovery| recovery["node"] == 1 && recovery["backlog_bytes"] != 0), "{report}");
}

#[test]
fn killed_node_recovers() {
    assert_recovers(&[(1000, "kill"), (2500, "restart")]);
}

#[test]
fn paused_node_recovers() {
    assert_recovers(&[(1000, "pause"), (2500, "resume")]);
}

#[test]
fn partitioned_node_recovers() {
    assert_recovers(&[(1000, "partition"), (1200, "kill"), (1300, "restart"), (2500, "heal")]);
}

#[test]
fn wiped_node_recovers() {
    assert_recovers(&[(1500, "kill"), (1500, "wipe"), (2500, "restart")]);
}

#[test]
fn rolled_back_node_recovers() {
    let backup = [(500, "kill"), (500, "snapshot"), (500, "restart")];
    assert_recovers(&[backup, [(2200, "kill"), (2200, "rollback"), (2700, "restart")]].concat());
}

#[test]
fn delivers_on_wan_with_silent_member_and_clock_skew() {
    let report = run_trace(&[], "--network wan --byzantine 0.2 --clock-skew-ms 3600000");
    assert_eq!((&report["byzantine_nodes"], &report["checked_nodes"]), (&json!(1), &json!(6)));
    assert!(report["latency_ms"]["p50"].as_f64().unwrap() > 40.0, "four one-way delays take at least 40 ms");
    assert!(report["ingress_ratio"].as_f64().unwrap() > 0.8);
}

#[test]
fn merges_hosts_and_reports_missing_one() {
    let directory = tempfile::tempdir().unwrap();
    let first_address = 0x7f80_0000 | (std::process::id() % (1 << 20)) << 2;
    let hosts = [0, 1, 2].map(|index| Ipv4Addr::from_bits(first_address + index).to_string()).join(",");
    let start_at = UNIX_EPOCH.elapsed().unwrap().as_secs() + 4;
    let children = [0, 1, 2].map(|index| {
        let mut command = create_command(&format!(
            "run --json --nodes 10 --rate 30 --duration 2 --byzantine 0.2 --drain-timeout 5 --hosts {hosts} \
             --host-index {index} --start-at {start_at} --summary {index}.gz"
        ));
        command.current_dir(&directory).spawn().unwrap()
    });
    let reports = children.map(|child| parse_report(child.wait_with_output().unwrap(), 0));

    let merge_summaries = || create_command("merge --json .").current_dir(&directory).output().unwrap();
    let report = parse_report(merge_summaries(), 0);
    assert_eq!(report["checked_nodes"], 8);
    assert_eq!(report["delivered_everywhere"], reports[0]["published"]);
    std::fs::remove_file(directory.path().join("1.gz")).unwrap();
    assert_eq!(parse_report(merge_summaries(), 1)["violation_counts"], json!({"liveness": 1}));
}

#[test]
fn merged_time_table_has_every_phase_stage_and_share() {
    let directory = tempfile::tempdir().unwrap();
    let first_address = 0x7fe0_0000 | (std::process::id() % (1 << 20)) << 1;
    let hosts = [0, 1].map(|index| Ipv4Addr::from_bits(first_address + index).to_string()).join(",");
    let start_at = UNIX_EPOCH.elapsed().unwrap().as_secs() + 4;
    let children = [0, 1].map(|index| {
        // Nodes log one message in 128, so the chance of an empty sample is below 1e-8.
        let mut command = create_command(&format!(
            "run --json --nodes 4 --rate 800 --payload-size 100 --duration 3 --network wan --drain-timeout 5 \
             --hosts {hosts} --host-index {index} --start-at {start_at} --summary {index}.gz"
        ));
        command.current_dir(&directory).spawn().unwrap()
    });
    children.into_iter().for_each(|child| drop(parse_report(child.wait_with_output().unwrap(), 0)));
    let report = parse_report(create_command("merge --json .").current_dir(&directory).output().unwrap(), 0);

    let table = &report["time_table"];
    let list_values = |rows: &str, pointer: &str| -> Vec<f64> {
        table[rows].as_array().unwrap().iter().map(|row| row.pointer(pointer).unwrap().as_f64().unwrap()).collect()
    };
    assert_eq!(list_values("phases", "/finished_percent"), [100.0; 5], "{table}");
    assert_eq!(list_values("stages", "/finished_percent"), [100.0; 7], "{table}");
    let last_times = list_values("stages", "/typical_ms/last");
    assert!(last_times.is_sorted(), "{table}");
    // Payload, ready, commit and delivery each take a one-way delay.
    assert!([1, 3, 4, 5].iter().all(|stage| last_times[*stage] > last_times[stage - 1]), "{table}");
    assert!(last_times[6] <= report["latency_ms"]["max"].as_f64().unwrap() * 1.07, "{report}");
    let shares = list_values("shares", "/first_90_percent");
    let [engine_sum, host_sum] = [&shares[..4], &shares[9..]].map(|shares| shares.iter().sum::<f64>());
    assert!((engine_sum - 100.0).abs() < 1.0 && host_sum > 99.0, "{table}");
    assert!(shares[0] + shares[1] > 0.0 && shares[6] > 0.0, "{table}");
}

#[test]
fn host_without_quorum_ends_and_writes_diagnostics() {
    let directory = tempfile::tempdir().unwrap();
    let first_address = 0x7fc0_0000 | (std::process::id() % (1 << 20)) << 1;
    let hosts = [0, 1].map(|index| Ipv4Addr::from_bits(first_address + index).to_string()).join(",");
    let start_at = UNIX_EPOCH.elapsed().unwrap().as_secs() + 3;
    let mut command = create_command(&format!(
        "run --json --nodes 6 --duration 1 --drain-timeout 1 --hosts {hosts} --host-index 0 --start-at {start_at} \
         --summary 0.gz"
    ));
    assert_eq!(parse_report(command.current_dir(&directory).output().unwrap(), 1)["delivered_everywhere"], 0);
    let host = parse_report(create_command("merge . --host-index 0").current_dir(&directory).output().unwrap(), 0);
    assert_eq!(host["diagnostics"]["node_states"].as_array().unwrap().len(), 3);
}

#[test]
fn publishes_replies_whose_links_are_pruned() {
    // The log holds less than 2 s of this traffic. A client publishes once it has read the links, and links at this
    // distance visit all four nodes in turn. No client is therefore over 68 messages behind, even on a slow machine.
    const LINK_DISTANCE: u64 = 17;
    let publications = (0..750u64).map(|index| {
        let older_index = Some(index / 2).filter(|_| index > 2 * LINK_DISTANCE);
        let links: Vec<_> = index.checked_sub(LINK_DISTANCE).iter().chain(&older_index).map(u64::to_string).collect();
        json!({"at_ms": index * 1000 / 150, "op": "publish", "key": index.to_string(), "node": index % 4,
               "size": 65_536, "links": links})
    });
    let report = run_events(&Vec::from_iter(publications), "--nodes 4 --retention-bytes 16777216");
    assert_eq!(report["delivered_everywhere"], 750);
    assert!(report["history_counters"]["pruned_links"].as_u64() > Some(0));
    assert_eq!(report["unpublished"], 0);
}

#[test]
fn cpu_limit_bounds_the_cpu_time_of_nodes() {
    let arguments = "run --json --nodes 4 --rate 2000 --payload-size 1024 --duration 3 --cpu-limit 0.02 \
                     --drain-timeout 0 --verify-timeout 0";
    let report: Value = serde_json::from_slice(&create_command(arguments).output().unwrap().stdout).unwrap();
    assert!((0.5..3.0).contains(&report["cpu_percent_per_node"].as_f64().unwrap()), "{report}");
}

#[test]
fn disk_limit_delays_the_limited_node() {
    let report = run_trace(&[], "--disk-limit 400000 --limited-nodes 1 --full-quorums");
    // Writing one payload of 64 KiB takes 164 ms.
    assert!(report["node_p99_ms"]["max"].as_f64().unwrap() > 164.0, "{report}");
    assert_eq!(report["stage_ms"]["to_signed"]["count"], PUBLICATION_COUNT);
    assert!(report["vote_bytes_per_delivery"].as_f64().unwrap() > 0.0);
}
