//! The delivered messages whose log record must be repaired, and the members that have answered that they lack each.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use fixedbitset::FixedBitSet;

use super::search::RETRY_INTERVAL;
use crate::timeouts::REPAIR_TIMEOUT;
use crate::types::{MemberId, MessageId, MessageRef, Slot};
use crate::wire::{MAX_PULL_TARGETS, SlotRange, Target};

/// Damage beyond this, not counting the overdue messages, is found again by the next read.
const MAX_DAMAGED_MESSAGES: usize = 16_384;

struct Damage {
    id: MessageId,
    /// The members that have refused a pull.
    refusers: FixedBitSet,
    /// It is already reported as unrepairable.
    is_retry: bool,
    /// The usual peers have been asked for it, ahead of the search among all members.
    is_pulled: bool,
    /// For how long this node has asked for it.
    waited_time: Duration,
}

impl Damage {
    fn new(id: MessageId, is_retry: bool) -> Self {
        Self { id, refusers: FixedBitSet::new(), is_retry, is_pulled: false, waited_time: Duration::ZERO }
    }
}

#[derive(Default)]
pub struct DamagedMessages {
    messages: BTreeMap<Slot, Damage>,
    /// A member may get these back, as from a backup. They are retried in turn while no other damage waits.
    unrepairable: VecDeque<MessageRef>,
    /// The number of `messages` that were overdue at `updated_at`.
    overdue_count: usize,
    /// The slots whose record was corrupt when a peer last pulled it, and the time of that pull.
    corrupt_slots: BTreeMap<Slot, Duration>,
    updated_at: Duration,
}

impl DamagedMessages {
    /// Returns whether `reference` is new and within [`MAX_DAMAGED_MESSAGES`].
    pub fn insert(&mut self, MessageRef { slot, id }: MessageRef) -> bool {
        if let Some(damage) = self.messages.get_mut(&slot) {
            // The log has read it in between, and no longer counts it as unrepairable.
            damage.is_retry = false;
            return false;
        }
        let has_room = self.messages.len() < MAX_DAMAGED_MESSAGES + self.overdue_count;
        self.messages.extend(has_room.then(|| (slot, Damage::new(id, false))));
        has_room
    }

    /// Returns true at the first call for a damaged message.
    pub fn try_start_pull(&mut self, slot: Slot) -> bool {
        self.messages.get_mut(&slot).is_some_and(|damage| !std::mem::replace(&mut damage.is_pulled, true))
    }

    pub fn is_empty(&self) -> bool {
        self.messages.is_empty()
    }

    /// Returns the number of messages at which reads wait. They pass an unrepairable one as a gap.
    pub fn count_awaited(&self) -> usize {
        self.messages.values().filter(|damage| !damage.is_retry).count()
    }

    pub fn contains(&self, reference: MessageRef) -> bool {
        self.messages.get(&reference.slot).is_some_and(|damage| damage.id == reference.id)
    }

    /// Returns whether `reference` was damaged.
    pub fn remove(&mut self, reference: MessageRef) -> bool {
        let was_damaged = self.contains(reference);
        if was_damaged {
            self.messages.remove(&reference.slot);
            self.clear_corrupt_slot(reference.slot);
        }
        was_damaged
    }

    /// Records that this node has refused a pull of `slot` because its record is corrupt, as opposed to unreadable.
    pub fn record_corrupt_slot(&mut self, now: Duration, slot: Slot) {
        self.corrupt_slots.insert(slot, now);
    }

    pub fn clear_corrupt_slot(&mut self, slot: Slot) {
        self.corrupt_slots.remove(&slot);
    }

    /// Iterates over the indexes in `range` that this node must not claim in the answer to a search.
    pub fn iter_corrupt_indexes(&self, range: SlotRange) -> impl Iterator<Item = Range<u32>> {
        let slots = self.corrupt_slots.range(range.first..=range.first.with_index(u32::MAX));
        slots.map(|(slot, _)| slot.index()..slot.end()).take_while(move |indexes| indexes.start < range.end)
    }

    /// A slot is claimed again after [`REPAIR_TIMEOUT`], so that the next search has its record read again.
    pub fn expire_corrupt_slots(&mut self, now: Duration) {
        self.corrupt_slots.retain(|_, pulled_at| now < *pulled_at + REPAIR_TIMEOUT);
    }

    /// Returns whether the delivered message in `slot`, with `id` if that is given, is damaged.
    pub fn is_damaged(&self, slot: Slot, id: Option<MessageId>) -> bool {
        let find_unrepairable = || Some(self.unrepairable.iter().find(|reference| reference.slot == slot)?.id);
        let damaged_id = self.messages.get(&slot).map(|damage| damage.id).or_else(find_unrepairable);
        damaged_id.is_some_and(|damaged_id| id.is_none_or(|id| id == damaged_id))
    }

    pub fn find_target(&self, slot: Slot) -> Option<Target> {
        Some(Target { slot, id: Some(self.messages.get(&slot)?.id) })
    }

    pub fn record_refusal(&mut self, member: MemberId, slot: Slot) {
        if let Some(damage) = self.messages.get_mut(&slot) {
            damage.refusers.grow_and_insert(member.index());
        }
    }

    /// Returns, once each, the messages that nobody has served for [`REPAIR_TIMEOUT`]. An outage of this node, in which it
    /// makes no calls, does not count.
    pub fn take_overdue(&mut self, now: Duration) -> Vec<MessageRef> {
        let elapsed = (now - std::mem::replace(&mut self.updated_at, now)).min(RETRY_INTERVAL);
        let mut references = Vec::new();
        for (&slot, damage) in self.messages.iter_mut().filter(|(_, damage)| damage.waited_time < REPAIR_TIMEOUT) {
            damage.waited_time += elapsed;
            references.extend((damage.waited_time >= REPAIR_TIMEOUT).then_some(MessageRef { slot, id: damage.id }));
        }
        self.overdue_count = self.messages.values().filter(|damage| damage.waited_time >= REPAIR_TIMEOUT).count();
        references
    }

    /// Returns, once each, the messages that all of `members` have refused. No timeout replaces a member's answer.
    pub fn take_unrepairable(&mut self, members: &[MemberId]) -> Vec<MessageRef> {
        let has_all_members = |refusers: &FixedBitSet| {
            refusers.count_ones(..) >= members.len() && members.iter().all(|member| refusers.contains(member.index()))
        };
        let mut references = Vec::new();
        for (slot, Damage { id, is_retry, .. }) in
            self.messages.extract_if(.., |_, damage| has_all_members(&damage.refusers))
        {
            self.unrepairable.push_back(MessageRef { slot, id });
            references.extend((!is_retry).then_some(MessageRef { slot, id }));
        }
        references
    }

    /// Removes the pruned messages. Returns the slots of the next unrepairable ones to ask all members for, unless other
    /// damage waits.
    pub fn start_retries(&mut self, mut is_retained: impl FnMut(Slot) -> bool) -> Vec<Slot> {
        self.messages.retain(|&slot, _| is_retained(slot));
        if !self.messages.is_empty() {
            return Vec::new();
        }
        let references = self.unrepairable.drain(..self.unrepairable.len().min(MAX_PULL_TARGETS));
        for MessageRef { slot, id } in references.filter(|reference| is_retained(reference.slot)) {
            self.messages.insert(slot, Damage::new(id, true));
        }
        self.messages.keys().copied().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn overdue_messages_do_not_count_toward_the_limit() {
        let create_reference =
            |index: usize| MessageRef { slot: Slot::default().with_index(index as u32), ..MessageRef::default() };
        let mut damaged = DamagedMessages::default();
        assert!((0..MAX_DAMAGED_MESSAGES).all(|index| damaged.insert(create_reference(index))));
        assert!(!damaged.insert(create_reference(MAX_DAMAGED_MESSAGES)));
        let mut now = Duration::ZERO;
        while damaged.take_overdue(now).is_empty() {
            now += RETRY_INTERVAL;
        }
        assert!(damaged.insert(create_reference(MAX_DAMAGED_MESSAGES)));
    }
}
