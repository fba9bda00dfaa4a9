# The final check of release 0.9.0

Model-labelled. The checker wrote none of the product. It took the promises from the brief and the manual, and read the product's code only to explain findings.
It extended [the promise check](../tools/promise-check/README.md), and [changed two rules](#changes-to-the-checker) of the oracle.

## Promises

| Source | Promise | Judged by |
|---|---|---|
| Brief | Only signed messages are delivered, and one per sender and `seq` | `authenticity`, `consistency`; every record against its header and its request |
| Brief | What one node delivers, all deliver within 5 s of being reachable | `totality`, `totality_time` |
| Brief | No message precedes its links | `causal_order` |
| Brief | A saved message survives its sender's crash | `durability` |
| Brief | Nothing is reordered or duplicated | `no_reordering`, `no_duplicates` |
| Brief | 2 s at p99 | `latency`, but not at the brief's size, rate or delay |
| Manual | One id and `origin_seq` for life; restarts and quota changes renumber nothing | `consistency`, `no_duplicates` |
| Manual | An accepted update is sent or fails; a retry is the same update | `liveness`, `idempotency` |
| Manual | Cursors and checkpoints skip and repeat nothing; a checkpoint has about one entry per sender | `checkpoints`, `subscribers`, `checkpoint_size` |
| Manual | A gap covers only what nobody serves; damage is repaired; a roster reaches every member | `gaps`, `totality`, and the final roster of each node |
| Manual | Attributes are signed; filters select the same everywhere; urgent updates pass only what they may | `authenticity`, `filters`, `urgent_order` |
| Manual | The state, its feeds and its followers are exact, outlive pruning, or say that they are incomplete | `state`, `state_staleness` |
| Manual | A batch keeps its order, and stops at a refused line | `batches` |
| Manual | Receipts name who has an update | `receipts`, `receipts_time` |
| Manual | `subscribe`, `--confirmations` and the Python package yield each match once, and accuse no honest node | `subscribers`, `false_warning` |
| Manual | Observers publish and receive; nodes upgrade and roll back one at a time | All of the above, in runs with observers and two releases |

## Method

Real processes ran on loopback with their data in memory, and clients recorded every request and answer. An update's key determines its payload and attributes, so each reader can compare a record with its request.
Answers about filters and the state are located in the node's log by their cursors, and compared with a model that shares no code with the node. Each rule has a test in which it reports an altered record.

**Other work saturated the 32 cores throughout.** Each row gives the load average. A missed deadline under such a load is reported as one, and is never counted as a pass.

## Runs

These are all runs, except for two trials of 30 s and three experiments on catch-up time. *Last* is a release build of 99d9f3aa with the fix of finding 5, and *debug* a debug build of main with the first observers.
**Later commits were not checked here.** One of them, 55695457, fixes the answers that lacked live entries after a gap. All 15 kinds of fault have a verdict only at 100 updates/s, because runs 6, 8 and 10 were invalid.

| | Build | Nodes | Faults | Updates | Load average | Result |
|---|---|---|---|---|---|---|
| 1 | 0.8.0 | 10 | Kills, wipes, a restore, partitions, pauses, a revocation; small retention | 56,813 | 33 to 73 | Passes with the final rules |
| 2 | 0.8.0 | 20 | 20 one-member changes, 7 kills, 6 partitions, 6 wipes; 442 updates/s | 185,717 | 44 to 163 | Only time limits fail, receipts' too |
| 3 | Debug | 10 | 3 observers, role changes, outages of 20 s, wipes, a restore | 19,044 | 77 to 106 | Passes |
| 4 | Debug | 5 | 109 restarts of all nodes, 108 quota changes | 9,807 | 45 to 72 | Passes: nothing is renumbered, and checkpoints have one entry per sender |
| 5 | Debug | 7, 8, 8 | An upgrade from 0.8.0 with damaged files; long pauses; long partitions | 30,248 | 45 to 104 | Findings 2 and 3 |
| 6 | 0.8.0 | 10 | All 15 kinds, 300 updates/s | 45,783 | 31 to 100 | Invalid; finding 1 |
| 7 | 6a70c218 | 20 | 22 one-member changes, kills, 7 partitions, 7 wipes; 478 updates/s; no attributes | 205,697 | 26 to 98 | Only time limits fail |
| 8 | 009277c5 | 10 | As 6 | 54,827 | 43 to 136 | Invalid; finding 7 |
| 9 | 009277c5 | 7, 10 | An upgrade with damaged files; observers and long outages, once more after the recorder hung | 29,404 | 43 to 136 | The oracle passes; findings 5 and 6 |
| 10 | Last | 10 | As 6 | 39,747 | 63 to 316 | Invalid, with missed time limits; finding 7 |
| 11 | Last | 10 | Observers and long outages | 14,499 | 63 to 316 | Invalid; the oracle passes; findings 3 and 6 |
| 12 | Last | 7 | An upgrade from 0.8.0, single nodes to and from a next release, damaged files | 14,805 | 63 to 316 | Passes |
| 13 | Last | 5 | As 4 | Not judged | 108 to 316 | Invalid: the clients started after the first kill |
| 14 | Last | 10 | All 15 kinds, 100 updates/s | 17,448 | 82 to 120 | Finding 7, also for the Python package, and three false `liveness` violations |

In run 14, three queued lines of a batch had failed with an explicit error, as the node's log shows. The recorder did not follow batches in the outbox. It now does, and no run has used that yet.
In the other invalid runs, a starved recorder lacks a part of some log, which the oracle can report as missing at that node. In run 10, one recorder was 15 s behind when its node was wiped.
**No valid run lost, repeated or reordered an update, and no run had an alias or a `late` record.** In runs 2 and 7, which stayed inside all preconditions, each update had one id and one `origin_seq` at all nodes.

## Findings

| | Finding | State |
|---|---|---|
| 1 | After a member was revoked and reinstated, nodes that had missed both versions, or were wiped, showed its earlier entries for good. The others did not | Fixed in 7407bdf3 |
| 2 | `--confirmations` accused an honest node of an omission while that sent its backlog | Fixed in ded6bff5 |
| 3 | After a pause or a partition, a node reported no lag, and served "open" 11 s after "closed" was saved | Fixed in 4f00dae2, but **open** after gaps: three answers in run 11. A request by id can still get 404 for 0.1 s |
| 4 | With the default `uplink_mbit` on 1 Mbit/s, the median update takes 2.2 s, in releases 0.7.0 to 0.9.0 and at any load. The node measures its uplink correctly, and still pushes 3.1 MB for 0.3 MB of payload | **Open** |
| 5 | After a restart with damaged state files, a filtered follower silently kept an entry that had left its filter | Fixed in fd5dabbc by the checker, without a second reader |
| 6 | After a gap, a node drops the entries that its peers no longer list, and calls the state complete before it has delivered their replacements. Three answers lacked live entries | **Open** at the last checked commit |
| 7 | A checkpoint of `subscribe` kept up to seven entries per sender, outside the preconditions | **Open**, untraced |

Findings 3 and 6 last only moments. Random queries rarely met them, so the client now polls until a node's first answer after each outage.

## The time limits on 20 nodes

Runs 2 and 7 lost, repeated and reordered nothing, and **both miss the 5 s and the p99 of 2 s**. Wiped and new nodes fetch the whole history, and their engine thread is the limit. The longest delays were 179 s and 64 s, and the p99 55 s and 10 s. In run 7:

| Records | Recovery | Engine running | Waiting for a core | Engine time per record | Load average |
|---|---|---|---|---|---|
| 32,150 | 3.6 s | 0.9 s | 2.7 s | 29 µs | 44 |
| 90,802 | 5.1 s | 2.3 s | 2.7 s | 25 µs | 73 |
| 118,433 | 64.9 s | 13.2 s | 51.0 s | 111 µs | 98 |
| 185,145 | 42.9 s | 18.1 s | 20.4 s | 98 µs | 80 |
| 199,996 | 13.1 s | 8.8 s | 0.5 s | 44 µs | 64 |
| 202,917 | 10.7 s | 7.0 s | 0.2 s | 34 µs | 60 |

The thread's times are from the first sample after the recovery. Most of the worst delays is the wait for a core, but **the load is not the only cause**: the last two had a core, and still took over 10 s.
A slow recovery also costs up to four times as much per record, which was not profiled. I first suspected the round trips of a history with many links. The simulator refuted that: 40,000 such records took 1.6 s over `wan`.

## The reproductions of earlier bugs

Of the 109 scripts, 95 pass on 0.8.0, 94 on 6a70c218, and 97 of 108 on the last build, without the first U4 below. These do not always pass:

| Script | Cause |
|---|---|
| F14, `default_uplink_fills_modem_queue` | A defect: finding 4 |
| F13, `packet_rate_limit_slows_catch_up` | Near its limit of 5 s, with 5.5 and 5.01 s in two of four runs, all under load |
| Q5, `slow_reader_is_disconnected` | One of four runs, under load. The server's code is unchanged since 0.8.0. Probably loopback's TCP window opens about as late as the timeout of 120 s |
| U4 `crash_while_signing_queue_repeats_updates`, U6 `crash_while_signing_again`, R5 `thief_exhausts_new_key`, N7 `verify_ignores_outbox` | They need [deleted mechanisms](changed-tests-one-id.md#reproductions-that-the-design-has-changed) |
| N7 `operator_checks_miss_faults` | The same. It passes without its step in `outbox/` |
| N7 `pending_updates_exceed_size_limit` | The limit now bounds history, beside a working space |
| R7 `single_survivor_message_never_spreads` | Outside precondition 2: the update stays with its one holder |
| S2, both | A retry without `first_attempt` after its key is lost is a second update, as the manual states |
| Q2 `example_subscriber_crash`, F5 `changed_filter_skips_updates` | They use the example's old arguments, and `{}` as GeoJSON. Adapted copies pass |
| S5 `u51_queued_reply_fails_after_pruning` | It fails to parse the documented 404 of an update that was saved and pruned. The reply is delivered |
| U4 `upgrade_key_ignored_by_queue` | The first run lacked release 0.1.0. It passes with that |

## Changes to the checker

| Change | Why | Second reader, model-labelled |
|---|---|---|
| The oracle lets an urgent update pass earlier ones | It knew no priorities. `urgent_order` has the rest of that rule | None beyond its tests |
| It accepts a link into what a node had pruned before its reader started | It reported 229 false violations after a restore with small retention | Correct. It no longer sees a link into a real gap within that prefix |
| An expiry may be off by the node's measured clock offset | On [50 hosts](power-loss.md), the examined entries were listed 8 and 19 ms after their expiry by the recorder's clock | The first form had no bound, and also relaxed `state_staleness`. Both are corrected |
| A run is invalid if retention overtakes a recorder | A starved recorder read 1,700 records/s, and the oracle blamed the node for 27,879 missing ones | None |

Three early findings were mistakes of the new rules: a wrong table of areas, receipts between two observers, and a warning about a true gap. A fault's start was also recorded 0.2 s late, and one client could hang.

## Not checked

- Byzantine members, and so `--confirmations` against a liar. Network delay, loss, NAT and more than 28 nodes.
- `fsync`: a killed process keeps the page cache. [Power losses](power-loss.md) were checked separately, by the product's authors.
- The console, attributes derived from CAP and GeoJSON, the content of feed entries beyond their ids, the limits of the state, and `roster require`.
- The Python package as `pip` builds it: the runs used a debug build of its native module. Nor its `checkpoint_file` or `follow_state`.
- The figures in [Known issues](../README.md#known-issues) that come from other measurements. Each listed test exists, and each such test is listed.

## A question for more machines

No independent check has run over 32 daemons, where stripes and true samples begin, nor lost unsynced writes of subjects and batches.
Do the promises hold among 40 to 60 daemons, at and above capacity, through power losses? The cores that one machine can spare beside its builds give no valid time limit at that size, and a killed process keeps its page cache. About 64 cores should answer it.

**Result** (31a25415, by a tester who had not written the code; model-labelled). They held, apart from the [search for pruned history](../README.md#known-issues) and one avoidable error.
Forty honest and ten hostile daemons ran on 12 hosts of 4 cores, for 37 core-hours, with a round trip of 60 ms, 10 ms of jitter and 0.3% loss. Clients used batches, subjects, links, urgent updates, retries and deletions.

| Load and faults | Updates | Result |
|---|---|---|
| 1,000/s, the brief's mix, three power losses of all honest hosts and three of one, a partition | 78,782 | No violation |
| Up to 12,000/s, `mixed`, power losses | 308,098 | No violation. The goodput peaked at about 8,000/s, and recovered |
| Wipes, restores, 1,500 IOPS, three power losses of all honest hosts | 76,852 | No violation, and 393 explicit `outcome_unknown` failures |
| Floods, 32 to 48 MiB of history, wipes, power losses | 37,690 | A restart after a wipe failed 5,801 queued updates. One sender was still stalled at the end |
| Floods by members that retain more than the honest ones | 236,745 | A wiped node delivered 7 of 193,000 messages in 183 s |
| Five controls, with honest members or equal retention | 921,963 | No violation. Wiped nodes were ready in 4 to 16 s |

About 87,000 comparisons of states had no mismatch, and about 190,000 answers of `/readyz` were never stale. The checker read every record at its node, and compared a sixteenth of them, the final heads and the states between hosts.
It was not tested with altered records, exempted the `late` records of hostile senders, and measured no latency. One restore of all nodes, of 12 on one machine, left a node with an extra update and another state, without a mark. That is untraced.
