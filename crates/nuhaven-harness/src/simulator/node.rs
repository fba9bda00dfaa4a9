//! One simulated host: its hardware, its client and the life cycle of its process.

use std::sync::Arc;
use std::time::Duration;

use nuhaven_net::Endpoint;
use nuhaven_proto::engine::{Engine, Protocol, Settings, Setup};
use nuhaven_proto::keys::NodeKey;
use nuhaven_proto::roster::{RosterHistory, SignedRoster};
use nuhaven_proto::types::{MemberId, Now};
use nuhaven_store::{Config, MemoryFileSystem};
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::client::Client;
use super::clone::SuspendedInstance;
use super::cost::WorkMeter;
use super::cpu::Cpu;
use super::disk::{Disk, DiskSpeed, SharedMonitor};
use super::environment::Environment;
use super::event_loop::LoopState;
use super::interface::Interface;
use super::monitor::Monitor;
use super::state::StateService;
use super::time::{Nanos, to_unix_micros};
use super::verifier::MeteredVerifier;
use crate::adversary::{AttackCounters, wrap_engine};
use crate::checker::{Promise, Violations};
use crate::report::CounterMap;
use crate::scenario::derive_seed;

/// A crash interrupts a write after fewer than this many file system operations.
const MAX_OPERATIONS_BEFORE_CRASH: u64 = 8;
/// As in `run`, a node is configured with this percentage of its uplink's speed.
const PACING_PERCENT: u64 = 95;
const CLASS_NAMES: [&str; 6] = ["vote", "control", "inject", "push", "pull", "shard"];

pub struct Process {
    pub protocol: Box<dyn Protocol>,
    pub disk: Disk,
    /// Present with `Options::state`.
    pub state_service: Option<StateService>,
    pub is_paused: bool,
    /// Its clock is the simulation's, since a seeded endpoint takes handshake timestamps from it.
    pub endpoint: Endpoint,
    pub state: LoopState,
    /// Origin of the monotonic clock.
    pub started_at: Nanos,
    /// The roster version that an operator has applied, and the batch that makes it durable, until that is synced.
    pub unconfirmed_roster: Option<(usize, u64)>,
}

impl Process {
    pub fn read_clocks(&self, time: Nanos, clock_offset_micros: i64) -> Now {
        let unix_micros = to_unix_micros(time).saturating_add_signed(clock_offset_micros);
        Now { monotonic: Duration::from_nanos(time - self.started_at), unix_micros }
    }
}

pub struct Node {
    pub member: MemberId,
    pub key: NodeKey,
    pub configured_roster: SignedRoster,
    /// The version that an operator applies again at the next start, because the process ended before it confirmed that.
    pub unconfirmed_roster_version: Option<usize>,
    pub file_system: MemoryFileSystem,
    pub snapshot: Option<MemoryFileSystem>,
    pub is_disk_full: bool,
    pub clock_offset_micros: i64,
    pub process: Option<Process>,
    pub interface: Interface,
    pub cpu: Cpu,
    pub meter: WorkMeter,
    pub disk_speed: DiskSpeed,
    /// `None` at a Byzantine node.
    pub client: Option<Client>,
    pub monitor: SharedMonitor,
    /// `monitor`, and those of the node's other clones.
    pub monitors: Vec<Arc<Mutex<Monitor>>>,
    pub suspended_instance: Option<SuspendedInstance>,
    pub violations: Violations,
    /// Counters of the processes that have ended.
    pub engine_counters: CounterMap,
    pub transport_counters: CounterMap,
    pub attack_counters: AttackCounters,
    pub first_ready_at: Option<Nanos>,
    pub rng: ChaCha8Rng,
    /// The roster version and the sample at the last check.
    sample: (u16, Vec<MemberId>),
}

impl Node {
    pub fn new(environment: &Environment, index: usize, client: Option<Client>) -> Self {
        let (scenario, member) = (&environment.scenario, MemberId(index as u16));
        let derive = |purpose| derive_seed(scenario.arguments.seed, purpose, index as u64);
        let monitor = (environment.options.monitor && client.is_some()).then(|| Arc::new(Monitor::new(member).into()));
        Self {
            member,
            key: scenario.derive_key(index),
            configured_roster: environment.first_rosters.current().clone(),
            unconfirmed_roster_version: None,
            file_system: MemoryFileSystem::with_pool(environment.string_pool.clone())
                .with_read_time(Duration::from_micros(environment.options.read_micros.into())),
            snapshot: None,
            is_disk_full: false,
            clock_offset_micros: 0,
            process: None,
            interface: Interface::new(member, scenario.get_link_speeds(index), derive("transport")),
            cpu: Cpu::new(if client.is_some() { environment.options.cpu_share } else { f64::INFINITY }),
            meter: WorkMeter::default(),
            disk_speed: environment.options.get_disk_speed(),
            monitors: Vec::from_iter(monitor.clone()),
            monitor,
            suspended_instance: None,
            client,
            violations: Violations::default(),
            engine_counters: CounterMap::default(),
            transport_counters: CounterMap::default(),
            attack_counters: AttackCounters::default(),
            first_ready_at: None,
            rng: ChaCha8Rng::from_seed(derive("host")),
            sample: (0, Vec::new()),
        }
    }

    pub fn start_process(&mut self, time: Nanos, environment: &Environment) -> anyhow::Result<()> {
        let Environment { scenario, options, .. } = environment;
        let defaults = Config::new(self.rng.random());
        let max_age = options.max_age_by_node.get(&self.member.index()).copied().or(options.max_age);
        let retention_bytes =
            options.retention_bytes_by_node.get(&self.member.index()).copied().or(scenario.arguments.retention_bytes);
        let config = Config {
            max_bytes: retention_bytes.unwrap_or(defaults.max_bytes),
            working_bytes: options.working_space_bytes.unwrap_or(defaults.working_bytes),
            max_age: max_age.unwrap_or(defaults.max_age),
            segment_size: options.segment_size.unwrap_or(defaults.segment_size),
            ..defaults
        };
        let unpruned_log =
            scenario.arguments.retention_bytes.map(|_| (self.file_system.take_snapshot(), config.clone()));
        let log = nuhaven_store::recover_log(self.file_system.clone(), config)?;
        let rosters = match log.recovered.rosters.is_empty() && self.configured_roster.roster().version == 1 {
            true => environment.first_rosters.clone(),
            false => RosterHistory::new(self.configured_roster.clone(), &log.recovered.rosters)?,
        };
        let (disk, storage, recovered) = Disk::open(
            &self.file_system,
            log.start(options.state.then_some(&rosters))?,
            self.monitor.clone(),
            environment.string_pool.clone(),
            self.meter.clone(),
        );
        // A start enforces `max_bytes` and can prune the entries of the interrupted write, which no client has read.
        // The 410 is then correct. The client reads them from a copy, so that the checker gets the whole log.
        if let Some(client) = self.client.as_mut().filter(|client| client.is_cursor_pruned(&disk.reader))
            && let Some((file_system, config)) = unpruned_log
        {
            let (_writer, _flusher, reader, _) =
                nuhaven_store::open(file_system, Config { max_bytes: defaults.max_bytes, ..config })?;
            client.read_log(environment.to_schedule_time(time), environment, &reader, &mut self.violations);
            client.handle_disconnect(environment.to_schedule_time(time));
        }
        self.monitor.iter().for_each(|monitor| monitor.lock().handle_start(&recovered));
        let roster = rosters.current().roster().clone();
        let uplink_speed = (options.configured_uplink_by_node.get(&self.member.index()).copied())
            .or(scenario.get_link_speeds(self.member.index()).map(|(_, uplink_speed)| uplink_speed));
        let pacing_rate = uplink_speed.map(|uplink_speed| uplink_speed * PACING_PERCENT / 100);
        let transport_config =
            nuhaven_net::Config { mtu: options.mtu.into(), uplink_bytes_per_second: pacing_rate, ..Default::default() };
        let socket = Box::new(self.interface.bind_socket());
        let endpoint =
            Endpoint::new_seeded(socket, &self.key, self.member, roster, transport_config, self.rng.random())?;
        let settings = scenario.get_settings(self.member.index());
        let create_verifier =
            || MeteredVerifier { results: environment.verification_results.clone(), meter: self.meter.clone() };
        let setup = Setup {
            settings: Settings {
                uplink_bytes_per_second: pacing_rate.unwrap_or(settings.uplink_bytes_per_second),
                working_space_bytes: options.working_space_bytes.unwrap_or(settings.working_space_bytes),
                ..settings
            },
            key: self.key.clone(),
            rosters,
            recovered,
            storage,
            verifier: Box::new(create_verifier()),
            seed: self.rng.random(),
        };
        let unix_micros = to_unix_micros(time).saturating_add_signed(self.clock_offset_micros);
        let mut engine = Engine::new(Now { monotonic: Duration::ZERO, unix_micros }, setup)?;
        let state_service = options.state.then(|| StateService::new(&disk.reader, &mut engine, create_verifier()));
        let protocol = match environment.coalitions.iter().find(|coalition| coalition.members.contains(&self.member)) {
            None => Box::new(engine),
            Some(coalition) => wrap_engine(engine, self.key.clone(), coalition, self.attack_counters.clone(), None),
        };
        self.process = Some(Process {
            protocol,
            disk,
            state_service,
            is_paused: false,
            endpoint,
            state: LoopState::default(),
            started_at: time,
            unconfirmed_roster: None,
        });
        self.cpu.start_work(time, 0);
        self.check_sample();
        Ok(())
    }

    /// Ends the process at once, in the middle of its write if there is one. Unsynced writes stay in the page cache.
    pub fn kill_process(&mut self, time: Nanos, at: Duration) {
        self.check_sample();
        self.collect_results();
        let Some(mut process) = self.process.take() else { return };
        self.unconfirmed_roster_version = process.unconfirmed_roster.map(|(version, _)| version);
        self.client.iter_mut().for_each(|client| client.handle_disconnect(at));
        if process.disk.write_end() != Nanos::MAX {
            self.file_system.set_operation_limit(Some(self.rng.random_range(0..MAX_OPERATIONS_BEFORE_CRASH)));
            // The process ends before it can act on the result.
            let _ = process.disk.finish_write(time, process.read_clocks(time, self.clock_offset_micros));
        }
        self.file_system.set_operation_limit(Some(0));
        drop(process);
        self.file_system.set_operation_limit(None);
    }

    /// Records the counters and the evidence of the process. Call it once per process.
    pub fn collect_results(&mut self) {
        let Some(process) = &mut self.process else { return };
        add_transport_counters(&mut self.transport_counters, &process.endpoint.counters());
        let engine = process.protocol.engine();
        self.engine_counters.add_fields(&engine.get_status().counters);
        if let Some(client) = &mut self.client {
            let accused = &mut client.history.accused;
            accused.extend(engine.list_evidence().iter().map(|evidence| evidence.first.slot().sender.index()));
            accused.sort_unstable();
            accused.dedup();
        }
    }

    /// Checks that the sample has not changed since the last call, unless the roster has.
    pub fn check_sample(&mut self) {
        let Some(process) = &mut self.process else { return };
        let engine = process.protocol.engine();
        let sample = (engine.rosters().current_version(), engine.sample().to_vec());
        if sample.0 == self.sample.0 && sample.1 != self.sample.1 {
            self.violations.add(Promise::Consistency, format_args!("the sample of node {} changed", self.member));
        }
        self.sample = sample;
    }

    /// Applies `rosters` as an operator would, skipping the versions that the process holds.
    pub fn apply_rosters(&mut self, time: Nanos, rosters: &[SignedRoster]) {
        let Some(process) = &mut self.process else { return };
        let now = process.read_clocks(time, self.clock_offset_micros);
        let engine = process.protocol.engine();
        for roster in rosters.iter().skip(engine.rosters().current_version().into()) {
            if let Err(error) = engine.apply_roster(now, roster.clone()) {
                self.violations.add(Promise::Liveness, format_args!("node {} refused a roster: {error}", self.member));
            }
        }
        process.unconfirmed_roster = Some((rosters.len(), engine.request_sync()));
        process.state.request_iteration(time);
    }
}

fn add_transport_counters(totals: &mut CounterMap, counters: &nuhaven_net::Counters) {
    for (index, name) in CLASS_NAMES.iter().enumerate() {
        totals.add(&format!("received_{name}_bytes"), counters.received.class_bytes[index]);
        totals.add(&format!("received_{name}_packets"), counters.received.class_packets[index]);
    }
    totals.add("handshakes", counters.handshakes);
    totals.add("retransmitted_datagrams", counters.retransmitted_datagrams);
    totals.add("recovered_datagrams", counters.recovered_datagrams);
    totals.add("rejected_datagrams", counters.rejected_datagrams);
    totals.add("dropped_packets", counters.dropped_packets);
}
