//! Finds the delivered message of this node that follows all of its saved updates.
//!
//! The invariant: every newly signed message descends from a copy of each update that this node has saved before, unless
//! that update is stranded and is signed again first. The first delivery of the last saved update therefore descends
//! from copies of all others, and ends its chain.
//!
//! That is usually the message with the highest `seq`. But if pending updates were signed several times, the network can
//! deliver all of an earlier chain and only the first copies of a later one. Another node could deliver a successor of
//! those copies before the remaining updates.
//!
//! A new incarnation therefore follows a tip that descends from a copy of every update of the default `prev`, and has a
//! further one. Retained messages show that through their `prev` fields. For pruned ones, the delivery order shows it: by
//! the invariant, every log has the first deliveries in the order of the updates, apart from those that are `late`.

use std::collections::BTreeMap;

use super::outbox::Pending;
use super::{Context, MAX_OUTBOX_MESSAGES, Publisher, find_replacement};
use crate::durability::Log;
use crate::frontier::Chain;
use crate::history::is_same_request_time;
use crate::message::Header;
use crate::storage::{DeliveryNotes, Record, Recovered, SavedTip, Storage, derive_alias_key};
use crate::types::{MessageId, MessageRef, Slot};

impl Publisher {
    /// Sets `last_saved` from the last chain that this log has signed, and `last_update` from the log's [`SavedTip`].
    pub(super) fn restore_last_saved(&mut self, recovered: &Recovered) {
        let chains = recovered.frontier.get_chains(self.member_id);
        let signed = chains.iter().rfind(|chain| Some(chain.last.chain().seq) <= recovered.last_incarnation);
        self.signer.last_saved = signed.and_then(get_last_reference);
        self.signer.last_update = chains.last().and_then(|latest| {
            let recorded = recovered.saved_tip.filter(|saved| latest.last <= saved.latest_slot);
            recorded.or(get_last_reference(latest).map(|tip| SavedTip { tip, latest_slot: latest.last }))
        });
    }

    /// Advances `last_update`. It must precede the delivery record of the own `message`.
    pub(super) fn record_update_order(&mut self, log: &mut Log, message: MessageRef, notes: &DeliveryNotes) {
        let last = self.signer.last_update.unwrap_or(SavedTip { tip: message, latest_slot: message.slot });
        let is_last_update = match notes.duplicate_of {
            Some(first_id) => {
                last.tip < message && log.storage.find_duplicate_of(last.tip).unwrap_or(last.tip.id) == first_id
            }
            None => !notes.is_late,
        };
        let tip = if is_last_update { message } else { last.tip };
        self.set_last_update(log, SavedTip { tip, latest_slot: last.latest_slot.max(message.slot) });
    }

    /// Records a gap that ends at the own slot `last`. Its updates are unknown, so the highest `seq` counts.
    pub(super) fn record_skipped_updates(&mut self, last: Slot, last_id: Option<MessageId>) {
        if self.signer.last_update.is_none_or(|update| update.latest_slot < last) {
            let tip = MessageRef { slot: last, id: last_id.unwrap_or_default() };
            self.signer.last_update = Some(SavedTip { tip, latest_slot: last });
        }
    }

    /// Appends a record unless [`Self::restore_last_saved`] derives `update` from the highest delivered slot.
    fn set_last_update(&mut self, log: &mut Log, update: SavedTip) {
        let previous = self.signer.last_update.replace(update);
        let is_derived = update.tip.slot == update.latest_slot
            && previous.is_none_or(|previous| previous.latest_slot < update.latest_slot);
        if !is_derived && previous != Some(update) {
            log.append(Record::SavedTip(update));
            log.request_sync();
        }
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
            if let Some(latest) = context.broadcast.frontier().get_chains(self.member_id).last()
                && let Some(tip) = self.dependency_check.lower_tip.or(get_last_reference(latest))
            {
                self.set_last_update(context.log, SavedTip { tip, latest_slot: latest.last });
            }
        }
    }

    /// Returns the `prev` for a new incarnation, if it is not the highest pending or delivered message. A tip that cannot
    /// be compared is used once per roster version, because the members may refuse that fork.
    pub(super) fn take_saved_tip(&mut self, context: &mut Context<'_>) -> Option<MessageRef> {
        if self.has_pending_update(context.log) {
            return None;
        }
        let Some(tip) = self.find_saved_tip(context) else {
            return self.get_latest_delivery(context).filter(|_| self.outbox.len() > 0);
        };
        self.signer.last_saved = Some(tip);
        self.signer.attempted_fork = Some((tip, context.rosters.current_version()));
        Some(tip)
    }

    /// Returns the delivered ancestors of the next message that this node signs.
    pub(super) fn read_next_ancestors(&self, context: &mut Context<'_>) -> Ancestors {
        let mut prev = match self.signer.fork_prev {
            Some(prev) => prev,
            None if self.has_pending_update(context.log) => self.get_default_prev(context),
            None => self.find_saved_tip(context).or(self.get_latest_delivery(context)),
        };
        while let Some(pending) = prev.and_then(|prev| self.outbox.find_by_id(prev.id)) {
            prev = pending.header.prev();
        }
        prev.map(|prev| Ancestors::read(context.log.storage.as_mut(), prev.slot)).unwrap_or_default()
    }

    /// Returns the highest pending or delivered message.
    pub(super) fn get_default_prev(&self, context: &Context<'_>) -> Option<MessageRef> {
        let last_pending = self.outbox.range(..).next_back().map(|pending| pending.header.reference());
        last_pending.max(self.get_latest_delivery(context))
    }

    fn get_latest_delivery(&self, context: &Context<'_>) -> Option<MessageRef> {
        context.broadcast.frontier().get_chains(self.member_id).last().and_then(get_last_reference)
    }

    /// Peers may have supplied only the first copies of a chain. They add no update to the delivered ones.
    fn has_pending_update(&self, log: &mut Log) -> bool {
        !self.outbox.range(..).rev().all(|pending| self.is_restored_copy(log, pending))
    }

    /// Returns whether a peer has supplied `pending`, and its update is saved.
    pub(super) fn is_restored_copy(&self, log: &mut Log, pending: &Pending) -> bool {
        !pending.is_from_client && self.find_saved_copy(log, &pending.header).is_some()
    }

    /// Returns the `prev` for an incarnation that follows no pending message, if it is not in the latest delivered chain.
    fn find_saved_tip(&self, context: &mut Context<'_>) -> Option<MessageRef> {
        let frontier = context.broadcast.frontier();
        let latest = frontier.get_chains(self.member_id).last()?;
        // A message that was lost with a disk can have a higher `seq` than the updates that this log has saved.
        let saved = self.signer.last_saved.filter(|&saved| {
            !self.is_chain_outdated(saved.slot)
                && !self.is_fork_attempted(context, saved)
                && frontier.get_chain(saved.slot).and_then(|chain| self.get_usable_tip(chain)) == Some(saved)
        });
        Some(self.find_further_tip(context, saved.or(get_last_reference(latest))?))
            .filter(|tip| tip.slot != latest.last)
    }

    fn is_fork_attempted(&self, context: &Context<'_>, tip: MessageRef) -> bool {
        self.signer.attempted_fork == Some((tip, context.rosters.current_version()))
    }

    /// Returns the first delivery of the last update that is ordered after `tip`, or `tip` if it descends from a copy of
    /// that update. A message can repeat an update that its `prev` already follows, so only the ancestors rank it.
    fn find_further_tip(&self, context: &mut Context<'_>, mut tip: MessageRef) -> MessageRef {
        let chains = context.broadcast.frontier().get_chains(self.member_id);
        let last_update = self.signer.last_update.map(|update| update.tip);
        let last_update = last_update.filter(|&update| !self.is_fork_attempted(context, update));
        let mut tip_ancestors = None;
        for candidate in chains.iter().rev().filter_map(|chain| self.get_usable_tip(chain)) {
            let storage = context.log.storage.as_mut();
            let is_further = if candidate.slot.index() < storage.get_retention_floor(candidate.slot) {
                None
            } else if candidate == tip
                || storage.find_duplicate_of(candidate).is_some()
                || (tip_ancestors.get_or_insert_with(|| Ancestors::read(storage, tip.slot)))
                    .find_copy(storage, candidate)
                    .is_some()
            {
                Some(false)
            } else {
                self.has_all_updates(context.log, candidate, tip)
            };
            // A higher message that is not `late` can have been lost with a disk.
            if is_further.unwrap_or(Some(candidate) == last_update && candidate < tip) {
                (tip, tip_ancestors) = (candidate, None);
            }
        }
        tip
    }

    /// Returns whether `candidate` descends from a copy of each update in `tip` and its ancestors, or `None` if that
    /// depends on an unreadable message. A message that was signed again implies its predecessors. A client's retry does
    /// not, because the sender may have saved other updates since it lost the first message.
    fn has_all_updates(&self, log: &mut Log, candidate: MessageRef, tip: MessageRef) -> Option<bool> {
        let ancestors = Ancestors::read(log.storage.as_mut(), candidate.slot);
        let mut next = Some(tip);
        while let Some(message) = next.filter(|message| !ancestors.contains(message.slot)) {
            let header = log.storage.read_message(message)?.header().clone();
            let first = self.find_first_delivery(log, &header)?;
            let Some(copy) = ancestors.find_copy(log.storage.as_mut(), first) else {
                // The aliases of a pruned message may be pruned too.
                return (first.slot.index() >= log.storage.get_retention_floor(first.slot)).then_some(false);
            };
            let copy_micros = log.storage.read_message(copy).map(|copy| copy.header().timestamp_micros());
            if copy_micros.is_some_and(|micros| is_same_request_time(header.timestamp_micros(), micros)) {
                break;
            }
            next = header.prev();
        }
        Some(true)
    }

    /// Returns the last message of `chain` if it has no delivered successor and is not stranded.
    fn get_usable_tip(&self, chain: &Chain) -> Option<MessageRef> {
        get_last_reference(chain)
            .filter(|_| chain.is_tip && !self.dependency_check.bypassed_chains.contains(&chain.last.chain()))
    }

    /// Returns the first delivery of the update that the delivered `header` carries.
    fn find_first_delivery(&self, log: &mut Log, header: &Header) -> Option<MessageRef> {
        if log.storage.find_duplicate_of(header.reference()).is_none() {
            return Some(header.reference());
        }
        Some(self.find_saved_copy(log, header)?.reference)
    }
}

pub(super) fn get_last_reference(chain: &Chain) -> Option<MessageRef> {
    Some(MessageRef { slot: chain.last, id: chain.last_id? })
}

/// A delivered slot and the slots that its `prev` fields lead to, as far as the log retains them.
#[derive(Default)]
pub(super) struct Ancestors {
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

    pub(super) fn contains(&self, slot: Slot) -> bool {
        self.last_slots.get(&slot.chain()).is_some_and(|&last| slot <= last)
    }

    /// Returns `first`, the first delivery of an update, or an alias of it, if one of the slots has that message.
    pub(super) fn find_copy(&self, storage: &mut dyn Storage, first: MessageRef) -> Option<MessageRef> {
        if self.contains(first.slot) {
            return Some(first);
        }
        let mut versions = Vec::from_iter(self.last_slots.keys().map(|chain| chain.seq.roster_version()));
        versions.dedup();
        // Each lookup may read a file, and most copies are in an adjacent version.
        versions.sort_by_key(|version| version.abs_diff(first.slot.seq.roster_version()));
        versions.into_iter().find_map(|version| {
            let alias = storage.find_by_key(first.slot.sender, derive_alias_key(first.id, version))?;
            if self.contains(alias.slot) { Some(alias) } else { self.find_further_alias(storage, first, alias.slot) }
        })
    }

    /// Searches the other chains in the roster version of `indexed`, because the index has one alias of `first` for each
    /// version. A chain starts with its copies, which are at most an outbox.
    fn find_further_alias(&self, storage: &mut dyn Storage, first: MessageRef, indexed: Slot) -> Option<MessageRef> {
        let mut last_slots = self.last_slots.values().filter(|last| {
            last.seq.roster_version() == indexed.seq.roster_version()
                && ![indexed.chain(), first.slot.chain()].contains(&last.chain())
        });
        last_slots.find_map(|last| {
            (0..last.end()).take(MAX_OUTBOX_MESSAGES).map(|index| last.with_index(index)).find_map(|slot| {
                let message = MessageRef { slot, id: storage.get_delivered_id(slot)? };
                (storage.find_duplicate_of(message) == Some(first.id)).then_some(message)
            })
        })
    }
}
