//! Nuhaven node driver, HTTP API and metrics.
//!
//! A node has three threads. The engine thread runs the socket, the transport and the protocol. The disk thread
//! writes and syncs the log. The calling thread serves HTTP.

pub mod config;
pub mod console;
pub mod federation;
pub mod files;
mod node;

pub use config::Config;
pub use node::{CheckReport, Hooks, check_config, run, run_with};
