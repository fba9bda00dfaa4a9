//! Reading and applying the roster.

use std::{sync::Arc, time::Duration};

use axum::body::Body;
use axum::extract::State;
use axum::http::HeaderMap;
use axum::{Extension, Json};
use bytes::Bytes;
use nuhaven_client::types;
use nuhaven_proto::roster::{MAX_ROSTER_SIZE, Role, Roster, RosterError, SignedRoster};
use nuhaven_proto::types::MemberId;
use nuhaven_proto::version::MAX_WIRE_VERSION;

use super::body::BodyLimit;
use super::request::{NoQuery, Query};
use super::{Api, ApiError, ApiResult, Caller, check_storage, run_blocking, wait_until_durable};
use crate::driver::EventLoop;

const ROSTER_LIMIT: BodyLimit = BodyLimit { name: "roster", max_size: MAX_ROSTER_SIZE };
/// The time for which members may answer a probe.
pub(super) const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

/// Get the current roster
#[utoipa::path(get, path = "/v1/roster", responses((status = 200, body = types::Roster, description = "The roster")))]
pub async fn get_roster(State(api): State<Arc<Api>>, _: NoQuery) -> Json<types::Roster> {
    Json(describe_roster(&api.handle.get_roster()))
}

/// Get a signed roster file
#[utoipa::path(get, path = "/v1/roster/file",
    params(("version" = Option<u16>, Query, description = "Default: the current version")),
    responses(
        (status = 200, content_type = "application/octet-stream", description = "The file"),
        (status = 404, description = "The node does not hold that version"),
    ),
)]
pub async fn get_roster_file(State(api): State<Arc<Api>>, mut query: Query) -> ApiResult<Bytes> {
    let version = query.take_one("version")?;
    query.reject_unknown()?;
    let is_recovering = api.is_recovering();
    let rosters = api.handle.call(|event_loop| event_loop.engine().rosters().clone()).await?;
    let current_version = rosters.current_version();
    let version = version.unwrap_or(current_version);
    rosters.get_signed(version).map(SignedRoster::encode).ok_or_else(|| {
        let detail = format!("this node does not hold roster version {version}; its version is {current_version}");
        ApiError::new(404, "unknown_roster", detail).defer_if(is_recovering)
    })
}

/// Apply a signed roster and spread it to all members
#[utoipa::path(put, path = "/v1/roster",
    request_body(description = "A signed roster file", content(("application/octet-stream"))),
    responses(
        (status = 200, body = types::Roster, description = "The roster is applied and on disk"),
        (status = 409, description = "Stale, conflicting, or not the next version"),
        (status = 413, description = "The file exceeds 8 MiB"),
        (status = 422, description = "Under-signed, unsafe, too large a step, for a later release, or from another federation"),
        (status = 503, description = "Storage has failed"),
    ),
)]
pub async fn apply_roster(
    State(api): State<Arc<Api>>,
    Extension(caller): Extension<Caller>,
    _: NoQuery,
    headers: HeaderMap,
    body: Body,
) -> ApiResult<Json<types::Roster>> {
    let _lease = api.roster_memory.reserve_bytes(&caller, ROSTER_LIMIT.estimate_size(&headers, &body))?;
    let _protection = caller.connection.protect();
    let bytes = ROSTER_LIMIT.read_body(&headers, body).await?;
    let signed = run_blocking(|| SignedRoster::decode(bytes)).await?;
    let roster = signed.roster().clone();
    signed.check_wire_version().map_err(RosterError::from)?;
    check_storage(&api.handle)?;
    check_step(&api, signed.clone()).await?;
    let application = api.handle.call(|event_loop| {
        let now = event_loop.now();
        let engine = event_loop.engine();
        engine.apply_roster(now, signed).map(|batch| (batch, engine.rosters().find_missing_version()))
    });
    let (batch, missing_version) = application.await??;
    wait_until_durable(&api.handle, batch).await?;
    Ok(Json(types::Roster { missing_version, ..describe_roster(&roster) }))
}

/// Checks that this node can spread `signed`, and applies the rules for a new version if it follows the current one.
async fn check_step(api: &Api, signed: SignedRoster) -> ApiResult<()> {
    let run_check = async || {
        let signed = signed.clone();
        let state = api.handle.call(move |event_loop| {
            let ready_members = event_loop.engine().poll_ready_members();
            let is_upgraded = check_upgraded_members(event_loop, signed.roster(), &ready_members);
            let engine = event_loop.engine();
            (engine.rosters().clone(), ready_members, engine.check_can_spread(&signed).and(is_upgraded), signed)
        });
        let (rosters, ready_members, peer_result, signed) = state.await?;
        run_blocking(move || ApiResult::Ok(rosters.check_step(&signed, &ready_members).and(peer_result))).await
    };
    let mut result = run_check().await?;
    if matches!(
        result,
        Err(RosterError::UnreadyMembers { .. }
            | RosterError::UnknownToPeers { .. }
            | RosterError::OutdatedMembers { .. })
    ) {
        tokio::time::sleep(PROBE_TIMEOUT).await;
        result = run_check().await?;
    }
    Ok(result?)
}

fn check_upgraded_members(
    event_loop: &mut EventLoop,
    roster: &Roster,
    ready_members: &[MemberId],
) -> Result<(), RosterError> {
    let own_id = event_loop.engine().member_id();
    let get_version = |&member: &MemberId| match member == own_id {
        true => Some(MAX_WIRE_VERSION),
        false => Some(event_loop.endpoint().get_peer_info(member)?.version.max_wire_version),
    };
    let max_wire_versions = Vec::from_iter(ready_members.iter().filter_map(get_version));
    roster.check_upgraded_members(event_loop.engine().rosters().current().roster(), &max_wire_versions)
}

pub(super) fn describe_role(role: Role) -> types::MemberRole {
    match role {
        Role::Voter => types::MemberRole::Voter,
        Role::Observer => types::MemberRole::Observer,
    }
}

fn describe_roster(
    Roster { federation, version, min_wire_version, thresholds, budget, members, .. }: &Roster,
) -> types::Roster {
    let members = members.iter().enumerate().map(|(index, member)| types::Member {
        member_id: index as u16,
        name: member.name.clone(),
        role: describe_role(member.role),
        signing_key: const_hex::encode(member.keys.signing),
        addresses: member.addresses.clone(),
        quota: types::Quota {
            messages_per_second: member.quota.messages_per_second,
            bytes_per_second: member.quota.bytes_per_second,
            burst_messages: member.quota.burst_messages,
            burst_bytes: member.quota.burst_bytes,
        },
        reserved_bytes_per_second: member.reserved_bytes_per_second,
        revoked: member.is_revoked,
    });
    types::Roster {
        federation: const_hex::encode(federation.0),
        version: *version,
        min_wire_version: *min_wire_version,
        thresholds: types::Thresholds {
            sample_size: thresholds.sample_size,
            echo_threshold: thresholds.echo_threshold,
            feedback_threshold: thresholds.feedback_threshold,
            ready_threshold: thresholds.ready_threshold,
            commit_threshold: thresholds.commit_threshold,
        },
        budget: types::Budget {
            messages_per_second: budget.messages_per_second,
            bytes_per_second: budget.bytes_per_second,
        },
        members: members.collect(),
        missing_version: None,
    }
}
