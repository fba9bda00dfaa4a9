//! Publish requests that an overloaded engine has not accepted yet.
//!
//! A held request blocks its connection. An immediate refusal would not slow the clients down, and their requests alone
//! can take all the CPU of a small node.

use std::collections::VecDeque;
use std::time::Duration;

use nuhaven_proto::message::Content;
use tokio::sync::oneshot;

use super::PublishOutcome;

/// It is below the clients' response timeout of 10 s.
const MAX_HOLD_TIME: Duration = Duration::from_secs(5);
const MAX_HELD_BYTES: usize = 32 << 20;
/// The most that the links and the content type of a request take.
const REQUEST_OVERHEAD: usize = 4096;

pub struct Publish {
    pub content: Content,
    /// When the client stops waiting for the delivery.
    pub deadline: Duration,
    pub reply: oneshot::Sender<PublishOutcome>,
    refuse_at: Duration,
}

impl Publish {
    pub fn new(now: Duration, content: Content, timeout: Duration, reply: oneshot::Sender<PublishOutcome>) -> Self {
        Self { content, deadline: now + timeout, reply, refuse_at: now + MAX_HOLD_TIME }
    }

    fn get_size(&self) -> usize {
        self.content.payload.len() + REQUEST_OVERHEAD
    }
}

/// In order of arrival.
#[derive(Default)]
pub struct HeldPublishes {
    publishes: VecDeque<Publish>,
    byte_count: usize,
}

impl HeldPublishes {
    /// Returns `publish` if it must be refused.
    pub fn try_hold(&mut self, now: Duration, publish: Publish) -> Option<Publish> {
        if now >= publish.refuse_at || self.byte_count + publish.get_size() > MAX_HELD_BYTES {
            return Some(publish);
        }
        self.byte_count += publish.get_size();
        self.publishes.insert(self.publishes.partition_point(|held| held.refuse_at <= publish.refuse_at), publish);
        None
    }

    /// Takes the first request, unless it can be held beyond `time`.
    pub fn pop_due(&mut self, time: Duration) -> Option<Publish> {
        let publish = self.publishes.pop_front_if(|publish| publish.refuse_at <= time)?;
        self.byte_count -= publish.get_size();
        Some(publish)
    }

    pub fn limit_deadlines(&mut self, deadline: Duration) {
        for publish in &mut self.publishes {
            (publish.deadline, publish.refuse_at) = (publish.deadline.min(deadline), publish.refuse_at.min(deadline));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn requests_are_held_for_5_seconds_and_up_to_32_mib() {
        let (mut held, content) =
            (HeldPublishes::default(), Content { payload: vec![0; 60 << 10].into(), ..Content::default() });
        let create_publish = || Publish::new(Duration::ZERO, content.clone(), Duration::ZERO, oneshot::channel().0);
        assert_eq!((0..600).filter(|_| held.try_hold(Duration::ZERO, create_publish()).is_none()).count(), 512);
        assert!(held.pop_due(Duration::from_millis(4999)).is_none());
        let expired = held.pop_due(Duration::from_secs(5)).unwrap();
        assert!(held.try_hold(Duration::from_secs(5), expired).is_some());
        assert!(held.try_hold(Duration::ZERO, create_publish()).is_none());
        held.limit_deadlines(Duration::ZERO);
        assert_eq!(std::iter::from_fn(|| held.pop_due(Duration::ZERO)).count(), 512);
    }
}
