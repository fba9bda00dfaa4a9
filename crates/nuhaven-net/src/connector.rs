//! Handshakes with one peer: retries, address selection and rate limits.

use std::time::Duration;

use nuhaven_proto::roster::Member;
use nuhaven_proto::types::MemberId;
use nuhaven_proto::version::Version;

use crate::cipher::Decrypted;
use crate::context::Context;
use crate::handshake::{Initiator, Outcome, PeerKey, parse_header_version};
use crate::rate_limit::RateLimit;
use crate::resolver::Resolver;
use crate::session::Session;
use crate::socket::Route;
use crate::{Socket, UnreachableCause, rejection, wire};

/// Timeouts of consecutive attempts. The last one repeats.
const RETRY_TIMEOUTS_MILLIS: [u64; 3] = [250, 500, 1000];
/// An attempt uses this many of the peer's addresses, and of this node's, in rotation.
const MAX_PARALLEL_ADDRESSES: usize = 3;
/// Each responder runs `RESPONSE_BURST` key exchanges at once, and then one per `RESPONSE_INTERVAL`.
const RESPONSE_BURST: u32 = 4;
const RESPONSE_INTERVAL: Duration = Duration::from_secs(3);
/// All members share this further limit, which takes about 2% of a core. Only the retry of a refused initiation uses it, so
/// that it goes to the process that is still running.
const SHARED_RESPONSE_BURST: u32 = 100;
const SHARED_RESPONSE_INTERVAL: Duration = Duration::from_millis(10);
/// Limits a handshake's round-trip sample, which a busy peer inflates.
const MAX_INITIAL_ROUND_TRIP_TIME: Duration = Duration::from_millis(750);
/// A mismatch of keys or wire versions explains the failed attempts of this long after it was seen.
const MISMATCH_DURATION: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Connector {
    /// Derived at first use. The inner value is `None` if the roster lists an invalid key.
    peer_key: Option<Option<PeerKey>>,
    /// Kept until a session is established, so that a retry costs no key exchange.
    initiator: Option<Box<Initiator>>,
    attempt_count: usize,
    first_attempt_time: Duration,
    last_attempt_time: Duration,
    next_attempt_time: Duration,
    /// An unauthenticated route that the next attempt also takes.
    pub route_hint: Option<Route>,
    resolver: Resolver,
    /// The time and the cause of the last handshake that either side could not accept.
    mismatch: Option<(Duration, Mismatch)>,
    /// The highest timestamp received, plus one if that initiation was answered.
    min_fresh_timestamp: u64,
    /// Index 1 serves initiations from `min_fresh_timestamp`. Index 0 serves the rest: replays, which therefore cannot
    /// displace a new handshake, and a peer whose clock went backwards.
    responders: [Responder; 2],
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Mismatch {
    Key,
    /// The peer's version that is nearest to those of this node.
    WireVersion(u8),
}

/// Returns the wire version of a session.
fn negotiate_wire_version(own: &Version, peer: &Version) -> Result<u8, Mismatch> {
    let nearest_version = own.max_wire_version.min(peer.max_wire_version).max(peer.min_wire_version);
    own.negotiate_wire_version(peer).ok_or(Mismatch::WireVersion(nearest_version))
}

#[derive(Default)]
struct Responder {
    rate_limit: RateLimit,
    /// The timestamp of the last initiation that exceeded `rate_limit`, and the time of its first copy.
    refused: Option<(u64, Duration)>,
    pending: Option<Box<PendingSession>>,
}

/// A response whose initiator has not yet proved, with a first datagram, that its initiation was not a replay.
struct PendingSession {
    timestamp: u64,
    response: Vec<u8>,
    response_time: Duration,
    outcome: Outcome,
}

impl Connector {
    /// Derives the key that the other methods need, unless that is done.
    pub fn prepare_key(&mut self, context: &mut Context, id: MemberId, member: &Member) {
        self.peer_key.get_or_insert_with(|| {
            context.key_exchange_count += 1;
            PeerKey::new(&context.identity, id, member.keys.transport)
        });
    }

    /// Returns the previous key.
    pub fn replace_key(&mut self, context: &mut Context, id: MemberId, transport_key: [u8; 32]) -> Option<PeerKey> {
        self.take_initiator(context);
        context.key_exchange_count += 1;
        (self.attempt_count, self.next_attempt_time) = (0, context.now);
        self.peer_key.replace(PeerKey::new(&context.identity, id, transport_key)).flatten()
    }

    /// `margin` extends the timeout of an unanswered attempt.
    pub fn get_next_attempt_time(&self, margin: Duration) -> Duration {
        self.next_attempt_time + if self.attempt_count > 0 { margin } else { Duration::ZERO }
    }

    pub fn send_initiation(&mut self, context: &mut Context, id: MemberId, member: &Member) {
        let timeout = RETRY_TIMEOUTS_MILLIS[self.attempt_count.min(RETRY_TIMEOUTS_MILLIS.len() - 1)];
        let routes = self.select_routes(context, member);
        if self.attempt_count == 0 {
            self.first_attempt_time = context.now;
        }
        self.attempt_count += 1;
        self.last_attempt_time = context.now;
        self.next_attempt_time = context.now + Duration::from_millis(timeout);
        if self.initiator.is_none() {
            context.key_exchange_count += 1;
            self.initiator =
                self.peer_key().and_then(|key| Initiator::new(&mut context.identity, key, context.now)).map(Box::new);
        }
        if let Some(initiator) = &self.initiator {
            context.initiations.insert(*initiator.get_mac(), id);
            for route in routes {
                context.batch.push_copy(route, &initiator.datagram);
                if self.has_failed_repeatedly() {
                    rejection::send_legacy_query(context, route, initiator.get_mac());
                }
            }
        }
    }

    /// Returns `None` if the datagram is rejected.
    pub fn handle_initiation(&mut self, context: &mut Context, route: Route, datagram: &[u8]) -> Option<()> {
        let peer_key = self.peer_key.as_ref()?.as_ref()?;
        let version = parse_header_version(datagram, wire::INITIATION)?;
        let initiation = peer_key.verify_datagram(datagram);
        if initiation.is_some() && version != wire::HEADER_VERSION {
            self.mismatch = Some((context.now, Mismatch::WireVersion(version)));
        }
        let Some(initiation) = initiation.filter(|_| version == wire::HEADER_VERSION) else {
            let introduction = (version == wire::HEADER_VERSION).then_some(context.own_introduction);
            rejection::send_rejection(context, route, datagram, introduction);
            return None;
        };
        self.mismatch.take_if(|(_, mismatch)| *mismatch == Mismatch::Key);
        let timestamp = initiation.timestamp;
        let mut pending_sessions = self.responders.iter_mut().filter_map(|responder| responder.pending.as_mut());
        if let Some(pending) = pending_sessions.find(|pending| pending.timestamp == timestamp) {
            if context.now > pending.response_time + MAX_INITIAL_ROUND_TRIP_TIME {
                pending.response_time = context.now;
            }
            context.batch.push_copy(route, &pending.response);
            return Some(());
        }
        let is_fresh = timestamp >= self.min_fresh_timestamp;
        // A refused initiation counts too. After a restart, replays in ascending order would otherwise all be fresh.
        self.min_fresh_timestamp = self.min_fresh_timestamp.max(timestamp);
        let responder = &mut self.responders[usize::from(is_fresh)];
        if !responder.rate_limit.try_take_token(context.now, RESPONSE_INTERVAL, RESPONSE_BURST) {
            responder.refused.take_if(|(refused_timestamp, _)| *refused_timestamp != timestamp);
            let (_, refusal_time) = *responder.refused.get_or_insert((timestamp, context.now));
            // An earlier copy is a replay, or has taken another route. One member thus cannot exhaust the shared limit.
            let is_retry = context.now >= refusal_time + Duration::from_millis(RETRY_TIMEOUTS_MILLIS[0] / 2);
            let shared_limit = &mut context.shared_response_limit;
            (is_fresh
                && is_retry
                && shared_limit.try_take_token(context.now, SHARED_RESPONSE_INTERVAL, SHARED_RESPONSE_BURST))
            .then_some(())?;
        }
        context.key_exchange_count += 1;
        let (response, outcome) = peer_key.create_response(&mut context.identity, &initiation)?;
        let mismatch = negotiate_wire_version(&context.identity.version, &outcome.peer_version).err();
        self.mismatch = mismatch.map(|mismatch| (context.now, mismatch));
        context.batch.push_copy(route, &response);
        responder.pending = Some(Box::new(PendingSession { timestamp, response, response_time: context.now, outcome }));
        if is_fresh {
            self.min_fresh_timestamp = timestamp.saturating_add(1);
            // This handshake is expected to complete, which makes one in the other direction redundant.
            self.next_attempt_time = context.now + Duration::from_millis(RETRY_TIMEOUTS_MILLIS[0]);
        }
        Some(())
    }

    pub fn handle_response(&mut self, context: &mut Context, route: Route, datagram: &[u8]) -> Option<Box<Session>> {
        parse_header_version(datagram, wire::RESPONSE)?;
        let response = self.peer_key()?.verify_datagram(datagram)?;
        self.initiator.as_ref().filter(|initiator| initiator.timestamp == response.timestamp)?;
        let initiator = self.take_initiator(context)?;
        context.key_exchange_count += 1;
        let outcome = initiator.complete_handshake(&context.identity, &response)?;
        self.create_session(context, outcome, route, self.get_attempt_time(context.arrival_time))
    }

    /// Establishes the pending session that authenticates `datagram`, and decrypts the datagram into `plaintext`.
    pub fn confirm_session(
        &mut self,
        context: &mut Context,
        route: Route,
        datagram: &[u8],
        plaintext: &mut [u8],
    ) -> Option<(Box<Session>, Decrypted)> {
        let (decrypted, pending) = self.responders.iter_mut().find_map(|Responder { pending, .. }| {
            Some((pending.as_mut()?.outcome.cipher.decrypt_datagram(datagram, plaintext)?, pending.take()?))
        })?;
        Some((self.create_session(context, pending.outcome, route, pending.response_time)?, decrypted))
    }

    /// Ends the handshake that this node has started.
    pub fn take_initiator(&mut self, context: &mut Context) -> Option<Box<Initiator>> {
        let initiator = self.initiator.take()?;
        context.initiations.remove(initiator.get_mac());
        Some(initiator)
    }

    /// Returns whether so many attempts have failed that the listed key's holder would have answered one.
    pub fn has_failed_repeatedly(&self) -> bool {
        self.attempt_count >= RETRY_TIMEOUTS_MILLIS.len()
    }

    pub fn handle_rejection(&mut self, now: Duration, header_version: u8) {
        let is_same_version = header_version == wire::HEADER_VERSION;
        self.mismatch =
            Some((now, if is_same_version { Mismatch::Key } else { Mismatch::WireVersion(header_version) }));
    }

    /// Returns what is known to prevent a handshake.
    pub fn find_failure_cause(
        &self,
        now: Duration,
        context: &Context,
        socket: &dyn Socket,
    ) -> Option<UnreachableCause> {
        match self.mismatch.filter(|(time, _)| self.last_attempt_time < *time + MISMATCH_DURATION) {
            Some((_, Mismatch::Key)) => return Some(UnreachableCause::KeyMismatch),
            Some((_, Mismatch::WireVersion(version))) => return Some(UnreachableCause::WireVersion { version }),
            None => {}
        }
        let addresses = self.resolver.list_addresses();
        if addresses.iter().any(|address| context.can_send_to(*address) && !socket.is_unroutable(now, *address)) {
            return None;
        }
        self.resolver.find_failure().or_else(|| {
            Some(UnreachableCause::AddressFamily { address: *addresses.first()?, local_ip: context.local_ip })
        })
    }

    /// Combines the peer's addresses with the default source address and with this node's other ones.
    fn select_routes(&mut self, context: &mut Context, member: &Member) -> Vec<Route> {
        self.resolver.update_names(context.now, &member.addresses);
        context.source_resolver.update_names(context.now, &context.source_names);
        let [addresses, sources] = [&self.resolver, &context.source_resolver].map(|resolver| {
            let mut addresses = resolver.list_addresses();
            addresses.retain(|address| context.can_send_to(*address));
            let rotation = self.attempt_count * MAX_PARALLEL_ADDRESSES % addresses.len().max(1);
            addresses.rotate_left(rotation);
            addresses.truncate(MAX_PARALLEL_ADDRESSES);
            addresses
        });
        let mut routes = Vec::new();
        for &address in &addresses {
            let sources = sources.iter().filter(|source| source.is_ipv4() == address.is_ipv4());
            let local_ips = std::iter::once(None).chain(sources.map(|source| Some(source.ip())));
            routes.extend(local_ips.map(|local_ip| Route { address, local_ip }));
        }
        routes.extend(self.route_hint.take().filter(|hint| !addresses.contains(&hint.address)));
        routes
    }

    /// The time of the attempt that a response answers. Attempts are identical, and on a long path several are in flight.
    fn get_attempt_time(&self, arrival_time: Duration) -> Duration {
        let is_first = arrival_time <= self.first_attempt_time + MAX_INITIAL_ROUND_TRIP_TIME;
        if is_first { self.first_attempt_time } else { self.last_attempt_time }
    }

    fn peer_key(&self) -> Option<&PeerKey> {
        self.peer_key.as_ref()?.as_ref()
    }

    /// Returns `None` if there is no common wire version.
    fn create_session(
        &mut self,
        context: &mut Context,
        Outcome { mut cipher, peer_version }: Outcome,
        route: Route,
        send_time: Duration,
    ) -> Option<Box<Session>> {
        if let Err(mismatch) = negotiate_wire_version(&context.identity.version, &peer_version) {
            // The next attempt costs both sides a key exchange.
            (self.mismatch, self.next_attempt_time) = (Some((context.now, mismatch)), context.now + RESPONSE_INTERVAL);
            return None;
        }
        context.counters.handshakes += 1;
        self.take_initiator(context);
        self.mismatch = None;
        self.attempt_count = 0;
        cipher.limit_key_usage(context.rekey_bytes);
        let round_trip_time = context.arrival_time.saturating_sub(send_time).min(MAX_INITIAL_ROUND_TRIP_TIME);
        Some(Session::new(context, cipher, peer_version, route, round_trip_time))
    }
}
