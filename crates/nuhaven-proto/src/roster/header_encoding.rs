//! The signed encoding of a header's optional fields.
//!
//! Formats 1 and 2 encode `previous_authority` as an `Option`, whose tag is one byte of 0 or 1. Format 3 adds a value of that
//! byte, which `min_wire_version` follows, so a header without it has the same bytes and hash in all formats.

use std::num::NonZeroU8;

use serde::{Deserialize, Serialize};

use super::Authority;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "EncodedFields", into = "EncodedFields")]
pub(super) struct OptionalFields {
    pub previous_authority: Option<Authority>,
    pub min_wire_version: u8,
}

#[derive(Serialize, Deserialize)]
enum EncodedFields {
    None,
    PreviousAuthority(Authority),
    MinWireVersion(NonZeroU8, Option<Authority>),
}

impl From<OptionalFields> for EncodedFields {
    fn from(OptionalFields { previous_authority, min_wire_version }: OptionalFields) -> Self {
        match NonZeroU8::new(min_wire_version) {
            Some(version) => Self::MinWireVersion(version, previous_authority),
            None => previous_authority.map_or(Self::None, Self::PreviousAuthority),
        }
    }
}

impl From<EncodedFields> for OptionalFields {
    fn from(fields: EncodedFields) -> Self {
        let (min_wire_version, previous_authority) = match fields {
            EncodedFields::None => (0, None),
            EncodedFields::PreviousAuthority(authority) => (0, Some(authority)),
            EncodedFields::MinWireVersion(version, authority) => (version.get(), authority),
        };
        Self { previous_authority, min_wire_version }
    }
}
