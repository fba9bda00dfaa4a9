//! The module `nuhaven._native`, which binds `nuhaven-client`. Documents cross as JSON, and `_native.pyi` has the types.

mod client;
mod errors;
mod runtime;
mod state;
mod subscription;

use std::borrow::Cow;

use nuhaven_client::types::PayloadEncoding;
use pyo3::prelude::*;

#[pyfunction]
fn expand_gzip(payload: &[u8]) -> Option<Cow<'_, [u8]>> {
    nuhaven_client::expand_payload(payload, Some(PayloadEncoding::Gzip)).ok()
}

#[pyfunction]
fn decode_text<'a>(content: &'a [u8], content_type: &str) -> Option<Cow<'a, str>> {
    nuhaven_formats::decode_text(content, content_type)
}

#[pymodule]
mod _native {
    #[pymodule_export]
    use super::{client::Client, decode_text, expand_gzip, state::StateFollower, subscription::Subscription};
}
