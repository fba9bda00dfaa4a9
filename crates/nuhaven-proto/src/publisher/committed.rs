//! Keeps the undelivered messages that another data directory of this member may have confirmed as saved.
//!
//! They must not be signed again, and after a roster change they get no echo. An honest commit vote still makes every
//! member deliver them, so the next update must descend from them.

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

    /// Returns the last pending message that has an honest commit vote and can get no copy. Revocations can leave it with
    /// too few ready votes, so it is given up if a quorum delivers no own message for [`HOLDER_TIMEOUT`].
    fn find_committed_tip(&self, context: &Context<'_>) -> Option<&Pending> {
        let waiting_since = self.advanced_at.max(self.quorum_missing_at).max(context.degraded_at);
        let is_committed = |pending: &&Pending| {
            let slot = pending.header.slot();
            (!pending.is_from_client || self.is_outdated(pending))
                && !pending.is_displaced
                && slot.index() < context.broadcast.get_ends(slot).committed
                && !context.broadcast.is_superseded(slot)
        };
        self.outbox.range(..).rfind(is_committed).filter(|_| context.now.monotonic < waiting_since + HOLDER_TIMEOUT)
    }

    /// Lists [`Self::find_committed_tip`] and its pending ancestors.
    pub(super) fn list_committed_messages(&self, context: &Context<'_>) -> BTreeSet<Seq> {
        let chain = self.outbox.iter_chain(self.find_committed_tip(context));
        chain.take_while(|pending| !pending.is_displaced).map(|pending| pending.header.slot().seq).collect()
    }
}
