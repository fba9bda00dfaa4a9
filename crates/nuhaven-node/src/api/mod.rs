//! The HTTP API: routes, and the state that their handlers share.

mod attribute_parameters;
mod auth;
mod batches;
mod body;
mod deliveries;
mod derivation;
mod documents;
mod feeds;
mod headers;
mod lookup;
mod messages;
mod openapi;
mod outbox;
mod peers;
mod pool;
mod problem;
mod publish;
mod receipts;
mod request;
mod roster;
mod senders;
mod state;
mod status;
mod stream_parameters;

use std::{sync::Arc, time::Duration};

pub use auth::{Caller, Tokens};
use axum::Router;
use axum::body::{Body, HttpBody};
use axum::extract::{Request, State};
use axum::http::{HeaderValue, Method, StatusCode, Uri, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use bytes::Bytes;
use documents::Parser;
pub use documents::expand_prefix;
use nuhaven_proto::types::MemberId;
use nuhaven_store::{CurrentState, Reader};
use pool::MemoryPool;
pub use pool::{Lease, MAX_UNLEASED_SIZE, Pool};
pub use problem::ApiError;

use crate::alerts::Alerts;
use crate::disk_space::DiskMonitor;
use crate::driver::{Clock, Handle};
use crate::metrics::HttpMetrics;
use crate::server::{Connection, Server, ServerControl, Shutdown};
use crate::stream::Streams;

const DURABILITY_POLL_INTERVAL: Duration = Duration::from_millis(2);

pub type ApiResult<T> = Result<T, ApiError>;

pub struct Api {
    pub member_id: MemberId,
    pub handle: Handle,
    pub reader: Reader,
    state: CurrentState,
    alerts: Alerts,
    clock: Clock,
    pub streams: Streams,
    pub shutdown: Shutdown,
    pub metrics: HttpMetrics,
    pub memory: MemoryPool,
    /// Separate from `memory`, so that no reader can delay a revocation.
    roster_memory: MemoryPool,
    reader_parser: Parser,
    /// Separate from `reader_parser`, so that no reader can delay an alert.
    publisher_parser: Parser,
    tokens: Arc<Tokens>,
    pub server: Arc<ServerControl>,
    pub disk: Arc<DiskMonitor>,
}

impl Api {
    fn is_recovering(&self) -> bool {
        self.handle.is_recovering()
    }
}

pub fn create_router(
    member_id: MemberId,
    handle: Handle,
    (reader, state, alerts): (Reader, CurrentState, Alerts),
    clock: Clock,
    tokens: Arc<Tokens>,
    disk: Arc<DiskMonitor>,
    server: &Server,
) -> Router {
    let api = Arc::new(Api {
        member_id,
        handle,
        reader,
        state,
        alerts,
        clock,
        // The remaining connections stay available to publishers and health checks.
        streams: Streams::new(server.max_connections() / 2),
        shutdown: server.watch_shutdown(),
        metrics: HttpMetrics::new(),
        tokens,
        server: server.control().clone(),
        disk,
        memory: MemoryPool::new(),
        roster_memory: MemoryPool::new(),
        reader_parser: Parser::new(),
        publisher_parser: Parser::new(),
    });
    Router::new()
        .route("/v1/messages", post(publish::publish_message))
        .route("/v1/batches", post(batches::publish_batch))
        .route("/v1/messages/{id}", get(messages::get_message))
        .route("/v1/messages/{id}/payload", get(messages::get_payload))
        .route("/v1/messages/{id}/features", get(documents::get_features))
        .route("/v1/messages/{id}/replies", get(deliveries::list_replies))
        .route("/v1/messages/{id}/receipts", get(receipts::get_receipts))
        .route("/v1/outbox", get(outbox::list_outbox))
        .route("/v1/outbox/{id}", get(outbox::get_outbox_entry).delete(outbox::delete_outbox_entry))
        .route("/v1/token", get(auth::get_token))
        .route("/v1/deliveries", get(deliveries::list_deliveries).post(deliveries::resume_deliveries))
        .route("/v1/state", get(state::list_entries))
        .route("/v1/feeds/cap.atom", get(feeds::get_alert_feed))
        .route("/v1/feeds/current.geojson", get(feeds::get_map_feed))
        .route("/v1/checkpoint", get(deliveries::get_checkpoint))
        .route("/v1/status", get(status::get_status))
        .route("/v1/peers", get(peers::list_peers))
        .route("/v1/senders", get(senders::list_senders))
        .route("/v1/evidence", get(status::list_evidence))
        .route("/v1/roster", get(roster::get_roster).put(roster::apply_roster))
        .route("/v1/roster/file", get(roster::get_roster_file))
        .route("/livez", get(status::check_liveness))
        .route("/readyz", get(status::check_readiness))
        .route("/metrics", get(status::get_metrics))
        .route("/openapi.json", get(openapi::get_document))
        .with_state(api.clone())
        .merge(crate::console::create_router())
        .fallback(async |uri: Uri| {
            ApiError::new(404, "unknown_route", format!("path {:?} does not exist; see /openapi.json", uri.path()))
        })
        .method_not_allowed_fallback(async |method: Method| {
            ApiError::new(405, "method_not_allowed", format!("method {method} is not allowed; see the Allow header"))
        })
        .layer(middleware::from_fn_with_state(api, handle_request))
}

/// Runs `function` off the HTTP thread. File operations go through a pool of [`Handle`], such as [`Handle::read_log`].
pub async fn run_blocking<T: Send + 'static>(function: impl FnOnce() -> T + Send + 'static) -> T {
    tokio::task::spawn_blocking(function).await.expect("the blocking task neither panics nor is cancelled")
}

pub fn check_storage(handle: &Handle) -> ApiResult<()> {
    handle.get_storage_error().map(ApiError::from_storage_error).map_or(Ok(()), Err)
}

pub async fn wait_until_durable(handle: &Handle, batch: u64) -> ApiResult<()> {
    while handle.call(|event_loop| event_loop.engine().durable_batch()).await? < batch {
        check_storage(handle)?;
        tokio::time::sleep(DURABILITY_POLL_INTERVAL).await;
    }
    Ok(())
}

async fn handle_request(State(api): State<Arc<Api>>, request: Request, next: Next) -> Response {
    let accepts_password = auth::accepts_password(&request);
    let mut response = run_authorized(&api, request, next).await.into_response();
    let is_unauthorized = response.status() == StatusCode::UNAUTHORIZED;
    let headers = response.headers_mut();
    if accepts_password && is_unauthorized {
        headers.append(header::WWW_AUTHENTICATE, HeaderValue::from_static(r#"Basic realm="nuhaven""#));
    }
    headers.insert(header::X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
    headers.entry(header::CACHE_CONTROL).or_insert(HeaderValue::from_static("no-store"));
    api.metrics.count_response(response.status().as_u16());
    response
}

async fn run_authorized(api: &Api, mut request: Request, next: Next) -> ApiResult<Response> {
    headers::check_headers(&request)?;
    if !request.uri().path().starts_with("/v1") {
        return Ok(next.run(request).await);
    }
    let token = api.tokens.authenticate(&request)?;
    let connection: Arc<Connection> = request.extensions_mut().remove().expect("the server adds the connection");
    connection.record_authenticated_request(token.index);
    token.check_scope(request.method(), request.uri().path())?;
    let (caller, is_read) = (Caller { token, connection }, request.method() == Method::GET);
    request.extensions_mut().insert(caller.clone());
    let response = next.run(request).await;
    let body_size = response.body().size_hint().exact().unwrap_or(0) as usize;
    if !is_read || body_size <= MAX_UNLEASED_SIZE {
        return Ok(response);
    }
    // A client that does not read keeps the body in memory.
    let lease = api.memory.reserve_bytes(&caller, body_size)?;
    let (parts, body) = response.into_parts();
    let bytes = axum::body::to_bytes(body, body_size).await.expect("a body with an exact size is in memory");
    Ok(Response::from_parts(parts, Body::from(Bytes::from_owner(LeasedBytes { bytes, _lease: lease }))))
}

struct LeasedBytes {
    bytes: Bytes,
    _lease: Option<Lease>,
}

impl AsRef<[u8]> for LeasedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}
