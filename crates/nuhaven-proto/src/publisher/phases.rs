//! The sender's state machine.
//!
//! ```text
//! Starting -> Draining -> Preparing -> Accepting -> Signing -> Fenced
//!                ^          ^    \___________________^ | |
//!                |          |__ higher term or stall __| |
//!                |__________ exhausted index ____________|
//! ```

use std::time::Duration;

use rand::RngExt;

use super::api::PublishError;
use super::second_host::SecondHost;
use super::signing::{Continuation, Hold};
use super::state::choose_term;
use super::{Context, Publisher};
use crate::fence::{FenceRequest, FenceStep, PrepareCount, Proposal};
use crate::message::{Header, Message};
use crate::stability::Subject;
use crate::timeouts::ABANDON_TIMEOUT;
use crate::types::{MessageId, MessageRef, Seq, Slot};

/// Without a publish, a node fences after a random part of this time per member. In a cold start, every node then gets 50
/// requests per second.
const START_DELAY_PER_MEMBER: Duration = Duration::from_millis(20);
/// Above 900 members the rate of requests rises instead. A recovery takes up to 10 s, and a cold start should end within 30 s.
const MAX_START_DELAY: Duration = Duration::from_secs(18);

#[derive(Clone, Copy, Debug)]
pub enum Phase {
    /// Waits for the recovery of the own slots, and then for `start_at` or a request.
    Starting {
        start_at: Option<Duration>,
    },
    /// Sends the slots of the previous term until `last` is stable, so that they need no carriers.
    Draining {
        last: Slot,
    },
    Preparing {
        /// The time since which it has had a quorum.
        quorum_at: Option<Duration>,
        /// The voting time since which a quorum has replied.
        replies_at: Option<Duration>,
        loss: Option<Loss>,
    },
    Accepting,
    Signing(Continuation),
    /// Another process signs with this key.
    Fenced,
    /// No higher term is left.
    Exhausted,
}

impl Phase {
    pub fn start_preparing(loss: Option<Loss>) -> Self {
        Self::Preparing { quorum_at: None, replies_at: None, loss }
    }
}

/// Makes a fence give up the unstable updates, which depend on the message `id`.
#[derive(Clone, Copy, Debug)]
pub struct Loss {
    pub id: MessageId,
    pub keeps_saved: bool,
}

impl Publisher {
    /// Takes the steps that depend on time and on stability. `is_quorum_voting` says whether enough members vote for a new
    /// message, and this node has their deliveries of its own.
    pub fn maintain_phase(&mut self, context: &mut Context<'_>, is_quorum_voting: bool) {
        let now = context.now.monotonic;
        let elapsed = now - std::mem::replace(&mut self.maintained_at, now);
        if is_quorum_voting {
            // A longer interval was a pause.
            self.voting_time += elapsed.min(Duration::from_secs(1));
        }
        self.merge_fetched_updates(context);
        if !context.may_sign || self.check_signing_key(context.rosters, context.evidence).is_err() {
            return;
        }
        if let Phase::Starting { start_at } = &mut self.phase {
            let max_delay = MAX_START_DELAY.min(START_DELAY_PER_MEMBER * context.limits.member_count as u32);
            let is_due = now >= *start_at.get_or_insert_with(|| now + max_delay.mul_f64(context.rng.random()));
            // After an outage, the first replies of the voters show whether a later process has fenced.
            if !(is_due || self.is_fence_awaited()) || context.is_disconnected || self.is_awaiting_second_host() {
                return;
            }
            self.start_draining(context);
        }
        // A gap shows a term without a message.
        if let Some(term) = self.find_delivered_term(context).filter(|&term| term > self.known_term) {
            self.handle_term(context, term, None);
        }
        self.apply_roster_version(context);
        self.maintain_base(context);
        match self.phase {
            Phase::Draining { last }
                if !self.outbox.has_signed() || context.stability.is_stable(Subject::Slot, last) =>
            {
                self.start_fence(context);
            }
            Phase::Signing(continuation @ Continuation { hold: Some(hold), .. })
                if self.is_hold_over(context, hold) =>
            {
                self.phase = Phase::Signing(Continuation { hold: None, ..continuation });
            }
            Phase::Signing(_) | Phase::Draining { .. }
                if self.is_blocked_by_stable_update(now) || self.is_blocked_by_prev(now) =>
            {
                self.start_fence(context)
            }
            Phase::Signing(continuation) if continuation.is_exhausted() => {
                let seq = Seq::new(continuation.roster_version, continuation.term + 1, Seq::MAX_INDEX);
                self.phase = Phase::Draining { last: Slot { sender: self.member_id, seq } };
            }
            Phase::Signing(Continuation { last_slot, hold: None, .. })
                if self.is_deletion_fence_due(context) && is_quorum_voting && !self.is_awaiting_second_host() =>
            {
                self.deletion_fence_time = now + self.compute_deletion_fence_interval(context);
                match last_slot {
                    Some(last) => self.phase = Phase::Draining { last: last.slot },
                    None => self.start_fence(context),
                }
            }
            _ => {}
        }
        self.check_stall(context);
        self.update_history_state(context.recorded);
    }

    /// Returns whether a client or an update in the outbox waits for the first fence of this process.
    pub fn is_fence_awaited(&self) -> bool {
        self.is_fence_requested || self.outbox.iter().next().is_some()
    }

    /// The slots of an old roster version get no more echoes, so their updates need carriers.
    pub fn apply_roster_version(&mut self, context: &mut Context<'_>) {
        let version = context.rosters.current_version();
        match self.phase {
            Phase::Draining { last } if last.seq.roster_version() != version => self.start_fence(context),
            Phase::Signing(Continuation { term, roster_version, last_slot, hold, carrier_chain_count, .. })
                if roster_version != version =>
            {
                self.flight.clear();
                self.query_deliveries(context);
                let last_slot = last_slot.map(|last| last.slot).or(hold.map(|hold| hold.last_slot));
                let hold = last_slot
                    .map(|last_slot| Hold { last_slot, deadline: context.now.monotonic + get_query_time(context) });
                self.phase =
                    Phase::Signing(Continuation { carrier_chain_count, ..Continuation::new(term, version, hold) });
            }
            _ => {}
        }
    }

    /// Returns whether the slots of the previous version that are delivered here are exactly those that are stable.
    fn is_hold_over(&self, context: &mut Context<'_>, Hold { last_slot, deadline }: Hold) -> bool {
        if !self.outbox.has_signed() || context.now.monotonic >= deadline {
            return true;
        }
        context.stability.request(context.now.monotonic, Subject::Slot, last_slot);
        context.stability.is_answered(last_slot)
            && context.stability.get_end(Subject::Slot, last_slot) == context.frontier.get_next_index(last_slot)
            && self.is_settled(context)
    }

    /// Returns whether the first undelivered slot is an overdue carrier whose update has become stable in another slot.
    /// Members that have pruned an update cannot compare its id, so they echo no carrier that keeps its `seq`.
    fn is_blocked_by_stable_update(&self, now: Duration) -> bool {
        let stable_seq = self.state.base.update.map(|update| update.slot.seq);
        self.find_overdue(now).is_some() && self.flight.get_oldest_origin() <= stable_seq
    }

    /// Returns whether the first undelivered slot is an overdue original whose `prev` the voters may be unable to compare.
    /// It may be inside their gap, or a retired key's later messages may have followed it. A carrier needs no such id.
    fn is_blocked_by_prev(&self, now: Duration) -> bool {
        let overdue = self.find_overdue(now).and_then(|overdue| self.find_signed(overdue));
        overdue.and_then(Header::prev).is_some_and(|prev| Some(prev) == self.unconfirmed_prev)
    }

    /// A process cannot tell a restart from a restore, so it signs nothing in the previous term.
    fn start_draining(&mut self, context: &mut Context<'_>) {
        self.stall.since = self.voting_time;
        let Some(prepare) = self.state.prepare.filter(|prepare| self.known_term <= prepare.request.term) else {
            return self.start_fence(context);
        };
        let (sender, version) = (self.member_id, context.rosters.current_version());
        let is_open = |seq: Seq| seq.term() == prepare.request.term && seq.roster_version() == version;
        let carriers = self.carriers.iter().map(|(&seq, &(id, _))| MessageRef { slot: Slot { sender, seq }, id });
        let slots = carriers.chain(self.outbox.iter_signed(None).map(|(_, header)| header.reference()));
        let slots = Vec::from_iter(slots.filter(|reference| is_open(reference.slot.seq)));
        let delivered = context.frontier.chains_of(sender).map(|chain| chain.last).filter(|last| is_open(last.seq));
        let Some(last) = delivered.chain(slots.last().map(|last| last.slot)).max() else {
            return self.start_fence(context);
        };
        slots.into_iter().for_each(|reference| self.flight.push_unsent(context.now.monotonic, reference));
        self.fence_steps.push(FenceStep::Finish(prepare));
        self.phase = Phase::Draining { last };
    }

    pub(super) fn start_fence(&mut self, context: &mut Context<'_>) {
        self.flight.clear();
        let known_term = self.known_term.max(self.find_delivered_term(context).unwrap_or(0));
        let Some(term) = choose_term(known_term, context.now.unix_micros, context.rng) else {
            self.phase = Phase::Exhausted;
            return;
        };
        let roster = context.rosters.current().roster();
        let nonce = FenceRequest::create_nonce(context.rng.random(), self.deletion_horizon.is_some());
        let timestamp_micros = context.now.unix_micros;
        let request = FenceRequest { term, nonce, roster_version: roster.version, timestamp_micros, tip: None };
        let prepare = request.sign(roster.federation, &self.key);
        (self.known_term, self.state.prepare) = (term, Some(prepare));
        self.own_terms.push(term);
        (self.second_host, self.has_unfenced_deletion) = (SecondHost::default(), false);
        let batch = self.write_state(context.log);
        self.fence_steps.push(FenceStep::Send(prepare, batch));
        self.query_deliveries(context);
        self.phase = Phase::start_preparing(if let Phase::Preparing { loss, .. } = self.phase { loss } else { None });
    }

    /// Handles a request with a signature of this node's key, which a voter has shown.
    pub fn handle_request_proof(&mut self, context: &mut Context<'_>, request: FenceRequest) {
        if self.state.prepare.is_some_and(|prepare| prepare.request.nonce == request.nonce) {
            return;
        }
        if request.term > self.restored_term && !self.own_terms.contains(&request.term) {
            self.other_fence_micros = self.other_fence_micros.max(Some(request.timestamp_micros));
            self.raise_deletion_horizon(context, request);
            self.mark_overtaken_queue(context.log, context.now.unix_micros, request.timestamp_micros);
        }
        self.handle_term(context, request.term, request.tip.map(|_| request.roster_version));
    }

    /// Handles a verified message with a signature of this node's key.
    pub fn handle_message_proof(&mut self, context: &mut Context<'_>, header: &Header) {
        let seq = header.slot().seq;
        // Signing a slot that the holder of a stolen key has used would be equivocation.
        if matches!(self.phase, Phase::Signing(open) if open.term == seq.term()) && Some(seq) > self.last_signed_seq {
            return self.start_fence(context);
        }
        // No fence has preceded a message of format 1.
        let version = (header.is_carrier() || !header.is_format_1()).then_some(seq.roster_version());
        self.handle_term(context, seq.term(), version);
    }

    /// Handles proof that this node's key has signed in `term`. `proposal_version` is the roster version of the proof, if
    /// that must have followed a complete `Prepare`.
    fn handle_term(&mut self, context: &mut Context<'_>, term: u32, proposal_version: Option<u16>) {
        self.known_term = self.known_term.max(term);
        let Some(own) = self.state.prepare.map(|prepare| prepare.request) else { return };
        if term > own.term && (context.is_disconnected || !context.may_sign) {
            self.defer_first_fence();
        }
        match self.phase {
            Phase::Preparing { .. } | Phase::Accepting if term >= own.term => self.start_fence(context),
            // A quorum has promised this process's term, so no earlier process can have completed a fence above it.
            Phase::Signing(_) if term > own.term && proposal_version >= Some(own.roster_version) => self.stop_signing(),
            Phase::Draining { .. } | Phase::Signing(_) if term > own.term => self.start_fence(context),
            _ => {}
        }
    }

    pub(super) fn stop_signing(&mut self) {
        tracing::error!("{}", PublishError::Fenced);
        self.flight.clear();
        self.phase = Phase::Fenced;
    }

    pub fn is_preparing(&self) -> bool {
        matches!(self.phase, Phase::Preparing { .. })
    }

    /// Returns whether the `Prepare` can end. Replies whose proposals nobody serves count after [`ABANDON_TIMEOUT`].
    ///
    /// Precondition 1 needs only the quorum. After a disk loss or a restore, the other responsive members get a moment too,
    /// because beyond that precondition one of them may be the only witness.
    pub fn poll_prepare(&mut self, context: &Context<'_>, count: &PrepareCount, has_stragglers: bool) -> bool {
        let &PrepareCount { has_replies, has_quorum, witness_timeout, .. } = count;
        let may_lack_witness = self.other_fence_micros.is_some() && (has_stragglers || !count.missing.is_empty());
        let (now, is_settled) = (context.now.monotonic, self.is_settled(context) && !may_lack_witness);
        let Phase::Preparing { quorum_at, replies_at, .. } = &mut self.phase else { return false };
        let is_overdue =
            has_replies && self.voting_time >= *replies_at.get_or_insert(self.voting_time) + ABANDON_TIMEOUT;
        let timeout = witness_timeout.max(if is_settled { Duration::ZERO } else { get_query_time(context) });
        (has_quorum || is_overdue) && now >= *quorum_at.get_or_insert(now) + timeout
    }

    /// Ends the `Prepare`. See [`Self::adopt_tip`] and [`PrepareCount::common_slots`].
    pub fn finish_prepare(
        &mut self,
        context: &mut Context<'_>,
        tip: Option<MessageRef>,
        fetched: Vec<Message>,
        common_slots: &[MessageRef],
    ) {
        let (Phase::Preparing { loss, .. }, Some(prepare)) = (self.phase, self.state.prepare) else { return };
        let mut tip = self.skip_second_copies(context, tip, &fetched);
        // The keys of a restored directory can be judged from here on.
        self.tip = Some(tip);
        fetched.iter().rev().for_each(|original| self.bound_gap(context.log, original.header()));
        match loss {
            Some(loss) => {
                tip = self.abandon_unstable(context, loss);
                self.tip = Some(tip);
            }
            None => self.adopt_tip(context, tip, fetched),
        }
        // Only the first fence of a process sets it, so an overload cannot cause one fence after another.
        self.unconfirmed_prev =
            self.state.base.slot.filter(|base| self.last_signed_seq.is_none() && !common_slots.contains(base));
        self.state.proposal = Some(Proposal { term: prepare.request.term, update: tip });
        let batch = self.write_state(context.log);
        self.phase = Phase::Accepting;
        if tip <= self.state.base.update {
            return self.finish_accept(context);
        }
        // Otherwise the first carriers would outrank the proposals that name all updates up to `tip`.
        let roster = context.rosters.current().roster();
        let accept = FenceRequest { tip, roster_version: roster.version, ..prepare.request };
        self.fence_steps.push(FenceStep::Send(accept.sign(roster.federation, &self.key), batch));
    }

    pub fn finish_accept(&mut self, context: &mut Context<'_>) {
        let (Phase::Accepting, Some(prepare)) = (self.phase, self.state.prepare) else { return };
        tracing::debug!(term = prepare.request.term, "the fence is complete");
        self.fence_steps.push(FenceStep::Finish(prepare));
        let continuation = Continuation::new(prepare.request.term, context.rosters.current_version(), None);
        self.phase = Phase::Signing(continuation);
        self.update_history_state(context.recorded);
    }
}

/// Returns the time in which a query for stability succeeds if the slots are about to be stable.
fn get_query_time(context: &Context<'_>) -> Duration {
    context.limits.get_stall_timeout() + context.idle_latency
}
