//! The error of every client operation.

use std::time::Duration;

use crate::types::Problem;

pub type Result<T> = std::result::Result<T, Error>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Nothing was sent.
    #[error("{0}")]
    InvalidArgument(String),
    /// The node refused the request.
    #[error("{} (HTTP {})", .0.detail, .0.status)]
    Refused(Box<Problem>),
    /// The connection failed. The node may have executed the request.
    #[error("the connection to {} failed: {}", .0.url().map_or("the node", reqwest::Url::authority), get_root_cause(.0))]
    Transport(reqwest::Error),
    /// An attempt to publish may have succeeded, and the last one has failed with `cause`.
    #[error("{cause}; an earlier attempt may have published the update")]
    OutcomeUnknown { idempotency_key: String, cause: Box<Self> },
    #[error("the node sent nothing for {0:?}")]
    Silent(Duration),
    #[error("the node closed the delivery stream")]
    StreamClosed,
    #[error("the response to a batch is truncated")]
    Truncated,
    #[error("message {0} is pending: it is in this node's outbox and is not delivered yet")]
    Pending(String),
    /// The node has stopped sending this update of its own.
    #[error("update {id} has failed: {}", problem.detail)]
    Failed { id: String, problem: Box<Problem> },
    #[error("the response is not from a compatible Nuhaven node: {0}")]
    InvalidResponse(String),
    /// Too few of the listed nodes answer or agree.
    #[error("{0}")]
    Unconfirmed(String),
    /// One payload cannot be compressed or expanded within the limits.
    #[error(transparent)]
    InvalidPayload(#[from] crate::PayloadError),
}

impl Error {
    /// The problem document, if the node refused the request.
    pub fn problem(&self) -> Option<&Problem> {
        match self {
            Self::Refused(problem) => Some(problem),
            _ => None,
        }
    }

    /// Whether the node may have executed the request.
    pub fn is_outcome_unknown(&self) -> bool {
        match self {
            Self::InvalidArgument(_) | Self::InvalidPayload(_) => false,
            // A proxy answers with 502, 503 or 504 if it has lost the node's response. Only the node's 503 has a code.
            Self::Refused(problem) => problem.status >= 500 && (problem.status != 503 || problem.code.is_empty()),
            Self::Transport(error) => !error.is_connect(),
            _ => true,
        }
    }

    /// Whether this is a 404 without a problem document, which a proxy may send while its node restarts.
    pub(crate) fn is_missing_proxy_route(&self) -> bool {
        self.problem().is_some_and(|problem| problem.status == 404 && problem.code.is_empty())
    }

    /// Whether the node is reachable but cannot serve the request yet. A 502 or 504, or a 503 without a problem
    /// document, is from a proxy whose node may be gone.
    pub(crate) fn is_deferred(&self) -> bool {
        self.problem().is_some_and(|problem| {
            matches!(problem.status, 408 | 429) || problem.status >= 500 && !problem.code.is_empty()
        })
    }

    /// Whether the same request to the same node may succeed later without an operator's action.
    pub fn is_transient(&self) -> bool {
        match self {
            Self::Refused(problem) => matches!(problem.status, 408 | 429 | 500..) && !problem.permanent,
            Self::Transport(error) => !is_tls_error(error),
            Self::OutcomeUnknown { cause, .. } => cause.is_transient(),
            Self::Silent(_) | Self::StreamClosed | Self::Truncated | Self::Pending(_) => true,
            Self::InvalidArgument(_)
            | Self::InvalidResponse(_)
            | Self::Unconfirmed(_)
            | Self::InvalidPayload(_)
            | Self::Failed { .. } => false,
        }
    }
}

impl From<reqwest::Error> for Error {
    fn from(error: reqwest::Error) -> Self {
        if error.is_builder() {
            return Self::InvalidArgument(get_root_cause(&error).to_string());
        }
        Self::Transport(error)
    }
}

impl From<serde_json::Error> for Error {
    fn from(error: serde_json::Error) -> Self {
        Self::InvalidResponse(error.to_string())
    }
}

/// Follows `source`, and the payload of an `io::Error`, which its `source` skips.
fn get_root_cause<'a>(error: &'a (dyn std::error::Error + 'static)) -> &'a (dyn std::error::Error + 'static) {
    match error.downcast_ref().and_then(std::io::Error::get_ref) {
        Some(payload) => get_root_cause(payload),
        None => error.source().map_or(error, get_root_cause),
    }
}

fn is_tls_error(error: &reqwest::Error) -> bool {
    error.is_connect() && get_root_cause(error).is::<rustls::Error>()
}
