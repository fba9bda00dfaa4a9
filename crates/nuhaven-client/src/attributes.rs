//! The signed attributes of an update, as the API shows them.

use nuhaven_proto::message::{AttributeError, AttributeValues, Attributes, BoundingBox, PayloadEncoding, Priority};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{convert_timestamp, parse_unix_micros};

/// A record omits an attribute whose signed value is invalid.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct UpdateAttributes {
    /// What the update is about, such as `road/9`: 1 to 200 bytes without control characters.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub subject: Option<String>,
    /// Ends `subject`.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub cancel: bool,
    /// When the update stops applying, RFC 3339.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub expires: Option<String>,
    /// `important` or `urgent`. Absent means `routine`.
    #[serde(skip_serializing_if = "Priority::is_routine")]
    #[schema(value_type = String)]
    pub priority: Priority,
    /// West, south, east and north in degrees. West may exceed east. An update without it applies everywhere.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Vec<f64>>)]
    pub bbox: Option<BoundingBox>,
    /// The sender's name for the payload, 1 to 255 bytes. It is untrusted, and may be any path.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub file_name: Option<String>,
    /// `gzip` if the payload is compressed. Expand at most 1 MiB.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub payload_encoding: Option<PayloadEncoding>,
}

impl UpdateAttributes {
    /// Validates the attributes, and returns the form in which they are signed.
    pub fn encode(&self) -> Result<Attributes, AttributeError> {
        let Self { ref subject, cancel, ref expires, priority, bbox, ref file_name, payload_encoding } = *self;
        let parse_expires =
            |text: &String| parse_unix_micros(text).ok_or_else(|| AttributeError::Expires(text.clone()));
        let expires_micros = expires.as_ref().map(parse_expires).transpose()?;
        let (subject, file_name) = (subject.as_deref(), file_name.as_deref());
        AttributeValues { subject, cancel, expires_micros, priority, bbox, file_name, payload_encoding }.encode()
    }

    /// Returns the name and the text of each attribute that is set, as the parameters of a publish request.
    pub fn list_parameters(&self) -> Vec<(&'static str, String)> {
        let parameters = [
            ("subject", self.subject.clone()),
            ("cancel", self.cancel.then(|| true.to_string())),
            ("expires", self.expires.clone()),
            ("priority", (!self.priority.is_routine()).then(|| self.priority.to_string())),
            ("bbox", self.bbox.map(|bbox| bbox.to_string())),
            ("file_name", self.file_name.clone()),
            ("payload_encoding", self.payload_encoding.map(|encoding| encoding.to_string())),
        ];
        parameters.into_iter().filter_map(|(name, value)| Some((name, value?))).collect()
    }
}

impl From<AttributeValues<'_>> for UpdateAttributes {
    fn from(values: AttributeValues<'_>) -> Self {
        let AttributeValues { subject, cancel, expires_micros, priority, bbox, file_name, payload_encoding } = values;
        let [subject, file_name] = [subject, file_name].map(|text| text.map(str::to_owned));
        let expires = expires_micros.map(|micros| convert_timestamp(micros).to_string());
        Self { subject, cancel, expires, priority, bbox, file_name, payload_encoding }
    }
}
