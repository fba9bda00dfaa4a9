//! The effects of an edit on the members for which the roster states no reserved rate.

use nuhaven_proto::roster::{Quota, Reservations, Roster};

use crate::output::print_diagnostic;

pub fn print_reservation_warnings(previous: &Roster, roster: &Roster) {
    let (previous_rate, reservations) = (Reservations::new(previous).stated_rate, Reservations::new(roster));
    if reservations.stated_rate <= previous_rate {
        return;
    }
    let mut others =
        roster.members.iter().filter(|member| !member.is_revoked && member.reserved_bytes_per_second.is_none());
    if let Some(member) = others.clone().find(|member| reservations.get_rate(member) == 0) {
        print_diagnostic!(
            "warning: no budget is left for the members without a reserved rate, such as {:?}; under load they can send \
             only their credit",
            member.name
        );
    } else if previous_rate == 0
        && let Some(member) = others.find(|member| member.quota.bytes_per_second > Quota::DEFAULT.bytes_per_second)
    {
        print_diagnostic!(
            "warning: quotas no longer divide the budget, so {:?} gets the same {} bytes/s as every member without a \
             reserved rate; give each busy member --reserved-bytes-per-second",
            member.name,
            reservations.get_rate(member)
        );
    }
}
