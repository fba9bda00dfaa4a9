//! Repeats this node's votes when members return to a stalled network.
//!
//! Those members have missed the frames of every open message, and their votes are the missing ones. Queries would
//! reach a few hundred slots per second; frames reach all at once.

use std::time::Duration;

use super::Engine;
use super::tally::Handle;

/// The network counts as stalled when this node has delivered nothing for this long.
const STALL_TIMEOUT: Duration = Duration::from_millis(1500);
/// The time that returning members get to subscribe.
const SUBSCRIPTION_DELAY: Duration = Duration::from_millis(400);
/// Later passes reach the members that were still recovering.
const PASS_COUNT: u32 = 3;
const MIN_PASS_INTERVAL: Duration = Duration::from_millis(1500);
const MAX_ENTRIES_PER_PASS: usize = 4096;
/// Members can go silent and return at will, so passes take at most this share of the uplink.
const MAX_UPLINK_SHARE: f64 = 0.1;
/// Approximate size of an entry and its votes in a frame.
const ENTRY_SIZE: usize = 4;

#[derive(Default)]
pub struct Reannouncer {
    delivered_at: Duration,
    /// The entries that were created before this time are repeated.
    returned_at: Duration,
    remaining_pass_count: u32,
    due_at: Duration,
}

impl Reannouncer {
    pub fn get_last_delivery_time(&self) -> Duration {
        self.delivered_at
    }

    pub fn record_delivery(&mut self, now: Duration) {
        self.delivered_at = now;
    }

    /// Records that an unresponsive voter has answered again.
    pub fn record_return(&mut self, now: Duration) {
        if now >= self.delivered_at + STALL_TIMEOUT {
            if self.remaining_pass_count == 0 {
                self.due_at = self.due_at.max(now + SUBSCRIPTION_DELAY);
            }
            (self.returned_at, self.remaining_pass_count) = (now, PASS_COUNT);
        }
    }
}

impl Engine {
    pub(super) fn reannounce_open_entries(&mut self) {
        // After an outage of this node alone, the others have delivered its open entries and dropped their names.
        let may_be_behind = self.liveness.is_cut_off || self.is_round_open() || self.is_recovering();
        let state = &mut self.reannouncer;
        if state.remaining_pass_count == 0 || self.now < state.due_at || may_be_behind || self.commits.is_backlogged() {
            return;
        }
        let mut handles: Vec<_> = self.table.range(..).collect();
        handles.retain(|&handle| {
            let entry = &self.table[handle];
            entry.stream_entry.is_some()
                && entry.created_at < state.returned_at
                && !entry.is_closed
                && !self.catch_up.is_target(entry.slot())
        });
        handles.sort_by_key(|&handle| self.table[handle].created_at);
        handles.truncate(MAX_ENTRIES_PER_PASS);
        let byte_count = handles.len() * ENTRY_SIZE * self.announcer.subscribers.len();
        let seconds = byte_count as f64 / (self.settings.uplink_bytes_per_second as f64 * MAX_UPLINK_SHARE);
        state.due_at = self.now + MIN_PASS_INTERVAL.max(Duration::from_secs_f64(seconds));
        state.remaining_pass_count -= 1;
        handles.into_iter().for_each(|handle| self.repeat_votes(handle));
    }

    /// Introduces the entry again in the next frame, with all of its durable votes.
    pub(super) fn repeat_votes(&mut self, handle: Handle) {
        let entry = &mut self.table[handle];
        entry.stream_entry = None;
        self.commits.open.votes.push((handle, entry.durable_votes));
    }
}
