//! Reads whose callers cannot report a read error. A failed read shows neither damage nor absence, so they wait.

use std::time::Duration;

use nuhaven_proto::message::Header;
use nuhaven_proto::types::MessageRef;

use crate::StoreError;
use crate::record::Location;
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
            *result = self.reload_unless_outage(request.1, || self.load_messages(&[request], with_payload).pop()?)?;
        }
        Ok(results)
    }

    /// Repeats a `load` of `location` that has returned `None`, but fails while the whole log is unreadable.
    pub fn reload_unless_outage<T>(
        &self,
        location: Location,
        load: impl FnOnce() -> Option<T>,
    ) -> Result<Option<T>, StoreError> {
        // An outage can end before the first check, or start after it.
        self.check_file_readable(location.offset)?;
        load().map_or_else(|| self.check_file_readable(location.offset).map(|()| None), |loaded| Ok(Some(loaded)))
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
