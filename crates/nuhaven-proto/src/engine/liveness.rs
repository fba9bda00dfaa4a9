//! Probes: subscribes to the sample, and detects silent, restarted and returning members.

use std::time::Duration;

use bytes::Bytes;
use rand::RngExt;

use super::Engine;
use super::deferred::Request;
use super::peers::{INITIAL_ROUND_TRIP_TIME, ProbeSeries, RESPONSE_TIMEOUT};
use super::rate::Timer;
use crate::message::Header;
use crate::types::{Class, MemberId};
use crate::wire::{Nonce, Packet, Probe, ProbeReply};

/// One voter is probed per interval, in round-robin order. This is nearly all traffic of an idle node.
pub const PROBE_INTERVAL: Duration = Duration::from_millis(250);
/// Minimum time between probes of all unresponsive voters.
const SWEEP_INTERVAL: Duration = Duration::from_secs(1);
/// This many consecutive unanswered probes are unlikely unless this node is cut off.
const MAX_UNANSWERED_PROBES: u32 = 8;
const FRAME_SILENCE_TIMEOUT: Duration = Duration::from_secs(1);
const ACTIVITY_INTERVAL: Duration = Duration::from_millis(500);
/// This many new messages within one activity interval make a network busy.
const BUSY_ARRIVAL_COUNT: u64 = 32;
const ROOT_PROBE_INTERVAL: Duration = Duration::from_secs(2);
/// Roots contacted per maintenance pass after a start, so that a first publish needs no handshake.
const INITIAL_ROOT_PROBES: usize = 16;

#[derive(Default)]
pub struct Liveness {
    /// This node has voted during several recent intervals, or receives many messages.
    pub is_network_busy: bool,
    pub is_cut_off: bool,
    pub responsive_count: usize,
    /// When an unresponsive voter last answered again.
    pub revived_at: Duration,
    pub sent_frame_count: u32,
    /// The messages received before the present activity interval.
    arrival_total: u64,
    /// The shortest time from a first probe to a reply, over all members.
    pub min_reply_time: Option<Duration>,
    is_sweep_needed: bool,
    unanswered_probe_count: u32,
    last_probed: Option<MemberId>,
    voter_cursor: usize,
    root_cursor: usize,
    probe_timer: Timer,
    sweep_timer: Timer,
    activity_timer: Timer,
    root_timer: Timer,
}

impl Engine {
    pub(super) fn record_packet(&mut self, peer: MemberId) {
        let state = &mut self.peers[peer];
        if state.is_voter && !state.is_responsive(self.now) {
            (self.liveness.revived_at, self.liveness.is_sweep_needed) = (self.now, true);
            self.reannouncer.record_return(self.now);
        }
        (state.heard_at, state.unanswered_since) = (Some(self.now), None);
    }

    /// Sends a control packet that honest members answer.
    pub(super) fn send_requests(&mut self, peers: Vec<MemberId>, bytes: &Bytes) {
        for &peer in peers.iter().filter(|&&peer| peer != self.member_id) {
            self.peers[peer].unanswered_since.get_or_insert(self.now);
        }
        self.send_to_all(peers, Class::Control, bytes);
    }

    pub(super) fn send_probes(&mut self, peers: Vec<MemberId>, salt: Option<Nonce>) {
        for peer in peers {
            let is_subscribed = self.peers[peer].is_voter && !self.catch_up.declines_votes;
            let is_recovering = self.is_recovering() && salt.is_some();
            let probe = Probe { roster_version: self.roster.version, is_subscribed, is_recovering, salt };
            let state = &mut self.peers[peer];
            let series = &mut state.probe_series;
            if series.reply_count >= series.sent_count
                || state.probed_at.is_none_or(|at| self.now >= at + RESPONSE_TIMEOUT)
            {
                *series = ProbeSeries { started_at: self.now, ..ProbeSeries::default() };
            }
            series.sent_count += 1;
            state.probed_at = Some(self.now);
            self.send_requests(vec![peer], &Packet::Probe(probe).encode());
        }
    }

    pub(super) fn handle_probe(&mut self, peer: MemberId, probe: Probe) {
        self.handle_roster_version(peer, probe.roster_version);
        self.peers[peer].has_unsubscribed = !probe.is_subscribed;
        self.set_subscription(peer, probe.is_subscribed);
        if probe.salt.is_some() && !self.try_charge_work(peer, 10 + self.roster.members.len() / 100) {
            return;
        }
        match if probe.is_recovering { self.find_latest_header(peer) } else { Ok(None) } {
            Ok(latest_header) => self.send_probe_reply(peer, probe.salt, latest_header),
            Err(lookup) => self.defer_request(peer, Request::Probe(probe.salt), &[lookup]),
        }
    }

    pub(super) fn send_probe_reply(&mut self, peer: MemberId, salt: Option<Nonce>, latest_header: Option<Header>) {
        let reply = ProbeReply {
            roster_version: self.roster.version,
            frontier_digest: salt.map(|salt| (salt, self.compute_frontier_digest(salt))),
            evidence_digest: self.evidence.digest,
            latest_header: latest_header.map(|header| header.bytes().clone()),
        };
        self.send_reply(peer, &Packet::ProbeReply(reply));
    }

    pub(super) fn handle_probe_reply(&mut self, peer: MemberId, reply: ProbeReply) {
        self.handle_roster_version(peer, reply.roster_version);
        let state = &mut self.peers[peer];
        if state.probed_at.is_none() {
            return;
        }
        let series = state.probe_series;
        state.probe_series.reply_count = series.reply_count.saturating_add(1);
        if series.reply_count == 0 {
            let elapsed = self.now - series.started_at;
            let minimum = self.record_reply_time(elapsed);
            let state = &mut self.peers[peer];
            // A reply to a repeated probe cannot be timed, but on a slow link no member answers the first in time.
            if series.sent_count == 1 {
                state.record_round_trip(elapsed);
            } else if (INITIAL_ROUND_TRIP_TIME..RESPONSE_TIMEOUT).contains(&minimum) {
                state.untimed_round_trip_time = minimum;
            }
        }
        if let Some(bytes) = reply.latest_header {
            self.handle_own_header(peer, bytes);
        }
        let is_periodic = std::mem::take(&mut self.peers[peer].is_periodic_probe_pending);
        if is_periodic {
            self.liveness.unanswered_probe_count = 0;
            self.compare_evidence(peer, reply.evidence_digest);
        }
        if let Some((salt, digest)) = reply.frontier_digest {
            self.handle_frontier_digest(peer, salt, digest, is_periodic);
        }
    }

    /// Records the time from a request to its reply, and returns the minimum so far. The replies to the first probes
    /// after an outage include the outage, so a faster reply corrects all estimates that came from them.
    pub(super) fn record_reply_time(&mut self, elapsed: Duration) -> Duration {
        let minimum = self.liveness.min_reply_time.map_or(elapsed, |minimum| minimum.min(elapsed));
        if self.liveness.min_reply_time.replace(minimum) > Some(minimum) {
            self.peers
                .iter_mut()
                .for_each(|peer| peer.untimed_round_trip_time = peer.untimed_round_trip_time.min(minimum));
        }
        minimum
    }

    /// Arrivals mark the network as busy at once. The repair traffic that suits an idle network would double the
    /// packets of a peak's first seconds, and of an overload in which no vote can be cast.
    fn update_activity(&mut self) {
        let arrival_total = self.counters.pushed_messages + self.counters.pulled_messages;
        let has_many_arrivals = arrival_total >= self.liveness.arrival_total + BUSY_ARRIVAL_COUNT;
        self.liveness.is_network_busy |= has_many_arrivals;
        if self.liveness.activity_timer.try_fire(self.now, ACTIVITY_INTERVAL.max(self.vote_interval() * 4)) {
            // The three frames of a single message do not make a network busy.
            let frame_count = std::mem::take(&mut self.liveness.sent_frame_count);
            let is_voting = frame_count >= if self.liveness.is_network_busy { 2 } else { 4 };
            (self.liveness.is_network_busy, self.liveness.arrival_total) =
                (is_voting || has_many_arrivals, arrival_total);
            if is_voting {
                self.probe_silent_voters();
            }
        }
    }

    pub(super) fn maintain_liveness(&mut self) {
        self.update_activity();
        if self.liveness.probe_timer.try_fire(self.now, PROBE_INTERVAL) {
            self.probe_next_voter();
        }
        if self.liveness.is_sweep_needed
            && self.liveness.sweep_timer.try_fire(self.now, self.settings.extend_timeout(SWEEP_INTERVAL))
        {
            self.liveness.is_sweep_needed = false;
            let peers = self.voters.iter().copied().filter(|&peer| !self.peers[peer].is_responsive(self.now));
            self.send_probes(peers.collect(), None);
        }
        self.probe_roots();
        self.update_connectivity();
    }

    fn probe_next_voter(&mut self) {
        self.liveness.voter_cursor += 1;
        let Some(&peer) = self.voters.get(self.liveness.voter_cursor % self.voters.len().max(1)) else { return };
        self.peers[peer].is_periodic_probe_pending = true;
        let salt = self.rng.random();
        self.send_probes(vec![peer], Some(salt));
        // One lost packet must not make a member unresponsive until its next turn.
        if let Some(previous) = self.liveness.last_probed.replace(peer)
            && self.peers[previous].unanswered_since.is_some()
            && self.peers[previous].is_responsive(self.now)
        {
            self.send_probes(vec![previous], Some(salt));
        }
        self.liveness.unanswered_probe_count += 1;
        if self.liveness.unanswered_probe_count == MAX_UNANSWERED_PROBES {
            self.send_probes(self.voters.clone(), None);
        }
    }

    /// A voter that sends no frames on a busy network may have restarted and lost its subscribers.
    fn probe_silent_voters(&mut self) {
        let timeout = FRAME_SILENCE_TIMEOUT.max(self.vote_interval() * 4);
        let mut silent = self.voters.clone();
        silent.retain(|&member| {
            let peer = &mut self.peers[member];
            if peer.stream.as_ref().is_some_and(|stream| self.now < stream.received_at + timeout) {
                peer.silent_probe_count = 0;
                return false;
            }
            let is_due = peer
                .probed_at
                .is_none_or(|probed_at| self.now >= probed_at + timeout * (1 << (peer.silent_probe_count / 3)));
            peer.silent_probe_count = (peer.silent_probe_count + u8::from(is_due)).min(12);
            is_due
        });
        self.send_probes(silent, None);
    }

    fn probe_roots(&mut self) {
        let topology = &self.relay.topology;
        let roots = (0..topology.stripe_count()).flat_map(|stripe| topology.get_roots(stripe)).copied();
        let root_count = (0..topology.stripe_count()).map(|stripe| topology.get_roots(stripe).len()).sum::<usize>();
        let cursor = self.liveness.root_cursor;
        let count = if cursor < root_count {
            INITIAL_ROOT_PROBES.min(root_count - cursor)
        } else {
            self.liveness.root_timer.try_fire(self.now, ROOT_PROBE_INTERVAL).into()
        };
        if count > 0 {
            self.liveness.root_cursor += count;
            let roots = roots.cycle().skip((cursor + self.member_id.index()) % root_count.max(1)).take(count);
            let peers = roots.filter(|&root| !self.peers[root].is_voter).collect();
            self.send_probes(peers, None);
        }
    }

    fn update_connectivity(&mut self) {
        let members = self.sample.members().iter();
        self.liveness.responsive_count = members.filter(|&&member| self.peers[member].is_responsive(self.now)).count();
        let is_cut_off = self.liveness.responsive_count < self.thresholds().commit_threshold.into();
        if std::mem::replace(&mut self.liveness.is_cut_off, is_cut_off) != is_cut_off {
            tracing::info!(is_cut_off, responsive_count = self.liveness.responsive_count, "connectivity changed");
            if !is_cut_off {
                self.handle_outage_end();
            }
        }
    }

    /// Catches up after a partition or a pause.
    pub(super) fn handle_outage_end(&mut self) {
        if self.start_round() {
            self.refresh_parents();
            self.reinject_outbox();
            self.extend_handover();
        }
    }
}
