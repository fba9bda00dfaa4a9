//! The Atom feed, with one entry for each alert.

use std::cmp::Reverse;

use jiff::Timestamp;
use nuhaven_proto::message::BoundingBox;
use quick_xml::{Writer, escape::escape, events::BytesText};

use super::{FeedEntry, SIZE_NOTICE};
use crate::cap::{Alert, Info};
use crate::{CAP_MEDIA_TYPE, Document, has_media_type};

pub const ATOM_MEDIA_TYPE: &str = "application/atom+xml";
pub const ATOM_SUFFIX: &str = "</feed>\n";

/// Returns the part of an Atom feed before its entries. `federation` is its id in hex.
pub fn format_atom_prefix(federation: &str, updated: Timestamp) -> String {
    format!(
        r#"<?xml version="1.0" encoding="UTF-8"?>
<feed xmlns="http://www.w3.org/2005/Atom" xmlns:cap="urn:oasis:names:tc:emergency:cap:1.2" xmlns:georss="http://www.georss.org/georss">
<id>urn:nuhaven:{federation}:alerts</id><title>Current alerts</title><updated>{updated:.0}</updated><link rel="self" href=""/>
"#
    )
}

/// Makes the links of a feed that is saved to a file resolve against `url`. Returns `None` until `prefix` has the root's name.
pub fn insert_base_url(prefix: &[u8], url: &str) -> Option<Vec<u8>> {
    let index = prefix.windows(5).position(|window| window == b"<feed")? + 5;
    Some([&prefix[..index], format!(r#" xml:base="{}""#, escape(url)).as_bytes(), &prefix[index..]].concat())
}

impl FeedEntry {
    /// Appends the entry if it is a valid alert. `content` is the expanded payload, or `None` if that exceeds the budget.
    pub fn write_atom_entry(&self, output: &mut Vec<u8>, content: Option<&[u8]>, now: Timestamp) {
        if !has_media_type(&self.content_type, CAP_MEDIA_TYPE) {
            return;
        }
        let entry = match content.map(|content| self.parse_content(content)) {
            Some(Ok(Some(Document::Alert(alert)))) => Some(self.format_entry(self.list_elements(&alert, now))),
            Some(_) => return,
            None => None,
        };
        let entry = entry.filter(|entry| entry.len() <= self.get_budget());
        output.extend(entry.unwrap_or_else(|| {
            let elements = [("title", self.subject.clone()), ("summary", SIZE_NOTICE.to_owned())];
            self.format_entry(elements.into_iter().chain(self.bbox.map(format_box)).collect())
        }));
    }

    /// The title and the ratings are those of the gravest `<info>` in force, and the summary starts with it.
    fn list_elements(&self, alert: &Alert, now: Timestamp) -> Vec<(&'static str, String)> {
        let expiry_times = self.list_expiry_times(alert).into_iter().map(|time| time.filter(|&time| time <= now));
        let mut infos = Vec::from_iter(alert.infos.iter().zip(expiry_times));
        infos.sort_by_key(|(info, expired_at)| (expired_at.is_some(), Reverse(info.compute_rank())));
        let first = infos.first().map(|&(info, _)| info);
        let title = first.map(get_title).filter(|title| !title.is_empty()).unwrap_or(&self.subject);
        // A reader shows only the title, and must not take a test for a warning, or a restricted one for public.
        let labels =
            [alert.status.as_str(), &alert.scope].into_iter().filter(|label| !["Actual", "Public"].contains(label));
        let summary = match infos[..] {
            [] => alert.note.clone(),
            [(info, _)] => join_paragraphs([info.description.as_str(), &info.instruction]),
            _ => Vec::from_iter(infos.iter().map(|&(info, expired_at)| format_section(info, expired_at)))
                .join("\n\n---\n\n"),
        };
        let mut elements = vec![
            ("title", Vec::from_iter(labels.chain([title])).join(": ")),
            ("summary", summary),
            ("cap:status", alert.status.clone()),
            ("cap:msgType", alert.message_type.clone()),
            ("cap:scope", alert.scope.clone()),
        ];
        elements.extend(first.into_iter().flat_map(|info| {
            let names = ["cap:event", "cap:urgency", "cap:severity", "cap:certainty"];
            names.into_iter().zip([&info.event, &info.urgency, &info.severity, &info.certainty].map(String::clone))
        }));
        // The signed box of a revision also encloses the alerts that it has ended.
        let bbox = self.bbox.map(|signed| alert.derive_bbox().filter(|own| signed.contains(own)).unwrap_or(signed));
        elements.extend(bbox.map(format_box));
        elements
    }

    /// Its links, to the alert and to the console, are relative to `/v1/feeds/`.
    fn format_entry(&self, mut elements: Vec<(&str, String)>) -> Vec<u8> {
        elements.push(("id", format!("urn:nuhaven:message:{}", self.message_id)));
        elements.push(("updated", format!("{:.0}", self.timestamp)));
        elements.extend(self.expires.map(|time| ("cap:expires", format!("{time:.0}"))));
        let mut writer = Writer::new(Vec::new());
        let result = writer.create_element("entry").write_inner_content(|writer| {
            let write_text = |writer: &mut Writer<_>, name, text: &str| {
                writer
                    .create_element(name)
                    .write_text_content(BytesText::new(&replace_invalid_characters(text)))
                    .map(drop)
            };
            elements.iter().try_for_each(|(name, text)| write_text(writer, *name, text))?;
            writer.create_element("author").write_inner_content(|writer| write_text(writer, "name", &self.sender))?;
            let subject = replace_invalid_characters(&self.subject);
            writer.create_element("category").with_attribute(("term", subject.as_str())).write_empty()?;
            let id = &self.message_id;
            let links =
                [(CAP_MEDIA_TYPE, format!("../messages/{id}/payload")), ("text/html", format!("../../#message={id}"))];
            links.iter().try_for_each(|(media_type, href)| {
                let attributes = [("rel", "alternate"), ("type", media_type), ("href", href)];
                writer.create_element("link").with_attributes(attributes).write_empty().map(drop)
            })
        });
        result.expect("writing to a Vec cannot fail");
        [writer.into_inner(), b"\n".to_vec()].concat()
    }
}

fn get_title(info: &Info) -> &str {
    if info.headline.is_empty() { &info.event } else { &info.headline }
}

/// Formats one of several `<info>` elements, with what distinguishes it from the others.
fn format_section(info: &Info, expired_at: Option<Timestamp>) -> String {
    let title = expired_at.map(|time| format!("Expired at {time:.0}: ")).unwrap_or_default() + get_title(info);
    let area = Some(info.describe_areas()).filter(|text| !text.is_empty()).map(|text| format!("\nArea: {text}"));
    let ratings = format!("Severity: {}, urgency: {}, certainty: {}", info.severity, info.urgency, info.certainty);
    join_paragraphs([&format!("{title}\n{ratings}{}", area.unwrap_or_default()), &info.description, &info.instruction])
}

fn join_paragraphs<const N: usize>(paragraphs: [&str; N]) -> String {
    Vec::from_iter(paragraphs.into_iter().filter(|text| !text.is_empty())).join("\n\n")
}

fn format_box(bbox: BoundingBox) -> (&'static str, String) {
    let [west, south, east, north] = bbox.to_array();
    ("georss:box", format!("{south} {west} {north} {east}"))
}

/// XML 1.0 cannot represent these, even as references.
fn replace_invalid_characters(text: &str) -> String {
    text.replace(
        |character| matches!(character, '\0'..='\x08' | '\x0b' | '\x0c' | '\x0e'..='\x1f' | '\u{fffe}' | '\u{ffff}'),
        "\u{fffd}",
    )
}
