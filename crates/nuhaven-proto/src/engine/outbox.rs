//! This node's own undelivered messages.

use std::collections::BTreeMap;
use std::time::Duration;

use super::cache::ENTRY_OVERHEAD;
use super::tally::Handle;
use super::{Engine, Event, PublishError, PublishState, Published};
use crate::message::{Header, Message};
use crate::storage::{Origin, Record, to_displaced_reference};
use crate::types::{KeyHash, MessageId, MessageRef, Seq};

/// A message that stalls this long on a connected node is given up if its roster is old and has lost voters, or if its
/// log record is damaged.
const STALL_TIMEOUT: Duration = Duration::from_secs(3);

/// A message that is pending for this long may have reached no peer, so the log gets a second copy of it.
const MIRROR_DELAY: Duration = Duration::from_secs(2);
const MAX_MIRRORS_PER_PASS: usize = 64;

pub struct Pending {
    pub header: Header,
    /// The batch that makes it durable.
    pub batch: u64,
    /// When this process first sent it.
    injected_at: Option<Duration>,
    /// Another holder of the key got its version of the slot delivered.
    is_displaced: bool,
}

/// A message that has left the outbox because it cannot be echoed.
struct Orphan {
    header: Header,
    stored_reference: MessageRef,
    state: PublishState,
}

#[derive(Default)]
pub struct Outbox {
    messages: BTreeMap<Seq, Pending>,
    by_key: BTreeMap<KeyHash, Seq>,
    by_id: BTreeMap<MessageId, Seq>,
    pub byte_count: usize,
    /// The memory that the injected messages take in a receiver's cache.
    pub in_flight_size: usize,
    /// The messages below this have a second copy.
    next_mirror_seq: Seq,
}

fn get_cache_size(header: &Header) -> usize {
    ENTRY_OVERHEAD + header.message_size()
}

impl Outbox {
    pub fn len(&self) -> usize {
        self.messages.len()
    }

    pub fn insert(&mut self, header: Header, batch: u64) {
        let seq = header.slot().seq;
        self.remove(seq);
        let latest = self.by_key.entry(header.key_hash()).or_default();
        *latest = seq.max(*latest);
        self.by_id.insert(header.id(), seq);
        self.byte_count += header.message_size();
        self.messages.insert(seq, Pending { header, batch, injected_at: None, is_displaced: false });
    }

    pub fn insert_displaced(&mut self, header: Header, batch: u64) {
        let seq = header.slot().seq;
        self.insert(header, batch);
        self.messages.entry(seq).and_modify(|pending| pending.is_displaced = true);
    }

    fn is_displaced(&self, MessageRef { slot, id }: MessageRef) -> bool {
        self.messages.get(&slot.seq).is_some_and(|pending| pending.is_displaced && pending.header.id() == id)
    }

    /// Returns the reference under which the log holds the own message `reference`.
    pub fn get_stored_reference(&self, reference: MessageRef) -> MessageRef {
        if self.is_displaced(reference) { to_displaced_reference(reference) } else { reference }
    }

    fn remove(&mut self, seq: Seq) {
        self.remove_if(seq, seq, |_| true);
    }

    fn remove_if(&mut self, first: Seq, last: Seq, predicate: impl Fn(&Pending) -> bool) {
        let removed = self.messages.extract_if(first..=last, |_, pending| predicate(pending));
        for (seq, Pending { header, injected_at, .. }) in removed {
            if self.by_key.get(&header.key_hash()) == Some(&seq) {
                self.by_key.remove(&header.key_hash());
            }
            self.by_id.remove(&header.id());
            self.byte_count -= header.message_size();
            self.in_flight_size -= injected_at.map_or(0, |_| get_cache_size(&header));
        }
    }

    fn set_batch(&mut self, seq: Seq, batch: u64) {
        self.messages.entry(seq).and_modify(|pending| pending.batch = batch);
    }

    pub fn get_first_injection_time(&self) -> Option<Duration> {
        self.messages.first_key_value()?.1.injected_at
    }

    /// Returns the message before `seq`, if the outbox holds both.
    pub fn find_predecessor(&self, seq: Seq) -> Option<&Header> {
        let (_, pending) = self.messages.range(..seq).next_back().filter(|_| self.messages.contains_key(&seq))?;
        Some(&pending.header)
    }

    pub fn find_by_key(&self, key_hash: KeyHash) -> Option<&Pending> {
        self.messages.get(self.by_key.get(&key_hash)?)
    }

    pub fn find_by_id(&self, id: MessageId) -> Option<&Header> {
        self.messages.get(self.by_id.get(&id)?).map(|pending| &pending.header)
    }

    pub fn last(&self) -> Option<&Header> {
        self.headers().next_back()
    }

    fn headers(&self) -> impl DoubleEndedIterator<Item = &Header> {
        self.messages.values().map(|pending| &pending.header)
    }
}

impl Engine {
    /// Adds a message that this process did not sign. One that a peer supplied never displaces another version.
    pub(super) fn restore_pending(&mut self, handle: Handle, header: Header, batch: u64) {
        if self.table[handle].origin == Some(Origin::Client) || !self.outbox.messages.contains_key(&header.slot().seq) {
            self.outbox.insert(header, batch);
        }
    }

    pub(super) fn record_injection(&mut self, seq: Seq) {
        if let Some(pending) = self.outbox.messages.get_mut(&seq).filter(|pending| pending.injected_at.is_none()) {
            pending.injected_at = Some(self.now);
            self.outbox.in_flight_size += get_cache_size(&pending.header);
            self.send_window.record_injection(get_cache_size(&pending.header));
        }
    }

    pub(super) fn remove_delivered_from_outbox(&mut self, first: Seq, last: Seq) {
        if let Some(Pending { header, injected_at: Some(injected_at), .. }) = self.outbox.messages.get(&last) {
            self.grow_send_window(get_cache_size(header), self.now - *injected_at);
        }
        self.outbox.remove_if(first, last, |pending| !pending.is_displaced);
    }

    /// Keeps a client's other message in the slot of `delivered` pending. Must precede the record that closes the slot.
    pub(super) fn retain_displaced_message(&mut self, delivered: MessageRef) {
        if delivered.slot.sender == self.member_id
            && let Some(Pending { header, is_displaced: false, .. }) = self.outbox.messages.get(&delivered.slot.seq)
            && header.id() != delivered.id
            && self.get_undelivered_state(header.reference()) == PublishState::Pending
            && let Some(message) = self.read_pending_message(header.reference())
        {
            let header = message.header().to_detached();
            tracing::warn!(id = %header.id(), "another holder of this key has used the slot of a pending message; rotate the key");
            self.storage.append(Record::Displaced(&message));
            self.commits.record_message(&message);
            self.outbox.insert_displaced(header, self.commits.request_batch());
        }
    }

    fn read_pending_message(&mut self, stored_reference: MessageRef) -> Option<Message> {
        self.storage.read_message(stored_reference).or_else(|| {
            tracing::error!(id = %stored_reference.id, "every copy of a pending message is damaged; publish it again");
            None
        })
    }

    pub(super) fn reinject_outbox(&mut self) {
        let handles: Vec<_> = self.outbox.headers().filter_map(|header| self.table.find(header.reference())).collect();
        for handle in handles {
            if self.table[handle].is_decided || self.is_popular(handle) {
                continue;
            }
            // A restored message that is not admitted is injected when the send window has room for it.
            let entry = &mut self.table[handle];
            entry.is_relayed &= entry.is_admitted;
            if entry.is_relayed {
                self.inject_message(handle);
            }
        }
    }

    pub(super) fn mirror_pending_messages(&mut self) {
        for _ in 0..MAX_MIRRORS_PER_PASS {
            let Some((&seq, pending)) = self.outbox.messages.range(self.outbox.next_mirror_seq..).next() else {
                return;
            };
            let handle = self.table.find(pending.header.reference());
            if self.commits.is_congested()
                || handle.is_some_and(|handle| self.now < self.table[handle].created_at + MIRROR_DELAY)
            {
                return;
            }
            self.outbox.next_mirror_seq = Seq(seq.0.saturating_add(1));
            if let Some(message) = handle.and_then(|handle| self.load_message(handle)) {
                self.storage.append(Record::Mirror(&message));
                self.commits.record_message(&message);
            }
        }
    }

    /// Runs [`Self::repair_outbox`] if the first pending message is stuck.
    pub(super) fn check_outbox(&mut self) {
        let first = self.outbox.headers().next().cloned();
        if !self.is_recovering() && first.is_some_and(|first| !self.is_echoable(&first)) {
            self.repair_outbox();
        }
    }

    /// Makes the outbox one echoable chain. Of the other messages, it signs again those that a client published.
    pub(super) fn repair_outbox(&mut self) {
        if self.check_signing_key().is_err() {
            return;
        }
        let get_prev = |header: &&Header| self.outbox.find_by_id(header.prev()?.id);
        let chain: Vec<_> = std::iter::successors(self.outbox.last(), get_prev).cloned().collect();
        let is_chain_echoable = chain.iter().all(|header| self.is_echoable(header));
        let is_kept = |header: &Header| {
            is_chain_echoable && chain.binary_search_by(|kept| header.slot().cmp(&kept.slot())).is_ok()
        };
        let to_orphan = |header: &Header| Orphan {
            header: header.clone(),
            stored_reference: self.outbox.get_stored_reference(header.reference()),
            state: self.get_undelivered_state(header.reference()),
        };
        let orphans: Vec<_> = self.outbox.headers().filter(|header| !is_kept(header)).map(to_orphan).collect();
        for orphan in &orphans {
            self.outbox.remove(orphan.header.slot().seq);
            self.signer.close_incarnation();
        }
        for orphan in orphans {
            let Some(new) = self.replace_orphan(&orphan) else { continue };
            let old = orphan.header.reference();
            // Without these records, a restart after `new` is pruned would sign the message once more.
            if orphan.stored_reference != old {
                self.storage.append(Record::Discard(orphan.stored_reference));
            }
            self.storage.append(Record::Origin(old, Origin::Peer));
            tracing::info!(old = ?old.slot, new = ?new.reference.slot, "replaced a pending message");
            self.output.events.push(Event::Replaced { old: old.id, new });
        }
    }

    /// Returns whether every pending message that must be signed again is readable, and pulls the damaged ones.
    pub(super) fn try_load_orphans(&mut self) -> bool {
        let orphans = self.outbox.headers().filter(|header| !self.is_echo_allowed(header.slot()));
        let mut damaged: Vec<_> = orphans.filter_map(|header| self.table.find(header.reference())).collect();
        damaged.retain(|&handle| !self.table[handle].is_closed && self.load_message(handle).is_none());
        damaged.iter().for_each(|&handle| self.pull_entry(handle));
        damaged.is_empty()
    }

    /// Returns the state of the own message `reference` until its delivery is durable.
    pub(super) fn get_undelivered_state(&self, reference: MessageRef) -> PublishState {
        let origin = self.table.find(reference).and_then(|handle| self.table[handle].origin);
        if origin == Some(Origin::Client) || self.outbox.is_displaced(reference) {
            PublishState::Pending
        } else {
            PublishState::Restored
        }
    }

    /// Makes the restored message `reference` the replacement of a client's message with the same content.
    fn adopt_restored(&mut self, reference: MessageRef) -> Option<Published> {
        let handle = self.table.find(reference)?;
        self.storage.append(Record::Origin(reference, *self.table[handle].origin.insert(Origin::Client)));
        let batch = self.commits.request_batch();
        self.outbox.set_batch(reference.slot.seq, batch);
        Some(Published { reference, batch, state: PublishState::Pending })
    }

    fn replace_orphan(&mut self, Orphan { header, stored_reference, state }: &Orphan) -> Option<Published> {
        let is_decided = self.table.find(header.reference()).is_some_and(|handle| self.table[handle].is_decided);
        let needs_signature = *state == PublishState::Pending && !is_decided;
        let content =
            needs_signature.then(|| Some(self.read_pending_message(*stored_reference)?.to_content())).flatten();
        // The holder of a stolen key can copy `key_hash` from the header.
        let copy = self.find_published(header.key_hash()).filter(|copy| {
            let result = content.as_ref().map(|content| self.check_content(copy.reference, content));
            !matches!(result, Some(Err(PublishError::KeyReused(_))))
        });
        if copy.is_some_and(|copy| copy.state != PublishState::Restored) {
            return copy;
        }
        if *state == PublishState::Restored && !is_decided {
            tracing::warn!(id = %header.id(), "not signing a message again that is replaced, was lost with a disk or was signed with a stolen key");
        }
        let content = content?;
        let copy = copy.filter(|copy| self.check_content(copy.reference, &content).is_ok());
        copy.and_then(|copy| self.adopt_restored(copy.reference)).or_else(|| {
            self.sign_message(content)
                .inspect_err(|error| tracing::error!(%error, "cannot sign a pending message again"))
                .ok()
        })
    }

    fn is_echoable(&mut self, header: &Header) -> bool {
        let Some(entry) = self.table.find(header.reference()).map(|handle| &self.table[handle]) else { return false };
        if entry.is_decided {
            return true;
        }
        let slot = header.slot();
        let waited_since = entry.created_at.max(self.degraded_at);
        if !self.is_echo_allowed(slot)
            || self.outbox.is_displaced(header.reference())
            || self.is_outdated_fork(header)
            || (self.now >= waited_since + STALL_TIMEOUT && (self.is_roster_depleted(slot) || !entry.has_body()))
        {
            return false;
        }
        header.prev().is_none_or(|prev| {
            self.outbox.find_by_id(prev.id).is_some() || self.get_delivered_id(prev.slot) == Some(prev.id)
        })
    }
}
