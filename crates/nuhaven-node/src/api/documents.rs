//! Parses CAP alerts and GeoJSON for publishers and readers, with bounded memory.

use std::{borrow::Cow, io::Read, sync::Arc};

use axum::extract::State;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use flate2::bufread::MultiGzDecoder;
use nuhaven_client::expand_payload;
use nuhaven_client::types::Receipt;
use nuhaven_formats::{Document, GEOJSON_MEDIA_TYPE};
use nuhaven_proto::message::PayloadEncoding;
use nuhaven_store::Delivery;
use tokio::sync::Semaphore;

use super::lookup::find_content;
use super::messages::respond_with_delivery;
use super::request::{NoQuery, PathId};
use super::{Api, ApiError, ApiResult, run_blocking};

/// A payload as it is signed.
#[derive(Clone)]
pub struct Source {
    pub payload: Bytes,
    pub content_type: String,
    pub encoding: Option<PayloadEncoding>,
}

impl From<&Delivery> for Source {
    fn from(Delivery { header, payload, .. }: &Delivery) -> Self {
        let (content_type, encoding) = (header.content_type().to_owned(), header.attribute_values().payload_encoding);
        Self { payload: payload.clone().unwrap_or_default(), content_type, encoding }
    }
}

/// Returns up to `max_size` bytes of a payload's content, or `None` if they are malformed.
pub fn expand_prefix(payload: &[u8], encoding: Option<PayloadEncoding>, max_size: usize) -> Option<Cow<'_, [u8]>> {
    let Some(PayloadEncoding::Gzip) = encoding else { return Some(payload[..payload.len().min(max_size)].into()) };
    let mut content = Vec::new();
    MultiGzDecoder::new(payload).take(max_size as u64).read_to_end(&mut content).ok()?;
    Some(content.into())
}

/// Parses one document at a time, in the order of the requests. 1 MiB of hostile JSON takes about 50 MB while it lasts.
pub struct Parser(Arc<Semaphore>);

impl Parser {
    pub fn new() -> Self {
        Self(Arc::new(Semaphore::new(1)))
    }

    pub async fn run_exclusively<T: Send + 'static>(&self, function: impl FnOnce() -> T + Send + 'static) -> T {
        let permit = self.0.clone().acquire_owned().await.expect("the semaphore is never closed");
        run_blocking(move || {
            // The task keeps the permit if the client disconnects.
            let _permit = permit;
            function()
        })
        .await
    }
}

/// Get a CAP alert or a map as GeoJSON features
#[utoipa::path(get, path = "/v1/messages/{id}/features",
    params(("id" = String, Path)),
    responses(
        (status = 200, content_type = "application/geo+json", description = "A FeatureCollection; an alert has one feature for each `<info>`"),
        (status = 202, body = Receipt, description = "This node's own unsaved update"),
        (status = 404, description = "Unknown or pruned"),
        (status = 422, description = "The payload is neither a valid CAP alert nor valid GeoJSON"),
        (status = 503, description = "Not held while recovering, or damaged and being repaired"),
    ),
)]
pub async fn get_features(State(api): State<Arc<Api>>, PathId(id): PathId, _: NoQuery) -> ApiResult<Response> {
    respond_with_delivery(&api, id, find_content(&api, id).await?, async |_, delivery| {
        let Source { payload, content_type, encoding } = Source::from(&delivery);
        let json = api.reader_parser.run_exclusively(move || {
            let content = expand_payload(&payload, encoding).map_err(|error| error.to_string())?;
            let document = Document::parse(&content, &content_type).map_err(|error| error.to_string())?;
            Ok::<_, String>(
                document.ok_or("the payload is not CAP 1.2, CAP 1.1 or GeoJSON")?.into_features().to_string(),
            )
        });
        let json = json.await.map_err(|cause| ApiError::new(422, "invalid_payload", cause))?;
        Ok(([(header::CONTENT_TYPE, GEOJSON_MEDIA_TYPE)], json).into_response())
    })
    .await
}
