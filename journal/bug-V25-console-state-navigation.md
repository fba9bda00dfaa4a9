# V25: the console's state lost its position, hid errors and moved under the pointer

**Found by** a tester of the console (model-labelled), on real processes.

| Symptom | Cause | Fix |
|---|---|---|
| Going back from an entry led to the top | Each navigation built a new view | A thread only covers the view, which keeps following. The focus returns to the link |
| An invalid area gave "Loading…" for good | A 400 was retried like an outage | The view stops, and shows the node's message |
| The composer's error quoted "NaN" | It sent the parsed numbers | It refuses the text that was typed |
| A click opened another entry | New rows moved the list | `anchor.js` compensates each change by scrolling. The row under the pointer stays, with a mark, even if its entry ends |

The feed holds new rows back while the pointer is on it. Here, a resting pointer would then hide an urgent entry indefinitely, so the list changes around the row instead.

**Tests.** The last three of `state-changes.test.js`, which fail with 0.9.0, and the composer's error in `attributes.test.js`.

**Open.** A touch screen reports no pointer before a tap, so an entry that arrives between two visible rows can still move the lower one.
