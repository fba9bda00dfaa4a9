//! Checks what clients sent and received against Nuhaven's promises.
//!
//! The inputs are a [`Schedule`], which says what was done to the network, and a [`History`], which says what clients
//! observed. [`Limits`] derives from the schedule alone which promises apply to which sender. [`check_history`] then
//! applies the rules. It knows no engine state, and no rule has an exception for a result.

mod history;
mod limits;
mod reachability;
mod record;
mod rules;
mod schedule;
mod state;
#[cfg(test)]
mod tests;
mod violations;

use std::time::Duration;

pub use history::*;
pub use limits::{Limits, Period, STALL_TIMEOUT, SenderLimits};
pub use reachability::{Outage, Reachability};
pub use record::{RecordParser, read_record};
pub use rules::{Recovery, Verdict, check_history};
pub use schedule::{Event, Roster, Schedule, Update, get_quorum};
pub use state::{SubjectUpdate, find_state_prefix};
pub use violations::{Promise, Violation, Violations};

/// Time within which a reachable node must deliver what another honest node has delivered.
pub const TOTALITY_LIMIT: Duration = Duration::from_secs(5);
/// Time within which 99% of the deliveries must follow their request.
pub const LATENCY_LIMIT: Duration = Duration::from_secs(2);
/// A range becomes a gap when no reachable member has served it for this time.
pub const GAP_DEADLINE: Duration = Duration::from_secs(5);
/// The time of something that did not happen.
pub const NEVER: Duration = Duration::MAX;
