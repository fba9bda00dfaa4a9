//! Keeps the undelivered messages that another data directory of this member may have confirmed as saved.
//!
//! After a roster change they get no echo. An honest commit vote still makes every member deliver them, so the next update
//! must descend from them. If they stay undelivered, it descends from copies. The holder of a stolen key may have signed
//! them, so only the same key signs those copies, and they count as supplied by a peer.
//!
//! A message that single members report as delivered is kept too, because offline holders may return. It gets no copy.

use std::collections::BTreeSet;
use std::time::Duration;

use super::outbox::Pending;
use super::{Context, HOLDER_TIMEOUT, Publisher};
use crate::types::Seq;

impl Publisher {
    /// Records that too few members vote at `now` for any delivery.
    pub fn record_missing_quorum(&mut self, now: Duration) {
        self.quorum_missing_at = now;
    }

    /// Returns whether a quorum has delivered no own message for [`HOLDER_TIMEOUT`]. Revocations can leave a committed
    /// message with too few ready votes.
    fn is_commit_overdue(&self, context: &Context<'_>) -> bool {
        context.now.monotonic >= self.advanced_at.max(self.quorum_missing_at).max(context.degraded_at) + HOLDER_TIMEOUT
    }

    /// Returns the last pending message that has an honest commit vote, and is outdated or from no client. A delivery
    /// report, which may be false, replaces that vote until the message is overdue.
    fn find_committed_tip(&self, context: &Context<'_>) -> Option<&Pending> {
        let is_committed = |pending: &&Pending| {
            let slot = pending.header.slot();
            let is_reported =
                |key| !self.is_commit_overdue(context) && context.broadcast.is_reported_old_slot(slot, key);
            (!pending.is_from_client || self.is_outdated(pending))
                && !pending.is_displaced
                && (slot.index() < context.broadcast.get_ends(slot).committed
                    || context.rosters.get_signing_key(slot).is_some_and(is_reported))
                && !context.broadcast.is_superseded(slot)
        };
        self.outbox.range(..).rfind(is_committed)
    }

    /// Iterates over [`Self::find_committed_tip`] and its pending ancestors.
    fn iter_committed_chain(&self, context: &Context<'_>) -> impl Iterator<Item = &Pending> {
        self.outbox.iter_chain(self.find_committed_tip(context)).take_while(|pending| !pending.is_displaced)
    }

    /// Lists the committed chain, unless it is overdue.
    pub(super) fn list_committed_messages(&self, context: &Context<'_>) -> BTreeSet<Seq> {
        let chain = self.iter_committed_chain(context).take_while(|_| !self.is_commit_overdue(context));
        chain.map(|pending| pending.header.slot().seq).collect()
    }

    /// Lists the messages of an overdue committed chain that have the present signing key.
    pub(super) fn list_overdue_messages(&self, context: &Context<'_>) -> BTreeSet<Seq> {
        let chain = self.iter_committed_chain(context).take_while(|_| self.is_commit_overdue(context));
        let slots = chain.map(|pending| pending.header.slot());
        slots
            .filter(|&slot| context.rosters.get_signing_key(slot) == Some(self.public_keys.signing))
            .map(|slot| slot.seq)
            .collect()
    }
}
