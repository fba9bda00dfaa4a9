# How a client learns of an update that was signed twice

## Problem

A sender that loses its disk signs a retried update again, and both copies can be delivered. Release 0.1.0 marked the second with
`duplicate_of`, so a client that ignored the mark acted twice. Clients written for that release must get the update once.

## Options for the line

Each was checked by reading that release's `examples/subscribe.py` and Rust client.

| Option | Effect on those clients |
|---|---|
| A delivery record without a payload | Python takes it for a gap and raises `KeyError`. With `payload=false` it is a repeat. |
| A new line `{"alias": ...}` | Both fail on the unknown line, so any member could stop them by signing a copy. |
| A gap of one `seq` | Both continue, and report a loss that did not happen. |
| A field of a heartbeat | Both continue, but readers without `follow` expect no heartbeat. |
| **Omit it, and send `{"alias": ...}` with `aliases=true`** | Both get the update once. |

The cost: a checkpoint that never gets aliases stays before an alias that ends an incarnation. Once retention prunes that alias, the
next resume gets 410 or a gap line for it.

## Failover

Node 1 delivers copies A then B, and node 2 delivers B then A. A client that saw only A at node 1 would get B as a message at node 2.

- Putting idempotency keys in the checkpoint would make it grow with history.
- One index lookup per record would slow every replay.
- Chosen: a copy that the client saw lies at or before one of its checkpoint entries for that sender. The stream finds the log position
  of those entries once per sender, and looks up copies only for that sender's unseen records before it. Without a fork there are none.
  If an entry is not delivered yet, the stream waits at that sender's next unseen record. An invented entry would block it forever, so
  it stops waiting after the node has been ready without lag for 20 s, four times the bound of totality.
