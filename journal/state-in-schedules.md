# The fault schedules run the current state

## Problem

Thousands of schedules passed on release 0.9.0, while real processes lost and revived entries of the current state. No simulation had a state store, a subject or an urgent update.

## Design

Each simulated node runs the product's state store on its in-memory disk, with the daemon's interval and wake-ups. So the state files see the same power losses, full disks and flipped bits as the log.
A client queries the whole state whenever the daemon would answer 200, and records an answer if its position, generation or size has changed.

The oracle folds each sender's delivered updates by the attributes that the *client* chose, not those that a node decoded. An answer must equal the fold of a prefix that includes all records and gaps of that node's log, or name the sender.
Naming cannot excuse everything, because no honest sender may be named at the end.

Attributes come from a generator of their own, so a seed keeps its faults. The mutation check restores the deletion by a sender's clock, and lets a gap leave the state complete. The oracle reports both.

## What the first 900 schedules found

| Result | Cause |
|---|---|
| 7 of 120 ended with a named sender | The rule was wrong. A Byzantine member's unconfirmed report of its own updates marks that member, as designed |
| 2 of 120 lacked an entry after their clock had stepped back | The rule was wrong. The entry had expired by the correct time, so it is now optional from then on |
| An entry of a revoked sender | The simulator was wrong. It queried between an operator's call and the engine's next iteration, before that call is confirmed |
| A reply to a pruned entry was refused for good | The simulator was wrong. The HTTP API resolves such a link before it calls the engine |
| A gap although a member "retained" the update | Its only copy had a flipped bit. The oracle does not know which message is damaged, and is unchanged, so such a seed still fails |

None of these was a fault of the product. The next 1,000 found [one](bug-C9-long-queued-update-fails-at-once.md). The totality rule also needed [its old reading](bug-C3-gap-omits-carried-updates.md#checks) of gaps for untrusted keys.
The rule has not run against release 0.9.0, whose store has another interface.

## Shares, observers and false listings

The first liars omitted entries and invented ids, but listed no replaced entry, so a mutation that let one listing decide an entry was not caught. They now keep every original that they have delivered.
All of them tell one requester the same lie: no entry, the first update of each subject, all updates, or inverted ids. They serve what they list.

In 30% of the schedules the first roster has 1 to 3 observers, which publish, fail and change roles. In a quarter of those with overlapping faults, one honest sender uses 300 subjects against a share that roster versions move between 64 and 119 entries.
In half of these, the Byzantine members overflow their share, some with timestamps two hours ahead. A Byzantine sender's entries are compared too, if its chain has not forked.

| New rule | Mutations that it catches |
|---|---|
| A sender at its ceiling loses no entry by one clock, and is named if it overflows | An overflow that names nobody. It also caught a deletion by either clock alone, until [that named the sender](bug-C15-fast-clocks-leave-state-complete.md); a test of the store does now |
| An honest sender is named only if history may be lost | A sender that ignores its share, a lowered share that lowers the ceiling |
| `state_full` needs more than the smallest share, and publishes nothing | A share of one entry |
| The fold, while only the liars and one honest member answer | Each of the two listing thresholds one too low, an omission that ends an entry |
| An urgent update passes neither its subject nor another urgent one | Each of these |

Seed 173 broke the second rule: an observer that had just restarted named a sender whose latest update was in flight. A node cannot tell that from a stranded update in its first second, so the rule excuses the 6 s after its own return.

## Not covered

No schedule follows the state's stream, or combines a full share with a clock jump, which is a known issue. Senders that may fork are not compared. The state's work takes no simulated time.
