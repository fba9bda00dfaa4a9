# M22: a member with fragments of pruned history delays a gap by a minute

**Found by** the simulator's fault schedules 902044, 902729 and 820487 at 720d581, and traced by a developer (model-labelled). **Fixed.**

## Symptom

Two nodes returned from the same partition. All members were honest and online, but the messages after a pruned range arrived 55 s late.

## Cause

Each of the two had stored some of the pruned messages. An answer to a search has at most 8 runs per range, and the responder merges the rest, so that it omits nothing.
It thereby claims the holes between them. The searching node pulled those slots, got a refusal, asked again and got the same answer, until the claim timed out after 60 s.

## Fix

After an answer with 8 or more runs, the next request to that member divides the range at the end of each run that the node lacks. The parts still cover the whole range, so any
answer, also a delayed one, omits nothing. The node keeps up to 64 runs per answer and range, and merges further ones into the last instead of dropping them.
The wire format is unchanged, and members of release 0.3.0 answer such requests.

Rejected, without building them:
- Taking a refusal for an answer. A holder also refuses a message that is damaged or that is requested under another id, and a wrong gap loses data.
- More runs per answer. A requester of 0.3.0 drops the runs beyond 8, and would record a gap over them.

## Tests

`member_with_the_same_fragments_of_pruned_history_does_not_delay_a_gap` fails without the division. `runs_beyond_the_stored_count_stay_claimed` covers the merge.
With the fix, the slowest deliveries of the three seeds use 1.5, 1.6 and 2.5 s of the limit. It was not run on real processes.

## Cost and limits

One more request per 60 holes or so. A request holds 64 ranges. While it names 64 unfinished chains it has no room for a division, and the timeout applies as before.
