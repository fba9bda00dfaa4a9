//! Sample size and vote thresholds, computed from the failure bounds that `docs/bounds.md` derives.

mod bounds;
mod old_slots;
mod probability;
mod search;
#[cfg(test)]
mod tests;

use serde::{Deserialize, Serialize};

use bounds::Bounds;
pub use old_slots::compute_old_slot_thresholds;
use probability::Hypergeometric;

/// The safety failure probability that new thresholds are computed for.
pub const DEFAULT_EPSILON: f64 = 1e-12;
/// The highest safety failure probability that a node accepts in a roster.
pub const MAX_EPSILON: f64 = 1e-9;
/// The highest probability that any honest node stalls while `offline_count` honest nodes are down.
pub const MAX_STALL_PROBABILITY: f64 = 1e-3;
pub const DEFAULT_BYZANTINE_FRACTION: f64 = 0.2;
pub const DEFAULT_OFFLINE_FRACTION: f64 = 0.1;
pub const MAX_NODE_COUNT: usize = 32_768;
const MAX_SEARCHED_SAMPLE_SIZE: usize = 2_500;
pub const MAX_FOLLOWER_SAMPLE_SIZE: u16 = 128;
/// The highest probability that Byzantine members alone reach `report_threshold` at any honest node.
pub const FOLLOWER_EPSILON: f64 = 1e-13;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Thresholds {
    pub sample_size: u16,
    pub echo_threshold: u16,
    pub feedback_threshold: u16,
    pub ready_threshold: u16,
    pub commit_threshold: u16,
}

impl Thresholds {
    /// Returns how many members of the sample must vote for a new message to be delivered.
    pub fn get_required_voter_count(&self) -> usize {
        self.echo_threshold.max(self.ready_threshold).into()
    }

    /// The voting members of a sample that a new message needs in order to pass every threshold.
    pub fn get_quorum_size(&self) -> usize {
        self.echo_threshold.max(self.ready_threshold).max(self.commit_threshold).into()
    }

    /// No count reaches these, so only delivery reports and descendants decide.
    pub const UNREACHABLE: Self = Self {
        sample_size: 0,
        echo_threshold: u16::MAX,
        feedback_threshold: u16::MAX,
        ready_threshold: u16::MAX,
        commit_threshold: u16::MAX,
    };
}

/// How a node that casts no votes decides: `report_threshold` delivery reports from the first `sample_size` members
/// of its sample.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FollowerParameters {
    pub sample_size: u16,
    pub report_threshold: u16,
}

/// Thresholds with their bounds, which are rounded to two decimals and clamped to `-999..=0`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Parameters {
    #[serde(flatten)]
    pub thresholds: Thresholds,
    pub log10_safety_failure: f64,
    pub log10_stall: f64,
}

impl Parameters {
    pub fn check_bounds(&self, epsilon: f64) -> Result<(), ParamsError> {
        if self.log10_safety_failure <= epsilon.log10() && self.log10_stall <= MAX_STALL_PROBABILITY.log10() {
            return Ok(());
        }
        Err(ParamsError::BoundExceeded { parameters: *self, epsilon })
    }
}

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum ParamsError {
    #[error("{name} {value} is outside the range {min} to {max}")]
    Range { name: &'static str, value: f64, min: f64, max: f64 },
    #[error("epsilon {0} must be above 0 and below 1")]
    Epsilon(f64),
    #[error(
        "no thresholds meet epsilon {epsilon:e} with {} Byzantine and {} offline of {} nodes",
        model.byzantine_count, model.offline_count, model.node_count
    )]
    Infeasible { model: FaultModel, epsilon: f64 },
    #[error(
        "the thresholds bound safety failure by 10^{} (limit {epsilon:e}) and stalls by 10^{} \
         (limit {MAX_STALL_PROBABILITY:e})",
        parameters.log10_safety_failure, parameters.log10_stall
    )]
    BoundExceeded { parameters: Parameters, epsilon: f64 },
}

/// Returns the thresholds of a roster with `node_count` active members.
pub fn compute_thresholds(node_count: usize) -> Result<Thresholds, ParamsError> {
    Ok(FaultModel::with_defaults(node_count)?.find_parameters(None, DEFAULT_EPSILON)?.thresholds)
}

/// Like [`compute_thresholds`], for a fixed `sample_size`. A `sample_size` of `node_count` gives full quorums.
pub fn compute_thresholds_for_sample(node_count: usize, sample_size: u16) -> Result<Thresholds, ParamsError> {
    Ok(FaultModel::with_defaults(node_count)?.find_parameters(Some(sample_size), DEFAULT_EPSILON)?.thresholds)
}

/// Checks a roster's thresholds against [`MAX_EPSILON`] and [`MAX_STALL_PROBABILITY`].
pub fn check_thresholds(node_count: usize, thresholds: Thresholds) -> Result<(), ParamsError> {
    let model = FaultModel::with_defaults(node_count)?;
    // `epsilon` only selects the ignition size. Every ignition size gives a valid bound.
    let check_at = |epsilon| model.evaluate_thresholds(thresholds, epsilon)?.check_bounds(MAX_EPSILON);
    check_at(DEFAULT_EPSILON).or_else(|_| check_at(MAX_EPSILON))
}

/// Returns how many honest members must be ready for a message, or have delivered it, for it to spread to all others.
/// That is `feedback_threshold` if the sample is the whole roster, and more otherwise.
pub fn compute_ignition_size(node_count: usize, thresholds: Thresholds) -> Result<usize, ParamsError> {
    let bounds = FaultModel::with_defaults(node_count)?.create_bounds(thresholds, DEFAULT_EPSILON)?;
    Ok(bounds.compute_ignition_size(thresholds, DEFAULT_EPSILON))
}

/// The network size and the faults to tolerate.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct FaultModel {
    pub node_count: usize,
    pub byzantine_count: usize,
    /// Honest nodes that may be down without stalling new messages.
    pub offline_count: usize,
}

impl FaultModel {
    /// Rounds both fractions of `node_count` down. A positive `offline_fraction` means at least one node, unless
    /// the network is too small to tolerate that in addition to its Byzantine nodes.
    pub fn new(node_count: usize, byzantine_fraction: f64, offline_fraction: f64) -> Result<Self, ParamsError> {
        check_range("node_count", node_count as f64, 1.0, MAX_NODE_COUNT as f64)?;
        check_range("byzantine_fraction", byzantine_fraction, 0.0, 0.49)?;
        check_range("offline_fraction", offline_fraction, 0.0, 0.49)?;
        // In `f64`, 0.29 * 100 is slightly below 29.
        let count_nodes = |fraction: f64| (fraction * node_count as f64 + 1e-9) as usize;
        let byzantine_count = count_nodes(byzantine_fraction);
        let offline_count = count_nodes(offline_fraction).max(usize::from(offline_fraction > 0.0));
        let mut model = Self { node_count, byzantine_count, offline_count };
        if offline_count == 1 && (node_count == 1 || model.find_parameters(None, DEFAULT_EPSILON).is_err()) {
            model.offline_count = 0;
        }
        Ok(model)
    }

    pub fn get_honest_count(self) -> usize {
        self.node_count - self.byzantine_count
    }

    /// Returns how many honest nodes may echo twice in one slot, after a disk loss.
    pub fn get_double_echo_count(self) -> usize {
        (self.node_count * bounds::DOUBLE_ECHO_PERCENT).div_ceil(100)
    }

    /// Returns the most honest echoes that all versions of a slot but one can have.
    pub fn get_minority_size(self) -> usize {
        (self.get_honest_count() + self.get_double_echo_count()) / 2
    }

    pub fn with_defaults(node_count: usize) -> Result<Self, ParamsError> {
        Self::new(node_count, DEFAULT_BYZANTINE_FRACTION, DEFAULT_OFFLINE_FRACTION)
    }

    /// Without a `sample_size`, bisects for one; integer rounding can leave the result a few above the minimum.
    pub fn find_parameters(self, sample_size: Option<u16>, epsilon: f64) -> Result<Parameters, ParamsError> {
        self.check_arguments(sample_size.unwrap_or(1), epsilon)?;
        let (mut low, mut high) = match sample_size {
            Some(size) => (usize::from(size), usize::from(size)),
            None => (1, self.node_count.min(MAX_SEARCHED_SAMPLE_SIZE)),
        };
        let mut best = None;
        while low <= high {
            let size = (low + high) / 2;
            match search::find_thresholds(&Bounds::new(self, size), epsilon) {
                Some(thresholds) => (best, high) = (Some(thresholds), size - 1),
                None => low = size + 1,
            }
        }
        self.evaluate_thresholds(best.ok_or(ParamsError::Infeasible { model: self, epsilon })?, epsilon)
    }

    fn create_bounds(self, thresholds: Thresholds, epsilon: f64) -> Result<Bounds, ParamsError> {
        self.check_arguments(thresholds.sample_size, epsilon)?;
        for (name, value) in [
            ("echo_threshold", thresholds.echo_threshold),
            ("feedback_threshold", thresholds.feedback_threshold),
            ("ready_threshold", thresholds.ready_threshold),
            ("commit_threshold", thresholds.commit_threshold),
        ] {
            check_range(name, value.into(), 1.0, thresholds.sample_size.into())?;
        }
        Ok(Bounds::new(self, thresholds.sample_size.into()))
    }

    /// Computes the bounds of `thresholds`, with the ignition size that suits a target of `epsilon`.
    pub fn evaluate_thresholds(self, thresholds: Thresholds, epsilon: f64) -> Result<Parameters, ParamsError> {
        let bounds = self.create_bounds(thresholds, epsilon)?;
        let to_log10 = |value: f64| ((value / std::f64::consts::LN_10).clamp(-999.0, 0.0) * 100.0).round() / 100.0;
        Ok(Parameters {
            thresholds,
            log10_safety_failure: to_log10(bounds.bound_safety(thresholds, epsilon).total),
            log10_stall: to_log10(bounds.bound_stall(thresholds)),
        })
    }

    /// Returns the lowest `report_threshold` that meets [`FOLLOWER_EPSILON`], or `feedback_threshold` if that is
    /// lower: the follower sample is a subset of the sample, whose Byzantine members bound 5 limits.
    pub fn compute_follower_parameters(self, thresholds: Thresholds) -> FollowerParameters {
        let sample_size = thresholds.sample_size.min(MAX_FOLLOWER_SAMPLE_SIZE).min(self.node_count as u16);
        let sample = Hypergeometric::new(self.node_count, sample_size.into());
        let limit = (FOLLOWER_EPSILON / (self.node_count - self.byzantine_count) as f64).ln();
        let is_safe = |count: &u16| sample.log_at_least(self.byzantine_count, usize::from(*count)) <= limit;
        let report_threshold =
            (1..thresholds.feedback_threshold).find(is_safe).unwrap_or(thresholds.feedback_threshold);
        FollowerParameters { sample_size, report_threshold }
    }

    fn check_arguments(self, sample_size: u16, epsilon: f64) -> Result<(), ParamsError> {
        check_range("sample_size", sample_size.into(), 1.0, self.node_count as f64)?;
        if epsilon > 0.0 && epsilon < 1.0 { Ok(()) } else { Err(ParamsError::Epsilon(epsilon)) }
    }
}

fn check_range(name: &'static str, value: f64, min: f64, max: f64) -> Result<(), ParamsError> {
    if (min..=max).contains(&value) { Ok(()) } else { Err(ParamsError::Range { name, value, min, max }) }
}
