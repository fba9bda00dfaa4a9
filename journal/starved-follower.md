# A node without enough CPU

**Problem.** On shared hosts, the nodes with the least CPU set the p99. One with 60% of a voter's CPU must stay within 2 s.
In release 0.8.0, `bench-node --nodes 3000 --rate 2000 --cpu-limit 0.2` stopped voting, and still ended 18 s or more behind.

**Result.** [An earlier switch](#the-switch-comes-before-the-batch) has since shortened the first lag, and the requirement is still missed. In release 0.9.0, the node keeps up with about two thirds of a voter's CPU, so **the requirement is still missed**. It has latencies of 2 to 4.5 s for a few seconds after it loses its CPU, and then as fast as a voter.
At 56% it collapses. These are three runs on an otherwise idle 32-core AMD EPYC machine without AVX-512, each beside ten other settings. A voter took 143 µs per delivery, or 0.29 core. The limit starts after 5 s of 20.

| `--cpu-limit`, share of a voter's CPU | p99, ms | Worst latency in the last 5 s, s | µs per delivery |
|---|---|---|---|
| 0.2, 70% | 1,887, 2,440, 1,937 | 1.5, 1.1, 1.0 | 93, 87, 87 |
| 0.18, 63% | 3,834, 2,433, 1,789 | 1.0, 1.0, 1.1 | 85, 83, 88 |
| 0.16, 56% | No result in 64 s, 13,677, 27,708 | –, 12.8, 25.9 | –, 153, 468 |

What remains is the switch: it takes two late batches, or about 0.6 s, and the socket has overflowed by then. A follower also has little left to save. By the voter's profile, a signature takes about 21 µs without AVX-512, and the log and the stream 13.

## The switch comes before the batch

A trace of each batch showed where the first 2 to 4 s come from. After a node loses its CPU, its batches take 80, 310 and 490 ms. The mode was updated *after* a batch, so the node counted the votes of the longest one and relayed its shards,
and asked for reports and whole messages only 1.4 s after the loss. Its socket, which holds about 0.25 s, had overflowed by then.

A voter now follows *before* a batch if that is the second long one in a row and its wait alone exceeds the lag of 300 ms. `voter_follows_before_its_second_long_batch_and_relays_none_of_its_shards` fails without that.

`bench-node --nodes 3000 --rate 2000 --seed 7` on four cores of a fully loaded AMD EPYC machine with AVX-512, two runs at a time; p99 in ms. Every run delivered every message.

| Setting | Before | After |
|---|---|---|
| This change alone, at 0.17 core for 12 s | 2,610, 4,075, 3,269 | 2,564, 1,133, 2,616 |
| Its socket drops | 3,695, 10,094, 5,381 | 4,217, 0, 515 |
| This change alone, at 0.23 core (60% of a slower voter) for 14 s | 1,467 | 1,548 |
| 5ae992d6 against cea970f4 for 20 s, each at 60% of its own voter | 3,295, 1,890, 1,528 | **1,881, 2,157, 5,357** |
| Those limits, in cores | 0.18, 0.2, 0.206 | 0.16, 0.172, 0.157 |
| The same at 56% | 2,410, 2,265, 1,923 | 3,180, 2,513, 2,386 |
| Those limits, in cores | 0.168, 0.186, 0.192 | 0.15, 0.161, 0.147 |

The run of 1,133 ms sent so little that it probably followed before its limit began. Each limit comes from one preceding run of a voter, and the machine's speed varied by a fifth between runs.
The run of 5,357 ms stayed 4 to 6 s behind; the other five were back at about 1 s within 6 s. **Relative to its own voter the node is no better than before**, because longer batches have made a voter cheaper, and not a starved follower, whose batches were long already.

**What stands in the way.** A starved node takes 72 to 75 µs per delivery, against a voter's 131 to 143, so at 60% a tenth of its CPU is left to work off the switch. Of a follower's samples, the disk thread has 18%, signatures and hashes 13%, the kernel's
sockets 10%, the rules 8%, reports 7% and the HTTP thread 7%. A follower that has caught up also tries shards and votes again, since it cannot see a CPU limit that it does not reach. One such attempt cost 2.9 s.

| Also tried, one run each | Result |
|---|---|
| A socket buffer of 128 MiB, to isolate the drops | 3,082 ms against 3,722, without pulls. The backlog, not the loss, is most of the lag |
| Updating the mode only before each batch | 2,025 against 2,728 ms. Rejected: the reports are one batch older then, and simulated nodes followed up to 0.6 s later |
| Accepting offers during a pause, to spare the confirmation of labels | 1,564 against 1,442 ms |

A frame without a stated hop delay at first counted with the node's own, so a starved node among peers of release 0.9.0 took the network for slow, and followed after 3 s (p99 8.9 s). Such a frame now counts as zero.

## The cause

Profiles and a trace of each batch, on a loaded 32-core AMD EPYC machine with AVX-512, where a voter took 234 µs per delivery. Each is one run.

1. **Following saved too little.** A run that followed for most of its time took 166 µs, or 70% of a voter. It still verified every offer, collected 31 shards per unit and decoded it.
2. **Pulling is no cheaper.** With its shards paused and its offers dropped, a follower took 141 µs. Every report then precedes its message and becomes a claim, which took 35% of its time.
3. **Socket drops multiply the work.** The buffer holds about 0.3 s at peak, and a starved batch takes longer. Each lost report costs a merged frame, whose steps become claims for the lost messages. The node requested 73 merged frames per second,
   and delivered 245 messages. Probes then timed out, so it counted as disconnected, voted again, and asked for 512 whole states.
4. **The benchmark's peers ignored the pause of shards.** That made the collapse worse than among real nodes. They now follow the node's requests.

## Options

| Option | Result |
|---|---|
| **Partners push whole messages** | Chosen. They arrive before their reports, have one signature and a third fewer bytes, and cost a partner less than its shards |
| Pause the shards, and pull | 141 µs against a voter's 234. At 0.25 core it stayed 2.2 to 4.4 s behind, because the pull window turns once per slow batch |
| Keep the shards, and skip the offers | Not built. By the profile, 58% of a voter, which leaves nothing to catch up with. The label would need a second encoding, or no liar would be found |
| Sort a pass's claims by chain | Not built. By estimate it saves an eighth of a pulling follower |
| A queue of packets in user space | Not built. It would prevent the drops of a short overload, and lengthen every round trip in a lasting one |

## Each change by itself

p99 in ms, in two earlier series on such machines, where a voter needed 0.26 to 0.32 core. A dash is a run that had not ended after 50 to 58 s.

| Change | 0.2 core | 0.17 core |
|---|---|---|
| Release 0.8.0 | –, 18,265, 22,930 | –, 30,417, – |
| Pushes, and sending while the socket is read; first series | 2,295, 1,739, 1,860 | 22,672, 2,964, 9,982 |
| The same, second series | –, 1,704, 2,160 | –, 2,180, 23,530 |
| [Fewer signatures of offers](node-cost.md#offers-are-verified-at-random), and a trial of shards before voting; second series | 1,888, 1,709, 1,610 | 3,268, 2,335, – |

The first run of the second series printed nothing for its unlimited nodes either. Sending while the socket is read, and showing deliveries meanwhile, were not measured alone.

## What failed, and wrong guesses

- **That a follower needs half of a voter's CPU.** That was true of relay trees.
- **That a follower which keeps up can try to vote.** Each attempt cost a second of latency, 5 and 11 s after the first switch. It now tries shards first, which needs no merged frames.
  In its first version, the partners' pause outlasted that trial, so it tested nothing.
- **That the assignment by slot bounds a partner's bytes.** An independent, model-labelled reading showed that hostile senders can put their large messages on one partner. Each recipient now has a byte limit.

## Exact rules

- A batch is *late* if it starts 50 ms after the last one, with 64 new messages. A node that has fallen behind while running requests pushes until 2 s after its last late batch. It then takes shards for 1 s before it may vote.
- The request names the stripes whose partners relay, at least half of all, and lasts for 1 s. A hash of the slot assigns each message to one of them. The node pulls what they do not send.
- A partner pushes only what it has newly decoded and verified, or published, up to twice its shards at the budget. It goes on for 0.5 s after the pause, for the units in transit, and serves that node no repair shards meanwhile.
- The follower drops all offers. It accepts from each partner five times an even share of the budget, without a turn in the fair queue.
- A follower whose working space is full of later messages requests no pushes. A node that votes again ends its pause at once.
