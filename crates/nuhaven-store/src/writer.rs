//! The engine's handle: a queue of records, and an overlay that makes them readable until they are durable.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::{Arc, atomic::Ordering};

use bytes::Bytes;
use foldhash::HashMap;
use nuhaven_proto::message::Message;
use nuhaven_proto::recorded::UpdateFields;
use nuhaven_proto::storage::{
    EntryKey, Found, Gap, Lookup, LookupOwner, MAX_ENTRY_SIZE, NotInMemory, Record, SavedKey, Storage,
};
use nuhaven_proto::types::{KeyHash, MemberId, MessageId, MessageRef, Slot};
use smallvec::SmallVec;

use crate::StoreError;
use crate::blob::{encode_blob, to_blob_reference};
use crate::entry::{StoredDelivery, StoredEntry};
use crate::index::{Key, terms::list_header_terms};
use crate::key_file::{find_saved_key, select_key};
use crate::legacy::OutboxRecord;
use crate::recent_blobs::RecentBlobs;
use crate::record::{Location, LogRecord, PermanentRecord, StoredMessage, to_mirror_reference};
use crate::retained_gaps::RetainedGaps;
use crate::shared::{Shared, extract_message};

/// Queues and maps that a burst has grown shrink back to this capacity.
pub(crate) const RETAINED_CAPACITY: usize = 2048;

/// A record that has no log offset yet.
pub(crate) enum Operation {
    Message(MessageRef, Message),
    /// A copy of the open message or blob at this location.
    Relocation(MessageRef, Location, StoredMessage),
    Repair(Message),
    Blob(EntryKey, Bytes),
    /// The flusher sets the log offset in a delivery.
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
    retained_gaps: RetainedGaps,
    recent_blobs: RecentBlobs,
    /// The blobs whose second copies end the uncommitted batch, where they share one padding to the next sector.
    copied_blobs: Vec<EntryKey>,
    /// Set from [`Storage::suspend_read_retries`] to [`Storage::resume_read_retries`].
    read_result: Option<Result<(), StoreError>>,
}

/// The effects of the batches after `durable_batch`, each with its batch number.
#[derive(Default)]
struct Overlay {
    durable_batch: u64,
    /// `None` for a discarded message.
    messages: HashMap<MessageRef, (u64, Option<Message>)>,
    deliveries: HashMap<Slot, (u64, MessageId)>,
    /// The deliveries that are no repeats, by the id of their original.
    records: HashMap<MessageId, (u64, StoredDelivery)>,
    /// The ids of the originals with each idempotency key, in order.
    keys: HashMap<(MemberId, KeyHash), SmallVec<[MessageId; 1]>>,
    /// By `key_hash` and `is_from_client`.
    saved_keys: HashMap<(KeyHash, bool), (u64, SavedKey)>,
    /// `None` for a removed blob.
    blobs: HashMap<EntryKey, (u64, Option<Bytes>)>,
    /// Each with the original of [`Record::CarrierGap`].
    gaps: Vec<(u64, Gap, Option<Slot>)>,
    update_gaps: Vec<(u64, Gap)>,
}

impl Writer {
    pub(crate) fn new(shared: Arc<Shared>) -> Self {
        let retained_gaps = RetainedGaps::load(&crate::Reader::new(shared.clone()));
        Self {
            shared,
            operations: VecDeque::new(),
            batch: 1,
            overlay: Overlay::default(),
            retained_gaps,
            recent_blobs: RecentBlobs::default(),
            copied_blobs: Vec::new(),
            read_result: None,
        }
    }

    #[cfg(feature = "simulation")]
    pub fn append_legacy_record(&mut self, record: crate::LegacyRecord) {
        self.operations.push_back(Operation::Record(record.into()));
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
            evict_values(&mut self.overlay.records, durable_batch);
            evict_values(&mut self.overlay.blobs, durable_batch);
            evict_values(&mut self.overlay.saved_keys, durable_batch);
            self.overlay.keys.retain(|_, ids| {
                ids.retain(|id| self.overlay.records.contains_key(id));
                !ids.is_empty()
            });
            self.overlay.keys.shrink_to(self.overlay.deliveries.capacity());
            self.overlay.gaps.retain(|(batch, ..)| *batch > durable_batch);
            self.overlay.update_gaps.retain(|(batch, _)| *batch > durable_batch);
        }
    }

    /// Like [`Shared::retry_read`], unless retries are suspended.
    fn run_read<T>(&mut self, read: impl Fn(&Shared) -> Result<Option<T>, StoreError>) -> Option<T> {
        match &mut self.read_result {
            None => self.shared.retry_read(|| read(&self.shared)),
            Some(Err(_)) => None,
            Some(read_result) => match read(&self.shared) {
                Err(error @ StoreError::Unreadable { .. }) => {
                    *read_result = Err(error);
                    None
                }
                result => self.shared.stop_on_error(result),
            },
        }
    }

    fn find_delivery(&mut self, key: Key) -> Option<StoredDelivery> {
        self.run_read(|shared| shared.find_delivery(key)).map(|(_, delivery)| delivery)
    }

    fn try_find_by_slot(&self, slot: Slot) -> Result<Option<MessageRef>, NotInMemory> {
        match self.find_pending_delivery(slot) {
            None => Ok(self.shared.try_find_delivery(Key::Slot(slot), 0)?.map(|(_, delivery)| delivery.reference)),
            pending => Ok(pending),
        }
    }

    fn try_find_record(&self, origin: MessageRef) -> Result<Option<MessageRef>, NotInMemory> {
        if self.find_pending_record(origin).is_some() {
            return Ok(Some(origin));
        }
        let durable = self.shared.find_record(origin, |key| self.shared.try_find_delivery(key, 0))?;
        if durable.is_some() || self.shared.state.read().log.pruned_visible_floors.contains(origin.slot) {
            return Ok(durable);
        }
        let pending = self.overlay.records.values().map(|(_, delivery)| delivery.get_origin());
        Ok(pending.filter(|other| other.slot == origin.slot).min())
    }

    fn find_pending_record(&self, origin: MessageRef) -> Option<&StoredDelivery> {
        Some(&self.overlay.records.get(&origin.id)?.1).filter(|delivery| delivery.get_origin() == origin)
    }

    /// Returns the carrier that has recorded `origin` in the overlay.
    fn find_pending_carrier(&self, origin: MessageRef) -> Option<MessageRef> {
        Some(self.find_pending_record(origin)?.reference).filter(|reference| *reference != origin)
    }

    fn try_read_message(&self, reference: MessageRef) -> Result<Option<Message>, NotInMemory> {
        if let Some(carrier) = self.find_pending_carrier(reference) {
            return Ok(self.try_read_message(carrier)?.map(|message| message.to_original()));
        }
        let open_location = match self.find_pending_message(reference) {
            Some(Some(message)) => return Ok(Some(message)),
            Some(None) => None,
            None => self.shared.find_open_location(reference),
        };
        let location = match open_location {
            Some(location) => location,
            None => match self.shared.find_message(reference, |key| self.shared.try_find_delivery(key, 0))? {
                Some((_, delivery)) => delivery.location,
                None => return Ok(None),
            },
        };
        let message = self.shared.state.read().cache.get(location.offset).cloned().ok_or(NotInMemory)?;
        Ok(Some(extract_message(message, reference)))
    }

    fn find_pending_delivery(&self, slot: Slot) -> Option<MessageRef> {
        Some(MessageRef { slot, id: self.overlay.deliveries.get(&slot)?.1 })
    }

    fn find_pending_key(&self, sender: MemberId, key_hash: KeyHash) -> Option<MessageRef> {
        Some(self.overlay.records.get(self.overlay.keys.get(&(sender, key_hash))?.first()?)?.1.get_origin())
    }

    /// Returns `Some(None)` if the overlay discards or closes the message, and `None` if it has no effect on it.
    fn find_pending_message(&self, reference: MessageRef) -> Option<Option<Message>> {
        let slot = reference.slot;
        let is_closed = self.overlay.deliveries.get(&slot).is_some_and(|(_, id)| *id != reference.id)
            || self.list_pending_gaps(slot).any(|gap| (gap.first_index..=gap.last.index()).contains(&slot.index()));
        if is_closed { Some(None) } else { self.overlay.messages.get(&reference).map(|(_, message)| message.clone()) }
    }

    fn restore_from_mirror(&mut self, reference: MessageRef) -> Option<Message> {
        let message = self.run_read(|shared| shared.read_open_message(to_mirror_reference(reference)))?;
        tracing::warn!(id = %reference.id, "restoring a damaged undelivered message from its second copy");
        self.append_message(reference, &message);
        Some(message)
    }

    fn append_message(&mut self, reference: MessageRef, message: &Message) {
        self.overlay.messages.insert(reference, (self.batch, Some(message.clone())));
        self.operations.push_back(Operation::Message(reference, message.clone()));
    }

    /// Returns one more than the highest index in the chain of `slot` that a record or a gap over updates covers.
    fn get_visible_end(&self, slot: Slot) -> u32 {
        let records = self.overlay.records.values().map(|(_, delivery)| delivery.get_origin().slot);
        let pending = records.chain(self.overlay.update_gaps.iter().map(|(_, gap)| gap.last));
        let durable_end = self.shared.state.read().log.visible_floors.get_floor(slot);
        pending.filter(|last| last.chain() == slot.chain()).map(Slot::end).fold(durable_end, u32::max)
    }

    fn insert_gap(&mut self, gap: Gap, last_origin: Option<Slot>) -> Operation {
        let first_index = gap.first_index.max(self.get_visible_end(gap.last));
        self.overlay.gaps.push((self.batch, gap, last_origin));
        self.retained_gaps.insert(gap);
        Operation::Record(LogRecord::Entry(StoredEntry::Gap(gap, first_index), last_origin))
    }

    fn list_pending_gaps(&self, slot: Slot) -> impl Iterator<Item = &Gap> {
        self.overlay.gaps.iter().map(|(_, gap, _)| gap).filter(move |gap| gap.last.chain() == slot.chain())
    }
}

impl Storage for Writer {
    fn append(&mut self, record: Record<'_>) {
        let (overlay, batch) = (&mut self.overlay, self.batch);
        let operation = match record {
            Record::Message(message) => return self.append_message(message.header().reference(), message),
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
            Record::Delivery(header, notes) => {
                let (reference, delivery) = (header.reference(), StoredDelivery::new(header, notes));
                overlay.deliveries.insert(reference.slot, (batch, reference.id));
                if let Some(MessageRef { slot, id }) = delivery.get_record() {
                    overlay.records.insert(id, (batch, delivery.clone()));
                    if let Some(key_hash) = delivery.key_hash {
                        overlay.keys.entry((slot.sender, key_hash)).or_default().push(id);
                    }
                }
                let prev = header.prev().filter(|_| reference.slot.index() == 0).map(|prev| prev.slot);
                let terms = list_header_terms(Some(header));
                Operation::Record(LogRecord::Delivery(delivery, prev, UpdateFields::from_header(header), terms))
            }
            Record::UpdateGap(gap) => {
                overlay.update_gaps.push((batch, gap));
                Operation::Record(LogRecord::Entry(StoredEntry::UpdateGap(gap), None))
            }
            Record::EchoFloor(slot) => Operation::Record(LogRecord::EchoFloor(slot)),
            Record::Entry(key, value) => {
                assert!(
                    value.is_none_or(|value| value.len() <= MAX_ENTRY_SIZE),
                    "entry {key:?} exceeds {MAX_ENTRY_SIZE} bytes"
                );
                Operation::Record(LogRecord::Value(key, value.map(Bytes::copy_from_slice)))
            }
            Record::Blob(key, value) => {
                let value = value.map(Bytes::copy_from_slice);
                self.recent_blobs.set(key, value.clone());
                overlay.blobs.insert(key, (batch, value.clone()));
                value.map_or(Operation::Record(LogRecord::Blob(key, None)), |value| Operation::Blob(key, value))
            }
            Record::BlobCopy(key) => return self.copied_blobs.push(key),
            Record::LegacyOutboxImported => Operation::Record(LogRecord::LegacyOutbox(OutboxRecord::Imported)),
            Record::Gap(gap) => self.insert_gap(gap, None),
            Record::CarrierGap(gap, last_origin) => self.insert_gap(gap, Some(last_origin)),
            Record::Evidence(evidence) => {
                let [first, second] =
                    [&evidence.first, &evidence.second].map(|header| header.to_detached().bytes().clone());
                Operation::Record(LogRecord::Permanent(PermanentRecord::Evidence(first, second)))
            }
            Record::Roster(bytes) => Operation::Record(LogRecord::Permanent(PermanentRecord::Roster(bytes.clone()))),
            Record::SavedKey(key) => {
                overlay.saved_keys.insert((key.key_hash, key.is_from_client), (batch, key));
                Operation::Record(LogRecord::SavedKey(key))
            }
        };
        self.operations.push_back(operation);
    }

    fn start_sync(&mut self) -> u64 {
        for key in self.copied_blobs.drain(..) {
            if let Some((_, Some(value))) = self.overlay.blobs.get(&key) {
                let (mirror, (location, stored)) =
                    (to_mirror_reference(to_blob_reference(key)), encode_blob(value.clone()));
                self.operations.push_back(Operation::Relocation(mirror, location, stored));
            }
        }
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
        if let Some(carrier) = self.find_pending_carrier(reference) {
            return self.read_message(carrier).map(|message| message.to_original());
        }
        let message = self.find_pending_message(reference).unwrap_or_else(|| {
            self.run_read(|shared| shared.read_open_message(reference)).or_else(|| self.restore_from_mirror(reference))
        });
        let message =
            message.or_else(|| self.run_read(|shared| Ok(shared.read_retained_message(reference)?.into_message())));
        Some(extract_message(message?, reference))
    }

    fn read_blob(&mut self, key: EntryKey) -> Option<Bytes> {
        self.evict_durable_batches();
        let pending = self.overlay.blobs.get(&key).map(|(_, value)| value.clone());
        pending.unwrap_or_else(|| self.recent_blobs.get(key).or_else(|| self.run_read(|shared| shared.read_blob(key))))
    }

    fn find_update(&mut self, id: MessageId) -> Option<MessageRef> {
        self.evict_durable_batches();
        let pending = self.overlay.records.get(&id).map(|(_, delivery)| delivery.clone());
        Some(pending.or_else(|| self.find_delivery(Key::Id(id)))?.get_origin())
    }

    fn get_key_horizon_micros(&mut self, first_attempt_micros: u64) -> u64 {
        self.shared.state.read().get_key_horizon_micros(first_attempt_micros)
    }

    fn get_delivered_id(&mut self, slot: Slot) -> Option<MessageId> {
        self.evict_durable_batches();
        Some(self.find_pending_delivery(slot).or_else(|| Some(self.find_delivery(Key::Slot(slot))?.reference))?.id)
    }

    fn find_by_key(&mut self, sender: MemberId, key_hash: KeyHash) -> Option<MessageRef> {
        self.evict_durable_batches();
        let durable = self.find_delivery(Key::Idempotency(sender, key_hash)).map(|delivery| delivery.get_origin());
        durable.or_else(|| self.find_pending_key(sender, key_hash))
    }

    fn find_saved_key(&mut self, key_hash: KeyHash) -> Option<SavedKey> {
        self.evict_durable_batches();
        let durable = self.run_read(|shared| find_saved_key(shared, key_hash));
        let pending = [false, true].map(|is_from_client| self.overlay.saved_keys.get(&(key_hash, is_from_client)));
        select_key(durable.into_iter().chain(pending.into_iter().flatten().map(|&(_, key)| key)))
    }

    fn predates_saved_keys(&mut self, slot: Slot) -> bool {
        self.run_read(|shared| shared.find_format_version(Key::Slot(slot))).is_some_and(|version| version < 3)
    }

    fn get_clock_micros(&mut self) -> u64 {
        self.shared.state.read().log.clock_micros
    }

    fn get_max_age_micros(&mut self) -> u64 {
        self.shared.state.read().max_age_micros
    }

    fn try_look_up(&mut self, lookup: Lookup) -> Result<Found, NotInMemory> {
        self.evict_durable_batches();
        Ok(match lookup {
            Lookup::Id(slot) => self.try_find_by_slot(slot)?.into(),
            Lookup::Key(sender, key_hash, first_position) => {
                let durable = self.shared.try_find_delivery(Key::Idempotency(sender, key_hash), first_position)?;
                durable
                    .map(|(_, delivery)| delivery.get_origin())
                    .or_else(|| self.find_pending_key(sender, key_hash))
                    .into()
            }
            Lookup::Update(origin) => self.try_find_record(origin)?.into(),
            Lookup::Message(reference) => self.try_read_message(reference)?.into(),
            Lookup::Delivery(slot) => {
                self.try_find_by_slot(slot)?.map_or(Ok(None), |reference| self.try_read_message(reference))?.into()
            }
        })
    }

    fn suspend_read_retries(&mut self) {
        debug_assert!(self.read_result.is_none(), "read retries are already suspended");
        self.read_result = Some(Ok(()));
    }

    fn resume_read_retries(&mut self) -> Result<(), String> {
        self.read_result.take().unwrap_or(Ok(())).map_err(|error| error.to_string())
    }

    fn start_lookups(&mut self, owner: LookupOwner, lookups: &[Lookup]) {
        let find_pending = |lookup| match lookup {
            Lookup::Message(origin) => self.find_pending_carrier(origin),
            Lookup::Delivery(slot) => self.find_pending_delivery(slot),
            _ => None,
        };
        self.shared.lookups.lock().push(owner, lookups.iter().map(|&lookup| (lookup, find_pending(lookup))));
        self.shared.lookups_changed.notify_one();
    }

    fn cancel_lookups(&mut self, owners: &[LookupOwner]) {
        self.shared.lookups.lock().remove(owners);
    }

    fn list_dropped_indexes(&mut self, slot: Slot) -> Vec<Range<u32>> {
        let floor = self.shared.state.read().log.pruned_floors.get_floor(slot);
        std::iter::once(0..floor).chain(self.retained_gaps.list_ranges(slot, floor).iter().cloned()).collect()
    }

    fn get_retention_floor(&mut self, slot: Slot) -> u32 {
        let pruned_floor = self.shared.state.read().log.pruned_floors.get_floor(slot);
        pruned_floor.max(self.get_gap_floor(slot))
    }

    fn get_gap_floor(&mut self, slot: Slot) -> u32 {
        let durable_floor = self.shared.state.read().log.gap_floors.get_floor(slot);
        self.list_pending_gaps(slot).map(|gap| gap.last.index() + 1).fold(durable_floor, u32::max)
    }

    fn get_last_carrier(&mut self, slot: Slot) -> Option<(Slot, Slot)> {
        let durable = self.shared.state.read().log.last_carriers.get(&slot.chain()).copied();
        let pending = self.overlay.gaps.iter().filter(|(_, gap, _)| gap.last.chain() == slot.chain());
        pending.filter_map(|&(_, gap, last_origin)| Some((gap.last, last_origin?))).chain(durable).max()
    }

    fn contains_state_entry(&mut self, update: MessageRef) -> bool {
        self.shared.current_table.read().find_entry(update).is_some_and(|entry| !entry.is_fetched)
    }

    fn mark_unrepairable(&mut self, reference: MessageRef) {
        let mut damage = self.shared.damage.lock();
        if damage.messages.contains_key(&reference) {
            damage.overdue.remove(&reference);
            damage.unrepairable.insert(reference);
        }
    }

    fn has_waiting_reader(&mut self, reference: MessageRef) -> bool {
        self.shared.damage.lock().requested.contains(&reference)
    }

    fn mark_overdue(&mut self, reference: MessageRef) {
        let mut damage = self.shared.damage.lock();
        if damage.messages.contains_key(&reference) && !damage.unrepairable.contains(&reference) {
            damage.overdue.insert(reference);
        }
    }

    fn take_damaged(&mut self) -> Vec<MessageRef> {
        std::mem::take(&mut self.shared.damage.lock().unreported).into_iter().collect()
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        self.shared.queue.lock().is_closed = true;
        self.shared.queue_changed.notify_one();
        self.shared.lookups.lock().is_closed = true;
        self.shared.lookups_changed.notify_one();
    }
}
