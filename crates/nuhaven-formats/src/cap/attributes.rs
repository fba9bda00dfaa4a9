//! The attributes that follow from an alert, and from the alerts that it replaces.

use nuhaven_proto::message::{AttributeValues, BoundingBox, Priority};

use super::{Alert, Info};
use crate::extent::enclose_boxes;
use crate::{DerivedAttributes, create_subject};

impl Alert {
    /// Whether this alert replaces or ends those that it references.
    pub fn is_revision(&self) -> bool {
        matches!(self.message_type.as_str(), "Update" | "Cancel")
    }

    pub(crate) fn derive_attributes(&self) -> DerivedAttributes {
        let expiry_times: Option<Vec<_>> = self.infos.iter().map(|info| info.expires).collect();
        let priority = self.infos.iter().map(derive_priority).max().filter(|_| self.status == "Actual");
        DerivedAttributes {
            subject: self.derive_subject(),
            cancel: self.message_type == "Cancel",
            // The attribute is unsigned.
            expires: expiry_times
                .and_then(|times| times.into_iter().max())
                .map(|time| time.max(jiff::Timestamp::UNIX_EPOCH)),
            priority: priority.unwrap_or_default(),
            bbox: self.derive_bbox(),
        }
    }

    /// Returns the attributes of this alert, given those of the member's own alerts that it replaces, oldest first.
    ///
    /// The subject stays that of the thread. A cancellation must match every filter that those alerts match.
    pub fn continue_thread(&self, replaced: &[AttributeValues<'_>]) -> DerivedAttributes {
        let mut attributes = self.derive_attributes();
        attributes.subject = replaced.iter().find_map(|values| Some(values.subject?.to_owned())).or(attributes.subject);
        if attributes.cancel && !replaced.is_empty() {
            attributes.priority = replaced.iter().map(|values| values.priority).fold(attributes.priority, Ord::max);
            let boxes: Option<Vec<_>> =
                replaced.iter().map(|values| values.bbox).chain(attributes.bbox.map(Some)).collect();
            attributes.bbox = boxes.and_then(|boxes| enclose_boxes(&boxes));
        }
        attributes
    }

    /// An exercise has its own prefix, so it neither ends an actual alert nor matches `cap/*`.
    fn derive_subject(&self) -> Option<String> {
        let first = match self.message_type.as_str() {
            "Ack" | "Error" => return None,
            _ => self.references.first().filter(|_| self.is_revision()).unwrap_or(&self.id),
        };
        let prefix =
            if self.status == "Actual" { "cap".to_owned() } else { format!("cap-{}", self.status.to_lowercase()) };
        Some(create_subject(format!("{prefix}/{}/{}", first.sender, first.identifier)))
    }

    /// An area that has only a name or a geocode may be anywhere, and no filter may hide the alert from it.
    fn derive_bbox(&self) -> Option<BoundingBox> {
        let has_shapes = |info: &Info| !info.areas.is_empty() && info.areas.iter().all(|area| !area.shapes.is_empty());
        let shapes = self.infos.iter().flat_map(|info| &info.areas).flat_map(|area| &area.shapes);
        enclose_boxes(&shapes.map(|shape| shape.bbox).collect::<Vec<_>>()).filter(|_| self.infos.iter().all(has_shapes))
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
