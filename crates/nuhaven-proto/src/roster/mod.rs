//! The signed, versioned member list.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::keys::PublicKeys;
use crate::params::Thresholds;
use crate::types::{FederationId, MemberId};

/// A member's publishing limit. Bytes are encoded message bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quota {
    pub messages_per_second: u32,
    pub bytes_per_second: u64,
    pub burst_messages: u32,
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

/// The network-wide limit, which active senders share in proportion to their quotas.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Budget {
    pub messages_per_second: u32,
    pub bytes_per_second: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub name: String,
    pub keys: PublicKeys,
    /// `host:port` of the member's UDP socket.
    pub addresses: Vec<String>,
    pub quota: Quota,
    pub is_revoked: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    pub federation: FederationId,
    /// Starts at 1.
    pub version: u16,
    pub thresholds: Thresholds,
    pub budget: Budget,
    /// Indexed by [`MemberId`]. Revoked members keep their index.
    pub members: Vec<Arc<Member>>,
}

impl Roster {
    /// Returns the member unless it is unknown or revoked.
    pub fn get_active(&self, id: MemberId) -> Option<&Member> {
        self.members.get(id.index()).map(Arc::as_ref).filter(|member| !member.is_revoked)
    }

    pub fn active_ids(&self) -> impl Iterator<Item = MemberId> + '_ {
        (0..self.members.len()).map(|index| MemberId(index as u16)).filter(|id| self.get_active(*id).is_some())
    }
}

/// A roster with its authority signatures. Cloning is cheap.
#[derive(Clone, Debug)]
pub struct SignedRoster {
    roster: Arc<Roster>,
    bytes: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RosterError {}

impl SignedRoster {
    /// Parses the content of a roster file.
    pub fn decode(_bytes: Bytes) -> Result<Self, RosterError> {
        unimplemented!()
    }

    /// Creates version 1 with computed thresholds, signed by the one authority key that `authority_seed` derives.
    pub fn create_single_authority(
        _authority_seed: [u8; 32],
        _members: Vec<Member>,
        _budget: Budget,
    ) -> Result<Self, RosterError> {
        unimplemented!()
    }

    pub fn roster(&self) -> &Arc<Roster> {
        &self.roster
    }

    /// The content of the roster file.
    pub fn encode(&self) -> Bytes {
        self.bytes.clone()
    }
}

/// The verified roster versions that a node holds. Cloning is cheap.
#[derive(Clone, Debug)]
pub struct RosterHistory {
    versions: BTreeMap<u16, SignedRoster>,
}

impl RosterHistory {
    /// Verifies the configured roster and adds the `stored` encodings from the log.
    pub fn new(_configured: SignedRoster, _stored: &[Bytes]) -> Result<Self, RosterError> {
        unimplemented!()
    }

    pub fn current(&self) -> &SignedRoster {
        self.versions.values().next_back().expect("a history holds at least one roster")
    }

    pub fn get(&self, version: u16) -> Option<&Arc<Roster>> {
        self.versions.get(&version).map(SignedRoster::roster)
    }

    /// Verifies and adds a version. Returns false if that roster is already held.
    pub fn insert(&mut self, _roster: SignedRoster) -> Result<bool, RosterError> {
        unimplemented!()
    }
}

/// Packets of [`RosterSync`], carried inside `wire::Packet::Roster`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RosterPacket {}

/// Fetches newer and older roster versions from peers, and serves them.
#[derive(Default)]
pub struct RosterSync {}

impl RosterSync {
    /// Records that `peer` claims `version` as its current roster. Called for every status packet.
    pub fn handle_advertisement(&mut self, _now: Duration, _peer: MemberId, _version: u16, _history: &RosterHistory) {}

    /// Returns a roster that `packet` completed and that was added to `history`.
    pub fn handle_packet(
        &mut self,
        _now: Duration,
        _peer: MemberId,
        _packet: RosterPacket,
        _history: &mut RosterHistory,
    ) -> Option<SignedRoster> {
        None
    }

    /// Handles timeouts and returns the packets to send. Called after each input and at least every 250 ms.
    pub fn poll_packets(&mut self, _now: Duration, _history: &RosterHistory) -> Vec<(MemberId, RosterPacket)> {
        Vec::new()
    }
}
