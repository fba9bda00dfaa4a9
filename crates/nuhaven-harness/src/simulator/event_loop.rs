//! Drives a node's process like the daemon's engine thread.
//!
//! An iteration has two phases, and each occupies the CPU for the cost of its work. The first reads all input and polls
//! the engine. The second starts the log write and sends the output.

use std::hash::Hash;
use std::time::Duration;

use bytes::Bytes;
use nuhaven_proto::engine::{Event, NodeState, Output};
use nuhaven_proto::types::{Class, MemberId, Transmit};
use nuhaven_store::StoreError;
use rand::RngExt;

use super::client::{Call, Client};
use super::cost::{CounterReadings, Work};
use super::environment::Environment;
use super::network::{Packet, decode_own_headers};
use super::node::Node;
use super::time::{MILLISECOND, Nanos, SECOND, to_nanos};
use crate::checker::Promise;

/// The longest time for which the daemon leaves its socket unread while it waits for a batch.
const MAX_READ_INTERVAL: Nanos = 40 * MILLISECOND;
/// Bytes of each packet that enter the state hash: enough for a signature.
const HASHED_PREFIX_SIZE: usize = 64;
const STATUS_INTERVAL: Nanos = 500 * MILLISECOND;

#[derive(Default)]
pub struct LoopState {
    output: Output,
    /// Whether the second phase is next.
    has_output: bool,
    /// A completed write that the engine has not been told of.
    durable_batch: Option<u64>,
    /// The time at which an iteration is due without a datagram.
    deadline: Nanos,
    earliest_iteration: Nanos,
    /// Like the daemon, a busy node sleeps until its next batch, and only a completed write interrupts that.
    sleep_end: Nanos,
    counter_readings: CounterReadings,
    next_status_time: Nanos,
    /// The last iteration, if the node was ready after it and its client had read the whole log.
    claimed_at: Option<Duration>,
}

impl LoopState {
    pub fn request_iteration(&mut self, time: Nanos) {
        self.deadline = self.deadline.min(time);
    }
}

impl Node {
    /// Handles the events from `start` up to `end`. Returns the time of the next event here or at a datagram's receiver.
    pub fn run_step(&mut self, start: Nanos, end: Nanos, environment: &Environment) -> Nanos {
        self.interface.collect_inbox(&environment.network);
        let mut time = start;
        loop {
            let running = self.process.as_ref().filter(|process| !process.is_paused);
            time = running.map_or(Nanos::MAX, |process| process.disk.next_event().min(self.get_phase_time())).max(time);
            self.interface.fill_socket(time.min(end - 1));
            if time >= end {
                return time.min(self.interface.take_first_arrival());
            }
            if let Err(error) = self.run_process(time, environment) {
                self.engine_counters.add("storage_failures", 1);
                if !self.is_disk_full {
                    self.violations.add(Promise::Liveness, format_args!("node {} failed: {error}", self.member));
                }
            }
        }
    }

    /// Sends a packet that the engine did not create.
    pub fn inject_packet(&mut self, time: Nanos, environment: &Environment, transmit: Transmit) {
        self.send_packets(time, environment, &mut vec![transmit]);
        self.process.iter_mut().for_each(|process| process.state.request_iteration(time));
    }

    /// A lower bound of the start of the next phase. It is exact up to the time of the last `fill_socket`.
    fn get_phase_time(&self) -> Nanos {
        let Some(state) = self.process.as_ref().map(|process| &process.state) else { return Nanos::MAX };
        if state.has_output {
            return self.cpu.busy_until();
        }
        let input_time = state.deadline.min(self.interface.get_readable_time());
        input_time.max(state.earliest_iteration).max(state.sleep_end).max(self.cpu.busy_until())
    }

    fn run_process(&mut self, time: Nanos, environment: &Environment) -> Result<(), StoreError> {
        let Some(process) = &mut self.process else { return Ok(()) };
        let at = environment.to_schedule_time(time);
        let _span = tracing::error_span!("node", id = self.member.0, ?at).entered();
        if process.disk.write_end() <= time
            && let Some(batch) = process.disk.finish_write(time, process.read_clocks(time, self.clock_offset_micros))?
        {
            process.state.durable_batch = Some(batch);
            process.state.sleep_end = time;
            process.state.request_iteration(time);
        }
        if let Some(client) = &mut self.client {
            client.read_log(at, environment, &process.disk.reader, &mut self.violations);
        }
        process.disk.run_maintenance(time, process.read_clocks(time, self.clock_offset_micros))?;
        let has_output = process.state.has_output;
        if self.get_phase_time() <= time {
            match has_output {
                false => self.poll_engine(time, environment),
                true => self.send_output(time, environment),
            }
            self.charge_cpu(time);
        }
        self.run_state_service(time, environment);
        if let Some(process) = &mut self.process {
            process.disk.advance_lookups(time, &self.file_system);
            if !process.disk.finished_lookups.is_empty() {
                process.state.request_iteration(time);
            }
        }
        Ok(())
    }

    fn charge_cpu(&mut self, time: Nanos) {
        let Some(process) = &mut self.process else { return };
        let counters = process.protocol.engine().get_counters();
        self.meter.record_counters(&mut process.state.counter_readings, &counters, &process.endpoint.counters());
        self.cpu.start_work(time, self.meter.take_uncharged_time());
        if tracing::enabled!(tracing::Level::DEBUG) && self.client.is_some() && time >= process.state.next_status_time {
            process.state.next_status_time = (time + 1).next_multiple_of(STATUS_INTERVAL);
            let (status, transport) = (process.protocol.engine().get_status(), process.endpoint.counters());
            tracing::debug!(?status, ?transport, interface = ?self.interface.counters, cpu_time = self.cpu.used_time());
        }
    }

    /// The first phase.
    fn poll_engine(&mut self, time: Nanos, environment: &Environment) {
        let Some(process) = &mut self.process else { return };
        let (at, now) = (environment.to_schedule_time(time), process.read_clocks(time, self.clock_offset_micros));
        let (protocol, state) = (&mut process.protocol, &mut process.state);
        let read_clock_start = self.file_system.read_clock();
        self.monitor.iter().for_each(|monitor| monitor.lock().time = time);
        // The daemon's HTTP threads answer from the last iteration's results until this one, also after a pause.
        if let Some((client, claimed_at)) = self.client.as_mut().zip(state.claimed_at)
            && protocol.engine().get_freshness().is_current(now.monotonic)
        {
            client.history.log.record_current_interval(claimed_at..at);
        }
        if let Some(batch) = state.durable_batch.take() {
            self.monitor.iter().for_each(|monitor| monitor.lock().handle_durable(batch));
            protocol.engine().handle_durable(batch);
            process.unconfirmed_roster.take_if(|(_, roster_batch)| *roster_batch <= batch);
        }
        let mut handle_packet = |sender: MemberId, class: Class, bytes: Bytes| {
            self.meter.record_received_packet(class, bytes.len());
            let bytes = if matches!(class, Class::Push | Class::Pull) {
                environment.packet_pool.intern_packet(bytes)
            } else {
                bytes
            };
            if let Some(monitor) = self.monitor.as_ref().filter(|_| environment.scenario.is_honest(sender.index())) {
                monitor.lock().handle_packet(&Packet { sender, receiver: self.member, class, bytes: bytes.clone() });
            }
            protocol.handle_packet(now, sender, class, bytes);
        };
        while process.endpoint.receive(Duration::from_nanos(time), &mut handle_packet) {}
        self.meter.record_work(Work::Iterations, 1);
        self.meter.record_work(Work::ReceivedGroups, self.interface.take_read_count());
        self.meter.record_work(Work::Lookups, process.disk.finished_lookups.len() as u64);
        for result in process.disk.finished_lookups.drain(..) {
            protocol.engine().handle_lookup(now, result);
        }
        for result in process.state_service.iter_mut().flat_map(|service| service.results.drain(..)) {
            protocol.engine().handle_state_result(result);
        }
        if let Some(client) = &mut self.client {
            let (engine, exchanges, violations) =
                (protocol.engine(), &mut client.history.exchanges, &mut self.violations);
            client.publisher.send_requests(&mut Call {
                environment,
                time,
                now,
                engine,
                state: process.state_service.as_ref(),
                exchanges,
                violations,
            });
        }

        protocol.poll_output(now, &process.endpoint, &mut state.output);

        for event in state.output.events.drain(..) {
            self.client.iter_mut().for_each(|client| client.publisher.handle_event(protocol.engine(), &event));
            if let Event::RosterChanged(roster) = event {
                process.endpoint.set_roster(roster);
            }
        }
        let own_headers = decode_own_headers(self.member, &state.output.transmits);
        if let Some(mut monitor) = self.monitor.as_ref().map(|monitor| monitor.lock()) {
            own_headers.iter().for_each(|header| monitor.check_sending(header));
            state.output.transmits.iter().for_each(|transmit| monitor.check_transmit(transmit));
        }
        if let Some(client) = &mut self.client {
            let (engine, exchanges, violations) =
                (protocol.engine(), &mut client.history.exchanges, &mut self.violations);
            client.publisher.read_responses(&mut Call {
                environment,
                time,
                now,
                engine,
                state: process.state_service.as_ref(),
                exchanges,
                violations,
            });
            own_headers.iter().for_each(|header| client.observe_sending(at, header));
        }
        let is_ready = protocol.engine().state() == NodeState::Ready;
        let has_read_log = |client: &Client| client.has_read_log(&process.disk.reader);
        state.claimed_at =
            (is_ready && self.monitor.is_some() && self.client.as_ref().is_some_and(has_read_log)).then_some(at);
        if self.first_ready_at.is_none() && is_ready {
            self.first_ready_at = Some(time);
        }
        let read_time = to_nanos(self.file_system.read_clock() - read_clock_start);
        if read_time > 0 {
            self.engine_counters.add("blocking_read_micros", read_time / 1000);
        }
        state.earliest_iteration = time + read_time.max(environment.options.get_poll_interval());
        (state.has_output, state.deadline) = (true, Nanos::MAX);
    }

    /// The second phase.
    fn send_output(&mut self, time: Nanos, environment: &Environment) {
        let Some(process) = &mut self.process else { return };
        let mut transmits = std::mem::take(&mut process.state.output.transmits);
        self.send_packets(time, environment, &mut transmits);
        let Some(process) = &mut self.process else { return };
        process.disk.start_write(|byte_count| {
            self.meter.record_work(Work::LogSyncs, 1);
            let fsync_time = to_nanos(self.disk_speed.fsync_time);
            let transfer_time = self.disk_speed.bytes_per_second.map_or(0, |rate| byte_count * SECOND / rate);
            time + transfer_time + fsync_time / 2 + self.rng.random_range(0..=fsync_time)
        });

        let to_time = |monotonic| process.started_at.saturating_add(to_nanos(monotonic));
        let state = &mut process.state;
        (state.output.transmits, state.has_output) = (transmits, false);
        let max_sleep_time = match process.endpoint.has_delayed_datagrams() {
            _ if state.durable_batch.is_some() => 0,
            true => environment.options.get_poll_interval(),
            false => MAX_READ_INTERVAL,
        };
        let batch_time = to_time(process.protocol.engine().next_batch_time());
        state.sleep_end = batch_time.min(time + max_sleep_time);
        state.request_iteration(to_time(process.protocol.next_deadline()));
        state.request_iteration(process.endpoint.next_deadline().map_or(Nanos::MAX, to_nanos));
        self.client.iter().for_each(|client| {
            state.request_iteration(client.publisher.next_deadline(environment, process.started_at))
        });
    }

    /// Empties `transmits` into the endpoint, except for the packets that the network's filter rejects.
    fn send_packets(&mut self, time: Nanos, environment: &Environment, transmits: &mut Vec<Transmit>) {
        let Some(process) = &mut self.process else { return };
        if let Some(filter) = &environment.network.filter {
            transmits.retain(|&Transmit { peer, class, ref bytes }| {
                filter(&Packet { sender: self.member, receiver: peer, class, bytes: bytes.clone() })
            });
        }
        for Transmit { class, bytes, .. } in transmits.iter() {
            bytes[..bytes.len().min(HASHED_PREFIX_SIZE)].hash(&mut self.interface.hasher);
            if *class == Class::Control {
                self.meter.record_control_packet(bytes.len());
            }
        }
        process.endpoint.set_delays(process.protocol.engine().get_transport_delays());
        process.endpoint.send_all(Duration::from_nanos(time), transmits);
        self.meter.record_work(Work::SentGroups, self.interface.drain_socket(time, &environment.network));
    }
}
