# N24 (open): roster changes during a backlog overfill the key share

**Found by** a tester of idempotency keys and retention (model-labelled), on real processes. Release 0.3.0 exceeds the size limit too, but keeps publishing.

**Symptom.** A sender with 8 MiB had 2,976 pending updates during 25 roster changes. Its key files then held 10.2 MiB, and every new update got 429 `keys_full`, which lasts until they expire.

**Cause.** Each roster change signs the whole backlog again, and `replace_orphans` saves a key for each earlier id. No limit applies to those.

**Possible fix**, not tried. Keep one entry per update and derive its earlier ids' replacements, or sign again only what was sent.

**Test.** `known_issue_n24_earlier_ids_of_pending_updates_overfill_the_key_share` shows the refusal after 300 updates and 10 changes. It does not measure the files.
