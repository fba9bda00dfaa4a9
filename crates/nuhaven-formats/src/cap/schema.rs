//! The elements of CAP 1.2, which include those of 1.1. Their order is not checked, because it has no meaning.

use std::ops::RangeInclusive;

use roxmltree::Node;

use super::{create_error, is_empty, iter_children, parse_time, read_text};

enum Content {
    Text,
    Time,
    Choice(&'static [&'static str]),
    Elements(&'static [Element]),
}
use Content::{Choice, Elements, Text, Time};

/// The name, the permitted number of occurrences, and the content.
type Element = (&'static str, RangeInclusive<usize>, Content);

const ONE: RangeInclusive<usize> = 1..=1;
const OPTIONAL: RangeInclusive<usize> = 0..=1;
const ANY: RangeInclusive<usize> = 0..=usize::MAX;

const ALERT: &[Element] = &[
    ("identifier", ONE, Text),
    ("sender", ONE, Text),
    ("sent", ONE, Time),
    ("status", ONE, Choice(&["Actual", "Exercise", "System", "Test", "Draft"])),
    ("msgType", ONE, Choice(&["Alert", "Update", "Cancel", "Ack", "Error"])),
    ("source", OPTIONAL, Text),
    ("scope", ONE, Choice(&["Public", "Restricted", "Private"])),
    ("restriction", OPTIONAL, Text),
    ("addresses", OPTIONAL, Text),
    ("code", ANY, Text),
    ("note", OPTIONAL, Text),
    ("references", OPTIONAL, Text),
    ("incidents", OPTIONAL, Text),
    ("info", ANY, Elements(INFO)),
];
const INFO: &[Element] = &[
    ("language", OPTIONAL, Text),
    ("category", 1..=usize::MAX, Choice(CATEGORIES)),
    ("event", ONE, Text),
    ("responseType", ANY, Choice(RESPONSE_TYPES)),
    ("urgency", ONE, Choice(&["Immediate", "Expected", "Future", "Past", "Unknown"])),
    ("severity", ONE, Choice(&["Extreme", "Severe", "Moderate", "Minor", "Unknown"])),
    ("certainty", ONE, Choice(&["Observed", "Likely", "Possible", "Unlikely", "Unknown"])),
    ("audience", OPTIONAL, Text),
    ("eventCode", ANY, NAMED_VALUE),
    ("effective", OPTIONAL, Time),
    ("onset", OPTIONAL, Time),
    ("expires", OPTIONAL, Time),
    ("senderName", OPTIONAL, Text),
    ("headline", OPTIONAL, Text),
    ("description", OPTIONAL, Text),
    ("instruction", OPTIONAL, Text),
    ("web", OPTIONAL, Text),
    ("contact", OPTIONAL, Text),
    ("parameter", ANY, NAMED_VALUE),
    ("resource", ANY, Elements(RESOURCE)),
    ("area", ANY, Elements(AREA)),
];
const RESOURCE: &[Element] = &[
    ("resourceDesc", ONE, Text),
    // Only 1.2 requires it.
    ("mimeType", OPTIONAL, Text),
    ("size", OPTIONAL, Text),
    ("uri", OPTIONAL, Text),
    ("derefUri", OPTIONAL, Text),
    ("digest", OPTIONAL, Text),
];
const AREA: &[Element] = &[
    ("areaDesc", ONE, Text),
    ("polygon", ANY, Text),
    ("circle", ANY, Text),
    ("geocode", ANY, NAMED_VALUE),
    ("altitude", OPTIONAL, Text),
    ("ceiling", OPTIONAL, Text),
];
const NAMED_VALUE: Content = Elements(&[("valueName", ONE, Text), ("value", ONE, Text)]);
const CATEGORIES: &[&str] =
    &["Geo", "Met", "Safety", "Security", "Rescue", "Fire", "Health", "Env", "Transport", "Infra", "CBRNE", "Other"];
const RESPONSE_TYPES: &[&str] =
    &["Shelter", "Evacuate", "Prepare", "Execute", "Avoid", "Monitor", "Assess", "AllClear", "None"];

pub fn check_alert(root: Node<'_, '_>) -> Result<(), String> {
    check_content(root, &Elements(ALERT))
}

/// Templates leave elements empty. That means the same as omitting them, or as a value that says nothing.
fn may_be_empty((_, permitted_counts, content): &Element) -> bool {
    permitted_counts.contains(&0) || matches!(content, Choice([.., "Unknown" | "Other"]))
}

/// The depth of the schema bounds the recursion. Extensions, such as a signature, have another namespace.
fn check_content(node: Node<'_, '_>, content: &Content) -> Result<(), String> {
    let elements = if let Elements(elements) = content { *elements } else { &[] };
    for child in node.children().filter(Node::is_element) {
        let element = elements.iter().find(|(name, ..)| *name == child.tag_name().name());
        match (element, child.tag_name().namespace() == node.tag_name().namespace()) {
            (Some(element), true) if is_empty(child) && may_be_empty(element) => {}
            (Some((_, _, content)), true) => check_content(child, content)?,
            (Some(_), false) => return Err(create_error(child, "is not in the CAP namespace of <alert>")),
            (None, false) if !elements.is_empty() => {}
            (None, _) => return Err(create_error(child, format!("is not allowed in <{}>", node.tag_name().name()))),
        }
    }
    for (name, permitted_counts, _) in elements {
        match iter_children(node, name).count() {
            count if permitted_counts.contains(&count) => {}
            0 => return Err(create_error(node, format!("lacks <{name}>"))),
            count => return Err(create_error(node, format!("has {count} <{name}> elements; the limit is 1"))),
        }
    }
    match (content, read_text(node)) {
        (Time, text) => parse_time(&text).map(drop).map_err(|cause| create_error(node, cause)),
        (Choice(values), text) if !values.contains(&text.as_str()) => {
            Err(create_error(node, format!("{text:?} is not one of {}", values.join(", "))))
        }
        _ => Ok(()),
    }
}
