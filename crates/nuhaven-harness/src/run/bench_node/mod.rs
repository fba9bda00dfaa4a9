//! `bench-node`: measures one real node under the traffic of a large network.
//!
//! This process plays all other members over the real transport. They follow a fixed timing model, so the load does not
//! depend on the node's speed.

mod report;
mod simulated_peer;
mod traffic;
mod voter;

use std::net::SocketAddr;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};
use std::{ffi::OsString, path::PathBuf, process::ExitCode};

use anyhow::{Context, Result, ensure};
use nuhaven_client::types::{NodeState, StreamLine};
use nuhaven_client::{Client, DeliveryStream, Start, StreamOptions};
use nuhaven_node::federation::{FederationSpec, NodeSpec};

use self::report::{Reading, Report};
use self::traffic::Traffic;
use super::cpu_limit::parse_core_count;
use super::process::{NodeProcess, kill_processes};
use super::subscriber::SILENCE_TIMEOUT;
use crate::scenario::{Scenario, ScenarioArguments, parse_content_type};

const BASE_PORT: u16 = 10_000;
const PEER_THREAD_COUNT: usize = 4;
const STARTUP_TIMEOUT: Duration = Duration::from_secs(60);
const DRAIN_TIMEOUT: Duration = Duration::from_secs(30);
/// Time between readiness and the first message, in which subscribers connect.
const CONNECT_TIME: Duration = Duration::from_millis(1500);
const LOG_TAIL_BYTES: usize = 2000;

#[derive(Clone, Debug, clap::Args)]
pub struct BenchNodeArguments {
    /// Number of members
    #[arg(long = "nodes", default_value_t = 3000, value_name = "N", value_parser = clap::value_parser!(u16).range(4..=5000))]
    node_count: u16,
    /// Mean messages per second over all senders
    #[arg(long, default_value_t = 2000.0)]
    rate: f64,
    /// Length of the workload. The first quarter is not measured
    #[arg(long, default_value_t = 20.0, value_name = "SECONDS")]
    duration: f64,
    /// Seed of the keys, workload and delays
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Largest IP packet between members
    #[arg(long, default_value_t = 1500, value_name = "BYTES")]
    mtu: usize,
    /// Time between vote frames [default: derived from the sample size]
    #[arg(long, value_name = "MS")]
    vote_interval_ms: Option<u64>,
    /// Time between signature batches and between log commits
    #[arg(long, value_name = "MS")]
    batch_interval_ms: Option<u64>,
    /// Pacing rate of the node; 0 turns pacing off
    #[arg(long, default_value_t = 0.0, value_name = "M")]
    uplink_mbit: f64,
    /// Let the log bypass the page cache
    #[arg(long, value_name = "BOOL")]
    #[arg(default_value_t = true, default_missing_value = "true", num_args = 0..=1, action = clap::ArgAction::Set)]
    direct_writes: bool,
    /// Stop the node for this long with SIGSTOP when the measurement starts
    #[arg(long, value_name = "MS")]
    pause_ms: Option<u16>,
    /// CPU time of the node from the start of the measurement, such as 0.1 for a tenth of a core
    #[arg(long, value_parser = parse_core_count, value_name = "CORES")]
    cpu_limit: Option<f64>,
    /// Let the HTTP subscriber read payloads too
    #[arg(long)]
    payloads: bool,
    /// The `nuhaven` binary to measure [default: the one next to this program]
    #[arg(long, value_name = "PATH")]
    node_binary: Option<PathBuf>,
    /// Parent of the run's temporary directory [default: the system's temporary directory]
    #[arg(long = "dir", value_name = "DIR")]
    directory: Option<PathBuf>,
}

pub fn run_node_benchmark(arguments: &BenchNodeArguments, is_json: bool) -> Result<ExitCode> {
    super::raise_file_limit()?;
    let scenario = Scenario::new(&ScenarioArguments {
        node_count: arguments.node_count.into(),
        rate: arguments.rate,
        duration: arguments.duration,
        seed: arguments.seed,
        vote_interval_ms: arguments.vote_interval_ms,
        batch_interval_ms: arguments.batch_interval_ms,
        ..ScenarioArguments::default()
    })?;
    let roster = scenario.create_roster(|index| get_address(index).to_string())?;
    let traffic = Traffic::new(scenario, &roster)?;
    let parent = arguments.directory.clone().unwrap_or_else(std::env::temp_dir);
    let directory = tempfile::TempDir::with_prefix_in("nuhaven-bench-", &parent)
        .with_context(|| format!("cannot create a directory in {parent:?}"))?;
    let process = create_process(arguments, &traffic, directory.path())?;
    let mut peers = simulated_peer::create_peers(&traffic, arguments.mtu)?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    process.spawn_child()?;
    let report = std::thread::scope(|scope| {
        let chunk_size = peers.len().div_ceil(PEER_THREAD_COUNT);
        for peers in peers.chunks_mut(chunk_size) {
            scope.spawn(|| simulated_peer::run_peers(&traffic, peers));
        }
        let report = runtime.block_on(async {
            tokio::select! {
                report = measure_node(&traffic, &process, arguments) => report,
                _ = tokio::signal::ctrl_c() => Err(anyhow::anyhow!("interrupted by SIGINT")),
            }
        });
        traffic.is_stopping.store(true, Relaxed);
        report
    });
    kill_processes([&process])?;
    report
        .with_context(|| format!("the node's log ends with:\n{}\n", process.read_log_tail(LOG_TAIL_BYTES)))?
        .print(is_json)
}

fn get_address(member_index: usize) -> SocketAddr {
    (super::deployment::get_private_loopback(), BASE_PORT + member_index as u16).into()
}

fn create_process(
    arguments: &BenchNodeArguments,
    traffic: &Traffic,
    directory: &std::path::Path,
) -> Result<NodeProcess> {
    let nodes = traffic.scenario.roles.iter().enumerate().map(|(index, role)| {
        let mut spec = NodeSpec::new(index, get_address(index), get_address(index));
        spec.reserved_bytes_per_second = traffic.scenario.get_reserved_rate(index);
        (spec.quota, spec.is_local) = (role.quota, index == traffic.node.index());
        spec.config.direct_writes = arguments.direct_writes;
        let network = &mut spec.config.network;
        (network.mtu, network.uplink_mbit) = (arguments.mtu, arguments.uplink_mbit);
        (network.vote_interval_ms, network.batch_interval_ms) =
            (arguments.vote_interval_ms, arguments.batch_interval_ms);
        spec
    });
    let spec = FederationSpec { nodes: nodes.collect(), ..traffic.scenario.to_federation_spec() };
    let files = spec.create(directory)?.nodes.remove(0);
    let binary = arguments.node_binary.clone().unwrap_or(std::env::current_exe()?.with_file_name("nuhaven"));
    let command_line = vec![binary.into(), "run".into(), "--config".into(), OsString::from(&files.config)];
    Ok(NodeProcess::new(files, command_line, false).with_cpu_limit(arguments.cpu_limit))
}

async fn measure_node(traffic: &Traffic, process: &NodeProcess, arguments: &BenchNodeArguments) -> Result<Report> {
    let client = Client::new(&process.files.api, &process.files.token)?;
    let startup_deadline = Instant::now() + STARTUP_TIMEOUT;
    // A fence opens a session with every member, once per start.
    let is_fencing = || traffic.promise_count.load(Relaxed) + 1 < traffic.scenario.node_count();
    while is_fencing() || !client.get_status().await.is_ok_and(|status| status.state == NodeState::Ready) {
        ensure!(process.take_exit_status().is_none(), "the node exited during start-up");
        ensure!(Instant::now() < startup_deadline, "the node is not ready after {STARTUP_TIMEOUT:?}");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    let options =
        StreamOptions { payload: arguments.payloads, silence_timeout: SILENCE_TIMEOUT, ..StreamOptions::default() };
    let stream = client.stream_deliveries(&Start::Oldest, options).await?;
    let start = *traffic.start.get_or_init(|| Instant::now() + CONNECT_TIME);
    let (duration, delivered_count) = (traffic.scenario.duration, AtomicU64::new(0));
    let read_at = async |time: Duration| {
        tokio::time::sleep_until((start + time).into()).await;
        Reading::take(process, get_address(traffic.node.index()), &client, &delivered_count).await
    };
    let mut latencies = vec![None; traffic.messages.len()];
    let subscriber = async {
        let subscriber = read_deliveries(traffic, stream, &mut latencies, &delivered_count);
        tokio::time::timeout_at((start + duration + DRAIN_TIMEOUT).into(), subscriber).await.unwrap_or(Ok(()))
    };
    let readings = async {
        let first = read_at(duration / 4).await?;
        process.start_cpu_limit();
        if let Some(pause_ms) = arguments.pause_ms {
            process.pause_child()?;
            tokio::time::sleep(Duration::from_millis(pause_ms.into())).await;
            process.resume_child()?;
        }
        Ok((first, read_at(duration).await?))
    };
    let ((first, last), ()) = tokio::try_join!(readings, subscriber)?;
    Ok(Report::new(&first, &last, traffic, &latencies))
}

/// Returns when every message is delivered. Fails on an unknown, repeated or causally misordered record.
async fn read_deliveries(
    traffic: &Traffic,
    mut stream: DeliveryStream,
    latencies: &mut [Option<Duration>],
    delivered_count: &AtomicU64,
) -> Result<()> {
    while delivered_count.load(Relaxed) < latencies.len() as u64 {
        let line = stream.next_event().await?.context("the delivery stream ended")?;
        let StreamLine::Delivery(delivery) = line else { continue };
        let index = parse_content_type(&delivery.content_type).unwrap_or(u32::MAX) as usize;
        let header = traffic.messages.get(index).map(|scheduled| scheduled.message.header());
        let header = header.filter(|header| header.id().to_string() == delivery.id);
        let header = header.with_context(|| format!("message {} was never published", delivery.id))?;
        let mut dependencies = header.prev().into_iter().chain(header.links());
        ensure!(
            dependencies.all(|dependency| latencies[traffic.by_slot[&dependency.slot]].is_some()),
            "message {} is delivered before its prev or a link",
            delivery.id
        );
        let latency = traffic.get_time().unwrap_or_default().saturating_sub(traffic.messages[index].published_at);
        ensure!(latencies[index].replace(latency).is_none(), "message {} is delivered twice", delivery.id);
        delivered_count.fetch_add(1, Relaxed);
    }
    Ok(())
}
