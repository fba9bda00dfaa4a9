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
