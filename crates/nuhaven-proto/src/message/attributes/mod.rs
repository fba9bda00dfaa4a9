//! The signed attributes of an update. Each is a kind (1 byte), a size (2) and a value, in ascending order of kind.
//!
//! Only that framing is validated, so a node keeps and serves the kinds that it does not know.

mod area;
mod filter;
mod values;

pub use area::{BoundingBox, Circle};
use bytes::{BufMut, Bytes};
pub use filter::{AttributeFilter, check_subject_pattern, matches_subject};
use serde::{Deserialize, Serialize};
pub use values::{AttributeError, AttributeValues, MAX_FILE_NAME_SIZE, MAX_SUBJECT_SIZE, PayloadEncoding, Priority};

use super::MessageError;

pub const MAX_ATTRIBUTES_SIZE: usize = 1024;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Bytes", into = "Bytes")]
pub struct Attributes(Bytes);

impl Attributes {
    /// `values` must be in ascending order of kind.
    pub fn new<'a>(values: impl IntoIterator<Item = (u8, &'a [u8])>) -> Result<Self, MessageError> {
        let mut buffer = Vec::new();
        for (kind, value) in values {
            buffer.put_u8(kind);
            // A truncated size fails the check of the total size.
            buffer.put_u16_le(value.len() as u16);
            buffer.put_slice(value);
        }
        Bytes::from(buffer).try_into()
    }

    pub(super) fn from_valid(bytes: Bytes) -> Self {
        Self(bytes)
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    /// Yields each kind with its value.
    pub fn iter(&self) -> impl Iterator<Item = (u8, &[u8])> {
        iter_attributes(self.as_bytes())
    }

    pub fn decode(&self) -> AttributeValues<'_> {
        AttributeValues::decode(self.as_bytes())
    }
}

impl TryFrom<Bytes> for Attributes {
    type Error = MessageError;

    fn try_from(bytes: Bytes) -> Result<Self, MessageError> {
        check_encoding(&bytes).map(|()| Self(bytes))
    }
}

impl From<Attributes> for Bytes {
    fn from(attributes: Attributes) -> Self {
        attributes.0
    }
}

pub(super) fn check_encoding(bytes: &[u8]) -> Result<(), MessageError> {
    let mut remaining = bytes;
    let is_ascending =
        std::iter::from_fn(|| take_attribute(&mut remaining)).is_sorted_by(|left, right| left.0 < right.0);
    if bytes.len() <= MAX_ATTRIBUTES_SIZE && is_ascending && remaining.is_empty() {
        Ok(())
    } else {
        Err(MessageError::Attributes(bytes.len()))
    }
}

fn iter_attributes(mut bytes: &[u8]) -> impl Iterator<Item = (u8, &[u8])> {
    std::iter::from_fn(move || take_attribute(&mut bytes))
}

/// Leaves `remaining` unchanged if it does not start with a whole attribute.
fn take_attribute<'a>(remaining: &mut &'a [u8]) -> Option<(u8, &'a [u8])> {
    let (&[kind, low, high], suffix) = remaining.split_first_chunk()?;
    let (value, suffix) = suffix.split_at_checked(u16::from_le_bytes([low, high]).into())?;
    *remaining = suffix;
    Some((kind, value))
}
