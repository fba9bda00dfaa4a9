# N15: Key files exceed the size limit

A tester of the outbox fixes found it (model-labelled).

## How it showed

With a limit of 16 MiB on a disk of 18, a node published 26,000 small updates. A merge of key files filled the disk. A limit of 15 MiB pruned nothing, and the merge failed again.

## Cause

The fix of U7 keeps each own update's key for the age limit, in about 210 bytes. Key files displaced deliveries only up to a quarter of the size limit, and a merge needed their
space again.

## Fix

Keys may take 3/8 of the limit, and no merge writes more than 1/8. The engine refuses a new update with 429 `keys_full` once the saved and pending ones fill that share. Retries still get their answer.
The store drops the keys of messages that no client of this process published while it is full, so neither a catch-up nor a stolen key can exceed the limit.

| Rejected | Why |
|---|---|
| Expire the oldest keys early | A retry would silently be a second update. An explicit error is better. |
| Keep no key for a request without one | Its outbox id leads to it through that key, and the CLI sends a key anyway. |

## Tests

On two real processes with 16 MiB on a disk of 18, release 0.3.0 failed after 30,419 of 40,000 updates. With the fix it saved 29,952, refused the rest, used at most 13.9 MiB and answered a retry.

`key_files_stay_within_the_size_limit`, `keys_that_no_client_caused_stay_within_the_size_limit` and `node_without_room_for_a_key_refuses_new_updates_and_answers_retries`.

## Cost

Availability: a node publishes at most about 1,800 updates per MiB of `max_size_mib` within the age limit. It then refuses new ones until keys expire or its operator changes a limit, also if a stolen key
has used up the share. Its keys can displace half of its history instead of a quarter. Files that release 0.3.0 wrote beyond the share stay until they expire.
