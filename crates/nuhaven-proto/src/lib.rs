//! Nuhaven protocol state machines, free of I/O.
//!
//! The daemon and the simulator drive the same [`engine::Engine`]. Time, randomness, storage and signature
//! verification are inputs.

pub mod engine;
pub mod frontier;
pub mod keys;
pub mod message;
pub mod params;
pub mod prefetch;
pub mod roster;
pub mod sample;
pub mod storage;
pub mod topology;
pub mod types;
pub mod verify;
pub mod wire;
