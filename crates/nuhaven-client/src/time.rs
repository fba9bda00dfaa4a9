//! The times of a filter.

use jiff::{civil::date, fmt::temporal::Pieces};

/// Converts an RFC 3339 time to Unix microseconds, rounded up. A time before 1970 gives 0.
pub fn parse_unix_micros(text: &str) -> Option<u64> {
    // A `jiff::Timestamp` has at most 9 fractional digits, and its range ends before the last day of the year 9999.
    let fraction_start = text.find('.').map_or(text.len(), |index| index + 1);
    let fraction_end = fraction_start + text[fraction_start..].bytes().take_while(u8::is_ascii_digit).count();
    let (prefix, excess_digits) = text[..fraction_end].split_at(fraction_end.min(fraction_start + 9));
    let truncated_text = [prefix, &text[fraction_end..]].concat();
    let pieces = Pieces::parse(&truncated_text).ok()?;
    let local_time = pieces.date().to_datetime(pieces.time()?).duration_since(date(1970, 1, 1).into());
    let offset_nanos = i128::from(pieces.to_numeric_offset()?.seconds()) * 1_000_000_000;
    let unix_nanos =
        local_time.as_nanos() - offset_nanos + i128::from(excess_digits.bytes().any(|digit| digit != b'0'));
    Some(u128::try_from(unix_nanos).unwrap_or(0).div_ceil(1000) as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_every_year_and_precision() {
        for (text, expected) in [
            ("9999-12-31T23:59:59Z", Some(253_402_300_799_000_000)),
            ("0000-01-01T00:00:00+23:59", Some(0)),
            ("1970-01-01T01:00:01.0000010000+01:00", Some(1_000_001)),
            ("1970-01-01t00:00:01.0000010001z", Some(1_000_002)),
            ("1970-01-01T00:00:01", None),
            ("1970-01-01T00:00:01.é", None),
        ] {
            assert_eq!(parse_unix_micros(text), expected, "{text}");
        }
    }
}
