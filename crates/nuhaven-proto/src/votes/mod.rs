//! Votes on the wire.
//!
//! | Module | Job |
//! |---|---|
//! | `announcer` | Encodes this node's durable votes as frames for its subscribers |
//! | `subscriptions` | Keeps each voter's frames in sequence, and requests what is lost |
//! | `tips` | Resolves the steps of a frame to slots |
//! | `binder` | Binds a voter's indexes to message ids |
//! | `ballots`, `claims` | The votes of one pass by slot, and those that cannot be bound yet |

mod announcer;
mod ballots;
mod binder;
mod claims;
mod subscriptions;
#[cfg(test)]
mod tests;
mod tips;

pub use announcer::Announcer;
pub use ballots::BallotWord;
pub use binder::{Binder, BoundBallot, BoundVotes, Located, VersionTable};
pub use claims::Claim;
pub use subscriptions::{FrameResult, Subscriptions};
