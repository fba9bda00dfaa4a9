# A7: a polygon with an edge on the antimeridian became its complement

**Found by** a tester of the fix of [A5](bug-A5-polygons-at-poles-and-antimeridian.md) (model-labelled), on real processes. Release 0.9.0 was right.

**Symptom.** A rectangle from 180 to -178 in Fiji was served as a band of 358° that omitted the warned area, and the console collapsed its block.

**Cause.** One edge along the antimeridian counted as proof that the author had cut the ring there, so the other edges were read literally. But 180 and -180 are one meridian, and an author may write either.

**Fix.** A ring that does not circle the Earth takes the shorter direction wherever its edges lie, unless that leaves a sliver. The band from -180 to 180 is such a sliver, of width 0. The same mistake inverted a polar ring with a step on the antimeridian, so a ring around the Earth now counts as cut only if it runs along both sides.

**Test.** Four shapes in `polygons.rs`, from every start and in both directions.

**Cost.** A band from -180 to 170 without intermediate positions is drawn as the strip of 10°, as in 0.9.0. Its box still has every longitude.
