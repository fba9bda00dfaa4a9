//! Each sender's share of the queues, and what it has borrowed beyond its quota.

use std::time::Duration;

use super::{Bucket, Share};
use crate::config::Limits;
use crate::member_table::MemberTable;
use crate::roster::{Quota, Roster};
use crate::types::{MemberId, Slot};

/// A sender can use idle capacity up to this time of its quota.
const BORROWING_SECONDS: f64 = 86_400.0;

#[derive(Default)]
struct Account {
    messages: Bucket,
    bytes: Bucket,
}

#[derive(Default)]
pub struct Usage {
    accounts: MemberTable<Account>,
}

impl Share {
    /// Returns the share of a message of `size` bytes. `limits` belongs to `roster`.
    pub fn new(limits: &Limits, roster: &Roster, slot: Slot, size: usize) -> Self {
        let sender = roster.members.get(slot.sender.index());
        let weight = sender.map_or(0, |sender| limits.reservations.get_rate(sender)).max(1) as f64;
        let role_weight = sender.map_or(1.0, |sender| limits.role_weights.get_relative_weight(sender.role));
        Self { slot, cost: limits.get_cost(size), weight, role_weight }
    }
}

impl Usage {
    /// Starts loading the account of `sender`.
    #[inline]
    pub fn prefetch_account(&self, sender: MemberId) {
        crate::prefetch::prefetch_value(&self.accounts[sender]);
    }

    pub fn charge_quota(&mut self, now: Duration, sender: MemberId, quota: &Quota, size: usize) {
        self.get_quota_delay(now, sender, quota, 1.0);
        self.accounts[sender].messages.add(1.0, f64::INFINITY);
        self.accounts[sender].bytes.add(size as f64, f64::INFINITY);
    }

    /// Returns how long `sender` stays above `day_count` days of its quota.
    pub fn get_quota_delay(
        &mut self,
        now: Duration,
        sender: MemberId,
        quota: &Quota,
        day_count: f64,
    ) -> Option<Duration> {
        let Account { messages, bytes } = &mut self.accounts[sender];
        let get_seconds = |bucket: &mut Bucket, per_second: f64| bucket.drain(now, per_second) / per_second;
        let seconds = get_seconds(messages, quota.messages_per_second.into())
            .max(get_seconds(bytes, quota.bytes_per_second as f64));
        Duration::try_from_secs_f64(seconds - day_count * BORROWING_SECONDS).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sender_borrows_a_day_of_its_quota() {
        let (mut usage, quota, sender) = (Usage::default(), Quota::DEFAULT, MemberId(0));
        let mut message_count = 0;
        while usage.get_quota_delay(Duration::ZERO, sender, &quota, 1.0).is_none() {
            usage.charge_quota(Duration::ZERO, sender, &quota, 64 << 10);
            message_count += 1;
        }
        assert_eq!(message_count, 43_200);
        assert_eq!(usage.get_quota_delay(Duration::from_secs(1), sender, &quota, 1.0), None);
    }
}
