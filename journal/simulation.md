# Deterministic simulation

## Problem

Recovery, incarnations and pruning fail only when several rare events coincide, and 3,000 nodes at 2,000 messages/s do not fit
on one machine as processes. Both need the product's code in virtual time, repeatable from a seed.

## Design

| Choice | Alternative | Reason |
|---|---|---|
| Model the transport at the level of packets | Run the real transport on an in-memory socket | Not built. Its handshake draws system randomness, and every node would hold its own copy of each payload: 3,000 x 43 MB = 130 GB |
| Conservative steps of the smallest delay, one locked inbox per node, arrivals ordered by (time, sender, number) | One global event queue | A global queue is sequential. The order key makes the result independent of thread timing |
| A vote monitor on packets and log records | Client histories only | A vote sent before its fsync needs a power loss, an equivocator and a split at the threshold to become visible |
| Random episodes on small networks, with publications just before each fault | Uniform load | The flaws below all need a message in flight, or at the retention boundary, at the moment of a fault |

## Flaws found in the product

Seeds are those of the commit that found the flaw; any change of the engine or the generator changes what a seed does.

| Found by | Flaw | Fix |
|---|---|---|
| Reading, then a scripted test | With a slow clock, the next incarnation was the highest known one plus 1. A node that lost its disk again, after only unreachable members had seen that incarnation, reused it. All 16 honest nodes then held evidence against it | A random step of up to 16,384 while the clock is behind. That sequence still collides with probability 1/16,384 |
| Seed 1126 | A message was delivered at one node, then its sender was revoked. A member that had been offline never learned of the slot, because queries cause pulls only for slots that can be echoed. Its ready vote was the missing one, so no other node ever delivered | A stalled node announces its ready vote again for such a slot, and one ready vote is a reason to query |
| Seed 269 | Byzantine senders filled the routine query queue. A throttled message was delivered 6.8 s after its first delivery | An entry that is 2 s old and that a peer has delivered is queried at once |
| Seeds 729, 857 | Peers pruned a message after the round that reported their floors. The next round came 2 s after all progress had stopped: 5.0 and 5.1 s | Three failed pulls near a floor start a round |
| Seeds 441, 2618 | A bit flipped in a sender's own pending message. It forked at the restart although peers held the message, which was then confirmed and delivered late | Recovery pulls such messages first |
| Reading | Without a restart, that unreadable message blocked all its successors | It is given up after 3 s, and they are signed again |
| Seeds 322, 1347, 1819, 3305, 3422 | A backlog near the log's size limit was delivered in one batch and pruned before a connected client read it | A backlog stays exempt from the limit for 3 to 6 s |
| Seed 84 (monitor) | A gap's last id was reported as delivered before the gap record was synced | No report from a gap until it is durable |
| Seeds 524, 1711 | A resumed node held scattered messages of a pruned range, and adopted one gap per chain every 500 ms: 7 s | Gaps are adopted in a loop |
| Seed 8761 | A sender confirmed a message that few others had delivered yet, lost its disk and forked below it. Others delivered the saved message late | Recovery pulls the sender's pending chain from its peers and continues it, waiting up to 1.5 s |
| Seeds 5228, 6334 | The pruned backlog again, with thousands of small messages whose checkpoints took most of the space | The checkpoint space stays exempt too. Seed 5228 passed only on a later commit, which bounds catch-up by the retention limit |
| Seed 7658 | A restart loses the counted votes. Under a flood the restored entry waited in the routine query queue: 5.4 s | Restored entries are queried at the end of recovery |
| Seeds 1104, 3500, 4803, 5320, 9226 | A node restarted during a partition took the outage for a round trip of up to 2 s. Each pull timeout then took 3 s: up to 6.8 s | A faster reply lowers all such estimates |
| Seed 12867 | A sender signed under a roster that only a joining member also held, lost its disk, and published under the old roster. When the new roster spread, the lost messages had the higher `seq`, and the joining member marked a saved one `late` | No echo for a fork that skips a delivered incarnation with a higher number. Both forks can still be echoed at the same moment |
| Seed 15842 | After a key rotation, a bit flipped in a pending message before it was signed again. The sender gave it up although peers held it, and it was then confirmed and delivered late | Recovery reads such messages and pulls the damaged ones first |

Seed 1795 (catch-up stalled for 17 s under `withhold-parent`) passed after the rework of pulls and admission. Its cause was not
isolated. The node had pulled 6,400 messages that could never be echoed, which probably used up its reply budget at its peers.

## Runs of 10,000 schedules (seeds 1 to 10,000)

| Run | Failed schedules | Kinds |
|---|---|---|
| First | 9 | 4 deliveries after 5 s, 3 pruned cursors, 2 simulations that ended too early |
| Second, before the last fix above | 7 | 5 deliveries after 5 s, which pass with that fix; 2 pruned cursors |

The table names the first violation of each schedule. The second run (930,308 messages, 17.6 million deliveries) had none of
authenticity, consistency, causal order, duplicates or reordering. At 144233f, two schedules fail, each on a
late delivery: seed 3752 after 5.4 s and seed 7607 after 5.8 s.

Seeds 4159 and 9321 failed in the second run: under `flood-excess`, with a log limit of 1 MiB, a connected client gets an explicit 410. In seed
4159 it happens at the first write after a resume, which suggests one batch about as large as the whole log. Exempting queued
batches from the limit made that seed pass, but broke the store's test that disk use never exceeds the limit, so I reverted it.
Keeping deliveries younger than 2 s fixed neither seed. Keeping such a batch for four maintenance passes (2965e22) fixed both.

## Errors in the tests

- The first run failed 60 of 100 schedules: the monitor reported votes for entries whose frame had had no subscriber.
- About 1.8% of the schedules failed because the client forgot the ids of its links together with its node's disk.
- I first took the pruned backlog for the specified 410 response, and made the client accept it. That was wrong: real processes
  lost records in the same way. The store is fixed, and the strict check is back.
- A simulation could end in the 5 ms between a client reading a link and publishing its reply.
- With pruning, the third copy of a message may name the second in `duplicate_of`. The checker demanded the first.

## Limits that the schedules exposed

These two changed the checker, not the product, and are limits of the promises.

- "70% of the members vote" is not exact. The thresholds tolerate 20% plus 10% absent members, each rounded down. That is one
  member fewer than 30% when the count ends in 4, 7, 8 or 9: 17 members stalled with 12 voters, and 1.5% of the first 1,000
  schedules failed in this way. Other rounding would change the thresholds that the SciPy implementation gives for those sizes.
- A request that spans a disk loss or a second signing (seed 9286) can be confirmed although the sender has already forked.
  Other nodes may then mark that confirmed message `late`.

## Mutations

Failed tests of the 49 at that time. The random schedules (60 of them) catch every mutation too.

| Removed rule | Failed tests |
|---|---|
| Fsync before a vote | 39 |
| Ready by feedback | 3 |
| Ids in the group hash | 5 |
| Check of link ids | 3 |
| Wait for links | 18 |

## Large mode

One run of 3,000 nodes with 600 `mixed` members, 2,000 messages/s and 5 s, before the rework of pulls and admission, did not
finish. I stopped it at 68 GB and 72 CPU-minutes on a shared machine. The top engine function was the handler of vote queries.
[simulator-memory.md](simulator-memory.md) has the later runs that finish.

## Fuzzing

One minute per target on one core, with debug assertions, no sanitizer and a 64 MB allocation limit. No target failed.

| Target | `vote_frame` | `message` | `control_packet` | `roster_file` | `datagram` | `log` | `engine` |
|---|---|---|---|---|---|---|---|
| Inputs | 30 million | 27 million | 14 million | 760,000 | 67,000 | 43,000 | 7,700 |

## Query limits in small samples

The busy query limits, sized for a sample of 512, made seeds 1347, 4314 and 4747 (`flood-excess`) take 6 to 18 s for totality.
Scaling the interval and slot count by `512 / sample_size` alone brings them within 5 s. Samples above 256 keep the old limits.

## Exact rules

The [manual](../docs/simulator.md) has the summary.

Time advances in steps no longer than the smallest network delay, so nodes run in parallel within a step. Each node is driven
like the daemon: it reads its socket, polls the engine, then writes and sends. A busy node sleeps until its next batch or the end of a write.

| Part | Simulated as |
|---|---|
| Engine, transport | The product's code, one instance per node, with handshakes and encryption. It paces at 95% of the uplink |
| Log | The product's code on an in-memory file system. A power loss drops or tears unsynced writes, and a crash can interrupt a write |
| Delay | `wan`: 10 ms one way plus 10 ms per site of distance. `lan`: 0.25 ms. A satellite link adds 315 ms. Jitter adds up to 10% |
| Loss | Per datagram |
| Bandwidth | Per node in each direction, with a tail-drop queue of 100 ms and at least 128 KiB. Datagrams of one send arrive together, in groups of at most 100 ms |
| Socket | A receive buffer of 8 MiB, which overflows while the process is paused or lacks CPU |
| Publisher | One per node, on the request logic of the HTTP API. Half of its requests wait for `saved`, and are retried with `first_attempt` after a crash. The others have `queue=true`, and are followed in the outbox. It repeats its last saved request after a crash, and without pruning it publishes an overtaken update again |
| Log reader | One per node. It follows the stored log by cursor |
| Subscriber | The stream of the HTTP API and the checkpoint of the client library. It moves to a random node after up to 3 s or 2,048 lines, pauses for up to 10 s, and accepts a gap after a 410. Every second one ignores `ancestors`, like a released client |

Nodes share these things, so that 3,000 fit on one machine:
- A message's bytes exist once. Packets, headers and files refer to them. Only encrypted datagrams in flight are copies.
- Log files are compressed against one dictionary of messages, message references and rosters. A read returns the bytes that were written.
- Each distinct signature and payload is verified once, by the product's verifier. Every node is charged for it.

These parts are skipped, and only `run` covers them:
- Name resolution, address changes and attacks on the socket, such as handshake floods.
- HTTP itself, tokens and filters. Above 300 nodes, log readers get delivery records without payloads.

### Fault schedules

65% of the seeds give overlapping faults. Such a seed selects 4 to 40 nodes (about 100 in 1% of the schedules), up to 20% Byzantine members with any behavior but `serve-*`, the timing
settings, and up to eight overlapping faults. Affected nodes publish just before each fault. In 30% of the schedules, logs are
pruned after 6 to 10 s. In half of those, each node has its own retention: 2 to 10 s, or an hour.

| Kind | Faults |
|---|---|
| Process | Crash, pause, restart loop, power loss on some or all nodes |
| Disk | Wipe, rollback, disk loss after publishing to a minority, clone, full disk, flipped bit |
| Network | Partition, up to 50% loss, outage beyond retention, partition of up to 200 s that heals into an idle network |
| Speed | A CPU of 0.0003 to 0.02 cores, links of 10 to 500 KB/s, or a disk with fsyncs of up to 3 s and 10 KB/s to 1 MB/s, while 20 to 125 messages/s are added |
| Clock | Jumps of up to 10 days in either direction |
| Roster | Join, key rotation with and without load, revocation at the first delivery of the member's message |

In the safety phase any number of honest nodes may fail. The convergence phase ends all faults, or cold-starts only the minimum
number of voters. The network then idles for 5.5 s, and several nodes publish again. A run ends when all nodes have
everything, or after 15 s without a delivery; 5 s later if logs are pruned, and 60 s later outside [limit 2](../docs/oracle.md#limits).

- One node per schedule loses its disk, any number of times. The thresholds allow 1% of the members, rounded up.
- A clone has a copy of the data directory and the same address, so the two processes take turns. In the end one is destroyed, and the other restarted.
- Time limits apply while the absent and Byzantine members are at most 20% plus 10% of all, each rounded down.
- A node counts as offline while it is slowed, its disk is full or loss exceeds 5%. A new or rekeyed member does until its roster is applied.

The other 35% of the seeds give up to five episodes of roster changes on 4 to 16 founders, under load: growth by up to half, shrinking,
replacement, key rotation, revocation of destroyed members, and up to 20 versions in a row. An episode may include a crash, pause or partition, and a
backlog of up to 19 MB or 1,500 messages at one sender. Two in five include a wipe, a restore or a clone, and a quarter of the schedules prune after 2 to 8 s. Equivocators may sign under version 1, with keys that are retired by then. At the end, all honest
members must be ready and hold the same messages, with nothing pending.

### Vote monitor

Clients cannot see some broken rules until a rare coincidence follows. The monitor decodes each honest node's packets and log
records, and reports a violation if the node:
- sends a vote, a delivery report or its own original before the fsync of that record;
- lacks a synced vote or delivery after a restart;
- echoes two versions of a slot, a message that is not in its log, or one whose `prev` or links are missing or have other ids.

A node that has searched for pruned history may vote without its `prev`, if an honest node delivers that, and echo without the links, if an honest node has checked them.

A node whose sample changes under one roster, or whose log rejects its client's cursor, is a violation in every run.
If a start prunes unread entries at the size limit, the client reads them from a copy of the disk instead.

### Scripts

| Call | Use |
|---|---|
| `add_publication`, `repeat_publication`, `cancel_publication`, `list_responses` | Direct a node's client |
| `set_reachability` | Cut links. The oracle counts the resulting outages |
| `set_packet_filter`, with `Action::SuspendTimeLimits` | Drop chosen packets. Without the action, the time limits still apply |
| `Action::StealKey` | Declare that the script signs with an honest member's key |
