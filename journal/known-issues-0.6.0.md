# What became of the known issues of release 0.6.0

That release listed 73, and each has an entry `bug-ID-*.md` that describes it as it was then. Their fault scripts remain as tests, which the [oracle](oracle.md) now judges.
The assignment is model-labelled.

| Outcome | Issues | By |
|---|---|---|
| Fixed | M10 (order), M35, M66, M68, M69, M72, N24, N33, Q37, Q41, Q42, R18, R37 to R41, U13, U23, U26, U30, U38, U40, U45, U60, U61, U63, U65, U68 | [Signing once](one-id.md), and [receivers that compare an index](recorded-updates.md) |
| Fixed for new updates | U7 | The same. Old copies can still repeat at a failover. |
| Fixed | N29, U4, U14, U31, U35, U51, M71, M73 | [One outbox](one-outbox-node.md), the [key horizon](key-horizon.md), and resending until delivery |
| Fixed | M19, M36, M37, M60, M62, N27, N36, Q46 | The [working space](working-space.md) and the [gap deadline](gap-deadline.md) |
| Fixed | M11 (rosters), M65, R42, Q4, N8, V12 | [roster-transfer](roster-transfer.md), [checkpoint-marks](checkpoint-marks.md), [deployment-faults](deployment-faults.md) |
| No longer a fault, because a promise has changed | M64, Q38, Q43 | The size limit bounds only history, and a gap is one node's statement. |
| Outside a precondition, with a `late` mark or an explicit failure | U5, U59 (a new key, or a sole holder that does not serve), R19, R23 | [Preconditions](../docs/promises.md#preconditions) 1 and 2 |
| A stated limit | M15, R27 | One holder proves nothing, and a readiness check cannot be enforced. |
| Open | M5, M10 (CPU), M11 (votes), M12, M45, M59, M61, M70, P1 | [Known issues](../README.md#known-issues) |

The redesign added U70, U71, [U72](one-id-review.md#confirmed-and-open), M74, M75 and N37, and M10 became worse.
