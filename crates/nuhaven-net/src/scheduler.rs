//! Divides the uplink: a token bucket, weighted fair queuing among classes, and round robin among peers.

use std::{collections::VecDeque, time::Duration};

use nuhaven_proto::types::{Class, MemberId};

use crate::context::Context;
use crate::queue::ClassSet;
use crate::wire::CLASSES;

/// Virtual time per byte, by class. On a saturated uplink, the classes get shares of 16 : 8 : 8 : 8 : 4.
const CLASS_COSTS: [u64; 5] = [1, 2, 2, 2, 4];
/// The token bucket holds this much transmission time.
const BURST_SECONDS: f64 = 0.02;
/// A turn is at most this much transmission time, and at most `MAX_QUANTUM` bytes.
const TURN_SECONDS: f64 = 0.004;
const MAX_QUANTUM: usize = 128 << 10;
/// Bounds the work of one flush.
const MAX_FLUSH_BYTES: f64 = (4 << 20) as f64;

pub struct Scheduler {
    /// Peers with something to send, by class.
    ready_peers: [VecDeque<MemberId>; 5],
    virtual_times: [u64; 5],
    /// Virtual time of the class that had the last turn.
    current_virtual_time: u64,
    bytes_per_second: Option<f64>,
    /// Negative after a turn that exceeded the balance.
    tokens: f64,
    refill_time: Duration,
    /// True if the last flush ran out of tokens. A turn then sends one class, and otherwise packs all of them.
    is_saturated: bool,
}

/// One peer's permission to send.
#[derive(Clone, Copy)]
pub struct Turn {
    pub peer: MemberId,
    /// The class that is charged.
    pub class: Class,
    /// The classes that may be sent.
    pub classes: ClassSet,
    pub quantum: usize,
    start_wire_bytes: u64,
}

impl Turn {
    pub fn has_budget(&self, context: &Context) -> bool {
        context.batch.wire_bytes - self.start_wire_bytes < self.quantum as u64
    }
}

impl Scheduler {
    pub fn new(bytes_per_second: Option<u64>) -> Self {
        Self {
            ready_peers: Default::default(),
            virtual_times: [0; 5],
            current_virtual_time: 0,
            bytes_per_second: bytes_per_second.map(|rate| rate as f64),
            tokens: MAX_FLUSH_BYTES,
            refill_time: Duration::ZERO,
            is_saturated: false,
        }
    }

    pub fn push_peer(&mut self, class: Class, peer: MemberId) {
        let index = class as usize;
        self.virtual_times[index] = self.virtual_times[index].max(self.current_virtual_time);
        self.ready_peers[index].push_back(peer);
    }

    /// Called at the start of each flush.
    pub fn refill_tokens(&mut self, now: Duration) {
        self.is_saturated = self.tokens <= 0.0;
        let elapsed = now.saturating_sub(self.refill_time).as_secs_f64();
        let refill = |rate: f64| (self.tokens + elapsed * rate).min(BURST_SECONDS * rate);
        self.tokens = self.bytes_per_second.map_or(f64::INFINITY, refill).min(MAX_FLUSH_BYTES);
        self.refill_time = now;
    }

    pub fn start_turn(&mut self, context: &Context) -> Option<Turn> {
        let ready_classes = CLASSES.into_iter().filter(|class| !self.ready_peers[*class as usize].is_empty());
        let class =
            ready_classes.min_by_key(|class| self.virtual_times[*class as usize]).filter(|_| self.tokens > 0.0)?;
        self.current_virtual_time = self.virtual_times[class as usize];
        Some(Turn {
            peer: self.ready_peers[class as usize].pop_front()?,
            class,
            classes: if self.is_saturated { ClassSet::default().with(class) } else { ClassSet::ALL },
            quantum: self.bytes_per_second.map_or(MAX_QUANTUM, |rate| MAX_QUANTUM.min((rate * TURN_SECONDS) as usize)),
            start_wire_bytes: context.batch.wire_bytes,
        })
    }

    pub fn finish_turn(&mut self, context: &Context, turn: Turn) {
        let byte_count = context.batch.wire_bytes - turn.start_wire_bytes;
        self.tokens -= byte_count as f64;
        self.virtual_times[turn.class as usize] += byte_count * CLASS_COSTS[turn.class as usize];
    }

    pub fn next_deadline(&self) -> Option<Duration> {
        let delay = match self.bytes_per_second {
            Some(rate) if self.tokens <= 0.0 => Duration::from_secs_f64(TURN_SECONDS / 2.0 - self.tokens / rate),
            _ => Duration::ZERO,
        };
        self.ready_peers.iter().any(|peers| !peers.is_empty()).then_some(self.refill_time + delay)
    }
}
