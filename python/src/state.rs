//! A follower of the current state that verifies each record.

use std::time::Duration;

use futures_util::stream::{BoxStream, StreamExt};
use nuhaven_client::{Error, StateEvent, StreamOptions, VerifyError};
use pyo3::prelude::*;
use tokio::sync::Mutex;

use crate::client::{Client, Record};
use crate::errors::{convert_error, convert_verify_error, encode_json};
use crate::runtime::block_on;

const RETRY_INTERVAL: Duration = Duration::from_millis(500);

#[pyclass(frozen, module = "nuhaven._native")]
pub struct StateFollower {
    client: Client,
    events: Mutex<BoxStream<'static, Result<StateEvent, Error>>>,
}

impl StateFollower {
    pub fn new(client: Client, options: StreamOptions) -> Self {
        Self { events: client.http.follow_state(options).into(), client }
    }
}

#[pymethods]
impl StateFollower {
    /// Returns a record in JSON, or else possibly a warning. After an exception, a record may be lost.
    fn read_event(&self, python: Python<'_>) -> PyResult<(Option<Vec<u8>>, Option<String>)> {
        block_on(python, async {
            let event = self.events.lock().await.next().await.unwrap_or(Err(Error::StreamClosed));
            let record = match event.map_err(convert_error)? {
                StateEvent::Record(record) => {
                    // The node can restart before it has served the roster of the record.
                    loop {
                        match self.client.verify_delivery(&record).await {
                            Err(VerifyError::Request(error)) if error.is_transient() => {
                                tokio::time::sleep(RETRY_INTERVAL).await;
                            }
                            result => break result.map_err(convert_verify_error)?,
                        }
                    }
                    record
                }
                StateEvent::Removal(mut record) => {
                    (record.payload, record.attributes.payload_encoding) = (Some(String::new()), None);
                    record
                }
                StateEvent::Health(cause) => return Ok((None, cause)),
            };
            Ok((Some(encode_json(&Record::Delivery(record))), None))
        })
    }
}
