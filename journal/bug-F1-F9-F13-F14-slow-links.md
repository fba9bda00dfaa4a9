# F1, F9, F13, F14: delays on slow links

Real processes of release 0.6.0 showed all four; the finds are model-labelled. Each has a test in virtual time, and a control
without the trigger. The figures are of one seed, and precede the [fixes](#fixes).

| Id | Set-up | With the trigger | Control |
|---|---|---|---|
| F1 | One session sends 2 Mbit/s for 20 s over a lossless link of 20 Mbit/s | Delays of 20 to 80 ms: p50 50 s, and 31 of 1,250 packets are undelivered at 120 s | A constant 80 ms: p99 106 ms |
| F9 | One of 7 nodes fetches 13.5 MB at 10 Mbit/s, and publishes 1 KB after 1.5 s | After a restart: 11.2 s | After a partition: 0.25 s |
| F13 | Six peers send 4.8 MB at a limit of 1,000 datagrams/s | A policer with a burst of 100: 11.5 s | A queue of 100 ms: 3.5 s |
| F14 | 360 KB every 10 s pass a modem of 1 Mbit/s with a queue of 2 s | Default `uplink_mbit`: control packets have a p99 of 1,932 ms, with 247 drops | `uplink_mbit = 0.95`: 43 ms, no drop |

F9 runs whole nodes (`tests/simulator/restart_backlog.rs` of the harness). The others run only the transport (`tests/transport/slow_links.rs`), so their figures
are not those of updates.

## Causes

**F1.** The receiver reports a gap as lost after a sixteenth of the round-trip time plus 1 ms (`get_loss_time`), here about 7 ms. That time never adapts, and
a late arrival undoes no reduction. The sender retransmitted 992 datagrams although the link dropped none. The window takes them for congestion, and the session
carried 0.33 Mbit/s. That is worse than the p99 of 9 s on real processes, where six sessions shared the load and the delay had only two values.

**F9.** `Publisher::maintain_phase` starts no fence while the node recovers, and `maintain_recovery` waits for the targets of every sender. The update arrived only
when the node had all 225 updates of the backlog. After a partition, the node keeps its term and had 6 of them. [The fix](pulls-and-catch-up.md) separates what the fence needs from the rest of the recovery.

**F13.** A policer drops without a queue, so the delay gives no signal, and the window stops at `MIN_LOSSY_WINDOW`, 32 KiB. Six such windows per 40 ms are
over three times the limit. The senders sent 10,670 datagrams, of which 3,948 arrived. By calculation, that exhausts each session's retransmit credit, after which
repairs run at 16 KB/s. The long tail fits: the median packet arrived after 2.2 s, against 1.9 s in the control. The control also overshoots, with 7,743 datagrams.

**F14.** The window shrinks only after a loss, and it starts at 512 KiB, twice the modem's queue. A burst therefore waits in the modem, where traffic classes have no
priority. Pacing below the modem's rate keeps it in the node's own queue. The test shows only the tail: the median is 22 ms in both runs, and the p99 of up to 31 s
for updates on real processes was not reproduced.

## Fixes

Each figure is that of one change, in the test above. No other transport test changed its result.

| Id | Change | Before | After |
|---|---|---|---|
| F1 | A sequence number is used once, so a late datagram proves reordering. The receiver waits 1.25 times the longest such delay. A datagram that parity reconstructs counts as lost only if it does not arrive in that time. | p99 100 s | p99 127 ms |
| F13 | The floor of 32 KiB applies only while the session's retransmit credit is at its initial level or above. | 13.6 s, 10,812 datagrams | 4.0 s, 9,044 datagrams |
| F14 | [The node measures its uplink.](uplink-rate.md) | p99 1,932 ms | p99 225 ms |

F1 needs no undo of the first false reduction, because slow start resumes a second later. Its cost is that a real loss on such a path is repaired up to 250 ms later.

For F13, the floor could not simply go: a radio link with 30% random loss needs it. The credit separates the two cases without a new constant, since new bytes pay for the repair of
up to a third. Charging the credit for losses instead of retransmissions was rejected by calculation: one lost window would stop the session for 16 s. The first windows still overshoot, as they do in the control.

## A wrong guess

The first test of F1 required as a precondition that every packet arrives within 120 s. The collapse was deeper than that, so an undelivered packet now counts as 120 s.
