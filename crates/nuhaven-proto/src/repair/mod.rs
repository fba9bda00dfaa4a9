//! Obtains what pushes and frames have not brought, and serves the same to others.
//!
//! | Module | Job |
//! |---|---|
//! | `requester` | Pulls messages, for live repair and for catch-up |
//! | `responder` | Serves pulls in fair order |
//! | `queries` | Asks for explicit ids in stalled chains, and finds pruned history |
//! | `gap_timer` | When the search for pruned history ends |

mod gap_timer;
mod queries;
mod requester;
mod responder;

pub use gap_timer::GAP_TIMEOUT;
pub use queries::{Queries, QueryInput};
pub use requester::Requester;
pub use responder::Responder;
