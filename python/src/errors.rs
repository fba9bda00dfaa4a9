//! Converts errors to the exceptions of `nuhaven.errors`, and documents to and from JSON.

use nuhaven_client::{Error, VerifyError};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use serde::{Serialize, de::DeserializeOwned};

pyo3::import_exception!(nuhaven.errors, NodeError);
pyo3::import_exception!(nuhaven.errors, VerificationError);

/// The arguments of `NodeError`: the message, the problem's code, and whether the error is transient.
pub type ErrorFields = (String, Option<String>, bool);

pub fn get_fields(error: &Error) -> ErrorFields {
    let code = match error {
        Error::OutcomeUnknown { cause, .. } => get_fields(cause).1,
        Error::Refused(problem) | Error::Failed { problem, .. } => {
            Some(problem.code.clone()).filter(|code| !code.is_empty())
        }
        Error::Pending(_) => Some("pending".to_owned()),
        _ => None,
    };
    (error.to_string(), code, error.is_transient())
}

pub fn convert_error(error: Error) -> PyErr {
    match error {
        Error::InvalidArgument(message) => PyValueError::new_err(message),
        error => NodeError::new_err(get_fields(&error)),
    }
}

pub fn convert_verify_error(error: VerifyError) -> PyErr {
    match error {
        VerifyError::Request(error) => convert_error(error),
        error => VerificationError::new_err(error.to_string()),
    }
}

/// `name` is that of the caller's argument.
pub fn parse_argument<T: DeserializeOwned>(name: &str, json: &[u8]) -> PyResult<T> {
    serde_json::from_slice(json).map_err(|error| PyValueError::new_err(format!("{name} is invalid: {error}")))
}

pub fn encode_json(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("every document has only string keys")
}
