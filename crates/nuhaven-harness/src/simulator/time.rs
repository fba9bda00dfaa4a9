//! Virtual time.

use std::time::Duration;

/// Nanoseconds since the start of the simulation. `Nanos::MAX` means never.
pub type Nanos = u64;

pub const MILLISECOND: Nanos = 1_000_000;
pub const SECOND: Nanos = 1000 * MILLISECOND;
/// The wall clock at the start of the simulation.
const START_UNIX_MICROS: u64 = 1_800_000_000_000_000;

pub fn to_nanos(duration: Duration) -> Nanos {
    duration.as_nanos().try_into().unwrap_or(Nanos::MAX)
}

pub fn to_unix_micros(time: Nanos) -> u64 {
    START_UNIX_MICROS + time / 1000
}
