//! A roster version as its difference from another one, in the log and in ranges on the wire.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::member_list::CHUNK_MEMBER_COUNT;
use super::{Manifest, Member, RosterError, RosterHash, SignedRoster};

/// A change of one member takes about 400 bytes with one authority key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RosterDelta {
    pub(super) base_hash: RosterHash,
    /// Without its chunk hashes, which follow from the members.
    pub(super) manifest: Manifest,
    member_count: u16,
    /// By member id, those that the base lacks or lists with other values.
    changed_members: BTreeMap<u16, Arc<Member>>,
}

impl RosterDelta {
    pub(super) fn new(base: &SignedRoster, signed: &SignedRoster) -> Self {
        let (base_members, members) = (&base.roster().members, &signed.roster().members);
        let mut manifest = Manifest::clone(&signed.manifest);
        let mut changed_members = BTreeMap::new();
        for (chunk_index, hash) in std::mem::take(&mut manifest.header.chunk_hashes).iter().enumerate() {
            if base.manifest.header.chunk_hashes.get(chunk_index) != Some(hash) {
                let chunk = (chunk_index * CHUNK_MEMBER_COUNT..).zip(members.chunks()[chunk_index].iter());
                let changed = chunk.filter(|&(index, member)| base_members.get(index) != Some(member));
                changed_members.extend(changed.map(|(index, member)| (index as u16, member.clone())));
            }
        }
        Self { base_hash: base.hash(), manifest, member_count: members.len() as u16, changed_members }
    }

    /// Returns the roster, which is not yet verified. Its signatures are valid only if `base` and this delta are intact.
    pub(super) fn apply_to(mut self, base: &SignedRoster) -> Result<SignedRoster, RosterError> {
        let base_members = &base.roster().members;
        let take_member = |id| self.changed_members.remove(&id).or_else(|| base_members.get(id.into()).cloned());
        let members = (0..self.member_count).map(take_member).collect::<Option<_>>();
        let members = members.ok_or(RosterError::Malformed("a difference between two versions lacks a member"))?;
        Ok(SignedRoster::from_changed_members(self.manifest, members, base))
    }
}
