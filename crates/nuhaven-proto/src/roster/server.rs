//! Answers the requests for rosters, within limits per peer and in total.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;

use super::signed::encode_value;
use super::{Manifest, RosterDelta, RosterHistory, RosterPacket};
use crate::types::MemberId;

/// The period of the three limits on responses.
const SERVE_WINDOW: Duration = Duration::from_secs(4);
const MAX_SERVED_BYTES_PER_PEER: usize = 1 << 20;
const MAX_SERVED_BYTES: usize = 4 << 20;
/// Responses that a peer gets even if other peers have exhausted `MAX_SERVED_BYTES`.
const RESERVED_RESPONSE_COUNT: usize = 2;
/// The least that a request counts toward the byte limits.
const MIN_RESPONSE_COST: usize = 1 << 10;
/// Bounds the time for which the receiver's engine verifies one packet.
pub const MAX_RANGE_VERSION_COUNT: usize = 32;
/// A version with a larger difference is fetched by chunk.
const MAX_RANGE_SIZE: usize = 64 << 10;

#[derive(Default)]
pub struct Server {
    window_end: Duration,
    byte_count: usize,
    /// Response count and byte count.
    by_peer: BTreeMap<MemberId, (usize, usize)>,
}

impl Server {
    /// Returns the response, unless `peer` has reached a limit or `history` lacks the requested version.
    pub fn handle_request(
        &mut self,
        now: Duration,
        peer: MemberId,
        request: &RosterPacket,
        history: &RosterHistory,
    ) -> Option<RosterPacket> {
        if self.window_end <= now {
            *self = Self { window_end: now + SERVE_WINDOW, ..Self::default() };
        }
        let (response_count, byte_count) = self.by_peer.entry(peer).or_default();
        let is_within_limits = *byte_count < MAX_SERVED_BYTES_PER_PEER && self.byte_count < MAX_SERVED_BYTES;
        if !is_within_limits && *response_count >= RESERVED_RESPONSE_COUNT {
            return None;
        }
        let (size, response) = create_response(request, history)?;
        *response_count += 1;
        *byte_count += size.max(MIN_RESPONSE_COST);
        self.byte_count += size.max(MIN_RESPONSE_COST);
        Some(response)
    }
}

/// Also returns the number of bytes that it has encoded.
fn create_response(request: &RosterPacket, history: &RosterHistory) -> Option<(usize, RosterPacket)> {
    match *request {
        RosterPacket::GetManifest { version } => {
            let manifest = Manifest::clone(&history.get_signed(version)?.manifest);
            Some((encode_value(&manifest).len(), RosterPacket::Manifest(Box::new(manifest))))
        }
        RosterPacket::GetChunk { version, index } => {
            let bytes = Bytes::from(encode_value(history.get(version)?.members.chunks().get(usize::from(index))?));
            Some((bytes.len(), RosterPacket::Chunk { version, index, bytes }))
        }
        RosterPacket::GetRange { base_version, last_version } => {
            let (mut base, mut size, mut deltas) = (history.get_signed(base_version)?, 0, Vec::new());
            while deltas.len() < MAX_RANGE_VERSION_COUNT
                && let version = base.roster().version
                && version != last_version
                && let Some(next) = history.get_signed(if version < last_version { version + 1 } else { version - 1 })
            {
                let delta = RosterDelta::new(std::mem::replace(&mut base, next), next);
                size += encode_value(&delta).len();
                if size > MAX_RANGE_SIZE {
                    break;
                }
                deltas.push(delta);
            }
            Some((size, RosterPacket::Range(deltas)))
        }
        _ => None,
    }
}
