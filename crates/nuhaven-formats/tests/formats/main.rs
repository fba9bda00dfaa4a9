//! Documents as senders write them, and as attackers would.

mod alerts;
mod detection;
mod feeds;
mod maps;
mod polygons;

use nuhaven_formats::Document;

#[track_caller]
fn parse_document(content: impl AsRef<[u8]>, content_type: &str) -> Document {
    Document::parse(content.as_ref(), content_type).unwrap().unwrap()
}

#[track_caller]
fn assert_refused(content: impl AsRef<[u8]>, content_type: &str, expected_cause: &str) {
    let error = Document::parse(content.as_ref(), content_type).unwrap_err().to_string();
    assert!(error.contains(expected_cause) && error.len() < 500, "expected {expected_cause:?} in {error:?}");
}

/// Returns `text` as Windows editors and shells save it.
fn list_saved_forms(text: &str) -> [Vec<u8>; 5] {
    let marked = format!("\u{feff}{text}");
    [
        text.replace('\n', "\r\n").into(),
        format!("\r\n{text}\r\n\r\n").into(),
        marked.encode_utf16().flat_map(u16::to_le_bytes).collect(),
        marked.encode_utf16().flat_map(u16::to_be_bytes).collect(),
        marked.into(),
    ]
}

fn derive_bbox(document: &Document) -> Option<[f64; 4]> {
    document.derive_attributes().bbox.map(|bbox| bbox.to_array())
}
