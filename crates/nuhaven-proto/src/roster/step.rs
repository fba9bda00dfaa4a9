//! Rules for a version that is about to be signed or applied. Versions that peers already hold are exempt.

use foldhash::HashMap;

use super::{Roster, RosterError, RosterHistory, SignedRoster};
use crate::params::{self, FaultModel, ParamsError, Thresholds};
use crate::types::MemberId;

impl Roster {
    /// Checks that added voters can learn the history, which they accept only from enough delivery reports. An observer
    /// that becomes a voter counts as added.
    /// `is_holder` says whether a member of `previous` holds that history.
    pub fn check_growth(&self, previous: &Self, is_holder: impl Fn(MemberId) -> bool) -> Result<(), RosterError> {
        let continuing: Vec<_> = self.voter_ids().filter(|&id| previous.get_voter(id).is_some()).collect();
        let (member_count, holder_count) =
            (self.voter_ids().count(), continuing.iter().filter(|&&id| is_holder(id)).count());
        let is_allowed = |member_count, thresholds| {
            count_required_holders(member_count, thresholds).is_ok_and(|required_count| required_count <= holder_count)
        };
        if member_count == continuing.len() || is_allowed(member_count, self.thresholds) {
            return Ok(());
        }
        let (mut allowed_count, mut refused_count) = (continuing.len(), member_count);
        while allowed_count + 1 < refused_count {
            let count = allowed_count.midpoint(refused_count);
            let thresholds = params::compute_thresholds(count);
            *(if thresholds.is_ok_and(|thresholds| is_allowed(count, thresholds)) {
                &mut allowed_count
            } else {
                &mut refused_count
            }) = count;
        }
        let [added_count, max_added_count] = [member_count, allowed_count].map(|count| count - continuing.len());
        Err(RosterError::Growth { added_count, holder_count, max_added_count })
    }

    /// Checks that no key that is not active in `previous` was listed in the `earlier` version.
    pub fn check_new_keys(&self, previous: &Self, earlier: &Self) -> Result<(), RosterError> {
        let members = self.active_ids().map(|id| (previous.get_active(id), &self.members[id.index()]));
        let names: HashMap<_, _> = members
            .filter(|(old, new)| old.is_none_or(|old| old.keys.signing != new.keys.signing))
            .map(|(_, member)| (&member.keys.signing, &member.name))
            .collect();
        let name = earlier.members.iter().find_map(|member| names.get(&member.keys.signing));
        name.map_or(Ok(()), |&name| Err(RosterError::RetiredKey { name: name.clone(), version: earlier.version }))
    }
}

impl RosterHistory {
    /// Checks `signed` if it is the successor of the current version. `ready_members` are those of this node's sample
    /// that have caught up. If they are a quorum, the others are among the tolerated faults. Otherwise the only further
    /// members that are known to hold the history are those of version 1. That part is advisory: a node that fetches a
    /// version cannot tell whether any node has checked it, and must adopt it.
    pub fn check_step(&self, signed: &SignedRoster, ready_members: &[MemberId]) -> Result<(), RosterError> {
        let (roster, previous) = (signed.roster(), self.current().roster());
        if roster.previous_hash != self.current().hash() {
            return Ok(());
        }
        signed.verify()?;
        self.iter().try_for_each(|earlier| roster.check_new_keys(previous, earlier.roster()))?;
        roster.check_growth(previous, |_| true)?;
        if ready_members.len() >= previous.thresholds.commit_threshold.into() {
            return Ok(());
        }
        let is_holder = |id| ready_members.contains(&id) || self.is_founder(id);
        roster.check_growth(previous, is_holder).map_err(|_| RosterError::UnreadyMembers { version: previous.version })
    }

    /// Returns whether all versions are held, and the growth of each passes [`Self::check_step`] with no ready member.
    pub fn has_only_safe_steps(&self) -> bool {
        self.find_missing_version().is_none()
            && self
                .iter()
                .zip(self.iter().skip(1))
                .all(|(previous, next)| next.roster().check_growth(previous.roster(), |id| self.is_founder(id)).is_ok())
    }

    fn is_founder(&self, member: MemberId) -> bool {
        self.get(1).is_some_and(|first| first.get_voter(member).is_some())
    }
}

/// All tolerated faults may be among the holders.
fn count_required_holders(member_count: usize, thresholds: Thresholds) -> Result<usize, ParamsError> {
    let model = FaultModel::with_defaults(member_count)?;
    Ok(params::compute_ignition_size(member_count, thresholds)? + model.byzantine_count + model.offline_count)
}
