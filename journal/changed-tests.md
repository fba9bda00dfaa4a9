# Changes to existing tests and checkers

A fault test or checker may change only if it was wrong or a fix removed its set-up, and its replacement must be as strict.
An independent checker (model-labelled), which wrote none of the changes, read those from c2e6028 to e81ed66. It built and ran nothing.
The verdicts describe e81ed66, before any correction. The fixtures `format-1`, `format-2` and `release-0.1.0`, and `tools/promise-check`, are unchanged.

## Tests and checkers

| Change | Verdict |
|---|---|
| `format_rotated_deliveries` hides one alias per update | **Weaker.** It also hides aliases of updates that were not pending. The depleted-roster test should expect none. |
| `merges_hosts_and_reports_missing_one` starts after 30 s instead of 4 s | **Doubtful.** The assertions are the same, but no recorded measurement rules out a slower start. |
| `higher_version_replaces_a_branch_…` expects a fork report | Justified, but **weaker**: the second node's report is no longer asserted. |
| `long_pruned_chain_is_one_gap_after_one_timeout` | Unchanged but **weaker**: all members answer, so the pull bound no longer spans a timeout. |
| `request_without_a_cursor_is_not_refused_during_pruning` has 4 members | Same assertions. **Not rerun** without its fix. |
| The totality checker has fewer exemptions; the simulated client retries after pruning | Stricter. |
| The order checker ranks an update by its lowest delivered copy | Justified: it rejected a correct order. A new test keeps the negative case. |
| The simulated client ignores `Event::Failed` | As strict: an undelivered publication still violates liveness. |
| The emulated link charges nothing for dropped datagrams | Restores the earlier behavior. |
| Two gap tests stop one member; `GapTimer` and its tests are removed | Justified: the old tests required premature gaps. New tests cover both outcomes. |
| Delivery from reports without a quorum | Justified by roster confirmation. It asserts both the wait and the delivery. |
| Counts of copies after a rotation, wire version 3, rejection size, log format 3 | As strict: exact new values. Format 2 has an upgrade test. |
| The store's model resumes past pruned aliases | Justified. It asserts the exact position. |
| A recovering node answers 503, or marks a receipt `provisional` | Justified: it cannot know the outcome. The new answers are asserted exactly. |
| Console: mouse clicks, two corrected texts, retry of 429 in the set-up | Stricter, as strict and justified, respectively. |
| TLS, tokens, filters, retired keys, the failover mock, one mutation pattern, moved functions, `strace` in CI | As strict or stricter. |

## Replaced reproduction scripts

| Cases | Verdict |
|---|---|
| Enrolment in allowed steps (R1, R2, R3, R7, R8, R10, M7) | The single step is refused. Same sizes and assertions. Hostile nodes in R1 to R3 run the old rules, which preserves the attacks. |
| Longer minority branch (R6) | The majority now refuses that branch. Stricter. |
| Failed outbox sync (U3), restore of a deleted update (U4) | The set-ups contradict the new rules. Same final assertions. |
| Other triggers for aliases, key expiry and signing again (U6, U7, U8) | The set-ups are removed. Same or more assertions. For these and M7, **no failing run** on the old code was found. |
| A replaced key vouches for itself (R5) | **Weaker.** The forged message's link is no longer delivered, which blocks it whatever the key rule does. |
| A shrink strands a saved update; a single survivor (R7) | **Weaker by design**: a copy with a new id, or a reported failure, passes. `docs/promises.md` must state both limits. |
| Truncation behind a proxy (Q19) | **Doubtful.** The original, whose proxy drops all response headers, still fails. |

## Tests of known issues

All 13 expect a panic with their own label, so a failed precondition fails the test.

| Tests | Verdict |
|---|---|
| M10, M11 (two), N12, Q4, R14, U4, U7 (pruned original), U13 | Specific, and a fix would make them fail. |
| U7 (checkpoint) | **No fix would make it fail**: a client that received the other copy has the same constructed checkpoint. |
| M5, M15 | **Too broad**: a permanent stall, or any wrong list of deliveries, also passes. |
| R3 | **Doubtful**: a transient `key_mismatch` after a fix would still pass. |

## Corrections

The three weaker tests, the start delay and the four doubtful tests of known issues were corrected as the checker proposed, and `docs/promises.md` states the limits.
The replacements for M7, U3, U4 and two U7 cases show their bugs at c2e6028. Those for U6, U8 and three U7 cases are invalid there, since that release does not sign again at a
roster change. The R5 replacement stays weaker. Three API tests that expect 503 for an unsaved update at a recovering node changed after e81ed66, and had no second reader.
