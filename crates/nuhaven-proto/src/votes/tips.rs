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

impl Tips {
    /// A frame at peak touches most of the table, which no cache holds between two frames.
    pub fn prefetch(&self) {
        let tips = self.0.as_slice();
        crate::prefetch::prefetch_bytes(tips.as_ptr().cast(), size_of_val(tips));
    }

    #[inline]
    pub fn get_tip(&self, names: &ChainNames, sender: MemberId) -> Option<Slot> {
        let tip = self.0[sender];
        let (seq, _) = names.0[sender].get(get_position(tip)?)?;
        Some(Slot { sender, seq: seq.with_index(tip & Seq::MAX_INDEX) })
    }

    #[inline]
    pub fn advance_tip(&mut self, names: &ChainNames, sender: MemberId, distance: u32) -> Option<Slot> {
        let tip = self.get_tip(names, sender).filter(|tip| tip.index() + distance <= Seq::MAX_INDEX)?;
        self.0[sender] += distance;
        Some(tip.with_index(tip.index() + distance))
    }

    pub fn set_tip(&mut self, names: &mut ChainNames, tip: Slot) {
        let (names, seq) = (&mut names.0[tip.sender], tip.chain().seq);
        if let Some(position) = get_position(self.0[tip.sender]) {
            names[position].1 -= 1;
        }
        let existing = names.iter().position(|&(name, _)| name == seq);
        let position = existing.or_else(|| names.iter().position(|&(_, count)| count == 0)).unwrap_or_else(|| {
            names.push((seq, 0));
            names.len() - 1
        });
        names[position] = (seq, names[position].1 + 1);
        self.0[tip.sender] = (position as u32 + 1) << Seq::INDEX_BITS | tip.index();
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
