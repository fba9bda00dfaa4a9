//! Random series of roster changes under load, with crashes, pauses, partitions and equivocators among them.
//!
//! The checker's time limits assume a fixed membership, so each schedule also asserts its final state.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use nuhaven_harness::scenario::Operation::{Heal, Kill, Partition, Pause, Restart, Resume};
use nuhaven_harness::scenario::{Network, Publication, Scenario, ScenarioArguments, assign_roles, create_rng};
use nuhaven_harness::simulator::{Action, Options, Simulation};
use nuhaven_proto::engine::NodeState;
use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use crate::support::SimulationExt;

/// It is honest and never revoked, and every roster is applied at it.
const OPERATOR_NODE: usize = 0;
/// The time without a fault in which all members catch up.
const SETTLE_MS: u64 = 6000;

struct Generator {
    rng: ChaCha8Rng,
    now_ms: u64,
    node_count: usize,
    /// The active members.
    honest: Vec<usize>,
    byzantine: Vec<usize>,
    actions: Vec<(u64, Action)>,
    publications: Vec<Publication>,
}

impl Generator {
    fn add_action(&mut self, action: Action) {
        self.actions.push((self.now_ms, action));
    }

    fn add_publication(&mut self, node: usize, size: u32, may_cite: bool) {
        let index = self.publications.len() as u32;
        let has_link = may_cite && index > 0 && self.rng.random_bool(0.3);
        let links = Vec::from_iter(has_link.then(|| self.rng.random_range(index.saturating_sub(20)..index)));
        let cites_byzantine = may_cite && self.rng.random_bool(0.2);
        self.publications.push(Publication {
            at: Duration::from_millis(self.now_ms),
            node,
            size,
            links,
            cites_byzantine,
        });
    }

    /// Advances by a random part of `duration_ms`, in which about 40 messages per second are published.
    fn add_load(&mut self, duration_ms: Range<u64>) {
        let end_ms = self.now_ms + self.rng.random_range(duration_ms);
        while self.now_ms < end_ms {
            let node = *self.honest.choose(&mut self.rng).unwrap();
            self.add_publication(node, 500, true);
            self.now_ms += self.rng.random_range(1..50);
        }
    }

    /// Returns 1 to `max_count` honest members other than [`OPERATOR_NODE`].
    fn choose_nodes(&mut self, max_count: usize) -> Vec<usize> {
        let count = self.rng.random_range(1..=max_count);
        self.honest[1..].sample(&mut self.rng, count).copied().collect()
    }

    fn count_members(&self) -> usize {
        self.honest.len() + self.byzantine.len()
    }

    /// Also revokes the Byzantine members that would exceed a fifth.
    fn change_members(&mut self, added_count: usize, mut revoked_nodes: Vec<usize>) {
        self.honest.retain(|node| !revoked_nodes.contains(node));
        self.honest.extend(self.node_count..self.node_count + added_count);
        self.node_count += added_count;
        while 5 * self.byzantine.len() > self.count_members() {
            revoked_nodes.extend(self.byzantine.pop());
        }
        self.add_action(Action::ChangeMembers { added_count, revoked_nodes });
        self.add_action(Action::ApplyRoster { node: OPERATOR_NODE });
    }

    fn add_roster_change(&mut self) {
        let member_count = self.count_members();
        match self.rng.random_range(0..7) {
            0 if member_count < 20 => {
                let added_count = self.rng.random_range(1..=member_count / 2);
                self.change_members(added_count, Vec::new());
            }
            1 if member_count > 5 => {
                let nodes = self.choose_nodes(member_count / 3);
                self.change_members(0, nodes);
            }
            // So many destroyed members can end the quorum until they are revoked.
            2 if member_count > 6 => {
                let nodes = self.choose_nodes(member_count * 3 / 7);
                self.add_action(Action::Trace(Kill, nodes.clone()));
                self.honest.retain(|node| !nodes.contains(node));
                self.add_load(0..3000);
                self.change_members(0, nodes);
            }
            3 => {
                let nodes = self.choose_nodes(1);
                self.change_members(1, nodes);
            }
            4 => {
                let node = *[&self.honest[1..], &self.byzantine].concat().choose(&mut self.rng).unwrap();
                self.add_action(Action::RotateKey { node });
                self.add_action(Action::ApplyRoster { node: OPERATOR_NODE });
            }
            _ => {
                for _ in 0..self.rng.random_range(1..=20) {
                    self.change_members(0, Vec::new());
                    self.add_load(0..300);
                }
            }
        }
    }

    /// Adds a roster change, often during a fault and with a backlog at one sender.
    fn add_episode(&mut self) {
        self.add_load(0..700);
        let faults = [None, None, Some((Kill, Restart)), Some((Pause, Resume)), Some((Partition, Heal))];
        let (fault, mut nodes) = (*faults.choose(&mut self.rng).unwrap(), self.choose_nodes(self.honest.len() / 2));
        if let Some((operation, _)) = fault {
            self.add_action(Action::Trace(operation, nodes.clone()));
        }
        if self.rng.random_bool(0.3) {
            let (count, size) = *[(300, 65_536), (1500, 100)].choose(&mut self.rng).unwrap();
            let node = *self.honest.choose(&mut self.rng).unwrap();
            (0..self.rng.random_range(1..count)).for_each(|_| self.add_publication(node, size, false));
        }
        self.add_load(0..700);
        self.add_roster_change();
        self.add_load(0..1500);
        nodes.retain(|node| self.honest.contains(node));
        if let Some((_, operation)) = fault {
            self.add_action(Action::Trace(operation, nodes));
        }
        self.now_ms += SETTLE_MS;
    }
}

/// Returns the problems of the schedule that `seed` determines.
fn run_schedule(seed: u64) -> Vec<String> {
    let mut rng = create_rng(seed, "roster schedule");
    let founder_count = rng.random_range(4..=16);
    let honest_count = founder_count - rng.random_range(0..=founder_count / 5);
    let behavior = *["silent", "equivocate", "equivocate-late", "withhold-partial"].choose(&mut rng).unwrap();
    let equivocation_version = rng.random_bool(0.7).then_some(1);
    let mut generator = Generator {
        rng,
        now_ms: 0,
        node_count: founder_count,
        honest: (0..honest_count).collect(),
        byzantine: (honest_count..founder_count).collect(),
        actions: Vec::new(),
        publications: Vec::new(),
    };
    (0..generator.rng.random_range(1..=5)).for_each(|_| generator.add_episode());
    generator.add_action(Action::SpreadRoster);
    generator.honest.clone().into_iter().for_each(|node| generator.add_publication(node, 500, false));
    let Generator { now_ms, node_count, honest, actions, publications, .. } = generator;

    let duration = now_ms as f64 / 1e3;
    let arguments = ScenarioArguments { node_count, seed, duration, network: Network::Wan, ..Default::default() };
    let roles = assign_roles(&arguments, (honest_count..founder_count).map(|node| (node, behavior.into())).collect());
    let joining_node_count = node_count - founder_count;
    let options = Options { monitor: true, joining_node_count, equivocation_version, ..Options::default() };
    let scenario = Scenario::from_parts(&arguments, roles, publications, Vec::new());
    let mut simulation = Simulation::new(scenario, options).unwrap();
    actions.into_iter().for_each(|(at_ms, action)| simulation.apply_at(at_ms, action));
    simulation.wait_for_convergence();
    simulation.run_for(Duration::from_millis(SETTLE_MS));

    let mut problems = list_final_problems(&mut simulation, &honest);
    let violations = simulation.finish().violations.examples;
    problems.extend(violations.iter().map(|violation| format!("{:?}: {}", violation.promise, violation.message)));
    problems
}

/// The `members` must be healthy, have the same messages, and have each other's updates that cite nothing.
fn list_final_problems(simulation: &mut Simulation, members: &[usize]) -> Vec<String> {
    let all_ids: BTreeSet<_> =
        members.iter().flat_map(|&node| simulation.list_deliveries(node)).map(|version| version.id).collect();
    let expected: BTreeSet<u32> = (0..)
        .zip(&simulation.scenario().publications)
        .filter(|(_, publication)| members.contains(&publication.node) && publication.links.is_empty())
        .map(|(index, _)| index)
        .collect();
    let mut problems = Vec::new();
    for &node in members {
        let (deliveries, status) = (simulation.list_deliveries(node), simulation.get_engine(node).get_status());
        let publications = deliveries.iter().filter_map(|version| version.publication).collect();
        let counts =
            [all_ids.len() - deliveries.len(), expected.difference(&publications).count(), status.outbox_messages];
        if counts != [0; 3] || status.state != NodeState::Ready || !status.lag.is_zero() || !status.problems.is_empty()
        {
            problems.push(format!(
                "node {node} has {counts:?} missing messages, missing publications and pending messages, state {:?}, \
                 lag {:?} and problems {:?}",
                status.state, status.lag, status.problems
            ));
        }
    }
    problems
}

fn assert_schedules(seeds: Range<u64>) {
    let describe_failure = |seed| {
        let problems = run_schedule(seed);
        (!problems.is_empty()).then(|| format!("seed {seed}: {}", problems.join("\n    ")))
    };
    let failures: Vec<_> = Vec::from_iter(seeds).into_par_iter().with_max_len(1).filter_map(describe_failure).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn random_roster_changes_keep_every_promise() {
    assert_schedules(0..24);
}

#[test]
#[ignore = "runs the seeds in the environment variable ROSTER_SEEDS, such as 100..600"]
fn selected_roster_schedules_keep_every_promise() {
    tracing_subscriber::fmt().with_env_filter(tracing_subscriber::EnvFilter::from_default_env()).without_time().init();
    let seeds = std::env::var("ROSTER_SEEDS").unwrap_or_else(|_| "24..200".into());
    let (start, end) = seeds.split_once("..").expect("ROSTER_SEEDS has the form START..END");
    assert_schedules(start.parse().unwrap()..end.parse().unwrap());
}
