//! Finds the roster versions whose originals a carrier may hold without renumbering them (rule R6).
//!
//! The echo majorities of two such versions share an honest member that has kept its echo. That member echoes no second
//! id for an `origin_seq`, so that `seq` shows one id at all nodes.

use std::sync::Arc;

use crate::params::FaultModel;
use crate::roster::{Roster, RosterHistory};

/// Returns the lowest version from which all pairs of versions up to the current one overlap. A missing version ends the
/// search.
pub fn find_first_overlapping_version(rosters: &RosterHistory) -> u16 {
    let current = rosters.current().roster();
    let (mut first_version, mut distinct): (_, Vec<&Arc<Roster>>) = (current.version, vec![current]);
    let is_held = |version: &u16| Some(*version) > rosters.find_missing_version();
    while let Some(earlier) = first_version.checked_sub(1).filter(is_held).and_then(|version| rosters.get(version)) {
        let next = distinct[distinct.len() - 1];
        if count_lost_keys(earlier, next) + count_lost_keys(next, earlier) > 0 {
            if !distinct.iter().all(|later| do_majorities_overlap(earlier, later)) {
                break;
            }
            distinct.push(earlier);
        }
        first_version = earlier.version;
    }
    first_version
}

fn do_majorities_overlap(earlier: &Roster, later: &Roster) -> bool {
    let [Ok(earlier_model), Ok(later_model)] =
        [earlier, later].map(|roster| FaultModel::with_defaults(roster.voter_ids().count()))
    else {
        return false;
    };
    let forgetful_count = earlier_model.get_double_echo_count().min(later_model.get_double_echo_count());
    earlier_model.get_minority_size() + later_model.get_minority_size() + 2
        > later_model.get_honest_count() + count_lost_keys(earlier, later) + forgetful_count
}

/// Counts the voters' keys of `roster` that are no voter's in `other`.
fn count_lost_keys(roster: &Roster, other: &Roster) -> usize {
    let get_key = |roster: &Roster, member| roster.get_voter(member).map(|member| member.keys.signing);
    roster.voter_ids().filter(|&member| get_key(roster, member) != get_key(other, member)).count()
}
