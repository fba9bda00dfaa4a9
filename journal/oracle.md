# One oracle without exemptions

## Problem

Release 0.6.0 had two checkers, one of 1,022 lines in Rust and one of 2,274 in Python. Both copied the mechanism that they checked: they knew when a sender had
signed again and which copy a node had pruned, and they accepted an alias, a repeat or a `late` mark in those cases. Only 19 of 10,000 fault schedules failed,
while every recorded roster change under load gave updates a second id. The simulator's client also called the engine, so the outbox, streams and checkpoints were never simulated.

## Options

| Option | Verdict |
|---|---|
| Remove the exemptions from both checkers | Not built. Two checkers disagree over time, and the Rust one shared the product's types and its quorum formula |
| A search for a linearization, as in Knossos or Porcupine | Not built. Each sender's order is visible in `prev` and `origin_seq`, so one pass suffices |
| One crate without a product dependency, with limits computed from the schedule | Chosen. It takes 0.65 s of CPU for 48,000 messages at 50 nodes, and 2.1 s at 512 (synthetic history, one run each) |
| Read every simulated log through the JSON stream | Not built. 512 nodes would format and parse 25 million lines. Each log is read from the store, and two subscribers compare real streams with it |
| Port the recorder of real processes to Rust | Not built. The Python clients decode headers independently of the product, and run against any release's executable |
| Time a real log by the recorder's clock | Dropped. It needed a second check of whether the recorder had enough CPU. `delivered_at` needs none |

## It fails on release 0.6.0

| Run | Result |
|---|---|
| Seeds 0 to 199 of that release's schedules, on its engine, with the first version of the oracle | 91 fail: 82 `idempotency`, 73 `no_duplicates`, 71 `no_reordering`, 2 `totality`, 2 `liveness`, 1 `totality_time`. 60 of the 160 inside all four limits fail. None fails of the 40 without a roster change, a disk loss or pruning |
| Its executable in the promise check: 10 nodes, 150 messages/s, 25 s, with a kill, a partition, a pause and a wipe | No violation |
| The same with 20 nodes, 500 messages/s, 200 s, 19 one-member changes, 6 partitions and 6 wipes | 48,116 `no_duplicates`, 306 `idempotency`, 91 `no_reordering`, 296 `checkpoints`, and more that follow from the aliases |

To repeat the last row, build `nuhaven` at ddf6299, and run the second command of [the promise check](../docs/oracle.md#the-promise-check) with that `--binary`, `--no-first-attempt`, `--duration 220` and `--fault-interval 3.5`.

## What it found in the new engine

| Cause | Effect | Frequency |
|---|---|---|
| A sender that had been away carried updates that the others had delivered and pruned, without renumbering them | No member could compare the id, so the sender waited 60 s | With the next row, 27 of 400 schedules |
| The first carrier of a chain had a pruned `prev` | The same | |
| A wiped sender adopted originals that a gap over its own carriers contained | The same | 1 of 700 |
| A fetched key was dated by a clock that had stepped back | A retry became a second update | 1 of 700 |
| The key horizon followed the wall clock backward | The same | 3 of about 2,000 |
| A node with a gap over one carrier later decided the original slot | A `late` record, so limit 4 is wider than "carriers of two chains" | 1 of 700 |

## Where the oracle was wrong

Each of these rejected a correct run, and the rule was changed to what the API documents.

- A subscriber that accepts a gap gets records whose `links` name skipped messages. `links` is relative to the node's log.
- A clone that has not yet noticed the fence answers `pending` with another id for a key that its twin has saved. Only a second `saved` id is wrong.
- A recovering node answers `queued` for an expired key, and fails the update later.
- Byzantine members that claim to vote make a sender in a long partition fence and renumber, without any roster step.
- After a steep step, a sender carries a formerly stable update only after its stall timeout. I had expected it within 5 s.
- A request without a response at the end of a run had no entry, so its message looked forged.

## Wrong guesses

- I assumed that a node sends its own messages in the class `Inject`. Small networks use `Push`, so the tap on signed messages was empty, and the monitor's check of their fsync
  had covered few of them. Both now read either class.
- Three mutations of the search for pruned history caused no false gap among 20 nodes: ignoring claims, ignoring answers, and not awaiting them. Presumably an ordinary pull reaches the one holder first.
  A member that serves nothing does cause one.
- The oracle uses the thread pool of rayon, and the schedules blocked all its threads while they waited. Each schedule now has a pool of its own.

## Audit of the exemptions

It is model-labelled, by a model that had written none of the oracle. The question for each exemption was whether it can hide a loss or a wrong answer. Each narrowed rule has a unit test.

| Exemption | Verdict |
|---|---|
| With pruning, any failure could follow `saved` (the third loosened rule) | **Hid a wrong answer.** In 6 of the seeds 0 to 229, the retry of a saved reply got `unknown_link`, which says that nothing was published. The node had checked the pruned link before the key horizon. Now only `queued` and `outcome_unknown` may follow |
| Pruning excused both failures for every update | `unknown_link` needs a link, and `outcome_unknown` an earlier request |
| Limit 2: one stranded message lifted liveness for all | Could hide a loss. It now excuses only the senders that have sent or cited it, or a descendant |
| Limit 2: gaps and failures throughout the run | Only from the start of that period |
| After 10 minutes, any period with few holders permitted every fork | Could hide a repeat, in a run that reported no exceeded limit. It now needs limit 2 |
| Limit 4: `late` after any gap of the sender | Only below a gap over carriers. One chain of carriers suffices, unlike in the design, as the product has shown |
| Renumbering under limit 4 or after a stall | Kept. The id, the order and one id per `seq` are still checked |
| Limit 2 for status 410, the publish limit and final health; any failure after a data loss | Kept. Each is a delay or an explicit error |
| A subscriber's `links` | Kept. The link must still be earlier in its log, or inside its gap |
| `pending` with another id after a data loss | Kept. A second `saved` id or a second delivery is still a violation |
| The stall timeout after a steep step | Kept. The update is due later, but is still due |
| An entry for an unanswered request | Kept. The size and the links of its message must still match |

Of those 230 schedules, the other 223 that finished passed; seed 81 reached a CPU limit of 90 s.

## Checks of the Python checker that the oracle had lost

| Check | Now |
|---|---|
| 5 s until a node is `ready` | The prober's states are in the record. The limit is that of a delivery, so it grows with the backlog and with pruning |
| An outage without a listed fault | A violation of liveness, unless the node is suspended, has started within 5 s, or is no member |
| A listed crash that no client saw; a small retention that pruned nothing | The record is invalid, since both relax rules. The counts of replies and checkpoint streams are only printed |
| A 404 with pruning | Compared with the node's next oldest record |
| Other content under a key with pruning | The request states `first_attempt`, so it must be refused even if the key has expired |
| The p99 of 2 s | [Restored earlier](changed-tests-one-id.md) |

One run of eb39fb9 passed them: 10 nodes, 150 messages/s for 100 s, with pruning, 5 roster changes and 2 disk losses. It had 402 unanswered and 189 unready probes, and no 404, so only unit tests have exercised that comparison.

## Exact rules

The [manual](../docs/oracle.md) has the summary.

| Promise | Rule |
|---|---|
| `authenticity` | All records of an id have equal fields and a valid signature under the roster version of the `origin_seq`. An honest sender's message has the size and the links of a request that was not refused. No node holds evidence against an honest key |
| `consistency` | A `seq` names one id, in all logs and in what an honest node signs. So does an `origin_seq`. An honest sender's update is renumbered only across a steep roster step or a change of its key, after an upgrade or a stall of 60 s, or outside limit 4 |
| `no_duplicates` | No log and no subscriber has an id twice, or an alias. An update is delivered under one id, and is signed again only after a disk loss or a reported failure |
| `no_reordering` | A sender's delivered updates form one chain by `prev`. An update that was accepted before another was requested precedes it, unless the other is urgent, and this one is routine and has another subject. No record is `late`, or follows a gap that contains it |
| `causal_order` | Each link and `prev` is earlier in the log, or inside an earlier gap. For a subscriber, a gap over a carrier of that update counts too. A node lists under `links` only what it has delivered |
| `idempotency` | One data directory answers one key with one id, and never takes `saved` back, except as an unknown outcome if nodes prune. No two ids are `saved` for one key, and a saved id has the request's content |
| `durability` | A saved update stays in its sender's log, or returns to it. A cursor stays valid unless its node loses its disk or prunes. A delivered message gets 404 only once that node has pruned it |
| `checkpoints` | A stream from a checkpoint is the node's log, in order, without what the subscriber has. It gets 410 or a gap only for what the node does not retain |
| `gaps` | No honest member retained the end of the range while it was connected throughout the last 5 s of the wait. A wait begins anew with each process, and omits the time in which the node was paused or slow. Without pruning there is no gap |
| `totality` | Every reachable node has what one honest node has delivered, as a record or inside a gap |
| `totality_time` | It has it within 5 s. After an outage the limit is the backlog's transfer time at 70% of the spare link speed, if that is longer, plus 5 s if nodes prune and this one records a gap after the outage. In the promise check, a node is `ready` within the same limit |
| `latency` | Only in the promise check: an accepted update is delivered within 7 s of its request or of its sender's return. It reaches each node within 2 s at p99, unless that node or the sender has an outage or is within its catch-up time |
| `liveness` | An update that a reachable node holds, or that its client still requests, is delivered. It fails only after a fault that can cause that failure: pruning excuses only an unknown link, and an unknown outcome after the first request. A lost disk excuses an unknown outcome, and an unknown link to what it held. `state_full` needs more subjects or bytes than the smallest share. In the promise check, a member answers unless a fault is listed |

`find_state_prefix` checks an answer about the [current state](../docs/current-state.md) against one sender's updates. A test of `nuhaven-node` applies it to ten nodes under load,
with a long absence, a power loss, a wiped disk, a restore and damaged files. [The fault schedules](state-in-schedules.md) apply it too.

A node is *reachable* while it runs and is connected to a quorum of running honest members of its current roster, each of which is reachable too.
An equivocator's message has a time limit only while at most 2% of the members are offline. At a node whose link is slower than the workload, the limit is the end of the workload plus the transfer time of all that the node lacks.

### Limits

| Limit | Exceeded if | What is then permitted |
|---|---|---|
| 1 | A sender loses its disk in a period in which its key changes, or without `q_u + q_x > n_x + b_u + removed + losses` | That sender's chain may fork, and a retry may be a second update. Each record out of order must be `late` |
| 2 | A period has a roster step or a disk loss, without `q_u - b_u - removed - losses - absent > b_x`. `absent` counts the members that never return | An update that was in flight has no deadline if its sender is revoked, Byzantine, absent or has lost its disk. Any other is due 65 s after the last event. Their dependents are due once they have spread, and updates may fail from then on. Only the updates of a sender that has sent or cited a stranded one may stay undelivered. With `q_x <= losses + new keys + b_x`, this covers all earlier updates |
| 3 | The key is Byzantine or stolen | As for limit 1. With a steep step, a new key or pruning, two ids may also share an `origin_seq`, though never a `seq` |
| 4 | Nodes prune, and there is a roster step or the sender loses data | A record may be `late` after a gap over later carriers of its sender |
