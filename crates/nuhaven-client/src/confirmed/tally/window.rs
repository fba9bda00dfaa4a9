//! Bounds the undecided records that one node can make the subscriber keep.
//!
//! A node with a full window is not read, so that the others catch up. If their logs have another order, they may fill
//! their windows first. The node is then read again, but only for the records that others have sent. Its stream starts
//! over later for the rest.

use std::collections::HashMap;

use super::{Key, TIMEOUT_TICKS};

/// Shorter than [`TIMEOUT_TICKS`], so that a node does not count as silent because it is not read.
const PAUSE_TICKS: u64 = TIMEOUT_TICKS / 2;

/// What an undecided record counts against.
#[derive(Clone, Copy)]
pub enum Account {
    /// The node has sent it first.
    Sent = 0,
    /// A node with a full window has sent it, and a gap of this node covers it.
    Covered = 1,
}

pub struct Window {
    max_count: usize,
    /// Indexed by [`Account`].
    counts: [usize; 2],
    /// The ticks since the window became full.
    full_ticks: u64,
    is_skimming: bool,
    /// By sender, the record that was discarded. The rest of the stream is ignored for that sender.
    discarded_seqs: HashMap<u16, u64>,
    /// The ticks since the first of those.
    discard_ticks: u64,
    /// It doubles until the window drains, so that a stream eventually gets through a log of any length.
    restart_ticks: u64,
}

impl Window {
    pub fn new(max_count: usize) -> Self {
        Self {
            max_count,
            counts: [0; 2],
            full_ticks: 0,
            is_skimming: false,
            discarded_seqs: HashMap::new(),
            discard_ticks: 0,
            restart_ticks: TIMEOUT_TICKS,
        }
    }

    pub fn is_full(&self, account: Account) -> bool {
        self.counts[account as usize] >= self.max_count
    }

    pub fn is_paused(&self) -> bool {
        self.is_full(Account::Sent) && !self.is_skimming
    }

    pub fn add_record(&mut self, account: Account) {
        self.counts[account as usize] += 1;
    }

    pub fn remove_record(&mut self, account: Account) {
        self.counts[account as usize] -= 1;
        if !self.is_full(Account::Sent) {
            self.full_ticks = 0;
        }
    }

    pub fn discard_record(&mut self, (sender_id, seq): Key) {
        self.discarded_seqs.entry(sender_id).or_insert(seq);
    }

    /// Returns the `seq` from which the stream is ignored for that sender.
    pub fn get_discarded_seq(&self, sender_id: u16) -> Option<u64> {
        self.discarded_seqs.get(&sender_id).copied()
    }

    /// Returns whether the stream must start over.
    pub fn handle_tick(&mut self) -> bool {
        self.full_ticks += u64::from(self.is_full(Account::Sent));
        self.discard_ticks += u64::from(!self.discarded_seqs.is_empty());
        if self.counts[Account::Sent as usize] <= self.max_count / 2 {
            (self.is_skimming, self.restart_ticks) = (false, TIMEOUT_TICKS);
            return !self.discarded_seqs.is_empty();
        }
        self.is_skimming |= self.full_ticks >= PAUSE_TICKS;
        let is_due = self.discard_ticks >= self.restart_ticks;
        if is_due {
            (self.discard_ticks, self.restart_ticks) = (0, 2 * self.restart_ticks);
        }
        is_due
    }

    pub fn restart_stream(&mut self) {
        (self.discarded_seqs, self.discard_ticks) = (HashMap::new(), 0);
    }
}
