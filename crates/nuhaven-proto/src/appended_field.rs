//! Decodes a field that a later release has appended to a packet.

use serde::Deserialize;

/// The packet of an earlier release ends before this field.
pub fn decode_appended_field<'de, D: serde::Deserializer<'de>, T: Deserialize<'de> + Default>(
    input: D,
) -> Result<T, D::Error> {
    Ok(T::deserialize(input).unwrap_or_default())
}
