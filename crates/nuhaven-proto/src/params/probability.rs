//! Hypergeometric and binomial probabilities as natural logarithms.
//!
//! Tails are sums of positive terms, never `1 - cdf`, so they keep their relative precision far below 1e-300.

pub const LOG_ZERO: f64 = f64::NEG_INFINITY;

/// The number of marked nodes in a uniform sample of `sample_size` out of `node_count` nodes.
pub struct Hypergeometric {
    node_count: usize,
    sample_size: usize,
    log_factorials: Vec<f64>,
}

impl Hypergeometric {
    pub fn new(node_count: usize, sample_size: usize) -> Self {
        let log_factorials = (0..=node_count).map(|value| libm::lgamma(value as f64 + 1.0)).collect();
        Self { node_count, sample_size, log_factorials }
    }

    /// The binomial coefficient. `total` must not exceed `node_count`.
    pub fn log_choose(&self, total: usize, chosen: usize) -> f64 {
        let Some(rest) = total.checked_sub(chosen) else { return LOG_ZERO };
        self.log_factorials[total] - self.log_factorials[chosen] - self.log_factorials[rest]
    }

    /// The sample holds exactly `hit_count` of `marked_count` nodes.
    pub fn log_exactly(&self, marked_count: usize, hit_count: usize) -> f64 {
        self.log_choose(marked_count, hit_count)
            + self.log_choose(self.node_count - marked_count, self.sample_size - hit_count)
            - self.log_choose(self.node_count, self.sample_size)
    }

    /// The sample holds at least `threshold` of `marked_count` nodes.
    pub fn log_at_least(&self, marked_count: usize, threshold: usize) -> f64 {
        sum_logs((threshold..=self.sample_size).map(|hit_count| self.log_exactly(marked_count, hit_count)))
    }

    /// The sample holds fewer than `threshold` of `marked_count` nodes.
    pub fn log_below(&self, marked_count: usize, threshold: usize) -> f64 {
        self.log_at_least(self.node_count - marked_count, self.sample_size + 1 - threshold)
    }

    /// [`Self::log_at_least`] for every `marked_count`, in linear time. `threshold` is in `1..=sample_size`.
    pub fn tabulate_at_least(&self, threshold: usize) -> Vec<f64> {
        let mut tails = vec![LOG_ZERO; self.node_count + 1];
        for marked_count in 0..self.node_count {
            // Marking one more node adds the samples that have `threshold - 1` hits and contain that node.
            let inclusion = (self.sample_size + 1 - threshold) as f64 / (self.node_count - marked_count) as f64;
            let increment = self.log_exactly(marked_count, threshold - 1) + inclusion.ln();
            tails[marked_count + 1] = add_logs(tails[marked_count], increment);
        }
        tails
    }

    /// [`Self::log_below`] for every `marked_count`.
    pub fn tabulate_below(&self, threshold: usize) -> Vec<f64> {
        let mut tails = self.tabulate_at_least(self.sample_size + 1 - threshold);
        tails.reverse();
        tails
    }
}

/// Chernoff bound on at least `success_count` successes in `trial_count` independent trials.
pub fn bound_binomial_tail(trial_count: usize, log_probability: f64, success_count: usize) -> f64 {
    if success_count > trial_count {
        return LOG_ZERO;
    }
    // The clamps keep every logarithm finite.
    let log_success = log_probability.clamp(-1e6, -1e-15);
    let ratio = (success_count as f64 / trial_count.max(1) as f64).min(1.0 - 1e-15);
    if ratio.ln() <= log_success {
        return 0.0;
    }
    let log_failure = (-log_success.exp_m1()).ln();
    let divergence = ratio * (ratio.ln() - log_success) + (1.0 - ratio) * ((-ratio).ln_1p() - log_failure);
    -(trial_count as f64) * divergence
}

/// Returns `ln(exp(first) + exp(second))`.
pub fn add_logs(first: f64, second: f64) -> f64 {
    let (low, high) = if first < second { (first, second) } else { (second, first) };
    // A ratio below exp(-50) is under the precision of f64.
    if low <= high - 50.0 { high } else { high + (low - high).exp().ln_1p() }
}

pub fn sum_logs(terms: impl IntoIterator<Item = f64>) -> f64 {
    terms.into_iter().fold(LOG_ZERO, add_logs)
}
