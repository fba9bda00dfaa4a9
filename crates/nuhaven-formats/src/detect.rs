//! Recognizes an alert or a map whose content type does not say what it is.

use quick_xml::{NsReader, events::Event, name::ResolveResult};

use crate::{CAP_MEDIA_TYPE, Document, GEOJSON_MEDIA_TYPE, find_encoding, get_media_type, has_media_type};

/// A version number follows each.
const CAP_NAMESPACE_PREFIXES: [&str; 2] = ["urn:oasis:names:tc:emergency:cap:", "http://www.incident.com/cap/"];
const XML_MEDIA_TYPES: [&str; 2] = ["application/xml", "text/xml"];
/// The defaults of clients and HTTP libraries.
const DEFAULT_MEDIA_TYPES: [&str; 4] =
    ["", "text/plain", "application/octet-stream", "application/x-www-form-urlencoded"];

#[derive(PartialEq)]
enum AlertPosition {
    Root,
    /// The root is an `<alert>` without a namespace.
    UnqualifiedRoot,
    /// Inside the root with this name.
    Nested(String),
}

/// Returns whether the root element of `content` is a CAP `<alert>` of any version.
pub fn is_cap_alert(content: &[u8]) -> bool {
    find_alert(content, "") == Some(AlertPosition::Root)
}

/// Returns the type of an alert or a map that has a generic `content_type`, with the parameters of that.
pub fn find_specific_type(content: &[u8], content_type: &str) -> Option<String> {
    XML_MEDIA_TYPES.iter().chain(&DEFAULT_MEDIA_TYPES).find(|generic| has_media_type(content_type, generic))?;
    let parameters = content_type.find(';').map_or("", |index| &content_type[index..]);
    if find_alert(content, content_type) == Some(AlertPosition::Root) {
        return Some(format!("{CAP_MEDIA_TYPE}{parameters}"));
    }
    Some(format!("{GEOJSON_MEDIA_TYPE}{parameters}")).filter(|map_type| Document::parse(content, map_type).is_ok())
}

/// Returns an error for an XML file that is empty.
pub fn check_empty_xml(content: &[u8], content_type: &str) -> Result<(), String> {
    let is_xml = XML_MEDIA_TYPES.iter().any(|media_type| has_media_type(content_type, media_type));
    if is_xml && find_encoding(content, content_type).decode(content).0.trim().is_empty() {
        return Err(format!("the payload is empty, which is not valid {}", get_media_type(content_type)));
    }
    Ok(())
}

/// Returns a warning if `content`, for which [`Document::parse`] has no result, holds an alert nevertheless.
pub fn describe_uninterpreted(content: &[u8], content_type: &str) -> Option<String> {
    let cause = match find_alert(content, content_type)? {
        AlertPosition::Root if has_media_type(content_type, CAP_MEDIA_TYPE) => {
            "is CAP 1.0; convert it to 1.2".to_owned()
        }
        AlertPosition::Root => format!("has the type {content_type:?}; publish it as {CAP_MEDIA_TYPE}"),
        AlertPosition::UnqualifiedRoot => format!("lacks xmlns=\"{}1.2\"", CAP_NAMESPACE_PREFIXES[0]),
        AlertPosition::Nested(root) => {
            format!("is inside <{}>; publish the <alert> element itself", &root[..root.floor_char_boundary(64)])
        }
    };
    Some(format!(
        "the payload yields no subject, priority or area, and is not in the alert feed, because its alert {cause}"
    ))
}

fn find_alert(content: &[u8], content_type: &str) -> Option<AlertPosition> {
    let text = find_encoding(content, content_type).decode(content).0;
    let (mut reader, mut root) = (NsReader::from_str(&text), None);
    loop {
        match reader.read_resolved_event().ok()? {
            (namespace, Event::Start(element) | Event::Empty(element)) => {
                let name = element.local_name().into_inner();
                match namespace {
                    ResolveResult::Bound(namespace) if name == "alert" && is_cap_namespace(namespace.into_inner()) => {
                        return Some(root.map_or(AlertPosition::Root, AlertPosition::Nested));
                    }
                    ResolveResult::Unbound if name == "alert" && root.is_none() => {
                        return Some(AlertPosition::UnqualifiedRoot);
                    }
                    _ => _ = root.get_or_insert_with(|| name.to_owned()),
                }
            }
            (_, Event::Eof) => return None,
            (_, Event::Text(text)) if root.is_none() && !text.trim().is_empty() => return None,
            _ => {}
        }
    }
}

fn is_cap_namespace(namespace: &str) -> bool {
    let mut versions = CAP_NAMESPACE_PREFIXES.iter().filter_map(|prefix| namespace.strip_prefix(prefix));
    versions.any(|version| version.starts_with(|character: char| character.is_ascii_digit()))
}
