# A5: wrong boxes and shapes at the antimeridian and the poles

## Found by

A tester of the formats (model-labelled).

## Symptom

Area queries missed a world-wide rectangle and the interior of a polar ring. The feed had longitudes beyond 180° and clockwise rings, and the node refused its own output. `CRS83` was refused, and `{"type": "EPSG"}` with any code accepted.

## Cause

Every long edge of a CAP polygon was reversed, and a box enclosed only vertices. `check_crs` read only the member `name`.

## Fix

CAP does not define an edge's direction, so a rectangle from 170° W to 170° E has two readings. On paper, each rule by width or aspect had a counterexample, such as a polar band.
The box therefore has every longitude if all long edges run along parallels, as those of a band do. Only the drawn shape is a guess: it is the band if an edge lies on the antimeridian, or if the other reading is a sliver.

`rings.rs` cuts a ring at the antimeridian by pairing its crossings in order of latitude. That always closes the rings, also for a ring that intersects itself. Clipping each side would join the parts of a concave polygon by edges along the cut.
A ring around the Earth is closed over the nearer pole. A `crs` object that names no known system is refused.

The first version took the box from the cut shape. The exhaustive test showed that this loses a spike without area, so the box comes from the edges.

## Test

`polygons.rs` and `maps.rs` in `crates/nuhaven-formats/tests/formats`: ten shapes from every start and in both directions, and all 20,736 quadrilaterals of a grid.

## Cost

A rectangle across the antimeridian matches every longitude at its latitudes, as it does in GeoJSON.
