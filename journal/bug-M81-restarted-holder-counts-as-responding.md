# M81: a restarted holder counted as responding for 9 s

**Found by** fault schedule 1189 at 4a7a6b3e with the schedules of 9f349ae6, and traced by a developer (model-labelled). Not shown on real processes.

**Symptom.** A node that returned from a partition delivered 23 updates after 10.4 s.

**Cause.** The only holder of two pruned updates restarted in the middle of a response. The transport keeps that fragment for 9 s. A search sends no trial pull to a member
that has a partial response and is heard, and the new process was heard. [M47](bug-M47-abandoned-partial-response.md) had fixed the same mistake only for the timeouts of pulls.

**Fix.** A fragment no longer counts as a partial response once its session has been silent for 2 s while the peer was heard on another.

**Test.** `holder_that_restarts_during_a_response_is_asked_again_within_the_totality_limit`.

**Cost.** If a congested link starves the old session of a running holder for 2 s after a new handshake, that holder's deadline runs at the normal speed meanwhile.

**What remains.** The fragment of a holder that stays down counts for up to 9 s while other members' responses arrive, since a full downlink starves single sessions. In schedule 770018 on top of 59dc6de1, that made a gap 3 s late.
