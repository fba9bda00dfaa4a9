//! Evidence of equivocation. One piece per signing key is kept.

use std::collections::{BTreeMap, BTreeSet, btree_map};

use crate::message::Evidence;
use crate::mix::mix;
use crate::roster::RosterHistory;
use crate::types::Slot;

#[derive(Default)]
pub struct EvidenceSet {
    by_key: BTreeMap<[u8; 32], Evidence>,
    slots: BTreeSet<Slot>,
    digest: u64,
}

impl EvidenceSet {
    pub(super) fn insert(&mut self, key: [u8; 32], evidence: Evidence) {
        self.slots.insert(evidence.first.slot());
        if self.by_key.insert(key, evidence).is_none() {
            self.digest ^= mix(u64::from_le_bytes(std::array::from_fn(|index| key[index])));
        }
    }

    /// Keeps the evidence whose key `rosters` lists for its slot. The end of a fork can replace that key.
    pub(super) fn retain_listed_keys(&mut self, rosters: &RosterHistory) {
        for (key, evidence) in std::mem::take(self).by_key {
            if rosters.get_signing_key(evidence.first.slot()) == Some(key) {
                self.insert(key, evidence);
            }
        }
    }

    pub fn contains_key(&self, key: &[u8; 32]) -> bool {
        self.by_key.contains_key(key)
    }

    pub fn covers_slot(&self, slot: Slot) -> bool {
        self.slots.contains(&slot)
    }

    pub fn covers_chain(&self, first: Slot) -> bool {
        self.slots.range(first..).next().is_some_and(|slot| slot.chain() == first)
    }

    /// A hash of the set of keys, for comparison with peers.
    pub fn digest(&self) -> u64 {
        self.digest
    }

    pub fn iter(&self) -> btree_map::Iter<'_, [u8; 32], Evidence> {
        self.by_key.iter()
    }
}
