# U6: one update blocked all later ones

**Found by** a tester of the storage layer (model-labelled), on real processes.

| Symptom | Cause | Fix |
|---|---|---|
| A reply to a lost update stayed pending, with everything behind it | The publisher checked `prev` but no links, and dropped an unreadable message without a trace | The reply fails with its cause. `Record::Unsaved` holds each update's key hash and failure in block metadata, so both survive the loss of the message |
| One SIGKILL while signing again did the same | Originals were discarded between the copies, and a large batch takes several syncs | All copies are written first, each followed by a record of its earlier id. The originals are then retired in reverse order, so any prefix is consistent |
| A retry of a damaged update blocked the queue | An unreadable original gave `Recovering`, which is temporary | The retry is compared with the saved key's digest, without the message. A delivery of an older log format gives a final error |
| An update vanished during read errors, and was sent after newer ones | Giving it up was not recorded | It fails durably |

A lost link used to be dropped from the copy. That changes the update, and shows a reply without the closure that it answers, so the update now fails instead.

**Tests.** `signing_again_continues_after_an_interruption_at_any_sync`, `reply_to_a_lost_update_blocks_no_later_one` and `reply_to_a_stranded_message_fails_durably_and_blocks_no_later_update`.

**Cost.** Log format 3. A failed update keeps its content on disk until a client deletes it. Votes that peers cast before the failure can still deliver it; it is then saved.

**The tester's script for the SIGKILL is outdated.** It makes the node sign again by restoring a backup after another data directory has published, and expects an empty outbox. Such updates now [fail](outdated-updates.md) by design:
with release 0.5.0 all 1,901 failed, their ids resolved, and the later update was delivered. With a roster change in place of the restore, and a SIGKILL after 85 MiB of copies, that release delivered all updates once and in order.
[U56](bug-U56-crash-between-copies-skips-saved-updates.md) is another defect of such a crash.
