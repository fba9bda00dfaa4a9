# Storage recovery and repair

## Problem

A torn tail must be dropped, but a flipped bit in the last confirmed block must not be: that would lose a vote that was
sent or a delivery that a client saw. Damage to data that no peer has must heal too, with one fsync per commit.

## Torn or damaged

| Option | Result |
|---|---|
| A bad checksum in the last block means torn | Drops confirmed data after one flipped bit. |
| A commit marker after the fsync | Needs a second fsync to be reliable, and a commit costs 300 to 400 µs of CPU. |
| Torn if a bad range has a sector of zeros | Wrong for payloads of zeros. |
| Store the number of zero sectors; torn if the block is short or has more | Chosen. It errs only if damage truncates the last block or turns one of its sectors into zeros. |

## Redundancy and repair

Frames and metadata are written twice, before and after the block's messages. The second copy adds about 0.3 KB per
message. Parity would be smaller but needs more code, and was not built.

Repairs overwrite the damaged bytes. Appending the repaired copy would need a relocation map in every lookup and
checkpoint, and `storage verify` would report the old copy forever. The first design had message checksums in the
metadata. That fails when a sender signs one id twice: the peer's copy is valid and never matches. The checksums now
precede the message and are overwritten with it.

Rosters and evidence move to an archive file when a segment closes. In every checkpoint they would be rewritten for
each segment, and a roster at full size is several hundred KB.

## What the tests found

- The model test (seed 8): with two pending deliveries of one idempotency key, `find_by_key` kept returning the first
  after it was pruned.
- With more open messages than the byte limit, retention wrote 34 times the payload, because its slack ignored the size
  of checkpoints.
- The model test (seed 1075, after 200 seeds had passed): one directory sync covered both a new archive and the new
  segment. A power loss could keep only the segment, and the node refused to start. The archive now has its own sync, and
  a test cuts the power at every step of closing a segment.

The model test fails within a second if any one of these is removed: the block fsync, the directory sync for a new
segment, the zero sector count, the rewrite and fsync at start-up, the index fsync. Another test flips a bit in every byte
of a sample directory. Each flip is reported and repaired, except those in a discarded message.

## Limits

If a lost sector takes both copies of a small block in the middle of the newest segment, the node refuses to start.
Emptying the directory automatically would need no operator, but could destroy the only copy of a message.

## Exact rules

The [manual](../docs/storage.md#faults) has the summary.

A payload in the outbox has a second copy in another sector before the node answers, if the update is `queued` or the node is `disconnected`. Any other is stored again when it is sent,
and gets that copy after 2 s if nothing has been delivered since, and otherwise after 15 s.

| Fault | What the node does |
|---|---|
| Read errors in whole files, or in both copies | Retries, and logs the file and offset. Reads and publishes answer 503 `damaged`, and streams wait. Pruning and index maintenance are postponed, so the node may exceed its size limit. Deliveries that need the read wait. If the node needs it to send its own updates, it blocks and reports `engine_stalled`. A start fails with the read error. |
| Unreadable message of format 1 whose idempotency key is used again | Holds back that sender until the message is read, repaired or pruned, because the new one may be a copy. |
| Both copies damaged in the newest segment, the journal, the snapshot or the archive | Refuses to start and names the file and offset. Restore a backup or empty the directory. |
| Both copies damaged in a `*.keys` file | Stops as after a failed write, and names the file. Delete it and restart. |
| Both copies damaged in a closed segment | Logs an error and keeps serving from the segment's table. If that is damaged too, it stops as after a failed write. |

Start-up reads the metadata of the newest segment, the journal, the snapshot, the archive, two tables and the undelivered
messages. Above 65,536 of those, it reads them one at a time, and keeps no header in memory.

Three kinds of damage to the very last sync look like an unfinished write: truncation, the loss of both copies, and the
loss of a sector of its messages. The node then continues as from a backup that is one sync old. The third applies only if
the node crashed within 2 s of that sync, and never to an own update: a further sync follows it before it is accepted.
If that sector is unreadable, the node refuses to start until it is readable or replaced with zeros.

A disk counts as full once `space.reserve` cannot grow with the undelivered messages. A start that lacks the space to migrate the log or to rebuild an index serves reads in the same way.
