# Binding votes: group hashes or per-link tags

**Decision: group hashes stay.** Tags lower the median by up to 90 ms, but give no consistent gain at p99 and need 35 to 80%
more vote bytes.

**Problem.** A frame names messages by short, ambiguous names, and one 16-byte hash binds 32 of them to their ids. A receiver
that lacks one of the 32 can count none, and a Byzantine sender can cause that. A short keyed tag per entry removes the coupling.

## The variant

Commit `aa59bf8`, measured against its parent `7843d92`. `NUHAVEN_TAG_SIZE` selects the tag size in bytes.

- A tag is a multiply-add-shift hash of the id: four multiplications, under a random key per link that travels in the encrypted frame.
- Names and bitmaps are still encoded once. Without age classes the whole frame is sorted, which shortens the names.
- An unknown entry binds by itself when its message arrives. A tag is tested against at most two ids; a mismatch asks for the id.
- The bounds allow for miscounted votes ([vote-tag-bounds.md](vote-tag-bounds.md)), so the runs use the larger samples. With hashes,
  32-bit and 16-bit tags these are 85, 88 and 95 at 100 nodes, and 232, 237 and 268 at 400. Networks below 100 members use 64 bits.

## Simulated

`nuhaven-harness simulate --rate 2000 --network wan --byzantine 0.2`: 4 s and seeds 1 to 3 at 100 nodes, 2 s and seed 1 at 400.
No run in the table had a violation. Columns other than p99 are means over the seeds.

| Nodes | Attack | Design | p50 ms | p99 ms, each seed | Ingress ratio | Busiest egress ratio | Vote bytes per delivery |
|---|---|---|---|---|---|---|---|
| 100 | silent | hashes | 610 | 880 / 720 / 757 | 1.26 | 2.29 | 310 |
| 100 | silent | 32-bit tags | 591 | 888 / 967 / 723 | 1.32 | 2.30 | 553 |
| 100 | silent | 16-bit tags | 603 | 923 / 749 / 911 | 1.30 | 2.28 | 446 |
| 100 | withhold | hashes | 738 | 1,296 / 1,205 / 1,095 | 1.45 | 3.09 | 419 |
| 100 | withhold | 32-bit tags | 668 | 1,226 / 1,410 / 1,102 | 1.51 | 3.10 | 687 |
| 100 | withhold | 16-bit tags | 683 | 1,381 / 1,364 / 1,195 | 1.51 | 3.32 | 568 |
| 100 | equivocate | hashes | 687 | 1,093 / 1,159 / 1,047 | 1.28 | 2.86 | 343 |
| 100 | equivocate | 32-bit tags | 665 | 1,126 / 1,164 / 1,002 | 1.35 | 2.81 | 578 |
| 100 | equivocate | 16-bit tags | 684 | 1,111 / 1,355 / 976 | 1.33 | 3.05 | 473 |
| 100 | mixed | hashes | 717 | 1,155 / 1,686 / 979 | 1.34 | 3.15 | 368 |
| 100 | mixed | 32-bit tags | 674 | 1,483 / 1,341 / 915 | 1.40 | 3.06 | 608 |
| 100 | mixed | 16-bit tags | 673 | 1,204 / 1,172 / 1,062 | 1.38 | 3.08 | 492 |
| 400 | mixed | hashes | 804 | 1,151 | 1.65 | 3.44 | 1,126 |
| 400 | mixed | 32-bit tags | 718 | 1,106 | 1.80 | 3.63 | 1,754 |
| 400 | mixed | 16-bit tags | 717 | 1,124 | 1.77 | 3.42 | 1,513 |

## CPU

15 real processes, `wan`, silent, 2,000 messages/s for 4 s, alternating, on a host that was 87 to 99% busy, link emulation included:
148, 140 and 137 µs per delivery with hashes, and 146, 160 and 142 with (64-bit) tags. So few voters say little about the cost per vote.
The 12 simulations of 100 nodes took a mean of 49 s of user time with hashes, 55 s with 32-bit and 55 s with 16-bit tags.
Tags save the SHA-256, but a voter computes one per subscriber and entry, and encodes a frame per subscriber.

## At 3,000 nodes (calculation)

8 frames/s of 250 entries from every sample member, 3.2 bytes per entry for names and bitmaps, and headers.

| Design | Sample | Frame bytes | Vote ingress | Datagrams/s, MTU 1,500 | MTU 1,280 |
|---|---|---|---|---|---|
| hashes | 512 | 1,040 | 34 Mbit/s | 4,100 | 4,100 |
| 32-bit tags | 523 | 1,970 | 66 Mbit/s | 8,400 | 8,400 |
| 16-bit tags | 570 | 1,410 | 51 Mbit/s | 4,600 | 9,100 |

## What we learned

- The wrong guess was that blocked groups cause the tail under `withhold`. With tags that p99 is no lower. The tail is
  late payloads: [other dissemination](dissemination-erasure-coding.md) removes it with the hashes unchanged.
- Blocked groups do cost median latency: 19 to 70 ms (against 32-bit tags) at 100 nodes and 86 ms at 400.
- Tags also weaken the guarantee, from 1e-12 for all messages together to below 1e-9 for each.
