//! Creates this host's files, process descriptions and clients.

use std::{ffi::OsString, path::Path};

use anyhow::{Context, Result, ensure};
use nuhaven_client::Client;
use nuhaven_proto::types::MemberId;
use parking_lot::Mutex;

use super::RunArguments;
use super::child::Environment;
use super::deployment::Deployment;
use super::process::NodeProcess;
use super::publisher::ConnectionLimits;
use super::state::{Host, Node, Observation};
use crate::adversary::{Coalition, is_on_all_sides};
use crate::emulation::LinkProfile;
use crate::scenario::{Network, Operation, Scenario};

/// Huge pages add about 13 MB to an idle node, which thousands of nodes on one host cannot afford.
const MAX_NODES_WITH_HUGE_PAGES: usize = 300;

pub(super) fn create_host(
    arguments: &RunArguments,
    scenario: Scenario,
    deployment: &Deployment,
    coalitions: Vec<Coalition>,
    directory: &Path,
) -> Result<Host> {
    let has_partitions = scenario.faults.iter().any(|fault| fault.operation == Operation::Partition);
    let mut links = deployment.list_links(&scenario)?;
    if arguments.node_binary.is_some() {
        ensure!(
            scenario.arguments.network == Network::Lan && scenario.arguments.satellite == 0.0 && !has_partitions,
            "--node-binary has no link emulation; remove it, or remove --network wan, --satellite and partitions"
        );
        links.iter_mut().for_each(|(_, link)| *link = LinkProfile::LAN);
    }
    let resolve_path =
        |path| std::fs::canonicalize(path).with_context(|| format!("cannot find --node-binary {path:?}"));
    let node_binary = arguments.node_binary.as_ref().map(resolve_path).transpose()?;

    let max_clock_skew_ms = arguments.clock_skew_ms.unwrap_or(0);
    let roles = (0..).map(MemberId).zip(&scenario.roles);
    let members_on_all_sides = roles.filter(|(_, role)| is_on_all_sides(role)).map(|(member, _)| member).collect();
    let publication_counts = scenario.count_publications();
    let mut limited_nodes: Vec<_> = scenario.honest_nodes().collect();
    limited_nodes.sort_by_key(|node| publication_counts[*node]);
    limited_nodes.truncate(arguments.limited_nodes.unwrap_or(usize::MAX));
    let environment = Environment {
        disk_limits: limited_nodes.iter().filter_map(|node| Some((*node, arguments.disk_limit?))).collect(),
        seed: scenario.arguments.seed,
        links,
        coalitions,
        max_clock_skew_ms,
        has_partitions,
        members_on_all_sides,
    };
    let environment_file = directory.join("environment.json");
    std::fs::write(&environment_file, serde_json::to_vec(&environment)?)?;

    let federation = deployment.create_federation(arguments, &scenario, directory)?;
    let local_count: u32 = federation.nodes.iter().map(|node| publication_counts[usize::from(node.member_id)]).sum();
    let has_huge_pages = federation.nodes.len() <= MAX_NODES_WITH_HUGE_PAGES;
    let nodes = federation.nodes.into_iter().map(|files| {
        let (index, config) = (usize::from(files.member_id), OsString::from(&files.config));
        let is_honest = scenario.is_honest(index);
        let command_line = match node_binary.as_ref().filter(|_| is_honest) {
            Some(binary) => vec![binary.into(), "run".into(), "--config".into(), config],
            // This path stays valid if the executable is rebuilt during the run.
            None => vec![
                "/proc/self/exe".into(),
                "node".into(),
                config,
                (&environment_file).into(),
                index.to_string().into(),
            ],
        };
        let cpu_limit = arguments.cpu_limit.filter(|_| limited_nodes.contains(&index));
        Ok(Node {
            index,
            is_honest,
            listen_address: deployment.get_listen_address(index),
            client: Client::new(&files.api, &files.token)?,
            process: NodeProcess::new(files, command_line, has_partitions)
                .with_huge_pages(has_huge_pages)
                .with_cpu_limit(cpu_limit),
            limits: ConnectionLimits::new(f64::from(publication_counts[index]) / f64::from(local_count.max(1))),
            is_running: tokio::sync::watch::Sender::new(true),
            observation: Mutex::new(Observation::new(index)),
            samples: Mutex::default(),
        })
    });
    Ok(Host {
        nodes: nodes.collect::<Result<_>>()?,
        scenario,
        roster: nuhaven_node::files::read_roster(&federation.roster)?,
        has_clock_skew: max_clock_skew_ms > 0,
        records: Default::default(),
        violations: Mutex::default(),
        stream_delays: Default::default(),
        client_counters: Mutex::default(),
        start: Default::default(),
    })
}

#[cfg(test)]
pub(super) mod tests {
    use clap::{Args, Command, FromArgMatches};

    use super::*;

    /// Creates the host of `run` with `options`, and starts no process.
    pub fn create_test_host(options: &str) -> Host {
        let command = RunArguments::augment_args(Command::new("run")).no_binary_name(true);
        let arguments = RunArguments::from_arg_matches(&command.get_matches_from(options.split(' '))).unwrap();
        let scenario = Scenario::new(&arguments.scenario).unwrap();
        let (deployment, directory) = (Deployment::new(&arguments, &scenario).unwrap(), tempfile::tempdir().unwrap());
        create_host(&arguments, scenario, &deployment, Vec::new(), directory.path()).unwrap()
    }

    #[test]
    fn full_quorums_are_in_the_roster_file() {
        let get_sample_size = |options| create_test_host(options).roster.roster().thresholds.sample_size;
        assert!(get_sample_size("--nodes 100") < 100);
        assert_eq!(get_sample_size("--nodes 100 --full-quorums"), 100);
    }
}
