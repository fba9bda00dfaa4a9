//! Everything that the endpoint holds for one member.

use std::{cmp::Reverse, net::SocketAddr, sync::Arc, time::Duration};

use bytes::Bytes;
use nuhaven_proto::keys::PublicKeys;
use nuhaven_proto::prefetch::prefetch_value;
use nuhaven_proto::roster::{Member, Quota};
use nuhaven_proto::types::{Class, MemberId, REVOCATION_GRACE_PERIOD};
use nuhaven_proto::wire::Packet;

use crate::cipher::{CIPHER_OVERHEAD, Decrypted};
use crate::connector::Connector;
use crate::context::{Context, find_earliest};
use crate::handshake::PeerKey;
use crate::introduction::{Introduction, is_roster_request, is_roster_response};
use crate::liveness::PEER_TIMEOUT;
use crate::queue::{Lane, LaneSet, PeerQueues};
use crate::rate_limit::RateLimit;
use crate::reassembly::Reassembly;
use crate::scheduler::Turn;
use crate::session::Session;
use crate::socket::Route;
use crate::{PeerInfo, Socket, UnreachableCause, wire};

/// A vote that has waited this long is superseded by later ones.
const MAX_VOTE_AGE: Duration = Duration::from_secs(1);
/// A datagram that no session authenticates causes handshake attempts for this long, if there is no session.
const UNKNOWN_SESSION_DEMAND: Duration = Duration::from_millis(250);
/// A peer is reported as unreachable after this long without an answer.
const UNREACHABLE_DELAY: Duration = Duration::from_secs(2);
/// It is no longer reported when this node has not tried to reach it for this long.
const UNREACHABLE_DURATION: Duration = Duration::from_secs(30);
/// The engine is told of a second session at most once in this interval.
const SECOND_SESSION_INTERVAL: Duration = Duration::from_secs(1);
/// The kind and the term of a [`Packet::PromisedTerm`].
const MAX_PROMISED_TERM_SIZE: usize = 6;

pub struct Peer {
    id: MemberId,
    member: Arc<Member>,
    /// New packets use the first session. The others still receive and repair: after a simultaneous open, the peer
    /// may send on the second, which must outlive the next rekeying. Each has its own route and liveness, since it
    /// may belong to another process with the member's key.
    sessions: [Option<Box<Session>>; 3],
    second_session_limit: RateLimit,
    pub connector: Box<Connector>,
    /// The last address at which the peer answered a challenge.
    validated_address: Option<SocketAddr>,
    /// Since when the sessions before the first one were unanswered. A handshake at an unvalidated address is no answer.
    unvalidated_since: Option<Duration>,
    queues: PeerQueues,
    /// The start of the period that ends at `demand_until`.
    demand_since: Duration,
    /// Handshake attempts stop after this time, unless packets are queued.
    demand_until: Duration,
    /// The start of an earlier wait for an answer, if that timed out and nothing has arrived since.
    failed_since: Option<Duration>,
    last_received: Duration,
    margin: Duration,
    /// Set once the member is revoked. Until then its existing sessions carry control packets, and no handshake runs.
    pub close_time: Option<Duration>,
    introduced_key: Option<Box<IntroducedKey>>,
    /// The lanes under which the scheduler lists this peer.
    pub scheduled_lanes: LaneSet,
    /// The deadline of this peer's entry in the endpoint's timers.
    pub scheduled_deadline: Option<Duration>,
    /// This peer's part of the endpoint's `uplink_backlog`.
    backlog_bytes: usize,
}

/// The unlisted key that the sessions use instead of the member's.
struct IntroducedKey {
    introduction: Introduction,
    /// When the peer is closed unless the sessions are used.
    expiry: Duration,
    listed_key: Option<PeerKey>,
}

impl Peer {
    pub fn new(id: MemberId, member: Arc<Member>) -> Self {
        Self {
            id,
            member,
            sessions: [None, None, None],
            second_session_limit: RateLimit::default(),
            connector: Box::default(),
            validated_address: None,
            unvalidated_since: None,
            queues: PeerQueues::default(),
            demand_since: Duration::ZERO,
            demand_until: Duration::ZERO,
            failed_since: None,
            last_received: Duration::ZERO,
            margin: Duration::ZERO,
            close_time: None,
            introduced_key: None,
            scheduled_lanes: LaneSet::default(),
            scheduled_deadline: None,
            backlog_bytes: 0,
        }
    }

    /// Applies a new roster entry. Returns false if the entry invalidates the sessions.
    pub fn update_member(&mut self, context: &mut Context, member: &Arc<Member>) -> bool {
        if member.keys.transport != self.member.keys.transport || (self.member.is_revoked && !member.is_revoked) {
            return false;
        }
        if member.is_revoked && self.close_time.is_none() {
            self.close_time = Some(context.now + REVOCATION_GRACE_PERIOD);
            std::mem::take(&mut self.connector).take_initiator(context);
            self.queues.drop_packets(context, LaneSet::ALL, Duration::MAX);
        }
        self.member = member.clone();
        self.update_alternative_routes(context);
        true
    }

    /// Continues the handshakes with the introduced key, if the listed one fails and the peer claims a newer roster.
    pub fn handle_introduction(&mut self, context: &mut Context, introduction: Introduction) {
        if introduction.roster_version > context.own_introduction.roster_version
            && introduction.transport_key != self.member.keys.transport
            && self.introduced_key.is_none()
            && self.connector.has_failed_repeatedly()
        {
            self.use_introduced_key(context, introduction);
            self.extend_demand(context.now, PEER_TIMEOUT);
        }
    }

    /// Creates a peer that the roster does not list as active. It has no address, so it waits for an initiation.
    pub fn from_invitation(context: &mut Context, id: MemberId, introduction: Introduction) -> Self {
        let keys = PublicKeys { signing: [0; 32], transport: [0; 32] };
        let mut peer = Self::new(id, Arc::new(Member::new("", keys, Vec::new(), Quota::DEFAULT)));
        peer.use_introduced_key(context, introduction);
        peer
    }

    fn use_introduced_key(&mut self, context: &mut Context, introduction: Introduction) {
        self.queues.drop_packets(context, LaneSet::ALL, Duration::MAX);
        let listed_key = self.connector.replace_key(context, self.id, introduction.transport_key);
        self.introduced_key =
            Some(Box::new(IntroducedKey { introduction, expiry: context.now + PEER_TIMEOUT, listed_key }));
    }

    /// Extends the running timeouts by the time that a round trip spends in queues, so they shrink again with it.
    pub fn set_margin(&mut self, margin: Duration) {
        if !margin.is_zero() || !self.margin.is_zero() {
            self.margin = margin;
            self.sessions.iter_mut().flatten().for_each(|session| session.set_margin(margin));
        }
    }

    pub fn has_introduced_key(&self) -> bool {
        self.introduced_key.is_some()
    }

    pub fn get_expiry(&self) -> Option<Duration> {
        self.introduced_key.as_ref().map(|key| key.expiry).or(self.close_time)
    }

    /// Removes this peer's buffers and sessions from the totals in `context`.
    pub fn close(mut self, context: &mut Context) {
        context.counters.session_count -= u64::from(self.sessions[0].is_some());
        context.uplink_backlog -= self.backlog_bytes;
        self.connector.take_initiator(context);
        self.queues.drop_packets(context, LaneSet::ALL, Duration::MAX);
        self.sessions.iter_mut().flatten().for_each(|session| session.release_buffers(context));
    }

    /// Omits a session that has been silent for [`UNREACHABLE_DELAY`] while the peer was heard, as after its restart.
    pub fn has_partial_packet(&self, class: Class) -> bool {
        self.sessions.iter().flatten().any(|session| {
            self.last_received < session.last_received + UNREACHABLE_DELAY
                && session.reassembly.has_partial_packet(class)
        })
    }

    pub fn has_heavy_loss(&self) -> bool {
        self.sessions.iter().flatten().any(|session| session.receiver.has_heavy_loss())
    }

    pub fn iter_reassemblies(&mut self) -> impl Iterator<Item = &mut Reassembly> {
        self.sessions.iter_mut().flatten().map(|session| &mut session.reassembly)
    }

    /// The time since which the oldest packet has been in a send queue or a retransmit buffer.
    pub fn get_oldest_send_time(&self) -> Option<Duration> {
        let times = self.sessions.iter().flatten().map(|session| session.sender.as_ref()?.get_oldest_time());
        find_earliest(times.chain([self.queues.get_oldest_time(LaneSet::ALL)]))
    }

    pub fn count_send_bytes(&self) -> usize {
        let senders = self.sessions.iter().flatten().filter_map(|session| session.sender.as_ref());
        senders.map(|sender| sender.memory_bytes).sum::<usize>() + self.queues.count_bytes(LaneSet::ALL)
    }

    /// Drops what entered a send queue or a retransmit buffer by `time`.
    pub fn evict_send_buffers(&mut self, context: &mut Context, time: Duration) {
        self.queues.drop_packets(context, LaneSet::ALL, time);
        self.sessions.iter_mut().flatten().for_each(|session| session.drop_sent_packets(context, time));
    }

    /// Drops the queued responses whose pulls have timed out. The engine has accepted them for a faster uplink, once per
    /// repeated pull, and the copies could keep a slow one from serving anything new for minutes.
    pub fn drop_overdue_responses(&mut self, context: &mut Context) {
        if let Some(time) = context.now.checked_sub(PEER_TIMEOUT) {
            self.queues.drop_packets(context, LaneSet::default().with(Lane::Pull), time);
        }
    }

    pub fn prefetch_sessions(&self) {
        self.sessions.iter().flatten().for_each(|session| prefetch_value(&**session));
    }

    pub fn get_info(&self, context: &Context) -> Option<PeerInfo> {
        let Session { channel, peer_version, .. } = self.sessions[0].as_deref()?;
        Some(PeerInfo {
            address: channel.route.address,
            round_trip_time: channel.liveness.round_trip_time,
            path_mtu: channel.path_mtu.mtu,
            last_received: self.last_received,
            version: *peer_version,
            wire_version: context.identity.version.negotiate_wire_version(peer_version)?,
        })
    }

    pub fn find_unreachable_cause(
        &self,
        now: Duration,
        context: &Context,
        socket: &dyn Socket,
    ) -> Option<UnreachableCause> {
        if self.close_time.is_some() || self.demand_until.is_zero() || now > self.demand_until + UNREACHABLE_DURATION {
            return None;
        }
        let since = self.failed_since.or(self.get_unanswered_since());
        let Some(since) = since.filter(|since| now >= *since + UNREACHABLE_DELAY) else {
            return self.sessions[0]
                .as_ref()?
                .channel
                .path_mtu
                .is_below_minimum
                .then_some(UnreachableCause::PacketSize);
        };
        // Datagrams that were in flight when the peer failed arrive within `UNREACHABLE_DELAY / 2`.
        let is_receiving =
            self.last_received > (since + UNREACHABLE_DELAY / 2).max(now.saturating_sub(PEER_TIMEOUT * 2));
        let default_cause = if is_receiving { UnreachableCause::OneWay } else { UnreachableCause::NoAnswer };
        Some(self.connector.find_failure_cause(now, context, socket).unwrap_or(default_cause))
    }

    pub fn push_packet(&mut self, context: &mut Context, class: Class, packet: Bytes) {
        if self.close_time.is_some() && class != Class::Control {
            context.counters.dropped_packets += 1;
            return;
        }
        if let Some(key) = &mut self.introduced_key {
            if !is_roster_request(class, &packet) {
                context.counters.dropped_packets += 1;
                return;
            }
            key.expiry = context.now + PEER_TIMEOUT;
        }
        self.extend_demand(context.now, PEER_TIMEOUT);
        if class == Class::Control
            && packet.len() <= MAX_PROMISED_TERM_SIZE
            && matches!(Packet::decode(&packet), Some(Packet::PromisedTerm(_)))
        {
            for session in self.sessions[1..].iter_mut().flatten().filter(|session| session.is_validated()) {
                session.send_unsequenced_packets(context, &[(class, &packet)]);
            }
        }
        let lane = Lane::from_packet(class, packet.len());
        self.queues.push_packet(context, lane, packet);
        // A returning peer pulls what it has missed, and queued copies would take its downlink.
        if LaneSet::RELAYED.contains(lane)
            && self.sessions[0].as_ref().is_some_and(|session| session.channel.liveness.is_timed_out())
            && context.now >= self.last_received + UNREACHABLE_DELAY
        {
            self.queues.drop_packets(context, LaneSet::default().with(lane), Duration::MAX);
        }
    }

    /// Returns the session on which a vote can leave now, if it is in a state that needs no timer.
    pub fn prepare_direct_send(&mut self, now: Duration) -> Option<&mut Session> {
        if self.get_expiry().is_some() || !self.queues.filter_non_empty(LaneSet::UNSEQUENCED).is_empty() {
            return None;
        }
        self.extend_demand(now, PEER_TIMEOUT);
        self.sessions[0]
            .as_deref_mut()
            .filter(|session| session.is_validated() && session.get_replacement_time().is_none())
    }

    /// Returns whether this peer is an active member that may respond to timing requests.
    pub fn can_witness(&self, now: Duration) -> bool {
        // This node's own queue may have caused the timeout.
        let is_heard = now < self.last_received + PEER_TIMEOUT;
        let is_working =
            |session: &Session| session.is_validated() && (is_heard || !session.channel.liveness.is_timed_out());
        self.get_expiry().is_none() && self.sessions[0].as_deref().is_some_and(is_working)
    }

    pub fn get_validated_session(&mut self) -> Option<&mut Session> {
        self.sessions[0].as_deref_mut().filter(|session| session.is_validated())
    }

    /// The lanes that can send now. Also updates `context.uplink_backlog`.
    pub fn poll_sendable_lanes(&mut self, context: &mut Context) -> LaneSet {
        let [Some(session), old_sessions @ ..] = &self.sessions else { return LaneSet::default() };
        let lanes = session.get_sendable_lanes(&self.queues, LaneSet::ALL);
        let sequenced_bytes = self.count_unsent_bytes(lanes.intersection(LaneSet::SEQUENCED));
        let backlog_bytes = self.queues.count_bytes(lanes.intersection(LaneSet::UNSEQUENCED))
            + sequenced_bytes.min(session.get_free_window());
        context.uplink_backlog = context.uplink_backlog + backlog_bytes - self.backlog_bytes;
        self.backlog_bytes = backlog_bytes;
        let old_sessions = old_sessions.iter().flatten();
        old_sessions
            .map(|session| session.get_sendable_lanes(&self.queues, LaneSet::default()))
            .fold(lanes, LaneSet::union)
    }

    /// The bytes of `lanes` that have never been sent.
    pub fn count_unsent_bytes(&self, lanes: LaneSet) -> usize {
        let sender = self.sessions[0].as_ref().and_then(|session| session.sender.as_ref());
        self.queues.count_bytes(lanes) + sender.map_or(0, |sender| sender.count_unsent_bytes(lanes))
    }

    pub fn send_turn(&mut self, context: &mut Context, turn: Turn) {
        let [Some(session), old_sessions @ ..] = &mut self.sessions else { return };
        if turn.lanes == LaneSet::UNSEQUENCED {
            return session.send_unsequenced(context, &mut self.queues, turn);
        }
        let mut repair_turn = turn;
        repair_turn.lanes = LaneSet::default();
        old_sessions
            .iter_mut()
            .flatten()
            .for_each(|session| session.send_sequenced(context, &mut self.queues, repair_turn));
        session.send_sequenced(context, &mut self.queues, turn);
    }

    /// Handles a datagram that names this peer as its sender. Returns `None` if it is rejected.
    pub fn handle_datagram(
        &mut self,
        context: &mut Context,
        route: Route,
        datagram: &[u8],
        plaintext: &mut [u8],
        handler: &mut impl FnMut(Class, Bytes),
    ) -> Option<()> {
        let handshake_count = context.counters.handshakes;
        match wire::parse_type(datagram)? {
            (wire::HEADER_VERSION, wire::DATA) if datagram.len() > CIPHER_OVERHEAD => {
                self.handle_data(context, route, datagram, plaintext, handler)?;
            }
            (_, wire::INITIATION) if self.close_time.is_none() => {
                // An introduction is false if the listed key is in use, and must not keep its holder out.
                if let Some(key) = &mut self.introduced_key
                    && key.listed_key.as_ref().is_some_and(|listed| listed.verify_datagram(datagram).is_some())
                {
                    key.expiry = context.now;
                    return None;
                }
                self.connector.prepare_key(context, self.id, &self.member);
                self.connector.handle_initiation(context, route, datagram)?;
            }
            (wire::HEADER_VERSION, wire::RESPONSE) => {
                let mut session = self.connector.handle_response(context, route, datagram)?;
                self.drop_expired_packets(context);
                if self.queues.filter_non_empty(LaneSet::ALL).is_empty() {
                    // The responder uses the session only after its first datagram.
                    session.send_probe(context, true);
                }
                self.install_session(context, session);
            }
            _ => return None,
        }
        if let Some(key) = self.introduced_key.as_ref().filter(|_| context.counters.handshakes > handshake_count) {
            handler(Class::Control, key.introduction.create_advertisement());
        }
        self.last_received = context.now;
        Some(())
    }

    pub fn next_deadline(&self) -> Option<Duration> {
        let sessions = self.sessions.iter().flatten().map(|session| session.next_deadline());
        let vote_expiry = self.queues.get_oldest_time(LaneSet::VOTE).map(|time| time + MAX_VOTE_AGE);
        find_earliest(sessions.chain([
            self.get_handshake_deadline(),
            vote_expiry,
            self.get_queue_expiry(),
            self.get_expiry(),
        ]))
    }

    pub fn handle_timeout(&mut self, context: &mut Context) {
        self.sessions.iter_mut().flatten().for_each(|session| session.handle_timeout(context));
        self.drop_expired_packets(context);
        if self.get_handshake_deadline().is_some_and(|deadline| deadline <= context.now) {
            if let Some(session) = &self.sessions[0] {
                self.connector.route_hint.get_or_insert(session.channel.route);
            }
            self.connector.prepare_key(context, self.id, &self.member);
            self.connector.send_initiation(context, self.id, &self.member);
        }
    }

    fn is_validated(&self) -> bool {
        self.sessions[0].as_ref().is_some_and(|session| session.is_validated())
    }

    fn is_unresponsive(&self) -> bool {
        self.sessions[0].as_ref().is_some_and(|session| session.channel.liveness.is_unresponsive())
    }

    fn extend_demand(&mut self, now: Duration, duration: Duration) {
        if now >= self.demand_until {
            if self.demand_until.is_zero() || now > self.demand_until + UNREACHABLE_DURATION {
                self.failed_since = None;
            } else if self.sessions[0].is_none() || self.is_unresponsive() {
                self.failed_since = self.failed_since.or(self.get_unanswered_since());
            }
            self.demand_since = now;
            self.sessions[0].iter_mut().for_each(|session| session.channel.liveness.reset_timeout(now));
        }
        self.demand_until = self.demand_until.max(now + duration);
    }

    /// The time since which this node has waited for a session, or for a report on it.
    fn get_unanswered_since(&self) -> Option<Duration> {
        let Some(session) = &self.sessions[0] else { return Some(self.demand_since) };
        self.unvalidated_since.or(session.channel.liveness.unanswered_since)
    }

    fn get_timeout(&self) -> Duration {
        self.sessions[0].as_ref().map_or(PEER_TIMEOUT, |session| session.channel.liveness.get_peer_timeout())
    }

    /// The time at which the oldest packet has waited a whole timeout without any answer from the peer.
    fn get_queue_expiry(&self) -> Option<Duration> {
        Some(self.queues.get_oldest_time(LaneSet::ALL)?.max(self.get_unanswered_since()?) + self.get_timeout())
    }

    fn drop_expired_packets(&mut self, context: &mut Context) {
        if let Some(time) = context.now.checked_sub(MAX_VOTE_AGE) {
            self.queues.drop_packets(context, LaneSet::VOTE, time);
        }
        if self.get_queue_expiry().is_some_and(|expiry| expiry <= context.now) {
            self.queues.drop_packets(context, LaneSet::ALL, context.now - self.get_timeout());
        }
    }

    fn get_handshake_deadline(&self) -> Option<Duration> {
        let start = self.sessions[0].as_ref().map_or(Some(Duration::ZERO), |session| session.get_replacement_time())?;
        let deadline = start.max(self.connector.get_next_attempt_time(self.margin));
        let has_demand = deadline < self.demand_until || !self.queues.filter_non_empty(LaneSet::ALL).is_empty();
        (has_demand && self.close_time.is_none()).then_some(deadline)
    }

    fn handle_data(
        &mut self,
        context: &mut Context,
        route: Route,
        datagram: &[u8],
        plaintext: &mut [u8],
        handler: &mut impl FnMut(Class, Bytes),
    ) -> Option<()> {
        let Some((index, decrypted)) = self.decrypt_datagram(context, route, datagram, plaintext) else {
            // The peer may hold a session that this node lost in a restart. The datagram may also be forged, so it
            // closes nothing.
            self.connector.route_hint = Some(route);
            self.check_session(context);
            return None;
        };
        let session = self.sessions[index].as_mut()?;
        let mut has_packet = false;
        let handle_packet = &mut |class, packet: Bytes| {
            has_packet = true;
            if (self.close_time.is_none() || class == Class::Control)
                && (self.introduced_key.is_none() || is_roster_response(class, &packet))
            {
                handler(class, packet);
            }
        };
        let was_validated = session.is_validated();
        let is_probe = session.handle_plaintext(context, &decrypted, plaintext, handle_packet);
        if has_packet {
            session.last_packet_at = context.now;
        }
        if !was_validated && session.is_validated() {
            self.validated_address = Some(session.channel.route.address);
        }
        if decrypted.is_newest && session.channel.route != route {
            self.set_route(context, index, route);
        }
        self.failed_since = None;
        self.unvalidated_since = self.unvalidated_since.filter(|_| !self.is_validated());
        if has_packet && self.get_expiry().is_none() {
            self.check_second_process(context, index, handler);
        }
        // A process that cannot decrypt the first session's datagrams probes the session that it has.
        if is_probe && index > 0 || self.is_unresponsive() {
            self.check_session(context);
        }
        Some(())
    }

    /// Handles a packet on the session at `index`. If that has another address than the first, two processes may have the
    /// member's key. The engine then tells both which is the later one, and the earlier one stops sending.
    fn check_second_process(&mut self, context: &mut Context, index: usize, handler: &mut impl FnMut(Class, Bytes)) {
        let (Some(first), Some(other)) = (&self.sessions[0], &self.sessions[index]) else { return };
        if other.channel.route.address == first.channel.route.address || !other.is_validated() {
            return;
        }
        if context.now >= first.last_packet_at + UNREACHABLE_DELAY {
            self.sessions.swap(0, index);
            self.unvalidated_since = None;
            self.update_alternative_routes(context);
        }
        if self.second_session_limit.try_take_token(context.now, SECOND_SESSION_INTERVAL, 1) {
            handler(Class::Control, Packet::SecondSession.encode());
        }
    }

    /// Returns the index of the session that authenticates `datagram`.
    fn decrypt_datagram(
        &mut self,
        context: &mut Context,
        route: Route,
        datagram: &[u8],
        plaintext: &mut [u8],
    ) -> Option<(usize, Decrypted)> {
        for (index, session) in self.sessions.iter_mut().flatten().enumerate() {
            if let Some(decrypted) = session.channel.cipher.decrypt_datagram(datagram, plaintext) {
                return Some((index, decrypted));
            }
        }
        let (session, decrypted) = self.connector.confirm_session(context, route, datagram, plaintext)?;
        self.install_session(context, session);
        Some((0, decrypted))
    }

    /// Requests a datagram from the peer's present process.
    pub fn request_contact(&mut self, context: &mut Context) {
        self.extend_demand(context.now, PEER_TIMEOUT);
        self.check_session(context);
    }

    /// Starts a handshake if there is no session, or if the first session leaves a probe unanswered.
    fn check_session(&mut self, context: &mut Context) {
        self.extend_demand(
            context.now,
            if self.sessions[0].is_some() { self.get_timeout() } else { UNKNOWN_SESSION_DEMAND },
        );
        if let Some(session) = &mut self.sessions[0]
            && session.channel.liveness.is_probe_allowed(context.now)
        {
            session.send_probe(context, true);
        }
    }

    fn install_session(&mut self, context: &mut Context, session: Box<Session>) {
        let route = session.channel.route;
        context.counters.session_count += u64::from(self.sessions[0].is_none());
        self.failed_since = None;
        let unanswered_since = self.get_unanswered_since().filter(|_| self.sessions[0].is_some());
        // The session that the peer has left unused for longest is closed.
        self.sessions[1..].sort_by_key(|session| Reverse(session.as_ref().map(|session| session.last_received)));
        self.sessions.rotate_right(1);
        if let Some(mut oldest) = self.sessions[0].replace(session) {
            oldest.release_buffers(context);
        }
        self.set_route(context, 0, route);
        self.unvalidated_since = unanswered_since.filter(|_| !self.is_validated());
        // If only the route has failed, the previous session delivers the rest of its packets on the new one.
        if self.sessions[1].as_ref().is_some_and(|session| {
            session.channel.route != route && session.sender.as_ref().is_some_and(|sender| sender.memory_bytes > 0)
        }) {
            self.set_route(context, 1, route);
        }
    }

    /// A DNS name exempts no address from validation, because the member controls its records.
    fn set_route(&mut self, context: &mut Context, session_index: usize, route: Route) {
        let is_listed = self.member.addresses.iter().any(|name| name.parse() == Ok(route.address));
        if let Some(session) = &mut self.sessions[session_index] {
            session.set_route(context, route, is_listed || self.validated_address == Some(route.address));
        }
        self.update_alternative_routes(context);
    }

    fn update_alternative_routes(&mut self, context: &Context) {
        if let Some(session) = &mut self.sessions[0] {
            let is_other_address = |name: &String| name.parse() != Ok(session.channel.route.address);
            session.has_alternative_route =
                !context.source_names.is_empty() || self.member.addresses.iter().any(is_other_address);
        }
    }
}
