# An independent check of the promises

## Problem

The harness shares types and assumptions with the product, and its checker was changed after failures. `tools/promise-check`
was written from the documents and the HTTP API, before reading the harness or the engine. All reviews here are model-labelled.

## Decisions

- One client process per node, because one Python interpreter would serialize all streams. Every attempt is recorded, and
  "not sent" differs from "no response", so a refused or unsent request must never be delivered.
- Half of the publications end at a 202. Otherwise the client's retry would hide a lost pending message.
- Without a disk loss, the streamed log must equal the final log, including cursors and `delivered_at`. This detects a
  delivery that was shown before its fsync, even if peers supply the message again.
- Times come from the client's clock. They include the recorder's own delay, so they err towards failure.
- `late` and `duplicate_of` need a disk loss between a key's first attempt and its first 201.

## Results

Loopback, 32 cores at a load average of 50 to 250. `kill -9` keeps the page cache, so these runs do not test fsync.

| Build | Nodes | Messages | Faults | Longest totality delay | Violations |
|---|---|---|---|---|---|
| near ff9a7ca | 10 | 9,214 | 3 kills, 3 pauses, 2 wipes, 1 restore | 1.13 s | none |
| ff9a7ca | 10 | 7,548 | 10 wipes, 5 while all nodes were killed | 1.48 s | 1 of finding 3 |
| ff9a7ca | 10 | 11,703 | 17 wipes while all nodes were killed | 1.89 s | 5 of finding 2, 1 of finding 4 |
| ff9a7ca | 15 | 18,396 | 4 kills, 3 pauses, 4 wipes, 1 restore | 2.97 s | 2 of finding 3 |
| 22c8545 | 12 | 18,079 | 5 kills, 6 pauses, 2 wipes, 5 restores | 3.13 s | 3 of finding 3 |

No saved message was lost, and no log broke consistency or causal order. All findings follow a disk loss. Their causes come
from reading the code.

1. **404 for a delivered message.** Recovery ends on the in-memory frontier, before the deliveries are readable. The prober, at
   100 ms, never hit the window. A loop without a delay did in 1 of 4 wipes with a backlog of 4,000 messages.
2. **422 `unknown_link` for a message that all nodes had delivered 7 s earlier.** The same window; also, the API resolves links
   before the engine decides whether it is recovering.
3. **202 `pending` for a saved message**, while its repeated delivery waits for the fsync.
4. **Two 201 responses with different ids for one key.** The waiting request got the second copy, and a later retry the first.
5. **Two unmarked copies after a failover.** Nodes disagreed about which copy was first for 24 keys in the third run, and
   checkpoint clients received both copies without `duplicate_of` in 6 of 81 cases. Each log is valid, so the verdict counts
   this and does not fail. A key hash in the record would let clients detect it.

A wrong guess: that a sender that is wiped directly after its 201 would easily become ready before its peers deliver the message.
39 attempts with exactly a quorum online, 14 of them with a 500 ms vote interval at the sender, did not show it. The recovery
rule permits it, so the manual lists it as a limit.

At 144233f, 15 nodes on five hosts passed with 23,974 messages, power loss on one host and on all, and two partitions. The longest totality time was 0.63 s.

## Review of changed checks

| Change | Verdict |
|---|---|
| ccdc2cb, several signatures for one id | Justified. The id excludes the signature, each variant is verified, and an honest sender may have only one. |
| 7843d92, `late` on a confirmed message | Justified in principle: a retry can get 201 for a message that is already late. Too wide: it exempts every sender's requests that span any roster change, whether or not they were signed again, and counts from the scheduled time. No negative test came with it. |
| 7843d92, `duplicate_of` with pruning | Justified: the mark must still name an earlier copy. But, as before, any run with retention accepts a missing mark even if the first copy is retained. |
| 7843d92, minimum voter count | Hides a small miss of the stated 70%. At 14, 17, 18, 19, 24 members and so on the thresholds need one more voter; 3,000 is exact. The checker now calls the product's `FaultModel`, so it would follow a regression there. |
| a671c1f, pruned links | The 422 is a real limit that the manual did not state, now documented. The check is too wide: with retention it accepts a message without any links, so it would miss dropped links. It should compare with the links that were sent. |
| Harness publisher, retry of 422 `unknown_link` after a disk loss | Hides finding 2. |
| 8e8a230, timing of two damaged-message tests | Justified. The new second copy would bypass the paths under test. The assertions are unchanged, and a new test covers the old timing without witnesses. |
| 7425775, roster fault test | Justified; it restores a case. |

## Second review

Model-labelled, by a reviewer that wrote none of these changes.

| Change | Verdict |
|---|---|
| 09d013f, `late` on a confirmed message | Justified and narrower: only the sender's own second signing exempts a request, and real-process runs have no such exemption. It still counts from the scheduled time, and covers all of that sender's open requests. It had no negative test; one is added. |
| d2f97fb, `flipped_bit_is_repaired_from_peers` | Justified and stricter. It reads every log entry instead of those that the client saw. Timing, seed and the exact repair count are unchanged. |
| 992a8bf, revocation in the transport | Justified by an intended change: a revoked member keeps control packets for 15 s. The old assertions hold after that period. New ones require that the other four classes stop at once and that no session opens. |
| 8e8a230, `Discard` in the vote monitor | Justified. Only an echo may be absent after a restart, and the monitor remembers it, so a second version's echo or a lost ready vote still fails. It does not check that the slot was abandoned, so an early discard shows only through such an echo or a totality violation. |
| e455d36, the mutation "no id binding" | Justified and more exact. Receivers now hash in `parallel_hash.rs`, so the old mutation could make all groups mismatch instead of bind. The new one accepts any hash. All five patterns match the source once. |

Two changes by this reviewer, which have had no independent review:

- The harness publisher no longer retries 422 `unknown_link` after a disk loss. With `--retention-bytes` it still cannot tell a false
  422 from a pruned link.
- `withhold_predict` required `mismatched_groups > 0`, which was the flaw that c00cee1 fixed. It now requires more than one additional
  pull timeout per predicted frame, compared with `silent`, and no mismatched group.

## Third check, at bc5d7d5

Model-labelled, by a checker that wrote none of the code. The verdict covers every promise except storage faults and roster changes.
These runs had no Byzantine members or pruning, and were far below peak traffic.

| Setup | Messages | Faults | Longest totality delay | p99 | Violations |
|---|---|---|---|---|---|
| 15 nodes on 5 hosts, 9 with `direct_writes = false`, 300/s | 23,539 | Power loss on one host and twice on all; partitions of 3 and of 6 nodes | 0.88 s | 0.24 s | none |
| The same hosts at 600 IOPS, 3 nodes with `direct_writes = false`, 450/s | 15,585 | Power loss on one host and on all | 1.03 s | 0.47 s | none |
| 10 nodes on loopback, mixed with a debug build of 1fb3c04, 200/s | 12,367 | 5 kills, with upgrades and a downgrade; 2 wipes | 1.59 s | 2.15 s | `latency` |
| The same schedule on tmpfs, to locate that failure | 12,482 | The same | 1.04 s | 0.20 s | none |

The failure is one stall of about 2 s at all nodes. It began while the fault injector copied two data directories on a disk that other
jobs also used. Its absence on tmpfs points at that disk, but does not prove it. The injected power loss keeps direct writes, so only
buffered writes tested fsync.

Three data directories of killed 1fb3c04 nodes were opened without peers. Both builds returned the same 1,896 records from each, byte for byte.

| Change since 1fb3c04 | Verdict |
|---|---|
| d6d7bcc, `max_age` of 100 instead of 500 ms in the replay test | A parameter changed after a failure, but as strict: the assertions are unchanged. Seeds 1 to 5 give 11 to 16 gaps instead of 3 to 9, and no violation with either value, on a build shortly before bc5d7d5. |
| The simulator's client calls `register_follower` | Justified: the node's streams do the same, and no assertion changed. Slightly more lenient, because it registers at each read and a stream only once. |
| Simulated nodes sleep until their next batch | Stricter on time limits. |
| Pooled in-memory files, shared headers and vote batches | Power loss and attacks are unchanged. The simulator no longer runs the default `detach_header`. |
| `max_totality_ms`, IPv6 loopback, the retention burst test | They add a measurement or a case. The checker's limits and `schedule.rs` are unchanged. |
| Batched `receive`, other signatures in tests | As strict. |
| Busy senders are spread over hosts; direct writes by default | No check changed, but real-process figures are not directly comparable with earlier ones. |

**The 60 `durability` violations of an overloaded run.** By reading, not reproduced: lag alone can cause them. The checker reports a
confirmed message that its *sender's* stream has not shown when the run ends, more than 5 s after it was first seen. The 201 arrives on
another connection, and the streams are aborted at the end. The verifier stops at the last streamed record, so it never searches the stored
log for that message. It also reports any read error except 410 as `durability`. The count therefore neither shows nor excludes a loss.

Since 1da7396 the harness searches the stored log for each confirmed message that its sender's stream has not shown. One that is absent violates
`durability` at any age, and one that is present and overdue violates `totality`. An unreachable node now violates `liveness`. This change of the checker
has had no independent review. Single runs of `run --nodes 100 --rate 4500 --network lan` on one shared disk:

| Cores; duration and drain, s | Confirmed | Unstreamed and stored | Lost | Violations |
|---|---|---|---|---|
| 32; 10 and 8 | 29,427 | 0 | 0 | None; p99 4.7 s |
| 32; 14 and 0 | 21,595 | 125 | 0 | 21,509 `liveness` |
| 16; 10 and 6 | 10,275 | 36 | 0 | 16,585 `liveness`, 4 `totality` |

Streams do lag behind confirmations at a cut-off, and nothing confirmed was lost. No sender's stream lagged by 5 s, so the original 60 were not reproduced exactly.

## Fourth check, at 802be29

Model-labelled. One run, not repeated: 15 nodes on 5 one-core hosts, 9 with `direct_writes = false`, 300/s, power loss on one host and on all, partitions of 3 and of 6 nodes.
It **failed** `totality_time` (67,481 of 294,600 deliveries over 5 s, at most 18.16 s) and `latency` (p99 14.27 s). All 19,640 messages reached every node, and no other promise was violated.
The worst delay arose after the log: its node was seen 18 s behind when all hosts lost power, yet had no message to catch up on restart. The two-core client was at 94% CPU in one sample and the servers at 70% or less, so the client is the likely cause. A slow delivery stream is not excluded: the record was discarded before arrival times were compared with `delivered_at`.

The `local` check at the same commit, run by an author on 32 cores, passed: 25,751 messages, a longest totality time of 1.72 s and a p99 of 0.20 s.

### Was the client the cause?

At about 943dbea, on loopback: 15 nodes at 300/s for 30 s, without faults, one run each. `taskset` restricted the recorder, and an unrestricted `curl` followed three
nodes. A lag is the arrival time minus `delivered_at`.

| Recorder's cores | Longest lag of the recorder | Of `curl` | Recorded p99 | Longest saturation | Violations |
|---|---|---|---|---|---|
| 32 | 0.07 s | 0.07 s | 0.21 s | 0 s | none |
| 2 | 1.60 s | 0.06 s | 1.15 s | 7.6 s | none |
| 1 | 20.86 s | 0.07 s | 20.28 s | 31.0 s | `latency`, `totality_time`, `progress_time` |

A slow client alone gives delays of that size while the streams stay fast, and two cores have no reserve. The fourth check did not fail `progress_time` and its
record is gone, so its cause remains an inference. The tool now reports more than 5 s of saturation as an invalid run, which applies to both restricted runs.
The sixth check reviews that change. **No check on separate machines has passed since bc5d7d5.**

## Fifth check, at df0686f

Model-labelled, by a checker that wrote none of the product. It covers the first 12 promises of `docs/promises.md`, on loopback: no power loss, partitions, Byzantine
members or storage faults. Each run is `local` at its defaults, and was not repeated.

| Builds | Messages | Longest totality time | p99 | Violations |
|---|---|---|---|---|
| df0686f | 25,667 | 3.67 s | 0.33 s | **1 of 15,401 `lookups`** |
| 0c140fe and df0686f, alternating at each start | 25,785 | 3.01 s | 0.22 s | none |
| c712b40, which adds the fix below | 25,486 | 3.26 s | 0.31 s | none |

**The failure: 202 `pending` for a saved message.** All nodes were killed as the sender answered 201, and the sender was wiped. Only two peers had delivered the message,
so it was no target of the recovery. The sender restored it from peers into its outbox, and a lookup found it there. The node was `ready` 65 ms later, and
delivered the message again after 183 ms. Nothing was lost. By reading, 0c140fe has the same path.

Since c712b40 such a lookup gets 503. The window is rare, so the passing run says little about that; `own_message_restored_from_peers_is_not_reported_as_pending` tests it.
By reading, a publish that repeats the saved key in that window can still get 202 if its timeout is short.

**Old logs.** Five killed nodes each of 1fb3c04 and 0c140fe left 392 and 396 pending messages. Without peers, the old and the new build returned identical records.
After a key rotation all pending messages were delivered once and in order, 184 and 190 of them signed again.

**From the manual,** without the package or systemd: five agencies enrolled, added a sixth, revoked one and rotated a key, under load. All 7,354 accepted messages reached
the remaining members and a subscriber that failed over twice.

| Change since 0c140fe | Verdict, by reading |
|---|---|
| 1da7396, search of the stored log | Stricter. Every earlier violation remains one, at most under another name, and a loss counts at any age. |
| b064aeb, `withhold-half` sends both damaged forms | About as strict. It no longer has rounds with only a truncated answer. |
| Emulated delays start at the kernel's receive time | More realistic, but more lenient for a node that sleeps or lacks CPU. Latencies of real processes are not comparable across this change. |
| Read-ahead and push queue unit tests, `bulk_mode.rs` | They follow a constant or a signature, or add an assertion. |

The product changes showed no defect. A wrong guess: that an equivocated slot in a query group would keep an honest message's lost echoes from being counted.
None of 48 scripted simulations showed it. 5e31a12 requests those echoes again anyway.

## Sixth check, at 7e5c255 and 83b96e5

Model-labelled, by a checker that wrote none of the product. It repeats the fourth check on five **virtual machines on one host**, not on separate machines.
It has no network delay, Byzantine members, pruning or roster changes. Other jobs used the host's 32 cores at idle priority.

### Method

Each QEMU guest has its own Linux 6.1 kernel, an ext4 disk and three nodes. Nine nodes have `direct_writes = false`. The recorder runs outside the guests.
A kernel did not boot under KVM, so the guests are emulated. Each has five CPUs and uses about 3.5 at 300 messages/s.

- **Power loss** is SIGKILL of QEMU and of the nbdkit process that serves its disk. The disk is in memory, has a volatile write cache, and takes 1 ms to persist each 64 KiB.
- **A partition** is a set of blackhole routing rules between the guests. Clients still reach every node.
- **A control** starts each run. It overwrites three files and cuts the power. The synced write was always kept, and the unsynced buffered and `O_DIRECT` writes were lost.
  Unlike the earlier checks, this one therefore tests fsync after direct writes.

A second setup runs at native speed. Each host is a network namespace with one core and ext4 on a loop device in memory. Its power loss is a file system shutdown
without a flush, which loses the control's buffered write and keeps the direct one.

The *standard* schedule was reconstructed from the fourth check's node logs. In 80 s at 300/s, one host loses power at 6 s and all at 36 s, 3 nodes are cut off from 20 to 28 s,
and 6 nodes from 53 to 63 s. Guests must boot, so their outages took about 9 and 7 s instead of 6 and 5.

The *harsh* schedule draws hosts, times and the order of five faults:

- power loss on all hosts, and again on several during their recovery;
- power loss on the majority side of a partition;
- one-way partitions in both directions;
- a wiped disk, and power loss during its recovery;
- power loss on all hosts with one wiped disk.

On guests it runs 115 s at 300/s. One disk has 150 IOPS, and clock offsets range from -1 h to +24 h. A guest that is wiped alone also has its clock set back by 10 minutes.
In namespaces it runs 90 s at 600/s, without throttling or clock offsets.

### Results

These are all runs with faults. In none was the recorder saturated for more than 2.1 s. Two earlier attempts ended at boot, and a calibration without faults passed.

| Build | Setup | Schedule | Messages | Longest totality time | p99 | Violations |
|---|---|---|---|---|---|---|
| 7e5c255 | guests | standard | 17,248 | 4.47 s | 1.09 s | none |
| 83b96e5 | guests | standard | 16,767 | 4.75 s | 1.23 s | none |
| 83b96e5 | guests | standard | 17,488 | 4.67 s | 1.02 s | none |
| 7e5c255 | namespaces | standard | 20,438 | 1.10 s | 0.23 s | none |
| 7e5c255 | guests | harsh, seed 1 | 17,538 | 13.76 s | 5.21 s | **2 `idempotency`**, `latency`, `recovery_time`, `totality_time` |
| 83b96e5 | guests | harsh, seed 1 | 16,490 | 13.04 s | 4.76 s | `latency`, `recovery_time`, `totality_time` |
| 7e5c255 | namespaces | harsh, seed 2 | 48,929 | 4.68 s | 0.32 s | none |
| 83b96e5 | namespaces | harsh, seed 3 | 49,338 | 7.90 s | 1.24 s | `recovery_time`, `totality_time` |
| 7e5c255 without the log's fsync | guests | standard | 9,112 | | | 8,515 `durability`, 46,761 `cursors`, five other promises |
| The same | namespaces | standard | 9,561 | | | 8,970 `durability`, 49,549 `cursors`, four other promises |

The fourth check's failure did not recur. In the standard run at native speed, records arrived at most 0.54 s after their `delivered_at`, which supports the starved recorder as its cause.
Without fsync, each run had 11 refused streams and six unreadable final logs.

**The defect: 202 `pending` for a saved key.** A wiped sender had restored two of its messages from peers and was still recovering when their retries timed out after 2 s.
The fifth check predicted this by reading. Nothing was lost. e9aea1a, written before this run, answers 503 instead, and the same schedule did not show the defect at 83b96e5.

**The harsh schedule's time limits.** Every `totality_time` and `recovery_time` violation is at a wiped or the throttled host. The manual excludes a lack of CPU or disk speed from the limits.

- A wiped host fetches the whole history for three nodes, and lacks CPU. A guest used 4.8 of 5 CPUs and took 12 to 14 s for 17,000 messages.
  A namespace used 99% of its core and took 6 to 7 s for 42,000. Seed 2 passed because its last wipe came at 32,000 messages.
- The throttled guest took up to 5.7 s after two power losses in a row.
- While a wiped guest caught up, the throttled one streamed records up to 2.2 s after their `delivered_at`, instead of 0.2 s. The quorum needed its votes, and latency rose to 3 s at all nodes.
  The likely cause is that reads for the catch-up compete with its commits. That was not isolated.

The tool sets no limit on start-up time: an outage next to a listed fault is exempt for its whole length. In the first standard run of each setup, no outage
ended more than 0.3 s after the nodes were launched, and the limits also hold when only the listed periods are exempt.

### Review

| Change | Verdict |
|---|---|
| A saturated recorder makes a run invalid | It cannot turn a failure into a pass, or hide a violation of a promise without a time limit. **But it could hide a failure as an invalid run.** Saturation at any time excused every time limit and every unexplained outage, even when the burst after a real stall caused it. |
| e9aea1a, the simulator's client retries a restored message | Justified, by reading. A real client gets 503 there and retries. The API test gains three assertions. |
| dceec29, truncated and zeroed answers alone | Stricter, by reading. It restores the case that b064aeb dropped, and changes no existing attack. |

Since 83b96e5 the tool checks the time limits again with only the saturated periods exempt, and any remaining violation fails the run. Four new test cases failed before that change.
A recorder on one core (namespaces, 25 s, no faults, p99 3.46 s) still gives an invalid run. One saturated process exempts its period at all nodes, so a real delay in that period
still gives an invalid run. This change has had no independent review.

## Seventh check, at ea61cb2

Model-labelled, by a checker that wrote none of the product. The setups are those of the sixth check, on one host and without Byzantine members. Each run was made once.

| Run | Messages | Longest totality time | p99 | Violations |
|---|---|---|---|---|
| Guests, standard | 17,851 | 4.93 s | 0.99 s | none |
| Namespaces, harsh, seed 3 | 49,526 | 7.24 s | 1.07 s | **6 `recovery_time` (6.33 s), 7,117 `totality_time`** |
| `local`, alternating 7e5c255 and ea61cb2 | 25,700 | 1.66 s | 0.22 s | none |

**The harsh run still fails.** All violations are at the three nodes of one host, after its two late wipes. They fetch the whole history on one core, which ran for 4.91 of 5 sampled seconds.
With each wipe exempt until its nodes are `ready`, the same record has no violation and a totality time of 1.10 s. The guests passed with a margin of only 0.07 s.

Two scripted checks with four nodes passed:

- Two nodes of each build, with `localhost` in the roster, delivered all 320 messages, across kills of an old node, a new node and all four.
- Nodes of 7e5c255 were killed under load, after 117 responses with 202 and a segment change. The new build delivered all 2,681 accepted messages, and kept the earlier
  records, their cursors and the sampled idempotency keys. A second restart and a downgrade did too.

### Review

Reading the product changes since 7e5c255 showed no data loss, wrong answer, panic or unbounded state. It showed one incompatibility, which no run tested: an older node
discards a partial vote reply, so its catch-up from upgraded members with slow disks can stall.

| Change | Verdict, by reading |
|---|---|
| 83b96e5, saturation exemption | Stricter. It only turns invalid runs into failures. |
| `queried_incarnations_are_not_pulled_beyond_the_limit` | Stricter: 7..15 instead of 68..76. A new unit test covers the limit of 64. |
| `delay_follows_waiting_time_and_high_utilization` | As strict. One input and its exact result follow the new curve. |
| `delay_after_a_pause_ends_within_600_ms` | Stricter for a long pause. **Weaker for a short one**, which now causes a delay of 475 ms, where any pause caused less than 150. The 600 ms remain. |
| `wiped_node_catches_up_from_slow_disks_without_stalling_votes` | New, and the manual excludes slow disks from the 5 s. At ea61cb2 it is too lenient: it accepts any totality violation at any node, a false gap too. |
| Simulator client, disk model and schedules, `withhold-half` | As strict. Reads take no time by default, seeds draw the same behaviors, and both damaged forms are sent. |
| Waiter, behavior count and restored message tests, test storage and network | As strict, or with more assertions. |

## Eighth check, at d180ca6

Model-labelled, by a checker that wrote none of the product. The setups are those of the sixth check, on one otherwise idle host. They have no Byzantine members, network delay,
slow disks, pruning or roster changes. Each run was made once, and these are all runs.

| Run | Messages | Longest totality time | Longest recovery | p99 | Violations |
|---|---|---|---|---|---|
| Guests, standard | 18,343 | 3.18 s | 2.95 s | 0.69 s | none |
| Namespaces, harsh, seed 3 | 51,019 | 3.44 s | 3.23 s | 0.28 s | none |
| `local`, alternating 59b7380 and d180ca6 | 25,729 | 1.60 s | 0.45 s | 0.20 s | none |
| Namespaces, harsh, new seed 81427 | 49,817 | 4.42 s | 4.23 s | 0.33 s | none |

Seed 3 took 7.24 s in the seventh check. The catch-up was tuned on that seed, and **the new seed leaves a margin of only 0.6 s**. There, three wiped nodes on one core each fetched
about 43,000 messages, 3 s after all hosts had lost power twice. The [failure on a saturated machine](catch-up-cpu.md) was not retested, nor was the harsh schedule on guests.

The scripted upgrade check passed. Four nodes of 59b7380 were killed under load, after 116 responses with 202 and a segment change. The new build delivered all 2,713 accepted messages,
and kept the earlier records, their cursors and the sampled idempotency keys. A second restart and a downgrade did too. Those logs had no paged votes.

### The recorder's SIGSEGV

The suspect was `interrupt_read`, but that calls no OpenSSL function. The kernel's log put the fault in a list traversal of libcrypto, which by its disassembly is that of the thread exit handlers.
A recorder process tells its daemon threads to stop and then exits, so `OPENSSL_cleanup` frees those lists while the threads use them. The process now ends with `os._exit` after it closes its record.

A reproduction without sockets did not crash by itself in 32 runs. With 2 ms added to each `free` of a handler, 39 of 40 runs crashed, and none of 40 with `os._exit`.
The faults in libcrypto were 358 bytes from the original one, so the cause is likely but not proved.

### Promises

The six promises of the design and the eight further ones of the manual have the same words as at 59b7380. These limits are weaker:

- `unverified_links` now also lists links that a slow disk could not check within 1 s. The message still waits for the linked slots, and an echo still needs the full check.
- A full uplink, like a lack of CPU, now slows honest senders near their quota and excuses the time limits.
- With paged votes, commits wait for a checkpoint of up to 360 MB, the log may take about 12 GB whatever its byte limit, and a page that is damaged in both copies stops the node.
- Earlier builds ignore packed vote frames, although the wire version is the same. The changelog asks for an upgrade below 1,000 messages/s. The mixed run, at 300/s, does not test that limit.

The calculated memory total is stronger, with 505 MB instead of 1.1 GB. It omits up to 45 MB during a catch-up, so it still does not guarantee 512 MB, and the sentence that said so is gone.

### Review

| Change since 59b7380 | Verdict |
|---|---|
| `check_mutations.py` | The new file name is right. **But the script had exited before any test since fb3100c**, because its first pattern no longer matched. |
| Store `reads.rs` | **Looser.** Nothing asserted any more that a message lookup in memory reads no file, or that it finds a cached message. |
| `slow_disks.rs` | The wiped node's test is stricter, and now allows no violation. **Looser** in that it and the link test lost the assertion that they reach the disk. |
| `bulk_mode.rs`, ae4bc7d | Justified, but **looser**: a verification could also drop true targets. |
| `read_budget.rs` tests, deleted with that file | A test of the lookup queue covers equal shares. **Nothing bounded the engine's read time**, except through latency. |
| Store `model.rs` and `open_versions.rs`, simulator `model.rs`, `budget.rs` | Stricter. All earlier seeds and assertions remain. |
| `delay_after_a_pause_ends_within_600_ms` | Stricter. It restores the limit of 150 ms. |
| Transport `sessions.rs`, `commit.rs` | As strict. The same input is checked against lower memory limits. |
| `stalls.rs` | Only a comment changed. |
| Simulator disk model and monitor | As strict. The engine's reads still block it, and only the monitor's own reads are untimed. The monitor now shares the product's bitmap decoder, which has a unit test. |
| 2d64663 | It changes no test and adds none. It raises the disk space that paged votes may take. |

d180ca6 repairs the first five rows, and requires that the engine reads no file in the four flood, link and catch-up tests. The product passed these assertions unchanged.
Each of the five mutations, applied to 862c801, failed 2 to 16 of the rule and link tests. The script itself was not run to its end. The checker wrote d180ca6 and the recorder's fix.

## One-member changes on 20 nodes, at eb39fb9

```sh
python3 tools/promise-check local --binary target/release/nuhaven --record /dev/shm/record --nodes 20 --joining-nodes 9 --rate 500 \
    --duration 420 --max-payload-size 1024 --fault-interval 8 --fault-kinds add kill remove partition rotate wipe
```

An earlier run with `--fault-interval 3.5` exceeded precondition 1. These two stayed inside all four. The data directories were on tmpfs, so they test neither fsync nor disk speed.
Other jobs saturated the 32 cores. The second run repeats the first in order to sample the scheduler's statistics and the metrics of each node that catches up. Both **fail the time limits**.

| Run | Load average | Updates | Roster changes, kills, partitions, wipes | Longest totality time | p99 | Violations |
|---|---|---|---|---|---|---|
| 1 | 19 to 153 | 133,252 | 21, 7, 7, 6 | 197 s | 76 s | 1,180,087 `totality_time`, 149 `latency`, 63 `liveness` |
| 2 | 50 to 120 | 198,098 | 21, 7, 7, 7 | 22.6 s | 2.56 s | 981,228 `totality_time`, 72 `latency` |

No update was lost, repeated or out of order, and none had a second id or `origin_seq`, an alias, a gap or `late`. Half were replies. The clients reached 317 and 472 of the 500 updates/s.
The `liveness` violations that the oracle printed are requests that a wiped node refused while it recovered, until their clients gave up 20 s after the end.

24,836 and 12,105 records were renumbered. In the one log per run that I read, all were signed around a key rotation, by any sender: at this size a rotation is a [steep step](../docs/bounds.md).
Kills, wipes, additions and removals renumbered nothing there. The runs had no quota change.

### Why the time limits fail

In run 2, the 13 first members that were never wiped had every update within 3.8 s, kills and partitions included. A wiped or new node must fetch the whole history, and **its engine thread is the limit**:
the times for which that thread ran and waited for a core add up to about the whole recovery. The times are from the first sample after it.

| Messages | Recovery, s | Engine running, s | Waiting for a core, s | Engine, µs per message | Process, µs per message | Pull timeouts | Vote queries |
|---|---|---|---|---|---|---|---|
| 36,489 | 27.0 | 2.6 | 25.9 | 69 | 108 | 5,751 | 26,209 |
| 87,880 | 4.6 | 2.5 | 2.4 | 28 | 50 | 0 | 2,652 |
| 147,998 | 19.8 | 8.1 | 11.2 | 54 | 79 | 287 | 16,969 |
| 171,580 | 5.7 | 4.6 | 0.5 | 27 | 41 | 1 | 9,345 |
| 173,022 | 9.0 | 5.0 | 1.3 | 28 | 46 | 0 | 19,276 |
| 197,782 | 21.4 | 11.3 | 6.3 | 57 | 85 | 0 | 35,171 |

- Most of the delay is the wait for a core. At first I suspected a limit in the pull window, because run 1 fell from 22,700 to 1,400 messages/s between two recoveries. The machine had become saturated in that minute.
- A free core would not be enough. At the best cost, 27 µs, 5 s cover 185,000 messages, and the history only grows.
- The slower recoveries cost twice as much per message and send more vote queries. In the last three rows, 0.6 to 3.8 s are neither running nor waiting. Neither effect was profiled.
- A recovering node signs nothing, so its queued updates miss the 7 s of `latency`.

### A timeout in `checkpoints_of_open_streams_have_a_total_bound`

The test sometimes waited over 8 s for a response while the whole `api` suite ran, whose nodes share one process. Each of its requests has 200,000 entries, and takes about 0.25 s of CPU in a debug build.

| Attempt | Result |
|---|---|
| First guess, wrong: too little CPU, of which the open streams' lookups take a growing share | Alone on a core with 12 busy loops, the test passed, in 107 s instead of 14 |
| The whole suite with glibc's allocator | 3 of 3 runs failed |
| The whole suite with mimalloc, the product's allocator, as the test binary's global one (kept) | 3 of 3 runs passed |

The probable cause is contention for the process's mmap lock, which glibc takes whenever it grows, trims or maps a heap. That was not profiled. The test is unchanged.
