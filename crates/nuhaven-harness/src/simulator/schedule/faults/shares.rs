//! Makes one honest sender fill a small, changing share of the current state, and the Byzantine members overflow theirs.

use rand::RngExt;
use rand::seq::IndexedRandom;

use super::{BUDGET, Generator};
use crate::simulator::Action;

/// The members share this many entries in proportion to their reserved rates.
const TOTAL_ENTRY_COUNT: u64 = 500_000;

impl Generator {
    pub(super) fn add_full_share(&mut self) {
        // The first honest node is the one that can lose its disk.
        let node =
            *[&self.honest[..2], &self.observers].concat().choose(&mut self.rng).expect("there are honest nodes");
        self.options.share_filling_node = Some(node);
        for _ in 0..self.rng.random_range(150..400) {
            self.publications.push((self.rng.random_range(0..self.end), node));
        }
        for _ in 0..self.rng.random_range(0..4) {
            let (at, entry_count) = (self.rng.random_range(0..self.end), self.rng.random_range(1..120));
            let bytes_per_second = entry_count * BUDGET.bytes_per_second / TOTAL_ENTRY_COUNT;
            let operator_node = *self.honest.choose(&mut self.rng).expect("there are honest nodes");
            let actions =
                [Action::SetReservedRate { node, bytes_per_second }, Action::ApplyRoster { node: operator_node }];
            self.actions.extend(actions.map(|action| (at, action)));
        }
    }
}
