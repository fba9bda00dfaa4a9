# Reserved rates

## Problem

Relays served the sender with the lowest usage per quota. A quota must be generous, so a fifth of the members held about four times the budget in
weight, and a flood ranked as well as an honest hub at an eighth of its quota. Traces of `flood-hub` showed the hub's backlog growing for the whole run,
also on faster links.

## The roster

A member now has a reserved rate, and the rates sum to at most the budget.

| Option | Verdict |
|---|---|
| Store the rate in the unused `burst_bytes` | Released rosters hold arbitrary values there, which would become rates. |
| A second member type for format 2 | Chunks, differences, the log and transfers would each need the format. |
| A third value of the revoked byte, followed by the rate | Chosen. Members without a rate keep their bytes and chunk hashes, and one type reads both formats. |

An observer role is not in the format: a node that accepted the value without building the role would count an observer as a voter. It can become a fourth value.

A roster without any stated rate divides its budget by quota, so released hubs keep their precedence. Stating the first rate makes all other members equal, which
demotes the other hubs; the edit warns of that. A stated rate raises a lower quota, or a member with 1 MB/s reserved and the default quota would get 429 after 49 minutes.
A derived rate does not, because in a small roster it exceeds every quota.

## The benchmark's roster

The roster must not depend on who is Byzantine, but the workload's Zipf distribution covers only the honest members. At 3,000 members, by calculation:

| Rates | Attackers hold | Worst honest traffic over its rate |
|---|---|---|
| Zipf by rank; the adversary draws one of the top five | 16 to 26% | Up to 1.72, if it draws the first |
| Equal within each five ranks | 20% | 1.19 for the hub, 1.49 in the tail |
| Four Zipf weights and their mean; hostile hubs take the mean | 20% | 1.05 |

The last is used. Outside the hub class the adversary chooses freely, so hostile placement is as strong as before, and the tests' small scenarios keep their attackers.

The honest 9.2 MB/s and the attackers' 2.2 MB/s exceed the budget of 11 MB/s. If all attackers flood on 200 Mbit/s, some sender must therefore fall behind.

## What reservations gain alone, on trees

`simulate --rate 2000 --duration 12 --network wan --byzantine 0.2 --seed 101`, one run each; 160 nodes with `--full-quorums`. The figures are p50 / p99 in ms, and no run had a violation.
"Before" is eb39fb9 with 13 MB/s. The other columns have reserved rates as the weights of the same fair order, 11 MB/s, and the adversary's new choice of hubs.

| Nodes, behavior | Before | Borrowing up to 80% of the budget | Up to 95% |
|---|---|---|---|
| 160, `flood-hub` | 1,334 / 8,355 | 1,048 / 7,238 | Not run |
| 20, `flood-hub` | 1,312 / 2,229 | Not run | 1,260 / 2,357 |
| 20, `silent` | 536 / 1,052 | 566 / 1,887 | 546 / 776 |
| 20, `mixed` | 535 / 691 | 575 / 2,196 | 558 / 997 |

**Weights alone do not cure the flood.** The expectation was a p99 under 3 s. But the benchmark's hub is 5% above its rate, and that order makes a sender a borrower after 3 s of its rate.

The first version was even worse without a flood: borrowers got 80% of the budget, or 8.8 MB/s, which is less than the honest traffic. 95% restores the earlier 10.4 MB/s. With 100%, `silent` and `mixed` had the same figures.
