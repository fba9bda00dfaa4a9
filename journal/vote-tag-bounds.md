# What short vote tags would cost in the bounds

**Question.** Votes are bound to message ids by 16-byte group hashes. The alternative is a short tag per vote, keyed per
link. A tag collision makes a receiver count an honest vote for another version of the slot. How many such votes must the
bounds allow for?

**Model.** The key of a link between two honest nodes is secret, so the sender cannot search for colliding ids. A receiver
that tests `c` wrong versions against a `t`-bit tag miscounts it with probability at most `p = c / 2^t`, independently per
link. The allowance `f` is the lowest value with `3 * 2400 * P[Binomial(S, p) > f] + 1e-12 < 1e-9`: a union over three vote
kinds and all honest receivers, per message. Bounds 1, 2 and 5 were then evaluated with every threshold lowered by `f`, and
the usual search was run at 3,000 members and 1e-12, with a temporary change to `params/bounds.rs`.

| Tag bits | `f` at `c = 1` | Probability of more | Sample | Echo / feedback / ready / commit | `f` and sample at `c = 16` |
|---|---|---|---|---|---|
| 16 | 5 | 8e-12 | 570 (+11%) | 398 / 200 / 384 / 347 | 8, 611 |
| 24 | 2 | 7e-11 | 537 (+5%) | 375 / 187 / 361 / 325 | 3, 547 |
| 32 | 1 | 8e-11 | 523 (+2%) | 365 / 182 / 352 / 316 | 2, 537 |
| 64 | 0 | 3e-13 | 512 | 357 / 177 / 344 / 309 | 0, 512 |

The probabilities use `S = 640`, which covers every row. Each allowed false vote costs 11 to 12 sample members.

**What the table leaves out.**

- The guarantee becomes per message. With hashes, 1e-12 covers all messages together. With 24-bit tags, 10,000 equivocated
  slots add up to 7e-7.
- `c` must be enforced. A receiver that keeps a tag and tests every version that an equivocator sends gives it `2^t` attempts.
- A miscounted vote must still be counted for its true id when that arrives. Otherwise bounds 3 and 4 lose `f` votes too.
- Tags differ per link, so a frame can no longer be encoded once for all subscribers.
