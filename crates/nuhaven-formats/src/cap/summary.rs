//! The elements by which alerts refer to each other, and a scan that reads only those.

use jiff::Timestamp;
use quick_xml::{Reader, escape::resolve_xml_entity, events::Event};

use super::{Alert, AlertId, parse_references, parse_time};
use crate::{CAP_MEDIA_TYPE, find_encoding, has_media_type};

const SCANNED_NAMES: [&str; 6] = ["identifier", "sender", "sent", "status", "msgType", "references"];

/// A hash of a `<sender>` and an `<identifier>`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct AlertName(pub [u8; 16]);

impl AlertId {
    pub fn compute_name(&self) -> AlertName {
        let hash = blake3::hash(format!("{},{}", self.sender, self.identifier).as_bytes());
        AlertName(std::array::from_fn(|index| hash.as_bytes()[index]))
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AlertSummary {
    pub name: AlertName,
    pub sent: Timestamp,
    pub status: Box<str>,
    /// The references of an `Update` or a `Cancel`.
    pub revised_names: Box<[AlertName]>,
    /// The `<sent>` in each of those references.
    pub revised_times: Box<[Timestamp]>,
}

impl Alert {
    pub fn summarize(&self) -> AlertSummary {
        AlertSummary::new(&self.id, &self.status, if self.is_revision() { &self.references } else { &[] })
    }
}

impl AlertSummary {
    fn new(id: &AlertId, status: &str, revised: &[AlertId]) -> Self {
        Self {
            name: id.compute_name(),
            sent: id.sent,
            status: status.into(),
            revised_names: revised.iter().map(AlertId::compute_name).collect(),
            revised_times: revised.iter().map(|reference| reference.sent).collect(),
        }
    }

    /// Equals [`Alert::summarize`] for a valid alert. It validates nothing else, and `content` may be a prefix.
    pub fn scan(content: &[u8], content_type: &str) -> Option<Self> {
        if !has_media_type(content_type, CAP_MEDIA_TYPE) {
            return None;
        }
        let [identifier, sender, sent, status, message_type, references] =
            scan_elements(&find_encoding(content, content_type).decode(content).0);
        let id = AlertId { sender: sender?, identifier: identifier?, sent: parse_time(&sent?).ok()? };
        let references = references.filter(|_| message_type.as_deref().is_some_and(super::is_revision_type));
        Some(Self::new(&id, &status?, &references.and_then(|text| parse_references(&text).ok()).unwrap_or_default()))
    }

    /// Returns whether both are copies of one message.
    pub fn is_same(&self, other: &Self) -> bool {
        (self.name, self.sent, &self.status) == (other.name, other.sent, &other.status)
    }

    /// Yields the name and the time in each reference of a revision.
    pub fn iter_revised(&self) -> impl Iterator<Item = (AlertName, Timestamp)> {
        self.revised_names.iter().copied().zip(self.revised_times.iter().copied())
    }

    /// Returns the latest `<sent>` of the alerts that this one's reference to `name` and `sent` designates.
    ///
    /// CAP forbids the reuse of an identifier, but some senders do it, so an alert after `sent` is another one. Others
    /// write a wrong time, so a reference always designates the first use of its name, which is no later than
    /// `first_use`. An alert that repeats the name of its reference continues every earlier one with that name.
    pub fn resolve_reference(&self, name: AlertName, sent: Timestamp, first_use: Option<Timestamp>) -> Timestamp {
        sent.max(first_use.filter(|_| name != self.name).map_or(self.sent, |time| time.min(self.sent)))
    }

    /// Returns whether this revision ends `other` if one of its references designates that.
    pub fn can_end(&self, other: &Self) -> bool {
        self.status == other.status && !self.is_same(other)
    }
}

/// Returns the trimmed text of the root's children in [`SCANNED_NAMES`], up to the first syntax error.
fn scan_elements(text: &str) -> [Option<String>; 6] {
    let (mut reader, mut texts) = (Reader::from_str(text), [const { None::<String> }; 6]);
    reader.config_mut().expand_empty_elements = true;
    let (mut depth, mut index, mut content) = (0usize, None, String::new());
    while let Ok(event) = reader.read_event() {
        match event {
            Event::Start(element) => {
                depth += 1;
                let name = element.local_name().into_inner();
                index = SCANNED_NAMES.iter().position(|other| *other == name).filter(|_| depth == 2);
                content.clear();
            }
            Event::End(_) => {
                depth = depth.saturating_sub(1);
                let Some(index) = index.take() else { continue };
                texts[index] = Some(content.trim().to_owned());
                if let [Some(_), Some(_), Some(_), Some(_), Some(message_type), references] = &texts
                    && (references.is_some() || !super::is_revision_type(message_type))
                {
                    break;
                }
            }
            // A DTD can define entities.
            Event::Eof | Event::DocType(_) => break,
            _ if index.is_none() => {}
            Event::Text(text) => content += &text.into_inner(),
            Event::CData(text) => content += &text.into_inner(),
            Event::GeneralRef(reference) => {
                content.extend(reference.resolve_char_ref().ok().flatten());
                content.extend(resolve_xml_entity(&reference.into_inner()));
            }
            _ => {}
        }
    }
    texts
}
