//! Publish requests that wait for their message to be saved.

use std::{collections::HashMap, time::Duration};

use nuhaven_client::types::MessageState;
use nuhaven_proto::engine::{FailureCause, PublishError, PublishState, Published};
use nuhaven_proto::types::{MessageId, MessageRef};
use tokio::sync::oneshot;

/// The longest time for which the waiter of a disconnected client is kept.
const SCAN_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Debug, PartialEq, Eq)]
pub enum PublishOutcome {
    Accepted(MessageRef, MessageState),
    Refused(PublishError),
    /// Storage had failed before the request, and nothing is signed.
    StorageFailed,
    /// Storage failed while the message was being written. It may be found and sent after a restart.
    Unknown,
    /// The engine has stopped sending the signed message.
    Failed(FailureCause),
}

#[derive(Default)]
pub struct Waiters {
    by_id: HashMap<MessageId, Vec<Waiter>>,
    next_scan: Duration,
    /// Whether a waiter is past its deadline and needs only its batch to become durable.
    is_waiting_for_disk: bool,
}

struct Waiter {
    published: Published,
    deadline: Duration,
    reply: oneshot::Sender<PublishOutcome>,
}

impl Waiters {
    pub fn insert(&mut self, published: Published, deadline: Duration, reply: oneshot::Sender<PublishOutcome>) {
        let deadline = if published.state == PublishState::Saved { Duration::ZERO } else { deadline };
        self.next_scan = self.next_scan.min(deadline);
        self.by_id.entry(published.reference.id).or_default().push(Waiter { published, deadline, reply });
    }

    pub fn limit_deadlines(&mut self, deadline: Duration) {
        self.next_scan = self.next_scan.min(deadline);
        self.by_id.values_mut().flatten().for_each(|waiter| waiter.deadline = waiter.deadline.min(deadline));
    }

    pub fn handle_delivery(&mut self, reference: MessageRef) {
        for waiter in self.by_id.remove(&reference.id).unwrap_or_default() {
            let _ = waiter.reply.send(PublishOutcome::Accepted(reference, MessageState::Saved));
        }
    }

    pub fn handle_replacement(&mut self, old: MessageId, new: Published) {
        for waiter in self.by_id.remove(&old).unwrap_or_default() {
            self.insert(new, waiter.deadline, waiter.reply);
        }
    }

    pub fn handle_failure(&mut self, id: MessageId, cause: FailureCause) {
        for waiter in self.by_id.remove(&id).unwrap_or_default() {
            let _ = waiter.reply.send(PublishOutcome::Failed(cause));
        }
    }

    /// Answers the waiters that are past their deadline and whose message is on disk.
    pub fn handle_timeouts(&mut self, now: Duration, durable_batch: u64) {
        if now < self.next_scan && !self.is_waiting_for_disk {
            return;
        }
        self.answer_if(durable_batch, |waiter| {
            waiter.reply.is_closed() || waiter.deadline <= now && waiter.published.batch <= durable_batch
        });
        let mut deadlines = self.by_id.values().flatten().map(|waiter| waiter.deadline);
        self.next_scan = deadlines.clone().filter(|deadline| *deadline > now).fold(now + SCAN_INTERVAL, Duration::min);
        self.is_waiting_for_disk = deadlines.any(|deadline| deadline <= now);
    }

    pub fn handle_storage_failure(&mut self, durable_batch: u64) {
        self.answer_if(durable_batch, |_| true);
    }

    pub fn next_deadline(&self) -> Option<Duration> {
        (!self.by_id.is_empty()).then_some(self.next_scan)
    }

    fn answer_if(&mut self, durable_batch: u64, predicate: impl Fn(&mut Waiter) -> bool) {
        self.by_id.retain(|_, waiters| {
            for Waiter { published, reply, .. } in waiters.extract_if(.., &predicate) {
                let _ = reply.send(match published.state {
                    PublishState::Restored => PublishOutcome::Refused(PublishError::Recovering),
                    _ if published.batch > durable_batch => PublishOutcome::Unknown,
                    PublishState::Pending => PublishOutcome::Accepted(published.reference, MessageState::Pending),
                    PublishState::Saved => PublishOutcome::Accepted(published.reference, MessageState::Saved),
                });
            }
            !waiters.is_empty()
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DEADLINE: Duration = Duration::from_secs(10);

    fn create_published(batch: u64) -> Published {
        let reference = MessageRef { id: MessageId([batch as u8; 32]), ..Default::default() };
        Published { reference, batch, state: PublishState::Pending }
    }

    fn insert_waiter(waiters: &mut Waiters, published: Published) -> oneshot::Receiver<PublishOutcome> {
        let (reply, receiver) = oneshot::channel();
        waiters.insert(published, DEADLINE, reply);
        receiver
    }

    #[test]
    fn confirms_nothing_before_its_batch_is_durable() {
        for (state, expected) in
            [(PublishState::Pending, MessageState::Pending), (PublishState::Saved, MessageState::Saved)]
        {
            let (mut waiters, published) = (Waiters::default(), Published { state, ..create_published(5) });
            let mut receiver = insert_waiter(&mut waiters, published);
            waiters.handle_timeouts(DEADLINE, 4);
            assert!(receiver.try_recv().is_err());
            assert!(waiters.next_deadline() > Some(DEADLINE));
            waiters.handle_timeouts(DEADLINE, 5);
            assert_eq!(receiver.try_recv(), Ok(PublishOutcome::Accepted(published.reference, expected)));
        }
    }

    #[test]
    fn replacement_moves_every_waiter() {
        let (mut waiters, old, new) = (Waiters::default(), create_published(1), create_published(2));
        let receivers = [insert_waiter(&mut waiters, old), insert_waiter(&mut waiters, old)];
        waiters.handle_replacement(old.reference.id, new);
        waiters.handle_delivery(new.reference);
        for mut receiver in receivers {
            assert_eq!(receiver.try_recv(), Ok(PublishOutcome::Accepted(new.reference, MessageState::Saved)));
        }
    }

    #[test]
    fn storage_failure_confirms_only_durable_messages() {
        let (mut waiters, durable) = (Waiters::default(), create_published(1));
        let mut first = insert_waiter(&mut waiters, durable);
        let mut second = insert_waiter(&mut waiters, create_published(2));
        waiters.handle_storage_failure(1);
        assert_eq!(first.try_recv(), Ok(PublishOutcome::Accepted(durable.reference, MessageState::Pending)));
        assert_eq!(second.try_recv(), Ok(PublishOutcome::Unknown));
    }

    #[test]
    fn failed_message_is_not_confirmed_as_pending() {
        let (mut waiters, published) = (Waiters::default(), create_published(1));
        let mut receiver = insert_waiter(&mut waiters, published);
        waiters.handle_failure(published.reference.id, FailureCause::Damaged);
        waiters.handle_timeouts(DEADLINE, 1);
        assert_eq!(receiver.try_recv(), Ok(PublishOutcome::Failed(FailureCause::Damaged)));
    }

    #[test]
    fn removes_waiters_of_disconnected_clients() {
        let mut waiters = Waiters::default();
        drop(insert_waiter(&mut waiters, create_published(1)));
        waiters.handle_timeouts(SCAN_INTERVAL, 0);
        assert_eq!(waiters.next_deadline(), None);
    }
}
