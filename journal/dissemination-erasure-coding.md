# Dissemination: striped trees or erasure-coded two-hop relay

**Decision: trees with pull stay**, because the target is 3,000 nodes. Up to 400 nodes, coding every message has clearly lower
latency under attack. It costs 27 to 45% more ingress and 55% more CPU, and by calculation it needs 90% of a 200 Mbit/s uplink at 3,000.

**Problem.** A Byzantine parent costs its children a timeout and a pull. An honest relay needs 52 ms to send one 64 KiB message to
20 children. Coding spreads each message over many relays, so neither should matter.

## The variant

Commits `7d24312`, `dc07f8b` and `4c40521`, measured against their branch point `7843d92`. The trees of that commit did not yet
prefer nearby parents. `NUHAVEN_MIN_CODED_SIZE=32768` codes only the large messages and leaves the rest to the trees.

- The sender encodes a message with `reed-solomon-simd` and gives each shard to a random relay, which forwards it at once to every member.
- Shards hold at most 4,200 bytes at 100 nodes and 1,400 from 300 nodes. A message that fits one shard is replicated instead.
- A Merkle path authenticates each shard, and the decoded message's signature is checked as usual. The root needs no signature.
- The sender adds relays until the estimated failure probability is 0.05%. Pull and repeated dispersal remain as fallbacks.

## Simulated

`nuhaven-harness simulate --rate 2000 --network wan --byzantine 0.2`: 4 s and seeds 1 to 3 at 100 nodes, 2 s and seed 1 at 400.
No run in the table had a violation. Columns other than p99 are means over the seeds.
"All coded" is `4c40521`. "Large coded" is `7d24312` at 100 nodes and `4c40521` at 400.

| Nodes | Attack | Design | p50 ms | p99 ms, each seed | Ingress ratio | Busiest egress ratio | Push datagrams per delivery |
|---|---|---|---|---|---|---|---|
| 100 | silent | trees | 610 | 880 / 720 / 757 | 1.26 | 2.29 | 3.5 |
| 100 | silent | large coded | 581 | 735 / 670 / 662 | 1.32 | 2.05 | 3.8 |
| 100 | silent | all coded | 532 | 676 / 662 / 612 | 1.83 | 2.62 | 5.6 |
| 100 | withhold | trees | 738 | 1,296 / 1,205 / 1,095 | 1.45 | 3.09 | 3.6 |
| 100 | withhold | large coded | 668 | 1,260 / 1,305 / 1,081 | 1.58 | 2.58 | 4.1 |
| 100 | withhold | all coded | 544 | 689 / 680 / 691 | 2.09 | 3.14 | 6.0 |
| 100 | equivocate | trees | 687 | 1,093 / 1,159 / 1,047 | 1.28 | 2.86 | 3.3 |
| 100 | equivocate | large coded | 637 | 1,022 / 1,047 / 987 | 1.33 | 2.40 | 3.7 |
| 100 | equivocate | all coded | 534 | 688 / 670 / 630 | 1.83 | 2.60 | 5.6 |
| 100 | mixed | trees | 717 | 1,155 / 1,686 / 979 | 1.34 | 3.15 | 3.5 |
| 100 | mixed | large coded | 651 | 1,049 / 1,039 / 906 | 1.39 | 2.59 | 3.9 |
| 100 | mixed | all coded | 556 | 715 / 767 / 650 | 1.92 | 3.05 | 5.8 |
| 400 | mixed | trees | 804 | 1,151 | 1.65 | 3.44 | 3.8 |
| 400 | mixed | large coded | 843 | 1,197 | 1.79 | 3.12 | 6.1 |
| 400 | mixed | all coded | 620 | 907 | 2.09 | 3.99 | 8.2 |

Runs this short include the time in which the trees replace Byzantine parents. Longer runs may favor the trees more; none was made.

## Choosing the redundancy

The existing attacks were written against trees. `reflect` was added against coding: a relay returns a shard to its sender only.

| Rule, all messages coded, 100 nodes | p99 ms, silent | p99 ms, reflect | Ingress ratio, silent |
|---|---|---|---|
| Trust a relay that returns my shard (`7d24312`) | 612 to 678 | 6,238 | 1.83 |
| Trust none, and repeat until echoes arrive (`dc07f8b`) | 6,727 | 3,626 | 4.67 |
| Trust a relay that forwards other senders' shards to me (`4c40521`) | 612 to 676 | 638 to 688 | 1.83 |

The first rule looked best until it was attacked. The second needs five copies of a small message, fills the downlink, and then
repeats dispersals; under `withhold` it missed the 5 s totality limit. The third is not proven either. Relays could earn trust
with invented shards, or by serving one victim only; neither attack was built. A relay also cannot apply the network-wide budget
or the causal checks to a shard, only the sender's quota.

## CPU

15 real processes, `wan`, silent, 2,000 messages/s for 4 s, alternating, on a host that was 87 to 99% busy, link emulation included.

| Design | µs per delivery | Packets/s |
|---|---|---|
| trees | 148 / 140 / 137 | 6,350 |
| large coded | 159 / 165 / 159 | 6,200 |
| all coded | 229 / 220 / 216 | 7,970 |

The library's decoder transforms a 65,536-entry table in every call, whatever the message size. A GF(256) matrix decoder, or coding
a busy sender's messages in batches, might lower the cost; neither was built.

## At 3,000 nodes (calculation)

2,000 messages/s are 70 Mbit/s of payload. 2,400 honest nodes relay, and all Byzantine relays are already known. The tree column
scales the simulated 1.2 copies. Votes add 34 Mbit/s and 4,100 datagrams/s in each direction.

| Per node | Trees | Large coded | All coded |
|---|---|---|---|
| Payload ingress | 84 Mbit/s | 85 Mbit/s | 117 Mbit/s |
| Mean payload egress | 105 Mbit/s | 106 Mbit/s | 146 Mbit/s |
| Payload datagrams/s, MTU 1,500 | 7,000 | 7,000 | 9,700 to 14,000 |
| Payload datagrams/s, MTU 60,000 | about 800 | about 3,900 | 9,700 |
| Sessions that carry pushes | about 45 | 2,999 | 2,999 |
| Uplink time for one forwarded item | 52 ms for 64 KiB, 1 ms for 1 KiB | 180 ms per shard | 180 ms per shard |

A relay handles four shards per second, so shards share no datagram or system call, and each occupies its uplink for 180 ms.
At 90% utilization these bursts queue behind each other, which would probably cancel the gain measured at 100 nodes.

**Large messages only.** With silent members this lowers p99 by 50 to 145 ms at 100 nodes, which suggests that store-and-forward
is part of the trees' tail. Under `withhold` it gains nothing, since 97% of the messages still pass through Byzantine parents, and
at 400 nodes it gains nothing under `mixed`. That does not pay for a second mechanism and 14% more CPU.
