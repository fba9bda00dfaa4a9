# C12: the sender's fast clock and one other member deleted a live entry at a fetching node

**Found by** a tester of 67b73a1f (model-labelled), on real processes.

**Symptom.** Of five voters, one ran 0.9.0. The sender's clock stepped 10 h ahead. An upgraded node that returned with a gap deleted a closure with an hour left, and served its state as complete.

**Cause.** Two omissions prove that an entry has ended. Release 0.9.0 had deleted the entry by the sender's timestamp. The sender's own listing omitted it too, because its "two clocks" were one. A liar could replace the old node.

**Fix.** A request for listings has the requester's clock as an appended field, and no listing omits what is live by it. An honest omission thus always needs the clocks of two hosts.

| Other option | Why not |
|---|---|
| The sender lists everything, or abstains | With only `feedback_threshold` holders, any expired entry then leaves the range without a proof. That was the regression of [C2](bug-C2-fast-clock-deletes-entries.md). |
| Nobody omits anything | A wiped node would fetch whole ceilings of expired entries. |

**Tests.** `listing_omits_the_entries_that_have_expired_by_three_clocks`, `list_request_of_release_0_9_0_has_no_clock`.

**Cost.** Up to 11 bytes per request. A node whose clock is behind also fetches the entries that have expired since its reading.

**What remains.** If `feedback_threshold` members run 0.9.0, their omissions suffice.
