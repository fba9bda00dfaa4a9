//! The last delivered message of every incarnation, kept forever.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::types::{MemberId, MessageId, Slot};

/// The number of senders by which the capacity of a [`Frontier`] grows.
const CAPACITY_STEP: usize = 128;

/// The indexes `first_index..=last.index()` of one incarnation, which this node will never deliver.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gap {
    pub first_index: u32,
    pub last: Slot,
    pub last_id: Option<MessageId>,
}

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
#[serde(from = "StoredFrontier", into = "StoredFrontier")]
pub struct Frontier {
    /// Indexed by sender, and sorted by [`Slot::chain`].
    senders: Vec<SmallVec<[Chain; 1]>>,
}

/// Keyed by [`Slot::chain`].
type StoredFrontier = BTreeMap<Slot, Chain>;

impl From<StoredFrontier> for Frontier {
    fn from(stored: StoredFrontier) -> Self {
        let mut frontier = Self::default();
        stored.into_values().for_each(|chain| frontier.insert_chain(chain));
        frontier
    }
}

impl From<Frontier> for StoredFrontier {
    fn from(frontier: Frontier) -> Self {
        frontier.chains().map(|chain| (chain.last.chain(), *chain)).collect()
    }
}

#[inline]
fn search_chains(chains: &[Chain], slot: Slot) -> Result<usize, usize> {
    chains.binary_search_by_key(&slot.chain().seq, |chain| chain.last.chain().seq)
}

impl Frontier {
    /// Records a delivery (with its `prev`) or a gap (without) that ends at `last`.
    pub fn advance(&mut self, last: Slot, last_id: Option<MessageId>, prev: Option<Slot>) {
        if self.contains(last) {
            return;
        }
        self.insert_chain(Chain { last, last_id, is_tip: true });
        if let Some(prev) = prev.filter(|_| last.index() == 0)
            && let Some(chains) = self.senders.get_mut(prev.sender.index())
            && let Ok(index) = search_chains(chains, prev)
            && chains[index].last == prev
        {
            chains[index].is_tip = false;
        }
    }

    fn insert_chain(&mut self, chain: Chain) {
        let sender_index = chain.last.sender.index();
        self.senders
            .reserve_exact((sender_index + 1).next_multiple_of(CAPACITY_STEP).saturating_sub(self.senders.len()));
        self.senders.resize_with(self.senders.len().max(sender_index + 1), SmallVec::new);
        let chains = &mut self.senders[sender_index];
        match search_chains(chains, chain.last) {
            Ok(index) => chains[index] = chain,
            Err(index) => chains.insert(index, chain),
        }
    }

    /// Returns the delivered prefix of the incarnation that `slot` belongs to.
    pub fn get_chain(&self, slot: Slot) -> Option<&Chain> {
        let chains = self.senders.get(slot.sender.index())?;
        chains.get(search_chains(chains, slot).ok()?)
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
        self.get_chains(sender).iter()
    }

    /// Starts loading the chains of `sender`.
    #[inline]
    pub fn prefetch_chains(&self, sender: MemberId) {
        self.senders.get(sender.index()).into_iter().for_each(crate::prefetch::prefetch_value);
    }

    pub fn get_chains(&self, sender: MemberId) -> &[Chain] {
        self.senders.get(sender.index()).map_or(&[], SmallVec::as_slice)
    }

    /// All incarnations in ascending order.
    pub fn chains(&self) -> impl Iterator<Item = &Chain> {
        self.senders.iter().flatten()
    }
}
