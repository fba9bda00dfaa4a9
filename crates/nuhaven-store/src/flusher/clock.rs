//! The log's clock: the total time for which the store has been open, in microseconds.
//!
//! Retention measures ages on it, so a wrong wall clock changes an age by at most one maintenance interval.

use std::time::Duration;

use super::{Flusher, Now};
use crate::StoreError;
use crate::record::LogRecord;
use crate::state::State;
use crate::writer::Operation;

/// A longer interval between maintenance passes is a suspension of the process, or a step of the monotonic clock.
const MAX_STEP: Duration = Duration::from_mins(1);
/// An idle store writes its clock at doubling intervals, and at least this many times per `max_age`. A restart loses the
/// time since the last write, which moves the key horizon of a gap as a corrected clock does.
const WRITES_PER_MAX_AGE: u32 = 1024;
const MIN_WRITE_INTERVAL: Duration = Duration::from_secs(5);

pub struct Clock {
    /// The last durable reading.
    pub written_micros: u64,
    /// The last reading that was written together with other records, or else that of the start.
    pub active_micros: u64,
    /// Whether a reading of the wall clock is not durable yet.
    pub has_unwritten_reading: bool,
    /// The monotonic time of the last [`Flusher::advance_clock`].
    pub advanced_at: Option<Duration>,
}

impl Clock {
    /// Returns a record of the clock if it has been read. The caller must write it.
    pub fn take_unwritten(&mut self, state: &State) -> Option<LogRecord> {
        (self.written_micros, self.active_micros) = (state.log.clock_micros, state.log.clock_micros);
        std::mem::take(&mut self.has_unwritten_reading)
            .then_some(LogRecord::Clock(self.written_micros, state.log.wall_clock))
    }
}

impl Flusher {
    /// Adds the time since the last call to the log's clock. A key is dated by the reading that precedes its flush, and
    /// expires early if that is stale.
    pub fn advance_clock(&mut self, now: Now) {
        self.reconnection.advance_time(now);
        self.clock.has_unwritten_reading = true;
        let elapsed = self.clock.advanced_at.replace(now.monotonic).map(|last| now.monotonic.saturating_sub(last));
        let step_micros = elapsed.unwrap_or_default().min(MAX_STEP).as_micros() as u64;
        let mut state = self.shared.state.write();
        self.recent_entries.advance_time(now.monotonic, state.positions().end);
        if elapsed.is_none_or(|elapsed| elapsed > MAX_STEP) {
            state.add_downtime(now.unix_micros.saturating_sub(step_micros));
        }
        state.advance_clock(step_micros, now.unix_micros);
    }

    pub(super) fn write_clock_if_due(&mut self) -> Result<(), StoreError> {
        let state = self.shared.state.read();
        let micros = state.log.clock_micros;
        let has_entries = !state.positions().is_empty();
        drop(state);
        let idle_time = Duration::from_micros(self.clock.written_micros - self.clock.active_micros);
        let write_interval = MIN_WRITE_INTERVAL.max(idle_time.min(self.config.max_age / WRITES_PER_MAX_AGE));
        let is_due = has_entries && Duration::from_micros(micros - self.clock.written_micros) > write_interval;
        if is_due { self.write_clock() } else { Ok(()) }
    }

    pub(super) fn write_clock(&mut self) -> Result<(), StoreError> {
        self.clock.has_unwritten_reading = true;
        let active_micros = self.clock.active_micros;
        let record = self.clock.take_unwritten(&self.shared.state.read());
        self.sync_operations(Vec::from_iter(record.map(Operation::Record)))?;
        self.clock.active_micros = active_micros;
        Ok(())
    }
}
