//! The selection of updates by their attributes.

use super::values::check_text;
use super::{AttributeError, AttributeValues, BoundingBox, Circle, MAX_SUBJECT_SIZE, Priority};

/// An update must match every field that is set. An update without a `bbox` applies everywhere.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct AttributeFilter {
    /// Patterns, of which one must match. A `*` stands for any text, including `/` and none.
    pub subjects: Vec<String>,
    pub min_priority: Priority,
    pub bbox: Option<BoundingBox>,
    pub near: Option<Circle>,
}

impl AttributeFilter {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    pub fn matches(&self, values: &AttributeValues<'_>) -> bool {
        let has_subject = |subject| self.subjects.iter().any(|pattern| matches_subject(pattern, subject));
        values.priority >= self.min_priority
            && (self.subjects.is_empty() || values.subject.is_some_and(has_subject))
            && self.bbox.zip(values.bbox).is_none_or(|(area, bbox)| area.intersects(&bbox))
            && self.near.zip(values.bbox).is_none_or(|(circle, bbox)| circle.intersects(&bbox))
    }
}

/// A pattern has room for a `*` after the longest subject.
pub fn check_subject_pattern(pattern: &str) -> Result<(), AttributeError> {
    check_text("subject", pattern, MAX_SUBJECT_SIZE + usize::from(pattern.ends_with('*')))
}

/// If `subject` is a pattern too, a match means that `pattern` matches every subject that it matches.
pub fn matches_subject(pattern: &str, subject: &str) -> bool {
    let Some((prefix, remaining_pattern)) = pattern.split_once('*') else { return pattern == subject };
    let (infixes, suffix) = remaining_pattern.rsplit_once('*').unwrap_or(("", remaining_pattern));
    let middle = subject.strip_prefix(prefix).and_then(|remaining| remaining.strip_suffix(suffix));
    middle.is_some_and(|middle| {
        infixes.split('*').try_fold(middle, |remaining, infix| Some(remaining.split_once(infix)?.1)).is_some()
    })
}
