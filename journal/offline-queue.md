# Accepting updates while the node may not sign

## Problem

A recovering node signs nothing, so a crew that rebooted while cut off got 503. An unsigned update has no message id, yet clients
must read it, cite it and follow it to `saved`, also when it is signed again.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Its name | An outbox id that embeds the hash of the idempotency key. The queue, the engine and the log already index that hash. | A random ticket needs a table of ticket to message for the whole retention time. |
| Its storage | One file per update with two checksummed copies. Damage stays within one update. | Log records need retention, relocation and checkpoint rules for a rare case. |
| Order | A publish first signs the whole queue. | A background signer alone lets "open again" overtake a queued "closed". |
| Revocation | Reported as `failed`, but kept waiting. | A final failure would drop every queued update at a routine key rotation. |
| Scope of a key | The token's name. | Its secret: the hash is public, and a retry after a new secret would publish twice. |

## Numbers

`cargo bench -p nuhaven-node --bench api -- queue N`, 1 KiB updates, on a shared 32-core host at a load average of 40.
Queueing takes 10 ms per update (three syncs, no group commit). After recovery, 400 updates reach a peer in 0.05 and 0.18 s.
4,000 took 1.1 to 1.7 s in seven runs and 12.4 s in one, whose cause was not traced.
