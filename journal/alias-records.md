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

## Citing an alias

After a key rotation, the next message's `prev` is an alias, which a default stream omits. The lifecycle test found it, and at first
passed again only because it read alias lines.

| Option | Result |
|---|---|
| Require `aliases=true` | Breaks every released client that resolves `prev`. |
| Replace the ids, and add a map from signed to shown ids | A verifier would have to trust the map, so a node could forge links. |
| **Replace the ids unless `header=true`** | Verification is unchanged. |

An index lookup per cited id would read the disk for nearly every record of a replay, so a bitmap of hashed alias ids precedes it.
`replay 100000 --no-payload`, in the dev profile on a busy host and without aliases in the log, took 2.36, 2.53 and 2.50 µs of CPU per record
before, and 2.30, 2.44 and 2.44 after.

One case remains. A client got copy A at one node, and resumes at a node with the opposite order when its checkpoint already covers
both copies. The checkpoint does not show which one it got, so later records cite B.
