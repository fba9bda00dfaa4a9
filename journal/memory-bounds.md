# Memory that peers can cause

A model-labelled review of the engine and the transport, for 600 Byzantine members of 3,000. All sizes are calculated from
the limits, not measured.

| State | Before | Now |
|---|---|---|
| Reassembly buffers | 230 MB | 48 MiB; the slowest-filling sessions are evicted |
| Received messages that wait for the disk | 128 batches, about 1 GB in a fast catch-up | 48 MiB |
| Entries of admitted messages | 131,072 of up to 4 KB | 48 MiB, then 1.5 s of quota per sender: about 90 MB |
| Versions of one name, with linear lookups | about 48,000 | 3 unsigned per voter, and 16 signed that no voter stated |
| Echo-only messages in abandoned slots | in the log forever | discarded after 30 s |
| Incarnations per sender | 525,000 a year, scanned per probe and delivery | under 2,000 in the first year, summarized |

Unchanged: evictable entries 48 MiB, closed entries 32,768, vote cells 34 MB, unbound groups about 25 MB, claimed pulls 256
per peer (about 50 MB), a round's claims about 30 MB, 64 outstanding queries. Stall checks and query queues hold a few bytes
per recent entry. With the store's cache these add up to about 450 MB before the transport's send buffers, so 512 MB is not
proved for all attacks at once.

Evicting the oldest partial packet was rejected: one small fragment reserves 96 KiB, so 500 datagrams would flush every honest
packet. To win by fill rate, an attacker must really send the bytes.

Discarding an echo is safe because the node can never echo in that slot again. A roster may list a retired key again, so the
echo rule also checks the rosters in between. A node that has voted ready pulls the payload, since echoers no longer keep it.

## Abandoned ready votes

A sender gets about half of the members to echo a chain, completes the echo threshold at a few victims with Byzantine echoes, and
supersedes the incarnation. The victims' entries stayed until the table's 262,144 were full.
`sender_leaves_a_bounded_number_of_ready_votes_and_no_entry` runs this attack: of 128 messages, 64 now leave a vote and none an entry.

| Option | Verdict |
|---|---|
| Drop the vote when the sample shows few readies | Rejected. Others have counted it, and the totality bound allows only 2% of the members to forget |
| Echo a superseded slot if it is popular, so that it completes | Rejected. Discarding an echo is safe only because no echo can follow |
| Postpone the echo of a fork while older slots are popular | Rejected. It depends on timing, and can split the echoes of an honest sender |
| No ready by echo once a key has one abandoned vote | Rejected. A few lost races would silence an honest sender |
| The same from 64 votes, and unload the entries | Chosen. Feedback is untouched, so consistency and totality are too |

The count is finite but not small. By echoes, 600 keys can leave 320 messages each at one node: 192,000 records of about 200 bytes in the engine
and the store, and their payloads in the log. A ready by feedback needs about 75 of the sample's 410 honest members to be ready, so an adversary that
knows the sample can multiply that by about six. These figures are calculated.

An entry that a new vote loads again is evictable; otherwise claims would refill the table. Entries with a commit vote or `feedback_threshold` readies
stay loaded, up to 4,096 abandoned versions, because their announcements load the others.

## Undelivered bytes

The sum of all windows is 6 GB at 3,000 default quotas, whatever the retention limit. Scaling every window by the free fraction was rejected: senders
that fill their windows one after another drive it to zero for the rest. Above the limit, each sender now gets its quota's share of it, so the total is
at most twice the limit. The minimum of 64 MiB is several seconds of the default budget. A simulated test of this limit stopped failing without it once
senders kept their backlogs on their own disks, so a unit test replaced it.
