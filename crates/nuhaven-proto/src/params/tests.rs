use num_bigint::BigUint;

use super::probability::{Hypergeometric, bound_binomial_tail};
use super::*;

fn create_thresholds(values: [u16; 5]) -> Thresholds {
    let [sample_size, echo_threshold, feedback_threshold, ready_threshold, commit_threshold] = values;
    Thresholds { sample_size, echo_threshold, feedback_threshold, ready_threshold, commit_threshold }
}

fn count_subsets(total: usize, chosen: usize) -> BigUint {
    (0..chosen).fold(1u8.into(), |count: BigUint, index| count * total.saturating_sub(index) / (index + 1))
}

/// The exact number of samples with a number of marked nodes in `hits`.
fn count_samples(node_count: usize, sample_size: usize, marked: usize, hits: std::ops::Range<usize>) -> BigUint {
    hits.map(|hit| count_subsets(marked, hit) * count_subsets(node_count - marked, sample_size - hit)).sum()
}

fn compute_log(value: &BigUint) -> f64 {
    let shift = value.bits().saturating_sub(64);
    (u64::try_from(value >> shift).unwrap() as f64).ln() + shift as f64 * std::f64::consts::LN_2
}

fn assert_exact_tails(node_count: usize, sample_size: usize, marked: usize, threshold: usize) {
    let sample = Hypergeometric::new(node_count, sample_size);
    let upper = [sample.log_at_least(marked, threshold), sample.tabulate_at_least(threshold)[marked]];
    let lower = [sample.log_below(marked, threshold), sample.tabulate_below(threshold)[marked]];
    for (results, hits) in [(upper, threshold..sample_size + 1), (lower, 0..threshold)] {
        let count = count_samples(node_count, sample_size, marked, hits);
        let expected = compute_log(&count) - compute_log(&count_subsets(node_count, sample_size));
        for actual in results {
            assert!(actual == expected || (actual - expected).abs() < 1e-9, "{actual} differs from {expected}");
        }
    }
}

#[test]
fn hypergeometric_tails_match_exact_integers() {
    for node_count in 1..=12 {
        for sample_size in 1..=node_count {
            for marked in 0..=node_count {
                (1..=sample_size).for_each(|threshold| assert_exact_tails(node_count, sample_size, marked, threshold));
            }
        }
    }
    for (marked, threshold) in [(600, 177), (1_815, 357), (2_100, 309), (600, 500)] {
        assert_exact_tails(3_000, 512, marked, threshold);
    }
}

#[test]
fn chernoff_bound_covers_the_exact_binomial_tail() {
    for (trials, tenths) in [(1, 5u8), (20, 1), (40, 3), (60, 9)] {
        let raise = |base: u8, exponent: usize| BigUint::from(base).pow(exponent as u32);
        for minimum in 0..=trials + 1 {
            let terms = (minimum..=trials)
                .map(|count| count_subsets(trials, count) * raise(tenths, count) * raise(10 - tenths, trials - count));
            let exact = compute_log(&terms.sum()) - compute_log(&raise(10, trials));
            let bound = bound_binomial_tail(trials, (f64::from(tenths) / 10.0).ln(), minimum);
            assert!((exact - 1e-9..=exact + 3.0).contains(&bound), "bound {bound}, exact {exact}");
        }
    }
}

/// Runs the voting rule on every assignment of samples to the online nodes.
#[test]
fn stall_bound_covers_exhaustive_enumeration() {
    for (node_count, voter_count, sample_size, entry, feedback) in
        [(6, 5, 3, 3, 1), (6, 5, 3, 3, 2), (7, 4, 2, 2, 1), (6, 4, 3, 2, 1)]
    {
        let samples: Vec<u32> = (0..1u32 << node_count).filter(|sample| sample.count_ones() == sample_size).collect();
        let (voters, assignment_count) = ((1 << voter_count) - 1, samples.len().pow(voter_count));
        let is_stalled = |assignment: &usize| {
            let mut voted = 0;
            for node in (0..voter_count * voter_count).map(|step| step % voter_count) {
                let sample = samples[assignment / samples.len().pow(node) % samples.len()];
                voted |=
                    u32::from((sample & voters).count_ones() >= entry || (sample & voted).count_ones() >= feedback)
                        << node;
            }
            voted != voters
        };
        let exact = (0..assignment_count).filter(is_stalled).count() as f64 / assignment_count as f64;
        let bounds = Bounds::new(FaultModel::new(node_count, 0.0, 0.0).unwrap(), sample_size as usize);
        let bound = bounds.bound_stalled_phase(entry as usize, feedback as usize, voter_count as usize).exp();
        assert!(exact > 0.0 && exact <= bound + 1e-12, "bound {bound}, exact {exact}");
    }
}

/// The expected values come from an independent implementation that scans every threshold with SciPy.
#[test]
fn search_matches_reference_values() {
    for (node_count, values, log10_safety_failure, log10_stall) in [
        (4, [4, 3, 1, 3, 3], -999.0, -999.0),
        (5, [5, 4, 2, 4, 4], -999.0, -999.0),
        (10, [10, 7, 3, 7, 7], -999.0, -999.0),
        (50, [45, 31, 12, 30, 30], -28.49, -8.75),
        (100, [85, 59, 29, 55, 55], -12.83, -3.35),
        (300, [216, 149, 83, 143, 135], -23.81, -3.65),
        (1_000, [350, 243, 127, 234, 210], -14.07, -3.7),
        (3_000, [512, 357, 177, 344, 309], -12.4, -3.59),
        (10_000, [748, 523, 245, 506, 457], -12.17, -3.73),
    ] {
        let expected = Parameters { thresholds: create_thresholds(values), log10_safety_failure, log10_stall };
        assert_eq!(FaultModel::with_defaults(node_count).unwrap().find_parameters(None, DEFAULT_EPSILON), Ok(expected));
    }
}

#[test]
fn computed_thresholds_pass_the_check_and_full_quorums_intersect() {
    for node_count in 1..=150 {
        assert_eq!(check_thresholds(node_count, compute_thresholds(node_count).unwrap()), Ok(()));
        let full = compute_thresholds_for_sample(node_count, node_count as u16).unwrap();
        assert_eq!(check_thresholds(node_count, full), Ok(()));
        assert!(2 * usize::from(full.echo_threshold) > node_count + node_count / 5);
        assert!(usize::from(full.feedback_threshold) > node_count / 5);
    }
}

#[test]
fn report_threshold_is_the_lowest_safe_count_in_exact_integers() {
    for node_count in [1, 4, 5, 10, 50, 100, 300, 1_000, 3_000, 5_000] {
        let (model, thresholds) =
            (FaultModel::with_defaults(node_count).unwrap(), compute_thresholds(node_count).unwrap());
        let FollowerParameters { sample_size, report_threshold } = model.compute_follower_parameters(thresholds);
        let size = usize::from(sample_size);
        let is_safe = |threshold: u16| {
            let unsafe_count = count_samples(node_count, size, model.byzantine_count, threshold.into()..size + 1);
            unsafe_count * (node_count - model.byzantine_count) * 10u64.pow(13) <= count_subsets(node_count, size)
        };
        assert!(report_threshold <= thresholds.feedback_threshold.min(sample_size));
        assert!(is_safe(report_threshold) && !is_safe(report_threshold - 1), "node_count {node_count}");
        assert!(node_count != 3_000 || (sample_size, report_threshold) == (128, 68));
    }
}

#[test]
fn unsafe_stalling_and_malformed_thresholds_are_refused() {
    for values in
        [[512, 330, 177, 344, 309], [512, 357, 150, 344, 309], [512, 357, 177, 250, 200], [512, 400, 177, 344, 309]]
    {
        assert!(matches!(check_thresholds(3_000, create_thresholds(values)), Err(ParamsError::BoundExceeded { .. })));
    }
    for values in [[0; 5], [3_001, 357, 177, 344, 309], [512, 513, 177, 344, 309], [512, 357, 0, 344, 309]] {
        assert!(matches!(check_thresholds(3_000, create_thresholds(values)), Err(ParamsError::Range { .. })));
    }
    assert!(FaultModel::new(100, f64::NAN, 0.1).is_err());
}

proptest::proptest! {
    #![proptest_config(proptest::test_runner::Config {
        cases: 5_000,
        rng_seed: proptest::test_runner::RngSeed::Fixed(1),
        ..Default::default()
    })]

    #[test]
    fn any_input_gives_finite_bounds(node_count in 1..30u16, values: [u16; 5], faults in [0.0..0.49, 0.0..0.49]) {
        let sample_size = values[0] % node_count + 1;
        let thresholds = Thresholds { sample_size, ..create_thresholds(values.map(|value| value % sample_size + 1)) };
        let model = FaultModel::new(node_count.into(), faults[0], faults[1]).unwrap();
        let parameters = model.evaluate_thresholds(thresholds, MAX_EPSILON).unwrap();
        assert!(parameters.log10_safety_failure.is_finite() && parameters.log10_stall.is_finite());
    }
}

#[test]
fn ignition_size_exceeds_the_feedback_threshold_only_in_sampled_rosters() {
    let compute_size = |node_count| compute_ignition_size(node_count, compute_thresholds(node_count).unwrap()).unwrap();
    assert_eq!([1, 5, 10].map(compute_size), [1, 2, 3]);
    assert!((3000 * 177 / 512..1500).contains(&compute_size(3000)));
}

#[test]
fn old_slot_thresholds_match_the_documented_table() {
    const NONE: u16 = Thresholds::UNREACHABLE.feedback_threshold;
    let describe_roster = |node_count| (node_count, compute_thresholds(node_count).unwrap());
    for (old_count, current_count, expected) in [
        (5, 10, 3),
        (80, 5, 2),
        (100, 100, 29),
        (100, 50, 19),
        (100, 10, NONE),
        (3000, 3000, 200),
        (3000, 1000, 186),
        (3000, 300, NONE),
    ] {
        let thresholds =
            compute_old_slot_thresholds(describe_roster(old_count), describe_roster(current_count)).unwrap();
        assert_eq!(thresholds.feedback_threshold, expected, "from {old_count} to {current_count} members");
        assert_eq!(thresholds.echo_threshold, NONE);
        assert_eq!(thresholds.commit_threshold == NONE, expected == NONE);
    }
}
