# Fault schedules that take minutes

## Problem

Seed 81 took 7 to 15 minutes and 3 GB, and so determined the duration of CI. Seeds 86, 900323, 900506, 900696 and 901924 took 2 minutes or more.
The first guess was unbounded work or a livelock in the engine under `flood-carrier`. It was wrong.

## Is the product bounded?

Seed 81 has 7 attackers among 37 members, and a partition of 150 s without a quorum. The flood runs throughout. Nothing is delivered in that time,
and every node stores the roster's budget of 600 carriers per second. Sampled once per simulated second:

| Simulated time | 21 s | 61 s | 101 s | 141 s | 161 s, after the partition |
|---|---|---|---|---|---|
| CPU time | 59 s | 150 s | 233 s | 315 s | 359 s |
| Memory of the process | 0.6 GB | 1.2 GB | 1.7 GB | 2.4 GB | 2.5 GB |

CPU time per simulated second is constant, and the call graph had the same shape after 45 s, 100 s and 175 s of CPU time. The network delivers
again as soon as the partition ends. Memory grows because the echo windows are not full yet: a roster this small allows 32,768 carriers per sender,
which takes about 380 s at that budget. With a higher budget the limit shows:

```sh
nuhaven-harness simulate --nodes 10 --rate 1 --byzantine 0.2 --behavior flood-carrier --network wan --duration 240
```

The process has 499 MB from second 60 to second 240, and the ten logs grow from 792 to 804 MB with the honest traffic. CPU time per simulated second halves once the windows are full.
The oracle takes about 1 s at most in seeds 81, 86, 900323 and 900506.

## What the simulator wasted

| Cause | Share before | Change |
|---|---|---|
| `MemoryFileSystem::sync_directory` rebuilt two maps of all files. With segments of 4 to 16 KB and 64 MB of history, there are thousands. | 33% to 54% of seeds 900506 and 86 | It applies only the unsynced changes. |
| The shared verifier checked each new signature as a batch of one. | About 20% of seed 81 | It passes all uncached signatures as one batch. |
| That verifier kept every message of a flood forever. | Not measured alone | It forgets its results beyond 100,000 signatures. |
| A schedule ran on one thread, while the other cores had finished. | | WAN schedules with 25 nodes or more run their nodes in parallel. |

Datagram counts, deliveries and log sizes are equal before and after, at each compared second. Each figure below is one run on an overloaded machine.

| Seed | Behavior | Compared at | CPU time before | After | Whole schedule after |
|---|---|---|---|---|---|
| 81 | `flood-carrier` | 24 s | 77 s | 66 s, on 4 threads | 377 s, 2.6 GB |
| 86 | `flood-borrow` | 19 s | 80 s | 52 s | 64 s |
| 900323 | `withhold-parent` | 71 s | 82 s | 69 s | 108 s |
| 900506 | `withhold-burst` | 10 s | 71 s | 46 s | 134 s |

The rest is the simulated work itself, with a flat profile. Seed 81 stores 22,000 messages per simulated second over all nodes, and its attackers sign for 10% of the time.
Seeds 900323 and 900506 write a checkpoint for each tiny segment, for a quarter of the time. 900696 (`flood-accept`) has a long partition too, and 901924 has 104 nodes.

Rejected: ending floods during a long partition, which would weaken the attack, and larger segments, which would exercise pruning less.

## A failure without a message

`random_schedules_keep_every_promise` once failed without any output. The threads of rayon's global pool inherit the output capture of the test that starts them,
so a panic on one is printed into the buffer of another test, which is discarded if that test passes. The test now has its own pool, and `Schedule::run` returns
a panic as an error with its seed and message.

## What the series from seed 1,000,000 found

| Seed | Violation | Cause and fix |
|---|---|---|
| 1001173 | One update under two ids | Two steps of the clock hid the [key horizon](key-horizon.md#dating-the-horizon). |
| 1001801 | A sender stalled | It restarted after its log had pruned its delivered carriers, and before its next query for stability. It could not tell which updates the stable slots held, and carried them again to members that had pruned them. A sender with unstable carriers now asks at each delivery. |

That stall needs a retention below the time to stability. If a log still pruned a carrier first, only the renumbering after 60 s ended it (M76). Release 0.9.0 [stores the original of each delivered carrier](schedules-on-stripes.md#older-cases) instead of asking at each delivery.
