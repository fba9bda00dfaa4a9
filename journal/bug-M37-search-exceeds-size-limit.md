# M37: A search for pruned history exceeds the size limit

**Fixed:** an offline member is awaited for 2.5 s; see [gap-deadline](gap-deadline.md). The test is `search_with_an_offline_member_stays_near_the_size_limit`. A slow holder can still prolong a search, in which the node keeps every payload that it votes for. The rest of this entry describes release 0.6.0.

A tester of catch-up found it (model-labelled). Release 0.3.0 fills the disk too.

## How it showed

A node with a limit of 16 MiB returned after its peers had pruned what it missed. One of seven members was offline, so the search took 60 s, in which the sender
posted 20 updates of 64 KiB per second. The directory grew to 75 MiB, and to about 150 MiB when the gap was recorded.
On a disk of 48 MiB the node was `storage_failed` after 40 s, and again after restarts with lower limits. Without the offline member it stayed at 14 MiB.

## Cause

The bound of [M13](bug-M13-catch-up-exceeds-size-limit.md) only stops pushes of later messages. A searching node votes, so it stores each new message.
None of them can be delivered or pruned before the gap.

## The failed attempt

In 4c03e1c the node still stored each message and voted. Once its backlog exceeded 3/8 of the limit, it released the payloads of the newest decided messages, to pull them again after the search.
The original case then levelled off at 21 MiB. The entry noted that a message could be lost if all honest voters search and its sender loses its disk, and took that for remote.
A tester showed it with four nodes and three short updates ([M55](bug-M55-released-payloads-are-lost.md)), so the release was undone. A full disk is an explicit error, and loses nothing.

## Other options

- Refusing the new messages bounds the disk. If the others need this node's vote, all of them then wait for its search, which `searching_node_votes_for_the_sender_whose_history_it_lacks` forbids.
- Releasing a payload only once enough other members have *delivered* it, and so retain it, needs a count of such reports per message. It was not built for lack of time.

## What was fixed

A chain without room had stopped pulling new messages, so a lost push ended the node's votes in it. Such a chain now pulls the slots beyond the last delivery elsewhere, and that
last slot if its id is unknown. In `searching_node_with_a_full_backlog_keeps_voting`, the others need every vote, a second sender cites the first, and every tenth push is lost.

## Test

`known_issue_m37_search_that_waits_for_an_offline_member_exceeds_the_size_limit`, which first checks the same load with all members online.
