//! The differences between consecutive roster versions, for review before signing.

use nuhaven_proto::roster::{Member, Roster};
use serde::Serialize;

use super::show::{describe_member, describe_settings};
use crate::output::escape_line;

#[derive(Serialize)]
pub struct Change {
    /// `None` for a setting of the whole roster.
    member: Option<String>,
    field: &'static str,
    /// `None` for a new member, and in version 1.
    old: Option<String>,
    new: String,
}

/// `roster` must be a valid successor of `previous`, so that ids and names are stable.
pub fn list_changes(previous: Option<&Roster>, roster: &Roster) -> Vec<Change> {
    let mut changes = compare_fields(None, previous.map(describe_settings), describe_settings(roster));
    for (id, member) in roster.members.iter().enumerate() {
        let old = previous.and_then(|previous| previous.members.get(id));
        changes.extend(compare_fields(Some(member), old.map(|old| describe_member(old)), describe_member(member)));
    }
    changes
}

pub fn format_changes(changes: &[Change]) -> String {
    let mut lines = Vec::new();
    for group in changes.chunk_by(|first, second| first.member == second.member) {
        let action = if group[0].old.is_some() { "Changed" } else { "New" };
        lines.push(match &group[0].member {
            Some(name) => format!("{action} member: {name}"),
            None => format!("{action} settings"),
        });
        lines.extend(group.iter().map(|Change { field, old, new, .. }| match old {
            Some(old) => format!("  {field}: {old} -> {new}"),
            None => format!("  {field}: {new}"),
        }));
    }
    lines.iter().map(|line| escape_line(line) + "\n").collect()
}

fn compare_fields<const COUNT: usize>(
    member: Option<&Member>,
    old_fields: Option<[(&'static str, String); COUNT]>,
    new_fields: [(&'static str, String); COUNT],
) -> Vec<Change> {
    let changes = new_fields.into_iter().enumerate().map(|(index, (field, new))| Change {
        member: member.map(|member| member.name.clone()),
        field,
        old: old_fields.as_ref().map(|fields| fields[index].1.clone()),
        new,
    });
    changes.filter(|change| change.old.as_ref() != Some(&change.new)).collect()
}
