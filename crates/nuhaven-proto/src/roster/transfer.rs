//! Download of the member chunks of one verified manifest.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::member_list::Chunk;
use super::signed::hash_chunk;
use super::{Manifest, Member, RosterError, RosterHistory, RosterPacket, SignedRoster};
use crate::timeouts::ROSTER_CHUNK_TIMEOUT;
use crate::types::MemberId;

const MAX_REQUEST_COUNT: usize = 32;
/// Concurrent requests to a source that has served a valid chunk. Any other source gets one.
const SOURCE_WINDOW: usize = 8;
/// Concurrent requests for one chunk before the first timeout. Each timeout adds one.
const INITIAL_HEDGE_COUNT: usize = 3;

pub struct Transfer {
    manifest: Manifest,
    chunks: Vec<Option<Vec<Arc<Member>>>>,
    /// The peers that sent this manifest.
    sources: BTreeMap<MemberId, Source>,
    requests: Vec<Request>,
    hedge_count: usize,
    rng: ChaCha8Rng,
}

/// Ordered by preference.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Source {
    timeout_count: u32,
    is_unproven: bool,
    /// Random, so that answering first gives no priority.
    rank: u32,
}

struct Request {
    peer: MemberId,
    index: usize,
    deadline: Duration,
}

impl Transfer {
    /// Takes the unchanged chunks from the adjacent versions in `history`.
    pub fn new(manifest: Manifest, history: &RosterHistory, seed: u64) -> Self {
        let adjacent = history.get_adjacent(manifest.header.version);
        let find_chunk = |(index, hash)| {
            let mut rosters = adjacent.iter().flatten();
            let roster = rosters.find(|roster| roster.manifest.header.chunk_hashes.get(index) == Some(hash))?;
            roster.roster().members.chunks().get(index).map(|chunk: &Chunk| chunk.to_vec())
        };
        Self {
            chunks: manifest.header.chunk_hashes.iter().enumerate().map(find_chunk).collect(),
            manifest,
            sources: BTreeMap::new(),
            requests: Vec::new(),
            hedge_count: INITIAL_HEDGE_COUNT,
            rng: ChaCha8Rng::seed_from_u64(seed),
        }
    }

    pub fn version(&self) -> u16 {
        self.manifest.header.version
    }

    pub fn is_needed(&self, history: &RosterHistory) -> bool {
        history.check_insertable(&self.manifest).is_ok()
    }

    pub fn add_source(&mut self, peer: MemberId) {
        let source = Source { timeout_count: 0, is_unproven: true, rank: self.rng.next_u32() };
        self.sources.entry(peer).or_insert(source);
    }

    pub fn select_best_sources(&self) -> Vec<MemberId> {
        let mut peers: Vec<MemberId> = self.sources.keys().copied().collect();
        peers.sort_by_key(|peer| self.sources[peer]);
        peers.truncate(INITIAL_HEDGE_COUNT);
        peers
    }

    /// Stores the chunk and returns true if it is missing and matches its hash.
    pub fn handle_chunk(&mut self, peer: MemberId, index: usize, bytes: &[u8]) -> bool {
        let (Some(source), Some(chunk @ None)) = (self.sources.get_mut(&peer), self.chunks.get_mut(index)) else {
            return false;
        };
        if hash_chunk(bytes) == self.manifest.header.chunk_hashes[index] {
            // A signed but undecodable chunk makes `into_roster` fail.
            *chunk = Some(postcard::from_bytes(bytes).unwrap_or_default());
            (source.timeout_count, source.is_unproven) = (0, false);
            self.requests.retain(|request| request.index != index);
        }
        chunk.is_some()
    }

    pub fn is_complete(&self) -> bool {
        self.chunks.iter().all(Option::is_some)
    }

    pub fn into_roster(self) -> Result<SignedRoster, RosterError> {
        SignedRoster::from_parts(self.manifest, self.chunks.into_iter().flatten().flatten().collect())
    }

    /// Expires requests, then asks the best sources for the missing chunks with the fewest requests.
    pub fn poll_requests(&mut self, now: Duration, packets: &mut Vec<(MemberId, RosterPacket)>) {
        for request in self.requests.extract_if(.., |request| request.deadline <= now) {
            self.hedge_count = MAX_REQUEST_COUNT.min(self.hedge_count + 1);
            self.sources.entry(request.peer).and_modify(|source| {
                (source.timeout_count, source.is_unproven) = (source.timeout_count.saturating_add(1), true);
            });
        }
        while self.requests.len() < MAX_REQUEST_COUNT
            && let Some((peer, index)) = self.select_request()
        {
            self.requests.push(Request { peer, index, deadline: now + ROSTER_CHUNK_TIMEOUT });
            packets.push((peer, RosterPacket::GetChunk { version: self.version(), index: index as u16 }));
        }
    }

    fn select_request(&self) -> Option<(MemberId, usize)> {
        let mut request_counts = vec![0; self.chunks.len()];
        self.requests.iter().for_each(|request| request_counts[request.index] += 1);
        let mut indexes: Vec<usize> = (0..self.chunks.len())
            .filter(|index| self.chunks[*index].is_none() && request_counts[*index] < self.hedge_count)
            .collect();
        indexes.sort_by_key(|index| request_counts[*index]);
        let mut best: Option<(Source, MemberId, usize)> = None;
        for (&peer, &source) in &self.sources {
            let pending = || self.requests.iter().filter(|request| request.peer == peer);
            if best.is_none_or(|(best_source, ..)| source < best_source)
                && let Some(index) = indexes.iter().find(|index| pending().all(|request| request.index != **index))
                && pending().count() < if source.is_unproven { 1 } else { SOURCE_WINDOW }
            {
                best = Some((source, peer, *index));
            }
        }
        best.map(|(_, peer, index)| (peer, index))
    }
}
