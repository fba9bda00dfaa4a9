//! Alerts in the Common Alerting Protocol 1.2 and 1.1.

mod attributes;
mod schema;
mod shapes;
mod summary;

use std::{cmp::Reverse, collections::HashSet, fmt::Display};

use geojson::{Feature, Geometry, JsonObject};
use jiff::{SignedDuration, Timestamp, civil::date, fmt::temporal::Pieces};
use roxmltree::{Node, ParsingOptions};
use shapes::{Shape, parse_circle, parse_polygon};
pub use summary::{AlertName, AlertSummary};

const NAMESPACES: [&str; 2] = ["urn:oasis:names:tc:emergency:cap:1.2", "urn:oasis:names:tc:emergency:cap:1.1"];
const VERSION_1_0_NAMESPACE: &str = "http://www.incident.com/cap/1.0";
/// The parser compares the attributes of an element pairwise.
const MAX_ATTRIBUTE_COUNT: u32 = 64;
/// Counts each binding in every element that declares one. The parser searches them for each prefix.
const MAX_NAMESPACE_COUNT: u32 = 1024;
/// A circle of 22 bytes becomes a polygon of about 1 KB.
const MAX_CIRCLE_COUNT: usize = 1000;
/// Every feature repeats these elements, so their size multiplies by the number of `<info>` elements.
const MAX_NAME_SIZE: usize = 1024;
const MAX_INFO_COUNT: usize = 1000;
/// A node looks each up on its engine thread, and may add a cancellation for it.
const MAX_REFERENCE_COUNT: usize = 1000;

#[derive(Debug, PartialEq)]
pub struct Alert {
    pub id: AlertId,
    pub status: String,
    pub message_type: String,
    pub scope: String,
    pub note: String,
    /// The earlier alerts that this one updates, cancels or answers, oldest first.
    pub references: Vec<AlertId>,
    pub infos: Vec<Info>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AlertId {
    pub sender: String,
    pub identifier: String,
    pub sent: Timestamp,
}

/// One language or one part of an alert. An absent element is an empty text.
#[derive(Debug, PartialEq)]
pub struct Info {
    pub language: String,
    pub event: String,
    pub urgency: String,
    pub severity: String,
    pub certainty: String,
    pub expires: Option<Timestamp>,
    pub headline: String,
    pub description: String,
    pub instruction: String,
    areas: Vec<Area>,
}

#[derive(Debug, PartialEq)]
struct Area {
    description: String,
    /// Each is a name, a space and a value.
    geocodes: Vec<String>,
    shapes: Vec<Shape>,
}

impl Info {
    pub(crate) fn describe_areas(&self) -> String {
        Vec::from_iter(self.areas.iter().map(|area| area.description.as_str())).join("; ")
    }

    /// Names the areas that the geometry omits because they have no shape. The text is empty only if there are none.
    fn describe_unlocated_areas(&self) -> String {
        let describe_area = |area: &Area| match (area.description.as_str(), area.geocodes.join(", ").as_str()) {
            ("", "") => "unnamed area".to_owned(),
            (text, "") | ("", text) => text.to_owned(),
            (description, geocodes) => format!("{description} ({geocodes})"),
        };
        Vec::from_iter(self.areas.iter().filter(|area| area.shapes.is_empty()).map(describe_area)).join("; ")
    }
}

impl Alert {
    /// Returns `None` for CAP 1.0, whose elements differ. The XML parser does not recurse, and refuses a DTD.
    pub(crate) fn parse(text: &str) -> Result<Option<Self>, String> {
        let options = ParsingOptions {
            attributes_limit: MAX_ATTRIBUTE_COUNT,
            namespaces_limit: MAX_NAMESPACE_COUNT,
            ..ParsingOptions::default()
        };
        let document =
            roxmltree::Document::parse_with_options(text.trim_start(), options).map_err(|error| match error {
                roxmltree::Error::DtdDetected => {
                    "a <!DOCTYPE> is not allowed, because it can define entities".to_owned()
                }
                error => format!("the XML is not well-formed, or exceeds a limit: {error}"),
            })?;
        let root = document.root_element();
        match (root.tag_name().name(), root.tag_name().namespace().unwrap_or_default()) {
            ("alert", VERSION_1_0_NAMESPACE) => return Ok(None),
            ("alert", namespace) if NAMESPACES.contains(&namespace) => schema::check_alert(root)?,
            _ => return Err(create_error(root, format!("is not an <alert> with xmlns=\"{}\"", NAMESPACES[0]))),
        }
        for (name, max_count) in [("circle", MAX_CIRCLE_COUNT), ("info", MAX_INFO_COUNT)] {
            if let Some(node) = root.descendants().filter(|node| node.has_tag_name(name)).nth(max_count) {
                return Err(create_error(node, format!("exceeds the limit of {max_count} such elements")));
            }
        }
        let id = AlertId {
            sender: parse_child(root, "sender", parse_name)?.unwrap_or_default(),
            identifier: parse_child(root, "identifier", parse_name)?.unwrap_or_default(),
            sent: parse_child(root, "sent", parse_time)?.unwrap_or_default(),
        };
        Ok(Some(Self {
            id,
            status: read_child(root, "status"),
            message_type: read_child(root, "msgType"),
            scope: read_child(root, "scope"),
            note: read_child(root, "note"),
            references: parse_child(root, "references", parse_references)?.unwrap_or_default(),
            infos: iter_children(root, "info")
                .filter(|info| !is_empty(*info))
                .map(parse_info)
                .collect::<Result<_, _>>()?,
        }))
    }

    /// Empty properties are omitted. All but `unlocated_areas` have the names of the CAP elements.
    pub(crate) fn into_features(self) -> Vec<Feature> {
        let alert_properties = [
            ("identifier", self.id.identifier),
            ("sender", self.id.sender),
            ("sent", self.id.sent.to_string()),
            ("status", self.status),
            ("msgType", self.message_type),
            ("scope", self.scope),
        ];
        let create_feature = |geometry, properties: Vec<(&str, String)>| {
            let properties = alert_properties.iter().cloned().chain(properties).filter(|(_, text)| !text.is_empty());
            let properties: JsonObject = properties.map(|(name, text)| (name.to_owned(), text.into())).collect();
            Feature { geometry, properties: Some(properties), ..Feature::default() }
        };
        if self.infos.is_empty() {
            return vec![create_feature(None, vec![("note", self.note)])];
        }
        let convert_info = |info: Info| {
            let (area_description, unlocated_areas) = (info.describe_areas(), info.describe_unlocated_areas());
            let properties = vec![
                ("language", info.language),
                ("event", info.event),
                ("urgency", info.urgency),
                ("severity", info.severity),
                ("certainty", info.certainty),
                ("expires", info.expires.map(|time| time.to_string()).unwrap_or_default()),
                ("headline", info.headline),
                ("description", info.description),
                ("instruction", info.instruction),
                ("areaDesc", area_description),
                ("unlocated_areas", unlocated_areas),
            ];
            let shapes = info.areas.into_iter().flat_map(|area| area.shapes);
            let mut geometries: Vec<_> = shapes.map(|shape| shape.geometry).collect();
            let geometry = if geometries.len() > 1 {
                Some(Geometry::new_geometry_collection(geometries))
            } else {
                geometries.pop()
            };
            create_feature(geometry, properties)
        };
        self.infos.into_iter().map(convert_info).collect()
    }
}

fn is_revision_type(message_type: &str) -> bool {
    matches!(message_type, "Update" | "Cancel")
}

fn parse_info(node: Node<'_, '_>) -> Result<Info, String> {
    let read_rating = |name| Some(read_child(node, name)).filter(|text| !text.is_empty()).unwrap_or("Unknown".into());
    Ok(Info {
        language: read_child(node, "language"),
        event: read_child(node, "event"),
        urgency: read_rating("urgency"),
        severity: read_rating("severity"),
        certainty: read_rating("certainty"),
        expires: parse_child(node, "expires", |text| (!text.is_empty()).then(|| parse_time(text)).transpose())?
            .flatten(),
        headline: read_child(node, "headline"),
        description: read_child(node, "description"),
        instruction: read_child(node, "instruction"),
        areas: iter_children(node, "area").map(parse_area).collect::<Result<_, _>>()?,
    })
}

fn parse_area(node: Node<'_, '_>) -> Result<Area, String> {
    // Weather services write an empty <polygon> for an area that has only geocodes.
    let iter_shapes = |name| iter_children(node, name).filter(|child| !is_empty(*child));
    let polygons = iter_shapes("polygon").map(|child| parse_text(child, parse_polygon));
    let circles = iter_shapes("circle").map(|child| parse_text(child, parse_circle));
    let format_geocode = |child| format!("{} {}", read_child(child, "valueName"), read_child(child, "value"));
    let geocodes = iter_children(node, "geocode").filter(|child| !is_empty(*child)).map(format_geocode).collect();
    Ok(Area {
        description: read_child(node, "areaDesc"),
        geocodes,
        shapes: polygons.chain(circles).collect::<Result<_, _>>()?,
    })
}

fn parse_references(text: &str) -> Result<Vec<AlertId>, String> {
    let parse_reference = |reference: &str| match reference.splitn(3, ',').collect::<Vec<_>>()[..] {
        [sender, identifier, sent] => {
            Ok(AlertId { sender: parse_name(sender)?, identifier: parse_name(identifier)?, sent: parse_time(sent)? })
        }
        _ => Err(format!("{reference:?} is not SENDER,IDENTIFIER,SENT without a space")),
    };
    let mut references = text.split_whitespace().map(parse_reference).collect::<Result<Vec<_>, String>>()?;
    if references.len() > MAX_REFERENCE_COUNT {
        return Err(format!("has {} alerts; the limit is {MAX_REFERENCE_COUNT}", references.len()));
    }
    references.sort_by_key(|reference| Reverse(reference.sent));
    let mut names = HashSet::new();
    references.retain(|reference| names.insert(reference.compute_name()));
    references.sort_by_key(|reference| reference.sent);
    Ok(references)
}

/// No `<references>` could name a sender or an identifier with a space or a comma.
fn parse_name(text: &str) -> Result<String, String> {
    let is_separator = |character: char| character.is_whitespace() || character == ',';
    if !(1..=MAX_NAME_SIZE).contains(&text.len()) || text.contains(is_separator) {
        return Err(format!("{text:?} is not a name of 1 to {MAX_NAME_SIZE} bytes without a space or a comma"));
    }
    Ok(text.to_owned())
}

/// CAP forbids `Z` and fractions of a second, but their meaning is clear. Its schema allows the hour 24 and all of the
/// year 9999, whose last day is beyond [`Timestamp::MAX`].
fn parse_time(text: &str) -> Result<Timestamp, String> {
    let parse = || {
        let start_of_day = text.replace("T24:00:00", "T00:00:00");
        let pieces = Pieces::parse(&start_of_day).ok()?;
        let local_time = pieces.date().to_datetime(pieces.time()?).duration_since(date(1970, 1, 1).into());
        let seconds = if start_of_day == text { 0 } else { 24 * 3600 } - pieces.to_numeric_offset()?.seconds();
        Timestamp::UNIX_EPOCH.saturating_add(local_time + SignedDuration::from_secs(seconds.into())).ok()
    };
    parse().ok_or_else(|| format!("{text:?} is not a time with an offset, such as 2027-01-08T05:00:00-00:00"))
}

fn iter_children<'a, 'input>(node: Node<'a, 'input>, name: &str) -> impl Iterator<Item = Node<'a, 'input>> {
    let namespace = node.tag_name().namespace();
    node.children().filter(move |child| child.tag_name().name() == name && child.tag_name().namespace() == namespace)
}

/// Joins the text around comments, and trims it.
fn read_text(node: Node<'_, '_>) -> String {
    node.children().filter(Node::is_text).filter_map(|child| child.text()).collect::<String>().trim().to_owned()
}

fn is_empty(node: Node<'_, '_>) -> bool {
    node.first_element_child().is_none() && read_text(node).is_empty()
}

fn read_child(node: Node<'_, '_>, name: &str) -> String {
    iter_children(node, name).next().map(read_text).unwrap_or_default()
}

fn parse_text<T>(node: Node<'_, '_>, parse: fn(&str) -> Result<T, String>) -> Result<T, String> {
    parse(&read_text(node)).map_err(|cause| create_error(node, cause))
}

fn parse_child<T>(node: Node<'_, '_>, name: &str, parse: fn(&str) -> Result<T, String>) -> Result<Option<T>, String> {
    iter_children(node, name).next().map(|child| parse_text(child, parse)).transpose()
}

fn create_error(node: Node<'_, '_>, cause: impl Display) -> String {
    format!("line {}, <{}>: {cause}", node.document().text_pos_at(node.range().start).row, node.tag_name().name())
}
