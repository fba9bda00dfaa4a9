# E4: A subscriber hung after all nodes were restored from backups

**Found by** a review of release 0.9.0 (model-labelled). `subscribe --checkpoint` printed nothing for 70 s. Release 0.6.0 continues. **The hang and two silent losses are fixed. The subscriber still does not continue by itself.**

## Causes

1. Since release 0.7.0, an `ancestors` mark replaces a sender's earlier entries, and a node derives them from the marked chain. A restore of all nodes loses that chain, so the node waits 20 s and answers 410.
2. That 410 is a line after heartbeats. A heartbeat reset the client's count of refusals, so it reconnected for good. With two nodes, `--accept-gap` never took effect either.
3. With `accept_gap=true`, the lost mark covered every lower chain. Those include the updates that are published after the restore, about half of the time. They were skipped without a gap line, also in later runs.
4. `--no-follow` took the lost mark to cover them too, and exited with status 0.

**Why no test noticed.** A unit test asserted the 410 and the empty stream as correct. The simulator and the harness restore one node at a time, so a stable update is never lost. The client's test of an error line sent no heartbeat before it.

## Fix

- A subscription fails, or accepts the gap, once every node has refused it without an advance of the checkpoint. It no longer leaves a waiting node for one that has refused. The error names the restore.
- With `accept_gap`, the node sends every retained record below a lost mark, and replaces that mark after the first. That repeats records, which the error announces, and skips none that the node retains.
- One wait of 20 s covers all senders. It was one wait per sender.
- `--no-follow` waits for that answer.

## Pruned updates below a lost mark

A stream took every pruned range below a mark as seen, before it knew whether the mark would arrive. Updates from after a restore were then lost without 410 or a gap line, and so was a pruned fork at a node that was merely behind the mark.

The stream now waits at its start until those marks are resolved or lost. What they do not cover gets 410, or a gap line with `accept_gap`, after which the lost mark is replaced. A gap of the log below a lost mark is refused like a record.

**Cost.** At a node that lacks a marked update, such a stream sends no other sender's records either, for up to 20 s once the node has no lag. That was already so from the first retained record of that sender on.

## What failed

The first fix took the last chain below a lost mark for its predecessor. It passed its unit tests, and the real case then lost an update: a term is the clock plus a random step of up to 4.5 h, so the chain after the restore was below the mark.

No rule at the node can be exact. Given the mark M and the log C, N, the client has seen N if the backup followed N, and has not if it preceded N. Both logs are the same. The checkpoint would need more:

| Option | Why not |
|---|---|
| Keep the entry before the mark | It passes the case, but not after two restarts since the backup. One such sender among 3,000 stops the stream |
| Store a time with each mark | Nodes and clients of release 0.9.0 refuse an unknown field, and a wrong clock would skip updates |
| Mark a chain only when the clock has passed its term | Exact for new marks, and the best candidate. But each restart moves a term 2.3 h ahead on average, so a crash loop keeps its entries for days, and marks of release 0.9.0 cannot be told apart |
| Deduce the restore's position from the other entries | If every sender has restarted since the backup, marks have replaced them all. That is the reported case |

## Tests

`streams_that_every_node_ends_with_410_fail_or_accept_the_gap`, `accepted_gap_skips_no_update_below_a_lost_mark_and_replaces_that_mark`, and with real nodes `subscriber_loses_no_update_and_does_not_hang_after_all_nodes_are_restored_from_backups`.
`pruned_updates_below_a_lost_mark_are_refused_or_reported_as_gaps` and `mark_that_arrives_later_covers_pruned_ancestors_and_no_pruned_fork` cover the pruned ranges.
`known_issue_e4_*` expects the exact continuation. `stream_waits_for_a_marked_chain_and_then_refuses_it` lost its assertion that `accept_gap` sends nothing, which was the loss.
