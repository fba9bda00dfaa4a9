//! This node's own undelivered messages.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeBounds;
use std::time::Duration;

use crate::config::Window;
use crate::engine::{PublishState, Published};
use crate::history::is_signed_again;
use crate::message::Header;
use crate::storage::to_displaced_reference;
use crate::types::{KeyHash, MessageId, MessageRef, Seq};

#[derive(Clone, Copy)]
pub struct Sending {
    pub at: Duration,
    pub cost: f64,
    /// Of all sent messages, including this one.
    pub in_flight_cost: f64,
}

pub struct Pending {
    pub header: Header,
    /// The batch that makes it durable.
    pub batch: u64,
    pub created_at: Duration,
    /// Otherwise a peer supplied it, or it has a replacement. It is then never signed again.
    pub is_from_client: bool,
    /// Its slot is delivered with another version, or the broadcast has discarded it. It can never be echoed.
    pub is_displaced: bool,
    pub is_damaged: bool,
    /// Whether another message has delivered its update. `None` until a lookup, and after a delivery with its key.
    pub has_saved_copy: Option<bool>,
    sending: Option<Sending>,
}

impl Pending {
    pub fn new(now: Duration, header: Header, batch: u64, is_from_client: bool) -> Self {
        Self {
            header,
            batch,
            created_at: now,
            is_from_client,
            is_displaced: false,
            is_damaged: false,
            has_saved_copy: None,
            sending: None,
        }
    }

    pub fn sending(&self) -> Option<Sending> {
        self.sending
    }

    /// Batch numbers start at 1 in each process.
    pub fn is_from_earlier_process(&self) -> bool {
        self.batch == 0
    }

    /// Returns the reference under which the log holds it.
    pub fn get_stored_reference(&self) -> MessageRef {
        if self.is_displaced { to_displaced_reference(self.header.reference()) } else { self.header.reference() }
    }

    pub fn to_published(&self) -> Published {
        let state = if self.is_from_client { PublishState::Pending } else { PublishState::Restored };
        Published { reference: self.header.reference(), batch: self.batch, state }
    }
}

#[derive(Default)]
pub struct Outbox {
    messages: BTreeMap<Seq, Pending>,
    by_key: BTreeSet<(KeyHash, Seq)>,
    by_id: BTreeMap<MessageId, Seq>,
    unsent: BTreeSet<Seq>,
    pub byte_count: usize,
    /// The sent messages, their cost, and their number in each chain.
    pub in_flight: Window,
    pub in_flight_cost: f64,
    in_flight_chains: BTreeMap<Seq, usize>,
}

impl Outbox {
    pub fn len(&self) -> usize {
        self.messages.len()
    }

    pub fn insert(&mut self, pending: Pending) {
        let seq = pending.header.slot().seq;
        self.remove(seq);
        self.by_key.insert((pending.header.key_hash(), seq));
        self.by_id.insert(pending.header.id(), seq);
        self.unsent.extend((!pending.is_displaced).then_some(seq));
        self.byte_count += pending.header.message_size();
        self.messages.insert(seq, Pending { sending: None, ..pending });
    }

    pub fn remove(&mut self, seq: Seq) -> Option<Pending> {
        let pending = self.messages.remove(&seq)?;
        self.by_key.remove(&(pending.header.key_hash(), seq));
        self.by_id.remove(&pending.header.id());
        self.unsent.remove(&seq);
        self.byte_count -= pending.header.message_size();
        if let Some(sending) = pending.sending {
            self.in_flight.remove_message(pending.header.message_size());
            self.in_flight_cost =
                if self.in_flight.message_count == 0 { 0.0 } else { self.in_flight_cost - sending.cost };
            self.in_flight_chains.entry(seq.with_index(0)).and_modify(|count| *count -= 1);
            self.in_flight_chains.retain(|_, count| *count > 0);
        }
        Some(pending)
    }

    pub fn first_unsent(&self) -> Option<&Pending> {
        self.messages.get(self.unsent.first()?)
    }

    /// Returns the number of chains with sent messages, other than that of `seq`.
    pub fn count_other_chains(&self, seq: Seq) -> u64 {
        self.in_flight_chains.keys().filter(|&&chain| chain != seq.with_index(0)).count() as u64
    }

    pub fn record_sending(&mut self, now: Duration, seq: Seq, cost: f64) {
        if let Some(pending) = self.messages.get_mut(&seq).filter(|_| self.unsent.remove(&seq)) {
            self.in_flight.add_message(pending.header.message_size());
            self.in_flight_cost += cost;
            *self.in_flight_chains.entry(seq.with_index(0)).or_default() += 1;
            pending.sending = Some(Sending { at: now, cost, in_flight_cost: self.in_flight_cost });
        }
    }

    pub fn get_mut(&mut self, seq: Seq) -> Option<&mut Pending> {
        self.messages.get_mut(&seq)
    }

    pub fn iter_by_key(&self, key_hash: KeyHash) -> impl DoubleEndedIterator<Item = &Pending> + Clone {
        self.by_key.range((key_hash, Seq(0))..=(key_hash, Seq(u64::MAX))).map(|(_, seq)| &self.messages[seq])
    }

    pub fn set_has_saved_copy(&mut self, seq: Seq, has_saved_copy: Option<bool>) {
        self.get_mut(seq).into_iter().for_each(|pending| pending.has_saved_copy = has_saved_copy);
    }

    /// Returns the first message of a client with the latest use of the key, or else the last restored one. The copy of a
    /// stranded update can have an earlier use.
    pub fn find_by_key(&self, key_hash: KeyHash) -> Option<&Pending> {
        let copies = self.iter_by_key(key_hash);
        let mut from_client = copies.clone().filter(|pending| pending.is_from_client);
        match from_client.clone().max_by_key(|pending| pending.header.timestamp_micros()) {
            Some(latest) => from_client.find(|pending| is_signed_again(&pending.header, &latest.header)),
            None => copies.clone().next_back(),
        }
    }

    pub fn find_by_id(&self, id: MessageId) -> Option<&Pending> {
        self.messages.get(self.by_id.get(&id)?)
    }

    /// Iterates over `last` and its pending ancestors, in descending order.
    pub fn iter_chain<'a>(&'a self, last: Option<&'a Pending>) -> impl Iterator<Item = &'a Pending> {
        std::iter::successors(last, |pending| self.find_by_id(pending.header.prev()?.id))
    }

    pub fn range(&self, range: impl RangeBounds<Seq>) -> impl DoubleEndedIterator<Item = &Pending> {
        self.messages.range(range).map(|(_, pending)| pending)
    }
}
