//! A subscription that verifies each record, and keeps it until the caller states that the program has it.
//!
//! A signal handler can raise as soon as a call returns, so returning a record proves nothing. Records are numbered from
//! 1, and each call passes `returned_number`, the number of the last record that has reached the program.

use std::sync::MutexGuard;
use std::time::Duration;

use nuhaven_client::types::{Checkpoint, Delivery, Heartbeat};
use nuhaven_client::{Event, SubscriptionOptions, VerifyError};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use tokio::sync::Mutex;

use crate::client::{Client, Record};
use crate::errors::{VerificationError, convert_error, convert_verify_error, encode_json, parse_argument};
use crate::runtime::{block_on, limit_wait};

const ROSTER_RETRY_DELAY: Duration = Duration::from_millis(500);

/// The number and the JSON of a record, or else possibly a warning.
type Output = (Option<(u64, Vec<u8>)>, Option<String>);

#[pyclass(frozen, module = "nuhaven._native")]
pub struct Subscription {
    source: Mutex<Source>,
    /// It has its own lock, because a signal handler may read the checkpoint during a poll.
    position: std::sync::Mutex<Position>,
}

struct Source {
    clients: Vec<Client>,
    client_index: usize,
    options: SubscriptionOptions,
    events: nuhaven_client::Subscription,
    /// A signal can cancel a verification.
    unverified: Option<Delivery>,
}

struct Position {
    /// It omits `current`, and a record whose verification is unfinished.
    handled: Checkpoint,
    /// The sender id, `seq` and JSON of the record that is not handled yet.
    current: Option<(u16, u64, Vec<u8>)>,
    /// The number of the newest record.
    record_number: u64,
}

#[pymethods]
impl Subscription {
    #[new]
    fn new(clients: Vec<Client>, checkpoint: Option<&[u8]>, filter: &[u8], accept_gap: bool) -> PyResult<Self> {
        if clients.is_empty() {
            return Err(PyValueError::new_err("clients is empty; pass at least one"));
        }
        let (filter, header) = (parse_argument("filter", filter)?, clients.iter().any(Client::is_verifying));
        let mut handled = Checkpoint::default();
        if let Some(json) = checkpoint {
            handled = parse_argument("checkpoint", json)?;
            // Without it, pruned messages would be skipped silently.
            handled
                .federation
                .as_ref()
                .ok_or_else(|| PyValueError::new_err("checkpoint has no field \"federation\""))?;
            handled.check_filter(&filter).map_err(convert_error)?;
        }
        let options = SubscriptionOptions { filter, header, accept_gap, ..SubscriptionOptions::default() };
        let events = open_events(&clients, &handled, &options);
        Ok(Self {
            source: Source { clients, client_index: 0, options, events, unverified: None }.into(),
            position: Position { handled, current: None, record_number: 0 }.into(),
        })
    }

    /// Counts the record `returned_number` as handled. Returns `None` if no event arrives within `timeout`.
    fn poll_event(&self, python: Python<'_>, timeout: Duration, returned_number: u64) -> PyResult<Option<Output>> {
        let mut position = self.lock_position();
        if position.record_number == returned_number
            && let Some((sender_id, seq, _)) = position.current.take()
        {
            position.handled.advance(sender_id, seq);
        }
        if let Some((_, _, json)) = &position.current {
            return Ok(Some((Some((position.record_number, json.clone())), None)));
        }
        drop(position);
        block_on(python, async { self.read_event(&mut *self.source.lock().await, timeout).await })
    }

    /// Discards the current record, and leaves the node that has sent it. Returns a warning, or fails if no node is left.
    fn reject_record(&self, python: Python<'_>, cause: &str) -> PyResult<String> {
        block_on(python, async {
            let mut source = self.source.lock().await;
            let warning = format!("{}: a record is malformed: {cause}", source.get_url());
            let mut position = self.lock_position();
            position.current = None;
            if source.leave_node(&position.handled, false) {
                Ok(warning)
            } else {
                Err(VerificationError::new_err(warning))
            }
        })
    }

    /// Covers the handled records and the record `returned_number`. Returns `None` before the first connection.
    fn encode_checkpoint(&self, returned_number: Option<u64>) -> Option<Vec<u8>> {
        let position = self.lock_position();
        let mut checkpoint = position.handled.clone();
        if let Some((sender_id, seq, _)) = position.current
            && returned_number == Some(position.record_number)
        {
            checkpoint.advance(sender_id, seq);
        }
        checkpoint.federation.is_some().then(|| encode_json(&checkpoint))
    }
}

impl Subscription {
    fn lock_position(&self) -> MutexGuard<'_, Position> {
        self.position.lock().expect("no holder panics")
    }

    async fn read_event(&self, source: &mut Source, timeout: Duration) -> PyResult<Option<Output>> {
        if source.unverified.is_some() {
            return self.verify_delivery(source).await.map(Some);
        }
        let Some(event) = limit_wait(timeout, source.events.next_event()).await else { return Ok(None) };
        let warning = match event.map_err(convert_error)? {
            Event::Delivery(delivery) => {
                source.unverified = Some(delivery);
                return self.verify_delivery(source).await.map(Some);
            }
            Event::Gap(gap) => return Ok(Some(self.set_current(gap.sender_id, gap.last_seq, &Record::Gap(gap)))),
            Event::Connected { url } => {
                let index = source.clients.iter().position(|client| client.http.url() == url);
                source.client_index = index.unwrap_or_default();
                None
            }
            Event::Disconnected { url, error } => Some(format!("{url}: {error}; reconnecting")),
            Event::Heartbeat(Heartbeat { state, lag_ms }) if !source.options.is_healthy(state, lag_ms) => {
                Some(format!("{} is behind (state {}); deliveries are delayed", source.get_url(), state.as_str()))
            }
            Event::Heartbeat(_) | Event::Alias(_) => None,
        };
        self.lock_position().handled.clone_from(source.events.checkpoint());
        Ok(Some((None, warning)))
    }

    async fn verify_delivery(&self, source: &mut Source) -> PyResult<Output> {
        let client = &source.clients[source.client_index];
        let result = client.verify_delivery(source.unverified.as_ref().expect("it is set")).await;
        let delivery = source.unverified.take().expect("it is set");
        let Err(error) = result else {
            return Ok(self.set_current(delivery.sender_id, delivery.get_origin_seq(), &Record::Delivery(delivery)));
        };
        let warning = format!("{}: record {:?} is not verified: {error}", source.get_url(), delivery.id);
        let is_transient = matches!(&error, VerifyError::Request(error) if error.is_transient());
        if !source.leave_node(&self.lock_position().handled, is_transient) {
            return Err(convert_verify_error(error));
        }
        if is_transient {
            tokio::time::sleep(ROSTER_RETRY_DELAY).await;
        }
        Ok((None, Some(warning)))
    }

    fn set_current(&self, sender_id: u16, seq: u64, record: &Record) -> Output {
        let (json, mut position) = (encode_json(record), self.lock_position());
        position.current = Some((sender_id, seq, json.clone()));
        position.record_number += 1;
        (Some((position.record_number, json)), None)
    }
}

impl Source {
    fn get_url(&self) -> &str {
        self.clients[self.client_index].http.url()
    }

    /// Continues after `handled` at another node. The current one is dropped, unless `is_transient` or it is the last.
    ///
    /// Returns false if the last node has failed for a cause that is not transient.
    fn leave_node(&mut self, handled: &Checkpoint, is_transient: bool) -> bool {
        let is_fatal = !is_transient && self.clients.len() == 1;
        let client = self.clients.remove(self.client_index);
        self.clients.extend((is_transient || is_fatal).then_some(client));
        self.client_index = 0;
        self.events = open_events(&self.clients, handled, &self.options);
        !is_fatal
    }
}

fn open_events(
    clients: &[Client],
    checkpoint: &Checkpoint,
    options: &SubscriptionOptions,
) -> nuhaven_client::Subscription {
    let clients = clients.iter().map(|client| client.http.clone()).collect();
    nuhaven_client::Subscription::new(clients, checkpoint.clone(), options.clone())
}
