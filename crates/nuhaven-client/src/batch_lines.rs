//! The JSON Lines of `POST /v1/batches`. A fuzz target includes this file.

use bytes::Bytes;
use nuhaven_proto::message::{BoundingBox, PayloadEncoding, Priority};
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::Value;
use utoipa::ToSchema;

/// Half of an outbox.
pub const MAX_BATCH_LINE_COUNT: usize = nuhaven_proto::MAX_OUTBOX_MESSAGES / 2;
pub const MAX_BATCH_SIZE: usize = 16 << 20;

/// One update. Each field has the meaning of that input of `POST /v1/messages`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct BatchUpdate {
    /// Standard base64 in JSON.
    #[serde(serialize_with = "serialize_base64", deserialize_with = "deserialize_base64")]
    #[schema(value_type = String)]
    pub payload: Bytes,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub content_type: Option<String>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub links: Vec<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub idempotency_key: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub first_attempt: Option<String>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub derive: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub subject: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cancel: Option<bool>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub expires: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub priority: Option<Priority>,
    /// Four numbers, or the text of the query parameter.
    #[serde(skip_serializing_if = "Option::is_none", deserialize_with = "deserialize_bbox")]
    #[schema(value_type = Option<Vec<f64>>)]
    pub bbox: Option<BoundingBox>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub file_name: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub payload_encoding: Option<PayloadEncoding>,
}

impl BatchUpdate {
    pub fn new(payload: impl Into<Bytes>) -> Self {
        Self { payload: payload.into(), ..Self::default() }
    }

    /// Parses one line, whose number the error omits.
    pub fn parse(line: &[u8]) -> Result<Self, String> {
        // Serde would take an array as the fields in their order.
        if !line.trim_ascii_start().starts_with(b"{") {
            return Err("expected one JSON object per line, in UTF-8".to_owned());
        }
        serde_json::from_slice(line).map_err(|error| error.to_string().replace(" at line 1 column ", " at column "))
    }
}

fn serialize_base64<S: Serializer>(payload: &Bytes, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_str(&base64_simd::STANDARD.encode_to_string(payload))
}

fn deserialize_base64<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Bytes, D::Error> {
    let payload = base64_simd::STANDARD.decode_to_vec(String::deserialize(deserializer)?);
    payload.map(Bytes::from).map_err(|_| D::Error::custom("payload is not standard base64 with padding"))
}

fn deserialize_bbox<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<BoundingBox>, D::Error> {
    match Value::deserialize(deserializer)? {
        Value::String(text) => text.parse().map(Some).map_err(D::Error::custom),
        value => serde_json::from_value(value).map_err(|error| D::Error::custom(format!("bbox is invalid: {error}"))),
    }
}
