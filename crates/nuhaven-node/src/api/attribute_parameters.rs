//! The query parameters that set the signed attributes of an update.

use bytes::Bytes;
use nuhaven_client::types::{BatchUpdate, BoundingBox, PayloadEncoding, Priority};
use nuhaven_client::{PayloadError, expand_payload};
use nuhaven_formats::DerivedAttributes;
use nuhaven_proto::message::{AttributeValues, Attributes};
use nuhaven_proto::types::MessageId;

use super::request::{Query, create_parameter_error};
use super::stream_parameters::parse_time;
use super::{ApiError, ApiResult, run_blocking};
use crate::alerts::StatedFields;

#[derive(Clone, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
pub struct AttributeParameters {
    /// What the update is about, such as `road/9`: 1 to 200 bytes without control characters
    subject: Option<String>,
    /// End the subject; default false
    cancel: Option<bool>,
    /// The RFC 3339 time at which the update stops applying
    expires: Option<String>,
    /// `routine` (the default), `important` or `urgent`
    #[param(value_type = Option<String>)]
    priority: Option<Priority>,
    /// Where the update applies: `WEST,SOUTH,EAST,NORTH` in degrees; default everywhere
    #[param(value_type = Option<String>)]
    bbox: Option<BoundingBox>,
    /// The name for downloads: 1 to 255 bytes without control characters
    file_name: Option<String>,
    /// `gzip` if the payload is compressed and is to stay so; it must expand to at most 1 MiB
    #[param(value_type = Option<String>)]
    payload_encoding: Option<PayloadEncoding>,
}

impl AttributeParameters {
    pub fn take_from(query: &mut Query) -> ApiResult<Self> {
        Ok(Self {
            subject: query.take_one("subject")?,
            cancel: query.take_one("cancel")?,
            expires: query.take_one("expires")?,
            priority: query.take_one("priority")?,
            bbox: query.take_one("bbox")?,
            file_name: query.take_one("file_name")?,
            payload_encoding: query.take_one("payload_encoding")?,
        })
    }

    pub fn take_from_line(update: &mut BatchUpdate) -> Self {
        let BatchUpdate { cancel, priority, bbox, payload_encoding, .. } = *update;
        let (subject, expires, file_name) = (update.subject.take(), update.expires.take(), update.file_name.take());
        Self { subject, cancel, expires, priority, bbox, file_name, payload_encoding }
    }

    pub fn get_stated_fields(&self) -> StatedFields {
        StatedFields { subject: self.subject.is_some(), priority: self.priority.is_some(), bbox: self.bbox.is_some() }
    }

    /// Hashes the stated values and `link_ids`. Stored keys depend on the result, so it must not change.
    pub fn compute_stated_hash(&self, link_ids: &[MessageId]) -> ApiResult<[u8; 32]> {
        // Only a cancellation with a subject has an encoding, and none has the defaults.
        let attributes = Self { cancel: None, ..self.clone() }.encode()?;
        let flags = [self.cancel.is_some(), self.cancel == Some(true), self.priority.is_some()].map(u8::from);
        let mut hasher = blake3::Hasher::new();
        hasher.update(&flags).update(&(link_ids.len() as u64).to_le_bytes());
        link_ids.iter().for_each(|id| _ = hasher.update(&id.0));
        Ok(hasher.update(attributes.as_bytes()).finalize().into())
    }

    pub fn payload_encoding(&self) -> Option<PayloadEncoding> {
        self.payload_encoding
    }

    /// Sets each attribute that the request does not state.
    pub fn add_defaults(&mut self, DerivedAttributes { subject, cancel, expires, priority, bbox }: DerivedAttributes) {
        self.subject = self.subject.take().or(subject);
        self.cancel.get_or_insert(cancel);
        self.expires = self.expires.take().or(expires.map(|time| time.to_string()));
        self.priority.get_or_insert(priority);
        self.bbox = self.bbox.or(bbox);
    }

    pub fn encode(self) -> ApiResult<Attributes> {
        let Self { subject, cancel, expires, priority, bbox, file_name, payload_encoding } = self;
        let values = AttributeValues {
            subject: subject.as_deref(),
            cancel: cancel.unwrap_or_default(),
            expires_micros: expires.map(|text| parse_time("expires", &text)).transpose()?,
            priority: priority.unwrap_or_default(),
            bbox,
            file_name: file_name.as_deref(),
            payload_encoding,
        };
        values.encode().map_err(create_parameter_error)
    }
}

/// Refuses a payload that readers could not expand.
pub async fn check_payload_encoding(encoding: Option<PayloadEncoding>, payload: &Bytes) -> ApiResult<()> {
    if encoding.is_none() {
        return Ok(());
    }
    let payload = payload.clone();
    run_blocking(move || expand_payload(&payload, encoding).map(drop)).await.map_err(|error| match error {
        PayloadError::Malformed(_) => ApiError::new(400, "invalid_body", error),
        _ => ApiError::new(413, "payload_too_large", error),
    })
}
