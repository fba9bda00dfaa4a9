//! Gives each update a slot in the present term and roster version: a carrier if it is signed already, or else its original.

use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;

use super::api::{FailureCause, Link};
use super::outbox::{Body, Number, Request};
use super::{Context, Phase, Publisher};
use crate::current_state::OwnChange;
use crate::durability::Log;
use crate::fence::MAX_CARRIER_CHAINS;
use crate::keys::verify_signature;
use crate::message::{CarrierDraft, Content, Draft, Header, Message, OutboxId, Prior};
use crate::stability::Subject;
use crate::timeouts::{GAP_DEADLINE, LOSS_TIMEOUT, STALL_TIMEOUT};
use crate::types::{MessageId, MessageRef, Seq, Slot};

/// Bounds the signatures of one pass over the queue.
const MAX_SIGNATURES_PER_PASS: usize = 256;

/// The slots of one term and roster version: first carriers, then originals.
#[derive(Clone, Copy, Debug)]
pub struct Continuation {
    pub term: u32,
    pub roster_version: u16,
    /// The last signed slot.
    pub last_slot: Option<MessageRef>,
    /// The `origin_seq` of its update.
    pub last_origin_seq: Option<Seq>,
    pub hold: Option<Hold>,
    /// The roster versions in which this term has signed carriers.
    pub carrier_chain_count: usize,
}

/// After a roster change, nothing is carried while a query may still show that it is stable.
#[derive(Clone, Copy, Debug)]
pub struct Hold {
    /// The last slot of the previous version.
    pub last_slot: Slot,
    pub deadline: Duration,
}

impl Continuation {
    pub fn new(term: u32, roster_version: u16, hold: Option<Hold>) -> Self {
        Self { term, roster_version, last_slot: None, last_origin_seq: None, hold, carrier_chain_count: 0 }
    }

    pub fn is_exhausted(&self) -> bool {
        self.last_slot.is_some_and(|last| last.slot.index() == Seq::MAX_INDEX)
    }

    fn get_next_seq(&self, is_carrier: bool) -> Seq {
        let first = Seq::new(self.roster_version, self.term + u32::from(!is_carrier), 0);
        let last = self.last_slot.filter(|last| last.slot.chain().seq == first);
        first.with_index(last.map_or(0, |last| last.slot.end()))
    }
}

impl Publisher {
    /// Returns the continuation if it has the current roster version and a free index.
    fn get_continuation(&self, context: &Context<'_>) -> Option<Continuation> {
        let Phase::Signing(continuation) = self.phase else { return None };
        let is_open = continuation.roster_version == context.rosters.current_version() && !continuation.is_exhausted();
        (is_open && self.check_signing_key(context.rosters, context.evidence).is_ok()).then_some(continuation)
    }

    /// Returns whether the next slot is an original. Behind a lost message, an update stays unsigned, so that it need not fail.
    pub(super) fn can_sign(&self, context: &Context<'_>) -> bool {
        self.stall.lost.is_none()
            && !self.is_deletion_fence_due(context)
            && self
                .get_continuation(context)
                .filter(|open| open.last_slot.is_some() || !self.is_base_lost())
                .is_some_and(|open| self.outbox.iter_signed(open.last_origin_seq).next().is_none())
    }

    /// Signs or fails the queued updates in order, urgent ones first, up to the first that must wait.
    pub fn sign_queue(&mut self, context: &mut Context<'_>) {
        // Its queries have ended, or belong to updates that are gone.
        if !self.can_sign(context) || self.outbox.iter_queued().next().is_none() {
            self.awaited_links.clear();
        }
        let state_wait_start = self.state_wait_start.take().unwrap_or(self.voting_time);
        for _ in 0..MAX_SIGNATURES_PER_PASS {
            let mut numbers = self.outbox.list_next_to_sign().into_iter().flatten();
            if !numbers.any(|number| self.can_sign(context) && self.try_sign(context, number, state_wait_start)) {
                return;
            }
        }
    }

    /// Signs or fails a queued update. Returns false if it must wait for a link or for the current state.
    fn try_sign(&mut self, context: &mut Context<'_>, number: Number, state_wait_start: Duration) -> bool {
        let update = self.outbox.get(number);
        let (mut request, accepted_at) = (update.request().expect("it is queued").clone(), update.accepted_at);
        let unknown_link = self.resolve_links(context.log, context.recorded, &mut request.links);
        // A retry or a deletion can put a cited update behind its reply, where each would wait for the other.
        let is_later = |link: &&Link| link.update.is_none() && self.find_in_outbox(link.id) >= Some(number);
        let links = match unknown_link.or(request.links.iter().find(is_later).map(|link| link.id)) {
            // It may name an update that this node has yet to get back from its peers.
            Some(_) if !self.is_history_known || context.is_recovering => return false,
            Some(id) => match self.poll_entry_links(context, number) {
                Poll::Pending => self.limit_state_wait(state_wait_start, accepted_at.unwrap_or_default()),
                Poll::Ready(true) => return true,
                Poll::Ready(false) if self.may_deliver_link(context, number, id) => self
                    .limit_state_wait(state_wait_start, accepted_at.unwrap_or_default())
                    .map_err(|_| FailureCause::UnknownLink(id)),
                Poll::Ready(false) => Err(FailureCause::UnknownLink(id)),
            },
            None => match self.poll_share(context, &request) {
                Poll::Pending => self.limit_state_wait(state_wait_start, accepted_at.unwrap_or_default()),
                Poll::Ready(result) => {
                    result.and_then(|()| self.poll_links(context, &request, Some(accepted_at.unwrap_or_default())))
                }
            },
        };
        let payload = |links| self.outbox.read_payload(context.log, number).map(|payload| (links, payload));
        match links.transpose().map(|links| links.map(payload)) {
            None => return false,
            Some(Ok(Some((links, payload)))) => {
                let header = self.sign_original(context, &request, links, payload);
                self.outbox.modify(context.log, number, |update| update.body = Body::Signed(header));
                self.report_change(number);
            }
            Some(Ok(None)) => self.fail_update(context.log, number, FailureCause::Damaged),
            Some(Err(cause)) => self.fail_update(context.log, number, cause),
        }
        true
    }

    /// Returns whether the unknown link `id` of the queued update `number` may have been saved before that was accepted. A
    /// recovery delivers only what was saved before its start. One proof of being current covers the whole queue.
    fn may_deliver_link(&mut self, context: &Context<'_>, number: Number, id: MessageId) -> bool {
        if OutboxId::parse(id).is_some() || self.find_in_outbox(id).is_some() {
            return false;
        }
        self.link_wait.take_if(|(last_number, _)| *last_number < number);
        let last_number = self.outbox.iter_queued().next_back().unwrap_or(number);
        let (_, start) = *self.link_wait.get_or_insert((last_number, context.now.monotonic));
        !context.freshness.is_proven_since(start)
    }

    /// Stores the delivered `update` in the links of the queued updates, because the log may prune it before their turn.
    pub fn resolve_queued_links(&mut self, log: &mut Log, update: MessageRef) {
        for number in Vec::from_iter(self.outbox.iter_by_unresolved_link(update.id)) {
            self.outbox.modify(log, number, |queued| {
                let Body::Unsigned(request) = &mut queued.body else { return };
                request
                    .links
                    .iter_mut()
                    .filter(|link| link.id == update.id)
                    .for_each(|link| link.update = Some(update));
            });
        }
    }

    /// A signed update cannot be skipped, so what it cites must be able to spread without its sender. An update of the
    /// current roster version can, because a quorum of that version was ready for it, unless disks were lost since.
    pub(super) fn needs_stability(&self, context: &Context<'_>, link: MessageRef) -> bool {
        let version = context.rosters.current_version();
        // An update in the outbox is carried before its reply.
        self.find_signed(link).is_none()
            && (link.slot.seq.roster_version() < version
                || self.abandoned_version == version
                || (link.slot.sender == self.member_id && Some(link.slot.seq) <= self.state.abandoned_through))
    }

    /// Returns the links of `request` once all are stable. `accepted_at` is on the voting clock.
    pub(super) fn poll_links(
        &mut self,
        context: &mut Context<'_>,
        request: &Request,
        accepted_at: Option<Duration>,
    ) -> Result<Option<Vec<MessageRef>>, FailureCause> {
        let Some(links) = Option::<Vec<_>>::from_iter(request.links.iter().map(|link| link.update)) else {
            return Ok(None);
        };
        let (is_overdue, mut are_stable) = (accepted_at.is_some_and(|at| self.voting_time >= at + STALL_TIMEOUT), true);
        for &link in &links {
            if !self.needs_stability(context, link)
                || context.stability.request_recent_update(context.now.monotonic, link.slot)
            {
                self.awaited_links.remove(&link.slot);
                continue;
            }
            // With silent members, the reports can show neither that it is stable nor that an honest member lacks it.
            let awaited_since = *self.awaited_links.entry(link.slot).or_insert(self.voting_time);
            if is_overdue
                && (self.voting_time >= awaited_since + LOSS_TIMEOUT
                    || context.stability.is_refuted(context.samples, Subject::Update, link.slot))
            {
                return Err(FailureCause::LostLink(link.id));
            }
            are_stable = false;
        }
        Ok(are_stable.then_some(links))
    }

    /// Needs [`Self::can_sign`]. The caller must put the result into the outbox.
    pub(super) fn sign_original(
        &mut self,
        context: &mut Context<'_>,
        request: &Request,
        links: Vec<MessageRef>,
        payload: Bytes,
    ) -> Header {
        let continuation = self.get_continuation(context).expect("can_sign holds");
        let (prev, prior) = (continuation.last_slot.or(self.state.base.slot), self.get_last_update());
        let is_prior_prev = prior == prev && prev.is_none_or(|prev| !prev.slot.seq.is_carrier());
        let (content_type, attributes) = (request.content_type.clone(), request.attributes.clone());
        let draft = Draft {
            federation: context.rosters.current().roster().federation,
            slot: Slot { sender: self.member_id, seq: continuation.get_next_seq(false) },
            prev,
            prior: if is_prior_prev { Prior::Prev } else { Prior::Other(prior) },
            timestamp_micros: request.timestamp_micros,
            request_digest: request.digest,
            content: Content { links, content_type, key_hash: request.key_hash, payload, attributes },
        };
        let header = draft.sign(&self.key).expect("the request is within the limits").header().to_detached();
        self.record_slot(continuation, &header);
        self.flight.push_unsent(context.now.monotonic, header.reference());
        self.signed_count += 1;
        if let Some((state, change)) = context.state.as_mut().zip(OwnChange::from_header(&header)) {
            state.record_own_change(context.now.monotonic, change);
        }
        header
    }

    fn record_slot(&mut self, continuation: Continuation, header: &Header) {
        let (last_slot, last_origin_seq) = (Some(header.reference()), Some(header.origin_slot().seq));
        self.last_signed_seq = Some(header.slot().seq);
        self.phase = Phase::Signing(Continuation { last_slot, last_origin_seq, ..continuation });
    }

    /// Returns the next slot that is durable, has a roster version that a quorum holds, and fits the windows.
    pub fn poll_sendable(&mut self, context: &mut Context<'_>, durable_batch: u64) -> Option<Message> {
        let now = context.now.monotonic;
        while self.flight.get_first_unsent().is_some_and(|(first, _)| context.frontier.contains(first.slot)) {
            self.flight.pop_unsent();
        }
        if context.quorum_version < context.rosters.current_version()
            || !self.flight.has_room(now, context.limits, context.echo_window)
        {
            return None;
        }
        let message = match self.flight.get_first_unsent() {
            Some((reference, _)) => {
                let number = self.outbox.find_by_id(reference.id);
                if number.is_some_and(|number| self.outbox.get(number).batch > durable_batch) {
                    return None;
                }
                self.flight.pop_unsent();
                self.read_slot(context, reference)?
            }
            None => self.sign_carrier(context, durable_batch)?,
        };
        self.flight.record_sending(now, context.limits, message.header());
        Some(message)
    }

    /// Reads a slot of the present flight. If it is damaged, the chain has a hole, so a new term must follow.
    pub fn read_slot(&mut self, context: &mut Context<'_>, reference: MessageRef) -> Option<Message> {
        match self.outbox.find_by_id(reference.id) {
            Some(number) => self.read_original(context, number),
            None => context.log.storage.read_message(reference).or_else(|| {
                self.start_fence(context);
                None
            }),
        }
    }

    /// If the update cannot be sent, this fails it and its successors. The fence restores those that peers hold.
    fn read_original(&mut self, context: &mut Context<'_>, number: Number) -> Option<Message> {
        let slot = self.outbox.get(number).reference()?.slot;
        // Another branch of the roster may have replaced the version that listed its key.
        let is_valid = |original: &Message| {
            let is_signed_by = |key| verify_signature(key, &original.header().id().0, original.header().signature());
            !context.rosters.has_replaced_version(slot.seq.roster_version())
                || context.rosters.get_signing_key(slot).is_some_and(is_signed_by)
        };
        let cause = match self.outbox.read_original(context.log, number) {
            Some(original) if is_valid(&original) => return Some(original),
            Some(_) => FailureCause::UnknownOutcome,
            None => FailureCause::Damaged,
        };
        self.drop_signed(context.log, cause, |other| other.slot() >= slot);
        self.start_fence(context);
        None
    }

    /// Returns whether `original` has no intact copy here, and a member may still serve one. A fence does not restore the
    /// update of a retired key, but its id in the outbox shows that this data directory has signed it.
    fn is_awaiting_repair(&mut self, context: &mut Context<'_>, number: Number, original: MessageRef) -> bool {
        let previous = self.damaged_original.take().filter(|&(damaged, _)| damaged == original);
        let deadline = previous.map_or(self.voting_time + GAP_DEADLINE, |(_, deadline)| deadline);
        if self.voting_time < deadline
            && (previous.is_some() || self.outbox.read_payload(context.log, number).is_none())
        {
            self.damaged_original = Some((original, deadline));
        }
        self.damaged_original.is_some()
    }

    /// A carrier need not be durable, because no later process signs in its term. Its original must be, like any sent update.
    fn sign_carrier(&mut self, context: &mut Context<'_>, durable_batch: u64) -> Option<Message> {
        let mut continuation = self.get_continuation(context).filter(|continuation| continuation.hold.is_none())?;
        let (number, header) = self.outbox.iter_signed(continuation.last_origin_seq).next()?;
        let (original, update) = (header.reference(), self.outbox.get(number));
        let is_revoked =
            if update.is_saved { Poll::Ready(false) } else { self.poll_revocation(context.rosters, header) };
        if update.batch > durable_batch || is_revoked.is_pending() || self.is_awaiting_repair(context, number, original)
        {
            return None;
        }
        if is_revoked == Poll::Ready(true) {
            self.drop_signed(context.log, FailureCause::Revoked, |other| other.slot() >= original.slot);
            self.start_fence(context);
            return None;
        }
        continuation.carrier_chain_count += usize::from(continuation.last_slot.is_none());
        if continuation.carrier_chain_count > MAX_CARRIER_CHAINS {
            self.start_fence(context);
            return None;
        }
        let original = self.read_original(context, number)?;
        let origin_slot = original.header().slot();
        let is_renumbered = original.header().is_format_1()
            || self.state.renumbered_version == continuation.roster_version
            // Members that have pruned it cannot compare its id.
            || context.recorded.is_below_carrier_gap(origin_slot)
            // Members discard their echoes for a retired key, and may hold evidence against it.
            || !self.has_own_key(context, origin_slot)
            || !(context.can_keep_seq)(origin_slot.seq.roster_version());
        let (seq, prev) = (continuation.get_next_seq(true), continuation.last_slot.or(self.state.base.slot));
        let carrier = CarrierDraft { seq, prev, is_renumbered, original: &original }.sign(&self.key);
        let carrier = carrier.expect("a term is above all slots that it continues");
        self.record_slot(continuation, carrier.header());
        self.carriers.insert(seq, (carrier.header().id(), original.header().reference()));
        self.carried_count += 1;
        Some(carrier)
    }
}
