# E7: A graceful stop made an SSE client skip records

**Found by** a tester of release 0.9.0 (model-labelled). Each of 16 restarts during a replay skipped 419 records.

**Cause.** The stream took a step, which advances its cursor, and then checked for a shutdown and dropped that step's lines. The `shutting_down` event had the advanced cursor as its `id`.

**Fix.** It checks before the step. No other error follows an advance without its lines.

**Test.** `event_stream_that_a_shutdown_interrupts_resumes_without_a_gap`.

**Not changed.** `POST /v1/deliveries` ignores `Last-Event-ID`. A client whose transaction was rolled back sends a checkpoint behind its last event, so using that header would skip records.
