//! Reads whose callers cannot report a read error. A failed read shows neither damage nor absence, so they wait.

use std::{collections::BTreeMap, time::Duration};

use nuhaven_proto::message::Header;
use nuhaven_proto::types::{MessageRef, Slot};

use crate::StoreError;
use crate::index::terms::find_timestamp_micros;
use crate::record::{Location, LogRecord, decode_records};
use crate::shared::{Loaded, MAX_READ_MESSAGE_COUNT, Shared};
use crate::state::Segment;

const READ_RETRY_INTERVAL: Duration = Duration::from_millis(500);

impl Shared {
    /// Repeats `read` while the disk fails it, so that a read error blocks the engine as a hanging read does. The engine
    /// takes `None` for "not found", so any other error stops the store before its consequences become durable.
    pub fn retry_read<T>(&self, mut read: impl FnMut() -> Result<Option<T>, StoreError>) -> Option<T> {
        loop {
            match read() {
                Err(error @ StoreError::Unreadable { .. }) if self.wait_for_retry() => {
                    tracing::warn!(%error, "the engine waits for a failed read");
                }
                result => return self.stop_on_error(result),
            }
        }
    }

    pub fn cancel_read_retries(&self) {
        *self.are_retries_cancelled.lock() = true;
        self.retries_cancelled.notify_all();
    }

    /// Like [`Self::load_messages`], but fails while the whole log is unreadable. A single bad sector or file may
    /// never recover, so nothing waits for it.
    pub fn load_messages_unless_outage(
        &self,
        requests: &[(MessageRef, Location)],
        with_payload: bool,
    ) -> Result<Vec<Option<Loaded>>, StoreError> {
        let mut results = self.load_messages(requests, with_payload);
        for (&request, result) in requests.iter().zip(&mut results).filter(|(_, result)| result.is_none()) {
            // An outage can end before the first check, or start after it.
            self.check_file_readable(request.1.offset)?;
            *result = self.load_messages(&[request], with_payload).pop().flatten();
            if result.is_none() {
                self.check_file_readable(request.1.offset)?;
            }
        }
        Ok(results)
    }

    /// Returns the headers that [`Self::load_messages_unless_outage`] finds.
    pub fn load_headers(&self, requests: &[(MessageRef, Location)]) -> Result<Vec<Header>, StoreError> {
        let mut headers = Vec::new();
        for requests in requests.chunks(MAX_READ_MESSAGE_COUNT) {
            let loaded = self.load_messages_unless_outage(requests, false)?;
            headers.extend(loaded.iter().flatten().map(|loaded| loaded.header().to_detached()));
        }
        Ok(headers)
    }

    /// Returns `None` if every block of `segment` is damaged or unreadable, but fails while the whole log is.
    pub fn read_format_version_unless_outage(&self, segment: &Segment) -> Result<Option<u8>, StoreError> {
        // An outage can end before the first check.
        for _ in 0..2 {
            match self.open_blocks(segment.file(), 0..segment.size).find_version() {
                Err(StoreError::Unreadable { .. }) => self.check_file_readable(segment.offset)?,
                result => return Ok(result.ok()),
            }
        }
        Ok(None)
    }

    /// Returns the timestamps of the deliveries in `segment`, as far as its delivery records are readable. Those are
    /// stored twice, unlike the headers. Fails while the whole log is unreadable.
    pub fn scan_timestamps(&self, segment: &Segment) -> Result<BTreeMap<Slot, u64>, StoreError> {
        let (mut timestamps, mut reader) = (BTreeMap::new(), self.open_blocks(segment.file(), 0..segment.size));
        // A search for a block in an unreadable file would try every sector.
        if self.read_either_end(segment).is_ok() && reader.read_block().is_ok() {
            while let Ok(Some(block)) = reader.read_block() {
                for record in decode_records(block.version(), &block.metadata).into_iter().flatten() {
                    if let LogRecord::Delivery(delivery, _, terms) = record {
                        timestamps
                            .extend(find_timestamp_micros(&terms).map(|micros| (delivery.reference.slot, micros)));
                    }
                }
            }
        }
        self.check_file_readable(segment.offset).map(|()| timestamps)
    }

    /// Fails if the first and last sectors of the segment of `log_offset`, and of the newest other one, are unreadable.
    fn check_file_readable(&self, log_offset: u64) -> Result<(), StoreError> {
        let Some(segment) = self.state.read().find_segment(log_offset) else { return Ok(()) };
        let other = self.state.read().log.segments.iter().rfind(|other| other.offset != segment.offset).copied();
        match self
            .read_either_end(&segment)
            .or_else(|error| other.map_or(Err(error), |other| self.read_either_end(&other)))
        {
            Err(error @ StoreError::Unreadable { .. }) => Err(error),
            _ => Ok(()),
        }
    }

    fn read_either_end(&self, segment: &Segment) -> Result<(), StoreError> {
        let read_byte = |offset| {
            let result = self.file_system.read_range(segment.file(), offset..offset + 1);
            result.map(drop).map_err(|error| StoreError::from_read(segment.file(), offset, error))
        };
        read_byte(segment.size - 1).or_else(|_| read_byte(0))
    }

    /// Returns false if the retries are cancelled or the store has failed.
    fn wait_for_retry(&self) -> bool {
        let mut is_cancelled = self.are_retries_cancelled.lock();
        self.retries_cancelled.wait_while_for(&mut is_cancelled, |is_cancelled| !*is_cancelled, READ_RETRY_INTERVAL);
        !*is_cancelled && self.failure.get().is_none()
    }
}
