# The node's side of the one outbox

**Problem.** An accepted update lived in two places. A recovering node wrote it to a file in `outbox/` ([offline queue](offline-queue.md)), and a task later handed it to the engine, whose log held the signed message.
Each move between the two had a window in which a crash, a retry or a deletion saw both or neither. The fixes added two more files, a comparison of file creation times, and a polling loop that looked for leftovers.
U4, U14, U35, U51 and N29 stayed open, and the simulator could run none of this code.

**Decision.** The engine owns the whole state machine. The node keeps three things, in 830 lines without tests, against 1,800 with a few before:

| Part | Job |
|---|---|
| `publishing/` | When a request goes to the engine, and when its client gets which state. It has no I/O or clock, and the simulator's clients run it too. |
| `api/lookup.rs` | One search, in the order log, outbox, log, so that an update which moves cannot be missed. |
| `legacy_outbox/` | The import of the old directory. |

## What a publish answers

The engine now queues an update whenever it cannot sign at once. Released clients that never said `queue=true` expect an id and a `seq`, also with `timeout_ms=0`.

| Option | Result |
|---|---|
| Answer `queued` at once | Every bulk publisher gets it after each start and during each roster change. |
| Delete the update and answer 503 if it is not signed in time | A node that is cut off would refuse what it used to accept. |
| Wait up to 5 s for the signature, and then answer `queued` | Chosen. It is half of the clients' response timeout, and the time for which an overloaded node already held a request. |

A ready node also holds a request *before* the engine sees it, until the fence is complete. Otherwise the first request after a start is accepted unchecked, and a 422 leaves a failed entry and an alert behind.

**Wrong guess: readiness need not wait for the fence.** The first version made only the tests wait for it. Two scripts on real processes then stopped the peers just after `ready`, and got `queued` where release 0.6.0 answered `pending`.
A node now reports `recovering` until its fence is complete, for at most 5 s. Starting the fence from `/readyz` was rejected: health probes would undo the random delay that spreads the fences of a cold start.

## A link that is on its way (F22)

A client that saves at one node and replies at another can be faster than the second node. Votes carry tags and not ids, so that node may not know that the id exists.

| Option | Result |
|---|---|
| Wait only for an id with a known commit vote | It misses the nodes that have not received the message. |
| Wait for the whole timeout | A mistyped id takes 10 s, or an hour. |
| Wait 1 s, and longer while the node lags or knows a commit vote | Chosen. The votes that saved the message elsewhere arrive within that second, and show the backlog. |

A node whose votes take longer than that to arrive, without reporting lag, still answers 422. That is an explicit error, and nothing is published.

## The import

The updates go into the log, and one rename of the directory ends the import. The rename follows the sync and precedes the first client, so a repeated import cannot revive a deleted update.
Removing the files one by one was rejected: a crash could leave an intact file without the `.damaged` one that overrides it.

File creation times are ignored. They failed every queued update of a directory that had only been moved, and they missed a volume snapshot. The fence now shows whether another directory has run, and timestamps say
whether that was after the update was queued. This fixed U4 and U35, and opened U69: if the other directory's clock was behind, a backup's queued update was sent after a newer one. [one-id](one-id.md#smaller-decisions) has the final rule.

## What the old fault scripts found

The first run of the converted tests against the new engine failed 36 of 107. Most were faults of the conversion: histories in message format 2 that only format 1 can have, and lookups by an outbox id that now covers the links. These were not:

| Fault | Fix |
|---|---|
| A queued retry was sent again if its fetched key expired before the fence | It is merged when the first copy is delivered |
| After a restore, an expired key hid its later use, which the store used to resolve ([U31](bug-U31-restore-revives-expired-keys.md)) | The later use is saved under a derived key |
| An unsaved update of an old backup matched a new request ([U66](bug-U66-queued-update-of-a-backup-matches-a-new-one.md)) | 503 until the fence |
| The retry of a pruned format 1 update got another outbox id | The id is computed from the request |
| A pending update of log formats 1 to 3 was sent after a newer one | The import keeps the old inference for those formats |

A fault schedule found one more: after a clock step, a fetched key looked expired, and a retry with `first_attempt` became a second update. Such a retry now gets `outcome_unknown`.

One old case stayed ([U71](old-copies-and-damage.md)). A second copy in format 1 that its sender has echoed may be decided, so the fence carries it, and a node that has pruned the first copy records it. The import drops only a copy without votes.

The test that fails or crashes each file operation in an update's life takes 74 to 77 runs per fault, and passed without a change to the engine. It is stricter than before: every message id must now survive the restore.

## Exact rules

The [manual](../docs/api.md#outbox) has the summary.

An `outbox_id` depends on the idempotency key, the payload, the content type, the attributes and the links as the request gave them.

Until its fence, a node cannot tell a restart from a restore or a disk loss, so any update may have been saved already. A ready node waits up to 2 s for the fence before it answers. Without it, every state but
`saved` has `"provisional": true`, an unknown id gets 503 `recovering` instead of 404, and so does `/v1/messages/{id}` for an unsaved update from before the start. After a 202 from DELETE,
request the update again when the node is ready. After a storage failure, the list omits an update whose latest state is not on disk, and its id gets 503 `storage_failed`.

`nuhaven outbox ID --wait` continues after a provisional failure, unless the member is revoked or has equivocated.

- A restored node fails the queued updates of its backup if the member has started or published since. If the backup precedes the first fence of its data directory, that test compares clocks. It cannot tell the restore of a running node's snapshot from a restart
  if that node has done neither, and then sends a queued update that was deleted in between.
