# V3: "Unknown" while the node was still recovering

## Found by

A tester of the console (model-labelled), in Chromium on six nodes.

## Symptom

An update was pending when the node lost its disk. The row advised a search and a new publish, although the search could not find it yet.

## Cause

The page treated 503 `recovering` like 404. Any other 503 for one update stopped the whole outbox from updating.

## Fix

Every 503 gives that row the state Checking, which says to wait. Only a 404 gives Unknown.

## Test

In `crates/nuhaven-node/console/tests`, `lost-outbox.test.js`: advises waiting, not publishing again.

## Cost

None.
