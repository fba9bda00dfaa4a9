# U26 (open): an older lost message fails newer pending updates

**Found by** fault schedule 1104911 at a069a57, and traced by a developer (model-labelled). A tester later showed it on real processes (model-labelled).

**Symptom.** A sender lost its disk, accepted eight updates, and lost power. After the restart a peer showed it a message from before the disk loss, and it failed all eight with `outcome_unknown`.
No update is lost silently: each is listed as `failed` unless it is delivered after all, and a retry with its key is delivered once.

**Cause.** An own message that the log has not signed marks the pending updates of earlier processes as [outdated](outdated-updates.md).

**Not fixed.** The log and the peers are the same as after the restore of a backup whose member has since published from an empty disk. There the message is the newer one, and sending the updates
would reorder them ([U9](bug-U9-restore-revives-pending-update.md)). Neither message descends from the other. The incarnations do not tell, since the later one has the lower number half of the time,
and the timestamps rely on the clocks of two hosts. This entry first preferred the explicit failure to a wrong order, but a failure does not prevent one: an update that was already sent
can still be delivered, after later ones ([U61](bug-U61-failed-update-is-saved-out-of-order.md)). The error's text claimed that newer messages were delivered, and now says what the node knows.

**Test.** `known_issue_u26_older_lost_message_fails_a_pending_update_after_a_restart`.
