//! Chooses the slots of this node's messages, and never reuses one.

use rand::RngExt;
use rand_chacha::ChaCha12Rng;

use crate::storage::SavedTip;
use crate::types::MessageRef;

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
    /// The highest delivered message that this log has signed, or the end of a lower chain that has later updates.
    pub last_saved: Option<MessageRef>,
    /// The message that carries the last update in this log's delivery order. It needs no retained message.
    pub last_update: Option<SavedTip>,
    /// Whether a chain may have got later updates than `last_saved` since they were compared.
    pub is_last_saved_stale: bool,
    /// The value of `last_saved` from which this process has last forked, and the roster version at that time.
    pub attempted_fork: Option<(MessageRef, u16)>,
    /// Overrides the `prev` of the next incarnation.
    pub fork_prev: Option<Option<MessageRef>>,
}

fn get_clock_incarnation(unix_micros: u64) -> u32 {
    (unix_micros.saturating_sub(CLOCK_EPOCH_MICROS) / CLOCK_TICK_MICROS).min(MAX_CLOCK_INCARNATION.into()) as u32
}

impl Signer {
    pub fn new(unix_micros: u64) -> Self {
        Self {
            highest_incarnation: get_clock_incarnation(unix_micros),
            tail: None,
            last_saved: None,
            last_update: None,
            is_last_saved_stale: true,
            attempted_fork: None,
            fork_prev: None,
        }
    }

    /// Records an incarnation in which this node's present key has signed.
    pub fn record_incarnation(&mut self, incarnation: u32) {
        self.highest_incarnation = self.highest_incarnation.max(incarnation);
    }

    /// Makes the next message open an incarnation with `prev`. Members echo a fork only if it is clearly the later one.
    pub fn prepare_fork(&mut self, prev: Option<MessageRef>) {
        self.record_incarnation(self.highest_incarnation.saturating_add(MAX_RANDOM_STEP).min(u32::MAX - 1));
        (self.tail, self.fork_prev) = (None, Some(prev));
    }

    /// Returns whether a holder of the stolen key has left no incarnation to open.
    pub fn is_exhausted(&self) -> bool {
        self.highest_incarnation == u32::MAX
    }

    /// Returns `None` if [`Self::is_exhausted`].
    pub fn open_incarnation(&mut self, unix_micros: u64, rng: &mut ChaCha12Rng) -> Option<u32> {
        self.record_incarnation(get_clock_incarnation(unix_micros));
        (!self.is_exhausted()).then(|| {
            self.highest_incarnation = self.highest_incarnation.saturating_add(rng.random_range(1..=MAX_RANDOM_STEP));
            self.highest_incarnation
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::SeedableRng;

    use super::*;

    /// Each process has an empty disk and the same clock reading, and reaches no member that has seen the others.
    #[test]
    #[should_panic(expected = "known issue U5")]
    fn known_issue_u5_seq_can_repeat_after_a_disk_loss_and_a_clock_step_back() {
        let open_incarnation =
            |seed| Signer::new(0).open_incarnation(0, &mut ChaCha12Rng::seed_from_u64(seed)).unwrap();
        let incarnations: BTreeSet<_> = (0..1000).map(open_incarnation).collect();
        assert_eq!(incarnations.len(), 1000, "known issue U5: two processes opened the same incarnation");
    }
}
