# M70 (open): the pull timeout outlasts a slow link

**Found by** fault schedule 1700247 at 11664bf, and traced by a developer (model-labelled). Release 0.5.0 passes that seed. It has the same timeouts and choice of peers, so by reading only its timing differs. Not run on real processes.

**Symptom.** A node delivered a message 6.2 s after its throttled link had recovered.

**Cause.** Responses that had waited on the link raised the pull timeout to its maximum of 3 s. The node then asked a member that withholds, and 3 s later a second one. An honest member answered the third attempt in 54 ms.
- The unanswered requests kept the outstanding bytes high, so the link counted as loaded, and the old response times stayed in use.
- They also filled the window, so other pulls were queued. With such a queue, a repeated attempt asks only one member.

**Not fixed.** No attempt was made. Both rules protect a link that really is full ([M5](bug-M5-slow-link-collapse.md)). A fix could derive the load from the bytes that arrive.

**Test.** `known_issue_m70_withheld_pulls_after_a_slow_link_exceed_the_totality_limit` runs the seed, so a change of timing can end its failure.
