//! Chooses the routes and the first recipients of this node's own messages, and sends again what does not spread.
//!
//! A sender with little traffic pushes to every root of the route. A busy one injects at a few *entry* roots, which
//! forward to the others. A message has passed its route when it comes back through this node's own parent.
//!
//! Retries of the oldest message cycle through all routes. Each member is a root of one route, so the sender's own copy
//! reaches all members whatever the relays do.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use fixedbitset::FixedBitSet;
use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand_chacha::ChaCha12Rng;

use super::topology::{Role, Route, Topology};
use crate::config::Limits;
use crate::flow::{Bucket, Median, Rate};
use crate::types::{Class, MemberId, MessageRef, Seq};

/// Pushing to every root may use this share of the uplink, up to [`MAX_DIRECT_RATE`].
const DIRECT_UPLINK_SHARE: f64 = 0.02;
const MAX_DIRECT_RATE: f64 = 500_000.0;
const DIRECT_BURST_SECONDS: f64 = 2.0;
/// Each entry sends a copy to every root, which costs little enough for a third entry with this many stripes.
const MANY_STRIPES: usize = 8;
const MIN_TIMEOUT: Duration = Duration::from_millis(300);
const MAX_TIMEOUT: Duration = Duration::from_secs(3);
/// Liars can echo to the sender alone, so a message counts as spread only this long without a quorum of echoes.
const QUORUM_TIMEOUT: Duration = Duration::from_millis(1500);
const AVOIDANCE_TIME: Duration = Duration::from_secs(4);
const MAX_BACKOFF_EXPONENT: u32 = 4;
const RECENT_ROUTE_COUNT: usize = 32;

/// How far a message has come, according to the votes for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Spread {
    Unknown,
    /// Members pull it, unless most of those votes are from liars.
    Voted,
    /// So many honest members have it that all others pull it.
    Echoed,
}

struct Injection {
    reference: MessageRef,
    route: Route,
    /// The routes of the present cycle through all routes, including `route`.
    attempted_routes: FixedBitSet,
    /// The stripe's rotation when it was sent.
    rotation: usize,
    sent_at: Duration,
    attempt_count: u32,
    has_returned: bool,
}

#[derive(Clone, Default)]
struct Stripe {
    /// Selects the group and the entries.
    rotation: usize,
    /// Selects other entries of the same group.
    entry_rotation: usize,
    rotated_at: Duration,
    failure_count: u32,
    avoided_until: Duration,
}

pub struct Injector {
    member_id: MemberId,
    /// The sent messages that few members have voted for.
    pending: BTreeMap<Seq, Injection>,
    /// When the first of `pending` became the first. Members could not echo it before.
    blocking_since: Duration,
    /// The messages that are [`Spread::Voted`], and when the first became the first.
    voted: BTreeMap<Seq, Injection>,
    voted_since: Duration,
    /// Messages up to this stay in `pending` until they are [`Spread::Echoed`].
    last_doubted_seq: Option<Seq>,
    stripes: Vec<Stripe>,
    /// The routes of the latest pushes, which work at least up to this node.
    recent_routes: VecDeque<Route>,
    return_times: Median,
    direct_bucket: Bucket,
}

impl Injector {
    pub fn new(member_id: MemberId) -> Self {
        let (pending, blocking_since, recent_routes, return_times, direct_bucket) = Default::default();
        let (voted, voted_since, last_doubted_seq) = Default::default();
        let stripes = vec![Stripe::default(); super::topology::MAX_STRIPE_COUNT];
        Self {
            member_id,
            pending,
            blocking_since,
            voted,
            voted_since,
            last_doubted_seq,
            stripes,
            recent_routes,
            return_times,
            direct_bucket,
        }
    }

    /// A sender keeps to one route per stripe, so that it needs few sessions.
    pub fn get_usual_route(&self, topology: &Topology, stripe: usize) -> Route {
        topology.get_route(
            stripe,
            self.member_id.index() / topology.stripe_count() + stripe + self.stripes[stripe].rotation,
        )
    }

    pub fn is_avoided(&self, now: Duration, topology: &Topology, route: Route) -> bool {
        let stripes = &self.stripes[..topology.stripe_count()];
        let avoided_count = stripes.iter().filter(|stripe| now < stripe.avoided_until).count();
        // Attackers can hold a fifth of the stripes. If more fail, they are congested, and avoiding them would congest the rest.
        topology.get_roots(route).is_empty()
            || (now < stripes[topology.get_stripe(route)].avoided_until && avoided_count <= stripes.len().div_ceil(4))
    }

    pub fn choose_route(&self, now: Duration, topology: &Topology, rng: &mut ChaCha12Rng) -> Route {
        let routes = (0..topology.stripe_count()).map(|stripe| self.get_usual_route(topology, stripe));
        routes.filter(|&route| !self.is_avoided(now, topology, route)).choose(rng).unwrap_or_default()
    }

    fn choose_retry_route(&self, now: Duration, topology: &Topology, seq: Seq, rng: &mut ChaCha12Rng) -> Route {
        let Injection { attempted_routes, attempt_count, .. } = &self.pending[&seq];
        let is_new = |route: &Route| *route < topology.route_count() && !attempted_routes.contains(*route);
        let is_usable = |route: &Route| is_new(route) && !self.is_avoided(now, topology, *route);
        let recent_routes: Vec<_> = self.recent_routes.iter().copied().filter(is_usable).collect();
        let must_complete_cycle =
            self.pending.keys().next() == Some(&seq) && has_exhausted_routes(topology, *attempt_count);
        (recent_routes.choose(rng).copied())
            .or_else(|| iter_routes(topology).find(is_new).filter(|_| must_complete_cycle))
            .unwrap_or_else(|| self.choose_route(now, topology, rng))
    }

    pub fn record_push(&mut self, route: Route) {
        self.recent_routes.truncate(RECENT_ROUTE_COUNT - 1);
        self.recent_routes.push_front(route);
    }

    pub fn record_return(&mut self, now: Duration, topology: &Topology, seq: Seq, route: Route) {
        if let Some(injection) = self.pending.get_mut(&seq).filter(|injection| !injection.has_returned) {
            injection.has_returned = true;
            // Relays control the time of a return, from which the next timeouts are derived.
            let return_time = now - injection.sent_at + MIN_TIMEOUT * injection.attempt_count;
            self.return_times.record(return_time.min(MAX_TIMEOUT));
        }
        let stripe = &mut self.stripes[topology.get_stripe(route)];
        stripe.failure_count = stripe.failure_count.saturating_sub(u32::from(now >= stripe.avoided_until));
    }

    /// Returns the first recipients of a message of `size` bytes, and their class.
    #[expect(clippy::too_many_arguments)]
    pub fn start_injection(
        &mut self,
        now: Duration,
        limits: &Limits,
        topology: &Topology,
        reference: MessageRef,
        size: usize,
        route: Route,
        is_responsive: impl Fn(MemberId) -> bool,
    ) -> (Vec<MemberId>, Class) {
        let mut roots = topology.get_roots(route).to_vec();
        let is_root = topology.get_role(self.member_id, route) == Role::Root;
        let entry_count = if topology.stripe_count() >= MANY_STRIPES { 3 } else { 2 };
        roots.retain(|&root| root != self.member_id);
        let Stripe { rotation, entry_rotation, .. } = self.stripes[topology.get_stripe(route)];
        let attempt_count = self.pending.get(&reference.slot.seq).map_or(0, |injection| injection.attempt_count + 1);
        let is_blocking = attempt_count > 0 && self.pending.keys().next() == Some(&reference.slot.seq);
        let is_cycle_open =
            |attempted: &FixedBitSet| iter_routes(topology).any(|other| other != route && !attempted.contains(other));
        let previous_routes = self.pending.remove(&reference.slot.seq).map(|previous| previous.attempted_routes);
        let mut attempted_routes = previous_routes.filter(is_cycle_open).unwrap_or_default();
        attempted_routes.grow_and_insert(route);
        let injection = Injection {
            reference,
            route,
            attempted_routes,
            rotation,
            sent_at: now,
            attempt_count,
            has_returned: is_root,
        };
        self.pending.insert(reference.slot.seq, injection);
        let direct_rate = (limits.uplink_rate * DIRECT_UPLINK_SHARE).min(MAX_DIRECT_RATE);
        let (direct_rate, direct_cost) =
            (Rate::new(direct_rate, direct_rate * DIRECT_BURST_SECONDS), (roots.len() * size) as f64);
        if roots.len() <= entry_count
            || (limits.is_relay && (is_root || is_blocking))
            || (is_blocking && has_exhausted_routes(topology, attempt_count))
            || (direct_cost < 2.0 * direct_rate.burst && self.direct_bucket.try_take(now, direct_rate, direct_cost))
        {
            return (roots, Class::Push);
        }
        let offset = (self.member_id.index() + (rotation + entry_rotation) * entry_count) % roots.len();
        roots.rotate_left(offset);
        roots.sort_by_key(|&root| !is_responsive(root));
        roots.truncate(entry_count);
        (roots, Class::Inject)
    }

    pub fn contains(&self, seq: Seq) -> bool {
        self.pending.contains_key(&seq) || self.voted.contains_key(&seq)
    }

    pub fn is_idle(&self) -> bool {
        self.pending.is_empty() && self.voted.is_empty()
    }

    /// Makes every message overdue, after an outage of this node.
    pub fn expire_all(&mut self) {
        self.stripes.iter_mut().for_each(|stripe| (stripe.failure_count, stripe.avoided_until) = Default::default());
        for injection in self.pending.values_mut() {
            (injection.sent_at, injection.attempt_count, injection.has_returned, injection.rotation) =
                (Duration::ZERO, 0, false, usize::MAX);
        }
    }

    fn update_pending(&mut self, now: Duration, get_spread: impl Fn(MessageRef) -> Spread) {
        while self.voted.first_key_value().is_none_or(|(_, first)| get_spread(first.reference) == Spread::Echoed) {
            self.voted_since = now;
            if self.voted.pop_first().is_none() {
                break;
            }
        }
        if now >= self.voted_since + QUORUM_TIMEOUT {
            self.pending.append(&mut self.voted);
            self.last_doubted_seq = self.pending.keys().next_back().copied();
        }
        while let Some(first) = self.pending.first_entry() {
            match get_spread(first.get().reference) {
                Spread::Echoed => drop(first.remove()),
                Spread::Voted if Some(*first.key()) > self.last_doubted_seq => {
                    self.voted.extend([first.remove_entry()])
                }
                _ => break,
            }
            self.blocking_since = now;
        }
    }

    /// Returns the overdue messages, each with a new route.
    #[expect(clippy::too_many_arguments)]
    pub fn list_retries(
        &mut self,
        now: Duration,
        limits: &Limits,
        topology: &Topology,
        round_trip_time: Duration,
        push_slack: Duration,
        rng: &mut ChaCha12Rng,
        get_spread: impl Fn(MessageRef) -> Spread,
    ) -> Vec<(MessageRef, Route, u32)> {
        self.update_pending(now, get_spread);
        let Some((_, first)) = self.pending.first_key_value() else { return Vec::new() };
        // Four hops take about two round trips.
        let return_time = self.return_times.compute().unwrap_or(2 * round_trip_time);
        let base_timeout = MIN_TIMEOUT + return_time * 3 / 2;
        let (timeout, is_network_slow) = (base_timeout + push_slack, push_slack > MIN_TIMEOUT);
        // Other entries cost nothing, so in a slow network a stripe gets them before its late message is sent again.
        for late in self.pending.values().filter(|late| !late.has_returned && now >= late.sent_at + base_timeout) {
            let stripe = &mut self.stripes[topology.get_stripe(late.route)];
            if late.sent_at > stripe.rotated_at {
                (stripe.entry_rotation, stripe.rotated_at) = (stripe.entry_rotation + 1, now);
            }
        }
        let get_timeout = |injection: &Injection| {
            (timeout * (1 << injection.attempt_count.min(MAX_BACKOFF_EXPONENT))).min(MAX_TIMEOUT.max(timeout))
        };
        // Hostile relays can return a message to its sender alone.
        let echo_timeout = if is_network_slow { get_timeout(first) } else { timeout / 3 };
        let due_at = (first.sent_at + get_timeout(first)).max(self.blocking_since + echo_timeout);
        let is_blocked = now >= due_at + 2 * limits.vote_interval;
        let blocked_route = is_blocked.then_some(first.route);
        // The other returns may then be false too, and each would block the chain for another timeout.
        let is_return_false = is_blocked && first.has_returned && !is_network_slow;
        // A message of a replaced key gets no echo until a node has all up to the first one of the current key.
        let last_version = self.pending.keys().next_back().map(|seq| seq.roster_version());
        let last_blocking_seq = self.pending.keys().copied().find(|seq| Some(seq.roster_version()) == last_version);
        let is_overdue = |injection: &&Injection| {
            (is_blocked && Some(injection.reference.slot.seq) <= last_blocking_seq)
                || (now >= injection.sent_at + get_timeout(injection)
                    && (!injection.has_returned || is_return_false || blocked_route == Some(injection.route)))
        };
        let overdue: Vec<_> = self
            .pending
            .values()
            .filter(is_overdue)
            .map(|injection| {
                let has_failed = !injection.has_returned || blocked_route == Some(injection.route);
                (injection.reference, injection.route, has_failed.then_some(injection.rotation))
            })
            .collect();
        for &(_, route, rotation) in &overdue {
            let is_usual = self.get_usual_route(topology, topology.get_stripe(route)) == route;
            let stripe = &mut self.stripes[topology.get_stripe(route)];
            if is_usual && Some(stripe.rotation) == rotation {
                stripe.avoided_until = now + AVOIDANCE_TIME * (1 << stripe.failure_count);
                (stripe.rotation, stripe.failure_count) =
                    (stripe.rotation + 1, (stripe.failure_count + 1).min(MAX_BACKOFF_EXPONENT));
            }
        }
        overdue
            .into_iter()
            .map(|(reference, ..)| {
                (reference, self.choose_retry_route(now, topology, reference.slot.seq, rng), rng.random())
            })
            .collect()
    }
}

/// Iterates over the routes that have a root.
fn iter_routes(topology: &Topology) -> impl Iterator<Item = Route> + '_ {
    (0..topology.route_count()).filter(|&route| !topology.get_roots(route).is_empty())
}

/// After one failed attempt per route, the oldest message relies neither on entries nor on a random route.
fn has_exhausted_routes(topology: &Topology, attempt_count: u32) -> bool {
    attempt_count as usize >= topology.route_count()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::SeedableRng;

    use super::*;
    use crate::test_support::{create_limits, create_roster, create_slot};

    /// Retries a message that gets no vote, during the time of two attempts per route. `run_relays` is called before
    /// each attempt. Returns the number of members that have received a copy.
    fn count_recipients(is_relay: bool, run_relays: impl Fn(&mut Injector, Duration, &Topology, Seq)) -> usize {
        let (topology, mut limits) = (Topology::new(&create_roster(600)), create_limits(600));
        (limits.is_relay, limits.uplink_rate) = (is_relay, 1e6);
        let (mut injector, mut rng) = (Injector::new(MemberId(0)), ChaCha12Rng::seed_from_u64(1));
        let reference = MessageRef { slot: create_slot(0, 1, 0), id: Default::default() };
        let step = Duration::from_millis(100);
        let (mut recipients, mut route) = (BTreeSet::new(), Some(0));
        for now in (0..2 * 52 * topology.route_count() as u32).map(|step_count| step * step_count) {
            if let Some(route) = route {
                run_relays(&mut injector, now, &topology, reference.slot.seq);
                let (roots, _) = injector.start_injection(now, &limits, &topology, reference, 60_000, route, |_| true);
                recipients.extend(roots);
            }
            let retries =
                injector.list_retries(now, &limits, &topology, step, Duration::ZERO, &mut rng, |_| Spread::Unknown);
            route = retries.first().map(|&(_, route, _)| route);
        }
        recipients.len()
    }

    #[test]
    fn retries_reach_every_member_whichever_routes_have_brought_pushes() {
        for is_relay in [true, false] {
            let recipient_count = count_recipients(is_relay, |injector, _, _, _| {
                [17, 18, 19].into_iter().for_each(|route| injector.record_push(route));
            });
            assert_eq!(recipient_count, 599, "is_relay {is_relay}");
        }
    }

    #[test]
    fn returns_just_before_each_timeout_do_not_extend_it_without_limit() {
        let recipient_count =
            count_recipients(true, |injector, now, topology, seq| injector.record_return(now, topology, seq, 0));
        assert_eq!(recipient_count, 599);
    }
}
