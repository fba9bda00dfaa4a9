# M65: a catch-up takes two round trips per roster version

**Found by** a tester of the recorded history (model-labelled), on real processes.

**Symptom.** With seven nodes and one-way delays of up to 100 ms, a returning or wiped member needed 7.2 to 7.6 s for 60 roster versions with one update each, and 23 to 27 s for 200.
The same updates under one version took 0.5 s. Nothing is lost.

**Cause.** `roster/sync.rs` requests a manifest, then its changed chunks, and only then the next manifest. A wiped node fetches backwards, so its oldest messages wait for all versions.

**Open.** No fix was attempted. The present packets allow a window of requests, but the change is not small. Only an adjacent held version can authenticate a manifest, so a window needs bounded buffers of unverified
manifests and chunks for each peer. The fork detection relies on one pending request per peer. A peer also serves at most 1,024 responses in 4 s, which is 512 versions.

**Test.** `known_issue_m65_catch_up_of_sixty_versions_exceeds_five_seconds`.
