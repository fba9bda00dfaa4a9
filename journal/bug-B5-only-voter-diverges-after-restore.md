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

## The regression of that fix, and the observers' updates

A model-labelled tester found that a lost update which cites a lost update of an observer stalled the voter for 81 s, and was then given up. The fence adopted it, and nothing brought back its link: an idle observer never checked its confirmed base again.
The voter also regained only what it could fetch in 10 s, about 1,000 updates on real processes, and otherwise none.

| Lost update | Now |
|---|---|
| An observer's | A new stream of frames shows the voter's restart. The observer then asks for its last delivery again, and carries as in [B4](bug-B4-restored-sender-trusts-its-base.md) if the voter lacks it |
| The voter's, which a witness serves | The 10 s restart with each arrival. The highest proposal is pinned, so a long fetch discards nothing |
| The voter's, which no witness serves | A gap, if the `prior` of a regained update names it. The fence adopts the later ones |
| A link that its observer does not carry | A gap after the stall timeout of 60 s, so the reply is kept |

A gap makes the state name its sender. The voter's own signature proves each such gap, so a hostile observer cannot invent one.

**Rejected: deciding what a witness reports,** and searching the observers as for pruned history. It would also cover offline senders. But a decided message passes no limit and no check of its links, so one hostile observer could keep the only voter recovering for good.

**A wrong guess.** The limit looked like the echo window of 1,024. That is 65,536 in a small roster, and the simulator regained 3,000 updates in the same 10 s.

**What remains.** A lost update that no regained one cites has no gap if its observer is offline or has pruned it, or if it is the voter's last and no witness has it. Only the observer's word shows it. An observer that returns carries its own. The fence adopts at most one echo window, and skips the rest.

## Current too early

A model-labelled tester of that fix found the voter `ready` while it fetched, with its old state as complete: 10 s with 8,000 lost updates, and 28 s with 20,000. Its own vote was the whole proof of being current.
An only voter with observers now starts no proof until its own history is known. That costs the 2.5 s after each start while an observer is offline, and up to 10 s if one names an update that it does not serve.

The same tester confirmed the limit of one echo window: of 4,702 updates of 60 kB, the oldest 243 became a gap. The fetch goes backwards from the last update and delivers only at its end, so lifting the limit needs a fetch in several passes. It was not attempted.

## After a key rotation

A model-labelled tester restored the voter after a rotation, before the new key had published. It served "open" as complete while both observers retained its "closed". A witness listed only the slots of the present key, and the fence ignored those of another.

A witness now lists the slots of the key that signed its last delivery. The voter's first fence pulls that message and records a gap up to its update, so its state names it.

**Rejected: regaining the updates.** A retired key's slots get no echoes, so the new key would have to carry them. Since none of its own updates cites them, it would also carry whatever a thief of the old key has forged.

**Cost.** An update that was first attempted before the gap was found gets `outcome_unknown`, since its key may be inside the gap. The test first published at the restart and failed on that.
By reading, a hostile observer that also holds the retired key can cause a false gap at each start, and that gap can mark a pending update of the retired key as saved. Precondition 3 excludes stolen keys.

**What remains.** If a replacement starts with a new key before the observers have its roster, they do not answer within the 2.5 s, and the loss is still silent, as if they were offline. The tester's case of that still fails on real processes. Asking them again later was not attempted.

## Tests

`only_voter.rs` in the regressions. Without the second fix, all of its tests of one key fail except `only_voter_regains_its_updates_from_its_observers`, which covers the first. `only_voter_is_not_current_before_it_has_regained_its_updates` covers the third, and `only_voter_records_a_gap_and_names_itself_for_a_lost_update_of_its_retired_key` the fourth. `known_issue_b5_*` shows what remains.
