//! Random schedules on small networks.

mod faults;
mod rosters;

use std::time::Duration;

use nuhaven_proto::engine::{NodeState, Problem};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use super::{Action, Options, Simulation};
use crate::checker::{Promise, TOTALITY_LIMIT, Violations};
use crate::report::Report;
use crate::scenario::{Network, Scenario, create_rng};

/// The share of the seeds that give a series of roster changes. The others give overlapping faults.
const ROSTER_SERIES_SHARE: f64 = 0.35;
/// The share of the seeds with [`Options::has_irregular_clients`].
const IRREGULAR_CLIENT_SHARE: f64 = 0.5;
/// The share of the seeds whose first roster has observers.
const OBSERVER_SHARE: f64 = 0.3;
const SUBSCRIBER_COUNT: usize = 2;
/// It is lower than for other simulations, because a schedule has its own thread pool.
const MIN_PARALLEL_NODE_COUNT: usize = 25;
const NODES_PER_THREAD: usize = 4;

/// Everything that one seed determines.
pub struct Schedule {
    pub scenario: Scenario,
    pub options: Options,
    /// In time order.
    pub actions: Vec<(Duration, Action)>,
    /// Names of the episodes, behaviors and other features in this schedule.
    pub features: Vec<String>,
    /// The nodes that must be ready at the end, without lag, problems or unsaved updates.
    healthy_nodes: Vec<usize>,
}

impl Schedule {
    pub fn from_seed(seed: u64) -> Self {
        let mut rng = create_rng(seed, "schedule");
        let mut schedule = match rng.random_bool(ROSTER_SERIES_SHARE) {
            true => rosters::generate_schedule(rng, seed),
            false => faults::generate_schedule(rng, seed),
        };
        (schedule.options.subscriber_count, schedule.options.state) = (SUBSCRIBER_COUNT, true);
        schedule.options.has_irregular_clients = create_rng(seed, "clients").random_bool(IRREGULAR_CLIENT_SHARE);
        schedule.features.extend(schedule.options.has_irregular_clients.then(|| "irregular-clients".into()));
        schedule.features.extend(schedule.options.observers.first().map(|_| "observers".into()));
        schedule.actions.sort_by_key(|(at, _)| *at);
        schedule.features.sort_unstable();
        schedule.features.dedup();
        schedule
    }

    /// Runs on a thread that is named after the seed. A panic becomes an error with its message.
    pub fn run(self) -> anyhow::Result<Report> {
        let seed = self.scenario.arguments.seed;
        // The oracle needs a pool whose threads are not all blocked.
        let pool = rayon::ThreadPoolBuilder::new()
            .num_threads(self.choose_thread_count())
            .thread_name(move |_| format!("seed {seed}"))
            .build()?;
        std::thread::spawn(move || pool.install(|| self.simulate())).join().unwrap_or_else(|payload| {
            let message = payload.downcast_ref::<String>().map(String::as_str).or(payload.downcast_ref().copied());
            anyhow::bail!("the simulation of seed {seed} panicked: {}", message.unwrap_or("no message"))
        })
    }

    /// The longest schedules determine the duration of a series. A step on a LAN is too short to share among threads.
    fn choose_thread_count(&self) -> usize {
        let is_wan = self.scenario.arguments.network == Network::Wan;
        let max_thread_count = if is_wan { self.scenario.node_count() / NODES_PER_THREAD } else { 1 };
        if self.scenario.node_count() < MIN_PARALLEL_NODE_COUNT {
            1
        } else {
            max_thread_count.min(rayon::current_num_threads())
        }
    }

    fn simulate(self) -> anyhow::Result<Report> {
        tracing::info!(arguments = ?self.scenario.arguments, options = ?self.options);
        let mut simulation = Simulation::new(self.scenario, self.options)?;
        simulation.is_parallel = rayon::current_num_threads() > 1;
        for (at, action) in &self.actions {
            simulation.run_until(*at);
            simulation.apply_action(action);
        }
        if !self.healthy_nodes.is_empty() {
            simulation.wait_for_convergence();
            simulation.run_for(TOTALITY_LIMIT);
        }
        let mut violations = Violations::default();
        for &node in &self.healthy_nodes {
            let status = simulation.get_engine(node).get_status();
            let (state, lag, problems, outbox_count) =
                (status.state, status.lag, status.problems, status.outbox_messages);
            // The oracle judges each failure, and each record that a reader lacks. A repair can wait for a silent member.
            let has_problem = problems
                .iter()
                .any(|problem| !matches!(problem, Problem::FailedUpdates(_) | Problem::DamagedMessages(_)));
            if state != NodeState::Ready || !lag.is_zero() || has_problem || outbox_count > 0 {
                let message = format_args!(
                    "node {node} ends in state {state:?} with lag {lag:?}, {outbox_count} unsaved updates and problems {problems:?}"
                );
                violations.add(Promise::Liveness, message);
            }
        }
        Ok(simulation.finish_with_violations(violations))
    }
}

/// Returns the observers, which follow the `voter_count` voters of the first roster.
fn choose_observers(seed: u64, voter_count: usize) -> Vec<usize> {
    let mut rng = create_rng(seed, "observers");
    let count = if rng.random_bool(OBSERVER_SHARE) { rng.random_range(1..=3) } else { 0 };
    (voter_count..voter_count + count).collect()
}

/// Returns the actions with which `node` and a clone of it take turns from `start_ms` to `end_ms`. One of them remains,
/// and is restarted, because the other may have fenced it.
fn list_clone_actions(rng: &mut ChaCha8Rng, node: usize, start_ms: u64, end_ms: u64) -> Vec<(u64, Action)> {
    let mut switch_times = Vec::from_iter((0..rng.random_range(1..=4)).map(|_| rng.random_range(start_ms..=end_ms)));
    switch_times.sort_unstable();
    let switches = switch_times.into_iter().map(|at| (at, Action::SwitchClone { node }));
    [(start_ms, Action::StartClone { node })]
        .into_iter()
        .chain(switches)
        .chain([(end_ms, Action::EndClone { node })])
        .collect()
}
