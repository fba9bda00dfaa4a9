# Client failover

## Problem

A cursor is a position in one node's log. Nodes interleave senders differently, and a node that lost its disk rebuilds
its log in a new order, so a cursor cannot resume anywhere else.

## Checkpoint

Only the last option was built; the others were rejected by reasoning.

| Option | Result |
|---|---|
| Replay everything and remember all ids | Client memory and replay time grow with history |
| One `seq` per sender | Skips a `late` message, whose `seq` is below its sender's newest |
| The ids of the frontier's tips | A node that is behind the client, or has pruned a tip, cannot resolve it |
| The highest `seq` per sender and incarnation | Needs no lookup, and works at a node that is behind. Grows by about 45 bytes per incarnation, forever |

The first version started from an empty checkpoint. That is wrong on a pruned log: the client never sees the fully
pruned incarnations, so every reconnection looks like a gap. The second version accepted gaps until its first delivery,
which would have printed gap records for history that nobody had asked for. A subscription now starts from the node's
checkpoint of its oldest retained record.

## Leaving a node

Switching at every unhealthy heartbeat would make a client rotate through its nodes during a network-wide overload, and
each switch costs a log scan. The Rust client keeps reading, asks the other nodes for their status concurrently, and
switches only to a healthy one. The Python example rotates, to stay short.

## Checkpoint file

Standard output and a file cannot be updated atomically. `nuhaven subscribe` writes the output first, so SIGKILL can
repeat records but never skip one. It saves at most every 100 ms, because a save rewrites the whole checkpoint and needs
two or three fsyncs.

## Cost

Client thread CPU per record, in µs, for a replay of 50,000 records of 1 KiB from a release node on loopback. Three
runs on a heavily loaded machine. Following the end of a log has smaller chunks and was not measured.

| API | Without payloads | With payloads |
|---|---|---|
| `DeliveryStream::next_line` | 0.40, 0.45, 0.21 | 0.71, 0.68, 0.38 |
| `DeliveryStream::next_event` | 1.17, 1.35, 1.42 | 2.23, 2.01, 1.48 |
| `Subscription::next_event` | 1.53, 1.55, 1.54 | 2.52, 2.91, 1.57 |

At 100,000 records/s the worst of these needs 0.3 cores, so nothing was tuned further.
