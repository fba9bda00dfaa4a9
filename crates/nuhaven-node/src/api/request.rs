//! Strict parsing of query parameters and message ids.

use std::{fmt::Display, str::FromStr};

use axum::extract::{FromRequestParts, Path};
use axum::http::request::Parts;
use nuhaven_proto::types::MessageId;
use percent_encoding::percent_decode_str;

use super::{ApiError, ApiResult};

/// The query parameters that a handler has not yet taken.
pub struct Query {
    pairs: Vec<(String, String)>,
    known_names: Vec<&'static str>,
}

impl Query {
    pub fn take_all(&mut self, name: &'static str) -> Vec<String> {
        self.known_names.push(name);
        self.pairs.extract_if(.., |(key, _)| key == name).map(|(_, value)| value).collect()
    }

    pub fn take_one<T: FromStr<Err: Display>>(&mut self, name: &'static str) -> ApiResult<Option<T>> {
        match self.take_all(name).as_slice() {
            [] => Ok(None),
            [value] => value.parse().map(Some).map_err(|error| format!("{name} {value:?} is invalid: {error}")),
            values => Err(format!("parameter {name} occurs {} times; the limit is 1", values.len())),
        }
        .map_err(create_parameter_error)
    }

    pub fn reject_unknown(self) -> ApiResult<()> {
        let Some((name, _)) = self.pairs.first() else { return Ok(()) };
        let known = if self.known_names.is_empty() { "none".to_owned() } else { self.known_names.join(", ") };
        Err(create_parameter_error(format!("query parameter {name:?} is unknown; this route accepts {known}")))
    }
}

impl<S: Sync> FromRequestParts<S> for Query {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> ApiResult<Self> {
        let query = parts.uri.query().unwrap_or_default();
        // The parser would replace invalid bytes, and the node would sign a text that the client has not sent.
        if let Some(pair) = query.split('&').find(|pair| percent_decode_str(pair).decode_utf8().is_err()) {
            return Err(create_parameter_error(format!("query parameter {pair:?} is not percent-encoded UTF-8")));
        }
        let pairs = form_urlencoded::parse(query.as_bytes());
        Ok(Self { pairs: pairs.into_owned().collect(), known_names: Vec::new() })
    }
}

/// Rejects every query parameter.
pub struct NoQuery;

impl<S: Sync> FromRequestParts<S> for NoQuery {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> ApiResult<Self> {
        Query::from_request_parts(parts, state).await?.reject_unknown().map(|()| Self)
    }
}

/// The `{id}` segment of the path.
pub struct PathId(pub MessageId);

impl<S: Send + Sync> FromRequestParts<S> for PathId {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> ApiResult<Self> {
        let Path(text) = Path::<String>::from_request_parts(parts, state).await.map_err(create_parameter_error)?;
        parse_id("id", &text).map(Self)
    }
}

pub fn parse_id(name: &str, text: &str) -> ApiResult<MessageId> {
    text.parse().map_err(|_| {
        create_parameter_error(format!("{name} {text:?} of {} bytes is not a message id of 64 hex digits", text.len()))
    })
}

pub fn create_parameter_error(detail: impl ToString) -> ApiError {
    ApiError::new(400, "invalid_parameter", detail)
}
