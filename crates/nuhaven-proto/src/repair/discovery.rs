//! Finds the chains that this node has missed entirely.
//!
//! Frames name only the tips of a sender's history. Following `prev` from there finds every earlier chain, but only one per
//! round trip. So at each chain that it finds in that way, a node asks its committee for the others. A lost or shortened
//! answer needs no retry, because `prev` then leads to another unknown chain.
//!
//! A cited update may have been recorded in its own slot or by any later carrier, so a stalled message asks for all of those.

use std::collections::BTreeMap;
use std::time::Duration;

use super::queries::QUERY_INTERVAL;
use crate::flow::Timer;
use crate::frontier::Frontier;
use crate::types::{MemberId, Slot};
use crate::wire::MAX_QUERY_SLOTS;

#[derive(Default)]
pub struct ChainDiscovery {
    /// For each sender, the chains to ask about: those from its last delivery here before the first slot, up to the second.
    intervals: BTreeMap<MemberId, (Slot, Slot)>,
    query_timer: Timer,
}

impl ChainDiscovery {
    pub fn request_earlier_chains(&mut self, chain: Slot) {
        self.request_chains(chain, chain);
    }

    pub fn request_later_chains(&mut self, cited: Slot) {
        self.request_chains(cited, *Slot::range_of(cited.sender).end());
    }

    fn request_chains(&mut self, first: Slot, end: Slot) {
        let interval = self.intervals.entry(first.sender).or_insert((first, end));
        *interval = (interval.0.min(first), interval.1.max(end));
    }

    /// Returns the intervals of the next query, if one is due.
    pub fn poll_query(&mut self, now: Duration, frontier: &Frontier) -> Option<Vec<(Slot, Slot)>> {
        if self.intervals.is_empty() || !self.query_timer.try_fire(now, QUERY_INTERVAL) {
            return None;
        }
        let find_interval = |(sender, (first, end)): (MemberId, (Slot, Slot))| {
            let delivered = frontier.chains_of(sender).map(|chain| chain.last).rfind(|&last| last < first);
            (delivered.unwrap_or(*Slot::range_of(sender).start()), end)
        };
        Some(std::mem::take(&mut self.intervals).into_iter().take(MAX_QUERY_SLOTS).map(find_interval).collect())
    }
}
