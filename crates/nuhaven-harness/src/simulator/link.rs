//! One direction of a node's access link: a rate, and a first-in, first-out queue with tail drop.

use super::time::{MILLISECOND, Nanos, SECOND};

/// The queue holds this much transmission time, and at least `MIN_QUEUE_BYTES`, like the emulated links of `run`.
const QUEUE_TIME: Nanos = 100 * MILLISECOND;
const MIN_QUEUE_BYTES: u64 = 128 << 10;

/// A group of datagrams arrives with its last one, so a slow link divides it. Otherwise 64 KiB would be 6.5 s of silence
/// at 10 kB/s, where a real link delivers a datagram every 150 ms.
const MAX_GROUP_TIME: Nanos = 100 * MILLISECOND;

pub struct Link {
    bytes_per_second: Option<u64>,
    /// The time at which the last admitted datagram is transmitted.
    busy_until: Nanos,
}

impl Link {
    /// `None` is an uncapped link.
    pub fn new(bytes_per_second: Option<u64>) -> Self {
        Self { bytes_per_second, busy_until: 0 }
    }

    pub fn get_max_group_size(&self) -> usize {
        self.bytes_per_second.map_or(usize::MAX, |rate| (rate / (SECOND / MAX_GROUP_TIME)) as usize)
    }

    /// Returns the time at which a datagram that arrives at `now` is transmitted, or `None` if the queue is full.
    pub fn admit_datagram(&mut self, now: Nanos, wire_size: usize) -> Option<Nanos> {
        let Some(rate) = self.bytes_per_second else { return Some(now) };
        let end = self.busy_until.max(now) + wire_size as u64 * SECOND / rate;
        if end - now > QUEUE_TIME && end - now > MIN_QUEUE_BYTES * SECOND / rate {
            return None;
        }
        self.busy_until = end;
        Some(end)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn full_queue_drops_datagrams_until_it_drains() {
        let mut link = Link::new(Some(10_000_000));
        let ends: Vec<_> = (0..200).filter_map(|_| link.admit_datagram(0, 10_000)).collect();
        assert!(ends.into_iter().eq((1..=100).map(|count| count * MILLISECOND)));
        assert_eq!(link.admit_datagram(MILLISECOND, 10_000), Some(101 * MILLISECOND));
        assert_eq!(link.admit_datagram(SECOND, 10_000), Some(SECOND + MILLISECOND));
    }
}
