//! The OpenAPI document.

use std::sync::LazyLock;

use axum::http::header;
use axum::response::IntoResponse;
use nuhaven_client::types::{Alias, Gap, Heartbeat, Problem, Progress};
use utoipa::OpenApi;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityRequirement, SecurityScheme};
use utoipa::openapi::{Content, Ref, RefOr, Response, path::Operation};

use super::{auth, deliveries, documents, feeds, messages, outbox, publish, roster, senders, state, status};

#[derive(OpenApi)]
#[openapi(
    info(title = "Nuhaven", description = "Byzantine-tolerant, causally ordered broadcast."),
    paths(
        publish::publish_message,
        super::batches::publish_batch,
        messages::get_message,
        messages::get_payload,
        documents::get_features,
        deliveries::list_replies,
        super::receipts::get_receipts,
        outbox::list_outbox,
        outbox::get_outbox_entry,
        outbox::delete_outbox_entry,
        auth::get_token,
        deliveries::list_deliveries,
        deliveries::resume_deliveries,
        deliveries::get_checkpoint,
        state::list_entries,
        feeds::get_alert_feed,
        feeds::get_map_feed,
        status::get_status,
        super::peers::list_peers,
        senders::list_senders,
        status::list_evidence,
        roster::get_roster,
        roster::apply_roster,
        roster::get_roster_file,
        status::check_liveness,
        status::check_readiness,
        status::get_metrics,
        get_document,
    ),
    components(schemas(Alias, Gap, Heartbeat, Problem, Progress))
)]
struct Document;

/// Get this document
#[utoipa::path(get, path = "/openapi.json", responses((status = 200, description = "OpenAPI 3.1")))]
pub async fn get_document() -> impl IntoResponse {
    static JSON: LazyLock<String> = LazyLock::new(create_document);
    ([(header::CONTENT_TYPE, "application/json")], JSON.as_str())
}

fn create_document() -> String {
    let mut document = Document::openapi();
    let scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.components.get_or_insert_default().add_security_scheme("token", scheme);
    for (path, item) in &mut document.paths.paths {
        for operation in [&mut item.get, &mut item.post, &mut item.put, &mut item.delete].into_iter().flatten() {
            add_common_parts(operation, path.starts_with("/v1"));
        }
    }
    document.to_json().expect("the document has only string keys")
}

/// Adds the token requirement with its errors, and the problem schema of every error.
fn add_common_parts(operation: &mut Operation, needs_token: bool) {
    let responses = &mut operation.responses.responses;
    if needs_token {
        operation.security = Some(vec![SecurityRequirement::new("token", [""; 0])]);
        let errors = [("400", "Malformed request"), ("401", "Missing or invalid token"), ("403", "Not permitted")];
        responses.extend(errors.map(|(status, description)| (status.to_owned(), Response::new(description).into())));
    }
    for (status, response) in responses {
        if let (true, RefOr::T(response)) = (status.as_str() >= "400", response) {
            let content = Content::new(Some(Ref::from_schema_name("Problem")));
            response.content.insert("application/problem+json".to_owned(), content.into());
        }
    }
}
