//! Routes between the store of the current state, the outbox and the fetches of this node and of other members.

use rand::RngExt;

use super::{Engine, NodeState, OutboxEntry, PublishError, PublishRequest, UpdateState};
use crate::current_state::{
    Fetch, FetchContext, OwnChange, OwnUsage, Server, StateJob, StateJobResult, StatePacket, StateStore,
};
use crate::flow::Allowances;
use crate::message::Header;
use crate::types::{Class, MemberId, Transmit};
use crate::verify::Verifier;
use crate::wire::Packet;

pub(super) struct CurrentState {
    store: Box<dyn StateStore>,
    /// The current and the highest missing version of the rosters that the store has.
    roster_versions: (u16, Option<u16>),
    own_usage: OwnUsage,
    fetch: Fetch,
    server: Server,
}

impl CurrentState {
    pub fn is_idle(&self) -> bool {
        self.fetch.is_idle() && self.server.is_idle()
    }

    pub fn handle_own_delivery(&mut self, header: &Header) {
        self.own_usage.handle_delivery(self.store.as_ref(), header);
    }

    pub fn record_own_change(&mut self, change: OwnChange) {
        self.own_usage.record_change(change);
    }
}

impl Engine {
    /// Call it before any input. Without a store, the engine enforces no limit on subjects and serves no entries.
    pub fn attach_state_store(&mut self, mut store: Box<dyn StateStore>, verifier: Box<dyn Verifier>) {
        store.set_rosters(&self.rosters);
        self.current_state = Some(CurrentState {
            store,
            roster_versions: (self.rosters.current_version(), self.rosters.find_missing_version()),
            own_usage: OwnUsage::default(),
            fetch: Fetch::new(verifier, self.rng.random()),
            server: Server::default(),
        });
    }

    /// Takes the result of a [`StateStore::start_job`].
    pub fn handle_state_result(&mut self, result: StateJobResult) {
        let Some(state) = &mut self.current_state else { return };
        let StateJobResult::Answered(reply) = result else { return state.fetch.handle_applied() };
        let Some(((peer, nonce), reply)) = state.server.finish_request().zip(reply) else { return };
        if peer == self.member_id {
            return state.fetch.handle_reply(&self.rosters, peer, nonce, reply);
        }
        let bytes = Packet::State(Box::new(StatePacket::Reply(nonce, reply))).encode();
        state.server.charge_reply(bytes.len());
        self.output.transmits.push(Transmit { peer, class: Class::Control, bytes });
    }

    /// This node's own requests bound the work for a reply.
    pub(super) fn handle_state_packet(&mut self, peer: MemberId, packet: StatePacket, size: usize) {
        let is_allowed =
            matches!(packet, StatePacket::Reply(..)) || self.try_charge(peer, Allowances::PACKET_COST + size);
        let Some(state) = self.current_state.as_mut().filter(|_| is_allowed) else { return };
        match packet {
            StatePacket::Request(nonce, request) => state.server.handle_request(peer, nonce, request),
            StatePacket::Reply(nonce, reply) => state.fetch.handle_reply(&self.rosters, peer, nonce, reply),
        }
    }

    pub(super) fn poll_current_state(&mut self) {
        // A recovering node may have an old roster, of which more than a fifth is hostile.
        let can_fetch = self.state() == NodeState::Ready && self.confirmation.is_confirmed();
        let (now, Some(state)) = (self.now.monotonic, &mut self.current_state) else { return };
        let roster_versions = (self.rosters.current_version(), self.rosters.find_missing_version());
        if std::mem::replace(&mut state.roster_versions, roster_versions) != roster_versions {
            state.store.set_rosters(&self.rosters);
            state.fetch.handle_roster_change();
        }
        if can_fetch {
            let (samples, recorded) = (self.broadcast.samples(), self.broadcast.recorded());
            state.fetch.advance_round(&mut FetchContext { now, store: state.store.as_mut(), samples, recorded });
        }
        for (peer, nonce, request) in state.fetch.requests.drain(..) {
            if peer == self.member_id {
                state.server.handle_request(peer, nonce, request);
            } else {
                let bytes = Packet::State(Box::new(StatePacket::Request(nonce, request))).encode();
                self.output.transmits.push(Transmit { peer, class: Class::Control, bytes });
            }
        }
        if let Some(request) = state.server.poll_request(now, &self.limits) {
            state.store.start_job(StateJob::Answer(request));
        }
    }

    /// Returns the effect of `request` on the current state, if it has one.
    pub(super) fn get_own_change(&self, request: &PublishRequest) -> Option<OwnChange> {
        self.current_state.as_ref()?;
        OwnChange::new(request.attributes.decode(), request.payload.len(), self.now.unix_micros, false)
    }

    pub(super) fn check_state_limit(&mut self, change: Option<&OwnChange>) -> Result<(), PublishError> {
        let Some((state, change)) = self.current_state.as_mut().zip(change) else { return Ok(()) };
        let to_change = |OutboxEntry { status, attributes, payload_size, timestamp_micros, .. }| match status.state {
            UpdateState::Failed(_) => None,
            state => OwnChange::new(attributes.decode(), payload_size, timestamp_micros, state != UpdateState::Queued),
        };
        let list_unsaved = || self.publisher.list_entries().into_iter().filter_map(to_change).collect();
        let member = (&**self.rosters.current().roster(), self.member_id);
        let result = state.own_usage.check_change(self.now, state.store.as_ref(), member, change, list_unsaved);
        result.map_err(|(size, limit)| PublishError::StateFull { size, limit })
    }
}
