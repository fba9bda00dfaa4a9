//! Max-min fairness.

/// Returns the highest limit on each of the `demands` that keeps their sum within `capacity`.
pub fn compute_fair_share(mut capacity: usize, demands: impl Iterator<Item = usize>) -> usize {
    let mut demands = Vec::from_iter(demands);
    demands.sort_unstable();
    for (rank, &demand) in demands.iter().enumerate() {
        let share = capacity / (demands.len() - rank);
        if demand > share {
            return share;
        }
        capacity -= demand;
    }
    usize::MAX
}
