//! Bounds the tallies and headers of undecided versions, whatever senders and voters do.
//!
//! A version *lags* once it has been undecided for [`LAG_TIMEOUT`]. A chain is *compacted* if it delivers nothing for that
//! long, or has more lagging versions than its share of [`MAX_LAGGING_COUNT`]. It then has tallies only for its first
//! slots, and counts a vote for a later version at the nearest ancestor with a tally. Queries supply the votes that were
//! not counted. Each delivery adds a slot with a tally, so a chain that can advance doubles its rate with each query.
//!
//! The versions that do not lag, and the slots that deliveries have added, are *recent*. Above [`MAX_RECENT_COUNT`], every
//! chain keeps the same fraction of them, so each has tallies for the same duration of its own traffic.
//!
//! A node thus holds at most [`MAX_TALLY_COUNT`] tallies and headers, four per chain, and those that it has added since
//! the last compaction. [`MAX_ADDED_BYTES`] limits the last term.

use std::ops::Range;
use std::time::Duration;

use super::Broadcast;
use super::chain::{Chain, Version};
use super::tally::Tally;
use crate::flow::compute_fair_share;
use crate::message::Header;
use crate::timeouts::LAG_TIMEOUT;
use crate::types::{MemberId, Votes};

/// Up to this total, no chain is compacted.
const MAX_ACTIVE_VERSIONS: usize = 16_384;
/// The undecided versions that keep a tally and a header. Recent ones take precedence over lagging ones.
pub const MAX_TALLY_COUNT: usize = 32_768;
pub const MAX_LAGGING_COUNT: usize = 24_576;
/// Two seconds of the default budget.
pub const MAX_RECENT_COUNT: usize = 24_576;
/// A tally of a full sample, and the details around a header.
const BYTES_PER_TALLY: usize = 660;
/// The tallies and headers that make a compaction due. Peak traffic adds half of it between two periodic ones.
const MAX_ADDED_BYTES: usize = 8_000_000;
/// Larger headers of undecided versions share [`MAX_LARGE_HEADER_BYTES`], whether or not they lag.
const MAX_SMALL_HEADER_SIZE: usize = 512;
/// 0.6 s of the default budget.
pub const MAX_LARGE_HEADER_BYTES: usize = 8_000_000;
/// The [`Version::tally_distance`] of a version whose votes are not counted.
const NO_TALLY: u32 = u32::MAX;

#[derive(Default)]
pub struct Compaction {
    /// Present while the chain is compacted. The versions below this index have their own tallies.
    tally_end: Option<u32>,
    /// The chain's share of the lagging versions, if it has more than that or has lost recent ones.
    share: Option<u32>,
    /// The deliveries in the current and the previous period of [`LAG_TIMEOUT`].
    delivery_counts: [u32; 2],
    period_start: Duration,
}

impl Version {
    fn is_lagging(&self, received_before: Duration) -> bool {
        !self.is_decided && self.details.as_ref().is_none_or(|details| details.received_at < received_before)
    }

    fn get_large_header_size(&self) -> usize {
        let size = self.details.as_ref().map_or(0, |details| details.header.bytes().len());
        if size > MAX_SMALL_HEADER_SIZE && !self.is_decided { size } else { 0 }
    }

    /// Frees a header that arrived before `received_before`, unless it shows a dependency of the chain. The links of an
    /// echoed message are delivered.
    fn release_details(&mut self, received_before: Duration) {
        self.details.take_if(|details| {
            let is_waiting = details.has_waited && !self.votes.contains(Votes::ECHO);
            self.index > 0 && !is_waiting && details.received_at < received_before
        });
    }
}

impl Chain {
    #[inline]
    pub fn is_compacted(&self) -> bool {
        self.compaction.tally_end.is_some()
    }

    /// Returns the index below which every version has its own tally.
    pub fn get_tally_end(&self) -> u32 {
        self.compaction.tally_end.unwrap_or(u32::MAX)
    }

    /// Returns the position of the version that counts the votes for the one at `position`.
    #[inline]
    pub fn get_tally_position(&self, position: usize) -> Option<usize> {
        match self.is_compacted() {
            true => position.checked_sub(self.versions[position].tally_distance as usize),
            false => Some(position),
        }
    }

    /// Call it for a compacted chain after any change of the versions or links in `positions`. Without a fork, a distance
    /// depends only on the preceding one, so the update ends at the first later one that is unchanged.
    pub fn update_tally_distances(&mut self, positions: Range<usize>) {
        for position in positions.start..self.versions.len() {
            let distance = self.compute_tally_distance(position);
            let is_unchanged = std::mem::replace(&mut self.versions[position].tally_distance, distance) == distance;
            if is_unchanged && position >= positions.end && !self.is_forked {
                return;
            }
        }
    }

    pub(super) fn compute_tally_distance(&self, position: usize) -> u32 {
        match self.find_prev(position) {
            _ if self.versions[position].index < self.get_tally_end() => 0,
            Some(prev) => self.versions[prev].tally_distance.saturating_add((position - prev) as u32),
            None if self.versions[position].tally_distance == NO_TALLY => NO_TALLY,
            None => 0,
        }
    }

    /// Call it after each move of the head.
    pub fn update_compaction(&mut self) {
        let Compaction { tally_end, share, delivery_counts, .. } = &mut self.compaction;
        delivery_counts[0] = delivery_counts[0].saturating_add(1);
        match (*tally_end, *share) {
            (Some(_), None) => self.set_tally_end(None),
            (Some(end), Some(share)) if end <= self.next_index => self.compact_to_share(share),
            _ => {}
        }
    }

    /// Keeps the tallies that the next delivery needs.
    pub fn compact_to_head(&mut self) {
        self.set_tally_end(Some(self.next_index + 1));
    }

    fn compact_to_share(&mut self, share: u32) {
        let tally_count = self.compaction.delivery_counts.into_iter().fold(share.max(1), u32::saturating_add);
        self.set_tally_end(Some(self.next_index.saturating_add(tally_count)));
    }

    fn set_tally_end(&mut self, tally_end: Option<u32>) {
        let known_end = self.versions.back().map_or(0, |version| version.index + 1);
        if tally_end.unwrap_or(u32::MAX).min(known_end) > self.get_tally_end() {
            self.uncounted_end = known_end;
        }
        self.compaction.tally_end = tally_end;
        let Some(tally_end) = tally_end else { return };
        // The first two runs are the next to be delivered, and the last one shows how far other members are.
        let roots = Vec::from_iter((0..self.versions.len()).filter(|&position| self.find_prev(position).is_none()));
        for (rank, &position) in roots.iter().enumerate() {
            let version = &mut self.versions[position];
            let has_tally = version.index < tally_end || rank < 2 || rank + 1 == roots.len();
            version.tally_distance = if has_tally { 0 } else { NO_TALLY };
            // No ancestor holds the votes of a root, and no voter repeats them unasked.
            if !has_tally && version.tally.get_voter_count(0) > 0 {
                self.uncounted_end = self.uncounted_end.max(version.index + 1);
            }
        }
        self.update_tally_distances(0..self.versions.len());
        let released = self.versions.iter_mut().filter(|version| version.tally_distance > 0);
        released.for_each(|version| version.tally = Tally::default());
    }

    fn release_versions(&mut self, now: Duration, lagging_count: usize, share: usize) {
        let received_before = now.saturating_sub(LAG_TIMEOUT);
        let share = (lagging_count > share).then_some(share as u32);
        self.compaction.share = share;
        if self.is_stalled(now) {
            if self.get_tally_end() > self.next_index + 1 || now < self.changed_at + LAG_TIMEOUT {
                self.compact_to_head();
                let released = self.versions.iter_mut().filter(|version| version.tally_distance > 0);
                released.for_each(|version| version.release_details(Duration::MAX));
                self.versions.shrink_to_fit();
            }
            return;
        }
        if let Some(share) = share {
            self.compact_to_share(share);
        }
        let (mut kept_count, voted_end) = (0, self.ends.voted);
        let first_position = self.find_slot(self.next_index + 1).start;
        for version in self.versions.range_mut(first_position..).filter(|version| version.is_lagging(received_before)) {
            kept_count += u32::from(version.details.is_some());
            if version.index >= voted_end || share.is_some_and(|share| kept_count > share) {
                version.release_details(received_before);
            }
        }
    }

    fn is_stalled(&self, now: Duration) -> bool {
        now >= self.advanced_at + LAG_TIMEOUT
    }

    /// Returns the tallies or headers that it can hold beyond its share of the lagging versions.
    fn count_recent_versions(&self, now: Duration) -> usize {
        if self.is_stalled(now) {
            return 0;
        }
        let (mut undecided_count, mut arrival_count) = (0, 0);
        for version in self.versions.iter().filter(|version| !version.is_decided) {
            undecided_count += 1;
            arrival_count += usize::from(!version.is_lagging(now.saturating_sub(LAG_TIMEOUT)));
        }
        let delivery_count = self.compaction.delivery_counts.into_iter().fold(0, u32::saturating_add);
        arrival_count.max(undecided_count.min(delivery_count as usize))
    }

    /// Reduces its `recent_count` recent tallies and headers to the first `kept_count`.
    fn release_recent_versions(&mut self, now: Duration, recent_count: usize, kept_count: usize) {
        let share = self.compaction.share.unwrap_or_else(|| self.count_lagging_versions(now) as u32);
        let current_count = recent_count.min(self.compaction.delivery_counts[0] as usize) * kept_count / recent_count;
        self.compaction.delivery_counts = [current_count as u32, (kept_count - current_count) as u32];
        self.compaction.share = Some(share);
        self.compact_to_share(share);
        let first_position = self.find_slot(self.next_index + 1).start;
        let is_recent =
            |version: &&mut Version| !version.is_decided && !version.is_lagging(now.saturating_sub(LAG_TIMEOUT));
        let released = self.versions.range_mut(first_position..).filter(is_recent).skip(kept_count);
        released.for_each(|version| version.release_details(Duration::MAX));
    }

    /// Frees the large headers after the head and the first `share` bytes. They are read from the log when needed.
    fn release_large_headers(&mut self, share: usize) {
        let (mut kept_bytes, first_position) = (0, self.find_slot(self.next_index + 1).start);
        for version in self.versions.range_mut(first_position..).filter(|version| version.get_large_header_size() > 0) {
            kept_bytes += version.get_large_header_size();
            if kept_bytes > share {
                version.release_details(Duration::MAX);
            }
        }
    }

    fn count_lagging_versions(&self, now: Duration) -> usize {
        match self.is_compacted() {
            true => self.versions.iter().filter(|version| !version.is_decided).count(),
            false => self.versions.iter().filter(|version| version.is_lagging(now.saturating_sub(LAG_TIMEOUT))).count(),
        }
    }
}

impl Compaction {
    fn expire_deliveries(&mut self, now: Duration) {
        if now >= self.period_start + LAG_TIMEOUT {
            (self.delivery_counts, self.period_start) = ([0, self.delivery_counts[0]], now);
        }
    }
}

impl Broadcast {
    /// Counts a header that has arrived or is read from the log again, and the tally that a vote can add to it.
    pub(super) fn charge_header(&self, header: &Header) {
        self.added_bytes.update(|byte_count| byte_count + BYTES_PER_TALLY + header.bytes().len());
    }

    pub fn needs_compaction(&self) -> bool {
        self.added_bytes.get() > MAX_ADDED_BYTES
    }

    pub fn compact_chains(&mut self) {
        let (now, senders) = (self.now, &self.list_senders());
        self.added_bytes.set(0);
        self.version_count = self.chains.values().flatten().map(|chain| chain.versions.len()).sum();
        self.chains.values_mut().flatten().for_each(|chain| chain.compaction.expire_deliveries(now));
        self.shrink_queues();
        if self.version_count <= MAX_ACTIVE_VERSIONS {
            return self.chains.values_mut().flatten().for_each(|chain| chain.compaction.share = None);
        }
        let recent_counts =
            Vec::from_iter(self.chains.values().flatten().map(|chain| chain.count_recent_versions(now)));
        let total_count: usize = recent_counts.iter().sum();
        self.divide_pool(
            senders,
            MAX_LAGGING_COUNT.min(MAX_TALLY_COUNT - total_count.min(MAX_RECENT_COUNT)),
            |chain| chain.count_lagging_versions(now),
            |chain, lagging_count, share| chain.release_versions(now, lagging_count, share),
        );
        for (chain, recent_count) in self.chains.values_mut().flatten().zip(recent_counts) {
            if total_count > MAX_RECENT_COUNT && recent_count > 0 {
                chain.release_recent_versions(now, recent_count, recent_count * MAX_RECENT_COUNT / total_count);
            }
        }
        self.divide_pool(
            senders,
            MAX_LARGE_HEADER_BYTES,
            |chain| chain.versions.iter().map(Version::get_large_header_size).sum(),
            |chain, byte_count, share| {
                if byte_count > share {
                    chain.release_large_headers(share);
                }
            },
        );
    }

    /// A start queues every open version at once, which takes 60 MB for full windows.
    fn shrink_queues(&mut self) {
        self.changes.inserted.shrink_to(MAX_ACTIVE_VERSIONS);
        self.unannounced_chains.shrink_to(MAX_ACTIVE_VERSIONS);
        self.chains.values_mut().flatten().for_each(|chain| chain.changed_indexes.shrink_to_fit());
    }

    /// Divides `capacity` among the senders, and each sender's part among its chains, by max-min fairness. Passes each
    /// chain, its demand and its share to `apply_share`.
    fn divide_pool(
        &mut self,
        senders: &[MemberId],
        capacity: usize,
        get_demand: impl Fn(&Chain) -> usize,
        apply_share: impl Fn(&mut Chain, usize, usize),
    ) {
        let list_demands = |&sender| Vec::from_iter(self.chains[sender].iter().map(&get_demand));
        let demands: Vec<_> = senders.iter().map(list_demands).collect();
        let sender_share = compute_fair_share(capacity, demands.iter().map(|demands| demands.iter().sum()));
        for (&sender, demands) in senders.iter().zip(demands) {
            let share = compute_fair_share(sender_share, demands.iter().copied());
            for (chain, demand) in self.chains[sender].iter_mut().zip(demands) {
                apply_share(chain, demand, share);
            }
        }
    }
}
