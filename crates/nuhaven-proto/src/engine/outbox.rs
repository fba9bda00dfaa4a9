//! This node's own undelivered messages.

use std::collections::BTreeMap;
use std::time::Duration;

use super::cache::ENTRY_OVERHEAD;
use super::tally::Handle;
use super::{Engine, Event, PublishState, Published};
use crate::message::Header;
use crate::storage::{Origin, Record};
use crate::types::{KeyHash, MessageId, MessageRef, Seq, Slot};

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
        self.remove_range(seq, seq);
        let latest = self.by_key.entry(header.key_hash()).or_default();
        *latest = seq.max(*latest);
        self.by_id.insert(header.id(), seq);
        self.byte_count += header.message_size();
        self.messages.insert(seq, Pending { header, batch, injected_at: None });
    }

    fn remove_range(&mut self, first: Seq, last: Seq) {
        for (seq, Pending { header, injected_at, .. }) in self.messages.extract_if(first..=last, |_, _| true) {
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
        if let Some(id) = self.outbox.messages.get(&last).map(|pending| pending.header.id())
            && self
                .get_delivered_id(Slot { sender: self.member_id, seq: last })
                .is_some_and(|delivered| delivered != id)
        {
            tracing::error!(%id, "another holder of this key has used the slot of a pending message; publish it again");
        }
        self.outbox.remove_range(first, last);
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
        let orphans: Vec<_> = self.outbox.headers().filter(|header| !is_kept(header)).cloned().collect();
        for orphan in &orphans {
            self.outbox.remove_range(orphan.slot().seq, orphan.slot().seq);
            self.signer.close_incarnation();
        }
        for orphan in orphans {
            if let Some(new) = self.replace_orphan(orphan.reference(), orphan.key_hash()) {
                tracing::info!(old = ?orphan.slot(), new = ?new.reference.slot, "replaced a pending message");
                self.output.events.push(Event::Replaced { old: orphan.id(), new });
            }
        }
    }

    /// Returns whether every pending message that must be signed again is readable, and pulls the damaged ones.
    pub(super) fn try_load_orphans(&mut self) -> bool {
        let orphans = self.outbox.headers().filter(|header| !self.is_echo_allowed(header.slot()));
        let mut damaged: Vec<_> = orphans.filter_map(|header| self.table.find(header.reference())).collect();
        damaged.retain(|&handle| self.load_message(handle).is_none());
        damaged.iter().for_each(|&handle| self.pull_entry(handle));
        damaged.is_empty()
    }

    /// Returns the state of the own message `reference` until its delivery is durable.
    pub(super) fn get_undelivered_state(&self, reference: MessageRef) -> PublishState {
        let origin = self.table.find(reference).and_then(|handle| self.table[handle].origin);
        if origin == Some(Origin::Client) { PublishState::Pending } else { PublishState::Restored }
    }

    /// Makes the restored message `reference` the replacement of a client's message with the same content.
    fn adopt_restored(&mut self, reference: MessageRef) -> Option<Published> {
        let handle = self.table.find(reference)?;
        self.storage.append(Record::Origin(reference, *self.table[handle].origin.insert(Origin::Client)));
        let batch = self.commits.request_batch();
        self.outbox.set_batch(reference.slot.seq, batch);
        Some(Published { reference, batch, state: PublishState::Pending })
    }

    fn replace_orphan(&mut self, reference: MessageRef, key_hash: KeyHash) -> Option<Published> {
        let copy = self.find_published(key_hash);
        if copy.is_some_and(|copy| copy.state != PublishState::Restored) {
            return copy;
        }
        let handle = self.table.find(reference).filter(|&handle| !self.table[handle].is_decided)?;
        if self.get_undelivered_state(reference) == PublishState::Restored {
            tracing::warn!(id = %reference.id, "not signing a message again that was lost with a disk or signed with a stolen key");
            return None;
        }
        let Some(content) = self.load_message(handle).map(|message| message.to_content()) else {
            tracing::error!(id = %reference.id, "every copy of a pending message is damaged; publish it again");
            return None;
        };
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
