//! The unfinished steps toward evidence of equivocation.

use std::time::Duration;

use super::Liveness;
use crate::flow::Timer;
use crate::message::Header;
use crate::types::MemberId;

const MAX_CONFLICTING_HEADERS: usize = 64;

#[derive(Default)]
pub struct EvidenceExchange {
    /// Unverified headers for occupied slots, with their peers. They wait for the log's background reader.
    conflicting_headers: Vec<(MemberId, Header)>,
    request_timer: Timer,
}

impl EvidenceExchange {
    /// Drops `header` if [`MAX_CONFLICTING_HEADERS`] already wait.
    pub fn defer_header(&mut self, peer: MemberId, header: &Header) {
        if self.conflicting_headers.len() < MAX_CONFLICTING_HEADERS {
            self.conflicting_headers.push((peer, header.to_detached()));
        }
    }

    pub fn take_deferred_headers(&mut self) -> Vec<(MemberId, Header)> {
        std::mem::take(&mut self.conflicting_headers)
    }

    /// Returns whether this node may now ask a peer for the evidence that it lacks.
    pub fn try_start_request(&mut self, now: Duration) -> bool {
        self.request_timer.try_fire(now, Liveness::PROBE_INTERVAL / 2)
    }
}
