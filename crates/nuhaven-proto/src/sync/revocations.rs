//! The members that were revoked while this process ran. For a grace period, each may fetch the roster that revokes it.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::roster::Roster;
use crate::types::{MemberId, REVOCATION_GRACE_PERIOD};
use crate::wire::RosterSummary;

#[derive(Default)]
pub struct Revocations {
    /// The roster that revoked each member, and the end of its grace period.
    members: BTreeMap<MemberId, (RosterSummary, Duration)>,
}

impl Revocations {
    /// Returns the members that `roster`, whose summary is `summary`, has revoked since `previous`.
    pub fn handle_roster_change(
        &mut self,
        now: Duration,
        previous: &Roster,
        roster: &Roster,
        summary: RosterSummary,
    ) -> Vec<MemberId> {
        self.members.retain(|&member, _| roster.get_active(member).is_none());
        let revoked = Vec::from_iter(previous.active_ids().filter(|&member| roster.get_active(member).is_none()));
        self.members.extend(revoked.iter().map(|&member| (member, (summary, now + REVOCATION_GRACE_PERIOD))));
        revoked
    }

    /// Returns the roster that has revoked `member`, during its grace period.
    pub fn get_revoking_roster(&self, now: Duration, member: MemberId) -> Option<RosterSummary> {
        self.members.get(&member).filter(|(_, expires_at)| now < *expires_at).map(|&(summary, _)| summary)
    }
}
