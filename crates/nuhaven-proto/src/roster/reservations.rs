//! The division of the budget into the members' reserved rates.

use super::{Budget, Member, Quota, RoleWeights, Roster, RosterError};

/// Gives each active member its stated rate, or an equal part of the rest of the budget. A roster that states no rate,
/// such as every roster of format 1, divides the budget in proportion to the byte quotas. Both are scaled by
/// the [`RoleWeights`].
#[derive(Clone, Copy, Debug)]
pub struct Reservations {
    budget: Budget,
    /// The sum of the rates that the roster states for active members.
    pub stated_rate: u64,
    role_weights: RoleWeights,
    /// Of the active members without a stated rate.
    total_weight: u128,
}

impl Reservations {
    pub fn new(roster: &Roster) -> Self {
        let members = roster.members.iter().filter(|member| !member.is_revoked);
        let stated_rates = members.clone().filter_map(|member| member.reserved_bytes_per_second);
        let stated_rate = stated_rates.fold(0, u64::saturating_add);
        let reservations =
            Self { budget: roster.budget, stated_rate, role_weights: RoleWeights::new(roster), total_weight: 0 };
        let others = members.filter(|member| member.reserved_bytes_per_second.is_none());
        Self { total_weight: others.map(|member| reservations.get_weight(member)).sum(), ..reservations }
    }

    /// Returns the reserved rate of a member of the roster, in bytes per second.
    pub fn get_rate(&self, member: &Member) -> u64 {
        if member.is_revoked {
            return 0;
        }
        member.reserved_bytes_per_second.unwrap_or_else(|| {
            let unreserved_rate = self.budget.bytes_per_second.saturating_sub(self.stated_rate);
            (u128::from(unreserved_rate) * self.get_weight(member) / self.total_weight.max(1)) as u64
        })
    }

    /// Returns the member's quota, raised to its stated rate: a quota limits only what exceeds that rate.
    pub fn get_quota(&self, member: &Member) -> Quota {
        let (quota, byte_rate) = (member.quota, member.reserved_bytes_per_second.unwrap_or(0));
        let message_rate =
            byte_rate.saturating_mul(self.budget.messages_per_second.into()) / self.budget.bytes_per_second;
        Quota {
            messages_per_second: quota.messages_per_second.max(message_rate.try_into().unwrap_or(u32::MAX)),
            bytes_per_second: quota.bytes_per_second.max(byte_rate),
            ..quota
        }
    }

    pub(super) fn validate(&self) -> Result<(), RosterError> {
        let (reserved, budget) = (self.stated_rate, self.budget.bytes_per_second);
        if reserved > budget { Err(RosterError::ReservedAboveBudget { reserved, budget }) } else { Ok(()) }
    }

    fn get_weight(&self, member: &Member) -> u128 {
        let weight =
            if self.stated_rate == 0 { member.quota.bytes_per_second.min(self.budget.bytes_per_second) } else { 1 };
        u128::from(weight) * self.role_weights.get_weight(member.role) as u128
    }
}
