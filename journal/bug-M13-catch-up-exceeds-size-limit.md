# M13: A catch-up filled the disk

A tester of the operator tools found it (model-labelled).

## How it showed

A node with a limit of 64 MiB filled a disk of 128 MiB while it fetched 150 MiB of large messages, also from an empty directory.

## Cause

The lookahead counted messages and assumed 4 KiB each. Undelivered messages are exempt from retention.

## Fix

`broadcast/backlog_size.rs` counts bytes. Above a quarter of the limit, only chains below an equal share of an eighth fetch more, since the others may wait for them.
Pruned history, which only its last message can confirm, is then fetched as headers first. Pushes stop once later messages take an eighth.

## Test

`backlog_of_five_size_limits_is_fetched_on_a_disk_of_two`.

## Cost

With a small limit, a catch-up waits for a confirmation after each quarter of it, and pruned history beyond that is transferred twice.
With 1 MiB that made the schedule of seed 807416 5.5 s late, so a limit under 8 MiB counts as 8 MiB, and a catch-up can exceed it.
