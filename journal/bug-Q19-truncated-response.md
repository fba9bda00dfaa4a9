# Q19: a truncated response passed as complete

**Found by** a tester of the clients (model-labelled).

**Symptom.** Behind a proxy that uses HTTP/1.0, `history` printed 21 of 150 records and exited with 0 when the node was killed.

**Cause.** An HTTP/1.0 body ends with its connection, and a stream had no last line.

**Fix.** With the request header `Nuhaven-End-Line`, the node announces and sends an empty last line, which the Rust client and the console require. Refusing HTTP/1.0
would break working proxies, and older nodes refuse an unknown query parameter.

**Test.** `history_fails_if_its_response_is_truncated_between_records`.

**Cost.** One optional header and one byte.

## A proxy that drops unknown headers

A second tester (model-labelled) got the same result behind a proxy that forwards no `Nuhaven-*` header. The request and the announcement now also travel as a parameter of the
media type, in `Accept` and `Content-Type`. The test above runs with either header dropped. The Rust client still sends both, because 0.3.0 knows only the first.
