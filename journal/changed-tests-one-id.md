# Tests that changed with one id per update

A model-labelled check of the diff from ddf6299, by a model that wrote none of it. At 88ffe51, 361 Rust test names were gone, 366 were new, and 170 kept their name with another body.
I read the diff of those 170, and judged deleted tests by their names and their successors' names. The console's tests were judged from their author's description.

## Verdicts

| Change | Verdict | Action |
|---|---|---|
| Tests of aliases, copies, signing again, `keys_full`, `outbox/` files, and the client's gap search are deleted | Justified: the mechanisms are gone. Scripts on carriers replace them, and most add the oracle | |
| Waits of 60 s before a gap became 5 s, and the holder that pauses for 50 s is gone | Justified by the gap deadline | |
| Stranded updates get 80 to 90 s instead of 40 to 60. Displaced updates fail. A false id of a pruned update is an unverified link | Justified by S1, S4, F4 and R1 | |
| Disk bounds add the working space. M64's test has 32 MiB of it | Justified, and not vacuous: 39 MB against 115 MB without the limit. With 8 and 16 MiB the peaks are 28 and 35 MB, above the bound; only tests can set those | |
| Key merges, M11, R27, R42, tokens, readiness, the console, and the coalition's size | As strict | |
| The promise check no longer required a p99 of 2 s. No list said so | **Weakened** | Restored as `rules/latency.rs`. It has a unit test, and has not yet judged real processes |
| `goodput_holds_when_cpus_are_the_limit` accepts late deliveries | **Weakened, and a regression.** Seeds 0 to 3 take 3.5 to 3.6 s at ddf6299, and now 6.6, 3.6, 5.4 and 5.8 s. Untraced | `known_issue_m10_fourfold_*` |
| A sender restarts before its updates, not between them, during a search | **Weakened, and a regression** | `known_issue_m75` has the old timing |
| A new case of 60 kB messages behind 10 kB/s was dropped after it failed | **Weakened.** The journal names the transport's pause after losses, which is no small fix | `known_issue_m74` |
| The new case of 2 kB messages behind 10 kB/s got 12.5 minutes instead of 5 after it failed | Accepted: the old case keeps its limit, and the new one scales it by the link. The duplicates are M5 | |
| `outbox_damage` waits 3 s before it damages a queued update, and has 10 members | **Weakened, and a regression:** a queued file had two copies at once. A pending update always waited | `known_issue_n37`; one damaged copy is tested with 2 members again |
| `backlog_is_fetched_under_load_with_a_small_log` limited only the returning node | **Weakened** without need | All nodes have 64 MB again. No reply waits for the crashed node, because its other links would be pruned |
| `keys_outlive_the_size_limit_*` has 4,000 keys and allows 11 files | Fewer keys are justified by the horizon. More files are not: there are 5 | 7 again |
| `only_the_owner_can_read_queued_updates` is deleted | **Weakened:** nothing checked the modes of the log, which has those payloads now | New test in `volumes.rs`. The old outbox also reset a widened mode, which is not tested |
| Release 0.3.0's fixture is read for one sender, a new key does not repair a damaged update, and a failover can repeat an old copy | **Regressions**, which their authors declared | U71, U70 and U7 |
| The pinned seeds of M61 and M70 are deleted | **Weakened:** their scripts show neither bug | Listed as open without a test |
| 16 other pinned seeds remained | Meaningless, since seeds give other schedules | 16 more consecutive seeds instead |
| The precondition of `save_at_sender_only` tries 8 seeds | As strict: no assertion selects the seed | |

## Changes after eb39fb9

A model-labelled check of the diffs up to 702e3a7d, by a model that wrote none of them.

| Change | Verdict | Action |
|---|---|---|
| `end_to_end/key_horizon.rs` retries in the original order, and reads every node's log | Stricter, except that it matched only the code `outcome_unknown` | The ready node's case matches the detail again |
| `new_key_publishes_after_a_thief_*` awaits the send error for 60 s on both networks | **Weakened** in the simulator, where the node does not restart | Asserted at once there |
| `single_survivor_cannot_vouch_*` installs the roster in the simulator | New, so it weakens nothing. Only the real variant shows that the roster arrives unaided | |
| M74's expected failure became F14's | The same workload and seeds, and it also requires all 35 updates. But any panic satisfied it, not only a gap | None, since the fix of F14 makes it an ordinary test |
| The simulator divides a segmented send | Justified: a link delivers each datagram when it has passed. It favors slow holders, so results below 650 kB/s are not comparable with earlier ones | |
| U7's test requires a wait or 410 instead of an empty answer | Justified. Both exclude the repeat, and the first has the old setup | |
| U70, U71, U72 and N37 are ordinary tests | As strict or stricter. N37 damages each copy, and U71's expected records add the mark. U72 does not check the failure's cause, and never did | |
| `blobs.rs`, `model.rs`, the types of stability reports, `coalition_fills_half_*` and `unknown_ids_*` | As strict | |
| The memory attacks fill the transport, and the limit is 395 MB | Stricter per run, but with 811 messages per sender instead of 1,550. Justified: the node now refuses more, which an assertion checks. All four are ignored, so CI runs none | |
| `hubs_raise_the_windows_*` | The total is stricter. The minimum windows are **lower**, 6,524 for 11,857 and 1,299 for 1,565: the product gives up that window for memory | None. The effect on a hub's throughput was not measured here |
| `lagging_headers_*` cleans up once, and `recent_large_headers_*` has a shorter filler | The same assertions. Justified: the new limit of recent versions would free the headers first, and has its own test | |

Three tests failed for reasons outside the product.

**`node_that_returns_after_retention_reports_a_gap` found no gap.** I suspected the changed searches. But on six real processes, eb39fb9 and 702e3a7d behaved alike in five runs each:

| Outage | Pushed | Pulled | Gap |
|---|---|---|---|
| 1.4 to 2.0 s | 31 or 32 | 8 or 9 | No: the transport keeps pushes for 3 s |
| 5.6 to 6.6 s | 0 | 40 | No: the sender serves its outbox until its next query for stability |
| 12.6 to 12.8 s | 0 | 5 | Yes |

So the test took "pruned from every log" for "gone", and passed only if that query came before the pulls. It now restarts the sender first, with the same assertions. A second reader has yet to check that change.

**`publishes_replies_whose_links_are_pruned` had 32 liveness violations on an overloaded machine.** Its replies form 44 consecutive rounds, and the harness ends the run after 35 s, so it needs 21 updates per second.
The violations were requests without an answer at that time, while updates still arrived. At a load average of 60 to 90, the trace took 18 s in RAM and 29 s on the shared disk.
With disks limited to 1.5 MB/s it had 39 such violations, and with a timeout of 120 s the same disks delivered all 750 in 71 s without any. The test is unchanged.

**The console's "loads skipped messages after the row below them is pruned" timed out on that machine, also with eb39fb9.** Its 500 messages pruned the first row too early, and the page rightly showed "Some messages expired unread".
Their size in the log probably depends on how many share a sync. The log now has 8 MiB instead of 4, and the test asserts that precondition. A second reader has yet to check that change.

A second, model-labelled reading of the later changes:

| Test | Change | Verdict |
|---|---|---|
| `node_that_returns_after_retention_reports_a_gap` | Restarts the sender first | As strict. Its outbox served the pruned updates, so no gap was due. |
| Console, "loads skipped messages after the row below them is pruned" | 8 MiB instead of 4, and a precondition | As strict. The row must outlast the 500 messages. |
| `holder_that_crashes_during_a_catch_up_*` | 2.5 s more if the crash has cut off a response | **Weaker** in that case, which took 14.5 s against 14. The documented deadline always had that extension. |

Two more changes, in a later model-labelled reading:

| Test | Change | Verdict |
|---|---|---|
| `borrower_gets_only_the_idle_share` | Follows its constant from 80% to 95% | As strict: still an exact count. The budget fell from 13 to 11 MB/s, so borrowing ends at 10.45 MB/s instead of 10.4. Its successor `borrower_gets_what_is_idle` pins the same 95% |
| The roster's format tests | State the budget of 13 MB/s that their hashes cover | As strict: the commit changes no hash and no assertion, and the encoded bytes are the same |

`checkpoints_of_open_streams_have_a_total_bound` timed out twice on an overloaded machine, and is unchanged. Each of its streams searched the log for 200,000 entries at every
heartbeat. A stream now does that only after the log has grown.

## Reproductions that the design has changed

Of 109 reproductions on real processes, 95 passed at eb39fb9. Five of the others are known issues or a stated limit (F1, F9, F13, F14 and S7). These nine cannot pass unchanged, and tests on real processes replace them.

| Reproduction | Why it cannot pass | Replacement |
|---|---|---|
| S2, two cases | They require 201 and no new record for a retry without `first_attempt`, whose key no reachable member retains. The node cannot tell that from a new update | `end_to_end/key_horizon.rs` |
| R7, a single survivor | [No safe rule](bug-R7-stranded-history.md#with-carriers) spreads the update | `reply_to_an_update_with_one_surviving_holder_*`, `single_survivor_cannot_vouch_*` |
| N7, pending updates and the size limit | The limit bounds history. 19.2 MiB of them took 118 MiB at a limit of 64, within the working space | `pending_updates_use_the_working_space_*` |
| R5, a thief exhausts the new key | It edits a record type that is no longer written | `new_key_publishes_after_a_thief_has_used_the_highest_term` |
| U4, a crash while the queue is signed | It counts files in `outbox/` | `updates_that_are_delivered_and_pruned_after_their_sender_is_killed_arrive_once` |
| U6, a crash while updates are signed again | Nothing is signed again. The updates of an overtaken backup fail | `pending_updates_of_an_overtaken_backup_fail_*` |
| N7, two cases of `storage verify` | They damage a file in `outbox/`. The other four steps of the second pass | `lost_sector_of_an_update_in_the_last_sync_*` |

The first replacement of S2 retried the retained update first, and read one node's log. In the original order, at a recovering node, it showed that `publish` omitted the documented `outcome_unknown` for an update that had been queued.

## Promises and rules

The oracle has a rule for each promise of the brief. These parts of [Promises](../docs/promises.md) have only scripted tests: "a slow node delays no other", 422 for other content if nodes prune,
"prunes only at its limits", no "not found" during a recovery in the simulator, "a revoked key cannot publish" beyond the signature's roster version, and no confirmation after a failed write.
Of the old checks, [three more](oracle.md#checks-of-the-python-checker-that-the-oracle-had-lost) were lost, and have since been restored. The 5 s until `ready` and the check that a listed fault happened have no reason in the design.

## What the rules cover

499 of the seeds 0 to 499 near 88ffe51, with a temporary patch that printed `Limits` and judged each history again without one exemption. Seed 424, a flood, was stopped unfinished.
Seed 14 violated `checkpoints` there: a stream ended before a record that its node had. It passes at 9a54545, and I did not trace whether a fix or the timing caused that.
The schedules have 5,992 honest members. 308 schedules (62%) are inside all limits; 77 exceed limit 1, 29 limit 2, none limit 3, and 132 limit 4. Only 3 have more than 40 nodes, so samples are rarely true subsets.

| Rule | Schedules without an exemption | Honest senders covered | Schedules that need the exemption |
|---|---|---|---|
| Authenticity, one id per `seq`, no id twice in a log, causal order of honest messages | 100% | 100% | |
| One chain, one id per update, order of acceptance | 85% | 98.6%, and 80% of the 415 that lose or damage data | 0 (limit 1) |
| No `late` record | 62% | 78%; the others only until a gap of theirs | 2 (limit 4) |
| No renumbering without a steep step | 56% | 73% | 3 (stall), 1 (limit 4) |
| Totality; delivery of accepted updates | 100% | 100% | 0 (limit 2) |
| 5 s from the first delivery | 94% | 95% of the messages | 0 (limit 2) |
| 5 s after an outage, not 10 s | 70% | 71% | 3 (pruning), each at a node with a gap |
| No accepted update fails | 66%, apart from senders that lose data | 63% | Not measured; 2,198 of 211,783 updates failed |
| A cursor stays valid | 70% | 71% | Not measured |
| Latency | 0%: only the promise check has it | | |

`Limits::new` reads only the schedule. Limits 1 and 3 match the design, except that one period exempts a sender for the whole run. The others are wider:

- Limit 4 is "nodes prune, and there is a roster step or a data loss", not "a gap covers carriers of two chains". It also permits renumbering.
- Limit 2 lifts the rules for failures, gaps without pruning, status 410 and final health for the whole run, also for unrelated senders. The old roster schedules always checked final health.
- Pruning is no limit, but permits `outcome_unknown` and `unknown_link` for every update, and 5 s more for every message after an outage. After a flipped bit, any later failure of that sender is permitted.
- Some exemptions depend on results: evidence against a sender, a log's gaps, and when a stranded message has spread. One that never spreads lifts liveness for every update; that happened in no schedule.

No schedule needed the exemptions of limit 1 or 2, so the random schedules never reach a fork or a stranded update. Only the scripts do.
