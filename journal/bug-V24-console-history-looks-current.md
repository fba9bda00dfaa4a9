# V24: a replaced, cancelled or expired closure looked current in a search

**Found by** a tester of the console (model-labelled), on real processes.

**Symptom.** A search found "closed", and not the later update that had reopened the road.

**Cause.** A row showed only its own record.

**Fix.** Once per second, `currency.js` asks the state for the senders and subjects of the rows on the screen, in the feed, a search or a thread, and marks those that are not the entry. The loaded rows could not decide that, because a filter hides the replacement.
An incomplete or failed answer gives "May be outdated". The mark lies on the row's border, so it moves nothing.

**Test.** "marks the search results…" in `subjects.test.js`, which fails with 0.9.0.

**Cost.** One small request per second while such a row is visible. A row gets its mark about a second after it scrolls into view.
