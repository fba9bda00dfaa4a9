//! Output of delivery, gap and alias records.

use anyhow::{Context, Result};
use jiff::{SignedDuration, Timestamp};
use nuhaven_client::expand_payload;
use nuhaven_client::types::{Alias, Delivery, Gap, StreamLine, UpdateAttributes};
use nuhaven_formats::decode_text;

use crate::output::{buffer_bytes, escape_line, escape_lines, format_json};

/// Every payload line starts with this, so that a payload cannot imitate a record's heading or fields.
const PAYLOAD_PREFIX: &str = "  | ";
/// A message that was delivered later than this after it was written shows both times.
const MAX_UNMARKED_DELAY: SignedDuration = SignedDuration::from_secs(10);

/// Writes to the buffer of standard output, which the caller flushes before it waits for further records.
pub fn print_record(record: &StreamLine, json: bool) -> Result<()> {
    buffer_bytes((format_record(record, json)? + "\n").as_bytes())
}

pub fn format_record(record: &StreamLine, json: bool) -> Result<String> {
    match record {
        StreamLine::Delivery(delivery) if !json => format_delivery(delivery),
        StreamLine::Gap(Gap { sender, first_seq, last_seq, .. }) if !json => {
            Ok(escape_line(&format!("GAP  {sender}  seq {first_seq} to {last_seq} is no longer retained")))
        }
        StreamLine::Alias(Alias { id, sender, duplicate_of, .. }) if !json => {
            Ok(escape_line(&format!("ALIAS  {sender}  {id} is another id of {duplicate_of}")))
        }
        _ => format_json(record),
    }
}

/// Returns `None` if `line` is not a record.
pub fn get_cursor(line: &StreamLine) -> Option<&str> {
    match line {
        StreamLine::Delivery(Delivery { cursor, .. })
        | StreamLine::Gap(Gap { cursor, .. })
        | StreamLine::Alias(Alias { cursor, .. }) => Some(cursor),
        _ => None,
    }
}

pub fn format_attributes(attributes: &UpdateAttributes) -> impl Iterator<Item = String> + use<> {
    attributes.list_parameters().into_iter().map(|(name, value)| format!("  {name}: {value}"))
}

/// Returns the lines that show a base64 `payload`, each preceded by a line break.
pub fn format_payload(payload: Option<&str>, content_type: &str, attributes: &UpdateAttributes) -> Result<String> {
    let Some(payload) = payload else { return Ok(String::new()) };
    let payload = base64_simd::STANDARD.decode_to_vec(payload).context("payload is not base64")?;
    let payload = match expand_payload(&payload, attributes.payload_encoding) {
        Ok(content) => content,
        Err(error) => return Ok(format!("\n  invalid payload: {error}")),
    };
    Ok(match decode_text(&payload, content_type) {
        Some(text) if text.is_empty() => String::new(),
        Some(text) => format!("\n{PAYLOAD_PREFIX}{}", escape_lines(&text, PAYLOAD_PREFIX)),
        None => "\n  binary payload: save it with `nuhaven get ID --payload > FILE`".to_owned(),
    })
}

fn is_delayed(delivery: &Delivery) -> bool {
    let times = [&delivery.timestamp, &delivery.delivered_at].map(|time| time.parse::<Timestamp>());
    matches!(times, [Ok(written), Ok(delivered)] if delivered.duration_since(written) > MAX_UNMARKED_DELAY)
}

fn format_delivery(delivery: &Delivery) -> Result<String> {
    let Delivery { delivered_at, sender, id, content_type, size, .. } = delivery;
    let mut lines = vec![format!("{delivered_at}  {id}  {sender}  {size} bytes  {content_type}")];
    lines.extend(format_attributes(&delivery.attributes));
    lines.extend(is_delayed(delivery).then(|| format!("  delayed: written at {}", delivery.timestamp)));
    lines.extend(delivery.links.iter().map(|link| format!("  link: {link}")));
    lines.extend(delivery.unverified_links.iter().map(|link| format!("  unverified link: {link}")));
    lines.extend(delivery.duplicate_of.iter().map(|original| format!("  duplicate of: {original}")));
    lines.extend(
        delivery
            .possible_duplicate
            .then(|| "  possible duplicate: an earlier release may have signed it twice".to_owned()),
    );
    lines.extend(delivery.late.then(|| "  late: delivered after newer messages of this sender".to_owned()));
    lines.extend(delivery.leaves_filter.then(|| "  leaves filter: it replaces an entry that has matched".to_owned()));
    let text = lines.iter().map(|line| escape_line(line)).collect::<Vec<_>>().join("\n");
    Ok(text + &format_payload(delivery.payload.as_deref(), content_type, &delivery.attributes)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delayed_message_shows_when_it_was_written() {
        let [timestamp, delivered_at] = ["2027-01-31T14:00:00Z", "2027-01-31T15:00:00Z"].map(String::from);
        let text = format_delivery(&Delivery { timestamp, delivered_at, ..Delivery::default() }).unwrap();
        assert!(text.ends_with("\n  delayed: written at 2027-01-31T14:00:00Z"), "{text}");
    }

    #[test]
    fn hostile_fields_add_no_unprefixed_line_and_no_control_character() {
        let delivery = Delivery {
            sender: "a\nb".into(),
            content_type: "\u{1b}[2J".into(),
            size: 6,
            // "x\ny\r\x1bz"
            payload: Some("eAp5DRt6".into()),
            ..Delivery::default()
        };
        assert_eq!(format_delivery(&delivery).unwrap(), "    a\\nb  6 bytes  \\u{1b}[2J\n  | x\n  | y\\r\\u{1b}z");
    }
}
