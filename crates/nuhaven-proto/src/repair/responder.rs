//! Serves pulls. The peer that has lately been served least for its role's weight goes first, within what the uplink has left.
//!
//! A partner that has paused its shards is served from their share of the uplink instead. Otherwise it would share the rate
//! of pulls equally with hostile members that pull everything, and get less than the network's traffic.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use super::sources::RESPONSE_LIFETIME;
use crate::config::Limits;
use crate::flow::{Bucket, Rate};
use crate::member_table::MemberTable;
use crate::message::MAX_MESSAGE_SIZE;
use crate::roster::Role;
use crate::storage::{Found, Lookup, LookupOwner, Purpose, Storage};
use crate::types::{Class, MemberId, MessageRef, SendQueues, Slot, Transmit};

/// Divided among the voters, within these bounds for each. An observer gets its part among the peers with queued lookups.
const MAX_QUEUED_LOOKUPS: usize = 131_072;
const PEER_QUEUE_SIZES: (usize, usize) = (256, 1024);
const MAX_READS_PER_PEER: usize = 64;
const MAX_READS: usize = 1024;
/// For all observers together. The lookup thread serves members in turn, so they are not guaranteed one read each.
const MAX_OBSERVER_READS: usize = MAX_READS / 5;
/// Charged when a read starts.
const READ_COST: u64 = 4096;
/// Pulls use an idle uplink. A busy one serves this share of the budget, up to [`MAX_UPLINK_BACKLOG`].
const RESERVED_BUDGET_SHARE: f64 = 0.2;
const MAX_UPLINK_BACKLOG: Duration = Duration::from_millis(300);
/// Pulls may use the part of the uplink that lets this many members of a sample catch up at link speed, or
/// [`RESERVED_BUDGET_SHARE`] of the budget if that is more.
const CATCH_UP_COUNT: f64 = 32.0;
/// A peer can use this fraction of the reserved rate, but all of its burst.
const PEER_RESERVED_SHARE: f64 = 1.0 / 24.0;
/// Served cost is forgotten with this time constant. A member that pulls all the time thus yields to one that catches up.
const USAGE_SECONDS: f64 = 10.0;
/// The peers that have waited this long, divided by their role's weight, get every second turn. Otherwise idle peers that
/// start to pull could interrupt a catch-up for longer than [`crate::timeouts::GAP_DEADLINE`].
const MAX_RANKED_WAIT: Duration = Duration::from_secs(1);
/// The transport cannot withdraw a response, so a slow session's responses wait here, where a cancellation reaches them.
const MAX_PEER_BACKLOG: usize = 2 * MAX_MESSAGE_SIZE;

/// The part of a message that a pull asks for. It is the [`LookupOwner::number`] of its read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Extent {
    Message,
    Header,
    /// The original in a carrier. Only a responder uses this and the next.
    Original,
    OriginalHeader,
}

impl Extent {
    /// Returns the same part of the original in a carrier.
    pub fn to_original(self) -> Self {
        if self == Self::Header { Self::OriginalHeader } else { Self::Original }
    }
}

/// The logarithm of a peer's decayed cost, plus the time in [`USAGE_SECONDS`], so that the order needs no update as time
/// passes. It holds the bits of a non-negative `f64`, which compare like the number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Rank(u64);

impl Rank {
    fn add_cost(&mut self, now: Duration, cost: u64) {
        let time = now.as_secs_f64() / USAGE_SECONDS;
        let usage = (f64::from_bits(self.0) - time).exp() + cost.max(1) as f64;
        self.0 = (time + usage.ln()).to_bits();
    }
}

#[derive(Default)]
struct Peer {
    role: Role,
    lookups: VecDeque<(Duration, Lookup, Extent)>,
    read_count: usize,
    /// What remains of the byte limits of its unfinished pulls. The last response may exceed it.
    remaining_bytes: usize,
    /// Its position in the order of service.
    rank: Rank,
    /// See [`MAX_RANKED_WAIT`]. The wait starts at its last turn, or when its queue stops being empty.
    overdue_at: Duration,
    /// Cost that is added at its next turn.
    deferred_cost: u64,
    reserved_bucket: Bucket,
    /// It drains only while the peer has a rate in [`Responder::partner_rates`].
    partner_bucket: Bucket,
}

impl Peer {
    fn start_wait(&mut self, now: Duration, limits: &Limits) {
        self.overdue_at = now + MAX_RANKED_WAIT.div_f64(limits.role_weights.get_relative_weight(self.role));
    }
}

#[derive(Default)]
pub struct Responder {
    peers: MemberTable<Peer>,
    /// The peers with queued lookups.
    order: BTreeSet<(Rank, MemberId)>,
    /// The same peers, by [`Peer::overdue_at`].
    wait_order: BTreeSet<(Duration, MemberId)>,
    /// Alternates with each turn.
    is_overdue_turn: bool,
    /// Indexed by [`Role`].
    read_counts: [usize; 2],
    bucket: Bucket,
    reserved_bucket: Bucket,
    /// See [`Self::set_partner_rates`].
    partner_rates: BTreeMap<MemberId, f64>,
    polled_at: Duration,
    /// Slots to report as unavailable.
    pub unavailable: BTreeMap<MemberId, Vec<Slot>>,
    /// Slots to report as beyond the byte limit.
    pub deferred: BTreeMap<MemberId, Vec<Slot>>,
    pub expired_count: u64,
}

impl Responder {
    pub fn is_idle(&self) -> bool {
        self.order.is_empty() && self.unavailable.is_empty()
    }

    /// Call it before the lookups of each pull.
    pub fn start_pull(&mut self, member: MemberId, role: Role, byte_limit: u32) {
        let peer = &mut self.peers[member];
        self.read_counts[std::mem::replace(&mut peer.role, role) as usize] -= peer.read_count;
        self.read_counts[role as usize] += peer.read_count;
        let is_idle = peer.lookups.is_empty() && peer.read_count == 0;
        peer.remaining_bytes = (if is_idle { 0 } else { peer.remaining_bytes }).saturating_add(byte_limit as usize);
    }

    pub fn cancel_pulls(&mut self, member: MemberId, slots: Vec<Slot>) {
        let (peer, slots) = (&mut self.peers[member], BTreeSet::from_iter(slots));
        peer.lookups.retain(|&(_, lookup, _)| get_slot(lookup).is_none_or(|slot| !slots.contains(&slot)));
        if peer.lookups.is_empty() {
            self.remove_from_orders(member);
        }
    }

    fn insert_into_orders(&mut self, member: MemberId) {
        let peer = &self.peers[member];
        self.order.insert((peer.rank, member));
        self.wait_order.insert((peer.overdue_at, member));
    }

    fn remove_from_orders(&mut self, member: MemberId) {
        let peer = &self.peers[member];
        self.order.remove(&(peer.rank, member));
        self.wait_order.remove(&(peer.overdue_at, member));
    }

    fn pop_next_peer(&mut self, now: Duration) -> Option<MemberId> {
        let &(overdue_at, oldest) = self.wait_order.first()?;
        let is_overdue = self.is_overdue_turn && now >= overdue_at;
        let member = if is_overdue { oldest } else { self.order.first()?.1 };
        self.remove_from_orders(member);
        Some(member)
    }

    /// Each lookup is a [`Lookup::Message`] or a [`Lookup::Delivery`]. A peer repeats its pull while a slow link blocks it
    /// here, so a repeat only renews the queued lookup.
    pub fn queue_lookups(&mut self, now: Duration, limits: &Limits, member: MemberId, lookups: &[(Lookup, Extent)]) {
        if self.peers[member].lookups.is_empty() && !lookups.is_empty() {
            self.peers[member].start_wait(now, limits);
            self.insert_into_orders(member);
        }
        let (peer, mut unqueued) = (&mut self.peers[member], BTreeSet::from_iter(lookups.iter().copied()));
        for (expires_at, lookup, extent) in &mut peer.lookups {
            if unqueued.remove(&(*lookup, *extent)) {
                *expires_at = now + RESPONSE_LIFETIME;
            }
        }
        let (peer_count, min_size) = match peer.role {
            Role::Voter => (limits.role_weights.other_count, PEER_QUEUE_SIZES.0),
            Role::Observer => (self.order.len(), 1),
        };
        let max_size = (MAX_QUEUED_LOOKUPS / peer_count.max(1)).clamp(min_size, PEER_QUEUE_SIZES.1);
        for &(lookup, extent) in lookups.iter().filter(|key| unqueued.remove(key)) {
            if peer.lookups.len() < max_size {
                peer.lookups.push_back((now + RESPONSE_LIFETIME, lookup, extent));
            } else {
                self.expired_count += 1;
            }
        }
    }

    /// Forgets all costs, whose unit depends on the budget.
    pub fn handle_budget_change(&mut self) {
        (self.bucket, self.reserved_bucket) = Default::default();
        for peer in self.peers.values_mut() {
            (peer.rank, peer.deferred_cost, peer.reserved_bucket, peer.partner_bucket) = Default::default();
        }
        self.order = self.order.iter().map(|&(_, member)| (Rank::default(), member)).collect();
    }

    pub fn refuse_pull(&mut self, member: MemberId, slot: Slot) {
        self.unavailable.entry(member).or_default().push(slot);
    }

    /// Sets the cost per second that each paused partner may pull outside the order and the limits of all other pulls.
    pub fn set_partner_rates(&mut self, now: Duration, rates: BTreeMap<MemberId, f64>) {
        for &member in self.partner_rates.keys().chain(rates.keys()) {
            self.peers[member].partner_bucket.drain(now, self.partner_rates.get(&member).copied().unwrap_or(0.0));
        }
        (self.partner_rates, self.polled_at) = (rates, now);
    }

    /// Charges `cost` unless `member` has no partner's rate, or has used it up.
    fn try_charge_partner(&mut self, member: MemberId, cost: f64) -> bool {
        let rate = self.partner_rates.get(&member).map(|&per_second| Rate::new(per_second, per_second / 2.0));
        rate.is_some_and(|rate| self.peers[member].partner_bucket.try_take(self.polled_at, rate, cost))
    }

    pub fn poll_responses(
        &mut self,
        now: Duration,
        limits: &Limits,
        queues: &dyn SendQueues,
        storage: &mut dyn Storage,
        transmits: &mut Vec<Transmit>,
    ) {
        let per_second = (limits.uplink_rate * CATCH_UP_COUNT / limits.sample_size as f64)
            .max(limits.budget_rate * RESERVED_BUDGET_SHARE);
        let rate = Rate::new(per_second, per_second / 2.0);
        let (mut backlog, mut blocked) = (queues.add_to_backlog(transmits), Vec::new());
        let (reserved_rate, max_idle_backlog) =
            (get_reserved_rate(limits), limits.get_uplink_bytes(3 * limits.batch_interval / 2));
        let peer_rate = Rate::new(reserved_rate.per_second * PEER_RESERVED_SHARE, reserved_rate.burst);
        let max_backlog = limits.get_uplink_bytes(MAX_UPLINK_BACKLOG);
        self.polled_at = now;
        for member in Vec::from_iter(self.partner_rates.keys().copied()) {
            while backlog < max_backlog
                && !self.peers[member].lookups.is_empty()
                && self.try_charge_partner(member, 0.0)
            {
                self.remove_from_orders(member);
                let Some(byte_count) = self.serve_peer(limits, member, true, queues, storage, transmits) else {
                    self.insert_into_orders(member);
                    break;
                };
                backlog += byte_count;
            }
        }
        while backlog < max_backlog
            && (backlog <= max_idle_backlog || self.reserved_bucket.try_take(now, reserved_rate, 0.0))
            && self.bucket.try_take(now, rate, 0.0)
            && let Some(member) = self.pop_next_peer(now)
        {
            let has_turn =
                self.peers[member].reserved_bucket.try_take(now, peer_rate, 0.0) || backlog <= max_idle_backlog;
            match self.serve_peer(limits, member, has_turn, queues, storage, transmits) {
                Some(byte_count) => backlog += byte_count,
                None => blocked.push(member),
            }
        }
        blocked.into_iter().for_each(|member| self.insert_into_orders(member));
    }

    /// Serves the first lookup of `member`, which is not in the orders. Returns the bytes sent, or `None` if the peer is
    /// blocked, and then leaves it out of the orders.
    fn serve_peer(
        &mut self,
        limits: &Limits,
        member: MemberId,
        has_turn: bool,
        queues: &dyn SendQueues,
        storage: &mut dyn Storage,
        transmits: &mut Vec<Transmit>,
    ) -> Option<usize> {
        let now = self.polled_at;
        let peer = &mut self.peers[member];
        while peer.lookups.pop_front_if(|(expires_at, ..)| *expires_at <= now).is_some() {
            self.expired_count += 1;
        }
        if peer.remaining_bytes == 0 {
            let slots = peer.lookups.drain(..).filter_map(|(_, lookup, _)| get_slot(lookup));
            self.deferred.entry(member).or_default().extend(slots);
        }
        let Some(&(_, lookup, extent)) = peer.lookups.front() else {
            peer.lookups.shrink_to_fit();
            return Some(0);
        };
        let result = storage.try_look_up(lookup);
        let role_read_count = &mut self.read_counts[peer.role as usize];
        let may_read = peer.read_count < MAX_READS_PER_PEER
            && match peer.role {
                Role::Voter => peer.read_count == 0 || *role_read_count < MAX_READS,
                Role::Observer => *role_read_count < MAX_OBSERVER_READS,
            };
        if !has_turn || queues.get_queued_bytes(member) >= MAX_PEER_BACKLOG || (result.is_err() && !may_read) {
            return None;
        }
        peer.lookups.pop_front();
        let owner = LookupOwner { purpose: Purpose::Pull, member, number: extent as u64 };
        let mut byte_count = 0;
        if let Ok(found) = result {
            byte_count = self.send_result(limits, owner, lookup, found, transmits);
        } else {
            storage.start_lookups(owner, &[lookup]);
            (peer.read_count, *role_read_count) = (peer.read_count + 1, *role_read_count + 1);
            peer.deferred_cost += READ_COST;
        }
        let peer = &mut self.peers[member];
        let cost = (std::mem::take(&mut peer.deferred_cost) + 1) as f64;
        peer.rank.add_cost(now, (cost / limits.role_weights.get_relative_weight(peer.role)) as u64);
        peer.start_wait(now, limits);
        self.is_overdue_turn ^= true;
        if !peer.lookups.is_empty() {
            self.insert_into_orders(member);
        }
        Some(byte_count)
    }

    pub fn handle_read(
        &mut self,
        limits: &Limits,
        owner @ LookupOwner { member, .. }: LookupOwner,
        lookup: Lookup,
        found: Found,
        transmits: &mut Vec<Transmit>,
    ) {
        self.peers[member].read_count -= 1;
        self.read_counts[self.peers[member].role as usize] -= 1;
        self.send_result(limits, owner, lookup, found, transmits);
    }

    /// Returns the bytes sent.
    fn send_result(
        &mut self,
        limits: &Limits,
        LookupOwner { member: peer, number, .. }: LookupOwner,
        lookup: Lookup,
        found: Found,
        transmits: &mut Vec<Transmit>,
    ) -> usize {
        // A refusal counts toward a gap at the requester.
        if found == Found::Unreadable {
            return 0;
        }
        let message = match found.into_message() {
            Some(message) if self.peers[peer].remaining_bytes > 0 => message,
            message => {
                let slots = if message.is_some() { &mut self.deferred } else { &mut self.unavailable };
                slots.entry(peer).or_default().extend(get_slot(lookup));
                return 0;
            }
        };
        // A header costs the disk as much as its message, and a copy of it does not keep the payload in memory.
        let cost = limits.get_cost(message.bytes().len());
        let bytes = if number == Extent::Header as u64 {
            message.header().to_detached().bytes().clone()
        } else if number == Extent::Original as u64 {
            message.to_original().bytes().clone()
        } else if number == Extent::OriginalHeader as u64 {
            message.header().to_original().to_detached().bytes().clone()
        } else {
            message.bytes().clone()
        };
        self.peers[peer].remaining_bytes = self.peers[peer].remaining_bytes.saturating_sub(bytes.len());
        if !self.try_charge_partner(peer, cost) {
            self.peers[peer].deferred_cost += cost as u64;
            self.peers[peer].reserved_bucket.add(cost, get_reserved_rate(limits).burst + cost);
            self.bucket.add(cost, f64::INFINITY);
            self.reserved_bucket.add(cost, get_reserved_rate(limits).burst + cost);
        }
        transmits.push(Transmit { peer, class: Class::Pull, bytes: bytes.clone() });
        bytes.len()
    }
}

fn get_slot(lookup: Lookup) -> Option<Slot> {
    match lookup {
        Lookup::Delivery(slot) | Lookup::Message(MessageRef { slot, .. }) => Some(slot),
        _ => None,
    }
}

fn get_reserved_rate(limits: &Limits) -> Rate {
    Rate::new(limits.budget_rate * RESERVED_BUDGET_SHARE, limits.budget_rate * RESERVED_BUDGET_SHARE / 2.0)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::{NullStorage, create_limits, create_messages};
    use crate::timeouts::GAP_DEADLINE;
    use crate::types::EmptyQueues;

    /// Member 1 saturates the responder from the start, and `later_count` others from 20 s on.
    fn measure_longest_wait(later_count: u16) -> Duration {
        let (limits, message) = (create_limits(600), create_messages(0, &[10_000]).remove(0));
        let (mut responder, mut storage) = (Responder::default(), NullStorage::default());
        let lookup = Lookup::Message(message.header().reference());
        storage.cached_message = Some(message);
        let (mut served_at, mut longest_wait) = (Duration::ZERO, Duration::ZERO);
        for now in (0..40_000).step_by(2).map(Duration::from_millis) {
            for member in (1..=1 + if now.as_secs() < 20 { 0 } else { later_count }).map(MemberId) {
                if responder.peers[member].lookups.is_empty() {
                    responder.start_pull(member, Role::Voter, u32::MAX);
                    responder.queue_lookups(now, &limits, member, &[(lookup, Extent::Header)]);
                }
            }
            let mut transmits = Vec::new();
            responder.poll_responses(now, &limits, &EmptyQueues, &mut storage, &mut transmits);
            if transmits.iter().any(|transmit| transmit.peer == MemberId(1)) {
                served_at = now;
            }
            longest_wait = longest_wait.max(now - served_at);
        }
        longest_wait
    }

    #[test]
    fn repeated_pulls_take_no_room_and_the_others_overflow_or_expire() {
        let (limits, member, mut responder) = (create_limits(600), MemberId(1), Responder::default());
        let messages = create_messages(0, &[1; PEER_QUEUE_SIZES.0 + 10]);
        let lookups = messages.iter().map(|message| (Lookup::Message(message.header().reference()), Extent::Message));
        let lookups = Vec::from_iter(lookups);
        responder.start_pull(member, Role::Voter, u32::MAX);
        let expired_counts = [&lookups[..5], &lookups[..5], &lookups[..]].map(|pulled| {
            responder.queue_lookups(Duration::ZERO, &limits, member, pulled);
            (responder.peers[member].lookups.len(), responder.expired_count)
        });
        assert_eq!(expired_counts, [(5, 0), (5, 0), (PEER_QUEUE_SIZES.0, 10)]);
        // Only the last queued lookup is renewed, by two copies. Another peer pulls while the queue is full.
        let (mut storage, mut transmits, other) = (NullStorage::default(), Vec::new(), MemberId(2));
        let renewed = lookups[PEER_QUEUE_SIZES.0 - 1];
        storage.cached_message = Some(messages[PEER_QUEUE_SIZES.0 - 1].clone());
        responder.start_pull(other, Role::Voter, u32::MAX);
        for peer in [member, other] {
            responder.queue_lookups(RESPONSE_LIFETIME / 2, &limits, peer, &[renewed; 2]);
        }
        responder.poll_responses(RESPONSE_LIFETIME, &limits, &EmptyQueues, &mut storage, &mut transmits);
        let mut served_peers = Vec::from_iter(transmits.iter().map(|transmit| transmit.peer));
        served_peers.sort_unstable();
        assert_eq!((responder.expired_count, served_peers), (lookups.len() as u64 - 1, vec![member, other]));
    }

    #[test]
    fn catch_up_is_served_within_the_gap_deadline_when_idle_peers_start_to_pull() {
        let waits = [1, 4, 100].map(measure_longest_wait);
        assert!(waits.iter().all(|&wait| wait < GAP_DEADLINE / 2), "the longest waits are {waits:?}");
    }

    /// 100 members pull all the time. Returns the kB per second that member 1 gets, with a partner's rate of 1 MB/s whenever
    /// `is_paused` holds for the millisecond.
    fn measure_partner_rate(is_paused: impl Fn(u64) -> bool) -> usize {
        let (limits, message) = (create_limits(600), create_messages(0, &[10_000]).remove(0));
        let (mut responder, mut storage) = (Responder::default(), NullStorage::default());
        let (lookup, size) = (Lookup::Message(message.header().reference()), message.bytes().len());
        storage.cached_message = Some(message);
        let mut transmits = Vec::new();
        let count_responses = |millis| {
            let now = Duration::from_millis(millis);
            responder.set_partner_rates(now, is_paused(millis).then_some((MemberId(1), 1e6)).into_iter().collect());
            for member in (1..=100).map(MemberId) {
                responder.start_pull(member, Role::Voter, u32::MAX);
                responder.queue_lookups(now, &limits, member, &[(lookup, Extent::Message)]);
            }
            responder.poll_responses(now, &limits, &EmptyQueues, &mut storage, &mut transmits);
            transmits.drain(..).filter(|transmit| transmit.peer == MemberId(1)).count()
        };
        (0..20_000).step_by(2).map(count_responses).sum::<usize>() * size / 20_000
    }

    #[test]
    fn paused_partner_gets_its_rate_among_members_that_pull_everything_for_as_long_as_it_pauses() {
        let rates = [0, 100, 1000].map(|paused_millis| measure_partner_rate(|millis| millis % 1000 < paused_millis));
        assert!(rates[0] < 50 && (100..200).contains(&rates[1]) && (1000..1100).contains(&rates[2]), "rates {rates:?}");
    }

    #[test]
    fn peer_that_pulls_all_the_time_ranks_behind_a_burst_and_recovers_when_idle() {
        let (mut steady, mut burst) = (Rank::default(), Rank::default());
        (0..60).for_each(|second| steady.add_cost(Duration::from_secs(second), 100_000));
        burst.add_cost(Duration::from_secs(60), 500_000);
        assert!(burst < steady);
        burst.add_cost(Duration::from_secs(80), 100_000);
        assert!(steady < burst);
    }
}
