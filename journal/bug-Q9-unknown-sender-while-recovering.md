# Q9: a sender filter got a final 400 from a recovering node

**Found by** a tester of the clients (model-labelled).

**Symptom.** `subscribe --sender` exited when its node restarted with an empty disk and a roster file older than that member.

**Cause.** The name was checked against the stale roster.

**Fix.** A recovering node answers 503 `recovering`, which clients retry.

**Test.** `recovering_node_calls_no_member_and_no_roster_version_unknown`.

**Cost.** A misspelt name is refused only after the recovery.
