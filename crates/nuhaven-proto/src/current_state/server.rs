//! Takes the requests of other members' fetches in turn, one at a time and within a rate limit.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::StateRequest;
use crate::config::Limits;
use crate::flow::Bucket;
use crate::types::MemberId;

/// Replies take at most this much of each second on the uplink.
const UPLINK_TIME: Duration = Duration::from_millis(125);
/// The work for a request takes about as long as sending this many bytes.
const REQUEST_COST: usize = 4000;

#[derive(Default)]
pub struct Server {
    /// The latest request of each member, with its nonce.
    requests: BTreeMap<MemberId, (u32, StateRequest)>,
    queue: VecDeque<MemberId>,
    /// The requester and the nonce of the request that the store is answering.
    running: Option<(MemberId, u32)>,
    bucket: Bucket,
}

impl Server {
    pub fn is_idle(&self) -> bool {
        self.queue.is_empty()
    }

    pub fn handle_request(&mut self, peer: MemberId, nonce: u32, request: StateRequest) {
        if self.requests.insert(peer, (nonce, request)).is_none() {
            self.queue.push_back(peer);
        }
    }

    /// Returns the next request that the store must answer.
    pub fn poll_request(&mut self, now: Duration, limits: &Limits) -> Option<StateRequest> {
        let rate = limits.get_uplink_bytes(UPLINK_TIME) as f64;
        if self.is_idle() || self.running.is_some() || self.bucket.drain(now, rate) >= rate / 4.0 {
            return None;
        }
        let peer = self.queue.pop_front()?;
        let (nonce, request) = self.requests.remove(&peer)?;
        self.running = Some((peer, nonce));
        Some(request)
    }

    /// Returns the requester and the nonce of the answered request.
    pub fn finish_request(&mut self) -> Option<(MemberId, u32)> {
        self.running.take()
    }

    pub fn charge_reply(&mut self, size: usize) {
        self.bucket.add((REQUEST_COST + size) as f64, f64::INFINITY);
    }
}
