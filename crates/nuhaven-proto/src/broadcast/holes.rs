//! The missing slots before messages that have arrived, which no vote accounts for.
//!
//! No node can echo beyond its first hole. If holes were pulled only once they are voted, a chain in which each node
//! misses other messages would advance by one hole per round of votes.

use std::time::Duration;

use super::Broadcast;
use super::chain::Chain;
use crate::types::{MemberId, Slot};

/// Bounds the search in each chain.
const MAX_SCANNED_VERSIONS: usize = 1024;

impl Chain {
    /// Iterates over the holes in ascending order, each with the arrival time of the next message.
    fn iter_holes(&self) -> impl Iterator<Item = (Duration, Slot)> + '_ {
        let mut start = self.next_index.max(self.ends.voted);
        self.versions.range(self.find_slot(start).start..).take(MAX_SCANNED_VERSIONS).flat_map(move |version| {
            let indexes = std::mem::replace(&mut start, version.index + 1)..version.index;
            let received_at =
                version.details.as_ref().filter(|_| !indexes.is_empty()).map(|details| details.received_at);
            indexes.map_while(move |index| Some((received_at?, self.first.with_index(index))))
        })
    }

    pub(super) fn has_hole_before(&self, position: usize) -> bool {
        (self.versions[position].index - self.next_index) as usize > position
    }

    pub(super) fn has_hole(&self) -> bool {
        self.versions.len().checked_sub(1).is_some_and(|position| self.has_hole_before(position))
    }
}

impl Broadcast {
    /// Lists the first `get_limit` holes of each chain that `is_requested` does not select, taking the chains in turn.
    /// A chain without a delivery or an honest vote for `timeout` is withheld by its sender, and is left out.
    pub fn list_holes(
        &mut self,
        timeout: Duration,
        get_limit: impl Fn(MemberId) -> usize,
        is_requested: impl Fn(Slot) -> bool,
    ) -> Vec<(Duration, Slot)> {
        let (mut chains, mut holes) = (std::mem::take(&mut self.chains_with_holes), Vec::new());
        let is_advancing =
            |chain: &Chain| self.now < chain.advanced_at + timeout || chain.ends.voted > chain.next_index;
        chains.retain(|&first| {
            let Some(chain) = self.get_chain(first).filter(|chain| chain.has_hole() && is_advancing(chain)) else {
                return false;
            };
            let unrequested = chain.iter_holes().filter(|&(_, slot)| !is_requested(slot));
            holes.extend(unrequested.take(get_limit(first.sender)).enumerate());
            true
        });
        self.chains_with_holes = chains;
        holes.sort_unstable();
        holes.into_iter().map(|(_, hole)| hole).collect()
    }
}
