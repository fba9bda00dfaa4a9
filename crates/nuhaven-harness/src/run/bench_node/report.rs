//! Reads the node's resource use, and reports it per delivery.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};
use std::{collections::BTreeMap, net::SocketAddr, process::ExitCode};

use anyhow::{Context, Result};
use nuhaven_client::Client;
use procfs::process::Process;
use serde::Serialize;

use super::traffic::Traffic;
use crate::report::{CounterMap, Percentiles};
use crate::run::process::NodeProcess;
use crate::run::sampler::{convert_ticks, parse_metrics};
use crate::run::udp_drops::UdpDrops;

pub struct Reading {
    time: Instant,
    counters: CounterMap,
    thread_micros: CounterMap,
    max_rss_bytes: u64,
}

impl Reading {
    pub(super) async fn take(
        node: &NodeProcess,
        address: SocketAddr,
        client: &Client,
        delivered_count: &AtomicU64,
    ) -> Result<Self> {
        let (mut counters, _) = parse_metrics(&client.get_metrics().await?);
        let process = Process::new(node.get_pid().context("the node has exited")? as i32)?;
        let (stat, mut thread_micros) = (process.stat()?, CounterMap::default());
        counters.add("deliveries", delivered_count.load(Relaxed));
        counters.add("user_micros", convert_ticks(stat.utime));
        counters.add("system_micros", convert_ticks(stat.stime));
        counters.add("udp_drops", UdpDrops::default().read_total(|other| other == address));
        counters.add("page_faults", stat.minflt + stat.majflt);
        for task in process.tasks()? {
            let task = task?;
            let (stat, status) = (task.stat()?, task.status()?);
            let name = if task.tid == task.pid { "http" } else { &stat.comm };
            thread_micros.add(name, convert_ticks(stat.utime + stat.stime));
            counters.add("wake_ups", status.voluntary_ctxt_switches.unwrap_or(0));
        }
        let max_rss_bytes = process.status()?.vmhwm.unwrap_or(0) << 10;
        Ok(Self { time: Instant::now(), counters, thread_micros, max_rss_bytes })
    }
}

#[derive(Serialize)]
pub struct Report {
    published: usize,
    delivered: usize,
    goodput_per_second: f64,
    /// By the second of delivery.
    goodput_by_second: Vec<u64>,
    /// CPU time per second.
    cpu_cores: f64,
    cpu_us_per_delivery: f64,
    system_us_per_delivery: f64,
    cpu_us_by_thread: BTreeMap<String, f64>,
    received_packets_per_second: f64,
    sent_packets_per_second: f64,
    vote_bytes_per_second: f64,
    udp_drops: u64,
    max_rss_mb: u64,
    /// Over all messages. An undelivered one counts as infinite.
    latency_ms: Option<Percentiles>,
    /// Over delivered messages. Mostly the delays of the model. It rises if the node falls behind.
    p99_latency_ms: u128,
    /// By the second of publication.
    max_latency_ms_by_second: Vec<u128>,
    counters_per_second: BTreeMap<String, f64>,
}

/// Returns `count / divisor`, rounded to one decimal.
fn compute_ratio(count: u64, divisor: f64) -> f64 {
    (count as f64 / divisor * 10.0).round() / 10.0
}

fn compute_ratios(counters: CounterMap, divisor: f64) -> BTreeMap<String, f64> {
    let counters = counters.0.into_iter().filter(|(_, count)| *count > 0);
    counters.map(|(name, count)| (name, compute_ratio(count, divisor))).collect()
}

impl Report {
    /// `latencies` has one element per published message, which is `None` if it was not delivered.
    pub fn new(first: &Reading, last: &Reading, traffic: &Traffic, latencies: &[Option<Duration>]) -> Self {
        let counters = last.counters.subtract(&first.counters);
        let (seconds, deliveries) = ((last.time - first.time).as_secs_f64(), counters.get("deliveries") as f64);
        let mut delivered: Vec<_> = latencies.iter().flatten().collect();
        delivered.sort_unstable();
        let mut max_latency_ms_by_second = vec![0; traffic.scenario.duration.as_secs_f64().ceil() as usize];
        let mut goodput_by_second = Vec::new();
        for (scheduled, latency) in traffic.messages.iter().zip(latencies) {
            if let Some(second) = latency.map(|latency| (scheduled.published_at + latency).as_secs() as usize) {
                goodput_by_second.resize(goodput_by_second.len().max(second + 1), 0);
                goodput_by_second[second] += 1;
            }
            let max_latency = &mut max_latency_ms_by_second[scheduled.published_at.as_secs() as usize];
            *max_latency = latency.unwrap_or_default().as_millis().max(*max_latency);
        }
        let cpu_micros = counters.get("user_micros") + counters.get("system_micros");
        let to_milliseconds =
            |latency: &Option<Duration>| latency.map_or(f32::INFINITY, |time| time.as_secs_f32() * 1e3);
        Self {
            max_latency_ms_by_second,
            goodput_by_second,
            goodput_per_second: compute_ratio(counters.get("deliveries"), seconds),
            cpu_cores: (cpu_micros as f64 / seconds / 1e3).round() / 1e3,
            vote_bytes_per_second: compute_ratio(counters.select_prefix("transport_").sum_vote_bytes(), seconds),
            udp_drops: counters.get("udp_drops"),
            latency_ms: Percentiles::new(latencies.iter().map(to_milliseconds).collect()),
            published: latencies.len(),
            delivered: delivered.len(),
            cpu_us_per_delivery: compute_ratio(cpu_micros, deliveries),
            system_us_per_delivery: compute_ratio(counters.get("system_micros"), deliveries),
            cpu_us_by_thread: compute_ratios(last.thread_micros.subtract(&first.thread_micros), deliveries),
            received_packets_per_second: compute_ratio(counters.get("transport_received_datagrams"), seconds),
            sent_packets_per_second: compute_ratio(counters.get("transport_sent_datagrams"), seconds),
            max_rss_mb: last.max_rss_bytes.div_ceil(1_000_000),
            p99_latency_ms: delivered.get(delivered.len() * 99 / 100).map_or(0, |latency| latency.as_millis()),
            counters_per_second: compute_ratios(counters, seconds),
        }
    }

    /// Returns failure unless every message was delivered.
    pub fn print(&self, is_json: bool) -> Result<ExitCode> {
        println!("{}", if is_json { serde_json::to_string(self)? } else { serde_json::to_string_pretty(self)? });
        Ok(if self.delivered == self.published { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }
}
