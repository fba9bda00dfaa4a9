//! Routes between the current state, the outbox and the other members.

use rand::RngExt;

use super::{Engine, NodeState, OutboxEntry, PublishError, PublishRequest, UpdateState};
use crate::current_state::{CurrentState, OwnChange, StateJobResult, StatePacket, StateStore};
use crate::flow::Allowances;
use crate::types::{Class, MemberId, Transmit};
use crate::verify::Verifier;
use crate::wire::Packet;

impl Engine {
    /// Call it before any input. Without a store, the engine enforces no limit on subjects and serves no entries.
    pub fn attach_state_store(&mut self, store: Box<dyn StateStore>, verifier: Box<dyn Verifier>) {
        let (nonce, is_log_empty) = (self.rng.random(), self.broadcast.frontier().chains().next().is_none());
        self.current_state =
            Some(CurrentState::new(self.member_id, &self.rosters, store, verifier, nonce, is_log_empty));
    }

    /// Takes the result of a [`StateStore::start_job`].
    pub fn handle_state_result(&mut self, result: StateJobResult) {
        if let Some(state) = &mut self.current_state
            && let Some((peer, reply)) = state.handle_job_result(&self.rosters, result)
        {
            let bytes = Packet::State(Box::new(reply)).encode();
            state.charge_reply(bytes.len());
            self.output.transmits.push(Transmit { peer, class: Class::Control, bytes });
        }
    }

    /// This node's own requests bound the work for a reply.
    pub(super) fn handle_state_packet(&mut self, peer: MemberId, packet: StatePacket, size: usize) {
        let is_allowed =
            matches!(packet, StatePacket::Reply(..)) || self.try_charge(peer, Allowances::PACKET_COST + size);
        if let Some(state) = self.current_state.as_mut().filter(|_| is_allowed) {
            state.handle_packet(&self.rosters, peer, packet);
        }
    }

    pub(super) fn poll_current_state(&mut self) {
        let (now, is_ready) = (self.now.monotonic, self.state() == NodeState::Ready);
        // An unconfirmed roster may be an old one, of which more than a fifth is hostile.
        let can_fetch = self.confirmation.is_confirmed() && !self.liveness.is_disconnected();
        let knows_targets = self.recovery.as_ref().is_none_or(|recovery| recovery.has_pending_targets());
        let is_lag_due =
            can_fetch && knows_targets && self.current_state.as_mut().is_some_and(|state| state.poll_lag_check(now));
        let lag = is_lag_due.then(|| self.get_status().lag);
        let (Some(state), broadcast) = (&mut self.current_state, &self.broadcast) else { return };
        state.update_rosters(&self.rosters);
        if let Some(lag) = lag {
            state.handle_lag(now, lag, broadcast.list_delivered_elsewhere(), broadcast.recorded());
        }
        if can_fetch {
            state.advance_fetch(now, is_ready, broadcast.samples());
        }
        for (peer, request) in state.poll_requests(now, &self.limits) {
            self.send_packet(peer, &Packet::State(Box::new(request)));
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
        let result = state.check_own_change(self.now, self.rosters.current().roster(), change, list_unsaved);
        result.map_err(|(size, limit)| PublishError::StateFull { size, limit })
    }
}
