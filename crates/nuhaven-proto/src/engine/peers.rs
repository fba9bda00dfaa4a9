//! Per-member state: liveness, transfer reputation, and limits on the work that a member can cause.

use std::ops::{Index, IndexMut};
use std::time::Duration;

use super::Engine;
use super::binding::VoteStream;
use super::rate::{Bucket, Rate, Timer};
use crate::types::MemberId;

/// A member that leaves a request unanswered for this long is unresponsive.
pub const RESPONSE_TIMEOUT: Duration = Duration::from_secs(2);
pub const INITIAL_ROUND_TRIP_TIME: Duration = Duration::from_millis(150);

/// Work is measured in estimated microseconds of CPU. Members share this rate equally, and any member that has used
/// its share may draw on a pool.
const RESERVED_WORK: Rate = Rate::new(200_000.0, 20_000_000.0);
const POOLED_WORK: Rate = Rate::new(50_000.0, 50_000.0);
const MIN_WORK_BURST: f64 = 20_000.0;
const RESERVED_BYTE_BURST: f64 = (16 << 20) as f64;
/// A node catches up from its whole sample, so the pools of busy relays need not add up to more bytes per second.
const MAX_SAMPLE_POOL_RATE: f64 = 1e9;
/// The pools of a small sample add up to this many uplinks, so that several members can catch up at link speed at once.
const MIN_SAMPLE_POOL_UPLINKS: f64 = 6.0;
/// Control replies overtake payloads. The pool closes when the transport's queue exceeds what pushes add by this much.
const POOL_DELAY_MARGIN: Duration = Duration::from_millis(50);
const MAX_UPLINK_QUEUE_BYTES: f64 = (16 << 20) as f64;
/// Approximate IP, UDP and transport bytes per packet.
pub const PACKET_OVERHEAD: usize = 64;
/// The part of the uplink that is left after fragment headers, parity and retransmission.
const USABLE_UPLINK_SHARE: f64 = 0.93;
const MIN_BYTE_BURST: f64 = (256 << 10) as f64;
/// Limits reply traffic on links that are faster than the CPU can fill.
const MAX_SERVING_UPLINK: u64 = 125_000_000;

/// How a member has answered pulls.
#[derive(Default)]
pub struct Reputation {
    timeout_count: u8,
    refusal_count: u8,
    has_served: bool,
    avoided_until: Duration,
}

impl Reputation {
    pub fn is_avoided(&self, now: Duration) -> bool {
        now < self.avoided_until
    }

    pub fn is_reliable(&self) -> bool {
        self.has_served && self.timeout_count == 0
    }

    /// One timeout may be a lost packet, so avoidance starts at a second and grows to minutes.
    pub fn record_timeout(&mut self, now: Duration) {
        if !self.is_avoided(now) {
            self.avoided_until = now + Duration::from_secs(6u64.pow(self.timeout_count.into()));
            self.timeout_count = (self.timeout_count + 1).min(3);
        }
    }

    pub fn record_refusal(&mut self) {
        self.refusal_count = self.refusal_count.saturating_add(1).min(16);
    }

    pub fn record_success(&mut self) {
        *self = Self { has_served: true, refusal_count: self.refusal_count / 2, ..Self::default() };
    }
}

#[derive(Clone, Copy, Default)]
pub struct ProbeSeries {
    pub started_at: Duration,
    pub sent_count: u32,
    pub reply_count: u32,
}

#[derive(Default)]
pub struct Peer {
    pub heard_at: Option<Duration>,
    /// When the oldest request that was followed by no packet was sent.
    pub unanswered_since: Option<Duration>,
    pub probed_at: Option<Duration>,
    /// The probes since the last time at which none was outstanding.
    pub probe_series: ProbeSeries,
    pub is_periodic_probe_pending: bool,
    /// Probes sent since the last vote frame because this member's frames are missing.
    pub silent_probe_count: u8,
    pub min_round_trip_time: Option<Duration>,
    /// An estimate from replies to repeated probes, used until a round trip is timed.
    pub untimed_round_trip_time: Duration,
    /// Member of a sample in use.
    pub is_voter: bool,
    pub stream: Option<Box<VoteStream>>,
    /// The stripes in which this node has asked to become its child, as a bit set.
    pub pending_attach_stripes: u16,
    pub was_faulty_parent: bool,
    /// Until then its messages may share a name with another one that it signed.
    pub ambiguous_until: Duration,
    pub may_push_until: Duration,
    /// The virtual finish time of its last message in the push queue.
    pub push_finish_time: Duration,
    pub detach_timer: Timer,
    /// Until then this member, a root in bulk catch-up, gets no copies of injected messages.
    pub forwarding_paused_until: Duration,
    /// When this node last delivered a message of this member.
    pub delivered_at: Duration,
    /// Its last probe declined votes, so its queries do not subscribe.
    pub has_unsubscribed: bool,
    /// Kept apart, because serving headers is a cheap way for a liar to look useful.
    pub header_reputation: Reputation,
    pub payload_reputation: Reputation,
    /// Messages from this member are ignored until then, because it relayed a forgery.
    pub banned_until: Duration,
    /// Pulls that exist only because of this member's claims.
    pub claimed_pull_count: u16,
    pub failed_claims: Bucket,
    /// Payloads requested and not received, saturating.
    pub open_request_count: u8,
    pub frame_bucket: Bucket,
    work_bucket: Bucket,
    byte_bucket: Bucket,
}

impl Peer {
    pub fn is_responsive(&self, now: Duration) -> bool {
        self.unanswered_since.is_none_or(|since| now < since + RESPONSE_TIMEOUT)
    }

    pub fn round_trip_time(&self) -> Duration {
        self.min_round_trip_time.unwrap_or(INITIAL_ROUND_TRIP_TIME.max(self.untimed_round_trip_time))
    }

    pub fn record_round_trip(&mut self, sample: Duration) {
        self.min_round_trip_time = Some(self.min_round_trip_time.map_or(sample, |minimum| minimum.min(sample)));
    }

    pub fn is_avoided(&self, now: Duration) -> bool {
        self.payload_reputation.is_avoided(now) || now < self.banned_until || !self.is_responsive(now)
    }

    /// The expected time to obtain a message from this member. It never affects how votes are counted.
    pub fn get_pull_cost(&self, now: Duration) -> Duration {
        let Reputation { timeout_count, refusal_count, has_served, .. } = self.payload_reputation;
        let penalty_millis = 10_000 * u64::from(self.is_avoided(now))
            + 300 * u64::from(timeout_count + self.header_reputation.timeout_count)
            + 60 * u64::from(refusal_count)
            + 150 * u64::from(!has_served);
        self.round_trip_time() + Duration::from_millis(penalty_millis)
    }

    pub fn get_reputation(&mut self, is_header_only: bool) -> &mut Reputation {
        if is_header_only { &mut self.header_reputation } else { &mut self.payload_reputation }
    }
}

#[derive(Default)]
pub struct Peers {
    peers: Vec<Peer>,
    work_pool: Bucket,
    byte_pool: Bucket,
    /// Models the transport's send queue.
    uplink_queue: Bucket,
}

impl Peers {
    pub fn len(&self) -> usize {
        self.peers.len()
    }

    pub fn record_upload(&mut self, size: usize) {
        self.uplink_queue.add((size + PACKET_OVERHEAD) as f64, MAX_UPLINK_QUEUE_BYTES);
    }

    pub fn grow(&mut self, member_count: usize) {
        self.peers.resize_with(member_count.max(self.peers.len()), Peer::default);
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Peer> {
        self.peers.iter_mut()
    }
}

impl Index<MemberId> for Peers {
    type Output = Peer;

    fn index(&self, member: MemberId) -> &Peer {
        &self.peers[member.index()]
    }
}

impl IndexMut<MemberId> for Peers {
    fn index_mut(&mut self, member: MemberId) -> &mut Peer {
        &mut self.peers[member.index()]
    }
}

impl Engine {
    /// Charges `peer` for about `micros` of CPU. Returns false if the work must be refused.
    pub(super) fn try_charge_work(&mut self, peer: MemberId, micros: usize) -> bool {
        let member_count = self.peers.len() as f64;
        let share = Rate::new(
            RESERVED_WORK.per_second / member_count,
            (RESERVED_WORK.burst / member_count).max(MIN_WORK_BURST),
        );
        let is_allowed =
            self.peers.work_pool.try_take(self.now, POOLED_WORK, micros as f64 / self.cpu_load.get_rate_factor())
                || self.peers[peer].work_bucket.try_take(self.now, share, micros as f64);
        self.counters.refused_requests += u64::from(!is_allowed);
        is_allowed
    }

    fn get_usable_uplink(&self) -> f64 {
        self.settings.uplink_bytes_per_second as f64 * USABLE_UPLINK_SHARE
    }

    /// Returns how long the packets that this node has sent still need on its uplink.
    pub(super) fn estimate_transport_delay(&mut self) -> Duration {
        let bytes_per_second = self.get_usable_uplink();
        Duration::from_secs_f64(self.peers.uplink_queue.drain(self.now, bytes_per_second) / bytes_per_second)
    }

    /// Like [`Self::estimate_transport_delay`], including the queued pushes.
    pub(super) fn estimate_uplink_delay(&mut self) -> Duration {
        self.estimate_transport_delay() + self.get_push_queue_delay()
    }

    pub(super) fn get_push_queue_delay(&self) -> Duration {
        Duration::from_secs_f64(self.push_queue.byte_count as f64 / self.get_usable_uplink())
    }

    /// Charges `peer` for a reply of `size` bytes. A quarter of the uplink is reserved in equal shares. An eighth is
    /// pooled, up to half in a sample below 48, and most of it on a node that relays nothing.
    pub(super) fn try_charge_bytes(&mut self, peer: MemberId, size: usize) -> bool {
        let uplink = self.settings.uplink_bytes_per_second.min(MAX_SERVING_UPLINK) as f64;
        let member_count = self.peers.len() as f64;
        let share = Rate::new(uplink / 4.0 / member_count, (RESERVED_BYTE_BURST / member_count).max(MIN_BYTE_BURST));
        let cpu_factor = self.cpu_load.get_rate_factor();
        let sample_size = f64::from(self.thresholds().sample_size);
        let pooled_fraction = (MIN_SAMPLE_POOL_UPLINKS / sample_size).clamp(0.125, 0.5);
        let mut pooled = (uplink * pooled_fraction).min(MAX_SAMPLE_POOL_RATE * cpu_factor / sample_size);
        if self.relay.children.is_empty() || !self.liveness.is_network_busy {
            pooled = pooled.max(uplink * 0.75 * cpu_factor);
        }
        let is_allowed = (self.estimate_transport_delay() < self.get_max_push_transport_delay() + POOL_DELAY_MARGIN
            && self.peers.byte_pool.try_take(self.now, Rate::new(pooled, pooled / 4.0), size as f64))
            || self.peers[peer].byte_bucket.try_take(self.now, share, size as f64);
        self.counters.refused_requests += u64::from(!is_allowed);
        is_allowed
    }
}
