//! Read-only views of the engine.

use std::time::Duration;

use super::{Engine, NodeState, PeerStatus, PublishState, Status};
use crate::roster::RosterHistory;
use crate::types::{MemberId, MessageId, MessageRef};

impl Engine {
    pub fn member_id(&self) -> MemberId {
        self.member_id
    }

    pub fn rosters(&self) -> &RosterHistory {
        &self.rosters
    }

    /// This node's sample under the current roster.
    pub fn sample(&self) -> &[MemberId] {
        self.sample.members()
    }

    pub fn durable_batch(&self) -> u64 {
        self.commits.last_durable
    }

    /// Returns this node's own message with this id, unless its delivery is durable.
    pub fn find_pending(&self, id: MessageId) -> Option<(MessageRef, PublishState)> {
        // A recovering node delivers again what it confirmed as saved before it lost its disk.
        let find_unsynced =
            || self.commits.unsynced_deliveries().find(|header| header.id() == id && !self.is_recovering());
        let reference = self.outbox.find_by_id(id).or_else(find_unsynced)?.reference();
        (reference.slot.sender == self.member_id).then(|| (reference, self.get_undelivered_state(reference)))
    }

    pub fn state(&self) -> NodeState {
        if self.is_recovering() {
            NodeState::Recovering
        } else if self.liveness.is_cut_off {
            NodeState::CutOff
        } else {
            NodeState::Ready
        }
    }

    pub fn get_status(&self) -> Status {
        Status {
            state: self.state(),
            lag: self.lagging_since.map_or(Duration::ZERO, |since| self.now - since),
            backlog_messages: self.catch_up.backlog(),
            sample_size: self.sample.members().len(),
            responsive_sample_size: self.liveness.responsive_count,
            subscriber_count: self.announcer.subscribers.len(),
            outbox_messages: self.outbox.len(),
            outbox_bytes: self.outbox.byte_count,
            tracked_messages: self.table.len(),
            cache_bytes: self.cache.total_bytes,
            cpu_delay: self.cpu_load.delay,
            counters: self.counters.clone(),
        }
    }

    /// Lists the members that this node exchanges votes or pushed messages with.
    pub fn list_peers(&self) -> Vec<PeerStatus> {
        let parents = self.relay.list_parents();
        let statuses = self.roster.active_ids().filter(|&member| member != self.member_id).map(|member| {
            let peer = &self.peers[member];
            PeerStatus {
                member,
                is_in_sample: self.sample.contains(member),
                is_subscriber: self.announcer.subscribers.contains_key(&member),
                is_parent: parents.contains(&member),
                is_child: self.relay.children.iter().any(|child| child.member == member),
                is_responsive: peer.heard_at.is_some() && peer.is_responsive(self.now),
                idle_time: peer.heard_at.map(|heard_at| self.now - heard_at),
                round_trip_time: peer.min_round_trip_time,
            }
        });
        statuses.filter(|peer| peer.is_in_sample || peer.is_subscriber || peer.is_parent || peer.is_child).collect()
    }

    pub(super) fn update_lag(&mut self) {
        if self.state() != NodeState::Ready {
            self.degraded_at = self.now;
        }
        let is_lagging = self.state() != NodeState::Ready || self.catch_up.backlog() > 0;
        self.lagging_since = is_lagging.then(|| self.lagging_since.unwrap_or(self.now));
    }
}
