//! Flow control. Senders are ordered, not refused by rate.
//!
//! | Module | Job |
//! |---|---|
//! | `queue` | Fair order by reserved rate, paced at the budget |
//! | `usage` | The day of quota that each sender can borrow |
//! | `traffic` | Each sender's recent rates, for operators |
//! | `allowance` | The work that a peer's requests and frames may cause |
//! | `rate` | Buckets and timers |
//! | `share` | The fair division of a pool |

mod allowance;
mod queue;
mod rate;
mod share;
mod traffic;
mod usage;

pub use allowance::Allowances;
pub use queue::{FairQueue, Outlet, Share};
pub use rate::{Bucket, Median, Pacer, Rate, Timer};
pub use share::compute_fair_share;
pub use traffic::{Traffic, TrafficRates};
pub use usage::Usage;
