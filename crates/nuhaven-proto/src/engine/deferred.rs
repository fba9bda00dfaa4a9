//! Peer requests that wait for the log's background reader. The engine thread reads no file for a peer.

use std::collections::{BTreeMap, VecDeque};
use std::ops::ControlFlow;
use std::time::Duration;

use super::Engine;
use super::query::LoadedSlots;
use crate::message::Header;
use crate::storage::{FinishedLookup, Found, Lookup, LookupOwner, Purpose};
use crate::types::{MemberId, Now};
use crate::wire::{Nonce, Target, VoteQuery};

/// Lookups that take longer are cancelled. The requester then asks another member.
const PULL_TIMEOUT: Duration = Duration::from_millis(400);
/// A partial reply must arrive before the requester's own timeout of 700 ms.
const QUERY_TIMEOUT: Duration = Duration::from_millis(300);
/// For each purpose.
const MAX_REQUESTS_PER_PEER: usize = 16;
/// Above this total, a peer has one request for each purpose, which holds at most [`RESERVED_LOOKUP_COUNT`] lookups or ids.
const MAX_POOLED_REQUESTS: usize = 64;
const RESERVED_LOOKUP_COUNT: usize = 32;

pub enum Request {
    /// The first targets are those of the unfinished lookups, in order.
    Pull {
        targets: VecDeque<Target>,
        is_header_only: bool,
    },
    VoteQuery(VoteQuery, LoadedSlots),
    /// The salt of a probe that asks for the peer's latest header.
    Probe(Option<Nonce>),
    /// A verified header to compare with the delivered one of its slot.
    Comparison(Header),
}

struct DeferredRequest {
    request: Request,
    deadline: Duration,
    unfinished_count: usize,
}

#[derive(Default)]
pub struct DeferredRequests {
    by_owner: BTreeMap<LookupOwner, DeferredRequest>,
    last_number: u64,
}

impl Engine {
    /// Answers `request` when `lookups` have finished, or without some of their results at a limit or a timeout.
    pub(super) fn defer_request(&mut self, member: MemberId, mut request: Request, lookups: &[Lookup]) {
        let (purpose, timeout) = match request {
            Request::Pull { .. } => (Purpose::Pull, PULL_TIMEOUT),
            _ => (Purpose::Query, QUERY_TIMEOUT),
        };
        let deferred = &mut self.deferred_requests;
        deferred.last_number += 1;
        let owner = LookupOwner { purpose, member, number: deferred.last_number };
        let unfinished_count = match deferred.by_owner.range(LookupOwner { number: 0, ..owner }..owner).count() {
            ..MAX_REQUESTS_PER_PEER if deferred.by_owner.len() < MAX_POOLED_REQUESTS => lookups.len(),
            0 => {
                if let Request::VoteQuery(_, loaded_slots) = &mut request {
                    loaded_slots.clear();
                }
                lookups.len().min(RESERVED_LOOKUP_COUNT)
            }
            _ => 0,
        };
        self.counters.refused_reads += (lookups.len() - unfinished_count) as u64;
        if unfinished_count == 0 {
            return self.finish_request(member, request);
        }
        self.storage.start_lookups(owner, &lookups[..unfinished_count]);
        deferred.by_owner.insert(owner, DeferredRequest { request, deadline: self.now + timeout, unfinished_count });
    }

    /// Reports the result of a lookup from [`crate::storage::Storage::start_lookups`].
    pub fn handle_lookup(&mut self, now: Now, FinishedLookup { owner, lookup, found }: FinishedLookup) {
        self.set_time(now);
        self.counters.background_reads += 1;
        if owner.purpose == Purpose::Check {
            self.handle_check_result(owner, lookup, found);
        } else if let Some(mut deferred) = self.deferred_requests.by_owner.remove(&owner) {
            let is_refused = self.apply_result(owner.member, &mut deferred.request, lookup, found).is_break();
            deferred.unfinished_count -= 1;
            if is_refused {
                self.storage.cancel_lookups(&[owner]);
            }
            if is_refused || deferred.unfinished_count == 0 {
                self.finish_request(owner.member, deferred.request);
            } else {
                self.deferred_requests.by_owner.insert(owner, deferred);
            }
        }
    }

    /// Breaks if the uplink has no room for the rest of the request.
    fn apply_result(&mut self, peer: MemberId, request: &mut Request, lookup: Lookup, found: Found) -> ControlFlow<()> {
        match request {
            Request::Pull { targets, is_header_only } => match self.take_loaded(lookup, found) {
                Some(message) if self.try_send_loaded(peer, &message, *is_header_only) => drop(targets.pop_front()),
                Some(_) => return ControlFlow::Break(()),
                None => targets.rotate_left(1),
            },
            Request::VoteQuery(_, loaded_slots) => {
                if let Lookup::Id(slot) | Lookup::ReadyVersions(slot) = lookup {
                    loaded_slots.insert(slot, found);
                }
            }
            Request::Probe(salt) => self.send_probe_reply(peer, *salt, found.into_header()),
            Request::Comparison(header) => self.compare_headers(found.into_header(), header),
        }
        ControlFlow::Continue(())
    }

    fn finish_request(&mut self, peer: MemberId, request: Request) {
        match request {
            Request::Pull { targets, .. } => self.send_unavailable(peer, targets.into()),
            Request::VoteQuery(query, loaded_slots) => self.send_vote_reply(peer, &query, &loaded_slots),
            // A probe reply without a header would state that this node holds none.
            Request::Probe(_) | Request::Comparison(_) => {}
        }
    }

    pub(super) fn expire_deferred_requests(&mut self) {
        let expired = self.deferred_requests.by_owner.extract_if(.., |_, deferred| deferred.deadline <= self.now);
        let (owners, requests): (Vec<_>, Vec<_>) = expired.unzip();
        self.storage.cancel_lookups(&owners);
        for (owner, deferred) in owners.into_iter().zip(requests) {
            self.counters.refused_reads += deferred.unfinished_count as u64;
            self.finish_request(owner.member, deferred.request);
        }
    }
}
