//! The HTTP API: routes, and the state that their handlers share.

mod auth;
mod deliveries;
mod messages;
mod openapi;
mod problem;
mod request;
mod roster;
mod status;

use std::sync::Arc;

pub use auth::Tokens;
use axum::Router;
use axum::extract::{Request, State};
use axum::http::{HeaderValue, Method, Uri, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use nuhaven_store::Reader;
pub use problem::ApiError;
use tokio::sync::Semaphore;

use crate::driver::Handle;
use crate::metrics::HttpMetrics;
use crate::server::{Server, Shutdown};
use crate::stream::Streams;

pub type ApiResult<T> = Result<T, ApiError>;

pub struct Api {
    pub handle: Handle,
    pub reader: Reader,
    pub streams: Streams,
    pub shutdown: Shutdown,
    pub metrics: HttpMetrics,
    tokens: Tokens,
    large_body_permits: Semaphore,
}

pub fn create_router(handle: Handle, reader: Reader, tokens: Tokens, server: &Server) -> Router {
    let api = Arc::new(Api {
        handle,
        reader,
        // The remaining connections stay available to publishers and health checks.
        streams: Streams::new(server.max_connections() / 2),
        shutdown: server.watch_shutdown(),
        metrics: HttpMetrics::new(),
        tokens,
        large_body_permits: Semaphore::new(request::MAX_LARGE_BODIES),
    });
    Router::new()
        .route("/v1/messages", post(messages::publish_message))
        .route("/v1/messages/{id}", get(messages::get_message))
        .route("/v1/messages/{id}/payload", get(messages::get_payload))
        .route("/v1/deliveries", get(deliveries::list_deliveries).post(deliveries::resume_deliveries))
        .route("/v1/checkpoint", get(deliveries::get_checkpoint))
        .route("/v1/status", get(status::get_status))
        .route("/v1/peers", get(status::list_peers))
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

/// Runs `function` off the HTTP thread.
pub async fn run_blocking<T: Send + 'static>(function: impl FnOnce() -> T + Send + 'static) -> T {
    tokio::task::spawn_blocking(function).await.expect("the blocking task neither panics nor is cancelled")
}

async fn handle_request(State(api): State<Arc<Api>>, request: Request, next: Next) -> Response {
    let mut response = match api.tokens.authorize(&request) {
        Ok(()) => next.run(request).await,
        Err(error) => error.into_response(),
    };
    let headers = response.headers_mut();
    headers.insert(header::X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
    headers.entry(header::CACHE_CONTROL).or_insert(HeaderValue::from_static("no-store"));
    api.metrics.count_response(response.status().as_u16());
    response
}
