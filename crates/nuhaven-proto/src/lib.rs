//! Nuhaven protocol state machines, free of I/O.
//!
//! The daemon and the simulator drive the same [`engine::Engine`]. Time, randomness, storage and signature
//! verification are inputs. The engine only routes between the private components; its documentation lists them.

mod appended_field;
mod arrival;
mod broadcast;
mod carried_updates;
pub mod config;
mod cpu_features;
pub mod current_state;
mod delivered_ranges;
mod durability;
pub mod engine;
mod fence;
mod flow;
pub mod frontier;
mod history;
pub mod hop_delay;
pub mod keys;
mod member_table;
pub mod message;
mod mix;
pub mod params;
mod payloads;
pub mod prefetch;
mod publisher;
mod receipts;
pub mod recorded;
mod relay;
mod repair;
pub mod roster;
pub mod sample;
mod stability;
mod stage_log;
pub mod storage;
mod sync;
mod tag;
#[cfg(test)]
mod test_support;
pub mod timeouts;
pub mod types;
pub mod verify;
pub mod version;
mod votes;
pub mod wire;

pub use relay::{code, pause, topology, unit};

pub use config::MAX_OUTBOX_MESSAGES;
