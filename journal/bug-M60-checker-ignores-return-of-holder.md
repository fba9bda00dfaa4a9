# M60: the checker allows no time after the return of a message's only holder

**Gone** with the checker and the wait of 60 s; see [gap-deadline](gap-deadline.md). Its script is now `returning_node_delivers_current_updates_within_the_totality_limit_although_a_member_is_offline`. The rest of this entry describes release 0.6.0.

**Found by** fault schedule 1505135 at 5906165, and traced by a developer (model-labelled). The fault is in the harness.

**Symptom.** A node that returned at 16.33 s delivered a message and its descendants up to 0.06 s late.

**Cause.** Every reachable member had pruned that message. Its only holder returned at 19.48 s, served it to one other node and pruned it. The searching node got it from there at 21.35 s, 1.9 s after
the holder's return. The checker exempts a delivery only if no reachable node retains the message at the deadline, however shortly before it a holder has returned.

**Not fixed.** The checker would have to start the limit at the holder's return. It was left unchanged, because it errs on the strict side.

**Test.** `known_issue_m60_checker_allows_no_time_after_the_return_of_the_only_holder`.
