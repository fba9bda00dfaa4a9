//! Publish requests that the engine has not accepted yet.
//!
//! A held request blocks its connection. Under overload, an immediate refusal would not slow the clients down, and their
//! requests alone can take all the CPU of a small node.

use std::time::Duration;

use nuhaven_proto::types::{MessageId, MessageRef};

use super::Submission;

const MAX_HELD_BYTES: usize = 32 << 20;
/// The most that the links and the content type of a request take.
const REQUEST_OVERHEAD: usize = 4096;
/// All held requests at once would overload the node again.
const MAX_OVERLOAD_RETRIES_PER_POLL: usize = 2;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum HoldCause {
    Fence,
    Overload,
    /// The cited message is not delivered.
    Link(MessageId),
}

pub struct HeldRequest<R> {
    pub submission: Submission,
    pub reply: R,
    pub arrived_at: Duration,
    /// When the client stops waiting for its links and for the state `saved`.
    pub deadline: Duration,
    /// See [`super::ACCEPT_TIMEOUT`].
    pub accept_deadline: Duration,
}

impl<R> HeldRequest<R> {
    fn get_size(&self) -> usize {
        self.submission.request.payload.len() + REQUEST_OVERHEAD
    }
}

struct Entry<R> {
    held: HeldRequest<R>,
    cause: HoldCause,
    /// When the request is retried even if its cause persists.
    retry_time: Duration,
}

pub struct HeldRequests<R> {
    /// In order of arrival.
    entries: Vec<Entry<R>>,
    byte_count: usize,
    /// Lets a delivery skip the search while no request waits for a link.
    link_count: usize,
}

impl<R> Default for HeldRequests<R> {
    fn default() -> Self {
        Self { entries: Vec::new(), byte_count: 0, link_count: 0 }
    }
}

impl<R> HeldRequests<R> {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn has_capacity(&self, held: &HeldRequest<R>) -> bool {
        self.byte_count + held.get_size() <= MAX_HELD_BYTES
    }

    pub fn insert(&mut self, cause: HoldCause, retry_time: Duration, held: HeldRequest<R>) {
        self.byte_count += held.get_size();
        self.link_count += usize::from(matches!(cause, HoldCause::Link(_)));
        let index = self.entries.partition_point(|entry| entry.held.accept_deadline <= held.accept_deadline);
        self.entries.insert(index, Entry { held, cause, retry_time });
    }

    /// Makes the requests due that wait for `update`, which is delivered.
    pub fn resolve_link(&mut self, update: MessageRef) {
        if self.link_count == 0 {
            return;
        }
        for entry in &mut self.entries {
            for link in entry.held.submission.request.links.iter_mut().filter(|link| link.id == update.id) {
                link.update = Some(update);
            }
            if entry.cause == HoldCause::Link(update.id) {
                entry.retry_time = Duration::ZERO;
            }
        }
    }

    pub fn take_due(&mut self, now: Duration, is_history_known: bool) -> Vec<(HoldCause, HeldRequest<R>)> {
        let mut overload_retries = 0..MAX_OVERLOAD_RETRIES_PER_POLL;
        self.take_if(|entry| {
            entry.retry_time <= now
                || match entry.cause {
                    HoldCause::Fence => is_history_known,
                    HoldCause::Overload => overload_retries.next().is_some(),
                    HoldCause::Link(_) => false,
                }
        })
    }

    pub fn take_all(&mut self) -> impl Iterator<Item = HeldRequest<R>> + use<R> {
        self.take_if(|_| true).into_iter().map(|(_, held)| held)
    }

    pub fn retain_connected(&mut self, is_connected: impl Fn(&R) -> bool) {
        self.take_if(|entry| !is_connected(&entry.held.reply));
    }

    pub fn limit_deadlines(&mut self, limit: Duration) {
        for Entry { held, retry_time, .. } in &mut self.entries {
            for time in [retry_time, &mut held.deadline, &mut held.accept_deadline] {
                *time = limit.min(*time);
            }
        }
    }

    pub fn next_deadline(&self) -> Option<Duration> {
        self.entries.iter().map(|entry| entry.retry_time).min()
    }

    fn take_if(&mut self, predicate: impl FnMut(&mut Entry<R>) -> bool) -> Vec<(HoldCause, HeldRequest<R>)> {
        let taken: Vec<_> = self.entries.extract_if(.., predicate).map(|entry| (entry.cause, entry.held)).collect();
        for (cause, held) in &taken {
            self.byte_count -= held.get_size();
            self.link_count -= usize::from(matches!(cause, HoldCause::Link(_)));
        }
        taken
    }
}
