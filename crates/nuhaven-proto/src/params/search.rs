//! Threshold search for one sample size.

use super::bounds::Bounds;
use super::{MAX_STALL_PROBABILITY, Thresholds};

/// Takes the highest thresholds that stay live, then the feedback threshold with the lowest safety bound.
pub fn find_thresholds(bounds: &Bounds, epsilon: f64) -> Option<Thresholds> {
    let sample_size = bounds.sample_size;
    let stall_limit = (MAX_STALL_PROBABILITY / 2.0).ln();
    // The commit phase must finish for liveness and, with a lower limit, for totality.
    let limits = [(bounds.online_count, stall_limit), (bounds.reliable_count, (epsilon / 100.0).ln())];
    let commit = find_highest(1, sample_size, |commit| {
        limits.iter().all(|&(count, limit)| (2.0 * count as f64).ln() + bounds.sample.log_below(count, commit) < limit)
    })?;
    let ready = find_highest(commit, sample_size, |ready| {
        limits.iter().all(|&(count, limit)| bounds.bound_stalled_phase(ready, commit, count) < limit)
    })?;
    let max_unsafe_feedback = find_highest(1, commit, |feedback| bounds.bound_false_frontier(feedback) >= epsilon.ln());

    let (mut best, mut best_rank) = (None, (epsilon.ln(), 0));
    let mut echo = sample_size;
    for feedback in max_unsafe_feedback.unwrap_or(0) + 1..=commit {
        let is_live = |echo| bounds.bound_stalled_phase(echo, feedback, bounds.online_count) < stall_limit;
        if !is_live(echo) {
            let Some(lower_echo) = find_highest(feedback, echo - 1, is_live) else { break };
            echo = lower_echo;
        }
        let thresholds = Thresholds {
            sample_size: sample_size as u16,
            echo_threshold: echo as u16,
            feedback_threshold: feedback as u16,
            ready_threshold: ready as u16,
            commit_threshold: commit as u16,
        };
        let safety = bounds.bound_safety(thresholds, epsilon);
        if (safety.total, echo) < best_rank {
            (best, best_rank) = (Some(thresholds), (safety.total, echo));
        } else if safety.early_decision > best_rank.0 {
            break;
        }
    }
    best
}

/// Bisects `low..=high` for the highest value that satisfies `predicate`, which must hold for all lower values.
fn find_highest(mut low: usize, mut high: usize, predicate: impl Fn(usize) -> bool) -> Option<usize> {
    let mut highest = None;
    while low <= high {
        let middle = (low + high) / 2;
        if predicate(middle) {
            (highest, low) = (Some(middle), middle + 1);
        } else {
            high = middle - 1;
        }
    }
    highest
}
