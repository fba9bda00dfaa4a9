//! Finds the largest IP packet that reaches a peer, without relying on ICMP.
//!
//! Each datagram carries an epoch number, and each report states the largest datagram that arrived in the current one.
//! If that is the largest one sent, the next epoch starts. Otherwise padded probes tell loss from a size limit.

use std::time::Duration;

use crate::liveness::MAX_CHECK_INTERVAL;

/// The smallest packet that every IPv4 host must accept.
pub const MIN_PATH_MTU: usize = 576;
/// Jumbo frames, Ethernet, common tunnels, the IPv6 minimum, and nested tunnels.
const PROBE_SIZES: [usize; 10] = [9000, 1500, 1420, 1360, 1280, 1200, 1100, 1000, 800, MIN_PATH_MTU];
/// The MTU falls when a size has failed in this many rounds of probes.
const PROBE_ROUND_COUNT: u8 = 3;
/// An epoch without a report ends after this time, so that a periodic report describes only its last two seconds.
const MAX_EPOCH_DURATION: Duration = MAX_CHECK_INTERVAL.saturating_sub(Duration::from_secs(2));
/// Larger sizes are probed this long after the MTU has fallen, and then at doubling intervals.
const MIN_RAISE_INTERVAL: Duration = Duration::from_secs(2);
const MAX_RAISE_INTERVAL: Duration = Duration::from_secs(64);

/// All sizes include the IP and UDP headers.
#[derive(Default)]
pub struct PathMtu {
    pub mtu: usize,
    pub epoch: u8,
    /// True if not even `MIN_PATH_MTU` arrives.
    pub is_below_minimum: bool,
    failure_count: u8,
    /// The largest datagram of this epoch, other than a probe.
    max_sent_size: usize,
    confirmed_size: usize,
    /// The nonce of an unanswered report request, and `max_sent_size` at that time.
    check: Option<(u32, usize)>,
    epoch_end: Duration,
    raise_time: Duration,
    raise_interval: Duration,
}

impl PathMtu {
    pub fn new(mtu: usize) -> Self {
        Self { mtu, ..Self::default() }
    }

    pub fn record_size(&mut self, size: usize) {
        self.max_sent_size = self.max_sent_size.max(size);
    }

    /// Called before unacknowledged packets are sent in datagrams of up to `size`. Returns whether the size is new.
    pub fn prepare_size(&mut self, now: Duration, size: usize) -> bool {
        if now >= self.epoch_end && self.check.is_none() && self.max_sent_size <= self.confirmed_size {
            self.start_epoch(now);
        }
        self.max_sent_size.max(size) > self.confirmed_size.max(MIN_PATH_MTU - 1)
    }

    pub fn record_request(&mut self, nonce: u32) {
        if self.max_sent_size >= MIN_PATH_MTU {
            self.check.get_or_insert((nonce, self.max_sent_size));
        }
    }

    /// Returns the sizes of the probes to send, in descending order. `max_mtu` is the configured limit.
    pub fn handle_report(
        &mut self,
        now: Duration,
        request_nonce: u32,
        received_size: usize,
        max_mtu: usize,
    ) -> Vec<usize> {
        let Some((_, sent_size)) = self.check.take_if(|(nonce, _)| *nonce <= request_nonce) else { return Vec::new() };
        if received_size < sent_size {
            self.failure_count += 1;
            match self.failure_count {
                // Most failures are random losses, which one probe settles.
                1 => return vec![sent_size],
                ..=PROBE_ROUND_COUNT => return list_probe_sizes(received_size, sent_size),
                _ => (self.mtu, self.confirmed_size) = (MIN_PATH_MTU, 0),
            }
            (self.raise_time, self.raise_interval) = (now + MIN_RAISE_INTERVAL, MIN_RAISE_INTERVAL);
        }
        self.mtu = received_size.clamp(self.mtu, max_mtu);
        self.is_below_minimum = received_size < MIN_PATH_MTU;
        self.confirmed_size = self.confirmed_size.max(received_size).min(self.mtu);
        self.start_epoch(now);
        if self.mtu == max_mtu || sent_size < self.mtu || now < self.raise_time {
            return Vec::new();
        }
        self.raise_interval = MAX_RAISE_INTERVAL.min(self.raise_interval * 2);
        self.raise_time = now + self.raise_interval;
        // The probes start at the present MTU, so that their report can confirm it.
        self.max_sent_size = self.mtu;
        [list_probe_sizes(self.mtu, max_mtu), vec![self.mtu]].concat()
    }

    fn start_epoch(&mut self, now: Duration) {
        (self.epoch, self.epoch_end) = (self.epoch.wrapping_add(1), now + MAX_EPOCH_DURATION);
        (self.max_sent_size, self.failure_count) = (0, 0);
    }
}

/// Returns `max_size` and the members of `PROBE_SIZES` between the two sizes.
fn list_probe_sizes(received_size: usize, max_size: usize) -> Vec<usize> {
    let sizes = PROBE_SIZES.into_iter().filter(|size| (received_size + 1..max_size).contains(size));
    std::iter::once(max_size).chain(sizes).collect()
}
