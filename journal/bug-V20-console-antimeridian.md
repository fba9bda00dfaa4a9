# V20: the console misplaced shapes across the antimeridian

**Found by** a tester of the console (model-labelled), on real processes.

**Symptom.** Near -16.8,-179.8, a cyclone's polygon and half of a fire were missing or misplaced. A GeoJSON polygon that was not cut at 180° circled the world without a warning.

**Cause.** The projection moved longitudes by 360° only if the selected box itself crossed the antimeridian, and then moved each vertex separately.

**Fix.** Each connected shape moves as a whole, by every multiple of 360° that brings it within half a turn of the map's center. Without a selection, the map omits the widest range of longitudes that has no shape.
An edge of over 180° is still drawn as RFC 7946 defines it, because the short way would be a guess that other GIS software does not share. Its row has a warning, and the composer warns of a map that spans every longitude.

**Test.** "draws shapes on both sides of the antimeridian…" in `state-content.test.js`, which fails with 0.9.0.

**Cost.** A map that deliberately spans every longitude also gets the composer's warning.
