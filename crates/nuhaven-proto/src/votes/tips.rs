//! Each voter's tip in each sender's current chain, to which the steps of its frames are relative.

use smallvec::SmallVec;

use super::tip_group::{GROUP_SIZE, TipGroup};
use crate::member_table::MemberTable;
use crate::prefetch::prefetch_line;
use crate::sample::Voter;
use crate::types::{MemberId, Seq, Slot};

/// The tips of all voters, which no cache holds between two passes. The frames of one pass name mostly the same senders,
/// so voters with consecutive numbers share their cache misses.
///
/// Each tip is an index, and above it one more than a position in [`ChainNames`], or 0.
#[derive(Default)]
pub struct TipTable(Vec<MemberTable<TipGroup>>);

/// One voter's tips.
pub struct Tips<'a> {
    groups: &'a mut MemberTable<TipGroup>,
    number: usize,
}

impl TipTable {
    pub fn get_tips(&mut self, voter: Voter) -> Tips<'_> {
        let number = usize::from(voter.number);
        self.0.resize_with(self.0.len().max(number / GROUP_SIZE + 1), MemberTable::default);
        Tips { groups: &mut self.0[number / GROUP_SIZE], number }
    }
}

/// The chains of each sender that are current for some voter, with the number of those voters. It lets a tip fit in a `u32`.
#[derive(Default)]
pub struct ChainNames(MemberTable<SmallVec<[(Seq, u16); 1]>>);

/// A sender and a tip, which identify a slot until [`Tips::set_tip`] reuses a name. The default identifies none.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct SlotKey(pub u64);

impl SlotKey {
    #[inline(always)]
    fn new(sender: MemberId, tip: u32) -> Self {
        Self(u64::from(sender.0) << 32 | u64::from(tip))
    }
}

impl ChainNames {
    pub fn resolve_key(&self, key: SlotKey) -> Option<Slot> {
        let (sender, tip) = (MemberId((key.0 >> 32) as u16), key.0 as u32);
        let (seq, _) = self.0[sender].get(get_position(tip)?)?;
        Some(Slot { sender, seq: seq.with_index(tip & Seq::MAX_INDEX) })
    }
}

impl Tips<'_> {
    #[inline(always)]
    pub fn prefetch_tip(&self, sender: MemberId) {
        prefetch_line(&self.groups[sender]);
    }

    #[inline(always)]
    fn get_tip(&self, sender: MemberId) -> u32 {
        self.groups[sender].get_tip(self.number % GROUP_SIZE)
    }

    #[inline(always)]
    fn store_tip(&mut self, sender: MemberId, tip: u32) {
        self.groups[sender].store_tip(self.number % GROUP_SIZE, tip);
    }

    /// Returns the key of the slot that is `distance` below the tip.
    #[inline(always)]
    pub fn get_key(&self, sender: MemberId, distance: u32) -> SlotKey {
        let tip = self.get_tip(sender);
        SlotKey::new(sender, if tip & Seq::MAX_INDEX >= distance { tip - distance } else { 0 })
    }

    /// Returns the key of the new tip.
    #[inline(always)]
    pub fn advance_tip(&mut self, sender: MemberId, distance: u32) -> SlotKey {
        let tip = self.get_tip(sender);
        if get_position(tip).is_none() || (tip & Seq::MAX_INDEX) + distance > Seq::MAX_INDEX {
            return SlotKey::default();
        }
        self.store_tip(sender, tip + distance);
        SlotKey::new(sender, tip + distance)
    }

    /// Returns whether it has reused the name of another chain, which invalidates earlier keys.
    pub fn set_tip(&mut self, names: &mut ChainNames, tip: Slot) -> bool {
        let (names, seq) = (&mut names.0[tip.sender], tip.chain().seq);
        if let Some(position) = get_position(self.get_tip(tip.sender)) {
            names[position].1 -= 1;
        }
        let existing = names.iter().position(|&(name, _)| name == seq);
        let position = existing.or_else(|| names.iter().position(|&(_, count)| count == 0)).unwrap_or_else(|| {
            names.push((seq, 0));
            names.len() - 1
        });
        let is_reused = names[position].0 != seq;
        names[position] = (seq, names[position].1 + 1);
        self.store_tip(tip.sender, (position as u32 + 1) << Seq::INDEX_BITS | tip.index());
        is_reused
    }

    pub fn clear(&mut self, names: &mut ChainNames) {
        for (sender, group) in (0..).map(MemberId).zip(self.groups.values_mut()) {
            if let Some(position) = get_position(group.take_tip(self.number % GROUP_SIZE)) {
                names.0[sender][position].1 -= 1;
            }
        }
    }
}

#[inline]
fn get_position(tip: u32) -> Option<usize> {
    ((tip >> Seq::INDEX_BITS) as usize).checked_sub(1)
}
