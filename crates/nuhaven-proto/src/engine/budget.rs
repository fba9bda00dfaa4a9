//! Quotas, windows and the fair division of the network-wide budget.
//!
//! A sender's usage is its admitted, undelivered messages plus a leaky bucket that is charged at delivery. All honest
//! nodes deliver the same messages, so they compute nearly the same usage and admit the same prefix of a chain.

use std::time::Duration;

use super::rate::{Bucket, Rate};
use crate::message::Header;
use crate::roster::{Quota, Roster};
use crate::types::{Seq, Slot};

/// A sender's window under contention, in seconds of its fair rate.
const WINDOW_SECONDS: f64 = 1.5;
/// The backlog, in seconds of the budget, up to which senders may exceed their fair rate.
const BURST_BACKLOG_SECONDS: f64 = 0.05;
/// A sender that was refused this recently has unlimited demand.
const THROTTLE_MEMORY: Duration = Duration::from_secs(1);
/// Incarnations that are not explained by a roster change or an exhausted index.
const INCARNATION_RATE: Rate = Rate::new(1.0 / 60.0, 64.0);

/// A value for messages and a value for bytes.
type Pair = [f64; 2];

#[derive(Default)]
struct Account {
    delivered: [Bucket; 2],
    pending: Pair,
    /// Admissions, decaying with a time constant of one second.
    demand: Pair,
    throttled_until: Duration,
    incarnations: Bucket,
    /// Until then, nothing after this slot in its incarnation is admitted.
    blocked_until: Duration,
    blocked_slot: Slot,
}

/// Why a message may exceed some limits.
#[derive(Clone, Copy)]
pub struct Standing {
    /// Undelivered messages before this one in its incarnation.
    pub predecessor_count: u32,
    /// An honest member has echoed it, so it is within the fair share there.
    pub is_popular: bool,
}

pub struct Admission {
    accounts: Vec<Account>,
    /// Every sender's fair rate as a multiple of its quota.
    fair_level: Pair,
    admitted_since_update: Pair,
    updated_at: Duration,
    /// Bytes of messages that are larger than their sender's whole window.
    overdraft: Bucket,
    /// All admissions, draining at the budget's rate. Bursts are admitted only while it is nearly empty.
    total: [Bucket; 2],
}

pub fn get_quota_rates(quota: &Quota) -> [Rate; 2] {
    [
        Rate::new(quota.messages_per_second.into(), quota.burst_messages.into()),
        Rate::new(quota.bytes_per_second as f64, quota.burst_bytes as f64),
    ]
}

fn get_budget(roster: &Roster) -> Pair {
    [roster.budget.messages_per_second.into(), roster.budget.bytes_per_second as f64]
}

fn get_cost(header: &Header) -> Pair {
    [1.0, header.message_size() as f64]
}

fn is_restart(header: &Header) -> bool {
    let seq = header.slot().seq;
    seq.index() == 0
        && header.prev().is_none_or(|prev| {
            prev.slot.seq.roster_version() == seq.roster_version() && prev.slot.index() < Seq::MAX_INDEX
        })
}

impl Admission {
    pub fn new() -> Self {
        let (accounts, admitted_since_update, updated_at, overdraft, total) = Default::default();
        Self { accounts, fair_level: [f64::INFINITY; 2], admitted_since_update, updated_at, overdraft, total }
    }

    pub fn grow(&mut self, member_count: usize) {
        self.accounts.resize_with(member_count.max(self.accounts.len()), Account::default);
    }

    /// Returns whether the message is within its sender's window, and records the unmet demand if it is not.
    pub fn has_room(&mut self, now: Duration, roster: &Roster, header: &Header, standing: Standing) -> bool {
        let sender = header.slot().sender.index();
        let quota = get_quota_rates(&roster.members[sender].quota);
        let account = &mut self.accounts[sender];
        // Later messages never take the room of the one that unblocks their chain.
        let pending = match standing.predecessor_count {
            0 => [0.0; 2],
            count => [account.pending[0].max(count.into()), account.pending[1]],
        };
        let has_room = (0..2).all(|unit| {
            let fair_rate = self.fair_level[unit] * quota[unit].per_second;
            let level = account.delivered[unit].drain(now, fair_rate.min(quota[unit].per_second));
            let window = if standing.is_popular { f64::INFINITY } else { fair_rate * WINDOW_SECONDS };
            level + pending[unit] < window.min(quota[unit].burst)
        });
        if !has_room {
            account.throttled_until = now + THROTTLE_MEMORY;
        }
        has_room
    }

    /// Adds the message to its sender's window if there is room. `is_fork` means that `prev` is not the sender's
    /// latest message.
    pub fn try_admit(
        &mut self,
        now: Duration,
        roster: &Roster,
        header: &Header,
        standing: Standing,
        is_fork: bool,
    ) -> bool {
        if !self.has_room(now, roster, header, standing) {
            return false;
        }
        let (sender, cost, budget) = (header.slot().sender.index(), get_cost(header), get_budget(roster));
        let (account, quota) = (&self.accounts[sender], get_quota_rates(&roster.members[sender].quota));
        let is_excess_burst = (0..2).any(|unit| {
            self.total[unit].drain(now, budget[unit]) > budget[unit] * BURST_BACKLOG_SECONDS
                && account.demand[unit] > quota[unit].per_second * self.fair_level[unit].min(1.0)
        });
        let is_blocked = now < account.blocked_until
            && (account.blocked_slot..=account.blocked_slot.with_index(Seq::MAX_INDEX)).contains(&header.slot());
        if (is_excess_burst || is_blocked) && !standing.is_popular {
            return false;
        }
        let byte_window = self.fair_level[1] * roster.members[sender].quota.bytes_per_second as f64 * WINDOW_SECONDS;
        let overdraft_rate = Rate::new(budget[1] / 4.0, budget[1] / 4.0);
        if cost[1] > byte_window && !standing.is_popular && !self.overdraft.try_take(now, overdraft_rate, cost[1]) {
            return false;
        }
        let account = &mut self.accounts[sender];
        if (is_fork || is_restart(header)) && !account.incarnations.try_take(now, INCARNATION_RATE, 1.0) {
            return false;
        }
        for (unit, cost) in cost.iter().enumerate() {
            account.demand[unit] += cost;
            self.total[unit].add(*cost, budget[unit]);
            self.admitted_since_update[unit] += cost;
        }
        self.reserve(header);
        if (0..2).any(|unit| self.admitted_since_update[unit] > budget[unit] / 8.0) {
            self.update_fair_level(now, roster);
        }
        true
    }

    /// Stops admitting, and so relaying, the descendants of a message that cannot be echoed.
    pub fn block_descendants(&mut self, slot: Slot, until: Duration) {
        let account = &mut self.accounts[slot.sender.index()];
        (account.blocked_slot, account.blocked_until) = (slot, until);
    }

    /// Adds the message to its sender's window unconditionally.
    pub fn reserve(&mut self, header: &Header) {
        self.add_pending(header, 1.0);
    }

    pub fn release(&mut self, header: &Header) {
        self.add_pending(header, -1.0);
    }

    fn add_pending(&mut self, header: &Header, sign: f64) {
        let pending = &mut self.accounts[header.slot().sender.index()].pending;
        pending.iter_mut().zip(get_cost(header)).for_each(|(pending, cost)| *pending += sign * cost);
    }

    pub fn charge_delivery(&mut self, now: Duration, roster: &Roster, header: &Header) {
        let (sender, cost) = (header.slot().sender.index(), get_cost(header));
        for (unit, quota) in get_quota_rates(&roster.members[sender].quota).into_iter().enumerate() {
            let bucket = &mut self.accounts[sender].delivered[unit];
            bucket.drain(now, self.fair_level[unit].min(1.0) * quota.per_second);
            bucket.add(cost[unit], quota.burst + cost[unit]);
        }
    }

    /// Divides the budget by weighted max-min fairness.
    pub fn update_fair_level(&mut self, now: Duration, roster: &Roster) {
        if self.admitted_since_update == [0.0; 2] && self.fair_level == [f64::INFINITY; 2] {
            return;
        }
        let decay = 1.0 / (1.0 + (now - self.updated_at).as_secs_f64());
        (self.updated_at, self.admitted_since_update) = (now, [0.0; 2]);
        for (unit, budget) in get_budget(roster).into_iter().enumerate() {
            let mut total_demand = 0.0;
            for account in &mut self.accounts {
                account.demand[unit] = if account.demand[unit] < 0.01 { 0.0 } else { account.demand[unit] * decay };
                total_demand += account.get_demand(now, unit);
            }
            self.fair_level[unit] = if total_demand <= budget {
                f64::INFINITY
            } else {
                let senders = self.accounts.iter().zip(&roster.members).filter_map(|(account, member)| {
                    let demand = account.get_demand(now, unit);
                    (demand > 0.0).then(|| (demand, get_quota_rates(&member.quota)[unit].per_second))
                });
                compute_fair_level(senders.collect(), budget)
            };
        }
    }
}

impl Account {
    fn get_demand(&self, now: Duration, unit: usize) -> f64 {
        if now < self.throttled_until { f64::INFINITY } else { self.demand[unit] }
    }
}

/// Returns the level at which the sum of `min(demand, level * weight)` over `senders` equals `budget`.
fn compute_fair_level(mut senders: Vec<(f64, f64)>, mut budget: f64) -> f64 {
    while !senders.is_empty() {
        let level = budget / senders.iter().map(|(_, weight)| weight).sum::<f64>();
        let sender_count = senders.len();
        senders.retain(|&(demand, weight)| {
            let is_satisfied = demand <= level * weight;
            budget -= if is_satisfied { demand } else { 0.0 };
            !is_satisfied
        });
        if senders.len() == sender_count {
            return level;
        }
    }
    f64::INFINITY
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn flooders_share_what_modest_senders_leave_by_weight() {
        let level = compute_fair_level(vec![(10.0, 100.0), (f64::INFINITY, 10.0), (f64::INFINITY, 20.0)], 70.0);
        assert_eq!(level, 2.0);
    }

    #[test]
    fn level_is_unlimited_when_all_demand_fits() {
        assert_eq!(compute_fair_level(vec![(10.0, 1.0), (20.0, 100.0)], 31.0), f64::INFINITY);
    }
}
