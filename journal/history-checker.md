# Checking every delivery on many hosts

## Problem

The full-size run has 2,400 honest nodes and 180,000 messages: 432 million deliveries, or 3.5 GB at 8 bytes each. Only
50 MiB can be collected from its 250 hosts, and the clients share their cores with the nodes.

## Decision

Each host checks its own nodes completely, including that each of them delivers the union of their messages. Equal unions on
all hosts then extend consistency and totality to the network, and order-independent digests show equality. A single-host run
and the simulator use the same code with one summary.

| Latency data per host | Size at 180,000 messages | Result |
|---|---|---|
| A histogram | under 10 KB (estimate) | Rejected without building it: the maximum over hosts per message cannot be recovered. |
| Worst latency per message as `f32` | 720 KB (arithmetic) | Used in memory. |
| One byte on a 3% scale, rounded up, with gzip | under 170 KB in a unit test with uniform latencies of 0.3 to 3 s | Used in files. |

The 5 s limit between hosts needs each message's first delivery. A second byte per message would not fit, so the merge uses the
fastest host's slowest node. That is lenient by the spread within one host.

Byzantine senders' messages can be in flight when the observation ends. They have their own digest buckets, which fall back to
a comparison of counts, so that they cannot weaken the check of honest senders.

## Client cost

A record is hashed without its node-local fields, and parsed only if the hash is new. With 40 honest nodes at 2,000
messages/s the whole harness took 8.1 µs per record on a machine that was 86% busy, against an aim of 3 µs. That includes
publishing and sampling. In the profile the kernel had 36%, libc (mostly the allocator) 19%, and the two functions that decode
and record a line 7%. Parsing every record was not measured.

## What went wrong

- **Links to pruned messages.** In the first rehearsal with retention, replies to old messages got 422 and the p99 became
  infinite (184 violations in 5,947 messages). The client now omits a pruned link and counts it. The same applies to a link inside a gap.
- **Starting nodes one after another.** Running nodes retried handshakes and starved the remaining spawns: 1,000 processes took
  38 s on a saturated machine. Stopping each process until all exist brought that to 9 s.
- **Null for an infinite latency** was considered and rejected, because `jq` orders null below every number, so a failed run
  would pass `p99 < 2000`.
- **The first test of the payload check read no log**, because its mock node had no process and was skipped. Its negative case
  revealed that. The real-process tests now assert that the verified payloads equal the deliveries.
