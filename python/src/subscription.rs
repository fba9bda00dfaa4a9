//! A subscription that verifies each record, and whose checkpoint can omit the record that is being handled.

use std::time::Duration;

use nuhaven_client::types::{Checkpoint, Delivery, Heartbeat};
use nuhaven_client::{Event, SubscriptionOptions, VerifyError};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use tokio::sync::Mutex;

use crate::client::{Client, Record};
use crate::errors::{convert_error, convert_verify_error, encode_json, parse_argument};
use crate::runtime::block_on;

const ROSTER_RETRY_DELAY: Duration = Duration::from_millis(500);

/// A record in JSON, or else possibly a warning.
type Output = (Option<Vec<u8>>, Option<String>);

#[pyclass(frozen, module = "nuhaven._native")]
pub struct Subscription(Mutex<State>);

struct State {
    clients: Vec<Client>,
    client_index: usize,
    options: SubscriptionOptions,
    events: nuhaven_client::Subscription,
    /// It omits `current`, and a record whose verification is unfinished.
    handled: Checkpoint,
    /// The sender id and `seq` of the record that the last poll has returned.
    current: Option<(u16, u64)>,
    /// A signal can cancel a verification.
    unverified: Option<Delivery>,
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
            handled.narrow_filter(&filter).map_err(convert_error)?;
        }
        let options = SubscriptionOptions { filter, header, accept_gap, ..SubscriptionOptions::default() };
        let events = open_events(&clients, &handled, &options);
        Ok(Self(State { clients, client_index: 0, options, events, handled, current: None, unverified: None }.into()))
    }

    /// The record of the previous call counts as handled from now on.
    fn poll_event(&self, python: Python<'_>, timeout: Duration) -> PyResult<Output> {
        block_on(python, async { self.0.lock().await.poll_event(timeout).await })
    }

    /// Returns `None` before the first connection.
    fn encode_checkpoint(&self, python: Python<'_>, includes_current: bool) -> PyResult<Option<Vec<u8>>> {
        block_on(python, async {
            let state = self.0.lock().await;
            let mut checkpoint = state.handled.clone();
            if let Some((sender_id, seq)) = state.current.filter(|_| includes_current) {
                checkpoint.advance(sender_id, seq);
            }
            Ok(checkpoint.federation.is_some().then(|| encode_json(&checkpoint)))
        })
    }
}

impl State {
    async fn poll_event(&mut self, timeout: Duration) -> PyResult<Output> {
        if let Some((sender_id, seq)) = self.current.take() {
            self.handled.advance(sender_id, seq);
        }
        if self.unverified.is_some() {
            return self.verify_delivery().await;
        }
        let Ok(event) = tokio::time::timeout(timeout, self.events.next_event()).await else { return Ok((None, None)) };
        let warning = match event.map_err(convert_error)? {
            Event::Delivery(delivery) => {
                self.unverified = Some(delivery);
                return self.verify_delivery().await;
            }
            Event::Gap(gap) => {
                self.current = Some((gap.sender_id, gap.last_seq));
                return Ok((Some(encode_json(&Record::Gap(gap))), None));
            }
            Event::Connected { url } => {
                self.client_index = self.clients.iter().position(|client| client.http.url() == url).unwrap_or_default();
                None
            }
            Event::Disconnected { url, error } => Some(format!("{url}: {error}; reconnecting")),
            Event::Heartbeat(Heartbeat { state, lag_ms }) if !self.options.is_healthy(state, lag_ms) => {
                let url = self.clients[self.client_index].http.url();
                Some(format!("{url} is behind (state {}); deliveries are delayed", state.as_str()))
            }
            Event::Heartbeat(_) | Event::Alias(_) => None,
        };
        self.handled.clone_from(self.events.checkpoint());
        Ok((None, warning))
    }

    /// Leaves a node whose record is not verified, for good unless the cause is transient or no other node is left.
    async fn verify_delivery(&mut self) -> PyResult<Output> {
        let (client, delivery) = (&self.clients[self.client_index], self.unverified.as_ref().expect("it is set"));
        let Err(error) = client.verify_delivery(delivery).await else {
            self.current = Some((delivery.sender_id, delivery.get_origin_seq()));
            return Ok((self.unverified.take().map(|delivery| encode_json(&Record::Delivery(delivery))), None));
        };
        let warning = format!("{}: record {:?} is not verified: {error}", client.http.url(), delivery.id);
        let is_transient = matches!(&error, VerifyError::Request(error) if error.is_transient());
        let is_fatal = !is_transient && self.clients.len() == 1;
        let client = self.clients.remove(self.client_index);
        self.clients.extend((is_transient || is_fatal).then_some(client));
        (self.client_index, self.unverified) = (0, None);
        self.events = open_events(&self.clients, &self.handled, &self.options);
        if is_transient {
            tokio::time::sleep(ROSTER_RETRY_DELAY).await;
        }
        if is_fatal { Err(convert_verify_error(error)) } else { Ok((None, Some(warning))) }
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
