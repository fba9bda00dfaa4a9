//! Voters and observers. Every bound, sample, quorum and stripe is over the voters alone.

use super::{Member, Roster};
use crate::types::MemberId;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Role {
    #[default]
    Voter,
    /// Publishes and receives, but is in no sample, quorum or stripe.
    Observer,
}

impl Role {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Voter => "voter",
            Self::Observer => "observer",
        }
    }
}

impl Member {
    pub fn is_active_voter(&self) -> bool {
        !self.is_revoked && self.role == Role::Voter
    }
}

impl Roster {
    /// Returns the member unless it is unknown, revoked or an observer.
    pub fn get_voter(&self, id: MemberId) -> Option<&Member> {
        self.get_active(id).filter(|member| member.role == Role::Voter)
    }

    pub fn voter_ids(&self) -> impl Iterator<Item = MemberId> + '_ {
        self.active_ids().filter(|&id| self.get_voter(id).is_some())
    }

    /// A revoked member keeps its role, and an unknown one has the default.
    pub fn get_role(&self, id: MemberId) -> Role {
        self.members.get(id.index()).map(|member| member.role).unwrap_or_default()
    }
}

/// The weight of each role where members compete for a resource. All observers may be hostile, so together they weigh at most
/// as much as the fifth of the voters that may be.
#[derive(Clone, Copy, Debug)]
pub struct RoleWeights {
    /// Active observers.
    pub observer_count: usize,
    /// The other members, revoked ones included.
    pub other_count: usize,
    /// All observers together weigh at most as much as this many voters.
    max_observer_total: usize,
}

impl RoleWeights {
    pub fn new(roster: &Roster) -> Self {
        let voter_count = roster.members.iter().filter(|member| member.is_active_voter()).count();
        let observer_count = roster.members.iter().filter(|member| !member.is_revoked).count() - voter_count;
        let max_observer_total = voter_count.div_ceil(5).max(1);
        Self { observer_count, other_count: roster.members.len() - observer_count, max_observer_total }
    }

    /// Returns the weight of one member, as an integer. Only the ratio between the roles is meaningful.
    pub fn get_weight(&self, role: Role) -> usize {
        match role {
            Role::Voter => self.observer_count.max(self.max_observer_total),
            Role::Observer => self.max_observer_total,
        }
    }

    /// Returns the weight of one member relative to a voter, which is at most 1.
    pub fn get_relative_weight(&self, role: Role) -> f64 {
        self.get_weight(role) as f64 / self.get_weight(Role::Voter) as f64
    }

    /// Returns one member's fraction of a resource that is divided among all members.
    pub fn get_share(&self, role: Role) -> f64 {
        self.get_relative_weight(role) / (self.other_count + self.observer_count.min(self.max_observer_total)) as f64
    }
}
