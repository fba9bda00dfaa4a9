//! Exchange of roster versions between nodes.
//!
//! A node asks every peer that advertises a version it needs for that version's manifest, so false advertisements
//! never delay the request to an honest peer. It verifies the manifest against its history, then fetches the changed
//! chunks from the peers that sent the manifest.
//!
//! Each added version also requests a *range* of the following ones, each as its difference from the one before. A range is
//! verified in that order, so no unverified data is kept. If none arrives, the manifests still give one version at a time.

use std::collections::{BTreeMap, VecDeque};
use std::{ops::RangeInclusive, time::Duration};

use bytes::Bytes;
use rand::{SeedableRng, seq::IteratorRandom};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use super::server::{MAX_RANGE_VERSION_COUNT, Server};
use super::transfer::Transfer;
use super::{
    Manifest, RosterDelta, RosterDigest, RosterError, RosterHash, RosterHistory, SignedRoster, UpgradeRequired,
};
use crate::frontier::Frontier;
use crate::timeouts::FORK_TIMEOUT;
use crate::types::MemberId;

/// Interval between manifest requests to one peer. It doubles with each request that gets no valid response.
const MANIFEST_RETRY_INTERVAL: Duration = Duration::from_millis(250);
const MAX_BACKOFF_EXPONENT: u32 = 3;
const TIMEOUT_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// One newer and one older version. More exist only if the authorities signed two rosters with one version.
const MAX_TRANSFER_COUNT: usize = 4;
const MAX_REJECTED_COUNT: usize = 16;

/// Packets of [`RosterSync`], carried inside `wire::Packet::Roster`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RosterPacket {
    GetManifest {
        version: u16,
    },
    Manifest(Box<Manifest>),
    GetChunk {
        version: u16,
        index: u16,
    },
    Chunk {
        version: u16,
        index: u16,
        bytes: Bytes,
    },
    /// The version of a peer whose key this node does not know yet.
    Advertisement {
        version: u16,
    },
    /// Asks for the versions from the neighbor of `base_version` to `last_version`, in ascending or descending order.
    GetRange {
        base_version: u16,
        last_version: u16,
    },
    /// As many of them as the responder's limits allow.
    Range(Vec<RosterDelta>),
}

impl RosterPacket {
    /// Returns the highest version that it requests, if it is a request.
    pub fn get_requested_version(&self) -> Option<u16> {
        match *self {
            Self::GetManifest { version } | Self::GetChunk { version, .. } => Some(version),
            Self::GetRange { base_version, last_version } => Some(base_version.max(last_version)),
            _ => None,
        }
    }
}

/// Two validly signed rosters with one version number: one that this node holds or has held, and a peer's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RosterFork {
    pub version: u16,
    pub held_hash: RosterHash,
    pub other_hash: RosterHash,
}

/// Fetches newer and older roster versions from peers, and serves them. Its maps hold at most one entry per member.
#[derive(Default)]
pub struct RosterSync {
    /// The peers whose last advertisement covered a version that was not held.
    peers: BTreeMap<MemberId, Peer>,
    transfers: VecDeque<(RosterHash, Transfer)>,
    /// Rosters with valid signatures and invalid content, which are not fetched again.
    rejected: VecDeque<RosterHash>,
    /// The last fork of the current version that the current authority has signed.
    current_fork: Option<SeenFork>,
    /// The last one of an older version or a retired authority. A single hostile member may show it at any time.
    outdated_fork: Option<SeenFork>,
    /// The last validly signed version that this release does not support.
    required_upgrade: Option<UpgradeRequired>,
    next_poll: Duration,
    server: Server,
    packets: Vec<(MemberId, RosterPacket)>,
}

struct SeenFork {
    fork: RosterFork,
    advertised_at: Duration,
    /// The versions that the other branch was ahead by when the fork was first seen. The authorities may have signed
    /// them without knowing of the fork, so switching to them does not end the report.
    unaware_versions: RangeInclusive<u16>,
}

impl SeenFork {
    fn is_active(&self, now: Duration, history: &RosterHistory) -> bool {
        if history.contains(self.fork.version, self.fork.held_hash) {
            now < self.advertised_at + FORK_TIMEOUT && history.current_version() < *self.unaware_versions.start()
        } else {
            self.unaware_versions.contains(&history.current_version())
        }
    }
}

#[derive(Default)]
struct Peer {
    version: u16,
    is_response_pending: bool,
    is_predecessor_requested: bool,
    pending_range_count: u8,
    backoff_exponent: u32,
    next_request: Duration,
}

impl RosterSync {
    /// Records that `peer` claims `version` as its current roster. Called for every status packet.
    pub fn handle_advertisement(&mut self, now: Duration, peer: MemberId, version: u16, history: &RosterHistory) {
        let newer_version = (version > history.current_version()).then(|| history.current_version() + 1);
        let needed_version = newer_version.or_else(|| history.find_missing_version());
        let Some(needed_version) = needed_version.filter(|needed| *needed <= version) else { return };
        self.request_manifest(now, peer, version, needed_version);
    }

    /// [`Self::handle_advertisement`] with the [`SignedRoster::digest`] of the peer's current roster.
    pub fn handle_digest(
        &mut self,
        now: Duration,
        peer: MemberId,
        version: u16,
        digest: RosterDigest,
        history: &RosterHistory,
    ) {
        let mut forks = self.current_fork.iter_mut().chain(&mut self.outdated_fork);
        if history.get_signed(version).is_none_or(|held| held.digest() == digest) {
            self.handle_advertisement(now, peer, version, history);
        } else if let Some(seen) =
            forks.find(|seen| seen.fork.other_hash.starts_with(&digest) && seen.is_active(now, history))
        {
            seen.advertised_at = now;
        } else {
            self.request_manifest(now, peer, version, version);
        }
    }

    /// Handles the encoded manifest of a node that has no session with this one. If it proves a fork, returns this node's
    /// manifest with the same version.
    pub fn handle_fork_notice(&mut self, now: Duration, bytes: &[u8], history: &mut RosterHistory) -> Option<Vec<u8>> {
        let manifest: Manifest = postcard::from_bytes(bytes).ok()?;
        self.verify_fork(now, &manifest, manifest.header.version, history).map(|held| held.encode_manifest())
    }

    /// Records the fork that `manifest` proves, if any, and returns the held roster with its version.
    fn verify_fork(
        &mut self,
        now: Duration,
        manifest: &Manifest,
        peer_version: u16,
        history: &mut RosterHistory,
    ) -> Option<SignedRoster> {
        let (version, other_hash) = (manifest.header.version, manifest.compute_hash());
        let held = history.get_signed(version).filter(|held| held.hash() != other_hash)?.clone();
        let is_current = history.record_fork(&held.manifest, manifest).ok()?;
        let seen = if is_current { &mut self.current_fork } else { &mut self.outdated_fork };
        record_fork(seen, now, history, RosterFork { version, held_hash: held.hash(), other_hash }, peer_version);
        Some(held)
    }

    /// Returns a fork. A false digest causes none: the peer must send the signed manifest. `has_honest_witness` says
    /// whether so many members advertise a roster that this node lacks that one of them is honest.
    pub fn get_fork(
        &self,
        now: Duration,
        history: &RosterHistory,
        has_honest_witness: impl FnOnce() -> bool,
    ) -> Option<RosterFork> {
        let [current, outdated] = [&self.current_fork, &self.outdated_fork]
            .map(|seen| seen.as_ref().filter(|seen| seen.is_active(now, history)).map(|seen| seen.fork));
        current.or(self.find_refused_predecessor(history)).or_else(|| outdated.filter(|_| has_honest_witness()))
    }

    /// Returns the version at which this node is stopped, unless it has got that version of another branch since.
    pub fn get_required_upgrade(&self, history: &RosterHistory) -> Option<UpgradeRequired> {
        self.required_upgrade.filter(|upgrade| upgrade.roster_version > history.current_version())
    }

    /// Returns a held version that its successor contradicts, if its replacement was refused.
    fn find_refused_predecessor(&self, history: &RosterHistory) -> Option<RosterFork> {
        let version = history.find_missing_version()?;
        let (held_hash, other_hash) = (history.get_signed(version)?.hash(), history.get(version + 1)?.previous_hash);
        self.rejected.contains(&other_hash).then_some(RosterFork { version, held_hash, other_hash })
    }

    fn request_manifest(&mut self, now: Duration, peer: MemberId, version: u16, needed_version: u16) {
        let state = self.peers.entry(peer).or_default();
        state.version = version;
        if state.next_request <= now {
            (state.is_response_pending, state.is_predecessor_requested) = (true, false);
            state.next_request = now + MANIFEST_RETRY_INTERVAL * (1 << state.backoff_exponent);
            state.backoff_exponent = MAX_BACKOFF_EXPONENT.min(state.backoff_exponent + 1);
            self.packets.push((peer, RosterPacket::GetManifest { version: needed_version }));
        }
    }

    /// Returns the rosters that `packet` completed and that were added to `history`. They agree with `frontier`.
    pub fn handle_packet(
        &mut self,
        now: Duration,
        peer: MemberId,
        packet: RosterPacket,
        history: &mut RosterHistory,
        frontier: &Frontier,
    ) -> Vec<SignedRoster> {
        match packet {
            RosterPacket::GetManifest { .. } | RosterPacket::GetChunk { .. } | RosterPacket::GetRange { .. } => {
                self.packets
                    .extend(self.server.handle_request(now, peer, &packet, history).map(|packet| (peer, packet)));
            }
            RosterPacket::Range(deltas) => return self.handle_range(now, peer, deltas, history, frontier),
            RosterPacket::Advertisement { version } => self.handle_advertisement(now, peer, version, history),
            RosterPacket::Manifest(manifest) => self.handle_manifest(now, peer, *manifest, history),
            RosterPacket::Chunk { version, index, bytes } => {
                for (_, transfer) in self.transfers.iter_mut().filter(|(_, transfer)| transfer.version() == version) {
                    if transfer.handle_chunk(peer, index.into(), &bytes) {
                        self.next_poll = now;
                    }
                }
            }
        }
        self.finish_transfer(now, history, frontier).unwrap_or_default()
    }

    /// Handles timeouts and returns the packets to send. Called after each input and at least every 250 ms.
    pub fn poll_packets(&mut self, now: Duration, history: &RosterHistory) -> Vec<(MemberId, RosterPacket)> {
        if !self.transfers.is_empty() && self.next_poll <= now {
            self.next_poll = now + TIMEOUT_CHECK_INTERVAL;
            self.transfers.retain(|(_, transfer)| transfer.is_needed(history));
            self.transfers.iter_mut().for_each(|(_, transfer)| transfer.poll_requests(now, &mut self.packets));
        }
        std::mem::take(&mut self.packets)
    }

    fn handle_manifest(&mut self, now: Duration, peer: MemberId, manifest: Manifest, history: &mut RosterHistory) {
        let Some(state) = self.peers.get_mut(&peer).filter(|state| state.is_response_pending) else { return };
        let (version, hash) = (manifest.header.version, manifest.compute_hash());
        // A late response for a held version must not consume the request for the next version.
        if history.contains(version, hash) {
            return;
        }
        state.is_response_pending = false;
        let (current, peer_version) = (history.current_version(), state.version);
        if history.get_signed(version).is_some() && history.check_insertable(&manifest).is_err() {
            self.verify_fork(now, &manifest, peer_version, history);
            return;
        }
        if self.rejected.contains(&hash) {
            return;
        }
        let index = self.transfers.iter().position(|(known_hash, _)| *known_hash == hash);
        if index.is_none() {
            if let Err(error) = history.check_insertable(&manifest).and_then(|()| manifest.verify_signatures()) {
                tracing::debug!(%peer, %error, "refused a roster manifest");
                // The branches of a fork may list different authorities. The predecessor then proves the fork.
                if history.is_next_of_other_branch(&manifest)
                    && !std::mem::replace(&mut state.is_predecessor_requested, true)
                {
                    state.is_response_pending = true;
                    self.packets.push((peer, RosterPacket::GetManifest { version: current }));
                }
                return;
            }
            if let Err(upgrade) = manifest.check_wire_version() {
                self.required_upgrade = Some(upgrade);
                return self.reject_roster(hash);
            }
            if history.is_next_of_other_branch(&manifest) {
                let (held_hash, other_hash) = (history.current().hash(), manifest.header.previous_hash);
                history.record_fork_hash(other_hash);
                let fork = RosterFork { version: current, held_hash, other_hash };
                record_fork(&mut self.current_fork, now, history, fork, peer_version);
            }
            if history.is_in_branch(hash) {
                if let Some(version) = history.find_missing_branch_version()
                    && !std::mem::replace(&mut state.is_predecessor_requested, true)
                {
                    state.is_response_pending = true;
                    self.packets.push((peer, RosterPacket::GetManifest { version }));
                }
                return;
            }
            let seed = now.as_nanos() as u64 ^ u64::from(peer.0);
            self.transfers.push_front((hash, Transfer::new(manifest, history, seed)));
            self.transfers.truncate(MAX_TRANSFER_COUNT);
        }
        self.transfers[index.unwrap_or(0)].1.add_source(peer);
        self.next_poll = now;
    }

    fn finish_transfer(
        &mut self,
        now: Duration,
        history: &mut RosterHistory,
        frontier: &Frontier,
    ) -> Option<Vec<SignedRoster>> {
        let index = self.transfers.iter().position(|(_, transfer)| transfer.is_complete())?;
        let (hash, transfer) = self.transfers.remove(index).filter(|(_, transfer)| transfer.is_needed(history))?;
        let best_sources = transfer.select_best_sources();
        let version = transfer.version();
        match transfer.into_roster().and_then(|roster| add_roster(roster, history, frontier)) {
            Ok(added) => {
                self.request_next_versions(now, best_sources, history);
                Some(added)
            }
            Err(error) => {
                tracing::warn!(version, %error, "refused a roster with valid authority signatures");
                self.reject_roster(hash);
                None
            }
        }
    }

    fn reject_roster(&mut self, hash: RosterHash) {
        self.rejected.push_front(hash);
        self.rejected.truncate(MAX_REJECTED_COUNT);
    }

    /// Adds the versions that continue `history`, up to the first that does not. Only a manifest can start another branch.
    fn handle_range(
        &mut self,
        now: Duration,
        peer: MemberId,
        deltas: Vec<RosterDelta>,
        history: &mut RosterHistory,
        frontier: &Frontier,
    ) -> Vec<SignedRoster> {
        let Some(state) = self.peers.get_mut(&peer).filter(|state| state.pending_range_count > 0) else {
            return Vec::new();
        };
        state.pending_range_count -= 1;
        let mut added = Vec::new();
        for delta in deltas.into_iter().take(MAX_RANGE_VERSION_COUNT) {
            let version = delta.manifest.header.version;
            if history.get_signed(version).is_some() && history.find_missing_version() != Some(version) {
                continue;
            }
            let base = history.get_adjacent(version).into_iter().flatten().find(|base| base.hash() == delta.base_hash);
            let roster = base.and_then(|base| delta.apply_to(base).ok()).filter(|roster| {
                history.check_insertable(&roster.manifest).is_ok()
                    && !history.is_next_of_other_branch(&roster.manifest)
                    && !self.rejected.contains(&roster.hash())
            });
            let Some(Ok(rosters)) = roster.map(|roster| add_roster(roster, history, frontier)) else { break };
            added.extend(rosters);
        }
        if !added.is_empty() {
            self.request_next_versions(now, vec![peer], history);
        }
        added
    }

    /// Continues with the `sources` of the last versions, without waiting for another advertisement. One more advertiser
    /// is drawn for the range, so that sources which answer first and serve little do not set the rate.
    fn request_next_versions(&mut self, now: Duration, mut sources: Vec<MemberId>, history: &RosterHistory) {
        for &peer in &sources {
            let state = self.peers.entry(peer).or_default();
            *state = Peer { version: state.version, pending_range_count: state.pending_range_count, ..Peer::default() };
            let version = state.version;
            self.handle_advertisement(now, peer, version, history);
        }
        let others = self
            .peers
            .iter()
            .filter(|(peer, state)| !sources.contains(peer) && create_range_request(state.version, history).is_some());
        let other = others.map(|(&peer, _)| peer).choose(&mut ChaCha8Rng::seed_from_u64(now.as_nanos() as u64));
        sources.extend(other);
        for peer in sources {
            let state = self.peers.entry(peer).or_default();
            if let Some(request) = create_range_request(state.version, history) {
                state.pending_range_count = state.pending_range_count.saturating_add(1);
                self.packets.push((peer, request));
            }
        }
    }
}

/// Returns the request for what `history` lacks of a peer with `peer_version`: the newer versions, or else the older ones.
fn create_range_request(peer_version: u16, history: &RosterHistory) -> Option<RosterPacket> {
    let current_version = history.current_version();
    if peer_version > current_version {
        return Some(RosterPacket::GetRange { base_version: current_version, last_version: peer_version });
    }
    let missing_version = history.find_missing_version().filter(|&version| version < peer_version)?;
    let held_version = history.iter().map(|signed| signed.roster().version).rfind(|&version| version < missing_version);
    Some(RosterPacket::GetRange { base_version: missing_version + 1, last_version: held_version.unwrap_or(0) + 1 })
}

/// Verifies a roster that [`RosterHistory::check_insertable`] has accepted. Returns the versions that it adds.
fn add_roster(
    roster: SignedRoster,
    history: &mut RosterHistory,
    frontier: &Frontier,
) -> Result<Vec<SignedRoster>, RosterError> {
    let (version, hash) = (roster.roster().version, roster.hash());
    roster.check_wire_version()?;
    history.insert_authorized(roster, frontier)?;
    Ok(match history.is_in_branch(hash) {
        true => history.try_switch_branch(frontier),
        false => history.get_signed(version).cloned().into_iter().collect(),
    })
}

fn record_fork(
    seen: &mut Option<SeenFork>,
    now: Duration,
    history: &RosterHistory,
    fork: RosterFork,
    peer_version: u16,
) {
    let earlier = seen.take().filter(|seen| seen.fork == fork && seen.is_active(now, history));
    let unaware_versions = earlier.map_or(history.current_version() + 1..=peer_version, |seen| seen.unaware_versions);
    *seen = Some(SeenFork { fork, advertised_at: now, unaware_versions });
}
