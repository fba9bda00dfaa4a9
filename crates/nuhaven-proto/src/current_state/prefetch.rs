//! Plans which entries a node that is behind fetches before their records. Each cycle lists every sender with a backlog:
//! first the backlog, and then the earlier entries, which the backlog may have ended.

use std::collections::BTreeMap;
use std::time::Duration;

use super::{FetchedRange, MissingRange};
use crate::recorded::RecordedUpdates;
use crate::types::{MemberId, Seq, Slot};

/// Above this lag, only provisional queries are answered. It is also the minimal pause between two cycles.
const MAX_LAG: Duration = Duration::from_secs(5);
/// The pause after a cycle is this multiple of its duration, which leaves most of the link to the history.
const PAUSE_FACTOR: u32 = 4;

pub struct Prefetch {
    /// The node has started without a record, and has not been current since.
    is_new: bool,
    /// The ranges that this cycle has yet to list, of which each sender's last is next.
    ranges: BTreeMap<MemberId, Vec<MissingRange>>,
    cycle_start_time: Duration,
    next_cycle_time: Duration,
}

impl Prefetch {
    pub fn new(is_log_empty: bool) -> Self {
        let (ranges, cycle_start_time, next_cycle_time) = Default::default();
        Self { is_new: is_log_empty, ranges, cycle_start_time, next_cycle_time }
    }

    /// Starts or ends a cycle. `targets` are the undelivered slots that an honest member has reported as delivered.
    pub fn update_cycle(
        &mut self,
        now: Duration,
        lag: Duration,
        targets: impl Iterator<Item = Slot>,
        recorded: &RecordedUpdates,
    ) {
        self.is_new &= !lag.is_zero();
        if lag <= MAX_LAG && !self.is_new {
            self.ranges.clear();
        } else if self.ranges.is_empty() && now >= self.next_cycle_time {
            self.cycle_start_time = now;
            // A sender's chains are in ascending order, so its last target remains.
            for Slot { sender, seq: last } in targets {
                let end = recorded.get_chains(sender).last().map(|chain| chain.last.seq);
                let create_range =
                    |seq, last| MissingRange { first: Slot { sender, seq }, last, min_end: end.unwrap_or(Seq(0)) };
                let ranges = match end {
                    None => vec![create_range(Seq(0), last)],
                    Some(end) if end < last => vec![create_range(Seq(0), end), create_range(Seq(end.0 + 1), last)],
                    Some(_) => continue,
                };
                self.ranges.insert(sender, ranges);
            }
        }
    }

    /// Like [`super::StateStore::list_ranges`].
    pub fn list_ranges(&self, first_sender: MemberId, max_count: usize) -> Vec<MissingRange> {
        let senders = self.ranges.range(first_sender..).chain(self.ranges.range(..first_sender));
        senders.filter_map(|(_, ranges)| ranges.last().copied()).take(max_count).collect()
    }

    /// A requested range without progress waits for the next cycle, so that it delays no other.
    pub fn finish_round(&mut self, now: Duration, requested: &[MissingRange], fetched: &[FetchedRange]) {
        for range in requested {
            let Some(ranges) = self.ranges.get_mut(&range.first.sender) else { continue };
            if ranges.pop_if(|next| next == range).is_some()
                && let Some(fetched) = fetched.iter().find(|fetched| fetched.range == *range)
                && fetched.last < range.last
            {
                ranges.push(MissingRange { first: Slot { seq: Seq(fetched.last.0 + 1), ..range.first }, ..*range });
            }
            if ranges.is_empty() {
                self.ranges.remove(&range.first.sender);
            }
        }
        self.next_cycle_time = now + MAX_LAG.max(PAUSE_FACTOR * (now - self.cycle_start_time));
    }
}
