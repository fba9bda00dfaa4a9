# M48: After a restart loop, a node waited 4 s for its handshakes

Fault schedule 1101427 showed it at a069a57, together with [M49](bug-M49-source-delays-trial-pull.md), and a developer traced it (model-labelled).
[M10](bug-M10-fault-schedules.md) had noted how little slack a restart loop leaves.

## How it showed

A node restarted six times within 20 ms. It reached its quorum 4.0 s later. By then most members had pruned a message that it lacked, and it delivered 0.9 s late.

## Cause

A responder gave each member four key exchanges and then one per 3 s, however idle it was. The dead processes had used the four, and the last one retries only once per second.

## Fix

Beyond its own share, a member may use a limit of 100 key exchanges per second that all members share. Only the retry of its newest, refused initiation does, which
a dead process never sends. The node then connects at its first retry, after 250 ms.

Answering the refused initiation as soon as the member's own limit allows would have saved only 0.9 s of the 4 s, by calculation.

## Test

`peer_reconnects_at_its_first_retry_after_a_restart_loop`.

## Cost

Hostile members can cause 100 more key exchanges per second. While they exhaust the shared limit, a restart loop costs 4 s as before.
