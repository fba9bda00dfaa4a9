//! The engine's part of the current state: this member's limit, this node's fetches, and those of other members.

use std::time::Duration;

use super::barrier::Barrier;
use super::fetch::{Fetch, FetchContext};
use super::own_reports::OwnReports;
use super::own_share::{OwnChange, OwnShare, ShareQuery};
use super::server::Server;
use super::{StateJob, StateJobResult, StatePacket, StateSize, StateStore};
use crate::config::Limits;
use crate::flow::Timer;
use crate::message::Header;
use crate::recorded::RecordedUpdates;
use crate::roster::{RosterHash, RosterHistory};
use crate::sample::Samples;
use crate::types::{MemberId, MessageId, MessageRef, Now, Slot};
use crate::verify::Verifier;

/// Computing the lag takes time linear in the number of chains.
const LAG_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// A search for a link takes time linear in the number of entries.
const LINK_SEARCH_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum GapCause {
    /// No member serves the range.
    Unserved,
    /// A decided message names an update that an earlier gap over carriers may have skipped.
    Cited,
}

pub struct CurrentState {
    member_id: MemberId,
    store: Box<dyn StateStore>,
    /// The current roster and the highest missing version of those that the store has.
    roster_versions: (RosterHash, Option<u16>),
    own_share: OwnShare,
    /// For the last gap of this member, and of any.
    own_barrier: Barrier,
    gap_barrier: Barrier,
    own_reports: OwnReports,
    fetch: Fetch,
    server: Server,
    lag_timer: Timer,
    /// The last result of [`Self::poll_fetching`], which takes time linear in the number of senders.
    is_fetching: bool,
    /// The number of the queued update whose links were last searched, and when.
    link_search: Option<(u64, Duration)>,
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
        let (own_share, own_barrier, gap_barrier, own_reports, server, lag_timer) = Default::default();
        Self {
            member_id,
            store,
            roster_versions,
            own_share,
            own_barrier,
            gap_barrier,
            own_reports,
            fetch,
            server,
            lag_timer,
            is_fetching: true,
            link_search: None,
        }
    }

    pub fn is_idle(&self) -> bool {
        self.fetch.is_idle() && self.server.is_idle()
    }

    /// `batch` has the record of the delivery.
    pub fn handle_own_delivery(&mut self, header: &Header, batch: u64) {
        if !self.own_share.handle_delivery(self.store.as_ref(), header) {
            self.own_barrier.raise_batch(batch);
        }
    }

    /// `batch` has the record of a gap up to `last`, and is not yet durable.
    pub fn handle_gap(&mut self, last: Slot, cause: GapCause, batch: u64) {
        if cause == GapCause::Cited {
            self.store.expect_cited_gap(last);
        } else {
            self.gap_barrier.raise_batch(batch);
            self.is_fetching = true;
        }
        if last.sender == self.member_id {
            self.own_barrier.raise_batch(batch);
            self.own_share.discard_projections();
        }
    }

    pub fn update_barriers(&mut self, durable_batch: u64) {
        self.own_barrier.update_position(self.store.as_ref(), durable_batch);
        self.gap_barrier.update_position(self.store.as_ref(), durable_batch);
    }

    /// Returns whether an id that the store lacks may name an entry that this node has yet to fetch.
    pub fn poll_fetching(&self) -> bool {
        !self.gap_barrier.poll_passed(self.store.as_ref()) || self.store.is_fetching()
    }

    /// Like [`Self::poll_fetching`] at the last check of the lag, or at a later gap.
    pub fn is_fetching(&self) -> bool {
        self.is_fetching
    }

    /// Returns whether the queued update `number` may search for its links again.
    pub fn poll_link_search(&mut self, now: Duration, number: u64) -> bool {
        let is_due =
            self.link_search.is_none_or(|(searched, time)| searched != number || now >= time + LINK_SEARCH_INTERVAL);
        self.link_search = if is_due { Some((number, now)) } else { self.link_search };
        is_due
    }

    pub fn find_by_id(&self, id: MessageId) -> Option<MessageRef> {
        self.store.find_by_id(id)
    }

    pub fn is_fetching_own_entries(&self) -> bool {
        self.store.get_missing_range(self.member_id).is_some()
    }

    /// Returns whether this member's entries are complete, or as complete as the other members can make them.
    pub fn poll_own_entries(&self, is_history_known: bool) -> bool {
        is_history_known && self.own_barrier.poll_passed(self.store.as_ref()) && !self.is_fetching_own_entries()
    }

    /// Fails with the present size and the limit if the change does not fit. `list_unsaved` returns the changes of the stage.
    pub fn check_own_change(
        &mut self,
        query: ShareQuery<'_>,
        list_unsaved: impl FnOnce() -> Vec<OwnChange>,
    ) -> Result<(), (StateSize, StateSize)> {
        self.own_share.check_change(self.store.as_ref(), self.member_id, query, list_unsaved)
    }

    /// Call it for each update that is accepted unsigned, and for each that is signed.
    pub fn record_own_change(&mut self, now: Duration, change: OwnChange) {
        self.own_share.record_change(now, self.store.as_ref(), self.member_id, change);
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
            self.own_share.discard_projections();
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

    /// `heads` are the undelivered heads that their senders report as delivered, each with whether an honest member has voted for it.
    pub fn check_own_reports(&mut self, now: Duration, is_ready: bool, heads: impl Iterator<Item = (Slot, bool)>) {
        if self.own_reports.poll_check(now, is_ready) {
            self.store.set_unconfirmed_senders(self.own_reports.list_unconfirmed(now, heads));
        }
    }

    /// Returns whether [`Self::handle_lag`] is due.
    pub fn poll_lag_check(&mut self, now: Duration) -> bool {
        self.lag_timer.try_fire(now, LAG_CHECK_INTERVAL)
    }

    /// `targets` are the undelivered slots that an honest member has reported as delivered, in ascending order.
    pub fn handle_lag(
        &mut self,
        now: Now,
        lag: Duration,
        targets: impl Iterator<Item = Slot>,
        recorded: &RecordedUpdates,
    ) {
        self.is_fetching = self.poll_fetching();
        self.store.check_absent_entries(now.unix_micros);
        self.fetch.prefetch.update_cycle(now.monotonic, lag, targets, recorded);
    }

    /// The roster must be confirmed. Other senders' missing ranges wait for `is_ready`, because each further gap would extend them.
    pub fn advance_fetch(&mut self, now: Now, is_ready: bool, samples: &Samples) {
        self.fetch.advance_round(&mut FetchContext {
            now: now.monotonic,
            unix_micros: now.unix_micros,
            member_id: self.member_id,
            is_ready,
            store: self.store.as_mut(),
            samples,
        });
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
