# U27: after a disk loss, a key lives up to twice the age limit

**Found by** a tester of the fixes of release 0.4.0 (model-labelled), on real processes.

**Symptom.** With an age limit of 20 s, a sender saved two updates, lost its disk after 15 s, and used both keys again after 30 s. The equal update got 201 with the old id and reached nobody. The other got 422.

**Cause.** A fetched key got a whole new lifetime on the new log's clock. So did the retained message, which answered a retry even if its key was too old to be saved.

**Fix.** A saved key has its message's timestamp. A fetched key, and a retained message without a key, answer only a request that is written within the age limit after that timestamp.
Deliveries of log formats 1 and 2 keep their keys until they are pruned, as before.

**Rejected.** Dating the entry back on the log's clock would not cover a [restore](bug-U31-restore-revives-expired-keys.md). Judging every key by the wall clock would turn a retry after a long outage, or after a step of the clock, into a second update.

**Test.** `fetched_key_expires_an_age_limit_after_its_timestamp` failed before the fix.

**Cost.** After a disk loss, a clock that is ahead expires keys early, and a retry is then a new update. A fetched entry still takes its room in the key share for a whole age limit.
