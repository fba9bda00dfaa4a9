//! The search for each system's highest sustainable rate.

use anyhow::Result;

use crate::node::print_json;
use crate::run::{self, Options, System};

const MAX_P99_MS: f32 = 2000.0;
/// The search ends when the lowest failed rate is within this percentage of the highest sustained one.
const RESOLUTION_PERCENT: u32 = 13;
/// A system that fails at this rate is reported with a highest rate of 0.
const MIN_RATE: u32 = 100;

#[derive(clap::Args)]
pub struct Arguments {
    #[arg(long, value_delimiter = ',', default_value = "gossipsub,iroh-gossip,nuhaven")]
    systems: Vec<System>,
    #[arg(long, value_delimiter = ',', default_value = "50,100", value_parser = clap::value_parser!(u16).range(2..))]
    nodes: Vec<u16>,
    /// The first rate to try, in messages per second.
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u32).range(i64::from(MIN_RATE)..))]
    start_rate: u32,
    #[command(flatten)]
    options: Options,
}

/// Prints every run's report, and one `highest_rate` line per system and node count.
pub fn sweep_rates(arguments: &Arguments) -> Result<()> {
    for &nodes in &arguments.nodes {
        for &system in &arguments.systems {
            let highest_rate = find_highest_rate(arguments.start_rate, |rate| {
                let report =
                    run::measure_system(&run::Arguments { system, nodes, rate, options: arguments.options.clone() })?;
                Ok(report.violations.is_empty() && report.latency_ms.p99.is_some_and(|p99| p99 <= MAX_P99_MS))
            })?;
            print_json(&serde_json::json!({"system": system, "nodes": nodes, "highest_rate": highest_rate}))?;
        }
    }
    Ok(())
}

/// Doubles the rate until a run fails, then bisects.
fn find_highest_rate(mut rate: u32, mut is_sustained: impl FnMut(u32) -> Result<bool>) -> Result<u32> {
    let (mut sustained_rate, mut failed_rate) = (0, None);
    loop {
        if is_sustained(rate)? {
            sustained_rate = rate;
        } else {
            failed_rate = Some(rate);
        }
        rate = match failed_rate {
            None => rate * 2,
            Some(failed) if failed <= MIN_RATE.max(sustained_rate * (100 + RESOLUTION_PERCENT) / 100) => {
                return Ok(sustained_rate);
            }
            Some(failed) => sustained_rate.midpoint(failed),
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn search_ends_within_the_resolution_below_the_capacity() {
        for capacity in [130, 999, 1000, 7300] {
            let rate = find_highest_rate(1000, |rate| Ok(rate <= capacity)).unwrap();
            assert!(rate <= capacity && capacity <= rate * (100 + RESOLUTION_PERCENT) / 100, "{rate} for {capacity}");
        }
        assert_eq!(find_highest_rate(1000, |_| Ok(false)).unwrap(), 0);
    }
}
