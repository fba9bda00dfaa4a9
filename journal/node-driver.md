# The node driver: wake-ups, allocator and failed writes

All figures are from `nuhaven-harness run --network lan` on a 32-core host at a load average above 100. Absolute CPU costs are
inflated by it.

## Wake-ups

Waking for each packet, publish and fsync costs a context switch and cold caches each time. A fixed tick would add a delay to every hop
on an idle network. The engine thread uses a token bucket instead: 200 iterations without delay, then one per tick.

Runs made one after another showed nothing: the host's load moved the result by more than the tick did. Three networks of 6 nodes at
1,000 messages/s, run at the same time and repeated three times, separated them.

| Tick | Engine wake-ups/s | CPU, µs per delivery | p50 |
|---|---|---|---|
| None | 394 to 547 | 160, 165, 167 | 195 to 207 ms |
| 5 ms | 192 to 202 | 147, 149, 151 | 208 to 210 ms |
| 10 ms | 97 to 100 | 136, 137, 141 | 213 to 220 ms |

5 ms is kept. 10 ms saves another 8% here, but it also doubles the bursts that pacing and the socket buffers must absorb, and it
was not measured with a link cap and loss.

## Allocator

glibc 2.36 against Debian's mimalloc 2 and jemalloc through `LD_PRELOAD`, at 10 nodes and 2,000 messages/s. Total CPU per delivery
could not separate them (85 to 96, 90 to 92 and 78 to 91 µs), so the table gives their share of `perf` samples in two runs.

| Allocator | Allocator functions | Page faults | Idle resident memory |
|---|---|---|---|
| glibc | 8.2%, 9.0% | 0.2%, 0.3% | 10.2 MB |
| mimalloc | 6.0%, 5.2% | 1.3%, 1.1% | 14.9 MB |
| jemalloc | 5.2%, 5.4% | 0.4%, 0.2% | 13.9 MB |

The system allocator was kept at first: the others save 2 to 3% of the CPU, for 4 to 5 MB per process and another C dependency. Static linking was not tried.
With 512 voters mimalloc gains more, and is now used; see `cpu.md`.

## A write that fails during a publish

A 503 promises that nothing was published. A failed fsync cannot promise that: the block may be on disk, and the next start would send
its message. So a publish whose batch was being written gets 500 `outcome_unknown`, one whose batch was already durable gets 202, and
later ones get 503. The engine then stops taking part in the network, which peers already handle as a crash.
