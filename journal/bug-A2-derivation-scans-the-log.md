# A2: a cancellation missed its alert

## Found by

Testers of restores and of a busy relay (model-labelled), and the review of the code.

## Symptom

A cancelled evacuation order stayed in force if its `Cancel` was published at a recovering node, or after 20,000 other alerts. A batch of 30 revisions timed out, and an identical retry got `key_reused`.

## Cause

The request parsed whatever log the node had, for at most 1 s, and then went to the engine. Its digest covered the result, which differed for a retry.

## Fix

The node keeps an index of its member's alerts: the entries of the current state, the recent log and the outbox. The engine thread derives from it, publishes, and adds the update to it in one step.
The index is complete once the history is known, the own entries are fetched, and the log is read to its end. Until then, a request that depends on it gets 503.

| Option | Result |
|---|---|
| A lock around derivation and acceptance | Not built. A request that the node holds for a link or an overload would block an urgent alert for seconds |
| A signed attribute with the identifier, in the log's index | Not built. Alerts of 0.9.0, and those without `derive`, lack it |
| A query of the state for each revision | Not built. It is linear in the entries, and lags behind the outbox |
| **An index in memory, used on the engine thread** | A held request derives again at each attempt, and a batch needs no round trip per line |

The index reads six elements with a streaming scan. The fuzzer checks that the scan agrees with the parser. Other members' alerts only become links: their index scans the first 8 KiB, and a node that publishes no alert never builds it.

A plain `Alert` depends on the history too, because it may be a replay, and a relay is likely to replay exactly when its node has restarted. Refusing all of them would stop a cut-off node from queueing a new warning.
An alert whose `<sent>` lies within this process's lifetime cannot have a revision from an earlier process, so it was accepted. That was [wrong](bug-A13-new-alert-replaces-revision.md). [A10](bug-A10-offline-node-refuses-alert.md) queues them all.

The digest now covers the request as it was sent. A saved key used to bind the digest to the signed attributes, so that a stolen signing key cannot copy it into another message. The new digest carries a check of the payload and the content type in its second half, by which a node recognizes it and skips that binding. No format has changed.
For a key of 0.9.0, the node repeats the comparison with the attributes and links of the earlier update, while it holds that.

## Test

The model and `revisions.rs` of [A1](bug-A1-revision-hides-live-alert.md#test).

## Cost

`cargo bench -p nuhaven-node --bench api -- alerts 100000`, three runs: four nodes on four cores of a shared AMD EPYC machine, data on `tmpfs`, and 100,000 current alerts of 1 KiB from each of two members.

| Measure | Without `derive` | With it |
|---|---|---|
| One revision until it is saved, back to back: p50, maximum | 35 ms, 40 ms | 40 ms, 45 ms |
| A batch of 1,000 revisions, p50 | 111 to 128 ms | 262 to 293 ms |
| The first revision after a restart, which waits for the index | | 1.5 to 2.0 s |
| The first reference to another member's alert, at a member without alerts | | 1.0 s, which is the timeout, so its link may be missing |

A derivation thus takes about 0.16 ms. The first one after a start reads the entries and the log's alerts; an index on disk would avoid that, at the price of another format that 0.9.0 must tolerate.
The publisher's process had 250 to 360 MB, which includes the state of both members. After a rollback to 0.9.0, a retry of a newer key has that release's comparison.

## The first revision after a start

The build read and scanned each current alert twice, from the log and from the state. It now takes an entry from the log's part of the index if that has it.
One node with 100,000 own alerts of 1 KiB, a build with `opt-level = 1` on three busy cores, four alternating restarts each:

| | Before | After |
|---|---|---|
| From `/readyz` until the revision is saved | 3.7, 2.4, 2.6, 1.8 s | 2.0, 1.4, 1.4, 1.1 s |
| CPU time of the process until then | 3.4, 2.6, 2.9, 2.1 s | 1.8, 1.8, 1.7, 1.5 s |

That misses the 50 ms. The profile before the change was flat: no function of the node had over 5%. Ready after 0.4 s, the node would have about 5 µs per alert for the read, the scan and three tree insertions.
A lookup of the referenced subject alone is wrong: it cannot show that no revision has taken that subject or superseded the new alert. Only an index on disk can reach 50 ms, and it was not built. It must detect a restore, a fetch and updates that 0.9.0 has published after a rollback.

The wait for other members' alerts stays at 1 s. Their index starts with the newest, so only a reference to an older one loses its link. A longer wait would let a hostile member's alerts delay an urgent revision, and an index at every node would cost members without alerts up to 262,144 entries.
The two `known_issue_a2` tests show both waits.
