//! The loop of the engine thread.

use std::sync::{Arc, atomic::Ordering, mpsc::Receiver};
use std::{thread, time::Duration};

use nuhaven_client::types::{Heartbeat, NodeProblem, NodeState};
use nuhaven_net::Endpoint;
use nuhaven_proto::engine::{self, Engine, Event, Output, Protocol};
use nuhaven_proto::storage::FinishedLookup;
use nuhaven_proto::types::{MemberId, Now};
use nuhaven_store::Reader;
use tokio::sync::{mpsc, oneshot};

use super::problems::{self, ProblemLog};
use super::wake_limiter::{ReadInterval, TICK, WakeLimiter};
use super::{Clock, Job, MAX_FINISHED_LOOKUPS, STALL_TIMEOUT, Shared};
use crate::allocator::AllocatorSwitch;
use crate::publishing::{PublishOutcome, PublishRequests, Submission};

/// Keeps a burst of client requests from delaying peer traffic.
const MAX_JOBS_PER_ITERATION: usize = 256;
const HEARTBEAT_REFRESH_INTERVAL: Duration = Duration::from_millis(250);
const MAX_RECEIVE_TIME: Duration = Duration::from_millis(250);
const MAX_WAIT: Duration = Duration::from_secs(1);

pub struct EventLoop {
    protocol: Box<dyn Protocol>,
    endpoint: Endpoint,
    reader: Reader,
    shared: Arc<Shared>,
    clock: Clock,
    now: Now,
    output: Output,
    publish_requests: PublishRequests<oneshot::Sender<PublishOutcome>>,
    read_interval: ReadInterval,
    allocator: AllocatorSwitch,
    problem_log: ProblemLog,
    /// The snapshot may be ahead of it, because a status request refreshes that.
    logged_state: NodeState,
    next_heartbeat_refresh: Duration,
    /// Set at the end of the recovery.
    start_deadline: Option<Duration>,
    has_been_current: bool,
}

/// The input of the status document and of the metrics.
#[derive(Clone)]
pub struct Snapshot {
    pub member_id: MemberId,
    /// [`super::Health`] fills in the lag when it is read.
    pub heartbeat: Heartbeat,
    pub problems: Vec<NodeProblem>,
    pub engine: engine::Status,
    pub transport: nuhaven_net::Counters,
    pub evidence_count: usize,
    pub uptime: Duration,
}

impl Snapshot {
    /// Creates the snapshot of a node that is recovering and has no problems.
    pub(super) fn new(engine: &Engine, endpoint: &Endpoint, uptime: Duration) -> Self {
        Self {
            member_id: engine.member_id(),
            heartbeat: Heartbeat { state: NodeState::Recovering, lag_ms: 0 },
            problems: Vec::new(),
            engine: engine.get_status(),
            transport: endpoint.counters(),
            evidence_count: engine.list_evidence().len(),
            uptime,
        }
    }
}

impl EventLoop {
    pub(super) fn new(
        protocol: Box<dyn Protocol>,
        endpoint: Endpoint,
        reader: Reader,
        shared: Arc<Shared>,
        clock: Clock,
    ) -> Self {
        Self {
            protocol,
            endpoint,
            reader,
            shared,
            clock,
            now: clock.now(),
            output: Output::default(),
            publish_requests: PublishRequests::default(),
            read_interval: ReadInterval::default(),
            allocator: AllocatorSwitch::default(),
            problem_log: ProblemLog::default(),
            logged_state: NodeState::Recovering,
            next_heartbeat_refresh: Duration::ZERO,
            start_deadline: None,
            has_been_current: false,
        }
    }

    pub fn engine(&mut self) -> &mut Engine {
        self.protocol.engine()
    }

    pub fn endpoint(&mut self) -> &mut Endpoint {
        &mut self.endpoint
    }

    pub fn now(&self) -> Now {
        self.now
    }

    /// See [`PublishRequests::submit`].
    pub fn publish(
        &mut self,
        submission: Submission,
        timeout: Duration,
        reply: oneshot::Sender<PublishOutcome>,
    ) -> bool {
        if self.shared.storage_failure.get().is_some() {
            drop(reply.send(PublishOutcome::StorageFailed));
            return false;
        }
        self.publish_requests.submit(self.protocol.engine(), self.now, submission, timeout, reply)
    }

    /// Makes every waiting publish reply within `timeout`.
    pub fn limit_publish_timeouts(&mut self, timeout: Duration) {
        self.publish_requests.limit_deadlines(self.now.monotonic + timeout);
    }

    pub fn get_state(&mut self) -> NodeState {
        match self.engine().state() {
            _ if self.shared.storage_failure.get().is_some() => NodeState::CutOff,
            engine::NodeState::Recovering => NodeState::Recovering,
            engine::NodeState::Ready if self.is_starting() => NodeState::Recovering,
            engine::NodeState::Ready => NodeState::Ready,
            engine::NodeState::CutOff => NodeState::CutOff,
        }
    }

    /// Clients expect that a node which was ready signs their updates even if it is cut off next, and that takes a fence.
    /// They also expect it to be current, and the first proof follows the recovery.
    /// The wait is bounded, because a node delivers without either, and a large federation spreads its fences over 18 s.
    fn is_starting(&mut self) -> bool {
        let deadline = *self.start_deadline.get_or_insert(self.now.monotonic + STALL_TIMEOUT);
        let engine = self.protocol.engine();
        let is_awaiting_fence = !engine.is_history_known() && engine.get_send_error().is_none();
        self.has_been_current |= engine.get_freshness().is_current(self.now.monotonic);
        self.now.monotonic < deadline && (is_awaiting_fence || !self.has_been_current)
    }

    pub(super) fn refresh_snapshot(&mut self) {
        let mut snapshot = Snapshot::new(self.protocol.engine(), &self.endpoint, self.now.monotonic);
        snapshot.heartbeat.state = self.get_state();
        snapshot.problems = self.list_problems(&snapshot.engine);
        let mut health = self.shared.health.lock();
        (health.snapshot, health.freshness) = (snapshot, self.protocol.engine().get_freshness());
    }

    fn list_problems(&self, status: &engine::Status) -> Vec<NodeProblem> {
        let list_unreachable_peers = || self.endpoint.list_unreachable_peers(self.now.monotonic);
        let mut problems = problems::list_problems(status, &self.shared.roster.borrow(), list_unreachable_peers);
        for (&kind, detail) in self.shared.external_problems.lock().iter() {
            problems.extend(detail.clone().map(|detail| NodeProblem { kind: kind.to_owned(), detail }));
        }
        problems
    }

    pub(super) fn run(mut self, mut jobs: mpsc::Receiver<Job>, lookups: Receiver<FinishedLookup>) {
        let mut limiter = WakeLimiter::default();
        while !self.shared.is_stopping.load(Ordering::Acquire) {
            self.now = self.clock.now();
            // A node that cannot write leaves the network, as if it had crashed, and keeps answering clients.
            let is_online = self.shared.storage_failure.get().is_none();
            let has_more_packets = is_online && self.receive_packets();
            self.poll_disk();
            lookups
                .try_iter()
                .take(MAX_FINISHED_LOOKUPS)
                .for_each(|result| self.protocol.engine().handle_lookup(self.now, result));
            let mut job_count = 0;
            for job in std::iter::from_fn(|| jobs.try_recv().ok()).take(MAX_JOBS_PER_ITERATION) {
                job(&mut self);
                job_count += 1;
            }
            if is_online {
                self.handle_output();
            }
            self.answer_publishes(is_online);
            self.refresh_heartbeat();
            if has_more_packets || job_count == MAX_JOBS_PER_ITERATION {
                continue;
            }
            if let Some(delay) = self.get_batch_delay() {
                // Only the disk thread interrupts this sleep.
                thread::park_timeout(delay);
            } else if jobs.is_empty() {
                // Nothing interrupts this sleep, so other threads make no system call to wake this one.
                thread::sleep(limiter.take_token(self.clock.get_uptime()));
                self.wait_for_input(is_online);
            }
        }
    }

    /// Call it after reading the socket: on a node without spare CPU, the previous iteration's sync ends during that time.
    fn poll_disk(&mut self) {
        let durable_batch = self.shared.durable_batch.load(Ordering::Acquire);
        if durable_batch > self.engine().durable_batch() {
            self.engine().handle_durable(durable_batch);
            self.shared.publish_log_end(self.reader.get_end_cursor());
        }
    }

    /// Empties the socket, so that a node without enough CPU runs larger batches and sees how far behind it is.
    fn receive_packets(&mut self) -> bool {
        let deadline = self.now.monotonic + MAX_RECEIVE_TIME;
        while self
            .endpoint
            .receive(self.now.monotonic, |peer, class, bytes| self.protocol.handle_packet(self.now, peer, class, bytes))
        {
            self.now = self.clock.now();
            // Otherwise the pacer's credit would expire unused, peers would wait for reports, and clients for deliveries.
            self.endpoint.flush(self.now.monotonic);
            self.poll_disk();
            if self.now.monotonic >= deadline {
                return true;
            }
        }
        false
    }

    fn handle_output(&mut self) {
        self.protocol.poll_output(self.now, &self.endpoint, &mut self.output);
        // The transport must know a new member before it is given packets for that member.
        for event in &self.output.events {
            if let Event::RosterChanged(roster) = event {
                tracing::info!(version = roster.version, "roster changed");
                self.endpoint.set_roster(roster.clone());
                self.shared.roster.send_replace(roster.clone());
            }
        }
        self.endpoint.set_delays(self.protocol.engine().get_transport_delays());
        self.endpoint.send_all(self.clock.get_uptime(), &mut self.output.transmits);
        for event in self.output.events.drain(..) {
            self.publish_requests.handle_event(self.protocol.engine(), &event);
        }
    }

    fn answer_publishes(&mut self, is_online: bool) {
        let (engine, requests) = (self.protocol.engine(), &mut self.publish_requests);
        if self.now.monotonic >= self.next_heartbeat_refresh {
            requests.retain_connected(|reply| !reply.is_closed());
        } else {
            requests.retain_connected_held(|reply| !reply.is_closed());
        }
        let outcomes =
            if is_online { requests.poll_outcomes(engine, self.now) } else { requests.handle_storage_failure(engine) };
        *self.shared.send_error.lock() = engine.get_send_error();
        outcomes.into_iter().for_each(|(reply, outcome)| drop(reply.send(outcome)));
    }

    fn refresh_heartbeat(&mut self) {
        self.shared.health.lock().freshness = self.protocol.engine().get_freshness();
        let state = self.get_state();
        let previous = std::mem::replace(&mut self.logged_state, state);
        self.endpoint.set_accepts_invitations(state != NodeState::Ready);
        match state {
            _ if state == previous && self.now.monotonic < self.next_heartbeat_refresh => return,
            _ if state == previous => {}
            NodeState::Ready => tracing::info!(state = state.as_str(), "state changed"),
            _ => tracing::warn!(state = state.as_str(), "state changed"),
        }
        self.next_heartbeat_refresh = self.now.monotonic + HEARTBEAT_REFRESH_INTERVAL;
        let sends_invitations = self.engine().can_send_invitations();
        self.endpoint.set_sends_invitations(sends_invitations);
        self.exchange_fork_notices();
        self.refresh_snapshot();
        let Snapshot { engine: status, problems, .. } = self.shared.health.lock().get_snapshot(self.now.monotonic);
        self.problem_log.record_changes(self.now.monotonic, problems, status.is_throttled);
        let is_overloaded = state == NodeState::Ready && self.engine().is_overloaded();
        self.allocator.record_load(self.now.monotonic, status.backlog_messages, is_overloaded);
    }

    fn exchange_fork_notices(&mut self) {
        let engine = self.protocol.engine();
        if let Some(notice) = self.endpoint.take_fork_notice()
            && let Some(manifest) = engine.handle_fork_notice(self.now, &notice.manifest)
        {
            self.endpoint.reply_to_fork_notice(&notice, &manifest);
        }
        self.endpoint.send_fork_notice(&engine.rosters().current().encode_manifest());
    }

    /// Returns the time until the next batch, if the engine is busy enough to have one scheduled. Every wake-up starts
    /// with cold caches, so all input is handled at once then. See `journal/cpu.md`.
    fn get_batch_delay(&mut self) -> Option<Duration> {
        let now = self.clock.get_uptime();
        let delay = self.engine().next_batch_time().checked_sub(now)?;
        let Self { endpoint, read_interval, .. } = self;
        let max_delay = read_interval.update(now, &endpoint.counters().received, endpoint.receive_buffer_size());
        Some(delay.min(if endpoint.has_delayed_datagrams() { TICK } else { max_delay }))
    }

    fn wait_for_input(&self, is_online: bool) {
        let now = self.clock.get_uptime();
        let deadlines =
            [Some(self.protocol.next_deadline()), self.endpoint.next_deadline(), self.publish_requests.next_deadline()];
        let deadline = deadlines.into_iter().flatten().filter(|_| is_online).fold(now + MAX_WAIT, Duration::min);
        self.endpoint.wait(&self.shared.waker, deadline.saturating_sub(now), is_online);
    }
}
