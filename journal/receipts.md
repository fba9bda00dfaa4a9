# Receipts

## Problem

In the agency trial, an evacuation order read `saved` while the shelter's node was stopped, and nobody could ask who lacked it. The answer must come within 5 s at 3,000 members, and cost the message path nothing.

## Options

Only the kept one was built.

| Option | Verdict |
|---|---|
| Every member acknowledges every update | 3,000 packets per update |
| Delivered indexes in the vote frames | Frames reach only the subscribers of a sample, and grow on the message path |
| The existing `StabilityQuery` | Its `recorded_end` includes gaps, so a member that has skipped the order would count as having it. A member that is behind does not answer it, and that is the member of interest |
| Signed answers | 3,000 signatures to make and check. Sessions authenticate the members already, and a signed statement is no truer |
| Requests for one id share a survey | A request would get answers from before it was made |
| **One query to each member, on demand (kept)** | Nothing is sent or stored without a request. The engine's loop gains two scans of an empty map |

## Details

- The transport opens a session for the first packet, as for a fence. First queries are spread over 1 s per 3,000 members, so that one maintenance pass starts at most about 150 handshakes.
- Small control packets are not repaired, and an answer may wait for a read, so the asker repeats every 500 ms. The timeout of 3.5 s covers a handshake and a query between two satellite links.
- The asker's limit counts queries, 500 per second, because a request's cost grows with the roster. The answerer gives each peer that rate times 8 attempts, so an honest asker is not refused and no peer uses another's share.
- A log keeps one index per chain after pruning, and the end of its last gap. Above that end, a pruned update was delivered. Below it, only a retained record counts, so a false `missing` is possible and a false `delivered` is not, unless the sender has equivocated.
- The API polls the engine for the result every 25 ms. An event would have touched every driver for a rare request.

## Measurements

`survey_of_a_large_network_takes_less_than_5_seconds` in the simulator: `wan`, 2% on satellite links, 1% of the members killed just before, one update. One run each, of a debug build on a busy machine.

| Members | Duration | Wrong entries | New sessions | CPU time and memory of the run |
|---|---|---|---|---|
| 160 | 3.58 s | 0 | 0 | 23 s, 0.2 GB |
| 400 | 3.65 s | 0 | 1 | 107 s, 1.0 GB |
| 1,000 | 3.85 s | 0 | 0 | 505 s, 4.5 GB |

The duration is the deadline, because the killed members never answer. With four real nodes that all answer, a request took 0.1 s. **3,000 members were not simulated**: by the rows above, that takes about 50 CPU minutes, and 10 were available.
A unit test of the component at 3,000 members, without a network, shows the pacing and the deadline of 4.5 s. The sessions existed already, because every start fences with all members.
Not measured: a survey that must open its sessions, and one under load.
