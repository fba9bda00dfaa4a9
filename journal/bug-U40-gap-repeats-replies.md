# U40 (partly fixed): a node with a gap delivers replies twice

**Found by** a tester of history and retention (model-labelled), on real processes. Release 0.3.0 has it too, and it still showed at 55ebb03.

**Symptom.** A sender's 30 pending updates, 29 of which cited the first, were signed again at a roster change. A node returned after its peers had pruned the first 21 originals.
It delivered all copies, then a gap, and then 8 originals as records.

**Cause.** Two copies of a reply cite different copies of an update. The node compared their digests after resolving each link to its first delivered copy.
It had never seen the cited original, so it could not relate the two ids.

**Fix.** If the digests differ, `history/copies.rs` still takes a message for a copy of the first delivery with its key if all of this holds:

- The payload, content type and number of links are equal, and the incarnations differ.
- The timestamps differ only by what the choice of routes can change.
- Each pair of links resolves to one id, or names two incarnations of one sender and a slot that the node does not retain.

The timestamp shows that both stem from one request. An honest sender accepts a key with other links only after it has lost the first message, or the key has expired.
The existing tolerance of 1 s is too wide for that argument, because a node can be wiped and restarted within it. The bound here is one microsecond for each possible member, 5 ms.
A route changes a timestamp by about a sixteenth of the member count, so that also covers repeated signing under rosters of different sizes.
A clock that steps back to within 5 ms of the first request would defeat it, together with a disk loss, a reused key and a gap.

| Rejected, on paper | Why |
|---|---|
| Ignore every link that the node cannot look up | It hides a reply to another update that was published with the same key after a disk loss. |
| Compare each link's distance from its reply | Both requests can cite their direct predecessor. |
| Compute the skipped id from the cited copy | It hashes a `prev` and a timestamp that the node has never seen. |
| Index the deliveries by a digest without links | A delivery has one secondary key, and stored logs and the publisher use the present one. |

**Still open.** The node finds the earlier copy only as the first retained delivery with its key. It repeats the reply if an earlier update has that key, or if it has pruned the earlier copy,
because both are found by a digest with links. It also repeats a client's retry after a disk loss that cites another copy: that has a new timestamp, like a reply to another update.

**Tests.** In `skipped_links.rs`, `copy_of_a_reply_is_an_alias_if_the_cited_original_is_inside_a_gap` fails without the fix, and two tests check that other links give a record.
`known_issue_u40_copy_of_a_reply_with_a_reused_key_is_a_record_after_a_gap` shows the rest.

**Cost.** Up to four lookups for each link, only for a message that has the key, payload and timestamp of a delivery with another digest. That was not measured.
