# M67: a sender signed copies of a saved update without end

**Found by** fault schedule 1610230, in the simulator. **Fixed.** Release 0.5.0 passes that seed only by its timing: the test below fails there too.

**Symptom.** After a roster change and a restart, a sender signed one update again every 0.4 s. The members delivered every copy, but each had a pending replacement by then, and a later update could stay undelivered.

**Cause.** The restart dropped a chain that had been sent, and signed its second update again. The network still delivered the dropped chain. That made the copy a refused fork at the sender, which replaced it.
The members had echoed the copy before, so they delivered it too, which made the next copy a refused fork, and so on. The update was saved, but `replace_orphan` signed it again whenever the latest chain did not descend
from its *first* delivery, and no copy did. The flipped bit in the schedule and [M27](bug-M27-damaged-key-blocks-sender.md) play no part.

**Fix.** An orphan gets no copy if the next message continues the latest delivery, and descends from its update or an alias of it.

**Not chosen.** Any alias among the next message's ancestors would do for the order. But if that message continues a lower chain, the check for stranded messages may not cover it until the next update.
A larger step in the copy's incarnation would prevent the refusal, which also protects messages that were lost with a disk. Neither was built.

**Test.** `sender_stops_signing_copies_when_the_network_delivers_each_replaced_one` tries 28 timings. Without the fix, 18 delivered 8 to 37 messages with the update; with it, none delivers more than 3. This case was not reproduced on real processes.

**Cost.** No format changes. While clients keep publishing, each new chain can still be replaced in the same way. At 10 updates per second for 20 s, the 28 timings had 3 to 33 chains,
and the worst had 312 deliveries for 202 updates. Each update was delivered within 0.9 s, and the next one descended from all of them.
