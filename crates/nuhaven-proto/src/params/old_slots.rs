//! The thresholds for slots of an older roster version. "Roster changes" in `docs/bounds.md` derives them.

use super::bounds::{Bounds, unpack_thresholds};
use super::probability::{LOG_ZERO, add_logs};
use super::{DEFAULT_EPSILON, FaultModel, ParamsError, Thresholds};
use crate::types::MAX_MEMBER_COUNT;
use crate::types::Seq;

/// Returns the thresholds that apply, in a sample of the `current` roster, to a slot of the `old` one. Each argument is
/// a roster's number of active members and its thresholds.
///
/// Echoes never count. If an equivocator may have obtained honest readies for a second version under `old`,
/// `feedback_threshold` is raised until those cannot spread. If no value suffices, no vote counts.
pub fn compute_old_slot_thresholds(
    old: (usize, Thresholds),
    current: (usize, Thresholds),
) -> Result<Thresholds, ParamsError> {
    let create_bounds =
        |(node_count, thresholds)| FaultModel::with_defaults(node_count)?.create_bounds(thresholds, DEFAULT_EPSILON);
    let (old_bounds, bounds) = (create_bounds(old)?, create_bounds(current)?);
    let feedback_threshold = find_feedback_threshold(&old_bounds, old.1, &bounds, current.1);
    Ok(feedback_threshold.map_or(Thresholds::UNREACHABLE, |feedback_threshold| Thresholds {
        echo_threshold: Thresholds::UNREACHABLE.echo_threshold,
        feedback_threshold,
        ..current.1
    }))
}

fn find_feedback_threshold(old_bounds: &Bounds, old: Thresholds, bounds: &Bounds, current: Thresholds) -> Option<u16> {
    let [echo, feedback, ready, _] = unpack_thresholds(old);
    let spread = old_bounds.bound_minority_spread(echo, feedback, old_bounds.honest_count);
    if spread.by_echo == LOG_ZERO {
        return Some(current.feedback_threshold);
    }
    let (log, ready_count) = (|count: usize| (count as f64).ln(), spread.size - 1);
    // Feedback in all later versions together may multiply bound 1 by e.
    let later_readies = spread.per_node + log(old_bounds.honest_count - ready_count) - log(spread.size);
    let old_commits =
        log(old_bounds.honest_count) + old_bounds.sample.log_at_least(ready_count + old_bounds.byzantine_count, ready);
    let commit_count = count_honest_commits(old).min(count_honest_commits(current));
    let early_decision = bound_subsets(log(MAX_MEMBER_COUNT), ready_count)
        + bound_subsets(add_logs(old_commits, later_readies), commit_count);
    if commit_count <= ready_count && early_decision > (DEFAULT_EPSILON / 100.0).ln() {
        return None;
    }
    let per_node = later_readies - log(bounds.honest_count) - log(Seq::MAX_ROSTER_VERSION.into());
    let voter_count = ready_count.min(bounds.honest_count) + bounds.byzantine_count;
    (current.feedback_threshold..=current.ready_threshold)
        .find(|&threshold| bounds.sample.log_at_least(voter_count, threshold.into()) <= per_node)
}

/// Returns how many of the commits for a decision are honest at least, by bound 5.
fn count_honest_commits(thresholds: Thresholds) -> usize {
    (usize::from(thresholds.commit_threshold) + 1).saturating_sub(thresholds.feedback_threshold.into())
}

/// Bounds the sum, over all subsets of `size` elements, of the product of their weights. `log_total` is the logarithm
/// of the sum of all weights.
fn bound_subsets(log_total: f64, size: usize) -> f64 {
    size as f64 * log_total - libm::lgamma(size as f64 + 1.0)
}
