//! How long a pull waits for a push that has partly arrived.
//!
//! On a slow link, a push that has lost a datagram is completed long after its votes. A pull would bring a second copy through
//! the same link, and so make further pushes late. But a hostile sender need never complete its push, so the wait follows
//! the queueing delay of this node's own link, which is near zero on a fast one.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::message::MAX_MESSAGE_SIZE;
use crate::types::Slot;

/// The queue is passed by the push, the evidence of its loss and the repair, which can be lost again.
const QUEUE_PASS_COUNT: u32 = 6;
/// Half of the bound of totality.
const MAX_WAIT: Duration = Duration::from_millis(2500);
/// The time constant of the highest delay. A queue is empty between two large messages.
const DECAY_TIME: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct PushWaits {
    /// The decayed maximum of the link's delays, and the time of its last update.
    link_delay: (Duration, Duration),
    start_times: BTreeMap<Slot, Duration>,
}

impl PushWaits {
    /// `delay` is that of most voters' frames, so liars cannot raise it.
    pub fn record_link_delay(&mut self, now: Duration, delay: Duration) {
        let (max_delay, updated_at) = self.link_delay;
        let decay = (1.0 - (now - updated_at).div_duration_f64(DECAY_TIME)).max(0.0);
        self.link_delay = (delay.max(max_delay.mul_f64(decay)), now);
        self.start_times.retain(|_, started_at| now < *started_at + 2 * MAX_WAIT);
    }

    /// Returns whether the pull of `slot`, whose sender has a partial push, is to wait. The first call starts the wait.
    ///
    /// Frames show a queue only once they have passed it, so it counts as at least one maximal message at `uplink_rate`.
    pub fn should_wait(&mut self, now: Duration, slot: Slot, uplink_rate: f64) -> bool {
        let queue_time = self.link_delay.0.max(Duration::from_secs_f64(MAX_MESSAGE_SIZE as f64 / uplink_rate));
        now < *self.start_times.entry(slot).or_insert(now) + MAX_WAIT.min(queue_time * QUEUE_PASS_COUNT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::create_slot;

    #[test]
    fn wait_for_a_push_that_never_completes_follows_the_link_delay_up_to_its_limit() {
        let waits_ms = [(0, 1000), (100, 1000), (0, 10), (10_000, 1000)].map(|(delay_ms, messages_per_second)| {
            let (slot, uplink_rate) = (create_slot(1, 1, 0), (messages_per_second * MAX_MESSAGE_SIZE) as f64);
            let mut waits = PushWaits::default();
            waits.record_link_delay(Duration::ZERO, Duration::from_millis(delay_ms));
            (0..).find(|&now_ms| !waits.should_wait(Duration::from_millis(now_ms), slot, uplink_rate)).unwrap()
        });
        assert_eq!(waits_ms, [6, 600, 600, 2500]);
    }
}
