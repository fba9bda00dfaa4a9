# R21: Each roster version leaves another echo window on disk

A tester of the roster fixes found it (model-labelled). **It is open.**

## How it showed

A sender and one peer were cut off with 100 updates of 60 kB pending, and twelve roster changes followed. A minute after the backlog was delivered, the peer still held
1,200 undeliverable copies, and used 124 MiB with a limit of 32. By calculation, 600 hostile keys can leave 10 GiB per version.

## Cause

The fix of R8 gives each version its own window, and an echoed window is released only over 30 days. R8 blocked honest senders for good, so that fix stays.

## What is left to try

A node could drop a superseded message of an old version for which it has cast only an echo. Its echoes stay announced, though, so peers may pull the message again
without end, and a late decision needs a holder. This was reasoned, not built.

## Test

`known_issue_r21_echoed_messages_of_an_old_version_outlast_their_copies`.
