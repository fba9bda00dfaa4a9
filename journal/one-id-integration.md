# What the first full test run of one id found

Each part had passed its own tests. Two product defects appeared only in combination.

## A carrier left before its original was durable

Schedule 12834 forked the chain of a sender that had kept its disk. The first reading blamed the gap over its own carriers, because the fork followed that gap.
The trace shows an earlier cause. With an fsync of 2.5 s, the sender signed four updates, got a new roster version, and sent carriers of them at once. It then lost power.
Its peers had delivered updates that its disk never held, and had pruned them when it returned.

"A carrier need not be durable" is true of the carrier, since no later process signs in its term. Both the sender and the simulator's monitor had applied it to the original inside, too.
The sender now waits for the original's batch, as for any update, and the monitor checks the original of each carrier.
Without the fix, that monitor reports 41 violations in this schedule. The oracle had needed a power loss and pruning on top, which 1 of over 4,500 schedules had.
`carrier_waits_for_the_sync_of_its_original` is the script.

An exemption that the product and its checker share is not checked.

## The reserve of a higher size limit stayed

A start released `space.reserve` only if the log was over its limit. With the working space, a directory of little history and a reserve of 5.4 MiB is not over a limit of 4 MiB.
The reserve then stayed, and the node kept only the quarter of its limit that the working space protects. A start now releases a reserve above its maximum.

Two console tests showed it, and only after a third had run in the same network. They passed alone, and looked like tests with a stale assumption.
The listing of the data directory decided it.

## Tests that changed

The verdicts are model-labelled, by a model that wrote none of the changes. It read the console's tests and did not run them.

| Test | Change | Reason | Verdict |
|---|---|---|---|
| Console, "marks the messages that every peer pruned while the node was down" | Restarts the peers before the node returns. | The node got all 58 messages from the running peers, so it rightly had no gap. | As strict. It still requires a mark, and counts that equal the missing messages. |
| Console, "resumes with the origin of a renumbered record" | Its mock response has `Nuhaven-End-Cursor`. | It had never run against a node. | As strict. A node sends that header, and no assertion changed. |
| `publishes_replies_whose_links_are_pruned` | The benchmark's client omits pruned links before its first request. | The 422 for an unknown link now takes 1 s. | **Weakened.** `pruned_links` no longer implied a 422, and a false 404 alone dropped a link unnoticed. The oracle now judges each such 404, and `pruned_link_is_refused_and_leaves_the_key_unused` has the 422 and the retry. |

## Not explained

- `random_schedules_keep_every_promise` failed once on an earlier commit without a message. A panic in a shared rayon thread probably goes to the captured output of another test.
- Schedule 81 (`flood-carrier`, 37 nodes, 162 s) takes 7 minutes and 3 GB, and sets the duration of that test.

## The store replayed a delivery with its own copy of the rule

The review's fix for renumbered records raised the echo floor in `RecordedUpdates::record_delivery`. The store has no header when it replays a delivery, so it called the
lower-level `raise_end` itself, and a restart lost the floor. The store's model test, which uses the engine's function, failed at seed 0 with "no prefix of the appends".
Nobody had run it, because the fix changed no file of the store. We first took it for a loss of data at a crash, and searched the store's history, which had no change.

The fields that the rule reads are now one type, `UpdateFields`, which the log stores, and `raise_end` is private.
