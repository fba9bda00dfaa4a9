//! The attributes that follow from an alert alone.

use nuhaven_proto::message::{BoundingBox, Priority};

use super::{Alert, Info};
use crate::extent::enclose_boxes;
use crate::{DerivedAttributes, create_subject};

/// An exercise has its own prefix, so it does not match `cap/*`.
fn derive_subject_prefix(status: &str) -> String {
    if status == "Actual" { "cap/".to_owned() } else { format!("cap-{}/", status.to_lowercase()) }
}

impl Alert {
    /// Whether this alert replaces or ends those that it references.
    pub fn is_revision(&self) -> bool {
        super::is_revision_type(&self.message_type)
    }

    pub(crate) fn derive_attributes(&self) -> DerivedAttributes {
        let expiry_times: Option<Vec<_>> = self.infos.iter().map(|info| info.expires).collect();
        let priority = self.infos.iter().map(derive_priority).max().filter(|_| self.status == "Actual");
        DerivedAttributes {
            subject: self.derive_subject(""),
            cancel: self.message_type == "Cancel",
            // The attribute is unsigned.
            expires: expiry_times
                .and_then(|times| times.into_iter().max())
                .map(|time| time.max(jiff::Timestamp::UNIX_EPOCH)),
            priority: priority.unwrap_or_default(),
            bbox: self.derive_bbox(),
        }
    }

    /// Returns the subject for a reused identifier, while a revision of the earlier alert has the usual one.
    pub fn derive_dated_subject(&self) -> Option<String> {
        // No identifier contains a comma.
        self.derive_subject(&format!(",{}", self.id.sent))
    }

    fn derive_subject(&self, suffix: &str) -> Option<String> {
        let prefix = derive_subject_prefix(&self.status);
        let is_response = matches!(self.message_type.as_str(), "Ack" | "Error");
        (!is_response).then(|| create_subject(format!("{prefix}{}/{}{suffix}", self.id.sender, self.id.identifier)))
    }

    /// An area that has only a name or a geocode may be anywhere, and no filter may hide the alert from it.
    pub(crate) fn derive_bbox(&self) -> Option<BoundingBox> {
        let has_shapes = |info: &Info| !info.areas.is_empty() && info.areas.iter().all(|area| !area.shapes.is_empty());
        let shapes = self.infos.iter().flat_map(|info| &info.areas).flat_map(|area| &area.shapes);
        enclose_boxes(&shapes.map(|shape| shape.bbox).collect::<Vec<_>>()).filter(|_| self.infos.iter().all(has_shapes))
    }
}

impl Info {
    /// A higher rank is graver.
    pub(crate) fn compute_rank(&self) -> impl Ord + use<> {
        let severity_index = ["Minor", "Moderate", "Severe", "Extreme"].iter().position(|name| *name == self.severity);
        (derive_priority(self), self.urgency != "Past", severity_index)
    }
}

fn derive_priority(info: &Info) -> Priority {
    match (info.urgency.as_str(), info.severity.as_str(), info.certainty.as_str()) {
        ("Past", ..) | (.., "Unlikely") => Priority::Routine,
        ("Immediate", "Extreme" | "Severe", _) | ("Expected", "Extreme" | "Severe", "Observed" | "Likely") => {
            Priority::Urgent
        }
        ("Immediate", ..) | (_, "Extreme" | "Severe", _) => Priority::Important,
        _ => Priority::Routine,
    }
}
