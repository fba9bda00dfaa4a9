//! Each voter's tip in each sender's current chain, to which the steps of its frames are relative.

use smallvec::SmallVec;

use super::tip_group::{GROUP_SIZE, TipGroup};
use crate::member_table::MemberTable;
use crate::prefetch::{prefetch_line, prefetch_line_later};
use crate::sample::Voter;
use crate::types::{MemberId, Seq, Slot};
use crate::wire::Step;

/// The tips of all voters, which no cache holds between two passes. The frames of one pass name mostly the same senders,
/// so voters with consecutive numbers share their cache misses.
///
/// Each tip is an index, and above it one more than a position in [`ChainNames`], or 0.
#[derive(Default)]
pub struct TipTable(Vec<MemberTable<TipGroup>>);

/// One voter's tips.
pub struct Tips<'a> {
    groups: &'a mut MemberTable<TipGroup>,
    /// The groups of the voters that a pass handles next. The pointer is only prefetched.
    next_groups: *const TipGroup,
    lane: usize,
}

impl TipTable {
    pub fn get_tips(&mut self, voter: Voter) -> Tips<'_> {
        let (index, lane) = (usize::from(voter.number) / GROUP_SIZE, usize::from(voter.number) % GROUP_SIZE);
        self.0.resize_with(self.0.len().max(index + 1), MemberTable::default);
        let next_groups = self.0.get(index + 1).unwrap_or(&self.0[index]).as_slice().as_ptr();
        Tips { groups: &mut self.0[index], next_groups, lane }
    }
}

/// The chains of each sender that are current for some voter, with the number of those voters. It lets a tip fit in a `u32`.
#[derive(Default)]
pub struct ChainNames(MemberTable<SmallVec<[(Seq, u16); 1]>>);

/// A sender and a tip, which identify a slot until [`Tips::set_tip`] reuses a name. A tip of 0 identifies none.
#[derive(Clone, Copy)]
pub struct SlotKey {
    pub sender: MemberId,
    pub tip: u32,
}

impl ChainNames {
    pub fn resolve_key(&self, SlotKey { sender, tip }: SlotKey) -> Option<Slot> {
        let (seq, _) = self.0[sender].get(get_position(tip)?)?;
        Some(Slot { sender, seq: seq.with_index(tip & Seq::MAX_INDEX) })
    }

    #[inline(always)]
    pub fn prefetch_names(&self, sender: MemberId) {
        prefetch_line(&self.0[sender]);
    }
}

impl Tips<'_> {
    #[inline(always)]
    pub fn prefetch_tip(&self, sender: MemberId) {
        prefetch_line(&self.groups[sender]);
    }

    /// Returns, for each of `steps`, the key of the slot that is its value below the tip.
    #[inline(always)]
    pub fn iter_keys(&self, steps: &[Step]) -> impl Iterator<Item = SlotKey> {
        let (groups, next_groups, lane) = (self.groups.as_slice(), self.next_groups, self.lane % GROUP_SIZE);
        steps.iter().map(
            #[inline(always)]
            move |&Step { sender, value }| {
                prefetch_line_later(next_groups.wrapping_add(sender.index()));
                let tip = groups.get(sender.index()).map_or(0, |group| group.get_tip(lane));
                SlotKey { sender, tip: if tip & Seq::MAX_INDEX >= value { tip - value } else { 0 } }
            },
        )
    }

    /// Advances the tip of each of `steps` by one more than its value, and returns the keys of the new tips.
    #[inline(always)]
    pub fn advance_tips(&mut self, steps: &[Step]) -> impl Iterator<Item = SlotKey> {
        let (groups, next_groups, lane) = (self.groups.as_mut_slice(), self.next_groups, self.lane % GROUP_SIZE);
        steps.iter().map(
            #[inline(always)]
            move |&Step { sender, value }| {
                prefetch_line_later(next_groups.wrapping_add(sender.index()));
                let is_allowed = move |tip: u32| (tip & Seq::MAX_INDEX) + value < Seq::MAX_INDEX;
                let group = groups.get_mut(sender.index());
                SlotKey { sender, tip: group.map_or(0, |group| group.advance_tip(lane, value + 1, is_allowed)) }
            },
        )
    }

    /// Returns whether it has reused the name of another chain, which invalidates earlier keys.
    pub fn set_tip(&mut self, names: &mut ChainNames, tip: Slot) -> bool {
        let (names, seq) = (&mut names.0[tip.sender], tip.chain().seq);
        if let Some(position) = get_position(self.groups[tip.sender].get_tip(self.lane)) {
            names[position].1 -= 1;
        }
        let existing = names.iter().position(|&(name, _)| name == seq);
        let position = existing.or_else(|| names.iter().position(|&(_, count)| count == 0)).unwrap_or_else(|| {
            names.push((seq, 0));
            names.len() - 1
        });
        let is_reused = names[position].0 != seq;
        names[position] = (seq, names[position].1 + 1);
        self.groups[tip.sender].store_tip(self.lane, (position as u32 + 1) << Seq::INDEX_BITS | tip.index());
        is_reused
    }

    pub fn clear(&mut self, names: &mut ChainNames) {
        for (sender, group) in (0..).map(MemberId).zip(self.groups.values_mut()) {
            if let Some(position) = get_position(group.take_tip(self.lane)) {
                names.0[sender][position].1 -= 1;
            }
        }
    }
}

#[inline]
fn get_position(tip: u32) -> Option<usize> {
    ((tip >> Seq::INDEX_BITS) as usize).checked_sub(1)
}
