//! Publish requests whose update the engine has accepted.

use std::{collections::BTreeMap, time::Duration};

use nuhaven_proto::engine::{NodeState, UpdateState, UpdateStatus};
use nuhaven_proto::message::OutboxId;

use super::PublishOutcome;

/// The engine's state that applies to all of its updates.
#[derive(Clone, Copy)]
pub struct Progress {
    pub state: NodeState,
    pub durable_batch: u64,
    pub is_history_known: bool,
    /// False if the member is revoked, has equivocated or is fenced.
    pub can_send: bool,
}

pub struct Waiters<R> {
    by_id: BTreeMap<OutboxId, Vec<Waiter<R>>>,
    next_deadline: Option<Duration>,
}

struct Waiter<R> {
    /// The update's states since the request, oldest first. The later ones may not be durable.
    statuses: Vec<UpdateStatus>,
    deadline: Duration,
    signature_deadline: Duration,
    reply: R,
}

impl<R> Default for Waiters<R> {
    fn default() -> Self {
        Self { by_id: BTreeMap::new(), next_deadline: None }
    }
}

impl<R> Waiters<R> {
    pub fn insert(&mut self, status: UpdateStatus, deadline: Duration, signature_deadline: Duration, reply: R) {
        let waiter = Waiter { statuses: vec![status], deadline, signature_deadline, reply };
        self.by_id.entry(status.outbox_id).or_default().push(waiter);
        self.next_deadline = Some(Duration::ZERO);
    }

    pub fn record_status(&mut self, status: UpdateStatus) {
        for waiter in self.by_id.get_mut(&status.outbox_id).into_iter().flatten() {
            // An event can be older than the request.
            if waiter.statuses.last().is_some_and(|last| last.state != UpdateState::Saved) {
                waiter.statuses.push(status);
            }
        }
    }

    pub fn answer_due(&mut self, now: Duration, progress: Progress, outcomes: &mut Vec<(R, PublishOutcome)>) {
        let mut next_deadline = None;
        self.answer_if(progress, outcomes, |waiter| {
            let Some(due_time) = waiter.get_due_time(progress) else { return false };
            if due_time > now {
                next_deadline = Some(due_time.min(next_deadline.unwrap_or(due_time)));
            }
            due_time <= now
        });
        self.next_deadline = next_deadline;
    }

    pub fn answer_all(&mut self, progress: Progress, outcomes: &mut Vec<(R, PublishOutcome)>) {
        self.answer_if(progress, outcomes, |_| true);
        self.next_deadline = None;
    }

    pub fn retain_connected(&mut self, is_connected: impl Fn(&R) -> bool) {
        self.by_id.retain(|_, waiters| {
            waiters.retain(|waiter| is_connected(&waiter.reply));
            !waiters.is_empty()
        });
    }

    pub fn limit_deadlines(&mut self, limit: Duration) {
        for waiter in self.by_id.values_mut().flatten() {
            waiter.deadline = waiter.deadline.min(limit);
            waiter.signature_deadline = waiter.signature_deadline.min(limit);
        }
        self.next_deadline = self.next_deadline.map(|deadline| deadline.min(limit));
    }

    /// A waiter without a durable state has no deadline, because the end of a sync is an input.
    pub fn next_deadline(&self) -> Option<Duration> {
        self.next_deadline
    }

    fn answer_if(
        &mut self,
        progress: Progress,
        outcomes: &mut Vec<(R, PublishOutcome)>,
        mut predicate: impl FnMut(&mut Waiter<R>) -> bool,
    ) {
        self.by_id.retain(|_, waiters| {
            for waiter in waiters.extract_if(.., &mut predicate) {
                let outcome =
                    waiter.get_durable_status(progress).map_or(PublishOutcome::Unknown, PublishOutcome::Accepted);
                outcomes.push((waiter.reply, outcome));
            }
            !waiters.is_empty()
        });
    }
}

impl<R> Waiter<R> {
    fn get_durable_status(&self, progress: Progress) -> Option<UpdateStatus> {
        let status = *self.statuses.iter().rfind(|status| status.batch <= progress.durable_batch)?;
        // No event reports that the fence has left a state unchanged.
        let is_confirmed = progress.is_history_known && self.statuses.last() == Some(&status);
        Some(UpdateStatus { is_provisional: status.is_provisional && !is_confirmed, ..status })
    }

    /// Returns `None` until a state is durable.
    fn get_due_time(&self, progress: Progress) -> Option<Duration> {
        Some(match (self.get_durable_status(progress)?.state, progress.state) {
            _ if !progress.can_send => Duration::ZERO,
            (UpdateState::Saved | UpdateState::Failed(_), _) => Duration::ZERO,
            (UpdateState::Queued, NodeState::Recovering) => Duration::ZERO,
            // Clients expect an id and a `seq` from a ready node, also with a timeout of zero.
            (UpdateState::Queued, NodeState::Ready) => self.deadline.max(self.signature_deadline),
            (UpdateState::Queued, NodeState::CutOff) | (UpdateState::Pending, _) => self.deadline,
        })
    }
}
