//! Group sync: owns the log, and holds every output that must wait for its records.

use std::collections::VecDeque;
use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::storage::{EntryKey, Record, Recovered, Storage};

/// With more unsynced data the node takes no payloads, which bounds the memory that waits for a slow or failed disk.
const MAX_UNSYNCED_BYTES: usize = 32 << 20;
const MAX_UNSYNCED_BATCHES: usize = 1024;
/// Messages that no output waits for are synced at this size.
const MAX_BATCH_BYTES: usize = 2 << 20;

/// A value that only this module can construct: every record that was appended before it is on disk.
pub struct Durable<T>(T);

impl<T> Durable<T> {
    pub fn into_inner(self) -> T {
        self.0
    }

    /// Moves a part of the value out.
    pub fn take_part<P>(&mut self, take: fn(&mut T) -> Option<P>) -> Option<Durable<P>> {
        take(&mut self.0).map(Durable)
    }

    #[cfg(test)]
    pub fn assume(value: T) -> Self {
        Self(value)
    }
}

#[derive(Default)]
struct Batch<T> {
    number: u64,
    started_at: Duration,
    message_bytes: usize,
    outputs: T,
}

/// `T` collects the outputs of one batch.
pub struct Durability<T> {
    log: Log,
    outputs: T,
    in_flight: VecDeque<Batch<T>>,
    in_flight_bytes: usize,
    last_durable: u64,
    min_sync_time: Option<Duration>,
}

/// The owners of the log's entries and blobs. The numbers are stored.
#[derive(Clone, Copy)]
pub enum EntryKind {
    Sender = 0,
    /// An update in the outbox. Its blob is the payload.
    Update = 1,
    /// This node's promise to one member.
    Promise = 2,
    /// The id and the original of a delivered own carrier whose update is not stable. Its number is the carrier's `seq`.
    Carrier = 3,
    /// The updates below the gaps of one chain that had a record.
    DeliveredRanges = 4,
    /// The wall clock less the log's clock, at the last gap in this member's own history.
    GapClock = 5,
    /// The node's note that an own CAP revision may still need a cancellation.
    UncheckedRevision = 8,
    /// The node's summary of an own CAP revision. Its number is the `origin_seq`.
    Revision = 6,
    /// Shows that this member has deleted an update, and until when another data directory may have.
    DeletionHorizon = 7,
}

impl EntryKind {
    pub fn to_key(self, number: u64) -> EntryKey {
        EntryKey { kind: self as u8, number }
    }

    /// Yields the number and the value of each recovered entry of this kind, in ascending order.
    pub fn decode_entries<T: DeserializeOwned>(self, recovered: &Recovered) -> impl Iterator<Item = (u64, T)> {
        recovered.entries.range(self.to_key(0)..=self.to_key(u64::MAX)).map(|(key, value)| {
            (key.number, postcard::from_bytes(value).expect("the log returns only intact entries of its own format"))
        })
    }
}

/// The write side of the log.
pub struct Log {
    pub storage: Box<dyn Storage>,
    open_batch: u64,
    message_bytes: usize,
    is_sync_requested: bool,
}

impl Log {
    pub fn append(&mut self, record: Record<'_>) {
        self.message_bytes += match record {
            Record::Message(message) | Record::Repair(message) => message.bytes().len(),
            Record::Blob(_, Some(value)) => value.len(),
            _ => 0,
        };
        self.is_sync_requested |= self.message_bytes >= MAX_BATCH_BYTES;
        crate::stage_log::log_stages(&record);
        self.storage.append(record);
    }

    /// Returns the batch that makes the entry durable.
    pub fn set_entry(&mut self, key: EntryKey, value: &impl Serialize) -> u64 {
        self.append(Record::Entry(key, Some(&postcard::to_allocvec(value).expect("every length is known"))));
        self.request_sync()
    }

    /// Returns the number of the batch that makes all records so far durable.
    pub fn request_sync(&mut self) -> u64 {
        self.is_sync_requested = true;
        self.open_batch
    }
}

impl<T: Default> Durability<T> {
    pub fn new(storage: Box<dyn Storage>) -> Self {
        let log = Log { storage, open_batch: 1, message_bytes: 0, is_sync_requested: false };
        Self {
            log,
            outputs: T::default(),
            in_flight: VecDeque::new(),
            in_flight_bytes: 0,
            last_durable: 0,
            min_sync_time: None,
        }
    }

    /// Wraps a value that derives only from what the log held at start-up.
    pub fn certify_recovered<P>(&self, value: P) -> Durable<P> {
        assert!(self.log.open_batch == 1 && !self.log.is_sync_requested, "the log has changed since start-up");
        Durable(value)
    }

    pub fn log(&mut self) -> &mut Log {
        &mut self.log
    }

    /// Requests a sync, and returns the outputs that wait for it.
    pub fn hold_outputs(&mut self) -> &mut T {
        self.log.request_sync();
        &mut self.outputs
    }

    pub fn iter_held_outputs(&self) -> impl Iterator<Item = &T> {
        self.in_flight.iter().map(|batch| &batch.outputs).chain([&self.outputs])
    }

    pub fn is_sync_requested(&self) -> bool {
        self.log.is_sync_requested
    }

    pub fn start_requested_sync(&mut self, now: Duration) {
        if std::mem::take(&mut self.log.is_sync_requested) {
            let (number, message_bytes) = (self.log.storage.start_sync(), std::mem::take(&mut self.log.message_bytes));
            self.log.open_batch = number + 1;
            self.in_flight_bytes += message_bytes;
            self.in_flight.push_back(Batch {
                number,
                started_at: now,
                message_bytes,
                outputs: std::mem::take(&mut self.outputs),
            });
        }
    }

    pub fn handle_durable(&mut self, batch: u64) {
        self.last_durable = self.last_durable.max(batch);
    }

    pub fn last_durable(&self) -> u64 {
        self.last_durable
    }

    pub fn poll_durable(&mut self, now: Duration) -> Option<Durable<T>> {
        let batch = self.in_flight.pop_front_if(|batch| batch.number <= self.last_durable)?;
        self.in_flight_bytes -= batch.message_bytes;
        self.min_sync_time = Some((now - batch.started_at).min(self.min_sync_time.unwrap_or(Duration::MAX)));
        Some(Durable(batch.outputs))
    }

    pub fn min_sync_time(&self) -> Duration {
        self.min_sync_time.unwrap_or_default()
    }

    /// Returns how long the oldest unfinished sync has taken.
    pub fn get_sync_delay(&self, now: Duration) -> Duration {
        let oldest = self.in_flight.iter().find(|batch| batch.number > self.last_durable);
        oldest.map_or(Duration::ZERO, |batch| now - batch.started_at)
    }

    /// True while the disk has failed or is seconds behind.
    pub fn is_backlogged(&self) -> bool {
        self.in_flight.len() > MAX_UNSYNCED_BATCHES || self.get_unsynced_bytes() > MAX_UNSYNCED_BYTES
    }

    /// True while writes that can be postponed must wait, so that they do not cause [`Self::is_backlogged`].
    pub fn is_congested(&self) -> bool {
        self.is_backlogged() || self.get_unsynced_bytes() > MAX_UNSYNCED_BYTES / 2
    }

    fn get_unsynced_bytes(&self) -> usize {
        self.in_flight_bytes + self.log.message_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::message::{Content, Draft};
    use crate::test_support::{NullStorage, create_key, create_slot};

    #[test]
    fn input_stops_when_32_mib_wait_for_the_disk() {
        let content = Content { payload: vec![0; 64 << 10].into(), ..Content::default() };
        let message = Draft { slot: create_slot(0, 1, 0), content, ..Draft::default() }.sign(&create_key(0)).unwrap();
        let mut durability = Durability::<()>::new(Box::<NullStorage>::default());
        for expected in [(false, false), (true, false), (true, true)] {
            (0..200).for_each(|_| durability.log().append(Record::Message(&message)));
            assert_eq!((durability.is_congested(), durability.is_backlogged()), expected);
            durability.start_requested_sync(Duration::ZERO);
            assert_eq!((durability.is_congested(), durability.is_backlogged()), expected);
        }
        for (batch, expected) in [(1, (true, false)), (2, (false, false))] {
            durability.handle_durable(batch);
            assert!(
                durability.poll_durable(Duration::ZERO).is_some() && durability.poll_durable(Duration::ZERO).is_none()
            );
            assert_eq!((durability.is_congested(), durability.is_backlogged()), expected);
        }
    }
}
