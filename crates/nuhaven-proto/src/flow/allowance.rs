//! Bounds the work and the replies that a peer can cause. Work is counted as the bytes that take as long to send.

use std::time::Duration;

use super::{Bucket, Rate};
use crate::config::Limits;
use crate::member_table::MemberTable;
use crate::roster::Role;
use crate::types::MemberId;

/// Divided among the members by their roles' weights.
const RESERVED_RATE: f64 = 2.5e6;
const RESERVED_BURST: f64 = 128e3;
/// For members that have used their reserved share.
const POOL_RATE: Rate = Rate::new(1.5e6, 4e6);
/// Observers have a pool of their own, so that they cannot use up that of the voters.
const OBSERVER_POOL_RATE: Rate = Rate::new(POOL_RATE.per_second / 5.0, POOL_RATE.burst / 5.0);
/// The most that one message adds to an honest voter's frames, and the size of frames without votes per second.
const FRAME_BYTES_PER_MESSAGE: f64 = 16.0;
const FRAME_OVERHEAD_RATE: f64 = 100e3;

#[derive(Default)]
pub struct Allowances {
    reserved: MemberTable<Bucket>,
    pool: Bucket,
    observer_pool: Bucket,
    frames: MemberTable<Bucket>,
    refusals: MemberTable<Bucket>,
}

impl Allowances {
    pub const PACKET_COST: usize = 400;
    pub const LOOKUP_COST: usize = 60;
    pub const SIGNATURE_COST: usize = 20_000;

    /// Charges `cost` unless the peer's share and the pool are both used up.
    pub fn try_charge(&mut self, now: Duration, limits: &Limits, peer: MemberId, role: Role, cost: usize) -> bool {
        let rate = Rate::new(RESERVED_RATE * limits.role_weights.get_share(role), RESERVED_BURST);
        let (pool, pool_rate) = match role {
            Role::Voter => (&mut self.pool, POOL_RATE),
            Role::Observer => (&mut self.observer_pool, OBSERVER_POOL_RATE),
        };
        self.reserved[peer].try_take(now, rate, cost as f64) || pool.try_take(now, pool_rate, cost as f64)
    }

    /// Returns whether a frame is within what an honest voter sends at the full budget.
    pub fn try_charge_frame(&mut self, now: Duration, limits: &Limits, voter: MemberId, size: usize) -> bool {
        try_charge_packet(&mut self.frames[voter], now, limits, size)
    }

    /// Refusals of pulls have the same limit. This node causes the honest ones, so they must not use up another allowance.
    pub fn try_charge_refusals(&mut self, now: Duration, limits: &Limits, peer: MemberId, size: usize) -> bool {
        try_charge_packet(&mut self.refusals[peer], now, limits, size)
    }
}

fn try_charge_packet(bucket: &mut Bucket, now: Duration, limits: &Limits, size: usize) -> bool {
    let per_second = FRAME_OVERHEAD_RATE + FRAME_BYTES_PER_MESSAGE * limits.budget_rate / limits.get_cost(0);
    bucket.try_take(now, Rate::new(per_second, per_second), (size + 64) as f64)
}
