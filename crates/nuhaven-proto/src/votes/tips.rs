//! Each voter's tip in each sender's current chain, to which the steps of its frames are relative.

use smallvec::SmallVec;

use super::tip_table::{SlotKey, TipTable};
use crate::member_table::MemberTable;
use crate::prefetch::prefetch_line;
use crate::types::{MemberId, Seq, Slot};

#[derive(Default)]
pub struct Tips {
    /// The number of a chain is one more than its position in `chains`.
    pub table: TipTable,
    /// The chains of each sender that are current for some voter, with the number of those voters.
    chains: MemberTable<SmallVec<[(Seq, u16); 1]>>,
}

impl Tips {
    #[inline]
    pub fn resolve_key(&self, key: SlotKey) -> Option<Slot> {
        let tip = self.table.resolve_key(key);
        let (seq, _) = self.chains[key.sender].get(get_position(tip)?)?;
        Some(Slot { sender: key.sender, seq: seq.with_index(tip & Seq::MAX_INDEX) })
    }

    /// Starts loading what [`Self::resolve_key`] and [`Self::set_tip`] read for `sender`.
    #[inline(always)]
    pub fn prefetch_sender(&self, sender: MemberId) {
        prefetch_line(&self.chains[sender]);
        self.table.prefetch_sender(sender);
    }

    /// Returns whether it has reused the number of another chain, which invalidates the earlier keys of that sender.
    pub fn set_tip(&mut self, voter_number: usize, tip: Slot) -> bool {
        let (chains, seq) = (&mut self.chains[tip.sender], tip.chain().seq);
        if let Some(position) = get_position(self.table.get_tip(voter_number, tip.sender)) {
            chains[position].1 -= 1;
        }
        let existing = chains.iter().position(|&(other, _)| other == seq);
        let position = existing.or_else(|| chains.iter().position(|&(_, count)| count == 0)).unwrap_or_else(|| {
            chains.push((seq, 0));
            chains.len() - 1
        });
        let is_reused = chains[position].0 != seq;
        chains[position] = (seq, chains[position].1 + 1);
        self.table.store_tip(voter_number, tip.sender, (position as u32 + 1) << Seq::INDEX_BITS | tip.index());
        is_reused
    }

    pub fn clear_voter(&mut self, voter_number: usize) {
        self.table.add_voter(voter_number);
        for (sender, tip) in self.table.take_tips(voter_number) {
            get_position(tip).into_iter().for_each(|position| self.chains[sender][position].1 -= 1);
        }
    }
}

#[inline]
fn get_position(tip: u32) -> Option<usize> {
    ((tip >> Seq::INDEX_BITS) as usize).checked_sub(1)
}
