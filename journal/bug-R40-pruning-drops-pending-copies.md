# R40: pruning makes a sender drop the pending copies of saved updates

**Found by** a tester of the core (model-labelled), on real processes. **It is partly open.** Release 0.5.0 has the same code.

**Symptom.** Two senders with `max_size_mib = 16` saved 44 alternating replies, and a roster change revoked the other holders. While the copies spread, 14 MB of other updates made the senders prune the originals.
One sender then dropped six saved updates, without a gap, a `failed` state or an error. The other's updates waited for them.

**Cause.** `replace_orphan` signed no copy of a saved update whose first delivery was pruned, although it had the content from the pending copy. Each step of a stranded conversation signs the outbox again, as does a roster change.

**Fix.** `can_copy_saved` also permits the copy if the saved key shows that the pending message stems from the same request, and no later incarnation has pruned messages. After a restore, those could include a copy and newer updates.

A first attempt omitted the comparison with the saved key. It signed a client's retry again after its pruned original, and other nodes delivered that as a second record.

**Open.** A reply needs the id of the cited message's copy. If its sender prunes that copy before it has signed the reply again, `find_later_alias` finds nothing, and the conversation stops.
By reading, the reply is then dropped with an error after 10 minutes if a later update is pending, as in R19. The copy must be pruned between its delivery and the next step, which takes 13 to 26 s after a restart or a roster change.
Release 0.5.0 takes 13 s for every step, and stopped after 3 of 44 replies in the tester's case for the remaining 320 s. The fix of R37 therefore did not cause this, and stays.
`known_issue_r40_stranded_reply_cannot_cite_a_pruned_copy` shows it. A fix needs a durable record of the aliases that pending messages cite, and was not tried.

**Tests.** `pending_copies_spread_after_their_originals_are_pruned` and the two tests `pending_copies_of_pruned_originals_survive_*` had 5 of 44 replies before.
`retry_is_no_record_if_the_roster_changes_after_its_lost_original_is_pruned` fails with the first attempt. On 30 real processes, the tester's case delivers all 44.

**Cost.** One lookup of a saved key for each such copy.
