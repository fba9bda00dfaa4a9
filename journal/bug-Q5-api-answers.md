# Q5: six wrong answers of the HTTP API

**Found by** testers of the clients and of the guards (model-labelled).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `last=1`, `history --limit 1` and `subscribe --last 1` returned nothing. | They counted aliases that they then omitted. | The node extends the page by the aliases in its index, and commands request aliases only if they print them. | `last_counts_only_the_lines_that_are_sent`, `aliases_count_only_if_they_are_printed` |
| Filtered SSE heartbeats had the event type of records. | The encoder matched one of two variants. | It matches both. | `filtered_stream_accepts_the_last_rfc_3339_time_and_types_its_heartbeats` |
| `9999-12-31T23:59:59Z` and ten fractional digits got 400. | The range of `jiff::Timestamp`. | The date, time and offset are parsed separately. | The same, and `parses_every_year_and_precision` |
| Bytes after a `deflate` stream were dropped with 201. | The decoder stops at the stream's end. | 400 `invalid_body`. | `bytes_after_a_deflate_stream_are_refused` |
| A client that read 1 KB/s was disconnected. | Only a successful write counted as progress. | A shrinking send queue counts too. | `subscriber_that_reads_slowly_does_not_count_as_stalled` |
| A header of 100 KB got 200. | hyper's buffer limit is approximate. | Its header limit is set. | `request_head_is_limited_to_64_kib` |

Searching backwards for the page, as filters do, was tried first. It reads every header, so one damaged message would fail a request whose stream could wait for the repair.
`GET /v1/checkpoint?last=N` still counts aliases, like the stream that a checkpoint is used with.

**Cost.** `subscribe --last N` reads the `N` records without payloads before it starts. The Rust client's `StreamOptions` has a new field.
