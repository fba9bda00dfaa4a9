//! The five failure bounds of `docs/bounds.md`, as natural logarithms.

use super::probability::{Hypergeometric, LOG_ZERO, add_logs, bound_binomial_tail, sum_logs};
use super::{FaultModel, Thresholds};

/// Share of all nodes that are honest but echo twice in one slot after a disk loss.
pub(super) const DOUBLE_ECHO_PERCENT: usize = 1;
/// Share of all nodes that are honest but crash before their ready vote reaches every subscriber.
const LOST_READY_PERCENT: usize = 2;

/// The bounds for one fault model and one sample size. All thresholds are in `1..=sample_size`.
pub struct Bounds {
    pub sample: Hypergeometric,
    pub sample_size: usize,
    /// Honest nodes that vote in the liveness bound.
    pub online_count: usize,
    /// Honest nodes that vote in the totality bound.
    pub reliable_count: usize,
    pub honest_count: usize,
    pub byzantine_count: usize,
    double_echo_count: usize,
}

pub struct SafetyBound {
    pub total: f64,
    /// The term of bound 2, which grows with `feedback_threshold`.
    pub early_decision: f64,
}

/// Bound 1, and its terms at the `size` that gives the lowest `total`.
pub struct MinoritySpread {
    /// A minority version gets `size` honest readies.
    pub total: f64,
    pub size: usize,
    /// One node becomes ready by echoes, and by echoes or feedback.
    pub by_echo: f64,
    pub per_node: f64,
}

impl Bounds {
    pub fn new(model: FaultModel, sample_size: usize) -> Self {
        let FaultModel { node_count, byzantine_count, offline_count } = model;
        let honest_count = node_count - byzantine_count;
        Self {
            sample: Hypergeometric::new(node_count, sample_size),
            sample_size,
            online_count: honest_count - offline_count,
            reliable_count: honest_count - offline_count.min((node_count * LOST_READY_PERCENT).div_ceil(100)),
            honest_count,
            byzantine_count,
            double_echo_count: model.get_double_echo_count(),
        }
    }

    /// Consistency or totality fails for any message during the lifetime of the samples.
    pub fn bound_safety(&self, thresholds: Thresholds, epsilon: f64) -> SafetyBound {
        // Both consistency and totality are properties of pairs of honest nodes.
        if self.honest_count == 1 {
            return SafetyBound { total: LOG_ZERO, early_decision: LOG_ZERO };
        }
        let [echo, feedback, ready, commit] = unpack_thresholds(thresholds);
        let stalled = self.bound_stalled_feedback(feedback, self.reliable_count);
        let ignition_size = find_ignition_size(&stalled, epsilon);
        let ready_count = ignition_size + self.honest_count - self.reliable_count;
        let early_decision = self.bound_early_decision(ready, commit, ready_count);
        let total = sum_logs([
            self.bound_minority_spread(echo, feedback, ready_count).total,
            early_decision,
            stalled[ignition_size],
            self.bound_stalled_phase(ready, commit, self.reliable_count),
            self.bound_false_frontier(feedback),
        ]);
        SafetyBound { total, early_decision }
    }

    pub fn compute_ignition_size(&self, thresholds: Thresholds, epsilon: f64) -> usize {
        let stalled = self.bound_stalled_feedback(thresholds.feedback_threshold.into(), self.reliable_count);
        find_ignition_size(&stalled, epsilon)
    }

    /// An honest sender's message stalls at some node while only `online_count` nodes vote.
    pub fn bound_stall(&self, thresholds: Thresholds) -> f64 {
        let [echo, feedback, ready, commit] = unpack_thresholds(thresholds);
        add_logs(
            self.bound_stalled_phase(echo, feedback, self.online_count),
            self.bound_stalled_phase(ready, commit, self.online_count),
        )
    }

    /// Bound 1: a version echoed by a minority of honest nodes gets `ready_count` honest readies.
    pub fn bound_minority_spread(&self, echo: usize, feedback: usize, ready_count: usize) -> MinoritySpread {
        let echo_count = (self.honest_count + self.double_echo_count) / 2;
        let echo_sets = self.sample.log_choose(self.honest_count, echo_count);
        let by_echo = self.sample.log_at_least(echo_count + self.byzantine_count, echo);
        let by_feedback = self.sample.tabulate_at_least(feedback);
        let bounds = (1..=ready_count).map(|size| {
            let per_node = add_logs(by_echo, by_feedback[size - 1 + self.byzantine_count]);
            let total = echo_sets + (self.sample.log_choose(self.honest_count, size) + size as f64 * per_node);
            MinoritySpread { total, size, by_echo, per_node }
        });
        bounds.min_by(|first, second| first.total.total_cmp(&second.total)).expect("ready_count is positive")
    }

    /// Bound 2: a node decides while fewer than `ready_count` honest nodes are ready.
    fn bound_early_decision(&self, ready: usize, commit: usize, ready_count: usize) -> f64 {
        let ready_sets = self.sample.log_choose(self.honest_count, ready_count - 1);
        let per_node = self.sample.log_at_least(ready_count - 1 + self.byzantine_count, ready);
        let terms = (0..=self.sample_size).map(|byzantine_hits| {
            // The node may be in its own sample; that vote counts as Byzantine.
            let honest_commits = commit.saturating_sub(byzantine_hits + 1);
            let decision =
                ready_sets + bound_binomial_tail(self.sample_size - byzantine_hits, per_node, honest_commits);
            self.sample.log_exactly(self.byzantine_count, byzantine_hits) + decision.min(0.0)
        });
        (self.honest_count as f64).ln() + sum_logs(terms)
    }

    /// Bound 3, indexed by the initial number of votes: feedback stops before all `voter_count` nodes have voted.
    fn bound_stalled_feedback(&self, threshold: usize, voter_count: usize) -> Vec<f64> {
        let below = self.sample.tabulate_below(threshold);
        let mut bounds = vec![LOG_ZERO; voter_count + 1];
        for size in (0..voter_count).rev() {
            let closed_set = self.sample.log_choose(voter_count, size) + (voter_count - size) as f64 * below[size];
            bounds[size] = add_logs(bounds[size + 1], closed_set);
        }
        bounds
    }

    /// Bound 4: all `voter_count` nodes cast one vote, yet some never cast the next.
    pub fn bound_stalled_phase(&self, entry: usize, feedback: usize, voter_count: usize) -> f64 {
        if entry < feedback {
            return 0.0;
        }
        let per_node = self.sample.log_below(voter_count, entry);
        let bounds = self.bound_stalled_feedback(feedback, voter_count).into_iter().enumerate();
        bounds
            .map(|(size, stalled)| {
                add_logs(bound_binomial_tail(voter_count, per_node, voter_count - size + 1), stalled)
            })
            .fold(f64::INFINITY, f64::min)
    }

    /// Bound 5: the Byzantine members of some sample reach `feedback` on their own.
    pub fn bound_false_frontier(&self, feedback: usize) -> f64 {
        (self.honest_count as f64).ln() + self.sample.log_at_least(self.byzantine_count, feedback)
    }
}

/// `stalled` is bound 3 for each initial number of votes.
fn find_ignition_size(stalled: &[f64], epsilon: f64) -> usize {
    stalled.partition_point(|bound| *bound >= epsilon.ln() - 100f64.ln()).max(1)
}

pub fn unpack_thresholds(thresholds: Thresholds) -> [usize; 4] {
    let Thresholds { echo_threshold, feedback_threshold, ready_threshold, commit_threshold, .. } = thresholds;
    [echo_threshold, feedback_threshold, ready_threshold, commit_threshold].map(usize::from)
}
