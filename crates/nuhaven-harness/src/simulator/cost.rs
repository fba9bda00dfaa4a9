//! The CPU time of a node's work. `journal/simulator-cpu-cost.md` has the calibration against `bench-node`.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use clap::ValueEnum;
use nuhaven_proto::engine;
use nuhaven_proto::types::Class;

use super::get_value_name;
use super::time::Nanos;
use crate::report::CounterMap;

/// A unit of work that is visible outside the engine, or in its counters.
#[derive(Clone, Copy, ValueEnum)]
#[value(rename_all = "snake_case")]
pub enum Work {
    Iterations,
    /// A group of datagrams passes through the kernel as one.
    SentGroups,
    ReceivedGroups,
    Datagrams,
    WireBytes,
    Handshakes,
    ReceivedFrames,
    ReceivedFrameBytes,
    PullRequests,
    /// In either direction.
    ControlPackets,
    ControlBytes,
    ReceivedMessages,
    ReceivedOffers,
    ShardBytes,
    DecodedUnits,
    Signatures,
    HashedBytes,
    LogRecords,
    LogBytes,
    LogSyncs,
    Lookups,
    Publications,
    Deliveries,
}

const WORK_KIND_COUNT: usize = Work::Deliveries as usize + 1;

impl Work {
    /// Nanoseconds per unit on one core, summed over all threads of the daemon.
    const fn get_cost(self) -> f64 {
        match self {
            Self::Iterations => 120_000.0,
            Self::SentGroups => 4100.0,
            Self::ReceivedGroups => 1800.0,
            Self::Datagrams => 320.0,
            Self::WireBytes => 0.58,
            Self::Handshakes => 180_000.0,
            Self::ReceivedFrames => 1900.0,
            Self::ReceivedFrameBytes => 23.4,
            Self::PullRequests => 3000.0,
            Self::ControlPackets => 2000.0,
            Self::ControlBytes => 13.0,
            Self::ReceivedMessages => 4900.0,
            Self::ReceivedOffers => 1000.0,
            Self::ShardBytes => 0.3,
            Self::DecodedUnits => 8000.0,
            Self::Signatures => 5500.0,
            Self::HashedBytes => 0.54,
            Self::LogRecords => 840.0,
            Self::LogBytes => 0.46,
            Self::LogSyncs => 220_000.0,
            Self::Lookups => 20_000.0,
            Self::Publications => 100_000.0,
            Self::Deliveries => 7400.0,
        }
    }
}

#[derive(Default)]
struct Totals {
    counts: [AtomicU64; WORK_KIND_COUNT],
    uncharged_time: AtomicU64,
}

/// Sums the work of one host. Clones share the sums, and one thread uses them at a time.
#[derive(Clone, Default)]
pub struct WorkMeter(Arc<Totals>);

impl WorkMeter {
    pub fn record_work(&self, work: Work, count: u64) {
        let time = (count as f64 * work.get_cost()) as Nanos;
        for (total, increment) in [(&self.0.counts[work as usize], count), (&self.0.uncharged_time, time)] {
            total.store(total.load(Relaxed) + increment, Relaxed);
        }
    }

    pub fn record_received_packet(&self, class: Class, size: usize) {
        match class {
            Class::Vote => {
                self.record_work(Work::ReceivedFrames, 1);
                self.record_work(Work::ReceivedFrameBytes, size as u64);
            }
            Class::Control => self.record_control_packet(size),
            Class::Inject => self.record_work(Work::ReceivedOffers, 1),
            Class::Shard => self.record_work(Work::ShardBytes, size as u64),
            Class::Push | Class::Pull => self.record_work(Work::ReceivedMessages, 1),
        }
    }

    pub fn record_control_packet(&self, size: usize) {
        self.record_work(Work::ControlPackets, 1);
        self.record_work(Work::ControlBytes, size as u64);
    }

    /// Records the increase of a process's counters since `previous`, and updates `previous`.
    pub fn record_counters(
        &self,
        previous: &mut CounterReadings,
        engine: &engine::Counters,
        transport: &nuhaven_net::Counters,
    ) {
        let readings = [
            (Work::Datagrams, transport.sent.datagrams + transport.received.datagrams),
            (Work::WireBytes, transport.sent.wire_bytes + transport.received.wire_bytes),
            (Work::Handshakes, transport.handshakes),
            (Work::PullRequests, engine.pull_requests),
            (Work::DecodedUnits, engine.decoded_units),
            (Work::Publications, engine.published_messages),
            (Work::Deliveries, engine.delivered_messages),
        ];
        for (work, total) in readings {
            self.record_work(work, total - std::mem::replace(&mut previous.0[work as usize], total));
        }
    }

    /// Returns the CPU time of the work since the last call.
    pub fn take_uncharged_time(&self) -> Nanos {
        self.0.uncharged_time.swap(0, Relaxed)
    }

    /// Adds each count to `totals` as `work_*`, resets the counts and returns their CPU time.
    pub fn drain_counts(&self, totals: &mut CounterMap) -> Nanos {
        let drain_count = |work: &Work| {
            let count = self.0.counts[*work as usize].swap(0, Relaxed);
            totals.add(&format!("work_{}", get_value_name(work)), count);
            (count as f64 * work.get_cost()) as Nanos
        };
        Work::value_variants().iter().map(drain_count).sum()
    }
}

/// The counters of a process at the last [`WorkMeter::record_counters`].
#[derive(Default)]
pub struct CounterReadings([u64; WORK_KIND_COUNT]);
