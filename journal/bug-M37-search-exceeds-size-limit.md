# M37: A search for pruned history exceeded the size limit

A tester of catch-up found it (model-labelled). Release 0.3.0 fills the disk too.

## How it showed

A node with a limit of 16 MiB returned after its peers had pruned what it missed. One of seven members was offline, so the search took 60 s, in which the sender
posted 20 updates of 64 KiB per second. The directory grew to 75 MiB, and to about 150 MiB when the gap was recorded.
On a disk of 48 MiB the node was `storage_failed` after 40 s, and again after restarts with lower limits. Without the offline member it stayed at 14 MiB.

## Cause

The bound of [M13](bug-M13-catch-up-exceeds-size-limit.md) only stops pushes of later messages. A searching node votes, so it stores each new message.
None of them can be delivered or pruned before the gap.

## Fix

The node still stores each message and votes. Once the backlog exceeds 3/8 of the limit, it releases the payloads of the newest decided messages of the senders that wait for the search,
and pulls them again when they have room. It keeps its own messages, the next ones to deliver, and any for which it has cast only an echo, since the log releases the echo with the payload.

A chain without room had also stopped pulling new messages, so a lost push ended the node's votes in it. Such a chain now pulls the slots beyond the last delivery elsewhere, and that
last slot if its id is unknown.

Refusing the new messages was rejected: if the others need this node's vote, all of them would wait for its search.

## Tests

Both failed without the fix.

- `search_that_waits_for_an_offline_member_keeps_the_size_limit`: the peak was 8.5 times the limit.
- `searching_node_with_a_full_backlog_keeps_voting_and_fetches_the_released_payloads_again`: the others need every vote, a second sender cites the first, and every tenth push is lost.

The original case on real processes, in one run, now levels off at 21 MiB and ends `ready` with 13 MiB. That is still 1.3 times the limit, probably because the log keeps its limit only
while undelivered messages take under a third of it.

## Cost

Released payloads are transferred twice. If every member prunes one before the search ends, it becomes a gap, as for a node that was offline.
A decided message keeps its sender's copy and those of the voters that are not searching. It could be lost only if all honest voters search with a full backlog and its sender loses its disk.
