# M70: the pull timeout outlasts a slow link

**Found by** fault schedule 1700247 at 11664bf, and traced by a developer (model-labelled). Release 0.5.0 passes that seed. It has the same timeouts and choice of peers, so by reading only its timing differs. Not run on real processes.

**Symptom.** A node delivered a message 6.2 s after its throttled link had recovered.

**Cause.** Responses that had waited on the link raised the pull timeout to its maximum of 3 s. The node then asked a member that withholds, and 3 s later a second one. An honest member answered the third attempt in 54 ms.
- The unanswered requests kept the outstanding bytes high, so the link counted as loaded, and the old response times stayed in use.
- They also filled the window, so other pulls were queued. With such a queue, a repeated attempt asks only one member.

**Fix.** [Timeouts no longer depend on earlier response times](pulls-and-catch-up.md). Both rules protect a link that really is full ([M5](bug-M5-slow-link-collapse.md)).

**Test.** `withheld_pulls_after_a_slow_link_keep_the_totality_limit` runs the seed.
