//! Nuhaven node driver, HTTP API and metrics.
//!
//! A node has three threads. The engine thread runs the socket, the transport and the protocol. The disk thread
//! writes and syncs the log. The calling thread serves HTTP.

mod api;
pub mod atomic_file;
pub mod config;
mod console;
mod driver;
pub mod federation;
pub mod files;
mod logger;
mod metrics;
mod node;
mod outbox;
mod roster_backup;
mod server;
mod stream;

pub use config::Config;
pub use node::{CheckReport, Hooks, check_config, run, run_until, run_with};
pub use outbox::{OperationHook, verify_outbox};
pub use server::get_send_queue_size;
