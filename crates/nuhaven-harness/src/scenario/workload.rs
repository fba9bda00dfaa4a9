//! The default workload: Poisson arrivals, Zipf senders, mixed sizes, and replies.

use std::time::Duration;

use anyhow::{Context, Result};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use super::{Publication, Role, ScenarioArguments, create_rng, shuffle_nodes};

const SMALL_SIZE: u32 = 1024;
/// The mean of [`sample_size`].
pub(super) const MEAN_PAYLOAD_SIZE: f64 = 4352.0;
/// Mean age of a cited message that is not a popular one.
const MEAN_LINK_AGE_SECONDS: f64 = 5.0;
/// One publication in this many is popular.
const POPULAR_INTERVAL: usize = 1000;
const POPULAR_LINK_PROBABILITY: f64 = 0.3;
const BYZANTINE_LINK_PROBABILITY: f64 = 0.1;

/// Returns all members in descending order of usual traffic. The last `--quiet-senders` of them are the quiet ones.
pub(super) fn rank_members(arguments: &ScenarioArguments) -> Vec<usize> {
    shuffle_nodes(arguments, "senders")
}

/// Zipf(1). `rank` starts at 1.
pub(super) fn get_rank_weight(rank: usize) -> f64 {
    1.0 / rank as f64
}

pub(super) fn generate_publications(arguments: &ScenarioArguments, roles: &[Role]) -> Result<Vec<Publication>> {
    let rng = &mut create_rng(arguments.seed, "workload");
    let mut senders = rank_members(arguments);
    let mut quiet_senders = senders.split_off(senders.len() - arguments.quiet_senders);
    for nodes in [&mut senders, &mut quiet_senders] {
        nodes.retain(|node| roles[*node].behavior.is_none());
    }
    // A 3 Mbit/s uplink cannot carry the share of a top-ranked sender.
    senders.sort_by_key(|node| roles[*node].is_satellite);
    senders.truncate(arguments.senders.unwrap_or(usize::MAX));
    let ranks = rand::distr::weighted::WeightedIndex::new((1..=senders.len()).map(get_rank_weight))
        .with_context(|| format!("--quiet-senders {} leaves no other honest sender", arguments.quiet_senders))?;
    let mut quiet_publications = generate_quiet_publications(&quiet_senders, arguments.duration).peekable();

    let end = arguments.duration;
    let mut phases = vec![(0.0, end, arguments.rate, arguments.payload_size)];
    if let Some(burst_rate) = arguments.burst_rate {
        let burst_end = (arguments.burst_at + arguments.burst_duration).min(end);
        phases[0].1 = arguments.burst_at.min(end);
        phases.push((arguments.burst_at, burst_end, burst_rate, Some(SMALL_SIZE)));
        phases.push((burst_end, end, arguments.rate, arguments.payload_size));
    }

    let mut publications = Vec::new();
    for (mut seconds, phase_end, rate, fixed_size) in phases {
        seconds += sample_exponential(rng) / rate;
        while seconds < phase_end {
            let at = Duration::from_micros((seconds * 1e5) as u64 * 10);
            publications.extend(std::iter::from_fn(|| quiet_publications.next_if(|quiet| quiet.at <= at)));
            let is_reply = !publications.is_empty() && rng.random_bool(arguments.reply_fraction);
            let link_count = if is_reply { rng.random_range(1..=3) } else { 0 };
            let mut links: Vec<_> = (0..link_count).map(|_| sample_link(rng, &publications, seconds)).collect();
            links.sort_unstable();
            links.dedup();
            publications.push(Publication {
                at,
                node: senders[rng.sample(&ranks)],
                size: fixed_size.unwrap_or_else(|| sample_size(rng)),
                links,
                cites_byzantine: is_reply && rng.random_bool(BYZANTINE_LINK_PROBABILITY),
            });
            seconds += sample_exponential(rng) / rate;
        }
    }
    publications.extend(quiet_publications);
    Ok(publications)
}

/// Returns one small message per second from each of `senders`, evenly spaced.
fn generate_quiet_publications(senders: &[usize], duration_seconds: f64) -> impl Iterator<Item = Publication> {
    let indexes = 0..(duration_seconds * senders.len() as f64) as u64;
    indexes.zip(senders.iter().cycle()).map(|(index, &node)| Publication {
        at: Duration::from_millis(index * 1000 / senders.len() as u64),
        node,
        size: SMALL_SIZE,
        ..Publication::default()
    })
}

fn sample_exponential(rng: &mut ChaCha8Rng) -> f64 {
    -rng.sample::<f64, _>(rand::distr::Open01).ln()
}

/// 80% 1 KiB, 17% 2 to 16 KiB, 3% 64 KiB.
fn sample_size(rng: &mut ChaCha8Rng) -> u32 {
    match rng.random_range(0..100) {
        0..80 => SMALL_SIZE,
        80..97 => rng.random_range(2 << 10..=16 << 10),
        _ => 64 << 10,
    }
}

fn sample_link(rng: &mut ChaCha8Rng, earlier: &[Publication], now_seconds: f64) -> u32 {
    let cited_seconds = now_seconds - (sample_exponential(rng) * MEAN_LINK_AGE_SECONDS) % now_seconds;
    let index = earlier.partition_point(|publication| publication.at.as_secs_f64() < cited_seconds).saturating_sub(1);
    let is_popular = rng.random_bool(POPULAR_LINK_PROBABILITY);
    (if is_popular { index - index % POPULAR_INTERVAL } else { index }) as u32
}
