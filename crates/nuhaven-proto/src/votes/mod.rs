//! Votes on the wire.
//!
//! | Module | Job |
//! |---|---|
//! | `announcer` | Encodes this node's durable votes as frames for its subscribers |
//! | `subscriptions` | Keeps each voter's frames in sequence, and requests what is lost |
//! | `tips` | Resolves the steps of a frame to slots |
//! | `binder` | Binds a voter's indexes to message ids, and bounds the memory of unbound votes |
//! | `vote_table`, `claims` | The votes of one pass by slot, and those that cannot be bound yet |

mod announcer;
mod binder;
mod claims;
mod subscriptions;
#[cfg(test)]
mod tests;
mod tip_group;
mod tips;
mod vote_table;

pub use announcer::Announcer;
pub use binder::{Binder, BoundBallot, BoundVotes, Located, VersionTable};
pub use claims::Claim;
pub use subscriptions::{FrameResult, Subscriptions};
pub use vote_table::BallotWord;
