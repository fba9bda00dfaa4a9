# K42: a checkpoint keeps several entries per sender

**Status: open.** A model-labelled tester saw up to seven entries per sender after runs with several wipes and small retention.

**Cause.** A mark replaces the entries that the node can derive from the `prior` of each chain's first update. A chain that starts with a gap ends that list, and a wiped node has such a gap for every pruned chain. `known_issue_k42_*` shows this without real nodes.

**Not fixed.** The mark could delete all lower entries, but one may be a fork that the client has seen. Another node would then repeat it. An entry costs 45 bytes, and the first node without that gap removes it.
