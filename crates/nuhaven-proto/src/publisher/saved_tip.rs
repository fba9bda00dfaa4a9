//! Finds the delivered message of this node that follows all of its saved updates.
//!
//! The invariant: every newly signed message descends from a copy of each update that this node has saved before, unless
//! that update is stranded and is signed again first. The first delivery of the last saved update therefore descends
//! from copies of all others, and ends its chain.
//!
//! That is usually the message with the highest `seq`. But if pending updates were signed several times, the network can
//! deliver all of an earlier chain and only the first copies of a later one. Another node could deliver a successor of
//! those copies before the remaining updates.

use std::collections::BTreeMap;

use super::{Context, MAX_OUTBOX_MESSAGES, Publisher, find_replacement};
use crate::durability::Log;
use crate::frontier::Chain;
use crate::storage::{Record, Recovered, SavedTip, Storage, derive_alias_key};
use crate::types::{MessageRef, Slot};

impl Publisher {
    /// Sets `last_saved` from the log's [`SavedTip`], or else from the last chain that this log has signed.
    pub(super) fn restore_last_saved(&mut self, recovered: &Recovered) {
        let chains = recovered.frontier.get_chains(self.member_id);
        let recorded =
            recovered.saved_tip.filter(|saved| chains.last().is_some_and(|chain| chain.last == saved.latest_slot));
        let signed = chains.iter().rfind(|chain| Some(chain.last.chain().seq) <= recovered.last_incarnation);
        self.signer.last_saved = recorded.map(|saved| saved.tip).or_else(|| get_last_reference(signed?));
    }

    /// Records the delivery of an own `message` that is not in the outbox. The network can deliver a message after this
    /// node has replaced it, or has lost it with a disk.
    pub(super) fn record_replaced_delivery(&mut self, log: &mut Log, message: MessageRef, is_alias: bool) {
        let is_pruned = |saved: MessageRef| saved.slot.index() < log.storage.get_retention_floor(saved.slot);
        // A pruned `last_saved` cannot be compared again, and an alias adds no update that it lacks.
        let keeps_last_saved = is_alias && self.signer.last_saved.is_some_and(is_pruned);
        if !keeps_last_saved && find_replacement(log, message.id).is_some() {
            self.signer.last_saved = self.signer.last_saved.max(Some(message));
        }
        self.signer.is_last_saved_stale = true;
    }

    /// Compares the chains while they are retained. The next incarnation may be opened after they are pruned, and after
    /// a restart.
    pub(super) fn refresh_last_saved(&mut self, context: &mut Context<'_>) {
        if std::mem::take(&mut self.signer.is_last_saved_stale) {
            self.dependency_check.lower_tip = self.find_saved_tip(context);
            self.signer.last_saved = self.dependency_check.lower_tip.or(self.signer.last_saved);
            let latest = context.broadcast.frontier().get_chains(self.member_id).last();
            if let Some((tip, latest)) = self.dependency_check.lower_tip.zip(latest) {
                context.log.append(Record::SavedTip(SavedTip { tip, latest_slot: latest.last }));
                context.log.request_sync();
            }
        }
    }

    /// Like [`Self::find_saved_tip`], but uses `last_saved` once per roster version, because the members may refuse that fork.
    pub(super) fn take_saved_tip(&mut self, context: &mut Context<'_>) -> Option<MessageRef> {
        let tip = self.find_saved_tip(context)?;
        self.signer.attempted_fork = self.signer.last_saved.map(|saved| (saved, context.rosters.current_version()));
        Some(tip)
    }

    /// Returns the `prev` for an incarnation that follows no pending message, if it is not in the latest delivered chain.
    fn find_saved_tip(&self, context: &mut Context<'_>) -> Option<MessageRef> {
        let frontier = context.broadcast.frontier();
        let latest = frontier.get_chains(self.member_id).last()?;
        // A message that was lost with a disk can have a higher `seq` than the updates that this log has saved.
        let saved = self.signer.last_saved.filter(|&saved| {
            !self.is_chain_outdated(saved.slot)
                && self.signer.attempted_fork != Some((saved, context.rosters.current_version()))
                && frontier.get_chain(saved.slot).and_then(|chain| self.get_usable_tip(chain)) == Some(saved)
        });
        Some(self.find_further_tip(context, saved.or(get_last_reference(latest))?))
            .filter(|tip| tip.slot != latest.last)
    }

    /// Returns the first delivery of the last update that is ordered after `tip`, or `tip` if it descends from a copy of
    /// that update. A message can repeat an update that its `prev` already follows, so only the ancestors rank it.
    fn find_further_tip(&self, context: &mut Context<'_>, mut tip: MessageRef) -> MessageRef {
        let chains = context.broadcast.frontier().get_chains(self.member_id);
        let mut tip_ancestors = None;
        for candidate in chains.iter().rev().filter_map(|chain| self.get_usable_tip(chain)) {
            let storage = context.log.storage.as_mut();
            if candidate == tip
                || candidate.slot.index() < storage.get_retention_floor(candidate.slot)
                || storage.find_duplicate_of(candidate).is_some()
                || tip_ancestors.get_or_insert_with(|| Ancestors::read(storage, tip.slot)).has_copy(storage, candidate)
            {
                continue;
            }
            let ancestors = Ancestors::read(storage, candidate.slot);
            let first = self.find_first_delivery(context.log, tip);
            if first.is_some_and(|first| ancestors.has_copy(context.log.storage.as_mut(), first)) {
                (tip, tip_ancestors) = (candidate, Some(ancestors));
            }
        }
        tip
    }

    /// Returns the last message of `chain` if it has no delivered successor and is not stranded.
    fn get_usable_tip(&self, chain: &Chain) -> Option<MessageRef> {
        get_last_reference(chain)
            .filter(|_| chain.is_tip && !self.dependency_check.bypassed_chains.contains(&chain.last.chain()))
    }

    /// Returns the first delivery of the update that the delivered `message` carries.
    fn find_first_delivery(&self, log: &mut Log, message: MessageRef) -> Option<MessageRef> {
        if log.storage.find_duplicate_of(message).is_none() {
            return Some(message);
        }
        let alias = log.storage.read_message(message)?;
        Some(self.find_saved_copy(log, alias.header())?.reference)
    }
}

pub(super) fn get_last_reference(chain: &Chain) -> Option<MessageRef> {
    Some(MessageRef { slot: chain.last, id: chain.last_id? })
}

/// A delivered slot and the slots that its `prev` fields lead to, as far as the log retains them.
struct Ancestors {
    /// The highest such slot of each chain, keyed by [`Slot::chain`].
    last_slots: BTreeMap<Slot, Slot>,
}

impl Ancestors {
    fn read(storage: &mut dyn Storage, slot: Slot) -> Self {
        let read_prev = |slot: &Slot| {
            let first = MessageRef { slot: slot.chain(), id: storage.get_delivered_id(slot.chain())? };
            Some(storage.read_message(first)?.header().prev()?.slot)
        };
        Self { last_slots: std::iter::successors(Some(slot), read_prev).map(|slot| (slot.chain(), slot)).collect() }
    }

    fn contains(&self, slot: Slot) -> bool {
        self.last_slots.get(&slot.chain()).is_some_and(|&last| slot <= last)
    }

    /// Returns whether one of the slots has `first`, the first delivery of an update, or an alias of it.
    fn has_copy(&self, storage: &mut dyn Storage, first: MessageRef) -> bool {
        if self.contains(first.slot) {
            return true;
        }
        let mut versions = Vec::from_iter(self.last_slots.keys().map(|chain| chain.seq.roster_version()));
        versions.dedup();
        // Each lookup may read a file, and most copies are in an adjacent version.
        versions.sort_by_key(|version| version.abs_diff(first.slot.seq.roster_version()));
        versions.into_iter().any(|version| {
            let alias = storage.find_by_key(first.slot.sender, derive_alias_key(first.id, version));
            alias.is_some_and(|alias| self.contains(alias.slot) || self.has_further_alias(storage, first, alias.slot))
        })
    }

    /// Searches the other chains in the roster version of `indexed`, because the index has one alias of `first` for each
    /// version. A chain starts with its copies, which are at most an outbox.
    fn has_further_alias(&self, storage: &mut dyn Storage, first: MessageRef, indexed: Slot) -> bool {
        let mut last_slots = self.last_slots.values().filter(|last| {
            last.seq.roster_version() == indexed.seq.roster_version()
                && ![indexed.chain(), first.slot.chain()].contains(&last.chain())
        });
        last_slots.any(|last| {
            (0..last.end()).take(MAX_OUTBOX_MESSAGES).map(|index| last.with_index(index)).any(|slot| {
                let id = storage.get_delivered_id(slot);
                id.and_then(|id| storage.find_duplicate_of(MessageRef { slot, id })) == Some(first.id)
            })
        })
    }
}
