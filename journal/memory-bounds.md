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

## Open

A ready vote cannot be dropped: Byzantine votes can complete the feedback at any later time, and totality then needs it. A
sender that gets about half of the members to echo, completes the echo threshold at a few victims, and then supersedes the
incarnation, leaves entries there until the table's 262,144 are full. Only the incarnation rate and the window limit this. Two
options: move such entries to an index on disk, or postpone ready-by-echo (never feedback) for a sender that already has
abandoned entries at this node, which changes the broadcast rules.
