//! Requests to one node.

use std::{sync::Arc, time::Duration};

use nuhaven_client::types::{BatchUpdate, Delivery, StreamLine};
use nuhaven_client::{
    BatchError, BatchOptions, DeliveryStream, RecordVerifier, SignedRoster, Start, StreamOptions, VerifyError,
};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use tokio::sync::Mutex;

use crate::errors::{ErrorFields, convert_error, convert_verify_error, encode_json, get_fields, parse_argument};
use crate::runtime::block_on;
use crate::state::StateFollower;

/// The cause, whether an update without a receipt may be published, and those updates.
type BatchFailure = (ErrorFields, bool, Vec<u8>);

#[pyclass(frozen, from_py_object, module = "nuhaven._native")]
#[derive(Clone)]
pub struct Client {
    pub http: nuhaven_client::Client,
    verifier: Option<Arc<Mutex<RecordVerifier>>>,
}

#[pymethods]
impl Client {
    #[new]
    fn new(url: &str, token: &str, root_certificates: Option<&[u8]>, roster: Option<&[u8]>) -> PyResult<Self> {
        let http = match root_certificates {
            Some(certificates) => nuhaven_client::Client::with_root_certificates(url, token, certificates),
            None => nuhaven_client::Client::new(url, token),
        };
        let create_verifier = |roster: &[u8]| RecordVerifier::new(SignedRoster::decode(roster.to_vec().into())?);
        let verifier = roster.map(create_verifier).transpose();
        let verifier = verifier.map_err(|error| PyValueError::new_err(format!("roster_file is refused: {error}")))?;
        Ok(Self { http: http.map_err(convert_error)?, verifier: verifier.map(|verifier| Arc::new(verifier.into())) })
    }

    fn publish_batch(
        &self,
        python: Python<'_>,
        lines: &[u8],
        timeout: Duration,
        wait: bool,
        queue: bool,
    ) -> PyResult<(Vec<u8>, Option<BatchFailure>)> {
        block_on(python, async {
            let parse_line = |(index, line): (usize, &str)| {
                BatchUpdate::parse(line.as_bytes())
                    .map_err(|error| PyValueError::new_err(format!("update {index}: {error}")))
            };
            let lines = std::str::from_utf8(lines)
                .map_err(|error| PyValueError::new_err(error.to_string()))?
                .lines()
                .enumerate();
            let mut updates = lines.map(parse_line).collect::<PyResult<Vec<_>>>()?;
            Ok(match self.http.publish_batch(&mut updates, BatchOptions { timeout, wait, queue }).await {
                Ok(receipts) => (encode_json(&receipts), None),
                Err(BatchError { receipts, cause }) => {
                    let remaining = encode_json(&&updates[receipts.len()..]);
                    (encode_json(&receipts), Some((get_fields(&cause), cause.is_outcome_unknown(), remaining)))
                }
            })
        })
    }

    fn get_message(&self, python: Python<'_>, id: &str) -> PyResult<Vec<u8>> {
        block_on(python, async {
            let delivery = self.http.get_message(id).await.map_err(convert_error)?;
            self.verify_delivery(&delivery).await.map_err(convert_verify_error)?;
            if self.is_verifying() && !delivery.has_id(id) {
                return Err(convert_verify_error(VerifyError::FieldMismatch("id")));
            }
            Ok(encode_json(&delivery))
        })
    }

    fn get_receipts(&self, python: Python<'_>, id: &str) -> PyResult<Vec<u8>> {
        block_on(python, async { Ok(encode_json(&self.http.get_receipts(id).await.map_err(convert_error)?)) })
    }

    fn get_status(&self, python: Python<'_>) -> PyResult<Vec<u8>> {
        block_on(python, async { Ok(encode_json(&self.http.get_status().await.map_err(convert_error)?)) })
    }

    fn get_checkpoint(&self, python: Python<'_>) -> PyResult<Vec<u8>> {
        block_on(python, async {
            Ok(encode_json(&self.http.get_checkpoint(0).await.map_err(convert_error)?.checkpoint))
        })
    }

    /// Returns the entries in JSON, the names of the incomplete senders, and the warning of an incomplete answer.
    fn get_state(
        &self,
        python: Python<'_>,
        filter: &[u8],
        is_provisional: bool,
    ) -> PyResult<(Vec<u8>, Vec<String>, Option<String>)> {
        let options = self.create_stream_options(filter)?;
        block_on(python, async {
            let state = self.http.read_state(&options, is_provisional).await.map_err(convert_error)?;
            let warning = state.incomplete_senders.to_warning();
            Ok((self.read_records(state.entries).await?, state.incomplete_senders.names, warning))
        })
    }

    fn follow_state(&self, filter: &[u8]) -> PyResult<StateFollower> {
        Ok(StateFollower::new(self.clone(), self.create_stream_options(filter)?))
    }

    fn list_history(&self, python: Python<'_>, filter: &[u8], record_count: u64) -> PyResult<Vec<u8>> {
        let options = StreamOptions { limit: Some(record_count), ..self.create_stream_options(filter)? };
        block_on(python, async {
            let stream = self.http.stream_deliveries(&Start::Before("end".to_owned()), options).await;
            self.read_records(stream.map_err(convert_error)?).await
        })
    }
}

impl Client {
    pub fn is_verifying(&self) -> bool {
        self.verifier.is_some()
    }

    /// Does nothing without a trusted roster. Every request of this package asks for payloads.
    pub async fn verify_delivery(&self, delivery: &Delivery) -> Result<(), VerifyError> {
        let Some(verifier) = &self.verifier else { return Ok(()) };
        delivery.payload.as_ref().ok_or(VerifyError::FieldMismatch("payload"))?;
        let mut verifier = verifier.lock().await;
        verifier.fetch_rosters(&self.http, delivery.get_origin_seq()).await?;
        verifier.verify_delivery(delivery)
    }

    fn create_stream_options(&self, filter: &[u8]) -> PyResult<StreamOptions> {
        let (filter, header) = (parse_argument("filter", filter)?, self.is_verifying());
        Ok(StreamOptions { filter, header, aliases: Some(false), ..StreamOptions::without_follow() })
    }

    /// Returns the deliveries and gaps as a JSON array.
    async fn read_records(&self, mut stream: DeliveryStream) -> PyResult<Vec<u8>> {
        let mut records = Vec::new();
        while let Some(line) = stream.next_event().await.map_err(convert_error)? {
            if let StreamLine::Delivery(delivery) = &line {
                self.verify_delivery(delivery).await.map_err(convert_verify_error)?;
            }
            records.extend(Record::from_line(line));
        }
        Ok(encode_json(&records))
    }
}

/// The JSON of the union `nuhaven.Record`.
#[derive(serde::Serialize)]
#[serde(tag = "type")]
#[expect(clippy::large_enum_variant, reason = "most values are deliveries")]
pub enum Record {
    Delivery(Delivery),
    Gap(nuhaven_client::types::Gap),
}

impl Record {
    fn from_line(line: StreamLine) -> Option<Self> {
        match line {
            StreamLine::Delivery(delivery) => Some(Self::Delivery(delivery)),
            StreamLine::Gap(gap) => Some(Self::Gap(gap)),
            _ => None,
        }
    }
}
