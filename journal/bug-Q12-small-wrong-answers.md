# Q12: four valid requests failed or lost lines

**Found by** a tester of the clients (model-labelled).

**Symptom.** A wiped node answered 404 for a roster version that it had held, `replies --aliases` printed no alias, and `publish` failed for a non-ASCII key or a timeout above one hour.

**Cause.** The route ignored the node's state. The client omitted `aliases`, built the header from ASCII only, and sent its whole timeout in one request.

**Fix.** The route answers 503 while recovering. The client sends `aliases` and the bytes of the key, and waits in requests of at most one hour.

**Test.** `recovering_node_calls_no_member_and_no_roster_version_unknown`, `client_publishes_with_a_non_ascii_key_and_a_timeout_above_one_hour` and `aliases_count_only_if_they_are_printed`.

**Cost.** None.
