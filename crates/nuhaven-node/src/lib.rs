//! Nuhaven node driver, HTTP API and metrics.
//!
//! A node has three threads. The engine thread runs the socket, the transport and the protocol. The disk thread
//! writes and syncs the log. The calling thread serves HTTP.

mod alerts;
pub mod allocator;
mod api;
pub mod atomic_file;
pub mod config;
mod config_check;
mod console;
mod current_state;
mod disk_space;
mod driver;
pub mod federation;
pub mod files;
mod incomplete_senders;
mod legacy_outbox;
mod logger;
mod metrics;
mod node;
pub mod publishing;
mod reload;
mod roster_backup;
mod server;
pub mod stream;

pub use config::Config;
pub use config_check::{CheckReport, check_config};
pub use legacy_outbox::verify_outbox;
pub use logger::install_logger;
pub use node::{Hooks, run, run_until, run_with};
pub use server::get_send_queue_size;
