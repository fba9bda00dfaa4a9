# T: checks that were changed after they failed

**Found by** a review of the history (model-labelled). The verdicts are those of a developer who wrote none of the original changes. "Confirmed" is by reading the change and the present test.

| | Change | Verdict |
|---|---|---|
| W1 | The simulated client dropped retries of pruned updates | **Restored.** It always retries. No traced failure came from that |
| W2 | 65 s more for all messages while restarted nodes search | **Removed.** This exposes an open bug, in `bug-M10-fault-schedules.md` |
| W2 | 60 s more for descendants of any gap or search | **Narrowed** to runs with a member that is Byzantine or never returns. Otherwise they are due 5 s after the last member returns. That exposed a wait of 60 s, now fixed. The rest is weaker than the 5 s of the promise, and follows from it: a silent member may hold the ancestor. Another node's return restarts the limit because it may serve |
| W2 | No deadline for a node that never returns | Confirmed: such a node is not reachable |
| W3 | A log without a later observation counted as retaining nothing | **Restored.** Its last observation counts (`message_counts_as_retained_until_its_holder_loses_its_log`) |
| W4 | Fixtures of log format 2 were overwritten | They preceded that release. `nuhaven-node/tests/release-0.2.0` now has directories that the release wrote |
| W5 | Publishers wait for every client in `publishes_replies_whose_links_are_pruned` | Confirmed. Rate, sizes and retention are equal, the 410 was correct, and it also asserts 750 deliveries |
| W6 | `max` became `min` in a filter | Confirmed stricter: every message is refused four times |
| W7 | Constants tuned on their tests | The three are gone with the window in bytes |
| W8 | Hover and Enter replaced a click | The clicks are restored (bug V7) |
| W9 | The promise check accepts two kinds of 422 | Confirmed. Each needs its cause in the record: a link that may be removed, or an accepted request with other content |
| W9 | Its load fell from 300/s to 200/s | **Restored** to 300/s, for 130 s. See the runs below |
| W10 | 64 links get 5 s instead of 1.5 s | Confirmed against the promise. The older test accepted unverified links after 1 s; this one needs all verified |
| W10 | Open messages get 115 s instead of 35 s | **Weaker, and stays.** With 35 s three tests fail. An echoed message must count against its key's window, and is released at a fixed rate |
| W10, W11 | Aliases are accepted, clocks are advanced, a copy is injected | Confirmed. Clients still get each update once and in order, and the unchanged clock has its own test |
| W12 | The bound on incarnations lost its test | **Restored**: `sender_that_restarts_every_minute_gets_a_bounded_number_of_incarnations_per_year`. Samples of old rosters no longer exist |
| W12 | Tests of bulk mode and the CPU meter were deleted; echoed messages stay | Their mechanisms are gone, and their workloads remain. Keeping echoed messages is the rule above |
| W13 | Votes reach node 0; two steps are swapped | Confirmed: set-up only, with equal assertions |
| W13 | Schedules have a budget of 600 messages/s | **Weaker, and stays.** No schedule floods at the full budget, and some take minutes even so. `tests/adversary.rs` runs each flood with a crash and a partition |
| W14 | Set-up of five tests | Confirmed. No assertion is weaker, and the fork test has more |

The checks that were relaxed before release 0.1.0 were not reviewed.

## Tests that failed now and then

**`goodput_holds_when_cpus_are_the_limit`** is deterministic: two runs of one seed gave equal figures. At four times the capacity, the slowest delivery took 3.7, 6.1, 3.8, 2.8 and 3.7 s
with seeds 1 to 5, of 5 s. Every engine change draws a new value, so the test fails for some commits. The product is at fault: without a slow start, the first second's traffic enters
before any send window closes. That is open, with an expected-failure test, and this test is unchanged.

**`merges_hosts_and_reports_missing_one`** started its workload 4 s after the spawn, whether or not the nodes were ready. At niceness 19 beside a busy loop it failed with no start-up time
recorded. A delay of 30 s avoided that, but could hide a slower start, so it stays at 4 s, and the test needs a host that is not starved.

**`replays_after_pruning_are_not_delivered`** is deterministic too, and failed at 7167ded and 2d3ab5d. With its retention of 100 ms, a node without an outage recorded a gap for one message,
which the report counts as a liveness violation. Why that node's pull was so late was not traced. It passed at 82ef52f, which shows no fix.

## A change in the other direction

The order check took an original that follows the copy of its predecessor for a reordering, if the sender was Byzantine or had lost a disk. An alias now lowers its update's position to its own `seq`.
`accepts_original_after_a_newer_copy_only_if_that_copy_repeats_an_older_update` checks both outcomes. This and the start-up time above have had no second review.

## The promise check

| Build | Load | Result |
|---|---|---|
| Near d035e21, debug | 60/s | Invalid: the recorder was saturated. Only a time limit was violated |
| 2d3ab5d, with a log line per packet | 300/s, retention of 0, 16, 8 and 24 MiB | **Failed.** The recorder was saturated, so its times show nothing. The other findings follow, each from this one run |

- 32 repeats without an alias mark. Originals that were abandoned at a key rotation were decided 42 s later, right after a revocation, when nodes with small logs had pruned their copies (bug U7).
- Four identical retries of saved updates with links got 422 `key_reused`. The probable cause is a pruned alias, which changes the digest.
- Two links to an own pending update got 422 `unknown_link` at a roster change.

### After the fixes of U7 and U8

All runs with 300/s have the documented arguments and seed 1, on 20 shared cores at a load average of 40 to 210. **None passed**, and each run of the fixes saturated the recorder.

| Build | Saturation | Repeats | Wrong `key_reused` | Other violations |
|---|---|---|---|---|
| 720d581 | 3 s | 0 | 2 | A wiped node with 16 MiB took 107 s to catch up, and so lacked messages at the end |
| Before 65055db, with these fixes | 56 s | 0 | 0 | Time limits (37 s for that node). 81 `unknown_link`, 27 lookups and 2 checkpoints |
| Near 65055db | 10 s | 0 | 0 | Time limits (11 s for that node). 36 reports of order |
| The same | 65 s | 0 | 0 | Time limits. 30 `unknown_link` and 8 lookups |

- The 32 repeats need originals that a later roster change decides, and did not recur without the fix. In the fourth run a revocation decided two originals 22 s after their copies.
  Three inspected nodes had pruned those copies, and marked both as aliases. The check wrongly counts those 22 s as `progress_time`, although the updates had arrived. That is not corrected.
- The `unknown_link` and 404 answers of the second run came from nodes whose pruning had overtaken the saturated recorder within those seconds. The check then dates the pruning too late. The fourth run's were not traced.
- The reports of order are queued updates that failed with `outcome_unknown`, because their restored node was killed during its recovery. Their clients' retries then followed newer updates. The check does not see that failure.
- An upgrade from 720d581 with 5 nodes, 80/s, logs of 4 and 8 MiB and 9 roster changes passed, with an unsaturated recorder, after the second change below.

The check changed twice. It ranks an update by its lowest copy, like the order check above, and it accepts one copy per roster version. Each has a test with a negative case.

### On a quiet host

The documented command at 830abc6, once, with an unsaturated recorder: 35,523 messages, 698,639 records, 1,288 aliases and 14 faults. It **failed**, and no other line had a violation.

- `totality_time` and `recovery_time`: the node with 16 MiB needed 10.3 s after a wipe, and was killed 5.01 s after a restore, before it was ready. That matches M19, and was not traced.
- `sender_order`, 18 reports. The one that was traced is the case above: an update that was queued after a restore failed with `outcome_unknown` at the next start, and its client's retry
  followed newer updates. The node reported that failure, but the client never read it.

## A precondition that depended on timing

`oracle_accepts_every_complete_answer_while_nodes_fail_under_load` failed once because its returning node got no gap. It had waited for about 8 s, and for the pruning of one node.
The likely cause is that a sender's outbox serves pruned updates until its next query for stability, every 10 s; that run was not traced. The test now waits for five nodes in turn, which takes at least 18 s.
