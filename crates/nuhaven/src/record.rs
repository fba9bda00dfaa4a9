//! Output of delivery, gap and alias records.

use anyhow::{Context, Result};
use jiff::{SignedDuration, Timestamp};
use nuhaven_client::expand_payload;
use nuhaven_client::types::{Alias, Delivery, Gap, StreamLine, UpdateAttributes};
use nuhaven_formats::{Document, decode_text};

use crate::output::{buffer_bytes, escape_line, escape_lines, format_json};

/// Every payload line starts with this, so that a payload cannot imitate a record's heading or fields.
const PAYLOAD_PREFIX: &str = "  | ";
/// A message that was delivered later than this after it was written shows both times.
const MAX_UNMARKED_DELAY: SignedDuration = SignedDuration::from_secs(10);
/// Each line of a feature's summary is the first property of one group that it has.
const SUMMARY_PROPERTIES: [&[&str]; 4] =
    [&["headline", "event", "title", "name", "note"], &["areaDesc"], &["description"], &["instruction"]];
const MAX_SUMMARY_FEATURE_COUNT: usize = 10;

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

/// Like a delivery, with a summary instead of the source of an alert or a map.
pub fn format_entry(delivery: &Delivery) -> Result<String> {
    let parse_document = |content: Vec<u8>| Document::parse(&content, &delivery.content_type).ok().flatten();
    let Some(document) = delivery.expand_payload().ok().and_then(parse_document) else {
        return format_delivery(delivery);
    };
    Ok(format!(
        "{}\n{PAYLOAD_PREFIX}{}",
        format_fields(delivery),
        escape_lines(&summarize_document(document, Timestamp::now()), PAYLOAD_PREFIX)
    ))
}

fn summarize_document(document: Document, now: Timestamp) -> String {
    let is_alert = matches!(document, Document::Alert(_));
    let features = Vec::from_iter(document.into_features().features.into_iter().map(|feature| {
        let expires = feature.property("expires").and_then(|time| time.as_str()?.parse::<Timestamp>().ok());
        (expires.filter(|&time| is_alert && time <= now), feature)
    }));
    let (expired, live): (Vec<_>, Vec<_>) = features.iter().partition(|(expired_at, _)| expired_at.is_some());
    let mut lines = Vec::new();
    // Any <info> of an alert may be the one that applies to the reader.
    for (expired_at, feature) in
        live.into_iter().chain(expired).take(if is_alert { usize::MAX } else { MAX_SUMMARY_FEATURE_COUNT })
    {
        let find_text = |names: &[&str]| names.iter().find_map(|name| feature.property(name)?.as_str());
        lines.extend(expired_at.map(|time| format!("Expired at {time:.0}:")));
        let status = find_text(&["status"]).filter(|status| is_alert && *status != "Actual");
        lines.extend(status.map(|status| format!("Not an actual alert: {status}")));
        let scope = find_text(&["scope"]).filter(|scope| is_alert && *scope != "Public");
        lines.extend(scope.map(|scope| format!("Not a public alert: {scope}")));
        lines.extend(SUMMARY_PROPERTIES.into_iter().filter_map(find_text).map(str::to_owned));
    }
    if !is_alert {
        lines.push(format!("feature count: {}; `nuhaven state --feed geojson` prints the shapes", features.len()));
    }
    lines.join("\n")
}

fn format_delivery(delivery: &Delivery) -> Result<String> {
    Ok(format_fields(delivery)
        + &format_payload(delivery.payload.as_deref(), &delivery.content_type, &delivery.attributes)?)
}

fn format_fields(delivery: &Delivery) -> String {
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
    lines.extend(
        delivery.leaves_filter.then(|| "  leaves filter: its subject has no matching entry any more".to_owned()),
    );
    lines.iter().map(|line| escape_line(line)).collect::<Vec<_>>().join("\n")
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
    fn expired_block_of_an_alert_is_marked_and_follows_the_live_ones() {
        let blocks = [("Leave now", "2027-01-01"), ("Shelter", "2027-01-03")].map(|(event, date)| {
            format!(
                "<info><category>Fire</category><event>{event}</event><urgency>Immediate</urgency>\
                 <severity>Severe</severity><certainty>Observed</certainty>\
                 <expires>{date}T00:00:00-00:00</expires></info>"
            )
        });
        let header = include_str!("../../nuhaven-formats/tests/samples/flood.cap").split("<info>").next().unwrap();
        let alert = format!("{header}{}</alert>", blocks.concat());
        let document = Document::parse(alert.as_bytes(), nuhaven_formats::CAP_MEDIA_TYPE).unwrap().unwrap();
        let summary = summarize_document(document, "2027-01-02T00:00:00Z".parse().unwrap());
        assert_eq!(summary, "Shelter\nExpired at 2027-01-01T00:00:00Z:\nLeave now");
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
