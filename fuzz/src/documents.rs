//! The checks of the CAP and GeoJSON parsers.

use nuhaven_formats::{Document, feed::FeedEntry};
use nuhaven_proto::message::AttributeValues;

/// Parses `data`, and `sample` with a range replaced by it, because random bytes are rarely a valid document.
pub fn check_documents(data: &[u8], sample: &[u8], content_type: &str) {
    check_document(data, content_type);
    if let [low, high, removed_size, inserted @ ..] = data {
        let (prefix, suffix) = sample.split_at(usize::from(u16::from_le_bytes([*low, *high])) % sample.len());
        let suffix = suffix.get(usize::from(*removed_size)..).unwrap_or_default();
        check_document(&[prefix, inserted, suffix].concat(), content_type);
    }
}

/// The derived attributes can be signed, and the features have no coordinate that JSON lacks.
fn check_document(content: &[u8], content_type: &str) {
    let Ok(Some(document)) = Document::parse(content, content_type) else { return };
    let derived = document.derive_attributes();
    let expires_micros = derived.expires.map(|time| time.as_microsecond().try_into().unwrap());
    let (subject, cancel) = (derived.subject.as_deref(), derived.cancel);
    AttributeValues { subject, cancel, expires_micros, ..AttributeValues::default() }.encode().unwrap();
    check_feeds(Document::parse(content, content_type).unwrap().unwrap(), subject.unwrap_or_default());
    for geometry in document.into_features().features.into_iter().filter_map(|feature| feature.geometry) {
        geometry.to_string().parse().map(|parsed| [geometry, parsed]).unwrap();
    }
}

/// Every feature of a feed is valid, and has the entry's own sender.
fn check_feeds(document: Document, subject: &str) {
    let entry = FeedEntry {
        message_id: String::new(),
        sender: "member".to_owned(),
        subject: subject.to_owned(),
        content_type: String::new(),
        timestamp: Default::default(),
        expires: None,
        priority: Default::default(),
        bbox: document.derive_attributes().bbox,
    };
    if let Document::Alert(alert) = &document {
        String::from_utf8(entry.format_atom_entry(alert)).unwrap();
    }
    for feature in entry.create_features(Some(document), None) {
        assert_eq!(feature.property("sender").unwrap(), "member");
        feature.to_string().parse().map(|parsed| [feature, parsed]).unwrap();
    }
}
