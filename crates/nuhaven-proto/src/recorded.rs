//! Which updates a log has recorded, kept forever. A chain of originals is recorded as a prefix, so one index is exact.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::frontier::Frontier;
use crate::frontier::Gap;
use crate::member_table::MemberTable;
use crate::message::Header;
use crate::types::{MemberId, MessageId, MessageRef, Seq, Slot};

/// The recorded prefix of one chain of originals.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UpdateChain {
    /// The highest original that is recorded or inside a gap.
    pub last: Slot,
    /// `None` if `last` is inside a gap and its id is unknown.
    pub last_id: Option<MessageId>,
    pub first_prior: FirstPrior,
}

/// The `prior` of a chain's first update.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FirstPrior {
    /// That update is inside a gap, or was recorded before log format 6.
    Unknown,
    Absent,
    Update(Seq),
}

/// The fields of a delivered header, besides its original, that change [`RecordedUpdates`]. The log stores them for its replay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UpdateFields {
    first_prior: FirstPrior,
    is_renumbered: bool,
}

impl UpdateFields {
    /// For a delivery before log format 6.
    pub const LEGACY: Self = Self { first_prior: FirstPrior::Unknown, is_renumbered: false };

    pub fn from_header(header: &Header) -> Self {
        let first_prior = match header.prior() {
            _ if header.origin_slot().index() > 0 => FirstPrior::Unknown,
            None => FirstPrior::Absent,
            Some(prior) => FirstPrior::Update(prior.slot.seq),
        };
        Self { first_prior, is_renumbered: header.is_renumbered() }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Sender {
    /// In ascending order.
    chains: SmallVec<[UpdateChain; 1]>,
    /// The start of the highest chain of carriers that has a gap.
    carrier_floor: Seq,
    echo_floor: Option<Seq>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "StoredUpdates", into = "StoredUpdates")]
pub struct RecordedUpdates {
    senders: MemberTable<Sender>,
}

/// The senders that differ from the default.
type StoredUpdates = BTreeMap<MemberId, Sender>;

impl From<StoredUpdates> for RecordedUpdates {
    fn from(stored: StoredUpdates) -> Self {
        let mut recorded = Self::default();
        stored.into_iter().rev().for_each(|(member, sender)| recorded.senders[member] = sender);
        recorded
    }
}

impl From<RecordedUpdates> for StoredUpdates {
    fn from(recorded: RecordedUpdates) -> Self {
        recorded.iter_senders().map(|(member, sender)| (member, sender.clone())).collect()
    }
}

impl PartialEq for RecordedUpdates {
    fn eq(&self, other: &Self) -> bool {
        self.iter_senders().eq(other.iter_senders())
    }
}

impl Eq for RecordedUpdates {}

impl RecordedUpdates {
    fn iter_senders(&self) -> impl Iterator<Item = (MemberId, &Sender)> {
        (0..=u16::MAX).map(MemberId).zip(self.senders.values()).filter(|(_, sender)| **sender != Sender::default())
    }

    /// Starts loading the chains of `sender`.
    #[inline]
    pub fn prefetch_sender(&self, sender: MemberId) {
        crate::prefetch::prefetch_value(&self.senders[sender]);
    }

    /// Before log format 6, every slot was an original.
    pub fn from_frontier(frontier: &Frontier) -> Self {
        let mut recorded = Self::default();
        frontier.chains().for_each(|chain| recorded.raise_end(chain.last, chain.last_id, FirstPrior::Unknown));
        recorded
    }

    /// Applies a delivery of an original or a carrier.
    pub fn record_delivery(&mut self, header: &Header) {
        self.record_update(header.origin(), UpdateFields::from_header(header));
    }

    /// Applies a delivery whose header is not at hand.
    pub fn record_update(&mut self, origin: MessageRef, fields: UpdateFields) {
        self.raise_end(origin.slot, Some(origin.id), fields.first_prior);
        // Another id may be decided under that `seq`, and the echo that would exclude it counts no longer.
        if fields.is_renumbered {
            self.raise_echo_floor(origin.slot);
        }
    }

    /// Applies a gap over slots.
    pub fn record_gap(&mut self, gap: Gap) {
        if gap.last.seq.is_carrier() {
            let sender = &mut self.senders[gap.last.sender];
            sender.carrier_floor = sender.carrier_floor.max(gap.last.chain().seq);
        } else {
            self.record_update_gap(gap);
        }
    }

    /// Applies a gap over updates, which a gap over their carriers has skipped.
    pub fn record_update_gap(&mut self, gap: Gap) {
        self.raise_end(gap.last, gap.last_id, FirstPrior::Unknown);
    }

    /// Records that this node has discarded its echo for the unrecorded original in `slot`, or has delivered it renumbered.
    pub fn raise_echo_floor(&mut self, slot: Slot) {
        let sender = &mut self.senders[slot.sender];
        sender.echo_floor = sender.echo_floor.max(Some(slot.seq));
    }

    /// Applies a record or a gap that ends at `last`. Only the first call for a chain sets its `first_prior`.
    fn raise_end(&mut self, last: Slot, last_id: Option<MessageId>, first_prior: FirstPrior) {
        let chains = &mut self.senders[last.sender].chains;
        match search_chains(chains, last) {
            Ok(index) if chains[index].last < last => chains[index] = UpdateChain { last, last_id, ..chains[index] },
            Ok(_) => {}
            Err(index) => {
                chains.reserve_exact(1);
                chains.insert(index, UpdateChain { last, last_id, first_prior });
            }
        }
    }

    /// The chains of `sender` in ascending order.
    pub fn get_chains(&self, sender: MemberId) -> &[UpdateChain] {
        &self.senders[sender].chains
    }

    pub fn get_chain(&self, slot: Slot) -> Option<&UpdateChain> {
        let chains = self.get_chains(slot.sender);
        chains.get(search_chains(chains, slot).ok()?)
    }

    /// Returns the original before the chain of `slot`. Where a gap hides that, it is the end of the preceding chain, as
    /// in every history without a fork.
    pub fn find_chain_prior(&self, slot: Slot) -> Option<Slot> {
        let chains = self.get_chains(slot.sender);
        let index = search_chains(chains, slot).ok()?;
        match chains[index].first_prior {
            FirstPrior::Unknown => Some(chains[index.checked_sub(1)?].last),
            FirstPrior::Absent => None,
            FirstPrior::Update(seq) => Some(Slot { seq, ..slot }),
        }
    }

    /// Returns the gap from the end of the chain of `last` to that original, unless it is recorded.
    pub fn find_update_gap(&self, last: Slot) -> Option<Gap> {
        (!self.is_below_end(last)).then(|| Gap { first_index: self.get_end(last), last, last_id: None })
    }

    /// Returns one more than the highest recorded index in the chain of `slot`.
    pub fn get_end(&self, slot: Slot) -> u32 {
        self.get_chain(slot).map_or(0, |chain| chain.last.end())
    }

    pub fn is_below_end(&self, slot: Slot) -> bool {
        slot.index() < self.get_end(slot)
    }

    /// Returns the first slot of the highest chain of carriers that has a gap, or else the lowest slot of `sender`.
    pub fn get_carrier_floor(&self, sender: MemberId) -> Slot {
        Slot { sender, seq: self.senders[sender].carrier_floor }
    }

    /// Returns whether a gap over carriers may have skipped the original in `slot`.
    pub fn is_below_carrier_gap(&self, slot: Slot) -> bool {
        slot < self.get_carrier_floor(slot.sender)
    }

    /// Returns whether this node may have forgotten an id that is decided under the `seq` of `slot`.
    pub fn is_below_echo_floor(&self, slot: Slot) -> bool {
        Some(slot.seq) <= self.senders[slot.sender].echo_floor
    }

    /// All chains in ascending order.
    pub fn chains(&self) -> impl Iterator<Item = &UpdateChain> {
        self.senders.values().flat_map(|sender| &sender.chains)
    }
}

fn search_chains(chains: &[UpdateChain], slot: Slot) -> Result<usize, usize> {
    chains.binary_search_by_key(&slot.chain(), |chain| chain.last.chain())
}
