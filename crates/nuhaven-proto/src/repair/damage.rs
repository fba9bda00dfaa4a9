//! The delivered messages whose log record must be repaired, and the members that have answered that they lack each.

use std::collections::BTreeMap;

use fixedbitset::FixedBitSet;

use crate::types::{MemberId, MessageId, MessageRef, Slot};
use crate::wire::Target;

/// Damage beyond this is found again by the next read.
const MAX_DAMAGED_MESSAGES: usize = 16_384;

struct Damage {
    id: MessageId,
    /// The members that have refused a pull. `None` once all have.
    refusers: Option<FixedBitSet>,
}

#[derive(Default)]
pub struct DamagedMessages {
    messages: BTreeMap<Slot, Damage>,
}

impl DamagedMessages {
    /// Returns whether `reference` is new and within [`MAX_DAMAGED_MESSAGES`].
    pub fn insert(&mut self, MessageRef { slot, id }: MessageRef) -> bool {
        let is_new = self.messages.len() < MAX_DAMAGED_MESSAGES && !self.messages.contains_key(&slot);
        self.messages.extend(is_new.then(|| (slot, Damage { id, refusers: Some(FixedBitSet::new()) })));
        is_new
    }

    pub fn is_empty(&self) -> bool {
        self.messages.is_empty()
    }

    pub fn contains(&self, reference: MessageRef) -> bool {
        self.messages.get(&reference.slot).is_some_and(|damage| damage.id == reference.id)
    }

    /// Returns whether `reference` was damaged.
    pub fn remove(&mut self, reference: MessageRef) -> bool {
        self.contains(reference) && self.messages.remove(&reference.slot).is_some()
    }

    pub fn find_target(&self, slot: Slot) -> Option<Target> {
        Some(Target { slot, id: Some(self.messages.get(&slot)?.id) })
    }

    pub fn record_refusal(&mut self, member: MemberId, slot: Slot) {
        if let Some(Damage { refusers: Some(refusers), .. }) = self.messages.get_mut(&slot) {
            refusers.grow_and_insert(member.index());
        }
    }

    /// Returns, once each, the messages that all of `members` have refused. No timeout replaces a member's answer.
    pub fn take_unrepairable(&mut self, members: &[MemberId]) -> Vec<MessageRef> {
        let has_all_members = |refusers: &mut FixedBitSet| {
            refusers.count_ones(..) >= members.len() && members.iter().all(|member| refusers.contains(member.index()))
        };
        let take_reference = |(&slot, damage): (&Slot, &mut Damage)| {
            damage.refusers.take_if(has_all_members).map(|_| MessageRef { slot, id: damage.id })
        };
        self.messages.iter_mut().filter_map(take_reference).collect()
    }
}
