//! The roster's reserved rates: the budget, divided in proportion to the members' usual traffic.

use super::quotas::{CLASS_SIZE_STEP, HEADER_SIZE, compute_budget, get_mean_message_size};
use super::{Publication, Quotas, Role, Scenario, ScenarioArguments, workload};

/// One message of 1 KiB per second.
const QUIET_TRAFFIC: u64 = 1024 + HEADER_SIZE as u64;

impl Scenario {
    /// Returns the rate that the roster states for `node`. Members without usual traffic share the rest of the budget,
    /// in which each counts as a quiet sender.
    pub fn get_reserved_rate(&self, node: usize) -> Option<u64> {
        let get_traffic = |role: &Role| if role.usual_traffic == 0 { QUIET_TRAFFIC } else { role.usual_traffic };
        let share = self.roles[node].usual_traffic as f64 / self.roles.iter().map(get_traffic).sum::<u64>() as f64;
        Some((share * self.budget.bytes_per_second as f64) as u64).filter(|&rate| rate > 0)
    }

    /// Reserves so little for `node` and the Byzantine members that they get the smallest share of the current state, if the
    /// network has at least six nodes. The others share the rest of the budget equally.
    pub fn reserve_smallest_shares(&mut self, node: usize) {
        for (index, role) in self.roles.iter_mut().enumerate() {
            role.usual_traffic = (index == node || role.behavior.is_some()).into();
        }
    }
}

/// Returns the member of every fifth rank.
pub(super) fn list_mean_rate_members(arguments: &ScenarioArguments) -> Vec<usize> {
    workload::rank_members(arguments).into_iter().skip(CLASS_SIZE_STEP - 1).step_by(CLASS_SIZE_STEP).collect()
}

/// Sets the usual traffic for the generated workload, whose Zipf distribution covers the honest members. Of each five
/// consecutive ranks, four get the next four weights and the fifth gets their mean. It reads no role's behavior.
pub(super) fn assign_ranked_traffic(arguments: &ScenarioArguments, roles: &mut [Role]) {
    if arguments.quotas == Quotas::Default {
        return;
    }
    let get_weight = |index: usize| {
        let (offset, first_rank) = (index % CLASS_SIZE_STEP, index / CLASS_SIZE_STEP * (CLASS_SIZE_STEP - 1) + 1);
        let weights = Vec::from_iter((first_rank..).take(CLASS_SIZE_STEP - 1).map(workload::get_rank_weight));
        weights.get(offset).copied().unwrap_or(weights.iter().sum::<f64>() / weights.len() as f64)
    };
    let sender_count = arguments.node_count - arguments.quiet_senders;
    let total_weight: f64 = (0..sender_count).map(get_weight).sum();
    // Load above the budget is an overload, not usual traffic.
    let budget_rate = compute_budget(arguments).bytes_per_second as f64;
    let traffic = budget_rate.min(arguments.rate * get_mean_message_size(arguments));
    for (index, node) in workload::rank_members(arguments).into_iter().take(sender_count).enumerate() {
        roles[node].usual_traffic = (traffic * get_weight(index) / total_weight) as u64;
    }
}

/// Sets each honest member's usual traffic to its mean in `publications`. Each Byzantine member gets the mean of an
/// equal part of the honest ones, starting with the busiest.
pub(super) fn assign_traced_traffic(arguments: &ScenarioArguments, publications: &[Publication], roles: &mut [Role]) {
    if arguments.quotas == Quotas::Default {
        return;
    }
    let seconds = publications.last().map_or(1.0, |last| last.at.as_secs_f64().max(1.0));
    let mut byte_counts = vec![0.0; roles.len()];
    publications
        .iter()
        .for_each(|publication| byte_counts[publication.node] += f64::from(publication.size) + HEADER_SIZE);
    roles.iter_mut().zip(byte_counts).for_each(|(role, byte_count)| role.usual_traffic = (byte_count / seconds) as u64);
    let (mut honest, mut byzantine): (Vec<_>, Vec<_>) = roles.iter_mut().partition(|role| role.behavior.is_none());
    honest.sort_by_key(|role| std::cmp::Reverse(role.usual_traffic));
    let part_size = honest.len().div_ceil(byzantine.len().max(1)).max(1);
    for (role, part) in byzantine.iter_mut().zip(honest.chunks(part_size)) {
        role.usual_traffic = part.iter().map(|peer| peer.usual_traffic).sum::<u64>() / part.len() as u64;
    }
}
