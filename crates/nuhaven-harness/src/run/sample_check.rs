//! Checks that no Byzantine behavior has influenced a node's sample.

use std::collections::BTreeSet;

use anyhow::Result;
use nuhaven_proto::sample::Sample;

use super::state::Host;
use crate::checker::Promise;

/// A peer list has an entry per member, so only this many nodes per host are asked.
const MAX_CHECKED_NODES: usize = 32;

/// Compares the sample that each node reports with the one that follows from its key and the roster alone.
pub(super) async fn check_samples(host: &Host) -> Result<()> {
    for node in host.running_nodes().take(MAX_CHECKED_NODES) {
        let sample = Sample::new(&host.scenario.derive_key(node.index), host.roster.roster());
        let expected: BTreeSet<_> = sample.members().iter().map(|member| member.index()).chain([node.index]).collect();
        let peers = node.client.get_peers().await?.peers.into_iter().filter(|peer| peer.in_sample);
        if expected != peers.map(|peer| peer.member_id.into()).chain([node.index]).collect() {
            host.add_violation(Promise::Consistency, format_args!("the sample of node {} changed", node.index));
        }
    }
    Ok(())
}
