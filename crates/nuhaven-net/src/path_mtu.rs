//! Finds the largest IP packet that reaches a peer, without relying on ICMP.
//!
//! Each datagram carries an epoch number, and each report states the largest datagram that arrived in the current one.
//! If that is the largest one sent, the next epoch starts. Otherwise padded probes tell loss from a size limit.

use std::time::Duration;

use crate::Config;
use crate::liveness::MAX_CHECK_INTERVAL;
use crate::rate_limit::RateLimit;

/// The smallest packet that every IPv4 host must accept.
pub const MIN_PATH_MTU: usize = 576;
/// Jumbo frames, Ethernet, common tunnels, the IPv6 minimum, and nested tunnels.
const PROBE_SIZES: [usize; 10] = [9000, 1500, 1420, 1360, 1280, 1200, 1100, 1000, 800, MIN_PATH_MTU];
/// The MTU falls when a size has failed in this many rounds of probes.
const PROBE_ROUND_COUNT: u8 = 3;
/// Limits the searches, of about 20 KB each, that false reports can cause.
const SEARCH_BURST: u32 = 3;
const SEARCH_INTERVAL: Duration = Duration::from_secs(5);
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
    /// True if a larger MTU would have saved a datagram since the last probes for one.
    pub is_limiting: bool,
    failure_count: u8,
    search_limit: RateLimit,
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
    /// A limit above Ethernet's is the operator's statement about the paths, and is used at once.
    pub fn new(max_mtu: usize) -> Self {
        Self { mtu: if max_mtu > Config::ETHERNET_MTU { max_mtu } else { Config::MIN_MTU }, ..Self::default() }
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
                2 if !self.search_limit.try_take_token(now, SEARCH_INTERVAL, SEARCH_BURST) => {
                    self.start_epoch(now);
                    return Vec::new();
                }
                ..=PROBE_ROUND_COUNT => return list_probe_sizes(received_size, sent_size),
                _ => (self.mtu, self.confirmed_size) = (MIN_PATH_MTU, 0),
            }
            (self.raise_time, self.raise_interval) = (now + MIN_RAISE_INTERVAL, MIN_RAISE_INTERVAL);
        }
        self.mtu = received_size.clamp(self.mtu, max_mtu);
        self.is_below_minimum = received_size < MIN_PATH_MTU;
        self.confirmed_size = self.confirmed_size.max(received_size).min(self.mtu);
        self.start_epoch(now);
        if self.mtu == max_mtu || now < self.raise_time || !std::mem::take(&mut self.is_limiting) {
            return Vec::new();
        }
        // Most paths carry `max_mtu`, so the first attempt tries only that.
        let mut sizes = if self.raise_interval.is_zero() { vec![max_mtu] } else { list_probe_sizes(self.mtu, max_mtu) };
        self.raise_interval = (self.raise_interval * 2).clamp(MIN_RAISE_INTERVAL, MAX_RAISE_INTERVAL);
        self.raise_time = now + self.raise_interval;
        // The last probe lets the check succeed if all larger ones are lost.
        self.max_sent_size = MIN_PATH_MTU;
        sizes.push(MIN_PATH_MTU);
        sizes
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
