# Relay load and repair traffic at scale

**Problem.** Under `mixed`, the simulated p99 at 600 nodes passed 2 s and grew with every second of a run. A scratch build recorded each node's time of
arrival, echo, ready, commit and delivery per message, and its uplink queue. The votes took their normal time. The payloads were late: one in a
hundred reached the *median* node after 734 ms, although uplinks were only 71% used.

Figures are single deterministic runs of `simulate --nodes 600 --rate 2000 --duration 5 --network wan --byzantine 0.2 --behavior mixed`, from before
95ebacb made simulated nodes sleep between batches. Each row adds one change. Differences under about 100 ms may be chance.

| Change | p50, p99, max ms | Other effect |
|---|---|---|
| 1fb3c04 | 1,100, 2,164, 2,550 | |
| Push queue, fair by sender | 1,031, 2,042, 2,816 | Payload p90 at the median node 501 to 291 ms |
| Best of four stripes instead of three, and a closer uplink estimate | 1,067, 1,889, 3,107 | `drop-all` p99 2,183 |
| A random stripe that is not overloaded (f8e9202) | 949, 1,445, 2,576 | `drop-all` p99 1,258 |
| Explicit ids only for votes that matter (f3a5d32) | 923, 1,369, 2,289 | Entry requests 192 to 32 per second and node |
| Mark header pulls as such (84073f7), with the backlog fetcher of 1563ba5 | 930, 1,314, 2,099 | Pull timeouts 1,818 to 1,154 per node |
| Fewer header pulls (cadb27a) | 904, 1,337, 2,581 | Pull timeouts 899 |
| Virtual clock instead of self-clocked queueing (af1522a) | 889, 1,302, 1,509 | Payload p90 at the median node 279 to 361 ms |

## Causes

- **Senders herded.** Each chose the least loaded of three stripes. All saw the same loads, 200 ms late or more. A congested stripe delivers late, so it
  looked even emptier and got more. That rule had helped at 100 nodes, where trees have one level.
- **A flag was never set.** `Pull::is_header_only` stayed false, so every honest reply to a header pull counted as a payload timeout. Nodes avoided
  their best peers for up to 216 s. No test failed, because other holders remained.
- **Honest nodes amplified false votes.** A vote for a nonexistent slot made a node query its sample, and every member then pulled that slot: 17,000 of 23,600
  pulls per node. fcc3ef0 ended that.

## A network-wide burst

By mistake, 1,000 real nodes got 10 s of traffic at once as they started. They then delivered under 1,400 messages/s for 25 s, at the end with idle CPUs.
The simulator shows a milder form: 200 nodes with full quorums, `mixed`, 180 Mbit/s, intervals of 150 and 48 ms, and a generated 20 s trace whose first 10 s are
moved to time 0. The links allow a worst latency of about 8.5 s.

| Change, cumulative | p99, s |
|---|---|
| 8eaea1a | 21.2 |
| Repeat the votes of overdue entries in frames, and keep entries valid for longer under overload | 19.1 |
| Pushes expire after 8 s instead of 800 ms | 24.4 |
| No dismissal of children in a general overload, and pulls wait while pushes queue | 16.1 |
| Without the repeated votes (a670999) | 15.2 |

Repeated votes (d9b2a88) doubled the vote bytes during the burst, and did no better on 300 real nodes, in one run each with different seeds. The last row has not had that test.
**The defect remains**: some headers are known after 2 s and their payloads pulled after 12. Two unverified causes are that a chain's later messages fill
its window, and that nothing pulls a missing `prev`. The cure is probably that senders start slowly, so that such a burst never enters the network. [send-window.md](send-window.md#bursts-of-all-senders) has that result.

## Cost at full size

The overload changes were tried on smaller networks, and the full size got slower meanwhile. `simulate --nodes 3000 --rate 2000 --duration 5 --network wan --byzantine 0.2 --behavior mixed`,
one seed, no violation in any run:

| Commit | p50, p99, max ms | Ingress, egress ratio |
|---|---|---|
| 5593c93 with 4c1dd21 | 1,430, 1,985, 4,460 | 2.10, 3.78 |
| a670999: pushes wait up to 8 s | 1,452, 2,126, 2,345 | 2.06, 3.85 |
| 802be29: arrivals mark the network as busy; the send window stays open under light load | 1,545, 2,413, 3,631 | 2.13, 3.95 |

Each step also holds other commits, and the cause is not isolated. [full-size-latency.md](full-size-latency.md) has the later analysis.

## Wrong guesses

- **That the attackers overloaded two stripes.** The busiest nodes did share two stripes, but those totals included the time after the workload, when throttled
  senders spend their bursts. Plain `drop-all` turned out as slow as `mixed`. The push queue was built on that guess, and stays for its gain at p90.
- **That fair queueing needs no aging.** A 64 KiB message of a small sender waited behind all others at every hop, expired, and was then pulled from few holders.

Not tried: splitting large messages over several stripes. By a queueing estimate, four parts would cut the mean wait at a relay to a third.
