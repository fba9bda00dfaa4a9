//! Validation of request headers, and content negotiation.

use std::sync::LazyLock;

use axum::extract::Request;
use axum::http::{HeaderMap, Version, header};
use mediatype::{MediaType, MediaTypeList, Name, ReadParams};
use nuhaven_client::types::END_LINE_MEDIA_TYPE;

use super::{ApiError, ApiResult};

pub const SSE_MEDIA_TYPE: &str = "text/event-stream";
const JSON_LINES_MEDIA_TYPE: &str = "application/x-ndjson";
/// A proxy and the node could each use another of several values.
const SINGLETON_HEADERS: [&str; 5] = ["host", "authorization", "content-type", "idempotency-key", "last-event-id"];

pub fn check_headers(request: &Request) -> ApiResult<()> {
    let headers = request.headers();
    for name in SINGLETON_HEADERS {
        let count = headers.get_all(name).iter().count();
        if count > 1 {
            return Err(create_header_error(format!("header {name} occurs {count} times; the limit is 1")));
        }
    }
    // RFC 9112, section 3.2.
    if request.version() == Version::HTTP_11 && !headers.contains_key(header::HOST) {
        return Err(create_header_error("an HTTP/1.1 request needs a Host header"));
    }
    Ok(())
}

pub fn create_header_error(detail: impl ToString) -> ApiError {
    ApiError::new(400, "invalid_header", detail)
}

/// Returns the type with the highest weight in `Accept` (RFC 9110, section 12.5.1). Wildcards select only JSON Lines,
/// which is also the result if no type is acceptable.
pub fn select_stream_type(headers: &HeaderMap) -> &'static str {
    static END_LINE_TYPE: LazyLock<MediaType> =
        LazyLock::new(|| MediaType::parse(END_LINE_MEDIA_TYPE).expect("the constant is a media type"));
    let lists = headers.get_all(header::ACCEPT).iter().filter_map(|value| value.to_str().ok());
    let ranges: Vec<_> = lists.flat_map(MediaTypeList::new).flatten().collect();
    let find_weight = |essence: &str, with_end_line: bool| {
        let has_end_line =
            |range: &MediaType| END_LINE_TYPE.params().all(|(name, value)| range.get_param(name) == Some(value));
        let range = ranges.iter().find(|range| {
            range.essence().to_string().eq_ignore_ascii_case(essence) && has_end_line(range) == with_end_line
        })?;
        range.get_param(Name::new_unchecked("q")).map_or(Some(1.0), |weight| weight.as_str().parse::<f32>().ok())
    };
    let default_weight =
        [JSON_LINES_MEDIA_TYPE, "application/*", "*/*"].into_iter().find_map(|essence| find_weight(essence, false));
    // The last of equal weights is selected.
    let offers = [
        (JSON_LINES_MEDIA_TYPE, default_weight),
        (END_LINE_MEDIA_TYPE, find_weight(JSON_LINES_MEDIA_TYPE, true)),
        (SSE_MEDIA_TYPE, find_weight(SSE_MEDIA_TYPE, false)),
    ];
    let acceptable =
        offers.into_iter().filter_map(|(name, weight)| Some((name, weight.filter(|weight| *weight > 0.0)?)));
    acceptable.max_by(|first, second| first.1.total_cmp(&second.1)).map_or(JSON_LINES_MEDIA_TYPE, |(name, _)| name)
}
