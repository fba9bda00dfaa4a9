# O9: a retry was a second update after the loss of a host with a slow clock

**Found by** a tester of 67b73a1f (model-labelled), on real processes.

**Symptom.** A host whose clock was 120 s behind saved "closed", which was pruned, and then "open". A host with a correct clock and an empty disk replaced it. The retry of "closed" stated its true `first_attempt`, got a second id, and replaced "open" at all nodes.

**Cause.** The key horizon of a gap was the timestamp of the first update after it. That is a reading of the lost clock.

**Fix.** The lost clock was behind by at most the time from its last timestamp to the gap's discovery, and the horizon now includes that. It is thus the discovery less the time that the retained updates span, like the [horizon of expired keys](key-horizon.md).

| Other option | Why not |
|---|---|
| The time of the discovery | Every node with pruned history has a gap after a disk loss, so every request in flight would get `outcome_unknown`. |
| Ask the members when they delivered that update | It needs a new packet, and a member that has caught up states a late time. |

**Tests.** `retry_is_no_second_update_after_the_loss_of_a_host_with_a_slow_clock`. `request_that_was_lost_with_a_disk_is_published_by_its_retry_after_a_gap` guards against the first option.

**Cost.** If the outage is longer than the retained own updates span, a lost request's retry gets `outcome_unknown`.

**What remains.** A lost clock that was corrected between two retained updates makes their span look longer.
