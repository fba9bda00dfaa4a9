# M41 (open): while a key file is unreadable, one lookup stops all deliveries

**Found by** a tester of the roster and storage fixes (model-labelled), on real processes. Release 0.3.0 answers 404 and stays `cut_off`.

**Symptom.** During `EIO` on the `*.keys` files, a GET of an unknown message id did not return. The node reported `engine_stalled` and delivered nothing, also after the client had left.
The manual promises 503 `damaged` for reads, and lets only a publish block the node.

**Cause.** `find_message` calls `get_current_id` on the engine thread, whose `find_saved_key` repeats a failed read until it succeeds.

**Possible fix**, not tried. Look the key up through `Reader` before the call to the engine.

**Test.** `known_issue_m41_lookup_of_an_unknown_id_stalls_the_engine_while_a_key_file_is_unreadable`.
