//! The roster's quotas and budget.

use nuhaven_proto::roster::{Budget, Quota};

use super::{Publication, Quotas, Role, ScenarioArguments, UNCAPPED_LINK_SPEED, get_link_speed, workload};

/// The rates of each class as multiples of the default quota, in ascending order. The last class holds the hubs.
const CLASS_FACTORS: [u32; 4] = [1, 8, 64, 512];
/// A member is in the lowest class whose rates are this many times its usual traffic.
const HEADROOM: f64 = 8.0;
/// Class sizes are multiples of this, so that a fifth of each class is a whole number of members.
pub(super) const CLASS_SIZE_STEP: usize = 5;
/// Typical size of a signed header, which quotas count.
pub(super) const HEADER_SIZE: f64 = 270.0;
/// The link speed in bytes per second that [`Budget::DEFAULT`] is sized for.
const DEFAULT_BUDGET_LINK_SPEED: u64 = 25_000_000;

/// Scales the default budget to the link speed.
pub(super) fn compute_budget(arguments: &ScenarioArguments) -> Budget {
    let link_speed = get_link_speed(arguments).unwrap_or(UNCAPPED_LINK_SPEED);
    let scale = |rate: u64| rate * link_speed / DEFAULT_BUDGET_LINK_SPEED;
    Budget {
        messages_per_second: scale(Budget::DEFAULT.messages_per_second.into()).max(1) as u32,
        bytes_per_second: scale(Budget::DEFAULT.bytes_per_second).max(nuhaven_proto::message::MAX_MESSAGE_SIZE as u64),
    }
}

/// Returns each member's quota for the generated workload, from the traffic that it would send if all were honest.
pub(super) fn list_ranked_quotas(arguments: &ScenarioArguments) -> Vec<Quota> {
    let message_size = get_mean_message_size(arguments);
    let mut ranking = workload::rank_members(arguments);
    ranking.truncate(arguments.node_count - arguments.quiet_senders);
    let total_weight: f64 = (1..=ranking.len()).map(workload::get_rank_weight).sum();
    let mut quotas = vec![Quota::DEFAULT; arguments.node_count];
    for (index, node) in ranking.into_iter().enumerate() {
        let rate = arguments.rate * workload::get_rank_weight(index - index % CLASS_SIZE_STEP + 1) / total_weight;
        quotas[node] = select_quota(arguments.quotas, rate, rate * message_size);
    }
    quotas
}

/// Sets each honest member's quota from its mean traffic in `publications`. Those say nothing about the usual traffic
/// of Byzantine members, so they get the same distribution of quotas, starting with the largest.
pub(super) fn assign_traced_quotas(mode: Quotas, publications: &[Publication], roles: &mut [Role]) {
    let seconds = publications.last().map_or(1.0, |last| last.at.as_secs_f64().max(1.0));
    let mut rates = vec![(0.0, 0.0); roles.len()];
    for publication in publications {
        rates[publication.node].0 += 1.0 / seconds;
        rates[publication.node].1 += (f64::from(publication.size) + HEADER_SIZE) / seconds;
    }
    for (role, (message_rate, byte_rate)) in roles.iter_mut().zip(rates) {
        role.quota = select_quota(mode, message_rate, byte_rate);
    }
    let (mut honest, mut byzantine): (Vec<_>, Vec<_>) = roles.iter_mut().partition(|role| role.behavior.is_none());
    honest.sort_by_key(|role| std::cmp::Reverse(role.quota.bytes_per_second));
    let byzantine_count = byzantine.len();
    for (index, role) in byzantine.iter_mut().enumerate() {
        role.quota = honest.get(index * honest.len() / byzantine_count).map_or(role.quota, |peer| peer.quota);
    }
}

pub(super) fn get_mean_message_size(arguments: &ScenarioArguments) -> f64 {
    arguments.payload_size.map_or(workload::MEAN_PAYLOAD_SIZE, f64::from) + HEADER_SIZE
}

pub(super) fn is_hub_class(quota: Quota) -> bool {
    quota == create_class_quota(CLASS_FACTORS[CLASS_FACTORS.len() - 1])
}

fn select_quota(mode: Quotas, message_rate: f64, byte_rate: f64) -> Quota {
    let is_sufficient = |quota: &Quota| {
        f64::from(quota.messages_per_second) >= HEADROOM * message_rate
            && quota.bytes_per_second as f64 >= HEADROOM * byte_rate
    };
    let classes @ [.., hub] = CLASS_FACTORS.map(create_class_quota);
    match mode {
        Quotas::Classes => classes.into_iter().find(is_sufficient).unwrap_or(hub),
        Quotas::Default => Quota::DEFAULT,
    }
}

/// The burst is one second of the rate, and at least the default burst.
fn create_class_quota(factor: u32) -> Quota {
    let messages_per_second = Quota::DEFAULT.messages_per_second * factor;
    let bytes_per_second = Quota::DEFAULT.bytes_per_second * u64::from(factor);
    Quota {
        messages_per_second,
        bytes_per_second,
        burst_messages: messages_per_second.max(Quota::DEFAULT.burst_messages),
        burst_bytes: bytes_per_second.max(Quota::DEFAULT.burst_bytes),
    }
}
