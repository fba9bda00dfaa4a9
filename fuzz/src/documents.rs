//! The checks of the CAP and GeoJSON parsers.

use nuhaven_formats::feed::{FeedEntry, GEOJSON_PREFIX, GEOJSON_SUFFIX};
use nuhaven_formats::{Document, GEOJSON_MEDIA_TYPE, cap::AlertSummary, detect};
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
    let summary = AlertSummary::scan(content, content_type);
    drop((detect::find_specific_type(content, ""), detect::describe_uninterpreted(content, content_type)));
    let Ok(Some(document)) = Document::parse(content, content_type) else { return };
    if let Document::Alert(alert) = &document {
        assert_eq!(summary, Some(alert.summarize()));
    }
    let derived = document.derive_attributes();
    let expires_micros = derived.expires.map(|time| time.as_microsecond().try_into().unwrap());
    let (subject, cancel) = (derived.subject.as_deref(), derived.cancel);
    AttributeValues { subject, cancel, expires_micros, ..AttributeValues::default() }.encode().unwrap();
    let entry = FeedEntry {
        message_id: String::new(),
        sender: "member".to_owned(),
        subject: subject.unwrap_or_default().to_owned(),
        content_type: content_type.to_owned(),
        timestamp: Default::default(),
        expires: derived.expires,
        priority: derived.priority,
        bbox: derived.bbox,
        signed_size: content.len() + 200,
    };
    check_feeds(&entry, content);
    for geometry in document.into_features().features.into_iter().filter_map(|feature| feature.geometry) {
        geometry.to_string().parse().map(|parsed| [geometry, parsed]).unwrap();
    }
}

/// The feed is valid GeoJSON within its budget, and every feature has the entry's own sender.
fn check_feeds(entry: &FeedEntry, content: &[u8]) {
    let (mut atom, mut features) = (Vec::new(), Vec::new());
    entry.write_atom_entry(&mut atom, Some(content), entry.timestamp);
    entry.write_features(&mut features, Some(content), entry.timestamp);
    assert!(String::from_utf8(atom).unwrap().len().max(features.len()) <= entry.get_budget());
    let feed = [GEOJSON_PREFIX.as_bytes(), &features[1..], GEOJSON_SUFFIX.as_bytes()].concat();
    for feature in Document::parse(&feed, GEOJSON_MEDIA_TYPE).unwrap().unwrap().into_features().features {
        assert_eq!(feature.property("sender").unwrap(), "member");
    }
}
