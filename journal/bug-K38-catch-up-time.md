# K38: a catch-up of 200,000 records took 11 s, and 234 s from one archive

**Found by** the [final check](final-check.md#the-time-limits-on-20-nodes) of release 0.9.0. A tester (model-labelled) found the second case, on real processes.
All runs here had four cores of a machine with a load average of 30 to 60, so equal builds differ by up to 60% in wall time.

## From one archive

Five voters; one retains 2 GiB and the others 32 MiB. A node returns behind 200,000 tiny updates of one sender, which continues at 1,000/s. Only the last pruned message confirms the others, so the node holds all of them in one chain,
before those that the others retain. Three costs grew with the square of that length. Each row includes those above it, and is one run under the profiler.

| Change | Cause | Share of the engine before | Result |
|---|---|---|---|
| None | | | 88,000 in memory after 31 s; the tester's run ended after 234 s |
| An update of tally distances ends at the first unchanged one | Each insertion recomputed all later distances, twice | 73% | 217,000 in memory after 31 s; not ready after 60 s |
| `SplitDeque` | Each insertion shifted the shorter side of the chain | 69% | 210,000 in memory after 16 s; ready after 56 s |
| A finished lookup evaluates only the first 1,024 versions of a backlog | Every 64 headers that were read again evaluated the whole chain | 40% | Ready after 31 s |

Alternately and without the profiler, the new build was ready after 37, 33 and 35 s. The old one was stopped unready after 45 s each time; at 31 s it had fetched about half of the backlog.

**What remains.** Each batch still scans the chain in `measure_backlog`, `describe_stall` and `list_vote_tips`, which takes a third of the engine. Nothing is delivered until all pruned headers have arrived, and they exceed `MAX_CATCH_UP_VERSIONS`.
A chain with a fork keeps the full update of distances. Fetching from the newest header backward would decide each on arrival. It was not built, because the holder prunes from the oldest.

## From peers that retain everything

Seven voters retain 200,000 to 210,000 updates of 1.9 kB on average, half of them with a link. One is wiped, and has two cores; the others share two.

**The limit.** In the profile, signatures take 17% of the engine's 21 µs per record, hashes 7%, and receiving and decrypting about 8%. That is 6.7 µs, or 1.4 s on one thread. The engine takes 4.3 s, three times that.

| Rest of the engine | Share |
|---|---|
| Rules and deliveries | 18% |
| Pull requests and their tables | 11% |
| Appending to the log | 9% |
| Inserting and finding versions | 6%, and up to about 13% if a peer is late |
| Reassembly, admission, maintenance and all else | Each below 5% |

The serving peers took more CPU than the wiped node. A quarter of their engines' time was a scan of the whole queue for copies of each served pull. That now runs once per packet.
This change alone, alternately:

| | Before | After |
|---|---|---|
| CPU of the peers' engines, s | 3.77, 2.83, 3.33 | 2.52, 2.26, 2.38 |
| CPU of the wiped node's engine, s | 5.09, 4.26, 4.49 | 4.45, 4.44, 4.54 |
| Time until ready, s | 9.25, 5.83, 7.21 | 7.52, 7.39, 7.12 |

With all changes of this entry, among others, three further pairs took 13.6, 8.9 and 8.4 s before, and 9.5, 8.0 and 8.8 s after. The wiped node's engine took 5.1, 4.7 and 4.5 s before, and 4.7, 4.6 and 4.4 s after,
so `SplitDeque` has no cost that these runs show. `bench-node` was not run. No gain in wall time exceeds the noise.

**This case still misses the 5 s.** No remaining function of the wiped node exceeds 7%. A second thread for half of the signatures would gain 8% by calculation, and none on an overloaded host, so it was not built.
The 100 µs per record of the final check's slowest recoveries did not appear: a run of 16 s with starved peers and 480 new updates/s took 27 µs.

A node's own updates still wait for its history and all that this cites. It needs that history to recognize a retry.

## Tests

Speed is not asserted. `random_operations_match_a_vector`, `ascending_insertions_before_a_long_suffix_stay_near_the_split` and
`headers_in_any_order_give_a_compacted_chain_the_tally_distances_of_a_full_update` check the new code, and `holder_answers_the_queued_copies_of_a_pull_with_one_response` is unchanged.
