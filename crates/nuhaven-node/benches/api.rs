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
use nuhaven_client::RecordVerifier;
use nuhaven_client::types::{Delivery, LogEnd};
use nuhaven_node::config::{Config, LogLevel};
use nuhaven_node::federation::{FederationSpec, NodeSpec};
use nuhaven_node::files::{read_key, read_roster};
use nuhaven_proto::message::Draft;
use nuhaven_proto::roster::Budget;
use nuhaven_proto::storage::{DeliveryNotes, Record, Storage};
use nuhaven_proto::types::{KeyHash, MemberId, MessageRef, Seq, Slot};
use nuhaven_store::DiskFileSystem;
use reqwest::blocking::Client;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const MEASUREMENT_SECONDS: u32 = 10;
const LOG_SENDER_COUNT: usize = 300;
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
    /// Give each subscriber another filter, which no message matches but the last
    #[arg(long, global = true)]
    filtered: bool,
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
    /// Filters, pages, replies and checkpoints on a long log
    Search { record_count: u32 },
    /// Queue updates at a recovering node, and then let it sign them
    Queue { update_count: usize },
    /// CAP revisions among many alerts of the publisher and of another member, and the feeds
    Alerts { alert_count: usize },
    #[command(hide = true)]
    Node { config_file: PathBuf },
}

fn main() -> Result<()> {
    let Arguments { scenario, size, no_payload, filtered, .. } = Arguments::parse();
    let query = format!("payload={}", !no_payload);
    match scenario.unwrap_or(Scenario::Idle { node_count: 10 }) {
        Scenario::Idle { node_count } => measure_idle(node_count, size),
        Scenario::Subscribers { subscriber_count, messages_per_second } => {
            measure_subscribers(subscriber_count.get(), messages_per_second, size, &query, filtered)
        }
        Scenario::Replay { record_count } => measure_replay(record_count, size, &query),
        Scenario::Search { record_count } => measure_search(record_count, size),
        Scenario::Queue { update_count } => measure_queue(update_count, size),
        Scenario::Alerts { alert_count } => measure_alerts(alert_count, size),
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

fn measure_subscribers(subscriber_count: usize, rate: u32, size: usize, query: &str, is_filtered: bool) -> Result<()> {
    let mut network = Network::create(4)?;
    network.start("/readyz")?;
    let (publisher, node, message_count) = (&network.nodes[0], &network.nodes[1], rate * MEASUREMENT_SECONDS);
    let record_count = if is_filtered { 1 } else { message_count };
    let open_stream = |index| {
        let filter = if is_filtered {
            format!("&sender=node-0002&since=2000-01-01T00:00:00.{index:06}Z")
        } else {
            String::new()
        };
        node.open_stream(&format!("{query}&follow=true&limit={record_count}{filter}"))
    };
    let streams = (0..subscriber_count).map(open_stream).collect::<Result<Vec<_>>>()?;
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
        if is_filtered {
            thread::sleep(Duration::from_secs(MEASUREMENT_SECONDS.into()));
            network.nodes[2].publish(size, 0)?;
        }
        let latencies = readers.into_iter().map(|reader| reader.join().unwrap()).collect::<Result<Vec<_>>>();
        println!("{message_count} messages in {:.1?}", start.elapsed());
        latencies
    })?;
    ensure!(latencies.iter().all(|values| values.len() == record_count as usize), "a subscriber missed a record");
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
    let network = start_node_with_log(record_count, size)?;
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

fn measure_search(record_count: u32, size: usize) -> Result<()> {
    let network = start_node_with_log(record_count, size)?;
    let node = &network.nodes[0];
    let parse_records = |text: String| text.lines().map(serde_json::from_str).collect::<Result<Vec<Delivery>, _>>();
    let records = parse_records(node.get_text("/v1/deliveries?header=true&limit=2000")?)?;
    let cited_id = records.iter().find_map(|record| record.links.first()).context("no record has a link")?;
    let (old_cursor, old_time) = (&records[1000].cursor, &records[1000].timestamp);
    let paths = [
        "deliveries?sender=node-0001&last=100&before=end".to_owned(),
        format!("deliveries?sender=node-{:04}&last=100&before=end", LOG_SENDER_COUNT - 1),
        "deliveries?content_type=image/*&last=100&before=end".to_owned(),
        "deliveries?content_type=image/*&sender=node-0001&last=100&before=end".to_owned(),
        "deliveries?content_type=video/mp4".to_owned(),
        format!("deliveries?until={old_time}&last=100&before=end"),
        format!("deliveries?before={old_cursor}&limit=100"),
        format!("messages/{cited_id}/replies"),
    ];
    for path in paths {
        time_request(&path, || node.get_text(&format!("/v1/{path}")))?;
    }
    let LogEnd { checkpoint, .. } = serde_json::from_str(&node.get_text("/v1/checkpoint?last=1000")?)?;
    time_request("resume from a checkpoint", || {
        let request = node.client.post(node.config.get_api_url() + "/v1/deliveries").bearer_auth(&node.token);
        Ok(request.json(&checkpoint).send()?.error_for_status()?.text()?)
    })?;
    let (mut verifier, start) = (RecordVerifier::new(read_roster(&node.config.roster_file)?)?, Instant::now());
    records.iter().try_for_each(|record| verifier.verify_delivery(record))?;
    println!("verification: {:.1?} per record", start.elapsed() / records.len() as u32);
    println!("resident {:.1} MB", node.read_metric("process_resident_memory_bytes")? / 1e6);
    Ok(())
}

fn time_request(name: &str, send_request: impl Fn() -> Result<String>) -> Result<()> {
    let (mut durations, mut line_count) = (Vec::new(), 0);
    for _ in 0..10 {
        let start = Instant::now();
        line_count = send_request()?.lines().count();
        durations.push(start.elapsed());
    }
    print_percentiles(&format!("{name}: {line_count} lines"), durations);
    Ok(())
}

fn measure_queue(update_count: usize, size: usize) -> Result<()> {
    let mut network = Network::create(4)?;
    let peers = network.nodes.split_off(1);
    network.start("/livez")?;
    let durations = (0..update_count).map(|_| {
        let start = Instant::now();
        network.nodes[0].publish(size, 0).map(|()| start.elapsed())
    });
    print_percentiles("publish until queued", durations.collect::<Result<_>>()?);
    time_request("outbox", || network.nodes[0].get_text("/v1/outbox"))?;
    network.nodes.extend(peers);
    network.start("/readyz")?;
    let start = Instant::now();
    network.nodes[0].publish(size, 0)?;
    println!("all are signed after {:.2?}", start.elapsed());
    let latencies = read_latencies(network.nodes[1].open_stream(&format!("follow=true&limit={update_count}"))?)?;
    ensure!(latencies.len() == update_count, "a subscriber missed a record");
    println!("all are delivered at a peer after {:.2?}", start.elapsed());
    Ok(())
}

/// The times include the broadcast, so compare them with those of the same requests without `derive`.
fn measure_alerts(alert_count: usize, size: usize) -> Result<()> {
    let mut network = Network::create(4)?;
    network.start("/readyz")?;
    for (node, prefix) in network.nodes.iter().zip(["own", "other"]) {
        let start = Instant::now();
        for indexes in Vec::from_iter(0..alert_count).chunks(2000) {
            let alerts = indexes.iter().map(|index| format_alert(&format!("{prefix}-{index}"), "", size));
            node.publish_alerts(alerts, true)?;
        }
        println!("{alert_count} {prefix} alerts in batches: {:.2?}", start.elapsed());
    }
    let time_revisions = |node: &Node, prefix: &str, (request_count, line_count): (usize, usize), should_derive| {
        let durations = (0..request_count).map(|_| {
            let references = (0..line_count).map(|_| format!("{prefix}-{}", rand::random_range(0..alert_count)));
            let alerts = references.map(|reference| format_alert(&rand::random::<u64>().to_string(), &reference, size));
            let start = Instant::now();
            node.publish_alerts(alerts, should_derive).map(|()| start.elapsed())
        });
        let name = format!("{request_count} x {line_count} revisions of {prefix} alerts, derive={should_derive}");
        durations.collect::<Result<_>>().map(|durations| print_percentiles(&name, durations))
    };
    let node = &network.nodes[0];
    for counts in [(200, 1), (5, 1000)] {
        time_revisions(node, "own", counts, false)?;
        ["own", "other", "unknown"].into_iter().try_for_each(|prefix| time_revisions(node, prefix, counts, true))?;
    }
    println!("resident {:.1} MB", node.read_metric("process_resident_memory_bytes")? / 1e6);
    for name in ["cap.atom", "current.geojson"] {
        let start = Instant::now();
        let feed_size = node.get_text(&format!("/v1/feeds/{name}?sender=node-0001"))?.len();
        println!("{name}: {:.1} MB in {:.2?}", feed_size as f64 / 1e6, start.elapsed());
    }
    println!("at a member without alerts, and then after a restart:");
    time_revisions(&network.nodes[2], "other", (1, 1), true)?;
    network.nodes[0].stop_process();
    network.start("/readyz")?;
    time_revisions(&network.nodes[0], "own", (1, 1), true)
}

/// Returns an `Update` of `reference`, or an `Alert` if that is empty, of about `size` bytes.
fn format_alert(identifier: &str, reference: &str, size: usize) -> String {
    let (message_type, references) = match reference {
        "" => ("Alert", String::new()),
        _ => ("Update", format!("a,{reference},2020-01-01T00:00:00-00:00")),
    };
    format!(
        "<alert xmlns='urn:oasis:names:tc:emergency:cap:1.2'><identifier>{identifier}</identifier><sender>a</sender>\
         <sent>2020-01-01T00:00:00-00:00</sent><status>Actual</status><msgType>{message_type}</msgType>\
         <scope>Public</scope><references>{references}</references><info><category>Met</category><event>Flood</event>\
         <urgency>Future</urgency><severity>Minor</severity><certainty>Likely</certainty><description>{}</description>\
         <area><areaDesc>Valley</areaDesc><polygon>1,1 1,2 2,2 1,1</polygon></area></info></alert>",
        "x".repeat(size.saturating_sub(512))
    )
}

fn start_node_with_log(record_count: u32, size: usize) -> Result<Network> {
    let mut network = Network::create(LOG_SENDER_COUNT)?;
    write_log(&network, record_count, size)?;
    network.nodes.truncate(1);
    network.start("/livez")?;
    Ok(network)
}

/// Senders follow Zipf's law. One message in 10 is a reply, and one in 1,000 an image.
fn write_log(network: &Network, record_count: u32, size: usize) -> Result<()> {
    let keys = network.nodes.iter().map(|node| read_key(&node.config.key_file)).collect::<Result<Vec<_>>>()?;
    let mut tips: Vec<Option<MessageRef>> = vec![None; keys.len()];
    let config = &network.nodes[0].config;
    let file_system = DiskFileSystem::open(&config.data_directory)?;
    let (mut writer, mut flusher, ..) = nuhaven_store::open(file_system, nuhaven_store::Config::new(rand::random()))?;
    let mut draft = Draft { federation: read_roster(&config.roster_file)?.roster().federation, ..Draft::default() };
    draft.content.payload = rand::random_iter::<u8>().take(size).collect();
    draft.timestamp_micros = Timestamp::now().as_microsecond() as u64;
    let notes = DeliveryNotes { delivered_at_micros: draft.timestamp_micros, ..Default::default() };
    for index in 0..record_count {
        let [sender, cited_sender] = [(); 2].map(|()| (keys.len() as f64).powf(rand::random()) as usize);
        draft.prev = tips[sender];
        let seq = draft.prev.map_or(Seq::new(1, 1, 0), |prev| Seq(prev.slot.seq.0 + 1));
        draft.slot = Slot { sender: MemberId(sender as u16), seq };
        draft.timestamp_micros += 500;
        draft.content.links = tips[cited_sender].filter(|_| index % 10 == 0).into_iter().collect();
        draft.content.content_type = if index % 1000 == 0 { "image/png" } else { "text/plain" }.into();
        draft.content.key_hash = KeyHash(rand::random());
        let message = draft.sign(&keys[sender])?;
        tips[sender] = Some(message.header().reference());
        writer.append(Record::Message(&message));
        writer.append(Record::Delivery(message.header(), &notes));
        if index % 500 == 0 || index + 1 == record_count {
            writer.start_sync();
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
        for node in self.nodes.iter_mut().filter(|node| node.process.is_none()) {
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
        Ok(self
            .client
            .get(self.config.get_api_url() + path)
            .bearer_auth(&self.token)
            .send()?
            .error_for_status()?
            .text()?)
    }

    fn publish(&self, size: usize, timeout_ms: u64) -> Result<()> {
        let request =
            self.client.post(format!("{}/v1/messages?queue=true&timeout_ms={timeout_ms}", self.config.get_api_url()));
        request.bearer_auth(&self.token).body(vec![1; size]).send()?.error_for_status()?.bytes()?;
        Ok(())
    }

    fn publish_alerts(&self, alerts: impl IntoIterator<Item = String>, should_derive: bool) -> Result<()> {
        let lines = alerts.into_iter().map(|alert| {
            let payload = base64_simd::STANDARD.encode_to_string(alert);
            format!(
                "{}\n",
                serde_json::json!({"payload": payload, "content_type": "application/cap+xml", "derive": should_derive})
            )
        });
        let request = self.client.post(self.config.get_api_url() + "/v1/batches").bearer_auth(&self.token);
        let answers = request.body(String::from_iter(lines)).send()?.error_for_status()?.text()?;
        let unsaved = answers.lines().find(|answer| !answer.contains(r#""state":"saved""#));
        ensure!(unsaved.is_none(), "an alert is not saved: {unsaved:?}");
        Ok(())
    }

    fn stop_process(&mut self) {
        if let Some(mut process) = self.process.take() {
            let _ = process.kill();
            let _ = process.wait();
        }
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
        let statistics = fs::read_to_string(format!("/proc/{process_id}/task/{process_id}/schedstat"))?;
        let running_nanoseconds: f64 = statistics.split(' ').next().unwrap_or_default().parse()?;
        Ok([
            ("us CPU", self.read_metric("process_cpu_seconds_total")? * 1e6),
            ("us on the HTTP thread", running_nanoseconds / 1e3),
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
        self.stop_process();
    }
}
