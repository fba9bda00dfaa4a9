# O6: the earlier of two hosts with one key never reported `fenced`

**Found by** a tester of 0.9.0 (model-labelled), on real processes.

**Symptom.** The earlier host reported only `no_quorum` and answered 202. After the peers had restarted, they dialed its roster address, and it displaced the later host.

**Cause.** A peer sends only on its newest session, so the proof of the later term never reached the earlier process.

**Fix.**

1. The transport tells the engine, at most once per second, when packets arrive on a replaced session from another address.
2. The engine answers with the term that it has promised to that key, and the transport sends this packet on every session.
3. A signing process that gets a higher term from more sample members than lie or are outside a quorum is `fenced`, and sends nothing more.
4. A peer moves to an older session if that carries packets while the newest has had none for 2 s. The fenced host still answers handshakes at the roster address.

| Other option | Why not |
|---|---|
| Send a signed proof | A completed fence leaves none until its process publishes. A bare `Prepare` would make the earlier host fence again. |
| Silence every fenced process | The holder of a stolen signing key could cut an honest node off with one message. |
| Trust `feedback_threshold` members | Liars and the voters outside the fence's quorum can have a higher promise to a dead process. |

**Test.** `earlier_of_two_hosts_with_one_key_is_fenced_and_does_not_displace_the_later_one`.

The first version required `commit_threshold` members. A tester (model-labelled) showed that 4 or 5 voters then needed every peer: with one down, the earlier host was not fenced, and after the peers' restarts neither host published.
`earlier_of_two_hosts_with_one_key_is_fenced_while_a_voter_is_down` covers that.

**Cost.** Two packet kinds, which 0.9.0 skips; it works once that share of the voters and the earlier host have upgraded. The fenced host receives no updates until its restart.
