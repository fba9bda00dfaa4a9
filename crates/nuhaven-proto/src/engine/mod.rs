//! The protocol engine of one node.
//!
//! | Concern | Modules |
//! |---|---|
//! | Broadcast rules | `rules`, `checks`, `delivery`, `evidence`, `table`, `tally` |
//! | Votes on the wire | `announce`, `reannounce`, `binding`, `query`, `query_queue`, `stall` |
//! | Payloads | `ingest`, `inject`, `relay`, `push_queue`, `parents`, `pull`, `retry`, `serve` |
//! | Own messages | `publish`, `outbox`, `send_window` |
//! | Durability and catch-up | `commit`, `recovery`, `sync`, `claims`, `compare`, `catch_up`, `fetch`, `liveness` |
//! | Bounds | `abandoned`, `budget`, `cache`, `cpu_load`, `deferred`, `overload`, `peers`, `rate` |
//! | Rosters | `membership`, `revocation` |

mod abandoned;
mod announce;
mod api;
mod binding;
mod budget;
mod cache;
mod catch_up;
mod cells;
mod checks;
mod chunked_vec;
mod claims;
mod commit;
mod compare;
mod cpu_load;
mod deferred;
mod delivery;
mod evidence;
mod fetch;
#[cfg(test)]
mod flood_tests;
mod ingest;
mod inject;
mod liveness;
mod membership;
mod name_index;
mod outbox;
mod overload;
mod parents;
mod peers;
mod publish;
mod pull;
mod push_queue;
mod query;
mod query_queue;
mod rate;
mod reannounce;
mod recovery;
mod relay;
mod retry;
mod revocation;
mod rules;
mod send_window;
mod serve;
mod stall;
mod status;
mod sync;
mod table;
mod tally;
#[cfg(test)]
mod test_support;
#[cfg(test)]
mod timing_tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

pub use api::*;
use bytes::Bytes;
use foldhash::fast::FixedState;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha12Rng;

use self::rate::Timer;
use self::tally::Handle;
use crate::frontier::Frontier;
use crate::keys::{NodeKey, PublicKeys};
use crate::roster::{Roster, RosterHistory, RosterSync};
use crate::sample::Sample;
use crate::storage::{Record, Recovered, Storage};
use crate::topology::Topology;
use crate::types::{Class, MemberId, MessageRef, Now, Slot, Transmit};
use crate::verify::Verifier;
use crate::wire::Packet;

/// Timeouts are checked at this interval while anything is in progress.
const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(50);
const CLEANUP_INTERVAL: Duration = Duration::from_secs(2);
/// A longer time between two calls means that the process was paused.
const PAUSE_THRESHOLD: Duration = Duration::from_millis(1500);
const PACKET_WORK: usize = 3;

/// Seeded from [`Setup::seed`], so iteration order is reproducible and peers cannot predict collisions.
type HashMap<K, V> = std::collections::HashMap<K, V, FixedState>;

/// Everything that an engine starts from.
pub struct Setup {
    pub settings: Settings,
    pub key: NodeKey,
    /// Built from the configured roster and `recovered.rosters`.
    pub rosters: RosterHistory,
    pub recovered: Recovered,
    pub storage: Box<dyn Storage>,
    pub verifier: Box<dyn Verifier>,
    /// Must be secret and differ at every start.
    pub seed: [u8; 32],
}

pub struct Engine {
    settings: Settings,
    key: NodeKey,
    public_keys: PublicKeys,
    member_id: MemberId,
    storage: Box<dyn Storage>,
    verifier: Box<dyn Verifier>,
    rng: ChaCha12Rng,
    now: Duration,
    unix_micros: u64,
    output: Output,
    counters: Counters,

    rosters: RosterHistory,
    roster_sync: RosterSync,
    roster: Arc<Roster>,
    revocations: revocation::Revocations,
    sample: Sample,
    /// The samples of older rosters that table entries use.
    old_samples: BTreeMap<u16, Sample>,
    /// The other active members of all samples in use.
    voters: Vec<MemberId>,
    peers: peers::Peers,

    frontier: Frontier,
    summaries: compare::Summaries,
    table: table::Table,
    /// Entries by the slot that they wait for.
    dependents: BTreeSet<(Slot, Handle)>,
    /// Entries that wait for room in their sender's window.
    throttled: BTreeSet<(Slot, Handle)>,
    stall_checks: VecDeque<(Duration, Handle)>,
    /// Delivered messages whose log record must be repaired.
    damaged: BTreeSet<MessageRef>,
    evidence: evidence::EvidenceSet,

    abandoned: abandoned::Abandoned,
    admission: budget::Admission,
    announcer: announce::Announcer,
    binding: binding::Binding,
    cache: cache::Cache,
    catch_up: catch_up::CatchUp,
    checks: checks::Checks,
    commits: commit::Commits,
    cpu_load: cpu_load::CpuLoad,
    deferred_requests: deferred::DeferredRequests,
    fetcher: fetch::Fetcher,
    ingest: ingest::Ingest,
    injector: inject::Injector,
    liveness: liveness::Liveness,
    outbox: outbox::Outbox,
    overload: overload::Overload,
    pulls: pull::Pulls,
    push_queue: push_queue::PushQueue,
    queries: query::Queries,
    query_queue: query_queue::QueryQueue,
    reannouncer: reannounce::Reannouncer,
    recovery: Option<recovery::Recovery>,
    relay: relay::Relay,
    send_window: send_window::SendWindow,
    signer: publish::Signer,
    sync: sync::Sync,

    maintained_at: Duration,
    cleanup_timer: Timer,
    lagging_since: Option<Duration>,
    /// When this node was last recovering, cut off or paused.
    degraded_at: Duration,
}

impl Engine {
    pub fn new(now: Now, setup: Setup) -> Result<Self, StartError> {
        let Setup { settings, key, rosters, mut recovered, storage, verifier, seed } = setup;
        let roster = rosters.current().roster().clone();
        let public_keys = key.public_keys();
        let member_index = roster.members.iter().position(|member| member.keys == public_keys);
        let member_id = MemberId(member_index.ok_or(StartError::NotAMember(roster.version))? as u16);
        let mut rng = ChaCha12Rng::from_seed(seed);
        let hash_state = FixedState::with_seed(rng.random());
        let mut engine = Self {
            sample: Sample::new(&key, &roster),
            relay: relay::Relay::new(Topology::new(&roster), member_id),
            signer: publish::Signer::new(now, recovered.last_incarnation),
            recovery: Some(recovery::Recovery::new(publish::Signer::get_earliest_signing_time(now))),
            table: table::Table::new(HashMap::with_hasher(hash_state.clone())),
            binding: binding::Binding::new(HashMap::with_hasher(hash_state.clone())),
            ingest: ingest::Ingest::new(HashMap::with_hasher(hash_state.clone())),
            pulls: pull::Pulls::new(HashMap::with_hasher(hash_state)),
            admission: budget::Admission::new(),
            summaries: compare::Summaries::new(&recovered.frontier),
            frontier: std::mem::take(&mut recovered.frontier),
            now: now.monotonic,
            unix_micros: now.unix_micros,
            maintained_at: now.monotonic,
            degraded_at: now.monotonic,
            lagging_since: Some(now.monotonic),
            settings,
            key,
            public_keys,
            member_id,
            storage,
            verifier,
            rng,
            rosters,
            roster,
            output: Default::default(),
            counters: Default::default(),
            roster_sync: Default::default(),
            revocations: Default::default(),
            old_samples: Default::default(),
            voters: Default::default(),
            peers: Default::default(),
            dependents: Default::default(),
            throttled: Default::default(),
            stall_checks: Default::default(),
            damaged: Default::default(),
            evidence: Default::default(),
            abandoned: Default::default(),
            announcer: Default::default(),
            cache: Default::default(),
            catch_up: Default::default(),
            checks: Default::default(),
            commits: Default::default(),
            cpu_load: Default::default(),
            deferred_requests: Default::default(),
            fetcher: Default::default(),
            injector: Default::default(),
            liveness: Default::default(),
            outbox: Default::default(),
            overload: Default::default(),
            push_queue: Default::default(),
            queries: Default::default(),
            query_queue: Default::default(),
            reannouncer: Default::default(),
            send_window: Default::default(),
            sync: Default::default(),
            cleanup_timer: Default::default(),
        };
        engine.announcer.stream = engine.rng.random();
        engine.grow_member_tables();
        engine.update_voters();
        // The log must hold the roster of every message in it, even if the configured roster file is replaced.
        let encoded_roster = engine.rosters.current().encode();
        if !recovered.rosters.contains(&encoded_roster) {
            engine.storage.append(Record::Roster(&encoded_roster));
        }
        for evidence in recovered.evidence.drain(..) {
            if let Some(key) = engine.get_signing_key(evidence.first.slot()) {
                engine.evidence.insert(key, evidence);
            }
        }
        engine.restore_abandoned(&mut recovered);
        engine.restore_entries(recovered);
        engine.start_round();
        engine.maintain_parents();
        Ok(engine)
    }

    /// Reports that all batches up to `batch` are durable.
    pub fn handle_durable(&mut self, batch: u64) {
        self.commits.last_durable = self.commits.last_durable.max(batch);
    }

    /// No message is verified and no vote frame is started before this time, so a busy node loses little by reading
    /// its input only then. It is in the past on a node with little load, and on one that is catching up.
    pub fn next_batch_time(&self) -> Duration {
        let (verify_time, frame_time) = (self.ingest.pacer.ready_at, self.commits.frame_pacer.ready_at);
        // A frame starts with a signature batch, which replaces one that is due shortly before it.
        let is_merged = verify_time > self.now && frame_time < verify_time + self.get_batch_interval() / 3;
        let batch_time = if is_merged { frame_time } else { verify_time.min(frame_time) };
        if self.lagging_since.is_some() { self.now } else { batch_time }
    }

    fn set_time(&mut self, now: Now) {
        let is_resumed = now.monotonic > self.now + self.settings.extend_timeout(PAUSE_THRESHOLD);
        (self.now, self.unix_micros) = (now.monotonic.max(self.now), now.unix_micros);
        if is_resumed {
            self.degraded_at = self.now;
            self.peers.iter_mut().for_each(|peer| peer.unanswered_since = None);
            self.handle_outage_end();
        }
    }

    fn send_bytes(&mut self, peer: MemberId, class: Class, bytes: Bytes) {
        if self.revocations.contains_key(&peer) {
            return;
        }
        self.peers.record_upload(bytes.len());
        self.output.transmits.push(Transmit { peer, class, bytes });
    }

    fn send_packet(&mut self, peer: MemberId, packet: &Packet) {
        self.send_bytes(peer, Class::Control, packet.encode());
    }

    /// Sends a packet that `peer` caused, unless it has used up its share of the uplink.
    fn send_reply(&mut self, peer: MemberId, packet: &Packet) {
        let bytes = packet.encode();
        if self.try_charge_bytes(peer, bytes.len()) {
            self.send_bytes(peer, Class::Control, bytes);
        }
    }

    fn handle_control(&mut self, peer: MemberId, bytes: &[u8]) {
        if !self.try_charge_work(peer, PACKET_WORK + bytes.len() / 256) {
            return;
        }
        let Some(packet) = Packet::decode(bytes) else {
            self.counters.malformed_packets += 1;
            return;
        };
        match packet {
            Packet::Probe(probe) => self.handle_probe(peer, probe),
            Packet::ProbeReply(reply) => self.handle_probe_reply(peer, reply),
            Packet::FrameRequest { first_number, count } => self.handle_frame_request(peer, first_number, count),
            Packet::EntryRequest { first_entry, count } => self.handle_entry_request(peer, first_entry, count),
            Packet::EntryReply { stream, first_entry, entries } => {
                self.handle_entry_reply(peer, stream, first_entry, &entries);
            }
            Packet::VoteQuery(query) => self.handle_vote_query(peer, query),
            Packet::VoteReply(reply) => self.handle_vote_reply(peer, reply),
            Packet::FrontierQuery(query) => self.handle_frontier_query(peer, query),
            Packet::FrontierReply(reply) => self.handle_frontier_reply(peer, reply),
            Packet::Pull { targets, is_header_only } => self.handle_pull(peer, targets, is_header_only),
            Packet::Headers(headers) => headers.into_iter().for_each(|bytes| self.handle_header(peer, bytes)),
            Packet::Unavailable(targets) => self.handle_unavailable(peer, &targets),
            Packet::Attach { stripe } => self.handle_attach(peer, stripe),
            Packet::AttachReply { stripe, is_accepted } => self.handle_attach_reply(peer, stripe, is_accepted),
            Packet::Detach { stripe } => self.handle_detach(peer, stripe),
            Packet::Evidence(first, second) => self.handle_evidence(peer, first, second),
            Packet::EvidenceRequest { known } => self.handle_evidence_request(peer, &known),
            Packet::Roster(packet) => self.handle_roster_packet(peer, packet),
        }
    }

    fn get_maintenance_time(&self) -> Duration {
        let is_idle = self.stall_checks.is_empty() && (self.lagging_since.is_none() || self.liveness.is_cut_off);
        // The end of a recovery takes two passes.
        let is_fetching = self.is_recovering() && !self.is_first_round_open();
        let cpu_delay = if is_fetching { Duration::ZERO } else { self.cpu_load.delay / 2 };
        self.maintained_at + if is_idle { liveness::PROBE_INTERVAL } else { MAINTENANCE_INTERVAL + cpu_delay }
    }

    fn run_maintenance(&mut self) {
        self.maintain_overload(self.now - self.maintained_at);
        self.maintained_at = self.now;
        self.maintain_liveness();
        self.maintain_parents();
        self.maintain_children();
        self.maintain_round();
        self.maintain_catch_up();
        self.maintain_recovery();
        self.admission.update_fair_level(self.now, &self.roster);
        self.maintain_send_window();
        self.retry_throttled();
        self.retry_injections();
        self.retry_mismatched_groups();
        self.request_overdue_groups();
        self.reannounce_open_entries();
        self.check_stalls();
        self.maintain_checks();
        self.expire_deferred_requests();
        self.check_outbox();
        self.mirror_pending_messages();
        self.poll_damaged();
        self.expire_closed_entries();
        self.update_lag();
        if self.cleanup_timer.try_fire(self.now, CLEANUP_INTERVAL) {
            self.prune_blocked_keys();
            self.recycle_retired_handles();
            self.unload_unused_samples();
        }
    }
}

impl Protocol for Engine {
    fn handle_packet(&mut self, now: Now, peer: MemberId, class: Class, bytes: Bytes) {
        self.set_time(now);
        if peer == self.member_id || self.commits.is_backlogged() {
            return;
        }
        // A sample member is active, which saves a cache miss in the roster.
        if !(self.sample.contains(peer) || self.roster.get_active(peer).is_some()) {
            return self.handle_revoked_packet(peer, class, &bytes);
        }
        self.record_packet(peer);
        match class {
            Class::Vote => self.handle_frame(peer, bytes),
            Class::Control => self.handle_control(peer, &bytes),
            Class::Inject | Class::Push | Class::Pull => self.handle_message(peer, class, bytes),
        }
    }

    fn poll_output(&mut self, now: Now, output: &mut Output) {
        self.set_time(now);
        self.estimate_uplink_delay();
        self.release_durable_batches();
        self.poll_ingest();
        // Frames name the messages that wait for verification. Their votes have no effect before the next commit.
        if self.ingest.next_deadline().is_none() || self.commits.next_deadline().is_some_and(|time| time <= self.now) {
            self.apply_frames();
        }
        self.apply_rules();
        if self.now >= self.get_maintenance_time() {
            self.run_maintenance();
            self.apply_rules();
        }
        self.poll_pushes();
        self.evict_excess();
        self.poll_catch_up();
        self.poll_pulls();
        self.poll_queries();
        self.poll_roster_sync();
        self.poll_commit();
        output.transmits.append(&mut self.output.transmits);
        output.events.append(&mut self.output.events);
    }

    fn next_deadline(&self) -> Duration {
        let has_output = !self.output.transmits.is_empty() || !self.output.events.is_empty();
        let has_frames = !self.binding.frames.is_empty() && self.ingest.next_deadline().is_none();
        let deadlines = [
            (has_output || has_frames || !self.table.tallies.changed.is_empty()).then_some(self.now),
            self.ingest.next_deadline(),
            self.commits.next_deadline(),
            self.pulls.next_deadline(),
            self.push_queue.next_deadline(),
            self.get_catch_up_deadline(),
        ];
        deadlines.into_iter().flatten().fold(self.get_maintenance_time(), Duration::min)
    }

    fn engine(&mut self) -> &mut Engine {
        self
    }
}
