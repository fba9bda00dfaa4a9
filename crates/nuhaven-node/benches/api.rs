//! Times node processes through HTTP. Run `cargo bench -p nuhaven-node --bench api -- --help`.

use std::io::{BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream, UdpSocket};
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::process::{Child, Command};
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use anyhow::{Context, Result, ensure};
use clap::{Parser, Subcommand};
use jiff::Timestamp;
use nuhaven_node::config::{Config, LogLevel};
use nuhaven_node::federation::{FederationSpec, NodeSpec};
use nuhaven_node::files::{read_key, read_roster};
use nuhaven_proto::message::Draft;
use nuhaven_proto::roster::Budget;
use nuhaven_proto::storage::{DeliveryNotes, Record, Storage};
use nuhaven_proto::types::{KeyHash, Seq};
use nuhaven_store::DiskFileSystem;
use reqwest::blocking::Client;

const MEASUREMENT_SECONDS: u32 = 10;
const PUBLISHER_COUNT: u32 = 100;

#[derive(Parser)]
struct Arguments {
    #[command(subcommand)]
    scenario: Option<Scenario>,
    /// Payload size in bytes
    #[arg(long, global = true, default_value_t = 1024)]
    size: usize,
    /// Request streams without payloads
    #[arg(long, global = true)]
    no_payload: bool,
    #[arg(long, global = true, hide = true)]
    bench: bool,
}

#[derive(Subcommand)]
enum Scenario {
    /// Idle cost, and the latency of single publishes
    Idle { node_count: usize },
    /// Subscribers at one node of four, while another publishes
    Subscribers { subscriber_count: NonZeroUsize, messages_per_second: u32 },
    /// Restart with a long log, and read all of it
    Replay { record_count: u32 },
    #[command(hide = true)]
    Node { config_file: PathBuf },
}

fn main() -> Result<()> {
    let Arguments { scenario, size, no_payload, .. } = Arguments::parse();
    let query = format!("payload={}", !no_payload);
    match scenario.unwrap_or(Scenario::Idle { node_count: 10 }) {
        Scenario::Idle { node_count } => measure_idle(node_count, size),
        Scenario::Subscribers { subscriber_count, messages_per_second } => {
            measure_subscribers(subscriber_count.get(), messages_per_second, size, &query)
        }
        Scenario::Replay { record_count } => measure_replay(record_count, size, &query),
        Scenario::Node { config_file } => nuhaven_node::run(&Config::load(&config_file)?),
    }
}

fn measure_idle(node_count: usize, size: usize) -> Result<()> {
    let mut network = Network::create(node_count)?;
    network.start("/readyz")?;
    thread::sleep(Duration::from_secs(5));
    let node = &network.nodes[node_count / 2];
    let usage = node.read_usage()?;
    thread::sleep(Duration::from_secs(MEASUREMENT_SECONDS.into()));
    node.print_usage_since(&usage, MEASUREMENT_SECONDS, "second")?;
    for pause in [Duration::from_millis(300), Duration::ZERO] {
        let latencies = (0..50).map(|_| {
            thread::sleep(pause);
            let start = Instant::now();
            node.publish(size, 10_000).map(|()| start.elapsed())
        });
        print_percentiles(&format!("publish after a pause of {pause:?}"), latencies.collect::<Result<_>>()?);
    }
    Ok(())
}

fn measure_subscribers(subscriber_count: usize, rate: u32, size: usize, query: &str) -> Result<()> {
    let mut network = Network::create(4)?;
    network.start("/readyz")?;
    let (publisher, node, message_count) = (&network.nodes[0], &network.nodes[1], rate * MEASUREMENT_SECONDS);
    let query = format!("{query}&follow=true&limit={message_count}");
    let streams = (0..subscriber_count).map(|_| node.open_stream(&query)).collect::<Result<Vec<_>>>()?;
    let usage = node.read_usage()?;
    let latencies = thread::scope(|scope| {
        let readers: Vec<_> = streams.into_iter().map(|stream| scope.spawn(|| read_latencies(stream))).collect();
        let start = Instant::now();
        for first_index in 0..PUBLISHER_COUNT {
            scope.spawn(move || {
                for index in (first_index..message_count).step_by(PUBLISHER_COUNT as usize) {
                    thread::sleep((Duration::from_secs(index.into()) / rate).saturating_sub(start.elapsed()));
                    publisher.publish(size, 0).expect("the publish is accepted");
                }
            });
        }
        let latencies = readers.into_iter().map(|reader| reader.join().unwrap()).collect::<Result<Vec<_>>>();
        println!("{message_count} messages in {:.1?}", start.elapsed());
        latencies
    })?;
    ensure!(latencies.iter().all(|values| values.len() == message_count as usize), "a subscriber missed a record");
    node.print_usage_since(&usage, message_count, "message")?;
    print_percentiles("signature until subscriber", latencies.concat());
    Ok(())
}

fn read_latencies(stream: impl BufRead) -> Result<Vec<Duration>> {
    let mut latencies = Vec::new();
    for line in stream.lines() {
        if let Some((_, rest)) = line?.split_once(r#""timestamp":""#) {
            let signed_at: Timestamp = rest.split('"').next().unwrap_or_default().parse()?;
            latencies.push(Timestamp::now().duration_since(signed_at).unsigned_abs());
        }
    }
    Ok(latencies)
}

fn measure_replay(record_count: u32, size: usize, query: &str) -> Result<()> {
    let mut network = Network::create(2)?;
    write_log(&network.nodes[0].config, record_count, size)?;
    network.nodes.truncate(1);
    network.start("/livez")?;
    let node = &network.nodes[0];
    for _ in 0..3 {
        let (usage, start) = (node.read_usage()?, Instant::now());
        let mut stream = node.open_stream(query)?;
        let (mut line_count, mut byte_count) = (0, 0);
        while let line_size @ 1.. = stream.skip_until(b'\n')? {
            line_count += 1;
            byte_count += line_size;
        }
        ensure!(line_count == record_count, "received {line_count} of {record_count} records");
        println!("replayed {} MB in {:.2?}", byte_count / 1_000_000, start.elapsed());
        node.print_usage_since(&usage, record_count, "record")?;
    }
    Ok(())
}

fn write_log(config: &Config, record_count: u32, size: usize) -> Result<()> {
    let key = read_key(&config.key_file)?;
    let file_system = DiskFileSystem::open(&config.data_directory)?;
    let (mut writer, mut flusher, ..) = nuhaven_store::open(file_system, nuhaven_store::Config::new(rand::random()))?;
    let mut draft = Draft { federation: read_roster(&config.roster_file)?.roster().federation, ..Draft::default() };
    draft.content.payload = rand::random_iter::<u8>().take(size).collect();
    draft.timestamp_micros = Timestamp::now().as_microsecond() as u64;
    let notes = DeliveryNotes { delivered_at_micros: draft.timestamp_micros, ..Default::default() };
    for index in 0..record_count {
        draft.slot.seq = Seq(Seq::new(1, 1, 0).0 + u64::from(index));
        draft.content.key_hash = KeyHash(rand::random());
        let message = draft.sign(&key)?;
        draft.prev = Some(message.header().reference());
        writer.append(Record::Message(&message));
        writer.append(Record::Delivery(message.header(), &notes));
        if index % 500 == 0 || index + 1 == record_count {
            writer.commit_batch();
            flusher.flush_batches()?;
        }
    }
    Ok(())
}

fn print_percentiles(name: &str, mut values: Vec<Duration>) {
    values.sort_unstable();
    let [median, p99, max] = [50, 99, 100].map(|percent| values[(values.len() - 1) * percent / 100]);
    println!("{name}: p50 {median:.1?}, p99 {p99:.1?}, max {max:.1?}");
}

struct Network {
    nodes: Vec<Node>,
    _directory: tempfile::TempDir,
}

impl Network {
    fn create(node_count: usize) -> Result<Self> {
        let mut spec = FederationSpec { seed: rand::random(), budget: Budget::DEFAULT, nodes: Vec::new() };
        let mut reserved_sockets = Vec::new();
        for index in 0..node_count {
            let (socket, listener) = (UdpSocket::bind("127.0.0.1:0")?, TcpListener::bind("127.0.0.1:0")?);
            let mut node = NodeSpec::new(index, socket.local_addr()?, listener.local_addr()?);
            node.config.network.uplink_mbit = 0.0;
            node.config.log.level = LogLevel::Warn;
            spec.nodes.push(node);
            reserved_sockets.push((socket, listener));
        }
        let (directory, client) = (tempfile::tempdir()?, Client::builder().no_proxy().build()?);
        let nodes = spec.create(directory.path())?.nodes.into_iter().map(|node| {
            let config = Config::load(&node.config)?;
            Ok(Node { config, config_file: node.config, token: node.token, client: client.clone(), process: None })
        });
        Ok(Self { nodes: nodes.collect::<Result<_>>()?, _directory: directory })
    }

    fn start(&mut self, health_path: &str) -> Result<()> {
        let start = Instant::now();
        for node in &mut self.nodes {
            node.process = Some(Command::new(env::current_exe()?).arg("node").arg(&node.config_file).spawn()?);
        }
        for node in &self.nodes {
            while let Err(error) = node.get_text(health_path) {
                ensure!(start.elapsed() < Duration::from_secs(30), error);
                thread::sleep(Duration::from_millis(5));
            }
        }
        println!("{} nodes pass {health_path} in {:.0?}", self.nodes.len(), start.elapsed());
        Ok(())
    }
}

struct Node {
    config: Config,
    config_file: PathBuf,
    token: String,
    client: Client,
    process: Option<Child>,
}

type Usage = [(&'static str, f64); 4];

impl Node {
    fn get_text(&self, path: &str) -> Result<String> {
        Ok(self.client.get(self.config.get_api_url() + path).send()?.error_for_status()?.text()?)
    }

    fn publish(&self, size: usize, timeout_ms: u64) -> Result<()> {
        let request = self.client.post(format!("{}/v1/messages?timeout_ms={timeout_ms}", self.config.get_api_url()));
        request.bearer_auth(&self.token).body(vec![1; size]).send()?.error_for_status()?.bytes()?;
        Ok(())
    }

    /// Returns the body of an HTTP/1.0 response, which has no chunk framing.
    fn open_stream(&self, query: &str) -> Result<BufReader<TcpStream>> {
        let mut socket = TcpStream::connect(self.config.api.listen)?;
        let request = format!("GET /v1/deliveries?{query} HTTP/1.0\r\nAuthorization: Bearer {}\r\n\r\n", self.token);
        socket.write_all(request.as_bytes())?;
        let mut stream = BufReader::with_capacity(128 << 10, socket);
        while stream.skip_until(b'\n')? > "\r\n".len() {}
        Ok(stream)
    }

    fn read_metric(&self, name: &str) -> Result<f64> {
        let metrics = self.get_text("/metrics")?;
        Ok(metrics.lines().find_map(|line| line.strip_prefix(name)).context("metric is missing")?.trim().parse()?)
    }

    fn read_usage(&self) -> Result<Usage> {
        let process_id = self.process.as_ref().context("the node is not started")?.id();
        let stat = fs::read_to_string(format!("/proc/{process_id}/task/{process_id}/stat"))?;
        // User and system time, in ticks of 10 ms.
        let tick_count = stat.split(' ').skip(13).take(2).map(str::parse::<f64>).sum::<Result<f64, _>>()?;
        Ok([
            ("us CPU", self.read_metric("process_cpu_seconds_total")? * 1e6),
            ("us on the HTTP thread", tick_count * 1e4),
            ("peer bytes sent", self.read_metric("nuhaven_transport_sent_bytes_total")?),
            ("received", self.read_metric("nuhaven_transport_received_bytes_total")?),
        ])
    }

    fn print_usage_since(&self, earlier: &Usage, unit_count: u32, unit: &str) -> Result<()> {
        print!("per {unit}: ");
        for ((name, value), (_, earlier_value)) in self.read_usage()?.iter().zip(earlier) {
            print!("{:.2} {name}, ", (value - earlier_value) / f64::from(unit_count));
        }
        println!("resident {:.1} MB", self.read_metric("process_resident_memory_bytes")? / 1e6);
        Ok(())
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        if let Some(process) = &mut self.process {
            let _ = process.kill();
            let _ = process.wait();
        }
    }
}
