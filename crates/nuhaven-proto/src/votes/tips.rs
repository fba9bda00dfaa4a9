//! Each voter's tip in each sender's current chain, to which the steps of its frames are relative.

use smallvec::SmallVec;

use crate::member_table::MemberTable;
use crate::types::{MemberId, Seq, Slot};

/// One voter's tips. Each is an index, and above it one more than a position in [`ChainNames`], or 0.
#[derive(Default)]
pub struct Tips(MemberTable<u32>);

/// The chains of each sender that are current for some voter, with the number of those voters. It lets a tip take
/// 4 bytes: there are 1.5 million at full size.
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

impl Tips {
    /// Returns the key of the slot that is `distance` below the tip.
    #[inline(always)]
    pub fn get_key(&self, sender: MemberId, distance: u32) -> SlotKey {
        let tip = self.0[sender];
        SlotKey::new(sender, if tip & Seq::MAX_INDEX >= distance { tip - distance } else { 0 })
    }

    /// Returns the key of the new tip.
    #[inline(always)]
    pub fn advance_tip(&mut self, sender: MemberId, distance: u32) -> SlotKey {
        let tip = self.0[sender];
        if get_position(tip).is_none() || (tip & Seq::MAX_INDEX) + distance > Seq::MAX_INDEX {
            return SlotKey::default();
        }
        self.0[sender] = tip + distance;
        SlotKey::new(sender, tip + distance)
    }

    /// Returns whether it has reused the name of another chain, which invalidates earlier keys.
    pub fn set_tip(&mut self, names: &mut ChainNames, tip: Slot) -> bool {
        let (names, seq) = (&mut names.0[tip.sender], tip.chain().seq);
        if let Some(position) = get_position(self.0[tip.sender]) {
            names[position].1 -= 1;
        }
        let existing = names.iter().position(|&(name, _)| name == seq);
        let position = existing.or_else(|| names.iter().position(|&(_, count)| count == 0)).unwrap_or_else(|| {
            names.push((seq, 0));
            names.len() - 1
        });
        let is_reused = names[position].0 != seq;
        names[position] = (seq, names[position].1 + 1);
        self.0[tip.sender] = (position as u32 + 1) << Seq::INDEX_BITS | tip.index();
        is_reused
    }

    pub fn clear(&mut self, names: &mut ChainNames) {
        for (sender, &tip) in std::mem::take(&mut self.0).iter() {
            if let Some(position) = get_position(tip) {
                names.0[sender][position].1 -= 1;
            }
        }
    }
}

#[inline]
fn get_position(tip: u32) -> Option<usize> {
    ((tip >> Seq::INDEX_BITS) as usize).checked_sub(1)
}
