# M37: A search for pruned history exceeds the size limit (open)

A tester of catch-up found it (model-labelled). Release 0.3.0 fills the disk too.

## How it showed

A node with a limit of 16 MiB returned after its peers had pruned what it missed. One of seven members was offline, so the search took 60 s, in which the sender
posted 20 updates of 64 KiB per second. The directory grew to 75 MiB, and to about 150 MiB when the gap was recorded.
On a disk of 48 MiB the node was `storage_failed` after 40 s, and again after restarts with lower limits. Without the offline member it stayed at 14 MiB.

## Cause

Found by reading. The bound of [M13](bug-M13-catch-up-exceeds-size-limit.md) only stops pushes of later messages. A searching node votes, so it pulls each new message at its first vote:
`try_start_pull` allows every slot that is not yet delivered elsewhere. None of them can be delivered or pruned before the gap. The doubling is probably their relocation when segments are pruned.

## Why it is open

It was found too late for a tested fix, and none was built. Refusing those pulls once `is_full_of_later_messages` holds would bound the disk, but the node would stop voting for
that sender. If the others need its vote, all of them would then wait for its search, which `searching_node_votes_for_the_sender_whose_history_it_lacks` forbids.
A fix has to keep the votes and release the payloads of the messages that are delivered elsewhere, and fetch them again after the gap. Peers may have pruned them by then.

## Test

`known_issue_m37_search_that_waits_for_an_offline_member_exceeds_the_size_limit`, which first checks the same load with all members online. The peak is 0.9 times the limit then, and 8.5 times with one offline.
