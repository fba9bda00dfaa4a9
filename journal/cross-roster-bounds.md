# Recomputing the bounds across two rosters

A developer who did not write them (model-labelled) evaluated the formulas of `docs/bounds.md` in a separate Python script, with exact integer hypergeometric tails.
Only each roster's thresholds came from `nuhaven params`. This checks the arithmetic, not the argument.

| Figure | Result |
|---|---|
| The eight rows of `F'` and its ignition size | The same |
| `k` of 184 at 3,000 members | The same. `e P1` is 10^-12.1 there, and 10^-12.4 at 100 |
| Honest readies that bound 2 guarantees at 1e-12: 3, 5, 21, 41 and 1,132 | The same |
| `m + b < E` from 2 to 78 members | True, and also at 80 and 81 |
| The 16 growth steps | Each is allowed, and one member more is refused in all but the last |
| The guaranteed readies stop sufficing "from about 200 members" | `F'` exceeds `F` from 143 members. With `l` lost votes they fall short from there, and without any at 200 |
| "The largest steps" | Not quite: 134 to 196 is allowed, although 195 is refused. From 194, 283 and 287 are refused, although 289 is allowed |

The manual now states the last two as computed. Neither changes a threshold, and the step that a refusal names has always been evaluated itself.
