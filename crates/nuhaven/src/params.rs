//! The `params` command.

use anyhow::Result;
use nuhaven_proto::params::{self, FaultModel, Thresholds};

use crate::output::{format_table, print_json, print_text};

#[derive(clap::Args)]
pub struct Arguments {
    /// Number of active members.
    #[arg(long, value_name = "N", default_value_t = 3_000)]
    nodes: usize,
    /// Byzantine members, as a fraction of all members.
    #[arg(long, value_name = "FRACTION", default_value_t = params::DEFAULT_BYZANTINE_FRACTION)]
    byzantine: f64,
    /// Honest members that may be offline without stalling new messages, as a fraction of all members.
    #[arg(long, value_name = "FRACTION", default_value_t = params::DEFAULT_OFFLINE_FRACTION)]
    offline: f64,
    /// Highest acceptable probability that consistency or totality fails for any message.
    #[arg(long, value_name = "PROBABILITY", default_value_t = params::DEFAULT_EPSILON)]
    epsilon: f64,
    /// Compute the thresholds for this sample size instead of searching for a small one.
    #[arg(long, value_name = "SIZE", conflicts_with = "check")]
    sample_size: Option<u16>,
    /// Evaluate these values instead of searching, and fail if they exceed a bound.
    #[arg(long, action = clap::ArgAction::Set, value_names = ["SAMPLE", "ECHO", "FEEDBACK", "READY", "COMMIT"])]
    check: Vec<u16>,
}

pub fn run(arguments: Arguments, json: bool) -> Result<()> {
    let model = FaultModel::new(arguments.nodes, arguments.byzantine, arguments.offline)?;
    let parameters = match arguments.check[..] {
        [sample_size, echo_threshold, feedback_threshold, ready_threshold, commit_threshold] => {
            let thresholds =
                Thresholds { sample_size, echo_threshold, feedback_threshold, ready_threshold, commit_threshold };
            model.evaluate_thresholds(thresholds, arguments.epsilon)?
        }
        _ => model.find_parameters(arguments.sample_size, arguments.epsilon)?,
    };
    let follower = model.compute_follower_parameters(parameters.thresholds);
    if json {
        let mut fields = serde_json::to_value(parameters)?;
        fields["follower_sample_size"] = follower.sample_size.into();
        fields["follower_report_threshold"] = follower.report_threshold.into();
        print_json(&fields)?;
    } else {
        let thresholds = parameters.thresholds;
        let faults = format!("{} Byzantine, {} more offline", model.byzantine_count, model.offline_count);
        let rows = [
            ("Members", format!("{} ({faults})", model.node_count)),
            ("Sample size", thresholds.sample_size.to_string()),
            ("Echo threshold", thresholds.echo_threshold.to_string()),
            ("Feedback threshold", thresholds.feedback_threshold.to_string()),
            ("Ready threshold", thresholds.ready_threshold.to_string()),
            ("Commit threshold", thresholds.commit_threshold.to_string()),
            ("Follower sample size", follower.sample_size.to_string()),
            ("Follower report threshold", follower.report_threshold.to_string()),
            ("Safety failure probability", format!("at most 10^{}", parameters.log10_safety_failure)),
            ("Stall probability", format!("at most 10^{}", parameters.log10_stall)),
        ];
        print_text(&format_table(rows.map(|(label, value)| [label.to_owned(), value])))?;
    }
    if !arguments.check.is_empty() {
        parameters.check_bounds(arguments.epsilon)?;
    }
    Ok(())
}
