//! Keeps the catch-up after a start for the clients that have not reconnected yet.

use std::time::Duration;

use nuhaven_proto::types::Now;

use super::Flusher;
use crate::index::terms::find_timestamp_micros;
use crate::record::LogRecord;
use crate::{Follower, Reader};

/// The shipped clients reconnect well within this time.
const RECONNECTION_TIME: Duration = Duration::from_secs(5);

#[derive(Default)]
pub enum Reconnection {
    #[default]
    Unstarted,
    /// With the time of the start, and the follower that stands in for those clients once a catch-up has begun.
    Waiting(Now, Option<Follower>),
    Finished,
}

impl Reconnection {
    pub fn advance_time(&mut self, now: Now) {
        match self {
            Self::Unstarted => *self = Self::Waiting(now, None),
            Self::Waiting(start, _) if now.monotonic >= start.monotonic + RECONNECTION_TIME => *self = Self::Finished,
            _ => {}
        }
    }
}

impl Flusher {
    /// A catch-up begins with the first delivery of an update from before the start. Call it before applying `records`.
    pub(super) fn detect_catch_up(&mut self, records: &[LogRecord]) {
        let Reconnection::Waiting(start, follower @ None) = &mut self.reconnection else { return };
        let is_missed = |record: &LogRecord| matches!(record, LogRecord::Delivery(.., terms) if find_timestamp_micros(terms).is_some_and(|micros| micros < start.unix_micros));
        if records.iter().any(is_missed) {
            let reader = Reader::new(self.shared.clone());
            *follower = Some(reader.register_follower(reader.get_end_cursor()));
        }
    }
}
