//! The differences between consecutive roster versions, for review before signing.

use std::collections::BTreeMap;

use nuhaven_proto::roster::{Member, Roster};
use serde::Serialize;

use super::show::{describe_member, describe_settings};
use crate::output::escape_line;

/// Changes of more members than this are summarized.
const MAX_DETAILED_MEMBER_COUNT: usize = 10;
/// The changes of each kind that a summary lists.
const MAX_LISTED_CHANGE_COUNT: usize = 8;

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

/// Like [`format_changes`], but counts the changes of many members by kind, so that a few of one kind stay visible.
pub fn summarize_changes(changes: &[Change]) -> String {
    let (settings, changes_of_members) = changes.split_at(changes.partition_point(|change| change.member.is_none()));
    if changes_of_members.chunk_by(|first, second| first.member == second.member).count() <= MAX_DETAILED_MEMBER_COUNT {
        return format_changes(changes);
    }
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for change in changes_of_members {
        let title = match (change.field, &change.old, change.new.as_str()) {
            ("addresses", None, _) => "New members",
            ("role", None, "observer") => "New members that are observers",
            ("quota", None, quota) if quota != "default" => "New members without the default quota",
            ("reserved_rate", None, rate) if rate != "none" => "New members with a reserved rate",
            (_, None, _) => continue,
            ("state", _, "revoked") => "Revoked members",
            ("state", ..) => "Reinstated members",
            ("role", ..) => "Changed roles",
            ("addresses", ..) => "Changed addresses",
            ("quota", ..) => "Changed quotas",
            ("reserved_rate", ..) => "Changed reserved rates",
            _ => "Replaced keys",
        };
        groups.entry(title).or_default().push(change);
    }
    let mut text = format_changes(settings);
    for (title, group) in groups {
        text += &format!("{title}: {}\n", group.len());
        for Change { member, old, new, .. } in group.iter().take(MAX_LISTED_CHANGE_COUNT) {
            let old = old.as_ref().map(|old| format!("{old} -> ")).unwrap_or_default();
            text += &(escape_line(&format!("  {}: {old}{new}", member.as_deref().unwrap_or_default())) + "\n");
        }
        if group.len() > MAX_LISTED_CHANGE_COUNT {
            text += &format!("  and {} more; --all-changes lists them\n", group.len() - MAX_LISTED_CHANGE_COUNT);
        }
    }
    text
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
