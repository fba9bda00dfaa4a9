# V12: a filtered console showed a false "Missing" after a disk loss

**Found by** a tester of the clients (model-labelled), on real processes.

**Symptom.** With a retention below 5 minutes, a filtered page marked 156 messages as missing that its filter had already skipped.

**Cause.** Its checkpoint passed skipped records only every 5 minutes, so the peers' pruning overtook it.

**First fix.** The page also renewed the checkpoint whenever its node had pruned.

That left the same mark if only the peers pruned within those 5 minutes, because the page cannot see their retention. Any interval has that fault.

**Options**, by calculation for 3,000 members at 2,000 messages/s and four polls a second.

| Option | Traffic per filtered page |
|---|---|
| The whole checkpoint at each poll, 45 bytes per incarnation | 540 KB/s or more, also at low rates |
| The skipped records without payloads, about 450 bytes each | 900 KB/s, which defeats the filter |
| Only the entries that changed since a cursor (chosen) | At most 90 KB/s, and nothing while the log stands still |

**Fix.** `GET /v1/checkpoint?after=CURSOR` returns the changed entries, and the page requests them whenever the log has grown. The interval and the
dependence on the node's status are gone.

**Tests.** The two in `retention.test.js` whose names start with "marks nothing as missing".

**A wrong test.** The expected-failure test counted every "Missing" row, including true gaps that the test before it had left in the log, so it
would have kept passing after any fix. The tests now count only the rows that appear after the page has opened.
