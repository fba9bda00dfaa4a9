//! The release and the wire versions of a node. `docs/upgrades.md` has the rules for changing the wire format.

use std::fmt;

/// The lowest and the highest wire version of this release. Version 8 is the first that a handshake negotiates.
pub const MIN_WIRE_VERSION: u8 = 8;
pub const MAX_WIRE_VERSION: u8 = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Release {
    pub major: u16,
    pub minor: u16,
    pub patch: u16,
}

impl fmt::Display for Release {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}.{}.{}", self.major, self.minor, self.patch)
    }
}

/// What each side of a handshake states about its software.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Version {
    pub release: Release,
    pub min_wire_version: u8,
    pub max_wire_version: u8,
}

impl Version {
    pub const CURRENT: Self = Self {
        release: Release {
            major: parse_component(env!("CARGO_PKG_VERSION_MAJOR")),
            minor: parse_component(env!("CARGO_PKG_VERSION_MINOR")),
            patch: parse_component(env!("CARGO_PKG_VERSION_PATCH")),
        },
        min_wire_version: MIN_WIRE_VERSION,
        max_wire_version: MAX_WIRE_VERSION,
    };

    /// Returns the highest wire version that both support.
    pub fn negotiate_wire_version(&self, other: &Self) -> Option<u8> {
        let version = self.max_wire_version.min(other.max_wire_version);
        (version >= self.min_wire_version.max(other.min_wire_version)).then_some(version)
    }
}

const fn parse_component(text: &str) -> u16 {
    match u16::from_str_radix(text, 10) {
        Ok(value) => value,
        Err(_) => panic!("a component of the package version exceeds 65535"),
    }
}
