//! The time since which no saved key has expired, on the log's clock and on the wall clock.

use serde::{Deserialize, Serialize};

use crate::state::State;

/// A horizon from before a step of the wall clock refuses only the attempts of this period before it. Otherwise a clock
/// that once read a distant year would refuse every later retry.
const MAX_STEP_COVERAGE_MICROS: u64 = 24 * 3600 * 1_000_000;

/// The wall clock and the log's clock are not read at the same instant, so a smaller difference is no step.
const MIN_STEP_MICROS: u64 = 1_000_000;

/// Each costs one byte in every record of the clock while it is unused.
const MAX_STEP_COUNT: usize = 4;

/// What is recorded with each reading of the log's clock.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct WallClock {
    unix_micros: u64,
    /// The total time in which the log's clock was stopped, less all steps back of the wall clock. A clock that reads too
    /// high at a start lengthens that outage, and the step that corrects it cancels the error.
    pub downtime_micros: i64,
    /// Both clocks just before each of the last steps of the wall clock, latest first. Each dates the keys from before it.
    steps: [Option<Reading>; MAX_STEP_COUNT],
    /// The maximum of the readings that have left `steps` and were too distant from the next one to be merged into it.
    overflow: Option<Reading>,
}

impl WallClock {
    fn add_step(&mut self, reading: Reading, horizon: u64) {
        self.steps.rotate_right(1);
        let oldest = self.steps[0].replace(reading);
        let (Some(oldest), Some(next)) = (oldest, &mut self.steps[MAX_STEP_COUNT - 1]) else { return };
        if oldest.advance_to(next.clock_micros).abs_diff(next.unix_micros) <= MAX_STEP_COVERAGE_MICROS {
            *next = next.merge_earlier(oldest);
        } else {
            self.overflow = Some(self.get_overflow(horizon).map_or(oldest, |earlier| oldest.merge_earlier(earlier)));
        }
    }

    /// The overflow may stand for readings of any lower time, so it applies to every attempt. It expires once the keys that
    /// it dates are [`MAX_STEP_COVERAGE_MICROS`] below `horizon`.
    fn get_overflow(&self, horizon: u64) -> Option<Reading> {
        self.overflow.filter(|reading| horizon.saturating_sub(reading.clock_micros) <= MAX_STEP_COVERAGE_MICROS)
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Reading {
    clock_micros: u64,
    unix_micros: u64,
}

impl Reading {
    /// Returns what the wall clock would read at the later `clock_micros` without a step.
    fn advance_to(self, clock_micros: u64) -> u64 {
        self.unix_micros.saturating_add(clock_micros.saturating_sub(self.clock_micros))
    }

    /// Returns a reading that dates no key earlier than either does.
    fn merge_earlier(self, earlier: Self) -> Self {
        Self { unix_micros: self.unix_micros.max(earlier.advance_to(self.clock_micros)), ..self }
    }

    /// Counts back by the log's clock, which omits the time between processes. The result is therefore never too early.
    fn date_earlier_time(self, clock_micros: u64) -> u64 {
        self.unix_micros
            .saturating_sub(self.clock_micros.saturating_sub(clock_micros))
            .saturating_add((clock_micros > self.clock_micros).into())
    }
}

impl State {
    /// Returns the lowest [`crate::key_file::KeyEntry::saved_at_micros`] that is within the age limit.
    pub fn get_min_key_micros(&self) -> u64 {
        self.log.clock_micros.saturating_sub(self.max_age_micros)
    }

    /// See [`nuhaven_proto::storage::Storage::get_key_horizon_micros`].
    pub fn get_key_horizon_micros(&self, first_attempt_micros: u64) -> u64 {
        let (horizon, clock @ WallClock { unix_micros, steps, .. }) = (self.get_log_horizon(), self.log.wall_clock);
        if horizon == 0 {
            return 0;
        }
        let present = Reading { clock_micros: self.log.clock_micros, unix_micros };
        let earlier = steps.iter().flatten().map(|reading| reading.date_earlier_time(horizon));
        let earlier = earlier.filter(|micros| micros.saturating_sub(first_attempt_micros) <= MAX_STEP_COVERAGE_MICROS);
        let earlier = earlier.chain(clock.get_overflow(horizon).map(|reading| reading.date_earlier_time(horizon)));
        let expiry_micros = present.date_earlier_time(horizon).saturating_sub(self.get_downtime_since(horizon));
        expiry_micros.max(unix_micros.saturating_sub(self.max_age_micros)).max(earlier.max().unwrap_or(0))
    }

    /// Returns the downtime since the first key file that was written after `clock_micros`.
    fn get_downtime_since(&self, clock_micros: u64) -> u64 {
        let total_micros = self.log.wall_clock.downtime_micros;
        let file = self.log.key_files.iter().find(|file| file.last_micros >= clock_micros);
        file.map_or(0, |file| total_micros.saturating_sub(file.downtime_micros).max(0).cast_unsigned())
    }

    /// Counts the time from the last reading until `unix_micros` as downtime. A period above the age limit is not counted:
    /// it is either a corrected clock, or puts every earlier attempt below the horizon.
    pub fn add_downtime(&mut self, unix_micros: u64) {
        let clock = &mut self.log.wall_clock;
        let micros = unix_micros.saturating_sub(clock.unix_micros);
        if micros <= self.max_age_micros {
            clock.downtime_micros = clock.downtime_micros.saturating_add_unsigned(micros);
        }
    }

    /// Sets the wall clock after the log's clock has advanced by `elapsed_micros`.
    pub fn set_wall_clock(&mut self, elapsed_micros: u64, unix_micros: u64) {
        let (horizon, clock_micros, clock) = (self.get_log_horizon(), self.log.clock_micros, &mut self.log.wall_clock);
        let expected_micros = std::mem::replace(&mut clock.unix_micros, unix_micros).saturating_add(elapsed_micros);
        let step_micros = expected_micros.saturating_sub(unix_micros);
        let is_set_back = step_micros >= MIN_STEP_MICROS;
        if is_set_back {
            clock.downtime_micros = clock.downtime_micros.saturating_sub_unsigned(step_micros);
        }
        // After a long step forward, the reading before a step back would not cover the attempts from before both.
        if is_set_back || unix_micros.saturating_sub(expected_micros) > MAX_STEP_COVERAGE_MICROS {
            clock.add_step(Reading { clock_micros, unix_micros: expected_micros }, horizon);
        }
    }

    /// Returns the horizon on the log's clock, or 0 if no key has expired.
    fn get_log_horizon(&self) -> u64 {
        self.log.key_horizon_micros.max(self.get_min_key_micros())
    }
}
