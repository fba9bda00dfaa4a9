# R23: A stranded reply delays its sender's other updates

A tester of recorded histories found it (model-labelled). **It is partly open.**

## How it showed

In the case of R20, with the cited sender offline, unrelated updates stayed pending for the 130 s that were watched.

## Cause

A saved reply waits 10 minutes for the copy of the stranded message that it cites, and later updates queue behind it. With no later update, the sender then started the same wait again,
so that an update could meet such a wait at any time until the cited sender returned.

## Fix

The wait no longer restarts: a reply that delays nothing waits without a timeout. An update that is published after the first 10 minutes is not delayed
(`reply_that_has_waited_for_the_timeout_delays_no_new_update`).

## What stays open

Within those 10 minutes, three promises exclude each other: the question precedes the reply, the reply precedes its sender's later update, and that update does not wait for the question.

| Attempt | Result |
|---|---|
| Give the reply up as soon as it delays an update | Built. The update is not delayed, but the members that lack the reply never get it, even when the cited sender returns after 5 minutes. It also lost three saved replies of a thread between running senders |
| Send the reply after the update, once its link has a copy | Reasoned. It has the higher `seq`, so no node marks it `late`: a saved update would be reordered silently. A lower `seq` gets no echo |
| Spread the question in place of its sender | Reasoned. An echo in an old slot can decide a second version of it, which was R1 |

A delay that `outbox_stalled` reports is better than a lost saved update, so the wait stays. Revoking the cited sender ends it at once.

## Tests

`known_issue_r23_stranded_reply_delays_an_unrelated_update`. `reply_precedes_a_later_update_if_the_cited_sender_returns_within_the_timeout` fails with the first attempt.

## Cost

An update that comes after the 10 minutes ends the reply's wait at once, and the reply then does not spread ([R19](bug-R19-stranded-replies-are-dropped.md)).
