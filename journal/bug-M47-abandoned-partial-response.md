# M47: A crashed peer's partial response blocked catch-up for 5 s

Fault schedule 1101422 showed it at a069a57, and a developer traced it (model-labelled).

## How it showed

A node's link had been slow for 7 s. After it recovered, the node delivered 1.5 s late, and its link was idle for 4.5 s of that time.

## Cause

A peer lost power in the middle of a response. The transport keeps such a fragment for 9 s, and a peer with a partial response never counted as silent. The 90 requests that
had gone to its old session therefore had the timeout of a busy peer. That was 5 s, from the response times of the slow link, and they filled the whole window.

## Fix

A partial response prolongs a timeout only while response bytes arrive from some peer. On an idle link nothing can be queued before it.
Requiring progress from that same peer was not chosen, since an overloaded link starves single sessions for seconds.

## Test

`partial_response_prolongs_a_timeout_only_while_responses_arrive`.

## Cost

One counter in the transport. A hostile peer that trickles bytes still has the longer timeout.
