# M36: A holder's corrupt records stalled a search, and intact updates became a gap (partly fixed)

A tester of catch-up found it (model-labelled). Release 0.3.0 has it too.

## How it showed

One of four nodes retained 300 updates that the others had pruned. With one flipped byte there, a returning node was `recovering` for 61 s. With three, it then
got 150 of 301 updates, while the holder's clients read 298. With a backlog above a quarter of the returning node's size limit, the stall grew with the backlog:
117 s for 300 updates of 60 kB at 8 MiB, and over 280 s for 1,000.

## Cause

1. The holder refused the pulls of those records, but its answers to the search still claimed them, so the node waited 60 s for it.
2. The 60 s for which fetched runs wait for reports ran at the same time, although a run gets reports only once it is at the head. One gap then covered all runs between the corrupt records.
3. With a small limit, later messages are held as headers and count as missing. Trial pulls fetched two per second, and each restarted the holder's 60 s.

## Fix

A holder that has refused a pull because the record is corrupt omits that slot from its answers. The searching node already asks again after a refusal, so the wire format is unchanged.
The slot is claimed again after its repair or after 60 s, so that a later search has it read again. A record that is merely unreadable stays claimed, since a read error is never a gap.

Adding these slots to `list_dropped_indexes` was rejected, because the holder would then stop retrying their repair. So was omitting the unrepairable records,
which include unreadable ones and need an answer from every member.

## What stays open

Cause 2 remains whenever something else makes the search wait for 60 s, such as an offline member. Causes 2 and 3 remain, by reading, for a holder with unreadable records or an earlier release.
A separate timeout for each fetched run would remove cause 2, but holders that withhold their reports could then cost 60 s per run. It was not built for lack of time.

## Tests

`only_the_corrupt_records_of_a_holder_become_gaps_and_without_a_timeout` delivers 298 of 301 updates within 5 s. Without the fix its scenario has 75 then, and 150 after the timeout.
`known_issue_m36_intact_records_between_corrupt_ones_are_skipped_if_a_member_is_offline` delivers 150.

On real processes, in one run each, the node is now ready after 1 s with 298 of 301 updates (three corrupt records) or 300 (one), and after 7 s with 1,000 large updates at 8 MiB.

## Cost

One map entry per corrupt record that a peer has pulled in the last 60 s.
