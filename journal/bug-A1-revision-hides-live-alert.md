# A1: a revision hid a live alert

## Found by

A tester of real CAP feeds (model-labelled): 2 of 263 live alerts of a weather service were in no state.

## Symptom

The second `Update` of a split replaced the first. A `Cancel` for one part ended the other part's `Update`, and a replayed `Alert` replaced its revision. A `Cancel` could also end nothing, without a warning.

## Cause

`continue_thread` gave every revision the subject of its oldest reference. That takes a thread for a chain, but CAP's references form a graph, and a message ends only those that it names.

## Fix

`alerts/rules.rs` decides from the member's current entries. The [manual](../docs/formats.md#references) has the rules, and [A2](bug-A2-derivation-scans-the-log.md) the index.

- A merge needs more than one update, because an update has one subject. The cancellations follow the revision and cite it. If they preceded it, a refusal of the revision would leave its alerts ended without a successor.
- If the engine refuses a cancellation after it has accepted the revision, the answer is 500 `outcome_unknown`, because every other error promises that nothing is published. The clients retry that.
- An expired entry still counts as current. Otherwise a sender whose clock is ahead would not end an alert that every other node shows.
- A revision that is itself superseded gets no subject, but still ends what it references. Revisions that arrive out of order need that.
- Some senders reuse identifiers. With names alone, tomorrow's alert would count as cancelled by today's `Cancel`, so a revision ends only what was sent no later than itself or its references.

Giving every message its own subject, with a cancellation for each ended one, needs no takeover. It was not built: it doubles the updates of a chain, and loses a subject that the publisher chose.

## Test

`alert_model.rs` in `crates/nuhaven-node/tests/api` publishes random threads at one of four nodes, with splits, merges, delays, replays, retries and batches, across restarts, restores and disk losses.
Its model knows only identifiers and references. After every request, the state must hold exactly the live alerts, and the warnings must match. `NUHAVEN_ALERT_SEED_COUNT` runs more seeds, and 16 passed. It fails if an `Update` inherits no priority, if a recovering node derives, or if no cancellations are added.
`revisions.rs` covers the outbox, pruning, concurrent requests, reused identifiers and the subjects of 0.9.0.

Four older tests asserted the shared subject, and now assert the new one. The model replaces that of `continue_thread`. One queued revisions at a recovering node, which now refuses them, so it queues them at a cut-off node.

## Cost and limits

- A `Cancel` that references only the first alert of a chain no longer ends the latest revision. It warns.
- An alert that is replayed after the log has pruned its `Cancel` applied again, until [A11](bug-A11-replayed-alert-applies-again.md).
- If a queued revision is deleted or fails, a sibling that was accepted in between had not ended their common alert, until [A12](bug-A12-deleted-revision-leaves-alert.md).
