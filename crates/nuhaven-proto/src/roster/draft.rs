//! Creation of the first and of successive roster versions.

use std::sync::Arc;

use super::{Authority, Budget, Member, Roster, RosterError, RosterHash, SignedRoster};
use crate::keys::AuthorityKey;
use crate::params;
use crate::types::FederationId;

/// An editable roster version. [`Self::build`] computes its thresholds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RosterDraft {
    pub authority: Authority,
    pub budget: Budget,
    /// See [`Roster::min_wire_version`].
    pub min_wire_version: u8,
    /// Indexed by member id: append new members, and revoke members instead of removing them.
    pub members: Vec<Member>,
    /// Overrides the computed sample size. The number of voters gives full quorums.
    pub sample_size: Option<u16>,
    federation: FederationId,
    version: u16,
    previous_hash: RosterHash,
    previous_authority: Option<Authority>,
}

impl RosterDraft {
    /// Starts version 1, with no member and the default budget.
    pub fn new(federation: FederationId, authority: Authority) -> Self {
        Self {
            authority,
            budget: Budget::DEFAULT,
            min_wire_version: 0,
            members: Vec::new(),
            sample_size: None,
            federation,
            version: 1,
            previous_hash: RosterHash::default(),
            previous_authority: None,
        }
    }

    /// Starts the version after `previous`.
    pub fn from_previous(previous: &SignedRoster) -> Self {
        let roster = previous.roster();
        Self {
            version: roster.version.saturating_add(1),
            previous_hash: previous.hash(),
            previous_authority: Some(roster.authority.clone()),
            ..Self::from_unpublished(roster)
        }
    }

    /// Continues to edit a version that no node has accepted.
    pub fn from_unpublished(roster: &Roster) -> Self {
        let previous_authority = roster.previous_authority.as_ref().unwrap_or(&roster.authority);
        Self {
            budget: roster.budget,
            min_wire_version: roster.min_wire_version,
            members: roster.members.iter().map(|member| Member::clone(member)).collect(),
            version: roster.version,
            previous_hash: roster.previous_hash,
            previous_authority: (roster.version > 1).then(|| previous_authority.clone()),
            ..Self::new(roster.federation, roster.authority.clone())
        }
    }

    /// Validates the draft and returns it with no signature. It may have no voter yet, unlike a roster that
    /// passes [`Roster::validate`].
    pub fn build(self) -> Result<SignedRoster, RosterError> {
        let member_count = self.members.iter().filter(|member| member.is_active_voter()).count().max(1);
        let thresholds = match self.sample_size {
            Some(sample_size) => params::compute_thresholds_for_sample(member_count, sample_size),
            None => params::compute_thresholds(member_count),
        };
        let roster = Roster {
            federation: self.federation,
            version: self.version,
            previous_hash: self.previous_hash,
            previous_authority: self.previous_authority.filter(|previous| *previous != self.authority),
            authority: self.authority,
            min_wire_version: self.min_wire_version,
            thresholds: thresholds.map_err(|error| RosterError::Unsafe { member_count, reason: error.to_string() })?,
            budget: self.budget,
            members: self.members.into_iter().map(Arc::new).collect(),
        };
        roster.budget.validate()?;
        roster.validate_members()?;
        let unsigned = SignedRoster::new_unsigned(roster);
        unsigned.check_limits()?;
        Ok(unsigned)
    }
}

/// Constructors for local networks and tests, where one process holds the only authority key.
impl SignedRoster {
    /// Creates version 1 with computed thresholds, signed by the one authority key that `authority_seed` derives.
    pub fn create_single_authority(
        authority_seed: [u8; 32],
        members: Vec<Member>,
        budget: Budget,
    ) -> Result<Self, RosterError> {
        Self::create_first(authority_seed, |draft| (draft.members, draft.budget) = (members, budget))
    }

    /// Like [`Self::create_single_authority`], with `edit` applied to an empty draft.
    pub fn create_first(authority_seed: [u8; 32], edit: impl FnOnce(&mut RosterDraft)) -> Result<Self, RosterError> {
        let key = AuthorityKey::from_seed(authority_seed);
        let hash = blake3::derive_key("nuhaven 1 federation id", &authority_seed);
        let federation = FederationId(std::array::from_fn(|index| hash[index]));
        let mut draft = RosterDraft::new(federation, Authority { threshold: 1, keys: vec![key.public_key()] });
        edit(&mut draft);
        draft.build()?.sign(&key)
    }

    /// Creates the next version with `edit` applied, signed by the key that `authority_seed` derives.
    pub fn create_successor(
        &self,
        authority_seed: [u8; 32],
        edit: impl FnOnce(&mut RosterDraft),
    ) -> Result<Self, RosterError> {
        let mut draft = RosterDraft::from_previous(self);
        edit(&mut draft);
        let mut successor = draft.build()?;
        successor.check_successor_of(self)?;
        successor.share_members(self.roster());
        successor.sign(&AuthorityKey::from_seed(authority_seed))
    }
}
