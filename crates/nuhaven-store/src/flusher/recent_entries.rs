//! Gives the followers time to read an entry before the size limit prunes it.
//!
//! If open messages fill the limit and the disk lacks the working space, each sync needs the space of the previous one.
//! It then waits for the followers. A client that misses [`MIN_READ_TIME`] is overtaken, and delays no later sync.

use std::collections::VecDeque;
use std::time::Duration;

use super::Flusher;

/// The size limit prunes no unread entry sooner after its sync.
const MIN_READ_TIME: Duration = Duration::from_secs(1);
/// How often a postponed flush checks the followers.
pub const FOLLOWER_POLL_INTERVAL: Duration = Duration::from_millis(2);

#[derive(Default)]
pub struct RecentEntries {
    /// The entries before this position have been readable for [`MIN_READ_TIME`].
    first_position: u64,
    /// Later end positions of the log, each with the monotonic time at which it was first seen.
    end_positions: VecDeque<(u64, Duration)>,
}

impl RecentEntries {
    pub fn advance_time(&mut self, now: Duration, end_position: u64) {
        if end_position > self.end_positions.back().map_or(self.first_position, |(position, _)| *position) {
            self.end_positions.push_back((end_position, now));
        }
        while let Some((position, _)) = self.end_positions.pop_front_if(|(_, time)| *time + MIN_READ_TIME <= now) {
            self.first_position = position;
        }
    }
}

impl Flusher {
    pub(super) fn has_recent_entry(&self) -> bool {
        self.shared.state.read().positions().end > self.recent_entries.first_position
    }

    /// Returns whether the oldest retained segment has a recent entry that a follower has not read.
    pub(super) fn has_recent_unread_entry(&self) -> bool {
        let positions = self.shared.state.read().retained_segments()[0].positions();
        positions.end > self.recent_entries.first_position && self.shared.followers.lock().has_follower_in(&positions)
    }
}
