//! Attaches to parents for every route, and replaces those that lose or delay messages.

use std::collections::VecDeque;
use std::time::Duration;

use super::topology::{Role, Route, Topology};
use crate::flow::{Bucket, Rate};
use crate::member_table::MemberTable;
use crate::types::{MemberId, MessageId};
use crate::wire::Packet;

const ATTACH_TIMEOUT_MARGIN: Duration = Duration::from_millis(100);
const REFRESH_INTERVAL: Duration = Duration::from_secs(10);
const REFRESH_TIMEOUT: Duration = Duration::from_millis(700);
const MAX_UNANSWERED_REFRESHES: u8 = 3;
/// Pause after all candidates have refused, if messages are missed and if none are.
const BUSY_RETRY_DELAY: Duration = Duration::from_secs(1);
const IDLE_RETRY_DELAY: Duration = Duration::from_secs(10);
/// A pulled message adds [`LATE_SCORE`], one that the parent does not push at all adds 1, and a pushed one multiplies
/// the score by [`HIT_DECAY`].
const MAX_FAULT_SCORE: f32 = 3.5;
const LATE_SCORE: f32 = 0.25;
const HIT_DECAY: f32 = 0.98;
/// A sender whose messages are missed in two feeds within this time is the cause, by flooding or by withholding them.
const SENDER_FAULT_TIME: Duration = Duration::from_secs(1);
/// How much later than a pull, or than the other parent of a branch, a parent may push a message.
const SECOND_COPY_DELAY: Duration = Duration::from_millis(400);
const MAX_AWAITED_COPIES: usize = 256;
/// A new parent is not responsible for messages that were already in transit.
const GRACE_PERIOD: Duration = Duration::from_millis(800);
/// Pushes are accepted for this long after a request to attach or to detach.
const TRANSIT_TIME: Duration = Duration::from_secs(2);
/// If more parents than this seem faulty, the fault is more likely in this node's own link.
const REPLACEMENT_RATE: Rate = Rate::new(1.0, 16.0);

struct Parent {
    member: MemberId,
    scored_from: Duration,
    refresh_at: Duration,
    unanswered_count: u8,
    fault_score: f32,
    /// It stays until a successor has accepted this node.
    is_replaced: bool,
}

/// The traffic that this node gets from the same parents: another stripe, or another route of its own stripe.
#[derive(Default)]
struct Feed {
    required_count: usize,
    candidates: Vec<MemberId>,
    /// The candidates asked so far, counting on through repeated searches.
    asked_count: usize,
    failed_search_count: u32,
    attach_at: Duration,
    parents: Vec<Parent>,
    awaited_copies: VecDeque<AwaitedCopy>,
}

/// A message that a parent has yet to push.
struct AwaitedCopy {
    received_at: Duration,
    id: MessageId,
    sender: MemberId,
    /// `None` if the message was pulled.
    first_pusher: Option<MemberId>,
}

/// Where a sender's messages were missed last.
#[derive(Default)]
struct SenderMisses {
    feed_index: usize,
    missed_at: Option<Duration>,
    suspected_until: Duration,
}

impl SenderMisses {
    /// Returns whether the feed is responsible for the miss.
    fn record_miss(&mut self, now: Duration, feed_index: usize) -> bool {
        let missed_at = self.missed_at.replace(now);
        if std::mem::replace(&mut self.feed_index, feed_index) != feed_index {
            self.suspected_until = missed_at.map_or(Duration::ZERO, |at| at + SENDER_FAULT_TIME);
        }
        now >= self.suspected_until
    }
}

impl Feed {
    fn find_parent(&mut self, member: MemberId) -> Option<&mut Parent> {
        self.parents.iter_mut().find(|parent| parent.member == member)
    }

    fn needs_parent(&self) -> bool {
        self.parents.iter().filter(|parent| !parent.is_replaced).count() < self.required_count
    }

    fn add_fault_score(&mut self, missed_at: Duration, score: f32, except: Option<MemberId>) {
        for parent in
            self.parents.iter_mut().filter(|parent| missed_at >= parent.scored_from && Some(parent.member) != except)
        {
            parent.fault_score = (parent.fault_score + score).min(2.0 * MAX_FAULT_SCORE);
        }
    }
}

pub struct Parents {
    member_id: MemberId,
    /// Indexed by the route, or by the stripe for a leaf.
    feeds: Vec<Feed>,
    accepted_until: MemberTable<Duration>,
    sender_misses: MemberTable<SenderMisses>,
    replacement_bucket: Bucket,
    pub change_count: u64,
}

impl Parents {
    pub fn new(member_id: MemberId, topology: &Topology) -> Self {
        let (feeds, accepted_until, sender_misses, replacement_bucket, change_count) = Default::default();
        let mut parents = Self { member_id, feeds, accepted_until, sender_misses, replacement_bucket, change_count };
        parents.set_topology(topology);
        parents
    }

    /// Keeps the parents that are still useful. The others are detached at their next push.
    pub fn set_topology(&mut self, topology: &Topology) {
        let create_feed = |route| {
            let candidates = topology.list_candidates(self.member_id, route);
            let is_branch = topology.get_role(self.member_id, route) == Role::Branch;
            Feed { required_count: candidates.len().min(1 + usize::from(is_branch)), candidates, ..Feed::default() }
        };
        let routes = 0..topology.route_count();
        let feeds = routes.map(|route| {
            if self.get_feed_index(topology, route) == route { create_feed(route) } else { Feed::default() }
        });
        let feeds = feeds.collect();
        for parent in std::mem::replace(&mut self.feeds, feeds).into_iter().flat_map(|feed| feed.parents) {
            let feed = self.get_feed(topology, topology.get_home_route(parent.member));
            if feed.needs_parent() {
                feed.parents.push(parent);
            }
        }
    }

    fn get_feed_index(&self, topology: &Topology, route: Route) -> usize {
        if topology.get_role(self.member_id, route) == Role::Leaf { topology.get_stripe(route) } else { route }
    }

    fn get_feed(&mut self, topology: &Topology, route: Route) -> &mut Feed {
        let index = self.get_feed_index(topology, route);
        &mut self.feeds[index]
    }

    pub fn iter_members(&self) -> impl Iterator<Item = MemberId> + '_ {
        self.feeds.iter().flat_map(|feed| &feed.parents).map(|parent| parent.member)
    }

    /// Returns whether `peer` is a parent, or may think so. Otherwise it is asked to stop.
    pub fn accept_push(
        &mut self,
        now: Duration,
        topology: &Topology,
        peer: MemberId,
        packets: &mut Vec<(MemberId, Packet)>,
    ) -> bool {
        let is_parent = self.get_feed(topology, topology.get_home_route(peer)).find_parent(peer).is_some();
        let accepted_until = &mut self.accepted_until[peer];
        if !is_parent && now >= *accepted_until + REFRESH_TIMEOUT {
            *accepted_until = now;
            packets.push((peer, Packet::Detach));
        }
        is_parent || now < *accepted_until
    }

    /// Records the first verified copy of a message. `pusher` is `None` if it was pulled.
    pub fn record_first_copy(
        &mut self,
        now: Duration,
        topology: &Topology,
        route: Route,
        sender: MemberId,
        id: MessageId,
        pusher: Option<MemberId>,
    ) {
        let index = self.get_feed_index(topology, route);
        let feed = &mut self.feeds[index];
        if let Some(pusher) = pusher {
            feed.find_parent(pusher).into_iter().for_each(|parent| parent.fault_score *= HIT_DECAY);
        } else {
            feed.attach_at = feed.attach_at.min(now + BUSY_RETRY_DELAY);
            if self.sender_misses[sender].record_miss(now, index) {
                feed.add_fault_score(now, LATE_SCORE, None);
            }
        }
        if (pusher.is_none() || feed.required_count > 1) && feed.awaited_copies.len() < MAX_AWAITED_COPIES {
            feed.awaited_copies.push_back(AwaitedCopy { received_at: now, id, sender, first_pusher: pusher });
        }
    }

    pub fn record_second_copy(&mut self, topology: &Topology, route: Route, id: MessageId, pusher: MemberId) {
        let feed = self.get_feed(topology, route);
        if let Some(index) =
            feed.awaited_copies.iter().position(|copy| copy.id == id && copy.first_pusher != Some(pusher))
        {
            feed.awaited_copies.remove(index);
            feed.find_parent(pusher).into_iter().for_each(|parent| parent.fault_score *= HIT_DECAY);
        }
    }

    pub fn handle_reply(
        &mut self,
        now: Duration,
        topology: &Topology,
        peer: MemberId,
        is_accepted: bool,
        packets: &mut Vec<(MemberId, Packet)>,
    ) {
        let index = self.get_feed_index(topology, topology.get_home_route(peer));
        let (feed, was_asked) = (&mut self.feeds[index], now < self.accepted_until[peer]);
        if !is_accepted {
            let is_awaited =
                feed.asked_count > 0 && feed.candidates[(feed.asked_count - 1) % feed.candidates.len()] == peer;
            if feed.parents.extract_if(.., |parent| parent.member == peer).count() > 0 {
                (feed.attach_at, self.accepted_until[peer]) = (now, now + TRANSIT_TIME);
            } else if is_awaited && was_asked && !feed.asked_count.is_multiple_of(feed.candidates.len()) {
                feed.attach_at = now;
            }
        } else if let Some(parent) = feed.find_parent(peer) {
            (parent.refresh_at, parent.unanswered_count) = (now + REFRESH_INTERVAL, 0);
        } else if feed.needs_parent() && was_asked && feed.candidates.contains(&peer) {
            let (scored_from, refresh_at) = (now + GRACE_PERIOD, now + REFRESH_INTERVAL);
            feed.parents.push(Parent {
                member: peer,
                scored_from,
                refresh_at,
                unanswered_count: 0,
                fault_score: 0.0,
                is_replaced: false,
            });
            (feed.attach_at, feed.failed_search_count) = (now, 0);
            if let Some(replaced) = feed.parents.extract_if(.., |parent| parent.is_replaced).next() {
                self.accepted_until[replaced.member] = now + TRANSIT_TIME;
                self.change_count += 1;
                packets.push((replaced.member, Packet::Detach));
            }
        } else {
            packets.push((peer, Packet::Detach));
        }
    }

    /// Confirms the parents that `is_affected` selects, which may have restarted or dropped this node.
    pub fn confirm_attachments(&mut self, now: Duration, is_affected: impl Fn(MemberId) -> bool) {
        for feed in self.feeds.iter_mut().filter(|feed| feed.candidates.iter().any(|&member| is_affected(member))) {
            feed.attach_at = feed.attach_at.min(now + ATTACH_TIMEOUT_MARGIN);
            for parent in feed.parents.iter_mut().filter(|parent| is_affected(parent.member)) {
                (parent.refresh_at, parent.unanswered_count) = (now, 0);
            }
        }
    }

    /// Pulls that start now are for older messages than the parents are responsible for.
    pub fn suspend_scoring(&mut self, now: Duration) {
        self.feeds
            .iter_mut()
            .flat_map(|feed| &mut feed.parents)
            .for_each(|parent| parent.scored_from = now + GRACE_PERIOD);
    }

    /// Forgets the parents that `is_affected` selects. They are detached at their next push.
    pub fn remove_parents(&mut self, is_affected: impl Fn(MemberId) -> bool) {
        self.feeds.iter_mut().for_each(|feed| feed.parents.retain(|parent| !is_affected(parent.member)));
    }

    /// `get_round_trip_time` returns `None` for a member that cannot be a parent.
    pub fn maintain_attachments(
        &mut self,
        now: Duration,
        push_slack: Duration,
        get_round_trip_time: impl Fn(MemberId) -> Option<Duration>,
        packets: &mut Vec<(MemberId, Packet)>,
    ) {
        for (index, feed) in self.feeds.iter_mut().enumerate().filter(|(_, feed)| feed.required_count > 0) {
            while let Some(copy) =
                feed.awaited_copies.pop_front_if(|copy| now >= copy.received_at + SECOND_COPY_DELAY + push_slack)
            {
                if self.sender_misses[copy.sender].record_miss(now, index) {
                    feed.add_fault_score(copy.received_at, 1.0, copy.first_pusher);
                }
            }
            feed.parents.retain(|parent| parent.unanswered_count <= MAX_UNANSWERED_REFRESHES);
            for parent in &mut feed.parents {
                parent.is_replaced = parent.fault_score >= MAX_FAULT_SCORE
                    && (parent.is_replaced || self.replacement_bucket.try_take(now, REPLACEMENT_RATE, 1.0));
                if now >= parent.refresh_at {
                    (parent.refresh_at, parent.unanswered_count) = (now + REFRESH_TIMEOUT, parent.unanswered_count + 1);
                    packets.push((parent.member, Packet::Attach));
                }
            }
            while feed.needs_parent() && now >= feed.attach_at {
                let candidate = feed.candidates[feed.asked_count % feed.candidates.len()];
                feed.asked_count += 1;
                if let Some(round_trip_time) = get_round_trip_time(candidate) {
                    // A present parent that has restarted takes this node back.
                    packets.push((candidate, Packet::Attach));
                    if feed.find_parent(candidate).is_none() {
                        feed.attach_at = now + 2 * round_trip_time + ATTACH_TIMEOUT_MARGIN;
                        self.accepted_until[candidate] = feed.attach_at + TRANSIT_TIME;
                    }
                }
                if feed.asked_count.is_multiple_of(feed.candidates.len()) {
                    feed.attach_at = feed.attach_at.max(
                        now + (BUSY_RETRY_DELAY / 4 * (1 << feed.failed_search_count.min(6))).min(IDLE_RETRY_DELAY),
                    );
                    feed.failed_search_count += 1;
                }
            }
        }
    }
}
