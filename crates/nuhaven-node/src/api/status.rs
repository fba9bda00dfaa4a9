//! Status, evidence, health checks and metrics.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use nuhaven_client::SubscriptionOptions;
use nuhaven_client::types::{
    Buffers, Evidence, EvidenceList, NodeMode, NodeState, SampleStatus, SignedHeader, Status, StorageStatus,
};
use nuhaven_proto::engine::Mode;
use nuhaven_proto::message::Header;

use super::request::NoQuery;
use super::{Api, ApiError, ApiResult};
use crate::driver::{STALL_TIMEOUT, Snapshot};
use crate::metrics;
use crate::stream::encode::{get_member_name, to_timestamp};

/// Get the node's state, lag and buffers
#[utoipa::path(get, path = "/v1/status", responses((status = 200, body = Status, description = "The status")))]
pub async fn get_status(State(api): State<Arc<Api>>, _: NoQuery) -> ApiResult<Json<Status>> {
    Ok(Json(describe_status(&api, &api.handle.get_snapshot().await?)))
}

/// List proofs of equivocation
#[utoipa::path(get, path = "/v1/evidence", responses((status = 200, body = EvidenceList, description = "The proofs")))]
pub async fn list_evidence(State(api): State<Arc<Api>>, _: NoQuery) -> ApiResult<Json<EvidenceList>> {
    let proofs = api.handle.call(|event_loop| event_loop.engine().list_evidence()).await?;
    let roster = api.handle.get_roster();
    let evidence = proofs.iter().map(|proof| Evidence {
        sender: get_member_name(&roster, proof.first.slot().sender).into_owned(),
        sender_id: proof.first.slot().sender.0,
        seq: proof.first.slot().seq.0,
        first: describe_header(&proof.first),
        second: describe_header(&proof.second),
    });
    Ok(Json(EvidenceList { evidence: evidence.collect() }))
}

/// Check that the engine thread responds
#[utoipa::path(get, path = "/livez",
    responses(
        (status = 200, body = String, description = "The node is running"),
        (status = 503, description = "`code` is `engine_stalled`"),
    ),
)]
pub async fn check_liveness(State(api): State<Arc<Api>>) -> ApiResult<&'static str> {
    let response = tokio::time::timeout(STALL_TIMEOUT, api.handle.call(|_| "ok\n")).await.map_err(|_| {
        let detail = format!("the engine thread did not respond within {} s", STALL_TIMEOUT.as_secs());
        ApiError::new(503, "engine_stalled", detail)
    })?;
    Ok(response?)
}

/// Check that the node is in state `ready` with a lag of at most 5 s, and fetches no entries of the current state
#[utoipa::path(get, path = "/readyz",
    responses(
        (status = 200, body = String, description = "The node is ready"),
        (status = 503, description = "`code` is `recovering`, `cut_off`, `lagging`, `state_incomplete` or `storage_failed`"),
    ),
)]
pub async fn check_readiness(State(api): State<Arc<Api>>) -> ApiResult<&'static str> {
    let snapshot = api.handle.get_snapshot().await?;
    let Status { lag_ms, backlog_messages, sample, storage, problems, .. } = describe_status(&api, &snapshot);
    let state = snapshot.heartbeat.state;
    if let Some(error) = storage.error {
        return Err(ApiError::from_storage_error(&error));
    }
    // A load balancer and a subscriber then agree on which nodes to use.
    if SubscriptionOptions::default().is_healthy(state, lag_ms) {
        let current_state = api.state.clone();
        if api.reader.lacks_history() && api.handle.read_log(move || current_state.is_fetching()).await {
            return Err(ApiError::new(
                503,
                "state_incomplete",
                "the node has yet to fetch entries of the current state",
            ));
        }
        return Ok("ready\n");
    }
    let code = if state == NodeState::Ready { "lagging" } else { state.as_str() };
    let (state, SampleStatus { size, responsive, required, .. }) = (state.as_str(), sample);
    let detail = format!(
        "the node is in state {state} with a lag of {lag_ms} ms: {responsive} of {size} sample members respond \
         ({required} required), and the backlog is {backlog_messages} messages"
    );
    // This route needs no token, and a problem's `detail` can contain a member's name and address.
    let kinds = problems.into_iter().map(|problem| format!("problem {}", problem.kind));
    let details: Vec<_> = [detail].into_iter().chain(kinds).collect();
    Err(ApiError::new(503, code, details.join("; ")))
}

/// Get Prometheus metrics
#[utoipa::path(get, path = "/metrics", responses((status = 200, body = String, description = "OpenMetrics text")))]
pub async fn get_metrics(State(api): State<Arc<Api>>) -> ApiResult<impl IntoResponse> {
    let snapshot = api.handle.get_snapshot().await?;
    let text = metrics::encode_metrics(&api, &snapshot, &describe_status(&api, &snapshot));
    Ok(([(header::CONTENT_TYPE, metrics::CONTENT_TYPE)], text))
}

fn describe_status(api: &Api, snapshot: &Snapshot) -> Status {
    let (roster, engine) = (api.handle.get_roster(), &snapshot.engine);
    let thresholds = roster.thresholds;
    Status {
        name: get_member_name(&roster, snapshot.member_id).into_owned(),
        member_id: snapshot.member_id.0,
        federation: const_hex::encode(roster.federation.0),
        version: env!("CARGO_PKG_VERSION").to_owned(),
        state: match snapshot.heartbeat.state {
            // An operator who replaces disks in turn must not go on while this node lacks the pruned entries.
            NodeState::Ready if engine.is_fetching_state && api.reader.lacks_history() => NodeState::Recovering,
            state => state,
        },
        mode: match engine.mode {
            _ if snapshot.heartbeat.state == NodeState::CutOff => NodeMode::Disconnected,
            _ if snapshot.heartbeat.state == NodeState::Recovering => NodeMode::Recovering,
            Mode::Recovering => NodeMode::Recovering,
            Mode::Voting => NodeMode::Voting,
            Mode::Following => NodeMode::Following,
            Mode::Observing => NodeMode::Observing,
            Mode::Disconnected => NodeMode::Disconnected,
        },
        problems: snapshot.problems.clone(),
        is_throttled: engine.is_throttled,
        lag_ms: snapshot.heartbeat.lag_ms,
        backlog_messages: engine.backlog_messages,
        uptime_seconds: snapshot.uptime.as_secs(),
        roster_version: roster.version,
        member_count: roster.active_ids().count(),
        evidence_count: snapshot.evidence_count,
        sample: SampleStatus {
            size: engine.sample_size,
            responsive: engine.responsive_sample_size,
            required: thresholds.get_quorum_size(),
            subscribers: engine.subscriber_count,
        },
        buffers: Buffers {
            outbox_messages: engine.outbox_messages,
            outbox_bytes: engine.outbox_bytes,
            tracked_messages: engine.tracked_messages,
            cache_bytes: engine.cache_bytes,
        },
        storage: StorageStatus {
            disk_bytes: api.reader.get_statistics().disk_bytes,
            oldest_cursor: api.reader.get_oldest_cursor().to_string(),
            end_cursor: api.reader.get_end_cursor().to_string(),
            error: api.handle.get_storage_error().map(str::to_owned),
        },
    }
}

fn describe_header(header: &Header) -> SignedHeader {
    let signature = header.signature();
    SignedHeader {
        id: header.id().to_string(),
        timestamp: to_timestamp(header.timestamp_micros()).to_string(),
        signature: const_hex::encode(signature),
        header: const_hex::encode(&header.bytes()[signature.len()..]),
    }
}
