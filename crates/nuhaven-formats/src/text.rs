//! The text of a payload.

use std::borrow::Cow;

use encoding_rs::{Encoding, UTF_8, UTF_16BE, UTF_16LE};
use mime::{CHARSET, Mime};
use quick_xml::{Reader, events::Event};

/// Decodes `payload` in its declared charset, by default UTF-8. Returns `None` if it is not such text.
pub fn decode_text<'a>(payload: &'a [u8], content_type: &str) -> Option<Cow<'a, str>> {
    let (text, _, is_malformed) = find_encoding(payload, content_type).decode(payload);
    (!is_malformed && !text.contains('\0')).then_some(text)
}

/// The `charset` parameter overrides an XML declaration (RFC 7303). In `decode`, a byte order mark overrides both.
pub fn find_encoding(payload: &[u8], content_type: &str) -> &'static Encoding {
    let find_charset = |media_type: Mime| Encoding::for_label(media_type.get_param(CHARSET)?.as_str().as_bytes());
    content_type.parse().ok().and_then(find_charset).or_else(|| find_xml_encoding(payload)).unwrap_or(UTF_8)
}

fn find_xml_encoding(payload: &[u8]) -> Option<&'static Encoding> {
    // XML 1.0, appendix F.
    match payload {
        [b'<', 0, 1..=255, 0, ..] => return Some(UTF_16LE),
        [0, b'<', 0, 1..=255, ..] => return Some(UTF_16BE),
        _ => {}
    }
    let prefix = payload.utf8_chunks().next()?.valid();
    let Event::Decl(declaration) = Reader::from_str(prefix).read_event().ok()? else { return None };
    // A declaration that is readable as ASCII is not in UTF-16, whatever it says.
    Encoding::for_label(declaration.encoding()?.ok()?.as_bytes()).filter(|encoding| encoding.is_ascii_compatible())
}

/// Like [`decode_text`], with the cause of a failure.
pub(crate) fn decode_document<'a>(content: &'a [u8], content_type: &str) -> Result<Cow<'a, str>, String> {
    decode_text(content, content_type).ok_or_else(|| {
        let (text, encoding, _) = find_encoding(content, content_type).decode(content);
        let line_number =
            text.split(['\0', char::REPLACEMENT_CHARACTER]).next().unwrap_or_default().split('\n').count();
        format!("line {line_number} is not text in the encoding {}; save the file as UTF-8", encoding.name())
    })
}
