//! The members' traffic against their reserved rates.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use nuhaven_client::types::{Sender, SenderList};
use nuhaven_proto::roster::Reservations;

use super::request::NoQuery;
use super::{Api, ApiResult};

/// List each active member's recent traffic and reserved rate, the heaviest first
#[utoipa::path(get, path = "/v1/senders", responses((status = 200, body = SenderList, description = "The senders")))]
pub async fn list_senders(State(api): State<Arc<Api>>, _: NoQuery) -> ApiResult<Json<SenderList>> {
    let traffic = api.handle.call(|event_loop| {
        let now = event_loop.now();
        let engine = event_loop.engine();
        let roster = engine.rosters().current().roster().clone();
        (Vec::from_iter(roster.active_ids().map(|id| (id, engine.get_traffic(now, id)))), roster)
    });
    let (mut traffic, roster) = traffic.await?;
    traffic.sort_by(|(_, left), (_, right)| right.bytes_per_second.total_cmp(&left.bytes_per_second));
    let reservations = Reservations::new(&roster);
    let senders = traffic.into_iter().map(|(id, rates)| {
        let member = &roster.members[id.index()];
        Sender {
            member_id: id.0,
            name: member.name.clone(),
            messages_per_second: (f64::from(rates.messages_per_second) * 100.0).round() / 100.0,
            bytes_per_second: rates.bytes_per_second.round() as u64,
            reserved_bytes_per_second: reservations.get_rate(member),
        }
    });
    Ok(Json(SenderList { budget_bytes_per_second: roster.budget.bytes_per_second, senders: senders.collect() }))
}
