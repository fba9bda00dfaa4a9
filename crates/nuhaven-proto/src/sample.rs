//! A node's private sample of the roster.

use crate::keys::NodeKey;
use crate::params::Thresholds;
use crate::roster::Roster;
use crate::types::MemberId;

/// The `sample_size` active members with the lowest keyed hash. No peer has any input.
#[derive(Clone, Debug)]
pub struct Sample {
    pub roster_version: u16,
    pub thresholds: Thresholds,
    members: Vec<MemberId>,
    /// Indexed by member id.
    positions: Vec<u16>,
}

impl Sample {
    /// The position of every member outside the sample.
    pub const ABSENT: u16 = u16::MAX;

    pub fn new(key: &NodeKey, roster: &Roster) -> Self {
        let secret = key.sample_secret();
        let mut members: Vec<_> = roster.active_ids().collect();
        members.sort_by_cached_key(|member| *blake3::keyed_hash(&secret, &member.0.to_le_bytes()).as_bytes());
        members.truncate(roster.thresholds.sample_size.into());
        let mut positions = vec![Self::ABSENT; roster.members.len()];
        for (position, member) in members.iter().enumerate() {
            positions[member.index()] = position as u16;
        }
        Self { roster_version: roster.version, thresholds: roster.thresholds, members, positions }
    }

    pub fn members(&self) -> &[MemberId] {
        &self.members
    }

    /// Returns the index of `member` in [`Self::members`], or [`Self::ABSENT`].
    pub fn get_position(&self, member: MemberId) -> u16 {
        self.positions.get(member.index()).copied().unwrap_or(Self::ABSENT)
    }

    pub fn contains(&self, member: MemberId) -> bool {
        self.get_position(member) != Self::ABSENT
    }
}
