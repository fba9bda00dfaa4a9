# C11: a queued update failed with `state_incomplete` while no quorum voted

**Found by** fault schedule 8001390 on 67b73a1f. Simulated only.

**Symptom.** Of 12 members, two were cut off for 150 s and two lied, so nothing was delivered. The liars claimed to vote, which kept the voting clock running.

| Time, s | At node 0 |
|---|---|
| 27.6 | It has restarted with a pending update |
| 87.9 | The stall timeout has ended the draining. The tip of the fence is that update, and a carrier proposes it again |
| 148.1 | Three queued updates with a subject fail with `state_incomplete`. Those without one are signed |
| 178.3 | The partition has ended, and the tip is saved |

**Cause.** The state was not being fetched. The updates waited for `is_history_known`, which needs the delivery of the tip, and that wait ran against the 60 s of the fetch.

**Fix.** The timeout starts once the history is known. A tip that cannot be delivered is a stall, whose rules fail an update only on the report of an honest member. An update with an unknown link already waited in that way.

**Test.** `wait_for_the_update_of_an_earlier_process_is_no_wait_for_the_state`.

**Cost.** If the tip is lost and the own entries cannot be fetched either, the two timeouts add up to 140 s.
