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
    assert!((2700..2900).contains(&scenario.budget.messages_per_second));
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
