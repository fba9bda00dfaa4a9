//! Requests backlog messages by slot, at the rate that the downlink carries.
//!
//! Nearly every honest voter holds a backlog message, so requests go to the voters that are expected to answer first.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::time::Duration;

use rand::seq::IndexedRandom;

use super::Engine;
use super::relay::MIN_RELAY_UPLINK;
use super::retry::{self, Hedge, TIMEOUT_MARGIN};
use crate::types::{MemberId, Slot};
use crate::wire::{MAX_PULL_TARGETS, Target};

/// Bounds of the number of requested slots.
pub const MIN_WINDOW: f32 = 32.0;
const MAX_WINDOW: f32 = 4096.0;
const INITIAL_WINDOW: f32 = 256.0;
/// The minimum on a relay's link, up to [`INITIAL_WINDOW`]. Liars and busy peers would otherwise shrink the window
/// below the live rate.
const MIN_RELAY_WINDOW_BYTES: f32 = (2 << 20) as f32;
/// In bulk mode the window holds at least what the configured link carries in [`START_FLIGHT_TIME`], until responses
/// have queued for twice that time during this period. The link is then slower than configured.
const START_PERIOD: Duration = Duration::from_millis(500);
const START_FLIGHT_TIME: Duration = Duration::from_millis(140);
const MAX_START_WINDOW: f32 = 1024.0;
/// The window returns to [`INITIAL_WINDOW`] after this time without a response.
const WINDOW_LIFETIME: Duration = Duration::from_secs(3);
/// The window shrinks while responses queue for longer than this and than half of the round trip.
const TARGET_QUEUE_DELAY: Duration = Duration::from_millis(70);
pub const SLOTS_PER_REQUEST: usize = 12;
/// The cost of each outstanding slot of a source. It spreads a window so that no busy relay exceeds its serving limit.
const SLOT_COST: Duration = Duration::from_millis(8);
/// The penalty of a source that was never asked, and the samples of the penalty for each failed slot.
const INITIAL_PENALTY: Duration = Duration::from_millis(250);
const TIMEOUT_PENALTY: Duration = Duration::from_secs(3);
/// Above the cost of a good source with many outstanding slots, or a large window would return to the refusers.
const REFUSAL_PENALTY: Duration = Duration::from_millis(1500);
const AVOIDANCE_COST: Duration = Duration::from_millis(500);
/// Refusals of a slot after which each further one counts as half a timeout, because few members may hold it.
const MAX_UNHEDGED_ATTEMPTS: u32 = 6;
/// Limits the backoff of a refused slot to 40 ms while later messages arrive, because all of those wait for it.
const MAX_BUSY_BACKOFF_EXPONENT: u32 = 2;
/// Limits how much a slow random member lengthens the timeout of a hedged attempt.
const MAX_HEDGE_ROUND_TRIP_EXCESS: Duration = Duration::from_millis(120);
/// Timeouts allow for a round trip this much longer than the shortest one. A liar chooses its own round-trip time.
const MAX_ROUND_TRIP_SPREAD: Duration = Duration::from_millis(300);

/// The state of one requested slot.
#[derive(Default)]
struct Fetch {
    /// The members that have not answered the last attempt, and the time of that attempt.
    awaited: Hedge,
    sent_at: Duration,
    /// The first request that timed out. A late answer to it is the clearest sign of a full downlink.
    expired: Option<(MemberId, Duration)>,
    attempt_count: u32,
    timeout_count: u32,
    /// The cheapest source of the last attempt, which the next one omits.
    last_source: Option<MemberId>,
    /// Two for each timeout. Every two after the first two double the hedge width.
    failure_weight: u32,
}

/// How a member serves backlog messages.
struct Source {
    outstanding_count: u32,
    /// Moving average over slots, in which a response counts as zero.
    penalty: Duration,
    responded_at: Duration,
}

impl Default for Source {
    fn default() -> Self {
        Self { outstanding_count: 0, penalty: INITIAL_PENALTY, responded_at: Duration::ZERO }
    }
}

#[derive(Default)]
pub struct Fetcher {
    by_slot: BTreeMap<Slot, Fetch>,
    sources: BTreeMap<MemberId, Source>,
    pub window: f32,
    started_at: Duration,
    /// Smoothed response time beyond the round trip, mostly queueing on this node's downlink.
    queue_delay: Duration,
    pub responded_at: Duration,
}

impl Fetcher {
    pub fn len(&self) -> usize {
        self.by_slot.len()
    }

    /// Returns whether many slots are requested and responses are arriving.
    pub fn is_busy(&self, now: Duration) -> bool {
        self.len() > MAX_PULL_TARGETS && now < self.responded_at + TIMEOUT_MARGIN
    }

    /// Returns the delay that backlog responses add to other packets.
    pub fn get_queue_delay(&self) -> Duration {
        if self.by_slot.is_empty() { Duration::ZERO } else { self.queue_delay }
    }

    pub fn get_attempt_count(&self, slot: Slot) -> Option<u32> {
        self.by_slot.get(&slot).map(|fetch| fetch.attempt_count)
    }

    pub fn get_max_attempt_count(&self) -> u32 {
        self.by_slot.values().map(|fetch| fetch.attempt_count).max().unwrap_or_default()
    }

    /// Requests `slot` until [`Self::remove_slot`] is called.
    pub fn insert_slot(&mut self, slot: Slot) {
        self.by_slot.entry(slot).or_default();
    }

    pub fn remove_slot(&mut self, slot: Slot) {
        for member in self.by_slot.remove(&slot).into_iter().flat_map(|fetch| fetch.awaited) {
            self.sources.entry(member).or_default().outstanding_count -= 1;
        }
    }

    pub fn remove_range(&mut self, first: Slot, last: Slot) {
        while let Some((&slot, _)) = self.by_slot.range(first..=last).next() {
            self.remove_slot(slot);
        }
    }

    /// Ends the request for `slot` at `member` with a sample of its penalty. Returns false if there is no such request.
    fn finish_request(&mut self, slot: Slot, member: MemberId, penalty: Duration) -> bool {
        let Some(fetch) = self.by_slot.get_mut(&slot).filter(|fetch| fetch.awaited.contains(&member)) else {
            return false;
        };
        fetch.awaited.retain(|awaited| *awaited != member);
        let source = self.sources.entry(member).or_default();
        source.outstanding_count -= 1;
        source.penalty = (source.penalty * 31 + penalty) / 32;
        true
    }
}

impl Engine {
    /// Returns the number of further slots that the window allows.
    pub(super) fn get_fetch_room(&mut self) -> usize {
        let (fetcher, mean_size) = (&mut self.fetcher, self.catch_up.get_mean_size() as f32);
        if fetcher.by_slot.is_empty() && (fetcher.window == 0.0 || self.now >= fetcher.responded_at + WINDOW_LIFETIME) {
            (fetcher.window, fetcher.queue_delay, fetcher.started_at) = (INITIAL_WINDOW, Duration::ZERO, self.now);
        }
        if self.catch_up.declines_votes && self.now < fetcher.started_at + START_PERIOD {
            // Refusals and queues at busy sources would shrink the window while the downlink has room.
            if fetcher.queue_delay < START_FLIGHT_TIME * 2 {
                fetcher.started_at = self.now;
            }
            let byte_count = self.settings.uplink_bytes_per_second as f32 * START_FLIGHT_TIME.as_secs_f32();
            fetcher.window = fetcher.window.max(MAX_START_WINDOW.min(byte_count / mean_size));
        }
        let min_bytes =
            if self.settings.uplink_bytes_per_second >= MIN_RELAY_UPLINK { MIN_RELAY_WINDOW_BYTES } else { 0.0 };
        fetcher.window = fetcher.window.clamp((min_bytes / mean_size).clamp(MIN_WINDOW, INITIAL_WINDOW), MAX_WINDOW);
        (fetcher.window as usize).saturating_sub(fetcher.len())
    }

    /// Records a message from `peer` before it is verified. Returns whether this node requests `slot`.
    pub(super) fn record_fetch_response(&mut self, peer: MemberId, slot: Slot) -> bool {
        let fetcher = &mut self.fetcher;
        let Some(fetch) = fetcher.by_slot.get_mut(&slot) else { return false };
        let expired_at = fetch.expired.take_if(|(member, _)| *member == peer).map(|(_, sent_at)| sent_at);
        let elapsed = self.now.saturating_sub(expired_at.unwrap_or(fetch.sent_at));
        // After a repeated request, the response may belong to an earlier one.
        let is_unambiguous = fetch.attempt_count == 1 || expired_at.is_some();
        // If the message is invalid, the next attempt follows its verification.
        if fetch.awaited[..] == [peer] {
            fetch.sent_at = self.now + self.settings.batch_interval * 2;
        }
        if !fetcher.finish_request(slot, peer, Duration::ZERO) && expired_at.is_none() {
            return true;
        }
        if is_unambiguous {
            self.peers[peer].record_round_trip(elapsed);
        }
        self.peers[peer].payload_reputation.record_success();
        (fetcher.responded_at, fetcher.sources.entry(peer).or_default().responded_at) = (self.now, self.now);
        let round_trip_time = self.peers[peer].round_trip_time();
        let queue_delay = elapsed.saturating_sub(round_trip_time);
        retry::update_queue_delay(&mut fetcher.queue_delay, queue_delay, 64);
        let step = (1.0 - queue_delay.div_duration_f32(TARGET_QUEUE_DELAY.max(round_trip_time / 2))).max(-1.0) / 2.0;
        // A window that is not used says nothing about the capacity of the link.
        if step < 0.0 || fetcher.len() as f32 > fetcher.window * 0.75 {
            fetcher.window += step;
        }
        true
    }

    pub(super) fn record_fetch_refusal(&mut self, peer: MemberId, slot: Slot) {
        // A repeated refusal shows that most sources are busy, unless the message is pruned.
        let is_repeated = self.fetcher.get_attempt_count(slot) > Some(2);
        if self.fetcher.finish_request(slot, peer, REFUSAL_PENALTY) && is_repeated && !self.catch_up.has_floor {
            self.fetcher.window -= 0.5;
        }
    }

    /// Requests the slots that are new, refused or timed out.
    pub(super) fn send_fetch_requests(&mut self) {
        let due = self.fetcher.by_slot.iter().filter(|(_, fetch)| self.is_attempt_due(fetch));
        let (mut retried, new): (Vec<_>, Vec<_>) =
            due.map(|(&slot, _)| slot).partition(|&slot| self.fetcher.get_attempt_count(slot) > Some(0));
        // A busy source serves the start of a request and refuses the rest.
        retried.sort_by_cached_key(|&slot| Reverse(self.fetcher.get_attempt_count(slot)));
        // One late message delays thousands, so retries go to the best sources even if those are loaded.
        self.request_slots(&retried, SLOT_COST / 8);
        self.request_slots(&new, SLOT_COST);
    }

    /// `outstanding_cost` is added to a source's cost for each slot of its earlier requests.
    fn request_slots(&mut self, slots: &[Slot], outstanding_cost: Duration) {
        if slots.is_empty() {
            return;
        }
        let attempts: Vec<_> = slots.iter().map(|&slot| (slot, self.end_fetch_attempt(slot))).collect();
        let mut costs: BinaryHeap<_> = self
            .voters
            .iter()
            .map(|&member| Reverse((self.get_fetch_cost(member, outstanding_cost), member)))
            .collect();
        let mut requests = BTreeMap::<MemberId, Vec<Target>>::new();
        for attempts in attempts.chunks(SLOTS_PER_REQUEST) {
            let Some(Reverse((cost, cheapest))) = costs.pop() else { return };
            let alternative = costs.peek().map_or(cheapest, |Reverse((_, member))| *member);
            costs.push(Reverse((cost + SLOT_COST * attempts.len() as u32, cheapest)));
            for &(slot, hedge_width) in attempts {
                let fetch = self.fetcher.by_slot.entry(slot).or_default();
                let source = if fetch.last_source == Some(cheapest) { alternative } else { cheapest };
                // The other members are random, in case the cheap ones collude.
                let others = self.voters.sample(&mut self.rng, hedge_width - 1).filter(|&&other| other != source);
                let others = others.copied().filter(|&other| self.peers[other].is_responsive(self.now));
                (fetch.awaited, fetch.last_source) = (others.chain([source]).collect(), Some(source));
                (fetch.sent_at, fetch.attempt_count) = (self.now, fetch.attempt_count + 1);
                fetch.awaited.iter().for_each(|&member| requests.entry(member).or_default().push(Target::Slot(slot)));
            }
        }
        for (member, targets) in requests {
            self.fetcher.sources.entry(member).or_default().outstanding_count += targets.len() as u32;
            self.send_pull_requests(member, &targets, false);
        }
    }

    /// Lets sources that were busy or unreachable be asked again.
    pub(super) fn decay_fetch_penalties(&mut self) {
        for source in self.fetcher.sources.values_mut() {
            source.penalty -= source.penalty.saturating_sub(INITIAL_PENALTY) / 16;
        }
    }

    fn get_fetch_cost(&self, member: MemberId, outstanding_cost: Duration) -> Duration {
        let (peer, source) = (&self.peers[member], self.fetcher.sources.get(&member));
        let is_unusable = peer.heard_at.is_none() || !peer.is_responsive(self.now) || self.now < peer.banned_until;
        peer.round_trip_time()
            + source.map_or(INITIAL_PENALTY, |source| source.penalty + outstanding_cost * source.outstanding_count)
            + AVOIDANCE_COST * peer.is_avoided(self.now).into()
            + TIMEOUT_PENALTY * 2 * is_unusable.into()
    }

    fn is_attempt_due(&self, fetch: &Fetch) -> bool {
        if fetch.awaited.is_empty() {
            let is_overtaken = self.fetcher.is_busy(self.now) && !self.catch_up.has_floor;
            let max_exponent = if is_overtaken { MAX_BUSY_BACKOFF_EXPONENT } else { u32::MAX };
            let backoff = retry::get_refusal_backoff(max_exponent.min(fetch.attempt_count / 2));
            return fetch.attempt_count == 0 || self.now >= fetch.sent_at + backoff;
        }
        // No timeout is shorter.
        if self.now < fetch.sent_at + TIMEOUT_MARGIN {
            return false;
        }
        let source_round_trip_time = fetch.last_source.map(|source| self.peers[source].round_trip_time());
        let max_round_trip_time = (source_round_trip_time.unwrap_or_default() + MAX_HEDGE_ROUND_TRIP_EXCESS)
            .min(self.liveness.min_reply_time.unwrap_or_default() + MAX_ROUND_TRIP_SPREAD);
        // The last requests of a backlog cannot fill the downlink, so queueing does not explain a late response.
        let usage = (2.0 * self.fetcher.len() as f32 / self.fetcher.window).min(1.0);
        fetch.awaited.iter().all(|member| {
            let round_trip_time = self.peers[*member].round_trip_time().min(max_round_trip_time);
            let timeout =
                retry::get_timeout(round_trip_time, self.fetcher.queue_delay.mul_f32(usage), fetch.timeout_count);
            // A source that still sends earlier messages gets up to twice the time.
            let responded_at = self.fetcher.sources[member].responded_at;
            self.now >= responded_at.clamp(fetch.sent_at, fetch.sent_at + timeout.mul_f32(usage)) + timeout
        })
    }

    /// Records the failure of the last attempt for `slot`, if any. Returns the number of members to ask next.
    fn end_fetch_attempt(&mut self, slot: Slot) -> usize {
        let is_gap_probe = self.catch_up.is_pruned_head(slot);
        // While many requests fill the link, a duplicate costs more than a late message.
        let is_bulk = self.fetcher.len() > MAX_PULL_TARGETS && !is_gap_probe;
        let fetch = self.fetcher.by_slot.entry(slot).or_default();
        let is_repeated_refusal = fetch.attempt_count > if is_bulk { MAX_UNHEDGED_ATTEMPTS } else { 1 };
        fetch.failure_weight += if fetch.awaited.is_empty() && !is_gap_probe { is_repeated_refusal.into() } else { 2 };
        fetch.timeout_count += u32::from(!fetch.awaited.is_empty());
        fetch.expired = fetch.expired.or(fetch.awaited.last().map(|&member| (member, fetch.sent_at)));
        let hedge_width = retry::get_hedge_width(fetch.failure_weight.saturating_sub(if is_bulk { 2 } else { 0 }));
        for member in fetch.awaited.clone() {
            self.counters.pull_timeouts += 1;
            self.fetcher.finish_request(slot, member, TIMEOUT_PENALTY);
        }
        hedge_width
    }
}

#[cfg(test)]
mod tests {
    use super::super::test_support::{create_reference, start_engine};
    use super::*;

    #[test]
    fn slow_source_does_not_lengthen_its_timeout_to_seconds() {
        let mut engine = start_engine(2, Default::default(), Default::default());
        engine.record_reply_time(Duration::from_millis(20));
        engine.peers[MemberId(1)].record_round_trip(Duration::from_secs(3));
        engine.fetcher.insert_slot(create_reference(1, 1, 0).slot);
        let attempt_counts = [0, 500, 600].map(|at_ms| {
            engine.now = Duration::from_millis(at_ms);
            engine.send_fetch_requests();
            engine.fetcher.get_max_attempt_count()
        });
        assert_eq!(attempt_counts, [1, 1, 2]);
    }
}
