# M64: a catch-up of many senders exceeds a small size limit

**Resolved** by a changed meaning: undelivered messages lie in a [working space](working-space.md) beside the limit. The test is `catch_up_of_many_senders_stays_within_the_size_limit_and_the_working_space`. The rest of this entry describes release 0.6.0.

**Found by** a developer (model-labelled), while tracing [M19](bug-M19-slow-catch-up-with-small-limit.md). Release 0.5.0 has it too.

**Symptom.** A wiped node fetched 33,000 messages of ten senders on an overloaded host. With release 0.5.0 its directory reached 53 MiB with a limit of 16 MiB, and 83 MiB with 8 MiB; one run each.
With 16 MiB, six runs before the third fix of M19 reached 52 to 71 MiB on that disk, and eight runs with its changes 54 to 87 MiB. The simulated case reaches 60 MB with 8 MiB before that fix, and 55 MB after it.

**Cause.** The node fetched up to 15 MB that it could not deliver yet, instead of half of 16 MiB. The pull window uses estimated sizes, and any chain below its share of the reserve may take the whole window.
The log exempts twice the undelivered bytes from its limit, and a checkpoint for each of their segments. Some segments reached 4 MB instead of 1.

**Attempts.** Neither was kept.

| Attempt | Result |
|---|---|
| Count the sizes of known headers against each chain's share | 10.6 instead of 12.9 MB fetched at 8 MiB, and about half the speed with 120 ms. |
| Write a snapshot once the open versions take a quarter of a segment | No segment above 1.7 MB at the peak, but still 42 to 57 MiB in three runs, and a tenth more segments. |

**Test.** `known_issue_m64_catch_up_of_many_senders_exceeds_the_size_limit`.
