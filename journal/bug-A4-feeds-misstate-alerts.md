# A4: the feeds misstated alerts and maps

## Found by

A tester of the formats and the review of the code (both model-labelled).

## Symptom and cause

| Symptom | Cause | Fix |
|---|---|---|
| "Evacuate" read "no action is needed" | The Atom entry had only the first `<info>`, and `nuhaven state` the first ten | All are shown. The gravest in force gives the Atom title |
| An expired area stayed on the map | Every feature had the entry's expiry | Each has its own. The last ones follow the entry, whose expiry may be stated |
| An unlocated fire was drawn at another | It got the box of the other features | Only an entry without any shape gets its box, and such a map derives none |
| A private alert looked public | The scope was not read | Both feeds have it, and the publisher gets a warning |
| Properties were lost | `source_` was added once | It is added until the name is unique |
| A saved Atom feed had broken links | They are relative | The command adds `xml:base`. The node cannot, because it does not know its URL behind a proxy |
| 20 entries of 1.5 KB made a feed of 49 MB | Limits count compressed bytes | An entry's expanded payload and its output each have 64 times its signed size |

The expansion and the writer both stop at the budget, so the time is bounded too. Of 39 public XML files, the most compressible expands to 7 times its signed size. The factor leaves room for indented maps, and for circles, which become polygons.
An entry above it keeps its shapes or its box, and says what it omits.

One Atom entry per `<info>` was not built, because readers would see each translation as another alert.

## Test

`feeds.rs` in `crates/nuhaven-formats/tests/formats` and in `crates/nuhaven-node/tests/api`, and `documents.rs` of the end-to-end tests. The fuzzers check the budget, and that the feed parses again.

## Cost

The 20 entries now make 7,033 bytes instead of 49,305,823. In the [benchmark](bug-A2-derivation-scans-the-log.md#cost), 100,000 alerts of 1 KiB make 130 MB of Atom in 3.0 to 3.8 s, and 111 MB of GeoJSON in 2.8 to 3.6 s.
A member that fills its share with such entries can still make the whole feed 64 times that share, which exceeds the 16 MiB of a range request. A map with one unlocated feature matches every area.
