# Attacks on the engine with votes per chain

## Problem

The rebuilt engine passed every ported attack. Its new mechanisms had none, so we read them for ways in and wrote 16 attacks.
All figures are the p99 in milliseconds of single simulated runs: `wan`, 20% Byzantine, 300 messages/s for 6 s, 100 nodes unless stated.
The fixes were measured together, so the table assigns each gain by the traced mechanism, not by a separate run.

## What broke

| Attack | Mechanism | Fix | Before | After |
|---|---|---|---|---|
| `withhold-commit`, 300 nodes | One delivery per 300 ms kept a chain from counting as stalled. Its backlog sent every node into the following mode. Pulls of its holes filled the window for 3 s | A stall is the age of the backlog. A node stops voting only behind a quorum. Holes have their own window | 7,433, and totality at 6.8 s | 1,614; 4,576 without the last fix |
| `lie-reports`, 300 nodes | One fast reply ranked every attacker above every honest peer, and retries followed the ranking | One peer per attempt is chosen by rank, the others pseudorandomly | 2,259 | 1,300 |
| `drop-return --placement relays` | One timeout per hostile stripe, in series | A false return repeats all overdue messages, unless the network is slow | 1,986 | 1,358 |
| `withhold-burst` | Late duplicate responses raised the pull timeout to 2 s | Only needed responses are timed | 2,128 | 1,249 |
| `drop-repeat` | Replayed pushes made the node's link look slow, which delays pulls by 700 ms | Lateness is weighed by parent, without rerouted copies | 1,407 | 911 |
| `withhold-chains` | Honest voters' echoes in unknown chains filled their limit of claims for good, and hid every later new chain | Limits per sender and per vote kind | Never pulled, in a test of one engine | Pulled |

## What failed

- Repeating all overdue messages after every false return lowered the goodput of a disk-limited network from about 158 to 126
  messages/s. It now requires a network that decides quickly.
- Retries without any ranked peer failed a fault test with crashed nodes.
- We guessed that the limit on queried voters made 420 nodes slow under equivocation. Without the limit the p99 was 2,424 instead of
  2,269. The cause was the equivocators' reroutes, which counted as late pushes.

## What remains

- `withhold-commit` reaches 2,335 at 400 nodes (5 s), with 0.5 starts of the following mode per node.
- `withhold-select` went from 1,079 to 1,224.
- A reroute of a stored message is charged to no quota. `flood-reroute` takes 12.7 MB/s per node, at a p99 of 998.
- `lie-restart` raises the modelled CPU time per delivery from 189 to 291 µs.
