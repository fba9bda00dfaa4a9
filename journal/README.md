# Journal

Read an entry to learn why Nuhaven works as it does: the problem, the options with their measurements, and what failed. Figures belong to the commit that an entry names.
[The manual](../README.md#documentation) describes the present product, and links to an entry's "Exact rules" for rare cases.

## The main design decisions

| Question | Decision | Entry |
|---|---|---|
| How does an update keep one id through disk losses and roster changes? | It is signed once, carried into new slots, and each start runs a fence | [one-id](one-id.md) |
| How do payloads pass members that drop them? | Erasure-coded stripes instead of relay trees | [coded-stripes](coded-stripes.md) |
| How can a node afford 512 voters? | A vote is an index per chain, bound to an id by a per-link tag | [tip-binding](tip-binding.md) |
| Who waits during a flood? | The sender furthest above its reserved rate | [reserved-rates](reserved-rates.md) |
| How long does a repair wait under load? | For the queueing delay that a quorum states | [bug-X1-congestion-collapse](bug-X1-congestion-collapse.md) |
| What does a slow node do? | It follows its peers' deliveries instead of voting | [overload](overload.md) |
| When is history given up? | After one deadline, as an explicit gap | [gap-deadline](gap-deadline.md) |
| Why not QUIC? | One Noise transport over UDP has fewer packets and a shorter tail | [transport](transport.md) |
| How does a client change nodes? | With a checkpoint that is valid everywhere | [client-failover](client-failover.md) |
| How does a crew on a satellite link join without stalling the quorum? | As an observer, which counts in no quorum | [observers](observers.md) |
| How do 3,000 members upgrade without one agreed time? | A negotiated wire version, and a roster field for what all must share | [rolling-upgrades](rolling-upgrades.md) |
| How does "closed until further notice" outlive pruning? | The latest update of each subject has its own files and limits | [current-state](current-state.md) |
| How are the promises checked? | By one oracle without exemptions | [oracle](oracle.md) |
| How is the current state checked under faults? | The schedules run its store, and the oracle folds the senders' updates | [state-in-schedules](state-in-schedules.md) |
| Where does the time go at scale? | Measured by stage, at full size and in a scale model | [time-table](time-table.md) |

## Further decisions

### Protocol

| Entry | Subject |
|---|---|
| [recorded-updates](recorded-updates.md) | Receivers compare one index per chain |
| [one-id-review](one-id-review.md) | An independent attack on that argument and its code |
| [engine-components](engine-components.md) | Components instead of controllers, and the fair order |
| [scale-model](scale-model.md) | Holes, queries and the send window under attack on real hosts |
| [returning-nodes](returning-nodes.md) | Floods and crashes at 512 nodes |
| [vote-tag-bounds](vote-tag-bounds.md) | The margin that short tags cost |
| [threshold-search](threshold-search.md) | Computing the thresholds at every start |
| [signature-verification](signature-verification.md) | The vectorized batch verifier |
| [slow-disks](slow-disks.md) | A lookup thread for old history |
| [lagging-versions](lagging-versions.md) | Memory of undecided versions |
| [memory-pools](memory-pools.md) | Pools for unbound votes and large headers |
| [memory-budget](memory-budget.md) | Fitting the sum of all limits into 512 MB |
| [roster-transfer](roster-transfer.md) | Roster format and transfer |
| [roster-forks](roster-forks.md) | Detecting and ending a fork |
| [cross-roster-bounds](cross-roster-bounds.md) | A second calculation of the bounds across rosters |

### Transport and storage

| Entry | Subject |
|---|---|
| [congestion-control](congestion-control.md) | Sharing a link with TCP |
| [uplink-rate](uplink-rate.md) | Finding a slow uplink without a setting |
| [transport-paths](transport-paths.md) | Routes, packet sizes and name lookups |
| [node-cost](node-cost.md) | CPU time per delivery: votes, cache misses and the coded layer |
| [starved-follower](starved-follower.md) | Why a node without enough CPU gets whole messages instead of shards |
| [transport-cost](transport-cost.md) | CPU time per packet |
| [log-format-6](log-format-6.md) | Carriers and the outbox in the log |
| [working-space](working-space.md) | The size limit bounds history |
| [key-horizon](key-horizon.md) | Keys expire early, and the node knows since when it has them all |
| [storage-write-path](storage-write-path.md) | CPU time per write |
| [attributes](attributes.md) | Signed attributes, their index, and the order of urgent updates |
| [storage-indexes](storage-indexes.md) | Indexes whose memory does not grow with history |
| [storage-recovery](storage-recovery.md) | Telling a torn write from damage |
| [storage-sectors](storage-sectors.md) | Log format 2: sectors, clocks and full disks |
| [storage-scale](storage-scale.md) | Many open messages, and searches |

### Node and clients

| Entry | Subject |
|---|---|
| [node-driver](node-driver.md) | Wake-ups, allocator and failed writes |
| [api-timings](api-timings.md) | Delivery streams |
| [api-limits](api-limits.md) | Limits that one client cannot exhaust |
| [one-outbox-node](one-outbox-node.md) | What a publish waits for, and the import of the old outbox |
| [old-copies-and-damage](old-copies-and-damage.md) | What a node can know about copies of earlier releases, ids in stability queries, and damaged outbox payloads |
| [checkpoint-marks](checkpoint-marks.md) | Checkpoints compare `origin_seq`, and a mark replaces old entries |
| [subscriber-reports-gaps](subscriber-reports-gaps.md) | Why subscribers search no other node |
| [deployment-faults](deployment-faults.md) | Defaults, reloads and limits outside the engine |
| [subscriber-acknowledgement](subscriber-acknowledgement.md) | When a record counts as seen |
| [cap-and-geojson](cap-and-geojson.md) | Where documents are parsed, and the subject of a revised alert |
| [receipts](receipts.md) | Asking every member on demand |
| [batches](batches.md) | Ordered bulk publishing, and the Python package |
| [confirmations](confirmations.md) | Reading from several nodes without trusting one |
| [console-feed](console-feed.md) | The console's list |
| [packaging](packaging.md) | The systemd unit |

### Tests and measurements

| Entry | Subject |
|---|---|
| [one-id-integration](one-id-integration.md) | A carrier that left before its original was durable, and a reserve that displaced history |
| [power-loss](power-loss.md) | Real power losses and a partition on fifty hosts |
| [attacks-on-carriers-and-fences](attacks-on-carriers-and-fences.md) | Attacks on the one-id rules |
| [simulation](simulation.md) | Deterministic simulation |
| [simulator-cpu-cost](simulator-cpu-cost.md) | The real transport and CPU time in the simulator |
| [simulator-memory](simulator-memory.md) | Fitting 3,000 nodes on one machine |
| [slow-schedules](slow-schedules.md) | Fault schedules that take minutes |
| [schedules-on-stripes](schedules-on-stripes.md) | The fault schedules on coded stripes, and the cases that earlier series left open |
| [rebuilt-engine-faults](rebuilt-engine-faults.md) | What the fault schedules found |
| [attacks](attacks.md) | Attacks that have an effect |
| [overload-measurements](overload-measurements.md) | Benchmarks that show overload |
| [attacks-on-chain-votes](attacks-on-chain-votes.md) | Attacks on the rebuilt engine, and their fixes |
| [peers](peers.md) | Comparing with gossipsub and iroh-gossip |

## Bugs

Each bug has one entry, `bug-ID-title.md`, with its finder, cause, fix, test and cost. The id's letter names the area: R for rosters and keys, U for updates,
C for the current state, L for the lag, A for alerts, E for clients, O for senders, B for backups,
M for gaps and stalls, N for the node and its tools, Q for subscribers and the API, V for the console, X for overload and slow links, and P for performance.
[known-issues-0.6.0](known-issues-0.6.0.md) says what became of those that release 0.6.0 left open, and [changed-tests-one-id](changed-tests-one-id.md) judges the tests that changed with them.
[changed-tests-stripes](changed-tests-stripes.md) judges the tests that changed with the stripes, and the fixes of their review. [review-0.9.0](review-0.9.0.md) covers the later changes.
[cost-of-state-and-lag-fixes](cost-of-state-and-lag-fixes.md) measures the fixes after 0.9.0, and [changed-tests-bug-round](changed-tests-bug-round.md) judges their tests and the oracle's exemptions.
For the earlier fixes, [cost-of-fixes](cost-of-fixes.md) measures them together, and [changed-tests](changed-tests.md) judges the tests that they changed.
[limits-and-contradictions](limits-and-contradictions.md) goes through the limits of release 0.2.0 that were weaker than its promises, and [remaining-limits](remaining-limits.md) and [limits-of-readers](limits-of-readers.md) through those of 0.9.0.

## Replaced designs

### Relay trees

Releases up to 0.7.0 spread payloads down trees.

| Entry | Subject |
|---|---|
| [dissemination](dissemination.md) | The relay trees of releases up to 0.7.0 |
| [dissemination-erasure-coding](dissemination-erasure-coding.md) | An earlier rejection of erasure coding, which [coded-stripes](coded-stripes.md) reverses |
| [performance-trees](performance-trees.md) | The figures of the relay trees, up to 0.7.0 |

### Signing again

These entries describe releases up to 0.6.0, which signed an update again after a fault. [one-id](one-id.md) has replaced their mechanisms.

| Entry | Subject |
|---|---|
| [stolen-key](stolen-key.md) | Which pending messages a node signs again |
| [outdated-updates](outdated-updates.md) | One log record decides whether a restored update may be sent |
| [alias-records](alias-records.md) | An update that was signed twice |
| [offline-queue](offline-queue.md) | Accepting updates while the node may not sign |
| [history-checker](history-checker.md) | Checking every delivery on many hosts |
| [final-check](final-check.md) | The independent check of release 0.9.0, with its findings |
| [promise-check](promise-check.md) | An independent check of the promises |
| [promise-check-retention](promise-check-retention.md) | The same under retention and roster changes |

### The first engine

These entries describe the engine up to commit 15639e2, which voted per message. Their mechanisms have been replaced, and their failures
are the reasons for the present design.

| Entry | Subject |
|---|---|
| [performance-0.1.0](performance-0.1.0.md) | The figures of the first release |
| [baseline](baseline.md) | The first working system |
| [benchmarks](benchmarks.md) | Benchmarks on one machine |
| [real-process-faults](real-process-faults.md) | Faults and attacks on real processes |
| [full-scale](full-scale.md), [overload-full-size](overload-full-size.md) | Thousands of real nodes |
| [full-size-latency](full-size-latency.md) | Simulated latency at 3,000 nodes |
| [vote-binding](vote-binding.md) | Group hashes for votes per message |
| [cpu](cpu.md), [cpu-per-delivery](cpu-per-delivery.md) | CPU time per delivery |
| [control-traffic](control-traffic.md) | Queries and probes under attack |
| [cpu-overload](cpu-overload.md) | Collapse under a lack of CPU |
| [pulls-and-catch-up](pulls-and-catch-up.md), [catch-up](catch-up.md), [catch-up-cpu](catch-up-cpu.md), [backlog-fetch](backlog-fetch.md) | Fetching a backlog |
| [fair-budget](fair-budget.md), [send-window](send-window.md), [bug-X1-send-windows](bug-X1-send-windows.md) | Sharing the budget, and senders' backlogs |
| [relay-load](relay-load.md), [full-uplinks](full-uplinks.md) | Saturated relays and uplinks |
| [memory-bounds](memory-bounds.md) | Memory that peers can cause |
| [totality-tail](totality-tail.md) | The slowest deliveries |
