//! One simulated host: its process, disk, transport and client, and the loop that drives them like the daemon.

use std::sync::Arc;
use std::time::Duration;

use nuhaven_proto::engine::{Engine, Event, NodeState, Output, Protocol, Setup};
use nuhaven_proto::keys::NodeKey;
use nuhaven_proto::roster::{Roster, RosterHistory, SignedRoster};
use nuhaven_proto::types::{MemberId, Now, Transmit};
use nuhaven_store::{Config, MemoryFileSystem, StoreError};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::client::Client;
use super::disk::{Disk, SharedMonitor};
use super::environment::Environment;
use super::monitor::Monitor;
use super::time::{MILLISECOND, Nanos, to_nanos, to_unix_micros};
use super::transport::Transport;
use crate::adversary::{AttackCounters, wrap_engine};
use crate::checker::{Promise, Violations};
use crate::report::CounterMap;
use crate::scenario::derive_seed;

/// A crash interrupts a write after fewer than this many file system operations.
const MAX_OPERATIONS_BEFORE_CRASH: u64 = 8;

pub struct Process {
    pub protocol: Box<dyn Protocol>,
    pub disk: Disk,
    pub is_paused: bool,
    /// The roster whose members the transport admits.
    roster: Arc<Roster>,
    /// Origin of the monotonic clock.
    started_at: Nanos,
    /// A completed write that the engine has not been told of.
    durable_batch: Option<u64>,
    poll_at: Nanos,
    earliest_poll: Nanos,
    /// Like the daemon, a busy node sleeps until its next batch, and only a completed write interrupts that.
    sleep_end: Nanos,
}

impl Process {
    pub fn request_poll(&mut self, time: Nanos) {
        self.poll_at = self.poll_at.min(time.max(self.earliest_poll).max(self.sleep_end));
    }

    fn read_clocks(&self, time: Nanos, clock_offset_micros: i64) -> Now {
        let unix_micros = to_unix_micros(time).saturating_add_signed(clock_offset_micros);
        Now { monotonic: Duration::from_nanos(time - self.started_at), unix_micros }
    }
}

pub struct Node {
    pub member: MemberId,
    pub key: NodeKey,
    pub configured_roster: SignedRoster,
    pub file_system: MemoryFileSystem,
    pub snapshot: Option<MemoryFileSystem>,
    pub is_disk_full: bool,
    pub clock_offset_micros: i64,
    pub process: Option<Process>,
    pub transport: Transport,
    /// `None` at a Byzantine node.
    pub client: Option<Client>,
    pub monitor: SharedMonitor,
    pub violations: Violations,
    /// Engine counters of the processes that have ended.
    pub engine_counters: CounterMap,
    pub attack_counters: AttackCounters,
    pub first_ready_at: Option<Nanos>,
    pub rng: ChaCha8Rng,
    /// The roster version and the sample at the last check.
    sample: (u16, Vec<MemberId>),
    output: Output,
}

impl Node {
    pub fn new(environment: &Environment, index: usize, client: Option<Client>) -> Self {
        let (scenario, member) = (&environment.scenario, MemberId(index as u16));
        let derive = |purpose| derive_seed(scenario.arguments.seed, purpose, index as u64);
        Self {
            member,
            key: scenario.derive_key(index),
            configured_roster: environment.first_rosters.current().clone(),
            file_system: MemoryFileSystem::with_pool(environment.string_pool.clone())
                .with_read_time(Duration::from_micros(environment.options.read_micros.into())),
            snapshot: None,
            is_disk_full: false,
            clock_offset_micros: 0,
            process: None,
            transport: Transport::new(
                member,
                scenario.node_count(),
                scenario.get_link_speeds(index),
                derive("transport"),
            ),
            monitor: (environment.options.monitor && client.is_some()).then(|| Arc::new(Monitor::new(member).into())),
            client,
            violations: Violations::default(),
            engine_counters: CounterMap::default(),
            attack_counters: AttackCounters::default(),
            first_ready_at: None,
            rng: ChaCha8Rng::from_seed(derive("host")),
            sample: (0, Vec::new()),
            output: Output::default(),
        }
    }

    pub fn start_process(&mut self, time: Nanos, environment: &Environment) -> anyhow::Result<()> {
        let Environment { scenario, options, .. } = environment;
        let defaults = Config::new(self.rng.random());
        let config = Config {
            max_bytes: scenario.arguments.retention_bytes.unwrap_or(defaults.max_bytes),
            max_age: options.max_age.unwrap_or(defaults.max_age),
            segment_size: options.segment_size.unwrap_or(defaults.segment_size),
            ..defaults
        };
        let (disk, storage, recovered) =
            Disk::open(&self.file_system, config, self.monitor.clone(), environment.string_pool.clone())?;
        self.monitor.iter().for_each(|monitor| monitor.lock().handle_start(&recovered));
        let rosters = match recovered.rosters.is_empty() && self.configured_roster.roster().version == 1 {
            true => environment.first_rosters.clone(),
            false => RosterHistory::new(self.configured_roster.clone(), &recovered.rosters)?,
        };
        let roster = rosters.current().roster().clone();
        let setup = Setup {
            settings: scenario.get_settings(self.member.index()),
            key: self.key.clone(),
            rosters,
            recovered,
            storage,
            verifier: Box::new(environment.verifier.clone()),
            seed: self.rng.random(),
        };
        let unix_micros = to_unix_micros(time).saturating_add_signed(self.clock_offset_micros);
        let engine = Engine::new(Now { monotonic: Duration::ZERO, unix_micros }, setup)?;
        let protocol = match environment.coalitions.iter().find(|coalition| coalition.members.contains(&self.member)) {
            None => Box::new(engine),
            Some(coalition) => wrap_engine(engine, self.key.clone(), coalition, self.attack_counters.clone(), None),
        };
        self.process = Some(Process {
            protocol,
            disk,
            is_paused: false,
            roster,
            started_at: time,
            durable_batch: None,
            poll_at: time,
            earliest_poll: time,
            sleep_end: time,
        });
        self.check_sample();
        Ok(())
    }

    /// Ends the process at once, in the middle of its write if there is one. Unsynced writes stay in the page cache.
    pub fn kill_process(&mut self) {
        self.check_sample();
        self.collect_results();
        let Some(mut process) = self.process.take() else { return };
        self.client.iter_mut().for_each(|client| client.handle_disconnect(process.protocol.engine().durable_batch()));
        if process.disk.write_end() != Nanos::MAX {
            self.file_system.set_operation_limit(Some(self.rng.random_range(0..MAX_OPERATIONS_BEFORE_CRASH)));
            // The process ends before it can act on the result.
            let _ = process.disk.finish_write();
        }
        self.file_system.set_operation_limit(Some(0));
        drop(process);
        self.file_system.set_operation_limit(None);
        self.transport.clear();
    }

    /// Records the counters and the evidence of the process. Call it once per process.
    pub fn collect_results(&mut self) {
        let Some(process) = &mut self.process else { return };
        let engine = process.protocol.engine();
        self.engine_counters.add_fields(&engine.get_status().counters);
        if let Some(client) = &mut self.client {
            let accused = &mut client.history.accused;
            accused.extend(engine.list_evidence().iter().map(|evidence| evidence.first.slot().sender));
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
        for roster in &rosters[engine.rosters().current_version().into()..] {
            if let Err(error) = engine.apply_roster(now, roster.clone()) {
                self.violations.add(Promise::Liveness, format_args!("node {} refused a roster: {error}", self.member));
            }
        }
        process.request_poll(time);
    }

    pub fn send_packet(&mut self, time: Nanos, environment: &Environment, transmit: Transmit) {
        if let Some(process) = &self.process {
            self.transport.send_packet(time, &environment.network, &process.roster, transmit);
        }
    }

    /// Handles the events from `start` up to `end`. Returns the time of the next event here or at a packet's receiver.
    pub fn run_step(&mut self, start: Nanos, end: Nanos, environment: &Environment) -> Nanos {
        self.transport.collect_inbox(&environment.network);
        let mut first_arrival = Nanos::MAX;
        loop {
            let running = self.process.as_ref().filter(|process| !process.is_paused);
            let process_time = running.map_or(Nanos::MAX, |process| process.poll_at.min(process.disk.next_event()));
            let time = self.transport.next_event().min(process_time.max(start));
            if time >= end {
                return time.min(first_arrival);
            }
            first_arrival = first_arrival.min(self.transport.handle_events(time, &environment.network));
            let Some(process) = self.process.as_mut().filter(|process| !process.is_paused) else { continue };
            if self.transport.has_packets() {
                process.request_poll(time);
            }
            if process.poll_at.min(process.disk.next_event()) <= time
                && let Err(error) = self.run_process(time, environment)
            {
                self.engine_counters.add("storage_failures", 1);
                if !self.is_disk_full {
                    self.violations.add(Promise::Liveness, format_args!("node {} failed: {error}", self.member));
                }
            }
        }
    }

    fn run_process(&mut self, time: Nanos, environment: &Environment) -> Result<(), StoreError> {
        let Some(process) = &mut self.process else { return Ok(()) };
        let _span =
            tracing::error_span!("node", id = self.member.0, at = ?environment.to_schedule_time(time)).entered();
        if process.disk.write_end() <= time {
            process.durable_batch = Some(process.disk.finish_write()?);
            process.sleep_end = time;
            process.request_poll(time);
        }
        if let Some(client) = &mut self.client {
            client.read_log(
                environment.to_schedule_time(time),
                environment,
                &process.disk.reader,
                &mut self.violations,
            );
        }
        let now = process.read_clocks(time, self.clock_offset_micros);
        process.disk.run_maintenance(time, now)?;
        if process.poll_at <= time {
            self.poll_engine(time, now, environment);
        }
        let fsync_time = Nanos::from(environment.options.fsync_ms) * MILLISECOND;
        if let Some(process) = &mut self.process {
            process.disk.start_write(|| time + fsync_time / 2 + self.rng.random_range(0..=fsync_time));
            process.disk.advance_lookups(time, &self.file_system);
            if !process.disk.finished_lookups.is_empty() {
                process.request_poll(time);
            }
        }
        Ok(())
    }

    /// Passes all input, polls once, and handles the output.
    fn poll_engine(&mut self, time: Nanos, now: Now, environment: &Environment) {
        let Some(process) = &mut self.process else { return };
        let at = environment.to_schedule_time(time);
        let read_clock_start = self.file_system.read_clock();
        if let Some(batch) = process.durable_batch.take() {
            self.monitor.iter().for_each(|monitor| monitor.lock().handle_durable(batch));
            process.protocol.engine().handle_durable(batch);
        }
        for packet in self.transport.take_packets(&process.roster) {
            if let Some(monitor) =
                self.monitor.as_ref().filter(|_| environment.scenario.is_honest(packet.sender.index()))
            {
                monitor.lock().handle_packet(&packet);
            }
            process.protocol.handle_packet(now, packet.sender, packet.class, packet.bytes);
        }
        for result in process.disk.finished_lookups.drain(..) {
            process.protocol.engine().handle_lookup(now, result);
        }
        if let Some(client) = &mut self.client {
            client.publish_due(time, environment, &mut self.violations, |content| {
                process.protocol.engine().publish(now, content)
            });
        }

        process.protocol.poll_output(now, &mut self.output);

        for event in self.output.events.drain(..) {
            self.client.iter_mut().for_each(|client| client.handle_event(at, &event));
            if let Event::RosterChanged(roster) = event {
                process.roster = roster;
            }
        }
        for transmit in self.output.transmits.drain(..) {
            self.monitor.iter().for_each(|monitor| monitor.lock().check_transmit(&transmit));
            self.transport.send_packet(time, &environment.network, &process.roster, transmit);
        }
        if self.first_ready_at.is_none() && process.protocol.engine().state() == NodeState::Ready {
            self.first_ready_at = Some(time);
        }
        let read_time = to_nanos(self.file_system.read_clock() - read_clock_start);
        if read_time > 0 {
            self.engine_counters.add("blocking_read_micros", read_time / 1000);
        }
        process.earliest_poll = time + read_time.max(Nanos::from(environment.options.poll_interval_ms) * MILLISECOND);
        process.sleep_end = process.started_at + to_nanos(process.protocol.engine().next_batch_time());
        process.poll_at = Nanos::MAX;
        process.request_poll(process.started_at.saturating_add(to_nanos(process.protocol.next_deadline())));
        if let Some(client) = &mut self.client {
            client.confirm_retries(at, process.protocol.engine());
            process.request_poll(client.next_deadline(environment));
        }
    }
}
