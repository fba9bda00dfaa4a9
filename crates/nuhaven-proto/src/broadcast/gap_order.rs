//! Keeps the order of a sender's updates across a gap.
//!
//! Another chain of the sender can hold copies of the skipped updates. They are this node's first records of those
//! updates, so the message after the gap waits for that chain, as long as that chain does not wait for it.

use super::Broadcast;
use super::chain::Chain;
use crate::history::History;
use crate::message::Header;
use crate::types::Slot;

/// The state of a deliverable head whose `prev` is inside a gap.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum GapWait {
    #[default]
    None,
    Waiting {
        timestamp_micros: u64,
    },
    Finished,
}

impl Chain {
    fn has_backlog(&self) -> bool {
        self.get_last_delivered_elsewhere().is_some()
    }
}

impl Broadcast {
    /// Returns whether the deliverable version at `position` must wait. `chain` must be absent from the table of chains.
    pub(super) fn try_start_gap_wait(
        &mut self,
        chain: &mut Chain,
        position: usize,
        history: &mut impl History,
    ) -> bool {
        let sender = chain.first.sender;
        let may_precede_copy =
            chain.gap_wait != GapWait::Finished && self.chains[sender].iter().any(Chain::has_backlog);
        let header = chain.versions[position].details.as_ref().map(|details| &details.header);
        let mut follows_gap = |header: &&Header| header.prev().is_some_and(|prev| history.is_skipped(prev.slot));
        let Some(header) = header.filter(|header| may_precede_copy && follows_gap(header)) else { return false };
        chain.gap_wait = GapWait::Waiting { timestamp_micros: header.timestamp_micros() };
        self.gap_wait_senders.insert(sender);
        true
    }

    /// Ends one wait of each sender whose other chains cannot advance without that. Returns whether it has ended any.
    pub fn finish_gap_waits(&mut self) -> bool {
        let mut has_finished = false;
        for sender in std::mem::take(&mut self.gap_wait_senders) {
            let chains = &self.chains[sender];
            let Some(first) = find_oldest_wait(chains) else { continue };
            if !chains.iter().any(|chain| chain.has_backlog() && self.can_advance(chain)) {
                let index = self.mark_changed(first);
                (self.chains[sender][index].gap_wait, has_finished) = (GapWait::Finished, true);
            }
            self.gap_wait_senders.insert(sender);
        }
        has_finished
    }

    fn can_advance(&self, chain: &Chain) -> bool {
        self.find_awaited_chain(chain.first).is_some_and(|awaited| {
            // The gap of a chain is recorded only after its sender's earlier chains, one of which may be waiting.
            let awaits_earlier_chain = awaited.is_head_pruned() && self.has_earlier_backlog(awaited.first);
            !(matches!(awaited.gap_wait, GapWait::Waiting { .. })
                || awaited.is_head_unavailable
                || awaits_earlier_chain)
        })
    }
}

/// Returns the waiting chain whose head is the oldest update. A copy has the timestamp of its original, and no slot
/// shows which of two gaps ends with the later update.
fn find_oldest_wait(chains: &[Chain]) -> Option<Slot> {
    let waiting = chains.iter().filter_map(|chain| match chain.gap_wait {
        GapWait::Waiting { timestamp_micros } => Some((timestamp_micros, chain.first)),
        _ => None,
    });
    waiting.min().map(|(_, first)| first)
}
