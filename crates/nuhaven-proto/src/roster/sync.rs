//! Exchange of roster versions between nodes.
//!
//! A node asks every peer that advertises a version it needs for that version's manifest, so false advertisements
//! never delay the request to an honest peer. It verifies the manifest against its history, then fetches the changed
//! chunks from the peers that sent the manifest.

use std::collections::{BTreeMap, VecDeque};
use std::{ops::RangeInclusive, time::Duration};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::signed::encode_value;
use super::transfer::Transfer;
use super::{Manifest, RosterDigest, RosterHash, RosterHistory, SignedRoster};
use crate::frontier::Frontier;
use crate::types::MemberId;

/// Interval between manifest requests to one peer. It doubles with each request that gets no valid response.
const MANIFEST_RETRY_INTERVAL: Duration = Duration::from_millis(250);
const MAX_BACKOFF_EXPONENT: u32 = 3;
const TIMEOUT_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// One newer and one older version. More exist only if the authorities signed two rosters with one version.
const MAX_TRANSFER_COUNT: usize = 4;
const MAX_REJECTED_COUNT: usize = 16;
/// A fork is reported until no peer has advertised the other roster for this long.
const FORK_TIMEOUT: Duration = Duration::from_secs(30);

/// The period of the three limits on responses.
const SERVE_WINDOW: Duration = Duration::from_secs(4);
const MAX_SERVED_BYTES_PER_PEER: usize = 1 << 20;
const MAX_SERVED_BYTES: usize = 4 << 20;
/// Responses that a peer gets even if other peers have exhausted `MAX_SERVED_BYTES`.
const RESERVED_RESPONSE_COUNT: usize = 2;
/// The least that a request counts toward the byte limits.
const MIN_RESPONSE_COST: usize = 1 << 10;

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
    /// The version of a peer whose key this node does not know yet, or that does not know this node's key.
    Advertisement {
        version: u16,
    },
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
    next_poll: Duration,
    served: ServeWindow,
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
    /// Whether it has advertised the current version without a digest. It then cannot request this node's manifest.
    needs_fork_notice: bool,
    backoff_exponent: u32,
    next_request: Duration,
}

#[derive(Default)]
struct ServeWindow {
    end: Duration,
    byte_count: usize,
    /// Response count and byte count.
    by_peer: BTreeMap<MemberId, (usize, usize)>,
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
            RosterPacket::GetManifest { version } => self.send_manifest(now, peer, version, history),
            RosterPacket::GetChunk { version, index } => self.send_response(now, peer, || {
                let bytes = Bytes::from(encode_value(history.get_signed(version)?.get_chunk(index.into())?));
                Some((bytes.len(), RosterPacket::Chunk { version, index, bytes }))
            }),
            // With equal versions, a key is unknown only across a fork.
            RosterPacket::Advertisement { version } if version == history.current_version() => {
                self.request_manifest(now, peer, version, version);
                self.peers.entry(peer).or_default().needs_fork_notice = true;
            }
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

    fn send_manifest(&mut self, now: Duration, peer: MemberId, version: u16, history: &RosterHistory) {
        self.send_response(now, peer, || {
            let manifest = Manifest::clone(&history.get_signed(version)?.manifest);
            Some((encode_value(&manifest).len(), RosterPacket::Manifest(Box::new(manifest))))
        });
    }

    /// Queues the result of `create_response`, a size and a packet, unless `peer` has reached a limit.
    fn send_response(
        &mut self,
        now: Duration,
        peer: MemberId,
        create_response: impl FnOnce() -> Option<(usize, RosterPacket)>,
    ) {
        if self.served.end <= now {
            self.served = ServeWindow { end: now + SERVE_WINDOW, ..ServeWindow::default() };
        }
        let (response_count, byte_count) = self.served.by_peer.entry(peer).or_default();
        let is_within_limits = *byte_count < MAX_SERVED_BYTES_PER_PEER && self.served.byte_count < MAX_SERVED_BYTES;
        if (is_within_limits || *response_count < RESERVED_RESPONSE_COUNT)
            && let Some((size, packet)) = create_response()
        {
            *response_count += 1;
            *byte_count += size.max(MIN_RESPONSE_COST);
            self.served.byte_count += size.max(MIN_RESPONSE_COST);
            self.packets.push((peer, packet));
        }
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
        if let Some(held) =
            history.get_signed(version).filter(|_| history.check_insertable(&manifest).is_err()).cloned()
        {
            if let Ok(is_current) = history.record_fork(&held.manifest, &manifest) {
                let seen = if is_current { &mut self.current_fork } else { &mut self.outdated_fork };
                let fork = RosterFork { version, held_hash: held.hash(), other_hash: hash };
                record_fork(seen, now, history, fork, peer_version);
                if std::mem::take(&mut state.needs_fork_notice) {
                    // The advertisement makes the peer expect the manifest.
                    self.packets.push((peer, RosterPacket::Advertisement { version }));
                    self.send_manifest(now, peer, version, history);
                }
            }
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
        if let Err(error) = transfer.into_roster().and_then(|roster| history.insert_authorized(roster, frontier)) {
            tracing::warn!(version, %error, "refused a roster with valid authority signatures");
            self.rejected.push_front(hash);
            self.rejected.truncate(MAX_REJECTED_COUNT);
            return None;
        }
        let added = match history.is_in_branch(hash) {
            true => history.try_switch_branch(frontier),
            false => history.get_signed(version).cloned().into_iter().collect(),
        };
        // Requests the next version without waiting for another advertisement.
        for peer in best_sources {
            if let Some(state) = self.peers.remove(&peer) {
                self.handle_advertisement(now, peer, state.version, history);
            }
        }
        Some(added)
    }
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
