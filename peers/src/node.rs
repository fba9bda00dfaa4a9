//! One node process. It exchanges JSON lines with its parent, in this order:
//!
//! | Parent sends | Node answers |
//! |---|---|
//! | [`Setup`] | its loopback address |
//! | all addresses | `null` once it has joined |
//! | the start time | [`NodeReport`] once it has every message, or at the deadline |
//!
//! It relays until standard input closes.

use std::net::SocketAddr;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::io::{AsyncBufReadExt, BufReader, Lines, Stdin};
use tokio::time::{Instant, sleep_until};

use crate::gossipsub::GossipsubDriver;
use crate::iroh_gossip::IrohDriver;
use crate::run::{System, Tuning};

/// A broadcast library, subscribed to one topic.
pub trait Driver: Sized {
    async fn bind_loopback(setup: &Setup) -> Result<(Self, SocketAddr)>;
    /// Starts to connect to `peers`, given by node index and address.
    async fn join_peers(&mut self, peers: Vec<(usize, SocketAddr)>) -> Result<()>;
    /// Signs and queues `payload` without waiting. A refused payload shows in the report as undelivered.
    fn publish_payload(&mut self, payload: Vec<u8>);
    /// Drives the library until it yields a payload with a valid signature. Cancellation loses nothing.
    async fn receive_payload(&mut self) -> Result<Bytes>;
    fn count_traffic(&self) -> Result<Traffic>;
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Traffic {
    pub received_bytes: u64,
    pub sent_bytes: u64,
}

/// A `publish` line of a harness trace. Links are ignored, since neither library orders messages.
#[derive(Clone, Serialize, Deserialize)]
pub struct Publication {
    pub at_ms: f64,
    pub node: usize,
    pub size: usize,
}

#[derive(Serialize, Deserialize)]
pub struct Setup {
    pub system: System,
    pub node_index: usize,
    pub seed: u64,
    pub tuning: Tuning,
    pub workload: Vec<Publication>,
}

#[derive(Serialize, Deserialize)]
pub struct NodeReport {
    /// Time from the scheduled publish to the delivery, by workload index.
    pub latencies_ms: Vec<Option<f32>>,
    pub cpu_time: Duration,
    pub traffic: Traffic,
}

/// Time after the last publish at which missing messages count as undelivered.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(5);

/// Returns the Ed25519 seed of a node. Benchmark keys are public.
pub fn derive_key_seed(node_index: usize) -> [u8; 32] {
    blake3::derive_key("nuhaven-peers node key", &node_index.to_le_bytes())
}

pub async fn run_node() -> Result<()> {
    let mut input = BufReader::new(tokio::io::stdin()).lines();
    let setup: Setup = read_json(&mut input).await?;
    match setup.system {
        System::Gossipsub => run_driver::<GossipsubDriver>(&setup, input).await,
        System::IrohGossip => run_driver::<IrohDriver>(&setup, input).await,
        System::Nuhaven => bail!("nuhaven-harness starts the nodes of system nuhaven"),
    }
}

type Input = Lines<BufReader<Stdin>>;

async fn run_driver<D: Driver>(setup: &Setup, mut input: Input) -> Result<()> {
    let (mut driver, address) = D::bind_loopback(setup).await?;
    print_json(&address)?;
    let addresses: Vec<SocketAddr> = relay_until(&mut driver, read_json(&mut input)).await??;
    let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(setup.seed << 16 | setup.node_index as u64);
    let other_count = addresses.len() - 1;
    let offsets = rand::seq::index::sample(&mut rng, other_count, setup.tuning.dial_count.min(other_count));
    let indexes = offsets.iter().map(|offset| (setup.node_index + 1 + offset) % addresses.len());
    driver.join_peers(indexes.map(|index| (index, addresses[index])).collect()).await?;
    print_json(&())?;
    let start: SystemTime = relay_until(&mut driver, read_json(&mut input)).await??;
    let start = Instant::now() + start.duration_since(SystemTime::now()).context("the start time has passed")?;
    print_json(&run_workload(&mut driver, setup, start, &mut rng).await?)?;
    relay_until(&mut driver, input.next_line()).await??;
    Ok(())
}

/// Publishes this node's messages on schedule and records deliveries. A payload starts with its workload index.
async fn run_workload(
    driver: &mut impl Driver,
    setup: &Setup,
    start: Instant,
    rng: &mut impl Rng,
) -> Result<NodeReport> {
    let workload = &setup.workload;
    let get_publish_time = |index: usize| start + Duration::from_secs_f64(workload[index].at_ms / 1e3);
    let deadline = get_publish_time(workload.len() - 1) + DRAIN_TIMEOUT;
    let mut own_indexes = (0..workload.len()).filter(|index| workload[*index].node == setup.node_index);
    let mut next_index = own_indexes.next();
    let mut timer = std::pin::pin!(sleep_until(next_index.map_or(deadline, get_publish_time)));
    let mut latencies_ms = vec![None; workload.len()];
    let mut missing_count = workload.len();
    let cpu_start = cpu_time::ProcessTime::now();
    while missing_count > 0 {
        let index = tokio::select! {
            payload = driver.receive_payload() => {
                usize::from_le_bytes(*payload?.first_chunk().context("payload has no workload index")?)
            }
            () = &mut timer => {
                let Some(index) = next_index else { break };
                let mut payload = index.to_le_bytes().to_vec();
                payload.resize(workload[index].size.max(size_of::<usize>()), 0);
                rng.fill_bytes(&mut payload[size_of::<usize>()..]);
                driver.publish_payload(payload);
                next_index = own_indexes.next();
                timer.as_mut().reset(next_index.map_or(deadline, get_publish_time));
                index
            }
        };
        if latencies_ms[index].is_none() {
            latencies_ms[index] = Some(get_publish_time(index).elapsed().as_secs_f32() * 1e3);
            missing_count -= 1;
        }
    }
    Ok(NodeReport { latencies_ms, cpu_time: cpu_start.elapsed(), traffic: driver.count_traffic()? })
}

async fn relay_until<T>(driver: &mut impl Driver, future: impl Future<Output = T>) -> Result<T> {
    let mut future = std::pin::pin!(future);
    loop {
        tokio::select! {
            output = &mut future => return Ok(output),
            payload = driver.receive_payload() => drop(payload?),
        }
    }
}

async fn read_json<T: DeserializeOwned>(input: &mut Input) -> Result<T> {
    Ok(serde_json::from_str(&input.next_line().await?.context("standard input is closed")?)?)
}

pub fn print_json(value: &impl Serialize) -> Result<()> {
    println!("{}", serde_json::to_string(value)?);
    Ok(())
}
