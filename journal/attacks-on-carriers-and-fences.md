# Attacks on carriers and fences

Carriers, the fence and the queries for stability give a Byzantine member new packets to send. This entry covers the attacks on them,
the scripts that restore R1 to R4, and what they found. [`docs/adversary.md`](../docs/adversary.md) lists the attacks.

## The old attacks on the new engine

An attack that has become harmless still passes its test, so each of the 56 simulated behaviors ran on release 0.6.0 and on the new engine:
20 nodes, 60 updates/s, 5 s, one run each. The comparison covered the attack counters and the deliveries of Byzantine messages.

Three things had to change first.

| Problem | Change |
|---|---|
| Colluders signed in incarnations from the Unix time, below every term. Their own engines fenced, and those promises would have stopped every echo for a crafted message. | They sign in terms, and drop their engines' fence requests. An echo needs no fence. |
| Their engines answered fences and queries for stability, and so helped honest senders. | Those replies are dropped like votes. |
| `lie-signature` could not forge a message in a carrier's slot, and panicked. | It forges a carrier there. |

Afterwards the deliveries were at most 6% below those of 0.6.0, and three were higher: `lie-header` 64 to 144, `withhold-single` 64 to 304, and
`flood-incarnation` 96 to 768, since a fork no longer needs a minimal step. `lie-frontier` lost its forged latest header with that field, and `lie-fence` replaces it.

## Behaviors or scripts

| Option | Result |
|---|---|
| Only behaviors, judged by the oracle | They run in `mixed` and in random schedules, but a counter shows only that a packet was sent. `withhold-proposal` passed on an engine that one such member could stall for 10 minutes. |
| Only scripts | They name the nodes that must echo, but cover no unforeseen timing. The repeated record below came from a random schedule. |
| Both | Chosen. |

The scripts run on one trait with two implementations: the simulator, and one process per honest member with the Byzantine members as bare transport endpoints in the test.
They may use only partitions there, since no packet filter lies between real processes.

## What they found

### False claims displaced the real proposal

A sender that has lost its disk must fetch the update that the voters name. Such a message can get no echo, so the node admitted it through a list of 16 expected chains per sender.
One reply holds 17 claims. The pulls for a liar's claims evicted the real chain before its response arrived, so the fence waited for its timeout of 10 minutes, after which it would have continued without the update.

Pulling only the first missing claim of each reply fixed the script with two liars, but not the mechanism: 20 liars among 100 members still displace it. Expectations are now kept per source.
Tests: `fences::unserved_claims_*`.

### A repeated `Accept` cost its sender almost nothing

An unchanged request skips the signature check, and so its charge, but the voter still walked `prior` over all stored originals. With a full window of 65,536 messages, 1,000 requests
took 11 s of one thread, in a test build. The simulator charges no time for that walk, so no latency showed it; it was found by reading, and the test counts the walks.

| Option | Result, by calculation |
|---|---|
| Walk at most once per retry interval and sender | 600 senders with windows of 2,200 still take about 90% of a core. |
| Remember the last missing original | Two alternating tips defeat it. |
| Charge after the walk, by its length | A charge that finds both allowances empty is lost, so walks stay free. |
| Charge first, by the sender's stored messages | Chosen. The 1,000 requests cause at most 3 walks. An honest sender with a large unstable backlog uses more of its allowance. |

### A subscriber got a record twice

A new member recorded a gap over a sender's latest chain, and then records of an earlier one. A stream assumed that only gaps can follow below a checkpoint's `ancestors` mark, and sent those records again.
It now ends with 410 there, or skips them with `accept_gap`, as it does for such records at its start. The attack played no part; it only gave the schedule another timing.
Test: `late_record_below_a_mark_is_not_repeated`.

## Costs of the floods

10 members, 2 of them Byzantine, 5 updates/s for 90 s in the simulator, with a restart every 10 s. The figures are those of one honest node, from one run each.

| Behavior | Data directory | Messages in memory | p50 / p99 in ms |
|---|---|---|---|
| `drop-all` | 3.1 MB | 1 | 379 / 588 |
| `flood-prepare` | 6.7 MB | 2 | 380 / 626 |
| `flood-accept` | 10.6 MB | 4,833, rising toward the windows | 358 / 583 |
| `flood-carrier` | 87.5 MB | 65,538, both windows, from 60 s on | 383 / 638 |

## Do the scripts detect a missing rule?

Each rule was disabled once.

| Disabled | Scripts that fail |
|---|---|
| No echo for a second id of an `origin_seq` | `echoes_block_a_second_id_*` on both networks, `recorded_update_blocks_*` |
| The floor of discarded echoes | `discarded_echoes_block_a_second_id` |
| Overlap of roster versions | Both `quorums_before_and_after_*` (R1), on both networks |
| No echo in an old roster version | `revoked_key_publishes_nothing` on both networks, and the simulated `founders_decide_nothing_*` (R2); the real one was not run |
| Confirmation of the roster | `node_with_a_stale_roster_*` (R3), on both networks |
| Fetching forgotten echoes | `disk_losses_do_not_add_up_*` (R4), on both networks |
| The charge for a carried chain, for a scan, and expectations per source | Their tests in `floods` and `fences` |

Counting an old slot's votes with its old thresholds made no script fail, and the reason is not known. The R2 script has since got a control that needs both founders' votes.

## Wrong guesses

- *Two ids in two carriers leave no evidence.* A node that pulls the original's slot gets the second id out of a carrier, and then has two headers for one slot. That ended `equivocate-carrier` within seconds, so it now saves the second original for a roster change.
- *The first R4 script tested the recovery.* With two remaining echoes among five members, the ordinary pull fetched the first version, and the real run passed without the rule. It now leaves one witness.
- *Arbitrary steps reach carriers in the engine's fuzzer.* In 120 s no carrier was recorded and no `Accept` acknowledged. With a step that opens a valid term, 100 s gave 30 records of carriers and 152 acknowledgements. No honest `Accept` occurred, because the target loses no disk.

## Not fixed

Inserting a chain's messages in descending order takes time in proportion to the stored ones, in `update_tally_distances`. The window bounds it, at about 0.3 ms per message in a test build.
