//! Everything that the endpoint holds for one member.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use bytes::Bytes;
use nuhaven_proto::prefetch::prefetch_value;
use nuhaven_proto::roster::Member;
use nuhaven_proto::types::{Class, MemberId, REVOCATION_GRACE_PERIOD};

use crate::PeerInfo;
use crate::cipher::{CIPHER_OVERHEAD, Decrypted};
use crate::connector::Connector;
use crate::context::{Context, find_earliest};
use crate::queue::{ClassSet, SendQueues, get_max_age};
use crate::reassembly::Reassembly;
use crate::scheduler::Turn;
use crate::session::Session;
use crate::validator::AddressValidator;
use crate::wire;

/// A datagram that no session authenticates causes a probe if the peer has been silent for this long.
const UNKNOWN_SESSION_PROBE_INTERVAL: Duration = Duration::from_millis(250);
/// Sending causes a probe if the peer has been silent for this long and may be reachable at another address.
const FAILOVER_PROBE_INTERVAL: Duration = Duration::from_secs(3);

pub struct Peer {
    id: MemberId,
    member: Arc<Member>,
    /// New packets use the first session. The others still receive and repair: after a simultaneous open, the peer
    /// may send on the second, which must outlive the next rekeying.
    sessions: [Option<Box<Session>>; 3],
    connector: Connector,
    validator: AddressValidator,
    queues: SendQueues,
    /// Handshake attempts stop after this time.
    demand_until: Duration,
    last_received: Duration,
    last_probe_time: Duration,
    /// False if the session's address is the only one that the roster can yield.
    has_alternative_address: bool,
    /// Set once the member is revoked. Until then its existing sessions carry control packets, and no handshake runs.
    pub close_time: Option<Duration>,
    /// The classes under which the scheduler lists this peer.
    pub scheduled_classes: ClassSet,
    /// The deadline of this peer's entry in the endpoint's timers.
    pub scheduled_deadline: Option<Duration>,
    /// This peer's part of the endpoint's `uplink_backlog`.
    pub backlog_bytes: usize,
}

impl Peer {
    pub fn new(id: MemberId, member: Arc<Member>) -> Self {
        Self {
            id,
            member,
            sessions: [None, None, None],
            connector: Connector::default(),
            validator: AddressValidator::default(),
            queues: SendQueues::default(),
            demand_until: Duration::ZERO,
            last_received: Duration::ZERO,
            last_probe_time: Duration::ZERO,
            has_alternative_address: false,
            close_time: None,
            scheduled_classes: ClassSet::default(),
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
            self.connector = Connector::default();
            self.queues.drop_expired(context, Duration::MAX);
        }
        self.member = member.clone();
        self.update_address_state();
        true
    }

    /// Removes this peer's buffers and sessions from the totals in `context`.
    pub fn close(mut self, context: &mut Context) {
        context.counters.session_count -= u64::from(self.sessions[0].is_some());
        context.uplink_backlog -= self.backlog_bytes;
        self.queues.drop_expired(context, Duration::MAX);
        self.sessions.iter_mut().flatten().for_each(|session| session.drop_expired(context, Duration::MAX));
    }

    pub fn iter_reassemblies(&mut self) -> impl Iterator<Item = &mut Reassembly> {
        self.sessions.iter_mut().flatten().map(|session| &mut session.reassembly)
    }

    /// The time since which the oldest packet or record has been in a send queue or a retransmit buffer.
    pub fn get_oldest_send_time(&self) -> Option<Duration> {
        let records = self.sessions.iter().flatten().map(|session| session.sender.get_oldest_time());
        find_earliest(records.chain([self.queues.get_oldest_time()]))
    }

    pub fn count_send_bytes(&self) -> usize {
        let retransmit_bytes: usize = self.sessions.iter().flatten().map(|session| session.sender.memory_bytes).sum();
        retransmit_bytes + self.queues.count_memory_bytes()
    }

    /// Drops what entered a send queue or a retransmit buffer by `time`.
    pub fn evict_send_buffers(&mut self, context: &mut Context, time: Duration) {
        self.queues.evict_packets(context, time);
        self.sessions.iter_mut().flatten().for_each(|session| session.sender.evict_records(context, time));
    }

    pub fn prefetch_sessions(&self) {
        self.sessions.iter().flatten().for_each(|session| prefetch_value(&**session));
    }

    pub fn get_info(&self) -> Option<PeerInfo> {
        let session = self.sessions[0].as_ref()?;
        Some(PeerInfo {
            address: session.address,
            round_trip_time: session.round_trip_time(),
            last_received: self.last_received,
        })
    }

    pub fn push_packet(&mut self, context: &mut Context, class: Class, packet: Bytes) {
        if self.close_time.is_some() && class != Class::Control {
            context.counters.dropped_packets += 1;
            return;
        }
        self.demand_until = self.demand_until.max(context.now + get_max_age(class));
        self.queues.push_packet(context, class, packet);
        // A returning peer pulls what it has missed, and queued copies would take its downlink.
        if matches!(class, Class::Inject | Class::Push)
            && self.sessions[0].as_ref().is_some_and(|session| session.is_unresponsive(context.now))
        {
            self.queues.drop_expired_in_class(context, class, Duration::MAX);
        }
        if self.has_alternative_address {
            self.probe_if_silent(context, FAILOVER_PROBE_INTERVAL);
        }
    }

    pub fn get_sendable_classes(&self) -> ClassSet {
        let Some(session) = self.sessions[0].as_ref().filter(|_| !self.validator.is_pending()) else {
            return ClassSet::default();
        };
        let retransmissions = self.sessions.iter().flatten().filter_map(|session| session.next_retransmission_class());
        retransmissions.fold(session.get_sendable_classes(&self.queues), ClassSet::with)
    }

    pub fn count_message_bytes(&self) -> usize {
        self.queues.count_bytes(ClassSet::MESSAGES)
    }

    pub fn update_backlog(&mut self, context: &mut Context) {
        let session = self.sessions[0].as_ref().filter(|_| !self.validator.is_pending());
        context.uplink_backlog -= self.backlog_bytes;
        self.backlog_bytes = session.map_or(0, |session| session.count_sendable_bytes(&self.queues));
        context.uplink_backlog += self.backlog_bytes;
    }

    pub fn send_turn(&mut self, context: &mut Context, turn: Turn) {
        if self.validator.is_pending() {
            return;
        }
        self.sessions.iter_mut().flatten().for_each(|session| session.send_retransmissions(context, turn));
        if let Some(session) = &mut self.sessions[0] {
            session.send_queued(context, &mut self.queues, turn);
        }
    }

    /// Handles a datagram that names this peer as its sender. Returns `None` if it is rejected.
    pub fn handle_datagram(
        &mut self,
        context: &mut Context,
        source: SocketAddr,
        datagram: &[u8],
        plaintext: &mut [u8],
        handler: &mut impl FnMut(Class, Bytes),
    ) -> Option<()> {
        match *datagram.first()? {
            wire::INITIATION if self.close_time.is_none() => {
                let datagram = datagram.try_into().ok()?;
                self.connector.prepare_key(context, self.id, &self.member);
                return self.connector.handle_initiation(context, source, datagram);
            }
            wire::RESPONSE => {
                let mut session = self.connector.handle_response(context, source, datagram.try_into().ok()?)?;
                if self.queues.next_deadline().is_none_or(|expiry| expiry <= context.now) {
                    // The responder uses the session only after its first datagram.
                    session.send_probe(context);
                }
                self.install_session(context, session);
            }
            wire::DATA if datagram.len() > CIPHER_OVERHEAD => {
                let Some((index, decrypted)) = self.decrypt_datagram(context, source, datagram, plaintext) else {
                    self.handle_unknown_session(context, source);
                    return None;
                };
                let session = self.sessions[index].as_mut()?;
                let handler = &mut |class, packet| {
                    if self.close_time.is_none() || class == Class::Control {
                        handler(class, packet);
                    }
                };
                let plaintext = &plaintext[..decrypted.plaintext_size];
                let request_nonce = session.handle_plaintext(context, decrypted.nonce, plaintext, handler);
                if let Some(request_nonce) = request_nonce.filter(|_| index == 0) {
                    self.validator.handle_report(context, session, request_nonce);
                }
                if decrypted.is_newest && session.address != source {
                    self.set_address(context, source);
                }
            }
            _ => return None,
        }
        self.last_received = context.now;
        Some(())
    }

    pub fn next_deadline(&self) -> Option<Duration> {
        let sessions = self.sessions.iter().flatten().map(|session| session.next_deadline());
        let retries = [self.get_handshake_deadline(), self.get_challenge_deadline()];
        find_earliest(sessions.chain(retries).chain([self.queues.next_deadline(), self.close_time]))
    }

    pub fn handle_timeout(&mut self, context: &mut Context) {
        self.queues.drop_expired(context, context.now);
        self.sessions.iter_mut().flatten().for_each(|session| session.handle_timeout(context));
        if self.get_challenge_deadline().is_some_and(|deadline| deadline <= context.now)
            && let Some(session) = &mut self.sessions[0]
        {
            self.validator.send_challenge(context, session);
        }
        if self.get_handshake_deadline().is_some_and(|deadline| deadline <= context.now) {
            if let Some(session) = &self.sessions[0] {
                self.connector.address_hint.get_or_insert(session.address);
            }
            self.connector.prepare_key(context, self.id, &self.member);
            self.connector.send_initiation(context, &self.member);
        }
    }

    fn get_challenge_deadline(&self) -> Option<Duration> {
        self.validator.get_retry_time().filter(|deadline| *deadline < self.demand_until)
    }

    fn get_handshake_deadline(&self) -> Option<Duration> {
        let start = self.sessions[0].as_ref().map_or(Some(Duration::ZERO), |session| session.get_replacement_time())?;
        Some(start.max(self.connector.next_attempt_time))
            .filter(|deadline| *deadline < self.demand_until && self.close_time.is_none())
    }

    /// Returns the index of the session that authenticates `datagram`.
    fn decrypt_datagram(
        &mut self,
        context: &mut Context,
        source: SocketAddr,
        datagram: &[u8],
        plaintext: &mut [u8],
    ) -> Option<(usize, Decrypted)> {
        for (index, session) in self.sessions.iter_mut().flatten().enumerate() {
            if let Some(decrypted) = session.cipher.decrypt_datagram(datagram, plaintext) {
                return Some((index, decrypted));
            }
        }
        let (session, decrypted) = self.connector.confirm_session(context, source, datagram, plaintext)?;
        self.install_session(context, session);
        Some((0, decrypted))
    }

    /// The peer may hold a session that this node lost in a restart. The datagram may also be forged, so it closes
    /// nothing: it starts a handshake if there is no session, or if the session's probe stays unanswered.
    fn handle_unknown_session(&mut self, context: &mut Context, source: SocketAddr) {
        let has_session = self.sessions[0].is_some();
        let demand = if has_session { get_max_age(Class::Control) } else { UNKNOWN_SESSION_PROBE_INTERVAL };
        self.demand_until = self.demand_until.max(context.now + demand);
        self.connector.address_hint = Some(source);
        self.probe_if_silent(context, UNKNOWN_SESSION_PROBE_INTERVAL);
    }

    fn probe_if_silent(&mut self, context: &mut Context, interval: Duration) {
        if let Some(session) = &mut self.sessions[0]
            && self.last_received.max(self.last_probe_time) + interval <= context.now
        {
            self.last_probe_time = context.now;
            session.send_probe(context);
        }
    }

    fn install_session(&mut self, context: &mut Context, session: Box<Session>) {
        let address = session.address;
        context.counters.session_count += u64::from(self.sessions[0].is_none());
        self.sessions.rotate_right(1);
        if let Some(mut oldest) = self.sessions[0].replace(session) {
            oldest.drop_expired(context, Duration::MAX);
        }
        self.queues.reset_offsets();
        self.set_address(context, address);
    }

    fn set_address(&mut self, context: &mut Context, address: SocketAddr) {
        self.sessions.iter_mut().flatten().for_each(|session| session.address = address);
        if let Some(session) = &mut self.sessions[0] {
            self.validator.check_address(context, session, &self.member);
        }
        self.update_address_state();
    }

    fn update_address_state(&mut self) {
        let address = self.sessions[0].as_ref().map(|session| session.address);
        self.has_alternative_address = self.member.addresses.iter().any(|name| name.parse().ok() != address);
    }
}
