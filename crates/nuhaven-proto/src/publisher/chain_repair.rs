//! Keeps the outbox one chain that can be echoed: it restores lost messages, and signs the messages of clients again
//! after a roster change or a fork.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::outbox::Pending;
use super::saved_tip::Ancestors;
use super::stranded::{StrandedSlots, find_later_alias};
use super::{
    Context, Publisher, STALL_TIMEOUT, VOTE_TIMEOUT, find_replacement, get_delivered_id, has_stalled, record_unsaved,
};
use crate::durability::Log;
use crate::engine::{PublishState, Published};
use crate::history::{is_same_request_time, is_signed_again};
use crate::message::{Content, Header, Message};
use crate::storage::{FailureCause, Origin, Record};
use crate::types::{MessageId, MessageRef, Seq, Slot};
use crate::wire::MAX_PULL_TARGETS;

const REPAIR_REQUEST_INTERVAL: Duration = Duration::from_millis(250);

impl Publisher {
    /// Adds this node's lost messages that peers have supplied, as far as they continue what it has.
    pub fn restore_from_peers(&mut self, context: &mut Context<'_>) {
        let broadcast = context.broadcast;
        for reference in broadcast.list_signed(self.member_id).filter(|&reference| broadcast.is_stored(reference)) {
            if self.outbox.find_by_id(reference.id).is_some() {
                continue;
            }
            let Some(header) =
                context.log.storage.read_message(reference).map(|message| message.header().to_detached())
            else {
                continue;
            };
            if header.prev().is_none_or(|prev| {
                broadcast.frontier().contains(prev.slot) || self.outbox.find_by_id(prev.id).is_some()
            }) {
                let is_from_client = self.damaged_messages.remove(&reference.id).is_some();
                self.restore_pending(Pending::new(
                    context.now.monotonic,
                    header,
                    context.log.request_sync(),
                    is_from_client,
                ));
            }
        }
    }

    /// Runs [`Self::repair_outbox`] if the first pending message cannot be echoed.
    pub fn check_outbox(&mut self, context: &mut Context<'_>) {
        self.replace_failed_updates(context);
        let Some(first) = self.outbox.range(..).next() else { return self.refresh_last_saved(context) };
        // The wait for a peer's copy overlaps the stall that makes the message an orphan.
        if first.is_damaged && self.awaited_repairs.insert(first.header.reference()) {
            self.repair_started_at = Some(context.now.monotonic);
        }
        // Peers that have delivered the original of a copy cannot check its `prev` once they have pruned that.
        // An echo quorum at this node shows nothing, because liars can echo to it alone.
        let is_stalled = has_stalled(context, first, VOTE_TIMEOUT);
        let needs_repair = !self.is_echoable(context, first) || (is_stalled && self.is_redundant(context, first));
        if needs_repair && !self.list_committed_messages(context).contains(&first.header.slot().seq) {
            self.repair_outbox(context);
        }
    }

    /// Makes the outbox one echoable chain. Of the other messages, it signs again those that a client published.
    pub fn repair_outbox(&mut self, context: &mut Context<'_>) {
        self.fail_damaged_messages(context.log);
        let now = context.now.monotonic;
        let is_overdue = self.repair_started_at.is_some_and(|at| now >= at.max(context.degraded_at) + STALL_TIMEOUT);
        if (!self.awaited_repairs.is_empty() && !is_overdue) || !self.can_sign_again(context) {
            return;
        }
        let kept = self.list_kept_messages(context);
        let orphans = self
            .outbox
            .range(..)
            .filter(|pending| pending.is_from_client && !kept.contains(&pending.header.slot().seq));
        let unreadable = orphans
            .filter(|orphan| !is_overdue && context.log.storage.read_message(orphan.get_stored_reference()).is_none());
        self.awaited_repairs = unreadable.map(|orphan| orphan.header.reference()).collect();
        if !self.awaited_repairs.is_empty() {
            self.repair_started_at.get_or_insert(now);
            return;
        }
        let mut stranded = StrandedSlots::default();
        // Copies would follow the kept messages, which are newer.
        if kept.is_empty() {
            stranded.overdue_messages = self.list_overdue_messages(context);
        }
        let orphans = self.take_orphans(&kept);
        self.replace_orphans(context, orphans, &stranded);
    }

    /// Lists the slots of the unreadable messages to request from peers now.
    pub fn poll_repair_requests(&mut self, now: Duration) -> Vec<Slot> {
        if self.outbox.len() == 0 {
            self.repair_started_at = None;
        }
        self.awaited_repairs.retain(|reference| self.outbox.find_by_id(reference.id).is_some());
        let is_due = self.repair_timer.try_fire(now, REPAIR_REQUEST_INTERVAL);
        self.awaited_repairs
            .iter()
            .take(if is_due { MAX_PULL_TARGETS } else { 0 })
            .map(|reference| reference.slot)
            .collect()
    }

    pub fn is_repair_awaited(&self, reference: MessageRef) -> bool {
        self.awaited_repairs.contains(&reference)
    }

    /// Stores `message` if it is awaited, and returns whether it was.
    pub fn try_repair(&mut self, log: &mut Log, message: &Message) -> bool {
        let is_awaited = self.awaited_repairs.remove(&message.header().reference());
        if is_awaited {
            log.append(Record::Message(message));
            self.outbox.get_mut(message.header().slot().seq).into_iter().for_each(|pending| pending.is_damaged = false);
        }
        is_awaited
    }

    pub(super) fn can_sign_again(&mut self, context: &Context<'_>) -> bool {
        if context.may_lack_own_deliveries || self.check_signing_key(context.rosters, context.broadcast).is_err() {
            return false;
        }
        self.record_known_slots(context);
        !self.signer.is_exhausted()
    }

    /// Removes all messages except `kept` from the outbox, and returns them in order.
    pub(super) fn take_orphans(&mut self, kept: &BTreeSet<Seq>) -> Vec<Pending> {
        let orphans: Vec<_> =
            self.outbox.range(..).map(|pending| pending.header.slot().seq).filter(|seq| !kept.contains(seq)).collect();
        orphans.into_iter().filter_map(|seq| self.outbox.remove(seq)).collect()
    }

    /// Gives each client's update among `orphans` a copy, or fails it.
    pub(super) fn replace_orphans(
        &mut self,
        context: &mut Context<'_>,
        orphans: Vec<Pending>,
        stranded: &StrandedSlots,
    ) {
        (self.awaited_repairs, self.repair_started_at) = Default::default();
        self.signer.tail = self.signer.tail.filter(|_| orphans.is_empty());
        let mut new_references = BTreeMap::new();
        // The first delivery of each undelivered orphan that has one.
        let mut saved_references = BTreeMap::new();
        let mut next_ancestors = None;
        let heads =
            Vec::from_iter(orphans.iter().map(|orphan| &orphan.header).filter(|header| header.slot().index() == 0));
        for orphan in &orphans {
            let old = orphan.header.reference();
            let links = orphan.header.links().map(|link| saved_references.get(&link.id).copied().unwrap_or(link));
            let saved_copy = self.find_saved_copy_with_links(context.log, &orphan.header, links, &heads);
            if orphan.is_displaced || !context.broadcast.frontier().contains(old.slot) {
                saved_references.extend(saved_copy.map(|saved| (old.id, saved.reference)));
            }
            let replacement = match self.find_pending_copy(orphan, &orphans) {
                Some(copy) => Ok(Some(copy)),
                None => {
                    self.replace_orphan(context, orphan, saved_copy, &new_references, stranded, &mut next_ancestors)
                }
            };
            match replacement {
                Ok(Some(new)) => {
                    tracing::info!(old = ?old.slot, new = ?new.reference.slot, "replaced a pending message");
                    self.record_replacement(context.log, &orphan.header, new);
                    new_references.insert(old.id, new.reference);
                }
                Ok(None) => {
                    tracing::warn!(id = %old.id, "not signing a message again that is replaced, was lost with a disk or was signed with a stolen key")
                }
                Err(cause) => self.fail_pending(context.log, orphan, cause),
            }
        }
        // A crash keeps a prefix of the records. In this order, it leaves every update with a copy, and every original
        // with the originals that it cites.
        for orphan in orphans.iter().rev() {
            let old = orphan.header.reference();
            let is_replaced = new_references.contains_key(&old.id);
            if is_replaced {
                context.log.append(Record::Unsaved(old, None));
            }
            // The displaced record of a failed update holds its content.
            let is_discarded = if orphan.is_displaced { is_replaced } else { !context.broadcast.is_stored(old) };
            if is_discarded {
                context.log.append(Record::Discard(orphan.get_stored_reference()));
            }
            if !(is_replaced && is_discarded) {
                context.log.append(Record::Origin(old, Origin::Retired));
            }
            context.log.request_sync();
        }
    }

    /// Returns the chain that ends at the last pending message, if it can be delivered and is needed, or else the
    /// committed messages. An outdated update stays only if it is committed, or is an ancestor of a message that stays.
    fn list_kept_messages(&self, context: &mut Context<'_>) -> BTreeSet<Seq> {
        let committed = self.list_committed_messages(context);
        let is_committed = |pending: &Pending| committed.contains(&pending.header.slot().seq);
        // Peers may have supplied only the first copies of the committed chain, which must not take its place.
        let ancestors = self.outbox.range(..).filter(|pending| is_committed(pending)).rev().skip(1);
        let ancestor_keys = BTreeSet::from_iter(ancestors.map(|pending| pending.header.key_hash()));
        let mut is_partial_copy = |pending: &Pending| {
            committed.last().is_some_and(|&tip| tip < pending.header.slot().chain().seq)
                && !pending.is_from_client
                && (ancestor_keys.contains(&pending.header.key_hash())
                    || self.find_saved_copy(context.log, &pending.header).is_some())
        };
        let last = (self.outbox.range(..)).rfind(|pending| {
            !(self.is_outdated(pending) || is_partial_copy(pending))
                || is_committed(pending)
                || context.broadcast.is_decided(pending.header.reference())
        });
        let chain: Vec<_> = self.outbox.iter_chain(last).collect();
        // A crash can keep only the first copies of a chain. Those of later updates are signed again unless they are
        // saved, so a successor of this chain could skip saved updates.
        let is_interrupted = chain.iter().all(|pending| {
            pending.is_from_client
                && pending.is_from_earlier_process()
                && self.find_saved_copy(context.log, &pending.header).is_some()
        });
        if !chain.iter().all(|pending| is_committed(pending) || self.is_echoable(context, pending))
            || (chain.last())
                .is_some_and(|first| !is_committed(first) && (is_interrupted || self.is_redundant(context, first)))
        {
            return committed;
        }
        chain.iter().map(|pending| pending.header.slot().seq).collect()
    }

    /// Returns whether every later message descends from a saved copy of `pending` that the other members can deliver.
    fn is_redundant(&self, context: &mut Context<'_>, pending: &Pending) -> bool {
        pending.is_from_client
            && self.dependency_check.forked_chain != Some(pending.header.slot().chain())
            && (self.find_saved_copy(context.log, &pending.header))
                .is_some_and(|saved| !context.broadcast.is_superseded(saved.reference.slot))
    }

    /// Returns the pending message of a client that carries the update of the client's `orphan`. One exists if a crash
    /// has interrupted [`Self::replace_orphans`], or if `orphan` is a retry of an earlier one of the sorted `orphans`.
    fn find_pending_copy(&self, orphan: &Pending, orphans: &[Pending]) -> Option<Published> {
        let header = &orphan.header;
        let find_prev = |pending: &&Pending| {
            let prev = pending.header.prev()?;
            let index = orphans.binary_search_by_key(&prev, |other| other.header.reference());
            index.ok().map(|index| &orphans[index]).or_else(|| self.outbox.find_by_id(prev.id))
        };
        // As for the receivers, a message that descends from another use of its key is a new update.
        let is_earlier_use = |copy: &Pending| {
            std::iter::successors(Some(orphan), find_prev).any(|other| {
                other.header.key_hash() == header.key_hash() && is_signed_again(&other.header, &copy.header)
            })
        };
        let mut copies =
            self.outbox.iter_by_key(header.key_hash()).filter(|copy| orphan.is_from_client && copy.is_from_client);
        let same_request = copies.clone().find(|copy| is_signed_again(header, &copy.header));
        same_request.or_else(|| copies.find(|copy| !is_earlier_use(copy))).map(Pending::to_published)
    }

    /// Returns `None` for a message that no client published and that has no copy. `new_references` has the results for
    /// the earlier orphans, and `next_ancestors` caches [`Self::read_next_ancestors`].
    ///
    /// A decided orphan gets a copy too. Otherwise a node could deliver the copies of its successors before it.
    fn replace_orphan(
        &mut self,
        context: &mut Context<'_>,
        orphan: &Pending,
        saved_copy: Option<Published>,
        new_references: &BTreeMap<MessageId, MessageRef>,
        stranded: &StrandedSlots,
        next_ancestors: &mut Option<Ancestors>,
    ) -> Result<Option<Published>, FailureCause> {
        let (header, broadcast) = (&orphan.header, context.broadcast);
        let content = read_content(context, orphan, new_references, stranded, saved_copy.is_some());
        if !orphan.is_from_client {
            let Ok(content) = content else { return Ok(None) };
            return Ok(match self.find_same_update(context.log, &content, header.timestamp_micros()) {
                Ok(None) if stranded.overdue_messages.contains(&header.slot().seq) => {
                    Some(self.sign_copy(context, content, orphan))
                }
                copy => copy.ok().flatten().filter(|copy| copy.state != PublishState::Restored),
            });
        }
        if let Some(saved) = saved_copy {
            // If the new chain does not descend from the saved message, only a copy keeps the order of the updates.
            // Once it has a copy, a node with a gap before that copy needs every later update in it too.
            // A retry is no later update, and nodes would take a copy of it that descends from `saved` or an alias for a new one.
            let slot = saved.reference.slot;
            let is_bypassed = slot < header.slot() && !broadcast.frontier().precedes_latest_chain(slot);
            let needs_copy = if stranded.is_above_fork(slot) {
                true
            } else if is_retry(context.log, header, saved.reference) {
                // The new chain need not continue the latest delivered one.
                is_bypassed
                    && (next_ancestors.get_or_insert_with(|| self.read_next_ancestors(context)))
                        .find_copy(context.log.storage.as_mut(), saved.reference)
                        .is_none()
            } else {
                // The network can deliver each replaced copy in time to make the next one a refused fork. No copy then
                // descends from `saved`, so only an alias in the latest chain's ancestors ends the replacements.
                self.signer.tail.is_some()
                    || (is_bypassed && {
                        let ancestors = next_ancestors.get_or_insert_with(|| self.read_next_ancestors(context));
                        let latest = broadcast.frontier().get_chains(self.member_id).last();
                        latest.is_none_or(|latest| !ancestors.contains(latest.last))
                            || ancestors.find_copy(context.log.storage.as_mut(), saved.reference).is_none()
                    })
            };
            // The network may still deliver some of the dropped copies, so the stranded updates must be checked again.
            if !needs_copy && self.dependency_check.bypassed_chains.contains(&slot.chain()) {
                (self.dependency_check, self.signer.is_last_saved_stale) = (Default::default(), true);
                *next_ancestors = None;
            }
            if needs_copy && let Err(cause) = &content {
                tracing::error!(id = %saved.reference.id, %cause, "cannot sign a saved update again; members may lack it");
            }
            let content = content.ok().filter(|_| needs_copy && can_copy_saved(context, header, saved.reference));
            return Ok(Some(content.map_or(saved, |content| self.sign_copy(context, content, orphan))));
        }
        if has_pruned_later_chain(context, header) {
            return Err(FailureCause::UnknownOutcome);
        }
        let restored = content
            .as_ref()
            .ok()
            .and_then(|content| self.find_same_update(context.log, content, header.timestamp_micros()).ok()?)
            .filter(|copy| copy.state != PublishState::Pending);
        let is_outdated = self.is_outdated(orphan);
        Ok(Some(match restored.and_then(|copy| self.outbox.get_mut(copy.reference.slot.seq)) {
            // A restored message with the same content takes over.
            Some(restored) => {
                context.log.append(Record::Origin(restored.header.reference(), Origin::Client));
                record_unsaved(context.log, &restored.header);
                (restored.is_from_client, restored.batch) = (true, context.log.request_sync());
                restored.to_published()
            }
            None if is_outdated => return Err(FailureCause::Overtaken),
            None => self.sign_copy(context, content?, orphan),
        }))
    }

    fn sign_copy(&mut self, context: &mut Context<'_>, content: Content, original: &Pending) -> Published {
        self.sign_message(context, content, original.header.timestamp_micros(), original.is_from_client)
            .expect("the content was signed before, and can_sign_again has left an incarnation")
    }

    fn is_echoable(&self, context: &mut Context<'_>, pending: &Pending) -> bool {
        let (header, broadcast) = (&pending.header, context.broadcast);
        // Only the current roster version has echoes, and it lists the current key.
        if header.slot().seq.roster_version() != context.rosters.current_version() || pending.is_displaced {
            return false;
        }
        if broadcast.is_decided(header.reference()) {
            return true;
        }
        // `publish` has checked the ids that a client's message cites.
        let mut is_link_usable = |link: MessageRef| match broadcast.frontier().contains(link.slot) {
            true => pending.is_from_client || get_delivered_id(context, link.slot).is_none_or(|id| id == link.id),
            false => link.slot.sender != self.member_id || self.outbox.find_by_id(link.id).is_some(),
        };
        let has_usable_links = header.links().all(&mut is_link_usable);
        let is_unreadable = pending.is_damaged && has_stalled(context, pending, STALL_TIMEOUT);
        has_usable_links
            && !broadcast.is_superseded(header.slot())
            && !broadcast.is_refused_fork(header)
            && !is_unreadable
            && header
                .prev()
                .is_none_or(|prev| self.outbox.find_by_id(prev.id).is_some() || is_prev_usable(context, pending, prev))
    }
}

/// Returns whether the saved update in `header` may get another copy. If its first delivery `saved` is pruned, `header`
/// may be the only message left with the update, and the saved key must show that it is no retry.
fn can_copy_saved(context: &mut Context<'_>, header: &Header, saved: MessageRef) -> bool {
    if saved.slot.index() >= context.log.storage.get_retention_floor(saved.slot) {
        return true;
    }
    let is_same_request = context.log.storage.find_saved_key(header.key_hash(), true).is_some_and(|key| {
        key.timestamp_micros.map_or(key.is_from_client && key.reference == saved, |micros| {
            is_same_request_time(micros, header.timestamp_micros())
        })
    });
    is_same_request && !has_pruned_later_chain(context, header)
}

/// Returns whether a delivered incarnation above `header` has pruned messages. After a restore, they may include a copy
/// of `header`, followed by newer updates.
fn has_pruned_later_chain(context: &mut Context<'_>, header: &Header) -> bool {
    let chains = context.broadcast.frontier().chains_of(header.slot().sender);
    let mut later_chains = chains.filter(|chain| chain.last.chain() > header.slot());
    later_chains.any(|chain| context.log.storage.get_retention_floor(chain.last) > 0)
}

/// Returns whether `header` and the delivered `saved`, which carry one update, stem from different requests.
fn is_retry(log: &mut Log, header: &Header, saved: MessageRef) -> bool {
    log.storage.read_message(saved).is_some_and(|saved| !is_signed_again(header, saved.header()))
}

/// The other members may still hold a `prev` that this node has pruned, so only a stall shows that it is unusable.
fn is_prev_usable(context: &mut Context<'_>, pending: &Pending, prev: MessageRef) -> bool {
    get_delivered_id(context, prev.slot).map(|id| id == prev.id).unwrap_or_else(|| {
        let has_echo_quorum = context.broadcast.has_echo_quorum(pending.header.reference());
        let timeout = if has_echo_quorum { VOTE_TIMEOUT } else { STALL_TIMEOUT };
        context.broadcast.frontier().contains(prev.slot) && !has_stalled(context, pending, timeout)
    })
}

/// Returns the content for a copy of `orphan`. It cites the copies of the messages that cannot be delivered.
fn read_content(
    context: &mut Context<'_>,
    orphan: &Pending,
    new_references: &BTreeMap<MessageId, MessageRef>,
    stranded: &StrandedSlots,
    is_saved: bool,
) -> Result<Content, FailureCause> {
    let (sender, message) = (orphan.header.slot().sender, stranded.messages.get(&orphan.header.id()).cloned());
    let message = message.or_else(|| context.log.storage.read_message(orphan.get_stored_reference()));
    let mut content = message.ok_or(FailureCause::Damaged)?.to_content();
    for link in &mut content.links {
        let lost_link = FailureCause::LostLink(link.id);
        if link.slot.sender != sender && stranded.contains(link.slot) {
            let is_awaited = stranded.is_cached || (is_saved && stranded.may_get_copy(context, *link));
            let awaited_link = is_awaited.then_some(*link);
            *link = find_later_alias(context, *link).or(awaited_link).ok_or(lost_link)?;
            continue;
        }
        while stranded.contains(link.slot)
            || (link.slot.sender == sender && !context.broadcast.frontier().contains(link.slot))
            || new_references.contains_key(&link.id)
        {
            if let Some(&new) = new_references.get(&link.id) {
                *link = Some(new).filter(|new| !stranded.contains(new.slot)).ok_or(lost_link)?;
                break;
            }
            // The log keeps the first replacement of a stranded message, which may never be delivered.
            let alias = stranded.contains(link.slot).then(|| find_later_alias(context, *link)).flatten();
            let new = alias.or_else(|| find_replacement(context.log, link.id));
            *link = new.filter(|new| new.slot > link.slot).ok_or(lost_link)?;
        }
    }
    Ok(content)
}
