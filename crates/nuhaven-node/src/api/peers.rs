//! The list of peers, with the release of each.

use std::{sync::Arc, time::Duration};

use axum::Json;
use axum::extract::State;
use nuhaven_client::types::{Peer, PeerList};
use nuhaven_net::PeerInfo;
use nuhaven_proto::engine::PeerStatus;
use nuhaven_proto::roster::Roster;
use nuhaven_proto::types::MemberId;

use super::request::Query;
use super::roster::{PROBE_TIMEOUT, describe_role};
use super::{Api, ApiResult};
use crate::stream::encode::get_member_name;

/// List the peers that this node exchanges votes or payloads with, and their releases
#[utoipa::path(get, path = "/v1/peers",
    params(("all" = Option<bool>, Query, description = "Contact and list every other member, which takes 2 s")),
    responses((status = 200, body = PeerList, description = "The peers")),
)]
pub async fn list_peers(State(api): State<Arc<Api>>, mut query: Query) -> ApiResult<Json<PeerList>> {
    let includes_all = query.take_one("all")?.unwrap_or(false);
    query.reject_unknown()?;
    let contact_time = if includes_all { Some(contact_members(&api).await?) } else { None };
    let statuses = api.handle.call(move |event_loop| {
        let (now, statuses) = (event_loop.now().monotonic, event_loop.engine().list_peers());
        let listed = statuses.into_iter().filter(|status| includes_all || status.has_role());
        (now, Vec::from_iter(listed.map(|status| (event_loop.endpoint().get_peer_info(status.member), status))))
    });
    let ((now, statuses), roster) = (statuses.await?, api.handle.get_roster());
    let peers = statuses.into_iter().map(|(session, mut status)| {
        // The engine tracks only the members that it needs, and notices a failure later.
        if let Some(contact_time) = contact_time {
            status.is_responsive = session.is_some_and(|session| session.last_received >= contact_time);
            status.idle_time = session.map(|session| now.saturating_sub(session.last_received));
            status.round_trip_time = session.map(|session| session.round_trip_time);
        }
        describe_peer(&roster, &status, session)
    });
    Ok(Json(PeerList { peers: peers.collect() }))
}

/// Returns the start time, once the members have had `PROBE_TIMEOUT` to answer.
async fn contact_members(api: &Api) -> ApiResult<Duration> {
    let members: Vec<MemberId> = api.handle.get_roster().active_ids().collect();
    let request = api.handle.call(move |event_loop| {
        let now = event_loop.now().monotonic;
        members.into_iter().for_each(|member| event_loop.endpoint().request_contact(now, member));
        now
    });
    let start_time = request.await?;
    tokio::time::sleep(PROBE_TIMEOUT).await;
    Ok(start_time)
}

fn describe_peer(roster: &Roster, status: &PeerStatus, session: Option<PeerInfo>) -> Peer {
    let to_millis = |duration: Duration| duration.as_millis() as u64;
    Peer {
        name: get_member_name(roster, status.member).into_owned(),
        member_id: status.member.0,
        role: describe_role(roster.get_role(status.member)),
        in_sample: status.is_in_sample,
        subscriber: status.is_subscriber,
        parent: status.is_source,
        child: status.is_recipient,
        responsive: status.is_responsive,
        idle_ms: status.idle_time.map(to_millis),
        round_trip_ms: status.round_trip_time.map(to_millis),
        release: session.map(|session| session.version.release.to_string()),
        wire_version: session.map(|session| session.wire_version),
        max_wire_version: session.map(|session| session.version.max_wire_version),
    }
}
