# K39: With the default `uplink_mbit`, a sender on 1 Mbit/s sent 2.7 times the bytes

**Found by** a tester of slow links (model-labelled), on real processes.

**How it showed.** One of seven nodes published 60 kB every 10 s among small updates, and saved its median update after 1.7 to 2.2 s. With `uplink_mbit = 0.95` that took 0.1 s.

**Causes.**

- The node had [measured its uplink](uplink-rate.md), but the relay kept its own copy of the limits from the start. It pushed each update whole to every member, as 200 Mbit/s allows, and never saw its uplink as full.
- The retry timer of an own message ran while that was still on the uplink, so nearly every large update was sent twice. That happened with the correct setting too.

**Fix.** The relay takes the present limits at each maintenance. A retry's timer starts after the transmission time of the message's packets.

**Result.** Three runs each, of 40 s: the median fell from 1.66 to 1.80 s to 0.11 to 0.13 s, and the bytes from 3.6 to 1.5 MB.

**What remains.** A large update that precedes the first measurement is still pushed to all, and took 1.3 to 4 s. The limit of 1,000 packets/s is in [X2](bug-X2-policer-exhausts-retransmit-credit.md#cost): 3.9 to 4.5 s in virtual time, and not run again on real processes.

**Test.** `sender_with_the_default_uplink_setting_offers_each_map_once`.
