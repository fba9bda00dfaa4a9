# R30: a chain of copies omits a saved update

**Found by** the simulator's fault schedule 1102199 at a069a57, and traced by a developer (model-labelled). **Fixed.**

**Symptom.** A node that caught up delivered an honest sender's update after two newer ones, marked `late`. The fault was in the signed `prev` fields.

After a power loss of all nodes, the network delivered the sender's originals and copies alternately. Each delivery made its pending chain a refused fork, so it signed seven chains in 2 s under one roster version.

| Cause | Fix | Test, seen to fail without the fix |
|---|---|---|
| The sender copied an earlier saved update, whose chain was a tip, and dropped a later one, which was in its latest chain. Every further chain then lacked that update | After its first copy, a sender copies every later update | `chain_of_copies_omits_no_saved_update_between_two_others` |
| The index has one alias of an update for each roster version. The comparison of [R25](bug-R25-roster-changes-reorder-saved-updates.md) missed the others, and chose a `prev` before the dropped update | If the indexed alias is no ancestor, the sender searches the ancestors in that version | `new_update_follows_the_last_saved_one_after_several_copies_in_one_roster_version` |

With the fixes applied to a069a57, the seed has no violation. The bug was not run on real processes.

**Not changed.** Opening each chain of copies a whole random step higher would end the repeated signing sooner. It would also make a chain that is lost with a disk look later than its replacement.

**Cost.** More aliases in this situation. The search takes two lookups on the engine thread for each of up to 16,384 slots of a chain, and runs only if one roster version has several chains
of the sender and an alias of the compared update. It was not measured. No format changes.
