//! Where a delivery stream starts and ends: at a cursor, near the end, or after a portable checkpoint.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use axum::body::Body;
use axum::extract::State;
use axum::http::HeaderMap;
use axum::{Extension, Json};
use nuhaven_client::types::{Checkpoint, Delivery, LogEnd};
use nuhaven_proto::types::Slot;
use nuhaven_store::{Cursor, Direction, EntryBody, Filter, ReadError, ReadOptions, Reader};

use super::body::BodyLimit;
use super::lookup::{Found, find_message};
use super::request::{PathId, Query, create_parameter_error};
use super::state::split_cursor;
use super::stream_parameters::{FilterParameters, FormatParameters};
use super::{Api, ApiError, ApiResult, Caller};
use crate::stream::alias::{find_original, list_copy_ids};
use crate::stream::{
    DeliveryStream, HttpStream, SlotRange, StabilityCache, StateFollower, StreamOptions, compact_checkpoint,
};

/// The size that a checkpoint may have on top of [`CHECKPOINT_ENTRY_SIZE`] for each incarnation that the node knows.
const BASE_CHECKPOINT_SIZE: usize = 8 << 20;
/// An entry has up to 48 bytes without whitespace.
const CHECKPOINT_ENTRY_SIZE: usize = 96;

/// Read the delivery log
///
/// Each line is a `Delivery`, or an object with the single key `gap`, `alias`, `heartbeat` or `error`.
#[utoipa::path(get, path = "/v1/deliveries",
    params(
        ("after" = Option<String>, Query, description = "Start after this cursor; default: the oldest record"),
        ("last" = Option<u64>, Query, description = "Start this many matching records before the end"),
        ("before" = Option<String>, Query, description = "End before the record with this cursor, or at `end`; without `after`, `limit` counts back from there"),
        ("state" = Option<bool>, Query, description = "Also mark each record that removes an entry of the current state from the filter, and end with `state_outdated` at any other change; default: whether `after` is from /v1/state"),
        ("Last-Event-ID" = Option<String>, Header, description = "A cursor that overrides `after` and `last`"),
        ("follow" = Option<bool>, Query, description = "Wait for new records, with heartbeats; default false"),
        FormatParameters,
        FilterParameters,
    ),
    responses(
        (status = 200, description = "Records in delivery order", content((Delivery = "application/x-ndjson"), ("text/event-stream"))),
        (status = 409, description = "The cursor is from another node or from lost history"),
        (status = 410, description = "Records after the cursor are pruned"),
        (status = 429, description = "Too many open streams"),
        (status = 503, description = "The request has `last` without `before`, and the node is recovering"),
    ),
)]
pub async fn list_deliveries(
    State(api): State<Arc<Api>>,
    Extension(caller): Extension<Caller>,
    mut query: Query,
    headers: HeaderMap,
) -> ApiResult<HttpStream> {
    let after = query.take_one::<String>("after")?;
    let before = query.take_one::<String>("before")?;
    let last = query.take_one::<u64>("last")?;
    let generation = after.as_deref().and_then(|text| split_cursor(text).1);
    let follows_state = query.take_one("state")?.unwrap_or(generation.is_some());
    let mut options = take_stream_options(&api, &mut query, &headers)?;
    query.reject_unknown()?;
    if after.is_some() && last.is_some() && before.is_none() {
        return Err(create_parameter_error("parameters after and last are mutually exclusive, unless before is set"));
    }
    if before.is_some() && options.follow {
        return Err(create_parameter_error("parameters before and follow=true are mutually exclusive"));
    }
    let page_size = (before.is_some() && after.is_none() && options.limit < u64::MAX).then_some(options.limit);
    let last = last.or(page_size).filter(|_| get_last_event_id(&headers).is_none());
    if last.is_some() && before.is_none() {
        check_end_is_present(&api)?;
    }
    let reader = &api.reader;
    let mut start = parse_start(reader, &headers, after, &mut options)?;
    let end = match before.as_deref() {
        None | Some("end") => reader.get_end_cursor(),
        Some(text) => reader.get_cursor(reader.parse_cursor(split_cursor(text).0)?.position().saturating_sub(1)),
    };
    if let Some(record_count) = last {
        let position = if options.filter.is_none() {
            find_unfiltered_page_start(
                &api,
                start.position()..end.position(),
                record_count,
                options.format.with_aliases,
            )
            .await?
        } else {
            find_page_start(&api, start..end, record_count, &options).await?
        };
        // A search ends at the oldest retained entry, so the stream must report a cursor that was pruned meanwhile.
        let is_cursor_pruned = !options.is_start_movable && start.position() < reader.get_oldest_cursor().position();
        if position > start.position() && !is_cursor_pruned {
            start = reader.get_cursor(position);
        }
    }
    if follows_state {
        let generation = api.state.check_follower(start, generation.flatten())?;
        options.state = Some(StateFollower { state: api.state.clone(), generation });
    }
    let stream = DeliveryStream::new(&api.reader, options, start..end)?;
    HttpStream::new(api, caller, stream)
}

/// Read the deliveries that cite a message
#[utoipa::path(get, path = "/v1/messages/{id}/replies",
    params(
        ("id" = String, Path),
        ("after" = Option<String>, Query, description = "Start after this cursor"),
        FormatParameters,
    ),
    responses(
        (status = 200, description = "Records in delivery order", content((Delivery = "application/x-ndjson"), ("text/event-stream"))),
        (status = 404, description = "Neither the message nor a reply is retained"),
        (status = 429, description = "Too many open streams"),
        (status = 503, description = "The message is not held while recovering"),
    ),
)]
pub async fn list_replies(
    State(api): State<Arc<Api>>,
    Extension(caller): Extension<Caller>,
    PathId(id): PathId,
    mut query: Query,
    headers: HeaderMap,
) -> ApiResult<HttpStream> {
    let after = query.take_one("after")?;
    let mut options = FormatParameters::take_from(&mut query)?.into_options(&headers);
    query.reject_unknown()?;
    let (mut start, end) = (parse_start(&api.reader, &headers, after, &mut options)?, api.reader.get_end_cursor());
    let (found, reader) = (find_message(&api, id, false).await, api.reader.clone());
    let message_id = match &found {
        Ok(Found::Delivered(_, delivery)) => delivery.header.origin().id,
        Ok(Found::Pruned(message_id)) => *message_id,
        _ => id,
    };
    let cited_ids = api.handle.read_log(move || list_copy_ids(&reader, message_id)).await?;
    let cited_entry =
        if let Ok(Found::Delivered(_, delivery)) = &found { Some(delivery.header.origin()) } else { None };
    options.filter = Some(Arc::new(Filter { cited_ids, cited_entry, ..Filter::default() }));
    match found {
        Ok(Found::Delivered(..) | Found::Pruned(_)) => {}
        Ok(Found::Unsaved(..)) => start = end,
        // The replies to a pruned message may be retained.
        Err(error) => {
            if find_page_start(&api, start..end, 1, &options).await? == end.position() {
                return Err(error);
            }
        }
    }
    let stream = DeliveryStream::new(&api.reader, options, start..end)?;
    HttpStream::new(api, caller, stream)
}

/// Read the deliveries that a checkpoint lacks
#[utoipa::path(post, path = "/v1/deliveries",
    params(
        ("accept_gap" = Option<bool>, Query, description = "Report pruned records as gap lines instead of 410"),
        ("ancestors" = Option<bool>, Query, description = "Send the marks that shrink the checkpoint, in heartbeats; default false"),
        ("follow" = Option<bool>, Query, description = "Wait for new records, with heartbeats; default false"),
        FormatParameters,
        FilterParameters,
    ),
    request_body = Checkpoint,
    responses(
        (status = 200, description = "As for GET", content((Delivery = "application/x-ndjson"), ("text/event-stream"))),
        (status = 409, description = "The checkpoint is from another federation"),
        (status = 410, description = "A record that the checkpoint lacks is pruned, or the node cannot expand an `ancestors` mark"),
        (status = 413, description = "The checkpoint exceeds 8 MiB plus 96 bytes per incarnation in the federation"),
        (status = 429, description = "Too many open streams"),
    ),
)]
pub async fn resume_deliveries(
    State(api): State<Arc<Api>>,
    Extension(caller): Extension<Caller>,
    mut query: Query,
    headers: HeaderMap,
    body: Body,
) -> ApiResult<HttpStream> {
    let accept_gap = query.take_one("accept_gap")?.unwrap_or(false);
    let with_ancestors = query.take_one("ancestors")?.unwrap_or(false);
    let options = StreamOptions { accept_gap, with_ancestors, ..take_stream_options(&api, &mut query, &headers)? };
    query.reject_unknown()?;
    let incarnation_count = api.reader.get_end_frontier().1.len();
    let limit =
        BodyLimit { name: "checkpoint", max_size: BASE_CHECKPOINT_SIZE + incarnation_count * CHECKPOINT_ENTRY_SIZE };
    let lease = api.memory.reserve_bytes(&caller, limit.estimate_size(&headers, &body))?;
    let is_recovering = api.is_recovering();
    let body = limit.read_body(&headers, body).await;
    let body = body.map_err(|error| if error.0.status == 413 { error.defer_if(is_recovering) } else { error })?;
    let handle = api.handle.clone();
    let resume = handle.read_log(move || {
        let checkpoint = parse_checkpoint(&api, &body)?;
        drop((body, lease));
        let stream = DeliveryStream::resume(&api.reader, options, &checkpoint)?;
        HttpStream::new(api, caller, stream)
    });
    resume.await
}

/// Get the checkpoint of a position in the log
#[utoipa::path(get, path = "/v1/checkpoint",
    params(
        ("last" = Option<u64>, Query, description = "Leave out this many of the newest records; default 0"),
        ("after" = Option<String>, Query, description = "Entries that are unchanged since this cursor may be left out"),
        ("provisional" = Option<bool>, Query, description = "Answer even while the node is recovering; default false"),
        ("ancestors" = Option<bool>, Query, description = "Replace entries by `ancestors` marks; default false"),
    ),
    responses(
        (status = 200, body = LogEnd, description = "A cursor and the equivalent checkpoint"),
        (status = 409, description = "The cursor is from another node or from lost history"),
        (status = 410, description = "Records after the cursor are pruned"),
        (status = 503, description = "The node is recovering, so its log may end in the past"),
    ),
)]
pub async fn get_checkpoint(State(api): State<Arc<Api>>, mut query: Query) -> ApiResult<Json<LogEnd>> {
    let record_count = query.take_one("last")?.unwrap_or(0);
    let with_ancestors = query.take_one("ancestors")?.unwrap_or(false);
    let is_provisional = query.take_one("provisional")?.unwrap_or(false);
    let after = query.take_one::<String>("after")?;
    query.reject_unknown()?;
    // `u64::MAX` names the oldest position however long the log becomes.
    if !is_provisional && record_count < u64::MAX {
        check_end_is_present(&api)?;
    }
    let after = after.map(|text| api.reader.parse_cursor(split_cursor(&text).0)).transpose()?;
    let (cursor, mut slots) = compute_frontier(&api, record_count).await?;
    if let Some(after) = after {
        retain_changed_slots(&api, after..cursor, &mut slots).await?;
    }
    let mut checkpoint = Checkpoint::default();
    checkpoint.federation = Some(const_hex::encode(api.handle.get_roster().federation.0));
    slots.iter().for_each(|slot| checkpoint.advance(slot.sender.0, slot.seq.0));
    if with_ancestors {
        let is_log_complete = record_count == 0 && !api.is_recovering();
        let is_stable = |slot| StabilityCache::request_stability(&api, slot);
        compact_checkpoint(&api.reader, &mut checkpoint, &is_stable, is_log_complete);
    }
    Ok(Json(LogEnd { cursor: cursor.to_string(), checkpoint }))
}

/// Removes the slots of incarnations that have no entry in `range`. It reads nothing if `range` has more entries than
/// there are slots, which bounds its cost by the size of the checkpoint.
async fn retain_changed_slots(api: &Api, range: Range<Cursor>, slots: &mut Vec<Slot>) -> Result<(), ReadError> {
    if range.end.position().saturating_sub(range.start.position()) <= slots.len() as u64 {
        let first_indexes = read_first_indexes(api, range).await?;
        slots.retain(|slot| first_indexes.contains_key(&slot.chain()));
    }
    Ok(())
}

/// A client that counts from the end of a recovering node's log would take old messages for the newest ones.
fn check_end_is_present(api: &Api) -> ApiResult<()> {
    if api.is_recovering() {
        return Err(ApiError::new(503, "recovering", "the node is recovering, so its log may end in the past"));
    }
    Ok(())
}

fn take_stream_options(api: &Api, query: &mut Query, headers: &HeaderMap) -> ApiResult<StreamOptions> {
    Ok(StreamOptions {
        follow: query.take_one("follow")?.unwrap_or(false),
        filter: FilterParameters::take_from(query)?.into_filter(api.is_recovering(), &api.handle.get_roster())?,
        ..FormatParameters::take_from(query)?.into_options(headers)
    })
}

/// An SSE client that has received no id may send an empty header.
fn get_last_event_id(headers: &HeaderMap) -> Option<String> {
    let value = headers.get("last-event-id").filter(|value| !value.is_empty())?;
    Some(String::from_utf8_lossy(value.as_bytes()).into())
}

fn parse_start(
    reader: &Reader,
    headers: &HeaderMap,
    after: Option<String>,
    options: &mut StreamOptions,
) -> Result<Cursor, ReadError> {
    let text = get_last_event_id(headers).or(after);
    options.is_start_movable = text.is_none();
    text.map_or_else(|| Ok(reader.get_oldest_cursor()), |text| reader.parse_cursor(split_cursor(&text).0))
}

/// Returns the position before the last `record_count` records that a stream of `range` would send, or before all of
/// them if there are fewer. That is the end of `range` if there are none.
async fn find_page_start(
    Api { handle, reader, .. }: &Api,
    mut range: Range<Cursor>,
    mut record_count: u64,
    options: &StreamOptions,
) -> Result<u64, ReadError> {
    let (filter, with_aliases) = (options.filter.clone().unwrap_or_default(), options.format.with_aliases);
    let mut start_position = range.end.position();
    while record_count > 0 && range.start.position() < range.end.position() {
        let (reader, filter) = (reader.clone(), filter.clone());
        let search_page = move || {
            let defaults = ReadOptions::default();
            let max_count = record_count.min(defaults.max_count as u64) as usize;
            let read_options = ReadOptions { max_count, with_payload: false, ..defaults };
            let page = reader.search_entries(range.clone(), &filter, Direction::Backward, read_options)?;
            for entry in &page.entries {
                if with_aliases || find_original(&reader, &entry.body)?.is_none() {
                    (start_position, record_count) = (entry.cursor.position() - 1, record_count - 1);
                }
            }
            range.end = if page.is_complete { range.start } else { page.next };
            Ok::<_, ReadError>((range, start_position, record_count))
        };
        (range, start_position, record_count) = handle.read_log(search_page).await?;
    }
    Ok(start_position)
}

/// Returns the position before the last `record_count` lines of `positions`. It reads only the index and the aliases,
/// so a damaged message in the page does not make it fail.
async fn find_unfiltered_page_start(
    Api { handle, reader, .. }: &Api,
    mut positions: Range<u64>,
    mut record_count: u64,
    with_aliases: bool,
) -> Result<u64, ReadError> {
    while record_count > 0 && !positions.is_empty() {
        let mut unread = positions.end.saturating_sub(record_count).max(positions.start)..positions.end;
        // Each position that yields no line extends the page by one more.
        (positions.end, record_count) = (unread.start, 0);
        while !unread.is_empty() && !positions.is_empty() {
            let reader = reader.clone();
            let count_omitted = move || {
                let mut step = unread.clone();
                record_count += reader.count_repeats(&mut unread)?;
                step.end = unread.start;
                while !with_aliases && !step.is_empty() {
                    for id in reader.list_alias_ids(&mut step)? {
                        let Some(delivery) = reader.read_header_by_id(id)? else { continue };
                        record_count += u64::from(find_original(&reader, &EntryBody::Delivery(delivery))?.is_some());
                    }
                }
                Ok::<_, ReadError>((unread, record_count))
            };
            (unread, record_count) = handle.read_log(count_omitted).await?;
        }
    }
    Ok(positions.end)
}

fn parse_checkpoint(api: &Api, body: &[u8]) -> ApiResult<Checkpoint> {
    let checkpoint: Checkpoint = serde_json::from_slice(body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body))
        .map_err(|error| ApiError::new(400, "invalid_body", format!("the checkpoint is invalid: {error}")))?;
    let federation = const_hex::encode(api.handle.get_roster().federation.0);
    if let Some(other) = checkpoint.federation.as_ref().filter(|other| !other.eq_ignore_ascii_case(&federation)) {
        let detail = format!("the checkpoint belongs to federation {other:?}, and this node to {federation:?}");
        return Err(ApiError::new(409, "foreign_checkpoint", detail));
    }
    Ok(checkpoint)
}

/// Returns the cursor `record_count` records before the end, and each incarnation's last slot up to that cursor.
async fn compute_frontier(api: &Api, record_count: u64) -> Result<(Cursor, Vec<Slot>), ReadError> {
    let (reader, (end, end_slots)) = (&api.reader, api.reader.get_end_frontier());
    let positions = reader.get_oldest_cursor().position()..end.position();
    let start = reader.get_cursor(find_unfiltered_page_start(api, positions, record_count, true).await?);
    if start.position() <= reader.get_oldest_cursor().position() {
        return Ok(reader.get_pruned_frontier());
    }
    let first_indexes = match read_first_indexes(api, start..end).await {
        Err(ReadError::Pruned { .. }) => return Ok(reader.get_pruned_frontier()),
        result => result?,
    };
    let rewind_slot = |slot: Slot| match first_indexes.get(&slot.chain()) {
        Some(index) => Some(slot.with_index(index.checked_sub(1)?)),
        None => Some(slot),
    };
    Ok((start, end_slots.into_iter().filter_map(rewind_slot).collect()))
}

/// Returns the lowest index of each chain that has an entry in `range`.
async fn read_first_indexes(api: &Api, mut range: Range<Cursor>) -> Result<BTreeMap<Slot, u32>, ReadError> {
    let mut first_indexes = BTreeMap::new();
    while range.start.position() < range.end.position() {
        let (reader, unread) = (api.reader.clone(), range.clone());
        let options = ReadOptions { with_payload: false, ..Default::default() };
        let read_page = move || reader.search_entries(unread, &Filter::default(), Direction::Forward, options);
        let page = api.handle.read_log(read_page).await?;
        for slots in page.entries.iter().map(|entry| SlotRange::from(&entry.body)) {
            first_indexes.entry(slots.last.chain()).or_insert(slots.first_index);
        }
        range.start = page.next;
    }
    Ok(first_indexes)
}
