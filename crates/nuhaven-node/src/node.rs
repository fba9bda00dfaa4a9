//! Start-up and shutdown.

use anyhow::Result;
use nuhaven_net::Socket;
use nuhaven_proto::engine::{Engine, Protocol};
use serde::Serialize;

use crate::Config;

/// What a test driver may substitute.
pub struct Hooks {
    /// Used instead of binding `network.listen`.
    pub socket: Option<Box<dyn Socket>>,
    /// Used instead of binding `api.listen`.
    pub api_listener: Option<std::net::TcpListener>,
    pub wrap_engine: Box<dyn FnOnce(Engine) -> Box<dyn Protocol>>,
    /// Added to the wall clock.
    pub clock_offset_ms: i64,
}

impl Default for Hooks {
    fn default() -> Self {
        Self { socket: None, api_listener: None, wrap_engine: Box::new(|engine| Box::new(engine)), clock_offset_ms: 0 }
    }
}

/// What [`check_config`] found in the roster file.
#[derive(Clone, Debug, Serialize)]
pub struct CheckReport {
    pub roster_version: u16,
    pub member_count: usize,
    /// `None` if the roster file does not list this node's key. The node then starts only if its log holds one that does.
    pub name: Option<String>,
}

/// Reads and verifies every file that `config` names. Binds no socket and does not open the data directory.
pub fn check_config(_config: &Config) -> Result<CheckReport> {
    unimplemented!()
}

/// Installs the configured logger and runs a node until SIGTERM or SIGINT. Must be called outside a tokio runtime.
pub fn run(config: &Config) -> Result<()> {
    run_with(config, Hooks::default())
}

/// [`run`] with substitutions.
pub fn run_with(_config: &Config, _hooks: Hooks) -> Result<()> {
    unimplemented!()
}
