# M41: while a key file was unreadable, one lookup stopped all deliveries

**Found by** a tester of the roster and storage fixes (model-labelled), on real processes. Release 0.3.0 answers 404 and stays `cut_off`.

**Symptom.** During `EIO` on the `*.keys` files, a GET of an unknown message id did not return. The node reported `engine_stalled` and delivered nothing, also after the client had left.
The manual promises 503 `damaged` for reads, and lets only a publish block the node.

**Cause.** `find_message` calls `get_current_id` on the engine thread, whose `find_saved_key` repeats a failed read until it succeeds.

**Fix.** Every lookup for a client's request runs in `Engine::try_read`. The first read error ends its reads, and the request gets 503 `damaged` in place of their results.
That covers message ids, the outbox, deletions, publishes and the signer of queued updates. A publish used to block the node in the same way.

**Rejected.** Looking the key up through `Reader` first: a lookup reads several keys that depend on each other, and the error could begin between the two reads.

**Test.** `requests_do_not_stall_the_engine_while_a_key_file_is_unreadable`.

**Cost.** None. The engine's own reads still wait, for example when it signs an update again after a roster change, because it cannot undo a half-finished chain.
