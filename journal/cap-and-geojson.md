# CAP alerts and GeoJSON

## Problem

In a trial with real alerts, an invalid alert and the text `notjson` were published without a word. The console showed XML and coordinates, and a cancellation
could be delivered before its alert. Subjects, priorities and areas exist now, but an agency's files already state them, and nobody types a bounding box in an emergency.

## Where the parser runs

| Option | Result |
|---|---|
| In the command, and again in JavaScript | Two parsers that must agree on a subject, or a console cancellation misses a command's alert. A publish-only token cannot search for references. |
| The crate as WebAssembly | One parser, but a second toolchain in the build and a weaker content security policy. |
| A request that returns the attributes, then the publish | Two uploads, and a second request that needs its own retries. |
| **`derive=true` on the publish request** | One parser and one request, which `curl` can use too. Without the parameter, existing programs see no change. |

Only the last was built. The console gets its display from the node too, as GeoJSON for both formats, so it never parses a sender's XML.

`roxmltree` reads CAP: it resolves namespaces, refuses a DTD, does not recurse, and knows each element's line. `oasiscap` has typed alerts, but was not tried, since
the rules here had to be more lenient than the schema (order, `Z`, empty polygons) and errors had to name lines. `geojson` checks the structure, but not ranges or rings.

## The subject of a revision

The first idea was the oldest reference, which needs no lookup. It fails for senders that reference only the previous revision: the third alert would get the subject
of the second, which never had it, and the first would stay current after its cancellation. So the node finds the referenced alert and takes its subject.

- Only the member's own alerts count. Otherwise a member could publish a copy of an alert with the subject `road/9`, and the victim's cancellation would end its own road closure.
- The result depends on the log, and a retry must repeat the first request. The node therefore reads the links of the update that has the key, and cites only those.
- Recognizing the first attempt during the search was wrong: the search ends early if the missing alert has arrived since.
- An update that is delivered but not yet synced is in neither the outbox list nor the readable log. The search waits for one sync between the two.

## Hostile documents

Each is about 1 MiB, and fits in a gzip payload. The times are CPU time of a debug build, for one request of its features.

| Document | First version | With the limits |
|---|---|---|
| 90,000 elements whose prefix is the last of 4,000 | 1,200 ms | refused; 360 ms at the limit of 1,024 |
| 208,000 nested JSON objects | 120 ms, about 200 MB | refused; 100 ms and at least 20 MB at the limit of 65,536 |
| 400,000 XML nodes | 130 ms, 32 MB | the same |
| A polygon of 250,000 positions | 60 ms | the same |

The search for references first had a budget of 32 MiB. The first row shows why that was wrong: 32 such records from another member would have delayed an urgent
update by 38 s. The budget is now parse time.

## Real files

Of 35 CAP files from the test data of `google/cap-library` and `oasiscap`, 25 got attributes, and four of CAP 1.0 were published without. Three were refused as invalid:
one lacks `<scope>`, one has a DTD and one has an empty `<urgency>`. Three from IPAWS, of 103 to 459 KB, exceed 64 KiB even with gzip.
Four maps of the NSW Rural Fire Service got their boxes.

An alert whose area has only geocodes gets no `bbox`, even if another of its areas has a polygon. A box that is too small hides a warning, and a missing one only costs a reader some attention.

## Exact rules

The [manual](../docs/formats.md) has the summary. The rules for references below are those of 0.9.0, which [A1](bug-A1-revision-hides-live-alert.md) and [A2](bug-A2-derivation-scans-the-log.md) have replaced.

The node checks the elements, their counts and fixed values, times, references and shapes. It accepts any order of elements, any namespace prefix, times with `Z`,
empty polygons, and extensions in other namespaces. It does not verify an XML signature, or that the member may speak for the alert's `<sender>`.

Each alert in `<references>` that the node has in its log, outbox or [current state](../docs/current-state.md) becomes a link, up to the limit of 64, so no node delivers a cancellation before its alert.
The member's own copy is preferred.

An `Update` or `Cancel` takes the subject of the oldest referenced alert that this member has published with the same `<status>`. A chain of revisions therefore
has one subject, also one that you chose. Without such an alert, the subject follows from the oldest reference. Another member's alert never selects it.
A `Cancel` also takes the highest priority and the areas of those alerts, so that it passes the same filters.

The search goes back to a day before the oldest reference's `<sent>`. It parses the member's own alerts for at most 1 s, and other members' for another.
A retry with the same `Idempotency-Key` cites what the first attempt cited. If that has been pruned since, the retry gets 422 `key_reused` and publishes nothing.

An alert that follows its own cancellation applies again. A GeoJSON edge that spans over 180° makes the `bbox` cover every longitude.

A node parses one document at a time for publishers, and one for readers. It parses nothing on delivery.
