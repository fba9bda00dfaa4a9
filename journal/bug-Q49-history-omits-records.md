# Q49: `last` and `/replies` omitted records without a sign

**Found by** a tester of release 0.9.0 (the first row) and by reading (the second), both model-labelled.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `GET /v1/deliveries?last=N` gave a recovering node's old records as the newest, with 200 | [Q8](bug-Q8-start-at-recovering-node.md) refused only `last` with `follow` | 503 unless `before` names the end. `history` and Python's `list_history` check the state themselves, and send `before=end` like the console | `last_at_a_recovering_node_needs_an_explicit_end` |
| `/replies` of a `late` record omitted the replies before it | The search started at the cited record | It starts at the oldest record for a late one | `replies_to_a_late_record_include_those_that_precede_it` |

**Cost.** `history` of release 0.9.0 fails at a recovering node, where it used to warn.

## What remains

Release 0.9.0 has not indexed unverified links, so its segments hide such replies to a fetched or pruned entry. Neither fix was built:

| Option | Why not |
|---|---|
| A flag in the index files that have all links | It changes the bytes of log format 6, which a fixture fixes |
| Read the table of every segment for such an entry | Each request would take time linear in the log, also long after the upgrade |

A receipt says `delivered` for a pruned index without comparing the id, which only an equivocator's own updates can make wrong. The node would have to keep every id for good. `missing` below an old gap needs a fourth list in the API to say "unknown".
