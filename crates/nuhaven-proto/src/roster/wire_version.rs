//! Rules for a roster's `min_wire_version`, which switches on what all members must share.
//!
//! A node never holds a version that it does not support, so it handles no message of that version. It finds the requirement
//! in the manifest, whose layout is the same in all later releases. Clients only verify signatures, and need no such check.

use super::{Manifest, Roster, RosterError, SignedRoster};
use crate::version::{MAX_WIRE_VERSION, MIN_WIRE_VERSION, Version};

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "roster version {roster_version} requires wire version {wire_version}, and release {} supports at most \
     {MAX_WIRE_VERSION}; upgrade nuhaven",
    Version::CURRENT.release
)]
pub struct UpgradeRequired {
    pub roster_version: u16,
    pub wire_version: u8,
}

impl Manifest {
    pub(super) fn check_wire_version(&self) -> Result<(), UpgradeRequired> {
        let (roster_version, wire_version) = (self.header.version, self.header.optional.min_wire_version);
        if wire_version <= MAX_WIRE_VERSION { Ok(()) } else { Err(UpgradeRequired { roster_version, wire_version }) }
    }
}

impl SignedRoster {
    /// Checks that a node of this release can use this roster.
    pub fn check_wire_version(&self) -> Result<(), UpgradeRequired> {
        self.manifest.check_wire_version()
    }
}

impl Roster {
    /// Checks that a quorum remains if this version raises the requirement of `previous`. `max_wire_versions` are those of
    /// the ready members of this node's sample. A stricter rule would let one hostile member block the change.
    pub fn check_upgraded_members(&self, previous: &Self, max_wire_versions: &[u8]) -> Result<(), RosterError> {
        let (wire_version, required_count) = (self.min_wire_version, previous.thresholds.get_quorum_size());
        let upgraded_count = max_wire_versions.iter().filter(|&&version| version >= wire_version).count();
        if wire_version <= previous.min_wire_version.max(MIN_WIRE_VERSION) || upgraded_count >= required_count {
            return Ok(());
        }
        Err(RosterError::OutdatedMembers { wire_version, upgraded_count, required_count })
    }
}
