# V7: three false texts, and a button that moved during a click

## Found by

A tester of the console (model-labelled), in Chromium on six nodes.

## Symptom

A node that restarted while cut off was only "Recovering". The edit of a queued update said that the first version "was published".
A paused list kept "Not updating" after a disk loss. The paging button moved after a long scroll, and its test had been changed to use the keyboard.

## Cause

The banner read only `state`. `key_reused` proves acceptance, not publication. The text below the list was reset only when rows changed.
`content-visibility: auto` gave rows an estimated height until they became visible.

## Fix

A recovering node with too few responsive members is Cut off. The text says "accepted". The text below the list is computed at every poll.
All rows are laid out, and the paging test clicks again.

## Test

In `crates/nuhaven-node/console/tests`, `health.test.js`: says that a node is cut off if it restarts without its peers. `lost-outbox.test.js`: does not call a queued update published.
`rebuilt-log.test.js`: keeps the unread messages of a paused, filtered list. `history.test.js`: keeps the paging button still.

## Cost

The gain of `content-visibility` is lost. It was not measured again; see the column "All rows laid out" in [the feed's entry](console-feed.md).
