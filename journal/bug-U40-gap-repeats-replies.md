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

**A reused key.** The node found the earlier copy only as the first retained delivery with its key. A later reply with that key is now indexed by a digest without its link ids, unless
an earlier one has that digest. Otherwise it gets the former keys, which lookups still use, so stored logs keep working. The sender reads the message that it finds by the new key, and compares its links.

**Still open.**

| Case | Why |
|---|---|
| A client's retry after a disk loss cites another copy | No fix is possible: it has a new timestamp, like a reply to another update, and the node lacks what would relate the links. Ignoring the timestamp was built, and hid the reply of `later_request_with_another_link_is_a_record` |
| The node has pruned the earlier copy | It remembers 16 bytes of a digest with links. Replacing that loses retries, and with two halves of 8 bytes a hostile sender could find a collision. A second digest is a new log format. Not built |
| An earlier reply has the digest without link ids | A delivery has one secondary key, and this reply needs the one with links for its retries. A further key is a new log format. Not built |

**Tests.** In `skipped_links.rs`, `copy_of_a_reply_is_an_alias_if_the_cited_original_is_inside_a_gap` and `copy_of_a_reply_with_a_reused_key_is_an_alias_after_a_gap` fail without their fixes, and three tests check that other links give a record.
The tests `known_issue_u40_*` show the open cases. The fix for a reused key was not run on real processes.

**Cost.** Up to four lookups for each link, only for a message that has the key, payload and timestamp of a delivery with another digest, and one more for each reply with a used key. That was not measured.
Release 0.5.0 does not find a reply by the new key, so after a downgrade it can repeat its copy.
