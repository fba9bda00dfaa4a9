# M65: a catch-up takes two round trips per roster version

**Found by** a tester of the recorded history (model-labelled), on real processes.

**Symptom.** With seven nodes and one-way delays of up to 100 ms, a returning or wiped member needed 7.2 to 7.6 s for 60 roster versions with one update each, and 23 to 27 s for 200.
The same updates under one version took 0.5 s. Nothing is lost.

**Cause.** `roster/sync.rs` requests a manifest, then its changed chunks, and only then the next manifest. A wiped node fetches backwards, so its oldest messages wait for all versions.

**Fix.** Each added version requests a range of the following ones, as differences ([roster-transfer](roster-transfer.md#ranges-and-differences)).
We first thought that this needs buffers of unverified manifests for each peer. It does not: a range starts at a held version, so each element is verified as it is read.

**Tests.** `each_round_trip_fetches_a_full_range` and `two_hundred_versions_arrive_within_five_seconds_despite_faulty_peers_and_loss`.
