# Computing thresholds quickly

**Problem.** The SciPy prototype tabulates every hypergeometric probability: three tables of 3,001 x 513 doubles (37 MB) at
3,000 members, and a linear scan over thresholds. Every node checks its roster at every start, and 3,000 nodes may start on
one machine.

**Changes.**

- A bound needs one threshold for all set sizes, which is one column. Marking one more node adds a single term to the tail, so a
  column takes linear time and 24 KB, and stays a sum of positive terms.
- Commit, ready and echo thresholds are bisected. The feedback scan starts where bound 5 passes, and stops when bound 2 alone
  exceeds the best total.

They were written together, so there is no separate figure for each. Single runs of a release build on a shared machine:

| Members | 50 | 300 | 3,000 | 10,000 | 30,000 |
|---|---|---|---|---|---|
| Search | 0.7 ms | 20 ms | 0.31 s | 0.67 s | 1.7 s |
| Check | 0.02 ms | 0.17 ms | 1.0 ms | 3.7 ms | 11 ms |

Thresholds and both rounded bounds equal the prototype's at 61 sizes from 2 to 30,000. Thresholds exist and pass the check at
every size up to 1,200, and at every 53rd size from there to 5,000. At these timings a cache was not worth adding.

**Pitfalls.**

- The ignition size depends on epsilon, and a smaller one can raise bound 1. Thresholds found for 1e-12 are therefore not
  certain to pass an evaluation at 1e-9. The check tries both ignition sizes.
- The prototype fails for one member. The first fix removed the double-echo allowance, and was wrong: bound 2 concedes the
  node's own vote, which is the whole threshold there. One honest node cannot disagree with another, so its safety bound is zero.

## Exact rules

The [manual](../docs/bounds.md#search-and-arithmetic) has the summary.

For a given `S`, the search takes the highest `C`, then the highest `R`, that keep the commit phase below half the stall
limit with `h - o` voters and below `epsilon / 100` with `h - l`. For each `F` it takes the highest live `E`, and keeps the
pair with the lowest safety bound. It bisects on `S`. Integer rounding makes feasibility slightly non-monotonic, so `S`
can be a few above the minimum: 2,999 members get 508. The search affects only efficiency, because the result is evaluated
with the formulas above.
