//! Where a delivery stream starts: after a cursor, near the end, or after a portable checkpoint.

use std::{collections::BTreeMap, sync::Arc};

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use axum::http::{HeaderMap, header};
use nuhaven_client::types::{Checkpoint, Delivery, LogEnd};
use nuhaven_proto::types::{MemberId, Seq, Slot};
use nuhaven_store::{Cursor, ReadError, ReadOptions, Reader};

use super::request::{Query, create_parameter_error, read_body};
use super::{Api, ApiError, ApiResult, run_blocking};
use crate::stream::{DeliveryStream, Format, SlotRange, StreamOptions};

/// About 180,000 incarnations.
const MAX_CHECKPOINT_SIZE: usize = 8 << 20;

/// Read the delivery log
///
/// Each line is a `Delivery`, or an object with the single key `gap`, `heartbeat` or `error`.
#[utoipa::path(get, path = "/v1/deliveries",
    params(
        ("after" = Option<String>, Query, description = "Start after this cursor; default: the oldest record"),
        ("last" = Option<u64>, Query, description = "Start this many records before the end"),
        ("Last-Event-ID" = Option<String>, Header, description = "A cursor that overrides `after` and `last`"),
        StreamParameters,
    ),
    responses(
        (status = 200, description = "Records in delivery order", content((Delivery = "application/x-ndjson"), ("text/event-stream"))),
        (status = 409, description = "The cursor is from another node or from lost history"),
        (status = 410, description = "Records after the cursor are pruned"),
        (status = 429, description = "Too many open streams"),
    ),
)]
pub async fn list_deliveries(
    State(api): State<Arc<Api>>,
    mut query: Query,
    headers: HeaderMap,
) -> ApiResult<DeliveryStream> {
    let after = query.take_one::<String>("after")?;
    let last = query.take_one::<u64>("last")?;
    let options = StreamParameters::take_from(&mut query)?.into_options(&headers);
    query.reject_unknown()?;
    if after.is_some() && last.is_some() {
        return Err(create_parameter_error("parameters after and last are mutually exclusive"));
    }
    let last_event_id = headers.get("last-event-id").map(|value| String::from_utf8_lossy(value.as_bytes()).into());
    let start = match last_event_id.or(after) {
        Some(text) => api.reader.parse_cursor(&text)?,
        None => get_cursor_before_end(&api.reader, last.unwrap_or(u64::MAX)),
    };
    DeliveryStream::new(api, options, start)
}

/// Read the deliveries that a checkpoint lacks
#[utoipa::path(post, path = "/v1/deliveries",
    params(
        ("accept_gap" = Option<bool>, Query, description = "Report pruned records as gap lines instead of 410"),
        StreamParameters,
    ),
    request_body = Checkpoint,
    responses(
        (status = 200, description = "As for GET", content((Delivery = "application/x-ndjson"), ("text/event-stream"))),
        (status = 409, description = "The checkpoint is from another federation"),
        (status = 410, description = "A record that the checkpoint lacks is pruned"),
        (status = 413, description = "The checkpoint exceeds 8 MiB"),
        (status = 429, description = "Too many open streams"),
    ),
)]
pub async fn resume_deliveries(
    State(api): State<Arc<Api>>,
    mut query: Query,
    headers: HeaderMap,
    body: Body,
) -> ApiResult<DeliveryStream> {
    let accept_gap = query.take_one("accept_gap")?.unwrap_or(false);
    let options = StreamParameters::take_from(&mut query)?.into_options(&headers);
    query.reject_unknown()?;
    let _permit = api.large_body_permits.acquire().await;
    let body = read_body(body, "checkpoint", MAX_CHECKPOINT_SIZE).await?;
    let shared_api = api.clone();
    run_blocking(move || resume_stream(shared_api, options, &body, accept_gap)).await
}

/// Get the checkpoint of a position in the log
#[utoipa::path(get, path = "/v1/checkpoint",
    params(("last" = Option<u64>, Query, description = "Leave out this many of the newest records; default 0")),
    responses((status = 200, body = LogEnd, description = "A cursor and the equivalent checkpoint")),
)]
pub async fn get_checkpoint(State(api): State<Arc<Api>>, mut query: Query) -> ApiResult<Json<LogEnd>> {
    let record_count = query.take_one("last")?.unwrap_or(0);
    query.reject_unknown()?;
    run_blocking(move || {
        let (cursor, slots) = compute_frontier(&api.reader, record_count)?;
        let mut checkpoint = Checkpoint::default();
        checkpoint.federation = Some(const_hex::encode(api.handle.get_roster().federation.0));
        slots.iter().for_each(|slot| checkpoint.advance(slot.sender.0, slot.seq.0));
        Ok(Json(LogEnd { cursor: cursor.to_string(), checkpoint }))
    })
    .await
}

#[derive(utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
struct StreamParameters {
    /// End after this many deliveries and gaps
    limit: Option<u64>,
    /// Wait for new records, with heartbeats; default false
    follow: Option<bool>,
    /// Include payloads; default true
    payload: Option<bool>,
    /// Include signed headers; default false
    header: Option<bool>,
}

impl StreamParameters {
    fn take_from(query: &mut Query) -> ApiResult<Self> {
        Ok(Self {
            limit: query.take_one("limit")?,
            follow: query.take_one("follow")?,
            payload: query.take_one("payload")?,
            header: query.take_one("header")?,
        })
    }

    fn into_options(self, headers: &HeaderMap) -> StreamOptions {
        let mut accepted = headers.get_all(header::ACCEPT).iter().filter_map(|value| value.to_str().ok());
        let is_sse = accepted.any(|value| value.to_ascii_lowercase().contains("text/event-stream"));
        StreamOptions {
            format: Format {
                is_sse,
                with_payload: self.payload.unwrap_or(true),
                with_header: self.header.unwrap_or(false),
            },
            limit: self.limit.unwrap_or(u64::MAX),
            follow: self.follow.unwrap_or(false),
        }
    }
}

fn resume_stream(api: Arc<Api>, options: StreamOptions, body: &[u8], accept_gap: bool) -> ApiResult<DeliveryStream> {
    let checkpoint: Checkpoint = serde_json::from_slice(body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body))
        .map_err(|error| ApiError::new(400, "invalid_body", format!("the checkpoint is invalid: {error}")))?;
    let federation = const_hex::encode(api.handle.get_roster().federation.0);
    if let Some(other) = checkpoint.federation.as_ref().filter(|other| !other.eq_ignore_ascii_case(&federation)) {
        let detail = format!("the checkpoint belongs to federation {other:?}, and this node to {federation:?}");
        return Err(ApiError::new(409, "foreign_checkpoint", detail));
    }
    let slots = checkpoint.entries().map(|seen| Slot { sender: MemberId(seen.sender_id), seq: Seq(seen.seq) });
    let (start, pruned) = match api.reader.find_resume_cursor(&slots.collect::<Vec<_>>()) {
        Err(ReadError::Pruned { .. }) if accept_gap => api.reader.get_pruned_frontier(),
        result => (result?, Vec::new()),
    };
    let gaps = pruned.into_iter().map(|last| SlotRange { first_index: 0, last });
    Ok(DeliveryStream::new(api, options, start)?.with_checkpoint(checkpoint, gaps))
}

/// Returns the cursor `record_count` records before the end, and each incarnation's last slot up to that cursor.
fn compute_frontier(reader: &Reader, record_count: u64) -> Result<(Cursor, Vec<Slot>), ReadError> {
    let start = get_cursor_before_end(reader, record_count);
    let (end, end_slots) = reader.get_end_frontier();
    if start.position() <= reader.get_oldest_cursor().position() {
        return Ok(reader.get_pruned_frontier());
    }
    let mut next_indexes: BTreeMap<_, _> = end_slots.iter().map(|slot| (slot.chain(), slot.index() + 1)).collect();
    let mut cursor = start;
    while cursor.position() < end.position() {
        for entry in reader.read_entries(cursor, ReadOptions { with_payload: false, ..Default::default() })? {
            let range = SlotRange::from(&entry.body);
            next_indexes.entry(range.last.chain()).and_modify(|index| *index = range.first_index.min(*index));
            cursor = entry.cursor;
        }
    }
    let slots = next_indexes.into_iter().filter_map(|(chain, index)| Some(chain.with_index(index.checked_sub(1)?)));
    Ok((start, slots.collect()))
}

/// Returns the oldest cursor if fewer than `record_count` records are retained.
fn get_cursor_before_end(reader: &Reader, record_count: u64) -> Cursor {
    reader.get_cursor(reader.get_end_cursor().position().saturating_sub(record_count))
}
