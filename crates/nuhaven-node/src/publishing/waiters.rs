//! Publish requests whose update the engine has accepted.

use std::collections::{BTreeMap, BTreeSet, btree_map::Entry};
use std::time::Duration;

use nuhaven_proto::engine::{NodeState, UpdateState, UpdateStatus};
use nuhaven_proto::message::OutboxId;

use super::PublishOutcome;

/// The engine's state that applies to all of its updates.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Progress {
    pub state: NodeState,
    pub durable_batch: u64,
    pub is_history_known: bool,
    /// False if the member is revoked, has equivocated or is fenced.
    pub can_send: bool,
}

/// A batch has thousands of waiters, so a poll visits only those whose answer may have become due.
pub struct Waiters<R> {
    by_id: BTreeMap<OutboxId, Group<R>>,
    /// The earliest due time of each group that has one.
    due_times: BTreeSet<(Duration, OutboxId)>,
    /// The groups that have changed since the last poll, or have a state that was not durable then.
    changed_ids: Vec<OutboxId>,
    has_new_waiter: bool,
    /// That of the last poll.
    progress: Option<Progress>,
}

/// The waiters of one update.
struct Group<R> {
    waiters: Vec<Waiter<R>>,
    due_time: Option<Duration>,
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
        let (by_id, due_times, changed_ids, has_new_waiter, progress) = Default::default();
        Self { by_id, due_times, changed_ids, has_new_waiter, progress }
    }
}

impl<R> Waiters<R> {
    pub fn insert(&mut self, status: UpdateStatus, deadline: Duration, signature_deadline: Duration, reply: R) {
        let waiter = Waiter { statuses: vec![status], deadline, signature_deadline, reply };
        let create_group = || Group { waiters: Vec::with_capacity(1), due_time: None };
        self.by_id.entry(status.outbox_id).or_insert_with(create_group).waiters.push(waiter);
        self.changed_ids.push(status.outbox_id);
        self.has_new_waiter = true;
    }

    pub fn record_status(&mut self, status: UpdateStatus) {
        let Some(group) = self.by_id.get_mut(&status.outbox_id) else { return };
        for waiter in &mut group.waiters {
            // An event can be older than the request.
            if waiter.statuses.last().is_some_and(|last| last.state != UpdateState::Saved) {
                waiter.statuses.push(status);
            }
        }
        self.changed_ids.push(status.outbox_id);
    }

    pub fn answer_due(&mut self, now: Duration, progress: Progress, outcomes: &mut Vec<(R, PublishOutcome)>) {
        let mut ids = std::mem::take(&mut self.changed_ids);
        let previous = self.progress.replace(progress);
        if previous.is_none_or(|previous| Progress { durable_batch: progress.durable_batch, ..previous } != progress) {
            ids.extend(self.by_id.keys());
        }
        ids.extend(self.due_times.iter().take_while(|(due_time, _)| *due_time <= now).map(|(_, id)| id));
        ids.sort_unstable();
        ids.dedup();
        for id in ids {
            let Entry::Occupied(mut entry) = self.by_id.entry(id) else { continue };
            let Group { waiters, due_time } = entry.get_mut();
            let is_due = |waiter: &mut Waiter<R>| waiter.get_due_time(progress).is_some_and(|time| time <= now);
            outcomes.extend(waiters.extract_if(.., is_due).map(|waiter| waiter.into_outcome(progress)));
            let next_time = waiters.iter().filter_map(|waiter| waiter.get_due_time(progress)).min();
            if next_time != *due_time {
                std::mem::replace(due_time, next_time).map(|time| self.due_times.remove(&(time, id)));
                self.due_times.extend(next_time.map(|time| (time, id)));
            }
            if waiters.is_empty() {
                entry.remove();
            } else if waiters
                .iter()
                .flat_map(|waiter| &waiter.statuses)
                .any(|status| status.batch > progress.durable_batch)
            {
                self.changed_ids.push(id);
            }
        }
        self.has_new_waiter = false;
    }

    pub fn answer_all(&mut self, progress: Progress, outcomes: &mut Vec<(R, PublishOutcome)>) {
        let waiters = std::mem::take(self).by_id.into_values().flat_map(|group| group.waiters);
        outcomes.extend(waiters.map(|waiter| waiter.into_outcome(progress)));
    }

    pub fn retain_connected(&mut self, is_connected: impl Fn(&R) -> bool) {
        for (&id, group) in &mut self.by_id {
            if group.waiters.extract_if(.., |waiter| !is_connected(&waiter.reply)).count() > 0 {
                self.changed_ids.push(id);
            }
        }
    }

    pub fn limit_deadlines(&mut self, limit: Duration) {
        for (&id, Group { waiters, due_time }) in &mut self.by_id {
            for waiter in waiters {
                waiter.deadline = waiter.deadline.min(limit);
                waiter.signature_deadline = waiter.signature_deadline.min(limit);
            }
            if let Some(time) = due_time.as_mut().filter(|time| **time > limit) {
                self.due_times.remove(&(std::mem::replace(time, limit), id));
                self.due_times.insert((limit, id));
            }
        }
    }

    /// A waiter without a durable state has no deadline, because the end of a sync is an input.
    pub fn next_deadline(&self) -> Option<Duration> {
        if self.has_new_waiter { Some(Duration::ZERO) } else { self.due_times.first().map(|&(due_time, _)| due_time) }
    }
}

impl<R> Waiter<R> {
    fn into_outcome(self, progress: Progress) -> (R, PublishOutcome) {
        let outcome = self.get_durable_status(progress).map_or(PublishOutcome::Unknown, PublishOutcome::Accepted);
        (self.reply, outcome)
    }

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
