# Signature verification

**Problem.** A node verifies 2,000 signatures/s in batches of 20 to 60. The batch verifier of `ed25519-zebra` took 19 to 30 µs
each, of a goal of 90 µs for the whole node.

**Method.** `cargo run --release -p nuhaven-proto --example verify_benchmark`: Zipf senders out of 3,000, new signatures in every
round, every result checked. The machine (AMD EPYC family 26, 2.6 GHz) ran other builds at a load of 25 to 125 on 32 cores, and
absolute times vary by a factor of 1.6. Each run therefore alternates with `ed25519-zebra`, and gains compare ratios to it.

One run, median (range) of seven rounds, in µs per signature:

| Batch | `ed25519-zebra` | Portable back end | Eight-lane IFMA |
|---|---|---|---|
| 1 | 83 (65-85) | 78 (56-79) | 47 (25-51) |
| 5 | 33 (31-46) | 29 (27-40) | 9.7 (9.7-17) |
| 20 | 22 (21-25) | 19 (17-21) | 4.6 (4.4-7.3) |
| 40 | 21 (20-23) | 18 (17-18) | 4.0 (3.8-6.0) |
| 60 | 22 (19-26) | 18 (16-22) | 4.0 (3.7-4.5) |
| 40, one invalid | 96 (79-102) | 45 (32-50) | 13 (8.3-15) |
| 40, all invalid | 69 (67-74) | 78 (77-81) | 31 (28-36) |
| 40, every key new (one round) | 32 | 37 | 11 |

The other two runs gave medians of 3.8 and 4.7 at 40.

**What each change gained by itself**, at batches of 40, three runs with and without it:

| Change | Portable | Eight-lane IFMA |
|---|---|---|
| Cache decoded keys | -17% | -31% |
| One term per key in a batch | -9% | -11% |
| Bisect by subtracting the first half's sum, instead of summing both halves | -35% with one invalid, -43% with all | -39%, -48% |
| The IFMA back end of `curve25519-dalek` | 20 to 13 µs | not applicable |
| Eight lanes instead of that back end | | 13 to 5.2 µs |
| Add points in place (the profile showed 1,280-byte copies) | | within noise |
| Rotate instead of shift in the multiplication by 19 (removes 80 multiplications per point addition) | | within noise |

**Why not the IFMA back end of `curve25519-dalek`.** That was the plan. It is compiled only with a `--cfg` flag or with IFMA as a
baseline target feature. The second makes the binary crash on other processors. The first needs `.cargo/config.toml`, and
`cargo install --git` takes its configuration from the user, not from the repository. It also spreads one point over four lanes,
and decompresses `R` with scalar code. `verify/ifma` puts eight independent points in 512-bit registers, decompression included,
and needs no flag. Every processor that could run the library's IFMA code runs ours, so the repository has no Cargo configuration.

**The cost** is about 500 lines of our own field and curve arithmetic. It sees only public data; signing, hashing and scalar
arithmetic stay in the libraries. A disagreement between back ends would split honest nodes, so tests compare field operations
with big integers at the limb bounds, sums with `curve25519-dalek`, and results with `ed25519-zebra` on the 196 small-order cases,
non-canonical encodings, mixed-order points and every single-bit error. Those tests cover the vector code only on a processor with
IFMA. It has had no independent audit.

**Roofline.** A batch of 40 has about 104 terms of 127 bits: 510 vector additions of 414 multiply instructions each, 127 doublings
and five decompressions, about 295,000 in all. At two per cycle and 2.6 GHz that is 1.4 µs per signature, before SHA-512 and three
scalar operations. The best round took 3.7. A point addition has 1,400 instructions, of which 250 are loads and stores. Untried:
skipping the carry after additions, and Pippenger's method for catch-up batches. Each call also costs about 25 µs regardless of size,
so larger batches now gain more than faster arithmetic.

**Review (model-labelled).** A second reading of the limb bounds, the scalar recoding and the point decoding found no error. The
ignored test `million_random_signatures_match_the_reference` agreed with `ed25519-zebra` on 802,233 valid and 197,897 invalid
signatures, with random torsion components, boundary encodings, flipped bits and batches of 1 to 300.

## A second profile, at batches of 40 to 100

The same benchmark on a shared Intel Xeon with IFMA, at a load of about 45 on 32 cores. Range of four medians, in µs per signature:

| Batch | `ed25519-zebra` | Portable back end (AVX2) | Eight-lane IFMA |
|---|---|---|---|
| 40 | 23.1-23.3 | 18.1-18.2 | 5.9-6.0 |
| 60 | 22.0-22.3 | 17.3-17.4 | 5.6 |
| 100 | 21.3-22.8 | 16.7-18.3 | 5.2 |

Of the IFMA profile, point additions are 45%, decompression of `R` 13%, table selection 11%, doublings 7%, scalar arithmetic 6% and
SHA-512 5%. Nothing was changed. These options were rejected by operation counts, without building them:

- Windows of 5 bits take 26 + 15 additions per term, against 32 + 7.
- Cached tables for repeating keys save 7 of 39 additions per key term, but must be transposed into lanes for each batch.
- Summing scalars as wide integers saves at most 4% of verification, for more arithmetic of our own.
- The portable back end spends its time inside the library. Only a second vector back end, for AVX2, would change that.

Repeating senders already share one term per batch.
