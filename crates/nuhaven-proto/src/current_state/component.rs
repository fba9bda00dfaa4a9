//! The engine's part of the current state: this member's limit, this node's fetches, and those of other members.

use std::time::Duration;

use super::fetch::{Fetch, FetchContext};
use super::limit::{OwnChange, OwnUsage};
use super::server::Server;
use super::{StateJob, StateJobResult, StatePacket, StateSize, StateStore};
use crate::config::Limits;
use crate::flow::Timer;
use crate::message::Header;
use crate::recorded::RecordedUpdates;
use crate::roster::{Roster, RosterHash, RosterHistory};
use crate::sample::Samples;
use crate::types::{MemberId, Now, Slot};
use crate::verify::Verifier;

/// Computing the lag takes time linear in the number of chains.
const LAG_CHECK_INTERVAL: Duration = Duration::from_millis(100);

pub struct CurrentState {
    member_id: MemberId,
    store: Box<dyn StateStore>,
    /// The current roster and the highest missing version of those that the store has.
    roster_versions: (RosterHash, Option<u16>),
    own_usage: OwnUsage,
    fetch: Fetch,
    server: Server,
    lag_timer: Timer,
}

fn get_versions(rosters: &RosterHistory) -> (RosterHash, Option<u16>) {
    (rosters.current().hash(), rosters.find_missing_version())
}

impl CurrentState {
    pub fn new(
        member_id: MemberId,
        rosters: &RosterHistory,
        mut store: Box<dyn StateStore>,
        verifier: Box<dyn Verifier>,
        nonce: u32,
        is_log_empty: bool,
    ) -> Self {
        store.set_rosters(rosters);
        let (roster_versions, fetch) = (get_versions(rosters), Fetch::new(verifier, nonce, is_log_empty));
        let (own_usage, server, lag_timer) = Default::default();
        Self { member_id, store, roster_versions, own_usage, fetch, server, lag_timer }
    }

    pub fn is_idle(&self) -> bool {
        self.fetch.is_idle() && self.server.is_idle()
    }

    pub fn handle_own_delivery(&mut self, header: &Header) {
        self.own_usage.handle_delivery(self.store.as_ref(), header);
    }

    /// Fails with the present size and the limit if `change` does not fit. `list_unsaved` returns the changes in the outbox.
    pub fn check_own_change(
        &mut self,
        now: Now,
        roster: &Roster,
        change: &OwnChange,
        list_unsaved: impl FnOnce() -> Vec<OwnChange>,
    ) -> Result<(), (StateSize, StateSize)> {
        self.own_usage.check_change(now, self.store.as_ref(), (roster, self.member_id), change, list_unsaved)
    }

    pub fn record_own_change(&mut self, change: OwnChange) {
        self.own_usage.record_change(change);
    }

    pub fn handle_packet(&mut self, rosters: &RosterHistory, peer: MemberId, packet: StatePacket) {
        match packet {
            StatePacket::Request(nonce, request) => self.server.handle_request(peer, nonce, request),
            StatePacket::Reply(nonce, reply) => self.fetch.handle_reply(rosters, peer, nonce, reply),
        }
    }

    /// Returns the reply to another member's request, if the job has answered one. Pass its size to [`Self::charge_reply`].
    pub fn handle_job_result(
        &mut self,
        rosters: &RosterHistory,
        result: StateJobResult,
    ) -> Option<(MemberId, StatePacket)> {
        let StateJobResult::Answered(reply) = result else {
            self.fetch.handle_applied();
            return None;
        };
        let ((peer, nonce), reply) = self.server.finish_request().zip(reply)?;
        if peer == self.member_id {
            self.fetch.handle_reply(rosters, peer, nonce, reply);
            return None;
        }
        Some((peer, StatePacket::Reply(nonce, reply)))
    }

    pub fn charge_reply(&mut self, size: usize) {
        self.server.charge_reply(size);
    }

    pub fn update_rosters(&mut self, rosters: &RosterHistory) {
        if std::mem::replace(&mut self.roster_versions, get_versions(rosters)) != self.roster_versions {
            self.store.set_rosters(rosters);
            self.fetch.handle_roster_change();
        }
    }

    /// Returns whether [`Self::handle_lag`] is due.
    pub fn poll_lag_check(&mut self, now: Duration) -> bool {
        self.lag_timer.try_fire(now, LAG_CHECK_INTERVAL)
    }

    /// `targets` are the undelivered slots that an honest member has reported as delivered, in ascending order.
    pub fn handle_lag(
        &mut self,
        now: Duration,
        lag: Duration,
        targets: impl Iterator<Item = Slot>,
        recorded: &RecordedUpdates,
    ) {
        self.fetch.prefetch.update_cycle(now, lag, targets, recorded);
    }

    /// The roster must be confirmed. Missing ranges wait for `is_ready`, because each further gap would extend them.
    pub fn advance_fetch(&mut self, now: Duration, is_ready: bool, samples: &Samples) {
        self.fetch.advance_round(&mut FetchContext { now, is_ready, store: self.store.as_mut(), samples });
    }

    /// Returns the requests of the fetch, and starts the answer to the next one of a member.
    pub fn poll_requests(&mut self, now: Duration, limits: &Limits) -> Vec<(MemberId, StatePacket)> {
        let mut packets = Vec::new();
        for (peer, nonce, request) in self.fetch.requests.drain(..) {
            if peer == self.member_id {
                self.server.handle_request(peer, nonce, request);
            } else {
                packets.push((peer, StatePacket::Request(nonce, request)));
            }
        }
        if let Some(request) = self.server.poll_request(now, limits) {
            self.store.start_job(StateJob::Answer(request));
        }
        packets
    }
}
