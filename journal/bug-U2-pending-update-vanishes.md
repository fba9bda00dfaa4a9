# U2: a pending update vanished, or a failed one was sent later

**Found by** a tester of the storage layer (model-labelled).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| On a full disk, an unwritten update read `pending` | Lookups ignored the durable batch | They wait for it. After a storage failure the list omits the update, and a lookup gets 503 | `update_that_is_not_on_disk_is_not_reported_as_pending` |
| One lost sector destroyed both copies | A delay of 2 s was taken for distance, but a quiet log writes both in one block | The flusher pads to the next sector if the current one holds the other copy, also in a relocation | `copies_of_a_pending_message_share_no_sector` |
| One lost sector in the last sync discarded the update | The block looked torn | A second sync follows a block that changes an unsaved update, before the batch counts as durable. The update then fails with `damaged` | `lost_sector_in_the_last_sync_does_not_discard_an_unsaved_update` |
| A queued update that was `failed` after a read error was sent behind newer ones | The failure was only in memory | The file is renamed to `*.damaged` first | `queued_update_that_was_once_unreadable_stays_failed_and_keeps_its_payload` |
| Read errors for 5 s removed a signed update | The engine had no failed state | The log records the failure, and the API lists, reads and deletes it | `failed_message_is_not_confirmed_as_pending` |

The same mistake was in the signer: it signed later updates before the failure of an earlier one was on disk. It now stops at each failure.

**Rejected.** Keeping a last block whose metadata is intact needs no second sync. But a torn relocation would then move a message from its intact
copy to a damaged one, so a plain power loss could lose it.

**Cost.** One more sync when an own update is written to a segment, which is about once per 32 KiB of log or for every larger update. Up to 4 KiB
of padding per pair of copies. The latency was not measured.
