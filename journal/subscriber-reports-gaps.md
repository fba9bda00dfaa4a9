# A subscriber reports a recorded gap

**Problem.** At a gap in its node's log, a subscriber asked every other listed node for those messages ([Q38](bug-Q38-subscriber-takes-recorded-gap.md)). That search needed five fixes, existed in Rust and in Python,
and left three open bugs: Q38 itself, [Q43](bug-Q43-filtered-subscriber-gets-false-gap.md) and [Q46](bug-Q46-no-follow-hangs-while-cut-off.md). Whether a client got a gap depended on the order of its nodes, their health and its filter.

| Option | Result |
|---|---|
| Keep the search | It cannot be completed. If each node lacks what the other has, only a merge of two logs avoids a gap, and that can break causal order |
| Treat a recorded gap like a 410 | A round of reconnections for each gap, although usually all nodes have it |
| Report the gap, and fail over only on 410 | Chosen. It removes about 190 lines of Rust and 100 of Python |

A gap now means that this node will never deliver the range. The node itself has already asked all reachable members, which includes the client's other nodes unless they were offline.

**Cost.** If the only holder returns after the gap was recorded, the subscriber no longer gets its messages. `history` at that node still does.

**Q46.** Its first fix was undone because moving to another node could accept that node's gap. That is now the defined behavior, so `--no-follow` moves to the node whose end it has read whenever the current one reports that it is unhealthy.
