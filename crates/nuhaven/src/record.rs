//! Output of delivery and gap records.

use anyhow::Result;
use nuhaven_client::types::{Delivery, Gap, StreamLine};

use crate::output::{escape_line, escape_lines, print_json, print_text};

/// Every payload line starts with this, so that a payload cannot imitate a record's heading or fields.
const PAYLOAD_PREFIX: &str = "  | ";

pub fn print_delivery(delivery: &Delivery, json: bool) -> Result<()> {
    if json { print_json(delivery) } else { print_text(&format_delivery(delivery)?) }
}

pub fn print_gap(gap: Gap, json: bool) -> Result<()> {
    if json {
        return print_json(&StreamLine::Gap(gap));
    }
    let Gap { sender, first_seq, last_seq, .. } = gap;
    print_text(&escape_line(&format!("GAP  {sender}  seq {first_seq} to {last_seq} is no longer retained")))
}

fn format_delivery(delivery: &Delivery) -> Result<String> {
    let Delivery { delivered_at, sender, id, content_type, size, .. } = delivery;
    let mut lines = vec![format!("{delivered_at}  {id}  {sender}  {size} bytes  {content_type}")];
    lines.extend(delivery.links.iter().map(|link| format!("  link: {link}")));
    lines.extend(delivery.unverified_links.iter().map(|link| format!("  unverified link: {link}")));
    lines.extend(delivery.duplicate_of.iter().map(|original| format!("  duplicate of: {original}")));
    lines.extend(delivery.late.then(|| "  late: delivered after newer messages of this sender".to_owned()));
    let mut text = lines.iter().map(|line| escape_line(line)).collect::<Vec<_>>().join("\n");
    if delivery.payload.is_some() && *size > 0 {
        text += &match String::from_utf8(delivery.decode_payload()?) {
            Ok(payload) if !payload.contains('\0') => {
                format!("\n{PAYLOAD_PREFIX}{}", escape_lines(&payload, PAYLOAD_PREFIX))
            }
            _ => "\n  binary payload: save it with `nuhaven get ID --payload > FILE`".to_owned(),
        };
    }
    Ok(text)
}

#[cfg(test)]
mod tests {
    use super::*;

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
