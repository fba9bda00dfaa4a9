//! The roster's budget limits what nodes take in, by push or by pull.

use nuhaven_harness::simulator::{Options, Simulation};
use nuhaven_proto::roster::Budget;

use crate::support::{SimulationExt, parse_scenario};

#[test]
fn pulls_do_not_carry_a_flood_beyond_the_budget() {
    const BYTES_PER_SECOND: u64 = 1_000_000;
    const SECONDS: u64 = 20;
    let workload = format!("--senders 4 --rate 60 --payload-size 65536 --reply-fraction 0 --duration {SECONDS}");
    let mut scenario = parse_scenario(&format!("--nodes 10 --quotas default {workload}"));
    scenario.budget = Budget { messages_per_second: 1000, bytes_per_second: BYTES_PER_SECOND };
    let mut simulation = Simulation::new(scenario, Options::default()).unwrap();
    simulation.run_until_ms(SECONDS * 1000);
    let delivered_bytes = simulation.get_engine(0).get_counters().delivered_payload_bytes;
    let budget_share = delivered_bytes as f64 / (BYTES_PER_SECOND * SECONDS) as f64;
    assert!((0.6..1.15).contains(&budget_share), "budget_share {budget_share}");
}

#[test]
fn costs_under_a_larger_budget_do_not_count_against_a_smaller_one() {
    let mut scenario = parse_scenario("--nodes 4 --senders 1 --rate 20 --reply-fraction 0 --duration 7");
    scenario.publications.retain(|publication| !(4..6).contains(&publication.at.as_secs()));
    scenario.budget = Budget { messages_per_second: 2000, bytes_per_second: 1 << 40 };
    let authority_seed = scenario.derive_authority_seed();
    let mut simulation = Simulation::new(scenario, Options::default()).unwrap();
    simulation.run_until_ms(5000);
    let roster = simulation.roster().create_successor(authority_seed, |draft| {
        draft.budget = Budget::DEFAULT;
        draft.members.iter_mut().for_each(|member| member.reserved_bytes_per_second = None);
    });
    simulation.get_engine(0).apply_roster(Default::default(), roster.unwrap()).unwrap();
    let count_pushes = |simulation: &mut Simulation| -> u64 {
        (0..4).map(|node| simulation.get_engine(node).get_counters().pushed_messages).sum()
    };
    let earlier_count = count_pushes(&mut simulation);
    simulation.run_until_ms(9000);
    let published_count =
        simulation.scenario().publications.iter().filter(|item| item.at.as_secs() >= 5).count() as u64;
    let push_count = count_pushes(&mut simulation) - earlier_count;
    assert!(push_count > 2 * published_count, "push_count {push_count}, published_count {published_count}");
    assert!((0..4).all(|node| simulation.get_engine(node).get_status().outbox_messages == 0));
}
