# Checks that forgave too much

A model-labelled review of the oracle and of the tests that changed after release 0.9.0, by a model that wrote none of those test changes.
[state-in-schedules](state-in-schedules.md) has the new rules for the current state.

## Exemptions of the oracle

Each narrowed rule has a unit test, except the two of limit 2. The scripted simulations and the schedules 0 to 105 passed with them.

Of 300 new schedules on ba585d97, seed 7700293 failed, by 0.25 s. Most nodes had slow links until 11.3 s, and 23 had restarted in a loop under 20% loss. Node 15, which had not, lacked a quorum from 13 s on, and was cut off from 15.8 to 17.0 s. [X7](bug-X7-reduced-rate-outlasts-slow-uplink.md) has the cause.

| Exemption | Now |
|---|---|
| After a stranding, any sender could fork from 80 s on. It had been 10 minutes | 10 minutes again. The 80 s apply only to a sender that has reported a failure, since a failed update can still spread |
| The simulated client accepted `unknown_link` for any outbox id, and the oracle after any earlier data loss | The cited update must have failed, or the disk must have been lost since its acceptance |
| Any failure after a data loss | A lost disk excuses an unknown outcome and a lost link. Only a damaged disk excuses another cause |
| No totality or durability on a link slower than the workload | Both apply. The deadline is the end of the workload plus the transfer time |
| 5 s more after every outage if nodes prune | Only at a node that then records a gap |
| Limit 2 lifted status 410 and the publish limit for the whole run | Only from the start of the stranding period |
| Limit 2 lifted the final checks of health, confirmations, state and subscribers | Only if a node really lacks a delivered message |
| An urgent update could pass any other | It passes neither an urgent one nor one with its subject |
| A gap over carriers covered all earlier updates of a sender, and a subscriber's gap over a carrier its original | Only for a Byzantine or stolen key, since [gaps name their updates](bug-C3-gap-omits-carried-updates.md) |
| `state_staleness` allowed 10 s | 5 s from a quorum's delivery, since [the proof of being current](bug-L1-proof-of-being-current.md) |

These stay.

| Exemption | Reason |
|---|---|
| The transfer time at 70% of the spare link | No node can be faster than its link. The satellite test shows that 70% is already at the product's limit |
| 65 s, or no deadline, under limit 2 | It is the stated consequence of that precondition |
| `saved` becomes `outcome_unknown` if nodes prune | The key has expired, and the client cannot see when |
| The wait for a gap spans a pause | It accepts only what it would accept without the pause |
| A link into a pruned prefix | No client can see what that prefix held |
| An expiry is off by the node's measured clock offset, up to 1 s | Entries expire by the node's clock |
| A run is invalid if retention overtakes a recorder | It exits with 2, which is no pass |

## Two violations that were no bugs

**Seed 9200408** missed the time limit at a joining node by 3.7 s. The only holder of the new roster was cut off 97 ms after the operator had applied it, before it had sent it. The oracle assumed that a roster spreads at once,
so it held the new node to a deadline while no member knew it. The node had everything 0.75 s after the partition had healed.
A roster now crosses only a connection that lasts 1 s. This **loosens** the oracle for that case. A second reader accepted it: it changes a deadline only if the connection breaks within that second.

**Collapsed simulations reported renumbered updates.** A sender fences again and renumbers if none of its updates becomes stable for 60 s while a quorum votes. The oracle allows that only after a listed outage, and an overload is none.
In two simulated collapses of release 0.9.0, senders logged that stall, but both runs ended before a carrier was delivered. `stall_of_a_minute_renumbers_an_update_and_breaks_no_other_promise` shows the rest: a stall of 65 s gives this violation and no other, and one of 55 s none.
The rule stays, because such a run has failed anyway. The promises had omitted this cause of renumbering.

## Weakened tests

| Test | Now |
|---|---|
| The model of `--confirmations` excused unverified links in every run with timeouts or small windows | Only for a record that a liar has altered, and only if too few honest nodes have it, or one was unread for 2 s. That includes a node with a full window, which the subscriber cannot tell from a liar that fills its own |
| The store's helpers merged missing and partial senders | Each read asserts that the other list is empty. No test failed |
| `starved_network_recovers_from_a_burst` accepted late deliveries | Strict. Seeds 1 to 16 take 2.3 to 4.6 s |
| `goodput_holds_when_disks_are_the_limit` passed by its seed | Eight seeds take 1.2 to 1.7 s now. `fourfold_disk_overload_keeps_totality` runs four more |
| `first_pulls_*` judges the median of 15 seeds | **The product misses the old limit**: 5 of 15 seeds exceed 39.3 s, the slowest with 42.8 s. An expected failure applies it to every seed |
| `satellite_node_catches_up_at_link_speed` runs one seed | **The product misses the limit** with seeds 2 and 4, by 0.1 and 0.4 s. An expected failure runs further seeds |
| `holder_that_crashes_during_*` got 2.5 s more after a cut-off response | **The product misses the old limit** of 14 s in 4 of 12 crash times, with 14.5 s. An expected failure has that limit |
| `goodput_holds_when_cpus_are_the_limit` accepted late deliveries | It was already strict again, with eight more seeds |
| Nothing tested a widened data directory | Every file of the store in it has mode 600. The directory's mode is the operator's, because a shared volume needs group access |
| M61's seed and `drop-capture` are deleted | Not restored. A seed now selects another schedule, and partners are fixed. `withheld_backlogs_after_a_long_partition_*` has M61's faults |

## Second reading

| Change | Verdict |
|---|---|
| f8c0a024, `zeroed_payloads_of_withhold_half_*` | As strict as in 0.9.0, and stricter than "any of four seeds". One run must show all three counters. It has no relays, and the run with relays keeps its oracle and two counters |
| f8c0a024, `request_during_pruning` | As strict. It lets other reads pass, and the new precondition proves that the request's own read was blocked throughout |
| f8c0a024, `window_closes_while_the_oldest_message_is_overdue` | As strict in kind: open before the target, exactly the minimum after it. The ages are 30 ms apart instead of 100. The open size is a lower bound, because windows no longer start infinite |
| c15b97c7, `stop_voter_and_get_unstable_link` | As strict. It has the same steps in the same order, and no assertion changed |
| 31a25415, `bursts_behind_a_policer_*` | Stricter. Both old cases remain, the limit is 6 s instead of 9.6, and the precondition 4,668 ms instead of 4,600. For the new bucket of 1 MB, 6 s is 2.1 times the least time |
| bb857d03, `quiet_network_with_satellites_*` | Stricter for voters, and **weaker** for the satellite observer, which may report a real lag in 7 of 15 seeds. An expected failure has the old assertion |
| 7e8b026f, `lowered_limit_keeps_the_newest_keys_*` | As strict. Only the precondition changed, from two files to one above 2 MiB, which is what the test is about |
| 1ef00608, `known_issue_m5_maps_*` | Stricter. Four seeds with a configured uplink must now pass. The expected failure keeps its workload, limit and precondition, and searches 32 seeds |
| 8859004f and 4f0868d5, three store tests | As strict. One now also demands the sender's name after a deletion, one expects it as partial instead of missing, and one expects two more origins |
| e2222563, the end of a schedule | As strict. It ignores only the new problem `damaged_messages`, which no earlier check could see |

`tolerates::flood_pull` demanded expired pulls as the attack's effect. Since 1bfab845, a repeated pull only renews the queued one, so that attack fills no queue. The test now demands refused requests, of which a silent attacker causes none and this one about 400.
`repeated_pulls_take_no_room_*` checks the overflow, the renewal and the expiry directly, and that another peer is served meanwhile. A second reader found the pair stricter for the responder, and **weaker** end to end: no simulation now fills a pull queue, or reads the exported counter.

`test_retry_of_a_forgotten_key_*` compares checkpoints instead of the last record, which may be pruned. A second reader found it as strict.

## Intermittent tests

| Test | Cause |
|---|---|
| `merges_hosts_and_reports_missing_one` | Its schedule starts after 3 to 4 s, ready or not, so a starved host fails it. Seven runs passed beside a build on its four cores |
| `publishes_replies_whose_links_are_pruned` | [It needs 21 updates per second](changed-tests-one-id.md) of a shared disk. One run passed beside that build |
| `replays_after_pruning_are_not_delivered` | Not found. It is deterministic, and seeds 1 to 16 pass now |
| `random_schedules_keep_every_promise` | Not found. Its one failure had no message. A panic now becomes an error with its seed |
| `checkpoints_of_open_streams_*`, the console's "loads skipped messages" | Not examined again. [promise-check](promise-check.md) and [changed-tests-one-id](changed-tests-one-id.md) have what is known |

## Long tests in CI

CI runs the four memory attacks, the million signatures and the survey of receipts in parallel, one process each. The survey has 300 members there, since 3,000 take gigabytes.
I first moved the memory tests into `rusty_fork_test!`. All four then **passed in 0.06 s**, so the child processes cannot have run them.
