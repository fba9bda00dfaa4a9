//! `nuhaven peers`.

use std::collections::BTreeMap;

use anyhow::Result;
use nuhaven_client::types::{MemberRole, Peer};

use crate::connection::NodeArguments;
use crate::output::{escape_line, format_table, print_json, print_text};

#[derive(clap::Args)]
pub struct Arguments {
    /// Contact and list every other member, and count them by release. Takes 2 s.
    #[arg(long)]
    all: bool,
    #[command(flatten)]
    node: NodeArguments,
}

pub async fn print_peers(Arguments { all, node }: Arguments, json: bool) -> Result<()> {
    let client = node.connect()?;
    let list = if all { client.get_all_peers().await } else { client.get_peers().await }?;
    if json {
        return print_json(&list);
    }
    let heading = ["ID", "NAME", "RELEASE", "MAX WIRE", "RESPONSIVE", "IDLE", "ROUND TRIP", "ROLES"].map(String::from);
    print_text(&format_table([heading].into_iter().chain(list.peers.iter().map(format_peer))))?;
    if all && !list.peers.is_empty() {
        print_text(&format_release_counts(&list.peers))?;
    }
    Ok(())
}

fn format_peer(peer: &Peer) -> [String; 8] {
    let format_duration = |milliseconds: Option<u64>| milliseconds.map_or("-".into(), |value| format!("{value} ms"));
    let roles = [
        (peer.role == MemberRole::Observer, "observer"),
        (peer.in_sample, "sample"),
        (peer.subscriber, "subscriber"),
        (peer.parent, "parent"),
        (peer.child, "child"),
    ];
    [
        peer.member_id.to_string(),
        peer.name.clone(),
        peer.release.clone().unwrap_or("-".into()),
        peer.max_wire_version.map_or("-".into(), |version| version.to_string()),
        if peer.responsive { "yes" } else { "no" }.into(),
        format_duration(peer.idle_ms),
        format_duration(peer.round_trip_ms),
        roles.into_iter().filter_map(|(has_role, role)| has_role.then_some(role)).collect::<Vec<_>>().join(", "),
    ]
}

/// A member that does not respond may have changed its release since its last handshake.
fn format_release_counts(peers: &[Peer]) -> String {
    let mut counts = BTreeMap::<_, usize>::new();
    for peer in peers {
        *counts.entry(peer.release.as_deref().filter(|_| peer.responsive).unwrap_or("no response")).or_default() += 1;
    }
    let counts: Vec<_> = counts.into_iter().map(|(release, count)| format!("{release}: {count}")).collect();
    escape_line(&format!("Members by release: {}", counts.join(", ")))
}
