# V19: the console showed an old state under "Ready", and omitted urgent entries

**Found by** a tester of the console (model-labelled), on real processes.

**Symptom.** With 30 maps of 5,000 vertices in view, a cancellation and a new urgent entry appeared after up to 35 s, without a warning. Above 1,000 entries, the urgent one was absent.

**Cause.** Each change downloaded every entry and shape again, and the view then slept 10 s per MB to bound that traffic. Nothing measured the list's age. The node lists entries by sender, so `limit=1000` cut off the last senders whatever their priority.

**Fix.**

- `follower.js` reads the entries once without payloads, and then continues the node's stream of the state from its cursor every 400 ms. It reads them again after a refusal, a gap, or a change of `Nuhaven-Incomplete`. Its only rule of its own is `expires`, by the node's clock.
- The text and shapes of an entry load once, urgent ones first, in batches of 256 KiB. The list does not wait for them.
- If the first answer reaches its limit, further queries read the important entries, and then all urgent ones.
- A timer that no request can block warns when the start of the last successful request is over 2 s ago. An empty state query beside each poll gets the node's own verdict, with the names of incomplete senders.

**Rejected, without a measurement.**

| Option | Reason |
|---|---|
| One open response with `follow=true` | A browser has six connections per host, so six tabs would block every other request, also publishing. The feed polls its cursor for [the same reason](console-feed.md) |
| Use the stream only as a signal to read the state again | Each change would cost all entries, which is why the view slept |
| One `/features` request per entry | 1,000 round trips, on the connections that the polls need |

A poll's end cursor lacks the state's generation. After a revocation in a quiet log, the node would refuse it at every other request, so the follower keeps its cursor until the log has advanced.

**Tests.** `state-changes.test.js` and `state-revocation.test.js`. Each fails with 0.9.0. They assert the size of responses instead of a time. The test of named senders substitutes the header.

**Measured.** Four nodes and Chromium shared two cores. The time runs from `saved` to the frame that has the urgent entry's text. Three alternating runs had three changes each, the third after a restart of the node. 0.9.0 was a release build, and the new code a debug build.

| State | Change, 0.9.0 | Change, now | First load, 0.9.0 | First load, now |
|---|---|---|---|---|
| 30 maps of 5,000 vertices | 25.5 to 27.9 s | 0.13 to 0.55 s | 0.5 to 0.6 s | 0.6 to 0.8 s |
| 990 texts with an area | 10.1 to 10.8 s | 0.19 to 0.68 s | 0.7 to 1.2 s | 1.2 to 2.4 s |

An earlier run, with the assets served by the test driver, had a first load of 6 s and changes of up to 1.4 s for the texts.

**Cost.** The first load lays the list out once per batch. An idle view makes five small requests per second. While the node is behind, it also reads the entries every 2 s, because no record reports prefetched ones.

**Open.** The number of urgent rows has no bound. The `subject` filter has no escape for `*`, so the request for such an entry can return all entries of its sender, and delay the texts of the next batch.
