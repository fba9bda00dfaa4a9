//! Limits the time for which other members can make the engine wait for log reads.
//!
//! A read of a file is timed and charged to the member that caused it. Data that the store holds in memory is free and
//! never refused. See `journal/slow-disks.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::Engine;
use super::rate::{Bucket, Timer};
use super::tally::Handle;
use crate::message::Message;
use crate::types::{MemberId, MessageId, MessageRef, Slot};

/// Requests and link checks each get this share of time. Their budgets are separate, so requests cannot postpone an echo.
const TIME_SHARE: f64 = 0.25;
/// A read starts only below this level of its budget. The account with the highest usage gets half of it.
const BURST_SECONDS: f64 = 0.15;
/// Limits the effect of a pause of the process during a read.
const MAX_LEVEL_SECONDS: f64 = 0.5;
const USAGE_HALF_LIFE: Duration = Duration::from_secs(2);
const MIN_USAGE_SECONDS: f64 = 1e-9;

/// A member and the purpose of its reads.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum ReadAccount {
    Pulls(MemberId),
    /// Apart from pulls, because any member can serve a backlog message, but many must confirm it.
    Lookups(MemberId),
    /// The links in the messages of this sender.
    Links(MemberId),
}

/// The read was not started, so nothing is known about its result.
pub struct ReadRefused;

#[derive(Default)]
pub struct ReadBudget {
    requests: FairBudget,
    links: FairBudget,
    decay_timer: Timer,
    /// Entries whose link check was refused a read.
    pub deferred_entries: BTreeSet<Handle>,
    /// The time charged since the last report of CPU usage.
    pub unreported_time: Duration,
}

/// One bucket for all accounts. An account with less recent usage may fill it higher, so it precedes the others.
#[derive(Default)]
struct FairBudget {
    bucket: Bucket,
    usages: BTreeMap<ReadAccount, f64>,
    max_usage: f64,
}

impl ReadBudget {
    fn get_budget(&mut self, account: ReadAccount) -> &mut FairBudget {
        match account {
            ReadAccount::Links(_) => &mut self.links,
            _ => &mut self.requests,
        }
    }

    fn has_room(&mut self, now: Duration, account: ReadAccount) -> bool {
        let budget = self.get_budget(account);
        let relative_usage = budget.usages.get(&account).map_or(0.0, |usage| usage / budget.max_usage);
        budget.bucket.drain(now, TIME_SHARE) < BURST_SECONDS * (1.0 - relative_usage / 2.0)
    }

    fn charge_time(&mut self, account: ReadAccount, read_time: Duration) {
        self.unreported_time += read_time;
        let budget = self.get_budget(account);
        budget.bucket.add(read_time.as_secs_f64(), MAX_LEVEL_SECONDS);
        let usage = budget.usages.entry(account).or_insert(MIN_USAGE_SECONDS);
        *usage += read_time.as_secs_f64();
        budget.max_usage = budget.max_usage.max(*usage);
    }

    fn decay_usages(&mut self, now: Duration) {
        if self.decay_timer.try_fire(now, USAGE_HALF_LIFE) {
            for budget in [&mut self.requests, &mut self.links] {
                budget.max_usage /= 2.0;
                budget.usages.values_mut().for_each(|usage| *usage /= 2.0);
                budget.usages.retain(|_, usage| *usage >= MIN_USAGE_SECONDS);
            }
        }
    }
}

impl Engine {
    /// Calls `read` if `is_in_memory` is true or the budget of `account` has room.
    pub(super) fn try_read<T>(
        &mut self,
        account: ReadAccount,
        is_in_memory: bool,
        read: impl FnOnce(&mut Self) -> T,
    ) -> Result<T, ReadRefused> {
        if is_in_memory {
            return Ok(read(self));
        }
        if !self.read_budget.has_room(self.now, account) {
            self.counters.refused_reads += 1;
            return Err(ReadRefused);
        }
        let started_at = self.storage.read_clock();
        let result = read(self);
        self.read_budget.charge_time(account, self.storage.read_clock() - started_at);
        Ok(result)
    }

    /// [`Self::get_delivered_id`] at the expense of `account`.
    pub(super) fn try_get_delivered_id(
        &mut self,
        account: ReadAccount,
        slot: Slot,
    ) -> Result<Option<MessageId>, ReadRefused> {
        if let Some(id) = self.get_tracked_delivered_id(slot) {
            return Ok(id);
        }
        self.try_read(account, self.storage.is_id_in_memory(slot), |engine| engine.storage.get_delivered_id(slot))
    }

    pub(super) fn try_read_message(
        &mut self,
        account: ReadAccount,
        reference: MessageRef,
    ) -> Result<Option<Message>, ReadRefused> {
        self.try_read(account, self.storage.is_message_in_memory(reference), |engine| {
            engine.storage.read_message(reference)
        })
    }

    pub(super) fn maintain_read_budget(&mut self) {
        self.read_budget.decay_usages(self.now);
        for handle in std::mem::take(&mut self.read_budget.deferred_entries) {
            let Some(entry) = self.table.get(handle) else { continue };
            if self.read_budget.has_room(self.now, ReadAccount::Links(entry.slot().sender)) {
                self.table.mark_changed(handle);
            } else {
                self.read_budget.deferred_entries.insert(handle);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Reads until `account` is refused, and returns the time taken.
    fn exhaust_account(budget: &mut ReadBudget, now: Duration, account: ReadAccount, read_time: Duration) -> Duration {
        while budget.has_room(now, account) {
            budget.charge_time(account, read_time);
        }
        std::mem::take(&mut budget.unreported_time)
    }

    #[test]
    fn members_get_equal_shares_of_a_bounded_time_at_any_request_rate() {
        const DURATION: Duration = Duration::from_secs(60);
        for read_time in [100, 10_000, 100_000].map(Duration::from_micros) {
            let (mut budget, mut totals) = (ReadBudget::default(), [Duration::ZERO; 5]);
            for at_ms in 0..DURATION.as_millis() as u64 {
                let now = Duration::from_millis(at_ms);
                budget.decay_usages(now);
                // The last member sends a request every 20 ms, and the others every millisecond.
                for (index, total) in totals.iter_mut().enumerate().take(4 + usize::from(at_ms % 20 == 0)) {
                    *total += exhaust_account(&mut budget, now, ReadAccount::Pulls(MemberId(index as u16)), read_time);
                }
            }
            let total: Duration = totals.iter().sum();
            assert!((0.24..0.26).contains(&total.div_duration_f64(DURATION)), "{totals:?} at {read_time:?}");
            assert!(totals[4] > total / 8, "{totals:?} at {read_time:?}");
        }
    }

    #[test]
    fn burst_of_600_members_is_bounded_and_spares_link_checks() {
        let (mut budget, read_time) = (ReadBudget::default(), Duration::from_millis(12));
        let accounts = (0..600).map(|index| ReadAccount::Lookups(MemberId(index)));
        let total: Duration =
            accounts.map(|account| exhaust_account(&mut budget, Duration::ZERO, account, read_time)).sum();
        assert_eq!(total, Duration::from_millis(156));
        assert!(budget.has_room(Duration::ZERO, ReadAccount::Links(MemberId(0))));
    }
}
