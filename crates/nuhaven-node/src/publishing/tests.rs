use nuhaven_proto::engine::{FailureCause, Link};
use nuhaven_proto::types::{KeyHash, MessageRef};

use super::*;

const LINK_ID: MessageId = MessageId([1; 32]);

/// A ready engine that gives `result` to every request.
struct FakeSender {
    result: Result<UpdateStatus, PublishError>,
    progress: Progress,
    is_behind: bool,
    is_current: bool,
    is_fence_requested: bool,
    received: Vec<PublishRequest>,
}

impl Sender for FakeSender {
    fn publish(&mut self, _: Now, submission: &Submission) -> Result<UpdateStatus, PublishError> {
        self.received.push(submission.request.clone());
        self.result.clone()
    }

    fn find_update(&mut self, _: OutboxId) -> Option<UpdateStatus> {
        self.result.clone().ok()
    }

    fn request_fence(&mut self) {
        self.is_fence_requested = true;
    }

    fn get_progress(&self) -> Progress {
        self.progress
    }

    fn may_deliver_later(&self, _: MessageId, _: Duration) -> bool {
        self.is_behind
    }

    fn is_current(&self, _: Duration) -> bool {
        self.is_current
    }
}

struct Fixture {
    sender: FakeSender,
    requests: PublishRequests<()>,
}

impl Fixture {
    /// Batch 1 is durable.
    fn new(result: Result<UpdateStatus, PublishError>) -> Self {
        let progress = Progress { state: NodeState::Ready, durable_batch: 1, is_history_known: true, can_send: true };
        let sender = FakeSender {
            result,
            progress,
            is_behind: false,
            is_current: true,
            is_fence_requested: false,
            received: Vec::new(),
        };
        Self { sender, requests: PublishRequests::default() }
    }

    fn submit_request(&mut self, timeout_ms: u64) {
        let (links, payload) = (vec![Link { id: LINK_ID, update: None }], vec![0; 60 << 10].into());
        let request = PublishRequest { links, payload, ..PublishRequest::default() };
        self.requests.submit(&mut self.sender, to_now(0), request, Duration::from_millis(timeout_ms), ());
    }

    fn change_update(&mut self, status: UpdateStatus) {
        self.sender.result = Ok(status);
        self.requests.handle_event(&mut self.sender, &Event::UpdateChanged(status));
    }

    fn poll_at(&mut self, time_ms: u64) -> Vec<PublishOutcome> {
        self.requests
            .poll_outcomes(&mut self.sender, to_now(time_ms))
            .into_iter()
            .map(|((), outcome)| outcome)
            .collect()
    }

    /// Follows `next_deadline`, and returns the first outcome with its time in milliseconds.
    fn wait_for_outcome(&mut self) -> (u64, PublishOutcome) {
        loop {
            let time_ms = self.requests.next_deadline().expect("a request is unanswered").as_millis() as u64;
            if let Some(outcome) = self.poll_at(time_ms).pop() {
                return (time_ms, outcome);
            }
        }
    }
}

fn to_now(time_ms: u64) -> Now {
    Now { monotonic: Duration::from_millis(time_ms), unix_micros: time_ms * 1000 }
}

fn create_status(state: UpdateState, batch: u64) -> UpdateStatus {
    let reference = (state != UpdateState::Queued).then(MessageRef::default);
    UpdateStatus { outbox_id: OutboxId::from_key(KeyHash::default()), reference, state, is_provisional: false, batch }
}

#[test]
fn no_state_is_reported_before_its_batch_is_durable() {
    use UpdateState::*;
    for state in [Queued, Pending, Saved, Failed(FailureCause::Damaged)] {
        let mut fixture = Fixture::new(Ok(create_status(state, 2)));
        fixture.submit_request(0);
        assert_eq!(fixture.poll_at(60_000), []);
        assert_eq!(fixture.requests.next_deadline(), None);
        fixture.sender.progress.durable_batch = 2;
        assert_eq!(fixture.poll_at(60_000), [PublishOutcome::Accepted(create_status(state, 2))]);
    }
}

#[test]
fn timeout_reports_the_last_durable_state_to_every_waiter() {
    let pending = create_status(UpdateState::Pending, 1);
    let mut fixture = Fixture::new(Ok(pending));
    [100, 100, 200].into_iter().for_each(|timeout_ms| fixture.submit_request(timeout_ms));
    fixture.change_update(create_status(UpdateState::Saved, 2));
    assert_eq!(fixture.poll_at(99), []);
    assert_eq!(fixture.poll_at(100), vec![PublishOutcome::Accepted(pending); 2]);
    fixture.sender.progress.durable_batch = 2;
    assert_eq!(fixture.poll_at(101), [PublishOutcome::Accepted(create_status(UpdateState::Saved, 2))]);
}

#[test]
fn request_with_a_timeout_of_zero_waits_for_its_signature() {
    let mut fixture = Fixture::new(Ok(create_status(UpdateState::Queued, 1)));
    fixture.submit_request(0);
    assert_eq!(fixture.poll_at(4999), []);
    let pending = create_status(UpdateState::Pending, 1);
    fixture.change_update(pending);
    assert_eq!(fixture.poll_at(4999), [PublishOutcome::Accepted(pending)]);
}

#[test]
fn wait_for_a_signature_is_bounded() {
    let queued = create_status(UpdateState::Queued, 1);
    for (state, expected_ms) in [(NodeState::Ready, 5000), (NodeState::CutOff, 100), (NodeState::Recovering, 0)] {
        let mut fixture = Fixture::new(Ok(queued));
        fixture.sender.progress.state = state;
        fixture.submit_request(100);
        assert_eq!(fixture.wait_for_outcome(), (expected_ms, PublishOutcome::Accepted(queued)));
    }
}

#[test]
fn request_does_not_wait_once_the_member_cannot_send() {
    let pending = create_status(UpdateState::Pending, 1);
    let mut fixture = Fixture::new(Ok(pending));
    fixture.submit_request(10_000);
    fixture.sender.progress.can_send = false;
    assert_eq!(fixture.wait_for_outcome(), (0, PublishOutcome::Accepted(pending)));
}

#[test]
fn failure_of_an_update_that_the_request_has_replaced_is_ignored() {
    let pending = create_status(UpdateState::Pending, 1);
    let mut fixture = Fixture::new(Ok(pending));
    fixture.submit_request(100);
    let failed = create_status(UpdateState::Failed(FailureCause::Overtaken), 1);
    fixture.requests.handle_event(&mut fixture.sender, &Event::UpdateChanged(failed));
    assert_eq!(fixture.wait_for_outcome(), (100, PublishOutcome::Accepted(pending)));
}

#[test]
fn state_is_provisional_until_the_history_is_known() {
    let status = UpdateStatus { is_provisional: true, ..create_status(UpdateState::Pending, 1) };
    let mut fixture = Fixture::new(Ok(status));
    (fixture.sender.progress.state, fixture.sender.progress.is_history_known) = (NodeState::Recovering, false);
    [100, 200].into_iter().for_each(|timeout_ms| fixture.submit_request(timeout_ms));
    assert_eq!(fixture.poll_at(100), [PublishOutcome::Accepted(status)]);
    fixture.sender.progress.is_history_known = true;
    assert_eq!(fixture.poll_at(200), [PublishOutcome::Accepted(UpdateStatus { is_provisional: false, ..status })]);
}

#[test]
fn ready_node_holds_a_request_until_the_fence_or_for_5_seconds() {
    let saved = create_status(UpdateState::Saved, 1);
    for (is_history_known, time_ms) in [(true, 30), (false, 5000)] {
        let mut fixture = Fixture::new(Ok(saved));
        fixture.sender.progress.is_history_known = false;
        fixture.submit_request(0);
        assert_eq!(fixture.poll_at(time_ms - 1), []);
        assert!(fixture.sender.is_fence_requested && fixture.sender.received.is_empty());
        fixture.sender.progress.is_history_known = is_history_known;
        assert_eq!(fixture.poll_at(time_ms), [PublishOutcome::Accepted(saved)]);
    }
}

#[test]
fn unknown_link_waits_within_the_timeout_while_it_may_be_on_its_way() {
    let error = PublishError::UnknownLink(LINK_ID);
    for (timeout_ms, is_behind, expected_ms) in
        [(0, true, 0), (300, false, 300), (9500, false, 1000), (9500, true, 9500)]
    {
        let mut fixture = Fixture::new(Err(error.clone()));
        fixture.sender.is_behind = is_behind;
        fixture.submit_request(timeout_ms);
        assert_eq!(fixture.wait_for_outcome(), (expected_ms, PublishOutcome::Refused(error.clone())));
    }
}

#[test]
fn node_that_is_not_current_does_not_deny_a_link() {
    for timeout_ms in [0, 9500] {
        let mut fixture = Fixture::new(Err(PublishError::UnknownLink(LINK_ID)));
        (fixture.sender.is_behind, fixture.sender.is_current) = (true, false);
        fixture.submit_request(timeout_ms);
        let refusal = PublishOutcome::Refused(PublishError::LinkUnverified(LINK_ID));
        assert_eq!(fixture.wait_for_outcome(), (timeout_ms, refusal));
    }
}

#[test]
fn unknown_outbox_id_is_refused_at_once() {
    let error = PublishError::UnknownLink(OutboxId::from_key(KeyHash::default()).to_id());
    let mut fixture = Fixture::new(Err(error.clone()));
    fixture.submit_request(10_000);
    assert_eq!(fixture.wait_for_outcome(), (0, PublishOutcome::Refused(error)));
}

#[test]
fn delivery_of_a_link_retries_its_request() {
    let mut fixture = Fixture::new(Err(PublishError::UnknownLink(LINK_ID)));
    fixture.submit_request(10_000);
    let (saved, update) = (create_status(UpdateState::Saved, 1), MessageRef { id: LINK_ID, ..MessageRef::default() });
    fixture.sender.result = Ok(saved);
    fixture.requests.held.resolve_link(MessageRef::default());
    assert_eq!(fixture.poll_at(10), []);
    fixture.requests.held.resolve_link(update);
    assert_eq!(fixture.poll_at(10), [PublishOutcome::Accepted(saved)]);
    assert_eq!(fixture.sender.received[1].links[0].update, Some(update));
}

#[test]
fn overload_holds_requests_for_5_seconds_and_up_to_32_mib() {
    let mut fixture = Fixture::new(Err(PublishError::Overloaded));
    (0..600).for_each(|_| fixture.submit_request(0));
    let refusal = PublishOutcome::Refused(PublishError::Overloaded);
    assert_eq!(fixture.poll_at(4999), vec![refusal.clone(); 88]);
    assert_eq!(fixture.sender.received.len(), 602);
    assert_eq!(fixture.poll_at(5000), vec![refusal; 512]);
}

#[test]
fn storage_failure_confirms_only_durable_states() {
    let durable = create_status(UpdateState::Pending, 1);
    let mut fixture = Fixture::new(Ok(durable));
    for result in [Ok(durable), Ok(create_status(UpdateState::Pending, 2)), Err(PublishError::Overloaded)] {
        fixture.sender.result = result;
        fixture.submit_request(10_000);
    }
    let outcomes = fixture.requests.handle_storage_failure(&fixture.sender).into_iter().map(|((), outcome)| outcome);
    let expected = [PublishOutcome::StorageFailed, PublishOutcome::Accepted(durable), PublishOutcome::Unknown];
    assert_eq!(outcomes.collect::<Vec<_>>(), expected);
}

#[test]
fn shutdown_answers_and_disconnection_drops_held_and_waiting_requests() {
    for (is_connected, expected_count) in [(true, 2), (false, 0)] {
        let mut fixture = Fixture::new(Ok(create_status(UpdateState::Queued, 1)));
        fixture.submit_request(10_000);
        fixture.sender.result = Err(PublishError::Overloaded);
        fixture.submit_request(10_000);
        fixture.requests.retain_connected(|()| is_connected);
        fixture.requests.limit_deadlines(Duration::from_millis(10));
        assert_eq!(fixture.poll_at(10).len(), expected_count);
        assert_eq!(fixture.requests.next_deadline(), None);
    }
}
