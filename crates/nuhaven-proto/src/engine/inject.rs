//! Hands this node's own messages to the roots of their stripes.
//!
//! A sender with little traffic pushes to every root. A busy sender injects at a few roots, which forward to the
//! others, and moves on to other roots when a message does not come back through its own parent.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Engine;
use super::rate::{Bucket, Rate};
use super::tally::Handle;
use crate::topology::Role;
use crate::types::{Class, Seq};
use crate::wire::Name;

/// Pushing to every root may use this share of the uplink, up to [`MAX_DIRECT_RATE`].
const DIRECT_UPLINK_SHARE: f64 = 0.01;
const MAX_DIRECT_RATE: f64 = 250_000.0;
const DIRECT_BURST_SECONDS: f64 = 4.0;
const CONFIRMATION_TIMEOUT: Duration = Duration::from_millis(450);
const MAX_ATTEMPT_COUNT: u32 = 4;

struct Injection {
    handle: Handle,
    retry_at: Duration,
    attempt_count: u32,
    rotation: usize,
}

#[derive(Default)]
pub struct Injector {
    unconfirmed: BTreeMap<Seq, Injection>,
    /// How often the entry roots of each stripe were replaced.
    rotations: BTreeMap<usize, usize>,
    direct_bucket: Bucket,
}

impl Injector {
    pub fn confirm(&mut self, seq: Seq) {
        self.unconfirmed.remove(&seq);
    }
}

impl Engine {
    pub(super) fn inject_message(&mut self, handle: Handle, attempt_count: u32) {
        if self.is_coded(handle) {
            return self.disperse_message(handle, attempt_count);
        }
        let Some(message) = self.load_message(handle) else { return };
        let (slot, topology) = (message.header().slot(), &self.relay.topology);
        let stripe = topology.get_message_stripe(Name::from_slot(slot));
        let mut roots = topology.get_roots(stripe).to_vec();
        let is_root = topology.get_role(self.member_id, stripe) == Role::Root;
        let entry_count = if roots.len() >= 12 { 3 } else { 2 };
        let direct_rate = (self.settings.uplink_bytes_per_second as f64 * DIRECT_UPLINK_SHARE).min(MAX_DIRECT_RATE);
        let direct_rate = Rate::new(direct_rate, direct_rate * DIRECT_BURST_SECONDS);
        let direct_cost = (roots.len() * message.bytes().len()) as f64;
        let is_direct = roots.len() <= entry_count
            || (is_root && !self.relay.children.is_empty())
            || (direct_cost < 2.0 * direct_rate.burst
                && self.injector.direct_bucket.try_take(self.now, direct_rate, direct_cost));
        let rotation = self.injector.rotations.get(&stripe).copied().unwrap_or_default();
        if !is_direct {
            let offset = (self.member_id.index() + rotation * entry_count) % roots.len();
            roots.rotate_left(offset);
            roots.retain(|&root| root != self.member_id);
            roots.sort_by_key(|&root| !self.peers[root].is_responsive(self.now));
            roots.truncate(entry_count);
        }
        let round_trip_time = roots.iter().map(|&root| self.peers[root].round_trip_time()).min().unwrap_or_default();
        self.send_to_all(roots, if is_direct { Class::Push } else { Class::Inject }, message.bytes());
        // A root has no parent to confirm, so it waits for echoes, which take longer.
        let timeout = CONFIRMATION_TIMEOUT.max(round_trip_time * 2) * if is_direct || is_root { 2 } else { 1 };
        let retry_at = self.now + timeout * (1 << attempt_count);
        self.injector.unconfirmed.insert(slot.seq, Injection { handle, retry_at, attempt_count, rotation });
    }

    pub(super) fn retry_injections(&mut self) {
        let now = self.now;
        let overdue: Vec<_> =
            self.injector.unconfirmed.extract_if(.., |_, injection| injection.retry_at <= now).collect();
        for (_, Injection { handle, attempt_count, rotation, .. }) in overdue {
            let Some(entry) = self.table.get(handle) else { continue };
            if entry.is_decided || entry.is_closed || self.is_popular(handle) || attempt_count + 1 >= MAX_ATTEMPT_COUNT
            {
                continue;
            }
            let stripe = self.relay.topology.get_message_stripe(Name::from_slot(entry.slot()));
            let current_rotation = self.injector.rotations.entry(stripe).or_default();
            *current_rotation = (rotation + 1).max(*current_rotation);
            self.inject_message(handle, attempt_count + 1);
        }
    }
}
