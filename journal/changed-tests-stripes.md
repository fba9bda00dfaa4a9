# Tests that changed with the coded stripes

A model-labelled check of the diff from 57ffc0a8 to ef0223ff, by a model that wrote none of it. It read every changed attack and test of the harness, and all of `relay/`.

## Verdicts

| Change | Verdict | Action |
|---|---|---|
| `drop-all`, `drop-late` and `delay-all` assert decoded units instead of parent changes | **Weakened.** At their 20 nodes a run without any attack decodes 1,235 units, so it passes too. No run of seven such attacks requested a repair shard, and about 70% of the deliveries were pushed whole | `simulator/relays.rs` has 66 nodes. The attacks must cause repairs, no retry, under 1% of pulls and a p99 below 1 s. A run without attackers must cause no repair |
| No test showed that retries reach all 599 other members | **Weakened, and a regression**, below | `relay/retry_tests.rs` |
| The committee mutation moved to the path of frames | **Weakened.** With the other path mutated, all older tests of `binding` passed | A test of explicit reports, and its mutation |
| `base_follows_the_majority` allows five rounds with outliers instead of none | **Weakened** in part. The base now moves after a counted number of writes, so an outlier must exist first. But the test counted no moves, and its message claimed five | Exactly four moves, and outliers for at most one round per window |
| Filters that see only whole messages | As strict today. A temporary patch decoded each unit that a sender offered, and reported it if the filter passed an offer but dropped the whole message. It reported 11 in a control, and none in the 196 tests of `regressions` and 48 scripted ones of `simulator` | None. They depend on the direct push of networks of up to 32 members |
| `drop-capture` is deleted | Justified: partners are fixed. The nearest attack makes an honest partner's share of timely shards fall below half. That takes over half of all units, and then matters only on a busy uplink. This is reasoned, not run | |
| `flood-reroute` became `flood-resend`. Equivocators, forgers and partial senders push whole messages or send offers | As strict. The shares of nodes that get a message are now exact | |
| `repeated_copies_*` expects 4 instead of 5; `offers_of_a_queued_message_*` | Stricter; as strict | |
| `full_window_survives_a_restart_*` sends its incarnations one at a time | As strict with the new `burst_of_incarnations_*` | |
| `searching_node_votes_for_the_senders_*` no longer orders two senders' updates | Justified: no link joins them | |

## The fixes of the review

The reading found two defects, the first of them in one of [those fixes](coded-stripes.md#review). Each has a test that failed before its fix.

**A hostile sender could get honest partners banned for 300 s, at no cost.** The fix against a liar that hides behind a push accepted a sender's response for a known message without checking its payload.
The descriptor covers ids and signatures, so it also fits a unit with one changed payload byte. The sender signs that unit. Only one data shard and the parity differ, so a colluder's shard makes an honest partner decode the true unit, and serve repair shards of it.
Its victim finds the unit corrupt, pulls the false message, confirms the label with it, and bans whoever has served a repair: six partners per unit in the test. The payload is now checked first, which leaves one content per descriptor.

**Retries could skip most members for good.** All pushes shared one position in the member list. In a network of 512 with almost no relays, the oldest of four units reached the same 128 members at every retry.
Its retries now have their own position. The test drives the relay alone; whether an engine's uplink would keep that rhythm was not tried.
