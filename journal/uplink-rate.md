# Finding the uplink's rate (F14)

## Problem

`uplink_mbit` defaults to 200. Behind a slower modem, a burst waited in the modem's queue, where no class has priority. At 1 Mbit/s, control packets had a p99 of 1,932 ms.
At 10 kB/s the queue held 13 s, the node's sessions timed out, and a returning peer recorded a [gap](gap-deadline.md) over what it was serving, in 20 of 20 seeds.

A session cannot tell the uplink's queue from its peer's downlink, and the peers that pull most may be hostile. The node may also share its modem with TCP, which keeps a queue of its own.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Objection |
|---|---|
| A quantile of the sessions' delays lowers the rate | Attackers choose which sessions carry data. Beside TCP the queue never empties, so the rate would fall to its minimum. |
| One window over all sessions, opened by any peer's response | Nobody can forge it, but a queue in the downlink closes it too, and a fast link would start slowly after each idle period. |
| Measure the bursts of real data | Sessions pace their bursts, so those show the session's rate. |
| **A train of padding between two timing requests to 12 random peers** | It costs bytes. No other traffic gets into a train, so it shows the link's rate even behind a queue. |

The lowest spread of a train counts, so a limit needs all responding witnesses, and at least 8. The price is that one lying witness can hide a slow link until the next measurement.
A larger train needs four short spreads, or that liar could make the node fill its own queue.

## What each change gave

Gaps in 20 seeds, for a holder whose uplink falls to 10 or 15 kB/s just before a peer pulls 35 messages of 60 kB. Each row includes those above it.

| Change | 10 kB/s | 15 kB/s | What remained |
|---|---|---|---|
| None | 20 | 0 | |
| A receiver reports after 500 ms without a request | 20 failures | 0 | Not traced. Some of these runs timed out without a gap. |
| Trains, with repaired packets paused until the queue has drained | 17 | some | The pause was itself a silence of over 5 s. |
| One datagram per second during the pause, and witnesses whose session has timed out | 9 | 8 | Reports, probes and handshakes took 4 kB/s outside the pacing, so 6 s of queue stayed. The next train timed out, which then doubled the rate. |
| Pace those too, drain while the queue shrinks, and keep the rate after a timeout | 16 | 8 | The rate was right. But the engine had queued a response for each repeated pull, and 110 s of copies served nothing new. The timeouts had dropped them before. |
| Drop the overdue responses when the rate is first reduced | 3 | 0 | A session timed out during the drain. |
| No session times out while a confirmed queue drains | 0 | 0 | |

Twenty other seeds gave no gap at 10, 12, 14 or 25 kB/s, and 5 at 8.5 kB/s, which were [traced later](schedules-on-stripes.md#gaps-over-what-a-slow-holder-serves).

With the transport alone (`tests/transport/{slow_links,uplink_rate}.rs`, one seed, virtual time):

| Case | Result |
|---|---|
| Bursts of 360 KB behind 1 Mbit/s | The p99 of control packets fell from 1,932 to 225 ms. With `uplink_mbit = 0.95` it is 50 ms. |
| Full uplinks of 0.2 to 20 Mbit/s | The rate is 91 to 95% of the link, and payload is 76 to 84%. A vote takes at most 0.4 s, behind a train. |
| A full uplink of 200 Mbit/s with 0.5% loss, and a fifth of the peers behind 0.1 Mbit/s | Never reduced. Payload is 187 Mbit/s. |
| 5 Mbit/s, with 1.5 s of another flow's queue | The rate is 92% of the link. |

## Cost

- The first measurement follows the first 16 KiB that a process sends. It takes 36 KB, and holds repaired packets for one round trip. Without it, the first burst fills an unknown modem.
- It finds only links below 1.7 Mbit/s. Faster ones are found once they have a queue of 400 ms, up to 28 Mbit/s.
- A link that slows down later fills its queue once, because the evidence waits in that queue.
- A busy node sends and receives 24 small datagrams per second for it.

## Wrong guesses

- We expected unrequested reports alone to end the gaps, since the timeout was their named cause.
- Trains were first charged to the token bucket. That held the votes for 250 ms on a link that was as fast as its setting, and for 1 s on one that had recovered.
- The simulator paces no node on an unlimited link, so the test's "default" holder had no pacing at all. It now has the default setting.

## Exact rules

The [manual](../docs/transport.md#uplink-rate) has the summary.

The node measures its uplink with a *train*: padding between two timing requests to each of 12 random peers, sent at once. It enlarges the train until that takes about 250 ms.
If the uplink is slower than `network.uplink_mbit`, the node paces itself to 90% of the result, and at least 8 kB/s. `nuhaven_transport_pacing_bytes_per_second` shows the rate.

| A measurement starts | Finds rates up to | Repaired packets meanwhile |
|---|---|---|
| After the first 16 KiB of a process | 1.7 Mbit/s | Wait for one round trip, or until the result on a slow link |
| When 8 of the 12 peers see a queue of 400 ms twice in a row. They are asked after every 500 ms and 16 KiB. | 28 Mbit/s | Are limited to one datagram per second until the queue has drained. No session times out. |
| Every 1 to 16 s while a measured rate holds packets back, and 1 s after a train has timed out | 28 Mbit/s, above which the setting applies again | Continue |

A lower rate needs 8 peers, or a majority of the other members in a small roster. A queue in the downlink has no effect. An uplink that slows down fills its queue once before it is found.

Simulated with the default setting and 0.5% loss (`cargo test -p nuhaven-net uplink_rate -- --nocapture`): on full uplinks of 0.2 to 20 Mbit/s, payload is 76 to 84% of the link, and a vote takes at most 0.4 s.
