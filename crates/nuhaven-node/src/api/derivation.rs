//! Prepares what a publish request takes from its payload. The engine thread completes an alert; see [`crate::alerts`].

use std::time::{Duration, Instant};

use nuhaven_client::expand_payload;
use nuhaven_formats::feed::MAX_EXPANSION_FACTOR;
use nuhaven_formats::{CAP_MEDIA_TYPE, DerivedAttributes, Document, cap::Alert, detect, has_media_type};
use nuhaven_proto::engine::{Link, PublishRequest, UpdateState, UpdateStatus};
use nuhaven_proto::message::{AttributeValues, MAX_LINK_COUNT, OutboxId};
use tokio::time::{sleep, timeout, timeout_at};

use super::documents::Source;
use super::lookup::{Found, find_message, wait_for_fence};
use super::publish::{convert_outcome, create_stop_error, resolve_links};
use super::{Api, ApiError, ApiResult, DURABILITY_POLL_INTERVAL, run_blocking};
use crate::alerts::{Derivation, DerivationResult, StatedFields, TrackedUpdate, scan_payload};
use crate::publishing::PublishOutcome;

/// For the own index after a start. With the fence's timeout, it is below the clients' response timeout.
const OWN_INDEX_TIMEOUT: Duration = Duration::from_secs(2);
/// From the start of a request. Other members can publish any number of alerts, which must not delay this one.
const OTHER_INDEX_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct ParsedPayload {
    /// It replaces a generic one.
    pub content_type: Option<String>,
    pub attributes: DerivedAttributes,
    /// What release 0.9.0 derived under the stated type, if that differs. For a stated CAP type it depended on the
    /// history; see [`read_first_attempt`].
    pub legacy_attributes: Option<DerivedAttributes>,
    /// Without its `<info>` elements.
    pub alert: Option<Alert>,
    pub warnings: Vec<String>,
}

/// Validates `source`.
pub async fn parse_payload(api: &Api, source: Source) -> ApiResult<ParsedPayload> {
    let parsed = api.publisher_parser.run_exclusively(move || {
        let content = expand_payload(&source.payload, source.encoding).map_err(|error| error.to_string())?;
        detect::check_empty_xml(&content, &source.content_type)?;
        let specific_type = detect::find_specific_type(&content, &source.content_type);
        let content_type = specific_type.as_ref().unwrap_or(&source.content_type);
        let mut legacy_attributes = specific_type.as_ref().map(|_| DerivedAttributes::default());
        let Some(document) = Document::parse(&content, content_type).map_err(|error| error.to_string())? else {
            let warnings = Vec::from_iter(detect::describe_uninterpreted(&content, content_type));
            return Ok(ParsedPayload {
                content_type: specific_type,
                legacy_attributes,
                warnings,
                ..ParsedPayload::default()
            });
        };
        let (attributes, mut warnings) = (document.derive_attributes(), Vec::new());
        if let (Document::Map(map), None) = (&document, &specific_type) {
            let legacy = DerivedAttributes { bbox: map.derive_legacy_bbox(), ..attributes.clone() };
            legacy_attributes = (legacy != attributes).then_some(legacy);
        }
        if content.len() > source.payload.len() * MAX_EXPANSION_FACTOR {
            warnings.push(format!(
                "the payload expands by more than max_expansion_factor {MAX_EXPANSION_FACTOR}, so the feeds may show \
                 only its subject and its bbox"
            ));
        }
        let alert =
            if let Document::Alert(alert) = document { Some(Alert { infos: Vec::new(), ..alert }) } else { None };
        if let Some(Alert { scope, .. }) = alert.as_ref().filter(|alert| alert.scope != "Public") {
            warnings.push(format!("the alert's <scope> is {scope}, but every member receives it"));
        }
        Ok::<_, String>(ParsedPayload { content_type: specific_type, attributes, legacy_attributes, alert, warnings })
    });
    parsed.await.map_err(|cause| ApiError::new(422, "invalid_payload", cause))
}

/// Returns `None` if no later derivation depends on `request`.
pub async fn track_request(api: &Api, request: &PublishRequest) -> Option<TrackedUpdate> {
    let AttributeValues { subject, payload_encoding, .. } = request.attributes.decode();
    let mut alert = None;
    if has_media_type(&request.content_type, CAP_MEDIA_TYPE) {
        let (payload, content_type) = (request.payload.clone(), request.content_type.clone());
        let scan = move || scan_payload(&payload, &content_type, payload_encoding);
        alert = if payload_encoding.is_some() { run_blocking(scan).await } else { scan() };
    }
    (alert.is_some() || subject.is_some()).then(|| TrackedUpdate::new(api.alerts.clone(), alert))
}

/// Waits briefly for the indexes, and does the reads that the engine thread must not do.
pub async fn prepare_alert(
    api: &Api,
    alert: &Alert,
    stated: StatedFields,
    request: &PublishRequest,
    start: Instant,
) -> ApiResult<TrackedUpdate> {
    let mut derivation = Derivation::new(alert, stated);
    let can_complete = || !api.is_recovering() && api.handle.get_send_error().is_none();
    if derivation.needs_history() && !api.alerts.is_own_complete() && can_complete() {
        wait_for_fence(api).await?;
        _ = timeout(OWN_INDEX_TIMEOUT, api.alerts.wait_until_own_complete()).await;
    }
    derivation.is_first_attempt_known = api.alerts.is_own_complete();
    if let Some(outbox_id) = api.alerts.find_first_attempt(derivation.alert.name, request) {
        derivation.first_attempt = read_first_attempt(api, outbox_id, stated, request).await?;
    }
    let references = derivation.references.iter_mut().rev();
    let unknown = Vec::from_iter(references.filter(|reference| !api.alerts.has_own_alert(reference.name)));
    if !unknown.is_empty() {
        _ = timeout_at((start + OTHER_INDEX_TIMEOUT).into(), api.alerts.update_others()).await;
    }
    let found =
        unknown.into_iter().filter_map(|reference| Some((api.alerts.find_other_alert(reference.name)?, reference)));
    let (ids, references): (Vec<_>, Vec<_>) = found.take(MAX_LINK_COUNT).unzip();
    for (reference, link) in references.into_iter().zip(resolve_links(api, ids).await?) {
        reference.other_link = link.update.and(Some(link));
    }
    Ok(TrackedUpdate::from_derivation(api.alerts.clone(), derivation))
}

/// Returns `request` with the derived attributes and links of the update `outbox_id`, if this node still has that.
async fn read_first_attempt(
    api: &Api,
    outbox_id: OutboxId,
    stated: StatedFields,
    request: &PublishRequest,
) -> ApiResult<Option<PublishRequest>> {
    let (attributes, link_ids) = match find_message(api, outbox_id.to_id(), false).await {
        Ok(Found::Delivered(_, delivery)) => {
            (delivery.header.attributes(), delivery.header.links().map(|link| link.id).collect())
        }
        Ok(Found::Unsaved(entry, _)) => (entry.attributes, entry.link_ids),
        Ok(Found::Pruned(_)) => return Ok(None),
        Err(error) if ["unknown_message", "recovering"].contains(&error.0.code.as_str()) => return Ok(None),
        Err(error) => return Err(error),
    };
    let (first, values) = (attributes.decode(), request.attributes.decode());
    let values = AttributeValues {
        subject: if stated.subject { values.subject } else { first.subject },
        priority: if stated.priority { values.priority } else { first.priority },
        bbox: if stated.bbox { values.bbox } else { first.bbox },
        ..values
    };
    let derived_links = link_ids.into_iter().skip(request.links.len()).map(|id| Link { id, update: None });
    let links = request.links.iter().copied().chain(derived_links).collect();
    Ok(values.encode().ok().map(|attributes| PublishRequest {
        attributes,
        links,
        stated_hash: None,
        ..request.clone()
    }))
}

/// Adds the outcome of a revision's cancellations to its own, and returns the warnings.
///
/// If the revision is saved, this waits until `deadline` for them, so that the client reads a state without their entries.
pub async fn finish_derivation(
    api: &Api,
    tracked: &TrackedUpdate,
    outcome: PublishOutcome,
    deadline: Instant,
) -> ApiResult<(UpdateStatus, Vec<String>)> {
    let DerivationResult { warnings, is_accepted, cancellation_ids, .. } = tracked.take_result();
    let status = match outcome {
        PublishOutcome::Refused(_) | PublishOutcome::StorageFailed if is_accepted => {
            convert_outcome(api, outcome).map_err(create_cancellation_error)
        }
        outcome => convert_outcome(api, outcome),
    }?;
    for id in cancellation_ids.into_iter().filter(|_| status.state == UpdateState::Saved) {
        while Instant::now() < deadline {
            let read = api.handle.call(move |event_loop| {
                (event_loop.engine().find_own_update(id.to_id()).ok().flatten(), event_loop.engine().durable_batch())
            });
            match read.await.map_err(|_| create_stop_error())? {
                (Some(UpdateStatus { state: UpdateState::Failed(cause), .. }), _) => {
                    return Err(create_cancellation_error(cause.into()));
                }
                (Some(other), durable_batch) if other.state != UpdateState::Saved || other.batch > durable_batch => {
                    sleep(DURABILITY_POLL_INTERVAL).await;
                }
                _ => break,
            }
        }
    }
    Ok((status, warnings))
}

/// Every status but 500 would tell the client that nothing is published.
fn create_cancellation_error(cause: ApiError) -> ApiError {
    let detail = format!(
        "the revision is accepted, but the cancellation of a further alert that it references is not: {}; retry with \
         the same Idempotency-Key to add it",
        cause.0.detail
    );
    ApiError::new(500, "outcome_unknown", detail)
}
