//! Link emulation below the transport: delay, jitter, loss, bandwidth and partitions.
//!
//! The sending process applies its uplink limit. The receiving process applies everything else, so datagrams in
//! flight survive a crash of their sender. Loss is drawn per datagram, and jitter per segmentation-offload batch.
//! A delay starts at the kernel's receive time, so a node that sleeps or waits for a CPU does not lengthen its paths.

use std::collections::{BTreeMap, BTreeSet, HashSet, VecDeque};
use std::net::SocketAddr;
use std::os::fd::BorrowedFd;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use nuhaven_net::{Datagrams, Socket};
use nuhaven_proto::types::MemberId;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

pub const SITE_COUNT: usize = 8;
/// One-way delay between adjacent sites.
const SITE_DELAY: Duration = Duration::from_millis(10);
/// Largest random extra delay, as a fraction of the path's delay.
const JITTER_FRACTION: f64 = 0.1;
/// A link's queue holds this much transmission time, and at least `MIN_QUEUE_BYTES`.
const QUEUE_DURATION: Duration = Duration::from_millis(100);
const MIN_QUEUE_BYTES: usize = 128 << 10;
/// The datagrams of a long segmented send. Path MTU probes, and repairs at a small window, have fewer.
const MIN_LONG_SEND_COUNT: usize = 8;
/// Deadlines are rounded up to this resolution, so that one wake-up serves many datagrams.
const TIMER_RESOLUTION: Duration = Duration::from_millis(1);

/// One node's access link. A path's one-way delay is both access delays plus 10 ms per site of distance.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct LinkProfile {
    pub site: u8,
    pub access_delay: Duration,
    /// Probability that a datagram to this node is lost.
    pub loss_probability: f64,
    pub uplink_bytes_per_second: Option<u64>,
    pub downlink_bytes_per_second: Option<u64>,
}

impl LinkProfile {
    pub const LAN: Self = Self {
        site: 0,
        access_delay: Duration::ZERO,
        loss_probability: 0.0,
        uplink_bytes_per_second: None,
        downlink_bytes_per_second: None,
    };

    /// Site `node_index % 8`, round trips of 20 to 160 ms, 0.5% loss and 200 Mbit/s each way.
    pub fn new_wan(node_index: usize) -> Self {
        let site = (node_index % SITE_COUNT) as u8;
        Self { site, access_delay: Duration::from_millis(5), loss_probability: 0.005, ..Self::LAN }
            .with_mbit(200.0, 200.0)
    }

    /// Like [`Self::new_wan`], with 20/3 Mbit/s and a round trip of 650 ms within the site.
    pub fn new_satellite(node_index: usize) -> Self {
        Self { access_delay: Duration::from_millis(320), ..Self::new_wan(node_index) }.with_mbit(20.0, 3.0)
    }

    pub fn with_mbit(self, downlink_mbit: f64, uplink_mbit: f64) -> Self {
        Self {
            downlink_bytes_per_second: Some((downlink_mbit * 125_000.0) as u64),
            uplink_bytes_per_second: Some((uplink_mbit * 125_000.0) as u64),
            ..self
        }
    }

    /// One-way delay to `other`, without jitter.
    pub fn get_delay(&self, other: &Self) -> Duration {
        self.access_delay + other.access_delay + SITE_DELAY * u32::from(self.site.abs_diff(other.site))
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EmulationConfig {
    pub own_id: MemberId,
    /// May be the same at all nodes: it is combined with `own_id`.
    pub seed: u64,
    /// Address and link of every node, indexed by [`MemberId`]. Other addresses are treated as this node's site.
    pub links: Vec<(SocketAddr, LinkProfile)>,
    /// Members that no partition affects.
    pub members_on_all_sides: HashSet<MemberId>,
}

/// Changes an [`EmulatedSocket`] from any thread. Changes apply at the socket's next operation.
#[derive(Clone, Debug, Default)]
pub struct EmulationControl(Arc<Mutex<ControlState>>);

#[derive(Debug, Default)]
struct ControlState {
    partition: BTreeSet<MemberId>,
    read_limit: Option<u64>,
    max_sent_size: Option<usize>,
    raw_datagrams: Vec<(SocketAddr, Vec<u8>)>,
    capture_limit: usize,
    captured: Vec<(SocketAddr, Vec<u8>)>,
}

impl EmulationControl {
    /// Drops traffic between `members` and all other nodes, in both directions. An empty set heals the partition.
    pub fn set_partition(&self, members: impl IntoIterator<Item = MemberId>) {
        self.lock_state().partition = members.into_iter().collect();
    }

    /// Overrides the downlink rate, like a process that reads its socket slowly.
    pub fn set_read_limit(&self, bytes_per_second: Option<u64>) {
        self.lock_state().read_limit = bytes_per_second;
    }

    /// Drops the endpoint's datagrams that are larger than `size`, except for the first of each long segmented send.
    pub fn set_max_sent_size(&self, size: usize) {
        self.lock_state().max_sent_size = Some(size);
    }

    /// Sends `bytes` as one datagram from the node's own port and over its uplink, at the next flush.
    pub fn send_raw(&self, address: SocketAddr, bytes: Vec<u8>) {
        self.lock_state().raw_datagrams.push((address, bytes));
    }

    /// Records the endpoint's outgoing datagrams while fewer than `datagram_count` are held.
    pub fn set_capture_limit(&self, datagram_count: usize) {
        self.lock_state().capture_limit = datagram_count;
    }

    /// Returns the recorded datagrams and their destinations, for replay with [`Self::send_raw`].
    pub fn take_captured(&self) -> Vec<(SocketAddr, Vec<u8>)> {
        std::mem::take(&mut self.lock_state().captured)
    }

    fn lock_state(&self) -> MutexGuard<'_, ControlState> {
        self.0.lock().expect("no thread panics while it holds the emulation state")
    }
}

/// A [`Socket`] behind an emulated link.
pub struct EmulatedSocket {
    inner: Box<dyn Socket>,
    control: EmulationControl,
    profile: LinkProfile,
    paths: Paths,
    random: ChaCha8Rng,
    uplink: Bottleneck,
    downlink: Bottleneck,
    outgoing: VecDeque<(Duration, DelayedDatagrams)>,
    /// Keyed by release time and `arrival_count`.
    incoming: BTreeMap<(Duration, u64), DelayedDatagrams>,
    arrival_count: u64,
    /// When the kernel received the last datagram that was read.
    received_at: Duration,
}

impl EmulatedSocket {
    /// Panics if `config.links` has no entry for `config.own_id`.
    pub fn new(inner: Box<dyn Socket>, config: &EmulationConfig, control: EmulationControl) -> Self {
        let profile = config.links[config.own_id.index()].1;
        let by_address = (0..).map(MemberId).zip(&config.links);
        let by_address = by_address.map(|(id, (address, link))| (*address, (id, profile.get_delay(link)))).collect();
        Self {
            inner,
            control,
            profile,
            paths: Paths {
                own_id: config.own_id,
                by_address,
                partition: BTreeSet::new(),
                members_on_all_sides: config.members_on_all_sides.clone(),
            },
            random: ChaCha8Rng::seed_from_u64(config.seed ^ u64::from(config.own_id.0) << 48),
            uplink: Bottleneck::default(),
            downlink: Bottleneck::default(),
            outgoing: VecDeque::new(),
            incoming: BTreeMap::new(),
            arrival_count: 0,
            received_at: Duration::ZERO,
        }
    }

    fn send_over_uplink(&mut self, now: Duration, batch: &[Datagrams<'_>]) {
        self.send_due(now);
        let rate = self.profile.uplink_bytes_per_second;
        let mut immediate = Vec::with_capacity(batch.len());
        for datagrams in batch.iter().filter(|datagrams| !self.paths.is_partitioned(datagrams.address)) {
            let Some((release_time, datagrams)) = self.uplink.admit_datagrams(now, rate, *datagrams) else { continue };
            if release_time <= now + TIMER_RESOLUTION {
                immediate.push(datagrams);
            } else {
                self.outgoing.push_back((release_time, DelayedDatagrams::copy_filtered(datagrams, || true)));
            }
        }
        self.inner.send(now, &immediate);
    }

    fn send_due(&mut self, now: Duration) {
        let due = self.outgoing.iter().take_while(|(release_time, _)| *release_time <= now + TIMER_RESOLUTION);
        let batch: Vec<_> = due.map(|(_, delayed)| delayed.as_datagrams()).collect();
        self.inner.send(now, &batch);
        self.outgoing.drain(..batch.len());
    }
}

impl Socket for EmulatedSocket {
    fn send(&mut self, now: Duration, batch: &[Datagrams<'_>]) {
        let mut state = self.control.lock_state();
        self.paths.partition.clone_from(&state.partition);
        let capture_count = state.capture_limit.saturating_sub(state.captured.len());
        let copies =
            batch.iter().flat_map(|datagrams| datagrams.iter().map(|bytes| (datagrams.address, bytes.to_vec())));
        state.captured.extend(copies.take(capture_count));
        let max_sent_size = state.max_sent_size;
        drop(state);
        let Some(max_size) = max_sent_size else { return self.send_over_uplink(now, batch) };
        let mut singles = Vec::new();
        for all in batch {
            let passed_count = usize::from(all.iter().len() >= MIN_LONG_SEND_COUNT);
            let small = all.iter().skip(passed_count).filter(|bytes| bytes.len() <= max_size);
            let kept = all.iter().take(passed_count).chain(small);
            singles.extend(kept.map(|bytes| Datagrams { bytes, ..*all }));
        }
        self.send_over_uplink(now, &singles);
    }

    fn receive(&mut self, now: Duration, handler: &mut dyn FnMut(&[Datagrams<'_>])) -> bool {
        let state = self.control.lock_state();
        self.paths.partition.clone_from(&state.partition);
        let rate = state.read_limit.or(self.profile.downlink_bytes_per_second);
        drop(state);
        let loss_probability = self.profile.loss_probability;
        let mut handle_datagrams = |datagrams: Datagrams<'_>, received_at: Duration| {
            if self.paths.is_partitioned(datagrams.address) {
                return;
            }
            let Some((arrival_time, datagrams)) = self.downlink.admit_datagrams(received_at, rate, datagrams) else {
                return;
            };
            let path = self.paths.by_address.get(&datagrams.address);
            let delay = path.map_or(self.profile.access_delay * 2, |(_, delay)| *delay);
            if arrival_time + delay == received_at && loss_probability == 0.0 {
                return handler(&[datagrams]);
            }
            let release_time = arrival_time + delay.mul_f64(1.0 + JITTER_FRACTION * self.random.random::<f64>());
            let delayed = DelayedDatagrams::copy_filtered(datagrams, || !self.random.random_bool(loss_probability));
            self.arrival_count += 1;
            self.incoming.insert((release_time, self.arrival_count), delayed);
        };
        let has_more = self.inner.receive(now, &mut |batch| {
            for datagrams in batch {
                self.received_at = self.received_at.max(datagrams.arrival_time.unwrap_or(now));
                handle_datagrams(*datagrams, self.received_at);
            }
        });
        let due: Vec<_> = self.incoming.extract_if(..=(now, self.arrival_count), |_, _| true).collect();
        handler(
            &due.iter()
                .map(|((time, _), delayed)| Datagrams { arrival_time: Some(*time), ..delayed.as_datagrams() })
                .collect::<Vec<_>>(),
        );
        has_more
    }

    fn local_address(&self) -> SocketAddr {
        self.inner.local_address()
    }

    fn is_unroutable(&self, now: Duration, address: SocketAddr) -> bool {
        self.inner.is_unroutable(now, address)
    }

    fn receive_buffer_size(&self) -> usize {
        self.inner.receive_buffer_size()
    }

    fn readable_fd(&self) -> Option<BorrowedFd<'_>> {
        self.inner.readable_fd()
    }

    fn flush(&mut self, now: Duration) {
        let raw_datagrams = std::mem::take(&mut self.control.lock_state().raw_datagrams);
        let batch: Vec<_> =
            raw_datagrams.iter().map(|(address, bytes)| Datagrams::from_single(*address, bytes)).collect();
        self.send_over_uplink(now, &batch);
    }

    fn has_unsent_datagrams(&self) -> bool {
        !self.outgoing.is_empty()
    }

    fn next_deadline(&self) -> Option<Duration> {
        let incoming = self.incoming.keys().next().map(|(release_time, _)| *release_time);
        let deadline =
            incoming.into_iter().chain(self.outgoing.front().map(|(release_time, _)| *release_time)).min()?;
        Some(Duration::from_nanos_u128(deadline.as_nanos().next_multiple_of(TIMER_RESOLUTION.as_nanos())))
    }
}

struct Paths {
    own_id: MemberId,
    /// Member id and one-way delay.
    by_address: foldhash::HashMap<SocketAddr, (MemberId, Duration)>,
    /// A copy of the control's set, so that no lock is held while the receive handler runs.
    partition: BTreeSet<MemberId>,
    members_on_all_sides: HashSet<MemberId>,
}

impl Paths {
    fn is_partitioned(&self, address: SocketAddr) -> bool {
        !self.partition.is_empty()
            && self.partition.contains(&self.own_id)
                != self.by_address.get(&address).is_some_and(|(id, _)| self.partition.contains(id))
            && !self.members_on_all_sides.contains(&self.own_id)
            && !self.by_address.get(&address).is_some_and(|(id, _)| self.members_on_all_sides.contains(id))
    }
}

/// A rate-limited link with a tail-drop queue.
#[derive(Default)]
struct Bottleneck {
    queued_bytes: f64,
    updated_at: Duration,
}

impl Bottleneck {
    /// Returns the prefix of `datagrams` that fits in the queue, and the time at which its transmission ends.
    fn admit_datagrams<'a>(
        &mut self,
        now: Duration,
        bytes_per_second: Option<u64>,
        mut datagrams: Datagrams<'a>,
    ) -> Option<(Duration, Datagrams<'a>)> {
        let Some(rate) = bytes_per_second.map(|rate| rate.max(1) as f64) else { return Some((now, datagrams)) };
        self.queued_bytes = (self.queued_bytes - now.saturating_sub(self.updated_at).as_secs_f64() * rate).max(0.0);
        self.updated_at = now;
        let free_bytes =
            ((QUEUE_DURATION.as_secs_f64() * rate).max(MIN_QUEUE_BYTES as f64) - self.queued_bytes) as usize;
        if datagrams.bytes.len() > free_bytes {
            datagrams.bytes = &datagrams.bytes[..free_bytes - free_bytes % datagrams.segment_size];
        }
        if datagrams.bytes.is_empty() {
            return None;
        }
        self.queued_bytes += datagrams.wire_size() as f64;
        Some((now + Duration::from_secs_f64(self.queued_bytes / rate), datagrams))
    }
}

struct DelayedDatagrams {
    metadata: Datagrams<'static>,
    bytes: Vec<u8>,
}

impl DelayedDatagrams {
    fn copy_filtered(datagrams: Datagrams<'_>, mut should_keep: impl FnMut() -> bool) -> Self {
        let mut bytes = Vec::with_capacity(datagrams.bytes.len());
        datagrams.iter().filter(|_| should_keep()).for_each(|segment| bytes.extend_from_slice(segment));
        let Datagrams { address, segment_size, local_ip, arrival_time, .. } = datagrams;
        Self { metadata: Datagrams { address, bytes: &[], segment_size, local_ip, arrival_time }, bytes }
    }

    fn as_datagrams(&self) -> Datagrams<'_> {
        Datagrams { bytes: &self.bytes, ..self.metadata }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A socket that receives what it sends, as if from the destination.
    #[derive(Default)]
    struct EchoSocket(Vec<DelayedDatagrams>);

    impl Socket for EchoSocket {
        fn send(&mut self, _now: Duration, batch: &[Datagrams<'_>]) {
            self.0.extend(batch.iter().map(|datagrams| DelayedDatagrams::copy_filtered(*datagrams, || true)));
        }

        fn receive(&mut self, _now: Duration, handler: &mut dyn FnMut(&[Datagrams<'_>])) -> bool {
            self.0.drain(..).for_each(|delayed| handler(&[delayed.as_datagrams()]));
            false
        }

        fn local_address(&self) -> SocketAddr {
            ([127, 0, 0, 1], 1).into()
        }

        fn readable_fd(&self) -> Option<BorrowedFd<'_>> {
            None
        }
    }

    /// Sends 10 MB/s for 2 s in datagrams of 1,000 wire bytes. Returns the delays, in ms, of those that arrive in 3 s.
    fn measure_delays(profiles: [LinkProfile; 2], control: &EmulationControl) -> Vec<u32> {
        let addresses = [1, 2].map(|port| SocketAddr::from(([127, 0, 0, 1], port)));
        let config = EmulationConfig {
            own_id: MemberId(0),
            seed: 0,
            links: addresses.into_iter().zip(profiles).collect(),
            members_on_all_sides: HashSet::new(),
        };
        let mut socket = EmulatedSocket::new(Box::new(EchoSocket::default()), &config, control.clone());
        let mut delays = Vec::new();
        for millis in 0..3000u32 {
            let now = Duration::from_millis(millis.into());
            if millis < 2000 {
                let bytes = millis.to_le_bytes().repeat(2430);
                socket.send(now, &[Datagrams { segment_size: 972, ..Datagrams::from_single(addresses[1], &bytes) }]);
            }
            socket.flush(now);
            socket.receive(now, &mut |batch| {
                let datagrams = batch.iter().flat_map(Datagrams::iter);
                delays.extend(datagrams.map(|bytes| millis - u32::from_le_bytes(*bytes.first_chunk().unwrap())));
            });
        }
        delays.sort();
        delays
    }

    #[test]
    fn wan_applies_site_delay_jitter_and_loss() {
        let delays = measure_delays([0, 7].map(LinkProfile::new_wan), &EmulationControl::default());
        assert_eq!((delays[0], delays[delays.len() - 1]), (81, 89));
        assert!((70..130).contains(&(20_000 - delays.len())), "{} arrived", delays.len());
    }

    #[test]
    fn satellite_uplink_limits_the_rate_and_the_queue() {
        let delays =
            measure_delays([LinkProfile::new_satellite(0), LinkProfile::new_wan(0)], &EmulationControl::default());
        assert!(delays.len().abs_diff(2 * 375 + MIN_QUEUE_BYTES / 1000) < 15, "{} arrived", delays.len());
        assert!(delays.iter().all(|delay| (325..720).contains(delay)));
    }

    #[test]
    fn control_partitions_limits_reads_and_replays() {
        let control = EmulationControl::default();
        let count_arrivals = || measure_delays([LinkProfile::LAN; 2], &control).len();
        for (partition, expected) in [(&[0][..], 0), (&[1], 0), (&[0, 1], 20_000), (&[], 20_000)] {
            control.set_partition(partition.iter().copied().map(MemberId));
            assert_eq!(count_arrivals(), expected, "partition {partition:?}");
        }
        control.set_capture_limit(5);
        control.set_read_limit(Some(1100));
        assert_eq!(count_arrivals(), 0, "a batch arrives when its last byte is read");
        control.set_read_limit(None);
        control.take_captured().into_iter().for_each(|(address, bytes)| control.send_raw(address, bytes));
        assert_eq!(count_arrivals(), 20_005);
    }
}
