//! Text and JSON output of a roster.

use anyhow::Result;
use nuhaven_proto::params::Thresholds;
use nuhaven_proto::roster::{Authority, Member, Quota, Reservations, RoleWeights, Roster, RosterError, SignedRoster};
use serde_json::{Value, json};

use crate::output::{format_table, print_json, print_text};

pub fn print_summary(signed: &SignedRoster, json: bool) -> Result<()> {
    if json {
        return print_json(&create_summary(signed));
    }
    let (version, active_count) = (signed.roster().version, signed.roster().active_ids().count());
    let observers = match RoleWeights::new(signed.roster()).observer_count {
        0 => String::new(),
        count => format!(" Observers among them: {count}."),
    };
    print_text(&format!(
        "Roster version {version}: {}. Active members: {active_count}.{observers}",
        describe_state(signed).1
    ))
}

pub fn print_roster(signed: &SignedRoster, json: bool) -> Result<()> {
    let (roster, reservations) = (signed.roster(), Reservations::new(signed.roster()));
    if json {
        let members = roster.members.iter().enumerate().map(|(id, member)| {
            json!({
                "member_id": id,
                "name": member.name,
                "role": member.role.as_str(),
                "public_key": member.keys.to_string(),
                "addresses": member.addresses,
                "quota": member.quota,
                "reserved_bytes_per_second": member.reserved_bytes_per_second,
                "effective_reserved_bytes_per_second": reservations.get_rate(member),
                "revoked": member.is_revoked,
            })
        });
        let mut summary = create_summary(signed);
        summary["members"] = members.collect();
        return print_json(&summary);
    }
    let identity = [
        ("federation", hex::encode(roster.federation.0)),
        ("version", roster.version.to_string()),
        ("hash", hex::encode(signed.hash())),
        ("state", describe_state(signed).1),
    ];
    let reserved = format!("{} bytes/s are stated for active members", reservations.stated_rate);
    let signers = signed.signers().map(|key| ("signer", key.to_string()));
    let fields = identity.into_iter().chain(describe_settings(roster)).chain([("reserved", reserved)]).chain(signers);
    let titles = ["ID", "NAME", "STATE", "ROLE", "ADDRESSES", "QUOTA", "RESERVED", "PUBLIC KEY"].map(str::to_owned);
    let members = roster.members.iter().enumerate().map(|(id, member)| {
        let [state, role, addresses, quota, stated_rate, public_key] = describe_member(member).map(|(_, value)| value);
        let derived_rate = || format!("{} bytes/s (derived)", reservations.get_rate(member));
        let reserved_rate = member.reserved_bytes_per_second.map_or_else(derived_rate, |_| stated_rate);
        [id.to_string(), member.name.clone(), state, role, addresses, quota, reserved_rate, public_key]
    });
    let fields = format_table(fields.map(|(label, value)| [label.to_owned(), value]));
    print_text(&format!("{fields}\n\n{}", format_table([titles].into_iter().chain(members))))
}

/// Returns all fields except the members.
pub fn create_summary(signed: &SignedRoster) -> Value {
    let roster = signed.roster();
    let (state, state_detail) = describe_state(signed);
    json!({
        "federation": hex::encode(roster.federation.0),
        "version": roster.version,
        "hash": hex::encode(signed.hash()),
        "previous_hash": (roster.version > 1).then(|| hex::encode(roster.previous_hash)),
        "state": state,
        "state_detail": state_detail,
        "authority": { "threshold": roster.authority.threshold, "keys": format_keys(&roster.authority) },
        "signers": signed.signers().map(|key| key.to_string()).collect::<Vec<_>>(),
        "thresholds": roster.thresholds,
        "budget": roster.budget,
        "min_wire_version": roster.min_wire_version,
        "active_member_count": roster.active_ids().count(),
        "voter_count": roster.voter_ids().count(),
    })
}

pub fn describe_settings(roster: &Roster) -> [(&'static str, String); 4] {
    let Roster { authority, budget, min_wire_version, .. } = roster;
    let Thresholds { sample_size, echo_threshold, feedback_threshold, ready_threshold, commit_threshold } =
        roster.thresholds;
    let thresholds = format!(
        "sample {sample_size}, echo {echo_threshold}, feedback {feedback_threshold}, ready {ready_threshold}, \
         commit {commit_threshold}"
    );
    [
        ("authority", format!("{} of [{}]", authority.threshold, format_keys(authority).join(", "))),
        ("budget", format!("{} messages/s, {} bytes/s", budget.messages_per_second, budget.bytes_per_second)),
        ("thresholds", thresholds),
        ("min_wire_version", if *min_wire_version == 0 { "none".to_owned() } else { min_wire_version.to_string() }),
    ]
}

/// Returns all fields except the name.
pub fn describe_member(member: &Member) -> [(&'static str, String); 6] {
    let Member { name: _, role, keys, addresses, quota, reserved_bytes_per_second, is_revoked } = member;
    let quota = match *quota {
        Quota::DEFAULT => "default".to_owned(),
        Quota::HUB => "hub".to_owned(),
        Quota { messages_per_second, bytes_per_second, burst_messages, burst_bytes } => format!(
            "{messages_per_second} messages/s (burst {burst_messages}), \
             {bytes_per_second} bytes/s (unused burst {burst_bytes})"
        ),
    };
    [
        ("state", if *is_revoked { "revoked" } else { "active" }.to_owned()),
        ("role", role.as_str().to_owned()),
        ("addresses", addresses.join(" ")),
        ("quota", quota),
        ("reserved_rate", reserved_bytes_per_second.map_or("none".to_owned(), |rate| format!("{rate} bytes/s"))),
        ("public_key", keys.to_string()),
    ]
}

/// Returns `draft`, `signed` or `invalid`, and a description that starts with that word.
fn describe_state(signed: &SignedRoster) -> (&'static str, String) {
    match signed.verify() {
        Ok(()) => ("signed", "signed and ready to apply".to_owned()),
        Err(RosterError::UnderSigned { version, authority_version, actual, required }) => {
            let origin = if authority_version == version { "" } else { " from the previous authority" };
            ("draft", format!("draft with {actual} of {required} required signatures{origin}"))
        }
        Err(error) => ("invalid", format!("invalid: {error}")),
    }
}

fn format_keys(authority: &Authority) -> Vec<String> {
    authority.keys.iter().map(ToString::to_string).collect()
}
