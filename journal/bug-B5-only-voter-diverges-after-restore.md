# B5: The only voter diverges from its observers after a restore

A tester of the operator's tools found it in release 0.9.0 (model-labelled).

## How it showed

A roster had one voter and two observers. The voter was restored from a backup, or wiped, and then saved "Route 9 is closed". Both observers marked that update `late`, and kept serving "open" as complete, with `/readyz` 200. The voter never got back its own lost updates, which both observers held. The observers could not publish for about 60 s.

## Cause

Recovery and the fence ask only voters, so the voter completes both alone. Its new term can then be below one that it has lost, because each restart moves the term ahead of the clock by a random step. `apply_record` ignores a `late` record.

The limit on forgotten votes can be read to exclude this case. But the tools accept such a roster without a warning, and the manual says that a backup of any age works.

## Fix

If the roster has one voter, that voter sends its `Prepare` to the observers too. An observer promises nothing, and answers with its last deliveries of that sender. The rest is the existing fence: the voter pulls those messages, fences above their term and carries them.
They have its own signature, so a hostile observer can only delay it. The fence waits up to 2.5 s for the replies, and up to 10 s for what they name.

| Other option | Why not |
|---|---|
| Terms that follow the clock without a random step | A restored host's clock can be behind, and the voter would still lack its updates. |
| Refuse a roster with one voter | Released rosters must keep working. |

**A flaw of the first version,** found by rereading it. An observer that had been promoted in a roster which it lacked answered without a promise, and the sender counted it as a voter.
An observer now inverts the nonce, which a sender accepts only from an observer, and 0.9.0 never does. `answer_of_an_observer_is_no_promise_after_its_promotion` covers it.

**Cost.** While an observer is offline or runs 0.9.0, which does not answer, the only voter signs 2.5 s later after each start.

**What remains.** The fence adopts no more than an echo window of updates, and none that the observers have pruned. An observer that is offline during the fence is not heard. The voter's state then lacks those entries without naming itself.

**A regression, found by a model-labelled tester and still open.** If a lost update cites a lost update of an observer, the fence adopts it, and nothing fetches its link: witnesses name only the voter's own slots.
New updates then wait for 81 s, until `check_stall` abandons it, in two of two runs. Before, both updates were lost too, and the next was saved after 1 s. The fix stays, because the old divergence was a wrong answer without any link.

## Test

`only_voter_regains_its_updates_from_its_observers`, after a restart, a restore and a disk loss.
