//! Hands this node's own messages to the roots of their stripes.
//!
//! A sender with little traffic pushes to every root. A busy sender injects at a few *entry* roots, which forward to
//! the others. Only the first message of its chain that lacks echoes shows that an injection failed, because all later
//! ones wait for it.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Engine;
use super::rate::{Bucket, Rate};
use super::stall::EVICTABLE_LIFETIME;
use super::tally::Handle;
use crate::topology::Role;
use crate::types::{Class, Seq};

/// Pushing to every root may use this share of the uplink, up to [`MAX_DIRECT_RATE`].
const DIRECT_UPLINK_SHARE: f64 = 0.02;
const MAX_DIRECT_RATE: f64 = 500_000.0;
const DIRECT_BURST_SECONDS: f64 = 2.0;
/// Stripes with this many roots get a third entry.
const MANY_ROOTS: usize = 12;
const CONFIRMATION_TIMEOUT: Duration = Duration::from_millis(400);
const MAX_BACKOFF_EXPONENT: u32 = 3;
const MAX_RETRIES_PER_PASS: usize = 32;
/// After a stall so long that peers have evicted the chain's later messages, all of them are needed again.
const MAX_RETRIES_AFTER_EVICTION: usize = 512;
/// Above this delay, a sender repeats only its blocking message, and a root injects like any other member.
const MAX_SPARE_UPLINK_DELAY: Duration = Duration::from_millis(100);

struct Injection {
    handle: Handle,
    sent_at: Duration,
    attempt_count: u32,
    stripe: usize,
    /// The stripe's rotation when it was sent, or `None` if it went to every root.
    rotation: Option<usize>,
    /// It has come back through this node's parent.
    is_confirmed: bool,
}

#[derive(Default)]
pub struct Injector {
    /// The injected messages that few members have echoed.
    pending: BTreeMap<Seq, Injection>,
    /// How often the entry roots of each stripe were replaced.
    rotations: BTreeMap<usize, usize>,
    direct_bucket: Bucket,
    /// The first key of `pending` in the last retry pass.
    blocker: Option<Seq>,
}

impl Injector {
    pub fn confirm(&mut self, seq: Seq) {
        if let Some(injection) = self.pending.get_mut(&seq) {
            injection.is_confirmed = true;
        }
    }
}

impl Engine {
    pub(super) fn inject_message(&mut self, handle: Handle) {
        self.record_injection(self.table[handle].slot().seq);
        self.send_to_roots(handle, 0, false);
    }

    fn send_to_roots(&mut self, handle: Handle, attempt_count: u32, is_blocking: bool) {
        let Some(message) = self.load_message(handle) else { return };
        let has_spare_uplink = self.estimate_uplink_delay() < MAX_SPARE_UPLINK_DELAY;
        let (slot, topology) = (message.header().slot(), &self.relay.topology);
        let stripe = topology.get_message_stripe(message.header());
        let mut roots = topology.get_roots(stripe).to_vec();
        roots.retain(|&root| root != self.member_id);
        let entry_count = if roots.len() + 1 >= MANY_ROOTS { 3 } else { 2 };
        let direct_rate = (self.settings.uplink_bytes_per_second as f64 * DIRECT_UPLINK_SHARE).min(MAX_DIRECT_RATE);
        let direct_rate = Rate::new(direct_rate, direct_rate * DIRECT_BURST_SECONDS);
        let direct_cost = (roots.len() * message.bytes().len()) as f64;
        let is_direct = is_blocking
            || roots.len() <= entry_count
            || (topology.get_role(self.member_id, stripe) == Role::Root && self.is_relay() && has_spare_uplink)
            || (direct_cost < 2.0 * direct_rate.burst
                && self.injector.direct_bucket.try_take(self.now, direct_rate, direct_cost));
        let rotation = (!is_direct).then(|| self.injector.rotations.get(&stripe).copied().unwrap_or_default());
        if let Some(rotation) = rotation {
            let offset = (self.member_id.index() + rotation * entry_count) % roots.len();
            roots.rotate_left(offset);
            roots.sort_by_key(|&root| !self.peers[root].is_responsive(self.now) || self.peers[root].was_faulty_parent);
            roots.truncate(entry_count);
        }
        self.relay.injected_bytes += (roots.len() * message.bytes().len()) as f64;
        self.send_to_all(roots, if is_direct { Class::Push } else { Class::Inject }, message.bytes());
        let injection = Injection { handle, sent_at: self.now, attempt_count, stripe, rotation, is_confirmed: false };
        self.injector.pending.insert(slot.seq, injection);
    }

    fn is_spreading(&self, handle: Handle) -> bool {
        self.table.get(handle).is_none_or(|entry| {
            entry.is_decided
                || entry.is_closed
                || self.is_popular(handle)
                || self.outbox.find_by_id(entry.reference.id).is_none()
        })
    }

    pub(super) fn retry_injections(&mut self) {
        while self.injector.pending.first_key_value().is_some_and(|(_, injection)| self.is_spreading(injection.handle))
        {
            self.injector.pending.pop_first();
        }
        let (now, timeout) = (
            self.now,
            CONFIRMATION_TIMEOUT
                + self.estimate_uplink_delay()
                + self.get_overload_delay()
                + self.commits.get_disk_delay() * 2,
        );
        let is_overdue = |injection: &Injection| {
            let exponent = (injection.attempt_count + 2 * u32::from(injection.is_confirmed)).min(MAX_BACKOFF_EXPONENT);
            now >= injection.sent_at + timeout * (1 << exponent)
        };
        // Attempts that were made behind another blocker do not show that this message fails.
        if let Some(mut first) = self.injector.pending.first_entry()
            && self.injector.blocker.replace(*first.key()) != Some(*first.key())
        {
            first.get_mut().attempt_count = 0;
        }
        let Some((_, blocker)) = self.injector.pending.first_key_value().filter(|(_, first)| is_overdue(first)) else {
            return;
        };
        let failed_route = (blocker.stripe, blocker.rotation);
        if let (stripe, Some(rotation)) = failed_route {
            let current_rotation = self.injector.rotations.entry(stripe).or_default();
            *current_rotation = (rotation + 1).max(*current_rotation);
        }
        let is_lost = |injection: &&Injection| {
            let has_failed_route =
                injection.rotation.is_some() && (injection.stripe, injection.rotation) == failed_route;
            is_overdue(injection)
                || now >= injection.sent_at + EVICTABLE_LIFETIME
                || (has_failed_route && !injection.is_confirmed)
        };
        let is_evicted = self.outbox.get_first_injection_time().is_some_and(|time| now >= time + EVICTABLE_LIFETIME);
        let retry_count = if is_evicted { MAX_RETRIES_AFTER_EVICTION } else { MAX_RETRIES_PER_PASS };
        let lost = self.injector.pending.values().filter(is_lost).take(retry_count);
        let retries: Vec<_> = lost.map(|injection| (injection.handle, injection.attempt_count + 1)).collect();
        self.injector.pending.pop_first();
        for (index, (handle, attempt_count)) in retries.into_iter().enumerate() {
            if !self.is_spreading(handle) && (index == 0 || self.estimate_uplink_delay() < MAX_SPARE_UPLINK_DELAY) {
                self.send_to_roots(handle, attempt_count, index == 0);
            }
        }
    }
}
