# Checkpoints compare `origin_seq`, and a mark replaces old entries

**Problem.** A stream inferred copies: it waited for the checkpoint's messages, looked up each record's other ids, and rewrote citations per client, and the Rust client kept 65,536 aliases.
That left Q37, Q41, Q42 and U7 open. Separately, a checkpoint grew by 45 bytes per restart and roster version ([Q4](bug-Q4-checkpoint-size.md)), and four designs against that had failed,
because a message that was signed again stayed a tip for good.

An update now has one `origin_seq` at every node, and each chain names the `prior` of its first update. So a stream needs one comparison per record, and one entry can stand for a sender's history.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| What an entry covers | Its ancestors, always. After a gap over a chain's start, a client can have that chain without an ancestor that another node serves. A plain maximum per sender also skips forks | Only an entry with the `ancestors` mark |
| Who gets marks | Every client. The released Rust client refuses an unknown field of an entry, and a program that rebuilds its entries would drop the mark and keep the deletion | Requests with `ancestors=true` |
| How entries go | A range to delete. The client may have a fork from another node inside it | A list of last `seq` values, each deleted only if the client's entry is not higher |
| How a node knows the client's entries | A copy of the checkpoint per stream, updated for every record | The highest mark per sender. The next mark lists the ancestors back to it |
| A mark whose ancestry has a gap | Always 410. A new or wiped node has such a gap for nearly every sender, for good, so it would refuse every small checkpoint | 410 only if the node retains a record that the answer depends on. Pruned ranges and gaps count as covered |
| Chains of message format 1 | Following `prev` where a node happens to know it. An upgraded node and a wiped one would then expand one mark differently | They end every ancestry, so their entries stay |

The last but one choice has a cost. If a sender has forked, and the node has both pruned the fork and skipped part of the ancestry, the client is not told that it has missed the fork.

## Wrong guesses

- **Marks at the end of the stream suffice.** `subscribe --no-follow` exits at its last record, or opens no stream at all, so a periodic job would never get one. A stream now starts with the marks that the request
  already allows, and the command ends with one short request for them. That request also finds a fork below a mark, which the client cannot tell from an ancestor.
- **A gap over carriers is a gap like any other.** Only the node that has it gives it an entry, so each client from another node got a false gap, and after pruning a false 410. A later original of the sender now covers it.
- **A mark can be expanded once.** A recovering node records gaps in any order of chains, so one can follow the marked chain. The stream keeps the bound for gaps after it has dropped the entries.
- **Each mark can be expanded by itself.** A request with a mark on each of k chains then takes k² steps and as much memory. One expansion now visits each chain once.
- **A position is a record.** A carrier of a recorded update takes a position and yields no line, so `last=N` counts those too.

## Result

`checkpoint_has_one_entry_after_100_restarts_and_roster_versions` has 200 chains and ends with one entry. `random_failovers_return_each_update_once_and_in_order` moves three kinds of client among three logs
that record the same updates from different slots. `released_and_current_clients_fail_over_after_renumbered_updates_without_a_repeat` runs the examples of release 0.6.0 against real nodes.

The stream is a state machine that returns the reads that it needs. The HTTP driver shares them and moves them off its thread, and the simulator runs them inline.

**Old copies.** The first version compared no copy of release 0.6.0 or earlier with a checkpoint. A regression test showed a repeat after a failover between two nodes that store them in opposite orders.
A stream now reads the stored aliases once, at its start, and only if the client lacks a message of format 1. It no longer waits for a copy that the node lacks, or rewrites citations, so those cases of U7 remained for old history. [old-copies-and-damage](old-copies-and-damage.md) has what became of them.

## Exact rules

The [manual](../docs/api.md#checkpoints) has the summary.

A client that ignores `origin_seq` works too. A heartbeat with that number follows each such record, and a node derives it from a stored `seq`. If the node has skipped
that `seq` without learning its update, or lacks it after a wait of 20 s, it ignores the entry. That client can then get those updates again, or a 410 for them.

On a filtered stream, heartbeats with `last_seen` entries come before the first record from each later log segment, on first reaching the end of the log, and then at least every 5 minutes while the log grows.

A heartbeat has a mark once enough members have a sender's first update of a new incarnation.

A marked entry also covers the updates that precede it through `prev`. Entries of releases up to 0.6.0 are not replaced, except for the last one.

| The node | What a stream does at an earlier record of that sender |
|---|---|
| Has not yet delivered the marked incarnation | It waits, at its start if such a record is pruned, and heartbeats report that as lag. After 20 s in which the node is `ready` without lag, it ends with 410. |
| Has a gap at the start of that incarnation, or of a preceding one | It answers 410. |

With `accept_gap=true`, the first kind of mark covers nothing, and is [replaced](bug-E4-subscriber-after-restore.md). The second covers all of the sender's earlier incarnations, and always what the node has pruned or skipped of them.
