//! Checks a node's answer about the current state against the updates that one sender has published.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

/// An update with a subject.
#[derive(Clone, Debug)]
pub struct SubjectUpdate {
    pub id: String,
    pub subject: String,
    pub is_cancel: bool,
    pub expires_micros: Option<u64>,
}

/// A complete answer must hold exactly the latest updates of one prefix of `updates`, which are in the sender's order.
///
/// The node had shown `min_count` of them before the request, and its clock was within `unix_micros` during it. Returns the
/// length of the shortest such prefix, which is the `min_count` of the next answer, or `None` for a wrong answer.
pub fn find_state_prefix(
    updates: &[SubjectUpdate],
    min_count: usize,
    entry_ids: &[&str],
    unix_micros: RangeInclusive<u64>,
) -> Option<usize> {
    let entries = BTreeSet::from_iter(entry_ids.iter().copied());
    let mut latest = BTreeMap::<&str, &SubjectUpdate>::new();
    (0..=updates.len()).find(|&count| {
        latest.extend(updates[..count].last().map(|update| (update.subject.as_str(), update)));
        let list_current = |micros: u64| {
            let is_current = |update: &&&SubjectUpdate| {
                !update.is_cancel && update.expires_micros.is_none_or(|expires| micros < expires)
            };
            BTreeSet::from_iter(latest.values().filter(is_current).map(|update| update.id.as_str()))
        };
        count >= min_count
            && entries.len() == entry_ids.len()
            && entries.is_subset(&list_current(*unix_micros.start()))
            && entries.is_superset(&list_current(*unix_micros.end()))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_latest_updates_of_a_prefix_pass() {
        let updates = [
            ("a1", false, None),
            ("b1", false, Some(10)),
            ("a2", false, None),
            ("c1", false, None),
            ("a3", true, None),
        ]
        .map(|(id, is_cancel, expires_micros)| SubjectUpdate {
            id: id.into(),
            subject: id[..1].into(),
            is_cancel,
            expires_micros,
        });
        let check = |min_count, ids: &[&str], micros| find_state_prefix(&updates, min_count, ids, micros..=micros + 2);
        assert_eq!(check(0, &["a2", "b1"], 0), Some(3));
        assert_eq!([check(5, &["c1"], 9), check(5, &["c1", "b1"], 9), check(5, &["c1"], 10)], [Some(5); 3]);
        let wrong_answers: [(usize, &[&str], u64); 7] = [
            (0, &["a1", "a2", "b1"], 0),
            (0, &["a1", "b1", "c1"], 0),
            (0, &["a2", "c1"], 0),
            (0, &["a1", "a1"], 0),
            (0, &["unknown"], 0),
            (4, &["a2", "b1"], 0),
            (5, &["b1", "c1"], 10),
        ];
        wrong_answers
            .into_iter()
            .for_each(|(count, ids, micros)| assert_eq!(check(count, ids, micros), None, "{ids:?}"));
    }
}
