//! Finds undelivered originals, also inside carriers, and decides which carriers get an echo (rules R4 and R6).

use std::collections::BTreeMap;
use std::task::{Poll, ready};

use super::Broadcast;
use super::chain::{Chain, Version};
use super::overlap::find_first_overlapping_version;
use super::records::UpdateState;
use crate::history::History;
use crate::message::Header;
use crate::types::{MemberId, MessageId, MessageRef, Seq, Slot, Votes};

/// Maps each carried original and the `seq` of its carrier to its `prior`, so that no check reads a released header.
/// An entry counts only while its carrier is an undelivered version.
#[derive(Default)]
pub struct CarrierIndex {
    priors: BTreeMap<(MessageRef, Seq), Option<MessageRef>>,
}

impl CarrierIndex {
    pub fn insert_carrier(&mut self, header: &Header) {
        self.priors.insert((header.origin(), header.slot().seq), header.prior());
    }

    /// Iterates over the originals in `origin`, each with the slot of a carrier and its `prior`.
    fn iter_entries(&self, origin: Slot) -> impl Iterator<Item = (MessageId, Slot, Option<MessageRef>)> + '_ {
        let entries = self.priors.range((MessageRef { slot: origin, id: MessageId::default() }, Seq(0))..);
        entries
            .take_while(move |((original, _), _)| original.slot == origin)
            .map(move |(&(original, seq), &prior)| (original.id, Slot { seq, ..origin }, prior))
    }
}

/// An undelivered version that is or carries an original.
struct Holder<'a> {
    slot: Slot,
    version: &'a Version,
    origin_id: MessageId,
    /// Valid if the version is stored.
    prior: Option<MessageRef>,
}

impl Chain {
    /// Returns the slot of the original that `version` is or carries. Without its header, a carrier has `Seq(0)`.
    pub(super) fn get_origin_slot(&self, version: &Version) -> Slot {
        if self.first.seq.is_carrier() {
            Slot { seq: version.origin_seq, ..self.first }
        } else {
            self.first.with_index(version.index)
        }
    }
}

impl Broadcast {
    /// Iterates over the versions in the slot `origin`, and then over their carriers. `detached` is the chain that is
    /// absent from the table of chains, if there is one.
    fn iter_holders<'a>(&'a self, origin: Slot, detached: Option<&'a Chain>) -> impl Iterator<Item = Holder<'a>> {
        let iter_versions = move |slot: Slot| {
            let chain = detached.filter(|chain| chain.first == slot.chain()).or_else(|| self.get_chain(slot));
            chain.into_iter().flat_map(move |chain| chain.versions.range(chain.find_slot(slot.index())))
        };
        let originals = iter_versions(origin).map(move |version| {
            let prior = match origin.index().checked_sub(1) {
                Some(index) => version.prev_id.map(|id| MessageRef { slot: origin.with_index(index), id }),
                None => version.details.as_ref().and_then(|details| details.header.prior()),
            };
            Holder { slot: origin, version, origin_id: version.id, prior }
        });
        let carriers = self.carriers.iter_entries(origin).flat_map(move |(origin_id, slot, prior)| {
            let versions = iter_versions(slot).filter(move |version| version.origin_seq == origin.seq);
            versions.map(move |version| Holder { slot, version, origin_id, prior })
        });
        originals.chain(carriers)
    }

    /// Returns the stored, undelivered message that is or carries the original in `slot`, with `id` if that is given.
    pub fn find_stored_original(&self, slot: Slot, id: Option<MessageId>) -> Option<MessageRef> {
        self.find_stored_holder(slot, id).map(|holder| MessageRef { slot: holder.slot, id: holder.version.id })
    }

    fn find_stored_holder(&self, slot: Slot, id: Option<MessageId>) -> Option<Holder<'_>> {
        let mut holders = self.iter_holders(slot, None);
        holders.find(|holder| holder.version.is_stored() && id.is_none_or(|id| id == holder.origin_id))
    }

    /// Iterates over the unrecorded originals from `tip` backward, each with the slot that stores it. It ends after the
    /// first one that is not stored.
    pub(super) fn iter_unrecorded_ancestors(
        &self,
        tip: MessageRef,
    ) -> impl Iterator<Item = (MessageRef, Option<Slot>)> + '_ {
        let mut next = Some(tip);
        std::iter::from_fn(move || {
            let update = next.filter(|update| self.is_awaited(update.slot))?;
            let holder = self.find_stored_holder(update.slot, Some(update.id));
            next = holder.as_ref().and_then(|holder| holder.prior);
            Some((update, holder.map(|holder| holder.slot)))
        })
    }

    /// Returns the latest original up to `tip` that is neither recorded nor stored.
    pub fn find_missing_original(&self, tip: MessageRef) -> Option<MessageRef> {
        self.iter_unrecorded_ancestors(tip).find(|(_, holder)| holder.is_none()).map(|(update, _)| update)
    }

    /// Returns whether the undelivered `prev` of `header` is or carries its `prior`. `chain` is that of `header`.
    pub(super) fn does_prev_hold_prior(&self, chain: &Chain, header: &Header) -> bool {
        let Some((prev, prior)) = header.prev().zip(header.prior()) else { return false };
        self.iter_holders(prior.slot, Some(chain))
            .any(|holder| (holder.slot, holder.version.id, holder.origin_id) == (prev.slot, prev.id, prior.id))
    }

    /// Returns whether a carrier in the current roster version may keep the `seq` of an original of `origin_version`.
    pub fn can_keep_seq(&self, origin_version: u16) -> bool {
        origin_version >= *self.first_overlapping_version.get_or_init(|| find_first_overlapping_version(&self.rosters))
    }

    /// Returns whether this node may echo the update in the carrier `header`, whose chain is `chain`.
    ///
    /// An original in its own slot needs no such check: any earlier echo, record or gap at its `origin_seq` belongs to a
    /// later chain, which has raised the promise or ended the roster version.
    pub(super) fn poll_origin_permission(
        &self,
        chain: &Chain,
        header: &Header,
        history: &mut impl History,
    ) -> Poll<bool> {
        let origin = header.origin();
        let state = ready!(self.poll_update_state(origin.slot.sender, origin, history));
        let iter_echoes =
            || self.iter_holders(origin.slot, Some(chain)).filter(|holder| holder.version.votes.contains(Votes::ECHO));
        let (has_other_id, may_have_other_id) = match state {
            UpdateState::Recorded => (false, self.recorded.is_below_echo_floor(origin.slot)),
            UpdateState::Contradicted => (true, true),
            UpdateState::Unretained => (false, true),
            UpdateState::Unrecorded | UpdateState::MaybeSkipped => {
                let may_have_forgotten =
                    self.recorded.is_below_carrier_gap(origin.slot) || self.recorded.is_below_echo_floor(origin.slot);
                let has_echoed_original = iter_echoes().any(|holder| holder.slot == origin.slot);
                (iter_echoes().any(|holder| holder.origin_id != origin.id), may_have_forgotten && !has_echoed_original)
            }
        };
        Poll::Ready(match header.is_renumbered() {
            _ if origin.slot.seq.is_carrier() => false,
            true => !has_other_id || self.rosters.get_signing_key(origin.slot) != chain.signing_key,
            false => !has_other_id && !may_have_other_id && self.can_keep_seq(origin.slot.seq.roster_version()),
        })
    }

    /// Keeps the discarded echo of the message in `slot`, which holds `origin`, from being followed by one for another id.
    pub(super) fn forget_echo(&mut self, slot: Slot, origin: Slot) {
        let mut entries = self.carriers.iter_entries(origin);
        let origin_id = entries.find(|&(_, carrier, _)| carrier == slot).map(|(id, ..)| id);
        drop(entries);
        // Two echoes for one `origin_seq` have one id, unless a newer key has carried another.
        let is_still_echoed = self.iter_holders(origin, None).any(|holder| {
            holder.version.votes.contains(Votes::ECHO)
                && origin_id.map_or_else(
                    || self.rosters.get_signing_key(holder.slot) == self.rosters.get_signing_key(origin),
                    |id| id == holder.origin_id,
                )
        });
        if !is_still_echoed && !self.recorded.is_below_end(origin) && !self.recorded.is_below_echo_floor(origin) {
            self.recorded.raise_echo_floor(origin);
            self.changes.echo_floors.push(origin);
        }
    }

    /// Removes the entries of delivered and discarded carriers, once they are at least a tenth of all.
    pub(super) fn clean_carrier_index(&mut self) {
        let chains = self.chains.values().flatten().filter(|chain| chain.first.seq.is_carrier());
        let version_count: usize = chains.map(|chain| chain.versions.len()).sum();
        if self.carriers.priors.len() > version_count + version_count / 10 {
            let mut priors = std::mem::take(&mut self.carriers.priors);
            priors.retain(|&(origin, seq), _| self.has_carrier(origin.slot.sender, seq, origin.slot.seq));
            self.carriers.priors = priors;
        }
    }

    fn has_carrier(&self, sender: MemberId, seq: Seq, origin_seq: Seq) -> bool {
        self.get_chain(Slot { sender, seq }).is_some_and(|chain| {
            chain.versions.range(chain.find_slot(seq.index())).any(|version| version.origin_seq == origin_seq)
        })
    }
}
