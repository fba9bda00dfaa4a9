//! Builds scripted simulations.

use std::ops::Range;
use std::time::Duration;

use clap::Parser;
use nuhaven_harness::report::Report;
use nuhaven_harness::scenario::{Network, Operation, Publication, Scenario, ScenarioArguments, assign_roles};
use nuhaven_harness::simulator::{Action, Options, Simulation};

pub const NODE_COUNT: usize = 20;
pub const HONEST: Range<usize> = 0..16;
/// These members send only the packets that a test injects.
pub const BYZANTINE: Range<usize> = 16..20;

/// Returns the scenario that the command-line `options` generate on the `wan` network.
pub fn parse_scenario(options: &str) -> Scenario {
    let command = ["simulate", "--network", "wan"].into_iter().chain(options.split_whitespace());
    Scenario::new(&ScenarioArguments::parse_from(command)).unwrap()
}

/// A `wan` network of [`HONEST`] and [`BYZANTINE`] members, with the vote monitor on.
pub struct Script {
    pub arguments: ScenarioArguments,
    pub options: Options,
    pub publications: Vec<Publication>,
}

impl Script {
    pub fn new() -> Self {
        Self {
            arguments: ScenarioArguments {
                node_count: NODE_COUNT,
                duration: 0.0,
                network: Network::Wan,
                ..Default::default()
            },
            options: Options { monitor: true, fsync_ms: 10, ..Options::default() },
            publications: Vec::new(),
        }
    }

    /// `senders` take turns to publish every 50 ms during `interval_ms`. Every fifth message cites an earlier one.
    pub fn with_load(mut self, interval_ms: Range<u64>, senders: Range<usize>) -> Self {
        for (at, node) in interval_ms.step_by(50).map(Duration::from_millis).zip(senders.cycle()) {
            let index = self.publications.len() as u32;
            let links = index.checked_sub(7).filter(|_| index.is_multiple_of(5)).into_iter().collect();
            self.publications.push(Publication { at, node, size: 2000, links, cites_byzantine: false });
        }
        self
    }

    pub fn with_retention(mut self, max_age_ms: u64) -> Self {
        self.arguments.retention_bytes = Some(64 << 20);
        (self.options.max_age, self.options.segment_size) = (Some(Duration::from_millis(max_age_ms)), Some(8192));
        self
    }

    pub fn start(self) -> Simulation {
        let roles = assign_roles(&self.arguments, BYZANTINE.map(|node| (node, "silent".to_owned())).collect());
        Simulation::new(Scenario::from_parts(&self.arguments, roles, self.publications, Vec::new()), self.options)
            .unwrap()
    }
}

pub trait SimulationExt {
    fn run_until_ms(&mut self, at_ms: u64);
    fn apply_at(&mut self, at_ms: u64, action: Action);

    fn apply_operation_at(&mut self, at_ms: u64, operation: Operation, nodes: impl IntoIterator<Item = usize>) {
        self.apply_at(at_ms, Action::Trace(operation, nodes.into_iter().collect()));
    }

    /// Finishes the run and asserts that it has no violation.
    fn assert_promises(self) -> Report;
    /// Also asserts that every publication was delivered everywhere.
    fn assert_all_delivered(self) -> Report;
}

impl SimulationExt for Simulation {
    fn run_until_ms(&mut self, at_ms: u64) {
        self.run_until(Duration::from_millis(at_ms));
    }

    fn apply_at(&mut self, at_ms: u64, action: Action) {
        self.run_until_ms(at_ms);
        self.apply_action(&action);
    }

    fn assert_promises(self) -> Report {
        let report = self.finish();
        assert!(report.violations.is_empty(), "{:#?}", report.violations);
        report
    }

    fn assert_all_delivered(self) -> Report {
        let expected = self.scenario().publications.len() as u64;
        let report = self.assert_promises();
        assert_eq!(report.latencies.delivered_everywhere, expected);
        report
    }
}
