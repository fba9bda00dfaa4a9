//! Votes on the wire.
//!
//! | Module | Job |
//! |---|---|
//! | `announcement` | The votes in one chain |
//! | `announcer` | Encodes this node's durable votes as frames for its subscribers |
//! | `observer_feed` | Passes this node's delivery reports on to observers, at a bounded rate |
//! | `subscriptions` | Keeps each voter's frames in sequence, and requests what is lost |
//! | `tips`, `tip_table` | Resolves the steps of a frame to slots |
//! | `binder` | Binds a voter's indexes to message ids, and bounds the memory of unbound votes |
//! | `vote_table`, `claims` | The votes of one pass by slot, and those that cannot be bound yet |
//! | `dropped_votes` | The voters whose claims in a chain have exceeded their limit |
//! | `step_cache`, `ballot` | Finds a step in the vote table; carries bound votes to the tallies |

mod announcement;
mod announcer;
mod ballot;
mod binder;
mod claims;
mod dropped_votes;
mod observer_feed;
mod step_cache;
mod subscriptions;
#[cfg(test)]
mod tests;
mod tip_table;
mod tips;
mod vote_table;

pub use announcement::{Announcement, Branch, Ends};
pub use announcer::Announcer;
pub use ballot::Ballot;
pub use binder::{Binder, BoundBallot, BoundVotes, Located, VersionTable};
pub use claims::Claim;
pub use observer_feed::ObserverFeed;
pub use subscriptions::{FrameResult, Subscriptions};
