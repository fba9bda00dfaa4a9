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

## Changes after release 0.3.0

An independent checker (model-labelled), which wrote none of the changes, read those from 720d581 to 2861ea1. It built and ran nothing. The verdicts describe the latter commit.

### Tests and checkers

| Change | Verdict |
|---|---|
| The vote monitor accepts a vote without the same vote for `prev`, and an echo with undelivered links, from a process that has searched | Justified by the new voting rule, but **weaker** than that rule. The exemption covers every sender until the process ends. Its grounds are checked at the end of the run, so a premature vote passes if `prev` is delivered later. They should precede the vote. |
| The promise check accepts one copy per roster version | Justified for pending updates, but **weaker**: it also accepts a copy of an update that was saved before the roster change. |
| The promise check ranks an update by its lowest copy | Justified: it rejected a correct order. Three negative cases remain. |
| The simulated client reads from a copy of the disk what a start has pruned by size | Justified: that 410 is correct. A start that prunes too much is no longer noticed this way. Any other loss also shows in the copy. |
| The monitor caches checked branches; a revoked node must refuse a roster | As strict. |
| A searching node's test expects the update of the sender whose history it lacks; the test of all rules has two more inputs | Justified: the old expectation was the bug. Both assert exact results. |
| R14: a real sender loses the message, instead of the test signing it | Justified: the fix is in the sender. Same final assertion. The older roster test injects the withheld message and keeps its times and assertions. |
| The volume snapshot test no longer swaps in another log | The fix removed that state. The swap remains for a file of 0.3.0, and new tests interrupt every log operation. |
| Q6: the mock's 503 has a `code` | Justified: a node always sends one. A 503 without it now counts as an unreachable node, and has its own test. |
| Four tests pass `provisional=true` or start at a cursor; N8 removes both markers | Set-up only. |
| N15 saves a client's key only if there is room; the pruned copy has index 100 of 200 | The fixes removed the set-ups. Same or more assertions. |
| Expected failures that became tests: M10 (searching), N8 (lost directory), N12, Q8, R3, R21, U7 (copy, retry), U8, U9, U13, U15 | Same or more assertions. |
| Wire version 4, log format 4, the truncating proxy, the Python example, the wait for stopped threads | As strict or stricter. |

### Tests of known issues

Each expects a panic with its own label and has a row in the README.

| Tests | Verdict |
|---|---|
| M5 (two), M10 (CPU), M11 (two), M15, M19, M20, N8, P1, Q4, R19, R25, U4, U5, U7 (two), U13, U14 | Specific, and a fix would make them fail. U13 shows only the first trigger of its row. |
| R23 | Specific. It contradicts `reply_precedes_a_later_update_if_the_cited_sender_returns_within_the_timeout`, so a fix must give up that order. |
| M12, M5 (maps among small updates) | **Too broad**: a permanent stall also passes. |
| M10 (random schedules) | **Too broad**: any violation on any of eight seeds passes. |
| R18 | **No correct fix would make it fail**: no node holds the original, and the test constructs the checkpoint. The row's delay of 20 s is not tested. |
| The row "None (U5)" | **Has no test.** |

### Fixtures

`format-1` to `format-3`, `release-0.1.0` and `release-0.2.0` are unchanged. Data of 0.3.0 has two upgrade tests: the sample log of format 3, and one outbox baseline file.
**Not covered:** a whole data directory of that release, its key files, and a pruned log, so `move_format_3_updates` never converts an entry in a test.
Closed since: `nuhaven-node/tests/release-0.3.0` has all three, and `tests/api/upgrade.rs` says how it was made. The migration was right. Without either call of
`move_format_3_updates`, `pruned_update_of_release_0_3_0_matches_its_undelivered_copy` fails. The test rewrites the queued file's creation time, because a checkout is a copy.

### Replaced reproduction scripts

Their author reports that all 30 cases show their bug at c2e6028, R5 in seven of eight runs. The checker read the changes and did not repeat those runs.

| Cases | Verdict |
|---|---|
| Hostile nodes in R1, R2 and R3 | **Weaker.** They run the fixed program, which casts no echo for an old slot, and some stay `recovering`. No script requires that the attack reaches an honest node. Unit tests cover the rules. |
| A replaced key vouches for itself (R5) | No longer weaker in its set-up: the link is delivered, so only the key rule blocks the message. |
| A shrink strands a saved update; a single survivor (R7) | **Weaker by design**, as before. `docs/promises.md` states both limits. |
| Signing again after a spare host (U6, U8) | Reported failures now pass, by the rule of U9. Two added variants keep the original assertions, and **no failing run** of them exists. |
| Restore of a deleted update (U4) | The update has no idempotency key, since one with a key now gets 202 instead of 204. That form is no longer run. |
| Growth in allowed steps (R7, R8, R10, M7), R6, U3, U7 | The fixes removed the set-ups. Same or more assertions. |

### Corrections and later changes

The same checker read the commits from 2861ea1 to 2339369, again without running them.

| Change | Verdict |
|---|---|
| The vote monitor requires an honest commit vote for the skipped `prev`, and a checked echo, before the vote | Corrected, with a negative case. The exemption still covers every sender of a process that has searched. |
| The promise check rejects a copy of an update that was saved under the old roster | Corrected, with a negative case. |
| Seven of the eight M10 seeds are an ordinary test | The eighth still fails, and was at first left out with its README row. Both are back, with two more seeds, and the test now rejects other kinds of violation. |
| M12 and M5 reject a stall; in R18 one of ten nodes holds the original; U5 (`late`) has a test | Corrected. R18's delay of 20 s is still untested. |
| The data directories of 0.3.0 | The gap is closed. The test of 0.2.0 has the same assertions, and no earlier fixture changed. |
| The simulator's check of applied rosters | As in 0.3.0 again. |
| A damaged roster backup prevents the start | The fix that the replaced test covered was undone. The new test asserts the refusal. |
| New known issues M35 (two), M36, M37, M39, N22 to N24, Q33, R26, U23 to U25 | Each has a row, and a fix would make it fail. M36 at first also passed if all history was skipped, which is corrected. R26 accepts any wrong list of deliveries, and has no control of its own. |
| The script in which read errors drop a pending update (U2) ends them 5 s into the next publish, instead of after its response | Justified: the node now waits for the read, so the original could not finish. The assertion is the same, and a node that answers at once runs the original case. No run on the old code is recorded. |
| Seeds 807416, 812190, 812268 (not traced) and 990657 (the simulated client does not retry a failed update) in `bug-M10-fault-schedules.md` | They have **no test** and no README row. |

## Changes after release 0.4.0

An independent checker (model-labelled), which wrote none of the changes, read those from a069a57 to 5906165. It also read e81ed66 to 720d581 and 2339369 to a069a57, which had had no second reader.
It ran the tests that it corrected and the new tests of known issues. It did not undo a fix to see a test fail.

### The two earlier ranges

No change is weaker. They restore assertions, a start delay of 4 s and the promise check's rate of 300 messages/s, narrow tests of known issues, and turn N22, N23 and parts of U24 and U25 into
ordinary tests with the same or stricter assertions. `request_without_a_cursor_is_not_refused_during_pruning` now damages every copy of its payload, which is set-up only.

### Tests and checkers

| Change | Verdict |
|---|---|
| The simulated client retries a restored update that fails, or stops waiting if its outcome is pruned (66419dd) | Justified by the outbox promise, but **weaker** than needed. The exemption outlived a wipe, and the report counts a reply as unpublished if its sender's log lacks the link, so one that no node delivered could pass. **Corrected**: a wipe ends the exemption, and some node must have delivered the update. The client still does not check that the other directory has signed anything. |
| The order checker accepts a second record more than the sender's age limit later (878ee1f) | Justified for a client's late retry, but **weaker**: it trusted the timestamps, so a node that repeated an update by itself, or after a clock jump, passed. **Corrected**: the client must also have retried that late in simulated time. It has a negative case, and the four seeds of both changes are now a test. |
| `retry_that_its_sender_has_pruned_is_an_alias_…` became two tests | Justified: its key had expired. Both assert exact results. |
| The checker follows the slots of links (700a573) | Justified. A message waits for the slot that it cites, and a true link names the same slot as before. Only false links and their descendants get the later deadline. It has a negative case. |
| `segments_of_format_1_expire_…` no longer expects one segment (5038573) | Justified: the pruning's records fill the active segment, and a segment without deliveries expires only with the next one. But **weaker**: any number of new segments passed. **Corrected** to at most one. |
| `pruned_delivery_is_remembered_while_its_copy_is_undelivered` has a limit of 512 KiB (5038573) | Justified: the fix removed its set-up. It also has smaller segments and the default age limit. Its negative assertion shows that the premise holds. |
| The test of U7 (copy) has a limit of 1 MiB; that of U5 (`late`) has three members that deny their votes | Justified: both old cases are ordinary tests. Three of ten is **outside the fault model**, so no test shows U5 with 20% liars. |
| A 503 without a code is an unknown outcome in the client's test | Justified: a node always sends a code. That case keeps the old result. |
| Two tests of stored keys have a present timestamp | Set-up only: a key from 1970 has expired. The directory of release 0.1.0 covers real old keys. |
| `follows_pruned_updates` waits up to 100 ms for its precondition | Set-up only. |
| The adversary drops, and the monitor checks, the new `Chains` packet; the client rejects `UnverifiableRetry`; the flipped-bit test checks `damaged_keys` | Stricter. |
| Expected failures that became tests: M10 (seeds), M20, M35 (two), M36 (corrupt records), M39, M41, N17, Q33, R25, R26, U23 to U25, U28 | Same or stricter assertions. |
| M37 and the rest of M36 are expected failures again, and the test of a full backlog no longer asserts the disk usage (4f776e7) | Justified: that fix was undone, and the test of M37 has the assertion. The test of M36 also passed on a permanent stall, which is **corrected**. |
| The promise check accepts `unverifiable_retry` (c5efef1) | **Weaker than the idempotency promise**: it tolerates the open bug U38, so the strict form would fail. It does so only after a disk loss that follows both the cited id and the first attempt, and has negative cases. |
| The console's tests delete failed updates between cases; the test of N27 has larger old segments | Set-up only. The test of N27 now shows a more extreme case than the example in its row. |
| Wire version 5, log format 5 | As strict. No released fixture changed, and format 4 and release 0.4.0 have upgrade tests. |

### Tests of known issues

Every row of the README has a test, and every such test has a row. The new ones fail at their own assertion, after their preconditions, and a fix would remove the panic that they expect.
Two new limits in `docs/promises.md` were weaker than the promises and had neither. They are now U23 (retry) and U30.
These statements have **no test**: the unreadable whole segment of M35, the backup of release 0.4.0 in U31, the clock step of U23, two of the three triggers of U40, and the second disk loss of U13.

## Changes after release 0.5.0

An independent checker (model-labelled), which wrote none of the changes, read those from 5fae9c4 to 9a7436a. It ran the four removed seeds, that of M61, the two scripts of R7 and the tests that it corrected.
It did not undo a fix to see a test fail. No released fixture changed, and release 0.5.0 has upgrade tests.

| Change | Verdict |
|---|---|
| The test of seed 1502236 (U26) was removed | **Weaker**: the seed still violates liveness at b441e3b. **Restored.** |
| Those of seeds 1506122 (R39) and 1507010 (U26) were removed | Justified: both fail at 5fae9c4 and pass at b441e3b, and their causes have scripted tests. U26 is open, so the second passes by its timing. |
| That of seed 1504634 became the test of M59 | **Weaker.** The seed passes at b441e3b without a fix. The replacement calls `poll_targets` with a mock predicate and measures no delay, so a fix in the engine would not end its failure. |
| The reused-key case of U40 became an ordinary test | **Weaker**: its earlier update had gained a link, so the original case no longer ran. **Restored**, and it passes. |
| The keys in `read_errors.rs` have timestamps | Justified, since a lookup now adds the timestamp. But no test read a key without one during read errors. **Corrected** with a new test. |
| `retry_and_reply_find_the_last_fetched_use_…` sends its reply before the pruning | Justified: the promises of 0.5.0 already refuse a new link to a pruned update. It now also asserts that refusal. |
| U30 became an ordinary test | It accepts a copy of the saved update after the timeout, which is the fix. It also rejects a `late` mark, and adds a restart. |
| M35, N29, N30, R29, R37, R38 and U47 became ordinary tests; U23 has a shared function; U31 has more tests | Same inputs, with the same or stricter assertions. |
| `format_version_5_matches_its_fixture` advances the clock by 500 ms | Set-up only: a start used to add them. It still compares every byte. |
| `sign_chain` derives other key hashes; `script.rs` does not count joining nodes as running | Set-up only. No test relates those hashes to others. |
| `Disk::run_maintenance` and `advance_minutes` finish the pruning scan | As strict: pruning still completes in one pass. So **no fault schedule** has a write or a crash between two steps of the scan. |
| The scripts of R7 for a shrink and a single survivor | **Weaker by design**, as before: they no longer require the original message at every member, which `docs/promises.md` excludes. Both show their bug at c2e6028 and pass at b441e3b. Their earlier text was not kept, so they were compared with the finders' reports. |

### Tests of known issues

Every row of the README has a test, and every such test has a row. A fix would make each fail in CI, except that of M59, and that of M61, which is ignored and so **never runs in CI**.
The seed of M61 still fails at b441e3b, with 6.4 s. The test of M60 accepted any kind of violation, which is **corrected**. These statements have **no expected-failure test**: the promise check in M19, the new key and the backup in U30,
the sender's own order in R38, the offline sender in R19, and the second disk loss of U13.

A developer (model-labelled) then closed most of these. No second reader has checked the changes.

| Item | Result |
|---|---|
| M59 | The mock's test is replaced by one that runs the engine and compares the durations of two recoveries. |
| The new key in U30, the sender's order in R38, the offline sender in R19, the second disk loss of U13 | Each has an expected failure. The first test of U13 shares its script, with the same inputs and comparison. |
| R42 (new), the rest of N36, six segments in N27 | Each has expected failures and a row. The test of R29 shares its set-up, with the same assertions. |
| M61 | **Still never runs in CI.** Its [entry](bug-M61-one-chain-per-query-round.md) has the search for a smaller case. The row now says 6.4 s. |
| The backup in U30, the promise check in M19 | **Still no test.** The scripts for the backup kept the order, so that clause is unconfirmed. |

### The last changes

A developer (model-labelled) who did not write them read these.

| Change | Verdict |
|---|---|
| The tests of U62 expect 503 instead of `queued`, and repeat the request afterwards | As strict: the fix of U67 removed the queued state, and they still check whether the update is new. |
| `own_message_restored_from_peers_is_not_reported_as_pending` signs with the present time | Set-up only, with the same assertions. |
| In `last_without_follow_prints_the_counted_records`, the first node answers the count with 502 instead of hanging | **Weaker**: it no longer covers a hanging count, for which the command now waits. |
| The test of U68 became an ordinary test | Stricter: it compares all texts. A new expected failure covers the rest. |
