# M80: a gap skipped updates that a member retained in carriers

**Found by** fault schedule 1602 at 4a7a6b3e, and traced by a developer (model-labelled). Not shown on real processes.

**Symptom.** A new member recorded a gap over five updates. A reachable member retained four of them, and served them to its own clients.

**Cause.** The updates were in flight at a roster change, so they were delivered twice: in their own slots, and in carriers. The holder had been cut off, and got the carriers first. The others had pruned the
originals by then, so it closed those slots with a gap that no client sees. Its answers to searches and pulls then denied these slots. The new member could not deliver the carriers first,
because they follow a slot in the same gap.

**Fix.** `engine/holdings.rs` claims and serves an original if the node retains its slot or a carrier of it. It finds the carrier by counting back from the last one, as for the [names in a gap](bug-C3-gap-omits-carried-updates.md).
The requester is unchanged, so one of release 0.9.0 gains too.

| Other option | Why not |
|---|---|
| The requester ends its gap before the first carrier's original, and delivers the carriers first | It may not know that chain yet, and a sender's gaps must stay in order. Every gap would wait for a search of the later chains |
| The log's index of carried records | It omits the carriers that are repeats |

**Test.** `updates_that_a_member_retains_only_in_carriers_are_no_gap`.

**Cost.** A pull or search of a pruned original reads up to 32 chains of carriers, in memory.

**What remains.** By reading: if an update was carried twice, never delivered in its own slot, and only the second carrier is retained, the gap over the first carrier names it. No member can serve a carrier that it lacks.
A sender whose carriers are not consecutive has no such service either.
