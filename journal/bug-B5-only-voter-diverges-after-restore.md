# B5: The only voter diverges from its observers after a restore

**Status: open.** No fix was attempted. A tester of the operator's tools found it in release 0.9.0 (model-labelled).

## How it showed

A roster had one voter and two observers. The voter was restored from a backup, or wiped, and then saved "Route 9 is closed". Both observers marked that update `late`, and kept serving "open" as complete, with `/readyz` 200. The voter never got back its own lost updates, which both observers held. The observers could not publish for about 60 s.

## Cause

Recovery and the fence ask only voters, so the voter completes both alone. Its new term can then be below one that it has lost, because each restart moves the term ahead of the clock by a random step. `apply_record` ignores a `late` record.

The limit on forgotten votes can be read to exclude this case. But the tools accept such a roster without a warning, and the manual says that a backup of any age works.

## Test

`known_issue_b5_*` expects the same updates at all three nodes, none of them `late`. Its control is a restart without the restore.
