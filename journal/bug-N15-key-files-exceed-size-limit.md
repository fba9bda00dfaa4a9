# N15: Key files exceed the size limit

A tester of the outbox fixes found it (model-labelled). **It is open.**

## How it showed

With a limit of 16 MiB on a disk of 18, a node published 26,000 small updates. A merge of key files filled the disk. A limit of 15 MiB pruned nothing, and the merge failed again.

## Cause

The fix of U7 keeps each own update's key for the age limit, in about 210 bytes. Key files displace deliveries only up to a quarter of the size limit, and a merge needs their
space again. U7 delivered updates twice, while a full disk is an explicit error, so that fix stays. A lower `max_age_hours` or more space helps.

## What is left to try

Keep no key for a request that had none, skip a merge that does not fit, and refuse new keys at the limit. None of these was attempted.

## Test

`known_issue_n15_key_files_exceed_the_size_limit`.
