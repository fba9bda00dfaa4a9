//! Decides when a publish request goes to the engine, and when its client gets which answer.
//!
//! It has no I/O and no clock, so the HTTP API and the simulator run the same code. A request is first *held*, if the
//! engine cannot judge it yet. Once the engine has accepted its update, it is a *waiter* until a state is worth reporting.

mod held;
#[cfg(test)]
mod tests;
mod waiters;

use std::{sync::Arc, time::Duration};

use held::{HeldRequest, HeldRequests, HoldCause};
use nuhaven_proto::engine::{Engine, Event, NodeState, PublishError, PublishRequest, UpdateState, UpdateStatus};
use nuhaven_proto::message::OutboxId;
use nuhaven_proto::types::{MessageId, Now};
pub use waiters::Progress;
use waiters::Waiters;

use crate::alerts::TrackedUpdate;

/// How long after its arrival a request may wait for the fence, for capacity and for its signature, whatever its own
/// timeout. It is half of the clients' response timeout.
const ACCEPT_TIMEOUT: Duration = Duration::from_secs(5);
/// When one node saves a message, its commit votes are on their way to every other. This covers a vote interval and the
/// transit, after which a node has the message or knows that it is behind.
const VOTE_TRANSIT_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PublishOutcome {
    /// The state is durable.
    Accepted(UpdateStatus),
    /// The request has published nothing.
    Refused(PublishError),
    /// Storage had failed before the engine saw the request.
    StorageFailed,
    /// Storage failed while the update was being written. It may be found and sent after a restart.
    Unknown,
}

pub struct Submission {
    pub request: PublishRequest,
    /// What release 0.9.0 derived from the same HTTP request, if that differs. It only finds an earlier attempt.
    pub(crate) legacy_request: Option<Box<PublishRequest>>,
    /// Present if the index of this member's alerts must complete the request, or learn of it.
    pub(crate) tracked: Option<Arc<TrackedUpdate>>,
}

impl From<PublishRequest> for Submission {
    fn from(request: PublishRequest) -> Self {
        Self { request, legacy_request: None, tracked: None }
    }
}

/// The part of [`Engine`] that publish requests use.
pub trait Sender {
    fn publish(&mut self, now: Now, submission: &Submission) -> Result<UpdateStatus, PublishError>;
    fn find_update(&mut self, id: OutboxId) -> Option<UpdateStatus>;
    fn request_fence(&mut self);
    fn get_progress(&self) -> Progress;
    /// Returns whether another node may have saved the message `id` before `arrived_at`, and this one has yet to deliver it.
    fn may_deliver_later(&self, id: MessageId, arrived_at: Duration) -> bool;
    /// Returns whether this node has proved that it is current at the monotonic time `now`.
    fn is_current(&self, now: Duration) -> bool;
}

impl Sender for Engine {
    fn publish(
        &mut self,
        now: Now,
        Submission { request, legacy_request, tracked }: &Submission,
    ) -> Result<UpdateStatus, PublishError> {
        if let Some(legacy_request) = legacy_request.as_deref() {
            match self.is_repeated(now, legacy_request.clone()) {
                Ok(true) => return Engine::publish(self, now, legacy_request.clone()),
                Ok(false) | Err(PublishError::KeyReused(_)) => {}
                Err(error) => return Err(error),
            }
        }
        match tracked {
            Some(tracked) => tracked.publish(self, now, request),
            None => Engine::publish(self, now, request.clone()),
        }
    }

    fn find_update(&mut self, id: OutboxId) -> Option<UpdateStatus> {
        self.find_own_update(id.to_id()).ok().flatten()
    }

    fn request_fence(&mut self) {
        Engine::request_fence(self);
    }

    fn get_progress(&self) -> Progress {
        Progress {
            state: self.get_sender_state(),
            durable_batch: self.durable_batch(),
            is_history_known: self.is_history_known(),
            can_send: self.get_send_error().is_none(),
        }
    }

    fn may_deliver_later(&self, id: MessageId, arrived_at: Duration) -> bool {
        !self.get_freshness().is_proven_since(arrived_at)
            || self.is_reported_as_delivered(id)
            || self.get_status().backlog_messages > 0
    }

    fn is_current(&self, now: Duration) -> bool {
        self.get_freshness().is_current(now)
    }
}

/// The unanswered publish requests of one process. `R` identifies a request's client.
pub struct PublishRequests<R> {
    held: HeldRequests<R>,
    waiters: Waiters<R>,
    outcomes: Vec<(R, PublishOutcome)>,
}

impl<R> Default for PublishRequests<R> {
    fn default() -> Self {
        Self { held: HeldRequests::default(), waiters: Waiters::default(), outcomes: Vec::new() }
    }
}

impl<R> PublishRequests<R> {
    /// `timeout` is how long the client waits for its links and for the state `saved`. Returns whether the engine has
    /// accepted the update, so that later requests follow it. Otherwise only the outcome tells.
    pub fn submit(
        &mut self,
        sender: &mut impl Sender,
        now: Now,
        submission: impl Into<Submission>,
        timeout: Duration,
        reply: R,
    ) -> bool {
        let (deadline, accept_deadline) = (now.monotonic + timeout, now.monotonic + ACCEPT_TIMEOUT);
        self.try_publish(
            sender,
            now,
            HeldRequest { submission: submission.into(), reply, arrived_at: now.monotonic, deadline, accept_deadline },
            None,
        )
    }

    /// Call it for each event of a `poll_output`, before [`Self::poll_outcomes`].
    pub fn handle_event(&mut self, sender: &mut impl Sender, event: &Event) {
        match event {
            Event::Delivered(header) => self.held.resolve_link(header.origin()),
            // A retry may have replaced the failed update since the event.
            Event::UpdateChanged(status @ UpdateStatus { state: UpdateState::Failed(_), .. }) => {
                self.waiters.record_status(sender.find_update(status.outbox_id).unwrap_or(*status));
            }
            Event::UpdateChanged(status) => self.waiters.record_status(*status),
            Event::RosterChanged(_) => {}
        }
    }

    /// Retries the held requests that are due, and returns the answers that are due.
    pub fn poll_outcomes(&mut self, sender: &mut impl Sender, now: Now) -> Vec<(R, PublishOutcome)> {
        if !self.held.is_empty() {
            for (cause, request) in self.held.take_due(now.monotonic, sender.get_progress().is_history_known) {
                self.try_publish(sender, now, request, Some(cause));
            }
        }
        self.waiters.answer_due(now.monotonic, sender.get_progress(), &mut self.outcomes);
        std::mem::take(&mut self.outcomes)
    }

    /// Answers every request, because no further batch becomes durable.
    pub fn handle_storage_failure(&mut self, sender: &impl Sender) -> Vec<(R, PublishOutcome)> {
        self.outcomes.extend(self.held.take_all().map(|request| (request.reply, PublishOutcome::StorageFailed)));
        self.waiters.answer_all(sender.get_progress(), &mut self.outcomes);
        std::mem::take(&mut self.outcomes)
    }

    /// Answers every request by the monotonic time `deadline`, or as soon afterwards as its update is durable.
    pub fn limit_deadlines(&mut self, deadline: Duration) {
        self.held.limit_deadlines(deadline);
        self.waiters.limit_deadlines(deadline);
    }

    /// Drops the requests for which `is_connected` is false. An accepted update stays in the outbox.
    pub fn retain_connected(&mut self, is_connected: impl Fn(&R) -> bool) {
        self.held.retain_connected(&is_connected);
        self.waiters.retain_connected(&is_connected);
    }

    /// Like [`Self::retain_connected`] for the requests that have published nothing, without a visit of the others.
    pub fn retain_connected_held(&mut self, is_connected: impl Fn(&R) -> bool) {
        self.held.retain_connected(&is_connected);
    }

    /// Returns the monotonic time at which [`Self::poll_outcomes`] is due without further input.
    pub fn next_deadline(&self) -> Option<Duration> {
        let outcome_time = (!self.outcomes.is_empty()).then_some(Duration::ZERO);
        [outcome_time, self.held.next_deadline(), self.waiters.next_deadline()].into_iter().flatten().min()
    }

    fn try_publish(
        &mut self,
        sender: &mut impl Sender,
        now: Now,
        held: HeldRequest<R>,
        last_cause: Option<HoldCause>,
    ) -> bool {
        let (time, progress) = (now.monotonic, sender.get_progress());
        let can_hold_until = |deadline| time < deadline && self.held.has_capacity(&held);
        // Before the fence, the engine would queue the request unchecked, and a refusal would become a failed update.
        let is_fencing = progress.state == NodeState::Ready && progress.can_send && !progress.is_history_known;
        if is_fencing && can_hold_until(held.accept_deadline) {
            sender.request_fence();
            self.held.insert(HoldCause::Fence, held.accept_deadline, held);
            return false;
        }
        let error = match sender.publish(now, &held.submission) {
            Ok(status) => {
                self.waiters.insert(status, held.deadline, held.accept_deadline, held.reply);
                return !matches!(status.state, UpdateState::Failed(_));
            }
            Err(error) => error,
        };
        let hold = match error {
            PublishError::HistoryUnknown => Some((HoldCause::Fence, held.accept_deadline)),
            PublishError::Overloaded => Some((HoldCause::Overload, held.accept_deadline)),
            PublishError::UnknownLink(id)
                if OutboxId::parse(id).is_none()
                    && (last_cause != Some(HoldCause::Link(id)) || sender.may_deliver_later(id, held.arrived_at)) =>
            {
                Some((HoldCause::Link(id), held.deadline.min(time + VOTE_TRANSIT_TIMEOUT)))
            }
            _ => None,
        };
        match hold {
            Some((cause, retry_time)) if can_hold_until(retry_time) => self.held.insert(cause, retry_time, held),
            // As for a lookup, only a node that is current knows that a message does not exist.
            Some((HoldCause::Link(id), _)) if !sender.is_current(time) => {
                self.outcomes.push((held.reply, PublishOutcome::Refused(PublishError::LinkUnverified(id))));
            }
            _ => self.outcomes.push((held.reply, PublishOutcome::Refused(error))),
        }
        false
    }
}
