//! The current state as an Atom feed of CAP alerts, and as GeoJSON.

use std::{collections::VecDeque, sync::Arc};

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use axum::http::{HeaderMap, Method, StatusCode, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use http_body_util::LengthLimitError;
use http_range_header::parse_range_header;
use jiff::Timestamp;
use nuhaven_client::MAX_EXPANDED_SIZE;
use nuhaven_formats::feed::{self, ATOM_MEDIA_TYPE, FeedEntry};
use nuhaven_formats::{CAP_MEDIA_TYPE, GEOJSON_MEDIA_TYPE};
use nuhaven_proto::message::Header;
use nuhaven_proto::roster::Roster;
use nuhaven_store::{Delivery, ReadError};

use super::documents::{Source, expand_prefix};
use super::request::Query;
use super::state::EntryReader;
use super::stream_parameters::FilterParameters;
use super::{Api, ApiError, ApiResult, Caller};
use crate::stream::encode::{get_content_type, get_member_name, to_timestamp};

/// One turn at the parser converts entries until it has this much output, or has expanded this much input.
const TURN_SIZE: usize = 64 << 10;
/// Of a feed whose size or ranges a client requests.
const MAX_FILE_SIZE: usize = 16 << 20;

/// Appends the text of one entry at a time, given its expanded payload if that is within the entry's budget.
type WriteEntry = fn(&FeedEntry, &mut Vec<u8>, Option<&[u8]>, Timestamp);

/// Get the current CAP alerts as an Atom feed
#[utoipa::path(get, path = "/v1/feeds/cap.atom",
    params(
        ("provisional" = Option<bool>, Query, description = "Answer even if the state is incomplete; default false"),
        ("limit" = Option<u64>, Query, description = "End after this many entries"),
        FilterParameters,
    ),
    responses(
        (status = 200, content_type = "application/atom+xml", description = "One entry for each valid alert. The token may be a Basic password"),
        (status = 429, description = "Too many open streams"),
        (status = 503, description = "The state is incomplete"),
    ),
)]
pub async fn get_alert_feed(
    State(api): State<Arc<Api>>,
    Extension(caller): Extension<Caller>,
    query: Query,
) -> ApiResult<Response> {
    let federation = const_hex::encode(api.handle.get_roster().federation.0);
    let prefix = feed::format_atom_prefix(&federation, to_timestamp(api.clock.now().unix_micros));
    let reader = EntryReader::open(api, caller, query, Some(CAP_MEDIA_TYPE)).await?;
    let write_entry = FeedEntry::write_atom_entry;
    let headers = reader.create_headers(ATOM_MEDIA_TYPE);
    Ok((headers, create_body(prefix, stream_entries(reader, write_entry), feed::ATOM_SUFFIX)).into_response())
}

/// Get the current state as GeoJSON
#[utoipa::path(get, path = "/v1/feeds/current.geojson",
    params(
        ("provisional" = Option<bool>, Query, description = "Answer even if the state is incomplete; default false"),
        ("limit" = Option<u64>, Query, description = "End after this many entries"),
        FilterParameters,
    ),
    responses(
        (status = 200, content_type = "application/geo+json", description = "A FeatureCollection with at least one feature for each entry. The token may be a Basic password"),
        (status = 429, description = "Too many open streams"),
        (status = 503, description = "The state is incomplete"),
    ),
)]
pub async fn get_map_feed(
    State(api): State<Arc<Api>>,
    Extension(caller): Extension<Caller>,
    query: Query,
    method: Method,
    request_headers: HeaderMap,
) -> ApiResult<Response> {
    let is_file_request = method == Method::HEAD || request_headers.contains_key(header::RANGE);
    let _lease = api.memory.reserve_bytes(&caller, if is_file_request { MAX_FILE_SIZE } else { 0 })?;
    let reader = EntryReader::open(api, caller, query, None).await?;
    let (headers, mut is_first) = (reader.create_headers(GEOJSON_MEDIA_TYPE), true);
    // No comma precedes the first feature.
    let features = stream_entries(reader, FeedEntry::write_features)
        .map_ok(move |text| text.slice(usize::from(std::mem::take(&mut is_first))..));
    let body = create_body(feed::GEOJSON_PREFIX.to_owned(), features, feed::GEOJSON_SUFFIX);
    if is_file_request {
        return Ok((headers, respond_with_range(body, &request_headers).await?).into_response());
    }
    Ok((headers, body).into_response())
}

/// GDAL opens a URL like a file: it asks for the size, and then for ranges. Each request produces the whole feed.
async fn respond_with_range(body: Body, request_headers: &HeaderMap) -> ApiResult<Response> {
    let content = axum::body::to_bytes(body, MAX_FILE_SIZE).await.map_err(|error| {
        let cause = error.into_inner();
        if cause.is::<LengthLimitError>() {
            let detail =
                format!("the feed exceeds max_file_size {MAX_FILE_SIZE}; add a filter, or use GET without Range");
            return ApiError::new(413, "payload_too_large", detail);
        }
        ApiError::new(503, "state_incomplete", cause)
    })?;
    let (size, tag) = (content.len() as u64, format!("\"{}\"", blake3::hash(&content)));
    let is_unchanged = request_headers.get(header::IF_RANGE).is_none_or(|value| *value == tag);
    let requested = request_headers.get(header::RANGE).filter(|_| is_unchanged).and_then(|value| value.to_str().ok());
    let ranges = requested.and_then(|text| parse_range_header(text).and_then(|ranges| ranges.validate(size)).ok());
    let headers = [(header::ETAG, tag), (header::ACCEPT_RANGES, "bytes".to_owned())];
    Ok(match ranges.as_deref() {
        Some([range]) => {
            let content_range = [(header::CONTENT_RANGE, format!("bytes {}-{}/{size}", range.start(), range.end()))];
            let part = Bytes::copy_from_slice(&content[*range.start() as usize..=*range.end() as usize]);
            (StatusCode::PARTIAL_CONTENT, headers, content_range, part).into_response()
        }
        _ => (headers, content).into_response(),
    })
}

/// An error aborts the response, so that no reader takes a part of the feed for all of it.
fn create_body(
    prefix: String,
    entries: impl futures_util::Stream<Item = Result<Bytes, ReadError>> + Send + 'static,
    suffix: &'static str,
) -> Body {
    Body::from_stream(stream::iter([Ok(prefix.into())]).chain(entries).chain(stream::iter([Ok(suffix.into())])))
}

/// Yields no empty part.
fn stream_entries(
    reader: EntryReader,
    write_entry: WriteEntry,
) -> impl futures_util::Stream<Item = Result<Bytes, ReadError>> {
    let parts = stream::try_unfold((reader, VecDeque::new()), move |(mut reader, mut deliveries)| async move {
        if deliveries.is_empty() {
            let Some(records) = reader.read_batch(Ok).await else { return Ok(None) };
            deliveries.extend(records?.into_iter().map(|(_, delivery)| delivery));
        }
        let (roster, now) = (reader.api.handle.get_roster(), to_timestamp(reader.api.clock.now().unix_micros));
        let (text, deliveries) = (reader.api.reader_parser)
            .run_exclusively(move || (convert_entries(&mut deliveries, &roster, write_entry, now), deliveries))
            .await;
        Ok(Some((text, (reader, deliveries))))
    });
    parts.try_filter(|text| std::future::ready(!text.is_empty()))
}

fn convert_entries(
    deliveries: &mut VecDeque<Delivery>,
    roster: &Roster,
    write_entry: WriteEntry,
    now: Timestamp,
) -> Bytes {
    let (mut output, mut input_size) = (Vec::new(), 0);
    while output.len().max(input_size) < TURN_SIZE
        && let Some(delivery) = deliveries.pop_front()
    {
        let (entry, Source { payload, encoding, .. }) =
            (create_entry(&delivery.header, roster), Source::from(&delivery));
        let max_size = entry.get_budget().min(MAX_EXPANDED_SIZE);
        // A malformed payload reads as empty, which is no valid document.
        let content = expand_prefix(&payload, encoding, max_size + 1).unwrap_or_default();
        input_size += if content.is_empty() { max_size } else { content.len() };
        write_entry(&entry, &mut output, (content.len() <= max_size).then_some(&content), now);
    }
    output.into()
}

fn create_entry(header: &Header, roster: &Roster) -> FeedEntry {
    let values = header.attribute_values();
    FeedEntry {
        message_id: header.origin().id.to_string(),
        sender: get_member_name(roster, header.slot().sender).into_owned(),
        subject: values.subject.unwrap_or_default().to_owned(),
        content_type: get_content_type(header.content_type()).to_owned(),
        timestamp: to_timestamp(header.timestamp_micros()),
        expires: values.expires_micros.map(to_timestamp),
        priority: values.priority,
        bbox: values.bbox,
        signed_size: header.message_size(),
    }
}
