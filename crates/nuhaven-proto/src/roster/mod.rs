//! The signed, versioned member list.

mod delta;
mod draft;
mod error;
mod header_encoding;
mod history;
mod log;
mod member_encoding;
mod member_list;
mod reservations;
mod roles;
mod server;
mod signed;
mod step;
mod sync;
#[cfg(test)]
mod tests;
mod transfer;
mod validate;
mod wire_version;

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::keys::{AuthorityPublicKey, PublicKeys};
use crate::params::{FaultModel, FollowerParameters, Thresholds};
use crate::types::{FederationId, MemberId};

pub use delta::RosterDelta;
pub use draft::RosterDraft;
pub use error::RosterError;
pub use history::RosterHistory;
pub use log::RosterLog;
pub use member_list::MemberList;
pub use reservations::Reservations;
pub use roles::{Role, RoleWeights};
pub use signed::{MAX_MANIFEST_SIZE, MAX_ROSTER_SIZE, Manifest, SignedRoster};
pub use sync::{RosterFork, RosterPacket, RosterSync};
pub use validate::{MAX_ADDRESS_COUNT, MAX_BURST_MESSAGES, MAX_MEMBER_COUNT, MAX_NAME_SIZE};
pub use wire_version::UpgradeRequired;

/// Identifies the whole content of one roster version, without its signatures.
pub type RosterHash = [u8; 32];
/// The first 8 bytes of a [`RosterHash`]. Peers compare it to detect two rosters with one version number.
pub type RosterDigest = [u8; 8];

/// A member's long-term publishing limit. Bytes are encoded message bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quota {
    pub messages_per_second: u32,
    pub bytes_per_second: u64,
    pub burst_messages: u32,
    /// Part of the signed format. Nodes do not use it.
    pub burst_bytes: u64,
}

impl Quota {
    pub const DEFAULT: Self =
        Self { messages_per_second: 10, bytes_per_second: 32 << 10, burst_messages: 256, burst_bytes: 2 << 20 };
    pub const HUB: Self = Self {
        messages_per_second: 10_000,
        bytes_per_second: 64 << 20,
        burst_messages: 16_384,
        burst_bytes: 128 << 20,
    };
}

/// The network-wide limit, which [`Reservations`] divides among the members.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Budget {
    pub messages_per_second: u32,
    pub bytes_per_second: u64,
}

impl Budget {
    /// 44% of a 200 Mbit/s link. The remainder carries redundancy, votes, repairs and catch-up traffic.
    pub const DEFAULT: Self = Self { messages_per_second: 12_000, bytes_per_second: 11_000_000 };
}

/// The offline keys that sign rosters.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Authority {
    /// The number of `keys` that must sign.
    pub threshold: u8,
    pub keys: Vec<AuthorityPublicKey>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Member {
    pub name: String,
    pub keys: PublicKeys,
    pub role: Role,
    /// `host:port` of the member's UDP socket.
    pub addresses: Vec<String>,
    pub quota: Quota,
    /// The rate that the roster states. [`Reservations`] has the rate of every member.
    pub reserved_bytes_per_second: Option<u64>,
    pub is_revoked: bool,
}

impl Member {
    pub fn new(name: impl Into<String>, keys: PublicKeys, addresses: Vec<String>, quota: Quota) -> Self {
        let (role, reserved_bytes_per_second, is_revoked) = Default::default();
        Self { name: name.into(), keys, role, addresses, quota, reserved_bytes_per_second, is_revoked }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    pub federation: FederationId,
    /// Starts at 1.
    pub version: u16,
    /// All zeros in version 1.
    pub previous_hash: RosterHash,
    pub authority: Authority,
    /// The authority of the previous version, if it differs. Both authorities must then sign this version.
    pub previous_authority: Option<Authority>,
    /// The lowest wire version that every member must support, or 0 if the roster states none.
    pub min_wire_version: u8,
    pub thresholds: Thresholds,
    pub budget: Budget,
    /// Indexed by [`MemberId`]. Revoked members keep their index.
    pub members: MemberList,
}

impl Roster {
    /// Returns the member unless it is unknown or revoked.
    pub fn get_active(&self, id: MemberId) -> Option<&Member> {
        self.members.get(id.index()).map(Arc::as_ref).filter(|member| !member.is_revoked)
    }

    /// Computes the parameters anew, in time linear in the member count.
    pub fn get_follower_parameters(&self) -> FollowerParameters {
        let model = FaultModel::with_defaults(self.voter_ids().count().clamp(1, MAX_MEMBER_COUNT));
        model.expect("node_count is within its range").compute_follower_parameters(self.thresholds)
    }

    pub fn active_ids(&self) -> impl Iterator<Item = MemberId> + '_ {
        (0..self.members.len()).map(|index| MemberId(index as u16)).filter(|id| self.get_active(*id).is_some())
    }
}
