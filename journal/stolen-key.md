# Which pending messages a node signs again

## Problem

A node put every undelivered message that named it as the sender into its outbox, and signed those again that could no longer be
echoed. After a rotation, the new key therefore signed what an attacker had signed with the stolen one. `tests/simulator/stolen_key.rs`
reproduced that as an `authenticity` violation on two paths: the node had echoed the forged message, or its recovery had pulled it from peers.

The tests also found a loss. If the attacker used the next index of the open incarnation, the node signed that slot too, and its
client's message was not delivered. It now opens a new incarnation when it knows a signed version of the next slot.

## Options

| Option | Verdict |
|---|---|
| Sign no message of a replaced key again | Rejected. A routine rotation would lose pending messages |
| Trust the incarnations that the log opened | Not enough. The attacker can extend one, and the log keeps only the last |
| Never store or echo a peer's message with this node as its sender | Rejected. Ready votes need the payload, and at 70% participation a sender that lost its disk must echo |
| Mark each message that the node signs | Rejected. Logs of 0.1.0 have no marks, so their pending messages would be lost, and each publish pays for a record |
| Mark each one that a peer supplied | Chosen. The normal path writes nothing |

The mark precedes the message in the log, so a crash cannot leave the message without it. If the marked message replaces a client's pending one
with the same key and content, a second mark overrides the first. Both are unused bits of a vote record, which keeps format 1.
By reading, 0.1.0 ignores them. An unmarked message above the log's last incarnation also counts as a peer's.

## Displaced messages

If the attacker's version of a slot was delivered while the node's own was pending, the log closed the slot and the client's message was lost. The node then
holds evidence against its key, so it can sign again only after a restart with a new key: the content must be on disk.

| Option | Verdict |
|---|---|
| Keep the content in memory | Rejected. The rotation needs a restart |
| Let a closed slot keep the node's own version | Rejected. The store does not know the node's id, and replay of old logs would change |
| A new record type and checkpoint field | Rejected. It needs a new log format |
| Store it as an open message of roster version 0, which no delivery closes | Chosen. Relocation, the second copy and discarding apply unchanged. By reading, older releases drop it as damaged |

It stays in the outbox, so lookups, retries, limits and the order of signing need no second path. The tests found two more defects:

- A forged message that copied the key hash from a pending header counted as its delivered copy. The contents are now compared.
- The old copy of a message that was signed again stays in the log for 30 s, or forever with a ready vote. Only the idempotency index kept a restart from
  signing it once more, so after pruning it was signed and sent again. The old copy now gets the peer's mark.

## Retries of a message that came back from peers

A retry used to adopt such a message and get 202, although it may have been saved before the disk loss. Refusing at once with 503 was rejected: the delivery usually
follows within a second, so a retry at a `ready` node would fail where it got 201 before. Adopting it and answering 503 was rejected because a refused request must
publish nothing. The retry now waits without adopting. `get_undelivered_state` decides for lookups and publishes.

## Limits

- A forged message that 0.1.0 stored at or below the log's last incarnation looks like the node's own.
- After a disk loss, the node's own message is no longer signed again unless a client retries it. It is still delivered if it can be echoed.
- A gap names only its last id. Pending messages in its other slots are dropped, since signing them again could deliver them twice.
- A message that is pending in a restored backup is reported as pending, even if it was saved later. Answering 503 throughout recovery would shorten that window,
  but not close it, and a node that restarts while cut off could no longer confirm its pending messages.
- The mark of a replaced message is missing if an older release replaced it, and has no effect on one that has the second mark.
