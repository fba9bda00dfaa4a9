//! Each test alters a correct history and expects exactly the matching violations.

use std::time::Duration;

use nuhaven_proto::storage::Gap;
use nuhaven_proto::types::{MemberId, MessageId, Seq, Slot};

use super::Promise::{self, *};
use super::check_history;
use crate::adversary::create_edge_signatures;
use crate::history::{History, Marks, NodeHistory, Version};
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
const SENDER_WIPE: &str = r#"{"at_ms": 350, "op": "kill", "nodes": [0]}
{"at_ms": 350, "op": "wipe", "nodes": [0]}
{"at_ms": 350, "op": "restart", "nodes": [0]}"#;

/// Nine honest nodes that deliver the workload at 100, 200 and 300 ms.
struct Fixture {
    scenario: Scenario,
    workload: [Version; 3],
    /// Receipt time in milliseconds, message and marks.
    logs: Vec<Vec<(u64, Version, Marks)>>,
    /// The history of each node before `logs`.
    nodes: Vec<NodeHistory>,
    nodes_per_host: usize,
}

fn sign_version(scenario: &Scenario, id: u8, sender: usize, seq: Seq, publication: Option<u32>) -> Version {
    let (id, slot) = (MessageId([id; 32]), Slot { sender: MemberId(sender as u16), seq });
    let signature = scenario.derive_key(sender).sign(&id.0);
    Version { id, slot, prev: None, links: Vec::new(), timestamp_micros: 10_000, size: 10, publication, signature }
}

impl Fixture {
    fn new(faults: &[&str]) -> Self {
        let trace = WORKLOAD.to_owned() + &faults.join("\n");
        let scenario = Scenario::from_trace(&ScenarioArguments::default(), &trace).unwrap();
        let first = sign_version(&scenario, 1, 0, Seq::new(1, 5, 0), Some(0));
        let reply = Version { links: vec![first.id], ..sign_version(&scenario, 2, 1, Seq::new(1, 5, 0), Some(1)) };
        let second = Version { prev: Some(first.id), ..sign_version(&scenario, 3, 0, Seq::new(1, 5, 1), Some(2)) };
        let workload = [first, reply, second];
        let log =
            [100, 200, 300].into_iter().zip(&workload).map(|(at, version)| (at, version.clone(), Marks::default()));
        let (logs, nodes) = (vec![log.collect(); 9], (0..9).map(NodeHistory::new).collect());
        Self { scenario, workload, logs, nodes, nodes_per_host: 9 }
    }

    fn sign_byzantine(&self, id: u8) -> Version {
        sign_version(&self.scenario, id, BYZANTINE_NODE, Seq::new(1, 1, 0), None)
    }

    fn deliver_at(&mut self, nodes: std::ops::Range<usize>, version: &Version, marks: Marks) {
        self.logs[nodes].iter_mut().for_each(|log| log.push((400, version.clone(), marks.clone())));
    }

    #[track_caller]
    fn assert_violations(&self, expected: &[Promise]) -> Report {
        let summaries = self.nodes.chunks(self.nodes_per_host).map(|nodes| {
            let mut history = History {
                nodes: nodes.to_vec(),
                end: Duration::from_secs(120),
                start_unix_micros: Some(0),
                ..History::default()
            };
            for node in &mut history.nodes {
                for (at, version, marks) in self.logs[node.node].clone() {
                    node.record_delivery(Duration::from_millis(at), history.catalog.intern(version), marks);
                }
            }
            check_history(&self.scenario, &history)
        });
        let report = Report::new(&self.scenario, summaries);
        let actual: Vec<_> = report.violations.counts.keys().copied().collect();
        assert_eq!(actual, expected, "{:#?}", report.violations.examples);
        report
    }
}

#[test]
fn accepts_correct_history_and_times_the_last_node() {
    let mut fixture = Fixture::new(&[]);
    (fixture.logs[7][1].0, fixture.logs[7][2].0) = (800, 900);
    let latencies = fixture.assert_violations(&[]).latencies;
    assert_eq!((latencies.published, latencies.delivered_everywhere), (3, 3));
    // The reply's clock starts at 100 ms, when its sender has the link.
    assert_eq!((latencies.latency_ms.p50, latencies.latency_ms.max), (700.0, 900.0));
}

#[test]
fn reports_stages_goodput_and_latency_by_node() {
    for nodes_per_host in [9, 3] {
        let mut fixture = Fixture { nodes_per_host, ..Fixture::new(&[]) };
        for (node, log) in (0..).zip(&mut fixture.logs) {
            log[2].0 = 500 + 250 * node;
        }
        fixture.nodes[8].stream_delays.insert(2, Duration::from_millis(50));
        let latencies = fixture.assert_violations(&[]).latencies;
        let stages = latencies.stage_ms;
        let maxima =
            [stages.to_signed, stages.to_first_node, stages.to_median_node, stages.to_last_node, stages.to_client];
        assert_eq!(maxima.map(|stage| stage.unwrap().max), [10.0, 490.0, 1000.0, 950.0, 50.0]);
        let by_node = latencies.node_p99_ms.unwrap();
        assert_eq!((by_node.p50, by_node.p99), (1500.0, 2500.0));
        assert_eq!((latencies.worst_second_p99_ms, latencies.quiet_sender_p99_ms), (Some(2500.0), Some(2500.0)));
        assert_eq!(fixture.assert_violations(&[]).goodput_by_second, [2, 0, 1]);
    }
}

#[test]
fn rejects_message_that_honest_sender_did_not_publish() {
    let mut fixture = Fixture::new(&[]);
    let forged = sign_version(&fixture.scenario, 7, 2, Seq::new(1, 1, 0), None);
    fixture.deliver_at(0..9, &forged, Marks::default());
    fixture.assert_violations(&[Authenticity]);
}

#[test]
fn rejects_altered_fields() {
    let changes: [fn(&mut Version); 3] =
        [|version| version.size += 1, |version| version.links.clear(), |version| version.signature[0] ^= 1];
    for change in changes {
        let mut fixture = Fixture::new(&[]);
        fixture.logs.iter_mut().for_each(|log| change(&mut log[1].1));
        fixture.assert_violations(&[Authenticity]);
    }
}

#[test]
fn rejects_forged_id_of_byzantine_sender() {
    let mut fixture = Fixture::new(&[]);
    fixture.deliver_at(0..9, &fixture.sign_byzantine(7), Marks::default());
    fixture.assert_violations(&[]);
    fixture.logs.iter_mut().for_each(|log| log[3].1.id = MessageId([8; 32]));
    fixture.assert_violations(&[Authenticity]);
}

#[test]
fn accepts_several_signatures_of_one_id_only_if_all_are_valid_and_the_sender_is_byzantine() {
    for nodes_per_host in [9, 3] {
        let mut fixture = Fixture { nodes_per_host, ..Fixture::new(&[]) };
        let version = fixture.sign_byzantine(7);
        fixture.deliver_at(0..9, &version, Marks::default());
        let [valid, .., invalid] = create_edge_signatures(fixture.scenario.derive_key_seed(BYZANTINE_NODE), version.id);
        fixture.logs[6][3].1.signature = valid;
        fixture.assert_violations(&[]);
        fixture.logs[7][3].1.signature = invalid;
        fixture.assert_violations(&[Authenticity]);
    }
    let mut fixture = Fixture::new(&[]);
    fixture.logs[7][0].1.signature =
        create_edge_signatures(fixture.scenario.derive_key_seed(0), fixture.workload[0].id)[0];
    fixture.assert_violations(&[Authenticity]);
}

#[test]
fn rejects_evidence_against_honest_member_only() {
    let mut fixture = Fixture::new(&[]);
    fixture.nodes[3].accused.push(MemberId(BYZANTINE_NODE as u16));
    fixture.assert_violations(&[]);
    fixture.nodes[3].accused.push(MemberId(0));
    fixture.assert_violations(&[Authenticity]);
}

#[test]
fn rejects_conflicting_deliveries_within_and_between_hosts() {
    let mut fixture = Fixture::new(&[]);
    fixture.deliver_at(0..3, &fixture.sign_byzantine(7), Marks::default());
    fixture.deliver_at(3..9, &fixture.sign_byzantine(8), Marks::default());
    fixture.assert_violations(&[Consistency, Totality]);
    fixture.nodes_per_host = 3;
    fixture.assert_violations(&[Consistency]);
}

#[test]
fn rejects_missing_delivery_and_counts_it_as_infinite() {
    for nodes_per_host in [9, 1] {
        let mut fixture = Fixture { nodes_per_host, ..Fixture::new(&[]) };
        fixture.logs[5].pop();
        let latencies = fixture.assert_violations(&[Totality, Liveness]).latencies;
        assert_eq!((latencies.published, latencies.delivered_everywhere, latencies.latency_ms.p99), (3, 2, INFINITE));
    }
}

#[test]
fn rejects_byzantine_message_that_one_host_lacks() {
    let mut fixture = Fixture { nodes_per_host: 3, ..Fixture::new(&[]) };
    fixture.deliver_at(0..6, &fixture.sign_byzantine(7), Marks::default());
    fixture.assert_violations(&[Totality]);
}

#[test]
fn rejects_message_that_no_node_delivered() {
    let mut fixture = Fixture::new(&[]);
    fixture.logs.iter_mut().for_each(|log| log.truncate(2));
    fixture.assert_violations(&[Liveness]);
    fixture.nodes[0].record_confirmation(Duration::from_millis(300), 2, fixture.workload[2].id);
    fixture.assert_violations(&[Durability, Liveness]);
}

#[test]
fn reports_stored_message_that_a_stream_lacks_as_totality() {
    for lagging_count in [1, 9] {
        let mut fixture = Fixture::new(&[]);
        fixture.logs[..lagging_count].iter_mut().for_each(|log| log.truncate(2));
        fixture.nodes[0].record_confirmation(Duration::from_millis(300), 2, fixture.workload[2].id);
        fixture.assert_violations(&[Durability, Liveness]);
        fixture.nodes[0].searched_ids.insert(fixture.workload[2].id);
        fixture.assert_violations(&[Totality, Liveness]);
    }
}

#[test]
fn limits_totality_to_five_seconds() {
    for nodes_per_host in [9, 1] {
        let mut fixture = Fixture { nodes_per_host, ..Fixture::new(&[]) };
        fixture.logs[5][2].0 = 5290;
        fixture.assert_violations(&[]);
        fixture.logs[5][2].0 = 5310;
        fixture.assert_violations(&[Totality]);
    }
}

#[test]
fn measures_totality_and_recovery_from_the_restart() {
    let mut fixture = Fixture::new(&[KILL, RESTART]);
    fixture.logs[5].iter_mut().for_each(|delivery| delivery.0 = 24_000);
    let report = fixture.assert_violations(&[]);
    assert_eq!((report.max_recovery_ms, report.latencies.latency_ms.max), (4000.0, 300.0));
    assert_eq!(report.latencies.returning_latency_ms.unwrap().max, 4000.0);
    assert_eq!(report.max_totality_ms, 4000.0);
    fixture.logs[5][2].0 = 25_100;
    fixture.assert_violations(&[Totality]);
    // At this speed the 30 bytes of backlog need about 7 s.
    fixture.scenario.arguments.link_mbit = Some(5e-5);
    assert!(fixture.assert_violations(&[]).slowest_recoveries[0].limit_ms > 5100.0);
}

#[test]
fn expects_nothing_of_node_that_never_returns() {
    let mut fixture = Fixture::new(&[KILL]);
    fixture.logs[5].clear();
    assert_eq!(fixture.assert_violations(&[]).latencies.delivered_everywhere, 3);
}

#[test]
fn rejects_duplicated_delivery() {
    let mut fixture = Fixture::new(&[]);
    fixture.deliver_at(5..6, &fixture.workload[0].clone(), Marks::default());
    fixture.assert_violations(&[NoDuplicates]);
}

#[test]
fn requires_whole_history_again_after_wipe() {
    let mut fixture = Fixture::new(&[KILL, r#"{"at_ms": 60, "op": "wipe", "nodes": [5]}"#, RESTART]);
    (0..3).for_each(|version| fixture.nodes[5].record_delivery(Duration::from_millis(40), version, Marks::default()));
    fixture.nodes[5].record_wipe(Duration::from_millis(60));
    fixture.logs[5].iter_mut().for_each(|delivery| delivery.0 = 21_000);
    assert_eq!(fixture.assert_violations(&[]).max_recovery_ms, 1000.0);
    fixture.logs[5].pop();
    fixture.assert_violations(&[Totality]);
}

#[test]
fn rejects_delivery_before_link_or_prev() {
    let mut fixture = Fixture::new(&[]);
    fixture.logs[5].swap(0, 1);
    fixture.assert_violations(&[CausalOrder]);
    let mut fixture = Fixture::new(&[]);
    fixture.logs[5].rotate_right(1);
    fixture.assert_violations(&[CausalOrder, NoReordering]);
}

#[test]
fn accepts_second_copy_only_as_alias_of_the_first() {
    for retention_bytes in [None, Some(1 << 20)] {
        let cases: [(_, &[_]); 3] = [(Some(2), &[]), (Some(0), &[NoDuplicates]), (None, &[NoDuplicates])];
        for (original, expected) in cases {
            let mut fixture = Fixture::new(&[]);
            fixture.scenario.arguments.retention_bytes = retention_bytes;
            let copy = sign_version(&fixture.scenario, 7, 0, Seq::new(1, 6, 0), Some(2));
            let duplicate_of = original.map(|index: usize| fixture.workload[index].id);
            fixture.deliver_at(0..9, &copy, Marks { duplicate_of, ..Marks::default() });
            fixture.assert_violations(expected);
        }
    }
}

#[test]
fn accepts_one_record_for_a_retry_after_the_age_limit_of_its_sender() {
    let cases: [(_, _, _, &[_]); 4] = [
        (3001, 1, true, &[]),
        (3000, 1, true, &[NoDuplicates]),
        (3001, 2, true, &[NoDuplicates]),
        (3001, 1, false, &[NoDuplicates]),
    ];
    for (delay_ms, record_count, has_retried, expected) in cases {
        let mut fixture = Fixture::new(&[]);
        fixture.nodes[0].max_age = Some(Duration::from_secs(3));
        fixture.nodes[0].expired_retries.extend(has_retried.then_some(2));
        for number in 0..record_count {
            let retry = sign_version(&fixture.scenario, 7 + number, 0, Seq::new(1, 6, number.into()), Some(2));
            let timestamp_micros = retry.timestamp_micros + 1000 * delay_ms;
            fixture.deliver_at(0..9, &Version { timestamp_micros, ..retry }, Marks::default());
        }
        fixture.assert_violations(expected);
    }
}

/// Makes the last message of the workload come from an older incarnation than the first.
fn create_fixture_with_fork(faults: &[&str], is_late: bool) -> Fixture {
    let mut fixture = Fixture::new(faults);
    let fork = sign_version(&fixture.scenario, 7, 0, Seq::new(1, 4, 1), Some(2));
    fixture.logs.iter_mut().for_each(|log| log[2] = (400, fork.clone(), Marks { is_late, ..Marks::default() }));
    fixture
}

#[test]
fn accepts_late_message_only_with_mark_and_after_disk_loss() {
    for nodes_per_host in [9, 3] {
        let create_fixture = |faults, is_late| Fixture { nodes_per_host, ..create_fixture_with_fork(faults, is_late) };
        create_fixture(&[SENDER_WIPE], true).assert_violations(&[]);
        create_fixture(&[SENDER_WIPE], false).assert_violations(&[NoReordering]);
        create_fixture(&[], true).assert_violations(&[NoReordering]);
        create_fixture(&[], false).assert_violations(&[NoReordering]);
    }
}

#[test]
fn accepts_copies_of_two_signings_in_the_order_of_their_updates() {
    let mut fixture = create_fixture_with_fork(&[], false);
    let original = sign_version(&fixture.scenario, 8, 0, Seq::new(1, 4, 0), Some(0));
    let marks = Marks { duplicate_of: Some(fixture.workload[0].id), ..Marks::default() };
    fixture.logs.iter_mut().for_each(|log| log.insert(2, (300, original.clone(), marks.clone())));
    fixture.assert_violations(&[]);
}

#[test]
fn rejects_late_confirmed_message_unless_its_sender_signed_again_during_the_request() {
    let cases: [(_, _, &[_]); 3] = [(0, 50, &[]), (0, 150, &[NoReordering]), (1, 50, &[NoReordering])];
    for (resigning_node, resign_ms, expected) in cases {
        let mut fixture = create_fixture_with_fork(&[SENDER_WIPE], true);
        fixture.nodes[0].record_confirmation(Duration::from_millis(100), 2, fixture.logs[0][2].1.id);
        fixture.nodes[resigning_node].resign_times.push(Duration::from_millis(resign_ms));
        fixture.assert_violations(expected);
    }
}

/// Node 5 returns to a gap in place of the first message, which the reply cites.
fn create_fixture_with_gap() -> Fixture {
    let mut fixture = Fixture::new(&[KILL, RESTART]);
    fixture.scenario.arguments.retention_bytes = Some(1 << 20);
    fixture.nodes[5].record_gap(Gap { first_index: 0, last: fixture.workload[0].slot, last_id: None });
    fixture.logs[5].remove(0);
    fixture.logs[5][0].2.unverified_links.push(fixture.workload[0].id);
    fixture.logs[5].iter_mut().for_each(|delivery| delivery.0 = 21_000);
    fixture
}

#[test]
fn accepts_gap_only_with_retention() {
    let mut fixture = create_fixture_with_gap();
    fixture.assert_violations(&[]);
    fixture.scenario.arguments.retention_bytes = None;
    fixture.assert_violations(&[Totality]);
}

#[test]
fn extends_totality_only_for_descendants_of_a_gap() {
    let cases: [(_, _, &[_]); 3] =
        [(21_000, 50_000, &[]), (50_000, 50_000, &[Totality]), (21_000, 86_000, &[Totality])];
    for (unrelated_ms, descendant_ms, expected) in cases {
        let mut fixture = create_fixture_with_gap();
        fixture.logs[5].iter_mut().for_each(|delivery| delivery.0 = descendant_ms);
        fixture.deliver_at(0..9, &fixture.sign_byzantine(7), Marks::default());
        fixture.logs[5].rotate_right(1);
        fixture.logs[5][0].0 = unrelated_ms;
        fixture.assert_violations(expected);
    }
}

#[test]
fn link_with_a_false_id_depends_on_its_slot_and_on_no_other() {
    let fixture = Fixture::new(&[]);
    let [first, reply, _] = &fixture.workload;
    for (cited, expected) in [(first.slot, true), (reply.slot.with_index(1), false)] {
        let mut catalog = crate::history::Catalog::default();
        catalog.intern(first.clone());
        let index = catalog.intern(Version { links: vec![MessageId([9; 32])], ..fixture.sign_byzantine(7) });
        catalog.set_link_slots(index, vec![cited]);
        assert_eq!(super::gaps::mark_descendants(&catalog, vec![true, false]), [true, expected]);
    }
}

#[test]
fn descendant_of_a_gap_is_due_only_if_its_node_runs_until_the_deadline() {
    let cases: [(_, &[_]); 2] = [(80_000, &[]), (86_000, &[Totality])];
    for (kill_ms, expected) in cases {
        let kill = format!(r#"{{"at_ms": {kill_ms}, "op": "kill", "nodes": [5]}}"#);
        let mut fixture =
            Fixture { scenario: Fixture::new(&[KILL, RESTART, &kill]).scenario, ..create_fixture_with_gap() };
        fixture.scenario.arguments.retention_bytes = Some(1 << 20);
        fixture.logs[5].pop();
        fixture.assert_violations(expected);
    }
}

#[test]
fn rejects_gap_that_a_reachable_node_could_fill() {
    let cases: [(_, _, &[_]); 3] = [(22, 0, &[Totality]), (22, 1, &[]), (19, 0, &[])];
    for (observed_seconds, oldest_index, expected) in cases {
        let mut fixture = create_fixture_with_gap();
        let oldest_id = fixture.workload[oldest_index].id;
        fixture.nodes[2].oldest_retained.push((Duration::from_secs(observed_seconds), oldest_id));
        fixture.assert_violations(expected);
    }
}

#[test]
fn rejects_id_under_links_that_the_node_has_not_delivered() {
    let mut fixture = create_fixture_with_gap();
    fixture.logs[5][0].2.unverified_links.clear();
    fixture.assert_violations(&[CausalOrder]);

    let mut fixture = Fixture::new(&[]);
    fixture.scenario.arguments.retention_bytes = Some(1 << 20);
    let false_reply = Version { links: vec![fixture.workload[2].id], ..fixture.sign_byzantine(7) };
    let marks = Marks { unverified_links: false_reply.links.clone(), ..Marks::default() };
    fixture.logs.iter_mut().for_each(|log| log.insert(0, (50, false_reply.clone(), marks.clone())));
    fixture.assert_violations(&[]);
    fixture.logs[3][0].2.unverified_links.clear();
    fixture.assert_violations(&[CausalOrder]);
}

#[test]
fn rejects_lost_link_under_retention_unless_the_client_omitted_it() {
    for nodes_per_host in [9, 3] {
        let mut fixture = Fixture { nodes_per_host, ..Fixture::new(&[]) };
        fixture.scenario.arguments.retention_bytes = Some(1 << 20);
        fixture.logs.iter_mut().for_each(|log| log[1].1.links.clear());
        fixture.assert_violations(&[Authenticity]);
        fixture.nodes[1].omitted_link_counts.insert(1, 1);
        fixture.assert_violations(&[]);
    }
}

/// Makes the Byzantine member an honest node that no host observes.
fn create_honest_fixture_with_gap(faults: &[&str]) -> Fixture {
    let trace = WORKLOAD.split_once('\n').unwrap().1.to_owned() + &faults.join("\n");
    let arguments = ScenarioArguments { retention_bytes: Some(1 << 20), ..ScenarioArguments::default() };
    Fixture { scenario: Scenario::from_trace(&arguments, &trace).unwrap(), ..create_fixture_with_gap() }
}

#[test]
fn extends_totality_after_a_gap_only_while_a_member_cannot_answer() {
    let other_kill = r#"{"at_ms": 1000, "op": "kill", "nodes": [6]}"#;
    let other_restart = r#"{"at_ms": 30000, "op": "restart", "nodes": [6]}"#;
    let cases: [(&[_], _); 3] = [
        (&[KILL, RESTART], 25_000),
        (&[KILL, other_kill, RESTART, other_restart], 35_000),
        (&[KILL, other_kill, RESTART], 85_000),
    ];
    for (faults, deadline_ms) in cases {
        let mut fixture = create_honest_fixture_with_gap(faults);
        fixture.logs[5].iter_mut().for_each(|delivery| delivery.0 = deadline_ms);
        fixture.assert_violations(&[]);
        fixture.logs[5][1].0 += 1;
        fixture.assert_violations(&[Totality]);
    }
}

#[test]
fn message_counts_as_retained_until_its_holder_loses_its_log() {
    let mut fixture = Fixture::new(&[KILL, RESTART]);
    fixture.scenario.arguments.retention_bytes = Some(1 << 20);
    fixture.logs[5].iter_mut().for_each(|delivery| delivery.0 = 26_000);
    for (index, (at_ms, ..)) in (0..).zip(&mut fixture.logs[2]) {
        let delivered_at = Duration::from_millis(std::mem::replace(at_ms, 26_000));
        fixture.nodes[2].record_delivery(delivered_at, index, Marks::default());
    }
    fixture.nodes[2].record_wipe(Duration::from_millis(25_200));
    let cases: [(_, &[_]); 2] = [(0, &[Totality]), (2, &[])];
    for (oldest_index, expected) in cases {
        fixture.nodes[2].oldest_retained = vec![(Duration::from_millis(24_500), fixture.workload[oldest_index].id)];
        fixture.assert_violations(expected);
    }
}

#[test]
fn accepts_original_after_a_newer_copy_only_if_that_copy_repeats_an_older_update() {
    let cases: [(_, &[_]); 2] = [(0, &[]), (2, &[NoReordering])];
    for (alias_index, expected) in cases {
        let mut fixture = Fixture::new(&[]);
        let [copy, alias, original] =
            [(7, Seq::new(1, 2, 0)), (8, Seq::new(1, 1, alias_index)), (9, Seq::new(1, 1, 1))]
                .map(|(id, seq)| sign_version(&fixture.scenario, id, BYZANTINE_NODE, seq, None));
        fixture.deliver_at(0..9, &copy, Marks::default());
        fixture.deliver_at(0..9, &alias, Marks { duplicate_of: Some(copy.id), ..Marks::default() });
        fixture.deliver_at(0..9, &original, Marks::default());
        fixture.assert_violations(expected);
    }
}
