//! Per-member state: liveness, transfer reputation, and limits on the work that a member can cause.

use std::ops::{Index, IndexMut};
use std::time::Duration;

use super::Engine;
use super::binding::VoteStream;
use super::rate::{Bucket, Rate};
use crate::types::MemberId;

/// A member that leaves a request unanswered for this long is unresponsive.
pub const RESPONSE_TIMEOUT: Duration = Duration::from_secs(2);
const INITIAL_ROUND_TRIP_TIME: Duration = Duration::from_millis(150);

/// Work is measured in estimated microseconds of CPU. Members share this rate equally, and any member that has used
/// its share may draw on a pool.
const RESERVED_WORK: Rate = Rate::new(200_000.0, 20_000_000.0);
const POOLED_WORK: Rate = Rate::new(50_000.0, 50_000.0);
const MIN_WORK_BURST: f64 = 20_000.0;
const RESERVED_BYTE_BURST: f64 = (128 << 20) as f64;
const MIN_BYTE_BURST: f64 = (256 << 10) as f64;
/// Limits reply traffic on links that are faster than the CPU can fill.
const MAX_SERVING_UPLINK: u64 = 125_000_000;

#[derive(Default)]
pub struct Peer {
    pub heard_at: Option<Duration>,
    /// When the oldest request that was followed by no packet was sent.
    pub unanswered_since: Option<Duration>,
    pub probed_at: Option<Duration>,
    pub is_probe_timed: bool,
    pub is_periodic_probe_pending: bool,
    /// Probes sent since the last vote frame because this member's frames are missing.
    pub silent_probe_count: u8,
    pub min_round_trip_time: Option<Duration>,
    /// Member of a sample in use.
    pub is_voter: bool,
    pub stream: Option<Box<VoteStream>>,
    pub is_attach_pending: bool,
    /// Its last probe declined votes, so its queries do not subscribe.
    pub has_unsubscribed: bool,
    /// Consecutive pull timeouts, and the time until which this member is avoided for them.
    pub failure_count: u8,
    pub avoided_until: Duration,
    pub has_served: bool,
    /// Messages from this member are ignored until then, because it relayed a forgery.
    pub banned_until: Duration,
    /// Pulls that exist only because of this member's claims.
    pub claimed_pull_count: u16,
    pub relay: super::coding::RelayRecord,
    pub frame_bucket: Bucket,
    work_bucket: Bucket,
    byte_bucket: Bucket,
}

impl Peer {
    pub fn is_responsive(&self, now: Duration) -> bool {
        self.unanswered_since.is_none_or(|since| now < since + RESPONSE_TIMEOUT)
    }

    pub fn round_trip_time(&self) -> Duration {
        self.min_round_trip_time.unwrap_or(INITIAL_ROUND_TRIP_TIME)
    }

    pub fn record_round_trip(&mut self, sample: Duration) {
        self.min_round_trip_time = Some(self.min_round_trip_time.map_or(sample, |minimum| minimum.min(sample)));
    }

    pub fn is_avoided(&self, now: Duration) -> bool {
        now < self.avoided_until.max(self.banned_until) || !self.is_responsive(now)
    }

    /// The expected time to obtain a message from this member. It never affects how votes are counted.
    pub fn get_pull_cost(&self, now: Duration) -> Duration {
        let penalty_millis = match (self.is_avoided(now), self.has_served) {
            (true, _) => 10_000 * (1 + u64::from(self.failure_count)),
            (false, false) => 200,
            (false, true) => 0,
        };
        self.round_trip_time() + Duration::from_millis(penalty_millis)
    }

    pub fn record_pull_timeout(&mut self, now: Duration) {
        if now >= self.avoided_until {
            self.failure_count = (self.failure_count + 1).min(4);
            self.avoided_until = now + Duration::from_secs(20 << self.failure_count);
        }
    }

    pub fn record_pull_success(&mut self) {
        (self.has_served, self.failure_count, self.avoided_until) = (true, 0, Duration::ZERO);
    }
}

#[derive(Default)]
pub struct Peers {
    peers: Vec<Peer>,
    work_pool: Bucket,
    byte_pool: Bucket,
}

impl Peers {
    pub fn len(&self) -> usize {
        self.peers.len()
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
        let is_allowed = self.peers.work_pool.try_take(self.now, POOLED_WORK, micros as f64)
            || self.peers[peer].work_bucket.try_take(self.now, share, micros as f64);
        self.counters.refused_requests += u64::from(!is_allowed);
        is_allowed
    }

    /// Charges `peer` for a reply of `size` bytes. Half of the uplink is reserved in equal shares, and an eighth is
    /// pooled (half on a node without children).
    pub(super) fn try_charge_bytes(&mut self, peer: MemberId, size: usize) -> bool {
        let uplink = self.settings.uplink_bytes_per_second.min(MAX_SERVING_UPLINK) as f64;
        let member_count = self.peers.len() as f64;
        let share = Rate::new(uplink / 2.0 / member_count, (RESERVED_BYTE_BURST / member_count).max(MIN_BYTE_BURST));
        let pooled = uplink / if self.relay.children.is_empty() { 2.0 } else { 8.0 };
        let is_allowed = self.peers.byte_pool.try_take(self.now, Rate::new(pooled, pooled / 4.0), size as f64)
            || self.peers[peer].byte_bucket.try_take(self.now, share, size as f64);
        self.counters.refused_requests += u64::from(!is_allowed);
        is_allowed
    }
}
