use super::*;
use crate::report::{Group, INFINITE};
use crate::scenario::ScenarioArguments;

const USUAL_DELAYS: [f32; NODE_STAGE_COUNT] = [100.0, 110.0, 300.0, 500.0, 700.0, 720.0];

fn create_scenario() -> Scenario {
    Scenario::new(&ScenarioArguments { node_count: 10, ..ScenarioArguments::default() }).unwrap()
}

/// Ten hosts with one node each, which hold publication 0. It is signed after 10 ms.
fn create_hosts() -> Vec<(usize, HostTimes)> {
    let create_host = |node| HostTimes {
        model: NetworkModel { round_trips_ms: vec![20, 90, 160], quorum_fractions: [0.7, 0.7, 0.6] },
        end_ms: 10_000.0,
        nodes: vec![NodeTimes {
            node,
            start_ms: [Some(100.0 * node as f32); 4],
            drain_ms: Some(700.0),
            packets_per_second: Some(1000.0),
            percentages: [(Share::EngineUser, 20.0), (Share::EngineRunnable, 5.0)].into(),
        }],
        updates: vec![(0, 10)],
        stage_ms: USUAL_DELAYS.into(),
    };
    (0..10).map(|node| (node, create_host(node))).collect()
}

fn create_table(hosts: &[(usize, HostTimes)]) -> TimeTable {
    let scenario = create_scenario();
    TimeTable::new(&scenario, hosts, &[Summary::new(&scenario)]).unwrap()
}

#[test]
fn limit_counts_a_transfer_and_three_quorums() {
    // From site 0, the payload arrives after 10, 45 and 80 ms, the echoes of all sites after 160, 125 and 90, their readies
    // after 170, 205 and 240, and the commits of two sites after 250, 215 and 250.
    let table = create_table(&create_hosts());
    assert_eq!(table.limit.slowest_update_ms, 250.0);
    assert_eq!(table.elapsed_ms - table.limit.elapsed_ms, 700.0 - 250.0);
    assert_eq!(table.phases[0].ms, Progress { half: 400.0, p90: 800.0, last: 900.0 });
}

#[test]
fn late_node_is_explained_by_its_largest_excess() {
    let causes = [
        (Share::EngineRunnable, 1000.0, "slower host"),
        (Share::EngineUser, 1000.0, "slower host"),
        (Share::EngineUser, 2000.0, "more work"),
        (Share::UplinkBusy, 1000.0, "more work"),
        (Share::DiskCommit, 1000.0, "slower disk"),
        (Share::HostIdle, 1000.0, "waiting for others"),
    ];
    for (share, packets_per_second, expected_cause) in causes {
        let mut hosts = create_hosts();
        let host = &mut hosts[3].1;
        host.stage_ms[3..].iter_mut().for_each(|delay| *delay += 400.0);
        host.nodes[0].percentages.insert(share, 60.0);
        host.nodes[0].packets_per_second = Some(packets_per_second);

        let table = create_table(&hosts);
        assert_eq!(table.stages[6].typical_ms, Progress { half: 730.0, p90: 730.0, last: 1130.0 });
        assert_eq!(table.last_nodes.last_percent_by_cause, [(expected_cause, 100.0)].into());
        let last = &table.last_nodes.last_nodes[0];
        assert_eq!((last.node, last.waits_for, last.excess_wait_ms), (3, "a quorum of readies", 400.0));
        assert_eq!((table.waits[4].first_90_percent, table.waits[4].last_node), (Some(200.0), Some(600.0)));
    }
}

#[test]
fn collapse_shows_the_stage_at_which_updates_stopped() {
    let mut hosts = create_hosts();
    for (_, host) in &mut hosts {
        host.stage_ms[2..].fill(f32::INFINITY);
        host.nodes[0].drain_ms = None;
    }
    (hosts[9].1.updates, hosts[9].1.stage_ms) = Default::default();

    let table = create_table(&hosts);
    assert_eq!(table.elapsed_ms, INFINITE);
    let finished_percents = Vec::from_iter(table.stages.iter().map(|stage| stage.finished_percent));
    assert_eq!(finished_percents, [100.0, 90.0, 90.0, 0.0, 0.0, 0.0, 0.0]);
    assert_eq!(table.stages[1].typical_ms, Progress { half: 110.0, p90: 110.0, last: INFINITE });
    let longest_wait = table.waits.iter().find(|wait| wait.first_90_percent > Some(5000.0)).unwrap();
    assert_eq!(longest_wait.name, "a quorum of echoes");
    assert!(table.to_string().contains("| ready | never / never |"), "{table}");
}

#[test]
fn clock_of_a_reply_starts_with_its_links() {
    let (scenario, mut hosts) = (create_scenario(), create_hosts());
    hosts.iter_mut().for_each(|(_, host)| host.updates = vec![(0, 510)]);
    let mut summary = Summary::new(&scenario);
    summary.delays[Group::LinkWait as usize][0] = 500.0;
    let table = TimeTable::new(&scenario, &hosts, &[Summary::new(&scenario), summary]).unwrap();
    assert_eq!([0, 6].map(|stage| table.stages[stage].typical_ms.last), [10.0, 730.0]);
}
