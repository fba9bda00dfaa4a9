//! Moves the unsaved updates of log formats 1 to 5 into the outbox.

use std::collections::{BTreeMap, BTreeSet};

use super::api::{FailureCause, ImportedUpdate, PublishError};
use super::keys::find_first_copy;
use super::outbox::{Body, Outbox, Update};
use super::requests::split_request;
use super::{Context, Publisher, is_recorded};
use crate::durability::Log;
use crate::frontier::Frontier;
use crate::message::{Header, MAX_COPY_OFFSET_MICROS, Message};
use crate::storage::{Origin, Record, Recovered, SavedKey, derive_replacement_key, to_displaced_reference};
use crate::types::{MemberId, MessageId, MessageRef, Seq, Slot};

impl Publisher {
    /// Adds an update of the `outbox` directory, unless an interrupted import has added it.
    pub fn import_update(&mut self, context: &mut Context<'_>, imported: ImportedUpdate) -> u64 {
        let ImportedUpdate { request, outbox_id, timestamp_micros, failure } = imported;
        let (mut request, payload) = split_request(request, timestamp_micros);
        request.digest = outbox_id.to_request_digest();
        self.resolve_links(context.log, context.recorded, &mut request.links);
        let is_imported = |(_, update): (_, &Update)| update.request().is_some() && update.outbox_id() == outbox_id;
        // A crash can have kept the file of a failed update that was published again.
        let is_obsolete = match (failure, self.find_same_update(context.log, &request, None)) {
            (Some(_), Ok(Some(_))) => true,
            // The key was unused at that failure, so its present use is the retry, with other links.
            (Some(FailureCause::UnknownLink(_)), Err(PublishError::KeyReused(_))) => true,
            _ => false,
        };
        if !is_obsolete && !self.outbox.iter_by_key(request.key_hash).any(is_imported) {
            let mut update = Update::new(Body::Unsigned(request), true);
            update.failure = failure;
            let number = self.outbox.insert(context.log, update, Some(&payload));
            self.outbox.copy_payload(context.log, number);
        }
        context.log.request_sync()
    }

    /// Returns `tip` without the second copies of recorded updates that end it. `fetched` descends from `tip`.
    ///
    /// Such a copy adds nothing to the history, even if it is decided.
    pub(super) fn skip_second_copies(
        &self,
        context: &mut Context<'_>,
        tip: Option<MessageRef>,
        fetched: &[Message],
    ) -> Option<MessageRef> {
        let is_second_copy = |header: &&Header| {
            header.is_format_1()
                && find_first_copy(context.log, header).is_some_and(|first| is_recorded(context.recorded, first))
        };
        match fetched.iter().map(Message::header).take_while(is_second_copy).last() {
            Some(copy) => copy.prior().max(self.find_tip_floor(context)),
            None => tip,
        }
    }

    /// Returns the pending or retained update that had the id `old_id` before a release up to 0.6.0 signed it again.
    pub(super) fn find_replacement(&self, log: &mut Log, mut old_id: MessageId) -> Option<MessageRef> {
        // Two copies replace each other if the original is delivered after all.
        let mut visited_ids = BTreeSet::new();
        while visited_ids.insert(old_id) {
            let key = log.storage.find_saved_key(derive_replacement_key(old_id)).filter(|key| key.is_from_client)?;
            old_id = key.reference.id;
            let pending = self.outbox.find_by_id(old_id).and_then(|number| self.outbox.get(number).reference());
            if let Some(update) = pending.or_else(|| log.storage.find_update(old_id)) {
                return Some(update);
            }
        }
        None
    }
}

pub fn import_earlier_id(log: &mut Log, old_id: MessageId, new_id: MessageId) -> u64 {
    log.append(Record::SavedKey(SavedKey::from_replacement(
        old_id,
        MessageRef { id: new_id, ..MessageRef::default() },
    )));
    log.request_sync()
}

/// Imports the signed updates. It skips the updates that an interrupted import has added.
pub fn import_updates(
    log: &mut Log,
    outbox: &mut Outbox,
    member_id: MemberId,
    frontier: &Frontier,
    recovered: &Recovered,
) {
    // Logs of release 0.1.0 may lack origin records, but no log has signed a message above its last incarnation.
    let is_from_client = |reference: &MessageRef| match recovered.origins.get(reference) {
        Some(&origin) => origin == Origin::Client,
        None => reference.slot.sender == member_id && Some(reference.slot.chain().seq) <= recovered.last_incarnation,
    };
    let open = recovered.messages.iter().filter(|header| is_from_client(&header.reference()));
    let headers =
        BTreeMap::from_iter(open.chain(&recovered.displaced_messages).map(|header| (header.reference(), header)));
    let mut references = Vec::from_iter(headers.keys().chain(recovered.unsaved_updates.keys()).copied());
    references.extend(recovered.unread_messages.iter().copied().filter(is_from_client));
    references.sort_unstable();
    references.dedup();
    let last_outdated = find_last_outdated(member_id, frontier, recovered);
    // A member that has pruned the first copy would record the second too. A successor needs it all the same.
    let (mut prev_ids, mut first_copies) = (BTreeSet::new(), BTreeMap::new());
    for header in headers.values().rev() {
        match find_first_copy(log, header).filter(|_| !prev_ids.contains(&header.id())) {
            Some(first) => _ = first_copies.insert(header.id(), first),
            None => prev_ids.extend(header.prev().map(|prev| prev.id)),
        }
    }
    // Those releases signed an update again, and its last copy belongs to the chain that they were sending.
    let last_copies = BTreeMap::from_iter(headers.values().map(|&header| (header.key_hash(), header)));
    for reference in references {
        let unsaved = recovered.unsaved_updates.get(&reference);
        let mut failure = unsaved.and_then(|unsaved| unsaved.failure);
        let body = match headers.get(&reference) {
            Some(header) if is_replaced(header, last_copies[&header.key_hash()]) => continue,
            Some(&header) => {
                if let Some(&first) = first_copies.get(&reference.id) {
                    log.append(Record::SavedKey(SavedKey::from_replacement(reference.id, first)));
                    continue;
                }
                Body::Signed(header.clone())
            }
            None => {
                let key_hash =
                    unsaved.map(|unsaved| unsaved.key_hash).or(recovered.damaged_keys.get(&reference.id).copied());
                let Some(key_hash) = key_hash.filter(|key_hash| !last_copies.contains_key(key_hash)) else { continue };
                failure = failure.or(Some(FailureCause::Damaged));
                Body::Unreadable(key_hash, reference)
            }
        };
        if outbox.find_by_id(reference.id).is_none() {
            let mut update = Update::new(body, true);
            update.failure =
                failure.or((Some(reference.slot.chain().seq) <= last_outdated).then_some(FailureCause::Overtaken));
            let message = [to_displaced_reference(reference), reference]
                .into_iter()
                .find_map(|stored| log.storage.read_message(stored));
            outbox.insert(log, update, message.map(|message| message.payload()).as_deref());
        }
    }
}

/// Returns the last incarnation whose pending updates another data directory has overtaken. Log formats 1 to 3 do not
/// record it, so their last incarnation is that unless it follows every delivered one.
fn find_last_outdated(member_id: MemberId, frontier: &Frontier, recovered: &Recovered) -> Option<Seq> {
    if let Some(outdated) = recovered.outdated_updates {
        return outdated.last_incarnation;
    }
    let opened = Slot { sender: member_id, seq: recovered.last_incarnation? };
    let first = recovered.messages.iter().find(|header| header.slot() == opened);
    // A copy that was signed at a roster change skips its original.
    let is_skipped = |chain: Slot| {
        chain.seq.roster_version() == opened.seq.roster_version()
            && first.is_some_and(|first| first.prev().map(|prev| prev.slot) < Some(chain))
    };
    let mut delivered = frontier.chains_of(member_id).map(|chain| chain.last.chain());
    delivered.any(|chain| chain > opened || is_skipped(chain)).then_some(opened.seq)
}

fn is_replaced(header: &Header, last_copy: &Header) -> bool {
    header != last_copy && header.timestamp_micros().abs_diff(last_copy.timestamp_micros()) <= MAX_COPY_OFFSET_MICROS
}
