//! Attaches to a parent in every stripe, and replaces parents that lose or delay messages.

use std::collections::VecDeque;
use std::time::Duration;

use super::Engine;
use super::rate::Rate;
use super::tally::Handle;
use crate::message::Header;
use crate::topology::{Role, Topology};
use crate::types::{Class, MemberId};
use crate::wire::{Name, Packet};

const ATTACH_TIMEOUT_MARGIN: Duration = Duration::from_millis(60);
const REFRESH_INTERVAL: Duration = Duration::from_secs(10);
const REFRESH_TIMEOUT: Duration = Duration::from_millis(500);
const MAX_UNANSWERED_REFRESHES: u8 = 4;
/// Pause after all candidates have been tried, on a busy and on an idle network.
const BUSY_RETRY_DELAY: Duration = Duration::from_secs(1);
const IDLE_RETRY_DELAY: Duration = Duration::from_secs(10);
/// A parent is replaced at this score. A pulled message that it pushes within [`MISS_DELAY`] adds [`LATE_SCORE`],
/// because the parent may have had to pull it too. One that it does not push adds [`MISS_SCORE`] more.
const MAX_FAULT_SCORE: f32 = 6.0;
const LATE_SCORE: f32 = 0.25;
const MISS_SCORE: f32 = 0.75;
const MISS_DELAY: Duration = Duration::from_millis(150);
/// How much later than the other parent of a branch a parent may push a message.
const SECOND_COPY_DELAY: Duration = Duration::from_millis(400);
/// Factor applied to the score for each message that a parent pushes in time.
const HIT_DECAY: f32 = 0.95;
/// A new parent is not responsible for messages that were already in transit.
const GRACE_PERIOD: Duration = Duration::from_millis(500);
/// How long after [`GRACE_PERIOD`] a former parent's transport may still send the pushes that it had queued.
const PUSH_QUEUE_TIME: Duration = Duration::from_millis(2500);
/// If more parents than this seem faulty, the fault is more likely in this node's own link.
const REPLACEMENT_RATE: Rate = Rate::new(0.5, 8.0);
const MAX_TRACKED_NAMES: usize = 32;

struct Parent {
    member: MemberId,
    judged_from: Duration,
    refresh_at: Duration,
    unanswered_count: u8,
    fault_score: f32,
    recent_pushes: VecDeque<Name>,
    /// Messages that arrived by another route, and the time by which this parent should push them.
    expected_pushes: VecDeque<(Duration, Name)>,
}

/// This node's position in one stripe's tree.
pub struct Attachment {
    role: Role,
    candidates: Vec<MemberId>,
    /// The candidates before this index have been asked in the present search.
    next_candidate: usize,
    /// The last search failed, so the present one includes members with a bad reputation.
    is_retry: bool,
    attach_at: Duration,
    parents: Vec<Parent>,
}

impl Attachment {
    pub fn new(topology: &Topology, member: MemberId, stripe: usize) -> Self {
        let (role, candidates) = (topology.get_role(member, stripe), topology.list_candidates(member, stripe));
        Self { role, candidates, next_candidate: 0, is_retry: false, attach_at: Duration::ZERO, parents: Vec::new() }
    }

    pub fn parents(&self) -> impl Iterator<Item = MemberId> + '_ {
        self.parents.iter().map(|parent| parent.member)
    }

    fn needs_parent(&self, is_relay: bool) -> bool {
        let required_count = if is_relay && self.role == Role::Branch { 2 } else { 1 };
        self.parents.len() < self.candidates.len().min(required_count)
    }

    fn find_parent(&mut self, member: MemberId) -> Option<&mut Parent> {
        self.parents.iter_mut().find(|parent| parent.member == member)
    }

    fn remove_parent(&mut self, member: MemberId) -> bool {
        self.parents.extract_if(.., |parent| parent.member == member).count() > 0
    }
}

impl Engine {
    pub(super) fn expects_push(&self, name: Name) -> bool {
        let attachment = &self.relay.attachments[self.relay.topology.get_default_stripe(name)];
        attachment.role == Role::Root || !attachment.parents.is_empty()
    }

    /// Records a pushed or injected message before it is verified. Returns whether `peer` may send it.
    pub(super) fn record_push(&mut self, peer: MemberId, class: Class, header: &Header) -> bool {
        let (slot, stripe) = (header.slot(), self.relay.topology.get_message_stripe(header));
        let name = Name::from_slot(slot);
        let attachment = &mut self.relay.attachments[stripe];
        if attachment.role == Role::Root {
            let is_from_root = class == Class::Push && self.relay.topology.get_roots(stripe).contains(&peer);
            if is_from_root && self.catch_up.is_far_behind {
                self.request_detach(peer, stripe as u8);
            }
            return (peer == slot.sender || is_from_root)
                && !(self.catch_up.is_far_behind && self.catch_up.is_target(slot));
        }
        let Some(parent) = attachment.find_parent(peer).filter(|_| class == Class::Push) else {
            // Pushes may overtake an acceptance, or still be in transit after a change of parent.
            return class == Class::Push && self.record_stray_push(peer, stripe as u8);
        };
        parent.unanswered_count = 0;
        parent.expected_pushes.retain(|&(_, expected)| expected != name);
        parent.recent_pushes.truncate(MAX_TRACKED_NAMES - 1);
        parent.recent_pushes.push_front(name);
        if slot.sender == self.member_id {
            self.injector.confirm(slot.seq);
        }
        true
    }

    /// Returns whether a push of `peer`, which is not a parent in `stripe`, is accepted.
    fn record_stray_push(&mut self, peer: MemberId, stripe: u8) -> bool {
        let may_push_until = self.peers[peer].may_push_until;
        // After a lost `AttachReply` or `Detach`, the pushes would continue until the child expires.
        if self.now >= may_push_until {
            self.request_detach(peer, stripe);
        }
        !may_push_until.is_zero() && self.now < may_push_until + PUSH_QUEUE_TIME
    }

    fn request_detach(&mut self, peer: MemberId, stripe: u8) {
        if self.peers[peer].detach_timer.try_fire(self.now, REFRESH_TIMEOUT) {
            self.send_reply(peer, &Packet::Detach { stripe });
        }
    }

    /// If this node is a root, asks the other roots to pause their copies during bulk catch-up, or to resume them.
    pub(super) fn notify_other_roots(&mut self) {
        let stripe_index = self.relay.topology.get_relay_stripe(self.member_id);
        if self.relay.attachments[stripe_index].role == Role::Root {
            let (roots, stripe) = (self.relay.topology.get_roots(stripe_index).to_vec(), stripe_index as u8);
            let packet =
                if self.catch_up.is_far_behind { Packet::Detach { stripe } } else { Packet::Attach { stripe } };
            self.send_to_all(roots, Class::Control, &packet.encode());
        }
    }

    /// Judges the stripe's parents by the route of a message's first verified copy.
    pub(super) fn score_parents(&mut self, handle: Handle, class: Class) {
        let (entry, is_pulled) = (&self.table[handle], class == Class::Pull);
        let Some(header) = entry.header.as_ref().filter(|_| !entry.is_backlog && !entry.is_rare) else { return };
        // A parent may rightly withhold what exceeds its sender's share.
        if self.admission.is_throttled(self.now, entry.slot().sender) {
            return;
        }
        let name = Name::from_slot(entry.slot());
        let due_at = self.now + self.get_overload_delay() + if is_pulled { MISS_DELAY } else { SECOND_COPY_DELAY };
        let parents = &mut self.relay.attachments[self.relay.topology.get_message_stripe(header)].parents;
        for parent in parents.iter_mut().filter(|parent| self.now >= parent.judged_from) {
            parent.fault_score =
                if is_pulled { parent.fault_score + LATE_SCORE } else { parent.fault_score * HIT_DECAY };
            if !parent.recent_pushes.contains(&name) && parent.expected_pushes.len() < MAX_TRACKED_NAMES {
                parent.expected_pushes.push_back((due_at, name));
            }
        }
    }

    pub(super) fn handle_attach_reply(&mut self, peer: MemberId, stripe: u8, is_accepted: bool) {
        let is_relay = self.is_relay();
        let Some(attachment) = self.relay.attachments.get_mut(usize::from(stripe)) else { return };
        let refresh_at = self.now + REFRESH_INTERVAL;
        if !is_accepted {
            let is_awaited = attachment.candidates[..attachment.next_candidate].last() == Some(&peer);
            if attachment.remove_parent(peer) || is_awaited {
                attachment.attach_at = self.now;
            }
        } else if let Some(parent) = attachment.find_parent(peer) {
            (parent.refresh_at, parent.unanswered_count) = (refresh_at, 0);
        } else if attachment.needs_parent(is_relay)
            && attachment.candidates.contains(&peer)
            && self.peers[peer].pending_attach_stripes & (1 << stripe) != 0
        {
            self.peers[peer].pending_attach_stripes &= !(1 << stripe);
            let (unanswered_count, fault_score, recent_pushes, expected_pushes) = Default::default();
            let judged_from = self.now + GRACE_PERIOD;
            attachment.parents.push(Parent {
                member: peer,
                judged_from,
                refresh_at,
                unanswered_count,
                fault_score,
                recent_pushes,
                expected_pushes,
            });
            (attachment.attach_at, attachment.is_retry) = (self.now, false);
        } else {
            self.send_reply(peer, &Packet::Detach { stripe });
        }
        self.search_parent(stripe);
    }

    /// Asks the next candidate if a parent is missing and no request is outstanding.
    fn search_parent(&mut self, stripe: u8) {
        let is_relay = self.is_relay();
        let (now, attachment) = (self.now, &mut self.relay.attachments[usize::from(stripe)]);
        while attachment.needs_parent(is_relay) && now >= attachment.attach_at && !self.catch_up.is_far_behind {
            let Some(&candidate) = attachment.candidates.get(attachment.next_candidate) else {
                attachment.next_candidate = 0;
                if std::mem::replace(&mut attachment.is_retry, true) {
                    attachment.attach_at =
                        now + if self.liveness.is_network_busy { BUSY_RETRY_DELAY } else { IDLE_RETRY_DELAY };
                }
                continue;
            };
            attachment.next_candidate += 1;
            let peer = &mut self.peers[candidate];
            let is_eligible = now >= peer.banned_until && (attachment.is_retry || !peer.is_avoided(now));
            let is_complement = |parent| self.relay.topology.is_preferred_pair(self.member_id, [parent, candidate]);
            let is_preferred = attachment.is_retry || attachment.parents().all(is_complement);
            if is_eligible && is_preferred && attachment.find_parent(candidate).is_none() {
                attachment.attach_at = now + peer.round_trip_time() * 2 + ATTACH_TIMEOUT_MARGIN;
                peer.pending_attach_stripes |= 1 << stripe;
                peer.may_push_until = attachment.attach_at + GRACE_PERIOD;
                return self.send_packet(candidate, &Packet::Attach { stripe });
            }
        }
    }

    /// Detaches from `peer` in every stripe.
    pub(super) fn drop_parent(&mut self, peer: MemberId) {
        for stripe in 0..self.relay.attachments.len() as u8 {
            let attachment = &mut self.relay.attachments[usize::from(stripe)];
            if attachment.remove_parent(peer) {
                attachment.attach_at = self.now;
                self.counters.parent_changes += 1;
                self.peers[peer].may_push_until = self.now + GRACE_PERIOD;
                self.send_packet(peer, &Packet::Detach { stripe });
                self.search_parent(stripe);
            }
        }
    }

    /// Confirms all parents and restarts the search for missing ones, after an outage of this node.
    pub(super) fn refresh_parents(&mut self) {
        for attachment in &mut self.relay.attachments {
            (attachment.attach_at, attachment.next_candidate, attachment.is_retry) = (self.now, 0, false);
            for parent in &mut attachment.parents {
                (parent.refresh_at, parent.judged_from, parent.fault_score) =
                    (self.now, self.now + GRACE_PERIOD * 3, 0.0);
            }
        }
    }

    pub(super) fn maintain_parents(&mut self) {
        let now = self.now;
        for stripe in 0..self.relay.attachments.len() as u8 {
            let (mut faulty, mut refreshed) = (Vec::new(), Vec::new());
            let attachment = &mut self.relay.attachments[usize::from(stripe)];
            if self.liveness.is_network_busy {
                attachment.attach_at = attachment.attach_at.min(now + BUSY_RETRY_DELAY * 2);
            }
            for parent in &mut attachment.parents {
                while parent.expected_pushes.pop_front_if(|(due_at, _)| *due_at <= now).is_some() {
                    parent.fault_score += MISS_SCORE;
                }
                let is_faulty =
                    parent.fault_score >= MAX_FAULT_SCORE || parent.unanswered_count > MAX_UNANSWERED_REFRESHES;
                let is_faulty = is_faulty && self.relay.replacement_bucket.try_take(now, REPLACEMENT_RATE, 1.0);
                parent.fault_score = parent.fault_score.min(MAX_FAULT_SCORE * 2.0);
                self.peers[parent.member].was_faulty_parent = is_faulty;
                if is_faulty || self.catch_up.is_far_behind {
                    faulty.push(parent.member);
                } else if now >= parent.refresh_at {
                    (parent.refresh_at, parent.unanswered_count) = (now + REFRESH_TIMEOUT, parent.unanswered_count + 1);
                    refreshed.push(parent.member);
                }
            }
            faulty.into_iter().for_each(|parent| self.drop_parent(parent));
            refreshed.into_iter().for_each(|parent| self.send_packet(parent, &Packet::Attach { stripe }));
            self.search_parent(stripe);
        }
    }
}
