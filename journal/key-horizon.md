# Keys expire early, and the node knows since when it has them all

## Problem

Once idempotency keys filled 3/8 of the size limit, every update got 429 for 30 days. With 16 MiB that took about 30,000 updates, and by calculation 10 hours at 1,000/s with the defaults.
The oldest key file is now deleted instead. A retry with an unknown key is then safe only if its first attempt is later than every expired key.

## Dating the horizon

Keys expire on the log's clock, which counts running time. A client states wall clock time.

| Option | Result |
|---|---|
| The highest timestamp of an expired key | Not built. A clock that read 1970 gives a horizon that is too early, and one that read 2099 refuses all later retries. Key files of formats 3 and 4 have no timestamps. |
| The present time less the running time that the keys cover | Built first. I took it for safe, because it trusts only the present clock. It is not: the client's time is from before the step. Two fault schedules and a scripted case set the clock back and got a second update. |
| The highest horizon so far | Not built. It refuses retries for good after one reading of 2099, and misses the keys that expire after the step. |
| The second option, and the reading before the last step back | Chosen. That reading dates the earlier keys. It applies to attempts up to a day before the horizon that it gives, so a distant excursion refuses nothing. |

After a step back of over a day, a retry whose key expired over a day earlier can still be a second update.

One reading was too few. Fault schedule 1001173 set a clock 10 days forward and then 18 days back. The only reading was that of the excursion, which does not apply to an attempt
10 days before it, and a retry became a second update. The log now keeps the readings before the last four steps, including steps forward of over a day. A fifth step merges the oldest reading
into the next, if they differ by at most a day. At first a more distant one was dropped, or hidden by the higher one, and five further steps could expose its keys.

| Option for a distant reading | Result |
|---|---|
| A longer list | Not built. It only raises the number of steps. |
| Merge it into the next anyway | Not built. The higher reading does not apply to the attempts of the lower one. |
| Keep the maximum of such readings, for every attempt | Not built. One reading of 2099 would refuse retries for good. |
| The same, until a day after their keys have expired | Chosen. It costs one byte per clock record. After a reading of 2099 and four further steps, a retry with an unknown key gets an explicit error for up to the age limit and a day. |

## Outages

At first an outage moved the horizon later by its duration. I accepted that, because it costs an explicit error and never a repeat. But the requests in flight at a crash are the ones that clients retry,
and all of them that had not arrived got `outcome_unknown` once the outage was longer than the keys cover: 17 s with 16 MiB at 1,000/s. The node had forgotten none of those keys.
`hub_publishes_beyond_the_key_share_without_a_refusal` showed it once, on a loaded machine. Its keys cover about a second. With a pause before its restart, it gave the same failure at the first try.

| Option | Result |
|---|---|
| Date the horizon when a file expires | Not built. The first expiry after the restart adds the outage again. |
| Store the wall clock with each key file | Not built. A clock that is corrected forward while the node runs leaves a horizon that is too early, which permits a repeat. |
| Remember the last outage, or a list | Not built. A second restart displaces the first, and a list grows in a crash loop. |
| Count downtime, and store the count with each key file | Chosen. The difference to the oldest file's count is subtracted. Steps back are subtracted from the count, so a clock that boots too high and is corrected leaves no credit. |

A node cannot tell an outage from a clock that was slow and is corrected during the restart. With a client whose clock was right, it then accepts a retry that it would also have accepted before the restart.
Outages within the oldest file's own period are not subtracted, which moves the horizon at most to the end of that file.

## Finding a key

Only senders read keys now, so the index of all deliveries no longer shows that a key is new. Each publish then read a block of every key file on the engine thread. A simulation with 140 updates counts such reads.

| Change | Blocking reads in that simulation |
|---|---|
| A Bloom filter of each file, built by maintenance | 84, because a new file had none yet, and 20 for payloads |
| The filter is built with the file, and the latest payloads stay in memory | 1, a false positive |
| Small files get 64 bits per key instead of 10.7 | 0 |

Capping the keys at what the page cache holds was rejected, because an upgrade would drop keys that release 0.6.0 had promised to keep.

The store's benchmark saved 3 million keys under a limit of 1 GiB, twice their share, at 28,400 per second. The engine thread took 4.7 µs per message with the lookup, and the directory ended at 902 MiB with 508,000 records.
That is one run on 32 shared cores at a load average of 57; `docs/storage.md` has the options.

## Exact rules

The [manual](../docs/storage.md#idempotency-keys) has the summary.

The node computes the horizon as the present time less the running time that its keys cover, and less the outages since its oldest key file. It is never more than the age limit ago.
This assumes that the clocks of node and client agree, and did so before an outage: a clock that is set forward while the node is down looks like a longer outage.
After the clock is set back, the readings before its last four steps also count, for attempts up to a day before the horizon that they give. If it is set back by more than the keys cover, such retries get `outcome_unknown` until it has caught up.
An older reading from before a step of over a day counts for every earlier attempt, until a day after the keys from before that step have expired. If it was far in the future, every retry with an unknown key gets `outcome_unknown` for that time.

After a disk loss with a gap in the node's own history, the [key horizon](../docs/api.md#retries) of urgent updates is the time of that gap's discovery.
That time also limits the horizon of other updates, unless the attempt is later than the node's clock, which is then behind. After any such gap, an attempt with an unknown key that is over 60 s ahead of that clock gets `outcome_unknown`. Those times [move forward with the clock](bug-O3-retry-is-a-second-update.md). A retry can still be a second update once an uncorrected clock has nearly reached the attempt.
