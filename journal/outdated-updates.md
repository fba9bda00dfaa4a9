# Deciding that a restored update is outdated

## Problem

An update that a backup holds as pending or queued must not be sent after the member's newer updates. Release 0.3.0 decided that twice, and stored neither conclusion:
the publisher compared the delivered chains with those that the log named at the start, and the outbox compared the highest `seq` with a file. The recovery changes the log,
so a crash changed the answer in both directions (U9, U18). A later incarnation can have the lower number (U17). The file needed a write at every start (U15).

## Decision

The log gets one `Outdated` record before it first stores, delivers or skips an own message that it has not signed. The record names the last incarnation and the end of the queue
numbers of earlier processes. A crash keeps a prefix of the log, so the message is never there without the record. The publisher and the queue both ask that record.

| Option | Why not |
|---|---|
| Put all known chains into `outbox/baseline` | Still a write at each start, and two rules. The log knows only its last incarnation, so two crashes in a row would repeat U18. |
| Write the failures before the delivery | An update whose copy arrives next would read `failed` and then `saved`, and the queue would need a second mechanism. |
| Keep the set of opened incarnations, and acknowledge the others after the failures | Misses a snapshot of a running node, whose later messages are in the same incarnation. The acknowledgement must wait for the queue. |
| Count every stored message | A peer can replay a message that was abandoned long ago, and would fail the updates at each restart. A superseded message counts only if it is delivered. |
| Let a message in this log's own incarnation fail the pending updates too | Tried. Two tests of stolen keys lost the successors of a displaced message. Such a message now marks only the queue. |
| Fail every outdated pending update | One that the other directory has continued from is an ancestor of newer updates, and must be sent. |

A log of format 3 has no record. Its last incarnation counts as outdated if it does not follow every delivered one, and its `baseline` file is read once more.

A restored node can queue updates and be killed before its recovery has found all messages of the other directory. [U35](bug-U35-restart-fails-update-queued-in-recovery.md) covers that case.

## Cost

Log format 4, which release 0.3.0 refuses. One record of up to 21 bytes per incarnation. A message that a peer supplies after a disk loss now fails the pending updates of earlier processes
even if it is not delivered yet.
