# Overload on shared hosts

## Questions

One machine has no queues between its processes, and runs at most a few hundred of them under load. Two questions therefore need many hosts.

1. **Do the delay estimate and the send windows work when the queues are in the hosts' network?** The scale model answers it: 512 processes on 88 four-core hosts, which
   [held 1,000 updates/s and not 2,000](time-table.md#scale-model-with-coded-stripes). It runs first, so that a defect is found before the full size is paid for.
2. **Do 3,000 processes under the brief's mix deliver every update everywhere at 500/s, and is their goodput at 2,000/s at least 0.8 of the highest such rate?** They
   [collapsed at every rate](time-table.md#full-size-with-coded-stripes) from 100/s. No fewer than 500 four-core hosts run them, and those give a node a third of a core.
3. **Should the intervals grow with the frames' transit delay too?** With the default intervals the full size nearly collapsed, and they did not grow. One machine has no queues in
   its network, so this takes the scale model again, on 60 hosts, which leaves a node as little as at full size.

## The scale model

One run per column on 85 of 88 hosts, 13 of them for the attackers, under the brief's mix with seed 601. The build was aaba436b with early versions of the send windows, the queries and the batch interval.

| | 2,000/s | 2,000/s | 1,000/s | 500/s |
|---|---|---|---|---|
| Vote and batch interval, ms; seconds of load | 200, 25; 40 | Defaults; 30 | 200, 25; 20 | 300, 50; 20 |
| Updates at every node | 58,680 in 48 s | 38,253 in 38 s | 19,743 of 19,867 | All 9,989 |
| p99 at the last node; at the median node, s | Never | Never | 5.2; 1.7 | 1.8; 1.5 |
| Longest time from the first node to the last, on one host, s | 3.1 | 3.8 | 1.9 | 1.1 |

The estimate works there: 0.1 handshakes per node and second, and the excess waits at its senders. The run found two defects in time.

- **Just below the capacity, the first send windows doubled the p99**, from the 2.4 s that older code had on such hosts. They [paused occasional senders](bug-X1-send-windows.md). The correction was measured on 48 processes, and not again in this setting.
- **The summaries rounded delays above 9 s up in steps of 25%.** An update that waits 30 s at its sender then shows 5 s between two hosts, which `merge` reported as a violation of totality, and the goodput went on for 12 s after the run had ended.
  The steps are now at most 250 ms (fa136eda), which `full_size_summary_fits_and_rounds_latencies_up` checks.

## The full size

The [time table](time-table.md#full-size-with-the-delay-estimate-and-send-windows) has the five runs. They lack the [changes for floods](bug-K21-follower-stays-behind-under-floods.md).

| With a vote interval of 300 to 400 ms | Before | Now |
|---|---|---|
| Updates at every node, at 2,000/s | 0 of 61,169 | 27,426 of 69,086; 421/s in the last 30 s of the load |
| At 500/s | Not run | All 15,317, but only 21.5 s after the load; about 456/s |
| At 200/s | 0 of 4,542 | All 4,975 |
| Probes; handshakes; queried slots per node and second, at 2,000/s | 703; 80; 4,021 | 56; 2.8; 217 |
| Control packets per node and second, at 200/s | 1,016 | 494 |

**The collapse is gone with those intervals, and the target is far away.** Every update of 30 s at 500/s arrived everywhere, and four times that load gives 0.84 of 500/s. But 500/s is slightly above the capacity, so it would not hold for long, and totality is violated in every run under the mix.

What belongs to whom:

- **The hosts.** With silent attackers at 500/s there is no violation, and the p99 is 1.8 s at the median node, of which 0.9 s are three vote intervals. The other 3.9 s to the last node's p99 are the tail: for every update, the last node's host was slower.
  Even then the tunnels take 39% of a host, twice as much as its six nodes.
- **The attack, which the product should absorb.** It raises a node from 0.12 to 0.20 cores and from 64 to 450 control packets per second, which fills the hosts. At 200/s, the attackers' own messages are still over half of the deliveries, because
  [relays do not limit them when the CPU is short](bug-X1-send-windows.md). Each node also sends 160 to 230 pull requests per second, of which under a quarter bring a message, and requests 800 shards.
- **The first 8 to 14 s** deliver almost nothing to the last node, even at 200/s, where the p99 then falls from 14.7 to 4.3 s. The load and all attacks start together, and the windows are open. It was not traced.

## The default intervals

**With the default of 125 ms, the full size nearly collapses on these hosts**: 537 of 9,452 updates reached every node, although 92% of the sampled deliveries took place. Nodes sent 6.7 frames per second, so the intervals hardly grew.

They grow with the lateness of a node's batches. The guess was that on shared hosts the delay is in the tunnels instead, so a variant took the greater of that lateness and the frames' transit delay. **It gained nothing, and was dropped.**
One run each of d2e24c7e, with 512 processes on 60 hosts, nine of them for the attackers, the brief's mix, seed 621 and no calibration:

| | 500/s | With the variant | 2,000/s | With the variant |
|---|---|---|---|---|
| Frames per node and second | 7.9 | 7.4 | 7.3 | 6.7 |
| Updates at every node | All 12,060 | All 12,060 | 22,006 in 34 s | 21,408 in 34 s |
| p99, s | 7.9 | 6.8 | Never | Never |
| Longest time from the first node to the last, on one host, s | 3.1 | 5.1 | 6.2 | 9.4 |

So both delays are probably short at most nodes, although their engine threads wait for a CPU for up to half of the time. That waiting time, which the node already reads for its metrics, is the next signal to try.

**Wrong guess:** that an estimate which works for processes on shared cores also sees a shared host. No report has the estimate over time, which would have shown it.

## The cost with spare capacity

Real processes on an idle 32-core machine without stolen time, alternately, with the seeds 801 to 803. No run had a violation. Figures are the p99 in ms.

| | 5ae992d6 | 18861e07 |
|---|---|---|
| 50 nodes, 2,000/s for 20 s, the brief's mix | 615, 608, 615 | 579, 609, 615 |
| `flood-hub` | 687, 678, 693 | 684, 689, 696 |
| `mixed` with a crash | 709, 2,128, 2,559 | 745, 2,003, 1,929 |
| 20 nodes, 100/s for 15 s | 373, 372, 379 | 367, 373, 380 |
| The same, at two satellite nodes | 1,789, 1,573, 1,632 | 1,555, 1,576, **3,113** |

The last satellite run is untraced. At 512 simulated nodes with seed 501, the brief's mix takes 888 ms at b3e5b6e0, against 851 for release 0.9.0.

A model-labelled tester found two regressions that are still open, each in two of two runs.

- **The send window pauses a light sender when all disks become slow** (ad840256). With 5 voters, 405 members and syncs of 400 ms, updates at 1 KB/s took up to 14.2 s instead of 3.9.
- **`mark_older_queue` trusts a queued update's stored timestamp** (03721699). If a wiped node's slow clock is corrected before its fence ends, the update fails although no second host ran. Its monotonic age would tell.
