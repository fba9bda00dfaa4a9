//! Start-up and shutdown.

use std::net::TcpListener;
use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result};
use nuhaven_net::{Endpoint, Socket, UdpSocket};
use nuhaven_proto::engine::{Engine, Protocol, Setup};
use nuhaven_proto::roster::RosterHistory;
use nuhaven_proto::verify::BatchVerifier;
use nuhaven_store::{DiskFileSystem, FileSystem};
use tokio::signal::unix::{SignalKind, signal};

use crate::alerts::{Alerts, Follower};
use crate::api::{self, Tokens};
use crate::config::Config;
use crate::config_check::IMPLICIT_TOKENS_WARNING;
use crate::current_state::StateService;
use crate::disk_space::{DiskMonitor, SizeLimit};
use crate::driver::{self, Clock};
use crate::files::{check_token_marker, claim_data_directory, read_key, read_roster, write_token_marker};
use crate::incomplete_senders::report_incomplete_senders;
use crate::legacy_outbox::{Import, LogState};
use crate::logger::{flush_logger, install_logger};
use crate::reload::Reloader;
use crate::roster_backup::RosterBackup;
use crate::server::{self, Server};

/// Every file operation may hang, so the roster backup, the disk monitor, the current state and a reload have one more thread each, and work
/// that needs no file has another. All but the first start on demand.
const MAX_REPLAY_THREADS: usize = driver::LOG_READ_THREAD_COUNT + 5;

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

/// Installs the configured logger and runs a node until SIGTERM or SIGINT. SIGHUP reloads the tokens and the
/// certificate. Must be called outside a tokio runtime.
pub fn run(config: &Config) -> Result<()> {
    run_with(config, Hooks::default())
}

/// [`run`] with substitutions.
pub fn run_with(config: &Config, hooks: Hooks) -> Result<()> {
    install_logger(&config.log)?;
    let result = run_until_signal(config, hooks);
    flush_logger();
    result
}

fn run_until_signal(config: &Config, hooks: Hooks) -> Result<()> {
    let directory = &config.data_directory;
    let file_system =
        DiskFileSystem::open(directory).with_context(|| format!("cannot open data_directory {directory:?}"))?;
    run_until(config, hooks, file_system.with_direct_writes(config.direct_writes)?, async {
        let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
        tokio::select! {
            _ = terminate.recv() => Ok(()),
            _ = interrupt.recv() => Ok(()),
        }
    })
}

/// Runs a node on `file_system` until `stop` completes, and returns when its log is flushed.
pub fn run_until(
    config: &Config,
    hooks: Hooks,
    file_system: impl FileSystem,
    stop: impl Future<Output = Result<()>>,
) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .thread_name("replay")
        .max_blocking_threads(MAX_REPLAY_THREADS)
        .thread_keep_alive(Duration::MAX)
        .build()?;
    // Opening the log can take long, and the signal's default action ends the process.
    let hangup = runtime.block_on(async { signal(SignalKind::hangup()) })?;
    config.validate()?;
    let stated_config = config.clone();
    let size_limit = SizeLimit::measure(config)?;
    let config = &apply_size_limit(config.clone(), &size_limit);
    let key = read_key(&config.key_file)?;
    let configured_roster = read_roster(&config.roster_file)?;
    check_token_marker(config)?;
    if config.api.has_implicit_tokens {
        tracing::warn!("{IMPLICIT_TOKENS_WARNING}");
    }
    let tokens = Arc::new(Tokens::load(&config.api.tokens)?);
    let describe_bind_error = |name, address| format!("cannot bind {name} {address}; free the port or choose another");
    let socket = match (hooks.socket, config.network.listen) {
        (Some(socket), _) => socket,
        (None, address) => Box::new(UdpSocket::bind(address).context(describe_bind_error("network.listen", address))?),
    };
    let listener = match (hooks.api_listener, config.api.listen) {
        (Some(listener), _) => listener,
        (None, address) => TcpListener::bind(address).context(describe_bind_error("api.listen", address))?,
    };
    let (peer_address, api_address) = (socket.local_address(), listener.local_addr()?);
    let server = Server::new(listener, &config.api)?;

    let describe_log_error = || format!("cannot open the log in {:?}", config.data_directory);
    let log = nuhaven_store::recover_log(file_system, config.to_store_config()).with_context(describe_log_error)?;
    let roster_backup = RosterBackup::new(&config.data_directory);
    let rosters = RosterHistory::new(roster_backup.select_latest(configured_roster.clone())?, &log.recovered.rosters)
        .with_context(|| format!("roster_file {:?} is refused", config.roster_file))?;
    let (writer, flusher, reader, recovered) = log.start(Some(&rosters)).with_context(describe_log_error)?;
    write_token_marker(config)?;
    let disk = DiskMonitor::new(config)?;
    let roster = rosters.current().roster().clone();
    let clock = Clock::new(hooks.clock_offset_ms);
    let log_state = LogState::new(&recovered);
    let alerts = Alerts::new(&recovered);
    let setup = Setup {
        settings: config.to_settings(),
        key: key.clone(),
        rosters,
        recovered,
        storage: Box::new(writer),
        verifier: Box::new(BatchVerifier::new(rand::random())),
        seed: rand::random(),
    };
    let mut engine = Engine::new(clock.now(), setup)?;
    claim_data_directory(&config.data_directory, engine.member_id())?;
    if let Err(error) = size_limit.write_marker(&config.data_directory) {
        // A node with a full disk still serves reads.
        tracing::warn!("cannot record the size limit: {error:#}");
    }
    let import = Import::start(&config.data_directory, log_state, &mut engine)?;
    let member_id = engine.member_id();
    let state_service = StateService::new(&reader, &mut engine, clock);
    let state = state_service.state.clone();
    let endpoint = Endpoint::new(socket, &key, member_id, roster.clone(), config.to_transport_config())?;
    // `spawn_blocking` panics if the pool has no thread and the system refuses a new one.
    runtime.spawn_blocking(|| ());
    let (handle, threads) = driver::start((hooks.wrap_engine)(engine), endpoint, flusher, reader.clone(), clock)?;
    let name = &roster.members[member_id.index()].name;
    let max_size_mib = config.retention.max_size_mib;
    tracing::info!(name, %peer_address, %api_address, roster_version = roster.version, max_size_mib, "node started");

    if runtime.block_on(api::wait_until_durable(&handle, import.batch)).is_ok()
        && let Err(error) = import.remove_directory()
    {
        handle.report_storage_failure(format!("cannot remove the imported outbox directory: {error}"));
    }
    runtime.spawn(roster_backup.write_changes(handle.clone(), configured_roster));
    runtime.spawn(state_service.run_jobs(handle.clone()));
    let follower = Follower {
        alerts: alerts.clone(),
        member_id,
        handle: handle.clone(),
        reader: reader.clone(),
        state: state.clone(),
    };
    runtime.spawn(follower.follow_log());
    runtime.spawn(report_incomplete_senders(state.clone(), handle.clone()));
    runtime.spawn(disk.clone().report_space(handle.clone()));
    let reloader = Reloader {
        config: stated_config,
        tokens: tokens.clone(),
        server: server.control().clone(),
        handle: handle.clone(),
    };
    runtime.spawn(reloader.handle_signals(hangup));
    let router = api::create_router(
        member_id,
        handle.clone(),
        (reader.clone(), state.clone(), alerts),
        clock,
        tokens,
        disk,
        &server,
    );
    let end_waits = async || drop(handle.call(|event_loop| event_loop.limit_publish_timeouts(Duration::ZERO)).await);
    let serve = server.serve(router, end_waits, async {
        tokio::select! {
            result = stop => result?,
            () = handle.wait_for_exit() => {}
        }
        reader.cancel_read_retries();
        let _ = handle.call(|event_loop| event_loop.limit_publish_timeouts(server::CLOSE_TIMEOUT / 2)).await;
        Ok(())
    });
    // This thread runs every request, so a hanging disk must not block it.
    let result = nuhaven_store::run_without_files(|| runtime.block_on(serve));
    reader.cancel_read_retries();
    drop(runtime);
    threads.stop()?;
    if handle.get_storage_error().is_none()
        && let Err(error) = state.sync_files()
    {
        tracing::warn!(%error, "cannot sync the current state; the next start reads its last records again");
    }
    tracing::info!("node stopped");
    result
}

fn apply_size_limit(mut config: Config, size_limit: &SizeLimit) -> Config {
    size_limit.warning.iter().for_each(|warning| tracing::warn!("{warning}"));
    config.retention.max_size_mib = size_limit.max_size_mib;
    config
}
