//! Obtains what pushes and frames have not brought, and serves the same to others.
//!
//! | Module | Job |
//! |---|---|
//! | `requester` | Pulls messages, for live repair and for catch-up |
//! | `window`, `sources` | The bytes that pulls may have in flight, and the requests that are |
//! | `push_wait` | How long a pull waits for a push that has partly arrived |
//! | `responder` | Serves pulls in fair order |
//! | `queries` | Asks for explicit ids in stalled chains, and finds pruned history |
//! | `discovery` | Asks for the chains that this node has missed entirely |
//! | `deferred` | Holds other members' queries while the disk is read |
//! | `search` | Finds the holders of pruned history, and decides what may become a gap |
//! | `damage` | Tracks the delivered messages that need a repair |

mod damage;
mod deferred;
mod discovery;
mod push_wait;
mod queries;
mod requester;
mod responder;
mod search;
mod sources;
mod window;

pub use damage::DamagedMessages;
pub use deferred::DeferredQueries;
pub use discovery::ChainDiscovery;
pub use queries::{Queries, QueryInput};
pub use requester::{PullLimits, PullPlan, Requester, compute_byte_limit};
pub use responder::{Extent, Responder};
pub use search::Searches;
