//! Chooses the Byzantine members.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use anyhow::Result;
use nuhaven_proto::roster::Quota;
use nuhaven_proto::topology::Topology;
use nuhaven_proto::types::MemberId;

use super::{Placement, Scenario, ScenarioArguments, assign_roles, quotas, reservations, shuffle_nodes};

const PLACEMENT_PASS_COUNT: usize = 10;

/// Rounds down, so that a fraction of 0.2 never exceeds the fault model.
pub(super) fn count_byzantine(arguments: &ScenarioArguments) -> usize {
    (arguments.byzantine * arguments.node_count as f64 + 1e-9) as usize
}

/// Returns all members, starting with those that the adversary prefers.
pub(super) fn rank_candidates(arguments: &ScenarioArguments) -> Result<Vec<usize>> {
    let mut nodes = shuffle_candidates(arguments);
    if arguments.placement == Placement::Relays {
        // The topology depends on the federation and the member ids, not on quotas or addresses.
        let scenario = Scenario::from_parts(arguments, assign_roles(arguments, Vec::new()), Vec::new(), Vec::new());
        let topology = Topology::new(scenario.create_roster(|node| format!("127.0.0.1:{}", node + 1))?.roster());
        // A node with too few honest sources must repair every unit, and an echo quorum needs all but an eighth of the
        // honest nodes. Each pass takes the nodes with the most hostile sources as victims, and then their common sources.
        let list_sources = |node: usize| {
            let sources =
                (0..topology.stripe_count()).filter_map(|stripe| topology.get_source(MemberId(node as u16), stripe));
            Vec::from_iter(sources.map(MemberId::index).filter(|&source| source != node))
        };
        let (sources, byzantine_count) =
            (Vec::from_iter((0..nodes.len()).map(list_sources)), count_byzantine(arguments));
        for _ in 0..PLACEMENT_PASS_COUNT {
            let (coalition, honest) = nodes.split_at(byzantine_count);
            let (coalition, mut victims) = (BTreeSet::from_iter(coalition), honest.to_vec());
            victims.sort_by_cached_key(|&node| {
                Reverse(sources[node].iter().filter(|source| coalition.contains(source)).count())
            });
            victims.truncate(honest.len() / 5);
            let mut victim_counts = vec![Some(0); nodes.len()];
            victims.iter().for_each(|&victim| victim_counts[victim] = None);
            for &source in victims.iter().flat_map(|&victim| &sources[victim]) {
                victim_counts[source] = victim_counts[source].map(|count| count + 1);
            }
            nodes.sort_by_key(|&node| Reverse(victim_counts[node]));
        }
    }
    Ok(nodes)
}

pub(super) fn shuffle_candidates(arguments: &ScenarioArguments) -> Vec<usize> {
    shuffle_nodes(arguments, "byzantine")
}

/// Returns the same share of each class of `quotas`. Rounding favors the larger quotas. The hubs' reserved rates differ
/// widely, so the adversary starts with those that have the mean rate.
pub(super) fn select_from_classes(arguments: &ScenarioArguments, quotas: &[Quota]) -> Result<Vec<usize>> {
    let mut candidates = rank_candidates(arguments)?;
    let mean_rate_members = reservations::list_mean_rate_members(arguments);
    let is_preferred = |node: usize| quotas::is_hub_class(quotas[node]) && mean_rate_members.contains(&node);
    candidates.sort_by_key(|&node| Reverse((quotas[node].bytes_per_second, is_preferred(node))));
    let (mut selected, mut member_count) = (Vec::new(), 0);
    for class in candidates.chunk_by(|left, right| quotas[*left] == quotas[*right]) {
        member_count += class.len();
        let selected_count = (member_count * count_byzantine(arguments)).div_ceil(arguments.node_count);
        selected.extend_from_slice(&class[..selected_count - selected.len()]);
    }
    Ok(selected)
}

/// Gives the behaviors of `arguments` to the first of `candidates`, up to the Byzantine fraction.
pub(super) fn assign_behaviors(arguments: &ScenarioArguments, candidates: Vec<usize>) -> Vec<(usize, String)> {
    let behaviors = arguments.behavior.split(',').map(str::to_owned).cycle();
    candidates.into_iter().take(count_byzantine(arguments)).zip(behaviors).collect()
}
