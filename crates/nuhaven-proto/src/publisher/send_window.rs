//! The one feedback loop of flow control: how much of its own undelivered messages a sender has in the network.
//!
//! | Part | Size | Source |
//! |---|---|---|
//! | Open | Unlimited, until the network or this node is congested or an own message is late | The [`HopDelay`], which a sender knows before its first message |
//! | Measured | What the network delivers of this sender in the *target latency* | The latency of each own message |
//! | Light | A larger share than the minimum, for a sender whose messages do not wait for the window and are at most slightly late | This node's deliveries |
//! | Minimum | An equal share of what the network delivers of all senders in that time | This node's deliveries |
//! | Proportional | The sender's share of the recent deliveries, applied to two maximal payloads | This node's deliveries |
//!
//! The minimums of any number of senders thus fit the network, and so do their proportional sizes. A window that is below a
//! message makes its sender pause, which takes more traffic than `MIN_NETWORK_WINDOW`, whatever has made the message late.
//! Hostile members can raise neither the hop delay nor an honest message's latency at will, and their messages only add to
//! the minimum.

use std::time::Duration;

use crate::config::Limits;
use crate::hop_delay::{HopDelay, Hops};
use crate::sync::UNLOADED_DELAY;

/// The target is the base latency, five vote intervals, and a time in queues: half of the base latency, and at least this.
const MIN_QUEUEING_TIME: Duration = Duration::from_millis(350);
/// Nodes that lack CPU take larger batches at longer intervals, and so deliver more. The target allows for this multiple of
/// the resulting delay instead of the vote intervals, up to a limit that keeps totality.
const BATCHING_FACTOR: u32 = 12;
const MAX_BATCHING_TIME: Duration = Duration::from_secs(2);
/// Added to the target while the network has no queues, and less of it up to a congestion. A busy chain then waits for
/// messages that attackers have dropped, and a smaller window would not shorten that wait.
const REPAIR_TIME: Duration = Duration::from_secs(2);
/// The minimum windows take this share of the network. The rest follows the latency, even if all members are busy.
const MINIMUM_SHARE: f64 = 0.5;
/// The light size is this share of what the network delivers in the target. Few senders need it at the same time.
const LIGHT_SHARE: f64 = 1.0 / 64.0;
/// The senders with a backlog hold the latency at the target, and so yield before it reaches this multiple.
const LIGHT_TARGET_FACTOR: f64 = 1.4;
/// The least sum of the minimum windows: two maximal payloads.
const MIN_NETWORK_WINDOW: f64 = 131_072.0;
/// This share of the minimum is added to the measured size, which makes competing senders converge to equal windows.
const INCREMENT_SHARE: f64 = 0.125;
/// The time constant of the network's delivery rate. Deliveries come in bursts that are up to a latency apart.
const AVERAGING_SECONDS: f64 = 3.0;
/// A sender needs deliveries to measure the network, and fences if it has none for [`crate::timeouts::STALL_TIMEOUT`].
const MAX_MEAN_PAUSE: Duration = Duration::from_secs(15);
/// Without congestion, the mean pause is at most so many targets. The delivery rate then shows the pauses, not the capacity.
const UNCONGESTED_PAUSE_FACTOR: u32 = 2;
/// While a nearly empty network is late, the base latency grows by this fraction of the elapsed time: the path has changed.
const BASE_DRIFT: u32 = 10;
/// The time constant with which a queue is forgotten. An overloaded network has none just after a burst of deliveries.
const DECAY_TIME: Duration = Duration::from_secs(2);
/// A sync may wait for another, and each may take longer than the fastest.
const SYNC_TIME_FACTOR: u32 = 3;

/// Returns the most that a delivery takes in an idle network: four round trips and five syncs.
pub fn estimate_idle_latency(round_trip_time: Duration, min_sync_time: Duration) -> Duration {
    4 * round_trip_time + 5 * SYNC_TIME_FACTOR * min_sync_time
}

/// The part of a hop's delay that less traffic would remove.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct QueueDelay(Duration);

impl QueueDelay {
    pub fn new(hop_delay: HopDelay, min_sync_time: Duration) -> Self {
        Self(hop_delay.0.saturating_sub(SYNC_TIME_FACTOR * min_sync_time))
    }

    fn decay(self, elapsed: Duration) -> Self {
        Self(self.0.saturating_sub((self.0 + UNLOADED_DELAY).mul_f64(elapsed.div_duration_f64(DECAY_TIME))))
    }
}

/// The present conditions of a sender.
#[derive(Clone, Copy, Debug, Default)]
pub struct Conditions {
    pub network_delay: QueueDelay,
    /// It shows a congested network earlier than the votes do. It never lowers the target, since this node may be the only
    /// slow one.
    pub own_delay: QueueDelay,
    /// See [`estimate_idle_latency`].
    pub idle_latency: Duration,
    /// The age of the oldest unfinished sync.
    pub sync_delay: Duration,
    /// This node's deliveries of all senders since its start, and the size of their payloads.
    pub delivered_count: u64,
    pub delivered_bytes: u64,
}

#[derive(Clone, Copy, Default)]
struct Pause {
    /// Of the message that it follows.
    cost: f64,
    /// Of the mean pause, which changes with the conditions.
    remaining_share: f64,
}

pub struct SendWindow {
    window: f64,
    /// The rate in cost per second, and the latency, of the last own delivery.
    own_rate: f64,
    latency: Duration,
    /// The average cost per second of all deliveries.
    network_rate: f64,
    /// This sender's part of `network_rate`, and the cost that it has delivered since `updated_at`.
    average_own_rate: f64,
    own_delivered_cost: f64,
    /// The base latency is the lesser of these. A sender's first messages may already wait in queues.
    min_latency: Duration,
    idle_latency: Duration,
    /// What [`BASE_DRIFT`] has added to the base latency.
    drift: Duration,
    pause: Pause,
    /// Whether a message waits for this window.
    pub is_limiting: bool,
    conditions: Conditions,
    updated_at: Duration,
}

impl Default for SendWindow {
    fn default() -> Self {
        let (own_rate, latency, network_rate, idle_latency, drift, pause, conditions, updated_at) = Default::default();
        Self {
            window: f64::INFINITY,
            own_rate,
            latency,
            network_rate,
            average_own_rate: 0.0,
            own_delivered_cost: 0.0,
            min_latency: Duration::MAX,
            idle_latency,
            drift,
            pause,
            is_limiting: false,
            conditions,
            updated_at,
        }
    }
}

impl SendWindow {
    /// `has_backlog` says whether any own update is undelivered.
    pub fn set_conditions(&mut self, now: Duration, limits: &Limits, conditions: Conditions, has_backlog: bool) {
        let elapsed = now - std::mem::replace(&mut self.updated_at, now);
        let network_delay = conditions.network_delay.max(self.conditions.network_delay.decay(elapsed));
        let sync_delay = QueueDelay(conditions.sync_delay).max(QueueDelay(self.conditions.sync_delay).decay(elapsed)).0;
        let previous = std::mem::replace(&mut self.conditions, Conditions { network_delay, sync_delay, ..conditions });
        let delivered_cost = ((conditions.delivered_count - previous.delivered_count) as f64 * limits.get_cost(0))
            .max((conditions.delivered_bytes - previous.delivered_bytes) as f64);
        let own_delivered_cost = std::mem::take(&mut self.own_delivered_cost);
        for (rate, cost) in [(&mut self.network_rate, delivered_cost), (&mut self.average_own_rate, own_delivered_cost)]
        {
            *rate = (*rate * AVERAGING_SECONDS + cost) / (AVERAGING_SECONDS + elapsed.as_secs_f64());
        }
        // Queues lengthen the later values.
        if self.min_latency == Duration::MAX || conditions.idle_latency < self.idle_latency {
            self.idle_latency = conditions.idle_latency;
        }
        if self.is_congestion(network_delay) || self.is_congestion(conditions.own_delay) {
            self.window = self.window.min(self.compute_measured_size(limits));
        } else if !has_backlog {
            self.window = f64::INFINITY;
        }
        if self.pause.remaining_share > 0.0 {
            self.pause.remaining_share -=
                elapsed.div_duration_f64(self.compute_pause(limits).max(limits.batch_interval));
        }
        if has_backlog && self.compute_network_window(limits) <= MIN_NETWORK_WINDOW {
            self.drift = (self.drift + elapsed / BASE_DRIFT).min(self.latency.saturating_sub(self.get_base_latency()));
        }
    }

    /// `preceding_cost` is what was in flight when the message of `cost` was sent. `random` is uniform between 0 and 1.
    pub fn record_delivery(&mut self, limits: &Limits, latency: Duration, preceding_cost: f64, cost: f64, random: f64) {
        self.own_delivered_cost += cost;
        self.min_latency = self.min_latency.min(latency);
        self.drift = self.drift.min(latency - self.get_base_latency());
        // A busy sender is the last node of every message, because its clients take its CPU and its disk too.
        self.latency = latency + self.conditions.own_delay.0.saturating_sub(self.conditions.network_delay.0);
        let is_late = self.is_late(limits);
        // The last message may exceed the window, so a window would never fall below one message if a late one counted.
        let measured_cost = preceding_cost + if is_late { 0.0 } else { cost };
        self.own_rate = measured_cost / self.latency.max(limits.batch_interval).as_secs_f64();
        let size = self.compute_measured_size(limits);
        self.window = if is_late { size } else { self.window.max(size) };
        // The messages of many senders are delivered at once, so equal pauses would end at once.
        let needs_pause = is_late
            && !self.is_light(limits, Duration::ZERO)
            && !self.has_spare_capacity()
            && cost > self.get_size(limits, Duration::ZERO);
        self.pause = Pause { cost, remaining_share: if needs_pause { 2.0 * random } else { 0.0 } };
    }

    /// `oldest_age` is the time since the oldest undelivered message was sent. While it exceeds the target, the window is
    /// at its minimum: in an overloaded network, the delivery that would shrink it comes seconds later.
    pub fn get_size(&self, limits: &Limits, oldest_age: Duration) -> f64 {
        self.compute_latency_size(limits, oldest_age).max(self.compute_proportional_size())
    }

    /// Returns the size without the proportional part, which a large message raises by its own delivery.
    fn compute_latency_size(&self, limits: &Limits, oldest_age: Duration) -> f64 {
        let window = if oldest_age > self.compute_target(limits) { 0.0 } else { self.window };
        let light_size = LIGHT_SHARE * self.network_rate * self.compute_target(limits).as_secs_f64();
        window.max(self.compute_min_size(limits)).max(if self.is_light(limits, oldest_age) { light_size } else { 0.0 })
    }

    /// Returns the measured, light or minimum size, without any time for repairs.
    pub fn get_congested_size(&self, limits: &Limits) -> f64 {
        let rate = self.own_rate.max(LIGHT_SHARE * self.network_rate);
        (rate * self.compute_busy_target(limits).as_secs_f64()).max(self.compute_min_size(limits))
    }

    /// Returns whether `delay` on each hop of a decision would take twice the time that the target has for queues.
    pub fn is_congestion(&self, delay: QueueDelay) -> bool {
        self.compute_congestion(delay) > 1.0
    }

    fn compute_congestion(&self, delay: QueueDelay) -> f64 {
        (delay.0 * Hops::Decision as u32).div_duration_f64(2 * self.get_queueing_time())
    }

    /// Returns whether the next message waits because the last one was late and larger than the window.
    pub fn is_paused(&self) -> bool {
        self.pause.remaining_share > 0.0 && self.pause.cost > self.compute_proportional_size()
    }

    /// Returns the mean pause that gives messages of the last one's cost the rate of the window.
    fn compute_pause(&self, limits: &Limits) -> Duration {
        let target = self.compute_busy_target(limits);
        let max_pause = match self.is_congestion(self.conditions.network_delay) {
            true => MAX_MEAN_PAUSE,
            false => MAX_MEAN_PAUSE.min(UNCONGESTED_PAUSE_FACTOR * target),
        };
        let excess = self.pause.cost / self.compute_latency_size(limits, Duration::ZERO) - 1.0;
        target.mul_f64(excess.clamp(0.0, max_pause.div_duration_f64(target)))
    }

    fn has_spare_capacity(&self) -> bool {
        self.conditions.network_delay.0.is_zero()
    }

    fn is_light(&self, limits: &Limits, oldest_age: Duration) -> bool {
        !self.is_limiting && self.latency.max(oldest_age) <= self.compute_target(limits).mul_f64(LIGHT_TARGET_FACTOR)
    }

    fn is_late(&self, limits: &Limits) -> bool {
        self.latency > self.compute_target(limits)
    }

    fn get_base_latency(&self) -> Duration {
        self.min_latency.min(self.idle_latency)
    }

    fn get_queueing_time(&self) -> Duration {
        MIN_QUEUEING_TIME.max(self.get_base_latency() / 2)
    }

    fn compute_busy_target(&self, limits: &Limits) -> Duration {
        // A longer queue gains a disk nothing.
        let cpu_delay = self.conditions.network_delay.0.saturating_sub(self.conditions.sync_delay);
        self.get_base_latency()
            + self.drift
            + (5 * limits.vote_interval).max(MAX_BATCHING_TIME.min(BATCHING_FACTOR * cpu_delay))
            + self.get_queueing_time()
    }

    fn compute_target(&self, limits: &Limits) -> Duration {
        let spare_share = (1.0 - self.compute_congestion(self.conditions.network_delay)).max(0.0);
        self.compute_busy_target(limits) + REPAIR_TIME.mul_f64(spare_share)
    }

    /// Returns the sum of all members' minimum windows.
    fn compute_network_window(&self, limits: &Limits) -> f64 {
        (MINIMUM_SHARE * self.network_rate * self.compute_target(limits).as_secs_f64()).max(MIN_NETWORK_WINDOW)
    }

    fn compute_min_size(&self, limits: &Limits) -> f64 {
        self.compute_network_window(limits) / limits.member_count as f64
    }

    fn compute_proportional_size(&self) -> f64 {
        MIN_NETWORK_WINDOW * (self.average_own_rate / self.network_rate.max(f64::MIN_POSITIVE)).min(1.0)
    }

    fn compute_measured_size(&self, limits: &Limits) -> f64 {
        self.own_rate * self.compute_target(limits).as_secs_f64() + INCREMENT_SHARE * self.compute_min_size(limits)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::create_limits;

    const MEMBER_COUNT: u16 = 100;
    const BUSY_DELAY_MS: u64 = 50;
    const CONGESTED_DELAY_MS: u64 = 100;

    /// A sender whose target is 1,015 ms while the network's disks are congested.
    struct Sender {
        window: SendWindow,
        limits: Limits,
        now: Duration,
        delivered_bytes: u64,
    }

    impl Sender {
        fn new() -> Self {
            let mut limits = create_limits(MEMBER_COUNT);
            limits.vote_interval = Duration::from_millis(113);
            let mut sender = Self { window: SendWindow::default(), limits, now: Duration::ZERO, delivered_bytes: 0 };
            sender.set_delays(0, 0, false);
            sender
        }

        /// Advances the time by 50 ms.
        fn set_delays(&mut self, network_delay_ms: u64, own_delay_ms: u64, has_backlog: bool) {
            let [network_delay, own_delay] =
                [network_delay_ms, own_delay_ms].map(|delay_ms| QueueDelay(Duration::from_millis(delay_ms)));
            let conditions = Conditions {
                network_delay,
                own_delay,
                idle_latency: Duration::from_millis(100),
                delivered_bytes: self.delivered_bytes,
                sync_delay: network_delay.0,
                ..Conditions::default()
            };
            self.now += Duration::from_millis(50);
            self.window.set_conditions(self.now, &self.limits, conditions, has_backlog);
        }

        fn record_delivery(&mut self, latency_ms: u64, preceding_cost: f64) {
            self.window.record_delivery(&self.limits, Duration::from_millis(latency_ms), preceding_cost, 1000.0, 0.5);
        }

        fn get_size(&self) -> f64 {
            self.window.get_size(&self.limits, Duration::ZERO)
        }
    }

    #[test]
    fn congestion_closes_the_window_before_the_first_message_and_its_end_opens_it() {
        for (network_delay_ms, own_delay_ms) in [(CONGESTED_DELAY_MS, 0), (0, CONGESTED_DELAY_MS)] {
            let mut sender = Sender::new();
            sender.set_delays(network_delay_ms, own_delay_ms, false);
            assert_eq!(sender.get_size(), MIN_NETWORK_WINDOW / f64::from(MEMBER_COUNT));
            (0..40).for_each(|_| sender.set_delays(BUSY_DELAY_MS, BUSY_DELAY_MS, true));
            assert!(sender.get_size().is_finite(), "a backlog must not enter at once");
            sender.set_delays(BUSY_DELAY_MS, BUSY_DELAY_MS, false);
            assert!(sender.get_size().is_infinite());
        }
    }

    #[test]
    fn late_message_keeps_the_window_open_while_the_network_has_no_queues() {
        for network_delay_ms in [0, BUSY_DELAY_MS] {
            let mut sender = Sender::new();
            sender.set_delays(network_delay_ms, 0, true);
            let has_spare_capacity = network_delay_ms == 0;
            let size = sender.window.get_size(&sender.limits, Duration::from_millis(2500));
            assert_eq!(size.is_infinite(), has_spare_capacity);
            sender.record_delivery(2500, 1e6);
            assert_eq!(sender.get_size().is_infinite(), has_spare_capacity);
        }
    }

    #[test]
    fn window_closes_while_the_oldest_message_is_overdue() {
        let mut sender = Sender::new();
        sender.set_delays(CONGESTED_DELAY_MS, 0, true);
        sender.record_delivery(500, 1e6);
        let sizes = [1000, 1030].map(|age_ms| sender.window.get_size(&sender.limits, Duration::from_millis(age_ms)));
        assert!(sizes[0] > 1.9e6, "sizes {sizes:?}");
        assert_eq!(sizes[1], MIN_NETWORK_WINDOW / f64::from(MEMBER_COUNT));
    }

    #[test]
    fn window_follows_what_the_network_delivers_in_the_target_latency() {
        let mut sender = Sender::new();
        sender.set_delays(CONGESTED_DELAY_MS, 0, true);
        // A slow first delivery does not raise the target.
        for (latency_ms, preceding_cost, expected_size) in [(4000, 4e6, 1e6), (500, 1e6, 2e6), (2000, 2e6, 1e6)] {
            sender.record_delivery(latency_ms, preceding_cost);
            assert!((0.95..1.05).contains(&(sender.get_size() / expected_size)), "latency_ms {latency_ms}");
        }
    }

    #[test]
    fn slow_node_in_a_fast_network_grows_its_window() {
        let mut sender = Sender::new();
        for _ in 0..8 {
            sender.set_delays(0, 200, true);
            sender.record_delivery(600, sender.get_size());
        }
        assert!(sender.get_size() > 500e3, "size {}", sender.get_size());
    }

    #[test]
    fn minimum_is_a_share_of_all_deliveries_and_a_larger_late_message_is_followed_by_a_pause() {
        let cases = [
            (CONGESTED_DELAY_MS, 1e3, 0),
            (CONGESTED_DELAY_MS, 8.2e3, 3),
            (CONGESTED_DELAY_MS, 64e3, MAX_MEAN_PAUSE.as_secs()),
            (BUSY_DELAY_MS, 64e3, 2),
            (0, 64e3, 0),
        ];
        for (network_delay_ms, cost, expected_seconds) in cases {
            let mut sender = Sender::new();
            let advance_time = |sender: &mut Sender| {
                sender.delivered_bytes += 20_000;
                sender.set_delays(network_delay_ms, 0, true);
            };
            (0..400).for_each(|_| advance_time(&mut sender));
            sender.window.record_delivery(&sender.limits, Duration::from_secs(4), 0.0, cost, 0.5);
            assert_eq!((2000.0..2050.0).contains(&sender.get_size()), network_delay_ms == CONGESTED_DELAY_MS);
            let delivered_at = sender.now;
            while sender.window.is_paused() {
                advance_time(&mut sender);
            }
            assert_eq!((sender.now - delivered_at).as_secs(), expected_seconds, "{network_delay_ms} ms, cost {cost}");
        }
    }

    #[test]
    fn late_message_causes_a_pause_only_beside_the_traffic_of_other_senders() {
        for (other_bytes, is_paused) in [(0, false), (100_000, false), (200_000, true)] {
            let mut sender = Sender::new();
            sender.set_delays(CONGESTED_DELAY_MS, 0, true);
            sender.window.record_delivery(&sender.limits, Duration::from_secs(4), 0.0, 4000.0, 0.5);
            sender.delivered_bytes += 4000 + other_bytes;
            sender.set_delays(CONGESTED_DELAY_MS, 0, true);
            assert_eq!(sender.window.is_paused(), is_paused, "other_bytes {other_bytes}");
        }
    }

    #[test]
    fn sender_without_waiting_messages_is_not_limited_by_a_slightly_late_delivery() {
        for (is_limiting, latency_ms, is_light) in [(false, 1300, true), (true, 1300, false), (false, 1500, false)] {
            let mut sender = Sender::new();
            for _ in 0..400 {
                sender.delivered_bytes += 200_000;
                sender.set_delays(CONGESTED_DELAY_MS, 0, true);
            }
            sender.window.is_limiting = is_limiting;
            sender.window.record_delivery(&sender.limits, Duration::from_millis(latency_ms), 0.0, 32e3, 0.5);
            assert_eq!((sender.get_size() > 60e3, sender.window.is_paused()), (is_light, !is_light));
        }
    }

    #[test]
    fn target_adapts_to_a_nearly_empty_network_that_stays_slow() {
        let mut sender = Sender::new();
        for _ in 0..20 {
            (0..60).for_each(|_| sender.set_delays(CONGESTED_DELAY_MS, 0, true));
            sender.record_delivery(3000, sender.get_size());
        }
        assert!(sender.get_size() > 20e3, "size {}", sender.get_size());
    }

    #[test]
    fn slow_syncs_are_no_queue() {
        let delay = QueueDelay::new(HopDelay(Duration::from_millis(600)), Duration::from_millis(200));
        assert!(!Sender::new().window.is_congestion(delay));
    }
}
