//! Delivery streams.
//!
//! A stream is a cursor into the log, which advances when its client accepts more bytes. A slow client therefore loses
//! nothing, delays nobody, and holds one chunk of memory. [`DeliveryStream`] has no I/O and no clock, so the HTTP API
//! and the simulator drive the same code.

pub(crate) mod alias;
mod ancestors;
mod cache;
mod chunk;
mod delivery;
pub(crate) mod encode;
mod http;
mod progress;
mod seen;
mod seen_copies;
mod state;

pub use alias::AliasResolver;
pub(crate) use ancestors::compact_checkpoint;
pub use chunk::Format;
pub(crate) use chunk::SlotRange;
pub use delivery::{DeliveryStream, NodeView, Output, StreamError, StreamOptions};
pub(crate) use http::{HttpStream, StabilityCache, Streams};
pub use state::StateFollower;
