//! One measurement: start the node processes, run the workload and merge the nodes' reports.

use std::io::{BufRead, BufReader, Write};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::{Child, ChildStdin, ChildStdout, Command, Stdio};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::node::{NodeReport, Publication, Setup, print_json};

/// Time for the overlay to form before the first publish.
const WARM_UP_TIME: Duration = Duration::from_secs(4);
/// Time between two nodes' joins. HyParView can split its overlay when all nodes join at once.
const JOIN_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum System {
    Gossipsub,
    IrohGossip,
    /// `nuhaven-harness run --network lan`, with no Byzantine nodes.
    Nuhaven,
}

/// Library settings. The defaults had the lowest CPU cost with full delivery; see journal/peers.md.
#[derive(Clone, Serialize, Deserialize, clap::Args)]
pub struct Tuning {
    /// gossipsub's mesh_n (library default 6).
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(2..))]
    pub mesh_size: u8,
    /// iroh-gossip's active_view_capacity. Below the library default, the overlay often splits. Use 7 at 100 nodes.
    #[arg(long, default_value_t = 5)]
    pub active_view_size: usize,
    /// Random peers that each node dials at its start.
    #[arg(long, default_value_t = 4)]
    pub dial_count: usize,
    /// gossipsub sends IDONTWANT for messages above this many bytes (library default 1000).
    #[arg(long, default_value_t = 16_384)]
    pub idontwant_size: usize,
    /// Time for which iroh-gossip waits for an announced message (library default 80).
    #[arg(long, default_value_t = 80)]
    pub graft_timeout_ms: u64,
    /// Time for which iroh-gossip batches announcements (library default 5).
    #[arg(long, default_value_t = 50)]
    pub dispatch_timeout_ms: u64,
    /// Hops that a path must save before iroh-gossip changes its tree (library default 7).
    #[arg(long, default_value_t = 7)]
    pub optimization_threshold: u16,
}

/// Options that `run` and `sweep` share.
#[derive(Clone, clap::Args)]
pub struct Options {
    /// Workload length in seconds.
    #[arg(long, default_value_t = 20)]
    pub duration: u32,
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// The nuhaven-harness binary, which generates the workload.
    #[arg(long, default_value = "target/release/nuhaven-harness")]
    pub harness: PathBuf,
    #[command(flatten)]
    pub tuning: Tuning,
    /// Further arguments for `nuhaven-harness run`.
    #[arg(last = true)]
    pub harness_arguments: Vec<String>,
}

#[derive(clap::Args)]
pub struct Arguments {
    #[arg(long)]
    pub system: System,
    #[arg(long, default_value_t = 50, value_parser = clap::value_parser!(u16).range(2..))]
    pub nodes: u16,
    /// Messages per second, over all senders.
    #[arg(long, default_value_t = 500)]
    pub rate: u32,
    #[command(flatten)]
    pub options: Options,
}

/// The fields of the harness's report that apply to every system.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Report {
    pub published: usize,
    pub delivered_everywhere: usize,
    pub violations: Vec<serde_json::Value>,
    pub latency_ms: Latency,
    pub ingress_ratio: Option<f64>,
    pub max_egress_ratio: Option<f64>,
    pub cpu_us_per_delivery: Option<f64>,
}

/// Percentiles, over messages, of the time until the last node has the message. `None` is infinite.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Latency {
    pub p50: Option<f32>,
    pub p99: Option<f32>,
    pub p999: Option<f32>,
    pub max: Option<f32>,
}

/// Runs one measurement and prints its report as a JSON line.
pub fn measure_system(arguments: &Arguments) -> Result<Report> {
    let Arguments { system, nodes, rate, options } = arguments;
    let report: Report = if *system == System::Nuhaven {
        let mut command = vec!["run", "--network=lan", "--byzantine=0", "--json"];
        command.extend(options.harness_arguments.iter().map(String::as_str));
        serde_json::from_str(run_harness(arguments, &command)?.lines().next_back().unwrap_or_default())?
    } else {
        let trace = run_harness(arguments, &["generate"])?;
        let workload = trace.lines().map(serde_json::from_str).collect::<Result<Vec<_>, _>>()?;
        merge_reports(&workload, &run_nodes(arguments, &workload)?)
    };
    let delivered_share = report.delivered_everywhere as f64 / report.published as f64;
    print_json(&serde_json::json!({
        "system": system, "nodes": nodes, "rate": rate, "delivered_share": delivered_share, "report": report
    }))?;
    Ok(report)
}

/// Returns the harness's standard output. An overloaded run exits with an error and still prints its report.
fn run_harness(Arguments { nodes, rate, options, .. }: &Arguments, command: &[&str]) -> Result<String> {
    let Options { harness, duration, seed, .. } = options;
    let output = Command::new(harness)
        .args(command)
        .args(format!("--nodes={nodes} --rate={rate} --duration={duration} --seed={seed}").split(' '))
        .stderr(Stdio::inherit())
        .output()
        .with_context(|| format!("cannot run {}; build it or pass --harness", harness.display()))?;
    ensure!(!output.stdout.is_empty(), "{} {} printed nothing ({})", harness.display(), command[0], output.status);
    Ok(String::from_utf8(output.stdout)?)
}

fn run_nodes(
    Arguments { system, nodes, options, .. }: &Arguments,
    workload: &[Publication],
) -> Result<Vec<NodeReport>> {
    let mut processes = (0..*nodes).map(|_| NodeProcess::spawn()).collect::<Result<Vec<_>>>()?;
    for (node_index, process) in processes.iter_mut().enumerate() {
        let (seed, tuning) = (options.seed, options.tuning.clone());
        process.write_json(&Setup { system: *system, node_index, seed, tuning, workload: workload.to_vec() })?;
    }
    let addresses = processes.iter_mut().map(NodeProcess::read_json).collect::<Result<Vec<SocketAddr>>>()?;
    for process in &mut processes {
        process.write_json(&addresses)?;
        process.read_json::<()>()?;
        std::thread::sleep(JOIN_INTERVAL);
    }
    let start = SystemTime::now() + WARM_UP_TIME;
    processes.iter_mut().try_for_each(|process| process.write_json(&start))?;
    processes.iter_mut().map(NodeProcess::read_json).collect()
}

fn merge_reports(workload: &[Publication], reports: &[NodeReport]) -> Report {
    let mut latencies = vec![0.0_f32; workload.len()];
    let (mut delivery_count, mut delivered_bytes) = (0.0, 0.0);
    for (index, latency) in reports.iter().flat_map(|report| report.latencies_ms.iter().enumerate()) {
        latencies[index] = latencies[index].max(latency.unwrap_or(f32::INFINITY));
        if latency.is_some() {
            delivery_count += 1.0;
            delivered_bytes += workload[index].size as f64;
        }
    }
    latencies.sort_by(f32::total_cmp);
    let get_percentile = |per_mille: usize| {
        Some(latencies[(latencies.len() * per_mille).div_ceil(1000) - 1].round()).filter(|value| value.is_finite())
    };
    let received_bytes: u64 = reports.iter().map(|report| report.traffic.received_bytes).sum();
    let max_sent_bytes = reports.iter().map(|report| report.traffic.sent_bytes).max();
    let cpu_time: Duration = reports.iter().map(|report| report.cpu_time).sum();
    let [p50, p99, p999, max] = [500, 990, 999, 1000].map(get_percentile);
    Report {
        published: workload.len(),
        delivered_everywhere: latencies.partition_point(|latency| latency.is_finite()),
        violations: Vec::new(),
        latency_ms: Latency { p50, p99, p999, max },
        ingress_ratio: Some(received_bytes as f64 / delivered_bytes),
        max_egress_ratio: max_sent_bytes.map(|bytes| bytes as f64 * reports.len() as f64 / delivered_bytes),
        cpu_us_per_delivery: Some(cpu_time.as_micros() as f64 / delivery_count),
    }
}

/// A child process that is killed on drop.
struct NodeProcess {
    child: Child,
    input: ChildStdin,
    output: BufReader<ChildStdout>,
}

impl NodeProcess {
    fn spawn() -> Result<Self> {
        let mut child =
            Command::new(std::env::current_exe()?).arg("node").stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        let (input, output) = child.stdin.take().zip(child.stdout.take()).expect("both streams are piped");
        Ok(Self { child, input, output: BufReader::new(output) })
    }

    fn write_json(&mut self, value: &impl Serialize) -> Result<()> {
        Ok(writeln!(self.input, "{}", serde_json::to_string(value)?)?)
    }

    fn read_json<T: DeserializeOwned>(&mut self) -> Result<T> {
        let mut line = String::new();
        ensure!(self.output.read_line(&mut line)? > 0, "node process {} exited early", self.child.id());
        Ok(serde_json::from_str(&line)?)
    }
}

impl Drop for NodeProcess {
    fn drop(&mut self) {
        let _ = self.child.kill().and_then(|()| self.child.wait());
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::node::Traffic;

    #[test]
    fn latency_is_measured_at_the_last_node_and_infinite_for_a_missing_delivery() {
        let workload = vec![Publication { at_ms: 0.0, node: 0, size: 100 }; 2];
        let create_report = |latencies_ms, sent_bytes| NodeReport {
            latencies_ms,
            cpu_time: Duration::from_micros(30),
            traffic: Traffic { received_bytes: 300, sent_bytes },
        };
        let reports = [create_report(vec![Some(1.0), Some(1.0)], 450), create_report(vec![Some(7.0), None], 150)];
        let expected = Report {
            published: 2,
            delivered_everywhere: 1,
            violations: Vec::new(),
            latency_ms: Latency { p50: Some(7.0), p99: None, p999: None, max: None },
            ingress_ratio: Some(2.0),
            max_egress_ratio: Some(3.0),
            cpu_us_per_delivery: Some(20.0),
        };
        assert_eq!(merge_reports(&workload, &reports), expected);
    }
}
