//! Chooses the slots of this node's messages, and never reuses one.

use rand::RngExt;
use rand_chacha::ChaCha12Rng;

use crate::types::{MessageRef, Seq};

/// Incarnation numbers count ticks of the wall clock since 2026-01-01, which lasts until 2058.
const CLOCK_EPOCH_MICROS: u64 = 1_767_225_600_000_000;
const CLOCK_TICK_MICROS: u64 = 250_000;
/// A clock that is far ahead must leave room for later incarnations.
const MAX_CLOCK_INCARNATION: u32 = u32::MAX - (1 << 27);
/// Every incarnation is a random step above what the disk, the clock and the peers show. All three can miss one that
/// was lost with a disk, and a fixed step would then repeat it.
pub const MAX_RANDOM_STEP: u32 = 1 << 14;

pub struct Signer {
    highest_incarnation: u32,
    /// The last message of the incarnation that this process has open.
    pub tail: Option<MessageRef>,
}

fn get_clock_incarnation(unix_micros: u64) -> u32 {
    (unix_micros.saturating_sub(CLOCK_EPOCH_MICROS) / CLOCK_TICK_MICROS).min(MAX_CLOCK_INCARNATION.into()) as u32
}

impl Signer {
    pub fn new(unix_micros: u64, last_incarnation: Option<Seq>) -> Self {
        Self {
            highest_incarnation: last_incarnation.map_or(0, Seq::incarnation).max(get_clock_incarnation(unix_micros)),
            tail: None,
        }
    }

    /// Records an incarnation in which this node's present key has signed.
    pub fn record_incarnation(&mut self, incarnation: u32) {
        self.highest_incarnation = self.highest_incarnation.max(incarnation);
    }

    /// Returns `None` if a holder of the stolen key has exhausted the numbers.
    pub fn open_incarnation(&mut self, unix_micros: u64, rng: &mut ChaCha12Rng) -> Option<u32> {
        self.record_incarnation(get_clock_incarnation(unix_micros));
        self.highest_incarnation = self.highest_incarnation.checked_add(rng.random_range(1..=MAX_RANDOM_STEP))?;
        Some(self.highest_incarnation)
    }
}
