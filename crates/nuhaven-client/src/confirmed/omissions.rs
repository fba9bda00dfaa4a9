//! Finds the nodes that leave out records which others have sent. It does no I/O, and time is an input.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

use super::tally::Key;

/// Twice the lag that a healthy node may have.
pub const OMISSION_TIMEOUT: Duration = Duration::from_secs(10);
/// Bounds the memory for a node that is down or slow.
const MAX_AWAITED_COUNT: usize = 65_536;

/// The records that one node has yet to send.
#[derive(Default)]
pub struct AwaitedRecords {
    /// When another node has sent each.
    times: BTreeMap<Key, Instant>,
    /// The last sign that the node or its stream is behind. Its heartbeats report no lag in the middle of a backlog too.
    behind_time: Option<Instant>,
}

impl AwaitedRecords {
    pub fn insert(&mut self, now: Instant, key: Key) {
        if self.times.len() < MAX_AWAITED_COUNT {
            self.times.entry(key).or_insert(now);
        }
    }

    pub fn remove(&mut self, key: Key) {
        self.times.remove(&key);
    }

    /// Call it when the node connects or reports a lag.
    pub fn restart_timeout(&mut self, now: Instant) {
        self.behind_time = Some(now);
    }

    /// Handles a record or gap of the node. Returns the first record that the node has thereby omitted.
    pub fn record_range(&mut self, now: Instant, sender_id: u16, first_seq: u64, last_seq: u64) -> Option<Key> {
        let passed = Vec::from_iter(self.times.extract_if((sender_id, 0)..=(sender_id, last_seq), |_, _| true));
        if passed.iter().any(|&((_, seq), time)| seq >= first_seq && now >= time + OMISSION_TIMEOUT / 2) {
            self.restart_timeout(now);
        }
        passed.first().map(|&(key, _)| key).filter(|&(_, seq)| seq < first_seq)
    }

    /// Handles the node's statement that it has sent everything. Removes the overdue records, and returns the first.
    pub fn take_overdue(&mut self, now: Instant) -> Option<Key> {
        let is_overdue = |time: Instant| now >= self.behind_time.unwrap_or(time).max(time) + OMISSION_TIMEOUT;
        self.times.extract_if(.., |_, time| is_overdue(*time)).map(|(key, _)| key).min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn record_is_overdue_only_after_a_timeout_without_an_outage_or_a_backlog() {
        let (mut awaited, start) = (AwaitedRecords::default(), Instant::now());
        let get_time = |seconds| start + Duration::from_secs(seconds);
        [(1, 1), (2, 1), (3, 1)].into_iter().for_each(|key| awaited.insert(start, key));
        awaited.restart_timeout(get_time(30));
        assert_eq!(awaited.take_overdue(get_time(39)), None);
        assert_eq!(awaited.record_range(get_time(39), 1, 1, 1), None);
        assert_eq!(awaited.take_overdue(get_time(48)), None);
        // Neither a prompt record nor one after an omission shows a backlog.
        awaited.insert(get_time(47), (1, 2));
        assert_eq!(awaited.record_range(get_time(48), 1, 2, 2), None);
        assert_eq!(awaited.record_range(get_time(48), 2, 2, 2), Some((2, 1)));
        assert_eq!(awaited.take_overdue(get_time(49)), Some((3, 1)));
    }
}
