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

The mark precedes the message in the log, so a crash cannot leave the message without it. A client that publishes the same key and content
gets a 202 for the marked message, so a second mark then overrides the first. Both are unused bits of a vote record, which keeps format 1.
By reading, 0.1.0 ignores them. An unmarked message above the log's last incarnation also counts as a peer's.

## Limits

- A forged message that 0.1.0 stored at or below the log's last incarnation looks like the node's own.
- After a disk loss, the node's own message is no longer signed again unless a client retries it. It is still delivered if it can be echoed.
- If the attacker's version of a slot is delivered while the node's own is pending, the log closes the slot and the node logs the lost id.
  Keeping the content would need a record that belongs to no slot.
