# Binding tips: per-link tags or group hashes

**Decision: tags stay.** At full size, hashes save 14% of the vote bytes and cost 29% more CPU. Under attack they need up to 41% more
packets, and have no consistent gain at p99. [vote-binding.md](vote-binding.md) chose the opposite for votes per message.

**Problem.** An index counts only once it is bound to an id. A tag does that for one tip on one link, so each subscriber needs its own
frame, and 16-bit tags cost a margin of 4 or 5 votes. A hash binds many tips for all subscribers, but one unknown tip delays its whole group.

## The two designs

- **Tags:** commit `be27c95`.
- **Hashes:** commit `6f88823`, reverted by the next. A salted 12-byte SHA-256 binds 32 tips, or 8 *rare* ones, for which the voter has counted fewer
  votes than the feedback threshold. A waiting group is decoded and hashed once. Unknown ids are fetched from the voter after 150 ms, and
  all ids at once after a mismatch. Merged frames keep tags, of 64 bits, so there is no margin.

Both were measured on one base, shortly before they were rebased to these commits.

## One node at full size

`bench-node --duration 30`, three alternating runs each, on a heavily shared machine. Every message was delivered.

| | Tags | Hashes |
|---|---|---|
| CPU per delivery, µs | 112, 104, 105 | 139, 135, 141 |
| Votes, MB/s | 2.64 | 2.28 |
| Packets per second, received / sent | 11,690 / 10,880 | 11,690 / 10,880 |
| p99, ms | 748, 743, 744 | 752, 744, 778 |

The simulated voters take a tip as rare for 190 ms after it reaches a root. That is an estimate, and the size of hashed frames depends on it.

## Slow nodes and attacks

`simulate --nodes 210 --full-quorums --mtu 60000 --network wan --rate 500 --duration 3`, with `--byzantine 0.2 --behavior NAME` or
`--slow-nodes 0.05 --slow-cpu-share 0.06`. Cells are tags / hashes, and bytes are totals of the network. Every run delivered everything without a violation.

| Case | Seed | p50, ms | p99, ms | Votes, MB | Control, MB | Packets per second |
|---|---|---|---|---|---|---|
| `silent` | 1 | 593 / 584 | 705 / 688 | 181 / 207 | 11 / 14 | 2,641 / 2,670 |
| `silent` | 2 | 599 / 595 | 740 / 723 | 174 / 196 | 10 / 14 | 2,738 / 2,734 |
| `silent` | 3 | 592 / 583 | 705 / 685 | 179 / 200 | 10 / 14 | 2,700 / 2,729 |
| slow nodes | 1 | 1,131 / 989 | 1,646 / 1,499 | 282 / 320 | 17 / 23 | 3,177 / 3,299 |
| slow nodes | 2 | 1,125 / 1,143 | 1,856 / 1,516 | 281 / 312 | 17 / 27 | 3,101 / 3,246 |
| slow nodes | 3 | 957 / 1,138 | 1,249 / 1,966 | 287 / 317 | 16 / 25 | 3,181 / 3,189 |
| `withhold-partial` | 1 | 664 / 772 | 1,158 / 1,245 | 267 / 305 | 32 / 243 | 2,960 / 4,165 |
| `withhold-single` | 1 | 594 / 591 | 1,329 / 1,459 | 201 / 232 | 13 / 22 | 2,908 / 3,006 |
| `withhold-chains` | 1 | 640 / 651 | 1,147 / 1,130 | 363 / 397 | 17 / 997 | 2,787 / 3,424 |
| `withhold-commit` | 1 | 1,587 / 1,673 | 3,365 / 3,288 | 299 / 346 | 151 / 291 | 3,094 / 3,575 |
| `equivocate` | 1 | 624 / 645 | 1,687 / 1,772 | 220 / 255 | 131 / 318 | 3,331 / 4,173 |
| `equivocate` | 2 | 605 / 614 | 1,412 / 1,408 | 208 / 233 | 132 / 313 | 3,527 / 4,357 |
| `equivocate` | 3 | 605 / 613 | 1,358 / 1,304 | 215 / 236 | 133 / 317 | 3,448 / 4,348 |
| `mixed` | 1 | 625 / 645 | 1,469 / 1,451 | 221 / 257 | 77 / 199 | 3,103 / 3,815 |
| `mixed` | 2 | 740 / 790 | 1,086 / 1,078 | 283 / 335 | 63 / 140 | 3,916 / 4,688 |
| `mixed` | 3 | 751 / 778 | 1,565 / 1,499 | 242 / 298 | 66 / 185 | 3,702 / 4,324 |

- With silent members, hashes are 5 to 9 ms faster at p50 and about 18 ms at p99, probably because they need no margin.
- On slow nodes the seeds disagree. The simulator charges CPU by frame size, so it omits the hashing and favors hashes.
- Selective senders and equivocators make subscribers fetch ids from honest voters. Under `withhold-chains`, control traffic is 2.5 times the votes.
- At this rate hashed frames are the larger ones: a salt and two partly filled groups outweigh the tags of a few tips.

Not tried: other group sizes and fetch delays, and profiling the hash code. The four `withhold` cases have one seed. Attackers send tags in both
designs, so no run has false hashes.

## The size of a frame

Tags were only a third of a frame, so the steps were the larger gain. `bench-node --duration 40`, one run each; shares of CPU are from `perf`.

| Encoding of steps | Votes, MB/s | Of `15639e2` | CPU per delivery, µs | Decoding | `apply_frame` |
|---|---|---|---|---|---|
| Release `15639e2` | 4.01 | 1 | 103 | | |
| A byte or more per step | 3.50 | 0.87 | 107 | 3.6% | 18.0% |
| Bitmaps over a sorted bitset of pending senders, and a Golomb code per number | 2.61 | 0.65 | 102 | 14.4% | 15.6% |
| **Bitmaps over an unsorted list, Elias-Fano senders, and codes only for values above 0** | 2.54 | 0.63 | 98 | 5.8% | 15.5% |

- The totals of CPU differ by less than the noise. The Golomb decoder visited every pending sender, and each code depended on the previous one's length.
- The last run also stored ballots by voter word, with a dense array of slots. That showed no gain in `apply_frame` and was dropped.
- The lists change only through steps, and a merged frame carries a snapshot. Deriving them from the merged indexes would save the
  snapshot, but a chain can leave the announced state without an element in a frame. Unequal lists would attribute a vote to another sender.
- A step can now take 2 bits, which would give a hostile voter four times the work per allowed byte. Dense frames are padded to a byte per step.
- The goal of 0.55 is missed. Tags are now about half of a frame. First entries of chains are unchanged.

## Exact rules

The [manual](../docs/protocol.md#votes-on-the-wire) has the summary.

| Form | Bound if |
|---|---|
| The highest index of a chain, with a *tag*: a hash of the id under a key of this link | The tag matches the only version that the subscriber knows. Short tags cost a [margin](../docs/bounds.md#tags) of 5 votes. |
| A lower index | The version there is an ancestor of one whose tag has matched in the same stream. A restart begins a new stream. |
| An explicit id, in a forked chain or in the answer to a query | Always |

An unbound vote is a *claim*. It is never counted, but 177 claims show that a message exists.

| Situation | Response |
|---|---|
| Lost frame, or a new subscription | The subscriber asks for the changes since its last frame, and gets one *merged frame*, whose size depends only on the number of chains. |
| Stalled chain | It queries the voters whose claims [could advance the chain](control-traffic.md) for explicit ids, with a backoff until they answer. After an honest commit, it asks its whole sample. |
| A `prev` names an unknown chain | Frames list only tips, so it asks its committee for the sender's other chains that it has missed. |
| No traffic | It probes a few voters per second. A reply shows a lost last frame, a new roster or new evidence. |
