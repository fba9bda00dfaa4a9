# V1: the feed skipped a message after its node lost its disk

## Found by

A tester of the console (model-labelled), in Chromium on six nodes.

## Symptom

With over 100 messages and the page open, the node's data directory was emptied. A message published meanwhile was never shown.

## Cause

On `unknown_history` the feed dropped its cursor and its unread rows, and listed the last 100 records. A rebuilt log mixes old and new
messages in any order.

## Fix

The feed keeps a checkpoint: the node's, taken before a read and renewed every 5 minutes, advanced by every record read. After
`unknown_history` it keeps its rows and reads by checkpoint until the node is ready without lag. An omission with a cursor of the lost
log offers to list the rebuilt log, below the unread rows. A page that never got a checkpoint lists the log again, with a lasting mark.

Rejected by reasoning: one read by checkpoint and then cursors, which shows the rest of the old history as new; and loading a lost
omission in place, where cursors of two orders would bound later omissions and hide records.

## Test

In `crates/nuhaven-node/console/tests`, `rebuilt-log.test.js`.

## Cost

One checkpoint download (about 45 bytes per incarnation) when a list opens and every 5 minutes, and one upload per poll during a rebuild.
