# M19: Catch-up is slow with a very small size limit

A tester of the outbox fixes found it (model-labelled). **It is open**, and has neither an attempted fix nor a test: the simulator has one size limit for all nodes.

A new node fetched 47 MB on loopback in 0.8 s with the default limit, in 5.6 s with 16 MiB, and in 7.5 and 12.2 s with 8 MiB; one run each. Once, a restored node with
8 MiB stayed `recovering` for 47 s. By reading, the fix of M13 gives a chain that others wait for only a small share of a full backlog. M13 kept such a node from
rejoining at all, so that fix stays.
