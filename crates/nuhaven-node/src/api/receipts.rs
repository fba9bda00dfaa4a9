//! Which members have delivered a message.

use std::{sync::Arc, time::Duration};

use axum::Json;
use axum::extract::State;
use axum::response::{IntoResponse, Response};
use nuhaven_client::types::{DeliveryReceipts, Receipt};
use nuhaven_proto::engine::{SurveyError, SurveyResult};
use nuhaven_proto::types::{MemberId, MessageRef};

use super::lookup::find_message;
use super::messages::respond_with_delivery;
use super::request::{NoQuery, PathId};
use super::{Api, ApiError, ApiResult, check_storage};
use crate::stream::encode::get_member_name;

const RESULT_POLL_INTERVAL: Duration = Duration::from_millis(25);

/// Ask every member whether it has delivered a message
#[utoipa::path(get, path = "/v1/messages/{id}/receipts",
    params(("id" = String, Path)),
    responses(
        (status = 200, body = DeliveryReceipts, description = "The members' own statements"),
        (status = 202, body = Receipt, description = "This node's own unsaved update"),
        (status = 404, description = "Unknown or pruned"),
        (status = 429, description = "The node's rate limit for receipts is reached"),
        (status = 503, description = "Not held while recovering, or storage has failed"),
    ),
)]
pub async fn get_receipts(State(api): State<Arc<Api>>, PathId(id): PathId, _: NoQuery) -> ApiResult<Response> {
    respond_with_delivery(&api, id, find_message(&api, id, false).await?, async |_, delivery| {
        let SurveyResult { delivered, missing, unreachable } = run_survey(&api, delivery.header.origin()).await?;
        let roster = api.handle.get_roster();
        let list_names = |members: Vec<MemberId>| {
            members.into_iter().map(|member| get_member_name(&roster, member).into_owned()).collect()
        };
        let [delivered, missing, unreachable] = [delivered, missing, unreachable].map(list_names);
        Ok(Json(DeliveryReceipts { delivered, missing, unreachable }).into_response())
    })
    .await
}

async fn run_survey(api: &Api, update: MessageRef) -> ApiResult<SurveyResult> {
    let start = api.handle.call(move |event_loop| {
        let now = event_loop.now();
        event_loop.engine().start_receipt_survey(now, update)
    });
    let survey_id = start.await??;
    loop {
        // A node without storage sends nothing, so every member would seem unreachable.
        check_storage(&api.handle)?;
        tokio::time::sleep(RESULT_POLL_INTERVAL).await;
        let poll = api.handle.call(move |event_loop| {
            let now = event_loop.now();
            event_loop.engine().take_survey_result(now, survey_id)
        });
        if let Some(result) = poll.await?? {
            return Ok(result);
        }
    }
}

impl From<SurveyError> for ApiError {
    fn from(error: SurveyError) -> Self {
        match error {
            SurveyError::RateLimited { retry_after, .. } => {
                Self::new(429, "too_many_surveys", error).with_retry_after(retry_after)
            }
            SurveyError::Unknown => {
                Self::new(503, "recovering", "the node was paused during the survey of its members")
            }
        }
    }
}
