//! The engine's handle: a queue of records, and an overlay that makes them readable until they are durable.

use std::collections::VecDeque;
use std::sync::{Arc, atomic::Ordering};
use std::time::Duration;

use foldhash::HashMap;
use nuhaven_proto::message::Message;
use nuhaven_proto::storage::{Gap, Origin, Record, Storage, to_displaced_reference};
use nuhaven_proto::types::{KeyHash, MemberId, MessageId, MessageRef, Slot, Votes};
use smallvec::SmallVec;

use crate::index::Key;
use crate::record::{
    CLIENT_ORIGIN_BIT, Location, LogRecord, PEER_ORIGIN_BIT, PermanentRecord, StoredDelivery, StoredEntry,
    to_mirror_reference,
};
use crate::shared::Shared;
use crate::state::State;

/// Queues and maps that a burst has grown shrink back to this capacity.
pub(crate) const RETAINED_CAPACITY: usize = 2048;

/// A record that has no log offset yet.
pub(crate) enum Operation {
    Message(MessageRef, Message),
    /// The flusher sets the offset of the location.
    Delivery(StoredDelivery, Option<Slot>),
    /// Copies an open message to the end of the log.
    Relocation(MessageRef, Location),
    Repair(Message),
    Record(LogRecord),
}

/// The committed batches that the flusher has not taken yet.
#[derive(Default)]
pub(crate) struct Queue {
    pub operations: VecDeque<Operation>,
    pub last_batch: u64,
    pub is_closed: bool,
}

/// Dropping it discards the uncommitted batch and lets [`crate::Flusher::wait_for_batch`] return false.
pub struct Writer {
    shared: Arc<Shared>,
    operations: VecDeque<Operation>,
    /// Number of the uncommitted batch.
    batch: u64,
    overlay: Overlay,
}

/// The effects of the batches after `durable_batch`, each with its batch number.
#[derive(Default)]
struct Overlay {
    durable_batch: u64,
    /// `None` for a discarded message.
    messages: HashMap<MessageRef, (u64, Option<Message>)>,
    deliveries: HashMap<Slot, (u64, MessageId)>,
    /// The deliveries with each idempotency key, in order.
    keys: HashMap<(MemberId, KeyHash), SmallVec<[Slot; 1]>>,
    gaps: Vec<(u64, Gap)>,
}

impl Writer {
    pub(crate) fn new(shared: Arc<Shared>) -> Self {
        Self { shared, operations: VecDeque::new(), batch: 1, overlay: Overlay::default() }
    }

    fn evict_durable_batches(&mut self) {
        fn evict_values<K: Eq + std::hash::Hash, V>(map: &mut HashMap<K, (u64, V)>, durable_batch: u64) {
            map.retain(|_, (batch, _)| *batch > durable_batch);
            map.shrink_to(RETAINED_CAPACITY.max(4 * map.len()));
        }
        let durable_batch = self.shared.durable_batch.load(Ordering::Acquire);
        if std::mem::replace(&mut self.overlay.durable_batch, durable_batch) != durable_batch {
            evict_values(&mut self.overlay.messages, durable_batch);
            evict_values(&mut self.overlay.deliveries, durable_batch);
            self.overlay.keys.retain(|_, slots| {
                slots.retain(|slot| self.overlay.deliveries.contains_key(slot));
                !slots.is_empty()
            });
            self.overlay.keys.shrink_to(self.overlay.deliveries.capacity());
            self.overlay.gaps.retain(|(batch, _)| *batch > durable_batch);
        }
    }

    /// The engine takes `None` for "no such delivery", so a failed lookup stops the store before anything that
    /// follows from it becomes durable.
    fn find_durable_delivery(&self, key: Key) -> Option<(u64, StoredDelivery)> {
        self.shared.find_delivery(key).unwrap_or_else(|error| {
            self.shared.failure.get_or_init(|| error.to_string());
            None
        })
    }

    fn find_active_index(&self, state: &State, slot: Slot) -> Option<usize> {
        state.active_index.find_index(Key::Slot(slot), Key::Slot(slot).compute_hash(self.shared.salt))
    }

    fn load_message(&self, reference: MessageRef, location: Location) -> Option<Message> {
        self.shared.load_messages(&[(reference, location)], true).pop()??.into_message()
    }

    fn read_open_message(&self, reference: MessageRef) -> Option<Message> {
        let mut failed_location = None;
        // Retention may move the message during the read.
        loop {
            let location = self.shared.state.read().log.open_versions.get_location(reference);
            let message = self.load_message(reference, location.filter(|_| location != failed_location)?);
            if message.is_some() {
                return message;
            }
            failed_location = location;
        }
    }

    fn restore_from_mirror(&mut self, reference: MessageRef) -> Option<Message> {
        let message = self.read_open_message(to_mirror_reference(reference))?;
        tracing::warn!(id = %reference.id, "restoring a damaged undelivered message from its second copy");
        self.append_message(reference, &message);
        Some(message)
    }

    fn append_message(&mut self, reference: MessageRef, message: &Message) {
        self.overlay.messages.insert(reference, (self.batch, Some(message.clone())));
        self.operations.push_back(Operation::Message(reference, message.clone()));
    }

    fn read_delivered_message(&self, reference: MessageRef) -> Option<Message> {
        let (position, delivery) = self
            .find_durable_delivery(Key::Slot(reference.slot))
            .filter(|(_, delivery)| delivery.reference == reference)?;
        let message = self.load_message(reference, delivery.location);
        if message.is_none() {
            self.shared.report_damaged_message(reference, position);
        }
        message
    }

    fn list_pending_gaps(&self, slot: Slot) -> impl Iterator<Item = &Gap> {
        self.overlay.gaps.iter().map(|(_, gap)| gap).filter(move |gap| gap.last.chain() == slot.chain())
    }
}

impl Storage for Writer {
    fn append(&mut self, record: Record<'_>) {
        let (overlay, batch) = (&mut self.overlay, self.batch);
        let operation = match record {
            Record::Message(message) => return self.append_message(message.header().reference(), message),
            Record::Displaced(message) => {
                let reference = to_displaced_reference(message.header().reference());
                self.append_message(reference, message);
                Operation::Message(to_mirror_reference(reference), message.clone())
            }
            Record::Mirror(message) => {
                Operation::Message(to_mirror_reference(message.header().reference()), message.clone())
            }
            Record::Repair(message) => {
                overlay.messages.insert(message.header().reference(), (batch, Some(message.clone())));
                Operation::Repair(message.clone())
            }
            Record::Discard(reference) if overlay.deliveries.contains_key(&reference.slot) => return,
            Record::Discard(reference) => {
                overlay.messages.insert(reference, (batch, None));
                Operation::Record(LogRecord::Discard(reference))
            }
            Record::Votes(reference, votes) => Operation::Record(LogRecord::Votes(reference, votes)),
            Record::Origin(reference, origin) => {
                let bit = if origin == Origin::Client { CLIENT_ORIGIN_BIT } else { PEER_ORIGIN_BIT };
                Operation::Record(LogRecord::Votes(reference, bit))
            }
            Record::Delivery(header, notes) => {
                let (reference, key_hash) = (header.reference(), header.key_hash());
                overlay.deliveries.insert(reference.slot, (batch, reference.id));
                overlay.keys.entry((reference.slot.sender, key_hash)).or_default().push(reference.slot);
                let prev = header.prev().filter(|_| reference.slot.index() == 0).map(|prev| prev.slot);
                let location = Location::new(0, header);
                Operation::Delivery(StoredDelivery { reference, key_hash, location, notes: notes.clone() }, prev)
            }
            Record::Gap(gap) => {
                overlay.gaps.push((batch, gap));
                Operation::Record(LogRecord::Entry(StoredEntry::Gap(gap), None))
            }
            Record::Evidence(evidence) => {
                let [first, second] =
                    [&evidence.first, &evidence.second].map(|header| header.to_detached().bytes().clone());
                Operation::Record(LogRecord::Permanent(PermanentRecord::Evidence(first, second)))
            }
            Record::Roster(bytes) => Operation::Record(LogRecord::Permanent(PermanentRecord::Roster(bytes.clone()))),
            Record::Incarnation(seq) => Operation::Record(LogRecord::Incarnation(seq)),
        };
        self.operations.push_back(operation);
    }

    fn commit_batch(&mut self) -> u64 {
        self.evict_durable_batches();
        let mut queue = self.shared.queue.lock();
        if self.shared.failure.get().is_some() {
            self.operations.clear();
        } else if queue.operations.is_empty() {
            std::mem::swap(&mut queue.operations, &mut self.operations);
        } else {
            queue.operations.append(&mut self.operations);
        }
        queue.last_batch = self.batch;
        drop(queue);
        self.shared.queue_changed.notify_one();
        self.batch += 1;
        self.batch - 1
    }

    fn read_message(&mut self, reference: MessageRef) -> Option<Message> {
        self.evict_durable_batches();
        let slot = reference.slot;
        let is_closed = self.overlay.deliveries.get(&slot).is_some_and(|(_, id)| *id != reference.id)
            || self.list_pending_gaps(slot).any(|gap| (gap.first_index..=gap.last.index()).contains(&slot.index()));
        let message = match self.overlay.messages.get(&reference) {
            _ if is_closed => None,
            Some((_, message)) => message.clone(),
            None => self.read_open_message(reference).or_else(|| self.restore_from_mirror(reference)),
        };
        message.or_else(|| self.read_delivered_message(reference))
    }

    fn get_delivered_id(&mut self, slot: Slot) -> Option<MessageId> {
        self.evict_durable_batches();
        let pending = self.overlay.deliveries.get(&slot).map(|(_, id)| *id);
        pending.or_else(|| Some(self.find_durable_delivery(Key::Slot(slot))?.1.reference.id))
    }

    fn is_message_in_memory(&self, reference: MessageRef) -> bool {
        let state = self.shared.state.read();
        let location = state.log.open_versions.get_location(reference).or_else(|| {
            let index = self.find_active_index(&state, reference.slot)?;
            Some(state.active_index.get_entry(index).as_delivery()?.location)
        });
        matches!(self.overlay.messages.get(&reference), Some((_, Some(_))))
            || location.is_some_and(|location| state.cache.get(location.offset).is_some())
    }

    fn is_id_in_memory(&self, slot: Slot) -> bool {
        let state = self.shared.state.read();
        self.overlay.deliveries.contains_key(&slot)
            || self.find_active_index(&state, slot).is_some()
            || state.log.pruned_floors.contains(slot)
    }

    fn read_clock(&self) -> Duration {
        self.shared.file_system.read_clock()
    }

    fn find_by_key(&mut self, sender: MemberId, key_hash: KeyHash) -> Option<MessageRef> {
        self.evict_durable_batches();
        let durable = self.find_durable_delivery(Key::Idempotency(sender, key_hash));
        durable.map(|(_, delivery)| delivery.reference).or_else(|| {
            let slot = *self.overlay.keys.get(&(sender, key_hash))?.first()?;
            Some(MessageRef { slot, id: self.overlay.deliveries.get(&slot)?.1 })
        })
    }

    fn get_retention_floor(&mut self, slot: Slot) -> u32 {
        let log = &self.shared.state.read().log;
        let durable_floor = log.pruned_floors.get_floor(slot).max(log.gap_floors.get_floor(slot));
        self.list_pending_gaps(slot).map(|gap| gap.last.index() + 1).fold(durable_floor, u32::max)
    }

    fn list_ready_versions(&self, slot: Slot) -> Vec<(MessageRef, Votes)> {
        self.shared.state.read().log.open_versions.list_ready_versions(slot)
    }

    fn take_damaged(&mut self) -> Vec<MessageRef> {
        std::mem::take(&mut self.shared.damage.lock().unreported).into_iter().collect()
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        self.shared.queue.lock().is_closed = true;
        self.shared.queue_changed.notify_one();
    }
}
