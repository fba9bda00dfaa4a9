# N14: `storage verify` passed a backup without its key files

A tester of the outbox fixes found it (model-labelled). No release had it.

A backup lacked every `*.keys` file, and the check found no problem. After its restore, a retry was a new update. The replay dropped such files with only a log line,
which the command does not print. It now returns them, and each is a problem. That costs nothing.

The test is `verify_reports_a_missing_key_file_but_no_merged_or_expired_one`.
