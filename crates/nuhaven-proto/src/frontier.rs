//! The last delivered message of every incarnation, kept forever.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::types::{MemberId, MessageId, Slot};

/// The delivered prefix of one incarnation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chain {
    /// The highest slot that is delivered or inside a gap.
    pub last: Slot,
    /// `None` if `last` is inside a gap and its id is unknown.
    pub last_id: Option<MessageId>,
    /// False once a delivered message of a later incarnation has `last` as its `prev`.
    pub is_tip: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Frontier {
    /// Keyed by [`Slot::chain`].
    chains: BTreeMap<Slot, Chain>,
}

impl Frontier {
    /// Records a delivery (with its `prev`) or a gap (without) that ends at `last`.
    pub fn advance(&mut self, last: Slot, last_id: Option<MessageId>, prev: Option<Slot>) {
        if self.contains(last) {
            return;
        }
        self.chains.insert(last.chain(), Chain { last, last_id, is_tip: true });
        if let Some(prev) = prev.filter(|_| last.index() == 0)
            && let Some(chain) = self.chains.get_mut(&prev.chain()).filter(|chain| chain.last == prev)
        {
            chain.is_tip = false;
        }
    }

    /// Returns the delivered prefix of the incarnation that `slot` belongs to.
    pub fn get_chain(&self, slot: Slot) -> Option<&Chain> {
        self.chains.get(&slot.chain())
    }

    /// Returns the lowest undelivered index of the incarnation that `slot` belongs to.
    pub fn get_next_index(&self, slot: Slot) -> u32 {
        self.get_chain(slot).map_or(0, |chain| chain.last.index() + 1)
    }

    pub fn contains(&self, slot: Slot) -> bool {
        slot.index() < self.get_next_index(slot)
    }

    /// The incarnations of `sender` in ascending order.
    pub fn chains_of(&self, sender: MemberId) -> impl DoubleEndedIterator<Item = &Chain> {
        self.chains.range(Slot::range_of(sender)).map(|(_, chain)| chain)
    }

    /// All incarnations in ascending order.
    pub fn chains(&self) -> impl Iterator<Item = &Chain> {
        self.chains.values()
    }
}
