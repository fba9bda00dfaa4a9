use super::*;

#[test]
fn default_workload_has_documented_distribution() {
    let arguments =
        ScenarioArguments { node_count: 50, rate: 2000.0, duration: 30.0, byzantine: 0.2, ..Default::default() };
    let scenario = Scenario::new(&arguments).unwrap();
    let publications = &scenario.publications;
    assert_eq!(*publications, Scenario::new(&arguments).unwrap().publications);
    assert_eq!(scenario.honest_nodes().count(), 40);
    assert!((59_000..61_000).contains(&publications.len()));

    let compute_mean = |get_value: &dyn Fn(&Publication) -> u32| {
        publications.iter().map(|publication| f64::from(get_value(publication))).sum::<f64>()
            / publications.len() as f64
    };
    assert!((4200.0..4500.0).contains(&compute_mean(&|publication| publication.size)));
    assert!((0.49..0.51).contains(&compute_mean(&|publication| publication.links.is_empty().into())));
    let shares = (0..50).map(|node| compute_mean(&|publication| (publication.node == node).into()));
    // The top rank of Zipf(1) over 40 senders has a share of 0.234.
    assert!((0.22..0.25).contains(&shares.fold(0.0, f64::max)));
    for (index, publication) in (0..).zip(publications) {
        assert!(scenario.is_honest(publication.node) && publication.links.iter().all(|link| *link < index));
    }
}

fn create_scenario(options: &str) -> Scenario {
    let arguments = <ScenarioArguments as clap::Parser>::parse_from([""].into_iter().chain(options.split(' ')));
    Scenario::new(&arguments).unwrap()
}

/// Returns the numbers of Byzantine and of all members in each quota class, in ascending order of quota.
fn count_class_members(scenario: &Scenario) -> Vec<(usize, usize)> {
    let mut classes = std::collections::BTreeMap::<_, (usize, usize)>::new();
    for role in &scenario.roles {
        let counts = classes.entry(role.quota.bytes_per_second).or_default();
        *counts = (counts.0 + usize::from(role.behavior.is_some()), counts.1 + 1);
    }
    classes.into_values().collect()
}

fn create_roster(scenario: &Scenario) -> SignedRoster {
    scenario.create_roster(|node| format!("127.0.0.1:{}", node + 1)).unwrap()
}

#[test]
fn roster_is_independent_of_the_byzantine_members() {
    let options = "--nodes 500 --rate 2000 --duration 1";
    let expected = create_roster(&create_scenario(options)).hash();
    for placement in ["random", "relays"] {
        let scenario = create_scenario(&format!("{options} --byzantine 0.2 --placement {placement}"));
        assert_eq!(create_roster(&scenario).hash(), expected);
        let classes = count_class_members(&scenario);
        assert_eq!(classes.len(), 4);
        assert!(classes.iter().all(|(byzantine_count, count)| byzantine_count * 5 == *count), "{classes:?}");
    }
    let scenario = create_scenario(&format!("{options} --byzantine 0.2 --quotas default"));
    assert!(scenario.roles.iter().all(|role| role.quota == Quota::DEFAULT));
}

#[test]
fn reserved_rates_follow_the_traffic_and_byzantine_members_hold_a_fifth() {
    for (node_count, placement) in [(50, "random"), (160, "random"), (512, "random"), (512, "relays")] {
        let options = format!("--nodes {node_count} --rate 2000 --network wan --byzantine 0.2 --placement {placement}");
        let scenario = create_scenario(&options);
        let get_share =
            |node| scenario.get_reserved_rate(node).unwrap() as f64 / scenario.budget.bytes_per_second as f64;
        let honest_share: f64 = scenario.honest_nodes().map(get_share).sum();
        assert!((0.78..0.82).contains(&honest_share), "{options}: {honest_share}");
        let counts = scenario.count_publications();
        let hub = scenario.honest_nodes().max_by_key(|&node| counts[node]).unwrap();
        let ratio = f64::from(counts[hub]) / scenario.publications.len() as f64 / (get_share(hub) / honest_share);
        assert!((0.9..1.1).contains(&ratio), "{options}: {ratio}");
    }
}

#[test]
fn byzantine_members_of_a_trace_hold_their_share_of_each_class() {
    let mut trace = r#"{"at_ms": 0, "op": "byzantine", "nodes": [8, 9], "behavior": "flood"}"#.to_owned();
    for index in 0..400 {
        let event =
            serde_json::json!({"at_ms": 0, "op": "publish", "key": index.to_string(), "node": index % 4, "size": 1});
        trace += &format!("\n{event}");
    }
    let scenario = Scenario::from_trace(&ScenarioArguments::default(), &trace).unwrap();
    assert_eq!(count_class_members(&scenario), [(1, 5), (1, 5)]);
    let roster = create_roster(&scenario).roster().clone();
    let reservations = nuhaven_proto::roster::Reservations::new(&roster);
    let byzantine_rate: u64 = [8, 9].into_iter().map(|node| reservations.get_rate(&roster.members[node])).sum();
    assert_eq!((100.0 * byzantine_rate as f64 / scenario.budget.bytes_per_second as f64).round(), 20.0);
}

#[test]
fn relay_placement_leaves_an_eighth_of_the_honest_nodes_without_enough_honest_sources() {
    let scenario = create_scenario("--nodes 1500 --duration 0 --byzantine 0.2 --placement relays --quotas default");
    let topology = nuhaven_proto::topology::Topology::new(create_roster(&scenario).roster());
    let lacks_sources = |&node: &usize| {
        let member = nuhaven_proto::types::MemberId(node as u16);
        let sources = (0..topology.stripe_count()).map(|stripe| topology.get_source(member, stripe).unwrap());
        sources.filter(|source| scenario.is_honest(source.index())).count()
            <= topology.compute_data_shard_count(1.0).into()
    };
    let victim_count = scenario.honest_nodes().filter(lacks_sources).count();
    assert!(victim_count > 1200 / 8, "victim_count {victim_count}");
}

#[test]
fn budget_follows_the_link_speed_and_not_the_workload() {
    for rate in [1, 5000] {
        assert_eq!(create_scenario(&format!("--network wan --rate {rate}")).budget, Budget::DEFAULT);
        let slow = create_scenario(&format!("--link-mbit 20 --rate {rate}")).budget;
        assert_eq!(slow.bytes_per_second, Budget::DEFAULT.bytes_per_second / 10);
    }
}

#[test]
fn quiet_senders_publish_once_per_second_beside_the_workload() {
    let scenario = create_scenario("--senders 1 --quiet-senders 3 --reply-fraction 0");
    let mut counts = scenario.count_publications();
    counts.sort_unstable();
    assert_eq!(counts[..9], [0, 0, 0, 0, 0, 0, 10, 10, 10]);
    assert!(scenario.publications.is_sorted_by_key(|publication| publication.at));
    assert!(scenario.publications.iter().all(|publication| publication.links.is_empty()));
}

#[test]
fn behavior_list_divides_byzantine_members_equally() {
    let create_scenario = |behavior: &str| {
        let behavior = behavior.to_owned();
        Scenario::new(&ScenarioArguments { node_count: 50, byzantine: 0.2, behavior, ..Default::default() })
    };
    let roles = create_scenario("withhold,flood").unwrap().roles;
    for name in ["withhold", "flood"] {
        assert_eq!(roles.iter().filter(|role| role.behavior.as_deref() == Some(name)).count(), 5);
    }
    let error = create_scenario("withhold,unknown").unwrap_err();
    assert!(error.to_string().contains("unknown"), "{error}");
}

#[test]
fn generated_faults_keep_seventy_percent_voting() {
    let faults = Some(FaultKind::Mixed);
    let arguments = ScenarioArguments { node_count: 100, byzantine: 0.2, faults, ..Default::default() };
    let scenario = Scenario::new(&ScenarioArguments { fault_fraction: 0.1, ..arguments.clone() }).unwrap();
    assert_eq!(compute_outages(&scenario).iter().filter(|outages| !outages.is_empty()).count(), 10);
    let error = Scenario::new(&ScenarioArguments { fault_fraction: 0.11, ..arguments }).unwrap_err();
    assert!(error.to_string().contains("at most 10 may fail"), "{error}");
}

#[test]
fn even_partition_makes_both_sides_unreachable() {
    let trace = "\u{feff}{\"at_ms\": 1000, \"op\": \"partition\", \"nodes\": [0, 1, 2, 3, 4]}\r\n\r\n\
                 {\"at_ms\": 3000, \"op\": \"heal\"}\r\n";
    let scenario = Scenario::from_trace(&ScenarioArguments::default(), trace).unwrap();
    let expected = Outage { start: Duration::from_secs(1), end: Duration::from_secs(3) };
    assert_eq!(compute_outages(&scenario), vec![vec![expected]; 10]);
}

#[test]
fn invalid_trace_names_line_and_cause() {
    let first_line = r#"{"at_ms": 5, "op": "publish", "key": "a", "node": 0, "size": 1}"#;
    let cases = [
        (r#"{"at_ms": 4, "op": "heal"}"#, "sort the events"),
        (r#"{"at_ms": 5, "op": "explode"}"#, "unknown variant `explode`"),
        (r#"{"at_ms": 5, "op": "kill", "nodes": [10]}"#, "node 10 must be below --nodes 10"),
        (r#"{"at_ms": 5, "op": "wipe", "nodes": [1]}"#, "cannot wipe node 1, which is running"),
        (r#"{"at_ms": 5, "op": "byzantine", "nodes": [1], "behavior": "other"}"#, "silent"),
        (r#"{"at_ms": 5, "op": "publish", "key": "a", "node": 0, "size": 1}"#, "used twice"),
        (r#"{"at_ms": 5, "op": "publish", "key": "b", "node": 0, "size": 65537}"#, "65537 exceeds"),
        (r#"{"at_ms": 5, "op": "publish", "key": "b", "node": 0, "size": 1, "links": ["b"]}"#, "not an earlier"),
    ];
    for (line, expected) in cases {
        let error = Scenario::from_trace(&ScenarioArguments::default(), &format!("{first_line}\n{line}")).unwrap_err();
        let message = format!("{error:#}");
        assert!(message.starts_with("line 2: ") && message.contains(expected), "{message}");
    }
}

#[test]
fn node_files_have_the_keys_of_the_scenario() {
    let scenario = Scenario::new(&ScenarioArguments::default()).unwrap();
    assert_eq!(scenario.to_federation_spec().derive_key_seed(3), scenario.derive_key_seed(3));
}
