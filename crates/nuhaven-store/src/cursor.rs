//! Positions in the delivery log, bound to its history.

use std::fmt;

/// A position between two entries. `Display` gives the opaque string.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cursor {
    /// The tag of the epoch that wrote the entry before this cursor.
    pub(crate) tag: u64,
    pub(crate) position: u64,
}

impl Cursor {
    /// The number of entries before this cursor, pruned ones included.
    pub fn position(self) -> u64 {
        self.position
    }

    pub(crate) fn parse(text: &str) -> Option<Self> {
        let is_well_formed = text.len() == 32 && text.bytes().all(|byte| byte.is_ascii_hexdigit());
        let value = u128::from_str_radix(text, 16).ok().filter(|_| is_well_formed)?;
        Some(Self { tag: (value >> 64) as u64, position: value as u64 })
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}{:016x}", self.tag, self.position)
    }
}
