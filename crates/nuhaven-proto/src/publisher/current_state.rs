//! What the current state decides about an own update: its derived attributes, whether it fits the share, and what its links may cite.

use std::task::Poll;
use std::time::Duration;

use super::api::FailureCause;
use super::outbox::{Body, Number, Request};
use super::{Context, Phase, Publisher};
use crate::current_state::{OwnChange, ShareQuery, Stage};
use crate::durability::Log;
use crate::message::{Attributes, Header, OutboxId};
use crate::roster::RosterHistory;
use crate::timeouts::STALL_TIMEOUT;
use crate::types::Now;

impl Publisher {
    /// Lists the queued updates that wait for [`Self::settle_attributes`].
    pub fn list_tentative_updates(&self) -> Vec<OutboxId> {
        let queued = self.outbox.iter_queued().map(|number| self.outbox.get(number));
        let tentative =
            queued.filter(|update| update.request().is_some_and(|request| request.has_tentative_attributes));
        tentative.map(|update| update.outbox_id()).collect()
    }

    /// Lets the update `id` be signed, with `attributes` or else its present ones. It does nothing unless those are tentative.
    pub fn settle_attributes(&mut self, log: &mut Log, id: OutboxId, attributes: Option<Attributes>) {
        let Some(number) = self.find_in_outbox(id.to_id()) else { return };
        let Some(request) = self.outbox.get(number).request().filter(|request| request.has_tentative_attributes) else {
            return;
        };
        let attributes = attributes.unwrap_or_else(|| request.attributes.clone());
        let body = Body::Unsigned(Box::new(Request { attributes, has_tentative_attributes: false, ..request.clone() }));
        self.outbox.modify(log, number, |update| update.body = body);
    }

    /// Decides whether `request` may be signed next. Only an update that may grow the state, or whose attributes depend on
    /// it, waits until that is complete.
    pub(super) fn poll_share(&self, context: &mut Context<'_>, request: &Request) -> Poll<Result<(), FailureCause>> {
        if request.has_tentative_attributes {
            return Poll::Pending;
        }
        // Receivers remove expired entries by the update's timestamp.
        let now = Now { unix_micros: context.now.unix_micros.min(request.timestamp_micros), ..context.now };
        let change = OwnChange::new(request.attributes.decode(), request.payload_size, true);
        let change = change.filter(|change| change.get_payload_size(now.unix_micros).is_some());
        let (Some(state), Some(change), Phase::Signing(continuation)) = (&mut context.state, &change, self.phase)
        else {
            return Poll::Ready(Ok(()));
        };
        if !state.poll_own_entries(self.is_history_known) {
            return Poll::Pending;
        }
        let list_pending = || {
            let pending = self.outbox.iter_signed(None).filter(|&(number, _)| !self.outbox.get(number).is_saved);
            pending.filter_map(|(_, header)| OwnChange::from_header(header)).collect()
        };
        let (stage, roster) = (Stage::Signed(continuation.term), context.rosters.current().roster());
        let result = state.check_own_change(ShareQuery { stage, now, roster, change }, list_pending);
        Poll::Ready(result.map_err(|_| FailureCause::StateFull))
    }

    /// Continues or ends an update's wait for the state, for which the queue has waited since `start`. Both times are on the
    /// voting clock. Time that the update has spent behind others, or behind a fence, does not count. Nor does the wait for
    /// the delivery of an earlier process's updates, which [`Self::check_stall`] ends.
    pub(super) fn limit_state_wait<T>(
        &mut self,
        start: Duration,
        accepted_at: Duration,
    ) -> Result<Option<T>, FailureCause> {
        if !self.is_history_known {
            return Ok(None);
        }
        self.state_wait_start = Some(start);
        if self.voting_time < start.max(accepted_at) + STALL_TIMEOUT {
            Ok(None)
        } else {
            Err(FailureCause::StateIncomplete)
        }
    }

    /// Resolves the links of a queued update to entries whose records are pruned. Returns whether it has found one, unless
    /// a fetch may still supply one.
    pub(super) fn poll_entry_links(&mut self, context: &mut Context<'_>, number: Number) -> Poll<bool> {
        let (Some(state), Some(request)) = (&mut context.state, self.outbox.get(number).request()) else {
            return Poll::Ready(false);
        };
        // A fetch that has ended before the search has supplied its entries.
        let is_fetching = state.poll_fetching();
        if is_fetching && !state.poll_link_search(context.now.monotonic, number) {
            return Poll::Pending;
        }
        let mut links = request.links.clone();
        for link in links.iter_mut().filter(|link| link.update.is_none()) {
            link.update = state.find_by_id(link.id);
        }
        let has_found = links != request.links;
        if has_found {
            let body = Body::Unsigned(Box::new(Request { links, ..request.clone() }));
            self.outbox.modify(context.log, number, |update| update.body = body);
        }
        if is_fetching && !has_found { Poll::Pending } else { Poll::Ready(has_found) }
    }

    /// Decides whether a revocation keeps the update of `original` out of the state. A reinstatement needs a new key.
    pub(super) fn poll_revocation(&self, rosters: &RosterHistory, original: &Header) -> Poll<bool> {
        let (slot, values) = (original.slot(), original.attribute_values());
        let version = slot.seq.roster_version();
        if values.subject.is_none() || values.cancel || rosters.get_signing_key(slot) == Some(self.signing_key()) {
            return Poll::Ready(false);
        }
        let mut later = rosters.iter().map(|signed| signed.roster()).filter(|roster| roster.version > version);
        match later.any(|roster| roster.members.get(slot.sender.index()).is_some_and(|member| member.is_revoked)) {
            false if rosters.find_missing_version() > Some(version) => Poll::Pending,
            is_revoked => Poll::Ready(is_revoked),
        }
    }
}

impl Context<'_> {
    /// Returns whether an unknown id may name an entry that this node has yet to fetch.
    pub(super) fn poll_state_fetching(&self) -> bool {
        self.state.as_ref().is_some_and(|state| state.poll_fetching())
    }
}
