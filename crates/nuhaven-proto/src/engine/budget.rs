//! Quotas, windows and the fair division of the network-wide budget.
//!
//! A sender's usage is its admitted, undelivered messages plus a leaky bucket that is charged at delivery. All honest
//! nodes deliver the same messages, so they compute nearly the same usage and admit the same prefix of a chain.
//! While the network is contended, a sender is also held to its fair rate, which is at most its quota's rate.

use std::time::Duration;

use super::cache::ENTRY_OVERHEAD;
use super::rate::{Bucket, Rate};
use crate::message::Header;
use crate::roster::{Quota, Roster};
use crate::types::{MemberId, Seq};

/// The network is contended while admissions are this many seconds of the budget ahead of this share of it. Bursts
/// need the remainder, because they do not spread evenly over the stripes.
const CONTENTION_SECONDS: f64 = 0.1;
const UNCONTENDED_SHARE: f64 = 0.5;
/// The share of the budget for messages that are larger than one second of their sender's fair rate.
const OVERDRAFT_SHARE: f64 = 0.1;
/// A sender that was refused this recently has unlimited demand.
const THROTTLE_MEMORY: Duration = Duration::from_secs(1);
/// Incarnations that are not explained by a roster change or an exhausted index.
const INCARNATION_RATE: Rate = Rate::new(1.0 / 60.0, 64.0);
/// Those that open while another incarnation of their sender is undelivered. A sender can give each stripe other forks,
/// which multiplies its quota, and every node pulls the headers of all that are echoed.
const CONCURRENT_INCARNATION_RATE: Rate = Rate::new(0.2, 2.0);
/// While the network is contended, a message may have two undelivered predecessors plus this time of its sender's rate.
/// A relay sees the other stripes late, so its own admissions alone would allow that rate in every stripe.
const CONTENDED_WINDOW_SECONDS: f64 = 4.0;
/// A sender is heavy above this share of its fair rate.
const HEAVY_SHARE: f64 = 0.5;

/// Every incarnation is remembered forever, so its rate falls with the square of a sender's count divided by this.
const INCARNATION_COUNT_SCALE: f64 = 64.0;
/// While the entries of admitted messages take more memory than this, each window is [`WINDOW_SECONDS`] of the quota.
const MAX_PENDING_MEMORY: f64 = (16 << 20) as f64;
const WINDOW_SECONDS: f64 = 1.5;
/// That window holds fewer messages if their entries are larger than this, which is one with six links.
const WINDOW_ENTRY_SIZE: f64 = 1536.0;
/// Above [`MAX_PENDING_MEMORY`], a sender's limit of admitted messages that open an incarnation.
const MAX_PENDING_INCARNATIONS: f64 = 2.0;

/// Undelivered messages are exempt from retention. While the admitted ones exceed `retention_bytes` divided by this,
/// each sender's window is its quota's share of that size, which bounds the total to twice that size.
const RETENTION_DIVISOR: u64 = 8;
/// Several seconds of the default budget, so that a share exceeds what its sender's fair rate keeps in flight.
const MIN_PENDING_BYTE_LIMIT: u64 = 64 << 20;

/// A value for messages and a value for bytes.
type Pair = [f64; 2];

#[derive(Default)]
struct Account {
    delivered: [Bucket; 2],
    pending: Pair,
    pending_memory: f64,
    pending_incarnation_count: f64,
    /// Admissions, decaying with a time constant of one second.
    demand: Pair,
    throttled_until: Duration,
    /// Admissions, draining at [`Standing::quota_factor`] of the quota.
    admitted: [Bucket; 2],
    incarnations: Bucket,
    concurrent_incarnations: Bucket,
}

/// What raises or lowers the limits of a message.
#[derive(Clone, Copy)]
pub struct Standing {
    /// Undelivered messages before this one in its incarnation.
    pub predecessor_count: u32,
    /// An honest member has echoed it, so it is within the fair share there.
    pub is_popular: bool,
    /// The incarnations that the sender has delivered from.
    pub incarnation_count: u32,
    /// The share of its quota that a sender may sustain while the network is contended. Below 1 while CPU time or
    /// uplink capacity is short.
    pub quota_factor: f64,
}

pub struct Admission {
    accounts: Vec<Account>,
    /// Every sender's fair rate as a multiple of its quota.
    fair_level: Pair,
    admitted_since_update: Pair,
    updated_at: Duration,
    /// Bytes of messages that are larger than one second of their sender's fair rate.
    overdraft: Bucket,
    /// All admissions, draining at [`UNCONTENDED_SHARE`] of the budget.
    total: [Bucket; 2],
    pending_memory: f64,
    pending_bytes: f64,
    pending_byte_limit: f64,
    /// The time in which all quotas together reach `pending_byte_limit`.
    pending_share_seconds: f64,
}

pub fn get_quota_rates(quota: &Quota) -> [Rate; 2] {
    [
        Rate::new(quota.messages_per_second.into(), quota.burst_messages.into()),
        Rate::new(quota.bytes_per_second as f64, quota.burst_bytes as f64),
    ]
}

pub fn sum_quota_byte_rates(roster: &Roster) -> f64 {
    roster.active_ids().map(|id| roster.members[id.index()].quota.bytes_per_second as f64).sum()
}

fn get_budget(roster: &Roster) -> Pair {
    [roster.budget.messages_per_second.into(), roster.budget.bytes_per_second as f64]
}

fn get_cost(header: &Header) -> Pair {
    [1.0, header.message_size() as f64]
}

fn get_incarnation_rate(incarnation_count: u32) -> Rate {
    let divisor = 1.0 + (f64::from(incarnation_count) / INCARNATION_COUNT_SCALE).powi(2);
    Rate::new(INCARNATION_RATE.per_second / divisor, INCARNATION_RATE.burst)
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
        Self {
            accounts,
            fair_level: [f64::INFINITY; 2],
            admitted_since_update,
            updated_at,
            overdraft,
            total,
            pending_memory: 0.0,
            pending_bytes: 0.0,
            pending_byte_limit: f64::INFINITY,
            pending_share_seconds: f64::INFINITY,
        }
    }

    pub fn grow(&mut self, member_count: usize) {
        self.accounts.resize_with(member_count.max(self.accounts.len()), Account::default);
    }

    pub fn set_pending_byte_limit(&mut self, roster: &Roster, retention_bytes: u64) {
        self.pending_byte_limit = (retention_bytes / RETENTION_DIVISOR).max(MIN_PENDING_BYTE_LIMIT) as f64;
        self.pending_share_seconds = self.pending_byte_limit / sum_quota_byte_rates(roster);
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
        let entry_count = if standing.predecessor_count == 0 {
            0.0
        } else {
            pending[0].max(account.pending_memory / WINDOW_ENTRY_SIZE)
        };
        let is_above_reduced_window = entry_count >= quota[0].per_second * WINDOW_SECONDS
            || (header.slot().index() == 0 && account.pending_incarnation_count >= MAX_PENDING_INCARNATIONS);
        if self.pending_memory > MAX_PENDING_MEMORY && is_above_reduced_window && !standing.is_popular {
            return false;
        }
        if self.pending_bytes > self.pending_byte_limit && pending[1] > quota[1].per_second * self.pending_share_seconds
        {
            return false;
        }
        let has_room = (0..2)
            .all(|unit| account.delivered[unit].drain(now, quota[unit].per_second) + pending[unit] < quota[unit].burst);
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
        let (account, quota) = (&mut self.accounts[sender], get_quota_rates(&roster.members[sender].quota));
        let get_fair_rate = |unit: usize| quota[unit].per_second * self.fair_level[unit].min(1.0);
        let is_contended = [0, 1].map(|unit| {
            self.total[unit].drain(now, budget[unit] * UNCONTENDED_SHARE) > budget[unit] * CONTENTION_SECONDS
        });
        let overdraft_rate = Rate::new(budget[1] * OVERDRAFT_SHARE, budget[1] * OVERDRAFT_SHARE);
        let is_sustainable = [0, 1].map(|unit| {
            let rate = quota[unit].per_second;
            account.admitted[unit].drain(now, rate * standing.quota_factor) < rate || standing.quota_factor == 1.0
        });
        let window = 2.0 + get_fair_rate(0).min(quota[0].per_second * standing.quota_factor) * CONTENDED_WINDOW_SECONDS;
        let is_within_share = standing.is_popular
            || !is_contended.contains(&true)
            || (f64::from(standing.predecessor_count) <= window
                && (0..2).all(|unit| account.demand[unit] <= get_fair_rate(unit) && is_sustainable[unit])
                && (cost[1] <= get_fair_rate(1) || self.overdraft.try_take(now, overdraft_rate, cost[1])));
        if !is_within_share {
            account.throttled_until = now + THROTTLE_MEMORY;
            return false;
        }
        let incarnation_rate = get_incarnation_rate(standing.incarnation_count.saturating_sub(roster.version.into()));
        let is_concurrent = account.pending_incarnation_count > 0.0 && !standing.is_popular;
        if (is_fork || is_restart(header))
            && ((is_concurrent && !account.concurrent_incarnations.try_take(now, CONCURRENT_INCARNATION_RATE, 1.0))
                || !account.incarnations.try_take(now, incarnation_rate, 1.0))
        {
            return false;
        }
        for (unit, cost) in cost.iter().enumerate() {
            account.demand[unit] += cost;
            account.admitted[unit].add(*cost, quota[unit].per_second + cost);
            self.total[unit].add(*cost, budget[unit]);
            self.admitted_since_update[unit] += cost;
        }
        self.reserve(header);
        if (0..2).any(|unit| self.admitted_since_update[unit] > budget[unit] / 8.0) {
            self.update_fair_level(now, roster);
        }
        true
    }

    /// Returns the memory that all admitted, undelivered messages would take in a cache.
    pub fn get_pending_size(&self) -> f64 {
        self.pending_memory + self.pending_bytes
    }

    /// Returns whether `sender` is so near its fair rate that other members may throttle it.
    pub fn is_heavy(&self, roster: &Roster, sender: MemberId) -> bool {
        let (account, quota) = (&self.accounts[sender.index()], get_quota_rates(&roster.members[sender.index()].quota));
        (0..2).any(|unit| account.demand[unit] > quota[unit].per_second * self.fair_level[unit].min(1.0) * HEAVY_SHARE)
    }

    pub fn is_throttled(&self, now: Duration, sender: MemberId) -> bool {
        now < self.accounts[sender.index()].throttled_until
    }

    /// Adds the message to its sender's window unconditionally.
    pub fn reserve(&mut self, header: &Header) {
        self.add_pending(header, 1.0);
    }

    pub fn release(&mut self, header: &Header) {
        self.add_pending(header, -1.0);
    }

    fn add_pending(&mut self, header: &Header, sign: f64) {
        let Account { pending, pending_memory, pending_incarnation_count, .. } =
            &mut self.accounts[header.slot().sender.index()];
        *pending_incarnation_count += sign * f64::from(header.slot().index() == 0);
        self.pending_bytes += sign * header.message_size() as f64;
        let entry_size = (ENTRY_OVERHEAD + header.bytes().len()) as f64;
        *pending_memory += sign * entry_size;
        self.pending_memory += sign * entry_size;
        pending.iter_mut().zip(get_cost(header)).for_each(|(pending, cost)| *pending += sign * cost);
    }

    pub fn charge_quota(&mut self, now: Duration, roster: &Roster, header: &Header) {
        let (sender, cost) = (header.slot().sender.index(), get_cost(header));
        for (unit, quota) in get_quota_rates(&roster.members[sender].quota).into_iter().enumerate() {
            let bucket = &mut self.accounts[sender].delivered[unit];
            bucket.drain(now, quota.per_second);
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
    use crate::keys::NodeKey;
    use crate::message::{Content, Draft};
    use crate::roster::{Budget, Member, SignedRoster};
    use crate::types::{MessageRef, Slot};

    #[test]
    fn windows_shrink_while_admitted_messages_exceed_the_memory_limit() {
        let key = NodeKey::from_seed([1; 32]);
        let member = Member::new("first".to_owned(), key.public_keys(), vec!["127.0.0.1:1".to_owned()], Quota::DEFAULT);
        let roster = SignedRoster::create_single_authority([0; 32], vec![member], Budget::DEFAULT).unwrap();
        let sign_header = |sender, index: u32, link_count| {
            let slot = Slot { sender: MemberId(sender), seq: Seq::new(1, 1, index) };
            let prev =
                index.checked_sub(1).map(|index| MessageRef { slot: slot.with_index(index), ..MessageRef::default() });
            let content = Content { links: vec![MessageRef::default(); link_count], ..Content::default() };
            Draft { slot, prev, content, ..Draft::default() }.sign(&key).unwrap().header().clone()
        };
        let count_admitted = |(other_count, index, link_count)| {
            let (mut admission, header, other) =
                (Admission::new(), sign_header(0, index, link_count), sign_header(1, 1, 0));
            admission.grow(2);
            (0..other_count).for_each(|_| admission.reserve(&other));
            let standing =
                Standing { predecessor_count: index, is_popular: false, incarnation_count: 0, quota_factor: 1.0 };
            let times = (0..300).map(Duration::from_secs);
            times.filter(|&now| admission.try_admit(now, roster.roster(), &header, standing, false)).count()
        };
        assert_eq!([(0, 1, 0), (50_000, 1, 0), (50_000, 1, 64), (50_000, 0, 0)].map(count_admitted), [256, 15, 6, 2]);
    }

    #[test]
    fn admitted_bytes_stay_within_twice_the_pending_byte_limit() {
        let keys: Vec<_> = (1..=100).map(|index| NodeKey::from_seed([index; 32])).collect();
        let members = (1..).zip(&keys).map(|(port, key)| {
            Member::new(format!("member-{port}"), key.public_keys(), vec![format!("127.0.0.1:{port}")], Quota::DEFAULT)
        });
        let roster = SignedRoster::create_single_authority([0; 32], members.collect(), Budget::DEFAULT).unwrap();
        let mut admission = Admission::new();
        admission.grow(keys.len());
        admission.set_pending_byte_limit(roster.roster(), 512 << 20);
        let count_admitted = |(sender, key)| {
            let mut draft =
                Draft { slot: Slot { sender: MemberId(sender), seq: Seq::new(1, 1, 1) }, ..Draft::default() };
            draft.prev = Some(MessageRef { slot: draft.slot.with_index(0), ..MessageRef::default() });
            draft.content.payload = vec![0; 64 << 10].into();
            let message = draft.sign(key).unwrap();
            let standing = Standing { predecessor_count: 1, is_popular: true, incarnation_count: 0, quota_factor: 1.0 };
            (0..40)
                .filter(|_| admission.try_admit(Duration::ZERO, roster.roster(), message.header(), standing, false))
                .count()
        };
        let counts: Vec<_> = (0..).zip(&keys).map(count_admitted).collect();
        // The first sender gets its whole burst of 2 MiB, and the last one a hundredth of 64 MiB.
        assert_eq!((counts[0], counts[99]), (32, 11));
        assert!(admission.pending_bytes < f64::from(128 << 20));
    }

    #[test]
    fn sender_opens_fewer_than_2000_incarnations_in_a_year() {
        let (mut bucket, mut incarnation_count) = (Bucket::default(), 0);
        for now in (0..365 * 24 * 60).map(Duration::from_mins) {
            incarnation_count += u32::from(bucket.try_take(now, get_incarnation_rate(incarnation_count), 1.0));
        }
        assert!((1500..2000).contains(&incarnation_count), "incarnation_count is {incarnation_count}");
    }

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
