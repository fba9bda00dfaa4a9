//! Queries of the current state.

use std::{convert::Infallible, sync::Arc};

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use axum::http::{HeaderMap, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use nuhaven_client::types::{self, END_CURSOR_HEADER, END_LINE_HEADER, Heartbeat, INCOMPLETE_HEADER, StreamLine};
use nuhaven_client::{IncompleteSenders, SubscriptionOptions};
use nuhaven_proto::types::MemberId;
use nuhaven_store::{Cursor, Delivery, Filter, ReadError, SelectedEntry, StateSelection};

use super::request::Query;
use super::stream_parameters::{FilterParameters, FormatParameters};
use super::{Api, ApiError, ApiResult, Caller, Lease};
use crate::incomplete_senders::MAX_NAMED_SENDERS;
use crate::server::Protection;
use crate::stream::StreamOptions;
use crate::stream::encode::{DeliveryWriter, get_member_name};

/// It follows a cursor from which a stream sends the changes of the state, and precedes the state's generation.
const STATE_CURSOR_SUFFIX: &str = "-state";
/// A response reads this many bytes of entries at a time, and at least one entry.
const BATCH_SIZE: usize = 128 << 10;

/// The entries of one response, which are read as its client accepts them.
pub struct EntryReader {
    pub api: Arc<Api>,
    caller: Caller,
    filter: Arc<Filter>,
    entries: std::vec::IntoIter<SelectedEntry>,
    cursor: Cursor,
    generation: u64,
    incomplete_senders: IncompleteSenders,
    /// The number of further entries after which the response ends.
    limit: usize,
    _leases: (Lease, Option<Lease>, Protection),
}

impl EntryReader {
    /// Takes the filters, `limit` and `provisional` from `query`, which must have no other parameters left.
    pub async fn open(api: Arc<Api>, caller: Caller, mut query: Query, default_type: Option<&str>) -> ApiResult<Self> {
        let limit = query.take_one("limit")?.unwrap_or(usize::MAX);
        let is_provisional = query.take_one("provisional")?.unwrap_or(false);
        let filter =
            FilterParameters::take_from(&mut query)?.into_filter(api.is_recovering(), &api.handle.get_roster())?;
        query.reject_unknown()?;
        let mut filter = filter.unwrap_or_default();
        if filter.content_types.is_empty() {
            Arc::make_mut(&mut filter).content_types.extend(default_type.map(str::to_owned));
        }
        let stream_lease = api.streams.acquire_lease(&caller)?;
        // The node must be current before the selection, which then has all that it had delivered.
        let (heartbeat, unix_micros) = (api.handle.get_heartbeat(), api.clock.now().unix_micros);
        let is_behind = !SubscriptionOptions::default().is_healthy(heartbeat.state, heartbeat.lag_ms);
        let (state, shared_filter) = (api.state.clone(), filter.clone());
        let StateSelection { cursor, entries, generation, incomplete_senders, partial_senders, is_stalled } =
            api.handle.read_log(move || state.select_entries(&shared_filter, unix_micros, is_behind)).await?;
        let cause = describe_incompleteness(&api, is_behind.then_some(heartbeat), &incomplete_senders)
            .or_else(|| is_stalled.then(|| "its files cannot be read or written in time".to_owned()));
        if let Some(cause) = cause.as_ref().filter(|_| !is_provisional) {
            let detail = format!(
                "the current state is incomplete, because {cause}; retry, ask another node, or pass provisional=true for \
                 the entries that this node has, which it fetches before other history"
            );
            return Err(ApiError::new(503, "state_incomplete", detail));
        }
        let memory_lease = api.memory.reserve_bytes(&caller, size_of::<SelectedEntry>() * entries.capacity())?;
        let _leases = (stream_lease, memory_lease, caller.connection.protect());
        let roster = api.handle.get_roster();
        let names = partial_senders.iter().map(|&sender| get_member_name(&roster, sender).into_owned()).collect();
        Ok(Self {
            api,
            caller,
            filter,
            entries: entries.into_iter(),
            cursor,
            generation,
            incomplete_senders: IncompleteSenders { names, has_others: cause.is_some() },
            limit,
            _leases,
        })
    }

    pub fn create_headers(&self, content_type: &'static str) -> impl axum::response::IntoResponseParts + use<> {
        let headers = [
            (header::CONTENT_TYPE.as_str(), content_type.to_owned()),
            (END_CURSOR_HEADER, format!("{}{STATE_CURSOR_SUFFIX}{:x}", self.cursor, self.generation)),
        ];
        (headers, self.incomplete_senders.to_header_value().map(|value| [(INCOMPLETE_HEADER, value)]))
    }

    /// Returns the result of `convert` for the next entries, or `None` after the last.
    pub async fn read_batch<T: Send + 'static>(
        &mut self,
        convert: impl FnOnce(Vec<(Cursor, Delivery)>) -> Result<T, ReadError> + Send + 'static,
    ) -> Option<Result<T, ReadError>> {
        let (mut entries, mut size) = (Vec::new(), 0);
        while size < BATCH_SIZE
            && entries.len() < self.limit
            && let Some(entry) = self.entries.next()
        {
            size += entry.get_size();
            entries.push(entry);
        }
        if entries.is_empty() {
            return None;
        }
        self.caller.connection.wait_until_writable().await;
        let (state, filter) = (self.api.state.clone(), self.filter.clone());
        let read_records = move || {
            let records = state.read_entries(&entries, &filter)?;
            Ok((records.len(), convert(records)?))
        };
        let result = self.api.handle.read_log(read_records).await;
        self.limit = result.as_ref().map_or(0, |(record_count, _)| self.limit - record_count);
        Some(result.map(|(_, converted)| converted))
    }
}

/// Returns the log's cursor in `text`. For one of a state query, it also returns the generation, which release 0.9.0 omits.
pub fn split_cursor(text: &str) -> (&str, Option<Option<u64>>) {
    let Some((cursor, digits)) = text.split_once(STATE_CURSOR_SUFFIX) else { return (text, None) };
    match u64::from_str_radix(digits, 16) {
        Err(_) if !digits.is_empty() => (text, None),
        generation => (cursor, Some(generation.ok())),
    }
}

/// `heartbeat` is present if the node is behind.
fn describe_incompleteness(api: &Api, heartbeat: Option<Heartbeat>, senders: &[MemberId]) -> Option<String> {
    if let Some(Heartbeat { state, lag_ms }) = heartbeat {
        return Some(format!("the node is in state {} with a lag of {lag_ms} ms", state.as_str()));
    }
    let roster = api.handle.get_roster();
    let names = Vec::from_iter(senders.iter().take(MAX_NAMED_SENDERS).map(|&sender| get_member_name(&roster, sender)));
    let count = senders.len();
    (count > 0).then(|| {
        format!("the node is fetching pruned entries or old rosters for {count} senders, such as {}", names.join(", "))
    })
}

/// Read the current state
///
/// Each line is the latest `Delivery` of a sender and subject, unless that is cancelled or expired. A last line with the key `error` reports a failure.
#[utoipa::path(get, path = "/v1/state",
    params(
        ("provisional" = Option<bool>, Query, description = "Answer even if the state is incomplete, with the header `Nuhaven-Incomplete`; default false"),
        ("limit" = Option<u64>, Query, description = "End after this many entries"),
        ("payload" = Option<bool>, Query, description = "Include payloads; default true"),
        ("header" = Option<bool>, Query, description = "Include signed headers; default false"),
        FilterParameters,
    ),
    responses(
        (status = 200, description = "The entries at the cursor in `Nuhaven-End-Cursor`, by sender and in its order. `Nuhaven-Incomplete` names the senders whose entries may be absent or outdated", content((types::Delivery = "application/x-ndjson"))),
        (status = 429, description = "Too many open streams"),
        (status = 503, description = "The state is incomplete"),
    ),
)]
pub async fn list_entries(
    State(api): State<Arc<Api>>,
    Extension(caller): Extension<Caller>,
    mut query: Query,
    headers: HeaderMap,
) -> ApiResult<Response> {
    let (with_payload, with_header) =
        (query.take_one("payload")?.unwrap_or(true), query.take_one("header")?.unwrap_or(false));
    let StreamOptions { format, media_type, with_end_line, .. } =
        FormatParameters::default().into_options(&headers).without_events();
    let reader = EntryReader::open(api, caller, query, None).await?;
    let headers = (reader.create_headers(media_type), with_end_line.then_some([(END_LINE_HEADER, "true")]));
    let lines = stream::unfold(reader, move |mut reader| async move {
        let roster = reader.api.handle.get_roster();
        let encode_records = move |records: Vec<(Cursor, Delivery)>| {
            let (mut output, mut writer) = (Vec::with_capacity(2 * BATCH_SIZE), DeliveryWriter::default());
            for (cursor, mut delivery) in records {
                delivery.payload.take_if(|_| !with_payload);
                writer.write_delivery(&mut output, cursor, &delivery, &roster, with_header, |cited| Ok(cited.id))?;
                output.push(b'\n');
            }
            Ok(Bytes::from(output))
        };
        let lines = reader.read_batch(encode_records).await?;
        let encode_error = |error| format.encode_line(reader.cursor, &StreamLine::Error(*ApiError::from(error).0));
        Some((lines.unwrap_or_else(encode_error), reader))
    });
    let end_line = stream::iter(with_end_line.then_some(Bytes::from_static(b"\n")));
    Ok((headers, Body::from_stream(lines.chain(end_line).map(Ok::<_, Infallible>))).into_response())
}
