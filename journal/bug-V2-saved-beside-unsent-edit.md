# V2: "Saved" beside text that nobody got

## Found by

A tester of the console (model-labelled), in Chromium on six nodes.

## Symptom

A publish lost its response, the node lost its disk, and the user published an edit while it recovered. The edit was shown as saved.

## Cause

The edit had the same idempotency key, and so the same outbox id. A lookup of that id found the first version, and the page put its state
beside its own copy of the edit.

## Fix

The page takes an update's state from the outbox list, and looks up only updates that the list lacks. The edit is shown as Failed with
`key_reused`. The node's part is U1: an outbox id binds the content.

## Test

In `crates/nuhaven-node/console/tests`, `lost-outbox.test.js`: never shows Saved beside an edit that the rebuilt node did not send.

## Cost

None.
