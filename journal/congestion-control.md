# Congestion control

## Problem

Wire version 1 shrank its window only when a round trip lost an eighth of its datagrams, never below 32 KiB, and dropped packets after 3 s.
The replacement has to share a link with TCP, and also carry 0.6 MB/s from idle at 160 ms and 0.5% random loss, several times what Cubic does there.

Transport tests in virtual time, 0.5% loss:

| Case | Version 1 | Version 2 |
|---|---|---|
| 2.6 MB from 8 or 20 peers to a satellite link, every 5 s | over 5 s in 12 of 12 bursts | 3.2 s at first, then 1.9 to 2.7 s |
| Payload share of the link: 16 peers, 5 Mbit/s, 80 ms | 0.05 | 0.92 |
| 1 peer / 16 peers, satellite | 0.46 / 0.63 | 0.91 / 0.96 |
| 1 peer, 200 Mbit/s, 80 ms | 0.68 | 0.92 |
| A stripe's p99 above the path's delay | 4 to 7 ms | 4 to 6 ms |

Against kernel TCP (`tools/link-sharing`), Mbit/s of 20, on a heavily shared machine. Version 2 is the median of three runs, the others are single runs.

| Round trip, queue (ms) | 1 : Cubic | 2 : Cubic | 1 : BBR | 2 : BBR | Cubic : BBR |
|---|---|---|---|---|---|
| 20, 100 | 16.6 : 1.6 | 12.2 : 6.9 | 7.9 : 10.9 | 10.3 : 8.8 | 10.4 : 8.9 |
| 80, 25 | 6.2 : 1.6 | 14.4 : 4.5 | 0.9 : 17.2 | 1.8 : 17.0 | 1.4 : 17.4 |
| 80, 100 | 15.5 : 1.3 | 10.5 : 8.5 | 2.1 : 16.7 | 4.5 : 14.4 | 3.8 : 15.0 |
| 80, 400 | 16.6 : 0.8 | 10.7 : 8.4 | 8.2 : 10.2 | 10.5 : 8.6 | 13.9 : 5.3 |
| 160, 100 | 12.4 : 1.2 | 11.1 : 7.9 | 1.6 : 16.7 | 3.3 : 15.2 | 3.5 : 14.9 |

Beside Cubic, the link's drop rate fell from 10 to 14% to under 1%. The target was a factor of three, and four of the ten cases miss it: 3.2, 3.2, 4.6 and 9.4.
In the worst, Cubic and BBR differ by 12 from each other.

## Choice

Cubic, with a loss counted only if a queue or a high loss rate accompanies it. The queue is measured one way from kernel receive timestamps. A busy node reads its socket
every 40 ms or is descheduled for longer, so round-trip times taken in the process would turn random loss into congestion.

A BBR-like rate model was not built. The last column shows what it would do to a Cubic flow, and a stripe never sends enough to measure its path.

The sender now drives repair, and a sequence number is used once. That gives exact counts of delivered bytes, and lets a lost fragment be split again.

## What was tried

Single runs, each on top of the rows before it.

| Change | Result | Kept |
|---|---|---|
| Queue = lowest delay of two round trips; slow start resumes after 1 s without one | With a 25 ms queue: 16.6 : 1.1 against Cubic, 11% drops. Four reports per window let the queue empty between them, and each slow start overflowed it | only before the first congestion |
| After congestion: 16 reports per window, and slow start doubles only the growth | Drops fell from 8% to 0.6% | yes |
| Smaller reductions when they are frequent | Against BBR at 80/100, 3.4 became 4.3; against Cubic at 20/100, 10.2 became 14.4 | no |
| One full reduction per 8, 16 or 32 round trips | Nothing against BBR. One peer on 200 Mbit/s: 0.81 became 0.90, since random loss no longer drains its own queue | 8 |
| Additive growth that peaks at a window of 56 segments | Against BBR at 80/100, 2.4 became 4.4. Growth of a sixth of small windows gave 2.8 at 80/25, but 13% drops instead of 9% with 16 peers on 5 Mbit/s | the peak |
| Reduce by the standing delay, not the latest | One peer on 200 Mbit/s: 0.77 became 0.90 | yes |
| Repair the oldest packet first, not in order of loss | 16 peers on 5 Mbit/s: about 0.7 became 0.92. The link had been full of incomplete packets | yes |
| A quarter of the initial window above 330 ms | First burst from 20 peers, median of 8 seeds: 4.07 became 3.15 s. From one peer, 2.92 became 3.64 s | yes |
| Return to the full initial window after one clean round trip | From one peer, 3.64 became 3.43 s | yes |
| Resumed slow start limited to an eighth per round trip | No gain | no |
| Keep the lower pacing rate and frequent reports after congestion has ended | One satellite peer, worst of 8 seeds: 0.86 became 0.93 | yes |
| Parity across paced turns, also on congested satellite paths | Bursts within 0.25 s either way; 16 peers: 0.94 became 0.85 | no |
| Parity on congested sessions whose window has room | 96 simulated nodes at 2,000 messages/s, three seeds: about 40,000 retransmissions became 16,000 | yes |
| A floor of 32 KiB under heavy loss without a queue | At 30% random loss, the loss test's backlog is delivered within its 10 s; it was not before | yes |
| Heavy loss needs three losses above its rate | Four random losses in 79 datagrams had ended one slow start in 60 seeds. The slowest burst, over 5 s, became 4.3 s | yes |

Congestion control added no latency in those 96-node runs: p99 was 867, 858 and 798 ms with it, and 884, 906 and 805 ms with reductions disabled.

## No parity under a backlog

Parity takes a twenty-fifth of a burst. While more bytes wait for the uplink than a flush can send, it delays those, so a turn then gets none. With 16 peers on a full uplink of 200 Mbit/s
and 0.5% loss, packets of 64 KiB per second rose from 340 and 349 to 350 and 353 in two consecutive seconds. At half that load, parity repairs as before. The cost is a round trip for each loss under a backlog.

## Wrong guesses

- The Cubic model in the tests beat the first design 13.5 : 5.7, while Linux's Cubic lost to it 5.0 : 14.0. The model only guards against regressions.
- The handshake measured its round trip from the last repeated initiation, so 660 ms looked like 160 ms.
- Dropping pushes after 2 s without an answer dropped them after two lost requests on a satellite path. They now wait for the whole peer timeout.
- Expiring each partial packet 9 s after its last fragment was still a drop by age: a sender with 500 KB to repair at its share of 5 Mbit/s needs longer.

## Open

On 20 real processes, the satellite bursts have a p99 of 4.5 to 4.9 s (four runs), where the transport alone needs about 3 s. In one of them the nodes also pulled
44 MB and counted 852 duplicates, while the four satellite nodes needed 42 MB in total. A new session, also after a rekeying, starts with a new window.

## Exact rules

The [manual](../docs/transport.md#queues-and-loss) has the summary.

Each session has a window of unreported bytes, between 3 KB and 4 MiB. It starts at 512 KiB, or at a quarter of that on a satellite path.
Beyond a burst of up to 144 KiB, a session sends at most 1.5 windows per round trip.

A loss is congestion if the path has a queue of more than 5 ms and 1/12 of the round trip, or if several separate losses exceed 5% of the datagrams. The window then
shrinks and follows Cubic, but without a queue it stays at 32 KiB or more, unless over a third of the bytes are lost, as behind a packet rate limit. Other losses do not slow the session. The queue is measured one way, from kernel receive timestamps, so a paused receiver is not taken for congestion.

The comparison with kernel TCP comes from:

```sh
cargo build -p nuhaven-net --example bulk_transfer
sudo tools/link-sharing/measure.py target/debug/examples/bulk_transfer --algorithm bbr --round-trip-ms 80 --queue-ms 100
```

Simulated, with 0.5% loss and queues of 100 ms (`cargo test -p nuhaven-net congestion -- --nocapture`). Headers take 5% of a link.

| Traffic | Result |
|---|---|
| A stripe of 0.6 MB/s from idle, 20 to 160 ms, receiver paused for up to 500 ms | p99 at most 6 ms after the earliest possible arrival |
| Catch-up from 1 to 16 peers, on 5 to 200 Mbit/s, 20 to 660 ms | Payload is 91 to 96% of the link. With 16 peers on 5 Mbit/s, the queue drops 9% |
| 40 packets of 64 KiB at once from 1 to 20 peers, 20 Mbit/s, 660 ms | Medians of 2.9 to 3.4 s for the first burst, then 2.2 to 2.4 s. The slowest of 60 seeds took 4.3 s |
