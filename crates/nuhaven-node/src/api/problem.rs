//! Errors as RFC 9457 problem documents.

use std::time::Duration;

use axum::Json;
use axum::http::{HeaderMap, HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use nuhaven_client::types::Problem;
use nuhaven_proto::engine::{Deletion, FailureCause, PublishError};
use nuhaven_proto::message::MessageError;
use nuhaven_proto::roster::RosterError;
use nuhaven_store::ReadError;

use super::body::SUPPORTED_ENCODINGS;
use crate::driver::Stopped;

const DEFAULT_RETRY_AFTER_MS: u64 = 1000;

#[derive(Debug)]
pub struct ApiError(pub Box<Problem>);

impl ApiError {
    /// Turns a refusal that depends on the log or the roster into 503, if the node has yet to recover those.
    pub fn defer_if(self, is_recovering: bool) -> Self {
        if is_recovering {
            Self::new(503, "recovering", format!("the node is recovering: {}", self.0.detail))
        } else {
            self
        }
    }

    pub fn new(status: u16, code: &str, detail: impl ToString) -> Self {
        Self(Box::new(Problem {
            title: to_status_code(status).canonical_reason().unwrap_or_default().to_owned(),
            status,
            code: code.to_owned(),
            detail: detail.to_string(),
            oldest_cursor: None,
            retry_after_ms: matches!(status, 429 | 503).then_some(DEFAULT_RETRY_AFTER_MS),
            permanent: false,
        }))
    }

    pub fn from_storage_error(error: &str) -> Self {
        Self::new(503, "storage_failed", format!("{error}; fix the storage and restart the node"))
    }

    /// The update may have been published, and no retry can find out.
    pub fn from_unknown_outcome(detail: impl ToString) -> Self {
        let mut error = Self::new(500, "outcome_unknown", detail);
        error.0.permanent = true;
        error
    }

    pub fn with_retry_after(mut self, delay: Duration) -> Self {
        self.0.retry_after_ms = Some((delay.as_millis() as u64).saturating_add(1));
        self
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let mut headers = HeaderMap::new();
        headers.insert(header::CONTENT_TYPE, HeaderValue::from_static("application/problem+json"));
        if let Some(delay_ms) = self.0.retry_after_ms {
            headers.insert(header::RETRY_AFTER, delay_ms.div_ceil(1000).into());
        }
        // RFC 6750, section 3.
        let challenge = match self.0.code.as_str() {
            "missing_token" => Some(r#"Bearer realm="nuhaven""#),
            "invalid_token" => Some(r#"Bearer realm="nuhaven", error="invalid_token""#),
            "wrong_scope" => Some(r#"Bearer realm="nuhaven", error="insufficient_scope""#),
            _ => None,
        };
        headers.extend(challenge.map(|value| (header::WWW_AUTHENTICATE, HeaderValue::from_static(value))));
        // The rest of the body must not be read as the next request.
        if matches!(to_status_code(self.0.status), StatusCode::REQUEST_TIMEOUT | StatusCode::LENGTH_REQUIRED) {
            headers.insert(header::CONNECTION, HeaderValue::from_static("close"));
        }
        if self.0.status == StatusCode::UNSUPPORTED_MEDIA_TYPE {
            headers.insert(header::ACCEPT_ENCODING, HeaderValue::from_static(SUPPORTED_ENCODINGS));
        }
        (to_status_code(self.0.status), headers, Json(self.0)).into_response()
    }
}

impl From<Stopped> for ApiError {
    fn from(_: Stopped) -> Self {
        Self::new(503, "shutting_down", "the node is shutting down")
    }
}

impl From<MessageError> for ApiError {
    fn from(error: MessageError) -> Self {
        match error {
            MessageError::LinkCount(_) => Self::new(422, "too_many_links", error),
            _ => Self::new(400, "invalid_header", error),
        }
    }
}

impl From<PublishError> for ApiError {
    fn from(error: PublishError) -> Self {
        match error {
            PublishError::Invalid(error) => error.into(),
            PublishError::Recovering | PublishError::HistoryUnknown | PublishError::LinkUnverified(_) => {
                Self::new(503, "recovering", error)
            }
            PublishError::Revoked(_) => Self::new(403, "revoked", error),
            PublishError::Equivocated => Self::new(403, "equivocated", error),
            PublishError::Fenced => Self::new(403, "fenced", error),
            PublishError::UnknownLink(_) => Self::new(422, "unknown_link", error),
            PublishError::StateFull { .. } => Self::new(422, "state_full", error),
            PublishError::StateIncomplete => Self::new(503, "state_incomplete", error),
            PublishError::KeyReused(_) => Self::new(422, "key_reused", error),
            PublishError::Deleted(Deletion::NeverSent) => Self::new(409, "deleted", error),
            PublishError::OutcomeUnknown { .. } | PublishError::Deleted(Deletion::OutcomeUnknown) => {
                Self::from_unknown_outcome(error)
            }
            PublishError::Unreadable(_) => Self::new(503, "damaged", error),
            PublishError::QuotaExceeded { retry_after, .. } => {
                Self::new(429, "quota_exceeded", error).with_retry_after(retry_after)
            }
            PublishError::OutboxFull { .. } | PublishError::Overloaded => Self::new(429, "outbox_full", error),
        }
    }
}

impl From<FailureCause> for ApiError {
    fn from(cause: FailureCause) -> Self {
        match cause {
            FailureCause::Damaged => Self::new(503, "damaged", cause),
            FailureCause::LostLink(_) | FailureCause::UnknownLink(_) => Self::new(422, "unknown_link", cause),
            FailureCause::StateFull => Self::new(422, "state_full", cause),
            FailureCause::StateIncomplete => Self::new(503, "state_incomplete", cause),
            FailureCause::KeyReused(_) => Self::new(422, "key_reused", cause),
            FailureCause::UnknownOutcome | FailureCause::Overtaken | FailureCause::Revoked => {
                Self::from_unknown_outcome(cause)
            }
        }
    }
}

impl From<RosterError> for ApiError {
    fn from(error: RosterError) -> Self {
        match error {
            RosterError::Malformed(_) | RosterError::FormatVersion { .. } => Self::new(400, "invalid_body", error),
            RosterError::Stale { .. } | RosterError::Conflict { .. } | RosterError::Gap { .. } => {
                Self::new(409, "roster_conflict", error)
            }
            _ => Self::new(422, "roster_refused", error),
        }
    }
}

impl From<ReadError> for ApiError {
    fn from(error: ReadError) -> Self {
        const REPLAY: &str = "POST a checkpoint to /v1/deliveries, or read from oldest_cursor and skip known ids";
        const SKIP: &str = "resume at a node with longer retention, or accept the gap: read from oldest_cursor, or \
                            POST a checkpoint with accept_gap=true";
        let (status, code, oldest_cursor, detail) = match error {
            ReadError::MalformedCursor { oldest_cursor } => (400, "malformed_cursor", oldest_cursor, error.to_string()),
            ReadError::UnknownHistory { oldest_cursor } => {
                (409, "unknown_history", oldest_cursor, format!("{error}; {REPLAY}"))
            }
            ReadError::Pruned { oldest_cursor } => (410, "pruned", oldest_cursor, format!("{error}; {SKIP}")),
            ReadError::EntryChanged | ReadError::StateStalled => return Self::new(503, "state_incomplete", error),
            ReadError::StateOutdated => return Self::new(410, "state_outdated", error),
            _ if error.is_retryable() => return Self::new(503, "damaged", error),
            _ => return Self::from_storage_error(&error.to_string()),
        };
        let mut error = Self::new(status, code, detail);
        error.0.oldest_cursor = Some(oldest_cursor.to_string());
        error
    }
}

fn to_status_code(status: u16) -> StatusCode {
    StatusCode::from_u16(status).expect("every status literal has three digits")
}
