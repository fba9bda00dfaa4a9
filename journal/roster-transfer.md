# Roster format and transfer

**Problem.** A roster of 3,000 members is about 330 KB, more than three packets. A fifth of the peers may advertise versions
that do not exist, answer first, and then withhold or corrupt data.

**Options.** Only the last was built; the others were rejected by analysis.

| Option | Consequence |
|---|---|
| Sign the whole file, fetch byte ranges | One bad range is detected only at the end and cannot be attributed, so all ranges must come from one peer. Each liar wastes a whole download. |
| Sign hashes of byte ranges | Ranges verify separately. But a server must cache encodings, or encode the whole roster for a peer that alternates between versions, and one longer address shifts every later range. |
| Sign hashes of chunks of 64 members | A chunk (7 KB) is encoded on demand from the shared members. A change to one member transfers a 2 KB manifest and one chunk. |

Selecting a few advertisers to ask was rejected too: liars can advertise far more often than honest nodes. Every advertiser is
asked for the manifest, with a backoff per peer. Chunk sources are ranked by timeouts, then by success, then at random.

The header names the previous authority when it changes. Without that field, a peer serving an old version could strip the
previous authority's signatures. The hash chain would still match, and the victim would later serve a copy that nodes fetching
forwards must refuse.

**Result**, in virtual time with a 100 ms round trip. An honest peer transfers one small version in two round trips. With 20%
faulty peers that always advertise first, ten honest advertisements per second, 10% of the responses lost and every member
changed (20 seeds each):

| Members | Time | Received |
|---|---|---|
| 20 | 0.2 to 1.0 s | 3 to 17 KB |
| 3,000 | 2.1 to 3.0 s | 3.5 MB, mostly repeated manifests from faulty peers |

**A test was wrong.** Its faulty peers always advertised a false newer version, so they were never asked for an older one, and
the assertion that the attack took place failed. They now advertise the true version in that case. Limits and seeds did not change.

A model-labelled review found that this replacement was not as strict: no case was left in which false newer versions compete
with the fetch of an older one. The test now runs both advertisement patterns for every seed, with the same limit.

## Ranges and differences

**Problem.** A node needed two round trips per missing version ([M65](bug-M65-catch-up-per-roster-version.md)), and the log stored each version whole ([M11](bug-M11-resource-bounds.md)).

| Option | Consequence |
|---|---|
| A window of manifest and chunk requests | Rejected by analysis. Only an adjacent held version authenticates a manifest, so each peer needs a buffer of unverified ones |
| Records and ranges of whole changed chunks | The plan. By calculation 9 KB per version at 3,000 members, so a range of 64 KiB holds 7, and one peer serves 110 in 4 s |
| The changed members, without the chunk hashes | Built. 354 bytes against 329,494 for a whole roster. The receiver recomputes the hashes, and the signatures then cover the result. One type serves the log and the wire |

In the log, the base is the preceding record, so the writer needs no index, and records of older formats are simply whole bases. The store treats them as opaque.
The earlier objection that one damaged record takes all later ones had no weight: a node does not start if both copies of any roster record are damaged.
Records that older releases wrote stay whole. In memory, a version has 47 chunk pointers instead of 3,000 member pointers.

Ranges only accelerate the existing fetch. They have no timer and no retry, and never start another branch, so the fork rules are unchanged. A range goes to the sources of the last
version and to one random advertiser. Without that one, a hostile member that answers first and serves one version per range would set the rate. Asking every advertiser would cost 6 MB per range at full size.

**Result**, in virtual time with a 100 ms round trip, in either direction:

| Missing versions | Before, at two round trips each | Now |
|---|---|---|
| 60 | 12 s | 0.4 s |
| 200 | 40 s | 0.9 s |
| 200, with 4 of 20 peers faulty and 10% loss (20 runs) | | 0.9 to 2.0 s |

**A test was wrong.** The expected failure for the log's size measured from before the first sync, so it counted version 1 and would have failed after any fix.

## Exact rules

The [manual](../docs/roster.md#growth) has the summary.

A new member accepts history only from so many delivery reports that one is honest. `sign` and `apply` therefore refuse a version whose
continuing members, less the tolerated faults of the new roster, [cannot supply those reports](../docs/bounds.md), and name a step that works.

The thresholds are rounded, so a slightly smaller step, such as from 194 to 287, can be refused.

Start the members of each step before the next, and revoke members that are lost for good first. `apply` checks this: while its node sees no quorum of
ready members, it counts only those and the members of version 1 as continuing. **That check is advisory.** Nodes adopt every validly signed
version that a peer holds, because they cannot tell whether another node has applied it. A refused version therefore takes effect if a member that they
already list starts with it as its `roster_file`. Its new members may then stay `recovering` until enough older ones run. Hand out a version only after `apply` has accepted it.

Nodes fetch a version's header and signatures first, and then only the changed chunks. The echo window of a hub grows to four times `burst_messages`, as far as the hubs' common memory allows: in any fifth of the members, they share 165,000 additional messages. Among 3,000 members, each of 30 hubs gets 6,500.
