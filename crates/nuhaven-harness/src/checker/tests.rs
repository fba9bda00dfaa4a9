//! The figures of a report, and the checks between hosts. The oracle's crate tests its rules.

use std::time::Duration;

use nuhaven_oracle::{Exchange, History, Id, Marks, Message, NodeHistory, Response, Seq};

use super::Promise::{self, *};
use super::{Clocks, summarize_history};
use crate::report::{INFINITE, Report};
use crate::scenario::{Scenario, ScenarioArguments};

const BYZANTINE_NODE: usize = 9;
const WORKLOAD: &str = r#"{"at_ms": 0, "op": "byzantine", "nodes": [9], "behavior": "equivocate"}
{"at_ms": 0, "op": "publish", "key": "first", "node": 0, "size": 10}
{"at_ms": 0, "op": "publish", "key": "reply", "node": 1, "size": 10, "links": ["first"]}
{"at_ms": 0, "op": "publish", "key": "second", "node": 0, "size": 10}
"#;
const KILL: &str = r#"{"at_ms": 50, "op": "kill", "nodes": [5]}"#;
const RESTART: &str = r#"{"at_ms": 20000, "op": "restart", "nodes": [5]}"#;

/// Nine honest nodes that deliver the workload at 100, 200 and 300 ms.
struct Fixture {
    scenario: Scenario,
    /// Receipt time in milliseconds, and message.
    logs: Vec<Vec<(u64, Message)>>,
    /// The history of each node before `logs`.
    nodes: Vec<NodeHistory>,
    clocks: Clocks,
    nodes_per_host: usize,
}

fn sign_message(scenario: &Scenario, id: u8, sender: usize, index: u32, update: Option<u32>) -> Message {
    let (id, origin_seq) = (Id([id; 32]), Seq::new(1, 5, index));
    let signature = scenario.derive_key(sender).sign(&id.0);
    let timestamp_micros = 10_000;
    Message { id, sender, origin_seq, prev: None, links: Vec::new(), timestamp_micros, size: 10, update, signature }
}

impl Fixture {
    fn new(faults: &[&str], nodes_per_host: usize) -> Self {
        let trace = WORKLOAD.to_owned() + &faults.join("\n");
        let scenario = Scenario::from_trace(&ScenarioArguments::default(), &trace).unwrap();
        let first = sign_message(&scenario, 1, 0, 0, Some(0));
        let reply = Message { links: vec![first.id], ..sign_message(&scenario, 2, 1, 0, Some(1)) };
        let second = Message { prev: Some(first.id), ..sign_message(&scenario, 3, 0, 1, Some(2)) };
        let log = vec![(100, first), (200, reply), (300, second)];
        let mut nodes = Vec::from_iter((0..9).map(NodeHistory::new));
        for (update, (_, message)) in (0..).zip(&log) {
            let (links, start, response) = (Some(message.links.clone()), Duration::ZERO, Response::Pending(message.id));
            nodes[message.sender].exchanges.push(Exchange { update, links, start, end: start, response });
        }
        let clocks = Clocks { start_unix_micros: Some(0), ..Clocks::default() };
        Self { scenario, logs: vec![log; 9], nodes, clocks, nodes_per_host }
    }

    fn deliver_byzantine_message(&mut self, nodes: std::ops::Range<usize>, id: u8) {
        let message = sign_message(&self.scenario, id, BYZANTINE_NODE, 0, None);
        self.logs[nodes].iter_mut().for_each(|log| log.push((400, message.clone())));
    }

    #[track_caller]
    fn assert_violations(&self, expected: &[Promise]) -> Report {
        let summaries = self.nodes.chunks(self.nodes_per_host).map(|nodes| {
            let mut history = History { nodes: nodes.to_vec(), end: Duration::from_secs(120), ..History::default() };
            for node in &mut history.nodes {
                for (at, message) in self.logs[node.node].clone() {
                    node.log.record_delivery(
                        Duration::from_millis(at),
                        history.catalog.intern(message),
                        Marks::default(),
                    );
                }
            }
            summarize_history(&self.scenario, &self.scenario.to_schedule(), &history, &self.clocks)
        });
        let report = Report::new(&self.scenario, summaries);
        let actual: Vec<_> = report.violations.counts.keys().copied().collect();
        assert_eq!(actual, expected, "{:#?}", report.violations.examples);
        report
    }
}

#[test]
fn oracle_has_the_quorum_of_the_product() {
    for count in 1..=5000 {
        let model = nuhaven_proto::params::FaultModel::with_defaults(count).unwrap();
        assert_eq!(nuhaven_oracle::get_quorum(count), count - model.byzantine_count - model.offline_count, "{count}");
    }
}

#[test]
fn accepts_correct_history_and_times_the_last_node() {
    let mut fixture = Fixture::new(&[], 9);
    (fixture.logs[7][1].0, fixture.logs[7][2].0) = (800, 900);
    let latencies = fixture.assert_violations(&[]).latencies;
    assert_eq!((latencies.published, latencies.delivered_everywhere), (3, 3));
    // The reply's clock starts at 100 ms, when its sender has the link.
    assert_eq!((latencies.latency_ms.p50, latencies.latency_ms.max), (700.0, 900.0));
}

#[test]
fn reports_stages_goodput_and_latency_by_node() {
    for nodes_per_host in [9, 3] {
        let mut fixture = Fixture::new(&[], nodes_per_host);
        for (node, log) in (0..).zip(&mut fixture.logs) {
            log[2].0 = 500 + 250 * node;
        }
        fixture.clocks.stream_delays.insert((8, 2), Duration::from_millis(50));
        let latencies = fixture.assert_violations(&[]).latencies;
        let stages = latencies.stage_ms;
        let maxima =
            [stages.to_signed, stages.to_first_node, stages.to_median_node, stages.to_last_node, stages.to_client];
        assert_eq!(maxima.map(|stage| stage.unwrap().max), [10.0, 490.0, 1000.0, 950.0, 50.0]);
        let by_node = latencies.node_p99_ms.unwrap();
        assert_eq!((by_node.p50, by_node.p99), (1500.0, 2500.0));
        assert_eq!((latencies.worst_second_p99_ms, latencies.quiet_sender_p99_ms), (Some(2500.0), Some(2500.0)));
        assert_eq!(Vec::from_iter(latencies.slowest_senders.iter().map(|sender| sender.slow_count)), [1]);
        assert_eq!(fixture.assert_violations(&[]).goodput_by_second, [2, 0, 1]);
    }
}

#[test]
fn rejects_conflicting_deliveries_within_and_between_hosts() {
    for (nodes_per_host, expected) in [(9, &[Consistency, Totality][..]), (3, &[Consistency])] {
        let mut fixture = Fixture::new(&[], nodes_per_host);
        fixture.deliver_byzantine_message(0..3, 7);
        fixture.deliver_byzantine_message(3..9, 8);
        fixture.assert_violations(expected);
    }
}

#[test]
fn accepts_other_valid_signatures_of_a_byzantine_sender_within_and_between_hosts() {
    for nodes_per_host in [9, 3] {
        let mut fixture = Fixture::new(&[], nodes_per_host);
        fixture.deliver_byzantine_message(0..9, 7);
        let (seed, id) = (fixture.scenario.derive_key_seed(BYZANTINE_NODE), nuhaven_proto::types::MessageId([7; 32]));
        let [valid, .., invalid] = crate::adversary::create_edge_signatures(seed, id);
        fixture.logs[6][3].1.signature = valid;
        fixture.assert_violations(&[]);
        fixture.logs[7][3].1.signature = invalid;
        fixture.assert_violations(&[Authenticity]);
    }
}

#[test]
fn rejects_missing_delivery_and_counts_it_as_infinite() {
    for nodes_per_host in [9, 1] {
        let mut fixture = Fixture::new(&[], nodes_per_host);
        fixture.logs[5].pop();
        let latencies = fixture.assert_violations(&[Totality, Liveness]).latencies;
        assert_eq!((latencies.published, latencies.delivered_everywhere, latencies.latency_ms.p99), (3, 2, INFINITE));
    }
}

#[test]
fn rejects_byzantine_message_that_one_host_lacks() {
    let mut fixture = Fixture::new(&[], 3);
    fixture.deliver_byzantine_message(0..6, 7);
    fixture.assert_violations(&[Totality]);
}

#[test]
fn limits_totality_to_five_seconds_within_and_between_hosts() {
    for nodes_per_host in [9, 1] {
        let mut fixture = Fixture::new(&[], nodes_per_host);
        fixture.logs[5][2].0 = 5290;
        fixture.assert_violations(&[]);
        fixture.logs[5][2].0 = 5310;
        fixture.assert_violations(&[TotalityTime]);
    }
}

#[test]
fn measures_totality_and_recovery_from_the_restart() {
    let mut fixture = Fixture::new(&[KILL, RESTART], 9);
    fixture.logs[5].iter_mut().for_each(|delivery| delivery.0 = 24_000);
    let report = fixture.assert_violations(&[]);
    assert_eq!((report.max_recovery_ms, report.latencies.latency_ms.max), (4000.0, 300.0));
    assert_eq!(report.latencies.returning_latency_ms.unwrap().max, 4000.0);
    assert_eq!(report.max_totality_ms, 4000.0);
}

#[test]
fn expects_nothing_of_node_that_never_returns() {
    let mut fixture = Fixture::new(&[KILL], 9);
    fixture.logs[5].clear();
    assert_eq!(fixture.assert_violations(&[]).latencies.delivered_everywhere, 3);
}
