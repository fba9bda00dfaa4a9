//! Sets of slots that are a prefix of each chain.

use std::collections::BTreeMap;

use nuhaven_proto::types::Slot;
use serde::{Deserialize, Serialize};

/// One more than the highest recorded index of each incarnation.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Floors(BTreeMap<Slot, u32>);

impl Floors {
    pub fn get_floor(&self, slot: Slot) -> u32 {
        self.0.get(&slot.chain()).copied().unwrap_or(0)
    }

    pub fn contains(&self, slot: Slot) -> bool {
        slot.index() < self.get_floor(slot)
    }

    pub fn last_slots(&self) -> impl Iterator<Item = Slot> {
        self.0.iter().map(|(chain, floor)| chain.with_index(floor.saturating_sub(1)))
    }
}

impl FromIterator<Slot> for Floors {
    fn from_iter<Slots: IntoIterator<Item = Slot>>(slots: Slots) -> Self {
        let mut floors = Self::default();
        floors.extend(slots);
        floors
    }
}

impl Extend<Slot> for Floors {
    fn extend<Slots: IntoIterator<Item = Slot>>(&mut self, slots: Slots) {
        for slot in slots {
            let floor = self.0.entry(slot.chain()).or_default();
            *floor = (slot.index() + 1).max(*floor);
        }
    }
}
