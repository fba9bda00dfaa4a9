# R21: Each roster version leaves another echo window on disk

A tester of the roster fixes found it (model-labelled).

## How it showed

A sender and one peer were cut off with 100 updates of 60 kB pending, and twelve roster changes followed. A minute after the backlog was delivered, the peer still held
1,200 undeliverable copies, and used 124 MiB with a limit of 32. By calculation, 600 hostile keys can leave 10 GiB per version.

## Cause

The fix of R8 gives each version its own window, and an echoed window is released only over 30 days. R8 blocked honest senders for good, so that fix stays.

## Fix

Once a sender has signed under a later version, a node discards its older messages for which it has cast no more than an echo, 30 s after the last one arrived. Echoes count no longer in an old slot, so such a
message is decided only if members were ready for it before the change. They keep it, and a node that has discarded it pulls it again.

The fear was that announced echoes would make peers pull the message without end. The node therefore withdraws them from its merged frames, and forgets that others had voted for those slots.
Requiring a delivery of the later version was not enough, since a hostile key can fill each window without one. Discarding the last version's window too was not needed for the bound, and
would take from a sender with a damaged disk the copies that it pulls from peers.

The first version looked only at the node's own votes. A recovering node then discarded the ready votes of others, which they do not repeat
(`recovering_node_keeps_an_old_message_that_an_honest_member_is_ready_for`).

## Tests

`echoed_messages_of_an_old_version_are_released_after_their_copies` and `old_version_keeps_its_ready_messages_and_all_of_a_sender_without_a_later_one`.

The original case ran once on five real processes. A minute after the backlog was delivered, the peer held 700 undeliverable copies with release 0.3.0, and none with the fix.

## Cost

A message that is decided more than 30 s after the change may need a pull. Messages with this node's ready vote still leave over 30 days.
