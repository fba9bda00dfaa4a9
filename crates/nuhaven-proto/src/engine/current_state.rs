//! Routes between the current state, the outbox and the other members.

use rand::RngExt;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::{Engine, NodeState, OutboxEntry, PublishError, PublishRequest, UpdateState};
use crate::current_state::{
    CurrentState, GapCause, OwnChange, ShareQuery, Stage, StateJobResult, StatePacket, StateStore,
};
use crate::durability::EntryKind;
use crate::flow::Allowances;
use crate::storage::{EntryKey, MAX_ENTRY_SIZE, Record, Recovered};
use crate::types::{Class, MemberId, Seq, Slot, Transmit};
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
        state.update_barriers(self.durability.last_durable());
        if let Some(lag) = lag {
            state.handle_lag(self.now, lag, broadcast.list_delivered_elsewhere(), broadcast.recorded());
        }
        let own_claims =
            self.binder.list_claims().filter(|&(member, chain, _)| member == chain.sender && member != self.member_id);
        let reported_heads = own_claims.filter_map(|(_, chain, ends)| {
            let index = broadcast.frontier().get_next_index(chain);
            (index < ends.delivered).then(|| (chain.with_index(index), index < broadcast.get_ends(chain).voted))
        });
        state.check_own_reports(now, is_ready, reported_heads);
        if can_fetch {
            state.advance_fetch(self.now, is_ready, broadcast.samples());
        }
        for (peer, request) in state.poll_requests(now, &self.limits) {
            self.send_packet(peer, &Packet::State(Box::new(request)));
        }
    }

    /// Returns the effect of `request` on the current state, if it has one.
    pub(super) fn get_own_change(&self, request: &PublishRequest) -> Option<OwnChange> {
        self.current_state.as_ref()?;
        OwnChange::new(request.attributes.decode(), request.payload.len(), false)
    }

    /// Refuses early what would fail when it is signed. A table that is being fetched may have ended entries.
    pub(super) fn check_state_limit(&mut self, change: Option<&OwnChange>) -> Result<(), PublishError> {
        let state = change.and(self.current_state.as_mut()).filter(|state| !state.is_fetching_own_entries());
        let Some((state, change)) = state.zip(change) else { return Ok(()) };
        let to_change = |OutboxEntry { status, attributes, payload_size, .. }| match status.state {
            UpdateState::Failed(_) => None,
            state => OwnChange::new(attributes.decode(), payload_size, state != UpdateState::Queued),
        };
        let list_unsaved = || self.publisher.list_entries().into_iter().filter_map(to_change).collect();
        let query =
            ShareQuery { stage: Stage::Accepted, now: self.now, roster: self.rosters.current().roster(), change };
        state.check_own_change(query, list_unsaved).map_err(|(size, limit)| PublishError::StateFull { size, limit })
    }

    /// Returns whether the store has this member's entries, apart from those of the updates since the last gap that it has
    /// yet to apply. After a proven loss, the remaining entries count as complete.
    pub fn is_own_state_complete(&self) -> bool {
        self.current_state.as_ref().is_none_or(|state| state.poll_own_entries(self.is_history_known()))
    }

    /// Sets or removes the summary of the own CAP revision `seq`, which outlives pruning. It skips one above [`MAX_ENTRY_SIZE`].
    pub fn store_revision(&mut self, seq: Seq, summary: Option<impl Serialize>) {
        self.store_entry(EntryKind::Revision.to_key(seq.0), summary);
    }

    /// Sets or removes the node's note that an own CAP revision may need a cancellation, and returns its batch.
    pub fn store_unchecked_revision(&mut self, number: u64, note: Option<impl Serialize>) -> u64 {
        self.store_entry(EntryKind::UncheckedRevision.to_key(number), note)
    }

    fn store_entry(&mut self, key: EntryKey, value: Option<impl Serialize>) -> u64 {
        let value = value.map(|value| postcard::to_allocvec(&value).expect("every length is known"));
        self.durability
            .log()
            .append(Record::Entry(key, value.as_deref().filter(|value| value.len() <= MAX_ENTRY_SIZE)));
        self.durability.log().request_sync()
    }

    /// Yields what [`Self::store_unchecked_revision`] has stored.
    pub fn decode_unchecked_revisions<T: DeserializeOwned>(recovered: &Recovered) -> impl Iterator<Item = (u64, T)> {
        EntryKind::UncheckedRevision.decode_entries(recovered)
    }

    /// Yields what [`Self::store_revision`] has stored.
    pub fn decode_revisions<T: DeserializeOwned>(recovered: &Recovered) -> impl Iterator<Item = (Seq, T)> {
        EntryKind::Revision.decode_entries(recovered).map(|(number, summary)| (Seq(number), summary))
    }

    /// Appends the record of a gap over slots or updates up to `last`.
    pub(super) fn append_gap_record(&mut self, last: Slot, cause: GapCause, record: Record<'_>) {
        self.durability.log().append(record);
        if let Some(state) = &mut self.current_state {
            state.handle_gap(last, cause, self.durability.log().request_sync());
        }
    }
}
