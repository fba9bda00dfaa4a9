//! The transport's public interface, and the timers and scheduling of its peers.

use std::collections::{BTreeSet, BinaryHeap};
use std::{cmp::Reverse, net::SocketAddr, sync::Arc, time::Duration};

use bytes::Bytes;
use nuhaven_proto::hop_delay::{Hops, TransportDelays};
use nuhaven_proto::keys::NodeKey;
use nuhaven_proto::prefetch::prefetch_value;
use nuhaven_proto::roster::{MAX_MEMBER_COUNT, Roster};
use nuhaven_proto::types::{Class, MAX_PACKET_SIZE, MemberId, SendQueues, Transmit};
use nuhaven_proto::version::Version;

use crate::context::{Context, find_earliest};
use crate::entropy::Entropy;
use crate::fork_notice::{ForkNotice, ForkNotices};
use crate::handshake::Identity;
use crate::introduction::{Introduction, parse_invitation, send_invitation};
use crate::peer::Peer;
use crate::queue::{Lane, LaneSet};
use crate::reassembly::EVICTION_THRESHOLD_BYTES;
use crate::scheduler::Scheduler;
use crate::uplink::{PeerSessions, UplinkEstimator};
use crate::{Config, ConfigError, Counters, Datagrams, PeerInfo, Socket, UnreachableCause, Waker, rejection, wire};

/// `receive` reads no further batch from the socket after any of these limits. The last one also bounds `flush`.
const MAX_DATAGRAMS_PER_CALL: u64 = 2048;
const MAX_BYTES_PER_CALL: u64 = 4 << 20;
const MAX_KEY_EXCHANGES_PER_CALL: u64 = 128;
/// Limit of the send queues and retransmit buffers of all peers. A packet counts once for each of its peers.
const MAX_SEND_BYTES: usize = 64 << 20;

pub struct Endpoint {
    socket: Box<dyn Socket>,
    table: PeerTable,
    /// Holds the plaintext of one received datagram.
    plaintext: Vec<u8>,
}

impl Endpoint {
    pub fn new(
        socket: Box<dyn Socket>,
        key: &NodeKey,
        own_id: MemberId,
        roster: Arc<Roster>,
        config: Config,
    ) -> Result<Self, ConfigError> {
        Self::from_identity(socket, Identity::new(key, own_id, roster.federation, Entropy::System), roster, config)
    }

    /// Creates an endpoint for a simulation. Its output depends only on `seed` and on the calls that it gets, if
    /// `roster` lists no DNS name. Its ephemeral keys derive from `seed`, which must differ for each start of a node.
    pub fn new_seeded(
        socket: Box<dyn Socket>,
        key: &NodeKey,
        own_id: MemberId,
        roster: Arc<Roster>,
        config: Config,
        seed: u64,
    ) -> Result<Self, ConfigError> {
        let identity = Identity::new(key, own_id, roster.federation, Entropy::from_seed(seed));
        Self::from_identity(socket, identity, roster, config)
    }

    fn from_identity(
        socket: Box<dyn Socket>,
        identity: Identity,
        roster: Arc<Roster>,
        config: Config,
    ) -> Result<Self, ConfigError> {
        config.validate()?;
        let mut context = Context::new(identity, config, socket.local_address().ip());
        context.set_roster(&roster);
        let table = PeerTable {
            context,
            fork_notices: ForkNotices::new(roster.federation),
            roster,
            peers: Vec::new(),
            scheduler: Scheduler::new(config.uplink_bytes_per_second),
            uplink: config.uplink_bytes_per_second.map(UplinkEstimator::new),
            is_uplink_reduced: false,
            timers: BTreeSet::new(),
            accepts_invitations: false,
            sends_invitations: false,
            inviter: None,
        };
        Ok(Self { socket, table, plaintext: Vec::new() })
    }

    /// Makes a new endpoint act as another release, for a test.
    pub fn set_version(&mut self, version: Version) {
        self.table.context.identity.version = version;
    }

    /// Replaces the roster, and closes the sessions of replaced keys. Those of revoked members carry only control
    /// packets, and close after `REVOCATION_GRACE_PERIOD`.
    pub fn set_roster(&mut self, roster: Arc<Roster>) {
        self.table.context.set_roster(&roster);
        // A later version may be the first to list it.
        let unlisted_inviter = self.table.get_inviter().filter(|&id| roster.get_active(id).is_none());
        let entries = self.table.peers.iter_mut().enumerate();
        for (index, entry) in entries.filter(|&(index, _)| unlisted_inviter.is_none_or(|id| id.index() != index)) {
            let member = roster.members.get(index);
            if let Some(peer) =
                entry.take_if(|peer| !member.is_some_and(|member| peer.update_member(&mut self.table.context, member)))
            {
                peer.close(&mut self.table.context);
            }
        }
        self.table.roster = roster.clone();
        for (id, _) in (0..).map(MemberId).zip(roster.members.iter()).filter(|(_, member)| member.is_revoked) {
            // Schedules `close_time`.
            self.table.update_peer(id, |_, _| ());
        }
    }

    /// Extends the timeouts and the pacer's credit, so that the queues of an overloaded network cause no further work.
    pub fn set_delays(&mut self, delays: TransportDelays) {
        let PeerTable { context, scheduler, uplink, .. } = &mut self.table;
        context.response_margin = delays.hop_delay.get_margin(Hops::RoundTrip);
        scheduler.send_margin = delays.cpu_delay.get_margin(Hops::One);
        uplink.iter_mut().for_each(|uplink| uplink.send_margin = scheduler.send_margin);
    }

    /// Sets whether a host that the roster does not list can offer a newer roster. A node needs that only while it lacks
    /// its quorum.
    pub fn set_accepts_invitations(&mut self, accepts_invitations: bool) {
        self.table.accepts_invitations = accepts_invitations;
    }

    /// Sets whether this node offers its roster to a member that rejects its handshake and names an older version.
    pub fn set_sends_invitations(&mut self, sends_invitations: bool) {
        self.table.sends_invitations = sends_invitations;
    }

    /// Sends this node's encoded `manifest` to one peer that has rejected a handshake since the last call, if any. Notices
    /// are not paced, so the caller limits the rate of this function and of [`Self::take_fork_notice`].
    pub fn send_fork_notice(&mut self, manifest: &[u8]) {
        self.table.fork_notices.send_notice(&mut self.table.context, manifest);
    }

    /// Returns the last notice that has arrived since the last call.
    pub fn take_fork_notice(&mut self) -> Option<ForkNotice> {
        self.table.fork_notices.received.take()
    }

    /// Sends `manifest` to the sender of `notice`, unless that is itself a reply.
    pub fn reply_to_fork_notice(&mut self, notice: &ForkNotice, manifest: &[u8]) {
        if let Some(route) = notice.reply_route {
            self.table.fork_notices.send_fragments(&mut self.table.context, route, true, manifest);
        }
    }

    /// Queues a packet until the next [`Self::flush`], and opens a session if there is none.
    ///
    /// The packet is dropped if it exceeds `MAX_PACKET_SIZE`, its queue is full, or its peer is this node or not an
    /// active member.
    pub fn send(&mut self, now: Duration, transmit: Transmit) {
        let Transmit { peer: id, class, bytes } = transmit;
        self.table.context.now = now;
        if bytes.len() > MAX_PACKET_SIZE
            || self.table.update_peer(id, |peer, context| peer.push_packet(context, class, bytes)).is_none()
        {
            self.table.context.counters.dropped_packets += 1;
        }
        self.table.limit_send_bytes();
    }

    /// Empties `transmits` with [`Self::send`] and [`Self::flush`].
    pub fn send_all(&mut self, now: Duration, transmits: &mut Vec<Transmit>) {
        if self.table.scheduler.next_deadline().is_none() {
            self.send_votes(now, transmits);
        }
        transmits.drain(..).for_each(|transmit| self.send(now, transmit));
        self.flush(now);
    }

    /// Sends and removes the votes that need no queue, while the uplink has tokens. Most datagrams take this path.
    fn send_votes(&mut self, now: Duration, transmits: &mut Vec<Transmit>) {
        let Self { socket, table, .. } = self;
        table.context.now = now;
        table.scheduler.refill_tokens(now);
        let mut kept_count = 0;
        for index in 0..transmits.len() {
            table.prefetch_peers(&transmits[index + 1..], |transmit| {
                (transmit.class == Class::Vote).then_some(transmit.peer)
            });
            if table.try_send_vote(&transmits[index]).is_none() {
                transmits.swap(kept_count, index);
                kept_count += 1;
            } else if table.context.batch.is_full() {
                table.context.batch.send_to(now, socket.as_mut());
            }
        }
        transmits.truncate(kept_count);
    }

    /// Handles timeouts and sends as much as pacing allows.
    pub fn flush(&mut self, now: Duration) {
        let Self { socket, table, .. } = self;
        table.context.now = now;
        table.scheduler.refill_tokens(now);
        // Timers run first, so that no expired packet is sent.
        table.run_timers();
        table.poll_uplink();
        while let Some(turn) = table.scheduler.start_turn(&table.context) {
            table.update_peer(turn.peer, |peer, context| {
                peer.scheduled_lanes = peer.scheduled_lanes.without(turn.lane);
                peer.send_turn(context, turn);
            });
            table.scheduler.finish_turn(&table.context, turn);
            table.poll_uplink();
            table.limit_send_bytes();
            if table.context.batch.is_full() {
                table.context.batch.send_to(now, socket.as_mut());
            }
        }
        table.context.batch.send_to(now, socket.as_mut());
        socket.flush(now);
    }

    /// Passes received packets to `handler`. Returns true if it stopped at its work limit and more may be waiting.
    pub fn receive(&mut self, now: Duration, mut handler: impl FnMut(MemberId, Class, Bytes)) -> bool {
        let Self { socket, table, plaintext } = self;
        table.context.now = now;
        let (start, start_key_exchange_count) = (table.context.counters.received, table.context.key_exchange_count);
        while socket.receive(now, &mut |batch| table.handle_batch(batch, plaintext, &mut handler)) {
            let received = &table.context.counters.received;
            if received.datagrams - start.datagrams >= MAX_DATAGRAMS_PER_CALL
                || received.wire_bytes - start.wire_bytes >= MAX_BYTES_PER_CALL
                || table.context.key_exchange_count - start_key_exchange_count >= MAX_KEY_EXCHANGES_PER_CALL
            {
                return true;
            }
        }
        false
    }

    /// The time at which [`Self::receive`] and [`Self::flush`] are due even if nothing arrives.
    pub fn next_deadline(&self) -> Option<Duration> {
        let PeerTable { context, scheduler, uplink, timers, .. } = &self.table;
        let timer = timers.first().map(|(deadline, _)| *deadline);
        let unsent = (!context.batch.is_empty()).then_some(context.now);
        let measurement = uplink.as_ref().and_then(UplinkEstimator::next_deadline);
        let measurement = measurement.map(|time| time.max(scheduler.get_token_time()));
        find_earliest([timer, unsent, measurement, scheduler.next_deadline(), self.socket.next_deadline()])
    }

    /// Returns whether pacing or the socket holds datagrams back, so that a late [`Self::flush`] costs throughput.
    pub fn has_delayed_datagrams(&self) -> bool {
        let PeerTable { context, scheduler, .. } = &self.table;
        context.now < context.paced_until || scheduler.next_deadline().is_some() || self.socket.has_unsent_datagrams()
    }

    pub fn receive_buffer_size(&self) -> usize {
        self.socket.receive_buffer_size()
    }

    /// Blocks until `timeout` elapses, `waker` is woken or, if `wake_on_readable` is set, a datagram arrives.
    pub fn wait(&self, waker: &Waker, timeout: Duration, wake_on_readable: bool) {
        waker.wait(self.socket.readable_fd().filter(|_| wake_on_readable), timeout);
    }

    pub fn local_address(&self) -> SocketAddr {
        self.socket.local_address()
    }

    pub fn counters(&self) -> Counters {
        let context = &self.table.context;
        let mut counters = context.counters;
        counters.sent.wire_bytes = context.batch.wire_bytes;
        counters.sent.datagrams = context.batch.datagram_count;
        counters.pacing_rate = self.table.uplink.as_ref().map_or(0, UplinkEstimator::get_pacing_rate);
        counters.queued_bytes = context.memory.queued as u64;
        counters.uplink_backlog_bytes = context.uplink_backlog as u64;
        counters.buffered_bytes = (context.memory.retransmit + context.memory.reassembly) as u64;
        counters
    }

    /// Returns `None` if there is no established session with `peer`.
    pub fn get_peer_info(&self, peer: MemberId) -> Option<PeerInfo> {
        self.table.peers.get(peer.index())?.as_ref()?.get_info(&self.table.context)
    }

    /// Probes the session with `peer`, or opens one, so that [`Self::get_peer_info`] describes its present process.
    pub fn request_contact(&mut self, now: Duration, peer: MemberId) {
        self.table.context.now = now;
        self.table.update_peer(peer, Peer::request_contact);
    }

    /// Lists the peers that this node has recently tried to reach and cannot, in ascending order.
    pub fn list_unreachable_peers(&self, now: Duration) -> Vec<(MemberId, UnreachableCause)> {
        let find_cause = |(id, peer): (u16, &Option<Box<Peer>>)| {
            self.table.roster.get_active(MemberId(id))?;
            Some((MemberId(id), peer.as_ref()?.find_unreachable_cause(now, &self.table.context, self.socket.as_ref())?))
        };
        (0..=u16::MAX).zip(&self.table.peers).filter_map(find_cause).collect()
    }

    fn has_partial_packet(&self, peer: MemberId, class: Class) -> bool {
        self.table.peers.get(peer.index()).and_then(Option::as_ref).is_some_and(|peer| peer.has_partial_packet(class))
    }
}

impl SendQueues for Endpoint {
    fn get_queued_bytes(&self, peer: MemberId) -> usize {
        self.table
            .peers
            .get(peer.index())
            .and_then(Option::as_ref)
            .map_or(0, |peer| peer.count_unsent_bytes(LaneSet::MESSAGES))
    }

    fn has_partial_response(&self, peer: MemberId) -> bool {
        self.has_partial_packet(peer, Class::Pull)
    }

    fn has_partial_push(&self, peer: MemberId) -> bool {
        self.has_partial_packet(peer, Class::Push)
    }

    fn has_heavy_loss(&self, peer: MemberId) -> bool {
        self.table.peers.get(peer.index()).and_then(Option::as_ref).is_some_and(|peer| peer.has_heavy_loss())
    }

    fn get_response_byte_count(&self) -> u64 {
        self.table.context.response_byte_count
    }

    fn get_uplink_backlog(&self) -> usize {
        self.table.context.uplink_backlog
    }

    fn get_reduced_uplink_rate(&self) -> Option<u64> {
        self.table.uplink.as_ref()?.reduced_rate
    }
}

struct PeerTable {
    context: Context,
    roster: Arc<Roster>,
    /// Indexed by member id, and allocated at first use.
    peers: Vec<Option<Box<Peer>>>,
    scheduler: Scheduler,
    /// `None` if pacing is disabled.
    uplink: Option<UplinkEstimator>,
    is_uplink_reduced: bool,
    /// Each peer's `scheduled_deadline`.
    timers: BTreeSet<(Duration, MemberId)>,
    accepts_invitations: bool,
    sends_invitations: bool,
    /// The sender of the last accepted invitation. Any host can send one, so only one is in effect at a time.
    inviter: Option<MemberId>,
    fork_notices: ForkNotices,
}

impl PeerTable {
    /// Applies `update` to an active member other than this node, then updates its timer and scheduler entries.
    fn update_peer<T>(&mut self, id: MemberId, update: impl FnOnce(&mut Peer, &mut Context) -> T) -> Option<T> {
        if self.peers.get(id.index()).is_none_or(Option::is_none) {
            self.roster.get_active(id).filter(|_| id != self.context.identity.id)?;
            self.peers.resize_with(self.peers.len().max(self.roster.members.len()), || None);
            self.peers[id.index()] = Some(Box::new(Peer::new(id, self.roster.members[id.index()].clone())));
        }
        let peer = self.peers[id.index()].as_mut()?;
        peer.set_margin(self.context.response_margin);
        let result = update(peer, &mut self.context);
        for lane in peer.poll_sendable_lanes(&mut self.context).iter() {
            if !peer.scheduled_lanes.contains(lane) {
                peer.scheduled_lanes = peer.scheduled_lanes.with(lane);
                self.scheduler.push_peer(lane, id);
            }
        }
        // A later deadline leaves the entry as it is. The entry then fires early and is scheduled again.
        if let Some(deadline) = peer.next_deadline()
            && peer.scheduled_deadline.is_none_or(|scheduled| deadline < scheduled)
        {
            if let Some(scheduled) = peer.scheduled_deadline.replace(deadline) {
                self.timers.remove(&(scheduled, id));
            }
            self.timers.insert((deadline, id));
        }
        Some(result)
    }

    fn try_send_vote(&mut self, Transmit { peer: id, class, bytes }: &Transmit) -> Option<()> {
        if *class != Class::Vote || bytes.len() > MAX_PACKET_SIZE || !self.scheduler.has_tokens() {
            return None;
        }
        let session = self.peers.get_mut(id.index())?.as_mut()?.prepare_direct_send(self.context.now)?;
        let start_wire_bytes = self.context.batch.wire_bytes;
        session.send_unsequenced_packets(&mut self.context, &[(*class, bytes)]);
        self.context.counters.sent.record_packet(*class, bytes.len());
        self.scheduler.charge_bytes(Lane::Vote, self.context.batch.wire_bytes - start_wire_bytes);
        if session.get_replacement_time().is_some() {
            // Schedules the timeout of a report request, or a rekeying.
            self.update_peer(*id, |_, _| ());
        }
        Some(())
    }

    fn poll_uplink(&mut self) {
        let Self { context, roster, peers, scheduler, uplink: Some(uplink), .. } = self else { return };
        if scheduler.has_tokens() {
            uplink.poll_requests(context.now, scheduler.is_saturated, &mut PeerSessions { context, roster, peers });
            scheduler.charge_other_bytes(context, uplink.paces_all_bytes());
            scheduler.apply_estimate(context.now, uplink);
        }
        context.is_uplink_draining = uplink.has_confirmed_queue();
        let was_reduced = std::mem::replace(&mut self.is_uplink_reduced, uplink.reduced_rate.is_some());
        if self.is_uplink_reduced && !was_reduced {
            for id in (0..=u16::MAX).take(self.peers.len()).map(MemberId) {
                if self.peers[id.index()].is_some() {
                    self.update_peer(id, Peer::drop_overdue_responses);
                }
            }
        }
    }

    fn run_timers(&mut self) {
        let key_exchange_limit = self.context.key_exchange_count + MAX_KEY_EXCHANGES_PER_CALL;
        while let Some(&(deadline, id)) = self.timers.first()
            && deadline <= self.context.now
            && self.context.key_exchange_count < key_exchange_limit
        {
            self.timers.pop_first();
            let is_expired = |peer: &mut Box<Peer>| peer.get_expiry().is_some_and(|time| time <= self.context.now);
            if let Some(peer) = self.peers[id.index()].take_if(is_expired) {
                peer.close(&mut self.context);
            }
            self.update_peer(id, |peer, context| {
                peer.scheduled_deadline.take_if(|scheduled| *scheduled == deadline);
                peer.handle_timeout(context);
            });
        }
    }

    /// Prefetches the state that the next `items` need, in two stages because a peer points to its sessions.
    fn prefetch_peers<T>(&self, items: &[T], get_id: impl Fn(&T) -> Option<MemberId>) {
        let get_peer = |index: usize| self.peers.get(get_id(items.get(index)?)?.index())?.as_deref();
        get_peer(1).into_iter().for_each(prefetch_value);
        get_peer(0).into_iter().for_each(Peer::prefetch_sessions);
    }

    fn handle_batch(
        &mut self,
        mut batch: &[Datagrams<'_>],
        plaintext: &mut Vec<u8>,
        handler: &mut impl FnMut(MemberId, Class, Bytes),
    ) {
        while let Some(&datagrams) = batch.split_off_first() {
            self.prefetch_peers(batch, |datagrams| wire::parse_sender(datagrams.bytes));
            self.handle_datagrams(datagrams, plaintext, handler);
        }
    }

    fn handle_datagrams(
        &mut self,
        datagrams: Datagrams<'_>,
        plaintext: &mut Vec<u8>,
        handler: &mut impl FnMut(MemberId, Class, Bytes),
    ) {
        plaintext.resize(plaintext.len().max(datagrams.segment_size), 0);
        let (route, now) = (datagrams.route(), self.context.now);
        self.context.arrival_time = datagrams.arrival_time.unwrap_or(now);
        // Datagrams that the kernel coalesced come from one socket. Any that names another sender fails authentication.
        let accepted_count = wire::parse_sender(datagrams.bytes).and_then(|id| {
            let accepted_count = self.update_peer(id, |peer, context| {
                let handler = &mut |class, packet| handler(id, class, packet);
                let handle_datagram = |datagram| peer.handle_datagram(context, route, datagram, plaintext, handler);
                datagrams.iter().filter_map(handle_datagram).count()
            });
            for response in self.context.timing_responses.drain(..) {
                if let Some(uplink) = &mut self.uplink {
                    uplink.handle_response(now, id, response);
                    self.scheduler.apply_estimate(now, uplink);
                }
            }
            accepted_count
        });
        for datagram in datagrams.iter().take_while(|_| accepted_count.unwrap_or(0) == 0) {
            if let Some((id, version, introduction)) = rejection::parse_rejection(&self.context, datagram) {
                self.update_peer(id, |peer, context| {
                    peer.connector.handle_rejection(now, version);
                    introduction.into_iter().for_each(|introduction| peer.handle_introduction(context, introduction));
                });
                if version == wire::HEADER_VERSION {
                    self.fork_notices.handle_rejection(id, route);
                }
                if self.sends_invitations
                    && introduction.is_some_and(|other| other.roster_version < self.roster.version)
                {
                    send_invitation(&mut self.context, route);
                }
            } else if let Some((id, introduction)) = parse_invitation(datagram) {
                self.handle_invitation(id, introduction);
            } else if wire::parse_type(datagram) == Some((wire::HEADER_VERSION, wire::FORK_NOTICE)) {
                self.fork_notices.handle_datagram(route, datagram);
            } else if accepted_count.is_none() {
                let introduction = self.accepts_invitations.then_some(self.context.own_introduction);
                rejection::send_rejection(&mut self.context, route, datagram, introduction);
            }
        }
        let counters = &mut self.context.counters;
        counters.received.datagrams += datagrams.count_datagrams() as u64;
        counters.received.wire_bytes += datagrams.wire_size() as u64;
        counters.rejected_datagrams += (datagrams.count_datagrams() - accepted_count.unwrap_or(0)) as u64;
        if self.context.memory.reassembly > EVICTION_THRESHOLD_BYTES {
            self.evict_partial_packets();
        }
    }

    fn get_inviter(&self) -> Option<MemberId> {
        self.inviter.filter(|id| self.peers[id.index()].as_ref().is_some_and(|peer| peer.has_introduced_key()))
    }

    /// Accepts the introduced key for the next initiation of `id`.
    fn handle_invitation(&mut self, id: MemberId, introduction: Introduction) {
        if !self.accepts_invitations
            || self.get_inviter().is_some()
            || introduction.roster_version <= self.roster.version
            || id == self.context.identity.id
            || id.index() >= MAX_MEMBER_COUNT
        {
            return;
        }
        self.peers.resize_with(self.peers.len().max(id.index() + 1), || None);
        if self.roster.get_active(id).is_none() && self.peers[id.index()].is_none() {
            self.peers[id.index()] = Some(Box::new(Peer::from_invitation(&mut self.context, id, introduction)));
        }
        self.update_peer(id, |peer, context| peer.handle_introduction(context, introduction));
        self.inviter = Some(id);
    }

    /// Evicts the oldest data of the peers that hold more than an equal share.
    fn limit_send_bytes(&mut self) {
        if self.context.memory.get_send_bytes() <= MAX_SEND_BYTES {
            return;
        }
        let mut by_age: BinaryHeap<_> = (self.peers.iter().zip(0..=u16::MAX))
            .filter_map(|(peer, id)| Some(Reverse((peer.as_ref()?.get_oldest_send_time()?, MemberId(id)))))
            .collect();
        let target_bytes = MAX_SEND_BYTES / 8 * 7;
        let share_bytes = target_bytes / by_age.len();
        while self.context.memory.get_send_bytes() > target_bytes
            && let Some(Reverse((time, id))) = by_age.pop()
        {
            let next_time = self.update_peer(id, |peer, context| {
                if peer.count_send_bytes() <= share_bytes {
                    return None;
                }
                peer.evict_send_buffers(context, time);
                peer.get_oldest_send_time()
            });
            by_age.extend(next_time.flatten().map(|time| Reverse((time, id))));
        }
    }

    fn evict_partial_packets(&mut self) {
        let reassemblies = self.peers.iter_mut().flatten().flat_map(|peer| peer.iter_reassemblies());
        let mut by_fill_rate: Vec<_> = reassemblies
            .filter_map(|reassembly| Some((reassembly.get_fill_rate(self.context.now)?, reassembly)))
            .collect();
        by_fill_rate.sort_unstable_by(|first, second| second.0.total_cmp(&first.0));
        while self.context.memory.reassembly > EVICTION_THRESHOLD_BYTES / 4 * 3
            && let Some((_, reassembly)) = by_fill_rate.pop()
        {
            reassembly.drop_expired(&mut self.context, Duration::MAX);
        }
    }
}
